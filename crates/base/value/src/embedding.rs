//! `vector`, as pgvector has it. A value of one is bytes that sort as vectors do, four for each dimension.

use crate::binary::{invalid, take};
use crate::{Array, Error, Result, Settings, SqlState, Type, Typmod, Value, cast, scan, text};

pub const DIMENSIONS_MAX: usize = 16_000;
const SIGN: u32 = 1 << 31;

/// It has at least one dimension, and all are finite.
pub struct Embedding(Vec<f32>);

fn fault(message: impl Into<String>) -> Error {
    Error::new(SqlState::DATA_EXCEPTION, message)
}

impl Embedding {
    pub fn new(numbers: impl IntoIterator<Item = Result<f32>>) -> Result<Embedding> {
        let finite = |number: Result<f32>| match number? {
            number if number.is_finite() => Ok(number),
            number if number.is_nan() => Err(fault("NaN not allowed in vector")),
            _ => Err(fault("infinite value not allowed in vector")),
        };
        let numbers = numbers.into_iter().take(DIMENSIONS_MAX + 1).map(finite);
        let numbers = numbers.collect::<Result<Vec<_>>>()?;
        match numbers.len() {
            0 => Err(fault("vector must have at least 1 dimension")),
            1..=DIMENSIONS_MAX => Ok(Embedding(numbers)),
            _ => Err(Error::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("vector cannot have more than {DIMENSIONS_MAX} dimensions"),
            )),
        }
    }

    pub fn numbers(&self) -> &[f32] {
        &self.0
    }

    pub fn of(value: &Value) -> Option<Embedding> {
        let Value::Bytea(bytes) = value else { return None };
        let number = |&bytes| match u32::from_be_bytes(bytes) {
            bits @ SIGN.. => f32::from_bits(bits ^ SIGN),
            bits => f32::from_bits(!bits),
        };
        Some(Embedding(bytes.as_chunks().0.iter().map(number).collect()))
    }

    pub(crate) fn parse(literal: &str) -> Result<Embedding> {
        let malformed =
            || Error::syntax(SqlState::INVALID_TEXT_REPRESENTATION, Type::Vector, literal);
        let inside = scan::trim(literal).strip_prefix('[').and_then(|it| it.strip_suffix(']'));
        let inside = scan::trim(inside.ok_or_else(malformed)?);
        let number = |item: &str| match scan::trim(item).parse::<f32>() {
            Ok(number) if number.is_infinite() && item.contains(|it: char| it.is_ascii_digit()) => {
                let message = format!("\"{item}\" is out of range for type {}", Type::Vector);
                Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
            }
            number => number.map_err(|_| malformed()),
        };
        Embedding::new(inside.split(',').filter(|_| !inside.is_empty()).map(number))
    }

    pub(crate) fn of_array(array: &Array, settings: &Settings) -> Result<Embedding> {
        let number =
            |item: &Value| match cast::cast(item.clone(), array.element, Type::Float8, settings)? {
                Value::Float(number) => Ok(number as f32),
                _ => Err(Error::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "array must not contain nulls",
                )),
            };
        Embedding::new(array.items.iter().map(number))
    }

    pub(crate) fn to_array(&self) -> Value {
        Value::array(Type::Float4, self.0.iter().map(|&it| it.into()).collect())
    }

    /// Whether a value has the dimensions that its column asks for.
    pub(crate) fn fit(bytes: &[u8], Typmod(wanted): Typmod) -> Result<()> {
        match bytes.len() / size_of::<f32>() {
            own if own == wanted as usize => Ok(()),
            own => Err(fault(format!("expected {wanted} dimensions, not {own}"))),
        }
    }

    pub(crate) fn write_text(&self, out: &mut Vec<u8>) {
        let shortest = Settings::default();
        for (at, &number) in self.0.iter().enumerate() {
            out.push(if at == 0 { b'[' } else { b',' });
            text::write(&number.into(), Type::Float4, &shortest, out);
        }
        out.push(b']');
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Embedding> {
        let dimensions = u16::from_be_bytes(take(bytes)?);
        if take(bytes)? != [0, 0] {
            return Err(invalid("the second word of a vector must be 0"));
        }
        Embedding::new((0..dimensions).map(|_| take(bytes).map(f32::from_be_bytes)))
    }

    pub(crate) fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend([self.0.len() as u16, 0].map(u16::to_be_bytes).as_flattened());
        out.extend(self.0.iter().flat_map(|it| it.to_be_bytes()));
    }
}

impl From<Embedding> for Value {
    fn from(embedding: Embedding) -> Value {
        // The two zeros are equal, so they must have the same bytes.
        let ordered =
            |number: f32| if number < 0.0 { !number.to_bits() } else { number.to_bits() | SIGN };
        Value::Bytea(embedding.0.into_iter().flat_map(|it| ordered(it).to_be_bytes()).collect())
    }
}
