//! What a leader keeps while its tenant is split and busy, and the task that watches over it.
//!
//! The watcher is what makes every lost message harmless: it ends guests whose anchor is gone,
//! settles commits that were left half done, and looks for deadlocks. It stops when the partition
//! has been quiet for a few seconds, and the site goes with it (R8).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use rookery_budget::Budget;
use rookery_kv::{self as kv, IndexId, IndexSize};
use rookery_layout::PartitionId;
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Caller, Moment};
use rookery_transaction::{GlobalTxnId, Leader, LocalTransaction};

use crate::Coordinator;
use crate::two_phase::participant::{Notice, Request};

const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// A commit or a guest that has been left alone for this long is looked into.
const NEGLECT_MAX: Duration = Duration::from_secs(1);
const CENSUS_INTERVAL: Duration = Duration::from_secs(1);
const WAITERS_INTERVAL: Duration = Duration::from_millis(400);
const RECOUNT_MAX: Duration = Duration::from_millis(500);
const QUIET_MAX: Duration = Duration::from_secs(3);
/// Unique ids are reserved at the home this many at a time, and again when few are left.
const IDS_RESERVED: u32 = 1 << 22;
const IDS_LEFT_MIN: u64 = 1 << 16;

type Sizes = BTreeMap<IndexId, IndexSize>;

/// What a census hears of a partition.
pub(crate) fn charged_sizes(state: &rookery_transaction::State) -> Sizes {
    let backlog = state.sizes.get(&IndexId::STREAM).map(|&size| (IndexId::STREAM, size));
    state.index_sizes().into_iter().chain(backlog).collect()
}

pub(crate) struct CoordinatorState {
    pub leader: Arc<Leader>,
    /// The parts of transactions that are anchored elsewhere.
    guests: Mutex<BTreeMap<GlobalTxnId, RemoteBranch>>,
    settling: Mutex<BTreeSet<GlobalTxnId>>,
    /// The waiter and the blocker of each [`crate::AdvisoryWaitEdge`].
    pub bonds: Mutex<BTreeSet<(GlobalTxnId, GlobalTxnId)>>,
    /// Those of sessions that are still at former leaders, each with when it was last reported.
    pub carried_edges: Mutex<BTreeMap<(GlobalTxnId, GlobalTxnId), Moment>>,
    /// The sizes of the tenant's other partitions, as last heard. After a handover, also what this one has grown since.
    census: Mutex<BTreeMap<PartitionId, Sizes>>,
    /// Their sum, without copies.
    others_bytes: AtomicI64,
    /// A transaction has anchored here since the last census.
    pub anchoring: AtomicBool,
    ids: Mutex<Range<u64>>,
    pub pursuit: Mutex<crate::repartition::relayout::RepartitionJob>,
    pub is_folding: AtomicBool,
    pub ceilings: crate::route::fresh::Ceilings,
    pub draws: crate::sequence::SharedDraws,
    /// What the next snapshot across partitions is expected to take.
    pub snapshot_time: Mutex<Duration>,
}

struct RemoteBranch {
    /// `None` while a request is using it.
    transaction: Option<LocalTransaction>,
    anchor: Caller,
    /// What it holds here counts against this, unless its anchor is on this node and has one already.
    budget: Option<Budget>,
    heard_at: Option<Moment>,
}

impl CoordinatorState {
    /// A whole tenant's own transactions need no watching, however busy they keep its leader.
    fn involves_others(&self) -> bool {
        self.leader.is_entangled()
            || self.leader.state().shadowing.is_some()
            || self.pursuit.lock().order > 0
            || !self.guests.lock().is_empty()
    }

    pub fn admit_guest(
        &self,
        anchor: Caller,
        transaction: LocalTransaction,
        budget: Option<Budget>,
    ) {
        let owner = transaction.owner();
        let guest = RemoteBranch { transaction: Some(transaction), anchor, budget, heard_at: None };
        self.guests.lock().insert(owner, guest);
    }

    pub fn budget_of(&self, owner: GlobalTxnId) -> Option<Budget> {
        self.guests.lock().get(&owner)?.budget.clone()
    }

    pub fn borrow_guest(&self, owner: GlobalTxnId) -> Option<LocalTransaction> {
        self.guests.lock().get_mut(&owner)?.transaction.take()
    }

    /// Drops it if it was ended meanwhile.
    pub fn return_guest(&self, transaction: LocalTransaction, now: Moment) {
        let mut guests = self.guests.lock();
        if let Some(guest) = guests.get_mut(&transaction.owner()) {
            (guest.transaction, guest.heard_at) = (Some(transaction), Some(now));
        }
    }

