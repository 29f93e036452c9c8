//! Dealing machines into cells.
//!
//! A machine goes to a cell that is short of its size, or of that machine's zone. If there is none
//! it waits for two more, in other zones if the fleet has them, and the three found a cell. One
//! that has waited long enough makes a cell somewhat too large instead.
//!
//! A disk keeps its cell for good, so a machine is not told of one in which no contact answers. It asks
//! again, and is dealt anew if that cell is given up (LOSS-1).
//!
//! A cell's directory is created inside the transaction that records the cell, like a tenant's
//! partition. Its id is drawn before that, so a founding that fails leaves only an orphan.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use rookery_cluster::Zones;
use rookery_kv::{IndexId, KeyRange};
use rookery_runtime::{CellId, Moment, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

use crate::cells::{CellAssignment, CellRequest, directory_of};
use crate::directory::roles::RootLeader;
use crate::directory::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS, Single};
use crate::directory::{self, Request};
use crate::record::{CellRecord, Change, Subject};
use crate::{Error, Result};

/// From a machine's name to its [`Place`].
const PLACES: IndexId = IndexId(SUBJECTS.0 + 11);

const FOUNDERS: usize = 3;
const QUEUE_MAX: usize = 4096;
/// A node that waits asks again much sooner than this.
const ABSENCE_MAX: Duration = Duration::from_secs(3);
const WAIT_MAX: Duration = Duration::from_secs(10);
/// How long a cell's last places are kept for the zones that lack their share. If one zone took them,
/// the machines that were left might be in too few zones to found the next cell.
const OTHER_ZONES_WAIT: Duration = Duration::from_secs(4);
const OVERFLOW_PERCENT: usize = 150;
const HURRY_PATIENCE: Duration = Duration::from_millis(300);
/// Less than a sponsor waits for the root.
const CONTACT_PATIENCE: Duration = Duration::from_secs(1);
const STEP_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Place {
    name: String,
    zone: Option<String>,
    cell: CellId,
}

/// The nodes for which there is no cell yet.
#[derive(Default)]
pub struct Queue(BTreeMap<NodeId, Waiter>);

struct Waiter {
    node: NodeInfo,
    since: Moment,
    heard_at: Moment,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Join(CellId),
    Found(Vec<NodeInfo>),
    Wait,
}

impl Queue {
    fn judge(
        &mut self,
        now: Moment,
        node: &NodeInfo,
        places: &[Place],
        (root, size): (CellId, usize),
    ) -> Verdict {
        let zones = places.iter().map(|it| &it.zone).chain([&node.zone]).flatten();
        let zones = BTreeSet::from_iter(zones).len().max(1);
        let mut cells = BTreeMap::from([(root, (0, 0))]);
        for place in places {
            let (alike, all) = cells.entry(place.cell).or_default();
            (*alike, *all) = (*alike + usize::from(place.zone == node.zone), *all + 1);
        }
        let emptiest = |fits: &dyn Fn(usize, usize) -> bool| {
            let fitting = cells.iter().filter(|(_, (alike, all))| fits(*alike, *all));
            fitting.min_by_key(|(_, counts)| **counts).map(|(&cell, _)| Verdict::Join(cell))
        };
        let is_short = |alike, all| match node.zone {
            Some(_) => alike < size / zones || all < size && alike < size.div_ceil(zones),
            None => all < size,
        };
        if let Some(verdict) = emptiest(&is_short) {
            self.0.remove(&node.id);
            return verdict;
        }
        let waited = now - self.enter(now, node, places);
        if let Some(verdict) = emptiest(&|_, all| all < size) {
            return if waited >= OTHER_ZONES_WAIT { verdict } else { Verdict::Wait };
        }
        let overflow =
            emptiest(&|_, all| waited >= WAIT_MAX && all * 100 < size * OVERFLOW_PERCENT);
        self.founders(node, zones).map(Verdict::Found).or(overflow).unwrap_or(Verdict::Wait)
    }

