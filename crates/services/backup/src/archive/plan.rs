//! Choosing the backup and the cut that give a tenant as it was at a moment (ARCHIVE-4).

use std::ops::Range;
use std::time::Duration;

use futures::future::OptionFuture;
use rookery_commits::Epoch;
use rookery_layout::{Layout, LayoutVersion, PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;
use serde::{Deserialize, Serialize};

use super::index::Index;
use super::reach::{LOSS_MAX, Shortfall};
use super::resolved::{Cut, LogStart, behind};
use super::timing::Choice;
use super::upload::ROUND;
use crate::series::Name;
use crate::verify::Verifier;
use crate::{Address, Backups, Entry, Error, Manifest, Placed, Result};

/// A failover is over by then. Otherwise the replicas that are left have archived all that they know.
const PRESENT_PATIENCE: Duration = Duration::from_secs(10);
const PRESENT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    At(UnixMicros, OrderedBy),
    /// As far as the archive goes, unless that shows that the tenant went further.
    Latest,
    /// As far as it is sound, whatever else it shows. Planning that reads all of it.
    LastWhole,
}

/// What may put a split tenant's commits on either side of a moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderedBy {
    CleanCut,
    /// Its leaders' clocks, if no clean cut will do. If they differed, a commit may come without an earlier one.
    Clocks,
}

/// The backup to restore, and what to lay over it.
pub type Plan = (Address, Option<Replay>);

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
    /// The latest moment needs its word. Otherwise what is archived will do, once it has long been silent.
    pub must_answer: bool,
}

pub(super) fn index_of(indexes: &[(PartitionId, u64)], partition: PartitionId) -> Option<u64> {
    indexes.iter().find(|it| it.0 == partition).map(|it| it.1)
}

impl LogStart {
    /// Whether a file with these entries may have anything that the backup lacks.
    pub(super) fn needs(&self, partition: PartitionId, entries: &Range<u64>) -> bool {
        index_of(&self.after, partition).is_none_or(|after| entries.end >= after)
    }

    /// The first moment that its backup serves. One clock that is ahead takes timestamps along, and commits
    /// from before format 6 have none.
    fn earliest(&self) -> UnixMicros {
        match self.timestamp {
            Timestamp::ZERO => self.time,
            last_commit => self.time.min(UnixMicros(last_commit.0 as i64)),
        }
    }
}

impl Index {
    /// The entries that take a backup to `cut`, unless the archive lacks some.
    pub fn epochs(&self, first: &Layout, start: &LogStart, cut: &Cut) -> Option<Vec<Epoch>> {
        let start = Some(start).filter(|it| it.timestamp <= cut.timestamp)?;
        let (mut layout, mut epochs) = (first, Vec::new());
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
    pub fn cuts(&self, home: PartitionId) -> Vec<Cut> {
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
        let commits = self.all_sections().map(|it| it.timestamp);
        let end = commits.fold(ended_at.into(), Timestamp::max);
        self.resolved.iter_mut().for_each(|cut| cut.timestamp = cut.timestamp.min(end));
        for cut in &mut self.clean_cuts {
            (cut.timestamp, cut.time) = (cut.timestamp.min(end), cut.time.min(ended_at));
        }
    }
}

/// Rounded to a whole second, up or down.
pub(super) fn written(time: UnixMicros, is_rounded_up: bool) -> jiff::Timestamp {
    let seconds = time.0.div_euclid(1_000_000) + i64::from(is_rounded_up);
    jiff::Timestamp::from_second(seconds).unwrap_or(jiff::Timestamp::MAX)
}

pub(crate) fn archive_of(backup: &Address) -> Option<Address> {
    Some(Name::parse(backup.name())?.archive(&backup.parent()?.parent()?))
}

/// A backup that an archive continues.
pub(super) struct Base<'a> {
    pub entry: &'a Entry,
    pub manifest: &'a Manifest,
    pub start: &'a LogStart,
    pub archive: Address,
    /// The first moment that it serves.
    pub earliest: UnixMicros,
    named_at: UnixMicros,
}

