//! How much a statement has computed since it last let others run.
//!
//! Rows are no measure of that: one can cost a nanosecond or a minute. A statement can be paused
//! only between expressions. It pauses at the first chance once its turn is over, and an
//! expression that would keep its thread for more than seconds fails instead.
//!
//! A step is about one byte's worth of work. Steps are counted and not timed, so whether a
//! statement succeeds does not depend on the machine.

use rookery_budget::checkpoint;
use rookery_value::{Error, Result, SqlState, Value};

const TURN_STEPS: usize = 1 << 20;
const STEPS_MAX: usize = 1 << 30;
/// Work on a smaller value is taken to be part of its row's.
const SMALL_STEPS_MAX: usize = 256;

#[derive(Default)]
pub struct Effort {
    steps: usize,
}

impl Effort {
    #[inline]
    pub fn spend(&mut self, steps: usize) -> Result<()> {
        checkpoint();
        self.admit(steps).map(|()| self.steps += steps)
    }

    /// Fails if that many more steps could not be spent.
    #[inline]
    pub fn admit(&self, steps: usize) -> Result<()> {
        if steps <= STEPS_MAX - self.steps { Ok(()) } else { Err(too_long()) }
    }

    #[inline]
    pub fn is_turn_over(&self) -> bool {
        self.steps >= TURN_STEPS
    }

    /// The steps of one pass over a value, or zero if they are too few to count.
    #[inline]
    pub fn steps_over(value: &Value) -> usize {
        let steps = match value {
            Value::Text(text) | Value::Bpchar(text) | Value::Citext(text) => text.len(),
            Value::Bytea(bytes) => bytes.len(),
            // Multiplying and dividing take quadratic time.
            Value::Numeric(_) => value.memory_bytes().pow(2) / 64,
            Value::Jsonb(_) | Value::Array(_) | Value::Record(..) => value.memory_bytes(),
            _ => 0,
        };
        if steps > SMALL_STEPS_MAX { steps } else { 0 }
    }
}

#[cold]
fn too_long() -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "an expression would take too long to compute")
        .with_hint("Work on smaller values, search for a simpler pattern, or use several steps.")
}
