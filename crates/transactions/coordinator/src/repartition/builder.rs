//! Building a tenant's next layout from its rows at one cut, and the commits that follow.
//!
//! One node does that, beside a follower of the home. It reads followers (`replicas`), decides where each row goes
//! (`placer`), and fills the partitions' `shadows`, or for a few rows an `exchange`. It goes through the rows
//! (`copy`) while it keeps the logs (`spool`), lays those over them (`replay`), and checks the result (`comparison`).
//! Then it follows the logs closely until the home has handed over.
//!
//! BUILD-1. A *cut* is one entry of each source's log, such that every commit is before all of them or after all.
//! BUILD-2. After each round, what has been built is what the sources had at a cut or at a closed timestamp.
//! BUILD-3. It stores nothing of its own. If it fails, or a view or a log that it needs is lost, the move begins
//!          again. A leader's failure only holds it up, and so does that of one follower in two.
//! BUILD-4. No replica gives it an entry once the move is over there, so nothing after a handover reaches a
//!          partition that has only prepared that.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use rookery_commits::MissingRun;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{PartitionId, Transition};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{FillPart, Shadowing, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, oneshot};

use super::copy::{moved_shelves, rows_of};
use super::exchange::Exchange;
use super::first_places::Room;
use super::leader_asks::{BuilderAsk, Handover, PinEntry};
use super::placer::Placer;
use super::replay::{Ends, Length, read_through};
use super::replicas::{Pinned, Readers, Shelf, is_placed};
use super::shadows::Shadows;
use super::spool::{Round, Spool};
use crate::Coordinator;
use crate::two_phase::participant::{Request, reply};

/// A builder of which the home has asked nothing for this long gives up.
const LEASE: Duration = Duration::from_secs(60);
/// A question about its stage is answered when that changes, or after this long.
const POLL_PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const SPOOL_PAUSE: Duration = Duration::from_millis(100);
pub(crate) const ROUND_PAUSE: Duration = Duration::from_millis(20);
/// How long a cut may keep the gates closed: the first, and any.
const CLOSURE_MIN: Duration = Duration::from_millis(200);
const CLOSURE_MAX: Duration = Duration::from_secs(10);

