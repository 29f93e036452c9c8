//! An external merge sort. Rows are sorted in short runs as they come and merged as they go, so
//! that no one call keeps the thread for long.
//!
//! When memory runs short, the runs in memory are merged into one on disk. A merge needs a block
//! of memory for each run, so once [`FAN_IN`] runs on disk have been through equally many merges,
//! they are merged into one.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_value::key::Order;
use rookery_value::{Result, Value};
use serde::{Deserialize, Serialize};

use super::frame::Charge;
use super::scan::Scanning;
use super::ties::Ties;
use super::{Appetite, Frame, Operator, SpillQueue};
use crate::context::Context;
use crate::plan::{Over, Sort, SortKey, Step};

const RUN_ROWS: usize = 8192;
/// A sort of which few rows are wanted drops the others once it has this many.
const PRUNED_ROWS_MIN: usize = 256;
const FAN_IN: usize = 32;

/// A value that compares as its sort key says.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ranked(pub Value, pub Order);

impl Ord for Ranked {
    fn cmp(&self, other: &Ranked) -> Ordering {
        compare(&self.0, &other.0, self.1)
    }
}

impl PartialOrd for Ranked {
    fn partial_cmp(&self, other: &Ranked) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[inline]
pub(super) fn compare(a: &Value, b: &Value, order: Order) -> Ordering {
    let reversed = if a.is_null() || b.is_null() { order.nulls_first } else { order.descending };
    if reversed { b.cmp(a) } else { a.cmp(b) }
}

/// Rows with equal keys stay in the order that they came in.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Entry {
    pub key: Vec<Ranked>,
    arrival: usize,
    pub row: Vec<Value>,
}

/// Rows go in by `push`, and then come out in order by `pop`.
#[derive(Default)]
pub(super) struct Sorter {
    /// If set, rows after this many will not be asked for.
    wanted: Option<usize>,
    /// No row that comes after this in the first key will be among those.
    cutoff: Option<Value>,
    arrivals: usize,
    unsorted: Vec<Entry>,
    /// The runs in memory, and once rows come out, those on disk too.
    merge: Merge,
    /// The runs on disk, each with the number of merges that it has been through, the most first.
    spilled: Vec<(usize, SpillQueue)>,
    charge: Charge,
}

#[derive(Default)]
struct Merge {
    runs: Vec<Run>,
    /// The first entry of each run.
    heads: BinaryHeap<Reverse<(Entry, usize)>>,
}

enum Run {
    InMemory(std::vec::IntoIter<Entry>),
    OnDisk(SpillQueue),
}

impl Sorter {
    /// Takes `row`, under the keys of the frame's present row.
    pub async fn push(
        &mut self,
        keys: &[SortKey],
        row: Vec<Value>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let mut key = Vec::with_capacity(keys.len());
        for SortKey { expr, order } in keys {
            key.push(Ranked(expr.value(context, frame).await?, *order));
        }
        self.insert(key, row, context, frame).await
    }

    /// Takes `row` under `key`, for a step that only needs equal keys to come out together.
    pub async fn push_under(
        &mut self,
        key: Vec<Value>,
        row: Vec<Value>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let key = key.into_iter().map(|value| Ranked(value, Order::ASCENDING)).collect();
        self.insert(key, row, context, frame).await
    }

    async fn insert(
        &mut self,
        key: Vec<Ranked>,
        row: Vec<Value>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let entry = Entry { key, arrival: self.arrivals, row };
        self.arrivals += 1;
        entry.charge(&mut self.charge, frame)?;
        self.unsorted.push(entry);
        let should_spill = self.charge.should_spill();
        let is_prunable = |wanted| wanted <= self.unsorted.len() / 2 && self.merge.runs.is_empty();
        match self.wanted {
            _ if self.unsorted.len() < PRUNED_ROWS_MIN && !should_spill => {}
            Some(wanted) if is_prunable(wanted) => {
                let first_dropped = self.unsorted.select_nth_unstable(wanted).1;
                self.cutoff = first_dropped.key.first().map(|ranked| ranked.0.clone());
                self.unsorted.truncate(wanted);
                self.charge = Charge::default();
                self.unsorted.iter().try_for_each(|entry| entry.charge(&mut self.charge, frame))?;
            }
            _ if should_spill => Box::pin(self.spill(context, frame)).await?,
            _ if self.unsorted.len() < RUN_ROWS => {}
            _ => self.close_run().await?,
        }
        Ok(())
    }

