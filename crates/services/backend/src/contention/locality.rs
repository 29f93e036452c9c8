//! Which kinds of transaction keep to their anchor in a split tenant.
//!
//! Such a transaction can meet only those at its own partition. So it takes its serial lock there, and each pair
//! that this leader compares stands for one at every partition, of which the rest share nothing. Without that,
//! a good cut into K partitions would make its conflicts look K times as frequent.

use std::collections::BTreeMap;

use rookery_layout::{Layout, LayoutVersion};

use super::model::{CONTEXTS_MAX, Context};

/// A kind is local if at most one of its runs in this many reads at another partition.
const RUNS_PER_CROSSING_MIN: u16 = 4;
/// So many are assumed, so that a kind which crosses half the time does not pass for local by chance.
const ASSUMED_CROSSINGS: u16 = 4;
/// The counts are halved at this.
const RUNS_MAX: u16 = 256;

/// It holds for one layout, and is not stored.
#[derive(Default)]
pub(super) struct Locality {
    version: Option<LayoutVersion>,
    kinds: BTreeMap<Context, Counts>,
}

#[derive(Default)]
struct Counts {
    runs: u16,
    crossings: u16,
}

impl Locality {
    /// Among how many partitions its transactions are divided, so that those of two do not meet.
    pub fn divisions(&self, context: Context, layout: &Layout) -> u16 {
        let counts = self.kinds.get(&context).filter(|_| self.version == Some(layout.version));
        let is_local =
            |it: &Counts| (it.crossings + ASSUMED_CROSSINGS) * RUNS_PER_CROSSING_MIN <= it.runs;
        if counts.is_some_and(is_local) { layout.scheme.partitions.len() as u16 } else { 1 }
    }

    /// For a transaction that has ended. Returns the least [`Locality::divisions`] of its statements.
    pub fn count(&mut self, statements: &[(Context, bool)], crossed: bool, layout: &Layout) -> u16 {
        if self.version.replace(layout.version) != Some(layout.version)
            || self.kinds.len() >= CONTEXTS_MAX
        {
            self.kinds.clear();
        }
        let mut contexts = Vec::from_iter(statements.iter().map(|it| it.0));
        contexts.sort_unstable();
        contexts.dedup();
        for &context in &contexts {
            let Counts { runs, crossings } = self.kinds.entry(context).or_default();
            if *runs >= RUNS_MAX {
                (*runs, *crossings) = (*runs / 2, *crossings / 2);
            }
            (*runs, *crossings) = (*runs + 1, *crossings + u16::from(crossed));
        }
        contexts.into_iter().map(|it| self.divisions(it, layout)).min().unwrap_or(1)
    }
}
