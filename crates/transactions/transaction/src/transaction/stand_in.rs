//! The transaction that holds the locks of one that began at an earlier leader (`succession`).
//!
//! It waits, gives way, deadlocks and commits like any other. It has no writes until it is told to commit.
//! If its own leader hands over, it is carried in turn, and sends its caller on at the next chance. Only one that
//! has kept a view stays in between.
//!
//! STAND-IN-1. Each call has the term of the last leader that it has come by as its *authority*. A stand-in
//!             obeys none that is lower than one it has obeyed, or than that of a leader with its view.
//!             So nobody can go around a stand-in that knows something which the next does not.
//! STAND-IN-2. It is rolled back once it has not been called for a while. No answer depends on when.
//! STAND-IN-3. It is asked for the lock of every read and insert, even one that it holds. Asking also tells key maps
//!             and ceilings of a key, shows that a table's lock was used (UNDO-2), and chooses a view. An update or
//!             delete within the range that was just locked for it needs none of that. Nor does anything within a range
//!             that it has wholly to itself, unless the index floats.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rookery_kv::{self as kv, Transaction};
use rookery_multiraft::{Commit, RunId, View};
use rookery_runtime::format;
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Link, Moment};
use serde_bytes::ByteBuf;
use tokio::sync::oneshot;

use super::Mode;
use crate::leader::{Hold, Shared};
use crate::locks::{CarriedLock, LockHistory, Role};
use crate::reading::read::Reader;
use crate::transfer::forwarded::{
    Forwarded, ForwardedAnswer as Answer, ForwardedCall as Call, ForwardedCommit, LockManner,
    Returned, ReturnedKind, StandInAddress, SuccessorNews,
};
use crate::transfer::succession::{CarriedTransaction, OpenPart, StandInTerms};
use crate::transfer::venue::{HANDED_OVER, unless_moved};
use crate::writing::buffer::{Pending, Run};
use crate::{AnchorGuard, GlobalTxnId, Leader, LocalTransaction, ReadyCommit};

/// STAND-IN-2.
const LEASE: Duration = Duration::from_secs(3);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// One at most for each open transaction.
#[derive(Default)]
pub(crate) struct StandIns(Mutex<BTreeMap<GlobalTxnId, Slot>>);

enum Slot {
    Idle(Box<StandIn>, Moment),
    /// Dropping this interrupts the call.
    Busy(Option<oneshot::Sender<()>>),
}

struct StandIn {
    transaction: LocalTransaction,
    /// That of a split transaction. Any other keeps its own.
    anchor_guard: Option<AnchorGuard>,
    authority: u64,
    view: Option<Arc<View>>,
    runs: BTreeSet<RunId>,
    is_nudged: Arc<AtomicBool>,
}

impl Drop for StandIn {
    fn drop(&mut self) {
        self.transaction.leader.shared().stop_forwarding(self.transaction.owner);
        self.transaction.unstage(self.runs.iter().copied().collect());
    }
}

/// Frees a slot whose stand-in does not come back.
struct Borrowed<'a>(&'a StandIns, GlobalTxnId);

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        let mut slots = self.0.0.lock();
        if let Some(Slot::Busy(_)) = slots.get(&self.1) {
            slots.remove(&self.1);
        }
    }
}

impl Leader {
    pub fn has_stand_in(&self, owner: GlobalTxnId) -> bool {
        self.stand_ins.0.lock().contains_key(&owner)
    }

    pub fn has_stand_ins(&self) -> bool {
        !self.stand_ins.0.lock().is_empty()
    }

