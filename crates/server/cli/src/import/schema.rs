//! The source's schema, as `pg_dump` writes it, and when each part of it is created.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use postgres::Client;
use postgres::error::{DbError, SqlState};
use rookery_auth::{hash, hex};

use super::connection::is_transient;
use super::guards::{GUARD, is_guard};
use super::progress::SCHEMA;
use super::rules::{self, Omissions, Rule};
use super::source::Source;
use super::{Import, privileges};
use crate::output::spinner;

/// What `pg_dump` writes before each object.
const HEADING: &str = "\n--\n-- Name: ";
/// Stands for the end of a line within quotes, so that what follows is not taken for a line of `pg_dump`'s own.
const QUOTED_BREAK: &str = "\0";
/// A function cannot get past an unfilled view without one of these.
const FORGIVING_WORDS: [&str; 5] =
    ["others", "55000", "object_not_in_prerequisite_state", "ispopulated", "relispopulated"];
/// The kinds of object through which a query can come to call a function.
const CODE: [&str; 8] =
    ["function ", "procedure ", "aggregate ", "view ", "rule ", "operator ", "cast ", "domain "];

pub struct Schema {
    objects: Vec<Object>,
    /// It does not depend on which materialized views are populated.
    pub fingerprint: String,
    /// They may change during the import, and are no part of the fingerprint.
    rules: Vec<Rule>,
    /// The keys of those that may be left out.
    without: Vec<String>,
    /// It gives a transaction the settings that the source's sessions have (IMPORT-9).
    pub usual_settings: String,
    /// These are tried once all else is there, and never kept.
    trials: Vec<Object>,
}

struct Object {
    /// Such as `table public.account`.
    title: String,
    sql: String,
    stage: Stage,
    /// Checks a foreign key against the rows, which `sql` leaves out.
    validation: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    BeforeRows,
    AfterRows,
    /// IMPORT-3.
    Last,
}

impl Object {
    /// For a materialized view, whose rows are not replicated.
    fn filling(&self) -> Option<Object> {
        let name = self.sql.strip_prefix("CREATE MATERIALIZED VIEW ")?.lines().next()?;
        Some(Object::refresh(name.strip_suffix(" AS").unwrap_or(name)))
    }

    /// Its last part, without its arguments. A cast has none, and a view's rule has the view's.
    fn name(&self) -> Option<&str> {
        let name = self.title.split('(').next()?.rsplit_once('.')?.1;
        Some(name.trim_end_matches(" _RETURN").trim_matches('"'))
    }

    fn fills(&self) -> bool {
        self.sql.starts_with("REFRESH ") && !self.sql.ends_with(" WITH NO DATA")
    }

    /// Of the rows of the view that it fills, in any order.
    fn digest(&self, target: &mut Client) -> Result<Option<String>> {
        let name = self.sql.strip_prefix("REFRESH MATERIALIZED VIEW ").expect("it fills one");
        let query = format!(
            "SELECT pg_catalog.sum(('x' || pg_catalog.md5(ROW(v.*)::text))::bit(64)::bigint)::text FROM {name} v"
        );
        Ok(target.query_one(&query, &[]).with_context(|| self.title.clone())?.get(0))
    }

    fn last((title, sql): (String, String)) -> Object {
        Object { title, sql, stage: Stage::Last, validation: None }
    }

    fn refresh(name: &str) -> Object {
        Object::last((
            format!("materialized view {name}"),
            format!("REFRESH MATERIALIZED VIEW {name}"),
        ))
    }

    /// A dump has its functions before their tables, so their bodies can be judged only later.
    fn second_trial(&self) -> Option<Object> {
        let rest = self.sql.strip_prefix("CREATE ")?;
        (rest.starts_with("FUNCTION ") || rest.starts_with("PROCEDURE "))
            .then(|| Object::last((self.title.clone(), format!("CREATE OR REPLACE {rest}"))))
    }

