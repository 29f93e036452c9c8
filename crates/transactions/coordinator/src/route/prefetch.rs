//! Reading many keys in a round or two, ahead of the statement that will ask for them one by one.
//!
//! It follows the rules of `split` for finding a row, but waits for no lock. Whatever is not free
//! is left for the statement to wait for in its turn, so errors come in the order of its rows.

use std::collections::BTreeMap;

use rookery_kv::{self as kv, Access, ColumnSet, IndexId, KeyRange, Scan, Sees, Transaction};
use rookery_layout::{Owners, PartitionId};
use rookery_transaction::LocalTransaction;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::route::fresh::Ceilings;
use crate::route::merge::Merge;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Lookup, Op};

/// Past this, all that was seen is forgotten before more is read.
const SEEN_BYTES_MAX: usize = 8 << 20;
const KEPT_BYTES_MAX: usize = 1 << 20;
const SEEN_OVERHEAD_BYTES: usize = 128;
/// A partition stops looking once it has this much to send.
pub(crate) const ANSWER_BYTES_MAX: usize = 1 << 20;

/// A row and the partition that has it, or that there is none.
pub(crate) type Found = Option<(PartitionId, Vec<u8>)>;

/// What the present statement has locked and read, and has not written since.
#[derive(Default)]
pub(crate) struct Prefetch {
    seen: FxHashMap<IndexId, FxHashMap<Vec<u8>, Seen>>,
    /// Scans that have been started, by the start of their range.
    scans: FxHashMap<IndexId, FxHashMap<Vec<u8>, Merge>>,
    /// Those that see the statement's own writes are each of the keys with one prefix. These are its lengths.
    prefix_lengths: Vec<(IndexId, usize)>,
    bytes: usize,
    kept: Kept,
}

/// Rows that SKIP LOCKED has claimed at other partitions, for the later statements of its worker.
///
/// KEPT-1. All of such a row is locked against writers, and the transaction has never written it. So every read
///         of it, whatever that sees, finds the same.
#[derive(Default)]
struct Kept {
    rows: FxHashMap<IndexId, FxHashMap<Vec<u8>, (Access, Found)>>,
    bytes: usize,
}

struct Seen {
    access: Access,
    sees: Sees,
    found: Found,
}

pub(crate) struct Wanted {
    pub lookup: Lookup,
    pub owners: Owners,
    /// It is worth finding the one owner that has the row, so as to lock nothing at the others.
    pub sought: bool,
}

/// What one partition can say of a key without waiting.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Sighting {
    Locked(Option<ByteBuf>),
    /// The row is not here, and nothing was locked.
    Missed,
    Unknown,
}

impl Prefetch {
    pub fn get(&self, lookup: &Lookup) -> Option<&Found> {
        let kept = self.kept.rows.get(&lookup.index).and_then(|it| it.get(&lookup.key[..]));
        if let Some((_, found)) = kept.filter(|it| it.0.covers(lookup.access)) {
            return Some(found);
        }
        let Seen { access, sees, found } = self.seen.get(&lookup.index)?.get(&lookup.key[..])?;
        (access.covers(lookup.access) && *sees == lookup.sees).then_some(found)
    }

    pub fn note(&mut self, lookup: Lookup, found: Found) {
        let Lookup { index, key, mut access, sees } = lookup;
        // Two lookups of one row may each read other columns, and it holds the locks of both.
        let only_reads = |it: Access| it.writes().is_empty() && !it.is_conditional();
        if let Some(earlier) = self.seen.get(&index).and_then(|it| it.get(&key[..]))
            && (earlier.sees == sees && only_reads(earlier.access) && only_reads(access))
        {
            access = access | earlier.access;
        }
        self.bytes += SEEN_OVERHEAD_BYTES + key.len() + found.as_ref().map_or(0, |it| it.1.len());
        self.seen.entry(index).or_default().insert(key.into_vec(), Seen { access, sees, found });
    }

    /// For a transaction that has written nothing yet.
    pub fn keep(&mut self, claim: &Lookup, at: PartitionId, row: &[u8]) {
        let bytes = self.kept.bytes + SEEN_OVERHEAD_BYTES + claim.key.len() + row.len();
        if bytes <= KEPT_BYTES_MAX && claim.access.reads().covers(ColumnSet::UNMARKED) {
            self.kept.bytes = bytes;
            let rows = self.kept.rows.entry(claim.index).or_default();
            rows.insert(claim.key.to_vec(), (claim.access, Some((at, row.to_vec()))));
        }
    }

    /// For when locks are given back, or rows go without being named.
    pub fn keep_nothing(&mut self) {
        self.kept = Kept::default();
    }

    /// Leaves only what outlasts a statement.
    pub fn clear(&mut self) {
        *self = Prefetch { kept: std::mem::take(&mut self.kept), ..Prefetch::default() };
    }

    pub fn scan_of(&self, index: IndexId, range: &KeyRange) -> Option<&Merge> {
        self.scans.get(&index)?.get(&range.start).filter(|merge| merge.scan().range == *range)
    }

    pub fn scan(&self, scan: &Scan) -> Option<&Merge> {
        self.scan_of(scan.index, &scan.range).filter(|merge| merge.continues(scan, None))
    }

