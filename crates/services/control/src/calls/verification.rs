//! Comparing replicas on an operator's word, and telling of the differences that any check has found.

use std::time::Duration;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_runtime::{CellId, NodeId};
use rookery_transaction::Difference;

use super::REPORT_PATIENCE;
use crate::api::{Verification, Verify};
use crate::node::agent::Agent;
use crate::{Control, Result, directory_of};

/// From the end of one routine check of a partition to the beginning of the next.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);

impl Control {
    pub async fn verify_database(&self, name: &str, order: Verify) -> Result<Verification> {
        let record = self.current(name).await?;
        record.visitors().iter().for_each(|node| self.cluster.network().introduce(node));
        self.verify(record.serving().map(|it| (it.id, it.holders().collect())).collect(), order)
            .await
    }

    /// That of this node's cell.
    pub async fn verify_directory(&self, order: Verify) -> Result<Verification> {
        let directory = directory_of(self.cell().unwrap_or(CellId::FIRST));
        self.verify(vec![(directory, Vec::new())], order).await
    }

    async fn verify(
        &self,
        partitions: Vec<(PartitionId, Vec<NodeId>)>,
        order: Verify,
    ) -> Result<Verification> {
        let turn = async |(partition, hints): &(PartitionId, Vec<NodeId>)| {
            let begins = !order.begun.contains(&partition.0);
            (
                *partition,
                begins,
                self.cluster.verify(*partition, hints, begins, REPORT_PATIENCE).await,
            )
        };
        let mut all = Verification { done: true, ..Verification::default() };
        for (partition, begins, pass) in join_all(partitions.iter().map(&turn)).await {
            all.begun.extend((pass.is_ok() || !begins).then_some(partition.0));
            all.done &= pass.as_ref().is_ok_and(|it| it.is_done);
            let Ok(pass) = pass else {
                all.waiting_for =
                    Some(format!("a leader of partition {} that can commit", partition.0));
                continue;
            };
            all.bytes += pass.bytes;
            let silent = pass.silent.first().map(|&it| format!("node {}", self.agent.name_of(it)));
            all.waiting_for = silent.or(all.waiting_for);
            all.differences.extend(
                pass.differences.iter().map(|it| self.agent.describe_difference(partition, it)),
            );
        }
        Ok(all)
    }
}

impl Agent {
    /// An alert for each difference that a replica here has on record.
    pub async fn difference_alerts(&self) -> Vec<String> {
        let differences = self.cluster.differences().await;
        differences.iter().map(|(partition, it)| self.describe_difference(*partition, it)).collect()
    }

    fn describe_difference(&self, partition: PartitionId, difference: &Difference) -> String {
        let mut tenants = [self.mirror.tenants(), self.mirror.departures()].concat().into_iter();
        let owner =
            match tenants.find(|record| record.partitions.iter().any(|it| it.id == partition)) {
                Some(record) if record.is_dropped() => {
                    format!("the dropped database {:?}", record.given_name())
                }
                Some(record) => format!("database {:?}", record.name),
                None if partition.is_directory() => "the directory".into(),
                None => "an unknown database".into(),
            };
        match difference {
            Difference::Replicas { at, nodes } => {
                let mut names = Vec::from_iter(nodes.iter().map(|&node| self.name_of(node)));
                names.sort();
                format!(
                    "The replicas of partition {} of {owner} differed at entry {}: no majority agreed with node {}. \
                     Nothing was erased. Let `rookery fleet verify` end before you replace one, since it may name another. \
                     See \"When copies differ\" in docs/operating.md",
                    partition.0,
                    at.index,
                    names.join(" or node ")
                )
            }
            Difference::Copy { index } => format!(
                "A split or merge of {owner} was called off, since its copy of index {} differed from the \
                 source. Nothing was lost. See \"When copies differ\" in docs/operating.md",
                index.0
            ),
        }
    }
}
