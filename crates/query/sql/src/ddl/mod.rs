//! Statements that change the schema, and the few others that have no plan.
//!
//! Each is a change to a copy of the catalog, made by an [`Editor`], and a list of jobs over rows
//! that the change calls for, such as building an index. The editor works out from the copy what
//! to lock, write and discard, so no statement has to.
//!
//! Left out: inherited and typed tables.

pub(crate) mod aggregate;
mod alter;
mod archive;
mod audit;
mod backfill;
mod body;
mod certainty;
mod collation;
mod column;
mod comment;
mod composite;
mod constraint;
mod dependency;
mod domain;
mod drop;
mod editor;
mod enumeration;
mod extension;
mod former_table;
pub mod formula;
mod generated;
mod grant;
mod index;
mod inert_clauses;
mod inheritance;
mod inversion;
mod job;
mod maintenance;
mod naming;
mod online;
mod orphans;
mod ownership;
mod partition_bound;
mod policy;
mod publication;
mod reading;
mod rename;
mod reshape;
pub mod respell;
mod retype;
mod role;
mod routine;
mod sequence;
mod storage_options;
mod stored_settings;
mod subtable;
mod table;
mod temporary;
mod trigger;
mod unasked_build;
mod verification;
mod view;

use std::sync::Arc;

use rookery_syntax::Statement;
use rookery_syntax::ast::{self, NodeEnum, ObjectType};
use rookery_value::{Error, Result, Type, Value};

use crate::bind::{Binder, Variables};
use crate::{Context, Tag, tree};
pub use archive::{
    Leftover, leftover_schemas, remove_temporary, sequence_rules, stores, temporary_stores,
};
pub use backfill::DdlContinuation;
pub use dependency::needs_key;
use editor::Editor;
pub use editor::write_head;
pub use generated::compare_again;
pub use index::rebuild_stale;
pub use inversion::Inversion;
pub use maintenance::lock_mode_name;
pub use publication::CaptureStep;
pub use routine::refuse_aggregate;
pub(crate) use verification::next_check;

/// The parameters of CREATE TABLE AS.
#[derive(Clone)]
pub struct Arguments<'a> {
    pub types: &'a [Type],
    pub variables: Option<Arc<Variables>>,
    pub values: Vec<Value>,
}

/// The INTO of a SELECT, which the grammar puts in the first branch of a union.
pub fn destination(mut select: &ast::SelectStmt) -> Option<&ast::IntoClause> {
    while let Some(left) = &select.larg {
        select = left;
    }
    select.into_clause.as_deref()
}

/// Binds the part of a statement that may have parameters, to learn their types.
pub fn type_parameters(binder: &mut Binder<'_>, statement: &NodeEnum) -> Result<()> {
    match statement {
        NodeEnum::SelectStmt(select) => binder.query(select, &[]).map(drop),
        NodeEnum::CreateTableAsStmt(create) => {
            binder.query(tree::select(&create.query)?, &[]).map(drop)
        }
        _ => Ok(()),
    }
}

pub async fn run(
    context: &mut Context<'_>,
    statement: &Statement,
    arguments: Arguments<'_>,
) -> Result<Tag> {
    let tree = tree::given(statement.tree.as_ref())?;
    let Some(command) = command(tree) else {
        return Err(Error::unsupported(leading_words(&statement.text)));
    };
    let mut rows = None;
    match tree {
        NodeEnum::LockStmt(lock) => maintenance::lock(context, lock).await?,
        NodeEnum::VacuumStmt(vacuum) => maintenance::vacuum(context, vacuum).await?,
        NodeEnum::ConstraintsSetStmt(set) => maintenance::set_constraints(context, set).await?,
        // Every commit is durable already.
        NodeEnum::CheckPointStmt(_) => {}
        NodeEnum::NotifyStmt(it) => context.send_notification(&it.conditionname, &it.payload)?,
        NodeEnum::DoStmt(block) => routine::run_block(context, block).await?,
        NodeEnum::IndexStmt(create) if create.concurrent => backfill::begin(context, statement)?,
        _ => {
            if let NodeEnum::AlterTableStmt(_)
            | NodeEnum::IndexStmt(_)
            | NodeEnum::ReindexStmt(_)
            | NodeEnum::AlterEnumStmt(_) = tree
            {
                online::refresh_sizes(context).await;
            }
            let mut editor = Editor::open(context, command).await?;
            editor.may_go_online = true;
            rows = change_schema(editor, statement, arguments).await?
        }
    }
    Ok(rows.map_or(Tag { command, rows }, |rows| Tag::counted("SELECT", rows)))
}

