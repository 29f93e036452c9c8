//! Whether a role may keep the sessions that it has opened.

use rookery_kv::{SchemaVersion, Transaction};
use rookery_value::Result;

use crate::Cache;
use crate::catalog::{Catalog, Oid, Roles};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Dropped,
    Plain,
    Replicator,
}

impl Catalog {
    fn standing(&self, role: Oid) -> Standing {
        match role == Roles::OWNER || self.roles().by_oid.contains_key(&role) {
            false => Standing::Dropped,
            true if self.may_replicate(role) => Standing::Replicator,
            true => Standing::Plain,
        }
    }

    /// Whether some role that it has stands lower in `later`.
    pub(crate) fn has_roles_demoted_in(&self, later: &Catalog) -> bool {
        self.roles().by_oid.keys().any(|&it| later.standing(it) < self.standing(it))
    }
}

impl Cache {
    /// `None` if that catalog has yet to be read.
    pub fn known_standing(&self, version: SchemaVersion, role: Oid) -> Option<Standing> {
        Some(self.get(version)?.catalog.standing(role))
    }

    pub async fn standing(&self, kv: &mut dyn Transaction, role: Oid) -> Result<Standing> {
        Ok(self.current(kv).await?.catalog.standing(role))
    }
}
