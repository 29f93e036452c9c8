//! Who owns an object, and who may do what with it: PostgreSQL's access control lists (format 7).
//!
//! They are an entry beside the object's own, which only an object that differs from the default has.
//! Whoever changes it locks the object's too, so a statement needs no further lock to rely on it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::ColumnId;
use serde::{Deserialize, Serialize};

use super::role::includes;
use super::{Catalog, Entry, Oid, Roles, View, is_temporary};

/// No object has an oid with this bit.
const ENTRY_BIT: u32 = 1 << 31;

/// A set of the bits in [`privilege`].
pub type Privileges = u16;

pub mod privilege {
    use super::Privileges;

    pub const INSERT: Privileges = 1;
    pub const SELECT: Privileges = 1 << 1;
    pub const UPDATE: Privileges = 1 << 2;
    pub const DELETE: Privileges = 1 << 3;
    pub const TRUNCATE: Privileges = 1 << 4;
    pub const REFERENCES: Privileges = 1 << 5;
    pub const TRIGGER: Privileges = 1 << 6;
    pub const EXECUTE: Privileges = 1 << 7;
    pub const USAGE: Privileges = 1 << 8;
    pub const CREATE: Privileges = 1 << 9;
    pub const TEMPORARY: Privileges = 1 << 10;
    pub const CONNECT: Privileges = 1 << 11;
    pub const OF_COLUMNS: Privileges = INSERT | SELECT | UPDATE | REFERENCES;
    pub const OF_ROWS: Privileges = INSERT | SELECT | UPDATE | DELETE;

    /// The bit, the letter and the name of each in a set.
    pub fn each(set: Privileges) -> impl Iterator<Item = (Privileges, char, &'static str)> {
        let names = "INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER EXECUTE USAGE CREATE TEMPORARY CONNECT";
        let all = "arwdDxtXUCTc".chars().zip(names.split(' ')).enumerate();
        all.map(|(bit, (letter, name))| (1 << bit, letter, name)).filter(move |it| it.0 & set != 0)
    }

    pub fn named(name: &str) -> Option<Privileges> {
        let found = each(!0).find(|it| it.2.eq_ignore_ascii_case(name)).map(|it| it.0);
        found.or(name.eq_ignore_ascii_case("temp").then_some(TEMPORARY))
    }
}

use privilege::*;

/// A kind of object that has privileges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Securable {
    Relation,
    Sequence,
    Routine,
    Type,
    Schema,
    Database,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl(pub Vec<AclItem>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AclItem {
    pub grantee: Oid,
    pub grantor: Oid,
    pub privileges: Privileges,
    /// Those of them that are WITH GRANT OPTION.
    pub grantable: Privileges,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Security {
    pub object: Oid,
    pub kind: Securable,
    pub owner: Oid,
    /// `None` stands for [`Securable::default_acl`].
    pub acl: Option<Acl>,
    pub columns: BTreeMap<ColumnId, Acl>,
    /// Those of a view, as `name=value`.
    pub options: Vec<String>,
}

/// A policy of row security. It is a part of its table's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowPolicy {
    pub oid: Oid,
    pub name: String,
    pub commands: Privileges,
    pub is_permissive: bool,
    pub roles: Vec<Oid>,
    /// Each is kept as `SELECT FROM table WHERE condition`, so that it follows renames as a view does.
    pub using: Option<Arc<View>>,
    pub check: Option<Arc<View>>,
    pub comment: Option<String>,
}

impl RowPolicy {
    pub fn conditions(&self) -> impl Iterator<Item = &Arc<View>> {
        self.using.iter().chain(&self.check)
    }
}

impl Securable {
    pub fn privileges(self) -> Privileges {
        match self {
            Securable::Relation => OF_COLUMNS | DELETE | TRUNCATE | TRIGGER,
            Securable::Sequence => SELECT | UPDATE | USAGE,
            Securable::Routine => EXECUTE,
            Securable::Type => USAGE,
            Securable::Schema => USAGE | CREATE,
            Securable::Database => CREATE | TEMPORARY | CONNECT,
        }
    }

    pub fn noun(self) -> &'static str {
        ["relation", "sequence", "function", "type", "schema", "database"][self as usize]
    }

    pub fn default_acl(self, owner: Oid) -> Acl {
        let public = match self {
            Securable::Routine | Securable::Type => self.privileges(),
            Securable::Database => TEMPORARY | CONNECT,
            _ => 0,
        };
        Acl::of([
            AclItem::new(Roles::PUBLIC, owner, public),
            AclItem::new(owner, owner, self.privileges()),
        ])
    }
}

