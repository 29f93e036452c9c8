//! Keeping a tenant's backlog as small as its slots allow (STREAM-6), and ending the capture once it has none.
//!
//! Consumers and writers set it off, so an idle tenant costs nothing (R8), and a new leader takes it up again.
//! So does a restored database, whose writers record changes for slots that it does not have.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_coordinator::StreamCut;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::Moment;
use rookery_sql::catalog::Oid;
use rookery_sql::stream::CaptureStep;
use rookery_sql::{DdlContinuation, kv_error};
use rookery_value::{Lsn, Result};

use super::StreamAsk;
use super::slots::{Holder, Home, Slot, Slots};
use crate::Backend;
use crate::step::Open;

/// The backlog may take one in so many bytes of its tenant's size.
const SIZE_BYTES_PER_BACKLOG_BYTE: u64 = 2;
const INTERVAL: Duration = Duration::from_secs(1);
/// A holder that has been silent for so long is taken to have gone.
const ABSENCE_MAX: Duration = Duration::from_secs(30);
const TOLD_MAX: usize = 4096;

/// What a leader remembers of its tenant's stream. None of it is needed for a right answer.
#[derive(Default)]
pub(crate) struct Upkeep(Mutex<State>);

#[derive(Default)]
struct State {
    heard_at: BTreeMap<u64, Moment>,
    /// When a writer here last told the home.
    told_at: Option<Moment>,
    /// The last positions that it has given as the present one, and those of them that a role's transaction block got (SENT-2).
    given: VecDeque<Lsn>,
    told: VecDeque<(Oid, Lsn)>,
    is_running: bool,
    is_due: bool,
    /// As a writer has said since the last time. A consumer's account may be days old.
    backlog_bytes_max: Option<u64>,
    is_ending_capture: bool,
}

fn remember<T: PartialEq>(latest: &mut VecDeque<T>, it: T) {
    if latest.front() != Some(&it) {
        latest.truncate(TOLD_MAX - 1);
        latest.push_front(it);
    }
}

impl Upkeep {
    pub(super) fn hear(&self, holder: Holder, now: Moment) {
        let heard_at = &mut self.0.lock().heard_at;
        if heard_at.insert(holder.id, now).is_none() {
            heard_at.retain(|_, then| now - *then < 2 * ABSENCE_MAX);
        }
    }

    pub(super) fn note_given(&self, present: Lsn) {
        remember(&mut self.0.lock().given, present);
    }

    /// Another leader may have given it, in another history.
    pub(super) fn note_told(&self, role: Oid, position: Lsn) {
        let mut state = self.0.lock();
        if state.given.contains(&position) {
            remember(&mut state.told, (role, position));
        }
    }

    pub(super) fn has_told(&self, role: Oid, position: Lsn) -> bool {
        self.0.lock().told.contains(&(role, position))
    }

    /// One that it knows nothing of counts as heard now.
    pub(super) fn heard_at(&self, holder: Holder, now: Moment) -> Moment {
        *self.0.lock().heard_at.entry(holder.id).or_insert(now)
    }
}

impl Backend {
    /// For a transaction that is about to commit, and may add to the backlog.
    pub(crate) fn note_backlog(&self, open: &Open, account: Account) {
        if !open.state.has_recorded_changes() {
            return;
        }
        let (now, mut state) = (self.env.now(), open.attachment.stream.0.lock());
        if state.told_at.is_none_or(|then| now - then >= INTERVAL) {
            state.told_at = Some(now);
            drop(state);
            let route = self.route_from(&open.leader, account);
            self.env.spawn(async move { drop(route.ask::<()>(StreamAsk::Tend).await) });
        }
    }
}

