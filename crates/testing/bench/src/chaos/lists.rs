//! Random transactions on rows that hold lists, with all that is sent and told put on record.

use rand::Rng;
use rookery_checker::{Answer, AttemptId, Counter, Failure, Key, LISTS, Mark, Step};

use super::errors::{Error, Intent};
use super::logbook::time_of_day;
use super::round::SharedRound;
use super::session::Session;
use super::steps::{self, PATHS};

const STEPS_MAX: i64 = 5;
/// How many idempotency keys and transaction ids count as recent.
const RECENT: usize = 4;
/// Rows, and bytes in each, of a commit that is too large for one log entry.
const BULK: (usize, usize) = (160, 64 << 10);
const BULK_ONE_IN: u32 = 4_000;

/// One transaction on record.
pub struct Recorder<'a> {
    session: &'a mut Session,
    round: &'a SharedRound,
    attempt: AttemptId,
}

impl<'a> Recorder<'a> {
    async fn new(
        session: &'a mut Session,
        round: &'a SharedRound,
        intent: Intent,
    ) -> Result<Recorder<'a>, Error> {
        session.intend(intent, &["RK001"]).await?;
        let origin = format!("{} {}", time_of_day(), session.tenant.doors[session.door].address());
        let mut record = round.lock();
        record.origins.push(origin);
        Ok(Recorder { session, round, attempt: record.history.begin(0) })
    }

    pub async fn begin(
        session: &'a mut Session,
        round: &'a SharedRound,
        intent: Intent,
    ) -> Result<Recorder<'a>, Error> {
        let recorder = Recorder::new(session, round, intent).await?;
        let begun = recorder.session.begin().await;
        begun.inspect_err(|error| recorder.end(Err(error.outcome(false))))?;
        Ok(recorder)
    }

    /// A statement that commits by itself.
    pub async fn alone(
        session: &'a mut Session,
        round: &'a SharedRound,
        step: Step,
    ) -> Result<Answer, Error> {
        let intent = match step {
            Step::Get { .. } | Step::Scan { .. } | Step::AskStatus { .. } => Intent::Read,
            _ => Intent::Write,
        };
        let mut recorder = Recorder::new(session, round, intent).await?;
        recorder.exchange(step, true).await.inspect(|_| recorder.end(Ok(())))
    }

    pub async fn step(&mut self, step: Step) -> Result<Answer, Error> {
        self.exchange(step, false).await
    }

    async fn exchange(&mut self, step: Step, commits: bool) -> Result<Answer, Error> {
        let (sql, arguments) = {
            let mut round = self.round.lock();
            round.history.send(self.attempt, step.clone());
            if commits {
                round.history.send_commit(self.attempt);
            }
            steps::statement(&round, &step, self.session.pick(&PATHS))
        };
        let table = self.session.query(&sql, &arguments).await;
        let table = table.inspect_err(|error| self.end(Err(error.outcome(commits))))?;
        let Some(answer) = steps::answer(&step, &table) else {
            self.session.tenant.wrong(format_args!("`{sql}` {arguments:?} gave {table:?}"));
            self.session.roll_back().await;
            self.end(Err(Error::Severed.outcome(commits)));
            return Err(Error::Severed);
        };
        let mut round = self.round.lock();
        if let (Step::Draw(Counter::TransactionId), &Answer::Number(id)) = (step, &answer) {
            round.ids.push((self.attempt, id));
        }
        round.history.receive(self.attempt, answer.clone());
        Ok(answer)
    }

    pub async fn witness(&mut self, rows: usize, row_bytes: usize) -> Result<(), Error> {
        self.step(Step::Witness { attempt: self.attempt, rows, row_bytes }).await.map(drop)
    }

    pub async fn commit(self) -> Result<(), Error> {
        self.round.lock().history.send_commit(self.attempt);
        let outcome = self.session.commit().await;
        self.end(outcome.clone().map_err(|error| error.outcome(true)));
        outcome
    }

    async fn commit_or_roll_back(self) -> Result<(), Error> {
        if !self.session.one_in(8) {
            return self.commit().await;
        }
        self.end(Err(Failure::Refused("rolled back".into())));
        self.session.roll_back().await;
        Ok(())
    }

    fn end(&self, outcome: Result<(), Failure>) {
        self.round.lock().history.end(self.attempt, outcome);
    }
}

