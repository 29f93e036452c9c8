//! The task on each node that reads its replicas' logs, and writes them to the archive.
//!
//! It runs beside the commit path, which never waits for it. A leader's node uploads at every round, and
//! tells the other replicas how far it has come. A replica that hears nothing for a few rounds uploads by
//! itself (ARCHIVE-2). All of this is in memory: after a restart, a replica begins where its log does.
//!
//! A round writes one file for all tenants. A log with a *backlog* is uploaded beside the rounds, in files of
//! its own, so that a bulk load keeps no other tenant's commits waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rookery_cluster::{HeldLog, Position};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format;
use rookery_runtime::{Moment, NodeId, ServiceId, UnixMicros};
use rookery_storage::{Entry, Log};
use rookery_transaction::{LogRecord, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};

use super::beginnings::Sighting;
use super::clean_cuts::{Cutting, Remark};
use super::file::{Draft, LoggedLayout, Section, pack};
use super::reach::LOSS_MAX;
use super::resolved::Cut;
use super::witness::{Testimony, Unsorted};
use super::{ArchivePolicy, INCOMING, REQUESTS_AT_ONCE};
use crate::manifest::checksum;
use crate::{Address, Backups, Error, Placed, Result};

/// A lost cluster lacks up to one round of a whole tenant's commits, and three of a split one's.
pub(super) const ROUND: Duration = Duration::from_secs(2);
/// While somebody waits for one.
const ROUND_MIN: Duration = Duration::from_millis(100);
/// A follower leaves its entries to the leader's node for this long.
const FOLLOWER_PATIENCE: Duration = Duration::from_millis(3500);
/// About so often it forgets the replicas that have left.
const ROUNDS_PER_SWEEP: u64 = 100;
const RESOLVE_PATIENCE: Duration = Duration::from_millis(500);
/// Of entries, give or take one.
pub(super) const SECTION_BYTES_MAX: usize = 8 << 20;
/// Give or take a section.
const FILE_BYTES_MAX: usize = 16 << 20;
/// More entries than this are a backlog.
const ROUND_BYTES_MAX: usize = 1 << 20;
/// So many of their files are in memory at once.
const BACKLOGS_AT_ONCE: usize = 3;
/// ARCHIVE-6.
pub(super) const MARK_DELAY: Duration = LOSS_MAX.saturating_add(Duration::from_millis(500));

pub(crate) struct Archiver {
    pub policy: Box<dyn ArchivePolicy>,
    /// For the replicas here that have applied anything since the node started.
    pub(super) tracks: Mutex<BTreeMap<PartitionId, Track>>,
    /// What has been uploaded since the last sorting began.
    pub(super) unsorted_bytes: Mutex<usize>,
    pub(super) uploaded: Notify,
    /// A file that has been sorted, and could not be removed.
    pub(super) unremoved: Mutex<Option<Address>>,
    pub(super) unsorted_at_start: Unsorted,
    pub(super) sighting: Mutex<Sighting>,
    behind_since: Mutex<Option<Moment>>,
    backlog_slots: Semaphore,
}

#[derive(Default)]
pub(super) struct Track {
    /// The archive has the entries after the start of this, up to and including its end.
    pub archived: Range<u64>,
    /// A recent entry at which no run was staged.
    pub unstaged_at: Option<u64>,
    /// At a home: the tenant's latest resolved timestamp.
    pub resolved: Arc<tokio::sync::Mutex<Option<Cut>>>,
    pub testimony: Testimony,
    pub cutting: Cutting,
    /// The latest stretch that another node has archived, if it does not join `archived` yet.
    heard: Range<u64>,
    /// An entry that is not archived, and since when it has been applied.
    waiting: Option<(u64, Moment)>,
    /// A commit or a clean cut that this node has archived, and that no resolved timestamp of its own covers.
    unresolved: Option<Timestamp>,
    has_gap: bool,
    /// The end of the last commits that this node has uploaded, and when it did, until it has marked them.
    unmarked: Option<(TenantId, Position, Moment)>,
    /// It lives as long as a task is uploading a backlog.
    backlog: Weak<()>,
    backlog_since: Option<Moment>,
}