    pub fn take_guest(&self, owner: GlobalTxnId) -> Option<LocalTransaction> {
        self.guests.lock().remove(&owner)?.transaction
    }

    pub fn end_guest(&self, owner: GlobalTxnId) {
        let guest = self.guests.lock().remove(&owner);
        if guest.is_some_and(|guest| guest.transaction.is_none()) {
            self.leader.wound(owner);
        }
    }

    /// An index's size over the whole tenant, roughly.
    pub fn size(&self, index: IndexId) -> IndexSize {
        let own = self.leader.state().sizes.get(&index).copied().unwrap_or_default();
        self.census.lock().values().filter_map(|sizes| sizes.get(&index)).fold(own, |sum, size| {
            IndexSize { rows: sum.rows + size.rows, bytes: sum.bytes + size.bytes }
        })
    }

    /// The size of the whole tenant, as last heard. Of a copied index only the copy here counts.
    pub fn used_bytes(&self) -> i64 {
        self.leader.state().used_bytes() as i64 + self.others_bytes.load(Ordering::Relaxed)
    }

    pub fn has_census(&self) -> bool {
        !self.census.lock().is_empty()
    }

    /// Takes a census now. A partition that is slow to answer is taken to be as it was.
    pub async fn recount(self: &Arc<Self>, coordinator: &Arc<Coordinator>) {
        _ = coordinator
            .env
            .timeout(RECOUNT_MAX, coordinator.clone().take_census(self.clone()))
            .await;
    }

    /// Makes sure that [`CoordinatorState::unique_id`] has ids to give for a good while.
    pub async fn stock_ids(&self, coordinator: &Coordinator, home: PartitionId) -> kv::Result<()> {
        let left = |ids: &Range<u64>| ids.end - ids.start;
        if home != self.leader.partition() && left(&self.ids.lock()) < IDS_LEFT_MIN {
            let reserved: Range<u64> =
                coordinator.ask(home, &Request::ReserveIds(IDS_RESERVED)).await?;
            let mut ids = self.ids.lock();
            if left(&ids) < IDS_LEFT_MIN {
                *ids = reserved;
            }
        }
        Ok(())
    }

    pub fn unique_id(&self, home: PartitionId) -> kv::Result<u64> {
        if home == self.leader.partition() {
            return Ok(self.leader.reserve_ids(1)?.start);
        }
        self.ids
            .lock()
            .next()
            .ok_or_else(|| kv::Error::Overloaded("ids ran out in mid-statement".into()))
    }
}

impl Coordinator {
    pub(crate) fn site(self: &Arc<Self>, leader: &Arc<Leader>) -> Arc<CoordinatorState> {
        let (mut sites, key) = (self.sites.lock(), (leader.partition(), leader.term()));
        if let Some(site) = sites.get(&key).filter(|it| Arc::ptr_eq(&it.leader, leader)) {
            return site.clone();
        }
        let (guests, settling, census, anchoring, ids, pursuit, ceilings) = Default::default();
        let site = Arc::new(CoordinatorState {
            leader: leader.clone(),
            guests,
            settling,
            bonds: Mutex::default(),
            carried_edges: Mutex::default(),
            census,
            anchoring,
            ids,
            pursuit,
            is_folding: AtomicBool::new(false),
            ceilings,
            draws: Default::default(),
            snapshot_time: Mutex::default(),
            others_bytes: AtomicI64::new(0),
        });
        if let Entry::Vacant(place) = sites.entry(key) {
            place.insert(site.clone());
            self.env.spawn(self.clone().watch(site.clone()));
        }
        site
    }

    /// The partition's sites on this node, the latest first.
    pub(crate) fn sites_of(&self, partition: PartitionId) -> Vec<Arc<CoordinatorState>> {
        let sites = self.sites.lock();
        sites.range((partition, 0)..=(partition, u64::MAX)).rev().map(|it| it.1.clone()).collect()
    }

    /// A reader stays the guest of the leader that it joined, even if this node has come to lead anew.
    pub(crate) fn host_of(
        &self,
        guest: GlobalTxnId,
        present: Arc<CoordinatorState>,
    ) -> Arc<CoordinatorState> {
        let has_guest = |site: &Arc<CoordinatorState>| site.guests.lock().contains_key(&guest);
        if has_guest(&present) {
            return present;
        }
        self.sites_of(present.leader.partition()).into_iter().find(has_guest).unwrap_or(present)
    }