/// Makes up one transaction, and runs it once.
pub async fn improvise(session: &mut Session) -> Result<(), Error> {
    let round = &session.tenant.rounds.current();
    let recent_ids = round.lock().ids.last_chunk::<RECENT>().copied();
    let mut author = Author { session, round };
    let lone_step = match (author.session.below(16), recent_ids) {
        (0..2, _) => author.append(),
        (2..4, _) => author.read(),
        (4, Some(ids)) => {
            let (attempt, id) = author.session.pick(&ids);
            Step::AskStatus { attempt, id }
        }
        (5..8, _) => {
            let steps = author.reading_steps();
            let mut recorder = Recorder::begin(session, round, Intent::Read).await?;
            for step in steps {
                recorder.step(step).await?;
            }
            return recorder.commit_or_roll_back().await;
        }
        _ => {
            let (steps, (rows, row_bytes)) = (author.writing_steps(), author.witnesses());
            let mut recorder = Recorder::begin(session, round, Intent::Write).await?;
            for step in steps {
                recorder.step(step).await?;
            }
            recorder.witness(rows, row_bytes).await?;
            return recorder.commit_or_roll_back().await;
        }
    };
    Recorder::alone(session, round, lone_step).await.map(drop)
}

/// Reads all of the current round's rows in one statement.
pub async fn glance(session: &mut Session) -> Result<(), Error> {
    let round = &session.tenant.rounds.current();
    let everything = round.lock().scan_of_everything();
    Recorder::alone(session, round, everything).await.map(drop)
}

struct Author<'a> {
    session: &'a mut Session,
    round: &'a SharedRound,
}

impl Author<'_> {
    fn key(&mut self) -> Key {
        self.session.dice.random_range(0..self.round.lock().keys())
    }

    fn mark(&self) -> Mark {
        self.round.lock().mark()
    }

    fn read(&mut self) -> Step {
        let lists = std::array::from_fn(|_| !self.session.one_in(3));
        let (key, other) = (self.key(), self.key());
        if self.session.one_in(2) {
            return Step::Get { key, lists };
        }
        let limit = self.session.pick(&[None, None, Some(1), Some(3)]);
        let (first, last) = (key.min(other), key.max(other));
        Step::Scan { first, last, backward: self.session.one_in(3), limit, lists }
    }

    fn append(&mut self) -> Step {
        let list = self.session.dice.random_range(0..LISTS);
        Step::Append { key: self.key(), list, mark: self.mark() }
    }

    fn reading_steps(&mut self) -> Vec<Step> {
        (0..=self.session.below(STEPS_MAX)).map(|_| self.read()).collect()
    }

    fn writing_steps(&mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        if self.session.one_in(8) {
            let latest = &mut self.round.lock().latest_idempotency_key;
            *latest += u32::from(self.session.one_in(2));
            let key = *latest + self.session.dice.random_range(0..RECENT as u32);
            steps.push(Step::ClaimIdempotencyKey(key));
        }
        let first_work = steps.len();
        for _ in 0..=self.session.below(STEPS_MAX) {
            steps.push(match self.session.below(20) {
                0..5 => self.read(),
                5..12 => self.append(),
                12..15 => Step::Insert { key: self.key(), birth: self.mark() },
                15 => Step::Delete { key: self.key() },
                16..19 if steps.contains(&Step::Savepoint) => Step::RollBack,
                16..19 => Step::Savepoint,
                _ => Step::Draw(Counter::Sequence),
            });
        }
        if self.session.one_in(3) {
            let at = self.session.dice.random_range(first_work..=steps.len());
            steps.insert(at, Step::Draw(Counter::TransactionId));
        }
        steps
    }

    /// Several rows, when hashed, lie in several partitions, and show a commit that is torn.
    fn witnesses(&mut self) -> (usize, usize) {
        if self.session.one_in(BULK_ONE_IN) { BULK } else { (self.session.pick(&[1, 1, 4]), 8) }
    }
}
