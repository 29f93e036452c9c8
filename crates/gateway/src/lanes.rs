//! Tickets: the names under which commits record their outcome.
//!
//! A partition keeps one receipt for each lane, so the receipts of a gateway are as many as the
//! commits that it ever had in flight at once, however many it has made.

use std::collections::VecDeque;

use rookery_runtime::UnixMicros;
use rookery_runtime::panic::Mutex;
use rookery_transaction::Ticket;

/// A lane that its last commit may still have locked rests until this many more have joined it.
const RESTING_MAX: usize = 64;

pub struct Lanes {
    gateway: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// At most one for each connection. The newest is taken first, so that few lanes are used.
    free: Vec<u32>,
    resting: VecDeque<u32>,
    opened: u32,
    sequence: u64,
}

impl Lanes {
    pub fn new(gateway: u64) -> Lanes {
        Lanes { gateway, state: Mutex::default() }
    }

    pub fn issue(&self, now: UnixMicros) -> Ticket {
        let mut state = self.state.lock();
        let lane = state.free.pop().unwrap_or_else(|| {
            state.opened = state.opened.wrapping_add(1);
            state.opened
        });
        state.sequence += 1;
        Ticket { gateway: self.gateway, lane, sequence: state.sequence, issued: now }
    }

    /// Frees the lane of a ticket whose outcome is known. Any other lane is never used again.
    pub fn settle(&self, ticket: Ticket, lingers: bool) {
        let State { free, resting, .. } = &mut *self.state.lock();
        if lingers {
            resting.push_back(ticket.lane);
            free.extend(resting.drain(..resting.len().saturating_sub(RESTING_MAX)));
        } else {
            free.push(ticket.lane);
        }
    }
}
