//! How far an import has come, in a schema of the new database that goes when it ends (IMPORT-2).

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use postgres::Client;
use postgres::error::SqlState;
use serde::{Deserialize, Serialize};

use super::rows::Checksums;
use super::schema::{Schema, Stage};
use super::source::{Sequences, Snapshot, Table};

pub const SCHEMA: &str = "rookery_import";

#[derive(Default)]
pub struct Progress {
    /// Of the source's schema, when the import began.
    fingerprint: String,
    /// By the oid of each table that has been copied.
    pub copied: BTreeMap<u32, Snapshot>,
    /// Every commit of the source that ends at or before this has been applied.
    pub lsn: u64,
    pub phase: Phase,
}

/// It only advances, and each time only after the check that it stands for (IMPORT-5).
#[derive(Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Copying,
    /// Both sides had the same rows, at one moment while the source was in use.
    Following,
    /// Both had these rows once the source was read-only. Clients may be using the new database.
    Switched(Checksums),
}

impl Progress {
    /// It also creates the tables.
    pub fn begin(target: &mut Client, schema: &Schema) -> Result<Progress> {
        let (fingerprint, phase) =
            (schema.fingerprint.clone(), serde_json::to_string(&Phase::Copying)?);
        target.batch_execute(&format!(
            "BEGIN; CREATE SCHEMA {SCHEMA};
             CREATE TABLE {SCHEMA}.copied (source bigint PRIMARY KEY, snapshot text);
             CREATE TABLE {SCHEMA}.progress (fingerprint text PRIMARY KEY, lsn bigint, indexes int, phase text);
             INSERT INTO {SCHEMA}.progress VALUES ('{fingerprint}', 0, 0, '{phase}')"
        ))?;
        schema.create(Stage::BeforeRows, target)?;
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
        let (fingerprint, lsn) = (row.get("fingerprint"), row.get::<_, i64>("lsn") as u64);
        let phase = match row.try_get("phase") {
            Ok(phase) => serde_json::from_str(phase)?,
            Err(_) => Self::add_phase(target, row.try_get("is_finished")?)?,
        };
        Ok(Some(Progress { fingerprint, copied, lsn, phase }))
    }

    /// For an import that a build of format 7 began. That kept no checksums, so none will match.
    fn add_phase(target: &mut Client, has_switched: bool) -> Result<Phase> {
        let phase = if has_switched { Phase::Switched(Checksums::new()) } else { Phase::Copying };
        let text = serde_json::to_string(&phase)?;
        target.batch_execute(&format!(
            "ALTER TABLE {SCHEMA}.progress ADD phase text DEFAULT '{text}'"
        ))?;
        Ok(phase)
    }

    /// Commits the open transaction, along with the new phase.
    pub fn advance(&mut self, target: &mut Client, phase: Phase) -> Result<()> {
        assert!(self.phase < phase, "IMPORT-5");
        let (from, to) = (serde_json::to_string(&self.phase)?, serde_json::to_string(&phase)?);
        let update = format!("UPDATE {SCHEMA}.progress SET phase = $2 WHERE phase = $1");
        ensure!(target.execute(&update, &[&from, &to])? == 1, COMMITTED_LATE);
        target.batch_execute("COMMIT")?;
        self.phase = phase;
        Ok(())
    }

    /// IMPORT-6, for a database that has no record of an import.
    pub fn check_unused(target: &mut Client) -> Result<()> {
        let query = "SELECT FROM pg_catalog.pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
            AND oid IN (SELECT relnamespace FROM pg_catalog.pg_class UNION SELECT pronamespace FROM pg_catalog.pg_proc
                UNION SELECT typnamespace FROM pg_catalog.pg_type)";
        ensure!(
            target.query(query, &[])?.is_empty(),
            "the new database is not empty and has no import under way, so it may be in use; give --detach to tidy the source"
        );
        Ok(())
    }

    pub fn check_schema(&self, schema: &Schema) -> Result<()> {
        ensure!(self.fingerprint == schema.fingerprint, SCHEMA_CHANGED);
        Ok(())
    }

    pub fn note_copied(target: &mut Client, table: &Table, snapshot: &Snapshot) -> Result<()> {
        let (oid, snapshot) = (i64::from(table.oid), serde_json::to_string(snapshot)?);
        Ok(target
            .execute(&format!("INSERT INTO {SCHEMA}.copied VALUES ($1, $2)"), &[&oid, &snapshot])
            .map(drop)?)
    }

    /// As the source has them at the switch, with which it commits.
    pub fn note_sequences(target: &mut Client, sequences: &Sequences) -> Result<()> {
        target.batch_execute(&format!("CREATE TABLE {SCHEMA}.sequences (at_switch text)"))?;
        let insert = format!("INSERT INTO {SCHEMA}.sequences VALUES ($1)");
        Ok(target.execute(&insert, &[&serde_json::to_string(sequences)?]).map(drop)?)
    }

    /// `None` if an earlier release has switched.
    pub fn sequences(target: &mut Client) -> Result<Option<Sequences>> {
        match target.query_one(&format!("TABLE {SCHEMA}.sequences"), &[]) {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => Ok(None),
            row => Ok(Some(serde_json::from_str(row?.get(0))?)),
        }
    }

    pub fn remove(target: &mut Client) -> Result<()> {
        Ok(target.batch_execute(&format!("DROP SCHEMA IF EXISTS {SCHEMA} CASCADE"))?)
    }
}

pub const SCHEMA_CHANGED: &str =
    "the source's schema has changed since the import began; give --cancel, and then begin again";
pub const COMMITTED_LATE: &str = "an earlier attempt has committed late; run the command again";
