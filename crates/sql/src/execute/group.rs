//! Grouping by a hash table. Groups come out in the order that they were first seen in.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use rookery_function::Accumulator;
use rookery_value::{Result, Value};
use rustc_hash::FxHashMap;

use super::frame::Charge;
use super::sort::Sorter;
use super::{Cursor, Frame, Operator};
use crate::context::Context;
use crate::expr::Expr;
use crate::plan::{AggregateCall, Grouping, Over};

pub(super) struct Grouper {
    plan: Arc<Over<Grouping>>,
    /// `None` once it has all been read.
    input: Option<Cursor>,
    groups: VecDeque<Group>,
    charge: Charge,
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
    distinct: BTreeSet<Vec<Value>>,
    sorter: Sorter,
}

impl Grouper {
    pub fn new(plan: &Arc<Over<Grouping>>) -> Grouper {
        let (groups, charge) = Default::default();
        Grouper { plan: plan.clone(), input: Some(plan.input.open()), groups, charge }
    }

    async fn gather(
        &mut self,
        mut input: Cursor,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let plan = self.plan.clone();
        let Grouping { keys, calls } = &plan.task;
        let mut positions = FxHashMap::<Vec<Value>, usize>::default();
        let mut scratch = Vec::new();
        if keys.is_empty() {
            self.add_group(frame)?;
        }
        while input.next(context, frame).await? {
            refill(&mut scratch, keys, context, frame).await?;
            let position = match positions.get(&scratch) {
                _ if keys.is_empty() => 0,
                Some(&position) => position,
                None => {
                    self.charge.add_row(frame, &scratch)?;
                    positions.insert(scratch.clone(), self.groups.len());
                    self.add_group(frame)?;
                    self.groups.len() - 1
                }
            };
            for (tally, (_, call)) in self.groups[position].tallies.iter_mut().zip(calls) {
                if super::all_hold(call.filter.as_slice(), context, frame).await? {
                    refill(&mut scratch, &call.arguments, context, frame).await?;
                    tally.add(call, &scratch, &mut self.charge, context, frame).await?;
                }
            }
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
        if let Some(input) = self.input.take() {
            self.gather(input, context, frame).await?;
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
            charge.add_row(frame, arguments)?;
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
        let mut held = self.held.take();
        while let Some(arguments) = held.as_mut().and_then(|held| match call.order.is_empty() {
            true => held.distinct.pop_first(),
            false => held.sorter.pop(),
        }) {
            self.accumulate(&arguments, charge, context, frame)?;
            frame.take_turns(context).await;
        }
        self.accumulator.finish()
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
