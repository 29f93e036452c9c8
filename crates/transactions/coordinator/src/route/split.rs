//! A transaction in a split tenant: each read and write goes to the partitions that own its key.
//! The `router` works out which those are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use rookery_kv::{
    self as kv, Access, IndexId, IndexSize, KeyRange, Pair, Read, Savepoint, Scan, SchemaVersion,
    Sees, SequenceId, SequenceRule, SequenceState, Spread, Transaction, TransactionId,
    TransactionStatus, Wait,
};
use rookery_layout::{Destination, Layout, Owners, PartitionId, Placement};
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{
    CommitRecord, Drawn, GlobalTxnId, ReadyCommit, ViewVerdict, unless_moved,
};
use serde::de::DeserializeOwned;
use tokio::sync::MutexGuard;

use crate::route::adoption::{NewRow, Parcel};
use crate::route::fresh::{self, FreshKeys, Origin};
use crate::route::merge::Merge;
use crate::route::offers::Wanted;
use crate::route::router::{AnchorChoice, Router, lookup, post_each};
use crate::sequence::Spares;
use crate::size::Growth;
use crate::two_phase::branches::{Branches, LocalView, Mode};
use crate::two_phase::op::{Answer, Lookup, Mark, Op};
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;
use crate::two_phase::snapshot::SharedBranches;
use crate::{Coordinator, Redirect};

const LOCKED_SCAN_ROWS_MAX: i64 = 10_000;

pub(crate) struct SplitTransaction {
    cell: Arc<SharedBranches>,
    coordinator: Arc<Coordinator>,
    pub site: Arc<CoordinatorState>,
    router: Router,
    /// What was asked for without waiting, and goes to the party before anything else does.
    unsent: VecDeque<Unsent>,
    savepoints: usize,
    spares: Spares,
    /// See [`Spread::allow_cache`].
    cache: Option<(SequenceId, u32)>,
    /// It has drawn at its anchor. A home that is asked from elsewhere confirms each draw itself.
    drew_here: bool,
    pub(crate) growth: Growth,
    borrowed: Option<Borrowed>,
    id: Option<TransactionId>,
    /// When it began, until the throttle of a move has let it write.
    unadmitted_since: Option<Moment>,
    lock_timeout: Option<Duration>,
    pub owner: GlobalTxnId,
    pub read_only: bool,
    /// It has yet to be found to stand.
    has_local_view: bool,
    /// The next search's partitions are to begin one.
    is_watch_due: bool,
    pub session_has_waited: bool,
}

/// The row that was last read for an update, if the anchor has it on loan.
struct Borrowed {
    index: IndexId,
    key: Vec<u8>,
    rivals: Vec<Vec<u8>>,
}

impl Borrowed {
    fn of(
        mut branches: MutexGuard<'_, Branches>,
        index: IndexId,
        key: &[u8],
    ) -> kv::Result<Option<Borrowed>> {
        let rivals = branches.here()?.rivals(index, key).to_vec();
        Ok((!rivals.is_empty()).then(|| Borrowed { index, key: key.to_vec(), rivals }))
    }
}

enum Unsent {
    Mark(Mark),
    Discard(IndexId),
    Abandon,
    /// Members must know which of their locks were undone before the transaction waits anywhere.
    Undo,
    Watch(IndexId, Box<KeyRange>),
    RenewWatch,
}

impl Drop for SplitTransaction {
    fn drop(&mut self) {
        self.cell.signals.ended.notify_one();
    }
}

impl SplitTransaction {
    pub fn new(branches: Branches, mooring: AnchorChoice) -> SplitTransaction {
        let (coordinator, site) = (branches.terms.coordinator.clone(), branches.terms.site.clone());
        let (layout, anchor, (whereabouts, displaced, merges, prefetch, detour)) =
            (branches.layout.clone(), branches.anchor(), Default::default());
        let (drawn, vouchers, fresh, parents) = Default::default();
        let growth = Growth::new(branches.terms.account.map(|it| it.quota.size_bytes));
        let router = Router {
            layout,
            anchor,
            whereabouts,
            displaced,
            merges,
            prefetch,
            mooring,
            detour,
            drawn,
            vouchers,
            fresh,
            proofs: Some(Vec::new()),
            parents,
            claims: Default::default(),
            new_keys: Vec::new(),
            has_made_rows: false,
            wrote: false,
        };
        SplitTransaction {
            growth,
            owner: branches.terms.owner,
            unadmitted_since: Some(branches.terms.began),
            lock_timeout: None,
            cell: branches.enrol(),
            coordinator,
            site,
            router,
            unsent: VecDeque::new(),
            savepoints: 0,
            spares: Spares::default(),
            cache: None,
            drew_here: false,
            borrowed: None,
            id: None,
            read_only: false,
            has_local_view: false,
            is_watch_due: false,
            session_has_waited: false,
        }
    }

    pub fn declare_read_only(&mut self) {
        self.read_only = true;
        self.site.leader.end_youth(self.owner);
    }

    pub fn read_local_view(&mut self) {
        self.has_local_view =
            self.cell.branches.try_lock().is_ok_and(|mut it| it.read_local_view());
    }

    /// See [`crate::TenantTransaction::judge_local_view`].
    pub fn judge_local_view(&mut self, is_done: bool) -> Option<ViewVerdict> {
        let is_sent_on = matches!(self.router.mooring, AnchorChoice::BetterAt(_));
        if !std::mem::take(&mut self.has_local_view) || is_sent_on {
            return None;
        }
        let verdict = self.cell.branches.try_lock().ok().and_then(|mut it| match it.local_view {
            Some(LocalView::Kept) if is_done => Some(it.here().ok()?.judge_local_view()),
            Some(_) => None,
            None => Some(ViewVerdict::Stands),
        });
        (self.router.mooring, self.has_local_view) =
            (AnchorChoice::Fast, verdict != Some(ViewVerdict::Stands));
        Some(verdict.unwrap_or(ViewVerdict::NeedsLocks))
    }

