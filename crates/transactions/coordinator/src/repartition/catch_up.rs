//! Bringing shadows up to date with the keys that were written in one round, a batch at a time.
//!
//! All partitions sift their notes side by side, and name only the keys that move (NOTES-1). A batch does
//! not replay their changes. For each it reads the row wherever the old layout may have it, and gives every
//! shadow the entry that takes the row to its destination and nowhere else (ENTRY-1). So it does no harm
//! to do a key twice, and it does not matter how often or in what order the row had changed.
//!
//! CATCH-UP-1. All that is under a parent ends up in that parent's partition, as
//!             [`rookery_layout::Placement::UnderParent`] promises. An entry goes where its parent is to be.
//!             A parent gathers its entries if it is to be elsewhere now, or if it has come or gone, since
//!             they may have been placed while it was away.
//! CATCH-UP-2. A row on its way between two sources may be read at both. A key that stays at both is
//!             two rows, of which a shadow could hold only one, so the move fails until one is deleted.
//! CATCH-UP-3. One key may bring a large row, or any number of entries. While the tenant waits, a batch
//!             gives up at either, unless the fence is forced (MOVE-6).
//!             What it has written by then breaks CATCH-UP-1, and must be undone.
//! CATCH-UP-4. The limits of a batch are for each source, or the more sources there are, the more of what they
//!             have read would be dropped. While the tenant waits they are for all together.
//! CATCH-UP-5. A floating row is right wherever it is. So once a move has to slow its writers, a parent that is given
//!             another family stays where it was going, and its entries are not carried again.
//!
//! Keys come in order of rank, so that rows find their parents there. One that does not is only
//! placed less well.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{self as kv, IndexId, IndexSize};
use rookery_layout::{Destination, Owners, PartitionId, Placement, Scheme, Transition};
use rookery_runtime::format::Retired;
use rookery_transaction::{
    Changes, HashPage, IndexKey, LocalTransaction, PIECES_AT_ONCE, Presence, ShadowStep, Shadowing,
    mark, piece_keys, whole_bytes,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::repartition::bulk_copy::{LARGE_BYTES, check_sendable, parent_of};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};

/// The last batch is done while the tenant waits.
pub(crate) const BATCH_KEYS_MAX: usize = 4096;
pub(crate) const BATCH_BYTES: usize = 1 << 20;
/// A source sifts until it has either.
const KEPT_KEYS_MIN: usize = BATCH_KEYS_MAX / 4;
const SIFTED_NOTES_MAX: usize = 3 * BATCH_KEYS_MAX;
/// CATCH-UP-4. One target may have to commit it all.
const SOURCES_PER_BATCH_MAX: usize = 4;
/// The home's worker has its tenants' statements to run too.
const KEYS_BETWEEN_YIELDS: usize = 512;
/// What carrying an entry to its parent counts for besides its bytes.
const GATHERED_OVERHEAD_BYTES: usize = BATCH_BYTES / BATCH_KEYS_MAX;
/// A row that keeps changing partitions is hardly caught between two this often in a row.
const LOOKS_FOR_DUPLICATES: usize = 4;

/// What the tenant's partitions say of one round.
pub(crate) struct Round {
    pub backlog: Backlog,
    pub replaced: BTreeSet<IndexId>,
    /// All that the tenant has now.
    pub indexes: BTreeSet<IndexId>,
}

/// What is still to be done about one round's changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Backlog {
    /// The indexes with keys to catch up on, in order of rank, and the next key in the first.
    written: Vec<IndexId>,
    start: Vec<u8>,
    /// Those whose shadows have been emptied for a bulk copy, with about how many rows each has.
    pub to_copy: BTreeMap<IndexId, u64>,
}

/// How much one batch may do (CATCH-UP-3).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effort {
    Any,
    Brief,
}

/// What becomes of a parent whose row now says that it belongs elsewhere (CATCH-UP-5).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Families {
    Follow,
    Stay,
}

/// What one batch has taken off the backlog, and about what it has written.
pub(crate) struct Batch {
    pub keys: usize,
    pub bytes: usize,
    /// Those of the keys that were not sifted out.
    pub done: BTreeSet<IndexKey>,
}

