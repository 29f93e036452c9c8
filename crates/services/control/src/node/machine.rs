//! What a node tells the autopilot: the partitions that it leads and that did anything, and itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use rookery_layout::{PartitionId, TenantId};
use rookery_packer::{Capacity, CpuUse};
use rookery_runtime::format::{Format, Formats};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{Latencies, Tally, Usage};
use serde::{Deserialize, Serialize};

use crate::api::{AuditEntry, AuditQuery, DatabaseEvent, DatabaseLogQuery};
use crate::connections::{Entered, LastingPool};
use crate::directory::Eviction;
use crate::node::agent::Agent;
use crate::record::LoginKey;
use crate::record::TenantRecord;
use crate::recovery::former_files::FormerFiles;

/// A node that hears no more from the directory forgets which nodes were slow.
const BRIEFING_LASTS: Duration = Duration::from_secs(10);
/// Until the next readings.
const LONG_WORK_REPRIEVE: Duration = Duration::from_secs(5);
const SIZES_AT_ONCE_MAX: usize = 4;
/// Beyond this share of its cores, no node has any to spare for a copy.
const BUSY_SHARE_MAX: f32 = 0.85;

/// The computer that a node runs on.
pub trait Machine: Send + Sync + 'static {
    /// All the processor time that the node's process has used.
    fn cpu_time(&self) -> Duration;

    /// Since the last call, if the system tells. It may block briefly.
    fn cpu_use(&self) -> Option<CpuUse> {
        None
    }

    /// How much more its disk can hold. It may block.
    fn room_bytes(&self) -> u64;

    /// What its files take. It may block.
    fn used_bytes(&self) -> Option<u64> {
        None
    }

    /// Whether it has lately held tenants back within their rates, since it has less than they are due.
    fn is_short(&self) -> bool {
        false
    }

    /// As it is known by now, if it is. It may block briefly.
    fn capacity(&self) -> Option<Capacity>;

    fn formats(&self) -> Formats;

    /// Durably shuts out every build that cannot read `format`, which this one can. It may block.
    fn require_format(&self, format: Format) -> std::io::Result<()>;

    /// Durably takes its present files for its own, though they began as copies. It may block.
    fn adopt_files(&self) -> std::io::Result<()> {
        Ok(())
    }

    /// Those that still have a log or a store. If there are any, it may block briefly.
    fn former_files(&self) -> Vec<FormerFiles> {
        Vec::new()
    }

    /// It may block.
    fn remove_former_files(&self, _name: &str) -> std::io::Result<()> {
        Ok(())
    }

    /// What is wrong with its store, if it is known to be damaged.
    fn damage(&self) -> Option<String> {
        None
    }

    /// Whether all of its store has been read back within the last `age`. If not, that is begun.
    fn verify_within(&self, _age: Duration) -> bool {
        true
    }

    /// Only for a process that runs many nodes, as the simulator does.
    fn commons(&self) -> Option<&Commons> {
        None
    }

    /// Adds to its audit log, if it keeps one. It may block.
    fn audit(&self, _entry: &AuditEntry) {}

    /// Durably adds a change that another node took. It may block.
    fn audit_copy(&self, _entry: &AuditEntry) -> std::io::Result<()> {
        Ok(())
    }

    /// The latest entries of that log which the query asks for. It may block.
    fn audited(&self, _query: &AuditQuery) -> Vec<AuditEntry> {
        Vec::new()
    }

    /// Adds to a database's log, if it keeps those. It does not block, unlike the next two.
    fn log_for_database(&self, _login: LoginKey, _event: &DatabaseEvent) {}

    fn database_log(&self, _login: LoginKey, _query: &DatabaseLogQuery) -> Vec<DatabaseEvent> {
        Vec::new()
    }

    fn erase_database_log(&self, _login: LoginKey) {}

    /// Those of which it may have a log. It does not block.
    fn logged_databases(&self) -> BTreeSet<LoginKey> {
        BTreeSet::new()
    }
}

/// Lets the mirrors of one process keep one copy of a record between them, and not a hundred.
#[derive(Default)]
pub struct Commons(Mutex<BTreeMap<TenantId, Arc<TenantRecord>>>);

impl Commons {
    pub(crate) fn share(&self, record: TenantRecord) -> Arc<TenantRecord> {
        let mut records = self.0.lock();
        if let Some(same) = records.get(&record.id).filter(|known| ***known == record) {
            return same.clone();
        }
        records.entry(record.id).insert_entry(Arc::new(record)).get().clone()
    }
}

/// What the autopilot tells each node as it asks for readings.
#[derive(Debug, Serialize, Deserialize)]
pub struct Briefing {
    /// Some tenant of the cell is active, so nodes are to probe each other.
    pub is_active: bool,
    pub slow_nodes: Vec<NodeId>,
}

/// The same, from format 12 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct Bulletin {
    pub briefing: Briefing,
    /// The nodes that are to be switched off, or have been.
    pub dismissed: BTreeSet<NodeId>,
    pub evictions: Vec<Eviction>,
}

/// What a node tells besides its readings, from format 12 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct Supplement {
    /// The bytes that its files take, and those that it has left before it refuses growth.
    pub disk: Option<(u64, i64)>,
    /// See [`Machine::is_short`].
    pub is_short: bool,
    pub pools: Vec<LastingPool>,
}

