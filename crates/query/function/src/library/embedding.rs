//! The operators and functions of `vector`. As in pgvector, most sums are of single precision.

use rookery_value::{Embedding, Error, Result, Settings, SqlState, Type, Value};

use super::aggregate::{pack, unpack};
use crate::Accumulator;
use crate::argument::{pure, take};
use crate::registry::{Registry, ScalarBody};

/// Each with its operator, if it has one, and its function.
const DISTANCES: [(&[&str], ScalarBody); 5] = [
    (
        &["<->", "l2_distance"],
        pure!(|a: Embedding, b: Embedding| total(&a, &b, |x, y| (x - y) * (x - y))?.sqrt()),
    ),
    (
        &["<+>", "l1_distance"],
        pure!(|a: Embedding, b: Embedding| total(&a, &b, |x, y| (x - y).abs())?),
    ),
    (&["<=>", "cosine_distance"], pure!(|a: Embedding, b: Embedding| cosine_distance(&a, &b)?)),
    (&["<#>"], pure!(|a: Embedding, b: Embedding| -inner_product(&a, &b)?)),
    (&["inner_product"], pure!(|a: Embedding, b: Embedding| inner_product(&a, &b)?)),
];

pub fn register(r: &mut Registry) {
    super::comparison::register_for(r, "vector");
    for (names, body) in DISTANCES {
        names
            .iter()
            .for_each(|name| _ = r.function(format!("{name}(vector, vector) -> float8"), body));
    }
    r.function(
        "+(vector, vector) -> vector",
        pure!(|a: Embedding, b: Embedding| combine(&a, &b, |x, y| Ok(x + y))?),
    );
    r.function(
        "-(vector, vector) -> vector",
        pure!(|a: Embedding, b: Embedding| combine(&a, &b, |x, y| Ok(x - y))?),
    );
    r.function(
        "*(vector, vector) -> vector",
        pure!(|a: Embedding, b: Embedding| combine(&a, &b, product)?),
    );
    r.function(
        "||(vector, vector) -> vector",
        pure!(|a: Embedding, b: Embedding| Embedding::new(
            a.numbers().iter().chain(b.numbers()).copied().map(Ok)
        )?),
    );
    r.function("vector_dims(vector) -> int4", pure!(|a: Embedding| a.numbers().len() as i64));
    r.function("vector_norm(vector) -> float8", pure!(|a: Embedding| norm(&a)));
    r.function("l2_normalize(vector) -> vector", pure!(|a: Embedding| normalize(a)?));
    r.function(
        "subvector(vector, int4, int4) -> vector",
        pure!(|a: Embedding, start: i64, count: i64| {
            let wanted =
                a.numbers().iter().zip(1..).filter(|it| (start..start + count).contains(&it.1));
            Embedding::new(wanted.map(|it| Ok(*it.0)))?
        }),
    );
    r.aggregate("sum(vector) -> vector", |_| Box::<Total>::default());
    r.aggregate("avg(vector) -> vector", |_| Box::new(Total { is_mean: true, ..Total::default() }));
}

fn require_alike(one: usize, other: usize) -> Result<()> {
    if one != other {
        let message = format!("different vector dimensions {one} and {other}");
        return Err(Error::new(SqlState::DATA_EXCEPTION, message));
    }
    Ok(())
}

fn pairs(a: &Embedding, b: &Embedding) -> Result<impl Iterator<Item = (f32, f32)>> {
    require_alike(a.numbers().len(), b.numbers().len())?;
    Ok(a.numbers().iter().copied().zip(b.numbers().iter().copied()))
}

fn total(a: &Embedding, b: &Embedding, term: impl Fn(f32, f32) -> f32) -> Result<f64> {
    Ok(pairs(a, b)?.fold(0.0, |sum: f32, (x, y)| sum + term(x, y)).into())
}

fn inner_product(a: &Embedding, b: &Embedding) -> Result<f64> {
    total(a, b, |x, y| x * y)
}

fn cosine_distance(a: &Embedding, b: &Embedding) -> Result<f64> {
    let similarity = inner_product(a, b)? / (inner_product(a, a)? * inner_product(b, b)?).sqrt();
    Ok(1.0 - similarity.clamp(-1.0, 1.0))
}

fn norm(a: &Embedding) -> f64 {
    a.numbers().iter().map(|&it| f64::from(it).powi(2)).sum::<f64>().sqrt()
}

fn normalize(a: Embedding) -> Result<Embedding> {
    match norm(&a) {
        0.0 => Ok(a),
        norm => Embedding::new(a.numbers().iter().map(|&it| Ok((f64::from(it) / norm) as f32))),
    }
}

fn beyond(way: &str) -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {way}"))
}

fn finite(number: f32) -> Result<f32> {
    if number.is_finite() { Ok(number) } else { Err(beyond("overflow")) }
}

fn product(x: f32, y: f32) -> Result<f32> {
    if x * y == 0.0 && x != 0.0 && y != 0.0 { Err(beyond("underflow")) } else { Ok(x * y) }
}

fn combine(a: &Embedding, b: &Embedding, each: fn(f32, f32) -> Result<f32>) -> Result<Embedding> {
    Embedding::new(pairs(a, b)?.map(|(x, y)| finite(each(x, y)?)))
}

#[derive(Default)]
struct Total {
    is_mean: bool,
    count: i64,
    sums: Vec<f64>,
}

impl Total {
    fn take_in(&mut self, count: i64, numbers: Vec<f64>) -> Result<()> {
        if self.count == 0 {
            self.sums = numbers;
        } else if count > 0 {
            require_alike(self.sums.len(), numbers.len())?;
            self.sums.iter_mut().zip(numbers).for_each(|(sum, number)| *sum += number);
        }
        self.count += count;
        Ok(())
    }
}

impl Accumulator for Total {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        let Some(one): Option<Embedding> = take(arguments.first())? else { return Ok(()) };
        self.take_in(1, one.numbers().iter().map(|&it| it.into()).collect())
    }

    fn partial(&self) -> Value {
        let sums = Vec::from_iter(self.sums.iter().flat_map(|it| it.to_be_bytes()));
        pack([(Type::Int8, self.count.into()), (Type::Bytea, sums.into())])
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        let sums = unpack::<&[u8]>(partial, 1)?.as_chunks().0.iter();
        self.take_in(unpack(partial, 0)?, sums.map(|&it| f64::from_be_bytes(it)).collect())
    }

    fn finish(&self) -> Result<Value> {
        if self.count == 0 {
            return Ok(Value::Null);
        }
        let divisor = if self.is_mean { self.count as f64 } else { 1.0 };
        Embedding::new(self.sums.iter().map(|sum| finite((sum / divisor) as f32))).map(Value::from)
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Total>() + size_of_val(&self.sums[..])
    }
}
