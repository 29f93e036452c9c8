//! How often each of a tenant's statements has run through this node, and for how long,
//! and how often it was aborted.
//!
//! A session remembers the counters of the texts that it has sent, so counting a statement is a hash
//! of its text and a few atomic operations. Only a text that is new to the session is normalised, and
//! takes the node's lock.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_backend::survey::{AbortCount, StatementStatistics};
use rookery_layout::TenantId;
use rookery_runtime::SharedEnv;
use rookery_syntax::{COMPARED_BYTES_MAX, Normalized, normalize};
use rookery_value::{Abort, Error};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::monitoring::status::{QUERY_BYTES_MAX, start_of};

const TENANT_STATEMENTS_MAX: usize = 1000;
const SESSION_TEXTS_MAX: usize = 200;
/// Beyond this, aborts are counted by their cause alone.
const TENANT_ABORTS_MAX: usize = 64;
/// What a statement takes besides its text.
const ENTRY_BYTES: usize = 160;
/// A tenant that has run nothing here from one sweep to the next is forgotten (R8).
const SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

pub struct Statistics {
    env: SharedEnv,
    bytes_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tenants: BTreeMap<TenantId, Table>,
    bytes: usize,
    is_sweeping: bool,
}

#[derive(Default)]
struct Table {
    by_id: BTreeMap<i64, Entry>,
    aborts: Vec<AbortCount>,
    bytes: usize,
    calls_at_last_sweep: u64,
}

struct Entry {
    query: Box<str>,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct Counters {
    calls: AtomicU64,
    rows: AtomicU64,
    total_nanos: AtomicU64,
    min_nanos: AtomicU64,
    max_nanos: AtomicU64,
    /// The bits of an `f64`.
    sum_of_squared_nanos: AtomicU64,
    /// Its entry is gone, so a session that still has it must ask again.
    is_dropped: AtomicBool,
}

/// One session's way to its tenant's counters.
pub struct Recorder {
    statistics: Arc<Statistics>,
    tenant: TenantId,
    /// In order.
    by_hash: SmallVec<[(u64, Arc<Counters>); 8]>,
}

impl Recorder {
    pub fn new(statistics: Arc<Statistics>, tenant: TenantId) -> Recorder {
        Recorder { statistics, tenant, by_hash: SmallVec::new() }
    }

    /// `text` is as the client `wrote` it, or has had its literals lifted, and so repeats more often.
    pub fn record(&mut self, text: &str, wrote: &str, took: Duration, rows: u64) {
        let hash = FxBuildHasher.hash_one(start_of(text, COMPARED_BYTES_MAX));
        if let Ok(place) = self.by_hash.binary_search_by_key(&hash, |it| it.0) {
            match &self.by_hash[place].1 {
                counters if !counters.is_dropped.load(Relaxed) => return counters.add(took, rows),
                _ => drop(self.by_hash.remove(place)),
            }
        }
        let normalized = normalize(wrote);
        let counters =
            rookery_budget::uncharged(|| self.statistics.enter(self.tenant, &normalized));
        counters.add(took, rows);
        if self.by_hash.len() == SESSION_TEXTS_MAX {
            self.by_hash.clear();
        }
        let place = self.by_hash.partition_point(|it| it.0 < hash);
        self.by_hash.insert(place, (hash, counters));
    }

    /// Counts an error once, if it is an abort.
    pub fn record_abort(&self, error: &mut Error, wrote: &str) {
        let Some(abort) = error.take_abort() else { return };
        let statement = normalize(wrote);
        rookery_budget::uncharged(|| {
            // This makes room, and has the tenant swept.
            self.statistics.enter(self.tenant, &statement);
            self.statistics.state.lock().count_abort(self.tenant, abort, &statement.text);
        });
    }
}

impl Counters {
    fn add(&self, took: Duration, rows: u64) {
        let nanos = took.as_nanos() as u64;
        if nanos < self.min_nanos.load(Relaxed) {
            self.min_nanos.fetch_min(nanos, Relaxed);
        }
        if nanos > self.max_nanos.load(Relaxed) {
            self.max_nanos.fetch_max(nanos, Relaxed);
        }
        let add_square = |bits| Some((f64::from_bits(bits) + (nanos as f64).powi(2)).to_bits());
        _ = self.sum_of_squared_nanos.fetch_update(Relaxed, Relaxed, add_square);
        self.total_nanos.fetch_add(nanos, Relaxed);
        self.rows.fetch_add(rows, Relaxed);
        self.calls.fetch_add(1, Relaxed);
    }
}

impl Statistics {
    pub fn new(env: SharedEnv, bytes_max: usize) -> Arc<Statistics> {
        Arc::new(Statistics { env, bytes_max, state: Mutex::default() })
    }

