//! Whether forgetting a node may lose commits, which takes an operator's consent.
//!
//! FORGET-1. Without consent, no node is told unless all that may share a partition with it have found no risk.
//! FORGET-2. A disk that is away counts as lost. It may come back old, and the forgotten one is not waited for then.
//! FORGET-3. Each node looks again as it is told, one order at a time, so that two harmless orders make no harmful one.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_runtime::format::{Format, Formats};
use rookery_runtime::{CellId, NodeId};
use serde::{Deserialize, Serialize};

use super::lost_disks::GivenUp;
use crate::Control;
use crate::api::Consent;
use crate::cells::CellRequest;
use crate::node::agent::{Agent, Request};
use crate::record::PartitionRecord;

const DIRECTORY_PATIENCE: Duration = Duration::from_secs(3);
const NODE_PATIENCE: Duration = Duration::from_secs(3);
const CELL_PATIENCE: Duration = Duration::from_secs(8);
const NAMED_MAX: usize = 50;

/// What one cell can tell of the loss of some disks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Risks {
    /// Those of the disks that are on its roster.
    own: Vec<NodeId>,
    databases: BTreeSet<String>,
    /// The nodes that alone may know of more.
    not_heard: BTreeSet<String>,
}

impl GivenUp {
    fn disks(&self) -> Vec<NodeId> {
        [&self.gone[..], &self.doubted].concat()
    }
}

fn enumerate(names: BTreeSet<String>) -> String {
    let rest = names.len().saturating_sub(NAMED_MAX);
    let rest = (rest > 0).then(|| format!("and {rest} more"));
    Vec::from_iter(names.into_iter().take(NAMED_MAX).chain(rest)).join(", ")
}

impl Control {
    /// FORGET-1. Why it needs a consent that it lacks, if it does. The `silent` cells are not asked again.
    pub(crate) async fn unaccepted_risk(
        &self,
        given_up: &GivenUp,
        consent: Consent,
        mut silent: BTreeSet<CellId>,
    ) -> Option<String> {
        if consent.accept_loss {
            return None;
        } else if !self.agent.can_ask_for_risks().await {
            return Some(
                "it cannot tell until `rookery fleet upgrade` whether commits may be lost".into(),
            );
        }
        let request = CellRequest::Risks(given_up.clone());
        let (mut cells, mut answers) = (self.agent.cells(), Vec::<Risks>::new());
        cells.retain(|cell| !silent.contains(cell));
        for (cell, answer) in self.agent.ask_cells(cells, &request, CELL_PATIENCE).await {
            silent.extend(answer.is_err().then_some(cell));
            answers.extend(answer.ok());
        }
        // Another cell shares only partitions that are changing cells, and the disk's own knows of those.
        let is_placed = |disk: &NodeId| answers.iter().any(|it| it.own.contains(disk));
        let are_placed = given_up.disks().iter().all(is_placed);
        let mut not_heard = BTreeSet::from_iter(
            silent.iter().filter(|_| !are_placed).map(|cell| format!("cell {cell}")),
        );
        let mut databases = BTreeSet::new();
        for risks in answers {
            databases.extend(risks.databases);
            if !are_placed || !risks.own.is_empty() {
                not_heard.extend(risks.not_heard);
            }
        }
        let named = (!databases.is_empty())
            .then(|| format!("these may lose commits: {}", enumerate(databases)));
        let unknown = (!not_heard.is_empty()).then(|| {
            format!("it cannot tell all that may be lost without {}", enumerate(not_heard))
        });
        named.into_iter().chain(unknown).reduce(|named, unknown| format!("{named}; and {unknown}"))
    }
}

impl Agent {
    /// A node on an empty disk learns the format from the directory, which may be waiting for this very order.
    async fn can_ask_for_risks(&self) -> bool {
        if self.cluster.format() >= Format::TWELVE {
            return true;
        }
        let answers = self.ask_all::<Formats>(&Request::Require(Format::BASE), NODE_PATIENCE).await;
        answers.into_iter().flat_map(|(_, it)| it).any(|it| it.required >= Format::TWELVE)
    }

    pub async fn risks_here(&self, given_up: GivenUp) -> Risks {
        let (disks, linked, mut away) = (given_up.disks(), self.linked(), self.unforgotten());
        away.retain(|it| !linked.contains(&it.id) && !disks.contains(&it.id));
        // The directory knows which partitions they share with those disks.
        if !away.is_empty() && self.mirror.catch_up(DIRECTORY_PATIENCE).await.is_ok() {
            away.clear();
        }
        let mut databases = BTreeSet::new();
        for (node, answer) in self.ask_all::<Vec<_>>(&Request::Risks(given_up), NODE_PATIENCE).await
        {
            away.extend((answer.is_err() && !disks.contains(&node.id)).then_some(node));
            databases.extend(answer.into_iter().flatten());
        }
        Risks {
            own: self.roster().iter().map(|it| it.id).filter(|it| disks.contains(it)).collect(),
            databases,
            not_heard: away.iter().map(|it| format!("node {}", it.name)).collect(),
        }
    }

    /// The databases of which this node can tell that they may lose commits with those disks.
    pub async fn databases_at_risk(&self, given_up: &GivenUp) -> Vec<String> {
        let here = BTreeSet::from_iter(self.cluster.at_risk_without(given_up.disks()).await);
        // FORGET-2. No node that answers may have a replica, to speak for it.
        let mut linked = self.linked();
        linked.retain(|node| !given_up.gone.contains(node));
        let is_at_risk = |PartitionRecord { id, replicas, .. }: &PartitionRecord| {
            let away = replicas.iter().filter(|node| !linked.contains(node)).count();
            here.contains(id)
                || replicas.iter().any(|node| given_up.gone.contains(node))
                    && away > replicas.len() / 2
        };
        let mut tenants = self.mirror.tenants();
        tenants.retain(|tenant| tenant.partitions.iter().any(is_at_risk));
        let listed =
            BTreeSet::from_iter(tenants.iter().flat_map(|it| &it.partitions).map(|it| it.id));
        let unlisted = here.difference(&listed).map(|id| match id.is_directory() {
            true => "(the directory)".to_owned(),
            false => format!("(partition {})", id.0),
        });
        tenants.iter().map(|tenant| tenant.name.to_string()).chain(unlisted).collect()
    }
}
