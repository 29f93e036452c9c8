//! The sessions on this node, so that they can be cancelled, counted and told to end.
//!
//! A cancel request comes on a connection of its own, which may land on any node. The upper bits of
//! a session's process id are those of its cell and its node's id, so the request is passed to few others.
//! Nodes that have the same bits share out the serial numbers, so that process ids differ across nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_backend::Crashes;
use rookery_backend::survey::{Interruption, SessionStatus};
use rookery_budget::Budget;
use rookery_control::{Connections, Tenants};
use rookery_layout::TenantId;
use rookery_runtime::panic::{FATAL_PANIC, Mutex};
use rookery_runtime::{
    Caller, CellId, NodeId, NodeInfo, Service, ServiceId, SharedNetwork, UnixMicros, format,
};
use rookery_value::{Error, Result, SqlState};
use tokio::sync::Notify;

use crate::authentication::login::Credentials;
use crate::monitoring::status::Status;
use crate::watch::Signal;

/// On one node, so that no tenant can take all of its connections. `max_connections` shows it.
const TENANT_SESSIONS_MAX: usize = 5000;
/// Nor may it have more than this many times the seats that are left, so some always are.
const SESSIONS_PER_FREE_MAX: usize = 4;
/// The queries of a tenant's sessions are cut shorter if they could otherwise come to more.
const QUERIES_BYTES_MAX: usize = 1 << 20;
const SERIAL_BITS: u32 = 16;
const NODE_BITS: u32 = 7;
const CELL_BITS: u32 = 31 - NODE_BITS - SERIAL_BITS;

pub struct SessionRegistry {
    network: SharedNetwork,
    connections: Arc<Connections>,
    sessions_max: usize,
    state: Mutex<State>,
    emptying: Notify,
    crashes: Arc<Crashes>,
}

struct Entry {
    tenant: TenantId,
    secret: i32,
    credentials: Arc<Credentials>,
    signal: Arc<Signal>,
    status: Arc<Status>,
}

#[derive(Default)]
struct State {
    signals: BTreeMap<i32, Entry>,
    sessions: BTreeMap<TenantId, usize>,
    serial: i32,
    closed: bool,
}

/// A session's place in the roster, until it is dropped.
pub struct Registration {
    pub pid: i32,
    pub secret: i32,
    pub credentials: Arc<Credentials>,
    pub signal: Arc<Signal>,
    pub status: Arc<Status>,
    tenant: TenantId,
    registry: Arc<SessionRegistry>,
}

fn cell_bits(cell: Option<CellId>) -> i32 {
    cell.map_or(0, |cell| i32::from(cell.0) % (1 << CELL_BITS))
}

fn node_bits(cell: Option<CellId>, node: NodeId) -> i32 {
    // Never zero, so that no process id is.
    cell_bits(cell) << NODE_BITS | (node.0 % ((1 << NODE_BITS) - 1) + 1) as i32
}

pub fn cell_may_hold(cell: CellId, pid: i32) -> bool {
    cell_bits(Some(cell)) == pid >> (NODE_BITS + SERIAL_BITS)
}

pub fn node_may_hold(cell: Option<CellId>, node: NodeId, pid: i32) -> bool {
    node_bits(cell, node) == pid >> SERIAL_BITS
}

/// The process ids that a node gives out: with its bits, and every `nodes`th serial from `rank` on.
#[derive(Clone, Copy)]
struct PidRange {
    bits: i32,
    rank: i32,
    nodes: i32,
}

impl PidRange {
    fn of(cell: Option<CellId>, me: NodeId, linked: &[NodeInfo]) -> PidRange {
        let bits = node_bits(cell, me);
        let others = linked.iter().filter(|it| it.id != me && node_bits(it.cell, it.id) == bits);
        let rank = others.clone().filter(|other| other.id < me).count() as i32;
        PidRange { bits, rank, nodes: others.count() as i32 + 1 }
    }
}

