//! A tenant's transaction, whether or not the tenant is split.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use rookery_cluster::RouteError;
use rookery_kv::{self as kv, IndexId, Transaction};
use rookery_layout::{Account, Layout, PartitionId};
use rookery_runtime::NodeId;
use rookery_transaction::{
    AnchorGuard, CommitRecord, Drawn, Forwarded, GlobalTxnId, Leader, LocalTransaction,
    PresentLeaders, ReadyCommit, Returned, SAMPLE_RUNS, Until, ViewVerdict,
};

use crate::route::adoption::{NewRow, Parcel};
use crate::route::router::AnchorChoice;
use crate::route::split::SplitTransaction;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Mark, Op};
use crate::two_phase::participant::Request;
use crate::{Coordinator, SEARCH_MAX, StreamSnapshot};

/// Dropping it rolls it back. The methods are those of [`LocalTransaction`].
pub struct TenantTransaction {
    kind: Kind,
    /// Since its last statement began.
    is_certified: bool,
}

#[expect(clippy::large_enum_variant, reason = "the large variant is the common one")]
enum Kind {
    Whole(LocalTransaction),
    Split(Box<SplitTransaction>),
}

#[expect(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Begun {
    Here(TenantTransaction),
    /// The partition has no part in the tenant any longer. This is its home.
    Elsewhere(PartitionId),
}

/// Why a transaction is better begun at another partition: its first key has this locator, or if
/// the index floats, is this.
pub struct Redirect {
    pub partition: PartitionId,
    pub layout: Arc<Layout>,
    pub index: IndexId,
    pub locator: Vec<u8>,
}

impl Coordinator {
    /// Begins a transaction anchored at `leader`. If it is `loose`, and the first row that it needs
    /// turns out to be elsewhere, it fails, and [`TenantTransaction::pin_anchor`] says where that is.
    pub async fn begin(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        account: Account,
        loose: bool,
    ) -> kv::Result<Begun> {
        self.attend(leader);
        self.begin_with(leader, leader.anchor(Some(account)).await?, account, loose)
    }

    /// Begins one that only takes locks, for a session whose own transaction, the `asker`, may have been carried from `leader`.
    pub async fn begin_holder(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        account: Account,
        asker: Option<GlobalTxnId>,
    ) -> kv::Result<TenantTransaction> {
        self.attend(leader);
        let anchored = leader.anchor_holder(account, asker).await?;
        let begun = self.begin_with(leader, anchored, account, false);
        let Begun::Here(mut holder) = begun? else { return Err(kv::Error::StaleLayout) };
        holder.kv().intend_to_write().await?;
        Ok(holder)
    }

    /// The rows of a tenant's catalog as whoever leads its home has them now, unless that is the `known` version.
    pub async fn catalog_since(
        &self,
        home: PartitionId,
        known: kv::SchemaVersion,
    ) -> kv::Result<Option<(kv::SchemaVersion, Vec<kv::Pair>)>> {
        self.ask(home, &Request::CatalogSince(known)).await
    }

    fn begin_with(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        (mut transaction, anchor_guard): (LocalTransaction, AnchorGuard),
        account: Account,
        loose: bool,
    ) -> kv::Result<Begun> {
        let layout = anchor_guard.layout();
        if layout.is_whole() && layout.home() == leader.partition() {
            transaction.pin_anchor(anchor_guard);
            return Ok(Begun::Here(TenantTransaction::new(Kind::Whole(transaction))));
        }
        if !layout.scheme.partitions.contains(&leader.partition()) {
            return Ok(Begun::Elsewhere(layout.home()));
        }
        let site = self.site(leader);
        site.anchoring.store(true, Ordering::Relaxed);
        let branches =
            Branches::new(site, self.clone(), Some(account), (transaction, anchor_guard))?;
        let split = SplitTransaction::new(
            branches,
            if loose { AnchorChoice::Loose } else { AnchorChoice::Fast },
        );
        Ok(Begun::Here(TenantTransaction::new(Kind::Split(Box::new(split)))))
    }
}

