//! The task that owns the host: events in, effects out, and no decision of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use rookery_layout::PartitionId;
use rookery_multiraft::{
    DiskOrigin, Effect, Envelope, Event, Host, Job, Purpose, Shortage, StartupScan, TICK, View,
};
use rookery_runtime::{Caller, Lane, Moment, NodeId, Service, ServiceId, format};
use rookery_storage::{Log, Store};
use rookery_transaction::{Checks, Leader, NodeState};
use tokio::sync::mpsc;

use crate::Cluster;
use crate::dispatch::Found;
use crate::room::Reporter;

/// Events that share one round of effects, and so their envelopes and their log write.
const BATCH_EVENTS_MAX: usize = 1024;
/// A timer may end a little early, and is not set again for less than this.
const ALARM_MIN: Duration = Duration::from_micros(20);
const TICKS_PER_TENDING: u64 = 10;

pub(crate) type Question = Box<dyn FnOnce(&Host) + Send>;

#[derive(Clone)]
pub(crate) struct Disk {
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
}

pub(crate) async fn run(
    cluster: Arc<Cluster>,
    disk: Disk,
    (origin, loaded_max): (DiskOrigin, usize),
    mut events: mpsc::UnboundedReceiver<Event>,
    mut questions: mpsc::UnboundedReceiver<Question>,
) {
    let (env, surveyed) = (&cluster.env, disk.clone());
    let survey = move || {
        let survey = StartupScan::take(&*surveyed.log, &*surveyed.store)?;
        let accusation = |partition| {
            let nodes = Checks::stored(partition, &*surveyed.store).ok()?.accused();
            (!nodes.is_empty()).then_some(Event::Accused { partition, nodes })
        };
        Ok((Vec::from_iter(survey.partitions().filter_map(accusation)), survey))
    };
    let (accusations, survey) = match env.offload(survey).await {
        Ok(found) => found,
        Err(error) => return cluster.fail(error),
    };
    let mut host = Host::new(cluster.network.me(), origin, survey, env.random_u64(), env.now());
    host.keep_loaded(loaded_max);
    accusations.into_iter().for_each(|it| host.step(env.now(), it));
    if !disk.store.uncompared().is_empty() {
        env.spawn(cluster.clone().verify_uncompared());
    }
    cluster.network.serve(ServiceId::Replication, Arc::new(Inbox(cluster.clone())));
    env.spawn(tick(cluster.clone()));
    let (brief_jobs, queue) = mpsc::unbounded_channel();
    env.spawn_urgently(Box::pin(run_brief_jobs(cluster.clone(), disk.clone(), queue)));
    let mut batch = Vec::new();
    let mut alarm: Option<(Moment, BoxFuture<'static, ()>)> = None;
    while cluster.failure.get().is_none() {
        tokio::select! {
            biased;
            Some(question) = questions.recv() => {
                // The process may have been paused, and the host must notice that before it answers.
                host.step(env.now(), Event::Alarm);
                question(&host);
            }
            _ = events.recv_many(&mut batch, BATCH_EVENTS_MAX) => {}
            Some(()) = OptionFuture::from(alarm.as_mut().map(|(_, timer)| timer)) => {
                alarm = None;
                batch.push(Event::Alarm);
            }
        }
        let now = env.now();
        host.batch_by(env.batching_percent());
        host.prefetch(batch.iter().filter_map(|event| match event {
            Event::Propose { partition, .. } | Event::Confirm { partition, .. } => Some(*partition),
            _ => None,
        }));
        for event in batch.drain(..) {
            host.step(now, event);
        }
        for effect in host.flush() {
            match effect {
                Effect::Run(job) if job.is_brief() => _ = brief_jobs.send(job),
                effect => cluster.carry_out(effect, &disk),
            }
        }
        if cluster.is_short_of_memory.load(Relaxed) != host.is_short_of_memory() {
            cluster.is_short_of_memory.store(host.is_short_of_memory(), Relaxed);
        }
        if cluster.is_cold() && !host.is_cold() {
            cluster.is_warm.store(true, Relaxed);
        }
        // An alarm that is too early does no harm, so most deadlines need no timer of their own.
        if let Some(deadline) = host.deadline()
            && alarm.as_ref().is_none_or(|&(set_for, _)| deadline < set_for)
        {
            alarm = Some((deadline, env.sleep((deadline - now).max(ALARM_MIN))));
        }
    }
    for leader in std::mem::take(&mut *cluster.leaders.write()).values() {
        leader.on_deposed();
    }
}

/// They are a third of the work for all replicas, which would otherwise be one core's. A replica has one at most.
async fn run_brief_jobs(cluster: Arc<Cluster>, disk: Disk, mut jobs: mpsc::UnboundedReceiver<Job>) {
    while let Some(job) = jobs.recv().await {
        match job.try_run(&*disk.log, &*disk.store) {
            Ok(Some(done)) => cluster.tell(Event::Done(done)),
            Ok(None) => cluster.run(job, disk.clone()),
            Err(error) => return cluster.fail(error),
        }
    }
}

async fn tick(cluster: Arc<Cluster>) {
    let linked = || cluster.network.linked_ids();
    let (mut reporter, mut is_crowded) = (Reporter::default(), false);
    for ticks in 1_u64.. {
        let told = linked();
        reporter.tick(&cluster, &told, ticks);
        cluster.hand_over_for_room();
        cluster.tell(Event::Tick { linked: told.clone() });
        if std::mem::replace(&mut is_crowded, cluster.pace.is_crowded()) != is_crowded {
            cluster.tell(Event::Crowded(is_crowded));
        }
        cluster.pace.review(cluster.env.now());
        if ticks.is_multiple_of(TICKS_PER_TENDING) {
            let (now, is_short) = (cluster.env.now(), cluster.is_short_of_memory.load(Relaxed));
            for leader in cluster.leaders.read().values() {
                leader.tend(now);
                leader.tend_sequences(now, is_short);
            }
            cluster.consistency.expire(now);
            cluster.expire_exports(now);
            cluster.former_leaders.lock().retain(|_, leaders| {
                leaders.retain(|leader| leader.strong_count() > 0);
                !leaders.is_empty()
            });
            cluster.waiting.lock().retain(|_, waiters| {
                waiters.retain(|waiter| !waiter.is_closed());
                !waiters.is_empty()
            });
        }
        // No election can start until the host has heard that the leader's node is gone.
        let change = async {
            cluster.call_lost.notified().await;
            while linked() == told {
                cluster.call_lost.notified().await;
            }
        };
        futures::future::select(std::pin::pin!(change), cluster.env.next_tick(TICK)).await;
    }
}

impl Cluster {
    fn carry_out(self: &Arc<Self>, effect: Effect, disk: &Disk) {
        match effect {
            Effect::Send { to, envelope } => {
                self.network.send(to, ServiceId::Replication, format::encode(&envelope).into());
            }
            Effect::Run(job) => match job.copied_bytes() {
                Some((partition, bytes, purpose)) => {
                    self.leader(partition).inspect(|leader| leader.meter().count_copy(bytes));
                    self.run_paced(job, bytes, purpose, disk.clone());
                }
                None => self.run(job, disk.clone()),
            },
            Effect::Leading { partition, term, state } => {
                self.review_accused(&View::new(partition, state.clone(), disk.store.snapshot()));
                let (env, store, host) =
                    (self.env.clone(), disk.store.clone(), self.events.clone());
                let (disks, waits) = (self.disks.clone(), self.waits.clone());
                let node = NodeState {
                    disks,
                    waits,
                    format: self.format.clone(),
                    present_leaders: self.present_leaders.clone(),
                };
                let leader = Leader::new(partition, term, state, env, store, node, host);
                self.leaders.write().insert(partition, leader.clone());
                self.answer_waiters(partition, &Found::Here(leader));
            }
            Effect::Applied { view, commands } => {
                self.leading(view.partition).on_applied(view, commands)
            }
            Effect::Checksum { id, view } => {
                self.review_accused(&view);
                self.consistency.keep(id, view, self.env.now());
            }
            Effect::Confirmed { partition, round } => self.leading(partition).on_confirmed(round),
            Effect::Partners { partition, nodes } => self.leading(partition).on_partners(nodes),
            Effect::Witness { partition, word } => match word {
                Some(word) => drop(self.witnessed.write().insert(partition, word)),
                None => drop(self.witnessed.write().remove(&partition)),
            },
            Effect::Deposed { partition } => {
                let leader = self.leading(partition);
                leader.on_deposed();
                if !leader.is_idle() {
                    self.former_leaders
                        .lock()
                        .entry(partition)
                        .or_default()
                        .push(Arc::downgrade(&leader));
                }
                self.leaders.write().remove(&partition);
            }
            Effect::Elsewhere { partition, leader } => {
                self.answer_waiters(partition, &Found::Elsewhere(leader))
            }
            Effect::CopyFiles { partition } => self.copy_files(partition),
            Effect::Gone { partition } => self.answer_waiters(partition, &Found::Gone),
        }
    }

    fn run(self: &Arc<Self>, job: Job, disk: Disk) {
        let (cluster, began) = (self.clone(), job.writes_log().then(|| self.env.now()));
        let can_wait = job.can_wait();
        let work = Box::new(move || match job.run(&*disk.log, &*disk.store) {
            Ok(done) => {
                began.inspect(|&began| cluster.delays.log_writes.count(cluster.env.now() - began));
                cluster.tell(Event::Done(done));
            }
            Err(error) => cluster.fail(error),
        });
        match began {
            Some(_) => self.env.offload_boxed_to(Lane::Log, work),
            None if can_wait => self.env.offload_boxed_to(Lane::Bulk, work),
            None => self.env.offload_boxed(work),
        }
    }

    fn run_paced(self: &Arc<Self>, job: Job, bytes: usize, purpose: Purpose, disk: Disk) {
        let cluster = self.clone();
        self.env.spawn(async move {
            cluster.rest(cluster.env.now(), bytes, purpose).await;
            cluster.run(job, disk);
        });
    }

    fn leading(&self, partition: PartitionId) -> Arc<Leader> {
        self.leaders.read().get(&partition).expect("the host reports only while it leads").clone()
    }

    pub(crate) fn answer_waiters(&self, partition: PartitionId, found: &Found) {
        for waiter in self.waiting.lock().remove(&partition).into_iter().flatten() {
            let _ = waiter.send(found.clone());
        }
    }
}

struct Inbox(Arc<Cluster>);

impl Service for Inbox {
    /// Says how far this node has applied a partition's log.
    fn answer(&self, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(partition) = format::decode(&request) else { return Bytes::new() };
            format::encode(&self.0.ask(move |host| host.applied(partition)).await).into()
        })
    }

    fn receive(&self, from: NodeId, message: Bytes) {
        match format::decode::<Envelope>(&message) {
            // Its leaders did not count with a node that was away, and now catch it up.
            Ok(envelope) => self.0.tell(match self.0.room().filter(|room| room.is_short()) {
                Some(room) => {
                    let shortage =
                        Box::new(Shortage { room, has_plenty: self.0.disks.have_plenty() });
                    Event::ReceivedShortOfRoom { from, envelope: envelope.into(), shortage }
                }
                None => Event::Received { from, envelope },
            }),
            Err(error) => tracing::warn!(%from, %error, "dropped a message from a peer"),
        }
    }
}
