//! CREATE, ALTER and DROP ROLE, and membership.
//!
//! The owner stands where PostgreSQL has superusers: CREATEROLE does not reach it, nor any of its members.

use std::sync::Arc;

use rookery_auth::scram;
use rookery_syntax::ast::{self, NodeEnum, RoleSpecType};
use rookery_value::{Error, Result, SqlState, Type, Value, text};

use super::editor::Editor;
use super::grant::invalid;
use crate::catalog::{DatabaseRole, Entry, Oid, RolePassword, Roles, is_owners_name};
use crate::role::{denied, no_such_role};
use crate::tree::{self, each};

/// They are one entry, which every change rewrites.
const ROLES_MAX: usize = 2000;
const PASSWORD_BYTES_MAX: usize = 1024;

impl Editor<'_, '_> {
    /// Whether it runs with the privileges of the database's owner.
    pub fn is_owner(&self) -> bool {
        self.catalog.roles().has_privileges_of(self.role, Roles::OWNER)
    }

    pub fn role_name(&self, role: Oid) -> &str {
        self.catalog.roles().name(role, self.context.session.user()).unwrap_or_default()
    }

    pub fn role_named(&self, name: &str) -> Result<Oid> {
        self.lookups().note_entry(&self.catalog, Roles::ENTRY);
        self.catalog
            .roles()
            .named(name, self.context.session.user())
            .ok_or_else(|| no_such_role(name))
    }

    pub fn find_role(&self, role: &ast::RoleSpec) -> Result<Oid> {
        match role.roletype() {
            RoleSpecType::RolespecCstring => self.role_named(&role.rolename),
            RoleSpecType::RolespecPublic => Err(no_such_role("public")),
            RoleSpecType::RolespecSessionUser => {
                self.role_named(self.role_name(self.context.session_role()?))
            }
            _ => Ok(self.role),
        }
    }

    pub fn roles_or_public(&self, list: &[ast::Node]) -> Result<Vec<Oid>> {
        let find = |it: &ast::RoleSpec| {
            if it.roletype() == RoleSpecType::RolespecPublic {
                Ok(Roles::PUBLIC)
            } else {
                self.find_role(it)
            }
        };
        each!(RoleSpec in list).map(find).collect()
    }

    pub fn change_roles(&mut self, change: impl FnOnce(&mut Roles)) -> Result<()> {
        let mut roles = self.catalog.roles().clone();
        change(&mut roles);
        self.catalog.put(Entry::Roles(Arc::new(roles)));
        Ok(())
    }

    pub fn change_role(&mut self, role: Oid, change: impl FnOnce(&mut DatabaseRole)) -> Result<()> {
        self.change_roles(|roles| change(roles.by_oid.entry(role).or_default()))
    }

    fn may_manage(&self, role: Oid) -> bool {
        let roles = self.catalog.roles();
        self.is_owner()
            || roles.has(self.role, |it| it.creates_roles) && !roles.may_become(role, Roles::OWNER)
    }

    pub fn require_manageable(&self, role: Oid) -> Result<()> {
        match role {
            _ if !self.may_manage(role) => {
                Err(denied(format!("permission denied to {}", self.command.to_lowercase())))
            }
            Roles::OWNER => Err(Error::unsupported("changing the role of the database's owner")
                .with_hint("`rookery db password` changes its password.")),
            _ if role < Oid::FIRST_USER => Err(reserved(self.role_name(role))),
            _ => Ok(()),
        }
    }

    fn admit_role_name(&self, name: &str) -> Result<()> {
        if self.role_named(name).is_ok() {
            return Err(Error::new(
                SqlState::DUPLICATE_OBJECT,
                format!("role \"{name}\" already exists"),
            ));
        }
        if name.starts_with("pg_") || is_owners_name(name) { Err(reserved(name)) } else { Ok(()) }
    }

