//! Attacks the promises in `docs/promises.md` from outside, knowing nothing of how they are kept.
//!
//! Clients of several tenants enter through every address and run two kinds of transaction. Those
//! on `lists` go on record, and the `audit` searches the record for what no correct database could
//! have said. Those under `laws` are judged at once, as is every error (`errors`). Meanwhile one
//! client changes the `schema` and another makes bulk `loads`. On a local cluster an `operator` moves,
//! splits and merges, `backups` are taken, `drops` are undone, and the `autopilot` and the `usage` are
//! watched, while the `nemesis` strikes. Given bare URLs, those are left to someone else.
//! If asked for, further clients use the `features` that need `fleet upgrade`.
//!
//! A seed fixes the faults and each client's dice, but not how real processes interleave, so a
//! failing run keeps its record instead of promising a replay.

mod audit;
mod autopilot;
mod backups;
mod drops;
mod errors;
mod features;
mod flocks;
mod laws;
mod lists;
mod loads;
mod logbook;
mod nemesis;
mod operator;
mod round;
mod schema;
mod session;
mod steps;
mod tenant;
mod usage;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join, join_all, try_join_all};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::backups::Backups;
use self::drops::Drops;
use self::logbook::{Logbook, Pages};
pub use self::nemesis::{ClientRelay, Rig};
use self::nemesis::{Fault, Nemesis, Plan};
use self::operator::{Operator, Treatment};
use self::session::Session;
use self::tenant::{Patience, Tenant};
use crate::database::Database;
use crate::local::{LocalCluster, Program};
use crate::report;

const TENANT_SIZE_BYTES: u64 = 10 << 30;
const ERROR_PAUSE: Duration = Duration::from_millis(2);
const WATCHERS_PER_DOOR: usize = 4;
const WATCHER_REST_MILLIS: std::ops::Range<u64> = 1_000..3_000;
const SCHEMA_REST_MILLIS: std::ops::Range<u64> = 200..2_000;
/// Tenants take these in turn, each with a target rate. The fourth runs far above its own.
const KINDS: [(Treatment, u32); 6] = [
    (Treatment::SplitAgainAndAgain, 100_000),
    (Treatment::SplitOnce, 100_000),
    (Treatment::KeptWhole, 100_000),
    (Treatment::SplitAgainAndAgain, 20),
    (Treatment::LeftToAutopilot, 100_000),
    (Treatment::HandedToAutopilot, 100_000),
];
/// The first so many are the operator's to move.
const KINDS_OPERATED: usize = 4;
/// And so many take bulk `loads`.
const KINDS_LOADED: usize = 3;
const LOCAL_PATIENCE: Patience = Patience { limit: Duration::from_secs(90), is_promised: true };
/// A machine that has lost power or is cut off closes no connection.
const REMOTE_PATIENCE: Patience = Patience { limit: Duration::from_secs(15), is_promised: false };

#[derive(clap::Args)]
pub struct Options {
    /// The directory of a local cluster, in which to create tenants and cause faults.
    #[arg(long, required_unless_present = "urls", conflicts_with_all = ["urls", "addresses"])]
    dir: Option<PathBuf>,
    #[command(flatten)]
    rookery: Program,
    /// How many tenants to create.
    #[arg(long, default_value_t = KINDS.len())]
    tenants: usize,
    /// Which faults to cause. Those of networks, clocks and failing disks have the cluster restarted
    /// first [default: all that it has the nodes and zones for]
    #[arg(long, value_delimiter = ',')]
    faults: Option<Vec<Fault>>,
    /// A database to use while someone else causes faults, once for each tenant. Its tables named
    /// chaos_* are replaced. The faults must end when the time is up, or within a minute of it.
    #[arg(long = "url", value_name = "URL")]
    urls: Vec<Database>,
    /// Further addresses that serve those databases. All must serve again in the end.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    addresses: Vec<String>,
    /// For each tenant.
    #[arg(long, default_value_t = 8)]
    clients: usize,
    /// Add clients of functions, triggers, GIN indexes, exclusion constraints, row security, LISTEN and
    /// advisory locks. It is off because older releases lack most of those.
    // `make chaos` turns it on. See journal/promise-checks.md.
    #[arg(long)]
    features: bool,
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// Stop after this many faults, if the time is not up by then.
    #[arg(long, conflicts_with = "urls")]
    strikes: Option<usize>,
    /// [default: a random one]
    #[arg(long)]
    seed: Option<u64>,
    /// Where to keep the record of each round that fails.
    #[arg(long, default_value = "chaos/records")]
    records: PathBuf,
}

