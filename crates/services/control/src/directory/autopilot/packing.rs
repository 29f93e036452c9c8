//! Putting the fleet before the packer, and ordering the first few moves of its plan.
//!
//! No plan is kept. Each round plans afresh from the directory and the census, with the moves under
//! way counted as done, so whatever has changed meanwhile is simply part of the next picture.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::{PartitionId, TenantId};
use rookery_packer::{self as packer, Bounds, Capacity, Demand, Outlook, Plan, Reason, Resource};
use rookery_runtime::{Moment, NodeId};

use super::Census;
use super::calm::{Hysteresis, Need};
use super::limits::Limits;
use crate::Result;
use crate::directory::roles::Autopilot;
use crate::directory::rows::{Rows, SHARED, Single};
use crate::placement::{Fleet, Node};
use crate::record::{Change, Move, PartitionRecord, TenantRecord};

/// An aim is logged again if it has been part of no plan for this long.
const ANNOUNCEMENT_LASTS: Duration = Duration::from_secs(60);
/// A fleet in which nothing happens is planned for only this often.
const QUIET_PAUSE: Duration = Duration::from_secs(20);
/// The moves that may run at once, counted in those of small partitions that nobody is using.
const MOVES_RUNNING_MAX: u64 = 128;
/// Emptying a node can wait. So each round in which tenants suffer halves its share of those, down to
/// this, and each other round adds as much (AIMD).
const EMPTYING_MOVES_MIN: u64 = 16;
/// A round's moves are begun evenly over this time. All at once, they would hold up the nodes that take them.
const EMPTYING_ORDERS_SPAN: Duration = Duration::from_millis(1800);
const BUSY_MOVE_WEIGHT: u64 = 16;
const CORES_PER_WEIGHT: f32 = 0.003;
const BYTES_PER_WEIGHT: u64 = 4 << 20;
/// Tenants that declare less are too many and too small to leave nodes uneven.
const LARGE_TPS_MIN: u32 = 500;
const ROUSED_MAX: usize = 16;
pub(super) const CROSSING_MIN: f32 = 0.05;
/// Moving the directory interrupts the autopilot, so it counts as this large.
const DIRECTORY_BYTES: u64 = 64 << 20;

/// A partition, its tenant as the plan saw it, and its new voters.
type Order = (Arc<TenantRecord>, PartitionId, Vec<NodeId>);

type LedTps = BTreeMap<NodeId, BTreeMap<Option<NodeId>, u64>>;

/// What the packing remembers from round to round.
#[derive(Default)]
pub struct Packing {
    /// Nodes that are being emptied or have been, and that new tenants keep off.
    pub spare: BTreeSet<NodeId>,
    pub outlooks: BTreeMap<NodeId, (Capacity, Outlook)>,
    pub bounds: Option<Bounds>,
    copysets: Vec<[NodeId; 3]>,
    /// The declared rates of the large tenants that each node leads, by their heirs.
    led_tps: LedTps,
    pub(super) calm: Hysteresis,
    pub(super) limits: Limits,
    /// The nodes that took part in the last plan. `None` before the term's first.
    open: Option<BTreeSet<NodeId>>,
    /// When the last plan was made and in what circumstances, if it had nothing to do.
    settled: Option<(Moment, (u64, bool, bool))>,
    /// How many moves may run for the sake of emptying nodes.
    emptying_moves: u64,
    /// When each aim was last part of a plan.
    announced: BTreeMap<String, Moment>,
}

impl Packing {
    pub(super) fn is_settled(&self) -> bool {
        self.settled.is_some()
    }

    /// Puts first the voter that is to lead a new tenant, since its pools may never follow a later move.
    /// Next comes the one that would inherit least from that leader.
    pub fn choose_leader(&mut self, fleet: &Fleet, voters: &mut [NodeId], tps: u32) {
        if tps >= LARGE_TPS_MIN {
            let led = |node| self.led_tps.get(&node).map(|it| it.values().sum::<u64>());
            voters.sort_by_key(|&node| (!fleet.is_alive(node), led(node)));
            let heirs = self.led_tps.entry(voters[0]).or_default();
            voters[1..].sort_by_key(|&node| (!fleet.is_alive(node), heirs.get(&Some(node))));
            *heirs.entry(voters.get(1).copied()).or_default() += u64::from(tps);
        }
    }

