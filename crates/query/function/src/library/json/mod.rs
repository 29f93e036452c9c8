//! json, which is text kept exactly as it came, and jsonb, which is a tree.

mod access;
mod build;
mod datetime;
mod edit;
mod node;
pub mod path;
mod query;
mod record;
pub mod standard;
mod table;

use crate::registry::Registry;

pub use build::{argument_text, document, pair_text};

pub fn register(r: &mut Registry) {
    access::register(r);
    build::register(r);
    edit::register(r);
    record::register(r);
}

/// The index that a subscript means among `count` items. A negative one counts from the end.
fn index(subscript: i64, count: usize) -> Option<usize> {
    let index = if subscript < 0 { subscript + count as i64 } else { subscript };
    usize::try_from(index).ok().filter(|&index| index < count)
}

/// A step of a path, as a subscript.
fn subscript(step: &str) -> Option<i64> {
    step.parse::<i32>().ok().map(i64::from)
}
