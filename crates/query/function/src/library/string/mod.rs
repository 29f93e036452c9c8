//! Text and bytes. Text is UTF-8, counted in characters and ordered by code point.

mod bytes;
mod edit;
mod format;
mod hash;
pub mod like;
pub mod pattern;
mod regexp;
mod submatch;

use std::ops::Range;

use rookery_value::{Error, Result, SqlState};

use crate::registry::Registry;

pub use format::{RESERVED_WORDS, quote_identifier};
pub use hash::{is_hashable, partition_hash};

pub fn register(r: &mut Registry) {
    bytes::register(r);
    edit::register(r);
    format::register(r);
    hash::register(r);
    like::register(r);
    regexp::register(r);
}

/// The offsets from zero that SUBSTRING's `start` and `length` select. They may pass the end.
fn span(start: i64, length: Option<i64>) -> Result<Range<usize>> {
    let offset = |position: i64| usize::try_from(position - 1).unwrap_or(0);
    match length {
        Some(..0) => Err(negative_length()),
        Some(length) => Ok(offset(start)..offset(start + length)),
        None => Ok(offset(start)..usize::MAX),
    }
}

/// What OVERLAY keeps: everything before the first offset, and everything from the second.
fn overlay_offsets(start: i64, length: i64) -> Result<(usize, usize)> {
    if start <= 0 {
        return Err(negative_length());
    }
    super::number::fit(Some(start + length), rookery_value::Type::Int4)?;
    Ok(((start - 1) as usize, span(start + length, None)?.start))
}

fn negative_length() -> Error {
    Error::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

/// Splits after `count` characters, or at the end.
fn split_at_char(text: &str, count: usize) -> (&str, &str) {
    text.split_at(text.char_indices().nth(count).map_or(text.len(), |(offset, _)| offset))
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// As in PostgreSQL, a character whose other case is several characters stays as it is.
fn to_upper(c: char) -> char {
    let mut upper = c.to_uppercase();
    if upper.len() == 1 { upper.next().unwrap_or(c) } else { c }
}

pub fn to_lower(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}
