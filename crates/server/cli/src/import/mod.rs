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
//! IMPORT-4. The source is read-only before its last changes are taken.

mod changes;
pub mod connection;
mod follow;
mod pgoutput;
mod progress;
mod rows;
mod schema;
mod source;

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rookery_control::api::{CreateDatabase, CreatedDatabase, Database};
use serde_json::json;
use ureq::http::{Method, StatusCode};

use crate::client::Client;
use crate::db::{dropped, parse_size};
use crate::output::{Output, spinner};
use connection::{Server, is_transient};
use follow::Follower;
use progress::Progress;
use schema::Schema;
use source::Source;

/// So long a server may be away before the command gives up.
const OUTAGE_MAX: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const FOLLOW_PAUSE: Duration = Duration::from_millis(500);
const SIZE_BYTES_MIN: u64 = 1_000_000_000;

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
    /// How large it may grow [default: twice the source's size]
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// The transactions a second that it can count on
    #[arg(long, default_value_t = 200)]
    tps: u32,
    /// Whose tokens are to reach it [default: as for `db create`]
    #[arg(long)]
    customer: Option<String>,
}

impl Import {
    pub fn run(self, api: &Client) -> Result<Output> {
        let server = Server::parse(&self.from)
            .context("--from looks like postgres://user:password@host/database")?;
        drop(server.connect().context("cannot connect to the source")?);
        let mut failing_since = Instant::now();
        loop {
            let began = Instant::now();
            match self.attempt(api, &server) {
                Err(error) if is_transient(&error) => {
                    if began.elapsed() > OUTAGE_MAX / 2 {
                        failing_since = Instant::now();
                    } else if failing_since.elapsed() > OUTAGE_MAX {
                        return Err(error.context(
                            "the import is interrupted, and the same command goes on with it",
                        ));
                    }
                    eprintln!("trying again, after: {error:#}");
                    sleep(RETRY_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }

    fn attempt(&self, api: &Client, server: &Server) -> Result<Output> {
        let (name, mut source) = (&self.name, Source::open(server, &self.name)?);
        let key = match source.import_key()? {
            Some(key) => key,
            None if self.cancel => bail!("that database is not being imported as {name:?}"),
            None => self.begin(api, &mut source)?,
        };
        if self.cancel {
            return self.cancel(api, &mut source, &key);
        }
        let created = self.create(api, &mut source, &key)?;
        let destination = Server::parse(&created.url)?;
        let (mut target, schema) = (destination.connect()?, Schema::dump(server)?);
        let progress = match Progress::read(&mut target)? {
            Some(progress) => Some(progress).filter(|it| !it.is_finished),
            None if source.is_finished()? => None,
            None => Some(self.prepare(api, &created, (&mut source, &mut target), &schema)?),
        };
        if let Some(progress) = progress {
            progress.check_schema(&schema)?;
            let tables = source.tables()?;
            rows::copy((server, &destination), &tables, &progress)?;
            schema.create_indexes(&mut target)?;
            let mut follower = Follower::new(&mut source, &mut target, &tables)?;
            follower.catch_up_and_compare(server)?;
            if !self.finish {
                return self.follow(follower);
            }
            self.switch_over(follower, (server, &destination), &created)?;
        }
        schema.validate_foreign_keys(&mut target)?;
        source.note_finished()?;
        Progress::remove(&mut target)?;
        source.leave()?;
        Ok(Output::new(&created, &created.url))
    }

    fn begin(&self, api: &Client, source: &mut Source) -> Result<String> {
        source.check_replication()?;
        match api.get::<Database>(&["databases", &self.name, "state"]) {
            Ok(_) => bail!("database {:?} already exists; choose another name", self.name),
            Err(error) if error.has_status(StatusCode::NOT_FOUND) => {}
            Err(error) => return Err(error.into()),
        }
        Schema::dump(source.server)?;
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

    fn cancel(&self, api: &Client, source: &mut Source, key: &str) -> Result<Output> {
        let name = &self.name;
        // One of that name that the key does not open is somebody else's.
        match self.create(api, source, key) {
            Ok(created) => {
                let progress = Progress::read(&mut Server::parse(&created.url)?.connect()?)?;
                let is_finished =
                    source.is_finished()? || progress.is_some_and(|it| it.is_finished);
                ensure!(!is_finished, "{name} is in use already; give --finish to tidy up");
                dropped::drop_database(api, name)?;
            }
            Err(error) if is_transient(&error) => return Err(error),
            Err(error) => eprintln!("no database is dropped: {error:#}"),
        }
        source.allow_writes()?;
        source.leave()?;
        Ok(Output::new(&json!({ "name": name }), format!("the import of {name} is called off")))
    }

    /// If anything would not work, it lists all that, and leaves nothing on either side.
    fn prepare(
        &self,
        api: &Client,
        created: &CreatedDatabase,
        (source, target): (&mut Source, &mut postgres::Client),
        schema: &Schema,
    ) -> Result<Progress> {
        let mut faults = [source.faults()?, schema.faults(target)?].concat();
        if faults.is_empty() {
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

    fn follow(&self, mut follower: Follower) -> Result<Output> {
        let name = &self.name;
        eprintln!(
            "{name} has all that the source has, and follows it; to switch over, run this again with --finish"
        );
        let _spinner = spinner(format!("following the source of {name}"));
        while !follower.source.is_wanted_by_another()? {
            follower.catch_up()?;
            sleep(FOLLOW_PAUSE);
        }
        Ok(Output::new(
            &json!({ "name": name }),
            format!("another command has taken the import of {name} over"),
        ))
    }

    fn switch_over(
        &self,
        mut follower: Follower,
        (server, destination): (&Server, &Server),
        created: &CreatedDatabase,
    ) -> Result<()> {
        if let Err(error) = follower.take_the_rest(server) {
            if !is_transient(&error) {
                follower.source.allow_writes()?;
            }
            return Err(error);
        }
        // The last comparison reads a snapshot, so that clients need not wait for it.
        let mut snapshot = destination.connect()?;
        snapshot.batch_execute(&format!("BEGIN READ ONLY; TABLE {}.progress", progress::SCHEMA))?;
        eprintln!("the source is read-only, and clients can now use {}", created.url);
        if let Some(tables) =
            rows::differing(&mut server.connect()?, &mut snapshot, follower.tables)?
        {
            bail!(
                "the last comparison finds that {tables} differ from the source, which stays read-only"
            );
        }
        Ok(())
    }
}
