//! Choosing the backup and the cut that give a tenant as it was at a moment (ARCHIVE-4).

use std::ops::Range;

use rookery_layout::{Layout, LayoutVersion, PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;
use serde::{Deserialize, Serialize};

use super::index::Index;
use super::resolved::{Cut, LogStart};
use crate::series::Name;
use crate::{Address, Backups, Entry, Error, Manifest, Placed, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    At(UnixMicros),
    /// As far as the archive goes.
    Latest,
}

/// What is to be laid over a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    pub(crate) archive: Address,
    pub(crate) cut: Cut,
    /// How many the tenant had then.
    pub partitions: usize,
}

/// A tenant whose replicas this cluster still has. Their last commits may not be archived yet.
pub struct Reachable {
    pub home: Placed,
    /// The one that it writes to.
    pub archive: Address,
    /// When it was dropped or rewound, if it was. It has no later moments.
    pub ended_at: Option<UnixMicros>,
}

/// What a tenant logged under one layout.
pub(super) struct Epoch {
    pub layout: Layout,
    /// For each partition, the entries after the start of a range, up to and including its end.
    pub entries: Vec<(PartitionId, Range<u64>)>,
}

fn index_of(indexes: &[(PartitionId, u64)], partition: PartitionId) -> Option<u64> {
    indexes.iter().find(|it| it.0 == partition).map(|it| it.1)
}

impl LogStart {
    /// Whether a file with these entries may have anything that the backup lacks.
    pub(super) fn needs(&self, partition: PartitionId, entries: &Range<u64>) -> bool {
        index_of(&self.after, partition).is_none_or(|after| entries.end >= after)
    }

    /// The first moment that its backup serves. One clock that is ahead takes timestamps along.
    fn earliest(&self) -> UnixMicros {
        self.time.min(UnixMicros(self.timestamp.0 as i64))
    }
}

impl Index {
    /// The entries that take a backup to `cut`, unless the archive lacks some.
    pub fn epochs(&self, backup: &Manifest, cut: &Cut) -> Option<Vec<Epoch>> {
        let start = backup.log_start.as_ref().filter(|it| it.timestamp <= cut.timestamp)?;
        let (mut layout, mut epochs) = (&backup.layout, Vec::new());
        loop {
            let (home, next_version) = (layout.home(), LayoutVersion(layout.version.0 + 1));
            let home_end = index_of(&cut.through, home)?;
            let next = self.handover(home, next_version).filter(|it| it.index <= home_end);
            let entries_of = |&partition: &PartitionId| {
                let taken_up = self.handover(partition, layout.version).map(|it| it.index);
                let after = index_of(&start.after, partition).max(taken_up)?;
                let end = match next {
                    Some(_) => self.handover(partition, next_version)?.index,
                    None => index_of(&cut.through, partition)?,
                };
                let is_there =
                    after == end || after < end && self.logs.get(&partition)?.covers(&(after..end));
                is_there.then_some((partition, after..end))
            };
            let entries = layout.scheme.partitions.iter().map(entries_of).collect::<Option<_>>()?;
            epochs.push(Epoch { layout: layout.clone(), entries });
            match next.filter(|it| it.timestamp <= cut.timestamp) {
                Some(next) => layout = &next.layout,
                None => return Some(epochs),
            }
        }
    }

    /// Those that may be whole, the earliest first. A home's own timestamps never go back while it is
    /// its tenant's only partition, so each of its sections ends one.
    fn cuts(&self, home: PartitionId) -> Vec<Cut> {
        let ends = self.sections(home).iter().map(|(it, _)| (it.timestamp, it.last.index));
        let ends = ends.map(|(timestamp, last)| Cut { timestamp, through: vec![(home, last)] });
        let mut cuts = Vec::from_iter(ends.chain(self.resolved.clone()));
        cuts.sort_by_key(|it| it.timestamp);
        cuts
    }

