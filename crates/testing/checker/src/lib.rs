//! What clients sent and were told, and whether a correct database could have told them that.
//!
//! Clients work on a few rows. A row has a *birth*, written by its insert, and lists that only ever
//! grow. Every birth and every item is a [`Mark`] that is written once, so a read shows exactly
//! which writes came before it, and in what order. Just before it commits, a transaction also
//! inserts *witness* rows that nothing else touches, and at the end these show which transactions
//! were applied, whatever their clients were told.
//!
//! [`History::check`] goes in four steps:
//! 1. `replay` follows each transaction's own writes, and leaves what it read from others.
//! 2. `outcomes` compares what clients were told with what was applied.
//! 3. `versions` orders the writes to each row, which orders the transactions that touched it.
//! 4. `graph` adds the order in real time, and looks for a cycle, as Elle does.
//!
//! Transactions that failed or rolled back take part as readers, since R3 covers them.
//!
//! It knows nothing of the database, so the simulator and the test of real processes share it. Its
//! memory grows with the square of a history's length: keep one to some thousands of transactions.
//!
//! They also share a workload that judges itself ([`depot`]), and a last look at all tables ([`integrity`]).

pub mod couriers;
pub mod depot;
mod graph;
pub mod integrity;
mod outcomes;
mod replay;
#[cfg(test)]
mod tests;
mod versions;

use std::fmt;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The lists in a row.
pub const LISTS: usize = 2;

pub type Key = u8;
pub type Mark = u32;

/// An index into [`History::attempts`].
pub type AttemptId = usize;

/// A reading of the history's own clock, which counts what clients do.
pub type Tick = u64;

/// As much of a row as was asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub key: Key,
    pub birth: Mark,
    pub lists: [Option<Vec<Mark>>; LISTS],
}

/// One statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Get {
        key: Key,
        lists: [bool; LISTS],
    },
    /// The keys from `first` to `last`, both included.
    Scan {
        first: Key,
        last: Key,
        backward: bool,
        limit: Option<usize>,
        lists: [bool; LISTS],
    },
    /// Answers with the row as it then is, if there is one, or blindly with [`Answer::Done`].
    Append {
        key: Key,
        list: usize,
        mark: Mark,
    },
    /// Inserts a row with empty lists unless there is one, and answers with the birth that it then has.
    Insert {
        key: Key,
        birth: Mark,
    },
    /// Answers with the whole row, if there was one.
    Delete {
        key: Key,
    },
    Savepoint,
    /// To the latest savepoint.
    RollBack,
    Witness {
        attempt: AttemptId,
        rows: usize,
        row_bytes: usize,
    },
    CountWitnesses,
    Draw(Counter),
    ClaimIdempotencyKey(u32),
    /// `id` is what `attempt` drew from [`Counter::TransactionId`].
    AskStatus {
        attempt: AttemptId,
        id: u64,
    },
}

