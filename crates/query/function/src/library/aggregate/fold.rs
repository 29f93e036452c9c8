//! Aggregates whose state is a count and one value.

use rookery_value::{Interval, Numeric, Result, Settings, Type, Value};

use super::{pack, unpack};
use crate::argument::{mistyped, take};
use crate::library::number::{INTEGERS, fit, fit_float};
use crate::library::time::{add_intervals, divide};
use crate::registry::Registry;
use crate::{Accumulator, Call};

/// PostgreSQL 15 lacks those of bytea. They are here for `min(ctid)`.
const ORDERED: &str = "int2 int4 int8 float4 float8 numeric oid xid8 text bpchar date time \
                       timetz timestamp timestamptz interval inet bytea anyarray anyenum citext pg_lsn";

pub fn register(r: &mut Registry) {
    r.aggregate("count() -> int8", |_| Box::new(Count(0)));
    r.aggregate("count(any) -> int8", |_| Box::new(Count(0)));
    // Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last.
    for t in ORDERED.split(' ') {
        r.aggregate(format!("min({t}) -> {t}"), |_| fold(|a, b| Ok(b.min(a).clone())));
        r.aggregate(format!("max({t}) -> {t}"), |_| fold(|a, b| Ok(a.max(b).clone())));
    }
    for name in ["bool_and", "every"] {
        r.aggregate(format!("{name}(bool) -> bool"), |_| fold(|a, b| Ok(a.min(b).clone())));
    }
    r.aggregate("bool_or(bool) -> bool", |_| fold(|a, b| Ok(a.max(b).clone())));
    for t in INTEGERS {
        r.aggregate(format!("bit_and({t}) -> {t}"), |_| {
            fold(|a, b| Ok((int(a)? & int(b)?).into()))
        });
        r.aggregate(format!("bit_or({t}) -> {t}"), |_| fold(|a, b| Ok((int(a)? | int(b)?).into())));
        r.aggregate(format!("bit_xor({t}) -> {t}"), |_| {
            fold(|a, b| Ok((int(a)? ^ int(b)?).into()))
        });
    }
    for (t, sum, mean) in [
        ("int2", "int8", "numeric"),
        ("int4", "int8", "numeric"),
        ("int8", "numeric", "numeric"),
        ("numeric", "numeric", "numeric"),
        ("float4", "float4", "float8"),
        ("float8", "float8", "float8"),
        ("interval", "interval", "interval"),
    ] {
        r.aggregate(format!("sum({t}) -> {sum}"), |call| Sum::start(call, false));
        r.aggregate(format!("avg({t}) -> {mean}"), |call| Sum::start(call, true));
    }
}

fn int(value: &Value) -> Result<i64> {
    take(Some(value))
}

struct Count(i64);

impl Accumulator for Count {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        self.0 += i64::from(!matches!(arguments, [Value::Null]));
        Ok(())
    }

    fn partial(&self) -> Value {
        self.0.into()
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        self.0 += int(partial)?;
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        Ok(self.0.into())
    }
}

/// Combines values by an operation that gives another of the same type.
struct Fold<F> {
    state: Value,
    combine: F,
}

pub(super) trait Combine:
    Fn(&Value, &Value) -> Result<Value> + Send + Sync + 'static
{
}
impl<F: Fn(&Value, &Value) -> Result<Value> + Send + Sync + 'static> Combine for F {}

pub(super) fn fold(combine: impl Combine) -> Box<dyn Accumulator> {
    Box::new(Fold { state: Value::Null, combine })
}

impl<F: Combine> Accumulator for Fold<F> {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        self.merge(take(arguments.first())?)
    }

    fn partial(&self) -> Value {
        self.state.clone()
    }

    fn merge(&mut self, value: &Value) -> Result<()> {
        self.state = match (&self.state, value) {
            (_, Value::Null) => return Ok(()),
            (Value::Null, first) => first.clone(),
            (state, value) => (self.combine)(state, value)?,
        };
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        Ok(self.state.clone())
    }

    fn memory_bytes(&self) -> usize {
        self.state.memory_bytes()
    }
}

struct Sum {
    count: i64,
    total: Total,
    result: Type,
    mean: bool,
}

enum Total {
    /// Too wide to overflow, and much quicker than a numeric.
    Integer(i128),
    Numeric(Numeric),
    Float(f64),
    Interval(Interval),
}

impl Sum {
    fn start(call: &Call, mean: bool) -> Box<dyn Accumulator> {
        let total = match call.arguments[0] {
            Type::Numeric => Total::Numeric(Numeric::ZERO),
            Type::Interval => Total::Interval(Interval::default()),
            ty if ty.is_float() => Total::Float(0.0),
            _ => Total::Integer(0),
        };
        Box::new(Sum { count: 0, total, result: call.result, mean })
    }

    #[inline]
    fn include(&mut self, count: i64, value: &Value) -> Result<()> {
        match (&mut self.total, value) {
            (_, Value::Null) => return Ok(()),
            (Total::Integer(total), &Value::Int(int)) => *total += i128::from(int),
            (Total::Integer(total), Value::Numeric(partial)) => {
                let wide = || i128::try_from(partial.parts()?.0).ok();
                *total += partial.small().map(|it| it.0).or_else(wide).ok_or_else(mistyped)?;
            }
            (Total::Numeric(total), Value::Numeric(numeric)) => *total = total.add(numeric)?,
            (Total::Float(total), &Value::Float(float)) => {
                *total = fit_float(*total + float, [*total, float], self.result)?;
            }
            (Total::Interval(total), &Value::Interval(more)) => {
                *total = add_intervals(*total, more)?
            }
            _ => return Err(mistyped()),
        }
        self.count += count;
        Ok(())
    }

    fn total(&self) -> (Type, Value) {
        match self.total {
            Total::Integer(total) => (Type::Numeric, Numeric::from(total).into()),
            Total::Numeric(ref total) => (Type::Numeric, total.clone().into()),
            Total::Float(total) => (Type::Float8, total.into()),
            Total::Interval(total) => (Type::Interval, total.into()),
        }
    }
}

impl Accumulator for Sum {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        self.include(1, take(arguments.first())?)
    }

    fn partial(&self) -> Value {
        pack([(Type::Int8, self.count.into()), self.total()])
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        self.include(unpack(partial, 0)?, unpack(partial, 1)?)
    }

    fn finish(&self) -> Result<Value> {
        Ok(match self.total().1 {
            _ if self.count == 0 => Value::Null,
            Value::Numeric(total) if self.result == Type::Int8 => fit(total.to_i64(), Type::Int8)?,
            Value::Numeric(total) if self.mean => total.div(&self.count.into())?.into(),
            Value::Float(total) if self.mean => (total / self.count as f64).into(),
            Value::Interval(total) if self.mean => divide(total, self.count as f64)?.into(),
            total => total,
        })
    }
}
