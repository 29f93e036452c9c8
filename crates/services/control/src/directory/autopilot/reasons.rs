//! A plan in words, for the logbook and for `rookery fleet plan`.

use std::collections::BTreeMap;

use rookery_packer::{Amounts, Bounds, Reason, Resource};
use rookery_runtime::NodeId;

use super::packing::Picture;
use crate::Result;
use crate::api::{FleetPlan, Fullness, NodePlan, PlannedMove};
use crate::directory::roles::Autopilot;

const MOVES_LISTED_MAX: usize = 1000;

impl Autopilot {
    /// What the autopilot would do now if the fleet were calm. It changes nothing.
    pub(in crate::directory) async fn fleet_plan(&self) -> Result<FleetPlan> {
        let picture = self.picture(true).await;
        let Picture { fleet, plan, owners } = &picture;
        let names = |nodes: &[NodeId]| nodes.iter().map(|&it| self.agent().name_of(it)).collect();
        let moves = plan.moves.iter().take(MOVES_LISTED_MAX).map(|planned| {
            let partition = &fleet.partitions[planned.partition];
            PlannedMove {
                database: owners.get(planned.partition).map(|record| record.name.to_string()),
                partition: partition.id.0,
                from: names(&partition.voters),
                to: names(&planned.voters),
                bytes: partition.demand.stored_bytes * planned.copies as u64,
                reason: self.aim(&picture, planned.reason).0,
            }
        });
        let nodes = fleet.nodes.iter().zip(&plan.nodes).map(|(node, outlook)| NodePlan {
            node: self.agent().name_of(node.id),
            replicas: outlook.replicas,
            planned_replicas: outlook.planned_replicas,
            fullness: outlook.fullness.into(),
            planned_fullness: outlook.planned_fullness.into(),
            log_bytes_per_second: outlook.in_use.of(Resource::DiskWrites),
            knee_bytes_per_second: node.capacity.as_ref().map(|it| it.disk.knee_bytes()),
            capacity: node.capacity.clone(),
        });
        let nodes_in_use = {
            let (census, nodes) =
                (self.directory.census.lock(), fleet.nodes.iter().zip(&plan.nodes));
            nodes.filter(|(node, it)| it.replicas > 0 || census.pins.has_sessions(node.id)).count()
        };
        let calm_in = self.packing().calm.wait(self.cluster().env().now());
        Ok(FleetPlan {
            autopilot: self.is_autopilot_on().await?,
            calm_in_seconds: calm_in.as_secs(),
            nodes_in_use,
            nodes_planned: plan.nodes.iter().filter(|it| it.planned_replicas > 0).count(),
            nodes_min: fleet.nodes_min,
            bounds: Bounds::of(fleet, self.declared()),
            copysets: plan.copysets.len(),
            reasons: self
                .aims(&picture)
                .into_iter()
                .map(|(do_, why)| format!("{do_}, since {why}"))
                .collect(),
            nodes: nodes.collect(),
            moves_planned: plan.moves.len(),
            moves: moves.collect(),
        })
    }

    /// The sums of all tenants' sizes and rates.
    pub(in crate::directory) fn declared(&self) -> (u64, u64) {
        let quotas = self.agent().mirror.served().into_iter().map(|record| record.quota);
        quotas.fold((0, 0), |(bytes, tps), quota| {
            (bytes.saturating_add(quota.size_bytes), tps + u64::from(quota.tps))
        })
    }

    /// What a plan is for, each with its reason.
    pub(super) fn aims(&self, picture: &Picture) -> BTreeMap<String, String> {
        let Picture { fleet, plan, .. } = picture;
        let mut reasons: Vec<_> = plan.moves.iter().map(|planned| planned.reason).collect();
        reasons.dedup();
        let mut aims: BTreeMap<_, _> =
            reasons.into_iter().map(|it| self.aim(picture, it)).collect();
        for (node, outlook) in fleet.nodes.iter().zip(&plan.nodes) {
            let name = || self.agent().name_of(node.id);
            if let Some(resource) = outlook.shortage {
                let why = "no other node has room for what could leave it; add nodes".into();
                aims.insert(format!("leave node {} short of {resource}", name()), why);
            }
            if outlook.replicas > 0 && outlook.planned_replicas == 0 {
                aims.extend([self.aim(picture, Reason::Empty(node.id))]);
            }
            if outlook.replicas == 0 && outlook.planned_replicas > 0 {
                let why = "the nodes in use have no room".into();
                aims.insert(format!("bring node {} into use", name()), why);
            }
        }
        aims
    }

    fn aim(&self, Picture { plan, .. }: &Picture, reason: Reason) -> (String, String) {
        let name = |node| self.agent().name_of(node);
        match reason {
            Reason::Relieve { node, resource, share } => (
                format!("relieve node {}", name(node)),
                format!("it is at {:.0}% of its ceiling for {resource}", share * 100.0),
            ),
            Reason::Empty(node) => {
                let count = plan.nodes.iter().filter(|it| it.planned_replicas > 0).count();
                (format!("empty node {}", name(node)), format!("{count} nodes are enough"))
            }
            Reason::Gather(node) => (
                format!("gather leaders on node {}", name(node)),
                "their partitions share transactions".into(),
            ),
        }
    }
}

impl From<Amounts> for Fullness {
    fn from(Amounts([cpu, disk_writes, cache, storage, _]): Amounts) -> Fullness {
        Fullness { cpu, disk_writes, cache, storage }
    }
}