/// Which entries of each partition a node knows to be archived.
#[derive(Serialize, Deserialize)]
struct ArchiveNotice(Vec<(PartitionId, Range<u64>)>);

/// Entries that are to be uploaded in this round.
struct Due {
    log: HeldLog,
    tenant: TenantId,
    after: u64,
}

impl Archiver {
    pub fn new(policy: Box<dyn ArchivePolicy>, now: Moment) -> Archiver {
        let (tracks, unsorted_bytes, uploaded, behind_since) = Default::default();
        Archiver {
            policy,
            tracks,
            unsorted_bytes,
            uploaded,
            unremoved: Mutex::default(),
            unsorted_at_start: Unsorted::default(),
            sighting: Mutex::new(Sighting::new(now)),
            behind_since,
            backlog_slots: Semaphore::new(BACKLOGS_AT_ONCE),
        }
    }

    pub fn hear(&self, message: &[u8]) {
        let Ok(ArchiveNotice(stretches)) = format::decode(message) else { return };
        let mut tracks = self.tracks.lock();
        for (partition, stretch) in stretches {
            tracks.entry(partition).or_default().heard = stretch;
        }
    }
}

impl Track {
    /// Takes in how the log stands, and says whether this node is to upload it now.
    fn is_due(&mut self, log: &HeldLog, now: Moment) -> bool {
        let (start, applied) = (log.start.index, log.state.applied.index);
        let is_first_look = self.archived.end == 0;
        self.join_heard();
        if self.archived.end < start {
            // A follower may just have been sent a snapshot, of entries that the leader archives.
            let before = Position { index: self.archived.end, ..log.start };
            self.has_gap |=
                !is_first_look && (log.leads || before.salvages() < log.start.salvages());
            self.archived = start..start;
            self.join_heard();
        }
        if !log.state.is_staging() {
            self.unstaged_at = Some(applied);
        } else if log.start == Position::BIRTH {
            self.unstaged_at.get_or_insert(start);
        }
        self.waiting.take_if(|&mut (index, _)| index <= self.archived.end);
        self.backlog_since.take_if(|_| self.waiting.is_none());
        self.archived.end < applied
            && (now - self.waiting.get_or_insert((applied, now)).1 >= FOLLOWER_PATIENCE
                || log.leads)
            && self.backlog.strong_count() == 0
    }

    fn join_heard(&mut self) {
        let Track { archived, heard, .. } = self;
        if heard.contains(&archived.end) {
            *archived = archived.start.min(heard.start)..heard.end;
        }
    }
}

pub(super) fn disk_error(error: rookery_storage::Error) -> rookery_kv::Error {
    rookery_kv::Error::Disk(error.to_string())
}

impl Due {
    /// Its next entries. It blocks.
    fn read(&self, log: &dyn Log) -> Result<Vec<Entry>> {
        Ok(self.log.read(log, self.after, SECTION_BYTES_MAX).map_err(disk_error)?)
    }

    /// Adds those to `draft`, and says whether there were any.
    fn draft(
        &mut self,
        entries: Vec<Entry>,
        applied_by: UnixMicros,
        draft: &mut Draft,
    ) -> Result<bool> {
        let Some(&Entry { term, index, .. }) = entries.last() else { return Ok(false) };
        let (mut records, mut handovers, mut timestamp) = (Vec::new(), Vec::new(), Timestamp::ZERO);
        for entry in &entries {
            if let Some((record, layout)) = LogRecord::of(entry)? {
                let (index, own) = (record.index, record.timestamp());
                handovers.extend(layout.map(|layout| LoggedLayout {
                    index,
                    timestamp: own,
                    layout,
                }));
                timestamp = timestamp.max(own);
                records.push(record);
            } else if let Some(remark) = LogRecord::remark_of(entry)? {
                match format::decode(remark)
                    .map_err(|it| rookery_kv::Error::Disk(it.to_string()))?
                {
                    Remark::CleanCut(cut) => draft.head.clean_cuts.push(cut),
                    Remark::Doubt(_) => {}
                }
            }
            records.extend(LogRecord::outcome_of(entry)?);
        }
        let body = pack(&records);
        let section = Section {
            tenant: self.tenant,
            partition: self.log.partition,
            after: std::mem::replace(&mut self.after, index),
            last: Position { term, index },
            timestamp,
            applied_by,
            handovers,
            bytes: body.len() as u64,
            checksum: checksum(&body),
        };
        draft.push(section, &body);
        Ok(true)
    }
}

