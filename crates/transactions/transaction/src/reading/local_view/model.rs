//! Which readers without locks are strictly serializable, over every interleaving of two writers, a snapshot and one such reader.
//!
//! Keys 0 and 1 are at partition 0, and 2 and 3 at partition 1. Each has one writer at most. A writer may free its locks for
//! reading as soon as it has its timestamp, which is also what a failover would do. Everybody begins as late and ends as early
//! as they can, since that is the hardest to explain.

use stateright::{Checker, Model, Property};

/// A set of keys, of partitions or of actors.
type Set = u8;

const KEYS_AT: [Set; 2] = [0b0011, 0b1100];
const SNAPSHOT: usize = 2;
const READER: usize = 3;
/// How far a writer's clock may be ahead.
const SKEW: u8 = 2;

#[derive(Clone, Copy, Debug)]
struct Writer {
    reads: Set,
    writes: Set,
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// It reads the view of partition 1, unless one who has prepared there writes it.
    MindsPrepared,
    /// The same for any who crosses partitions, and has a lock for writing there.
    MindsCrossing,
    /// And for any whose commit was in flight there when a capture began. These are LOCAL-2 and LOCAL-3.
    MindsCrossingAndCaptures,
    /// It reads partition 0 like that, and later partition 1 as of the first one's clock.
    GoesOnByTimestamp,
}

