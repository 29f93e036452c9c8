//! Which nodes should hold a partition's replicas. Pure functions of a picture of the fleet.
//!
//! Zones come first, then being alive, then having room, then holding few replicas. A zone that is down still gets its replica of a
//! new tenant, and catches up later: two replicas in one zone would stay a risk for good.
//!
//! These only propose. A partition's leader refuses whatever would make it less safe (R13).

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_cluster::{Goal, Zones};
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;

use crate::record::{Member, Move, PartitionRecord};
use crate::{Error, Result};

pub const REPLICAS: usize = 3;
/// So a node talks to four peers, and its leaders can be spread over as many.
const COPYSETS_PER_NODE: usize = 2;
/// A node founds one set more if its sets hold this share more replicas than the emptiest three nodes do.
const UNEVEN_LOAD_DIVISOR: u128 = 30;
/// A node with more takes no leader for the sake of evenness.
const STRAIN_MAX: usize = (rookery_packer::FILL * 1000.0) as usize;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    nodes: BTreeMap<NodeId, Node>,
    /// The next partition that is placed has a replica here.
    start: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub member: Arc<Member>,
    pub health: Health,
    /// Another disk now goes by this one's name.
    pub superseded: bool,
    pub load: usize,
    /// Thousandths of its ceilings, if a partition that matters is being placed, and otherwise zero.
    pub strain: usize,
    /// It is measured to have no room.
    pub is_full: bool,
    /// The autopilot keeps it empty.
    pub is_spare: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Alive,
    /// Not heard from, and expected back.
    Silent,
    /// Silent for so long that its replicas are better rebuilt.
    Lost,
    /// An operator has said that it will never be back.
    Forgotten,
}

impl Node {
    pub fn id(&self) -> NodeId {
        self.member.info.id
    }

    pub fn name(&self) -> &str {
        &self.member.info.name
    }

    pub fn is_alive(&self) -> bool {
        self.health == Health::Alive
    }

    /// Whether it stays in the roster only for the replicas that it has yet to be relieved of.
    pub fn is_gone(&self) -> bool {
        self.superseded || self.health == Health::Forgotten
    }

    pub fn is_open(&self) -> bool {
        !self.is_gone() && !self.member.draining
    }

    /// Nodes without a zone fail alone.
    fn fails_with(&self, other: &Node) -> bool {
        self.member.info.zone.is_some() && self.member.info.zone == other.member.info.zone
    }
}

impl Fleet {
    pub fn new(
        members: Vec<Arc<Member>>,
        health: impl Fn(NodeId) -> Health,
        load: impl Fn(NodeId) -> usize,
    ) -> Fleet {
        let mut nodes = Vec::from_iter(members.into_iter().map(|member| Node {
            health: health(member.info.id),
            superseded: false,
            load: load(member.info.id),
            strain: 0,
            is_full: false,
            is_spare: false,
            member,
        }));
        let claim = |node: &Node| (node.is_alive(), node.member.arrival);
        nodes.sort_by(|one, other| one.name().cmp(other.name()));
        for disks in nodes.chunk_by_mut(|one, other| one.name() == other.name()) {
            let best = disks.iter().map(claim).max();
            disks.iter_mut().for_each(|disk| disk.superseded = Some(claim(disk)) < best);
        }
        Fleet { nodes: nodes.into_iter().map(|node| (node.id(), node)).collect(), start: None }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    pub fn nodes_mut(&mut self) -> impl Iterator<Item = &mut Node> {
        self.nodes.values_mut()
    }

    /// Makes spare nodes the last resort. Otherwise they are the first, since they hold least.
    pub fn shun_spares(&mut self) {
        self.nodes_mut().filter(|node| node.is_spare).for_each(|node| node.load += usize::MAX / 2);
    }

    /// The same fleet, in which the next partition gets a node that has room, and `leads` fewest of its tenant's.
    /// Of those it is one in the zone of `home`, if there is one, since round trips are shorter there.
    pub fn starting_with_fewest(
        &self,
        home: NodeId,
        leads: impl Fn(NodeId) -> usize,
        is_relieved: impl Fn(NodeId) -> bool,
    ) -> Fleet {
        let has_room =
            |node: &&Node| !node.is_full && node.strain < STRAIN_MAX || is_relieved(node.id());
        let fit = self.nodes().filter(|it| it.is_open() && it.is_alive()).filter(has_room);
        let rank = |it: &&Node| (leads(it.id()), self.are_apart(it.id(), home), it.strain, it.load);
        let start = fit.min_by_key(rank).map(Node::id);
        Fleet { start, ..self.clone() }
    }

    /// Has the next partition include the node that `leads` least, of those that serve and have room.
    pub fn start_with_least(&mut self, leads: impl Fn(NodeId) -> u64) {
        let serving = self.nodes().filter(|it| it.is_open() && it.is_alive() && !it.is_spare);
        let least = serving.filter(|it| !it.is_full).min_by_key(|it| (leads(it.id()), it.load));
        self.start = least.map(Node::id);
    }

    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        let zone = |id| self.nodes.get(&id).map(|it| &it.member.info.zone);
        zone(one) != zone(other)
    }