async fn change_schema(
    mut editor: Editor<'_, '_>,
    statement: &Statement,
    arguments: Arguments<'_>,
) -> Result<Option<u64>> {
    if editor.context.catalog().has_immutable_caller_of_id() {
        editor.context.take_id_early().await?;
    }
    editor.is_cosmetic = match &statement.tree {
        Some(NodeEnum::RenameStmt(_) | NodeEnum::CommentStmt(_) | NodeEnum::CreateTrigStmt(_))
        | Some(NodeEnum::CreatePolicyStmt(_) | NodeEnum::AlterPolicyStmt(_))
        | Some(NodeEnum::AlterObjectSchemaStmt(_)) => true,
        Some(NodeEnum::DropStmt(drop)) => {
            matches!(drop.remove_type(), ObjectType::ObjectTrigger | ObjectType::ObjectPolicy)
        }
        _ => false,
    };
    let mut attempt = 0;
    loop {
        let saved = async {
            let rows = edit(&mut editor, statement, arguments.clone()).await?;
            editor.save().await.map(|()| rows)
        };
        match saved.await {
            Ok(rows) => return Ok(rows),
            Err(error) => editor.start_over(error, attempt).await?,
        }
        attempt += 1;
    }
}

/// Gives a count if the statement wrote a query's rows.
async fn edit(
    editor: &mut Editor<'_, '_>,
    statement: &Statement,
    arguments: Arguments<'_>,
) -> Result<Option<u64>> {
    match tree::given(statement.tree.as_ref())? {
        NodeEnum::CreateTableAsStmt(create) => {
            let (into, query) =
                (tree::given(create.into.as_deref())?, tree::select(&create.query)?);
            if create.objtype() == ObjectType::ObjectMatview {
                return editor.create_materialized(into, query, create.if_not_exists).await;
            }
            return editor.create_table_as(into, query, create.if_not_exists, arguments).await;
        }
        NodeEnum::SelectStmt(select) => {
            let into = tree::given(destination(select))?;
            return editor.create_table_as(into, select, false, arguments).await;
        }
        NodeEnum::CreateStmt(create) => editor.create_table(create)?,
        NodeEnum::AlterTableStmt(alter) => editor.alter_table(alter).await?,
        NodeEnum::TruncateStmt(truncate) => editor.truncate(truncate).await?,
        NodeEnum::CreateFunctionStmt(create) => editor.create_routine(create, &statement.text)?,
        NodeEnum::AlterFunctionStmt(alter) => editor.alter_routine(alter)?,
        NodeEnum::CreateTrigStmt(create) => editor.create_trigger(create)?,
        NodeEnum::CompositeTypeStmt(create) => editor.create_composite(create)?,
        NodeEnum::CreateExtensionStmt(create) => editor.create_extension(create)?,
        NodeEnum::IndexStmt(create) => editor.create_index(create)?,
        NodeEnum::ReindexStmt(reindex) => editor.reindex(reindex)?,
        NodeEnum::CreateSeqStmt(create) => editor.create_sequence(create).await?,
        NodeEnum::AlterSeqStmt(alter) => editor.alter_sequence(alter).await?,
        NodeEnum::RefreshMatViewStmt(refresh) => editor.refresh(refresh).await?,
        NodeEnum::ViewStmt(create) => editor.create_view(create)?,
        NodeEnum::CreateSchemaStmt(create) => editor.create_schema(create)?,
        NodeEnum::CreatePublicationStmt(create) => editor.create_publication(create)?,
        NodeEnum::AlterPublicationStmt(alter) => editor.alter_publication(alter)?,
        NodeEnum::DropStmt(it) if it.remove_type() == ObjectType::ObjectPublication => {
            editor.drop_publications(it)?
        }
        NodeEnum::DropStmt(statement) => editor.drop_named(statement)?,
        NodeEnum::RenameStmt(rename) => editor.rename(rename)?,
        NodeEnum::AlterObjectSchemaStmt(alter) => editor.set_schema(alter)?,
        NodeEnum::AlterOwnerStmt(alter) => editor.set_owner(alter)?,
        NodeEnum::CreateEnumStmt(create) => editor.create_enum(create)?,
        NodeEnum::AlterEnumStmt(alter) => editor.alter_enum(alter)?,
        NodeEnum::DefineStmt(create) if create.kind() == ObjectType::ObjectAggregate => {
            editor.create_aggregate(create)?
        }
        NodeEnum::DefineStmt(create) => editor.create_collation(create)?,
        NodeEnum::AlterDatabaseSetStmt(alter) => editor.alter_database_settings(alter)?,
        NodeEnum::CreateDomainStmt(create) => editor.create_domain(create)?,
        NodeEnum::AlterDomainStmt(alter) => editor.alter_domain(alter).await?,
        NodeEnum::DiscardStmt(_) => editor.discard_temporary()?,
        NodeEnum::GrantStmt(grant) => editor.grant(grant)?,
        NodeEnum::GrantRoleStmt(grant) => editor.grant_role(grant)?,
        NodeEnum::AlterDefaultPrivilegesStmt(alter) => editor.alter_default_privileges(alter)?,
        NodeEnum::CreateRoleStmt(create) => editor.create_role(create)?,
        NodeEnum::AlterRoleStmt(alter) => editor.alter_role(alter)?,
        NodeEnum::AlterRoleSetStmt(alter) => editor.alter_role_settings(alter)?,
        NodeEnum::DropRoleStmt(statement) => editor.drop_roles(statement)?,
        NodeEnum::DropOwnedStmt(statement) => editor.drop_owned(statement)?,
        NodeEnum::ReassignOwnedStmt(reassign) => editor.reassign_owned(reassign)?,
        NodeEnum::CreatePolicyStmt(create) => editor.create_policy(create)?,
        NodeEnum::AlterPolicyStmt(alter) => editor.alter_policy(alter)?,
        NodeEnum::CommentStmt(comment) => editor.comment(comment)?,
        _ => return Err(Error::internal("a statement has a tag and no meaning")),
    }
    Ok(None)
}

