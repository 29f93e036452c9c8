//! LISTEN and NOTIFY. The leader of a tenant's home has a *hub*, in memory, while anyone listens or notifies.
//!
//! N1. A transaction takes its place in the hub's queue before it commits, so while it has its locks. Its
//!     notifications go out once it and all before it have been settled, to whoever listens then.
//! N2. A listener that may have missed one is cut off: when the leader fails, when a commit's
//!     outcome is not known, when a commit began at an earlier hub, and when the listener is far behind.
//! N3. A listener has the leader confirmed when it subscribes, and whenever it has heard nothing for a while.
//! N4. A leader that hands over passes the whole hub on, and from then on answers with nothing, which
//!     means that the request was not carried out and is for the successor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{FutureExt, pending};
use rookery_cluster::Cluster;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::panic::{Mutex, MutexGuard};
use rookery_runtime::{Link, NodeId, ServiceId, SharedEnv, format};
use rookery_sql::Notification;
use rookery_transaction::{Leader, ServiceKind, ServiceState};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use crate::protocol::{Action, Request, Step, StepId, TxnOutcome};
use crate::rights::Login;

/// Of a hub's notifications that some listener has yet to fetch.
const BACKLOG_BYTES_MAX: usize = 32 << 20;
/// All of a node's hubs together keep no more than this part of its memory.
const MEMORY_BYTES_PER_BACKLOG_BYTE: u64 = 8;
/// Of those that wait for their own commit, or for an earlier one.
const QUEUED_BYTES_MAX: usize = 64 << 20;
/// A transaction's notifications go out in batches of about this size.
const BATCH_BYTES: usize = 32 << 10;
/// A poll takes one batch, or its listener's part of this. That bounds what listeners hold outside the hub.
const POLLED_BYTES_OF_ALL: usize = 4 << 20;
const POLLED_BYTES_MAX: usize = 1 << 20;
const POLL_MAX: Duration = Duration::from_secs(10);
/// After this, a commit's outcome counts as not known.
const COMMIT_MAX: Duration = Duration::from_secs(60);
const SEARCH_MAX: Duration = Duration::from_secs(5);
const SETTLE_ATTEMPTS: usize = 10;
/// N4. A request follows so many leaders. A larger hub is not passed on, since it must fit in a log entry.
const SUCCESSORS_MAX: usize = 64;
const CARRIED_BYTES_MAX: usize = 8 << 20;
/// N4. A gateway asks for nothing while its session is in a transaction, or its client does not read.
const CARRIED_SILENCE_MAX: Duration = Duration::from_secs(3600);

/// Answered with `Some` of the deliveries, which only a poll has, or with `None` if it failed.
#[derive(Serialize, Deserialize)]
pub enum ChannelAction {
    Announce {
        transaction: StepId,
        pid: i32,
        notifications: Vec<Notification>,
    },
    /// `None` if nobody knows.
    Settle {
        transaction: StepId,
        is_committed: Option<bool>,
        is_at_home: bool,
    },
    Subscribe {
        listener: u64,
        is_new: bool,
        channels: BTreeSet<String>,
    },
    Poll {
        listener: u64,
    },
    Leave {
        listener: u64,
    },
}

/// With the process id of the session that sent it.
pub type Delivery = (i32, Notification);

/// The way to a tenant's hub.
#[derive(Clone)]
pub struct HubRoute {
    pub cluster: Arc<Cluster>,
    pub account: Account,
    pub home: PartitionId,
    pub hints: Vec<NodeId>,
    /// A listener's.
    pub login: Option<Login>,
}

impl HubRoute {
    pub async fn ask(&self, action: ChannelAction) -> Option<Vec<Delivery>> {
        let action =
            Action::<Step>::Channels(action).on_behalf_of(self.login, self.cluster.format());
        let request = Bytes::from(format::encode(&Request { account: self.account, action }));
        for request in std::iter::repeat_n(request, SUCCESSORS_MAX) {
            let call =
                self.cluster.call(self.home, &self.hints, ServiceId::Backend, request, SEARCH_MAX);
            let (_, reply) = call.await.ok()?;
            if !reply.is_empty() {
                return format::decode(&reply).ok()?;
            }
        }
        None
    }
}

