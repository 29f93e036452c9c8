//! A tenant with many times its nodes' memory, under a skewed load for long enough to compact.
//!
//! Each document has a version and a body of noise that follows from its id and version, so it does
//! not compress and every read can be checked in full. Each client has documents of its own, and
//! knows their versions. Half of the requests read one, and half replace one.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::Serialize;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Statement};

use super::stage::Stage;
use crate::database::{Database, Setback};
use crate::driver::{self, Attempt, Figures, Load};
use crate::local::Status;
use crate::report::{self, MIB};

const BODY_BYTES: usize = 500;
/// A tenth of the documents get 56% of the requests, and a thousandth 18%.
const SKEW: i32 = 4;
/// A prime, by which the favourites are scattered over the table.
const STRIDE: u64 = 2_147_483_647;
const PERIODS: u32 = 20;
const SAMPLE_GAP: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    stage: Stage,
    /// Each node's `--node-memory`.
    #[arg(long, default_value_t = 512)]
    memory_mib: u64,
    /// How many times that the documents come to.
    #[arg(long, default_value_t = 8)]
    times: u64,
    #[command(flatten)]
    load: Load,
}

pub async fn run(options: Options) -> Result<Report> {
    options.stage.move_to_client_cores()?;
    let flags = ["--node-memory", &format!("{}MiB", options.memory_mib)];
    options.stage.with_cluster(&flags, async |cluster| measure(&options, &cluster).await).await
}

async fn measure(options: &Options, cluster: &Status) -> Result<Report> {
    let (load, data_bytes) = (options.load, (options.memory_mib * options.times) << 20);
    let each = data_bytes.div_ceil(BODY_BYTES as u64 * u64::from(load.clients));
    let documents = (each * u64::from(load.clients)) as i64;
    let database = cluster.api().obtain("overflow", 4 * data_bytes, 5000)?;
    let (tally, mut periods) = (Arc::new(Tally::default()), Vec::new());

    let filling = fill(&database, documents);
    watched(cluster, &tally, Duration::MAX, &mut periods, filling).await?;
    let open = |number| Author::open(&database, number, load, each as usize, tally.clone());
    let (authors, servers) =
        (try_join_all((0..load.clients).map(open)).await?, cluster.processes()?);
    let period = Duration::from_secs(load.warmup_seconds + load.seconds + 1) / PERIODS;
    let driving = driver::drive(authors, load, &servers);
    let figures = watched(cluster, &tally, period, &mut periods, driving).await?;

    let query = "SELECT count(*), sum(version), sum(length(body)) FROM document";
    let row = database.connect().await?.query_one(query, &[]).await?;
    let found: [i64; 3] = [row.get(0), row.get(1), row.get(2)];
    let expected = [documents, tally.writes.load(Relaxed), documents * BODY_BYTES as i64];
    let wrong = (found != expected).then(|| format!("the table has {found:?}, not {expected:?}"));
    let memory_mib = options.memory_mib;
    Ok(Report { memory_mib, data_bytes, periods, figures, wrong: Vec::from_iter(wrong) })
}

fn body(id: i64, version: i32) -> [u8; BODY_BYTES] {
    let mut body = [0; BODY_BYTES];
    SmallRng::seed_from_u64((id as u64) << 24 ^ version as u64).fill_bytes(&mut body);
    body
}

async fn fill(database: &Database, documents: i64) -> Result<()> {
    let client = database.connect().await?;
    let columns = "id bigint PRIMARY KEY, version int NOT NULL, body bytea NOT NULL";
    client.batch_execute(&format!("CREATE TABLE document ({columns})")).await?;
    let sink = client.copy_in("COPY document FROM STDIN (FORMAT binary)").await?;
    let mut rows =
        std::pin::pin!(BinaryCopyInWriter::new(sink, &[Type::INT8, Type::INT4, Type::BYTEA]));
    for id in 0..documents {
        rows.as_mut().write(&[&id, &0_i32, &&body(id, 0)[..]]).await?;
    }
    Ok(rows.finish().await.map(drop)?)
}

#[derive(Default)]
struct Tally {
    writes: AtomicI64,
    /// The writes of the present period, and the slowest of them.
    recent: Mutex<(u64, Duration)>,
}

