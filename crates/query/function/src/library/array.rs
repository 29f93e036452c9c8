//! Arrays, which have one dimension.

use std::sync::Arc;

use rookery_value::{Array, Error, Result, Settings, SqlState, Type, Value, text};
use rustc_hash::FxHashSet;

use super::rows;
use crate::argument::{pure, with};
use crate::limit;
use crate::registry::{Registry, ScalarBody};

const ARRAY: &str = "anycompatiblearray";

pub fn register(r: &mut Registry) {
    // The binder makes this of `SET a[n] = item`.
    r.function(
        "_pg_assign(anyarray, int4, anyelement) -> anyarray",
        with!(call, _, |a: Option<&Array>, n: Option<i64>, item: &Value| assign(
            a,
            n,
            item,
            call.arguments[2]
        )?),
    )
    .takes_nulls();
    r.function("cardinality(anyarray) -> int4", pure!(|a: &Array| a.items.len() as i64));
    r.function("array_ndims(anyarray) -> int4", pure!(|a: &Array| bounds(a, 1).map(|_| 1)));
    r.function(
        "array_length(anyarray, int4) -> int4",
        pure!(|a: &Array, n: i64| bounds(a, n).map(|_| a.items.len() as i64)),
    );
    r.function(
        "array_lower(anyarray, int4) -> int4",
        pure!(|a: &Array, n: i64| bounds(a, n).map(|(lower, _)| lower)),
    );
    r.function(
        "array_upper(anyarray, int4) -> int4",
        pure!(|a: &Array, n: i64| bounds(a, n).map(|(_, upper)| upper)),
    );
    r.function(
        "array_dims(anyarray) -> text",
        pure!(|a: &Array| bounds(a, 1).map(|(lower, upper)| format!("[{lower}:{upper}]"))),
    );
    r.function(
        "@>(anyarray, anyarray) -> bool",
        pure!(|a: &Array, b: &Array| found(b, a)?.all(|x| x)),
    );
    r.function(
        "<@(anyarray, anyarray) -> bool",
        pure!(|a: &Array, b: &Array| found(a, b)?.all(|x| x)),
    );
    r.function(
        "&&(anyarray, anyarray) -> bool",
        pure!(|a: &Array, b: &Array| found(a, b)?.any(|x| x)),
    );
    r.function(
        "array_to_string(anyarray, text, text = null) -> text",
        with!(_, context, |a: Option<&Array>, separator: Option<&str>, null: Option<&str>| {
            let joined = |(a, separator)| join(a, separator, null, context.settings());
            a.zip(separator).map(joined).transpose()?
        }),
    )
    .takes_nulls()
    .stable();
    r.set(
        "unnest(anyarray) -> anyelement",
        pure!(|a: Arc<Array>| rows((0..a.items.len()).map(move |index| a.items[index].clone()))),
    );
    r.set(
        "generate_subscripts(anyarray, int4, bool = false) -> int4",
        pure!(|a: &Array, n: i64, reverse: bool| {
            let (lower, upper) = bounds(a, n).unwrap_or((1, 0));
            rows(
                (lower..=upper)
                    .map(move |at| Value::Int(if reverse { lower + upper - at } else { at })),
            )
        }),
    );
    register_building(r);
    register_searching(r);
}

fn register_building(r: &mut Registry) {
    let append: ScalarBody = with!(call, _, |a: Option<&Array>, item: &Value| {
        build(call.arguments[1], a, items(a).chain([item]))?
    });
    let prepend: ScalarBody = with!(call, _, |item: &Value, a: Option<&Array>| {
        build(call.arguments[0], a, [item].into_iter().chain(items(a)))?
    });
    let concatenate: ScalarBody = pure!(|a: Option<&Array>, b: Option<&Array>| {
        let first = a.filter(|a| !a.items.is_empty()).or(b).or(a);
        first
            .map(|first| build(first.element, Some(first), items(a).chain(items(b))))
            .transpose()?
    });
    for (name, parameters, body) in [
        ("array_append", format!("{ARRAY}, anycompatible"), append),
        ("array_prepend", format!("anycompatible, {ARRAY}"), prepend),
        ("array_cat", format!("{ARRAY}, {ARRAY}"), concatenate),
    ] {
        r.function(format!("{name}({parameters}) -> {ARRAY}"), body).takes_nulls();
        r.function(format!("||({parameters}) -> {ARRAY}"), body).takes_nulls();
    }
    r.function(
        "trim_array(anyarray, int4) -> anyarray",
        pure!(|a: &Array, n: i64| {
            let kept = usize::try_from(n).ok().and_then(|n| a.items.len().checked_sub(n));
            let kept = kept.ok_or_else(|| {
                let most = a.items.len();
                subscript_error(format!("number of elements to trim must be between 0 and {most}"))
            })?;
            build(a.element, None, a.items.iter().take(kept))?
        }),
    );
    for dimensions in ["int4[]", "int4[], int4[]"] {
        r.function(
            format!("array_fill(anyelement, {dimensions}) -> anyarray"),
            |call, values, _| fill(&values[0], call.arguments[0], &values[1..]),
        )
        .takes_nulls();
    }
}

