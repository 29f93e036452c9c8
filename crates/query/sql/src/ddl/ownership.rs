//! Who may change the schema, and who owns what is made.
//!
//! No statement asks for itself. The editor compares the catalog before and after: a role must own each entry
//! that differs, and be allowed to create where each new one lies. So a new kind of statement is refused until
//! it says, by [`Editor::permit`], why it needs less.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_syntax::ast;
use rookery_value::{Error, Result};

use super::dependency::Object;
use super::editor::Editor;
use crate::catalog::privilege::{CREATE, REFERENCES, TEMPORARY, USAGE};
use crate::catalog::{
    Acl, AclItem, Catalog, Entry, Oid, Privileges, Relation, Roles, Securable, Security,
    is_temporary,
};
use crate::role::denied;
use crate::tree::{self, each};

impl Editor<'_, '_> {
    pub fn require_owner(&self, object: Oid) -> Result<()> {
        self.catalog.require_owner(self.role, object)
    }

    /// Lets the statement change an entry by a privilege, and without owning it.
    pub fn permit(&mut self, object: Oid, wanted: Privileges) -> Result<()> {
        self.permitted.insert(object);
        self.catalog.require(self.role, object, wanted)
    }

    pub(super) fn authorize(&mut self, before: &Catalog, changed: &BTreeSet<Oid>) -> Result<()> {
        let role = self.role;
        if role == Roles::OWNER {
            return Ok(());
        }
        self.sources.push(Roles::ENTRY);
        for oid in changed.iter().copied().chain(self.jobs.iter().map(|job| job.table)) {
            let (old, new) = (before.entry(oid), self.catalog.entry(oid));
            // Roles and grants are checked by their own statements.
            if self.permitted.contains(&oid) || old.or(new).and_then(Entry::securable).is_none() {
                continue;
            }
            if old.is_some() {
                before.require_owner(role, oid)?;
            }
            let Some(new) = new else { continue };
            let (home, wanted) = place_of(new);
            if old.map(place_of) != Some((home, wanted)) {
                self.catalog.require(role, home, wanted)?;
            }
            let had = old.map(Entry::supports).unwrap_or_default();
            let is_new_type =
                |it: &Oid| !had.contains(it) && before.security(*it).kind == Securable::Type;
            new.supports()
                .into_iter()
                .filter(is_new_type)
                .try_for_each(|it| before.require(role, it, USAGE))?;
            let Entry::Table(table) = new else { continue };
            for key in table.foreign_keys.iter().filter(|it| before.constraint(it.oid).is_none()) {
                if !key
                    .parent_columns
                    .iter()
                    .all(|&id| self.catalog.allows(role, key.parent, Some(id), REFERENCES))
                {
                    return Err(self.catalog.denial(key.parent));
                }
            }
        }
        Ok(())
    }

    /// Gives new objects their owner and their default privileges, and forgets those of dropped ones.
    pub(super) fn assign_owners(&mut self, before: &Catalog) {
        self.catalog.forget_orphaned_grants();
        let is_new = |it: &&Entry| before.entry(it.oid()).is_none() && it.securable().is_some();
        for entry in Vec::from_iter(self.catalog.entries().filter(is_new).cloned()) {
            let owner = match &entry {
                _ if self.catalog.entry(Security::entry_of(entry.oid())).is_some() => {
                    self.catalog.owner(entry.oid())
                }
                Entry::Sequence(own)
                    if let Some((table, _)) = own.owner
                        && before.entry(table).is_some() =>
                {
                    self.catalog.owner(table)
                }
                _ => self.role,
            };
            let kind = self.catalog.security(entry.oid()).kind;
            let defaults = [None, Some(place_of(&entry).0)]
                .map(|schema| self.catalog.roles().defaults.get(&(owner, schema, kind)).cloned());
            let [general, local] = defaults;
            let acl = Acl::of(
                [general.unwrap_or(kind.default_acl(owner)).0, local.unwrap_or_default().0]
                    .concat(),
            );
            let acl = Some(acl).filter(|it| *it != kind.default_acl(owner));
            self.sources.push(Roles::ENTRY);
            self.change_security(entry.oid(), |it| (it.owner, it.acl) = (owner, acl));
        }
    }

    pub fn change_security<T>(
        &mut self,
        object: Oid,
        change: impl FnOnce(&mut Security) -> T,
    ) -> T {
        let mut security = self.catalog.security(object).into_owned();
        let outcome = change(&mut security);
        if security != *self.catalog.security(object) {
            self.catalog.put(Entry::Security(Arc::new(security)));
        }
        outcome
    }

    pub fn require_member(&self, role: Oid) -> Result<()> {
        if !self.catalog.roles().may_become(self.role, role) {
            return Err(denied(format!("must be member of role \"{}\"", self.role_name(role))));
        }
        Ok(())
    }

    pub fn set_owner(&mut self, alter: &ast::AlterOwnerStmt) -> Result<()> {
        if alter.object_type() == ast::ObjectType::ObjectPublication {
            let path = tree::dotted(tree::given(alter.object.as_deref())?);
            let heir = tree::given(alter.newowner.as_ref())?;
            return self.give_publication_away(tree::given(path.first())?, heir);
        }
        let object =
            self.find_securable(alter.object_type(), tree::given(alter.object.as_deref())?)?;
        self.give_away(object, tree::given(alter.newowner.as_ref())?)
    }

