//! Sampling an index's committed rows, outside any transaction and in a bounded number of seeks.
//!
//! An ordered store cannot be asked for a random row, and keys are far from evenly spread. So the
//! sample is *runs* of neighbours. How close their keys lie suggests how many rows are in the gap
//! between two runs, and the next run is read from the middle of the fullest gap.

use rookery_kv::sample::{SAMPLED_CELL_BYTES_MAX, SampledRun, diverging, log_distance};
use rookery_kv::{self as kv, Direction, IndexId, KeyRange, Pair, cells};

use crate::Leader;
use crate::reading::read::{Batch, Reader};

/// For a whole table. Each takes two seeks.
pub const SAMPLE_RUNS: usize = 40;
const RUN_ROWS: usize = 8;
const READ_BYTES_MAX: usize = 4 << 20;

struct Run {
    rows: Vec<Pair>,
    /// No row lies between this run and the next.
    meets_next: bool,
    /// The usual [`log_distance`] between keys, in each half. The halves may lie far apart.
    spacings: [Option<f64>; 2],
}

impl Leader {
    /// A transaction that was carried gets its successor's. It is empty if none is to be had.
    pub async fn sample_for_a_plan(&self, index: IndexId) -> Vec<SampledRun> {
        let here = self.sample(index, SAMPLE_RUNS).await;
        let runs = match self.successors_after(&here) {
            Some(leaders) => leaders.sample(self.partition(), index).await,
            None => here,
        };
        runs.unwrap_or_default()
    }

    /// At most `runs_max` runs. It takes no lock.
    pub async fn sample(&self, index: IndexId, runs_max: usize) -> kv::Result<Vec<SampledRun>> {
        let view = self.view(&mut *self.lock()?);
        let reader = &Reader::committed(self, &view);
        let read = move |range: KeyRange, direction, rows| async move {
            match range.is_empty() {
                true => Ok(Batch { rows: Vec::new(), through: None }),
                false => reader.scan_inline(index, &range, direction, rows).await,
            }
        };
        let rows = view.state.sizes.get(&index).map_or(0, |size| size.rows.max(0) as usize);
        sample(rows, runs_max.clamp(2, SAMPLE_RUNS), read).await
    }
}

async fn sample<F: Future<Output = kv::Result<Batch>>>(
    rows: usize,
    runs_max: usize,
    read: impl Fn(KeyRange, Direction, usize) -> F,
) -> kv::Result<Vec<SampledRun>> {
    let is_small = rows <= runs_max * RUN_ROWS;
    let count = if is_small { runs_max * RUN_ROWS + 1 } else { RUN_ROWS };
    let first = read(KeyRange::ALL, Direction::Forward, count).await?;
    let Some(through) = &first.through else {
        let alone = |(_, row): &Pair| SampledRun { rows: vec![shortened(row)], weight: 1.0 };
        return Ok(first.rows.iter().map(alone).collect());
    };
    let rest = KeyRange { start: KeyRange::successor(through), end: None };
    let mut last = read(rest, Direction::Backward, RUN_ROWS).await?;
    last.rows.reverse();
    let mut runs = vec![Run::new(first.rows, last.through.is_none()), Run::new(last.rows, true)];
    runs.retain(|run| !run.rows.is_empty());
    for _ in 2..runs_max {
        let bytes = runs.iter().flat_map(|run| &run.rows).map(|(key, row)| key.len() + row.len());
        let fullest = gaps(&runs).enumerate().max_by(|a, b| a.1.total_cmp(&b.1));
        let has_room = bytes.sum::<usize>() < READ_BYTES_MAX;
        let Some((at, _)) = fullest.filter(|(_, rows)| has_room && *rows > 0.0) else { break };
        let (start, end) = (KeyRange::successor(runs[at].last()), runs[at + 1].first().to_vec());
        let middle = midpoint(&start, &end);
        let (below, above) = (
            KeyRange { start, end: Some(middle.clone()) },
            KeyRange { start: middle, end: Some(end) },
        );
        let below = read(below, Direction::Backward, RUN_ROWS / 2).await?;
        let above = read(above, Direction::Forward, RUN_ROWS / 2).await?;
        runs[at].meets_next = below.through.is_none();
        let found = Vec::from_iter(below.rows.into_iter().rev().chain(above.rows));
        if !found.is_empty() {
            runs.insert(at + 1, Run::new(found, above.through.is_none()));
        }
    }
    Ok(weighed(&runs, rows as f64))
}

impl Run {
    fn new(rows: Vec<Pair>, meets_next: bool) -> Run {
        let spacing = |half: &[Pair]| {
            let mut steps =
                Vec::from_iter(half.windows(2).map(|it| log_distance(&it[0].0, &it[1].0)));
            steps.sort_by(f64::total_cmp);
            steps.get(steps.len() / 2).copied()
        };
        let (lower, upper) = rows.split_at(rows.len() / 2);
        Run { spacings: [lower, upper].map(spacing), rows, meets_next }
    }

    fn first(&self) -> &[u8] {
        &self.rows[0].0
    }

    fn last(&self) -> &[u8] {
        &self.rows[self.rows.len() - 1].0
    }
}

/// A guess at the rows between each run and the next. It is far too high where keys leave holes.
fn gaps(runs: &[Run]) -> impl Iterator<Item = f64> {
    runs.array_windows().map(|[before, after]| {
        // Mostly by the denser side: a guess that is too high is soon put right, and one too low never.
        let blend = |one: f64, other: f64| 0.75 * one.min(other) + 0.25 * one.max(other);
        match before.spacings[1].into_iter().chain(after.spacings[0]).reduce(blend) {
            _ if before.meets_next => 0.0,
            Some(spacing) => (log_distance(before.last(), after.first()) - spacing).exp2().max(1.0),
            None => 1.0,
        }
    })
}

