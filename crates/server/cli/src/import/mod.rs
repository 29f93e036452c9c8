//! `rookery db import`: moving a PostgreSQL database in while it is in use.
//!
//! All of it runs in the command, as an ordinary client of both sides. So the cluster never learns the
//! source's password, and no customer can make a node connect to anything.
//!
//! IMPORT-1. The source's replication slot exists before any row is copied. Each table is copied from a
//!           snapshot of its own, and a change is applied unless that snapshot had it.
//! IMPORT-2. How far the import has come is kept in the new database, and commits with the rows. So the
//!           same command goes on after any failure, from any machine.
//! IMPORT-3. Foreign keys and triggers are created last, since the source's changes hold their effects.
//! IMPORT-4. The source is read-only before its last changes are taken, and no client can write a row there then.
//! IMPORT-5. Clients are sent to the new database only once all its rows have been compared with those
//!           of the read-only source. Its phase records that, and never goes back.
//! IMPORT-6. The new database is dropped, or the source made writable again, only on proof that no
//!           client was sent there: by that phase, or because the database is empty.
//! IMPORT-7. Until then the source takes every statement that it took before, and none waits long.
//! IMPORT-9. Rows are written and indexes built under the settings that the source's sessions have, since a function
//!           that is said to be immutable may still depend on those.
//! IMPORT-10. Before anything is copied, and again before the switch, the two catalogs are compared. A difference
//!           stops the import, unless it is known to be harmless or the command names it.

mod catalogs;
mod changes;
pub mod connection;
mod follow;
mod footprint;
mod guards;
mod lookout;
mod patience;
mod pgoutput;
mod privileges;
mod progress;
mod rows;
mod rules;
mod schema;
mod settings;
mod source;
mod unwritten;

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rookery_control::api::{CreateDatabase, CreatedDatabase, Database};
use serde_json::json;
use ureq::http::{Method, StatusCode};

use crate::client::Client;
use crate::db::{dropped, parse_locale, parse_size, set_locale};
use crate::output::{Output, spinner};
use connection::{Server, is_transient};
use follow::Follower;
use lookout::Lookout;
use patience::{Patience, Stage};
use progress::{Phase, Progress};
use rows::Checksums;
use schema::Schema;
use source::{Locale, Source};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const FOLLOW_PAUSE: Duration = Duration::from_millis(500);
const SIZE_BYTES_MIN: u64 = 1_000_000_000;
const UNGUARDED_SCHEMA: &str = "this role may not create event triggers, so run no migration at the source: \
    one that begins READ WRITE could still change its schema";

#[derive(Args)]
pub struct Import {
    /// The new database
    name: String,
    /// The PostgreSQL database, as its owner, who must have REPLICATION
    #[arg(long, value_name = "URL", env = "ROOKERY_IMPORT_FROM", hide_env_values = true)]
    from: String,
    /// Make the source read-only and end its sessions, take its last changes, and print the new URL
    #[arg(long)]
    finish: bool,
    /// Give the import up: drop the new database, and the source's replication slot
    #[arg(long, conflicts_with = "finish")]
    cancel: bool,
    /// Only take the import's slot and publication from the source. Both databases stay as they are
    #[arg(long, conflicts_with_all = ["finish", "cancel"])]
    detach: bool,
    /// How large it may grow [default: twice the source's size]
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// The transactions a second that it can count on
    #[arg(long, default_value_t = 200)]
    tps: u32,
    /// Whose tokens are to reach it [default: as for `db create`]
    #[arg(long)]
    customer: Option<String>,
    /// How it orders text and changes its case, as for `db create` [default: as the source does]
    #[arg(long, value_name = "TAG", value_parser = parse_locale)]
    locale: Option<String>,
    /// Go on though this setting, or the privileges of this object, cannot be brought. Give it with --finish too
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
}

impl Import {
    pub fn run(self, api: &Client) -> Result<Output> {
        let server = Server::parse(&self.from)
            .context("--from looks like postgres://user:password@host/database")?;
        drop(server.connect().context("cannot connect to the source")?);
        let (mut patience, mut outcome) = (Patience::new(Instant::now()), None);
        loop {
            let (began, mut reached) = (Instant::now(), Stage::Nothing);
            match self.attempt(api, &server, &mut reached, &mut outcome) {
                Err(error) if is_transient(&error) => {
                    if !patience.allows_another(reached, began, Instant::now()) {
                        return Err(error.context(
                            "the import is interrupted, and the same command goes on with it",
                        ));
                    }
                    eprintln!("trying again, after: {error:#}");
                    sleep(RETRY_PAUSE);
                }
                ended => return ended,
            }
        }
    }