    /// Chooses the voters of a new partition. Their set counts as in use from now on.
    pub fn place(&mut self, fleet: &Fleet, partition: PartitionId) -> Result<Vec<NodeId>> {
        let voters = fleet.place(partition, &self.copysets)?;
        let is_same = |set: &[NodeId; 3]| set.iter().all(|node| voters.contains(node));
        if !self.copysets.iter().any(is_same) {
            self.copysets.extend(<[NodeId; 3]>::try_from(&voters[..]));
        }
        Ok(voters)
    }
}

/// The fleet as the packer sees it, and what it makes of that.
pub(super) struct Picture {
    pub fleet: packer::Fleet,
    pub plan: Plan,
    /// Whose each partition is. The directory's comes last, and is nobody's.
    pub owners: Vec<Arc<TenantRecord>>,
}

impl Autopilot {
    /// Plans even while the autopilot is off, since new tenants are placed by the outlook.
    pub(super) async fn pack(&self, is_on: bool) -> Result<()> {
        let (now, generation) = (self.cluster().env().now(), self.agent().mirror.generation());
        self.set_nodes_min(now).await?;
        if is_on {
            self.stop_emptying_if_strained(now).await?;
        }
        let is_calm = self.note_nodes(now);
        let circumstances = (generation, is_calm, is_on);
        let is_quiet = |(at, then)| then == circumstances && now - at < QUIET_PAUSE;
        if self.packing().settled.is_some_and(is_quiet) && self.directory.census.lock().is_quiet() {
            return Ok(());
        }
        let picture = self.picture(is_calm && is_on).await;
        self.note_plan(&picture, now);
        self.packing().settled =
            (picture.plan.moves.is_empty() || !is_on).then_some((now, circumstances));
        let spare = if is_on { self.spare_after(&picture) } else { BTreeSet::new() };
        if picture.fleet.is_calm && self.being_emptied().iter().any(|it| !spare.contains(it)) {
            self.packing().calm.regret(now);
        }
        self.keep_spare(spare).await?;
        if is_on {
            self.announce(&picture).await?;
            self.begin_moves(&picture).await;
        }
        self.rouse_unmeasured(&picture);
        Ok(())
    }

