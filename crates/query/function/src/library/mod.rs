//! The entries, a module for each subject. Each module lists its entries first, in `register`.

mod aggregate;
mod array;
mod bits;
mod catalog;
mod cipher;
mod collation;
mod comparison;
mod corrected;
mod crypto;
mod embedding;
mod hstore;
mod json;
mod lsn;
mod ltree;
mod network;
mod newer;
mod number;
mod order_key;
mod pgp;
mod range;
mod search;
mod series;
mod session;
mod string;
mod time;
mod trigram;

use rookery_value::{Error, Result, SqlState, Value};

use crate::Rows;
use crate::registry::Registry;

pub use aggregate::is_ordered_set;
pub use collation::{SORT_KEY_VERSION, check_locale, indeterminate_collation};
pub use corrected::{disagreement, ilike_under, may_disagree};
pub use json::path::check_json_path;
pub use search::{CORRECTED_LANGUAGES, makes_lexemes};
pub use string::{is_hashable, partition_hash, quote_identifier};
pub use trigram::{trigrams, trigrams_of_pattern};

pub fn register(r: &mut Registry) {
    aggregate::register(r);
    array::register(r);
    catalog::register(r);
    comparison::register(r);
    json::register(r);
    network::register(r);
    number::register(r);
    series::register(r);
    session::register(r);
    string::register(r);
    time::register(r);
    bits::register(r);
    comparison::register_for(r, "bit varbit tsvector tsquery regconfig citext hstore");
    crypto::register(r);
    hstore::register(r);
    json::path::register(r);
    search::register(r);
    trigram::register(r);
    cipher::register(r);
    collation::register(r);
    pgp::register(r);
    lsn::register(r);
    range::register(r);
    collation::register_later(r);
    order_key::register(r);
    collation::register_latest(r);
    corrected::register(r);
    r.since(13, |r| {
        newer::register(r);
        aggregate::register_newer(r);
        json::standard::register(r);
    });
    r.since(14, |r| {
        aggregate::register_for_own(r);
        array::register_later(r);
        embedding::register(r);
        ltree::register(r);
    });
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
