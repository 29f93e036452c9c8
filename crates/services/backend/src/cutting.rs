//! Having a tenant's home gather its schema, sizes and traces, and hand them to the cutter.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rookery_cluster::{Cluster, RouteError};
use rookery_coordinator::Report;
use rookery_kv::{self as kv, Transaction};
use rookery_layout::{Account, PartitionId};
use rookery_partitioner::folding::Folding;
use rookery_partitioner::schema::Schema;
use rookery_partitioner::{self as cutter, Answer, Cut, Goal, RowKey};
use rookery_runtime::{NodeId, ServiceId, format};
use rookery_sql::catalog::Catalog;
use rookery_sql::kv_error;
use rookery_transaction::Leader;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::protocol::{Action, Request};
use crate::{Backend, trace};

const SEARCH_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Of all traces together, which bounds the cutter's time and memory.
const TRACE_BYTES_MAX: usize = 96 << 20;
/// How many foreign keys are followed beyond the rows that were traced.
const HOPS_MAX: usize = 3;
const SUBTABLES_SEARCHED_MAX: usize = 16;
const NOT_ANSWERING: &str = "the database is not answering; try again";

/// Runs [`rookery_partitioner::answer`] wherever a crash of it is harmless. It may block.
pub type Cutter = fn(&cutter::Request) -> Result<Answer, String>;

/// From any node. An error is one line for the operator. Either way, nothing has changed yet.
pub async fn cut_by_workload(
    cluster: &Cluster,
    account: Account,
    home: PartitionId,
    hints: &[NodeId],
    goal: Goal,
) -> Result<Cut, String> {
    let request = Request { account, action: Action::Cut(goal) };
    let unless_silent = |answer: Result<Cut, String>| {
        Some(answer).filter(|it| !it.as_ref().is_err_and(|it| it == NOT_ANSWERING))
    };
    ask_home(cluster, home, hints, &request, unless_silent).await.ok_or(NOT_ANSWERING)?
}

/// For a request that changes nothing. It is put to one leader after another, until `accept` takes an answer.
pub(crate) async fn ask_home<A: DeserializeOwned, T>(
    cluster: &Cluster,
    home: PartitionId,
    hints: &[NodeId],
    request: &Request<Action<()>>,
    accept: impl Fn(A) -> Option<T>,
) -> Option<T> {
    let (env, request, mut give_up) = (cluster.env(), Bytes::from(format::encode(request)), None);
    loop {
        match cluster.call(home, hints, ServiceId::Backend, request.clone(), SEARCH_MAX).await {
            Ok((_, reply)) => {
                if let Some(answer) = format::decode(&reply).ok().and_then(&accept) {
                    return Some(answer);
                }
            }
            Err(RouteError::Lost) => {}
            Err(RouteError::Gone | RouteError::Unavailable) => return None,
        }
        if env.now() >= *give_up.get_or_insert(env.now() + SEARCH_MAX) {
            return None;
        }
        env.sleep(RETRY_PAUSE).await;
    }
}

