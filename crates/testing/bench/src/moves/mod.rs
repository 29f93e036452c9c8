//! A tenant under a steady load is split, cut again, moved and merged.
//!
//! Transfers arrive in an open loop, and each is timed from when it was due, so a pause shows in full
//! whatever caused it. Meanwhile the whole table is summed again and again. Each order of the
//! `operator` follows a rest, which is what the figures during it are held against. At the end the
//! `bank` is audited: every acknowledged transfer is there once, and no refused one at all.

mod bank;
mod operator;
mod teller;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::task::JoinSet;

use self::bank::Bank;
use self::operator::{Act, Operator, Order, Span};
use self::teller::{Daybook, Desk, Office, Outcome, Sum};
use crate::driver::Arrivals;
use crate::latency::{Latencies, Percentiles};
use crate::local::LocalCluster;
use crate::report::{self, MIB};
use crate::round_trip::RoundTrip;

const TENANT_SIZE_BYTES: u64 = 1 << 40;
const TENANT_TPS: u32 = 100_000;
const NODES_MIN: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    /// The tenant to create.
    #[arg(long, default_value = "moves")]
    name: String,
    /// How large its accounts are, together.
    #[arg(long, default_value_t = 500)]
    megabytes: u64,
    /// Transfers a second. With zero, each client sends its next at once, to show what can be carried.
    #[arg(long, default_value_t = 5000)]
    rate: u32,
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// How long the tenant is left alone before each order.
    #[arg(long, default_value_t = 10)]
    rest_seconds: u64,
    #[arg(long, value_delimiter = ',', default_value = "hash,family,drain,merge,move")]
    orders: Vec<Order>,
    /// Kill nodes in the middle of every order.
    #[arg(long)]
    kill: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub async fn run(options: Options) -> Result<Report> {
    let status = options.round_trip.impose_on(&options.cluster).await?;
    ensure!(status.nodes.len() >= NODES_MIN, "replicas can move only among {NODES_MIN} nodes");
    options.cluster.operate(&status, "fleet autopilot off").await?;
    let database = status.api().create(&options.name, TENANT_SIZE_BYTES, TENANT_TPS)?;
    let bank = Bank::of_size(options.megabytes * 1_000_000);
    bank.open(&database).await?;
    let desks = try_join_all((0..options.clients).map(|_| Desk::open(&database))).await?;

    let arrivals = (options.rate > 0).then(|| Arrivals::new(options.rate, options.seed).into());
    let (next_id, closed) = Default::default();
    let office = Arc::new(Office { bank, database, arrivals, next_id, closed });
    let mut tellers = JoinSet::new();
    for (desk, number) in desks.into_iter().zip(0..) {
        tellers.spawn(teller::serve(office.clone(), desk, options.seed << 32 | number));
    }
    let sums = tokio::spawn(teller::keep_summing(office.clone()));
    let (mut operator, mut acts) = (Operator { options: &options, status }, Vec::new());
    for &order in &options.orders {
        tokio::select! {
            act = operator.act(order) => acts.push(act?),
            Some(ended) = tellers.join_next() => bail!(ended?.err().expect("it is not closed")),
        }
    }
    office.closed.store(true, Ordering::Relaxed);

    let mut all = Daybook::default();
    while let Some(daybook) = tellers.join_next().await {
        let Daybook { transfers, timings, refusals } = daybook??;
        all.transfers.extend(transfers);
        all.timings.extend(timings);
        all.refusals.extend(refusals);
    }
    all.transfers.sort_unstable_by_key(|transfer| transfer.id);
    let sums = sums.await??;
    let mut wrong = bank.audit(&office.database.connect().await?, &all.transfers).await?;
    wrong.extend(judge_sums(bank, &sums, options.kill));
    Ok(Report::new(&options, &acts, &all, &sums, wrong))
}