    pub(crate) fn admit_carried(
        self: &Arc<Self>,
        shared: &mut Shared,
        carried: CarriedTransaction,
        history: Option<LockHistory>,
    ) {
        let CarriedTransaction { owner, terms, authority, id, is_inside_gate, locks, runs } =
            carried;
        let mut transaction =
            LocalTransaction::new(self.clone(), owner, shared, Some(terms.account));
        transaction.hold = Some(Hold { owner, id });
        transaction.mode = if locks.is_writer { Mode::Writing } else { Mode::Reading };
        // So that those which it has are renewed.
        transaction.update_locks = 1;
        shared.transactions.running.extend(id.map(|id| (id, owner)));
        shared.transactions.runs.extend(runs.iter().map(|&run| (run, owner)));
        is_inside_gate.inspect(|&is_inside| shared.barriers.anchor(owner, is_inside));
        self.admit(shared, transaction, terms, authority, runs);
        if is_inside_gate.is_some() {
            shared.renew_youth(owner, self.env.now());
        }
        shared.locks.import(owner, locks, history);
        tracing::debug!(?owner, "a transaction is carried");
    }

    fn admit(
        self: &Arc<Self>,
        shared: &mut Shared,
        mut transaction: LocalTransaction,
        StandInTerms { account, version, is_enlisted }: StandInTerms,
        authority: u64,
        runs: Vec<RunId>,
    ) {
        let (owner, is_nudged) = (transaction.owner, Arc::<AtomicBool>::default());
        let mut part = OpenPart {
            tenant: Some((account, version)),
            authority: Some(authority),
            ..OpenPart::default()
        };
        let mut anchor_guard = (owner.anchor == self.partition())
            .then(|| AnchorGuard::new(self, owner, shared.layout.clone()));
        (transaction.enlisted, transaction.layout_version) = (is_enlisted, Some(version));
        if is_enlisted {
            let is_nudged = is_nudged.clone();
            part.nudge = Some(Arc::new(move || is_nudged.store(true, Relaxed)));
            shared.locks.set_role(owner, Role::Enlisted);
        } else {
            transaction.anchor_guard = anchor_guard.take();
        }
        shared.transactions.open.insert(owner, part);
        let runs = runs.into_iter().collect();
        let stand_in =
            StandIn { transaction, anchor_guard, authority, view: None, runs, is_nudged };
        self.stand_ins.0.lock().insert(owner, Slot::Idle(Box::new(stand_in), self.env.now()));
        self.env.spawn(self.clone().watch_lease(owner));
    }

    async fn watch_lease(self: Arc<Self>, owner: GlobalTxnId) {
        let _expired = loop {
            self.env.sleep(LEASE_CHECK_INTERVAL).await;
            let mut slots = self.stand_ins.0.lock();
            match slots.get(&owner) {
                Some(Slot::Busy(_)) => {}
                Some(Slot::Idle(_, since)) if self.env.now() - *since < LEASE => {}
                _ => break slots.remove(&owner),
            }
        };
    }

    /// `link` is the one that the request came by.
    pub async fn answer_forwarded(self: &Arc<Self>, request: &Forwarded, link: &Link) -> Returned {
        Returned(self.call_stand_in(request, link).await.unwrap_or(ReturnedKind::Unknown))
    }

