//! Which partitions a split transaction must ask about a key, and what it has learned of that.
//!
//! Where several may own a key, the row is first *found* without locking where it is not. A hit is
//! locked where it is, and that settles the matter, since a key is in one place. A miss must lock
//! the key at all of them, or the row could slip from one not yet asked to one already asked (H7).

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{self as kv, Access, IndexId, Read, Sees, SequenceId, cells};
use rookery_layout::{Destination, Layout, Owners, PartitionId, Placement};
use rookery_transaction::Drawn;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Redirect;
use crate::route::adoption::Proofs;
use crate::route::claims::Claims;
use crate::route::fresh::{self, FreshKeys, Origin};
use crate::route::merge::Merge;
use crate::route::parents::Parents;
use crate::route::prefetch::{Found, Prefetch, Wanted};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Lookup, Op};

pub(crate) const WHEREABOUTS_MAX: usize = 4096;

/// Nearly every key fits without an allocation.
pub(crate) type Key = smallvec::SmallVec<[u8; 24]>;

pub(crate) struct Router {
    pub layout: Arc<Layout>,
    pub anchor: PartitionId,
    /// Where rows are that have several possible owners. They are locked, so they stay there.
    pub whereabouts: FxHashMap<(IndexId, Key), PartitionId>,
    /// The statement has deleted such a row, so its own query may still see it where it was.
    pub displaced: bool,
    pub merges: Vec<Merge>,
    pub prefetch: Prefetch,
    pub mooring: AnchorChoice,
    pub detour: Option<Redirect>,
    /// The one value that was drawn while it could still start elsewhere.
    pub drawn: Option<(SequenceId, Drawn)>,
    pub vouchers: FreshKeys,
    /// The key that was last found to be fresh, until it is used.
    pub fresh: Option<(IndexId, Vec<u8>)>,
    /// `None` once it cannot be adopted.
    pub proofs: Option<Proofs>,
    pub parents: Parents,
    pub claims: Claims,
    /// For their key maps to hear of, if it commits.
    pub new_keys: Vec<(IndexId, Key, PartitionId)>,
    /// It has inserted a row that goes [where it was made](rookery_layout::Placement::WhereMade).
    pub has_made_rows: bool,
    /// Even if that was undone.
    pub wrote: bool,
}

/// A transaction would rather be anchored where its first row is, but for copies and rows that go where they are made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AnchorChoice {
    /// It has done nothing yet, and fails if that is elsewhere.
    Loose,
    /// Its client has been answered, so it goes on here, and only notes a detour for next time.
    Adrift,
    Fast,
    BetterAt(PartitionId),
}

impl AnchorChoice {
    pub fn is_open(self) -> bool {
        matches!(self, AnchorChoice::Loose | AnchorChoice::Adrift)
    }
}

impl Router {
    /// Forgets all that rests on a lock or a write, since a rollback may have undone that.
    pub fn forget_locks(&mut self) {
        // Each field is named, so that a new one forces a decision.
        let Router {
            whereabouts,
            merges,
            prefetch,
            vouchers,
            fresh,
            proofs,
            parents,
            claims,
            // These say where it runs.
            layout: _,
            anchor: _,
            mooring: _,
            detour: _,
            drawn: _,
            has_made_rows: _,
            // These forbid shortcuts, and may be owed to a write that stands.
            displaced: _,
            wrote: _,
            // Where a key is, is a hint, and one that is wrong costs a request.
            new_keys: _,
        } = self;
        (*whereabouts, *merges, *prefetch, *vouchers, *fresh, *claims) = Default::default();
        parents.forget();
        *proofs = None; // ADOPT-1
    }

    pub fn route(&mut self, owners: &[PartitionId]) -> kv::Result<()> {
        self.mooring = match (self.mooring, owners) {
            (AnchorChoice::Loose, &[owner]) if owner != self.anchor => {
                AnchorChoice::BetterAt(owner)
            }
            (AnchorChoice::BetterAt(_), _) => self.mooring,
            _ => AnchorChoice::Fast,
        };
        if self.mooring == AnchorChoice::Fast { Ok(()) } else { Err(kv::Error::StaleLayout) }
    }

