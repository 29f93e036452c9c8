//! A long scan on several threads, in *morsels* (Leis et al., "Morsel-driven parallelism").
//!
//! Each job reads a stretch of keys, and puts its rows through the scan's pipeline.
//! The statement takes their results in order. Nothing knows where the keys lie, so each morsel is
//! as wide as the last one suggests. One that proves too wide leaves the rest, and one that is empty says where the next key is.
//!
//! Among neighbours the statement does each job itself, within its turns, and only waits for the disk elsewhere.
//!
//! A job stops short at rows that are costly, and the scan then goes on row by row.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::sample::log_distance;
use rookery_kv::{self as kv, IndexSize, KeyRange, PackedRows, RangeReader};
use rookery_value::Result;

use super::pipeline::{Morsel, Pipeline, Until};
use crate::context::Context;
use crate::error::KvResult;

/// A morsel is meant to have half of these.
const MORSEL_ROWS_MAX: usize = 8192;
const MORSEL_VALUES_MAX: usize = 32 << 10;
const MORSEL_BYTES_MAX: i64 = 1 << 20;
const TURN_ROWS_MAX: i64 = 1024;
const THREADS: usize = 4;
/// Beyond these, of one scan or of its tenant, only the morsel that is awaited is started.
const STARTED_MAX: usize = 2 * THREADS;
const TENANT_JOBS_MAX: usize = 2 * THREADS;

pub(super) struct Parallel {
    work: Work,
    /// Of all that is left to read, in order.
    parts: VecDeque<(KeyRange, Option<Job>)>,
    /// The binary logarithm of a morsel's width, as [`log_distance`] has it.
    width: f64,
}

type Job = BoxFuture<'static, Result<Done>>;

#[derive(Clone)]
struct Work {
    pipeline: Arc<Pipeline>,
    groups: bool,
    size_max: IndexSize,
}

struct Done {
    morsel: Morsel,
    /// The first key that it has not dealt with, unless the scan has no more.
    next: Option<Vec<u8>>,
    is_costly: bool,
    /// The least and the most that it suggests for the next.
    widths: [f64; 2],
}

impl Parallel {
    pub fn new(pipeline: Arc<Pipeline>, range: KeyRange, rows_max: Option<usize>) -> Parallel {
        let rows = (MORSEL_VALUES_MAX / pipeline.new_row().len().max(1))
            .min(rows_max.unwrap_or(MORSEL_ROWS_MAX)) as i64;
        let size_max = IndexSize { rows, bytes: MORSEL_BYTES_MAX };
        let work = Work { pipeline, groups: true, size_max };
        Parallel { work, parts: [(range, None)].into(), width: 0.0 }
    }

    /// Takes the next morsel and moves `scan` past it, unless there will be no more morsels.
    pub async fn next(
        &mut self,
        scan: &mut kv::Scan,
        groups: bool,
        context: &mut Context<'_>,
    ) -> Result<Option<Morsel>> {
        let is_over = self.parts.is_empty() || scan.range.is_empty();
        if is_over || context.state.nesting.never_waits || rookery_budget::is_memory_tight() {
            return Ok(None);
        }
        let Some(reader) = context.kv.share(scan).await.sql()? else { return Ok(None) };
        self.work.groups = groups;
        self.start_jobs(&reader, context);
        let Done { morsel, next, is_costly, widths } = match self.parts[0].1.take() {
            Some(job) => job.await?,
            None => {
                let part = self.parts[0].0.clone();
                self.work.run_here(&reader, part, context).await?
            }
        };
        self.width = self.width.max(widths[0]).min(widths[1]);
        match next {
            Some(next) => self.skip_to(next, scan),
            None => scan.range = KeyRange::EMPTY,
        }
        match is_costly || scan.range.is_empty() {
            true => self.parts.clear(),
            false => self.start_jobs(&reader, context),
        }
        Ok(Some(morsel))
    }

    fn skip_to(&mut self, key: Vec<u8>, scan: &mut kv::Scan) {
        while self.parts.pop_front_if(|(part, _)| !part.contains(&key)).is_some() {}
        self.parts.front_mut().into_iter().for_each(|(part, _)| part.start.clone_from(&key));
        scan.range.start = key;
    }

    fn start_jobs(&mut self, reader: &Arc<dyn RangeReader>, context: &Context<'_>) {
        for at in (0..THREADS).take_while(|_| !reader.is_among_neighbours()) {
            let is_busy = self.parts.iter().filter(|part| part.1.is_some()).count() >= STARTED_MAX
                || Arc::strong_count(&context.cache.scan_jobs) > TENANT_JOBS_MAX;
            let Some((part, job @ None)) = self.parts.get_mut(at).filter(|_| at == 0 || !is_busy)
            else {
                continue;
            };
            let cut = beyond(&part.start, self.width).filter(|cut| part.contains(cut));
            let rest = cut.map(|cut| KeyRange { end: part.end.replace(cut.clone()), start: cut });
            let (work, reader, part) = (self.work.clone(), reader.clone(), part.clone());
            let running = context.cache.scan_jobs.clone();
            *job = Some(Box::pin(context.aside(move || (work.run(&*reader, &part), running).0)));
            rest.into_iter().for_each(|rest| self.parts.insert(at + 1, (rest, None)));
        }
    }
}

/// The first rows of `part`, from memory, or else from the disk on another thread.
pub(super) async fn read_start(
    reader: &Arc<dyn RangeReader>,
    part: KeyRange,
    size_max: IndexSize,
) -> kv::Result<kv::RangeStart> {
    match reader.read(&part, size_max, false)? {
        (_, Some(next)) if next == part.start => reader.clone().read_aside(part, size_max).await,
        start => Ok(start),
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
    async fn run_here(
        &self,
        reader: &Arc<dyn RangeReader>,
        part: KeyRange,
        context: &mut Context<'_>,
    ) -> Result<Done> {
        let size_max =
            IndexSize { rows: self.size_max.rows.min(TURN_ROWS_MAX), bytes: MORSEL_BYTES_MAX / 4 };
        let (entries, next) = read_start(reader, part, size_max).await.sql()?;
        let done = self.evaluate(&entries, next, Until::TurnEnds);
        context.kv.yield_now().await;
        done
    }

    fn run(&self, reader: &dyn RangeReader, part: &KeyRange) -> Result<Done> {
        let (entries, next) = reader.read(part, self.size_max, true).sql()?;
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
        Ok(Done { widths, ..self.evaluate(&entries, next, Until::RowsAreCostly)? })
    }

    fn evaluate(&self, entries: &PackedRows, next: Option<Vec<u8>>, until: Until) -> Result<Done> {
        let morsel = self.pipeline.run(entries, self.groups, until)?;
        let left = entries.key(morsel.rows_read).map(<[u8]>::to_vec);
        let is_costly = left.is_some() && until == Until::RowsAreCostly;
        Ok(Done { morsel, next: left.or(next), is_costly, widths: [f64::MIN, 0.0] })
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
