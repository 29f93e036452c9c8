//! A local cluster whose disks, clocks and network are in the test's hands.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, ensure};
use rookery_gremlin::Panel;

use super::relay::{CUT, Network, Weather};
use crate::local::{LocalCluster, Node};

pub struct Rig {
    panels: Vec<&'static Panel>,
    pub(super) network: Network,
}

impl Rig {
    /// Restarts the cluster with a gremlin in every node, and in any that `cluster` starts later.
    pub async fn install(cluster: &mut LocalCluster) -> Result<Rig> {
        cluster.rookery.preload("librookery_gremlin_preload.so")?;
        let nodes = cluster.status().await?.nodes;
        cluster.down().await?;
        let panels = nodes.iter().map(|node| Panel::create(&node.data_dir));
        let panels = panels.collect::<Result<Vec<_>, _>>()?;
        let network = Network::lay(&nodes, &panels).await?;
        cluster.up().await?;
        ensure!(panels.iter().all(|it| it.is_obeyed.load(SeqCst)), "a node ignores LD_PRELOAD");
        Ok(Rig { panels, network })
    }

    pub fn isolate(&self, node: &Node, others: &[Node]) {
        self.network.set(std::slice::from_ref(node), others, CUT);
        self.network.set(others, std::slice::from_ref(node), CUT);
    }

    pub fn delay(&self, node: &Node, others: &[Node], delay: Duration) {
        self.network.set(
            std::slice::from_ref(node),
            others,
            Weather { delay, ..Weather::default() },
        );
    }

    pub fn heal(&self) {
        self.network.heal();
    }

    pub fn panel(&self, node: &Node) -> &'static Panel {
        self.panels[node.index]
    }

    pub fn panels<'a>(&'a self, nodes: &'a [Node]) -> impl Iterator<Item = &'static Panel> + 'a {
        nodes.iter().map(|node| self.panel(node))
    }
}
