//! Which nodes serve, and when that changes.
//!
//! More are called on at once, as soon as the load that is expected in a minute would not fit. Fewer are tried only
//! when the fleet has been calm for a while, and then a quarter of the nodes at a time. The nodes that are to go later
//! are given nothing meanwhile, so that nothing is moved twice and no connection is ended twice.
//!
//! A node that is emptied in vain is copied twice, the second time under the load that wants it back. So it goes only if the
//! rest could carry a late rise that went on, and could have done without it for as long as emptying it will take.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_runtime::{Moment, NodeId};

use crate::board::Board;
use crate::demand::Slots;
use crate::search::{COPY_BYTES_PER_SECOND, MOVE_BYTES, Search};
use crate::sizing::Sizing;
use crate::trend::{self, Trend};
use crate::{Amounts, Condition, FILL, Fleet, Mobility, Outlook, Plan, Resource, Stay};

const CALM: Duration = Duration::from_secs(45);
/// No node is emptied while one is away, or more than one in so many are in trouble, nor for a moment after.
const TROUBLED_DIVISOR: usize = 3;
const TROUBLE_PAUSE: Duration = Duration::from_secs(8);
/// After a node that serves has come back. It may be the first of a rolling restart.
const RESTART_PAUSE: Duration = Duration::from_secs(90);
/// A node that is wanted back so soon was emptied in vain. After two such regrets, each makes the calm four times as long.
const REGRET_WITHIN: Duration = Duration::from_secs(900);
const REGRETS_FREE: u32 = 2;
const CALM_MAX: Duration = Duration::from_secs(3600);
const NEXT_STEP_WITHIN: Duration = Duration::from_secs(60);
/// Another step may follow if this share of the load would allow one. Work is priced lower as nodes get fuller.
const NEXT_STEP_LOAD: f32 = 0.75;
/// Until then, a database's name may still lead to the node that its leader has left.
const NAMES_SETTLING: Duration = Duration::from_secs(6);
/// Overloaded nodes tell little of what is asked of them, so no more than this many times as many are wanted at once.
const GROWTH_MAX: usize = 2;
const STEP_DIVISOR: usize = 4;
/// A step may be of up to so many nodes, if the rest would be filled no further than this with one of them lost.
const LIGHT_STEP_MAX: usize = 5;
const LIGHT_FILL: f32 = 0.7;
/// Long enough for tenants to show what a step has cost them.
const STEP_PAUSE: Duration = Duration::from_secs(12);
/// Three copies, and a spare.
const NODES_WANTED_MIN: usize = 4;
/// With this share of one node's work in all, the spare may as well take its part. Pools that stay are then not all on three.
const SHARED_WORK_MIN: f32 = 0.25;
/// In a rise, nodes are evened out for up to so many times their work.
const RISE_MAX: f32 = 1.5;
/// While any node in use is emptier than this, one more would not end a shortage.
const ROOMY_FULLNESS: f32 = 0.5;
/// What ending a partition's connections costs, in bytes.
const PIN_BYTES: u64 = 16 << 20;
const RETURN_PAUSE: Duration = Duration::from_secs(6);
/// Heirs are reviewed this often, and a third as often while other moves keep changing what they would inherit.
const SECURING_PAUSE: Duration = Duration::from_secs(20);
/// For so long a node that has come into service, and is needed, is given load that others could well keep. It is cold at first.
const NEWCOMER_TIME: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub struct Planner {
    /// Those that the last plan left in service. `None` before the first.
    serving: Option<BTreeSet<NodeId>>,
    /// What each spare node held then.
    spare_replicas: BTreeMap<NodeId, usize>,
    /// Those that went away while they served.
    absent: BTreeSet<NodeId>,
    /// Those that have lately come into service or back, and when.
    newcomers: BTreeMap<NodeId, Moment>,
    /// Those that are far busier than another, which handovers do not mend, and since when.
    uneven: BTreeMap<NodeId, Moment>,
    calm_at: Moment,
    /// The most nodes that were lately wanted, and until when they are.
    wanted: (usize, Moment),
    emptied_at: Option<Moment>,
    /// When a spare node last held anything, or a little less than the load could have done without one that served.
    unsettled_at: Moment,
    /// How many there have been, and when the last was.
    regrets: (u32, Moment),
    trend: Trend,
    /// The load before this says nothing of what will be needed.
    watched_since: Moment,
    /// When the load will have been watched for long enough to empty the next node.
    informed_at: Moment,
    return_at: Moment,
    secure_at: Moment,
    was_secured_at_ease: bool,
}

