//! When to try for fewer nodes. It is plain data, and is told the time.
//!
//! Relief never waits. Emptying a node does, until the fleet has been left undisturbed for a while.
//! A try that finds nothing to do puts the fleet at *rest*, which ends only once it needs clearly
//! less. Otherwise every waver of a measurement would be another chance to start moving.
//!
//! A load may come and go more slowly than a profile's windows, and faster than its hours. Then a
//! node that was emptied is soon wanted back, and each such *regret* makes the fleet wait for a
//! longer lull, and for a longer calm.

use std::time::Duration;

use rookery_runtime::Moment;

const CALM_AFTER: Duration = Duration::from_secs(60);
/// In a large fleet some node always needs a little relief, so that only delays the next try.
const RELIEF_PAUSE: Duration = Duration::from_secs(10);
const GRAVE_PRESSURE: f32 = 1.2;
/// A rest ends when the fleet needs this share of what it did, and in any case after this long.
const LULL_SHARE: f32 = 0.9;
const REST_MAX: Duration = Duration::from_secs(3600);
const LULL_MIN: Duration = Duration::from_secs(10);
const LULL_GROWTH: u32 = 6;
/// A node that is wanted back within this time was emptied too soon.
const REGRET_WITHIN: Duration = Duration::from_secs(900);
const REGRET_LASTS: Duration = Duration::from_secs(6 * 3600);

/// What the fleet asks of its nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    /// Those in use that are not being emptied.
    pub nodes: usize,
    /// The sum over the nodes.
    pub fullness: f32,
    pub unmovable: usize,
    /// The fewest that its tenants' latency and latest peaks allow.
    pub nodes_min: usize,
}

#[derive(Debug, Default)]
pub struct Hysteresis {
    from: Moment,
    rest: Option<Rest>,
    nodes: usize,
    emptied_at: Option<Moment>,
    /// How many there have been, and when the last was.
    regrets: (u32, Moment),
}

#[derive(Debug)]
struct Rest {
    since: Moment,
    need: Need,
    /// When the fleet last needed about as much.
    needed_at: Moment,
}

impl Hysteresis {
    /// A node has come or gone, or a tenant's partitions are new.
    pub fn disturb(&mut self, now: Moment) {
        (self.from, self.rest) = (now + CALM_AFTER.max(self.lull(now) / LULL_GROWTH), None);
    }

    /// A tenant is too near the limit.
    pub fn postpone(&mut self, now: Moment) {
        self.delay(now, RELIEF_PAUSE);
    }

    /// Unlike a disturbance, this ends no rest.
    pub fn delay(&mut self, now: Moment, time: Duration) {
        self.from = self.from.max(now + time);
    }

    /// A node that is at `pressure` times its ceiling is being relieved.
    pub fn relieve(&mut self, now: Moment, pressure: f32) {
        self.postpone(now);
        if pressure >= GRAVE_PRESSURE {
            self.disturb(now);
        }
    }

    /// Nodes that were being emptied are to stay in use after all.
    pub fn regret(&mut self, now: Moment) {
        (self.regrets, self.emptied_at) = ((self.regrets(now) + 1, now), None);
        self.disturb(now);
    }

    pub fn rest(&mut self, now: Moment, need: Need) {
        self.rest = Some(Rest { since: now, need, needed_at: now });
    }

    pub fn observe(&mut self, now: Moment, need: Need) {
        let nodes = std::mem::replace(&mut self.nodes, need.nodes);
        if need.nodes < nodes {
            self.emptied_at = Some(now);
        } else if need.nodes > nodes
            && now < self.from
            && self.emptied_at.take().is_some_and(|at| now - at < REGRET_WITHIN)
        {
            self.regret(now);
        }
        let lull = self.lull(now);
        self.rest.take_if(|rest| {
            let was_held_back = rest.need.nodes_min >= rest.need.nodes;
            let has_slack = was_held_back && need.nodes_min + 1 < need.nodes;
            if need.fullness > LULL_SHARE * rest.need.fullness && !has_slack {
                rest.needed_at = now;
            }
            now - rest.needed_at >= lull
                || now - rest.since >= REST_MAX
                || need.nodes != rest.need.nodes
                || need.unmovable < rest.need.unmovable
        });
    }

    pub fn is_time_to_tighten(&self, now: Moment) -> bool {
        self.wait(now).is_zero()
    }

    /// How long until the next try, if nothing changes.
    pub fn wait(&self, now: Moment) -> Duration {
        self.rest.as_ref().map_or(self.from, |rest| self.from.max(rest.since + REST_MAX)) - now
    }

    fn lull(&self, now: Moment) -> Duration {
        LULL_MIN.saturating_mul(LULL_GROWTH.saturating_pow(self.regrets(now))).min(REST_MAX)
    }

    fn regrets(&self, now: Moment) -> u32 {
        if now - self.regrets.1 < REGRET_LASTS { self.regrets.0 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of half an hour at which the count of nodes changes. The packer fills nodes to
    /// 0.85, and relieves them at one.
    fn changes(load: impl Fn(u64) -> f32) -> Vec<(u64, usize)> {
        let (mut calm, mut nodes, mut changes) = (Hysteresis::default(), 12, Vec::new());
        calm.disturb(Moment::default());
        for second in 0..1800 {
            let (now, fullness) = (Moment(Duration::from_secs(second)), load(second));
            let (need, wanted) =
                (Need { nodes, fullness, unmovable: 0, nodes_min: 0 }, fullness / 0.85);
            calm.observe(now, need);
            if fullness > nodes as f32 {
                calm.relieve(now, fullness / nodes as f32);
            } else if !calm.is_time_to_tighten(now) {
                continue;
            } else if wanted > (nodes - 1) as f32 {
                calm.rest(now, need);
                continue;
            }
            nodes = wanted.ceil() as usize;
            changes.push((second, nodes));
        }
        changes
    }

    #[test]
    fn a_load_that_wavers_about_a_threshold_moves_nothing() {
        assert_eq!(changes(|second| if second % 200 < 100 { 4.3 } else { 4.2 }), [(60, 6)]);
    }

    #[test]
    fn a_load_that_falls_is_followed_within_seconds() {
        assert_eq!(changes(|second| if second < 500 { 6.0 } else { 3.0 }), [(60, 8), (509, 4)]);
    }

    #[test]
    fn a_load_that_comes_round_every_five_minutes_is_soon_given_its_nodes_for_good() {
        let changes = changes(|second| if second % 300 < 100 { 6.0 } else { 3.0 });
        assert_eq!(changes, [(60, 8), (109, 4), (300, 8), (459, 4), (600, 8)]);
    }
}