impl Base<'_> {
    fn all_of(backups: &[Entry]) -> Vec<Base<'_>> {
        let mut bases = Vec::from_iter(backups.iter().filter_map(Base::of));
        // A state that was brought back has backups on both sides of its successor's. Their names give that order.
        for log in bases.chunk_by_mut(|one, other| one.is_of_same_log(other)) {
            (1..log.len())
                .for_each(|it| log[it].named_at = log[it].named_at.min(log[it - 1].named_at));
        }
        bases.sort_by_key(|it| std::cmp::Reverse(it.named_at));
        // While a rewind fills its tenant, and until that takes over, the database is still the former one.
        // Likewise, a new branch may be on disks that lack the last commits of the one before.
        for successor in bases.chunk_by_mut(|one, other| one.is_of_same_log(other)).rev().skip(1) {
            let began = successor.last().expect("no chunk is empty").manifest.taken_at;
            successor.iter_mut().for_each(|it| it.earliest = it.earliest.max(began));
        }
        bases
    }

    fn of(entry: &Entry) -> Option<Base<'_>> {
        let manifest = entry.manifest.as_ref().ok().filter(|_| !entry.is_renamed)?;
        let (archive, start) = (archive_of(&entry.address)?, manifest.log_start.as_ref()?);
        Some(Base {
            entry,
            manifest,
            start,
            archive,
            earliest: start.earliest(),
            named_at: Name::parse(&entry.name)?.unix_time(),
        })
    }

    /// `None` unless the archive has all that this takes.
    fn replay(&self, index: &Index, cut: Cut) -> Option<Replay> {
        let partitions =
            index.epochs(&self.manifest.layout, self.start, &cut)?.pop()?.entries.len();
        Some(Replay { archive: self.archive.clone(), cut, partitions })
    }

    /// The same, as far into the logs as the first cut that covers `timestamp`.
    pub fn replay_at(&self, index: &Index, timestamp: Timestamp) -> Option<Replay> {
        let cuts = index.cuts(self.manifest.layout.home()).into_iter();
        cuts.filter(|it| it.timestamp >= timestamp)
            .find_map(|it| self.replay(index, Cut { timestamp, ..it }))
    }

    /// When its branch was left, if that is before the moment. What its archive has of that moment is then a twin's.
    pub fn left_before(&self, moment: Moment) -> Option<UnixMicros> {
        self.entry.left_at.filter(|&left| matches!(moment, Moment::At(time, _) if time > left))
    }

    fn is_of_same_log(&self, other: &Base) -> bool {
        self.archive == other.archive && self.manifest.layout.home() == other.manifest.layout.home()
    }
}

impl Moment {
    /// Whose state a database had then. Each rewind makes it another tenant.
    pub fn tenant_among(self, backups: &[Entry]) -> Result<TenantId> {
        let home = match self.uncontinued(backups)? {
            Some((_, manifest)) => manifest.layout.home(),
            None => choose(&Base::all_of(backups), self)?.1.manifest.layout.home(),
        };
        Ok(TenantId(home.0))
    }

    /// The latest backup, if the latest moment is meant and the archive does not continue that one.
    /// It must not be passed over, nor must one that is damaged.
    fn uncontinued(self, backups: &[Entry]) -> Result<Option<(&Entry, &Manifest)>> {
        let counts =
            |it: &&Entry| !it.is_renamed && (self == Moment::Latest || it.manifest.is_ok());
        let latest = backups.iter().find(counts).filter(|_| !matches!(self, Moment::At(..)));
        let Some(entry) = latest else { return Ok(None) };
        let manifest = entry.manifest.as_ref().map_err(Error::clone)?;
        Ok(manifest.log_start.is_none().then_some((entry, manifest)))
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
    ) -> Result<Plan> {
        let bases = Base::all_of(backups);
        if let Some((entry, manifest)) = moment.uncontinued(backups)? {
            let is_continued =
                bases.first().is_some_and(|it| it.manifest.layout.home() == manifest.layout.home());
            let (older, taken_at) =
                (is_continued.then(|| self.plan_from(&bases, moment, tenant)), manifest.taken_at);
            return match OptionFuture::from(older).await {
                Some(Ok((backup, Some(replay)))) if replay.cut.timestamp > taken_at.into() => {
                    Ok((backup, Some(replay)))
                }
                Some(archived) if self.is_rival_of_archive(entry, taken_at).await? => {
                    match moment {
                        Moment::LastWhole => archived,
                        _ => Err(Error::Refused(format!(
                            "its latest backup may be of old disks that lacked archived commits; restore \
                             {} by itself, or a moment before {}",
                            entry.address,
                            written(taken_at, false)
                        ))),
                    }
                }
                _ if moment == Moment::Latest
                    && self.has_commits_after(entry, manifest).await? =>
                {
                    Err(Error::Refused(format!(
                        "the archive has later commits than its latest backup, and does not continue that; \
                         restore {} by itself, which is of {}",
                        entry.address,
                        written(taken_at, false)
                    )))
                }
                _ => Ok((entry.address.clone(), None)),
            };
        }
        self.plan_from(&bases, moment, tenant).await
    }

