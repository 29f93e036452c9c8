//! Which other nodes are alive: judged once for each node, never for each group (R8).
//!
//! A peer is alive while we hear its pulse and its pulse says that it hears ours, so a cut in one
//! direction counts as a cut. This only ever decides when to try something, never what is true.
//!
//! In a large cell pulses are seconds apart, and each says when the next is due. There it is the loss of
//! its link that first shows a peer to be gone.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_runtime::{Moment, NodeId};
use serde::{Deserialize, Serialize};

use crate::messaging::round_trip::{RoundTrip, Timestamps};
use crate::recovery::quarantines::Digest;

pub(crate) const PULSE_INTERVAL: Duration = Duration::from_millis(200);
/// A peer may miss one pulse, and be this late with the next.
const LATENESS_MAX: Duration = Duration::from_millis(600);
/// A peer that stays silent for this long is dropped from the table, which bounds it.
const MEMORY: Duration = Duration::from_secs(300);

/// One run of a node's process, drawn at random. Its number alone would not tell it apart, since that
/// comes from a disk that may be old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub u64);

impl Incarnation {
    /// How this run says that it has seen no term after `term`. A request that carries it may come by
    /// any process that answers to the node's id, and only the run that the leader heeds must count.
    pub fn witness(self, term: u64) -> u64 {
        term ^ (self.0 >> 32)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers(BTreeMap<NodeId, Peer>);

#[derive(Debug, Default)]
struct Peer {
    incarnation: Incarnation,
    heard_at: Moment,
    /// How long it has said that it may be silent.
    pulse_interval: Duration,
    heard: bool,
    hears_us: bool,
    fit: bool,
    quick: bool,
    quarantines: Digest,
    round_trip: RoundTrip,
}

impl Peer {
    /// It stays `heard`, so that if it never speaks again it expires, and is no longer waited for.
    fn start_over(&mut self) {
        *self = Peer { heard_at: self.heard_at, heard: self.heard, ..Peer::default() };
    }
}

impl Peers {
    /// Notes an envelope, and returns whether it comes from a run of the peer that is new to us.
    pub fn hear(&mut self, node: NodeId, incarnation: Incarnation, now: Moment) -> bool {
        let peer = self.0.entry(node).or_default();
        let restarted = peer.incarnation != incarnation;
        if restarted {
            *peer = Peer { incarnation, ..Peer::default() };
        }
        (peer.heard_at, peer.heard) = (now, true);
        restarted
    }

    /// Nothing is known of the peer's next run until it is heard.
    pub fn end_run(&mut self, node: NodeId) {
        self.0.get_mut(&node).into_iter().for_each(Peer::start_over);
    }

    /// The same for every peer, since they have yet to meet this node's next run.
    pub fn start_over(&mut self) {
        self.0.values_mut().for_each(Peer::start_over);
    }

    pub fn pulse(&mut self, node: NodeId, hears_us: bool, fit: bool, quick: bool) {
        let peer = self.0.entry(node).or_default();
        (peer.hears_us, peer.fit, peer.quick) = (hears_us, fit, quick);
    }

    pub fn expect_pulse(&mut self, node: NodeId, within: Duration) {
        self.0.entry(node).or_default().pulse_interval = within.min(MEMORY);
    }

    pub fn stamp(&mut self, node: NodeId, now: Moment) -> Timestamps {
        self.0.get_mut(&node).map_or(&mut RoundTrip::default(), |it| &mut it.round_trip).stamp(now)
    }

    /// Only from an envelope that was meant for this run of ours, whose clock it echoes.
    pub fn note_timestamps(&mut self, node: NodeId, timestamps: Timestamps, now: Moment) {
        self.0.entry(node).or_default().round_trip.hear(timestamps, now);
    }

    /// A peer that has stalled gives no samples, so the wait so far is taken for one.
    pub fn note_unanswered(&mut self, node: NodeId, waited: Duration) {
        if let Some(peer) = self.0.get_mut(&node) {
            peer.round_trip.add_sample(waited);
        }
    }

    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.0.get(&node).map_or(Duration::ZERO, |peer| peer.round_trip.typical())
    }

    pub fn patience(&self, node: NodeId) -> Duration {
        self.0.get(&node).map_or(Duration::ZERO, |peer| peer.round_trip.patience())
    }

    pub fn note_bars(&mut self, node: NodeId, quarantines: Digest) {
        self.0.entry(node).or_default().quarantines = quarantines;
    }

    /// Of bars that this run of the peer has had. It only ever adds to them.
    pub fn quarantines(&self, node: NodeId) -> Digest {
        self.0.get(&node).map_or(Digest::default(), |peer| peer.quarantines)
    }

    /// Gives up on peers that are silent or no longer linked, and returns whether there were any.
    pub fn expire(&mut self, linked: &[NodeId], now: Moment) -> bool {
        self.0.retain(|_, peer| now - peer.heard_at < MEMORY);
        let mut any = false;
        for (node, peer) in self.0.iter_mut().filter(|(_, peer)| peer.heard) {
            let silence_max = 2 * peer.pulse_interval.max(PULSE_INTERVAL) + LATENESS_MAX;
            if now - peer.heard_at > silence_max || !linked.contains(node) {
                // The network tells of a link that is lost.
                if linked.contains(node) {
                    tracing::info!(%node, silence = ?(now - peer.heard_at), "a peer's heartbeats have stopped");
                }
                (peer.heard, peer.hears_us) = (false, false);
                any = true;
            }
        }
        any
    }

    pub fn incarnation(&self, node: NodeId) -> Incarnation {
        self.0.get(&node).map_or(Incarnation::default(), |peer| peer.incarnation)
    }

    pub fn is_heard(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.heard)
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.heard && peer.hears_us)
    }

    pub fn is_fit(&self, node: NodeId) -> bool {
        self.is_alive(node) && self.0[&node].fit
    }

    pub fn is_quick(&self, node: NodeId) -> bool {
        self.is_fit(node) && self.0[&node].quick
    }

    /// Whether the peer was heard lately enough that it may well come back.
    pub fn is_remembered(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn alive(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied().filter(|&node| self.is_alive(node))
    }
}
