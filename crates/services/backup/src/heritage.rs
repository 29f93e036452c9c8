//! What a database that is rewound keeps of its present, since that belongs to its URL and not to its rows.
//!
//! No login that has been ended comes back: a role has the password of the role that has its name now, or none.
//! And no id of a transaction is given out again, so that none's outcome is taken for another's.

use std::sync::Arc;

use rookery_coordinator::Begun;
use rookery_kv::{self as kv, Transaction};
use rookery_layout::Account;
use rookery_sql::Logins;
use rookery_transaction::Leader;
use serde::{Deserialize, Serialize};

use crate::service::Task;
use crate::{Backups, Entry, Error, Moment, Placed, Result, Series};

/// From format 9 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heritage {
    logins: Logins,
    last_id: u64,
}

impl Backups {
    /// Between two tenants' homes, once the `former` is fenced and before the `heir` is served.
    pub async fn hand_down(&self, former: &Placed, heir: &Placed, account: Account) -> Result<()> {
        let heritage = self.assign(former, &Task::Bequeath).await?;
        self.assign(heir, &Task::Inherit(account, heritage)).await
    }

    /// The same for a former state whose disks are lost or old, so that only its archive knows what it came to.
    /// If the heir may be what those old disks had, either may have ended a login since they parted.
    pub async fn hand_down_archived(
        &self,
        former: &Series,
        (heir, account): (&Placed, Account),
        may_be_of_disks: bool,
    ) -> Result<()> {
        self.read_marker(&former.root).await?;
        let mut backups =
            self.list(&former.folder(), Some(&former.writer), |it| former.has(it)).await?;
        // WITNESS-1: the archive continues no backup of old disks.
        let is_continued = |it: &Entry| it.manifest.as_ref().is_ok_and(|it| it.log_start.is_some());
        let is_of_disks = may_be_of_disks && !backups.first().is_some_and(is_continued);
        backups.retain(|it| !is_of_disks || is_continued(it));
        let mut heritage = match self.archived_heritage(&backups).await {
            Err(Error::Refused(reason)) => {
                tracing::warn!(
                    reason,
                    "a rewound database's roles lose their passwords, since the last ones are unknown"
                );
                Heritage { logins: Logins::default(), last_id: 0 }
            }
            heritage => heritage?,
        };
        if is_of_disks {
            let own: Heritage = self.assign(heir, &Task::Bequeath).await?;
            heritage.logins = heritage.logins.shared_with(&own.logins);
        }
        self.assign(heir, &Task::Inherit(account, heritage)).await
    }

    async fn archived_heritage(&self, backups: &[Entry]) -> Result<Heritage> {
        let (backup, replay) = match self.plan(backups, Moment::Latest, None).await {
            Err(Error::Refused(_)) => self.plan(backups, Moment::LastWhole, None).await?,
            plan => plan?,
        };
        let (source, manifest) = self.find(&backup, None, None).await?;
        let (catalog, last_id) = match replay.or_else(|| manifest.own_replay(&backup)) {
            Some(replay) => self.replay_catalog(&source, manifest, &replay).await?,
            None => (self.catalog(&source, &manifest).await?, manifest.last_id),
        };
        let logins = Logins::of(&catalog).map_err(|it| Error::Refused(it.message.to_string()))?;
        Ok(Heritage { logins, last_id })
    }

    pub(crate) async fn bequeath(&self, home: &Arc<Leader>) -> Result<Heritage> {
        self.coordinator.attend(home);
        home.await_schema().await?;
        let mut transaction = home.begin(None)?;
        let logins = Logins::read(&mut transaction).await;
        let logins = logins.map_err(|it| Error::Interrupted(it.message.to_string()))?;
        let last_id = transaction.unique_id()?;
        transaction.confirm().await?;
        Ok(Heritage { logins, last_id })
    }

    pub(crate) async fn inherit(
        &self,
        home: &Arc<Leader>,
        mut account: Account,
        heritage: Heritage,
    ) -> Result<()> {
        home.skip_ids_through(heritage.last_id).await?;
        // A full database takes its passwords too.
        account.quota.size_bytes = u64::MAX / 4;
        let Begun::Here(mut transaction) = self.coordinator.begin(home, account, false).await?
        else {
            return Err(kv::Error::StaleLayout.into());
        };
        let imposed = heritage.logins.impose(transaction.kv()).await;
        imposed.map_err(|it| Error::Interrupted(it.message.to_string()))?;
        Ok(transaction.commit(None).await?)
    }
}