    pub fn report_idle(&self) {
        _ = self.cell.branches.try_lock().map(|branches| branches.report_idle());
    }

    pub fn layout(&self) -> &Arc<Layout> {
        &self.router.layout
    }

    pub fn has_read_elsewhere(&self) -> bool {
        self.cell.branches.try_lock().is_ok_and(|branches| {
            branches.members.iter().any(|(&it, member)| it != self.router.anchor && member.read)
        })
    }

    pub fn has_waited_elsewhere(&self) -> bool {
        self.cell.branches.try_lock().is_ok_and(|branches| {
            branches
                .members
                .iter()
                .any(|(&it, member)| it != self.router.anchor && member.has_waited())
        })
    }

    /// Stops looking for a better anchor, and says whether one was found.
    pub fn pin_anchor(&mut self) -> AnchorChoice {
        std::mem::replace(&mut self.router.mooring, AnchorChoice::Fast)
    }

    /// Whether it has so far needed only to read copies, and so could as well be anchored anywhere.
    pub fn is_unattached(&self) -> bool {
        self.router.mooring.is_open() && !self.router.wrote
    }

    pub fn set_adrift(&mut self) {
        self.router.mooring = AnchorChoice::Adrift;
    }

    /// See [`crate::TenantTransaction::pack`].
    pub fn pack(&mut self) -> Option<Parcel> {
        let is_settled = self.unsent.is_empty() && self.savepoints == 0 && self.id.is_none();
        let mut branches = self.cell.branches.try_lock().ok().filter(|_| is_settled)?;
        let parcel = self.router.pack(&mut branches)?;
        self.router.mooring = AnchorChoice::Adrift;
        Some(parcel)
    }

    pub async fn begin_adoption(&mut self, parcel: &Parcel) -> kv::Result<bool> {
        // The first has waited for the throttle of a move already.
        self.unadmitted_since = None;
        self.intend_to_write().await?;
        let (mut branches, router) = self.enter().await?;
        router.adopt_reads(&mut branches, parcel).await
    }

    pub async fn adopt_key(&mut self, new: &NewRow) -> kv::Result<bool> {
        let (mut branches, router) = self.enter().await?;
        router.adopt_key(&mut branches, new).await
    }

    pub async fn end_adoption(&mut self) -> kv::Result<bool> {
        self.begin_statement();
        // Its gateway has yet to learn if this is the wrong partition.
        self.set_adrift();
        Ok(self.branches().await?.members.len() == 1)
    }

    async fn draw(&mut self, id: SequenceId, rule: &SequenceRule) -> kv::Result<Option<Drawn>> {
        if self.router.drawn.is_some() && self.router.mooring != AnchorChoice::Adrift {
            self.pin_anchor();
        }
        let is_home = self.router.anchor == self.router.layout.home();
        self.drew_here |= is_home;
        // A leader that has handed over is not told to forget its values.
        let drawn = match self.cache.filter(|it| it.0 == id && !self.site.leader.is_deposed()) {
            _ if is_home => self.site.leader.sequence_draw(id, *rule, 0).await?,
            Some((_, count)) => self.coordinator.draw_cached(&self.site, (id, rule), count).await?,
            None => self.spares.draw((&self.coordinator, &self.site), id, rule).await?,
        };
        self.router.drawn = drawn.map(|drawn| (id, drawn)).or(self.router.drawn);
        Ok(drawn)
    }

    /// PostgreSQL checks foreign keys after all of a statement's draws. And nobody else has written a key that was just made.
    fn note_lookup(&mut self, key: &[u8], access: Access) {
        let is_own = access == Access::EXCLUSIVE && self.router.vouchers.streak(key).is_some();
        if access != Access::REFERENCE && !is_own {
            self.spares.outdate();
        }
    }

    pub fn has_detour(&self) -> bool {
        self.router.detour.is_some() || matches!(self.router.mooring, AnchorChoice::BetterAt(_))
    }

    /// Call it before anything else.
    pub fn hear_witness(&mut self, node: NodeId, term: u64) {
        if let Ok(mut branches) = self.cell.branches.try_lock() {
            branches.hear_witness(node, term);
        }
    }

    pub async fn confirm_sequences(&mut self, witness: Option<(NodeId, u64)>) {
        if std::mem::take(&mut self.drew_here) {
            self.cell.branches.lock().await.confirm_anchor_again(witness);
        }
    }

    /// Locks on a whole large table are sure to be in a writer's way, and slow to let go of.
    async fn give_way_before(&mut self, scan: &Scan) -> kv::Result<()> {
        if self.read_only
            && scan.limit.is_none()
            && scan.range == KeyRange::ALL
            && !self.router.layout.is_copied(scan.index)
            && self.site.size(scan.index).rows > LOCKED_SCAN_ROWS_MAX
        {
            self.pin_anchor();
            let mut branches = self.branches().await?;
            Box::pin(branches.leave_local_view()).await?;
            Box::pin(branches.give_way()).await?;
        }
        Ok(())
    }

    pub async fn await_schema(&self) -> kv::Result<()> {
        let is_in_snapshot = self.cell.signals.schema.lock().is_some();
        if is_in_snapshot {
            return Ok(());
        }
        if unless_moved(self.site.leader.await_schema().await)?.is_none() {
            Box::pin(self.site.recount(&self.coordinator)).await;
            Box::pin(async { self.cell.branches.lock().await.here()?.catch_up().await }).await?;
        }
        Ok(())
    }

