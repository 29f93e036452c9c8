//! Shutting a database's clients out, and letting them in again.
//!
//! A suspension is a fleet-wide record, so every gateway has it in its own mirror, in whichever cell the
//! database is or comes to be. It touches no row: backups, moves and repair go on.

use super::summary;
use crate::api::{Database, Propagated};
use crate::directory::Request;
use crate::record::TenantRecord;
use crate::{Control, Error, Result};

impl Control {
    pub(super) fn check_not_suspended(&self, record: &TenantRecord) -> Result<()> {
        if self.mirror.read().suspended.contains(&record.id) {
            let name = &record.name;
            return Err(Error::Refused(format!(
                "database {name:?} is suspended; it must be resumed first"
            )));
        }
        Ok(())
    }

    /// When it returns, every node that answers has ended the database's sessions and refuses new
    /// ones, or else takes them again. Its partitions refuse those of any node that has not heard.
    pub async fn set_suspended(
        &self,
        name: &str,
        is_suspended: bool,
    ) -> Result<Propagated<Database>> {
        let record = self.current(name).await?;
        self.vouch_for(&record).await?;
        let request = Request::Suspend { tenant: record.id, is_suspended };
        let changed = self.change_fleet_wide::<()>(&request).await?;
        let withdrawer = self.withdrawer();
        let present = withdrawer.ask_root(&record).await?;
        self.vouch_for(&record).await?; // WITHDRAW-3
        withdrawer.withdraw(&record, present).await?;
        Ok(changed.with(summary(&record)))
    }
}