    /// Returns since when the node has waited.
    fn enter(&mut self, now: Moment, node: &NodeInfo, places: &[Place]) -> Moment {
        let placed = BTreeSet::from_iter(places.iter().map(|place| &place.name));
        self.0.retain(|_, it| {
            let is_replaced = it.node.name == node.name && it.node.id != node.id;
            now - it.heard_at < ABSENCE_MAX && !is_replaced && !placed.contains(&it.node.name)
        });
        let since = self.0.get(&node.id).map_or(now, |waiter| waiter.since);
        if self.0.len() < QUEUE_MAX {
            self.0.insert(node.id, Waiter { node: node.clone(), since, heard_at: now });
        }
        since
    }

    /// `node` and two more, in as many zones as the fleet has, up to three.
    fn founders(&self, node: &NodeInfo, zones: usize) -> Option<Vec<NodeInfo>> {
        let mut founders = vec![node.clone()];
        let crowding = |founders: &[NodeInfo], node: &NodeInfo| {
            founders.iter().filter(|it| node.zone.is_some() && it.zone == node.zone).count()
        };
        while founders.len() < FOUNDERS {
            let others = self.0.values().map(|it| &it.node).filter(|it| !founders.contains(it));
            founders.push(others.min_by_key(|it| crowding(&founders, it))?.clone());
        }
        let apart = (0..FOUNDERS).filter(|&at| crowding(&founders[..at], &founders[at]) == 0);
        (apart.count() >= zones.min(FOUNDERS)).then_some(founders)
    }
}

impl RootLeader {
    pub(super) async fn admit_node(&self, node: NodeInfo) -> Result<Option<CellAssignment>> {
        let id = node.id;
        let Some(berth) = self.deal(node).await? else { return Ok(None) };
        let CellRecord { id: cell, contacts } = &berth.cell;
        let needs_contact = *cell != self.cell() && contacts.iter().all(|it| it.id != id);
        if needs_contact && !self.does_any_answer(contacts).await {
            return Err(Error::silent_cell(*cell));
        }
        Ok(Some(berth))
    }

    async fn does_any_answer(&self, nodes: &[NodeInfo]) -> bool {
        let (agent, cell_rpc) = (self.agent(), CellRequest::OpenCalls);
        let ask = |node| agent.send_errand::<Vec<u64>>(node, &cell_rpc, CONTACT_PATIENCE);
        let answers = FuturesUnordered::from_iter(nodes.iter().map(ask));
        answers.any(|answer| ready(answer.is_ok())).await
    }

    async fn deal(&self, node: NodeInfo) -> Result<Option<CellAssignment>> {
        let mut rows = Rows::locking(&self.leader).await?;
        let mut places: Vec<Place> = rows.scan(PLACES, KeyRange::ALL, EXCLUSIVE, None).await?;
        if let Some(place) = places.iter().find(|place| place.name == node.name) {
            let berth = self.berth(&mut rows, place.cell).await?;
            return rows.conclude(Ok(Some(berth))).await;
        }
        // The nodes that founded the fleet have a cell before they have a row.
        let mut unlisted = self.cluster().network().linked();
        unlisted.retain(|it| {
            it.cell == Some(self.cell()) && places.iter().all(|place| place.name != it.name)
        });
        places.extend(unlisted.iter().map(|node| Place::of(node, self.cell())));
        let (now, size) = (self.cluster().env().now(), self.agent().joining.cell_nodes);
        // A founder may have asked before it pledged itself. Dealt another cell, it would not be counted.
        let is_founder = unlisted.iter().any(|it| it.id == node.id);
        let verdict = match is_founder {
            true => Verdict::Join(self.cell()),
            false => {
                self.directory.root.lock().queue.judge(now, &node, &places, (self.cell(), size))
            }
        };
        match verdict {
            Verdict::Wait => Ok(None),
            Verdict::Join(cell) => {
                let berth = self.berth(&mut rows, cell).await?;
                Place::of(&node, cell).record(&mut rows).await?;
                rows.commit().await.map(|()| Some(berth))
            }
            Verdict::Found(founders) => self.found_cell(rows, founders).await.map(Some),
        }
    }