/// Takes the next file's worth off `due`, and the backlogs that it meets. It blocks.
fn draft_round(
    due: &mut Vec<Due>,
    log: &dyn Log,
    applied_by: UnixMicros,
) -> Result<(Draft, Vec<Due>)> {
    let (mut draft, mut backlogs) = (Draft::default(), Vec::new());
    while let Some(mut next) = due.pop_if(|_| draft.size_bytes() < FILE_BYTES_MAX) {
        let entries = next.read(log)?;
        if entries.iter().map(|it| it.data.len()).sum::<usize>() > ROUND_BYTES_MAX {
            backlogs.push(next);
        } else {
            next.draft(entries, applied_by, &mut draft)?;
        }
    }
    Ok((draft, backlogs))
}

/// The next file's worth. It blocks.
fn draft_backlog(due: &mut Due, log: &dyn Log, applied_by: UnixMicros) -> Result<Draft> {
    let mut draft = Draft::default();
    while draft.size_bytes() < FILE_BYTES_MAX
        && due.draft(due.read(log)?, applied_by, &mut draft)?
    {}
    Ok(draft)
}

fn members_of(logs: &[HeldLog]) -> BTreeMap<PartitionId, Vec<NodeId>> {
    logs.iter().map(|it| (it.partition, it.state.members.all().collect())).collect()
}

impl Backups {
    /// How long this node has had entries to upload, or a backup's file, and has not got them all to the place.
    pub fn archive_lag(&self) -> Duration {
        let backlog = self.archiver.tracks.lock().values().filter_map(|it| it.backlog_since).min();
        let all = [backlog, *self.archiver.behind_since.lock(), self.stalled_since()];
        let since = all.into_iter().flatten().min();
        since.map_or(Duration::ZERO, |it| self.cluster.env().now() - it)
    }

    pub(crate) fn is_archiving(&self) -> bool {
        self.archiver.policy.is_on()
    }

    /// Runs for as long as the node does.
    pub(crate) async fn keep_archiving(self: Arc<Self>) {
        let (env, archiver, mut folder) = (self.cluster.env(), &self.archiver, None);
        let (mut began, mut unread) = (env.now(), None::<Vec<PartitionId>>);
        let cutter = Arc::new(tokio::sync::Mutex::new(()));
        loop {
            if !archiver.policy.is_on() {
                Box::pin(self.witness_while_paused(&mut folder)).await;
            }
            if let Ok(turn) = cutter.clone().try_lock_owned() {
                env.spawn(self.clone().keep_cutting().map(|()| drop(turn)));
            }
            _ = env.timeout(began + ROUND - env.now(), self.cluster.archive_awaited()).await;
            env.sleep(began + ROUND_MIN - env.now()).await;
            began = env.now();
            if !self.is_archiving() {
                continue;
            }
            archiver.behind_since.lock().get_or_insert(began);
            let Some(present) = self.follow_folder(&mut folder).await else { continue };
            // An election may fail, and nobody else wakes a partition that has been merged away.
            if unread.as_ref().is_none_or(|it| !it.is_empty()) {
                let is_left = |it: &PartitionId| {
                    unread.as_ref().is_none_or(|all| all.binary_search(it).is_ok())
                };
                unread = Some(self.cluster.wake_unread(is_left).await);
            }
            match self.archive_round(&present).await {
                Ok(()) => *archiver.behind_since.lock() = None,
                Err(error) => tracing::info!(%error, "the log will be archived later"),
            }
        }
    }

