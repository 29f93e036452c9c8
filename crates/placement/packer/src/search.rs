//! Which moves to make. Each must lower the score by more than its *fee*, unless a node is slow or being emptied.
//!
//! A fee is in proportion to the load that is disturbed, so it sets how far apart two nodes must be, and that is the
//! hysteresis. A handover's is the least: it pays from about 70% of a ceiling, and across five points at the ceiling.
//! A copy's is higher, and the more so the longer it takes. So leaders follow the load of the moment, and large replicas
//! move only for a peak. To leave connections behind costs most, and relieves least.
//!
//! For the processor, a move must also bridge a *gap*, since work is measured only to a few points and a move costs both ends
//! more than that. And a copy is work itself. So it waits until the gap has lasted for as long as its relief will take to pay that back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::board::{Board, Seats, pressure};
use crate::demand::Slots;
use crate::{Condition, FILL, Mobility, Move, Reason, Resource, Stay};

const HANDOVER_FEE: f32 = 0.25;
const COPY_FEE: f32 = 0.35;
/// For each time that a copy's seconds grow by a factor of e.
const COPY_TIME_FEE: f32 = 0.05;
pub const COPY_BYTES_PER_SECOND: f32 = 50e6;
/// What moving a replica costs besides its bytes.
pub const MOVE_BYTES: u64 = 1 << 20;
/// Each statement then takes another round trip.
const FORWARDING_FEE: f32 = 0.6;
/// In shares of a ceiling: for a node that gets the lead, and for one that gets a replica or is forwarded to.
const HANDOVER_GAP: f32 = 0.08;
const COPY_GAP: f32 = 0.2;
/// With the compactions that follow, a copy takes about a core for its seconds. It waits for the least as soon as it is thought of.
const PAYBACK_SECONDS: Range<f32> = 2.0..600.0;
/// For any move, so that a crowd of tiny tenants is stirred only in need.
const FIXED_FEE: f64 = 4e-4;
/// Each further set of nodes is one more way for three failures to lose data.
const COPYSET_FEE: f64 = 1e-4;
/// A larger partition gets one new replica at a time, since its leader waits for all of them.
const SMALL_BYTES_MAX: u64 = 4 << 20;
/// Of the nodes that could take a replica, so many are compared that make no new set, and so many that do.
const TAKERS_MAX: usize = 4;
/// The same for a new heir, since the emptiest nodes are everybody's.
const HEIRS_MAX: usize = 16;
const RELIEFS_MAX: usize = 256;
/// A leader goes back where it belongs if it leaves that node no fuller than this, or than the one it is on.
const RETURN_FULLNESS_MAX: f32 = 0.7;
/// One in so many goes back in one plan.
const RETURN_DIVISOR: usize = 4;
/// A newcomer is left empty while the mean node is less full than this, and is filled to within so much of the mean.
const FILLING_MEAN_MIN: f32 = 0.25;
const FILLING_SLACK: f32 = 0.03;
/// It is sent no replica that takes longer than this, unless others need the relief.
const FILLING_COPY_SECONDS_MAX: f32 = 10.0;
/// A partition that has less of a node than this is moved neither for a newcomer nor for an heir.
const NOTABLE_SHARE: f32 = 0.004;
/// A new heir would be at most this full, or so much less than the former, so that wavering loads do not pass an inheritance round.
const HEIR_FULLNESS_MAX: f32 = 0.99;
const HEIR_GAIN_MIN: f32 = 0.02;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Means {
    Handovers,
    Copies,
    Forwarding,
}

#[derive(Clone)]
pub struct Search<'a> {
    pub board: Board<'a>,
    /// The nodes that are given replicas and leaders.
    pub takers: Vec<bool>,
    /// For each partition that has been moved: its turn, where it was, and why.
    moved: BTreeMap<usize, (usize, Seats, Reason)>,
}

