//! A transaction that has only read gives way to a change of privileges, and goes on at a snapshot from
//! before it, catalog and all. So a role's statement there is also held against the present catalog.
//!
//! To drop an object takes nothing from such a reader, or no dump could outlast a migration. But it leaves nothing to
//! compare, and so could hide a revocation.
//!
//! ROLE-6. If since its snapshot anything was dropped and anything was narrowed (`catalog/narrowings.rs`), a reader
//!         gets 40001, unless it has the owner's privileges. Temporary objects count for neither.

use std::collections::BTreeSet;

use rookery_kv::{SchemaVersion, Transaction};
use rookery_value::{AbortCause, Error, Result};

use crate::Context;
use crate::catalog::privilege::{SELECT, USAGE};
use crate::catalog::{Catalog, Entry, Oid, Roles, RowPolicy, Table, named_in};

/// Each partition counts its own, so those of two say nothing of each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CatalogVersion {
    AtAnchor(SchemaVersion),
    AtHome(SchemaVersion),
}

/// Something in the snapshot's catalog, and the same in the present one.
type Both<T> = [T; 2];

/// A search for anything that a role could do at a snapshot, and no longer can.
struct Comparison<'a> {
    catalogs: Both<&'a Catalog>,
    /// An object, or else every one, with whose privileges count for it: a view's owner's, for what that reads.
    unseen: Vec<(Both<Oid>, Option<Oid>)>,
}

impl Comparison<'_> {
    fn upholds(catalogs: Both<&Catalog>, roles: &[Oid]) -> bool {
        let entries = catalogs[0].entries().filter(|it| it.securable().is_some()).map(Entry::oid);
        let unseen = roles.iter().map(|&role| ([role; 2], None)).collect();
        let (mut search, mut seen) = (Comparison { catalogs, unseen }, BTreeSet::new());
        let functions = catalogs[1]
            .securities()
            .map(|it| it.object)
            .filter(|&it| catalogs[0].extension_function(it).is_some());
        let everything = Vec::from_iter(entries.chain(functions));
        while let Some((roles, object)) = search.unseen.pop() {
            let objects = if object.is_some() { object.as_slice() } else { &everything };
            if seen.insert((roles, object)) && !objects.iter().all(|&it| search.keeps(roles, it)) {
                return false;
            }
        }
        true
    }

    fn keeps(&mut self, roles: Both<Oid>, object: Oid) -> bool {
        let [then, now] = self.catalogs;
        if then.entry(object).is_some() && now.entry(object).is_none() {
            return true;
        }
        let security = then.security(object);
        let mut columns = security.columns.keys().copied().map(Some).chain([None]);
        if columns.any(|it| {
            then.privileges(roles[0], object, it)[0] & !now.privileges(roles[1], object, it)[0] != 0
        }) {
            return false;
        }
        let [could, can] = [0, 1].map(|at| {
            let home = self.catalogs[at].entry(object).and_then(|it| Some(it.names().first()?.0));
            let schema = home.filter(|&it| it != Oid::HEAD);
            schema.is_none_or(|it| self.catalogs[at].allows(roles[at], it, None, USAGE))
        });
        let acting = |as_owner: Both<bool>| {
            [0, 1].map(|at| if as_owner[at] { self.catalogs[at].owner(object) } else { roles[at] })
        };
        match [then.entry(object), now.entry(object)] {
            _ if then.privileges_anywhere(roles[0], object)[0] == 0 => {}
            _ if could && !can => return false,
            [Some(Entry::Table(old)), Some(Entry::Table(new))] => {
                return self.keeps_subtables(object) && self.keeps_rows(roles, [old, new]);
            }
            [Some(Entry::View(_)), _] if !self.keeps_definitions(vec![object]) => return false,
            [Some(Entry::Routine(old)), _]
                if old.is_security_definer && !self.keeps_definitions(vec![object]) =>
            {
                return false;
            }
            [Some(Entry::View(old)), _] => {
                let roles = acting(
                    self.catalogs.map(|it| !it.security(object).has_option("security_invoker")),
                );
                let sources = old.sources.iter().filter(|it| then.entry(it.oid).is_some());
                self.unseen.extend(sources.map(|it| (roles, Some(it.oid))));
            }
            [Some(Entry::Routine(old)), Some(Entry::Routine(new))] => {
                self.unseen.extend(
                    old.is_security_definer
                        .then(|| (acting([true, new.is_security_definer]), None)),
                );
            }
            _ => {}
        }
        true
    }

    /// Whether no subtable has been detached, and taken its rows out of reach.
    fn keeps_subtables(&self, table: Oid) -> bool {
        let [then, now] = self.catalogs;
        let present = BTreeSet::from_iter(now.tree_of(table));
        then.tree_of(table).iter().all(|it| present.contains(it) || now.entry(*it).is_none())
    }

    /// Whether the table's policies are known to hide no more from a reader than they did.
    fn keeps_rows(&self, roles: Both<Oid>, tables: Both<&Table>) -> bool {
        let [old, new] = [0, 1].map(|at| {
            self.catalogs[at].row_security_binds(roles[at], tables[at]).then(|| {
                let own = self.catalogs[at].roles().inherited(roles[at]);
                let applies = |it: &&RowPolicy| {
                    it.commands & SELECT != 0 && it.roles.iter().any(|it| own.contains(it))
                };
                let policies = tables[at].policies.iter().filter(applies);
                Vec::from_iter(
                    policies.filter_map(|it| Some((it.is_permissive, it.using.as_ref()?))),
                )
            })
        });
        let (Some(old), Some(new)) = (&old, &new) else { return new.is_none() };
        let used = old
            .iter()
            .flat_map(|it| named_in(&it.1.sql).chain(it.1.sources.iter().map(|it| it.oid)));
        old.iter().all(|it| !it.0 || new.contains(it))
            && new.iter().all(|it| it.0 || old.contains(it))
            && self.keeps_definitions(used.collect())
    }

    /// Whether the functions and views among these, and all that those may use, compute what they did.
    fn keeps_definitions(&self, mut unseen: Vec<Oid>) -> bool {
        let ([then, now], mut seen) = (self.catalogs, BTreeSet::new());
        while let Some(oid) = unseen.pop() {
            match [then.entry(oid), now.entry(oid)] {
                _ if !seen.insert(oid) => {}
                [Some(entry @ Entry::Routine(old)), Some(Entry::Routine(new))]
                    if old.acts_as(new) =>
                {
                    let may_name = old.may_name();
                    let named =
                        then.entries().filter(|it| it.names().iter().any(|it| may_name(it.1)));
                    unseen.extend(named.map(Entry::oid).chain(entry.supports()));
                }
                [Some(entry @ Entry::View(old)), Some(Entry::View(new))] if old.sql == new.sql => {
                    unseen.extend(entry.supports());
                }
                [Some(Entry::Routine(_) | Entry::View(_)), _] => return false,
                _ => {}
            }
        }
        true
    }
}