/// From the home's leader.
#[derive(Serialize, Deserialize)]
pub(crate) enum BuildCall {
    Begin(Arc<Transition>),
    /// It is answered with a [`Status`].
    Poll,
    /// Under the fence. It is answered with each partition's [`Handover`], unless more than so much is left to replay.
    Finish {
        ends: Ends,
        bytes_max: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Status {
    pub stage: Stage,
    pub rows_seen: u64,
    pub rows: u64,
    /// Of the sources, at the cut.
    pub bytes: u64,
    /// All the commits that it has read of the logs, and has replayed of those.
    pub spooled_bytes: u64,
    pub replayed_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Copying,
    CatchingUp,
    Comparing,
    /// It has been compared, and the last round was short.
    Ready,
    Differs(IndexId),
    /// To begin again would not help.
    Obstructed(String),
}

#[derive(Debug)]
pub(crate) enum Failure {
    Interrupted(kv::Error),
    Differs(IndexId),
    /// EXCHANGE-2.
    Outgrown,
}

pub(crate) type Handovers = BTreeMap<PartitionId, Handover>;

/// Some changes of one index, or some of its rows, and the partition that they are from.
pub(crate) struct Stretch {
    pub source: PartitionId,
    pub part: FillPart,
}

pub(crate) enum Sink {
    Shadows(Shadows),
    Exchange(Arc<Mutex<Exchange>>),
}

/// The moves that a node is building.
#[derive(Default)]
pub(crate) struct Builds {
    running: Mutex<Vec<Arc<Build>>>,
    /// What their tables of first places take.
    memory_bytes: Arc<AtomicUsize>,
}

/// What can be learned of a builder without waiting for it.
pub(crate) struct Build {
    pub at: Shadowing,
    transition: Arc<Transition>,
    stage: Mutex<Stage>,
    changed: Notify,
    /// The home has been told why it has ended.
    heard: Notify,
    polled_at: Mutex<Moment>,
    rows_seen: AtomicU64,
    rows: AtomicU64,
    bytes: AtomicU64,
    spooled_bytes: Arc<AtomicU64>,
    pub replayed_bytes: AtomicU64,
    finishes: mpsc::Sender<Finish>,
}

struct Finish {
    ends: Ends,
    bytes_max: usize,
    answer: oneshot::Sender<Handovers>,
}

/// All that is built on one cut.
pub(crate) struct Attempt<'a> {
    pub coordinator: &'a Arc<Coordinator>,
    pub build: &'a Build,
    pub sink: &'a Sink,
    pub placer: Arc<Placer>,
    pub spools: tokio::sync::Mutex<Vec<Spool>>,
    /// All that the tenant has had since the cut.
    pub indexes: Mutex<BTreeSet<IndexId>>,
    /// COMPARE-2.
    pub copied_from: BTreeMap<PartitionId, NodeId>,
}

impl From<kv::Error> for Failure {
    fn from(error: kv::Error) -> Failure {
        Failure::Interrupted(error)
    }
}

impl From<MissingRun> for Failure {
    fn from(_: MissingRun) -> Failure {
        unreachable!("SPOOL-2: a round lacks a run")
    }
}

impl BuildCall {
    pub async fn answer(
        self,
        coordinator: &Arc<Coordinator>,
        home: PartitionId,
        at: Shadowing,
    ) -> Bytes {
        let env = &coordinator.env;
        // Another tenant's move may have the same id.
        let is_meant = |it: &&Arc<Build>| (it.home(), it.at) == (home, at);
        let build = coordinator.builds.running.lock().iter().find(is_meant).cloned();
        match (self, build) {
            (BuildCall::Begin(transition), None) => {
                coordinator.start_building(at, transition);
                reply(Ok(()))
            }
            (BuildCall::Poll, Some(build)) => {
                *build.polled_at.lock() = env.now();
                let changed = build.changed.notified();
                if matches!(
                    *build.stage.lock(),
                    Stage::Copying | Stage::CatchingUp | Stage::Comparing
                ) {
                    env.timeout(POLL_PATIENCE, changed).await.ok();
                }
                let status = build.status();
                if matches!(status.stage, Stage::Differs(_) | Stage::Obstructed(_)) {
                    build.heard.notify_one();
                }
                reply(Ok(status))
            }
            (BuildCall::Finish { ends, bytes_max }, Some(build)) => {
                let (answer, handovers) = oneshot::channel();
                drop(build.finishes.try_send(Finish { ends, bytes_max, answer }));
                reply(Ok(handovers.await.ok()))
            }
            _ => reply(Err::<(), _>(kv::Error::StaleLayout)),
        }
    }
}

impl Coordinator {
    fn start_building(self: &Arc<Self>, at: Shadowing, transition: Arc<Transition>) {
        let (finishes, asked) = mpsc::channel(1);
        let (changed, heard, rows_seen, rows, bytes, spooled_bytes, replayed_bytes) =
            Default::default();
        let (stage, polled_at) = (Mutex::new(Stage::Copying), Mutex::new(self.env.now()));
        let build = Arc::new(Build {
            at,
            transition,
            stage,
            changed,
            heard,
            polled_at,
            rows_seen,
            rows,
            bytes,
            spooled_bytes,
            replayed_bytes,
            finishes,
        });
        self.builds.running.lock().push(build.clone());
        let coordinator = self.clone();
        self.env.spawn(async move {
            let Err(failure) = tokio::select! {
                biased;
                lapsed = build.await_lapse(&coordinator) => lapsed,
                ended = Box::pin(build.run(&coordinator, asked)) => ended,
            };
            let home = build.home();
            tracing::info!(%home, ?failure, "a move's builder ends");
            let verdict = match failure {
                Failure::Differs(index) => Some(Stage::Differs(index)),
                Failure::Interrupted(kv::Error::TooLarge(reason)) => Some(Stage::Obstructed(reason)),
                Failure::Interrupted(kv::Error::NoRoomToSpill(_)) => Some(Stage::Obstructed(
                    "there was no room for its temporary files; add a node, or free some of the disks".into(),
                )),
                _ => None,
            };
            if let Some(verdict) = verdict {
                build.enter(verdict);
                _ = coordinator.env.timeout(LEASE, build.heard.notified()).await;
            }
            coordinator.builds.running.lock().retain(|it| !Arc::ptr_eq(it, &build));
            build.changed.notify_waiters();
        });
    }

    /// Asks a partition's leader until one answers, or says that the move is over.
    pub(crate) async fn ask_patiently<T: DeserializeOwned>(
        &self,
        partition: PartitionId,
        ask: BuilderAsk,
    ) -> kv::Result<T> {
        let request = Request::Build(ask);
        loop {
            match self.ask(partition, &request).await {
                Err(error) if error != kv::Error::StaleLayout && error.is_retryable() => {
                    self.env.sleep(RETRY_PAUSE).await;
                }
                answer => return answer,
            }
        }
    }
}

impl Build {
    fn home(&self) -> PartitionId {
        self.transition.from.partitions[0]
    }

