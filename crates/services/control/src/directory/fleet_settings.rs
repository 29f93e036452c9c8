//! Changing what holds for the whole fleet, at the root.

use rookery_backup::Signing;
use rookery_runtime::format::Format;

use super::DirectoryLeader;
use super::rows::{EXCLUSIVE, Rows};
use crate::record::{BackupPolicy, Change, FleetSettings, SettingsChange, Subject};
use crate::{Error, Result};

const BACKUPS_KEPT: u32 = 7;

impl DirectoryLeader {
    pub(super) async fn amend(&self, amendment: SettingsChange) -> Result<FleetSettings> {
        let mut rows = Rows::locking(&self.leader).await?;
        let mut fleet_settings = match rows.latest(&Subject::FleetSettings, EXCLUSIVE).await? {
            Some(Change::FleetSettings(fleet_settings)) => fleet_settings,
            _ => FleetSettings::default(),
        };
        let has_had_place = fleet_settings.backups.is_some();
        match amendment {
            SettingsChange::Format(format) => {
                fleet_settings.format = fleet_settings.format.max(format)
            }
            SettingsChange::Backups { root, period, keep } => {
                let Some(root) =
                    root.or_else(|| Some(fleet_settings.backups.as_ref()?.root.clone()))
                else {
                    return rows.conclude(Err(Error::no_vault())).await;
                };
                let policy = fleet_settings.backups.get_or_insert_with(|| BackupPolicy {
                    root: root.clone(),
                    period: Some(BackupPolicy::PERIOD_DEFAULT),
                    keep: BACKUPS_KEPT,
                    cluster: self.cluster().env().random_u64() as u32,
                });
                (policy.root, policy.keep) = (root, keep.unwrap_or(policy.keep));
                policy.period = period.or(policy.period).filter(|period| !period.is_zero());
            }
        }
        // TRUST-1. Whoever has heard of both the format and the place has the key too.
        let mut _until_committed = None;
        if fleet_settings.format >= Format::SIXTEEN
            && fleet_settings.backups.is_some()
            && rows.latest(&Subject::Signing, EXCLUSIVE).await?.is_none()
        {
            let signing = Signing::draw(&**self.cluster().env(), has_had_place);
            _until_committed =
                Some(rows.append(&self.directory.feed, Change::Signing(signing)).await?);
        }
        rows.publish(&self.directory.feed, Change::FleetSettings(fleet_settings.clone())).await?;
        Ok(fleet_settings)
    }
}
