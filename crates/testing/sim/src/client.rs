//! Clients: they make transactions up, run them, and write down all that they send and are told.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join, join_all, join3};
use parking_lot::{Mutex, MutexGuard};
use rookery_checker::{Answer, AttemptId, Counter, Failure, History, Key, LISTS, Mark, Step};
use rookery_runtime::format::Format;
use rookery_transaction::CommitToken;
use tracing::debug;

use crate::fleet::Fleet;
use crate::scenario::Scenario;
use crate::stack::{Manner, Session};

/// A client that has waited this long for an answer hangs up.
const PATIENCE: Duration = Duration::from_secs(30);
const STEPS_MAX: usize = 6;
/// Long enough for a reader to give way, and for a fault to come and go.
const IDLING: std::ops::Range<Duration> = Duration::from_millis(2)..Duration::from_secs(4);
/// About as long as a writer waits before it has a reader give way.
const GLANCING: std::ops::Range<Duration> = Duration::from_millis(4)..Duration::from_millis(40);
/// How many idempotency keys and transaction ids count as recent.
const RECENT: usize = 4;
/// Rows, and bytes in each, of a transaction that must spill.
const BULK: (usize, usize) = (144, 64 << 10);
/// Clients, and transactions for each.
const STAMPEDE: (usize, usize) = (6, 4);
/// Readers, writers, and transactions for each.
const RACERS: (usize, usize, usize) = (2, 6, 100);
/// Clients that insert through a handover, and the most transactions for each.
const INSERTERS: (usize, usize) = (3, 60);
/// Enough rounds of contention to last through a fence or two.
const CONTENTIONS: usize = 16;
/// A little less than a fence waits before it has readers give way.
const BEFORE_THE_FENCE_INSISTS: std::ops::Range<Duration> =
    Duration::from_millis(15)..Duration::from_millis(40);

