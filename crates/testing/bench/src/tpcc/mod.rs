//! TPC-C (revision 5.11) against any PostgreSQL URL. Clause numbers are the specification's.
//!
//! The schema, population, inputs, mix and transactions are as specified. There is no keying or
//! think time, so the number of terminals is free, and Delivery runs at once as one transaction
//! instead of being queued. The figures are therefore not tpmC.
//!
//! Answers are checked three ways. [`transactions`] checks each one as it arrives, [`ledger`]
//! compares what was acknowledged with what the database holds afterwards, and [`consistency`] checks
//! the database against itself.

mod batches;
mod consistency;
mod disguise;
mod input;
mod layout;
mod ledger;
mod population;
mod random;
mod statements;
mod terminal;
mod transactions;

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;
use serde::Serialize;

pub(crate) use self::consistency::check;
pub(crate) use self::disguise::{Names, disguise};
use self::ledger::Audit;
pub(crate) use self::ledger::Ledger;
pub(crate) use self::population::load;
pub(crate) use self::terminal::{Isolation, Manner, Terminal};
use crate::database::Database;
use crate::driver::{self, Figures, Load};
use crate::local::LocalCluster;
use crate::process::Servers;
use crate::report;

const ITEMS: i32 = 100_000;
const DISTRICTS: i32 = 10;
/// In each district, which also starts with this many orders.
const CUSTOMERS: i32 = 3_000;

/// How large a warehouse is.
#[derive(Clone, Copy, clap::Args)]
pub struct Scale {
    /// Have this many times fewer items, customers and orders than specified, for a quick check.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(i32).range(1..=100))]
    shrink: i32,
}

impl Scale {
    pub const FULL: Scale = Scale { shrink: 1 };

    fn items(self) -> i32 {
        ITEMS / self.shrink
    }

    fn customers(self) -> i32 {
        CUSTOMERS / self.shrink
    }

    fn last_names(self) -> i32 {
        self.customers() / 3
    }

    /// Of each district's first orders.
    fn orders_delivered(self) -> i32 {
        self.customers() / 10 * 7
    }
}

#[derive(clap::Subcommand)]
pub enum Options {
    /// Create the tables, replacing earlier ones, and fill them.
    Load {
        #[arg(long)]
        url: Database,
        #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(i32).range(1..))]
        warehouses: i32,
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
        connections: u16,
        #[command(flatten)]
        scale: Scale,
    },
    /// Run the mix, and compare the database with what was acknowledged.
    Run {
        #[arg(long)]
        url: Database,
        #[command(flatten)]
        load: Load,
        #[arg(long, value_enum, default_value_t = Isolation::Serializable)]
        isolation: Isolation,
        /// Send a statement for each table and not for each row: ten round trips, instead of up to 52.
        #[arg(long)]
        batched: bool,
        /// Leave the consistency conditions, which read every table, to a later `check`.
        #[arg(long)]
        skip_conditions: bool,
        #[command(flatten)]
        servers: Servers,
    },
    /// Split a tenant of a local cluster by warehouse, with a copy of the items in each partition.
    Split {
        #[command(flatten)]
        cluster: LocalCluster,
        #[arg(long)]
        name: String,
        #[arg(long, default_value_t = 16)]
        warehouses: usize,
        #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
        partitions: u8,
    },
    /// Check the twelve consistency conditions.
    Check {
        #[arg(long)]
        url: Database,
    },
}

pub async fn run(options: Options) -> Result<Report> {
    let mut report = Report::default();
    let to_check = match options {
        Options::Load { url, warehouses, connections, scale } => {
            report.load =
                Some(population::load(&url, warehouses, scale, connections.into()).await?);
            None
        }
        Options::Run { url, load, isolation, batched, skip_conditions, servers } => {
            let url = servers.name(url).await?;
            let manner = Manner { isolation, is_batched: batched, ..Manner::USUAL };
            let ledger = Arc::new(Ledger::open(&url).await?);
            let terminals = (0..load.clients)
                .map(|number| Terminal::open(&url, number, load.seed, manner, ledger.clone()));
            let terminals = try_join_all(terminals).await?;
            let figures = driver::drive(terminals, load, &servers.find().await?).await?;
            let audit = ledger.audit(&url, &mut report.wrong).await?;
            report.run = Some(Run { warehouses: ledger.warehouses(), isolation, figures, audit });
            (!skip_conditions).then_some(url)
        }
        Options::Split { cluster, name, warehouses, partitions } => {
            let layout = layout::by_warehouse(warehouses, partitions.into());
            cluster.split(&cluster.status().await?, &name, partitions.into(), &layout).await?;
            None
        }
        Options::Check { url } => Some(url),
    };
    if let Some(database) = to_check {
        let started = Instant::now();
        report.wrong.extend(consistency::check(&database).await?);
        report.conditions_seconds = Some(started.elapsed().as_secs_f64());
    }
    Ok(report)
}

#[derive(Default, Serialize)]
pub struct Report {
    load: Option<population::Loaded>,
    run: Option<Run>,
    conditions_seconds: Option<f64>,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct Run {
    warehouses: i32,
    isolation: Isolation,
    #[serde(flatten)]
    figures: Figures,
    audit: Audit,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(loaded) = &self.load {
            writeln!(f, "{loaded}")?;
        }
        if let Some(Run { warehouses, isolation, figures, audit }) = &self.run {
            write!(f, "TPC-C, {warehouses} warehouses, {}: {figures}", isolation.level())?;
            writeln!(f, "{audit}")?;
        }
        if let Some(seconds) = self.conditions_seconds {
            writeln!(f, "Checked the twelve consistency conditions in {seconds:.1} s.")?;
        }
        if (self.run.is_some() || self.conditions_seconds.is_some()) && self.wrong.is_empty() {
            writeln!(f, "Every answer was right.")?;
        }
        Ok(())
    }
}
