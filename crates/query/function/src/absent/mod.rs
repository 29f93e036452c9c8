//! What PostgreSQL 15 has built in. Whatever of it we lack is unsupported (0A000), not misspelt.
//!
//! These are asked only once our own lookup has failed, so the lists need not know what we have,
//! and adding a function changes nothing here. Each list is the answer of the query beside it, and
//! the test `built_in` checks that against a running PostgreSQL.

use rookery_value::{Error, SqlState, Type};

use crate::overload::accepts;
use crate::signature::Pattern;

const FUNCTIONS: &str = include_str!("functions.txt");
const TYPES: &str = include_str!("types.txt");
const SETTINGS: &str = include_str!("settings.txt");

/// By `pg_type.typname`, after its schema if that is not `pg_catalog`.
pub fn includes_type(name: &str) -> bool {
    let name = name.strip_prefix('_').unwrap_or(name);
    TYPES.split_ascii_whitespace().any(|known| known == name)
}

pub(crate) fn includes_setting(name: &str) -> bool {
    SETTINGS.split_ascii_whitespace().any(|known| known.eq_ignore_ascii_case(name))
}

/// The error for a setting that we do not have.
pub fn setting(name: &str) -> Error {
    if includes_setting(name) {
        return Error::unsupported(format!("the setting {name}"));
    }
    let message = format!("unrecognized configuration parameter \"{name}\"");
    Error::new(SqlState::UNDEFINED_OBJECT, message)
}

/// Whether any function or operator has this name.
pub fn includes_function(name: &str) -> bool {
    parameter_lists(name).next().is_some()
}

/// Whether a function or an operator takes these arguments, or the call is a cast to a type that
/// we lack.
pub(crate) fn includes_call(name: &str, given: &[Type]) -> bool {
    let is_cast = matches!(given, [ty] if *ty == Type::Unknown || ty.is_string());
    is_cast && Type::from_name(name).is_none() && includes_type(name)
        || parameter_lists(name).any(|parameters| takes(parameters, given))
}

fn parameter_lists(name: &str) -> impl Iterator<Item = &'static str> {
    let lines = FUNCTIONS.lines().filter_map(|line| line.strip_prefix('(')?.split_once(") "));
    lines.filter(move |line| line.1.split(' ').any(|known| known == name)).map(|line| line.0)
}

fn takes(parameters: &str, given: &[Type]) -> bool {
    let mut names: Vec<_> = parameters.trim_end_matches("...").split_ascii_whitespace().collect();
    if parameters.ends_with("...") && given.len() > names.len() {
        names.resize(given.len(), names[names.len() - 1]);
    }
    let pattern = |(&name, &given): (&&str, &Type)| match Pattern::named(name) {
        None if name.starts_with("reg") => Some(Pattern::Exactly(Type::Oid)),
        None if name == "anyrange" && given.subtype().is_some() => Some(Pattern::Any),
        // Only a literal can be of a type that we lack.
        None => (given == Type::Unknown).then_some(Pattern::Any),
        known => known,
    };
    let patterns: Option<Vec<_>> = names.iter().zip(given).map(pattern).collect();
    names.len() == given.len() && patterns.is_some_and(|patterns| accepts(&patterns, given))
}