/// What the clients of one run share.
pub struct Crowd {
    pub fleet: Arc<Fleet>,
    pub scenario: Scenario,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
pub struct Ledger {
    pub history: History,
    pub mood: Mood,
    /// For each tenant, who drew which transaction id.
    pub ids: Vec<Vec<(AttemptId, u64)>>,
    /// Of those that committed.
    pub tokens: Vec<(AttemptId, CommitToken)>,
    last_mark: Mark,
    last_idempotency_key: u32,
    bulk_loads: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Mood {
    #[default]
    Busy,
    /// No new transactions until then.
    Resting(Duration),
    Leaving,
}

/// How a transaction is to end, if it gets that far.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Commit,
    RollBack,
}

impl Crowd {
    pub fn new(fleet: Arc<Fleet>, scenario: Scenario) -> Arc<Crowd> {
        let mut ledger = Ledger { ids: vec![Vec::new(); scenario.tenants], ..Ledger::default() };
        ledger.history.outcomes_may_expire = scenario.outcomes_may_expire();
        ledger.history.unique_ids_may_fall = scenario.partitions > 1;
        Arc::new(Crowd { fleet, scenario, ledger: Mutex::new(ledger) })
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub fn mark(&self) -> Mark {
        let mut ledger = self.ledger();
        ledger.last_mark += 1;
        ledger.last_mark
    }

    pub fn scan_all(&self) -> Step {
        let last = self.scenario.keys - 1;
        Step::Scan { first: 0, last, backward: false, limit: None, lists: [true; LISTS] }
    }

    /// One client's life.
    pub async fn work(self: Arc<Self>) {
        let (fleet, dice) = (&self.fleet, self.fleet.dice());
        let tenants = 0..self.scenario.tenants;
        let mut clients: Vec<Client> = tenants.map(|tenant| Client::new(&self, tenant)).collect();
        loop {
            fleet
                .outside
                .sleep(dice.spread(Duration::from_millis(1)..self.scenario.pause_max))
                .await;
            let mood = self.ledger().mood;
            match mood {
                Mood::Leaving => return,
                Mood::Resting(until) => {
                    fleet.outside.sleep(until.saturating_sub(fleet.world.now())).await
                }
                Mood::Busy => {}
            }
            let client = &mut clients[dice.below(self.scenario.tenants)];
            if client.improvise().await.is_err() && dice.one_in(2) {
                client.session.enter_by(fleet.any_machine());
            }
        }
    }

    /// Reads that wait for no earlier one, and so reach a node just as it wakes or is cut off.
    pub async fn glance(self: &Arc<Self>, machine: usize) {
        let reads = (0..self.scenario.tenants).map(async |tenant| {
            let mut client = Client::new(self, tenant);
            client.session.enter_by(machine);
            drop(client.alone(self.scan_all()).await);
        });
        join_all(reads.collect::<Vec<_>>()).await;
    }

    /// Clients that go for one row without a pause, so that each commit has others queued behind it,
    /// and two that keep reading in their way, so that snapshots are taken among those commits.
    pub async fn stampede(self: &Arc<Self>, tenant: usize) {
        let key = self.any_key();
        let clients = (0..STAMPEDE.0).map(async |_| {
            let mut client = Client::new(self, tenant);
            for _ in 0..STAMPEDE.1 {
                drop(client.jostle(key).await);
            }
        });
        let watchers = (0..2).map(async |_| {
            let mut client = Client::new(self, tenant);
            for _ in 0..STAMPEDE.1 {
                let pause = self.fleet.outside.sleep(self.fleet.dice().spread(GLANCING));
                drop(client.read_around(key, pause).await);
            }
        });
        join(join_all(clients.collect::<Vec<_>>()), join_all(watchers.collect::<Vec<_>>())).await;
    }

    /// Readers keep giving way to writers that read one row and write others. A wrong timestamp
    /// then shows, since no two clocks agree, and a snapshot reaches some partitions late.
    pub async fn race_snapshots(self: &Arc<Self>) {
        let (fleet, dice) = (&self.fleet, self.fleet.dice());
        crate::run::write_all(self, 0).await;
        let error_max = dice.pick(&[1, 20_000, 1_000_000]);
        for machine in fleet.machines() {
            fleet.set_clock_error(machine, dice.below(error_max) as i64);
            fleet.wires.set_lag(machine, Duration::from_millis(dice.pick(&[0, 0, 0, 2, 15])));
        }
        let readers = (0..RACERS.0).map(async |_| {
            let mut client = Client::new(self, 0);
            for _ in 0..RACERS.2 / 3 {
                let pause = fleet.outside.sleep(dice.spread(GLANCING));
                drop(client.read_around(self.any_key(), pause).await);
            }
        });
        let writers = (0..RACERS.1).map(async |_| {
            let mut client = Client::new(self, 0);
            for _ in 0..RACERS.2 {
                drop(client.write_briefly().await);
            }
        });
        let upgrade = async {
            for machine in fleet.machines() {
                fleet.outside.sleep(dice.spread(GLANCING) * 20).await;
                fleet.node(machine).inspect(|it| it.cluster.take_up_format(Format::NEWEST));
            }
        };
        join3(join_all(Vec::from_iter(readers)), join_all(Vec::from_iter(writers)), upgrade).await;
        fleet.machines().for_each(|machine| fleet.wires.set_lag(machine, Duration::ZERO));
    }

    /// H2. A reader idles through `fault`, and through a commit to every row after it, and reads on.
    pub async fn ambush(self: &Arc<Self>, tenant: usize, fault: impl Future<Output = ()>) {
        let overwrite = async {
            fault.await;
            let mut writer = Client::new(self, tenant);
            let append = |key| Step::Append { key, list: 0, mark: self.mark() };
            writer.begin(false);
            if writer.write((0..self.scenario.keys).map(append).collect()).await.is_ok() {
                drop(writer.commit().await);
            }
        };
        drop(Client::new(self, tenant).read_around(self.any_key(), overwrite).await);
    }

    /// H8. Clients keep inserting, so that some wait at a fence and are the first under the new
    /// layout. Some choose ids that the sequence has yet to reach.
    pub async fn insert_until(self: &Arc<Self>, tenant: usize, is_over: impl Fn() -> bool) {
        let clients = (0..INSERTERS.0).map(async |_| {
            let mut client = Client::new(self, tenant);
            client.manner = Some(Manner::Sideways);
            for _ in (0..INSERTERS.1).take_while(|_| !is_over()) {
                let attempt = client.begin(false);
                if client.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await.is_ok() {
                    drop(client.commit().await);
                }
                self.fleet.outside.sleep(self.fleet.dice().spread(GLANCING) * 2).await;
            }
        });
        join_all(clients.collect::<Vec<_>>()).await;
    }

    /// One writer stays open, so that fences go up and come down again while others contend.
    pub async fn contend_at_the_fence(self: &Arc<Self>, tenant: usize) {
        let mut slow = Client::new(self, tenant);
        let attempt = slow.begin(false);
        if slow.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await.is_err() {
            return;
        }
        let mut clients = std::array::from_fn(|_| Client::new(self, tenant));
        for _ in 0..CONTENTIONS {
            if self.contend(&mut clients).await.is_err() {
                break;
            }
        }
        drop(slow.commit().await);
    }

    /// Two readers hold up a writer, and the second waits for that writer. When the first gives way,
    /// that closes a cycle. The second then writes, though what it has read is no longer true.
    async fn contend(&self, clients: &mut [Client; 3]) -> Result<(), Failure> {
        let (env, dice) = (&self.fleet.outside, self.fleet.dice());
        let (wanted, held) = (self.any_key(), self.any_key());
        let get = |key| Step::Get { key, lists: [true; LISTS] };
        let insert = |key| Step::Insert { key, birth: self.mark() };
        let append = |key| Step::Append { key, list: 0, mark: self.mark() };
        for client in clients.iter_mut() {
            client.manner = Some(Manner::Plain);
            client.begin(false);
        }
        let [first, second, writer] = clients;
        let ready = [
            first.step(get(wanted)).await.is_ok(),
            second.step(get(wanted)).await.is_ok(),
            writer.step(insert(held)).await.is_ok(),
        ];
        env.sleep(dice.spread(BEFORE_THE_FENCE_INSISTS)).await;
        let writing = OptionFuture::from(ready[2].then_some(async {
            writer.write(vec![insert(wanted), append(wanted)]).await?;
            writer.commit().await
        }));
        let reading = OptionFuture::from(ready[1].then_some(async {
            env.sleep(dice.spread(GLANCING) / 8).await;
            second.step(get(held)).await
        }));
        if let (_, Some(Ok(_))) = join(writing, reading).await
            && second.write(vec![append(wanted)]).await.is_ok()
        {
            drop(second.commit().await);
        }
        if ready[0] { first.commit().await } else { Err(Failure::Unknown) }
    }

    fn any_key(&self) -> Key {
        self.fleet.dice().below(self.scenario.keys.into()) as Key
    }

    fn any_read(&self) -> Step {
        let dice = self.fleet.dice();
        let lists = std::array::from_fn(|_| !dice.one_in(3));
        let (key, other) = (self.any_key(), self.any_key());
        if dice.one_in(2) {
            return Step::Get { key, lists };
        }
        let (backward, limit) =
            (dice.one_in(3), dice.pick(&[None, None, Some(1), Some(2), Some(3)]));
        Step::Scan { first: key.min(other), last: key.max(other), backward, limit, lists }
    }

    fn any_append(&self) -> Step {
        Step::Append {
            key: self.any_key(),
            list: self.fleet.dice().below(LISTS),
            mark: self.mark(),
        }
    }

    fn any_step(&self, earlier: &[Step]) -> Step {
        let dice = self.fleet.dice();
        match dice.below(20) {
            0..6 => self.any_read(),
            6..12 => self.any_append(),
            12..15 => Step::Insert { key: self.any_key(), birth: self.mark() },
            15 => Step::Delete { key: self.any_key() },
            16..19 if earlier.contains(&Step::Savepoint) => Step::RollBack,
            16..18 => Step::Savepoint,
            _ => Step::Draw(dice.pick(&[Counter::Sequence, Counter::UniqueId])),
        }
    }

    fn any_writing_steps(&self) -> Vec<Step> {
        let dice = self.fleet.dice();
        let mut steps = Vec::new();
        if dice.one_in(8) {
            let key = &mut self.ledger().last_idempotency_key;
            *key += u32::from(dice.one_in(2));
            steps.push(Step::ClaimIdempotencyKey(*key + dice.below(RECENT) as u32));
        }
        if dice.one_in(5) {
            steps.push(Step::Draw(Counter::TransactionId));
        }
        for _ in 0..=dice.below(STEPS_MAX) {
            steps.push(self.any_step(&steps));
        }
        steps
    }
}

pub struct Client {
    crowd: Arc<Crowd>,
    tenant: usize,
    pub session: Box<dyn Session>,
    attempt: AttemptId,
    /// How it puts its steps. None is any way.
    pub manner: Option<Manner>,
}

impl Client {
    pub fn new(crowd: &Arc<Crowd>, tenant: usize) -> Client {
        let session = crowd.fleet.stack.session(&crowd.fleet, tenant);
        Client { crowd: crowd.clone(), tenant, session, attempt: 0, manner: None }
    }