impl Context<'_> {
    /// The latest version of the catalog that its roles have been held against.
    pub fn privileges_upheld_at(&self) -> CatalogVersion {
        let own = self.generation().version;
        match self.state.upheld.filter(|it| it.1 == self.role()) {
            Some((CatalogVersion::AtAnchor(version), _)) => {
                CatalogVersion::AtAnchor(version.max(own))
            }
            Some((at_home, _)) => at_home,
            None => CatalogVersion::AtAnchor(own),
        }
    }

    /// `present` is a transaction that has just begun.
    pub async fn confirm_privileges(&mut self, present: &mut dyn Transaction) -> Result<()> {
        let present = self.cache.current(present).await?;
        self.uphold_privileges(CatalogVersion::AtAnchor(present.version), &present.catalog)
    }

    pub fn uphold_privileges(&mut self, version: CatalogVersion, now: &Catalog) -> Result<()> {
        let then = self.catalog();
        let (own, current) = (self.session_role()?, self.role());
        // A statement can take on another role, and put that off again. The owner has nothing to gain by it.
        let is_within_reach =
            |&it: &Oid| it == current || own != Roles::OWNER && then.roles().may_become(own, it);
        let roles = Vec::from_iter(then.roles().by_oid.keys().copied().filter(is_within_reach));
        let remains = |role: &Oid| {
            now.roles().by_oid.contains_key(role) && now.roles().may_become(own, *role)
        };
        // ROLE-6.
        let may_hide_a_loss = !now.roles().has_privileges_of(current, Roles::OWNER)
            && now.has_narrowed_since(then)
            && now.has_dropped_since(then);
        if may_hide_a_loss
            || !(roles.iter().all(remains) && Comparison::upholds([then, now], &roles))
        {
            let message = "could not serialize access due to a concurrent change of privileges";
            return Err(Error::aborted(AbortCause::SchemaChange, message));
        }
        self.state.upheld = Some((version, current));
        Ok(())
    }
}