    /// Takes in a cut that the tenant's leaders have just vouched for. No cut counts beyond the tenant's end.
    fn add_present(&mut self, present: &Cut, ended_at: Option<UnixMicros>) {
        self.resolved.push(present.clone());
        let Some(ended_at) = ended_at else { return };
        let commits = self.logs.values().flat_map(|log| &log.sections).map(|it| it.0.timestamp);
        let end = commits.fold(ended_at.into(), Timestamp::max);
        self.resolved.iter_mut().for_each(|cut| cut.timestamp = cut.timestamp.min(end));
    }

    /// That of the moment itself, unless a clock that was ahead had taken the tenant's timestamps further.
    fn timestamp_at(&self, time: UnixMicros) -> Timestamp {
        let logs = self.logs.values().map(|log| log.sections.iter().map(|it| &it.0));
        let applied = logs.flat_map(|log| log.take_while(|it| it.applied_by <= time));
        applied.map(|it| it.timestamp).fold(time.into(), Timestamp::max)
    }
}

/// Rounded to a whole second, up or down.
fn written(time: UnixMicros, is_rounded_up: bool) -> jiff::Timestamp {
    let seconds = time.0.div_euclid(1_000_000) + i64::from(is_rounded_up);
    jiff::Timestamp::from_second(seconds).unwrap_or(jiff::Timestamp::MAX)
}

/// A backup that an archive continues.
struct Base<'a> {
    entry: &'a Entry,
    manifest: &'a Manifest,
    start: &'a LogStart,
    archive: Address,
    /// The first moment that it serves.
    earliest: UnixMicros,
}

impl Base<'_> {
    fn all_of(backups: &[Entry]) -> Vec<Base<'_>> {
        let mut bases = Vec::from_iter(backups.iter().filter_map(Base::of));
        // While a rewind fills its tenant, and until that takes over, the database is still the former one.
        let home = |it: &Base| it.manifest.layout.home();
        for successor in bases.chunk_by_mut(|one, other| home(one) == home(other)).rev().skip(1) {
            let first = successor.last_mut().expect("no chunk is empty");
            first.earliest = first.earliest.max(first.manifest.taken_at);
        }
        bases
    }

    fn of(entry: &Entry) -> Option<Base<'_>> {
        let manifest = entry.manifest.as_ref().ok().filter(|_| !entry.is_renamed)?;
        let archive = Name::parse(&entry.name)?.archive(&entry.address.parent()?.parent()?);
        let start = manifest.log_start.as_ref()?;
        Some(Base { entry, manifest, start, archive, earliest: start.earliest() })
    }

    fn is_of_same_log(&self, other: &Base) -> bool {
        self.archive == other.archive && self.manifest.layout.home() == other.manifest.layout.home()
    }
}

impl Moment {
    /// Whose state a database had then. Each rewind makes it another tenant.
    pub fn tenant_among(self, backups: &[Entry]) -> Result<TenantId> {
        let bases = Base::all_of(backups);
        Ok(TenantId(choose(&bases, self)?.1.manifest.layout.home().0))
    }
}

