//! The things that can be done to a stream of rows, one after another.

use rookery_function::Call;
use rookery_kv::Access;
use rookery_value::Type;
use rookery_value::key::{self, Order};

use super::{Relation, TableRow};
use crate::expr::{Expr, Op, Slot, SlotSet};

#[derive(Clone)]
pub enum Stage {
    Compute(Vec<(Slot, Expr)>),
    Expand(Expansion),
    Group(Grouping),
    /// Its input is sorted by the window's partition and order.
    Window(Box<Window>),
    Sort(Vec<SortKey>),
    /// Keeps the first row for each value of the keys.
    Distinct(Vec<Expr>),
    Limit(Box<Limit>),
    Lock(Vec<Claim>),
    /// Hides the rows that a policy or a view leaves out from every condition that is not leakproof.
    Barrier {
        is_of_view: bool,
    },
}

#[derive(Clone, PartialEq)]
pub struct SortKey {
    pub expr: Expr,
    pub order: Order,
}

/// Set-returning functions, run side by side for each row until the longest has ended.
#[derive(Clone)]
pub struct Expansion {
    pub calls: Vec<SetCall>,
    pub ordinality: Option<Slot>,
}

#[derive(Clone)]
pub struct SetCall {
    pub function: Call,
    pub arguments: Vec<Expr>,
    /// One for each column that it returns.
    pub slots: Vec<Slot>,
}

/// A group shows the slots of its first row, so what is computed from keys needs no rewriting.
#[derive(Clone)]
pub struct Grouping {
    /// Without any, there is one group even of no rows.
    pub keys: Vec<Expr>,
    pub calls: Vec<(Slot, AggregateCall)>,
}

#[derive(Clone, PartialEq)]
pub struct AggregateCall {
    pub aggregate: Call,
    pub arguments: Vec<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order: Vec<SortKey>,
}

#[derive(Clone, PartialEq)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    /// Both of those, under their collations.
    pub sorted_by: Vec<SortKey>,
    pub unit: FrameUnit,
    pub start: FrameEdge,
    pub end: FrameEdge,
    pub exclusion: Exclusion,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Groups,
    Range,
}

/// What a frame leaves out, of the current row and its peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Exclusion {
    pub current: bool,
    pub peers: bool,
}

#[derive(Clone, PartialEq)]
pub enum FrameEdge {
    Unbounded,
    Current,
    Preceding(Expr),
    Following(Expr),
    /// In a RANGE frame: the value of the sort key at the edge, and the offset that led there.
    Key {
        edge: Expr,
        offset: Expr,
        precedes: bool,
    },
}

#[derive(Clone, PartialEq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub slot: Slot,
}

#[derive(Clone, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Call),
}

#[derive(Clone)]
pub struct Limit {
    pub offset: Option<Expr>,
    pub count: Option<Expr>,
    /// For WITH TIES: rows that equal the last in these go on past the count.
    pub ties: Vec<Expr>,
}

/// The lock that each row which gets this far must have: FOR UPDATE, or a statement's target.
#[derive(Clone)]
pub struct Claim {
    pub row: TableRow,
    pub access: Access,
    pub contention: Contention,
    /// A target is changed once, however many rows it joins.
    pub once: bool,
}

/// What to do about a row that another transaction has locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contention {
    Wait,
    Skip,
    Fail,
}

impl AggregateCall {
    /// Whether states of it can be merged in any order, which changes no more than the rounding of floats.
    pub fn can_be_merged(&self) -> bool {
        const NAMES: &str = "count sum avg min max bool_and bool_or every bit_and bit_or \
            stddev stddev_pop stddev_samp variance var_pop var_samp";
        !self.distinct
            && self.order.is_empty()
            && NAMES.split(' ').any(|it| it == self.aggregate.name())
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.arguments.iter().chain(&self.filter).chain(self.order.iter().map(|key| &key.expr))
    }
}

impl FrameEdge {
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            FrameEdge::Unbounded | FrameEdge::Current => Vec::new(),
            FrameEdge::Preceding(offset) | FrameEdge::Following(offset) => vec![offset],
            FrameEdge::Key { edge, offset, .. } => vec![edge, offset],
        }
    }
}

impl Window {
    /// Whether a row's values depend on no row beyond its peers.
    pub fn can_stream(&self) -> bool {
        use WindowFunction::*;
        let looks_ahead = |it: &WindowCall| match it.function {
            // Its offset may be negative.
            Lag => it.arguments.len() > 1,
            _ => matches!(it.function, PercentRank | CumeDist | Ntile | Lead),
        };
        self.end == FrameEdge::Current
            && !matches!(self.start, FrameEdge::Key { .. })
            && !self.order.is_empty()
            && !self.calls.iter().any(looks_ahead)
    }

    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let edges = [&mut self.start, &mut self.end].into_iter().filter_map(|edge| {
            if let FrameEdge::Key { edge, .. } = edge { Some(edge) } else { None }
        });
        (self.partition.iter_mut().chain(self.order.iter_mut().map(|key| &mut key.expr)))
            .chain(edges)
            .chain(
                self.calls
                    .iter_mut()
                    .flat_map(|call| call.arguments.iter_mut().chain(&mut call.filter)),
            )
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        (self.partition.iter().chain(self.order.iter().map(|key| &key.expr)))
            .chain(self.start.exprs())
            .chain(self.end.exprs())
            .chain(self.calls.iter().flat_map(|call| call.arguments.iter().chain(&call.filter)))
    }
}