    async fn lock_key(
        &mut self,
        index: IndexId,
        key: &[u8],
        access: Access,
        wait: Wait,
    ) -> kv::Result<bool> {
        if wait == Wait::Yes && !self.router.reads_copy(index, access) {
            return self.get(index, key, access, Sees::Everything).await.map(|_| true);
        }
        let (mut branches, router) = self.enter().await?;
        if wait != Wait::Yes {
            branches.intend_to_write().await?;
        }
        let op = Op::Lock(lookup(index, key, access, Sees::Everything), wait);
        if router.reads_copy(index, access) {
            return Ok(branches.read_copy(op).await?.is_true());
        }
        if router.prefetch.get(&lookup(index, key, access, Sees::EarlierStatements)).is_some() {
            return Ok(true);
        }
        let mut owners =
            router.owners_of_key(&mut branches, index, key, (access, Sees::Everything)).await?;
        router.route_key(&owners, index, key)?;
        // Another's claim is only where the row is. Locks that were taken elsewhere before meeting it
        // would stay, and have others skip the row long after that claim had ended.
        if owners.len() > 1 && router.layout.scheme.placement(index).floats() {
            let holder = match branches.here()?.has(index, key, Sees::Everything).await? {
                true => Some(router.anchor),
                false => Box::pin(branches.probe_others(index, key)).await?,
            };
            owners.sort_by_key(|&partition| Some(partition) != holder);
        }
        for partition in owners {
            if !branches.call(partition, op.clone()).await?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub async fn detour(&mut self) -> Option<Redirect> {
        if let (AnchorChoice::BetterAt(_), Some((id, drawn))) =
            (self.router.mooring, self.router.drawn)
        {
            self.spares.take_back(id, drawn);
            self.router.vouchers = FreshKeys::default();
            self.give_back_spares().await;
        }
        self.router.detour.take()
    }

    pub async fn give_back_spares(&mut self) {
        self.spares.give_back(&self.coordinator, self.router.layout.home()).await;
    }

    pub fn abandon_writes(&mut self) {
        self.unsent.push_back(Unsent::Abandon);
    }

    pub fn mark(&mut self, mark: Mark) {
        self.router.merges.clear();
        self.router.prefetch.clear();
        self.router.claims = Default::default();
        // A statement within a function has not given its spare values back.
        self.spares.outdate();
        self.unsent.push_back(Unsent::Mark(mark));
    }

    pub fn set_lock_timeout(&mut self, limit: Option<Duration>) {
        self.lock_timeout = limit;
        self.mark(Mark::LockTimeout(limit));
    }

    pub async fn branches(&mut self) -> kv::Result<MutexGuard<'_, Branches>> {
        Ok(self.enter().await?.0)
    }

    async fn enter(&mut self) -> kv::Result<(MutexGuard<'_, Branches>, &mut Router)> {
        let mut branches = self.cell.branches.lock().await;
        branches.check()?;
        // If this is cancelled, what is left must not be lost.
        while let Some(unsent) = self.unsent.front() {
            match *unsent {
                Unsent::Mark(mark) => branches.mark(mark),
                Unsent::Abandon => branches.abandon_writes(),
                Unsent::Watch(index, ref range) => branches.begin_watch(index, range)?,
                Unsent::RenewWatch => branches.renew_watch()?,
                Unsent::Undo if branches.mode != Mode::Writing => {}
                Unsent::Undo => {
                    let holders = branches.members_that(|_, it| it.touched && !it.queue.is_empty());
                    Box::pin(branches.broadcast(&holders, Op::Flush)).await?;
                    branches.here()?.await_undoing().await;
                }
                Unsent::Discard(index) => {
                    for partition in branches.layout.partitions() {
                        Box::pin(branches.post(partition, Op::Discard(index)))
                            .await
                            .inspect_err(|it| branches.disband(it.clone()))?;
                    }
                }
            }
            self.unsent.pop_front();
        }
        Ok((branches, &mut self.router))
    }

    pub fn set_size(&mut self, size_bytes: u64) {
        self.growth.set_size(size_bytes);
    }

    pub async fn ready_to_commit(
        &mut self,
        receipt: Option<CommitRecord>,
    ) -> kv::Result<ReadyCommit> {
        self.growth.check(&self.coordinator, &self.site).await?;
        if self.growth.take_disk_check(true) {
            Box::pin(self.branches().await?.check_disks(true)).await?;
        }
        assert!(!self.has_local_view, "LOCAL-2: a view has not been found to stand");
        self.branches().await?.ready_to_commit(receipt).await
    }

    pub async fn commit_ready(&mut self, ready: ReadyCommit) -> kv::Result<()> {
        self.branches().await?.commit_ready(ready).await?;
        for (index, key, at) in &self.router.new_keys {
            self.site.ceilings.maps.report(&self.router.layout, (*index, key), *at);
        }
        Ok(())
    }

    async fn check_disks_if_due(&mut self) -> kv::Result<()> {
        if self.growth.take_disk_check(false) {
            Box::pin(async { self.enter_to_write().await?.0.check_disks(false).await }).await?;
        }
        Ok(())
    }

    async fn grow(&mut self, index: IndexId, bytes: i64) -> kv::Result<()> {
        self.check_disks_if_due().await?;
        self.growth.add(index, bytes, (&self.coordinator, &self.site)).await
    }

    async fn enter_to_write(&mut self) -> kv::Result<(MutexGuard<'_, Branches>, &mut Router)> {
        self.router.wrote = true;
        self.router.merges.retain(|merge| merge.scan().sees == Sees::EarlierStatements);
        self.enter().await
    }

    async fn read(&mut self, scan: &mut Scan, fragment: Option<&[u8]>) -> kv::Result<Vec<Pair>> {
        if scan.range.is_empty() {
            return Ok(Vec::new());
        }
        self.spares.outdate();
        self.give_way_before(scan).await?;
        let (mut branches, router) = self.enter().await?;
        let Scan { index, access, sees, .. } = *scan;
        if !access.writes().is_empty() {
            branches.intend_to_write().await?;
        }
        if let Some(started) = router.prefetch.scan(scan).cloned() {
            return router.go_on(&mut branches, started, scan).await;
        }
        let owners =
            router.owners_of_range(&mut branches, index, &scan.range, (access, sees)).await?;
        if router.layout.is_copied(index) {
            if !router.reads_copy(index, access) {
                router.route(&owners)?;
                branches
                    .lock_each(&owners, access, Op::LockRange(index, scan.range.clone(), access))
                    .await?;
            }
            let rows;
            (rows, scan.range) = branches.read_copy(Op::Scan(scan.clone())).await?.into_rows();
            return Ok(rows);
        }
        router.route_key(&owners, index, &scan.range.start)?;
        let is_search = (access, sees) == (Access::UNLOCKED, Sees::EarlierStatements);
        let known = router.merges.iter().position(|merge| merge.continues(scan, fragment));
        let is_validating_here = router.claims.is_validating && owners[..] == [router.anchor];
        let is_offered = is_search && router.claims.offers.wanted.is_some() && !is_validating_here;
        if let (&[owner], None, None, false) = (&owners[..], known, fragment, is_offered) {
            if is_search && router.claims.is_validating && owner == router.anchor {
                let here = branches.here()?;
                Box::pin(here.await_new_rows(index, &scan.range)).await?;
                return here.scan(scan).await;
            }
            let rows;
            (rows, scan.range) = branches.call(owner, Op::Scan(scan.clone())).await?.into_rows();
            if is_search {
                router.claims.scanned.insert(owner);
                rows.iter().for_each(|(key, row)| router.note_seen(index, (key, row), owner));
            }
            return Ok(rows);
        }
        let rounds = if access == Access::UNLOCKED && router.may_move(index) { 2 } else { 1 };
        let new = || Merge::new(scan, fragment, &owners, rounds);
        let merge = known.map_or_else(new, |at| router.merges.remove(at));
        router.go_on(&mut branches, merge, scan).await
    }

    pub async fn call_home(&mut self, op: Op) -> kv::Result<Answer> {
        let home = self.router.layout.home();
        self.router.route(&[home])?;
        self.enter_to_write().await?.0.call(home, op).await
    }

    /// For what is done outside the transaction, and so must not be done twice.
    async fn ask_home<T: DeserializeOwned>(&mut self, request: Request) -> kv::Result<T> {
        self.pin_anchor();
        self.give_back_spares().await;
        self.coordinator.ask(self.router.layout.home(), &request).await
    }
}

impl Branches {
    /// Puts the party where its participants' notices can reach it.
    pub fn enrol(self) -> Arc<SharedBranches> {
        let (coordinator, owner, signals) =
            (self.terms.coordinator.clone(), self.terms.owner, self.signals.clone());
        let (began, snapshot_time) = (self.terms.began, *self.terms.site.snapshot_time.lock());
        let anchor = self.terms.site.leader.clone();
        let cell = Arc::new(SharedBranches {
            branches: self.into(),
            signals,
            began,
            snapshot_time,
            anchor,
        });
        coordinator.anchored.lock().insert(owner, Arc::downgrade(&cell));
        cell
    }

