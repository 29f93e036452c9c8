//! Holding a tenant's writes to the room on its replicas' disks.
//!
//! Every node hears how much room the others have, and a leader admits a write only if it fits on the
//! disk of each voter. As a disk fills, it takes less and less:
//!
//! DISK-1. Above its reserve, anything.
//! DISK-2. In the first quarter of the reserve, transactions that do not grow.
//! DISK-3. In three quarters of it, the writes of small partitions, so that whoever filled the disk is
//!         refused long before its neighbours are.
//! DISK-4. Always: deletes and drops, the decisions of commits that have prepared, and Rookery's own work.
//! DISK-5. But a delete writes its keys before it frees anything. One with so many that the disk could
//!         not take them would end the node, and has to come in parts.
//! DISK-6. Restores run at all nodes at once, and faster than the room is reported. So each node lets them
//!         take only a small part of it at a time.
//! DISK-7. Partitions with different leaders may share a disk, and each leader would grant all of its room.
//!         So the anchor of a transaction that adds much to several also judges the sum of its parts.
//! DISK-8. Growth does not take a disk half into its reserve, but another program may. Such a disk refuses nothing
//!         while every other voter's has plenty of room. Its replica sheds what it is sent, and falls behind. If that
//!         leads, it hands over first. It may erase itself for a snapshot that then does not fit, again and again. So
//!         for a minute after, such a disk refuses no small write either.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use parking_lot::Mutex;
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_multiraft::State;
use rookery_runtime::NodeId;
use rookery_storage::Room;
use serde::{Deserialize, Serialize};

use crate::writing::buffer::{Pending, Run};
use crate::writing::staging::measure;
use crate::{Leader, LocalTransaction};

/// A byte is in the log, in the store, and once more in the compaction that rewrites it.
const COPIES_OF_LOGGED: u64 = 3;
/// One that is published from a staged run is not logged again.
const COPIES_OF_PUBLISHED: u64 = 2;
const RESERVE_BYTES_PER_SMALL_PARTITION_BYTE: u64 = 16;
/// A delete or a drop may write this much besides, in the catalog or in rows that referred to it.
const INCIDENTAL_BYTES_MAX: u64 = 64 << 10;
/// A delete with no more keys than this is not the bulk that an exhausted replica sheds.
const SMALL_DELETE_BYTES_MAX: u64 = 16 << 10;
/// A file's blocks are freed a little after its name has gone, so each compaction ends with a dip in
/// the room that is measured. Small partitions are judged by the best of so many ticks.
const RECENT_TICKS: usize = 10;
/// DISK-8.
const LATELY_OVERRUN_TICKS: u32 = 600;
const RESERVE_BYTES_PER_SMALL_WRITE_BYTE: u64 = 4;
/// DISK-6. The restores of all nodes together take one in so many bytes of the room before they hear of it again.
const SPARE_BYTES_PER_RESTORED_BYTE: i64 = 4;

/// What one node knows of its own disk and its peers'. A node that it knows nothing of is held against
/// no write, since that would not reach it either.
pub struct Disks {
    me: NodeId,
    known: Mutex<Known>,
    least_spare_bytes: AtomicI64,
    is_refusing: AtomicBool,
    is_passing_over: AtomicBool,
    /// DISK-8. Those whose writes only this node's own disk has refused.
    to_hand_over: Mutex<BTreeSet<PartitionId>>,
}

type Known = BTreeMap<NodeId, Disk>;

struct Disk {
    room: Room,
    recent_spare_bytes: VecDeque<i64>,
    /// For so many more it counts as lately overrun.
    overrun_ticks: u32,
    /// Admitted here so lately that `room` may not show it.
    pledged_bytes: i64,
    /// The part of that which small partitions wrote.
    small_pledged_bytes: i64,
    /// And the part that was restored.
    restored_bytes: i64,
}

/// What is to be written.
#[derive(Clone, Copy)]
struct Demand {
    /// With all their copies.
    bytes: u64,
    /// What the partition will then hold.
    held_bytes: u64,
    grows: bool,
}

/// DISK-7. What one part of a transaction needs of each of its voters' disks, and their reports may not show yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiskNeed {
    voters: Vec<NodeId>,
    bytes: u64,
    held_bytes: u64,
}