/// A plan in the making.
struct Round<'a> {
    now: Moment,
    is_preview: bool,
    start: Board<'a>,
    search: Search<'a>,
    serving: BTreeSet<usize>,
    stays: Vec<Option<Stay>>,
    wanted: usize,
    expected: Amounts,
    /// The nodes that serve could do without any one of them, by sums, also in a minute.
    has_reserve: bool,
    /// And with room for copies that can wait, under a level load. A lull of seconds is no room.
    is_at_ease: bool,
    /// The factor of work that the nodes are evened out for.
    rise: f32,
    /// So many of the surplus are worth emptying by now.
    ripe: usize,
    /// So many could go at once, and leave the rest lightly loaded.
    light_step: usize,
}

impl Planner {
    /// Puts off the emptying of nodes, since the load is not yet what it will be.
    pub fn disturb(&mut self, now: Moment) {
        let regrets = if now - self.regrets.1 < 2 * CALM_MAX { self.regrets.0 } else { 0 };
        let calm = CALM.saturating_mul(4_u32.saturating_pow(regrets.saturating_sub(REGRETS_FREE)));
        self.calm_at = self.calm_at.max(now + calm.min(CALM_MAX));
    }

    /// The same, and what the load has been so far says nothing either.
    pub fn begin_anew(&mut self, now: Moment) {
        self.watched_since = now;
        self.disturb(now);
    }

    /// Goes on from a copy of itself that has planned meanwhile.
    pub fn succeed(&mut self, copy: Planner) {
        *self = Planner { calm_at: self.calm_at.max(copy.calm_at), ..copy };
    }

    /// Whether another step may soon follow the last. Connections that were ended now could go to a node that it empties.
    pub fn is_descending(&self, now: Moment) -> bool {
        now - self.unsettled_at < NAMES_SETTLING
            && self.emptied_at.is_some_and(|at| now - at < NEXT_STEP_WITHIN)
    }

    /// How long until a node may be emptied, if nothing changes.
    pub fn wait(&self, now: Moment) -> Duration {
        self.calm_at.max(self.informed_at) - now
    }

    /// The hours for which nodes are kept ahead of need, if each holds so much. A small one is filled again in minutes.
    pub fn horizon_hours(stored_bytes: f32) -> usize {
        1 + (2.0 * stored_bytes / COPY_BYTES_PER_SECOND / 3600.0) as usize
    }

    pub fn plan(&mut self, now: Moment, fleet: &Fleet) -> Plan {
        self.decide(now, fleet, false)
    }

    /// Where the steps would lead, if the fleet stayed as it is.
    pub fn preview(&self, now: Moment, fleet: &Fleet) -> Plan {
        self.clone().decide(now, fleet, true)
    }