    pub fn named(&self, name: &str) -> Result<&Node> {
        let node = self.nodes().find(|node| node.name() == name && !node.superseded);
        node.ok_or_else(|| Error::no_node(name))
    }

    pub fn zones(&self, of: impl Fn(&Node) -> bool) -> Zones {
        let nodes = || self.nodes().filter(|node| of(node));
        let forgotten = nodes().filter(|node| node.health == Health::Forgotten);
        Zones {
            of: nodes().map(|node| (node.id(), node.member.info.zone.clone())).collect(),
            forgotten: forgotten.map(Node::id).collect(),
        }
    }

    /// Refuses now the move that the partition's leader would refuse later.
    pub fn check_move(&self, from: &[NodeId], to: &[NodeId]) -> Result<()> {
        let zones = self.zones(|node| from.contains(&node.id()) || to.contains(&node.id()));
        Goal { voters: to.to_vec(), zones }.check(from).map_err(|reason| {
            Error::Refused(format!(
                "the partition cannot move there: {reason}; choose another node"
            ))
        })
    }

    /// The voters of a new partition. The first is asked to lead, now and after any failure, so
    /// those that are alive come first, in an order that differs from one partition to the next.
    pub fn place(&self, partition: PartitionId, copysets: &[[NodeId; 3]]) -> Result<Vec<NodeId>> {
        let mut voters = Vec::from_iter(self.start);
        while voters.len() < REPLICAS
            && let Some(node) = self.best(&voters, |_| true)
        {
            voters.push(node);
        }
        let mut voters = self.copyset_like(&voters, copysets).unwrap_or(voters);
        if !self.has_quorum(&voters) {
            return Err(Error::Unavailable(
                "too few nodes or zones are up for a new partition; see `rookery fleet status`"
                    .into(),
            ));
        }
        voters.sort_by_key(|&node| (!self.is_alive(node), node));
        let alive = voters.partition_point(|&node| self.is_alive(node));
        let turn = partition.0 as usize;
        if (turn / alive) % 2 == 1 {
            voters[..alive].reverse();
        }
        voters[..alive].rotate_left(turn % alive);
        Ok(voters)
    }

