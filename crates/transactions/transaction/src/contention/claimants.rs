//! Which rows SKIP LOCKED would skip here, for a search that is anchored elsewhere.

use rookery_kv::{self as kv, Access, IndexId, KeyRange};
use serde_bytes::ByteBuf;

use crate::LocalTransaction;
use crate::locks::{GlobalTxnId, LockRequest};
use crate::transfer::venue::Venue;

impl LocalTransaction {
    /// Some of the keys that others have claimed against `access`, each with those of its holders that
    /// have not prepared.
    pub fn claimants(
        &self,
        index: IndexId,
        access: Access,
    ) -> kv::Result<Vec<(ByteBuf, Vec<GlobalTxnId>)>> {
        let Venue::Here(shared) = self.venue_after(self.leader.lock())? else {
            return Ok(Vec::new());
        };
        let (owner, access) = (self.owner(), access.beside_readers());
        let mut written = shared.locks.written(index, &KeyRange::ALL, |holder| holder != owner);
        written.retain(|(range, held)| {
            held.is_claim() && held.conflicts_with(access) && *range == KeyRange::only(&range.start)
        });
        let with_holders = |(KeyRange { start: key, .. }, _)| {
            let claim = LockRequest::key(index, &key, access);
            let holders = shared.locks.holders(owner, &claim).map(|(holder, _)| holder);
            let running = holders.filter(|it| !shared.prepared.contains_key(it)).collect();
            (ByteBuf::from(key), running)
        };
        Ok(written.into_iter().map(with_holders).collect())
    }
}
