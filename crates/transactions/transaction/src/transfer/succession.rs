//! Carrying open transactions through a planned change of leader.
//!
//! Only their locks move, in the term's last log entry. Their statements, cursors and buffered writes stay
//! where they are, and from then on ask the successor for each lock and row (`forwarding`). There each has
//! a `stand_in`, which is an ordinary transaction. Nothing is run twice, so it does not matter what a
//! transaction has drawn, shown to its client or been sent by it.
//!
//! CARRY-1. The leader lists the locks, logs the list and stops serving, all under its mutex. So the list
//!          is complete, and follows every commit of the term.
//! CARRY-2. A leader takes the list up before it serves, and only if no other can have served since it was
//!          logged. Otherwise its transactions are lost, as in a failover.
//! CARRY-3. The list pins their staged runs, which a new term would drop. Each leader drops those that it does not take up.
//! CARRY-4. A reader of one view keeps that, and is not listed unless it has an id or an advisory lock. It gets
//!          a stand-in if it writes, and then checks its reads as ever.
//! CARRY-5. One that has been aborted is listed too, for its advisory locks here or elsewhere (FENCE-2). Only the
//!          former leader knows of the abort, so every call must come by it, and none gets past.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{self as kv, TransactionId, cells};
use rookery_layout::{Account, LayoutVersion};
use rookery_multiraft::{Change, Commit, Position, RunId, Write};
use rookery_runtime::Moment;
use rookery_runtime::format::{self, Format};
use serde::{Deserialize, Serialize};

use crate::commit::outcome::decode;
use crate::contention::soft_locks::CarriedSoftLocks;
use crate::leader::{OnApply, Shared};
use crate::locks::{CarriedLocks, CarriedWatch, LockHistory};
use crate::reading::read::Reader;
use crate::tenancy::TENANT;
use crate::transfer::forwarding::Forwarder;
use crate::transfer::service_state::{ServiceKind, ServiceStates};
use crate::{GlobalTxnId, Leader, PresentLeaders, YieldRequest};

const KEY: &[u8] = b"carried";
/// Of all transactions together. Beyond the first, those with the most have theirs merged into ranges.
/// Beyond the second even then, they are left out.
const UNMERGED_LOCKS_MAX: usize = 1 << 17;
const LOCKS_MAX: usize = 1 << 19;
/// Their histories may take as much of the entry as so many locks.
const HISTORIES_MAX: usize = 1 << 18;
/// One with so many locks that is not expected to write is a report, which does better to keep a view.
const REPORT_LOCKS_MIN: usize = 256;
/// Followers that are silent for this long have failed.
const LOGGING_MAX: Duration = Duration::from_secs(3);

/// What a leader knows of an open transaction besides its locks.
#[derive(Clone, Default)]
pub(crate) struct OpenPart {
    /// It has one if it spans partitions.
    pub nudge: Option<YieldRequest>,
    /// With the layout that it began under. `None` for Rookery's own work, which is not carried.
    pub tenant: Option<(Account, LayoutVersion)>,
    /// For a tenant's that began at this leader.
    pub begun_at: Option<Moment>,
    /// Its commit or its prepare is in the log.
    pub is_logged: bool,
    /// LOCAL-2. Its commit involves no other partition.
    pub commits_alone: bool,
    /// LOCAL-3. It was inside the gate when a capture began.
    pub may_be_captured: bool,
    /// It has drawn its id at another partition, and will log its commit here even if it writes nothing.
    pub has_id_elsewhere: bool,
    /// STAND-IN-1, if it is a stand-in.
    pub authority: Option<u64>,
    /// FENCE-1. When it was anchored here, for as long as it may be young.
    pub young_since: Option<Moment>,
    /// It waits for the serial lock, and that is at another partition.
    pub queues_at_home: bool,
    /// The latest transaction that was begun to hold an advisory lock for this one's session.
    pub lock_holder: Option<GlobalTxnId>,
}

