//! What an offender does besides its ordinary traffic: huge scans, sorts or writes, or a storm of
//! connections.
//!
//! Each abuser has threads of its own, so that what it costs the client is not taken for latency of
//! the server. It may be refused in any way, but an answer that it does get must be right.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::Client;

use super::Resident;
use super::roll::{Class, Tenant};
use super::traffic::Clock;
use crate::database::Database;

pub const ROW_BYTES: u64 = 150;
const FILL_BATCH_ROWS: i32 = 20_000;
const THREADS: usize = 2;
const QUERY_CONNECTIONS: usize = 16;
const LOADING_CONNECTIONS: usize = 4;
const STORM_CONNECTIONS: usize = 5_000;
/// How long the storm keeps each connection that it gets.
const STORM_HOLD: Duration = Duration::from_secs(2);
const REFUSAL_PAUSE: Duration = Duration::from_millis(10);

pub async fn fill(client: &Client, tenant: &Tenant) -> Result<()> {
    if tenant.bulk_rows > 0 {
        let script = "DROP TABLE IF EXISTS bulk;
            CREATE TABLE bulk (id integer PRIMARY KEY, rank integer NOT NULL, filler text NOT NULL)";
        client.batch_execute(script).await?;
    }
    let rows = tenant.bulk_rows;
    for first in (0..rows).step_by(FILL_BATCH_ROWS as usize) {
        // The multiplier is a prime above any number of rows, so the ranks are the ids, shuffled.
        let insert = format!(
            "INSERT INTO bulk SELECT id, (id * 2147483659 % {rows})::integer,
                repeat(md5(id::text), 4) FROM generate_series({first}, {}) id",
            rows.min(first.saturating_add(FILL_BATCH_ROWS)) - 1
        );
        client.batch_execute(&insert).await?;
    }
    Ok(())
}

/// How an abuser's tries ended: "answered", or a SQLSTATE.
#[derive(Serialize, Deserialize)]
pub struct Abuse {
    pub tenant: String,
    pub endings: BTreeMap<String, u64>,
}

pub struct Abuser(JoinHandle<Result<Abuse>>);

struct Scene {
    tenant: Tenant,
    database: Database,
    endings: Mutex<BTreeMap<String, u64>>,
}

impl Abuser {
    pub(super) fn start(resident: &Resident, clock: Clock) -> Option<Abuser> {
        let (tenant, database) = (resident.tenant.clone(), resident.database.clone());
        let connections = match tenant.class {
            Class::Scanning | Class::Sorting => QUERY_CONNECTIONS,
            Class::Loading => LOADING_CONNECTIONS,
            Class::Storming => STORM_CONNECTIONS,
            _ => return None,
        };
        let scene = Arc::new(Scene { tenant, database, endings: Mutex::default() });
        Some(Abuser(tokio::task::spawn_blocking(move || {
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            let runtime = runtime.worker_threads(THREADS).enable_all().build()?;
            runtime.block_on(scene.play(connections, clock))
        })))
    }

    pub async fn finish(self) -> Result<Abuse> {
        self.0.await?
    }
}

impl Scene {
    async fn play(self: Arc<Self>, connections: usize, clock: Clock) -> Result<Abuse> {
        // The neighbours have warmed up, and meet the onset while they are measured.
        sleep(clock.start - Instant::now()).await;
        let mut running = JoinSet::new();
        for number in 0..connections {
            running.spawn(self.clone().persist(number));
        }
        if let Ok(Some(ended)) = timeout_at(clock.end, running.join_next()).await {
            ended??;
        }
        Ok(Abuse { tenant: self.tenant.name.clone(), endings: self.endings.lock().clone() })
    }

    /// Returns only with a wrong answer.
    async fn persist(self: Arc<Self>, number: usize) -> Result<()> {
        loop {
            let ending = match self.offend(number).await.map_err(anyhow::Error::downcast) {
                Ok(()) => "answered".to_owned(),
                Err(Err(wrong)) => return Err(wrong),
                Err(Ok::<tokio_postgres::Error, _>(refusal)) => {
                    sleep(REFUSAL_PAUSE).await;
                    refusal.code().map_or("hung up", |state| state.code()).to_owned()
                }
            };
            *self.endings.lock().entry(ending).or_default() += 1;
        }
    }

    async fn offend(&self, number: usize) -> Result<()> {
        let (client, _) = self.database.open().await?;
        let rows = i64::from(self.tenant.bulk_rows);
        if self.tenant.class == Class::Loading {
            let part = rows / LOADING_CONNECTIONS as i64;
            let (first, end) = (number as i64 * part, (number as i64 + 1) * part);
            let update = format!(
                "UPDATE bulk SET filler = md5(filler) || md5(filler || 1) || md5(filler || 2)
                    WHERE id >= {first} AND id < {end}"
            );
            let updated = client.execute(&update, &[]).await? as i64;
            ensure!(updated == part, "{}: {updated} rows of {part} were there", self.tenant.name);
            return Ok(());
        }
        let (query, expected) = match self.tenant.class {
            Class::Scanning => {
                ("SELECT sum(rank) FROM bulk WHERE filler NOT LIKE '%z%'", rows * (rows - 1) / 2)
            }
            Class::Sorting => (
                "SELECT count(*) FROM (SELECT rank, row_number() OVER (ORDER BY rank, filler)
                    AS place FROM bulk) sorted WHERE place = rank + 1",
                rows,
            ),
            _ => {
                sleep(STORM_HOLD).await;
                return Ok(());
            }
        };
        let found: i64 = client.query_typed_one(query, &[]).await?.get(0);
        ensure!(found == expected, "{}: {query} gave {found}, not {expected}", self.tenant.name);
        Ok(())
    }
}