impl Home<'_> {
    pub fn backlog_bytes_max(&self) -> u64 {
        self.account.quota.size_bytes / SIZE_BYTES_PER_BACKLOG_BYTE
    }

    pub async fn switch_capture(&self, step: CaptureStep) -> Result<()> {
        self.backend
            .run_apart(self.leader, self.account, DdlContinuation::Capture(step), 0, None)
            .await
    }

    /// Runs `work` on a task of its own.
    fn spawn(
        &self,
        work: impl for<'a> FnOnce(&'a Home<'a>) -> futures::future::BoxFuture<'a, ()> + Send + 'static,
    ) {
        let Some(backend) = self.backend.me.upgrade() else { return };
        let (leader, account, attachment) =
            (self.leader.clone(), self.account, self.attachment.clone());
        self.backend.env.spawn(async move {
            let home = Home { backend: &backend, leader: &leader, account, attachment };
            _ = backend.examine(account, Box::pin(work(&home)).as_mut()).await;
        });
    }

    pub fn tend_soon(&self, is_for_writer: bool) {
        let mut state = self.attachment.stream.0.lock();
        state.is_due = true;
        if is_for_writer {
            state.backlog_bytes_max = Some(self.backlog_bytes_max());
        }
        if !std::mem::replace(&mut state.is_running, true) {
            drop(state);
            self.spawn(|home| Box::pin(home.tend_while_due()));
        }
    }

    async fn tend_while_due(&self) {
        let state = &self.attachment.stream.0;
        let take_turn = || {
            let mut state = state.lock();
            state.is_running = std::mem::take(&mut state.is_due) && !self.leader.is_deposed();
            state.is_running.then(|| state.backlog_bytes_max.take())
        };
        while let Some(bytes_max) = take_turn() {
            if self.tend(bytes_max.unwrap_or(u64::MAX)).await.is_err() {
                state.lock().is_due = true;
            }
            self.backend.env.sleep(INTERVAL).await;
        }
    }

    async fn tend(&self, bytes_max: u64) -> Result<()> {
        let (coordinator, leader) = (&self.backend.coordinator, self.leader);
        let mut has_trimmed = false;
        loop {
            // STREAM-4. Both are read before the slots, so one that is made meanwhile needs nothing of either.
            let capture =
                self.attachment.cache.capture(&mut leader.begin(None).map_err(kv_error)?).await?;
            let glance = coordinator.glance_at_stream(leader).await.map_err(kv_error)?;
            let is_over = glance.backlog_bytes > bytes_max;
            let weed = |slots: &mut Slots| {
                slots.lose_salvaged(&glance);
                Ok(self.weed(slots, is_over && has_trimmed))
            };
            let (live, has_lost) = self.change(weed).await?;
            let through = trimmable(&glance, &live, capture.is_some());
            if glance.backlog_bytes > 0 || glance.entries.len() > leader.layout().partitions().len()
            {
                coordinator.trim_stream(leader, &through).await.map_err(kv_error)?;
            }
            if let Some(capture) = capture.filter(|_| live.is_empty()) {
                self.end_capture(capture);
            }
            if !is_over || has_trimmed && !has_lost {
                return Ok(());
            }
            has_trimmed = true;
        }
    }

    /// Frees the slots of holders that have gone. Gives those that are not lost, and says whether one has just been.
    fn weed(&self, slots: &mut Slots, is_over_limit: bool) -> (Vec<Slot>, bool) {
        let (now, upkeep) = (self.backend.env.now(), &self.attachment.stream);
        for (name, slot) in slots.by_name.clone() {
            if let Some(gone) =
                slot.holder.filter(|&it| now - upkeep.heard_at(it, now) >= ABSENCE_MAX)
            {
                slots.release(&name, gone);
            }
        }
        let live = slots.by_name.iter_mut().filter(|it| !it.1.is_lost && is_over_limit);
        let slowest = live.min_by_key(|it| it.1.progress.as_ref().map(|it| it.restart.position));
        let has_lost = slowest.is_some();
        if let Some((name, slot)) = slowest {
            tracing::warn!(tenant = %self.account.tenant, slot = name, "a replication slot is lost to its backlog");
            slot.is_lost = true;
        }
        (slots.by_name.values().filter(|it| !it.is_lost).cloned().collect(), has_lost)
    }

    /// It waits for the tables' writers, and the backlog is trimmed meanwhile.
    fn end_capture(&self, capture: u64) {
        if std::mem::replace(&mut self.attachment.stream.0.lock().is_ending_capture, true) {
            return;
        }
        self.spawn(move |home| {
            Box::pin(async move {
                _ = home.switch_capture(CaptureStep::End(capture)).await;
                home.attachment.stream.0.lock().is_ending_capture = false;
                home.tend_soon(false);
            })
        });
    }
}

/// STREAM-6. A slot that is made later will need a run that is being staged now.
fn trimmable(glance: &StreamCut, live: &[Slot], is_capturing: bool) -> BTreeMap<PartitionId, u64> {
    let is_staging = |origin| is_capturing && glance.staged.iter().any(|it| it.0 == origin);
    let through = |(&origin, entries): (&PartitionId, &std::ops::Range<u64>)| {
        let needed = |slot: &Slot| slot.progress.as_ref()?.restart.after.get(&origin).copied();
        let through = match live.iter().map(needed).min() {
            Some(least) => least?,
            None => Some(entries.end).filter(|_| !is_staging(origin))?,
        };
        Some((origin, through.min(entries.end)))
    };
    glance.entries.iter().filter_map(through).collect()
}