    pub fn note_scan(&mut self, merge: Merge) {
        let Scan { index, range, sees, .. } = merge.scan();
        if *sees == Sees::Everything {
            assert!(*range == KeyRange::prefixed(&range.start), "no write would make it stale");
            if !self.prefix_lengths.contains(&(*index, range.start.len())) {
                self.prefix_lengths.push((*index, range.start.len()));
            }
        }
        self.bytes += 2 * SEEN_OVERHEAD_BYTES + 4 * range.start.len() + merge.bytes();
        self.scans.entry(*index).or_default().insert(range.start.clone(), merge);
    }

    /// Must precede every write.
    pub fn forget(&mut self, index: IndexId, key: &[u8]) {
        self.seen.get_mut(&index).map(|keys| keys.remove(key));
        self.kept.rows.get_mut(&index).map(|keys| keys.remove(key));
        for &(_, length) in self.prefix_lengths.iter().filter(|it| it.0 == index) {
            if let Some((scans, prefix)) = self.scans.get_mut(&index).zip(key.get(..length)) {
                scans.remove(prefix);
            }
        }
    }

    pub fn make_room(&mut self) {
        if self.bytes >= SEEN_BYTES_MAX {
            self.clear();
        }
    }
}

impl Branches {
    /// Returns those of the lookups that could be settled at once.
    pub async fn look_ahead(&mut self, wanted: Vec<Wanted>) -> kv::Result<Vec<(Lookup, Found)>> {
        let (anchor, mut settled) = (self.anchor(), Vec::new());
        let (sought, mut rest): (Vec<_>, Vec<_>) = wanted.into_iter().partition(|it| it.sought);
        let sought = self.look(sought, true, |it| it == anchor, &mut settled).await?;
        let fanned_out =
            sought.iter().filter(|it| it.owners.iter().filter(|&&it| it != anchor).count() > 1);
        self.tally.lookups_fanned_out += fanned_out.count() as u64;
        rest.extend(self.look(sought, true, |it| it != anchor, &mut settled).await?);
        self.look(rest, false, |_| true, &mut settled).await?;
        Ok(settled)
    }

    /// One round, among the owners that are `asked`. Returns the lookups that all of them missed.
    async fn look(
        &mut self,
        wanted: Vec<Wanted>,
        finding: bool,
        asked: impl Fn(PartitionId) -> bool,
        settled: &mut Vec<(Lookup, Found)>,
    ) -> kv::Result<Vec<Wanted>> {
        let mut lookups: BTreeMap<PartitionId, Vec<Lookup>> = BTreeMap::new();
        for Wanted { lookup, owners, .. } in &wanted {
            for &owner in owners.iter().filter(|&&it| asked(it)) {
                lookups.entry(owner).or_default().push(lookup.clone());
            }
        }
        let partitions: Owners = lookups.keys().copied().collect();
        let ops = lookups.into_iter().map(|(it, lookups)| (it, Op::Look { lookups, finding }));
        let answers = self.call_each(ops.collect()).await?.into_iter().map(|answer| {
            let Answer::Sightings(all) = answer else { unreachable!("it answers for each key") };
            all.into_iter()
        });
        let mut answers: BTreeMap<_, _> = partitions.into_iter().zip(answers).collect();
        let mut missed = Vec::new();
        for wanted in wanted {
            let (mut found, mut known) = (None, true);
            for owner in wanted.owners.iter().filter(|&&it| asked(it)) {
                match answers.get_mut(owner).and_then(Iterator::next) {
                    Some(Sighting::Locked(Some(row))) => found = Some((*owner, row.into_vec())),
                    Some(Sighting::Locked(None) | Sighting::Missed) => {}
                    Some(Sighting::Unknown) | None => known = false,
                }
            }
            match (known, &found) {
                (false, _) => {}
                (true, None) if finding => missed.push(wanted),
                (true, _) => settled.push((wanted.lookup, found)),
            }
        }
        Ok(missed)
    }
}

/// A partition's side of it. The answer may stop short.
pub(crate) async fn look(
    at: &mut LocalTransaction,
    lookups: Vec<Lookup>,
    finding: bool,
    ceilings: &Ceilings,
) -> kv::Result<Vec<Sighting>> {
    if lookups.len() > 1 && at.leader().is_cold() {
        let keys = lookups.iter().map(|it| kv::Preload::key(it.index, it.key.to_vec()));
        Box::pin(at.leader().preload(keys.collect())).await;
    }
    let (mut sightings, mut bytes) = (Vec::with_capacity(lookups.len()), 0);
    for lookup @ &Lookup { index, ref key, access, sees } in &lookups {
        if bytes >= ANSWER_BYTES_MAX {
            break;
        }
        sightings.push(if finding && !at.has(index, key, sees).await? {
            Sighting::Missed
        } else if at.try_lock(index, key, access).await? {
            let row = at.get(index, key, access, sees).await?;
            bytes += row.as_ref().map_or(0, Vec::len);
            ceilings.note(lookup, row.is_some());
            Sighting::Locked(row.map(ByteBuf::from))
        } else {
            Sighting::Unknown
        });
    }
    Ok(sightings)
}
