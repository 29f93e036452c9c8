//! SQL types and values, exactly as PostgreSQL 15 has them.

mod datetime;
mod error;
mod json;
mod numeric;
mod scan;
mod settings;
mod sqlstate;
mod types;
mod typmod;
mod value;

pub use datetime::{
    DAYS_PER_MONTH, Date, Interval, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE,
    MICROS_PER_SECOND, Time, TimeZone, Timestamp,
};
pub use error::{Error, Notice, Report, Result, Severity};
pub use json::Json;
pub use numeric::Numeric;
pub use settings::Settings;
pub use sqlstate::SqlState;
pub use types::{Category, Element, Type};
pub use typmod::Typmod;
pub use value::{Array, Text, Value};