impl Backend {
    pub(crate) async fn cut(
        &self,
        leader: &Arc<Leader>,
        account: Account,
        goal: Goal,
    ) -> Result<Cut, String> {
        let cutter = self.cutter.lock().await;
        let rows = read_catalog(leader, account).await.map_err(|error| match error {
            error if error.is_leader_gone() => NOT_ANSWERING.into(),
            error => kv_error(error).message.clone(),
        })?;
        let catalog = Catalog::decode(&rows).map_err(|it| it.message.clone())?;
        let mut schema = trace::outline(&catalog);
        let report =
            self.coordinator.report(leader.partition(), &leader.voters(), SEARCH_MAX).await;
        let report = report.ok_or(NOT_ANSWERING)?;
        add_sizes(&mut schema, &report)?;
        // A trace stays where it was made, so those who used to lead may have some too.
        let reports = report.partitions.iter().filter_map(|(_, reached)| reached.as_ref());
        let leaders: BTreeSet<_> = reports.clone().map(|it| it.0).collect();
        let nodes: BTreeSet<_> = reports.flat_map(|it| it.1.voters.iter().copied()).collect();
        let bytes_max = TRACE_BYTES_MAX / leaders.len();
        let fetch = |node| trace::fetch(&self.network, node, account.tenant, bytes_max);
        let traces = join_all(nodes.into_iter().map(fetch)).await;
        let folding = Folding::new(schema, trace::kinships(&catalog), &report.layout.scheme);
        let fold = move || {
            (folding.schema(), traces.into_iter().map(|it| folding.trace(it)).collect(), folding)
        };
        let (schema, traces, folding): (_, _, Folding) = self.env.offload(fold).await;
        let (present, rows, may_want, with_metis) =
            (folding.scheme(report.layout.scheme.clone()), Vec::new(), true, true);
        let summary = (goal != Goal::Review).then(|| self.traces.summary(account.tenant)).flatten();
        let summary =
            self.env.offload(|| summary.map(Arc::unwrap_or_clone).unwrap_or_default()).await;
        let mut request =
            cutter::Request { schema, traces, rows, may_want, present, goal, with_metis, summary };
        let (cut, mut hops) = (*cutter, 0);
        loop {
            let answer;
            (answer, request) = self.env.offload(move || (cut(&request), request)).await;
            match answer {
                Ok(Answer::Cut(mut cut)) => {
                    if let Some(summary) = cut.summary.take() {
                        self.traces.keep_summary(account.tenant, summary);
                    }
                    match cut.is_new {
                        true => folding.unfold(&mut cut.scheme),
                        false => cut.scheme.placements = report.layout.scheme.placements.clone(),
                    }
                    return Ok(*cut);
                }
                Ok(Answer::Wants(keys)) => {
                    request.rows.extend(self.find_rows(&report, &folding, keys).await?);
                    hops += 1;
                    request.may_want = hops < HOPS_MAX;
                }
                Err(error) if std::mem::take(&mut request.with_metis) => {
                    tracing::warn!(tenant = %account.tenant, error, "cutting again without METIS");
                }
                Err(error) => {
                    return Err(format!("the cutter failed, and nothing changed: {error}"));
                }
            }
        }
    }
}

impl Backend {
    /// A row that a model lacks may be in another subtable.
    async fn find_rows(
        &self,
        report: &Report,
        folding: &Folding,
        keys: Vec<RowKey>,
    ) -> Result<Vec<(RowKey, ByteBuf)>, String> {
        let rows = self.coordinator.glance(&report.layout, &keys).await;
        let mut found = Vec::from_iter(keys.into_iter().zip(rows.map_err(|_| NOT_ANSWERING)?));
        for model in BTreeSet::from_iter(found.iter().map(|it| it.0.0)) {
            for twin in folding.twins(model).into_iter().take(SUBTABLES_SEARCHED_MAX) {
                let missing = Vec::from_iter(
                    found.iter_mut().filter(|it| it.0.0 == model && it.1.is_empty()),
                );
                let keys = Vec::from_iter(missing.iter().map(|it| (twin, it.0.1.clone())));
                let rows = self
                    .coordinator
                    .glance(&report.layout, &keys)
                    .await
                    .map_err(|_| NOT_ANSWERING)?;
                missing
                    .into_iter()
                    .zip(rows)
                    .for_each(|(it, row)| it.1 = folding.row(twin, &row).into());
            }
        }
        Ok(found)
    }
}

async fn read_catalog(leader: &Arc<Leader>, account: Account) -> kv::Result<Vec<kv::Pair>> {
    leader.await_schema().await?;
    let mut transaction = leader.begin(Some(account))?;
    let (_, rows) = transaction.read_catalog().await?;
    transaction.confirm().await.map(|()| rows)
}

/// Every partition must have answered, or a large table could pass for one small enough to copy.
fn add_sizes(schema: &mut Schema, report: &Report) -> Result<(), String> {
    for (partition, reached) in &report.partitions {
        let (_, reached) = reached.as_ref().ok_or(NOT_ANSWERING)?;
        for index in schema.tables.iter_mut().flat_map(|table| &mut table.indexes) {
            let counts = *partition == report.layout.home() || !report.layout.is_copied(index.id);
            if let Some(size) = reached.sizes.get(&index.id).filter(|_| counts) {
                index.size.rows += size.rows;
                index.size.bytes += size.bytes;
            }
        }
    }
    Ok(())
}