/// What a move's transaction asks of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    Enter,
    Step(ShadowStep),
    Changes(u32),
    ChangedKeys {
        round: u32,
        indexes: Vec<IndexId>,
        start: Vec<u8>,
        keys_max: usize,
    },
    CountChangedKeys(u32, Vec<IndexId>),
    /// These two ask how much the bulk copy has read there.
    CountShadowRows(Vec<IndexId>),
    CountShadowBytes(Vec<IndexId>),
    /// With whether the first of them may have a large row. Only the first of a batch may, or the
    /// home would be sent one by each source.
    Rows(Vec<IndexKey>, bool),
    Has(Retired),
    /// Which of these keys have rows, once the commits that are prepared there have been decided.
    StillHas(Vec<IndexKey>),
    Assign(Vec<IndexKey>, Vec<SharedRow>),
    TakePrefixed(Retired),
    Pieces(Vec<IndexKey>),
    AssignPieces(Vec<IndexKey>, Vec<Option<ByteBuf>>),
    Begin(Shadowing, Arc<Transition>),
    /// With a round, and how many of the first keys it is asked of whether they came or went in that.
    Presences(Vec<IndexKey>, u32, usize),
    KeysUnder {
        round: u32,
        prefixes: Vec<IndexKey>,
        after: Option<IndexKey>,
    },
    Hashes(u32, Vec<IndexKey>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// With how often the partition has been salvaged.
    Entered(Option<Shadowing>, u64),
    Changes(Box<Changes>),
    /// And whether they are all.
    Keys(Vec<IndexKey>, bool),
    Counts(Vec<usize>),
    Rows(Vec<Option<ByteBuf>>),
    Has(Vec<bool>),
    Taken(Retired),
    Presences(Vec<Presence>, Vec<bool>),
    /// Like `Keys`, with how many notes were looked at.
    Sifted(Vec<IndexKey>, bool, usize),
    Hashes(Vec<HashPage>),
}

/// A key that was written, and its row now, with the source that has that.
type Change = (IndexKey, Option<(ByteBuf, PartitionId)>);
/// Where parents are to be, if anywhere.
type Places = BTreeMap<IndexKey, Option<PartitionId>>;
/// Where the keys with each of some prefixes belong.
type Gatherings = BTreeMap<IndexKey, PartitionId>;
/// A copied row is in memory once, however many partitions it is for.
type SharedRow = Option<Arc<ByteBuf>>;
type Assignments = BTreeMap<PartitionId, (Vec<IndexKey>, Vec<SharedRow>)>;

/// A row with cells out of line, whose pieces have yet to follow it.
struct LargeRow {
    pieces: Vec<IndexKey>,
    source: PartitionId,
    targets: Owners,
}

impl LargeRow {
    fn new(
        (index, key): (IndexId, &[u8]),
        row: &[u8],
        source: PartitionId,
        targets: &[PartitionId],
    ) -> Option<LargeRow> {
        let pieces = piece_keys(index, key, row);
        (!pieces.is_empty()).then(|| LargeRow { pieces, source, targets: targets.into() })
    }
}

impl Effort {
    /// CATCH-UP-4. How many times the limits a batch may take.
    fn width(self, transition: &Transition) -> usize {
        match self {
            Effort::Any => transition.from.partitions.len().min(SOURCES_PER_BATCH_MAX),
            Effort::Brief => 1,
        }
    }
}

impl Backlog {
    pub fn has_keys(&self) -> bool {
        !self.written.is_empty()
    }

    fn position(&self, index: IndexId) -> usize {
        self.written.iter().position(|&it| it == index).expect("its keys were asked for")
    }
}

impl Branches {
    /// Says how far the move has come at these partitions, if they agree, and how often they have
    /// been salvaged in all.
    pub async fn enter_move(
        &mut self,
        all: &[PartitionId],
    ) -> kv::Result<(Option<Shadowing>, u64)> {
        let (mut stages, mut salvages) = (Vec::new(), 0);
        for reply in self.ask_all(all, Ask::Enter).await? {
            let Reply::Entered(shadowing, own) = reply else { unreachable!("it was asked for") };
            stages.push(shadowing);
            salvages += own;
        }
        stages.dedup();
        Ok((if let [agreed] = stages[..] { agreed } else { None }, salvages))
    }

