//! Larkspur at any scale: many tenants of many habits at once, each judged by itself.
//!
//! The [`roll`] says who the tenants are, and a seed decides it. Each sends its transactions in an
//! open loop ([`traffic`]), on a [`shop`] or, if it is a large one, on TPC-C. Some also commit an
//! [`abuse`]. Afterwards every tenant's data is compared with what it was told, and the [`verdict`]
//! holds each against the limit. docs/benchmarks.md has the recipes.
//! [`larkspur`] starts the servers too, and searches for the highest rate and the fewest nodes.
//!
//! The [`side`] that hosts them is Rookery or PostgreSQL, and [`machines`] says how noisy those were.
//! Tenants are created and filled if they do not exist, and are otherwise taken as they are, so a
//! fleet can be run many times. Several processes can each take a part of one fleet.

mod abuse;
mod larkspur;
mod machines;
mod roll;
mod session;
mod shop;
mod side;
mod slow_node;
mod traffic;
mod verdict;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};
use tokio_postgres::error::SqlState;

use self::abuse::Abuser;
use self::machines::Machine;
use self::roll::{Class, Roll, Tenant};
use self::shop::{Books, Teller};
use self::side::{PostgresMachine, Side};
use self::traffic::{Clock, Traffic};
use self::verdict::Report;
use crate::database::{Database, Setback};
use crate::local::{Api, LocalCluster, Program};
use crate::process::Processes;
use crate::report::Format;
use crate::resolver::Resolver;
use crate::tpcc::{self, Ledger, Manner, Terminal};

/// How many tenants are filled, or checked, at once.
const AT_ONCE: usize = 16;
const RETRIES: u32 = 3;
const LOADING_CONNECTIONS: usize = 4;
const CONNECT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Options {
    /// List the tenants, with the plans that they declare. It needs no cluster.
    Plan(Roll),
    /// Create and fill the tenants that are missing.
    Load(Fleet),
    /// Load, run every tenant's traffic, and check every tenant's data.
    Run(Run),
    /// Measure the highest rate and the fewest nodes, for Rookery and for PostgreSQL. See `make larkspur`.
    Larkspur(larkspur::Options),
    /// Run, while one node of a local cluster becomes slow.
    Slow(slow_node::Options),
    /// Make one report of those that the parts of a fleet printed with --json.
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
    /// Be one machine of the PostgreSQL side, until stopped. It lets anybody in.
    Postgres(PostgresMachine),
    /// Tell runs how busy this machine is, until stopped.
    Probe {
        #[arg(long, default_value = "0.0.0.0:7100", value_name = "ADDRESS")]
        listen: SocketAddr,
    },
}