    /// Under a schedule, any other backup is continued as soon as no large transaction is open.
    async fn is_rival_of_archive(&self, backup: &Entry, taken_at: UnixMicros) -> Result<bool> {
        let archive = archive_of(&backup.address).filter(|_| backup.may_be_of_old_disks());
        let Some(archive) = archive else { return Ok(false) };
        Ok(self.last_attested(&archive).await? > Some(taken_at))
    }

    async fn has_commits_after(&self, backup: &Entry, manifest: &Manifest) -> Result<bool> {
        let Some(archive) = archive_of(&backup.address) else { return Ok(false) };
        let index =
            self.read_index(&archive, TenantId(manifest.layout.home().0), |_, _| true).await?;
        Ok(index.all_sections().any(|it| it.timestamp > manifest.taken_at.into()))
    }

    /// It fails if `moment` cannot do without the answer.
    async fn present_of(&self, tenant: &Reachable, moment: Moment) -> Result<Result<Cut>> {
        let env = self.cluster.env();
        let deadline = env.now() + PRESENT_PATIENCE;
        loop {
            match self.archive_present(&tenant.home).await {
                Err(error @ Error::Refused(_)) => return Ok(Err(error)), // WITNESS-2
                Err(error) if moment == Moment::Latest => match env.now() < deadline {
                    true => env.sleep(PRESENT_PAUSE).await,
                    false if tenant.must_answer || error == behind() => return Err(error),
                    false => return Ok(Err(error)),
                },
                answer => return Ok(answer),
            }
        }
    }

