//! Claiming rows one at a time, once they have been picked. The rules are in `plan::scan`.

use std::sync::Arc;

use async_trait::async_trait;
use rookery_kv::{Sees, Wait};
use rookery_value::{Result, Value};
use rustc_hash::FxHashSet;

use super::frame::Charge;
use super::scan::row_is_locked;
use super::{Appetite, Cursor, Frame, Operator, all_hold};
use crate::catalog::row;
use crate::context::Context;
use crate::error::KvResult;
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
        'rows: while self.input.next(context, frame).await? {
            for lock in &self.plan.task.rows {
                if lock.once && may_repeat {
                    let key = frame[lock.row.key()].clone();
                    if !self.given.insert(key.clone()) {
                        continue 'rows;
                    }
                    self.charge.add_row(frame, [&key])?;
                }
                if !claim(lock, context, frame).await? {
                    continue 'rows;
                }
            }
            if all_hold(&self.plan.task.recheck, context, frame).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Locks a row and reads it again. Returns false if it is to be skipped, or has gone.
async fn claim(lock: &RowLock, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
    let (table, key) = (&lock.row.table, frame.key(&lock.row));
    if lock.contention != Contention::Wait
        && !context.kv.lock(table.rows, key, lock.access, Wait::No).await.sql()?
    {
        let skip = lock.contention == Contention::Skip;
        return if skip { Ok(false) } else { Err(row_is_locked(table)) };
    }
    let found =
        context.kv.get(table.rows, key, lock.access, Sees::EarlierStatements).await.sql()?;
    let Some(stored) = found else { return Ok(false) };
    row::decode(table, &stored, lock.decoded, frame.row_mut(&lock.row))?;
    if lock.once {
        frame[lock.row.stored()] = Value::from(stored);
    }
    Ok(true)
}
