//! Taking the locks of large tables without holding their writers up: ONLINE-3 and ONLINE-5.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_kv::{Access, IndexId, Wait};
use rookery_value::{Error, Result, SqlState};

use crate::Context;
use crate::catalog::{Name, Oid, Replication};
use crate::ddl::editor::{Editor, lock, table_in};
use crate::error::KvResult;

const PATIENCE: Duration = Duration::from_millis(15);
/// So that it ends even if the table always has a transaction that is longer than that.
const PATIENCE_PER_FAILURE: Duration = Duration::from_millis(2);
pub const PAUSE: Duration = Duration::from_millis(100);
const POLL_PAUSE: Duration = Duration::from_millis(1);
const POLLS_MAX: u32 = 4;
/// A table that is never without users cannot be had by polling. After so many failures it queues for each.
const POLLING_FAILURES_MAX: u32 = 8;

/// The attempts at one lock.
#[derive(Default)]
pub struct Attempts {
    pub failures: u32,
    waited: Duration,
}

impl Attempts {
    pub fn patience(failures: u32) -> Duration {
        PATIENCE + PATIENCE_PER_FAILURE * failures
    }

    /// Pauses after one has timed out, unless together they have lasted for `lock_timeout`.
    pub async fn pause(&mut self, context: &mut Context<'_>, timeout: Error) -> Result<()> {
        self.waited += Attempts::patience(self.failures) + PAUSE;
        self.failures += 1;
        if context.session.lock_timeout().is_some_and(|limit| self.waited > limit + PAUSE) {
            return Err(timeout);
        }
        context.session.sleep(PAUSE).await;
        Ok(())
    }
}

pub async fn claim(
    context: &mut Context<'_>,
    table: Oid,
    access: Access,
    wait: Wait,
) -> Result<bool> {
    context.kv.lock(IndexId::NAMES, &Name::new(table, "").key(), access, wait).await.sql()
}

/// It does not wait for that of a table which it has used: whoever has that waits for it, so that would be a deadlock.
pub async fn take_claim(context: &mut Context<'_>, table: Oid) -> Result<bool> {
    let wait = if context.has_locked_any_of_tree(table) { Wait::No } else { Wait::Yes };
    claim(context, table, Access::EXCLUSIVE, wait).await
}

impl Editor<'_, '_> {
    /// Says whether any of `entries` is a large table. It takes their claims, in one order.
    pub(in crate::ddl) async fn claim_large(&mut self, entries: &BTreeSet<Oid>) -> Result<bool> {
        let mut is_any_large = false;
        for &oid in entries {
            let table = table_in(self.context.catalog(), oid);
            if table.is_some_and(|it| {
                self.is_large(it) || it.is_partitioned() || it.logging.0.is_some()
            }) {
                take_claim(self.context, oid).await?;
                is_any_large = true;
            }
        }
        Ok(is_any_large)
    }

    pub(in crate::ddl) async fn lock_patiently(&mut self, entries: BTreeSet<Oid>) -> Result<()> {
        let (mut order, mut attempts) = (Vec::from_iter(entries), Attempts::default());
        let context = &mut *self.context;
        order
            .retain(|&oid| oid == Replication::ENTRY || table_in(context.catalog(), oid).is_some());
        loop {
            context.await_writes().await?;
            let savepoint = context.kv.savepoint();
            context.kv.change_lock_timeout(Some(Attempts::patience(attempts.failures)));
            let mut refusal = None;
            for (at, &entry) in order.iter().enumerate() {
                let locked = match at > 0 && attempts.failures < POLLING_FAILURES_MAX {
                    true => poll(context, entry).await,
                    false => lock(context, entry).await,
                };
                if let Err(error) = locked {
                    refusal = Some((at, error));
                    break;
                }
            }
            context.kv.change_lock_timeout(context.session.lock_timeout());
            let Some((at, error)) = refusal else {
                context.kv.release(savepoint);
                return Ok(());
            };
            if error.state != SqlState::LOCK_NOT_AVAILABLE {
                return Err(error);
            }
            context.kv.rollback_to(savepoint);
            context.kv.release(savepoint);
            context.await_writes().await?;
            order[..=at].rotate_right(1);
            attempts.pause(context, error).await?;
        }
    }
}

/// Its holders may be waiting for a table that this transaction has. To queue would be a deadlock, which could abort one of them.
async fn poll(context: &mut Context<'_>, entry: Oid) -> Result<()> {
    for _ in 0..POLLS_MAX {
        if context.lock_entry(entry, Access::EXCLUSIVE, Wait::No).await? {
            return Ok(());
        }
        context.session.sleep(POLL_PAUSE).await;
    }
    Err(Error::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout"))
}
