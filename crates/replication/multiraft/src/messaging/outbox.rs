//! The messages that wait to leave, one envelope for each peer, and when each envelope goes.
//!
//! A packet costs far more than the messages in it, but a transaction passes six outboxes, and a tenant with a small
//! pool is late for their waits long before the processors are full. So an envelope leaves at once, unless the node is
//! short of processor time. It then has an *interval*: envelopes leave at that rate, oldest first, and gather more
//! messages meanwhile. None waits longer than the interval, however many peers there are.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_runtime::{Moment, NodeId};

use crate::messaging::message::Message;

/// An envelope is closed at about this size, so that none nears the network's limit.
const ENVELOPE_BYTES: usize = 1 << 20;
const ENVELOPE_INTERVAL_MAX: Duration = Duration::from_micros(500);
/// How far ahead of that rate a node may be.
const BURST: Duration = Duration::from_millis(4);
/// With a shorter round trip a lone client could exceed the rate, and would wait for nobody.
const WAITING_ROUND_TRIP_MIN: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Outbox {
    unsent: BTreeMap<NodeId, Unsent>,
    /// When the envelopes so far would all have left, one in each interval.
    paced_until: Moment,
    /// How far the interval has grown toward [`ENVELOPE_INTERVAL_MAX`].
    pub batching_percent: u32,
}

struct Unsent {
    messages: Vec<Message>,
    bytes: usize,
    /// It leaves by then at any rate.
    due: Moment,
}

impl Outbox {
    /// Returns whether the envelope is full.
    pub fn push(&mut self, to: NodeId, message: Message, size_bytes: usize, due: Moment) -> bool {
        let empty = || Unsent { messages: Vec::new(), bytes: 0, due };
        let unsent = self.unsent.entry(to).or_insert_with(empty);
        unsent.messages.push(message);
        unsent.bytes += size_bytes;
        unsent.bytes >= ENVELOPE_BYTES
    }

    /// Whether one more message for this peer would cost no packet.
    pub fn has_envelope_for(&self, node: NodeId) -> bool {
        self.unsent.contains_key(&node)
    }

    pub fn take(&mut self, to: NodeId) -> Vec<Message> {
        self.unsent.remove(&to).map_or(Vec::new(), |unsent| unsent.messages)
    }

    /// A peer whose envelope is to be taken now.
    pub fn next_to_leave(&mut self, now: Moment) -> Option<NodeId> {
        let (&to, first) = self.unsent.iter().min_by_key(|(_, unsent)| unsent.due)?;
        if self.paced_until <= now + BURST {
            self.paced_until = self.paced_until.max(now) + self.interval();
        } else if now < first.due {
            return None;
        }
        Some(to)
    }

    /// When the next envelope can leave.
    pub fn deadline(&self) -> Option<Moment> {
        let due = self.unsent.values().map(|unsent| unsent.due).min()?;
        Some(due.min(Moment(self.paced_until.0.saturating_sub(BURST))))
    }

    /// How long an envelope may wait for a peer that is this far away.
    pub fn wait_max(&self, round_trip: Duration) -> Duration {
        if round_trip < WAITING_ROUND_TRIP_MIN { Duration::ZERO } else { self.interval() }
    }

    fn interval(&self) -> Duration {
        ENVELOPE_INTERVAL_MAX / 100 * self.batching_percent
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    /// Sends for a second to so many peers in turn. Returns the envelopes, and the longest wait.
    fn send(messages_per_second: u32, peers: u32, round_trip: Duration) -> (u32, Duration) {
        let mut outbox = Outbox { batching_percent: 50, ..Outbox::default() };
        let (mut envelopes, mut longest) = (0, Duration::ZERO);
        for number in 0..messages_per_second {
            let now = Moment(Duration::from_secs(1) * number / messages_per_second);
            let partition = PartitionId(now.0.as_micros() as u64);
            let message = Message::Dropped { partition, members: Default::default() };
            outbox.push(
                NodeId(u64::from(number % peers)),
                message,
                0,
                now + outbox.wait_max(round_trip),
            );
            while let Some(to) = outbox.next_to_leave(now) {
                let Message::Dropped { partition, .. } = outbox.take(to)[0] else { unreachable!() };
                longest = longest.max(now.0 - Duration::from_micros(partition.0));
                envelopes += 1;
            }
            assert!(outbox.deadline().is_none_or(|deadline| now < deadline));
        }
        (envelopes, longest)
    }

    #[test]
    fn only_a_node_that_is_short_of_processor_time_keeps_envelopes_waiting() {
        let envelopes = |batching_percent| {
            let mut outbox = Outbox { batching_percent, ..Outbox::default() };
            let leaves = |&number: &u64| {
                let (now, partition) = (Moment(Duration::from_micros(50 * number)), PartitionId(1));
                let message = Message::Dropped { partition, members: Default::default() };
                outbox.push(NodeId(0), message, 0, now + outbox.wait_max(Duration::from_millis(1)));
                outbox.next_to_leave(now).map(|to| outbox.take(to)).is_some()
            };
            (0..20_000).filter(leaves).count()
        };
        assert_eq!([0, 50, 100].map(|percent| envelopes(percent) / 100), [200, 40, 20]);
    }

    #[test]
    fn envelopes_wait_for_company_only_on_a_busy_node_that_is_far_from_its_peers() {
        let (near, far) = (Duration::from_micros(100), Duration::from_millis(20));
        assert_eq!(send(2_000, 8, far), (2_000, Duration::ZERO));
        assert_eq!(send(50_000, 8, near), (50_000, Duration::ZERO));
        for peers in [1, 8] {
            let (envelopes, longest) = send(100_000, peers, far);
            assert!(envelopes < 4_100 * peers, "{envelopes} to {peers}");
            assert!(longest <= ENVELOPE_INTERVAL_MAX / 2, "{longest:?} with {peers}");
        }
    }
}