    pub async fn survey_round(&mut self, transition: &Transition, round: u32) -> kv::Result<Round> {
        let (all, mut sum) = (transition.partitions(), Changes::default());
        for reply in self.ask_all(&all, Ask::Changes(round)).await? {
            let Reply::Changes(changes) = reply else { unreachable!("it was asked for") };
            sum.written.extend(changes.written);
            sum.replaced.extend(changes.replaced);
            changes.rows.into_iter().for_each(|it| *sum.rows.entry(it.0).or_default() += it.1);
        }
        // Its rows are not counted.
        sum.rows.insert(IndexId::CATALOG, 1);
        let is_moved = |index: &IndexId| !transition.targets(*index).is_empty();
        let rows = |index: &IndexId| sum.rows.get(index).copied().unwrap_or(0);
        sum.replaced.retain(is_moved);
        // An index that was dropped has no rows for others to be beside.
        let filled = sum.replaced.iter().copied().filter(|it| rows(it) > 0);
        sum.replaced.append(&mut transition.with_followers(filled.collect()));
        let mut written = Vec::from_iter(sum.written.difference(&sum.replaced).copied());
        written.retain(is_moved);
        written.sort_by_key(|&index| transition.rank(index));
        let to_copy = sum.replaced.iter().map(|it| (*it, rows(it))).filter(|it| it.1 > 0).collect();
        let backlog = Backlog { written, start: Vec::new(), to_copy };
        Ok(Round { backlog, replaced: sum.replaced, indexes: sum.rows.into_keys().collect() })
    }

    /// About how many keys a round would leave to catch up with, if it closed now.
    pub async fn count_backlog(
        &mut self,
        transition: &Transition,
        round: u32,
    ) -> kv::Result<usize> {
        let indexes = self.survey_round(transition, round).await?.backlog.written;
        Ok(self.count_changed_keys(transition, round, &indexes).await?.into_iter().sum())
    }

    pub async fn count_changed_keys(
        &mut self,
        transition: &Transition,
        round: u32,
        indexes: &[IndexId],
    ) -> kv::Result<Vec<usize>> {
        self.count(&transition.from, indexes, Ask::CountChangedKeys(round, indexes.to_vec())).await
    }

    pub async fn count_rows_read(
        &mut self,
        transition: &Transition,
        indexes: &[IndexId],
    ) -> kv::Result<Vec<usize>> {
        self.count(&transition.from, indexes, Ask::CountShadowRows(indexes.to_vec())).await
    }

    pub async fn count_bytes_read(
        &mut self,
        transition: &Transition,
        indexes: &[IndexId],
    ) -> kv::Result<Vec<usize>> {
        self.count(&transition.from, indexes, Ask::CountShadowBytes(indexes.to_vec())).await
    }

    /// For each index, over a scheme's partitions. Copies count once.
    async fn count(
        &mut self,
        scheme: &Scheme,
        indexes: &[IndexId],
        ask: Ask,
    ) -> kv::Result<Vec<usize>> {
        let (mut partitions, mut totals) = (scheme.partitions.clone(), vec![0; indexes.len()]);
        partitions.sort_unstable();
        for reply in self.ask_all(&partitions, ask).await? {
            let Reply::Counts(counts) = reply else { unreachable!("they were asked for") };
            for ((total, count), &index) in totals.iter_mut().zip(counts).zip(indexes) {
                let is_copied = *scheme.placement(index) == Placement::Copied;
                *total = if is_copied { count.max(*total) } else { count + *total };
            }
        }
        Ok(totals)
    }

    /// Has the commit empty the shadows of the indexes that a round has replaced.
    pub async fn discard_shadows(&mut self, all: &[PartitionId], round: &Round) -> kv::Result<()> {
        for &partition in all {
            for index in &round.replaced {
                self.post(partition, Op::Discard(index.shadow())).await?;
            }
        }
        Ok(())
    }

