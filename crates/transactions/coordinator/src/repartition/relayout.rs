//! Taking a tenant from any layout to any other, while it is in use.
//!
//! The old layout serves undisturbed. Each index that changes gets *shadows*, which hold only differences:
//! a row that changes partitions is marked where it is, and copied to where it goes. The home's leader drives
//! that in *rounds*. A round brings the shadows up to date with the keys that were written during the last
//! (`catch_up`), and goes in bulk through the indexes that were replaced, which in the first round is all
//! (`bulk_copy`). Once a round is short, one transaction raises every fence, catches up for the last time, and
//! *hands over*: the shadows are laid over their indexes. Each partition then folds them in (`folding`).
//!
//! MOVE-1. Every change after the move has begun is noted, durably, with the change itself (SHADOW-1).
//!         A row is read for its shadow only after its note's round has closed, so a later change is
//!         in a later round. Rows may therefore be read at any time, and without locks.
//! MOVE-2. All but the bulk copy is done in ordinary transactions, which lock and write the [`Record`]
//!         at the home and enter every partition. So they happen one at a time and all or nothing, and
//!         whoever leads the home goes on from the last. A deposed leader can add none.
//! MOVE-3. The handover catches up with the open round once nothing is running anywhere, and in the
//!         transaction that changes the layout. A partition that loses its leader, and with it its
//!         fence, then fails to prepare.
//! MOVE-4. Until the handover no row of the tenant is written or locked, so the move can be abandoned
//!         at any time. That, like the handover, erases all else that the move has stored.
//! MOVE-5. An order that was abandoned, or has been overtaken by a later one, never begins again.
//! MOVE-6. The fence is up for the transactions that were running, one round's changes and one commit.
//!         If either of the first two takes too long it is lowered, and there are more rounds. The transactions
//!         that it waits for may always write too much for that, so one that is forced has seconds to catch up.
//! MOVE-7. A commit applies its discards after its writes. So a transaction that empties a shadow
//!         writes nothing there that is to stay.
//! MOVE-8. Every way of getting no nearer the end is a *stall*. Each doubles the delay of the tenant's
//!         writers (THROTTLE-1), so that the move ends. If the longest delay is not enough, it is called off.
//!         A long round is also judged while it lasts, or each could be several times as long as the last.
//!         So is a bulk copy, which rows that are inserted just ahead of it could keep from ending.
//! MOVE-9. The home has decided an abandonment before it answers. The partitions that it leaves unused
//!         may then be destroyed, and a commit that was only prepared there would be rolled back.
//! MOVE-10. Once a round is short, the shadows are compared with their sources (`comparison`), and so is
//!          any that is filled again. No fence is up for that. A move in which they differ never hands
//!          over: it is called off, and the home records the difference for an alert (CHECKSUM-2).
//! MOVE-11. A move begins only when its partitions have folded the last (OVERLAY-4), and is done when they
//!          have folded this one. One that a build before format 6 began starts again.
//!
//! What leans on a layout, and why a move leaves it standing:
//!
//! - *Locks and prepared commits.* Nothing is anchored or in doubt under the fence (MOVE-3), so no lock has
//!   to follow its row. A prepared write is noted when it is decided.
//! - *Readers that gave way, and backups.* A view has its own state, and so its own overlays or none.
//! - *Fresh keys.* A ceiling is for one layout, and is surveyed through views under the next (FRESH-5).
//! - *Sequences, outcomes and idempotency keys* are at the home, and never move.
//! - *Children under their parents:* CATCH-UP-1. Any other floating row is right wherever it is.
//! - *DDL.* The catalog is an index like the rest. One that is dropped or filled anew is noted as
//!   replaced (SHADOW-1), and takes its overlay with it.
//! - *Large rows.* Pieces leave and arrive with their row (ENTRY-1, OVERFLOW-5).
//! - *Sizes* change at the handover, by those of the shadows (ENTRY-3).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rookery_cluster::RouteError;
use rookery_kv::{self as kv, IndexId, Savepoint};
use rookery_layout::{Layout, LayoutVersion, PartitionId, Placement, Scheme, Slot, Transition};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{
    Difference, IndexKey, Leader, MovePriority, ShadowStep, Shadowing, YOUTH,
};
use serde::{Deserialize, Serialize};

use crate::repartition::catch_up::{
    Ask, BATCH_BYTES, BATCH_KEYS_MAX, Backlog, Batch, Effort, Families,
};
use crate::repartition::comparison::Comparison;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Mark, Op};
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;
use crate::{Coordinator, PartitionReport, SEARCH_MAX};

