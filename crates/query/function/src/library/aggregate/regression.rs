//! Covariance, correlation and linear regression, over pairs `(y, x)`.

use rookery_value::{Result, Settings, Type, Value};

use super::{pack, unpack};
use crate::Accumulator;
use crate::argument::take;
use crate::registry::Registry;

type Measure = fn(&Moments) -> Option<f64>;

const MEASURES: [(&str, Measure); 11] = [
    ("covar_pop", |m| Some(m.xy / m.count)),
    ("covar_samp", |m| (m.count > 1.0).then(|| m.xy / (m.count - 1.0))),
    ("corr", |m| (m.xx != 0.0 && m.yy != 0.0).then(|| m.xy / (m.xx * m.yy).sqrt())),
    ("regr_avgx", |m| Some(m.x / m.count)),
    ("regr_avgy", |m| Some(m.y / m.count)),
    ("regr_sxx", |m| Some(m.xx)),
    ("regr_syy", |m| Some(m.yy)),
    ("regr_sxy", |m| Some(m.xy)),
    ("regr_slope", |m| (m.xx != 0.0).then(|| m.xy / m.xx)),
    ("regr_intercept", |m| (m.xx != 0.0).then(|| (m.y - m.x * m.xy / m.xx) / m.count)),
    ("regr_r2", |m| {
        (m.xx != 0.0).then(|| if m.yy == 0.0 { 1.0 } else { m.xy * m.xy / (m.xx * m.yy) })
    }),
];

pub fn register(r: &mut Registry) {
    let counts = [("regr_count", "int8")];
    for (name, result) in MEASURES.map(|(name, _)| (name, "float8")).into_iter().chain(counts) {
        r.aggregate(format!("{name}(float8, float8) -> {result}"), |call| {
            let measure = MEASURES.iter().find(|one| one.0 == call.name()).map(|one| one.1);
            Box::new(Regression { measure, moments: Moments::default() })
        });
    }
}

/// The sums of `x` and `y`, and of the products of their distances from their means.
#[derive(Default)]
struct Moments {
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

struct Regression {
    /// `None` counts.
    measure: Option<Measure>,
    moments: Moments,
}

impl Accumulator for Regression {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        let argument = |at| take::<Option<f64>>(arguments.get(at));
        let (Some(y), Some(x), m) = (argument(0)?, argument(1)?, &mut self.moments) else {
            return Ok(());
        };
        (m.count, m.x, m.y) = (m.count + 1.0, m.x + x, m.y + y);
        let (dx, dy) = (x * m.count - m.x, y * m.count - m.y);
        let scale = 1.0 / (m.count * (m.count - 1.0)).max(1.0);
        (m.xx, m.yy, m.xy) =
            (m.xx + dx * dx * scale, m.yy + dy * dy * scale, m.xy + dx * dy * scale);
        Ok(())
    }

    fn partial(&self) -> Value {
        let Moments { count, x, y, xx, yy, xy } = self.moments;
        pack([count, x, y, xx, yy, xy].map(|part| (Type::Float8, part.into())))
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        let (part, m) = (|index| unpack::<f64>(partial, index), &mut self.moments);
        let (count, x, y) = (part(0)?, part(1)?, part(2)?);
        if m.count > 0.0 && count > 0.0 {
            let (dx, dy) = (m.x / m.count - x / count, m.y / m.count - y / count);
            let weight = m.count * count / (m.count + count);
            (m.xx, m.yy, m.xy) =
                (m.xx + dx * dx * weight, m.yy + dy * dy * weight, m.xy + dx * dy * weight);
        }
        (m.count, m.x, m.y) = (m.count + count, m.x + x, m.y + y);
        (m.xx, m.yy, m.xy) = (m.xx + part(3)?, m.yy + part(4)?, m.xy + part(5)?);
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        Ok(match self.measure {
            Some(measure) => measure(&self.moments).filter(|_| self.moments.count > 0.0).into(),
            None => Value::Int(self.moments.count as i64),
        })
    }
}
