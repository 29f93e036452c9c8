//! Where a transaction starts, and the two things that can hold it up there.
//!
//! Every transaction of a tenant is *anchored* at one of its partitions, from its beginning until
//! its commit is applied everywhere. That gives each partition two levers:
//!
//! - The **fence** stops new transactions from anchoring. With every fence up and nothing anchored,
//!   the layout can change under nobody. So a transaction sees one layout from start to end.
//! - The **gate** knows the commits. A commit passes it once it holds all its locks, before it takes its
//!   timestamp, and is inside until it is applied everywhere. A snapshot waits for those inside (`capture`).
//!   One that cannot go by timestamps closes the gates: when all are empty, the views are one state.
//!
//! Both are in memory, so a new leader starts with every unfinished commit in its rows inside the
//! gate, and with the fence up if one of them changes the layout (hazard H4).
//!
//! FENCE-1. A transaction that has given way cannot write once the layout has changed. So a fence waits for a
//!          *young* one that may yet write, even if that has given way, and neither aborts it nor has it give way.
//!          Waits that are Rookery's own doing do not age it, but none stays young for longer than [`YOUTH`] at one fence.
//! FENCE-2. A transaction keeps its advisory locks until it ends, even if a fence aborts it, since its client still acts under them.
//! FENCE-3. One that is a writer only for those locks is not aborted. It goes on in a view, as a reader does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Account, Layout};
use rookery_runtime::Moment;

use crate::commit::prepared::STUCK_AFTER;
use crate::leader::Shared;
use crate::transfer::forwarded::ForwardedCall;
use crate::transfer::forwarding::{Forwarder, remote_view};
use crate::transfer::succession::OpenPart;
use crate::transfer::venue::{Venue, unless_moved};
use crate::{GlobalTxnId, Leader, LocalTransaction, WaitKind, YieldRequest};

pub(crate) const LAYOUT: IndexId = IndexId(6);

/// Later snapshots share a pause until it is this old, and must then let the writers through.
const SHARED_PAUSE_MAX: Duration = Duration::from_millis(30);
/// How long a fence waits for transactions that have only read, before they must give way.
const FENCE_READERS_AFTER: Duration = Duration::from_millis(40);
/// FENCE-1. A fence that aborts writers may therefore hold a tenant up for this long.
pub const YOUTH: Duration = Duration::from_secs(5);
/// Across partitions giving way takes several round trips, after the call that is under way. A fence that
/// aborts writers waits this long for it, and then fails. It never aborts a reader.
const GIVING_WAY_MAX: Duration = Duration::from_secs(3);
/// FENCE-3. One that spans partitions, and has not given way after this long, is taken to have written at another.
const HOLDERS_GIVING_WAY_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Barriers {
    /// Whether each anchored transaction is inside the gate.
    anchored: BTreeMap<GlobalTxnId, bool>,
    inside: usize,
    /// Who has closed the gate, and until when.
    closures: Vec<(GlobalTxnId, Moment)>,
    closed_at: Moment,
    pub fence: Option<GlobalTxnId>,
}

impl Barriers {
    pub fn anchor(&mut self, owner: GlobalTxnId, inside: bool) {
        let was_inside = self.anchored.insert(owner, inside) == Some(true);
        self.inside = self.inside + usize::from(inside) - usize::from(was_inside);
    }

    pub fn leave(&mut self, owner: GlobalTxnId) {
        self.inside -= usize::from(self.anchored.remove(&owner) == Some(true));
    }

    /// Takes back whatever `owner` has closed, and returns whether there was anything.
    pub fn lift(&mut self, owner: GlobalTxnId) -> bool {
        let closures = self.closures.len();
        self.closures.retain(|&(closer, _)| closer != owner);
        self.fence.take_if(|fence| *fence == owner).is_some() || self.closures.len() < closures
    }

    pub fn is_empty(&self) -> bool {
        self.anchored.is_empty() && !self.is_watched()
    }

    /// Whether it is inside the gate, if it is anchored.
    pub fn place_of(&self, owner: GlobalTxnId) -> Option<bool> {
        self.anchored.get(&owner).copied()
    }