/// The longest that a fence holds new transactions up while it waits for running ones.
const FENCE_PATIENCE: Duration = Duration::from_millis(100);
/// The last catch-up begins no further batch after this long.
const LAST_CATCH_UP_MAX: Duration = Duration::from_millis(40);
const FORCED_CATCH_UP_MAX: Duration = Duration::from_secs(8);
/// A deposed leader's transaction may deadlock with its successor's, at partitions that are not yet in
/// the layout, where nobody looks for deadlocks.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LONG_FENCE: Duration = Duration::from_secs(1);
/// A move that has held its tenant up for that long in vain, this often, is called off.
const LONG_FENCES_MAX: u32 = 3;
const FENCE_RETRY: Duration = Duration::from_millis(500);
/// Transactions that have outlasted this many fences are aborted by the next.
const FENCES_BEFORE_FORCE: u32 = 8;
/// A round with less to write is as short as one with nothing.
const NEGLIGIBLE_BYTES: usize = 16 << 10;
/// A round with more is long even in one batch, which the handover would have to commit.
const SHORT_ROUND_BYTES_MAX: usize = 2 * BATCH_BYTES;
/// What a row of a bulk copy counts for in the size of its round.
const COPIED_ROW_BYTES: usize = 256;
/// A wider row of a bulk copy counts as several, against the keys that are written meanwhile.
const WIDE_ROW_BYTES: usize = 1 << 10;
/// A batch that takes this long has carried a family, and it is not the pace that holds it back. A bulk
/// copy counts as one such, since it may have taken hours.
const SLOW_BATCH: Duration = Duration::from_secs(1);
/// A delay is also at least what a slow batch takes.
const DELAY_MIN: Duration = Duration::from_millis(10);
/// THROTTLE-5.
const DELAY_MAX: Duration = YOUTH;
/// A delay shows only two rounds later.
const STALLS_AT_DELAY_MAX: u32 = 6;
/// A round is sampled no more often than this, than a delay needs to show, or than keeps counting cheap.
const SAMPLE_INTERVAL_MIN: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL_DELAYS: u32 = 2;
const SAMPLE_INTERVAL_COUNTS: u32 = 8;
/// A delay is never taken back, and some indexes are much slower to catch up with than others. So a backlog
/// that took long to build up is judged over this part of that time.
const SAMPLES_PER_BACKLOG: u32 = 16;
const THROTTLE_RENEWAL: Duration = Duration::from_millis(500);
const OUTRUN: &str = "it is written faster than the new layout can catch up, however it is slowed";
const NEVER_DRAINED: &str = "its transactions neither end nor give way in time for a handover";
const DIFFERS: &str = "what was copied differs from its source, which is untouched";
/// After comparing more than about this many rows, the open round is too long to hand over in.
const BRIEF_COMPARISON_ROWS: usize = 8192;
const COMPARISON_RETRY: Duration = Duration::from_millis(50);
/// See [`Coordinator::limit_move_batches`].
const BATCHES_PER_DOUBLING: u32 = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The home's layout has the very scheme that was asked for, by this order.
    pub done: bool,
    /// The home has heard of this order: a later one, or another with the same number.
    pub overtaken_by: Option<u64>,
    /// Why the move cannot end, and should be abandoned. To ask again is to have it try again.
    pub obstacle: Option<String>,
    /// Rows dealt with, out of about `rows`, in the latest bulk copy.
    pub rows_seen: u64,
    pub rows: u64,
}

/// The move that a home's leader is working on.
#[derive(Default)]
pub(crate) struct RepartitionJob {
    running: bool,
    /// The latest that it has heard of.
    pub order: u64,
    /// That of the latest order, so that an operator's does not wait behind the autopilot's.
    insistence: MovePriority,
    pub progress: Progress,
    /// With the order that it stands in the way of, until that has been told.
    obstacle: Option<(u64, String)>,
    /// The latest order whose shadows are known to have been folded.
    folded: u64,
}

/// What the home stores of its tenant's latest move.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    order: u64,
    /// Those of both schemes.
    partitions: Vec<PartitionId>,
    /// `None` once it has been handed over or abandoned.
    shadowing: Option<Shadowing>,
    /// What is left of the closed round, once that has been looked at.
    backlog: Option<Backlog>,
    /// How often those partitions had been salvaged when it began.
    salvages: u64,
}

/// One leader's work on one order. All that it remembers only saves time.
struct Mover {
    coordinator: Arc<Coordinator>,
    site: Arc<CoordinatorState>,
    order: u64,
    target: Scheme,
    /// The round whose bulk copy is complete.
    copied: Option<Shadowing>,
    round_began: Moment,
    /// When the closed round was opened, and when it was closed.
    noted_during: Range<Moment>,
    /// The batches of catch-up in this round.
    batches: u32,
    /// What they have written, and what those of the last round did.
    bytes: usize,
    bytes_before: usize,
    /// The keys that they have caught up with.
    keys: usize,
    sample: Option<Sample>,
    /// From the first stall on, catch-up no longer keeps to the pace. The second begins the delay.
    has_stalled: bool,
    delay: Duration,
    stalls_at_delay_max: u32,
    obstacle: Option<String>,
    failed_handovers: u32,
    long_fences: u32,
    /// The first round that it has found open.
    resumed_in: Option<u32>,
    /// What the next transaction is to record.
    compared: Option<Compared>,
    /// In this round.
    rows_compared: usize,
    has_compared_long: bool,
    /// The last batch's round and keys (COMPARE-3).
    to_compare: Option<(u32, Vec<IndexKey>)>,
}

/// How one turn of a comparison left it.
struct Compared {
    shadowing: Shadowing,
    comparison: Comparison,
    has_ended: bool,
}

/// How a round stood when it was last looked at.
struct Sample {
    keys_done: usize,
    /// Those of the open round.
    keys_written: usize,
    next_after: Duration,
}

/// How the bulk copy of one index stood when it was last looked at.
#[derive(Clone, Copy)]
struct CopySample {
    rows_copied: usize,
    bytes_copied: usize,
    /// Those of the open round.
    keys_written: usize,
}

