//! A value of any type, with SQL's order and a hash that agrees with it.
//!
//! Types that differ only in range or in how they are shown share a variant, so a value does not
//! know its own type: the plan does. Cloning never allocates.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use rookery_budget::checkpoint;

use crate::{Date, Error, Interval, Json, Numeric, Result, SqlState, Time, Timestamp, Type};

pub(crate) const ARRAY_BYTES_MAX: usize = 128 << 20;
/// Each level doubles the quotes in a record's text, so deep ones would exhaust memory.
const RECORD_DEPTH_MAX: usize = 6;
const RECORD_TEXT_BYTES_MAX: usize = 512 << 20;

/// A string that is held inline up to 23 bytes, and shared beyond that.
pub type Text = smol_str::SmolStr;

/// What a record's fields are called. Only JSON shows it, and no comparison looks at it.
pub type FieldNames = Arc<Vec<Text>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    Bool(bool),
    /// int2, int4, int8, oid and its aliases, and timetz as it is packed.
    Int(i64),
    /// float8, and float4 widened.
    Float(f64),
    Numeric(Numeric),
    /// text, varchar, name, "char", json and unknown, and the types that are held as their canonical text.
    Text(Text),
    /// char(n), with the trailing blanks that comparison ignores.
    Bpchar(Text),
    /// bytea, and inet and cidr as a [`crate::Network`] packs them.
    Bytea(Arc<[u8]>),
    Uuid([u8; 16]),
    /// Or a `pg_lsn`.
    Xid8(u64),
    Date(Date),
    Time(Time),
    /// timestamp, and timestamptz in UTC.
    Timestamp(Timestamp),
    Interval(Interval),
    Jsonb(Arc<Json>),
    /// Arrays, int2vector and oidvector.
    Array(Arc<Array>),
    Record(Arc<[(Type, Value)]>, Option<FieldNames>),
    Void,
    #[default]
    Null,
    /// An enum's rank, which alone is compared, and its label.
    Enum(u32, Text),
    /// Text that is compared as if it were in lower case. From format 6 on.
    Citext(Text),
}

const _: () = assert!(size_of::<Value>() <= 32);

/// An array of one dimension.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Array {
    pub element: Type,
    /// The subscript of the first item. It is 1 in an empty array, and 0 in a vector.
    pub lower_bound: i32,
    pub items: Vec<Value>,
}

impl Array {
    /// Gathers an array whose bounds and items a client chose. Short input can stand for large
    /// items, such as `1e100000`, so it stops as soon as they are too much.
    pub fn gather(
        lower_bound: i32,
        element: Type,
        results: impl Iterator<Item = Result<Value>>,
    ) -> Result<Value> {
        let beyond = |message: String| Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        let (mut items, mut bytes) = (Vec::new(), 0);
        for item in results {
            let item = item?;
            bytes += item.memory_bytes();
            if bytes > ARRAY_BYTES_MAX {
                return beyond(format!(
                    "array size exceeds the maximum allowed ({ARRAY_BYTES_MAX})"
                ));
            }
            items.push(item);
        }
        if i64::from(lower_bound) + items.len() as i64 > i32::MAX.into() {
            return beyond(format!("array lower bound is too large: {lower_bound}"));
        }
        Ok(Value::array_from(lower_bound, element, items))
    }

    pub(crate) fn multidimensional() -> Error {
        Error::unsupported("an array of more than one dimension")
    }
}

impl Value {
    pub fn text(text: impl AsRef<str>) -> Value {
        checkpoint();
        Value::Text(Text::new(text))
    }

    pub fn array(element: Type, items: Vec<Value>) -> Value {
        Value::array_from(1, element, items)
    }

    /// An int2vector or an oidvector.
    pub fn vector(element: Type, items: Vec<Value>) -> Value {
        Value::array_from(0, element, items)
    }

    pub fn array_from(lower_bound: i32, element: Type, items: Vec<Value>) -> Value {
        checkpoint();
        let lower_bound = if items.is_empty() { 1 } else { lower_bound };
        Value::Array(Arc::new(Array { element, lower_bound, items }))
    }

    /// The way to make a record of values that may be records themselves.
    pub fn record(fields: impl IntoIterator<Item = (Type, Value)>) -> Result<Value> {
        Value::named_record(fields, None)
    }

