//! Planted anomalies, each beside the nearest history that is sound.

use super::AnomalyKind::*;
use super::*;

const X: Key = 0;
const Y: Key = 1;
const Z: Key = 2;

/// A history that starts with rows X and Y, whose births are 100 and 101.
struct Story(History);

fn row(key: Key, items: &[Mark]) -> Row {
    Row { key, birth: 100 + Mark::from(key), lists: [Some(items.to_vec()), None] }
}

fn refused() -> Result<(), Failure> {
    Err(Failure::Refused("conflict".into()))
}

impl Story {
    fn new() -> Story {
        let mut story = Story(History::default());
        let setup = story.begin();
        story.insert(setup, row(X, &[])).insert(setup, row(Y, &[])).commit(setup, Ok(()));
        story
    }

    fn begin(&mut self) -> AttemptId {
        self.0.begin(0)
    }

    fn step(&mut self, id: AttemptId, step: Step, answer: Answer) -> &mut Story {
        self.0.send(id, step);
        self.0.receive(id, answer);
        self
    }

    fn get(&mut self, id: AttemptId, key: Key, items: &[Mark]) -> &mut Story {
        self.step(id, Step::Get { key, lists: [true, false] }, Answer::Rows(vec![row(key, items)]))
    }

    fn scan(&mut self, id: AttemptId, limit: Option<usize>, rows: &[Row]) -> &mut Story {
        let scan = Step::Scan { first: X, last: 3, backward: false, limit, lists: [true, false] };
        self.step(id, scan, Answer::Rows(rows.to_vec()))
    }

    fn miss(&mut self, id: AttemptId, key: Key) -> &mut Story {
        self.step(id, Step::Get { key, lists: [true, false] }, Answer::Rows(vec![]))
    }

    /// Appends the last of `items`.
    fn append(&mut self, id: AttemptId, key: Key, items: &[Mark]) -> &mut Story {
        let step = Step::Append { key, list: 0, mark: items[items.len() - 1] };
        self.step(id, step, Answer::Rows(vec![row(key, items)]))
    }

    fn insert(&mut self, id: AttemptId, row: Row) -> &mut Story {
        self.step(id, Step::Insert { key: row.key, birth: row.birth }, Answer::Rows(vec![row]))
    }

    fn delete(&mut self, id: AttemptId, row: Row) -> &mut Story {
        self.step(id, Step::Delete { key: row.key }, Answer::Rows(vec![row]))
    }

    fn commit(&mut self, id: AttemptId, outcome: Result<(), Failure>) -> &mut Story {
        self.step(id, Step::Witness { attempt: id, rows: 2, row_bytes: 0 }, Answer::Done);
        self.0.send_commit(id);
        self.0.end(id, outcome);
        self
    }

    fn status(&mut self, attempt: AttemptId, status: Status) -> &mut Story {
        let asker = self.begin();
        self.step(asker, Step::AskStatus { attempt, id: 0 }, Answer::Status(status))
    }

    /// Checks the history, in the end of which these transactions and rows are there.
    fn verdict(&mut self, applied: &[AttemptId], rows: &[Row]) -> Option<AnomalyKind> {
        let counts = [0].iter().chain(applied).map(|&id| (id, 2)).collect();
        let last = self.begin();
        self.scan(last, None, rows).step(last, Step::CountWitnesses, Answer::Witnesses(counts));
        self.0.check().err().map(|anomaly| anomaly.kind)
    }
}

#[test]
fn write_skew() {
    for (second_saw, verdict) in [(&[][..], Some(Cycle)), (&[1], None)] {
        let mut story = Story::new();
        let (a, b) = (story.begin(), story.begin());
        story.get(a, Y, &[]).append(a, X, &[1]).commit(a, Ok(()));
        story.get(b, X, second_saw).append(b, Y, &[2]).commit(b, Ok(()));
        assert_eq!(story.verdict(&[a, b], &[row(X, &[1]), row(Y, &[2])]), verdict);
    }
}

#[test]
fn a_stale_read_is_wrong_only_after_the_acknowledgement() {
    for (outcome, verdict) in [(Ok(()), Some(Cycle)), (Err(Failure::Unknown), None)] {
        let mut story = Story::new();
        let writer = story.begin();
        story.append(writer, X, &[1]).commit(writer, outcome);
        let bystander = story.begin();
        story.get(bystander, Y, &[]);
        let reader = story.begin();
        story.get(reader, X, &[]);
        assert_eq!(story.verdict(&[writer], &[row(X, &[1]), row(Y, &[])]), verdict);
    }
}

