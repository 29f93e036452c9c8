//! The rival in a race: in a whole tenant, plain queries take no lock unless their rows are expected to be written.
//!
//! One that is not expected to write keeps its first view. Any other checks its reads whenever it goes on
//! to a later view (R3), and locks them to commit.

use std::sync::{Arc, LazyLock};

use rookery_kv as kv;
use rookery_multiraft::View;

use super::{Mode, UNLOCKED_READS_MAX};
use crate::LocalTransaction;
use crate::locks::LockRequest;
use crate::read::Reader;

/// It spares readers their waits, and aborts writers that never retry. See `journal/reads-without-locks.md`.
pub(super) static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("ROOKERY_UNLOCKED_READS").is_some());

#[derive(Default)]
pub(super) struct UnlockedReads {
    reads: Vec<LockRequest>,
    /// They all hold in it.
    view: Option<Arc<View>>,
}

impl LocalTransaction {
    pub(super) async fn acquire_optimistically(
        &mut self,
        claim: LockRequest,
    ) -> kv::Result<Arc<View>> {
        let is_predicted = self.advice.is_guess
            || self.advice.upgrades.iter().flatten().any(|it| it.index == claim.index);
        let has_room = self.unlocked.reads.len() < UNLOCKED_READS_MAX;
        if !(self.advice.is_plain_read && claim.reads_rows() && has_room)
            || is_predicted
            || self.reads_one_view()
        {
            let view = self.take(claim).await?;
            return self.validate(view).await;
        }
        if matches!(self.mode, Mode::Reading)
            && self.advice.patience.is_zero()
            && self.unlocked.reads.is_empty()
        {
            self.leader.ask_to_give_way(&mut *self.leader.lock()?, self.owner);
            return self.take(claim).await;
        }
        let view = self.peek()?;
        let view = self.validate(view).await?;
        self.unlocked.reads.push(claim);
        self.unlocked.view = Some(view.clone());
        Ok(view)
    }

    pub(crate) async fn validate(&mut self, view: Arc<View>) -> kv::Result<Arc<View>> {
        if let Some(former) =
            self.unlocked.view.as_ref().filter(|it| it.state.applied != view.state.applied)
        {
            let (then, now) =
                (Reader::committed(&self.leader, former), Reader::committed(&self.leader, &view));
            for read in &self.unlocked.reads {
                if !then.agrees_with(&now, read).await? {
                    return Err(kv::Error::StaleRead(None));
                }
            }
            self.unlocked.view = Some(view.clone());
        }
        Ok(view)
    }

    pub(super) async fn lock_reads(&mut self) -> kv::Result<()> {
        for read in self.unlocked.reads.clone() {
            self.take(read).await?;
        }
        let view = self.peek()?;
        self.validate(view).await?;
        self.unlocked = UnlockedReads::default();
        Ok(())
    }
}
