//! The fleet and its tenants as they were last measured. Nobody is asked, and nothing is planned.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_packer::{Capacity, Outlook, Resource};
use rookery_runtime::NodeId;

use crate::api::{
    Activity, Filling, Found, Glance, NodePacking, Overview, Portion, RunningMove, Traffic,
};
use crate::calls::summary;
use crate::directory::roles::Monitoring;
use crate::record::TenantRecord;
use crate::{Error, Result, Scope};

/// What a tenant that keeps to its rate is promised.
const P99_SECONDS_MAX: f32 = 0.050;
const NEARLY_FULL: f64 = 0.9;
const FOUND_MAX: usize = 100;
const MOVES_LISTED_MAX: usize = 50;
const PORTIONS_MAX: usize = 5;

/// What each active tenant uses of one node: cores, bytes of cache, and bytes of log a second.
type Uses<'a> = BTreeMap<&'a str, [f32; 3]>;

impl Found {
    pub(crate) fn best(mut databases: Vec<Glance>, count: usize, wanted: &str) -> Found {
        let rank = |it: &Glance| match it.database.name == wanted {
            true => f32::INFINITY,
            false => it.traffic.map_or(0.0, |traffic| traffic.tps),
        };
        databases.sort_by(|one, other| rank(other).total_cmp(&rank(one)));
        databases.truncate(FOUND_MAX);
        Found { count, databases, cells_not_heard: Vec::new() }
    }
}

impl Monitoring {
    pub(super) fn overview(&self) -> Overview {
        let tenants = self.agent().mirror.served();
        let glances: Vec<_> = tenants.iter().map(|record| self.glance(record)).collect();
        let count = |is: fn(&Glance) -> bool| glances.iter().filter(|it| is(it)).count();
        let (declared_bytes, declared_tps) = self.autopilot().declared();
        let (outlooks, bounds) = {
            let autopilot = self.autopilot();
            let packing = autopilot.packing();
            (packing.outlooks.clone(), packing.bounds)
        };
        let mut uses = self.uses(&tenants);
        let nodes = outlooks.iter().map(|(&node, (capacity, outlook))| {
            let uses = uses.remove(&node).unwrap_or_default();
            packing(self.agent().name_of(node), capacity, outlook, &uses)
        });
        let moves = tenants.iter().flat_map(|record| self.running_moves(record));
        Overview {
            databases: tenants.len(),
            databases_active: count(|it| it.traffic.is_some()),
            databases_slow: count(is_slow),
            databases_nearly_full: count(is_nearly_full),
            databases_failing: count(|it| it.database.failure.is_some()),
            declared_bytes,
            declared_tps,
            used_bytes: glances.iter().map(|it| it.used_bytes).sum(),
            bounds,
            nodes: nodes.collect(),
            moves_running: tenants.iter().map(|record| record.moves_running()).sum(),
            moves: moves.take(MOVES_LISTED_MAX).collect(),
            history: self.watching().history.lock().minutes.of_fleet(),
        }
    }

    pub(super) fn search(&self, scope: &Scope, wanted: &str) -> Found {
        let (part, mut tenants) = (wanted.to_ascii_lowercase(), self.agent().mirror.served());
        let has_part = |name: &str| name.to_ascii_lowercase().contains(&part);
        tenants.retain(|record| {
            let customer = record.customer.as_deref();
            scope.covers(customer) && (has_part(&record.name) || customer.is_some_and(has_part))
        });
        let databases = tenants.iter().map(|record| self.glance(record)).collect();
        Found::best(databases, tenants.len(), wanted)
    }

    pub(super) fn activity(&self, scope: &Scope, name: &str) -> Result<Activity> {
        let record = self.agent().mirror.tenant(name);
        let record =
            record.filter(|it| scope.reaches(it)).ok_or_else(|| Error::no_database(name))?;
        let now = self.glance(&record);
        let history = self.watching().history.lock();
        let [minutes, day] = [&history.minutes, &history.day].map(|it| it.of_tenant(record.id));
        Ok(Activity { now, url: String::new(), minutes, day })
    }