impl Demand {
    fn of_bulk(bytes: u64) -> Demand {
        Demand { bytes, held_bytes: u64::MAX, grows: true }
    }
}

impl Disks {
    pub fn new(me: NodeId) -> Disks {
        let (known, is_refusing, is_passing_over, to_hand_over) = Default::default();
        Disks {
            me,
            known,
            least_spare_bytes: AtomicI64::new(i64::MAX),
            is_refusing,
            is_passing_over,
            to_hand_over,
        }
    }

    /// DISK-8.
    pub fn have_plenty(&self) -> BTreeMap<NodeId, bool> {
        self.known.lock().iter().map(|(&node, disk)| (node, disk.has_plenty())).collect()
    }

    pub fn take_handovers(&self) -> BTreeSet<PartitionId> {
        std::mem::take(&mut self.to_hand_over.lock())
    }

    pub fn hear(&self, node: NodeId, room: Room) {
        let (recent_spare_bytes, pledged_bytes, small_pledged_bytes, restored_bytes) =
            Default::default();
        let new = Disk {
            room,
            recent_spare_bytes,
            overrun_ticks: 0,
            pledged_bytes,
            small_pledged_bytes,
            restored_bytes,
        };
        self.known.lock().entry(node).or_insert(new).room = room;
        self.least_spare_bytes.fetch_min(room.spare_bytes, Relaxed);
    }

    /// Call it as often as nodes report.
    pub fn age(&self, linked: &[NodeId]) {
        let mut known = self.known.lock();
        known.retain(|node, _| linked.contains(node));
        for disk in known.values_mut() {
            disk.pledged_bytes /= 2;
            disk.small_pledged_bytes /= 2;
            disk.restored_bytes /= 2;
            disk.recent_spare_bytes.push_front(disk.room.spare_bytes);
            disk.recent_spare_bytes.truncate(RECENT_TICKS);
            disk.overrun_ticks = match disk.is_overrun() {
                true => LATELY_OVERRUN_TICKS,
                false => disk.overrun_ticks.saturating_sub(1),
            };
        }
        let least = known.values().map(|disk| disk.room.spare_bytes).min().unwrap_or(i64::MAX);
        self.least_spare_bytes.store(least, Relaxed);
        self.is_refusing.fetch_and(least <= Room::AMPLE_BYTES, Relaxed);
        self.is_passing_over.fetch_and(least <= 0, Relaxed);
    }

    fn are_ample(&self) -> bool {
        self.least_spare_bytes.load(Relaxed) > Room::AMPLE_BYTES
    }

    fn admit(&self, partition: PartitionId, nodes: &[NodeId], demand: Demand) -> kv::Result<()> {
        let mut known = self.known.lock();
        for &node in nodes.iter().filter(|it| known.get(it).is_some_and(|it| !it.takes(demand))) {
            if can_do_without(&known, node, nodes, demand.bytes) {
                self.pass_over(node, partition)?;
            } else if !known[&node].lends_to(demand)
                || !others_have_plenty(&known, node, nodes, demand.bytes)
            {
                return Err(self.refusal(node));
            }
        }
        for node in nodes {
            known.entry(*node).and_modify(|disk| disk.pledge(demand));
        }
        Ok(())
    }

    /// DISK-7. It pledges nothing, since each part is admitted by its own leader too.
    fn judge_together(&self, parts: &[DiskNeed]) -> kv::Result<()> {
        let mut sums = BTreeMap::new();
        for part in parts {
            for &node in &part.voters {
                let sum =
                    sums.entry(node).or_insert(Demand { bytes: 0, held_bytes: 0, grows: true });
                sum.bytes += part.bytes;
                sum.held_bytes += part.held_bytes;
            }
        }
        let known = self.known.lock();
        let refuses = |&(node, sum): &(NodeId, Demand)| {
            let mut parts = parts.iter().filter(|it| it.voters.contains(&node));
            known.get(&node).is_some_and(|it| !it.takes(sum))
                && !parts.all(|it| can_do_without(&known, node, &it.voters, sum.bytes))
        };
        sums.into_iter().find(refuses).map_or(Ok(()), |(node, _)| Err(self.refusal(node)))
    }

    fn refusal(&self, node: NodeId) -> kv::Error {
        if !self.is_refusing.swap(true, Relaxed) {
            tracing::warn!(%node, "writes are refused, because that node's disk is nearly full");
        }
        kv::Error::NoRoom(
            "a disk that holds the database is nearly full; delete rows, or ask the operator for room"
                .into(),
        )
    }