    fn manner(&self) -> Manner {
        use Manner::*;
        let any = || self.crowd.fleet.dice().pick(&[Plain, Plain, Blind, Vetoed, Sideways, Joined]);
        self.manner.unwrap_or_else(any)
    }

    /// Reads one row, and the others after `interlude`.
    async fn read_around(
        &mut self,
        key: Key,
        interlude: impl Future<Output = ()>,
    ) -> Result<(), Failure> {
        let crowd = self.crowd.clone();
        let (dice, get) = (crowd.fleet.dice(), |key| Step::Get { key, lists: [true; LISTS] });
        self.manner = Some(Manner::Plain);
        self.begin(false);
        self.step(get(key)).await?;
        interlude.await;
        for key in dice.several(STEPS_MAX, 0..crowd.scenario.keys) {
            self.step(get(key)).await?;
        }
        self.commit().await
    }

    async fn write_briefly(&mut self) -> Result<(), Failure> {
        let crowd = self.crowd.clone();
        let get = || Step::Get { key: crowd.any_key(), lists: [true; LISTS] };
        let steps = match crowd.fleet.dice().below(6) {
            0 => [get(), crowd.any_append()],
            1 => [crowd.any_append(), get()],
            2 => [crowd.any_append(), crowd.any_append()],
            _ => return self.alone(crowd.any_append()).await.map(drop),
        };
        self.begin(false);
        for step in steps {
            self.step(step).await?;
        }
        self.commit().await
    }

