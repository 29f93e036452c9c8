//! The settings that the source's sessions begin with.
//!
//! Each keeps its place among the others: the server's go to `ALTER ROLE ALL`, the database's to the new database,
//! and the importing role's to its owner.

use anyhow::Result;
use postgres::Client;
use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::rules::Rule;
use super::source::Source;

/// Those on which a statement's answer, or whether it has one, can depend. So it can on any with a dot in its name.
const DECISIVE: &str = "array_nulls backslash_quote bytea_output check_function_bodies client_encoding datestyle
    default_text_search_config default_transaction_deferrable default_transaction_isolation default_transaction_read_only
    extra_float_digits idle_in_transaction_session_timeout idle_session_timeout intervalstyle lc_monetary lc_numeric lc_time
    lock_timeout quote_all_identifiers role row_security search_path session_authorization session_replication_role
    standard_conforming_strings statement_timeout timezone timezone_abbreviations transaction_timeout transform_null_equals
    xmlbinary xmloption";
const READ_ONLY: &str = "default_transaction_read_only";
/// The dotted names that the schema `$1` may read, which no table lists if they are the application's own.
const MENTIONED: &str =
    "SELECT (regexp_matches($1, '''([a-z_][a-z0-9_]*[.][a-z0-9_.]+)''', 'g'))[1]
    UNION SELECT 'pg_trgm.' || unnest(ARRAY['', 'word_', 'strict_word_']) || 'similarity_threshold'
        FROM pg_extension WHERE extname = 'pg_trgm'";

/// In the order in which they override each other.
#[derive(Clone, Copy, PartialEq)]
enum Level {
    Server,
    Database,
    Role,
    RoleInDatabase,
}

struct Setting {
    level: Level,
    /// In lower case.
    name: String,
    value: String,
}

fn is_decisive(name: &str) -> bool {
    name.contains('.') || DECISIVE.split_whitespace().any(|it| it == name)
}

pub fn set_locally(name: &str, value: &str) -> String {
    format!("SELECT pg_catalog.set_config('{name}', {}, true)", escape_literal(value))
}

/// Those of a `search_path`.
fn schema_names(path: &str) -> Vec<String> {
    let mut is_quoted = false;
    let names = path.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let unquote = |name: &str| match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(name) => name.replace("\"\"", "\""),
        None => name.to_ascii_lowercase(),
    };
    names.map(str::trim).map(unquote).collect()
}

impl Setting {
    fn rule(&self, database: &str) -> Rule {
        let (Setting { name, value, .. }, database) = (self, escape_identifier(database));
        let (whose, holder) = match self.level {
            Level::Server => ("server", "ROLE ALL".into()),
            Level::Database => ("database", format!("DATABASE {database}")),
            Level::Role => ("role", "ROLE SESSION_USER".into()),
            Level::RoleInDatabase => ("role", format!("ROLE SESSION_USER IN DATABASE {database}")),
        };
        let values = if name == "search_path" { schema_names(value) } else { vec![value.clone()] };
        let values = Vec::from_iter(values.iter().map(|it| escape_literal(it))).join(", ");
        let path = Vec::from_iter(name.split('.').map(escape_identifier)).join(".");
        let sql = match name == "role" && value != "none" {
            true => Err("roles are not imported".into()),
            false => Ok(format!("ALTER {holder} SET {path} = {values}")),
        };
        let title = format!("the {whose}'s setting {name} = {value}");
        Rule { is_dispensable: !is_decisive(name), ..Rule::new(name, title, sql) }
    }
}

/// Those of `ALTER DATABASE` and `ALTER ROLE` that apply to this session.
fn stored(client: &mut Client) -> Result<Vec<Setting>> {
    let query = "SELECT setrole <> 0, setdatabase <> 0, lower(split_part(s, '=', 1)), substr(s, strpos(s, '=') + 1)
        FROM pg_db_role_setting, unnest(setconfig) WITH ORDINALITY u (s, place)
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        ORDER BY 1, 2, place";
    let setting = |row: postgres::Row| {
        let level = match (row.get(0), row.get(1)) {
            (false, false) => Level::Server,
            (false, true) => Level::Database,
            (true, false) => Level::Role,
            (true, true) => Level::RoleInDatabase,
        };
        Setting { level, name: row.get(2), value: row.get(3) }
    };
    Ok(client.query(query, &[])?.into_iter().map(setting).collect())
}