    async fn call_stand_in(
        self: &Arc<Self>,
        request: &Forwarded,
        link: &Link,
    ) -> Option<ReturnedKind> {
        let &Forwarded { owner, address: StandInAddress { authority, .. }, ref call, .. } = request;
        match **call {
            Call::Interrupt => {
                let mut slots = self.stand_ins.0.lock();
                if let Slot::Busy(interrupt) = slots.get_mut(&owner)? {
                    *interrupt = None;
                }
                return None;
            }
            Call::Open(terms) => {
                match unless_moved(self.open_stand_in(owner, terms, authority).await) {
                    Ok(None) => {
                        return Some(ReturnedKind::Moved(StandInAddress {
                            leader: None,
                            authority,
                        }));
                    }
                    Err(error) => return Some(ReturnedKind::Answered(Err(error), self.news())),
                    Ok(Some(())) => {}
                }
            }
            _ => {}
        }
        let (mut stand_in, interrupted) = self.borrow_stand_in(owner, authority)?;
        let _borrowed = Borrowed(&self.stand_ins, owner);
        if stand_in.is_needless() && !(call.reads() && stand_in.view.is_some()) {
            return self.detach(owner).await.map(ReturnedKind::Moved);
        }
        let answer = match &**call {
            Call::End => {
                // FORWARD-4. It may have a stand-in of its own.
                let ended = self.await_stand_in(owner, crate::Until::Ended);
                drop(stand_in);
                ended.await;
                return Some(ReturnedKind::Answered(Ok(Answer::Done), self.news()));
            }
            Call::Commit(commit) => {
                let answer = stand_in.commit(commit).await.map(|()| Answer::Done);
                return Some(ReturnedKind::Answered(answer, self.news()));
            }
            call => tokio::select! {
                biased;
                answer = stand_in.obey(request) => answer,
                _ = interrupted, if call.may_wait_for_locks() => Err(kv::Error::Interrupted),
                () = link.broken() => return None,
            },
        };
        let mut news = self.news();
        let state = stand_in.view.as_ref().filter(|_| call.chooses_view()).map(|it| &it.state);
        news.state = state
            .filter(|it| it.schema != request.schema || matches!(**call, Call::CatchUp))
            .cloned();
        news.is_nudged = stand_in.is_nudged.swap(false, Relaxed);
        if matches!(**call, Call::Look | Call::CatchUp | Call::Open(_)) {
            news.revocations = self.withdrawn.any();
        }
        self.stand_ins.0.lock().insert(owner, Slot::Idle(stand_in, self.env.now()));
        Some(ReturnedKind::Answered(answer, news))
    }

    async fn open_stand_in(
        self: &Arc<Self>,
        owner: GlobalTxnId,
        terms: StandInTerms,
        authority: u64,
    ) -> kv::Result<()> {
        self.check_tenant(Some(terms.account))?;
        // Until it has an account, no handover carries it.
        let mut transaction = self.join(owner, None, Some(terms.version)).await?;
        transaction.account = Some(terms.account);
        self.admit(&mut *self.lock()?, transaction, terms, authority, Vec::new());
        Ok(())
    }

    fn borrow_stand_in(
        &self,
        owner: GlobalTxnId,
        authority: u64,
    ) -> Option<(Box<StandIn>, oneshot::Receiver<()>)> {
        let (mut shared, (interrupt, interrupted)) = (self.shared(), oneshot::channel());
        let mut slots = self.stand_ins.0.lock();
        let obeys =
            |slot: &&mut Slot| matches!(slot, Slot::Idle(it, _) if authority >= it.authority);
        let slot = slots.get_mut(&owner).filter(obeys)?;
        let Slot::Idle(mut stand_in, _) = std::mem::replace(slot, Slot::Busy(Some(interrupt)))
        else {
            unreachable!("it was idle");
        };
        stand_in.authority = authority;
        shared.transactions.open.entry(owner).and_modify(|it| it.authority = Some(authority));
        Some((stand_in, interrupted))
    }

    fn news(&self) -> Box<SuccessorNews> {
        let (term, clock, schema) = (self.term(), self.clock(), self.schema_version());
        Box::new(SuccessorNews {
            term,
            clock,
            schema,
            state: None,
            revocations: None,
            is_nudged: false,
        })
    }
}

impl StandIn {
    /// Whether all that it has was carried on.
    fn is_needless(&self) -> bool {
        let LocalTransaction { leader, owner, candidate, .. } = &self.transaction;
        leader.has_moved()
            && candidate.is_none()
            && !leader.shared().readers.viewers.contains(owner)
            && leader.shared().check_unwounded(*owner).is_ok()
    }

    fn anchor_guard(&self) -> kv::Result<&AnchorGuard> {
        self.anchor_guard
            .as_ref()
            .or(self.transaction.anchor_guard.as_ref())
            .ok_or(kv::Error::StaleLayout)
    }

