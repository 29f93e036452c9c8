//! A session's hold on a slot. A task renews it, and takes the consumer's confirmations to the home as they come.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_coordinator::StreamSnapshot;
use rookery_runtime::format::Format;
use rookery_value::{Error, Lsn, Result};
use tokio::sync::{Notify, oneshot, watch};

use super::slots::{Holder, Progress};
use super::{Checkpoint, Oid, Reach, Route, StreamAsk, position_of};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Between two commits of confirmations.
const CONFIRMATION_PAUSE: Duration = Duration::from_millis(50);
/// Of those that wait to be confirmed. Beyond this, every other one is forgotten.
const CHECKPOINTS_MAX: usize = 256;

/// Dropping it releases the slot too, once the last confirmation has been stored.
pub struct Lease {
    shared: Arc<Shared>,
    release: oneshot::Sender<oneshot::Sender<Result<()>>>,
    failure: watch::Receiver<Option<Error>>,
}

struct Shared {
    route: Route,
    slot: String,
    holder: Holder,
    state: Mutex<State>,
    news: Notify,
}

#[derive(Default)]
struct State {
    /// The home is known to have made it the holder.
    is_held: bool,
    publications: Vec<String>,
    progress: Option<Progress>,
    /// As the home has it.
    stored: Option<Progress>,
    unconfirmed: VecDeque<Checkpoint>,
}

impl Lease {
    /// It holds the slot once it has been [resumed](Lease::resume).
    pub fn new(route: &Route, slot: &str, holder: Holder) -> Lease {
        let (state, news) = Default::default();
        let shared =
            Arc::new(Shared { route: route.clone(), slot: slot.to_owned(), holder, state, news });
        let ((release, released), (failed, failure)) = (oneshot::channel(), watch::channel(None));
        route.cluster.env().spawn(shared.clone().keep(released, failed));
        Lease { shared, release, failure }
    }

    /// Makes a slot, which lasts beyond this lease once it has been [started](Lease::start), unless it `is_temporary`.
    pub async fn reserve(
        route: &Route,
        slot: &str,
        holder: Holder,
        is_temporary: bool,
    ) -> Result<Lease> {
        let lease = Lease::new(route, slot, holder);
        route.ask::<()>(StreamAsk::Reserve { slot: slot.to_owned(), holder, is_temporary }).await?;
        lease.shared.state.lock().is_held = true;
        Ok(lease)
    }

    /// STREAM-4. `snapshot` must have been taken since it was reserved.
    pub async fn start(&self, snapshot: StreamSnapshot) -> Result<Lsn> {
        let Shared { route, slot, holder, .. } = &*self.shared;
        route.ask::<()>(StreamAsk::Start { slot: slot.clone(), holder: *holder, snapshot }).await?;
        Ok(position_of(snapshot.streamed_bytes))
    }

    /// For reading a slot that it may hold already. It fails from when one of the `publications` no longer exists.
    pub async fn resume(&self, publications: Vec<String>) -> Result<Progress> {
        let Shared { route, slot, holder, state, .. } = &*self.shared;
        let ask = StreamAsk::Acquire {
            slot: slot.clone(),
            holder: *holder,
            publications: publications.clone(),
        };
        let stored: Progress = route.ask(ask).await?;
        let mut state = state.lock();
        (state.is_held, state.publications, state.unconfirmed) =
            (true, publications, VecDeque::new());
        Ok(state.progress.get_or_insert_with(|| stored.clone()).clone())
    }

    /// SENT-2, once it has been resumed. It gives what the slot has sent, if that is known.
    pub async fn check_start(&self, from: Lsn) -> Result<Option<Reach>> {
        let ask = self.ask_of_sendings(|slot, holder| StreamAsk::Resume { slot, holder, from });
        Ok(ask.await?.flatten())
    }

    pub(super) async fn announce(&self, reach: Reach) -> Result<Option<Vec<(String, Oid)>>> {
        let publications = self.shared.state.lock().publications.clone();
        self.ask_of_sendings(|slot, holder| StreamAsk::Announce {
            slot,
            holder,
            publications,
            reach,
        })
        .await
    }