fn may_read_files(client: &mut Client) -> Result<bool> {
    let query = "SELECT has_table_privilege('pg_file_settings', 'SELECT')
        AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')";
    Ok(client.query_one(query, &[])?.get(0))
}

/// The decisive ones that this session began with, each with whether Rookery's sessions begin with the same.
fn initial(client: &mut Client, schema: &str) -> Result<Vec<(String, String, bool)>> {
    let in_files = match may_read_files(client)? {
        true => "UNION SELECT lower(name) FROM pg_file_settings WHERE name LIKE '%.%'",
        false => "",
    };
    let query = format!(
        "SELECT lower(name), reset_val, CASE name WHEN 'TimeZone' THEN reset_val IN ('UTC', 'Etc/UTC')
                 WHEN 'default_text_search_config' THEN reset_val IN ('english', 'pg_catalog.english')
                 ELSE reset_val = coalesce(boot_val, 'Default') OR name ~ '^lc_' AND reset_val ~ '^C[.]' END
             FROM pg_settings WHERE lower(name) = ANY ($2) AND name <> 'client_encoding' OR name ~ '^(pg_trgm|plpgsql)[.]'
         UNION ALL SELECT name, current_setting(name, true), false
             FROM ({MENTIONED} UNION SELECT 'plpgsql.variable_conflict' {in_files}) dotted (name)
             WHERE current_setting(name, true) <> '' AND name NOT IN (SELECT lower(name) FROM pg_settings)"
    );
    let names = Vec::from_iter(DECISIVE.split_whitespace());
    let rows = client.query(&query, &[&schema.to_lowercase(), &names])?;
    Ok(rows.iter().map(|row| (row.get(0), row.get(1), row.get(2))).collect())
}

/// Whether some call of a function of text search does not begin with a configuration's name.
fn may_search_by_default(sql: &str) -> bool {
    let names_one = |arguments: &str| {
        let rest = arguments.strip_prefix("('").and_then(|it| it.split_once('\''));
        rest.is_some_and(|it| it.1.starts_with(',') || it.1.starts_with("::regconfig"))
    };
    let functions = [
        "to_tsvector",
        "to_tsquery",
        "ts_headline",
        "get_current_ts_config",
        "default_text_search_config",
    ];
    functions.iter().any(|it| !sql.split(it).skip(1).all(names_one))
}