    pub fn is_inside(&self, owner: GlobalTxnId) -> bool {
        self.anchored.get(&owner) == Some(&true)
    }

    /// Whether `owner` has the fence up, and nothing else is anchored here.
    pub fn is_drained_by(&self, owner: GlobalTxnId) -> bool {
        self.fence == Some(owner) && self.anchored.keys().all(|&it| it == owner)
    }

    pub fn is_watched(&self) -> bool {
        self.fence.is_some() || !self.closures.is_empty()
    }

    /// Those inside the gate.
    pub fn committing(&self) -> Vec<GlobalTxnId> {
        self.anchored.iter().filter(|(_, inside)| **inside).map(|(&it, _)| it).collect()
    }

    fn is_closed(&mut self, now: Moment) -> bool {
        self.closures.retain(|&(_, until)| now < until);
        !self.closures.is_empty()
    }

    fn is_closed_by(&self, owner: GlobalTxnId) -> bool {
        self.closures.iter().any(|&(closer, _)| closer == owner)
    }

    /// The anchored transactions but `owner` that are not committing.
    fn running(&self, owner: GlobalTxnId) -> Vec<GlobalTxnId> {
        let running = self.anchored.iter().filter(|&(&it, &inside)| it != owner && !inside);
        running.map(|(&it, _)| it).collect()
    }
}

impl Shared {
    pub fn is_young(&self, owner: GlobalTxnId) -> bool {
        self.transactions.open.get(&owner).is_some_and(|it| it.young_since.is_some())
    }

    pub fn end_youth(&mut self, owner: GlobalTxnId) {
        self.transactions.open.entry(owner).and_modify(|it| it.young_since = None);
    }

    /// It must be anchored, or no fence up.
    pub fn renew_youth(&mut self, owner: GlobalTxnId, now: Moment) {
        self.transactions.open.entry(owner).and_modify(|it| it.young_since = Some(now));
    }

    pub fn prolong_youth(&mut self, owner: GlobalTxnId, by: Duration) {
        let part = self.transactions.open.entry(owner);
        part.and_modify(|it| it.young_since = it.young_since.map(|since| since + by));
    }

    /// Ends the youth of those that have had it, and says whether any is still young.
    fn age_transactions(&mut self, now: Moment, fenced_at: Moment) -> bool {
        let is_old = |&(&owner, part): &(&GlobalTxnId, &OpenPart)| {
            let is_held = self.awaits_soft_lock(owner) || self.throttle.waiters.contains(&owner);
            let since = part.young_since.filter(|_| !is_held);
            now - since.map_or(fenced_at, |it| it.min(fenced_at)) >= YOUTH
        };
        let old = Vec::from_iter(self.transactions.open.iter().filter(is_old).map(|it| *it.0));
        old.into_iter().for_each(|it| self.end_youth(it));
        self.transactions.open.values().any(|it| it.young_since.is_some())
    }

    /// Whether it waits for an advisory lock here, for itself or for its session.
    pub fn awaits_advisory_lock(&self, owner: GlobalTxnId) -> bool {
        let holder = self.transactions.open.get(&owner).and_then(|it| it.lock_holder);
        holder.into_iter().chain([owner]).any(|it| self.locks.awaits_advisory(it))
    }
}

/// A transaction's place at its anchor, which it keeps until this is dropped.
pub struct AnchorGuard {
    leader: Arc<Leader>,
    owner: GlobalTxnId,
    layout: Arc<Layout>,
    has_left: bool,
}

impl Leader {
    /// Begins a transaction that is anchored here, under the layout that the anchorage holds.
    pub async fn anchor(
        self: &Arc<Self>,
        account: Option<Account>,
    ) -> kv::Result<(LocalTransaction, AnchorGuard)> {
        self.anchor_for(account, None).await
    }