    async fn berth(&self, rows: &mut Rows, id: CellId) -> Result<CellAssignment> {
        let root = self.own_record().contacts;
        match rows.latest(&Subject::Cell(id), SHARED).await? {
            Some(Change::Cell(cell)) if id != self.cell() => Ok(CellAssignment { cell, root }),
            _ => Ok(CellAssignment { cell: self.own_record(), root }),
        }
    }

    async fn found_cell(&self, mut rows: Rows, founders: Vec<NodeInfo>) -> Result<CellAssignment> {
        let (agent, convene) = (self.agent(), CellRequest::Convene(founders.clone()));
        let convene = |node| agent.send_errand::<()>(node, &convene, STEP_PATIENCE);
        try_join_all(founders.iter().map(convene)).await?;
        let (id, voters) =
            (self.draw_cell().await?, Vec::from_iter(founders.iter().map(|it| it.id)));
        let of = founders.iter().map(|node| (node.id, node.zone.clone())).collect();
        let zones = Zones { of, ..Zones::default() };
        self.cluster().create(directory_of(id), &voters, &zones, STEP_PATIENCE).await?;
        let contacts = founders.into_iter().map(|node| NodeInfo { cell: Some(id), ..node });
        let cell = CellRecord { id, contacts: contacts.collect() };
        // Or a founder that lost its disk before it had registered would never be replaced.
        for node in &cell.contacts {
            let register = Request::Register(node.clone());
            directory::ask_of::<()>(self.cluster(), id, &voters, &register, STEP_PATIENCE).await?;
            Place::of(node, id).record(&mut rows).await?;
        }
        if !self.autopilot().is_autopilot_on().await? {
            let off = agent.issue(&Request::Autopilot { on: Some(false) });
            directory::ask_of::<()>(self.cluster(), id, &voters, &off.request, STEP_PATIENCE)
                .await?;
        }
        let root = self.own_record().contacts;
        rows.publish(&self.directory.feed, Change::Cell(cell.clone())).await?;
        tracing::info!(cell = %id, "a cell is founded");
        // The others would hear of it at their next report, and an operator may ask sooner.
        let hurry = |cell| agent.ask_directory::<()>(cell, &Request::Liaise, HURRY_PATIENCE);
        _ = agent.mirror.catch_up(HURRY_PATIENCE).await;
        _ = hurry(self.cell()).await;
        join_all(agent.other_cells().into_iter().filter(|&other| other != id).map(hurry)).await;
        Ok(CellAssignment { cell, root })
    }

    async fn draw_cell(&self) -> Result<CellId> {
        let (mut rows, mut drawn) = (Rows::locking(&self.leader).await?, None);
        let next = |last: Option<u16>| {
            drawn = last.unwrap_or_default().checked_add(1);
            drawn.unwrap_or(u16::MAX)
        };
        rows.replace_single(Single::LastCell, next).await?;
        rows.commit().await?;
        drawn.map(CellId).ok_or_else(|| Error::Refused("cell ids have run out".into()))
    }

    /// For a machine of the first cell. A founder may not have asked, or may have been dealt another
    /// cell just as it pledged itself to this one. Call it before locking the roster.
    pub(in crate::directory) async fn note_place(
        &self,
        rows: &mut Rows,
        node: &NodeInfo,
    ) -> Result<()> {
        let place: Option<Place> = rows.get(PLACES, node.name.as_bytes(), EXCLUSIVE).await?;
        match place {
            Some(place) if place.cell == CellId::FIRST => Ok(()),
            _ => Place::of(node, CellId::FIRST).record(rows).await,
        }
    }

    pub(super) async fn dismiss(&self, name: &str, cell: CellId) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let place: Option<Place> = rows.get(PLACES, name.as_bytes(), EXCLUSIVE).await?;
        if place.is_some_and(|place| place.cell == cell) {
            rows.set::<Place>(PLACES, name.as_bytes(), None).await?;
        }
        rows.commit().await
    }
}

