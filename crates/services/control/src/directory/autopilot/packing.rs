//! Putting the fleet before the planner, and ordering the first moves of its plan.
//!
//! No plan is kept. Each round plans afresh from the directory and the census, with the moves under
//! way counted as done, so whatever has changed meanwhile is simply part of the next picture.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_packer::{Bounds, Capacity, Node, Outlook, Plan, Planner, Reason, Resource};
use rookery_runtime::{Moment, NodeId};

use super::picture::{Picture, seats};
use crate::Result;
use crate::directory::roles::Autopilot;
use crate::directory::rows::{Rows, SHARED, Single};
use crate::placement::Fleet;
use crate::record::{Change, Move, TenantRecord};

/// An aim is logged again if it has been part of no plan for this long.
const ANNOUNCEMENT_LASTS: Duration = Duration::from_secs(60);
/// A fleet in which nothing happens is planned for only this often.
const QUIET_PAUSE: Duration = Duration::from_secs(20);
/// The copies that may run at once, of small partitions and again of large or busy ones, counted in those of small partitions that nobody is using.
const MOVES_RUNNING_MAX: u64 = 256;
/// Emptying a node can wait. So each round in which a node is pressed halves its share of those, and each other
/// round adds twice the least (AIMD). Only small partitions go beyond the number above, since a node may have thousands.
const EMPTYING_MOVES: Range<u64> = 32..2 * MOVES_RUNNING_MAX;
const BUSY_MOVE_WEIGHT: u64 = 16;
const CORES_PER_WEIGHT: f32 = 0.003;
const BYTES_PER_WEIGHT: u64 = 4 << 20;
/// A round's moves are begun this far apart. All at once, they would hold up the nodes that take them.
const ORDER_INTERVAL: Duration = Duration::from_millis(7);
const EMPTYING_ORDERS_SPAN: Duration = Duration::from_millis(1800);
/// A partition is not moved again for balance so soon.
pub(super) const REST: Duration = Duration::from_secs(60);
const DISPLACEMENT_MEMORY: Duration = Duration::from_secs(3600);
/// Tenants that declare less are too many and too small to leave nodes uneven.
const LARGE_TPS_MIN: u32 = 500;
/// While there is no traffic to go by, no node is emptied if so much more was declared within this time.
const YOUNG_TPS_MIN: u64 = 10_000;
const YOUTH: Duration = Duration::from_secs(600);
const ROUSED_MAX: usize = 16;

/// A partition, its tenant as the plan saw it, and its new voters.
type Order = (Arc<TenantRecord>, PartitionId, Vec<NodeId>);

/// The directory's generation, the nodes that are measured, and whether the autopilot is on.
type Circumstances = (u64, Vec<NodeId>, bool);

type LedTps = BTreeMap<NodeId, BTreeMap<Option<NodeId>, u64>>;

/// What the packing remembers from round to round.
#[derive(Default)]
pub struct Packing {
    /// Nodes that are being emptied or have been, and that new tenants keep off.
    pub spare: BTreeSet<NodeId>,
    /// `None` while the autopilot is off, and before the term's first plan.
    pub(super) nodes_wanted: Option<usize>,
    pub outlooks: BTreeMap<NodeId, (Capacity, Outlook)>,
    pub(super) nodes_off: usize,
    pub bounds: Option<Bounds>,
    pub(super) planner: Planner,
    pub(super) moved: BTreeMap<PartitionId, Moved>,
    copysets: Vec<[NodeId; 3]>,
    /// The declared rates of the large tenants that each node leads, by their heirs.
    led_tps: LedTps,
    /// The sum of all declared rates, each time that it has lately changed.
    declared: VecDeque<(Moment, u64)>,
    /// When the last plan was made and in what circumstances, if it had nothing to do.
    settled: Option<(Moment, Circumstances)>,
    /// How many moves may run for the sake of emptying nodes.
    emptying_moves: u64,
    /// When each aim was last part of a plan.
    announced: BTreeMap<String, Moment>,
}

