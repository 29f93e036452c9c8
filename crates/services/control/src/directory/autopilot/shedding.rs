//! Sending tenants to another cell, when this one is full.
//!
//! That is when a node stays past its ceiling and the packer has nowhere to put what it holds. The
//! tenant that takes most of what the node is short of goes to the emptiest cell that has room.

use std::sync::Arc;
use std::time::Duration;

use rookery_packer::Resource;
use rookery_runtime::{CellId, NodeId};

use super::ROUND_PAUSE;
use super::picture::demand;
use crate::Result;
use crate::directory::RootRequest;
use crate::directory::migration::Destination;
use crate::directory::roles::Autopilot;
use crate::node::node_sync::PATIENCE;
use crate::record::{Author, TenantRecord};

/// Moves within the cell are cheaper, and have this long to help.
const SHORTAGE_MIN: Duration = Duration::from_secs(8);
const DEPARTURES_MAX: usize = 8;
/// In one round.
const TENANTS_OFFERED_MAX: usize = 4;
const CELLS_ASKED_MAX: usize = 3;

impl Autopilot {
    /// Runs until the term ends.
    pub(super) async fn keep_shedding(&self) {
        let (env, mut short_since) = (self.cluster().env(), None);
        loop {
            env.sleep(ROUND_PAUSE).await;
            let Some((node, resource)) = self.hopeless_shortage() else {
                short_since = None;
                continue;
            };
            if env.now() - *short_since.get_or_insert(env.now()) >= SHORTAGE_MIN
                && let Err(error) = self.shed(node, resource).await
            {
                tracing::debug!(%error, "no tenant could be sent to another cell");
            }
        }
    }

    fn hopeless_shortage(&self) -> Option<(NodeId, Resource)> {
        if self.agent().is_alone() {
            return None;
        }
        let shortage =
            self.packing().outlooks.iter().find_map(|(&node, (_, it))| Some((node, it.shortage?)));
        shortage.filter(|_| self.standing().is_full)
    }

    async fn shed(&self, node: NodeId, resource: Resource) -> Result<()> {
        if !self.is_autopilot_on().await?
            || self.agent().mirror.departures().len() >= DEPARTURES_MAX
        {
            return Ok(());
        }
        let mut cells: Vec<CellId> =
            self.agent().ask_root(RootRequest::Vacancies, PATIENCE).await?;
        cells.retain(|&cell| cell != self.cell());
        for record in self.heaviest_on(node, resource) {
            for &cell in cells.iter().take(CELLS_ASKED_MAX) {
                let (to, by) = (
                    Destination { cell, lead: None },
                    Author::Autopilot { ordered_at: record.ordered_at },
                );
                if self.order_passage(&record.name, record.id, to, by).await.is_ok() {
                    let action = format!("moved {} to cell {cell}", record.name);
                    let name = self.agent().name_of(node);
                    let reason =
                        format!("this cell is full, and node {name} is short of {resource}");
                    return self.log_decision(action, reason).await;
                }
            }
        }
        Ok(())
    }

    fn heaviest_on(&self, node: NodeId, resource: Resource) -> Vec<Arc<TenantRecord>> {
        let (tenants, now) = (self.agent().mirror.served(), self.cluster().env().wall_clock());
        let census = self.directory.census.lock();
        let weigh = |record: Arc<TenantRecord>| {
            let there = record.serving().filter(|partition| partition.replicas.contains(&node));
            let weight: f32 = there
                .map(|it| demand(&census, &record, it.id, usize::MAX).peak(true).of(resource))
                .sum();
            let is_spared = record.serving().any(|it| census.is_spared(it.id));
            (weight > 0.0 && !is_spared && !record.is_held(now) && !record.is_moving())
                .then_some((weight, record))
        };
        let mut weighed: Vec<_> = tenants.into_iter().filter_map(weigh).collect();
        weighed.sort_by(|one, other| other.0.total_cmp(&one.0));
        weighed.into_iter().take(TENANTS_OFFERED_MAX).map(|(_, record)| record).collect()
    }
}