    #[allow(clippy::too_many_lines, reason = "one arm for each call")]
    async fn obey(&mut self, request: &Forwarded) -> kv::Result<Answer> {
        let (at, done) = (&mut self.transaction, |()| Answer::Done);
        let answer = match &*request.call {
            call if call.reads() => return self.read(request).await,
            Call::Look | Call::CatchUp => {
                at.await_rows().await?;
                at.look().await.map(|_| Answer::Done)
            }
            Call::Lock { lock, manner, advice, timeout } => {
                at.lock_timeout = *timeout;
                if at.advice != **advice {
                    at.advise(**advice);
                }
                let request = lock.to_request();
                let is_granted = match manner {
                    LockManner::Wait => at.take(request).await.map(|_| true)?,
                    LockManner::IfFree => at.lock_if_free(request).await?,
                    LockManner::UnlessTaken => at.lock_unless_taken(request).await?,
                };
                Ok(Answer::Flag(is_granted))
            }
            Call::Holds(lock) => at.holds(&lock.to_request()).await.map(Answer::Flag),
            Call::Downgrade(lock) => at.downgrade(&lock.to_request()).await.map(done),
            Call::ListWrites(writes) => {
                at.list_writes(writes.iter().map(CarriedLock::to_request)).await.map(Answer::Flag)
            }
            Call::ExportView => at.export_view().await.map(done),
            Call::LockAscending(index, keys, range) => {
                at.lock_ascending(*index, &borrowed(keys), range).await.map(Answer::Flag)
            }
            Call::ShareLocks(former, index) => {
                at.share_locks(*former, *index).await.map(Answer::Flag)
            }
            Call::Claims(index, range, delay) => {
                at.claims(*index, range, *delay).await.map(Answer::Ranges)
            }
            Call::Meanwhile(tables) => at.meanwhile(tables).await.map(Answer::Meanwhile),
            Call::ComeFirst(produced) => at.come_first(produced).await.map(Answer::Flag),
            Call::IntendToWrite => at.intend_to_write().await.map(done),
            Call::UniqueIds => at.fetch_ids().await.map(Answer::UniqueIds),
            Call::Id => at.id().await.map(Answer::Id),
            Call::Stage(run, entry) => {
                self.runs.insert(*run);
                at.leader.await_store().await;
                let applied = at.leader.stage(at.owner, *run, entry.to_vec())?;
                applied.await.map(done).map_err(|_| kv::Error::LeaderLost)
            }
            Call::Snapshot(step) => {
                let agrees = at.take_snapshot_step(*step).await?;
                Ok(Answer::Snapshot(agrees, at.noted_schema()))
            }
            Call::Certify => at.certify().await.map(done),
            Call::AdvanceClock(to) => at.advance_clock(*to).await.map(done),
            Call::Reconfirm => at.reconfirm().await.map(done),
            Call::Leave => self.anchor_guard().map(AnchorGuard::leave).map(done),
            Call::Rejoin => self.anchor_guard()?.rejoin().await.map(done),
            Call::PassGate => self.anchor_guard()?.pass_gate().await.map(done),
            // If its caller went around it, a savepoint that had not arrived would undo too much.
            Call::Savepoint(savepoint) => {
                at.mark_locks(*savepoint);
                at.look().await.map(|_| Answer::Done)
            }
            call => {
                self.note(call);
                Ok(Answer::Done)
            }
        }?;
        if request.call.chooses_view() {
            self.view = Some(self.transaction.peek()?);
        }
        Ok(answer)
    }