/// These take NULL to equal NULL.
fn register_searching(r: &mut Registry) {
    r.function(
        format!("width_bucket(anycompatible, {ARRAY}) -> int4"),
        pure!(|item: &Value, thresholds: &Array| {
            comparable(thresholds)?;
            if thresholds.items.iter().any(Value::is_null) {
                return Err(null_error("thresholds array must not contain NULLs"));
            }
            thresholds.items.partition_point(|threshold| threshold <= item) as i64
        }),
    );
    r.function(
        format!("array_position({ARRAY}, anycompatible, int4 = -2147483648) -> int4"),
        pure!(|a: Option<&Array>, item: &Value, from: Option<i64>| {
            let from = from.ok_or_else(|| null_error("initial position must not be null"))?;
            a.map(|a| positions(a, item))
                .transpose()?
                .and_then(|mut all| all.find(|&at| at >= from))
        }),
    )
    .takes_nulls();
    r.function(
        format!("array_positions({ARRAY}, anycompatible) -> int4[]"),
        pure!(|a: Option<&Array>, item: &Value| {
            let all = a.map(|a| positions(a, item)).transpose()?;
            all.map(|all| Value::array(Type::Int4, all.map(Value::Int).collect()))
        }),
    )
    .takes_nulls();
    r.function(
        format!("array_remove({ARRAY}, anycompatible) -> {ARRAY}"),
        pure!(|a: Option<&Array>, old: &Value| {
            let kept = items(a).filter(|&item| !is_same(item, old));
            a.map(|array| build(comparable(array)?, a, kept)).transpose()?
        }),
    )
    .takes_nulls();
    r.function(
        format!("array_replace({ARRAY}, anycompatible, anycompatible) -> {ARRAY}"),
        pure!(|a: Option<&Array>, old: &Value, new: &Value| {
            let replaced = items(a).map(|item| if is_same(item, old) { new } else { item });
            a.map(|array| build(comparable(array)?, a, replaced)).transpose()?
        }),
    )
    .takes_nulls();
}

fn subscript_error(message: String) -> Error {
    Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

fn null_error(message: &str) -> Error {
    Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message)
}

fn items(array: Option<&Array>) -> impl Iterator<Item = &Value> {
    array.into_iter().flat_map(|array| &array.items)
}

/// The first and last subscripts. An empty array has no dimension.
fn bounds(array: &Array, dimension: i64) -> Option<(i64, i64)> {
    let lower = i64::from(array.lower_bound);
    (dimension == 1 && !array.items.is_empty())
        .then(|| (lower, lower + array.items.len() as i64 - 1))
}

/// An array whose subscripts start where those of `like` do.
fn build<'a>(
    element: Type,
    like: Option<&Array>,
    items: impl Iterator<Item = &'a Value>,
) -> Result<Value> {
    let items = limit::collect(items.cloned().map(Ok))?;
    let lower_bound = like.map_or(1, |array| array.lower_bound);
    super::number::fit(Some(i64::from(lower_bound) + items.len() as i64), Type::Int4)?;
    Ok(Value::array_from(lower_bound, element, items))
}

