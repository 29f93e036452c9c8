//! Holding a session to the roles that it has set, and to what those may do now.

use std::sync::Arc;

use rookery_kv::SchemaVersion;
use rookery_sql::catalog::Catalog;
use rookery_sql::{CatalogVersion, kv_error};
use rookery_transaction::Leader;
use rookery_value::Result;

use crate::protocol::{Progress, Work};
use crate::settings::{LOGIN, PINNED_ROLES};
use crate::work::Worker;

impl Worker<'_, '_, '_> {
    /// After the work of a session that may be another's than the owner's.
    pub async fn confirm_role(
        &mut self,
        work: &Work<'_>,
        progress: &Result<Progress>,
    ) -> Result<()> {
        self.sql().0.confirm_role().await?;
        self.pin_roles();
        // A cursor keeps the privileges that it was opened with.
        if !matches!(work, Work::Execute(..) | Work::Open(..)) {
            return Ok(());
        }
        // What has only been written can wait: to commit it is to confirm the leader.
        let is_silent =
            matches!(progress, Ok(Progress::Done { rows: 0, .. } | Progress::AwaitsCopyData));
        self.confirm_privileges(
            !(is_silent && self.open.kv.has_writes() && self.session.effects.notices.is_empty()),
        )
        .await
    }

    /// R1. For a statement that `shows` anything, the catalog must be the latest as of its sending.
    pub async fn confirm_privileges(&mut self, shows: bool) -> Result<()> {
        self.sql().0.refresh().await?;
        // A leader that is deposed, or whose partition a merge has left out, hears of no more changes.
        let leader = self.open.leader.clone();
        let is_current = || {
            !leader.is_deposed() && leader.layout().scheme.partitions.contains(&leader.partition())
        };
        if shows && !self.is_leader_confirmed && is_current() {
            self.is_leader_confirmed = leader.confirm_by(self.witness).await.is_ok();
        }
        if is_current() && (self.is_leader_confirmed || !shows) {
            let confirmed = self.confirm_privileges_at(&leader).await;
            if is_current() {
                return confirmed;
            }
        }
        let home = leader.layout().home();
        let known = match self.sql().0.privileges_upheld_at() {
            CatalogVersion::AtAnchor(_) if leader.partition() != home => SchemaVersion(u64::MAX),
            CatalogVersion::AtAnchor(version) | CatalogVersion::AtHome(version) => version,
        };
        match self.session.coordinator().catalog_since(home, known).await.map_err(kv_error)? {
            Some((version, rows)) => self
                .sql()
                .0
                .uphold_privileges(CatalogVersion::AtHome(version), &Catalog::decode(&rows)?),
            None => Ok(()),
        }
    }

    async fn confirm_privileges_at(&mut self, leader: &Arc<Leader>) -> Result<()> {
        // In a split tenant, a change is acknowledged while it is only prepared here.
        leader.await_schema().await.map_err(kv_error)?;
        self.sql().0.refresh().await?;
        if self.sql().0.privileges_upheld_at() != CatalogVersion::AtAnchor(leader.schema_version())
        {
            let mut present = leader.begin(None).map_err(kv_error)?;
            self.sql().0.confirm_privileges(&mut present).await?;
        }
        Ok(())
    }

    fn pin_roles(&mut self) {
        for (setting, pin) in PINNED_ROLES {
            let settings = self.session.settings();
            let unpinned = settings.explicit(setting).filter(|_| settings.explicit(pin).is_none());
            // A role that has logged in is known by its oid already.
            if let Some(name) = unpinned.map(str::to_owned)
                && (setting == "role" || settings.explicit(LOGIN).is_none())
                && let Ok(oid) = self.sql().0.role_named(&name)
            {
                self.session.effects.pin_role(pin, format!("{} {name}", oid.0));
            }
        }
    }
}
