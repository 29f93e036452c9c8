//! GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES.

use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, NodeEnum, ObjectType};
use rookery_value::{Error, Notice, Result, SqlState};

use super::editor::Editor;
use crate::catalog::{Acl, AclItem, Entry, Oid, Privileges, Relation, Roles, Securable, privilege};
use crate::system::is_system_schema;
use crate::tree::{self, each};

/// One statement's change to one list.
struct Change<'a> {
    statement: &'a ast::GrantStmt,
    grantees: &'a [Oid],
    grantor: Oid,
    owner: Oid,
    privileges: Privileges,
}

impl Editor<'_, '_> {
    pub fn grant(&mut self, grant: &ast::GrantStmt) -> Result<()> {
        if grant
            .grantor
            .as_ref()
            .map(|it| self.find_role(it))
            .transpose()?
            .is_some_and(|it| it != self.role)
        {
            return Err(Error::unsupported("GRANTED BY another than the current user"));
        }
        let mut objects = Vec::new();
        for name in &grant.objects {
            match grant.targtype() {
                ast::GrantTargetType::AclTargetAllInSchema => {
                    let schema = self.names().require_schema(&tree::dotted(name).concat())?;
                    objects.extend(Some(schema).filter(|&it| is_system_schema(it)));
                    objects.extend(self.all_in_schema(grant.objtype(), name)?)
                }
                _ if let Some(oid) = self.find_extension_function(grant.objtype(), name)? => {
                    objects.push(oid)
                }
                _ => objects.push(self.find_securable(grant.objtype(), name)?),
            }
        }
        let grantees = self.grantees(grant)?;
        // All may use the system's schemas and what is in them, by way of PUBLIC.
        let is_held = |it: &ast::AccessPriv| it.priv_name != "create";
        let takes_from_all = !grant.is_grant
            && grantees.contains(&Roles::PUBLIC)
            && (grant.privileges.is_empty() || each!(AccessPriv in grant.privileges).any(is_held));
        if takes_from_all && objects.iter().any(|&it| is_system_schema(it)) {
            return Err(Error::unsupported("revoking a privilege in a system schema from PUBLIC"));
        }
        for object in objects.into_iter().filter(|&it| !is_system_schema(it)) {
            let kind = self.catalog.security(object).kind;
            for (names, privileges) in requested(grant, kind)? {
                if names.is_empty() {
                    self.grant_on((object, None), privileges, grant, &grantees)?;
                }
                for name in names {
                    self.grant_on(
                        (object, Some(self.column_id(object, name)?)),
                        privileges,
                        grant,
                        &grantees,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// `REVOKE ALL ON object FROM role CASCADE`.
    pub(super) fn revoke_all(&mut self, object: Oid, role: Oid) -> Result<()> {
        let statement = ast::GrantStmt {
            behavior: ast::DropBehavior::DropCascade.into(),
            ..Default::default()
        };
        let all = self.catalog.security(object).kind.privileges();
        self.grant_on((object, None), all, &statement, &[role])
    }

    fn grant_on(
        &mut self,
        (object, column): (Oid, Option<ColumnId>),
        wanted: Privileges,
        statement: &ast::GrantStmt,
        grantees: &[Oid],
    ) -> Result<()> {
        let owner = self.catalog.owner(object);
        if !statement.is_grant && owner == Roles::OWNER && grantees.contains(&owner) {
            return Err(Error::unsupported("revoking a privilege from the database's owner"));
        }
        let (grantor, privileges) = self.best_grantor(object, column, wanted);
        if privileges == 0 && self.catalog.privileges(self.role, object, column) == [0, 0] {
            return Err(self.catalog.denial(object));
        }
        if privileges != wanted {
            let (state, done) = match statement.is_grant {
                true => (SqlState::PRIVILEGE_NOT_GRANTED, "were granted"),
                false => (SqlState::PRIVILEGE_NOT_REVOKED, "could be revoked"),
            };
            let which = if privileges == 0 { "no" } else { "not all" };
            let message = format!("{which} privileges {done} for {}", self.catalog.title(object));
            self.context.session.notify(Notice::warning(state, message));
        }
        let (change, roles) = (
            Change { statement, grantees, grantor, owner, privileges },
            self.context.catalog().clone(),
        );
        self.change_security(object, |security| {
            if let Some(column) = column {
                change.apply(security.columns.entry(column).or_default(), roles.roles())?;
            } else {
                let acl = security.grants().into_owned();
                change.apply(security.acl.insert(acl), roles.roles())?;
                let mut columns = security.columns.values_mut().filter(|_| !statement.is_grant);
                columns.try_for_each(|acl| change.apply(acl, roles.roles()))?;
            }
            security.columns.retain(|_, acl| !acl.0.is_empty());
            Ok(())
        })
    }

    /// Of the roles whose privileges it has, the one that may grant the most of `wanted`, and what that is.
    fn best_grantor(
        &self,
        object: Oid,
        column: Option<ColumnId>,
        wanted: Privileges,
    ) -> (Oid, Privileges) {
        let security = self.catalog.security(object);
        if self.catalog.owns(self.role, object) {
            return (security.owner, wanted);
        }
        let grantable = |role: Oid| {
            let lists = security.acl.iter().chain(column.and_then(|id| security.columns.get(&id)));
            (role, wanted & lists.fold(0, |all, acl| all | acl.held_by(&[role].into())[1]))
        };
        let all = self.catalog.roles().inherited(self.role).into_iter().map(grantable);
        all.max_by_key(|it| (it.1.count_ones(), it.0 == self.role)).unwrap_or((self.role, 0))
    }

    fn grantees(&self, grant: &ast::GrantStmt) -> Result<Vec<Oid>> {
        let all = self.roles_or_public(&grant.grantees)?;
        if grant.is_grant && grant.grant_option && all.contains(&Roles::PUBLIC) {
            return Err(invalid("grant options can only be granted to roles".into()));
        }
        Ok(all)
    }

    fn column_id(&self, object: Oid, name: &str) -> Result<ColumnId> {
        match self.catalog.entry(object) {
            Some(Entry::Table(table)) => Ok(table.columns[table.require(name)?].id),
            Some(Entry::View(view)) => {
                let found = (1..).zip(&view.columns).find(|it| it.1.name == name);
                let message =
                    format!("column \"{name}\" of relation \"{}\" does not exist", view.name);
                found
                    .map(|it| ColumnId(it.0))
                    .ok_or(Error::new(SqlState::UNDEFINED_COLUMN, message))
            }
            _ => Err(invalid("column privileges are only valid for relations".into())),
        }
    }

    fn find_extension_function(&self, kind: ObjectType, object: &ast::Node) -> Result<Option<Oid>> {
        let Some(NodeEnum::ObjectWithArgs(name)) = &object.node else { return Ok(None) };
        if kind == ObjectType::ObjectProcedure || self.find_routine(name, kind).is_ok() {
            return Ok(None);
        }
        let path = tree::names(&name.objname);
        let (last, qualifier) = tree::given(path.split_last())?;
        let types = each!(TypeName in name.objargs)
            .map(|it| self.declared_type(it))
            .collect::<Result<Vec<_>>>()?;
        let mut found = self.catalog.extension_functions().filter(|(function, extension)| {
            function.name == *last
                && (name.args_unspecified || function.parameters == types)
                && self.names().extension_at(&extension.name, qualifier).is_some()
        });
        match (found.next(), found.next()) {
            (only, None) => Ok(only.map(|it| it.0.oid)),
            _ => Err(Error::new(
                SqlState::AMBIGUOUS_FUNCTION,
                format!("function name \"{last}\" is not unique"),
            )),
        }
    }

    pub fn find_securable(&self, kind: ObjectType, object: &ast::Node) -> Result<Oid> {
        let path = tree::dotted(object);
        match (&object.node, kind, &path[..]) {
            (Some(NodeEnum::RangeVar(name)), ..) if self.binder().system_table(name).is_some() => {
                Err(Error::unsupported("a privilege on a system table"))
            }
            (Some(NodeEnum::RangeVar(name)), ..) => match self.find(name)? {
                Relation::Sequence(own) => Ok(own.oid),
                other if kind == ObjectType::ObjectSequence => Err(other.is_not("a sequence")),
                other @ (Relation::Index(..) | Relation::Composite(_)) => {
                    Err(other.is_not("a table"))
                }
                relation => Ok(relation.oid()),
            },
            (Some(NodeEnum::ObjectWithArgs(name)), ..) => Ok(self.find_routine(name, kind)?.oid),
            (_, ObjectType::ObjectCollation, [.., name]) => Ok(self.find_collation(name)?.oid),
            (_, ObjectType::ObjectSchema, [name]) => self.names().require_schema(name),
            (_, ObjectType::ObjectDatabase, [name]) => {
                self.require_database(name).map(|()| Oid::DATABASE)
            }
            (_, ObjectType::ObjectType, _) if let Some(own) = self.composite_at(&path) => {
                Ok(own.oid)
            }
            (_, ObjectType::ObjectType, _) if let Some(own) = self.find_domain(&path) => {
                Ok(own.oid)
            }
            (_, ObjectType::ObjectType, _)
                if self.names().type_at(&path).is_none()
                    && self.names().rows_at(&path).is_some() =>
            {
                Err(Error::unsupported("a privilege on the row type of a relation"))
            }
            (_, ObjectType::ObjectDomain, _) => Ok(self.require_domain(&path)?.oid),
            (_, ObjectType::ObjectType, _) => Ok(self.names().require_enumeration(&path)?.oid),
            _ => Err(Error::unsupported("a privilege on this object")),
        }
    }

    pub fn require_database(&self, name: &str) -> Result<()> {
        if name != self.context.session.database() {
            return Err(Error::new(
                SqlState::INVALID_CATALOG_NAME,
                format!("database \"{name}\" does not exist"),
            ));
        }
        Ok(())
    }

    fn all_in_schema(&self, kind: ObjectType, name: &ast::Node) -> Result<Vec<Oid>> {
        let schema = self.names().require_schema(&tree::dotted(name).concat())?;
        self.lookups().note_whole(&self.catalog);
        let is_meant = |entry: &&Entry| match (entry, kind) {
            (Entry::Table(_) | Entry::View(_), ObjectType::ObjectTable)
            | (Entry::Sequence(_), ObjectType::ObjectSequence)
            | (Entry::Routine(_), ObjectType::ObjectRoutine) => true,
            (Entry::Routine(own), ObjectType::ObjectFunction) => !own.is_procedure,
            (Entry::Routine(own), ObjectType::ObjectProcedure) => own.is_procedure,
            _ => false,
        };
        let has_functions = matches!(kind, ObjectType::ObjectFunction | ObjectType::ObjectRoutine);
        let built_in =
            self.catalog.extension_functions().filter(|it| has_functions && it.1.schema == schema);
        Ok(self
            .catalog
            .entries()
            .filter(is_meant)
            .filter(|it| it.names()[0].0 == schema)
            .map(Entry::oid)
            .chain(built_in.map(|it| it.0.oid))
            .collect())
    }

    pub fn alter_default_privileges(
        &mut self,
        alter: &ast::AlterDefaultPrivilegesStmt,
    ) -> Result<()> {
        let statement = tree::given(alter.action.as_ref())?;
        let (mut creators, mut schemas) = (vec![self.role], vec![None]);
        for option in tree::distinct_options(&alter.options)? {
            let Some(NodeEnum::List(list)) = tree::inner(&option.arg) else { continue };
            if option.defname == "roles" {
                creators = each!(RoleSpec in list.items)
                    .map(|it| self.find_role(it))
                    .collect::<Result<_>>()?;
            } else {
                schemas = tree::names(&list.items)
                    .into_iter()
                    .map(|it| self.require_schema(it).map(Some))
                    .collect::<Result<_>>()?;
            }
        }
        let kind = match statement.objtype() {
            ObjectType::ObjectTable => Securable::Relation,
            ObjectType::ObjectSequence => Securable::Sequence,
            ObjectType::ObjectFunction => Securable::Routine,
            ObjectType::ObjectType => Securable::Type,
            ObjectType::ObjectSchema if schemas == [None] => Securable::Schema,
            ObjectType::ObjectSchema => {
                return Err(invalid(
                    "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS".into(),
                ));
            }
            _ => return Err(Error::unsupported("a privilege on this object")),
        };
        let (grantees, requests) = (&self.grantees(statement)?, requested(statement, kind)?);
        if requests.iter().any(|it| !it.0.is_empty()) {
            return Err(invalid("default privileges cannot be set for columns".into()));
        }
        creators.iter().try_for_each(|&it| self.require_member(it))?;
        let privileges = requests.iter().fold(0, |all, it| all | it.1);
        let mut defaults = self.catalog.roles().defaults.clone();
        for (owner, schema) in
            creators.into_iter().flat_map(|role| schemas.iter().map(move |&it| (role, it)))
        {
            let usual = if schema.is_none() { kind.default_acl(owner) } else { Acl::default() };
            let mut acl = defaults.remove(&(owner, schema, kind)).unwrap_or(usual.clone());
            Change { statement, grantees, grantor: owner, owner, privileges }
                .apply(&mut acl, self.catalog.roles())?;
            acl.0.sort_by_key(|it| it.grantee);
            defaults.extend((acl != usual).then_some(((owner, schema, kind), acl)));
        }
        self.change_roles(|roles| roles.defaults = defaults)
    }
}

impl Change<'_> {
    fn apply(&self, acl: &mut Acl, roles: &Roles) -> Result<()> {
        for &grantee in self.grantees {
            let whole = AclItem::new(grantee, self.grantor, self.privileges);
            let option = AclItem { grantable: self.privileges, ..whole };
            match (self.statement.is_grant, self.statement.grant_option) {
                (true, with_option) => acl.0.push(if with_option { option } else { whole }),
                (false, true) => self.revoke(acl, AclItem { privileges: 0, ..option }, roles)?,
                (false, false) => self.revoke(acl, option, roles)?,
            }
        }
        *acl = Acl::of(acl.0.drain(..));
        Ok(())
    }

    /// Also takes back, or refuses for, every grant that can then no longer be traced to the owner.
    fn revoke(&self, acl: &mut Acl, taken: AclItem, roles: &Roles) -> Result<()> {
        let options = |acl: &Acl, role| {
            if role == self.owner { !0 } else { acl.held_by(&roles.inherited(role))[1] }
        };
        // A column's grant may rest on an option for the whole table, which this list does not have.
        let outside = Vec::from_iter(acl.0.iter().map(|it| !options(acl, it.grantor)));
        for item in
            acl.0.iter_mut().filter(|it| (it.grantee, it.grantor) == (taken.grantee, taken.grantor))
        {
            item.privileges &= !taken.privileges;
            item.grantable &= !taken.grantable;
        }
        let mut traced = Acl::default();
        loop {
            let next = Acl::of(acl.0.iter().zip(&outside).map(|(item, outside)| {
                let allowed = options(&traced, item.grantor) | outside;
                AclItem {
                    privileges: item.privileges & allowed,
                    grantable: item.grantable & allowed,
                    ..*item
                }
            }));
            if std::mem::replace(&mut traced, next) == traced {
                break;
            }
        }
        if traced != Acl::of(acl.0.clone())
            && self.statement.behavior() != ast::DropBehavior::DropCascade
        {
            return Err(Error::new(
                SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                "dependent privileges exist",
            )
            .with_hint("Use CASCADE to revoke them too."));
        }
        *acl = traced;
        Ok(())
    }
}

/// Each privilege that a statement lists, with its columns if it has any.
fn requested(grant: &ast::GrantStmt, kind: Securable) -> Result<Vec<(Vec<&str>, Privileges)>> {
    let mut all =
        Vec::from_iter(grant.privileges.is_empty().then(|| (Vec::new(), kind.privileges())));
    for ast::AccessPriv { priv_name: name, cols } in each!(AccessPriv in grant.privileges) {
        let (noun, valid) = if cols.is_empty() {
            (kind.noun(), kind.privileges())
        } else {
            ("column", privilege::OF_COLUMNS)
        };
        let Some(wanted) = privilege::named(name).or(name.is_empty().then_some(valid)) else {
            return Err(Error::new(
                SqlState::SYNTAX_ERROR,
                format!("unrecognized privilege type \"{name}\""),
            ));
        };
        // A sequence may be named among tables.
        if wanted & valid != 0 {
            all.push((tree::names(cols), wanted));
        } else if (kind, grant.objtype()) != (Securable::Sequence, ObjectType::ObjectTable) {
            return Err(invalid(format!(
                "invalid privilege type {} for {noun}",
                name.to_uppercase()
            )));
        }
    }
    Ok(all)
}

pub fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_GRANT_OPERATION, message)
}