    /// DISK-8. A leader can shed nothing.
    fn pass_over(&self, node: NodeId, partition: PartitionId) -> kv::Result<()> {
        if node == self.me {
            self.to_hand_over.lock().insert(partition);
            let reason = "its leader's disk is nearly full, and another node is about to lead it";
            return Err(kv::Error::Overloaded(reason.into()));
        }
        if !self.is_passing_over.swap(true, Relaxed) {
            tracing::warn!(%node, "writes go on with two copies, because that node's disk is full");
        }
        Ok(())
    }

    /// DISK-6. A restore is never small, or many that had only begun would use up the reserve.
    fn admit_restored(&self, nodes: &[NodeId], bytes: u64) -> bool {
        let demand = Demand::of_bulk(bytes);
        let mut known = self.known.lock();
        let parts = SPARE_BYTES_PER_RESTORED_BYTE * known.len() as i64;
        let takes =
            |it: &Disk| it.takes(demand) && it.restored_bytes <= it.room.spare_bytes / parts;
        if !nodes.iter().filter_map(|node| known.get(node)).all(takes) {
            return false;
        }
        for node in nodes {
            known.entry(*node).and_modify(|disk| {
                disk.pledge(demand);
                disk.restored_bytes += bytes as i64;
            });
        }
        true
    }

    /// DISK-5. A follower that is exhausted sheds what it cannot take, and is not needed beside a majority.
    fn admit_deletes(
        &self,
        partition: PartitionId,
        nodes: &[NodeId],
        own: Option<Room>,
        bytes: u64,
    ) -> kv::Result<()> {
        let mut known = self.known.lock();
        let disks = nodes.iter().filter_map(|node| known.get(node));
        let (exhausted, others): (Vec<_>, Vec<_>) = disks.partition(|it| it.room.is_exhausted);
        if own.is_some_and(|it| it.is_exhausted)
            || 2 * exhausted.len() >= nodes.len()
            || !others.iter().all(|it| it.takes_deletes(bytes))
        {
            let Some(&node) = nodes.iter().find(|&&it| can_do_without(&known, it, nodes, bytes))
            else {
                return Err(kv::Error::NoRoom(
                    "a disk that holds the database is too full to log so large a delete; delete \
                     fewer rows at a time, or use TRUNCATE or DROP"
                        .into(),
                ));
            };
            self.pass_over(node, partition)?;
        }
        for node in nodes {
            known.entry(*node).and_modify(|disk| disk.pledged_bytes += bytes as i64);
        }
        Ok(())
    }
}

/// DISK-8.
fn can_do_without(known: &Known, node: NodeId, voters: &[NodeId], bytes: u64) -> bool {
    let is_small =
        |disk: &Disk| bytes <= disk.room.reserve_bytes / RESERVE_BYTES_PER_SMALL_WRITE_BYTE;
    known.get(&node).is_some_and(|it| it.is_overrun() || it.overrun_ticks > 0 && is_small(it))
        && others_have_plenty(known, node, voters, bytes)
}

fn others_have_plenty(known: &Known, node: NodeId, voters: &[NodeId], bytes: u64) -> bool {
    let takes = |disk: &Disk| disk.has_plenty() && disk.takes(Demand::of_bulk(bytes));
    voters.len() > 2 && voters.iter().all(|it| *it == node || known.get(it).is_some_and(takes))
}

impl Disk {
    /// It is further into its reserve than growth is admitted, for longer than a dip, and its replicas shed.
    fn is_overrun(&self) -> bool {
        let spare_bytes =
            self.recent_spare_bytes.iter().copied().fold(self.room.spare_bytes, i64::max);
        Room { spare_bytes, ..self.room }.is_short()
    }

    /// So that there is no level, on the way to being overrun, at which one disk stops all writes.
    fn lends_to(&self, demand: Demand) -> bool {
        let spare_bytes = self.room.spare_bytes - self.pledged_bytes - demand.bytes as i64;
        !demand.grows && Room { spare_bytes, ..self.room }.suffices_for_small_partitions()
    }

    /// Disks that fill alike differ by less than this, so none of them is left behind.
    fn has_plenty(&self) -> bool {
        self.room.spare_bytes >= self.room.reserve_bytes as i64
    }