/// As short as can be, so that it falls where one value of a leading column ends and the next begins. A longer
/// one would fall among the small numbers, which take most of the space, and whose spacing hides all the large ones.
fn midpoint(start: &[u8], end: &[u8]) -> Vec<u8> {
    let (shared, low, high) = diverging(start, end);
    let [low, high] = [low, high].map(|it| u16::from(it.to_be_bytes()[0]));
    let middle = [&start[..shared], &[(low + high).div_ceil(2) as u8]].concat();
    middle.max(start.to_vec()).min(end.to_vec())
}

/// Each run stands for itself, and for half of the gaps beside it. But the oldest rows and the newest
/// are often unlike the rest, so the runs at the ends leave their halves to their neighbours.
fn weighed(runs: &[Run], rows: f64) -> Vec<SampledRun> {
    let unread = (rows - runs.iter().map(|run| run.rows.len() as f64).sum::<f64>()).max(0.0);
    let gaps = Vec::from_iter(gaps(runs).map(|gap| gap.min(rows)));
    let scale = unread / gaps.iter().sum::<f64>().max(1.0);
    let sampled = |(at, run): (usize, &Run)| {
        let is_end = |at: usize| at == 0 || at + 1 == runs.len();
        let half = |gap: usize, other: usize| match (is_end(at), is_end(other)) {
            (true, false) => 0.0,
            (false, true) => gaps[gap],
            _ => gaps[gap] / 2.0,
        };
        let before = at.checked_sub(1).map_or(0.0, |other| half(other, other));
        let beside = before + if at < gaps.len() { half(at, at + 1) } else { 0.0 };
        let rows = Vec::from_iter(run.rows.iter().map(|(_, row)| shortened(row)));
        SampledRun { weight: rows.len() as f64 + scale * beside, rows }
    };
    runs.iter().enumerate().map(sampled).collect()
}

/// A cell that is kept in pieces is followed by its pointer, under the same column.
fn shortened(row: &[u8]) -> Vec<u8> {
    let (mut short, mut cells) = (Vec::new(), cells::iter(row).peekable());
    while let Some((column, bytes)) = cells.next() {
        let is_long = cells.next_if(|next| next.0 == column).is_some()
            || bytes.is_some_and(|bytes| bytes.len() > SAMPLED_CELL_BYTES_MAX);
        let long = [0; SAMPLED_CELL_BYTES_MAX + 1];
        cells::push(&mut short, (column, if is_long { Some(&long) } else { bytes }));
    }
    short
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::hash::BuildHasher;
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use rustc_hash::FxBuildHasher;

    use super::*;

    /// As in SQL's keys, a small one is one byte, and any other begins with its length.
    fn number(n: u64) -> Vec<u8> {
        if n < 110 {
            return vec![0x88 + n as u8];
        }
        let bytes = Vec::from_iter(n.to_be_bytes().into_iter().skip_while(|&byte| byte == 0));
        [&[0xf5 + bytes.len() as u8][..], &bytes].concat()
    }

    #[test]
    fn a_sample_stands_for_all_parts_of_an_index_and_costs_the_same_at_any_size() {
        let shapes: [fn(u64) -> Vec<u8>; 6] = [
            number,
            |n| number(1_000_000_007 + 1000 * n),
            |n| FxBuildHasher.hash_one(n).to_be_bytes().to_vec(),
            |n| format!("order-{n:08}").into_bytes(),
            |n| [number(n % 4 + 1), number(n / 4)].concat(),
            |n| [number(n % 9 + 1), number(n / 9)].concat(),
        ];
        for (shape, key) in shapes.into_iter().enumerate() {
            for count in [0, 1, 320, 321, 5000, 300_000] {
                let mut keys = Vec::from_iter((1..=count as u64).map(key));
                keys.sort();
                let (seeks, rows_read) = (Cell::new(0), Cell::new(0));
                let read = |range: KeyRange, direction, rows: usize| {
                    let from = keys.partition_point(|key| *key < range.start);
                    let to =
                        keys.partition_point(|key| range.end.as_ref().is_none_or(|end| key < end));
                    let places = match direction {
                        Direction::Forward => Vec::from_iter((from..to).take(rows)),
                        Direction::Backward => Vec::from_iter((from..to).rev().take(rows)),
                    };
                    seeks.update(|seeks| seeks + 1);
                    rows_read.update(|read| read + places.len());
                    let through = places.get(rows - 1).map(|&at| keys[at].clone());
                    let pair = |at: usize| (keys[at].clone(), cells::single(&at.to_le_bytes()));
                    let rows = places.into_iter().map(pair).collect();
                    std::future::ready(Ok(Batch { rows, through }))
                };
                let polled = pin!(sample(count, SAMPLE_RUNS, read))
                    .poll(&mut Context::from_waker(Waker::noop()));
                let Poll::Ready(Ok(runs)) = polled else { panic!("nothing here waits or fails") };
                assert!(seeks.get() < 80 && rows_read.get() <= 320, "{shape} {count}");
                // Nine leading values leave four runs for each, and the holes within each take some of those.
                let (mut before, tolerance) = (0.0, if shape == 5 { 0.3 } else { 0.2 });
                for run in &runs {
                    let place =
                        usize::from_le_bytes(cells::first(&run.rows[0]).try_into().unwrap());
                    let error = (before + run.weight / 2.0 - place as f64).abs();
                    assert!(
                        error <= 1.0 + tolerance * count as f64,
                        "{shape} {count}: {error} at {place}"
                    );
                    before += run.weight;
                }
                assert!((before - count as f64).abs() < 1.0, "{shape} {count}: {before}");
            }
        }
    }
}
