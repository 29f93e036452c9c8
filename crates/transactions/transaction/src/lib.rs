//! Strictly serializable transactions at a partition's leader.
//!
//! The method is strict two-phase locking. A transaction locks what it reads
//! and writes (`locks`), keeps its writes to itself (`buffer`), and commits them as one log entry.
//! Its locks are freed only once the [`Leader`]'s view has come to include that entry.
//! So whoever holds a lock finds the latest committed row in the current view, and every view is a
//! durable state that a reader may keep.
//!
//! Locks live only in the leader's memory. A leader lasts one term, and if it fails so do all its
//! transactions; what became of those that were committing is recorded in rows (`outcome`). One that
//! hands over passes their locks on (`succession`).
//!
//! Readers give way. A transaction that has only read, and is in a writer's way or has waited long
//! behind one, keeps the current view and lets its locks go. Nothing that it read can have changed
//! while it held them, so it simply goes on reading there. If it later wants to write, it locks
//! its reads again and checks that they are unchanged.
//!
//! Most applications never retry, so aborts are avoided where they can be. A transaction that is
//! expected to write is slower to give way, and keeps others like it from reading what it is expected
//! to write (`soft_locks`).
//!
//! A transaction that spans partitions has a [`LocalTransaction`] at each. This crate keeps what a
//! partition must know of it (`anchor_guard`, `prepared`), and knows nothing of how they are reached.
//! Each commit has a timestamp that records the order which the locks gave it (`clock`), so that a
//! snapshot of all partitions can be taken while they go on committing (`capture`).
//!
//! A writer of a hot row need not wait for the last one's flush (`early_release`). In a split
//! tenant that holds only at the transaction's anchor.

mod ahead;
mod anchor_guard;
mod atomics;
mod buffer;
mod capture;
mod checksum;
mod claimants;
mod clock;
mod conditional;
mod counters;
mod disks;
mod early_release;
mod expiry;
mod exported;
mod folding;
mod forwarded;
mod forwarding;
mod get_many;
mod handover;
mod idle;
mod latency;
mod leader;
mod locks;
mod meter;
mod old_views;
mod outcome;
mod overflow;
mod predictions;
mod prepared;
mod read;
mod replay;
mod restore;
mod revocations;
mod sample;
mod searched;
mod sequence;
mod service_state;
mod set_aside;
mod shadow;
mod shadow_copy;
mod shadow_entry;
mod shadow_hashes;
mod shadow_notes;
mod soft_locks;
mod spill;
mod staging;
mod succession;
mod tenancy;
mod throttle;
mod transaction;
mod waits;
mod working_set;

pub use anchor_guard::AnchorGuard;
pub use capture::SnapshotStep;
pub use checksum::{Checks, Checksum, Difference, Pass, Slice};
pub use counters::Counters;
pub use disks::{DiskNeed, Disks};
pub use forwarded::{Forwarded, Returned};
pub use handover::{Draining, LeadershipPin, MovePriority, PresentLeaders};
pub use idle::{IDLE_AFTER, IDLE_NOTICE_INTERVAL, OVERTAKE_AFTER};
pub use latency::{Latencies, LatencyCounter};
pub use leader::{Leader, NodeState, YieldRequest};
pub use locks::{GlobalTxnId, ListedLock, Reason, Wait};
pub use meter::{Meter, Usage};
pub use outcome::{CommitRecord, CommitToken, NOTE_BYTES_MAX, Resolution};
pub use overflow::{PIECES_AT_ONCE, piece_keys, whole_bytes};
pub use prepared::{Standing, is_half_moved};
pub use replay::{LogEffect, LogRecord, ReplayBatch, id_after_terms};
pub use revocations::{PasswordId, Revocation, Revocations, Suspension};
pub use rookery_multiraft::{Change, RunId, ShadowStep, Shadowing, State, Tally, Timestamp, Write};
pub use sample::SAMPLE_RUNS;
pub use sequence::{Drawn, Streak};
pub use service_state::{ServiceKind, ServiceState};
pub use set_aside::{SetAsideContents, SetAsideReplica, SetAsideSource, SetAsideSummary};
pub use shadow::IndexKey;
pub use shadow_copy::{CopyBatch, CopyStream, Cursor, Stretch};
pub use shadow_entry::{Presence, mark};
pub use shadow_hashes::HashPage;
pub use shadow_notes::Changes;
pub use soft_locks::{SerialKey, SerialScope, SoftLockRequest, SoftWait};
pub use tenancy::tenant_at_rest;
pub use transaction::LocalTransaction;
pub use waits::{WaitCount, WaitCounter, WaitKind};
