//! A transaction that has only read gives way to a change of privileges, and goes on at a snapshot from
//! before it, catalog and all. So a role's statement there is also held against the present catalog.

use rookery_kv::{SchemaVersion, Transaction};
use rookery_value::{AbortCause, Error, Result};

use crate::Context;
use crate::catalog::{Catalog, Entry, Oid, Roles};

impl Catalog {
    /// Whether the role may still do in `later` all that it may here, with the objects that both have.
    fn is_upheld_by(&self, later: &Catalog, role: Oid) -> bool {
        let keeps_privileges = |object: Oid| {
            rookery_budget::checkpoint();
            let security = self.security(object);
            let mut columns = security.columns.keys().copied().map(Some).chain([None]);
            let held = |catalog: &Catalog, column| catalog.privileges(role, object, column)[0];
            self.entry(object).and(later.entry(object)).is_none()
                || columns.all(|it| held(self, it) & !held(later, it) == 0)
        };
        let mut bound = later.tables().filter(|it| later.row_security_binds(role, it));
        self.securities().chain(later.securities()).all(|it| keeps_privileges(it.object))
            && bound.all(|now| match self.entry(now.oid) {
                Some(Entry::Table(then)) => {
                    self.row_security_binds(role, then) && then.policies == now.policies
                }
                _ => true,
            })
    }
}

impl Context<'_> {
    /// Whether its roles are yet to be held against the catalog of this version.
    pub fn may_have_lost_privileges(&self, present: SchemaVersion) -> bool {
        self.generation().version != present && self.state.upheld != Some((present, self.role()))
    }

    /// `present` is a transaction that has just begun.
    pub async fn confirm_privileges(&mut self, present: &mut dyn Transaction) -> Result<()> {
        let present = self.cache.current(present).await?;
        let (then, now) = (self.catalog(), &present.catalog);
        let (own, current) = (self.session_role()?, self.role());
        // A statement can take on another role, and put that off again. The owner has nothing to gain by it.
        let is_within_reach =
            |&it: &Oid| it == current || own != Roles::OWNER && then.roles().may_become(own, it);
        let is_upheld = |role| {
            now.roles().by_oid.contains_key(&role)
                && now.roles().may_become(own, role)
                && then.is_upheld_by(now, role)
        };
        if !then.roles().by_oid.keys().copied().filter(is_within_reach).all(is_upheld) {
            let message = "could not serialize access due to a concurrent change of privileges";
            return Err(Error::aborted(AbortCause::SchemaChange, message));
        }
        self.state.upheld = Some((present.version, current));
        Ok(())
    }
}
