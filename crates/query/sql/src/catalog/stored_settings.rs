//! What `ALTER DATABASE ... SET` and `ALTER ROLE ... SET` give to the sessions that begin afterwards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Oid, Roles};

/// Names, in lower case, with their values as they were written.
pub type SettingList = Vec<(String, String)>;

/// Whose sessions a list is for. Of those that apply to a session, the greatest prevails, as in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SettingScope {
    /// [`Roles::PUBLIC`] stands for all.
    pub role: Oid,
    pub is_in_database: bool,
}

impl SettingScope {
    /// That of `ALTER ROLE ALL`, which stands in for a server's configuration.
    pub const SERVER: SettingScope = SettingScope { role: Roles::PUBLIC, is_in_database: false };
    pub const DATABASE: SettingScope = SettingScope { role: Roles::PUBLIC, is_in_database: true };
}

impl Roles {
    /// The lists that are not empty. What was set before format 12 counts as set without `IN DATABASE`.
    pub fn setting_lists(&self) -> BTreeMap<SettingScope, SettingList> {
        let mut all = self.settings.clone();
        for (&role, own) in self.by_oid.iter().filter(|it| !it.1.settings.is_empty()) {
            let list = all.entry(SettingScope { role, is_in_database: false }).or_default();
            list.splice(..0, own.settings.iter().cloned());
        }
        all
    }

    /// Those for a session of `role`. A later one overrides an earlier one of its name.
    pub fn settings_at_login(&self, role: Oid) -> impl Iterator<Item = &(String, String)> {
        let of = |role| {
            let scopes = [false, true].map(|is_in_database| SettingScope { role, is_in_database });
            scopes.into_iter().filter_map(|it| self.settings.get(&it)).flatten()
        };
        of(Roles::PUBLIC).chain(&self.by_oid[&role].settings).chain(of(role))
    }
}