fn judge_sums(bank: Bank, sums: &[Sum], nodes_were_killed: bool) -> impl Iterator<Item = String> {
    sums.iter().filter_map(move |sum| match sum.found {
        Some(found) if found == (bank.accounts(), bank.money()) => None,
        Some((accounts, money)) => Some(format!("a sum found {money} in {accounts} accounts")),
        None => (!nodes_were_killed).then(|| "a sum was aborted, though it only read".to_owned()),
    })
}

#[derive(Serialize)]
pub struct Report {
    megabytes: u64,
    rate: u32,
    acknowledged: usize,
    unknown: usize,
    retried_percent: f64,
    refusals: BTreeMap<String, u64>,
    orders: Vec<OrderFigures>,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct OrderFigures {
    order: Order,
    kills: usize,
    before: SpanFigures,
    during: SpanFigures,
}

#[derive(Serialize)]
struct SpanFigures {
    seconds: f64,
    latency: Percentiles,
    retried: usize,
    /// The whole-table sums that overlap it, and were answered.
    sums: usize,
    resident_bytes_max: u64,
}

impl Report {
    fn new(
        options: &Options,
        acts: &[Act],
        all: &Daybook,
        sums: &[Sum],
        wrong: Vec<String>,
    ) -> Report {
        let figures = |Span { when, resident_bytes_max }: &Span| {
            let timings = all.timings.iter().filter(|timing| when.contains(&timing.due));
            let sums = sums.iter().filter(|sum| sum.began < when.end && when.start < sum.ended);
            SpanFigures {
                seconds: (when.end - when.start).as_secs_f64(),
                latency: timings.clone().map(|it| it.latency).collect::<Latencies>().percentiles(),
                retried: timings.filter(|timing| timing.retried).count(),
                sums: sums.filter(|sum| sum.found.is_some()).count(),
                resident_bytes_max: *resident_bytes_max,
            }
        };
        let orders = acts.iter().map(|Act { order, before, during, kills }| OrderFigures {
            order: *order,
            kills: *kills,
            before: figures(before),
            during: figures(during),
        });
        let mut refusals = BTreeMap::new();
        all.refusals.iter().for_each(|it| *refusals.entry(it.clone()).or_default() += 1);
        let count = |outcome| all.transfers.iter().filter(|it| it.outcome == outcome).count();
        let retried = all.timings.iter().filter(|timing| timing.retried).count();
        Report {
            megabytes: options.megabytes,
            rate: options.rate,
            acknowledged: count(Outcome::Acknowledged),
            unknown: count(Outcome::Unknown),
            retried_percent: 100.0 * retried as f64 / all.timings.len().max(1) as f64,
            refusals,
            orders: orders.collect(),
            wrong,
        }
    }
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { megabytes, rate, acknowledged, unknown, retried_percent, .. } = self;
        let pace = if *rate > 0 { format!("open loop at {rate}/s") } else { "closed loop".into() };
        writeln!(f, "A tenant of {megabytes} MB, {pace}")?;
        writeln!(f, "{:<8}seconds{}  retried  sums  node MiB  kills", "", Percentiles::HEADING)?;
        for OrderFigures { order, kills, before, during } in &self.orders {
            writeln!(f, "{:<8}{before}", "  rest")?;
            writeln!(f, "{order:<8}{during}{kills:>7}")?;
        }
        writeln!(
            f,
            "{acknowledged} transfers were acknowledged, {unknown} were in doubt, and \
             {retried_percent:.4}% met an error."
        )?;
        self.refusals.iter().try_for_each(|(text, count)| writeln!(f, "{count:>8}  {text}"))?;
        if self.wrong.is_empty() {
            writeln!(f, "Every acknowledged transfer is there once, and every sum was right.")?;
        }
        Ok(())
    }
}

impl fmt::Display for SpanFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SpanFigures { seconds, latency, retried, sums, resident_bytes_max } = self;
        let resident_mib = *resident_bytes_max as f64 / MIB;
        write!(f, "{seconds:>7.1}{latency}{retried:>9}{sums:>6}{resident_mib:>10.0}")
    }
}