impl Stage {
    pub(super) fn exprs(&self) -> Vec<&Expr> {
        match self {
            Stage::Compute(values) => values.iter().map(|(_, expr)| expr).collect(),
            Stage::Expand(expansion) => {
                expansion.calls.iter().flat_map(|call| &call.arguments).collect()
            }
            Stage::Group(grouping) => {
                let calls = grouping.calls.iter().flat_map(|(_, call)| call.exprs());
                grouping.keys.iter().chain(calls).collect()
            }
            Stage::Window(window) => window.exprs().collect(),
            Stage::Sort(keys) => keys.iter().map(|key| &key.expr).collect(),
            Stage::Distinct(keys) => keys.iter().collect(),
            Stage::Limit(limit) => {
                limit.offset.iter().chain(&limit.count).chain(&limit.ties).collect()
            }
            Stage::Barrier { .. } | Stage::Lock(_) => Vec::new(),
        }
    }

    pub(super) fn defines(&self) -> SlotSet {
        match self {
            Stage::Compute(values) => values.iter().map(|(slot, _)| *slot).collect(),
            Stage::Expand(expansion) => {
                let columns = expansion.calls.iter().flat_map(|call| &call.slots);
                columns.chain(&expansion.ordinality).copied().collect()
            }
            Stage::Group(grouping) => grouping.calls.iter().map(|(slot, _)| *slot).collect(),
            Stage::Window(window) => window.calls.iter().map(|call| call.slot).collect(),
            _ => SlotSet::new(),
        }
    }

    /// Whether testing `condition` before this stage leaves the same rows as testing it after.
    pub(super) fn lets_through(&self, condition: &Expr, input: &SlotSet) -> bool {
        let keys = match self {
            _ if condition.is_volatile() || condition.reads_any(&self.defines()) => return false,
            Stage::Compute(_) if condition.lacks_collation() => return false,
            Stage::Compute(_) | Stage::Expand(_) | Stage::Sort(_) | Stage::Lock(_) => return true,
            Stage::Limit(_) => return false,
            Stage::Barrier { .. } => return condition.is_leakproof(input),
            Stage::Group(Grouping { keys, .. }) | Stage::Distinct(keys) => keys,
            Stage::Window(window) => &window.partition,
        };
        let is_key = |slot: &Slot| keys.iter().any(|key| key.as_slot() == Some(*slot));
        !keys.is_empty()
            && condition.slots().intersection(input).all(is_key)
            && is_same_within(condition, keys, input)
    }

    /// Whether the values of `used` are the same in whichever order its input comes.
    pub(super) fn is_determinate(&self, used: &[&Expr], input: &Relation) -> bool {
        let is_exact = |call: &AggregateCall| {
            (call.can_be_merged() || call.aggregate.name() == "count")
                && !call.arguments.iter().any(|it| it.ty.is_float())
        };
        match self {
            Stage::Compute(_) | Stage::Expand(_) | Stage::Sort(_) | Stage::Barrier { .. } => true,
            Stage::Window(_) | Stage::Limit(_) | Stage::Lock(_) => false,
            Stage::Group(Grouping { keys, calls }) => {
                keys.iter().all(|it| is_identical_if_equal(it.ty))
                    && calls.iter().all(|it| is_exact(&it.1))
            }
            Stage::Distinct(keys) => {
                let input = input.defines();
                used.iter().all(|expr| is_same_within(expr, keys, &input))
            }
        }
    }

    /// Whether rows that come in sorted by `order` go out so.
    pub(super) fn keeps_order(&self, order: &[SortKey]) -> bool {
        let streams = matches!(
            self,
            Stage::Compute(_)
                | Stage::Expand(_)
                | Stage::Distinct(_)
                | Stage::Lock(_)
                | Stage::Barrier { .. }
        );
        let defines = self.defines();
        streams && !order.iter().any(|key| key.expr.reads_any(&defines))
    }

    /// Whether its rows go out sorted by `order` in any case.
    pub(super) fn gives_order(&self, order: &[SortKey]) -> bool {
        match self {
            Stage::Sort(keys) => keys.starts_with(order),
            Stage::Window(window) => window.sorted_by.starts_with(order),
            _ => false,
        }
    }

    /// Drops what it would compute for nobody, as when a query uses part of a view.
    pub(super) fn prune(&mut self, needed: &SlotSet) {
        match self {
            Stage::Compute(values) => {
                values.retain(|(slot, expr)| needed.contains(slot) || expr.is_volatile());
            }
            Stage::Group(grouping) => grouping.calls.retain(|(slot, call)| {
                needed.contains(slot) || call.exprs().any(Expr::is_volatile)
            }),
            _ => {}
        }
    }
}

/// Whether `expr` has one value for all rows of `input` that are equal in `keys`. Equal values need not be identical, as 1.0 and 1.00 are not,
/// and then only a comparison of their own type is sure not to tell them apart.
fn is_same_within(expr: &Expr, keys: &[Expr], input: &SlotSet) -> bool {
    let exact = || keys.iter().filter(|it| is_identical_if_equal(it.ty));
    if !expr.reads_any(input) || exact().any(|key| key == expr) {
        return true;
    }
    match expr.as_apply() {
        None => false,
        Some((Op::Subquery(subquery), _)) => (subquery.free.iter())
            .all(|slot| !input.contains(slot) || exact().any(|key| key.as_slot() == Some(*slot))),
        Some((op, operands)) => {
            let compares = matches!(
                op,
                Op::Compare(_) | Op::In | Op::InSorted { .. } | Op::IsNull | Op::IsNotNull
            );
            let is_key = |it: &Expr| keys.iter().any(|key| key == it && key.ty == it.ty);
            operands.iter().all(|it| compares && is_key(it) || is_same_within(it, keys, input))
        }
    }
}

fn is_identical_if_equal(ty: Type) -> bool {
    key::is_lossless(ty) || matches!(ty, Type::Enum(_))
}
