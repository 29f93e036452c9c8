//! Taking a tenant from any layout to any other, while it is in use.
//!
//! 1. One transaction makes the layout name both schemes, and fills the copies that the new one
//!    calls for. From then on a key is looked for under both, and new rows go by the new one.
//! 2. The `mover` carries the rows across, a batch to a transaction.
//! 3. One transaction drops the old scheme.
//!
//! The two changes of layout are the only pauses. Each raises every fence, waits for the running
//! transactions to end, and commits, none of which grows with the data.
//!
//! All that must survive a crash is in the layout and the rows. Whoever leads the home picks up from
//! there when it is next asked, and finds the rows that have moved already gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use rookery_cluster::RouteError;
use rookery_kv::{self as kv, Access, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees};
use rookery_layout::{Layout, LayoutVersion, PartitionId, Placement, Scheme, Slot};
use rookery_runtime::NodeId;
use rookery_transaction::{Insistence, Leader};
use serde::{Deserialize, Serialize};

use crate::mover::Moved;
use crate::op::{Answer, Op};
use crate::participant::Request;
use crate::party::Party;
use crate::site::Site;
use crate::{Coordinator, PartitionReport, SEARCH_MAX};

/// The longest that a fence holds new transactions up while it waits for running ones.
const FENCE_PATIENCE: Duration = Duration::from_millis(100);
const FENCE_RETRY: Duration = Duration::from_millis(500);
/// Transactions that have outlasted this many fences are aborted by the next.
const FENCES_BEFORE_FORCE: usize = 8;
/// Each has one batch in flight, and all keep to the pace of their nodes.
const PASSES_AT_ONCE_MAX: usize = 8;
const MOVE_RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub done: bool,
    /// Rows dealt with, out of about `rows`, since the home's present leader took the move up.
    pub rows_seen: u64,
    pub rows: u64,
}

/// The move that a home's leader is working on.
#[derive(Default)]
pub(crate) struct Pursuit {
    running: bool,
    /// That of the latest order, so that an operator's does not wait behind the autopilot's.
    insistence: Insistence,
    pub progress: Progress,
}

impl Coordinator {
    /// Has a tenant work toward `target`, whose partitions must exist, after finishing any move
    /// that is under way. Call it until it is done: that is also what resumes it after a failure.
    /// Each new target has a higher `order`, from one, so that a late call for an old one changes nothing.
    /// Partitions that it has left should stay for a few minutes, to answer for their last commits.
    pub async fn relayout(
        &self,
        target: &Scheme,
        order: u64,
        insistence: Insistence,
        hints: &[NodeId],
    ) -> Result<Progress, RouteError> {
        assert_eq!(target.check(), Ok(()));
        let request = Request::Relayout(target.clone(), order, insistence);
        let (_, progress) = self.locate(target.partitions[0], hints, &request, SEARCH_MAX).await?;
        progress.map_err(|_| RouteError::Unavailable)
    }

    pub(crate) async fn pursue(
        self: &Arc<Self>,
        site: &Arc<Site>,
        target: Scheme,
        order: u64,
        insistence: Insistence,
    ) -> kv::Result<Progress> {
        let (_, layout) = site.leader.settled_state().await?;
        let mut pursuit = site.pursuit.lock();
        pursuit.insistence = insistence;
        let done = !pursuit.running && layout.leaving.is_none() && layout.order == order;
        if !done && !std::mem::replace(&mut pursuit.running, true) {
            pursuit.progress = Progress::default();
            let (coordinator, site) = (self.clone(), site.clone());
            self.env.spawn(async move {
                if let Err(error) = coordinator.reach(&site, &target, order).await {
                    tracing::info!(home = %site.leader.partition(), %error, "a move was interrupted");
                }
                site.pursuit.lock().running = false;
            });
        }
        Ok(Progress { done, ..pursuit.progress })
    }

    async fn reach(
        self: &Arc<Self>,
        site: &Arc<Site>,
        target: &Scheme,
        order: u64,
    ) -> kv::Result<()> {
        let (mut begun, mut emptied) = (None, None);
        loop {
            while self.must_spare(site).await? {
                self.env.sleep(FENCE_RETRY).await;
            }
            let cell = self.own_party(site).await?.enrol();
            let mut party = cell.party.lock().await;
            let layout = party.layout.clone();
            party.terms.version = None;
            match &layout.leaving {
                // Even an order that changes nothing is committed, to bar any that it replaced.
                None if layout.order >= order => return Ok(()),
                None => begun = Some(party.begin_move(target.clone(), order).await?),
                Some(_) if emptied == Some(layout.version) => party.end_move().await?,
                Some(_) => {
                    party.disband(kv::Error::StaleLayout);
                    self.move_rows(site, &layout, begun == Some(layout.version)).await?;
                    emptied = Some(layout.version);
                }
            }
        }
    }