impl AclItem {
    pub fn new(grantee: Oid, grantor: Oid, privileges: Privileges) -> AclItem {
        AclItem { grantee, grantor, privileges, grantable: 0 }
    }
}

impl Acl {
    /// With one item for each grantee and grantor.
    pub fn of(items: impl IntoIterator<Item = AclItem>) -> Acl {
        let mut all = Vec::<AclItem>::new();
        for new in items.into_iter().filter(|it| it.privileges != 0) {
            rookery_budget::checkpoint();
            match all.iter_mut().find(|it| (it.grantee, it.grantor) == (new.grantee, new.grantor)) {
                Some(old) => {
                    old.privileges |= new.privileges;
                    old.grantable |= new.grantable;
                }
                None => all.push(new),
            }
        }
        Acl(all)
    }

    /// What these roles have between them, and what they may grant.
    pub fn held_by(&self, roles: &BTreeSet<Oid>) -> [Privileges; 2] {
        let own = self.0.iter().filter(|it| roles.contains(&it.grantee));
        own.fold([0, 0], |all, it| [all[0] | it.privileges, all[1] | it.grantable])
    }
}

impl Security {
    pub fn entry_of(object: Oid) -> Oid {
        Oid(object.0 | ENTRY_BIT)
    }

    pub fn grants(&self) -> Cow<'_, Acl> {
        self.acl
            .as_ref()
            .map_or_else(|| Cow::Owned(self.kind.default_acl(self.owner)), Cow::Borrowed)
    }

    pub fn items(&self) -> impl Iterator<Item = &AclItem> {
        self.acl.iter().chain(self.columns.values()).flat_map(|it| &it.0)
    }

    pub fn acls_mut(&mut self) -> impl Iterator<Item = &mut Acl> {
        self.acl.iter_mut().chain(self.columns.values_mut())
    }

    pub fn has_option(&self, name: &str) -> bool {
        let mut all = self.options.iter().filter_map(|it| it.split_once('='));
        all.any(|it| it.0 == name && rookery_value::text::parse_bool(it.1) == Some(true))
    }
}

impl Entry {
    pub fn securable(&self) -> Option<Securable> {
        match self {
            Entry::Table(_) | Entry::View(_) => Some(Securable::Relation),
            Entry::Sequence(_) => Some(Securable::Sequence),
            Entry::Routine(_) => Some(Securable::Routine),
            Entry::Schema(_) => Some(Securable::Schema),
            Entry::Roles(_) | Entry::Security(_) | Entry::Replication(_) => None,
            _ => Some(Securable::Type),
        }
    }
}

