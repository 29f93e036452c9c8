//! Telling the other nodes how much room this one's disk has, so that their leaders write no more than fits.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_runtime::{Caller, NodeId, Service, ServiceId, format};
use rookery_storage::Room;
use rookery_transaction::Disks;

use crate::Cluster;

/// A report may be lost, so it is repeated after so many ticks.
const TICKS_PER_REPORT_MAX: u64 = 10;
const TICKS_PER_AMPLE_REPORT_MAX: u64 = 100;
/// In a large cell the same report is repeated less often, since it wakes each peer.
const TICKS_PER_AMPLE_HEARER: u64 = 10;
/// A change is news once it is this part of what was left.
const NEWS_DIVISOR: u64 = 32;

#[derive(Default)]
pub(crate) struct Reporter {
    /// What was last said, to whom, and at which tick.
    last: Option<(i64, Vec<NodeId>, u64)>,
}

impl Reporter {
    pub fn tick(&mut self, cluster: &Cluster, linked: &[NodeId], ticks: u64) {
        cluster.disks.age(linked);
        let (Some(room), me) = (cluster.room(), cluster.network.me()) else { return };
        cluster.disks.hear(me, room);
        let Room { spare_bytes, reserve_bytes, is_exhausted, .. } = room;
        let ample_pause =
            TICKS_PER_AMPLE_REPORT_MAX.max(TICKS_PER_AMPLE_HEARER * linked.len() as u64);
        let pause = if room.is_ample() { ample_pause } else { TICKS_PER_REPORT_MAX };
        let is_known = self.last.as_ref().is_some_and(|(said, hearers, at)| {
            said.abs_diff(spare_bytes) <= said.unsigned_abs() / NEWS_DIVISOR
                && hearers == linked
                && ticks - at < pause
        });
        if !is_known {
            self.last = Some((spare_bytes, linked.to_vec(), ticks));
            let report = Bytes::from(format::encode(&(spare_bytes, reserve_bytes, is_exhausted)));
            for &node in linked.iter().filter(|&&node| node != me) {
                cluster.network.send(node, ServiceId::Room, report.clone());
            }
        }
    }
}

pub(crate) struct Listener(pub Arc<Disks>);

impl Service for Listener {
    fn answer(&self, _: Caller, _: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move { Bytes::new() })
    }

    fn receive(&self, from: NodeId, message: Bytes) {
        if let Ok((spare_bytes, reserve_bytes, is_exhausted)) = format::decode(&message) {
            self.0
                .hear(from, Room { spare_bytes, reserve_bytes, is_exhausted, compaction_bytes: 0 });
        }
    }
}
