//! A plan in words, for the logbook and for `rookery fleet plan`.

use std::collections::BTreeMap;

use rookery_packer::{Amounts, Mobility, Reason, Resource, Stay};
use rookery_runtime::NodeId;

use super::picture::Picture;
use crate::Result;
use crate::api::{FleetPlan, Fullness, NodePlan, PlannedMove};
use crate::directory::roles::Autopilot;

const MOVES_LISTED_MAX: usize = 1000;
/// A disk that another program has filled has a ceiling of nearly nothing.
const FULLNESS_SHOWN_MAX: f32 = 9.99;

impl Autopilot {
    /// What the autopilot would do if the fleet stayed as it is. It changes nothing.
    pub(in crate::directory) async fn fleet_plan(&self) -> Result<FleetPlan> {
        let picture = self.picture(true).await;
        let Picture { fleet, plan, owners, bounds, capacities } = &picture;
        let names = |nodes: &[NodeId]| nodes.iter().map(|&it| self.agent().name_of(it)).collect();
        let moves = plan.moves.iter().take(MOVES_LISTED_MAX).map(|planned| {
            let (partition, owner) =
                (&fleet.partitions[planned.partition], owners.get(planned.partition));
            PlannedMove {
                database: owner.map(|it| it.0.name.to_string()),
                partition: owner.map_or(self.leader.partition(), |it| it.1).0,
                from: names(&partition.voters),
                to: names(&planned.voters),
                bytes: partition.demand.stored_bytes * planned.copies as u64,
                reason: self.aim(&picture, planned.reason).0,
            }
        });
        let nodes = fleet.nodes.iter().zip(&plan.nodes).map(|(node, outlook)| {
            let capacity = node.ceilings.and(capacities.get(&node.id));
            NodePlan {
                node: self.agent().name_of(node.id),
                replicas: outlook.replicas,
                planned_replicas: outlook.planned_replicas,
                fullness: outlook.fullness.into(),
                planned_fullness: outlook.planned_fullness.into(),
                log_bytes_per_second: outlook.in_use.of(Resource::DiskWrites),
                knee_bytes_per_second: capacity.map(|it| it.disk.knee_bytes()),
                capacity: capacity.cloned(),
            }
        });
        let nodes_in_use = {
            let (census, nodes) =
                (self.directory.census.lock(), fleet.nodes.iter().zip(&plan.nodes));
            nodes.filter(|(node, it)| it.replicas > 0 || census.pins.has_sessions(node.id)).count()
        };
        let calm_in = self.packing().planner.wait(self.cluster().env().now());
        let reasons = self.aims(&picture).into_iter().chain(self.stays(&picture));
        Ok(FleetPlan {
            reasons: reasons.map(|(what, why)| format!("{what}, since {why}")).collect(),
            autopilot: self.is_autopilot_on().await?,
            calm_in_seconds: calm_in.as_secs(),
            nodes_in_use,
            nodes_planned: plan.nodes.iter().filter(|it| it.planned_replicas > 0).count(),
            nodes_min: plan.nodes_wanted,
            bounds: *bounds,
            copysets: plan.copysets.len(),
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
            if node.is_spare && !plan.spare.contains(&node.id) {
                let (cores, log) =
                    (plan.expected[Resource::Processor], plan.expected[Resource::DiskWrites] / 1e6);
                let why = match outlook.stays {
                    Some(Stay::NoRoom(_)) => "some of what it holds fits on no other node".into(),
                    _ => format!(
                        "the others have too little room for {cores:.1} cores of work and {log:.1} MB of log a second"
                    ),
                };
                aims.insert(format!("bring node {} into use", name()), why);
            } else if !node.is_spare && plan.spare.contains(&node.id) {
                aims.extend([self.aim(picture, Reason::Empty(node.id))]);
            }
        }
        let running = fleet.nodes.iter().filter(|it| it.ceilings.is_some()).count();
        if plan.nodes_wanted > running && fleet.nodes.iter().any(|it| it.is_off) {
            aims.insert(
                format!("ask for {} nodes", plan.nodes_wanted),
                format!("{running} are too few"),
            );
        }
        aims
    }

    fn aim(&self, Picture { plan, fleet, .. }: &Picture, reason: Reason) -> (String, String) {
        let name = |node| self.agent().name_of(node);
        match reason {
            Reason::Evacuate(node) => {
                (format!("hand leaders off node {}", name(node)), "it is slow".into())
            }
            Reason::Relieve { node, resource, share } => (
                format!("relieve node {}", name(node)),
                format!(
                    "it is at {:.0}% of its ceiling for {resource}",
                    share.min(FULLNESS_SHOWN_MAX) * 100.0
                ),
            ),
            Reason::Return(node) => (
                format!("hand leaders back to node {}", name(node)),
                "it has recovered, or has their clients".into(),
            ),
            Reason::Fill(node) => {
                (format!("give node {} its share", name(node)), "it has come into service".into())
            }
            Reason::Secure => (
                "give leaders other heirs".into(),
                "one failure would take a node past its ceiling".into(),
            ),
            Reason::GiveUp => ("give up copies".into(), "they are no longer needed".into()),
            Reason::Empty(node) => {
                let serving = fleet
                    .nodes
                    .iter()
                    .filter(|it| it.ceilings.is_some() && !plan.spare.contains(&it.id));
                (
                    format!("empty node {}", name(node)),
                    format!("{} nodes are enough", serving.count()),
                )
            }
        }
    }

    /// Why each node that runs cannot be switched off.
    fn stays(&self, Picture { fleet, plan, owners, .. }: &Picture) -> Vec<(String, String)> {
        let (dismissed, kept) =
            (self.power().dismissed, self.directory.census.lock().nodes_with_lasting_sessions());
        let database = |index: usize| {
            owners.get(index).map_or("the directory".into(), |it| format!("database {}", it.0.name))
        };
        let sessions = |node: NodeId| {
            let (home, refuses) = *kept.get(&node)?;
            let name = database(owners.iter().position(|it| it.1 == home)?);
            Some(match refuses {
                true => format!(
                    "{name} has connections there that refuse retirement, or hold locks, cursors or temporary tables"
                ),
                false => format!(
                    "{name} has connections there, and had its connections ended within the last day"
                ),
            })
        };
        let stays = fleet.nodes.iter().zip(&plan.nodes).filter(|it| it.0.ceilings.is_some()).filter_map(|(node, outlook)| {
            let has_sessions = self.directory.census.lock().pins.has_sessions(node.id);
            let why = match outlook.stays {
                Some(Stay::Copies) => "the others are too few, or in too few zones, for three copies".into(),
                Some(Stay::Needed(resource)) => format!("the others would be short of {resource} if one of them were lost"),
                Some(Stay::Immovable(index)) => match fleet.partitions[index].mobility {
                    Mobility::Held | Mobility::Yielding => format!("an operator has placed {} there", database(index)),
                    _ => format!("{} is moving, unmeasured, or in the midst of work that a move would harm", database(index)),
                },
                Some(Stay::NoRoom(index)) => format!("{} fits on no other node", database(index)),
                Some(Stay::Sessions) => sessions(node.id)?,
                Some(Stay::Spare) => "it would run as the spare anyway, and has connections or work".into(),
                Some(Stay::Trouble(other)) => format!("node {} is away or in trouble", self.agent().name_of(other)),
                Some(Stay::Later) => "the load has not been low for long enough, or other nodes are emptied first".into(),
                None if !node.is_spare => return None,
                None if !dismissed.contains(&node.id) => "it is the spare".into(),
                None if has_sessions && outlook.replicas == 0 => sessions(node.id)
                    .unwrap_or("it has connections that are yet to be ended, or that did not come by a name".into()),
                None => return None,
            };
            Some((format!("keep node {}", self.agent().name_of(node.id)), why))
        });
        stays.collect()
    }
}

impl From<Amounts> for Fullness {
    fn from(Amounts([cpu, disk_writes, cache, storage, _]): Amounts) -> Fullness {
        Fullness { cpu, disk_writes, cache, storage: storage.min(FULLNESS_SHOWN_MAX) }
    }
}
