//! A long scan on several threads, in *morsels* (Leis et al., "Morsel-driven parallelism").
//!
//! Each job reads a stretch of keys, decodes and filters its rows, and groups them if a grouping is to
//! follow. The statement takes their results in order. Nothing knows where the keys lie, so each morsel is
//! as wide as the last one suggests. One that proves too wide leaves the rest, and one that is empty says where the next key is.
//!
//! A job stops short at a row that fails or is costly, and the scan then goes on without threads.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_function::Effort;
use rookery_kv::sample::log_distance;
use rookery_kv::{self as kv, ColumnSet, IndexSize, KeyRange, RangeReader};
use rookery_value::{Result, Value};

use super::Frame;
use super::fragment::{Folder, Partial, all_hold};
use super::pushdown::Packer;
use crate::catalog::row;
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::{Expr, NoSession};
use crate::plan::{Grouping, Scan};

/// A morsel is meant to have half of these.
const MORSEL_ROWS_MAX: usize = 8192;
const MORSEL_VALUES_MAX: usize = 32 << 10;
const MORSEL_BYTES_MAX: i64 = 1 << 20;
const THREADS: usize = 4;
/// Beyond these, of one scan or of its tenant, only the morsel that is awaited is started.
const STARTED_MAX: usize = 2 * THREADS;
const TENANT_JOBS_MAX: usize = 2 * THREADS;
/// Rows are costly if so few of them take a whole turn.
const COSTLY_ROWS: usize = 64;

pub(super) struct Parallel {
    work: Arc<Work>,
    /// Of all that is left to read, in order.
    parts: VecDeque<(KeyRange, Option<Job>)>,
    /// The binary logarithm of a morsel's width, as [`log_distance`] has it.
    width: f64,
    folds: bool,
    rows: usize,
    values: std::vec::IntoIter<Value>,
    /// Of the row that was given last, if it stands for a group.
    pub states: Vec<Value>,
    state_count: usize,
}

type Job = BoxFuture<'static, kv::Result<Morsel>>;

struct Work {
    plan: Arc<Scan>,
    /// The positions of the columns that are decoded.
    columns: Vec<usize>,
    /// The first of the scan's tests.
    filter: Vec<Expr>,
    folder: Option<Folder>,
    size_max: IndexSize,
}

#[derive(Default)]
struct Morsel {
    rows_read: usize,
    rows: usize,
    /// For one row after another, its columns and then its states.
    values: Vec<Value>,
    state_count: usize,
    /// The first key that it has not dealt with, unless the scan has no more.
    next: Option<Vec<u8>>,
    is_stuck: bool,
    /// The least and the most that it suggests for the next.
    widths: [f64; 2],
}

