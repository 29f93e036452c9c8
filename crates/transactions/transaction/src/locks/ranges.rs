//! The locks on ranges of one index.
//!
//! There are few as a rule, and they are searched one by one. An owner that has many has them in sorted
//! blocks, so that a search passes over most.

use rookery_kv::{Access, KeyRange};

use super::{GlobalTxnId, LockRequest};

const BLOCK_RANGES: usize = 64;

pub(super) type Held = (GlobalTxnId, Access, KeyRange);

#[derive(Default)]
pub(super) struct Ranges {
    loose: Vec<Held>,
    blocks: Vec<Block>,
}

/// Ranges of one [`group`].
struct Block {
    /// It covers them all.
    extent: KeyRange,
    held: Vec<Held>,
}

/// Its owner, and whether it writes.
fn group(held: &Held) -> (GlobalTxnId, bool) {
    (held.0, !held.1.writes().is_empty())
}

impl Ranges {
    pub fn is_empty(&self) -> bool {
        self.loose.is_empty() && self.blocks.is_empty()
    }

    /// All that `claim` touches, and some others.
    pub fn near(&self, claim: &LockRequest) -> impl Iterator<Item = &Held> {
        self.within(|extent| claim.touches(extent))
    }

    pub fn overlapping(&self, range: &KeyRange) -> impl Iterator<Item = &Held> {
        self.within(|extent| extent.overlaps(range)).filter(|it| it.2.overlaps(range))
    }

    fn within(&self, is_wanted: impl Fn(&KeyRange) -> bool) -> impl Iterator<Item = &Held> {
        let blocks = self.blocks.iter().filter(move |block| is_wanted(&block.extent));
        self.loose.iter().chain(blocks.flat_map(|block| &block.held))
    }

    pub fn add(&mut self, held: Held) {
        let own = group(&held);
        self.loose.push(held);
        if self.loose.len() < 2 * BLOCK_RANGES
            || self.loose.iter().filter(|it| group(it) == own).count() < 2 * BLOCK_RANGES
        {
            return;
        }
        let blocks = self.blocks.extract_if(.., |block| group(&block.held[0]) == own);
        let mut all = Vec::from_iter(blocks.flat_map(|block| block.held));
        all.extend(self.loose.extract_if(.., |it| group(it) == own));
        all.sort_by(|one, other| one.2.start.cmp(&other.2.start));
        while !all.is_empty() {
            let held = all.split_off(all.len().saturating_sub(BLOCK_RANGES));
            let end = held.iter().map(|it| it.2.end.as_ref()).reduce(|a, b| Some(a?.max(b?)));
            let extent = KeyRange { start: held[0].2.start.clone(), end: end.flatten().cloned() };
            self.blocks.push(Block { extent, held });
        }
    }

    pub fn remove(&mut self, owner: GlobalTxnId, access: Access, range: &KeyRange) -> Held {
        let take = |list: &mut Vec<Held>| {
            let place = list.iter().position(|it| (it.0, it.1, &it.2) == (owner, access, range))?;
            Some(list.remove(place))
        };
        let mut blocks = self.blocks.iter_mut().filter(|block| block.extent.start <= range.start);
        let held = take(&mut self.loose).or_else(|| blocks.find_map(|block| take(&mut block.held)));
        self.blocks.retain(|block| !block.held.is_empty());
        held.expect("a claim that is held is in the table")
    }

    /// Those of `owner` that write, or those that do not.
    pub fn remove_all(&mut self, owner: GlobalTxnId, writes: bool) {
        self.loose.retain(|it| group(it) != (owner, writes));
        self.blocks.retain(|block| group(&block.held[0]) != (owner, writes));
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    #[test]
    fn blocks_find_what_a_list_would() {
        let (mut ranges, mut list) = (Ranges::default(), Vec::new());
        let key = |number: u64| (number as u16).to_be_bytes().to_vec();
        for number in 0..3000_u64 {
            let (owner, start) =
                (GlobalTxnId { id: number % 2, anchor: PartitionId(1) }, number * 7919 % 9000);
            let access = if number % 3 == 0 { Access::EXISTS } else { Access::EXCLUSIVE };
            let end = (number % 500 != 0).then(|| key(start + 1 + number % 9));
            list.push((owner, access, KeyRange { start: key(start), end }));
            ranges.add(list[list.len() - 1].clone());
            if number % 5 == 4 {
                let gone = list.swap_remove(start as usize % list.len());
                ranges.remove(gone.0, gone.1, &gone.2);
            }
            if number == 2000 {
                ranges.remove_all(owner, true);
                list.retain(|it| group(it) != (owner, true));
            }
            let wanted = KeyRange::only(&key(number * 3));
            let found = list.iter().filter(|it| it.2.overlaps(&wanted));
            assert_eq!(ranges.overlapping(&wanted).count(), found.count());
        }
        assert!(ranges.loose.len() < 8 * BLOCK_RANGES);
    }
}
