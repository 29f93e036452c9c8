//! Claiming rows one at a time, once they have been picked. The rules are in `plan::scan`.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use rookery_kv::{Access, KeyRange, Wait};
use rookery_value::{Result, Value};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::frame::Charge;
use super::scan::row_is_locked;
use super::search::Search;
use super::{Appetite, Cursor, Frame, Operator};
use crate::catalog::row;
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::is_identical;
use crate::plan::{Contention, Locks, Over, RowLock, Step};

pub(super) struct Locking {
    plan: Arc<Over<Locks>>,
    input: Cursor,
    /// The keys of the targets given so far, where a join could find one twice.
    given: FxHashSet<Value>,
    charge: Charge,
}

impl Locking {
    pub fn new(plan: &Arc<Over<Locks>>, appetite: Appetite) -> Locking {
        let input = plan.input.open_for(appetite.loosened());
        Locking {
            plan: plan.clone(),
            input,
            given: FxHashSet::default(),
            charge: Charge::default(),
        }
    }
}

#[async_trait]
impl Operator for Locking {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let may_repeat = !matches!(self.plan.input.step, Step::Scan(_));
        let Locks { rows, order } = &self.plan.task;
        let mut searches = SmallVec::<[_; 1]>::new();
        for lock in rows {
            searches.extend(lock.search.map(|it| Search::of(it, &lock.row, order, context, frame)));
        }
        'rows: while self.input.next(context, frame).await? {
            searches.iter().for_each(|search| search.come_to(frame));
            for lock in rows {
                if lock.once && may_repeat {
                    let key = frame[lock.row.key()].clone();
                    if !self.given.insert(key.clone()) {
                        continue 'rows;
                    }
                    self.charge.add_row(frame, [&key])?;
                }
                let is_claimed = claim(lock, context, frame).await?;
                let search = lock.search.and_then(|cache| Search::begun(cache, frame));
                search.inspect(|search| search.note_try(frame.key(&lock.row), is_claimed));
                if !is_claimed {
                    continue 'rows;
                }
            }
            return Ok(true);
        }
        searches.iter().for_each(|search| search.run_out());
        Ok(false)
    }
}

/// Locks a row and reads it again. Returns false if it is to be skipped, or has gone.
async fn claim(lock: &RowLock, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
    let (table, key) = (&lock.row.table, frame.key(&lock.row));
    let Some(access) = attainable(lock, key, context).await? else { return Ok(false) };
    let found = context.get_in(frame.snapshot.as_deref(), (table.rows, key), access).await?;
    let Some(stored) = found else { return Ok(false) };
    let picked = frame.save(&lock.watched);
    row::decode(table, &stored, lock.decoded, frame.row_mut(&lock.row))?;
    if !lock.watched.iter().zip(&picked).all(|(&slot, then)| is_identical(&frame[slot], then)) {
        // A join may bring the row again, without reading it again.
        frame.fill(&lock.watched, picked);
        return Ok(false);
    }
    if lock.once {
        frame[lock.row.stored()] = Value::from(stored);
    }
    Ok(true)
}

/// The lock to read the row with, unless it is to be skipped.
async fn attainable(
    lock: &RowLock,
    key: &[u8],
    context: &mut Context<'_>,
) -> Result<Option<Access>> {
    let (table, access) = (&lock.row.table, lock.access);
    if lock.contention == Contention::Wait
        || context.kv.lock(table.rows, key, access, Wait::No).await.sql()?
    {
        return Ok(Some(access));
    }
    // L5.
    let weaker = access.beside_readers();
    if weaker != access && context.kv.lock(table.rows, key, weaker, Wait::No).await.sql()? {
        return Ok(Some(weaker));
    }
    if lock.contention == Contention::Fail {
        return Err(row_is_locked(table));
    }
    // L6.
    let row = KeyRange::only(key);
    let held = context.kv.claims(table.rows, &row, Duration::ZERO).await.sql()?;
    let is_unclaimed = match held.is_empty() {
        // It is held for reading, or its holder has committed meanwhile.
        true => context.kv.lock(table.rows, key, access, Wait::No).await.sql()?,
        false => !held.iter().any(|it| it.1.is_claim()),
    };
    Ok(is_unclaimed.then_some(access))
}
