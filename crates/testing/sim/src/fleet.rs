//! The machines: their disks, and the nodes that run on them.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_cluster::{Cluster, DiskOrigin, RouteError, Shape, Stamp};
use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_multiraft::View;
use rookery_runtime::{CellId, NodeId, NodeInfo, SharedEnv};
use rookery_storage::{MemoryLog, MemoryStore, Order, Reach, Store};
use rookery_transaction::{Difference, Leader, MovePriority};
use tracing::info;

use crate::redundancy::Redundancy;
use crate::stack::{Hardware, Stack};
use crate::world::{Dice, Process, Wires, World};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A steward notices within about this long that it has been replaced.
const LATE_ORDER_PATIENCE: Duration = Duration::from_secs(1);
/// With no fault left, anything that takes longer than this is stuck.
pub const PROGRESS_MAX: Duration = Duration::from_secs(60);

pub struct Fleet {
    pub world: Arc<World>,
    /// Where clients and operators live, and nothing ever fails.
    pub outside: SharedEnv,
    pub wires: Arc<Wires>,
    pub stack: Box<dyn Stack>,
    pub redundancy: Arc<Redundancy>,
    /// Has the nodes that start from now on compare their replicas this often, and not only daily.
    pub check_interval: OnceLock<Duration>,
    /// Has them keep so many idle replicas in memory. Otherwise memory is always short.
    pub loaded_replicas_max: OnceLock<usize>,
    /// Has them send a replica with so many rows as files. Otherwise all are sent in chunks.
    pub large_rows_min: OnceLock<usize>,
    machines: Vec<Mutex<Machine>>,
}

struct Machine {
    disk: Disk,
    /// What the disk's files will show the next node to start.
    origin: DiskOrigin,
    /// What the machine keeps off the disk, for as long as it has power.
    kept: Stamp,
    /// What the disk had at the last start. A run that wrote nothing leaves no new proof.
    found: Stamp,
    /// Since its disk was last seen to be current.
    has_lost_power: bool,
    clock_error_micros: i64,
    node: Option<Node>,
}

#[derive(Clone)]
pub struct Disk {
    pub id: NodeId,
    pub log: Arc<MemoryLog>,
    pub store: Arc<MemoryStore>,
}

#[derive(Clone)]
pub struct Node {
    pub process: Arc<Process>,
    pub cluster: Arc<Cluster>,
    pub store: Arc<MemoryStore>,
}

impl Disk {
    /// The id's last three digits are the machine, for whoever reads a trace, and its order is random.
    fn empty(machine: usize, dice: &Dice) -> Disk {
        let id = NodeId((1 + dice.below(1 << 32) as u64) << 12 | machine as u64);
        Disk { id, log: Arc::default(), store: MemoryStore::new(rookery_kv::cells::merge).into() }
    }

    /// What would be left if the power failed now.
    fn image(&self, dice: &Dice) -> Disk {
        let unflushed = self.store.unflushed_batches();
        let kept = dice.pick(&[0, dice.below(unflushed + 1), unflushed]);
        Disk {
            id: self.id,
            log: self.log.copy().into(),
            store: self.store.after_power_loss(kept).into(),
        }
    }
}

impl Fleet {
    pub fn new(outside: &Arc<Process>, machines: usize, stack: Box<dyn Stack>) -> Arc<Fleet> {
        let world = outside.world.clone();
        let machine = |index| {
            let disk = Disk::empty(index, &world.dice);
            let (origin, kept) = (DiskOrigin::New, Stamp::default());
            Mutex::new(Machine {
                disk,
                origin,
                kept,
                found: kept,
                has_lost_power: false,
                clock_error_micros: 0,
                node: None,
            })
        };
        let machines = (0..machines).map(machine).collect();
        Arc::new(Fleet {
            wires: Wires::new(outside),
            outside: outside.clone(),
            world,
            stack,
            redundancy: Arc::default(),
            check_interval: OnceLock::new(),
            loaded_replicas_max: OnceLock::new(),
            large_rows_min: OnceLock::new(),
            machines,
        })
    }

