//! Databases that are dropped, brought back and purged while the faults strike.
//!
//! One that is brought back must obey the `laws`, and have the commit that was acknowledged just before
//! its drop. One that was purged must stay away. Each purge also has its nodes rewrite their logs, which
//! every other tenant shares.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::Value;
use tokio::time::sleep;

use super::logbook::Logbook;
use super::session::{RECOVERY_MAX, Session};
use super::tenant::Tenant;
use super::{LOCAL_PATIENCE, backups, laws, schema};
use crate::local::{LocalCluster, Status};

const DROPS_PER_DATABASE: usize = 3;
const TRANSACTIONS_PER_DROP: usize = 20;
const DROPPED_MILLIS: Range<u64> = 0..4_000;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Drops<'a> {
    pub cluster: &'a LocalCluster,
    pub status: &'a Status,
    pub logbook: &'a Arc<Logbook>,
}

impl Drops<'_> {
    pub async fn repeat(&self, seed: u64, leaving: &AtomicBool) -> Result<()> {
        for index in 0.. {
            let name = format!("chaos_{seed}_dropped_{index}");
            if leaving.load(Ordering::Relaxed) {
                break;
            }
            // A fault may refuse it. If it was created all the same, it stays empty.
            match self.operate(&format!("db create {name} --size 100MB --tps 100")).await {
                Ok(created) => self.exercise(&name, &created, leaving).await.context(name)?,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    async fn exercise(&self, name: &str, created: &Value, leaving: &AtomicBool) -> Result<()> {
        let database = created["url"].as_str().context("no URL is shown")?.parse()?;
        let id = created["id"].as_str().context("no id is shown")?;
        let tenant = Tenant::new(name.into(), vec![database], LOCAL_PATIENCE, self.logbook);
        let mut session = Session::new(&tenant, rand::random());
        session.insist("create the tables", schema::create).await?;
        for _ in (0..DROPS_PER_DATABASE).take_while(|_| !leaving.load(Ordering::Relaxed)) {
            for _ in 0..TRANSACTIONS_PER_DROP {
                _ = laws::improvise(&mut session).await;
            }
            let least = session.insist("number a drop", backups::raise_number).await?;
            let change = match session.below(2) {
                0 => format!("db split {name} --partitions {} --by hash", 1 + session.below(3)),
                _ => format!("db move {name} --cell {}", self.any_cell(&mut session)),
            };
            // The drop lands inside it, unless it is refused.
            _ = self.operate(&change).await;
            self.insist(&format!("db drop {name}"), async || self.is_kept(id).await).await?;
            ensure!(self.is_kept(id).await?, "it was dropped, and is not kept");
            sleep(Duration::from_millis(session.dice.random_range(DROPPED_MILLIS))).await;
            self.insist(&format!("db undrop {name} --id {id}"), async || Ok(false)).await?;

            session = Session::new(&tenant, rand::random());
            let found = session.insist("read after an undrop", backups::read_number).await?;
            ensure!(found >= least, "it came back with {found}, and was dropped after {least}");
            session.insist("audit after an undrop", laws::audit).await?;
            self.logbook.count_change("undrop");
        }
        let is_gone = async || Ok(!self.lists("db list", id).await?);
        self.insist(&format!("db drop {name} --purge --id {id}"), is_gone).await?;
        let undrop = self.operate(&format!("db undrop {name} --id {id}")).await;
        ensure!(undrop.is_err(), "it was brought back after its purge");
        self.logbook.count_change("purge");
        Ok(())
    }

    fn any_cell(&self, session: &mut Session) -> u16 {
        session.pick(&Vec::from_iter(self.status.nodes.iter().map(|it| it.cell))).unwrap_or(0)
    }

    async fn is_kept(&self, id: &str) -> Result<bool> {
        self.lists("db list --dropped", id).await
    }

    async fn lists(&self, command: &str, id: &str) -> Result<bool> {
        let deadline = Instant::now() + RECOVERY_MAX;
        loop {
            match self.operate(command).await {
                Ok(Value::Array(all)) => return Ok(all.iter().any(|it| it["id"] == id)),
                failure => ensure!(Instant::now() < deadline, "{command}: {failure:?}"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Repeats a command until it succeeds, or an attempt that failed turns out to have been carried out.
    async fn insist(&self, words: &str, is_done: impl AsyncFn() -> Result<bool>) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_MAX;
        self.logbook.note(words);
        while let Err(error) = self.operate(words).await {
            if is_done().await? {
                break;
            }
            ensure!(Instant::now() < deadline, "{error:#}");
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn operate(&self, words: &str) -> Result<Value> {
        self.cluster.operate(self.status, words).await
    }
}
