//! Who hosts the fleet: Rookery, or PostgreSQL on the same machines.
//!
//! On PostgreSQL the machines are in threes. Each runs a primary, and a standby for each of the other
//! two. A tenant is a schema on one primary, and its clients connect straight there. The tenants are
//! placed with their true peaks in hand, which is more than Rookery is told.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::signal::unix::{SignalKind, signal};

use super::roll::{Class, Tenant};
use crate::database::Database;
use crate::disk::Caps;
use crate::local::Api;
use crate::postgres::{self, STANDBYS, Servers};

/// Three servers share a machine, and each may have all of a large tenant's pool.
const SETTINGS: &str = "listen_addresses = '*'\nshared_buffers = 2GB\nmax_connections = 2000";

#[derive(Clone)]
pub enum Side {
    Rookery {
        api: Api,
        /// If there are any, clients connect to these and not to the address in their URL.
        gateways: Vec<String>,
    },
    Postgres {
        /// `HOST:PORT`, by the tenant's name.
        primaries: Arc<HashMap<String, String>>,
    },
}

impl Side {
    pub fn postgres(primaries: &[String], tenants: &[Tenant]) -> Side {
        let places = place(primaries.len(), tenants).into_iter().map(|it| primaries[it].clone());
        let names = tenants.iter().map(|it| it.name.clone());
        Side::Postgres { primaries: Arc::new(names.zip(places).collect()) }
    }

    /// Creates the tenant's database if it has none. Returns it twice: as its traffic reaches it,
    /// and as a bulk load does.
    pub async fn obtain(&self, tenant: &Tenant) -> Result<(Database, Database)> {
        let Tenant { name, size_bytes, tps, seed, .. } = tenant.clone();
        match self.clone() {
            Side::Rookery { api, gateways } => {
                let creating = move || api.obtain(&name, size_bytes, tps);
                let database = tokio::task::spawn_blocking(creating).await??;
                // A server that holds a load back looks silent, so a load keeps to one and waits.
                match (seed as usize).checked_rem(gateways.len()) {
                    Some(one) => Ok((database.behind(&gateways)?, database.at(&gateways[one])?)),
                    None => Ok((database.clone().giving_up_on_silence(), database)),
                }
            }
            Side::Postgres { primaries } => {
                let server = postgres::url(&primaries[&name], "postgres");
                let database: Database =
                    format!("{server}?options=-csearch_path%3D{name}").parse()?;
                let create = format!("CREATE SCHEMA IF NOT EXISTS {name}");
                database.connect().await?.batch_execute(&create).await?;
                Ok((database.clone(), database))
            }
        }
    }

    /// The node that leads the tenant's first partition, or its primary.
    pub async fn leader(&self, name: String) -> Result<Option<String>> {
        match self.clone() {
            Side::Rookery { api, .. } => {
                tokio::task::spawn_blocking(move || api.leader_name(&name)).await?
            }
            Side::Postgres { primaries } => Ok(primaries.get(&name).cloned()),
        }
    }
}

/// The primary of each tenant. The busiest comes first, and each goes to the least load so far.
pub fn place(primaries: usize, tenants: &[Tenant]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..tenants.len());
    order.sort_by(|&a, &b| load(&tenants[b]).total_cmp(&load(&tenants[a])));
    let (mut loads, mut places) = (vec![0.0_f64; primaries], vec![0; tenants.len()]);
    for at in order {
        places[at] = (0..primaries).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).unwrap_or(0);
        loads[places[at]] += load(&tenants[at]);
    }
    places
}

/// Tenants that are mostly idle count for a little, so that they are spread too.
fn load(tenant: &Tenant) -> f64 {
    if matches!(tenant.class, Class::Waking | Class::Idle) { 0.01 } else { tenant.peak_tps }
}

#[derive(clap::Args)]
pub struct PostgresMachine {
    /// A new directory for its three servers.
    #[arg(long)]
    dir: PathBuf,
    /// All the machines' primaries, in the same order everywhere. Standbys take the next two ports.
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    primaries: Vec<String>,
    /// Which of those is this machine's. The first is 0.
    #[arg(long)]
    index: usize,
    /// The least time that a flush takes.
    #[arg(long, default_value_t = 2000)]
    flush_micros: u32,
}

impl PostgresMachine {
    /// Until it is told to stop.
    pub async fn serve(self) -> Result<()> {
        let PostgresMachine { dir, primaries, index, flush_micros } = self;
        ensure!(primaries.len().is_multiple_of(3), "give the primaries in threes");
        let own = primaries.get(index).context("--index is beyond --primaries")?;
        let port: u16 = own.rsplit_once(':').context("a primary needs a port")?.1.parse()?;
        let (mut terminated, mut interrupted) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let mut servers = Servers::new(dir, None, Caps::of_flushes(flush_micros), SETTINGS)?;
        servers.start_primary(port)?;
        for (name, offset) in STANDBYS.into_iter().zip(1u16..) {
            let mate = index / 3 * 3 + (index + usize::from(offset)) % 3;
            servers.start_standby(name, &primaries[mate], port + offset)?;
        }
        println!("{own} serves, and so do two standbys beside it");
        tokio::select! {
            _ = terminated.recv() => Ok(()),
            _ = interrupted.recv() => Ok(()),
        }
    }
}
