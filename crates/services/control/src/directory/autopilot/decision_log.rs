//! The autopilot's switch and its latest decisions, both in the directory's rows.

use crate::Result;
use crate::api::{self, Decision};
use crate::directory::roles::Autopilot;
use crate::directory::rows::{Rows, Single};
use crate::record::Change;

const DECISIONS_MAX: usize = 64;

impl Autopilot {
    pub(in crate::directory) async fn is_autopilot_on(&self) -> Result<bool> {
        Ok(Rows::snapshot(&self.leader)?.single(Single::Switch).await?.unwrap_or(true))
    }

    /// Switches it, if `on` is given, and says how it stands.
    pub(in crate::directory) async fn switch(&self, on: Option<bool>) -> Result<api::Autopilot> {
        if let Some(on) = on {
            let mut rows = Rows::locking(&self.leader).await?;
            rows.replace_single(Single::Switch, |_| on).await?;
            rows.commit_to(b"autopilot").await?;
            if on {
                self.release_holds().await?;
            }
            let action = if on { "switched on" } else { "switched off" };
            self.log_decision(action.into(), "an operator said so".into()).await?;
        }
        let mut rows = Rows::snapshot(&self.leader)?;
        let on = rows.single(Single::Switch).await?.unwrap_or(true);
        let decisions = rows.single(Single::Decisions).await?.unwrap_or_default();
        rows.conclude(Ok(api::Autopilot { on, decisions })).await
    }

    /// Whoever switches the autopilot on hands it the tenants that were placed by hand, too.
    async fn release_holds(&self) -> Result<()> {
        let now = self.cluster().env().wall_clock();
        for held in self.agent().mirror.tenants().iter().filter(|it| it.is_held(now)) {
            let mut rows = Rows::locking(&self.leader).await?;
            if let Some(mut record) = rows.tenant(&held.name).await? {
                record.ordered_at = Default::default();
                rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
            }
        }
        Ok(())
    }

    /// Notes for operators what the autopilot has set out to do, and why.
    pub async fn log_decision(&self, action: String, reason: String) -> Result<()> {
        tracing::info!(action, reason, "the autopilot decides");
        let unix_seconds = self.cluster().env().wall_clock().0 / 1_000_000;
        let mut rows = Rows::locking(&self.leader).await?;
        let append = |decisions: Option<Vec<Decision>>| {
            let mut decisions = decisions.unwrap_or_default();
            decisions.push(Decision { unix_seconds, action, reason });
            decisions.split_off(decisions.len().saturating_sub(DECISIONS_MAX))
        };
        rows.replace_single(Single::Decisions, append).await?;
        rows.commit().await
    }
}
