//! `generate_series`, a row at a time.

use std::cmp::Ordering;

use rookery_value::{Interval, Numeric, Result, Timestamp, Value};

use super::time::{shift, zone};
use super::{fallible_rows, invalid_parameter};
use crate::Rows;
use crate::argument::{pure, with};
use crate::registry::{Registry, SetBody};

pub fn register(r: &mut Registry) {
    for t in ["int4", "int8"] {
        r.set(
            format!("generate_series({t}, {t}, {t} = 1) -> {t}"),
            pure!(|first: i64, last: i64, step: i64| {
                series(first, last, step.cmp(&0), move |at| at.checked_add(step).map(Ok))?
            }),
        );
    }
    r.set(
        "generate_series(numeric, numeric, numeric = 1) -> numeric",
        pure!(|first: &Numeric, last: &Numeric, step: &Numeric| numerics(first, last, step)?),
    );
    let instants: SetBody =
        with!(call, context, |first: Timestamp, last: Timestamp, step: Interval| {
            let zone = zone(call, context).clone();
            series(first, last, step.span_micros().cmp(&0), move |&at| {
                Some(shift(at, step, &zone))
            })?
        });
    r.set("generate_series(timestamp, timestamp, interval) -> timestamp", instants);
    r.set("generate_series(timestamptz, timestamptz, interval) -> timestamptz", instants).stable();
}

fn numerics(first: &Numeric, last: &Numeric, step: &Numeric) -> Result<Rows> {
    for (what, number) in [("start value", first), ("stop value", last), ("step size", step)] {
        if !number.is_finite() {
            let special = if number.is_nan() { "NaN" } else { "infinity" };
            return Err(invalid_parameter(format!("{what} cannot be {special}")));
        }
    }
    let (direction, step) = (step.cmp(&Numeric::ZERO), step.clone());
    // A sum that overflows is past the end.
    series(first.clone(), last.clone(), direction, move |at| at.add(&step).ok().map(Ok))
}

fn series<T: Ord + Into<Value> + Send + Sync + 'static>(
    first: T,
    last: T,
    direction: Ordering,
    next: impl Fn(&T) -> Option<Result<T>> + Send + Sync + 'static,
) -> Result<Rows> {
    if direction.is_eq() {
        return Err(invalid_parameter("step size cannot equal zero"));
    }
    let all = std::iter::successors(Some(Ok(first)), move |at| next(at.as_ref().ok()?));
    let within = all.take_while(move |at| !at.as_ref().is_ok_and(|at| at.cmp(&last) == direction));
    Ok(fallible_rows(within.map(|at| at.map(Into::into))))
}
