//! Asking, over and over, how far each tenant could be restored, and mending a shortfall (ARCHIVE-7).
//!
//! Each sweep asks the nodes where their logs end, which wakes nobody, and the next holds the archive against that.
//! Nothing is recorded but failures, so a new leader finds the same shortfalls again.
//!
//! CHECK-1. A tenant that falls short is woken, and has its leaders archive and resolve all that they have.
//! CHECK-2. If that has not helped twice running, the tenant counts as failing. If its leaders answer, what is
//!          missing is in no log any more, and it is backed up anew.
//! CHECK-3. A check goes on from where the last came. A few in each sweep begin at the backup again, and so
//!          find the files that have been lost since.
//! CHECK-4. The archive is told which tenants are at rest, so that their idle moments outlast the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rookery_backup::{Incoming, Need, Origin, Reach};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::Moment;

use super::reconciler::Task;
use super::{Archive, DirectoryLeader};
use crate::Result;
use crate::record::{BackupJob, TenantRecord};

/// Longer than a round of the archiver.
const SWEEP_PAUSE: Duration = Duration::from_secs(3);
/// It bounds the requests to the backup store.
const PAUSE_PER_FILE: Duration = Duration::from_millis(20);
const CHANGED_PER_SWEEP_MAX: usize = 32;
/// CHECK-3.
const THOROUGH_PER_SWEEP_MAX: usize = 1;
const THOROUGH_PAUSE: Duration = Duration::from_secs(60);
/// A shortfall that lasts is looked at ever less often, down to once in so many sweeps.
const BACKOFF_MAX: u32 = 5;
/// CHECK-4. By then a commit that was only prepared has been decided, which is what is archived.
const REST_MIN: Duration = Duration::from_secs(8);
const ATTESTATION_PAUSE: Duration = Duration::from_secs(8);
const SHORT: &str = "its latest commits cannot be restored";

type Ends = Vec<(PartitionId, u64)>;

/// What is known of one tenant's archive.
#[derive(Default)]
struct Standing {
    /// Where its logs ended at the last sweep.
    ends: Option<Ends>,
    /// Since when most replicas of each have said so at every sweep.
    steady_since: Option<Moment>,
    /// The ends that the archive was last found to reach, and the state that it had come to.
    whole: Option<(Ends, Box<Origin>)>,
    checked_at: Moment,
    checked_thoroughly_at: Moment,
    /// How often in a row it could not be mended.
    strikes: u32,
    /// It was there at the first sweep of this archive, and has not been found whole since.
    is_unproven: bool,
}

#[derive(Clone)]
struct Check {
    record: Arc<TenantRecord>,
    standing: Arc<Mutex<Standing>>,
    ends: Ends,
}

impl Standing {
    /// Returns those of the sweep before.
    fn note_ends(&mut self, ends: Ends, are_sure: bool, now: Moment) -> Option<Ends> {
        let since = self.steady_since.filter(|_| self.ends.as_ref() == Some(&ends));
        self.steady_since = are_sure.then(|| since.unwrap_or(now));
        self.ends.replace(ends)
    }

    fn is_whole_up_to(&self, ends: &Ends) -> bool {
        self.whole.as_ref().is_some_and(|it| it.0 == *ends && it.1.is_final())
    }

    /// CHECK-4.
    fn ends_at_rest(&self, now: Moment) -> Option<Ends> {
        self.steady_since.filter(|&it| now - it >= REST_MIN)?;
        self.ends.clone().filter(|ends| self.is_whole_up_to(ends))
    }
}

impl Check {
    /// Ends that no node could tell may have changed too.
    fn is_due(&self, now: Moment) -> bool {
        let standing = self.standing.lock();
        (!standing.is_whole_up_to(&self.ends) || self.ends.is_empty() || is_short(&self.record))
            && now - standing.checked_at >= SWEEP_PAUSE * standing.strikes.min(BACKOFF_MAX)
    }
}

