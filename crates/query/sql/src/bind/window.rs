//! Window functions and their frames.

use rookery_budget::Lazy;
use rookery_function::{Signature, choose, is_aggregate};
use rookery_syntax::ast::{FuncCall, Node, WindowDef};
use rookery_value::cast::CastContext;
use rookery_value::key::Order;
use rookery_value::{Category, Error, Result, SqlState, Type, cast};

use super::call::refuse_aggregate_syntax;
use super::select::{comparable, sort_key};
use super::{Binder, Clause, fault};
use crate::expr::{Collation, Expr};
use crate::plan::{
    Exclusion, FrameEdge, FrameUnit, Relation, SortKey, Stage, Window, WindowCall, WindowFunction,
};
use crate::tree::{self, each};

/// The bits of `WindowDef::frame_options`. Each bit for a frame's end follows that for its start.
mod option {
    pub const NON_DEFAULT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub const CURRENT_ROW: i32 = 0x200;
    pub const PRECEDING: i32 = 0x800;
    pub const FOLLOWING: i32 = 0x2000;
    pub const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
    pub const EXCLUDE_GROUP: i32 = 0x10000;
    pub const EXCLUDE_TIES: i32 = 0x20000;
}

struct Overload(Signature, WindowFunction);

static OVERLOADS: Lazy<Vec<Overload>> = Lazy::new(|| {
    use WindowFunction::*;
    let lines = [
        ("row_number() -> int8", RowNumber),
        ("rank() -> int8", Rank),
        ("dense_rank() -> int8", DenseRank),
        ("percent_rank() -> float8", PercentRank),
        ("cume_dist() -> float8", CumeDist),
        ("ntile(int4) -> int4", Ntile),
        ("lag(anyelement) -> anyelement", Lag),
        ("lag(anyelement, int4) -> anyelement", Lag),
        ("lag(anycompatible, int4, anycompatible) -> anycompatible", Lag),
        ("lead(anyelement) -> anyelement", Lead),
        ("lead(anyelement, int4) -> anyelement", Lead),
        ("lead(anycompatible, int4, anycompatible) -> anycompatible", Lead),
        ("first_value(anyelement) -> anyelement", FirstValue),
        ("last_value(anyelement) -> anyelement", LastValue),
        ("nth_value(anyelement, int4) -> anyelement", NthValue),
    ];
    lines.into_iter().map(|(line, function)| Overload(Signature::parse(line), function)).collect()
});

impl AsRef<Signature> for Overload {
    fn as_ref(&self) -> &Signature {
        &self.0
    }
}

fn overloads(name: &str) -> impl Iterator<Item = &'static Overload> {
    OVERLOADS.iter().filter(move |overload| overload.0.name == name)
}

pub(super) fn refuse_without_window(name: &str) -> Result<()> {
    if overloads(name).next().is_some() {
        let message = format!("window function {name} requires an OVER clause");
        return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
    }
    Ok(())
}