    /// Call it before waiting for anything at `leader`: that may be a commit which it inherited.
    pub fn attend(self: &Arc<Self>, leader: &Arc<Leader>) {
        if leader.is_entangled() {
            self.site(leader);
        }
    }

    async fn watch(self: Arc<Self>, site: Arc<CoordinatorState>) {
        let (mut busy_at, mut census_at) = (self.env.now(), Moment::default());
        let mut waiters_reported_at = busy_at;
        loop {
            let now = self.env.now();
            if now - waiters_reported_at >= WAITERS_INTERVAL {
                self.report_waiters(&site, now - std::mem::replace(&mut waiters_reported_at, now));
            }
            self.settle_neglected(&site);
            self.start_folding(&site);
            self.check_guests(&site, now);
            if now >= census_at && site.anchoring.swap(false, Ordering::Relaxed) {
                census_at = now + CENSUS_INTERVAL;
                self.env.spawn(self.clone().take_census(site.clone()));
            }
            self.tend_key_maps(&site);
            self.break_deadlocks(&site).await;
            if !site.leader.is_idle() {
                busy_at = now;
            }
            {
                // Nobody can come by a new reference while the table is locked.
                let mut sites = self.sites.lock();
                let is_unshared = Arc::strong_count(&site) <= 2;
                let unused = now - busy_at >= QUIET_MAX && is_unshared;
                if (site.leader.is_deposed() || unused) && site.leader.is_idle()
                    || is_unshared && !site.involves_others()
                {
                    sites.retain(|_, listed| !Arc::ptr_eq(listed, &site));
                    return;
                }
            }
            self.env.sleep(WATCH_INTERVAL).await;
        }
    }

    fn settle_neglected(self: &Arc<Self>, site: &Arc<CoordinatorState>) {
        for (owner, writers) in site.leader.unfinished(NEGLECT_MAX) {
            if site.settling.lock().insert(owner) {
                let (coordinator, site) = (self.clone(), site.clone());
                self.env.spawn(async move {
                    coordinator.settle(&site.leader, owner, &writers).await.ok();
                    site.settling.lock().remove(&owner);
                });
            }
        }
    }

    fn check_guests(&self, site: &CoordinatorState, now: Moment) {
        let (mut orphans, mut silent, mut evicted) = (Vec::new(), Vec::new(), Vec::new());
        for (&owner, guest) in site.guests.lock().iter_mut() {
            // It stays listed, so that its anchor can be told why.
            if guest.budget.as_ref().is_some_and(Budget::is_evicted) {
                evicted.extend(guest.transaction.take());
            }
            if guest.anchor.link.is_broken() {
                orphans.push(owner);
            } else if now - *guest.heard_at.get_or_insert(now) >= NEGLECT_MAX {
                guest.heard_at = None;
                silent.push((owner, guest.anchor.node));
            }
        }
        drop(evicted);
        orphans.into_iter().for_each(|owner| site.end_guest(owner));
        for (owner, node) in silent {
            self.notify(node, &Notice::StillThere(site.leader.partition(), owner));
        }
    }

    pub(crate) async fn take_census(self: Arc<Self>, site: Arc<CoordinatorState>) {
        _ = site.leader.await_rows().await;
        let (here, mut others) = (site.leader.partition(), site.leader.layout().partitions());
        others.retain(|partition| *partition != here || site.leader.has_moved());
        let count = async |partition| {
            let mut sizes = self.ask::<Sizes>(partition, &Request::Sizes).await?;
            let known = (partition == here).then(|| charged_sizes(&site.leader.state()));
            for (index, known) in known.into_iter().flatten() {
                let size = sizes.entry(index).or_default();
                (size.rows, size.bytes) = (size.rows - known.rows, size.bytes - known.bytes);
            }
            kv::Result::Ok(sizes)
        };
        let sizes = join_all(others.iter().copied().map(&count)).await;
        let (layout, mut census) = (site.leader.layout(), site.census.lock());
        census.retain(|partition, _| others.contains(partition));
        census.extend(
            others.into_iter().zip(sizes).filter_map(|(it, sizes)| Some((it, sizes.ok()?))),
        );
        let own = census.iter().flat_map(|(&partition, sizes)| {
            let layout = &layout;
            sizes.iter().filter(move |(index, _)| partition == here || !layout.is_copied(**index))
        });
        site.others_bytes.store(own.map(|(_, size)| size.bytes).sum(), Ordering::Relaxed);
    }
}