    /// The same, for the holder of an advisory lock that `asker` wants for its session. A fence that waits
    /// for the one lets the other in.
    pub async fn anchor_for(
        self: &Arc<Self>,
        account: Option<Account>,
        asker: Option<GlobalTxnId>,
    ) -> kv::Result<(LocalTransaction, AnchorGuard)> {
        let mut fenced_at = None;
        let (transaction, layout) = self
            .until(|shared| {
                // It was let in before the drain began.
                if shared.drain.is_closed {
                    return None;
                }
                if shared.barriers.fence.is_some() && !asker.is_some_and(|it| shared.is_young(it)) {
                    let now = self.env.now();
                    return (now - *fenced_at.get_or_insert(now) >= STUCK_AFTER)
                        .then_some(Err(kv::Error::StaleLayout));
                }
                if shared.layout.half_moved_from.is_some() {
                    return Some(Err(kv::Error::Disk(Layout::HALF_MOVED.into())));
                }
                Some(self.open_transaction(shared, None, account).map(|transaction| {
                    shared.barriers.anchor(transaction.owner(), false);
                    let part = shared.transactions.open.entry(transaction.owner());
                    part.and_modify(|it| it.young_since = account.map(|_| self.env.now()));
                    if let Some(part) = asker.and_then(|it| shared.transactions.open.get_mut(&it)) {
                        part.lock_holder = Some(transaction.owner());
                    }
                    (transaction, shared.layout.clone())
                }))
            })
            .await??;
        fenced_at.inspect(|&it| self.count_wait(WaitKind::Move, self.env.now() - it));
        let anchor_guard = AnchorGuard::new(self, transaction.owner(), layout);
        Ok((transaction, anchor_guard))
    }

    /// Like [`Leader::anchor`], for one that will touch no row. It waits for no fence, and none waits for it.
    pub fn anchor_beside_fence(self: &Arc<Self>) -> kv::Result<(LocalTransaction, AnchorGuard)> {
        let transaction = self.begin(None)?;
        let anchor_guard = AnchorGuard::new(self, transaction.owner(), self.layout());
        Ok((transaction, anchor_guard))
    }

    /// FENCE-2 and FENCE-3, for a writer that is no longer young. If it spans partitions, only its
    /// coordinator knows whether it can give way, which it `may_yet` do.
    fn fence_off(&self, shared: &mut Shared, owner: GlobalTxnId, may_yet: bool) {
        let nudge = shared.transactions.open.get(&owner).and_then(|it| it.nudge.clone());
        let only_reads = !shared.locks.claims_rows(owner) && !shared.waiting.contains_key(&owner);
        let may_give_way = only_reads && may_yet;
        if let Some(nudge) = nudge.as_ref().filter(|_| may_give_way) {
            return nudge();
        }
        shared.barriers.leave(owner);
        if self.note_wound(shared, owner, kv::Error::StaleLayout) {
            let may_view = only_reads && nudge.is_none() && !shared.locks.has_logged_seal();
            if may_view && shared.locks.has_advisory(owner) {
                let view = self.view(shared);
                shared.readers.fenced_off.insert(owner, view);
                self.note_view(shared, owner, true);
            }
            shared.locks.release_all_but_advisory(owner);
            self.announce(shared);
        }
    }

    /// FENCE-1. For a transaction that will write no row.
    pub fn end_youth(&self, owner: GlobalTxnId) {
        self.shared().end_youth(owner);
    }

    /// Like [`Leader::anchor`], for a transaction that only takes locks for a session. That session's own, the `asker`,
    /// may have been carried, and is then still at this leader. Its first call must be `intend_to_write`.
    pub async fn anchor_holder(
        self: &Arc<Self>,
        account: Account,
        asker: Option<GlobalTxnId>,
    ) -> kv::Result<(LocalTransaction, AnchorGuard)> {
        if let Some(anchored) = unless_moved(self.anchor_for(Some(account), asker).await)? {
            return Ok(anchored);
        }
        let (transaction, anchor_guard) = self.anchor_after_move(account)?;
        anchor_guard.rejoin().await?;
        Ok((transaction, anchor_guard))
    }

