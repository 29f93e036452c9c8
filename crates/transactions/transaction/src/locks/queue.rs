//! Those who wait for a lock, indexed by owner, by key and by whom they wait for.
//!
//! So a request for a key, a grant and a release walk past nobody who waits for another key, and no reader past
//! other readers. Only ranges are compared one by one, from the nearest, with what is awaited in their index.

use std::collections::{BTreeMap, BTreeSet};

use rookery_kv::IndexId;
use rustc_hash::FxHashMap;

use super::{Blocker, GlobalTxnId, Key, LockRequest, Span};

/// The least goes first, and among equals the one that came first.
pub(crate) type Rank = (u8, i64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(Rank, u64);

pub(super) struct Waiter {
    pub owner: GlobalTxnId,
    pub claim: LockRequest,
    pub blocker: Blocker,
    pub jumps_queue: bool,
}

#[derive(Default)]
pub(super) struct Queue {
    waiters: BTreeMap<Position, Box<Waiter>>,
    by_owner: FxHashMap<GlobalTxnId, Position>,
    by_blocker: BTreeSet<(GlobalTxnId, Position)>,
    by_claim: BTreeSet<(List, Position)>,
    arrivals: u64,
}

/// Some of an index's waiters, which all write, or all do not.
type List = (IndexId, bool, Selection);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Selection {
    All,
    Ranges,
    Key(Key),
}

impl Position {
    pub const FIRST: Position = Position((0, i64::MIN), 0);
    pub const LAST: Position = Position((u8::MAX, i64::MAX), u64::MAX);
}

fn lists_of(claim: &LockRequest) -> [List; 2] {
    let own = match &claim.span {
        Span::Key(key) => Selection::Key(key.clone()),
        Span::Range(_) => Selection::Ranges,
    };
    let (index, writes) = claim.class();
    [(index, writes, Selection::All), (index, writes, own)]
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.values().map(|it| &**it)
    }

    pub fn position(&self, owner: GlobalTxnId) -> Option<Position> {
        self.by_owner.get(&owner).copied()
    }

    /// It replaces any other wait of the same owner.
    pub fn insert(&mut self, rank: Rank, waiter: Waiter) {
        self.arrivals += 1;
        self.insert_at(Position(rank, self.arrivals), waiter);
    }

    /// For one that had this position, and left it for a moment.
    pub fn insert_again(&mut self, position: Position, waiter: Waiter) {
        // The numbers begin again once the queue has been empty.
        match position.1 > self.arrivals || self.waiters.contains_key(&position) {
            true => self.insert(position.0, waiter),
            false => self.insert_at(position, waiter),
        }
    }

    fn insert_at(&mut self, position: Position, waiter: Waiter) {
        self.remove(waiter.owner);
        self.by_owner.insert(waiter.owner, position);
        self.by_blocker.insert((waiter.blocker.owner, position));
        self.by_claim.extend(lists_of(&waiter.claim).map(|list| (list, position)));
        self.waiters.insert(position, Box::new(waiter));
    }

    pub fn remove(&mut self, owner: GlobalTxnId) -> Option<LockRequest> {
        let position = self.by_owner.remove(&owner)?;
        let waiter = self.waiters.remove(&position)?;
        self.by_blocker.remove(&(waiter.blocker.owner, position));
        for list in lists_of(&waiter.claim) {
            self.by_claim.remove(&(list, position));
        }
        Some(waiter.claim)
    }

    pub fn set_blocker(&mut self, position: Position, blocker: Blocker) {
        let waiter = self.waiters.get_mut(&position).expect("it waits");
        self.by_blocker.remove(&(waiter.blocker.owner, position));
        self.by_blocker.insert((blocker.owner, position));
        waiter.blocker = blocker;
    }

    pub fn let_jump(&mut self, position: Position) {
        self.waiters.get_mut(&position).expect("it waits").jumps_queue = true;
    }

    /// Those that point at `owner`, in their order.
    pub fn blocked_by(&self, owner: GlobalTxnId) -> impl Iterator<Item = GlobalTxnId> {
        let pointers = self.by_blocker.range((owner, Position::FIRST)..(owner, Position::LAST));
        pointers.map(|&(_, position)| self[position].owner)
    }

    /// The last waiter ahead of `position` whose claim conflicts with this one.
    pub fn nearest_against(&self, claim: &LockRequest, position: Position) -> Option<GlobalTxnId> {
        if self.is_empty() {
            return None;
        }
        let selections = match &claim.span {
            Span::Key(key) => &[Selection::Key(key.clone()), Selection::Ranges][..],
            Span::Range(_) => &[Selection::All],
        };
        let ((index, is_write), mut nearest) = (claim.class(), None);
        for selection in selections {
            for writes in [true, false].into_iter().filter(|&writes| writes || is_write) {
                let at = |position| ((index, writes, selection.clone()), position);
                let nearer =
                    self.by_claim.range(at(nearest.unwrap_or(Position::FIRST))..at(position));
                nearest = nearer
                    .map(|it| it.1)
                    .rfind(|&it| self[it].claim.conflicts_with(claim))
                    .or(nearest);
            }
        }
        nearest.map(|it| self[it].owner)
    }

    /// The cycle of pointers through `start`. All who are in one are both ahead of it and behind it. So this searches
    /// in both directions by turns, and ends with the shorter: one who joins a long queue has few behind it.
    pub fn cycle(&self, start: Position) -> Option<Vec<Position>> {
        let (mut ahead, mut behind) = (vec![start], vec![self.blocked_by(self[start].owner)]);
        loop {
            let Some(follower) = behind.last_mut()?.next() else {
                behind.pop();
                continue;
            };
            behind.push(self.blocked_by(follower));
            let next = self.position(self[ahead[ahead.len() - 1]].blocker.owner)?;
            if next == start {
                return Some(ahead);
            }
            ahead.push(next);
        }
    }
}

