//! When a silent link is given up, and when its peer is asked for a sign of life.
//!
//! Most of a failover is the wait for this, and a false alarm aborts transactions. So a link that
//! has been steady is given up soon, and one that has lately faltered, as under load, is given longer.
//! So are all of a node's links when it has lost one, since the elections that follow are such a load.
//!
//! Only a link that is *watched* costs packets. One is watched while anything waits on it, once it has
//! been silent for longer than the nodes' heartbeats allow, and after any node's alert. A node alerts
//! all its peers when it gives a link up. So in a large cell a node's death is noticed by those that
//! have dealings with it, the directory's leader among them, and half a second later by all.
//!
//! Starved nodes give up peers that are only late, and alerts and handshakes then starve them further. So with each
//! of its [`FalseAlarms`] a node waits longer and dials later, as with Lifeguard's local health (Dadgar et al., 2018).
//!
//! Silence is counted in ticks that this node lived through, not read off a clock, so a node that
//! was itself paused does not blame its peers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rookery_runtime::heartbeat_interval;

use super::TcpNetwork;
use super::frame::Kind;

pub const TICK: Duration = Duration::from_millis(100);
/// A watched link is pinged after this many silent ticks. Earlier silence is not held against it.
const QUIET_TICKS_MAX: u32 = 2;
const FALTERING_TICKS_MIN: u32 = 4;
const SILENT_TICKS_MAX: u32 = 7;
const SILENT_TICKS_MAX_WHEN_WARY: u32 = 10;
const WARY_TICKS: u32 = 100;
/// Long enough to give up any link.
const ALERT_TICKS: u32 = SILENT_TICKS_MAX_WHEN_WARY + 2;

/// So many false alarms are what a pause or a short cut leaves. Each further one adds a tick of patience.
const FALSE_ALARMS_OVERLOOKED: u32 = 3;
const EXTRA_TICKS_MAX: u32 = 50;
/// What each tick keeps of them, so they halve in 20 s.
const FALSE_ALARM_MEMORY: f32 = 0.9965;

/// How many links were lately given up for their silence, and then made again.
#[derive(Default)]
pub struct FalseAlarms(Mutex<f32>);

impl FalseAlarms {
    pub fn note(&self) {
        let mut count = self.0.lock();
        *count = (*count + 1.0).min((2 * EXTRA_TICKS_MAX) as f32);
    }

    fn tick(&self) {
        *self.0.lock() *= FALSE_ALARM_MEMORY;
    }

    pub fn extra_ticks(&self) -> u32 {
        (*self.0.lock() as u32).saturating_sub(FALSE_ALARMS_OVERLOOKED).min(EXTRA_TICKS_MAX)
    }
}

#[derive(Default)]
pub struct FailureDetector {
    unheard_ticks: u32,
    /// Those of them that count against the link.
    silent_ticks: u32,
    wary_ticks_left: u32,
    links_lost: Option<u64>,
}

/// What happened on one link in the last tick.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub heard: bool,
    pub spoke: bool,
    /// A call is open at either end, a service keeps something for the peer, or messages go unanswered.
    pub is_awaited: bool,
}

/// What holds for all of a node's links.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// How many links the node has ever lost.
    links_lost: u64,
    /// A link that has been silent for this long is watched.
    unheard_ticks_max: u32,
    /// For its [`FalseAlarms`].
    extra_ticks: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    Ping,
    /// The peer keeps sending, and a ping of its own may be stuck behind all that.
    Speak,
    GiveUp,
}

impl FailureDetector {
    pub fn tick(&mut self, traffic: Traffic, outlook: Outlook) -> Verdict {
        self.wary_ticks_left = self.wary_ticks_left.saturating_sub(1);
        if traffic.heard {
            let links_lost = self.links_lost.replace(outlook.links_lost);
            let has_lost_one = links_lost.is_some_and(|it| it < outlook.links_lost);
            if has_lost_one || self.silent_ticks >= FALTERING_TICKS_MIN {
                self.wary_ticks_left = WARY_TICKS;
            }
            let keeps_sending = self.unheard_ticks == 0;
            (self.unheard_ticks, self.silent_ticks) = (0, 0);
            return if keeps_sending && !traffic.spoke { Verdict::Speak } else { Verdict::Wait };
        }
        self.unheard_ticks += 1;
        let is_watched = traffic.is_awaited
            || self.unheard_ticks >= outlook.unheard_ticks_max
            || self.silent_ticks >= QUIET_TICKS_MAX;
        if is_watched || self.silent_ticks + 1 < QUIET_TICKS_MAX {
            self.silent_ticks += 1;
        }
        let is_wary = self.wary_ticks_left > 0;
        let patience = if is_wary { SILENT_TICKS_MAX_WHEN_WARY } else { SILENT_TICKS_MAX };
        match self.silent_ticks {
            ticks if ticks >= patience + outlook.extra_ticks => Verdict::GiveUp,
            // Once is enough, since TCP repeats it, and a peer that is late would have to answer each.
            QUIET_TICKS_MAX => Verdict::Ping,
            _ => Verdict::Wait,
        }
    }

    pub fn is_faltering(&self) -> bool {
        self.silent_ticks >= FALTERING_TICKS_MIN
    }

    /// Whether it is time to try another path. Not for a node that has seen signs of overload.
    pub fn has_just_faltered(&self, outlook: Outlook) -> bool {
        self.silent_ticks == FALTERING_TICKS_MIN && self.wary_ticks_left + outlook.extra_ticks == 0
    }
}