fn is_short(record: &TenantRecord) -> bool {
    record.failure().is_some_and(|it| it.starts_with(SHORT))
}

impl DirectoryLeader {
    /// Runs until the term ends.
    pub(super) async fn keep_checking_archives(&self) {
        let (controller, mirror) = (self.on_own_authority(), &self.agent().mirror);
        let (mut folder, mut standings, mut incoming, mut attested_at) = Default::default();
        loop {
            self.cluster().env().sleep(SWEEP_PAUSE).await;
            let is_on = mirror.read().fleet_settings.archives_logs();
            let archive = Archive::of(&mirror.read()).filter(|_| is_on);
            let present = archive.as_ref().map(Archive::folder);
            if std::mem::replace(&mut folder, present.clone()) != present {
                (standings, incoming) = Default::default();
            }
            if let Some(archive) = archive
                && let Err(error) = Box::pin(controller.sweep(
                    &archive,
                    &mut standings,
                    &mut incoming,
                    &mut attested_at,
                ))
                .await
            {
                tracing::info!(%error, "the archive will be checked later");
                // The archivers could not reach the place either, and are to have a round first.
                standings.values().for_each(|it| it.lock().ends = None);
            }
        }
    }

    async fn sweep(
        &self,
        archive: &Archive,
        standings: &mut BTreeMap<TenantId, Arc<Mutex<Standing>>>,
        incoming: &mut Incoming,
        attested_at: &mut Option<Moment>,
    ) -> Result<()> {
        let (backups, env) = (&self.directory.backups, self.cluster().env());
        // The archivers' round counts only from when the place answers again.
        if standings.values().all(|it| it.lock().ends.is_none()) {
            backups.has_directory(&archive.folder(), self.cell()).await?;
            backups.check_mount(&archive.folder()).await?;
        }
        let (time, mut rests) = (self.agent().cell_time().await, Vec::new());
        let (log_ends, mut checks) = (backups.log_ends().await, Vec::new());
        let (mut known, now) = (std::mem::take(standings), env.now());
        let is_unproven = known.is_empty();
        let new = || Arc::new(Mutex::new(Standing { is_unproven, ..Standing::default() }));
        for record in self.agent().mirror.served().into_iter().filter(|it| it.can_be_backed_up()) {
            let (id, standing) = (record.id, known.remove(&record.id).unwrap_or_else(new));
            standings.insert(id, standing.clone());
            let ends = record.serving().filter_map(|it| Some((it.id, log_ends.get(&it.id)?.0)));
            let are_sure = record.serving().all(|it| {
                let has_told =
                    |node: &_| log_ends.get(&it.id).is_some_and(|it| it.1.contains(node));
                it.holders().filter(|it| !has_told(it)).count() * 2 < it.replicas.len()
            });
            let earlier = standing.lock().note_ends(ends.collect(), are_sure, now);
            rests.push((id, standing.lock().ends_at_rest(now).map(|ends| (time, ends))));
            let is_busy =
                [Task::BackupJob(id), Task::ArchiveCheck(id)].iter().any(|it| self.is_running(it));
            let ends = earlier.filter(|_| !is_busy && !record.has_chore_to_do());
            checks.extend(ends.map(|ends| Check { record, standing, ends }));
        }

        checks.sort_by_cached_key(|it| it.standing.lock().checked_thoroughly_at);
        for check in checks.iter().take(THOROUGH_PER_SWEEP_MAX) {
            let Standing { whole, checked_thoroughly_at, .. } = &mut *check.standing.lock();
            whole.take_if(|_| now - *checked_thoroughly_at >= THOROUGH_PAUSE);
        }
        checks.retain(|it| it.is_due(now));
        checks.sort_by_cached_key(|it| {
            let standing = it.standing.lock();
            (standing.strikes != 1, standing.checked_at)
        });
        checks.truncate(CHANGED_PER_SWEEP_MAX);
        if !checks.is_empty() {
            *incoming = backups.read_incoming(&archive.folder(), incoming).await?;
        }
        let checks = Vec::from_iter(checks.into_iter().map(|it| self.check(archive, incoming, it)));
        let files_read: usize = join_all(checks).await.into_iter().sum::<Result<_>>()?;
        if standings.values().all(|it| !it.lock().is_unproven) {
            backups.note_caught_up(&archive.folder(), self.cell()).await?;
        }
        if attested_at.is_none_or(|it| now - it >= ATTESTATION_PAUSE) {
            *attested_at = Some(now);
            self.leader.confirm().await?;
            // A place may forbid overwriting, and the checks go on all the same.
            _ = backups.attest(&archive.folder(), self.cell(), rests).await;
        }
        env.sleep(PAUSE_PER_FILE * files_read as u32).await;
        Ok(())
    }