    /// The name of the publication that it makes, fills or comments on.
    fn publication(&self) -> Option<&str> {
        let heads = ["CREATE PUBLICATION ", "ALTER PUBLICATION ", "COMMENT ON PUBLICATION "];
        let rest = heads.iter().find_map(|it| self.sql.strip_prefix(it))?;
        let tokens = pg_query::scan_tokens(&rest.replace(QUOTED_BREAK, "\n")).ok()?;
        rest.get(..tokens.first()?.end as usize)
    }

    fn parse(text: &str) -> Option<Object> {
        let (heading, sql) = text.split_once("\n--\n")?;
        let (name, rest) = heading.rsplit_once("; Type: ")?;
        let (kind, schema) = rest.rsplit_once("; Owner: ")?.0.split_once("; Schema: ")?;
        let place = if schema == "-" { String::new() } else { format!("{schema}.") };
        // These are for the next object, and say how PostgreSQL is to store it.
        let sql = sql.split("\n\nSET default_table").next()?;
        // An import changes these at the source, so they are read from its catalog.
        let is_identity =
            |it: &str| it.starts_with("ALTER TABLE ONLY ") && it.contains(" REPLICA IDENTITY ");
        let sql = String::from_iter(sql.split_inclusive('\n').filter(|it| !is_identity(it)));
        let sql = sql.trim();
        let stage = match kind {
            // A table's rows are stored under its primary key.
            "CONSTRAINT" if sql.contains(" PRIMARY KEY (") => Stage::BeforeRows,
            "CONSTRAINT" | "INDEX" | "INDEX ATTACH" => Stage::AfterRows,
            "FK CONSTRAINT" | "CHECK CONSTRAINT" | "TRIGGER" | "ROW SECURITY" | "COMMENT" => {
                Stage::Last
            }
            _ => Stage::BeforeRows,
        };
        let mut object = Object {
            title: format!("{} {place}{name}", kind.to_lowercase()),
            sql: sql.into(),
            stage,
            validation: None,
        };
        if kind == "FK CONSTRAINT" && !sql.ends_with(" NOT VALID;") {
            object.sql = format!("{} NOT VALID;", sql.strip_suffix(';')?);
            object.validation = Some(sql.split_once(" FOREIGN KEY (")?.0.replacen(
                "\n    ADD CONSTRAINT ",
                " VALIDATE CONSTRAINT ",
                1,
            ));
        }
        Some(object)
    }
}

fn refusal(error: &anyhow::Error) -> Option<&DbError> {
    error.downcast_ref().and_then(postgres::Error::as_db_error)
}

/// In a transaction, which goes on after an error.
pub fn attempt(sql: &str, target: &mut Client) -> Result<Option<postgres::Error>> {
    target.batch_execute("SAVEPOINT attempt")?;
    let error = target.batch_execute(sql).err();
    let undo = if error.is_some() { "ROLLBACK TO attempt;" } else { "" };
    match (target.batch_execute(&format!("{undo} RELEASE attempt")), error) {
        (Err(later), error) => Err(error.unwrap_or(later).into()),
        (Ok(()), error) => Ok(error),
    }
}

/// Returns those that fail. `pg_dump` does not know that one view reads another through a function, so a view
/// that meets an unfilled one is put off.
fn attempt_all<'a>(
    objects: &'a [Object],
    target: &mut Client,
) -> Result<Vec<(&'a Object, anyhow::Error)>> {
    let (mut left, mut put_off, mut failures) = (VecDeque::from_iter(objects), 0, Vec::new());
    while let Some(object) = left.pop_front() {
        let error = attempt(&object.sql, target)?;
        let is_early = error.as_ref().and_then(|it| it.code())
            == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
        let others = left.iter().take_while(|it| it.fills()).count();
        if object.fills() && is_early && put_off < others {
            left.insert(others, object);
            put_off += 1;
            continue;
        }
        put_off = 0;
        match error.map(anyhow::Error::from) {
            Some(error) if is_transient(&error) => return Err(error),
            error => failures.extend(error.map(|it| (object, it))),
        }
    }
    Ok(failures)
}

