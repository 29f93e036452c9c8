//! What the machines went through while a run was measured: their load, the time that their hosts
//! stole, and the round trip to them. Without these, runs on shared machines cannot be compared.
//!
//! A *probe* on each server reports the kernel's counters, so both sides are measured alike, the
//! network's work included. To a `c` it answers with them, as a line of JSON. Any other byte it echoes.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::traffic::Clock;
use crate::latency::Latencies;

const ASK_COUNTERS: u8 = b'c';
const ECHO_PAUSE: Duration = Duration::from_millis(100);
/// How long after the end a probe may still answer.
const ANSWER_GRACE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Counters {
    cores: usize,
    busy_seconds: f64,
    stolen_seconds: f64,
    segments_sent: u64,
}

impl Counters {
    fn read() -> Result<Counters> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        Ok(Counters {
            cores: cpu_time.len(),
            busy_seconds: seconds(total.user + total.nice + total.system + interrupts),
            stolen_seconds: seconds(total.steal.unwrap_or(0)),
            segments_sent: segments_sent()
                .context("/proc/net/snmp has no count of TCP's segments")?,
        })
    }
}

/// The `procfs` crate fails on this file unless the kernel has every counter that it knows.
fn segments_sent() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut lines = text.lines().filter(|line| line.starts_with("Tcp:")).map(|it| it.split(' '));
    let (names, values) = (lines.next()?, lines.next()?);
    names.zip(values).find(|&(name, _)| name == "OutSegs")?.1.parse().ok()
}

/// Until it is stopped.
pub async fn serve_probe(address: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(address).await?;
    loop {
        tokio::spawn(answer(listener.accept().await?.0));
    }
}

async fn answer(mut stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    loop {
        let reply = match stream.read_u8().await? {
            ASK_COUNTERS => (serde_json::to_string(&Counters::read()?)? + "\n").into_bytes(),
            other => vec![other],
        };
        stream.write_all(&reply).await?;
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub busy_cores: f64,
    pub stolen_percent: f64,
    pub segments_per_second: f64,
    /// The median and the 99th percentile, from a client. A client's own machine has none.
    pub round_trip_ms: Option<(f64, f64)>,
}

impl Machine {
    /// The one that this program runs on.
    pub async fn watch_own(name: String, clock: Clock) -> Result<Machine> {
        sleep_until(clock.start).await;
        let before = Counters::read()?;
        sleep_until(clock.end).await;
        Ok(Machine::between(name, before, Counters::read()?, clock))
    }

    /// `None` if its probe did not last the run, as when the machine lost power.
    pub async fn watch(probe: &str, clock: Clock) -> Option<Machine> {
        let watched = timeout_at(clock.end + ANSWER_GRACE, Machine::ask(probe, clock)).await;
        let watched = watched.context("it is silent").and_then(|watched| watched);
        watched.inspect_err(|error| eprintln!("the probe at {probe} failed: {error}")).ok()
    }

    async fn ask(probe: &str, clock: Clock) -> Result<Machine> {
        let mut stream = BufReader::new(TcpStream::connect(probe).await?);
        stream.get_ref().set_nodelay(true)?;
        sleep_until(clock.start).await;
        let (before, mut trips) = (counters(&mut stream).await?, Latencies::default());
        while Instant::now() < clock.end {
            let sent = Instant::now();
            stream.write_u8(0).await?;
            stream.read_u8().await?;
            trips.record(sent.elapsed());
            sleep(ECHO_PAUSE).await;
        }
        let (after, trips) = (counters(&mut stream).await?, trips.percentiles());
        let machine = Machine::between(probe.to_owned(), before, after, clock);
        Ok(Machine { round_trip_ms: Some((trips.p50_ms, trips.p99_ms)), ..machine })
    }

    fn between(name: String, before: Counters, after: Counters, clock: Clock) -> Machine {
        let seconds = (clock.end - clock.start).as_secs_f64();
        let stolen_cores = (after.stolen_seconds - before.stolen_seconds) / seconds;
        Machine {
            name,
            busy_cores: (after.busy_seconds - before.busy_seconds) / seconds,
            stolen_percent: 100.0 * stolen_cores / after.cores as f64,
            segments_per_second: (after.segments_sent - before.segments_sent) as f64 / seconds,
            round_trip_ms: None,
        }
    }

    pub const HEADING: &str =
        "machine                 cores  stolen  segments/s  round trip: p50, p99";
}

async fn counters(stream: &mut BufReader<TcpStream>) -> Result<Counters> {
    let mut line = String::new();
    stream.write_u8(ASK_COUNTERS).await?;
    stream.read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Machine { name, busy_cores, stolen_percent, segments_per_second, .. } = self;
        write!(f, "{name:<22}{busy_cores:>7.2}{stolen_percent:>7.1}%{segments_per_second:>12.0}")?;
        self.round_trip_ms.iter().try_for_each(|(p50, p99)| write!(f, "{p50:>14.2}{p99:>8.2}"))
    }
}
