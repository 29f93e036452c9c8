//! The PostgreSQL database that is imported, and all that an import changes there.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::Client;
use postgres::types::PgLsn;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use rookery_auth::{hash, hex};
use serde::{Deserialize, Serialize};

use super::connection::Server;

const VERSION_MIN: i32 = 120_000;
const EXIT_POLL: Duration = Duration::from_millis(20);
const RELATIONS: &str = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'";
const NAME: &str = "format('%I.%I', n.nspname, c.relname)";

pub struct Source<'a> {
    pub server: &'a Server,
    pub client: Client,
    /// Of its replication slot, and of its publication.
    pub slot: String,
}

/// Names are as they are written in SQL.
pub struct Table {
    pub oid: u32,
    pub name: String,
    /// Without those that are generated.
    pub columns: Vec<Column>,
    pub estimated_rows: u64,
    /// Whether no two rows have the same values in the columns that identify them.
    pub has_key: bool,
}

pub struct Column {
    pub name: String,
    pub ty: String,
    pub is_key: bool,
    /// No UPDATE may name it.
    pub is_always_identity: bool,
}

/// The transactions that a snapshot has.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    /// All their commits lie before this.
    lsn: u64,
    next_xid: u32,
    running: Vec<u32>,
}

/// What an import keeps at the source, as its publication's comment.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    key: String,
    /// The tables that it gave `REPLICA IDENTITY FULL`, each with what it had.
    identities: Vec<(String, String)>,
    refuses_writes: bool,
    is_finished: bool,
}