    pub(super) async fn doubt(&self) {
        // Its consumer hears of it in any case.
        _ = self.ask_of_sendings::<()>(|slot, holder| StreamAsk::Doubt { slot, holder }).await;
    }

    /// `None` before format 15.
    async fn ask_of_sendings<T: serde::de::DeserializeOwned>(
        &self,
        ask: impl FnOnce(String, Holder) -> StreamAsk,
    ) -> Result<Option<T>> {
        let Shared { route, slot, holder, .. } = &*self.shared;
        if route.cluster.format() < Format::FIFTEEN {
            return Ok(None);
        }
        route.ask(ask(slot.clone(), *holder)).await.map(Some)
    }

    pub fn slot(&self) -> &str {
        &self.shared.slot
    }

    /// The slot restarts from there, once that position has been confirmed.
    pub fn offer(&self, checkpoint: Checkpoint) {
        let mut state = self.shared.state.lock();
        if state.unconfirmed.len() >= CHECKPOINTS_MAX {
            let mut is_kept = false;
            state.unconfirmed.retain(|_| {
                is_kept = !is_kept;
                is_kept
            });
        }
        state.unconfirmed.push_back(checkpoint);
        drop(state);
        self.confirm(Lsn(0));
    }

    pub fn confirm(&self, position: Lsn) {
        let State { progress: Some(progress), stored, unconfirmed, .. } =
            &mut *self.shared.state.lock()
        else {
            return;
        };
        progress.confirmed = progress.confirmed.max(position);
        while let Some(checkpoint) =
            unconfirmed.pop_front_if(|it| it.position <= progress.confirmed)
        {
            progress.restart = checkpoint;
        }
        if stored.as_ref() != Some(progress) {
            self.shared.news.notify_one();
        }
    }

    /// Resolves if the slot can no longer be used.
    pub async fn failure(&self) -> Error {
        let mut failure = self.failure.clone();
        let found = failure.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        found.unwrap_or_else(lost)
    }

    /// If it succeeds, all that was confirmed has been stored.
    pub async fn release(self) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        _ = self.release.send(done);
        outcome.await.unwrap_or_else(|_| Err(lost()))
    }
}

fn lost() -> Error {
    rookery_sql::kv_error(rookery_kv::Error::LeaderLost)
}

impl Shared {
    async fn keep(
        self: Arc<Self>,
        mut released: oneshot::Receiver<oneshot::Sender<Result<()>>>,
        failed: watch::Sender<Option<Error>>,
    ) {
        let env = self.route.cluster.env();
        let waiter = loop {
            tokio::select! {
                biased;
                waiter = &mut released => break waiter,
                _ = env.timeout(RENEWAL_INTERVAL, self.news.notified()) => {}
            }
            let was_held = self.state.lock().is_held;
            if let (Err(error), true) = (self.renew().await, was_held) {
                failed.send_replace(Some(error));
            }
            tokio::select! {
                biased;
                waiter = &mut released => break waiter,
                () = env.sleep(CONFIRMATION_PAUSE) => {}
            }
        };
        let stored = if self.news().is_some() { self.renew().await } else { Ok(()) };
        let release =
            self.route.ask(StreamAsk::Release { slot: self.slot.clone(), holder: self.holder });
        let outcome = stored.and(release.await);
        waiter.into_iter().for_each(|it| drop(it.send(outcome.clone())));
    }

    fn news(&self) -> Option<Progress> {
        let state = self.state.lock();
        state.progress.clone().filter(|_| state.progress != state.stored)
    }

    async fn renew(&self) -> Result<()> {
        let (slot, holder, progress) = (self.slot.clone(), self.holder, self.news());
        let publications = self.state.lock().publications.clone();
        self.route
            .ask::<()>(StreamAsk::Renew { slot, holder, publications, progress: progress.clone() })
            .await?;
        if progress.is_some() {
            self.state.lock().stored = progress;
        }
        Ok(())
    }
}
