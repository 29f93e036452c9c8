//! The task at the directory's leader that moves replicas to where they should be.
//!
//! Repair, draining and an operator's move are one thing here: record where a partition is going,
//! reshape it, and record that it is there. Each step can be repeated, and the steward keeps
//! nothing that matters, so its successor just looks at the records and carries on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_cluster::{Refusal, ReshapeError, RouteError, Shape};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{Leader, MovePriority};
use tokio::sync::{Notify, Semaphore};

use super::DirectoryLeader;
use super::reservation::Reservation;
use super::rows::{Rows, SHARED};
use crate::Result;
use crate::placement::Fleet;
use crate::record::{Change, Move, PartitionRecord, TenantRecord};

/// How long a node is silent before its replicas are rebuilt elsewhere. A restart takes less.
const LOST_AFTER: Duration = Duration::from_secs(60);
/// Enough that small partitions share their flushes. Each copy is paced by the node that sends it.
const MOVES_RUNNING_MAX: usize = 256;
/// A partition that is not known to be this small counts as so many.
const LARGE_MOVE: (u64, u32) = (4 << 20, 4);
const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// After this a move that has not finished is looked at afresh, and goes on if it still fits.
const RESHAPE_PATIENCE: Duration = Duration::from_secs(10);
/// After a longer break, silence is counted afresh: this node may have been the one that was away.
const WATCH_GAP_MAX: Duration = Duration::from_secs(5);
const TRIM_PAUSE: Duration = Duration::from_secs(600);

pub struct Reconciler {
    term: Mutex<Weak<Leader>>,
    nudges: Notify,
    slots: Arc<Semaphore>,
    running: Mutex<BTreeSet<Task>>,
    watch: Mutex<Watch>,
}

/// What the steward does only one of at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    Move(PartitionId),
    Split(TenantId),
    Reap(TenantId),
    CellMigration(TenantId),
    BackupJob(TenantId),
    ArchiveCheck(TenantId),
}

impl Default for Reconciler {
    fn default() -> Reconciler {
        let (term, nudges, running, watch) = Default::default();
        Reconciler {
            term,
            nudges,
            slots: Arc::new(Semaphore::new(MOVES_RUNNING_MAX)),
            running,
            watch,
        }
    }
}

impl Reconciler {
    pub fn lost(&self) -> BTreeSet<NodeId> {
        self.watch.lock().lost()
    }
}

/// The steward's sense of time. It outlives a term, since an idle directory begins many.
#[derive(Default)]
struct Watch {
    looked_at: Moment,
    trimmed_at: Moment,
    silent_since: BTreeMap<NodeId, Moment>,
}

impl Watch {
    /// Notes who is silent, and returns whether it is time to trim the feed.
    fn look(&mut self, now: Moment, silent: Vec<NodeId>) -> bool {
        if now - self.looked_at > WATCH_GAP_MAX {
            self.silent_since.clear();
        }
        let since = |node| (node, *self.silent_since.get(&node).unwrap_or(&now));
        (self.silent_since, self.looked_at) = (silent.into_iter().map(since).collect(), now);
        let is_trim_due = now - self.trimmed_at >= TRIM_PAUSE;
        if is_trim_due {
            self.trimmed_at = now;
        }
        is_trim_due
    }

    fn lost(&self) -> BTreeSet<NodeId> {
        let is_lost = |since| self.looked_at - since >= LOST_AFTER;
        self.silent_since.iter().filter(|&(_, &since)| is_lost(since)).map(|(&it, _)| it).collect()
    }
}

impl DirectoryLeader {
    pub(super) fn ensure_steward(&self) {
        // It is being founded, and may yet turn out to be an orphan.
        if self.agent().cell() != Some(self.cell()) {
            return;
        }
        let this_term = Arc::downgrade(&self.leader);
        let last_term = std::mem::replace(&mut *self.reconciler().term.lock(), this_term.clone());
        if !last_term.ptr_eq(&this_term) {
            (*self.directory.census.lock(), *self.autopilot().packing()) = Default::default();
            *self.autopilot().monitor() = Default::default();
            self.monitoring().begin_watching();
            let controller = self.clone();
            let rounds = self.for_term(async move {
                if let Err(error) = controller.autopilot().recall_spare_nodes().await {
                    tracing::debug!(%error, "could not read which nodes are spare");
                }
                let (autopilot, root) = (controller.autopilot(), controller.as_root());
                tokio::join!(
                    biased;
                    controller.keep_watch(),
                    controller.make_rounds(),
                    autopilot.run(),
                    controller.liaise(),
                    root.remind_silent_cells(),
                    controller.keep_calendar(),
                    controller.keep_archived(),
                    controller.keep_checking_archives(),
                    controller.keep_scrubbing(),
                    controller.keep_noting_departures(),
                    controller.keep_noting_successions(),
                    controller.keep_vouching(),
                    controller.purge_when_due(),
                    controller.erase_when_cleared(),
                    controller.remove_archives_when_due(),
                );
            });
            self.cluster().env().spawn_in_background(rounds);
        }
    }

