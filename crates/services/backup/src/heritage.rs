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

use crate::archive::archive_of;
use crate::series::Name;
use crate::service::Task;
use crate::{Backups, Entry, Error, Manifest, Moment, Placed, Replay, Result, Series, Source};

/// From format 9 on.
#[derive(Default, Serialize, Deserialize)]
pub struct Heritage {
    logins: Logins,
    last_id: u64,
}

impl Heritage {
    /// Of two histories, either of which may have ended a login since they parted.
    fn shared_with(self, other: &Heritage) -> Heritage {
        let last_id = self.last_id.max(other.last_id);
        Heritage { logins: self.logins.shared_with(&other.logins), last_id }
    }
}

impl Backups {
    /// Between two tenants' homes, once the `former` is fenced and before the `heir` is served.
    /// `rival` is from [`Backups::rival_heritage`].
    pub async fn hand_down(
        &self,
        former: &Placed,
        rival: Option<Heritage>,
        (heir, account): (&Placed, Account),
    ) -> Result<()> {
        let heritage = self.assign(former, &Task::Bequeath).await?;
        let heritage = rival.iter().fold(heritage, Heritage::shared_with);
        self.assign(heir, &Task::Inherit(account, heritage)).await
    }

    /// The same for a former state whose disks are lost or old, so that only its archive knows what it came to.
    /// The heir was filled from `source`, which may be what those old disks had.
    pub async fn hand_down_archived(
        &self,
        former: &Series,
        (heir, account): (&Placed, Account),
        source: &Source,
        is_stopped: bool,
    ) -> Result<()> {
        let mut backups = self.backups_in(former).await?;
        let is_suspect = |it: &Entry| is_stopped && it.may_be_of_old_disks();
        let is_of_disks = source.address.parent() == Some(former.clone().of_old_disks().folder())
            || backups.iter().any(|it| it.address == source.address && is_suspect(it));
        backups.retain(|it| !is_suspect(it));
        let mut heritage = self.last_heritage(&backups).await?;
        if is_of_disks {
            heritage = heritage.shared_with(&self.assign(heir, &Task::Bequeath).await?);
        }
        self.assign(heir, &Task::Inherit(account, heritage)).await
    }

    /// For a copy with a URL of its own, before it is served. A password from before format 15 is bound only to the
    /// owner's name, which another cluster may give too.
    pub async fn end_logins(&self, (copy, account): (&Placed, Account)) -> Result<()> {
        self.assign(copy, &Task::Inherit(account, Heritage::default())).await
    }

    /// What the branch of `source` came to, if `former` has gone on from older disks in another.
    pub async fn rival_heritage(
        &self,
        former: &Series,
        home: &Placed,
        source: &Source,
    ) -> Result<Option<Heritage>> {
        let (archives, name) = (former.writer.archives(&former.root), source.address.name());
        let earlier = archive_of(&source.address);
        let from = archives.iter().position(|it| Some(it) == earlier.as_ref());
        let Some(([earlier, later @ ..], name)) =
            from.map(|it| &archives[it..]).zip(Name::parse(name))
        else {
            return Ok(None);
        };
        if later.is_empty() {
            return Ok(None);
        }
        // It may be a state from before another rewind.
        let living = Some(home).filter(|_| name.tenant == former.tenant);
        match self.has_parted_from((earlier, later), name.tenant, living).await {
            Ok(false) => return Ok(None),
            Ok(true) | Err(Error::Refused(_)) => {}
            Err(error) => return Err(error),
        }
        let mut backups =
            self.backups_in(&Series { tenant: name.tenant, ..former.clone() }).await?;
        backups.retain(|it| archive_of(&it.address).as_ref() == Some(earlier));
        self.last_heritage(&backups).await.map(Some)
    }

    async fn backups_in(&self, series: &Series) -> Result<Vec<Entry>> {
        self.check_marker(&series.root).await?;
        self.list_or_stopgaps(&series.folder(), Some(&series.writer), |it| series.has(it)).await
    }

    async fn last_heritage(&self, backups: &[Entry]) -> Result<Heritage> {
        match self.archived_heritage(backups).await {
            Err(Error::Refused(reason)) => {
                tracing::warn!(
                    reason,
                    "a rewound database's roles lose their passwords, since the last ones are unknown"
                );
                Ok(Heritage::default())
            }
            heritage => heritage,
        }
    }

    async fn archived_heritage(&self, backups: &[Entry]) -> Result<Heritage> {
        let (backup, replay) = match self.plan(backups, Moment::Latest, None).await {
            Err(Error::Refused(_)) => self.plan(backups, Moment::LastWhole, None).await?,
            plan => plan?,
        };
        let (source, manifest) = self.find(&backup, None, None).await?;
        self.heritage_of(&source, manifest, replay).await
    }

    async fn heritage_of(
        &self,
        source: &Source,
        manifest: Manifest,
        replay: Option<Replay>,
    ) -> Result<Heritage> {
        let (catalog, last_id) = match replay.or_else(|| manifest.own_replay(&source.address)) {
            Some(replay) => self.replay_catalog(source, manifest, &replay).await?,
            None => (self.catalog(source, &manifest).await?, manifest.last_id),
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
