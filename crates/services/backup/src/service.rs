//! What nodes ask of each other for backups, and how many of those a node works on at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_cluster::{Cluster, LeaderService};
use rookery_coordinator::Coordinator;
use rookery_layout::{Account, Layout, PartitionId};
use rookery_runtime::{Caller, NodeId, Service, ServiceId, UnixMicros, format};
use rookery_transaction::{Leader, SetAsideSource};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};

use crate::archive::{self, Archiver};
use crate::heritage::Heritage;
use crate::stalls::Stalls;
use crate::verify::Plans;
use crate::{
    Address, ArchivePolicy, BackupStore, Backups, Clock, Error, Order, Placed, Replay, Result,
    Site, Source, set_aside,
};

/// Of backups, and of restores, which must not wait behind backups that wait for their place.
/// Each holds a few chunks in memory. They all share the node's pace, so more would be no faster.
const TASKS_MAX: usize = 4;
const TURN_POLL: Duration = Duration::from_millis(100);
const SEARCH_MAX: Duration = Duration::from_secs(5);
const QUESTION_PATIENCE: Duration = Duration::from_secs(20);

/// Work for a partition's leader. It is answered with a [`Result`] when it is done, be that in hours.
#[derive(Serialize, Deserialize)]
pub(crate) enum Task {
    Take(Order),
    /// The rows of one of the manifest's parts.
    Load(Source, usize),
    Unite(Layout),
    /// These two are for the home.
    NoteRestored,
    IsRestored,
    /// The files of the home and of this partition. From format 5 on.
    LoadSetAside(Box<[set_aside::Part; 2]>),
    /// Like `Load`. From format 6 on, like the next.
    Replay(Source, Replay, usize),
    /// It is brief, and waits for no turn. Nor do the next two.
    Archive(archive::Request),
    /// These two are for the home. From format 9 on.
    Bequeath,
    Inherit(Account, Heritage),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// `Option<u64>`
    Revision(PartitionId),
    /// `Result<String>`
    Marker(Address),
    /// `Result<bool>`: whether anything is in that folder.
    Has(Address),
    /// `Site`
    Site,
    /// `Result<SetAsideContents, String>`. From format 5 on, like the next.
    SetAsideContents(SetAsideSource),
    /// `Result<Page, String>`: its first rows from `start` on.
    SetAsideRows { source: SetAsideSource, index: rookery_kv::IndexId, start: Vec<u8> },
    /// `Vec<(PartitionId, u64)>`: the index of each replica's last entry. From format 8 on.
    LogEnds,
    /// `Vec<(TenantId, String)>`: the backups that have long been waiting for their place, and why. From format 9 on.
    Stalls,
}

/// A task outlives a caller that fails, so the caller's successor has to wait for it.
pub(crate) struct Turns {
    busy: Mutex<BTreeSet<PartitionId>>,
    backup_slots: Semaphore,
    restore_slots: Semaphore,
    /// For the backups that restores wait for.
    first_backup_slots: Semaphore,
    pub planning_slots: Semaphore,
    pub writer_slots: Semaphore,
    pub plans: Plans,
    pub stalls: Stalls,
    /// Held for as long as a chunk is in memory that is far larger than they should be.
    pub oversized: tokio::sync::Mutex<()>,
}

struct Services(Arc<Backups>);

impl Backups {
    pub fn start(
        cluster: Arc<Cluster>,
        coordinator: Arc<Coordinator>,
        backup_store: Arc<dyn BackupStore>,
        site: Site,
        clock: Clock,
        policy: Box<dyn ArchivePolicy>,
    ) -> Arc<Backups> {
        let (busy, oversized, plans, stalls) = Default::default();
        let [backup_slots, restore_slots, first_backup_slots, planning_slots] =
            [TASKS_MAX; 4].map(Semaphore::new);
        let writer_slots = Semaphore::new(crate::files::WRITERS_MAX);
        let turns = Turns {
            busy,
            backup_slots,
            restore_slots,
            first_backup_slots,
            planning_slots,
            writer_slots,
            plans,
            stalls,
            oversized,
        };
        let backups = Arc::new(Backups {
            cluster: cluster.clone(),
            coordinator,
            backup_store,
            site,
            clock,
            turns,
            archiver: Archiver::new(policy, cluster.env().now()),
            vouchers: Default::default(),
        });
        let services = Arc::new(Services(backups.clone()));
        cluster.serve(ServiceId::Backup, services.clone());
        cluster.network().serve(ServiceId::BackupStore, services);
        cluster.env().spawn(backups.clone().keep_archiving());
        cluster.env().spawn(backups.clone().keep_sorting());
        backups
    }

    pub(crate) async fn now(&self) -> UnixMicros {
        (self.clock)().await
    }