    /// Also notes what a detour would be owed to.
    pub fn route_key(
        &mut self,
        owners: &[PartitionId],
        index: IndexId,
        key: &[u8],
    ) -> kv::Result<()> {
        if self.has_made_rows
            && self.mooring.is_open()
            && owners == [self.anchor]
            && self.layout.scheme.goes_where_made(index)
        {
            return Ok(());
        }
        if self.would_detour(owners) {
            let scheme = &self.layout.scheme;
            let floating = || scheme.placement(index).floats().then(|| key.to_vec());
            let locator = scheme.locator(index, key);
            let is_drawn = |(_, drawn): (_, Drawn)| {
                locator.as_ref().is_some_and(|it| it.ends_with(&fresh::key_of(drawn.value)))
            };
            if self.drawn.is_some_and(is_drawn) {
                // A second try may draw another value, and so need yet another partition.
                self.mooring = AnchorChoice::Fast;
            } else if let Some(locator) = locator.or_else(floating) {
                self.note_detour(owners[0], (index, locator));
            }
        }
        self.route(owners)
    }

    fn would_detour(&self, owners: &[PartitionId]) -> bool {
        self.mooring.is_open() && matches!(owners, [owner] if *owner != self.anchor)
    }

    fn note_detour(&mut self, partition: PartitionId, (index, locator): (IndexId, Vec<u8>)) {
        self.detour = Some(Redirect { partition, layout: self.layout.clone(), index, locator });
    }

    /// [`Router::route_key`] for a row that is expected to exist. One that floats is found first.
    async fn route_to_row(
        &mut self,
        branches: &mut Branches,
        owners: &[PartitionId],
        (index, key): (IndexId, &[u8]),
    ) -> kv::Result<()> {
        let is_sought = self.mooring.is_open()
            && owners.len() > 1
            && self.layout.scheme.placement(index).floats();
        let holder = if is_sought { Box::pin(branches.probe(index, key)).await? } else { None };
        self.route_key(holder.as_ref().map_or(owners, std::slice::from_ref), index, key)
    }

    fn may_be_fresh(&self, Lookup { index, key, access, sees }: &Lookup) -> bool {
        *sees == Sees::Everything
            && *access != Access::UNLOCKED
            && self.vouchers.has(key)
            && self.layout.scheme.placement(*index).can_be_parent()
    }

    /// Where a row is that the transaction has locked, if that could have been elsewhere.
    pub fn whereabouts(&self, index: IndexId, key: &[u8]) -> Option<PartitionId> {
        self.whereabouts.get(&(index, key.into())).copied()
    }

    /// For a row that is no longer where it was.
    pub fn forget(&mut self, index: IndexId, key: &[u8]) {
        self.whereabouts.remove(&(index, key.into()));
        self.prefetch.forget(index, key);
        self.displaced = true;
    }

    /// Whether an entry may change partitions while no client has its row locked, as an orphan does
    /// when its parent gathers it.
    pub fn may_move(&self, index: IndexId) -> bool {
        self.layout.scheme.placement(index).parent().is_some()
    }

    pub fn reads_copy(&self, index: IndexId, access: Access) -> bool {
        access.writes().is_empty() && self.layout.is_copied(index)
    }

    pub fn remember(&mut self, index: IndexId, key: &[u8], partition: PartitionId) {
        if self.whereabouts.len() >= WHEREABOUTS_MAX {
            self.whereabouts.clear();
        }
        self.whereabouts.insert((index, key.into()), partition);
    }

    pub fn may_remember(&self, index: IndexId, access: Access, sees: Sees) -> bool {
        access != Access::UNLOCKED
            && (sees == Sees::Everything || !self.displaced)
            && !self.layout.is_copied(index)
    }

    /// Whether a key map could answer this check that a key is free.
    fn may_be_new(&self, Lookup { index, key, access, sees }: &Lookup) -> bool {
        *sees == Sees::Everything
            && !access.writes().is_empty()
            && self.layout.scheme.placement(*index).can_be_parent()
            && self.whereabouts(*index, key).is_none()
    }

    /// See [`kv::Transaction::claim_new`]. No other lookup accepts a proof that its key is absent.
    pub async fn claim_new(
        &mut self,
        branches: &mut Branches,
        lookup: Lookup,
    ) -> kv::Result<Found> {
        if self.may_be_fresh(&lookup) || self.may_be_new(&lookup) {
            return Box::pin(self.claim(branches, lookup)).await;
        }
        self.get(branches, lookup).await
    }

