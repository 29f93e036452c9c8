//! Grouping by a hash table. Groups come out in the order that they were first seen in.
//!
//! Once memory runs short the table takes no new groups. Their rows are sorted by key instead, and
//! are then gathered one group at a time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use rookery_function::Accumulator;
use rookery_runtime::format;
use rookery_value::{Error, Result, Value};
use rustc_hash::FxHashMap;

use super::fragment::Partial;
use super::frame::Charge;
use super::pushdown::Packer;
use super::scan::Scanning;
use super::sort::Sorter;
use super::{Appetite, Frame, Operator};
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::{Expr, Slot, SlotSet};
use crate::plan::{AggregateCall, Grouping, Over, Scan, Step};

pub(super) struct Grouper {
    plan: Arc<Over<Grouping>>,
    is_gathered: bool,
    groups: VecDeque<Group>,
    positions: FxHashMap<Vec<Value>, usize>,
    scratch: Vec<Value>,
    charge: Charge,
    rest: Option<Box<Rest>>,
}

/// The rows whose groups are not in the table.
struct Rest {
    /// A row is these slots, followed by the states of its aggregates if a partition has made it.
    slots: Vec<Slot>,
    sorter: Sorter,
}

struct Group {
    first_row: Vec<Value>,
    tallies: Vec<Tally>,
}

/// One aggregate call over one group.
struct Tally {
    accumulator: Box<dyn Accumulator>,
    charged_bytes: usize,
    /// For DISTINCT and ORDER BY: the arguments, held back until they have all come.
    held: Option<Box<Held>>,
}

#[derive(Default)]
struct Held {
    /// For DISTINCT alone, these are moved to the sorter when memory runs short.
    distinct: BTreeSet<Vec<Value>>,
    distinct_charge: Charge,
    is_sorting_distinct: bool,
    sorter: Sorter,
}

impl Grouper {
    pub fn new(plan: &Arc<Over<Grouping>>) -> Grouper {
        let (groups, positions, scratch, charge, rest) = Default::default();
        Grouper { plan: plan.clone(), is_gathered: false, groups, positions, scratch, charge, rest }
    }

    async fn gather(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let plan = self.plan.clone();
        if plan.task.keys.is_empty() {
            self.add_group(frame)?;
        }
        let mut input = match &plan.input.step {
            Step::Scan(scan) if context.kv.spread().is_some() => {
                let rest = Box::pin(self.gather_elsewhere(scan, context, frame)).await?;
                plan.input.cursor(Box::new(rest))
            }
            _ => plan.input.open(),
        };
        while input.next(context, frame).await? {
            self.add(&[], context, frame).await?;
        }
        Ok(())
    }

    /// Has the partitions group their own rows, if they can. Returns what is still to be read.
    async fn gather_elsewhere(
        &mut self,
        scan: &Arc<Scan>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Scanning> {
        let mut scanning = Scanning::new(scan, Appetite::All);
        if !scanning.start(context, frame).await? {
            return Ok(scanning);
        }
        let mut packer = Packer::new(scan, context, frame);
        let (Some(fragment), columns) = (packer.fold(&self.plan.task), packer.columns) else {
            scanning.push_down(context, frame);
            return Ok(scanning);
        };
        for scan in scanning.take_ranges() {
            let mut rests = Vec::new();
            while let Some(spread) = context.kv.spread()
                && let answers = spread.fold(&scan, &fragment, &mut rests).await.sql()?
                && !answers.is_empty()
            {
                for (_, answer) in answers {
                    let partials: Result<Vec<Partial>> = format::decode(&answer)
                        .map_err(|error| Error::internal(error.to_string()))?;
                    for Partial { row, states } in partials? {
                        frame.fill(&columns, row);
                        frame.take_turns(context).await;
                        self.add(&states, context, frame).await?;
                    }
                }
            }
        }
        Ok(scanning)
    }

    /// Adds the frame's present row to its group, or if there are any, the `states` that a
    /// partition has found for that group.
    async fn add(
        &mut self,
        states: &[Value],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        match self.position(context, frame).await? {
            Some(position) => self.add_at(position, states, context, frame).await,
            None => Box::pin(self.add_to_rest(states, context, frame)).await,
        }
    }

    async fn add_at(
        &mut self,
        position: usize,
        states: &[Value],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let tallies = self.groups[position].tallies.iter_mut();
        for (index, (tally, (_, call))) in tallies.zip(&self.plan.task.calls).enumerate() {
            if let Some(state) = states.get(index) {
                tally.accumulator.merge(state)?;
                tally.charge_growth(&mut self.charge, frame)?;
            } else if super::all_hold(call.filter.as_slice(), context, frame).await? {
                refill(&mut self.scratch, &call.arguments, context, frame).await?;
                tally.add(call, &self.scratch, &mut self.charge, context, frame).await?;
            }
        }
        Ok(())
    }

    /// Finds or adds the group of the frame's present row. If it does neither, the key is in `scratch`.
    async fn position(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<usize>> {
        if self.plan.task.keys.is_empty() {
            return Ok(Some(0));
        }
        refill(&mut self.scratch, &self.plan.task.keys, context, frame).await?;
        let found = self.positions.get(&self.scratch).copied();
        if found.is_some() || self.rest.is_some() || self.charge.should_spill() {
            return Ok(found);
        }
        self.charge.add_row(frame, &self.scratch)?;
        self.positions.insert(self.scratch.clone(), self.groups.len());
        self.add_group(frame)?;
        Ok(Some(self.groups.len() - 1))
    }

    async fn add_to_rest(
        &mut self,
        states: &[Value],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let rest = self.rest.get_or_insert_with(|| {
            let mut slots = SlotSet::from_iter(self.plan.carried.iter().copied());
            let exprs = self.plan.task.calls.iter().flat_map(|(_, call)| call.exprs());
            exprs.for_each(|expr| expr.add_slots(&mut slots));
            Box::new(Rest { slots: slots.into_iter().collect(), sorter: Sorter::default() })
        });
        let mut row = frame.save(&rest.slots);
        row.extend_from_slice(states);
        rest.sorter.push_under(std::mem::take(&mut self.scratch), row, context, frame).await
    }

    /// Puts the next group of the rest in the table, which must be empty.
    async fn gather_one(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        (self.positions, self.charge) = Default::default();
        while let Some(rest) = &mut self.rest
            && let Some(mut entry) = rest.sorter.pop().await?
        {
            let is_last = !rest.sorter.is_next(&entry.key);
            let states = entry.row.split_off(rest.slots.len());
            frame.fill(&rest.slots, entry.row);
            if self.groups.is_empty() {
                self.add_group(frame)?;
            }
            self.add_at(0, &states, context, frame).await?;
            if is_last {
                break;
            }
            frame.take_turns(context).await;
        }
        Ok(())
    }

    fn add_group(&mut self, frame: &mut Frame) -> Result<()> {
        let first_row = frame.save(&self.plan.carried);
        let tallies = self.plan.task.calls.iter().map(|(_, call)| Tally::new(call));
        let tallies: Vec<_> = tallies.collect::<Result<_>>()?;
        self.charge.add_row(frame, &first_row)?;
        self.charge.add(frame, size_of::<Group>() + size_of_val(&tallies[..]))?;
        self.groups.push_back(Group { first_row, tallies });
        Ok(())
    }
}

#[async_trait]
impl Operator for Grouper {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        if !std::mem::replace(&mut self.is_gathered, true) {
            self.gather(context, frame).await?;
        }
        if self.groups.is_empty() && self.rest.is_some() {
            Box::pin(self.gather_one(context, frame)).await?;
        }
        let Some(group) = self.groups.pop_front() else { return Ok(false) };
        frame.fill(&self.plan.carried, group.first_row);
        for (tally, (slot, call)) in group.tallies.into_iter().zip(&self.plan.task.calls) {
            frame[*slot] = tally.finish(call, &mut self.charge, context, frame).await?;
        }
        Ok(true)
    }
}

impl Tally {
    fn new(call: &AggregateCall) -> Result<Tally> {
        let held = (call.distinct || !call.order.is_empty()).then(Box::default);
        Ok(Tally { accumulator: call.aggregate.accumulator()?, charged_bytes: 0, held })
    }

