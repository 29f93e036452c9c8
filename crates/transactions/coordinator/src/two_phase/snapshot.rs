//! Giving way across partitions.
//!
//! A transaction that has only read takes its snapshot while it still holds its locks, so the
//! snapshot agrees with all that it has read. The snapshot is the commits up to one timestamp, and
//! writers go on while it is taken. Each round goes to every partition (`transaction/src/commit/capture.rs`):
//!
//! 1. *Begin*, at a timestamp that lies a little ahead. A partition that is past it names a later one.
//! 2. *Seal*, which waits for the commits that may have an earlier timestamp.
//! 3. *Complete*, which lays those over the view of round 1, and proves that the one true leader has.
//!
//! Even a reader that has touched only one partition takes them all. It may go on to any, and could then only be
//! aborted. A lone query can begin again unnoticed, and so [reads its anchor's view](Branches::read_local_view).
//!
//! Most readers end sooner than those rounds would. So a young one first gets a *grace*, as long as the last
//! snapshot took. As in the ski rental problem, the writer then waits at most twice as long as it had to.
//!
//! Snapshots slow a busy tenant down, so that more of its readers are late and take one. To break that circle, a grace
//! and a reader's patience both grow with the number of snapshots that are under way.
//!
//! A bulk load is too large to lay over a view. If no attempt
//! succeeds, it closes every gate, waits until they are empty, notes each view, and reopens them. Writers then
//! pause for about one commit. If the gates were slow to empty, the next attempt may keep them closed
//! for longer, so that a snapshot is taken however slow commits are.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rookery_kv::{self as kv, SchemaVersion};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Moment, NodeId, SharedEnv};
use rookery_transaction::{
    GlobalTxnId, Leader, LocalTransaction, SnapshotStep, Timestamp, YieldRequest,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::Coordinator;
use crate::two_phase::branches::{Branches, LocalView, Mode};
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::participant::Notice;

/// The three of a capture, one to join the partitions, and one to free the locks.
const ROUNDS: u32 = 5;
const GRACE_MAX: Duration = Duration::from_millis(50);
/// A reader that is older than so many snapshots take gets no grace.
const SNAPSHOTS_PER_YOUTH: u32 = 3;
const RELUCTANCE_MAX: u32 = 10;
const CAPTURE_ATTEMPTS: u32 = 4;
/// How far ahead the first attempt's timestamp lies. Each later one's lies twice as far.
const LEAD_MIN: Duration = Duration::from_millis(10);
/// A partition waits this many leads for the seal (SNAPSHOT-2).
const LEADS_PER_SEAL: u32 = 4;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(2);
/// How long an attempt may keep the gates closed: the first, a later one as a multiple of what the
/// last took, and any.
const CLOSURE_MIN: Duration = Duration::from_millis(200);
const CLOSURE_GROWTH: u32 = 4;
const CLOSURE_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Round {
    Begin { at: Timestamp, lead: Duration },
    Seal,
    Complete,
    Abandon,
}

impl Round {
    pub async fn answer(self, part: &mut LocalTransaction) -> kv::Result<Answer> {
        let step = match self {
            Round::Begin { at, lead } => SnapshotStep::BeginCapture(at, lead * LEADS_PER_SEAL),
            Round::Seal => SnapshotStep::SealCapture,
            Round::Complete => SnapshotStep::CompleteCapture,
            Round::Abandon => SnapshotStep::AbandonCapture,
        };
        Ok(match (self, take_step(part, step).await?) {
            (Round::Begin { lead, .. }, Answer::Flag(false)) => {
                Answer::Later(part.timestamp_after(lead * 2))
            }
            (_, answer) => answer,
        })
    }
}

pub(crate) async fn take_step(
    part: &mut LocalTransaction,
    step: SnapshotStep,
) -> kv::Result<Answer> {
    Box::pin(part.take_snapshot_step(step)).await.map(Answer::Flag)
}

/// A transaction's branches, where both its statements and a request to give way can reach them, one at a time.
pub(crate) struct SharedBranches {
    pub branches: tokio::sync::Mutex<Branches>,
    pub signals: Arc<Signals>,
    pub began: Moment,
    /// What a snapshot was expected to take then.
    pub snapshot_time: Duration,
    pub anchor: Arc<Leader>,
}

/// How many times as long as usual it is worth waiting, before another snapshot is begun.
pub(crate) fn reluctance(anchor: &Leader) -> u32 {
    RELUCTANCE_MAX.min(1 + anchor.snapshots_under_way() as u32)
}

impl SharedBranches {
    fn grace(&self, now: Moment) -> Duration {
        let cost = self.snapshot_time * reluctance(&self.anchor);
        (cost * SNAPSHOTS_PER_YOUTH).saturating_sub(now - self.began).min(cost)
    }

    /// It will not be nudged again, so if it cannot give way it must go.
    async fn give_way(&self, env: &SharedEnv, branches: &mut Branches) {
        let given = {
            let giving_way = pin!(branches.give_way());
            tokio::select! {
                biased;
                () = self.signals.ended.notified() => return,
                given = env.contain(giving_way) => given,
            }
        };
        if let Err(error) = given.unwrap_or(Err(kv::Error::Panicked)) {
            branches.disband(error);
        }
    }
}

/// What can be learned of a party without waiting for it.
#[derive(Default)]
pub(crate) struct Signals {
    is_in_the_way: AtomicBool,
    /// And its grace is over.
    nudged: AtomicBool,
    /// FENCE-3. It is a writer only for its advisory locks.
    only_locks: AtomicBool,
    pub has_remote_branch: AtomicBool,
    pub has_serial_lock: AtomicBool,
    /// The transaction is over, so a nudge must let go of the party.
    pub ended: Notify,
    /// The catalog's version in the snapshot, while there is one.
    pub schema: Mutex<Option<SchemaVersion>>,
}

impl Signals {
    pub fn is_nudged(&self) -> bool {
        self.nudged.load(Ordering::Relaxed)
    }

    pub fn only_locks(&self) -> bool {
        self.only_locks.load(Ordering::Relaxed)
    }

    pub fn set_only_locks(&self, only_locks: bool) {
        self.only_locks.store(only_locks, Ordering::Relaxed);
    }
}

impl Coordinator {
    /// How a partition tells `owner`, which is anchored on `node`, that it is in a writer's way.
    pub(crate) fn nudge(self: &Arc<Self>, node: NodeId, owner: GlobalTxnId) -> YieldRequest {
        let coordinator = self.clone();
        Arc::new(move || coordinator.notify(node, &Notice::GiveWay(owner)))
    }

    pub(crate) fn nudged(&self, owner: GlobalTxnId) {
        let cell = self.anchored.lock().get(&owner).cloned();
        let Some(cell) = cell else { return };
        let env = self.env.clone();
        // On a task of its own, since a nudge may come from under a leader's mutex.
        self.env.spawn(async move {
            if let Some(cell) = cell.upgrade()
                && !cell.signals.is_in_the_way.swap(true, Ordering::Relaxed)
            {
                let grace = cell.grace(env.now());
                if !grace.is_zero()
                    && env.timeout(grace, cell.signals.ended.notified()).await.is_ok()
                {
                    return;
                }
                cell.signals.nudged.store(true, Ordering::Relaxed);
                cell.give_way(&env, &mut *cell.branches.lock().await).await;
            }
        });
    }

    /// [`Coordinator::nudge`] for the anchor's own part. Once that is a writer, only a fence uses it (FENCE-3).
    pub(crate) fn nudge_at_anchor(
        self: &Arc<Self>,
        owner: GlobalTxnId,
        signals: Arc<Signals>,
    ) -> YieldRequest {
        let coordinator = self.clone();
        Arc::new(move || {
            if !signals.only_locks() {
                return coordinator.notify(coordinator.me(), &Notice::GiveWay(owner));
            }
            let (coordinator, env) = (coordinator.clone(), &coordinator.env);
            env.spawn(async move {
                let Some(cell) = coordinator.anchored_here(owner) else { return };
                // It is asked again and again, but must not miss the gap between two calls.
                let mut branches = cell.branches.lock().await;
                if cell.signals.only_locks() {
                    cell.signals.set_only_locks(false);
                    (branches.mode, branches.has_kept_locks) = (Mode::Reading, true);
                    cell.give_way(&coordinator.env, &mut branches).await;
                }
            });
        })
    }
}

impl Branches {
    /// If a partition is lost meanwhile, the transaction ends, which also frees the writer.
    pub async fn give_way(&mut self) -> kv::Result<()> {
        if self.mode != Mode::Reading {
            return Ok(());
        }
        // Leaders are found and woken before any commit waits for them.
        if self.members.len() < self.layout.partitions().len() {
            let began = self.terms.coordinator.env.now();
            let round = self.ask_everywhere(Op::Flush).await;
            let expected = (self.terms.coordinator.env.now() - began) * ROUNDS;
            *self.terms.site.snapshot_time.lock() = round.map(|_| expected.min(GRACE_MAX))?;
        }
        if self.capture(Round::Complete).await?.is_none() {
            self.note_views_behind_gates().await?;
        }
        self.keep_noted_views().await
    }

    /// For one that has read nothing, and can begin again. Says whether it now reads only its anchor's view.
    pub fn read_local_view(&mut self) -> bool {
        let may = self.mode == Mode::Reading && self.members.len() == 1;
        let Some(schema) = self.here().ok().filter(|_| may).and_then(|it| it.read_local_view())
        else {
            return false;
        };
        *self.signals.schema.lock() = Some(schema);
        (self.mode, self.local_view) = (Mode::Snapshot, Some(LocalView::Kept));
        self.anchor_guard.iter().for_each(|anchor_guard| anchor_guard.leave());
        true
    }

    /// LOCAL-1.
    pub async fn leave_local_view(&mut self) -> kv::Result<()> {
        match self.local_view {
            None => return Ok(()),
            Some(LocalView::Lost) => return Err(kv::Error::StaleLayout),
            Some(LocalView::Kept) => self.local_view = Some(LocalView::Lost),
        }
        self.anchor_guard.as_ref().ok_or(kv::Error::StaleLayout)?.rejoin().await?;
        self.here()?.leave_local_view().await?;
        *self.signals.schema.lock() = None;
        (self.mode, self.local_view) = (Mode::Reading, None);
        Ok(())
    }

    /// See [`kv::Transaction::export_snapshot`].
    pub async fn export_snapshot(&mut self) -> kv::Result<Option<u128>> {
        self.leave_local_view().await?;
        self.give_way().await?;
        if self.mode != Mode::Snapshot {
            return Ok(None);
        }
        self.ask_everywhere(Op::ExportView).await.map(|_| Some(self.terms.owner.snapshot_id()))
    }

    /// For one that has read nothing. Says whether every partition still has that snapshot.
    pub async fn import_snapshot(&mut self, id: u128) -> kv::Result<bool> {
        if self.mode != Mode::Reading || !self.all_agree(Op::ImportView(id)).await? {
            return Ok(false);
        }
        self.keep_noted_views().await.map(|()| true)
    }

    async fn keep_noted_views(&mut self) -> kv::Result<()> {
        *self.signals.schema.lock() = self.here()?.noted_schema();
        self.mode = Mode::Snapshot;
        self.ask_everywhere(Op::KeepView).await?;
        self.anchor_guard.iter().for_each(|anchor_guard| anchor_guard.leave());
        Ok(())
    }

    async fn ask_everywhere(&mut self, op: Op) -> kv::Result<Vec<Answer>> {
        self.attempt(self.layout.partitions().into_iter().map(|it| (it, op.clone())).collect())
            .await
    }

    async fn all_agree(&mut self, op: Op) -> kv::Result<bool> {
        Ok(self.ask_everywhere(op).await?.iter().all(Answer::is_true))
    }

    /// See [`Coordinator::cut_cleanly`].
    pub async fn cut_cleanly(&mut self) -> kv::Result<Option<(Timestamp, Range<Moment>)>> {
        let Some((at, during)) = self.capture(Round::Abandon).await? else { return Ok(None) };
        // TIME-3: no later leader may begin before it.
        self.ask_everywhere(Op::AdvanceClock(at)).await?;
        self.ask_everywhere(Op::Reconfirm).await.map(|_| Some((at, during)))
    }

    /// For one that has read nothing. From now on it reads the commits up to the timestamp that this returns, and
    /// every other commit has a greater one. Closed gates would show neither.
    pub async fn give_way_at_a_timestamp(&mut self) -> kv::Result<Option<Timestamp>> {
        if self.mode != Mode::Reading {
            return Ok(None);
        }
        self.ask_everywhere(Op::Flush).await?;
        let Some((at, _)) = self.capture(Round::Complete).await? else { return Ok(None) };
        // TIME-3.
        self.ask_everywhere(Op::AdvanceClock(at)).await?;
        self.ask_everywhere(Op::Reconfirm).await?;
        self.keep_noted_views().await.map(|()| Some(at))
    }

    /// If every partition has agreed to all rounds up to the `last`: their timestamp, and when the first was run.
    async fn capture(&mut self, last: Round) -> kv::Result<Option<(Timestamp, Range<Moment>)>> {
        let mut at = Timestamp::ZERO;
        for lead in (0..CAPTURE_ATTEMPTS).map(|attempt| LEAD_MIN * (1 << attempt)) {
            at = at.max(self.here()?.timestamp_after(lead));
            let start = self.terms.coordinator.env.now();
            let begun = self.ask_everywhere(Op::Capture(Round::Begin { at, lead })).await?;
            let during = start..self.terms.coordinator.env.now();
            if begun.iter().all(Answer::is_true)
                && self.all_agree(Op::Capture(Round::Seal)).await?
                && self.all_agree(Op::Capture(last)).await?
            {
                tracing::debug!("a snapshot is taken at a timestamp");
                return Ok(Some((at, during)));
            }
            self.ask_everywhere(Op::Capture(Round::Abandon)).await?;
            for answer in begun {
                if let Answer::Later(later) = answer {
                    at = at.max(later);
                }
            }
        }
        Ok(None)
    }

    async fn note_views_behind_gates(&mut self) -> kv::Result<()> {
        let (env, mut closure) = (self.terms.coordinator.env.clone(), CLOSURE_MIN);
        loop {
            let began = env.now();
            let closed = self.all_agree(Op::CloseGate(closure)).await?;
            if closed {
                self.ask_everywhere(Op::OpenView).await?;
            }
            if self.all_agree(Op::ReopenGate).await? && closed {
                tracing::debug!("a snapshot is taken behind closed gates");
                return Ok(());
            }
            let took = env.now() - began;
            closure = (took * CLOSURE_GROWTH).clamp(closure, CLOSURE_MAX);
            // Writers get at least as long as they were held up.
            env.sleep(took.max(RETRY_PAUSE_MIN)).await;
        }
    }

    /// Locks the reads again everywhere, and checks that they are unchanged.
    pub async fn leave_snapshot(&mut self) -> kv::Result<()> {
        self.check()?;
        // Until this has succeeded, some members read the snapshot and some the present.
        self.doom = Some(kv::Error::Interrupted);
        let rejoined = self.anchor_guard.as_ref().expect("it is not doomed").rejoin().await;
        self.doom = None;
        let all = self.layout.partitions();
        let relocked = match rejoined {
            Ok(()) => self.broadcast(&all, Op::IntendToWrite).await,
            Err(error) => Err(error),
        };
        *self.signals.schema.lock() = None;
        relocked.map(drop).inspect_err(|error| self.disband(error.clone()))
    }
}