    /// Looks up a key that is probably new, at as few partitions as will prove that.
    async fn claim(&mut self, branches: &mut Branches, lookup: Lookup) -> kv::Result<Found> {
        branches.intend_to_write().await?;
        let (index, streak) = (lookup.index, self.vouchers.streak(&lookup.key));
        let mut is_fresh = branches.claim_fresh(&lookup, &self.vouchers).await?;
        if !is_fresh && self.may_be_new(&lookup) && self.prefetch.get(&lookup).is_none() {
            let site = branches.terms.site.clone();
            let was_spared = streak.is_some() && site.ceilings.maps.spares_generation(index);
            let is_registered = self.register(branches, index, &[&lookup.key]).await?;
            // The registrar may have said that the generation is over, and then a survey ends nothing.
            let may_survey = was_spared && !site.ceilings.maps.spares_generation(index);
            is_fresh = (is_registered || may_survey)
                && branches.claim_fresh(&lookup, &self.vouchers).await?;
        }
        let (site, inserts) = (branches.terms.site.clone(), lookup.access == Access::EXCLUSIVE);
        if inserts {
            site.ceilings.maps.count_insert(index, streak.is_some());
        }
        if is_fresh {
            self.note_proof(index, &lookup.key);
            self.fresh = Some((index, lookup.key.into_vec()));
            return Ok(None);
        }
        let found = self.get(branches, lookup).await?;
        match streak {
            _ if found.is_some() || !inserts => {}
            Some(streak) => site.draws.forget_streak(streak),
            None => branches.note_unproved(index),
        }
        Ok(found)
    }

    /// Gets vouchers for those of the keys that a key map proves new, and says whether there were any.
    async fn register(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        keys: &[&[u8]],
    ) -> kv::Result<bool> {
        let proved = branches.register(index, keys).await?;
        for &(key, generation) in &proved {
            self.vouchers.add(key.to_vec(), Origin::Registered(generation));
        }
        Ok(!proved.is_empty())
    }

    /// Registers the new keys among `wanted`, and takes those out that need no other partition then.
    async fn register_ahead(
        &mut self,
        branches: &mut Branches,
        wanted: &mut Vec<Wanted>,
    ) -> kv::Result<()> {
        let mut new = BTreeMap::<IndexId, Vec<&[u8]>>::new();
        for Wanted { lookup, .. } in
            wanted.iter().filter(|it| !it.sought && self.may_be_new(&it.lookup))
        {
            new.entry(lookup.index).or_default().push(&lookup.key);
        }
        for (index, keys) in new {
            self.register(branches, index, &keys).await?;
        }
        wanted.retain(|it| it.sought || !self.may_be_fresh(&it.lookup));
        Ok(())
    }

    pub async fn get(&mut self, branches: &mut Branches, lookup: Lookup) -> kv::Result<Found> {
        let Lookup { index, access, sees, .. } = lookup;
        if self.reads_copy(index, access) {
            return Ok(branches
                .read_copy(Op::Get(lookup))
                .await?
                .into_row()
                .map(|row| (self.anchor, row)));
        }
        if (access, sees) == (Access::UNLOCKED, Sees::EarlierStatements)
            && let Some(offered) = self.claims.offers.take_row(index, &lookup.key)
        {
            return Ok(Some(offered));
        }
        let owners = self.owners_of_key(branches, index, &lookup.key, (access, sees)).await?;
        self.route_to_row(branches, &owners, (index, &lookup.key)).await?;
        if let Some(found) = self.prefetch.get(&lookup).filter(|_| access != Access::UNLOCKED) {
            return Ok(found.clone());
        }
        if !access.writes().is_empty() {
            branches.intend_to_write().await?;
        }
        if let [owner] = owners[..] {
            let floating = self.layout.scheme.placement(index).floats().then(|| lookup.clone());
            let found =
                branches.call(owner, Op::Get(lookup)).await?.into_row().map(|row| (owner, row));
            floating.inspect(|lookup| self.place(lookup, found.as_ref().map(|it| it.0)));
            return Ok(found);
        }
        let mut found = None;
        if !self.layout.is_copied(index) {
            let known = self.whereabouts(index, &lookup.key);
            let known = known.or_else(|| self.claims.likely_holder(index, &lookup.key));
            let known = known.or_else(|| self.parents.likely((index, &lookup.key)));
            let asked = known.as_ref().map_or(&owners[..], std::slice::from_ref);
            found = branches.find(asked, Op::Find(lookup.clone())).await?;
        }
        if found.is_none() {
            let answers =
                Box::pin(branches.lock_each(&owners, access, Op::Get(lookup.clone()))).await?;
            found =
                owners.iter().zip(answers).find_map(|(&it, answer)| Some((it, answer.into_row()?)));
        }
        self.place(&lookup, found.as_ref().map(|it| it.0));
        Ok(found)
    }