    /// `outcome` is kept for the next attempt, since the source forgets the import when that leaves it.
    fn attempt(
        &self,
        api: &Client,
        server: &Server,
        reached: &mut Stage,
        outcome: &mut Option<Output>,
    ) -> Result<Output> {
        let (name, mut source) = (&self.name, Source::open(server, &self.name)?);
        let report = |text: String| Output::new(&json!({ "name": name }), text);
        if outcome.is_none() {
            let key = match source.import_key()? {
                Some(key) => key,
                None if self.cancel || self.detach => {
                    bail!("that database is not being imported as {name:?}")
                }
                None => self.begin(api, &mut source)?,
            };
            *reached = Stage::Begun;
            *outcome = Some(if self.detach {
                report(format!("{name} is detached from its source"))
            } else if self.cancel {
                self.cancel(api, &mut source, &key)?;
                report(format!("the import of {name} is called off"))
            } else {
                let ended = self.go_on(api, &mut source, &key, reached);
                let Some(created) = ended.map_err(|error| with_advice(error, &mut source))? else {
                    return Ok(report(format!(
                        "another command has taken the import of {name} over"
                    )));
                };
                Output::new(&created, &created.url)
            });
        }
        source.leave()?;
        Ok(outcome.take().expect("it was set above"))
    }

    /// From whichever phase the import is in. `None` if it has left the rest to another command.
    fn go_on(
        &self,
        api: &Client,
        source: &mut Source,
        key: &str,
        reached: &mut Stage,
    ) -> Result<Option<CreatedDatabase>> {
        let (server, created) = (source.server, self.create(api, source, key)?);
        let destination = Server::parse(&created.url)?;
        let (mut target, schema) = (destination.connect()?, Schema::dump(source, self)?);
        let progress = match Progress::read(&mut target)? {
            Some(progress) => progress,
            None if source.is_finished()? => return Ok(Some(created)),
            None => self.prepare(api, &created, (source, &mut target), &schema)?,
        };
        *reached = Stage::Prepared;
        let checksums = if let Phase::Switched(checksums) = &progress.phase {
            // It may have been reopened since, or a standby that had not heard may have taken its place.
            source.refuse_writes()?;
            self.check_unchanged((source, &mut target), &progress, checksums)?;
            checksums.clone()
        } else {
            source.allow_writes()?;
            let lookout = Lookout::post(source)?;
            progress.check_schema(&schema)?;
            schema.try_rules(&mut target)?;
            let tables = source.tables()?;
            source.check_published(&tables)?;
            rows::copy((server, &destination), &schema.usual_settings, &tables, &progress)?;
            *reached = Stage::Copied;
            schema.create_indexes(&mut target)?;
            let mut follower = Follower::new(source, &mut target, &tables, &schema)?;
            follower.catch_up_and_compare(server)?;
            *reached = Stage::CaughtUp;
            if !self.finish {
                return self.follow(follower).map(|()| None);
            }
            drop(lookout);
            follower.take_the_rest(self).or_else(|error| {
                // Any other error may have hidden the commit of the switch.
                if !is_transient(&error) {
                    follower.source.allow_writes()?;
                }
                Err(error)
            })?
        };
        *reached = Stage::Switched;
        eprintln!("the source is read-only, and clients can now use {}", created.url);
        if !source.is_schema_guarded()? {
            eprintln!("{UNGUARDED_SCHEMA}");
        }
        let unchanged = self.check_unchanged((source, &mut target), &progress, &checksums);
        schema.validate_foreign_keys(&mut target).and(unchanged)?;
        source.note_finished()?;
        Progress::remove(&mut target)?;
        Ok(Some(created))
    }

    /// The new database may have changed since the switch, so the source is compared with what both then had.
    fn check_unchanged(
        &self,
        (source, target): (&mut Source, &mut postgres::Client),
        progress: &Progress,
        at_switch: &Checksums,
    ) -> Result<()> {
        let finds = "the last comparison finds that the source's";
        let tables = source.tables()?;
        let now = rows::checksums("reading the source once more", &mut source.client, &tables)?;
        if let Some(tables) = rows::differing(at_switch, &now) {
            bail!("{finds} rows of {tables} differ from those that were imported");
        }
        let is_alike = progress.check_schema(&Schema::dump(source, self)?).is_ok();
        ensure!(is_alike, "{finds} schema differs from the one that was imported");
        if let Some(at_switch) = Progress::sequences(target)?
            && let Some(names) = rows::differing(&at_switch, &source.sequences()?)
        {
            bail!("{finds} sequences {names} have moved since they were imported");
        }
        Ok(())
    }

    fn begin(&self, api: &Client, source: &mut Source) -> Result<String> {
        source.check_replication()?;
        match api.get::<Database>(&["databases", &self.name, "state"]) {
            Ok(_) => bail!(
                "database {:?} already exists; unless its import has just ended, choose another name",
                self.name
            ),
            Err(error) if error.has_status(StatusCode::NOT_FOUND) => {}
            Err(error) => return Err(error.into()),
        }
        Schema::dump(source, self)?;
        let key = source.enter()?;
        self.create(api, source, &key).map(|_| key).or_else(|error| {
            if !is_transient(&error) {
                source.leave()?;
            }
            Err(error)
        })
    }

    /// The same key gives the same database and password every time.
    fn create(&self, api: &Client, source: &mut Source, key: &str) -> Result<CreatedDatabase> {
        let size_bytes = self.size.unwrap_or(SIZE_BYTES_MIN.max(2 * source.size_bytes()?));
        let (name, customer) = (self.name.clone(), self.customer.clone());
        let order = CreateDatabase { name, size_bytes, tps: self.tps, customer };
        Ok(api.call_with_key(key, Method::POST, &["databases"], &order)?)
    }