/// The tag of a statement that is supported.
#[allow(clippy::too_many_lines, reason = "one arm for each statement")]
fn command(statement: &NodeEnum) -> Option<&'static str> {
    let alter = |kind| Some(commands_for(kind)?[0]);
    Some(match statement {
        NodeEnum::CreateStmt(_) => "CREATE TABLE",
        NodeEnum::CreateTableAsStmt(create) if create.objtype() == ObjectType::ObjectTable => {
            "CREATE TABLE AS"
        }
        NodeEnum::CreateTableAsStmt(_) => "CREATE MATERIALIZED VIEW",
        NodeEnum::RefreshMatViewStmt(_) => "REFRESH MATERIALIZED VIEW",
        NodeEnum::SelectStmt(_) => "SELECT INTO",
        NodeEnum::IndexStmt(_) => "CREATE INDEX",
        NodeEnum::CreateSeqStmt(_) => "CREATE SEQUENCE",
        NodeEnum::ViewStmt(_) => "CREATE VIEW",
        NodeEnum::CreateSchemaStmt(_) => "CREATE SCHEMA",
        NodeEnum::CreateEnumStmt(_) | NodeEnum::CompositeTypeStmt(_) => "CREATE TYPE",
        NodeEnum::AlterEnumStmt(_) => "ALTER TYPE",
        NodeEnum::DiscardStmt(_) => "DISCARD TEMP",
        NodeEnum::AlterSeqStmt(_) => "ALTER SEQUENCE",
        NodeEnum::AlterTableStmt(statement) => alter(statement.objtype())?,
        NodeEnum::AlterObjectSchemaStmt(it) if it.object_type() == ObjectType::ObjectCollation => {
            return None;
        }
        NodeEnum::RenameStmt(it) if it.rename_type() == ObjectType::ObjectCollation => return None,
        NodeEnum::AlterObjectSchemaStmt(statement) => alter(statement.object_type())?,
        NodeEnum::AlterOwnerStmt(statement) => alter(statement.object_type())?,
        NodeEnum::RenameStmt(rename) if rename.rename_type() == ObjectType::ObjectColumn => {
            alter(rename.relation_type())?
        }
        NodeEnum::RenameStmt(rename) => alter(rename.rename_type())?,
        NodeEnum::DropStmt(statement) => commands_for(statement.remove_type())?[1],
        NodeEnum::DoStmt(_) => "DO",
        NodeEnum::CreateDomainStmt(_) => "CREATE DOMAIN",
        NodeEnum::AlterDomainStmt(_) => "ALTER DOMAIN",
        NodeEnum::DefineStmt(create) if create.kind() == ObjectType::ObjectCollation => {
            "CREATE COLLATION"
        }
        NodeEnum::DefineStmt(create) if create.kind() == ObjectType::ObjectAggregate => {
            "CREATE AGGREGATE"
        }
        NodeEnum::AlterDatabaseSetStmt(_) => "ALTER DATABASE",
        NodeEnum::NotifyStmt(_) => "NOTIFY",
        NodeEnum::CreateFunctionStmt(create) if create.is_procedure => "CREATE PROCEDURE",
        NodeEnum::CreateFunctionStmt(_) => "CREATE FUNCTION",
        NodeEnum::AlterFunctionStmt(statement) => alter(statement.objtype())?,
        NodeEnum::CreateTrigStmt(_) => "CREATE TRIGGER",
        NodeEnum::TruncateStmt(_) => "TRUNCATE TABLE",
        NodeEnum::ReindexStmt(_) => "REINDEX",
        NodeEnum::CommentStmt(_) => "COMMENT",
        NodeEnum::GrantStmt(grant) => {
            if grant.is_grant {
                "GRANT"
            } else {
                "REVOKE"
            }
        }
        NodeEnum::GrantRoleStmt(grant) if grant.is_grant => "GRANT ROLE",
        NodeEnum::GrantRoleStmt(_) => "REVOKE ROLE",
        NodeEnum::AlterDefaultPrivilegesStmt(_) => "ALTER DEFAULT PRIVILEGES",
        NodeEnum::CreateRoleStmt(_) => "CREATE ROLE",
        NodeEnum::AlterRoleStmt(_) | NodeEnum::AlterRoleSetStmt(_) => "ALTER ROLE",
        NodeEnum::DropRoleStmt(_) => "DROP ROLE",
        NodeEnum::DropOwnedStmt(_) => "DROP OWNED",
        NodeEnum::ReassignOwnedStmt(_) => "REASSIGN OWNED",
        NodeEnum::CreatePolicyStmt(_) => "CREATE POLICY",
        NodeEnum::AlterPolicyStmt(_) => "ALTER POLICY",
        NodeEnum::CreatePublicationStmt(_) => "CREATE PUBLICATION",
        NodeEnum::AlterPublicationStmt(_) => "ALTER PUBLICATION",
        NodeEnum::LockStmt(_) => "LOCK TABLE",
        NodeEnum::VacuumStmt(vacuum) if vacuum.is_vacuumcmd => "VACUUM",
        NodeEnum::VacuumStmt(_) => "ANALYZE",
        NodeEnum::ConstraintsSetStmt(_) => "SET CONSTRAINTS",
        NodeEnum::CheckPointStmt(_) => "CHECKPOINT",
        NodeEnum::CreateExtensionStmt(_) => "CREATE EXTENSION",
        _ => return None,
    })
}

