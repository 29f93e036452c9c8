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

mod checkpoint;
mod goal;
mod group_commit;
mod host;
mod job;
mod members;
mod messaging;
mod outside;
mod record;
mod recovery;
mod repartition;
mod replica;
mod rows;
mod tail;
mod zones;

pub use goal::{Goal, Progress};
pub use host::{
    Candidate, Claim, Disposal, Effect, Event, HeldLog, Host, Lag, SLICE_REPLICAS_MAX, Shortage,
    Status, TICK,
};
pub use job::{Done, Job, Purpose};
pub use members::{MemberChange, Members, Swap};
pub use messaging::message::Envelope;
pub use record::{Position, RecordSummary};
pub use recovery::quarantines::{Quarantine, Quarantines, Returns};
pub use recovery::rejoin::DiskOrigin;
pub use recovery::runs::Stamp;
pub use recovery::set_aside::{SetAsideSurvey, SetAsideView};
pub use recovery::survey::{
    StartupScan, has_shredded, index_at_rest, is_partition, shred, state_at_rest,
};
pub use recovery::unproved::UnprovedStarts;
pub use repartition::files::{FileStep, ShadowFile};
pub use repartition::fill::{Changes, Fill, FillPart};
pub use repartition::shadow::{ShadowStep, Shadowing};
pub use replica::{CopiedFiles, FilesWanted, IDLE_AFTER, Offered};
pub use rows::backlog::{Kept, KeptEffect, KeptKey, recorded_key};
pub use rows::command::{Change, Command, Commit, Part, RunId, Tally, Write};
pub use rows::load::{RowWriter, load_tag};
pub use rows::state::State;
pub use rows::timestamp::Timestamp;
pub use rows::view::{Space, View};
pub use zones::{Refusal, Zones};