    fn decide(&mut self, now: Moment, fleet: &Fleet, is_preview: bool) -> Plan {
        let (start, nodes) = (Board::new(fleet), &fleet.nodes);
        let ids = |set: &BTreeSet<usize>| BTreeSet::from_iter(set.iter().map(|&it| nodes[it].id));
        let is_open = |it: &usize| nodes[*it].ceilings.is_some();
        // A spare node that an order, a split or a repair has used is in service again.
        let is_used = |it: usize| {
            self.spare_replicas.get(&nodes[it].id).is_some_and(|&had| start.held(it) > had)
        };
        let serving =
            (0..nodes.len()).filter(is_open).filter(|&it| !nodes[it].is_spare || is_used(it));
        let serving = BTreeSet::from_iter(serving);
        self.note_changes(now, ids(&serving));
        let (search, stays) = (Search::new(start.clone(), Vec::new()), vec![None; nodes.len()]);
        let mut round = Round {
            now,
            is_preview,
            start,
            search,
            wanted: serving.len(),
            serving,
            stays,
            expected: Amounts::default(),
            has_reserve: false,
            is_at_ease: false,
            rise: 1.0,
            ripe: 0,
            light_step: 0,
        };
        let surplus = Sizing::new(fleet).map(|it| self.size(&mut round, &it)).unwrap_or_default();
        let takes = |it| round.serving.contains(&it) && !surplus.contains(&it);
        round.search.takers = Vec::from_iter((0..nodes.len()).map(takes));
        round.search.give_up(&round.serving, round.rise);
        round.search.evacuate();
        self.welcome(&mut round);
        self.relieve(&mut round);
        self.shrink(&mut round, surplus);
        self.tidy(&mut round);
        let Round { start, search, serving, stays, mut wanted, expected, .. } = round;
        let outlooks = Vec::from_iter(
            (0..nodes.len()).map(|it| outlook(&start, &search.board, it, stays[it])),
        );
        let is_roomy = |resource| {
            serving.iter().any(|&it| outlooks[it].planned_fullness.of(resource) < ROOMY_FULLNESS)
        };
        if wanted == serving.len()
            && outlooks.iter().flat_map(|it| it.shortage).any(|it| !is_roomy(it))
        {
            wanted += 1;
            self.wanted = (wanted, now + CALM);
            self.disturb(now);
        }
        let spare = (0..nodes.len())
            .filter(|it| !serving.contains(it) && (is_open(it) || nodes[*it].is_spare));
        let spare = BTreeSet::from_iter(spare);
        self.spare_replicas = spare.iter().map(|&it| (nodes[it].id, start.held(it))).collect();
        self.serving = Some(ids(&serving));
        let usable = nodes.iter().filter(|it| it.ceilings.is_some() || it.is_off).count();
        Plan {
            moves: search.moves(),
            nodes: outlooks,
            total: start.total().peak(Slots::All),
            expected,
            copysets: search.board.copysets(),
            spare: ids(&spare),
            nodes_wanted: wanted.max(serving.len()).max(NODES_WANTED_MIN.min(usable)),
        }
    }

    fn note_changes(&mut self, now: Moment, serving: BTreeSet<NodeId>) {
        if self.serving.as_ref() != Some(&serving) {
            self.disturb(now);
        }
        if !self.absent.is_disjoint(&serving) {
            self.calm_at = self.calm_at.max(now + RESTART_PAUSE);
        }
        self.absent.extend(self.serving.iter().flatten());
        self.absent.retain(|it| !serving.contains(it));
    }

    fn welcome(&mut self, Round { now, start, search, serving, stays, .. }: &mut Round) {
        let id = |node: usize| start.fleet.nodes[node].id;
        let is_new = |it: &NodeId| self.serving.as_ref().is_some_and(|before| !before.contains(it));
        self.newcomers.extend(serving.iter().map(|&it| id(it)).filter(is_new).map(|it| (it, *now)));
        self.newcomers.retain(|_, at| *now - *at < NEWCOMER_TIME);
        let mut newcomers = Vec::new();
        for &node in serving.iter() {
            let Some(since) = self.newcomers.get_mut(&id(node)) else { continue };
            let is_needed = !matches!(stays[node], Some(Stay::Later | Stay::Trouble(_)));
            if !is_needed && start.held(node) == 0 {
                *since = *now;
            }
            newcomers.push((node, is_needed));
        }
        search.fill(&newcomers);
    }

    fn relieve(&mut self, Round { now, start, search, rise, .. }: &mut Round) {
        let id = |node: usize| start.fleet.nodes[node].id;
        let since = |node| self.uneven.get(&id(node)).copied().unwrap_or(*now);
        let uneven = search.relieve(*rise, |node| (*now - since(node)).as_secs_f32());
        self.uneven = uneven.into_iter().map(|node| (id(node), since(node))).collect();
    }

