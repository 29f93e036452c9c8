//! Timestamps at which a split tenant can be cut though its leaders' clocks differ.
//!
//! Only the clocks order commits that share neither a partition nor a session (TIME-5). So while a split tenant
//! commits, its home *surveys* the leaders' clocks a few times a second. If they differ by more than a message
//! takes, it runs the rounds of a snapshot, whose timestamp is a *clean cut*. Those are archived, and a moment
//! near one is restored as that. All this is from format 10 on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, UnixMicros};
use rookery_transaction::{Leader, Timestamp};
use serde::{Deserialize, Serialize};

use super::resolved::Request;
use crate::service::Task;
use crate::{Backups, Error, Placed, Result};

/// A commit is surveyed within twice this.
const SURVEY_PAUSE: Duration = Duration::from_millis(250);
/// With clocks within this, a commit's timestamp says well enough when it was made.
pub(super) const SMALL_ERROR: Duration = Duration::from_millis(200);
/// Of those that one node keeps while the place is away.
const UNSENT_MAX: usize = 1 << 18;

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

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ClockSurvey {
    /// It came after each partition's commits up to these.
    clocks: Vec<(PartitionId, Timestamp)>,
    /// Unless the clocks agree.
    cut: Option<CleanCut>,
}

/// What a node knows of one partition's surveys.
#[derive(Default)]
pub(super) struct Surveys {
    /// The last timestamp that one came after. It is locked while the next is asked for.
    covered: Arc<tokio::sync::Mutex<Timestamp>>,
    /// These two are at the home.
    turn: Arc<tokio::sync::Mutex<()>>,
    latest: Option<(Moment, ClockSurvey)>,
}

/// Each node that hears of one archives it, since the home's may crash first.
#[derive(Default)]
pub(super) struct UnsentCuts(Mutex<BTreeMap<(TenantId, Timestamp), CleanCut>>);

impl Surveys {
    pub fn latest_cut(&self) -> Option<Timestamp> {
        Some(self.latest.as_ref()?.1.cut?.timestamp)
    }
}

impl UnsentCuts {
    fn add(&self, survey: &ClockSurvey) {
        let mut all = self.0.lock();
        if let Some(cut) = survey.cut.filter(|_| all.len() < UNSENT_MAX) {
            all.insert((cut.tenant, cut.timestamp), cut);
        }
    }

    pub fn all(&self) -> Vec<CleanCut> {
        self.0.lock().values().copied().collect()
    }

    pub fn note_sent(&self, cuts: &[CleanCut]) {
        let mut all = self.0.lock();
        cuts.iter().for_each(|it| _ = all.remove(&(it.tenant, it.timestamp)));
    }
}

impl Backups {
    /// Runs for as long as logs are archived.
    pub(super) async fn keep_surveying(self: Arc<Self>) {
        let (env, archiver) = (self.cluster.env(), &self.archiver);
        while self.is_archiving() {
            for leader in self.cluster.leaders() {
                let Some((home, true)) = archiver.policy.home_of(leader.partition()) else {
                    continue;
                };
                let covered = self.surveys(&leader, |it| it.covered.clone());
                if let Ok(mut covered) = covered.try_lock_owned()
                    && *covered < leader.state().timestamp
                    && self.needs_surveys(&leader)
                {
                    let (backups, partition) = (self.clone(), leader.partition());
                    env.spawn(async move {
                        *covered =
                            backups.ask_for_survey(&home, partition).await.unwrap_or(*covered);
                    });
                }
            }
            env.sleep(SURVEY_PAUSE).await;
        }
    }

    pub(super) fn needs_surveys(&self, leader: &Leader) -> bool {
        self.cluster.format() >= Format::TEN
            && leader.layout().may_have_rows_in(leader.partition())
            && !leader.layout().is_whole()
    }

    pub(super) fn surveys<T>(&self, of: &Leader, look: impl FnOnce(&mut Surveys) -> T) -> T {
        look(&mut self.archiver.tracks.lock().entry(of.partition()).or_default().surveys)
    }

    async fn ask_for_survey(&self, home: &Placed, partition: PartitionId) -> Option<Timestamp> {
        let survey = self.assign(home, &Task::Archive(Request::Survey)).await.ok()?;
        self.archiver.unsent_cuts.add(&survey);
        survey.clocks.iter().find(|it| it.0 == partition).map(|it| it.1)
    }

    /// The tenant's leaders share one that is recent, unless a fresh one is needed.
    pub(super) async fn survey(&self, home: &Arc<Leader>, is_fresh: bool) -> Result<ClockSurvey> {
        let _turn = self.surveys(home, |it| it.turn.clone()).lock_owned().await;
        let now = self.cluster.env().now();
        let latest = self.surveys(home, |it| it.latest.clone());
        if let Some((_, survey)) = latest.filter(|it| !is_fresh && now - it.0 < SURVEY_PAUSE) {
            return Ok(survey);
        }
        let survey = self.take_survey(home).await?;
        self.archiver.unsent_cuts.add(&survey);
        self.surveys(home, |it| it.latest = Some((now, survey.clone())));
        Ok(survey)
    }

    async fn take_survey(&self, home: &Arc<Leader>) -> Result<ClockSurvey> {
        let env = self.cluster.env();
        let read = |partition| async move {
            let (before, task) = (env.wall_clock(), Task::Archive(Request::Clocks));
            let (wall, logical): (UnixMicros, Timestamp) =
                self.assign(&(partition, Vec::new()), &task).await?;
            // A logical clock that was taken far ahead only counts commits.
            let agrees = (before..=env.wall_clock()).contains(&wall)
                && logical <= Timestamp::from(wall) + SMALL_ERROR;
            Result::Ok(((partition, logical), wall, agrees))
        };
        let readings = try_join_all(home.layout().partitions().into_iter().map(read)).await?;
        let clocks = readings.iter().map(|it| it.0);
        if readings.iter().all(|it| it.2) {
            return Ok(ClockSurvey { clocks: clocks.collect(), cut: None });
        }
        let taken = self.coordinator.cut_cleanly(home).await?;
        let (timestamp, during) =
            taken.ok_or_else(|| Error::Interrupted("its leaders were slow".into()))?;
        let cut = CleanCut {
            tenant: TenantId(home.partition().0),
            timestamp,
            time: self.now().await - (env.now() - during.end) - (during.end - during.start) / 2,
            slowest: readings.iter().map(|it| it.1).min().expect("a tenant has a partition"),
            home_index: home.state().applied.index,
        };
        // The cut has advanced them itself, which must not call for another.
        let clocks = clocks.map(|(partition, clock)| (partition, clock.max(timestamp))).collect();
        Ok(ClockSurvey { clocks, cut: Some(cut) })
    }
}