    /// Joins partitions that were each filled from a backup into one tenant, with their rows where
    /// `layout` has them. It does nothing to a tenant that has ever had a layout.
    pub async fn unite(self: &Arc<Self>, home: &Arc<Leader>, layout: Layout) -> kv::Result<()> {
        let cell = self.own_party(&self.site(home)).await?.enrol();
        let mut party = cell.party.lock().await;
        if party.layout.version != LayoutVersion::default() {
            return Ok(());
        }
        party.terms.version = None;
        let all = layout.partitions();
        party.raise_fences(&all).await?;
        party.broadcast(&all, Op::SetLayout(Box::new(layout))).await?;
        party.commit(None).await
    }

    /// Whether a fence would take advisory locks from a session, for a move that can wait.
    async fn must_spare(&self, site: &Site) -> kv::Result<bool> {
        if site.pursuit.lock().insistence == Insistence::Firm || site.leader.is_deposed() {
            return Ok(false);
        }
        let all = site.leader.layout().partitions();
        let pleas = all.iter().map(|&partition| self.ask::<bool>(partition, &Request::IsSpared));
        Ok(try_join_all(pleas).await?.contains(&true))
    }

    /// A transaction for Rookery's own work.
    pub(crate) async fn own_party(self: &Arc<Self>, site: &Arc<Site>) -> kv::Result<Party> {
        let mut party =
            Party::new(site.clone(), self.clone(), None, site.leader.anchor(None).await?)?;
        party.intend_to_write().await?;
        Ok(party)
    }

    /// One pass is enough, because rows only ever leave a place where they do not belong.
    /// `from_start` says that no row can have moved before this pass.
    async fn move_rows(&self, site: &Site, layout: &Layout, from_start: bool) -> kv::Result<()> {
        let (scheme, leaving) = (&layout.scheme, layout.leaving.as_ref().expect("it is moving"));
        let mut work: BTreeMap<_, Vec<Source>> = BTreeMap::new();
        for &partition in &leaving.partitions {
            let report: PartitionReport = self.ask(partition, &Request::Report).await?;
            for (index, size) in report.sizes {
                if !layout.is_copied(index) && !scheme.places_alike(leaving, index) {
                    let source = Source { partition, index, rows: size.rows.max(0) as u64 };
                    site.pursuit.lock().progress.rows += source.rows;
                    work.entry(scheme.depth(index)).or_default().push(source);
                }
            }
        }
        let (mut intact, mut rows_read) = (BTreeSet::new(), 0);
        for sources in work.into_values() {
            let passes = Vec::from_iter(sources.iter().map(|source| {
                // Rows that go with others have no reason to leave where none of those did.
                let placement = scheme.placement(source.index);
                let stays = placement == leaving.placement(source.index)
                    && placement
                        .follows()
                        .is_some_and(|it| intact.contains(&(source.partition, it)));
                self.empty(site, layout.version, source, stays)
            }));
            let passes: Vec<_> =
                stream::iter(passes).buffered(PASSES_AT_ONCE_MAX).try_collect().await?;
            for (source, pass) in sources.iter().zip(passes) {
                rows_read += pass.rows_read;
                if from_start && !pass.lost_rows && scheme.partitions.contains(&source.partition) {
                    intact.insert((source.partition, source.index));
                }
            }
        }
        tracing::info!(home = %layout.home(), rows_read, "every row is in its place");
        Ok(())
    }

    async fn empty(
        &self,
        site: &Site,
        version: LayoutVersion,
        source: &Source,
        stays: bool,
    ) -> kv::Result<Pass> {
        let Source { partition, index, rows } = *source;
        let (mut next, mut pass, mut counted) = ((!stays).then(Vec::new), Pass::default(), 0);
        while let Some(start) = next.clone() {
            match self.ask(partition, &Request::Move { version, index, start }).await {
                Ok(Moved { rows_read, strays, resume_at }) => {
                    (pass.rows_read, next) = (pass.rows_read + rows_read, resume_at);
                    pass.lost_rows |= strays > 0;
                    let seen = pass.rows_read.min(rows);
                    site.pursuit.lock().progress.rows_seen += seen - counted;
                    counted = seen;
                }
                Err(error) if site.leader.is_deposed() => return Err(error),
                Err(_) => {
                    pass.lost_rows = true;
                    self.env.sleep(MOVE_RETRY).await;
                }
            }
        }
        site.pursuit.lock().progress.rows_seen += rows - counted;
        Ok(pass)
    }
}

/// One index at one partition, which may have rows that belong elsewhere.
struct Source {
    partition: PartitionId,
    index: IndexId,
    rows: u64,
}

