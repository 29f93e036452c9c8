//! Grouping by a hash table. Groups come out in the order that they were first seen in.
//!
//! If the input is sorted by some of the keys, the table holds one run of their ties at a time.
//! Once memory runs short it takes no new groups. Their rows are sorted by key instead, and
//! are then gathered one group at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_function::Accumulator;
use rookery_value::{Result, Value};

use super::frame::Charge;
use super::key_table::KeyTable;
use super::sort::Sorter;
use super::ties::Ties;
use super::{Appetite, Frame, Operator, refill};
use crate::context::Context;
use crate::expr::{Slot, SlotSet};
use crate::plan::{AggregateCall, Aggregation, Over};

pub(super) struct Grouper {
    plan: Arc<Over<Aggregation>>,
    appetite: Appetite,
    /// Opened for the first group, unless it is being read.
    input: Option<Ties>,
    groups: usize,
    /// Of one group after another.
    first_rows: VecDeque<Value>,
    tallies: VecDeque<Tally>,
    positions: KeyTable,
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

/// One aggregate call over one group.
struct Tally {
    accumulator: Box<dyn Accumulator>,
    charged_bytes: usize,
    /// For DISTINCT and ORDER BY: the arguments, held back until they have all come.
    held: Option<Box<Held>>,
}

#[derive(Default)]
struct Held {
    /// For DISTINCT alone, these are moved to the sorter when memory runs short, and at the end.
    distinct: KeyTable,
    distinct_charge: Charge,
    has_sorted: bool,
    sorter: Sorter,
}

impl Grouper {
    pub fn new(plan: &Arc<Over<Aggregation>>, appetite: Appetite) -> Grouper {
        let appetite = if plan.task.keeps_order { appetite.and_one_more() } else { Appetite::All };
        let (input, groups, first_rows, tallies) = Default::default();
        let (plan, (positions, scratch, charge, rest)) = (plan.clone(), Default::default());
        Grouper {
            plan,
            appetite,
            input,
            groups,
            first_rows,
            tallies,
            positions,
            scratch,
            charge,
            rest,
        }
    }

    fn open(&mut self, frame: &mut Frame) -> Result<Ties> {
        if self.plan.task.grouping.keys.is_empty() {
            self.add_group(frame)?;
        }
        Ok(Ties::new(self.plan.input.open_for(self.appetite)))
    }