impl Parallel {
    pub fn new(
        plan: &Arc<Scan>,
        grouping: Option<&Grouping>,
        range: KeyRange,
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Parallel {
        let all = plan.row.table.columns.iter().enumerate();
        let decoded = all.clone().filter(|(at, it)| {
            plan.decoded.overlaps(ColumnSet::of(it.id)) || plan.covered.has(*at)
        });
        let columns = Vec::from_iter(decoded.map(|it| it.0));
        let mut packer = Packer::new(plan, context, frame);
        packer.columns = all.map(|it| plan.row.slot(it.0)).collect();
        let filter =
            Vec::from_iter(plan.filter.iter().map_while(|test| packer.expr(test)).map(Expr::from));
        let grouping = grouping
            .filter(|_| filter.len() == plan.filter.len())
            .and_then(|it| packer.grouping(it));
        let folder = grouping.map(|(keys, calls)| Folder::new(keys, calls));
        let rows = (MORSEL_VALUES_MAX / columns.len().max(1)).min(MORSEL_ROWS_MAX) as i64;
        let size_max = IndexSize { rows, bytes: MORSEL_BYTES_MAX };
        let (rows, values, states, state_count) = Default::default();
        let (folds, parts) = (folder.is_some(), [(range, None)].into());
        let work = Arc::new(Work { plan: plan.clone(), columns, filter, folder, size_max });
        Parallel { work, parts, width: 0.0, folds, rows, values, states, state_count }
    }

    /// Puts the present morsel's next row in the frame, and says how many of the scan's tests it has passed.
    #[inline]
    pub fn give(&mut self, frame: &mut Frame) -> Option<usize> {
        self.rows = self.rows.checked_sub(1)?;
        let row = frame.row_mut(&self.work.plan.row);
        self.work.columns.iter().zip(&mut self.values).for_each(|(&at, value)| row[at] = value);
        self.states.clear();
        self.states.extend(self.values.by_ref().take(self.state_count));
        Some(self.work.filter.len())
    }

    /// Takes the next morsel and moves `scan` past it. Says how many rows that has read, or `None` if there will be no more morsels.
    pub async fn advance(
        &mut self,
        scan: &mut kv::Scan,
        context: &mut Context<'_>,
    ) -> Result<Option<usize>> {
        let is_over = self.parts.is_empty() || scan.range.is_empty();
        if is_over || context.state.nesting.never_waits || rookery_budget::is_memory_tight() {
            return Ok(None);
        }
        let Some(reader) = context.kv.share(scan).await.sql()? else { return Ok(None) };
        self.start_jobs(&reader, context);
        let Some((part, Some(job))) = self.parts.pop_front() else { return Ok(None) };
        let morsel = job.await.sql()?;
        self.width = self.width.max(morsel.widths[0]).min(morsel.widths[1]);
        self.folds &= 4 * morsel.rows < morsel.rows_read + COSTLY_ROWS;
        (self.rows, self.values, self.state_count) =
            (morsel.rows, morsel.values.into_iter(), morsel.state_count);
        self.parts.push_front((part, None));
        match morsel.next {
            Some(next) => self.skip_to(next, scan),
            None => scan.range = KeyRange::EMPTY,
        }
        match morsel.is_stuck || scan.range.is_empty() {
            true => self.parts.clear(),
            false => self.start_jobs(&reader, context),
        }
        Ok(Some(morsel.rows_read))
    }

    fn skip_to(&mut self, key: Vec<u8>, scan: &mut kv::Scan) {
        while self.parts.pop_front_if(|(part, _)| !part.contains(&key)).is_some() {}
        self.parts.front_mut().into_iter().for_each(|(part, _)| part.start.clone_from(&key));
        scan.range.start = key;
    }

    fn start_jobs(&mut self, reader: &Arc<dyn RangeReader>, context: &Context<'_>) {
        for at in 0..THREADS {
            let is_busy = self.parts.iter().filter(|part| part.1.is_some()).count() >= STARTED_MAX
                || Arc::strong_count(&context.cache.scan_jobs) > TENANT_JOBS_MAX;
            let Some((part, job @ None)) = self.parts.get_mut(at).filter(|_| at == 0 || !is_busy)
            else {
                continue;
            };
            let cut = beyond(&part.start, self.width).filter(|cut| part.contains(cut));
            let rest = cut.map(|cut| KeyRange { end: part.end.replace(cut.clone()), start: cut });
            let (work, reader, part, folds) =
                (self.work.clone(), reader.clone(), part.clone(), self.folds);
            let running = context.cache.scan_jobs.clone();
            *job = Some(Box::pin(
                context.aside(move || (work.run(&*reader, &part, folds), running).0),
            ));
            rest.into_iter().for_each(|rest| self.parts.insert(at + 1, (rest, None)));
        }
    }
}

/// The key that lies about so far beyond another, and always some way, unless that is beyond all keys.
fn beyond(key: &[u8], log_distance: f64) -> Option<Vec<u8>> {
    let bytes = (-log_distance / 8.0).ceil().max(0.0) as usize + 1;
    let mut carry = (log_distance.min(0.0) + 8.0 * bytes as f64).exp2() as u64;
    let mut sum = key.to_vec();
    sum.resize(bytes, 0);
    for byte in sum.iter_mut().rev() {
        carry += u64::from(*byte);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    (carry == 0).then_some(sum)
}

impl Work {
    fn run(&self, reader: &dyn RangeReader, part: &KeyRange, folds: bool) -> kv::Result<Morsel> {
        let (entries, next) = reader.read(part, self.size_max)?;
        let (size, most) = (entries.size(), self.size_max);
        let fullness =
            (size.rows as f64 / most.rows as f64).max(size.bytes as f64 / most.bytes as f64);
        let ends = entries.iter().next().zip(entries.iter().skip(1).last());
        let widths = match (ends, &part.end) {
            (Some((first, last)), _) if fullness >= 1.0 => [log_distance(first.0, last.0) - 1.0; 2],
            (_, Some(end)) => {
                [log_distance(&part.start, end) - (2.0 * fullness).max(0.25).log2(), 0.0]
            }
            (_, None) => [f64::MIN, 0.0],
        };
        let mut morsel = Morsel { next, widths, ..Morsel::default() };
        let mut folder = self.folder.as_ref().filter(|_| folds).map(Folder::anew);
        let (plan, mut session, mut turn_began) = (&*self.plan, NoSession::default(), 0);
        let (mut row, reads_entries) =
            (vec![Value::Null; plan.row.table.columns.len()], plan.reads_entries());
        for (key, stored) in entries.iter() {
            if morsel.is_stuck {
                morsel.next = Some(key.to_vec());
                break;
            }
            let row_key =
                if reads_entries && !self.columns.is_empty() { row::pointer(stored) } else { key };
            let mut take = || -> Result<()> {
                plan.decode_into(key, (row_key, stored), &mut row)?;
                match (all_hold(&self.filter, &mut session, &row)?, &mut folder) {
                    (true, Some(folder)) => folder.add(&mut session, &row)?,
                    (true, None) => self.send(&mut row, Vec::new(), &mut morsel),
                    (false, _) => {}
                }
                Ok(())
            };
            // Its groups may have taken a part of the row, so the scan must read the whole morsel again.
            if take().is_err() {
                return Ok(Morsel {
                    next: entries.iter().next().map(|it| it.0.to_vec()),
                    is_stuck: true,
                    ..Morsel::default()
                });
            }
            morsel.rows_read += 1;
            if session.effort.is_turn_over() {
                morsel.is_stuck = morsel.rows_read - turn_began < COSTLY_ROWS;
                (session.effort, turn_began) = (Effort::default(), morsel.rows_read);
            }
        }
        for Partial { mut row, states } in folder.into_iter().flat_map(Folder::partials) {
            self.send(&mut row, states, &mut morsel);
        }
        Ok(morsel)
    }

    #[inline]
    fn send(&self, row: &mut [Value], states: Vec<Value>, morsel: &mut Morsel) {
        (morsel.rows, morsel.state_count) = (morsel.rows + 1, states.len());
        morsel.values.extend(self.columns.iter().map(|&at| std::mem::take(&mut row[at])));
        morsel.values.extend(states);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_lies_as_far_beyond_its_key_as_was_asked() {
        for (key, other) in
            [(&[1, 255, 7][..], &[2, 0, 9][..]), (&[9], &[9, 0, 0, 1]), (&[3, 255, 255, 1], &[200])]
        {
            let distance = log_distance(key, other);
            let cut = beyond(key, distance).unwrap();
            assert!(*cut > *key && (log_distance(key, &cut) - distance).abs() < 0.1, "{cut:?}");
        }
        assert_eq!(
            (beyond(&[255], -7.0), beyond(&[0], 0.0), beyond(&[0], 90.0)),
            (None, None, None)
        );
    }
}
