//! What a database that is rewound keeps of its present, since that belongs to its URL and not to its rows.
//!
//! No login that has been ended comes back: a role has the password of the role that has its name now, or none.
//! And no id of a transaction is given out again, so that none's outcome is taken for another's.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Cluster;
use rookery_kv::Transaction;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::{Caller, NodeId, ServiceId, format};
use rookery_sql::Logins;
use rookery_transaction::Leader;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Backend;
use crate::protocol::{Action, Request};

const SEARCH_MAX: Duration = Duration::from_secs(10);

/// From format 9 on.
#[derive(Serialize, Deserialize)]
pub struct Heritage {
    logins: Logins,
    last_id: u64,
}

#[derive(Serialize, Deserialize)]
pub enum HeritageAction {
    Bequeath,
    Inherit { heritage: Heritage, owner: String },
}

type Home = (Account, (PartitionId, Vec<NodeId>));

/// From any node, once `former` is fenced and before `heir` is served. `None` means that it should be tried again.
pub async fn hand_down(cluster: &Cluster, former: Home, heir: Home, owner: String) -> Option<()> {
    let heritage = ask(cluster, former, HeritageAction::Bequeath).await?;
    ask(cluster, heir, HeritageAction::Inherit { heritage, owner }).await
}

async fn ask<T: DeserializeOwned>(
    cluster: &Cluster,
    (account, (home, hints)): Home,
    action: HeritageAction,
) -> Option<T> {
    let request = format::encode(&Request { account, action: Action::<()>::Heritage(action) });
    let reply = cluster.call(home, &hints, ServiceId::Backend, request.into(), SEARCH_MAX).await;
    format::decode(&reply.ok()?.1).ok()?
}

async fn read(leader: &Arc<Leader>) -> Option<Heritage> {
    leader.await_schema().await.ok()?;
    let mut transaction = leader.begin(None).ok()?;
    let logins = Logins::read(&mut transaction).await.ok()?;
    let last_id = transaction.unique_id().ok()?;
    transaction.confirm().await.ok()?;
    Some(Heritage { logins, last_id })
}

impl Backend {
    pub(crate) async fn answer_rewind(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        action: HeritageAction,
    ) -> Vec<u8> {
        let Ok(Some(own)) = self.examine(account, Box::pin(read(leader)).as_mut()).await else {
            return format::encode(&None::<()>);
        };
        match action {
            HeritageAction::Bequeath => format::encode(&Some(own)),
            HeritageAction::Inherit { heritage, owner } => format::encode(
                &self.inherit((leader, caller), account, [own, heritage], &owner).await,
            ),
        }
    }

    async fn inherit(
        &self,
        (leader, caller): (&Arc<Leader>, &Caller),
        account: Account,
        [own, heritage]: [Heritage; 2],
        owner: &str,
    ) -> Option<()> {
        leader.skip_ids_through(heritage.last_id).await.ok()?;
        for statement in own.logins.changes_to(&heritage.logins, owner) {
            let mut step = self.own_statement(None, &statement);
            step.session.user = owner;
            self.take_own_step(leader, caller, account, &step).await.result.ok()?;
        }
        Some(())
    }
}
