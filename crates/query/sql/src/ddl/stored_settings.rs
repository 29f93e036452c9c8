//! `ALTER DATABASE ... SET` and `ALTER ROLE ... SET`.

use rookery_runtime::format::Format;
use rookery_syntax::{Class, Setting, ast};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use crate::catalog::{Oid, Roles, SettingList, SettingScope};
use crate::role::denied;
use crate::tree;

/// A login takes four lists, and must have room left for what its client asks for.
const LIST_BYTES_MAX: usize = 12 << 10;

enum Edit {
    Set(String, String),
    Reset(String),
    ResetAll { is_by_owner: bool },
}

/// Policies go by such settings, so only the database's owner stores them. In PostgreSQL it takes a superuser.
fn is_applications(name: &str) -> bool {
    name.contains('.') && !name.starts_with("rookery.")
}

impl Edit {
    fn concerns(&self, name: &str) -> bool {
        match self {
            Edit::Set(own, _) | Edit::Reset(own) => own == name,
            Edit::ResetAll { is_by_owner } => *is_by_owner || !is_applications(name),
        }
    }

    fn apply(&self, list: &mut SettingList) {
        match (self, list.iter().position(|it| self.concerns(&it.0))) {
            (Edit::Set(_, value), Some(at)) => list[at].1.clone_from(value),
            (Edit::Set(name, value), None) => list.push((name.clone(), value.clone())),
            _ => list.retain(|it| !self.concerns(&it.0)),
        }
    }
}

impl Editor<'_, '_> {
    pub fn alter_database_settings(&mut self, alter: &ast::AlterDatabaseSetStmt) -> Result<()> {
        self.require_database(&alter.dbname)?;
        self.require_owner(Oid::DATABASE)?;
        let set = tree::given(alter.setstmt.as_ref())?;
        match rookery_syntax::classify_set(set) {
            Class::Set { setting: Setting::Values { name, values }, .. }
                if name == "rookery.locale" =>
            {
                self.set_locale(values.concat())
            }
            _ => self.store_setting(SettingScope::DATABASE, self.edit_of(set)?),
        }
    }

    pub fn alter_role_settings(&mut self, alter: &ast::AlterRoleSetStmt) -> Result<()> {
        let role = alter.role.as_ref().map_or(Ok(Roles::PUBLIC), |it| self.find_role(it))?;
        match role {
            Roles::PUBLIC | Roles::OWNER => self.require_owner(Oid::DATABASE)?,
            _ if role == self.role && role >= Oid::FIRST_USER => {}
            _ => self.require_manageable(role)?,
        }
        let is_in_database = !alter.database.is_empty();
        if is_in_database {
            self.require_database(&alter.database)?;
        }
        let mut edit = self.edit_of(tree::given(alter.setstmt.as_ref())?)?;
        if self.context.session.format() >= Format::TWELVE || role < Oid::FIRST_USER {
            return self.store_setting(SettingScope { role, is_in_database }, edit);
        }
        // A gateway of an earlier format takes a value as it finds it.
        if let Edit::Set(name, value) = &mut edit {
            *value = self.context.session.shown_value(name, value)?;
        }
        self.change_role(role, |it| edit.apply(&mut it.settings))
    }

    fn edit_of(&self, set: &ast::VariableSetStmt) -> Result<Edit> {
        let (session, name) = (&*self.context.session, set.name.to_ascii_lowercase());
        let refusal = || Error::unsupported(format!("this form of {} ... SET", self.command));
        if is_applications(&name) && !self.is_owner() {
            return Err(denied(format!("permission denied to set parameter \"{name}\"")));
        }
        let value = match rookery_syntax::classify_set(set) {
            Class::Set { setting: Setting::Default(_) | Setting::Reset(Some(_)), .. } => {
                return Ok(Edit::Reset(name));
            }
            Class::Set { setting: Setting::Reset(None), .. } => {
                return Ok(Edit::ResetAll { is_by_owner: self.is_owner() });
            }
            _ if matches!(&*name, "session_authorization" | "rookery.idempotency_key") => {
                return Err(refusal());
            }
            Class::Set { setting: Setting::Values { values, .. }, .. } => {
                session.joined_value(&name, &values)?
            }
            _ if set.kind() == ast::VariableSetKind::VarSetCurrent => {
                session.setting(&name).ok_or_else(|| rookery_function::absent::setting(&name))?
            }
            _ => return Err(refusal()),
        };
        session.shown_value(&name, &value)?;
        Ok(Edit::Set(name, value))
    }

    fn store_setting(&mut self, scope: SettingScope, edit: Edit) -> Result<()> {
        self.names().require_format(Format::TWELVE, &format!("this {} ... SET", self.command))?;
        let mut list = self.catalog.roles().settings.get(&scope).cloned().unwrap_or_default();
        edit.apply(&mut list);
        if list.iter().map(|(name, value)| name.len() + value.len() + 2).sum::<usize>()
            > LIST_BYTES_MAX
        {
            let message = format!(
                "a database's or a role's settings may take at most {LIST_BYTES_MAX} bytes"
            );
            return Err(Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message));
        }
        self.change_roles(|roles| {
            match list.is_empty() {
                true => roles.settings.remove(&scope),
                false => roles.settings.insert(scope, list),
            };
            // Nothing says whether these were set with IN DATABASE.
            if let Some(role) = roles.by_oid.get_mut(&scope.role) {
                role.settings.retain(|it| !edit.concerns(&it.0));
            }
        })
    }
}
