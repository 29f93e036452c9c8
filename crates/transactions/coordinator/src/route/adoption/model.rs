//! Every interleaving of one adoption with a change of the header's table, a rival for its key, a change of layout,
//! a planned move, and any faults: failovers, a wound, a cancel, and messages that are lost or late.
//!
//! The first transaction is at partition 0, and has been answered. It has read its table's entry, inserted a header, and
//! undone another row. The next step is a pipeline: a line, an update of an account at partition 1, and the commit.
//! The rival has that account, and then wants the header's key. What it stores, it stores at a third partition.

use stateright::{Checker, Model, Property};

/// A set of partitions, of rows or of transactions.
type Set = u8;

const BOTH: Set = 0b11;
const HEADER: Set = 0b01;
const UNDONE: Set = 0b10;

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    RowsAreFromAList,
    WaitsWhileAdopting,
    AsksBeforeItLocks,
    OverlooksAWound,
    TrustsADeposedLeader,
    OverlooksALaterStep,
    WorksBeforeTheAnswer,
    MayBeBegunAgain,
}

struct Adoption(Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Gateway {
    #[default]
    Idle,
    AwaitsSecond,
    /// The step is on its way to the first, or running there.
    AwaitsFirst,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Ask {
    #[default]
    Unsent,
    Sent,
    /// The first one's leader has been confirmed since it arrived.
    Confirmed,
    Answered(bool),
    Heard,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Transaction {
    is_open: bool,
    has_entry: bool,
    has_key: bool,
    is_wounded: bool,
    /// Another leader has taken over, without its locks. Its own does not know.
    is_deposed: bool,
    /// How many of the step's two statements it has run.
    statements: u8,
}

/// One that locks at both partitions, in either order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Locker {
    held: Set,
    is_over: bool,
    has_committed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    gateway: Gateway,
    /// The first and the second.
    ours: [Transaction; 2],
    is_offer_in_flight: bool,
    ask: Ask,
    /// The gateway has resolved the second one's ticket.
    is_barred: bool,
    change: Locker,
    rival: Locker,
    fences: Locker,
    /// Those that have run any of the step.
    ran: Set,
    commits: u8,
    stored: Set,
    is_stale: bool,
    has_had_fault: bool,
    is_aborted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Offer,
    /// As after a savepoint.
    Stay,
    Begin,
    LockEntry,
    LockKey,
    Ask,
    Confirm,
    Answer,
    Hear,
    Work(usize),
    Change(usize),
    Rival(usize),
    Fence(usize),
    MoveSecondLeader,
    Depose(usize),
    Wound(usize),
    LoseSecondReply,
    /// Or the answer is lost.
    CancelAdoption,
}

impl Transaction {
    fn stands(self) -> bool {
        self.is_open && !self.is_wounded && !self.is_deposed
    }
}

impl Locker {
    /// Takes its lock `at` a partition, or ends once it has both. Says whether it has ended.
    fn advance(&mut self, at: usize, is_free: bool) -> Option<bool> {
        (!self.is_over && (self.held == BOTH || is_free)).then_some(())?;
        self.is_over = self.held == BOTH;
        self.held = if self.is_over { 0 } else { self.held | 1 << at };
        Some(self.is_over)
    }

    fn holds(self, at: usize) -> bool {
        self.held >> at & 1 == 1
    }
}

impl State {
    fn new() -> State {
        let first =
            Transaction { is_open: true, has_entry: true, has_key: true, ..Transaction::default() };
        State { ours: [first, Transaction::default()], ..State::default() }
    }

    /// The second ends, and the gateway goes back to the first.
    fn refuse(&mut self) {
        self.ours[1] = Transaction::default();
        if self.gateway == Gateway::AwaitsSecond {
            self.gateway = Gateway::AwaitsFirst;
        }
    }

    fn end(&mut self, me: usize, has_committed: bool) {
        self.ours[me] = Transaction::default();
        if self.gateway == [Gateway::AwaitsFirst, Gateway::AwaitsSecond][me] {
            (self.gateway, self.is_aborted) = (Gateway::Done, !has_committed);
            self.ours[0] = Transaction::default();
        }
    }

    fn awaits_account(&self, me: usize) -> bool {
        self.ours[me].stands() && self.ours[me].statements == 1 && !self.rival.is_over
    }
}

impl Adoption {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// The second goes on if nobody is in its way.
    fn unless(&self, is_held_up: bool, state: &mut State, go_on: fn(&mut State)) -> Option<()> {
        (!is_held_up || !self.has(Flaw::WaitsWhileAdopting)).then_some(())?;
        if is_held_up {
            state.refuse()
        } else {
            go_on(state)
        };
        Some(())
    }

    fn adopt(&self, state: &mut State, step: Step) -> Option<()> {
        let [first, second] = state.ours;
        match step {
            Step::Begin => {
                std::mem::take(&mut state.is_offer_in_flight).then_some(())?;
                let is_fenced = state.fences.holds(1) || state.fences.has_committed;
                self.unless(is_fenced, state, |it| it.ours[1].is_open = true)?;
            }
            Step::LockEntry => {
                (second.is_open && !second.has_entry).then_some(())?;
                self.unless(state.change.holds(1), state, |it| it.ours[1].has_entry = true)?;
            }
            Step::LockKey => {
                (second.has_entry && !second.has_key).then_some(())?;
                self.unless(state.rival.holds(1), state, |it| it.ours[1].has_key = true)?;
            }
            Step::Ask => {
                let is_due = second.has_key || second.is_open && self.has(Flaw::AsksBeforeItLocks);
                (is_due && state.ask == Ask::Unsent).then_some(())?;
                state.ask = Ask::Sent;
            }
            Step::Confirm => {
                (state.ask == Ask::Sent).then_some(())?;
                let leads = !first.is_deposed || self.has(Flaw::TrustsADeposedLeader);
                state.ask = if leads { Ask::Confirmed } else { Ask::Answered(false) };
            }
            Step::Answer => {
                (state.ask == Ask::Confirmed).then_some(())?;
                let yields = first.is_open
                    && (!first.is_wounded || self.has(Flaw::OverlooksAWound))
                    && (first.statements == 0 || self.has(Flaw::OverlooksALaterStep));
                state.ours[0] = if yields { Transaction::default() } else { first };
                state.ask = Ask::Answered(yields);
            }
            Step::Hear => match state.ask {
                Ask::Answered(true) if second.is_open => state.ask = Ask::Heard,
                Ask::Answered(false) if second.is_open => state.refuse(),
                _ => return None,
            },
            _ => unreachable!("it is part of the adoption"),
        }
        Some(())
    }

    fn work(&self, state: &mut State, me: usize) -> Option<()> {
        let it = state.ours[me];
        let is_adopted = state.ask == Ask::Heard || self.has(Flaw::WorksBeforeTheAnswer);
        [state.gateway == Gateway::AwaitsFirst, it.has_key && is_adopted][me].then_some(())?;
        if !it.is_open || it.is_wounded {
            state.end(me, false);
        } else if it.statements < 2 {
            (!state.awaits_account(me)).then_some(())?;
            state.ours[me].statements += 1;
            state.ran |= 1 << me;
        } else {
            let commits = it.stands() && !(me == 1 && state.is_barred);
            if commits {
                let is_listed = me == 1 && self.has(Flaw::RowsAreFromAList);
                state.stored |= if is_listed { HEADER | UNDONE } else { HEADER };
                state.commits += 1;
                state.is_stale |= state.change.has_committed || state.fences.has_committed;
            }
            state.end(me, commits);
        }
        Some(())
    }

    fn disturb(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Depose(at) => state.ours[at].is_deposed = state.ours[at].is_open,
            Step::Wound(at) => state.ours[at].is_wounded = state.ours[at].is_open,
            Step::LoseSecondReply => {
                (state.gateway == Gateway::AwaitsSecond).then_some(())?;
                (state.gateway, state.is_barred) = (Gateway::AwaitsFirst, true);
            }
            Step::CancelAdoption => {
                (state.ours[1].is_open && state.ask != Ask::Heard).then_some(())?;
                state.refuse();
            }
            _ => unreachable!("it is a fault"),
        }
        state.has_had_fault = true;
        Some(())
    }
}

impl Model for Adoption {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Offer, Stay, Begin, LockEntry, LockKey, Ask, Confirm, Answer, Hear]);
        steps.extend([MoveSecondLeader, LoseSecondReply, CancelAdoption]);
        for it in 0..2 {
            steps.extend([Work(it), Change(it), Rival(it), Fence(it), Depose(it), Wound(it)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, ours) = (state.clone(), state.ours);
        match step {
            Step::Offer | Step::Stay => {
                (state.gateway == Gateway::Idle).then_some(())?;
                next.is_offer_in_flight = step == Step::Offer;
                next.gateway =
                    if step == Step::Offer { Gateway::AwaitsSecond } else { Gateway::AwaitsFirst };
            }
            Step::Begin | Step::LockEntry | Step::LockKey => self.adopt(&mut next, step)?,
            Step::Ask | Step::Confirm | Step::Answer | Step::Hear => self.adopt(&mut next, step)?,
            Step::Work(me) => self.work(&mut next, me)?,
            Step::Change(at) => {
                let is_free = !(ours[at].stands() && ours[at].has_entry);
                next.change.has_committed = next.change.advance(at, is_free)?;
            }
            Step::Fence(at) => {
                let is_drained = !ours[0].stands() && !ours[1].stands();
                (state.fences.held != BOTH || is_drained).then_some(())?;
                next.fences.has_committed = next.fences.advance(at, true)?;
            }
            // The deadlock of one transaction with the rival is found, and ends the rival.
            Step::Rival(at) if state.awaits_account(at) && !state.rival.holds(at) => {
                next.rival = Locker { is_over: true, ..Locker::default() };
            }
            Step::Rival(at) => {
                let is_free = !(ours[at].stands() && ours[at].has_key);
                next.rival.has_committed = next.rival.advance(at, is_free)? && state.commits == 0;
            }
            // A transaction that has been answered is carried.
            Step::MoveSecondLeader => {
                let may_end = state.ask == Ask::Unsent || self.has(Flaw::MayBeBegunAgain);
                (ours[1].is_open && may_end).then_some(())?;
                next.refuse();
            }
            Step::Depose(_) | Step::Wound(_) | Step::LoseSecondReply | Step::CancelAdoption => {
                self.disturb(&mut next, step)?
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Adoption>> {
        fn is_stuck(model: &Adoption, state: &State) -> bool {
            let is_fault = |step: &Step| {
                use Step::*;
                matches!(
                    step,
                    Depose(_) | Wound(_) | LoseSecondReply | CancelAdoption | MoveSecondLeader
                )
            };
            state.gateway != Gateway::Done
                && model.next_steps(state).iter().all(|it| is_fault(&it.0))
        }
        vec![
            Property::always("rows", |_, it: &State| it.stored & UNDONE == 0),
            Property::always("catalog", |_, it: &State| !it.is_stale),
            Property::always("key", |_, it: &State| {
                it.commits + u8::from(it.rival.has_committed) <= 1
            }),
            Property::always("once", |_, it: &State| it.ran != BOTH),
            Property::always("told", |_, it: &State| !it.is_aborted || it.commits == 0),
            Property::always("no abort", |_, it: &State| it.has_had_fault || !it.is_aborted),
            Property::always("no hang", |model, it| !is_stuck(model, it)),
            Property::sometimes("adopted", |_, it: &State| it.commits == 1 && it.ran == 0b10),
        ]
    }
}

/// The properties that do not hold.
fn broken(flaw: Option<Flaw>) -> Vec<&'static str> {
    let mut found = Adoption(flaw).checker().spawn_bfs().join().discoveries();
    found.remove("adopted").expect("some adoption commits");
    let mut broken = Vec::from_iter(found.into_keys());
    broken.sort_unstable();
    broken
}

#[test]
fn model_of_an_adoption() {
    assert_eq!(broken(None), [""; 0]);
}

#[test]
fn model_of_an_adoption_needs_each_of_its_rules() {
    for (flaw, property) in [
        (Flaw::RowsAreFromAList, "rows"),
        (Flaw::WaitsWhileAdopting, "no hang"),
        (Flaw::AsksBeforeItLocks, "catalog"),
        (Flaw::OverlooksAWound, "key"),
        (Flaw::TrustsADeposedLeader, "catalog"),
        (Flaw::OverlooksALaterStep, "once"),
        (Flaw::WorksBeforeTheAnswer, "once"),
        (Flaw::MayBeBegunAgain, "no abort"),
    ] {
        let broken = broken(Some(flaw));
        assert!(broken.contains(&property), "{flaw:?} breaks only {broken:?}");
    }
}
