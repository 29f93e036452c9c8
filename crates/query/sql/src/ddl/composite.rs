//! CREATE TYPE AS, and ALTER TYPE of its attributes.

use std::sync::Arc;

use rookery_syntax::ast::{self, AlterTableType, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type};

use super::column::admit_column_type;
use super::editor::Editor;
use crate::catalog::{Composite, Entry, Oid, ViewColumn};
use crate::tree::{self, each};

const ATTRIBUTES_MAX: usize = 1600;

impl Editor<'_, '_> {
    pub fn create_composite(&mut self, create: &ast::CompositeTypeStmt) -> Result<()> {
        let name = tree::given(create.typevar.as_ref())?;
        let (schema, name) = (self.home_of(name)?, name.relname.clone());
        self.admit_type_name(schema, &name)?;
        self.admit_relation_name(schema, &name)?;
        let mut new = Composite {
            oid: self.catalog.new_oid()?,
            schema,
            name,
            columns: Vec::new(),
            comment: None,
        };
        each!(ColumnDef in create.coldeflist)
            .try_for_each(|it| self.add_attribute(&mut new, it))?;
        self.put_composite(new);
        Ok(())
    }

    fn add_attribute(&self, composite: &mut Composite, definition: &ast::ColumnDef) -> Result<()> {
        let (ty, typmod) = self.binder().type_name(tree::given(definition.type_name.as_ref())?)?;
        let name = definition.colname.clone();
        admit_column_type(&name, ty)?;
        admit_attribute_name(composite, &name)?;
        if definition.coll_clause.is_some() {
            return Err(Error::unsupported("COLLATE in a composite type"));
        }
        if composite.columns.len() == ATTRIBUTES_MAX {
            let message = format!("types can have at most {ATTRIBUTES_MAX} attributes");
            return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
        }
        composite.columns.push(ViewColumn { name, ty, typmod, comment: None });
        Ok(())
    }

    pub fn alter_composite(
        &mut self,
        mut own: Composite,
        commands: &[&ast::AlterTableCmd],
    ) -> Result<()> {
        for command in commands {
            match (command.subtype(), tree::inner(&command.def)) {
                (AlterTableType::AtAddColumn, Some(NodeEnum::ColumnDef(new))) => {
                    // The same statement may have dropped one just like it, and then no comparison shows the change.
                    self.context.note_naming(own.oid, &new.colname);
                    self.add_attribute(&mut own, new)?
                }
                (AlterTableType::AtDropColumn, _) => match attribute(&own, &command.name) {
                    Ok(position) => drop(own.columns.remove(position)),
                    Err(error) => self.skip_if(command.missing_ok, error)?,
                },
                (AlterTableType::AtAlterColumnType, Some(NodeEnum::ColumnDef(new))) => {
                    let position = attribute(&own, &command.name)?;
                    let column = &mut own.columns[position];
                    (column.ty, column.typmod) =
                        self.binder().type_name(tree::given(new.type_name.as_ref())?)?;
                }
                _ => return Err(Error::unsupported("this change of a composite type")),
            }
        }
        self.put_composite(own);
        Ok(())
    }

    pub fn rename_attribute(&mut self, mut own: Composite, old: &str, new: &str) -> Result<()> {
        let position = attribute(&own, old)?;
        admit_attribute_name(&own, new)?;
        own.columns[position].name = new.into();
        self.put_composite(own);
        Ok(())
    }

    /// The one that a type's dotted name stands for.
    pub fn composite_at(&self, path: &[&str]) -> Option<Composite> {
        let Type::Row(oid) = self.names().type_at(path).or_else(|| self.names().rows_at(path))?
        else {
            return None;
        };
        if let Entry::Composite(own) = self.catalog.entry(Oid(oid))? {
            Some(Composite::clone(own))
        } else {
            None
        }
    }

    pub fn put_composite(&mut self, composite: Composite) {
        self.catalog.put(Entry::Composite(Arc::new(composite)));
    }
}

pub(super) fn attribute(composite: &Composite, name: &str) -> Result<usize> {
    composite.columns.iter().position(|it| it.name == name).ok_or_else(|| {
        let message =
            format!("column \"{name}\" of relation \"{}\" does not exist", composite.name);
        Error::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

fn admit_attribute_name(composite: &Composite, name: &str) -> Result<()> {
    if composite.columns.iter().any(|it| it.name == name) {
        let message =
            format!("column \"{name}\" of relation \"{}\" already exists", composite.name);
        return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
    }
    Ok(())
}
