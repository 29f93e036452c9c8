//! GRANT and REVOKE, which are checked and change nothing.

use rookery_syntax::ast::{self, ObjectType, RoleSpecType};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use crate::catalog::Relation;
use crate::tree;

const OF_COLUMNS: &[&str] = &["select", "insert", "update", "references"];
const OF_TABLES: &[&str] =
    &["select", "insert", "update", "references", "delete", "truncate", "trigger"];
const OF_OTHERS: &[&str] = &["usage", "create", "connect", "temp", "temporary", "execute", "set"];

impl Editor<'_, '_> {
    /// The one user has every privilege for good. So what is granted to anyone changes nothing, and
    /// nor does what is revoked from everyone else.
    pub fn grant(&self, grant: &ast::GrantStmt) -> Result<()> {
        for role in tree::each!(RoleSpec in grant.grantees) {
            self.admit_owner(role)?;
            if grant.is_grant
                && grant.grant_option
                && role.roletype() == RoleSpecType::RolespecPublic
            {
                return Err(invalid("grant options can only be granted to roles".into()));
            }
            if !grant.is_grant && role.roletype() != RoleSpecType::RolespecPublic {
                return Err(Error::unsupported("revoking a privilege from the owner"));
            }
        }
        grant.objects.iter().try_for_each(|object| self.find_granted(grant, object))?;
        tree::each!(AccessPriv in grant.privileges).try_for_each(|it| admit_privilege(grant, it))
    }

    fn find_granted(&self, grant: &ast::GrantStmt, object: &ast::Node) -> Result<()> {
        use ast::ObjectType::*;
        let (path, is_schema) =
            (tree::dotted(object), grant.targtype() == ast::GrantTargetType::AclTargetAllInSchema);
        match (&object.node, grant.objtype(), &path[..]) {
            (Some(ast::NodeEnum::RangeVar(name)), ..) => admit_relation(grant, self.find(name)?),
            (_, kind, [name]) if is_schema || kind == ObjectSchema => {
                self.names().require_schema(name).map(drop)
            }
            (_, ObjectDatabase, [name]) if *name == self.context.session.database() => Ok(()),
            (Some(ast::NodeEnum::ObjectWithArgs(name)), kind, _) => {
                self.find_routine(name, kind).map(drop)
            }
            (_, ObjectType, _) if self.composite_at(&path).is_some() => Ok(()),
            (_, ObjectType, _) => self.names().require_enumeration(&path).map(drop),
            _ => Err(Error::unsupported("a privilege on this object")),
        }
    }
}

fn admit_relation(grant: &ast::GrantStmt, relation: Relation<'_>) -> Result<()> {
    let mut privileges = tree::each!(AccessPriv in grant.privileges);
    match relation {
        Relation::Sequence(_) => Ok(()),
        _ if grant.objtype() == ObjectType::ObjectSequence => Err(relation.is_not("a sequence")),
        Relation::Index(..) | Relation::Composite(_) => Err(relation.is_not("a table")),
        _ if privileges.any(|it| it.priv_name == "usage") => {
            Err(invalid("invalid privilege type USAGE for table".into()))
        }
        Relation::Table(table) => tree::each!(AccessPriv in grant.privileges)
            .flat_map(|privilege| tree::names(&privilege.cols))
            .try_for_each(|column| table.require(column).map(drop)),
        Relation::View(_) => Ok(()),
    }
}

fn admit_privilege(grant: &ast::GrantStmt, privilege: &ast::AccessPriv) -> Result<()> {
    let name = privilege.priv_name.as_str();
    let (noun, is_valid) = match grant.objtype() {
        _ if !privilege.cols.is_empty() => {
            ("column", name.is_empty() || OF_COLUMNS.contains(&name))
        }
        // A sequence may be named without its keyword.
        ObjectType::ObjectTable => ("relation", OF_TABLES.contains(&name) || name == "usage"),
        ObjectType::ObjectSequence => ("sequence", matches!(name, "select" | "update" | "usage")),
        ObjectType::ObjectSchema => ("schema", matches!(name, "usage" | "create")),
        ObjectType::ObjectDatabase => {
            ("database", matches!(name, "create" | "connect" | "temp" | "temporary"))
        }
        ObjectType::ObjectType => ("type", name == "usage"),
        _ => ("function", name == "execute"),
    };
    if is_valid {
        return Ok(());
    }
    if !OF_TABLES.contains(&name) && !OF_OTHERS.contains(&name) {
        let message = format!("unrecognized privilege type \"{name}\"");
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    Err(invalid(format!("invalid privilege type {} for {noun}", name.to_uppercase())))
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_GRANT_OPERATION, message)
}