    pub async fn prefetch_reads(
        &mut self,
        branches: &mut Branches,
        reads: Vec<Read>,
    ) -> kv::Result<()> {
        // Both are cleared now if they might otherwise be in the middle of these rows.
        self.prefetch.make_room();
        if self.whereabouts.len() >= WHEREABOUTS_MAX / 2 {
            self.whereabouts.clear();
        }
        let (mut wanted, mut listed) = (Vec::new(), FxHashSet::default());
        for &Read { index, ref key, access, sees, expects_row } in &reads {
            let is_found_by_its_row =
                access == Access::EXISTS && self.layout.scheme.keyed_table_of(index).is_some();
            if self.reads_copy(index, access)
                || key.len() > kv::KEY_BYTES_MAX
                || is_found_by_its_row
            {
                continue;
            }
            let lookup = lookup(index, key, access, sees);
            let parent = self.layout.scheme.placement(index).parent_of_key(key);
            let owners = match parent.filter(|_| self.relies_on_parents(access, sees)) {
                _ if !expects_row && self.may_be_fresh(&lookup) => continue,
                None => self.layout.owners_of_key(index, key),
                Some((parent, key)) => match self.whereabouts(parent, key) {
                    Some(partition) => [partition][..].into(),
                    None => continue,
                },
            };
            match expects_row {
                true => self.route_to_row(branches, &owners, (index, key)).await?,
                // A key that must be free everywhere leaves it to the row's parent to say where.
                false if owners.len() > 1 => {}
                false => self.route_key(&owners, index, key)?,
            }
            if !access.writes().is_empty() {
                branches.intend_to_write().await?;
            }
            if let Some(found) = self.prefetch.get(&lookup) {
                self.place(&lookup, found.as_ref().map(|it| it.0));
            } else if owners[..] != [self.anchor]
                && self.whereabouts(index, key) != Some(self.anchor)
                && listed.insert((index, key))
            {
                let sought = expects_row && owners.len() > 1 && !self.layout.is_copied(index);
                wanted.push(Wanted { lookup, owners, sought });
            }
        }
        Box::pin(self.register_ahead(branches, &mut wanted)).await?;
        if wanted.is_empty() {
            return Ok(());
        }
        self.route(&[self.anchor])?;
        for (lookup, found) in branches.look_ahead(wanted).await? {
            self.place(&lookup, found.as_ref().map(|it| it.0));
            self.prefetch.note(lookup, found);
        }
        Ok(())
    }

    /// Remembers where a lookup found its row, if that could have been elsewhere.
    pub fn place(&mut self, lookup: &Lookup, holder: Option<PartitionId>) {
        let Lookup { index, ref key, access, sees } = *lookup;
        if let Some(holder) = holder
            && self.may_remember(index, access, sees)
            && self.layout.owners_of_key(index, key).len() > 1
        {
            self.remember(index, key, holder);
        }
    }

    /// The partitions that have a row which is known to exist.
    pub async fn holders(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        (key, row): (&[u8], &[u8]),
    ) -> kv::Result<Owners> {
        if let Some(owner) = self.owner_of_entry(index, row) {
            return self.route_key(&[owner], index, key).map(|()| [owner][..].into());
        }
        let owners =
            self.owners_of_key(branches, index, key, (Access::EXISTS, Sees::Everything)).await?;
        self.route_key(&owners, index, key)?;
        if owners.len() == 1 || self.layout.is_copied(index) {
            return Ok(owners);
        }
        if let Some(known) = self.whereabouts(index, key) {
            return Ok([known][..].into());
        }
        let exists = lookup(index, key, Access::EXISTS, Sees::Everything);
        let found = Box::pin(self.get(branches, exists)).await?;
        Ok(found.map(|(partition, _)| partition).into_iter().collect())
    }

