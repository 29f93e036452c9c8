//! The running state of one aggregate over one group.

use rookery_value::{Result, Settings, Value};

/// DISTINCT, FILTER and ORDER BY are the executor's. NULLs are handled here: give it every row.
pub trait Accumulator: Send + Sync {
    /// Takes the arguments of one row, which for `count(*)` are none.
    fn add(&mut self, arguments: &[Value], settings: &Settings) -> Result<()>;

    /// The state so far, in a form that can be spilled or sent to another node.
    fn partial(&self) -> Value;

    /// Takes in the [`partial`](Self::partial) of the same call, as if its rows came next.
    fn merge(&mut self, partial: &Value) -> Result<()>;

    /// The result so far. More rows may follow, as they do in a window.
    fn finish(&self) -> Result<Value>;

    /// Roughly the memory held, found in constant time.
    fn memory_bytes(&self) -> usize {
        size_of_val(self)
    }
}