    pub fn create_role(&mut self, create: &ast::CreateRoleStmt) -> Result<()> {
        let oid = self.catalog.new_oid()?;
        self.require_manageable(oid)?;
        self.admit_role_name(&create.role)?;
        if self.catalog.roles().by_oid.len() >= ROLES_MAX {
            return Err(Error::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("a database can have at most {ROLES_MAX} roles"),
            ));
        }
        let is_user = create.stmt_type() == ast::RoleStmtType::RolestmtUser;
        self.change_role(oid, |it| {
            (it.name, it.inherits, it.can_log_in) = (create.role.clone(), true, is_user)
        })?;
        tree::distinct_options(&create.options)?
            .into_iter()
            .try_for_each(|it| self.set_role_option(oid, it, true))
    }

    pub fn alter_role(&mut self, alter: &ast::AlterRoleStmt) -> Result<()> {
        let role = self.find_role(tree::given(alter.role.as_ref())?)?;
        self.lookups().note_entry(&self.catalog, crate::catalog::Replication::ENTRY);
        for option in tree::distinct_options(&alter.options)? {
            match &*option.defname {
                // It can read every published change.
                _ if !self.is_owner() && self.catalog.may_replicate(role) => {
                    return Err(denied("must be the database's owner to alter replication roles"));
                }
                "password" if role == self.role && role >= Oid::FIRST_USER => {}
                "rolemembers" => {}
                _ => self.require_manageable(role)?,
            }
            self.set_role_option(role, option, alter.action >= 0)?;
        }
        Ok(())
    }

    fn set_role_option(&mut self, role: Oid, option: &ast::DefElem, adds: bool) -> Result<()> {
        let (value, name) = (tree::option_text(option), &*option.defname);
        let is_on = value.as_deref() == Some("true");
        if let Some(NodeEnum::List(list)) = tree::inner(&option.arg) {
            for other in each!(RoleSpec in list.items) {
                match (name, self.find_role(other)?) {
                    ("addroleto", group) => {
                        self.set_membership(role, group, |it| it.or(Some(false)))?
                    }
                    (_, member) => self.set_membership(member, role, |it| {
                        adds.then_some(name == "adminmembers" || it == Some(true))
                    })?,
                }
            }
            return Ok(());
        }
        match name {
            "superuser" if is_on => Err(denied("no role of a database can be a superuser")),
            "isreplication" if is_on == self.catalog.may_replicate(role) => Ok(()),
            "isreplication" if !self.is_owner() || role == Roles::OWNER => Err(denied(
                "must be the database's owner to change another role's replication attribute",
            )),
            "isreplication" => self.change_replication(|it| {
                it.replicators.remove(&role);
                it.replicators.extend(is_on.then_some(role));
            }),
            "bypassrls"
                if !self.is_owner()
                    && is_on != self.catalog.roles().has(role, |it| it.bypasses_row_security) =>
            {
                Err(denied("must be the database's owner to change bypassrls attribute"))
            }
            "connectionlimit" if value.as_deref() != Some("-1") => {
                Err(Error::unsupported("CONNECTION LIMIT"))
            }
            "bypassrls" => self.change_role(role, |it| it.bypasses_row_security = is_on),
            "inherit" => self.change_role(role, |it| it.inherits = is_on),
            "createrole" => self.change_role(role, |it| it.creates_roles = is_on),
            "createdb" => self.change_role(role, |it| it.creates_databases = is_on),
            "canlogin" => self.change_role(role, |it| it.can_log_in = is_on),
            "password" => {
                let password =
                    value.filter(|it| !it.is_empty()).map(|it| self.hashed(it)).transpose()?;
                self.change_role(role, |it| it.password = password)
            }
            "validUntil" => {
                let moment = text::parse(
                    &value.unwrap_or_default(),
                    Type::Timestamptz,
                    self.context.session.settings(),
                )?;
                let Value::Timestamp(moment) = moment else { return tree::given(None) };
                self.change_role(role, |it| it.valid_until = Some(moment.0))
            }
            _ => Ok(()),
        }
    }

    fn hashed(&mut self, mut password: String) -> Result<RolePassword> {
        if password.len() > PASSWORD_BYTES_MAX {
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the password is too long"));
        }
        if password
            .strip_prefix("md5")
            .is_some_and(|it| it.len() == 32 && it.bytes().all(|it| it.is_ascii_hexdigit()))
        {
            return Err(Error::unsupported("a password that is hashed with MD5"));
        }
        if !password.starts_with(scram::PREFIX) {
            let mut salt = [0; 16];
            self.context.session.fill_random(&mut salt);
            password = scram::verifier(&salt, scram::keys(&password, &salt));
        }
        Ok(RolePassword { verifier: password, set_under: self.context.session.password_realm() })
    }

    pub fn rename_role(&mut self, old: &str, new: &str) -> Result<()> {
        let role = self.role_named(old)?;
        if [self.role, self.context.session_role()?].contains(&role) {
            return Err(Error::unsupported("renaming the current user"));
        }
        self.require_manageable(role)?;
        self.admit_role_name(new)?;
        self.change_role(role, |it| it.name = new.into())
    }

    pub fn grant_role(&mut self, grant: &ast::GrantRoleStmt) -> Result<()> {
        let mut is_admin = false;
        for option in each!(DefElem in grant.opt) {
            if option.defname != "admin" {
                return Err(Error::unsupported(format!(
                    "the {} option of a membership",
                    option.defname.to_uppercase()
                )));
            }
            is_admin = !grant.is_grant || tree::option_flag(option)?;
        }
        grant.grantor.iter().try_for_each(|it| self.require_member(self.find_role(it)?))?;
        for group in each!(AccessPriv in grant.granted_roles) {
            let group = self.role_named(&group.priv_name)?;
            for member in each!(RoleSpec in grant.grantee_roles) {
                self.set_membership(self.find_role(member)?, group, |old| match grant.is_grant {
                    true => Some(is_admin || old == Some(true)),
                    false => old.filter(|_| is_admin).map(|_| false),
                })?;
            }
        }
        Ok(())
    }

    /// `change` is of whether it has the admin option, or `None` if it is no member.
    fn set_membership(
        &mut self,
        member: Oid,
        group: Oid,
        change: impl FnOnce(Option<bool>) -> Option<bool>,
    ) -> Result<()> {
        let (roles, name) = (self.catalog.roles(), self.role_name(group));
        let administers = |role| roles.has(role, |it| it.member_of.get(&group) == Some(&true));
        if group == Roles::OPERATOR
            || !self.may_manage(group) && !roles.memberships(self.role).into_iter().any(administers)
        {
            return Err(denied(format!("must have admin option on role \"{name}\"")));
        }
        match change(roles.by_oid[&member].member_of.get(&group).copied()) {
            None => self.change_role(member, |it| _ = it.member_of.remove(&group)),
            Some(_) if [member, group].contains(&Roles::DATABASE_OWNER) => Err(invalid(
                "role \"pg_database_owner\" cannot have explicit members, or be one".into(),
            )),
            Some(_) if roles.memberships(group).contains(&member) => Err(invalid(format!(
                "role \"{name}\" is a member of role \"{}\"",
                self.role_name(member)
            ))),
            Some(is_admin) => {
                self.change_role(member, |it| _ = it.member_of.insert(group, is_admin))
            }
        }
    }

    pub fn drop_roles(&mut self, statement: &ast::DropRoleStmt) -> Result<()> {
        self.require_manageable(Oid(u32::MAX))?;
        for name in each!(RoleSpec in statement.roles) {
            if name.roletype() != RoleSpecType::RolespecCstring {
                return Err(Error::new(
                    SqlState::INVALID_PARAMETER_VALUE,
                    "cannot use special role specifier in DROP ROLE",
                ));
            }
            match self.find_role(name) {
                Ok(role) => self.drop_role(role)?,
                Err(error) => self.skip_if(statement.missing_ok, error)?,
            }
        }
        Ok(())
    }

    fn drop_role(&mut self, role: Oid) -> Result<()> {
        if [self.role, self.context.session_role()?].contains(&role) {
            return Err(Error::new(SqlState::OBJECT_IN_USE, "current user cannot be dropped"));
        }
        self.require_manageable(role)?;
        self.lookups().note_whole(&self.catalog);
        let (catalog, mut uses) = (&self.catalog, Vec::new());
        let names_it = |it: &crate::catalog::AclItem| [it.grantee, it.grantor].contains(&role);
        for it in catalog.securities().filter(|it| it.owner == role || it.items().any(names_it)) {
            if matches!(catalog.entry(it.object), Some(crate::catalog::Entry::Schema(own)) if crate::catalog::is_temporary(&own.name))
            {
                continue;
            }
            let relation = if it.owner == role { "owner of" } else { "privileges for" };
            uses.push(format!("{relation} {}", catalog.title(it.object)));
        }
        for table in catalog.tables() {
            let policies = table.policies.iter().filter(|it| it.roles.contains(&role));
            uses.extend(
                policies.map(|it| format!("target of policy {} on table {}", it.name, table.name)),
            );
        }
        if catalog
            .roles()
            .defaults
            .iter()
            .any(|(key, acl)| key.0 == role || acl.0.iter().any(names_it))
        {
            uses.push("default privileges".into());
        }
        let publications =
            catalog.replication().publications.iter().filter(|it| it.1.owner == role);
        uses.extend(publications.map(|it| format!("owner of publication {}", it.0)));
        if !uses.is_empty() {
            let message = format!(
                "role \"{}\" cannot be dropped because some objects depend on it",
                self.role_name(role)
            );
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(uses.join("\n")));
        }
        self.change_replication(|it| _ = it.replicators.remove(&role))?;
        self.change_roles(|roles| {
            roles.by_oid.remove(&role);
            roles.settings.retain(|scope, _| scope.role != role);
            roles.by_oid.values_mut().for_each(|it| _ = it.member_of.remove(&role));
        })
    }
}

fn reserved(name: &str) -> Error {
    Error::new(SqlState::RESERVED_NAME, format!("role name \"{name}\" is reserved"))
}
