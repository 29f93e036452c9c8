//! Which role a statement runs as.
//!
//! ROLE-1. A session names its roles in its settings, which a client can set to anything. So every statement
//!         checks them against the role that logged in, which only the gateway sets.
//! ROLE-2. A plan is made for one role and one catalog, and holds what the role lacks (`crate::bind::access`).
//!         Functions and sequences are checked as they are used.
//! ROLE-3. A statement of any role but the owner relies on the entry of the roles (C1 in `crate::context`).
//!         So a revocation is serializable with the statements that it concerns.

use rookery_kv::Transaction;
use rookery_value::{Error, Result, SqlState, Timestamp};
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, Entry, Oid, Privileges, Roles, SettingScope, Table, privilege};
use crate::{Cache, Context};

/// What a session says of itself.
pub struct Identity<'a> {
    /// `None` is the owner.
    pub login: Option<Oid>,
    pub authorization: Option<SetRole<'a>>,
    pub role: Option<SetRole<'a>>,
}

/// A role that a setting names.
#[derive(Clone, Copy)]
pub struct SetRole<'a> {
    pub name: &'a str,
    /// The role that had the name when it was set, if that is known.
    pub pinned: Option<Oid>,
}

/// From format 12. Among the settings of a [`RoleLogin`], the `DateStyle` of `ALTER ROLE ALL` is also under this name.
pub const SERVER_DATE_STYLE: &str = "rookery.server_datestyle";

/// What a gateway needs to let a role in.
#[derive(Serialize, Deserialize)]
pub struct RoleLogin {
    pub role: Oid,
    /// The owner's is empty, since the directory has its passwords.
    pub verifier: String,
    /// A later one overrides an earlier one of its name.
    pub settings: Vec<(String, String)>,
    /// To be told only to a client that knows the password.
    pub refusal: Option<Error>,
}

impl Cache {
    /// `None` unless there is such a role, and it is the owner or its password is in force.
    pub async fn find_login(
        &self,
        kv: &mut dyn Transaction,
        name: &str,
        (owner, realm): (&str, &str),
        now: Timestamp,
    ) -> Result<Option<RoleLogin>> {
        let catalog = &self.current(kv).await?.catalog;
        let Some(oid) = catalog.roles().named(name, owner) else { return Ok(None) };
        let role = &catalog.roles().by_oid[&oid];
        let refusal = if !role.can_log_in {
            let message = format!("role \"{name}\" is not permitted to log in");
            Some(Error::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message))
        } else {
            catalog.require(oid, Oid::DATABASE, privilege::CONNECT).err()
        };
        let has_expired = role.valid_until.is_some_and(|it| it < now.0);
        // Before format 15 the realm was the owner's name, which another cluster may give too.
        let password = role
            .password
            .clone()
            .filter(|it| [realm, owner].contains(&&*it.set_under) && !has_expired);
        // As in PostgreSQL, a session does without a role that it may no longer become.
        let may_become = |name: &str| {
            catalog.roles().named(name, owner).is_some_and(|it| catalog.roles().may_become(oid, it))
        };
        let applies = |(name, value): &&(String, String)| {
            name != "role" || value == "none" || may_become(value)
        };
        let of_server = catalog.roles().settings.get(&SettingScope::SERVER).into_iter().flatten();
        let style = of_server.filter(|it| it.0 == "datestyle");
        let style = style.map(|it| (SERVER_DATE_STYLE.into(), it.1.clone()));
        let settings =
            catalog.roles().settings_at_login(oid).filter(applies).cloned().chain(style).collect();
        let verifier = password.map(|it| it.verifier).or((oid == Roles::OWNER).then(String::new));
        Ok(verifier.map(|verifier| RoleLogin { role: oid, verifier, settings, refusal }))
    }
}

