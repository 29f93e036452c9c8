//! Keeping a call that was held up from undoing a later one (ORDER-5).
//!
//! Each subject has a [`Mark`] of when the latest call that changed it arrived. Nodes tell only how
//! long ago a call arrived, so no two nodes' clocks are compared. A new leader knows how old a mark of
//! an earlier term is at least, by when it heard from the leaders of that term and of later ones.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_kv::{IndexId, KeyRange};
use rookery_runtime::{Moment, UnixMicros};
use serde::{Deserialize, Serialize};

use super::DirectoryLeader;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::Result;

/// From a subject's key to that key and its [`Mark`].
pub const MARKS: IndexId = IndexId(SUBJECTS.0 + 63);
/// A call that reaches the directory this soon was not held up, and may lose a race like any other.
const PROMPT: Duration = Duration::from_millis(20);
/// Far longer than a node keeps a call open.
const MARK_LIFETIME: Duration = Duration::from_secs(600);

const TERMS_MAX: usize = 256;

/// A time, by the steady clock of the directory's leader in one term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Instant {
    term: u64,
    steady: Duration,
    /// It is stored, but only earlier formats went by it.
    wall: UnixMicros,
}

/// The latest terms of the directory that this run of the node has heard from.
#[derive(Default)]
pub struct Terms(Mutex<BTreeMap<u64, Heard>>);

struct Heard {
    first_at: Moment,
    /// The latest reading of that leader's clock, and a moment by which it had been taken.
    reading: (Duration, Moment),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    /// The number of the latest call.
    call: u64,
    arrived: Instant,
    /// When the call arrived that created the subject, if it is a database.
    creation: Option<Instant>,
}

impl Instant {
    pub fn less(self, time: Duration) -> Instant {
        Instant { steady: self.steady.saturating_sub(time), ..self }
    }
}

impl Terms {
    /// Reads the clock of this node, which leads in `term`.
    pub fn read(&self, term: u64, now: Moment) -> Instant {
        let instant = Instant { term, steady: now.0, wall: UnixMicros::default() };
        self.hear(instant, now);
        instant
    }

    pub fn hear(&self, Instant { term, steady, .. }: Instant, now: Moment) {
        let (mut terms, reading) = (self.0.lock(), (steady, now));
        terms.entry(term).or_insert(Heard { first_at: now, reading }).reading = reading;
        if terms.len() > TERMS_MAX {
            terms.pop_first();
        }
    }

    /// The least time that can lie between them. `now` is by this node's clock.
    fn between(&self, earlier: Instant, now: Instant) -> Duration {
        if earlier.term == now.term {
            return now.steady.saturating_sub(earlier.steady);
        }
        let terms = self.0.lock();
        let since = |Moment(then): Moment| now.steady.saturating_sub(then);
        let by_its_leader = terms.get(&earlier.term).and_then(|it| {
            let (reading, heard_at) = it.reading;
            Some(reading.checked_sub(earlier.steady)? + since(heard_at))
        });
        // What a term has committed was written before any later one had a leader.
        let by_successors = terms.range(earlier.term + 1..).map(|(_, it)| since(it.first_at));
        by_successors.chain(by_its_leader).max().unwrap_or_default()
    }
}

impl Mark {
    pub fn after(former: Option<Mark>, call: u64, arrived: Instant, creates: bool) -> Mark {
        let creation = if creates { Some(arrived) } else { former.and_then(|it| it.creation) };
        Mark { call, arrived, creation }
    }

    /// How long before `now` a call may have arrived, whose order the directory has had since `received`.
    pub fn age_max(
        &self,
        call: u64,
        terms: &Terms,
        received: Instant,
        now: Instant,
    ) -> Option<Duration> {
        let age = |earlier| terms.between(earlier, now);
        let latest = age(self.arrived).max(age(received) + PROMPT);
        (call != self.call).then(|| self.creation.map_or(latest, |it| age(it).min(latest)))
    }
}

impl DirectoryLeader {
    pub(super) fn now(&self) -> Instant {
        self.agent().mirror.terms.read(self.leader.term(), self.cluster().env().now())
    }

    pub(super) async fn trim_marks(&self) -> Result<()> {
        let (terms, now) = (&self.agent().mirror.terms, self.now());
        let is_old = |mark: &Mark| terms.between(mark.arrived, now) > MARK_LIFETIME;
        let mut marks: Vec<(Vec<u8>, Mark)> =
            Rows::snapshot(&self.leader)?.scan(MARKS, KeyRange::ALL, SHARED, None).await?;
        marks.retain(|(_, mark)| is_old(mark));
        for old in marks.chunks(super::authority::TRIMMED_PER_COMMIT_MAX) {
            let mut rows = Rows::locking(&self.leader).await?;
            for (key, _) in old {
                let mark = rows.get::<(Vec<u8>, Mark)>(MARKS, key, EXCLUSIVE).await?;
                if mark.is_some_and(|(_, mark)| is_old(&mark)) {
                    rows.take::<()>(MARKS, key).await?;
                }
            }
            rows.commit().await?;
        }
        Ok(())
    }
}
