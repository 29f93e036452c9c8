//! Having a tenant's home say what a declared layout means, since that takes its catalog.

use std::sync::Arc;

use rookery_cluster::Cluster;
use rookery_layout::{Account, Declaration, PartitionId, Scheme};
use rookery_runtime::NodeId;
use rookery_transaction::Leader;

use crate::cutting::ask_home;
use crate::protocol::{Action, Request};

/// From any node. An error is one line for the operator, and nothing has changed.
/// `None` means that the home could not be asked just now.
pub async fn resolve_layout(
    cluster: &Cluster,
    account: Account,
    home: PartitionId,
    hints: &[NodeId],
    declaration: &Declaration,
    partitions: Vec<PartitionId>,
) -> Option<Result<Scheme, String>> {
    let action = Action::<()>::ResolveLayout(declaration.clone(), partitions);
    ask_home(cluster, home, hints, &Request { account, action }, |answer: Option<_>| answer).await
}

pub(crate) async fn answer(
    leader: &Arc<Leader>,
    account: Account,
    declaration: &Declaration,
    partitions: Vec<PartitionId>,
) -> Option<Result<Scheme, String>> {
    leader.await_schema().await.ok()?;
    let mut transaction = leader.begin(Some(account)).ok()?;
    let scheme = rookery_sql::resolve_layout(&mut transaction, declaration, partitions).await;
    // A deposed leader's catalog could lack a table that the operator has just made.
    transaction.confirm().await.ok()?;
    Some(scheme.map_err(|error| error.message.clone()))
}
