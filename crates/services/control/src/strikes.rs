//! Tells the operator which tenant has met which limit: a line in the log, and a counter.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{Moment, SharedEnv};

/// For one tenant and limit. The line says how often it has struck in all.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Beyond this many pairs of tenant and limit, the one that struck longest ago is forgotten.
const SERIES_MAX: usize = 1000;

pub struct Strikes {
    env: SharedEnv,
    /// By database and limit.
    series: Mutex<BTreeMap<(String, String), Series>>,
}

struct Series {
    count: u64,
    logged_at: Moment,
}

impl Strikes {
    pub(crate) fn new(env: SharedEnv) -> Strikes {
        Strikes { env, series: Mutex::default() }
    }

    /// `limit` is a fixed name. It must not hold anything that a customer wrote.
    pub fn note(&self, database: &str, limit: &str) {
        let (now, key) = (self.env.now(), (database.to_owned(), limit.to_owned()));
        let mut all = self.series.lock();
        if all.len() >= SERIES_MAX && !all.contains_key(&key) {
            let oldest = all.iter().min_by_key(|(_, it)| it.logged_at).map(|it| it.0.clone());
            oldest.map(|oldest| all.remove(&oldest));
        }
        let series = all.entry(key).or_insert(Series { count: 0, logged_at: now });
        series.count += 1;
        if series.count == 1 || now - series.logged_at >= LOG_INTERVAL {
            series.logged_at = now;
            let count = series.count;
            drop(all);
            tracing::warn!(database, limit, count, "a database has met a limit");
        }
    }

    /// Each database and limit, and how often it has struck.
    pub(crate) fn counts(&self) -> Vec<(String, String, u64)> {
        let all = self.series.lock();
        all.iter().map(|((name, limit), it)| (name.clone(), limit.clone(), it.count)).collect()
    }
}
