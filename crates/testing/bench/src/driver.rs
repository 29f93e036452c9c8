//! Sends a workload's requests from many clients, and times them.
//!
//! In a closed loop each client starts a request when its last one ends. In an open loop requests
//! arrive at random (a Poisson process) whatever the server does, the next free client takes each,
//! and its clock runs from when it was due. A stall therefore shows in every request that it
//! delayed, and not only in the few that were under way. Timers fire up to a millisecond late, which
//! open-loop latencies include.
//!
//! A request is tried until it is carried out, and its latency covers all its attempts.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::laps::Laps;
use crate::latency::{Latencies, Percentiles};
use crate::process::Processes;

/// How long after the end a backlog of arrivals may still start.
const BACKLOG_GRACE: Duration = Duration::from_secs(5);
/// How long after the end a request may still be unanswered.
const ANSWER_GRACE: Duration = Duration::from_secs(120);
/// A request that takes longer is late.
pub const LIMIT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, clap::Args, Serialize)]
pub struct Load {
    /// Connections, each with one request at a time.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: u32,
    /// How long to measure.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// How long to run before measuring.
    #[arg(long, default_value_t = 5)]
    pub warmup_seconds: u64,
    /// Open loop: this many requests a second, each timed from its scheduled start.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Decides the requests and their arrivals.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// One connection's share of a workload.
pub trait Client: Send + 'static {
    type Request: Send + Sync;

    fn next_request(&mut self) -> Self::Request;

    /// The name under which the request is reported.
    fn kind(request: &Self::Request) -> &'static str;

    /// An error is a wrong answer, or a failure that no retry cures. It ends the run.
    fn attempt(&mut self, request: &Self::Request) -> impl Future<Output = Result<Attempt>> + Send;

    /// Invites it to close its connection until its next request.
    fn hang_up(&mut self) {}

    /// Of its attempts since the last call, if it times their stages.
    fn take_laps(&mut self) -> Laps {
        Laps::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    Done,
    /// Certainly not applied: try it again.
    Refused,
    /// Perhaps applied, so it must not be tried again. The workload finds out afterwards.
    Unknown,
}

/// Runs `clients` under `load`, and charges them with the CPU that `servers` use meanwhile.
pub async fn drive(clients: Vec<impl Client>, load: Load, servers: &Processes) -> Result<Figures> {
    let schedule = Arc::new(Schedule::new(load));
    let mut running = JoinSet::new();
    for client in clients {
        running.spawn(keep_busy(client, schedule.clone()));
    }
    let gather = async {
        let mut tallies = Tallies::new();
        let deadline = schedule.end + ANSWER_GRACE;
        loop {
            match timeout_at(deadline, running.join_next()).await {
                Ok(Some(ended)) => ended??
                    .iter()
                    .for_each(|(kind, tally)| tallies.entry(kind).or_default().merge(tally)),
                Ok(None) => return Ok(tallies),
                Err(_) => bail!("{} clients still wait for an answer", running.len()),
            }
        }
    };
    let myself = Processes::myself();
    let (tallies, server_cpu, client_cpu) =
        tokio::try_join!(gather, schedule.cpu_used_by(servers), schedule.cpu_used_by(&myself))?;

    let mut total = Tally::default();
    tallies.values().for_each(|tally| total.merge(tally));
    ensure!(total.done > 0, "no request was carried out");
    let micros_each = |cpu: Duration| cpu.as_secs_f64() * 1e6 / total.done as f64;
    Ok(Figures {
        load,
        total: total.figures(load),
        kinds: tallies.iter().map(|(kind, tally)| (*kind, tally.figures(load))).collect(),
        server_cpu_micros_each: (!servers.is_empty()).then(|| micros_each(server_cpu)),
        client_cpu_micros_each: micros_each(client_cpu),
        late_by_second: schedule.late_by_second.lock().clone(),
    })
}

async fn keep_busy<C: Client>(mut client: C, schedule: Arc<Schedule>) -> Result<Tallies> {
    let mut tallies = Tallies::new();
    while let Some(due) = schedule.next_arrival().await {
        let request = client.next_request();
        let mut attempt = Attempt::Refused;
        let mut attempts = 0;
        while attempt == Attempt::Refused && Instant::now() < schedule.end + BACKLOG_GRACE {
            attempt = client.attempt(&request).await?;
            attempts += 1;
        }
        let now = Instant::now();
        let tally = tallies.entry(C::kind(&request)).or_default();
        // Throughput goes by when a request ends and latency by when it was due, so that neither a
        // backlog at the start nor a stall at the end flatters the server.
        tally.done += u64::from(attempt == Attempt::Done && schedule.is_measured(now));
        if schedule.is_measured(due) {
            tally.latencies.record(now - due);
            tally.retried += u64::from(attempts > 1);
            tally.missed += u64::from(attempt != Attempt::Done);
            if now - due > LIMIT {
                schedule.late_by_second.lock()[(due - schedule.start).as_secs() as usize] += 1;
            }
        }
    }
    Ok(tallies)
}

struct Schedule {
    /// The end of the warm-up.
    start: Instant,
    end: Instant,
    /// `None` in a closed loop.
    arrivals: Option<Mutex<Arrivals>>,
    late_by_second: Mutex<Vec<u32>>,
}

/// The moments at which an open loop's requests are due.
pub struct Arrivals {
    per_second: f64,
    last: Instant,
    random: SmallRng,
}

impl Schedule {
    fn new(load: Load) -> Schedule {
        let start = Instant::now() + Duration::from_secs(load.warmup_seconds);
        let arrivals = load.rate.map(|rate| Mutex::new(Arrivals::new(rate, load.seed)));
        let late_by_second = vec![0; load.seconds as usize].into();
        Schedule { start, end: start + Duration::from_secs(load.seconds), arrivals, late_by_second }
    }

