//! COMMENT ON.

use std::sync::Arc;

use rookery_syntax::ast;
use rookery_value::{Error, Result, SqlState};

use super::drop::require_kind;
use super::editor::Editor;
use crate::catalog::{
    Composite, Entry, Enumeration, InstalledExtension, Oid, Relation, Routine, Schema, Table,
    Trigger,
};
use crate::tree;

impl Editor<'_, '_> {
    pub fn comment(&mut self, statement: &ast::CommentStmt) -> Result<()> {
        use ast::ObjectType::*;
        let comment = Some(statement.comment.clone()).filter(|text| !text.is_empty());
        let path = tree::dotted(tree::given(statement.object.as_deref())?);
        match (statement.objtype(), &path[..]) {
            (ObjectSchema, [name]) => {
                let schema = self.catalog.schema(self.require_schema(name)?);
                let schema = Schema { comment, ..Schema::clone(schema) };
                self.catalog.put(Entry::Schema(Arc::new(schema)));
            }
            (ObjectType | ObjectDomain, _)
                if let Some(ast::NodeEnum::TypeName(name)) = tree::inner(&statement.object) =>
            {
                self.comment_on_type(&tree::names(&name.names), comment)?
            }
            (kind, _) if let Some(own) = self.routine_in(&statement.object, kind)? => {
                self.put_routine(Routine { comment, ..own })?
            }
            (ObjectTrigger, [table @ .., name]) => {
                let (table, own) = self.find_trigger(&tree::range_var(table)?, name)?;
                self.put_trigger(table, Trigger { comment, ..own })?;
            }
            (ObjectPolicy, [table @ .., name]) => {
                let (table, own) = self.find_policy(&tree::range_var(table)?, name)?;
                self.put_policy(table, crate::catalog::RowPolicy { comment, ..own })?;
            }
            (ObjectCollation, [.., name]) => self.put_collation(crate::catalog::DefinedCollation {
                comment,
                ..self.find_collation(name)?
            }),
            (ObjectPublication, [name]) => {
                self.change_publication(name, |it| it.comment = comment)?
            }
            (ObjectRole, [name]) => {
                let role = self.role_named(name)?;
                self.require_manageable(role)?;
                self.change_role(role, |it| it.comment = comment)?;
            }
            // Dumps say again what these were given when they were made.
            (ObjectExtension, [name]) if super::extension::ALWAYS_THERE.contains(name) => {}
            (ObjectExtension, [name]) => {
                self.put_extension(InstalledExtension { comment, ..self.find_extension(name)? })
            }
            (ObjectColumn, [_]) => {
                return Err(Error::new(SqlState::SYNTAX_ERROR, "column name must be qualified"));
            }
            (ObjectColumn, [relation @ .., name]) => {
                self.comment_on_column(relation, name, comment)?
            }
            (ObjectTabconstraint, [table @ .., name]) => {
                let oid = self.find_table(&tree::range_var(table)?)?.oid;
                self.change_table(oid, |table| {
                    constraint_comment(table, name).map(|old| *old = comment)
                })?;
            }
            (
                kind @ (ObjectTable | ObjectIndex | ObjectSequence | ObjectView | ObjectMatview),
                path,
            ) => {
                let relation = self.find(&tree::range_var(path)?)?;
                require_kind(relation, kind)?;
                self.comment_on_relation(relation.oid(), comment);
            }
            (other, _) => {
                let kind = other.as_str_name().trim_start_matches("OBJECT_").replace('_', " ");
                return Err(Error::unsupported(format!("COMMENT ON {kind}")));
            }
        }
        Ok(())
    }

    fn comment_on_type(&mut self, path: &[&str], comment: Option<String>) -> Result<()> {
        match self.composite_at(path) {
            Some(own) => self.put_composite(Composite { comment, ..own }),
            None if let Some(own) = self.find_domain(path) => {
                self.put_domain(crate::catalog::Domain { comment, ..own })
            }
            None => self.put_enum(Enumeration {
                comment,
                ..self.names().require_enumeration(path)?.clone()
            }),
        }
        Ok(())
    }

    fn comment_on_relation(&mut self, oid: Oid, comment: Option<String>) {
        match self.relation(oid) {
            Relation::Table(_) => self.change_table(oid, |table| table.comment = comment),
            Relation::Index(table, _) => {
                self.change_table(table.oid, |t| t.index_mut(oid).comment = comment)
            }
            Relation::Sequence(_) => self.change_sequence(oid, |s| s.comment = comment),
            Relation::View(_) => self.change_view(oid, |view| view.comment = comment),
            Relation::Composite(own) => {
                self.put_composite(Composite { comment, ..Composite::clone(own) })
            }
        }
    }

    fn comment_on_column(
        &mut self,
        relation: &[&str],
        name: &str,
        comment: Option<String>,
    ) -> Result<()> {
        match self.find(&tree::range_var(relation)?)? {
            Relation::Table(table) => {
                let position = table.require(name)?;
                self.change_table(table.oid, |table| table.columns[position].comment = comment);
            }
            Relation::View(view) => {
                let Some(position) = view.columns.iter().position(|column| column.name == name)
                else {
                    let message =
                        format!("column \"{name}\" of relation \"{}\" does not exist", view.name);
                    return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
                };
                self.change_view(view.oid, |view| view.columns[position].comment = comment);
            }
            Relation::Composite(own) => {
                let (mut own, position) =
                    (Composite::clone(own), super::composite::attribute(own, name)?);
                own.columns[position].comment = comment;
                self.put_composite(own);
            }
            other => return Err(other.is_not("a table or view")),
        }
        Ok(())
    }
}

fn constraint_comment<'a>(table: &'a mut Table, name: &str) -> Result<&'a mut Option<String>> {
    let indexes = table.indexes.iter_mut().filter(|index| index.name == name);
    let checks = table.checks.iter_mut().filter(|check| check.name == name);
    let keys = table.foreign_keys.iter_mut().filter(|key| key.name == name);
    let mut comments = (indexes.filter_map(|index| Some(&mut index.constraint.as_mut()?.comment)))
        .chain(checks.map(|check| &mut check.comment))
        .chain(keys.map(|key| &mut key.comment));
    comments.next().ok_or_else(|| {
        let message = format!("constraint \"{name}\" for table \"{}\" does not exist", table.name);
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}
