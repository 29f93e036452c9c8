//! What a session shows of itself to `pg_stat_activity`.
//!
//! It writes that in place, into buffers that it reuses, under a lock that nobody else takes except
//! to look.

use std::net::IpAddr;

use parking_lot::Mutex;
use pgwire::messages::response::TransactionStatus;
use rookery_backend::survey::{SessionState, SessionStatus};
use rookery_budget::prefetch::Lines;
use rookery_runtime::UnixMicros;

use crate::session::Session;

pub const QUERY_BYTES_MAX: usize = 1 << 10;
const NAME_BYTES_MAX: usize = 63;

/// Empty once the session has let go of its locks, and only tidying is left.
pub struct Status(Mutex<Option<SessionStatus>>);

impl Status {
    pub fn new(pid: i32, client_address: IpAddr, now: UnixMicros) -> Status {
        Status(Mutex::new(Some(SessionStatus {
            pid,
            client_address,
            application_name: String::new(),
            state: SessionState::Idle,
            query: String::new(),
            session_start: now,
            transaction_start: None,
            query_start: None,
            state_change: now,
        })))
    }

    pub fn read(&self, query_bytes_max: usize) -> Option<SessionStatus> {
        let mut status = self.0.lock().clone()?;
        status.query = start_of(&status.query, query_bytes_max).to_owned();
        Some(status)
    }

    pub fn query_lines(&self) -> Option<Lines> {
        self.0.lock().as_ref().map(|status| Lines::of_buffer(status.query.as_bytes()))
    }

    pub fn withdraw(&self) {
        *self.0.lock() = None;
    }

    pub fn is_withdrawn(&self) -> bool {
        self.0.lock().is_none()
    }
}

impl Session {
    pub fn show_running(&self, query: &str) {
        let now = self.gateway.env.wall_clock();
        let Some(status) = &mut *self.seat.status.0.lock() else { return };
        start_of(query, QUERY_BYTES_MAX).clone_into(&mut status.query);
        (status.state, status.state_change) = (SessionState::Active, now);
        status.query_start = Some(now);
        status.transaction_start = Some(self.block.start.unwrap_or(now));
    }

    pub fn show_idle(&self) {
        let Some(status) = &mut *self.seat.status.0.lock() else { return };
        if !self.settings.are_reported() {
            let name = self.settings.current().explicit("application_name").unwrap_or_default();
            let login = self.settings.current().explicit(rookery_backend::settings::LOGIN);
            status.set_names(start_of(name, NAME_BYTES_MAX), login);
        }
        status.state = match self.block.status() {
            TransactionStatus::Idle => SessionState::Idle,
            TransactionStatus::Transaction => SessionState::IdleInTransaction,
            TransactionStatus::Error => SessionState::IdleInFailedTransaction,
        };
        status.state_change = self.gateway.env.wall_clock();
        status.transaction_start = self.block.start;
    }
}

pub fn start_of(text: &str, bytes_max: usize) -> &str {
    &text[..text.floor_char_boundary(bytes_max)]
}