impl CopySample {
    /// MOVE-8. More of the index's keys have been written than the `rows` that it had, and lately as
    /// fast as it is copied. A copy that stands still is complete, or waits for something else.
    fn is_outrun(self, last: CopySample, rows: u64) -> bool {
        let mut copied_since = self.rows_copied.saturating_sub(last.rows_copied);
        // A trickle of small rows outnumbers large ones. But a copy that has had more rows than there
        // were is following new ones, whatever their size.
        if self.rows_copied as u64 <= rows {
            let bytes_since = self.bytes_copied.saturating_sub(last.bytes_copied);
            copied_since = copied_since.max(bytes_since / WIDE_ROW_BYTES);
        }
        let written_since = self.keys_written.saturating_sub(last.keys_written);
        self.keys_written as u64 > rows
            && copied_since > 0
            && !is_well_below(written_since, copied_since)
    }
}

/// What a mover does once its transaction has committed.
enum Then {
    Stop,
    GoOn,
    Pause(Duration),
    /// For this many bytes.
    KeepPace(usize),
    Copy(Arc<Transition>, Shadowing, BTreeMap<IndexId, u64>),
    Compare(Arc<Transition>, Shadowing, Comparison),
    CallOff(Difference),
}

impl Coordinator {
    /// Has a tenant work toward `target`, whose partitions must exist, and abandon any earlier move.
    /// Call it until it is done: that is also what resumes it after a failure.
    /// Each new target has a higher `order`, from one, so that a late call for an old one changes nothing.
    /// Partitions that it has left should stay for a few minutes, to answer for their last commits.
    pub async fn relayout(
        &self,
        target: &Scheme,
        order: u64,
        insistence: MovePriority,
        hints: &[NodeId],
    ) -> Result<Progress, RouteError> {
        assert_eq!(target.check(), Ok(()));
        let request = Request::Relayout(target.clone(), order, insistence);
        let (_, progress) = self.locate(target.partitions[0], hints, &request, SEARCH_MAX).await?;
        progress.map_err(|_| RouteError::Unavailable)
    }

    /// Ends the move of this order, unless it has been handed over. Either way, returns the layout
    /// that the tenant keeps.
    pub async fn abandon_relayout(
        &self,
        home: PartitionId,
        order: u64,
        hints: &[NodeId],
    ) -> Result<Arc<Layout>, RouteError> {
        let (_, layout) = self.locate(home, hints, &Request::Abandon(order), SEARCH_MAX).await?;
        layout.map_err(|_| RouteError::Unavailable)
    }

    /// Has moves take at most this many rows at a time, so that a few rows try all that many would.
    /// In a long round of catch-up the limit keeps doubling.
    pub fn limit_move_batches(&self, rows_max: usize) {
        self.batch_rows_max.store(rows_max.max(1), Ordering::Relaxed);
    }

    pub(crate) async fn pursue(
        self: &Arc<Self>,
        site: &Arc<CoordinatorState>,
        target: Scheme,
        order: u64,
        insistence: MovePriority,
    ) -> kv::Result<Progress> {
        let (_, layout) = site.leader.settled_state().await?;
        // An earlier build gave the layout its order when a move began, and not when it ended.
        if layout.half_moved_from.is_some() {
            return Err(kv::Error::Disk(Layout::HALF_MOVED.into()));
        }
        let target = target.following(&layout.scheme);
        let mut pursuit = site.pursuit.lock();
        let latest = pursuit.order.max(layout.order);
        if order < latest || order == layout.order && layout.scheme != target {
            return Ok(Progress { overtaken_by: Some(latest), ..Progress::default() });
        }
        (pursuit.order, pursuit.insistence) = (order, insistence);
        if let Some((_, obstacle)) = pursuit.obstacle.take().filter(|it| it.0 == order) {
            return Ok(Progress { obstacle: Some(obstacle), ..Progress::default() });
        }
        let done = !pursuit.running && layout.order == order && pursuit.folded == order;
        if !done && !std::mem::replace(&mut pursuit.running, true) {
            let mut mover = Mover::new(self.clone(), site.clone(), order, target);
            self.env.spawn(async move {
                let home = mover.site.leader.partition();
                match mover.run().await {
                    Ok(()) => {}
                    Err(kv::Error::TooLarge(reason)) => mover.obstacle = Some(reason),
                    Err(error) => tracing::info!(%home, %error, "a move was interrupted"),
                }
                let mut pursuit = mover.site.pursuit.lock();
                pursuit.obstacle = mover.obstacle.map(|reason| (order, reason));
                pursuit.running = false;
            });
        }
        Ok(Progress { done, ..pursuit.progress.clone() })
    }

    /// MOVE-4, MOVE-5.
    pub(crate) async fn abandon(
        self: &Arc<Self>,
        site: &Arc<CoordinatorState>,
        order: u64,
    ) -> kv::Result<Arc<Layout>> {
        let cell = self.own_party(site).await?.enrol();
        let mut branches = cell.branches.lock().await;
        let record: Record = branches.here()?.move_progress().await?.unwrap_or_default();
        if record.order <= order {
            branches.abandon_move(&record, &[]).await?;
            branches.record(&Record { order, ..Record::default() })?;
        }
        branches.commit(None).await?;
        site.leader.await_rows().await?; // MOVE-9
        Ok(branches.layout.clone())
    }

