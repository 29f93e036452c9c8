//! Taking a tenant from any layout to any other, while it is in use.
//!
//! The old layout serves undisturbed, while a `builder` fills *shadows* with all the rows that each partition is to
//! have of the indexes that change. The home's leader only begins that, watches it, and ends it. Once the builder
//! is close behind the logs, one transaction raises every fence, has it replay the rest, and *hands over*: each
//! such index takes its shadow's rows in place of its own. A move of a few rows writes them there instead (`exchange`).
//!
//! MOVE-2. A move begins and ends in ordinary transactions, which lock and write the [`Record`] at the home and
//!         enter every partition. So they happen one at a time and all or nothing, and whoever leads the home
//!         goes on with the same builder. A deposed leader can add none.
//! MOVE-3. The handover has the logs replayed to where they end once nothing is running anywhere, and a partition
//!         prepares it only with just those batches. One that loses its leader, and with it its fence, fails to prepare.
//! MOVE-4. Until the handover no row of the tenant is written or locked, so the move can be abandoned
//!         at any time. That, like the handover, erases all else that the move has stored.
//! MOVE-5. An order that was abandoned, or has been overtaken by a later one, never begins again.
//! MOVE-6. The fence is up for the transactions that were running, one round's replay and one commit.
//!         If either of the first two takes too long it is lowered, and tried again. The transactions
//!         that it waits for may always write too much for that, so one that is forced has seconds to catch up.
//! MOVE-8. Every way of getting no nearer the end is a *stall*. Each but the first doubles the delay of the tenant's
//!         writers (THROTTLE-1), so that the move ends. If the longest delay is not enough, it is called off.
//! MOVE-9. The home has decided an abandonment before it answers. The partitions that it leaves unused
//!         may then be destroyed, and a commit that was only prepared there would be rolled back.
//! MOVE-10. A move whose shadows differ from their sources (`comparison`) never hands over. It is called off,
//!          and the home records the difference for an alert (CHECKSUM-2).
//! MOVE-11. A move needs format 12. One that an earlier build began starts again, and so does one of whose
//!          partitions any has been salvaged.
//!
//! What leans on a layout, and why a move leaves it standing:
//!
//! - *Locks and prepared commits.* Nothing is anchored or in doubt under the fence (MOVE-3), so no lock has
//!   to follow its row. A prepared write is replayed when it is decided.
//! - *Readers that gave way, and backups.* A view has its own state, and so its own rows.
//! - *The archive.* It has the handover, and none of the rows that it moves (FILL-2).
//! - *Fresh keys.* A ceiling is for one layout, and is surveyed through views under the next (FRESH-5).
//! - *Sequences, outcomes and idempotency keys* are at the home, and never move.
//! - *Children under their parents:* PLACE-2. Any other floating row is right wherever it is.
//! - *DDL.* The catalog is an index like the rest, and one that is dropped has its shadows emptied.
//! - *Large rows.* Pieces go with their row (OVERFLOW-5).
//! - *A change stream's backlog* stays where it was logged. The home takes over that of a partition which leaves.
//! - *Sizes* are those of the shadows, which the comparison has counted.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rookery_cluster::RouteError;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Layout, LayoutVersion, PartitionId, Placement, Scheme, Slot, Transition};
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{Difference, Leader, MovePriority, ShadowStep, Shadowing, YOUTH};
use serde::{Deserialize, Serialize};

use super::builder::{BuildCall, Handovers, Stage, Status};
use super::leader_asks::{Ask, NEEDS_UPGRADE, Reply};
use super::replicas::NodeCall;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Mark, Op};
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;
use crate::{Coordinator, PartitionReport, SEARCH_MAX};