    /// A set of nodes to use in place of `ideal`, which are the best three. Each further set is one
    /// more way for three failures to lose data, and more peers among which a node's messages are
    /// divided. So the best node founds a set only until it has [`COPYSETS_PER_NODE`], or one more if those
    /// cannot be filled evenly: of four nodes in three sets, one would hold every partition.
    fn copyset_like(&self, ideal: &[NodeId], copysets: &[[NodeId; 3]]) -> Option<Vec<NodeId>> {
        let load = |set: &[NodeId]| self.known(set).map(|node| node.load as u128).sum::<u128>();
        let strain = |set: &[NodeId]| self.known(set).map(|node| node.strain).sum::<usize>();
        let spares = |set: &[NodeId]| self.known(set).filter(|node| node.is_spare).count();
        let is_sound = |set: &[NodeId]| {
            let is_apart = |node: &Node| self.crowding(node, &without(set, node.id())) == 0;
            let sound = self.known(set).filter(|it| it.is_open() && it.is_alive() && !it.is_full);
            sound.filter(|node| is_apart(node)).count() == REPLICAS
                && strain(set) <= strain(ideal)
                && spares(set) <= spares(ideal)
        };
        let first = *ideal.first()?;
        let own = Vec::from_iter(copysets.iter().filter(|it| it.contains(&first) && is_sound(*it)));
        if own.len() >= COPYSETS_PER_NODE {
            let emptiest = own.iter().min_by_key(|set| load(**set))?;
            let slack = (load(ideal) / UNEVEN_LOAD_DIVISOR).max(REPLICAS as u128);
            let founds_another = load(*emptiest) > load(ideal) + slack
                && own.len() == COPYSETS_PER_NODE
                && is_sound(ideal);
            return Some(if founds_another { ideal.to_vec() } else { emptiest.to_vec() });
        }
        let sound = Vec::from_iter(copysets.iter().filter(|it| is_sound(*it)));
        let sets_of = |node: NodeId| sound.iter().filter(move |set| set.contains(&node));
        let mut set = vec![first];
        while set.len() < REPLICAS {
            let is_partner =
                |node: NodeId| sets_of(node).any(|it| set.iter().any(|id| it.contains(id)));
            let rank =
                |node: NodeId| (sets_of(node).count() >= COPYSETS_PER_NODE, is_partner(node));
            let fits = |node: &Node| {
                node.is_alive() && !node.is_full && !node.is_spare && self.crowding(node, &set) == 0
            };
            let ranks = [(false, false), (false, true), (true, false), (true, true)];
            let best = |wanted| self.best(&set, |node| fits(node) && rank(node.id()) == wanted);
            set.push(ranks.into_iter().find_map(best)?);
        }
        is_sound(&set).then_some(set)
    }

    /// `voters`, with those that are leaving replaced where that is possible, and topped up.
    pub fn mend(&self, voters: &[NodeId]) -> Vec<NodeId> {
        let mut mended = voters.to_vec();
        let mut leavers = Vec::from_iter(voters.iter().copied().filter(|&it| self.is_leaving(it)));
        // The forgotten go first, since they must not be counted when a zone is sought for another.
        leavers.sort_by_key(|leaver| self.nodes[leaver].health != Health::Forgotten);
        for leaver in leavers {
            let mut rest = without(&mended, leaver);
            if rest.len() < REPLICAS {
                let Some(heir) = self.heir(leaver, &rest) else { continue };
                rest.push(heir);
            }
            mended = rest;
        }
        while mended.len() < REPLICAS
            && let Some(node) = self.best(&mended, Node::is_alive)
        {
            mended.push(node);
        }
        // A change that was cut short can leave one voter too many.
        while mended.len() > REPLICAS {
            let surplus = self.most_expendable(&mended, None, None);
            mended.retain(|&node| Some(node) != surplus);
        }
        // Two that had to share a zone part as soon as a node arrives in another. The later one
        // goes, since it may not have been copied yet.
        for at in (0..mended.len()).rev() {
            let rest = without(&mended, mended[at]);
            let is_alone = |node: &Node| self.crowding(node, &rest) == 0;
            if !self.nodes.get(&mended[at]).is_none_or(is_alone)
                && let Some(heir) = self.best(&mended, |node| node.is_alive() && is_alone(node))
            {
                mended[at] = heir;
            }
        }
        mended
    }