    /// Returns how many files it has read.
    async fn check(&self, archive: &Archive, incoming: &Incoming, check: Check) -> Result<usize> {
        let (Check { record, standing, ends }, now) = (check.clone(), self.cluster().env().now());
        let from = {
            let mut standing = standing.lock();
            if standing.whole.is_none() {
                standing.checked_thoroughly_at = now;
            }
            standing.checked_at = now;
            standing.whole.take().map(|it| *it.1)
        };
        let series = archive.series(&record);
        let (reach, files_read) =
            self.directory.backups.check_reach(&series, incoming, from, &ends).await?;
        match reach {
            Reach::Whole(origin) => self.note_whole(check, origin).await?,
            Reach::Baseless => {
                standing.lock().strikes += 1;
                self.back_up_now(record, archive.policy.period.map_or(Need::Fresh, Need::Within))
                    .await
            }
            Reach::Short(_) => {
                let mend = self.clone().mend(archive.clone(), incoming.clone(), check);
                self.launch(Task::ArchiveCheck(record.id), mend).await;
            }
        }
        Ok(files_read)
    }

    async fn note_whole(
        &self,
        Check { record, standing, ends }: Check,
        origin: Box<Origin>,
    ) -> Result<()> {
        {
            let mut standing = standing.lock();
            (standing.whole, standing.strikes) = (Some((ends, origin)), 0);
            standing.is_unproven = false;
        }
        if is_short(&record) { self.conclude_chore(&record, None).await } else { Ok(()) }
    }

    /// CHECK-1 and CHECK-2.
    async fn mend(self, archive: Archive, incoming: Incoming, check: Check) -> Result<()> {
        let (backups, record) = (&self.directory.backups, &check.record);
        let (reason, needs_backup) = match backups.conclude_archive(&record.home().placed()).await {
            Ok(ends) => {
                let incoming = backups.read_incoming(&archive.folder(), &incoming).await?;
                match backups.check_reach(&archive.series(record), &incoming, None, &ends).await?.0
                {
                    Reach::Whole(origin) => return self.note_whole(check, origin).await,
                    Reach::Baseless => return Ok(()),
                    Reach::Short(reason) => (reason, true),
                }
            }
            Err(error) => (error.to_string(), false),
        };
        check.standing.lock().strikes += 1;
        if check.standing.lock().strikes < 2 {
            return Ok(());
        }
        let mut record = record.clone();
        if !is_short(&record) {
            let failure = BackupJob::FailedBackup(format!("{SHORT}: {reason}"));
            self.conclude_chore(&record, Some(failure.clone())).await?;
            Arc::make_mut(&mut record).backup_job = Some(Box::new(failure));
        }
        // If one backup has not helped, a large transaction may span the gap, and none will until that ends.
        let is_first_try = check.standing.lock().strikes == 2;
        let partitions = Vec::from_iter(record.serving().map(|it| it.id));
        if needs_backup && (is_first_try || !backups.is_staging(&partitions).await?) {
            self.back_up_now(record, Need::Fresh).await;
        }
        Ok(())
    }
}
