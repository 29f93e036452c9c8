//! What the archiver and a move need of a node's logs. `multiraft/src/host/held_log.rs` has the rules.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_multiraft::{Event, HeldLog, Shadowing};
use rookery_storage::{Log, Store};
use rookery_transaction::Leader;
use tokio::sync::Notify;

use crate::{Cluster, POLL_INTERVAL};

const ARCHIVE_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Archiving {
    is_on: AtomicBool,
    awaited: Notify,
}

impl Cluster {
    /// Says whether tenants' logs are to be kept until the archiver lets go of them.
    pub fn hold_logs(&self, holds: bool) {
        self.archiving.is_on.store(holds, Relaxed);
        self.tell(Event::HoldLogs(holds));
        self.hurry_archiver();
    }

    pub fn note_archived(&self, indexes: Vec<(PartitionId, u64)>) {
        self.tell(Event::Archived(indexes));
    }

    /// Has the archiver begin its next round now.
    pub fn hurry_archiver(&self) {
        self.archiving.awaited.notify_one();
    }

    /// For the archiver.
    pub async fn archive_awaited(&self) {
        self.archiving.awaited.notified().await;
    }

    /// For a leader whose replica is about to be removed. If all the others have just been filled from
    /// snapshots, no other log has the entries before those.
    pub(crate) async fn await_archived(&self, leader: &Leader) {
        let (partition, index) = (leader.partition(), leader.state().applied.index);
        let deadline = self.env.now() + ARCHIVE_PATIENCE;
        while self.archiving.is_on.load(Relaxed)
            && self.env.now() < deadline
            && self.ask(move |host| host.holds_for_archive(partition, index)).await
        {
            self.hurry_archiver();
            self.env.sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn held_logs(&self) -> Vec<HeldLog> {
        self.ask(|host| host.held_logs()).await
    }

    pub async fn held_log(&self, partition: PartitionId) -> Option<HeldLog> {
        self.ask(move |host| host.held_log(partition)).await
    }

    /// Keeps the log of this node's replica after an index, while a move lasts.
    pub fn hold_for_move(&self, partition: PartitionId, at: Shadowing, after: u64) {
        self.tell(Event::HoldForMove(partition, at, after));
    }

    /// For temporary files.
    pub fn store(&self) -> Arc<dyn Store> {
        self.disk.store.clone()
    }

    /// The index of the last entry of each replica here. It wakes none.
    pub async fn log_ends(&self) -> Vec<(PartitionId, u64)> {
        self.ask(|host| host.log_ends()).await
    }

    /// For [`HeldLog::read`].
    pub fn log(&self) -> Arc<dyn Log> {
        self.disk.log.clone()
    }

    /// After a restart, only a leader can say which of the last entries were committed. This asks for one
    /// for each replica that has entries, has applied none yet and `is_meant`, and returns those.
    pub async fn wake_unread(&self, is_meant: impl Fn(&PartitionId) -> bool) -> Vec<PartitionId> {
        let mut unread = self.ask(|host| host.unread_logs()).await;
        unread.retain(is_meant);
        unread.iter().for_each(|&partition| self.tell(Event::Want { partition }));
        unread
    }
}