    /// Now and then sends leaders back, and gives them other heirs.
    fn tidy(&mut self, round: &mut Round) {
        let Round { now, is_preview, ref mut search, has_reserve, is_at_ease, .. } = *round;
        if now >= self.return_at {
            search.return_some();
            self.return_at = now + RETURN_PAUSE;
        }
        let patience = if search.has_moved() { 2 * SECURING_PAUSE } else { Duration::ZERO };
        let is_due = now >= self.secure_at + patience || is_at_ease && !self.was_secured_at_ease;
        if has_reserve && (is_preview || is_due) {
            search.secure(is_at_ease);
            (self.secure_at, self.was_secured_at_ease) = (now + SECURING_PAUSE, is_at_ease);
        }
    }

    /// Calls on more nodes, or returns those that may now be emptied.
    fn size(&mut self, round: &mut Round, sizing: &Sizing) -> Vec<usize> {
        let Round { now, is_preview, ref start, ref mut serving, ref mut stays, .. } = *round;
        let nodes = &start.fleet.nodes;
        // Spare nodes forward only until their connections are ended.
        let mut settled = start.clone();
        let is_leaving = |it: &usize| nodes[*it].is_spare && !nodes[*it].keeps_sessions;
        (0..nodes.len()).filter(is_leaving).for_each(|it| settled.unpin(it));
        let present = settled.total().peak(Slots::Coming);
        self.trend.note(now, present, start.fleet.counted_cores);
        let expected = self.trend.expected();
        (round.wanted, round.expected) =
            (self.grow(now, start, sizing, [present, expected], serving), expected);
        let total = settled.total().peak(Slots::All).zip(expected, f32::max);
        let at_worst = self.trend.at_worst();
        let work = |total| sizing.in_nodes(total, Resource::Processor);
        let foreseen = work(at_worst).min(FILL * serving.len() as f32);
        round.rise = (foreseen / work(present).max(f32::EPSILON)).clamp(1.0, RISE_MAX);
        round.has_reserve = sizing.shortfall(serving, total, 1.0).is_none();
        round.is_at_ease =
            self.trend.is_level() && sizing.shortfall(serving, total, FILL).is_none();
        let is_troubled = |it: &usize| {
            let is_past_a_ceiling = start.bins[*it].fullness.greatest().1 > 1.0;
            !is_preview && (nodes[*it].condition != Condition::Sound || is_past_a_ceiling)
        };
        // Those are neither counted on nor emptied. If there are many, the load is not what it seems.
        let (troubled, sound): (BTreeSet<_>, BTreeSet<_>) =
            serving.iter().copied().partition(is_troubled);
        troubled.iter().for_each(|&it| stays[it] = Some(Stay::Trouble(nodes[it].id)));
        let away = (0..nodes.len()).find(|&it| nodes[it].ceilings.is_none() && start.held(it) > 0);
        let are_many = troubled.len() * TROUBLED_DIVISOR > serving.len();
        let trouble = away.or(troubled.first().copied().filter(|_| are_many));
        if nodes.iter().any(|it| it.condition == Condition::Slow && !it.is_spare) {
            self.disturb(now);
        } else if trouble.is_some() {
            self.calm_at = self.calm_at.max(now + TROUBLE_PAUSE);
        }
        let surplus = surplus_of(start, sizing, total, &sound, stays);
        let less = Amounts(expected.0.map(|it| it * NEXT_STEP_LOAD));
        let later = surplus_of(start, sizing, less, serving, &mut stays.clone());
        let is_emptying = |it: usize| nodes[it].is_spare && start.held(it) > 0;
        if !later.is_empty() && serving.len() > NODES_WANTED_MIN
            || (0..nodes.len()).any(is_emptying)
        {
            self.unsettled_at = now;
        }
        let mut rest = sound.clone();
        let is_light = |node: &&usize| {
            rest.remove(node);
            sizing.shortfall(&rest, total, LIGHT_FILL).is_none()
        };
        round.light_step = surplus.iter().take(LIGHT_STEP_MAX).take_while(is_light).count();
        for &node in &surplus {
            stays[node] = Some(trouble.map_or(Stay::Later, |it| Stay::Trouble(nodes[it].id)));
        }
        // A rise that has only begun has no trend yet, and is no reason for more nodes. But it is one to wait.
        let (mut rest, watched) = (sound, self.trend.length().min(now - self.watched_since));
        let is_ripe = |node: &&usize| {
            let time = emptying_time(start, **node);
            let load = self.trend.peak(time).zip(at_worst, f32::max);
            rest.remove(node);
            time <= watched && sizing.shortfall(&rest, load, 1.0).is_none()
        };
        round.ripe = surplus.iter().take_while(is_ripe).count();
        let time = surplus.first().map(|&it| emptying_time(start, it)).unwrap_or_default();
        self.informed_at = now + time.saturating_sub(watched);
        let is_early = now < self.calm_at || round.ripe == 0;
        if trouble.is_some() || !is_preview && is_early { Vec::new() } else { surplus }
    }