    fn status(&self) -> Status {
        let [rows_seen, rows, bytes, spooled_bytes, replayed_bytes] =
            [&self.rows_seen, &self.rows, &self.bytes, &self.spooled_bytes, &self.replayed_bytes]
                .map(|it| it.load(Relaxed));
        Status {
            stage: self.stage.lock().clone(),
            rows_seen,
            rows,
            bytes,
            spooled_bytes,
            replayed_bytes,
        }
    }

    fn enter(&self, stage: Stage) {
        if std::mem::replace(&mut *self.stage.lock(), stage.clone()) != stage {
            let home = self.home();
            match stage {
                Stage::Copying => tracing::info!(%home, "a move copies anew"),
                Stage::CatchingUp => tracing::info!(%home, "a move catches up"),
                Stage::Comparing => tracing::info!(%home, "a move compares"),
                _ => tracing::info!(%home, ?stage, "a move has been built"),
            }
            self.changed.notify_waiters();
        }
    }

    async fn await_lapse(&self, coordinator: &Coordinator) -> Result<Infallible, Failure> {
        loop {
            let left = *self.polled_at.lock() + LEASE - coordinator.env.now();
            if left.is_zero() {
                return Err(kv::Error::LeaderLost.into());
            }
            coordinator.env.sleep(left).await;
        }
    }

    async fn run(
        &self,
        coordinator: &Arc<Coordinator>,
        mut asked: mpsc::Receiver<Finish>,
    ) -> Result<Infallible, Failure> {
        if Exchange::may_do_for(&self.transition) {
            match self.attempt(coordinator, &Sink::Exchange(Arc::default()), &mut asked).await {
                Err(Failure::Outgrown) => {}
                ended => return ended,
            }
        }
        let (shadows, sending) = Shadows::open(coordinator, self.at, &self.transition);
        let sink = Sink::Shadows(shadows);
        tokio::select! {
            biased;
            sent = sending => Err(sent.expect_err("the queues are open").into()),
            ended = self.attempt(coordinator, &sink, &mut asked) => ended,
        }
    }

    async fn attempt(
        &self,
        coordinator: &Arc<Coordinator>,
        sink: &Sink,
        asked: &mut mpsc::Receiver<Finish>,
    ) -> Result<Infallible, Failure> {
        self.enter(Stage::Copying);
        let sources = self.pin_sources(coordinator, &BTreeMap::new()).await?;
        let spools = sources
            .iter()
            .map(|it| Spool::open(coordinator, self.at, it, self.spooled_bytes.clone()));
        let spools = try_join_all(Vec::from_iter(spools)).await?.into();
        let (mut indexes, mut rows) = (BTreeSet::from([IndexId::CATALOG]), 0);
        for source in &sources {
            let stored = source.contents.shelves.iter().copied().map(Shelf::index);
            let all = stored.chain(source.contents.sizes.keys().copied());
            indexes.extend(all.filter(|&it| is_placed(it)).map(IndexId::without_overflow));
            rows +=
                moved_shelves(&self.transition, source).map(|it| rows_of(source, it)).sum::<u64>();
        }
        let sizes = sources.iter().flat_map(|it| it.contents.sizes.values());
        self.bytes.store(sizes.map(|it| it.bytes.max(0) as u64).sum(), Relaxed);
        self.rows.store(rows, Relaxed);
        self.rows_seen.store(0, Relaxed);
        let memory_bytes = coordinator.builds.memory_bytes.clone();
        let room = Room { store: coordinator.cluster.store(), memory_bytes };
        let attempt = Attempt {
            coordinator,
            build: self,
            sink,
            placer: Placer::new(self.transition.clone(), &sources, &room).into(),
            spools,
            indexes: Mutex::new(indexes),
            copied_from: sources.iter().map(|it| (it.partition(), it.holders[0])).collect(),
        };
        tokio::select! {
            biased;
            failed = attempt.keep_spooling() => failed,
            ended = attempt.run(sources, asked) => ended,
        }
    }

