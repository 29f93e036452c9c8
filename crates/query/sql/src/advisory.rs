//! Advisory locks: ordinary locks on keys of an index that never has a row.
//!
//! One for a transaction is taken by that transaction, so it ends with it, and a deadlock through
//! it is found like any other. One for a session is the [`crate::Session`]'s business.

use rookery_kv::{Access, IndexId, Transaction, Wait};
use rookery_value::{Error, Notice, Result, SqlState, Value};

use crate::Context;
use crate::error::KvResult;
use crate::expr::{Act, Effect};

/// No table has this id, since the catalog's start higher.
pub(crate) const LOCKS: IndexId = IndexId::ADVISORY_LOCKS;
/// For one transaction. Unlike locks on rows, many cannot be replaced by one on their range.
const TRANSACTION_LOCKS_MAX: usize = 250_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AdvisoryLock {
    /// A pair of integers names another lock than the `bigint` of the same bits.
    pub key: (bool, i64),
    pub is_shared: bool,
}

impl AdvisoryLock {
    /// False only under [`Wait::No`].
    pub async fn take(self, kv: &mut dyn Transaction, wait: Wait) -> Result<bool> {
        let key = self.encode_key();
        let access = if self.is_shared { Access::EXISTS } else { Access::EXCLUSIVE };
        kv.lock(LOCKS, &key, access, wait).await.sql()
    }

    pub fn encode_key(self) -> Vec<u8> {
        [&[self.key.0.into()][..], &self.key.1.to_be_bytes()].concat()
    }

    /// From a key of [`LOCKS`].
    pub(crate) fn decode_key(key: &[u8]) -> Option<(bool, i64)> {
        let (&is_pair, bits) = key.split_first()?;
        Some((is_pair != 0, i64::from_be_bytes(bits.try_into().ok()?)))
    }

    pub fn conflicts_with(self, other: AdvisoryLock) -> bool {
        self.key == other.key && !(self.is_shared && other.is_shared)
    }

    fn of(arguments: &[Value], is_shared: bool) -> AdvisoryLock {
        let int = |at: usize| arguments[at].as_int().unwrap_or_default();
        let key = match arguments.len() {
            1 => (false, int(0)),
            _ => (true, int(0) << 32 | int(1) & 0xffff_ffff),
        };
        AdvisoryLock { key, is_shared }
    }
}

pub fn functions() -> Vec<Effect> {
    let unlock_all = Effect::action("pg_advisory_unlock_all() -> void", |_, c| {
        Box::pin(async { c.session.unlock_all().map(|()| Value::Void) })
    });
    [overloads::<false>(""), overloads::<true>("_shared"), vec![unlock_all]]
        .into_iter()
        .flatten()
        .collect()
}

fn overloads<const SHARED: bool>(ending: &str) -> Vec<Effect> {
    let functions: [(&str, &str, Act); 5] = [
        ("pg_advisory_lock", "void", |a, c| {
            Box::pin(c.lock_for_session(AdvisoryLock::of(a, SHARED), Wait::Yes))
        }),
        ("pg_try_advisory_lock", "bool", |a, c| {
            Box::pin(c.lock_for_session(AdvisoryLock::of(a, SHARED), Wait::No))
        }),
        ("pg_advisory_xact_lock", "void", |a, c| {
            Box::pin(c.lock_for_transaction(AdvisoryLock::of(a, SHARED), Wait::Yes))
        }),
        ("pg_try_advisory_xact_lock", "bool", |a, c| {
            Box::pin(c.lock_for_transaction(AdvisoryLock::of(a, SHARED), Wait::No))
        }),
        ("pg_advisory_unlock", "bool", |a, c| Box::pin(c.unlock(AdvisoryLock::of(a, SHARED)))),
    ];
    let both = |(name, result, body): (&str, &str, Act)| {
        ["int8", "int4, int4"]
            .map(|key| Effect::action(format!("{name}{ending}({key}) -> {result}").leak(), body))
    };
    functions.into_iter().flat_map(both).collect()
}

impl Context<'_> {
    async fn lock_for_session(&mut self, lock: AdvisoryLock, wait: Wait) -> Result<Value> {
        if self.state.advisory.keys().any(|held| held.conflicts_with(lock)) {
            return Err(Error::unsupported(
                "locking for the session a key that its transaction holds",
            ));
        }
        self.state.session_has_waited |= wait == Wait::Yes;
        if let Some(spread) = self.kv.spread() {
            spread.outdate_draws();
        }
        Ok(answer(self.session.lock(lock, wait).await?, wait))
    }

    async fn lock_for_transaction(&mut self, lock: AdvisoryLock, wait: Wait) -> Result<Value> {
        self.session.refuse_if_reading_ahead()?;
        if self.session.prolong(lock)? {
            return Ok(answer(true, wait));
        }
        let held = &self.state.advisory;
        if held.len() >= TRANSACTION_LOCKS_MAX && !held.contains_key(&lock) {
            let message = format!("a transaction can hold {TRANSACTION_LOCKS_MAX} advisory locks");
            return Err(Error::new(SqlState::OUT_OF_MEMORY, message));
        }
        let is_taken = match lock.take(self.kv, wait).await {
            Err(error) if error.state == SqlState::READ_ONLY_SQL_TRANSACTION => {
                return self.lock_through_session(lock, wait).await;
            }
            taken => taken?,
        };
        self.state.asked_for_lock = true;
        if is_taken {
            let earlier = self.state.advisory.len();
            self.state.advisory.entry(lock).or_insert(earlier);
        }
        Ok(answer(is_taken, wait))
    }

    /// For a transaction that runs on a snapshot, and so can hold no lock itself.
    async fn lock_through_session(&mut self, lock: AdvisoryLock, wait: Wait) -> Result<Value> {
        let is_taken = self.session.lock(lock, wait).await?;
        if is_taken {
            self.session.prolong(lock)?;
            self.session.unlock(lock)?;
        }
        Ok(answer(is_taken, wait))
    }

    async fn unlock(&mut self, lock: AdvisoryLock) -> Result<Value> {
        let was_held = self.session.unlock(lock)?;
        if !was_held {
            let kind = if lock.is_shared { "ShareLock" } else { "ExclusiveLock" };
            let message = format!("you don't own a lock of type {kind}");
            self.session.notify(Notice::warning(SqlState::WARNING, message));
        }
        Ok(was_held.into())
    }
}

fn answer(is_taken: bool, wait: Wait) -> Value {
    if wait == Wait::Yes { Value::Void } else { is_taken.into() }
}