    async fn spill(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        self.close_run().await?;
        for merges in 0.. {
            let (mut merge, mut run) = (std::mem::take(&mut self.merge), SpillQueue::default());
            for _ in 0..self.wanted.unwrap_or(usize::MAX) {
                let Some(entry) = merge.pop().await? else { break };
                run.push(&entry, context).await?;
                frame.take_turns(context).await;
            }
            run.flush(context).await?;
            self.spilled.push((merges, run));
            self.charge = Charge::default();
            let first = self.spilled.partition_point(|(more, _)| *more > merges);
            if self.spilled.len() - first < FAN_IN {
                break;
            }
            self.merge_spilled_from(first).await?;
        }
        Ok(())
    }

    pub async fn pop(&mut self) -> Result<Option<Entry>> {
        if !self.unsorted.is_empty() || !self.spilled.is_empty() {
            self.close_run().await?;
            self.merge_spilled_from(0).await?;
        }
        self.merge.pop().await
    }

    /// Whether the frame's present row cannot be among those that are wanted.
    #[inline]
    fn is_hopeless(
        &self,
        keys: &[SortKey],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        let Some(cutoff) = self.cutoff.as_ref().filter(|_| !keys[0].expr.is_volatile()) else {
            return Ok(false);
        };
        let value = keys[0].expr.value_now(context, frame)?;
        Ok(value.is_some_and(|value| compare(&value, cutoff, keys[0].order).is_gt()))
    }

    /// Whether no entry is left. Only after a `pop`, or before any `push`.
    pub fn is_drained(&self) -> bool {
        self.merge.heads.is_empty()
    }

    /// Whether the next entry has this key. Only after a `pop`.
    pub fn is_next(&self, key: &[Ranked]) -> bool {
        self.merge.heads.peek().is_some_and(|Reverse((next, _))| next.key == key)
    }

    async fn close_run(&mut self) -> Result<()> {
        self.unsorted.sort_unstable();
        self.merge.add(Run::InMemory(std::mem::take(&mut self.unsorted).into_iter())).await
    }

    async fn merge_spilled_from(&mut self, first: usize) -> Result<()> {
        for (_, run) in self.spilled.split_off(first) {
            self.merge.add(Run::OnDisk(run)).await?;
        }
        Ok(())
    }
}

impl Merge {
    async fn add(&mut self, run: Run) -> Result<()> {
        self.runs.push(run);
        self.advance(self.runs.len() - 1).await
    }

    async fn pop(&mut self) -> Result<Option<Entry>> {
        let Some(Reverse((entry, run))) = self.heads.pop() else { return Ok(None) };
        self.advance(run).await.map(|()| Some(entry))
    }

    async fn advance(&mut self, run: usize) -> Result<()> {
        let next = match &mut self.runs[run] {
            Run::InMemory(entries) => entries.next(),
            Run::OnDisk(entries) => entries.pop().await?,
        };
        self.heads.extend(next.map(|entry| Reverse((entry, run))));
        Ok(())
    }
}

impl Entry {
    pub fn into_key(self) -> Vec<Value> {
        self.key.into_iter().map(|ranked| ranked.0).collect()
    }

    fn charge(&self, charge: &mut Charge, frame: &mut Frame) -> Result<()> {
        charge.add(frame, size_of::<Entry>())?;
        charge.add_row(frame, self.key.iter().map(|ranked| &ranked.0).chain(&self.row))
    }
}

pub(super) struct Sorting {
    plan: Arc<Over<Sort>>,
    input: Ties,
    sorter: Sorter,
}

impl Sorting {
    pub fn new(plan: &Arc<Over<Sort>>, appetite: Appetite) -> Sorting {
        let wanted = if let Appetite::AtMost(rows) = appetite { Some(rows) } else { None };
        let sorter = Sorter { wanted, ..Sorter::default() };
        let input = match (&plan.input.step, wanted) {
            _ if !plan.task.presorted.is_empty() => plan.input.open_for(appetite.and_one_more()),
            (Step::Scan(scan), Some(count)) => {
                let mut scanning = Scanning::new(scan, Appetite::All);
                scanning.best = Some((plan.clone(), count));
                plan.input.cursor(Box::new(scanning))
            }
            _ => plan.input.open(),
        };
        Sorting { plan: plan.clone(), input: Ties::new(input), sorter }
    }
}

impl Operator for Sorting {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let Over { task: Sort { keys, presorted }, carried, .. } = &*self.plan;
            if self.sorter.is_drained() && !self.input.has_ended() {
                self.sorter = Sorter { wanted: self.sorter.wanted, ..Sorter::default() };
                while self.input.next((presorted, carried), context, frame).await? {
                    if !self.sorter.is_hopeless(keys, context, frame)? {
                        self.sorter.push(keys, frame.save(carried), context, frame).await?;
                    }
                }
            }
            let Some(entry) = self.sorter.pop().await? else { return Ok(false) };
            frame.fill(carried, entry.row);
            Ok(true)
        })
    }
}