    fn glance(&self, record: &TenantRecord) -> Glance {
        let stored = |id| self.directory.census.lock().profile(id).map(|it| it.stored_bytes);
        let used_bytes = record.serving().filter_map(|partition| stored(partition.id)).sum();
        Glance {
            database: summary(record),
            user: record.user(),
            partitions: record.serving().count(),
            used_bytes,
            traffic: self.watching().history.lock().minutes.latest(record.id),
        }
    }

    fn uses<'a>(&self, tenants: &'a [Arc<TenantRecord>]) -> BTreeMap<NodeId, Uses<'a>> {
        let (census, mut nodes) = (self.directory.census.lock(), BTreeMap::<_, Uses>::new());
        let partitions = tenants.iter().flat_map(|it| it.serving().map(|own| (&*it.name, own)));
        for (name, partition) in partitions {
            let Some(profile) = census.profile(partition.id) else { continue };
            let load = census.present(profile);
            for &node in partition.replicas.iter().filter(|_| load != Default::default()) {
                let [cores, cache, log] = nodes.entry(node).or_default().entry(name).or_default();
                *cores += load.replica_cores;
                *log += load.log_bytes;
                if census.leader(partition.id) == Some(node) {
                    *cores += load.leader_cores;
                    *cache += profile.working_set_bytes as f32;
                }
            }
        }
        nodes
    }

    fn running_moves(&self, record: &TenantRecord) -> impl Iterator<Item = RunningMove> {
        let names = |nodes: &[NodeId]| nodes.iter().map(|&it| self.agent().name_of(it)).collect();
        let rows = record.splitting.then(|| RunningMove {
            database: record.name.to_string(),
            partition: None,
            from: Vec::new(),
            to: Vec::new(),
            leader: None,
        });
        rows.into_iter().chain(record.serving().filter_map(move |partition| {
            let moving = partition.moving.as_ref()?;
            Some(RunningMove {
                database: record.name.to_string(),
                partition: Some(partition.id.0),
                from: names(&partition.replicas),
                to: names(&moving.voters),
                leader: moving.lead.map(|node| self.agent().name_of(node)),
            })
        }))
    }
}

fn is_slow(Glance { database, traffic, .. }: &Glance) -> bool {
    let is_owed_speed = |it: &Traffic| it.tps <= database.tps as f32;
    traffic.filter(is_owed_speed).is_some_and(|it| it.p99_seconds > P99_SECONDS_MAX)
}

fn is_nearly_full(glance: &Glance) -> bool {
    glance.used_bytes as f64 >= NEARLY_FULL * glance.database.size_bytes as f64
}

fn packing(node: String, capacity: &Capacity, outlook: &Outlook, uses: &Uses) -> NodePacking {
    let filling = |column: usize, resource: Resource, limit: f32| {
        let mut parts = Vec::from_iter(uses.iter().map(|(&name, each)| (name, each[column])));
        parts.retain(|&(_, amount)| amount > 0.0);
        parts.sort_by(|one, other| other.1.total_cmp(&one.1));
        let portion = |&(name, amount): &(&str, f32)| Portion { database: name.into(), amount };
        Filling {
            limit,
            now: parts.iter().map(|&(_, amount)| amount).sum(),
            peak: outlook.in_use.of(resource),
            largest: parts.iter().take(PORTIONS_MAX).map(portion).collect(),
        }
    };
    NodePacking {
        node,
        cpu: filling(0, Resource::Processor, capacity.cores),
        working_set: filling(1, Resource::Cache, capacity.cache_bytes as f32),
        log: filling(2, Resource::DiskWrites, capacity.disk.knee_bytes() as f32),
        fullness: outlook.fullness.into(),
        shortage: outlook.shortage.map(|resource| resource.to_string()),
    }
}