pub async fn run(options: Options) -> Result<Report> {
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let (mut dice, logbook) = (StdRng::seed_from_u64(seed), Arc::new(Logbook::new()));
    let rookery = options.rookery.clone();
    let mut cluster = options.dir.clone().map(|dir| LocalCluster { dir, rookery });
    let (mut faults, mut rig) = (Vec::new(), None);
    if let Some(cluster) = &mut cluster {
        faults = options.faults.clone().unwrap_or(Fault::deck(&cluster.status().await?.nodes));
        if faults.iter().any(|fault| fault.needs_rig()) {
            rig = Some(Rig::install(cluster).await?);
        }
    }
    let tenants = match &cluster {
        Some(cluster) => create_tenants(cluster, options.tenants, seed, &logbook).await?,
        None => adopt_tenants(&options, &logbook)?,
    };
    try_join_all(tenants.iter().map(async |tenant| {
        let mut session = Session::new(tenant, seed);
        if options.features {
            session.insist("create the tables of --features", features::create).await?;
        }
        session.insist("create the tables", schema::create).await
    }))
    .await?;

    logbook.note(format_args!("the load starts, with seed {seed}"));
    let deadline = Instant::now() + Duration::from_secs(options.seconds);
    let (leaving, mut clients) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for tenant in &tenants {
        for _ in 0..options.clients {
            clients.spawn(work(Session::new(tenant, dice.random()), leaving.clone()));
        }
        for door in (0..tenant.doors.len()).flat_map(|door| [door; WATCHERS_PER_DOOR]) {
            clients.spawn(watch(Session::steady(tenant, door, dice.random()), leaving.clone()));
        }
        clients.spawn(change_schema(Session::new(tenant, dice.random()), leaving.clone()));
        for client in features::CLIENTS.into_iter().filter(|_| options.features) {
            clients.spawn(client.work(Session::new(tenant, dice.random()), leaving.clone()));
        }
    }
    for tenant in tenants.iter().take(KINDS_LOADED) {
        let (session, leaving) = (Session::new(tenant, rand::random()), leaving.clone());
        clients.spawn(async move { loads::repeat(session, &leaving).await });
    }
    if let Some(cluster) = &cluster {
        let plan = Plan { faults, deadline, strikes_max: options.strikes.unwrap_or(usize::MAX) };
        let attacked =
            attack(cluster, rig.as_ref(), &tenants, &logbook, &plan, options.features, &mut dice)
                .await;
        attacked.unwrap_or_else(|error| logbook.wrong(format_args!("{error:#}")));
    } else {
        tokio::time::sleep_until(deadline.into()).await;
    }
    leaving.store(true, Ordering::Relaxed);
    clients.join_all().await;

    logbook.note("the load has stopped, and the audit starts");
    let seconds = logbook.seconds();
    let tenants = join_all(tenants.iter().map(|tenant| judge(tenant, &options))).await;
    if let Some(cluster) = &cluster {
        let compared = audit::compare_replicas(cluster, &logbook).await;
        compared.unwrap_or_else(|error| logbook.wrong(format_args!("{error:#}")));
    }
    Ok(Report { seed, seconds, tenants, pages: logbook.pages() })
}

async fn create_tenants(
    cluster: &LocalCluster,
    count: usize,
    seed: u64,
    logbook: &Arc<Logbook>,
) -> Result<Vec<Arc<Tenant>>> {
    let status = cluster.all_up().await?;
    let addresses: Vec<String> = status.nodes.iter().map(|node| node.sql.clone()).collect();
    let create = |(index, &(_, tps))| {
        let name = format!("chaos_{seed}_{index}");
        let database = status.api().create(&name, TENANT_SIZE_BYTES, tps)?;
        Ok(Tenant::new(name, doors(&database, &addresses)?, LOCAL_PATIENCE, logbook))
    };
    (0..count).zip(KINDS.iter().cycle()).map(create).collect()
}

fn adopt_tenants(options: &Options, logbook: &Arc<Logbook>) -> Result<Vec<Arc<Tenant>>> {
    let adopt = |(index, database)| {
        let doors = doors(database, &options.addresses)?;
        Ok(Tenant::new(format!("tenant_{index}"), doors, REMOTE_PATIENCE, logbook))
    };
    options.urls.iter().enumerate().map(adopt).collect()
}

fn doors(database: &Database, addresses: &[String]) -> Result<Vec<Database>> {
    let others = addresses.iter().map(|address| database.at(address));
    others.chain([Ok(database.clone())]).collect()
}

/// An error is not retried: the next transaction is as good a test as the same one again.
async fn work(mut session: Session, leaving: Arc<AtomicBool>) {
    while !leaving.load(Ordering::Relaxed) {
        let outcome = match session.below(3) {
            0 => laws::improvise(&mut session).await,
            _ => lists::improvise(&mut session).await,
        };
        if outcome.is_err() {
            sleep(ERROR_PAUSE).await;
        }
    }
}

/// Busy clients get stuck at a node the moment that it stops, so all that they ask of it is older
/// than what it misses. Only one that has been idle can catch it out with a later question.
async fn watch(mut session: Session, leaving: Arc<AtomicBool>) {
    while !leaving.load(Ordering::Relaxed) {
        _ = lists::glance(&mut session).await;
        sleep(Duration::from_millis(session.dice.random_range(WATCHER_REST_MILLIS))).await;
    }
}