    /// Joins partitions that were each filled from a backup into one tenant, with their rows where
    /// `layout` has them. It does nothing to a tenant that has ever had a layout.
    pub async fn unite(self: &Arc<Self>, home: &Arc<Leader>, layout: Layout) -> kv::Result<()> {
        let cell = self.own_party(&self.site(home)).await?.enrol();
        let mut branches = cell.branches.lock().await;
        if branches.layout.version != LayoutVersion::default() {
            return Ok(());
        }
        let all = layout.partitions();
        if !branches.raise_fences(&all, FENCE_PATIENCE, true).await? {
            return Err(kv::Error::LockTimeout);
        }
        branches.broadcast(&all, Op::SetLayout(Box::new(layout))).await?;
        branches.commit(None).await
    }

    /// Whether a fence would take advisory locks from a session, for a move that can wait.
    async fn must_spare(&self, site: &CoordinatorState) -> kv::Result<bool> {
        if site.pursuit.lock().insistence == MovePriority::Firm || site.leader.is_deposed() {
            return Ok(false);
        }
        // Those at the home outlast any change of layout.
        let layout = site.leader.layout();
        let are_at_home = layout.is_whole()
            || *layout.scheme.placement(IndexId::ADVISORY_LOCKS) == Placement::Whole(Slot(0));
        if are_at_home {
            return Ok(false);
        }
        let all = layout.partitions();
        let pleas = all.iter().map(|&partition| self.ask::<bool>(partition, &Request::IsSpared));
        Ok(try_join_all(pleas).await?.contains(&true))
    }

    async fn while_throttling<F: Future>(
        &self,
        site: &CoordinatorState,
        delay: Duration,
        work: F,
    ) -> F::Output {
        tokio::select! {
            biased;
            never = self.keep_throttling(site, delay) => match never {},
            output = work => output,
        }
    }

    /// THROTTLE-3.
    async fn keep_throttling(&self, site: &CoordinatorState, delay: Duration) -> Infallible {
        if delay.is_zero() {
            return std::future::pending().await;
        }
        let (all, request) = (site.leader.layout().partitions(), Request::Throttle(delay));
        let renew = async |&partition: &PartitionId| {
            loop {
                _ = self.ask::<()>(partition, &request).await;
                self.env.sleep(THROTTLE_RENEWAL).await;
            }
        };
        join_all(all.iter().map(renew)).await;
        unreachable!("a layout has a partition")
    }

    /// A transaction of a move, which also reaches partitions that are not yet in the layout.
    async fn own_party(self: &Arc<Self>, site: &Arc<CoordinatorState>) -> kv::Result<Branches> {
        let mut branches =
            Branches::new(site.clone(), self.clone(), None, site.leader.anchor(None).await?)?;
        branches.terms.version = None;
        branches.mark(Mark::LockTimeout(Some(LOCK_PATIENCE)));
        branches.intend_to_write().await?;
        Ok(branches)
    }
}

impl Mover {
    fn new(
        coordinator: Arc<Coordinator>,
        site: Arc<CoordinatorState>,
        order: u64,
        target: Scheme,
    ) -> Mover {
        let now = coordinator.env.now();
        Mover {
            round_began: now,
            noted_during: now..now,
            coordinator,
            site,
            order,
            target,
            copied: None,
            batches: 0,
            bytes: 0,
            bytes_before: usize::MAX,
            keys: 0,
            sample: None,
            has_stalled: false,
            delay: Duration::ZERO,
            stalls_at_delay_max: 0,
            obstacle: None,
            failed_handovers: 0,
            long_fences: 0,
            resumed_in: None,
            compared: None,
            rows_compared: 0,
            has_compared_long: false,
            to_compare: None,
        }
    }

    /// For the next batch of catch-up. A limit that is set for tests must not keep a move from ending.
    fn keys_max(&self) -> usize {
        let rows_max = self.coordinator.batch_rows_max.load(Ordering::Relaxed);
        rows_max.saturating_mul(2usize.saturating_pow(self.batches / BATCHES_PER_DOUBLING))
    }

    fn families(&self) -> Families {
        if self.delay.is_zero() { Families::Follow } else { Families::Stay }
    }