impl Backups {
    /// Returns which of `backups` to restore, and what to lay over it. They come the latest first.
    /// `tenant` is the one that [`Moment::tenant_among`] names.
    pub async fn plan(
        &self,
        backups: &[Entry],
        moment: Moment,
        tenant: Option<Reachable>,
    ) -> Result<(Address, Option<Replay>)> {
        let bases = Base::all_of(backups);
        let (later, base) = choose(&bases, moment)?;
        let home = base.manifest.layout.home();
        let ended_at = tenant.as_ref().and_then(|it| it.ended_at);
        let present = match tenant.filter(|it| it.archive == base.archive) {
            Some(it) if self.is_archiving() => Some(self.archive_present(&it.home).await),
            _ => None,
        };
        let attempt = |index: &mut Index| {
            present.iter().flatten().for_each(|cut| index.add_present(cut, ended_at));
            replay_to(index, base, moment)
        };
        // Whatever shows that the moment is whole comes long before the backup after the next.
        let bound = later.iter().rev().filter(|it| it.is_of_same_log(base)).nth(1);
        let bound =
            bound.filter(|_| moment != Moment::Latest).map_or(&[][..], |it| &it.start.after);
        let is_wanted = |partition, entries: Range<u64>| {
            base.start.needs(partition, &entries)
                && index_of(bound, partition).is_none_or(|bound| entries.start <= bound)
        };
        let mut index = self.read_index(&base.archive, TenantId(home.0), is_wanted).await?;
        let mut outcome = attempt(&mut index);
        if outcome.is_err() && !bound.is_empty() {
            let is_wanted = |partition, entries| base.start.needs(partition, &entries);
            index = self.read_index(&base.archive, TenantId(home.0), is_wanted).await?;
            outcome = attempt(&mut index);
        }
        let is_last = !later.iter().any(|it| it.is_of_same_log(base));
        match (outcome, present) {
            (Ok(replay), _) => Ok((base.entry.address.clone(), replay)),
            (Err(_), Some(Err(silence))) if index.damaged.is_none() && is_last => Err(silence),
            (Err(reach), _) => Err(out_of_reach(&index, base, reach, later.last())),
        }
    }
}

/// The latest backup from before the moment, after those that are later.
fn choose<'a>(bases: &'a [Base<'a>], moment: Moment) -> Result<(&'a [Base<'a>], &'a Base<'a>)> {
    let serves = |it: &Base| match moment {
        Moment::At(time) => it.earliest <= time,
        Moment::Latest => true,
    };
    if let Some(position) = bases.iter().position(serves) {
        return Ok((&bases[..position], &bases[position]));
    }
    Err(Error::Refused(match bases.iter().map(|it| it.earliest).min() {
        Some(earliest) => format!(
            "that is before its oldest backup; the earliest moment that can be restored is {}",
            written(earliest, true)
        ),
        None => {
            "no moment can be restored, since it has no backup that was taken while the log was \
                 archived; that needs a schedule, which `rookery fleet backups` shows"
                .into()
        }
    }))
}

/// Fails with the last moment that can be reached from this backup.
fn replay_to(
    index: &Index,
    base: &Base,
    moment: Moment,
) -> std::result::Result<Option<Replay>, UnixMicros> {
    let cuts = index.cuts(base.manifest.layout.home());
    let replay = |cut: Cut| {
        let partitions = index.epochs(base.manifest, &cut)?.pop()?.entries.len();
        Some(Replay { archive: base.archive.clone(), cut, partitions })
    };
    if let Moment::At(time) = moment {
        let timestamp = index.timestamp_at(time).max(base.start.timestamp);
        let mut later = cuts.iter().filter(|it| it.timestamp >= timestamp);
        if let Some(replay) = later.find_map(|it| replay(Cut { timestamp, ..it.clone() })) {
            return Ok(Some(replay));
        }
    }
    match cuts.into_iter().rev().find_map(replay) {
        last if moment == Moment::Latest
            && index.damaged.is_none()
            && !index.has_gap(base.start) =>
        {
            Ok(last)
        }
        last => Err(UnixMicros(last.map_or(base.start.timestamp, |it| it.cut.timestamp).0 as i64)),
    }
}

fn out_of_reach(index: &Index, base: &Base, reach: UnixMicros, next: Option<&Base>) -> Error {
    let reach = jiff::Timestamp::from_microsecond(reach.0).unwrap_or(jiff::Timestamp::MAX);
    let cause = match (&index.damaged, next.is_some() || index.has_gap(base.start)) {
        (Some(file), _) => format!("the archive is damaged: {file} has the wrong checksum"),
        (None, true) => "the archive has a gap there".into(),
        (None, false) => "the archive does not reach that far".into(),
    };
    let or_later = next.map(|it| format!(", or from {} on", written(it.earliest, true)));
    Error::Refused(format!(
        "{cause}; choose a moment up to {reach}{}",
        or_later.unwrap_or_default()
    ))
}
