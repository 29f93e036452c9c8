//! What the services at a leader keep in memory, and pass on when it hands over (`succession`).
//!
//! CARRY-6. A service's state is exported when the locks are listed, and is logged with them. The successor
//!          keeps it until that service asks, and otherwise passes it on in turn.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use rookery_kv::{self as kv, ColumnId, cells};

use crate::Leader;

/// The number of each is that of its cell in the row of the list, so it never changes.
#[derive(Clone, Copy)]
pub enum ServiceKind {
    Notifications = 1,
    Predictions = 2,
    LockHistories = 3,
    /// From format 15.
    Watches = 4,
}

pub trait ServiceState: Send + Sync {
    /// It is called under the leader's mutex, so it must not call the leader.
    fn export(&self) -> Option<Vec<u8>>;
}

#[derive(Default)]
pub(crate) struct ServiceStates(BTreeMap<ColumnId, Entry>);

enum Entry {
    Inherited(Vec<u8>),
    Live(Weak<dyn ServiceState>),
}

impl Entry {
    fn into_bytes(self) -> Option<Vec<u8>> {
        match self {
            Entry::Inherited(bytes) => Some(bytes),
            Entry::Live(state) => state.upgrade().and_then(|it| it.export()),
        }
    }
}

impl ServiceStates {
    pub fn from_row(row: &[u8]) -> ServiceStates {
        let cells = cells::iter(row).skip(1);
        let inherit =
            |(kind, bytes): cells::Cell<'_>| Some((kind, Entry::Inherited(bytes?.into())));
        ServiceStates(cells.filter_map(inherit).collect())
    }

    pub fn put(&mut self, kind: ServiceKind, bytes: Vec<u8>) {
        self.0.insert(ColumnId(kind as u16), Entry::Inherited(bytes));
    }

    pub fn take(&mut self, kind: ServiceKind) -> Option<Vec<u8>> {
        self.0.remove(&ColumnId(kind as u16))?.into_bytes()
    }

    /// The cells that follow the list's own.
    pub fn into_cells(self) -> Vec<u8> {
        let mut row = Vec::new();
        for (kind, entry) in self.0 {
            entry.into_bytes().inspect(|bytes| cells::push(&mut row, (kind, Some(bytes))));
        }
        row
    }
}

impl Leader {
    /// Has `state` passed on if this leader hands over, and fails if it is too late for that.
    /// `import` gets what the predecessor passed on, under the mutex, so that no export comes first.
    pub fn register_service<S: ServiceState + 'static>(
        &self,
        kind: ServiceKind,
        state: &Arc<S>,
        import: impl FnOnce(&[u8]),
    ) -> kv::Result<()> {
        let (mut shared, live) = (self.lock()?, Entry::Live(Arc::<S>::downgrade(state)));
        if let Some(Entry::Inherited(bytes)) = shared.services.0.insert(ColumnId(kind as u16), live)
        {
            import(&bytes);
        }
        Ok(())
    }
}