    /// Goes on emptying the spare nodes, and when that is done begins with some of the `surplus`.
    fn shrink(&mut self, round: &mut Round, surplus: Vec<usize>) {
        let Round {
            now,
            is_preview,
            ref start,
            ref mut search,
            ref mut serving,
            ref mut stays,
            ..
        } = *round;
        let nodes = &start.fleet.nodes;
        let mut must_wait = self.emptied_at.is_some_and(|at| now - at < STEP_PAUSE);
        let is_begun = |it: &usize| {
            nodes[*it].ceilings.is_some() && !serving.contains(it) && start.held(*it) > 0
        };
        for node in Vec::from_iter((0..nodes.len()).filter(is_begun)) {
            let before = search.clone();
            stays[node] = search.empty(node);
            if let Some(Stay::NoRoom(_)) = stays[node] {
                (*search, _) = (before, serving.insert(node));
                self.regret(now);
            } else {
                must_wait |= search.board.held(node) < start.held(node);
            }
        }
        let step = serving.len().div_ceil(STEP_DIVISOR).max(round.light_step);
        let mut step = if must_wait { 0 } else { step };
        for (turn, node) in surplus.into_iter().enumerate() {
            if (step == 0 || turn == round.ripe) && !is_preview {
                break;
            }
            let mut trial = search.clone();
            stays[node] = trial.empty(node);
            if let Some(Stay::NoRoom(_)) = stays[node] {
                search.takers[node] = true;
            } else {
                (*search, _) = (trial, serving.remove(&node));
                step = step.saturating_sub(start.held(node).min(1));
                (round.wanted, self.emptied_at) = (serving.len(), Some(now));
            }
        }
    }

    /// Takes spare nodes into service as far as they are needed and run. Returns how many are wanted.
    fn grow(
        &mut self,
        now: Moment,
        board: &Board,
        sizing: &Sizing,
        [present, expected]: [Amounts; 2],
        serving: &mut BTreeSet<usize>,
    ) -> usize {
        let nodes = &board.fleet.nodes;
        let running = nodes.iter().filter(|it| it.ceilings.is_some()).count();
        let is_short = sizing.shortfall(serving, expected, 1.0).is_some();
        let (mut chosen, least) =
            (serving.clone(), if now < self.wanted.1 { self.wanted.0 } else { 0 });
        while chosen.len() < least
            || is_short
                && chosen.len() < GROWTH_MAX * running
                && (sizing.shortfall(&chosen, present, FILL))
                    .or(sizing.shortfall(&chosen, expected, 1.0))
                    .is_some()
        {
            let in_zone = |zone| {
                chosen.iter().filter(|&&it| nodes.get(it).is_some_and(|it| it.zone == zone)).count()
            };
            let others = (0..nodes.len()).filter(|it| !chosen.contains(it));
            let next = others
                .filter(|&it| nodes[it].ceilings.is_some() || nodes[it].is_off)
                .min_by_key(|&it| {
                    let has_work =
                        nodes[it].keeps_sessions || !board.bins[it].partitions.is_empty();
                    (nodes[it].is_off, !has_work, in_zone(nodes[it].zone.clone()))
                });
            chosen.insert(next.unwrap_or(nodes.len() + chosen.len()));
        }
        if is_short && chosen.len() >= least {
            self.wanted = (chosen.len(), now + CALM);
        }
        // Nodes that are only still wanted do not put the calm off, or it would come twice in a row.
        if chosen.len() > serving.len() && (is_short || self.emptied_at.is_some()) {
            self.regret(now);
        }
        serving.extend(
            chosen.iter().filter(|&&it| nodes.get(it).is_some_and(|it| it.ceilings.is_some())),
        );
        chosen.len()
    }