/// `dimensions` holds an array of lengths, and perhaps one of lower bounds.
fn fill(item: &Value, element: Type, dimensions: &[Value]) -> Result<Value> {
    let lists: Option<Vec<_>> =
        dimensions.iter().map(|list| Some(&list.as_array()?.items[..])).collect();
    let lists =
        lists.ok_or_else(|| null_error("dimension array or low bound array cannot be null"))?;
    if lists.iter().any(|list| list.len() != lists[0].len()) {
        return Err(subscript_error("wrong number of array subscripts".into()));
    }
    let (length, lower_bound) = match lists[..] {
        [[], ..] => (0, 1),
        [&[Value::Int(length)]] => (length, 1),
        [&[Value::Int(length)], &[Value::Int(lower_bound)]] => (length, lower_bound),
        [[_], ..] => return Err(null_error("dimension values cannot be null")),
        _ => return Err(Error::unsupported("an array of more than one dimension")),
    };
    let length = usize::try_from(length).unwrap_or(usize::MAX);
    limit::check_bytes(length.saturating_mul(item.memory_bytes()))?;
    Array::gather(lower_bound as i32, element, std::iter::repeat_n(Ok(item.clone()), length))
}

fn comparable(array: &Array) -> Result<Type> {
    if array.element.is_ordered() {
        return Ok(array.element);
    }
    let message = format!("could not identify an equality operator for type {}", array.element);
    Err(Error::new(SqlState::UNDEFINED_FUNCTION, message))
}

/// For each item of `wanted`, whether it is `within` the other. NULL never is.
fn found(wanted: &Array, within: &Array) -> Result<impl Iterator<Item = bool>> {
    comparable(within)?;
    let within: FxHashSet<_> = within.items.iter().filter(|item| !item.is_null()).collect();
    Ok(wanted.items.iter().map(move |item| within.contains(item)))
}

/// One value is compared with every item, and each time may be read whole.
fn is_same(item: &Value, wanted: &Value) -> bool {
    rookery_budget::checkpoint();
    item == wanted
}

fn positions(array: &Array, wanted: &Value) -> Result<impl Iterator<Item = i64>> {
    comparable(array)?;
    let numbered = (i64::from(array.lower_bound)..).zip(&array.items);
    Ok(numbered.filter(move |(_, item)| is_same(item, wanted)).map(|(position, _)| position))
}

fn join(array: &Array, separator: &str, null: Option<&str>, settings: &Settings) -> Result<Value> {
    let show = |item: &Value| match item {
        Value::Null => null.map(str::to_owned),
        _ => Some(text::to_string(item, array.element, settings)),
    };
    Ok(limit::join(array.items.iter().filter_map(show).map(Ok), separator)?.into())
}

/// The array grows to reach the subscript, with NULLs between.
fn assign(
    array: Option<&Array>,
    subscript: Option<i64>,
    item: &Value,
    element: Type,
) -> Result<Value> {
    let subscript = subscript.ok_or_else(|| {
        Error::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "array subscript in assignment must not be null",
        )
    })?;
    let (lower, upper) = array.and_then(|array| bounds(array, 1)).unwrap_or((subscript, subscript));
    let (first, last) = (lower.min(subscript), upper.max(subscript));
    limit::check_bytes((last - first + 1) as usize * size_of::<Value>())?;
    let old = |at: i64| array?.items.get(usize::try_from(at - lower).ok()?).cloned();
    let items =
        (first..=last).map(|at| if at == subscript { item.clone() } else { old(at).into() });
    Array::gather(first as i32, element, items.map(Ok))
}

pub fn register_later(r: &mut Registry) {
    r.function(
        "_pg_text_of_arrays(_record) -> text",
        with!(_, cx, |rows: &Array| text_of_arrays(rows, cx.settings())?),
    )
    .stable();
}

/// The text of an array of two dimensions. Each of the `rows` has one array.
fn text_of_arrays(rows: &Array, settings: &rookery_value::Settings) -> Result<String> {
    let mut length = None;
    let texts = rows.items.iter().map(|row| {
        let fields = if let Value::Record(fields, _) = row { &fields[..] } else { &[] };
        let [(ty, value @ Value::Array(array))] = fields else {
            return Err(Error::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "cannot accumulate null arrays",
            ));
        };
        if array.items.is_empty() || *length.get_or_insert(array.items.len()) != array.items.len() {
            let message = "cannot accumulate arrays that are empty or of different dimensionality";
            return Err(Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message));
        }
        if array.lower_bound != 1 {
            return Err(Error::unsupported("an array of several dimensions"));
        }
        Ok(rookery_value::text::to_string(value, *ty, settings))
    });
    Ok(format!("{{{}}}", limit::join(texts, ",")?))
}
