//! Finding out what became of a commit (R4), in three ways, all of them ordinary rows that are
//! written by the commit's own log entry:
//!
//! - A gateway's **ticket**. Each of a gateway's lanes has a row with the last ticket decided on
//!   it. A commit and a resolution both lock that row, so exactly one of them decides the ticket.
//! - A client's **transaction id**. It has a row if it committed. If it has none and is not running
//!   at the present leader, it never will: only the leader that gave it out could commit it, and
//!   any later leader has applied all that one ever will commit.
//! - A client's **idempotency key**, locked when it is set (hazard H9). It counts toward the tenant's size.

use std::sync::Arc;

use rookery_kv::{
    self as kv, Access, IndexId, IndexSize, Sees, Transaction, TransactionId, TransactionStatus,
    cells,
};
use rookery_runtime::{UnixMicros, format};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::commit::expiry;
use crate::commit::prepared::STUCK_AFTER;
use crate::leader::Shared;
use crate::locks::LockRequest;
use crate::reading::read::Reader;
use crate::writing::buffer::Pending;
use crate::{Leader, LocalTransaction};

pub(crate) const LANES: IndexId = IndexId(1);
/// From format 9 on, backups and the archive have it too.
pub const TRANSACTIONS: IndexId = IndexId(2);
pub(crate) const IDEMPOTENCY_KEYS: IndexId = IndexId::IDEMPOTENCY_KEYS;

pub const NOTE_BYTES_MAX: usize = 4 << 10;

/// Names one attempt to commit, before it is sent.
///
/// A lane carries one attempt at a time, until its outcome is known, and `sequence` grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitToken {
    /// Drawn at random by each run of a gateway.
    pub gateway: u64,
    pub lane: u32,
    pub sequence: u64,
    pub issued: UnixMicros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitRecord {
    pub ticket: CommitToken,
    /// Handed to whoever resolves the ticket, such as a reply that was lost with its leader.
    pub note: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    Committed(Vec<u8>),
    /// It did not commit, and never will.
    Aborted,
    Expired,
}

/// The value of every row in these indexes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// A unique id drawn when the row was written, which dates it without a clock.
    pub stamp: u64,
    pub ticket: Option<Decided>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Decided {
    sequence: u64,
    pub issued: UnixMicros,
    resolution: Resolution,
}

impl CommitToken {
    fn key(self) -> [u8; 12] {
        let mut key = [0; 12];
        key[..8].copy_from_slice(&self.gateway.to_be_bytes());
        key[8..].copy_from_slice(&self.lane.to_be_bytes());
        key
    }
}

pub(crate) fn decode<T: DeserializeOwned>(row: &[u8]) -> kv::Result<T> {
    format::decode(cells::first(row)).map_err(|error| kv::Error::Disk(error.to_string()))
}

/// The partition's own records. Of these only idempotency keys are charged to the tenant.
impl LocalTransaction {
    pub(crate) async fn lock_record<T: DeserializeOwned>(
        &mut self,
        index: IndexId,
        key: &[u8],
    ) -> kv::Result<Option<T>> {
        let row = self.get(index, key, Access::EXCLUSIVE, Sees::Everything).await?;
        row.map(|row| decode(&row)).transpose()
    }

    /// The caller holds the lock on `key`, or is the only one who knows the key.
    pub(crate) fn put_record(&mut self, index: IndexId, key: &[u8], record: &impl Serialize) {
        let row = cells::single(&format::encode(record));
        self.buffer.statement().write(index, key.to_vec(), Pending::Put(row));
    }

    /// Fails with [`kv::Error::AlreadyCommitted`] if a transaction with this key has committed,
    /// and waits for one that is running. Returns the bytes that it adds to the tenant.
    pub async fn claim_idempotency_key(&mut self, key: &str) -> kv::Result<i64> {
        if key.len() > kv::KEY_BYTES_MAX {
            return Err(kv::Error::TooLarge(format!(
                "an idempotency key has at most {} bytes",
                kv::KEY_BYTES_MAX
            )));
        }
        let (index, key) = (IDEMPOTENCY_KEYS, key.as_bytes());
        let claim = LockRequest::key(index, key, Access::EXCLUSIVE);
        self.staging.await_index(index).await?;
        let view = self.acquire(claim.clone()).await?;
        // Not through our own writes: setting the same key twice is no proof of a commit.
        let committed = Reader::committed(&self.leader, &view);
        if committed.get(index, key).await?.is_some() {
            return Err(kv::Error::AlreadyCommitted);
        }
        if self.reader(&view, Sees::Everything).get(index, key).await?.is_some() {
            return Ok(0);
        }
        let row =
            cells::single(&format::encode(&Outcome { stamp: self.unique_id()?, ticket: None }));
        let growth = IndexSize { rows: 1, bytes: (key.len() + row.len()) as i64 };
        self.write(claim, (key, &[]), Pending::Put(row), growth).await?;
        Ok(growth.bytes)
    }