    pub(crate) async fn assign<T: DeserializeOwned>(
        &self,
        (partition, hints): &Placed,
        task: &Task,
    ) -> Result<T> {
        let request = format::encode(task).into();
        let call = self.cluster.call(*partition, hints, ServiceId::Backup, request, SEARCH_MAX);
        let (_, reply) = call.await.map_err(|error| Error::Interrupted(error.to_string()))?;
        format::decode(&reply).map_err(|error| Error::Interrupted(error.to_string()))?
    }

    /// `None` if the node does not answer.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        node: NodeId,
        question: &Question,
    ) -> Option<T> {
        let call = self.cluster.network().call(
            node,
            ServiceId::BackupStore,
            format::encode(question).into(),
        );
        format::decode(&self.cluster.env().timeout(QUESTION_PATIENCE, call).await.ok()?.ok()?).ok()
    }

    async fn perform(&self, leader: &Arc<Leader>, caller: &Caller, task: Task) -> Vec<u8> {
        let work = async {
            match task {
                Task::Archive(request) => self.answer_for_archive(leader, request).await,
                Task::Bequeath => format::encode(&self.bequeath(leader).await),
                Task::Inherit(account, heritage) => {
                    format::encode(&self.inherit(leader, account, heritage).await)
                }
                task => self.perform_in_turn(leader, caller, task).await,
            }
        };
        self.contained(work).await
    }

    async fn contained(&self, work: impl Future<Output = Vec<u8>>) -> Vec<u8> {
        let reply = self.cluster.env().contain(Box::pin(work).as_mut()).await;
        let bug = || Err::<(), _>(Error::Refused("it met a bug in Rookery".into()));
        reply.unwrap_or_else(|_| format::encode(&bug()))
    }

    async fn perform_in_turn(&self, leader: &Arc<Leader>, caller: &Caller, task: Task) -> Vec<u8> {
        while !self.turns.busy.lock().insert(leader.partition()) {
            self.cluster.env().sleep(TURN_POLL).await;
        }
        let _slot = match task {
            Task::Take(_) if self.archiver.policy.is_restoring(leader.partition()) => {
                self.turns.first_backup_slots.acquire().await
            }
            Task::Take(_) => self.turns.backup_slots.acquire().await,
            _ => self.turns.restore_slots.acquire().await,
        };
        let work = async {
            match task {
                _ if caller.link.is_broken() => Vec::new(),
                Task::Take(order) => format::encode(&self.take(leader, &order).await),
                Task::Load(source, part) => format::encode(&self.load(leader, &source, part).await),
                Task::Replay(source, replay, part) => {
                    format::encode(&self.replay(leader, &source, &replay, part).await)
                }
                Task::Archive(_) | Task::Bequeath | Task::Inherit(..) => {
                    unreachable!("it has been answered")
                }
                Task::LoadSetAside(parts) => {
                    format::encode(&self.load_set_aside(leader, &parts).await)
                }
                Task::Unite(layout) => format::encode(
                    &self.coordinator.unite(leader, layout).await.map_err(Error::from),
                ),
                Task::NoteRestored => {
                    format::encode(&leader.note_restored().await.map_err(Error::from))
                }
                Task::IsRestored => {
                    format::encode(&leader.is_restored().await.map_err(Error::from))
                }
            }
        };
        let reply = self.contained(work).await;
        self.turns.busy.lock().remove(&leader.partition());
        reply
    }
}

impl LeaderService for Services {
    fn answer(&self, leader: Arc<Leader>, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(task) = format::decode(&request) else { return Bytes::new() };
            let (backups, (sender, reply)) = (self.0.clone(), oneshot::channel());
            // On a task of its own, where nothing cancels it and it is not metered as the tenant's load.
            self.0.cluster.env().spawn(async move {
                _ = sender.send(backups.perform(&leader, &caller, task).await);
            });
            reply.await.unwrap_or_default().into()
        })
    }
}

impl Service for Services {
    fn receive(&self, _: NodeId, message: Bytes) {
        self.0.archiver.hear(&message);
    }

    fn answer(&self, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            match format::decode(&request) {
                Ok(Question::Revision(partition)) => {
                    format::encode(&self.0.cluster.revision_at_rest(partition).await).into()
                }
                Ok(Question::Marker(root)) => {
                    format::encode(&self.0.read_marker(&root).await).into()
                }
                Ok(Question::Has(folder)) => format::encode(
                    &self.0.backup_store.list(&folder).await.map(|it| !it.is_empty()),
                )
                .into(),
                Ok(Question::SetAsideContents(source)) => {
                    let replica = self.0.cluster.open_set_aside(&source).await;
                    format::encode(&replica.map(|it| it.contents.clone())).into()
                }
                Ok(Question::SetAsideRows { source, index, start }) => {
                    format::encode(&self.0.set_aside_rows(&source, index, start).await).into()
                }
                Ok(Question::LogEnds) => format::encode(&self.0.cluster.log_ends().await).into(),
                Ok(Question::Stalls) => format::encode(&self.0.own_stalls()).into(),
                Ok(Question::Site) => format::encode(&self.0.site).into(),
                Err(_) => Bytes::new(),
            }
        })
    }
}
