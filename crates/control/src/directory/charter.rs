//! Changing what holds for the whole fleet, at the root.

use std::time::Duration;

use super::Office;
use super::rows::{EXCLUSIVE, Rows};
use crate::record::{Amendment, BackupPolicy, Change, Charter, Subject};
use crate::{Error, Result};

const BACKUP_PERIOD: Duration = Duration::from_secs(24 * 3600);
const BACKUPS_KEPT: u32 = 7;

impl Office {
    pub(super) async fn amend(&self, amendment: Amendment) -> Result<Charter> {
        let mut rows = Rows::locking(&self.leader).await?;
        let mut charter = match rows.latest(&Subject::Charter, EXCLUSIVE).await? {
            Some(Change::Charter(charter)) => charter,
            _ => Charter::default(),
        };
        match amendment {
            Amendment::Format(format) => charter.format = charter.format.max(format),
            Amendment::Backups { root, period, keep } => {
                let Some(root) = root.or_else(|| Some(charter.backups.as_ref()?.root.clone()))
                else {
                    return rows.conclude(Err(Error::no_vault())).await;
                };
                let policy = charter.backups.get_or_insert_with(|| BackupPolicy {
                    root: root.clone(),
                    period: Some(BACKUP_PERIOD),
                    keep: BACKUPS_KEPT,
                    cluster: self.cluster().env().random_u64() as u32,
                });
                (policy.root, policy.keep) = (root, keep.unwrap_or(policy.keep));
                policy.period = period.or(policy.period).filter(|period| !period.is_zero());
            }
        }
        rows.publish(&self.directory.feed, Change::Charter(charter.clone())).await?;
        Ok(charter)
    }
}