#[test]
fn a_reader_that_rolls_back_sees_half_a_commit() {
    for (y, verdict) in [(&[2][..], Some(Cycle)), (&[], None)] {
        let mut story = Story::new();
        let (reader, writer) = (story.begin(), story.begin());
        story.get(reader, X, &[]);
        story.append(writer, X, &[1]).append(writer, Y, &[2]).commit(writer, Ok(()));
        story.get(reader, Y, y).0.end(reader, refused());
        assert_eq!(story.verdict(&[writer], &[row(X, &[1]), row(Y, &[2])]), verdict);
    }
}

#[test]
fn two_scans_each_miss_the_other_ones_insert_unless_a_limit_stopped_them() {
    let before = [row(X, &[]), row(Y, &[])];
    let after = [row(X, &[]), row(Y, &[]), row(Z, &[]), row(3, &[])];
    for (limit, verdict) in [(None, Some(Cycle)), (Some(2), None)] {
        let mut story = Story::new();
        let (a, b) = (story.begin(), story.begin());
        story.scan(a, limit, &before).scan(b, limit, &before);
        story.insert(a, row(Z, &[])).commit(a, Ok(())).insert(b, row(3, &[])).commit(b, Ok(()));
        assert_eq!(story.verdict(&[a, b], &after), verdict);
    }
}

#[test]
fn a_miss_must_fall_in_a_spell_when_the_key_was_empty() {
    for (starts_late, verdict) in [(true, Some(Phantom)), (false, None)] {
        let mut story = Story::new();
        let (deleter, inserter, early) = (story.begin(), story.begin(), story.begin());
        let reborn = Row { birth: 7, ..row(X, &[]) };
        story.delete(deleter, row(X, &[])).commit(deleter, Ok(()));
        story.insert(inserter, reborn.clone()).commit(inserter, Ok(()));
        let reader = if starts_late { story.begin() } else { early };
        story.miss(reader, X);
        let last = story.begin();
        story.delete(last, reborn).commit(last, Ok(()));
        assert_eq!(story.verdict(&[deleter, inserter, last], &[row(Y, &[])]), verdict);
    }
}

#[test]
fn one_write_and_what_became_of_it() {
    let unknown = || Err(Failure::Unknown);
    let cases: [(_, bool, &[Mark], _); 9] = [
        (Ok(()), true, &[1], None),
        (unknown(), true, &[1], None),
        (unknown(), false, &[], None),
        (refused(), false, &[], None),
        (Ok(()), false, &[], Some(LostWrite)),
        (Ok(()), true, &[], Some(LostWrite)),
        (Ok(()), true, &[1, 1], Some(DoubledWrite)),
        (refused(), true, &[1], Some(AppliedAfterAll)),
        (refused(), false, &[1], Some(AbortedRead)),
    ];
    for (outcome, witnessed, items, verdict) in cases {
        let mut story = Story::new();
        let writer = story.begin();
        story.append(writer, X, &[1]).commit(writer, outcome);
        let applied = Vec::from_iter(witnessed.then_some(writer));
        assert_eq!(story.verdict(&applied, &[row(X, items), row(Y, &[])]), verdict);
    }
}

#[test]
fn a_lone_statement_whose_answer_was_lost() {
    for (outcome, verdict) in [(Err(Failure::Unknown), None), (refused(), Some(AppliedAfterAll))] {
        let mut story = Story::new();
        let writer = story.begin();
        story.0.send(writer, Step::Append { key: X, list: 0, mark: 1 });
        story.0.send_commit(writer);
        story.0.end(writer, outcome);
        assert_eq!(story.verdict(&[], &[row(X, &[1]), row(Y, &[])]), verdict);
    }
}

#[test]
fn lost_updates_and_double_inserts() {
    let mut story = Story::new();
    let (a, b) = (story.begin(), story.begin());
    story.append(a, X, &[1]).append(b, X, &[2]).commit(a, Ok(())).commit(b, Ok(()));
    assert_eq!(story.verdict(&[a, b], &[row(X, &[2]), row(Y, &[])]), Some(LostWrite));

    let mut story = Story::new();
    let (a, b, rival) = (story.begin(), story.begin(), Row { birth: 7, ..row(Z, &[]) });
    story.insert(a, row(Z, &[])).insert(b, rival.clone()).commit(a, Ok(())).commit(b, Ok(()));
    assert_eq!(story.verdict(&[a, b], &[row(X, &[]), row(Y, &[]), rival]), Some(LostWrite));
}

