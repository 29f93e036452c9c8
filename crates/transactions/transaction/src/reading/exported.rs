//! Letting other transactions read the view that one keeps, for `pg_export_snapshot`.
//!
//! It can be imported for as long as that transaction is open, its leader leads, and the layout stays.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use rookery_kv as kv;
use rookery_layout::{Layout, LayoutVersion};
use rookery_multiraft::View;

use crate::commit::anchor_guard::LAYOUT;
use crate::commit::outcome::decode;
use crate::reading::read::Reader;
use crate::{GlobalTxnId, LocalTransaction};

/// By the id of each snapshot. There is one at most for each transaction that is open.
pub(crate) type ExportedViews = BTreeMap<u128, (LayoutVersion, Weak<View>)>;

impl GlobalTxnId {
    pub fn snapshot_id(self) -> u128 {
        u128::from(self.anchor.0) << u64::BITS | u128::from(self.id)
    }
}

impl LocalTransaction {
    /// It must have given way, or be read-only.
    pub async fn export_view(&mut self) -> kv::Result<()> {
        let view = self.peek()?;
        if !self.reads_one_view() {
            return Err(kv::Error::LeaderLost);
        }
        let row = Reader::committed(&self.leader, &view).get(LAYOUT, &[]).await?;
        let layout = row.map(|row| decode::<Arc<Layout>>(&row)).transpose()?;
        let layout = layout.map(|it| it.version).unwrap_or_default();
        let shared = &mut *self.leader.lock()?;
        let open = Vec::from_iter(shared.readers.viewers.iter().map(|it| it.snapshot_id()));
        shared.readers.exported.retain(|id, _| open.contains(id));
        shared.readers.exported.insert(self.owner().snapshot_id(), (layout, Arc::downgrade(&view)));
        Ok(())
    }

    /// Notes the view that was exported here under this id, and says whether there is one.
    pub fn import_view(&mut self, id: u128) -> kv::Result<bool> {
        let shared = self.leader.lock()?;
        let is_open = shared.readers.viewers.iter().any(|it| it.snapshot_id() == id);
        let exported =
            shared.readers.exported.get(&id).filter(|it| is_open && it.0 == shared.layout.version);
        self.candidate = exported.and_then(|it| it.1.upgrade());
        Ok(self.candidate.is_some())
    }
}