impl Binder<'_> {
    /// The WINDOW clause.
    pub(super) fn name_windows(&mut self, nodes: &[Node]) -> Result<()> {
        for definition in each!(WindowDef in nodes) {
            self.count_join()?;
            if self.named_window(&definition.name).is_ok() {
                let message = format!("window \"{}\" is already defined", definition.name);
                return fault(SqlState::WINDOWING_ERROR, definition.location, message);
            }
            let complete = self.completed(definition)?;
            self.scope_mut().named_windows.push(complete);
        }
        Ok(())
    }

    pub(super) fn window_call(
        &mut self,
        name: &str,
        node: &FuncCall,
        over: &WindowDef,
        gathered: Option<Vec<Expr>>,
    ) -> Result<Expr> {
        let clause = self.scope().clause;
        if !matches!(clause, Clause::Select | Clause::OrderBy) {
            let message = format!("window functions are not allowed in {}", clause.name());
            return Err(Error::new(SqlState::WINDOWING_ERROR, message));
        }
        let (mut call, ty) = self.window_function(name, node, gathered)?;
        let (scope, collation) = (self.scope(), Collation::of(&call.arguments));
        if call.arguments.iter().any(|argument| scope.reads_window(argument)) {
            return fault(SqlState::WINDOWING_ERROR, -1, "window function calls cannot be nested");
        }
        if call.arguments.iter().any(|argument| scope.reads_set(argument)) {
            return Err(Error::unsupported("a set-returning function within a window function"));
        }
        let definition = match over.name.as_str() {
            "" => self.completed(over)?,
            name => self.named_window(name)?.clone(),
        };
        let mut window = self.in_clause(Clause::Window, |binder| binder.window(&definition))?;
        self.count_join()?;
        let windows = &mut self.scope_mut().windows;
        let Some(same) = windows.iter_mut().find(|other| other.has_rows_of(&window)) else {
            let slot = call.slot;
            window.calls.push(call);
            windows.push(window);
            return Ok(Expr::slot(slot, ty).collated(collation));
        };
        let may_repeat = clause.may_repeat(call.arguments.iter().chain(&call.filter));
        let is_same = |other: &&WindowCall| {
            may_repeat && WindowCall { slot: other.slot, ..call.clone() } == **other
        };
        match same.calls.iter().find(is_same) {
            Some(other) => call.slot = other.slot,
            None => same.calls.push(call.clone()),
        }
        Ok(Expr::slot(call.slot, ty).collated(collation))
    }

    fn window_function(
        &mut self,
        name: &str,
        node: &FuncCall,
        gathered: Option<Vec<Expr>>,
    ) -> Result<(WindowCall, Type)> {
        let slot = self.new_slot();
        if is_aggregate(name) {
            let call = self.aggregate_call(node, gathered)?;
            if call.distinct || !call.order.is_empty() {
                return Err(Error::unsupported("DISTINCT or ORDER BY within a window function"));
            }
            let (ty, function) = (call.aggregate.result, WindowFunction::Aggregate(call.aggregate));
            return Ok((
                WindowCall { function, arguments: call.arguments, filter: call.filter, slot },
                ty,
            ));
        }
        if overloads(name).next().is_none() {
            self.resolve(node, &node.args)?;
            let message = format!(
                "OVER specified, but {name} is not a window function nor an aggregate function"
            );
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        refuse_aggregate_syntax(name, node)?;
        let arguments = node.args.iter().map(|node| self.bind(node)).collect::<Result<Vec<_>>>()?;
        let types: Vec<_> = arguments.iter().map(|argument| argument.ty).collect();
        let choice = choose(name, overloads(name), &types)?;
        let (function, arguments) =
            (choice.overload.1.clone(), self.convert_all(arguments, &choice.arguments)?);
        Ok((WindowCall { function, arguments, filter: None, slot }, choice.result))
    }

    fn named_window(&self, name: &str) -> Result<&WindowDef> {
        let found = self.scope().named_windows.iter().find(|window| window.name == name);
        found.ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"))
        })
    }

    /// Fills in what a definition takes from the window that it names.
    fn completed(&self, definition: &WindowDef) -> Result<WindowDef> {
        let (name, mut complete) = (&definition.refname, definition.clone());
        if name.is_empty() {
            return Ok(complete);
        }
        let base = self.named_window(name)?;
        let message = if !definition.partition_clause.is_empty() {
            format!("cannot override PARTITION BY clause of window \"{name}\"")
        } else if !definition.order_clause.is_empty() && !base.order_clause.is_empty() {
            format!("cannot override ORDER BY clause of window \"{name}\"")
        } else if base.frame_options & option::NON_DEFAULT != 0 {
            format!("cannot copy window \"{name}\" because it has a frame clause")
        } else {
            complete.partition_clause.clone_from(&base.partition_clause);
            complete.order_clause.extend_from_slice(&base.order_clause);
            return Ok(complete);
        };
        fault(SqlState::WINDOWING_ERROR, definition.location, message)
    }

    fn window(&mut self, definition: &WindowDef) -> Result<Window> {
        let options = definition.frame_options;
        let exclusion = Exclusion {
            current: options & (option::EXCLUDE_CURRENT_ROW | option::EXCLUDE_GROUP) != 0,
            peers: options & (option::EXCLUDE_TIES | option::EXCLUDE_GROUP) != 0,
        };
        let (mut partition, mut order) = (Vec::new(), Vec::new());
        for node in &definition.partition_clause {
            partition.push(comparable(self.typed(node)?)?);
        }
        for sort in each!(SortBy in definition.order_clause) {
            let key = self.typed(tree::given(sort.node.as_deref())?)?;
            order.push(sort_key(key, sort, self.names())?);
        }
        let unit = match options & (option::ROWS | option::GROUPS) {
            option::ROWS => FrameUnit::Rows,
            option::GROUPS if order.is_empty() => {
                return fault(
                    SqlState::WINDOWING_ERROR,
                    -1,
                    "GROUPS mode requires an ORDER BY clause",
                );
            }
            option::GROUPS => FrameUnit::Groups,
            _ => FrameUnit::Range,
        };
        // A date plus an interval is a timestamp, so that is what the keys must compare as.
        if let [key] = &mut order[..]
            && key.expr.ty == Type::Date
            && unit == FrameUnit::Range
            && (definition.start_offset.is_some() || definition.end_offset.is_some())
        {
            key.expr = self.demand(key.expr.clone(), Type::Timestamp, "RANGE")?;
        }
        let start = self.frame_edge(options, &definition.start_offset, unit, &order)?;
        let end = self.frame_edge(options >> 1, &definition.end_offset, unit, &order)?;
        Ok(Window {
            partition,
            order,
            unit,
            start,
            end,
            exclusion,
            sorted_by: Vec::new(),
            calls: Vec::new(),
        })
    }

    fn frame_edge(
        &mut self,
        options: i32,
        offset: &Option<Box<Node>>,
        unit: FrameUnit,
        order: &[SortKey],
    ) -> Result<FrameEdge> {
        if options & (option::PRECEDING | option::FOLLOWING) == 0 {
            return Ok(if options & option::CURRENT_ROW == 0 {
                FrameEdge::Unbounded
            } else {
                FrameEdge::Current
            });
        }
        let (offset, precedes) = (self.child(offset)?, options & option::PRECEDING != 0);
        if self.scope().all_columns().any(|column| column.expr.reads_any(&offset.slots())) {
            let message = "the offset of a window frame must not contain variables";
            return fault(SqlState::INVALID_COLUMN_REFERENCE, offset.location, message);
        }
        if unit != FrameUnit::Range {
            let offset = self.demand(
                offset,
                Type::Int8,
                if unit == FrameUnit::Rows { "ROWS" } else { "GROUPS" },
            )?;
            return Ok(if precedes {
                FrameEdge::Preceding(offset)
            } else {
                FrameEdge::Following(offset)
            });
        }
        let [key] = order else {
            let message =
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column";
            return fault(SqlState::WINDOWING_ERROR, -1, message);
        };
        self.range_edge(key, offset, precedes)
    }

    fn range_edge(&mut self, key: &SortKey, offset: Expr, precedes: bool) -> Result<FrameEdge> {
        let offset_type = match key.expr.ty {
            ty if ty.is_integer() => Type::Int8,
            ty if ty.is_float() => Type::Float8,
            Type::Numeric => Type::Numeric,
            Type::Timestamp | Type::Timestamptz | Type::Interval => Type::Interval,
            ty => {
                return Err(Error::unsupported(format!(
                    "RANGE with an offset for column type {ty}"
                )));
            }
        };
        if offset.ty.category() == Category::Numeric
            && !cast::allowed(offset.ty, offset_type, CastContext::Implicit)
        {
            let feature =
                format!("RANGE over {} with an offset of type {}", key.expr.ty, offset.ty);
            return Err(Error::unsupported(feature));
        }
        let offset = self.demand(offset, offset_type, "RANGE")?;
        let symbol = if precedes == key.order.descending { "+" } else { "-" };
        let edge = self.operator(symbol, vec![key.expr.clone(), offset.clone()], -1)?;
        Ok(FrameEdge::Key { edge, offset, precedes })
    }

    pub(super) fn apply_windows(&mut self, mut relation: Relation) -> Result<Relation> {
        for mut window in std::mem::take(&mut self.scope_mut().windows) {
            // A key is computed once to sort by and once to find peers by, and must come out alike.
            let keys =
                window.partition.iter_mut().chain(window.order.iter_mut().map(|key| &mut key.expr));
            let pin = |key: &mut Expr| {
                let slot = self.new_slot();
                (slot, std::mem::replace(key, key.in_slot(slot)))
            };
            relation = relation.compute(keys.filter(|key| key.is_volatile()).map(pin).collect());
            let ascending = |expr: &Expr| SortKey { expr: expr.clone(), order: Order::ASCENDING };
            let order: Vec<_> =
                window.partition.iter().map(ascending).chain(window.order.clone()).collect();
            if !order.is_empty() {
                window.sorted_by = self.collated_order(&order)?;
                relation = relation.then(Stage::Sort(window.sorted_by.clone()));
            }
            relation = relation.then(Stage::Window(Box::new(window)));
        }
        Ok(relation.compute(std::mem::take(&mut self.scope_mut().window_folds)))
    }
}

impl Window {
    fn has_rows_of(&self, other: &Window) -> bool {
        let collation = |key: &SortKey| key.expr.collation;
        self.order.iter().map(collation).eq(other.order.iter().map(collation))
            && (&self.partition, &self.order, self.unit, &self.start, &self.end, self.exclusion)
                == (
                    &other.partition,
                    &other.order,
                    other.unit,
                    &other.start,
                    &other.end,
                    other.exclusion,
                )
    }
}
