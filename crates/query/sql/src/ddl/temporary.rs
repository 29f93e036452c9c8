//! Temporary relations. They are ordinary ones, replicated like any, in a schema that is the
//! session's own. So they outlive a failover, as the session does.
//!
//! The gateway names the schema `pg_temp_NODE_BOOT_SESSION`, and says DISCARD TEMP when the session
//! ends. That also drops what the same node left behind when it last crashed.

use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_value::{Error, Result, SqlState};

use super::dependency::Object;
use super::editor::Editor;
use crate::Context;
use crate::catalog::{Entry, Oid, OnCommit, Schema, is_temporary, unaliased};

impl Editor<'_, '_> {
    /// The session's schema, which is made when it is first needed.
    pub fn temporary_schema(&mut self, named: &str) -> Result<Oid> {
        let name = unaliased(self.context.search_path(), "pg_temp").to_owned();
        if !matches!(named, "" | "pg_temp") && named != name {
            let message = match is_temporary(named) {
                true => "cannot create relations in temporary schemas of other sessions",
                false => "cannot create temporary relation in non-temporary schema",
            };
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        if !is_temporary(&name) {
            return Err(Error::unsupported("a temporary object of this kind"));
        }
        if let Some(oid) = self.schema_named(&name) {
            return Ok(oid);
        }
        let oid = self.catalog.new_oid()?;
        self.catalog.put(Entry::Schema(Arc::new(Schema { oid, name, comment: None })));
        Ok(oid)
    }

    pub fn is_temporary(&self, schema: Oid) -> bool {
        is_temporary(&self.catalog.schema(schema).name)
    }

    pub fn discard_temporary(&mut self) -> Result<()> {
        let own = unaliased(self.context.search_path(), "pg_temp");
        let is_orphan = |name: &str| {
            origin(name)
                .zip(origin(own))
                .is_some_and(|(theirs, ours)| theirs.0 == ours.0 && theirs.1 != ours.1)
        };
        let doomed =
            self.catalog.schemas().filter(|schema| schema.name == own || is_orphan(&schema.name));
        let doomed = self
            .catalog
            .with_dependents(&doomed.map(|schema| Object::Schema(schema.oid)).collect::<Vec<_>>());
        self.erase(&doomed.0)
    }
}

/// The node and the boot in the name of a temporary schema.
fn origin(schema: &str) -> Option<(&str, &str)> {
    schema.strip_prefix("pg_temp_")?.rsplit_once('_')?.0.split_once('_')
}

impl Context<'_> {
    /// Does what the session's tables asked for with ON COMMIT.
    pub(crate) async fn end_temporary(&mut self) -> Result<()> {
        let catalog = self.catalog().clone();
        let schema = self.names().schema_named("pg_temp");
        let (mut drops, mut deletes) = (Vec::new(), Vec::new());
        for table in catalog.tables().filter(|table| Some(table.schema) == schema) {
            let name = format!("pg_temp.{}", quote_identifier(&table.name));
            match table.on_commit {
                OnCommit::PreserveRows => {}
                OnCommit::DeleteRows => deletes.push(format!("DELETE FROM {name}")),
                OnCommit::Drop => drops.push(name),
            }
        }
        let drop = (!drops.is_empty()).then(|| format!("DROP TABLE {} CASCADE", drops.join(", ")));
        // One statement, so that foreign keys among the tables are checked once all are empty.
        let delete = deletes.pop().map(|last| {
            let others = deletes.iter().enumerate().map(|(at, it)| format!("d{at} AS ({it})"));
            let others = Vec::from_iter(others).join(", ");
            if others.is_empty() { last } else { format!("WITH {others} {last}") }
        });
        for text in drop.into_iter().chain(delete) {
            let prepared = self.prepare(&rookery_syntax::parse(&text)?, &[]).await?;
            self.execute(&prepared, Vec::new()).await?;
        }
        Ok(())
    }
}
