//! The archive as a witness of what was committed, which no snapshot of a volume puts back.
//!
//! A majority of a partition's replicas may come back on older disks, and then nothing in the cluster need
//! show it. So once in each run of a node, a replica that is used is held against the last commits that the
//! archive has of its partition. No commit waits for that.
//!
//! WITNESS-1. Until it has passed, a replica adds nothing to the archive, and no backup or resolved timestamp
//!            names an index of its log.
//! WITNESS-2. If it fails, that stays so, and its tenant is stopped. Both histories are then still there.
//! WITNESS-3. No backup joins a tenant's series until all its leaders have passed. Whoever chooses the old disks'
//!            history has them backed up into a folder of their own, where nothing takes that for the latest.
//! WITNESS-4. Machines that all restart on snapshots begin a new branch. So the witness is the last of the cluster's
//!            branches that has anything of the partition. A test bed has left its original on purpose, and asks only its own.
//! WITNESS-5. Without a schedule too, a log is not cut before it has passed, if there is a place. Old disks may have missed one.

use std::collections::BTreeMap;

use rookery_cluster::HeldLog;
use rookery_layout::{PartitionId, TenantId};
use rookery_storage::Log;
use rookery_transaction::{LogRecord, Timestamp};

use super::file::{Name, Section};
use super::upload::{SECTION_BYTES_MAX, disk_error};
use super::{Incoming, tenant_folder};
use crate::{Address, Backups, Result};

#[derive(Clone, Default)]
pub(super) enum Testimony {
    #[default]
    Unheard,
    /// The replica has yet to apply as much as this.
    Awaited(Box<Section>),
    Passed,
    Failed,
}

/// Each partition's last section with commits, among the files that were unsorted when this node first looked there.
pub(super) type Unsorted = tokio::sync::Mutex<BTreeMap<Address, BTreeMap<PartitionId, Section>>>;

fn has_commits(section: &Section) -> bool {
    section.timestamp > Timestamp::ZERO
}

/// Whether a replica that has applied as many entries has the same, if it can tell yet. Terms alone do not
/// show that, since an old disk goes through the same ones again. It blocks.
fn has_logged(held: &HeldLog, log: &dyn Log, section: &Section) -> Result<Option<bool>> {
    let (mut after, mut term, mut timestamp) =
        (section.after.max(held.start.index), 0, Timestamp::ZERO);
    while after < section.last.index {
        let entries = held.read(log, after, SECTION_BYTES_MAX).map_err(disk_error)?;
        if entries.is_empty() {
            return Ok(None);
        }
        for entry in entries.iter().take_while(|it| it.index <= section.last.index) {
            timestamp =
                timestamp.max(LogRecord::of(entry)?.map_or(timestamp, |it| it.0.timestamp()));
            (after, term) = (entry.index, entry.term);
        }
    }
    Ok(Some(is_same(section, held.start.index, term, timestamp)))
}

/// Of a log that begins after `start`: its last term and its greatest timestamp within the section.
fn is_same(section: &Section, start: u64, term: u64, timestamp: Timestamp) -> bool {
    // A decision can follow a commit with a later timestamp.
    let may_lack_greatest = start > section.after && timestamp < section.timestamp;
    term == section.last.term && (timestamp == section.timestamp || may_lack_greatest)
}

impl Backups {
    /// Whether the replica has all that the archive has. `None` if that cannot be told yet.
    pub(super) async fn agrees_with_archive(
        &self,
        archive: &Address,
        log: &HeldLog,
    ) -> Result<Option<bool>> {
        let (tracks, partition) = (&self.archiver.tracks, log.partition);
        let Some(((home, _), _)) = self.archiver.policy.home_of(partition) else { return Ok(None) };
        let known = tracks.lock().get(&partition).map(|it| it.testimony.clone());
        let last = match known.unwrap_or_default() {
            Testimony::Passed => return Ok(Some(true)),
            Testimony::Failed => return Ok(Some(false)),
            Testimony::Awaited(section) => Some(*section),
            Testimony::Unheard => self.last_archived(archive, TenantId(home.0), log).await?,
        };
        let last = last.filter(|it| it.last.index > log.start.index);
        let agrees = match &last {
            Some(section) => self.compare(log, section).await?,
            None => Some(true),
        };
        let mut tracks = tracks.lock();
        let testimony = &mut tracks.entry(partition).or_default().testimony;
        *testimony = match (agrees, last) {
            _ if matches!(testimony, Testimony::Failed) => return Ok(Some(false)),
            (Some(false), _) => Testimony::Failed,
            (None, Some(section)) => Testimony::Awaited(Box::new(section)),
            _ => Testimony::Passed,
        };
        Ok(agrees)
    }