    /// One that is not exhausted has a quarter of its reserve free, whatever else it has set aside.
    fn takes_deletes(&self, bytes: u64) -> bool {
        let reserve_bytes = self.room.reserve_bytes as i64;
        let left_bytes = self.room.spare_bytes + reserve_bytes - self.pledged_bytes;
        bytes as i64 <= left_bytes.max(reserve_bytes / 8)
    }

    fn is_small(&self, demand: Demand) -> bool {
        demand.held_bytes <= self.room.reserve_bytes / RESERVE_BYTES_PER_SMALL_PARTITION_BYTE
    }

    fn takes(&self, demand: Demand) -> bool {
        let quarter_bytes = self.room.reserve_bytes as i64 / 4;
        let may_be_a_dip = self.is_small(demand) && !self.room.is_exhausted;
        let recent = self.recent_spare_bytes.iter().copied().filter(|_| may_be_a_dip);
        let spare_bytes = recent.fold(self.room.spare_bytes, i64::max);
        let (pledged_bytes, lent_bytes) = match (self.is_small(demand), demand.grows) {
            (false, true) => (self.pledged_bytes, 0), // DISK-1
            (false, false) => (self.pledged_bytes, quarter_bytes), // DISK-2
            (true, _) => (self.small_pledged_bytes, 3 * quarter_bytes), // DISK-3
        };
        pledged_bytes + demand.bytes as i64 <= spare_bytes + lent_bytes
    }

    fn pledge(&mut self, demand: Demand) {
        self.pledged_bytes += demand.bytes as i64;
        self.small_pledged_bytes += if self.is_small(demand) { demand.bytes as i64 } else { 0 };
    }
}

impl Leader {
    /// Admits `bytes` of new rows that are about to be staged. They are never small, or a large transaction
    /// would log its beginning in the reserve each time that it was tried again.
    pub fn admit_growth(&self, bytes: u64) -> kv::Result<()> {
        let demand = Demand::of_bulk(COPIES_OF_LOGGED * bytes);
        self.disks.admit(self.partition(), &self.state().members.voters, demand)
    }

    /// The same, of a restore, which waits if it is not admitted.
    pub fn admit_restored(&self, bytes: u64) -> bool {
        self.disks.admit_restored(&self.state().members.voters, COPIES_OF_LOGGED * bytes)
    }

    /// DISK-7.
    pub fn check_disks_for(&self, parts: &[DiskNeed]) -> kv::Result<()> {
        self.disks.judge_together(parts)
    }

    /// Admits the keys of deletes that are about to be logged, or to be published from a staged run.
    pub(crate) fn admit_deletes(&self, logged_bytes: u64, published_bytes: u64) -> kv::Result<()> {
        if logged_bytes + published_bytes <= SMALL_DELETE_BYTES_MAX {
            return Ok(());
        }
        let bytes = COPIES_OF_LOGGED * logged_bytes + COPIES_OF_PUBLISHED * published_bytes;
        self.disks.admit_deletes(
            self.partition(),
            &self.state().members.voters,
            self.store.room(),
            bytes,
        )
    }

    fn admit_writes(
        &self,
        state: &State,
        logged_bytes: u64,
        published_bytes: u64,
        grows: bool,
    ) -> kv::Result<()> {
        let bytes = COPIES_OF_LOGGED * logged_bytes + COPIES_OF_PUBLISHED * published_bytes;
        let held_bytes = state.stored_bytes() + self.staged_bytes.load(Relaxed) + logged_bytes;
        self.disks.admit(
            self.partition(),
            &state.members.voters,
            Demand { bytes, held_bytes, grows },
        )
    }
}

/// An index that is empty takes the first run over where it lies.
fn are_copied<'a>(runs: impl Iterator<Item = &'a Run>, state: &State) -> bool {
    let has_rows = |index| state.sizes.get(index).is_some_and(|size| size.rows > 0);
    runs.enumerate().any(|(earlier, run)| earlier > 0 || run.bounds.keys().any(has_rows))
}

