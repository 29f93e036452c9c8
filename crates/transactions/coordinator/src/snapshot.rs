//! Giving way across partitions.
//!
//! A transaction that has only read takes its snapshot while it still holds its locks, so the
//! snapshot agrees with all that it has read. It closes every partition's gate, waits until they
//! are empty, notes each view, and reopens them. Writers pause for about one commit.
//!
//! Only when every gate proves to have stayed closed, under the one true leader, are the views one
//! state (hazard H4). Otherwise the attempt is void, and is made again. If the gates were slow to empty,
//! the next may keep them closed for longer, so that a snapshot is taken however slow commits are.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rookery_kv::{self as kv, SchemaVersion};
use rookery_runtime::NodeId;
use rookery_runtime::panic::Mutex;
use rookery_transaction::{GlobalTxnId, YieldRequest};
use tokio::sync::Notify;

use crate::Coordinator;
use crate::branches::{Branches, Mode};
use crate::op::{Answer, Op};
use crate::participant::Notice;

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(2);
/// How long an attempt may keep the gates closed: the first, a later one as a multiple of what the
/// last took, and any.
const CLOSURE_MIN: Duration = Duration::from_millis(200);
const CLOSURE_GROWTH: u32 = 4;
const CLOSURE_MAX: Duration = Duration::from_secs(10);

/// A party where both its statements and a nudge can reach it, one at a time.
pub(crate) struct SharedBranches {
    pub branches: tokio::sync::Mutex<Branches>,
    pub signals: Arc<Signals>,
}

/// What can be learned of a party without waiting for it.
#[derive(Default)]
pub(crate) struct Signals {
    nudged: AtomicBool,
    /// The transaction is over, so a nudge must let go of the party.
    pub ended: Notify,
    /// The catalog's version in the snapshot, while there is one.
    pub schema: Mutex<Option<SchemaVersion>>,
}

impl Signals {
    pub fn is_nudged(&self) -> bool {
        self.nudged.load(Ordering::Relaxed)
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
                && !cell.signals.nudged.swap(true, Ordering::Relaxed)
            {
                let mut branches = cell.branches.lock().await;
                // It will not be nudged again, so if it cannot give way it must go.
                let given = {
                    let giving_way = pin!(branches.give_way());
                    tokio::select! {
                        biased;
                        () = cell.signals.ended.notified() => return,
                        given = env.contain(giving_way) => given,
                    }
                };
                if let Err(error) = given.unwrap_or(Err(kv::Error::Panicked)) {
                    branches.disband(error);
                }
            }
        });
    }
}

impl Branches {
    /// If a partition is lost meanwhile, the transaction ends, which also frees the writer.
    pub async fn give_way(&mut self) -> kv::Result<()> {
        if self.mode != Mode::Reading {
            return Ok(());
        }
        let (all, env) = (self.layout.partitions(), self.terms.coordinator.env.clone());
        let to_all = |op: Op| all.iter().map(|&partition| (partition, op.clone())).collect();
        // Leaders are found and woken before any gate is closed.
        if self.members.len() < all.len() {
            self.attempt(to_all(Op::Flush)).await?;
        }
        let mut closure = CLOSURE_MIN;
        loop {
            let (began, close) = (env.now(), Op::CloseGate(closure));
            let closed = self.attempt(to_all(close)).await?.iter().all(Answer::is_true);
            if closed {
                self.attempt(to_all(Op::OpenView)).await?;
            }
            if self.attempt(to_all(Op::ReopenGate)).await?.iter().all(Answer::is_true) && closed {
                break;
            }
            let took = env.now() - began;
            closure = (took * CLOSURE_GROWTH).clamp(closure, CLOSURE_MAX);
            // Writers get at least as long as they were held up.
            env.sleep(took.max(RETRY_PAUSE_MIN)).await;
        }
        *self.signals.schema.lock() = self.here()?.noted_schema();
        self.mode = Mode::Snapshot;
        self.attempt(to_all(Op::KeepView)).await?;
        self.anchor_guard.iter().for_each(|anchor_guard| anchor_guard.leave());
        Ok(())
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
