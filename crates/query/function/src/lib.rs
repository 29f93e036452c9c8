//! PostgreSQL 15's operators, functions and aggregates, some later ones, and the choice among their overloads.
//!
//! The binder gives [`resolve_operator`] or [`resolve_function`] a name and the types of the
//! arguments, and gets a [`Call`]: the types to cast the arguments to, the type of the result, and
//! the means to compute it. Each function is one entry in `library`, such as
//!
//! ```text
//! r.function("starts_with(text, text) -> bool", pure!(|s: &str, head: &str| s.starts_with(head)));
//! ```
//!
//! Nothing here reads a clock, a catalog or a transaction: all but the arguments comes through
//! [`Context`]. Forms that do not evaluate every argument (CASE, COALESCE, AND) are the executor's.

pub mod absent;

mod accumulator;
mod argument;
mod call;
mod context;
mod effort;
pub mod extension;
mod library;
mod limit;
mod overload;
mod registry;
mod signature;

pub use accumulator::Accumulator;
pub use call::{Call, Rows, resolve_function, resolve_named, resolve_operator};
pub use context::{Context, TreeMember};
pub use effort::Effort;
pub use library::{
    CORRECTED_LANGUAGES, SORT_KEY_VERSION, check_json_path, check_locale, disagreement,
    ilike_under, indeterminate_collation, is_hashable, is_ordered_set, makes_lexemes, may_disagree,
    partition_hash, quote_identifier, trigrams, trigrams_of_pattern,
};
pub use overload::{Choice, choose, choose_named, instantiate};
pub use registry::{
    Comparison, Kind, Volatility, is_aggregate, is_set_returning, prevailing_signatures,
    signatures, signatures_named, variadic_parameters,
};
pub use signature::{Pattern, Signature};