    async fn run(&mut self) -> kv::Result<()> {
        let (coordinator, site) = (self.coordinator.clone(), self.site.clone());
        self.await_folding().await?;
        while self.obstacle.is_none()
            && site.pursuit.lock().order == self.order
            && site.leader.layout().order < self.order
            && !site.leader.is_deposed()
        {
            // A leader that is draining would wait for one transaction after another.
            if site.leader.is_draining() || coordinator.must_spare(&site).await? {
                coordinator.env.sleep(FENCE_RETRY).await;
                // Or an hour of this would pass for slow batches, and set the longest delay at once.
                self.round_began = self.round_began + FENCE_RETRY;
                continue;
            }
            // A comparison ends however fast the tenant writes.
            let is_comparing = self.compared.as_ref().is_some_and(|it| !it.has_ended);
            let (began, delay) = (coordinator.env.now(), self.delay * u32::from(!is_comparing));
            match coordinator.while_throttling(&site, delay, Box::pin(self.take_turn())).await? {
                Then::Stop => return self.await_folding().await,
                Then::GoOn => {}
                Then::Pause(pause) => {
                    let pause = coordinator.env.sleep(pause);
                    coordinator.while_throttling(&site, self.delay, pause).await;
                }
                Then::KeepPace(bytes) => coordinator.cluster.rest_after_copying(began, bytes).await,
                Then::Copy(transition, shadowing, rows) => {
                    self.copy(&transition, shadowing, &rows).await?;
                }
                Then::Compare(transition, shadowing, mut comparison) => {
                    let work = &mut self.rows_compared;
                    let turn =
                        coordinator.compare(&transition, shadowing, &mut comparison, work).await;
                    if turn.is_err() {
                        coordinator.env.sleep(COMPARISON_RETRY).await;
                    }
                    self.compared =
                        Some(Compared { shadowing, comparison, has_ended: turn == Ok(true) });
                }
                Then::CallOff(difference) => {
                    let home = site.leader.partition();
                    tracing::error!(%home, ?difference, "what a move has copied differs from its source");
                    site.leader.change_checks(|checks| checks.note(difference)).await?;
                    self.obstacle = Some(DIFFERS.into());
                }
            }
        }
        Ok(())
    }

    /// MOVE-11.
    async fn await_folding(&self) -> kv::Result<()> {
        let (_, layout) = self.site.leader.settled_state().await?;
        if self.site.pursuit.lock().folded != layout.order {
            self.coordinator.await_folding(&self.site.leader, &layout.partitions()).await?;
            self.site.pursuit.lock().folded = layout.order;
        }
        Ok(())
    }

    async fn take_turn(&mut self) -> kv::Result<Then> {
        let cell = self.coordinator.own_party(&self.site).await?.enrol();
        let mut branches = cell.branches.lock().await;
        let then = self.step(&mut branches).await?;
        branches.commit(None).await.map(|()| then)
    }

    /// A round's bulk copy, unless it meets an obstacle.
    async fn copy(
        &mut self,
        transition: &Arc<Transition>,
        shadowing: Shadowing,
        rows: &BTreeMap<IndexId, u64>,
    ) -> kv::Result<()> {
        let (coordinator, site) = (self.coordinator.clone(), self.site.clone());
        tracing::info!(home = %site.leader.partition(), "a move copies in bulk");
        let mut copying =
            pin!(coordinator.copy_all(&site, self.order, transition, shadowing, rows));
        let (env, indexes) = (&coordinator.env, Vec::from_iter(rows.keys().copied()));
        let (mut last, mut counting) = (Vec::new(), Duration::ZERO);
        while self.obstacle.is_none() {
            let sampling = async {
                env.sleep(self.sample_interval(counting)).await;
                let began = env.now();
                let samples = self.sample_copy(transition, shadowing, &indexes).await;
                (samples, env.now() - began)
            };
            let samples;
            (samples, counting) = tokio::select! {
                biased;
                never = coordinator.keep_throttling(&site, self.delay) => match never {},
                copied = &mut copying => return copied.map(|()| self.copied = Some(shadowing)),
                sampled = sampling => sampled,
            };
            // The copy outlasts a partition's failover by itself, and is judged afresh after it.
            let samples = samples.unwrap_or_default();
            let mut pairs = samples.iter().zip(last).zip(rows.values());
            if pairs.any(|((sample, last), &rows)| sample.is_outrun(last, rows)) {
                self.stall(Duration::ZERO, OUTRUN);
            }
            last = samples;
        }
        Ok(())
    }

    async fn sample_copy(
        &self,
        transition: &Transition,
        shadowing: Shadowing,
        indexes: &[IndexId],
    ) -> kv::Result<Vec<CopySample>> {
        // A leader that is handing over needs a lull.
        if self.site.leader.is_draining() {
            return Err(kv::Error::LeaderLost);
        }
        let cell = self.coordinator.own_party(&self.site).await?.enrol();
        let mut branches = cell.branches.lock().await;
        let rows = branches.count_rows_read(transition, indexes).await?;
        let bytes = branches.count_bytes_read(transition, indexes).await?;
        let written =
            branches.count_changed_keys(transition, shadowing.open_round, indexes).await?;
        let sample = |at: usize| CopySample {
            rows_copied: rows[at],
            bytes_copied: bytes[at],
            keys_written: written[at],
        };
        Ok((0..indexes.len()).map(sample).collect())
    }

    /// One transaction of the move (MOVE-2), all but its commit.
    async fn step(&mut self, branches: &mut Branches) -> kv::Result<Then> {
        let mut record: Record = branches.here()?.move_progress().await?.unwrap_or_default();
        let is_over = record.order > self.order
            || record.order == self.order && record.shadowing.is_none()
            || branches.layout.order >= self.order;
        if is_over {
            return Ok(Then::Stop); // MOVE-5
        }
        let transition = Transition::new(branches.layout.scheme.clone(), self.target.clone());
        let all = transition.partitions();
        // A partition that was salvaged may have lost rows of its shadows. The move then starts again.
        let (entered, salvages) = branches.enter_move(&all).await?;
        let entered =
            entered.filter(|it| it.is_incremental()).filter(|_| salvages == record.salvages);
        let resumed =
            entered.filter(|&it| (record.order, record.shadowing) == (self.order, Some(it)));
        if let Some(batch) = self.to_compare.take().filter(|_| resumed.is_some())
            && let Some(index) = branches.compare_again(&transition, batch).await?
        {
            return branches.record(&record).map(|()| Then::CallOff(Difference::Copy { index }));
        }
        self.resumed_in = self.resumed_in.or(resumed.map(|it| it.open_round));
        let then = match resumed {
            Some(shadowing) => self.advance(branches, transition, shadowing, &mut record).await?,
            None => {
                tracing::info!(home = %branches.anchor(), order = self.order, "a move begins");
                branches.abandon_move(&record, &all).await?;
                let shadowing = Shadowing::new(branches.terms.owner.id);
                branches.broadcast(&all, Ask::Begin(shadowing, transition.into()).into()).await?;
                (record.order, record.partitions) = (self.order, all.to_vec());
                (record.shadowing, record.backlog, record.salvages) =
                    (Some(shadowing), None, salvages);
                Then::GoOn
            }
        };
        branches.record(&record).map(|()| then)
    }