    pub(in crate::directory) fn packing(&self) -> parking_lot::MutexGuard<'_, Packing> {
        self.directory.packing.lock()
    }

    /// The steward needs this first: a directory that has just been moved off a spare node still has
    /// that node among its voters, and must drop it and not another.
    pub(in crate::directory) async fn recall_spare_nodes(&self) -> Result<()> {
        let spare = Rows::snapshot(&self.leader)?.single(Single::Spare).await?;
        self.packing().spare = spare.unwrap_or_default();
        Ok(())
    }

    /// The spare nodes that still hold replicas.
    pub(super) fn being_emptied(&self) -> Vec<NodeId> {
        let Packing { spare, outlooks, .. } = &*self.packing();
        let is_in_use = |node: &NodeId| outlooks.get(node).is_some_and(|it| it.1.replicas > 0);
        spare.iter().copied().filter(is_in_use).collect()
    }

    /// Returns whether it is time to try for fewer nodes.
    fn note_nodes(&self, now: Moment) -> bool {
        let open = self.nodes_to_pack().into_iter().filter(|node| node.capacity.is_some());
        let (open, mut packing) = (Some(open.map(|node| node.id).collect()), self.packing());
        if packing.open != open {
            (packing.open, packing.settled) = (open, None);
            packing.calm.disturb(now);
        }
        packing.calm.is_time_to_tighten(now)
    }

    pub(super) fn nodes_to_pack(&self) -> Vec<packer::Node> {
        let fleet = self.mirrored_fleet();
        let slow = BTreeSet::from_iter(self.monitor().health.slow().map(|(node, _)| node));
        let is_fit = |node: &Node| node.is_alive() && node.is_open() && !slow.contains(&node.id());
        let census = self.directory.census.lock();
        let mut nodes: Vec<_> = fleet.nodes().collect();
        nodes.sort_by_key(|node| node.member.arrival);
        let nodes = nodes.into_iter().map(|node| packer::Node {
            id: node.id(),
            zone: node.member.info.zone.clone(),
            capacity: census.capacity(node.id()).filter(|_| is_fit(node)),
            is_spare: node.is_spare,
        });
        nodes.collect()
    }

    pub(super) async fn picture(&self, is_calm: bool) -> Picture {
        let (controller, nodes) = (self.clone(), self.nodes_to_pack());
        let nodes_min = self.packing().limits.nodes_min;
        let draw = move || {
            let (mut partitions, owners) = controller.partitions_to_pack();
            partitions.push(controller.directory_to_pack());
            let fleet = packer::Fleet { nodes, partitions, is_calm, nodes_min };
            Picture { plan: packer::plan(&fleet), fleet, owners }
        };
        self.cluster().env().in_background(draw).await
    }

    fn partitions_to_pack(&self) -> (Vec<packer::Partition>, Vec<Arc<TenantRecord>>) {
        let (tenants, now) = (self.agent().mirror.tenants(), self.cluster().env().wall_clock());
        let balanced = self.monitor().handovers.lately_balanced(self.cluster().env().now());
        let census = self.directory.census.lock();
        let each =
            tenants.iter().flat_map(|record| record.partitions.iter().map(move |it| (record, it)));
        each.map(|(record, partition)| {
            let is_busy = partition.moving.is_some()
                || record.migration.is_some()
                || partition.retired_at.is_some()
                || census.is_loading(partition.id)
                || census.is_spared(partition.id)
                || balanced.contains(&partition.id);
            let profile = census.profile(partition.id);
            let partition = packer::Partition {
                id: partition.id,
                tenant: record.id,
                voters: seats(&census, partition),
                demand: demand(&census, record, partition.id),
                is_fixed: is_busy || record.splitting || record.is_held(now),
                pinned_at: census.pins.node_of(partition.id),
                shares_transactions: profile.is_some_and(|it| it.crossing >= CROSSING_MIN),
            };
            (partition, record.clone())
        })
        .unzip()
    }

    fn directory_to_pack(&self) -> packer::Partition {
        let mut voters = self.leader.voters();
        voters.sort_by_key(|&node| node != self.cluster().network().me());
        packer::Partition {
            id: self.leader.partition(),
            tenant: TenantId(self.leader.partition().0),
            voters,
            demand: Demand::new(DIRECTORY_BYTES, 0, std::iter::empty()),
            is_fixed: false,
            pinned_at: None,
            shares_transactions: false,
        }
    }

    fn led_tps(&self) -> LedTps {
        let (tenants, mut led_tps) = (self.agent().mirror.tenants(), LedTps::new());
        let census = self.directory.census.lock();
        for record in tenants.iter().filter(|it| it.quota.tps >= LARGE_TPS_MIN && !it.is_dropped())
        {
            for partition in record.serving() {
                let seats = seats(&census, partition);
                *led_tps.entry(seats[0]).or_default().entry(seats.get(1).copied()).or_default() +=
                    u64::from(record.quota.tps) / record.serving().count() as u64;
            }
        }
        led_tps
    }

    fn note_plan(&self, Picture { fleet, plan, owners }: &Picture, now: Moment) {
        let (bounds, led_tps) = (Bounds::of(fleet, self.declared()), self.led_tps());
        let mut packing = self.packing();
        packing.bounds = Some(bounds);
        let outlooks = fleet.nodes.iter().zip(&plan.nodes).filter_map(|(node, outlook)| {
            Some((node.id, (node.capacity.clone()?, outlook.clone())))
        });
        (packing.outlooks, packing.copysets) = (outlooks.collect(), plan.copysets.clone());
        packing.led_tps = led_tps;
        for planned in &plan.moves {
            if let Reason::Relieve { share, .. } = planned.reason {
                packing.calm.relieve(now, share);
            }
        }
        let nodes = fleet.nodes.iter().zip(&plan.nodes);
        let need = Need {
            nodes: nodes.filter(|(node, outlook)| outlook.replicas > 0 && !node.is_spare).count(),
            fullness: plan.nodes.iter().map(|it| it.fullness.greatest().1).sum(),
            unmovable: fleet
                .partitions
                .iter()
                .filter(|it| !it.is_movable() || it.pinned_at.is_some())
                .count(),
            nodes_min: fleet.nodes_min,
        };
        packing.calm.observe(now, need);
        if fleet.is_calm && plan.moves.is_empty() && !owners.iter().any(|it| it.is_moving()) {
            packing.calm.rest(now, need);
        }
    }

    fn spare_after(&self, Picture { fleet, plan, owners }: &Picture) -> BTreeSet<NodeId> {
        // A node cannot be planned empty while one of its partitions is moving for another reason.
        let is_decided = fleet.is_calm && !owners.iter().any(|it| it.is_moving());
        let nodes = fleet.nodes.iter().zip(&plan.nodes);
        let spare = nodes.filter(|(node, outlook)| match node.capacity {
            Some(_) if fleet.is_calm && outlook.planned_replicas == 0 => true,
            Some(_) if is_decided => false,
            _ => node.is_spare && outlook.planned_replicas <= outlook.replicas,
        });
        spare.map(|(node, _)| node.id).collect()
    }

    /// Has these be spare no longer.
    pub(super) async fn take_back(&self, nodes: &[NodeId]) -> Result<()> {
        let mut spare = self.packing().spare.clone();
        spare.retain(|node| !nodes.contains(node));
        self.keep_spare(spare).await
    }

    async fn keep_spare(&self, spare: BTreeSet<NodeId>) -> Result<()> {
        if self.packing().spare != spare {
            let mut rows = Rows::locking(&self.leader).await?;
            rows.replace_single(Single::Spare, |_| spare.clone()).await?;
            rows.commit().await?;
            self.packing().spare = spare;
        }
        Ok(())
    }

    /// Logs each aim once, however many rounds it takes.
    async fn announce(&self, picture: &Picture) -> Result<()> {
        let (mut aims, now) = (self.aims(picture), self.cluster().env().now());
        {
            let announced = &mut self.packing().announced;
            announced.retain(|_, at| now - *at < ANNOUNCEMENT_LASTS);
            aims.retain(|action, _| announced.insert(action.clone(), now).is_none());
        }
        for (action, reason) in aims {
            self.log_decision(action, reason).await?;
        }
        Ok(())
    }

    async fn begin_moves(&self, Picture { fleet, plan, owners }: &Picture) {
        let weight = |index: usize| {
            let demand = &fleet.partitions[index].demand;
            let cores = demand.peak(true).of(Resource::Processor);
            let least = (1 + (cores / CORES_PER_WEIGHT) as u64).min(BUSY_MOVE_WEIGHT);
            (least + demand.stored_bytes / BYTES_PER_WEIGHT).min(MOVES_RUNNING_MAX / 2)
        };
        let is_moving = |&index: &usize| {
            let id = fleet.partitions[index].id;
            owners[index].partitions.iter().any(|it| it.id == id && it.moving.is_some())
        };
        let mut running: u64 = (0..owners.len()).filter(is_moving).map(weight).sum();
        let is_emptying = plan.moves.iter().all(|it| matches!(it.reason, Reason::Empty(_)));
        let running_max = if is_emptying { self.pace_emptying(plan) } else { MOVES_RUNNING_MAX };
        let mut orders = Vec::new();
        for planned in &plan.moves {
            let Some(record) = owners.get(planned.partition) else { continue };
            let is_alone = running == 0;
            // A move that copies nothing is over at once, and need not wait behind those that do.
            running += if planned.copies == 0 { 1 } else { weight(planned.partition) };
            if is_alone
                || running <= running_max + if planned.copies == 0 { BUSY_MOVE_WEIGHT } else { 0 }
            {
                let id = fleet.partitions[planned.partition].id;
                orders.push((record.clone(), id, planned.voters.clone()));
            }
        }
        if is_emptying && !orders.is_empty() {
            let interval = EMPTYING_ORDERS_SPAN / orders.len() as u32;
            self.cluster().env().spawn(self.clone().give_orders(orders, interval));
        } else {
            self.clone().give_orders(orders, Duration::ZERO).await;
        }
        if let [last] = &plan.moves[..]
            && last.partition == owners.len()
            && running == 0
        {
            self.launch_directory_move(last.voters.clone()).await;
        }
    }

    pub(super) async fn give_orders(self, orders: Vec<Order>, interval: Duration) {
        let give = async |(turn, (record, id, voters)): (u32, Order)| {
            if !interval.is_zero() {
                self.cluster().env().sleep(interval * turn).await;
            }
            match self.order_packing(&record, id, voters).await {
                Ok(()) => self.nudge_steward(),
                Err(error) => tracing::debug!(%error, "a move will be planned again"),
            }
        };
        join_all((0..).zip(orders).map(&give)).await;
    }

    fn pace_emptying(&self, plan: &Plan) -> u64 {
        let slows = plan.moves.is_empty() || self.monitor().has_delayed_any_tenant();
        let moves = &mut self.packing().emptying_moves;
        let next = if slows { *moves / 2 } else { *moves + EMPTYING_MOVES_MIN };
        *moves = next.clamp(EMPTYING_MOVES_MIN, MOVES_RUNNING_MAX);
        *moves
    }

    /// Records a move, unless anything that the plan took for granted has changed.
    pub(super) async fn order_packing(
        &self,
        seen: &TenantRecord,
        id: PartitionId,
        voters: Vec<NodeId>,
    ) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.tenant(&seen.name).await? else { return Ok(()) };
        let fleet = self.fleet(rows.members(SHARED).await?);
        let is_fit =
            |id: &NodeId| fleet.nodes().any(|it| it.id() == *id && it.is_alive() && it.is_open());
        let place =
            |record: &TenantRecord| record.partitions.iter().find(|it| it.id == id).cloned();
        if place(&record) != place(seen)
            || (record.ordered_at, record.splitting) != (seen.ordered_at, false)
            || !voters.iter().all(is_fit)
            || rows.single(Single::Switch).await? == Some(false)
        {
            return Ok(());
        }
        let partition = record.partition_mut(id).expect("it is as it was seen");
        fleet.check_move(&partition.replicas, &voters)?;
        tracing::debug!(partition = %id, ?voters, "the autopilot moves a partition");
        partition.steer(Move { lead: Some(voters[0]), voters });
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// A partition whose only reading was lost would sleep on unmeasured, and could never be moved.
    fn rouse_unmeasured(&self, Picture { fleet, owners, .. }: &Picture) {
        let census = self.directory.census.lock();
        let unmeasured =
            fleet.partitions.iter().zip(owners).filter(|it| census.profile(it.0.id).is_none());
        for (partition, _) in unmeasured.take(ROUSED_MAX) {
            let (controller, id, hints) = (self.clone(), partition.id, partition.voters.clone());
            self.cluster().env().spawn(async move {
                controller.directory.coordinator.report(id, &hints, super::ROUND_PAUSE).await;
            });
        }
    }
}

/// The leader first, and then in the order in which gateways would ask the others to lead.
pub(super) fn seats(census: &Census, partition: &PartitionRecord) -> Vec<NodeId> {
    let planned = partition.moving.as_ref().and_then(|moving| moving.lead);
    let (leader, mut voters) =
        (planned.or(census.leader(partition.id)), partition.destined().to_vec());
    voters.sort_by_key(|&node| Some(node) != leader);
    voters
}

pub(super) fn demand(census: &Census, record: &TenantRecord, partition: PartitionId) -> Demand {
    let (quota, profile) = (record.quota, census.profile(partition));
    if record.is_dropped() {
        return Demand::new(profile.map_or(0, |it| it.stored_bytes), 0, std::iter::empty());
    }
    let measured = profile.and_then(|profile| Demand::measured(profile, census.now(), quota.tps));
    measured.unwrap_or_else(|| Demand::expected(quota.size_bytes, quota.tps))
}
