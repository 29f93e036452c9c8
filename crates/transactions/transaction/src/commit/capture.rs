//! A partition's part in a snapshot of its tenant at a timestamp. `coordinator/src/two_phase/snapshot.rs` has the rounds.
//!
//! To *capture* is to keep the present view, and then each entry that is applied with a timestamp up to the
//! snapshot's. Writers go on meanwhile. It is the method of Chandy and Lamport ("Distributed Snapshots",
//! 1985), with the timestamp as the marker.
//!
//! SNAPSHOT-1. A capture begins only on a view that has nothing later than the snapshot, and moves the
//!             clock past that. So a commit that passes the gate here from then on is later.
//! SNAPSHOT-2. A later entry takes no effect until the capture is *sealed*, which says that all partitions
//!             have begun. Otherwise its client could go on to commit at one that has not, and the snapshot
//!             would hold the second commit without the first. The entry is replicated meanwhile, which
//!             mostly takes longer. A capture that is not sealed in time is void, and holds nothing back.
//! SNAPSHOT-3. It is complete once every partition has seen all that were inside its gate at the seal leave.
//! SNAPSHOT-4. An entry without a timestamp, as around an upgrade, counts as late as it could be before
//!             a capture. During one it voids it, if it changes rows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rookery_kv as kv;
use rookery_multiraft::{Command, Timestamp, View};
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};

use crate::commit::prepared::STUCK_AFTER;
use crate::leader::Shared;
use crate::locks::Summary;
use crate::reading::read::disk_error;
use crate::transfer::venue::{HANDED_OVER, Venue};
use crate::{GlobalTxnId, Leader, LocalTransaction, WaitKind};

/// A capture of more is void.
const CAPTURED_BYTES_MAX: usize = 16 << 20;
/// A clock that is ahead of the time of day counts only commits, and so runs at least this many times slower.
const SLOWNESS_AHEAD: u32 = 16;

/// Each is the method of [`LocalTransaction`] with that name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SnapshotStep {
    BeginCapture(Timestamp, Duration),
    SealCapture,
    CompleteCapture,
    AbandonCapture,
    CloseGate(Duration),
    OpenView,
    ReopenGate,
    KeepView,
}

/// One at most for each open transaction.
#[derive(Default)]
pub(crate) struct Captures {
    by_owner: BTreeMap<GlobalTxnId, Capture>,
    /// SNAPSHOT-2. Views and their numbers of commands. `None` unless a task waits to bring them into effect.
    held: Option<VecDeque<(View, usize)>>,
    /// SNAPSHOT-4.
    latest_untimed: Timestamp,
}

struct Capture {
    at: Timestamp,
    base: Arc<View>,
    entries: Vec<Bytes>,
    bytes: usize,
    /// `None` once it is sealed.
    void_at: Option<Moment>,
}

impl Captures {
    pub fn is_empty(&self) -> bool {
        self.by_owner.is_empty()
    }

    /// Says whether there was one.
    pub fn end(&mut self, owner: GlobalTxnId) -> bool {
        self.by_owner.remove(&owner).is_some()
    }

    pub fn note_untimed(&mut self, clock: Timestamp) {
        self.latest_untimed = clock;
    }

    pub fn note_applied(&mut self, entry: &Bytes) {
        if self.is_empty() {
            return;
        }
        let timestamp = Command::timestamp(entry);
        self.by_owner.retain(|_, capture| {
            if timestamp.is_none_or(|it| it <= capture.at) {
                capture.entries.push(entry.clone());
                capture.bytes += entry.len();
            }
            capture.bytes <= CAPTURED_BYTES_MAX
        });
    }

    pub fn are_sealed(&mut self, now: Moment) -> bool {
        !self.holds_back(Timestamp(u64::MAX), now) && self.held.is_none()
    }

    fn holds_back(&mut self, timestamp: Timestamp, now: Moment) -> bool {
        let holds = |it: &Capture| it.void_at.is_some() && it.at < timestamp;
        self.by_owner.retain(|_, it| !holds(it) || Some(now) < it.void_at);
        self.by_owner.values().any(holds)
    }
}

impl Leader {
    /// Every snapshot of its tenant is captured here too.
    pub fn snapshots_under_way(&self) -> usize {
        self.shared().captures.by_owner.len()
    }

    /// SNAPSHOT-2. Gives back a view that may take effect now.
    pub(crate) fn unless_held(
        &self,
        shared: &mut Shared,
        view: View,
        commands: usize,
    ) -> Option<View> {
        let captures = &mut shared.captures;
        if captures.held.is_none() {
            if captures.is_empty() || !captures.holds_back(view.state.timestamp, self.env.now()) {
                return Some(view);
            }
            self.this.upgrade().inspect(|leader| self.env.spawn(leader.clone().release_held()));
        }
        captures.held.get_or_insert_default().push_back((view, commands));
        None
    }