    pub fn named_record(
        fields: impl IntoIterator<Item = (Type, Value)>,
        names: Option<FieldNames>,
    ) -> Result<Value> {
        let record = Value::Record(fields.into_iter().collect(), names);
        let depth = record.depth();
        if depth > RECORD_DEPTH_MAX {
            let message = format!("rows and arrays may be nested at most {RECORD_DEPTH_MAX} deep");
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        if record.memory_bytes() > RECORD_TEXT_BYTES_MAX >> depth {
            let message = "a row of values is too large to be nested so deeply";
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(record)
    }

    fn depth(&self) -> usize {
        checkpoint();
        match self {
            Value::Array(array) => 1 + array.items.iter().map(Value::depth).max().unwrap_or(0),
            Value::Record(fields, _) => 1 + fields.iter().map(|f| f.1.depth()).max().unwrap_or(0),
            _ => 0,
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        if let Value::Bool(truth) = self { Some(*truth) } else { None }
    }

    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        if let Value::Int(int) = self { Some(*int) } else { None }
    }

    #[inline]
    pub fn as_str(&self) -> Option<&str> {
        if let Value::Text(text) | Value::Bpchar(text) = self { Some(text) } else { None }
    }

    pub fn as_array(&self) -> Option<&Array> {
        if let Value::Array(array) = self { Some(array) } else { None }
    }

    /// Roughly the memory that the value keeps alive, for charging sorts and hash tables.
    pub fn memory_bytes(&self) -> usize {
        checkpoint();
        size_of::<Value>()
            + match self {
                Value::Text(text) | Value::Bpchar(text) | Value::Citext(text)
                    if text.is_heap_allocated() =>
                {
                    text.len()
                }
                Value::Bytea(bytes) => bytes.len(),
                Value::Numeric(numeric) => numeric.extra_bytes(),
                Value::Jsonb(json) => json.memory_bytes(),
                Value::Array(array) => array.items.iter().map(Value::memory_bytes).sum(),
                Value::Record(fields, _) => fields.iter().map(|field| field.1.memory_bytes()).sum(),
                _ => 0,
            }
    }

    fn rank(&self) -> u8 {
        match self {
            Value::Bool(_) => 0,
            Value::Int(_) => 1,
            Value::Float(_) => 2,
            Value::Numeric(_) => 3,
            Value::Text(_) => 4,
            Value::Bpchar(_) => 5,
            Value::Bytea(_) => 6,
            Value::Uuid(_) => 7,
            Value::Xid8(_) => 8,
            Value::Date(_) => 9,
            Value::Time(_) => 10,
            Value::Timestamp(_) => 11,
            Value::Interval(_) => 12,
            Value::Jsonb(_) => 13,
            Value::Array(_) => 14,
            Value::Record(..) => 15,
            Value::Enum(..) => 16,
            Value::Citext(_) => 17,
            Value::Void => 18,
            Value::Null => 19,
        }
    }
}

/// As `lower` has it: one character for each.
pub(crate) fn folded(text: &str) -> impl Iterator<Item = char> {
    text.chars().map(|it| it.to_lowercase().next().unwrap_or(it))
}

pub(crate) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

/// Bits that sort as the float does in SQL: the zeros are one value, and NaN is the greatest.
pub(crate) fn ordered_bits(float: f64) -> u64 {
    let bits = if float.is_nan() { f64::NAN.abs() } else { float + 0.0 }.to_bits();
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

/// The order of ORDER BY, for two values of one type. NULL equals NULL and comes last.
impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Int(a), Value::Int(b)) => a.cmp(b),
            (Value::Float(a), Value::Float(b)) => ordered_bits(*a).cmp(&ordered_bits(*b)),
            (Value::Numeric(a), Value::Numeric(b)) => a.cmp(b),
            (Value::Text(a), Value::Text(b)) => a.cmp(b),
            (Value::Bpchar(a), Value::Bpchar(b)) => unpadded(a).cmp(unpadded(b)),
            (Value::Citext(a), Value::Citext(b)) => folded(a).cmp(folded(b)),
            (Value::Bytea(a), Value::Bytea(b)) => a.cmp(b),
            (Value::Uuid(a), Value::Uuid(b)) => a.cmp(b),
            (Value::Xid8(a), Value::Xid8(b)) => a.cmp(b),
            (Value::Enum(a, _), Value::Enum(b, _)) => a.cmp(b),
            (Value::Date(a), Value::Date(b)) => a.cmp(b),
            (Value::Time(a), Value::Time(b)) => a.cmp(b),
            (Value::Timestamp(a), Value::Timestamp(b)) => a.cmp(b),
            (Value::Interval(a), Value::Interval(b)) => a.cmp(b),
            (Value::Jsonb(a), Value::Jsonb(b)) => Json::compare_documents(a, b),
            (Value::Array(a), Value::Array(b)) => {
                (&a.items, a.lower_bound).cmp(&(&b.items, b.lower_bound))
            }
            (Value::Record(a, _), Value::Record(b, _)) => {
                a.iter().map(|field| &field.1).cmp(b.iter().map(|field| &field.1))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Value) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Value) -> bool {
        match (self, other) {
            (Value::Int(a), Value::Int(b)) => a == b,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Value::Bool(truth) => truth.hash(state),
            Value::Int(int) => int.hash(state),
            Value::Float(float) => ordered_bits(*float).hash(state),
            Value::Numeric(numeric) => numeric.hash(state),
            Value::Text(text) => text.hash(state),
            Value::Bpchar(text) => unpadded(text).hash(state),
            Value::Citext(text) => folded(text).for_each(|it| it.hash(state)),
            Value::Bytea(bytes) => bytes.hash(state),
            Value::Uuid(bytes) => bytes.hash(state),
            Value::Xid8(id) => id.hash(state),
            Value::Enum(rank, _) => rank.hash(state),
            Value::Date(date) => date.hash(state),
            Value::Time(time) => time.hash(state),
            Value::Timestamp(timestamp) => timestamp.hash(state),
            Value::Interval(interval) => interval.hash(state),
            Value::Jsonb(json) => json.hash(state),
            Value::Array(array) => array.items.hash(state),
            Value::Record(fields, _) => fields.iter().for_each(|field| field.1.hash(state)),
            Value::Void | Value::Null => self.rank().hash(state),
        }
    }
}

macro_rules! conversions {
    ($($variant:ident: $($source:ty),+;)*) => {$($(
        impl From<$source> for Value {
            #[inline]
            fn from(source: $source) -> Value {
                Value::$variant(source.into())
            }
        }
    )+)*};
}

conversions! {
    Bool: bool;
    Int: i16, i32, i64, u32;
    Float: f32, f64;
    Numeric: Numeric;
    Text: Text, String, &str;
    Bytea: Vec<u8>, &[u8];
    Date: Date;
    Time: Time;
    Timestamp: Timestamp;
    Interval: Interval;
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(source: Option<T>) -> Value {
        source.map_or(Value::Null, Into::into)
    }
}