    /// Where a new row belongs. One that has nothing to be beside stays near the transaction.
    pub async fn destination(&mut self, destination: Destination) -> kv::Result<Owners> {
        let (index, key) = match destination {
            Destination::Partition(partition) => return Ok([partition][..].into()),
            Destination::Everywhere => return Ok(self.layout.partitions()),
            Destination::Beside(index, key) => (index, key),
        };
        let layout = self.layout.clone();
        let scheme = &layout.scheme;
        // A parent whose key says where it belongs is there.
        if let Some(partition) =
            scheme.locator(index, &key).and_then(|it| scheme.locate(index, &it))
        {
            return Ok([partition][..].into());
        }
        let mut owners = layout.owners_of_key(index, &key);
        if owners.len() > 1 {
            let lookup =
                Lookup { index, key: key.into(), access: Access::UNLOCKED, sees: Sees::Everything };
            owners = self
                .find(&owners, Op::Get(lookup))
                .await?
                .map(|(partition, _)| partition)
                .into_iter()
                .collect();
        }
        Ok([owners.first().copied().unwrap_or(self.anchor())][..].into())
    }

    /// Asks the anchor, then the one that a key map names, and then all the other owners at once, until one has a row.
    pub async fn find(
        &mut self,
        owners: &[PartitionId],
        op: Op,
    ) -> kv::Result<Option<(PartitionId, Vec<u8>)>> {
        let (own, others): (Owners, Owners) =
            owners.iter().copied().partition(|&it| it == self.anchor());
        if let [anchor] = own[..]
            && let Some(row) = self.call(anchor, op.clone()).await?.into_row()
        {
            return Ok(Some((anchor, row)));
        }
        let (Op::Get(sought) | Op::Find(sought)) = &op else { unreachable!("it is a lookup") };
        if others.len() > 1
            && let Some(likely) = Box::pin(self.guess_holder(sought.index, &sought.key)).await
            && let Some(row) = Box::pin(self.call(likely, op.clone())).await?.into_row()
        {
            return Ok(Some((likely, row)));
        }
        self.tally.lookups_fanned_out +=
            u64::from(others.len() > 1 && self.terms.account.is_some());
        let answers = Box::pin(self.broadcast(&others, op.clone())).await?;
        let found =
            others.iter().zip(answers).find_map(|(&it, answer)| Some((it, answer.into_row()?)));
        if let Some((holder, _)) = found.as_ref().filter(|_| others.len() > 1) {
            self.terms.site.ceilings.maps.report(
                &self.layout,
                (sought.index, &sought.key),
                *holder,
            );
        }
        Ok(found)
    }

