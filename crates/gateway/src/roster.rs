//! The sessions on this node, so that they can be cancelled, counted and told to end.
//!
//! A cancel request comes on a connection of its own, which may land on any node. The upper bits of
//! a session's process id are those of its cell and its node's id, so the request is passed to few others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rookery_budget::Budget;
use rookery_control::Tenants;
use rookery_layout::TenantId;
use rookery_runtime::{Caller, CellId, NodeId, Service, ServiceId, SharedNetwork, format};
use rookery_value::{Error, Result, SqlState};
use tokio::sync::Notify;

use crate::watch::Signal;

/// On one node, so that no tenant can take all of its connections. `max_connections` shows it.
const TENANT_SESSIONS_MAX: usize = 5000;
/// Nor may it have more than this many times the seats that are left, so some always are.
const SESSIONS_PER_FREE_MAX: usize = 4;
const SERIAL_BITS: u32 = 16;
const NODE_BITS: u32 = 7;
const CELL_BITS: u32 = 31 - NODE_BITS - SERIAL_BITS;

pub struct Roster {
    network: SharedNetwork,
    sessions_max: usize,
    state: Mutex<State>,
    emptying: Notify,
}

struct Entry {
    tenant: TenantId,
    secret: i32,
    signal: Arc<Signal>,
}

#[derive(Default)]
struct State {
    signals: BTreeMap<i32, Entry>,
    sessions: BTreeMap<TenantId, usize>,
    serial: i32,
    closed: bool,
}

/// A session's place in the roster, until it is dropped.
pub struct Seat {
    pub pid: i32,
    pub secret: i32,
    pub signal: Arc<Signal>,
    tenant: TenantId,
    roster: Arc<Roster>,
}

fn cell_bits(cell: Option<CellId>) -> i32 {
    cell.map_or(0, |cell| i32::from(cell.0) % (1 << CELL_BITS))
}

fn node_bits(cell: Option<CellId>, node: NodeId) -> i32 {
    // Never zero, so that no process id is.
    cell_bits(cell) << NODE_BITS | (node.0 % ((1 << NODE_BITS) - 1) + 1) as i32
}

impl Roster {
    pub fn new(network: SharedNetwork, sessions_max: usize) -> Roster {
        Roster { network, sessions_max, state: Mutex::default(), emptying: Notify::new() }
    }

    pub fn seat(self: &Arc<Self>, tenant: TenantId, secret: i32, budget: Budget) -> Result<Seat> {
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
        let pid = loop {
            state.serial = (state.serial + 1) % (1 << SERIAL_BITS);
            let pid =
                node_bits(self.network.cell(), self.network.me()) << SERIAL_BITS | state.serial;
            if !state.signals.contains_key(&pid) {
                break pid;
            }
        };
        let signal = Arc::new(Signal::new(budget));
        state.signals.insert(pid, Entry { tenant, secret, signal: signal.clone() });
        Ok(Seat { pid, secret, signal, tenant, roster: self.clone() })
    }

    pub fn sessions(&self) -> usize {
        self.state.lock().signals.len()
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.signals.values().for_each(|entry| entry.signal.close());
    }

    pub fn terminate_all_of(&self, tenants: &BTreeSet<TenantId>, cause: &'static str) {
        let state = self.state.lock();
        let sessions = state.signals.values().filter(|entry| tenants.contains(&entry.tenant));
        sessions.for_each(|entry| entry.signal.terminate(cause));
    }

    pub async fn emptied(&self) {
        while !self.state.lock().signals.is_empty() {
            self.emptying.notified().await;
        }
    }

    /// Says whether a session had yet to be told, and now has been. The client must not learn that.
    pub async fn cancel(&self, tenants: &Tenants, pid: i32, secret: i32) -> bool {
        let mut was_found = self.cancel_nearby(pid, secret).await;
        let is_meant = |cell| cell_bits(Some(cell)) == pid >> (NODE_BITS + SERIAL_BITS);
        for ways in tenants.ways_abroad(is_meant) {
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
            if node_bits(node.cell, node.id) == pid >> SERIAL_BITS {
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

#[async_trait]
impl Service for Roster {
    async fn answer(&self, _caller: Caller, request: Bytes) -> Bytes {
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
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut state = self.roster.state.lock();
        state.signals.remove(&self.pid);
        if let Some(sessions @ 2..) = state.sessions.remove(&self.tenant) {
            state.sessions.insert(self.tenant, sessions - 1);
        }
        if state.signals.is_empty() {
            self.roster.emptying.notify_one();
        }
    }
}
