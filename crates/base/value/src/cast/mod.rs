//! Which types convert to which, and when. `convert` does it, and `modify` applies a modifier.

mod convert;
mod modify;

use serde::{Deserialize, Serialize};

use crate::{Category, Element, Error, Result, SqlState, Type};

pub use convert::{cast, fit_int};
pub use modify::apply_typmod;

/// Where a cast is wanted. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CastContext {
    Implicit,
    Assignment,
    Explicit,
}

/// A number converts implicitly up this ladder, and on assignment down it.
const NUMBERS: [Type; 6] =
    [Type::Int2, Type::Int4, Type::Int8, Type::Numeric, Type::Float4, Type::Float8];

fn rung(ty: Type) -> Option<usize> {
    NUMBERS.iter().position(|&number| number == ty)
}

fn is_oid(ty: Type) -> bool {
    ty == Type::Oid || ty.is_oid_alias()
}

/// The first context that allows the cast, if there is one.
pub fn context(from: Type, to: Type) -> Option<CastContext> {
    use CastContext::*;
    use Type::*;
    if let (Some(from), Some(to)) = (rung(from), rung(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    Some(match (from, to) {
        _ if from == to => Implicit,
        (Unknown, _) | (Record, Row(_)) | (Row(_), Record) => Implicit,
        (Int2 | Int4 | Int8 | Oid, _) if is_oid(to) => Implicit,
        (_, Oid) if is_oid(from) => Implicit,
        (Regproc, Regprocedure) | (Regprocedure, Regproc) => Implicit,
        (_, Int4 | Int8) if is_oid(from) => Assignment,
        (Text | Varchar, Regclass) | (Char, Text) => Implicit,
        (Name, Varchar | Bpchar) | (Text | Varchar | Bpchar, Char) => Assignment,
        (Date, Timestamp | Timestamptz) | (Timestamp, Timestamptz) | (Time, Interval) => Implicit,
        (Timestamp | Timestamptz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Cidr, Inet) | (Time, Timetz) | (Bit, Varbit) | (Varbit, Bit) => Implicit,
        (Bit, Int4 | Int8) | (Int4 | Int8, Bit) | (Hstore, Json | Jsonb) => Explicit,
        (Citext, Bpchar | Name) | (Text | Varchar | Bpchar | Name, Citext) => Assignment,
        (Timetz, Time) | (Timestamptz, Timetz) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) | (Inet, Cidr) => Assignment,
        (Int4, Bool | Char) | (Bool | Char, Int4) | (Jsonb, Bool) => Explicit,
        (Jsonb, _) if rung(to).is_some() => Explicit,
        (Vector, Array(Element::Float4)) => Implicit,
        (Array(Element::Int4 | Element::Float4 | Element::Float8 | Element::Numeric), Vector) => {
            Assignment
        }
        (Array(_) | Int2Vector | OidVector, Array(to)) => context(from.element()?, to.ty())?,
        _ if from.is_string() && to.is_string() => Implicit,
        _ if to.is_string() => Assignment,
        _ if from.is_string() => Explicit,
        _ => return None,
    })
}

pub fn allowed(from: Type, to: Type, wanted: CastContext) -> bool {
    context(from, to).is_some_and(|least| least <= wanted)
}

/// Whether the cast leaves every value just as it is, so that a plan may omit it.
pub fn is_relabel(from: Type, to: Type) -> bool {
    use Type::*;
    from == to
        || is_oid(from) && (is_oid(to) || to == Int8)
        || matches!(
            (from, to),
            (Int2, Int4 | Int8)
                | (Int4, Int8)
                | (Float4, Float8)
                | (Cidr, Inet)
                | (Row(_), Record)
                | (Bit | Varbit, Bit | Varbit)
                | (Unknown | Text | Varchar | Name, Text | Varchar)
        )
}

/// Whether the result depends on the value alone, and not on the session or the catalog.
pub fn is_immutable(from: Type, to: Type) -> bool {
    use Type::*;
    let is_text = |ty: Type| ty.is_string() || ty == Unknown;
    let has_varying_text = |ty: Type| {
        let ty = ty.element().unwrap_or(ty);
        let ty = ty.subtype().unwrap_or(ty);
        matches!(ty.category(), Category::DateTime | Category::Timespan)
            || ty.is_oid_alias()
            || ty == Record
            || ty.definition().is_some()
    };
    match (from, to) {
        _ if from == to => true,
        (Array(from), Array(to)) => is_immutable(from.ty(), to.ty()),
        (Timestamptz, _) | (_, Timestamptz | Timetz) => false,
        _ => !(is_text(from) && has_varying_text(to) || is_text(to) && has_varying_text(from)),
    }
}

/// The one type for the branches of `construct`, which is CASE, UNION, VALUES or the like.
pub fn common_type(construct: &str, types: impl IntoIterator<Item = Type>) -> Result<Type> {
    let implicit = |from, to| allowed(from, to, CastContext::Implicit);
    let types: Vec<Type> = types.into_iter().filter(|&ty| ty != Type::Unknown).collect();
    let mut common = types.first().copied().unwrap_or(Type::Text);
    if types.iter().all(|ty| ty.is_row()) && types.contains(&Type::Record) {
        return Ok(types.iter().copied().find(|&ty| ty != Type::Record).unwrap_or(common));
    }
    for &ty in &types {
        if ty.category() != common.category() {
            let message = format!("{construct} types {common} and {ty} cannot be matched");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        if !common.is_preferred() && implicit(common, ty) && !implicit(ty, common) {
            common = ty;
        }
    }
    match types.into_iter().find(|&ty| !implicit(ty, common)) {
        None => Ok(common),
        Some(ty) => Err(Error::new(
            SqlState::CANNOT_COERCE,
            format!("{construct} could not convert type {ty} to {common}"),
        )),
    }
}
