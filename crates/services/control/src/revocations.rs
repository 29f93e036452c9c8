//! Having a tenant's own partitions record the end of a password, a suspension, or its allowed addresses.
//!
//! WITHDRAW-1. A transaction may run at any partition, so the order is answered once all have it.
//! WITHDRAW-2. The home has it first, and only then is the list of partitions read. A split copies what
//!     the home has to its new partitions before it moves a row. So neither can miss the other.
//! WITHDRAW-3. Before another tenant takes a tenant's URL, that one is *fenced*: its partitions record a
//!     suspension that the root does not have. Whoever would lift one first asks the root, and only then sees
//!     that the tenant is not being replaced. So what it lifts is older than any fence that is relied on.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rookery_backup::{Backups, Heritage};
use rookery_cluster::Quarantine;
use rookery_coordinator::Coordinator;
use rookery_runtime::format::Format;
use rookery_transaction::{Revocations, Suspension, Whereabouts};

use crate::calls::CHANGE_PATIENCE;
use crate::directory::Request;
use crate::node::agent::Agent;
use crate::record::{PartitionRecord, TenantRecord};
use crate::{Error, Result};

/// Long enough for a partition to elect a leader.
const LEADER_PATIENCE: Duration = Duration::from_secs(10);

pub struct Withdrawer<'a> {
    pub agent: &'a Agent,
    pub coordinator: &'a Arc<Coordinator>,
}

impl Withdrawer<'_> {
    /// `record` is from this cell's mirror. The gateways of all cells then end the sessions that are idle.
    pub async fn withdraw(&self, record: &TenantRecord, more: Revocations) -> Result<()> {
        let all = self.tell(record, record.home(), more).await?;
        self.agent.mirror.catch_up(CHANGE_PATIENCE).await?;
        match self.agent.mirror.tenant(&record.name).filter(|now| now.id == record.id) {
            Some(record) => {
                self.tell_the_rest(&record, all).await?;
                rookery_backend::rights::announce_loss(&self.agent.cluster, record.id);
                Ok(())
            }
            None => Err(Error::Unavailable(format!(
                "database {:?} has just been dropped, or has changed cells; try again",
                record.name
            ))),
        }
    }

    /// Gives every partition that `record` lists what its home has, and `more`.
    pub async fn spread(&self, record: &TenantRecord, more: Revocations) -> Result<()> {
        self.tell_the_rest(record, self.tell(record, record.home(), more).await?).await
    }

    pub async fn whereabouts(&self, record: &TenantRecord) -> Result<Whereabouts> {
        if self.agent.cluster.format() < Format::FIFTEEN {
            return Ok(Whereabouts::default());
        }
        let request = Request::Whereabouts(record.login_key());
        self.agent.ask_directory(self.agent.root(), &request, CHANGE_PATIENCE).await
    }

    /// Whether the tenant is suspended now, and where its clients may come from.
    pub async fn ask_root(&self, record: &TenantRecord) -> Result<Revocations> {
        let request = Request::Suspension(record.id);
        let suspension =
            self.agent.ask_directory(self.agent.root(), &request, CHANGE_PATIENCE).await?;
        Ok(Revocations {
            suspension,
            whereabouts: self.whereabouts(record).await?,
            ..Revocations::default()
        })
    }

    /// WITHDRAW-3. `present` is what the root has just said, and `record` must not change meanwhile.
    pub async fn fence(&self, record: &TenantRecord, present: Revocations) -> Result<()> {
        let suspension = Suspension { is_in_force: true, ..present.suspension };
        self.tell_the_living(record, Revocations { suspension, ..present }).await
    }

    /// Fails if a fence would, and shuts nobody out.
    pub async fn check_fenceable(&self, record: &TenantRecord) -> Result<()> {
        self.tell_the_living(record, Revocations::default()).await
    }

    /// REWIND-6, once `former` is fenced.
    pub async fn hand_down(
        &self,
        backups: &Backups,
        former: &TenantRecord,
        rival: Option<Heritage>,
        heir: &TenantRecord,
    ) -> Result<()> {
        let cluster = &self.agent.cluster;
        if !self.knows_present(former).await || !self.is_living(heir.home()).await {
            return Ok(());
        }
        heir.visitors().iter().for_each(|node| cluster.network().introduce(node));
        let [from, to] = [former, heir].map(|it| it.home().placed());
        Ok(backups.hand_down(&from, rival, (&to, heir.account())).await?)
    }

    pub async fn are_all_living(&self, record: &TenantRecord) -> bool {
        !join_all(Vec::from_iter(record.serving().map(|it| self.is_living(it))))
            .await
            .contains(&false)
    }

    /// Unless its disks are lost or old.
    pub async fn knows_present(&self, record: &TenantRecord) -> bool {
        !record.lacks_archived_commits() && self.is_living(record.home()).await
    }

    /// Unless all of its disks have been forgotten or replaced.
    async fn is_living(&self, partition: &PartitionRecord) -> bool {
        for node in partition.holders() {
            let bar = self.agent.cluster.durable_bar(node).await;
            if bar.is_none_or(|it| it == Quarantine::Lifted) {
                return true;
            }
        }
        false
    }

    async fn tell_the_living(&self, record: &TenantRecord, more: Revocations) -> Result<()> {
        let mut tellings = Vec::new();
        for partition in record.serving() {
            if self.is_living(partition).await {
                tellings.push(self.tell(record, partition, more.clone()));
            }
        }
        try_join_all(tellings).await.map(drop)
    }

    /// One that is retired serves nobody, unless a split takes it back.
    async fn tell_the_rest(&self, record: &TenantRecord, all: Revocations) -> Result<()> {
        let rest = record.serving().skip(1).filter(|_| all != Revocations::default());
        try_join_all(rest.map(|it| self.tell(record, it, all.clone()))).await.map(drop)
    }

    async fn tell(
        &self,
        record: &TenantRecord,
        partition: &PartitionRecord,
        more: Revocations,
    ) -> Result<Revocations> {
        record.visitors().iter().for_each(|node| self.agent.cluster.network().introduce(node));
        let hints = Vec::from_iter(partition.holders());
        self.coordinator.withdraw(partition.id, &hints, more, LEADER_PATIENCE).await.ok_or_else(|| {
            Error::Unavailable(format!(
                "partition {} of database {:?} has no leader to record who may log in; try again, \
                 or see `rookery fleet status`",
                partition.id.0, record.given_name()
            ))
        })
    }
}