impl State {
    /// If all the node's own serials are in use, it takes another's.
    fn next_pid(&mut self, range: PidRange) -> i32 {
        let serials = (self.serial + 1..).map(|serial| serial % (1 << SERIAL_BITS));
        let own =
            serials.clone().take(1 << SERIAL_BITS).filter(|it| it % range.nodes == range.rank);
        let pid = |serial| range.bits << SERIAL_BITS | serial;
        let free = own.chain(serials).find(|&serial| !self.signals.contains_key(&pid(serial)));
        self.serial = free.expect("there are more serials than seats");
        pid(self.serial)
    }
}

impl SessionRegistry {
    /// Serials start at `random`, so that a process id is unlikely to be one from before a restart.
    pub fn new(
        network: SharedNetwork,
        connections: Arc<Connections>,
        crashes: Arc<Crashes>,
        sessions_max: usize,
        random: u64,
    ) -> SessionRegistry {
        let state = State { serial: (random % (1 << SERIAL_BITS)) as i32, ..State::default() };
        SessionRegistry {
            network,
            connections,
            sessions_max,
            state: Mutex::new(state),
            emptying: Notify::new(),
            crashes,
        }
    }

    pub fn seat(
        self: &Arc<Self>,
        credentials: Credentials,
        secret: i32,
        budget: Budget,
        now: UnixMicros,
    ) -> Result<Registration> {
        let (tenant, client) = (credentials.tenant, credentials.login.address);
        let credentials = Arc::new(credentials);
        let range = PidRange::of(self.network.cell(), self.network.me(), &self.network.linked());
        let mut state = self.state.lock();
        if state.closed {
            let message = "this node is shutting down; connect again";
            return Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message));
        }
        let free = self.sessions_max - state.signals.len();
        let sessions = state.sessions.get(&tenant).copied().unwrap_or(0);
        if sessions >= TENANT_SESSIONS_MAX.min(free * SESSIONS_PER_FREE_MAX) {
            let message = "too many connections for this database";
            return Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, message)
                .with_detail(format!("It has {sessions} on this node, which is all of its share."))
                .with_hint("Close some, or use a pool."));
        }
        state.sessions.insert(tenant, sessions + 1);
        let pid = state.next_pid(range);
        let signal = Arc::new(Signal::new(budget));
        let status = Arc::new(Status::new(pid, client, now));
        let entry = Entry {
            tenant,
            secret,
            credentials: credentials.clone(),
            signal: signal.clone(),
            status: status.clone(),
        };
        state.signals.insert(pid, entry);
        self.connections.set_sessions(state.signals.len());
        Ok(Registration {
            pid,
            secret,
            credentials,
            signal,
            status,
            tenant,
            registry: self.clone(),
        })
    }

    pub fn sessions(&self) -> usize {
        self.state.lock().signals.len()
    }

    /// How many other nodes have said that a panic is ending them.
    pub fn fatal_panics(&self) -> u64 {
        self.crashes.count()
    }

    pub fn statuses(&self, tenant: TenantId) -> Vec<SessionStatus> {
        let statuses = {
            let state = self.state.lock();
            let count = state.sessions.get(&tenant).copied().unwrap_or(0);
            let entries = state.signals.values().filter(|entry| entry.tenant == tenant);
            Vec::from_iter(entries.take(count).map(|entry| entry.status.clone()))
        };
        statuses
            .iter()
            .filter_map(|status| status.read(QUERIES_BYTES_MAX / statuses.len()))
            .collect()
    }

    /// Says whether `tenant` has such a session here.
    pub fn interrupt(&self, tenant: TenantId, pid: i32, how: Interruption) -> bool {
        let state = self.state.lock();
        let entry = state.signals.get(&pid).filter(|entry| entry.tenant == tenant);
        let Some(entry) = entry.filter(|entry| !entry.status.is_withdrawn()) else { return false };
        match how {
            Interruption::Cancel => _ = entry.signal.cancel(),
            Interruption::Terminate => entry.signal.terminate("due to administrator command"),
        }
        true
    }

    /// Refuses new sessions, and returns the signals of the others.
    pub fn close(&self) -> Vec<Arc<Signal>> {
        let mut state = self.state.lock();
        state.closed = true;
        state.signals.values().map(|entry| entry.signal.clone()).collect()
    }

    /// Of the sessions of one tenant, or of all.
    pub fn logins(&self, tenant: Option<TenantId>) -> Vec<(Arc<Credentials>, Arc<Signal>)> {
        let state = self.state.lock();
        let sessions =
            state.signals.values().filter(|entry| tenant.is_none_or(|it| it == entry.tenant));
        sessions.map(|entry| (entry.credentials.clone(), entry.signal.clone())).collect()
    }

    pub async fn emptied(&self) {
        while !self.state.lock().signals.is_empty() {
            self.emptying.notified().await;
        }
    }

    /// Says whether a session had yet to be told, and now has been. The client must not learn that.
    pub async fn cancel(&self, tenants: &Tenants, pid: i32, secret: i32) -> bool {
        let mut was_found = self.cancel_nearby(pid, secret).await;
        for ways in tenants.ways_abroad(|cell| cell_may_hold(cell, pid)) {
            for contact in ways {
                self.network.introduce(&contact);
                if let Some(answer) = self.ask(contact.id, (pid, secret, true)).await {
                    was_found |= answer;
                    break;
                }
            }
        }
        was_found
    }

    async fn cancel_nearby(&self, pid: i32, secret: i32) -> bool {
        let mut was_found = false;
        for node in self.network.linked() {
            if node_may_hold(node.cell, node.id, pid) {
                was_found |= self.ask(node.id, (pid, secret, false)).await == Some(true);
            }
        }
        was_found
    }

    async fn ask(&self, node: NodeId, cancellation: Cancellation) -> Option<bool> {
        let reply =
            self.network.call(node, ServiceId::Gateway, format::encode(&cancellation).into());
        format::decode(&reply.await.ok()?).ok()
    }
}

