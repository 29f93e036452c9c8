//! Keeping a read-only source so for clients that override its default, as `BEGIN READ WRITE` does (IMPORT-4).
//!
//! Each table gets a trigger, its *guard*, which binds owners and superusers too. Guards refuse only while the
//! database's own `default_transaction_read_only` is on, so resetting that is all it takes to reopen it.

use anyhow::Result;
use postgres::error::SqlState;

use super::connection::APPLICATION;
use super::source::{NAME, RELATIONS, Source};

/// Of each trigger, and of the schema that has their functions.
pub const GUARD: &str = "rookery_read_only";
/// For a session that begins now.
pub const IS_READ_ONLY: &str = "EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) s
    WHERE datname = current_database() AND setrole = 0 AND substring(s FROM '^default_transaction_read_only=(.*)')::bool)";
/// Autovacuum gives way after a second.
const WRITER_WAIT_MAX: &str = "1500ms";

/// Whether this statement of a dump makes one.
pub fn is_guard(sql: &str) -> bool {
    ["TRIGGER", "EVENT TRIGGER"].iter().any(|it| sql.starts_with(&format!("CREATE {it} {GUARD} ")))
}

/// An earlier import may have left one. Whoever owned that must not choose what other roles run.
fn function(name: &str, returns: &str, refuses_if: &str) -> String {
    let end = if returns == "trigger" { "RETURN NULL;" } else { "" };
    format!(
        "CREATE OR REPLACE FUNCTION {GUARD}.{name}() RETURNS {returns} LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$BEGIN
             IF {refuses_if} THEN
                 RAISE read_only_sql_transaction USING MESSAGE = 'cannot write to a database that has been moved to Rookery';
             END IF; {end}
         END$$;
         ALTER FUNCTION {GUARD}.{name}() OWNER TO CURRENT_USER"
    )
}

/// Makes the functions that guards call. Most roles may not guard the schema too.
pub fn arming() -> String {
    let is_anothers = format!("current_setting('application_name') <> '{APPLICATION}'");
    format!(
        "CREATE SCHEMA IF NOT EXISTS {GUARD}; ALTER SCHEMA {GUARD} OWNER TO CURRENT_USER; {}; {};
         DO $$BEGIN
             CREATE EVENT TRIGGER {GUARD} ON ddl_command_start EXECUTE FUNCTION {GUARD}.refuse_ddl();
             ALTER EVENT TRIGGER {GUARD} ENABLE ALWAYS;
         EXCEPTION WHEN insufficient_privilege OR duplicate_object THEN END$$",
        function("refuse", "trigger", IS_READ_ONLY),
        function("refuse_ddl", "event_trigger", &format!("{is_anothers} AND {IS_READ_ONLY}"))
    )
}

/// It takes no lock on any table.
pub fn disarming() -> String {
    [function("refuse", "trigger", "false"), function("refuse_ddl", "event_trigger", "false")]
        .join("; ")
}

impl Source<'_> {
    pub fn has_guards(&mut self) -> Result<bool> {
        let query = format!("SELECT FROM pg_namespace WHERE nspname = '{GUARD}'");
        Ok(!self.client.query(&query, &[])?.is_empty())
    }

    pub fn is_schema_guarded(&mut self) -> Result<bool> {
        let query =
            format!("SELECT FROM pg_event_trigger WHERE evtname = '{GUARD}' AND evtenabled = 'A'");
        Ok(!self.client.query(&query, &[])?.is_empty())
    }

    /// Returns whether all have one now, or else stops at a table that a writer holds. A guard waits for every writer of its
    /// table, so whatever was written without it has committed before it. They are durable with the next commit.
    pub fn guard_tables(&mut self) -> Result<bool> {
        // Another's table is a fault, which stops the switch.
        let query = format!(
            "SELECT {NAME}, EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '{GUARD}'),
                 CASE WHEN NOT has_table_privilege(c.oid, 'TRIGGER') THEN relowner::regrole::text END
             FROM {RELATIONS} WHERE relkind IN ('r', 'p') AND pg_has_role(relowner, 'USAGE')
                 AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '{GUARD}' AND tgenabled = 'A')"
        );
        for row in self.client.query(&query, &[])? {
            let (table, is_disabled): (&str, bool) = (row.get(0), row.get(1));
            let create = format!(
                "CREATE TRIGGER {GUARD} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table} EXECUTE FUNCTION {GUARD}.refuse()"
            );
            let create = match row.get::<_, Option<&str>>(2) {
                _ if is_disabled => String::new(),
                Some(owner) => format!(
                    "GRANT TRIGGER ON {table} TO {owner}; {create}; REVOKE TRIGGER ON {table} FROM {owner}"
                ),
                None => create,
            };
            match self.client.batch_execute(&format!(
                "SET LOCAL lock_timeout = '{WRITER_WAIT_MAX}'; SET LOCAL synchronous_commit = off;
                 {create}; ALTER TABLE ONLY {table} ENABLE ALWAYS TRIGGER {GUARD}"
            )) {
                Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                    return Ok(false);
                }
                outcome => outcome?,
            }
        }
        Ok(true)
    }

    pub fn guarded_tables(&mut self) -> Result<Vec<String>> {
        self.texts(&format!(
            "SELECT {NAME} FROM {RELATIONS} JOIN pg_trigger ON tgrelid = c.oid WHERE tgname = '{GUARD}'"
        ))
    }
}
