//! Families, and the maps that deal them out to partitions.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

/// The values that name a family, each in ascending key encoding. Equal values have equal bytes
/// whatever their integer type, so tables that share a map keep their families together.
pub type Family = Vec<u8>;

/// A place in a scheme's list of partitions.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
pub struct Slot(pub u8);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FamilyMap {
    /// Consulted first.
    pub table: Table,
    pub rule: Rule,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// The slot of each of any number of hash buckets, at least one.
    Buckets(Vec<Slot>),
    /// Each slot has the families from its bound up to the next. The first bound is empty.
    Ranges(Vec<(ByteBuf, Slot)>),
    /// From format 6, and only in a scheme's last map: the buckets of its hashed indexes.
    KeyBuckets(Vec<Slot>),
}

/// Families that are placed by name, at a little over three bytes each.
///
/// It keeps sixteen bits of each family's hash beyond those that choose its bucket, and not the
/// family itself. A stranger may therefore be taken for a listed family. That only puts it
/// somewhere else than the rule would, and always in the same place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Where each bucket ends in the two lists that follow.
    ends: Vec<u32>,
    fingerprints: Vec<u16>,
    slots: Vec<Slot>,
}

/// As much of a floating row's key as a note of where it was last seen needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyHash(u32);

impl KeyHash {
    pub fn of(key: &[u8]) -> KeyHash {
        KeyHash(xxh3_64(key) as u32)
    }
}

const FAMILIES_PER_BUCKET: usize = 16;
const FAMILIES_PER_BUCKET_MAX: usize = 128;

impl FamilyMap {
    pub fn slot(&self, family: &[u8]) -> Slot {
        self.table.get(family).unwrap_or_else(|| match &self.rule {
            Rule::Buckets(slots) | Rule::KeyBuckets(slots) => slots[spread(family, slots.len())],
            Rule::Ranges(ranges) => ranges[ranges.partition_point(|it| **it.0 <= *family) - 1].1,
        })
    }

    /// Whether the map answers for every family, with one of the first `slots`.
    pub(crate) fn is_valid(&self, slots: usize) -> bool {
        let valid = |slot: &Slot| usize::from(slot.0) < slots;
        self.table.slots.iter().all(valid)
            && match &self.rule {
                Rule::Buckets(buckets) | Rule::KeyBuckets(buckets) => {
                    !buckets.is_empty() && buckets.iter().all(valid)
                }
                Rule::Ranges(ranges) => {
                    ranges.first().is_some_and(|(bound, _)| bound.is_empty())
                        && ranges.is_sorted_by(|one, next| one.0 < next.0)
                        && ranges.iter().all(|(_, slot)| valid(slot))
                }
            }
    }
}

impl Table {
    pub fn new<F: AsRef<[u8]>>(families: impl ExactSizeIterator<Item = (F, Slot)>) -> Table {
        let buckets = families.len().div_ceil(FAMILIES_PER_BUCKET);
        Table::of(
            families.map(|(it, slot)| (locate(it.as_ref(), buckets), slot)).collect(),
            buckets,
        )
    }

    /// This table with some families added or put elsewhere, unless that would crowd its buckets.
    /// It cannot have more of them, since it has not kept enough of each hash.
    pub fn amended<F: AsRef<[u8]>>(&self, changes: &[(F, Slot)]) -> Option<Table> {
        let buckets = self.ends.len();
        if self.families() + changes.len() > buckets * FAMILIES_PER_BUCKET_MAX {
            return None;
        }
        let changed = changes.iter().map(|(it, slot)| (locate(it.as_ref(), buckets), *slot));
        let kept = (0..buckets).flat_map(|bucket| {
            self.bucket(bucket).map(move |at| ((bucket, self.fingerprints[at]), self.slots[at]))
        });
        Some(Table::of(changed.chain(kept).collect(), buckets))
    }

    /// Of entries with one bucket and fingerprint, the first counts.
    fn of(mut entries: Vec<((usize, u16), Slot)>, buckets: usize) -> Table {
        entries.sort_by_key(|entry| entry.0);
        entries.dedup_by_key(|entry| entry.0);
        let end = |bucket| entries.partition_point(|entry| entry.0.0 <= bucket) as u32;
        Table {
            ends: (0..buckets).map(end).collect(),
            fingerprints: entries.iter().map(|entry| entry.0.1).collect(),
            slots: entries.iter().map(|entry| entry.1).collect(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.ends[..]) + size_of_val(&self.fingerprints[..]) + self.slots.len()
    }

    pub fn families(&self) -> usize {
        self.slots.len()
    }

    fn get(&self, family: &[u8]) -> Option<Slot> {
        if self.ends.is_empty() {
            return None;
        }
        let (bucket, fingerprint) = locate(family, self.ends.len());
        self.bucket(bucket)
            .find(|&at| self.fingerprints[at] == fingerprint)
            .map(|at| self.slots[at])
    }

    fn bucket(&self, bucket: usize) -> std::ops::Range<usize> {
        let start = bucket.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        start as usize..self.ends[bucket] as usize
    }
}

fn locate(family: &[u8], buckets: usize) -> (usize, u16) {
    let hash = xxh3_64(family);
    ((((hash >> 32) * buckets as u64) >> 32) as usize, hash as u16)
}

/// One of `buckets`, evenly. Doubling their number splits each in two, so half of the keys stay.
pub(crate) fn spread(bytes: &[u8], buckets: usize) -> usize {
    (xxh3_64(bytes) % buckets as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_finds_nearly_every_family_and_few_strangers() {
        let slot = |family: u32| Slot((family % 7) as u8);
        let table = Table::new((0..100_000_u32).map(|it| (it.to_be_bytes(), slot(it))));
        let found = |it: &u32| table.get(&it.to_be_bytes());
        assert!((0..100_000).filter(|it| found(it) != Some(slot(*it))).count() < 50);
        assert!((100_000..200_000).filter(|it| found(it).is_some()).count() < 50);
    }

    #[test]
    fn an_amended_table_keeps_the_families_that_it_was_not_told_of() {
        let table = Table::new([(b"a", Slot(1)), (b"b", Slot(2))].into_iter());
        let amended = table.amended(&[(b"b", Slot(3)), (b"c", Slot(4))]).unwrap();
        assert_eq!([b"a", b"b", b"c"].map(|it| amended.get(it).unwrap().0), [1, 3, 4]);
        assert_eq!(table.amended(&vec![(b"d", Slot(0)); FAMILIES_PER_BUCKET_MAX]), None);
    }

    #[test]
    fn ranges_start_at_their_bounds() {
        let ranges =
            [(&b""[..], 0), (b"g", 1), (b"p", 0)].map(|it| (ByteBuf::from(it.0), Slot(it.1)));
        let map = FamilyMap { table: Table::default(), rule: Rule::Ranges(ranges.into()) };
        assert!(map.is_valid(2) && !map.is_valid(1));
        assert_eq!([b"a", b"g", b"o", b"p"].map(|it| map.slot(it).0), [0, 1, 1, 0]);
    }
}