/// What is left of a leader that has handed over.
pub(crate) struct Succession {
    /// Once this one is confirmed, the list is in the log for good.
    round: u64,
    /// No more rounds will be.
    pub is_over: bool,
    pub forwarders: BTreeMap<GlobalTxnId, Forwarder>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StandInTerms {
    pub account: Account,
    pub version: LayoutVersion,
    pub is_enlisted: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CarriedList {
    /// Of its entry. The index may be too low.
    position: Position,
    transactions: Vec<CarriedTransaction>,
    update_locks: Vec<CarriedSoftLocks>,
    serial_locks: Vec<CarriedSoftLocks>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CarriedTransaction {
    pub owner: GlobalTxnId,
    pub terms: StandInTerms,
    pub authority: u64,
    pub id: Option<TransactionId>,
    /// `None` unless it is anchored here.
    pub is_inside_gate: Option<bool>,
    pub locks: CarriedLocks,
    pub runs: Vec<RunId>,
}

/// What a leader finds of its predecessor's last entry.
pub(crate) struct Inheritance {
    pub list: CarriedList,
    histories: BTreeMap<GlobalTxnId, LockHistory>,
    watches: BTreeMap<GlobalTxnId, CarriedWatch>,
    services: ServiceStates,
}

impl OpenPart {
    pub fn terms(&self) -> Option<StandInTerms> {
        let is_enlisted = self.nudge.is_some();
        self.tenant.map(|(account, version)| StandInTerms { account, version, is_enlisted })
    }
}

impl CarriedList {
    /// CARRY-2. One that has served has had a term, and has logged an entry in it.
    pub fn is_for(&self, leader: &Leader) -> bool {
        leader.term() == self.position.term + 1 || leader.first_index == self.position.index + 1
    }

    fn runs(&self) -> impl Iterator<Item = RunId> {
        self.transactions.iter().flat_map(|it| it.runs.iter().copied())
    }
}

impl Shared {
    fn carried(
        &self,
        owner: GlobalTxnId,
        part: &OpenPart,
        term: u64,
        locks: CarriedLocks,
    ) -> Option<CarriedTransaction> {
        let id = self.transactions.running.iter().find(|it| *it.1 == owner).map(|it| *it.0);
        let is_viewer = self.readers.viewers.contains(&owner);
        // A stand-in does not know whether its transaction has an id elsewhere.
        let may_commit = id.is_some()
            || part.has_id_elsewhere
            || part.authority.is_some() && part.nudge.is_some();
        let (has_advisory, is_aborted) =
            (self.readers.lock_holders.contains(&owner), self.check_unwounded(owner).is_err());
        Some(CarriedTransaction {
            owner,
            terms: part.terms().filter(|_| !is_viewer || may_commit || has_advisory)?,
            authority: if is_viewer || is_aborted { term } else { part.authority.unwrap_or(term) },
            id,
            is_inside_gate: self.barriers.place_of(owner),
            locks,
            runs: self
                .transactions
                .runs
                .iter()
                .filter(|it| *it.1 == owner)
                .map(|it| *it.0)
                .collect(),
        })
    }
}

impl Leader {
    pub fn can_carry(&self) -> bool {
        self.present_leaders.get().is_some()
    }

    /// Whether it has stopped serving in order to hand over.
    pub fn has_moved(&self) -> bool {
        self.is_deposed() && self.shared().succession.is_some()
    }

    /// The same for a service that finds its state passed on, which happens a moment earlier under the same lock.
    pub fn has_begun_to_move(&self) -> bool {
        self.shared().succession.is_some()
    }

    pub(crate) fn present_leaders(&self) -> Option<Arc<dyn PresentLeaders>> {
        self.present_leaders.get()?.upgrade()
    }

    /// CARRY-1. The leadership must be handed over or given up afterwards.
    pub async fn carry_transactions(self: &Arc<Self>) {
        if !self.can_carry() || self.open().await.is_err() {
            return;
        }
        // SNAPSHOT-2. The successor would hold nothing back.
        let stop = |shared: &mut Shared| {
            shared.captures.are_sealed(self.env.now()).then(|| self.stop_serving(shared))
        };
        if self.until(stop).await.is_ok() {
            self.announce_end();
            self.env.timeout(LOGGING_MAX, self.handed_over()).await.ok();
        }
    }

    fn stop_serving(self: &Arc<Self>, shared: &mut Shared) {
        let mut parts = Vec::from_iter(shared.transactions.open.clone());
        parts.retain(|(_, part)| part.tenant.is_some() && !part.is_logged);
        for (owner, _) in parts.iter().filter(|(_, part)| part.nudge.is_none()) {
            if shared.locks.patience(*owner).is_zero()
                && shared.locks.count(*owner) >= REPORT_LOCKS_MIN
            {
                self.ask_to_give_way(shared, *owner);
            }
        }
        // FIRST-3. The successor would know of no seal.
        self.break_seals(shared);
        parts.sort_by_key(|(owner, _)| shared.locks.count(*owner));
        let (mut transactions, mut forwarders, mut locks) = (Vec::new(), BTreeMap::new(), 0);
        let view = crate::transfer::forwarding::remote_view(&shared.state, self.partition());
        let (mut histories, mut history_room) = (BTreeMap::new(), HISTORIES_MAX);
        for (owner, part) in parts {
            let merges = locks + shared.locks.count(owner) > UNMERGED_LOCKS_MAX;
            let mut exported =
                if merges { shared.locks.export_merged(owner) } else { shared.locks.export(owner) };
            exported.fit_history(&mut history_room);
            let (held, history) = exported.into_carried(true);
            let carried = shared.carried(owner, &part, self.term(), held);
            locks += carried.as_ref().map_or(0, |it| it.locks.count());
            if locks <= LOCKS_MAX {
                forwarders
                    .insert(owner, Forwarder::start(self, owner, part, carried.is_some(), &view));
                histories.extend(carried.as_ref().map(|it| it.owner).zip(history));
                transactions.extend(carried);
            }
        }
        if !histories.is_empty() {
            shared.services.put(ServiceKind::LockHistories, format::encode(&histories));
        }
        let watches =
            shared.locks.export_watches(&transactions.iter().map(|it| it.owner).collect());
        if !watches.is_empty() && self.format() >= Format::FIFTEEN {
            shared.services.put(ServiceKind::Watches, format::encode(&watches));
        }
        self.flush_forgotten(shared);
        let services = std::mem::take(&mut shared.services).into_cells();
        let is_unused = shared.transactions.open.is_empty()
            && shared.prepared.is_empty()
            && self.successors_lead(shared).is_zero();
        let mut round = 0;
        if !(is_unused && shared.serial_lock.is_empty() && services.is_empty()) {
            let now = self.env.now();
            let list = CarriedList {
                position: Position { term: self.term(), index: shared.next_index_min() },
                update_locks: shared
                    .update_locks
                    .export(|it| transactions.iter().any(|one| one.owner == it), now),
                serial_locks: shared.serial_lock.export(|_| true, now),
                transactions,
            };
            let row = [cells::single(&format::encode(&list)), services].concat();
            let (pins, tally) = (list.runs().collect(), std::mem::take(&mut shared.uncounted));
            self.log_list(shared, Change::Put(&row), Commit { pins, tally, ..Commit::default() });
            round = shared.log.last_round();
        }
        shared.succession = Some(Box::new(Succession { round, is_over: false, forwarders }));
        self.refuse_work(shared);
    }

    fn log_list(&self, shared: &mut Shared, change: Change<'_>, commit: Commit<'_>) {
        let writes = vec![Write { index: TENANT, key: KEY, change }];
        let entry = format::encode(&self.local_commit(Commit { writes, ..commit }));
        drop(self.propose_locked(shared, entry, OnApply::Nothing));
    }

    /// Resolves once all that this leader has proposed is committed, which also shows that it led to the end (R1).
    pub(crate) async fn handed_over(&self) -> kv::Result<()> {
        loop {
            let changing = self.changing.notified();
            {
                let shared = self.shared();
                match shared.succession.as_deref() {
                    Some(it) if shared.log.confirmed_round >= it.round => return Ok(()),
                    Some(Succession { is_over: false, .. }) => {}
                    _ => return Err(kv::Error::LeaderLost),
                }
            }
            changing.await;
        }
    }

    pub(crate) async fn read_carried(reader: &Reader<'_>) -> kv::Result<Option<Inheritance>> {
        let Some(row) = reader.get(TENANT, KEY).await? else { return Ok(None) };
        let mut services = ServiceStates::from_row(&row);
        let histories =
            services.take(ServiceKind::LockHistories).map(|it| decode(&cells::single(&it)));
        let histories = histories.transpose()?.unwrap_or_default();
        let watches = services.take(ServiceKind::Watches).map(|it| decode(&cells::single(&it)));
        let watches = watches.transpose()?.unwrap_or_default();
        Ok(Some(Inheritance { list: decode(&row)?, histories, watches, services }))
    }

    /// CARRY-2 and CARRY-3. Call it once the prepared transactions are known, with their runs.
    pub(crate) fn take_up(
        &self,
        shared: &mut Shared,
        inheritance: Option<Inheritance>,
        prepared_runs: &[RunId],
    ) {
        let Some(leader) = self.this.upgrade() else { return };
        let has_list = inheritance.is_some();
        if let Some(Inheritance { list, mut histories, watches, services }) =
            inheritance.filter(|it| it.list.is_for(self))
        {
            shared.services = services;
            for carried in list.transactions {
                let history = histories.remove(&carried.owner);
                leader.admit_carried(shared, carried, history);
            }
            watches.into_iter().for_each(|(owner, it)| shared.locks.import_watch(owner, it));
            shared.update_locks.import(list.update_locks, self.env.now());
            shared.serial_lock.import(list.serial_locks, self.env.now());
        }
        let is_owned =
            |run: &RunId| prepared_runs.contains(run) || shared.transactions.runs.contains_key(run);
        let drops = Vec::from_iter(shared.state.pinned_runs().filter(|run| !is_owned(run)));
        if has_list || !drops.is_empty() {
            self.log_list(shared, Change::Delete, Commit { drops, ..Commit::default() });
        }
    }

    /// For a node that is about to stop. Their stand-ins then free their locks at once.
    pub fn abandon_carried(&self) {
        self.shared().succession.iter_mut().for_each(|it| it.forwarders.clear());
    }
}
