//! The timestamps at which a split tenant may be restored.
//!
//! Only the clocks order commits that share neither a partition nor a session (TIME-5). The timestamp of a snapshot
//! needs no clock: no commit up to it began after one beyond it was acknowledged (SNAPSHOT-2). That is a *clean cut*.
//!
//! CLEAN-1. A leader of a split tenant whose rows have changed asks the home for a cut, until it has had one that
//!          began after the change. A cut changes no row, so an idle tenant takes none (R8).
//! CLEAN-2. The home takes those at most once in a [`CUT_PAUSE`], and no commit waits for one that cannot be had.
//! CLEAN-3. A cut counts once it is in the home's log. So it reaches the archive as the commits do.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{Moment, UnixMicros};
use rookery_transaction::{Leader, Timestamp};
use serde::{Deserialize, Serialize};

use super::resolved::Request;
use crate::service::Task;
use crate::{Backups, Error, Result};

const CUT_PAUSE: Duration = Duration::from_millis(500);
/// So often a node looks at the leaders that are awake on it.
const LOOK_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CleanCut {
    pub tenant: TenantId,
    pub timestamp: Timestamp,
    /// When it was taken, in the cell's time, and by the slowest of the leaders' clocks.
    pub time: UnixMicros,
    pub slowest: UnixMicros,
    /// How far the home's log went.
    pub home_index: u64,
}

/// What a leader has its log keep for the archive.
#[derive(Serialize, Deserialize)]
pub(super) enum Remark {
    CleanCut(CleanCut),
    Doubt(Doubt),
}

/// Logs and files of format 11 may have these. They are passed over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Doubt {
    tenant: TenantId,
    partition: PartitionId,
    index: u64,
    after: Timestamp,
    last: Timestamp,
    reach: Timestamp,
}

/// The answer to [`Request::Survey`]. Only builds of format 11 look into it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ClockSurvey {
    /// It came after each partition's commits up to these.
    clocks: Vec<(PartitionId, Timestamp)>,
    cut: Option<CleanCut>,
}

/// When an attempt at a cut began, and how it ended.
type Attempt = (Moment, Result<CleanCut>);

/// What a node knows of one partition's cuts.
#[derive(Default)]
pub(super) struct Cutting {
    /// The last revision that a cut came after. It is locked while the next is asked for.
    covered: Arc<tokio::sync::Mutex<Option<u64>>>,
    /// The rest is at the home. This is locked during an attempt.
    attempt: Arc<tokio::sync::Mutex<Option<Attempt>>>,
    next_due: Moment,
    latest: Timestamp,
}

fn is_split(leader: &Leader) -> bool {
    let layout = leader.layout();
    !layout.is_whole() && layout.may_have_rows_in(leader.partition())
}

impl Backups {
    /// CLEAN-1. Runs for as long as logs are archived.
    pub(super) async fn keep_cutting(self: Arc<Self>) {
        while self.is_archiving() {
            self.cluster.leaders().iter().for_each(|it| self.ask_for_cut_if_changed(it));
            self.cluster.env().sleep(LOOK_PAUSE).await;
        }
    }

    fn ask_for_cut_if_changed(self: &Arc<Self>, leader: &Leader) {
        if is_split(leader)
            && let Ok(mut covered) = self.cutting(leader, |it| it.covered.clone()).try_lock_owned()
            && let revision = Some(leader.state().revision)
            && *covered != revision
            && let Some((home, _)) = self.archiver.policy.home_of(leader.partition())
        {
            let backups = self.clone();
            self.cluster.env().spawn(async move {
                let task = Task::Archive(Request::Survey);
                if backups.assign::<ClockSurvey>(&home, &task).await.is_ok() {
                    *covered = revision;
                }
            });
        }
    }

    fn cutting<T>(&self, of: &Leader, look: impl FnOnce(&mut Cutting) -> T) -> T {
        look(&mut self.archiver.tracks.lock().entry(of.partition()).or_default().cutting)
    }

    /// CLEAN-2.
    pub(super) async fn await_next_cut(&self, home: &Arc<Leader>) -> Result<ClockSurvey> {
        let (env, asked) = (self.cluster.env(), self.cluster.env().now());
        env.sleep(self.cutting(home, |it| it.next_due) - asked).await;
        let cut = self.cut_since(home, asked).await?;
        let clocks = home.layout().partitions().into_iter().map(|it| (it, cut.timestamp));
        Ok(ClockSurvey { clocks: clocks.collect(), cut: Some(cut) })
    }

    /// The timestamp of a cut at or beyond `least`, at once. There is none for a whole tenant, or if it cannot be had.
    pub(super) async fn cut_beyond(
        &self,
        home: &Arc<Leader>,
        least: Timestamp,
    ) -> Option<Timestamp> {
        let latest = is_split(home).then(|| self.cutting(home, |it| it.latest))?;
        if latest >= least {
            return Some(latest);
        }
        home.hear_clock(least);
        let cut = self.cut_since(home, self.cluster.env().now()).await.ok()?;
        Some(cut.timestamp).filter(|&it| it >= least)
    }

    /// All who have asked by the time that an attempt begins share it, so no queue grows while a partition is down.
    async fn cut_since(&self, home: &Arc<Leader>, asked: Moment) -> Result<CleanCut> {
        let mut attempt = self.cutting(home, |it| it.attempt.clone()).lock_owned().await;
        if let Some((_, outcome)) = attempt.as_ref().filter(|it| it.0 >= asked) {
            return outcome.clone();
        }
        let began = self.cluster.env().now();
        self.cutting(home, |it| it.next_due = began + CUT_PAUSE);
        let outcome = self.take_cut(home).await;
        self.cutting(home, |it| match &outcome {
            Ok(Some(cut)) => it.latest = cut.timestamp,
            Ok(None) => {}
            // A leader or the layout has changed, and the next attempt need not wait.
            Err(_) => it.next_due = began,
        });
        let slow = || Error::Interrupted("its leaders were slow".into());
        attempt.insert((began, outcome.and_then(|it| it.ok_or_else(slow)))).1.clone()
    }

    async fn take_cut(&self, home: &Arc<Leader>) -> Result<Option<CleanCut>> {
        let env = self.cluster.env();
        // CLEAN-2: this also finds and wakes every leader, before a snapshot holds any commit back.
        let read = |it| self.read_wall_clock(it);
        let clocks = try_join_all(home.layout().partitions().into_iter().map(read)).await?;
        let Some((timestamp, during)) = self.coordinator.cut_cleanly(home).await? else {
            return Ok(None);
        };
        let middle = during.start + (during.end - during.start) / 2;
        let then = |(at, wall): (Moment, UnixMicros)| {
            UnixMicros(wall.0 + (middle - at).as_micros() as i64)
        };
        let cut = CleanCut {
            tenant: TenantId(home.partition().0),
            timestamp,
            time: self.now().await - (env.now() - middle),
            slowest: clocks.into_iter().map(then).min().expect("a tenant has a partition"),
            home_index: home.state().applied.index,
        };
        home.remark(&format::encode_in(Format::ELEVEN, &Remark::CleanCut(cut))).await?; // CLEAN-3
        Ok(Some(cut))
    }

    /// That of a partition's leader, and when its answer came.
    async fn read_wall_clock(&self, partition: PartitionId) -> Result<(Moment, UnixMicros)> {
        let (at, task) = ((partition, Vec::new()), Task::Archive(Request::Clocks));
        let (wall, _): (UnixMicros, Timestamp) = self.assign(&at, &task).await?;
        Ok((self.cluster.env().now(), wall))
    }
}
