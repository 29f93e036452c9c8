//! Where a new object goes, whether its name is free, and the names that PostgreSQL makes up.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_syntax::ast;
use rookery_value::{Error, Result, SqlState};

use super::editor::{Editor, refuse_other_database};
use crate::catalog::{Entry, Oid, Schema, Table, is_temporary};

const NAME_BYTES_MAX: usize = 63;

impl Editor<'_, '_> {
    pub fn create_schema(&mut self, create: &ast::CreateSchemaStmt) -> Result<()> {
        if !create.schema_elts.is_empty() {
            return Err(Error::unsupported("CREATE SCHEMA with its objects"));
        }
        let owner = create.authrole.as_ref().map_or(Ok(self.role), |role| self.find_role(role))?;
        self.require_member(owner)?;
        let name = match create.schemaname.as_str() {
            "" => self.role_name(owner).to_string(),
            name => name.to_owned(),
        };
        if let Err(error) = self.admit_schema_name(&name) {
            let is_taken = error.state == SqlState::DUPLICATE_SCHEMA;
            return self.skip_if(create.if_not_exists && is_taken, error);
        }
        let oid = self.catalog.new_oid()?;
        self.catalog.put(Entry::Schema(Arc::new(Schema { oid, name, comment: None })));
        self.transfer(oid, owner);
        Ok(())
    }

    pub fn admit_schema_name(&self, name: &str) -> Result<()> {
        if name.starts_with("pg_") {
            let message = format!("unacceptable schema name \"{name}\"");
            let error = Error::new(SqlState::RESERVED_NAME, message);
            return Err(error.with_detail("The prefix \"pg_\" is reserved for system schemas."));
        }
        if name == "information_schema" || self.schema_named(name).is_some() {
            let message = format!("schema \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_SCHEMA, message));
        }
        Ok(())
    }

    /// The schema that a new relation belongs in.
    pub fn home_of(&mut self, name: &ast::RangeVar) -> Result<Oid> {
        refuse_other_database(self.context, name)?;
        let is_usable = |schema: &&String| {
            *schema == "pg_temp"
                || !is_temporary(schema)
                    && self.schema_named(schema).is_some()
                    && self.names().require_usage(schema).is_ok()
        };
        let schema = match &*name.schemaname {
            "" if name.relpersistence == "t" => "pg_temp".to_owned(),
            "" => self.context.search_path().iter().find(is_usable).cloned().ok_or_else(|| {
                Error::new(
                    SqlState::INVALID_SCHEMA_NAME,
                    "no schema has been selected to create in",
                )
            })?,
            named => named.to_owned(),
        };
        match (&*name.relpersistence, schema == "pg_temp" || is_temporary(&schema)) {
            ("u", true) => {
                let message = "only temporary relations may be created in temporary schemas";
                Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message))
            }
            ("t", _) | (_, true) => self.temporary_schema(&schema),
            _ => self.writable_schema(&schema),
        }
    }

    pub fn writable_schema(&self, name: &str) -> Result<Oid> {
        if matches!(name, "pg_catalog" | "information_schema") {
            let message = format!("permission denied for schema {name}");
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        self.require_schema(name)
    }

    pub fn admit_relation_name(&self, schema: Oid, name: &str) -> Result<()> {
        if self.relation_in(schema, name).is_some() {
            let message = format!("relation \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_TABLE, message));
        }
        Ok(())
    }

    /// The schema for a new relation, or `None` if IF NOT EXISTS has let the statement off.
    pub fn place(&mut self, name: &ast::RangeVar, if_not_exists: bool) -> Result<Option<Oid>> {
        let schema = self.home_of(name)?;
        Ok(self.is_free(schema, &name.relname, if_not_exists)?.then_some(schema))
    }

    /// Whether a relation's name can be taken. If not, that is an error without IF NOT EXISTS.
    pub fn is_free(&mut self, schema: Oid, name: &str, if_not_exists: bool) -> Result<bool> {
        let Err(error) = self.admit_relation_name(schema, name) else { return Ok(true) };
        self.skip_if(if_not_exists, error).map(|()| false)
    }

    /// Such as `orders_id_seq`, free among the schema's relations and the table's constraints.
    pub fn relation_name(&self, table: &Table, columns: &[&str], label: &str) -> String {
        first_free(&table.name, columns, label, |name| {
            self.relation_in(table.schema, name).is_some()
                || table.constraint_names().any(|taken| taken == name)
        })
    }

    /// `given` if there is one, or else such as `orders_total_check`, free in the whole schema.
    pub fn constraint_name(
        &self,
        table: &Table,
        given: &str,
        columns: &[&str],
        label: &str,
    ) -> Result<String> {
        if !given.is_empty() {
            return admit_constraint_name(table, given).map(|()| given.to_owned());
        }
        let neighbours = self.catalog.tables().filter(|other| other.schema == table.schema);
        let taken: BTreeSet<&str> = neighbours.flat_map(|other| other.constraint_names()).collect();
        Ok(first_free(&table.name, columns, label, |name| taken.contains(name)))
    }
}

pub fn admit_constraint_name(table: &Table, name: &str) -> Result<()> {
    if table.constraint_names().any(|taken| taken == name) {
        let message =
            format!("constraint \"{name}\" for relation \"{}\" already exists", table.name);
        return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok(())
}

fn first_free(
    table: &str,
    columns: &[&str],
    label: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let columns = columns.join("_");
    let mut name = join_within_limit(table, &columns, label);
    let mut number = 0;
    while is_taken(&name) {
        number += 1;
        name = join_within_limit(table, &columns, &format!("{label}{number}"));
    }
    name
}

/// Shortens the longer of the first two parts until all three fit.
fn join_within_limit(first: &str, second: &str, label: &str) -> String {
    let room = NAME_BYTES_MAX - label.len() - if second.is_empty() { 1 } else { 2 };
    let (mut first_bytes, mut second_bytes) = (first.len(), second.len());
    while first_bytes + second_bytes > room {
        *(if first_bytes > second_bytes { &mut first_bytes } else { &mut second_bytes }) -= 1;
    }
    let first = &first[..first.floor_char_boundary(first_bytes)];
    match &second[..second.floor_char_boundary(second_bytes)] {
        "" => format!("{first}_{label}"),
        second => format!("{first}_{second}_{label}"),
    }
}
