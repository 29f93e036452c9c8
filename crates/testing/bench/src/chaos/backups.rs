//! Backups that are taken while the faults strike, and restored once they are over.
//!
//! No backup may ever be listed as damaged. Each that is listed in the end must restore, obey the
//! `laws`, and have the commit that was acknowledged just before it was asked for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use tokio::time::sleep;

use super::errors::{Error, Intent};
use super::features;
use super::laws::{self, only_number};
use super::session::{RECOVERY_MAX, Session};
use super::tenant::Tenant;
use crate::local::{LocalCluster, Status};

const KEEP: usize = 3;
/// A backup is removed only once it is [`KEEP`] periods old. Most are asked for before the schedule is due.
const PERIOD: &str = "8s";
const REST_MILLIS: Range<u64> = 500..8_000;
const POLL_PAUSE: Duration = Duration::from_millis(200);

/// Its one number is raised before each backup is asked for.
pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_backups",
    "CREATE TABLE chaos_backups AS SELECT 0::bigint AS number",
];

/// Those of one tenant.
pub struct Backups<'a> {
    cluster: &'a LocalCluster,
    status: &'a Status,
    tenant: &'a Arc<Tenant>,
    /// The least number that each must hold, by its address.
    numbers: Mutex<BTreeMap<String, i64>>,
}

pub async fn set_place(cluster: &LocalCluster, status: &Status) -> Result<()> {
    let place = cluster.dir.canonicalize()?.join("backups");
    let order = format!("fleet backups --to {} --every {PERIOD} --keep {KEEP}", place.display());
    cluster.operate(status, &order).await.map(drop)
}

pub async fn end_schedule(cluster: &LocalCluster, status: &Status) -> Result<()> {
    cluster.operate(status, "fleet backups --every never").await.map(drop)
}

impl<'a> Backups<'a> {
    pub fn new(cluster: &'a LocalCluster, status: &'a Status, tenant: &'a Arc<Tenant>) -> Self {
        Backups { cluster, status, tenant, numbers: Mutex::default() }
    }

    /// Until it is dropped. A command may fail because of a fault.
    pub async fn take_repeatedly(&self, seed: u64) {
        let mut session = Session::new(self.tenant, seed);
        loop {
            let began = Instant::now();
            if let Err(error) = self.take(&mut session).await {
                self.tenant.logbook.note(format_args!("{}: {error:#}", self.tenant.name));
            }
            // As a tenant grows, its backups must not come to be all that the cluster does.
            let rest = Duration::from_millis(session.dice.random_range(REST_MILLIS));
            sleep(rest + began.elapsed()).await;
        }
    }

    async fn take(&self, session: &mut Session) -> Result<()> {
        self.list().await?;
        let number = session.insist("number a backup", raise_number).await?;
        let taken = self.operate(&format!("db backup {}", self.tenant.name)).await?;
        let address = taken["address"].as_str().context("no address is shown")?;
        self.numbers.lock().insert(address.to_owned(), number);
        self.tenant.logbook.count_change("backup");
        Ok(())
    }

    /// The addresses, the latest first.
    async fn list(&self) -> Result<Vec<String>> {
        let listed = self.operate(&format!("db backups {}", self.tenant.name)).await?;
        let listed = listed.as_array().context("no list is shown")?;
        for flaw in listed.iter().filter_map(|backup| backup["flaw"].as_str()) {
            self.tenant.wrong(flaw);
        }
        Ok(listed.iter().filter_map(|it| Some(it["address"].as_str()?.to_owned())).collect())
    }

    /// Once the faults and the schedule are over.
    pub async fn restore_all(&self, has_features: bool) -> Result<()> {
        let (name, deadline) = (&self.tenant.name, Instant::now() + RECOVERY_MAX);
        // One that is under way would remove the oldest.
        let show = format!("db show {name}");
        while !self.operate(&show).await.is_ok_and(|shown| shown["backing_up"] == false) {
            ensure!(Instant::now() < deadline, "a backup of {name} does not end");
            sleep(POLL_PAUSE).await;
        }
        // One of the schedule's is not shown, but this waits behind it.
        self.operate(&format!("db backup {name}")).await?;
        let addresses = self.list().await?;
        let taken = self.numbers.lock().len();
        ensure!(addresses.len() >= taken.min(KEEP), "of {taken} backups, {addresses:?} are left");
        for _ in self.numbers.lock().keys().filter(|it| !addresses.contains(it)) {
            self.tenant.logbook.count_effect("a backup was removed");
        }
        for (index, address) in addresses.iter().enumerate() {
            self.restore(format!("{name}_restored_{index}"), address, has_features).await?;
        }
        Ok(())
    }

    async fn restore(&self, name: String, address: &str, has_features: bool) -> Result<()> {
        let created = self.operate(&format!("db restore {name} --from {address}")).await?;
        let database = created["url"].as_str().context("no URL is shown")?.parse()?;
        let copy = Tenant::new(name, vec![database], self.tenant.patience, &self.tenant.logbook);
        let mut session = Session::steady(&copy, 0, 0);
        session.insist("audit a restored backup", laws::audit).await?;
        if has_features {
            features::audit(&mut session).await?;
        }
        let found = session.insist("read a restored backup", read_number).await?;
        if let Some(&least) = self.numbers.lock().get(address).filter(|&&least| found < least) {
            copy.wrong(format_args!("{address} has {found}, and was asked for after {least}"));
        }
        self.tenant.logbook.count_change("restore");
        self.operate(&format!("db drop {} --purge", copy.name)).await.map(drop)
    }

    async fn operate(&self, words: &str) -> Result<serde_json::Value> {
        self.cluster.operate(self.status, words).await
    }
}

pub async fn raise_number(session: &mut Session) -> Result<i64, Error> {
    let raise = "UPDATE chaos_backups SET number = number + 1 RETURNING number::text";
    number(session, Intent::Write, raise).await
}

pub async fn read_number(session: &mut Session) -> Result<i64, Error> {
    number(session, Intent::Read, "SELECT number::text FROM chaos_backups").await
}

async fn number(session: &mut Session, intent: Intent, sql: &str) -> Result<i64, Error> {
    session.intend(intent, &[]).await?;
    Ok(only_number(&session.query(sql, &[]).await?).unwrap_or(-1))
}