#[test]
fn replicas_that_differ() {
    let mut story = Story::new();
    let (a, b, reader) = (story.begin(), story.begin(), story.begin());
    story.append(a, X, &[1]).commit(a, Ok(())).append(b, X, &[1, 2]).commit(b, Ok(()));
    story.get(reader, X, &[2, 1]);
    assert_eq!(story.verdict(&[a, b], &[row(X, &[1, 2]), row(Y, &[])]), Some(DivergentReads));
}

#[test]
fn half_of_a_large_commit() {
    let mut story = Story::new();
    let last = story.begin();
    story.step(last, Step::CountWitnesses, Answer::Witnesses(vec![(0, 1)]));
    assert_eq!(story.0.check().unwrap_err().kind, TornCommit);
}

#[test]
fn a_write_that_was_rolled_back_to_a_savepoint() {
    let cases: [(&[Mark], &[Mark], _); 4] = [
        (&[1], &[1], None),
        (&[], &[1], Some(OwnWrites)),
        (&[1, 2], &[1], Some(OwnWrites)),
        (&[1], &[1, 2], Some(AbortedRead)),
    ];
    for (own_view, in_the_end, verdict) in cases {
        let mut story = Story::new();
        let id = story.begin();
        story.append(id, X, &[1]).step(id, Step::Savepoint, Answer::Done).append(id, X, &[1, 2]);
        story.step(id, Step::RollBack, Answer::Done).get(id, X, own_view).commit(id, Ok(()));
        assert_eq!(story.verdict(&[id], &[row(X, in_the_end), row(Y, &[])]), verdict);
    }
}

#[test]
fn a_scan_out_of_order() {
    assert_eq!(Story::new().verdict(&[], &[row(Y, &[]), row(X, &[])]), Some(MalformedScan));
}

#[test]
fn statuses_are_true_and_final() {
    use Status::*;
    let cases = [
        ([InProgress, Committed], true, None),
        ([InProgress, Aborted], false, None),
        ([Committed, InProgress], true, Some(WrongStatus)),
        ([Aborted, InProgress], false, Some(WrongStatus)),
        ([InProgress, Expired], true, Some(WrongStatus)),
        ([InProgress, Aborted], true, Some(AppliedAfterAll)),
        ([InProgress, Committed], false, Some(LostWrite)),
    ];
    for ([first, second], applied, verdict) in cases {
        let mut story = Story::new();
        let id = story.begin();
        story.commit(id, Err(Failure::Unknown)).status(id, first).status(id, second);
        let applied = Vec::from_iter(applied.then_some(id));
        assert_eq!(story.verdict(&applied, &[row(X, &[]), row(Y, &[])]), verdict);
    }
}

#[test]
fn an_idempotency_key_commits_once() {
    let taken = || Err(Failure::AlreadyCommitted);
    let cases = [
        ([Ok(()), taken()], None),
        ([Ok(()), Ok(())], Some(IdempotencyKey)),
        ([refused(), taken()], Some(IdempotencyKey)),
    ];
    for (outcomes, verdict) in cases {
        let (mut story, mut applied) = (Story::new(), Vec::new());
        for outcome in outcomes {
            let id = story.begin();
            applied.extend(outcome.is_ok().then_some(id));
            story.step(id, Step::ClaimIdempotencyKey(1), Answer::Done).commit(id, outcome);
        }
        assert_eq!(story.verdict(&applied, &[row(X, &[]), row(Y, &[])]), verdict);
    }
}

#[test]
fn counters_neither_repeat_nor_fall() {
    for (second, verdict) in [(9, None), (5, Some(RepeatedNumber)), (4, Some(FallingNumber))] {
        let mut story = Story::new();
        for number in [5, second] {
            let id = story.begin();
            story.step(id, Step::Draw(Counter::Sequence), Answer::Number(number));
        }
        assert_eq!(story.verdict(&[], &[row(X, &[]), row(Y, &[])]), verdict);
    }
}
