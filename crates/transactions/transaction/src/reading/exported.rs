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
use crate::transfer::forwarded::ForwardedCall;
use crate::transfer::forwarding::is_remote;
use crate::{GlobalTxnId, LocalTransaction};

/// By the id of each snapshot. There is one at most for each transaction that is open.
pub(crate) type ExportedViews = BTreeMap<u128, (LayoutVersion, Weak<View>)>;

impl GlobalTxnId {
    pub fn snapshot_id(self) -> u128 {
        u128::from(self.anchor.0) << u64::BITS | u128::from(self.id)
    }
}

impl LocalTransaction {
    /// For one that has only read. A part of a larger transaction must have given way.
    pub async fn export_view(&mut self) -> kv::Result<()> {
        if let Some(mut shared) = self.leader.lock_unless_moved()? {
            self.leader.ask_to_give_way(&mut shared, self.owner());
        }
        let view = self.peek()?;
        if is_remote(&view) {
            let exported = self.forward_if_known(ForwardedCall::ExportView).await?;
            return exported.map(drop).ok_or(kv::Error::LeaderMoved);
        }
        if !self.reads_one_view() {
            return Err(kv::Error::LeaderLost);
        }
        let row = Reader::committed(&self.leader, &view).get(LAYOUT, &[]).await?;
        let layout = row.map(|row| decode::<Arc<Layout>>(&row)).transpose()?;
        let layout = layout.map(|it| it.version).unwrap_or_default();
        let shared = &mut *self.leader.lock_for(self.owner())?;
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
