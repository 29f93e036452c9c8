//! Bringing rows into the cache on several threads, so that a statement waits for the disk once and not
//! once for each. It takes no lock and returns no row, so it changes no answer.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use rookery_kv::{self as kv, Preload, Stretch};
use rookery_multiraft::{Space, View};
use rookery_storage::{self as storage, Reach};
use tokio::sync::{Semaphore, mpsc};

use crate::Leader;
use crate::reading::read::Reader;

/// A leader is taken to be warm again after so many preloads in a row have found all in memory.
const NEEDLESS_PRELOADS_MAX: u32 = 64;
/// The rest of a longer range lies beside these, and is left to its scan.
const RANGE_ROWS_MAX: usize = 32;
const RANGE_BYTES_MAX: usize = 16 << 10;
const THREADS_MAX: usize = 8;
/// Besides the first of each preload, for all of a leader's together.
const EXTRA_THREADS_MAX: usize = 32;
/// Waking a thread costs about half of what a read from the disk does.
const READS_PER_THREAD: usize = 2;
const TRIES_BETWEEN_YIELDS: usize = 128;

pub(crate) struct Preloading {
    tries_left: AtomicU32,
    misses: AtomicU32,
    extra_threads: Arc<Semaphore>,
}

impl Default for Preloading {
    fn default() -> Preloading {
        Preloading {
            tries_left: 0.into(),
            misses: 0.into(),
            extra_threads: Arc::new(Semaphore::new(EXTRA_THREADS_MAX)),
        }
    }
}

impl Preloading {
    /// Returns how many came before.
    pub fn note_miss(&self) -> u32 {
        self.tries_left.store(NEEDLESS_PRELOADS_MAX, Relaxed);
        self.misses.fetch_add(1, Relaxed)
    }
}

impl Leader {
    /// See [`kv::Transaction::is_cold`].
    pub fn is_cold(&self) -> bool {
        self.preloading.tries_left.load(Relaxed) > 0 && !self.store.reads_quickly()
    }

    /// See [`kv::Transaction::preload`]. An error is left for the real read to meet.
    pub async fn preload(&self, wanted: Vec<Preload>) {
        let Ok(view) = self.lock().map(|mut shared| self.view(&mut shared)) else { return };
        _ = self.preloading.tries_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        let mut missing = Vec::new();
        for (tries, one) in (1_usize..).zip(wanted) {
            if let Err(storage::Error::NotInMemory) = read(&view, &one, Reach::Memory) {
                let reader = Reader::committed(self, &view);
                let reach = match one.stretch {
                    Stretch::Point(_) => reader.reach_for_a_row(Space::Committed(one.index)),
                    Stretch::Range(_) => reader.reach_after_a_miss(),
                };
                missing.push((one, reach));
            }
            if tries.is_multiple_of(TRIES_BETWEEN_YIELDS) {
                self.env.yield_now().await;
            }
        }
        let threads = missing.len().div_ceil(READS_PER_THREAD).min(THREADS_MAX);
        // The threads stop if this is cancelled, and wake it only when the last has ended.
        let (work, (running, mut ended)) =
            (Arc::new((view, Mutex::new(missing))), mpsc::channel::<()>(1));
        for thread in 0..threads {
            let take_extra = || self.preloading.extra_threads.clone().try_acquire_owned();
            let Ok(permit) = (thread > 0).then(take_extra).transpose() else { break };
            let (work, running) = (Arc::downgrade(&work), running.clone());
            self.env.offload_boxed(Box::new(move || {
                let _held = (permit, running);
                let next =
                    || work.upgrade().and_then(|it| Some((it.0.clone(), it.1.lock().pop()?)));
                while next().is_some_and(|(view, (one, reach))| read(&view, &one, reach).is_ok()) {}
            }));
        }
        drop(running);
        ended.recv().await;
    }
}

fn read(view: &View, wanted: &Preload, reach: Reach) -> storage::Result<()> {
    let (space, mut pointers) = (Space::Committed(wanted.index), Vec::new());
    let mut follow = |entry: &[u8]| {
        pointers.extend(wanted.rows.map(|(rows, pointer)| (rows, pointer(entry).to_vec())));
    };
    match &wanted.stretch {
        _ if wanted.stretch.start().len() > kv::KEY_BYTES_MAX => {}
        Stretch::Point(key) => view.get(space, key, reach)?.iter().for_each(|it| follow(it)),
        Stretch::Range(range) if range.is_empty() => {}
        Stretch::Range(range) => {
            let (rows_max, mut rows, mut bytes) =
                (wanted.limit.unwrap_or(usize::MAX).min(RANGE_ROWS_MAX), 0, 0);
            view.visit(space, range, wanted.direction, reach, |_, entry| {
                follow(entry);
                (rows, bytes) = (rows + 1, bytes + entry.len());
                let goes_on = rows < rows_max && bytes < RANGE_BYTES_MAX;
                if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
    }
    pointers
        .iter()
        .try_for_each(|(rows, key)| view.get(Space::Committed(*rows), key, reach).map(drop))
}