impl Table {
    /// For a statement that goes on with `TO` or `FROM`.
    pub fn copy(&self) -> String {
        let columns = Vec::from_iter(self.columns.iter().map(|it| &*it.name)).join(", ");
        format!(
            "COPY {} {}",
            self.name,
            if columns.is_empty() { columns } else { format!("({columns})") }
        )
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
        Ok(Source { server, client, slot })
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

    fn texts(&mut self, query: &str) -> Result<Vec<String>> {
        Ok(self.client.query(query, &[])?.iter().map(|row| row.get(0)).collect())
    }

    /// What replication would miss, or may not read.
    pub fn faults(&mut self) -> Result<Vec<String>> {
        self.texts(&format!(
            "SELECT 'table ' || {NAME} || ': it is unlogged, so it cannot be followed; use ALTER TABLE ... SET LOGGED'
                 FROM {RELATIONS} WHERE relkind = 'r' AND relpersistence = 'u'
             UNION ALL SELECT {NAME} || ': it belongs to ' || relowner::regrole || '; connect as a member of that role'
                 FROM {RELATIONS} WHERE relkind IN ('r', 'S') AND NOT pg_has_role(relowner, 'USAGE')
             UNION ALL SELECT 'large objects: there are ' || count(*) || '; keep them in bytea columns'
                 FROM pg_largeobject_metadata HAVING count(*) > 0"
        ))
    }

    /// The largest comes first.
    pub fn tables(&mut self) -> Result<Vec<Table>> {
        let query = format!(
            "SELECT c.oid, {NAME}, reltuples FROM {RELATIONS} WHERE relkind = 'r' ORDER BY relpages DESC"
        );
        let columns = "SELECT attname::text, format_type(atttypid, atttypmod), attidentity = 'a', EXISTS (
                SELECT FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE indrelid = attrelid AND indimmediate
                    AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
                    AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]))
            FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum";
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
            tables.push(Table {
                oid,
                name,
                has_key: columns.iter().any(|it| it.is_key),
                columns,
                estimated_rows,
            });
        }
        Ok(tables)
    }

    /// Statements that set each sequence as it is here.
    pub fn sequences(&mut self) -> Result<Vec<String>> {
        let names = self.texts(&format!("SELECT {NAME} FROM {RELATIONS} WHERE relkind = 'S'"))?;
        let set = |name: String| {
            let row =
                self.client.query_one(&format!("SELECT last_value, is_called FROM {name}"), &[])?;
            let (value, is_called): (i64, bool) = (row.get(0), row.get(1));
            Ok(format!(
                "SELECT pg_catalog.setval({}, {value}, {is_called});",
                escape_literal(&name)
            ))
        };
        names.into_iter().map(set).collect()
    }

    fn note(&mut self) -> Result<Option<Note>> {
        let query =
            "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = $1";
        let row = self.client.query_opt(query, &[&self.slot])?;
        let note =
            row.map(|it| serde_json::from_str(it.get::<_, Option<&str>>(0).unwrap_or_default()));
        note.transpose()
            .with_context(|| format!("the comment on publication {} has been changed", self.slot))
    }

    /// Runs `statements`, and changes the note in the same transaction.
    fn change(&mut self, statements: &str, amend: impl FnOnce(&mut Note)) -> Result<()> {
        let mut note = self.note()?.unwrap_or_default();
        amend(&mut note);
        let (slot, note) = (&self.slot, escape_literal(&serde_json::to_string(&note)?));
        // A statement that waits for a lock keeps the source's clients waiting behind it.
        let script = format!(
            "SET LOCAL lock_timeout = '3s'; {statements}; COMMENT ON PUBLICATION {slot} IS {note}"
        );
        Ok(self.client.batch_execute(&script)?)
    }

    /// Tells this import from every other, if it has begun.
    pub fn import_key(&mut self) -> Result<Option<String>> {
        Ok(self.note()?.map(|it| it.key))
    }

    /// Begins an import, and returns its key.
    pub fn enter(&mut self) -> Result<String> {
        let key = format!("{:032x}", rand::random::<u128>());
        let created =
            self.change(&format!("CREATE PUBLICATION {}", self.slot), |it| it.key = key.clone());
        created
            .map(|()| key)
            .context("cannot create a publication at the source; connect as the database's owner")
    }

    /// IMPORT-1.
    pub fn publish(&mut self) -> Result<()> {
        // Otherwise the source would refuse every UPDATE and DELETE there.
        let keyless = format!(
            "SELECT {NAME}, CASE relreplident WHEN 'n' THEN 'NOTHING' ELSE 'DEFAULT' END FROM {RELATIONS}
             WHERE relkind = 'r' AND relreplident <> 'f' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid
                 AND indimmediate AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident))"
        );
        let keyless = Vec::<(String, String)>::from_iter(
            self.client.query(&keyless, &[])?.iter().map(|it| (it.get(0), it.get(1))),
        );
        let mut script = String::from_iter(
            keyless.iter().map(|it| format!("ALTER TABLE {} REPLICA IDENTITY FULL;", it.0)),
        );
        let names = Vec::from_iter(self.tables()?.into_iter().map(|it| it.name));
        if !names.is_empty() {
            script += &format!("ALTER PUBLICATION {} SET TABLE {}", self.slot, names.join(", "));
        }
        self.change(&script, |it| it.identities.extend(keyless))?;
        self.drop_slot()?;
        let created = self
            .client
            .execute("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", &[&self.slot]);
        created.map(drop).context("cannot create a slot, which needs `ALTER ROLE ... REPLICATION` and room in max_replication_slots")
    }

    /// Returns once no session is left that could write by default.
    pub fn refuse_writes(&mut self) -> Result<()> {
        self.alter_database("SET default_transaction_read_only = on", true)?;
        let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()
            AND pid <> pg_backend_pid() AND usesysid IS NOT NULL AND coalesce(backend_type = 'client backend', true)
            AND (backend_start <= $1::text::timestamptz OR backend_start IS NULL)";
        let now = self.texts("SELECT clock_timestamp()::text")?.concat();
        let advice = "cannot end the source's sessions; stop its clients, or grant this role pg_signal_backend";
        while self.client.execute(end, &[&now]).context(advice)? > 0 {
            sleep(EXIT_POLL);
        }
        let prepared =
            self.texts("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")?;
        ensure!(
            prepared.is_empty(),
            "the source has prepared transactions; commit them or roll them back"
        );
        Ok(())
    }

    pub fn allow_writes(&mut self) -> Result<()> {
        match self.note()?.is_some_and(|it| it.refuses_writes) {
            true => self.alter_database("RESET default_transaction_read_only", false),
            false => Ok(()),
        }
    }

    fn alter_database(&mut self, action: &str, refuses_writes: bool) -> Result<()> {
        let database = self.texts("SELECT quote_ident(current_database())")?.concat();
        self.change(&format!("ALTER DATABASE {database} {action}"), |it| {
            it.refuses_writes = refuses_writes
        })
    }

    pub fn is_finished(&mut self) -> Result<bool> {
        Ok(self.note()?.is_some_and(|it| it.is_finished))
    }

    pub fn note_finished(&mut self) -> Result<()> {
        self.change("", |it| it.is_finished = true)
    }

    fn drop_slot(&mut self) -> Result<()> {
        let query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1";
        Ok(self.client.execute(query, &[&self.slot]).map(drop)?)
    }

    /// Takes away all that the import has added.
    pub fn leave(&mut self) -> Result<()> {
        self.drop_slot()?;
        let identities = self.note()?.unwrap_or_default().identities.into_iter();
        let resets = identities.map(|(table, former)| {
            format!("ALTER TABLE IF EXISTS {table} REPLICA IDENTITY {former};")
        });
        Ok(self.client.batch_execute(&format!(
            "DROP PUBLICATION {}; {}",
            self.slot,
            String::from_iter(resets)
        ))?)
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