    /// Takes a batch of keys off the backlog. Returns `None` if it is too much for an [`Effort::Brief`].
    pub async fn catch_up(
        &mut self,
        transition: &Transition,
        round: u32,
        backlog: &mut Backlog,
        keys_max: usize,
        (effort, families): (Effort, Families),
    ) -> kv::Result<Option<Batch>> {
        let keys_max = keys_max.min(BATCH_KEYS_MAX * effort.width(transition));
        let (keys, is_all, notes) = self.changed_keys(transition, round, backlog, keys_max).await?;
        let count = keys.len();
        let changes = self.read_changes(transition, keys, effort).await?;
        if changes.is_empty() && count > 0 {
            return Ok(None);
        }
        match changes.last().filter(|_| !is_all || changes.len() < count) {
            Some(((index, key), _)) => {
                backlog.written.drain(..backlog.position(*index));
                backlog.start = kv::KeyRange::successor(key);
            }
            None => backlog.written.clear(),
        }
        let keys = (notes * changes.len()).checked_div(count).unwrap_or(notes);
        let bytes = changes.iter().map(size_bytes).sum::<usize>();
        let done = changes.iter().map(|it| it.0.clone()).collect();
        let mut gatherings = self.apply_changes(transition, round, changes, families).await?;
        // Their shadows must stay empty until they are copied.
        gatherings.retain(|(index, _), _| !backlog.to_copy.contains_key(index));
        let gathered_bytes = self.gather(transition, round, gatherings, &done, effort).await?;
        Ok(gathered_bytes.map(|it| Batch { keys, bytes: bytes + it, done }))
    }

    /// The next keys of all sources, in order, whether they are the last, and about how many notes they
    /// were sifted from.
    async fn changed_keys(
        &mut self,
        transition: &Transition,
        round: u32,
        backlog: &Backlog,
        keys_max: usize,
    ) -> kv::Result<(Vec<IndexKey>, bool, usize)> {
        let (indexes, start) = (backlog.written.clone(), backlog.start.clone());
        let ask =
            Ask::ChangedKeys { round, indexes, start, keys_max: keys_max.min(BATCH_KEYS_MAX) };
        let ranked = |(index, key): IndexKey| (transition.rank(index), index, key);
        let (mut keys, mut ends, mut notes) = (BTreeSet::new(), BTreeSet::new(), 0);
        for reply in self.ask_all(&transition.partitions(), ask).await? {
            let Reply::Sifted(some, is_all, own) = reply else {
                unreachable!("they were asked for")
            };
            notes += own;
            ends.extend(some.last().filter(|_| !is_all).cloned().map(ranked));
            keys.extend(some.into_iter().map(ranked));
        }
        let (is_all, told) = (ends.is_empty() && keys.len() <= keys_max, keys.len());
        let keys = keys.into_iter().take_while(|key| ends.first().is_none_or(|end| key <= end));
        let keys = Vec::from_iter(keys.take(keys_max).map(|(_, index, key)| (index, key)));
        let notes = (notes * keys.len()).checked_div(told).unwrap_or(notes);
        Ok((keys, is_all, notes))
    }

