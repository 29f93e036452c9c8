//! What it takes to load a large tenant, to serve it from a cold disk, and to copy it: as a replica that moves,
//! as a backup, and as a restore. Each copy is summed afterwards.

mod table;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, fadvise};
use serde::Serialize;
use tokio_postgres::Statement;

use self::table::{Sums, Table, Width};
use crate::database::{Database, Setback};
use crate::driver::{self, Attempt, Figures, Load};
use crate::local::{LocalCluster, Status};
use crate::report;
use crate::round_trip::RoundTrip;

const NAME: &str = "copies";
const SIZE_BYTES: u64 = 1 << 40;
const TPS: u32 = 100_000;
const EVICTION_PAUSE: Duration = Duration::from_millis(200);
const POLL_PAUSE: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    #[arg(long, default_value = "wide")]
    rows: Width,
    /// About how large the rows are together, with their index entries.
    #[arg(long, default_value_t = 2000)]
    megabytes: u64,
    /// A move needs four nodes.
    #[arg(long, value_delimiter = ',', default_value = "serve,move,backup,restore")]
    steps: Vec<Step>,
    /// For the steps that serve.
    #[command(flatten)]
    load: Load,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Step {
    /// Transactions that read one row and update another, anywhere, while the kernel's cache is emptied.
    Serve,
    /// A replica moves, and takes the lead.
    Move,
    /// The same, beside those transactions.
    BusyMove,
    Backup,
    /// The latest backup becomes another database.
    Restore,
}

#[derive(Serialize)]
pub struct Report {
    rows: Width,
    megabytes: f64,
    /// On the disk of its first leader, after the load.
    stored_megabytes: f64,
    copies: Vec<CopyFigures>,
    served: Vec<(Step, Figures)>,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct CopyFigures {
    step: String,
    seconds: f64,
    /// Both are of all nodes.
    cpu_seconds: f64,
    written_megabytes: f64,
}

struct Run<'a> {
    options: &'a Options,
    status: Status,
    database: Database,
    table: Table,
    loaded: Sums,
    updates: Arc<AtomicI64>,
}

/// It ends once the nodes have come to rest, so that compactions count for whatever has caused them.
async fn measure<T>(
    status: &Status,
    step: &str,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, CopyFigures)> {
    let nodes = status.processes()?;
    let (began, cpu, written_bytes) = (Instant::now(), nodes.cpu()?, nodes.written_bytes());
    let (outcome, seconds) = (work.await?, began.elapsed().as_secs_f64());
    let mut used = nodes.cpu()?;
    loop {
        tokio::time::sleep(Duration::from_secs(3)).await;
        let before = std::mem::replace(&mut used, nodes.cpu()?);
        if used - before < Duration::from_secs(1) {
            break;
        }
    }
    let written_megabytes = (nodes.written_bytes() - written_bytes) as f64 / 1e6;
    let cpu_seconds = (used - cpu).as_secs_f64();
    Ok((outcome, CopyFigures { step: step.into(), seconds, cpu_seconds, written_megabytes }))
}

fn table_files(data_dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let files = data_dir.join("store").read_dir().into_iter().flatten().flatten();
    files.map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == "sst"))
}

pub async fn run(options: Options) -> Result<Report> {
    let status = options.round_trip.impose_on(&options.cluster).await?;
    options.cluster.operate(&status, "fleet autopilot off").await?;
    let (api, table) = (status.api(), Table::of_size(options.rows, options.megabytes * 1_000_000));
    let database = api.create(NAME, SIZE_BYTES, TPS)?;
    let (loaded, load) = measure(&status, "load", table.load(&database)).await?;
    let files = table_files(&status.nodes[api.leader(NAME)?].data_dir);
    let mut report = Report {
        rows: options.rows,
        megabytes: api.show(NAME)?["used_bytes"].as_f64().context("it has no size")? / 1e6,
        stored_megabytes: files.flat_map(|it| it.metadata()).map(|it| it.len() as f64 / 1e6).sum(),
        copies: vec![load],
        served: Vec::new(),
        wrong: Vec::new(),
    };
    let run = Run { options: &options, status, database, table, loaded, updates: Arc::default() };
    let mut backed_up = loaded;
    for &step in &options.steps {
        let (status, mut copy) = (&run.status, (run.database.clone(), None));
        match step {
            Step::Serve => report.served.push((step, run.serve(true).await?)),
            Step::Move => report.copies.push(measure(status, "move", run.move_replica()).await?.1),
            Step::BusyMove => {
                let moving = async {
                    tokio::time::sleep(Duration::from_secs(options.load.warmup_seconds)).await;
                    measure(status, "busy move", run.move_replica()).await
                };
                let (served, moved) = tokio::try_join!(run.serve(false), moving)?;
                report.served.push((step, served));
                report.copies.push(moved.1);
            }
            Step::Backup => {
                let place = options.cluster.dir.join("backups");
                std::fs::create_dir_all(&place)?;
                run.operate(&format!("fleet backups --to {} --every never", place.display()))
                    .await?;
                backed_up = run.expected();
                report
                    .copies
                    .push(measure(status, "backup", run.operate("db backup copies")).await?.1);
                continue;
            }
            Step::Restore => {
                let order = format!("db restore copy{} --from {NAME} --tps 1", report.copies.len());
                let (restored, figures) = measure(status, "restore", run.operate(&order)).await?;
                report.copies.push(figures);
                copy =
                    (restored["url"].as_str().context("it has no URL")?.parse()?, Some(backed_up));
            }
        }
        let (found, expected) = (Table::sum(&copy.0).await?, copy.1.unwrap_or(run.expected()));
        if found != (expected, table.rows) {
            report
                .wrong
                .push(format!("after {step:?} the sums are {found:?}, and not {expected:?}"));
        }
    }
    Ok(report)
}

