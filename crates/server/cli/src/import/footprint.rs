//! All that an import changes at its source, and taking that away again (IMPORT-7).

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::error::SqlState;
use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize};

use super::guards::{self, GUARD, IS_READ_ONLY};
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
const IS_AN_IMPORTS: &str = "pubname ~ '^rookery_import_[0-9a-f]{16}$'";
/// Those that need the table `c` to have an identity.
const PUBLICATIONS: &str = "pg_publication_tables JOIN pg_publication USING (pubname)
    WHERE (schemaname, tablename) = (nspname, c.relname) AND (pubupdate OR pubdelete)";

/// What an import keeps at the source, as its publication's comment.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    key: String,
    /// The tables that an import has given `REPLICA IDENTITY FULL`, by oid or name, each with what it had: a word,
    /// or the oid of an index.
    identities: Vec<(String, String)>,
    /// Those of them that the source itself published as they were, and so can publish that way again.
    #[serde(default)]
    published_before: Vec<String>,
    /// It is durable before the switch, so without it there has been none.
    refuses_writes: bool,
    /// The source did so before the import had it.
    #[serde(default)]
    was_read_only: bool,
    /// Its guards are this import's, and not those that an earlier one has left.
    #[serde(default)]
    has_added_guards: bool,
    /// It is durable before the new database's record of the import is removed.
    is_finished: bool,
}