    /// One short transaction on a row that everybody wants.
    async fn jostle(&mut self, key: Key) -> Result<(), Failure> {
        let crowd = self.crowd.clone();
        let dice = crowd.fleet.dice();
        self.manner =
            Some(dice.pick(&[Manner::Plain, Manner::Blind, Manner::Blind, Manner::Vetoed]));
        let (append, get) = (
            Step::Append { key, list: 0, mark: crowd.mark() },
            Step::Get { key, lists: [true, false] },
        );
        let steps = match dice.below(12) {
            0..4 => return self.alone(append).await.map(drop),
            4..6 => return self.alone(get).await.map(drop),
            6 => vec![Step::Insert { key, birth: crowd.mark() }, append],
            7 => vec![crowd.any_step(&[]), append],
            8 => vec![append, get],
            9 | 10 => vec![append, crowd.any_append(), crowd.any_append()],
            _ => vec![append],
        };
        self.begin(false);
        self.write(steps).await?;
        self.end(if dice.one_in(8) { Ending::RollBack } else { Ending::Commit }).await
    }

    async fn improvise(&mut self) -> Result<(), Failure> {
        let crowd = self.crowd.clone();
        let dice = crowd.fleet.dice();
        let ending = if dice.one_in(8) { Ending::RollBack } else { Ending::Commit };
        let ids = crowd.ledger().ids[self.tenant].last_chunk::<RECENT>().copied();
        match (dice.below(16), ids) {
            (0..2, _) => self.alone(crowd.any_append()).await.map(drop),
            (2..4, _) => self.alone(crowd.any_read()).await.map(drop),
            (4..7, _) => {
                let steps = (0..=dice.below(STEPS_MAX)).map(|_| crowd.any_read()).collect();
                self.begin(dice.one_in(2));
                self.steps(steps).await?;
                self.end(ending).await
            }
            (7, Some(ids)) => {
                let (attempt, id) = dice.pick(&ids);
                self.alone(Step::AskStatus { attempt, id }).await.map(drop)
            }
            _ => {
                self.begin(false);
                self.write(crowd.any_writing_steps()).await?;
                self.end(ending).await
            }
        }
    }

    /// Runs `steps` and inserts the witnesses, after the last rollback to a savepoint.
    async fn write(&mut self, mut steps: Vec<Step>) -> Result<(), Failure> {
        let (dice, attempt) = (self.crowd.fleet.dice(), self.attempt);
        let bulk =
            dice.one_in(40) && self.crowd.ledger().bulk_loads < self.crowd.scenario.bulk_loads;
        self.crowd.ledger().bulk_loads += usize::from(bulk);
        let (rows, row_bytes) = if bulk { BULK } else { (1, 8) };
        let earliest =
            steps.iter().rposition(|step| *step == Step::RollBack).map_or(1, |at| at + 1);
        let at = earliest + dice.below(steps.len() - earliest + 1);
        steps.insert(at, Step::Witness { attempt, rows, row_bytes });
        self.steps(steps).await
    }