    /// What the tracks know is of the `last` one.
    async fn follow_folder(&self, last: &mut Option<Address>) -> Option<Address> {
        let present = self.archiver.policy.folder().await?;
        if last.replace(present.clone()).is_some_and(|former| former != present) {
            self.archiver.tracks.lock().clear();
        }
        if let Err(error) = Box::pin(self.note_beginning(&present)).await {
            tracing::info!(%error, "the archive will be told later when its branch began");
        }
        Some(present)
    }

    /// WITNESS-5. Returns once logs are to be archived.
    async fn witness_while_paused(&self, folder: &mut Option<Address>) {
        let Archiver { tracks, behind_since, policy, .. } = &self.archiver;
        (*tracks.lock(), *behind_since.lock()) = Default::default();
        while !policy.is_on() {
            if policy.terms().is_none() {
                self.cluster.archive_awaited().await;
                continue;
            }
            if let Some(present) = self.follow_folder(folder).await {
                match self.witnessed_logs(&present).await {
                    Ok(logs) if !policy.is_on() => {
                        let ends = logs.iter().map(|it| (it.partition, it.state.applied.index));
                        self.cluster.note_archived(ends.collect());
                    }
                    Ok(_) => break,
                    Err(error) => {
                        tracing::info!(%error, "logs will be held against the archive later")
                    }
                }
            }
            _ = self.cluster.env().timeout(ROUND, self.cluster.archive_awaited()).await;
        }
    }

    async fn archive_round(self: &Arc<Self>, folder: &Address) -> Result<()> {
        // First, so that this node's part of what they cover goes with them.
        let mut resolved = self.resolve_archived().await;
        let logs = self.witnessed_logs(folder).await?;
        self.settle_inherited(&logs).await;
        let (members, mut due, mut unmarked) =
            (members_of(&logs), self.choose_due(logs), self.marks_due());
        let applied_by = self.now().await;
        while !(due.is_empty() && resolved.is_empty() && unmarked.is_empty()) {
            let log = self.cluster.log();
            let read = move || draft_round(&mut due, &*log, applied_by).map(|it| (it, due));
            let (mut draft, backlogs);
            ((draft, backlogs), due) = self.cluster.env().offload(read).await?;
            backlogs.into_iter().for_each(|it| self.start_backlog(folder, it, applied_by));
            draft.head.resolved = std::mem::take(&mut resolved);
            for (tenant, partition, last) in unmarked.drain(..) {
                let (mark, body) = Section::mark(tenant, partition, last, applied_by);
                draft.push(mark, &body);
            }
            if !draft.is_empty() {
                self.upload(folder, &draft, applied_by).await?;
                self.note_uploaded(&draft, &members);
            }
        }
        self.mend_gaps().await;
        Ok(())
    }

    /// A client is answered once all partitions have prepared, but only a decision is archived. A new leader
    /// does not look for that until it is asked something.
    async fn settle_inherited(&self, logs: &[HeldLog]) {
        for log in logs {
            if let Some(leader) = self.cluster.leader(log.partition)
                && self.archiver.policy.home_of(log.partition).is_some_and(|it| it.1)
                && matches!(
                    self.cluster.env().timeout(RESOLVE_PATIENCE, leader.open()).await,
                    Ok(Ok(()))
                )
                && !leader.unfinished(ROUND).is_empty()
            {
                self.coordinator.attend(&leader);
            }
        }
    }

    /// ARCHIVE-6.
    fn marks_due(&self) -> Vec<(TenantId, PartitionId, Position)> {
        let (tracks, now) = (self.archiver.tracks.lock(), self.cluster.env().now());
        let due = |(&partition, track): (&PartitionId, &Track)| {
            let (tenant, last, _) = track.unmarked.filter(|it| now - it.2 >= MARK_DELAY)?;
            Some((tenant, partition, last))
        };
        tracks.iter().filter_map(due).collect()
    }

