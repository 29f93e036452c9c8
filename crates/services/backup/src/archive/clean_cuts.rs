//! Timestamps at which a split tenant can be cut though its leaders' clocks differ.
//!
//! Only the clocks order commits that share neither a partition nor a session (TIME-5). So while a split tenant
//! commits, its home *surveys* the leaders' clocks a few times a second. If they differ by more than a message
//! takes, it runs the rounds of a snapshot, whose timestamp is a *clean cut*. Those are archived, and a moment
//! near one is restored as that. All this is from format 10 on. From format 11 on they are in the home's log
//! too, and so outlast a restart as the commits do.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use parking_lot::Mutex;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{Moment, UnixMicros};
use rookery_transaction::{Leader, Timestamp};
use serde::{Deserialize, Serialize};

use super::doubts::Doubt;
use super::resolved::Request;
use crate::service::Task;
use crate::{Backups, Error, Result};

pub(super) const SURVEY_PAUSE: Duration = Duration::from_millis(250);
/// A commit is surveyed within this, unless a partition is down.
pub(super) const UNSURVEYED_MAX: Duration = SURVEY_PAUSE.saturating_mul(2);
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

/// What a leader has its log keep for the archive. From format 11 on.
#[derive(Serialize, Deserialize)]
pub(super) enum Remark {
    CleanCut(CleanCut),
    Doubt(Doubt),
}

/// Of one leader's clocks, and whether they agree with this node's.
pub(super) struct Reading {
    /// When it came in.
    at: Moment,
    partition: PartitionId,
    wall: UnixMicros,
    pub logical: Timestamp,
    pub agrees: bool,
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
    /// Its clean cut, unless the clocks agreed, and when it was asked for.
    pub heard_cut: Option<(Timestamp, Moment)>,
    /// These two are at the home.
    turn: Arc<tokio::sync::Mutex<()>>,
    latest: Option<(Moment, ClockSurvey)>,
}

/// Each node that hears of one archives it, since the home's may crash first.
#[derive(Default)]
pub(super) struct UnsentCuts(Mutex<BTreeMap<(TenantId, Timestamp), CleanCut>>);

impl Remark {
    pub async fn log_at(&self, leader: &Leader) -> Result<()> {
        Ok(leader.remark(&format::encode_in(Format::ELEVEN, self)).await?)
    }
}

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
                let Some(((home, _), true)) = archiver.policy.home_of(leader.partition()) else {
                    continue;
                };
                let covered = self.surveys(&leader, |it| it.covered.clone());
                if let Ok(mut covered) = covered.try_lock_owned()
                    && *covered < leader.state().timestamp
                    && self.needs_surveys(&leader)
                {
                    let backups = self.clone();
                    env.spawn(async move {
                        let survey = pin!(backups.await_survey(&leader));
                        let doubts = backups.keep_doubting(&leader, TenantId(home.0), *covered);
                        if let Either::Left((Some(clock), _)) = select(survey, pin!(doubts)).await {
                            *covered = clock;
                        }
                    });
                }
            }
            env.sleep(SURVEY_PAUSE).await;
        }
    }

    pub(super) fn needs_surveys(&self, leader: &Leader) -> bool {
        leader.layout().may_have_rows_in(leader.partition()) && !leader.layout().is_whole()
    }

    pub(super) fn surveys<T>(&self, of: &Leader, look: impl FnOnce(&mut Surveys) -> T) -> T {
        look(&mut self.archiver.tracks.lock().entry(of.partition()).or_default().surveys)
    }

    /// Returns the last of this leader's timestamps that it came after, unless none is needed any more.
    async fn await_survey(&self, leader: &Leader) -> Option<Timestamp> {
        while self.is_archiving() && !leader.is_deposed() && self.needs_surveys(leader) {
            let (home, _) = self.archiver.policy.home_of(leader.partition()).filter(|it| it.1)?;
            let asked = self.cluster.env().now();
            if let Ok(survey) = self.assign(&home, &Task::Archive(Request::Survey)).await {
                self.archiver.unsent_cuts.add(&survey);
                self.surveys(leader, |it| {
                    it.heard_cut = survey.cut.map(|cut| (cut.timestamp, asked))
                });
                return survey.clocks.iter().find(|it| it.0 == leader.partition()).map(|it| it.1);
            }
            self.cluster.env().sleep(SURVEY_PAUSE).await;
        }
        None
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

    pub(super) async fn read_clocks(&self, partition: PartitionId) -> Result<Reading> {
        let env = self.cluster.env();
        let (before, task) = (env.wall_clock(), Task::Archive(Request::Clocks));
        let (wall, logical): (UnixMicros, Timestamp) =
            self.assign(&(partition, Vec::new()), &task).await?;
        // A logical clock that was taken far ahead only counts commits.
        let agrees = (before..=env.wall_clock()).contains(&wall)
            && logical <= Timestamp::from(wall) + SMALL_ERROR;
        Ok(Reading { at: env.now(), partition, wall, logical, agrees })
    }

    async fn take_survey(&self, home: &Arc<Leader>) -> Result<ClockSurvey> {
        let (env, all) = (self.cluster.env(), home.layout().partitions());
        let readings = try_join_all(all.into_iter().map(|it| self.read_clocks(it))).await?;
        let clocks = readings.iter().map(|it| (it.partition, it.logical));
        if readings.iter().all(|it| it.agrees) {
            return Ok(ClockSurvey { clocks: clocks.collect(), cut: None });
        }
        let taken = self.coordinator.cut_cleanly(home).await?;
        let (timestamp, during) =
            taken.ok_or_else(|| Error::Interrupted("its leaders were slow".into()))?;
        let middle = during.start + (during.end - during.start) / 2;
        // A reading may have waited for long, for another partition's.
        let then = |it: &Reading| UnixMicros(it.wall.0 + (middle - it.at).as_micros() as i64);
        let cut = CleanCut {
            tenant: TenantId(home.partition().0),
            timestamp,
            time: self.now().await - (env.now() - middle),
            slowest: readings.iter().map(then).min().expect("a tenant has a partition"),
            home_index: home.state().applied.index,
        };
        // If the home is handing over, the cut is still as good, and the nodes' memory has it.
        _ = Remark::CleanCut(cut).log_at(home).await;
        // The cut has advanced them itself, which must not call for another.
        let clocks = clocks.map(|(partition, clock)| (partition, clock.max(timestamp))).collect();
        Ok(ClockSurvey { clocks, cut: Some(cut) })
    }
}
