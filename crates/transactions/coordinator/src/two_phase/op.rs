//! What an anchor can ask of its transaction's part at one partition.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_kv::{
    self as kv, Access, Advice, IndexId, KeyRange, Pair, Savepoint, Scan, Sees, SequenceId,
    SequenceState, Transaction, TransactionId, Wait,
};
use rookery_layout::Layout;
use rookery_transaction::{
    GlobalTxnId, Leader, LocalTransaction, SnapshotStep, Timestamp, unless_moved,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::export::{Ask, Inventory};
use crate::repartition::leader_asks;
use crate::route::fresh::{self, Ceilings};
use crate::route::prefetch::{self, Sighting};
use crate::route::prefetch_scans::{self, Follow, ScanStart};
use crate::route::{claims, offers};
use crate::two_phase::participant::Request;
use crate::two_phase::snapshot;

/// Goes to every part of a transaction, in order, and cannot fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mark {
    BeginStatement,
    Savepoint,
    RollbackTo(Savepoint),
    Release(Savepoint),
    LockTimeout(Option<Duration>),
    Advise(Advice),
    PlainRead(bool),
    /// Only a build of format 4 sends it.
    KeepLocks(Savepoint),
    /// How long the statement has waited for update locks at other partitions.
    WaitedForUpdateLocks(Duration),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Op {
    Mark(Mark),
    IntendToWrite,
    Get(Lookup),
    /// A `Get` that raises no ceiling: see [`crate::route::fresh`].
    GetFresh(Lookup),
    /// Like `Get` if the row is here. If it is not, the answer is `Flag(false)` and nothing is locked.
    Find(Lookup),
    /// Many `Get`s, or `Find`s, that wait for no lock.
    Look {
        lookups: Vec<Lookup>,
        finding: bool,
    },
    Scan(Scan),
    /// A scan whose rows go through a fragment: see [`kv::Spread`].
    Evaluate(Scan, ByteBuf),
    Lock(Lookup, Wait),
    LockRange(IndexId, KeyRange, Access),
    Insert {
        index: IndexId,
        key: ByteBuf,
        row: ByteBuf,
        /// Its key may not have been looked for here: see [`crate::route::fresh`].
        is_fresh: bool,
    },
    Update {
        index: IndexId,
        key: ByteBuf,
        old: ByteBuf,
        patch: ByteBuf,
    },
    Delete {
        index: IndexId,
        key: ByteBuf,
        old: ByteBuf,
    },
    Discard(IndexId),
    DiscardSequence(SequenceId),
    SequenceInView(SequenceId),
    Id,
    ClaimIdempotencyKey(String),
    /// Only sends what is queued.
    Flush,
    Reconfirm,
    Certify,
    CloseGate(Duration),
    OpenView,
    ReopenGate,
    KeepView,
    Move(Box<leader_asks::Ask>),
    RaiseFence {
        patience: Duration,
        force: bool,
    },
    LowerFence,
    SetLayout(Box<Layout>),
    Export(Ask),
    Claims(IndexId, KeyRange, Duration),
    TryLockRange(IndexId, KeyRange, Access),
    Unclaim(IndexId, ByteBuf),
    AdvanceClock(Timestamp),
    Capture(snapshot::Round),
    ShareLocks(GlobalTxnId, IndexId),
    StartScans(Vec<Scan>, Follow),
    /// See [`crate::route::claims`].
    ClaimRows(claims::RowClaims),
    InsertTogether(IndexId, kv::PackedRows),
    ExportView,
    ImportView(u128),
    /// From format 7 (DISK-7).
    DiskNeed {
        commits: bool,
    },
    // From format 12.
    Meanwhile(Vec<IndexId>),
    RenewWatch,
    /// A `Scan` or an `Evaluate` for SKIP LOCKED: see [`crate::route::offers`].
    Offer(offers::Wanted, Scan, Option<ByteBuf>),
    /// From 0.3.0, which is refused: see [`crate::route::made_rows`].
    Supersede(GlobalTxnId),
    /// From format 13: how far the change stream has come in the view that it keeps.
    StreamedBytes,
    /// From format 13: `ClaimRows` in the step that began the watch (CLAIM-4).
    ClaimWatched(claims::RowClaims),
    /// From format 13, and only among the queued: the answer is to be [`Answer::Watched`].
    ReportWatch,
    /// From 0.3.0, which would skip what others have reserved. So it is told that they have none.
    Reserve(Vec<u64>, u32),
    /// From format 15, like the next two (CLAIM-5): digests of rows, and how many of them are wanted.
    ReserveOrName(Vec<u64>, u32),
    /// `ClaimWatched`, with the rows that others have reserved.
    ClaimReserved(claims::RowClaims, Vec<(ByteBuf, GlobalTxnId)>),
    ComeFirst(Vec<IndexId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lookup {
    pub index: IndexId,
    pub key: ByteBuf,
    pub access: Access,
    pub sees: Sees,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    Flag(bool),
    Row(Option<ByteBuf>),
    Sightings(Vec<Sighting>),
    /// With what is left of the range.
    Rows(#[serde(with = "pairs")] Vec<Pair>, KeyRange),
    Id(TransactionId),
    Sequence(Option<SequenceState>),
    /// To a request that would join: the leader has handed over, and did nothing.
    Departed,
    Inventory(Box<Inventory>),
    Move(Box<leader_asks::Reply>),
    Ranges(Vec<(KeyRange, Access)>),
    /// In bytes.
    Growth(i64),
    /// To a capture that comes too late: a timestamp that would do.
    Later(Timestamp),
    ScanStarts(Vec<ScanStart>),
    /// With the rows that others have claimed, and those of them that may have ended.
    Claimed(Vec<Sighting>, Vec<(ByteBuf, Vec<GlobalTxnId>)>),
    DiskNeed(rookery_transaction::DiskNeed),
    Meanwhile(kv::Meanwhile),
    Offer(Box<offers::Offer>),
    /// With what an `Op::Meanwhile` about no table would have said next.
    Watched(Box<(Answer, kv::Meanwhile)>),
    Reserved(Vec<bool>),
    /// For each row, the other who has reserved it.
    Reservers(Vec<Option<GlobalTxnId>>),
}

/// Left to itself, serde would copy rows one byte at a time.
pub(crate) mod pairs {
    use rookery_kv::Pair;
    use serde::{Deserialize, Deserializer, Serializer};
    use serde_bytes::{ByteBuf, Bytes};

    pub fn serialize<S: Serializer>(pairs: &[Pair], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(pairs.iter().map(|(key, row)| (Bytes::new(key), Bytes::new(row))))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Pair>, D::Error> {
        let pairs = Vec::<(ByteBuf, ByteBuf)>::deserialize(from)?;
        Ok(pairs.into_iter().map(|(key, row)| (key.into_vec(), row.into_vec())).collect())
    }
}

impl Answer {
    pub fn is_true(&self) -> bool {
        matches!(self, Answer::Flag(true))
    }

    /// For a `Find` or a `Look`: whether it left no lock.
    pub fn is_miss(&self) -> bool {
        match self {
            Answer::Flag(hit) => !hit,
            Answer::Sightings(all) | Answer::Claimed(all, _) => {
                !all.iter().any(|it| matches!(it, Sighting::Locked(_)))
            }
            _ => false,
        }
    }

    pub fn into_row(self) -> Option<Vec<u8>> {
        if let Answer::Row(row) = self { row.map(ByteBuf::into_vec) } else { None }
    }

    pub fn into_rows(self) -> (Vec<Pair>, KeyRange) {
        let Answer::Rows(rows, rest) = self else { unreachable!("a scan answers with rows") };
        (rows, rest)
    }
}

impl Mark {
    pub fn apply(self, transaction: &mut LocalTransaction) {
        match self {
            Mark::BeginStatement => transaction.begin_statement(),
            Mark::Savepoint => drop(transaction.savepoint()),
            Mark::RollbackTo(savepoint) => transaction.rollback_to(savepoint),
            Mark::KeepLocks(savepoint) => transaction.keep_locks(savepoint),
            Mark::Release(savepoint) => transaction.release(savepoint),
            Mark::LockTimeout(limit) => transaction.set_lock_timeout(limit),
            Mark::PlainRead(is_plain) => transaction.set_plain_read(is_plain),
            Mark::Advise(advice) => transaction.advise(advice),
            Mark::WaitedForUpdateLocks(waited) => transaction.note_update_lock_waits(waited),
        }
    }
}

impl Op {
    /// Whether it may take a lock. A `Find` or a `Look` is known to have only from its answer.
    pub fn locks(&self) -> bool {
        match self {
            Op::Get(Lookup { access, .. })
            | Op::Scan(Scan { access, .. })
            | Op::Evaluate(Scan { access, .. }, _) => *access != Access::UNLOCKED,
            Op::GetFresh(_) | Op::Lock(..) | Op::LockRange(..) | Op::TryLockRange(..) => true,
            Op::StartScans(..) => true,
            _ => self.writes(),
        }
    }

    /// Whether it may take a lock on what it shows.
    pub fn reads(&self) -> bool {
        use Op::*;
        let blind = matches!(self, Insert { .. } | Update { .. } | Delete { .. } | Discard(_));
        !blind && self.locks()
    }

    /// Whether `advice` has it take an update lock at each partition that it is sent to.
    pub fn takes_update_lock(&self, advice: &Advice) -> bool {
        let (index, access) = match self {
            Op::Get(Lookup { index, access, .. })
            | Op::Scan(Scan { index, access, .. })
            | Op::Evaluate(Scan { index, access, .. }, _)
            | Op::LockRange(index, _, access) => (index, access),
            Op::StartScans(scans, _) if let Some(scan) = scans.first() => {
                (&scan.index, &scan.access)
            }
            _ => return false,
        };
        *access != Access::UNLOCKED
            && access.writes().is_empty()
            && advice.upgrades.iter().flatten().any(|it| it.index == *index)
    }

    /// Whether it locks only the rows that turn out to be there.
    pub fn finds(&self) -> bool {
        use Op::*;
        matches!(self, Find(_) | Look { .. } | ClaimRows(..) | ClaimWatched(..) | ClaimReserved(..))
    }

    /// Whether it picks a statement's rows without locking them, as SKIP LOCKED does.
    pub fn glances(&self) -> bool {
        let (Op::Get(Lookup { access, sees, .. })
        | Op::Scan(Scan { access, sees, .. })
        | Op::Evaluate(Scan { access, sees, .. }, _)
        | Op::Offer(_, Scan { access, sees, .. }, _)) = self
        else {
            return false;
        };
        (*access, *sees) == (Access::UNLOCKED, Sees::EarlierStatements)
    }

    /// Whether its answer leaves no lock for the anchor to ask about later (R1).
    pub fn needs_confirming(&self) -> bool {
        self.glances() || matches!(self, Op::Meanwhile(tables) if !tables.is_empty())
    }

    pub fn writes(&self) -> bool {
        use Op::*;
        matches!(
            self,
            Insert { .. } | Update { .. } | Delete { .. } | Discard(_) | DiscardSequence(_)
        ) || matches!(
            self,
            Id | InsertTogether(..) | ClaimIdempotencyKey(_) | Move(_) | SetLayout(_)
        )
    }

    /// Whether it is a step into or out of a snapshot, which no member may take without the rest.
    pub fn is_all_or_none(&self) -> bool {
        use Op::*;
        matches!(self, CloseGate(_) | OpenView | ReopenGate | KeepView | IntendToWrite | Capture(_))
    }

    pub fn size_bytes(&self) -> usize {
        32 + match self {
            Op::Insert { key, row, .. } => key.len() + row.len(),
            Op::Update { key, old, patch, .. } => key.len() + old.len() + patch.len(),
            Op::Delete { key, old, .. } => key.len() + old.len(),
            _ => 0,
        }
    }

    /// Whether [`Op::apply_by_key`] is all that it needs. Nearly every op is such.
    pub fn is_by_key(&self) -> bool {
        use Op::*;
        matches!(self, Get(_) | GetFresh(_) | Find(_) | Lock(_, Wait::Yes)) && !self.glances()
            || matches!(self, Insert { .. } | Update { .. } | Delete { .. })
    }

    /// A read is left as it was, so that it can be made again.
    pub async fn apply_by_key(
        &mut self,
        at: &mut LocalTransaction,
        ceilings: &Ceilings,
    ) -> kv::Result<Answer> {
        let (done, taken) = (|()| Answer::Done, |it: &mut ByteBuf| std::mem::take(it).into_vec());
        match self {
            Op::Get(lookup) => get(at, lookup)
                .await
                .inspect(|it| ceilings.note(lookup, !matches!(it, Answer::Row(None)))),
            Op::GetFresh(lookup) => get(at, lookup).await,
            Op::Find(lookup) => match at.has(lookup.index, &lookup.key, lookup.sees).await? {
                true => get(at, lookup).await,
                false => Ok(Answer::Flag(false)),
            },
            Op::Lock(it, wait) => {
                at.lock(it.index, &it.key, it.access, *wait).await.map(Answer::Flag)
            }
            Op::Insert { index, key, row, is_fresh } => {
                if *is_fresh {
                    Box::pin(fresh::check_absent(at, *index, key)).await?;
                }
                at.insert(*index, key, taken(row)).await.map(done)
            }
            Op::Update { index, key, old, patch } => {
                at.update(*index, key, old, taken(patch)).await.map(done)
            }
            Op::Delete { index, key, old } => at.delete(*index, key, old).await.map(done),
            _ => unreachable!("the op is by key"),
        }
    }

    #[allow(clippy::too_many_lines, reason = "one arm for each op")]
    async fn apply(
        mut self,
        at: &mut LocalTransaction,
        coordinator: &Coordinator,
        ceilings: &Ceilings,
    ) -> kv::Result<Answer> {
        let done = |()| Answer::Done;
        if self.glances() {
            at.await_rows().await?;
        }
        match self {
            Op::Mark(mark) => {
                mark.apply(at);
                Ok(Answer::Done)
            }
            Op::IntendToWrite => at.intend_to_write().await.map(done),
            Op::Get(_) | Op::GetFresh(_) | Op::Find(_) => self.apply_by_key(at, ceilings).await,
            Op::Lock(_, Wait::Yes) => self.apply_by_key(at, ceilings).await,
            Op::Insert { .. } | Op::Update { .. } | Op::Delete { .. } => {
                self.apply_by_key(at, ceilings).await
            }
            Op::Look { lookups, finding } => {
                prefetch::look(at, lookups, finding, ceilings).await.map(Answer::Sightings)
            }
            Op::ClaimRows(claim) => Box::pin(claim.answer(at, ceilings, false)).await,
            Op::ClaimWatched(claim) => Box::pin(claim.answer(at, ceilings, true)).await,
            Op::Scan(mut scan) => Ok(Answer::Rows(at.scan(&mut scan).await?, scan.range)),
            Op::StartScans(all, follow) => Box::pin(prefetch_scans::start(at, all, follow)).await,
            Op::InsertTogether(it, rows) => at.insert_together(it, &rows).await.map(Answer::Flag),
            Op::Evaluate(mut scan, fragment) => Ok(Answer::Rows(
                coordinator.evaluator()?(at, &mut scan, &fragment).await?,
                scan.range,
            )),
            Op::Offer(wanted, scan, fragment) => {
                Box::pin(wanted.answer(at, scan, fragment, coordinator)).await
            }
            Op::Meanwhile(tables) => at.meanwhile(&tables).await.map(Answer::Meanwhile),
            Op::Supersede(_) => Err(kv::Error::LeaderLost),
            Op::StreamedBytes => Ok(Answer::Growth(at.viewed_state()?.streamed_bytes() as i64)),
            Op::Reserve(rows, wanted) => {
                Ok(Answer::Reserved(vec![true; rows.len().min(wanted as usize)]))
            }
            Op::ReserveOrName(rows, wanted) => {
                Ok(Answer::Reservers(at.reserve(&rows, wanted as usize)))
            }
            Op::ClaimReserved(claim, others) => {
                Box::pin(claim.answer_beside(at, ceilings, others)).await
            }
            Op::ComeFirst(produced) => at.come_first(&produced).await.map(Answer::Flag),
            Op::ReportWatch => Ok(Answer::Done),
            Op::RenewWatch => {
                at.renew_watch();
                Ok(Answer::Done)
            }
            Op::Lock(it, wait) => {
                Box::pin(lock(at, &it, wait, coordinator)).await.map(Answer::Flag)
            }
            Op::LockRange(index, range, access) => {
                at.lock_range(index, &range, access).await?;
                ceilings.note_range(index, access);
                Ok(Answer::Done)
            }
            Op::TryLockRange(index, range, access) => {
                Box::pin(try_lock_range(at, index, range, access, coordinator))
                    .await
                    .map(Answer::Flag)
            }
            Op::Unclaim(index, key) => at.unclaim(index, &key).await.map(done),
            Op::Claims(index, range, delay) => {
                at.claims(index, &range, delay).await.map(Answer::Ranges)
            }
            Op::Discard(index) => {
                at.discard(index);
                Ok(Answer::Done)
            }
            Op::DiscardSequence(id) => at.sequence_discard(id).await.map(done),
            Op::SequenceInView(id) => at.sequence_in_view(id).await.map(Answer::Sequence),
            Op::Id => at.id().await.map(Answer::Id),
            Op::ClaimIdempotencyKey(key) => {
                at.claim_idempotency_key(&key).await.map(Answer::Growth)
            }
            Op::DiskNeed { commits } => Ok(Answer::DiskNeed(at.disk_need(commits))),
            Op::Flush => {
                at.await_undoing().await;
                Ok(Answer::Done)
            }
            Op::Reconfirm => at.reconfirm().await.map(done),
            Op::Certify => at.certify().await.map(done),
            Op::AdvanceClock(to) => at.advance_clock(to).await.map(done),
            Op::Capture(round) => Box::pin(round.answer(at)).await,
            Op::CloseGate(limit) => snapshot::take_step(at, SnapshotStep::CloseGate(limit)).await,
            Op::OpenView => snapshot::take_step(at, SnapshotStep::OpenView).await,
            Op::ReopenGate => snapshot::take_step(at, SnapshotStep::ReopenGate).await,
            Op::KeepView => snapshot::take_step(at, SnapshotStep::KeepView).await,
            Op::ShareLocks(former, index) => {
                Box::pin(at.share_locks(former, index)).await.map(Answer::Flag)
            }
            Op::ExportView => Box::pin(at.export_view()).await.map(done),
            Op::ImportView(id) => at.import_view(id).map(Answer::Flag),
            Op::Move(ask) => {
                Ok(Answer::Move(Box::new(Box::pin(ask.answer(at, coordinator.me())).await?)))
            }
            Op::RaiseFence { patience, force } => {
                at.raise_fence(patience, force).await.map(Answer::Flag)
            }
            Op::Export(ask) => Box::pin(ask.answer(at, coordinator)).await,
            Op::LowerFence => at.lower_fence().map(done),
            Op::SetLayout(layout) => {
                at.set_layout(&layout);
                Ok(Answer::Done)
            }
        }
    }

    /// Applies queued ops and then `last`. After an error only the marks are, so that the parts of
    /// a transaction always agree on its savepoints.
    pub async fn apply_all(
        queued: Vec<Op>,
        last: Op,
        at: &mut LocalTransaction,
        coordinator: &Coordinator,
        ceilings: &Ceilings,
    ) -> kv::Result<Answer> {
        let (mut result, is_watched) =
            (Ok(Answer::Done), matches!(queued.last(), Some(Op::ReportWatch)));
        for op in queued.into_iter().chain([last]) {
            match op {
                Op::Mark(mark) => mark.apply(at),
                op if result.is_ok() => result = op.apply(at, coordinator, ceilings).await,
                _ => {}
            }
        }
        match result? {
            answer if is_watched => {
                Ok(Answer::Watched(Box::new((answer, at.meanwhile(&[]).await?))))
            }
            answer => Ok(answer),
        }
    }
}

async fn lock(
    at: &mut LocalTransaction,
    &Lookup { index, ref key, access, .. }: &Lookup,
    wait: Wait,
    coordinator: &Coordinator,
) -> kv::Result<bool> {
    Ok(at.lock(index, key, access, wait).await?
        || end_holders(at, index, KeyRange::only(key), access, coordinator).await?
            && at.lock(index, key, access, wait).await?)
}

async fn try_lock_range(
    at: &mut LocalTransaction,
    index: IndexId,
    range: KeyRange,
    access: Access,
    coordinator: &Coordinator,
) -> kv::Result<bool> {
    Ok(at.try_lock_range(index, &range, access).await?
        || end_holders(at, index, range.clone(), access, coordinator).await?
            && at.try_lock_range(index, &range, access).await?)
}

/// Says whether a lock that was refused is worth asking for again.
async fn end_holders(
    at: &mut LocalTransaction,
    index: IndexId,
    range: KeyRange,
    access: Access,
    coordinator: &Coordinator,
) -> kv::Result<bool> {
    match unless_moved(at.holders(index, range, access))? {
        // The successor sees to it when it is asked.
        None => Ok(true),
        Some(holders) => Ok(coordinator.end_if_over(at.leader(), holders).await),
    }
}

impl Coordinator {
    /// Without one, the node is still starting.
    pub(crate) fn evaluator(&self) -> kv::Result<kv::Evaluator> {
        self.evaluator.get().copied().ok_or(kv::Error::LeaderLost)
    }

    /// A client is told that its transaction has ended before all of its parts are. So before a lock
    /// is refused, its holders' anchors are asked whether they still want it. False if one does.
    pub(crate) async fn end_if_over(
        &self,
        leader: &Leader,
        holders: BTreeSet<GlobalTxnId>,
    ) -> bool {
        let here = leader.partition();
        for holder in holders {
            let request = Request::IsOpen(holder);
            if holder.anchor == here || self.ask(holder.anchor, &request).await != Ok(false) {
                return false;
            }
            self.sites_of(here).iter().for_each(|site| site.end_guest(holder));
            if leader.has_stand_in(holder) {
                leader.wound(holder);
            }
        }
        true
    }
}

async fn get(at: &mut LocalTransaction, lookup: &Lookup) -> kv::Result<Answer> {
    let row = at.get(lookup.index, &lookup.key, lookup.access, lookup.sees).await?;
    Ok(Answer::Row(row.map(ByteBuf::from)))
}