struct History {
    writers: [Writer; 2],
    has_snapshot: bool,
    rule: Rule,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    clocks: [u8; 2],
    commits: [Commit; 2],
    /// Of the snapshot, and of a reader that goes on by one.
    at: [u8; 2],
    /// The partitions that have begun, sealed and completed the capture.
    capture: [Set; 3],
    /// The writers that it waits for.
    awaited: Set,
    /// Those that were committing at a partition when its capture began.
    in_flight: [Set; 2],
    begun: Set,
    ended: Set,
    /// For each actor, those that must come before it.
    after: [Set; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Commit {
    /// Zero until it has passed the gate.
    timestamp: u8,
    has_freed_reads: bool,
    prepared: Set,
    applied: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Lock(usize),
    PassGate(usize, u8),
    FreeReads(usize),
    Prepare(usize, usize),
    Apply(usize, usize),
    BeginCapture(usize, u8),
    Seal(usize),
    Complete(usize),
    Read,
    ReadOn,
}

fn partitions(keys: Set) -> Set {
    Set::from(keys & KEYS_AT[0] != 0) | Set::from(keys & KEYS_AT[1] != 0) << 1
}

fn has(set: Set, member: usize) -> bool {
    set >> member & 1 == 1
}

impl Writer {
    fn crosses(self) -> bool {
        partitions(self.reads | self.writes) == 0b11
    }
}

impl State {
    fn begin(&mut self, actor: usize) {
        if !has(self.begun, actor) {
            self.begun |= 1 << actor;
            self.after[actor] |= self.ended;
        }
    }

    fn advance(&mut self, at: Set, to: u8) {
        (0..2).filter(|&it| has(at, it)).for_each(|it| self.clocks[it] = self.clocks[it].max(to));
    }

    fn is_serializable(&self) -> bool {
        let is_next = |placed: Set, it: usize| !has(placed, it) && self.after[it] & !placed == 0;
        let place = |placed, _| {
            (0..4).find(|&it| is_next(placed, it)).map_or(placed, |it| placed | 1 << it)
        };
        (0..4).fold(0, place) == 0b1111
    }
}

impl History {
    /// The keys that a writer has locked for writing.
    fn held(&self, state: &State, writer: usize) -> Set {
        let open = (0..2)
            .filter(|&it| has(state.begun, writer) && !has(state.commits[writer].applied, it));
        open.fold(0, |keys, it| keys | self.writers[writer].writes & KEYS_AT[it])
    }

    fn is_committing(&self, state: &State, writer: usize) -> bool {
        state.commits[writer].timestamp > 0 && self.held(state, writer) != 0
    }

    /// It sees what has been applied with a timestamp up to `limit`.
    fn read(&self, state: &mut State, actor: usize, keys: Set, limit: u8) {
        for (writer, partition) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let Commit { timestamp, applied, .. } = state.commits[writer];
            if writer != actor && self.writers[writer].writes & keys & KEYS_AT[partition] != 0 {
                match has(applied, partition) && timestamp <= limit {
                    true => state.after[actor] |= 1 << writer,
                    false => state.after[writer] |= 1 << actor,
                }
            }
        }
    }

    fn may_read_view(&self, state: &State, partition: usize) -> bool {
        (0..2).filter(|&it| self.held(state, it) & KEYS_AT[partition] != 0).all(|it| {
            match self.rule {
                Rule::MindsPrepared => !has(state.commits[it].prepared, partition),
                Rule::MindsCrossing => !self.writers[it].crosses(),
                _ => !self.writers[it].crosses() && !has(state.in_flight[partition], it),
            }
        })
    }

    fn write(&self, state: &mut State, step: Step, me: usize) -> Option<()> {
        let (writer @ Writer { reads, writes }, commit) = (self.writers[me], state.commits[me]);
        let (written, other) = (partitions(writes), 1 - me);
        // SNAPSHOT-2.
        let (unsealed, is_later) =
            (state.capture[0] & !state.capture[1], commit.timestamp > state.at[0]);
        let is_held = |at| is_later && has(unsealed, at);
        match step {
            Step::Lock(_) => {
                let is_reading = has(state.begun, other) && !state.commits[other].has_freed_reads;
                let is_free = self.held(state, other) & reads == 0
                    && !(is_reading && self.writers[other].reads & writes != 0);
                (is_free && !has(state.begun, me)).then_some(())?;
                state.begin(me);
                self.read(state, me, reads, u8::MAX);
            }
            Step::PassGate(_, skew) => {
                (has(state.begun, me) && commit.timestamp == 0).then_some(())?;
                let touched = (0..2).filter(|&it| has(partitions(reads | writes), it));
                state.commits[me].timestamp = touched.map(|it| state.clocks[it]).max()? + 1 + skew;
            }
            Step::FreeReads(_) => {
                let may = commit.timestamp > 0 && (writer.crosses() || commit.applied != 0);
                (may && !commit.has_freed_reads).then_some(())?;
                state.advance(partitions(reads), commit.timestamp);
                state.commits[me].has_freed_reads = true;
            }
            Step::Prepare(_, at) => {
                (writer.crosses() && commit.timestamp > 0 && !is_held(at) && has(written, at))
                    .then_some(())?;
                state.advance(1 << at, commit.timestamp);
                state.commits[me].prepared |= 1 << at;
                state.ended |= Set::from(state.commits[me].prepared == written) << me;
            }
            Step::Apply(_, at) => {
                let is_decided =
                    commit.timestamp > 0 && (!writer.crosses() || commit.prepared == written);
                (is_decided && !is_held(at) && has(written, at)).then_some(())?;
                state.advance(1 << at, commit.timestamp);
                state.commits[me].applied |= 1 << at;
                state.ended |= 1 << me;
            }
            _ => unreachable!("it is a writer's"),
        }
        Some(())
    }

    fn capture(&self, state: &mut State, step: Step) -> Option<()> {
        let committing =
            (0..2).fold(0, |all, it| all | Set::from(self.is_committing(state, it)) << it);
        let [begun, sealed, complete] = state.capture;
        match step {
            Step::BeginCapture(partition, at) => {
                let is_late = state
                    .commits
                    .iter()
                    .any(|it| has(it.prepared | it.applied, partition) && it.timestamp > at);
                (!is_late && !has(begun, partition) && (begun == 0 || state.at[0] == at))
                    .then_some(())?;
                state.begin(SNAPSHOT);
                state.advance(1 << partition, at);
                state.in_flight[partition] = committing;
                (state.at[0], state.capture[0]) = (at, begun | 1 << partition);
            }
            Step::Seal(partition) => {
                (begun == 0b11 && !has(sealed, partition)).then_some(())?;
                (state.awaited, state.capture[1]) =
                    (state.awaited | committing, sealed | 1 << partition);
            }
            Step::Complete(partition) => {
                (sealed == 0b11 && state.awaited & committing == 0 && !has(complete, partition))
                    .then_some(())?;
                self.read(state, SNAPSHOT, KEYS_AT[partition], state.at[0]);
                state.capture[2] |= 1 << partition;
                state.ended |= Set::from(state.capture[2] == 0b11) << SNAPSHOT;
            }
            _ => unreachable!("it is the snapshot's"),
        }
        Some(())
    }
}

impl Model for History {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Read, Step::ReadOn]);
        for it in 0..2 {
            steps.extend([Step::Lock(it), Step::FreeReads(it), Step::Seal(it), Step::Complete(it)]);
            steps.extend([0, SKEW].map(|skew| Step::PassGate(it, skew)));
            steps.extend((0..2).flat_map(|at| [Step::Prepare(it, at), Step::Apply(it, at)]));
            steps.extend(
                (1..=SKEW + 1).filter(|_| self.has_snapshot).map(|at| Step::BeginCapture(it, at)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut state, goes_on) = (state.clone(), self.rule == Rule::GoesOnByTimestamp);
        match step {
            Step::Lock(me)
            | Step::PassGate(me, _)
            | Step::FreeReads(me)
            | Step::Prepare(me, _)
            | Step::Apply(me, _) => self.write(&mut state, step, me)?,
            Step::BeginCapture(..) | Step::Seal(_) | Step::Complete(_) => {
                self.capture(&mut state, step)?
            }
            Step::Read => {
                let partition = usize::from(!goes_on);
                (!has(state.begun, READER) && self.may_read_view(&state, partition))
                    .then_some(())?;
                state.begin(READER);
                self.read(&mut state, READER, KEYS_AT[partition], u8::MAX);
                state.at[1] = if goes_on { state.clocks[0] } else { 0 };
                state.ended |= Set::from(!goes_on) << READER;
            }
            Step::ReadOn => {
                let is_quiet = (0..2).all(|it| !self.is_committing(&state, it));
                (has(state.begun & !state.ended, READER) && is_quiet).then_some(())?;
                let at = state.at[1];
                state.advance(0b10, at);
                self.read(&mut state, READER, KEYS_AT[1], at);
                state.ended |= 1 << READER;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<History>> {
        vec![Property::always("strictly serializable", |_, state: &State| state.is_serializable())]
    }
}

fn holds(writers: [(Set, Set); 2], has_snapshot: bool, rule: Rule) -> bool {
    let writers = writers.map(|(reads, writes)| Writer { reads, writes });
    let checked = History { writers, has_snapshot, rule }.checker().spawn_dfs().join();
    checked.discoveries().is_empty()
}

/// T reads at 0 and has yet to prepare at 1. U overwrites that row, and is answered. The reader must see T.
#[test]
fn a_view_is_not_enough_with_the_prepared_commits() {
    let writers = [(0b0001, 0b0100), (0, 0b0001)];
    assert!(!holds(writers, false, Rule::MindsPrepared));
    assert!(holds(writers, false, Rule::MindsCrossing));
}

/// A snapshot holds T, which is in flight at 1, and not U, which is answered at 0. The reader must see T.
#[test]
fn a_view_is_not_enough_while_a_snapshot_is_captured() {
    let writers = [(0, 0b0100), (0, 0b0001)];
    assert!(!holds(writers, true, Rule::MindsCrossing));
    assert!(holds(writers, true, Rule::MindsCrossingAndCaptures));
}

/// Two commits that share nothing have timestamps in any order, whichever was answered first.
#[test]
fn a_reader_cannot_go_on_to_another_partition_by_a_timestamp() {
    assert!(!holds([(0, 0b0001), (0, 0b0100)], false, Rule::GoesOnByTimestamp));
}

#[test]
fn a_local_view_is_strictly_serializable_beside_any_two_writers_and_a_snapshot() {
    let shapes = |keys: [Set; 2]| {
        let writes = [keys[0], keys[1], keys[0] | keys[1]];
        let others = [0, 0b0011 & !keys[0], 0b1100 & !keys[1], 0b1111 & !keys[0] & !keys[1]];
        writes.into_iter().flat_map(move |writes| others.map(|reads| (reads, writes)))
    };
    for (earlier, one) in shapes([0b0001, 0b0100]).enumerate() {
        for other in shapes([0b0010, 0b1000]).skip(earlier) {
            assert!(holds([one, other], true, Rule::MindsCrossingAndCaptures), "{one:?} {other:?}");
        }
    }
}
