//! Variances and standard deviations.

use rookery_value::{Numeric, Result, Settings, Type, Value};

use super::{pack, unpack};
use crate::argument::take;
use crate::library::number::{FLOATS, INTEGERS, fit_float, square_root};
use crate::registry::Registry;
use crate::{Accumulator, Call};

pub fn register(r: &mut Registry) {
    for name in ["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"] {
        for t in FLOATS {
            r.aggregate(format!("{name}({t}) -> float8"), |call| {
                Box::new(Floats { measure: Measure::of(call), count: 0.0, sum: 0.0, spread: 0.0 })
            });
        }
        for t in INTEGERS.into_iter().chain(["numeric"]) {
            r.aggregate(format!("{name}({t}) -> numeric"), |call| {
                let (sum, squares) = (Numeric::ZERO, Numeric::ZERO);
                Box::new(Exact { measure: Measure::of(call), count: 0, sum, squares })
            });
        }
    }
}

struct Measure {
    /// A sample has one degree of freedom fewer than it has values.
    sample: bool,
    root: bool,
}

impl Measure {
    fn of(call: &Call) -> Measure {
        Measure { sample: !call.name().ends_with("_pop"), root: call.name().starts_with("stddev") }
    }
}

/// Youngs and Cramer's method, which never subtracts two large sums.
struct Floats {
    measure: Measure,
    count: f64,
    sum: f64,
    /// The sum of the squared distances from the mean.
    spread: f64,
}

impl Accumulator for Floats {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        let Some(x): Option<f64> = take(arguments.first())? else { return Ok(()) };
        let before = self.count;
        self.count += 1.0;
        self.sum = fit_float(self.sum + x, [self.sum, x], Type::Float8)?;
        let distance = x * self.count - self.sum;
        let spread = self.spread + distance * distance / (self.count * before).max(1.0);
        self.spread = fit_float(spread, [self.sum, x], Type::Float8)?;
        Ok(())
    }

    fn partial(&self) -> Value {
        pack([self.count, self.sum, self.spread].map(|part| (Type::Float8, part.into())))
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        let part = |index| unpack::<f64>(partial, index);
        let (count, sum, spread) = (part(0)?, part(1)?, part(2)?);
        if self.count > 0.0 && count > 0.0 {
            let distance = self.sum / self.count - sum / count;
            self.spread += self.count * count * distance * distance / (self.count + count);
        }
        self.count += count;
        self.sum = fit_float(self.sum + sum, [self.sum, sum], Type::Float8)?;
        self.spread = fit_float(self.spread + spread, [self.sum, sum], Type::Float8)?;
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        let freedom = self.count - f64::from(self.measure.sample);
        let variance = (freedom > 0.0).then(|| self.spread / freedom);
        Ok(if self.measure.root { variance.map(f64::sqrt) } else { variance }.into())
    }
}

struct Exact {
    measure: Measure,
    count: i64,
    sum: Numeric,
    squares: Numeric,
}

impl Exact {
    /// The sum of their squares is `a` × `b`.
    fn include(&mut self, count: i64, sum: &Numeric, [a, b]: [&Numeric; 2]) -> Result<()> {
        self.count += count;
        self.sum = self.sum.add(sum).or_else(|_| sum.mul_add(&1.into(), &self.sum))?;
        self.squares = a.mul_add(b, &self.squares)?;
        Ok(())
    }
}

impl Accumulator for Exact {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        let x = match arguments {
            [Value::Int(int)] => &Numeric::from(*int),
            [Value::Null] => return Ok(()),
            _ => take(arguments.first())?,
        };
        self.include(1, x, [x, x])
    }

    fn partial(&self) -> Value {
        let numeric = |part: &Numeric| (Type::Numeric, part.clone().into());
        pack([(Type::Int8, self.count.into()), numeric(&self.sum), numeric(&self.squares)])
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        self.include(unpack(partial, 0)?, unpack(partial, 1)?, [unpack(partial, 2)?, &1.into()])
    }

    fn finish(&self) -> Result<Value> {
        let freedom = self.count - i64::from(self.measure.sample);
        if freedom <= 0 {
            return Ok(Value::Null);
        }
        let count = Numeric::from(self.count);
        let spread =
            count.mul_add(&self.squares, &self.sum.neg().mul_add(&self.sum, &Numeric::ZERO)?)?;
        if spread.is_zero() {
            return Ok(Numeric::ZERO.into());
        }
        let variance = spread.div(&count.mul(&freedom.into())?)?;
        if self.measure.root && variance.is_finite() {
            return Ok(square_root(&variance, variance.scale().into())?.into());
        }
        Ok(variance.into())
    }
}
