//! Families, and the maps that deal them out to partitions.

use rookery_kv::KeyRange;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

/// The values that name a family, each in ascending key encoding. Equal values have equal bytes
/// whatever their integer type, so tables that share a map keep their families together.
pub type Family = Vec<u8>;

/// A place in a scheme's list of partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

const FAMILIES_PER_BUCKET: usize = 16;

impl FamilyMap {
    pub fn slot(&self, family: &[u8]) -> Slot {
        self.table.get(family).unwrap_or_else(|| match &self.rule {
            Rule::Buckets(slots) => slots[spread(family, slots.len())],
            Rule::Ranges(ranges) => ranges[ranges.partition_point(|it| **it.0 <= *family) - 1].1,
        })
    }

    /// The range that `family` is in, if the map has ranges and makes no exceptions.
    pub(crate) fn range_of(&self, family: &[u8]) -> Option<KeyRange> {
        let Rule::Ranges(ranges) = &self.rule else { return None };
        let next = ranges.partition_point(|it| **it.0 <= *family);
        let (start, end) = (ranges[next - 1].0.to_vec(), ranges.get(next).map(|it| it.0.to_vec()));
        (self.table.families() == 0).then_some(KeyRange { start, end })
    }

    /// Whether the map answers for every family, with one of the first `slots`.
    pub(crate) fn is_valid(&self, slots: usize) -> bool {
        let valid = |slot: &Slot| usize::from(slot.0) < slots;
        self.table.slots.iter().all(valid)
            && match &self.rule {
                Rule::Buckets(buckets) => !buckets.is_empty() && buckets.iter().all(valid),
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
        let mut entries: Vec<_> =
            families.map(|(it, slot)| (locate(it.as_ref(), buckets), slot)).collect();
        entries.sort_unstable();
        let end = |bucket| entries.partition_point(|entry| entry.0.0 <= bucket) as u32;
        Table {
            ends: (0..buckets).map(end).collect(),
            fingerprints: entries.iter().map(|entry| entry.0.1).collect(),
            slots: entries.iter().map(|entry| entry.1).collect(),
        }
    }

    pub fn families(&self) -> usize {
        self.slots.len()
    }

    fn get(&self, family: &[u8]) -> Option<Slot> {
        if self.ends.is_empty() {
            return None;
        }
        let (bucket, fingerprint) = locate(family, self.ends.len());
        let start = bucket.checked_sub(1).map_or(0, |previous| self.ends[previous]) as usize;
        let listed = &self.fingerprints[start..self.ends[bucket] as usize];
        listed.iter().position(|&it| it == fingerprint).map(|at| self.slots[start + at])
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
    fn ranges_start_at_their_bounds() {
        let ranges =
            [(&b""[..], 0), (b"g", 1), (b"p", 0)].map(|it| (ByteBuf::from(it.0), Slot(it.1)));
        let map = FamilyMap { table: Table::default(), rule: Rule::Ranges(ranges.into()) };
        assert!(map.is_valid(2) && !map.is_valid(1));
        assert_eq!([b"a", b"g", b"o", b"p"].map(|it| map.slot(it).0), [0, 1, 1, 0]);
    }
}