    async fn steps(&mut self, steps: Vec<Step>) -> Result<(), Failure> {
        let fleet = self.crowd.fleet.clone();
        if fleet.dice().one_in(4) {
            return self.pipeline(steps).await;
        }
        for step in steps {
            self.step(step).await?;
            if fleet.dice().one_in(30) {
                fleet.outside.sleep(fleet.dice().spread(IDLING)).await;
            }
        }
        Ok(())
    }

    async fn pipeline(&mut self, steps: Vec<Step>) -> Result<(), Failure> {
        steps.iter().for_each(|step| self.crowd.ledger().history.send(self.attempt, step.clone()));
        let mut answers = Vec::new();
        let sending = self.session.pipeline(&steps, &mut answers);
        let outcome = self.crowd.fleet.outside.timeout(PATIENCE, sending).await;
        steps.into_iter().zip(answers).for_each(|(step, answer)| drop(self.note(step, answer)));
        self.unless_failed(outcome.unwrap_or(Err(Failure::Unknown))).await
    }

    pub fn begin(&mut self, read_only: bool) -> AttemptId {
        self.attempt = self.crowd.ledger().history.begin(self.tenant);
        self.session.begin(read_only);
        self.attempt
    }

    pub async fn step(&mut self, step: Step) -> Result<Answer, Failure> {
        self.crowd.ledger().history.send(self.attempt, step.clone());
        let manner = self.manner();
        let answer =
            self.crowd.fleet.outside.timeout(PATIENCE, self.session.step(&step, manner)).await;
        let answer = self.unless_failed(answer.unwrap_or(Err(Failure::Unknown))).await?;
        Ok(self.note(step, answer))
    }

    /// Ends the transaction, if one of its statements has failed.
    async fn unless_failed<T>(&mut self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        match outcome {
            Ok(answer) => Ok(answer),
            // No commit was sent, so nothing is in doubt.
            Err(Failure::Unknown) => self.conclude(Err(Failure::Refused("no answer".into()))).await,
            Err(failure) => self.conclude(Err(failure)).await,
        }
    }

    pub async fn alone(&mut self, step: Step) -> Result<Answer, Failure> {
        let crowd = self.crowd.clone();
        self.attempt = crowd.ledger().history.begin(self.tenant);
        crowd.ledger().history.send(self.attempt, step.clone());
        crowd.ledger().history.send_commit(self.attempt);
        let manner = self.manner();
        let answer =
            crowd.fleet.outside.timeout(PATIENCE, self.session.step_alone(&step, manner)).await;
        let answer = answer.unwrap_or(Err(Failure::Unknown)).map(|answer| self.note(step, answer));
        self.conclude(answer).await
    }

    pub async fn commit(&mut self) -> Result<(), Failure> {
        self.crowd.ledger().history.send_commit(self.attempt);
        let outcome = self.crowd.fleet.outside.timeout(PATIENCE, self.session.commit()).await;
        self.conclude(outcome.unwrap_or(Err(Failure::Unknown))).await
    }

    async fn end(&mut self, ending: Ending) -> Result<(), Failure> {
        if ending == Ending::Commit {
            return self.commit().await;
        }
        self.conclude(Err(Failure::Refused("rolled back".into()))).await
    }

    fn note(&self, step: Step, answer: Answer) -> Answer {
        debug!(attempt = self.attempt, ?step, ?answer, "a statement is answered");
        let mut ledger = self.crowd.ledger();
        if let (Step::Draw(Counter::TransactionId), Answer::Number(id)) = (step, &answer) {
            ledger.ids[self.tenant].push((self.attempt, *id));
        }
        ledger.history.receive_in_order(self.attempt, answer.clone());
        answer
    }

    async fn conclude<T>(&mut self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        let (attempt, tenant) = (self.attempt, self.tenant);
        self.crowd
            .ledger()
            .history
            .end(attempt, outcome.as_ref().map(drop).map_err(Failure::clone));
        match &outcome {
            Ok(_) => {
                self.crowd.ledger().tokens.extend(self.session.token().map(|it| (attempt, it)));
                debug!(attempt, tenant, "a transaction commits")
            }
            Err(Failure::Unknown) => debug!(attempt, tenant, "an outcome stays unknown"),
            Err(Failure::AlreadyCommitted) => {
                debug!(attempt, tenant, "an idempotency key is taken")
            }
            Err(Failure::Refused(reason)) => {
                debug!(attempt, tenant, reason, "a transaction aborts")
            }
        }
        if outcome.is_err() {
            self.session.abandon().await;
        }
        outcome
    }
}
