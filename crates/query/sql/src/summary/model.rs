//! Which rules keep a summary on a snapshot strictly serializable, over every interleaving with a writer of its source and two readers.
//!
//! A reader takes a view, or locks, and later reads the source, the target and a *later table*, which only a summary in a block writes.

use stateright::{Checker, Model, Property};

/// A set of actors.
type Set = u8;

const SUMMARY: usize = 0;
const WRITER: usize = 1;
const READERS: [usize; 2] = [2, 3];

#[derive(Clone, Copy)]
struct Rules {
    /// SUMMARY-3.
    posts_before_its_snapshot: bool,
    /// SUMMARY-4, for one that has a view.
    viewers_heed_the_notice: bool,
    /// SUMMARY-4. A notice that has gone may be that of a summary which has committed.
    tells_withdrawn_from_committed: bool,
    /// SUMMARY-1.
    writes_only_its_target: bool,
}

const ALL: Rules = Rules {
    posts_before_its_snapshot: true,
    viewers_heed_the_notice: true,
    tells_withdrawn_from_committed: true,
    writes_only_its_target: true,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Stored {
    has_notice: bool,
    has_write: bool,
    has_summary: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    stored: Stored,
    has_locked: bool,
    has_posted: bool,
    snapshot: Option<Stored>,
    views: [Option<Stored>; 2],
    /// The readers that have read the target, and those that have read the later table.
    read: [Set; 2],
    /// Whether the archive, which is in the order of commits, has the write before the summary.
    is_write_archived_first: bool,
    begun: Set,
    ended: Set,
    /// For each actor, those that must come before it if the summary commits.
    after: [Set; 4],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Lock,
    Post,
    Snapshot,
    Commit,
    Write,
    TakeView(usize),
    ReadSource(usize),
    ReadTarget(usize),
    ReadLaterTable(usize),
    End(usize),
}

fn has(set: Set, member: usize) -> bool {
    set >> member & 1 == 1
}

impl State {
    fn begin(&mut self, actor: usize) -> Option<()> {
        if !has(self.begun, actor) {
            self.begun |= 1 << actor;
            self.after[actor] |= self.ended;
        }
        (!has(self.ended, actor)).then_some(())
    }

    fn read(&mut self, reader: usize, writer: usize, sees: bool) {
        let (earlier, later) = if sees { (writer, reader) } else { (reader, writer) };
        self.after[later] |= 1 << earlier;
    }

    /// The readers without a view that are still open, and so hold their locks.
    fn lockers(&self) -> Set {
        let without_view = READERS.into_iter().filter(|it| self.views[it - READERS[0]].is_none());
        without_view.fold(0, |all, it| all | 1 << it) & !self.ended
    }

    fn is_serializable(&self) -> bool {
        let absent = Set::from(!self.stored.has_summary) << SUMMARY;
        let is_next = |placed: Set, it: usize| !has(placed, it) && self.after[it] & !placed == 0;
        let place = |placed, _| {
            (0..4).find(|&it| is_next(placed, it)).map_or(placed, |it| placed | 1 << it)
        };
        (0..4).fold(absent, place) == 0b1111
    }
}

impl Rules {
    fn summarize(&self, state: &mut State, step: Step) -> Option<()> {
        state.begin(SUMMARY)?;
        match step {
            Step::Lock => state.has_locked = state.read[0] & state.lockers() == 0,
            Step::Post => {
                (state.has_locked && !state.has_posted).then_some(())?;
                (state.has_posted, state.stored.has_notice) = (true, true);
            }
            Step::Snapshot => {
                let may = state.has_posted || state.has_locked && !self.posts_before_its_snapshot;
                (may && state.snapshot.is_none()).then_some(())?;
                state.snapshot = Some(state.stored);
                state.read(SUMMARY, WRITER, state.stored.has_write);
            }
            _ => {
                let is_free = state.read[1] & state.lockers() == 0;
                (state.snapshot.is_some() && state.stored.has_notice && is_free).then_some(())?;
                (state.stored.has_notice, state.stored.has_summary) = (false, true);
                state.is_write_archived_first = state.stored.has_write;
                state.ended |= 1 << SUMMARY;
            }
        }
        Some(())
    }

    fn read(&self, state: &mut State, step: Step, me: usize) -> Option<()> {
        let is_fresh = !has(state.begun, me);
        state.begin(me)?;
        let view = state.views[me - READERS[0]];
        let seen = view.unwrap_or(state.stored);
        match step {
            Step::TakeView(_) => state.views[me - READERS[0]] = Some(is_fresh.then_some(seen)?),
            // It may as well read the source last, so its lock there is left out.
            Step::ReadSource(_) => {
                state.read(me, WRITER, seen.has_write);
                state.ended |= Set::from(view.is_none()) << me;
            }
            Step::ReadTarget(_) => {
                (view.is_some() || !state.has_locked || seen.has_summary).then_some(())?;
                if seen.has_notice && self.viewers_heed_the_notice {
                    // It gets 40001 instead.
                    let is_late = state.stored.has_summary && self.tells_withdrawn_from_committed;
                    (!is_late).then_some(())?;
                    state.stored.has_notice = false;
                }
                state.read(me, SUMMARY, seen.has_summary);
                state.read[0] |= 1 << me;
            }
            Step::ReadLaterTable(_) => {
                (!self.writes_only_its_target).then_some(())?;
                state.read(me, SUMMARY, seen.has_summary);
                state.read[1] |= 1 << me;
            }
            _ => state.ended |= 1 << me,
        }
        Some(())
    }
}

impl Model for Rules {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Lock, Post, Snapshot, Commit, Write]);
        for it in READERS {
            steps.extend([TakeView, ReadSource, ReadTarget, ReadLaterTable, End].map(|to| to(it)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        use Step::*;
        let mut state = state.clone();
        match step {
            Lock if state.has_locked => return None,
            Lock | Post | Snapshot | Commit => self.summarize(&mut state, step)?,
            Write => {
                state.begin(WRITER)?;
                (state.stored.has_write, state.ended) = (true, state.ended | 1 << WRITER);
            }
            TakeView(me) | ReadSource(me) | ReadTarget(me) | ReadLaterTable(me) | End(me) => {
                self.read(&mut state, step, me)?
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Rules>> {
        vec![
            Property::always("strictly serializable", |_, state: &State| state.is_serializable()),
            // So each prefix of the archive is what a crash could have left, though the whole is not in the serial order.
            Property::always("archived after what it has read", |_, state: &State| {
                !(state.stored.has_summary && state.snapshot.is_some_and(|it| it.has_write))
                    || state.is_write_archived_first
            }),
            Property::sometimes("the writer overtakes it", |_, state: &State| {
                state.is_write_archived_first && state.snapshot.is_some_and(|it| !it.has_write)
            }),
        ]
    }
}

fn holds(rules: Rules) -> bool {
    let found = rules.checker().spawn_dfs().join().discoveries();
    found.len() == 1 && found.contains_key("the writer overtakes it")
}

#[test]
fn a_summary_on_a_snapshot_is_strictly_serializable() {
    assert!(holds(ALL));
}

/// A reader that begins after the writer has been answered would still see the old target.
#[test]
fn a_lock_on_the_target_is_not_enough() {
    assert!(!holds(Rules { viewers_heed_the_notice: false, ..ALL }));
    assert!(!holds(Rules { posts_before_its_snapshot: false, ..ALL }));
}

#[test]
fn a_view_from_during_a_summary_cannot_read_the_target_after_its_commit() {
    assert!(!holds(Rules { tells_withdrawn_from_committed: false, ..ALL }));
}

/// That table may have been read since the snapshot, by one who could not know.
#[test]
fn a_summary_cannot_go_on_to_write_another_table() {
    assert!(!holds(Rules { writes_only_its_target: false, ..ALL }));
}