    async fn advance(
        &mut self,
        branches: &mut Branches,
        transition: Transition,
        shadowing: Shadowing,
        record: &mut Record,
    ) -> kv::Result<Then> {
        let (all, round) = (transition.partitions(), shadowing.closed_round());
        let compared = self.compared.take().filter(|it| it.shadowing == shadowing);
        let backlog = match &mut record.backlog {
            Some(backlog) => backlog,
            unread => {
                let round = branches.survey_round(&transition, round).await?;
                branches.discard_shadows(&all, &round).await?;
                let backlog = unread.insert(round.backlog);
                // MOVE-7.
                if !round.replaced.is_empty() {
                    branches.forget_comparison(&round.replaced).await?;
                    return Ok(Then::GoOn);
                }
                backlog
            }
        };
        if backlog.has_keys() {
            let manner = (Effort::Any, self.families());
            let batch = branches.catch_up(&transition, round, backlog, self.keys_max(), manner);
            let bytes = self.count_batch(round, batch.await?.expect("only a brief one gives up"));
            if backlog.has_keys() {
                self.sample_round(branches, &transition, shadowing).await?;
                return Ok(if self.has_stalled { Then::GoOn } else { Then::KeepPace(bytes) });
            }
        }
        let was_copied = !backlog.to_copy.is_empty();
        if was_copied && self.copied != Some(shadowing) {
            return Ok(Then::Copy(transition.into(), shadowing, backlog.to_copy.clone()));
        }
        let copied_bytes = backlog.to_copy.values().sum::<u64>() as usize * COPIED_ROW_BYTES;
        let bytes = std::mem::take(&mut self.bytes) + copied_bytes;
        let (batches, now) = (std::mem::take(&mut self.batches), self.coordinator.env.now());
        let took = now - std::mem::replace(&mut self.round_began, now);
        let keys = std::mem::take(&mut self.keys);
        self.sample = None;
        let is_long = was_copied || batches > 1 || bytes > SHORT_ROUND_BYTES_MAX;
        let (is_shrinking, mut then) = (is_well_below(bytes, self.bytes_before), Then::GoOn);
        if was_copied && round == 0 {
            self.bytes_before = usize::MAX;
        } else if is_long || is_shrinking && bytes > NEGLIGIBLE_BYTES {
            if !is_shrinking {
                // A batch that was slow for a family's sake will not be so again (CATCH-UP-5).
                let counts = u32::from(was_copied || self.families() == Families::Stay);
                self.stall(batch_time(took, batches, keys).min(SLOW_BATCH * counts), OUTRUN);
            }
            self.bytes_before = bytes;
        } else if let Some(then) =
            self.await_comparison(branches, &transition, shadowing, compared).await?
        {
            return Ok(then);
        } else if std::mem::take(&mut self.rows_compared) > BRIEF_COMPARISON_ROWS {
            if std::mem::replace(&mut self.has_compared_long, true) {
                self.stall(Duration::ZERO, OUTRUN);
            }
            self.bytes_before = usize::MAX;
        } else if self.hand_over(branches, &transition, shadowing).await? {
            (record.shadowing, record.backlog) = (None, None);
            return Ok(Then::Stop);
        } else {
            branches.broadcast(&all, Op::LowerFence).await?;
            self.failed_handovers += 1;
            // The tenant gets at least as long as it was held up.
            let pause = FENCE_RETRY.max(self.coordinator.env.now() - now);
            (self.bytes_before, then) = (usize::MAX, Then::Pause(pause));
        }
        assert!(!backlog.has_keys(), "MOVE-1: a round ends with keys that were not caught up with");
        tracing::info!(home = %branches.anchor(), round, keys, bytes, ?took, "a move ends a round");
        branches.take_step(&all, ShadowStep::NextRound).await?;
        (record.shadowing, record.backlog) = (Some(shadowing.next()), None);
        self.noted_during = self.noted_during.end..now;
        Ok(then)
    }

    /// Returns its bytes.
    fn count_batch(&mut self, round: u32, Batch { keys, bytes, done }: Batch) -> usize {
        // As many as the handover would need for it (CATCH-UP-4).
        self.batches += done.len().div_ceil(BATCH_KEYS_MAX).max(1) as u32;
        self.bytes += bytes;
        self.keys += keys;
        self.to_compare = (!done.is_empty()).then(|| (round, Vec::from_iter(done)));
        bytes
    }