    fn anchor_after_move(
        self: &Arc<Self>,
        account: Account,
    ) -> kv::Result<(LocalTransaction, AnchorGuard)> {
        let owner = GlobalTxnId { id: self.unique_id()?, anchor: self.partition() };
        let mut shared = self.shared();
        let (layout, view) = (shared.layout.clone(), remote_view(&shared.state, self.partition()));
        let nudge = (!layout.is_whole()).then(|| Arc::new(|| {}) as YieldRequest);
        let part =
            OpenPart { nudge, tenant: Some((account, layout.version)), ..OpenPart::default() };
        let succession = shared.succession.as_mut().ok_or(kv::Error::LeaderLost)?;
        succession.forwarders.insert(owner, Forwarder::start(self, owner, part, false, &view));
        let transaction = LocalTransaction::new(self.clone(), owner, &shared, Some(account));
        Ok((transaction, AnchorGuard::new(self, owner, layout)))
    }
}

impl AnchorGuard {
    pub(crate) fn new(
        leader: &Arc<Leader>,
        owner: GlobalTxnId,
        layout: Arc<Layout>,
    ) -> AnchorGuard {
        AnchorGuard { leader: leader.clone(), owner, layout, has_left: false }
    }

    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// For a transaction that reads a snapshot from now on, and so minds no change of layout.
    pub fn leave(&self) {
        self.leave_locked(&mut self.leader.shared());
    }

    /// For one that will never rejoin.
    pub fn outlast_layout(&self) {
        self.leader.end_youth(self.owner);
        self.leave();
    }

    /// For a commit that another node coordinates. It stays inside the gate for as long as it is prepared here.
    pub(crate) fn leave_once_settled(mut self) {
        if let Some(prepared) = self.leader.shared().prepared.get_mut(&self.owner) {
            (prepared.holds_gate, self.has_left) = (true, true);
        }
    }

    /// For one who has the leader's mutex anyway, and spares the drop taking it again.
    pub(crate) fn leave_for_good(&mut self, shared: &mut Shared) {
        self.leave_locked(shared);
        self.has_left = true;
    }

    fn leave_locked(&self, shared: &mut Shared) {
        shared.post(self.owner, ForwardedCall::Leave);
        shared.barriers.leave(self.owner);
        if shared.barriers.is_watched() {
            self.leader.changed();
        }
    }

    /// For one that has left, and wants to write after all.
    pub async fn rejoin(&self) -> kv::Result<()> {
        let rejoin = |shared: &mut Shared| {
            if shared.layout.version != self.layout.version {
                return Some(Err(kv::Error::StaleLayout));
            }
            // FENCE-1. No fence has found the partition drained while this one is young.
            (shared.barriers.fence.is_none() || shared.is_young(self.owner))
                .then(|| shared.barriers.anchor(self.owner, false))
                .map(Ok)
        };
        match self.leader.venue_after(self.owner, self.leader.until(rejoin).await)? {
            Venue::Here(rejoined) => rejoined,
            Venue::StandIn(stand_in) => stand_in.rejoin().await,
        }
    }

    pub async fn pass_gate(&self) -> kv::Result<()> {
        let pass = |shared: &mut Shared| {
            match shared.barriers.anchored.get(&self.owner) {
                None => return Some(Err(kv::Error::StaleLayout)),
                Some(true) => return Some(Ok(())),
                Some(false) => {}
            }
            let closed =
                shared.barriers.is_watched() && shared.barriers.is_closed(self.leader.env.now());
            (!closed).then(|| shared.barriers.anchor(self.owner, true)).map(Ok)
        };
        let tried = self.leader.lock().map(|mut it| pass(&mut it)).transpose();
        let tried = match tried {
            Some(tried) => tried,
            None => {
                let began = self.leader.env.now();
                let tried = Box::pin(self.leader.until(pass)).await;
                self.leader.count_wait(WaitKind::Snapshot, self.leader.env.now() - began);
                tried
            }
        };
        match self.leader.venue_after(self.owner, tried)? {
            Venue::Here(passed) => passed,
            Venue::StandIn(stand_in) => Box::pin(stand_in.pass_gate()).await,
        }
    }
}

impl Drop for AnchorGuard {
    fn drop(&mut self) {
        if !self.has_left {
            self.leave();
        }
    }
}

