//! Which machines should run, and ending the connections that would keep the others on.
//!
//! POWER-1. A spare node is *dismissed* only while as many others run as are wanted.
//! POWER-2. Only a dismissed node ends connections that their pools would not absorb.
//! POWER-3. It needs leave for each database, which is recorded first and is given once in a day.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::format::Format;
use rookery_runtime::{NodeId, UnixMicros};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::directory::roles::Autopilot;
use crate::directory::rows::{Rows, Single};

const EVICTION_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// A session that is in a transaction is ended after it.
const EVICTION_LASTS: Duration = Duration::from_secs(600);

/// Of one cell. From format 12 on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PowerPlan {
    pub nodes_wanted: usize,
    pub dismissed: BTreeSet<NodeId>,
}

/// Leave for those nodes to end the connections of the databases with these homes. From format 12 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Eviction {
    pub at: UnixMicros,
    pub nodes: BTreeSet<NodeId>,
    pub homes: BTreeSet<PartitionId>,
}

impl Eviction {
    pub(super) fn is_in_force(&self, now: UnixMicros) -> bool {
        self.at > now - EVICTION_LASTS
    }
}

impl Autopilot {
    pub(in crate::directory) fn power(&self) -> PowerPlan {
        let (fleet, wanted) = (self.mirrored_fleet(), self.packing().nodes_wanted);
        let open = || fleet.nodes().filter(|it| it.is_open());
        let mut running = Vec::from_iter(open().filter(|it| it.is_alive()));
        // Until a plan says otherwise, none is stopped, and all that are not spare are started.
        let nodes_wanted =
            wanted.unwrap_or(open().filter(|it| it.is_alive() || !it.is_spare).count());
        let census = self.directory.census.lock();
        running.sort_by_key(|it| {
            (it.is_spare, Reverse(census.pins.has_sessions(it.id())), it.member.arrival)
        });
        let surplus =
            running.into_iter().skip(nodes_wanted).chain(open().filter(|it| !it.is_alive()));
        PowerPlan {
            nodes_wanted,
            dismissed: surplus.filter(|it| it.is_spare).map(|it| it.id()).collect(),
        }
    }

    /// Gives dismissed nodes leave to end the pools that have not left by themselves.
    pub(super) async fn evict_pools(&self) -> Result<()> {
        if self.packing().planner.is_descending(self.cluster().env().now()) {
            return Ok(());
        }
        let (nodes, at) = (self.power().dismissed, self.cluster().env().wall_clock());
        let (mut evictions, homes) = {
            let census = &mut *self.directory.census.lock();
            census.evictions.retain(|it| it.at > at - EVICTION_PAUSE);
            let pools = nodes.iter().flat_map(|&node| census.pools_left_at(node));
            let homes = pools.filter(|it| !it.refuses).map(|it| it.home);
            let is_new =
                |home: &PartitionId| census.evictions.iter().all(|it| !it.homes.contains(home));
            (census.evictions.clone(), BTreeSet::from_iter(homes.filter(is_new)))
        };
        if homes.is_empty() || self.cluster().format() < Format::TWELVE {
            return Ok(());
        }
        evictions.push(Eviction { at, nodes, homes });
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Evictions, |_| evictions.clone()).await?;
        rows.commit().await?;
        self.directory.census.lock().evictions = evictions;
        Ok(())
    }
}