impl<'a> Search<'a> {
    pub fn new(board: Board<'a>, takers: Vec<bool>) -> Search<'a> {
        Search { board, takers, moved: BTreeMap::new() }
    }

    pub fn moves(&self) -> Vec<Move> {
        let mut moved = Vec::from_iter(&self.moved);
        moved.sort_by_key(|(_, it)| it.0);
        let moves = moved.into_iter().filter_map(|(&partition, &(_, from, reason))| {
            let to = self.board.seats[partition].filter(|&to| to != from)?;
            let voters = to.map(|node| self.board.fleet.nodes[node].id).to_vec();
            let copies = if reason == Reason::GiveUp { 0 } else { copies(from, to) };
            Some(Move { partition, voters, copies, reason })
        });
        moves.collect()
    }

    pub fn has_moved(&self) -> bool {
        !self.moved.is_empty()
    }

    /// Calls off the large copies that would no longer be begun, by a margin. Small ones are over before that could be done.
    pub fn give_up(&mut self, serving: &BTreeSet<usize>, rise: f32) {
        let fleet = self.board.fleet;
        for (partition, it) in fleet.partitions.iter().enumerate() {
            let (Some((voters, reason)), Some(to)) = (&it.leaving, self.board.seats[partition])
            else {
                continue;
            };
            let from = voters.iter().flat_map(|it| self.board.indexes.get(it)).copied();
            let Ok(from) = Seats::try_from(Vec::from_iter(from)) else { continue };
            if it.demand.stored_bytes <= SMALL_BYTES_MAX
                || !from.iter().all(|it| serving.contains(it))
                || fleet.nodes[from[0]].condition == Condition::Slow
                || self.board.effect(partition, from, Slots::All).overfills
            {
                continue;
            }
            self.board.reseat(partition, from);
            let has_reason = match *reason {
                Reason::Relieve { node, .. } => self.board.indexes.get(&node).is_some_and(|&it| {
                    let mut fullness = self.board.bins[it].fullness_lately();
                    fullness[Resource::Processor] *= rise;
                    pressure(fullness).1 > HANDOVER_FEE
                }),
                Reason::Secure => self.board.after_failure(from[0], from[1]).1 > FILL,
                Reason::Empty(_) => false,
                _ => true,
            };
            self.board.reseat(partition, to);
            if !has_reason || !to.iter().all(|it| serving.contains(it)) {
                self.make(partition, from, Reason::GiveUp);
            }
        }
    }

    /// Takes the leaders that are in use off slow nodes. Those hand idle ones over by themselves (R8).
    pub fn evacuate(&mut self) {
        let fleet = self.board.fleet;
        for node in
            (0..fleet.nodes.len()).filter(|&it| fleet.nodes[it].condition == Condition::Slow)
        {
            for (partition, seats) in self.heaviest_on(node, Resource::Processor) {
                let it = &fleet.partitions[partition];
                let may_go =
                    matches!(it.mobility, Mobility::Yielding | Mobility::Resting | Mobility::Free);
                if seats[0] == node && may_go && it.demand.is_in_use() {
                    let best = self.best(partition, self.handovers(seats), Slots::Coming, |_| 0.0);
                    best.inspect(|it| {
                        self.make(partition, it.0, Reason::Evacuate(fleet.nodes[node].id))
                    });
                }
            }
        }
    }

    /// The node under the most pressure gives next, its heaviest partitions first, by the cheapest means first.
    /// Returns the nodes that handovers leave a copy's gap above another. Each has been so for its `uneven_seconds`.
    /// Moves cost tenants least while there is room, so all but forwarding are made as if the load had grown by `rise` already.
    pub fn relieve(&mut self, rise: f32, uneven_seconds: impl Fn(usize) -> f32) -> Vec<usize> {
        let (nodes, most) = (0..self.takers.len(), self.moved.len() + RELIEFS_MAX);
        let before = Vec::from_iter(self.board.bins.iter().map(|it| it.fullness));
        let mut uneven = Vec::new();
        for means in [Means::Handovers, Means::Copies, Means::Forwarding] {
            self.board.suppose_busier(if means == Means::Forwarding { 1.0 } else { rise });
            let pressed = nodes.clone().filter(|&it| self.pressure(it).1 > HANDOVER_FEE);
            if means == Means::Copies {
                let takers = || nodes.clone().filter(|&it| self.takers[it]);
                let is_uneven = |&it: &usize| takers().any(|taker| self.gap(it, taker) >= COPY_GAP);
                uneven.extend(pressed.clone().filter(is_uneven));
            }
            let queue = |it| (it, self.heaviest_on(it, self.pressure(it).0).into_iter());
            let mut queues = Vec::from_iter(pressed.map(queue));
            while self.moved.len() < most {
                queues.retain(|(node, queue)| queue.len() > 0 && self.may_give(*node));
                let order = |it: &usize| self.pressure(*it).1;
                let next = queues.iter_mut().max_by(|a, b| order(&a.0).total_cmp(&order(&b.0)));
                let Some((node, Some((partition, _)))) = next.map(|it| (it.0, it.1.next())) else {
                    break;
                };
                let (id, resource) = (self.board.fleet.nodes[node].id, self.pressure(node).0);
                if let Some(to) = self.relief(partition, node, means, uneven_seconds(node)) {
                    let share = before[node].of(resource);
                    self.make(partition, to, Reason::Relieve { node: id, resource, share });
                }
            }
        }
        uneven
    }

    fn gap(&self, giver: usize, taker: usize) -> f32 {
        let [giver, taker] = [giver, taker].map(|it| self.board.bins[it].fullness);
        giver.of(Resource::Processor) - taker.of(Resource::Processor)
    }

    /// Whether a move that is to spare `giver` its processors bridges a gap, and has waited for any copy to be worth it.
    fn is_due(&self, partition: usize, giver: usize, to: Seats, uneven_seconds: f32) -> bool {
        let from = self.board.seats[partition].expect("it is seated");
        let demand = &self.board.fleet.partitions[partition].demand;
        let is_forwarded = self.board.anchor(partition) == Some(giver);
        let bridges = |taker| {
            let is_dear = is_forwarded || !from.contains(&taker);
            self.gap(giver, taker) >= if is_dear { COPY_GAP } else { HANDOVER_GAP }
        };
        let cores = demand.peak(!from.contains(&to[0])).of(Resource::Processor);
        let payback = (demand.stored_bytes + MOVE_BYTES) as f32 / COPY_BYTES_PER_SECOND / cores;
        let has_waited = uneven_seconds + PAYBACK_SECONDS.start >= payback.min(PAYBACK_SECONDS.end);
        gainers(from, to).all(bridges) && (copies(from, to) == 0 || has_waited)
    }

    /// Whether any node has so much less pressure that the least fee could be paid.
    fn may_give(&self, node: usize) -> bool {
        let (resource, own) = self.pressure(node);
        let mut takers = (0..self.takers.len()).filter(|&it| self.takers[it]);
        takers.any(|taker| {
            let mut only = crate::Amounts::default();
            only[resource] = self.board.bins[taker].fullness.of(resource);
            only[resource] < 1.0 && own - pressure(only).1 > HANDOVER_FEE
        })
    }

    fn relief(
        &self,
        partition: usize,
        giver: usize,
        means: Means,
        uneven_seconds: f32,
    ) -> Option<Seats> {
        let (it, seats) = (&self.board.fleet.partitions[partition], self.board.seats[partition]?);
        let (resource, _) = self.pressure(giver);
        let is_urgent = self.board.bins[giver].fullness.of(resource) > 1.0;
        let is_whole = self.is_whole(seats);
        let may_move = match it.mobility {
            _ if self.moved.contains_key(&partition) => it.demand.stored_bytes <= SMALL_BYTES_MAX,
            Mobility::Free => is_whole || is_urgent,
            Mobility::Resting => is_urgent,
            _ => false,
        };
        let is_pinned = self.board.anchor(partition) == Some(seats[0]);
        if !may_move || !seats.contains(&giver) || means == Means::Forwarding && !is_pinned {
            return None;
        }
        let mut options = if seats[0] == giver { self.handovers(seats) } else { Vec::new() };
        let mut away = seats.into_iter().filter(|&it| self.board.bins[it].ceilings.is_none());
        match (away.next(), away.next()) {
            _ if means < Means::Copies => {}
            (None, _) => options.extend(self.replacements(seats, giver, resource)),
            // While a voter is away no other is replaced. But a leader in need does not wait a minute for the repair.
            (Some(away), None) if seats[0] == giver => {
                let takers = self.takers_for(seats, away, resource, TAKERS_MAX).into_iter();
                options.extend(takers.filter(|&it| self.may_lead(it)).map(|taker| {
                    let nodes = seats.map(|it| if it == away { taker } else { it });
                    self.board.led_by(taker, nodes, |it| self.may_lead(it))
                }));
            }
            _ => {}
        }
        options.retain(|to| !is_pinned || (to[0] != seats[0]) == (means == Means::Forwarding));
        options.retain(|&to| !resource.is_leaders() || !self.burdens_the_full(seats, to));
        if resource == Resource::Processor {
            options.retain(|&to| self.is_due(partition, giver, to, uneven_seconds));
        }
        let seconds = it.demand.stored_bytes as f32 / COPY_BYTES_PER_SECOND;
        let fee = |to: Seats| {
            let fee = match copies(seats, to) {
                0 => HANDOVER_FEE,
                _ => COPY_FEE + COPY_TIME_FEE * seconds.ln_1p(),
            };
            fee + if means == Means::Forwarding { FORWARDING_FEE } else { 0.0 }
        };
        let (to, profit) = self.best(partition, options, Slots::Coming, fee)?;
        let is_crowd = is_urgent && matches!(resource, Resource::Storage | Resource::Replicas);
        (profit > FIXED_FEE || is_crowd && copies(seats, to) > 0).then_some(to)
    }

    /// Sends some leaders back to their connections, or to the nodes that are meant to lead them.
    pub fn return_some(&mut self) {
        let fleet = self.board.fleet;
        let astray = fleet.partitions.iter().enumerate().filter_map(|(partition, it)| {
            let meant = it.displaced_from.and_then(|node| self.board.indexes.get(&node)).copied();
            let (home, seats) =
                (self.board.anchor(partition).or(meant)?, self.board.seats[partition]?);
            let may_go = match it.mobility {
                Mobility::Yielding | Mobility::Resting => meant.is_some(),
                mobility => mobility == Mobility::Free,
            };
            // A handover would only delay a short visit.
            let matters = it.is_part || it.pinned_at.is_some() || it.demand.is_in_lasting_use();
            let may_go = may_go && matters && it.demand.is_in_use();
            let is_due = may_go && seats[0] != home && self.may_lead(home);
            (is_due && !self.moved.contains_key(&partition)).then_some((partition, seats, home))
        });
        let astray = Vec::from_iter(astray);
        let most = self.moved.len() + astray.len().div_ceil(RETURN_DIVISOR);
        for (partition, seats, home) in astray {
            let demand = &fleet.partitions[partition].demand;
            let is_small = demand.stored_bytes <= SMALL_BYTES_MAX;
            let Some(to) = self.led_from(seats, home, is_small) else { continue };
            let processor =
                |board: &Board, node: usize| board.bins[node].fullness.of(Resource::Processor);
            if self.moved.len() == most
                || !self.is_whole(seats)
                || self.burdens_the_full(seats, to)
                || self.board.effect(partition, to, Slots::Coming).overfills
            {
                continue;
            }
            self.board.reseat(partition, to);
            let fits = processor(&self.board, home)
                <= RETURN_FULLNESS_MAX.max(processor(&self.board, seats[0]));
            self.board.reseat(partition, seats);
            if fits {
                self.make(partition, to, Reason::Return(fleet.nodes[home].id));
            }
        }
    }

    /// Brings `newcomers` up to the mean load, with leaders whose connections follow them. Relief would wait until
    /// others are nearly full, when moves hurt most, and in a rolling restart the next node stops before that.
    /// With each is whether it may be sent replicas.
    pub fn fill(&mut self, newcomers: &[(usize, bool)]) {
        let load = |board: &Board, node: usize| board.bins[node].fullness.of(Resource::Processor);
        let leaders = Vec::from_iter((0..self.takers.len()).filter(|&it| self.may_lead(it)));
        let mean =
            leaders.iter().map(|&it| load(&self.board, it)).sum::<f32>() / leaders.len() as f32;
        let newcomers = Vec::from_iter(newcomers.iter().copied().filter(|it| self.may_lead(it.0)));
        if newcomers.is_empty() || mean < FILLING_MEAN_MIN {
            return;
        }
        let led = leaders.iter().flat_map(|&it| self.notable_leaders(it, Resource::Processor));
        let mut led = Vec::from_iter(led.filter(|it| self.board.anchor(it.0) != Some(it.1[0])));
        led.sort_by(|one, other| other.2.total_cmp(&one.2));
        for may_copy in [false, true] {
            for &(partition, seats, share) in &led {
                let it = &self.board.fleet.partitions[partition];
                let is_quick = it.demand.stored_bytes as f32
                    <= FILLING_COPY_SECONDS_MAX * COPY_BYTES_PER_SECOND;
                if self.moved.contains_key(&partition)
                    || !matches!(it.mobility, Mobility::Resting | Mobility::Free)
                    || load(&self.board, seats[0]) - share < mean - FILLING_SLACK
                {
                    continue;
                }
                let options = newcomers.iter().filter_map(|&(node, takes_replicas)| {
                    let may_copy = may_copy && takes_replicas && is_quick && self.is_whole(seats);
                    let to = self.led_from(seats, node, may_copy)?;
                    let load = load(&self.board, node);
                    (load < mean - FILLING_SLACK && load + share <= mean + FILLING_SLACK)
                        .then_some(to)
                });
                if let Some((to, _)) =
                    self.best(partition, options.collect(), Slots::Coming, |_| 0.0)
                {
                    self.make(partition, to, Reason::Fill(self.board.fleet.nodes[to[0]].id));
                }
            }
        }
    }

    /// Gives leaders other heirs wherever one failure would take a node past a ceiling. To put the other follower
    /// first costs nothing. If that will not do, a follower is replaced, if it `may_copy`.
    pub fn secure(&mut self, may_copy: bool) {
        let nodes = 0..self.takers.len();
        let pairs = nodes.flat_map(|heir| self.board.testators(heir).map(move |it| (it, heir)));
        let pairs = Vec::from_iter(pairs.filter(|it| self.board.after_failure(it.0, it.1).1 > 1.0));
        for may_copy in [false].into_iter().chain(may_copy.then_some(true)) {
            for &(leader, heir) in &pairs {
                let (resource, _) = self.board.after_failure(leader, heir);
                for (partition, seats, _) in self.notable_leaders(leader, resource) {
                    if seats[1] != heir || self.board.after_failure(leader, heir).1 <= 1.0 {
                        continue;
                    }
                    if let Some(to) = self.with_other_heir(partition, seats, resource, may_copy) {
                        self.make(partition, to, Reason::Secure);
                    }
                }
            }
        }
    }

    fn with_other_heir(
        &mut self,
        partition: usize,
        seats @ [leader, heir, other]: Seats,
        resource: Resource,
        may_copy: bool,
    ) -> Option<Seats> {
        let mobility = self.board.fleet.partitions[partition].mobility;
        if !matches!(mobility, Mobility::Resting | Mobility::Free) || !self.is_whole(seats) {
            return None;
        }
        let mut options = vec![[leader, other, heir]];
        if may_copy && mobility == Mobility::Free && !self.moved.contains_key(&partition) {
            for (leaver, stayer) in [(heir, other), (other, heir)] {
                let takers = self.takers_for(seats, leaver, resource, HEIRS_MAX);
                options.extend(takers.into_iter().map(|taker| [leader, taker, stayer]));
            }
        }
        options.retain(|&to| {
            self.may_lead(to[1]) && !self.board.effect(partition, to, Slots::All).overfills
        });
        let better = self.board.after_failure(leader, heir).1 - HEIR_GAIN_MIN;
        let most = if may_copy { better.max(HEIR_FULLNESS_MAX) } else { HEIR_FULLNESS_MAX };
        let judged = options.into_iter().filter_map(|to| {
            let cost = (copies(seats, to), self.board.is_new_copyset(to));
            // A new replica weighs on its node whoever fails.
            let is_safe = |board: &Board, it| board.after_failure(it, to[1]).1 <= 1.0;
            let others = self.board.testators(to[1]).filter(|&it| it != leader);
            let safe = Vec::from_iter(others.filter(|&it| is_safe(&self.board, it)));
            self.board.reseat(partition, to);
            let fullness = self.board.after_failure(leader, to[1]).1;
            let fits = fullness <= most && safe.into_iter().all(|it| is_safe(&self.board, it));
            self.board.reseat(partition, seats);
            fits.then_some(((fullness > 1.0, cost, (fullness * 1e6) as u32), to))
        });
        judged.min().map(|it| it.1)
    }

    /// Moves all that can be moved off `node`, the busiest first, and to sound nodes if it can. It says why, if anything is left.
    pub fn empty(&mut self, node: usize) -> Option<Stay> {
        let fleet = self.board.fleet;
        self.board.unpin(node);
        let ceilings = self.board.bins[node].ceilings?;
        let size = |it: usize| {
            fleet.partitions[it].demand.peak(true).zip(ceilings, |a, b| a / b).greatest()
        };
        let mut partitions =
            Vec::from_iter(self.board.bins[node].partitions.iter().map(|&it| (it, size(it))));
        partitions.sort_by(|one, other| other.1.1.total_cmp(&one.1.1));
        // It may well have room again in a moment.
        let suspect = (0..self.takers.len()).find(|&it| self.takers[it] && !self.may_lead(it));
        let (suspect, mut stays) = (suspect.map(|it| fleet.nodes[it].id), None);
        for (partition, (resource, _)) in partitions {
            let may_go =
                matches!(fleet.partitions[partition].mobility, Mobility::Resting | Mobility::Free);
            let Some(seats) = self.board.seats[partition].filter(|&it| may_go && self.is_whole(it))
            else {
                stays = stays.or(Some(Stay::Immovable(partition)));
                continue;
            };
            let is_sound = |node: usize| fleet.nodes[node].condition == Condition::Sound;
            let (sound, others) = (self.replacements(seats, node, resource).into_iter())
                .partition(|to| gainers(seats, *to).all(is_sound));
            let best = |options| self.best(partition, options, Slots::All, |_| 0.0);
            match best(sound).or_else(|| best(others)) {
                Some((to, _)) => self.make(partition, to, Reason::Empty(fleet.nodes[node].id)),
                None => stays = Some(suspect.map_or(Stay::NoRoom(partition), Stay::Trouble)),
            }
        }
        stays
    }

    fn handovers(&self, seats: Seats) -> Vec<Seats> {
        let heirs = seats[1..].iter().filter(|&&node| self.may_lead(node));
        heirs.map(|&heir| self.board.led_by(heir, seats, |it| self.may_lead(it))).collect()
    }

    /// `seats` with `leader` first. If it is not among them it takes the place of one, if that `may_copy`.
    fn led_from(&self, seats: Seats, leader: usize, may_copy: bool) -> Option<Seats> {
        let with_leader = |leaver| seats.map(|it| if it == leaver { leader } else { it });
        let leaver =
            seats.into_iter().find(|&it| may_copy && self.board.may_replace(seats, it, leader));
        let nodes = leaver.map(with_leader).or(seats.contains(&leader).then_some(seats))?;
        Some(self.board.led_by(leader, nodes, |it| self.may_lead(it)))
    }

    /// The nodes that could replace `leaver`, and have the most room in `resource`.
    fn takers_for(
        &self,
        seats: Seats,
        leaver: usize,
        resource: Resource,
        most: usize,
    ) -> Vec<usize> {
        let with = |taker| seats.map(|node| if node == leaver { taker } else { node });
        let takers = (0..self.takers.len())
            .filter(|&it| self.takers[it] && self.board.may_replace(seats, leaver, it));
        let fullness = |it: usize| self.board.bins[it].fullness;
        let rank = |it| {
            (
                self.board.is_new_copyset(with(it)),
                fullness(it).of(resource) + fullness(it).greatest().1,
                it,
            )
        };
        let mut takers = Vec::from_iter(takers.map(rank));
        takers.sort_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
        let takers = takers.chunk_by(|one, other| one.0 == other.0);
        takers.flat_map(|it| it.iter().take(most)).map(|it| it.2).collect()
    }

    /// Ways to do without `leaver`.
    fn replacements(&self, seats: Seats, leaver: usize, resource: Resource) -> Vec<Seats> {
        let with = |taker| seats.map(|node| if node == leaver { taker } else { node });
        let options =
            self.takers_for(seats, leaver, resource, TAKERS_MAX).into_iter().flat_map(|taker| {
                let may_lead = move |&it: &usize| {
                    if seats[0] == leaver { self.may_lead(it) } else { it == seats[0] }
                };
                let leaders = with(taker).into_iter().filter(may_lead);
                leaders.map(move |leader| {
                    self.board.led_by(leader, with(taker), |it| self.may_lead(it))
                })
            });
        options.collect()
    }

    /// The option that overfills no node and gains most beyond its fees, and by how much.
    fn best(
        &self,
        partition: usize,
        options: Vec<Seats>,
        slots: Slots,
        fee: impl Fn(Seats) -> f32,
    ) -> Option<(Seats, f64)> {
        let profits = options.into_iter().filter_map(|to| {
            let effect = self.board.effect(partition, to, slots);
            let fixed = if self.board.is_new_copyset(to) { COPYSET_FEE } else { 0.0 };
            (!effect.overfills)
                .then(|| (to, effect.gain - f64::from(fee(to) * effect.shifted) - fixed))
        });
        profits.max_by(|one, other| one.1.total_cmp(&other.1))
    }

    fn make(&mut self, partition: usize, to: Seats, reason: Reason) {
        let (turn, from) = (self.moved.len(), self.board.seats[partition].expect("it is seated"));
        self.moved.entry(partition).or_insert((turn, from, reason));
        self.board.reseat(partition, to);
    }

    fn may_lead(&self, node: usize) -> bool {
        let condition = self.board.fleet.nodes[node].condition;
        self.takers[node]
            && matches!(condition, Condition::Sound | Condition::Tense | Condition::Full)
    }

    /// Whether `to` would give a full node more to do. A move costs both ends more than the load itself for some
    /// seconds, so among nodes that are all full it only passes the trouble round.
    fn burdens_the_full(&self, from: Seats, to: Seats) -> bool {
        gainers(from, to).any(|it| self.board.fleet.nodes[it].condition == Condition::Full)
    }

    /// Whether all of them take part.
    fn is_whole(&self, seats: Seats) -> bool {
        seats.iter().all(|&node| self.board.bins[node].ceilings.is_some())
    }

    /// The partitions that `node` leads, with their shares of its ceiling for `resource`, the greatest first.
    fn notable_leaders(&self, node: usize, resource: Resource) -> Vec<(usize, Seats, f32)> {
        let Some(ceilings) = self.board.bins[node].ceilings else { return Vec::new() };
        let led = self.heaviest_on(node, resource).into_iter().filter(|it| it.1[0] == node);
        let shares = led.map(|(partition, seats)| {
            let demand = &self.board.fleet.partitions[partition].demand;
            let [leading, following] = [true, false].map(|it| demand.peak(it).of(resource));
            (partition, seats, (leading - following) / ceilings.of(resource))
        });
        shares.filter(|it| it.2 >= NOTABLE_SHARE).collect()
    }

    fn pressure(&self, node: usize) -> (Resource, f32) {
        pressure(self.board.bins[node].fullness)
    }

    /// The partitions that take any of `resource` there.
    fn heaviest_on(&self, node: usize, resource: Resource) -> Vec<(usize, Seats)> {
        let weighed = self.board.bins[node].partitions.iter().filter_map(|&partition| {
            let seats = self.board.seats[partition]?;
            let demand = &self.board.fleet.partitions[partition].demand;
            let weight = demand.peak(seats[0] == node).of(resource);
            (weight > 0.0).then_some((weight, (partition, seats)))
        });
        let mut weighed = Vec::from_iter(weighed);
        weighed.sort_by(|one, other| other.0.total_cmp(&one.0));
        weighed.into_iter().map(|it| it.1).collect()
    }
}

/// The nodes that get a replica or the lead.
fn gainers(from: Seats, to: Seats) -> impl Iterator<Item = usize> {
    to.into_iter().filter(move |it| !from.contains(it) || *it == to[0] && *it != from[0])
}

fn copies(from: Seats, to: Seats) -> usize {
    to.iter().filter(|node| !from.contains(node)).count()
}