    async fn compare(&self, log: &HeldLog, section: &Section) -> Result<Option<bool>> {
        let (applied, last) = (log.state.applied, section.last);
        if applied.index >= last.index {
            let (held, disk, section) = (log.clone(), self.cluster.log(), section.clone());
            return self.cluster.env().offload(move || has_logged(&held, &*disk, &section)).await;
        }
        // A term begins after all that was committed before it. Within one, a follower may be ahead of its leader.
        let lacks_it = match self.cluster.leader(log.partition) {
            _ if applied.term > last.term => true,
            Some(leader) if leader.term() < last.term => leader.confirm().await.is_ok(),
            Some(leader) if leader.term() == last.term => {
                let ends = self.cluster.log_ends().await;
                ends.iter().any(|&(partition, end)| partition == log.partition && end < last.index)
                    && !leader.is_deposed()
            }
            _ => false,
        };
        Ok(lacks_it.then_some(false))
    }

    /// WITNESS-4. The archives of this cluster's branches before the `present` one, the latest last.
    pub fn parent_archives(&self, present: &Address) -> Vec<Address> {
        let policy = &self.archiver.policy;
        let mut all = policy.branch_folders();
        let position = all.iter().position(|it| it == present).filter(|_| !policy.is_test_bed());
        all.truncate(position.unwrap_or(0));
        all
    }

    async fn last_archived(
        &self,
        present: &Address,
        tenant: TenantId,
        log: &HeldLog,
    ) -> Result<Option<Section>> {
        self.check_mount(present).await?;
        let archives = [self.parent_archives(present), vec![present.clone()]].concat();
        self.archiver.unsorted_at_start.lock().await.retain(|it, _| archives.contains(it));
        for archive in archives.iter().rev() {
            let unsorted = self.last_unsorted(archive, log.partition).await?;
            let (folder, mut files) = (tenant_folder(archive, tenant), Vec::new());
            for (name, bytes) in self.backup_store.list(&folder).await?.files {
                if let Some(Name { numbers: [partition, _, end], .. }) = Name::parse(&name)
                    && partition == log.partition.0
                {
                    files.push((end, folder.join(&name), bytes));
                }
            }
            if unsorted.is_some() || !files.is_empty() {
                return self.last_among(unsorted, files, log).await;
            }
        }
        Ok(None)
    }

    /// Each of `files` comes with its last index and its size.
    async fn last_among(
        &self,
        mut last: Option<Section>,
        mut files: Vec<(u64, Address, u64)>,
        log: &HeldLog,
    ) -> Result<Option<Section>> {
        files.sort();
        let reach = |last: &Option<Section>| {
            last.as_ref().map_or(0, |it| it.last.index).max(log.start.index)
        };
        while let Some((_, file, bytes)) = files.pop_if(|it| it.0 > reach(&last)) {
            let sections =
                self.read_head::<3>(&file, bytes).await?.sound().unwrap_or_default().sections;
            last =
                sections.into_iter().filter(has_commits).chain(last).max_by_key(|it| it.last.index);
        }
        Ok(last)
    }

    /// Takes off `files`, which are in order, the last that has commits and all after it. Those must stay though
    /// every backup has them, since disks that are older still would otherwise pass.
    pub(super) async fn leave_out_witness(
        &self,
        files: &mut Vec<(u64, Address, u64)>,
    ) -> Result<()> {
        while let Some((_, file, bytes)) = files.pop() {
            let head = self.read_head::<3>(&file, bytes).await?.sound();
            if head.is_some_and(|it| it.sections.iter().any(has_commits)) {
                break;
            }
        }
        Ok(())
    }

    async fn last_unsorted(
        &self,
        archive: &Address,
        partition: PartitionId,
    ) -> Result<Option<Section>> {
        let mut unsorted = self.archiver.unsorted_at_start.lock().await;
        if !unsorted.contains_key(archive) {
            let incoming = self.read_incoming(archive, &Incoming::default()).await?;
            let mut lasts = BTreeMap::<_, Section>::new();
            for section in incoming.sections().filter(|it| has_commits(it)) {
                if lasts.get(&section.partition).is_none_or(|it| it.last.index < section.last.index)
                {
                    lasts.insert(section.partition, Section { handovers: Vec::new(), ..*section });
                }
            }
            unsorted.insert(archive.clone(), lasts);
        }
        Ok(unsorted[archive].get(&partition).cloned())
    }
}

#[cfg(test)]
mod tests {
    use rookery_cluster::Position;

    use super::*;

    #[test]
    fn a_log_that_begins_inside_a_section_may_lack_its_greatest_timestamp() {
        let last = Position { term: 1, index: 9 };
        let (mark, _) = Section::mark(TenantId(1), PartitionId(1), last, Default::default());
        let section = Section { after: 5, timestamp: Timestamp(50), ..mark };
        let verdicts = |start| [0, 49, 50, 51].map(|it| is_same(&section, start, 1, Timestamp(it)));
        assert_eq!(verdicts(5), [false, false, true, false]);
        assert_eq!(verdicts(7), [true, true, true, false]);
    }
}
