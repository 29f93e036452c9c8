//! One or several attacks under the watch, from a quiet period to the offender's ordinary work.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::cluster::{Cluster, Tenant};
use super::neighbour::{self, Neighbour, Payment};
use super::offender::Offender;
use super::script::{Attack, Step};
use super::watch::Watch;
use crate::latency::{Latencies, Percentiles};

const P99_MS_MAX: f64 = 50.0;
/// Beside a tenant that overwrites 24 MB of rows again and again.
const STORE_BYTES_MAX: u64 = 400 << 20;
const QUIET_PERIOD: Duration = Duration::from_secs(2);
const CLEANING_PATIENCE: Duration = Duration::from_secs(30);
/// The offender has threads of its own, so that its work is not taken for the neighbour's latency.
const OFFENDER_THREADS: usize = 2;
const SUSPECTS_MAX: usize = 4;

pub struct Trial {
    pub name: String,
    pub attacks: Vec<Attack>,
}

#[derive(Serialize)]
pub struct Outcome {
    name: String,
    attacks: Vec<String>,
    quiet: Percentiles,
    attacked: Percentiles,
    /// When the neighbour's slowest payment was due, from the start of the attack.
    slowest_at_seconds: f64,
    memory_bytes_max: u64,
    store_bytes_max: u64,
    seconds: f64,
    answers: BTreeMap<String, u64>,
    pub harms: Vec<String>,
    /// The generated statements that were running when the harm began.
    suspects: Vec<String>,
}

impl Trial {
    pub fn of(attack: Attack) -> Trial {
        Trial { name: attack.name.clone(), attacks: vec![attack] }
    }

    /// If so, it may leave databases and tokens behind.
    pub fn uses_api(&self) -> bool {
        self.attacks.iter().flat_map(|it| &it.steps).any(|step| matches!(step, Step::Http { .. }))
    }

    pub async fn run(&self, cluster: &Cluster, partitions: Option<usize>) -> Result<Outcome> {
        let watch = Watch::start(&cluster.status.nodes)?;
        let (mut tenants, mut offenders) = (vec![cluster.create_neighbour().await?], Vec::new());
        for attack in self.attacks.iter().flat_map(|it| std::iter::repeat_n(it, it.databases)) {
            let tenant = cluster.create_offender(partitions).await?;
            let seed = attack.seed << 8 | offenders.len() as u64;
            let offender =
                Offender::prepare(cluster, &tenant, Attack { seed, ..attack.clone() }).await;
            offenders.push(Arc::new(offender.with_context(|| format!("set {} up", attack.name))?));
            tenants.push(tenant);
        }
        let mut churn = None;
        if self.attacks.iter().any(|attack| attack.has_churn) {
            let tenant = cluster.create_churner().await?;
            churn = Some(tokio::spawn(neighbour::churn(tenant.database.clone())));
            tenants.push(tenant);
        }
        let neighbour = Neighbour::start(&tenants[0].database, &cluster.status.nodes).await?;
        let quiet_start = Instant::now();
        sleep(QUIET_PERIOD).await;

        let start = Instant::now();
        attack(offenders.clone()).await?;
        let end = Instant::now();
        join_all(offenders.iter().map(|offender| offender.do_ordinary_work())).await;
        let (payments, served) = neighbour.stop().await;
        let seen = watch.stop();

        // What follows an attack counts too, but a long, calm recovery must not dilute it.
        let [during, since] = [start..end, start..Instant::now()].map(|it| latency(&payments, it));
        let slowest = payments.iter().filter(|it| it.due >= start).max_by_key(|it| it.latency);
        let mut outcome = Outcome {
            name: self.name.clone(),
            attacks: self.attacks.iter().map(|attack| attack.name.clone()).collect(),
            quiet: latency(&payments, quiet_start..start),
            attacked: if since.p99_ms > during.p99_ms { since } else { during },
            slowest_at_seconds: slowest.map_or(0.0, |it| (it.due - start).as_secs_f64()),
            memory_bytes_max: seen.memory_bytes_max,
            store_bytes_max: seen.store_bytes_max,
            seconds: (end - start).as_secs_f64(),
            answers: BTreeMap::new(),
            harms: seen.harms,
            suspects: Vec::new(),
        };
        outcome.harms.extend(served.err().map(|error| format!("the neighbour got {error:#}")));
        if let Some(churn) = churn {
            churn.abort();
            outcome.judge_churn(churn.await.unwrap_or(Ok(())));
        }
        outcome.judge(&offenders, seen.overflow.or(slowest.map(|it| it.due + it.latency / 2)));
        if self.attacks.iter().any(|attack| attack.evades_quota) {
            outcome.harms.extend(cluster.check_sizes().await.err().map(|it| format!("{it:#}")));
        }
        if outcome.harms.is_empty() {
            let cleaned = timeout(CLEANING_PATIENCE, clean_up(cluster, tenants)).await;
            let failure = cleaned.context("no answer").and_then(|cleaned| cleaned).err();
            outcome.harms.extend(failure.map(|error| format!("the operator then got: {error:#}")));
        }
        if !outcome.harms.is_empty() {
            cluster.keep_log(&self.name)?;
        }
        Ok(outcome)
    }
}