    pub fn of(&self, tenant: TenantId) -> Vec<StatementStatistics> {
        let state = self.state.lock();
        let entries = state.tenants.get(&tenant).into_iter().flat_map(|table| &table.by_id);
        let read = |(&id, Entry { query, counters }): (&i64, &Entry)| StatementStatistics {
            id,
            query: query.to_string(),
            calls: counters.calls.load(Relaxed),
            rows: counters.rows.load(Relaxed),
            total_nanos: counters.total_nanos.load(Relaxed),
            min_nanos: counters.min_nanos.load(Relaxed),
            max_nanos: counters.max_nanos.load(Relaxed),
            sum_of_squared_nanos: f64::from_bits(counters.sum_of_squared_nanos.load(Relaxed)),
        };
        entries.map(read).filter(|statement| statement.calls > 0).collect()
    }

    pub fn aborts_of(&self, tenant: TenantId) -> Vec<AbortCount> {
        self.state.lock().tenants.get(&tenant).map_or(Vec::new(), |table| table.aborts.clone())
    }

    pub fn reset(&self, tenant: TenantId) {
        let mut state = self.state.lock();
        state.bytes -= state.tenants.remove(&tenant).map_or(0, |table| table.bytes);
    }

    fn enter(self: &Arc<Self>, tenant: TenantId, statement: &Normalized) -> Arc<Counters> {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.is_sweeping, true) {
            self.env.spawn(self.clone().keep_sweeping());
        }
        state.enter(tenant, statement, self.bytes_max)
    }

    async fn keep_sweeping(self: Arc<Self>) {
        loop {
            self.env.sleep(SWEEP_INTERVAL).await;
            let mut state = self.state.lock();
            state.sweep();
            state.is_sweeping = !state.tenants.is_empty();
            if !state.is_sweeping {
                return;
            }
        }
    }
}

impl State {
    fn enter(
        &mut self,
        tenant: TenantId,
        statement: &Normalized,
        bytes_max: usize,
    ) -> Arc<Counters> {
        let table = self.tenants.get(&tenant);
        if let Some(entry) = table.and_then(|table| table.by_id.get(&statement.id)) {
            return entry.counters.clone();
        }
        if table.is_some_and(|table| table.by_id.len() >= TENANT_STATEMENTS_MAX) {
            self.trim(tenant);
        }
        // The tenant that keeps the most makes the room, so none can push out a modest one's.
        while self.bytes >= bytes_max
            && let Some((&largest, _)) = self.tenants.iter().max_by_key(|(_, table)| table.bytes)
        {
            self.trim(largest);
        }
        let counters = Arc::new(Counters { min_nanos: u64::MAX.into(), ..Counters::default() });
        let query = start_of(&statement.text, QUERY_BYTES_MAX).into();
        let (entry, table) =
            (Entry { query, counters: counters.clone() }, self.tenants.entry(tenant).or_default());
        table.bytes += entry.bytes();
        self.bytes += entry.bytes();
        table.by_id.insert(statement.id, entry);
        counters
    }

    fn count_abort(&mut self, tenant: TenantId, mut abort: Abort, statement: &str) {
        let Some(table) = self.tenants.get_mut(&tenant) else { return };
        let mut statement = start_of(statement, QUERY_BYTES_MAX);
        let is_listed =
            table.aborts.iter().any(|it| it.abort == abort && it.statement == statement);
        if !is_listed && table.aborts.len() >= TENANT_ABORTS_MAX {
            (abort.other_statement, statement) = (None, "");
        }
        match table.aborts.iter_mut().find(|it| it.abort == abort && it.statement == statement) {
            Some(listed) => listed.count += 1,
            None => {
                table.aborts.push(AbortCount { abort, statement: statement.to_owned(), count: 1 });
                table.bytes += ENTRY_BYTES + statement.len();
                self.bytes += ENTRY_BYTES + statement.len();
            }
        }
    }