    /// The move that a partition needs, if it has a chance of succeeding now.
    pub fn next_move(&self, record: &PartitionRecord) -> Option<Move> {
        let planned = record.moving.as_deref();
        let voters = self.mend(record.destined());
        if planned.is_none() && voters == record.replicas {
            return None;
        }
        let lead = planned.and_then(|planned| planned.lead);
        let lead = lead.filter(|lead| voters.contains(lead) && self.is_alive(*lead));
        let mut newcomers = voters.iter().filter(|node| !record.replicas.contains(node));
        let can_start = newcomers.all(|&node| self.is_alive(node))
            && (self.has_quorum(&record.replicas) || planned.is_some() && self.has_quorum(&voters));
        can_start.then_some(Move { voters, lead })
    }

    /// The move that has `to` lead a partition whose leader is now `leader`.
    pub fn move_to(&self, from: &[NodeId], leader: NodeId, to: &Node) -> Result<Move> {
        let refusal = |reason| Err(Error::Refused(format!("node {} {reason}", to.name())));
        if !to.is_alive() {
            return refusal("is down; start it, or choose another");
        } else if !to.is_open() {
            return refusal("is being drained; choose another");
        }
        let mut voters = from.to_vec();
        if !voters.contains(&to.id()) {
            voters.push(to.id());
        }
        if voters.len() > REPLICAS {
            let evicted = self.most_expendable(&voters, Some(to), Some(leader));
            voters.retain(|&node| Some(node) != evicted);
        }
        self.check_move(from, &voters)?;
        Ok(Move { voters, lead: Some(to.id()) })
    }

    pub fn has_quorum(&self, voters: &[NodeId]) -> bool {
        voters.iter().filter(|&&node| self.is_alive(node)).count() * 2 > voters.len()
    }

    pub fn is_alive(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(Node::is_alive)
    }

    /// A node that is not in the roster is left alone: it may be about to register.
    fn is_leaving(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| !node.is_open() || node.health == Health::Lost)
    }

    /// Who takes over from `leaver`: a node in no worse a zone, and best its own machine's new disk.
    /// Only once it is forgotten will any zone do.
    fn heir(&self, leaver: NodeId, rest: &[NodeId]) -> Option<NodeId> {
        let leaver = &self.nodes[&leaver];
        let fits = |node: &Node| {
            node.is_alive() && self.crowding(node, rest) <= self.crowding(leaver, rest)
        };
        self.best(rest, |node| fits(node) && node.name() == leaver.name()).or_else(|| {
            self.best(rest, |node| {
                fits(node) || node.is_alive() && leaver.health == Health::Forgotten
            })
        })
    }

    /// The best node to put beside `voters`, of those that `qualifies`.
    fn best(&self, voters: &[NodeId], qualifies: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let voters = Vec::from_iter(self.known(voters));
        let is_apart = |node: &Node| voters.iter().all(|voter| voter.name() != node.name());
        self.nodes()
            .filter(|node| node.is_open() && is_apart(node) && qualifies(node))
            .min_by_key(|node| {
                (
                    voters.iter().filter(|voter| voter.fails_with(node)).count(),
                    !node.is_alive(),
                    node.is_full,
                    node.strain,
                    node.is_spare,
                    node.load,
                )
            })
            .map(Node::id)
    }

    /// The voter, other than `kept`, whose going costs least. All else being equal, `preferred`.
    fn most_expendable(
        &self,
        voters: &[NodeId],
        kept: Option<&Node>,
        preferred: Option<NodeId>,
    ) -> Option<NodeId> {
        let others = voters.iter().copied().filter(|&id| kept.is_none_or(|kept| kept.id() != id));
        others.max_by_key(|&id| {
            let node = self.nodes.get(&id);
            let same_machine = node.map(Node::name) == kept.map(Node::name);
            let crowding = node.map_or(0, |node| self.crowding(node, &without(voters, id)));
            let is_leaving =
                self.is_leaving(id) || node.is_some_and(|node| node.is_spare && kept.is_none());
            (same_machine, crowding, !self.is_alive(id), is_leaving, Some(id) == preferred)
        })
    }

    /// How many of `voters` would fail together with `node`.
    fn crowding(&self, node: &Node, voters: &[NodeId]) -> usize {
        self.known(voters).filter(|voter| voter.fails_with(node)).count()
    }

    fn known<'a>(&'a self, ids: &'a [NodeId]) -> impl Iterator<Item = &'a Node> {
        ids.iter().filter_map(|id| self.nodes.get(id))
    }
}