impl LocalTransaction {
    /// DISK-7. Publishing its runs counts only if it `commits` now.
    pub fn disk_need(&self, commits: bool) -> DiskNeed {
        let (layers, state) = (&self.buffer.layers, self.leader.state());
        let (_, buffered_bytes) = measure(layers.iter().flat_map(|layer| layer.writes()));
        let mut bytes = COPIES_OF_LOGGED * (buffered_bytes + self.staging.in_flight_bytes as u64);
        if commits && are_copied(layers.iter().flat_map(|layer| &layer.runs), &state) {
            bytes += COPIES_OF_PUBLISHED * self.staging.put_bytes();
        }
        let held_bytes = state.stored_bytes() + self.staging.put_bytes() + buffered_bytes;
        DiskNeed { voters: state.members.voters.to_vec(), bytes, held_bytes }
    }

    /// Comes before a commit or a prepare is proposed, and after all its writes.
    pub(crate) fn check_disks(&mut self) -> kv::Result<()> {
        let (staged_bytes, staged_key_bytes) =
            (self.staging.put_bytes(), self.staging.delete_bytes());
        let has_staged = staged_bytes + staged_key_bytes > 0;
        if self.account.is_none() || !has_staged && self.leader.disks.are_ample() {
            return Ok(());
        }
        let (all, state) = (self.buffer.flatten(), self.leader.state());
        let (bytes, logged_bytes) = measure(all.writes());
        self.leader.admit_deletes(bytes - logged_bytes, staged_key_bytes)?;
        let mut writes = all.memory.values().flat_map(|writes| writes.values());
        let removes = !all.discards.is_empty()
            || all.net_bytes < 0
            || writes.any(|write| matches!(write, Pending::Delete));
        let incidental_bytes = INCIDENTAL_BYTES_MAX.max(all.net_bytes.unsigned_abs() / 2);
        if removes && all.net_bytes <= 0 && logged_bytes + staged_bytes <= incidental_bytes {
            return Ok(()); // DISK-4
        }
        let is_copied = are_copied(all.runs.iter(), &state);
        let published_bytes = if is_copied { staged_bytes } else { 0 };
        let grows = all.net_bytes > 0 || all.changes_schema;
        self.leader.admit_writes(&state, logged_bytes, published_bytes, grows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_restores_of_all_nodes_leave_the_reserve_though_the_room_is_reported_late() {
        const SPARE_BYTES: i64 = 60 << 20;
        const COMMIT_BYTES: i64 = 768 << 10;
        const LATE_TICKS: usize = 3;
        let (leaders, nodes) = ([0, 1, 2].map(NodeId).map(Disks::new), [0, 1, 2].map(NodeId));
        let mut spare_bytes = vec![SPARE_BYTES; LATE_TICKS + 1];
        for tick in 0..100 {
            let room = Room {
                spare_bytes: spare_bytes[tick],
                reserve_bytes: 16 << 20,
                is_exhausted: false,
                compaction_bytes: 0,
            };
            let mut left_bytes = spare_bytes[tick + LATE_TICKS];
            for disks in &leaders {
                disks.age(&nodes);
                nodes.iter().for_each(|&node| disks.hear(node, room));
                while disks.admit_restored(&nodes, COMMIT_BYTES as u64) {
                    left_bytes -= COMMIT_BYTES;
                }
            }
            spare_bytes.push(left_bytes);
        }
        let left_bytes = spare_bytes[spare_bytes.len() - 1];
        assert!((-8 << 20..COMMIT_BYTES).contains(&left_bytes), "{left_bytes}");
    }

    #[test]
    fn a_dip_in_the_room_refuses_no_small_partition_unless_it_lasts() {
        let (disks, nodes) = (Disks::new(NodeId(0)), [NodeId(1)]);
        let tick = |spare_bytes| {
            disks.age(&nodes);
            disks.hear(
                nodes[0],
                Room {
                    spare_bytes,
                    reserve_bytes: 16 << 20,
                    is_exhausted: false,
                    compaction_bytes: 0,
                },
            );
            let admits = |held_bytes| {
                disks.admit(PartitionId(1), &nodes, Demand { bytes: 1, held_bytes, grows: true })
            };
            [1, 1 << 30].map(|held_bytes| admits(held_bytes).is_ok())
        };
        assert_eq!(tick(1 << 20), [true, true]);
        for _ in 0..RECENT_TICKS {
            assert_eq!(tick(-20 << 20), [true, false]);
        }
        assert_eq!(tick(-20 << 20), [false, false]);
    }
}
