//! Checks R13 whenever any replica writes its log, which it does for every change of members.
//!
//! It reads the records that the replicas themselves keep, and shares no code with whatever decided
//! on a change. Once a partition's voters could lose any one node, or any one zone, they always
//! must, in the midst of a swap too. And a voter that such a loss would spare must have written
//! the latest entry that anybody knows to be committed.
//!
//! It credits a disk with all that it ever wrote. What the nemesis takes away is not a move's doing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_multiraft::{Members, Position, RecordSummary};
use rookery_runtime::NodeId;
use rookery_storage::{Entry, GroupId, Log, LogWrite, MemoryLog, Result};

#[derive(Default)]
pub struct Redundancy(Mutex<State>);

#[derive(Default)]
struct State {
    /// Of every disk that a node has run on.
    zones: BTreeMap<NodeId, Option<String>>,
    forgotten: BTreeSet<NodeId>,
    partitions: BTreeMap<GroupId, Partition>,
}

#[derive(Default)]
struct Partition {
    /// The latest that any replica has.
    members: Members,
    committed: Position,
    /// How far each of the members has written its log.
    written: BTreeMap<NodeId, Position>,
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Node,
    Zone,
}

impl Redundancy {
    /// The log to give a node in place of its disk's.
    pub fn watch(
        self: &Arc<Self>,
        node: NodeId,
        zone: Option<String>,
        log: Arc<MemoryLog>,
    ) -> Arc<dyn Log> {
        self.0.lock().zones.insert(node, zone);
        Arc::new(WatchedLog { node, log, redundancy: self.clone() })
    }

    pub fn zones(&self) -> BTreeMap<NodeId, Option<String>> {
        self.0.lock().zones.clone()
    }

    /// The replicas of a node that an operator has forgotten may be rebuilt anywhere.
    pub fn set_forgotten(&self, node: NodeId, is_forgotten: bool) {
        let forgotten = &mut self.0.lock().forgotten;
        _ = if is_forgotten { forgotten.insert(node) } else { forgotten.remove(&node) };
    }
}

impl State {
    fn note(&mut self, node: NodeId, group: GroupId, record: RecordSummary) {
        let mut partition = self.partitions.remove(&group).unwrap_or_default();
        if record.members.since > partition.members.since {
            self.check_change(group, &partition.members, &record.members);
            partition.written.retain(|&node, _| record.members.contains(node));
            partition.members = record.members;
        }
        if partition.members.contains(node) {
            let written = partition.written.entry(node).or_default();
            *written = record.last.max(*written);
        }
        partition.committed = partition.committed.max(record.committed.unwrap_or_default());
        self.check_data(group, &partition);
        self.partitions.insert(group, partition);
    }

    fn check_change(&self, group: GroupId, before: &Members, after: &Members) {
        let lasting = after.lasting_voters();
        let is_rebuilt = |node| self.forgotten.contains(node) && !lasting.contains(node);
        for loss in [Loss::Node, Loss::Zone] {
            assert!(
                !self.survives(before, loss)
                    || self.survives(after, loss)
                    || before.voters.iter().any(is_rebuilt),
                "R13: {group:?} could lose any {loss:?} as {}, and cannot as {}",
                self.describe(before),
                self.describe(after),
            );
        }
    }

    fn check_data(&self, group: GroupId, Partition { members, committed, written }: &Partition) {
        let holds = |node: &NodeId| written.get(node).copied().unwrap_or_default() >= *committed;
        for loss in [Loss::Node, Loss::Zone] {
            let is_kept = |&lost: &NodeId| {
                members.voters.iter().any(|it| holds(it) && !self.goes_with(*it, lost, loss))
            };
            assert!(
                members.voters.iter().all(is_kept) || !self.survives(members, loss),
                "R13: {group:?} would lose {committed:?} with one {loss:?}: {written:?} of {}",
                self.describe(members),
            );
        }
    }

    fn survives(&self, members: &Members, loss: Loss) -> bool {
        let serves = |&lost: &NodeId| members.majority(|it| !self.goes_with(it, lost, loss));
        !members.voters.is_empty() && members.voters.iter().all(serves)
    }

    fn goes_with(&self, node: NodeId, lost: NodeId, loss: Loss) -> bool {
        let zone = |node| self.zones[&node].as_ref();
        node == lost
            || matches!(loss, Loss::Zone) && zone(node).is_some() && zone(node) == zone(lost)
    }

    fn describe(&self, members: &Members) -> String {
        let voters = members.voters.iter().map(|node| (node, &self.zones[node]));
        format!("{:?} with the swap {:?}", Vec::from_iter(voters), members.swap)
    }
}

struct WatchedLog {
    node: NodeId,
    log: Arc<MemoryLog>,
    redundancy: Arc<Redundancy>,
}

impl Log for WatchedLog {
    fn write(&self, writes: Vec<LogWrite>) -> Result<()> {
        for write in &writes {
            if let LogWrite::Record { group, record } = write
                && rookery_multiraft::is_partition(*group)
                && let Some(record) = RecordSummary::decode(record)
            {
                self.redundancy.0.lock().note(self.node, *group, record);
            }
        }
        self.log.write(writes)
    }

    fn groups(&self) -> Vec<GroupId> {
        self.log.groups()
    }

    fn record(&self, group: GroupId) -> Option<Vec<u8>> {
        self.log.record(group)
    }

    fn entries(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Vec<Entry>>> {
        self.log.entries(group, indexes, bytes_max)
    }

    fn reclaim(&self) -> Result<()> {
        self.log.reclaim()
    }
}
