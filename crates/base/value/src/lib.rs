//! SQL types and values, as PostgreSQL 15 has them, and the error that every SQL layer reports.
//!
//! A [`Value`] has four forms as bytes. Clients speak [`text`] and [`binary`]; the store holds
//! [`key`]s, which sort, and [`cell`]s, which lose nothing. [`cast`] converts between types.
//!
//! This crate knows nothing of SQL's grammar, the catalog, operators or functions. It leaves out
//! arrays of several dimensions, and collations other than "C".

mod abort;
pub mod binary;
pub mod bits;
pub mod cast;
pub mod cell;
pub mod hstore;
pub mod json_path;
pub mod key;
pub mod ltree;
pub mod search;
pub mod text;

mod datetime;
mod embedding;
mod encoding;
mod error;
mod error_kind;
mod json;
mod lsn;
mod network;
mod numeric;
mod range;
mod scan;
mod settings;
mod sqlstate;
mod types;
mod typmod;
mod value;

pub use abort::{Abort, AbortCause};
pub use datetime::{
    DAYS_PER_MONTH, Date, Interval, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE,
    MICROS_PER_SECOND, Time, TimeZone, Timestamp, ZonedTime,
};
pub use embedding::Embedding;
pub use encoding::Encoding;
pub use error::{Error, Notice, Report, Result, Severity};
pub use error_kind::ErrorKind;
pub use json::Json;
pub use lsn::Lsn;
pub use network::Network;
pub use numeric::Numeric;
pub use range::Range;
pub use settings::{DateStyle, IntervalStyle, Settings};
pub use sqlstate::SqlState;
pub use types::{Category, Element, Type};
pub use typmod::Typmod;
pub use value::{Array, FieldNames, Text, Value};