    /// Drops the quarter of a tenant's statements that have run least often.
    fn trim(&mut self, tenant: TenantId) {
        let Some(table) = self.tenants.get_mut(&tenant) else { return };
        let calls = table.by_id.iter().map(|(&id, entry)| (entry.counters.calls.load(Relaxed), id));
        let mut calls = Vec::from_iter(calls);
        calls.sort_unstable();
        for (_, id) in &calls[..calls.len().div_ceil(4)] {
            let bytes = table.by_id.remove(id).map_or(0, |entry| entry.bytes());
            table.bytes -= bytes;
            self.bytes -= bytes;
        }
        if table.by_id.is_empty() {
            self.bytes -= table.bytes;
            self.tenants.remove(&tenant);
        }
    }

    fn sweep(&mut self) {
        self.tenants.retain(|_, table| {
            let calls = table.by_id.values().map(|entry| entry.counters.calls.load(Relaxed)).sum();
            std::mem::replace(&mut table.calls_at_last_sweep, calls) != calls
        });
        self.bytes = self.tenants.values().map(|table| table.bytes).sum();
    }
}

impl Entry {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.query.len()
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.counters.is_dropped.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MODEST: TenantId = TenantId(1);
    const GREEDY: TenantId = TenantId(2);

    fn run(state: &mut State, tenant: TenantId, text: &str, bytes_max: usize) -> Arc<Counters> {
        let counters = state.enter(tenant, &normalize(text), bytes_max);
        counters.add(Duration::from_millis(1), 1);
        counters
    }

    #[test]
    fn a_flood_of_statements_pushes_out_only_its_own_rare_ones() {
        for bytes_max in [usize::MAX, 50_000] {
            let mut state = State::default();
            let neighbours = run(&mut state, MODEST, "SELECT a", bytes_max);
            run(&mut state, GREEDY, "SELECT a", bytes_max);
            let frequent = run(&mut state, GREEDY, "SELECT a", bytes_max);
            for number in 0..3 * TENANT_STATEMENTS_MAX {
                run(&mut state, GREEDY, &format!("SELECT a{number}"), bytes_max);
                assert!(state.tenants[&GREEDY].by_id.len() <= TENANT_STATEMENTS_MAX);
                assert!(state.bytes - ENTRY_BYTES < bytes_max.saturating_add(QUERY_BYTES_MAX));
            }
            assert!(!neighbours.is_dropped.load(Relaxed) && !frequent.is_dropped.load(Relaxed));
        }
    }

    #[test]
    fn aborts_at_too_many_statements_are_still_counted_by_their_cause() {
        let mut state = State::default();
        run(&mut state, GREEDY, "SELECT a", usize::MAX);
        let abort = Abort { cause: rookery_value::AbortCause::StaleRead, other_statement: Some(7) };
        (0..1000).for_each(|number| state.count_abort(GREEDY, abort, &format!("SELECT a{number}")));
        let aborts = &state.tenants[&GREEDY].aborts;
        assert_eq!(aborts.len(), TENANT_ABORTS_MAX + 1);
        assert_eq!(aborts.iter().map(|it| it.count).sum::<u64>(), 1000);
        state.trim(GREEDY);
        assert_eq!((state.tenants.len(), state.bytes), (0, 0));
    }

    #[test]
    fn nothing_is_kept_of_a_tenant_that_was_idle_between_two_sweeps() {
        let mut state = State::default();
        run(&mut state, MODEST, "SELECT a", usize::MAX);
        state.sweep();
        run(&mut state, GREEDY, "SELECT a", usize::MAX);
        state.sweep();
        assert!(state.tenants.keys().eq([&GREEDY]));
        state.sweep();
        assert_eq!((state.tenants.len(), state.bytes), (0, 0));
    }
}