/// A transaction's place in the queue (N1). If it is dropped unsettled, the outcome is not known.
pub(crate) struct Announcement {
    route: HubRoute,
    transaction: StepId,
    is_at_home: bool,
    is_committed: Option<bool>,
    /// For the hub's copy, which no budget counts.
    _queued: rookery_budget::Reservation,
}

impl Announcement {
    pub fn settle(mut self, fate: TxnOutcome) {
        self.is_committed = (fate != TxnOutcome::Unknown).then_some(fate == TxnOutcome::Committed);
    }
}

impl Drop for Announcement {
    fn drop(&mut self) {
        let Announcement { transaction, is_at_home, is_committed, .. } = *self;
        let route = self.route.clone();
        self.route.cluster.env().spawn(async move {
            for _ in 0..SETTLE_ATTEMPTS {
                let settle = ChannelAction::Settle { transaction, is_committed, is_at_home };
                if route.ask(settle).await.is_some() {
                    break;
                }
            }
        });
    }
}

/// This node's hubs.
pub(crate) struct Hubs {
    cluster: Arc<Cluster>,
    by_home: Mutex<BTreeMap<PartitionId, Weak<Hub>>>,
    backlog_bytes: Arc<AtomicUsize>,
    backlog_bytes_max: usize,
}

/// Lives as long as the tasks that watch its listeners and its queue.
struct Hub {
    leader: Arc<Leader>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Place>,
    queued_bytes: usize,
    listeners: BTreeMap<u64, Listener>,
    backlogs: Backlogs,
    batches: u64,
    /// N4.
    is_exported: bool,
}

struct Place {
    transaction: StepId,
    pid: i32,
    notifications: Vec<Notification>,
    is_committed: bool,
    _watched: Option<oneshot::Sender<()>>,
}

struct Listener {
    channels: BTreeSet<String>,
    backlog: VecDeque<Arc<Batch>>,
    news: Arc<Notify>,
    /// Not if it was carried here, and has yet to poll.
    is_linked: bool,
    _watched: oneshot::Sender<()>,
}

/// N4.
#[derive(Serialize, Deserialize)]
struct CarriedHub {
    /// Each with its session's process id, and whether it has committed.
    queue: Vec<(StepId, i32, Vec<Notification>, bool)>,
    /// Each with its channels, and the numbers of the batches that it has yet to fetch.
    listeners: Vec<(u64, BTreeSet<String>, Vec<u64>)>,
    batches: BTreeMap<u64, (i32, Vec<Notification>)>,
}

struct Batch {
    number: u64,
    pid: i32,
    notifications: Vec<Notification>,
    bytes: usize,
    backlogs: Backlogs,
}

#[derive(Clone, Default)]
struct Backlogs {
    hub_bytes: Arc<AtomicUsize>,
    node_bytes: Arc<AtomicUsize>,
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.backlogs.hub_bytes.fetch_sub(self.bytes, Relaxed);
        self.backlogs.node_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.news.notify_one();
    }
}

fn channels_of(notifications: &[Notification]) -> BTreeSet<String> {
    let names = BTreeSet::from_iter(notifications.iter().map(|it| &it.channel));
    names.into_iter().cloned().collect()
}

impl Place {
    fn size_bytes(&self) -> usize {
        size_of::<Place>() + self.notifications.iter().map(Notification::size_bytes).sum::<usize>()
    }
}

impl State {
    /// `None` if there is no room.
    fn enqueue(&mut self, place: Place) -> Option<()> {
        (self.queued_bytes < QUEUED_BYTES_MAX).then(|| {
            self.queued_bytes += place.size_bytes();
            self.queue.push_back(place);
        })
    }

    fn dequeue(&mut self, index: usize) -> Place {
        let place = self.queue.remove(index).expect("it was just seen");
        self.queued_bytes -= place.size_bytes();
        place
    }

