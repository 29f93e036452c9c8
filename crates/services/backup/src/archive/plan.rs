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
}

impl Base<'_> {
    fn of(entry: &Entry) -> Option<Base<'_>> {
        let manifest = entry.manifest.as_ref().ok().filter(|_| !entry.is_renamed)?;
        let archive = Name::parse(&entry.name)?.archive(&entry.address.parent()?.parent()?);
        Some(Base { entry, manifest, start: manifest.log_start.as_ref()?, archive })
    }

    fn is_of_same_log(&self, other: &Base) -> bool {
        self.archive == other.archive && self.manifest.layout.home() == other.manifest.layout.home()
    }
}

impl Backups {
    /// Returns which of `backups` to restore, and what to lay over it. They come the latest first.
    /// `live` is the home of a tenant that this cluster has, and the archive that it writes to.
    pub async fn plan(
        &self,
        backups: &[Entry],
        moment: Moment,
        live: Option<(Placed, Address)>,
    ) -> Result<(Address, Option<Replay>)> {
        let bases = Vec::from_iter(backups.iter().filter_map(Base::of));
        let (later, base) = choose(&bases, moment)?;
        let home = base.manifest.layout.home();
        let present = match live.filter(|it| it.0.0 == home && it.1 == base.archive) {
            Some((placed, _)) if self.is_archiving() => Some(self.archive_present(&placed).await),
            _ => None,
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
        index.resolved.extend(present.clone().and_then(Result::ok));
        let mut outcome = replay_to(&index, base, moment);
        if outcome.is_err() && !bound.is_empty() {
            let is_wanted = |partition, entries| base.start.needs(partition, &entries);
            index = self.read_index(&base.archive, TenantId(home.0), is_wanted).await?;
            index.resolved.extend(present.clone().and_then(Result::ok));
            outcome = replay_to(&index, base, moment);
        }
        match (outcome, present) {
            (Ok(replay), _) => Ok((base.entry.address.clone(), replay)),
            (Err(_), Some(Err(silence))) if index.damaged.is_none() && later.is_empty() => {
                Err(silence)
            }
            (Err(reach), _) => Err(out_of_reach(&index, base, reach, later.last())),
        }
    }
}

/// The latest backup from before the moment, after those that are later.
fn choose<'a>(bases: &'a [Base<'a>], moment: Moment) -> Result<(&'a [Base<'a>], &'a Base<'a>)> {
    let serves = |it: &Base| match moment {
        Moment::At(time) => it.start.earliest() <= time,
        Moment::Latest => true,
    };
    if let Some(position) = bases.iter().position(serves) {
        return Ok((&bases[..position], &bases[position]));
    }
    Err(Error::Refused(match bases.iter().map(|it| it.start.earliest()).min() {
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
    let or_later = next.map(|it| format!(", or from {} on", written(it.start.earliest(), true)));
    Error::Refused(format!(
        "{cause}; choose a moment up to {reach}{}",
        or_later.unwrap_or_default()
    ))
}
