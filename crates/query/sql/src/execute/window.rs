//! Window functions. The input is sorted, and one partition at a time is held and computed.
//! Under a LIMIT, a window that never looks ahead reads only as far as the present row's peers.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_function::{Accumulator, Call};
use rookery_value::key::Order;
use rookery_value::{Error, Interval, Result, SqlState, Value};
use serde::{Deserialize, Serialize};

use super::frame::Charge;
use super::pages::Pages;
use super::sort::compare;
use super::{Appetite, Cursor, Frame, Operator, all_hold, values};
use crate::context::Context;
use crate::plan::{Exclusion, FrameEdge, FrameUnit, Over, Window, WindowCall, WindowFunction};

pub(super) struct Windowing {
    plan: Arc<Over<Window>>,
    input: Cursor,
    partition: Partition,
    /// The row that was read to find the partition's end, with its partition's key.
    ahead: Option<(Vec<Value>, Row)>,
    position: usize,
    streams: bool,
    /// The key of the partition, while its last group of peers may have more rows.
    unfinished: Option<Vec<Value>>,
}

#[derive(Default)]
struct Partition {
    rows: Pages<Row>,
    /// Where each group of peers starts, and last where the partition ends.
    starts: Vec<usize>,
    /// The group of the row that is being computed.
    peers: usize,
    /// One for each call.
    running: Vec<Option<Running>>,
    /// By the number of a call of `ntile`, the first row that gave it an argument. Its buckets begin there.
    first_tiled: BTreeMap<usize, usize>,
    charge: Charge,
}

/// An aggregate, and the rows that it has taken so far.
type Running = (Box<dyn Accumulator>, Range<usize>);

#[derive(Serialize, Deserialize)]
struct Row {
    carried: Vec<Value>,
    order: Vec<Value>,
    /// For each call, its arguments, unless its filter refused the row.
    arguments: Vec<Option<Vec<Value>>>,
    peers: usize,
}

impl Windowing {
    pub fn new(plan: &Arc<Over<Window>>, appetite: Appetite) -> Windowing {
        let appetite = if plan.task.can_stream() { appetite.and_one_more() } else { Appetite::All };
        let (input, partition) = (plan.input.open_for(appetite), Partition::default());
        let streams = !matches!(appetite, Appetite::All);
        Windowing {
            plan: plan.clone(),
            input,
            partition,
            ahead: None,
            position: 0,
            streams,
            unfinished: None,
        }
    }

    async fn read(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<(Vec<Value>, Row)>> {
        if !self.input.next(context, frame).await? {
            return Ok(None);
        }
        let window = &self.plan.task;
        let mut order = Vec::with_capacity(window.order.len());
        let mut arguments = Vec::with_capacity(window.calls.len());
        for key in &window.order {
            order.push(key.expr.value(context, frame).await?);
        }
        for call in &window.calls {
            arguments.push(match all_hold(call.filter.as_slice(), context, frame).await? {
                true => Some(values(&call.arguments, context, frame).await?),
                false => None,
            });
        }
        let row = Row { carried: frame.save(&self.plan.carried), order, arguments, peers: 0 };
        Ok(Some((values(&window.partition, context, frame).await?, row)))
    }

    async fn load(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        (self.partition, self.position) = (Partition::default(), 0);
        let first = match self.ahead.take() {
            // The input goes on from the slots as it left them, and not as they were last given.
            Some(ahead) => {
                frame.fill(&self.plan.carried, ahead.1.carried.iter().cloned());
                Some(ahead)
            }
            None => self.read(context, frame).await?,
        };
        let Some((key, row)) = first else { return Ok(()) };
        self.partition.push(row, context, frame).await?;
        self.partition.running.resize_with(self.plan.task.calls.len(), || None);
        self.load_more(key, context, frame).await
    }

    async fn load_more(
        &mut self,
        key: Vec<Value>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        while let Some(next) = self.read(context, frame).await? {
            if next.0 != key {
                self.ahead = Some(next);
                break;
            }
            self.partition.push(next.1, context, frame).await?;
            if self.streams && self.partition.starts.last() > Some(&self.position) {
                self.unfinished = Some(key);
                return Ok(());
            }
        }
        self.partition.starts.push(self.partition.rows.len());
        Ok(())
    }
}

impl Operator for Windowing {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if self.position == self.partition.rows.len() {
                self.load(context, frame).await?;
            } else if let Some(key) =
                self.unfinished.take_if(|_| self.partition.starts.last() == Some(&self.position))
            {
                let last = self.partition.rows.get(self.position).await?;
                frame.fill(&self.plan.carried, last.carried.iter().cloned());
                self.load_more(key, context, frame).await?;
            }
            let (partition, at, window) = (&mut self.partition, self.position, &self.plan.task);
            if at == partition.rows.len() {
                return Ok(false);
            }
            let row = partition.rows.get(at).await?;
            partition.peers = row.peers;
            frame.fill(&self.plan.carried, row.carried.iter().cloned());
            let start = partition.edge(window, false, at, context, frame).await?;
            let rows = start..partition.edge(window, true, at, context, frame).await?.max(start);
            let rows = partition.without(window.exclusion, at, rows);
            for (number, WindowCall { function, slot, .. }) in window.calls.iter().enumerate() {
                frame[*slot] = match function {
                    WindowFunction::Aggregate(call) => {
                        partition.aggregate(call, number, rows.clone(), context, frame).await?
                    }
                    _ => partition.compute(function, number, at, rows.clone()).await?,
                };
            }
            self.position += 1;
            Ok(true)
        })
    }
}

