//! Resolved timestamps, as in CockroachDB's changefeeds: how far each of a tenant's logs must be read for
//! every commit up to a timestamp.
//!
//! A partition's archive may end because the partition is idle, or because the rest was lost. Only the
//! tenant's leaders can tell. So its home has each *close* the timestamp, after which no commit at or below
//! it can begin or is under way, and then asks each how far its log goes. No commit waits for that.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rookery_cluster::HeldLog;
use rookery_layout::{LayoutVersion, PartitionId};
use rookery_runtime::{UnixMicros, format};
use rookery_transaction::{Leader, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::upload::Track;
use super::witness::Testimony;
use crate::service::Task;
use crate::{Backups, Error, Placed, Result};

const UPLOAD_PATIENCE: Duration = Duration::from_secs(20);
const UPLOAD_POLL: Duration = Duration::from_millis(50);

/// The commits up to `timestamp`, all of which lie at or before these indexes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub timestamp: Timestamp,
    pub through: Vec<(PartitionId, u64)>,
}

/// Where the archive takes over from a backup. Laying a commit over rows that have it already does no harm,
/// so neither field has to be exact.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogStart {
    /// The backup has every commit up to these indexes, and no later commit needs an entry before them.
    pub after: Vec<(PartitionId, u64)>,
    /// It has no commit beyond this.
    pub timestamp: Timestamp,
    /// The same, in the cell's time.
    pub time: UnixMicros,
}

/// For a partition's leader, which answers with a [`Result`] of the type that each comment names.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Request {
    /// [`Cut`], at this timestamp or a later one. It is for a home, like the next.
    Resolve(Timestamp),
    /// [`Cut`]: see [`Backups::archive_present`].
    Present,
    /// `()`
    Close(Timestamp),
    /// [`LogEnd`]
    End,
    /// `()`, once the archive has the log up to this index.
    AwaitUpload(u64),
    /// `ClockSurvey`, once a home has logged its next clean cut.
    Survey,
    /// `(UnixMicros, Timestamp)`: its wall clock and its logical one.
    Clocks,
}

#[derive(Serialize, Deserialize)]
struct LogEnd {
    applied: u64,
    timestamp: Timestamp,
    layout: LayoutVersion,
    unstaged_at: Option<u64>,
}

pub(super) fn behind() -> Error {
    Error::Interrupted("the archive is behind".into())
}

impl Backups {
    pub(crate) async fn answer_for_archive(
        &self,
        leader: &Arc<Leader>,
        request: Request,
    ) -> Vec<u8> {
        match request {
            Request::Resolve(least) => format::encode(&self.resolve_at_home(leader, least).await),
            Request::Present => format::encode(&self.present_at_home(leader).await),
            Request::Close(at) => {
                self.coordinator.attend(leader);
                format::encode(&leader.close(at).await.map_err(Error::from))
            }
            Request::Survey => format::encode(&self.await_next_cut(leader).await),
            Request::Clocks => {
                format::encode(&Result::Ok((self.cluster.env().wall_clock(), leader.clock())))
            }
            Request::End => format::encode(&self.log_end(leader).await),
            Request::AwaitUpload(index) => {
                format::encode(&self.await_upload(leader.partition(), index).await)
            }
        }
    }

    pub(super) async fn resolve(&self, home: &Placed, least: Timestamp) -> Result<Cut> {
        self.assign(home, &Task::Archive(Request::Resolve(least))).await
    }

    /// A cut with every commit that was acknowledged before the call, once the archive has it.
    pub(crate) async fn archive_present(&self, home: &Placed) -> Result<Cut> {
        self.assign(home, &Task::Archive(Request::Present)).await
    }

    /// How far the home's log goes, once the archive has that, if logs are archived.
    pub(super) async fn archive_home(&self, home: &Placed) -> Result<u64> {
        let LogEnd { applied, .. } = self.assign(home, &Task::Archive(Request::End)).await?;
        if self.is_archiving() {
            self.assign::<()>(home, &Task::Archive(Request::AwaitUpload(applied))).await?;
        }
        Ok(applied)
    }

    async fn present_at_home(&self, home: &Arc<Leader>) -> Result<Cut> {
        let ends: Vec<LogEnd> = self.ask_each(&home.layout().partitions(), Request::End).await?;
        let latest = ends.iter().map(|it| it.timestamp).max().unwrap_or_default();
        let least = home.next_timestamp(latest);
        let cut = self.resolve_at_home(home, least).await?;
        let await_upload = |(partition, index): (PartitionId, u64)| async move {
            let (at, task) = ((partition, Vec::new()), Task::Archive(Request::AwaitUpload(index)));
            self.assign::<()>(&at, &task).await
        };
        try_join_all(cut.through.clone().into_iter().map(await_upload)).await.map(|_| cut)
    }

    async fn ask_each<T: DeserializeOwned>(
        &self,
        all: &[PartitionId],
        request: Request,
    ) -> Result<Vec<T>> {
        let ask = |it| async move { self.assign(&(it, Vec::new()), &Task::Archive(request)).await };
        try_join_all(Vec::from_iter(all.iter().copied().map(ask))).await
    }

