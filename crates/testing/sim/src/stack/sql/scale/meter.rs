//! What the nodes did, second by second, over one phase of the run.

use std::fmt;
use std::time::Duration;

use rookery_control::directory_of;
use rookery_runtime::CellId;

use crate::fleet::Fleet;
use crate::world::Effort;

/// Of some nodes.
#[derive(Default)]
struct Tally {
    sum: Effort,
    node_seconds: u32,
    peak_messages: u64,
    peak_bytes: u64,
}

#[derive(Default)]
pub struct Meter {
    nodes: Tally,
    /// The nodes that lead a directory other than the root. In a fleet of one cell, the root's.
    controllers: Tally,
    root: Tally,
    links_max: usize,
}

impl Tally {
    fn add(&mut self, second: Effort) {
        self.sum.messages += second.messages;
        self.sum.bytes += second.bytes;
        self.sum.busy += second.busy;
        self.node_seconds += 1;
        self.peak_messages = self.peak_messages.max(second.messages);
        self.peak_bytes = self.peak_bytes.max(second.bytes);
    }

    fn mean(&self, sum: u64) -> f64 {
        sum as f64 / f64::from(self.node_seconds.max(1))
    }

    fn traffic(&self) -> String {
        format!("{:.0} / {:.1}", self.mean(self.sum.messages), self.mean(self.sum.bytes) / 1e3)
    }

    fn work(&self) -> String {
        format!("{} / {:.1}", self.traffic(), self.mean(self.sum.busy.as_micros() as u64) / 1e3)
    }
}

impl Meter {
    pub const HEADINGS: &str = "a node: messages / kB a second | the busiest node and second: messages / kB | most links | \
                                a controller: messages / kB / CPU ms a second | the root: the same";

    /// Lets a second pass, and counts it.
    pub async fn tick(&mut self, fleet: &Fleet) {
        fleet.outside.sleep(Duration::from_secs(1)).await;
        let is_alone = fleet.cells().len() == 1;
        for (machine, node) in fleet.machines().filter_map(|it| Some((it, fleet.node(it)?))) {
            let second = std::mem::take(&mut *node.process.effort.lock());
            self.nodes.add(second);
            self.links_max = self.links_max.max(fleet.wires.links(machine));
            let led = node
                .cluster
                .network()
                .cell()
                .filter(|&it| node.cluster.leader(directory_of(it)).is_some());
            if led == Some(CellId::FIRST) {
                self.root.add(second);
            }
            if led.is_some_and(|cell| is_alone || cell != CellId::FIRST) {
                self.controllers.add(second);
            }
        }
    }
}

impl fmt::Display for Meter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Meter { nodes, controllers, root, links_max } = self;
        let peak = format!("{} / {}", nodes.peak_messages, nodes.peak_bytes / 1000);
        write!(
            f,
            "{} | {peak} | {links_max} | {} | {}",
            nodes.traffic(),
            controllers.work(),
            root.work()
        )
    }
}
