//! What a tenant's partitions say of themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::{Cluster, RouteError};
use rookery_kv::{self as kv, IndexId, IndexSize};
use rookery_layout::{Layout, PartitionId};
use rookery_runtime::NodeId;
use rookery_transaction::{Counters, Revocations, Tally};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;
use crate::{Coordinator, Progress};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Report {
    pub layout: Arc<Layout>,
    /// Every partition of the layout, and `None` for one that could not be reached. Their tallies
    /// add up to the tenant's, since the home takes over that of a partition that leaves.
    pub partitions: Vec<(PartitionId, Option<(NodeId, PartitionReport)>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionReport {
    pub voters: Vec<NodeId>,
    pub used_bytes: u64,
    /// Those of them that count against the tenant's size.
    pub counted_bytes: u64,
    /// Sent by the present leader to new replicas.
    pub copied_bytes: u64,
    /// The commits under the present leader whose sessions were at its node, and the others.
    pub entered: (u64, u64),
    pub sizes: BTreeMap<IndexId, IndexSize>,
    pub tally: Tally,
    /// Of the move under way, at the home.
    pub progress: Progress,
    layout: Option<Arc<Layout>>,
}

impl Report {
    /// What counts against the tenant's size, or else a partition that did not answer.
    pub fn counted_bytes(&self) -> Result<u64, PartitionId> {
        self.partitions.iter().map(|(id, it)| Ok(it.as_ref().ok_or(*id)?.1.counted_bytes)).sum()
    }

    /// The tenant's counters, if every partition answered.
    pub fn tally(&self) -> Option<Tally> {
        self.partitions.iter().try_fold(Tally::default(), |mut sum, (_, reached)| {
            sum += reached.as_ref()?.1.tally;
            Some(sum)
        })
    }
}

pub(crate) async fn own(cluster: &Cluster, site: &CoordinatorState) -> kv::Result<PartitionReport> {
    let leader = &site.leader;
    cluster.await_members(leader).await;
    let (state, layout) = leader.settled_state().await?;
    Ok(PartitionReport {
        voters: state.members.voters.clone(),
        used_bytes: state.used_bytes(),
        counted_bytes: leader.counted_bytes(),
        copied_bytes: leader.meter().copied_bytes(),
        entered: leader.meter().entered(),
        sizes: state.index_sizes(),
        tally: state.tally,
        progress: site.pursuit.lock().progress.clone(),
        layout: Some(layout).filter(|layout| layout.home() == leader.partition()),
    })
}

/// With the part that is not encoded among the rest.
pub(crate) type AllRevocations = (rookery_transaction::Whereabouts, Revocations);

pub(crate) async fn withdraw_at(
    leader: &std::sync::Arc<rookery_transaction::Leader>,
    (whereabouts, more): AllRevocations,
) -> rookery_kv::Result<AllRevocations> {
    let all = leader.withdraw(&Revocations { whereabouts, ..more }).await?;
    Ok((all.whereabouts.clone(), all))
}

impl Coordinator {
    /// Returns `None` if the home cannot be reached within `patience`.
    pub async fn report(
        &self,
        home: PartitionId,
        hints: &[NodeId],
        patience: Duration,
    ) -> Option<Report> {
        let ask = async |partition| {
            let hints = if partition == home { hints } else { &[] };
            self.insist::<PartitionReport>(partition, hints, &Request::Report, patience).await
        };
        let own = ask(home).await?;
        let layout = own.1.layout.clone()?;
        let others = layout.partitions().into_iter().filter(|&partition| partition != home);
        let mut partitions =
            join_all(others.map(async |partition| (partition, ask(partition).await))).await;
        partitions.insert(0, (home, Some(own)));
        Some(Report { layout, partitions })
    }

    /// The counters to report for a tenant: as `known`, but none lower than was reported before.
    pub async fn raise_counters(
        &self,
        home: PartitionId,
        known: Counters,
        patience: Duration,
    ) -> Option<Counters> {
        Some(self.insist(home, &[], &Request::RaiseCounters(known), patience).await?.1)
    }

    /// Returns all that the partition has recorded, once `more` is among them.
    pub async fn withdraw(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        more: Revocations,
        patience: Duration,
    ) -> Option<Revocations> {
        if self.format() < rookery_runtime::format::Format::FIFTEEN {
            return Some(
                self.insist(partition, hints, &Request::Withdraw(more), patience).await?.1,
            );
        }
        let request = Request::WithdrawAlso(Box::new((more.whereabouts.clone(), more)));
        let (whereabouts, all): AllRevocations =
            self.insist(partition, hints, &request, patience).await?.1;
        Some(Revocations { whereabouts, ..all })
    }

    /// A leader that is deposed while it answers has a successor to ask.
    async fn insist<T: DeserializeOwned>(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        request: &Request,
        patience: Duration,
    ) -> Option<(NodeId, T)> {
        let deadline = self.env.now() + patience;
        loop {
            let patience = deadline - self.env.now();
            match self.locate(partition, hints, request, patience).await {
                Ok((node, Ok(answer))) => return Some((node, answer)),
                Err(RouteError::Gone) => return None,
                _ if patience.is_zero() => return None,
                _ => self.env.sleep(RETRY_PAUSE).await,
            }
        }
    }
}
