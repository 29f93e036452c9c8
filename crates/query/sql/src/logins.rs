//! What lets each of a database's roles log in, and giving the roles of another state of that database the same.

use std::collections::BTreeMap;

use rookery_function::quote_identifier;
use rookery_kv::Transaction;
use rookery_value::{Result, Timestamp, Type, Value, text};
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, DatabaseRole, Oid, RolePassword};
use crate::ddl::formula::quoted;
use crate::kv_error;

/// By the name of each role. From format 9 on.
#[derive(Serialize, Deserialize)]
pub struct Logins(BTreeMap<String, LoginTerms>);

#[derive(PartialEq, Serialize, Deserialize)]
struct LoginTerms {
    can_log_in: bool,
    password: Option<RolePassword>,
    valid_until: Option<i64>,
}

impl Logins {
    pub async fn read(kv: &mut dyn Transaction) -> Result<Logins> {
        let (_, rows) = kv.read_catalog().await.map_err(kv_error)?;
        let terms = |DatabaseRole { name, can_log_in, password, valid_until, .. }| {
            (name, LoginTerms { can_log_in, password, valid_until })
        };
        let catalog = Catalog::decode(&rows)?;
        let own = catalog.roles().by_oid.range(Oid::FIRST_USER..);
        Ok(Logins(own.map(|it| terms(it.1.clone())).collect()))
    }

    /// The statements with which the `owner` gives these roles the terms of their namesakes, or else no password.
    pub fn changes_to(&self, wanted: &Logins, owner: &str) -> Vec<String> {
        let change = |(name, own): (&String, &LoginTerms)| {
            let closed = LoginTerms { password: None, ..*own };
            let terms = Some(wanted.0.get(name).unwrap_or(&closed)).filter(|it| *it != own)?;
            let login = if terms.can_log_in { "LOGIN" } else { "NOLOGIN" };
            let password = terms.password.as_ref().filter(|it| it.set_under == owner);
            let password = password.map_or("NULL".into(), |it| quoted(&it.verifier));
            let mut sql =
                format!("ALTER ROLE {} {login} PASSWORD {password}", quote_identifier(name));
            if terms.valid_until != own.valid_until {
                let written = |micros| {
                    let time = Value::Timestamp(Timestamp(micros));
                    text::to_string(&time, Type::Timestamptz, &Default::default())
                };
                let time = terms.valid_until.map_or("infinity".into(), written);
                sql += &format!(" VALID UNTIL {}", quoted(&time));
            }
            Some(sql)
        };
        self.0.iter().filter_map(change).collect()
    }
}