    /// MOVE-10. Says what to do instead of handing over, unless all shadows have been found alike.
    /// This transaction has seen that no partition was salvaged while they were `compared`.
    async fn await_comparison(
        &self,
        branches: &mut Branches,
        transition: &Transition,
        shadowing: Shadowing,
        compared: Option<Compared>,
    ) -> kv::Result<Option<Then>> {
        let home = branches.here()?;
        let recorded: Option<Comparison> = home.move_comparison().await?;
        let (comparison, has_ended) = match compared {
            Some(Compared { comparison, has_ended, .. }) => {
                home.set_move_comparison(&comparison);
                (comparison, has_ended)
            }
            None => (recorded.unwrap_or_default(), false),
        };
        Ok(match comparison.differs {
            Some(index) => Some(Then::CallOff(Difference::Copy { index })),
            None if has_ended => None,
            None => Some(Then::Compare(transition.clone().into(), shadowing, comparison)),
        })
    }

    /// MOVE-8. It is a stall if keys are written as fast as they are caught up with, both in the
    /// round so far and since the last sample.
    async fn sample_round(
        &mut self,
        branches: &mut Branches,
        transition: &Transition,
        shadowing: Shadowing,
    ) -> kv::Result<()> {
        let env = self.coordinator.env.clone();
        let lasted = env.now() - self.round_began;
        if lasted < self.sample.as_ref().map_or(SAMPLE_INTERVAL_MIN, |last| last.next_after) {
            return Ok(());
        }
        let keys_written = branches.count_backlog(transition, shadowing.open_round).await?;
        let counting = (env.now() - self.round_began).saturating_sub(lasted);
        let is_outrun = |last: &Sample| {
            let written_since = keys_written.saturating_sub(last.keys_written);
            !is_well_below(written_since, self.keys - last.keys_done)
                && !is_well_below(keys_written, self.keys)
        };
        if self.sample.as_ref().is_some_and(is_outrun) {
            // Until the first stall, it may be only the pace that makes batches slow.
            let longest = if self.has_stalled { SLOW_BATCH } else { Duration::ZERO };
            self.stall(longest.min(batch_time(lasted, self.batches, self.keys)), OUTRUN);
        }
        let patience = (self.noted_during.end - self.noted_during.start) / SAMPLES_PER_BACKLOG;
        let next_after =
            lasted + self.sample_interval(counting).max(patience * u32::from(self.has_stalled));
        self.sample = Some(Sample { keys_done: self.keys, keys_written, next_after });
        Ok(())
    }

    fn sample_interval(&self, counting: Duration) -> Duration {
        let interval = (self.delay * SAMPLE_INTERVAL_DELAYS).max(counting * SAMPLE_INTERVAL_COUNTS);
        interval.max(SAMPLE_INTERVAL_MIN)
    }

    /// MOVE-8.
    fn stall(&mut self, batch_time: Duration, cause: &str) {
        // The time of an ordinary batch says nothing of how much slower the writers must be.
        let least = if batch_time < SLOW_BATCH { Duration::ZERO } else { batch_time };
        if !std::mem::replace(&mut self.has_stalled, true) && least.is_zero() {
            return;
        }
        self.stalls_at_delay_max += u32::from(self.delay == DELAY_MAX);
        if self.stalls_at_delay_max > STALLS_AT_DELAY_MAX {
            self.obstacle = Some(cause.into());
        }
        self.delay = (2 * self.delay).max(least).clamp(DELAY_MIN, DELAY_MAX);
        let (home, delay) = (self.site.leader.partition(), self.delay);
        tracing::info!(%home, ?delay, "a move slows its tenant's writers");
    }

    /// MOVE-8, for a fence that was up for `held`, and under which too much was left to catch up with.
    fn stall_at_fence(&mut self, held: Duration) {
        self.stall(Duration::ZERO, OUTRUN);
        if held >= LONG_FENCE && self.is_forced() {
            (self.delay, self.long_fences) = (DELAY_MAX, self.long_fences + 1);
            if self.long_fences >= LONG_FENCES_MAX {
                self.obstacle = Some(OUTRUN.into());
            }
        }
    }

    /// Each failure ends a round, and rounds are counted on from one leader to the next.
    fn is_forced(&self) -> bool {
        self.failed_handovers >= FENCES_BEFORE_FORCE
            || self.resumed_in.is_some_and(|round| round >= 2 * FENCES_BEFORE_FORCE)
    }

