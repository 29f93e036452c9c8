//! What Prometheus is told. It is all worked out when asked, from what is kept anyway.
//!
//! Every node tells of itself. The one that leads the directory also tells of the fleet, so those
//! series exist once. There are a bounded number of series for each node, however many tenants come
//! and go: only those that have met a limit are named.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use rookery_runtime::NodeId;
use rookery_transaction::{Difference, Latencies};

use crate::api::{Fullness, NodePacking, Overview};
use crate::directory::unpruned;
use crate::{Control, Result, Scope};

/// In seconds. Each is the edge of one of [`Latencies`]' own buckets, so none is counted wrongly.
const LATENCY_BOUNDS: [f64; 12] = [
    0.000512, 0.001024, 0.002048, 0.004096, 0.008192, 0.016384, 0.032768, 0.049152, 0.098304,
    0.262144, 1.048576, 4.194304,
];

/// A figure from a layer that the control plane does not know.
pub struct Gauge {
    pub name: &'static str,
    pub help: &'static str,
    pub read: Box<dyn Fn() -> f64 + Send + Sync>,
}

impl Control {
    pub fn add_gauge(&self, gauge: Gauge) {
        self.gauges.lock().push(gauge);
    }

    /// In the text format of OpenMetrics.
    pub async fn metrics(&self) -> String {
        let mut page = Page(Registry::with_prefix("rookery"));
        self.measure_node(&mut page).await;
        self.gauges.lock().iter().for_each(|it| page.gauge(it.name, it.help, (it.read)()));
        let help = "How often a database's clients at this node have met a limit";
        page.0.register("limit_strikes", help, StrikeCounts(self.strikes.counts()));
        let leads_directory = self.agent.leads_directory();
        page.flag("leads_directory", "Whether this node leads the directory", leads_directory);
        if leads_directory && let Ok(overview) = self.overview().await {
            measure_tenants(&overview, &mut page);
            measure_packing(&overview.nodes, &mut page);
            self.measure_roster(&mut page);
            self.measure_zones(&mut page);
            page.flag(
                "fleet_backups_off",
                "Whether no backups are scheduled",
                self.lacks_backups(),
            );
            let help = "Databases whose older backups cannot be removed";
            page.count("fleet_backups_unpruned", help, unpruned(&self.mirror).len());
        }
        page.encode()
    }

    /// For its customer, in the same format.
    #[rustfmt::skip]
    pub async fn database_metrics(&self, scope: &Scope, name: &str) -> Result<String> {
        let (it, label) = (self.show_database(scope, name).await?, ("database".into(), name.to_owned().into()));
        let mut page = Page(Registry::with_prefix_and_labels("rookery_database", [label].into_iter()));
        page.gauge("size_bytes", "How large it may grow", it.database.size_bytes as f64);
        page.gauge("used_bytes", "How much of that it has used", it.used_bytes as f64);
        page.gauge("tps", "The transactions a second that it can count on", it.database.tps.into());
        page.count("partitions", "Its partitions", it.partitions.len());
        page.count("moves_running", "Its moves and splits that are under way", it.database.moves_running as usize);
        page.flag("suspended", "Whether an operator has shut its clients out", it.suspended);
        page.0.register("commits", "Its transactions that have committed", ConstCounter::new(it.committed));
        page.0.register("cross_partition_commits", "Those that needed several partitions", ConstCounter::new(it.committed_cross_partition));
        page.0.register("lock_waits", "How often its statements have waited for a lock", ConstCounter::new(it.lock_waits));
        page.0.register("lock_wait_seconds", "For how long", ConstCounter::new(it.lock_wait_micros as f64 / 1e6));
        Ok(page.encode())
    }

