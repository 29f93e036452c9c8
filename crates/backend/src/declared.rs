//! Having a tenant's home say what a declared layout means, since that takes its catalog.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Cluster;
use rookery_layout::{Account, Declaration, PartitionId, Scheme};
use rookery_runtime::{NodeId, ServiceId, format};
use rookery_sql::kv_error;
use rookery_transaction::Leader;

use crate::protocol::{Action, Request};

const SEARCH_MAX: Duration = Duration::from_secs(10);

/// From any node. An error is one line for the operator, and nothing has changed.
pub async fn resolve_layout(
    cluster: &Cluster,
    account: Account,
    home: PartitionId,
    hints: &[NodeId],
    declaration: &Declaration,
    partitions: Vec<PartitionId>,
) -> Result<Scheme, String> {
    let action = Action::<()>::ResolveLayout(declaration.clone(), partitions);
    let request = format::encode(&Request { account, action }).into();
    let reply = cluster.call(home, hints, ServiceId::Backend, request, SEARCH_MAX).await;
    let (_, reply) = reply.map_err(|_| "the database is not answering; try again".to_owned())?;
    format::decode(&reply).map_err(|error| error.to_string())?
}

pub(crate) async fn answer(
    leader: &Arc<Leader>,
    account: Account,
    declaration: &Declaration,
    partitions: Vec<PartitionId>,
) -> Result<Scheme, String> {
    let resolved = async {
        let mut transaction = leader.begin(Some(account)).map_err(kv_error)?;
        let scheme = rookery_sql::resolve_layout(&mut transaction, declaration, partitions).await;
        // A deposed leader's catalog could lack a table that the operator has just made.
        transaction.confirm().await.map_err(kv_error)?;
        scheme
    };
    resolved.await.map_err(|error| error.message.clone())
}
