//! Which kinds of transaction keep to their anchor in a split tenant.
//!
//! Such a transaction can meet only those at its own partition. So it takes its serial lock there, and each pair
//! that this leader compares stands for one at every partition, of which the rest share nothing. Without that,
//! a good cut into K partitions would make its conflicts look K times as frequent.
//!
//! Two of its runs that do cross, from different anchors, are not kept apart. That takes rows which are busy, so a
//! kind whose crossing runs often wait at the other partition is no longer local.

use std::collections::BTreeMap;

use rookery_layout::{Layout, LayoutVersion};

use super::model::{CONTEXTS_MAX, Context};

/// A kind is local if at most one of its runs in this many reads at another partition.
const RUNS_PER_CROSSING_MIN: u16 = 4;
/// So many are assumed, so that a kind which crosses half the time does not pass for local by chance.
const ASSUMED_CROSSINGS: u16 = 4;
/// Of the runs that cross with a serial lock at their anchor alone, one in so many may wait there, and so many more.
const OUTINGS_PER_MEETING_MIN: u16 = 8;
const MEETINGS_FORGIVEN: u16 = 1;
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
    /// These two are of all runs, and not of a sample. They stand still once it is no longer local.
    outings: u16,
    meetings: u16,
}

impl Counts {
    fn meets_often(&self) -> bool {
        self.meetings > self.outings / OUTINGS_PER_MEETING_MIN + MEETINGS_FORGIVEN
    }
}

impl Locality {
    /// Among how many partitions its transactions are divided, so that those of two do not meet.
    pub fn divisions(&self, context: Context, layout: &Layout) -> u16 {
        let counts = self.kinds.get(&context).filter(|_| self.version == Some(layout.version));
        let is_local = |it: &Counts| {
            (it.crossings + ASSUMED_CROSSINGS) * RUNS_PER_CROSSING_MIN <= it.runs
                && !it.meets_often()
        };
        if counts.is_some_and(is_local) { layout.scheme.partitions.len() as u16 } else { 1 }
    }

    /// For a run that has crossed with a serial lock at its anchor alone. It `has_met` another if it waited for a lock there.
    pub fn count_outing(&mut self, context: Context, has_met: bool) {
        let counts = self.kinds.get_mut(&context).filter(|it| !it.meets_often());
        let Some(Counts { outings, meetings, .. }) = counts else { return };
        if *outings >= RUNS_MAX {
            (*outings, *meetings) = (*outings / 2, *meetings / 2);
        }
        (*outings, *meetings) = (*outings + 1, *meetings + u16::from(has_met));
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
            let Counts { runs, crossings, .. } = self.kinds.entry(context).or_default();
            if *runs >= RUNS_MAX {
                (*runs, *crossings) = (*runs / 2, *crossings / 2);
            }
            (*runs, *crossings) = (*runs + 1, *crossings + u16::from(crossed));
        }
        contexts.into_iter().map(|it| self.divisions(it, layout)).min().unwrap_or(1)
    }
}