    /// OWNER TO. An index is always its table's owner's.
    pub fn give_away(&mut self, object: Oid, heir: &ast::RoleSpec) -> Result<()> {
        let heir = self.find_role(heir)?;
        let Some(entry) = self.catalog.entry(object).filter(|_| self.catalog.owner(object) != heir)
        else {
            return Ok(());
        };
        self.require_owner(object)?;
        self.require_member(heir)?;
        if matches!(entry, Entry::Sequence(own) if own.owner.is_some()) {
            return Err(Error::unsupported("giving a sequence another owner than its table's"));
        }
        if !self.is_owner() {
            let (home, wanted) = place_of(entry);
            self.catalog.require(
                if home == Oid::DATABASE { self.role } else { heir },
                home,
                wanted,
            )?;
        }
        let owned = self.catalog.sequences().filter(|it| it.owner.is_some_and(|it| it.0 == object));
        for object in Vec::from_iter(owned.map(|it| it.oid).chain([object])) {
            self.transfer(object, heir);
        }
        Ok(())
    }

    pub fn transfer(&mut self, object: Oid, heir: Oid) {
        self.change_security(object, |security| {
            let former = std::mem::replace(&mut security.owner, heir);
            let follow = |role| if role == former { heir } else { role };
            for acl in security.acls_mut() {
                *acl = Acl::of(acl.0.iter().map(|it| AclItem {
                    grantee: follow(it.grantee),
                    grantor: follow(it.grantor),
                    ..*it
                }));
            }
        });
    }

    /// The roles that are named, and the entries that they own.
    fn belongings(&self, names: &[ast::Node]) -> Result<(Vec<Oid>, Vec<Oid>)> {
        let roles =
            each!(RoleSpec in names).map(|it| self.find_role(it)).collect::<Result<Vec<_>>>()?;
        if !roles.iter().all(|&it| self.catalog.roles().has_privileges_of(self.role, it)) {
            return Err(denied("permission denied to drop or reassign objects"));
        }
        self.lookups().note_whole(&self.catalog);
        let objects = self.catalog.entries().filter(|it| it.securable().is_some()).map(Entry::oid);
        let objects = objects.filter(|&it| roles.contains(&self.catalog.owner(it))).collect();
        Ok((roles, objects))
    }

    pub fn reassign_owned(&mut self, reassign: &ast::ReassignOwnedStmt) -> Result<()> {
        let (roles, objects) = self.belongings(&reassign.roles)?;
        let heir = self.find_role(tree::given(reassign.newrole.as_ref())?)?;
        self.require_member(heir)?;
        objects.into_iter().for_each(|it| self.transfer(it, heir));
        self.change_replication(|it| {
            let owned = it.publications.values_mut().filter(|it| roles.contains(&it.owner));
            owned.for_each(|it| it.owner = heir);
        })
    }

    pub fn drop_owned(&mut self, statement: &ast::DropOwnedStmt) -> Result<()> {
        let (roles, objects) = self.belongings(&statement.roles)?;
        let objects = Vec::from_iter(
            objects.iter().filter_map(|&it| Object::of_entry(self.catalog.entry(it)?)),
        );
        self.remove(&objects, statement.behavior() == ast::DropBehavior::DropCascade)?;
        self.change_replication(|it| it.publications.retain(|_, it| !roles.contains(&it.owner)))?;
        let strip = |acl: &mut Acl| {
            acl.0.retain(|it| !roles.contains(&it.grantee) && !roles.contains(&it.grantor))
        };
        for &role in &roles {
            let granted = self
                .catalog
                .securities()
                .filter(|it| it.owner != role && it.items().any(|it| it.grantee == role));
            for object in Vec::from_iter(granted.map(|it| it.object)) {
                self.revoke_all(object, role)?;
            }
        }
        let guarded = self.catalog.tables().filter(|it| !it.policies.is_empty()).map(|it| it.oid);
        for table in Vec::from_iter(guarded.filter(|&it| self.catalog.owns(self.role, it))) {
            self.change_table(table, |table| {
                table
                    .policies
                    .iter_mut()
                    .for_each(|it| it.roles.retain(|role| !roles.contains(role)));
                table.policies.retain(|it| !it.roles.is_empty());
            });
        }
        self.change_roles(|all| {
            all.defaults.values_mut().for_each(strip);
            all.defaults.retain(|key, acl| {
                !roles.contains(&key.0) && (key.1.is_none() || !acl.0.is_empty())
            });
        })
    }

    /// `options` are those of CREATE VIEW or of SET, and without values those of RESET.
    pub fn set_view_options(
        &mut self,
        view: Oid,
        options: &[ast::Node],
        is_reset: bool,
    ) -> Result<()> {
        for option in tree::distinct_options(options)? {
            let name = &option.defname;
            if !matches!(&**name, "security_barrier" | "security_invoker")
                || !matches!(self.relation(view), Relation::View(_))
            {
                return Err(Error::unsupported(format!("a view with the option {name}")));
            }
            let value = tree::option_text(option).unwrap_or("true".into());
            if rookery_value::text::parse_bool(&value).is_none() {
                let message = format!("invalid value for boolean option \"{name}\": {value}");
                return Err(Error::new(rookery_value::SqlState::INVALID_PARAMETER_VALUE, message));
            }
            self.change_security(view, |it| {
                it.options.retain(|it| !it.starts_with(name));
                it.options.extend((!is_reset).then(|| format!("{name}={value}")));
            });
        }
        Ok(())
    }
}

/// What an entry lies in, and the privilege on that which creating it takes.
fn place_of(entry: &Entry) -> (Oid, Privileges) {
    match entry.names().first() {
        Some(&(Oid::HEAD, name)) if is_temporary(name) => (Oid::DATABASE, TEMPORARY),
        Some((Oid::HEAD, _)) | None => (Oid::DATABASE, CREATE),
        Some(&(schema, _)) => (schema, CREATE),
    }
}
