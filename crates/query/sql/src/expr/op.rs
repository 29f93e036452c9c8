//! What an expression can do with its operands.

use std::sync::Arc;

use rookery_function::Call;
use rookery_value::cast::{self, CastContext};
use rookery_value::{FieldNames, Text, Type, Typmod};
use serde::{Deserialize, Serialize};

use super::{Comparison, Effect, Expr, Slot, Volatility};
use crate::plan::{CacheId, Plan, Relation};
use crate::routine::Invocation;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// A function or an operator.
    Call(#[serde(with = "super::by_name")] Call),
    /// An operator that is the order of values itself, so that an index or a hash can answer it.
    Compare(Comparison),
    Cast {
        from: Type,
        to: Type,
    },
    /// A cast that looks names up, as from text to `regclass`.
    CastNames {
        from: Type,
        to: Type,
        /// It makes a row, and no setting bears on its fields. Only the node that binds it needs to know.
        #[serde(skip)]
        is_immutable: bool,
    },
    /// Fits a value to a length or a precision.
    Fit {
        ty: Type,
        typmod: Typmod,
        context: CastContext,
    },
    /// Moves a date or a timestamp without failing, for the edge of a scan. No time zone's clocks
    /// have jumped by more than a day.
    Shift {
        days: i32,
    },
    And,
    Or,
    Not,
    IsNull,
    IsNotNull,
    /// IS NULL or IS NOT NULL of a row, which asks it of every field.
    FieldsAre {
        null: bool,
    },
    /// IS DISTINCT FROM, by this equality.
    Distinct(Box<Op>),
    NullIf(Box<Op>),
    /// Conditions and results in turn, and last the result of ELSE.
    Case,
    Coalesce,
    Greatest,
    Least,
    /// Whether the first operand equals any other.
    In,
    /// ANY or ALL of an array.
    Quantified {
        test: Box<Op>,
        all: bool,
    },
    /// Whether a value is in an array that is sorted and has no duplicates. With `row`, each field
    /// is compared by itself, so that a NULL among them leaves a doubt. A whole row is one value.
    InSorted {
        row: bool,
    },
    /// An array of items of this type.
    Array(Type),
    Subscript,
    /// An array, a lower bound and an upper one.
    Slice,
    /// The whole row of something in FROM has its columns' names. `ROW(...)` has none.
    Row {
        types: Vec<Type>,
        names: Option<FieldNames>,
    },
    Field(usize),
    // Ops travel between nodes by their place in this list. So add new ones here, and keep those
    // that never travel last.
    #[serde(skip)]
    Effect(&'static Effect),
    /// Puts the first operand in the slot, so that the second may use it twice and compute it once.
    #[serde(skip)]
    Let(Slot),
    #[serde(skip)]
    Subquery(Arc<Subquery>),
    /// A number that is new each time. Its operands only say what it is to be computed after.
    #[serde(skip)]
    NewRound,
    /// A function of the tenant's own.
    #[serde(skip)]
    Routine(Arc<Invocation>),
    /// Whether the row with this key is as it was when the statement began.
    #[serde(skip)]
    Unchanged(rookery_kv::IndexId),
    /// Passes a value unless one of these is false of it. They have it in the first slot of a frame of their own.
    #[serde(skip)]
    Domain(Arc<[(Expr, rookery_value::Error)]>),
    /// The planner asks these two of parameters. Whether two values are the same, and are also shown alike.
    #[serde(skip)]
    Identical,
    /// Whether each item of an array that is not NULL is one of the other operands.
    #[serde(skip)]
    Among,
    /// An aggregate of the tenant's own. It takes the rows of its arguments, and the first state.
    #[serde(skip)]
    Fold(Arc<super::Fold>),
    /// The field of this name and type in a row of the type `row`, which had it at `position` when this was bound (OUTDATED-1).
    #[serde(skip)]
    DeclaredField {
        row: Type,
        position: usize,
        field: Arc<(Text, Type)>,
        /// How many fields that type had.
        width: usize,
    },
    /// A value of this type, with the fields that its rows would be given today (OUTDATED-1).
    #[serde(skip)]
    UpToDate(Type),
}

pub struct Subquery {
    pub plan: Plan,
    pub yields: Yield,
    /// The slots of outer queries that it reads.
    pub free: Vec<Slot>,
    /// Whether to run it again even when none of them has changed.
    pub volatile: bool,
    /// See [`Expr::lacks_collation`].
    pub lacks_collation: bool,
    pub cache: CacheId,
    /// The `cache` of the first subquery that means the same, which may be this one.
    pub original: CacheId,
    /// What it means, if it is an EXISTS or a set that may be planned again as a join.
    pub relation: Option<Relation>,
}

/// What a subquery makes of its rows.
pub enum Yield {
    Exists,
    Scalar(Expr),
    Array(Expr),
    /// An array for [`Op::InSorted`] with the same `row`.
    Set {
        item: Expr,
        row: bool,
    },
}

impl PartialEq for Subquery {
    fn eq(&self, other: &Subquery) -> bool {
        self.original == other.original
    }
}

impl From<Call> for Op {
    fn from(call: Call) -> Op {
        call.comparison().map_or(Op::Call(call), Op::Compare)
    }
}

impl Op {
    /// Whether it tests that its first operand equals an item of its second.
    pub fn is_membership(&self) -> bool {
        match self {
            Op::InSorted { row } => !row,
            Op::Quantified { test, all } => !all && **test == Op::Compare(Comparison::Equal),
            _ => false,
        }
    }

    /// Whether it only compares its operands, and so gives the same for others that are equal.
    pub fn is_test(&self) -> bool {
        match self {
            Op::Quantified { test, .. } => matches!(**test, Op::Compare(_)),
            Op::InSorted { row } => !row,
            _ => matches!(self, Op::Compare(_) | Op::In | Op::IsNull | Op::IsNotNull),
        }
    }

    /// It cannot fail itself, but whether it computes a later operand, which can, tells of an earlier one.
    pub(super) fn only_chooses(&self) -> bool {
        matches!(self, Op::And | Op::Or | Op::In | Op::Case | Op::Coalesce)
    }

    pub(super) fn is_leakproof(&self) -> bool {
        match self {
            Op::Distinct(test) | Op::NullIf(test) | Op::Quantified { test, .. } => {
                test.is_leakproof()
            }
            Op::Cast { from, to } => {
                from.is_integer() && matches!(to, Type::Int8 | Type::Numeric)
                    || from.is_string() && *to == Type::Text
            }
            _ => matches!(
                self,
                Op::Compare(_)
                    | Op::Not
                    | Op::IsNull
                    | Op::IsNotNull
                    | Op::InSorted { .. }
                    | Op::Greatest
                    | Op::Least
            ),
        }
    }

    pub(super) fn lacks_collation(&self) -> bool {
        match self {
            Op::Call(call) => call.name().starts_with("_pg_uncollated"),
            Op::Subquery(subquery) => subquery.lacks_collation,
            _ => false,
        }
    }

    pub(super) fn is_pure(&self) -> bool {
        match self {
            Op::Effect(effect) => effect.is_pure(),
            Op::Let(_)
            | Op::Subquery(_)
            | Op::NewRound
            | Op::Unchanged(_)
            | Op::Routine(_)
            | Op::Fold(_) => false,
            _ => true,
        }
    }

    pub(super) fn volatility(&self) -> Volatility {
        match self {
            Op::Call(call) => call.volatility(),
            Op::Effect(effect) => effect.volatility,
            Op::Routine(call) => call.routine.volatility,
            Op::Fold(fold) => fold.volatility(),
            Op::Cast { from, to } if !cast::is_immutable(*from, *to) => Volatility::Stable,
            Op::Distinct(test) | Op::NullIf(test) | Op::Quantified { test, .. } => {
                test.volatility()
            }
            Op::Subquery(subquery) if subquery.volatile => Volatility::Volatile,
            Op::Unchanged(_) | Op::NewRound => Volatility::Volatile,
            Op::CastNames { is_immutable: false, .. } | Op::Subquery(_) => Volatility::Stable,
            _ => Volatility::Immutable,
        }
    }
}
