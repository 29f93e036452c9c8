//! One term of leadership of one partition: the state that its transactions share.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rookery_kv::{self as kv, TransactionId};
use rookery_layout::{Account, PartitionId};
use rookery_partition::{Command, Commit, Event, State, View};
use rookery_runtime::{Moment, NodeId, SharedEnv, format};
use rookery_storage::Store;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::LocalTransaction;
use crate::locks::{Claim, LockTable, Owner, Verdict};
use crate::sequence::Sequences;

const TRANSACTIONS_MAX: usize = 4096;
/// A leader without transactions for this long drops its caches (R8).
const REST_AFTER: Duration = Duration::from_secs(3);
/// A unique id is the term followed by a count. Raft gives a term one leader, so none repeats.
const COUNT_BITS: u32 = 38;
const TERM_BITS: u32 = 63 - COUNT_BITS;

pub struct Leader {
    partition: PartitionId,
    term: u64,
    pub(crate) env: SharedEnv,
    store: Arc<dyn Store>,
    host: mpsc::UnboundedSender<Event>,
    shared: Mutex<Shared>,
    deposing: Notify,
    pub(crate) sequences: Sequences,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    pub used_bytes: u64,
    pub committed: u64,
}

/// What a transaction that gave way goes on with.
pub(crate) struct Kept {
    pub view: Arc<View>,
    pub reads: Vec<Claim>,
}

pub(crate) struct Shared {
    deposed: bool,
    draining: bool,
    pub state: Arc<State>,
    /// Always present while entries are in flight, when the store may run ahead of `state`.
    /// Otherwise it is taken on demand, so that an idle partition pins nothing.
    view: Option<Arc<View>>,
    pub locks: LockTable,
    pub waiting: BTreeMap<Owner, oneshot::Sender<kv::Result<()>>>,
    pub gave_way: BTreeMap<Owner, Kept>,
    /// Ids given to transactions that have neither ended nor had their commit applied.
    pub running: BTreeSet<TransactionId>,
    in_flight: VecDeque<InFlight>,
    confirming: VecDeque<(u64, oneshot::Sender<()>)>,
    /// The source of owners, rounds and unique ids.
    count: u64,
    open: usize,
    /// Read-only commits that no entry has counted yet.
    pub uncounted: u64,
    attachment: Option<Arc<dyn Any + Send + Sync>>,
    used: bool,
    used_at: Moment,
    sweep_at: Moment,
}

/// What a transaction holds until it ends, or if it commits, until its entry is applied.
#[derive(Clone, Copy)]
pub(crate) struct Hold {
    pub owner: Owner,
    pub id: Option<TransactionId>,
}

struct InFlight {
    holds: [Option<Hold>; 2],
    applied: oneshot::Sender<()>,
}

impl Leader {
    pub fn new(
        partition: PartitionId,
        term: u64,
        state: Arc<State>,
        env: SharedEnv,
        store: Arc<dyn Store>,
        host: mpsc::UnboundedSender<Event>,
    ) -> Arc<Leader> {
        let shared = Mutex::new(Shared {
            deposed: false,
            draining: false,
            state,
            view: None,
            locks: LockTable::default(),
            waiting: BTreeMap::new(),
            gave_way: BTreeMap::new(),
            running: BTreeSet::new(),
            in_flight: VecDeque::new(),
            confirming: VecDeque::new(),
            count: 0,
            open: 0,
            uncounted: 0,
            attachment: None,
            used: true,
            used_at: env.now(),
            sweep_at: env.now() + crate::expiry::FIRST_SWEEP_AFTER,
        });
        let (deposing, sequences) = Default::default();
        Arc::new(Leader { partition, term, env, store, host, shared, deposing, sequences })
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.shared.lock().state.members.voters.clone()
    }