    /// IMPORT-6.
    fn cancel(&self, api: &Client, source: &mut Source, key: &str) -> Result<()> {
        let in_use = format!("{} is in use already; give --finish to tidy up", self.name);
        ensure!(!source.is_finished()?, in_use);
        let created = match self.create(api, source, key) {
            Ok(created) => created,
            Err(error) if is_transient(&error) => return Err(error),
            Err(error) if source.refuses_writes()? => {
                let doubt = "cannot tell whether the new database is in use, so nothing is changed";
                return Err(with_advice(error.context(doubt), source));
            }
            // One of that name that the key does not open may be somebody else's.
            Err(error) => {
                eprintln!("no database is dropped: {error:#}");
                return Ok(());
            }
        };
        let mut target = Server::parse(&created.url)?.connect()?;
        match Progress::read(&mut target)? {
            Some(progress) => ensure!(!matches!(progress.phase, Phase::Switched(_)), in_use),
            None => Progress::check_unused(&mut target)?,
        }
        source.allow_writes()?;
        dropped::drop_database(api, &self.name).map(drop)
    }

    /// Has the new database order text, and change its case, as the source does. Returns the fault, if it cannot.
    fn adopt_locale(
        &self,
        source: &mut Source,
        schema: &Schema,
        url: &str,
    ) -> Result<Option<String>> {
        let locale = match self.locale.clone() {
            Some(tag) => Some(Locale { tag, is_exact: true }).filter(|it| it.tag != "C.UTF-8"),
            None => source.locale()?,
        };
        let Some(Locale { tag, is_exact }) = locale else { return Ok(None) };
        if tag == "PG-UNICODE-FAST" {
            return Ok(Some(
                "locale PG_UNICODE_FAST: upper and lower would map each letter to one; to accept that, give --locale C.UTF-8".into(),
            ));
        }
        if tag == "C" && self.locale.is_none() {
            let features = source.case_folding_features(&schema.text())?.join(", ");
            if !features.is_empty() {
                return Ok(Some(format!(
                    "locale C: letters beyond ASCII would lose their case in {features}; to accept that, give --locale C.UTF-8"
                )));
            }
        }
        if tag != "C"
            && let Err(error) = rookery_function::check_locale(&tag)
        {
            return Ok(Some(format!("locale {tag}: {}", error.message)));
        }
        if !is_exact {
            eprintln!(
                "text will be ordered by ICU's locale {tag}, which differs from the source's in details such as punctuation"
            );
        }
        match set_locale(&self.name, url, &tag) {
            Err(error) if !is_transient(&error) => {
                Ok(Some(format!("locale {tag}: {}", error.root_cause())))
            }
            outcome => outcome.map(|()| None),
        }
    }

    /// If anything would not work, it lists all that, and leaves nothing on either side.
    fn prepare(
        &self,
        api: &Client,
        created: &CreatedDatabase,
        (source, target): (&mut Source, &mut postgres::Client),
        schema: &Schema,
    ) -> Result<Progress> {
        Progress::check_unused(target)?;
        let mut faults = Vec::from_iter(self.adopt_locale(source, schema, &created.url)?);
        let omissions = schema.faults(source, target)?;
        faults.extend([source.faults()?, omissions.faults].concat());
        if faults.is_empty() {
            omissions.notes.iter().for_each(|note| eprintln!("{note}"));
            for table in source.tables()? {
                for column in table.search_vectors {
                    let name = &table.name;
                    eprintln!(
                        "{column} of {name} will be computed anew, so that it has the words that Rookery searches for"
                    );
                }
            }
            match source.publish() {
                Ok(()) => return Progress::begin(target, schema),
                Err(error) if is_transient(&error) => return Err(error),
                Err(error) => faults.push(format!("replication: {error:#}")),
            }
        }
        dropped::purge(api, &self.name, Some(created.database.id.clone()))?;
        source.leave()?;
        faults.iter().for_each(|fault| eprintln!("{fault}"));
        bail!("nothing was imported, since the {} thing(s) above would not work", faults.len())
    }

    fn follow(&self, mut follower: Follower) -> Result<()> {
        let name = &self.name;
        eprintln!(
            "{name} has all that the source has, and follows it; to switch over, run this again with --finish"
        );
        let _spinner = spinner(format!("following the source of {name}"));
        while !follower.source.is_wanted_by_another()? {
            follower.catch_up()?;
            sleep(FOLLOW_PAUSE);
        }
        Ok(())
    }
}

/// Says what a failure has left at the source, if it has left anything.
fn with_advice(error: anyhow::Error, source: &mut Source) -> anyhow::Error {
    if is_transient(&error) || source.import_key().is_ok_and(|it| it.is_none()) {
        return error;
    }
    error.context(match source.refuses_writes() {
        Ok(true) => "the source stays read-only, and keeps its log until --finish succeeds or you give --detach",
        _ => "the source keeps its log until the import goes on or you give --cancel",
    })
}
