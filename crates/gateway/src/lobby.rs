//! Connections that have yet to prove whose they are.
//!
//! They cannot be charged to a tenant, and refusing newcomers would let anyone who opens sockets and
//! says nothing keep everybody out. So a full lobby shows its oldest the door. An honest client is
//! through in milliseconds, and is never that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct Lobby {
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By order of arrival. Dropping a sender evicts its stranger.
    strangers: BTreeMap<u64, oneshot::Sender<()>>,
    arrivals: u64,
}

struct Place<'a>(&'a Lobby, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.state.lock().strangers.remove(&self.1);
    }
}

impl Lobby {
    pub fn new(capacity: usize) -> Lobby {
        Lobby { capacity, state: Mutex::default() }
    }

    /// Runs a connection's `startup`, unless it is evicted first.
    pub async fn host<T>(&self, startup: impl Future<Output = T>) -> Option<T> {
        let (sender, evicted) = oneshot::channel();
        let _place = {
            let State { strangers, arrivals } = &mut *self.state.lock();
            if strangers.len() >= self.capacity {
                strangers.pop_first();
            }
            *arrivals += 1;
            strangers.insert(*arrivals, sender);
            Place(self, *arrivals)
        };
        tokio::select! {
            biased;
            outcome = startup => Some(outcome),
            _ = evicted => None,
        }
    }
}