    /// Write locks are taken in one order everywhere, or two transactions would deadlock over them.
    pub async fn lock_each(
        &mut self,
        owners: &[PartitionId],
        access: Access,
        op: Op,
    ) -> kv::Result<Vec<Answer>> {
        if access.writes().is_empty() {
            return self.broadcast(owners, op).await;
        }
        self.intend_to_write().await?;
        let mut answers = Vec::new();
        // Those who write one entry of the catalog have met at the first partition. Its readers wait for every trip.
        let is_catalog =
            matches!(&op, Op::Get(it) if [IndexId::CATALOG, IndexId::NAMES].contains(&it.index));
        let (in_turn, at_once) = owners.split_at(if is_catalog { 1 } else { owners.len() });
        for &partition in in_turn {
            answers.push(self.call(partition, op.clone()).await?);
        }
        if !at_once.is_empty() {
            answers.extend(self.broadcast(at_once, op).await?);
        }
        Ok(answers)
    }

    /// Reads a copy, which makes the transaction depend on no partition in particular.
    pub async fn read_copy(&mut self, op: Op) -> kv::Result<Answer> {
        let anchor = self.anchor();
        let marks =
            self.members.get(&anchor).map(|it| (it.touched, it.visited)).unwrap_or_default();
        let answer = self.call(anchor, op).await;
        self.members.entry(anchor).and_modify(|it| (it.touched, it.visited) = marks);
        answer
    }
}

impl Transaction for SplitTransaction {
    fn begin_statement(&mut self) {
        (self.router.displaced, self.router.parents.gathered) = (false, false);
        self.router.vouchers.forget_chance();
        self.mark(Mark::BeginStatement);
    }

    fn is_cold(&self) -> bool {
        self.site.leader.is_cold()
    }

    fn preload(&mut self, wanted: Vec<kv::Preload>) -> BoxFuture<'_, ()> {
        Box::pin(self.site.leader.preload(wanted))
    }

