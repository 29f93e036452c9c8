//! What a summary needs beside its own transaction: a snapshot, and to hear whom it holds up. See `rookery_sql::SummaryMode`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use rookery_coordinator::{Begun, TenantTransaction};
use rookery_kv::{self as kv, Access, IndexId, Transaction};
use rookery_layout::Account;
use rookery_sql::{SnapshotReader, SummaryMode};
use rookery_transaction::{GlobalTxnId, Leader};

use crate::Backend;
use crate::step::Open;

struct Snapshot(TenantTransaction);

impl SnapshotReader for Snapshot {
    fn kv(&mut self) -> &mut dyn Transaction {
        self.0.kv()
    }
}

impl Open {
    /// Before each run of a step. The transaction `is_unseen` if its client has had no answer from it.
    pub fn allow_summaries(&mut self, mode: Option<SummaryMode>, is_unseen: bool) {
        let summaries = &mut self.state.summaries;
        summaries.may_begin_again = is_unseen;
        summaries.mode = mode.filter(|_| is_unseen).unwrap_or(SummaryMode::Locks);
        // At another anchor it would begin from the start.
        if mode != Some(SummaryMode::LocksAtFirst) {
            self.kv.pin_anchor();
        }
    }

    /// SUMMARY-1.
    pub fn note_whether_alone(&mut self, is_alone: bool) {
        if !is_alone {
            self.state.summaries.mode = SummaryMode::Locks;
        }
    }
}

impl Backend {
    pub(crate) async fn open_snapshot(
        &self,
        leader: &Arc<Leader>,
        account: Account,
    ) -> kv::Result<Box<dyn SnapshotReader>> {
        let Begun::Here(mut reader) = self.coordinator.begin(leader, account, false).await? else {
            return Err(kv::Error::StaleLayout);
        };
        reader.open_statement().await?;
        reader.declare_read_only();
        reader.kv().export_snapshot().await?.ok_or(kv::Error::LeaderLost)?;
        reader.confirm().await?;
        Ok(Box::new(Snapshot(reader)))
    }

    pub(crate) fn ticks(&self, period: Duration) -> BoxStream<'static, ()> {
        let env = self.env.clone();
        futures::stream::repeat(()).then(move |()| env.sleep(period)).boxed()
    }

    pub(crate) fn held_up_writers(
        &self,
        (holder, leader): (GlobalTxnId, Arc<Leader>),
        period: Duration,
    ) -> BoxStream<'static, Vec<(IndexId, Access)>> {
        let coordinator = self.coordinator.clone();
        let ask = move |()| {
            let (coordinator, leader) = (coordinator.clone(), leader.clone());
            async move { coordinator.held_up_writers(&leader, holder).await }
        };
        self.ticks(period).then(ask).boxed()
    }
}
