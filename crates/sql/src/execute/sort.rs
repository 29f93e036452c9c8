//! Sorting in memory. Rows are sorted in short runs as they come and merged as they go, so that no
//! one call keeps the thread for long.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::sync::Arc;

use async_trait::async_trait;
use rookery_value::key::Order;
use rookery_value::{Result, Value};

use super::frame::Charge;
use super::scan::Scanning;
use super::{Appetite, Cursor, Frame, Operator};
use crate::context::Context;
use crate::plan::{Over, SortKey, Step};

const RUN_ROWS: usize = 8192;

/// A value that compares as its sort key says.
#[derive(PartialEq, Eq)]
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
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key: Vec<Ranked>,
    arrival: usize,
    row: Vec<Value>,
}

/// Rows go in by `push`, and then come out in order by `pop`.
#[derive(Default)]
pub(super) struct Sorter {
    /// If set, rows after this many will not be asked for.
    wanted: Option<usize>,
    arrivals: usize,
    unsorted: Vec<Entry>,
    runs: Vec<std::vec::IntoIter<Entry>>,
    /// The first entry of each run.
    heads: BinaryHeap<Reverse<(Entry, usize)>>,
    charge: Charge,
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
        let entry = Entry { key, arrival: self.arrivals, row };
        self.arrivals += 1;
        entry.charge(&mut self.charge, frame)?;
        self.unsorted.push(entry);
        match self.wanted {
            _ if self.unsorted.len() < RUN_ROWS => {}
            Some(wanted) if wanted <= RUN_ROWS / 2 => {
                self.unsorted.select_nth_unstable(wanted);
                self.unsorted.truncate(wanted);
                self.charge = Charge::default();
                self.unsorted.iter().try_for_each(|entry| entry.charge(&mut self.charge, frame))?;
            }
            _ => self.close_run(),
        }
        Ok(())
    }

    pub fn pop(&mut self) -> Option<Vec<Value>> {
        if !self.unsorted.is_empty() {
            self.close_run();
        }
        let Reverse((entry, run)) = self.heads.pop()?;
        self.advance(run);
        Some(entry.row)
    }

    fn close_run(&mut self) {
        self.unsorted.sort_unstable();
        self.runs.push(std::mem::take(&mut self.unsorted).into_iter());
        self.advance(self.runs.len() - 1);
    }

    fn advance(&mut self, run: usize) {
        self.heads.extend(self.runs[run].next().map(|entry| Reverse((entry, run))));
    }
}

impl Entry {
    fn charge(&self, charge: &mut Charge, frame: &mut Frame) -> Result<()> {
        charge.add(frame, size_of::<Entry>())?;
        charge.add_row(frame, self.key.iter().map(|ranked| &ranked.0).chain(&self.row))
    }
}

pub(super) struct Sorting {
    plan: Arc<Over<Vec<SortKey>>>,
    input: Cursor,
    sorter: Sorter,
}

impl Sorting {
    pub fn new(plan: &Arc<Over<Vec<SortKey>>>, appetite: Appetite) -> Sorting {
        let wanted = if let Appetite::AtMost(rows) = appetite { Some(rows) } else { None };
        let sorter = Sorter { wanted, ..Sorter::default() };
        let input = match (&plan.input.step, wanted) {
            (Step::Scan(scan), Some(count)) => {
                let mut scanning = Scanning::new(scan, Appetite::All);
                scanning.best = Some((plan.clone(), count));
                plan.input.cursor(Box::new(scanning))
            }
            _ => plan.input.open(),
        };
        Sorting { plan: plan.clone(), input, sorter }
    }
}

#[async_trait]
impl Operator for Sorting {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let Over { task: keys, carried, .. } = &*self.plan;
        while self.input.next(context, frame).await? {
            self.sorter.push(keys, frame.save(carried), context, frame).await?;
        }
        let Some(row) = self.sorter.pop() else { return Ok(false) };
        frame.fill(carried, row);
        Ok(true)
    }
}
