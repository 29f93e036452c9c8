//! The warnings that nodes send when a panic or a crash is ending them. Whatever they were doing may be the cause.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use rookery_runtime::panic::Mutex;
use rookery_runtime::{Moment, SharedEnv};

/// Time for the node to be started again, and to catch up.
const RECOVERY_TIME: Duration = Duration::from_secs(600);

pub struct Crashes {
    env: SharedEnv,
    count: AtomicU64,
    latest: Mutex<Option<Moment>>,
}

impl Crashes {
    pub(crate) fn new(env: SharedEnv) -> Crashes {
        Crashes { env, count: AtomicU64::new(0), latest: Mutex::default() }
    }

    pub fn note(&self) {
        *self.latest.lock() = Some(self.env.now());
        self.count.fetch_add(1, SeqCst);
    }

    pub fn count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    pub(crate) fn is_one_recent(&self) -> bool {
        self.latest.lock().is_some_and(|it| self.env.now() - it < RECOVERY_TIME)
    }
}