/// Whatever has changed since the node was last asked. If it is lost, profiles have a gap.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Readings {
    pub elapsed: Duration,
    pub cpu_time: Duration,
    pub capacity: Option<Capacity>,
    pub cpu_use: Option<CpuUse>,
    /// The mean seconds of its probes to each of a few peers.
    pub round_trips: Vec<(NodeId, f32)>,
    pub log_writes: Latencies,
    /// See [`rookery_cluster::Delays`].
    pub commits: Latencies,
    pub sessions: u64,
    pub entered: BTreeMap<PartitionId, Entered>,
    pub partitions: Vec<Reading>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reading {
    pub partition: PartitionId,
    pub voters: Vec<NodeId>,
    pub usage: Usage,
    /// Of the transactions that committed, and how many of them needed another partition.
    pub latencies: Latencies,
    pub crossed: u64,
    /// Since the partition was made.
    pub tally: Tally,
    pub stored_bytes: u64,
    /// Those of them that count against the tenant's size, and are billed.
    pub counted_bytes: u64,
    pub working_set_bytes: Option<u64>,
    pub is_staging: bool,
    /// How long it asks to be left where it is, for the sake of sessions' advisory locks.
    pub reprieve: Duration,
}

/// What a replica stores, as of an index of its log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Size {
    pub partition: PartitionId,
    pub applied: u64,
    pub used_bytes: u64,
}

/// The clocks as they stood when the node was last asked.
#[derive(Clone, Copy)]
pub struct LastReading {
    pub at: Moment,
    pub cpu_time: Duration,
}

impl Agent {
    /// Whether the autopilot has lately said that it takes leaders off `node`.
    pub fn is_slow(&self, node: NodeId) -> bool {
        let (nodes, said_at) = &*self.slow_nodes.lock();
        nodes.contains(&node) && self.cluster.env().now() - *said_at < BRIEFING_LASTS
    }

    pub async fn sizes(&self) -> Vec<Size> {
        let hosted = futures::stream::iter(self.cluster.hosted().await);
        let size = |partition| async move {
            let state = self.cluster.state_at_rest(partition).await?;
            Some(Size { partition, applied: state.applied.index, used_bytes: state.used_bytes() })
        };
        let sizes: Vec<_> = hosted.map(size).buffered(SIZES_AT_ONCE_MAX).collect().await;
        sizes.into_iter().flatten().collect()
    }

    /// Whether it was to be switched off, holds nothing, and is silent.
    pub fn is_off(&self, node: NodeId) -> bool {
        self.dismissed.lock().contains(&node)
            && !self.mirror.read().load.contains_key(&node)
            && !self.cluster.network().linked_ids().contains(&node)
    }

    pub async fn census(&self, asker: NodeId, bulletin: Bulletin) -> (Readings, Supplement) {
        let (Bulletin { briefing, dismissed, evictions }, me) =
            (bulletin, self.cluster.network().me());
        let own =
            evictions.into_iter().filter(|it| dismissed.contains(&me) && it.nodes.contains(&me));
        self.connections.evict(
            own.flat_map(|it| it.homes).collect(),
            self.cluster.env().now() + BRIEFING_LASTS,
        );
        *self.dismissed.lock() = dismissed;
        let (readings, machine) = (self.readings(asker, briefing).await, self.machine.clone());
        let used_bytes = self.cluster.env().offload(move || machine.used_bytes()).await;
        let spare_bytes = self.cluster.room().map_or(i64::MAX, |it| it.spare_bytes);
        let (disk, pools) =
            (used_bytes.map(|it| (it, spare_bytes)), self.connections.lasting_pools());
        (readings, Supplement { disk, is_short: self.machine.is_short(), pools })
    }

    pub async fn readings(&self, asker: NodeId, briefing: Briefing) -> Readings {
        *self.slow_nodes.lock() = (briefing.slow_nodes.clone(), self.cluster.env().now());
        if self.is_slow(self.cluster.network().me()) {
            self.cluster.env().spawn(self.cluster.clone().hand_over_idle());
        }
        if briefing.is_active {
            self.probes.continue_among(&self.cluster, self.mates(), asker, briefing.slow_nodes);
        }
        let machine = self.machine.clone();
        let measure = move || (machine.capacity(), machine.cpu_use());
        let (capacity, cpu_use) = self.cluster.env().offload(measure).await;
        let now = LastReading { at: self.cluster.env().now(), cpu_time: self.machine.cpu_time() };
        let last = std::mem::replace(&mut *self.last_reading.lock(), now);
        let partitions = self.cluster.leaders().into_iter().filter_map(|leader| {
            let (usage, state) = (leader.meter().read()?, leader.state());
            Some(Reading {
                partition: leader.partition(),
                voters: state.members.voters.clone(),
                usage,
                latencies: leader.meter().latencies().take(),
                crossed: leader.meter().take_crossings(),
                tally: leader.tally(),
                stored_bytes: state.used_bytes(),
                counted_bytes: leader.counted_bytes(),
                is_staging: state.is_staging(),
                reprieve: leader.reprieve().max(LONG_WORK_REPRIEVE * leader.has_long_work().into()),
                working_set_bytes: leader.meter().working_set_bytes(),
            })
        });
        let partitions = Vec::from_iter(partitions);
        let in_use = partitions.iter().filter(|it| it.latencies.transactions() > 0);
        let idle_cores = cpu_use.map(|it| it.cores * (BUSY_SHARE_MAX - it.utilization()));
        self.cluster.pace().observe_node(in_use.count(), idle_cores);
        Readings {
            elapsed: now.at - last.at,
            cpu_time: now.cpu_time.saturating_sub(last.cpu_time),
            // A node that is stopping looks idle. Leaders that were sent to it would arrive after its restart.
            capacity: capacity.filter(|_| !self.is_stopping.load(Relaxed)),
            cpu_use,
            round_trips: self.probes.take_means(),
            log_writes: self.cluster.delays().log_writes.take(),
            commits: self.cluster.delays().commits.take(),
            sessions: self.connections.counts().sessions,
            entered: self.connections.take_entered(),
            partitions,
        }
    }
}