    /// `account` is whom to charge, or `None` for Rookery's own work.
    pub fn begin(self: &Arc<Self>, account: Option<Account>) -> kv::Result<LocalTransaction> {
        let mut shared = self.lock()?;
        if account.is_some_and(|account| account.layout != shared.state.layout) {
            return Err(kv::Error::StaleLayout);
        }
        // Our own work is bounded by the transactions that it serves, and must not fail them.
        if account.is_some() && shared.open >= TRANSACTIONS_MAX {
            return Err(kv::Error::Overloaded(format!("{TRANSACTIONS_MAX} transactions are open")));
        }
        (shared.open, shared.used) = (shared.open + 1, true);
        let (owner, state) = (Owner(shared.next_count()), shared.state.clone());
        Ok(LocalTransaction::new(self.clone(), owner, state, account))
    }

    /// A cache that lives while this leader is busy. A leader has one, of one type.
    pub fn attachment<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut shared = self.shared.lock();
        let attachment = shared.attachment.get_or_insert_with(|| Arc::new(T::default())).clone();
        attachment.downcast().expect("one service uses a partition")
    }

    /// Resolves when this leadership has ended, and all its transactions with it.
    pub async fn deposed(&self) {
        let deposing = self.deposing.notified();
        if !self.shared.lock().deposed {
            deposing.await;
        }
    }

    /// Reports only what is durable, so that the count never falls.
    pub async fn usage(self: &Arc<Self>) -> kv::Result<Usage> {
        self.count_reads().await?;
        self.confirm().await?;
        let state = self.lock()?.state.clone();
        Ok(Usage { used_bytes: state.used_bytes(), committed: state.committed })
    }

    async fn count_reads(&self) -> kv::Result<()> {
        let transactions = std::mem::take(&mut self.lock()?.uncounted);
        if transactions > 0 {
            let command = Command::Commit(Commit { transactions, ..Commit::default() });
            self.propose(&command, [None, None])?.await.map_err(|_| kv::Error::LeaderLost)?;
        }
        Ok(())
    }

    pub(crate) fn lock(&self) -> kv::Result<MutexGuard<'_, Shared>> {
        Some(self.shared.lock()).filter(|shared| !shared.deposed).ok_or(kv::Error::LeaderLost)
    }

    pub(crate) fn view(&self, shared: &mut Shared) -> Arc<View> {
        let Shared { view, state, .. } = shared;
        let partition = self.partition;
        let take =
            || Arc::new(View { partition, state: state.clone(), snapshot: self.store.snapshot() });
        view.get_or_insert_with(take).clone()
    }

    /// Passes on what the lock table has decided. It follows every change to the table.
    pub(crate) fn announce(&self, shared: &mut Shared) {
        while let Some((owner, verdict)) = shared.locks.verdicts.pop() {
            let result = match verdict {
                Verdict::Granted => Ok(()),
                Verdict::Deadlock { among_writers } => Err(kv::Error::Deadlock { among_writers }),
                Verdict::GaveWay(reads) => {
                    let view = self.view(shared);
                    shared.gave_way.insert(owner, Kept { view, reads });
                    Ok(())
                }
            };
            shared.waiting.remove(&owner).map(|waiter| waiter.send(result));
        }
    }

    pub(crate) fn unique_id(&self, shared: &mut Shared) -> kv::Result<u64> {
        let count = shared.next_count();
        if count >> COUNT_BITS != 0 {
            self.tell(Event::HandOver { partition: self.partition, heirs: Vec::new() });
            return Err(kv::Error::LeaderLost);
        }
        if self.term >> TERM_BITS != 0 {
            return Err(kv::Error::TooLarge("the database has run out of transaction ids".into()));
        }
        Ok(self.term << COUNT_BITS | count)
    }

    /// Resolves once the command is applied, and fails if the leadership ends first.
    pub(crate) fn propose(
        &self,
        command: &Command<'_>,
        holds: [Option<Hold>; 2],
    ) -> kv::Result<oneshot::Receiver<()>> {
        let command = format::encode(command).into();
        let (applied, receiver) = oneshot::channel();
        let mut shared = self.lock()?;
        self.view(&mut shared);
        shared.in_flight.push_back(InFlight { holds, applied });
        // Sent under the mutex, so that the log's order is that of `in_flight`.
        self.tell(Event::Propose { partition: self.partition, term: self.term, command });
        Ok(receiver)
    }

    /// Resolves once a majority has said, after this call, that no later leader exists (R1).
    pub(crate) async fn confirm(&self) -> kv::Result<()> {
        let (sender, confirmed) = oneshot::channel();
        {
            let mut shared = self.lock()?;
            let round = shared.next_count();
            shared.confirming.push_back((round, sender));
            self.tell(Event::Confirm { partition: self.partition, term: self.term, round });
        }
        confirmed.await.map_err(|_| kv::Error::LeaderLost)
    }

    pub(crate) fn end(&self, hold: Hold) {
        if let Ok(mut shared) = self.lock() {
            self.let_go(&mut shared, hold);
        }
    }

    fn let_go(&self, shared: &mut Shared, Hold { owner, id }: Hold) {
        shared.open -= 1;
        shared.waiting.remove(&owner);
        shared.gave_way.remove(&owner);
        id.inspect(|id| _ = shared.running.remove(id));
        shared.locks.release(owner);
        self.announce(shared);
    }

    fn tell(&self, event: Event) {
        // The host outlives its leaders, unless the node is stopping.
        let _ = self.host.send(event);
    }
}

