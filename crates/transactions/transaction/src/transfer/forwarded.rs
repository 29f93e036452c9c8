//! What a transaction that was carried asks of its stand-in.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{
    self as kv, Access, Advice, Direction, IndexId, KeyRange, Savepoint, SchemaVersion,
    TransactionId,
};
use rookery_layout::PartitionId;
use rookery_multiraft::{RunId, Space, State, Timestamp};
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::locks::{CarriedLock, Standing};
use crate::transfer::succession::StandInTerms;
use crate::{CommitRecord, GlobalTxnId, Leader, Revocations, SnapshotStep};

#[derive(Clone, Serialize, Deserialize)]
pub struct Forwarded {
    pub(crate) owner: GlobalTxnId,
    pub address: StandInAddress,
    /// Of the state that the caller has.
    pub(crate) schema: SchemaVersion,
    pub(crate) call: Arc<ForwardedCall>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StandInAddress {
    /// The node and the term of the leader that has it. `None` is whoever leads now.
    pub leader: Option<(NodeId, u64)>,
    /// STAND-IN-1.
    pub(crate) authority: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ForwardedCall {
    Open(StandInTerms),
    Renew,
    /// The one call that is sent while another is under way.
    Interrupt,
    End,
    /// These two choose the view that the next reads use, as do `LockAscending` and `Stage`.
    Look,
    Lock {
        lock: CarriedLock,
        manner: LockManner,
        advice: Box<Advice>,
        timeout: Option<Duration>,
    },
    LockAscending(IndexId, Vec<ByteBuf>, KeyRange),
    ShareLocks(GlobalTxnId, IndexId),
    Claims(IndexId, KeyRange, Duration),
    Get(ForwardedSpace, ByteBuf),
    Scan(ForwardedSpace, KeyRange, Direction, usize),
    FindsAny(Vec<ForwardedSpace>, Vec<ByteBuf>),
    IntendToWrite,
    Id,
    UniqueIds,
    Savepoint(Savepoint),
    UndoLocks(Savepoint),
    /// The caller reads a view of its own from now on.
    ReleaseLocks,
    Idle,
    /// With the encoded entry.
    Stage(RunId, ByteBuf),
    Unstage(Vec<RunId>),
    Snapshot(SnapshotStep),
    Leave,
    Rejoin,
    Certify,
    PassGate,
    AdvanceClock(Timestamp),
    Reconfirm,
    Commit(Box<ForwardedCommit>),
    Holds(CarriedLock),
    Downgrade(CarriedLock),
    ListWrites(Vec<CarriedLock>),
    SetStanding(IndexId, ByteBuf, Standing),
    ExportView,
    /// A `Look` that brings the state in any case, for its sizes.
    CatchUp,
    /// From format 15, like the next three.
    Watch(IndexId, KeyRange),
    RenewWatch,
    Meanwhile(Vec<IndexId>),
    ComeFirst(Vec<IndexId>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum LockManner {
    Wait,
    IfFree,
    UnlessTaken,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ForwardedSpace(Option<RunId>, IndexId);

#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedCommit {
    /// An encoded `Commit`.
    pub writes: ByteBuf,
    /// Of each of its runs.
    pub bounds: Vec<Vec<(IndexId, KeyRange)>>,
    /// What it adds to the tenant, and the tenant's size, if the one must be checked against the other.
    pub room: Option<(i64, u64)>,
    pub receipt: Option<CommitRecord>,
    pub timestamp: Option<Timestamp>,
    /// If it is only to prepare.
    pub writers: Option<Vec<PartitionId>>,
}

#[derive(Serialize, Deserialize)]
pub struct Returned(pub(crate) ReturnedKind);

#[derive(Serialize, Deserialize)]
pub(crate) enum ReturnedKind {
    Answered(kv::Result<ForwardedAnswer>, Box<SuccessorNews>),
    /// Nothing was done, since that leader has handed over too.
    Moved(StandInAddress),
    /// Nothing was done.
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ForwardedAnswer {
    Done,
    Flag(bool),
    Row(Option<ByteBuf>),
    /// With whether they are all.
    Rows(Vec<(ByteBuf, ByteBuf)>, bool),
    Ranges(Vec<(KeyRange, Access)>),
    Id(TransactionId),
    UniqueIds(std::ops::Range<u64>),
    /// With the catalog's version in the view that is noted.
    Snapshot(bool, Option<SchemaVersion>),
    Meanwhile(kv::Meanwhile),
}

/// What the former leader would know if it still led.
#[derive(Serialize, Deserialize)]
pub(crate) struct SuccessorNews {
    pub term: u64,
    pub clock: Timestamp,
    pub schema: SchemaVersion,
    /// Of the view that was chosen, if that was asked for, or its catalog is not the caller's.
    pub state: Option<Arc<State>>,
    pub revocations: Option<Revocations>,
    pub is_nudged: bool,
}

impl Forwarded {
    /// The one key that it asks to lock, if it does.
    pub fn locked_key(&self) -> Option<(IndexId, &[u8], Access)> {
        if let ForwardedCall::Lock { lock, .. } = &*self.call { lock.key() } else { None }
    }

    /// The index in which it asks to lock a range, if it does.
    pub fn locked_range(&self) -> Option<(IndexId, Access)> {
        if let ForwardedCall::Lock { lock, .. } = &*self.call { lock.range() } else { None }
    }

    /// Those whose locks stand in its way at `leader`, if it would not wait for a lock and `returned` is a refusal.
    pub fn refusers(&self, returned: &Returned, leader: &Leader) -> BTreeSet<GlobalTxnId> {
        match (&*self.call, &returned.0) {
            (
                ForwardedCall::Lock { lock, manner: LockManner::UnlessTaken, .. },
                ReturnedKind::Answered(Ok(ForwardedAnswer::Flag(false)), _),
            ) => leader.holders(self.owner, &lock.to_request()).unwrap_or_default(),
            _ => BTreeSet::new(),
        }
    }
}

impl ForwardedCall {
    pub fn may_wait_for_locks(&self) -> bool {
        matches!(self, Self::Lock { .. } | Self::IntendToWrite | Self::Certify)
    }

    pub fn chooses_view(&self) -> bool {
        matches!(
            self,
            Self::Look
                | Self::CatchUp
                | Self::Lock { .. }
                | Self::LockAscending(..)
                | Self::Stage(..)
        )
    }

    pub fn reads_catalog(&self) -> bool {
        let (Self::Get(space, _) | Self::Scan(space, ..)) = self else { return false };
        [IndexId::CATALOG, IndexId::CATALOG.overflow()].contains(&space.1)
    }

    pub fn reads(&self) -> bool {
        matches!(self, Self::Get(..) | Self::Scan(..) | Self::FindsAny(..))
    }
}

impl From<Space> for ForwardedSpace {
    fn from(space: Space) -> ForwardedSpace {
        match space {
            Space::Committed(index) => ForwardedSpace(None, index),
            Space::Staged(run, index) => ForwardedSpace(Some(run), index),
        }
    }
}

impl From<ForwardedSpace> for Space {
    fn from(ForwardedSpace(run, index): ForwardedSpace) -> Space {
        run.map_or(Space::Committed(index), |run| Space::Staged(run, index))
    }
}