    fn start_backlog(self: &Arc<Self>, folder: &Address, due: Due, applied_by: UnixMicros) {
        let (backups, folder, token) = (self.clone(), folder.clone(), Arc::new(()));
        if let Some(track) = self.archiver.tracks.lock().get_mut(&due.log.partition) {
            track.backlog = Arc::downgrade(&token);
            track.backlog_since.get_or_insert(self.cluster.env().now());
        }
        self.cluster.env().spawn(async move {
            if let Err(error) = backups.upload_backlog(&folder, due, applied_by, token).await {
                tracing::info!(%error, "a backlog will be archived later");
            }
        });
    }

    async fn upload_backlog(
        &self,
        folder: &Address,
        mut due: Due,
        applied_by: UnixMicros,
        token: Arc<()>,
    ) -> Result<()> {
        let members = members_of(std::slice::from_ref(&due.log));
        loop {
            let (_slot, log) = (self.archiver.backlog_slots.acquire().await, self.cluster.log());
            let read = move || draft_backlog(&mut due, &*log, applied_by).map(|it| (it, due));
            let draft;
            (draft, due) = self.cluster.env().offload(read).await?;
            if draft.is_empty() {
                return Ok(());
            }
            self.upload(folder, &draft, applied_by).await?;
            // Its track is forgotten when the archive ends, or moves to another place.
            if Arc::weak_count(&token) == 0 {
                return Ok(());
            }
            self.note_uploaded(&draft, &members);
        }
    }

    /// WITNESS-1 and WITNESS-2.
    async fn witnessed_logs(&self, folder: &Address) -> Result<Vec<HeldLog>> {
        let (logs, Archiver { tracks, policy, .. }) =
            (self.cluster.held_logs().await, &self.archiver);
        if tracks.lock().len() > logs.len()
            && self.cluster.env().random_u64().is_multiple_of(ROUNDS_PER_SWEEP)
        {
            tracks.lock().retain(|&partition, _| policy.home_of(partition).is_some());
        }
        let check = |log: HeldLog| async move {
            let agrees = self.agrees_with_archive(folder, &log).await?;
            if agrees == Some(false) {
                policy.stop_tenant(log.partition).await;
            }
            Result::Ok((agrees == Some(true)).then_some(log))
        };
        let checked: Vec<_> =
            stream::iter(logs).map(check).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(checked.into_iter().flatten().collect())
    }

    /// The smallest comes last, and is uploaded first.
    fn choose_due(&self, logs: Vec<HeldLog>) -> Vec<Due> {
        let (now, policy) = (self.cluster.env().now(), &self.archiver.policy);
        let (mut tracks, mut due, mut released) = (self.archiver.tracks.lock(), vec![], vec![]);
        for (partition, track) in tracks.iter_mut() {
            track.backlog_since.take_if(|_| logs.iter().all(|it| it.partition != *partition));
        }
        for log in logs {
            let Some(((home, _), _)) = policy.home_of(log.partition) else { continue };
            let track = tracks.entry(log.partition).or_default();
            let is_due = track.is_due(&log, now);
            released.push((log.partition, track.archived.end));
            if is_due {
                due.push(Due { log, tenant: TenantId(home.0), after: track.archived.end });
            }
        }
        self.cluster.note_archived(released);
        due.sort_by_key(|it| std::cmp::Reverse(it.log.state.applied.index - it.after));
        due
    }

    /// A directory that has lost its mount must not fill this node's own disk, or pass for an empty archive.
    pub async fn check_mount(&self, archive: &Address) -> Result<()> {
        match (archive.parent(), archive.parts()) {
            (Some(root), (None, _)) => self.check_marker(&root).await,
            _ => Ok(()),
        }
    }