/// A session's process id and secret, and whether to pass them on within the cell.
type Cancellation = (i32, i32, bool);

impl Service for SessionRegistry {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            if request == FATAL_PANIC {
                self.receive(caller.node, request);
                return Bytes::new();
            }
            let was_found = match format::decode::<Cancellation>(&request) {
                Ok((pid, secret, true)) => self.cancel_nearby(pid, secret).await,
                Ok((pid, offered, false)) => {
                    let state = self.state.lock();
                    let session = state.signals.get(&pid).filter(|entry| entry.secret == offered);
                    session.is_some_and(|entry| entry.signal.cancel())
                }
                Err(_) => false,
            };
            format::encode(&was_found).into()
        })
    }

    fn receive(&self, _from: NodeId, message: Bytes) {
        if message == FATAL_PANIC {
            self.crashes.note();
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut state = self.registry.state.lock();
        state.signals.remove(&self.pid);
        self.registry.connections.set_sessions(state.signals.len());
        if let Some(sessions @ 2..) = state.sessions.remove(&self.tenant) {
            state.sessions.insert(self.tenant, sessions - 1);
        }
        if state.signals.is_empty() {
            self.registry.emptying.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn nodes_whose_ids_have_the_same_bits_give_out_different_process_ids() {
        let nodes = [5, 5 + 127, 5 + 2 * 127, 6].map(|id| {
            let (name, zone, address, cell) = Default::default();
            NodeInfo { id: NodeId(id), name, zone, address, cell }
        });
        let mut pids = BTreeSet::new();
        for node in &nodes {
            let (mut state, range) = (State::default(), PidRange::of(None, node.id, &nodes));
            for _ in 0..TENANT_SESSIONS_MAX {
                let pid = state.next_pid(range);
                assert!(node_may_hold(node.cell, node.id, pid) && pids.insert(pid));
            }
        }
    }
}