    /// What one poll gives a listener, if that is still there.
    fn take_deliveries(&mut self, listener: u64) -> Option<Vec<Delivery>> {
        let bytes_max =
            POLLED_BYTES_MAX.min(POLLED_BYTES_OF_ALL.checked_div(self.listeners.len())?);
        let listener = self.listeners.get_mut(&listener)?;
        let (mut deliveries, mut bytes) = (Vec::new(), 0);
        while let Some(batch) =
            listener.backlog.pop_front_if(|_| bytes < bytes_max.max(BATCH_BYTES))
        {
            let wanted =
                batch.notifications.iter().filter(|it| listener.channels.contains(&it.channel));
            deliveries.extend(wanted.map(|it| (batch.pid, it.clone())));
            bytes += batch.bytes;
        }
        if !listener.backlog.is_empty() {
            listener.news.notify_one();
        }
        Some(deliveries)
    }

    /// False if the transaction has no place here that is still open.
    fn settle(&mut self, transaction: StepId, is_committed: Option<bool>) -> bool {
        let is_it = |it: &Place| it.transaction == transaction && !it.is_committed;
        let Some(index) = self.queue.iter().rposition(is_it) else { return false };
        if is_committed.is_none() {
            let channels = channels_of(&self.queue[index].notifications);
            self.listeners.retain(|_, it| it.channels.is_disjoint(&channels));
        }
        match is_committed {
            Some(true) => {
                let place = &mut self.queue[index];
                (place.is_committed, place._watched) = (true, None);
            }
            _ => drop(self.dequeue(index)),
        }
        while self.queue.front().is_some_and(|it| it.is_committed) {
            let first = self.dequeue(0);
            self.deliver(first.pid, first.notifications);
        }
        true
    }

    fn batch(&mut self, pid: i32, notifications: Vec<Notification>) -> Arc<Batch> {
        let bytes = notifications.iter().map(Notification::size_bytes).sum::<usize>()
            + self.listeners.len() * size_of::<Arc<Batch>>();
        self.backlogs.hub_bytes.fetch_add(bytes, Relaxed);
        self.backlogs.node_bytes.fetch_add(bytes, Relaxed);
        self.batches += 1;
        let (number, backlogs) = (self.batches, self.backlogs.clone());
        Arc::new(Batch { number, pid, notifications, bytes, backlogs })
    }

    fn deliver(&mut self, pid: i32, notifications: Vec<Notification>) {
        let mut rest = notifications.into_iter().peekable();
        while rest.peek().is_some() {
            let (mut some, mut bytes) = (Vec::new(), 0);
            while let Some(next) = rest.next_if(|_| bytes < BATCH_BYTES) {
                bytes += next.size_bytes();
                some.push(next);
            }
            let (channels, batch) = (channels_of(&some), self.batch(pid, some));
            let listeners = self.listeners.values_mut();
            for listener in listeners.filter(|it| !it.channels.is_disjoint(&channels)) {
                listener.backlog.push_back(batch.clone());
                listener.news.notify_one();
            }
        }
        if self.backlog_bytes() > BACKLOG_BYTES_MAX {
            self.cut_off_the_slowest();
        }
    }

    fn backlog_bytes(&self) -> usize {
        self.backlogs.hub_bytes.load(Relaxed)
    }

    fn cut_off_the_slowest(&mut self) {
        let behind = |it: &Listener| it.backlog.iter().map(|batch| batch.bytes).sum::<usize>();
        let worst = self.listeners.values().map(behind).max().unwrap_or(0);
        self.listeners.retain(|_, it| behind(it) <= worst / 2);
    }
}

