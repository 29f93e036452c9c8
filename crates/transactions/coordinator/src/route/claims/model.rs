//! CLAIM-1 to CLAIM-5, over every interleaving of three workers and two jobs, each in a partition of its own.
//!
//! The first partition has the arbiter, which a worker may or may not ask. A worker may fail at any step, and its client hears
//! of its end before its partitions do.

use stateright::{Checker, Model, Property};

/// A set of rows, of their partitions, or of workers.
type Set = u8;

const ROWS: usize = 2;
const ALL_ROWS: Set = (1 << ROWS) - 1;
const WORKERS: usize = 3;
const ARBITER: usize = 0;

const SKIPS_ONLY_LOCKED: &str = "a skipped row was locked during the statement";
const LEAVES_NO_ROW: &str = "no job is left while a worker gets too few, unless one fails";
const FOLLOWS_NO_COMMIT: &str = "no worker locks what a commit has freed since its watch began";

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    All,
    /// Against CLAIM-2.
    TrustsOfferedHolders,
    /// Against CLAIM-3.
    TrustsAllLaterHolders,
    /// Against CLAIM-4.
    LocksWhatCommitsFreed,
    /// Against CLAIM-5.
    TrustsReservations,
}

struct Queue {
    rules: Rules,
    limits: [u32; WORKERS],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    workers: [Worker; WORKERS],
    rows: [Row; ROWS],
    given: Set,
    has_failed: bool,
    has_fallen_short: bool,
    has_skipped_unlocked: bool,
    has_followed_a_commit: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Row {
    is_done: bool,
    holder: Option<usize>,
    /// Its owner, and the workers that it counts for.
    reservation: Option<(usize, Set)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    phase: Phase,
    watched: Set,
    /// The rows that it was offered, and has yet to get or to skip.
    open: Set,
    /// For each of those, the holder that it has yet to ask after.
    holders: [Option<usize>; ROWS],
    has_met_an_ended_holder: bool,
    claiming: Set,
    /// The rows that it is about to lock for those who have reserved them.
    helping: [Option<usize>; ROWS],
    got: Set,
    skipped: Set,
    freed_by_commits: Set,
    /// By others, while its statement ran.
    were_locked: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Unbegun,
    Searching,
    Answered,
    Committed,
    RolledBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin,
    Offer(usize),
    AskAfter(usize),
    Choose { asks_arbiter: bool },
    Claim(usize),
    Help(usize),
    Answer,
    Commit,
    RollBack,
    Free(usize),
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..Set::BITS as usize).filter(move |it| set >> it & 1 == 1)
}

impl Worker {
    fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Searching | Phase::Answered)
    }

    fn is_between_rounds(&self) -> bool {
        self.watched == ALL_ROWS
            && [self.holders, self.helping] == [[None; ROWS]; 2]
            && self.claiming == 0
    }

    fn skip(&mut self, row: usize) {
        (self.open, self.skipped) = (self.open & !(1 << row), self.skipped | 1 << row);
    }
}

impl State {
    fn enter(&mut self, me: usize, phase: Phase) {
        self.workers[me] = Worker { phase, ..Worker::default() };
    }

    fn searchers(&mut self, but: usize) -> impl Iterator<Item = &mut Worker> {
        let others = self.workers.iter_mut().enumerate().filter(move |it| it.0 != but);
        others.map(|it| it.1).filter(|it| it.phase == Phase::Searching)
    }

    fn note_locks(&mut self) {
        for (row, Row { holder, .. }) in self.rows.into_iter().enumerate() {
            if let Some(holder) = holder.filter(|&it| self.workers[it].is_open()) {
                self.searchers(holder).for_each(|it| it.were_locked |= 1 << row);
            }
        }
    }
}

impl Queue {
    fn choose(&self, state: &mut State, me: usize, asks_arbiter: bool) {
        let watchers = (0..WORKERS).filter(|&it| state.workers[it].watched >> ARBITER & 1 == 1);
        let audience = watchers.fold(0, |all, it| all | 1 << it);
        for row in members(state.workers[me].open) {
            let worker = &mut state.workers[me];
            if (worker.got | worker.claiming).count_ones() >= self.limits[me] {
                break;
            }
            let counts = |&(owner, audience): &(usize, Set)| owner != me && audience >> me & 1 == 1;
            if let Some((owner, _)) =
                state.rows[row].reservation.filter(|it| asks_arbiter && counts(it))
            {
                match self.rules {
                    Rules::TrustsReservations => worker.skip(row),
                    _ => worker.helping[row] = Some(owner),
                }
                continue;
            }
            worker.claiming |= 1 << row;
            if asks_arbiter {
                state.rows[row].reservation = Some((me, audience));
            }
        }
    }

    fn help(&self, state: &mut State, me: usize, row: usize) -> Option<()> {
        let owner = state.workers[me].helping[row].take()?;
        let is_freed = state.workers[me].freed_by_commits >> row & 1 == 1;
        if !is_freed && state.workers[owner].claiming >> row & 1 == 1 {
            state.rows[row].holder.get_or_insert(owner);
        }
        let holder =
            state.rows[row].holder.filter(|&it| it != me).map(|it| state.workers[it].phase);
        let worker = &mut state.workers[me];
        let asks = worker.has_met_an_ended_holder && self.rules != Rules::TrustsAllLaterHolders;
        if is_freed || holder.is_some_and(|it| !(asks && it == Phase::RolledBack)) {
            worker.skip(row);
        }
        Some(())
    }