impl std::ops::Index<Position> for Queue {
    type Output = Waiter;

    fn index(&self, position: Position) -> &Waiter {
        &self.waiters[&position]
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use rookery_kv::{Access, KeyRange};
    use rookery_layout::PartitionId;

    use super::super::Reason;
    use super::*;

    #[test]
    fn the_indexes_find_what_a_walk_would() {
        let (mut queue, mut state, mut cycles) = (Queue::default(), 1_u64, 0);
        let mut below = |bound: u64| {
            state = rustc_hash::FxBuildHasher.hash_one((state, 1_u8));
            (state >> 16) % bound
        };
        for _ in 0..20_000 {
            let [owner, other, gone] =
                [(); 3].map(|()| GlobalTxnId { id: below(12), anchor: PartitionId(1) });
            let (index, key) = (IndexId::FIRST_USER, below(6) as u8);
            let access = [Access::EXISTS, Access::EXCLUSIVE][below(2) as usize];
            let claim = match below(4) {
                0 => LockRequest::range(
                    index,
                    KeyRange { start: vec![key], end: Some(vec![key + 2]) },
                    access,
                ),
                _ => LockRequest::key(index, &[key], access),
            };
            let blocker = Blocker { owner: gone, reason: Reason::QueuedEarlier };
            queue.remove(gone);
            queue.insert(
                (0, below(3) as i64),
                Waiter { owner, claim: claim.clone(), blocker, jumps_queue: false },
            );
            let position = queue.position(owner).unwrap();
            queue.set_blocker(position, Blocker { owner: other, ..blocker });

            let ahead = queue.iter().take_while(|it| it.owner != owner);
            let nearest = ahead.filter(|it| it.claim.conflicts_with(&claim)).last();
            assert_eq!(queue.nearest_against(&claim, position), nearest.map(|it| it.owner));
            let blocked = queue.iter().filter(|it| it.blocker.owner == gone);
            assert!(queue.blocked_by(gone).eq(blocked.map(|it| it.owner)));
            let next = |it: &Position| queue.position(queue[*it].blocker.owner);
            let path = Vec::from_iter(std::iter::successors(Some(position), next).take(13));
            let last = path[1..].iter().position(|&it| it == position);
            assert_eq!(queue.cycle(position), last.map(|last| path[..=last].to_vec()));
            cycles += usize::from(last > Some(1));
        }
        assert!(cycles > 100, "{cycles}");
    }
}