impl ServiceState for Hub {
    fn export(&self) -> Option<Vec<u8>> {
        let exported = State { is_exported: true, ..State::default() };
        let State { queue, listeners, .. } = std::mem::replace(&mut *self.state.lock(), exported);
        let mut batches = BTreeMap::new();
        for it in listeners.values().flat_map(|it| &it.backlog) {
            batches.entry(it.number).or_insert_with(|| (it.pid, it.notifications.clone()));
        }
        let place = |it: Place| (it.transaction, it.pid, it.notifications, it.is_committed);
        let listener = |(&id, it): (_, &Listener)| {
            (id, it.channels.clone(), it.backlog.iter().map(|batch| batch.number).collect())
        };
        let bytes = format::encode(&CarriedHub {
            queue: queue.into_iter().map(place).collect(),
            listeners: listeners.iter().map(listener).collect(),
            batches,
        });
        (bytes.len() <= CARRIED_BYTES_MAX).then_some(bytes)
    }
}

impl Hub {
    /// N4. No link is known yet, so only time ends what it takes up.
    fn import(self: &Arc<Self>, env: &SharedEnv, state: &mut State, carried: CarriedHub) {
        for (transaction, pid, notifications, is_committed) in carried.queue {
            let _watched = Some(self.watch_commit(env, Link::default(), transaction));
            let place = Place { transaction, pid, notifications, is_committed, _watched };
            state.enqueue(place).expect("the former hub had room for it");
        }
        let batches =
            carried.batches.into_iter().map(|(it, (pid, all))| (it, state.batch(pid, all)));
        let batches = BTreeMap::from_iter(batches);
        for (id, channels, backlog) in carried.listeners {
            let backlog = backlog.iter().filter_map(|it| batches.get(it).cloned()).collect();
            let _watched = self.watch_listener(env, None, id);
            let listener =
                Listener { channels, backlog, news: Arc::default(), is_linked: false, _watched };
            listener.news.notify_one();
            state.listeners.insert(id, listener);
        }
    }

    /// `None` once it has been passed on.
    fn state(&self) -> Option<MutexGuard<'_, State>> {
        Some(self.state.lock()).filter(|it| !it.is_exported)
    }

    fn watch_commit(
        self: &Arc<Self>,
        env: &SharedEnv,
        link: Link,
        id: StepId,
    ) -> oneshot::Sender<()> {
        self.watch(env, link, Some(COMMIT_MAX), move |state| _ = state.settle(id, None))
    }

    fn watch_listener(
        self: &Arc<Self>,
        env: &SharedEnv,
        link: Option<Link>,
        id: u64,
    ) -> oneshot::Sender<()> {
        let limit = link.is_none().then_some(CARRIED_SILENCE_MAX);
        self.watch(env, link.unwrap_or_default(), limit, move |it| drop(it.listeners.remove(&id)))
    }

    /// Calls `on_loss` if the link breaks, the leader is deposed or the `limit` passes before the result is dropped.
    fn watch(
        self: &Arc<Self>,
        env: &SharedEnv,
        link: Link,
        limit: Option<Duration>,
        on_loss: impl FnOnce(&mut State) + Send + 'static,
    ) -> oneshot::Sender<()> {
        let (hub, (watched, ended)) = (self.clone(), oneshot::channel());
        let timer = limit.map_or_else(|| pending().boxed(), |limit| env.sleep(limit));
        env.spawn(async move {
            tokio::select! {
                biased;
                _ = ended => return,
                () = link.broken() => {}
                () = timer => {}
                () = hub.leader.deposed() => {}
                never = hub.leader.keep_in_use() => match never {},
            }
            on_loss(&mut hub.state.lock());
        });
        watched
    }

    async fn poll(
        self: &Arc<Self>,
        env: &SharedEnv,
        link: Link,
        listener: u64,
    ) -> Option<Vec<Delivery>> {
        let news = self.state.lock().listeners.get_mut(&listener).map(|it| {
            if !std::mem::replace(&mut it.is_linked, true) {
                it._watched = self.watch_listener(env, Some(link), listener);
            }
            it.news.clone()
        })?;
        if env.timeout(POLL_MAX, news.notified()).await.is_err() {
            self.leader.confirm().await.ok()?;
        }
        self.state.lock().take_deliveries(listener)
    }
}