/// Notes the nodes' memory and disks, a `period` at a time, until `work` is done.
async fn watched<T>(
    cluster: &Status,
    tally: &Tally,
    period: Duration,
    periods: &mut Vec<Period>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (mut work, servers) = (std::pin::pin!(work), cluster.processes()?);
    let (mut began, mut now) = (Instant::now(), Period::default());
    loop {
        let outcome = tokio::time::timeout(SAMPLE_GAP, &mut work).await;
        let resident = servers.resident_bytes_of_each()?.into_iter();
        now.memory_bytes = resident.fold(now.memory_bytes, u64::max);
        let disks = cluster.nodes.iter().map(|node| size_bytes(&node.data_dir));
        now.disk_bytes = disks.fold(now.disk_bytes, u64::max);
        if outcome.is_ok() || began.elapsed() >= period {
            let (writes, slowest) = std::mem::take(&mut *tally.recent.lock());
            now.seconds = began.elapsed().as_secs_f64();
            (now.writes, now.slowest_write_ms) = (writes, slowest.as_secs_f64() * 1e3);
            eprintln!("{now}");
            periods.push(std::mem::take(&mut now));
            began = Instant::now();
        }
        if let Ok(outcome) = outcome {
            return outcome;
        }
    }
}

/// Files come and go meanwhile.
fn size_bytes(directory: &Path) -> u64 {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => size_bytes(&entry.path()),
        file => file.map_or(0, |it| it.len()),
    };
    entries.map(size).sum()
}

struct Author {
    client: Client,
    select: Statement,
    update: Statement,
    /// Its documents' ids are `first`, and every `step`th from there.
    first: i64,
    step: i64,
    versions: Vec<i32>,
    random: SmallRng,
    tally: Arc<Tally>,
}

struct Request {
    place: usize,
    writes: bool,
    made: Instant,
}

impl Author {
    async fn open(
        database: &Database,
        number: u32,
        load: Load,
        documents: usize,
        tally: Arc<Tally>,
    ) -> Result<Author> {
        let client = database.connect().await?;
        let update = "UPDATE document SET version = version + 1, body = $2 WHERE id = $1
            RETURNING version";
        Ok(Author {
            select: client.prepare("SELECT version, body FROM document WHERE id = $1").await?,
            update: client.prepare(update).await?,
            client,
            first: number.into(),
            step: load.clients.into(),
            versions: vec![0; documents],
            random: SmallRng::seed_from_u64(load.seed << 32 | u64::from(number)),
            tally,
        })
    }
}

impl driver::Client for Author {
    type Request = Request;

    fn next_request(&mut self) -> Request {
        let documents = self.versions.len() as u64;
        let rank = (self.random.random::<f64>().powi(SKEW) * documents as f64) as u64;
        let place =
            ((rank + self.first as u64 * documents / self.step as u64) * STRIDE) % documents;
        Request { place: place as usize, writes: self.random.random(), made: Instant::now() }
    }

    fn kind(request: &Request) -> &'static str {
        if request.writes { "write" } else { "read" }
    }

    async fn attempt(&mut self, &Request { place, writes, made }: &Request) -> Result<Attempt> {
        let id = self.first + self.step * place as i64;
        let version = self.versions[place] + i32::from(writes);
        let body = &body(id, version)[..];
        let row = match writes {
            true => self.client.query_one(&self.update, &[&id, &body]).await,
            false => self.client.query_one(&self.select, &[&id]).await,
        };
        let row = match row {
            Err(error) if Setback::of(&error) == Setback::Retryable => return Ok(Attempt::Refused),
            row => row?,
        };
        let is_right =
            row.get::<_, i32>(0) == version && (writes || row.get::<_, &[u8]>(1) == body);
        ensure!(is_right, "document {id} is not as version {version} should be");
        if writes {
            self.versions[place] = version;
            self.tally.writes.fetch_add(1, Relaxed);
            let (count, slowest) = &mut *self.tally.recent.lock();
            (*count, *slowest) = (*count + 1, made.elapsed().max(*slowest));
        }
        Ok(Attempt::Done)
    }
}

#[derive(Serialize)]
pub struct Report {
    memory_mib: u64,
    data_bytes: u64,
    /// The first is the load.
    periods: Vec<Period>,
    figures: Figures,
    wrong: Vec<String>,
}

#[derive(Default, Serialize)]
struct Period {
    seconds: f64,
    writes: u64,
    slowest_write_ms: f64,
    /// These two are the most of any node at any moment.
    memory_bytes: u64,
    disk_bytes: u64,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Period { seconds, slowest_write_ms: slowest, .. } = self;
        let rate = self.writes as f64 / seconds;
        let [memory, disk] = [self.memory_bytes, self.disk_bytes].map(|bytes| bytes as f64 / MIB);
        write!(f, "{seconds:>7.1}{rate:>10.0}{slowest:>12.0}{memory:>12.0}{disk:>10.0}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (data_mib, memory_mib) = (self.data_bytes >> 20, self.memory_mib);
        writeln!(f, "{data_mib} MiB on nodes of {memory_mib} MiB: the load, and then the traffic")?;
        writeln!(f, "seconds  writes/s  slowest ms  memory MiB  disk MiB")?;
        self.periods.iter().try_for_each(|period| writeln!(f, "{period}"))?;
        self.figures.fmt(f)
    }
}