    /// Has the steward look at a change now rather than at its next round.
    pub(super) fn nudge_steward(&self) {
        self.reconciler().nudges.notify_one();
    }

    fn reconciler(&self) -> &Reconciler {
        &self.directory.reconciler
    }

    fn spawn_for_term(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.cluster().env().spawn_boxed(self.for_term(task));
    }

    /// Ends `task` with the term, so that it cannot pull against the next leader's reconciler.
    fn for_term(&self, task: impl Future<Output = ()> + Send + 'static) -> BoxFuture<'static, ()> {
        let leader = self.leader.clone();
        Box::pin(async move {
            tokio::select! {
                biased;
                () = leader.deposed() => {}
                () = task => {}
            }
        })
    }

    async fn keep_watch(&self) {
        let env = self.cluster().env();
        loop {
            let linked = self.agent().linked();
            let mut silent: Vec<_> = self.agent().mirror.read().members.keys().copied().collect();
            silent.retain(|node| !linked.contains(node));
            let is_trim_due = self.reconciler().watch.lock().look(env.now(), silent);
            if is_trim_due && let Err(error) = self.trim_feed().await.and(self.trim_orders().await)
            {
                tracing::debug!(%error, "could not trim the feed and the orders");
            }
            env.sleep(ROUND_PAUSE).await;
        }
    }

    async fn make_rounds(&self) {
        let mirror = &self.agent().mirror;
        // The circumstances in which there was last nothing to do. While they last, a round is free.
        let (mut settled, mut survey_at) = (None, Moment::default());
        loop {
            let nudge = self.reconciler().nudges.notified();
            if self.cluster().env().timeout(ROUND_PAUSE, nudge).await.is_ok() {
                // Should this fail, a later round sees the change.
                _ = mirror.catch_up(ROUND_PAUSE).await;
            }
            let generation = mirror.generation();
            let circumstances = (generation, self.leader.voters(), self.mirrored_fleet());
            if settled.as_ref() != Some(&circumstances) {
                let now = self.cluster().env().now();
                let is_survey = now >= survey_at;
                if is_survey {
                    survey_at = now + mirror.survey_pause();
                }
                let restless = || mirror.read().restless.values().cloned().collect();
                let tenants = if is_survey { mirror.tenants() } else { restless() };
                let found_work = self.round(&circumstances.2, tenants).await;
                settled = (is_survey && !found_work).then_some(circumstances);
            }
        }
    }

    async fn round(&self, fleet: &Fleet, tenants: Vec<Arc<TenantRecord>>) -> bool {
        let mended = fleet.mend(&self.leader.state().members.lasting_voters());
        let mut found_work =
            mended != self.leader.voters() || !self.leader.state().members.learners.is_empty();
        if found_work {
            self.launch_directory_move(mended).await;
        }
        let mut moves: Vec<_> = tenants
            .iter()
            .flat_map(|record| record.partitions.iter().map(move |it| (record, it)))
            .collect();
        moves.retain(|(_, partition)| fleet.next_move(partition).is_some());
        moves.sort_by_key(|(_, partition)| partition.moving.is_none());
        for (record, &PartitionRecord { id, .. }) in moves {
            found_work = true;
            self.launch(Task::Move(id), self.clone().move_partition(record.name.clone(), id)).await;
        }
        for record in tenants {
            found_work |= record.splitting;
            if record.retired().next().is_some() {
                found_work = true;
                self.launch(Task::Reap(record.id), self.clone().reap(record.clone())).await;
            }
            if record.has_chore_to_do() {
                found_work = true;
                self.launch(Task::BackupJob(record.id), self.clone().do_chore(record.clone()))
                    .await;
            }
            if record.arriving_from().is_some_and(|from| !self.agent().cells().contains(&from)) {
                found_work = true;
                self.launch(
                    Task::CellMigration(record.id),
                    self.clone().end_arrival(record.clone()),
                )
                .await;
            }
            if record.splitting {
                self.launch(Task::Split(record.id), self.clone().carry_out_split(record)).await;
            }
        }
        for record in self.agent().mirror.departures() {
            found_work = true;
            self.launch(Task::CellMigration(record.id), self.clone().see_off(record)).await;
        }
        for node in fleet.nodes().filter(|node| node.is_gone() && node.load == 0) {
            found_work = true;
            if let Err(error) = self.strike_off(node.id()).await {
                tracing::debug!(node = %node.id(), %error, "could not strike a node off");
            }
        }
        found_work
    }

    pub(super) fn is_running(&self, task: &Task) -> bool {
        self.reconciler().running.lock().contains(task)
    }

    /// Starts a task, unless it is already running. A move first waits until there is room.
    pub(super) async fn launch(
        &self,
        task: Task,
        work: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let Some(running) = Running::claim(self.clone(), task) else { return };
        // Splits take none, since they last long and must not keep repairs waiting.
        let is_small = |id| {
            let census = self.directory.census.lock();
            census.profile(id).is_some_and(|it| it.stored_bytes <= LARGE_MOVE.0)
        };
        let slots = match task {
            Task::Move(id) if is_small(id) => 1,
            Task::Move(_) => LARGE_MOVE.1,
            _ => 0,
        };
        let slot = self.reconciler().slots.clone().acquire_many_owned(slots).await;
        self.spawn_for_term(async move {
            match work.await {
                Ok(()) => running.controller.nudge_steward(),
                Err(error) => tracing::info!(?task, %error, "this will be tried again"),
            }
            drop(slot);
        });
    }

    /// The directory needs no record of its own moves: its leader knows its voters.
    pub(super) async fn launch_directory_move(&self, voters: Vec<NodeId>) {
        let (controller, to, id) =
            (self.clone(), Move { voters, lead: None }, self.leader.partition());
        let work = async move {
            controller.revise_bystanders(BTreeSet::new()).await?; // PURGE-1
            Ok(controller.reshape(id, &[], &to, MovePriority::Firm).await?)
        };
        self.launch(Task::Move(id), work).await;
    }

    async fn move_partition(self, name: Arc<str>, id: PartitionId) -> Result<()> {
        let Some((planned, wanted)) = self.record_intent(&name, id).await? else { return Ok(()) };
        self.confirm_arrival(&name, &planned).await?;
        let insistence = self.insistence_of(&name, id, &wanted).await?;
        let holders = Vec::from_iter(planned.holders());
        // The leader may lack a fact that this node has, and a new plan would then be the same.
        let is_hopeless = |reason, voters: &[NodeId]| {
            let fleet = self.mirrored_fleet();
            // A partition that has strayed into another cell must not be told to stay there (STRAY-3).
            let is_here = voters.iter().all(|&voter| fleet.nodes().any(|it| it.id() == voter));
            !matches!(reason, Refusal::UnknownZone(_))
                && is_here
                && fleet.check_move(voters, &wanted.voters).is_err()
        };
        let reshaped = tokio::select! {
            biased;
            reshaped = self.reshape(id, &holders, &wanted, insistence) => reshaped,
            () = self.await_giving_up(&name, &planned) => return Ok(()),
        };
        let kept = match reshaped {
            Ok(()) => None,
            // The fleet has changed since the move was planned. The next is planned from what is.
            Err(ReshapeError::Refused { reason, voters }) if is_hopeless(reason, &voters) => {
                tracing::warn!(partition = %id, %reason, "a move is refused, and given up");
                Some(voters)
            }
            Err(error) => return Err(error.into()),
        };
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.tenant(&name).await? else { return Ok(()) };
        let lead = wanted.lead.filter(|_| record.is_split());
        let Some(partition) = record.partition_mut(id).filter(|now| now.moving == planned.moving)
        else {
            return Ok(());
        };
        if let Some(voters) = kept {
            partition.steer(Move { voters, lead: None });
        } else {
            (partition.replicas, partition.moving) = (wanted.voters, None);
            lead.into_iter().for_each(|lead| partition.put_first(lead));
            partition.abandoned.clear();
            record.moves_done += 1;
        }
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// Resolves if the partition is told to keep the replicas that it has, in place of the move that was `planned`.
    async fn await_giving_up(&self, name: &str, planned: &PartitionRecord) {
        let is_given_up = |now: &PartitionRecord| {
            let is_left = |it: &NodeId| now.abandoned.contains(it);
            planned.destined().iter().any(is_left)
                && now.destined().iter().all(|it| planned.replicas.contains(it))
        };
        loop {
            self.cluster().env().sleep(ROUND_PAUSE).await;
            let record = self.agent().mirror.tenant(name);
            if record.is_some_and(|it| it.partition(planned.id).is_some_and(is_given_up)) {
                return;
            }
        }
    }

    /// An operator's order holds its tenant, and a move within the cell that names no leader is a
    /// repair. The rest is the autopilot's, and can wait unless its leader's node is slow.
    async fn insistence_of(
        &self,
        name: &str,
        id: PartitionId,
        wanted: &Move,
    ) -> Result<MovePriority> {
        let now = self.cluster().env().wall_clock();
        let record = Rows::locking(&self.leader).await?.tenant(name).await?;
        let is_awaited = record
            .is_none_or(|it| it.is_held(now) || wanted.lead.is_none() && it.migration.is_none());
        let leader = self.directory.census.lock().leader(id);
        let is_urgent = leader.is_some_and(|node| self.autopilot().monitor().is_slow(node));
        Ok(if is_awaited || is_urgent { MovePriority::Firm } else { MovePriority::Sparing })
    }

    /// Decides from the directory itself, since the mirror that raised the alarm may be behind.
    async fn record_intent(
        &self,
        name: &str,
        id: PartitionId,
    ) -> Result<Option<(PartitionRecord, Move)>> {
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.tenant(name).await? else { return Ok(None) };
        let Some(partition) = record.partition_mut(id) else { return Ok(None) };
        let fleet = self.fleet(rows.members(SHARED).await?);
        let Some(wanted) = fleet.next_move(partition) else { return Ok(None) };
        if partition.moving.as_deref() == Some(&wanted) {
            return rows.conclude(Ok(Some((partition.clone(), wanted)))).await;
        }
        let is_new = |voter: &&NodeId| partition.holders().all(|holder| holder != **voter);
        let newcomers = wanted.voters.iter().filter(is_new).copied().collect();
        let reservation = Reservation::new(self.clone(), newcomers);
        partition.steer(wanted.clone());
        let planned = partition.clone();
        rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
        reservation.hand_to_mirror();
        Ok(Some((planned, wanted)))
    }

    /// Gives up as soon as one of the new voters falls silent, or a better one is to be had, since the move
    /// may then not fit.
    async fn reshape(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        to: &Move,
        insistence: MovePriority,
    ) -> Result<(), ReshapeError> {
        let cluster = self.cluster();
        let involved = [hints, &to.voters, &self.leader.voters()].concat();
        let zones = self.mirrored_fleet().zones(|node| involved.contains(&node.id())).of;
        let shape = Shape { voters: to.voters.clone(), lead: to.lead, insistence, zones };
        let linked = || &self.agent().linked() & &to.voters.iter().copied().collect();
        let at_first = linked();
        // It would wait in vain for a voter that was silent from the start.
        let is_outdated = || {
            let (fleet, linked) = (self.mirrored_fleet(), linked());
            let stays = |voter: &NodeId| {
                fleet.nodes().any(|it| it.id() == *voter) && fleet.mend(&to.voters).contains(voter)
            };
            to.voters.iter().any(|it| !linked.contains(it) && !stays(it))
        };
        let setback = async {
            loop {
                cluster.env().sleep(ROUND_PAUSE).await;
                if !linked().is_superset(&at_first) || is_outdated() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            done = cluster.reshape(partition, hints, &shape, RESHAPE_PATIENCE) => done,
            () = setback => Err(RouteError::Lost.into()),
        }
    }
}

/// Marks a task as running, until it is dropped.
struct Running {
    controller: DirectoryLeader,
    task: Task,
}

impl Running {
    fn claim(controller: DirectoryLeader, task: Task) -> Option<Running> {
        let is_new = controller.reconciler().running.lock().insert(task);
        is_new.then(|| Running { controller, task })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.controller.reconciler().running.lock().remove(&self.task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_lost_after_a_silence_that_was_watched_throughout() {
        let (mut watch, node) = (Watch::default(), NodeId(7));
        let mut lost_after = |seconds: std::ops::Range<u64>, silent: &[NodeId]| {
            seconds.for_each(|it| _ = watch.look(Moment(Duration::from_secs(it)), silent.to_vec()));
            watch.lost().contains(&node)
        };
        assert!(!lost_after(0..60, &[node]));
        assert!(lost_after(60..61, &[node]));
        assert!(!lost_after(61..62, &[]));
        assert!(!lost_after(62..100, &[node]));
        assert!(!lost_after(200..260, &[node]), "nobody watched from 100 to 200");
        assert!(lost_after(260..261, &[node]));
    }
}
