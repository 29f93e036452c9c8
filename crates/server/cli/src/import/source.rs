//! The PostgreSQL database that is imported, and what an import reads of it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use postgres::Client;
use postgres::types::PgLsn;
use postgres_protocol::escape::escape_identifier;
use rookery_auth::{hash, hex};
use serde::{Deserialize, Serialize};

use super::connection::Server;
use super::settings::set_locally;

const VERSION_MIN: i32 = 120_000;
pub const RELATIONS: &str = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'";
pub const NAME: &str = "format('%I.%I', n.nspname, c.relname)";
/// The index by which replication names a row of the table `c`. It does not send generated columns.
pub const KEY: &str = "pg_index WHERE indrelid = c.oid AND indimmediate
    AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
    AND NOT EXISTS (SELECT FROM pg_attribute g WHERE g.attrelid = c.oid AND g.attgenerated <> ''
        AND g.attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]))";

pub struct Source<'a> {
    pub server: &'a Server,
    pub client: Client,
    /// Of its replication slot, and of its publication.
    pub slot: String,
    /// It gives a transaction the search path that the source's sessions have.
    pub usual_path: String,
    /// Those that come before `pg_catalog` in that path at the source.
    pub early_schemas: Vec<String>,
}

/// Names are as they are written in SQL.
pub struct Table {
    pub oid: u32,
    pub name: String,
    /// Without those that are generated.
    pub columns: Vec<Column>,
    pub generated: Vec<String>,
    /// Those of them that are a `tsvector`. They must have Rookery's words, or its queries would miss them.
    pub search_vectors: Vec<String>,
    pub estimated_rows: u64,
    /// Whether no two rows have the same values in the columns that identify them.
    pub has_key: bool,
    /// Apart from foreign keys.
    pub has_deferrable_constraint: bool,
}

pub struct Column {
    pub name: String,
    pub ty: String,
    pub is_key: bool,
    /// No UPDATE may name it.
    pub is_always_identity: bool,
}

pub type Sequences = BTreeMap<String, (i64, bool)>;

pub struct Locale {
    pub tag: String,
    /// The tag says all about the order.
    pub is_exact: bool,
}

/// The transactions that a snapshot has.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    /// All their commits lie before this.
    lsn: u64,
    next_xid: u32,
    running: Vec<u32>,
}

impl Table {
    /// The generated columns that must have the same values on both sides.
    pub fn compared_generated(&self) -> impl Iterator<Item = &str> {
        self.generated.iter().filter(|it| !self.search_vectors.contains(it)).map(String::as_str)
    }

    /// The list of columns for a COPY of what can be written.
    pub fn written_columns(&self) -> String {
        let columns = Vec::from_iter(self.columns.iter().map(|it| &*it.name)).join(", ");
        if columns.is_empty() { columns } else { format!("({columns})") }
    }
}