#[derive(clap::Args)]
pub struct Fleet {
    #[command(flatten)]
    roll: Roll,
    /// The directory of a local cluster, whose CPU is then reported too.
    #[arg(long, required_unless_present_any = ["api", "postgres"])]
    dir: Option<PathBuf>,
    #[command(flatten)]
    rookery: Program,
    /// Any cluster's API, instead of --dir.
    #[arg(long, env = "ROOKERY_API", value_name = "URL", requires = "token")]
    api: Option<String>,
    #[arg(long, env = "ROOKERY_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Look the tenants' hosts up at these name servers [default: a local cluster's, or the system's]
    #[arg(long, value_delimiter = ',', value_name = "IP:PORT,...")]
    name_servers: Vec<SocketAddr>,
    /// Connect to these ports where those servers answer these addresses. It is for nodes that share a machine.
    #[arg(long, value_delimiter = ',', value_name = "IP=IP:PORT,...", requires = "name_servers")]
    #[arg(value_parser = parse_forward)]
    forward: Vec<(IpAddr, SocketAddr)>,
    /// Run on these primaries of `fleet postgres`, instead of on Rookery.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    postgres: Vec<String>,
    /// Connect to any of these SQL addresses, instead of the one in the tenants' URLs.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    gateways: Vec<String>,
    /// Take every Kth tenant, from the Ith. The first part is 0.
    #[arg(long, default_value = "0/1", value_name = "I/K")]
    part: Part,
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    fleet: Fleet,
    /// How long to measure.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// How long to run before measuring.
    #[arg(long, default_value_t = 5)]
    warmup_seconds: u64,
    /// Begin the warm-up at this Unix time, so that parts run together.
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// The length of a day. Days go by the wall clock, so they carry on from run to run.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..))]
    day_seconds: u32,
    /// Orders send a statement for each table and not for each row, as they must across a network.
    #[arg(long)]
    batched: bool,
    /// Leave out TPC-C's consistency conditions, which read every table. Its totals are still checked.
    #[arg(long)]
    skip_conditions: bool,
    /// Report on the servers' machines, each of which runs `fleet probe`. The first part does it.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    probes: Vec<String>,
    /// Write the report to this file too, as JSON.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

#[derive(Clone, Copy)]
struct Part {
    index: usize,
    count: usize,
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Part> {
        let (index, count) = text.split_once('/').context("write it as 0/4")?;
        let part = Part { index: index.parse()?, count: count.parse()? };
        ensure!(part.index < part.count, "parts are counted from 0");
        Ok(part)
    }
}

fn parse_forward(text: &str) -> Result<(IpAddr, SocketAddr)> {
    let (answer, port) = text.split_once('=').context("write it as 127.1.0.1=10.0.0.1:7001")?;
    Ok((answer.parse()?, port.parse()?))
}

pub async fn run(options: Options, format: Format) -> Result<()> {
    match options {
        Options::Plan(roll) => format.publish(&roll.call()),
        Options::Load(fleet) => fleet.settle(&fleet.side().await?).await.map(drop),
        Options::Run(run) => {
            format.publish(&run.measure(run.fleet.side().await?, async |_| Ok(())).await?)
        }
        Options::Larkspur(options) => larkspur::run(options, format).await,
        Options::Slow(options) => format.publish(&slow_node::run(options).await?),
        Options::Postgres(machine) => machine.serve().await,
        Options::Probe { listen } => machines::serve_probe(listen).await,
        Options::Merge { reports } => {
            let mut merged = Report::default();
            for path in reports {
                let text = std::fs::read(&path).with_context(|| path.display().to_string())?;
                merged.merge(serde_json::from_slice(&text)?)?;
            }
            format.publish(&merged.concluded())
        }
    }
}

impl Fleet {
    fn local(&self) -> Option<LocalCluster> {
        Some(LocalCluster { dir: self.dir.clone()?, rookery: self.rookery.clone() })
    }

    async fn side(&self) -> Result<Side> {
        let api = match (self.local(), &self.api, &self.token) {
            _ if !self.postgres.is_empty() => {
                return Ok(Side::postgres(&self.postgres, &self.roll.call().tenants));
            }
            (Some(cluster), ..) => cluster.status().await?.api(),
            (None, Some(url), Some(token)) if self.name_servers.is_empty() => Api::new(url, token),
            (None, Some(url), Some(token)) => {
                let (servers, ports) = (self.name_servers.clone(), self.forward.iter().copied());
                Api::new(url, token)
                    .with_resolver(Resolver::new(servers).forwarding(ports.collect()))
            }
            (None, ..) => anyhow::bail!("give --dir, or --api and --token"),
        };
        Ok(Side::Rookery { api, gateways: self.gateways.clone() })
    }

    /// This part's tenants, each with its database ready.
    async fn settle(&self, side: &Side) -> Result<Vec<Resident>> {
        let tenants = self.roll.call().tenants.into_iter();
        let mine = tenants.skip(self.part.index).step_by(self.part.count);
        let residents = mine.map(|tenant| {
            let (context, side) = (format!("settle {}", tenant.name), side.clone());
            let settling =
                tokio::spawn(insist(move || Resident::settle(side.clone(), tenant.clone())));
            async { settling.await?.context(context) }
        });
        stream::iter(residents).buffer_unordered(AT_ONCE).try_collect().await
    }