/// The tags for altering and for dropping a kind of object.
fn commands_for(kind: ObjectType) -> Option<[&'static str; 2]> {
    Some(match kind {
        ObjectType::ObjectTable | ObjectType::ObjectTabconstraint => ["ALTER TABLE", "DROP TABLE"],
        ObjectType::ObjectIndex => ["ALTER INDEX", "DROP INDEX"],
        ObjectType::ObjectSequence => ["ALTER SEQUENCE", "DROP SEQUENCE"],
        ObjectType::ObjectView => ["ALTER VIEW", "DROP VIEW"],
        ObjectType::ObjectMatview => ["ALTER MATERIALIZED VIEW", "DROP MATERIALIZED VIEW"],
        ObjectType::ObjectSchema => ["ALTER SCHEMA", "DROP SCHEMA"],
        ObjectType::ObjectType | ObjectType::ObjectAttribute => ["ALTER TYPE", "DROP TYPE"],
        ObjectType::ObjectFunction => ["ALTER FUNCTION", "DROP FUNCTION"],
        ObjectType::ObjectProcedure => ["ALTER PROCEDURE", "DROP PROCEDURE"],
        ObjectType::ObjectAggregate => ["ALTER AGGREGATE", "DROP AGGREGATE"],
        ObjectType::ObjectRoutine => ["ALTER ROUTINE", "DROP ROUTINE"],
        ObjectType::ObjectCollation => ["ALTER COLLATION", "DROP COLLATION"],
        ObjectType::ObjectDomain => ["ALTER DOMAIN", "DROP DOMAIN"],
        ObjectType::ObjectRole => ["ALTER ROLE", "DROP ROLE"],
        ObjectType::ObjectPolicy => ["ALTER POLICY", "DROP POLICY"],
        ObjectType::ObjectPublication => ["ALTER PUBLICATION", "DROP PUBLICATION"],
        ObjectType::ObjectTrigger => ["ALTER TRIGGER", "DROP TRIGGER"],
        ObjectType::ObjectExtension => ["ALTER EXTENSION", "DROP EXTENSION"],
        _ => return None,
    })
}

/// What to call a statement that is not supported, such as `CREATE EVENT TRIGGER`.
pub fn leading_words(text: &str) -> String {
    const LEAD_ON: &[&str] =
        &["ALTER", "CONSTRAINT", "CREATE", "DEFAULT", "DROP", "EVENT", "FOREIGN", "OR", "REPLACE"];
    let tokens = pg_query::scan_tokens(text).unwrap_or_default();
    let keywords = tokens.iter().filter(|token| token.keyword_kind != 0);
    let mut words = Vec::new();
    for word in keywords.filter_map(|token| text.get(token.start as usize..token.end as usize)) {
        words.push(word.to_ascii_uppercase());
        if !LEAD_ON.iter().any(|lead| lead.eq_ignore_ascii_case(word)) {
            break;
        }
    }
    words.join(" ")
}