pub fn denied(message: impl Into<String>) -> Error {
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

pub fn no_such_role(name: &str) -> Error {
    const PREDEFINED: &str = "pg_checkpoint pg_execute_server_program pg_read_all_settings pg_read_server_files \
                              pg_stat_scan_tables pg_write_server_files";
    if PREDEFINED.split(' ').any(|it| it == name) {
        return Error::unsupported(format!("the role {name}"));
    }
    Error::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
}

impl Catalog {
    /// Such as `table orders`.
    pub(crate) fn title(&self, object: Oid) -> String {
        let Some(entry) = self.entry(object) else {
            return self
                .extension_function(object)
                .map_or("the database".into(), |it| format!("function {}", it.0.name));
        };
        let noun = match (entry, entry.relations().next()) {
            (_, Some(relation)) => relation.kind(),
            (Entry::Routine(routine), _) => routine.noun(),
            (Entry::Extension(_), _) => "extension",
            (Entry::Collation(_), _) => "collation",
            _ => self.security(object).kind.noun(),
        };
        format!("{noun} {}", entry.names().first().map_or("", |it| it.1))
    }

    pub(crate) fn denial(&self, object: Oid) -> Error {
        denied(format!("permission denied for {}", self.title(object)))
    }

    /// Any of `wanted` will do.
    pub(crate) fn require(&self, role: Oid, object: Oid, wanted: Privileges) -> Result<()> {
        if self.allows(role, object, None, wanted) { Ok(()) } else { Err(self.denial(object)) }
    }

    pub(crate) fn require_owner(&self, role: Oid, object: Oid) -> Result<()> {
        if self.owns(role, object) {
            Ok(())
        } else {
            Err(denied(format!("must be owner of {}", self.title(object))))
        }
    }
}

impl Context<'_> {
    /// `current_user`.
    #[inline]
    pub(crate) fn role(&self) -> Oid {
        self.try_role().unwrap_or(Roles::NOBODY)
    }

    #[inline]
    pub(crate) fn try_role(&self) -> Result<Oid> {
        match (self.assumed_role(), self.session.identity()) {
            (Some(role), _) => Ok(role),
            (None, None) => Ok(Roles::OWNER),
            (None, Some(identity)) => self.assume(identity.role),
        }
    }

    fn assume(&self, set: Option<SetRole<'_>>) -> Result<Oid> {
        let own = self.session_role()?;
        let Some(set @ SetRole { name, .. }) = set else { return Ok(own) };
        let role = self.role_to_set(set)?;
        if !self.catalog().roles().may_become(own, role) {
            return Err(denied(format!("permission denied to set role \"{name}\"")));
        }
        Ok(role)
    }

    /// `session_user`. The settings let only the owner change it.
    pub(crate) fn session_role(&self) -> Result<Oid> {
        match self.session.identity() {
            Some(Identity { login: Some(role), .. }) if self.role_name(role).is_some() => Ok(role),
            Some(Identity { login: Some(_), .. }) => Err(Error::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection because its role has been dropped",
            )),
            Some(Identity { authorization: Some(set), .. }) => self.role_to_set(set),
            _ => Ok(Roles::OWNER),
        }
    }

    /// Has `"$user"` be the present name of the session's current role.
    pub(crate) fn follow_role_name(&mut self) {
        let Some(Identity { login, authorization, role }) = self.session.identity() else { return };
        let known = role.map_or(login.or(authorization.and_then(|it| it.pinned)), |it| it.pinned);
        let catalog = self.catalog().clone();
        if let Some(role) =
            known.filter(|&it| it != Roles::OWNER).and_then(|it| catalog.roles().by_oid.get(&it))
        {
            self.session.rename_role(&role.name);
        }
    }

    fn role_to_set(&self, SetRole { name, pinned }: SetRole<'_>) -> Result<Oid> {
        let found = match pinned {
            Some(role) => self.role_name(role).map(|_| role).ok_or_else(|| no_such_role(name)),
            None => self.role_named(name),
        };
        found.map_err(|error| Error::new(SqlState::INVALID_PARAMETER_VALUE, &error.message))
    }

    /// ROLE-1, for a step that may have run nothing, or has changed the session's role.
    pub async fn confirm_role(&mut self) -> Result<()> {
        self.refresh().await?;
        self.try_role().map(drop)
    }

    pub(crate) fn role_name(&self, role: Oid) -> Option<&str> {
        self.catalog().roles().name(role, self.session.user())
    }

    pub fn role_named(&self, name: &str) -> Result<Oid> {
        self.catalog().roles().named(name, self.session.user()).ok_or_else(|| no_such_role(name))
    }

    /// Adds a detail that shows values of a table, unless the role could not select them all.
    pub(crate) fn disclose(&self, error: Error, table: &Table, detail: String) -> Error {
        let (catalog, role) = (self.catalog(), self.role());
        let may_read = catalog.allows(role, table.oid, None, privilege::SELECT);
        if may_read && !catalog.row_security_binds(role, table) {
            error.with_detail(detail)
        } else {
            error
        }
    }
}
