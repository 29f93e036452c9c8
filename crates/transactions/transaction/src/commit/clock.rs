//! Commit timestamps, from a hybrid logical clock (Kulkarni and others, "Logical Physical Clocks", 2014).
//!
//! Locks decide the serial order, and timestamps only record it. If one commit read or overwrote what
//! another wrote, or overwrote what that one read, its timestamp is the greater. So the commits up to any
//! timestamp are a prefix of a serial order. The wall clock keeps timestamps near the time of day, and
//! none of these rules depends on it (R1).
//!
//! TIME-1. A commit takes its timestamp at its anchor, while it holds all its locks. It exceeds the clock
//!         of every partition, as read after the last lock was granted there.
//! TIME-2. A partition's clock has reached a commit's timestamp before it frees or lends that commit's locks.
//! TIME-3. That outlasts its leader. A new one starts at the greatest timestamp in the log, and in a split
//!         tenant [`UNLOGGED_MAX`] above it, unless it was handed over to. A partition that was only read logs a timestamp beyond that.
//! TIME-4. All the prepares and decisions of a commit carry its one timestamp.
//! TIME-5. Commits that share no partition are in the order in which they were made if one session made them, since
//!         that brings along the clock of its last step (`Action::StepAfter`, in the backend). Others are only nearly so,
//!         even if the wall clocks agree: a snapshot sets the partitions' clocks ahead of the time of day.
//! TIME-6. The commits of a change stream all share the home, as if they had read there last of all. So one that
//!         anybody can have seen has a smaller timestamp than all that have yet to get their locks.
//!
//! For example, T reads x at A and writes y at B, with timestamp 50. A frees x before B has logged anything,
//! and U overwrites it. A's clock is at 50 by then, so U has 51, and no cut holds U without T.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rookery_kv as kv;
use rookery_multiraft::{Command, Commit, Timestamp};
use rookery_runtime::format;

use crate::leader::{OnApply, Shared};
use crate::transfer::venue::Venue;
use crate::{CommitToken, Leader, LocalTransaction};

/// TIME-3. It is also how long a new leader may wait for the time of day to catch up.
const UNLOGGED_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Clock(AtomicU64);

impl Clock {
    pub fn read(&self) -> Timestamp {
        Timestamp(self.0.load(SeqCst))
    }

    pub fn advance(&self, to: Timestamp) {
        self.0.fetch_max(to.0, SeqCst);
    }

    /// TIME-3, after a failover. Call it once the layout is known.
    pub fn inherit(&self, shared: &Shared) {
        self.advance(shared.state.timestamp + unlogged(shared));
    }
}

fn unlogged(shared: &Shared) -> Duration {
    if shared.layout.is_whole() { Duration::ZERO } else { UNLOGGED_MAX }
}

impl Leader {
    /// No commit that has freed a lock here has a greater timestamp.
    pub fn clock(&self) -> Timestamp {
        self.clock.read()
    }

    /// TIME-5.
    pub fn hear_clock(&self, other: Timestamp) {
        self.clock.advance(other);
    }

    /// TIME-5. How far ahead of the time of day a successor would begin, if it were not handed over to.
    pub(crate) fn successors_lead(&self, shared: &Shared) -> Duration {
        let (start, now) = (shared.state.timestamp + UNLOGGED_MAX, self.env.wall_clock());
        let lead = Duration::from_micros(start.0.saturating_sub(Timestamp::from(now).0));
        lead.min(unlogged(shared))
    }

    /// TIME-1. `heard` is the greatest of the other partitions' clocks.
    pub fn next_timestamp(&self, heard: Timestamp) -> Timestamp {
        let next = self.clock().max(heard).next().max(self.env.wall_clock().into());
        self.clock.advance(next);
        next
    }

    /// Returns once every commit that is anchored here, and has at most this timestamp, has been applied
    /// everywhere. No later one will have such a timestamp, under any leader.
    pub async fn close(self: &std::sync::Arc<Self>, timestamp: Timestamp) -> kv::Result<()> {
        self.begin(None)?.advance_clock(timestamp).await?;
        let mut inside = self.lock()?.barriers.committing();
        let give_up = self.env.now() + crate::commit::prepared::STUCK_AFTER;
        let have_left = |shared: &mut Shared| {
            inside.retain(|&it| shared.barriers.is_inside(it));
            match inside.is_empty() {
                true => Some(Ok(())),
                false => (self.env.now() >= give_up).then_some(Err(kv::Error::LeaderLost)),
            }
        };
        self.until(have_left).await?
    }

    /// The command for a commit that needs no other partition. It gets its timestamp as it is proposed.
    pub(crate) fn local_commit<'a>(&self, commit: Commit<'a>) -> Command<'a> {
        Command::CommitAt(Timestamp::ZERO, commit)
    }

    /// For an entry that is being proposed.
    pub(crate) fn stamp(&self, shared: &mut Shared, entry: &mut [u8]) {
        match Command::timestamp(entry) {
            Some(Timestamp::ZERO) => {
                Command::set_timestamp(entry, self.next_timestamp(Timestamp::ZERO));
            }
            Some(given) => self.clock.advance(given),
            None => shared.captures.note_untimed(self.clock()),
        }
    }
}

/// Call it after proposing a commit or a prepare. The simulator checks these against what clients saw.
pub(crate) fn trace_timestamp(shared: &Shared, token: Option<CommitToken>) {
    let timestamp = || Command::timestamp(&shared.log.last_proposed()).map(|it| it.0);
    tracing::trace!(target: "timestamps", ?token, timestamp = timestamp(), "a commit is proposed");
}

impl LocalTransaction {
    /// TIME-2 and TIME-3, at a partition that a commit has only read.
    pub async fn advance_clock(&mut self, to: Timestamp) -> kv::Result<()> {
        let leader = &self.leader;
        leader.clock.advance(to);
        let log = |shared: &mut Shared| {
            let entry = || format::encode(&Command::CommitAt(to, Commit::default()));
            let is_due = to > shared.state.timestamp + UNLOGGED_MAX;
            is_due.then(|| leader.propose_locked(shared, entry(), OnApply::Nothing))
        };
        match self.try_here_unless_aborted(log)? {
            Venue::Here(None) => Ok(()),
            Venue::Here(Some(applied)) => applied.await.map_err(|_| kv::Error::LeaderLost),
            Venue::StandIn(stand_in) => stand_in.advance_clock(to).await,
        }
    }
}