impl TcpNetwork {
    /// One timer for all links, so that an idle node wakes ten times a second however many it has.
    pub(super) async fn watch_links(self: Arc<Self>) {
        let mut alert_ticks_left: u32 = 0;
        loop {
            self.env.next_tick(TICK).await;
            let peers = Vec::from_iter(self.peers.read().values().cloned());
            self.false_alarms.tick();
            let extra_ticks = self.false_alarms.extra_ticks();
            let is_alerted = self.is_alerted.swap(false, Relaxed) && extra_ticks == 0;
            alert_ticks_left =
                if is_alerted { ALERT_TICKS } else { alert_ticks_left.saturating_sub(1) };
            let near = peers.iter().filter(|peer| peer.is_near());
            let outlook = Outlook {
                links_lost: self.links_lost.load(Relaxed),
                extra_ticks,
                unheard_ticks_max: match alert_ticks_left {
                    0 => unheard_ticks_max(near.clone().count()),
                    _ => 0,
                },
            };
            let is_lost = |peer: &&Arc<_>| super::Peer::tick(peer, &self, outlook);
            let has_lost = peers.iter().filter(is_lost).filter(|peer| peer.is_near()).count() > 0;
            // Whoever alerted this node has alerted the others too.
            if has_lost && alert_ticks_left + extra_ticks == 0 {
                alert_ticks_left = ALERT_TICKS;
                near.for_each(|peer| peer.tell(Kind::Alert, Bytes::new()));
            }
        }
    }
}

/// In a large cell, a little longer than from one heartbeat to the next, so that those are all that an idle link carries.
fn unheard_ticks_max(peers: usize) -> u32 {
    heartbeat_interval(peers).div_duration_f64(TICK).round() as u32 * 9 / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARD: Traffic = Traffic { heard: true, spoke: true, is_awaited: true };
    const AWAITED: Traffic = Traffic { heard: false, ..HEARD };

    fn outlook(links_lost: u64, peers: usize) -> Outlook {
        Outlook { links_lost, unheard_ticks_max: unheard_ticks_max(peers), extra_ticks: 0 }
    }

    /// How many more silent ticks lead to `verdict`.
    fn ticks_until(
        verdict: Verdict,
        failure_detector: &mut FailureDetector,
        traffic: Traffic,
        outlook: Outlook,
    ) -> u32 {
        (1..).find(|_| failure_detector.tick(traffic, outlook) == verdict).unwrap()
    }

    /// How many silent ticks end a link whose peer was last heard after each of these silences.
    fn patience(silences: impl IntoIterator<Item = u32>) -> u32 {
        let mut failure_detector = FailureDetector::default();
        for silence in silences {
            let traffic = (0..silence).map(|_| AWAITED).chain([HEARD]);
            traffic.for_each(|it| {
                assert_ne!(failure_detector.tick(it, outlook(0, 2)), Verdict::GiveUp)
            });
        }
        ticks_until(Verdict::GiveUp, &mut failure_detector, AWAITED, outlook(0, 2))
    }

    #[test]
    fn a_link_that_has_faltered_is_given_longer_for_a_while() {
        assert_eq!(patience([2, 3, 2]), 7);
        assert_eq!(patience([2, 5, 9, 2]), 10);
        assert_eq!(patience([5].into_iter().chain([0; 100])), 7);
    }

    #[test]
    fn many_false_alarms_make_a_node_patient_for_a_while_and_a_few_do_not() {
        let patience = |count, ticks_since| {
            let alarms = FalseAlarms::default();
            (0..count).for_each(|_| alarms.note());
            (0..ticks_since).for_each(|_| alarms.tick());
            let outlook = Outlook { extra_ticks: alarms.extra_ticks(), ..outlook(0, 2) };
            ticks_until(Verdict::GiveUp, &mut FailureDetector::default(), AWAITED, outlook)
        };
        assert_eq!([patience(3, 0), patience(23, 0), patience(900, 0)], [7, 27, 57]);
        assert_eq!(patience(900, 1000), 7);
    }

    #[test]
    fn the_loss_of_one_link_makes_a_node_wary_only_of_those_that_it_then_hears() {
        let patience = |after| {
            let mut failure_detector = FailureDetector::default();
            failure_detector.tick(HEARD, outlook(0, 2));
            failure_detector.tick(after, outlook(1, 2));
            ticks_until(Verdict::GiveUp, &mut failure_detector, AWAITED, outlook(1, 2))
        };
        assert_eq!([patience(HEARD), 1 + patience(AWAITED)], [10, 7]);
    }

    #[test]
    fn an_idle_link_of_a_large_cell_is_left_alone_until_something_waits_on_it() {
        let (idle, large) = (Traffic::default(), outlook(0, 99));
        assert!(ticks_until(Verdict::Ping, &mut FailureDetector::default(), idle, large) > 90);
        assert_eq!(
            ticks_until(Verdict::GiveUp, &mut FailureDetector::default(), idle, outlook(0, 11)),
            7
        );

        let mut failure_detector = FailureDetector::default();
        assert!((0..50).all(|_| failure_detector.tick(idle, large) == Verdict::Wait));
        assert_eq!(failure_detector.tick(AWAITED, large), Verdict::Ping);
        assert_eq!(ticks_until(Verdict::GiveUp, &mut failure_detector, AWAITED, large), 5);
    }
}
