//! One tenant's open loop: when its transactions are due, and how long each took from then.
//!
//! Arrivals are a Poisson process at the tenant's peak, thinned to the shape of its class. The next
//! free connection takes each. One that is given up, or whose outcome is unknown, is a miss.

use std::f64::consts::TAU;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::roll::{Class, Tenant};
use crate::driver::{Attempt, Client};
use crate::laps::{Laps, Stage};

/// No transaction is pursued for longer. Every miss is counted as having taken so long.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// A flood's backlog would otherwise outlast the run.
const FLOOD_PATIENCE: Duration = Duration::from_millis(500);
/// How long after the end a transaction may still be unanswered.
const ANSWER_GRACE: Duration = Duration::from_secs(120);
/// A connection with nothing to do for this long may hang up.
const REST_MIN: Duration = Duration::from_secs(1);
/// Pools stay open this long after the end, so that their closing delays nobody.
const LINGER: Duration = Duration::from_millis(200);
/// Of its peak, what a tenant sends when it is at its quietest.
const TROUGH: f64 = 0.1;
const SURGE_FACTOR: f64 = 6.0;
const VISIT_INTERVAL_SECONDS: f64 = 120.0;

/// The share of its peak that a tenant of a class sends, at a share of the time from the start to the end.
pub type Script = fn(Class, f64) -> f64;

#[derive(Clone, Copy)]
pub struct Clock {
    pub begun: Instant,
    /// The end of the warm-up.
    pub start: Instant,
    pub end: Instant,
    pub begun_unix: Duration,
    pub day: Duration,
    /// Until then, tenants with a level rate send a sixth of it.
    pub surge: Option<Instant>,
    /// Those tenants follow this instead.
    pub script: Option<Script>,
    /// After this a transaction is given up.
    pub patience: Duration,
}

/// One transaction that was due while measuring.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    /// When it was due, from the start.
    pub second: u16,
    pub micros: u32,
    pub is_done: bool,
    /// How late this program sent it, though a connection was free.
    pub lag_micros: u32,
    pub laps: Laps,
}

pub struct Traffic {
    class: Class,
    peak_tps: f64,
    seed: u64,
    clock: Clock,
    arrivals: Mutex<(Instant, SmallRng)>,
}

impl Traffic {
    pub fn new(tenant: &Tenant, clock: Clock) -> Arc<Traffic> {
        let Tenant { class, peak_tps, seed, .. } = *tenant;
        let arrivals = Mutex::new((clock.begun, SmallRng::seed_from_u64(seed)));
        Arc::new(Traffic { class, peak_tps, seed, clock, arrivals })
    }

    pub async fn send(self: Arc<Self>, clients: Vec<impl Client>) -> Result<Vec<Sample>> {
        let mut running = JoinSet::new();
        for client in clients {
            running.spawn(self.clone().keep_busy(client));
        }
        let (mut samples, deadline) = (Vec::new(), self.clock.end + ANSWER_GRACE);
        while let Some(ended) =
            timeout_at(deadline, running.join_next()).await.context("no answer came")?
        {
            samples.extend(ended??);
        }
        Ok(samples)
    }

    async fn keep_busy(self: Arc<Self>, mut client: impl Client) -> Result<Vec<Sample>> {
        let patience =
            if self.class == Class::Flooding { FLOOD_PATIENCE } else { self.clock.patience };
        let mut samples = Vec::new();
        while let Some(due) = self.next_arrival() {
            let idle = due.saturating_duration_since(Instant::now());
            if idle > REST_MIN && self.class == Class::Waking {
                client.hang_up();
            }
            let mut lag_micros = 0;
            if !idle.is_zero() {
                sleep_until(due).await;
                lag_micros = due.elapsed().as_micros() as u32;
            }
            let (request, queued) = (client.next_request(), due.elapsed());
            let (mut attempt, mut attempts) = (Attempt::Refused, 0);
            while attempt == Attempt::Refused && due.elapsed() < patience {
                attempt = client.attempt(&request).await?;
                attempts += 1;
            }
            // Orders deadlock now and then, and the time of their retries counts. The transactions
            // of a shop cannot, so whatever turns one away is a refusal.
            let was_refused = attempts > 1 && self.class != Class::Orders;
            let is_done = attempt == Attempt::Done;
            let took = if is_done && !was_refused { due.elapsed().min(PATIENCE) } else { PATIENCE };
            let mut laps = client.take_laps();
            laps.add(Stage::Queue, queued);
            if let Some(since) = due.checked_duration_since(self.clock.start) {
                let (second, micros) = (since.as_secs() as u16, took.as_micros() as u32);
                samples.push(Sample { second, micros, is_done, lag_micros, laps });
            }
        }
        if self.class != Class::Waking {
            sleep_until(self.clock.end + LINGER).await;
        }
        Ok(samples)
    }

    fn next_arrival(&self) -> Option<Instant> {
        let (last, random) = &mut *self.arrivals.lock();
        loop {
            let gap_seconds = -(1.0 - random.random::<f64>()).ln() / self.peak_tps;
            *last = last.checked_add(Duration::try_from_secs_f64(gap_seconds).ok()?)?;
            if *last >= self.clock.end {
                return None;
            }
            if random.random_bool(self.busyness(*last)) {
                return Some(*last);
            }
        }
    }

    /// The share of its peak that the tenant sends at that moment.
    fn busyness(&self, moment: Instant) -> f64 {
        let unix = self.clock.begun_unix + (moment - self.clock.begun);
        let time_of_day = unix.div_duration_f64(self.clock.day).fract();
        match self.class {
            Class::Daily => {
                // Half of them have their noon at midnight, and no two are quite alike.
                let shift = (self.seed % 2) as f64 / 2.0 + (self.seed % 101) as f64 / 1000.0;
                TROUGH.max((TAU * (time_of_day + shift)).sin())
            }
            Class::Peaking if !(0.2..0.3).contains(&time_of_day) => TROUGH,
            Class::Waking => {
                let mut dice = SmallRng::seed_from_u64(self.seed ^ unix.as_secs());
                f64::from(dice.random_bool(1.0 / VISIT_INTERVAL_SECONDS))
            }
            Class::Claiming => f64::from(moment >= self.clock.start),
            _ if self.clock.surge > Some(moment) => 1.0 / SURGE_FACTOR,
            class => self.clock.script.map_or(1.0, |script| {
                let Clock { start, end, .. } = self.clock;
                script(class, (moment - start).div_duration_f64(end - start))
            }),
        }
    }
}
