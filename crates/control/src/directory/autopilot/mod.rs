//! The task at the directory's leader that splits, merges and places tenants unasked.
//!
//! Each round it takes a `census` of what partitions have used, whether it is switched on or not.
//! If it is on, it then decides, and writes what it did and why in its `logbook`. It only records
//! the same orders as an operator would, and the steward carries them out. So a bad decision costs
//! speed and never an answer, and nothing here need outlive a term.

mod calm;
mod census;
mod division;
mod logbook;
mod packing;
mod reasons;
mod resizing;
mod room;
mod shedding;
mod sizing;

use std::time::Duration;

use rookery_runtime::Moment;

use super::Office;
use crate::Result;
pub use census::Census;
pub use division::Division;
pub use packing::Packing;

const ROUND_PAUSE: Duration = Duration::from_secs(2);

impl Office {
    /// Runs until the term ends.
    pub(super) async fn fly(&self) {
        tokio::join!(biased; self.keep_packing(), self.keep_resizing(), self.keep_books(), self.keep_shedding());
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
        let now = self.cluster().env().now();
        if now < *plan_at {
            return Ok(());
        }
        *plan_at = now + self.agent().mirror.survey_pause();
        self.pack(self.is_autopilot_on().await?).await
    }
}