    /// MOVE-3, MOVE-6. Says whether the transaction is now one that changes the layout.
    async fn hand_over(
        &mut self,
        branches: &mut Branches,
        transition: &Transition,
        Shadowing { open_round, .. }: Shadowing,
    ) -> kv::Result<bool> {
        let (all, env) = (transition.partitions(), self.coordinator.env.clone());
        let began = env.now();
        tracing::info!(home = %branches.anchor(), "a move raises the fence");
        let force = self.is_forced();
        if force && self.coordinator.must_spare(&self.site).await? {
            return Ok(false);
        }
        if !branches.raise_fences(&all, FENCE_PATIENCE, force).await? {
            if force {
                self.stall(Duration::ZERO, NEVER_DRAINED);
            }
            return Ok(false);
        }
        let (effort, patience) = match force {
            true => (Effort::Any, FORCED_CATCH_UP_MAX),
            false => (Effort::Brief, LAST_CATCH_UP_MAX),
        };
        let give_up = env.now() + patience;
        let mut round = branches.survey_round(transition, open_round).await?;
        if !round.backlog.to_copy.is_empty() {
            self.stall_at_fence(env.now() - began);
            return Ok(false);
        }
        branches.mark(Mark::Savepoint);
        while round.backlog.has_keys() {
            let (backlog, keys_max) = (&mut round.backlog, self.keys_max());
            let written = branches
                .catch_up(transition, open_round, backlog, keys_max, (effort, self.families()))
                .await?;
            if written.is_none() || backlog.has_keys() && env.now() > give_up {
                branches.mark(Mark::RollbackTo(Savepoint(1))); // CATCH-UP-3
                self.stall_at_fence(env.now() - began);
                return Ok(false);
            }
        }
        assert!(!round.backlog.has_keys(), "MOVE-3: a move hands over before it has caught up");
        tracing::info!(home = %branches.anchor(), after = ?env.now() - began, "a move hands over");
        branches.discard_shadows(&all, &round).await?;
        branches.promote(transition, &round.indexes, self.order).await.map(|()| true)
    }
}

impl Branches {
    fn record(&mut self, record: &Record) -> kv::Result<()> {
        self.here()?.set_move_progress(record);
        // The home takes part in the commit even if nothing else was written there.
        self.members.entry(self.anchor()).and_modify(|home| home.wrote = true);
        Ok(())
    }

    /// COMPARE-3. A difference is recorded, so that no later leader hands over.
    async fn compare_again(
        &mut self,
        transition: &Transition,
        (round, keys): (u32, Vec<IndexKey>),
    ) -> kv::Result<Option<IndexId>> {
        let Some(mut comparison) = self.here()?.move_comparison::<Comparison>().await? else {
            return Ok(None);
        };
        let differs = self.compare_keys(transition, round, keys).await?;
        if differs.is_some() {
            comparison.differs = differs;
            self.here()?.set_move_comparison(&comparison);
        }
        Ok(differs)
    }

    /// MOVE-10.
    async fn forget_comparison(&mut self, refilled: &BTreeSet<IndexId>) -> kv::Result<()> {
        let home = self.here()?;
        if let Some(mut comparison) = home.move_comparison::<Comparison>().await? {
            comparison.forget(refilled);
            home.set_move_comparison(&comparison);
        }
        Ok(())
    }

    async fn take_step(&mut self, all: &[PartitionId], step: ShadowStep) -> kv::Result<()> {
        self.broadcast(all, Ask::Step(step).into()).await.map(drop)
    }

    /// Erases what the recorded move has stored, if it is under way, at all partitions but `spared`.
    async fn abandon_move(&mut self, record: &Record, spared: &[PartitionId]) -> kv::Result<()> {
        let mut partitions = record.partitions.clone();
        partitions.retain(|it| record.shadowing.is_some() && !spared.contains(it));
        self.enter_move(&partitions).await?;
        self.take_step(&partitions, ShadowStep::Abandon).await
    }

    /// Has the commit give `indexes` what their shadows say, and change the layout.
    async fn promote(
        &mut self,
        transition: &Transition,
        indexes: &BTreeSet<IndexId>,
        order: u64,
    ) -> kv::Result<()> {
        let (all, coordinator) = (transition.partitions(), self.terms.coordinator.clone());
        assert!(order > self.layout.order, "MOVE-5: an order that was overtaken is handed over");
        assert!(transition.from == self.layout.scheme, "MOVE-2: the layout changed under a move");
        let retiring = all.iter().filter(|it| !transition.to.partitions.contains(it));
        let reports = retiring.map(|&it| coordinator.ask::<PartitionReport>(it, &Request::Report));
        try_join_all(reports).await?.into_iter().for_each(|report| self.tally += report.tally);
        for &partition in &all {
            let [mut gained, mut lost, mut overlaid] = [const { Vec::new() }; 3];
            for &index in indexes.iter().filter(|&&it| !transition.keeps(partition, it)) {
                match transition.holds(partition, index) {
                    [_, false] => lost.push(index),
                    [false, true] => gained.push(index),
                    [true, true] => overlaid.push(index),
                }
            }
            let step = ShadowStep::HandOver { gained, lost, overlaid };
            self.post(partition, Ask::Step(step).into()).await?;
        }
        let version = LayoutVersion(self.layout.version.0 + 1);
        let layout =
            Layout { version, order, scheme: transition.to.clone(), half_moved_from: None };
        self.broadcast(&all, Op::SetLayout(Box::new(layout))).await.map(drop)
    }

    /// Says whether nothing else is running anywhere. The fences stay up either way.
    async fn raise_fences(
        &mut self,
        all: &[PartitionId],
        patience: Duration,
        force: bool,
    ) -> kv::Result<bool> {
        let answers = self.broadcast(all, Op::RaiseFence { patience, force }).await?;
        Ok(answers.iter().all(Answer::is_true))
    }
}

/// One that has sifted very many keys counts as several.
fn batch_time(took: Duration, batches: u32, keys: usize) -> Duration {
    took / batches.max((keys / BATCH_KEYS_MAX) as u32).max(1)
}

fn is_well_below(amount: usize, other: usize) -> bool {
    amount.saturating_mul(5) < other.saturating_mul(4)
}
