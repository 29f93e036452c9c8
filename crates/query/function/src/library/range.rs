//! The functions and operators of each range type.

use rookery_value::{Error, Range, Result, SqlState, Type, Value};

use crate::argument::{pure, with};
use crate::registry::{Registry, ScalarBody};

/// `R` stands for the range type, and `T` for that of its bounds.
const ENTRIES: &[(&str, ScalarBody)] = &[
    ("lower(R) -> T", with!(call, _, |a: Range| a.bounds(call.arguments[0])[0].0.clone())),
    ("upper(R) -> T", with!(call, _, |a: Range| a.bounds(call.arguments[0])[1].0.clone())),
    ("lower_inc(R) -> bool", with!(call, _, |a: Range| a.bounds(call.arguments[0])[0].1)),
    ("upper_inc(R) -> bool", with!(call, _, |a: Range| a.bounds(call.arguments[0])[1].1)),
    ("lower_inf(R) -> bool", pure!(|a: Range| a.first == Range::ALL.first)),
    ("upper_inf(R) -> bool", pure!(|a: Range| a.last == Range::ALL.last)),
    ("isempty(R) -> bool", pure!(|a: Range| a.is_empty())),
    ("range_merge(R, R) -> R", pure!(|a: Range, b: Range| merge(a, b))),
    ("@>(R, T) -> bool", pure!(|a: Range, b: &Value| a.holds(b))),
    ("<@(T, R) -> bool", pure!(|a: &Value, b: Range| b.holds(a))),
    ("@>(R, R) -> bool", pure!(|a: Range, b: Range| merge(a, b) == a)),
    ("<@(R, R) -> bool", pure!(|a: Range, b: Range| merge(a, b) == b)),
    ("&&(R, R) -> bool", pure!(|a: Range, b: Range| a.overlaps(b))),
    ("<<(R, R) -> bool", pure!(|a: Range, b: Range| both_exist(a, b) && a.last < b.first)),
    (">>(R, R) -> bool", pure!(|a: Range, b: Range| both_exist(a, b) && a.first > b.last)),
    ("&<(R, R) -> bool", pure!(|a: Range, b: Range| both_exist(a, b) && a.last <= b.last)),
    ("&>(R, R) -> bool", pure!(|a: Range, b: Range| both_exist(a, b) && a.first >= b.first)),
    ("-|-(R, R) -> bool", pure!(|a: Range, b: Range| gap(a, b) == Some(0))),
    ("*(R, R) -> R", pure!(|a: Range, b: Range| a.intersection(b))),
    ("+(R, R) -> R", pure!(|a: Range, b: Range| union(a, b)?)),
    ("-(R, R) -> R", pure!(|a: Range, b: Range| difference(a, b)?)),
];

pub fn register(r: &mut Registry) {
    for (range, bound) in Type::all().filter_map(|ty| Some((ty.name(), ty.subtype()?.name()))) {
        let typed = |line: &str| line.replace('R', range).replace('T', bound);
        super::comparison::register_for(r, range);
        ENTRIES.iter().for_each(|&(line, body)| _ = r.function(typed(line), body));
        r.function(
            typed("R(T, T, text = '[)') -> R"),
            with!(call, _, |a: &Value, b: &Value, ends: Option<&str>| construct(
                a,
                b,
                ends,
                call.result
            )?),
        )
        .takes_nulls();
    }
}

fn construct(lower: &Value, upper: &Value, ends: Option<&str>, ty: Type) -> Result<Range> {
    match ends.map(str::as_bytes) {
        Some(&[open @ (b'[' | b'('), close @ (b']' | b')')]) => {
            Range::new([(lower.clone(), open == b'['), (upper.clone(), close == b']')], ty)
        }
        Some(_) => Err(Error::new(SqlState::SYNTAX_ERROR, "invalid range bound flags")),
        None => Err(Error::new(
            SqlState::DATA_EXCEPTION,
            "range constructor flags argument must not be null",
        )),
    }
}

fn both_exist(a: Range, b: Range) -> bool {
    !a.is_empty() && !b.is_empty()
}

/// The number of places between them, which is negative if they overlap.
fn gap(a: Range, b: Range) -> Option<i128> {
    let common = a.intersection(b);
    both_exist(a, b).then_some(common.first - common.last - 1)
}

/// An empty argument begins after every other and ends before it, and so adds nothing.
fn merge(a: Range, b: Range) -> Range {
    Range { first: a.first.min(b.first), last: a.last.max(b.last) }
}

fn union(a: Range, b: Range) -> Result<Range> {
    if gap(a, b) > Some(0) { Err(not_contiguous("union")) } else { Ok(merge(a, b)) }
}

fn difference(a: Range, b: Range) -> Result<Range> {
    match [Range { last: b.first - 1, ..a }, Range { first: b.last + 1, ..a }] {
        _ if !a.overlaps(b) => Ok(a),
        [nothing, rest] | [rest, nothing] if nothing.is_empty() => Ok(rest),
        _ => Err(not_contiguous("difference")),
    }
}

fn not_contiguous(operation: &str) -> Error {
    Error::new(
        SqlState::DATA_EXCEPTION,
        format!("result of range {operation} would not be contiguous"),
    )
}
