//! The work on a scan's rows that needs no session, so that any thread or partition can do it.
//!
//! A pipeline takes stored rows, and gives a *morsel* of values. It decodes the columns that its tests read, and the
//! others only for rows that pass (late materialization). It may then reduce those rows for the step above.
//!
//! It reports no error of an expression, since the statement might never have computed that: a join may drop the
//! row whose `sum(1 / n)` fails. It gives the rows untested instead.

use rookery_function::{Accumulator, Call, Effort};
use rookery_kv::{ColumnId, PackedRows};
use rookery_value::key::Order;
use rookery_value::{Result, Settings, Type, Value, cell};
use serde::{Deserialize, Serialize};

use super::key_table::KeyTable;
use super::sort::compare;
use crate::catalog::row;
use crate::expr::{Expr, NoSession, Portable, Slot, SlotSet, by_name};
use crate::plan::Covered;

/// Rows are costly if so few of them take a whole turn.
const COSTLY_ROWS: usize = 64;

/// With its type, and the cell of rows that are older than it.
pub(super) type StoredColumn = (ColumnId, Type, Option<Vec<u8>>);

#[derive(Serialize, Deserialize)]
pub(super) enum Reduction {
    /// Gives the first row of each group, with the states of its aggregates.
    Group { keys: Vec<Portable>, calls: Vec<FoldCall> },
    /// Leaves out the rows that have `count` others strictly before them in this key.
    Best { key: Portable, order: Order, count: usize },
}

#[derive(Serialize, Deserialize)]
pub(super) struct FoldCall {
    #[serde(with = "by_name")]
    pub aggregate: Call,
    pub arguments: Vec<Portable>,
    pub filter: Option<Portable>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Morsel {
    pub rows_read: usize,
    pub rows: usize,
    /// How many of the scan's tests they have passed.
    pub passed: usize,
    /// For one row after another, its columns and then its states.
    pub values: Vec<Value>,
    pub state_count: usize,
}

/// When to stop before the rows run out.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Until {
    TurnEnds,
    RowsAreCostly,
}

pub(super) struct Pipeline {
    /// In order of id. Column `i` of a row is at `row[i]`.
    columns: Vec<StoredColumn>,
    /// If it is not empty, all of them are read from the keys of index entries.
    covered: Covered,
    /// The positions of the cells that decide which rows are given, and of the others.
    early: Vec<usize>,
    late: Vec<usize>,
    filter: Vec<Expr>,
    grouping: Option<Grouping>,
    best: Option<(Expr, Order, usize)>,
}

struct Grouping {
    keys: Vec<Expr>,
    /// Each aggregate, with its arguments and its filter.
    calls: Vec<(Call, Vec<Expr>, Vec<Expr>)>,
}

impl Morsel {
    /// Whether grouping it saved more than it cost.
    pub fn has_shrunk(&self) -> bool {
        3 * self.rows < self.rows_read + COSTLY_ROWS
    }
}

fn exprs(portables: impl IntoIterator<Item = Portable>) -> Vec<Expr> {
    portables.into_iter().map(Expr::from).collect()
}

