//! The task at the directory's leader that splits, merges and places tenants unasked.
//!
//! Each round it takes a `census` of what partitions have used, whether it is switched on or not.
//! From the same readings come each tenant's `latency`, each node's `tails`, and the `vitals` by which a node is found slow.
//! If it is on, it then decides, first on `handovers` of leaders and then on the `packing` of replicas,
//! within the `limits` that latency sets, and writes what it did and why in its `decision_log`. It only records
//! the same orders as an operator would, and the steward carries them out. So a bad decision costs
//! speed and never an answer, and nothing here need outlive a term.

mod calm;
mod census;
mod decision_log;
mod division;
mod handovers;
mod latency;
mod limits;
mod packing;
mod pins;
mod reasons;
mod resizing;
mod room;
mod shedding;
mod sizing;
mod tails;
mod trial;
mod vitals;

use std::time::Duration;

use rookery_runtime::Moment;

use super::roles::Autopilot;
use crate::Result;
pub use census::Census;
pub use division::Division;
pub use packing::Packing;
pub use vitals::Monitor;

const ROUND_PAUSE: Duration = Duration::from_secs(2);
/// After a plan that had nothing to do, a fleet of many tenants waits so many times as long for the next.
const SETTLED_PAUSE_FACTOR: u32 = 6;

impl Autopilot {
    /// Runs until the term ends.
    pub(super) async fn run(&self) {
        let monitoring = self.monitoring();
        tokio::join!(biased; self.keep_packing(), self.keep_resizing(), monitoring.keep_books(), self.keep_shedding());
    }

    async fn keep_packing(&self) {
        let mut plan_at = Moment::default();
        loop {
            self.cluster().env().sleep(ROUND_PAUSE).await;
            if let Err(error) = self.autopilot_round(&mut plan_at).await {
                tracing::debug!(%error, "the autopilot lost a round");
            }
        }
    }

    async fn autopilot_round(&self, plan_at: &mut Moment) -> Result<()> {
        self.take_census().await?;
        let (now, is_on) = (self.cluster().env().now(), self.is_autopilot_on().await?);
        // The packer would plan from leaders that are about to change.
        let has_handed_over = is_on && self.hand_over_leaders().await?;
        // On a full machine a plan takes seconds, which the next round's handovers would wait for.
        let is_peaking = self.directory.census.lock().processors.is_peaking();
        if has_handed_over || is_peaking || now < *plan_at {
            return Ok(());
        }
        *plan_at = now + self.agent().mirror.survey_pause();
        self.pack(is_on).await?;
        if self.packing().is_settled() {
            *plan_at = now + self.agent().mirror.survey_pause() * SETTLED_PAUSE_FACTOR;
        }
        Ok(())
    }
}
