//! One database under test, and what its clients share.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::logbook::Logbook;
use super::round::Rounds;
use crate::database::Database;

/// How the client treats an answer that does not come.
#[derive(Clone, Copy)]
pub struct Patience {
    pub limit: Duration,
    /// Whether every fault is known to end well within the limit, so that silence is a hang.
    pub is_promised: bool,
}

pub struct Tenant {
    pub name: String,
    /// The same database, behind each address that serves it.
    pub doors: Vec<Database>,
    pub patience: Patience,
    pub logbook: Arc<Logbook>,
    pub rounds: Rounds,
    pub attempts: AtomicU64,
    pub commits: AtomicU64,
    /// Whatever became of them.
    pub commits_sent: AtomicU64,
    /// The id that was last seen to come from its sequence.
    pub latest_flock: AtomicI64,
    progress: Mutex<Progress>,
}

struct Progress {
    latest_write: Option<Instant>,
    longest_stall: Duration,
}

impl Tenant {
    pub fn new(
        name: String,
        doors: Vec<Database>,
        patience: Patience,
        logbook: &Arc<Logbook>,
    ) -> Arc<Tenant> {
        Arc::new(Tenant {
            name,
            doors,
            patience,
            logbook: logbook.clone(),
            rounds: Rounds::new(),
            attempts: AtomicU64::new(0),
            commits: AtomicU64::new(0),
            commits_sent: AtomicU64::new(0),
            latest_flock: AtomicI64::new(0),
            progress: Mutex::new(Progress { latest_write: None, longest_stall: Duration::ZERO }),
        })
    }

    pub fn wrong(&self, finding: impl std::fmt::Display) {
        self.logbook.wrong(format_args!("{}: {finding}", self.name));
    }

    pub fn count_commit(&self, wrote: bool) {
        self.commits.fetch_add(1, Ordering::Relaxed);
        if wrote {
            let (mut progress, now) = (self.progress.lock(), Instant::now());
            let stall = now - progress.latest_write.replace(now).unwrap_or(now);
            progress.longest_stall = progress.longest_stall.max(stall);
        }
    }

    pub fn has_written_since(&self, moment: Instant) -> bool {
        self.progress.lock().latest_write > Some(moment)
    }

    pub fn longest_stall(&self) -> Duration {
        self.progress.lock().longest_stall
    }
}