    /// The first of the keys, with their rows.
    async fn read_changes(
        &mut self,
        transition: &Transition,
        keys: Vec<IndexKey>,
        effort: Effort,
    ) -> kv::Result<Vec<Change>> {
        let mut asked = BTreeMap::<PartitionId, Vec<usize>>::new();
        for (at, (index, key)) in keys.iter().enumerate() {
            for source in transition.sources_of_key(*index, key) {
                asked.entry(source).or_default().push(at);
            }
        }
        let ask = |places: &[usize]| {
            let may_be_large = places[0] == 0 && effort == Effort::Any;
            Ask::Rows(places.iter().map(|&at| keys[at].clone()).collect(), may_be_large)
        };
        let replies = self.ask_each(asked.iter().map(|it| (*it.0, ask(it.1))).collect()).await?;
        let mut changes = Vec::from_iter(keys.into_iter().map(|key| (key, None)));
        let mut repeated = Vec::new();
        for ((source, places), reply) in asked.into_iter().zip(replies) {
            let Reply::Rows(rows) = reply else { unreachable!("they were asked for") };
            changes.truncate(places.get(rows.len()).copied().unwrap_or(usize::MAX));
            for (at, row) in places.into_iter().zip(rows).filter(|it| it.1.is_some()) {
                if let Some((key, found)) = changes.get_mut(at)
                    && std::mem::replace(found, row.map(|row| (row, source))).is_some()
                {
                    repeated.push(key.clone());
                }
            }
        }
        self.refuse_duplicates(transition, repeated).await?;
        let mut bytes = 0;
        changes.retain(|change| {
            let room = bytes < BATCH_BYTES * effort.width(transition);
            bytes += size_bytes(change);
            room
        });
        Ok(changes)
    }

    /// CATCH-UP-2.
    async fn refuse_duplicates(
        &mut self,
        transition: &Transition,
        mut keys: Vec<IndexKey>,
    ) -> kv::Result<()> {
        for _ in 0..LOOKS_FOR_DUPLICATES {
            if keys.is_empty() {
                break;
            }
            let mut holders = vec![0; keys.len()];
            for reply in self.ask_all(&transition.partitions(), Ask::StillHas(keys.clone())).await?
            {
                let Reply::Has(has) = reply else { unreachable!("it was asked for") };
                holders.iter_mut().zip(has).for_each(|(count, has)| *count += usize::from(has));
            }
            keys = keys.into_iter().zip(holders).filter(|it| it.1 > 1).map(|it| it.0).collect();
        }
        let Some((index, _)) = keys.first() else { return Ok(()) };
        let (home, keys) = (self.anchor(), keys.len());
        tracing::error!(%home, ?index, keys, "a move cannot go on while two rows have one key");
        Err(kv::Error::Interrupted)
    }

    /// Gives the shadows their entries for these keys, and says what must be gathered (CATCH-UP-1).
    async fn apply_changes(
        &mut self,
        transition: &Transition,
        round: u32,
        changes: Vec<Change>,
        families: Families,
    ) -> kv::Result<Gatherings> {
        let destination = |((index, key), found): &Change| {
            found.as_ref().map(|(row, source)| transition.destination((*index, key), row, *source))
        };
        let destinations = Vec::from_iter(changes.iter().map(destination));
        let has_entries =
            |it: &&Change| it.1.is_some() && transition.to.under(it.0.0).next().is_some();
        let own = Vec::from_iter(changes.iter().filter(has_entries).map(|it| it.0.clone()));
        let mut parents = BTreeSet::from_iter(destinations.iter().flatten().filter_map(parent_of));
        // These come before their children.
        let in_batch = changes.iter().filter_map(|it| Some((parents.take(&it.0)?, None)));
        let mut places = Places::from_iter(in_batch);
        places.extend(self.places(transition, round, own, parents).await?);
        let (mut assignments, mut gatherings) = (Assignments::new(), Gatherings::new());
        let (mut large_rows, mut shadowed) = (Vec::new(), BTreeMap::new());
        for (((change, found), destination), count) in
            changes.into_iter().zip(destinations).zip(1..)
        {
            if count % KEYS_BETWEEN_YIELDS == 0 {
                self.terms.coordinator.env.yield_now().await;
            }
            let (index, key) = (change.0, &change.1);
            let found = found.map(|(row, source)| (Arc::new(row), source));
            let settled = places.get(&change).filter(|_| families == Families::Stay);
            let destination = settled.and_then(|it| it.map(Destination::Partition)).or(destination);
            let wanted = match destination.zip(found.as_ref()) {
                None => Owners::new(),
                Some((Destination::Everywhere, _)) => transition.to.partitions[..].into(),
                Some((Destination::Partition(partition), _)) => only(partition),
                Some((Destination::Beside(parent, parent_key), &(_, source))) => {
                    let place = places[&(parent, parent_key.into())];
                    only(place.unwrap_or_else(|| transition.place_orphan((index, key), source)))
                }
            };
            let owners = [&transition.from, &transition.to].map(|it| it.owner_of_key(index, key));
            let may_have_entry =
                |it: &&PartitionId| owners.contains(&None) || owners.contains(&Some(**it));
            let all = shadowed.entry(index).or_insert_with(|| transition.shadowed_at(index));
            let mut takers = Owners::new();
            for &partition in all.iter().filter(may_have_entry) {
                let entry = found.as_ref().and_then(|(row, source)| {
                    match (
                        transition.has_row(partition, index, *source),
                        wanted.contains(&partition),
                    ) {
                        (true, false) => Some(Arc::new(mark(None, wanted[0]).into())),
                        (false, true) => {
                            takers.push(partition);
                            Some(row.clone())
                        }
                        _ => None,
                    }
                });
                assign(&mut assignments, partition, (index.shadow(), key.clone()), entry);
            }
            if let Some((row, source)) = found.filter(|_| !takers.is_empty()) {
                large_rows.extend(LargeRow::new((index, key), &row, source, &takers));
            }
            let place = wanted.first().copied();
            let former =
                places.get_mut(&change).and_then(|former| std::mem::replace(former, place));
            if let Some(place) = place.filter(|_| former != place) {
                gatherings.extend(transition.to.under(index).map(|it| ((it, key.clone()), place)));
            }
        }
        self.assign(assignments).await?;
        for row in &large_rows {
            self.copy_pieces(row).await?;
        }
        Ok(gatherings)
    }