impl Hubs {
    pub fn new(cluster: Arc<Cluster>, memory_bytes: u64) -> Hubs {
        let backlog_bytes_max =
            BACKLOG_BYTES_MAX.max((memory_bytes / MEMORY_BYTES_PER_BACKLOG_BYTE) as usize);
        Hubs {
            cluster,
            by_home: Mutex::default(),
            backlog_bytes: Arc::default(),
            backlog_bytes_max,
        }
    }

    /// The hubs that keep most give way first.
    fn bound_backlogs(&self) {
        let is_over = || self.backlog_bytes.load(Relaxed) > self.backlog_bytes_max;
        if is_over() {
            let mut hubs = Vec::from_iter(self.by_home.lock().values().filter_map(Weak::upgrade));
            hubs.sort_by_cached_key(|it| it.state.lock().backlog_bytes());
            for hub in hubs.iter().rev().take_while(|_| is_over()) {
                hub.state.lock().cut_off_the_slowest();
            }
        }
    }

    /// For a transaction that is about to commit at `anchor`, and must not if this fails.
    pub async fn announce(
        &self,
        anchor: &Leader,
        account: Account,
        step: &Step<'_>,
        notifications: Vec<Notification>,
    ) -> rookery_value::Result<Box<Announcement>> {
        // On their way to the hub they are encoded, sealed and decoded, and nothing can stop that.
        let bytes = notifications.iter().map(Notification::size_bytes).sum::<usize>();
        let _queued = rookery_budget::reserve(bytes)?;
        rookery_budget::reserve(2 * bytes)?;
        let lost = || {
            rookery_sql::kv_error(rookery_kv::Error::LeaderLost).with_detail(
                "Its notifications found no leader, or too many others that wait for their commits.",
            )
        };
        let (home, transaction) = (anchor.layout().home(), step.id);
        let route = HubRoute {
            cluster: self.cluster.clone(),
            account,
            home,
            hints: anchor.voters(),
            login: None,
        };
        let is_at_home = anchor.partition() == home;
        let mut place = Box::new(Announcement {
            route,
            transaction,
            is_at_home,
            is_committed: Some(false),
            _queued,
        });
        place
            .route
            .ask(ChannelAction::Announce { transaction, pid: step.session.pid, notifications })
            .await
            .ok_or_else(lost)?;
        place.is_committed = None;
        Ok(place)
    }

    /// `None` if it had none when it was deposed.
    fn of(&self, leader: &Arc<Leader>) -> Option<Arc<Hub>> {
        let mut all = self.by_home.lock();
        let known = all.get(&leader.partition()).and_then(Weak::upgrade);
        known.filter(|hub| Arc::ptr_eq(&hub.leader, leader)).or_else(|| {
            let backlogs =
                Backlogs { node_bytes: self.backlog_bytes.clone(), ..Backlogs::default() };
            let state = Mutex::new(State { backlogs, ..State::default() });
            let hub = Arc::new(Hub { leader: leader.clone(), state });
            let import = |bytes: &[u8]| {
                if let Ok(carried) = format::decode(bytes) {
                    hub.import(self.cluster.env(), &mut hub.state.lock(), carried);
                }
            };
            leader.register_service(ServiceKind::Notifications, &hub, import).ok()?;
            if all.insert(leader.partition(), Arc::downgrade(&hub)).is_none() {
                all.retain(|_, hub| hub.strong_count() > 0);
            }
            Some(hub)
        })
    }

    pub async fn answer(&self, leader: &Arc<Leader>, link: Link, action: ChannelAction) -> Vec<u8> {
        match self.carry_out(leader, link, action).await {
            None => Hubs::failure(leader),
            answer => format::encode(&answer),
        }
    }

    /// The answer to a request that was not carried out (N4).
    pub fn failure(leader: &Leader) -> Vec<u8> {
        if leader.has_begun_to_move() { Vec::new() } else { format::encode(&None::<()>) }
    }