    pub fn dice(&self) -> &Dice {
        &self.world.dice
    }

    pub fn machines(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn any_machine(&self) -> usize {
        self.dice().below(self.machines.len())
    }

    pub fn id(&self, machine: usize) -> NodeId {
        self.machines[machine].lock().disk.id
    }

    /// Where the disk with that id is, or was.
    pub fn machine_named_in(id: NodeId) -> usize {
        (id.0 & 0xfff) as usize
    }

    /// Those that have had a node. Without a control plane there is only the first.
    pub fn cells(&self) -> Vec<CellId> {
        let cells = self.wires.cells();
        if cells.is_empty() { vec![CellId::FIRST] } else { cells.into_keys().collect() }
    }

    pub fn machines_in(&self, cell: CellId) -> Vec<usize> {
        self.wires.cells().remove(&cell).map_or(self.machines().collect(), Vec::from_iter)
    }

    /// The machines of its cell, itself included.
    pub fn mates(&self, machine: usize) -> Vec<usize> {
        let cell = self.wires.cells().into_values().find(|mates| mates.contains(&machine));
        cell.map_or(self.machines().collect(), Vec::from_iter)
    }

    /// Whether `nodes` include all that now run in the machine's cell.
    pub fn has_mates(&self, machine: usize, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let nodes = Vec::from_iter(nodes);
        self.mates(machine).into_iter().all(|mate| nodes.contains(&self.id(mate)))
    }

    /// None if the disk with that id is gone.
    pub fn machine_of(&self, id: NodeId) -> Option<usize> {
        Some(Fleet::machine_named_in(id)).filter(|&machine| self.id(machine) == id)
    }

    pub fn node(&self, machine: usize) -> Option<Node> {
        self.machines[machine].lock().node.clone()
    }

    /// Of the leaders that are awake, the latest, and its machine.
    pub fn leader_of(&self, partition: PartitionId) -> Option<(usize, Arc<Leader>)> {
        let leads = |machine| Some((machine, self.node(machine)?.cluster.leader(partition)?));
        self.machines().filter_map(leads).max_by_key(|(_, leader)| leader.term())
    }

    /// Runs `work` as a task of the node on `machine`. None if that is down, or dies meanwhile.
    pub async fn on<T, F>(&self, machine: usize, work: impl FnOnce(Node) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        let node = self.node(machine)?;
        node.process.clone().run(work(node)).await.ok()
    }

    /// Has a node order a move that no directory knows of, as a steward does that has been replaced
    /// and has yet to notice.
    pub async fn order_late(&self, machine: usize, partition: PartitionId, voters: Vec<NodeId>) {
        info!(machine, %partition, ?voters, "an order comes late");
        let zones = voters.iter().map(|&it| (it, self.stack.zone(Fleet::machine_named_in(it))));
        let (zones, insistence) = (zones.collect(), MovePriority::Firm);
        let shape = Shape { voters, lead: None, insistence, zones };
        let order = async move |node: Node| {
            node.cluster.reshape(partition, &[], &shape, LATE_ORDER_PATIENCE).await
        };
        self.on(machine, order).await;
    }

    /// Compares the partition's replicas as an operator would. One that is gone has no differences.
    pub async fn verify(&self, partition: PartitionId) -> Vec<Difference> {
        let pass = async move |Node { cluster, .. }| {
            let mut begins = true;
            loop {
                let begins = std::mem::take(&mut begins);
                match cluster.verify(partition, &[], begins, RETRY_PAUSE).await {
                    Ok(pass) if pass.is_done => return Some(pass.differences),
                    Ok(pass) if pass.silent.is_empty() => {}
                    Err(RouteError::Gone) => return Some(Vec::new()),
                    _ => return None,
                }
            }
        };
        let attempt = || async {
            let mut holders = Vec::new();
            for machine in self.machines() {
                holders.extend(self.hosted(machine).await?.contains(&partition).then_some(machine));
            }
            match holders.is_empty() {
                true => Some(Vec::new()),
                false => self.on(self.dice().pick(&holders), pass).await?,
            }
        };
        self.insist(&format!("compare the replicas of {partition}"), attempt).await
    }

    pub async fn hosted(&self, machine: usize) -> Option<Vec<PartitionId>> {
        self.on(machine, |node| async move { node.cluster.hosted().await }).await
    }

    /// The tenants' partitions of which the store has any key. The control plane's own come after.
    pub fn stored(&self, machine: usize) -> Vec<PartitionId> {
        let store = self.machines[machine].lock().disk.store.snapshot();
        let first_after = |&PartitionId(id): &PartitionId| {
            let (keys, mut found) = (&(id + 1).to_be_bytes()[..]..&[0xff][..], None);
            let scanned = store.scan(keys, Order::Ascending, Reach::Disk, &mut |key, _| {
                found = key.first_chunk().map(|&id| PartitionId(u64::from_be_bytes(id)));
                ControlFlow::Break(())
            });
            scanned.expect("memory does not fail");
            found
        };
        let all = std::iter::successors(first_after(&PartitionId::ROOT), first_after);
        all.filter(|partition| !partition.is_directory()).collect()
    }

    /// How many keys of each index the machine's store has in the runs that moves have made for a replica.
    pub fn moved_keys(&self, machine: usize, leader: &Leader) -> BTreeMap<IndexId, usize> {
        let store = self.machines[machine].lock().disk.store.snapshot();
        let rows = View::new(leader.partition(), leader.state(), store.clone()).keys();
        let (runs, mut counts) =
            ([&rows.start[..], &[0xff, 0xff, 0xff, 0xff, 0x80]].concat(), BTreeMap::new());
        let scanned =
            store.scan(&runs[..]..&rows.end, Order::Ascending, Reach::Disk, &mut |key, _| {
                let index =
                    key[runs.len() + 7..].first_chunk().expect("a run's key names its index");
                *counts.entry(IndexId(u32::from_be_bytes(*index))).or_default() += 1;
                ControlFlow::Continue(())
            });
        scanned.map(|()| counts).expect("memory does not fail")
    }

    /// Does nothing if the node is running.
    pub fn start(&self, index: usize) {
        let mut machine = self.machines[index].lock();
        if machine.node.is_some() {
            return;
        }
        let Disk { id, log, store } = machine.disk.clone();
        info!(machine = index, %id, "a node starts");
        let process = Process::new(&self.world, format!("node {index}"));
        process.set_wall_clock_error(machine.clock_error_micros);
        let info = NodeInfo {
            id,
            name: index.to_string(),
            zone: self.stack.zone(index),
            address: String::new(),
            cell: None,
        };
        let log = self.redundancy.watch(id, info.zone.clone(), log);
        let network = self.wires.plug_in(index, info, process.clone());
        let files = std::mem::replace(&mut machine.origin, DiskOrigin::LastUsed);
        machine.found = Stamp::read(&*log);
        let origin = machine.found.judge(machine.kept).unwrap_or(files);
        machine.kept =
            if origin == DiskOrigin::Proved { machine.found } else { machine.kept.voided() };
        let loaded_replicas_max = self.loaded_replicas_max.get().copied().unwrap_or(0);
        self.large_rows_min.get().inspect(|&&rows| store.set_large_from(rows));
        let hardware = Hardware {
            env: process.clone(),
            network,
            log,
            store: store.clone(),
            origin,
            loaded_replicas_max,
        };
        let cluster = self.stack.assemble(index, hardware);
        if let Some(&interval) = self.check_interval.get() {
            process.run(cluster.clone().verify_routinely(interval));
        }
        let watched = cluster.clone();
        process
            .run(async move { panic!("a node gave up on its disk: {}", watched.failed().await) });
        machine.node = Some(Node { process, cluster, store });
    }

    /// The same as a crash, but nothing is left to prove that the disk is current.
    pub fn cut_power(&self, index: usize) {
        self.crash(index);
        let mut machine = self.machines[index].lock();
        (machine.kept, machine.has_lost_power) = (Stamp::default(), true);
    }

    /// Whether `node` has a reason to lack proof that its disk is current. A kill is none.
    pub fn may_lack_proof(&self, node: NodeId) -> bool {
        self.machine_of(node).is_some_and(|index| self.machines[index].lock().has_lost_power)
    }

    pub fn note_current(&self, index: usize) {
        self.machines[index].lock().has_lost_power = false;
    }

    /// Ends the node, and loses what it has not flushed. Half the time its peers are told at once.
    pub fn crash(&self, index: usize) {
        let mut machine = self.machines[index].lock();
        let Some(node) = machine.node.take() else { return };
        info!(machine = index, "a node crashes");
        machine.disk = machine.disk.image(self.dice());
        let last = Stamp::read(&*machine.disk.log);
        if last != machine.found {
            machine.kept = last.keep_after(machine.kept);
        }
        drop(machine);
        node.process.kill();
        if self.dice().one_in(2) {
            self.machines().for_each(|other| self.wires.reset(index, other));
        }
        self.wires.unplug(index);
    }

    /// A copy of the disk, which may be taken while its node runs.
    pub fn back_up(&self, machine: usize) -> Disk {
        self.machines[machine].lock().disk.image(self.dice())
    }

    /// Crashes the node, and leaves `backup` in place of its disk. Nothing shows that it is a copy.
    pub fn restore(&self, machine: usize, backup: &Disk) {
        self.put_in(machine, backup, DiskOrigin::LastUsed);
    }

    /// The same, with the latest disk of a node whose machine has stayed on, and so still has its stamp.
    #[cfg(test)]
    pub fn put_back(&self, machine: usize, disk: &Disk) {
        self.restore(machine, disk);
        self.machines[machine].lock().kept = Stamp::read(&*disk.log);
    }

    /// Tells the nodes that run to go on with the old disk of `node`.
    pub fn accept(&self, node: NodeId) {
        self.machines().filter_map(|it| self.node(it)).for_each(|it| it.cluster.accept(node));
    }

    pub fn put_in(&self, machine: usize, disk: &Disk, origin: DiskOrigin) {
        self.cut_power(machine);
        info!(machine, "a disk is replaced by an old copy");
        let mut machine = self.machines[machine].lock();
        (machine.disk, machine.origin) = (disk.image(self.dice()), origin);
    }

    /// Crashes the node, and leaves it an empty disk. Returns the identity that is gone.
    pub fn wipe(&self, index: usize) -> NodeId {
        self.cut_power(index);
        info!(machine = index, "a disk is replaced by an empty one");
        let mut machine = self.machines[index].lock();
        machine.origin = DiskOrigin::New;
        std::mem::replace(&mut machine.disk, Disk::empty(index, self.dice())).id
    }

    pub fn set_clock_error(&self, machine: usize, micros: i64) {
        let mut machine = self.machines[machine].lock();
        machine.clock_error_micros = micros;
        machine.node.iter().for_each(|node| node.process.set_wall_clock_error(micros));
    }

    /// Tries until `attempt` gives something. It is for a fleet with no fault left, where it must.
    pub async fn insist<T, F>(&self, goal: &str, mut attempt: impl FnMut() -> F) -> T
    where
        F: Future<Output = Option<T>>,
    {
        let trying = async {
            loop {
                match attempt().await {
                    Some(result) => return result,
                    None => self.outside.sleep(RETRY_PAUSE).await,
                }
            }
        };
        let result = self.outside.timeout(PROGRESS_MAX, trying).await;
        result.unwrap_or_else(|_| panic!("no progress: could not {goal}"))
    }
}