#[inline]
fn all_hold(tests: &[Expr], session: &mut NoSession, row: &[Value]) -> Result<bool> {
    for test in tests {
        if !matches!(test.eval_alone(session, row)?, Value::Bool(true)) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Pipeline {
    pub fn new(
        (columns, covered): (Vec<StoredColumn>, Covered),
        filter: Vec<Portable>,
        reduction: Option<Reduction>,
    ) -> Pipeline {
        let (filter, mut grouping, mut best) = (exprs(filter), None, None);
        match reduction {
            Some(Reduction::Group { keys, calls }) => {
                let call = |it: FoldCall| (it.aggregate, exprs(it.arguments), exprs(it.filter));
                let calls = calls.into_iter().map(call).collect();
                grouping = Some(Grouping { keys: exprs(keys), calls });
            }
            Some(Reduction::Best { key, order, count }) => best = Some((key.into(), order, count)),
            None => {}
        }
        let deciding = filter.iter().chain(best.iter().map(|it| &it.0));
        let deciding: SlotSet = deciding.flat_map(Expr::slots).collect();
        let cells = 0..if covered.is_empty() { columns.len() } else { 0 };
        let (early, late) = cells.partition(|&at| deciding.contains(&Slot(at as u32)));
        Pipeline { columns, covered, early, late, filter, grouping, best }
    }

    pub fn new_row(&self) -> Vec<Value> {
        vec![Value::Null; self.columns.len()]
    }

    #[inline]
    fn decode(&self, positions: &[usize], stored: &[u8], row: &mut [Value]) -> Result<()> {
        let mut cells = crate::catalog::row::Cells::of(stored);
        for &position in positions {
            let (id, ty, missing) = &self.columns[position];
            row[position] = match cells.find(*id).unwrap_or(missing.as_deref()) {
                Some(bytes) => cell::decode(bytes, *ty)?,
                None => Value::Null,
            };
        }
        Ok(())
    }

    /// Decodes as much of a row as says whether it passes the filter.
    #[inline]
    pub fn admit(
        &self,
        (key, stored): (&[u8], &[u8]),
        row: &mut [Value],
        session: &mut NoSession,
    ) -> Result<bool> {
        if !self.covered.is_empty() {
            self.covered.decode(key, row::pointer(stored), row)?;
        }
        self.decode(&self.early, stored, row)?;
        all_hold(&self.filter, session, row)
    }

    /// Decodes the rest of it.
    #[inline]
    pub fn complete(&self, stored: &[u8], row: &mut [Value]) -> Result<()> {
        self.decode(&self.late, stored, row)
    }

    /// Makes a morsel of the first of `entries`, at least one. Unless it `groups`, it leaves that to the statement.
    pub fn run(&self, entries: &PackedRows, groups: bool, until: Until) -> Result<Morsel> {
        self.attempt(entries, groups, until).or_else(|_| {
            let decoding = (self.columns.clone(), self.covered.clone());
            Pipeline::new(decoding, Vec::new(), None).attempt(entries, false, until)
        })
    }

    /// The same, but it reports every error.
    pub fn attempt(&self, entries: &PackedRows, groups: bool, until: Until) -> Result<Morsel> {
        let mut groups = self.grouping.as_ref().filter(|_| groups).map(Groups::new);
        let mut morsel = Morsel { passed: self.filter.len(), ..Morsel::default() };
        let (mut session, mut turn_began) = (NoSession::default(), 0);
        let (mut row, mut ranked) = (self.new_row(), Vec::new());
        for entry in entries.iter() {
            morsel.rows_read += 1;
            if self.admit(entry, &mut row, &mut session)? {
                if let Some((key, ..)) = &self.best {
                    ranked.push((key.eval_alone(&mut session, &row)?, entry));
                } else {
                    self.complete(entry.1, &mut row)?;
                    if groups.as_mut().map_or(Ok(true), |it| it.add(&mut session, &row))? {
                        morsel.take(&mut row);
                    }
                }
            }
            if session.effort.is_turn_over() {
                if until == Until::TurnEnds || morsel.rows_read - turn_began < COSTLY_ROWS {
                    break;
                }
                (session.effort, turn_began) = (Effort::default(), morsel.rows_read);
            }
        }
        if let Some((_, order, count)) = self.best {
            for (key, stored) in best_of(&ranked, order, count) {
                self.covered.decode(key, row::pointer(stored), &mut row)?;
                self.decode(&self.early, stored, &mut row)?;
                self.complete(stored, &mut row)?;
                morsel.take(&mut row);
            }
        }
        groups.into_iter().for_each(|groups| groups.add_states(&mut morsel, row.len()));
        Ok(morsel)
    }
}

impl Morsel {
    #[inline]
    fn take(&mut self, row: &mut [Value]) {
        self.rows += 1;
        self.values.extend(row.iter_mut().map(std::mem::take));
    }
}

/// The first `count` and their ties, in the order that they came in.
fn best_of<T: Copy>(ranked: &[(Value, T)], order: Order, count: usize) -> impl Iterator<Item = T> {
    let mut keys = Vec::from_iter(ranked.iter().map(|it| &it.0));
    let last = (count < keys.len())
        .then(|| *keys.select_nth_unstable_by(count.max(1) - 1, |a, b| compare(a, b, order)).1);
    let is_kept = move |key| last.is_none_or(|last| compare(key, last, order).is_le());
    ranked.iter().filter(move |it| is_kept(&it.0)).map(|it| it.1)
}

struct Groups<'a> {
    grouping: &'a Grouping,
    positions: KeyTable,
    /// Of the last row's group, since rows that lie together often share one.
    last: Option<usize>,
    /// Of one group after another.
    states: Vec<Box<dyn Accumulator>>,
    scratch: Vec<Value>,
    settings: Settings,
}

/// The values of `exprs`. A lone column is not copied.
#[inline]
fn values_of<'v>(
    exprs: &[Expr],
    row: &'v [Value],
    scratch: &'v mut Vec<Value>,
    session: &mut NoSession,
) -> Result<&'v [Value]> {
    match exprs {
        [] => return Ok(&[]),
        [only] if let Some(Slot(at)) = only.as_slot() => return Ok(&row[at as usize..][..1]),
        _ => scratch.clear(),
    }
    for expr in exprs {
        scratch.push(expr.eval_alone(session, row)?);
    }
    Ok(scratch)
}

impl Groups<'_> {
    fn new(grouping: &Grouping) -> Groups<'_> {
        let (positions, last, states, scratch, settings) = Default::default();
        Groups { grouping, positions, last, states, scratch, settings }
    }

    /// Says whether the row is the first of its group.
    #[inline]
    fn add(&mut self, session: &mut NoSession, row: &[Value]) -> Result<bool> {
        let Grouping { keys, calls } = self.grouping;
        let key = values_of(keys, row, &mut self.scratch, session)?;
        let same = self.last.filter(|&last| self.positions.is_at(last, key));
        let (position, is_first) = match same.map_or_else(|| self.positions.find(key), Ok) {
            Ok(position) => (position, false),
            Err(vacancy) => {
                for (call, ..) in calls {
                    self.states.push(call.accumulator()?);
                }
                (self.positions.insert(vacancy, key), true)
            }
        };
        self.last = Some(position);
        let states = &mut self.states[position * calls.len()..];
        for (state, (_, arguments, filter)) in states.iter_mut().zip(calls) {
            if all_hold(filter, session, row)? {
                state
                    .add(values_of(arguments, row, &mut self.scratch, session)?, &self.settings)?;
            }
        }
        Ok(is_first)
    }

    /// `morsel` has the first row of each group, of `width` values.
    fn add_states(self, morsel: &mut Morsel, width: usize) {
        if self.states.is_empty() {
            return;
        }
        morsel.state_count = self.grouping.calls.len();
        let all = Vec::with_capacity(morsel.values.len() + self.states.len());
        let mut rows = std::mem::replace(&mut morsel.values, all).into_iter();
        for states in self.states.chunks(morsel.state_count) {
            morsel.values.extend(rows.by_ref().take(width));
            morsel.values.extend(states.iter().map(|state| state.partial()));
        }
    }
}
