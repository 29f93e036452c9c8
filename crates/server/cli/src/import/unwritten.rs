//! What decides the source's answers though `pg_dump` does not write it, or writes a text that means something else here.

use anyhow::Result;

use super::guards::GUARD;
use super::rules::Rule;
use super::source::{NAME, RELATIONS, Source};

/// Each row has the key for `--without`, a title, and why it cannot be brought.
const DIFFERENCES: &str = "
    SELECT 'encoding', 'the encoding ' || current_setting('server_encoding'),
            'text is kept as UTF8 here, so hashes, lengths in bytes and the order by bytes of letters beyond ASCII would change'
        WHERE current_setting('server_encoding') <> 'UTF8'
    UNION ALL SELECT proname::text, 'function ' || p.oid::regprocedure,
            'its search_path has $user, which is another schema here; name the schema there'
        FROM pg_proc p, unnest(proconfig) s
        WHERE s ~ '^search_path=.*[$]user' AND EXISTS (SELECT FROM pg_namespace WHERE nspname = session_user)
    UNION ALL SELECT attname::text, format('column %I of %s', attname, attrelid::regclass),
            'PostgreSQL 18 stems some words otherwise, so searches here would miss its rows until you compute it anew'
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relkind IN ('r', 'p') AND NOT relispartition AND atttypid = 'tsvector'::regtype AND attgenerated = ''
            AND current_setting('server_version_num')::int >= 180000
    UNION ALL SELECT proname::text, 'function ' || p.oid::regprocedure,
            'the search path lets it hide a built-in one, which it would not while rows are written and indexes built'
        FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname = ANY ($1::text[]) AND proname IN (SELECT proname FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace)
    UNION ALL SELECT subname::text, 'subscription ' || subname, 'nothing would go on receiving its changes'
        FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database()
    UNION ALL SELECT DISTINCT conname::text, format('constraint %s of %s', conname, conrelid::regclass),
            'its triggers are disabled, and here it would be enforced'
        FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint WHERE tgisinternal AND contype <> 't' AND tgenabled IN ('D', 'R')";

/// What a trigger's function sees besides its rows.
const TRIGGER_VARIABLES: &str = "tg_name name, tg_when text, tg_level text, tg_op text, tg_relid oid, tg_relname name, \
    tg_table_name name, tg_table_schema name, tg_nargs int, tg_argv text[]";

const TRANSITIONS: &str = "unnest(ARRAY[tgoldtable, tgnewtable]) it WHERE it IS NOT NULL";

impl Source<'_> {
    pub fn differences(&mut self) -> Result<Vec<Rule>> {
        let rule = |row: postgres::Row| Rule::new(row.get(0), row.get(1), Err(row.get(2)));
        Ok(self.client.query(DIFFERENCES, &[&self.early_schemas])?.into_iter().map(rule).collect())
    }

    /// From PostgreSQL 17 a subtable draws from its table's identity. Each comes as a title and a statement.
    pub fn shared_identities(&mut self) -> Result<Vec<(String, String)>> {
        self.pairs(&format!(
            "SELECT 'the identity of ' || {NAME}, format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT pg_catalog.nextval(%L)',
                 {NAME}, attname, pg_get_serial_sequence(pg_partition_root(c.oid)::text, attname))
             FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid
             WHERE relispartition AND relkind IN ('r', 'p') AND attidentity <> '' AND current_setting('server_version_num')::int >= 170000"
        ))
    }

    /// For each trigger, a function of its table's rows with the same body. What Rookery lacks is refused as that is created.
    pub fn trigger_trials(&mut self) -> Result<Vec<(String, String)>> {
        self.pairs(&format!(
            "SELECT DISTINCT format('function %s on %s', p.oid::regprocedure, {NAME}),
                 format('%3$s CREATE FUNCTION pg_temp.trial(new %1$s, old %1$s, {TRIGGER_VARIABLES}) RETURNS %1$s %4$s LANGUAGE plpgsql AS %2$L;
                     DROP FUNCTION pg_temp.trial; %5$s', {NAME}, prosrc,
                     (SELECT string_agg(format('CREATE TEMP TABLE %I (LIKE %s);', it, {NAME}), '') FROM {TRANSITIONS}),
                     (SELECT 'SET ' || it FROM unnest(proconfig) it WHERE it ~ '^search_path=' AND it <> 'search_path=\"\"'),
                     (SELECT string_agg(format('DROP TABLE pg_temp.%I;', it), '') FROM {TRANSITIONS}))
             FROM {RELATIONS} JOIN pg_trigger ON tgrelid = c.oid JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
             WHERE lanname = 'plpgsql' AND tgenabled IN ('O', 'A') AND tgname <> '{GUARD}' AND NOT EXISTS (
                 SELECT FROM pg_inherits JOIN pg_trigger above ON above.tgrelid = inhparent WHERE inhrelid = c.oid AND above.tgfoid = p.oid)"
        ))
    }

    fn pairs(&mut self, query: &str) -> Result<Vec<(String, String)>> {
        Ok(self.client.query(query, &[])?.iter().map(|row| (row.get(0), row.get(1))).collect())
    }
}
