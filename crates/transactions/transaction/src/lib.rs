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

mod atomics;
mod backlog;
mod commit;
mod contention;
mod leader;
mod locks;
mod predictions;
mod reading;
mod recovery;
mod repartition;
mod revocations;
mod sequence;
mod tenancy;
mod transaction;
mod transfer;
mod usage;
mod writing;

pub use backlog::{BacklogEnd, BacklogExcerpt, Fragment};
pub use commit::anchor_guard::{AnchorGuard, YOUTH};
pub use commit::capture::SnapshotStep;
pub use commit::outcome::{CommitRecord, CommitToken, NOTE_BYTES_MAX, Resolution, TRANSACTIONS};
pub use commit::prepared::{Standing, is_half_moved};
pub use commit::ready::ReadyCommit;
pub use contention::idle::{IDLE_AFTER, IDLE_NOTICE_INTERVAL, OVERTAKE_AFTER};
pub use contention::soft_locks::{SerialKey, SerialScope, SoftLockRequest, SoftWait};
pub use leader::proposals::RoundMark;
pub use leader::{Leader, NodeState, YieldRequest};
pub use locks::{GlobalTxnId, ListedLock, Reason, Wait};
pub use reading::local_view::ViewVerdict;
pub use reading::read::disk_error;
pub use reading::sample::SAMPLE_RUNS;
pub use recovery::checksum::{Checks, Checksum, Difference, Pass, Slice};
pub use recovery::replay::{LogEffect, LogRecord, ReplayBatch, ReplayKind, id_after_terms};
pub use recovery::restore::size_of_stored_row;
pub use recovery::scratch::Scratch;
pub use recovery::set_aside::{SetAsideContents, SetAsideReplica, SetAsideSource, SetAsideSummary};
pub use repartition::shadow::IndexKey;
pub use revocations::{PasswordId, Revocation, Revocations, Suspension, Whereabouts};
pub use rookery_multiraft::{
    Change, Changes, FileStep, Fill, FillPart, Kept, KeptEffect, KeptKey, RowWriter, RunId,
    ShadowFile, ShadowStep, Shadowing, State, Tally, Timestamp, Write,
};
pub use sequence::{Drawn, Streak};
pub use tenancy::tenant_at_rest;
pub use transaction::{Contents, LocalTransaction, ReadLocks};
pub use transfer::forwarded::{Forwarded, Returned};
pub use transfer::forwarding::Until;
pub use transfer::handover::{Draining, LeadershipPin, MovePriority, PresentLeaders};
pub use transfer::service_state::{ServiceKind, ServiceState};
pub use transfer::venue::unless_moved;
pub use usage::counters::Counters;
pub use usage::latency::{Latencies, LatencyCounter};
pub use usage::meter::{Meter, Usage};
pub use usage::waits::{WaitCount, WaitCounter, WaitKind};
pub use writing::disks::{DiskNeed, Disks};
pub use writing::overflow::{row_key_of_piece, size_of_stored};