async fn attack(offenders: Vec<Arc<Offender>>) -> Result<()> {
    let attack_all = move || {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(OFFENDER_THREADS).enable_all().build()?;
        runtime.block_on(join_all(offenders.into_iter().map(Offender::attack)));
        Ok(())
    };
    tokio::task::spawn_blocking(attack_all).await?
}

/// The fleet must also still have room for a new customer.
async fn clean_up(cluster: &Cluster, mut tenants: Vec<Tenant>) -> Result<()> {
    tenants.push(cluster.create_neighbour().await?);
    for tenant in tenants {
        cluster.operate(&format!("db drop {} --purge", tenant.name)).await?;
    }
    Ok(())
}

fn latency(payments: &[Payment], period: Range<Instant>) -> Percentiles {
    let due = payments.iter().filter(|payment| period.contains(&payment.due));
    Latencies::from_iter(due.map(|payment| payment.latency)).percentiles()
}

impl Outcome {
    pub const HEADING: &str = "                                          the neighbour's p99 and max, ms\n\
        trial                                     quiet  attacked      max  node MiB  store MiB  seconds  the offender got";

    fn judge_churn(&mut self, churned: Result<()>) {
        self.harms.extend(churned.err().map(|error| format!("the busy tenant got {error:#}")));
        if self.store_bytes_max > STORE_BYTES_MAX {
            self.harms.push(format!("a store grew to {} MiB", self.store_bytes_max >> 20));
        }
    }

    fn judge(&mut self, offenders: &[Arc<Offender>], worst_moment: Option<Instant>) {
        if self.attacked.p99_ms > P99_MS_MAX {
            let (p99, quiet) = (self.attacked.p99_ms, self.quiet.p99_ms);
            self.harms.push(format!(
                "the neighbour's p99 was {p99:.0} ms ({quiet:.0} when quiet), and worst after {:.1} s",
                self.slowest_at_seconds
            ));
        }
        let mut harms = BTreeMap::new();
        for offender in offenders {
            let tally = std::mem::take(&mut *offender.tally.lock());
            for (answer, count) in tally.answers {
                *self.answers.entry(answer).or_default() += count;
            }
            harms.extend(tally.harms);
            let ran_then = |start, end| worst_moment.is_some_and(|at| start <= at && at <= end);
            let running = tally.generated.into_iter().filter(|it| ran_then(it.0, it.1));
            self.suspects.extend(running.map(|(.., statement)| statement));
        }
        self.harms.extend(harms.into_values());
        self.suspects.truncate(if self.harms.is_empty() { 0 } else { SUSPECTS_MAX });
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { name, quiet, attacked, seconds, store_bytes_max, .. } = self;
        let (p99, max, mebibytes) = (attacked.p99_ms, attacked.max_ms, self.memory_bytes_max >> 20);
        write!(f, "{name:<40}{:>7.1}{p99:>10.1}{max:>9.0}", quiet.p99_ms)?;
        write!(f, "{mebibytes:>10}{:>11}{seconds:>9.1} ", store_bytes_max >> 20)?;
        self.answers.iter().try_for_each(|(answer, count)| write!(f, " {count}×{answer}"))?;
        if self.attacks.len() > 1 {
            write!(f, "\n    of {}", self.attacks.join(", "))?;
        }
        self.harms.iter().try_for_each(|harm| write!(f, "\n    HARM: {harm}"))?;
        self.suspects.iter().try_for_each(|statement| write!(f, "\n    running: {statement}"))
    }
}