    /// Where some parents are to be, as the shadows have it. One of the `changed` that came or went in
    /// `round` counts as nowhere.
    async fn places(
        &mut self,
        transition: &Transition,
        round: u32,
        changed: Vec<IndexKey>,
        others: BTreeSet<IndexKey>,
    ) -> kv::Result<Places> {
        let (count, keys) = (changed.len(), Vec::from_iter(changed.into_iter().chain(others)));
        if keys.is_empty() {
            return Ok(Places::new());
        }
        let (all, mut best) = (transition.partitions(), vec![None; keys.len()]);
        let replies = self.ask_all(&all, Ask::Presences(keys.clone(), round, count)).await?;
        let mut has_been_away = vec![false; keys.len()];
        for (partition, reply) in all.into_iter().zip(replies) {
            let Reply::Presences(presences, away) = reply else {
                unreachable!("they were asked for")
            };
            has_been_away.iter_mut().zip(away).for_each(|(any, here)| *any |= here);
            for (best, presence) in best.iter_mut().zip(presences) {
                if matches!(presence, Presence::Stays | Presence::Arrives)
                    && transition.to.partitions.contains(&partition)
                {
                    *best = Some((presence, partition)).max(*best);
                }
            }
        }
        let places = best.into_iter().zip(has_been_away).map(|(best, away)| best.filter(|_| !away));
        Ok(keys.into_iter().zip(places.map(|best| best.map(|it| it.1))).collect())
    }

    /// CATCH-UP-1. Catches up with the keys that are not where they belong, unless they are `done`.
    /// Returns what it has carried, in bytes, unless it has given up (CATCH-UP-3).
    async fn gather(
        &mut self,
        transition: &Transition,
        round: u32,
        gatherings: Gatherings,
        done: &BTreeSet<IndexKey>,
        effort: Effort,
    ) -> kv::Result<Option<usize>> {
        let mut unfinished =
            BTreeMap::from_iter(transition.to.partitions.iter().map(|&it| (it, None)));
        let mut bytes = 0;
        while !gatherings.is_empty() && !unfinished.is_empty() {
            let ask = |(&partition, after): (&PartitionId, &Option<IndexKey>)| {
                let elsewhere = gatherings.iter().filter(|it| *it.1 != partition);
                let prefixes = elsewhere.map(|it| it.0.clone()).collect();
                (partition, Ask::KeysUnder { round, prefixes, after: after.clone() })
            };
            let replies = self.ask_each(unfinished.iter().map(ask).collect()).await?;
            let mut strays = BTreeSet::new();
            for (partition, reply) in std::mem::take(&mut unfinished).into_keys().zip(replies) {
                let Reply::Keys(keys, is_all) = reply else { unreachable!("they were asked for") };
                unfinished.extend((!is_all).then(|| (partition, keys.last().cloned())));
                strays.extend(keys.into_iter().filter(|key| !done.contains(key)));
            }
            let mut strays = Vec::from_iter(strays);
            bytes += strays.len() * GATHERED_OVERHEAD_BYTES;
            while !strays.is_empty() {
                if effort == Effort::Brief && bytes > BATCH_BYTES {
                    return Ok(None);
                }
                let changes = self.read_changes(transition, strays.clone(), effort).await?;
                if changes.is_empty() {
                    return Ok(None);
                }
                strays.drain(..changes.len());
                bytes += changes.iter().map(size_bytes).sum::<usize>();
                self.apply_changes(transition, round, changes, Families::Follow).await?;
            }
        }
        Ok(Some(bytes))
    }

