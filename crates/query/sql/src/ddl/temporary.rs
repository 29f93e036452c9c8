//! Temporary relations. They are ordinary ones, replicated like any, in a schema that is the
//! session's own. So they outlive a failover, as the session does.
//!
//! The gateway names the schema `pg_temp_NODE_BOOT_SESSION`, and says DISCARD TEMP when the session
//! ends. That also drops what the same node left behind when it last crashed.

use std::sync::Arc;

use rookery_kv::{Access, Direction, IndexId, KeyRange, Scan, Sees};
use rookery_value::{Error, Result, SqlState};

use super::dependency::Object;
use super::editor::Editor;
use crate::Context;
use crate::catalog::{Entry, Oid, OnCommit, Schema, is_temporary, unaliased};
use crate::error::KvResult;
use crate::write::WRITE_STEPS;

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

    async fn drop_on_commit(&mut self) -> Result<()> {
        let tables = Vec::from_iter(
            self.context.temporary_tables(OnCommit::Drop).into_iter().map(Object::Table),
        );
        self.erase(&self.catalog.with_dependents(&tables).0)?;
        self.save().await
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
    /// Does what the session's tables asked for with ON COMMIT. That is no statement of the client's: it needs
    /// no privilege, heeds no policy and fires no trigger.
    pub(crate) async fn end_temporary(&mut self) -> Result<()> {
        if !self.temporary_tables(OnCommit::Drop).is_empty() {
            self.begin_tidying().await?;
            let (mut editor, mut attempt) = (Editor::open(self, "DROP TABLE").await?, 0);
            while let Err(error) = editor.drop_on_commit().await {
                editor.start_over(error, attempt).await?;
                attempt += 1;
            }
        }
        let tables = self.temporary_tables(OnCommit::DeleteRows);
        if !tables.is_empty() {
            self.begin_tidying().await?;
            self.rely_on(&tables).await?;
            for table in self.temporary_tables(OnCommit::DeleteRows) {
                if self
                    .catalog()
                    .references_to(table)
                    .any(|(child, _)| !tables.contains(&child.oid))
                {
                    let message = "unsupported ON COMMIT and foreign key combination";
                    return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
                }
                for store in self.catalog().table(table).stores() {
                    self.empty(store).await?;
                }
            }
        }
        Ok(())
    }

    fn temporary_tables(&self, on_commit: OnCommit) -> Vec<Oid> {
        let schema = self.names().schema_named("pg_temp");
        let own = self
            .catalog()
            .tables()
            .filter(|it| Some(it.schema) == schema && it.on_commit == on_commit);
        own.map(|table| table.oid).collect()
    }

    async fn begin_tidying(&mut self) -> Result<()> {
        self.kv.set_plain_read(false);
        self.kv.intend_to_write().await.sql()?;
        self.kv.begin_statement();
        Ok(())
    }

    async fn empty(&mut self, index: IndexId) -> Result<()> {
        let (range, direction) = (KeyRange::ALL, Direction::Forward);
        let mut scan = Scan {
            index,
            range,
            direction,
            access: Access::EXCLUSIVE,
            sees: Sees::Everything,
            limit: None,
        };
        loop {
            let batch = self.kv.scan(&mut scan).await.sql()?;
            if batch.is_empty() {
                return Ok(());
            }
            for (key, row) in batch {
                self.take_turns(WRITE_STEPS).await;
                self.kv.delete(index, &key, &row).await.sql()?;
            }
        }
    }
}