/// What a transaction does at each partition to take a snapshot, or to change the layout.
impl LocalTransaction {
    /// Closes the gate and waits until it is empty. Returns false if that is not to be had now.
    /// It reopens by itself after `limit`, which voids the snapshot that closed it.
    pub async fn close_gate(&mut self, limit: Duration) -> kv::Result<bool> {
        let (leader, owner, now) = (&self.leader, self.owner(), self.leader.env.now());
        {
            let barriers = &mut leader.lock()?.barriers;
            if !barriers.is_closed(now) {
                barriers.closed_at = now;
            } else if now - barriers.closed_at > SHARED_PAUSE_MAX {
                return Ok(false);
            }
            barriers.closures.push((owner, now + limit));
        }
        let emptied = |shared: &mut Shared| {
            let held = shared.barriers.is_closed(leader.env.now())
                && shared.barriers.is_closed_by(owner)
                && shared.check_unwounded(owner).is_ok();
            (!held || shared.barriers.inside == 0).then_some(held)
        };
        leader.until(emptied).await
    }

    /// Returns whether the gate has been closed all along, at the one true leader (H4).
    pub async fn reopen_gate(&mut self) -> kv::Result<bool> {
        let held = {
            let barriers = &mut self.leader.lock()?.barriers;
            // A closure that has run out still held, if no commit has come by to notice.
            let held = barriers.is_closed_by(self.owner());
            barriers.closures.retain(|&(closer, _)| closer != self.owner());
            held
        };
        self.leader.changed();
        self.reconfirm().await.map(|()| held)
    }

    /// Raises the fence, and waits for at most `patience` until nothing else is anchored here.
    /// With `force`, writers that still run by then are aborted once they are no longer young, and
    /// readers get time to give way.
    /// The fence stays up until it is lowered or this transaction is over.
    pub async fn raise_fence(&mut self, patience: Duration, force: bool) -> kv::Result<bool> {
        let (leader, owner, began) = (&self.leader, self.owner(), self.leader.env.now());
        let mut last_young_at = began;
        let drained = |shared: &mut Shared| {
            let waited = leader.env.now() - began;
            if *shared.barriers.fence.get_or_insert(owner) != owner {
                return (waited >= patience).then_some(false);
            }
            let has_young = shared.age_transactions(leader.env.now(), began);
            if has_young {
                last_young_at = leader.env.now();
            }
            let waited_for_old = leader.env.now() - last_young_at;
            for running in shared.barriers.running(owner) {
                if shared.is_young(running) {
                    continue;
                }
                if waited
                    >= FENCE_READERS_AFTER.max(shared.locks.patience(running).min(patience / 2))
                {
                    leader.ask_to_give_way(shared, running);
                }
                let is_doomed = force && waited >= patience && shared.locks.is_writer(running);
                if is_doomed && shared.barriers.anchored.contains_key(&running) {
                    leader.fence_off(shared, running, waited_for_old < HOLDERS_GIVING_WAY_MAX);
                }
            }
            let drained = shared.barriers.anchored.keys().all(|&it| it == owner) && !has_young;
            let awaits_readers = force
                && waited_for_old < GIVING_WAY_MAX
                && (has_young || !shared.barriers.running(owner).is_empty());
            // The last to end may still be committing.
            let is_over = if force { waited_for_old >= 2 * patience } else { waited >= patience };
            (drained || !awaits_readers && is_over).then_some(drained)
        };
        leader.fencing.notify_waiters();
        leader.until(drained).await
    }

    pub fn lower_fence(&mut self) -> kv::Result<()> {
        self.leader.lock()?.barriers.lift(self.owner());
        self.leader.changed();
        Ok(())
    }

    /// The fence must be up here and at every other partition, and the commit must be prepared.
    pub fn set_layout(&mut self, layout: &Layout) {
        self.put_record(LAYOUT, &[], layout);
        // Those who have only advisory locks are not anchored. They lose any that another partition is about to give out.
        let (leader, index) = (&self.leader, IndexId::ADVISORY_LOCKS);
        let leaves =
            |key: &Vec<u8>| !layout.owners_of_key(index, key).contains(&leader.partition());
        let mut shared = leader.shared();
        let lost = shared.locks.held_by_key(index).filter(|it| it.key.as_ref().is_some_and(leaves));
        for lock in Vec::from_iter(lost) {
            leader.wound_locked(&mut shared, lock.owner, kv::Error::StaleLayout);
        }
    }
}