impl Catalog {
    /// That of an entry, of an extension's function, or of [`Oid::DATABASE`].
    pub fn security(&self, object: Oid) -> Cow<'_, Security> {
        if let Some(Entry::Security(own)) = self.entry(Security::entry_of(object)) {
            return Cow::Borrowed(own);
        }
        let of_extension = || self.extension_function(object).map(|_| Securable::Routine);
        let kind = self
            .entry(object)
            .and_then(Entry::securable)
            .or_else(of_extension)
            .unwrap_or(Securable::Database);
        let owner = if object == Oid::PUBLIC { Roles::DATABASE_OWNER } else { Roles::OWNER };
        let acl = (object == Oid::PUBLIC).then(|| {
            Acl::of([
                AclItem::new(owner, owner, USAGE | CREATE),
                AclItem::new(Roles::PUBLIC, owner, USAGE),
            ])
        });
        Cow::Owned(Security {
            object,
            kind,
            owner,
            acl,
            columns: BTreeMap::new(),
            options: Vec::new(),
        })
    }

    pub fn securities(&self) -> impl Iterator<Item = &Arc<Security>> {
        self.entries.range(Oid(ENTRY_BIT)..).filter_map(|(_, entry)| match entry {
            Entry::Security(own) => Some(own),
            _ => None,
        })
    }

    pub fn owner(&self, object: Oid) -> Oid {
        self.security(object).owner
    }

    pub fn owns(&self, role: Oid, object: Oid) -> bool {
        role == Roles::OWNER || self.roles().has_privileges_of(role, self.owner(object))
    }

    /// What a role may do with an object, or with one of its columns, and what of that it may grant.
    pub fn privileges(&self, role: Oid, object: Oid, column: Option<ColumnId>) -> [Privileges; 2] {
        let (security, roles) = (self.security(object), self.roles().inherited(role));
        let all = security.kind.privileges();
        // Other rules keep a session out of another's.
        let is_session_schema =
            matches!(self.entry(object), Some(Entry::Schema(it)) if is_temporary(&it.name));
        if roles.contains(&Roles::OWNER) || is_session_schema {
            return [all; 2];
        }
        let [mut held, grantable] = security.grants().held_by(&roles);
        let own =
            column.and_then(|id| security.columns.get(&id)).map_or([0, 0], |it| it.held_by(&roles));
        for (predefined, given) in
            [(Roles::READ_ALL_DATA, SELECT), (Roles::WRITE_ALL_DATA, OF_ROWS & !SELECT)]
        {
            if roles.contains(&predefined) {
                held |= if security.kind == Securable::Schema { USAGE } else { given & all };
            }
        }
        [held | own[0], if includes(&roles, security.owner) { all } else { grantable | own[1] }]
    }

    /// Whether it has any of `wanted`.
    pub fn allows(
        &self,
        role: Oid,
        object: Oid,
        column: Option<ColumnId>,
        wanted: Privileges,
    ) -> bool {
        role == Roles::OWNER || self.privileges(role, object, column)[0] & wanted != 0
    }

    /// What it has on an object, or on at least one of its columns.
    pub fn privileges_anywhere(&self, role: Oid, object: Oid) -> [Privileges; 2] {
        let security = self.security(object);
        let columns = security.columns.keys().copied().map(Some).chain([None]);
        columns
            .map(|it| self.privileges(role, object, it))
            .fold([0, 0], |a, b| [a[0] | b[0], a[1] | b[1]])
    }

    /// Whether a table's policies bind this role.
    pub fn row_security_binds(&self, role: Oid, table: &super::Table) -> bool {
        table.has_row_security
            && (table.forces_row_security || !self.owns(role, table.oid))
            && !self.roles().has(role, |it| it.bypasses_row_security)
    }

    /// Removes what is kept for objects, columns and schemas that are gone.
    pub(crate) fn forget_orphaned_grants(&mut self) {
        for old in Vec::from_iter(self.securities().cloned()) {
            match self.entry(old.object) {
                None if self.extension_function(old.object).is_some() => {}
                None if old.object != Oid::DATABASE => self.remove(Security::entry_of(old.object)),
                Some(Entry::Table(table)) if !old.columns.is_empty() => {
                    let mut new = Security::clone(&old);
                    new.columns.retain(|id, _| table.columns.iter().any(|it| it.id == *id));
                    self.put(Entry::Security(Arc::new(new)));
                }
                _ => {}
            }
        }
        let exists = |schema: Option<Oid>| schema.is_none_or(|it| self.entry(it).is_some());
        if !self.roles().defaults.keys().all(|key| exists(key.1)) {
            let mut roles = self.roles().clone();
            roles.defaults.retain(|key, _| exists(key.1));
            self.put(Entry::Roles(Arc::new(roles)));
        }
    }
}
