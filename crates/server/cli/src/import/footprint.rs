//! All that an import changes at its source, and taking that away again (IMPORT-7).

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::error::SqlState;
use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize};

use super::progress::SCHEMA_CHANGED;
use super::source::{KEY, NAME, RELATIONS, Source, Table};

const EXIT_POLL: Duration = Duration::from_millis(20);
/// A statement that waits for a table keeps the source's clients waiting behind it.
const EXCLUSIVE_WAIT_MAX: &str = "100ms";
/// For locks that no reader or writer waits behind. Autovacuum gives way after a second.
const WAIT_MAX: &str = "3s";
const LOCK_PAUSE: Duration = Duration::from_secs(1);
/// Imports of one source share its tables' identities, and so take turns to change those.
const IDENTITIES_LOCK: &str = "hashtext('rookery_import')";

/// What an import keeps at the source, as its publication's comment.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    key: String,
    /// The tables that an import has given `REPLICA IDENTITY FULL`, by oid or name, each with what it had.
    identities: Vec<(String, String)>,
    /// It is durable before the switch, so without it there has been none.
    refuses_writes: bool,
    /// The source did so before the import had it.
    #[serde(default)]
    was_read_only: bool,
    /// It is durable before the new database's record of the import is removed.
    is_finished: bool,
}