    fn intend_to_write(&mut self) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            // THROTTLE-2. The party is left free, so that it can give way.
            if let Some(began) = self.unadmitted_since.filter(|_| self.site.leader.is_throttled()) {
                Box::pin(self.site.leader.await_throttle(self.owner, began, self.lock_timeout))
                    .await?;
            }
            self.unadmitted_since = None;
            self.branches().await?.intend_to_write().await?;
            self.site.stock_ids(&self.coordinator, self.router.layout.home()).await
        })
    }

    fn get<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        sees: Sees,
    ) -> BoxFuture<'a, kv::Result<Option<Vec<u8>>>> {
        Box::pin(async move {
            self.note_lookup(key, access);
            let (mut branches, router) = self.enter().await?;
            let found = router.get(&mut branches, lookup(index, key, access, sees)).await?;
            if let Some((holder, row)) = &found
                && (access, sees) == (Access::UNLOCKED, Sees::EarlierStatements)
                && !router.layout.is_copied(index)
            {
                router.note_seen(index, (key, row), *holder);
            }
            if !access.writes().is_empty() {
                self.borrowed = Borrowed::of(branches, index, key)?;
            }
            Ok(found.map(|(_, row)| row))
        })
    }

    fn claim_new<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
    ) -> BoxFuture<'a, kv::Result<Option<Vec<u8>>>> {
        Box::pin(async move {
            self.note_lookup(key, access);
            let (mut branches, router) = self.enter().await?;
            let claim = lookup(index, key, access, Sees::Everything);
            let found = router.claim_new(&mut branches, claim).await?;
            self.borrowed = Borrowed::of(branches, index, key)?;
            Ok(found.map(|(_, row)| row))
        })
    }

    fn scan<'a>(&'a mut self, scan: &'a mut Scan) -> BoxFuture<'a, kv::Result<Vec<Pair>>> {
        Box::pin(async move { self.read(scan, None).await })
    }

    fn rivals(&self, index: IndexId, key: &[u8]) -> &[Vec<u8>] {
        let is_asked = |it: &&Borrowed| (it.index, &it.key[..]) == (index, key);
        self.borrowed.as_ref().filter(is_asked).map_or(&[], |it| &it.rivals)
    }

    fn vouch(&mut self, index: IndexId, key: &[u8]) {
        // A vouch that is left out only makes the answer wait.
        if self.borrowed.take_if(|it| (it.index, &it.key[..]) == (index, key)).is_some()
            && let Ok(mut branches) = self.cell.branches.try_lock()
            && let Ok(here) = branches.here()
        {
            here.vouch(index, key);
        }
    }

    /// Unlike other marks, this and the next come within a statement, whose scans and reads ahead must go on.
    fn change_lock_timeout(&mut self, limit: Option<Duration>) {
        self.lock_timeout = limit;
        if let Some(Unsent::Mark(Mark::LockTimeout(_))) = self.unsent.back() {
            self.unsent.pop_back();
        }
        self.unsent.push_back(Unsent::Mark(Mark::LockTimeout(limit)));
    }

    fn set_plain_read(&mut self, is_plain: bool) {
        if let Some(Unsent::Mark(Mark::PlainRead(_))) = self.unsent.back() {
            self.unsent.pop_back();
        }
        self.unsent.push_back(Unsent::Mark(Mark::PlainRead(is_plain)));
    }

    fn declare_random(&mut self, key: &[u8]) {
        self.router.vouchers.add(key.to_vec(), Origin::Chance);
    }

    fn spread(&mut self) -> Option<&mut dyn Spread> {
        Some(self)
    }

    fn lock<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        wait: Wait,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move {
            if index != IndexId::ADVISORY_LOCKS {
                return self.lock_key(index, key, access, wait).await;
            }
            self.spares.outdate();
            let only_locks =
                self.branches().await?.mode != Mode::Writing || self.cell.signals.only_locks();
            self.intend_to_write().await?;
            let is_granted = self.lock_key(index, key, access, wait).await;
            self.cell.signals.set_only_locks(only_locks);
            is_granted
        })
    }

    fn unclaim<'a>(&'a mut self, index: IndexId, key: &'a [u8]) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            router.prefetch.forget(index, key);
            let owners = router.layout.owners_of_key(index, key);
            let anchor = router.anchor;
            let holders = branches.members_that(|it, member| {
                owners.contains(&it) && (member.touched || it == anchor)
            });
            branches.broadcast(&holders, Op::Unclaim(index, key.to_vec().into())).await.map(drop)
        })
    }

    fn claims<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        delay: Duration,
    ) -> BoxFuture<'a, kv::Result<Vec<(KeyRange, Access)>>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            let op = Op::Claims(index, range.clone(), delay);
            let answers = if router.layout.is_copied(index) {
                vec![branches.read_copy(op).await?]
            } else {
                let look = (Access::UNLOCKED, Sees::EarlierStatements);
                let owners = router.owners_of_range(&mut branches, index, range, look).await?;
                router.route_key(&owners, index, &range.start)?;
                branches.broadcast(&owners, op).await?
            };
            let ranges =
                |answer| if let Answer::Ranges(ranges) = answer { ranges } else { Vec::new() };
            Ok(answers.into_iter().flat_map(ranges).collect())
        })
    }

    fn watch(&mut self, index: IndexId, range: &KeyRange) -> bool {
        let can_watch = self.coordinator.format() >= Format::TWELVE;
        self.unsent.extend(can_watch.then(|| Unsent::Watch(index, Box::new(range.clone()))));
        self.is_watch_due = can_watch;
        can_watch
    }

    fn meanwhile<'a>(
        &'a mut self,
        tables: &'a [IndexId],
    ) -> BoxFuture<'a, kv::Result<kv::Meanwhile>> {
        Box::pin(async move {
            if self.coordinator.format() < Format::TWELVE {
                return Ok(kv::Meanwhile::UNKNOWN);
            }
            self.branches().await?.meanwhile(tables).await
        })
    }

    fn renew_watch(&mut self) {
        self.unsent
            .extend((self.coordinator.format() >= Format::TWELVE).then_some(Unsent::RenewWatch));
    }

    fn come_first<'a>(&'a mut self, produced: &'a [IndexId]) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move {
            if self.coordinator.format() < Format::FIFTEEN {
                return Ok(false);
            }
            let mut branches = self.branches().await?;
            let written = branches.members_that(|_, it| it.wrote);
            let answers = branches.broadcast(&written, Op::ComeFirst(produced.to_vec())).await?;
            Ok(answers.iter().all(Answer::is_true))
        })
    }

    fn complete_locks(&mut self) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            let session_has_waited = self.session_has_waited;
            let mut branches = self.branches().await?;
            branches.flush().await?;
            branches.certify(session_has_waited).await
        })
    }

    fn lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            let op = Op::LockRange(index, range.clone(), access);
            if router.reads_copy(index, access) {
                return branches.read_copy(op).await.map(drop);
            }
            let owners = router
                .owners_of_range(&mut branches, index, range, (access, Sees::Everything))
                .await?;
            router.route(&owners)?;
            branches.lock_each(&owners, access, op).await.map(drop)
        })
    }

    fn try_lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            branches.intend_to_write().await?;
            let op = Op::TryLockRange(index, range.clone(), access);
            if router.reads_copy(index, access) {
                return Ok(branches.read_copy(op).await?.is_true());
            }
            let owners = router
                .owners_of_range(&mut branches, index, range, (access, Sees::Everything))
                .await?;
            router.route(&owners)?;
            for partition in owners {
                if !branches.call(partition, op.clone()).await?.is_true() {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    fn insert<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        row: Vec<u8>,
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            self.grow(index, (key.len() + row.len()) as i64).await?;
            self.site.stock_ids(&self.coordinator, self.router.layout.home()).await?;
            let (mut branches, router) = self.enter_to_write().await?;
            router.insert(&mut branches, index, key, row).await
        })
    }

    fn insert_together<'a>(
        &'a mut self,
        index: IndexId,
        rows: &'a kv::PackedRows,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move {
            let Some(shares) = crate::route::load::deal(&self.router.layout, index, rows) else {
                return Ok(false);
            };
            self.spares.outdate();
            self.check_disks_if_due().await?;
            // One by one, an earlier row's error comes before that of the row which does not fit.
            if self.grow(index, rows.size().bytes).await.is_err() {
                return Ok(false);
            }
            self.site.stock_ids(&self.coordinator, self.router.layout.home()).await?;
            let (mut branches, router) = self.enter_to_write().await?;
            let inserted = router.insert_together(&mut branches, index, shares).await?;
            drop(branches);
            if !inserted {
                self.growth.free(index, rows.size().bytes);
            }
            Ok(inserted)
        })
    }

    fn update<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
        patch: Vec<u8>,
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            self.grow(index, kv::cells::merge(old, &patch).len() as i64 - old.len() as i64).await?;
            let (mut branches, router) = self.enter_to_write().await?;
            if router.layout.scheme.placement(index).is_moved_by(&patch)
                && !router.is_parent(index)
                && Box::pin(router.rehome(&mut branches, index, key, &patch)).await?
            {
                return Ok(());
            }
            let holders = router.holders(&mut branches, index, (key, old)).await?;
            router.prefetch.forget(index, key);
            let op = Op::Update {
                index,
                key: key.to_vec().into(),
                old: old.to_vec().into(),
                patch: patch.into(),
            };
            post_each(&mut branches, &holders, op).await
        })
    }

    fn delete<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            self.growth.free(index, (key.len() + old.len()) as i64);
            let (mut branches, router) = self.enter_to_write().await?;
            router.delete(&mut branches, index, key, old).await
        })
    }

    /// All go to the anchor, which takes part in every commit. So they keep their order.
    fn record_change(&mut self, message: Vec<u8>) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter_to_write().await?;
            branches.intend_to_write().await?;
            branches.members.entry(router.anchor).and_modify(|anchor| anchor.wrote = true);
            branches.here()?.record_change(message).await
        })
    }

    fn discard(&mut self, index: IndexId) {
        self.router.wrote = true;
        self.router.prefetch.keep_nothing();
        self.growth.free(index, self.site.size(index).bytes);
        self.unsent.push_back(Unsent::Discard(index));
    }

    fn savepoint(&mut self) -> Savepoint {
        self.mark(Mark::Savepoint);
        self.savepoints += 1;
        self.growth.save(Savepoint(self.savepoints));
        Savepoint(self.savepoints)
    }

    fn rollback_to(&mut self, savepoint: Savepoint) {
        self.router.forget_locks();
        self.savepoints = savepoint.0;
        self.growth.restore(savepoint);
        self.abandon_writes();
        self.mark(Mark::RollbackTo(savepoint));
        self.unsent.push_back(Unsent::Undo);
    }

    fn release(&mut self, savepoint: Savepoint) {
        self.savepoints = savepoint.0 - 1;
        self.mark(Mark::Release(savepoint));
    }

    fn schema_version(&mut self) -> kv::Result<SchemaVersion> {
        let present = self.site.leader.schema_version();
        Ok(self.cell.signals.schema.lock().unwrap_or(present))
    }

    fn read_catalog(&mut self) -> BoxFuture<'_, kv::Result<(SchemaVersion, Vec<Pair>)>> {
        Box::pin(async move { self.branches().await?.here()?.read_catalog().await })
    }

    fn sample(&mut self, index: IndexId, everywhere: bool) -> BoxFuture<'_, kv::sample::Sample> {
        Box::pin(async move {
            self.coordinator.sample(&self.site, &self.router.layout, index, everywhere).await
        })
    }

    fn size(&self, index: IndexId) -> IndexSize {
        match self.router.layout.is_copied(index) {
            true => self.site.leader.state().sizes.get(&index).copied().unwrap_or_default(),
            false => self.site.size(index),
        }
    }

    fn unique_id(&mut self) -> kv::Result<u64> {
        self.site.unique_id(self.router.layout.home())
    }

    fn sequence_next<'a>(
        &'a mut self,
        id: SequenceId,
        rule: &'a SequenceRule,
    ) -> BoxFuture<'a, kv::Result<Option<i64>>> {
        Box::pin(async move {
            let Some(drawn) = self.draw(id, rule).await? else { return Ok(None) };
            self.router.vouchers.add(fresh::key_of(drawn.value), Origin::Sequence(drawn.streak));
            Ok(Some(drawn.value))
        })
    }

    fn sequence_state(
        &mut self,
        id: SequenceId,
    ) -> BoxFuture<'_, kv::Result<Option<SequenceState>>> {
        Box::pin(async move {
            let state: Option<SequenceState> = self.ask_home(Request::SequenceState(id)).await?;
            let (mut branches, router) = self.enter().await?;
            if state.is_some() || branches.mode != Mode::Snapshot {
                return Ok(state);
            }
            match branches.call(router.layout.home(), Op::SequenceInView(id)).await? {
                Answer::Sequence(state) => Ok(state),
                _ => unreachable!("it was asked for"),
            }
        })
    }

    fn sequence_set(
        &mut self,
        id: SequenceId,
        state: SequenceState,
    ) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            self.ask_home::<()>(Request::SequenceSet(id, state)).await?;
            // The session's next value must come after this, at whichever anchor it is drawn.
            let (request, is_cached) =
                (Request::ForgetCachedValues(id), self.cache.is_some_and(|it| it.0 == id));
            let anchors = if is_cached { self.router.layout.partitions() } else { Owners::new() };
            try_join_all(anchors.iter().map(|&it| self.coordinator.ask::<()>(it, &request)))
                .await
                .map(drop)
        })
    }

    fn sequence_discard(&mut self, id: SequenceId) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move { self.call_home(Op::DiscardSequence(id)).await.map(drop) })
    }

    fn id(&mut self) -> BoxFuture<'_, kv::Result<TransactionId>> {
        Box::pin(async move {
            if let Some(id) = self.id {
                return Ok(id);
            }
            let Answer::Id(id) = self.call_home(Op::Id).await? else {
                unreachable!("it was asked for")
            };
            self.branches().await?.here()?.note_id_elsewhere().await?;
            Ok(*self.id.insert(id))
        })
    }

    fn id_if_assigned(&self) -> Option<TransactionId> {
        self.id
    }

    fn has_writes(&self) -> bool {
        self.router.wrote
    }

    fn export_snapshot(&mut self) -> BoxFuture<'_, kv::Result<Option<u128>>> {
        Box::pin(async move {
            self.pin_anchor();
            self.branches().await?.export_snapshot().await
        })
    }

    fn status_of(&mut self, id: TransactionId) -> BoxFuture<'_, kv::Result<TransactionStatus>> {
        Box::pin(async move { self.ask_home(Request::StatusOf(id)).await })
    }

    fn yield_now(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.coordinator.env.yield_now().await;
        })
    }
}