    async fn plan_from(
        &self,
        bases: &[Base<'_>],
        moment: Moment,
        tenant: Option<Reachable>,
    ) -> Result<Plan> {
        let (later, base) = choose(bases, moment)?;
        let ended_at = tenant.as_ref().and_then(|it| it.ended_at);
        let present = match tenant.filter(|it| it.archive == base.archive) {
            Some(it) if self.is_archiving() => Some(self.present_of(&it, moment).await?),
            _ => None,
        };
        let cut = present.iter().flatten().next();
        // Whatever shows that the moment is whole comes long before the backup after the next.
        let bound = later.iter().rev().filter(|it| it.is_of_same_log(base)).nth(1);
        let bound = bound
            .filter(|_| matches!(moment, Moment::At(..)))
            .map_or(&[][..], |it| &it.start.after);
        let mut index = self.index_from(base, bound, cut, ended_at).await?;
        if moment == Moment::LastWhole {
            Verifier::new(self).weed(&mut index, |_| true).await?;
        }
        if let Moment::At(time, order) = moment
            && base.left_before(moment).is_none()
            && let Some(earlier) = bases.get(later.len() + 1).filter(|it| it.is_of_same_log(base))
            && let Choice::Uncut([None, _]) =
                self.choose_cut(&index, base, time, OrderedBy::CleanCut).await?
        {
            // The cut before the moment is before this backup too.
            let index = self.index_from(earlier, bound, cut, ended_at).await?;
            let choice = self.choose_cut(&index, earlier, time, OrderedBy::CleanCut).await?;
            if (order == OrderedBy::CleanCut || matches!(choice, Choice::Found(_)))
                && let Some(replay) = choice.into_replay(earlier)?
            {
                return Ok((earlier.entry.address.clone(), Some(replay)));
            }
        }
        let mut outcome = self.attempt(&index, base, moment, cut).await?;
        if outcome.is_err() && !bound.is_empty() {
            index = self.index_from(base, &[], cut, ended_at).await?;
            outcome = self.attempt(&index, base, moment, cut).await?;
        }
        // Nobody has been asked for the last entries of the partitions that were just left. If their leaders
        // have crashed, those wait for a follower's turn.
        let moved_at =
            index.all_sections().flat_map(|it| &it.handovers).map(|it| it.timestamp).max();
        let mut waited = Duration::ZERO;
        while outcome.is_err()
            && cut
                .zip(moved_at)
                .is_some_and(|(cut, at)| cut.timestamp.max(at) + waited < at + LOSS_MAX)
        {
            self.cluster.env().sleep(ROUND).await;
            waited += ROUND;
            index = self.index_from(base, &[], cut, ended_at).await?;
            outcome = self.attempt(&index, base, moment, cut).await?;
        }
        if let (Err((_, None)), Moment::At(time, order)) = (&outcome, moment)
            && let next = later.last().filter(|it| it.archive != base.archive)
            && let Some(plan) =
                Box::pin(self.plan_beyond_end(base, index, next, time, order)).await?
        {
            return Ok(plan);
        }
        let is_last = !later.iter().any(|it| it.is_of_same_log(base));
        match (outcome, present) {
            (Ok(replay), _) => Ok((base.entry.address.clone(), replay)),
            (Err((_, None)), Some(Err(silence))) if is_last => Err(silence),
            (Err(reach), _) => Err(out_of_reach(reach, base, later.last())),
        }
    }

    /// What follows `base`, at least up to `bound`.
    async fn index_from(
        &self,
        base: &Base<'_>,
        bound: &[(PartitionId, u64)],
        present: Option<&Cut>,
        ended_at: Option<UnixMicros>,
    ) -> Result<Index> {
        let is_wanted = |partition, entries: Range<u64>| {
            base.start.needs(partition, &entries)
                && index_of(bound, partition).is_none_or(|bound| entries.start <= bound)
        };
        let tenant = TenantId(base.manifest.layout.home().0);
        let mut index = self.read_index(&base.archive, tenant, is_wanted).await?;
        present.inspect(|cut| index.add_present(cut, ended_at));
        Ok(index)
    }

    async fn attempt(
        &self,
        index: &Index,
        base: &Base<'_>,
        moment: Moment,
        present: Option<&Cut>,
    ) -> Result<std::result::Result<Option<Replay>, Limit>> {
        if let Some(left_at) = base.left_before(moment) {
            let limit = replay_to(index, base, moment, present).err().unwrap_or_default();
            return Ok(Err((limit.0.min(left_at.into()), limit.1)));
        } else if let Moment::At(time, order) = moment
            && let Some(replay) =
                self.choose_cut(index, base, time, order).await?.into_replay(base)?
        {
            return Ok(Ok(Some(replay)));
        }
        Ok(replay_to(index, base, moment, present))
    }
}

/// The latest backup from before the moment, after those that are later.
fn choose<'a>(bases: &'a [Base<'a>], moment: Moment) -> Result<(&'a [Base<'a>], &'a Base<'a>)> {
    let serves = |it: &Base| match moment {
        Moment::At(time, _) => it.earliest <= time,
        Moment::Latest | Moment::LastWhole => true,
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

/// The last moment that can be reached from a backup, and why no later one can, if the archive shows that.
pub(super) type Limit = (Timestamp, Option<Shortfall>);

/// To the end of the archive. For a time of day, which lies beyond that, it says where the end is.
pub(super) fn replay_to(
    index: &Index,
    base: &Base,
    moment: Moment,
    present: Option<&Cut>,
) -> std::result::Result<Option<Replay>, Limit> {
    let (layout, start) = (&base.manifest.layout, base.start);
    let replay = |cut| base.replay(index, cut);
    let last = index.last_cut(layout, start).map(|it| it.0);
    let reached = last.as_ref().map_or(start.timestamp, |it| it.timestamp);
    let shortfall = index.shortfall(layout, start, reached, index.end() - LOSS_MAX);
    let shortfall = match present.map(|it| replay(it.clone())) {
        Some(Some(_)) => None,
        Some(None) => shortfall.or(Some(Shortfall::Gap)),
        None => shortfall,
    };
    match (moment, shortfall) {
        (Moment::Latest, None) | (Moment::LastWhole, _) => Ok(last.and_then(replay)),
        (_, shortfall) => Err((reached, shortfall)),
    }
}

fn out_of_reach((reach, shortfall): Limit, base: &Base, next: Option<&Base>) -> Error {
    let reach = jiff::Timestamp::from_microsecond(reach.0 as i64).unwrap_or(jiff::Timestamp::MAX);
    let shortfall =
        shortfall.or(next.filter(|it| it.archive == base.archive).map(|_| Shortfall::Gap));
    let cause = shortfall.map_or("the archive does not reach that far".into(), |it| it.to_string());
    let or_later = next.map(|it| format!(", or from {} on", written(it.earliest, true)));
    Error::Refused(format!(
        "{cause}; choose a moment up to {reach}{}",
        or_later.unwrap_or_default()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_whose_commits_have_no_timestamps_serves_no_moment_before_it() {
        let start = |timestamp| LogStart { after: Vec::new(), timestamp, time: UnixMicros(9) };
        assert_eq!(start(Timestamp::ZERO).earliest(), UnixMicros(9));
        assert_eq!(start(Timestamp(5)).earliest(), UnixMicros(5));
    }
}