impl PresentLeaders for Coordinator {
    fn sequence_state(
        &self,
        partition: PartitionId,
        id: kv::SequenceId,
    ) -> BoxFuture<'_, kv::Result<Option<kv::SequenceState>>> {
        Box::pin(async move { self.ask(partition, &Request::SequenceState(id)).await })
    }

    fn status_of(
        &self,
        partition: PartitionId,
        id: kv::TransactionId,
    ) -> BoxFuture<'_, kv::Result<kv::TransactionStatus>> {
        Box::pin(async move { self.ask(partition, &Request::StatusOf(id)).await })
    }

    fn sequence_draw(
        &self,
        partition: PartitionId,
        id: kv::SequenceId,
        rule: kv::SequenceRule,
    ) -> BoxFuture<'_, kv::Result<Option<Drawn>>> {
        Box::pin(async move {
            self.ask(
                partition,
                &Request::SequenceDraw(id, rule, 0, self.cluster.witness(partition)),
            )
            .await
        })
    }

    fn sequence_set(
        &self,
        partition: PartitionId,
        id: kv::SequenceId,
        state: kv::SequenceState,
    ) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move { self.ask(partition, &Request::SequenceSet(id, state)).await })
    }

    fn sample(
        &self,
        partition: PartitionId,
        index: IndexId,
    ) -> BoxFuture<'_, kv::Result<Vec<kv::sample::SampledRun>>> {
        Box::pin(self.sample_at(partition, index, SAMPLE_RUNS))
    }

    fn forward(
        &self,
        partition: PartitionId,
        request: Forwarded,
    ) -> BoxFuture<'_, kv::Result<(NodeId, Returned)>> {
        Box::pin(async move {
            let (leader, request) = (request.address.leader, Request::Forward(request));
            let answer = match leader {
                Some((node, _)) => {
                    self.ask_at(node, partition, &request).await.map(|it| (node, it))
                }
                None => self.locate(partition, &[], &request, SEARCH_MAX).await,
            };
            match answer {
                Ok((node, returned)) => Ok((node, returned?)),
                Err(RouteError::Lost) => Err(kv::Error::OutcomeUnknown),
                Err(RouteError::Unavailable | RouteError::Gone) => Err(kv::Error::LeaderLost),
            }
        })
    }
}

impl From<LocalTransaction> for TenantTransaction {
    fn from(whole: LocalTransaction) -> TenantTransaction {
        TenantTransaction::new(Kind::Whole(whole))
    }
}

impl From<Branches> for TenantTransaction {
    fn from(branches: Branches) -> TenantTransaction {
        TenantTransaction::new(Kind::Split(Box::new(SplitTransaction::new(
            branches,
            AnchorChoice::Fast,
        ))))
    }
}

impl TenantTransaction {
    fn new(kind: Kind) -> TenantTransaction {
        TenantTransaction { kind, is_certified: false }
    }

    pub fn kv(&mut self) -> &mut dyn Transaction {
        match &mut self.kind {
            Kind::Whole(whole) => whole,
            Kind::Split(split) => &mut **split,
        }
    }

    pub fn kv_ref(&self) -> &dyn Transaction {
        match &self.kind {
            Kind::Whole(whole) => whole,
            Kind::Split(split) => &**split,
        }
    }