    #[rustfmt::skip]
    async fn measure_node(&self, page: &mut Page) {
        let (me, report) = (self.agent.me(), self.agent.report().await);
        let zone = me.zone.unwrap_or_default();
        let labels = [("node", me.name), ("zone", zone), ("version", env!("CARGO_PKG_VERSION").into())];
        let machine = self.agent.machine.clone();
        let cpu_seconds = ConstCounter::new(machine.cpu_time().as_secs_f64());
        let room_bytes = self.cluster.env().offload(move || machine.room_bytes()).await;
        let set_aside = self.cluster.list_set_aside().await.map_or(0, |files| files.len());
        let blockers = report.blocked_by.iter().map(|name| ([("peer", escaped(name))], 1.0));
        let blockers = blockers.chain(report.blocked_by.is_empty().then(|| ([("peer", String::new())], 0.0)));
        let latencies = Histogram(self.cluster.latencies().read());
        let mut differences = self.cluster.differences().await;
        differences.sort_by_key(|it| (it.0, matches!(it.1, Difference::Copy { .. })));
        differences.dedup_by_key(|it| (it.0, matches!(it.1, Difference::Copy { .. })));
        let differing = differences.iter().filter(|it| matches!(it.1, Difference::Replicas { .. })).count();

        page.0.register("node", "Which node this is", Info::new(labels.map(|(it, value)| (it, escaped(&value)))));
        page.flag("caught_up", "Whether it has caught up, so that another node may go", report.waiting_for.is_none());
        page.0.register("blocked_by", "A node that must return or be forgotten before a partition here serves", Gauges(blockers.collect()));
        page.flag("ready", "Whether clients should be sent here", self.check_readiness().await.is_ok());
        page.count("replicas", "The replicas that it holds", report.replicas);
        page.count("replicas_set_aside", "Replicas that it keeps in files, since they may hold the last copy of some commits", set_aside);
        page.flag("served_from_old_disk", "Whether its partitions went on before a peer could say that its disk was old", self.cluster.status().await.served_from_old_disk);
        page.count("replicas_differing", "Its replicas whose partitions' replicas were found to differ", differing);
        page.count("moves_differing", "Its replicas of databases whose moves were called off, since what they copied differed", differences.len() - differing);
        page.count("leaders", "The partitions that it leads and has in memory", report.leaders);
        page.count("links", "The other nodes that it is connected to", self.agent.linked().len() - 1);
        page.gauge("uptime_seconds", "How long its process has run", self.cluster.env().now().0.as_secs_f64());
        page.gauge("archive_lag_seconds", "How long it has been trying to archive its logs, or to write a backup's file", self.backups.archive_lag().as_secs_f64());
        page.gauge("disk_free_bytes", "How much more its disk can hold", room_bytes as f64);
        page.0.register("cpu_seconds", "The processor time that its process has used", cpu_seconds);
        page.0.register("sessions_retired", "Connections ended so that their pools would connect to the leader", ConstCounter::new(report.connections.retired));
        page.0.register("entered_at_leader", "Commits of whole databases by its clients, which it led", ConstCounter::new(report.connections.entered_at_leader));
        page.0.register("entered_elsewhere", "Commits of whole databases by its clients, which it forwarded", ConstCounter::new(report.connections.entered_elsewhere));
        let waits = self.cluster.waits().read();
        page.0.register("lock_waits", "Waits of transactions for a lock here", ByKind(waits.map(|it| (it.kind.name(), it.count as f64)).into()));
        page.0.register("lock_wait_seconds", "How long those took", ByKind(waits.map(|it| (it.kind.name(), it.micros as f64 / 1e6)).into()));
        let requests = self.coordinator.requests().into_iter().map(|(kind, count)| (kind, count as f64));
        page.0.register("partition_requests", "Requests from other partitions of split databases", ByKind(requests.collect()));
        page.0.register("transaction_seconds", "Transactions committed here, from first statement to commit", latencies);
    }

    /// A node that holds nothing may have been switched off on purpose.
    fn measure_roster(&self, page: &mut Page) {
        let (linked, mirror) = (self.agent.linked(), self.mirror.read());
        let away = || mirror.load.iter().filter(|(node, _)| !linked.contains(node));
        let unreachable = away().map(|(_, replicas)| replicas).sum();
        page.count("fleet_nodes_in_use", "Nodes that hold tenants' replicas", mirror.load.len());
        page.count("fleet_nodes_away", "Those of them that do not answer", away().count());
        page.count("fleet_replicas_away", "The replicas on nodes that are away", unreachable);
    }

    fn measure_zones(&self, page: &mut Page) {
        let (linked, tenants) = (self.agent.linked(), self.mirror.tenants());
        let (roster, load) = (self.agent.roster(), self.mirror.read().load.clone());
        let zone_of =
            BTreeMap::from_iter(roster.iter().filter_map(|it| Some((it.id, it.zone.as_ref()?))));
        let holding = BTreeSet::from_iter(load.keys().filter_map(|node| zone_of.get(node)));
        let answering = BTreeSet::from_iter(linked.iter().filter_map(|node| zone_of.get(node)));
        let down = holding.difference(&answering).count();
        page.count(
            "fleet_zones_down",
            "Zones that hold replicas, and have no node that answers",
            down,
        );

        let shares_zone = |replicas: &[NodeId]| {
            let mut seen = BTreeSet::new();
            !replicas.iter().filter_map(|node| zone_of.get(node)).all(|zone| seen.insert(zone))
        };
        let has_zones = BTreeSet::from_iter(zone_of.values()).len() > 1;
        let partitions = tenants.iter().flat_map(|record| record.serving());
        let crowded = partitions.filter(|it| has_zones && shares_zone(&it.replicas)).count();
        page.count("fleet_partitions_crowded", "Partitions with two replicas in one zone", crowded);
        let partitions = tenants.iter().flat_map(|record| record.serving());
        let short = partitions.filter(|it| it.replicas.len() < crate::placement::REPLICAS).count();
        page.count("fleet_partitions_short", "Partitions with fewer than three replicas", short);
    }
}