    async fn upload(&self, folder: &Address, draft: &Draft, at: UnixMicros) -> Result<()> {
        let author = self.author(folder);
        let signatures = author.sign(&draft.head, &Default::default());
        let (name, bytes) = draft.seal(&[at.0 as u64, self.cluster.network().me().0], signatures);
        self.check_mount(folder).await?;
        let size_bytes = bytes.len();
        self.backup_store.put(&folder.join(INCOMING).join(&name), bytes).await?;
        // It may have come too late for a voucher.
        if author.has_key() != self.author(folder).has_key() {
            return Err(Error::Interrupted("the archive is signed from now on".into()));
        }
        *self.archiver.unsorted_bytes.lock() += size_bytes;
        self.archiver.uploaded.notify_one();
        Ok(())
    }

    fn note_uploaded(&self, draft: &Draft, members: &BTreeMap<PartitionId, Vec<NodeId>>) {
        let (mut tracks, policy) = (self.archiver.tracks.lock(), &self.archiver.policy);
        for cut in &draft.head.clean_cuts {
            let home = tracks.entry(PartitionId(cut.tenant.0)).or_default();
            home.unresolved = home.unresolved.max(Some(cut.timestamp));
        }
        for (_, cut) in &draft.head.resolved {
            for (partition, _) in &cut.through {
                let Some(track) = tracks.get_mut(partition) else { continue };
                track.unresolved.take_if(|it| *it <= cut.timestamp);
            }
        }
        let mut notices = BTreeMap::<NodeId, Vec<_>>::new();
        for section @ Section { tenant, partition, last, timestamp, handovers, .. } in
            &draft.head.sections
        {
            let track = tracks.entry(*partition).or_default();
            if section.is_mark() {
                track.unmarked.take_if(|it| it.1 == *last);
                continue;
            } else if *timestamp > Timestamp::ZERO {
                track.unmarked = Some((*tenant, *last, self.cluster.env().now()));
            }
            track.archived.end = track.archived.end.max(last.index);
            if handovers.last().is_some_and(|it| !it.layout.may_have_rows_in(*partition)) {
                track.unresolved = None;
            } else if *timestamp > Timestamp::ZERO
                && policy.home_of(*partition).is_some_and(|it| it.1)
            {
                track.unresolved = track.unresolved.max(Some(*timestamp));
            }
            for &node in &members[partition] {
                notices.entry(node).or_default().push((*partition, track.archived.clone()));
            }
        }
        drop(tracks);
        let network = self.cluster.network();
        for (node, stretches) in notices.into_iter().filter(|it| it.0 != network.me()) {
            let notice = format::encode(&ArchiveNotice(stretches));
            network.send(node, ServiceId::BackupStore, notice.into());
        }
    }

    /// Resolved timestamps for what this node archived in earlier rounds. By now a home mostly has one that
    /// will do, so a tenant's nodes share them.
    async fn resolve_archived(&self) -> Vec<(TenantId, Cut)> {
        let mut wanted = BTreeMap::<Placed, Timestamp>::new();
        for (&partition, track) in &*self.archiver.tracks.lock() {
            if let Some(timestamp) = track.unresolved
                && let Some((home, _)) = self.archiver.policy.home_of(partition)
            {
                let latest = wanted.entry(home).or_default();
                *latest = timestamp.max(*latest);
            }
        }
        let resolve = |(home, timestamp): (Placed, Timestamp)| async move {
            let cut = self.cluster.env().timeout(RESOLVE_PATIENCE, self.resolve(&home, timestamp));
            Some((TenantId(home.0.0), cut.await.ok()?.ok()?))
        };
        join_all(wanted.into_iter().map(resolve)).await.into_iter().flatten().collect()
    }

    /// Later moments can be restored only from a backup that was taken after the gap.
    async fn mend_gaps(&self) {
        let tracks = &self.archiver.tracks;
        let gaps =
            BTreeSet::from_iter(tracks.lock().iter().filter(|it| it.1.has_gap).map(|it| *it.0));
        for partition in gaps {
            if !self.archiver.policy.order_backup(partition).await {
                break;
            }
            tracing::warn!(%partition, "the archive has a gap, so its database is backed up anew");
            tracks.lock().entry(partition).or_default().has_gap = false;
        }
    }
}
