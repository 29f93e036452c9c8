//! A partition's part in [`rookery_kv::Transaction::watch`]. The lock table has the lists (`locks::freed`, `locks::onlookers`).

use std::time::Duration;

use rookery_kv::{self as kv, IndexId, KeyRange, Meanwhile};
use rookery_runtime::format::Format;

use crate::leader::Shared;
use crate::transfer::forwarded::ForwardedCall;
use crate::transfer::proxy::StandInProxy;
use crate::transfer::venue::Venue;
use crate::{GlobalTxnId, Leader, LocalTransaction};

/// FIRST-1. A lone query has ended by then.
const VIEWS_WAIT_MAX: Duration = Duration::from_millis(50);

impl Leader {
    /// FIRST-1 and FIRST-3. Call it for every view that a transaction is to read without locks.
    pub(crate) fn note_view(&self, shared: &mut Shared, reader: GlobalTxnId, is_taken: bool) {
        if shared.transactions.open.get(&reader).is_some_and(|it| it.tenant.is_some()) {
            shared.locks.note_view(reader, is_taken);
            self.break_seals(shared);
        }
    }

    pub(crate) fn break_seals(&self, shared: &mut Shared) {
        for worker in shared.locks.break_seals() {
            self.note_wound(shared, worker, kv::Error::StaleRead(None));
        }
    }
}

impl LocalTransaction {
    /// One that reads a view has no locks that could tell.
    fn has_locks(&self, shared: &Shared) -> bool {
        !shared.readers.viewers.contains(&self.owner())
            && shared.check_unwounded(self.owner()).is_ok()
    }

    /// The one that has its watch, if it was carried.
    fn watching_stand_in(&self) -> Option<StandInProxy> {
        let Venue::StandIn(stand_in) = self.venue() else { return None };
        let shared = self.leader.shared();
        let is_watching = shared.is_carried(self.owner()) && self.has_locks(&shared);
        (is_watching && self.leader.format() >= Format::FIFTEEN).then_some(stand_in)
    }

    pub(crate) fn begin_watch(&mut self, index: IndexId, range: &KeyRange) -> bool {
        let Ok(mut shared) = self.leader.lock() else {
            let call = ForwardedCall::Watch(index, range.clone());
            return self.watching_stand_in().map(|it| it.post(call)).is_some();
        };
        shared.locks.watch(self.owner());
        self.reservations_at_watch = Some(shared.reservations.count);
        drop(shared);
        let claimed = self.claims_here(index, range, Duration::ZERO);
        claimed.map(|it| self.claimed_at_watch = it).is_ok()
    }

    pub(crate) fn renew_own_watch(&self) {
        self.leader.shared().locks.renew_watch(self.owner());
        self.watching_stand_in().inspect(|it| it.post(ForwardedCall::RenewWatch));
    }

    pub(crate) async fn since_watch(&mut self, tables: &[IndexId]) -> kv::Result<Meanwhile> {
        let mut meanwhile = match self.since_watch_here(tables) {
            Some(meanwhile) => meanwhile,
            None => match self.watching_stand_in() {
                Some(stand_in) => Box::pin(stand_in.meanwhile(tables)).await?,
                None => Meanwhile::UNKNOWN,
            },
        };
        meanwhile.claimed.append(&mut self.claimed_at_watch);
        Ok(meanwhile)
    }

    fn since_watch_here(&self, tables: &[IndexId]) -> Option<Meanwhile> {
        let mut shared = self.leader.lock().ok()?;
        let mut meanwhile = match self.has_locks(&shared) {
            true => shared.locks.meanwhile(self.owner(), tables),
            false => Meanwhile::UNKNOWN,
        };
        // COMMIT-4.
        let writes = |&it: &_| tables.iter().any(|&table| shared.locks.writes_in(it, table));
        meanwhile.has_changed |= shared.prepared.keys().any(writes);
        Some(meanwhile)
    }

    /// See [`kv::Transaction::come_first`].
    pub(crate) async fn seal(&mut self, produced: &[IndexId]) -> kv::Result<bool> {
        let (leader, owner) = (&self.leader, self.owner());
        let give_up = leader.env.now() + VIEWS_WAIT_MAX;
        let seal = |shared: &mut Shared| match self.has_locks(shared) {
            true => shared
                .locks
                .seal(owner, produced)
                .or((leader.env.now() >= give_up).then_some(false)),
            false => Some(false),
        };
        match (self.venue_after(leader.until(seal).await)?, self.watching_stand_in()) {
            (Venue::Here(is_sealed), _) => Ok(is_sealed),
            (_, Some(stand_in)) => Box::pin(stand_in.come_first(produced)).await,
            (_, None) => Ok(false),
        }
    }
}
