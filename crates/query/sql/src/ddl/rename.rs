//! RENAME and SET SCHEMA. Everything refers to everything else by id, so little has to follow.

use std::sync::Arc;

use rookery_syntax::ast::{self, ObjectType};
use rookery_value::{Error, Result, SqlState};

use super::archive::is_leftover;
use super::column::admit_column_name;
use super::dependency::Object;
use super::drop::require_kind;
use super::editor::Editor;

use super::naming::admit_constraint_name;
use super::partition_bound::invalid_table;
use crate::catalog::{
    Composite, Entry, InstalledExtension, Oid, Relation, Routine, Schema, Trigger, is_temporary,
};
use crate::tree;

impl Editor<'_, '_> {
    pub fn rename(&mut self, rename: &ast::RenameStmt) -> Result<()> {
        let (old, new) = (&rename.subname, &rename.newname);
        if let Some(routine) = self.routine_in(&rename.object, rename.rename_type())? {
            return self.put_routine(Routine { name: new.clone(), ..routine });
        }
        if rename.rename_type() == ObjectType::ObjectTrigger {
            let (table, trigger) =
                self.find_trigger(tree::given(rename.relation.as_ref())?, old)?;
            if self.table(table).inherited_from(trigger.oid).is_some() {
                return Err(Error::unsupported(
                    "renaming a trigger that a partition has inherited",
                ));
            }
            return self.put_trigger(table, Trigger { name: new.clone(), ..trigger });
        }
        if rename.rename_type() == ObjectType::ObjectPublication {
            let path = tree::dotted(tree::given(rename.object.as_deref())?);
            return self.rename_publication(tree::given(path.first())?, new);
        }
        if rename.rename_type() == ObjectType::ObjectRole {
            return self.rename_role(old, new);
        }
        if rename.rename_type() == ObjectType::ObjectPolicy {
            let (table, policy) = self.find_policy(tree::given(rename.relation.as_ref())?, old)?;
            if old == new {
                return Err(Error::new(
                    SqlState::DUPLICATE_OBJECT,
                    format!("policy \"{new}\" already exists"),
                ));
            }
            return self
                .put_policy(table, crate::catalog::RowPolicy { name: new.clone(), ..policy });
        }
        if matches!(rename.rename_type(), ObjectType::ObjectType | ObjectType::ObjectDomain) {
            return self.move_type(rename.object.as_deref(), None, Some(new));
        }
        if rename.rename_type() == ObjectType::ObjectSchema {
            let schema = self.catalog.schema(self.require_schema(old)?);
            if is_temporary(old) && !is_leftover(old) {
                let message = format!("must be owner of schema {old}");
                return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            self.admit_schema_name(new)?;
            let schema = Schema { name: new.clone(), ..Schema::clone(schema) };
            self.catalog.put(Entry::Schema(Arc::new(schema)));
            return Ok(());
        }
        let name = tree::given(rename.relation.as_ref())?;
        let Some(oid) = self.find_if(name, rename.missing_ok)? else { return Ok(()) };
        match rename.rename_type() {
            ObjectType::ObjectColumn | ObjectType::ObjectAttribute => {
                self.require_owner(self.relation(oid).entry())?;
                self.rename_column_in_tree(oid, name, old, new)
            }
            ObjectType::ObjectTabconstraint => self.rename_constraint_in_tree(oid, name, old, new),
            ObjectType::ObjectTable | ObjectType::ObjectIndex => self.rename_relation(oid, new),
            kind => {
                require_kind(self.relation(oid), kind).and_then(|()| self.rename_relation(oid, new))
            }
        }
    }

    fn rename_relation(&mut self, oid: Oid, new: &str) -> Result<()> {
        self.admit_relation_name(self.relation(oid).schema(), new)?;
        match self.relation(oid) {
            Relation::Table(_) => self.change_table(oid, |table| table.name = new.into()),
            Relation::Sequence(_) => {
                self.change_sequence(oid, |sequence| sequence.name = new.into())
            }
            Relation::View(_) => self.change_view(oid, |view| view.name = new.into()),
            other @ Relation::Composite(_) => return Err(other.is_not("a table")),
            Relation::Index(table, index) => {
                if index.constraint.is_some() {
                    admit_constraint_name(table, new)?;
                }
                let table = table.oid;
                self.follow_arbiter(oid, new)?;
                self.change_table(table, |table| table.index_mut(oid).name = new.into());
            }
        }
        Ok(())
    }

    fn rename_column_in_tree(
        &mut self,
        oid: Oid,
        name: &ast::RangeVar,
        old: &str,
        new: &str,
    ) -> Result<()> {
        let tree = self.catalog.tree_of(oid);
        if self.catalog.ancestors(oid).next().is_some()
            && self.table(oid).position_of(old).is_some()
        {
            return invalid_table(format!("cannot rename inherited column \"{old}\""));
        }
        if tree.len() > 1 && !name.inh {
            return invalid_table(format!(
                "inherited column \"{old}\" must be renamed in child tables too"
            ));
        }
        let before = self.catalog.clone();
        tree.iter().try_for_each(|&it| self.rename_column(it, old, new))?;
        tree.iter().try_for_each(|&it| self.follow_field(&before, it, old, new))
    }

    fn rename_column(&mut self, oid: Oid, old: &str, new: &str) -> Result<()> {
        let missing =
            || Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{old}\" does not exist"));
        match self.relation(oid) {
            Relation::Table(table) if table.materialized.is_some() => {
                Err(Error::unsupported("renaming a column of a materialized view"))
            }
            Relation::Table(table) => {
                let position = table.position_of(old).ok_or_else(missing)?;
                admit_column_name(table, new)?;
                self.change_table(oid, |table| table.columns[position].name = new.into());
                Ok(())
            }
            Relation::View(view) => {
                let position =
                    view.columns.iter().position(|c| c.name == old).ok_or_else(missing)?;
                if view.columns.iter().any(|column| column.name == new) {
                    let message =
                        format!("column \"{new}\" of relation \"{}\" already exists", view.name);
                    return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
                }
                self.change_view(oid, |view| view.columns[position].name = new.into());
                Ok(())
            }
            Relation::Composite(own) => self.rename_attribute(Composite::clone(own), old, new),
            other => Err(other.is_not("a table or view")),
        }
    }

    fn rename_constraint_in_tree(
        &mut self,
        oid: Oid,
        name: &ast::RangeVar,
        old: &str,
        new: &str,
    ) -> Result<()> {
        let table = self.find_table(name)?;
        let check = table.checks.iter().find(|it| it.name == *old);
        let heirs = check.map(|it| self.catalog.all_heirs(oid, it.oid)).unwrap_or_default();
        if check.is_some_and(|it| table.inherited_from(it.oid).is_some())
            || !heirs.is_empty() && !name.inh
        {
            return invalid_table(format!(
                "inherited constraint \"{old}\" can only be renamed in the parent and all its child tables"
            ));
        }
        let mut tables = [oid].into_iter().chain(heirs.iter().map(|it| it.0));
        tables.try_for_each(|it| self.rename_constraint(it, old, new))
    }

    fn rename_constraint(&mut self, oid: Oid, old: &str, new: &str) -> Result<()> {
        let table = self.table(oid);
        let Some(constraint) = Object::constraint(&table, old) else {
            let message =
                format!("constraint \"{old}\" for table \"{}\" does not exist", table.name);
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        };
        if let Object::Index(_, index) = constraint {
            return self.rename_relation(index, new);
        }
        admit_constraint_name(&table, new)?;
        self.change_table(oid, |table| {
            let checks = table.checks.iter_mut().map(|check| &mut check.name);
            let names = checks.chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
            names.filter(|name| *name == old).for_each(|name| *name = new.into());
            table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        });
        Ok(())
    }

    /// A table takes its indexes and its own sequences with it.
    pub fn set_schema(&mut self, alter: &ast::AlterObjectSchemaStmt) -> Result<()> {
        if is_temporary(&alter.newschema) || alter.newschema == "pg_temp" {
            return Err(Error::unsupported("moving an object into a temporary schema"));
        }
        if let Some(routine) = self.routine_in(&alter.object, alter.object_type())? {
            return self.put_routine(Routine {
                schema: self.writable_schema(&alter.newschema)?,
                ..routine
            });
        }
        if alter.object_type() == ObjectType::ObjectExtension {
            let own =
                self.find_extension(&tree::dotted(tree::given(alter.object.as_deref())?).concat())?;
            self.put_extension(InstalledExtension {
                schema: self.writable_schema(&alter.newschema)?,
                ..own
            });
            return Ok(());
        }
        if matches!(alter.object_type(), ObjectType::ObjectType | ObjectType::ObjectDomain) {
            let schema = self.writable_schema(&alter.newschema)?;
            return self.move_type(alter.object.as_deref(), Some(schema), None);
        }
        let name = tree::given(alter.relation.as_ref())?;
        let Some(oid) = self.find_if(name, alter.missing_ok)? else { return Ok(()) };
        let schema = self.writable_schema(&alter.newschema)?;
        match self.relation(oid) {
            relation if relation.schema() == schema => return Ok(()),
            relation if self.is_temporary(relation.schema()) => {
                return Err(Error::unsupported("moving an object out of a temporary schema"));
            }
            relation @ (Relation::Index(..) | Relation::Composite(_)) => {
                return Err(relation.is_not("a table, view or sequence"));
            }
            Relation::Sequence(sequence) if sequence.owner.is_some() => {
                let message = "cannot move an owned sequence into another schema";
                return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
            _ => {}
        }
        let owned =
            self.catalog.sequences().filter(|s| s.owner.is_some_and(|owner| owner.0 == oid));
        for oid in [oid].into_iter().chain(owned.map(|sequence| sequence.oid)).collect::<Vec<_>>() {
            for relation in self.catalog.entry(oid).into_iter().flat_map(Entry::relations) {
                self.admit_relation_name(schema, relation.name()).map_err(|mut error| {
                    error.message += &format!(" in schema \"{}\"", alter.newschema);
                    error
                })?;
            }
            match self.relation(oid) {
                Relation::Sequence(_) => {
                    self.change_sequence(oid, |sequence| sequence.schema = schema)
                }
                Relation::View(_) => self.change_view(oid, |view| view.schema = schema),
                _ => self.change_table(oid, |table| table.schema = schema),
            }
        }
        Ok(())
    }
}