impl Rows {
    pub(super) async fn replace_places(&mut self, nodes: &[(NodeInfo, CellId)]) -> Result<()> {
        for place in self.scan::<Place>(PLACES, KeyRange::ALL, EXCLUSIVE, None).await? {
            self.set::<Place>(PLACES, place.name.as_bytes(), None).await?;
        }
        for (node, cell) in nodes {
            Place::of(node, *cell).record(self).await?;
        }
        Ok(())
    }

    pub(super) async fn dismiss_all_of(&mut self, cell: CellId) -> Result<()> {
        let places: Vec<Place> = self.scan(PLACES, KeyRange::ALL, EXCLUSIVE, None).await?;
        for place in places.iter().filter(|place| place.cell == cell) {
            self.set::<Place>(PLACES, place.name.as_bytes(), None).await?;
        }
        Ok(())
    }
}

impl Place {
    fn of(node: &NodeInfo, cell: CellId) -> Place {
        Place { name: node.name.clone(), zone: node.zone.clone(), cell }
    }

    async fn record(self, rows: &mut Rows) -> Result<()> {
        rows.set(PLACES, self.name.as_bytes(), Some(&self)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Machines arrive one a second, each in the zone that its letter names, and those that wait ask
    /// again. Returns the zones of each cell's machines, and of those that are left waiting.
    fn deal(size: usize, zones: &str) -> (Vec<String>, String) {
        let (mut queue, mut places, mut waiting) = (Queue::default(), Vec::new(), Vec::new());
        let mut cells = vec![String::new()];
        for (second, zone) in (1..).zip(zones.chars()) {
            let (id, name, address) = (NodeId(second), second.to_string(), String::new());
            let zone = (zone != '-').then(|| zone.to_string());
            waiting.extend((zone.as_deref() != Some(".")).then_some(NodeInfo {
                id,
                name,
                zone,
                address,
                cell: None,
            }));
            for node in waiting.clone() {
                let now = Moment(Duration::from_secs(second));
                let verdict = waiting
                    .contains(&node)
                    .then(|| queue.judge(now, &node, &places, (CellId::FIRST, size)));
                let (cell, nodes) = match verdict {
                    Some(Verdict::Join(cell)) => (cell, vec![node]),
                    Some(Verdict::Found(nodes)) => (CellId(cells.len() as u16), nodes),
                    _ => continue,
                };
                cells.resize(cells.len().max(usize::from(cell.0) + 1), String::new());
                for node in nodes {
                    waiting.retain(|it| *it != node);
                    cells[usize::from(cell.0)] += node.zone.as_deref().unwrap_or("-");
                    places.push(Place::of(&node, cell));
                }
            }
        }
        (cells, waiting.iter().map(|node| node.zone.as_deref().unwrap_or("-")).collect())
    }

    #[test]
    fn cells_fill_one_after_another() {
        assert_eq!(deal(4, "----------"), (vec!["----".into(), "----".into()], "--".into()));
    }

    #[test]
    fn a_fleet_that_fits_in_one_cell_stays_one_however_uneven_its_zones() {
        assert_eq!(deal(6, "aaaabc"), (vec!["aaaabc".into()], String::new()));
    }

    #[test]
    fn a_cell_that_one_zone_has_filled_still_takes_its_share_of_the_others() {
        assert_eq!(deal(3, "aaabc").0, ["aaabc"]);
    }

    #[test]
    fn an_even_fleet_leaves_no_machine_waiting_though_one_zone_comes_first() {
        assert_eq!(deal(6, "abcaaabcbcbc").1, "");
        assert_eq!(deal(6, "abcaaa.....").0, ["abcaaa"]);
    }

    #[test]
    fn a_cell_is_founded_only_in_three_zones() {
        assert_eq!(deal(3, "abcaab"), (vec!["abc".into()], "aab".into()));
        assert_eq!(deal(3, "abcaabc"), (vec!["abc".into(), "cab".into()], "a".into()));
    }

    #[test]
    fn a_node_that_nobody_joins_makes_a_cell_larger_within_bounds() {
        assert_eq!(deal(4, "abcaaa...........").0, ["abcaaa"]);
        assert_eq!(deal(4, "abcaaaa...........").1, "a");
    }
}