    async fn add(
        &mut self,
        call: &AggregateCall,
        arguments: &[Value],
        charge: &mut Charge,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let Some(held) = &mut self.held else {
            return self.accumulate(arguments, charge, context, frame);
        };
        if call.distinct {
            if held.distinct.contains(arguments) {
                return Ok(());
            }
            if call.order.is_empty() && held.distinct_charge.should_spill() {
                Box::pin(held.sort_distinct(context, frame)).await?;
            }
            held.distinct_charge.add_row(frame, arguments)?;
            held.distinct.insert(arguments.to_vec());
        }
        if !call.order.is_empty() {
            held.sorter.push(&call.order, arguments.to_vec(), context, frame).await?;
        }
        Ok(())
    }

    fn accumulate(
        &mut self,
        arguments: &[Value],
        charge: &mut Charge,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        self.accumulator.add(arguments, context.functions().settings())?;
        self.charge_growth(charge, frame)
    }

    fn charge_growth(&mut self, charge: &mut Charge, frame: &mut Frame) -> Result<()> {
        let grown_bytes = self.accumulator.memory_bytes().saturating_sub(self.charged_bytes);
        self.charged_bytes += grown_bytes;
        if grown_bytes == 0 { Ok(()) } else { charge.add(frame, grown_bytes) }
    }

    /// DISTINCT alone feeds the arguments in their own order, which is what PostgreSQL shows.
    async fn finish(
        mut self,
        call: &AggregateCall,
        charge: &mut Charge,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Value> {
        let Some(mut held) = self.held.take() else { return self.accumulator.finish() };
        if held.is_sorting_distinct {
            Box::pin(held.sort_distinct(context, frame)).await?;
        }
        while let Some(arguments) = held.pop(call).await? {
            self.accumulate(&arguments, charge, context, frame)?;
            frame.take_turns(context).await;
        }
        self.accumulator.finish()
    }
}

impl Held {
    async fn sort_distinct(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        (self.is_sorting_distinct, self.distinct_charge) = (true, Charge::default());
        while let Some(arguments) = self.distinct.pop_first() {
            self.sorter.push_under(arguments, Vec::new(), context, frame).await?;
            frame.take_turns(context).await;
        }
        Ok(())
    }

    async fn pop(&mut self, call: &AggregateCall) -> Result<Option<Vec<Value>>> {
        if call.order.is_empty() && !self.is_sorting_distinct {
            return Ok(self.distinct.pop_first());
        }
        let Some(entry) = self.sorter.pop().await? else { return Ok(None) };
        if !self.is_sorting_distinct {
            return Ok(Some(entry.row));
        }
        while self.sorter.is_next(&entry.key) {
            self.sorter.pop().await?;
        }
        Ok(Some(entry.into_key()))
    }
}

async fn refill(
    values: &mut Vec<Value>,
    exprs: &[Expr],
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<()> {
    values.clear();
    for expr in exprs {
        values.push(expr.value(context, frame).await?);
    }
    Ok(())
}
