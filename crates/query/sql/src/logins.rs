//! What lets each of a database's roles log in, and giving the roles of another state of that database the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{Access, IndexId, Pair, Sees, Transaction};
use rookery_value::Result;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, DatabaseRole, Entry, Oid, RolePassword, Roles};
use crate::kv_error;

/// By the name of each role. From format 9 on.
#[derive(Default, Serialize, Deserialize)]
pub struct Logins(BTreeMap<String, LoginTerms>);

#[derive(PartialEq, Serialize, Deserialize)]
struct LoginTerms {
    can_log_in: bool,
    password: Option<RolePassword>,
    valid_until: Option<i64>,
}

impl Logins {
    pub async fn read(kv: &mut dyn Transaction) -> Result<Logins> {
        Logins::of(&kv.read_catalog().await.map_err(kv_error)?.1)
    }

    pub fn of(rows: &[Pair]) -> Result<Logins> {
        let terms = |DatabaseRole { name, can_log_in, password, valid_until, .. }| {
            (name, LoginTerms { can_log_in, password, valid_until })
        };
        let catalog = Catalog::decode(rows)?;
        let own = catalog.roles().by_oid.range(Oid::FIRST_USER..);
        Ok(Logins(own.map(|it| terms(it.1.clone())).collect()))
    }

    pub fn has_passwords(&self) -> bool {
        self.0.values().any(|it| it.password.is_some())
    }

    pub fn shared_with(mut self, other: &Logins) -> Logins {
        self.0.retain(|name, terms| other.0.get(name) == Some(terms));
        self
    }

    /// Gives each role of a database that nobody is using the terms of its namesake here, or else no password.
    pub async fn impose(mut self, kv: &mut dyn Transaction) -> Result<()> {
        let key = Roles::ENTRY.key();
        let old = kv.get(IndexId::CATALOG, &key, Access::EXCLUSIVE, Sees::Everything).await;
        let Some(old) = old.map_err(kv_error)? else { return Ok(()) };
        let mut catalog = Catalog::decode(&kv.read_catalog().await.map_err(kv_error)?.1)?;
        let mut roles = Roles::clone(catalog.roles());
        for (_, role) in roles.by_oid.range_mut(Oid::FIRST_USER..) {
            match self.0.remove(&role.name) {
                Some(it) => {
                    (role.can_log_in, role.password, role.valid_until) =
                        (it.can_log_in, it.password, it.valid_until)
                }
                None => role.password = None,
            }
        }
        catalog.put(Entry::Roles(Arc::new(roles)));
        match catalog.encode(Roles::ENTRY).filter(|new| *new != old) {
            Some(new) => kv.update(IndexId::CATALOG, &key, &old, new).await.map_err(kv_error),
            None => Ok(()),
        }
    }
}
