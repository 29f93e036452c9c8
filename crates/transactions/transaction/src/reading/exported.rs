//! Letting other transactions read the view that one keeps, for `pg_export_snapshot`.
//!
//! It can be imported for as long as that transaction is open, at the leader that has it, even if that no longer
//! leads or has another layout.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use rookery_kv as kv;
use rookery_layout::{Account, Layout, PartitionId, TenantId};
use rookery_multiraft::View;

use crate::commit::anchor_guard::LAYOUT;
use crate::commit::outcome::decode;
use crate::leader::Shared;
use crate::reading::read::Reader;
use crate::transfer::venue::Venue;
use crate::{AnchorGuard, GlobalTxnId, Leader, LocalTransaction};

/// By the id of each snapshot. There is one at most for each transaction that is open.
pub(crate) type ExportedViews = BTreeMap<u128, Export>;

pub(crate) struct Export {
    tenant: Option<TenantId>,
    layout: Arc<Layout>,
    view: Weak<View>,
}

impl GlobalTxnId {
    pub fn snapshot_id(self) -> u128 {
        u128::from(self.anchor.0) << u64::BITS | u128::from(self.id)
    }

    pub fn of_snapshot(id: u128) -> GlobalTxnId {
        GlobalTxnId { anchor: PartitionId((id >> u64::BITS) as u64), id: id as u64 }
    }
}

impl Shared {
    fn export(&self, id: u128, account: Option<Account>) -> Option<(Arc<Layout>, Arc<View>)> {
        let is_open = self.readers.viewers.contains(&GlobalTxnId::of_snapshot(id));
        let is_own = |it: &&Export| is_open && it.tenant == account.map(|it| it.tenant);
        let Export { layout, view, .. } = self.readers.exported.get(&id).filter(is_own)?;
        Some((layout.clone(), view.upgrade()?))
    }
}

impl Leader {
    pub fn has_export(&self, id: u128, account: Account) -> bool {
        self.check_tenant(Some(account)).is_ok()
            && self.shared().export(id, Some(account)).is_some()
    }

    /// Begins a transaction that reads the view which was exported here under this id, or a part of `owner` that does.
    /// It is anchored nowhere, and the guard has the layout of that view.
    pub fn begin_on_export(
        self: &Arc<Self>,
        id: u128,
        owner: Option<GlobalTxnId>,
        account: Account,
    ) -> kv::Result<Option<(LocalTransaction, AnchorGuard)>> {
        let mut shared = self.shared();
        let Some((layout, view)) = shared.export(id, Some(account)) else { return Ok(None) };
        let mut transaction = self.open_transaction(&mut shared, owner, Some(account))?;
        let owner = transaction.owner();
        if shared.deposed {
            shared.transactions.open.remove(&owner);
        }
        shared.readers.viewers.insert(owner);
        self.note_view(&mut shared, owner, true);
        transaction.read_exported_view(view);
        Ok(Some((transaction, AnchorGuard::new(self, owner, layout))))
    }
}

impl LocalTransaction {
    /// For one that has only read. A part of a larger transaction must have given way.
    pub async fn export_view(&mut self) -> kv::Result<()> {
        self.try_here(|shared| self.leader.ask_to_give_way(shared, self.owner()))?;
        // FIRST-4.
        let has_given_way =
            |it: &mut Shared| (!it.locks.is_to_give_way(self.owner())).then_some(());
        _ = self.leader.until(has_given_way).await;
        let view = self.peek()?;
        if let Venue::StandIn(stand_in) = self.venue_of(&view) {
            return stand_in.export_view().await;
        }
        if !self.reads_one_view() {
            return Err(kv::Error::LeaderLost);
        }
        let row = Reader::committed(&self.leader, &view).get(LAYOUT, &[]).await?;
        let layout = row.map(|row| decode::<Arc<Layout>>(&row)).transpose()?;
        let layout = layout.unwrap_or_else(|| Layout::whole(self.leader.partition()).into());
        let shared = &mut *self.leader.lock_for(self.owner())?;
        let open = Vec::from_iter(shared.readers.viewers.iter().map(|it| it.snapshot_id()));
        shared.readers.exported.retain(|id, _| open.contains(id));
        let (tenant, view) = (self.account.map(|it| it.tenant), Arc::downgrade(&view));
        shared.readers.exported.insert(self.owner().snapshot_id(), Export { tenant, layout, view });
        Ok(())
    }

    /// Notes the view that was exported here under this id and the present layout, and says whether there is one.
    pub fn import_view(&mut self, id: u128) -> kv::Result<bool> {
        let shared = self.leader.lock()?;
        let export =
            shared.export(id, self.account).filter(|it| it.0.version == shared.layout.version);
        self.candidate = export.map(|it| it.1);
        Ok(self.candidate.is_some())
    }
}