    async fn assign(&mut self, assignments: Assignments) -> kv::Result<()> {
        let is_large = |row: &Arc<ByteBuf>| row.len() >= LARGE_BYTES;
        let has_large = assignments.values().flat_map(|it| &it.1).flatten().any(is_large);
        let asks = assignments.into_iter().map(|(it, (keys, rows))| (it, Ask::Assign(keys, rows)));
        let (mut asks, at_once) =
            (Vec::from_iter(asks).into_iter(), if has_large { 1 } else { usize::MAX });
        while asks.len() > 0 {
            self.ask_each(asks.by_ref().take(at_once).collect()).await?;
        }
        Ok(())
    }

    /// OVERFLOW-5. The row itself must have been assigned.
    async fn copy_pieces(&mut self, row: &LargeRow) -> kv::Result<()> {
        for keys in row.pieces.chunks(PIECES_AT_ONCE) {
            let reply = self.ask_all(&[row.source], Ask::Pieces(keys.to_vec())).await?.pop();
            let Some(Reply::Rows(pieces)) = reply else { unreachable!("they were asked for") };
            for &target in &row.targets {
                self.ask_all(&[target], Ask::AssignPieces(keys.to_vec(), pieces.clone())).await?;
            }
        }
        Ok(())
    }

    pub async fn ask_all(
        &mut self,
        partitions: &[PartitionId],
        ask: Ask,
    ) -> kv::Result<Vec<Reply>> {
        self.ask_each(partitions.iter().map(|&it| (it, ask.clone())).collect()).await
    }

    async fn ask_each(&mut self, asks: Vec<(PartitionId, Ask)>) -> kv::Result<Vec<Reply>> {
        let answers = self.call_each(asks.into_iter().map(|it| (it.0, it.1.into())).collect());
        let reply = |answer| match answer {
            Answer::Move(reply) => *reply,
            _ => unreachable!("a move asked"),
        };
        Ok(answers.await?.into_iter().map(reply).collect())
    }
}

impl From<Ask> for Op {
    fn from(ask: Ask) -> Op {
        Op::Move(Box::new(ask))
    }
}

