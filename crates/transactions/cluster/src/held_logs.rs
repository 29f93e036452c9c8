//! What the archiver needs of a node's logs. `multiraft/src/host/held_log.rs` has the rules.

use std::sync::Arc;

use rookery_layout::PartitionId;
use rookery_multiraft::{Event, HeldLog};
use rookery_storage::Log;

use crate::Cluster;

impl Cluster {
    /// Says whether tenants' logs are to be kept until they have been archived.
    pub fn hold_logs(&self, holds: bool) {
        self.tell(Event::HoldLogs(holds));
    }

    pub fn note_archived(&self, indexes: Vec<(PartitionId, u64)>) {
        self.tell(Event::Archived(indexes));
    }

    pub async fn held_logs(&self) -> Vec<HeldLog> {
        self.ask(|host| host.held_logs()).await
    }

    /// For [`HeldLog::read`].
    pub fn log(&self) -> Arc<dyn Log> {
        self.disk.log.clone()
    }

    /// After a restart, only a leader can say which of the last entries were committed.
    pub async fn wake_replicas_with_logs(&self) {
        for partition in self.ask(|host| host.unread_logs()).await {
            self.tell(Event::Want { partition });
        }
    }
}