    fn claim(&self, state: &mut State, me: usize, row: usize) {
        let Row { is_done, holder, .. } = state.rows[row];
        let holder = holder.filter(|&it| it != me).map(|it| state.workers[it].phase);
        let worker = &mut state.workers[me];
        let is_freed = worker.freed_by_commits >> row & 1 == 1;
        let asks = worker.has_met_an_ended_holder && self.rules != Rules::TrustsAllLaterHolders;
        worker.claiming &= !(1 << row);
        // A holder that is found to have ended loses its lock at once.
        if is_freed && self.rules != Rules::LocksWhatCommitsFreed
            || holder.is_some_and(|it| !(asks && it == Phase::RolledBack))
        {
            return worker.skip(row);
        }
        worker.open &= !(1 << row);
        worker.got |= Set::from(!is_done) << row;
        state.has_followed_a_commit |= is_freed;
        state.rows[row].holder = Some(me);
    }

    fn search(&self, state: &mut State, me: usize, step: Step) -> Option<()> {
        let worker = state.workers[me];
        let is_short = worker.got.count_ones() < self.limits[me];
        match step {
            Step::Offer(row) => {
                let Row { is_done, holder, .. } = state.rows[row];
                // COMMIT-4.
                let is_due = holder.is_some_and(|it| state.workers[it].phase == Phase::Committed);
                (worker.watched >> row & 1 == 0 && !is_due).then_some(())?;
                let worker = &mut state.workers[me];
                worker.watched |= 1 << row;
                worker.open |= Set::from(!is_done) << row;
                worker.holders[row] = holder.filter(|_| !is_done);
            }
            Step::AskAfter(row) => {
                let holder = worker.holders[row].filter(|_| worker.watched == ALL_ROWS)?;
                let is_open =
                    state.workers[holder].is_open() || self.rules == Rules::TrustsOfferedHolders;
                let worker = &mut state.workers[me];
                worker.holders[row] = None;
                worker.has_met_an_ended_holder |= !is_open;
                is_open.then(|| worker.skip(row));
            }
            Step::Choose { asks_arbiter } => {
                (worker.is_between_rounds() && is_short && worker.open != 0).then_some(())?;
                self.choose(state, me, asks_arbiter);
            }
            Step::Claim(row) => {
                (worker.claiming >> row & 1 == 1).then(|| self.claim(state, me, row))?;
            }
            Step::Help(row) => self.help(state, me, row)?,
            Step::Answer => {
                (worker.is_between_rounds() && (!is_short || worker.open == 0)).then_some(())?;
                state.has_skipped_unlocked |= worker.skipped & !worker.were_locked != 0;
                state.has_fallen_short |= is_short;
                state.given |= worker.got;
                state.enter(me, Phase::Answered);
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Queue {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        let at_rows = |row| {
            [Step::Offer, Step::AskAfter, Step::Claim, Step::Help, Step::Free].map(|it| it(row))
        };
        let choices = [false, true].map(|asks_arbiter| Step::Choose { asks_arbiter });
        let steps = [Step::Begin, Step::Answer, Step::Commit, Step::RollBack].into_iter();
        let steps = steps.chain(choices).chain((0..ROWS).flat_map(at_rows));
        actions.extend(steps.flat_map(|step| (0..WORKERS).map(move |me| (me, step))));
    }

    fn next_state(&self, state: &State, (me, step): (usize, Step)) -> Option<State> {
        let mut state = state.clone();
        match (step, state.workers[me].phase) {
            (Step::Begin, Phase::Unbegun)
                if state.workers[..me].iter().all(|it| it.phase != Phase::Unbegun) =>
            {
                state.enter(me, Phase::Searching);
            }
            (Step::Commit, Phase::Answered) => state.enter(me, Phase::Committed),
            (Step::RollBack, Phase::Searching | Phase::Answered) => {
                state.has_failed = true;
                state.enter(me, Phase::RolledBack);
            }
            (Step::Free(row), phase @ (Phase::Committed | Phase::RolledBack)) => {
                state.rows[row].holder.take_if(|it| *it == me)?;
                if phase == Phase::Committed {
                    state.rows[row].is_done = true;
                    state.searchers(me).for_each(|it| it.freed_by_commits |= it.watched & 1 << row);
                }
            }
            (_, Phase::Searching) => self.search(&mut state, me, step)?,
            _ => return None,
        }
        state.note_locks();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Queue>> {
        vec![
            Property::always(SKIPS_ONLY_LOCKED, |_, it: &State| !it.has_skipped_unlocked),
            Property::always(FOLLOWS_NO_COMMIT, |_, it: &State| !it.has_followed_a_commit),
            Property::always(LEAVES_NO_ROW, |_, state: &State| {
                let is_over = state.workers.iter().all(|it| it.phase != Phase::Searching);
                !is_over || state.has_failed || !state.has_fallen_short || state.given == ALL_ROWS
            }),
        ]
    }
}

fn broken(rules: Rules, limits: [u32; WORKERS]) -> Vec<&'static str> {
    let checked = Queue { rules, limits }.checker().spawn_dfs().join();
    checked.discoveries().into_keys().collect()
}

#[test]
fn only_locked_rows_are_skipped_and_none_is_left() {
    for limits in [[1, 1, 1], [1, 2, 1], [2, 1, 2]] {
        assert_eq!(broken(Rules::All, limits), [""; 0]);
    }
}

#[test]
fn each_rule_is_needed() {
    for (rules, property) in [
        (Rules::TrustsOfferedHolders, SKIPS_ONLY_LOCKED),
        (Rules::TrustsAllLaterHolders, SKIPS_ONLY_LOCKED),
        (Rules::LocksWhatCommitsFreed, FOLLOWS_NO_COMMIT),
        (Rules::TrustsReservations, SKIPS_ONLY_LOCKED),
    ] {
        assert!(broken(rules, [1, 1, 1]).contains(&property), "{property}");
    }
}
