//! How far an import has come, in a schema of the new database that goes when it ends (IMPORT-2).

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use postgres::Client;

use super::schema::{Phase, Schema};
use super::source::{Snapshot, Table};

pub const SCHEMA: &str = "rookery_import";

#[derive(Default)]
pub struct Progress {
    /// Of the source's schema, when the import began.
    fingerprint: String,
    /// By the oid of each table that has been copied.
    pub copied: BTreeMap<u32, Snapshot>,
    /// Every commit of the source that ends at or before this has been applied.
    pub lsn: u64,
    pub is_compared: bool,
    /// Clients may be using the new database.
    pub is_finished: bool,
}

impl Progress {
    /// It also creates the tables.
    pub fn begin(target: &mut Client, schema: &Schema) -> Result<Progress> {
        let fingerprint = schema.fingerprint();
        target.batch_execute(&format!(
            "BEGIN; CREATE SCHEMA {SCHEMA};
             CREATE TABLE {SCHEMA}.copied (source bigint PRIMARY KEY, snapshot text);
             CREATE TABLE {SCHEMA}.progress (fingerprint text, lsn bigint, is_compared bool, is_finished bool, indexes int);
             INSERT INTO {SCHEMA}.progress VALUES ('{fingerprint}', 0, false, false, 0)"
        ))?;
        schema.create(Phase::BeforeRows, target)?;
        target.batch_execute("COMMIT")?;
        Ok(Progress { fingerprint, ..Progress::default() })
    }

    pub fn read(target: &mut Client) -> Result<Option<Progress>> {
        if target
            .query(
                &format!("SELECT 1 FROM pg_catalog.pg_namespace WHERE nspname = '{SCHEMA}'"),
                &[],
            )?
            .is_empty()
        {
            return Ok(None);
        }
        let mut copied = BTreeMap::new();
        for row in target.query(&format!("TABLE {SCHEMA}.copied"), &[])? {
            copied.insert(row.get::<_, i64>(0) as u32, serde_json::from_str(row.get(1))?);
        }
        let row = target.query_one(&format!("TABLE {SCHEMA}.progress"), &[])?;
        let (fingerprint, lsn) = (row.get(0), row.get::<_, i64>(1) as u64);
        Ok(Some(Progress {
            fingerprint,
            copied,
            lsn,
            is_compared: row.get(2),
            is_finished: row.get(3),
        }))
    }

    pub fn check_schema(&self, schema: &Schema) -> Result<()> {
        ensure!(self.fingerprint == schema.fingerprint(), SCHEMA_CHANGED);
        Ok(())
    }

    pub fn note_copied(target: &mut Client, table: &Table, snapshot: &Snapshot) -> Result<()> {
        let (oid, snapshot) = (i64::from(table.oid), serde_json::to_string(snapshot)?);
        Ok(target
            .execute(&format!("INSERT INTO {SCHEMA}.copied VALUES ($1, $2)"), &[&oid, &snapshot])
            .map(drop)?)
    }

    pub fn remove(target: &mut Client) -> Result<()> {
        Ok(target.batch_execute(&format!("DROP SCHEMA IF EXISTS {SCHEMA} CASCADE"))?)
    }
}

pub const SCHEMA_CHANGED: &str =
    "the source's schema has changed since the import began; give --cancel, and then begin again";
