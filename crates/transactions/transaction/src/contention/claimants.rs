//! Which rows SKIP LOCKED would skip here, for a search that is anchored elsewhere.

use std::collections::BTreeSet;

use rookery_kv::{self as kv, Access, IndexId, KeyRange};
use serde_bytes::ByteBuf;

use crate::LocalTransaction;
use crate::leader::Shared;
use crate::locks::{GlobalTxnId, LockRequest};
use crate::transfer::venue::Venue;

/// Keys that others have claimed, each with those of its holders that have not prepared.
pub type Claimants = Vec<(ByteBuf, Vec<GlobalTxnId>)>;

impl Shared {
    fn claimants(
        &self,
        owner: GlobalTxnId,
        (index, access): (IndexId, Access),
        range: &KeyRange,
    ) -> Claimants {
        let access = access.beside_readers();
        let mut written = self.locks.written(index, range, |holder| holder != owner);
        written.retain(|(range, held)| {
            held.is_claim() && held.conflicts_with(access) && *range == KeyRange::only(&range.start)
        });
        let with_holders = |(KeyRange { start: key, .. }, _)| {
            let claim = LockRequest::key(index, &key, access);
            let holders = self.locks.holders(owner, &claim).map(|(holder, _)| holder);
            let running = holders.filter(|it| !self.prepared.contains_key(it)).collect();
            (ByteBuf::from(key), running)
        };
        written.into_iter().map(with_holders).collect()
    }
}

impl LocalTransaction {
    /// Some of those who keep out `access`.
    pub fn claimants(&self, index: IndexId, access: Access) -> kv::Result<Claimants> {
        let Venue::Here(shared) = self.venue_after(self.leader.lock())? else {
            return Ok(Vec::new());
        };
        Ok(shared.claimants(self.owner(), (index, access), &KeyRange::ALL))
    }

    /// All who keep it from these keys, however many others are locked.
    pub fn claimants_of<'k>(
        &self,
        index: IndexId,
        keys: impl Iterator<Item = &'k [u8]>,
        access: Access,
    ) -> kv::Result<Claimants> {
        let Venue::Here(shared) = self.venue_after(self.leader.lock())? else {
            return Ok(Vec::new());
        };
        let of_key = |key| shared.claimants(self.owner(), (index, access), &KeyRange::only(key));
        Ok(keys.flat_map(of_key).collect())
    }

    /// Some of the keys that were claimed against `access` by those who have committed since the watch began.
    pub fn claimed_by_commits(&self, index: IndexId, access: Access) -> BTreeSet<ByteBuf> {
        let (owner, access) = (self.owner(), access.beside_readers());
        let keys = self.leader.lock().map(|it| it.locks.claimed_by_commits(owner, index, access));
        keys.into_iter().flatten().map(ByteBuf::from).collect()
    }
}