impl Spread for SplitTransaction {
    fn is_remote(&self, index: IndexId, range: &KeyRange) -> bool {
        let Router { layout, anchor, .. } = &self.router;
        !layout.is_copied(index)
            && layout.owners_of_range(index, range)[..] != [*anchor]
            && !self.router.is_likely_here(index, range)
            && self.router.prefetch.scan_of(index, range).is_none()
    }

    fn expects_here(&self, index: IndexId) -> bool {
        let Router { layout, mooring, .. } = &self.router;
        let placement = layout.scheme.placement(index);
        let has_family = placement.floats() || matches!(placement, Placement::ByKey { .. });
        has_family && *mooring == AnchorChoice::Fast
    }

    fn partitions_for(&self, index: IndexId, stretch: &kv::Stretch) -> Vec<u64> {
        let layout = &self.router.layout;
        let owners = match stretch {
            _ if layout.is_copied(index) => Owners::new(),
            kv::Stretch::Point(key) => layout.owners_of_key(index, key),
            kv::Stretch::Range(range) => layout.owners_of_range(index, range),
        };
        owners.iter().map(|partition| partition.0).collect()
    }

    fn partitions_touched(&mut self) -> BoxFuture<'_, kv::Result<Vec<u64>>> {
        Box::pin(async move {
            let visited = self.branches().await?.members_that(|_, member| member.visited);
            Ok(visited.iter().map(|partition| partition.0).collect())
        })
    }

    fn partition_count(&self) -> usize {
        self.router.layout.partitions().len()
    }

    fn recount(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.site.recount(&self.coordinator).await;
        })
    }

    fn flush_writes(&mut self) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move { self.branches().await?.flush().await })
    }

    fn lock_copies(&mut self, index: IndexId, keys: Vec<Vec<u8>>) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            let owners = router.layout.partitions();
            router.route(&owners)?;
            // As in `lock_each`, rivals meet at the first.
            for partitions in [&owners[..1], &owners[1..]] {
                for key in &keys {
                    let claim = lookup(index, key, Access::EXCLUSIVE, Sees::Everything);
                    post_each(&mut branches, partitions, Op::Lock(claim, Wait::Yes)).await?;
                }
                branches.flush().await?;
            }
            Ok(())
        })
    }

    fn prefetch_reads(&mut self, reads: Vec<Read>) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            router.prefetch_reads(&mut branches, reads).await
        })
    }

    fn prefetch_scans(
        &mut self,
        scans: Vec<Scan>,
        rows: Option<(IndexId, Access)>,
    ) -> BoxFuture<'_, kv::Result<Vec<Vec<u8>>>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            router.prefetch_scans(&mut branches, scans, rows).await
        })
    }

    fn claim_rows<'a>(
        &'a mut self,
        index: IndexId,
        keys: &'a [&'a [u8]],
        access: Access,
        wanted: usize,
    ) -> BoxFuture<'a, kv::Result<usize>> {
        Box::pin(async move {
            let (mut branches, router) = self.enter().await?;
            router.claim_rows(&mut branches, (index, access), keys, wanted).await
        })
    }

    fn expect_claims(&mut self, index: IndexId, table: IndexId, access: Option<Access>) {
        let begins_watch = std::mem::take(&mut self.is_watch_due);
        let offers = &mut self.router.claims.offers;
        offers.forget_rows();
        offers.held.clear();
        offers.is_watched = begins_watch && self.coordinator.format() >= Format::THIRTEEN;
        offers.wanted = (self.coordinator.format() >= Format::TWELVE)
            .then_some((index, Wanted { table, access, begins_watch }));
    }

    fn is_taken(&self, index: IndexId, key: &[u8], access: Access) -> bool {
        self.router.claims.is_taken(index, key, access)
    }

    fn pass_if_taken(&mut self, index: IndexId, key: &[u8], access: Access) -> bool {
        self.router.claims.pass_if_taken(index, key, access)
    }

    fn set_validating(&mut self, is_validating: bool) {
        self.router.claims.is_validating = is_validating;
    }

    fn allow_cache(&mut self, id: SequenceId, values: u32) {
        self.cache = Some((id, values));
    }

    fn outdate_draws(&mut self) {
        self.spares.outdate();
    }

    fn sift<'a>(
        &'a mut self,
        scan: &'a mut Scan,
        fragment: &'a [u8],
    ) -> BoxFuture<'a, kv::Result<Vec<Pair>>> {
        Box::pin(async move { self.read(scan, Some(fragment)).await })
    }

    fn fold<'a>(
        &'a mut self,
        scan: &'a Scan,
        fragment: &'a [u8],
        rests: &'a mut Vec<(u64, KeyRange)>,
    ) -> BoxFuture<'a, kv::Result<Vec<Pair>>> {
        Box::pin(async move {
            self.spares.outdate();
            // The first call locks the whole range at each partition, so no row can move from one that
            // has counted it to one that has not.
            assert!(scan.limit.is_none() && scan.access.writes().is_empty());
            self.give_way_before(scan).await?;
            let (mut branches, router) = self.enter().await?;
            if rests.is_empty() {
                let (index, how) = (scan.index, (scan.access, scan.sees));
                let owners = router.owners_of_range(&mut branches, index, &scan.range, how).await?;
                router.route_key(&owners, scan.index, &scan.range.start)?;
                rests.extend(owners.iter().map(|owner| (owner.0, scan.range.clone())));
            }
            let open = rests.iter_mut().filter(|(_, rest)| !rest.is_empty());
            let open = Vec::from_iter(open.map(|(owner, rest)| (PartitionId(*owner), rest)));
            let ops = open.iter().map(|(partition, rest)| {
                let scan = Scan { range: KeyRange::clone(rest), ..scan.clone() };
                (*partition, Op::Evaluate(scan, fragment.to_vec().into()))
            });
            let answers = branches.call_each(ops.collect()).await?;
            let rows = open.into_iter().zip(answers).flat_map(|((_, rest), answer)| {
                let rows;
                (rows, *rest) = answer.into_rows();
                rows
            });
            Ok(rows.collect())
        })
    }
}