impl Snapshot {
    /// Begins a transaction that reads one. TRUNCATE empties a table even for earlier snapshots, and so must wait.
    pub fn take(tables: &[Table], client: &mut Client) -> Result<Snapshot> {
        let locks = String::from_iter(
            tables.iter().map(|it| format!("LOCK {} IN ACCESS SHARE MODE;", it.name)),
        );
        client
            .batch_execute(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {locks}"))?;
        let query = "SELECT pg_current_wal_insert_lsn(), txid_snapshot_xmax(s), array(SELECT txid_snapshot_xip(s))
            FROM txid_current_snapshot() s";
        let row = client.query_one(query, &[])?;
        let running = row.get::<_, Vec<i64>>(2).into_iter().map(|it| it as u32).collect();
        Ok(Snapshot {
            lsn: row.get::<_, PgLsn>(0).into(),
            next_xid: row.get::<_, i64>(1) as u32,
            running,
        })
    }

    /// Ids wrap around, but not between a transaction's start and a snapshot that came after its commit.
    pub fn has(&self, xid: u32, commit_lsn: u64) -> bool {
        commit_lsn < self.lsn
            && (xid.wrapping_sub(self.next_xid) as i32) < 0
            && !self.running.contains(&xid)
    }
}

impl Source<'_> {
    /// It waits until no other command works on this import.
    pub fn open<'a>(server: &'a Server, name: &str) -> Result<Source<'a>> {
        let mut client = server.connect()?;
        // A server's databases share the names of slots.
        let database: String = client.query_one("SELECT current_database()::text", &[])?.get(0);
        let slot =
            format!("rookery_import_{}", hex(&hash(format!("{database}/{name}").as_bytes())[..8]));
        if !client
            .query_one("SELECT pg_try_advisory_lock(hashtext($1))", &[&slot])?
            .get::<_, bool>(0)
        {
            eprintln!("waiting for another command that works on this import");
            client.execute("SELECT pg_advisory_lock(hashtext($1))", &[&slot])?;
        }
        let mut reading = client.transaction()?;
        reading.batch_execute("SET LOCAL search_path TO DEFAULT")?;
        let schemas: Vec<String> =
            reading.query_one("SELECT pg_catalog.current_schemas(false)", &[])?.get(0);
        reading.rollback()?;
        // A dump's text means what is built in by any name without a schema.
        let others = schemas.iter().filter(|it| *it != "pg_catalog");
        let path = Vec::from_iter(others.map(|it| escape_identifier(it))).join(", ");
        let place = schemas.iter().position(|it| it == "pg_catalog").unwrap_or(0);
        let (usual_path, early_schemas) =
            (set_locally("search_path", &path), schemas[..place].to_vec());
        Ok(Source { server, client, slot, usual_path, early_schemas })
    }

    pub fn is_wanted_by_another(&mut self) -> Result<bool> {
        let query = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted
            AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";
        Ok(!self.client.query(query, &[])?.is_empty())
    }

    pub fn check_replication(&mut self) -> Result<()> {
        let query = "SELECT current_setting('server_version_num')::int, current_setting('wal_level'), pg_is_in_recovery()";
        let row = self.client.query_one(query, &[])?;
        ensure!(
            row.get::<_, i32>(0) >= VERSION_MIN,
            "the source must be PostgreSQL 12 or later; use pg_dump instead"
        );
        ensure!(!row.get::<_, bool>(2), "the source is a standby; give the address of its primary");
        ensure!(
            row.get::<_, &str>(1) == "logical",
            "the source has no logical replication; run `ALTER SYSTEM SET wal_level = logical` there, and restart it"
        );
        Ok(())
    }

    pub fn size_bytes(&mut self) -> Result<u64> {
        Ok(self
            .client
            .query_one("SELECT pg_database_size(current_database())", &[])?
            .get::<_, i64>(0) as u64)
    }

    pub fn texts(&mut self, query: &str) -> Result<Vec<String>> {
        Ok(self.client.query(query, &[])?.iter().map(|row| row.get(0)).collect())
    }

    /// What replication would miss, or may not read.
    pub fn faults(&mut self) -> Result<Vec<String>> {
        self.texts(&format!(
            "SELECT 'table ' || {NAME} || ': it is unlogged, so it cannot be followed; use ALTER TABLE ... SET LOGGED'
                 FROM {RELATIONS} WHERE relkind = 'r' AND relpersistence = 'u'
             UNION ALL SELECT {NAME} || ': it belongs to ' || relowner::regrole || '; connect as a member of that role'
                 FROM {RELATIONS} WHERE relkind IN ('r', 'p', 'S') AND NOT pg_has_role(relowner, 'USAGE')
             UNION ALL SELECT 'table ' || {NAME} || ': its row security is forced; connect as a role with BYPASSRLS'
                 FROM {RELATIONS} WHERE relkind = 'r' AND relforcerowsecurity AND row_security_active(c.oid)
             UNION ALL SELECT 'table ' || {NAME} || ': its key has a generated column, and publication ' || pubname || ' lists its columns; take that list away'
                 FROM {RELATIONS} JOIN pg_publication_rel r ON prrelid = c.oid JOIN pg_publication p ON p.oid = prpubid
                 WHERE (pubupdate OR pubdelete) AND to_jsonb(r) ->> 'prattrs' IS NOT NULL
                     AND NOT EXISTS (SELECT FROM {KEY}) AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate
                         AND (indisreplident OR indisprimary AND relreplident = 'd'))
             UNION ALL SELECT 'table ' || {NAME} || ': it has a virtual column, and to be followed it needs a key as its replica identity'
                 FROM {RELATIONS} WHERE relkind = 'r' AND (relreplident IN ('f', 'n') OR NOT EXISTS (SELECT FROM {KEY}))
                     AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
             UNION ALL SELECT 'function ' || p.oid::regprocedure || ': it has a backslash, and standard_conforming_strings is off'
                 FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace, pg_settings s
                 WHERE nspname !~ '^pg_' AND nspname <> 'information_schema' AND strpos(prosrc, chr(92)) > 0
                     AND s.name = 'standard_conforming_strings' AND s.reset_val = 'off'
             UNION ALL SELECT 'table ' || {NAME} || ': it is partitioned by a hash of an enum, which no other server computes alike; use pg_dump --load-via-partition-root'
                 FROM {RELATIONS} JOIN pg_partitioned_table ON partrelid = c.oid
                 WHERE partstrat = 'h' AND EXISTS (SELECT FROM pg_opclass o WHERE o.oid = ANY (partclass) AND opcname = 'enum_ops')
             UNION ALL SELECT 'large objects: there are ' || count(*) || '; keep them in bytea columns'
                 FROM pg_largeobject_metadata HAVING count(*) > 0"
        ))
    }

    /// As a language tag or `C`, unless it orders text by its bytes and knows the case of all letters.
    pub fn locale(&mut self) -> Result<Option<Locale>> {
        // These columns come and go with the version.
        let query = "SELECT coalesce(d ->> 'datlocale', d ->> 'daticulocale', d ->> 'datcollate'),
                d ->> 'datlocprovider' IS NOT DISTINCT FROM 'i' AND d ->> 'daticurules' IS NULL,
                coalesce(d ->> 'datlocale', d ->> 'datctype') IN ('C', 'POSIX')
            FROM pg_database, to_jsonb(pg_database) d WHERE datname = current_database()";
        let row = self.client.query_one(query, &[])?;
        let name = row.get::<_, &str>(0).split('.').next().unwrap_or_default();
        let is_by_bytes = ["C", "POSIX"].contains(&name);
        Ok(match is_by_bytes {
            true => row.get::<_, bool>(2).then(|| Locale { tag: "C".into(), is_exact: true }),
            false => Some(Locale { tag: name.replace('_', "-"), is_exact: row.get(1) }),
        })
    }

    /// Those of its features that would ignore the case of letters beyond ASCII here, even under the locale `C`.
    pub fn case_folding_features(&mut self, schema: &str) -> Result<Vec<String>> {
        let mut features = self.texts(
            "SELECT extname::text FROM pg_extension WHERE extname IN ('citext', 'pg_trgm')",
        )?;
        let schema = schema.to_lowercase();
        let searches = ["tsvector", "tsquery", "ts_headline"].iter().any(|it| schema.contains(it));
        features.extend(searches.then(|| "text search".into()));
        Ok(features)
    }

    /// The materialized views that are not populated, and whether one that is may read each, if only by a function.
    pub fn unpopulated_views(&mut self) -> Result<Vec<(String, bool)>> {
        let query = format!(
            "WITH RECURSIVE needed AS (
                 SELECT oid FROM pg_class WHERE relkind = 'm' AND relispopulated
                 UNION SELECT refobjid FROM needed JOIN pg_rewrite r ON ev_class = needed.oid
                     JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass))
             SELECT {NAME}, c.oid IN (TABLE needed) OR EXISTS (SELECT FROM needed JOIN pg_rewrite r ON ev_class = needed.oid
                 JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_proc'::regclass))
             FROM {RELATIONS} WHERE NOT relispopulated"
        );
        Ok(self.client.query(&query, &[])?.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    /// The largest comes first.
    pub fn tables(&mut self) -> Result<Vec<Table>> {
        let query = format!(
            "SELECT c.oid, {NAME}, reltuples,
                 EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND NOT indimmediate),
                 array(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' ORDER BY attnum),
                 array(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''
                     AND atttypid = 'tsvector'::regtype)
             FROM {RELATIONS} WHERE relkind = 'r' ORDER BY relpages DESC"
        );
        let columns = &format!(
            "SELECT attname::text, format_type(atttypid, atttypmod), attidentity = 'a',
                 EXISTS (SELECT FROM {KEY} AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]))
             FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
             WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum"
        );
        let column = |row: postgres::Row| Column {
            name: escape_identifier(row.get(0)),
            ty: row.get(1),
            is_always_identity: row.get(2),
            is_key: row.get(3),
        };
        let mut tables = Vec::new();
        for row in self.client.query(&query, &[])? {
            let (oid, name, estimated_rows) = (row.get(0), row.get(1), row.get::<_, f32>(2) as u64);
            let columns =
                Vec::from_iter(self.client.query(columns, &[&oid])?.into_iter().map(column));
            let names = |at: usize| {
                row.get::<_, Vec<&str>>(at).into_iter().map(escape_identifier).collect()
            };
            tables.push(Table {
                oid,
                name,
                has_key: columns.iter().any(|it| it.is_key),
                columns,
                generated: names(4),
                search_vectors: names(5),
                estimated_rows,
                has_deferrable_constraint: row.get(3),
            });
        }
        Ok(tables)
    }

    /// Each with its last value, and whether that has been drawn.
    pub fn sequences(&mut self) -> Result<Sequences> {
        let names = self.texts(&format!("SELECT {NAME} FROM {RELATIONS} WHERE relkind = 'S'"))?;
        let read = |name: String| {
            let row =
                self.client.query_one(&format!("SELECT last_value, is_called FROM {name}"), &[])?;
            Ok((name, (row.get(0), row.get(1))))
        };
        names.into_iter().map(read).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_knows_its_transactions_when_ids_wrap_around() {
        let snapshot = Snapshot { lsn: 100, next_xid: 5, running: vec![u32::MAX] };
        let had = [(u32::MAX - 1, 99), (4, 99), (u32::MAX, 99), (5, 99), (4, 100)];
        assert_eq!(had.map(|(xid, lsn)| snapshot.has(xid, lsn)), [true, true, false, false, false]);
    }
}
