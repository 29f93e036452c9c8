//! Importing a snapshot whose partitions have since changed their leaders or their layout.
//!
//! Its views stay with the leaders that gave them out. So the importer begins beside the exporter, under
//! the layout of that time, and joins each other partition at whichever node has its view.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use rookery_kv::{self as kv, Transaction};
use rookery_layout::{Account, PartitionId};
use rookery_runtime::{Caller, NodeId};
use rookery_transaction::{GlobalTxnId, Leader};

use crate::two_phase::branches::{Branches, Mode};
use crate::two_phase::member::{Branch, Place};
use crate::two_phase::participant::Request;
use crate::{Coordinator, SEARCH_MAX, TenantTransaction};

impl Coordinator {
    /// The node that has a partition's view of this snapshot. `hints` are asked even if they are in another cell.
    pub async fn find_export(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        id: u128,
        account: Account,
    ) -> Option<NodeId> {
        let request = &Request::HasExport(id, account);
        let ask = |node| async move {
            matches!(self.ask_at(node, partition, request).await, Ok(Ok(true))).then_some(node)
        };
        let likely = Vec::from_iter(self.cluster.likely_leader(partition));
        let mut all = [&self.cluster.network().linked_ids(), hints, &[self.me()]].concat();
        all.sort_unstable();
        all.dedup();
        for nodes in [likely, all] {
            let answers = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
            let mut holders = answers.filter_map(std::future::ready);
            if let Ok(Some(node)) = self.env.timeout(SEARCH_MAX, holders.next()).await {
                return Some(node);
            }
        }
        None
    }

    /// The present or former leader on this node that has it.
    pub(crate) fn exporter(
        &self,
        partition: PartitionId,
        id: u128,
        account: Account,
    ) -> Option<Arc<Leader>> {
        let mut all = self.cluster.former_leaders(partition);
        all.extend(self.cluster.leader(partition));
        all.into_iter().find(|it| it.has_export(id, account))
    }

    /// Begins a transaction that reads this snapshot, if this node has it for `anchor`, and says at which leader.
    pub async fn begin_on_export(
        self: &Arc<Self>,
        anchor: PartitionId,
        id: u128,
        account: Account,
    ) -> kv::Result<Option<Box<(Arc<Leader>, TenantTransaction)>>> {
        let Some(leader) = self.exporter(anchor, id, account) else { return Ok(None) };
        let Some(mut begun) = leader.begin_on_export(id, None, account)? else { return Ok(None) };
        if begun.1.layout().is_whole() {
            return Ok(Some(Box::new((leader, begun.0.into()))));
        }
        let (schema, mut others) = (begun.0.schema_version()?, begun.1.layout().partitions());
        others.retain(|it| *it != anchor);
        let mut branches = Branches::new(self.site(&leader), self.clone(), Some(account), begun)?;
        (branches.mode, *branches.signals.schema.lock()) = (Mode::Snapshot, Some(schema));
        let (request, mut places) =
            (Request::JoinExport(id, branches.terms.owner, account), Vec::new());
        for partition in others {
            let Some(node) = self.find_export(partition, &[], id, account).await else {
                return Ok(None);
            };
            branches.members.insert(partition, Branch::new(Place::At(node)));
            places.push((node, partition));
        }
        // Only now does this node answer for it, if one of its parts asks.
        let transaction = TenantTransaction::from(branches);
        let joins = places.into_iter().map(|(node, it)| self.ask_at::<bool>(node, it, &request));
        let joined = try_join_all(joins).await.map_err(|_| kv::Error::LeaderLost)?;
        let joined = joined.into_iter().collect::<kv::Result<Vec<bool>>>()?;
        Ok((!joined.contains(&false)).then(|| Box::new((leader, transaction))))
    }

    /// [`Request::JoinExport`].
    pub(crate) fn join_export(
        self: &Arc<Self>,
        partition: PartitionId,
        caller: Caller,
        (id, owner, account): (u128, GlobalTxnId, Account),
    ) -> kv::Result<bool> {
        let Some(leader) = self.exporter(partition, id, account) else { return Ok(false) };
        let part = leader.begin_on_export(id, Some(owner), account)?;
        let budget = self.budget_for_guest(caller.node, Some(account));
        Ok(part.map(|(part, _)| self.site(&leader).admit_guest(caller, part, budget)).is_some())
    }
}
