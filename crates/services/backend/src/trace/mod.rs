//! A node's record of which rows its tenants' transactions touch.
//!
//! TRACE-1. Recording has a budget (`sampling`). Below it every transaction is sampled, and above
//!     it one in so many, chosen by chance. The others pay for a few atomic loads and one draw.
//! TRACE-2. Traces are bounded for each tenant and for the node, and the oldest part goes first.
//! TRACE-3. An idle tenant's trace is dropped: soon if it is too short to cut from, and else in minutes.
//!     One sweeper sees to that, and runs only while there are traces (ARCHITECTURE.md, R8).
//! TRACE-4. A trace holds keys. It is never logged or stored, and leaves only to be cut.

mod outline;
mod sampling;
mod traced;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_kv::SchemaVersion;
use rookery_layout::TenantId;
use rookery_partitioner::GraphSummary;
use rookery_partitioner::trace::{Lens, Recording, StatementId, Trace};
use rookery_runtime::{
    Caller, Moment, NodeId, Service, ServiceId, SharedEnv, SharedNetwork, format,
};
use rookery_sql::catalog::Catalog;
use serde_bytes::ByteBuf;

pub(crate) use outline::{kinships, outline};
use sampling::{Period, Rates};
pub(crate) use traced::Traced;

const TENANT_BYTES_MAX: usize = 32 << 20;
const NODE_BYTES_MAX: usize = 64 << 20;
const SUMMARIES_BYTES_MAX: usize = 64 << 20;
const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_SPAN: Duration = Duration::from_secs(60);
const AGE_MAX: Duration = Duration::from_secs(600);
const STATEMENTS_MAX: usize = 256;
const STATEMENT_CHARS_MAX: usize = 160;

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const IDLE_MAX: Duration = Duration::from_secs(300);
const SHORT_IDLE_MAX: Duration = Duration::from_secs(15);
const SHORT_SAMPLES: usize = 50;
/// A trace is fetched in pieces, since a link that carries it carries heartbeats too.
const CHUNKS_PER_REPLY: usize = 8;

pub(crate) struct Traces {
    env: SharedEnv,
    is_on: bool,
    rates: Rates,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tenants: BTreeMap<TenantId, Tail>,
    bytes: usize,
    period: Period,
    sweeping: bool,
}

/// The latest of one tenant's samples.
#[derive(Default)]
struct Tail {
    lens: Option<(SchemaVersion, Arc<Lens>)>,
    statements: BTreeMap<StatementId, String>,
    /// Each with the time of its first sample.
    chunks: VecDeque<(Moment, Vec<u8>)>,
    chunks_dropped: usize,
    bytes: usize,
    samples: usize,
    last_used: Moment,
    /// Of earlier traces, at the node that has cut the tenant, and its size in bytes.
    summary: Option<(Arc<GraphSummary>, usize)>,
}

/// A transaction that is being recorded.
pub(crate) struct Sample {
    traces: Arc<Traces>,
    tenant: TenantId,
    weight: u32,
    /// Of an older schema, or none, until a transaction that has seen the present one commits.
    lens: Option<(SchemaVersion, Arc<Lens>)>,
    recording: Recording,
}

impl Traces {
    pub fn new(env: SharedEnv, is_on: bool) -> Arc<Traces> {
        Arc::new(Traces { env, is_on, rates: Rates::default(), state: Mutex::default() })
    }

    pub fn sample(self: &Arc<Self>, tenant: TenantId) -> Option<Box<Sample>> {
        let weight = self.rates.one_in(tenant);
        if !self.is_on || weight > 1 && !self.env.random_u64().is_multiple_of(weight.into()) {
            return None;
        }
        let lens = self.state.lock().tenants.get(&tenant).and_then(|tail| tail.lens.clone());
        let (traces, recording) = (self.clone(), Recording::with_room());
        Some(Box::new(Sample { traces, tenant, weight, lens, recording }))
    }