    /// For the calls that cannot fail.
    fn note(&mut self, call: &Call) {
        let at = &mut self.transaction;
        match call {
            Call::Open(_) => {}
            // So that a stand-in of its own stays too.
            Call::Renew => at.leader.shared().post(at.owner, Call::Renew),
            Call::UndoLocks(savepoint) => {
                at.savepoints = savepoint.0;
                at.undo_locks(*savepoint);
            }
            Call::ReleaseLocks => {
                at.leader.release_locks(&mut at.leader.shared(), at.owner);
                if let Mode::Writing = at.mode {
                    at.mode = Mode::Reading;
                }
            }
            Call::SetStanding(index, key, standing) => at.set_standing(*index, key, *standing),
            Call::Watch(index, range) => _ = at.watch(*index, range),
            Call::RenewWatch => at.renew_watch(),
            Call::Idle => at.leader.note_idle(at.owner),
            Call::Unstage(runs) => {
                at.unstage(runs.iter().copied().filter(|run| self.runs.remove(run)).collect());
            }
            _ => unreachable!("it has an answer"),
        }
    }

    async fn read(&mut self, request: &Forwarded) -> kv::Result<Answer> {
        // The caller's view was at a leader that has sent it on. Any later one will do for rows,
        // whose table it has locked. The catalog must be of the version that it was told.
        let view = match &self.view {
            Some(view) => view,
            None => self.view.insert(self.transaction.look().await?),
        };
        if view.state.schema != request.schema && request.call.reads_catalog() {
            return Err(HANDED_OVER);
        }
        let reader = Reader::committed(&self.transaction.leader, view);
        Ok(match &*request.call {
            Call::Get(space, key) => {
                Answer::Row(reader.get_stored((*space).into(), key).await?.map(ByteBuf::from))
            }
            Call::Scan(space, range, direction, rows_max) => {
                let (rows, are_all) =
                    reader.scan_stored((*space).into(), range, *direction, *rows_max).await?;
                Answer::Rows(
                    rows.into_iter().map(|(key, row)| (key.into(), row.into())).collect(),
                    are_all,
                )
            }
            Call::FindsAny(spaces, keys) => {
                let spaces = spaces.iter().map(|&it| it.into()).collect();
                Answer::Flag(reader.finds_any(spaces, &borrowed(keys)).await?)
            }
            _ => unreachable!("it reads"),
        })
    }

    async fn commit(&mut self, forwarded: &ForwardedCommit) -> kv::Result<()> {
        let ForwardedCommit { writes, bounds, room, receipt, timestamp, writers } = forwarded;
        let commit: Commit<'_> = format::decode(writes).map_err(|_| kv::Error::LeaderLost)?;
        let at = &mut self.transaction;
        let layer = at.buffer.statement();
        for write in commit.writes {
            layer.write(write.index, write.key.to_vec(), Pending::from_change(write.change));
        }
        for (id, bounds) in commit.runs.into_iter().zip(bounds) {
            assert!(self.runs.remove(&id), "CARRY-3: a run was not carried");
            layer.runs.push(Run { id, bounds: bounds.iter().cloned().collect(), keys: None });
        }
        (layer.growth, layer.discards) = (commit.growth, commit.discards);
        layer.changes_schema = commit.changes_schema;
        if let Some((net_bytes, size_bytes)) = *room {
            layer.net_bytes = net_bytes;
            at.used_bytes = Some(at.state.used_bytes());
            at.set_size(size_bytes);
        }
        let ready = ReadyCommit::received(*timestamp, commit.tally, receipt.clone());
        let Some(writers) = writers.clone() else {
            self.anchor_guard.take().into_iter().for_each(|it| at.pin_anchor(it));
            // Its caller passed none if it gave up asking to write, and has only an id.
            if let Some(gate) = at.gate() {
                gate.pass_gate().await?;
            }
            return at.commit_ready(ready).await;
        };
        let prepared = at.prepare_in_place(ready, writers).await;
        self.anchor_guard.take().into_iter().for_each(AnchorGuard::leave_once_settled);
        prepared
    }
}

fn borrowed(keys: &[ByteBuf]) -> Vec<&[u8]> {
    keys.iter().map(|key| &key[..]).collect()
}
