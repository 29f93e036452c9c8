//! How fast this node may copy, so that its tenants hardly notice.
//!
//! All copies on a node share one rate: rows that change partition, and snapshots that are sent or
//! taken in. The rate follows the p99 of the statements that the node runs. While nothing is copied,
//! that p99 is learned as the *calm* one. While something is, the rate falls by a third whenever the
//! p99 of the last second or so is well above calm, and grows by a fifth whenever it is not.
//!
//! What tenants were promised is a limit, though, and not calm. So while nearly all transactions commit well
//! within it there is *room*, and the rate grows whatever the statements' p99 does. It grows by as much as
//! their latency could, which is safe unless latency rises faster than the rate: at 20 ms of 40 it doubles.
//! A *crowded* node has no such room. Most of its tenants send so little that one late transaction takes them over the limit.
//! By the time that its p99 tells of a queue, they are. So it also copies no more than its idle processors could.
//!
//! A copy never stops altogether. If the p99 stays high at the least rate, copying is not the cause,
//! and calm rises to meet it. A repair that lasts is a danger, so repairs go before moves, and have a
//! higher least rate.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_multiraft::Purpose;
use rookery_runtime::Moment;

const MIB: f64 = 1024.0 * 1024.0;
const BYTES_PER_SECOND_MIN: f64 = 4.0 * MIB;
const REPAIR_BYTES_PER_SECOND_MIN: f64 = 32.0 * MIB;
const BYTES_PER_SECOND_FIRST: f64 = 16.0 * MIB;
const BYTES_PER_SECOND_MAX: f64 = 1024.0 * MIB;
/// However many copies share the rate, none waits so long that its other side gives up.
const WAIT_MAX: Duration = Duration::from_millis(500);
const BURST: Duration = Duration::from_millis(12);
/// Less would cost more in messages and commits than in rows.
const BURST_BYTES_MIN: usize = 256 << 10;
const BURST_BYTES_MAX: usize = 2 << 20;

/// The rate is reviewed after this many statements, or after this long with fewer.
const SAMPLES_MIN: u32 = 1000;
const WINDOW: std::ops::Range<Duration> = Duration::from_millis(250)..Duration::from_secs(1);
/// With fewer statements than this in a window, there is nobody to disturb.
const IDLE_SAMPLES_MAX: u32 = 5;

/// Of the limit of 50 ms, this leaves the rest to the network and to waiting for a connection.
const TRANSACTION_WITH_ROOM_MAX: Duration = Duration::from_millis(40);
/// There is room if no more than one in so many transactions takes longer.
const TRANSACTIONS_PER_SLOW_ONE: u32 = 200;
const GROWTH_MAX: f64 = 2.0;
/// A node is crowded if it leads more partitions in use.
const PARTITIONS_WITH_ROOM_MAX: usize = 16;
/// It then copies so much for each idle core, though the first rate in any case.
const BYTES_PER_IDLE_CORE: f64 = 100.0 * MIB;

/// Latencies are counted by *level*. Each doubling, from a microsecond up, is this many of them.
const LEVELS_PER_DOUBLING: u32 = 8;
const LEVELS: usize = 24 * LEVELS_PER_DOUBLING as usize;
/// About one and a half times calm.
const LEVELS_TOLERATED: f64 = 4.5;
/// Or this much more than calm. A copy mostly delays commits, and a transaction has only one.
const MICROS_TOLERATED: f64 = 5000.0;
/// A p99 that stays further below calm shows that calm was learned at a bad time, such as a failover.
const LEVELS_BELOW_CALM_MAX: f64 = 3.0;
const CALM_LEARNING_RATE: f64 = 0.125;
/// One window's p99 is ten statements, and says little by itself.
const PRESENT_LEARNING_RATE: f64 = 0.4;

/// How many latencies there have been at each level.
struct Histogram([AtomicU32; LEVELS]);

pub struct CopyThrottle {
    statements: Histogram,
    transactions: Histogram,
    throttle: Mutex<Throttle>,
}

struct Throttle {
    bytes_per_second: f64,
    /// The most that it may be, while the node is crowded.
    crowded_max: Option<f64>,
    was_idle: bool,
    /// When all that has been charged is paid for, and when the repairs among it are.
    free_at: Moment,
    repairs_free_at: Moment,
    /// The p99 when nothing is copied, and lately.
    levels: Option<(f64, f64)>,
    window_began: Moment,
    window_bytes: usize,
}

