//! The calls of operators, on any node. Status and forgetting need no directory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_runtime::{NodeId, NodeInfo};

use crate::agent::{Report, Request};
use crate::api::{
    Autopilot, DatabaseProfile, FleetPlan, FleetStatus, Forgotten, NodeName, NodeStatus,
};
use crate::databases::CHANGE_PATIENCE;
use crate::{Control, Error, Result, directory};

const STATUS_PATIENCE: Duration = Duration::from_secs(1);

const RISK: &str = "if a node that remains came back with an old disk, commits that only the \
                    forgotten node still had are lost";

impl Control {
    /// The node that is asked.
    pub async fn node_status(&self) -> NodeStatus {
        self.status_of(&self.agent.me(), Some(self.agent.report().await))
    }

    pub async fn fleet_status(&self) -> FleetStatus {
        // Without the directory, the mirror's roster is the best there is.
        let (_, reports) = tokio::join!(
            biased;
            self.mirror.catch_up(STATUS_PATIENCE),
            self.agent.ask_all(&Request::Report, STATUS_PATIENCE)
        );
        let mut members: Vec<_> = self.mirror.read().members.values().cloned().collect();
        members.sort_by_key(|member| member.arrival);
        // One line for each machine: the disk that answers, or else its newest.
        let silent = members.into_iter().map(|member| self.status_of(&member.info, None));
        let linked = reports.into_iter().map(|(node, report)| self.status_of(&node, report.ok()));
        let by_name: BTreeMap<_, _> = silent.chain(linked).map(|it| (it.id.clone(), it)).collect();
        let nodes: Vec<NodeStatus> = by_name.into_values().collect();
        FleetStatus { nodes_in_use: nodes.iter().filter(|node| node.replicas > 0).count(), nodes }
    }

    /// Returns once it is recorded that the node is to hold nothing, or may hold replicas again.
    pub async fn set_draining(&self, node: &str, draining: bool) -> Result<()> {
        let request = directory::Request::Drain { node: node.to_owned(), draining };
        directory::ask(&self.cluster, &request, CHANGE_PATIENCE).await
    }

    /// Switches the autopilot, if `on` is given. Moves that it has begun are finished either way.
    pub async fn autopilot(&self, on: Option<bool>) -> Result<Autopilot> {
        directory::ask(&self.cluster, &directory::Request::Autopilot { on }, CHANGE_PATIENCE).await
    }

    pub async fn fleet_plan(&self) -> Result<FleetPlan> {
        directory::ask(&self.cluster, &directory::Request::Plan, CHANGE_PATIENCE).await
    }

    pub async fn profile(&self, name: &str) -> Result<DatabaseProfile> {
        let request = directory::Request::Profile { name: name.to_owned() };
        directory::ask(&self.cluster, &request, CHANGE_PATIENCE).await
    }

    /// Tells every node that answers to stop waiting for the disks of `node` that do not.
    pub async fn forget(&self, node: &str) -> Result<Forgotten> {
        let mut roster = self.cluster.network().linked();
        for (_, known) in self.agent.ask_all(&Request::Acquaintances, STATUS_PATIENCE).await {
            roster.extend::<Vec<NodeInfo>>(known.unwrap_or_default());
        }
        let is_meant = |info: &&NodeInfo| info.name == node;
        let disks: BTreeSet<NodeId> = roster.iter().filter(is_meant).map(|info| info.id).collect();
        let gone: Vec<NodeId> = disks.difference(&self.agent.linked()).copied().collect();
        if disks.is_empty() {
            return Err(Error::no_node(node));
        } else if gone.is_empty() {
            return Err(Error::Refused(format!(
                "node {node} is running; `rookery fleet drain` empties a node that still answers"
            )));
        }
        let answers = self.agent.ask_all::<()>(&Request::Forget(gone), CHANGE_PATIENCE).await;
        let name = |info: &NodeInfo| NodeName::from(info.name.as_str());
        let told: BTreeSet<NodeName> =
            answers.iter().filter(|(_, answer)| answer.is_ok()).map(|(it, _)| name(it)).collect();
        let others: BTreeSet<NodeName> =
            roster.iter().filter(|it| !is_meant(it)).map(name).collect();
        Ok(Forgotten {
            node: node.into(),
            not_told: others.difference(&told).cloned().collect(),
            told: told.into_iter().collect(),
            risk: RISK.into(),
        })
    }

    fn status_of(&self, node: &NodeInfo, report: Option<Report>) -> NodeStatus {
        let mirror = self.mirror.read();
        let report = report.unwrap_or_else(|| Report {
            waiting_for: Some("its process, which does not answer".into()),
            replicas: mirror.load.get(&node.id).copied().unwrap_or_default(),
            leaders: 0,
            holds_directory: false,
        });
        NodeStatus {
            id: node.name.as_str().into(),
            up: report.waiting_for.is_none(),
            zone: node.zone.clone(),
            replicas: report.replicas,
            leaders: report.leaders,
            draining: mirror.members.get(&node.id).is_some_and(|member| member.draining),
            holds_directory: report.holds_directory,
            waiting_for: report.waiting_for,
        }
    }
}