    /// BUILD-1. The node that is `shunned` for a partition is asked last.
    pub async fn pin_sources(
        &self,
        coordinator: &Arc<Coordinator>,
        shunned: &BTreeMap<PartitionId, NodeId>,
    ) -> kv::Result<Vec<Pinned>> {
        let (env, home, mut closure) = (&coordinator.env, self.home(), CLOSURE_MIN);
        loop {
            let began = env.now();
            match coordinator
                .ask_patiently::<Vec<PinEntry>>(home, BuilderAsk::Cut(self.at, closure))
                .await
            {
                Ok(entries) => {
                    let readers = Readers::new(coordinator.me(), entries.len());
                    let pins = entries.into_iter().map(|entry| {
                        let shunned = shunned.get(&entry.partition).copied();
                        Pinned::take(coordinator, self.at, entry, shunned, &readers)
                    });
                    if let Ok(pinned) = try_join_all(Vec::from_iter(pins)).await {
                        return Ok(pinned);
                    }
                }
                Err(kv::Error::LockTimeout) => {
                    closure = (2 * (env.now() - began)).clamp(closure, CLOSURE_MAX);
                }
                Err(error) => return Err(error),
            }
            // Writers get at least as long as they were held up.
            env.sleep(RETRY_PAUSE.max((env.now() - began).min(closure))).await;
        }
    }
}

impl Attempt<'_> {
    async fn run(
        &self,
        sources: Vec<Pinned>,
        asked: &mut mpsc::Receiver<Finish>,
    ) -> Result<Infallible, Failure> {
        self.copy(&sources, self.sink, &self.build.rows_seen).await?;
        drop(sources);
        loop {
            self.build.enter(Stage::CatchingUp);
            while self.replay_round().await? == Length::Long {}
            self.build.enter(Stage::Comparing);
            if self.compare().await? {
                break;
            }
        }
        let mut pause = Duration::ZERO;
        loop {
            let length = match self.coordinator.env.timeout(pause, asked.recv()).await {
                Ok(Some(finish)) => self.finish(finish).await.map(|()| Length::Short)?,
                _ => self.replay_round().await?,
            };
            self.build.enter(if length == Length::Long { Stage::CatchingUp } else { Stage::Ready });
            pause = if length == Length::Empty { ROUND_PAUSE } else { Duration::ZERO };
        }
    }

    /// SPOOL-1.
    async fn keep_spooling(&self) -> Result<Infallible, Failure> {
        loop {
            let mut spools = self.spools.lock().await;
            let reads = Vec::from_iter(spools.iter_mut().map(Spool::read_some));
            let has_more = try_join_all(reads).await?.contains(&true);
            spools.iter().for_each(Spool::hold_logs);
            drop(spools);
            if !has_more {
                self.coordinator.env.sleep(SPOOL_PAUSE).await;
            }
        }
    }

    /// MOVE-3. The fence may have been lowered since, and the logs have gone on.
    async fn finish(&self, Finish { ends, bytes_max, answer }: Finish) -> Result<(), Failure> {
        let mut spools = self.spools.lock().await;
        read_through(&mut spools, &ends).await?;
        let has_gone_on =
            |it: &Spool| ends.iter().any(|end| end.0 == it.partition && it.last_commit > end.1);
        if spools.iter().any(has_gone_on)
            || spools.iter().map(Spool::bytes).sum::<usize>() > bytes_max
        {
            return Ok(());
        }
        let round = Round::take(&self.coordinator.env, &mut spools, Timestamp(u64::MAX));
        drop(spools);
        self.replay(round).await?;
        let (transition, filled) = (&self.placer.transition, self.flush().await?);
        let mut handovers = Handovers::new();
        for partition in transition.partitions() {
            let mut replaced = Vec::from_iter(self.indexes.lock().iter().copied());
            replaced.retain(|&it| {
                matches!(self.sink, Sink::Shadows(_)) && !transition.keeps(partition, it)
            });
            let filled = filled.get(&partition).copied().unwrap_or(self.build.at);
            let (leaving, arriving) = Default::default();
            handovers.insert(partition, Handover { filled, replaced, leaving, arriving });
        }
        if let Sink::Exchange(exchange) = self.sink {
            exchange.lock().add_to(&mut handovers);
        }
        _ = answer.send(handovers);
        Ok(())
    }

    pub async fn deal(
        &self,
        sink: &Sink,
        stretches: Vec<Stretch>,
        has_new_rows: bool,
    ) -> Result<(), Failure> {
        match sink {
            Sink::Shadows(it) => {
                Ok(it.take(self.coordinator, &self.placer, stretches, has_new_rows).await?)
            }
            Sink::Exchange(exchange) => {
                let (exchange, placer) = (exchange.clone(), self.placer.clone());
                self.coordinator
                    .env
                    .offload(move || exchange.lock().take(&placer, &stretches))
                    .await
            }
        }
    }

    /// Where the partitions that are being filled stand, once they have all that was dealt.
    pub async fn flush(&self) -> Result<BTreeMap<PartitionId, Shadowing>, Failure> {
        match self.sink {
            Sink::Shadows(shadows) => Ok(shadows.flush().await?),
            Sink::Exchange(_) => Ok(BTreeMap::new()),
        }
    }
}