impl Default for CopyThrottle {
    fn default() -> CopyThrottle {
        let (free_at, repairs_free_at, levels, window_began, window_bytes) = Default::default();
        let bytes_per_second = BYTES_PER_SECOND_FIRST;
        let throttle = Throttle {
            bytes_per_second,
            crowded_max: None,
            was_idle: false,
            free_at,
            repairs_free_at,
            levels,
            window_began,
            window_bytes,
        };
        CopyThrottle {
            statements: Histogram([const { AtomicU32::new(0) }; LEVELS]),
            transactions: Histogram([const { AtomicU32::new(0) }; LEVELS]),
            throttle: throttle.into(),
        }
    }
}

impl Histogram {
    fn add(&self, latency: Duration) {
        let micros = (latency.as_micros() as u64).max(LEVELS_PER_DOUBLING.into());
        let doublings = micros.ilog2();
        let part = (micros >> (doublings - LEVELS_PER_DOUBLING.ilog2())) as u32;
        let level = doublings * LEVELS_PER_DOUBLING + part % LEVELS_PER_DOUBLING;
        self.0[(level as usize).min(LEVELS - 1)].fetch_add(1, Relaxed);
    }

    fn count(&self) -> u32 {
        self.0.iter().map(|count| count.load(Relaxed)).sum()
    }

    /// Empties it, and returns the level that no more than one in `odds` were above, if there were any.
    fn take_tail(&self, odds: u32) -> Option<f64> {
        let (samples, mut faster, mut tail) = (self.count(), 0, None);
        for (level, count) in self.0.iter().enumerate() {
            if faster < samples - samples / odds {
                tail = Some(level as f64);
            }
            faster += count.swap(0, Relaxed);
        }
        tail
    }
}

fn micros(level: f64) -> f64 {
    (level / f64::from(LEVELS_PER_DOUBLING)).exp2()
}

impl CopyThrottle {
    /// Notes how long a tenant's statement took.
    pub fn observe(&self, latency: Duration) {
        self.statements.add(latency);
    }

    /// Notes how long a transaction took, up to its commit.
    pub fn observe_transaction(&self, latency: Duration) {
        self.transactions.add(latency);
    }

    /// Notes how many of the partitions that the node leads have lately had a transaction, and the cores that it could spare.
    pub fn observe_node(&self, in_use: usize, idle_cores: Option<f32>) {
        let most =
            idle_cores.map_or(BYTES_PER_SECOND_MAX, |it| f64::from(it) * BYTES_PER_IDLE_CORE);
        self.throttle.lock().crowded_max =
            (in_use > PARTITIONS_WITH_ROOM_MAX).then(|| most.max(BYTES_PER_SECOND_FIRST));
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.throttle.lock().crowded_max.is_some()
    }

    /// How much a copy should take in one go. Statements may wait behind all of it.
    pub fn burst_bytes(&self) -> usize {
        let bytes = self.throttle.lock().bytes_per_second * BURST.as_secs_f64();
        (bytes as usize).clamp(BURST_BYTES_MIN, BURST_BYTES_MAX)
    }

