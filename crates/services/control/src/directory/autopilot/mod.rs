//! The task at the directory's leader that splits, merges and places tenants unasked.
//!
//! Each round it takes a `census` of what partitions have used, whether it is switched on or not.
//! From the same readings come each tenant's `latency`, each node's `tails`, and the `vitals` by which a node is found slow.
//! If it is on, it then shows the planner a `picture` of the fleet, orders the `packing` that comes of it, says which
//! machines need `power`, and writes what it did and why in its `decision_log`. It only records
//! the same orders as an operator would, and the steward carries them out. So a bad decision costs
//! speed and never an answer, and nothing here need outlive a term.

mod census;
mod decision_log;
mod division;
mod latency;
mod packing;
mod picture;
mod pins;
mod power;
mod reasons;
mod resizing;
mod room;
mod shedding;
mod sizing;
mod spare_cache;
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
pub use power::{Eviction, PowerPlan};
pub use vitals::Monitor;

const ROUND_PAUSE: Duration = Duration::from_secs(2);
/// After a plan that had nothing to do, while the load is steady.
const SETTLED_PAUSE: Duration = Duration::from_secs(3);
/// Alarms bring at most so many rounds forward in this time. Verdicts count rounds, and an overloaded node raises alarms too.
const EARLY_ROUNDS_MAX: (usize, Duration) = (3, Duration::from_secs(15));
const ROUND_PAUSE_MIN: Duration = Duration::from_millis(600);

impl Autopilot {
    /// Runs until the term ends.
    pub(super) async fn run(&self) {
        let monitoring = self.monitoring();
        tokio::join!(biased; self.keep_packing(), self.keep_resizing(), monitoring.keep_books(), self.keep_shedding());
    }

    async fn keep_packing(&self) {
        let (env, mut plan_at, mut early) = (self.cluster().env(), Moment::default(), Vec::new());
        loop {
            env.sleep(ROUND_PAUSE_MIN).await;
            early.retain(|&at| env.now() - at < EARLY_ROUNDS_MAX.1);
            let alarm = async {
                self.agent().probes.alarms.notified().await;
                if early.len() == EARLY_ROUNDS_MAX.0 {
                    std::future::pending::<()>().await;
                }
            };
            if env.timeout(ROUND_PAUSE - ROUND_PAUSE_MIN, alarm).await.is_ok() {
                early.push(env.now());
            }
            if let Err(error) = self.autopilot_round(&mut plan_at).await {
                tracing::debug!(%error, "the autopilot lost a round");
            }
        }
    }

    async fn autopilot_round(&self, plan_at: &mut Moment) -> Result<()> {
        self.take_census().await?;
        let (now, is_on) = (self.cluster().env().now(), self.is_autopilot_on().await?);
        if is_on {
            self.announce_slow_nodes().await?;
            self.evict_pools().await?;
        }
        let is_any_slow = self.monitor().health.slow().next().is_some();
        if now < *plan_at && !is_any_slow && !self.directory.census.lock().is_unsteady() {
            return Ok(());
        }
        self.pack(is_on).await?;
        let pause = if self.packing().is_settled() { SETTLED_PAUSE } else { Duration::ZERO };
        *plan_at = now + pause.max(self.agent().mirror.survey_pause());
        Ok(())
    }
}