/// The longest that a fence holds new transactions up while it waits for running ones.
const FENCE_PATIENCE: Duration = Duration::from_millis(100);
/// The builder replays no more than this under the fence, and is waited for no longer than this.
const LAST_ROUND_BYTES_MAX: usize = 2 << 20;
const LAST_CATCH_UP_MAX: Duration = Duration::from_millis(250);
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
const DELAY_MIN: Duration = Duration::from_millis(10);
/// THROTTLE-5.
const DELAY_MAX: Duration = YOUTH;
/// A delay takes a while to show.
const STALLS_AT_DELAY_MAX: u32 = 6;
/// The replay is judged no more often than this, or than a delay needs to show.
const SAMPLE_INTERVAL_MIN: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL_DELAYS: u32 = 2;
/// A long replay goes by fits and starts, so about so many samples count, the latest most.
const SAMPLES_WEIGHED: u64 = 8;
/// It is judged this often once it has more left to do than the tenant has, and than this.
const SWAMPED_INTERVAL_MIN: Duration = Duration::from_millis(200);
const SWAMPED_BYTES_MIN: u64 = 32 << 20;
/// Writers are then slowed to this, even while nothing is replayed.
const SWAMPED_BYTES_PER_SECOND_MAX: f64 = (32 << 20) as f64;
/// A builder that has not answered for this long is given up.
const BUILDER_SILENCE_MAX: Duration = Duration::from_secs(3);
const POLL_RETRY: Duration = Duration::from_millis(100);
const THROTTLE_RENEWAL: Duration = Duration::from_millis(500);
const OUTRUN: &str = "it is written faster than the new layout can catch up, however it is slowed";
const NEVER_DRAINED: &str = "its transactions neither end nor give way in time for a handover";
const DIFFERS: &str = "what was copied differs from its source, which is untouched";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The home's layout has the very scheme that was asked for, by this order.
    pub done: bool,
    /// The home has heard of this order: a later one, or another with the same number.
    pub overtaken_by: Option<u64>,
    /// Why the move cannot end, and should be abandoned. To ask again is to have it try again.
    pub obstacle: Option<String>,
    /// Rows dealt with, out of about `rows`, in the latest copy.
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
}

/// What the home stores of its tenant's latest move.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    order: u64,
    /// Those of both schemes.
    partitions: Vec<PartitionId>,
    /// `None` once it has been handed over or abandoned.
    shadowing: Option<Shadowing>,
    /// Only builds before format 12 had one.
    backlog: Option<Backlog>,
    /// How often those partitions had been salvaged when it began.
    salvages: u64,
}

#[derive(Serialize, Deserialize)]
struct Backlog {
    written: Vec<IndexId>,
    start: Vec<u8>,
    to_copy: BTreeMap<IndexId, u64>,
}

/// One leader's work on one order. All that it remembers only saves time.
struct Mover {
    coordinator: Arc<Coordinator>,
    site: Arc<CoordinatorState>,
    order: u64,
    target: Scheme,
    builder: Option<Builder>,
    /// The move whose builder is gone.
    given_up: Option<Shadowing>,
    has_stalled: bool,
    delay: Duration,
    stalls_at_delay_max: u32,
    obstacle: Option<String>,
    failed_handovers: u32,
    long_fences: u32,
}

struct Builder {
    at: Shadowing,
    node: NodeId,
    heard_at: Moment,
    stage: Stage,
    is_swamped: bool,
    /// When its replay was last judged, and how much it had then spooled and replayed.
    sample: Option<(Moment, u64, u64)>,
    /// What was written and replayed in the samples since its last stall, by their weights.
    weighed: (u64, u64),
}

/// What a mover does once its transaction has committed.
enum Then {
    Stop,
    Build(Shadowing, NodeId, Arc<Transition>),
    Watch(Shadowing, NodeId),
    Pause(Duration),
    /// The transaction is rolled back.
    CallOff(IndexId),
}