    /// Reads the next run of the input.
    async fn gather(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        self.positions.clear();
        (self.charge, self.rest) = Default::default();
        let mut input = match self.input.take() {
            Some(input) => input,
            None => self.open(frame)?,
        };
        let plan = self.plan.clone();
        let is_shuffled = plan.task.takes_any_order && context.kv.spread().is_some();
        let presorted = if is_shuffled { &[] } else { &plan.task.presorted[..] };
        while input.next((presorted, &plan.carried), context, frame).await? {
            self.add(input.states(), context, frame).await?;
        }
        self.input = Some(input);
        Ok(())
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
        let calls = &self.plan.task.grouping.calls;
        for (index, (_, call)) in calls.iter().enumerate() {
            let tally = &mut self.tallies[position * calls.len() + index];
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
        let keys = &self.plan.task.grouping.keys;
        if keys.is_empty() {
            return Ok(Some(0));
        }
        refill(&mut self.scratch, keys, context, frame).await?;
        let vacancy = match self.positions.find(&self.scratch) {
            Err(vacancy) if self.rest.is_none() && !self.charge.should_spill() => vacancy,
            found => return Ok(found.ok()),
        };
        self.charge.add_row(frame, &self.scratch)?;
        self.add_group(frame)?;
        Ok(Some(self.positions.insert(vacancy, &self.scratch)))
    }

    async fn add_to_rest(
        &mut self,
        states: &[Value],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let rest = self.rest.get_or_insert_with(|| {
            let mut slots = SlotSet::from_iter(self.plan.carried.iter().copied());
            let exprs = self.plan.task.grouping.calls.iter().flat_map(|(_, call)| call.exprs());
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
            if self.groups == 0 {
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
        let start = self.first_rows.len();
        self.first_rows.extend(frame.copies(&self.plan.carried));
        let mut bytes: usize = self.first_rows.range(start..).map(Value::memory_bytes).sum();
        for (_, call) in &self.plan.task.grouping.calls {
            let tally = Tally::new(call)?;
            bytes += size_of::<Tally>()
                + tally.charged_bytes
                + tally.held.as_deref().map_or(0, size_of_val);
            self.tallies.push_back(tally);
        }
        self.groups += 1;
        self.charge.add(frame, bytes)
    }
}

impl Operator for Grouper {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if self.groups == 0 && self.rest.is_some() {
                Box::pin(self.gather_one(context, frame)).await?;
            }
            if self.groups == 0 && !self.input.as_ref().is_some_and(Ties::has_ended) {
                self.gather(context, frame).await?;
            }
            let Some(groups) = self.groups.checked_sub(1) else { return Ok(false) };
            self.groups = groups;
            frame.fill(&self.plan.carried, self.first_rows.drain(..self.plan.carried.len()));
            for (slot, call) in &self.plan.task.grouping.calls {
                let tally = self.tallies.pop_front().expect("each group has one for each call");
                frame[*slot] = match tally.held {
                    None => tally.accumulator.finish()?,
                    Some(_) => {
                        Box::pin(tally.finish(call, &mut self.charge, context, frame)).await?
                    }
                };
            }
            Ok(true)
        })
    }
}

impl Tally {
    fn new(call: &AggregateCall) -> Result<Tally> {
        let held = (call.distinct || !call.order.is_empty()).then(Box::default);
        let accumulator = call.aggregate.accumulator()?;
        Ok(Tally { charged_bytes: accumulator.memory_bytes(), accumulator, held })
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
            let Err(vacancy) = held.distinct.find(arguments) else { return Ok(()) };
            if call.order.is_empty() && held.distinct_charge.should_spill() {
                Box::pin(held.sort_distinct(call, context, frame)).await?;
            }
            held.distinct_charge.add_row(frame, arguments)?;
            held.distinct.insert(vacancy, arguments);
        }
        if !call.order.is_empty() {
            Box::pin(held.sorter.push(&call.order, arguments.to_vec(), context, frame)).await?;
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
        if call.order.is_empty() && !held.has_sorted && call.aggregate.name() == "count" {
            for argument in std::mem::take(&mut held.distinct).into_values() {
                self.accumulate(&[argument], charge, context, frame)?;
                frame.take_turns(context).await;
            }
        } else if call.order.is_empty() {
            held.sort_distinct(call, context, frame).await?;
        }
        while let Some(arguments) = held.pop(call).await? {
            self.accumulate(&arguments, charge, context, frame)?;
            frame.take_turns(context).await;
        }
        self.accumulator.finish()
    }
}

impl Held {
    async fn sort_distinct(
        &mut self,
        call: &AggregateCall,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        (self.has_sorted, self.distinct_charge) = (true, Charge::default());
        let mut values = std::mem::take(&mut self.distinct).into_values().into_iter();
        while values.len() > 0 {
            let arguments = values.by_ref().take(call.arguments.len()).collect();
            self.sorter.push_under(arguments, Vec::new(), context, frame).await?;
            frame.take_turns(context).await;
        }
        Ok(())
    }

    async fn pop(&mut self, call: &AggregateCall) -> Result<Option<Vec<Value>>> {
        let Some(entry) = self.sorter.pop().await? else { return Ok(None) };
        if !call.order.is_empty() {
            return Ok(Some(entry.row));
        }
        while self.sorter.is_next(&entry.key) {
            self.sorter.pop().await?;
        }
        Ok(Some(entry.into_key()))
    }
}
