//! A database's roles. All are one entry, which exists once the first has been created (format 7).
//!
//! The *owner* is the user in the database's URL. It has every privilege and counts as the owner of
//! everything, so its statements check nothing. Its name is not stored: a restored copy has another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_budget::Lazy;
use serde::{Deserialize, Serialize};

use super::{Acl, Catalog, Entry, Oid, Securable, SettingList, SettingScope};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub by_oid: BTreeMap<Oid, DatabaseRole>,
    /// ALTER DEFAULT PRIVILEGES, by the role that creates an object and by its schema, if one was named.
    pub defaults: BTreeMap<(Oid, Option<Oid>, Securable), Acl>,
    /// From format 12. No list is empty.
    #[serde(skip)]
    pub settings: BTreeMap<SettingScope, SettingList>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRole {
    pub name: String,
    pub inherits: bool,
    pub can_log_in: bool,
    pub creates_roles: bool,
    /// It is kept only to be shown again.
    pub creates_databases: bool,
    pub bypasses_row_security: bool,
    pub password: Option<RolePassword>,
    /// A `timestamptz`.
    pub valid_until: Option<i64>,
    /// The roles that it was granted, and whether WITH ADMIN OPTION.
    pub member_of: BTreeMap<Oid, bool>,
    /// What `ALTER ROLE ... SET` gave it before format 12.
    pub settings: Vec<(String, String)>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolePassword {
    pub verifier: String,
    /// The owner's name when it was set. It opens no copy of the database, whose owner has another.
    pub set_under: String,
}

impl Roles {
    pub const ENTRY: Oid = Oid(1260);
    pub const PUBLIC: Oid = Oid(0);
    /// Stands in for a role that a session names and may not use. It has no privilege at all.
    pub const NOBODY: Oid = Oid(1);
    /// Owns what is built in. Nobody logs in as it.
    pub const OPERATOR: Oid = Oid(10);
    pub const MONITOR: Oid = Oid(3373);
    pub const READ_ALL_STATS: Oid = Oid(3375);
    pub const SIGNAL_BACKEND: Oid = Oid(4200);
    pub const DATABASE_OWNER: Oid = Oid(6171);
    pub const READ_ALL_DATA: Oid = Oid(6181);
    pub const WRITE_ALL_DATA: Oid = Oid(6182);
    pub const OWNER: Oid = Oid(16383);

    pub fn name<'a>(&'a self, role: Oid, owner: &'a str) -> Option<&'a str> {
        if role == Roles::OWNER { Some(owner) } else { Some(&self.by_oid.get(&role)?.name) }
    }

    pub fn named(&self, name: &str, owner: &str) -> Option<Oid> {
        if name == owner {
            return Some(Roles::OWNER);
        }
        self.by_oid.iter().find(|it| it.1.name == name && !name.is_empty()).map(|it| *it.0)
    }

    pub fn has(&self, role: Oid, attribute: impl FnOnce(&DatabaseRole) -> bool) -> bool {
        self.by_oid.get(&role).is_some_and(attribute)
    }

    fn reach(&self, role: Oid, goes_on: fn(&DatabaseRole) -> bool) -> BTreeSet<Oid> {
        let (mut reached, mut unseen) = (BTreeSet::new(), vec![role]);
        while let Some(oid) = unseen.pop() {
            if let Some(role) = self.by_oid.get(&oid)
                && reached.insert(oid)
                && goes_on(role)
            {
                unseen.extend(role.member_of.keys());
                unseen.extend((oid == Roles::OWNER).then_some(Roles::DATABASE_OWNER));
            }
        }
        reached
    }

    /// The roles whose privileges it has without SET ROLE: itself and PUBLIC too, if it exists.
    pub fn inherited(&self, role: Oid) -> BTreeSet<Oid> {
        let mut all = self.reach(role, |it| it.inherits);
        all.extend((!all.is_empty() || role == Roles::PUBLIC).then_some(Roles::PUBLIC));
        all
    }

    /// Itself, and all that it was granted, directly or not.
    pub fn memberships(&self, role: Oid) -> BTreeSet<Oid> {
        self.reach(role, |_| true)
    }

    pub fn has_privileges_of(&self, role: Oid, other: Oid) -> bool {
        role == Roles::OWNER || includes(&self.inherited(role), other)
    }

    pub fn may_become(&self, role: Oid, other: Oid) -> bool {
        other != Roles::OPERATOR && includes(&self.memberships(role), other)
    }
}

pub(super) fn includes(roles: &BTreeSet<Oid>, role: Oid) -> bool {
    roles.contains(&role) || roles.contains(&Roles::OWNER)
}

/// Whether it has the form of an owner's name, which no other role may have.
pub fn is_owners_name(name: &str) -> bool {
    name.strip_prefix('t').is_some_and(|id| id.parse::<u64>().is_ok())
}

static PREDEFINED: Lazy<Arc<Roles>> = Lazy::new(|| {
    let role =
        |name: &str| DatabaseRole { name: name.into(), inherits: true, ..DatabaseRole::default() };
    let all = [
        (Roles::OPERATOR, role("rookery")),
        (
            Roles::MONITOR,
            DatabaseRole {
                member_of: [(Roles::READ_ALL_STATS, false)].into(),
                ..role("pg_monitor")
            },
        ),
        (Roles::READ_ALL_STATS, role("pg_read_all_stats")),
        (Roles::SIGNAL_BACKEND, role("pg_signal_backend")),
        (Roles::DATABASE_OWNER, role("pg_database_owner")),
        (Roles::READ_ALL_DATA, role("pg_read_all_data")),
        (Roles::WRITE_ALL_DATA, role("pg_write_all_data")),
        (Roles::OWNER, DatabaseRole { can_log_in: true, creates_roles: true, ..role("") }),
    ];
    Arc::new(Roles { by_oid: all.into(), defaults: BTreeMap::new(), settings: BTreeMap::new() })
});

impl Catalog {
    pub fn roles(&self) -> &Roles {
        if let Some(Entry::Roles(roles)) = self.entry(Roles::ENTRY) { roles } else { &PREDEFINED }
    }
}