    /// Locks a ticket's lane, and returns what has been decided for the ticket, if anything.
    async fn lock_lane(&mut self, ticket: CommitToken) -> kv::Result<Option<Resolution>> {
        let outcome: Option<Outcome> = self.lock_record(LANES, &ticket.key()).await?;
        Ok(match outcome.and_then(|outcome| outcome.ticket) {
            Some(last) if last.sequence == ticket.sequence => Some(last.resolution),
            Some(last) => (last.sequence > ticket.sequence).then_some(Resolution::Expired),
            None => (ticket.issued <= self.leader.horizon().await?.tickets)
                .then_some(Resolution::Expired),
        })
    }

    fn decide(&mut self, ticket: CommitToken, resolution: Resolution) -> kv::Result<Resolution> {
        let decided = Decided { sequence: ticket.sequence, issued: ticket.issued, resolution };
        let outcome = Outcome { stamp: self.unique_id()?, ticket: Some(decided) };
        self.put_record(LANES, &ticket.key(), &outcome);
        Ok(outcome.ticket.expect("it was just made").resolution)
    }

    /// Adds the rows that will show that this transaction committed. If this one may be
    /// reading without locks, the lane is locked by a transaction of its own, which is returned.
    pub(crate) async fn record_outcome(
        &mut self,
        receipt: &mut Option<CommitRecord>,
    ) -> kv::Result<Option<LocalTransaction>> {
        if let Some(id) = self.id_if_assigned() {
            let outcome = Outcome { stamp: self.unique_id()?, ticket: None };
            self.put_record(TRANSACTIONS, &id.0.to_be_bytes(), &outcome);
        }
        let &mut Some(CommitRecord { ticket, ref mut note }) = receipt else { return Ok(None) };
        assert!(note.len() <= NOTE_BYTES_MAX);
        let mut lane = (!self.is_whole_writer()).then(|| self.leader.begin(None)).transpose()?;
        if lane.as_mut().unwrap_or(self).lock_lane(ticket).await?.is_some() {
            return Err(kv::Error::LeaderLost);
        }
        // A handover would have the successor record it instead.
        if let Resolution::Committed(kept) =
            self.decide(ticket, Resolution::Committed(std::mem::take(note)))?
        {
            *note = kept;
        }
        Ok(lane)
    }
}

impl Leader {
    /// Whether the commit that carried `ticket` happened. If it has not, it is barred for good.
    pub async fn resolve(self: &Arc<Self>, ticket: CommitToken) -> kv::Result<Resolution> {
        let mut transaction = self.begin(None)?;
        let known = transaction.lock_lane(ticket).await?;
        if known.is_none() {
            transaction.decide(ticket, Resolution::Aborted)?;
        }
        transaction.commit(None).await?;
        Ok(known.unwrap_or(Resolution::Aborted))
    }

    /// The transaction that has this id, while it runs.
    pub fn runner_of(&self, id: TransactionId) -> Option<crate::GlobalTxnId> {
        self.lock().ok()?.transactions.running.get(&id).copied()
    }

    pub async fn status_of(&self, id: TransactionId) -> kv::Result<TransactionStatus> {
        let give_up = self.env.now() + STUCK_AFTER;
        // Its client may have been told that a prepared transaction committed, so "in progress" is
        // no answer for one.
        let look = |shared: &mut Shared| match shared.is_prepared(id) {
            true => (self.env.now() >= give_up).then_some(Err(kv::Error::LeaderLost)),
            false => Some(self.unique_id().map(|next_id| {
                (shared.transactions.running.contains_key(&id), next_id, self.view(shared))
            })),
        };
        let (running, next_id, view) = self.until(look).await??;
        self.confirm().await?;
        let reader = Reader::committed(self, &view);
        Ok(if running {
            TransactionStatus::InProgress
        } else if id.0 >= next_id {
            TransactionStatus::InTheFuture
        } else if reader.get(TRANSACTIONS, &id.0.to_be_bytes()).await?.is_some() {
            TransactionStatus::Committed
        } else if id.0 < expiry::Horizon::read(&reader).await?.stamps {
            TransactionStatus::Expired
        } else {
            TransactionStatus::Aborted
        })
    }
}