#[derive(Default)]
struct Pass {
    rows_read: u64,
    /// Or may have: a batch that failed can still have committed.
    lost_rows: bool,
}

fn copied(scheme: &Scheme) -> Vec<IndexId> {
    let listed = scheme.placements.iter().filter(|it| *it.1 == Placement::Copied);
    listed.map(|(&index, _)| index).collect()
}

impl Party {
    async fn begin_move(&mut self, scheme: Scheme, order: u64) -> kv::Result<LayoutVersion> {
        let old = self.layout.clone();
        let (mut leaving, mut uncopied) = (old.scheme.clone(), copied(&old.scheme));
        uncopied.retain(|&index| *scheme.placement(index) != Placement::Copied);
        leaving.placements.extend(uncopied.iter().map(|&index| (index, Placement::Whole(Slot(0)))));
        leaving
            .placements
            .extend(copied(&scheme).into_iter().map(|index| (index, Placement::Copied)));
        let version = LayoutVersion(old.version.0 + 1);
        let new = Layout { version, order, scheme, leaving: Some(leaving) };
        // The catalog first: its lock keeps an index from being dropped once it has been copied.
        for index in [IndexId::CATALOG].into_iter().chain(copied(&new.scheme)) {
            self.fill_copies(index, &new.partitions()).await?;
        }
        self.raise_fences(&new.partitions()).await?;
        for &partition in &old.scheme.partitions[1..] {
            for &index in &uncopied {
                self.post(partition, Op::Discard(index)).await?;
            }
        }
        self.broadcast(&new.partitions(), Op::SetLayout(Box::new(new))).await?;
        self.commit(None).await.map(|()| version)
    }

    /// Gives every one of `all` the rows of `index` that it lacks. Its writers wait meanwhile.
    async fn fill_copies(&mut self, index: IndexId, all: &[PartitionId]) -> kv::Result<()> {
        let (old, was_copied) = (self.layout.partitions(), self.layout.is_copied(index));
        let sources = if was_copied { vec![self.anchor()] } else { old.to_vec() };
        for source in sources {
            let lacks =
                |it: &PartitionId| if was_copied { !old.contains(it) } else { *it != source };
            let takers: Vec<_> = all.iter().copied().filter(lacks).collect();
            let (access, sees) = (Access::read(ColumnSet::ALL), Sees::EarlierStatements);
            let mut scan = Scan {
                index,
                range: KeyRange::ALL,
                direction: Direction::Forward,
                access,
                sees,
                limit: None,
            };
            while !takers.is_empty() && !scan.range.is_empty() {
                let rows;
                (rows, scan.range) = self.call(source, Op::Scan(scan.clone())).await?.into_rows();
                self.broadcast(&takers, Op::Copy(index, rows)).await?;
            }
        }
        Ok(())
    }

    async fn end_move(&mut self) -> kv::Result<()> {
        let (old, all) = (self.layout.clone(), self.layout.partitions());
        let new = Layout {
            version: LayoutVersion(old.version.0 + 1),
            order: old.order,
            scheme: old.scheme.clone(),
            leaving: old.left_to_leave(),
        };
        self.raise_fences(&all).await?;
        for &retiring in all.iter().filter(|it| !new.scheme.partitions.contains(it)) {
            let report: PartitionReport =
                self.terms.coordinator.ask(retiring, &Request::Report).await?;
            self.tally += report.tally;
            // A later move may take the partition back, and it hears of no dropped index meanwhile.
            let emptied =
                report.sizes.iter().filter(|it| *it.0 >= IndexId::FIRST_USER && it.1.rows == 0);
            let discards = BTreeSet::from_iter(emptied.map(|it| *it.0).chain(copied(&new.scheme)));
            for index in discards {
                self.post(retiring, Op::Discard(index)).await?;
            }
        }
        self.broadcast(&all, Op::SetLayout(Box::new(new))).await?;
        self.commit(None).await
    }

    async fn raise_fences(&mut self, all: &[PartitionId]) -> kv::Result<()> {
        // Leaders are found and woken before anything is held up.
        self.broadcast(all, Op::Flush).await?;
        for attempt in 0.. {
            let force = attempt >= FENCES_BEFORE_FORCE;
            if force && self.terms.coordinator.must_spare(&self.terms.site).await? {
                return Err(kv::Error::LockTimeout);
            }
            let raise = Op::RaiseFence { patience: FENCE_PATIENCE, force };
            if self.broadcast(all, raise).await?.iter().all(Answer::is_true) {
                break;
            }
            self.broadcast(all, Op::LowerFence).await?;
            self.terms.coordinator.env.sleep(FENCE_RETRY).await;
        }
        Ok(())
    }
}