    pub async fn insert(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        key: &[u8],
        row: Vec<u8>,
    ) -> kv::Result<()> {
        let is_fresh = self.fresh.take().is_some_and(|it| (it.0, &it.1[..]) == (index, key));
        // Another key may have been claimed since this one was.
        let may_be_fresh = is_fresh
            || self.vouchers.has(key) && self.layout.scheme.placement(index).can_be_parent();
        self.vouchers.spend(key);
        let is_mapped = branches.terms.site.ceilings.maps.has(index);
        let partitions = self.destination(branches, index, key, &row).await?;
        // A new key is no argument of its statement, but its family may be.
        if self.would_detour(&partitions)
            && let Some(family) = self.layout.scheme.locator_of_row(index, &row)
        {
            self.note_detour(partitions[0], family);
            self.route(&partitions)?;
        }
        self.route_key(&partitions, index, key)?;
        self.prefetch.forget(index, key);
        let op =
            Op::Insert { index, key: key.to_vec().into(), row: row.into(), is_fresh: may_be_fresh };
        post_each(branches, &partitions, op).await?;
        if let ([partition], 2..) = (&partitions[..], self.layout.owners_of_key(index, key).len()) {
            self.remember(index, key, *partition);
            if is_mapped && self.new_keys.len() < WHEREABOUTS_MAX {
                self.new_keys.push((index, key.into(), *partition));
            }
        }
        if self.is_parent(index) {
            self.parents.note((index, key), partitions[0]);
            if !is_fresh {
                Box::pin(self.gather(branches, (index, key), partitions[0])).await?;
            }
        }
        Ok(())
    }

    pub fn is_parent(&self, index: IndexId) -> bool {
        let scheme = &self.layout.scheme;
        scheme.placement(index).can_be_parent() && scheme.under(index).next().is_some()
    }

    async fn destination(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        key: &[u8],
        row: &[u8],
    ) -> kv::Result<Owners> {
        if let Some(parent) = self.layout.scheme.placement(index).parent_of_key(key) {
            return self.place_under(branches, parent).await;
        }
        if *self.layout.scheme.placement(index) == Placement::WhereMade {
            self.has_made_rows = true;
            return Ok([self.anchor][..].into());
        }
        let mut destination = self.layout.scheme.destination(index, key, row);
        if let (true, Destination::Beside(parent, key)) = (self.mooring.is_open(), &destination) {
            let owners = self.layout.owners_of_key(*parent, key);
            self.route_to_row(branches, &owners, (*parent, key)).await?;
        }
        if let Destination::Beside(parent, key) = &destination
            && let Some(known) = self.whereabouts(*parent, key)
        {
            destination = Destination::Partition(known);
        }
        match destination {
            Destination::Partition(partition) => Ok([partition][..].into()),
            _ => Box::pin(branches.destination(destination)).await,
        }
    }

    /// Takes a row to the family that a patch gives it. Returns false if it is there already.
    pub async fn rehome(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        key: &[u8],
        patch: &[u8],
    ) -> kv::Result<bool> {
        let claim = lookup(index, key, Access::EXCLUSIVE, Sees::Everything);
        let Some((holder, old)) = self.get(branches, claim.clone()).await? else {
            return Ok(false);
        };
        let row = cells::merge(&old, patch);
        if self.destination(branches, index, key, &row).await?[..] == [holder] {
            return Ok(false);
        }
        // FRESH-1.
        branches.lock_each(&self.layout.partitions(), claim.access, Op::Get(claim)).await?;
        self.delete(branches, index, key, &old).await?;
        self.insert(branches, index, key, row).await.map(|()| true)
    }

    /// An entry that lies with its row need not be looked for, if that row's key says where it is.
    fn owner_of_entry(&self, index: IndexId, entry: &[u8]) -> Option<PartitionId> {
        let scheme = &self.layout.scheme;
        scheme.owner_of_key(scheme.keyed_table_of(index)?, cells::first(entry))
    }

    pub async fn delete(
        &mut self,
        branches: &mut Branches,
        index: IndexId,
        key: &[u8],
        old: &[u8],
    ) -> kv::Result<()> {
        let holders = self.holders(branches, index, (key, old)).await?;
        self.forget(index, key);
        if let Some(&holder) = holders.first().filter(|_| self.is_parent(index)) {
            self.parents.note((index, key), holder);
        }
        post_each(
            branches,
            &holders,
            Op::Delete { index, key: key.to_vec().into(), old: old.to_vec().into() },
        )
        .await
    }
}

pub(crate) fn lookup(index: IndexId, key: &[u8], access: Access, sees: Sees) -> Lookup {
    Lookup { index, key: key.to_vec().into(), access, sees }
}

pub(crate) async fn post_each(
    branches: &mut Branches,
    partitions: &[PartitionId],
    op: Op,
) -> kv::Result<()> {
    for (&partition, op) in partitions.iter().zip(std::iter::repeat_n(op, partitions.len())) {
        branches.post(partition, op).await?;
    }
    Ok(())
}