impl Source<'_> {
    /// For the new `database`.
    pub fn settings(&mut self, database: &str, schema: &str) -> Result<Vec<Rule>> {
        // A session that is older would show what has been reset since it began.
        let mut client = self.server.connect()?;
        let (mut stored, initial) = (stored(&mut client)?, initial(&mut client, schema)?);
        if self.has_made_read_only()? {
            stored.retain(|it| (it.level, &*it.name) != (Level::Database, READ_ONLY));
        }
        let options = self.server.config.get_options().unwrap_or_default();
        let options = options.to_lowercase().replace('-', "_");
        let (mut all, mut rules) = (Vec::new(), Vec::new());
        if !may_read_files(&mut client)? {
            let title =
                "any setting of the application's in postgresql.conf that the schema does not name";
            let reason = Err("this role may not read pg_file_settings".into());
            rules.push(Rule { is_dispensable: true, ..Rule::new("", title.into(), reason) });
        }
        // A client that names no encoding has the database's.
        let encoding = self.texts("SELECT current_setting('server_encoding')")?.concat();
        if encoding != "UTF8" {
            all.push(Setting {
                level: Level::Server,
                name: "client_encoding".into(),
                value: encoding,
            });
        }
        for (name, value, is_usual) in initial.iter().filter(|it| it.0 != READ_ONLY) {
            let cover = match stored.iter().find(|it| it.name == *name).map(|it| it.level) {
                Some(Level::Server | Level::Database) => continue,
                Some(_) => "this role's own",
                None if options.contains(&format!("{name}=")) => "that of the URL's options",
                None if *is_usual => continue,
                None => {
                    let (name, value) = (name.clone(), value.clone());
                    all.push(Setting { level: Level::Server, name, value });
                    continue;
                }
            };
            let (title, reason) = (format!("the server's {name}"), format!("{cover} hides it"));
            rules.push(Rule { is_dispensable: true, ..Rule::new(name, title, Err(reason)) });
        }
        let began_with = |name: &str| initial.iter().find(|it| it.0 == name).map(|it| it.1.clone());
        // The half that it leaves out is the server's, which it hides.
        if let Some(style) = stored.iter_mut().rfind(|it| it.name == "datestyle")
            && !style.value.contains(',')
            && !options.contains("datestyle=")
        {
            style.value = began_with("datestyle").unwrap_or_default();
        }
        all.extend(stored);
        all.extend(self.path_to_own_schema(&began_with("search_path").unwrap_or_default())?);
        for zone in all.iter_mut().filter(|it| it.name == "timezone") {
            zone.value = self.common_name_of_zone(&zone.value)?;
        }
        rules.extend(all.iter().map(|it| it.rule(database)));
        Ok(rules)
    }

    /// The owner has another name than the importing role, so `$user` would not lead to that role's schema.
    fn path_to_own_schema(&mut self, path: &str) -> Result<Option<Setting>> {
        let own =
            self.texts("SELECT nspname::text FROM pg_namespace WHERE nspname = session_user")?;
        let mut names = schema_names(path);
        let (Some(own), Some(user)) = (own.first(), names.iter_mut().find(|it| *it == "$user"))
        else {
            return Ok(None);
        };
        user.clone_from(own);
        let value = Vec::from_iter(names.iter().map(|it| escape_identifier(it))).join(", ");
        Ok(Some(Setting { level: Level::RoleInDatabase, name: "search_path".into(), value }))
    }

    /// Like `usual_path`, with all else that decides what a query gives. Rookery may lack one of the rarer, so those are
    /// left out unless the `schema` could depend on them. So are those that the import goes `without`.
    pub fn usual_settings(&mut self, schema: &str, without: &[String]) -> Result<String> {
        let query = format!("SELECT name, reset_val FROM pg_settings
            WHERE name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'bytea_output')
                OR name = 'default_text_search_config' AND $2
            UNION SELECT name, current_setting(name) FROM (
                {MENTIONED}
                UNION SELECT name FROM pg_db_role_setting, unnest(setconfig) s, split_part(s, '=', 1) name
                    WHERE name LIKE '%.%' AND strpos($1, lower(split_part(name, '.', 1)) || '.') > 0
            ) rarer (name) WHERE current_setting(name, true) IS NOT NULL");
        let schema = schema.to_lowercase();
        let mut script = String::new();
        for row in self.client.query(&query, &[&schema, &may_search_by_default(&schema)])? {
            let value = match row.get(0) {
                name if without.iter().any(|it| it.eq_ignore_ascii_case(name)) => continue,
                "TimeZone" => self.common_name_of_zone(row.get(1))?,
                _ => row.get(1),
            };
            script += &(set_locally(row.get(0), &value) + "; ");
        }
        Ok(script + &self.usual_path)
    }

    /// Some zones are only files of the source's machine. Each is a copy of one that has always had the same time.
    fn common_name_of_zone(&mut self, zone: &str) -> Result<String> {
        let zone = zone.trim_start_matches("posix/");
        if !["localtime", "posixrules"].contains(&zone) {
            return Ok(zone.into());
        }
        let query = "SELECT name FROM pg_timezone_names
            WHERE name ~ '^[A-Z].*/' AND abbrev = to_char(now(), 'TZ') AND NOT EXISTS (
                SELECT FROM generate_series(timestamptz '1800-01-01', '2040-01-01', '25 hours') t
                WHERE t AT TIME ZONE name <> t::timestamp)
            ORDER BY name LIMIT 1";
        let mut reading = self.client.transaction()?;
        reading.batch_execute(&set_locally("TimeZone", zone))?;
        Ok(reading.query_opt(query, &[])?.map_or(zone.into(), |it| it.get(0)))
    }
}