    /// Charges for a piece of a copy that began at `began`, and says when the next may.
    pub(crate) fn charge(&self, began: Moment, bytes: usize, purpose: Purpose) -> Moment {
        let throttle = &mut *self.throttle.lock();
        let pay = |free_at: &mut Moment, bytes_per_second: f64| {
            let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_second);
            *free_at = ((*free_at).max(began) + cost).min(began + WAIT_MAX);
            *free_at
        };
        throttle.window_bytes += bytes;
        let (rate, repairs_free_at) = (throttle.bytes_per_second, &mut throttle.repairs_free_at);
        let free_at = pay(&mut throttle.free_at, rate);
        match purpose {
            Purpose::Move => free_at,
            Purpose::Repair => pay(repairs_free_at, rate.max(REPAIR_BYTES_PER_SECOND_MIN)),
        }
    }

    pub(crate) fn review(&self, now: Moment) {
        let mut throttle = self.throttle.lock();
        let window = now - throttle.window_began;
        let samples = self.statements.count();
        if window < if samples < SAMPLES_MIN { WINDOW.end } else { WINDOW.start } {
            return;
        }
        let p99_level = self.statements.take_tail(100).unwrap_or_default();
        let copied = std::mem::take(&mut throttle.window_bytes) as f64 / window.as_secs_f64();
        throttle.window_began = now;
        let room = |level: f64| TRANSACTION_WITH_ROOM_MAX.as_micros() as f64 / micros(level + 1.0);
        let room = self.transactions.take_tail(TRANSACTIONS_PER_SLOW_ONE).map(room);
        let room = room.filter(|&it| it > 1.0 && throttle.crowded_max.is_none());
        let was_idle = std::mem::replace(&mut throttle.was_idle, samples <= IDLE_SAMPLES_MAX);
        throttle.bytes_per_second = match samples {
            ..=IDLE_SAMPLES_MAX => BYTES_PER_SECOND_MAX,
            // What it could copy in a lull says nothing of now.
            SAMPLES_MIN.. if was_idle && room.is_none() => {
                throttle.next_rate(p99_level, copied, room).min(BYTES_PER_SECOND_FIRST)
            }
            _ => throttle.next_rate(p99_level, copied, room),
        };
    }
}

