//! Plans by chance, for comparing the answers of different plans of one statement.

use std::cell::Cell;

use xxhash_rust::xxh3::xxh3_64;

const HINT: &str = "/*+ random_plan(";

/// It decides nothing, unless the statement has a comment such as `/*+ random_plan(7) */`. That
/// makes the statement slower, so it is only for tests: see journal/joins-by-cost.md.
#[derive(Default)]
pub struct Dice(Cell<Option<u64>>);

impl Dice {
    pub fn for_statement(text: &str) -> Dice {
        let seed = || text.split_once(HINT)?.1.split_once(')')?.0.parse().ok();
        Dice(Cell::new(seed()))
    }

    pub(super) fn roll(&self, sides: usize) -> Option<usize> {
        let state = xxh3_64(&self.0.get()?.to_le_bytes());
        self.0.set(Some(state));
        Some(state as usize % sides)
    }

    /// For a choice that is right either way.
    pub(super) fn or(&self, choice: bool) -> bool {
        self.roll(2).map_or(choice, |side| side == 1)
    }

    pub(super) fn distort(&self, cost: f64) -> f64 {
        self.roll(24).map_or(cost, |side| (side as f64).exp2())
    }
}