    async fn servers(&self) -> Result<Processes> {
        let Some(cluster) = self.local() else { return Ok(Processes::new(Vec::new())) };
        Ok(Processes::new(cluster.status().await?.nodes.iter().flat_map(|it| it.pid()).collect()))
    }
}

impl Run {
    async fn measure(
        &self,
        side: Side,
        meanwhile: impl AsyncFnOnce(Clock) -> Result<()>,
    ) -> Result<Report> {
        let residents = self.fleet.settle(&side).await?;
        let servers = self.fleet.servers().await?;
        let crews =
            stream::iter(&residents).map(|it| insist(|| it.crew(self.batched))).buffered(AT_ONCE);
        let crews: Vec<Crew> = crews.try_collect().await?;
        let clock = self.clock().await?;
        eprintln!("{} tenants are ready, and the warm-up begins", residents.len());

        let abusers: Vec<_> = residents.iter().flat_map(|it| Abuser::start(it, clock)).collect();
        let running =
            residents.iter().zip(crews).map(|(Resident { tenant, .. }, crew)| async move {
                let traffic = Traffic::new(tenant, clock);
                let samples = match crew {
                    Crew::Tellers(tellers) => traffic.send(tellers).await,
                    Crew::Terminals(terminals) => traffic.send(terminals).await,
                };
                samples.with_context(|| tenant.name.clone())
            });
        let running: stream::FuturesOrdered<_> = running.collect();
        let (samples, cpu, machines, leaders, ()): (Vec<_>, _, _, _, _) = tokio::try_join!(
            running.try_collect(),
            cpu_used(&servers, clock),
            self.watch_machines(clock),
            leaders(&side, &residents, clock),
            meanwhile(clock),
        )?;

        let mut report = Report::new(self.seconds, (!servers.is_empty()).then_some(cpu), machines);
        for ((resident, leader), samples) in residents.iter().zip(leaders).zip(samples) {
            report.add(&resident.tenant, leader, samples);
        }
        for abuser in abusers {
            report.abuses.push(abuser.finish().await?);
        }
        let audits = stream::iter(&residents).map(|it| it.audit(self.skip_conditions));
        report.wrong = audits.buffer_unordered(AT_ONCE).try_concat().await?;
        let report = report.concluded();
        if let Some(path) = &self.save {
            std::fs::write(path, serde_json::to_vec(&report)?)?;
        }
        Ok(report)
    }

    async fn watch_machines(&self, clock: Clock) -> Result<Vec<Machine>> {
        let part = self.fleet.part.index;
        let probes = self.probes.iter().filter(|_| part == 0);
        let servers = futures::future::join_all(probes.map(|probe| Machine::watch(probe, clock)));
        let own = Machine::watch_own(format!("client {part}"), clock);
        let (servers, own) = tokio::join!(servers, own);
        Ok(servers.into_iter().flatten().chain([own?]).collect())
    }

    /// Waits until it is time to begin.
    async fn clock(&self) -> Result<Clock> {
        if let Some(seconds) = self.start_at {
            let wait =
                (UNIX_EPOCH + Duration::from_secs(seconds)).duration_since(SystemTime::now());
            let wait = wait.context("--start-at had passed when the tenants were ready")?;
            tokio::time::sleep(wait).await;
        }
        let begun = Instant::now();
        let start = begun + Duration::from_secs(self.warmup_seconds);
        Ok(Clock {
            script: None,
            surge: None,
            begun,
            start,
            end: start + Duration::from_secs(self.seconds.into()),
            begun_unix: SystemTime::now().duration_since(UNIX_EPOCH)?,
            day: Duration::from_secs(self.day_seconds.into()),
            patience: traffic::PATIENCE,
        })
    }
}

/// Tries again after a failover, or when a busy server has turned the work away.
async fn insist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 0..RETRIES {
        match attempt().await {
            Err(error) if is_transient(&error) => {}
            outcome => return outcome,
        }
    }
    attempt().await
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().map_or_else(|| session::setback(error), Setback::of) != Setback::Fatal
}

async fn audit_shop(database: &Database, books: &Books) -> Result<Vec<String>> {
    let audit = || async {
        let (client, mut wrong) = (database.connect_within(CONNECT_PATIENCE).await?, Vec::new());
        match books.audit(&client, &mut wrong).await {
            Err(error) if wrong.is_empty() => Err(error),
            _ => Ok(wrong),
        }
    };
    insist(audit).await
}

