//! The commands that take, list, restore and schedule backups.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};
use rookery_control::api::{
    Backup, BackupSchedule, CreatedDatabase, Database, FleetBackups, OrderBackup, Propagated,
    RestoreDatabaseAt, RewindDatabase,
};
use ureq::http::{Method, StatusCode};

use crate::client::{self, Client};
use crate::db::{dropped, parse_size};
use crate::output::{Output, or_dash, size, spinner, table};

#[derive(Args)]
pub struct Take {
    name: String,
    /// Copy it even if it has not changed since its latest backup
    #[arg(long)]
    force: bool,
    /// Return at once; `rookery db show` says when it is done
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct Restore {
    /// The new database
    name: String,
    /// DATABASE for its latest backup, DATABASE/BACKUP, or the whole address of either
    #[arg(long, value_name = "BACKUP")]
    from: String,
    /// As it was at this time, such as 2031-04-01T07:30:00Z, or `latest` for all that is archived
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    // Off by default, since clocks that differ put commits out of order. It gains the moments that have no
    // clean cut: those of older archives, and of failovers. See journal/clean-cuts.md.
    /// If a split database has no clean cut near that time, trust its leaders' clocks to order its commits
    #[arg(long, requires = "at")]
    by_clocks: bool,
    /// How large it may grow [default: as the old one]
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// The transactions a second that it can count on [default: as the old one]
    #[arg(long)]
    tps: Option<u32>,
    /// Whose tokens are to reach it [default: as for `db create`]
    #[arg(long)]
    customer: Option<String>,
    /// Print its URL at once; `rookery db show` says when it is served
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct Rewind {
    name: String,
    /// A time such as 2031-04-01T07:30:00Z, or `latest` for all that is archived
    #[arg(long, value_name = "TIME")]
    to: String,
    // Off by default, since clocks that differ put commits out of order. It gains the moments that have no
    // clean cut: those of older archives, and of failovers. See journal/clean-cuts.md.
    /// If a split database has no clean cut near that time, trust its leaders' clocks to order its commits
    #[arg(long)]
    by_clocks: bool,
    /// Return at once; `rookery db list` shows NAME.rewinding until it is done
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct Schedule {
    // Backups are off until this is given, since only the operator knows a place that outlives the
    // cluster. They undo a `DROP TABLE` or the loss of all disks, which replicas cannot; that gain
    // has no figure. Turn them on before a cluster holds data that matters. See journal/backups.md.
    /// A directory that every node sees, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: Option<String>,
    /// How often, such as 6h or 1d, or `never` [at first: 1d]
    #[arg(long, value_name = "PERIOD", value_parser = parse_period)]
    every: Option<Duration>,
    /// How many of each database's backups stay, besides all younger than COUNT periods [at first: 7]
    #[arg(long, value_name = "COUNT")]
    keep: Option<u32>,
    // Off by default, since a cluster cannot tell that it is not a copy, and a copy would remove
    // its original's backups. It frees the room of the earlier backups, which was not measured.
    // Give it once, on the original. See journal/bugs/copy-removes-its-originals-backups.md.
    /// Let --keep remove the backups from before all nodes were moved or rebooted. Never on a test bed
    #[arg(long)]
    adopt: bool,
}

impl Take {
    pub fn run(self, client: &Client) -> Result<Output> {
        let (name, path) = (&self.name, ["databases", &self.name, "backups"]);
        let ordered: Database =
            client.call(Method::POST, &path, &OrderBackup { force: self.force })?;
        if self.no_wait {
            return Ok(Output::new(&ordered, format!("backing up {name}")));
        }
        let _spinner = spinner(format!("backing up {name}"));
        if let Some(failure) = await_chore(client, name)?.failure {
            bail!("{name} was not backed up: {failure}");
        }
        match client.get::<Vec<Backup>>(&path)?.first() {
            Some(latest @ Backup { flaw: None, address, .. }) => Ok(Output::new(latest, address)),
            _ => bail!("the backup of {name} has been removed or damaged; take another"),
        }
    }
}

pub fn await_chore(client: &Client, name: &str) -> Result<Database, client::Error> {
    let is_over = |it: &Database| it.failure.is_some() || !it.backing_up && !it.restoring;
    client.poll(&["databases", name, "state"], |now| Some(now).filter(is_over))
}

pub fn list(client: &Client, place: &str) -> Result<Output> {
    let backups: Vec<Backup> = match client.get(&["databases", place, "backups"]) {
        Err(error) if place.contains('/') || error.has_status(StatusCode::NOT_FOUND) => {
            client.get(&["backups", place])?
        }
        backups => backups?,
    };
    let row = |it: &Backup| {
        let taken = it.unix_seconds.and_then(|seconds| Timestamp::from_second(seconds).ok());
        let [used, stored] = [it.used_bytes, it.stored_bytes].map(|bytes| or_dash(bytes.map(size)));
        [or_dash(taken), used, stored, it.flaw.clone().unwrap_or(it.address.clone())]
    };
    Ok(Output::new(
        &backups,
        table(["TAKEN", "ROWS", "STORED", "ADDRESS"], backups.iter().map(row)),
    ))
}

impl Restore {
    pub fn run(self, client: &Client) -> Result<Output> {
        let Restore { name, from, at, by_clocks, size: size_bytes, tps, customer, no_wait } = self;
        let order = RestoreDatabaseAt { name, from, at, by_clocks, size_bytes, tps, customer };
        await_restore(client, client.call(Method::POST, &["restores"], &order)?, no_wait)
    }
}

pub fn await_restore(
    client: &Client,
    mut created: CreatedDatabase,
    no_wait: bool,
) -> Result<Output> {
    let name = created.database.name.clone();
    if !no_wait {
        let _spinner = spinner(format!("restoring {name}"));
        created.database = await_chore(client, &name)?;
        if created.database.restoring {
            dropped::purge(client, &name, Some(created.database.id))?;
            bail!("{name} was not restored: {}", created.database.failure.unwrap_or_default());
        }
    }
    Ok(Output::new(&created, &created.url))
}

impl Rewind {
    pub fn run(self, client: &Client) -> Result<Output> {
        let Rewind { name, to, by_clocks, no_wait } = self;
        let order = RewindDatabase { to, by_clocks };
        let restore: Database =
            client.call(Method::POST, &["databases", &name, "rewind"], &order)?;
        if no_wait {
            return Ok(Output::new(&restore, format!("rewinding {name}")));
        }
        let _spinner = spinner(format!("rewinding {name}"));
        match await_chore(client, &restore.name) {
            Ok(Database { failure, .. }) => {
                dropped::purge(client, &restore.name, Some(restore.id))?;
                bail!("{name} was not rewound, and is as it was: {}", failure.unwrap_or_default());
            }
            Err(error) if error.has_status(StatusCode::NOT_FOUND) => {}
            Err(error) => return Err(error.into()),
        }
        let now: Database = client.poll(&["databases", &name, "state"], Some)?;
        ensure!(now.id == restore.id, "the rewind of {name} was called off");
        Ok(Output::new(&now, format!("{name} is rewound to {}, at the same URL", order.to)))
    }
}

impl Schedule {
    pub fn run(self, client: &Client) -> Result<Output> {
        let every_seconds = self.every.map(|period| period.as_secs());
        let adopted = self.adopt.then_some(true);
        let order = BackupSchedule { to: self.to, every_seconds, keep: self.keep, adopted };
        let now: Propagated<FleetBackups> =
            client.call(Method::PATCH, &["fleet", "backups"], &order)?;
        let BackupSchedule {
            to: Some(to),
            every_seconds: Some(seconds),
            keep: Some(keep),
            adopted,
        } = &now.schedule
        else {
            return Ok(Output::new(&now, "there are no backups; give a place with --to"));
        };
        let when = match i64::try_from(*seconds).unwrap_or(i64::MAX) {
            0 => "on demand".into(),
            seconds => format!("every {:#}", SignedDuration::from_secs(seconds)),
        };
        let mut text = format!(
            "databases are backed up {when} to {to}, and each keeps {keep}, and all that are younger than {keep} {}",
            if *seconds == 0 { "day(s)" } else { "period(s)" }
        );
        if *adopted == Some(false) {
            text += "\n\nAll nodes were moved, copied or rebooted at once, or upgraded from format 1 or 2, so \
                the backups from before then are never removed.\nIf no other cluster needs them, as a \
                test bed's original would, run `rookery fleet backups --adopt`.";
        }
        if !now.failing.is_empty() {
            let row = |it: &Database| [it.name.clone(), or_dash(it.failure.as_ref())];
            text += &format!("\n\n{}", table(["FAILING", "REASON"], now.failing.iter().map(row)));
        }
        Ok(Output::propagated(&now, text))
    }
}

fn parse_period(text: &str) -> Result<Duration, &'static str> {
    let span =
        text.parse::<Span>().and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()));
    let period = span.ok().filter(|it| it.as_secs() > 0).map(SignedDuration::unsigned_abs);
    period
        .or((text == "never").then_some(Duration::ZERO))
        .ok_or("a period looks like 6h or 1d, or is `never`")
}
