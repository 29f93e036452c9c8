//! Which idle replicas stay in memory: the most recently used (LRU), up to a count that the node is given.
//!
//! One that stays has no timer and sends nothing (R8), and its tenant's next request needs no election.
//!
//! Only idle replicas go. If that always took a minute, a sweep over a thousand tenants a second would keep
//! 60,000 in memory, whatever the count. So a node that is *overrun*, with twice its count, waits less.

use std::time::Duration;

use rookery_layout::PartitionId;

use super::Host;
use super::slots::Slot;
use crate::replica::{IDLE_AFTER, Replica};

/// Memory counts as short from this many eighths of the count, so that leaders can prepare to go.
const SHORT_EIGHTHS: usize = 7;
/// Fewer replicas take too little memory to matter.
const OVERRUN_REPLICAS_MIN: usize = 1024;
/// An evicted follower forgets its leader, and two can unseat it. One with an open transaction reminds them sooner.
const OVERRUN_FOLLOWER_IDLE_MIN: Duration = Duration::from_secs(15);
/// A leader with a silent transaction is used every 11 s, and gives its sequences back within 25 s of its last.
const OVERRUN_LEADER_IDLE_MIN: Duration = Duration::from_secs(30);

impl Host {
    /// Until this is called, no idle replica is kept. Those in use stay however many there are.
    pub fn keep_loaded(&mut self, replicas_max: usize) {
        self.loaded_max = replicas_max;
    }

    /// Whether idle replicas are being evicted, or soon may be.
    pub fn is_short_of_memory(&self) -> bool {
        self.loaded >= self.loaded_max / 8 * SHORT_EIGHTHS
    }

    pub(super) fn evict(&mut self) {
        self.later_lists
            .retain(|it, list| list.made_at() > self.slots[it].record().members.made_at());
        self.loaded = self.replicas().count();
        if self.loaded <= self.loaded_max {
            return;
        }
        for partition in self.longest_idle().take(self.loaded - self.loaded_max) {
            let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) else { continue };
            tracing::debug!(%partition, "a replica leaves memory");
            replica.end_leadership(&mut self.out);
            replica.bear_witness(None, &mut self.out);
            let record = Box::new(replica.record().clone());
            self.slots.insert(partition, Slot::Dormant(record));
        }
    }

    fn longest_idle(&self) -> impl Iterator<Item = PartitionId> + use<> {
        let remains = |node| !self.rejoin.forgotten.contains(&node);
        let is_overrun = self.loaded > OVERRUN_REPLICAS_MIN.max(2 * self.loaded_max);
        let idle_min = |replica: &Replica| match (is_overrun, replica.is_leader()) {
            (false, _) => IDLE_AFTER,
            (true, false) => OVERRUN_FOLLOWER_IDLE_MIN,
            (true, true) => OVERRUN_LEADER_IDLE_MIN,
        };
        let mut idle = Vec::new();
        for (partition, slot) in &self.slots {
            if let Slot::Loaded(replica) = slot
                && self.out.now - replica.used_at >= idle_min(replica)
                && replica.is_evictable()
                && !self.awake.contains(partition)
                && !self.untruncated.contains(partition)
                // Its claim to be salvaged rests on having led, and must not weaken once it is made.
                && (replica.led_in == 0 || replica.record().members.majority(remains))
            {
                idle.push((replica.used_at, *partition));
            }
        }
        idle.sort_unstable();
        idle.into_iter().map(|(_, partition)| partition)
    }
}
