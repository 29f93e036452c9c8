//! Keeping the promise of [`rookery_layout::Placement::UnderParent`], and relying on it.
//!
//! A row's children are listed by a scan of an index, and a scan must lock every partition at which
//! an entry could appear. If the entries under a parent are all in the parent's partition, that is
//! one. This holds with or without a foreign key:
//!
//! PARENT-1. Whoever adds an entry, or relies on where they are, has locked the parent's existence.
//! PARENT-2. An entry whose parent is missing is an *orphan*, and may be anywhere. Whoever adds one
//!           locks the parent's key at every partition, as if to insert it, so that key is no longer
//!           fresh.
//! PARENT-3. A new parent gathers its orphans. One with a fresh key has none.
//! PARENT-4. An update leaves a parent where it is, and its children with it. A move keeps the promise
//!           in its own way: see `catch_up`.

use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Scan, Sees};
use rookery_layout::{Owners, PartitionId};
use rustc_hash::FxHashMap;

use crate::route::router::{Key, Router, lookup};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::Op;

const PARENTS_MAX: usize = 4096;

/// A parent's index and key.
type Parent<'k> = (IndexId, &'k [u8]);

/// Where the parents are that a transaction has locked, or were until it deleted them.
#[derive(Default)]
pub(crate) struct Parents {
    known: FxHashMap<(IndexId, Key), PartitionId>,
    /// Those of rows that it has claimed. It is only a guess.
    likely: FxHashMap<(IndexId, Key), PartitionId>,
    /// The statement may have gathered orphans, which its own query still sees where they were.
    pub gathered: bool,
}

impl Parents {
    /// A function that rolls back does not undo what its statement has gathered before.
    pub fn forget(&mut self) {
        *self = Parents { gathered: self.gathered, ..Parents::default() };
    }

    pub fn likely(&self, (index, key): Parent<'_>) -> Option<PartitionId> {
        self.likely.get(&(index, key.into())).copied()
    }

    pub fn note_likely(&mut self, (index, key): Parent<'_>, partition: PartitionId) {
        if self.likely.len() < PARENTS_MAX {
            self.likely.insert((index, key.into()), partition);
        }
    }

    pub fn get(&self, (index, key): Parent<'_>) -> Option<PartitionId> {
        self.known.get(&(index, key.into())).copied()
    }

    pub fn note(&mut self, (index, key): Parent<'_>, partition: PartitionId) {
        if self.known.len() >= PARENTS_MAX {
            self.known.clear();
        }
        self.known.insert((index, key.into()), partition);
    }
}

impl Router {
    /// Whether a read may keep to the partition of its parent.
    pub fn relies_on_parents(&self, access: Access, sees: Sees) -> bool {
        access != Access::UNLOCKED && (sees == Sees::Everything || !self.parents.gathered)
    }

    pub async fn owners_of_key(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        key: &[u8],
        (access, sees): (Access, Sees),
    ) -> kv::Result<Owners> {
        let parent = self.layout.scheme.placement(index).parent_of_key(key);
        let found =
            self.find_parent(branches, parent.filter(|_| self.relies_on_parents(access, sees)));
        Ok(found.await?.map_or_else(|| self.layout.owners_of_key(index, key), only))
    }

    pub async fn owners_of_range(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        range: &KeyRange,
        (access, sees): (Access, Sees),
    ) -> kv::Result<Owners> {
        let parent = self.layout.scheme.placement(index).parent_of_range(range);
        let found =
            self.find_parent(branches, parent.filter(|_| self.relies_on_parents(access, sees)));
        Ok(found.await?.map_or_else(|| self.layout.owners_of_range(index, range), only))
    }

    /// Whether a range is under a parent that is not known to be elsewhere. It is only a guess.
    pub fn is_likely_here(&self, index: IndexId, range: &KeyRange) -> bool {
        let parent = self.layout.scheme.placement(index).parent_of_range(range);
        let is_here =
            |(index, key)| self.whereabouts(index, key).is_none_or(|it| it == self.anchor);
        parent.is_some_and(is_here)
    }

    pub fn known_place(&self, parent: Parent<'_>) -> Option<PartitionId> {
        self.parents.get(parent).or_else(|| self.whereabouts(parent.0, parent.1))
    }

    /// PARENT-1.
    async fn find_parent(
        &mut self,
        branches: &mut Branches,
        parent: Option<Parent<'_>>,
    ) -> kv::Result<Option<PartitionId>> {
        let Some(parent @ (index, key)) = parent else { return Ok(None) };
        if let Some(known) = self.known_place(parent) {
            return Ok(Some(known));
        }
        let exists = lookup(index, key, Access::EXISTS, Sees::Everything);
        let found = Box::pin(self.get(branches, exists)).await?.map(|it| it.0);
        Ok(found.inspect(|&partition| self.parents.note(parent, partition)))
    }

    /// Where a new entry under `parent` goes (PARENT-2).
    pub async fn place_under(
        &mut self,
        branches: &mut Branches,
        parent @ (index, key): Parent<'_>,
    ) -> kv::Result<Owners> {
        let mut found = self.find_parent(branches, Some(parent)).await?;
        if found.is_none() {
            self.vouchers.spend(key);
            let claim = lookup(index, key, Access::EXCLUSIVE, Sees::Everything);
            found = Box::pin(self.get(branches, claim)).await?.map(|it| it.0);
        }
        Ok(only(found.unwrap_or(self.anchor)))
    }

    /// PARENT-3, for a parent that was just put `at` a partition.
    pub async fn gather(
        &mut self,
        branches: &mut Branches,
        (parent, key): Parent<'_>,
        at: PartitionId,
    ) -> kv::Result<()> {
        let (layout, direction, sees) = (self.layout.clone(), Direction::Forward, Sees::Everything);
        let (all, access) = (layout.partitions(), Access::EXCLUSIVE);
        self.parents.gathered = true;
        for index in layout.scheme.under(parent) {
            // Its key's lock keeps other writers of these entries away, so the order is free.
            let range = KeyRange::prefixed(key);
            let mut scan =
                Scan { index, range: range.clone(), direction, access, sees, limit: None };
            let answers = branches.broadcast(&all, Op::Scan(scan.clone())).await?;
            for (&source, answer) in all.iter().zip(answers).filter(|it| *it.0 != at) {
                let mut orphans;
                (orphans, scan.range) = answer.into_rows();
                while !orphans.is_empty() {
                    for (key, row) in orphans {
                        self.carry(branches, (index, key, row), source, at).await?;
                    }
                    (orphans, scan.range) =
                        branches.call(source, Op::Scan(scan.clone())).await?.into_rows();
                }
            }
        }
        Ok(())
    }

    async fn carry(
        &mut self,
        branches: &mut Branches,
        (index, key, row): (IndexId, Vec<u8>, Vec<u8>),
        from: PartitionId,
        to: PartitionId,
    ) -> kv::Result<()> {
        self.forget(index, &key);
        branches
            .post(from, Op::Delete { index, key: key.clone().into(), old: row.clone().into() })
            .await?;
        branches
            .post(to, Op::Insert { index, key: key.into(), row: row.into(), is_fresh: false })
            .await
    }
}

fn only(partition: PartitionId) -> Owners {
    [partition][..].into()
}