impl Coordinator {
    /// Has a tenant work toward `target`, whose partitions must exist, and abandon any earlier move.
    /// Call it until it is done: that is also what resumes it after a failure.
    /// Each new target has a higher `order`, from one, so that a late call for an old one changes nothing.
    /// Format 12 must be in force. Partitions that it has left should stay for a few minutes, to answer for their last commits.
    pub async fn relayout(
        &self,
        target: &Scheme,
        order: u64,
        insistence: MovePriority,
        hints: &[NodeId],
    ) -> Result<Progress, RouteError> {
        assert_eq!(target.check(), Ok(()));
        let request = Request::Rebuild(target.clone(), order, insistence);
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
    /// In a long round of replay the limit keeps doubling.
    pub fn limit_move_batches(&self, rows_max: usize) {
        self.batch_rows_max.store(rows_max.max(1), Ordering::Relaxed);
    }

    /// For a simulated fleet in format 11, which has no earlier build that could move its rows.
    pub fn move_in_any_format(&self) {
        self.moves_in_any_format.store(true, Ordering::Relaxed);
    }

    /// MOVE-11.
    pub fn can_move_rows(&self) -> bool {
        self.format() >= Format::TWELVE || self.moves_in_any_format.load(Ordering::Relaxed)
    }

    pub(crate) fn batch_rows_max(&self) -> usize {
        self.batch_rows_max.load(Ordering::Relaxed)
    }

    /// MOVE-11, for a directory that an earlier build leads.
    pub(crate) async fn refuse_relayout(&self, home: &Leader, order: u64) -> kv::Result<Progress> {
        let done = home.settled_state().await?.1.order == order;
        Ok(Progress {
            done,
            obstacle: (!done).then(|| NEEDS_UPGRADE.into()),
            ..Progress::default()
        })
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
        let done = !pursuit.running && layout.order == order;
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
    pub(crate) async fn own_party(
        self: &Arc<Self>,
        site: &Arc<CoordinatorState>,
    ) -> kv::Result<Branches> {
        let mut branches =
            Branches::new(site.clone(), self.clone(), None, site.leader.anchor(None).await?)?;
        branches.terms.version = None;
        branches.mark(Mark::LockTimeout(Some(LOCK_PATIENCE)));
        branches.intend_to_write().await?;
        Ok(branches)
    }
}

impl Builder {
    fn new(at: Shadowing, node: NodeId, heard_at: Moment) -> Builder {
        let (is_swamped, sample, weighed) = Default::default();
        Builder { at, node, heard_at, stage: Stage::Copying, is_swamped, sample, weighed }
    }

    /// MOVE-8. It is a stall if the tenant writes about as fast as that is replayed. A replay that stands still
    /// waits for something else, and the writers are to blame only if they swamp it meanwhile.
    fn is_outrun(&mut self, status: &Status, delay: Duration) -> bool {
        let (now, spooled, replayed) = (self.heard_at, status.spooled_bytes, status.replayed_bytes);
        // A tenant that rewrites all it has, again and again, would leave ever more to replay.
        let is_swamped = spooled.saturating_sub(replayed) > status.bytes.max(SWAMPED_BYTES_MIN);
        let least = if is_swamped { SWAMPED_INTERVAL_MIN } else { SAMPLE_INTERVAL_MIN };
        let is_catching_up = status.stage == Stage::CatchingUp;
        self.is_swamped = is_swamped;
        match self.sample {
            _ if !is_catching_up && !is_swamped => (self.sample, self.weighed) = (None, (0, 0)),
            Some((then, ..)) if now - then < least.max(delay * SAMPLE_INTERVAL_DELAYS) => {}
            last => {
                self.sample = Some((now, spooled, replayed));
                let since = last.map(|last| (spooled - last.1, replayed - last.2));
                let (written, replayed) = since.unwrap_or_default();
                // Then it is not enough to gain a little.
                let fifths = if is_swamped { 2 } else { 4 };
                let seconds = last.map_or(0.0, |last| (now - last.0).as_secs_f64());
                let fade = |it: u64| if is_swamped { 0 } else { it - it / SAMPLES_WEIGHED };
                let weighed = (fade(self.weighed.0) + written, fade(self.weighed.1) + replayed);
                let is_slow = weighed.0 * 5 >= weighed.1 * fifths;
                if replayed > 0 {
                    self.weighed = if is_slow { (0, 0) } else { weighed };
                }
                return is_catching_up && replayed > 0 && is_slow
                    || is_swamped && written as f64 > seconds * SWAMPED_BYTES_PER_SECOND_MAX;
            }
        }
        false
    }
}

impl Mover {
    fn new(
        coordinator: Arc<Coordinator>,
        site: Arc<CoordinatorState>,
        order: u64,
        target: Scheme,
    ) -> Mover {
        Mover {
            coordinator,
            site,
            order,
            target,
            builder: None,
            given_up: None,
            has_stalled: false,
            delay: Duration::ZERO,
            stalls_at_delay_max: 0,
            obstacle: None,
            failed_handovers: 0,
            long_fences: 0,
        }
    }

    async fn run(&mut self) -> kv::Result<()> {
        let (coordinator, site) = (self.coordinator.clone(), self.site.clone());
        while self.obstacle.is_none()
            && site.pursuit.lock().order == self.order
            && site.leader.layout().order < self.order
            && !site.leader.is_deposed()
        {
            // A copy and a comparison end however fast the tenant writes, unless that leaves too much to replay.
            let is_behind = self.builder.as_ref().is_some_and(|it| {
                it.is_swamped || matches!(it.stage, Stage::CatchingUp | Stage::Ready)
            });
            let delay = self.delay * u32::from(is_behind);
            if !coordinator.while_throttling(&site, delay, Box::pin(self.go_on())).await? {
                break;
            }
        }
        // Or the next call would not find it done.
        site.leader.await_rows().await
    }

    /// Says whether there is more to do.
    async fn go_on(&mut self) -> kv::Result<bool> {
        let (coordinator, site) = (self.coordinator.clone(), self.site.clone());
        match self.poll().await {
            None | Some(Stage::Ready) => {}
            Some(Stage::Differs(index)) => return self.call_off(index).await,
            Some(Stage::Obstructed(reason)) => return Err(kv::Error::TooLarge(reason)),
            Some(_) => return Ok(true),
        }
        // A leader that is draining would wait for one transaction after another.
        if site.leader.is_draining() || coordinator.must_spare(&site).await? {
            coordinator.env.sleep(FENCE_RETRY).await;
            return Ok(true);
        }
        let (at, node) = match self.take_turn().await? {
            Then::Stop => return Ok(false),
            Then::CallOff(index) => return self.call_off(index).await,
            Then::Pause(pause) => {
                coordinator.env.sleep(pause).await;
                return Ok(true);
            }
            Then::Watch(at, node) => (at, node),
            Then::Build(at, node, transition) => {
                site.leader.await_rows().await?;
                let begin =
                    NodeCall::Build(self.target.partitions[0], at, BuildCall::Begin(transition));
                // If that fails, so does the next poll.
                _ = coordinator.call_node::<()>(node, &begin).await;
                (at, node)
            }
        };
        self.builder = Some(Builder::new(at, node, coordinator.env.now()));
        Ok(true)
    }

    /// MOVE-10.
    async fn call_off(&mut self, index: IndexId) -> kv::Result<bool> {
        let (home, difference) = (self.site.leader.partition(), Difference::Copy { index });
        tracing::error!(%home, ?difference, "what a move has copied differs from its source");
        self.site.leader.change_checks(|checks| checks.note(difference)).await?;
        Err(kv::Error::TooLarge(DIFFERS.into()))
    }

    /// The builder's stage, unless there is none any longer.
    async fn poll(&mut self) -> Option<Stage> {
        let (builder, env) = (self.builder.as_mut()?, &self.coordinator.env);
        let poll = NodeCall::Build(self.target.partitions[0], builder.at, BuildCall::Poll);
        let status = match self.coordinator.call_node::<Status>(builder.node, &poll).await {
            Ok(status) => status,
            Err(error) => {
                env.sleep(POLL_RETRY).await;
                if error != kv::Error::StaleLayout
                    && env.now() - builder.heard_at < BUILDER_SILENCE_MAX
                {
                    return Some(Stage::Copying);
                }
                self.given_up = self.builder.take().map(|it| it.at); // BUILD-3
                return None;
            }
        };
        let Status { rows_seen, rows, .. } = status;
        self.site.pursuit.lock().progress = Progress { rows_seen, rows, ..Progress::default() };
        (builder.heard_at, builder.stage) = (env.now(), status.stage.clone());
        if builder.is_outrun(&status, self.delay) {
            self.stall(OUTRUN);
        }
        Some(status.stage)
    }

    async fn take_turn(&mut self) -> kv::Result<Then> {
        let cell = self.coordinator.own_party(&self.site).await?.enrol();
        let mut branches = cell.branches.lock().await;
        match self.step(&mut branches).await? {
            then @ Then::CallOff(_) => Ok(then),
            then => branches.commit(None).await.map(|()| then),
        }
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
        let (all, node) = (transition.partitions(), branches.here()?.move_builder().await?);
        let (entered, salvages) = branches.enter_move(&all).await?;
        let is_everywhere =
            |at: &Shadowing| entered.iter().all(|it| it.is_some_and(|it| it.is_same_move(*at)));
        let is_sound = record.order == self.order
            && record.salvages == salvages // MOVE-11
            && record.shadowing != self.given_up;
        let then = match record.shadowing.filter(|at| is_sound && is_everywhere(at)).zip(node) {
            Some((at, node)) if self.builder.as_ref().is_none_or(|it| it.at != at) => {
                Then::Watch(at, node)
            }
            Some((at, node)) => self.try_handover(branches, &transition, (at, node)).await?,
            None => {
                let (at, node) =
                    (Shadowing::new(branches.terms.owner.id), self.choose_builder().await);
                tracing::info!(home = %branches.anchor(), order = self.order, %node, "a move begins");
                branches.abandon_move(&record, &all).await?;
                branches.take_step(&all, ShadowStep::Begin(at)).await?;
                branches.here()?.set_move_builder(node);
                let (order, partitions) = (self.order, all.to_vec());
                record = Record { order, partitions, shadowing: Some(at), backlog: None, salvages };
                Then::Build(at, node, transition.into())
            }
        };
        record.shadowing = record.shadowing.filter(|_| !matches!(then, Then::Stop));
        branches.record(&record).map(|()| then)
    }

    /// A follower of the home, if one can be reached.
    async fn choose_builder(&self) -> NodeId {
        let (coordinator, mut nodes) = (&self.coordinator, self.site.leader.voters());
        nodes.retain(|&it| it != coordinator.me() && coordinator.cluster.is_linked(it));
        let first = coordinator.env.random_u64() as usize % nodes.len().max(1);
        nodes.rotate_left(first);
        let found = coordinator.call_any::<()>(&nodes, &NodeCall::Ping).await;
        found.map_or(coordinator.me(), |it| it.0)
    }

    /// MOVE-8.
    fn stall(&mut self, cause: &str) {
        if !std::mem::replace(&mut self.has_stalled, true) {
            return;
        }
        self.stalls_at_delay_max += u32::from(self.delay == DELAY_MAX);
        if self.stalls_at_delay_max > STALLS_AT_DELAY_MAX {
            self.obstacle = Some(cause.into());
        }
        self.delay = (2 * self.delay).clamp(DELAY_MIN, DELAY_MAX);
        let (home, delay) = (self.site.leader.partition(), self.delay);
        tracing::info!(%home, ?delay, "a move slows its tenant's writers");
    }

    /// MOVE-8, for a fence that was up for `held`, and under which too much was left to catch up with.
    fn stall_at_fence(&mut self, held: Duration) {
        self.stall(OUTRUN);
        if held >= LONG_FENCE && self.is_forced() {
            (self.delay, self.long_fences) = (DELAY_MAX, self.long_fences + 1);
            if self.long_fences >= LONG_FENCES_MAX {
                self.obstacle = Some(OUTRUN.into());
            }
        }
    }

    fn is_forced(&self) -> bool {
        self.failed_handovers >= FENCES_BEFORE_FORCE
    }

    async fn try_handover(
        &mut self,
        branches: &mut Branches,
        transition: &Transition,
        builder: (Shadowing, NodeId),
    ) -> kv::Result<Then> {
        let env = self.coordinator.env.clone();
        // Or it would all be copied under the fence.
        self.coordinator.inherit_backlogs(&self.site.leader, transition).await?;
        let began = env.now();
        let recorded: u32 = branches.here()?.move_fences(self.order).await?;
        self.failed_handovers = self.failed_handovers.max(recorded);
        if let Some(handovers) = self.fence(branches, transition, builder).await? {
            tracing::info!(home = %branches.anchor(), after = ?env.now() - began, "a move hands over");
            let differs = branches.hand_over(transition, handovers, self.order).await?;
            return Ok(differs.map_or(Then::Stop, Then::CallOff));
        }
        branches.broadcast(&transition.partitions(), Op::LowerFence).await?;
        self.failed_handovers += 1;
        branches.here()?.set_move_fences(self.order, self.failed_handovers);
        // The tenant gets at least as long as it was held up.
        Ok(Then::Pause(FENCE_RETRY.max(env.now() - began)))
    }

    /// MOVE-3, MOVE-6. It returns what to hand over if nothing is running, and all has been replayed.
    async fn fence(
        &mut self,
        branches: &mut Branches,
        transition: &Transition,
        (at, node): (Shadowing, NodeId),
    ) -> kv::Result<Option<Handovers>> {
        let (all, env) = (transition.partitions(), self.coordinator.env.clone());
        let (began, force) = (env.now(), self.is_forced());
        tracing::info!(home = %branches.anchor(), "a move raises the fence");
        if force && self.coordinator.must_spare(&self.site).await? {
            return Ok(None);
        }
        if !branches.raise_fences(&all, FENCE_PATIENCE, force).await? {
            if force {
                self.stall(NEVER_DRAINED);
            }
            return Ok(None);
        }
        let (sources, mut ends) = (branches.layout.partitions(), Vec::new());
        for (&source, reply) in sources.iter().zip(branches.ask_all(&sources, Ask::LogEnd).await?) {
            let Reply::LogEnd(end) = reply else { unreachable!("it was asked for") };
            ends.push((source, end));
        }
        // BUILD-1. They are a cut only if every fence still stood once all were read.
        if sources.len() > 1 {
            branches.broadcast(&sources, Op::Reconfirm).await?;
        }
        let (bytes_max, patience) = match force {
            true => (usize::MAX, FORCED_CATCH_UP_MAX),
            false => (LAST_ROUND_BYTES_MAX, LAST_CATCH_UP_MAX),
        };
        let finish =
            NodeCall::Build(self.target.partitions[0], at, BuildCall::Finish { ends, bytes_max });
        match env.timeout(patience, self.coordinator.call_node(node, &finish)).await {
            Ok(Ok(Some(handovers))) => return Ok(Some(handovers)),
            Ok(Err(_)) => {}
            Ok(Ok(None)) | Err(_) => self.stall_at_fence(env.now() - began),
        }
        Ok(None)
    }
}

impl Branches {
    fn record(&mut self, record: &Record) -> kv::Result<()> {
        self.here()?.set_move_progress(record);
        // The home takes part in the commit even if nothing else was written there.
        self.members.entry(self.anchor()).and_modify(|home| home.wrote = true);
        Ok(())
    }

    /// Says which move each of these partitions is in, and how often they have been salvaged in all.
    async fn enter_move(
        &mut self,
        all: &[PartitionId],
    ) -> kv::Result<(Vec<Option<Shadowing>>, u64)> {
        let (mut entered, mut salvages) = (Vec::new(), 0);
        for reply in self.ask_all(all, Ask::Enter).await? {
            let Reply::Entered(shadowing, own) = reply else { unreachable!("it was asked for") };
            entered.push(shadowing);
            salvages += own;
        }
        Ok((entered, salvages))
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

    /// Has the commit do that and change the layout, unless an index is not as its builder says.
    async fn hand_over(
        &mut self,
        transition: &Transition,
        handovers: Handovers,
        order: u64,
    ) -> kv::Result<Option<IndexId>> {
        let (all, coordinator) = (transition.partitions(), self.terms.coordinator.clone());
        assert!(order > self.layout.order, "MOVE-5: an order that was overtaken is handed over");
        assert!(transition.from == self.layout.scheme, "MOVE-2: the layout changed under a move");
        let retiring = all.iter().filter(|it| !transition.to.partitions.contains(it));
        let reports = retiring.map(|&it| coordinator.ask::<PartitionReport>(it, &Request::Report));
        try_join_all(reports).await?.into_iter().for_each(|report| self.tally += report.tally);
        let streamed_bytes =
            coordinator.inherit_backlogs(&self.terms.site.leader, transition).await?;
        if streamed_bytes > 0 {
            self.here()?.inherit_streamed_bytes(streamed_bytes);
        }
        let asks = handovers.into_iter().map(|(partition, it)| (partition, Ask::HandOver(it)));
        for reply in self.ask_each(asks.collect()).await? {
            if let Reply::Differs(index) = reply {
                return Ok(Some(index));
            }
        }
        let version = LayoutVersion(self.layout.version.0 + 1);
        let layout =
            Layout { version, order, scheme: transition.to.clone(), half_moved_from: None };
        self.broadcast(&all, Op::SetLayout(Box::new(layout))).await.map(|_| None)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that are stalls, if a megabyte is written in each, and so many kilobytes are replayed.
    fn stalls(replayed_kb: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut builder = Builder::new(Shadowing::new(1), NodeId(1), Moment::default());
        let (stage, (rows_seen, rows, spooled_bytes, replayed_bytes)) =
            (Stage::CatchingUp, Default::default());
        let mut status =
            Status { stage, rows_seen, rows, bytes: u64::MAX, spooled_bytes, replayed_bytes };
        let is_stall = |&(second, kb): &(u64, u64)| {
            builder.heard_at = Moment(Duration::from_secs(second));
            status.spooled_bytes += 1_000_000;
            status.replayed_bytes += kb * 1000;
            builder.is_outrun(&status, Duration::ZERO)
        };
        (0..).zip(replayed_kb).filter(is_stall).map(|it| it.0).collect()
    }

    /// MOVE-8.
    #[test]
    fn a_replay_that_gains_by_fits_and_starts_slows_no_writer() {
        assert_eq!(stalls([0, 9000, 6000, 300, 0, 500].into_iter().cycle().take(600)), [0; 0]);
    }

    #[test]
    fn one_that_no_longer_gains_soon_stalls_at_every_sample() {
        let stalls = stalls([4000; 300].into_iter().chain([1000; 100]));
        assert!(stalls[0] < 330 && stalls.iter().copied().eq(stalls[0]..400), "{stalls:?}");
    }
}
