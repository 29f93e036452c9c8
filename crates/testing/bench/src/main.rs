//! The `rookery-bench` command: one subcommand for each workload.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rookery_bench::failover::outage;
use rookery_bench::report::Format;
use rookery_bench::{
    cells, chaos, commits, compare, copies, cuts, failover, fleet, fuzz, handovers, migrations,
    moves, pgbench, queries, race, regress, scatter, shops, siege, split, tenants, tpcc, trips,
};

/// Measures a database from outside, checks every answer, and fails on a wrong one.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print the report as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Unmodified pgbench: its load, then its scripts in every protocol mode.
    Pgbench(pgbench::Options),
    /// Rookery beside PostgreSQL and PgBouncer, in turn on the same cores.
    Race(race::Options),
    /// Bulk loads of several shapes, on Rookery and on PostgreSQL in turn.
    Load(race::load::Options),
    /// Everyday operations on grown tables, beside PostgreSQL. See `make bench-queries`.
    Queries(queries::Options),
    /// Orders beside each migration, and the same on PostgreSQL. See `make bench-migrations`.
    Migrations(migrations::Options),
    /// A tenant with many times its nodes' memory: stalls, memory and disk under a skewed load.
    Overflow(race::overflow::Options),
    /// Checkouts in real shops, on whole and split tenants and on PostgreSQL. See `make shops`.
    Shops(shops::Options),
    /// One load, scattered over more and more tenants.
    Scatter(scatter::Options),
    /// TPC-C, with interactive statements and no think time.
    #[command(subcommand)]
    Tpcc(Box<tpcc::Options>),
    /// Thousands of small tenants on a local cluster: creating, keeping and waking them.
    Tenants(tenants::Options),
    /// A local cluster of several cells, serving while directories, the root and a zone fail.
    Cells(cells::Options),
    /// Larkspur at any scale: many tenants at once in an open loop, each held against the limit.
    #[command(subcommand)]
    Fleet(Box<fleet::Options>),
    /// Workloads with known best cuts, and how close a learned layout comes to them.
    Cuts(cuts::Options),
    /// Kill a local cluster's leader under load, and then all its nodes.
    Failover(failover::Options),
    /// Split, cut again, move and merge a tenant that is under a steady load.
    Moves(moves::Options),
    /// A large tenant is loaded, served from a cold disk, moved, backed up and restored.
    Copies(copies::Options),
    /// How long moves keep tenants waiting, when many are moved at once.
    Handovers(handovers::Options),
    /// How fast rows move to a new layout, on a cluster anywhere, and what clients notice meanwhile.
    Split(split::Options),
    /// What a commit at two partitions costs, beside one at a single partition.
    Commits(commits::Options),
    /// Time the round trips that a read, a transaction and a pipeline take.
    Trips(trips::Options),
    /// How long tenants wait when their leader is killed, paused, cut off or told to stop.
    Outage(outage::Options),
    /// Record what clients are told while faults strike, and hold it against every promise.
    Chaos(chaos::Options),
    /// Random SQL on whole, split and moving tenants, compared with PostgreSQL.
    Compare(Box<compare::Options>),
    /// PostgreSQL's own regression scripts, on whole and split tenants and on PostgreSQL.
    Regress(Box<regress::Options>),
    /// Bad input at every door of a local cluster, which must harm nothing.
    Fuzz(fuzz::Options),
    /// A hostile customer attacks three small nodes, which must go on serving its neighbour.
    Siege(siege::Options),
}

#[tokio::main]
async fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let format = if json { Format::Json } else { Format::Text };
    match run(command, format).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

async fn run(command: Command, format: Format) -> Result<()> {
    match command {
        Command::Race(options) => format.publish(&race::run(options).await?),
        Command::Load(options) => format.publish(&race::load::run(options).await?),
        Command::Queries(options) => format.publish(&queries::run(options).await?),
        Command::Migrations(options) => format.publish(&migrations::run(options).await?),
        Command::Overflow(options) => format.publish(&race::overflow::run(options).await?),
        Command::Shops(options) => format.publish(&shops::run(options).await?),
        Command::Scatter(options) => format.publish(&scatter::run(options).await?),
        Command::Pgbench(options) => format.publish(&pgbench::run(options).await?),
        Command::Tpcc(options) => format.publish(&tpcc::run(*options).await?),
        Command::Tenants(options) => format.publish(&tenants::run(options).await?),
        Command::Cells(options) => format.publish(&cells::run(options).await?),
        Command::Fleet(options) => fleet::run(*options, format).await,
        Command::Chaos(options) => format.publish(&chaos::run(options).await?),
        Command::Moves(options) => format.publish(&moves::run(options).await?),
        Command::Copies(options) => format.publish(&copies::run(options).await?),
        Command::Handovers(options) => format.publish(&handovers::run(options).await?),
        Command::Split(options) => format.publish(&split::run(options).await?),
        Command::Commits(options) => format.publish(&commits::run(options).await?),
        Command::Trips(options) => format.publish(&trips::run(options).await?),
        Command::Compare(options) => format.publish(&compare::run(*options).await?),
        Command::Regress(options) => format.publish(&regress::run(*options).await?),
        Command::Outage(options) => format.publish(&outage::run(options).await?),
        Command::Cuts(options) => format.publish(&cuts::run(options).await?),
        Command::Fuzz(options) => format.publish(&fuzz::run(options).await?),
        Command::Siege(options) => format.publish(&siege::run(options).await?),
        Command::Failover(options) => format.publish(&failover::run(options).await?),
    }
}
