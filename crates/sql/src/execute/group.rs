//! Grouping by a hash table. Groups come out in the order that they were first seen in.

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
use crate::expr::Expr;
use crate::plan::{AggregateCall, Grouping, Over, Scan, Step};

pub(super) struct Grouper {
    plan: Arc<Over<Grouping>>,
    is_gathered: bool,
    groups: VecDeque<Group>,
    positions: FxHashMap<Vec<Value>, usize>,
    scratch: Vec<Value>,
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
        let (groups, positions, scratch, charge) = Default::default();
        Grouper { plan: plan.clone(), is_gathered: false, groups, positions, scratch, charge }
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
            let position = self.position(context, frame).await?;
            for (tally, (_, call)) in self.groups[position].tallies.iter_mut().zip(&plan.task.calls)
            {
                if super::all_hold(call.filter.as_slice(), context, frame).await? {
                    refill(&mut self.scratch, &call.arguments, context, frame).await?;
                    tally.add(call, &self.scratch, &mut self.charge, context, frame).await?;
                }
            }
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
                        self.merge(&states, context, frame).await?;
                    }
                }
            }
        }
        Ok(scanning)
    }

    /// Adds what a partition found to the group of the frame's present row.
    async fn merge(
        &mut self,
        states: &[Value],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        frame.take_turns(context).await;
        let position = self.position(context, frame).await?;
        for (tally, state) in self.groups[position].tallies.iter_mut().zip(states) {
            tally.accumulator.merge(state)?;
            tally.charge_growth(&mut self.charge, frame)?;
        }
        Ok(())
    }

    /// Finds or adds the group of the frame's present row.
    async fn position(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<usize> {
        if self.plan.task.keys.is_empty() {
            return Ok(0);
        }
        refill(&mut self.scratch, &self.plan.task.keys, context, frame).await?;
        if let Some(&position) = self.positions.get(&self.scratch) {
            return Ok(position);
        }
        self.charge.add_row(frame, &self.scratch)?;
        self.positions.insert(self.scratch.clone(), self.groups.len());
        self.add_group(frame)?;
        Ok(self.groups.len() - 1)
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
