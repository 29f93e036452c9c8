//! How much a statement has computed since it last let others run.
//!
//! Rows are no measure of that: one can cost a nanosecond or a minute. A statement can be paused,
//! and so cancelled, only between expressions. It pauses at the first chance once its turn is
//! over, and an expression that would keep its thread for more than seconds fails instead.
//!
//! A step is about one byte's worth of work. Steps are counted and not timed, so whether a
//! statement succeeds does not depend on the machine.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rookery_value::{Error, Result, SqlState, Value};

const TURN_STEPS: usize = 1 << 20;
const STEPS_MAX: usize = 1 << 30;
/// Work on a smaller value is taken to be part of its row's.
const SMALL_STEPS_MAX: usize = 256;
const ROOM_BYTES: usize = 256 << 20;
const ASIDE_CALLS_MAX: usize = 128;

static STEPPING_ASIDE: OnceLock<fn(&mut dyn FnMut())> = OnceLock::new();

/// Says how this process lets a thread's other tasks go on while the thread runs a closure.
pub fn step_aside_by(means: fn(&mut dyn FnMut())) {
    STEPPING_ASIDE.get_or_init(|| means);
}

/// Does work on `bytes` that cannot pause. If it may be long, the thread's other tasks do not wait.
#[inline]
pub fn aside_if<T>(
    may_be_long: bool,
    bytes: usize,
    mut work: impl FnMut() -> Result<T>,
) -> Result<T> {
    let Some(step_aside) = may_be_long.then(|| STEPPING_ASIDE.get()).flatten() else {
        return work();
    };
    let (_room, mut result) = (Room::take(bytes)?, None);
    step_aside(&mut || result = Some(work()));
    result.expect("it runs the closure")
}

/// Each call that steps aside has a thread, and may need several times its arguments' memory.
struct Room(usize);

static ROOM_TAKEN_BYTES: AtomicUsize = AtomicUsize::new(0);

impl Room {
    fn take(bytes: usize) -> Result<Room> {
        let room = Room(bytes.clamp(ROOM_BYTES / ASIDE_CALLS_MAX, ROOM_BYTES / 2));
        if ROOM_TAKEN_BYTES.fetch_add(room.0, Relaxed) + room.0 <= ROOM_BYTES {
            return Ok(room);
        }
        let message = "too many large values are being computed just now";
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Try again."))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        ROOM_TAKEN_BYTES.fetch_sub(self.0, Relaxed);
    }
}

#[derive(Default)]
pub struct Effort {
    steps: usize,
}

impl Effort {
    /// A call on this much may take milliseconds,
    pub const LARGE_STEPS_MIN: usize = 256 << 10;
    /// and so may a search that makes this many comparisons.
    pub(crate) const LONG_SEARCH_STEPS_MIN: usize = 1 << 22;

    #[inline]
    pub fn spend(&mut self, steps: usize) -> Result<()> {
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
            Value::Text(text) | Value::Bpchar(text) => text.len(),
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