    async fn release_held(self: Arc<Self>) {
        let began = self.env.now();
        let next = |shared: &mut Shared| {
            let captures = &mut shared.captures;
            match captures.held.as_ref()?.front().map(|(view, _)| view.state.timestamp) {
                Some(timestamp) if captures.holds_back(timestamp, self.env.now()) => None,
                Some(_) => Some(true),
                None => captures.held.take().map(|_| false),
            }
        };
        while self.until(next).await == Ok(true) {
            // Another capture may have begun since.
            let Ok(mut shared) = self.lock() else { break };
            if next(&mut shared).is_some() {
                let front = shared.captures.held.as_mut().and_then(VecDeque::pop_front);
                let (view, commands) = front.expect("only this task takes them");
                self.take_effect(shared, view, commands);
            }
        }
        self.count_wait(WaitKind::Snapshot, self.env.now() - began);
    }
}

impl LocalTransaction {
    /// Returns false if the attempt is void. A handover voids one that has yet to note its view.
    pub async fn take_snapshot_step(&mut self, step: SnapshotStep) -> kv::Result<bool> {
        if matches!(step, SnapshotStep::KeepView) {
            self.become_reader();
        }
        let here = match step {
            SnapshotStep::BeginCapture(at, limit) => self.begin_capture(at, limit),
            SnapshotStep::SealCapture => self.seal_capture().await,
            SnapshotStep::CompleteCapture => self.complete_capture().await,
            SnapshotStep::AbandonCapture => self.abandon_capture().map(|()| true),
            SnapshotStep::CloseGate(limit) => self.close_gate(limit).await,
            SnapshotStep::OpenView => self.open_view().map(|()| true),
            SnapshotStep::ReopenGate => self.reopen_gate().await,
            // The view is one that its stand-in has noted.
            SnapshotStep::KeepView if self.candidate.is_none() => Err(HANDED_OVER),
            SnapshotStep::KeepView => self.keep_view().map(|()| true),
        };
        let stand_in = match self.venue_after(here)? {
            Venue::Here(agrees) => return Ok(agrees),
            Venue::StandIn(stand_in) => stand_in,
        };
        self.candidate = None;
        let (agrees, schema) = stand_in.take_snapshot_step(step).await?;
        self.forwarded_candidate = schema;
        Ok(agrees)
    }

    /// A timestamp that no commit here is likely to pass within `lead`.
    pub fn timestamp_after(&self, lead: Duration) -> Timestamp {
        let time_of_day = Timestamp::from(self.leader.env.wall_clock());
        (time_of_day + lead).max(self.leader.clock() + lead / SLOWNESS_AHEAD)
    }

    /// SNAPSHOT-1. Returns false if it is too late. The capture must be sealed within `limit`.
    pub fn begin_capture(&mut self, at: Timestamp, limit: Duration) -> kv::Result<bool> {
        let leader = &self.leader;
        let mut shared = leader.lock()?;
        // FIRST-4. The clock has reached the timestamp of each commit in the log.
        if shared.state.timestamp.max(shared.captures.latest_untimed) > at
            || shared.locks.has_logged_seal() && leader.clock() > at
        {
            return Ok(false);
        }
        leader.note_view(&mut shared, self.owner(), false);
        leader.clock.advance(at);
        for owner in shared.barriers.committing() {
            shared.transactions.open.entry(owner).and_modify(|it| it.may_be_captured = true);
        }
        let (base, void_at) = (leader.view(&mut shared), Some(leader.env.now() + limit));
        let capture = Capture { at, base, entries: Vec::new(), bytes: 0, void_at };
        shared.captures.by_owner.insert(self.owner(), capture);
        Ok(true)
    }

    /// SNAPSHOT-2 and SNAPSHOT-3. Returns false if the capture is void, or a commit is stuck.
    pub async fn seal_capture(&mut self) -> kv::Result<bool> {
        let (leader, owner) = (&self.leader, self.owner());
        let mut inside = {
            let mut shared = leader.lock()?;
            shared.captures.by_owner.entry(owner).and_modify(|it| it.void_at = None);
            shared.barriers.committing()
        };
        leader.changed();
        let give_up = leader.env.now() + STUCK_AFTER;
        let have_left = |shared: &mut Shared| {
            inside.retain(|&it| shared.barriers.is_inside(it));
            let stands = shared.captures.by_owner.contains_key(&owner)
                && shared.check_unwounded(owner).is_ok()
                && leader.env.now() < give_up;
            (!stands || inside.is_empty()).then_some(stands)
        };
        leader.until(have_left).await
    }

    /// Notes the view at the capture's timestamp, if it can be had, and shows that the one true leader has
    /// seen all of it (hazard H4).
    pub async fn complete_capture(&mut self) -> kv::Result<bool> {
        let capture = self.leader.lock()?.captures.by_owner.remove(&self.owner());
        let Some(Capture { base, entries, .. }) = capture else { return Ok(false) };
        self.candidate = base.with_entries(&entries, &*self.leader.store).map_err(disk_error)?;
        self.reconfirm().await.map(|()| self.candidate.is_some())
    }

    pub fn abandon_capture(&mut self) -> kv::Result<()> {
        let mut shared = self.leader.lock()?;
        shared.captures.end(self.owner());
        shared.locks.end_view(self.owner(), &Summary::default());
        self.leader.changed();
        Ok(())
    }
}