    async fn resolve_at_home(&self, home: &Arc<Leader>, least: Timestamp) -> Result<Cut> {
        let latest =
            self.archiver.tracks.lock().entry(home.partition()).or_default().resolved.clone();
        let mut latest = latest.lock().await;
        if let Some(cut) = latest.as_ref().filter(|it| it.timestamp >= least) {
            return Ok(cut.clone());
        }
        // `latest` ends at a resolved timestamp, and must not fail for want of a clean one.
        let clean = self.cut_beyond(home, least).await;
        let layout = home.layout();
        let all = &layout.scheme.partitions;
        let timestamp = clean.unwrap_or_else(|| home.next_timestamp(least));
        self.ask_each::<()>(all, Request::Close(timestamp)).await?;
        let ends: Vec<LogEnd> = self.ask_each(all, Request::End).await?;
        if ends.iter().any(|it| it.layout != layout.version) {
            return Err(rookery_kv::Error::StaleLayout.into());
        }
        let through =
            all.iter().zip(ends).map(|(&partition, it)| (partition, it.applied)).collect();
        Ok(latest.insert(Cut { timestamp, through }).clone())
    }

    async fn log_end(&self, leader: &Leader) -> Result<LogEnd> {
        self.await_witness(leader).await?;
        leader.confirm().await?;
        let state = leader.state();
        let noted = || self.archiver.tracks.lock().get(&leader.partition())?.unstaged_at;
        Ok(LogEnd {
            applied: state.applied.index,
            timestamp: state.timestamp,
            layout: leader.layout().version,
            unstaged_at: if state.is_staging() { noted() } else { Some(state.applied.index) },
        })
    }

    /// WITNESS-1.
    async fn await_witness(&self, leader: &Leader) -> Result<()> {
        let (env, partition) = (self.cluster.env(), leader.partition());
        let deadline = env.now() + UPLOAD_PATIENCE;
        let has_passed = |it: &Track| matches!(it.testimony, Testimony::Passed);
        while !self.archiver.tracks.lock().get(&partition).is_some_and(has_passed) {
            let (state, mut logs) = (leader.state(), self.cluster.held_logs().await.into_iter());
            let (start, end) = (state.applied, state.applied.index);
            let log = logs.find(|it| it.partition == partition);
            let log = log.unwrap_or(HeldLog { partition, start, end, state, leads: true });
            let agrees = match self.archiver.policy.folder().await {
                Some(folder) => self.agrees_with_archive(&folder, &log).await?,
                None => None,
            };
            match agrees {
                Some(true) => {}
                Some(false) => {
                    self.archiver.policy.stop_tenant(partition).await;
                    return Err(Error::Refused("it lacks commits that its archive has".into()));
                }
                None if env.now() < deadline => env.sleep(UPLOAD_POLL).await,
                None => return Err(Error::Interrupted("its archive cannot be checked yet".into())),
            }
        }
        Ok(())
    }

    async fn await_upload(&self, partition: PartitionId, index: u64) -> Result<()> {
        let (env, tracks) = (self.cluster.env(), &self.archiver.tracks);
        let deadline = env.now() + UPLOAD_PATIENCE;
        self.cluster.hurry_archiver();
        while tracks.lock().get(&partition).is_none_or(|it| it.archived.end < index) {
            if env.now() >= deadline || !self.is_archiving() {
                return Err(behind());
            }
            env.sleep(UPLOAD_POLL).await;
        }
        Ok(())
    }

    /// [`LogStart::after`] for a backup whose snapshot is yet to be taken, if an archive will continue it.
    /// It fails on old disks (WITNESS-3), also while the schedule is paused.
    pub(crate) async fn log_positions(
        &self,
        home: &Leader,
    ) -> Result<Option<Vec<(PartitionId, u64)>>> {
        let all = home.layout().partitions();
        let ends: Vec<LogEnd> = self.ask_each(&all, Request::End).await?;
        if !self.is_archiving() {
            return Ok(None);
        }
        Ok(all
            .iter()
            .zip(ends)
            .map(|(&partition, it)| Some((partition, it.unstaged_at?)))
            .collect())
    }

    /// Whether a large transaction is open at one of these. A backup needs the log from where that began.
    pub async fn is_staging(&self, partitions: &[PartitionId]) -> Result<bool> {
        let ends: Vec<LogEnd> = self.ask_each(partitions, Request::End).await?;
        Ok(ends.iter().any(|it| it.unstaged_at != Some(it.applied)))
    }

    /// Once the snapshot of `partitions` has been taken.
    pub(crate) async fn log_start(
        &self,
        after: Vec<(PartitionId, u64)>,
        partitions: &[PartitionId],
    ) -> Result<LogStart> {
        let ends: Vec<LogEnd> = self.ask_each(partitions, Request::End).await?;
        let timestamp = ends.iter().map(|it| it.timestamp).max().unwrap_or_default();
        let time = self.now().await;
        // No earlier cut can be restored from this backup, and an idle tenant would take no later one.
        if let Some(home) = self.cluster.leader(partitions[0]) {
            self.cut_beyond(&home, home.next_timestamp(timestamp)).await;
        }
        Ok(LogStart { after, timestamp, time })
    }
}