/// A view may have been filled before one that it reads, and have shown no error. A view changes only after one
/// that it reads has, so those that change in every round do so by chance. They may read each other, which takes a round
/// for each, and one more shows that no other view has yet to change.
fn fill_until_settled(views: &[Object], target: &mut Client) -> Result<()> {
    let mut digests: Vec<_> = views.iter().map(|it| it.digest(target)).collect::<Result<_>>()?;
    let (mut changed, mut repeats) = (Vec::new(), 0);
    for _ in 1..views.len() {
        let before = std::mem::take(&mut changed);
        for (view, digest) in views.iter().zip(&mut digests) {
            target.batch_execute(&view.sql).with_context(|| view.title.clone())?;
            let former = std::mem::replace(digest, view.digest(target)?);
            changed.extend((former != *digest).then_some(&view.title));
        }
        repeats = if changed == before { repeats + 1 } else { 0 };
        if repeats >= changed.len() {
            break;
        }
    }
    Ok(())
}

/// As a whole word, and in any case.
fn mentions(text: &str, word: &str) -> bool {
    let (text, word) = (text.to_lowercase(), word.to_lowercase());
    let is_letter = |it: char| it.is_alphanumeric() || it == '_';
    let is_whole = |at: usize| {
        !(word.starts_with(is_letter) && text[..at].ends_with(is_letter)
            || word.ends_with(is_letter) && text[at + word.len()..].starts_with(is_letter))
    };
    text.match_indices(&word).any(|it| is_whole(it.0))
}

fn hide_quoted_breaks(dump: &str) -> Result<String> {
    let mut hidden = dump.to_owned();
    for token in pg_query::scan_tokens(dump)? {
        let range = token.start as usize..token.end as usize;
        hidden.replace_range(range.clone(), &dump[range].replace('\n', QUOTED_BREAK));
    }
    Ok(hidden)
}

/// Takes the source's own out of `objects`, and leaves those of imports out. Each is brought whole or not at all.
fn take_publications(objects: &mut Vec<Object>) -> Vec<Rule> {
    let mut scripts = BTreeMap::<String, String>::new();
    for object in objects.extract_if(.., |it| it.publication().is_some()) {
        let name = object.publication().unwrap_or_default();
        *scripts.entry(name.into()).or_default() += &object.sql.replace(QUOTED_BREAK, "\n");
    }
    scripts.retain(|name, _| !name.starts_with("rookery_import_"));
    let rule = |(name, sql): (String, _)| {
        Rule::new(name.trim_matches('"'), format!("publication {name}"), Ok(sql))
    };
    scripts.into_iter().map(rule).collect()
}

impl Schema {
    fn objects(source: &Source) -> Result<Vec<Object>> {
        let mut command = Command::new("pg_dump");
        command.args([
            "--schema-only",
            "--no-owner",
            "--no-subscriptions",
            "--exclude-schema",
            GUARD,
        ]);
        command.args([
            "--no-tablespaces",
            "--no-security-labels",
            "--no-password",
            "--encoding=UTF8",
        ]);
        command.envs(
            source.server.config.get_password().map(|it| ("PGPASSWORD", OsStr::from_bytes(it))),
        );
        let options = std::env::var("PGOPTIONS").unwrap_or_default();
        command.env("PGOPTIONS", options + " -c standard_conforming_strings=on");
        let dumped = command.arg("--dbname").arg(&source.server.url_without_password).output();
        let dumped = dumped.context("cannot run pg_dump; install PostgreSQL's client programs")?;
        ensure!(dumped.status.success(), "{}", String::from_utf8_lossy(&dumped.stderr));
        let text = String::from_utf8(dumped.stdout)?;
        ensure!(
            text.contains("\nSET standard_conforming_strings = on;\n"),
            "pg_dump has doubled backslashes; add -cstandard_conforming_strings=on to the URL's options"
        );
        let text = text
            .rsplit_once("\n--\n-- PostgreSQL database dump complete")
            .map_or(&*text, |it| it.0);
        // What comes before the first object has a command of psql's, which is no SQL.
        let text = text.find(HEADING).map_or("", |start| &text[start..]);
        let text = hide_quoted_breaks(text).context("cannot follow what pg_dump wrote")?;
        let objects: Option<Vec<_>> = text.split(HEADING).skip(1).map(Object::parse).collect();
        objects.context("cannot follow what pg_dump wrote")
    }