    /// The tenant may have been resized since the transaction began.
    pub fn set_size(&mut self, size_bytes: u64) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.set_size(size_bytes),
            Kind::Split(split) => split.set_size(size_bytes),
        }
    }

    pub fn spread_ref(&self) -> Option<&dyn kv::Spread> {
        if let Kind::Split(split) = &self.kind { Some(&**split) } else { None }
    }

    /// Ties the transaction to its anchor. If it has already failed for want of a better one,
    /// returns that instead.
    pub fn pin_anchor(&mut self) -> Option<PartitionId> {
        let Kind::Split(split) = &mut self.kind else { return None };
        if let AnchorChoice::BetterAt(partition) = split.pin_anchor() {
            Some(partition)
        } else {
            None
        }
    }

    /// Instead of [`TenantTransaction::pin_anchor`], for one that has needed no partition in particular. Says if it has.
    pub fn drift(&mut self) -> bool {
        let Kind::Split(split) = &mut self.kind else { return false };
        split.is_unattached().then(|| split.set_adrift()).is_some()
    }

    /// The same for one that has written. Gives all that it has done, if another could adopt that (ADOPT-1).
    pub fn pack(&mut self) -> Option<Parcel> {
        if let Kind::Split(split) = &mut self.kind { split.pack() } else { None }
    }

    /// ADOPT-2, for one that has done nothing. Each row then needs [`TenantTransaction::adopt_key`] and its insert, and
    /// [`TenantTransaction::end_adoption`] comes last. If any of the three says no, it can only be dropped.
    pub async fn begin_adoption(&mut self, parcel: &Parcel) -> kv::Result<bool> {
        let Kind::Split(split) = &mut self.kind else { return Ok(false) };
        split.begin_adoption(parcel).await
    }

    pub async fn adopt_key(&mut self, new: &NewRow) -> kv::Result<bool> {
        let Kind::Split(split) = &mut self.kind else { return Ok(false) };
        split.adopt_key(new).await
    }

    pub async fn end_adoption(&mut self) -> kv::Result<bool> {
        let Kind::Split(split) = &mut self.kind else { return Ok(false) };
        split.end_adoption().await
    }

    pub fn has_detour(&self) -> bool {
        matches!(&self.kind, Kind::Split(split) if split.has_detour())
    }

    /// If the statement would have been better at another anchor, why.
    pub async fn detour(&mut self) -> Option<Redirect> {
        if let Kind::Split(split) = &mut self.kind { split.detour().await } else { None }
    }

    /// A split transaction starts with locks even so: a snapshot asks every partition, and most
    /// readers are done before they are in anyone's way. It takes one before a long scan.
    pub fn declare_read_only(&mut self) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.prefer_view(),
            Kind::Split(split) => split.declare_read_only(),
        }
    }

    /// The same, for one that cannot do with locks.
    fn insist_on_snapshot(&mut self) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.declare_read_only(),
            Kind::Split(split) => split.declare_read_only(),
        }
    }

    /// Has a lone query of a split tenant take no locks. It must be judged before it is answered, and may have to begin again.
    pub fn read_local_view(&mut self) {
        if let Kind::Split(split) = &mut self.kind {
            split.read_local_view();
        }
    }

    /// Says whether its view stands, if it has one. If not, it can only be dropped.
    pub fn judge_local_view(&mut self, is_done: bool) -> Option<ViewVerdict> {
        if let Kind::Split(split) = &mut self.kind { split.judge_local_view(is_done) } else { None }
    }

    /// Has one that is read-only, and has read nothing, read an exported snapshot. Says whether that is still there.
    pub async fn import_snapshot(&mut self, id: u128) -> kv::Result<bool> {
        self.insist_on_snapshot();
        match &mut self.kind {
            Kind::Whole(whole) => Ok(whole.import_view(id)? && whole.read_noted_view().is_ok()),
            Kind::Split(split) => {
                split.pin_anchor();
                split.branches().await?.import_snapshot(id).await
            }
        }
    }

    /// For one that has read nothing: from now on it reads a snapshot, which is where a change stream can begin.
    pub async fn snapshot_for_stream(&mut self) -> kv::Result<StreamSnapshot> {
        self.insist_on_snapshot();
        match &mut self.kind {
            Kind::Whole(whole) => StreamSnapshot::of_whole(whole).await,
            Kind::Split(split) => {
                split.pin_anchor();
                StreamSnapshot::of_split(&mut *split.branches().await?).await
            }
        }
    }

    pub fn set_lock_timeout(&mut self, limit: Option<Duration>) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.set_lock_timeout(limit),
            Kind::Split(split) => split.set_lock_timeout(limit),
        }
    }

    pub fn advise(&mut self, advice: kv::Advice) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.advise(advice),
            Kind::Split(split) => split.mark(Mark::Advise(advice)),
        }
    }

    pub async fn claim_idempotency_key(&mut self, key: &str) -> kv::Result<()> {
        match &mut self.kind {
            Kind::Whole(whole) => whole.claim_idempotency_key(key).await.map(drop),
            Kind::Split(split) if split.read_only => Err(kv::Error::ReadOnly),
            Kind::Split(split) => {
                split.intend_to_write().await?;
                let claim = Op::ClaimIdempotencyKey(key.to_owned());
                if let Answer::Growth(bytes) = split.call_home(claim).await? {
                    split.growth.add_key(bytes);
                }
                Ok(())
            }
        }
    }

    /// Call it before a statement is planned, which reads the catalog without locks.
    pub async fn open_statement(&mut self) -> kv::Result<()> {
        self.is_certified = false;
        match &mut self.kind {
            Kind::Whole(whole) => whole.catch_up().await,
            Kind::Split(split) => split.await_schema().await,
        }
    }

    /// Waits for the statement's last writes, so that their waits and errors are the statement's.
    /// Unless the step `goes_on`, to a commit or a statement, the same round confirms the transaction.
    pub async fn close_statement(&mut self, goes_on: bool) -> kv::Result<()> {
        let Kind::Split(split) = &mut self.kind else { return Ok(()) };
        Box::pin(async {
            split.give_back_spares().await;
            let mut branches = split.branches().await?;
            if goes_on { branches.flush().await } else { branches.confirm().await }
        })
        .await
    }

    /// OVERTAKE-2. It is a wait for locks, so a last statement may do it by itself, within its own time limits.
    pub async fn certify(&mut self) -> kv::Result<()> {
        match &mut self.kind {
            Kind::Whole(whole) if !whole.has_writes() => {}
            Kind::Whole(whole) => Box::pin(whole.certify()).await?,
            Kind::Split(split) => {
                let has_waited = split.session_has_waited;
                Box::pin(async { split.branches().await?.certify(has_waited).await }).await?;
            }
        }
        self.is_certified = true;
        Ok(())
    }

    /// Says that its session may have waited for an advisory lock. That is another transaction's wait,
    /// but this one can have been overtaken for it.
    pub fn note_session_wait(&mut self) {
        if let Kind::Split(split) = &mut self.kind {
            split.session_has_waited = true;
        }
    }

    /// Says that its client has been silent for [`rookery_transaction::IDLE_AFTER`].
    pub fn report_idle(&self) {
        match &self.kind {
            Kind::Whole(whole) => whole.leader().note_idle(whole.owner()),
            Kind::Split(split) => split.report_idle(),
        }
    }

    /// Has every partition hear now of a rollback to a savepoint.
    pub async fn send_marks(&mut self) -> kv::Result<()> {
        match &mut self.kind {
            Kind::Whole(whole) => {
                whole.await_undoing().await;
                Ok(())
            }
            Kind::Split(split) => Box::pin(split.branches()).await.map(drop),
        }
    }

    /// For a statement that has failed, and whose writes will therefore be rolled back.
    pub fn abandon_statement(&mut self) {
        if let Kind::Split(split) = &mut self.kind {
            split.abandon_writes();
        }
    }

    /// Call it after every statement, before its result goes out.
    pub async fn confirm(&mut self) -> kv::Result<()> {
        match &mut self.kind {
            Kind::Whole(whole) => whole.confirm().await,
            Kind::Split(split) => Box::pin(async { split.branches().await?.confirm().await }).await,
        }
    }

    pub fn hear_witness(&mut self, node: NodeId, term: u64) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.hear_witness(node, term),
            Kind::Split(split) => split.hear_witness(node, term),
        }
    }

    pub fn backdate(&mut self, mark: rookery_transaction::RoundMark) {
        if let Kind::Whole(whole) = &mut self.kind {
            whole.backdate(mark);
        }
    }

    pub async fn confirm_sequences(&mut self, witness: Option<(NodeId, u64)>) {
        match &mut self.kind {
            Kind::Whole(whole) => whole.confirm_sequences(witness),
            Kind::Split(split) => split.confirm_sequences(witness).await,
        }
    }

    /// Shows that all its locks still stand, however long it has been idle.
    pub async fn reconfirm(&mut self) -> kv::Result<()> {
        match &mut self.kind {
            Kind::Whole(whole) => whole.reconfirm().await,
            Kind::Split(split) => {
                Box::pin(async { split.branches().await?.reconfirm().await }).await
            }
        }
    }

    /// See [`LocalTransaction::share_locks`]. `former` has locked nothing but `key`.
    pub async fn share_lock(
        &mut self,
        former: GlobalTxnId,
        index: IndexId,
        key: &[u8],
    ) -> kv::Result<bool> {
        let split = match &mut self.kind {
            Kind::Whole(whole) => return whole.share_locks(former, index).await,
            Kind::Split(split) => split,
        };
        let mut branches = split.branches().await?;
        let owners = branches.layout.owners_of_key(index, key);
        Ok(branches
            .broadcast(&owners, Op::ShareLocks(former, index))
            .await?
            .iter()
            .all(Answer::is_true))
    }

    /// For one that has the advisory lock `key`, and will take no other. If that is at the home, no fence
    /// need wait for it.
    pub async fn outlast_layout(&mut self, key: &[u8]) -> kv::Result<()> {
        let leave = |guard: &AnchorGuard| {
            let layout = guard.layout();
            if *layout.owners_of_key(IndexId::ADVISORY_LOCKS, key) == [layout.home()] {
                guard.outlast_layout();
            }
        };
        match &mut self.kind {
            Kind::Whole(whole) => whole.anchor_guard().into_iter().for_each(leave),
            Kind::Split(split) => split.branches().await?.anchor_guard.iter().for_each(leave),
        }
        Ok(())
    }

    pub fn owner(&self) -> GlobalTxnId {
        match &self.kind {
            Kind::Whole(whole) => whole.owner(),
            Kind::Split(split) => split.owner,
        }
    }

    /// FORWARD-4. If it was carried, this resolves once it has been dropped, and its stand-in has ended.
    pub fn await_end(&self) -> OptionFuture<BoxFuture<'static, ()>> {
        let leader = match &self.kind {
            Kind::Whole(whole) => whole.leader(),
            Kind::Split(split) => &split.site.leader,
        };
        leader.await_stand_in(self.owner(), Until::Ended)
    }

    /// Whether it has locked something that it read at another partition than its anchor.
    pub fn has_read_elsewhere(&self) -> bool {
        matches!(&self.kind, Kind::Split(split) if split.has_read_elsewhere())
    }

    /// Whether it has waited for a lock at another partition than its anchor.
    pub fn has_waited_elsewhere(&self) -> bool {
        matches!(&self.kind, Kind::Split(split) if split.has_waited_elsewhere())
    }

    pub fn split_layout(&self) -> Option<&Arc<Layout>> {
        if let Kind::Split(split) = &self.kind { Some(split.layout()) } else { None }
    }

    pub fn is_split(&self) -> bool {
        matches!(self.kind, Kind::Split(_))
    }

    pub fn has_writes(&self) -> bool {
        match &self.kind {
            Kind::Whole(whole) => whole.has_writes(),
            Kind::Split(split) => split.has_writes(),
        }
    }

    /// The part of a commit that can still be given up, which ends the transaction: it certifies, passes the
    /// gate and takes its timestamp. Nothing but [`TenantTransaction::commit_ready`] may follow it.
    pub async fn ready_to_commit(
        &mut self,
        receipt: Option<CommitRecord>,
    ) -> kv::Result<ReadyCommit> {
        if !self.is_certified {
            self.kv().complete_locks().await?;
        }
        match &mut self.kind {
            Kind::Whole(whole) => whole.ready_to_commit(receipt).await,
            Kind::Split(split) => Box::pin(split.ready_to_commit(receipt)).await,
        }
    }

    /// Both parts of a commit.
    pub async fn commit(&mut self, receipt: Option<CommitRecord>) -> kv::Result<()> {
        let ready = self.ready_to_commit(receipt).await?;
        self.commit_ready(ready).await
    }

    /// It can only be dropped afterwards.
    pub async fn commit_ready(&mut self, ready: ReadyCommit) -> kv::Result<()> {
        match &mut self.kind {
            Kind::Whole(whole) => whole.commit_ready(ready).await,
            Kind::Split(split) => Box::pin(split.commit_ready(ready)).await,
        }
    }
}