async fn change_schema(mut session: Session, leaving: Arc<AtomicBool>) {
    while !leaving.load(Ordering::Relaxed) {
        _ = schema::change(&mut session).await;
        sleep(Duration::from_millis(session.dice.random_range(SCHEMA_REST_MILLIS))).await;
    }
}

async fn attack(
    cluster: &LocalCluster,
    rig: Option<&Rig>,
    tenants: &[Arc<Tenant>],
    logbook: &Arc<Logbook>,
    plan: &Plan,
    has_features: bool,
    dice: &mut StdRng,
) -> Result<()> {
    let status = &cluster.status().await?;
    let operators: Vec<_> = tenants.iter().map(|it| Operator::new(cluster, status, it)).collect();
    let nemesis = Nemesis::new(cluster, rig, &operators, logbook, dice.random())?;
    let treated = operators.iter().zip(KINDS.iter().cycle());
    let meddling =
        treated.map(|(operator, &(treatment, _))| operator.meddle(treatment, dice.random()));
    backups::set_place(cluster, status).await?;
    let backups = Vec::from_iter(tenants.iter().map(|it| Backups::new(cluster, status, it)));
    let backing_up = backups.iter().map(|it| it.take_repeatedly(rand::random()));
    let (drops, is_over) = (Drops { cluster, status, logbook }, AtomicBool::new(false));
    let dropping = async {
        let dropped = drops.repeat(rand::random::<u32>().into(), &is_over).await;
        dropped.unwrap_or_else(|error| logbook.wrong(format_args!("{error:#}")));
    };
    let striking = async {
        let struck = nemesis.run(plan).await;
        is_over.store(true, Ordering::Relaxed);
        struck
    };
    tokio::select! {
        _ = join_all(backing_up) => {}
        _ = join_all(tenants.iter().map(|it| usage::follow(cluster, status, it))) => {}
        (struck, ()) = join(striking, dropping) => struck?,
        _ = join_all(meddling) => {}
        () = autopilot::follow(cluster, status, logbook) => {}
    }
    try_join_all(operators.iter().map(Operator::await_moves)).await?;
    backups::end_schedule(cluster, status).await?;
    try_join_all(backups.iter().map(|it| it.restore_all(has_features))).await.map(drop)
}

async fn judge(tenant: &Arc<Tenant>, options: &Options) -> TenantReport {
    let transactions = tenant.attempts.load(Ordering::Relaxed);
    let committed = tenant.commits.load(Ordering::Relaxed);
    let longest_stall_seconds = tenant.longest_stall().as_secs_f64();
    if committed <= 1 {
        tenant.wrong("nothing was committed but the tables' creation");
    }
    if options.features {
        let audited = features::audit(&mut Session::new(tenant, 0)).await;
        audited.unwrap_or_else(|error| tenant.wrong(format_args!("{error:#}")));
    }
    let audited = audit::audit(tenant, &options.records).await;
    let rounds = audited.inspect_err(|error| tenant.wrong(format_args!("{error:#}"))).unwrap_or(0);
    TenantReport {
        name: tenant.name.clone(),
        transactions,
        committed,
        rounds,
        longest_stall_seconds,
    }
}

#[derive(Serialize)]
pub struct Report {
    seed: u64,
    seconds: f64,
    tenants: Vec<TenantReport>,
    #[serde(flatten)]
    pages: Pages,
}

#[derive(Serialize)]
struct TenantReport {
    name: String,
    transactions: u64,
    committed: u64,
    rounds: usize,
    /// Between two acknowledged writes.
    longest_stall_seconds: f64,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.pages.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}, {:.0} s", self.seed, self.seconds)?;
        writeln!(f, "{:<24} transactions committed rounds longest stall", "tenant")?;
        for it in &self.tenants {
            write!(f, "{:<24} {:>12} {:>9}", it.name, it.transactions, it.committed)?;
            writeln!(f, " {:>6} {:>11.1} s", it.rounds, it.longest_stall_seconds)?;
        }
        let tallies = [
            ("faults", &self.pages.faults),
            ("effects", &self.pages.effects),
            ("changes", &self.pages.changes),
            ("autopilot", &self.pages.autopilot),
            ("errors", &self.pages.errors),
        ];
        for (heading, tally) in tallies {
            writeln!(f, "{heading}: {}", tally.values().sum::<u64>())?;
            tally.iter().try_for_each(|(kind, count)| writeln!(f, "{count:>9}  {kind}"))?;
        }
        for (what, seconds) in &self.pages.longest_waits_seconds {
            writeln!(f, "longest wait {what}: {seconds:.1} s")?;
        }
        writeln!(f, "broken promises: {}", self.pages.wrong.len())
    }
}
