//! A node's replicas, as one state machine.
//!
//! Each partition is a Raft group (TiKV's `raft`), and the [`Host`] holds this node's replica of
//! each. It takes [`Event`]s and returns [`Effect`]s. It does no I/O, reads no clock and draws
//! only from its seed; work for the disk leaves as a [`Job`] and comes back as an event.
//!
//! It differs from textbook Raft in four ways, all so that a tenant is free while it is idle:
//!
//! - **Liveness is per node** (`peers`). Groups have no heartbeat and no election timer. A group
//!   is ticked only while it has work unfinished, and after a minute without any it is evicted if memory is short.
//! - **Elections are on demand** (`replica::election`). A group whose leader died stays leaderless
//!   until somebody wants it, so losing a node that led thousands of idle tenants causes no storm.
//! - **Reads are confirmed outside the log** (`replica::confirming`), in messages that share one
//!   envelope with everything else bound for the same node (`outbox`).
//! - **A restarted node trusts nothing on its disk** until its peers have told it what it once
//!   promised (`rejoin`), or the disks that cannot answer are barred (`quarantines`) and the rest are
//!   proved to be current (`runs`).
//!
//! Members change one at a time, and never so that a partition becomes less safe (`goal`).
//!
//! Left out: locks and transactions, which a leader keeps in memory above this crate.

mod apply;
mod checkpoint;
mod command;
mod fold;
mod goal;
mod group_commit;
mod host;
mod job;
mod lookahead;
mod mark_pages;
mod members;
mod message;
mod outbox;
mod outside;
mod overlay;
mod peers;
mod quarantines;
mod record;
mod rejoin;
mod replica;
mod round_trip;
mod runs;
mod set_aside;
mod shadow;
mod state;
mod survey;
mod tail;
mod timestamp;
mod view;
mod zones;

pub use command::{Change, Command, Commit, Part, RunId, Tally, Write};
pub use goal::{Goal, Progress};
pub use host::{
    Candidate, Claim, Disposal, Effect, Event, HeldLog, Host, Lag, SLICE_REPLICAS_MAX, Status, TICK,
};
pub use job::{Done, Job, Purpose};
pub use lookahead::Lookahead;
pub use members::{MemberChange, Members, Swap};
pub use message::Envelope;
pub use quarantines::{Quarantine, Quarantines, Returns};
pub use record::{Position, RecordSummary};
pub use rejoin::DiskOrigin;
pub use replica::IDLE_AFTER;
pub use runs::Stamp;
pub use set_aside::{SetAsideSurvey, SetAsideView};
pub use shadow::{ShadowStep, Shadowing};
pub use state::State;
pub use survey::{StartupScan, index_at_rest, is_partition, state_at_rest};
pub use timestamp::Timestamp;
pub use view::{Space, View};
pub use zones::{Refusal, Zones};