#[rustfmt::skip]
fn measure_tenants(fleet: &Overview, page: &mut Page) {
    let traffic = fleet.history.last().and_then(|period| period.traffic);
    let crossing = traffic.map_or(0.0, |it| it.cross_partition_share);
    page.count("fleet_databases", "All databases", fleet.databases);
    page.count("fleet_databases_active", "Those that committed in the last few seconds", fleet.databases_active);
    page.count("fleet_databases_slow", "Those within their rates whose p99 was over 50 ms", fleet.databases_slow);
    page.count("fleet_databases_nearly_full", "Those at nine tenths of their sizes", fleet.databases_nearly_full);
    page.count("fleet_backups_failing", "Databases whose restore or latest backup failed", fleet.databases_failing);
    page.count("fleet_moves_running", "Moves of replicas, leaders or rows", fleet.moves_running);
    page.gauge("fleet_declared_bytes", "The sum of the databases' sizes", fleet.declared_bytes as f64);
    page.gauge("fleet_declared_tps", "The sum of the databases' rates", fleet.declared_tps as f64);
    page.gauge("fleet_used_bytes", "What they hold, before replication", fleet.used_bytes as f64);
    page.gauge("fleet_cross_partition_ratio", "Of the latest transactions, those that crossed", crossing.into());
}

fn measure_packing(nodes: &[NodePacking], page: &mut Page) {
    let fullness = nodes.iter().flat_map(|packing| {
        let Fullness { cpu, disk_writes, cache, storage } = packing.fullness;
        [("cpu", cpu), ("disk_writes", disk_writes), ("cache", cache), ("storage", storage)].map(
            |(resource, share)| {
                ([("node", escaped(&packing.node)), ("resource", resource.into())], share.into())
            },
        )
    });
    let help = "Now or in the coming hours. At one its tenants begin to wait too long";
    page.0.register("fleet_fullness_ratio", help, Gauges(fullness.collect()));
    let short = nodes.iter().filter(|packing| packing.shortage.is_some()).count();
    page.count("fleet_nodes_short", "Nodes that are too full, with no room elsewhere", short);
}

/// The encoder writes the value of a label just as it is given.
fn escaped(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

struct Page(Registry);

impl Page {
    fn encode(self) -> String {
        let mut encoded = String::new();
        text::encode(&mut encoded, &self.0).expect("a string can be written to");
        encoded
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn count(&mut self, name: &str, help: &str, count: usize) {
        self.0.register(name, help, ConstGauge::new(count as i64));
    }

    fn flag(&mut self, name: &str, help: &str, is_so: bool) {
        self.count(name, help, is_so.into());
    }
}

#[derive(Debug)]
struct Gauges<const LABELS: usize>(Vec<([(&'static str, String); LABELS], f64)>);

impl<const LABELS: usize> EncodeMetric for Gauges<LABELS> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, it)| encoder.encode_family(labels)?.encode_gauge(it))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

#[derive(Debug)]
struct StrikeCounts(Vec<(String, String, u64)>);

impl EncodeMetric for StrikeCounts {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(database, limit, count)| {
            let labels = [("database", escaped(database)), ("limit", escaped(limit))];
            encoder.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(count, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Counter
    }
}

#[derive(Debug)]
struct ByKind(Vec<(&'static str, f64)>);

impl EncodeMetric for ByKind {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|it| {
            let labels = [("kind", it.0)];
            encoder.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&it.1, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Counter
    }
}

/// Its sum is worked out from the finer buckets, and is right to within a tenth.
#[derive(Debug)]
struct Histogram(Latencies);

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let bounds = LATENCY_BOUNDS.into_iter().chain([f64::INFINITY]);
        let (mut buckets, mut sum) = (Vec::from_iter(bounds.map(|bound| (bound, 0))), 0.0);
        for (seconds, count) in self.0.buckets() {
            buckets[LATENCY_BOUNDS.partition_point(|&bound| bound < seconds)].1 += count;
            sum += seconds * count as f64;
        }
        encoder.encode_histogram::<NoLabelSet>(sum, self.0.transactions(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
