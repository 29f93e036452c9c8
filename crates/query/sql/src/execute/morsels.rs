//! Reading the rest of a range as the morsels of a [`Pipeline`], which threads or partitions make.
//!
//! Threads give their rows in order. Partitions all work at once, and give theirs in no order.

use std::collections::VecDeque;
use std::sync::Arc;

use rookery_kv::{self as kv, KeyRange, Stretch};
use rookery_runtime::format;
use rookery_value::{Result, Value};

use super::Frame;
use super::fragment::{Fragment, Task, read_answer};
use super::parallel::Parallel;
use super::pipeline::{Morsel, Pipeline, Reduction};
use super::pushdown::Packer;
use crate::context::Context;
use crate::expr::Slot;
use crate::plan::{Consumer, Scan, SortKey};

pub(super) struct Morsels {
    source: Source,
    columns: Vec<Slot>,
    /// Until a morsel shows that grouping does not pay.
    groups: bool,
    /// The present one, whose `rows` are those that are left.
    morsel: Morsel,
    values: std::vec::IntoIter<Value>,
    /// Of the row that was given last, if it stands for a group.
    pub states: Vec<Value>,
}

enum Source {
    Threads(Parallel),
    Partitions(Partitions),
}

struct Partitions {
    fragment: Fragment,
    rests: Vec<(u64, KeyRange)>,
    answers: VecDeque<kv::Pair>,
}

impl Morsels {
    /// `best` is a sort and its LIMIT. Unless the scan `is_long`, only partitions that group their rows are worth asking.
    pub fn open(
        plan: &Scan,
        range: &KeyRange,
        (best, is_long): (Option<(&[SortKey], usize)>, bool),
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Option<Box<Morsels>> {
        let stretch = Stretch::Range(range.clone());
        let is_split = context.kv.spread().is_some();
        // A cursor may have to read the rest through before-images.
        let needs_order = plan.consumer == Consumer::Ordered
            || frame.is_cursor() && plan.consumer != Consumer::Aggregate;
        if let Some(spread) = context.kv.spread()
            && (needs_order || spread.partitions_for(plan.index(), &stretch).is_empty())
        {
            return None;
        }
        let mut packer = Packer::new(plan, context, frame);
        if packer.needs_catalog() {
            return None;
        }
        let (filter, reduction) = packer.work(best);
        let (columns, covered) = packer.decoding();
        if !is_long && !matches!(reduction, Some(Reduction::Group { .. })) {
            return None;
        }
        let source = if is_split {
            let task = Task::Morsels { covered, reduction, groups: true };
            let fragment =
                Some(Fragment { columns, filter, task }).filter(|it| it.pack().is_some())?;
            Source::Partitions(Partitions { fragment, rests: Vec::new(), answers: VecDeque::new() })
        } else {
            let pipeline = Arc::new(Pipeline::new((columns, covered), filter, reduction));
            Source::Threads(Parallel::new(pipeline, range.clone(), plan.morsel_rows))
        };
        let (columns, (morsel, values, states)) = (packer.columns, Default::default());
        Some(Box::new(Morsels { source, columns, groups: true, morsel, values, states }))
    }

    pub fn are_in_order(&self) -> bool {
        matches!(self.source, Source::Threads(_))
    }

    /// Puts the present morsel's next row in the frame, and says how many of the scan's tests it has passed.
    #[inline]
    pub fn give(&mut self, frame: &mut Frame) -> Option<usize> {
        self.morsel.rows = self.morsel.rows.checked_sub(1)?;
        self.columns.iter().zip(&mut self.values).for_each(|(&slot, value)| frame[slot] = value);
        self.states.clear();
        if self.morsel.state_count > 0 {
            self.states.extend(self.values.by_ref().take(self.morsel.state_count));
        }
        Some(self.morsel.passed)
    }

    /// Takes the next morsel, and says how many rows that has read. After `None`, `scan` has what is still to be read.
    pub async fn advance(
        &mut self,
        scan: &mut kv::Scan,
        context: &mut Context<'_>,
    ) -> Result<Option<usize>> {
        let morsel = match &mut self.source {
            Source::Threads(threads) => threads.next(scan, self.groups, context).await?,
            Source::Partitions(partitions) => partitions.next(scan, self.groups, context).await?,
        };
        let Some(morsel) = morsel else { return Ok(None) };
        self.groups &= morsel.has_shrunk();
        self.morsel = morsel;
        self.values = std::mem::take(&mut self.morsel.values).into_iter();
        Ok(Some(self.morsel.rows_read))
    }
}

impl Partitions {
    async fn next(
        &mut self,
        scan: &mut kv::Scan,
        may_group: bool,
        context: &mut Context<'_>,
    ) -> Result<Option<Morsel>> {
        if let Some(spread) = context.kv.spread().filter(|_| self.answers.is_empty()) {
            if let Task::Morsels { groups, .. } = &mut self.fragment.task {
                *groups = may_group;
            }
            scan.limit = None;
            let fragment = format::encode(&self.fragment);
            self.answers = spread
                .fold(scan, &fragment, &mut self.rests)
                .await
                .map_err(crate::error::read_error)?
                .into();
        }
        let Some((_, answer)) = self.answers.pop_front() else {
            scan.range = KeyRange::EMPTY;
            return Ok(None);
        };
        read_answer(&answer).map(Some)
    }
}
