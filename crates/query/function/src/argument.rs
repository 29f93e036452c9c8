//! Lets an entry's body be written over Rust's types instead of over values.

use std::sync::Arc;

use rookery_value::hstore::Hstore;
use rookery_value::json_path::JsonPath;
use rookery_value::search::{Query, Vector};
use rookery_value::{
    Array, Date, Error, Interval, Json, Network, Numeric, Result, Time, Timestamp, Value, ZonedTime,
};

/// A body that needs only its arguments: `pure!(|a: i64, b: i64| a & b)`. It may use `?`.
macro_rules! pure {
    (|$($name:ident: $ty:ty),*| $result:expr) => {
        $crate::argument::with!(_, _, |$($name: $ty),*| $result)
    };
}

/// A body that also needs its call or its context: `with!(call, _, |a: i64| fit(a, call.result)?)`.
macro_rules! with {
    ($call:pat, $context:pat, |$($name:ident: $ty:ty),*| $result:expr) => {
        |$call, values, $context| {
            let mut values = values.iter();
            $(let $name: $ty = $crate::argument::take(values.next())?;)*
            Ok(Into::into($result))
        }
    };
}

pub(crate) use {pure, with};

pub trait Argument<'a>: Sized {
    fn read(value: &'a Value) -> Option<Self>;
}

/// An argument that was left out reads as NULL, so one body can serve a shorter overload too.
#[inline]
pub fn take<'a, T: Argument<'a>>(value: Option<&'a Value>) -> Result<T> {
    T::read(value.unwrap_or(&Value::Null)).ok_or_else(mistyped)
}

#[cold]
pub fn mistyped() -> Error {
    Error::internal("a function was given a value of the wrong type")
}

macro_rules! arguments {
    ($($ty:ty: $pattern:pat => $read:expr;)*) => {$(
        impl<'a> Argument<'a> for $ty {
            #[inline]
            fn read(value: &'a Value) -> Option<Self> {
                if let $pattern = value { Some($read) } else { None }
            }
        }
    )*};
}

arguments! {
    bool: Value::Bool(truth) => *truth;
    i64: Value::Int(int) => *int;
    i32: Value::Int(int) => i32::try_from(*int).ok()?;
    f64: Value::Float(float) => *float;
    &'a Numeric: Value::Numeric(numeric) => numeric;
    &'a str: Value::Text(text) | Value::Bpchar(text) => text.as_str();
    &'a [u8]: Value::Bytea(bytes) => &**bytes;
    Network: packed @ Value::Bytea(_) => Network::of(packed)?;
    rookery_value::Range: packed @ Value::Bytea(_) => rookery_value::Range::of(packed)?;
    rookery_value::Embedding: packed @ Value::Bytea(_) => rookery_value::Embedding::of(packed)?;
    Date: Value::Date(date) => *date;
    Time: Value::Time(time) => *time;
    ZonedTime: Value::Int(packed) => ZonedTime::unpack(*packed);
    Timestamp: Value::Timestamp(timestamp) => *timestamp;
    Interval: Value::Interval(interval) => *interval;
    &'a Json: Value::Jsonb(json) => &**json;
    &'a Array: Value::Array(array) => &**array;
    Arc<Array>: Value::Array(array) => Arc::clone(array);
}

/// These are held as their canonical text, which can always be read again.
macro_rules! parsed_arguments {
    ($($ty:ty),*) => { arguments! { $($ty: Value::Text(text) => <$ty>::parse(text).ok()?;)* } };
}
parsed_arguments!(Hstore, JsonPath, Query, Vector);

impl<'a> Argument<'a> for &'a Value {
    #[inline]
    fn read(value: &'a Value) -> Option<Self> {
        Some(value)
    }
}

impl<'a, T: Argument<'a>> Argument<'a> for Option<T> {
    #[inline]
    fn read(value: &'a Value) -> Option<Self> {
        if value.is_null() { Some(None) } else { T::read(value).map(Some) }
    }
}
