//! A customer's choice of whether a database's connections are retired when its leader moves.
//!
//! Like a suspension it is a fleet-wide record, which only databases that do not have the default have.

use super::summary;
use crate::api::{Database, Propagated, RetirePolicy};
use crate::directory::Request;
use crate::{Control, Result, Scope};

impl Control {
    /// When it returns, the sessions on every node that answers go by it.
    pub async fn set_retire_policy(
        &self,
        scope: &Scope,
        name: &str,
        policy: RetirePolicy,
    ) -> Result<Propagated<Database>> {
        let record = self.current_in(scope, name).await?;
        self.vouch_for(&record).await?;
        let request = Request::SetRetirePolicy { tenant: record.id, policy };
        Ok(self.change_fleet_wide::<()>(&request).await?.with(summary(&record)))
    }
}