/// What the node's driver calls, as the host reports on the partition.
impl Leader {
    pub fn on_applied(&self, view: View, commands: usize) {
        let mut shared = self.shared.lock();
        shared.state = view.state.clone();
        let stale = shared.view.replace(Arc::new(view));
        for _ in 0..commands {
            let entry =
                shared.in_flight.pop_front().expect("only this leader proposes in its term");
            entry.holds.into_iter().flatten().for_each(|hold| self.let_go(&mut shared, hold));
            let _ = entry.applied.send(());
        }
        drop(shared);
        drop(stale);
    }

    pub fn on_confirmed(&self, round: u64) {
        let mut shared = self.shared.lock();
        while let Some((_, waiter)) = shared.confirming.pop_front_if(|(asked, _)| *asked <= round) {
            let _ = waiter.send(());
        }
    }

    pub fn on_deposed(&self) {
        let mut shared = self.shared.lock();
        (shared.deposed, shared.view, shared.attachment) = (true, None, None);
        shared.waiting.clear();
        shared.gave_way.clear();
        shared.in_flight.clear();
        shared.confirming.clear();
        drop(shared);
        self.deposing.notify_waiters();
    }

    /// Housekeeping, about once a second.
    pub fn tend(self: &Arc<Self>, now: Moment) {
        let mut shared = self.shared.lock();
        if shared.in_flight.is_empty() {
            shared.view = None;
        }
        if std::mem::take(&mut shared.used) || shared.open > 0 {
            shared.used_at = now;
            // An open transaction may be silent for long, and its leader must stay in memory.
            self.tell(Event::Want { partition: self.partition });
            if now >= shared.sweep_at {
                shared.sweep_at = now + crate::expiry::SWEEP_INTERVAL;
                let leader = self.clone();
                self.env.spawn(async move { drop(leader.sweep().await) });
            }
        } else if now - shared.used_at >= REST_AFTER && shared.attachment.take().is_some() {
            shared.locks.shrink();
            (shared.in_flight, shared.confirming) =
                (shared.in_flight.drain(..).collect(), shared.confirming.drain(..).collect());
            let leader = self.clone();
            self.env.spawn(async move { drop(leader.return_sequences().await) });
        }
    }

    /// Asks that no new work be sent here, ahead of a handover.
    pub fn drain(&self) {
        self.shared.lock().draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.shared.lock().draining
    }

    pub fn is_idle(&self) -> bool {
        let shared = self.shared.lock();
        shared.deposed || shared.open == 0
    }
}

impl Shared {
    pub fn next_count(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}