#[derive(Clone, Copy)]
pub(super) struct Moved {
    /// When it was last seen on its way, and the node that is to lead it.
    pub at: Moment,
    pub leader: NodeId,
    pub reason: Reason,
    /// The slow node that it was taken off.
    pub displaced_from: Option<NodeId>,
}

impl Packing {
    pub(super) fn is_settled(&self) -> bool {
        self.settled.is_some()
    }

    /// A large tenant gets a replica on the node that leads least. Counts of replicas alone would leave it no such choice.
    pub fn choose_start(&self, fleet: &mut Fleet, tps: u32) {
        if tps >= LARGE_TPS_MIN {
            fleet.start_with_least(|node| self.tps_led_by(node));
        }
    }

    fn tps_led_by(&self, node: NodeId) -> u64 {
        self.led_tps.get(&node).map_or(0, |it| it.values().sum())
    }

    /// Puts first the voter that is to lead a new tenant, since its pools may never follow a later move.
    /// Next comes the one that would inherit least from that leader.
    pub fn choose_leader(&mut self, fleet: &Fleet, voters: &mut [NodeId], tps: u32) {
        if tps >= LARGE_TPS_MIN {
            voters.sort_by_key(|&node| (!fleet.is_alive(node), self.tps_led_by(node)));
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

impl Autopilot {
    /// Plans even while the autopilot is off, since new tenants are placed by the outlook.
    pub(super) async fn pack(&self, is_on: bool) -> Result<()> {
        let (now, generation) = (self.cluster().env().now(), self.agent().mirror.generation());
        let circumstances = (generation, self.directory.census.lock().measured_nodes(), is_on);
        let is_quiet = |it: &(Moment, _)| it.1 == circumstances && now - it.0 < QUIET_PAUSE;
        if self.directory.census.lock().is_quiet()
            && self.packing().settled.as_ref().is_some_and(is_quiet)
        {
            return Ok(());
        }
        if self.is_young(now) {
            self.packing().planner.begin_anew(now);
        } else if !is_on {
            self.packing().planner.disturb(now);
        }
        let picture = self.picture(false).await;
        let Picture { fleet, plan, .. } = &picture;
        self.note_plan(&picture, now);
        let is_emptying = fleet.nodes.iter().any(|it| plan.spare.contains(&it.id) != it.is_spare);
        self.packing().settled =
            (plan.moves.is_empty() && !is_emptying || !is_on).then_some((now, circumstances));
        self.keep_spare(if is_on { plan.spare.clone() } else { BTreeSet::new() }).await?;
        self.packing().nodes_wanted = is_on.then_some(plan.nodes_wanted);
        if is_on {
            self.begin_moves(&picture, now).await;
            self.announce(&picture).await?;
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

    /// Whether many tenants are new, and have yet to show what they use.
    fn is_young(&self, now: Moment) -> bool {
        let (tps, is_idle) = (self.declared().1, self.directory.census.lock().lasting_tps() == 0.0);
        let declared = &mut self.packing().declared;
        if declared.back().is_none_or(|it| it.1 != tps) {
            declared.push_back((now, tps));
        }
        while declared.get(1).is_some_and(|it| now - it.0 >= YOUTH) {
            declared.pop_front();
        }
        is_idle && tps >= declared[0].1.saturating_add(YOUNG_TPS_MIN)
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

    fn note_plan(&self, picture: &Picture, now: Moment) {
        let (led_tps, Picture { fleet, plan, capacities, bounds, .. }) = (self.led_tps(), picture);
        let mut packing = self.packing();
        for (node, Outlook { fullness, stays, .. }) in fleet.nodes.iter().zip(&plan.nodes) {
            let Node { id, condition, ceilings, .. } = node;
            tracing::debug!(node = %id, ?condition, ?ceilings, ?fullness, ?stays, "the autopilot plans");
        }
        let nodes = fleet.nodes.iter().zip(&plan.nodes).filter(|it| it.0.ceilings.is_some());
        let outlooks = nodes.filter_map(|(node, it)| {
            Some((node.id, (capacities.get(&node.id)?.clone(), it.clone())))
        });
        (packing.outlooks, packing.copysets) = (outlooks.collect(), plan.copysets.clone());
        (packing.led_tps, packing.bounds) = (led_tps, Some(*bounds));
        packing.nodes_off = fleet.nodes.iter().filter(|it| it.is_off).count();
        for (record, id) in &picture.owners {
            if record.partition(*id).is_some_and(|it| it.moving.is_some()) {
                packing.moved.entry(*id).and_modify(|it| it.at = now);
            }
        }
        packing
            .moved
            .retain(|_, it| now - it.at < it.displaced_from.map_or(REST, |_| DISPLACEMENT_MEMORY));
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

    async fn begin_moves(&self, Picture { fleet, plan, owners, .. }: &Picture, now: Moment) {
        let weight = |index: usize| {
            let demand = &fleet.partitions[index].demand;
            let cores = demand.peak(true).of(Resource::Processor);
            let least = (1 + (cores / CORES_PER_WEIGHT) as u64).min(BUSY_MOVE_WEIGHT);
            (least + demand.stored_bytes / BYTES_PER_WEIGHT).min(MOVES_RUNNING_MAX / 4)
        };
        let is_moving = |(record, id): &(Arc<TenantRecord>, _)| {
            record.partition(*id).is_some_and(|it| it.moving.is_some())
        };
        // Large ones wait for the copy throttle and small ones for round trips, so neither kind holds the other up.
        let (kind, mut running) = (|index| usize::from(weight(index) >= BUSY_MOVE_WEIGHT), [0; 2]);
        for index in (0..owners.len()).filter(|&it| is_moving(&owners[it])) {
            running[kind(index)] += weight(index);
        }
        let (emptying_max, mut urgent, mut emptying) =
            (self.pace_emptying(plan), Vec::new(), Vec::new());
        for planned in &plan.moves {
            let Some((record, id)) = owners.get(planned.partition).cloned() else { continue };
            let kind = kind(planned.partition);
            let (most, orders) = match planned.reason {
                Reason::Empty(_) | Reason::Secure => {
                    ([emptying_max, emptying_max.min(MOVES_RUNNING_MAX)][kind], &mut emptying)
                }
                // It has the emptying ones to reckon with, which were begun before it was needed.
                _ => (2 * MOVES_RUNNING_MAX, &mut urgent),
            };
            // A move that copies nothing is over at once, and need not wait behind those that do.
            let running = &mut running[kind];
            if planned.copies > 0 && *running >= most {
                continue;
            }
            tracing::debug!(partition = %id, ?planned, "the autopilot orders a move");
            *running += planned.copies.min(1) as u64 * weight(planned.partition);
            let (leader, moved) = (planned.voters[0], &mut self.packing().moved);
            let displaced_from = match planned.reason {
                Reason::Evacuate(node) => {
                    moved.get(&id).and_then(|it| it.displaced_from).or(Some(node))
                }
                _ => None,
            };
            // To name another heir disturbs nothing.
            let (voters, reason) = (&fleet.partitions[planned.partition].voters, planned.reason);
            if leader != voters[0] || planned.voters.iter().any(|it| !voters.contains(it)) {
                moved.insert(id, Moved { at: now, leader, reason, displaced_from });
            }
            orders.push((record, id, planned.voters.clone()));
        }
        let interval = EMPTYING_ORDERS_SPAN / emptying.len().max(1) as u32;
        for (orders, interval) in [(urgent, ORDER_INTERVAL), (emptying, interval)] {
            if !orders.is_empty() {
                self.cluster().env().spawn(self.clone().give_orders(orders, interval));
            }
        }
        // To move its leader interrupts the autopilot, so that comes last.
        let directory = plan.moves.iter().find(|it| it.partition == owners.len() && it.copies > 0);
        let me = self.cluster().network().me();
        if let Some(planned) = directory.filter(|it| it.voters.contains(&me) || running == [0; 2]) {
            self.launch_directory_move(planned.voters.clone()).await;
        }
    }

    async fn give_orders(self, orders: Vec<Order>, interval: Duration) {
        let give = async |(turn, (record, id, voters)): (u32, Order)| {
            self.cluster().env().sleep(interval * turn).await;
            match self.order_packing(&record, id, voters).await {
                Ok(()) => self.nudge_steward(),
                Err(error) => tracing::debug!(%error, "a move will be planned again"),
            }
        };
        join_all((0..).zip(orders).map(&give)).await;
    }

    fn pace_emptying(&self, plan: &Plan) -> u64 {
        let slows = plan.moves.is_empty() || self.monitor().is_any_node_pressed();
        let moves = &mut self.packing().emptying_moves;
        let next = if slows { *moves / 2 } else { *moves + 2 * EMPTYING_MOVES.start };
        *moves = next.clamp(EMPTYING_MOVES.start, EMPTYING_MOVES.end);
        *moves
    }

    /// Records a move, unless anything that the plan took for granted has changed.
    async fn order_packing(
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
        let stays = |node: &NodeId| place(seen).is_some_and(|it| it.replicas.contains(node));
        if place(&record) != place(seen)
            || (record.ordered_at, record.splitting) != (seen.ordered_at, false)
            || !is_fit(&voters[0])
            || !voters.iter().all(|it| is_fit(it) || voters.iter().all(stays))
            || rows.single(Single::Switch).await? == Some(false)
        {
            return Ok(());
        }
        let partition = record.partition_mut(id).expect("it is as it was seen");
        fleet.check_move(&partition.replicas, &voters)?;
        partition.steer(Move { lead: Some(voters[0]), voters });
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// A partition whose only reading was lost would sleep on unmeasured, and could never be moved.
    fn rouse_unmeasured(&self, Picture { fleet, owners, .. }: &Picture) {
        let census = self.directory.census.lock();
        let unmeasured =
            fleet.partitions.iter().zip(owners).filter(|it| census.profile(it.1.1).is_none());
        for (partition, &(_, id)) in unmeasured.take(ROUSED_MAX) {
            let (controller, hints) = (self.clone(), partition.voters.clone());
            self.cluster().env().spawn(async move {
                controller.directory.coordinator.report(id, &hints, super::ROUND_PAUSE).await;
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use rookery_runtime::NodeInfo;

    use super::*;
    use crate::placement::Health;
    use crate::record::Member;

    #[test]
    fn large_tenants_are_led_evenly_though_their_sizes_come_round_as_the_sets_of_nodes_do() {
        let members = (1..=9).map(|arrival| {
            let (id, name, address) = (NodeId(arrival), arrival.to_string(), String::new());
            let info = NodeInfo { id, name, zone: None, address, cell: None };
            Arc::new(Member { info, arrival, draining: false })
        });
        let mut fleet = Fleet::new(members.collect(), |_| Health::Alive, |_| 0);
        let mut packing = Packing::default();
        for (id, tps) in (0..54).zip([5000, 500, 500].into_iter().cycle()) {
            packing.choose_start(&mut fleet, tps);
            let mut voters = packing.place(&fleet, PartitionId(id)).unwrap();
            packing.choose_leader(&fleet, &mut voters, tps);
            fleet.nodes_mut().filter(|it| voters.contains(&it.id())).for_each(|it| it.load += 1);
        }
        let led = BTreeSet::from_iter(fleet.nodes().map(|it| packing.tps_led_by(it.id())));
        assert!(led.last().unwrap() - led.first().unwrap() <= 5000, "{led:?}");
    }
}