async fn cpu_used(servers: &Processes, clock: Clock) -> Result<Duration> {
    sleep_until(clock.start).await;
    let before = servers.cpu_of_each()?;
    sleep_until(clock.end).await;
    let after = servers.cpu_of_each()?;
    Ok(after.into_iter().zip(before).map(|(after, before)| after.saturating_sub(before)).sum())
}

/// Of each tenant with lasting traffic, as the measuring starts, if that can be told.
async fn leaders(side: &Side, residents: &[Resident], clock: Clock) -> Result<Vec<Option<String>>> {
    sleep_until(clock.start).await;
    let leaders = stream::iter(residents).map(async |Resident { tenant, .. }| match tenant.class {
        Class::Idle | Class::Waking => None,
        _ if Instant::now() > clock.end => None,
        _ => side.leader(tenant.name.clone()).await.ok().flatten(),
    });
    Ok(leaders.buffered(AT_ONCE).collect().await)
}

/// A tenant that has moved in.
struct Resident {
    tenant: Tenant,
    database: Database,
    record: Record,
}

/// What a tenant's database must hold, going by what it acknowledged.
enum Record {
    Shop(Arc<Books>),
    Orders(Arc<Ledger>),
}

enum Crew {
    Tellers(Vec<Teller>),
    Terminals(Vec<Terminal>),
}

impl Resident {
    async fn settle(side: Side, tenant: Tenant) -> Result<Resident> {
        let (database, loading) = side.obtain(&tenant).await?;
        let client = loading.connect_within(CONNECT_PATIENCE).await?;
        match client.batch_execute("SELECT 1 FROM filled").await {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => {
                match tenant.class {
                    Class::Orders => {
                        tpcc::load(
                            &loading,
                            tenant.warehouses,
                            tpcc::Scale::FULL,
                            LOADING_CONNECTIONS,
                        )
                        .await?;
                    }
                    _ => shop::fill(&client, &tenant).await?,
                }
                abuse::fill(&client, &tenant).await?;
                client.batch_execute("CREATE TABLE filled (id integer PRIMARY KEY)").await?;
            }
            found => found?,
        }
        let record = match tenant.class {
            Class::Orders => Record::Orders(Arc::new(Ledger::open(&database).await?)),
            _ => Record::Shop(Arc::new(Books::open(&client, &tenant).await?)),
        };
        Ok(Resident { tenant, database, record })
    }

    async fn crew(&self, is_batched: bool) -> Result<Crew> {
        let Resident { tenant, database, record } = self;
        let numbers = stream::iter(0..tenant.connections());
        let crew = match record {
            Record::Shop(books) => {
                let tellers = numbers.then(|it| Teller::open(database, tenant, it, books.clone()));
                tellers.try_collect().await.map(Crew::Tellers)
            }
            Record::Orders(ledger) => {
                let manner = Manner { is_batched, ..Manner::USUAL };
                let open = |it| Terminal::open(database, it, tenant.seed, manner, ledger.clone());
                numbers.map(open).buffered(AT_ONCE).try_collect().await.map(Crew::Terminals)
            }
        };
        crew.with_context(|| tenant.name.clone())
    }

    /// A sentence for each thing that is wrong with its data.
    async fn audit(&self, skip_conditions: bool) -> Result<Vec<String>> {
        let mut wrong = Vec::new();
        let audit = async {
            match &self.record {
                Record::Shop(books) => {
                    wrong = audit_shop(&self.database, books).await?;
                }
                Record::Orders(ledger) => {
                    ledger.audit(&self.database, &mut wrong).await?;
                    if !skip_conditions {
                        wrong.extend(tpcc::check(&self.database).await?);
                    }
                }
            }
            anyhow::Ok(())
        };
        let name = &self.tenant.name;
        audit.await.with_context(|| format!("audit {name}"))?;
        Ok(wrong.iter().map(|complaint| format!("{name}: {complaint}")).collect())
    }
}