    fn is_measured(&self, moment: Instant) -> bool {
        (self.start..self.end).contains(&moment)
    }

    /// Waits for the next request to be due, and says when it was.
    async fn next_arrival(&self) -> Option<Instant> {
        let due = self.arrivals.as_ref().map_or_else(Instant::now, |next| next.lock().draw());
        if due >= self.end {
            return None;
        }
        if due > Instant::now() {
            sleep_until(due).await;
        }
        Some(due)
    }

    async fn cpu_used_by(&self, processes: &Processes) -> Result<Duration> {
        sleep_until(self.start).await;
        let before = processes.cpu()?;
        sleep_until(self.end).await;
        Ok(processes.cpu()?.saturating_sub(before))
    }
}

impl Arrivals {
    pub fn new(per_second: u32, seed: u64) -> Arrivals {
        let random = SmallRng::seed_from_u64(seed);
        Arrivals { per_second: per_second.into(), last: Instant::now(), random }
    }

    pub fn draw(&mut self) -> Instant {
        let gap_seconds = -(1.0 - self.random.random::<f64>()).ln() / self.per_second;
        self.last += Duration::from_secs_f64(gap_seconds);
        self.last
    }
}

type Tallies = BTreeMap<&'static str, Tally>;

#[derive(Default)]
struct Tally {
    done: u64,
    retried: u64,
    missed: u64,
    latencies: Latencies,
}

impl Tally {
    fn merge(&mut self, other: &Tally) {
        self.done += other.done;
        self.retried += other.retried;
        self.missed += other.missed;
        self.latencies.merge(&other.latencies);
    }

    fn figures(&self, load: Load) -> KindFigures {
        let latency = self.latencies.percentiles();
        KindFigures {
            per_second: self.done as f64 / load.seconds as f64,
            retried_percent: 100.0 * self.retried as f64 / latency.count.max(1) as f64,
            missed: self.missed,
            latency,
        }
    }
}

#[derive(Serialize)]
pub struct Figures {
    pub load: Load,
    pub total: KindFigures,
    pub kinds: BTreeMap<&'static str, KindFigures>,
    /// `None` if the servers' processes were not named.
    pub server_cpu_micros_each: Option<f64>,
    pub client_cpu_micros_each: f64,
    /// By when they were due.
    #[serde(skip)]
    pub late_by_second: Vec<u32>,
}

#[derive(Serialize)]
pub struct KindFigures {
    pub per_second: f64,
    /// The requests that needed more than one attempt.
    pub retried_percent: f64,
    /// Requests whose outcome was unknown, or that were still waiting when time ran out. Their
    /// latencies count as the time until they were given up.
    pub missed: u64,
    pub latency: Percentiles,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Load { clients, seconds, rate, .. } = self.load;
        let pace = rate.map_or("closed loop".to_owned(), |rate| format!("open loop at {rate}/s"));
        writeln!(f, "{clients} clients for {seconds} s, {pace}")?;
        writeln!(f, "{:<14}      tps  retried   missed{}", "", Percentiles::HEADING)?;
        for (name, kind) in self.kinds.iter().chain([(&"all", &self.total)]) {
            let KindFigures { per_second, retried_percent, missed, latency } = kind;
            writeln!(f, "{name:<14}{per_second:>9.1}{retried_percent:>8.2}%{missed:>9}{latency}")?;
        }
        write!(f, "CPU per transaction: client {:.0} us", self.client_cpu_micros_each)?;
        match self.server_cpu_micros_each {
            Some(micros) => writeln!(f, ", servers {micros:.0} us"),
            None => writeln!(f),
        }
    }
}