    pub fn dump(source: &mut Source, import: &Import) -> Result<Schema> {
        let mut objects = Schema::objects(source)?;
        // Default privileges are read from the catalog, which says whose they are.
        objects.retain(|it| !it.title.starts_with("default acl ") && !is_guard(&it.sql));
        let (mut rules, of_extensions) =
            (take_publications(&mut objects), source.functions_of_extensions()?);
        for Object { title, sql, .. } in objects.extract_if(.., |it| it.title.starts_with("acl ")) {
            let statements = sql.lines().map(|it| it.replace(QUOTED_BREAK, "\n"));
            rules.extend(
                statements.filter_map(|it| privileges::of_public(&title, &it, &of_extensions)),
            );
        }
        objects.extend(Vec::from_iter(objects.iter().filter_map(Object::filling)));
        objects.sort_by_key(|it| it.stage);
        for sql in objects.iter_mut().flat_map(|it| it.validation.iter_mut().chain([&mut it.sql])) {
            *sql = sql.replace(QUOTED_BREAK, "\n");
        }
        let whole = String::from_iter(objects.iter().map(|it| &*it.sql));
        let fingerprint = hex(&hash(whole.as_bytes()));
        let usual_settings = source.usual_settings(&whole, &import.without)?;
        let mut trials = Vec::from_iter(objects.iter().filter_map(Object::second_trial));
        trials.extend(source.trigger_trials()?.into_iter().map(Object::last));
        for (name, is_needed) in source.unpopulated_views()? {
            let refresh = Object::refresh(&name);
            match is_needed {
                true => objects.push(Object { sql: refresh.sql + " WITH NO DATA", ..refresh }),
                false => objects.retain(|it| it.sql != refresh.sql),
            }
        }
        let identity = |(table, clause)| {
            (
                format!("table {table}"),
                format!("ALTER TABLE ONLY {table} REPLICA IDENTITY {clause}"),
            )
        };
        let settings = "the source's settings, which the URL's options can override".to_owned();
        let unwritten = (source.own_identities()?.into_iter().map(identity))
            .chain(source.shared_identities()?)
            .chain([(settings, usual_settings.clone())]);
        let first = objects.iter().position(|it| it.sql.starts_with("REFRESH "));
        let first = first.unwrap_or(objects.len());
        objects.splice(first..first, unwritten.map(Object::last));
        rules.extend(source.differences()?);
        rules.extend(source.privileges(&import.name)?);
        rules.extend(source.settings(&import.name, &whole)?);
        Ok(Schema {
            objects,
            fingerprint,
            rules,
            without: import.without.clone(),
            usual_settings,
            trials,
        })
    }

    /// Without its comments.
    pub fn text(&self) -> String {
        let own = self.objects.iter().filter(|it| !it.title.starts_with("comment "));
        own.map(|it| &*it.sql).collect()
    }

    /// In a transaction.
    fn bring_rules(&self, target: &mut Client) -> Result<Omissions> {
        rules::bring(&self.rules, &self.without, target)
    }

    /// IMPORT-8 and IMPORT-10, in a transaction that has all the objects. A fault that is known would only be listed twice.
    pub fn complete(&self, source: &mut Source, target: &mut Client) -> Result<Omissions> {
        let mut omissions = self.bring_rules(target)?;
        if omissions.faults.is_empty() {
            let found = rules::bring(&source.catalog_differences(target)?, &self.without, target)?;
            omissions.faults = found.faults;
            omissions.notes.extend(found.notes);
        }
        Ok(omissions)
    }

    /// Once the tables are there. It keeps none.
    pub fn try_rules(&self, target: &mut Client) -> Result<()> {
        target.batch_execute("BEGIN")?;
        let omissions = self.bring_rules(target)?;
        target.batch_execute("ROLLBACK")?;
        omissions.forbid_faults()
    }