impl Step {
    pub fn only_reads(&self) -> bool {
        matches!(self, Step::Get { .. } | Step::Scan { .. } | Step::CountWitnesses)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counter {
    Sequence,
    UniqueId,
    TransactionId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Rows(Vec<Row>),
    Number(u64),
    Status(Status),
    Witnesses(Vec<(AttemptId, usize)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    InProgress,
    Committed,
    Aborted,
    Expired,
}

/// Why a statement or a commit did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// Certainly not applied, for this reason.
    Refused(String),
    /// Not applied, because another transaction has committed with its idempotency key.
    AlreadyCommitted,
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub step: Step,
    pub sent: Tick,
    /// None if it failed, or if no answer came.
    pub answer: Option<(Tick, Answer)>,
}

/// One try at a transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attempt {
    pub tenant: usize,
    pub started: Tick,
    pub exchanges: Vec<Exchange>,
    pub commit_sent: Option<Tick>,
    /// A client that rolls back records a refusal of its own.
    pub outcome: Option<(Tick, Result<(), Failure>)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// For each tenant, the last of them must read every row and count the witnesses.
    pub attempts: Vec<Attempt>,
    /// Wall clocks have jumped so far that outcomes may be forgotten.
    pub outcomes_may_expire: bool,
    /// Tenants are split, and each partition then has unique ids of its own to give out.
    pub unique_ids_may_fall: bool,
    clock: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnomalyKind {
    /// A commit's timestamp does not exceed that of one which must come before it.
    Timestamps,
    /// A transaction did not see its own writes, or saw those that it had rolled back.
    OwnWrites,
    /// A scan gave rows that were out of order, out of range, or too many.
    MalformedScan,
    /// A read showed a write that was never applied.
    AbortedRead,
    /// Two reads disagree on the order of writes.
    DivergentReads,
    LostWrite,
    DoubledWrite,
    TornCommit,
    /// A client was told that a transaction was not applied, and it was.
    AppliedAfterAll,
    WrongStatus,
    IdempotencyKey,
    RepeatedNumber,
    /// A counter went backward in real time.
    FallingNumber,
    /// A read missed a row that was there at every moment it could have happened.
    Phantom,
    /// No serial order agrees with what was read and with real time.
    Cycle,
}

#[derive(Clone, Debug)]
pub struct Anomaly {
    pub kind: AnomalyKind,
    pub detail: String,
    pub attempts: Vec<AttemptId>,
}

impl AnomalyKind {
    fn among<T>(self, attempts: &[AttemptId], detail: impl fmt::Display) -> Result<T, Anomaly> {
        Err(Anomaly { kind: self, detail: detail.to_string(), attempts: attempts.to_vec() })
    }
}

impl Attempt {
    fn answered(&self) -> impl Iterator<Item = (&Exchange, Tick, &Answer)> {
        self.exchanges.iter().filter_map(|exchange| {
            exchange.answer.as_ref().map(|(tick, answer)| (exchange, *tick, answer))
        })
    }
}

impl History {
    pub fn begin(&mut self, tenant: usize) -> AttemptId {
        let started = self.tick();
        self.attempts.push(Attempt { tenant, started, ..Attempt::default() });
        self.attempts.len() - 1
    }

    pub fn send(&mut self, attempt: AttemptId, step: Step) {
        let sent = self.tick();
        self.attempts[attempt].exchanges.push(Exchange { step, sent, answer: None });
    }

    /// The answer to the step that was sent last.
    pub fn receive(&mut self, attempt: AttemptId, answer: Answer) {
        let tick = self.tick();
        let exchange = self.attempts[attempt].exchanges.last_mut().expect("a step was sent");
        exchange.answer = Some((tick, answer));
    }

    /// The answer to the first of several steps that were sent without waiting, and has none yet.
    pub fn receive_in_order(&mut self, attempt: AttemptId, answer: Answer) {
        let (tick, exchanges) = (self.tick(), &mut self.attempts[attempt].exchanges);
        let exchange = exchanges.iter_mut().find(|it| it.answer.is_none()).expect("one was sent");
        exchange.answer = Some((tick, answer));
    }

    pub fn send_commit(&mut self, attempt: AttemptId) {
        self.attempts[attempt].commit_sent = Some(self.tick());
    }

    pub fn end(&mut self, attempt: AttemptId, outcome: Result<(), Failure>) {
        self.attempts[attempt].outcome = Some((self.tick(), outcome));
    }

    fn tick(&mut self) -> Tick {
        self.clock += 1;
        self.clock
    }

    pub fn check(&self) -> Result<(), Anomaly> {
        self.check_with(&BTreeMap::new())
    }

    /// Also checks that commits which have `timestamps` conflict only in the order of those.
    pub fn check_with(&self, timestamps: &BTreeMap<AttemptId, u64>) -> Result<(), Anomaly> {
        let replays =
            self.attempts.iter().enumerate().map(|(id, attempt)| replay::replay(id, attempt));
        let effects = replays.collect::<Result<Vec<_>, _>>()?;
        let fates = outcomes::check(self, &effects)?;
        let (graph, misses) = versions::order(self, &effects, &fates)?;
        graph.check_timestamps(timestamps)?;
        graph.with_real_time(self, &fates).check(&misses)
    }

    /// The anomaly, with all that its transactions sent and were told.
    pub fn explain(&self, anomaly: &Anomaly) -> String {
        let mut lines = vec![format!("{:?}: {}", anomaly.kind, anomaly.detail)];
        for &id in &anomaly.attempts {
            let Attempt { tenant, started, exchanges, commit_sent, outcome } = &self.attempts[id];
            lines.push(format!("  #{id} on tenant {tenant}, from tick {started}"));
            lines
                .extend(exchanges.iter().map(|it| format!("    {:?} -> {:?}", it.step, it.answer)));
            lines.push(format!("    commit sent at {commit_sent:?} -> {outcome:?}"));
        }
        lines.join("\n")
    }
}
