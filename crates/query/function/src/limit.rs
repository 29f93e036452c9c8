//! Bounds on what one call may build, since tenants share the process.

use rookery_value::{Error, Result, SqlState, Value};

/// No row could store more.
pub const RESULT_BYTES_MAX: usize = 120 << 20;

/// Call it before allocating: `bytes` may be a saturated product of a client's numbers.
pub fn check_bytes(bytes: usize) -> Result<()> {
    check_total(bytes)?;
    Ok(rookery_budget::reserve(bytes).map(drop)?)
}

/// For a result that has been allocated so far, and so is counted already.
fn check_total(bytes: usize) -> Result<()> {
    rookery_budget::checkpoint();
    if bytes <= RESULT_BYTES_MAX {
        return Ok(());
    }
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large")
        .with_detail(format!("One value may take at most {} MiB.", RESULT_BYTES_MAX >> 20)))
}

/// Appends to a result whose final size is not known ahead.
pub fn push(result: &mut String, more: &str) -> Result<()> {
    check_total(result.len() + more.len())?;
    result.push_str(more);
    Ok(())
}

/// Gathers the items of an array, each of which is known to be within the limit by itself.
pub fn collect(items: impl IntoIterator<Item = Result<Value>>) -> Result<Vec<Value>> {
    let mut bytes = 0;
    let charge = |item: Result<Value>| {
        let item = item?;
        bytes += item.memory_bytes();
        check_total(bytes).map(|()| item)
    };
    items.into_iter().map(charge).collect()
}

pub fn join(
    parts: impl IntoIterator<Item = Result<impl AsRef<str>>>,
    separator: &str,
) -> Result<String> {
    let mut joined = String::new();
    for (index, part) in parts.into_iter().enumerate() {
        push(&mut joined, if index == 0 { "" } else { separator })?;
        push(&mut joined, part?.as_ref())?;
    }
    Ok(joined)
}
