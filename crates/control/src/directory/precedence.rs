//! Keeping a call that was held up from undoing a later one (ORDER-5).
//!
//! Each subject has a [`Mark`] of when the latest call that changed it arrived. Nodes tell only how
//! long ago a call arrived, so no two nodes' clocks are compared, except after a change of leaders.
//! For that, a leader whose clock is wrong goes by the cell's (`clock.rs`).

use std::time::Duration;

use rookery_kv::{IndexId, KeyRange};
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use super::Office;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::Result;
use crate::agent::Agent;

/// From a subject's key to that key and its [`Mark`].
pub const MARKS: IndexId = IndexId(SUBJECTS.0 + 63);
/// A call that reaches the directory this soon was not held up, and may lose a race like any other.
const PROMPT: Duration = Duration::from_millis(20);
/// Far longer than a node keeps a call open.
const MARK_LIFETIME: Duration = Duration::from_secs(600);

/// A time, by both clocks of the directory's leader in one term.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Instant {
    term: u64,
    steady: Duration,
    wall: UnixMicros,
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
    pub fn now(term: u64, agent: &Agent) -> Instant {
        Instant { term, steady: agent.cluster.env().now().0, wall: agent.checked_wall_clock() }
    }

    pub fn less(self, time: Duration) -> Instant {
        Instant { steady: self.steady.saturating_sub(time), wall: self.wall - time, ..self }
    }

    /// `None` if it was read off a clock that is ahead of this one, and so tells nothing.
    fn since(self, earlier: Instant) -> Option<Duration> {
        if self.term == earlier.term {
            return Some(self.steady.saturating_sub(earlier.steady));
        }
        u64::try_from(self.wall.0 - earlier.wall.0).ok().map(Duration::from_micros)
    }
}

impl Mark {
    pub fn after(former: Option<Mark>, call: u64, arrived: Instant, creates: bool) -> Mark {
        let creation = if creates { Some(arrived) } else { former.and_then(|it| it.creation) };
        Mark { call, arrived, creation }
    }

    /// How long before `now` a call may have arrived, whose order the directory has had since `received`.
    pub fn age_max(&self, call: u64, received: Instant, now: Instant) -> Option<Duration> {
        let if_prompt = now.since(received)? + PROMPT;
        let latest = now.since(self.arrived).map(|age| age.max(if_prompt));
        let creation = self.creation.and_then(|it| now.since(it));
        latest.into_iter().chain(creation).min().filter(|_| call != self.call)
    }
}

impl Office {
    pub(super) async fn trim_marks(&self) -> Result<()> {
        let now = Instant::now(self.leader.term(), self.agent());
        let is_old = |mark: &Mark| now.since(mark.arrived).is_none_or(|age| age > MARK_LIFETIME);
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