impl Source<'_> {
    /// Its own, or those of all other imports.
    fn notes(&mut self, is_own: bool) -> Result<Vec<Note>> {
        let query = &format!(
            "SELECT pubname::text, coalesce(obj_description(oid, 'pg_publication'), '')
             FROM pg_publication WHERE {IS_AN_IMPORTS} AND (pubname = $1) = $2"
        );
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
            "SET LOCAL lock_timeout = '{WAIT_MAX}';
             SELECT set_config('synchronous_commit', 'local', true) WHERE current_setting('synchronous_commit') = 'off';
             {statements}"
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

    pub fn replace_lost_keys(&mut self) -> Result<()> {
        let query = format!(
            "SELECT FROM pg_class c JOIN pg_publication_rel ON prrelid = c.oid
                 JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1 AND {}",
            lacks_identity()
        );
        match self.client.query(&query, &[&self.slot])?.is_empty() {
            true => Ok(()),
            false => self.in_turn(Self::give_identities),
        }
    }

    /// A published table that has none refuses every UPDATE and DELETE.
    fn give_identities(&mut self) -> Result<()> {
        // Whichever import leaves last takes them away.
        let others = self.notes(false)?;
        self.change("", |own| {
            for other in others {
                own.identities.extend(other.identities);
                own.published_before.extend(other.published_before);
            }
        })?;
        let keyless = format!(
            "SELECT c.oid::text, {NAME},
                 coalesce((SELECT indexrelid::text FROM pg_index WHERE indrelid = c.oid AND indisreplident),
                     CASE relreplident WHEN 'd' THEN 'DEFAULT' ELSE 'NOTHING' END),
                 EXISTS (SELECT FROM {PUBLICATIONS} AND NOT {IS_AN_IMPORTS})
             FROM {RELATIONS} WHERE relkind = 'r' AND {}",
            lacks_identity()
        );
        for row in self.client.query(&keyless, &[])? {
            self.change(&set_identity(row.get(1), "FULL"), |it| {
                it.identities.push((row.get(0), row.get(2)));
                it.published_before.extend(row.get::<_, bool>(3).then(|| row.get(0)));
            })?;
        }
        Ok(())
    }

    /// The replica identities that are not the default, as they are without any import. Each comes as a table and a clause.
    pub fn own_identities(&mut self) -> Result<Vec<(String, String)>> {
        let notes = [self.notes(true)?, self.notes(false)?].into_iter().flatten();
        let (tables, former): (Vec<_>, Vec<_>) = notes.flat_map(|it| it.identities).unzip();
        let query = format!(
            "SELECT name, CASE WHEN own ~ '^[0-9]+$' THEN coalesce(
                     (SELECT format('USING INDEX %I', relname) FROM pg_class WHERE oid::text = own), 'NOTHING') ELSE own END
             FROM (SELECT {NAME}, CASE relreplident WHEN 'd' THEN 'DEFAULT' WHEN 'n' THEN 'NOTHING'
                     WHEN 'i' THEN coalesce((SELECT indexrelid::text FROM pg_index WHERE indrelid = c.oid AND indisreplident), 'NOTHING')
                     ELSE coalesce((SELECT min(was) FROM unnest($1::text[], $2::text[]) given (given, was)
                         WHERE given IN (c.oid::text, {NAME})), 'FULL') END
                 FROM {RELATIONS} WHERE relkind IN ('r', 'p')) tables (name, own)
             WHERE own <> 'DEFAULT' ORDER BY 1"
        );
        let rows = self.client.query(&query, &[&tables, &former])?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    /// But for those that another import needs, or a publication that has come since.
    fn restore_identities(&mut self) -> Result<()> {
        let query = format!(
            "SELECT {NAME},
                 EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                     WHERE prrelid = c.oid AND pubname = $2),
                 CASE WHEN $3 !~ '^[0-9]+$' THEN $3 ELSE coalesce(
                     (SELECT format('USING INDEX %I', i.relname) FROM pg_class i WHERE i.oid::text = $3), 'NOTHING') END
             FROM {RELATIONS} WHERE $1 IN (c.oid::text, {NAME}) AND relreplident = 'f'
                 AND NOT EXISTS (SELECT FROM {PUBLICATIONS} AND pubname <> $2 AND ({IS_AN_IMPORTS} OR NOT $4))"
        );
        let Note { identities, published_before, .. } = self.note()?.unwrap_or_default();
        for (table, former) in identities {
            let was_published = published_before.contains(&table);
            let found =
                self.client.query_opt(&query, &[&table, &self.slot, &former, &was_published])?;
            let Some(row) = found else { continue };
            let (name, is_published): (&str, bool) = (row.get(0), row.get(1));
            let mut script = set_identity(name, row.get(2));
            if is_published {
                script += &format!("; ALTER PUBLICATION {} DROP TABLE {name}", self.slot);
            }
            self.commit(&script)?;
        }
        Ok(())
    }

    /// Returns once no client can write a row, and all that was written has committed or is rolled back.
    pub fn refuse_writes(&mut self) -> Result<()> {
        ensure!(
            self.notes(false)?.iter().all(|it| !it.refuses_writes),
            "another import has made the source read-only; finish that one first, or cancel it"
        );
        let (is_read_only, has_guards) = (self.is_read_only()?, self.has_guards()?);
        let alter = self.alter_database("SET default_transaction_read_only = on")?;
        self.change(&format!("{alter}; {}", guards::arming()), |it| {
            it.was_read_only |= is_read_only && !it.refuses_writes;
            it.has_added_guards |= !has_guards;
            it.refuses_writes = true;
        })?;
        loop {
            ensure!(
                self.end_sessions()?,
                "cannot end the source's sessions; stop its clients, or grant this role pg_signal_backend"
            );
            let prepared = self
                .texts("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")?;
            ensure!(
                prepared.is_empty(),
                "the source has prepared transactions; commit them or roll them back"
            );
            if self.guard_tables()? {
                return self.change("", |_| {});
            }
        }
    }

    /// Ends those that may have read the database's settings by now. Returns whether it was allowed to end them all.
    fn end_sessions(&mut self) -> Result<bool> {
        // One that is logging in has this lock, and is not yet in pg_stat_activity.
        let starting =
            "SELECT pid FROM pg_locks JOIN pg_database d ON (classid, objid) = (d.tableoid, d.oid)
            WHERE datname = current_database() AND mode = 'RowExclusiveLock' AND pid IS NOT NULL";
        let pids = self.pids(starting)?;
        self.wait_out(&pids, starting)?;
        let sessions = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
            AND usesysid IS NOT NULL AND coalesce(backend_type = 'client backend', true)";
        let (pids, mut ended) = (self.pids(sessions)?, Vec::new());
        for pid in &pids {
            match self.client.batch_execute(&format!("SELECT pg_terminate_backend({pid})")) {
                Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {}
                outcome => ended.push(outcome.map(|()| *pid)?),
            }
        }
        self.wait_out(&ended, sessions)?;
        Ok(ended == pids)
    }

    fn pids(&mut self, query: &str) -> Result<Vec<i32>> {
        Ok(self.client.query(query, &[])?.iter().map(|row| row.get(0)).collect())
    }

    /// Returns once `query` lists none of `pids`.
    fn wait_out(&mut self, pids: &[i32], query: &str) -> Result<()> {
        while self.pids(query)?.iter().any(|it| pids.contains(it)) {
            sleep(EXIT_POLL);
        }
        Ok(())
    }

    /// For a session that begins now.
    pub fn is_read_only(&mut self) -> Result<bool> {
        Ok(self.client.query_one(&format!("SELECT {IS_READ_ONLY}"), &[])?.get(0))
    }

    /// Whether this import has made it so. Somebody may have undone that since.
    pub fn refuses_writes(&mut self) -> Result<bool> {
        Ok(self.note()?.is_some_and(|it| it.refuses_writes))
    }

    /// Whether this import has made it so, and it was not before.
    pub fn has_made_read_only(&mut self) -> Result<bool> {
        Ok(self.note()?.is_some_and(|it| it.refuses_writes && !it.was_read_only))
    }

    /// Undoes [`Source::refuse_writes`]. Call it only on proof that there has been no switch.
    pub fn allow_writes(&mut self) -> Result<()> {
        let Some(note) = self.note()?.filter(|it| it.refuses_writes) else { return Ok(()) };
        let drops_guards = note.has_added_guards && self.has_guards()?;
        if drops_guards {
            self.commit(&guards::disarming())?;
        }
        if !note.was_read_only {
            let reset = self.alter_database("RESET default_transaction_read_only")?;
            self.commit(&reset)?;
            if !self.end_sessions()? {
                eprintln!(
                    "a session that began while the source was read-only must connect again to write"
                );
            }
        }
        if drops_guards {
            for table in self.guarded_tables()? {
                self.commit(&exclusively(&table, &format!("DROP TRIGGER {GUARD} ON {table}")))?;
            }
            self.commit(&format!("DROP SCHEMA {GUARD} CASCADE"))?;
        }
        self.change("", |it| {
            (it.refuses_writes, it.was_read_only, it.has_added_guards) = (false, false, false)
        })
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

/// A condition on the table `c`.
fn lacks_identity() -> String {
    format!("relreplident <> 'f' AND (relreplident = 'n' OR NOT EXISTS (SELECT FROM {KEY}))")
}

fn set_identity(table: &str, identity: &str) -> String {
    exclusively(table, &format!("ALTER TABLE {table} REPLICA IDENTITY {identity}"))
}

/// Its commit waits for no standby, since the table would be locked meanwhile.
fn exclusively(table: &str, statement: &str) -> String {
    format!(
        "LOCK ONLY {table} IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = '{EXCLUSIVE_WAIT_MAX}';
         SET LOCAL synchronous_commit = local; {statement}"
    )
}