    pub fn summary(&self, tenant: TenantId) -> Option<Arc<GraphSummary>> {
        Some(self.state.lock().tenants.get(&tenant)?.summary.as_ref()?.0.clone())
    }

    /// If there is no room, the other tenants lose theirs, the largest first.
    pub fn keep_summary(&self, tenant: TenantId, summary: GraphSummary) {
        let (bytes, mut state) = (summary.memory_bytes(), self.state.lock());
        let Some(tail) = state.tenants.get_mut(&tenant) else { return };
        tail.summary = Some((Arc::new(summary), bytes));
        let size = |tail: &Tail| tail.summary.as_ref().map_or(0, |it| it.1);
        let mut tails =
            Vec::from_iter(state.tenants.iter_mut().filter(|it| it.1.summary.is_some()));
        tails.sort_by_key(|(id, tail)| (**id != tenant, size(tail)));
        let mut kept = 0;
        for (_, tail) in tails {
            kept += size(tail);
            tail.summary.take_if(|_| kept > SUMMARIES_BYTES_MAX);
        }
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            self.env.sleep(SWEEP_INTERVAL).await;
            let (now, mut state) = (self.env.now(), self.state.lock());
            state.tenants.retain(|_, tail| tail.age(now));
            state.bytes = state.tenants.values().map(|tail| tail.bytes).sum();
            if now - state.period.start > SWEEP_INTERVAL {
                self.rates.record_all();
            }
            if state.tenants.is_empty() {
                return state.sweeping = false;
            }
        }
    }
}

impl State {
    /// Takes from the longest traces first, and enough that it need not be done again soon.
    fn make_room(&mut self) {
        let mut tails: Vec<_> = self.tenants.values_mut().collect();
        tails.sort_by_key(|tail| std::cmp::Reverse(tail.bytes));
        for tail in tails {
            let kept = tail.bytes - tail.bytes / 8;
            while tail.bytes > 0 && tail.bytes >= kept {
                self.bytes -= tail.drop_oldest();
            }
            if self.bytes < NODE_BYTES_MAX - NODE_BYTES_MAX / 32 {
                return;
            }
        }
    }
}

impl Tail {
    fn append(&mut self, sample: &Sample, now: Moment, at_ms: i64) {
        let is_open = |(since, chunk): &(Moment, Vec<u8>)| {
            chunk.len() < CHUNK_BYTES && now - *since < CHUNK_SPAN
        };
        if !self.chunks.back().is_some_and(is_open) {
            self.change_newest(Vec::shrink_to_fit);
            self.chunks.push_back((now, Vec::new()));
        }
        self.change_newest(|chunk| sample.recording.append_to(chunk, at_ms, sample.weight));
        self.samples += 1;
        while self.bytes > TENANT_BYTES_MAX {
            self.drop_oldest();
        }
    }

    fn change_newest(&mut self, change: impl FnOnce(&mut Vec<u8>)) {
        if let Some((_, chunk)) = self.chunks.back_mut() {
            self.bytes -= chunk.capacity();
            rookery_budget::uncharged(|| change(chunk));
            self.bytes += chunk.capacity();
        }
    }

    /// Returns the bytes freed.
    fn drop_oldest(&mut self) -> usize {
        let Some((_, chunk)) = self.chunks.pop_front() else { return 0 };
        self.chunks_dropped += 1;
        self.bytes -= chunk.capacity();
        chunk.capacity()
    }

    /// Drops what is too old, and says whether the rest is worth keeping.
    fn age(&mut self, now: Moment) -> bool {
        while self.chunks.front().is_some_and(|(since, _)| now - *since > AGE_MAX) {
            self.drop_oldest();
        }
        now - self.last_used < if self.samples < SHORT_SAMPLES { SHORT_IDLE_MAX } else { IDLE_MAX }
    }
}