fn without(voters: &[NodeId], leaver: NodeId) -> Vec<NodeId> {
    voters.iter().copied().filter(|&node| node != leaver).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rookery_runtime::NodeInfo;

    use super::*;

    /// One node a line: its name, its zone, its load, and what ails it. Ids count from 1.
    fn fleet(lines: &[&str]) -> Fleet {
        let words = |id: NodeId| lines[id.0 as usize - 1].split(' ').collect::<Vec<_>>();
        let members = (1..=lines.len() as u64).map(NodeId).map(|id| {
            let words = words(id);
            let zone = (words[1] != "-").then(|| words[1].to_owned());
            let info = NodeInfo {
                id,
                name: words[0].to_owned(),
                zone,
                address: String::new(),
                cell: None,
            };
            Member { info, arrival: id.0, draining: words.contains(&"draining") }
        });
        let health = |id| match words(id).get(3).copied() {
            Some("silent") => Health::Silent,
            Some("lost") => Health::Lost,
            Some("forgotten") => Health::Forgotten,
            _ => Health::Alive,
        };
        Fleet::new(members.map(Arc::new).collect(), health, |id| words(id)[2].parse().unwrap())
    }

    fn sorted(voters: Vec<NodeId>) -> Vec<u64> {
        voters.into_iter().map(|id| id.0).collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn placed(lines: &[&str]) -> Vec<u64> {
        sorted(fleet(lines).place(PartitionId(1), &[]).unwrap())
    }

    fn mended(lines: &[&str], voters: &[u64]) -> Vec<u64> {
        sorted(fleet(lines).mend(&voters.iter().copied().map(NodeId).collect::<Vec<_>>()))
    }

    #[test]
    fn a_new_partition_goes_to_the_least_loaded_live_nodes_of_distinct_zones() {
        assert_eq!(placed(&["a - 5", "b - 1", "c - 0 silent", "d - 2", "e - 3"]), [2, 4, 5]);
        assert_eq!(placed(&["a x 0", "b x 1", "c y 9", "d z 9", "e z 8"]), [1, 3, 5]);
        assert_eq!(placed(&["a x 0", "b x 1", "c y 9", "d y 9"]), [1, 2, 3]);
        assert_eq!(placed(&["a - 0 draining", "b - 1", "c - 1"]), [2, 3]);
    }

    #[test]
    fn a_partition_that_will_be_busy_goes_where_there_is_least_strain_whatever_the_counts() {
        let mut fleet = fleet(&["a - 10", "b - 10", "c - 10", "d - 900", "e - 900"]);
        fleet.nodes_mut().zip([800, 700, 50, 100, 100]).for_each(|(it, strain)| it.strain = strain);
        let in_use = [[1, 2, 3].map(NodeId)];
        assert_eq!(sorted(fleet.place(PartitionId(1), &in_use).unwrap()), [3, 4, 5]);
    }

    #[test]
    fn a_split_tenant_is_led_from_its_homes_zone_while_that_has_nodes_which_lead_none_of_it() {
        let (fleet, mut leaders) = (fleet(&["a x 9", "b y 0", "c z 0", "d x 9"]), vec![NodeId(1)]);
        for _ in 0..2 {
            let leads = |node| leaders.iter().filter(|&&it| it == node).count();
            leaders.extend(fleet.starting_with_fewest(NodeId(1), leads, |_| false).start);
        }
        assert_eq!(leaders, [1, 4, 2].map(NodeId));
    }

    #[test]
    fn a_node_or_zone_that_is_down_still_gets_its_replica_but_a_majority_does_not() {
        assert_eq!(placed(&["a - 0 silent", "b - 0", "c - 0"]), [1, 2, 3]);
        assert_eq!(placed(&["a x 0 lost", "b y 0", "c z 0", "d z 0"]), [1, 2, 3]);
        assert!(
            fleet(&["a - 0 silent", "b - 0 silent", "c - 0"]).place(PartitionId(1), &[]).is_err()
        );
    }

    /// Returns the sets that were used.
    fn place_many(
        fleet: &mut Fleet,
        count: u64,
        mut copysets: Vec<[NodeId; 3]>,
    ) -> Vec<[NodeId; 3]> {
        for id in 0..count {
            let mut set: [NodeId; 3] =
                fleet.place(PartitionId(id), &copysets).unwrap().try_into().unwrap();
            fleet.nodes_mut().filter(|it| set.contains(&it.id())).for_each(|it| it.load += 1);
            set.sort();
            if !copysets.contains(&set) {
                copysets.push(set);
            }
        }
        copysets
    }

    #[test]
    fn a_thousand_partitions_lie_evenly_on_few_sets_of_nodes() {
        for (nodes, zones) in [(12, 3), (12, 0), (7, 0), (10, 3), (100, 4)] {
            let zone = |at: usize| at.checked_rem(zones).map_or("-".into(), |it| it.to_string());
            let lines =
                Vec::from_iter((0..nodes).map(|at| format!("n{at} {} {}", zone(at), at * 7 % 5)));
            let mut fleet = fleet(&Vec::from_iter(lines.iter().map(String::as_str)));
            let copysets = place_many(&mut fleet, 1000, Vec::new());
            assert!((nodes * 2 / 3..=nodes * 4 / 5 + 1).contains(&copysets.len()), "{copysets:?}");
            let loads = Vec::from_iter(fleet.nodes().map(|node| node.load * nodes / 30));
            assert!(loads.iter().all(|percent| (70..=135).contains(percent)), "{loads:?}");
        }
    }

    #[test]
    fn every_node_of_a_small_fleet_holds_as_many_replicas() {
        for nodes in 4..=9 {
            let lines = Vec::from_iter((0..nodes).map(|at| format!("n{at} - 0")));
            let mut fleet = fleet(&Vec::from_iter(lines.iter().map(String::as_str)));
            assert!(place_many(&mut fleet, 1000, Vec::new()).len() <= nodes);
            let loads = Vec::from_iter(fleet.nodes().map(|node| node.load * nodes / 30));
            assert!(loads.iter().all(|percent| (97..=103).contains(percent)), "{loads:?}");
        }
    }

    #[test]
    fn a_set_of_nodes_is_not_used_again_while_one_of_them_is_down() {
        let fleet = fleet(&["a - 1", "b - 100", "c - 100 silent", "d - 100", "e - 101"]);
        let copysets = [[1, 2, 3], [1, 3, 5]].map(|set| set.map(NodeId));
        assert_eq!(sorted(fleet.place(PartitionId(1), &copysets).unwrap()), [1, 2, 4]);
    }

    #[test]
    fn nodes_take_turns_at_leading_and_at_being_next() {
        let fleet = fleet(&["a - 0", "b - 0", "c - 0"]);
        let orders: BTreeSet<_> =
            (1..=6).map(|id| fleet.place(PartitionId(id), &[]).unwrap()).collect();
        assert_eq!(orders.len(), 6);
    }

    #[test]
    fn a_new_disk_takes_over_from_its_machines_old_one() {
        let nodes = ["a - 7 silent", "b - 7", "c - 7", "d - 0", "a - 3"];
        assert_eq!(mended(&nodes, &[1, 2, 3]), [2, 3, 5]);
        let old_disk_is_back = ["a - 7", "b - 7", "c - 7", "a - 3 silent"];
        assert_eq!(mended(&old_disk_is_back, &[2, 3, 4]), [1, 2, 3]);
    }

    #[test]
    fn only_a_node_that_stays_dead_is_replaced_and_only_within_a_free_zone() {
        assert_eq!(mended(&["a x 1 silent", "b y 1", "c z 1", "d x 0"], &[1, 2, 3]), [1, 2, 3]);
        assert_eq!(mended(&["a x 1 lost", "b y 1", "c z 1", "d x 0"], &[1, 2, 3]), [2, 3, 4]);
        assert_eq!(mended(&["a x 1 lost", "b y 1", "c z 1", "d y 0"], &[1, 2, 3]), [1, 2, 3]);
        assert_eq!(mended(&["a - 1 forgotten", "b - 1", "c - 1", "d - 0"], &[1, 2, 3]), [2, 3, 4]);
    }

    #[test]
    fn a_zone_is_given_a_second_replica_only_in_place_of_one_that_is_forgotten() {
        assert_eq!(mended(&["a x 1 forgotten", "b y 1", "c z 1", "d y 0"], &[1, 2, 3]), [2, 3, 4]);
        assert_eq!(mended(&["a x 1 silent", "b y 1", "c z 1", "a y 0"], &[1, 2, 3]), [1, 2, 3]);
        let zone_lives = ["a x 1 forgotten", "b y 1", "c z 1", "d y 0", "e x 9"];
        assert_eq!(mended(&zone_lives, &[1, 2, 3]), [2, 3, 5]);
    }

    /// A repair that is refused would be proposed again for ever.
    #[test]
    fn no_repair_of_a_small_fleet_is_one_that_a_leader_would_refuse() {
        let kinds = ["x", "y", "z"].map(|zone| {
            ["", " draining", " lost", " forgotten"].map(|ailment| format!("{zone} 0{ailment}"))
        });
        let (kinds, voters) = (kinds.as_flattened(), [1, 2, 3].map(NodeId));
        for number in 0..kinds.len().pow(5) {
            let line = |at| format!("n{at} {}", kinds[number / kinds.len().pow(at) % kinds.len()]);
            let lines = [0, 1, 2, 3, 4].map(line);
            let fleet = fleet(&lines.each_ref().map(String::as_str));
            assert_eq!(fleet.check_move(&voters, &fleet.mend(&voters)), Ok(()), "{lines:?}");
        }
    }

    #[test]
    fn replicas_that_share_a_zone_part_when_a_node_is_added_in_another() {
        assert_eq!(mended(&["a x 1", "b x 1", "c y 1", "d y 0"], &[1, 2, 3]), [1, 2, 3]);
        assert_eq!(mended(&["a x 1", "b x 1", "c y 1", "d z 0"], &[1, 2, 3]), [1, 3, 4]);
        assert_eq!(mended(&["a x 1", "b x 1", "c x 1", "d y 0", "e z 0"], &[1, 2, 3]), [1, 4, 5]);
    }

    #[test]
    fn too_few_or_too_many_voters_become_three() {
        assert_eq!(mended(&["a - 1", "b - 0", "c - 0", "d - 5"], &[1]), [1, 2, 3]);
        assert_eq!(mended(&["a - 1", "b - 1 silent", "c - 1", "d - 1"], &[1, 2, 3, 4]), [1, 3, 4]);
    }

    #[test]
    fn a_move_evicts_the_leader_unless_zones_or_a_dead_node_say_otherwise() {
        let moved = |lines: &[&str], to| {
            let fleet = fleet(lines);
            let voters = [1, 2, 3].map(NodeId);
            Ok(sorted(fleet.move_to(&voters, NodeId(1), fleet.named(to)?)?.voters))
        };
        assert_eq!(moved(&["a - 1", "b - 1", "c - 1", "d - 0"], "d"), Ok(vec![2, 3, 4]));
        assert_eq!(moved(&["a - 1", "b - 1", "c - 1", "d - 0"], "b"), Ok(vec![1, 2, 3]));
        assert_eq!(moved(&["a x 1", "b y 1", "c z 1", "d y 0"], "d"), Ok(vec![1, 3, 4]));
        assert_eq!(moved(&["a - 1", "b - 1", "c - 1 silent", "d - 0"], "d"), Ok(vec![1, 2, 4]));
        let refusal = moved(&["a - 1", "b - 1", "c - 1", "d - 0 silent"], "d");
        assert!(matches!(refusal, Err(Error::Refused(_))));
    }
}
