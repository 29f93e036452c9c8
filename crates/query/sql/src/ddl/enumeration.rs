//! CREATE TYPE AS ENUM, and ALTER TYPE.

use std::sync::Arc;

use rookery_syntax::ast::{self, Node};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use super::reshape::may_use_type;
use super::respell::Edits;
use crate::catalog::{Entry, Enumeration, Oid, Relation};

use crate::tree;

const LABEL_BYTES_MAX: usize = 63;
/// A label is found by going through them.
const LABELS_MAX: usize = 2000;

impl Editor<'_, '_> {
    pub fn create_enum(&mut self, create: &ast::CreateEnumStmt) -> Result<()> {
        let name = tree::range_var(&tree::names(&create.type_name))?;
        let schema = self.home_of(&name)?;
        self.admit_type_name(schema, &name.relname)?;
        let oid = self.catalog.new_type_oid()?;
        let mut new =
            Enumeration { oid, schema, name: name.relname, labels: Vec::new(), comment: None };
        for label in tree::names(&create.vals) {
            admit_label(&new, label)?;
            new.insert(new.labels.len(), true, label)?;
        }
        self.put_enum(new);
        Ok(())
    }

    pub fn alter_enum(&mut self, alter: &ast::AlterEnumStmt) -> Result<()> {
        let mut own = self.names().require_enumeration(&tree::names(&alter.type_name))?.clone();
        if !alter.old_val.is_empty() {
            require_label(&own, &alter.old_val)?;
        }
        if let Err(error) = admit_label(&own, &alter.new_val) {
            return self.skip_if(
                alter.skip_if_new_val_exists && error.state == SqlState::DUPLICATE_OBJECT,
                error,
            );
        }
        if !alter.old_val.is_empty() {
            return self.rename_label(own, &alter.old_val, &alter.new_val);
        }
        let position = match alter.new_val_neighbor.as_str() {
            "" => own.labels.len(),
            neighbour => require_label(&own, neighbour)? + usize::from(alter.new_val_is_after),
        };
        own.insert(position, alter.new_val_is_after, &alter.new_val)?;
        self.put_enum(own);
        Ok(())
    }

    /// RENAME TO and SET SCHEMA.
    pub fn move_type(
        &mut self,
        old: Option<&Node>,
        schema: Option<Oid>,
        name: Option<&str>,
    ) -> Result<()> {
        let path = tree::dotted(tree::given(old)?);
        if let Some(mut own) = self.find_domain(&path) {
            (own.schema, own.name) =
                (schema.unwrap_or(own.schema), name.map_or(own.name, String::from));
            return self.admit_type_name(own.schema, &own.name).map(|()| self.put_domain(own));
        }
        if let Some(mut own) = self.composite_at(&path) {
            (own.schema, own.name) =
                (schema.unwrap_or(own.schema), name.map_or(own.name, String::from));
            self.admit_type_name(own.schema, &own.name)?;
            return self
                .admit_relation_name(own.schema, &own.name)
                .map(|()| self.put_composite(own));
        }
        let mut own = self.names().require_enumeration(&path)?.clone();
        own.schema = schema.unwrap_or(own.schema);
        own.name = name.map_or(own.name, String::from);
        self.admit_type_name(own.schema, &own.name)?;
        self.put_enum(own);
        Ok(())
    }

    pub fn put_enum(&mut self, enumeration: Enumeration) {
        self.catalog.put(Entry::Enumeration(Arc::new(enumeration)));
    }

    /// In PostgreSQL each table and view is a type too, so a dump could not have both.
    pub fn admit_type_name(&self, schema: Oid, name: &str) -> Result<()> {
        let relation = self.relation_in(schema, name);
        if self.catalog.type_in(schema, name, self.lookups()).is_some()
            || matches!(
                relation,
                Some(Relation::Table(_) | Relation::View(_) | Relation::Composite(_))
            )
        {
            return Err(Error::new(
                SqlState::DUPLICATE_OBJECT,
                format!("type \"{name}\" already exists"),
            ));
        }
        Ok(())
    }

    /// Labels are in stored SQL and in rows, so both are written again.
    fn rename_label(&mut self, mut own: Enumeration, old: &str, new: &str) -> Result<()> {
        let (position, oid) = (require_label(&own, old)?, own.oid);
        self.require_owner(oid)?;
        own.labels[position].1 = new.into();
        self.put_enum(own);
        let after = self.catalog.clone();
        self.respell_all(|context, stored| {
            if !may_use_type(&after, stored, oid) {
                return Ok(stored.text.to_owned());
            }
            let (text, survey) = (stored.statement(), stored.survey(context.catalog()));
            let mut edits = Edits::to(&text);
            edits.spell_literals(&survey, |literal| {
                if !after.holds(literal.ty, oid) {
                    return Ok(None);
                }
                after.conform(&literal.eval_row(context, &[])?, literal.ty).map(Some)
            })?;
            Ok(edits.apply().split_off(stored.form.prefix().len()))
        })?;
        self.conform_values(&[oid])
    }
}

fn admit_label(enumeration: &Enumeration, label: &str) -> Result<()> {
    Err(if label.len() > LABEL_BYTES_MAX {
        Error::new(SqlState::INVALID_NAME, format!("invalid enum label \"{label}\""))
            .with_detail(format!("Labels must be {LABEL_BYTES_MAX} bytes or less."))
    } else if enumeration.position_of(label).is_some() {
        Error::new(SqlState::DUPLICATE_OBJECT, format!("enum label \"{label}\" already exists"))
    } else if enumeration.labels.len() >= LABELS_MAX {
        Error::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("an enum can have at most {LABELS_MAX} labels"),
        )
    } else {
        return Ok(());
    })
}

fn require_label(enumeration: &Enumeration, label: &str) -> Result<usize> {
    enumeration.position_of(label).ok_or_else(|| {
        Error::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("\"{label}\" is not an existing enum label"),
        )
    })
}