impl Ask {
    pub async fn answer(self, at: &mut LocalTransaction) -> kv::Result<Reply> {
        // SHADOW-6.
        let state = at.leader().state();
        let is_allowed = match self {
            Ask::Enter | Ask::Step(ShadowStep::Abandon) => true,
            Ask::Begin(..) => !state.is_folding(), // OVERLAY-4
            _ => state.shadowing.is_some_and(Shadowing::is_incremental),
        };
        Ok(match self {
            _ if !is_allowed => return Err(kv::Error::StaleLayout),
            Ask::Begin(shadowing, transition) => {
                at.set_shadow_step(&ShadowStep::Begin(shadowing));
                at.set_transition(&transition);
                Reply::Done
            }
            Ask::Enter => {
                Reply::Entered(at.enter_move().await?, at.leader().state().applied.salvages())
            }
            Ask::Step(step) => {
                at.set_shadow_step(&step);
                Reply::Done
            }
            Ask::Changes(round) => Reply::Changes(Box::new(at.changes(round).await?)),
            Ask::ChangedKeys { round, indexes, start, keys_max } => {
                sift_notes(at, round, (indexes, start), keys_max).await?
            }
            Ask::CountChangedKeys(round, indexes) => {
                Reply::Counts(at.count_changed_keys(round, indexes).await?)
            }
            Ask::CountShadowRows(indexes) => measure_read(at, &indexes, |size| size.rows),
            Ask::CountShadowBytes(indexes) => measure_read(at, &indexes, |size| size.bytes),
            Ask::Rows(keys, may_be_large) => {
                let rows = at.read_rows(&keys, may_be_large).await?;
                rows.iter().flatten().try_for_each(|row| check_sendable(row))?;
                Reply::Rows(rows.into_iter().map(|row| row.map(ByteBuf::from)).collect())
            }
            Ask::Presences(mut keys, round, count) => {
                let presences = at.presences(&keys).await?;
                keys.truncate(count);
                Reply::Presences(presences, at.came_or_went(round, keys).await?)
            }
            Ask::StillHas(keys) => {
                at.leader().await_rows().await?;
                Reply::Has(at.has_rows(&keys).await?)
            }
            Ask::Assign(keys, rows) => {
                let rows = rows.into_iter().map(|row| row.map(Arc::unwrap_or_clone));
                at.assign(&keys, rows.collect()).await.map(|()| Reply::Done)?
            }
            Ask::KeysUnder { round, prefixes, after } => {
                let (keys, is_all) = at.keys_under(round, prefixes, after, BATCH_KEYS_MAX).await?;
                Reply::Keys(keys, is_all)
            }
            Ask::Hashes(round, keys) => Reply::Hashes(at.hash_keys(round, keys).await?),
            Ask::Pieces(keys) => Reply::Rows(at.read_pieces(&keys).await?),
            Ask::AssignPieces(keys, pieces) => {
                at.assign_pieces(keys.into_iter().zip(pieces)).await.map(|()| Reply::Done)?
            }
        })
    }
}

/// It reads on while few of the keys move, since a batch has its round trips however small it is.
async fn sift_notes(
    at: &mut LocalTransaction,
    round: u32,
    (mut indexes, mut start): (Vec<IndexId>, Vec<u8>),
    keys_max: usize,
) -> kv::Result<Reply> {
    let (mut kept, mut notes) = (Vec::new(), 0);
    loop {
        let (mut keys, is_all) = at.changed_keys(round, indexes.clone(), start, keys_max).await?;
        // Fewer are either long, or all that was asked for.
        let are_many = keys.len() == BATCH_KEYS_MAX;
        let next = keys.pop_if(|_| !is_all);
        notes += keys.len();
        kept.extend(at.sift(&keys, round).await?);
        let Some((index, key)) = next else { return Ok(Reply::Sifted(kept, is_all, notes)) };
        if !are_many || kept.len() >= KEPT_KEYS_MIN || notes >= SIFTED_NOTES_MAX {
            // The last says how far it has looked.
            kept.push((index, key));
            return Ok(Reply::Sifted(kept, false, notes + 1));
        }
        indexes = indexes.into_iter().skip_while(|&it| it != index).collect();
        start = key.into_vec();
    }
}

fn measure_read(
    at: &LocalTransaction,
    indexes: &[IndexId],
    measure: fn(&IndexSize) -> i64,
) -> Reply {
    Reply::Counts(
        indexes.iter().map(|&it| measure(&at.leader().read_by_copy(it)) as usize).collect(),
    )
}

fn assign(all: &mut Assignments, partition: PartitionId, key: IndexKey, row: SharedRow) {
    let (keys, rows) = all.entry(partition).or_default();
    keys.push(key);
    rows.push(row);
}

fn only(partition: PartitionId) -> Owners {
    [partition][..].into()
}

fn size_bytes(((_, key), row): &Change) -> usize {
    key.len() + row.as_ref().map_or(0, |(row, _)| whole_bytes(row))
}
