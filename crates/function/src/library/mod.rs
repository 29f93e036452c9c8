//! The entries, a module for each subject. Each module lists its entries first, in `register`.

mod comparison;
mod number;
mod session;
mod string;
//MODS

use rookery_value::{Error, Result, SqlState, Value};

use crate::Rows;
use crate::registry::Registry;

pub use string::quote_identifier;

pub fn register(r: &mut Registry) {
    comparison::register(r);
    number::register(r);
    session::register(r);
    string::register(r);
    //REGS
}

fn invalid_parameter(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn rows(values: impl IntoIterator<Item = Value, IntoIter: Send + Sync + 'static>) -> Rows {
    fallible_rows(values.into_iter().map(Ok))
}

fn fallible_rows(values: impl Iterator<Item = Result<Value>> + Send + Sync + 'static) -> Rows {
    Box::new(values)
}
