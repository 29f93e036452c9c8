//! Dealing hash buckets out again, so that few keys change partitions.
//!
//! A hash modulo the number of partitions gives four fifths of all keys another owner when four become
//! five. So a scheme may have a table of buckets instead, as Dynamo's third strategy has. It is made from
//! the table of the scheme before, and a partition gives up only the buckets beyond its new share.

use crate::family::spread;
use crate::{FamilyMap, Rule, Scheme, Slot, Table};

/// Shares then differ by less than 2%.
const BUCKETS_PER_SLOT_MIN: usize = 64;

impl Scheme {
    /// This scheme, with all that it hashes evenly left where `present` has it, as far as can be.
    pub fn following(mut self, present: &Scheme) -> Scheme {
        self.maps.pop_if(|map| matches!(map.rule, Rule::KeyBuckets(_)));
        let slots = self.partitions.len();
        let Some(buckets) = present.next_buckets(slots) else { return self };
        let even = Rule::Buckets(modulo(slots));
        for map in self.maps.iter_mut().filter(|map| map.rule == even) {
            map.rule = Rule::Buckets(buckets.clone());
        }
        self.maps.push(FamilyMap { table: Table::default(), rule: Rule::KeyBuckets(buckets) });
        self
    }

    /// The map that hashes families evenly over `slots`, in a scheme that follows this one.
    pub fn next_even_map(&self, slots: usize) -> FamilyMap {
        let buckets = self.next_buckets(slots).unwrap_or_else(|| modulo(slots));
        FamilyMap { table: Table::default(), rule: Rule::Buckets(buckets) }
    }

    /// `None` if the modulus itself moves no more than it must.
    fn next_buckets(&self, slots: usize) -> Option<Vec<Slot>> {
        let before = self.partitions.len();
        match self.key_buckets() {
            _ if slots == 1 => None,
            None if slots.is_multiple_of(before) || before.is_multiple_of(slots) => None,
            None => Some(redeal(&modulo(before), slots)),
            Some(buckets) => Some(redeal(buckets, slots)),
        }
    }

    pub(crate) fn key_buckets(&self) -> Option<&[Slot]> {
        if let Rule::KeyBuckets(buckets) = &self.maps.last()?.rule { Some(buckets) } else { None }
    }

    /// Where a key goes by its hash alone.
    pub(crate) fn hashed_slot(&self, key: &[u8]) -> Slot {
        match self.key_buckets() {
            Some(buckets) => buckets[spread(key, buckets.len())],
            None => Slot(spread(key, self.partitions.len()) as u8),
        }
    }
}

fn modulo(slots: usize) -> Vec<Slot> {
    (0..slots).map(|slot| Slot(slot as u8)).collect()
}

/// A table that is repeated places every key as before.
fn redeal(buckets: &[Slot], slots: usize) -> Vec<Slot> {
    let mut buckets = buckets.repeat((slots * BUCKETS_PER_SLOT_MIN).div_ceil(buckets.len()));
    let mut room = Vec::from_iter((0..slots).map(|slot| (buckets.len() - slot).div_ceil(slots)));
    let mut given_up = Vec::new();
    for bucket in &mut buckets {
        match room.get_mut(usize::from(bucket.0)) {
            Some(room @ 1..) => *room -= 1,
            _ => given_up.push(bucket),
        }
    }
    let takers = modulo(slots).into_iter().zip(room).flat_map(|it| std::iter::repeat_n(it.0, it.1));
    given_up.into_iter().zip(takers).for_each(|(bucket, taker)| *bucket = taker);
    buckets
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PartitionId;

    #[test]
    fn only_the_keys_change_partitions_that_must() {
        const KEYS: u32 = 50_000;
        let hashed = |count| Scheme::hashed((1..=count).map(PartitionId).collect());
        let share = |is_so: &dyn Fn(&[u8]) -> bool| {
            (0..KEYS).filter(|key| is_so(&key.to_be_bytes())).count() as f64 / f64::from(KEYS)
        };
        let mut present = hashed(1);
        for count in [4, 5, 5, 6, 3, 7, 128, 127, 2, 1, 3, 2] {
            let next = hashed(count).following(&present);
            assert_eq!((next.check(), &hashed(count).following(&next)), (Ok(()), &next));
            let (before, after) = (present.partitions.len() as f64, count as f64);
            let moved = share(&|key| present.hashed_slot(key) != next.hashed_slot(key));
            assert!(moved < (before - after).abs() / before.max(after) + 0.015, "{count}: {moved}");
            assert!((share(&|key| next.hashed_slot(key).0 == 0) - 1.0 / after).abs() < 0.015);
            present = next;
        }
    }
}
