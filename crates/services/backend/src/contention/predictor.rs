//! One leader's model of its tenant's transactions, shared by all that are anchored there.
//!
//! It is read from the tenant's home when it is first needed, and stored there a while after it has
//! changed. So it outlasts a rest and a failover. A leader that hands over passes on all that it knows.
//! In a split tenant it is read again while
//! unfamiliar statements come, since another partition may have run them all along.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rookery_coordinator::Coordinator;
use rookery_layout::Scheme;
use rookery_runtime::{Moment, SharedEnv, format};
use rookery_transaction::{Leader, ServiceKind, ServiceState};
use tokio::sync::{Notify, OnceCell};

use super::collisions::Collisions;
use super::model::{Knowledge, Model, News};

/// Every transaction is recorded until this many in a row have shown nothing new. Then only one in
/// so many is, and at most one in each interval, so that a node hardly pays for it.
const QUIET_RUNS_MIN: u32 = 256;
const RUNS_PER_SAMPLE_MIN: u32 = 16;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// It doubles each time. The first ends before a leader that has had no more work rests.
const STORE_DELAY: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(16);
/// In each round one of the leaders that try succeeds.
const STORE_ATTEMPTS_MAX: usize = Scheme::PARTITIONS_MAX;
/// What the other partitions have stored is asked for at most this often, and waited for this long.
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const REFRESH_MAX: Duration = Duration::from_millis(100);

pub(crate) struct Predictor {
    pub(super) model: RwLock<Model>,
    /// See [`News::Verdict`].
    pub(super) new_verdict: Notify,
    /// The transactions that are being scheduled.
    pub(super) open: AtomicU32,
    /// The contexts in which some of them came to the serial lock as new kinds, beside others.
    pub(super) queued_as_new: parking_lot::Mutex<Vec<super::Context>>,
    loaded: OnceCell<()>,
    /// Held during a refresh, so that those who come meanwhile learn from it too.
    refresh_at: tokio::sync::Mutex<Moment>,
    quiet_runs: AtomicU32,
    runs_since_sample: AtomicU32,
    sample_at_micros: AtomicU64,
    /// `None` while a task is waiting to store it.
    store_delay: Mutex<Option<Duration>>,
}

/// What a predictor needs to reach its tenant's home.
#[derive(Clone)]
pub(crate) struct Surroundings {
    pub env: SharedEnv,
    pub coordinator: Arc<Coordinator>,
    pub leader: Arc<Leader>,
}

impl Default for Predictor {
    fn default() -> Predictor {
        let (model, new_verdict, open, loaded, refresh_at, quiet_runs, sample_at_micros) =
            Default::default();
        let store_delay = Mutex::new(Some(STORE_DELAY.start));
        Predictor {
            model,
            new_verdict,
            open,
            queued_as_new: Default::default(),
            loaded,
            refresh_at,
            quiet_runs,
            runs_since_sample: AtomicU32::new(0),
            sample_at_micros,
            store_delay,
        }
    }
}

impl ServiceState for Predictor {
    fn export(&self) -> Option<Vec<u8>> {
        Some(self.encode())
    }
}

impl Predictor {
    pub(super) fn is_loaded(&self) -> bool {
        self.loaded.initialized()
    }

    pub(super) async fn load(self: &Arc<Self>, surroundings: &Surroundings) {
        let load = || {
            _ = surroundings
                .leader
                .register_service(ServiceKind::Predictions, self, |it| self.absorb(it));
            self.absorb_stored(surroundings)
        };
        self.loaded.get_or_init(load).await;
    }

    /// Takes up what the leaders of the tenant's other partitions have learned.
    pub(super) async fn refresh(&self, surroundings: &Surroundings) {
        let (env, mut due) = (&surroundings.env, self.refresh_at.lock().await);
        if env.now() >= *due {
            _ = env.timeout(REFRESH_MAX, self.absorb_stored(surroundings)).await;
            *due = env.now() + REFRESH_INTERVAL;
        }
    }

    async fn absorb_stored(&self, Surroundings { coordinator, leader, .. }: &Surroundings) {
        if let Ok(Some(bytes)) = coordinator.predictions(leader).await {
            self.absorb(&bytes);
        }
    }

    /// What cannot be read is learned again.
    fn absorb(&self, bytes: &[u8]) {
        let stored = format::decode::<(Knowledge, Collisions)>(bytes)
            .map(|(knowledge, collisions)| (knowledge, Some(collisions)))
            .or_else(|_| format::decode::<Knowledge>(bytes).map(|it| (it, None)));
        if let Ok((knowledge, collisions)) = stored {
            self.model.write().absorb(knowledge, collisions);
            self.new_verdict.notify_waiters();
        }
    }

    fn encode(&self) -> Vec<u8> {
        let model = self.model.read();
        format::encode(&(&model.knowledge, &model.collisions))
    }

    pub(super) fn wants_sample(&self, now: Moment) -> bool {
        let (now, due) = (now.0.as_micros() as u64, self.sample_at_micros.load(Relaxed));
        let runs = self.runs_since_sample.fetch_add(1, Relaxed) + 1;
        let is_due = now >= due && runs >= RUNS_PER_SAMPLE_MIN;
        if is_due {
            self.runs_since_sample.store(0, Relaxed);
            self.sample_at_micros.store(now + SAMPLE_INTERVAL.as_micros() as u64, Relaxed);
        }
        is_due || self.quiet_runs.load(Relaxed) < QUIET_RUNS_MIN
    }

    pub(super) fn watch_closely(&self) {
        self.quiet_runs.store(0, Relaxed);
    }

    pub(super) fn hear(self: &Arc<Self>, news: News, surroundings: &Surroundings) {
        match news {
            News::Context | News::Concurrency => self.watch_closely(),
            News::Change | News::Verdict => {}
            News::None => _ = self.quiet_runs.fetch_add(1, Relaxed),
        }
        if news >= News::Verdict {
            self.new_verdict.notify_waiters();
        }
        if news >= News::Change
            && self.model.read().knowledge.is_worth_storing()
            && let Some(delay) = self.store_delay.lock().take()
        {
            let (env, store) =
                (surroundings.env.clone(), self.clone().store(delay, surroundings.clone()));
            surroundings.env.spawn(async move { _ = env.contain(pin!(store)).await });
        }
    }

    /// Leaders whose clients began together do this at once. One that comes second takes up what the
    /// first has stored and tries again, since neither may ever have news again.
    async fn store(self: Arc<Self>, delay: Duration, surroundings: Surroundings) {
        let Surroundings { env, coordinator, leader } = &surroundings;
        env.sleep(delay).await;
        *self.store_delay.lock() = Some(STORE_DELAY.end.min(delay * 2));
        for _ in 0..STORE_ATTEMPTS_MAX {
            let Ok(former) = coordinator.predictions(leader).await else { return };
            former.iter().for_each(|bytes| self.absorb(bytes));
            let bytes = self.encode();
            if coordinator.store_predictions(leader, former, bytes).await != Ok(false) {
                return;
            }
        }
    }
}
