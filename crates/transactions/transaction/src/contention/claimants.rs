//! Which rows SKIP LOCKED would skip here, for a search that is anchored elsewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_kv::{self as kv, Access, IndexId, KeyRange};
use serde_bytes::ByteBuf;

use crate::LocalTransaction;
use crate::locks::{GlobalTxnId, LockRequest};
use crate::transfer::venue::Venue;

/// A claim tells nobody, and mostly follows its reservation by half a round trip.
const POLL_INTERVAL: Duration = Duration::from_micros(500);

impl LocalTransaction {
    /// Some of the keys that others have had claimed against `access` at any moment since the watch began. It waits
    /// for up to `patience` until the `expected` are among them.
    pub async fn claimed_since_watch(
        &mut self,
        (index, access): (IndexId, Access),
        expected: &[ByteBuf],
        patience: Duration,
    ) -> kv::Result<Vec<ByteBuf>> {
        let (leader, owner, began) = (self.leader.clone(), self.owner(), self.leader.env.now());
        loop {
            let Ok(keys) = leader
                .lock()
                .map(|it| it.locks.claimed_since_watch(owner, index, access.beside_readers()))
            else {
                return Ok(Vec::new());
            };
            let (keys, waited) = (
                BTreeSet::from_iter(keys.into_iter().map(ByteBuf::from)),
                leader.env.now() - began,
            );
            if waited >= patience || expected.iter().all(|it| keys.contains(it)) {
                return Ok(keys.into_iter().collect());
            }
            leader.env.sleep(POLL_INTERVAL.max(waited / 2)).await;
        }
    }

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