impl Run<'_> {
    fn expected(&self) -> Sums {
        let [rows, amounts, notes] = self.loaded;
        [rows, amounts + self.updates.load(Relaxed), notes]
    }

    async fn operate(&self, words: &str) -> Result<serde_json::Value> {
        self.options.cluster.operate(&self.status, words).await
    }

    async fn move_replica(&self) -> Result<()> {
        let (api, placement) = (self.status.api(), self.status.api().placement(NAME)?);
        let to = (0..self.status.nodes.len()).find(|it| !placement.replicas.contains(it));
        let to = to.context("every node has a replica")?;
        tokio::task::spawn_blocking(move || api.move_partition(NAME, placement.id, to, POLL_PAUSE))
            .await?
    }

    async fn serve(&self, is_cold: bool) -> Result<Figures> {
        let (load, database) = (
            self.options.load,
            self.database.at(&self.status.nodes[self.status.api().leader(NAME)?].sql)?,
        );
        let open = async |number| {
            let client = database.connect().await?;
            let read = client.prepare("SELECT id FROM line WHERE id = $1").await?;
            let update =
                client.prepare("UPDATE line SET amount = amount + 1 WHERE id = $1").await?;
            let random = SmallRng::seed_from_u64(load.seed << 32 | u64::from(number));
            anyhow::Ok(Customer {
                client,
                read,
                update,
                random,
                rows: self.table.rows,
                updates: self.updates.clone(),
            })
        };
        let customers = try_join_all((0..load.clients).map(open)).await?;
        let (directories, serving) =
            (Vec::from_iter(self.status.nodes.iter().map(|it| it.data_dir.clone())), Arc::new(()));
        let watched = Arc::downgrade(&serving);
        std::thread::spawn(move || {
            while is_cold && watched.strong_count() > 0 {
                let files =
                    directories.iter().flat_map(|it| table_files(it)).flat_map(std::fs::File::open);
                files.for_each(|it| _ = fadvise(it, 0, None, Advice::DontNeed));
                std::thread::sleep(EVICTION_PAUSE);
            }
        });
        driver::drive(customers, load, &self.status.processes()?).await
    }
}

struct Customer {
    client: tokio_postgres::Client,
    read: Statement,
    update: Statement,
    rows: i64,
    random: SmallRng,
    updates: Arc<AtomicI64>,
}

impl driver::Client for Customer {
    type Request = [i64; 2];

    fn next_request(&mut self) -> [i64; 2] {
        [(); 2].map(|()| self.random.random_range(0..self.rows))
    }

    fn kind(_: &[i64; 2]) -> &'static str {
        "read, update"
    }

    async fn attempt(&mut self, [read, updated]: &[i64; 2]) -> Result<Attempt> {
        let outcome = async {
            let found = self.client.query(&self.read, &[read]).await?;
            Ok((found.len(), self.client.execute(&self.update, &[updated]).await?))
        };
        match outcome.await {
            Ok(rows) => ensure!(rows == (1, 1), "row {read} or row {updated} is missing"),
            Err(error) if matches!(Setback::of(&error), Setback::Retryable) => {
                return Ok(Attempt::Refused);
            }
            Err(error) => return Err(error.into()),
        }
        self.updates.fetch_add(1, Relaxed);
        Ok(Attempt::Done)
    }
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { megabytes, stored_megabytes, .. } = self;
        writeln!(
            f,
            "{megabytes:.0} MB of rows and index entries take {stored_megabytes:.0} MB of one disk."
        )?;
        writeln!(f, "           seconds    MB/s  CPU s/GB  written, times the rows")?;
        for CopyFigures { step, seconds, cpu_seconds, written_megabytes } in &self.copies {
            let (rate, cpu) = (megabytes / seconds, cpu_seconds / megabytes * 1000.0);
            writeln!(
                f,
                "{step:<10}{seconds:>8.1}{rate:>8.0}{cpu:>10.1}{:>9.2}",
                written_megabytes / megabytes
            )?;
        }
        self.served.iter().try_for_each(|(step, figures)| write!(f, "{step:?}\n{figures}"))?;
        if self.wrong.is_empty() {
            writeln!(f, "Every sum was right.")?;
        }
        Ok(())
    }
}