    fn regret(&mut self, now: Moment) {
        if self.emptied_at.take().is_some_and(|at| now - at < REGRET_WITHIN) {
            let earlier = if now - self.regrets.1 < 2 * CALM_MAX { self.regrets.0 } else { 0 };
            self.regrets = (earlier + 1, now);
        }
        self.disturb(now);
    }
}

/// The nodes that the others could do without, those with the least to move first. It notes why the rest stay.
fn surplus_of(
    board: &Board,
    sizing: &Sizing,
    total: Amounts,
    serving: &BTreeSet<usize>,
    stays: &mut [Option<Stay>],
) -> Vec<usize> {
    let Fleet { nodes, partitions, .. } = board.fleet;
    let mut pins = vec![0; nodes.len()];
    (0..partitions.len()).filter_map(|it| board.pin(it)).for_each(|node| pins[node] += 1);
    let on = |node: usize| board.bins[node].partitions.iter().map(|&it| (it, &partitions[it]));
    let cost = |node: usize| {
        let bytes = bytes_to_move(board, node) + pins[node] * PIN_BYTES;
        // Roughly, so that the same nodes stay from day to day, and with them the connections.
        (nodes[node].leads_directory, bytes.checked_ilog2().map(|it| it / 2), Reverse(node))
    };
    let mut candidates = Vec::from_iter(serving.iter().map(|&it| (cost(it), it)));
    let (mut rest, mut surplus) = (serving.clone(), Vec::new());
    let in_zone = |rest: &BTreeSet<usize>, node: usize| {
        rest.iter().filter(|&&it| nodes[it].zone == nodes[node].zone).count()
    };
    while let Some(at) = (0..candidates.len())
        .min_by_key(|&it| (Reverse(in_zone(&rest, candidates[it].1)), candidates[it].0))
    {
        let (_, node) = candidates.swap_remove(at);
        rest.remove(&node);
        let held = on(node).find(|it| matches!(it.1.mobility, Mobility::Held | Mobility::Yielding));
        let has_work =
            pins[node] > 0 || sizing.in_nodes(total, Resource::Processor) >= SHARED_WORK_MIN;
        stays[node] = (sizing.shortfall(&rest, total, FILL))
            .or(held.map(|it| Stay::Immovable(it.0)))
            .or(nodes[node].keeps_sessions.then_some(Stay::Sessions))
            .or((has_work && rest.len() < NODES_WANTED_MIN).then_some(Stay::Spare));
        match stays[node] {
            Some(_) => _ = rest.insert(node),
            None => surplus.push(node),
        }
    }
    surplus
}

fn bytes_to_move(board: &Board, node: usize) -> u64 {
    let held = board.bins[node].partitions.iter();
    held.map(|&it| board.fleet.partitions[it].demand.stored_bytes + MOVE_BYTES).sum()
}

fn emptying_time(board: &Board, node: usize) -> Duration {
    let seconds = bytes_to_move(board, node) / COPY_BYTES_PER_SECOND as u64;
    Duration::from_secs(seconds).min(trend::MEMORY)
}

fn outlook(start: &Board, end: &Board, node: usize, stays: Option<Stay>) -> Outlook {
    let (before, after) = (&start.bins[node], &end.bins[node]);
    Outlook {
        ceilings: before.ceilings,
        in_use: before.sums.peak(Slots::Now),
        lasting_use: before.sums.lasting(),
        fullness: before.fullness,
        planned_fullness: after.fullness,
        replicas: before.partitions.len(),
        planned_replicas: after.partitions.len(),
        shortage: Some(after.fullness.greatest()).filter(|it| it.1 > 1.0).map(|it| it.0),
        stays,
    }
}