    async fn carry_out(
        &self,
        leader: &Arc<Leader>,
        link: Link,
        action: ChannelAction,
    ) -> Option<Vec<Delivery>> {
        let (hub, env) = (self.of(leader)?, self.cluster.env());
        match action {
            ChannelAction::Announce { transaction, pid, notifications } => {
                let mut state = hub.state()?;
                let _watched = Some(hub.watch_commit(env, link, transaction));
                state.enqueue(Place {
                    transaction,
                    pid,
                    notifications,
                    is_committed: false,
                    _watched,
                })?;
            }
            ChannelAction::Settle { transaction, is_committed, is_at_home } => {
                // A commit at the home comes before all that a later leader's listeners read.
                let may_have_committed = is_committed != Some(false);
                if may_have_committed && !is_at_home {
                    leader.confirm().await.ok()?;
                }
                let mut state = hub.state()?;
                if !state.settle(transaction, is_committed) && may_have_committed {
                    state.listeners.clear();
                }
                drop(state);
                self.bound_backlogs();
            }
            ChannelAction::Subscribe { listener, is_new, channels } => {
                leader.confirm().await.ok()?;
                let mut state = hub.state()?;
                if is_new {
                    let _watched = hub.watch_listener(env, Some(link), listener);
                    let (backlog, news) = Default::default();
                    state.listeners.insert(
                        listener,
                        Listener { channels, backlog, news, is_linked: true, _watched },
                    );
                } else {
                    state.listeners.get_mut(&listener)?.channels = channels;
                }
            }
            ChannelAction::Poll { listener } => return hub.poll(env, link, listener).await,
            ChannelAction::Leave { listener } => drop(hub.state()?.listeners.remove(&listener)),
        }
        Some(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_listeners(channels: &[&str]) -> State {
        let mut state = State::default();
        for (id, &channel) in (0..).zip(channels) {
            let (channels, (backlog, news)) = ([channel.to_owned()].into(), Default::default());
            let _watched = oneshot::channel().0;
            state
                .listeners
                .insert(id, Listener { channels, backlog, news, is_linked: true, _watched });
        }
        state
    }

    fn megabytes(count: usize) -> Vec<Notification> {
        vec![Notification { channel: "a".into(), payload: "x".repeat(4000) }; count * 250]
    }

    #[test]
    fn a_poll_takes_much_unless_there_are_many_listeners() {
        for (listeners, taken) in [(1, 250..300), (1000, 1..10)] {
            let mut state = with_listeners(&vec!["a"; listeners]);
            state.deliver(1, megabytes(4));
            assert!(taken.contains(&state.take_deliveries(0).unwrap().len()), "{listeners}");
        }
    }

    #[test]
    fn only_so_much_queues_behind_a_commit_that_is_not_settled() {
        let (mut state, id) = (State::default(), |number| StepId { session: 0, number });
        let place = |number| {
            let (transaction, notifications) = (id(number), megabytes(1));
            Place { transaction, pid: 0, notifications, is_committed: false, _watched: None }
        };
        state.enqueue(place(0)).unwrap();
        let commit =
            |&it: &u64| state.enqueue(place(it)).is_some() && state.settle(id(it), Some(true));
        assert!((60..70).contains(&(1..100).take_while(commit).count()));
        assert!(state.settle(id(0), Some(false)));
        assert_eq!((state.queue.len(), state.queued_bytes), (0, 0));
    }

    #[test]
    fn a_listener_is_given_only_small_batches_that_have_something_for_it() {
        let mut state = with_listeners(&["rare", "busy"]);
        let notification = |number: u32| Notification {
            channel: if number == 5000 { "rare" } else { "busy" }.into(),
            payload: number.to_string(),
        };
        state.deliver(1, (0..10_000).map(notification).collect());
        let [rare, busy] = [0, 1].map(|id| &state.listeners[&id].backlog);
        assert!(rare.len() == 1 && busy.iter().all(|it| it.bytes < 2 * BATCH_BYTES));
        let payloads = busy.iter().flat_map(|it| &it.notifications).map(|it| it.payload.clone());
        assert!(payloads.eq((0..10_000).map(|it| it.to_string())));
    }
}