    /// Tries all of it, and keeps none.
    pub fn faults(&self, source: &mut Source, target: &mut Client) -> Result<Omissions> {
        let _spinner = spinner("trying the schema".into());
        target.batch_execute("BEGIN")?;
        let mut failures = attempt_all(&self.objects, target)?;
        for (trial, error) in attempt_all(&self.trials, target)? {
            let said = refusal(&error).filter(|it| *it.code() == SqlState::FEATURE_NOT_SUPPORTED);
            let is_said = |it: &DbError| {
                failures
                    .iter()
                    .any(|known| refusal(&known.1).map(DbError::message) == Some(it.message()))
            };
            if said.is_some_and(|it| !is_said(it)) {
                failures.push((trial, error));
            }
        }
        let mut omissions = match failures.is_empty() {
            true => self.complete(source, target)?,
            false => self.bring_rules(target)?,
        };
        target.batch_execute("ROLLBACK")?;
        let describe = |(object, error): &(&Object, anyhow::Error)| {
            format!("{}: {}", object.title, refusal(error).map_or("", DbError::message))
        };
        omissions.faults.splice(..0, failures.iter().map(describe));
        Ok(omissions)
    }

    /// In a transaction.
    pub fn create(&self, stage: Stage, target: &mut Client) -> Result<()> {
        let runs = self.objects.chunk_by(|one, other| one.fills() && other.fills());
        for run in runs.filter(|it| it[0].stage == stage) {
            if let [only] = run {
                target.batch_execute(&only.sql).with_context(|| only.title.clone())?;
            } else if let Some((view, error)) = attempt_all(run, target)?.into_iter().next() {
                return Err(error.context(view.title.clone()));
            } else if self.may_forgive_unfilled_views() {
                fill_until_settled(run, target)?;
            }
        }
        Ok(())
    }

    /// Whether a materialized view leads, from name to name, to something that could get past an unfilled one.
    fn may_forgive_unfilled_views(&self) -> bool {
        let is_view = |it: &&Object| it.filling().is_some();
        let code =
            self.objects.iter().filter(|it| CODE.iter().any(|kind| it.title.starts_with(kind)));
        let (mut reached, mut rest) =
            (Vec::from_iter(self.objects.iter().filter(is_view)), Vec::from_iter(code));
        while let Some(Object { sql, .. }) = reached.pop() {
            if FORGIVING_WORDS.iter().any(|word| mentions(sql, word)) {
                return true;
            }
            // What has no name to be called by, or is called by one that is put together, may be reached from anywhere.
            let is_dynamic = mentions(sql, "execute");
            reached.extend(
                rest.extract_if(.., |it| {
                    is_dynamic || it.name().is_none_or(|it| mentions(sql, it))
                }),
            );
        }
        false
    }

    /// Those that are not there yet, each in a transaction of its own.
    pub fn create_indexes(&self, target: &mut Client) -> Result<()> {
        let done: i32 =
            target.query_one(&format!("SELECT indexes FROM {SCHEMA}.progress"), &[])?.get(0);
        for object in
            self.objects.iter().filter(|it| it.stage == Stage::AfterRows).skip(done as usize)
        {
            let _spinner = spinner(format!("building {}", object.title));
            let script = format!(
                "{}; {};\nUPDATE {SCHEMA}.progress SET indexes = indexes + 1",
                self.usual_settings, object.sql
            );
            target.batch_execute(&script).with_context(|| object.title.clone())?;
        }
        Ok(())
    }

    /// Finds orphans while the source is still in use. It keeps no key (IMPORT-3).
    pub fn try_foreign_keys(&self, target: &mut Client) -> Result<()> {
        let _spinner = spinner("checking foreign keys".into());
        for object in &self.objects {
            let Some(validation) = &object.validation else { continue };
            let script =
                format!("BEGIN; {}; {} {validation}; ROLLBACK", self.usual_settings, object.sql);
            target.batch_execute(&script).with_context(|| object.title.clone())?;
        }
        Ok(())
    }

    pub fn validate_foreign_keys(&self, target: &mut Client) -> Result<()> {
        let _spinner = spinner("checking foreign keys".into());
        Ok(self
            .objects
            .iter()
            .flat_map(|it| &it.validation)
            .try_for_each(|it| target.batch_execute(it))?)
    }
}
