//! How many of a table's rows share a value, for each column, from a small sample.
//!
//! A table is sampled when a join of it is first planned, and again once it has doubled or halved.
//! Nothing is stored or locked, and nothing is done for a tenant that joins nothing.
//!
//! Rows cannot be drawn at random from an ordered store, so the sample is a few *runs* of
//! neighbours. Neighbours are alike, which defeats the usual estimates of distinct values. So what
//! is measured is how often two rows agree: within a run, that shows values that lie together, and
//! between runs, values that lie everywhere. Common values weigh more, as they do in a join.

use std::hash::BuildHasher;

use rookery_kv::{Access, ColumnId, Direction, KeyRange, Pair, Scan, Sees, Transaction, cells};
use rookery_value::Result;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::catalog::{Column, Table};
use crate::error::KvResult;

const RUNS: usize = 16;
const RUN_ROWS: usize = 32;
/// The bytes of a key that are chosen, one after another, to find where a run starts.
const DESCENT_MAX: usize = 6;
const STALE_FACTOR: i64 = 2;

pub struct Statistics {
    rows: i64,
    /// The share of the rows that have the value that some one row has.
    shares: FxHashMap<ColumnId, f64>,
}

/// For each column, a hash of its value unless that is NULL.
type Sampled = Vec<Option<u64>>;

impl Statistics {
    /// Any plan will do for a smaller table.
    pub const ROWS_MIN: i64 = 16;

    pub async fn gather(kv: &mut dyn Transaction, table: &Table) -> Result<Statistics> {
        let (rows, mut sampler) = (kv.size(table.rows).rows.max(1), Sampler { kv, table });
        let is_small = rows <= (RUNS * RUN_ROWS) as i64;
        let (mut starts, mut runs, mut unread) = (vec![Vec::new()], Vec::new(), Vec::new());
        for run in (1..RUNS).filter(|_| !is_small) {
            starts.push(sampler.landing(run).await?);
        }
        starts.sort();
        for start in starts {
            let range = KeyRange { start: start.max(unread.clone()), end: None };
            let count = if is_small { RUNS * RUN_ROWS } else { RUN_ROWS };
            let run = sampler.read(range, Direction::Forward, count).await?;
            run.last().inspect(|last| unread = KeyRange::successor(&last.0));
            runs.push(run.iter().map(|(_, row)| hashes(table, row)).collect());
        }
        let share = |(at, column): (usize, &Column)| (column.id, share(&runs, at, rows as f64));
        Ok(Statistics { rows, shares: table.columns.iter().enumerate().map(share).collect() })
    }

    pub fn fit(&self, rows: i64) -> bool {
        self.rows.max(rows) / STALE_FACTOR < self.rows.min(rows)
    }

    pub fn share(&self, column: ColumnId) -> Option<f64> {
        self.shares.get(&column).copied()
    }
}

struct Sampler<'a> {
    kv: &'a mut dyn Transaction,
    table: &'a Table,
}

impl Sampler<'_> {
    async fn read(
        &mut self,
        range: KeyRange,
        direction: Direction,
        count: usize,
    ) -> Result<Vec<Pair>> {
        let (index, access, sees) = (self.table.rows, Access::UNLOCKED, Sees::Everything);
        let mut scan = Scan { index, range, direction, access, sees, limit: Some(count) };
        self.kv.scan(&mut scan).await.sql()
    }

    async fn edge(&mut self, range: KeyRange, direction: Direction) -> Result<Vec<u8>> {
        Ok(self.read(range, direction, 1).await?.pop().map(|(key, _)| key).unwrap_or_default())
    }

    /// Some key. It narrows the keys down at the first byte in which they differ, again and again.
    async fn landing(&mut self, run: usize) -> Result<Vec<u8>> {
        let mut range = KeyRange::ALL;
        let mut first = self.edge(range.clone(), Direction::Forward).await?;
        for depth in 0..DESCENT_MAX {
            let last = self.edge(range, Direction::Backward).await?;
            let Some(at) = first.iter().zip(&last).position(|(low, high)| low != high) else {
                break;
            };
            let choices = u64::from(last[at].saturating_sub(first[at])) + 1;
            first[at] += (FxBuildHasher.hash_one((run, depth)) % choices) as u8;
            first.truncate(at + 1);
            first = self.edge(KeyRange { start: first, end: None }, Direction::Forward).await?;
            range = KeyRange::prefixed(&first[..first.len().min(at + 1)]);
        }
        Ok(first)
    }
}

fn hashes(table: &Table, row: &[u8]) -> Sampled {
    let own: FxHashMap<_, _> = cells::iter(row).collect();
    let cell = |column: &Column| {
        let cell = own.get(&column.id).copied().unwrap_or(column.missing.as_deref());
        cell.map(|bytes| FxBuildHasher.hash_one(bytes))
    };
    table.columns.iter().map(cell).collect()
}

fn share(runs: &[Vec<Sampled>], column: usize, rows: f64) -> f64 {
    // Both count ordered pairs of rows, each row with itself too: all, and those that agree.
    let pairs = |sample: &mut dyn Iterator<Item = &Sampled>| {
        let mut counts = FxHashMap::<u64, f64>::default();
        sample.filter_map(|row| row[column]).for_each(|it| *counts.entry(it).or_default() += 1.0);
        (counts.values().sum::<f64>().powi(2), counts.values().map(|it| it * it).sum::<f64>())
    };
    let (all, agreeing) = pairs(&mut runs.iter().flatten());
    let (all_within, agreeing_within) = runs
        .iter()
        .map(|run| pairs(&mut run.iter()))
        .fold((0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1));
    let everywhere = (agreeing - agreeing_within) / (all - all_within).max(1.0);
    let mut together = agreeing_within / all.sqrt().max(1.0);
    // A value that outlasts its run has more rows than that, and fewer than lie between two runs.
    if runs.len() > 1 && agreeing_within > 0.8 * all_within {
        together = (together * rows / RUNS as f64).sqrt();
    }
    everywhere.max(together.max(1.0) / rows).min(1.0)
}