impl Throttle {
    fn next_rate(&mut self, p99_level: f64, copied_per_second: f64, room: Option<f64>) -> f64 {
        // A node that was idle, as a new leader's may have been, has yet to learn what calm is.
        let is_unchecked =
            copied_per_second > 0.0 && self.bytes_per_second > BYTES_PER_SECOND_FIRST;
        if self.levels.is_none() && is_unchecked && room.is_none() {
            return BYTES_PER_SECOND_MIN;
        }
        let (calm_level, present_level) = self.levels.get_or_insert((p99_level, p99_level));
        *present_level += (p99_level - *present_level) * PRESENT_LEARNING_RATE;
        *calm_level = calm_level.min(*present_level + LEVELS_BELOW_CALM_MAX);
        let is_high = |level: f64| {
            level > *calm_level + LEVELS_TOLERATED
                && micros(level) > micros(*calm_level) + MICROS_TOLERATED
        };
        let (is_disturbed, has_eased) = (is_high(*present_level), !is_high(p99_level));
        if copied_per_second == 0.0 || is_disturbed && self.bytes_per_second == BYTES_PER_SECOND_MIN
        {
            *calm_level += (p99_level - *calm_level) * CALM_LEARNING_RATE;
        }
        // A rate that the copies do not reach would have to fall a long way before they felt it.
        let rate = match is_disturbed {
            _ if copied_per_second == 0.0 => BYTES_PER_SECOND_FIRST,
            _ if let Some(room) = room => self.bytes_per_second * room.min(GROWTH_MAX),
            // The average still has a spike in it, which has been answered already.
            true if has_eased => self.bytes_per_second,
            true => self.bytes_per_second.min(copied_per_second) / 1.5,
            false => self.bytes_per_second * 1.2,
        };
        rate.min(self.crowded_max.unwrap_or(rate)).clamp(BYTES_PER_SECOND_MIN, BYTES_PER_SECOND_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node on which time passes, whose statements take as long as a function of its copying says.
    #[derive(Default)]
    struct Node {
        pace: CopyThrottle,
        now: Moment,
        /// Its transactions take as long as its statements.
        commits: bool,
    }

    impl Node {
        /// Returns the MiB a second that were copied, on average.
        fn run(&mut self, seconds: u32, copies: bool, latency_ms: impl Fn(f64) -> f64) -> f64 {
            let mut total_mib = 0.0;
            for _ in 0..seconds {
                let (end, mut mib) = (self.now + Duration::from_secs(1), 0.0);
                while copies && self.now < end {
                    (self.now, mib) =
                        (self.pace.charge(self.now, 1 << 20, Purpose::Move), mib + 1.0);
                }
                let latency = Duration::from_secs_f64(latency_ms(mib) / 1000.0);
                (0..if latency.is_zero() { 0 } else { 2000 })
                    .for_each(|_| self.pace.observe(latency));
                if self.commits {
                    self.pace.observe_transaction(latency);
                }
                (self.now, total_mib) = (self.now.max(end), total_mib + mib);
                self.pace.review(self.now);
            }
            total_mib / f64::from(seconds)
        }
    }

    #[test]
    fn a_copy_keeps_below_the_rate_at_which_tenants_suffer() {
        let mut node = Node::default();
        let knee_at_50_mib = |mib| if mib > 50.0 { 20.0 } else { 4.0 };
        node.run(10, false, knee_at_50_mib);
        let rate = node.run(100, true, knee_at_50_mib);
        assert!((25.0..50.0).contains(&rate), "{rate}");
    }

    #[test]
    fn a_node_that_begins_to_serve_in_the_midst_of_a_copy_does_not_take_that_for_calm() {
        let mut node = Node::default();
        node.run(3, true, |_| 0.0);
        node.run(2, true, |_| 500.0);
        let rate = node.run(100, true, |mib| if mib > 50.0 { 20.0 } else { 4.0 });
        assert!((20.0..50.0).contains(&rate), "{rate}");
    }

    #[test]
    fn a_repair_waits_neither_for_moves_nor_for_a_high_p99() {
        let mut node = Node::default();
        node.run(10, false, |_| 4.0);
        node.run(5, true, |_| 40.0);
        let began = node.now;
        for _ in 0..320 {
            node.pace.charge(node.now, 1 << 20, Purpose::Move);
            node.now = node.pace.charge(node.now, 1 << 20, Purpose::Repair);
        }
        assert!(node.now - began < Duration::from_secs(11), "{:?}", node.now - began);
    }

    #[test]
    fn a_copy_takes_the_room_that_transactions_have_under_the_limit() {
        let (mut node, latency_ms) = (Node::default(), |mib: f64| 4.0 + mib / 8.0);
        node.run(10, false, latency_ms);
        node.commits = true;
        let mut rates = Vec::new();
        for _ in 0..100 {
            rates.push(node.run(1, true, latency_ms));
        }
        let rate = rates.iter().sum::<f64>() / 100.0;
        assert!(rate > 200.0 && rates[6] > 200.0, "{rates:?}");
        assert!(rates.iter().all(|&it| latency_ms(it) < 42.0), "{rates:?}");
    }

    #[test]
    fn a_copy_among_many_tenants_stays_far_from_the_limit() {
        let (mut node, latency_ms) = (Node::default(), |mib: f64| 4.0 + mib / 8.0);
        node.run(10, false, latency_ms);
        node.commits = true;
        node.pace.observe_node(100, None);
        let rates = Vec::from_iter((0..100).map(|_| node.run(1, true, latency_ms)));
        assert!(rates.iter().all(|&it| it > 10.0 && latency_ms(it) < 20.0), "{rates:?}");
    }

    #[test]
    fn a_crowded_node_copies_no_more_than_its_idle_processors_could_before_any_tenant_feels_it() {
        let rate = |in_use, idle_cores| {
            let mut node = Node::default();
            node.pace.observe_node(in_use, Some(idle_cores));
            node.run(30, true, |_| 4.0);
            node.run(10, true, |_| 4.0).round()
        };
        let rates = [rate(100, 0.5), rate(100, -0.2), rate(10, 0.5)];
        assert!(matches!(rates, [50.0..52.0, 16.0..18.0, 500.0..2e3]), "{rates:?}");
    }

    #[test]
    fn a_copy_that_has_raced_through_a_lull_is_slow_again_as_soon_as_tenants_are_back() {
        let mut node = Node::default();
        node.run(10, false, |_| 4.0);
        node.run(3, true, |_| 0.0);
        node.run(1, true, |_| 4.0);
        assert!(node.run(1, true, |_| 4.0) < 20.0);
    }

    #[test]
    fn an_idle_node_copies_at_full_speed() {
        assert!(Node::default().run(10, true, |_| 0.0) > 500.0);
    }

    #[test]
    fn a_copy_is_not_blamed_for_long_for_what_it_does_not_cause() {
        let mut node = Node::default();
        node.run(10, false, |_| 4.0);
        let rate = node.run(10, true, |_| 40.0);
        assert!((4.0..8.0).contains(&rate), "{rate}");
        assert!(node.run(40, true, |_| 40.0) > 100.0);
    }
}