impl Partition {
    async fn push(
        &mut self,
        mut row: Row,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let count = self.rows.len();
        if count == 0 || self.rows.get(count - 1).await?.order != row.order {
            self.charge.add(frame, size_of::<usize>())?;
            self.starts.push(count);
        }
        row.peers = self.starts.len() - 1;
        let values =
            row.carried.iter().chain(&row.order).chain(row.arguments.iter().flatten().flatten());
        let bytes = size_of::<Row>()
            + size_of_val(&row.arguments[..])
            + values.map(Value::memory_bytes).sum::<usize>();
        self.rows.push(row, bytes, context, frame).await
    }

    /// Where the frame of the row `at` starts, or where the rows after it do.
    async fn edge(
        &mut self,
        window: &Window,
        is_end: bool,
        at: usize,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<usize> {
        let edge = if is_end { &window.end } else { &window.start };
        let steps = match edge {
            FrameEdge::Unbounded => return Ok(if is_end { self.rows.len() } else { 0 }),
            FrameEdge::Current => 0,
            FrameEdge::Preceding(offset) | FrameEdge::Following(offset) => {
                let offset = checked_offset(offset.value(context, frame).await?, is_end)?;
                let steps = offset.as_int().unwrap_or_default();
                if matches!(edge, FrameEdge::Preceding(_)) { -steps } else { steps }
            }
            FrameEdge::Key { edge, offset, precedes } => {
                checked_offset(offset.value(context, frame).await?, is_end)?;
                let (order, own) =
                    (window.order[0].order, &self.rows.get(at).await?.order[0].clone());
                let key = match edge.value(context, frame).await {
                    // An infinite offset from the opposite infinity takes in every number.
                    Ok(key) if is_nan(&key) && !is_nan(own) => {
                        return self.end_of_values(order, is_end).await;
                    }
                    Err(error) if error.state == SqlState::NUMERIC_VALUE_OUT_OF_RANGE => {
                        match own {
                            Value::Float(own) => Value::Float(f64::INFINITY.copysign(*own)),
                            _ => return self.end_of_values(order, !precedes).await,
                        }
                    }
                    key => key?,
                };
                let is_before = |row: &Row| {
                    let ordering = compare(&row.order[0], &key, order);
                    ordering == Ordering::Less || (is_end && ordering == Ordering::Equal)
                };
                return self.rows.partition_point(is_before).await;
            }
        };
        let moved = |from: usize, last: usize| {
            (from as i64 + i64::from(is_end)).saturating_add(steps).clamp(0, last as i64) as usize
        };
        Ok(match window.unit {
            FrameUnit::Rows => moved(at, self.rows.len()),
            _ => self.starts[moved(self.peers, self.starts.len() - 1)],
        })
    }

    /// Where the rows whose key is neither NULL nor NaN start, or where the rows after them do.
    async fn end_of_values(&mut self, order: Order, is_last: bool) -> Result<usize> {
        let is_before = |row: &Row| match &row.order[0] {
            Value::Null => order.nulls_first,
            key if is_nan(key) => order.descending,
            _ => is_last,
        };
        self.rows.partition_point(is_before).await
    }

    /// The stretches of `rows` that lie before the excluded ones, among them, and after them.
    fn without(&self, exclusion: Exclusion, at: usize, rows: Range<usize>) -> [Range<usize>; 3] {
        let peers = self.peers;
        let gap = match exclusion {
            Exclusion { peers: true, .. } => self.starts[peers]..self.starts[peers + 1],
            Exclusion { current: true, .. } => at..at + 1,
            _ => return [rows, 0..0, 0..0],
        };
        let within = |place: usize| place.clamp(rows.start, rows.end);
        let own = if exclusion.current { 0..0 } else { within(at)..within(at + 1) };
        [rows.start..within(gap.start), own, within(gap.end)..rows.end]
    }

    /// Goes on from the last row's frame if this one only adds to it, and otherwise starts over.
    async fn aggregate(
        &mut self,
        call: &Call,
        number: usize,
        [rows, own, after]: [Range<usize>; 3],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Value> {
        let extends =
            |(_, taken): &(_, Range<usize>)| taken.start == rows.start && taken.end <= rows.end;
        let (mut accumulator, taken) = match self.running[number].take().filter(extends) {
            Some(running) => running,
            None => (call.accumulator()?, rows.start..rows.start),
        };
        let is_whole = own.is_empty() && after.is_empty();
        for at in (taken.end..rows.end).chain(own).chain(after) {
            if let Some(arguments) = &self.rows.get(at).await?.arguments[number] {
                accumulator.add(arguments, context.functions().settings())?;
            }
            frame.take_turns(context).await;
        }
        let result = accumulator.finish();
        self.running[number] = is_whole.then_some((accumulator, rows));
        result
    }

    async fn arguments(&mut self, number: usize, at: usize) -> Result<&[Value]> {
        Ok(self.rows.get(at).await?.arguments[number].as_deref().unwrap_or_default())
    }

    async fn value_at(&mut self, number: usize, at: Option<usize>) -> Result<Option<Value>> {
        let Some(at) = at else { return Ok(None) };
        Ok(Some(self.arguments(number, at).await?[0].clone()))
    }

    async fn compute(
        &mut self,
        function: &WindowFunction,
        number: usize,
        at: usize,
        [before, own, after]: [Range<usize>; 3],
    ) -> Result<Value> {
        let mut rows = before.chain(own).chain(after);
        let deciding = self.first_tiled.get(&number).copied().unwrap_or(at);
        let arguments = self.arguments(number, deciding).await?.to_vec();
        let (total, peers) = (self.rows.len(), self.peers);
        Ok(match (function, &arguments[..]) {
            (WindowFunction::RowNumber, _) => Value::Int(at as i64 + 1),
            (WindowFunction::Rank, _) => Value::Int(self.starts[peers] as i64 + 1),
            (WindowFunction::DenseRank, _) => Value::Int(peers as i64 + 1),
            (WindowFunction::PercentRank, _) => {
                Value::Float(self.starts[peers] as f64 / (total - 1).max(1) as f64)
            }
            (WindowFunction::CumeDist, _) => {
                Value::Float(self.starts[peers + 1] as f64 / total as f64)
            }
            (WindowFunction::Ntile, [Value::Int(buckets)]) => {
                let state = SqlState::INVALID_ARGUMENT_FOR_NTILE_FUNCTION;
                let buckets = positive(*buckets, "ntile", state)?;
                self.first_tiled.insert(number, deciding);
                Value::Int(bucket(at - deciding, total, buckets) as i64 + 1)
            }
            (WindowFunction::Lag | WindowFunction::Lead, [_, rest @ ..]) => {
                let Some(steps) = rest.first().map_or(Some(1), Value::as_int) else {
                    return Ok(Value::Null);
                };
                let steps = if *function == WindowFunction::Lag { -steps } else { steps };
                let other = at.checked_add_signed(steps as isize).filter(|&other| other < total);
                self.value_at(number, other).await?.or_else(|| rest.get(1).cloned()).into()
            }
            (WindowFunction::FirstValue, _) => self.value_at(number, rows.next()).await?.into(),
            (WindowFunction::LastValue, _) => self.value_at(number, rows.next_back()).await?.into(),
            (WindowFunction::NthValue, [_, Value::Int(nth)]) => {
                let state = SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION;
                self.value_at(number, rows.nth(positive(*nth, "nth_value", state)? - 1))
                    .await?
                    .into()
            }
            _ => Value::Null,
        })
    }
}

/// Buckets differ by one row at most, and the larger come first.
fn bucket(at: usize, total: usize, buckets: usize) -> usize {
    let (size, larger) = (total / buckets, total % buckets);
    match at.checked_sub(larger * (size + 1)) {
        Some(past) => larger + past / size,
        None => at / (size + 1),
    }
}

fn positive(argument: i64, function: &str, state: SqlState) -> Result<usize> {
    let message = || format!("argument of {function} must be greater than zero");
    (argument > 0).then_some(argument as usize).ok_or_else(|| Error::new(state, message()))
}

fn is_nan(value: &Value) -> bool {
    match value {
        Value::Float(float) => float.is_nan(),
        Value::Numeric(numeric) => numeric.is_nan(),
        _ => false,
    }
}

fn checked_offset(offset: Value, is_end: bool) -> Result<Value> {
    let is_negative = match &offset {
        Value::Int(int) => *int < 0,
        Value::Float(float) => *float < 0.0,
        Value::Numeric(numeric) => numeric.is_negative(),
        Value::Interval(interval) => *interval < Interval::default(),
        _ => false,
    };
    let (state, fault) = match offset {
        Value::Null => (SqlState::NULL_VALUE_NOT_ALLOWED, "null"),
        _ if is_negative || is_nan(&offset) => {
            (SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE, "negative")
        }
        _ => return Ok(offset),
    };
    let edge = if is_end { "ending" } else { "starting" };
    Err(Error::new(state, format!("frame {edge} offset must not be {fault}")))
}