impl Sample {
    fn name_statement(&mut self, text: &str) {
        let id = StatementId::of(text);
        self.recording.statement = id;
        let mut state = self.traces.state.lock();
        let Some(Tail { statements, .. }) = state.tenants.get_mut(&self.tenant) else { return };
        if !statements.contains_key(&id) {
            // Those that are still in use come straight back.
            if statements.len() >= STATEMENTS_MAX {
                statements.clear();
            }
            let words = text.split_whitespace().flat_map(|word| word.chars().chain([' ']));
            let text: String = words.take(STATEMENT_CHARS_MAX).collect();
            statements.insert(id, text.trim_end().to_owned());
        }
    }

    /// For a transaction that has committed, having run with `catalog`.
    fn keep(&self, version: SchemaVersion, catalog: &Catalog) {
        let is_stale = self.lens.as_ref().is_none_or(|lens| lens.0 < version);
        let lens = is_stale.then(|| (version, Arc::new(Lens::new(&outline(catalog)))));
        let traces = &self.traces;
        let (now, at_ms) = (traces.env.now(), traces.env.wall_clock().0 / 1000);
        let mut state = traces.state.lock();
        state.period.count(self.tenant, self.recording.calls(), self.weight);
        traces.rates.review(&mut state.period, now);
        let tail = state.tenants.entry(self.tenant).or_default();
        let bytes_before = tail.bytes;
        tail.last_used = now;
        tail.lens = lens.or(tail.lens.take());
        if !self.recording.is_empty() && !self.recording.is_bulk() {
            tail.append(self, now, at_ms);
        }
        let bytes_after = tail.bytes;
        state.bytes = state.bytes + bytes_after - bytes_before;
        if state.bytes > NODE_BYTES_MAX {
            state.make_room();
        }
        if !std::mem::replace(&mut state.sweeping, true) {
            traces.env.spawn(traces.clone().sweep());
        }
    }
}

/// Answers a tenant, the number of a chunk and a limit on bytes with a piece of trace, and the number to ask for next.
impl Service for Traces {
    fn answer(&self, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok((tenant, from, bytes_max)) =
                format::decode::<(TenantId, usize, usize)>(&request)
            else {
                return Bytes::new();
            };
            let (mut piece, mut next) = (Trace::default(), None);
            if let Some(tail) = self.state.lock().tenants.get(&tenant) {
                let first = tail.chunks.len().saturating_sub(bytes_max / CHUNK_BYTES);
                let start =
                    if from == 0 { first } else { from.saturating_sub(tail.chunks_dropped) };
                piece.is_cut_short = first > 0 || tail.bytes > TENANT_BYTES_MAX - 4 * CHUNK_BYTES;
                let chunks = tail.chunks.iter().skip(start).take(CHUNKS_PER_REPLY);
                piece.chunks = chunks.map(|(_, chunk)| ByteBuf::from(&chunk[..])).collect();
                let end = start.saturating_add(CHUNKS_PER_REPLY);
                if end < tail.chunks.len() {
                    next = Some(tail.chunks_dropped + end);
                } else {
                    piece.statements.clone_from(&tail.statements);
                }
            }
            format::encode(&(piece, next)).into()
        })
    }
}

/// As much of a node's trace as it gives. A cut can do without the rest, so nothing is waited for.
pub(crate) async fn fetch(
    network: &SharedNetwork,
    node: NodeId,
    tenant: TenantId,
    bytes_max: usize,
) -> Trace {
    let (mut trace, mut next) = (Trace::default(), Some(0_usize));
    while let Some(from) = next {
        let reply =
            network.call(node, ServiceId::Trace, format::encode(&(tenant, from, bytes_max)).into());
        let Ok(Ok(reply)) = reply.await.map(|it| format::decode::<(Trace, _)>(&it)) else { break };
        trace.chunks.extend(reply.0.chunks);
        trace.is_cut_short |= reply.0.is_cut_short;
        (trace.statements, next) = (reply.0.statements, reply.1);
    }
    trace
}
