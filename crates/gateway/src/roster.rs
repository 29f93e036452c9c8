//! The sessions on this node, so that they can be cancelled, counted and told to end.
//!
//! A cancel request comes on a connection of its own, which may land on any node. The upper bits of
//! a session's process id are those of its node's id, so the request is passed to few others.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rookery_layout::TenantId;
use rookery_runtime::{Caller, Network, NodeId, Service, ServiceId, format};
use rookery_value::{Error, Result, SqlState};
use tokio::sync::Notify;

use crate::watch::Signal;

/// On one node, so that no tenant can take all of its connections. `max_connections` shows it.
const TENANT_SESSIONS_MAX: usize = 5000;
/// Nor may it have more than this many times the seats that are left, so some always are.
const SESSIONS_PER_FREE_MAX: usize = 4;
const SERIAL_BITS: u32 = 20;

pub struct Roster {
    me: NodeId,
    sessions_max: usize,
    state: Mutex<State>,
    emptying: Notify,
}

#[derive(Default)]
struct State {
    signals: BTreeMap<i32, (i32, Arc<Signal>)>,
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

fn node_bits(node: NodeId) -> i32 {
    // Never zero, so that no process id is.
    (node.0 % ((1 << (31 - SERIAL_BITS)) - 1) + 1) as i32
}

impl Roster {
    pub fn new(me: NodeId, sessions_max: usize) -> Roster {
        Roster { me, sessions_max, state: Mutex::default(), emptying: Notify::new() }
    }

    pub fn seat(self: &Arc<Self>, tenant: TenantId, secret: i32) -> Result<Seat> {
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
            let pid = node_bits(self.me) << SERIAL_BITS | state.serial;
            if !state.signals.contains_key(&pid) {
                break pid;
            }
        };
        let signal = Arc::<Signal>::default();
        state.signals.insert(pid, (secret, signal.clone()));
        Ok(Seat { pid, secret, signal, tenant, roster: self.clone() })
    }

    pub fn sessions(&self) -> usize {
        self.state.lock().signals.len()
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.signals.values().for_each(|(_, signal)| signal.close());
    }

    pub async fn emptied(&self) {
        while !self.state.lock().signals.is_empty() {
            self.emptying.notified().await;
        }
    }
}

/// Says whether a session had yet to be told, and now has been. The client must not learn that.
pub async fn cancel(network: &dyn Network, pid: i32, secret: i32) -> bool {
    let mut was_found = false;
    for node in network.linked().iter().filter(|node| node_bits(node.id) == pid >> SERIAL_BITS) {
        let reply =
            network.call(node.id, ServiceId::Gateway, format::encode(&(pid, secret)).into());
        was_found |= reply.await.is_ok_and(|reply| format::decode(&reply) == Ok(true));
    }
    was_found
}

#[async_trait]
impl Service for Roster {
    async fn answer(&self, _caller: Caller, request: Bytes) -> Bytes {
        if let Ok((pid, offered)) = format::decode::<(i32, i32)>(&request)
            && let Some((secret, signal)) = self.state.lock().signals.get(&pid)
            && offered == *secret
        {
            return format::encode(&signal.cancel()).into();
        }
        format::encode(&false).into()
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