impl Source<'_> {
    /// Its own, or those of all other imports.
    fn notes(&mut self, is_own: bool) -> Result<Vec<Note>> {
        let query = "SELECT pubname::text, coalesce(obj_description(oid, 'pg_publication'), '')
            FROM pg_publication WHERE pubname ~ '^rookery_import_[0-9a-f]{16}$' AND (pubname = $1) = $2";
        let parse = |row: &postgres::Row| {
            let name: &str = row.get(0);
            serde_json::from_str(row.get(1))
                .with_context(|| format!("the comment on publication {name} has been changed"))
        };
        self.client.query(query, &[&self.slot, &is_own])?.iter().map(parse).collect()
    }

    fn note(&mut self) -> Result<Option<Note>> {
        Ok(self.notes(true)?.pop())
    }

    /// In one transaction, which outlasts a crash whatever the source's settings. It is tried until it gets its locks.
    fn commit(&mut self, statements: &str) -> Result<()> {
        let script = format!(
            "SELECT set_config('synchronous_commit', 'local', true) WHERE current_setting('synchronous_commit') = 'off';
             SET LOCAL lock_timeout = '{WAIT_MAX}'; {statements}"
        );
        let mut has_waited = false;
        loop {
            match self.client.batch_execute(&script) {
                Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {}
                outcome => return Ok(outcome?),
            }
            if !std::mem::replace(&mut has_waited, true) {
                eprintln!("waiting for a transaction at the source to let go of a table");
            }
            sleep(LOCK_PAUSE);
        }
    }

    /// Runs `statements`, and changes the note in the same transaction.
    fn change(&mut self, statements: &str, amend: impl FnOnce(&mut Note)) -> Result<()> {
        let mut note = self.note()?.unwrap_or_default();
        amend(&mut note);
        let (slot, note) = (&self.slot, escape_literal(&serde_json::to_string(&note)?));
        self.commit(&format!("{statements}; COMMENT ON PUBLICATION {slot} IS {note}"))
    }

    /// Tells this import from every other, if it has begun.
    pub fn import_key(&mut self) -> Result<Option<String>> {
        Ok(self.note()?.map(|it| it.key))
    }

    /// Begins an import, and returns its key.
    pub fn enter(&mut self) -> Result<String> {
        let key = format!("{:032x}", rand::random::<u128>());
        // From 18 on, a table refuses UPDATE and DELETE unless all columns of its identity are published.
        let options = self.texts(
            "SELECT 'WITH (publish_generated_columns = stored)'
             WHERE current_setting('server_version_num')::int >= 180000",
        )?;
        let create = format!("CREATE PUBLICATION {} {}", self.slot, options.concat());
        self.change(&create, |it| it.key = key.clone())
            .map(|()| key)
            .context("cannot create a publication at the source; connect as the database's owner")
    }

    /// IMPORT-1.
    pub fn publish(&mut self) -> Result<()> {
        self.in_turn(|source| {
            source.give_identities()?;
            let names = Vec::from_iter(source.tables()?.into_iter().map(|it| it.name));
            if names.is_empty() {
                return Ok(());
            }
            source.commit(&format!(
                "ALTER PUBLICATION {} SET TABLE {}",
                source.slot,
                names.join(", ")
            ))
        })?;
        self.drop_slot()?;
        let created = self
            .client
            .execute("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", &[&self.slot]);
        created.map(drop).context("cannot create a slot, which needs `ALTER ROLE ... REPLICATION` and room in max_replication_slots")
    }

    /// A table that was dropped and made again looks the same in a dump, but none of its changes are sent.
    pub fn check_published(&mut self, tables: &[Table]) -> Result<()> {
        let query = "SELECT $2 <@ array(SELECT prrelid FROM pg_publication_rel
            JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1)";
        let oids = Vec::from_iter(tables.iter().map(|it| it.oid));
        ensure!(
            self.client.query_one(query, &[&self.slot, &oids])?.get::<_, bool>(0),
            SCHEMA_CHANGED
        );
        Ok(())
    }

    /// After an error the lock goes with the connection.
    fn in_turn(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.client.batch_execute(&format!("SELECT pg_advisory_lock({IDENTITIES_LOCK})"))?;
        work(self)?;
        Ok(self.client.batch_execute(&format!("SELECT pg_advisory_unlock({IDENTITIES_LOCK})"))?)
    }

    /// A published table that has none refuses every UPDATE and DELETE.
    fn give_identities(&mut self) -> Result<()> {
        // Whichever import leaves last takes them away.
        let shared = self.notes(false)?.into_iter().flat_map(|it| it.identities);
        self.change("", |it| it.identities.extend(shared))?;
        let keyless = format!(
            "SELECT c.oid::text, {NAME}, coalesce(
                 (SELECT format('USING INDEX %I', i.relname) FROM pg_index JOIN pg_class i ON i.oid = indexrelid
                     WHERE indrelid = c.oid AND indisreplident),
                 CASE relreplident WHEN 'd' THEN 'DEFAULT' ELSE 'NOTHING' END)
             FROM {RELATIONS} WHERE relkind = 'r' AND relreplident <> 'f'
                 AND (relreplident = 'n' OR NOT EXISTS (SELECT FROM {KEY}))"
        );
        for row in self.client.query(&keyless, &[])? {
            let former = (row.get(0), row.get(2));
            self.change(&set_identity(row.get(1), "FULL"), |it| it.identities.push(former))?;
        }
        Ok(())
    }

    /// But for those that another import needs.
    fn restore_identities(&mut self) -> Result<()> {
        let query = format!(
            "SELECT {NAME}, EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                 WHERE prrelid = c.oid AND pubname = $2)
             FROM {RELATIONS} WHERE $1 IN (c.oid::text, {NAME}) AND relreplident = 'f' AND NOT EXISTS (
                 SELECT FROM pg_publication_tables JOIN pg_publication USING (pubname)
                 WHERE (schemaname, tablename) = (nspname, relname) AND pubname <> $2 AND pubname ~ '^rookery_import_')"
        );
        for (table, former) in self.note()?.unwrap_or_default().identities {
            let Some(row) = self.client.query_opt(&query, &[&table, &self.slot])? else { continue };
            let (name, is_published): (&str, bool) = (row.get(0), row.get(1));
            let mut script = set_identity(name, &former);
            if is_published {
                script += &format!("; ALTER PUBLICATION {} DROP TABLE {name}", self.slot);
            }
            self.commit(&script)?;
        }
        Ok(())
    }

    /// Returns once no session is left that could write by default.
    pub fn refuse_writes(&mut self) -> Result<()> {
        ensure!(
            self.notes(false)?.iter().all(|it| !it.refuses_writes),
            "another import has made the source read-only; finish that one first, or cancel it"
        );
        let query = "SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) s
            WHERE datname = current_database() AND setrole = 0
                AND substring(s FROM '^default_transaction_read_only=(.*)')::bool";
        let is_read_only = !self.client.query(query, &[])?.is_empty();
        let alter = self.alter_database("SET default_transaction_read_only = on")?;
        self.change(&alter, |it| {
            it.was_read_only |= is_read_only && !it.refuses_writes;
            it.refuses_writes = true;
        })?;
        self.end_sessions()?;
        let prepared =
            self.texts("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")?;
        ensure!(
            prepared.is_empty(),
            "the source has prepared transactions; commit them or roll them back"
        );
        Ok(())
    }

    pub fn refuses_writes(&mut self) -> Result<bool> {
        Ok(self.note()?.is_some_and(|it| it.refuses_writes))
    }

    /// Undoes [`Source::refuse_writes`]. Call it only on proof that there has been no switch.
    pub fn allow_writes(&mut self) -> Result<()> {
        let Some(note) = self.note()?.filter(|it| it.refuses_writes) else { return Ok(()) };
        let reset = self.alter_database("RESET default_transaction_read_only")?;
        self.change(if note.was_read_only { "" } else { &reset }, |it| {
            (it.refuses_writes, it.was_read_only) = (false, false);
        })?;
        self.end_sessions()
    }

    /// Those that are open now, since a session keeps the defaults that it began with.
    fn end_sessions(&mut self) -> Result<()> {
        let list = "SELECT array(SELECT pid FROM pg_stat_activity WHERE datname = current_database()
            AND pid <> pg_backend_pid() AND usesysid IS NOT NULL AND coalesce(backend_type = 'client backend', true))";
        let pids: Vec<i32> = self.client.query_one(list, &[])?.get(0);
        let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ANY ($1)";
        let advice = "cannot end the source's sessions; stop its clients, or grant this role pg_signal_backend";
        while self.client.execute(end, &[&pids]).context(advice)? > 0 {
            sleep(EXIT_POLL);
        }
        Ok(())
    }

    fn alter_database(&mut self, action: &str) -> Result<String> {
        let database = self.texts("SELECT quote_ident(current_database())")?.concat();
        Ok(format!("ALTER DATABASE {database} {action}"))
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

    /// Takes away whatever is left of all that the import has added.
    pub fn leave(&mut self) -> Result<()> {
        self.drop_slot()?;
        self.in_turn(|source| {
            source.restore_identities()?;
            source.commit(&format!("DROP PUBLICATION IF EXISTS {}", source.slot))
        })
    }
}

fn set_identity(table: &str, identity: &str) -> String {
    format!(
        "LOCK ONLY {table} IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = '{EXCLUSIVE_WAIT_MAX}';
         ALTER TABLE {table} REPLICA IDENTITY {identity}"
    )
}
