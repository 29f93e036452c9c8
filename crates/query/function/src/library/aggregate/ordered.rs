//! The aggregates that are written with WITHIN GROUP. Their first argument comes sorted.

use rookery_value::{Array, Error, Result, Settings, SqlState, Type, Value};

use super::gather::gather;
use super::{pack, unpack};
use crate::Call;
use crate::argument::take;
use crate::library::time::interval_between;
use crate::registry::Registry;

pub fn is_ordered_set(name: &str) -> bool {
    matches!(name, "mode" | "percentile_cont" | "percentile_disc")
}

pub fn register(r: &mut Registry) {
    r.aggregate("mode(anyelement) -> anyelement", |call| gather(call, keep, mode));
    for line in [
        "percentile_cont(float8, float8) -> float8",
        "percentile_cont(float8, float8[]) -> float8[]",
        "percentile_cont(interval, float8) -> interval",
        "percentile_cont(interval, float8[]) -> interval[]",
        "percentile_disc(anyelement, float8) -> anyelement",
        "percentile_disc(anyelement, float8[]) -> anyarray",
    ] {
        r.aggregate(line, |call| gather(call, keep, percentiles));
    }
}

fn keep(call: &Call, row: &[Value], _: &Settings) -> Result<Value> {
    let argument = |at: usize| row.get(at).cloned().unwrap_or_default();
    Ok(pack([(call.arguments[0], argument(0)), (Type::Unknown, argument(1))]))
}

fn present(rows: &[Value]) -> Result<Vec<&Value>> {
    rows.iter().filter_map(|row| unpack::<Option<&Value>>(row, 0).transpose()).collect()
}

/// The first of the most frequent.
fn mode(_: &Call, rows: &[Value]) -> Result<Value> {
    let values = present(rows)?;
    let longest = values.chunk_by(|a, b| a == b).rev().max_by_key(|run| run.len());
    Ok(longest.map(|run| run[0].clone()).into())
}

fn percentiles(call: &Call, rows: &[Value]) -> Result<Value> {
    let (values, fractions) = (present(rows)?, unpack::<&Value>(&rows[0], 1)?);
    let one = |fraction: &Value| match take(Some(fraction))? {
        Some(fraction) => percentile(&values, fraction, call.name() == "percentile_cont"),
        None => Ok(Value::Null),
    };
    match fractions.as_array() {
        None => one(fractions),
        Some(_) if values.is_empty() => Ok(Value::Null),
        Some(Array { items, .. }) => {
            Ok(Value::array(call.arguments[0], items.iter().map(one).collect::<Result<_>>()?))
        }
    }
}

fn percentile(values: &[&Value], fraction: f64, interpolates: bool) -> Result<Value> {
    if !(0.0..=1.0).contains(&fraction) {
        let message = format!("percentile value {fraction} is not between 0 and 1");
        return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    let count = values.len() as f64;
    if !interpolates || values.is_empty() {
        return Ok(values.get(((fraction * count).ceil() - 1.0) as usize).copied().cloned().into());
    }
    let place = fraction * (count - 1.0);
    let (low, high) = (values[place.floor() as usize], values[place.ceil() as usize]);
    if let (&Value::Interval(low), &Value::Interval(high)) = (low, high) {
        return interval_between(low, high, place.fract()).map(Value::from);
    }
    let (low, high) = (take::<f64>(Some(low))?, take::<f64>(Some(high))?);
    Ok(if low == high { low } else { low + place.fract() * (high - low) }.into())
}
