//! Doing what an idle tenant's first transaction would wait for, while its client is still busy with
//! the round trips before that. No answer depends on any of it.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Cluster;
use rookery_kv::SchemaVersion;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{NodeId, ServiceId};
use rookery_sql::Prepared;
use rookery_transaction::Leader;

use crate::protocol::{Action, Request};
use crate::step::Attachment;

/// From a gateway at which a client has logged in: has the home elect a leader and load its catalog.
pub fn wake(cluster: &Arc<Cluster>, account: Account, home: PartitionId, hints: &[NodeId]) {
    let is_busy = |leader: Arc<Leader>| leader.unused_for(cluster.env().now()).is_zero();
    if cluster.format() < Format::SIX || cluster.leader(home).is_some_and(is_busy) {
        return;
    }
    let request = format::encode_in(Format::SIX, &Request { account, action: Action::<()>::Wake });
    let (caller, hints) = (cluster.clone(), hints.to_vec());
    cluster.env().spawn(async move {
        _ = caller.call(home, &hints, ServiceId::Backend, request.into(), Duration::ZERO).await;
    });
}

pub(crate) async fn load_catalog(leader: &Arc<Leader>, account: Account) -> Option<()> {
    leader.await_schema().await.ok()?;
    let mut transaction = leader.begin(Some(account)).ok()?;
    leader.attachment::<Attachment>().cache.preload(&mut transaction).await.ok()
}

/// A client that has a statement described is about to run it. `schema` is no later than its catalog.
pub(crate) fn reserve_sequences(leader: &Arc<Leader>, prepared: &Prepared, schema: SchemaVersion) {
    for (id, rule) in prepared.default_sequences() {
        if leader.layout().home() == leader.partition() {
            leader.reserve_ahead(id, rule, schema);
        }
    }
}
