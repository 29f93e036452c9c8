//! Claiming rows one at a time, once they have been picked. The rules are in `plan::scan`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_kv::{Access, KeyRange, Wait};
use rookery_value::{Result, Value};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::frame::Charge;
use super::scan::{is_outdated, row_is_locked};
use super::search::Search;
use super::{Appetite, Cursor, Frame, Operator};
use crate::catalog::{Oid, row};
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::{Slot, is_identical};
use crate::plan::{Contention, Locks, Over, RowLock, Step};

const CLAIMED_AHEAD_MAX: usize = 256;
/// With those that are taken, and those to choose from.
const READ_AHEAD_MAX: usize = 4096;
const CHOICE_MAX: usize = 1024;
const CHOICE_PER_ROUND: usize = 6;
const ROUNDS_COUNTED_MAX: u32 = 3;

pub(super) struct Locking {
    plan: Arc<Over<Locks>>,
    input: Cursor,
    /// The keys of the targets given so far, where a join could find one twice.
    given: FxHashSet<(Oid, Value)>,
    charge: Charge,
    /// How many more rows its reader is sure to ask for, if they may be claimed ahead.
    wanted: usize,
    /// The keys and slots of the rows that were read ahead for that. The first `settled` have been asked for.
    ahead: VecDeque<(Vec<u8>, Vec<Value>)>,
    settled: usize,
    /// How often it has asked for all that it wanted.
    rounds: u32,
    has_run_out: bool,
    has_limit: bool,
}

impl Over<Locks> {
    /// Whether a split tenant claims the rows that are wanted together: SKIP LOCKED on one plain table.
    pub(super) fn claims_together(&self) -> bool {
        let input = if let Step::Sort(sort) = &self.input.step { &sort.input } else { &self.input };
        matches!(&self.task.rows[..], [RowLock { contention: Contention::Skip, .. }])
            && matches!(input.step, Step::Scan(_))
    }

    fn slots(&self) -> Vec<Slot> {
        self.task.rows[0].row.slots().into_iter().collect()
    }
}

impl Locking {
    pub fn new(plan: &Arc<Over<Locks>>, appetite: Appetite) -> Locking {
        let input = plan.input.open_for(appetite.loosened());
        Locking {
            plan: plan.clone(),
            input,
            given: FxHashSet::default(),
            charge: Charge::default(),
            wanted: match appetite {
                Appetite::AtMost(rows) if plan.claims_together() => rows,
                _ => 0,
            },
            ahead: VecDeque::new(),
            settled: 0,
            rounds: 0,
            has_run_out: false,
            has_limit: matches!(appetite, Appetite::AtMost(_)),
        }
    }

    async fn next_candidate(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        if self.settled == 0 && self.wanted > 0 && context.kv.spread().is_some() {
            Box::pin(self.claim_ahead(context, frame)).await?;
        }
        self.settled = self.settled.saturating_sub(1);
        match self.ahead.pop_front() {
            Some((_, values)) => frame.fill(&self.plan.slots(), values),
            None => return Ok(!self.has_run_out && self.input.next(context, frame).await?),
        }
        Ok(true)
    }

    /// Reads as many rows as are wanted and not known to be taken, and claims them in one round. Each time that has
    /// not been enough, it reads more to choose from.
    async fn claim_ahead(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let (RowLock { row, access, .. }, slots) = (&self.plan.task.rows[0], self.plan.slots());
        let index = row.table.rows;
        let is_open = |context: &mut Context<'_>, key: &[u8]| {
            context.kv.spread().is_some_and(|it| !it.is_taken(index, key, *access))
        };
        let wanted = self.wanted.min(CLAIMED_AHEAD_MAX);
        let choice =
            CHOICE_MAX.min(wanted * CHOICE_PER_ROUND.pow(self.rounds.min(ROUNDS_COUNTED_MAX)));
        let mut open =
            Vec::from_iter((0..self.ahead.len()).filter(|&it| is_open(context, &self.ahead[it].0)));
        while open.len() < choice && self.ahead.len() < READ_AHEAD_MAX && !self.has_run_out {
            self.has_run_out = !self.input.next(context, frame).await?;
            if !self.has_run_out {
                open.extend(is_open(context, frame.key(row)).then_some(self.ahead.len()));
                self.ahead.push_back((frame.key(row).to_vec(), frame.save(&slots)));
            }
        }
        self.rounds += u32::from(open.len() >= wanted);
        let keys = Vec::from_iter(open.iter().map(|&it| &self.ahead[it].0[..]));
        let Some(spread) = context.kv.spread() else { return Ok(()) };
        let dealt_with = spread.claim_rows(index, &keys, *access, wanted).await.sql()?;
        self.settled = open.get(dealt_with).copied().unwrap_or(self.ahead.len());
        Ok(())
    }
}

impl Operator for Locking {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let may_repeat = !matches!(self.plan.input.step, Step::Scan(_) | Step::Subtables(_));
            let plan = self.plan.clone();
            let Locks { rows, order } = &plan.task;
            let mut searches = SmallVec::<[_; 1]>::new();
            for lock in rows.iter().flat_map(|it| [it].into_iter().chain(it.leaves.values())) {
                searches.extend(
                    lock.search
                        .map(|it| Search::of(it, lock, (order, self.has_limit), context, frame)),
                );
            }
            if rows.iter().any(|lock| lock.once)
                && let Some(key) = frame.changed.take_cancelled()
            {
                self.given.remove(&key);
            }
            'rows: while self.next_candidate(context, frame).await? {
                searches.iter().for_each(|search| search.come_to(frame));
                for lock in rows {
                    let lock = match lock.row.table.is_partitioned() {
                        true => crate::tree::given(lock.leaves.get(&frame.origin(&lock.row)))?,
                        false => lock,
                    };
                    if lock.once && may_repeat {
                        let key = frame[lock.row.key()].clone();
                        if !self.given.insert((lock.row.table.oid, key.clone())) {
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
                self.wanted = self.wanted.saturating_sub(1);
                return Ok(true);
            }
            searches.iter().for_each(|search| search.run_out());
            Ok(false)
        })
    }
}

/// Locks a row and reads it again. Returns false if it is to be skipped, or has gone.
async fn claim(lock: &RowLock, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
    let (table, key) = (&lock.row.table, frame.key(&lock.row));
    let Some(access) = attainable(lock, key, context).await? else { return Ok(false) };
    let found = context.get_in(frame.snapshot.as_deref(), (table.rows, key), access).await?;
    let Some(stored) = found else { return Ok(false) };
    if is_outdated((table.rows, key), context, frame).await? {
        return Ok(false);
    }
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
    if let Some(spread) = context.kv.spread().filter(|_| lock.contention == Contention::Skip) {
        spread.claim_rows(table.rows, &[key], access, 1).await.sql()?;
        if spread.pass_if_taken(table.rows, key, access) {
            return Ok(None);
        }
    }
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
    let held = context
        .kv
        .claims(table.rows, &row, Duration::ZERO)
        .await
        .map_err(crate::error::read_error)?;
    let is_unclaimed = match held.is_empty() {
        // It is held for reading, or its holder has committed meanwhile.
        true => context.kv.lock(table.rows, key, access, Wait::No).await.sql()?,
        false => !held.iter().any(|it| it.1.is_claim()),
    };
    Ok(is_unclaimed.then_some(access))
}
