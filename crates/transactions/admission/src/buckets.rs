//! What one tenant may spend now: three token buckets, and what a credit buys.

use std::time::Duration;

use rookery_runtime::Moment;

use crate::budget::Resource;
use crate::ration::MULTIPLE_MIN;

/// A credit buys a transaction that holds one of its leader's threads for this long,
pub const CREDIT_CPU: Duration = Duration::from_millis(5);
/// and writes this much to the log.
pub const CREDIT_LOG_BYTES: f64 = 8192.0;

/// A tenant can save up this much of its declared rate, so that its own bursts do not wait.
const SAVINGS_SECONDS: f64 = 0.5;
/// And this much of its ration, or it would lose what comes in while the head of its line naps.
const RATION_SAVINGS_SECONDS: f64 = 0.01;
const SAVINGS_MIN: f64 = 8.0;
/// Long statements get a third of a thread however low the ration. Turns keep that from doing
/// harm, and a strain that has some other cause must not stop them.
const LONG_CREDITS_PER_SECOND_MIN: f64 = 67.0;
/// A short processor holds no tenant below this, if it has declared as much. Those that send so little are
/// many, and wake with no recent use, so to cut them would make most tenants late and free little.
const SMALL_CREDITS_PER_SECOND: f64 = 50.0;
/// Long statements also get a MiB of log a second, as far as the node's budget goes. They hold locks meanwhile, for which the
/// whole tenant may be waiting.
const LOG_CREDITS_PER_SECOND_MIN: f64 = 128.0;
/// Transactions still begin while the log of so many seconds is owed, and long statements wait for all
/// of it. So a tenant's bulk load gives way to its own small transactions.
const LOG_DEBT_SECONDS: f64 = 3.0;
/// The time over which an appetite is averaged.
const APPETITE_SECONDS: f64 = 0.15;
const RECENT_USE_SECONDS: f64 = 10.0;
/// Work that goes through no rationed node pays off whatever its tenant owes.
const UNRATIONED_MULTIPLE: f64 = 1e6;

/// The least that the nodes allow which a tenant's work goes through.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Grant {
    /// Of its declared rate, if there is a rate limit.
    pub multiple: Option<f64>,
    /// Of the budget for each [`Resource`], if it has been cut.
    pub levels: [Option<f64>; 2],
}

/// Each balance is in credits, is filled at the ration, and may be in debt.
pub struct TokenBuckets {
    /// For beginnings, and the CPU of transactions that are not long.
    ordinary: f64,
    /// Kept apart, so that a tenant's scans leave it its declared rate.
    long: f64,
    /// Log is paid for once it is written, by holding up whatever comes next.
    log: f64,
    log_debt_max: f64,
    log_bytes_paid: u64,
    filled_at: Moment,
    /// Log written since the last survey.
    log_used: f64,
    appetite: f64,
    /// Of each [`Resource`], as multiples of its declared rate.
    recent_use: [f64; 2],
    pub used_at: Moment,
}

/// Each with its price.
#[derive(Clone, Copy)]
pub enum Purchase {
    Beginning(f64),
    /// CPU beyond a transaction's first credit. It holds locks, so it goes on, and others wait.
    Overrun(f64),
    /// The same for one that has overrun so far that it must wait itself.
    Extension(f64),
}

impl Purchase {
    pub fn credits(self) -> f64 {
        let (Purchase::Beginning(credits)
        | Purchase::Overrun(credits)
        | Purchase::Extension(credits)) = self;
        credits
    }
}

impl TokenBuckets {
    pub fn new(now: Moment, log_bytes: u64) -> TokenBuckets {
        TokenBuckets {
            ordinary: f64::INFINITY,
            long: f64::INFINITY,
            log: f64::INFINITY,
            log_debt_max: 0.0,
            log_bytes_paid: log_bytes,
            filled_at: now,
            log_used: 0.0,
            appetite: 0.0,
            recent_use: [0.0; 2],
            used_at: now,
        }
    }

    /// Takes in the meter's reading of log bytes.
    pub fn count_log(&mut self, log_bytes: u64) {
        let credits = log_bytes.saturating_sub(self.log_bytes_paid) as f64 / CREDIT_LOG_BYTES;
        self.log_bytes_paid = self.log_bytes_paid.max(log_bytes);
        self.log_used += credits;
        self.log -= credits;
    }

    /// What was used while there was no ration was lent, and is not owed.
    pub fn forgive(&mut self) {
        [self.ordinary, self.long, self.log] = [f64::INFINITY; 3];
    }

    /// Adds what has come in since the last call.
    pub fn fill(&mut self, now: Moment, tps: f64, grant: Grant) {
        let seconds = (now - self.filled_at).as_secs_f64();
        self.filled_at = self.filled_at.max(now);
        let [rate, log_rate] = Resource::ALL.map(|resource| {
            let recent = self.recent_use[resource as usize];
            let due = grant.levels[resource as usize].map(|level| resource.multiple(level, recent));
            tps * due.or(grant.multiple).unwrap_or(UNRATIONED_MULTIPLE)
        });
        let unshort = tps * grant.multiple.unwrap_or(UNRATIONED_MULTIPLE).min(MULTIPLE_MIN);
        let rate = rate.max(unshort.min(SMALL_CREDITS_PER_SECOND));
        let log_level = grant.levels[Resource::Log as usize].unwrap_or(1.0);
        let log_rate = log_rate.max(LOG_CREDITS_PER_SECOND_MIN * log_level);
        self.log_debt_max = LOG_DEBT_SECONDS * log_rate.min(LOG_CREDITS_PER_SECOND_MIN);
        let savings = SAVINGS_MIN.max(tps * SAVINGS_SECONDS).max(rate * RATION_SAVINGS_SECONDS);
        self.ordinary = savings.min(self.ordinary + rate * seconds);
        self.long = savings.min(self.long + rate.max(LONG_CREDITS_PER_SECOND_MIN) * seconds);
        self.log = savings.min(self.log + log_rate * seconds);
    }

    pub fn buy(&mut self, purchase: Purchase) -> bool {
        let (is_bought, balance) = match purchase {
            Purchase::Beginning(_) => {
                (self.ordinary > 0.0 && self.log > -self.log_debt_max, &mut self.ordinary)
            }
            Purchase::Overrun(_) => (true, &mut self.ordinary),
            Purchase::Extension(_) => (self.long > 0.0 && self.log > 0.0, &mut self.long),
        };
        if is_bought {
            *balance -= purchase.credits();
        }
        is_bought
    }

    /// Takes in the last `seconds`, and returns the tenant's use as a multiple of its rate. What it
    /// gets while a node `is_short` does not become its recent use, or all would soon be first.
    pub fn survey(
        &mut self,
        now: Moment,
        seconds: f64,
        tps: f64,
        credits_used: f64,
        is_short: bool,
    ) -> f64 {
        let uses = [credits_used, std::mem::take(&mut self.log_used)];
        let weight = if is_short { 0.0 } else { 1.0 - (-seconds / RECENT_USE_SECONDS).exp() };
        for (recent, used) in self.recent_use.iter_mut().zip(uses) {
            *recent += weight * (used / seconds / tps - *recent);
        }
        let used = uses[0].max(uses[1]);
        if used > 0.0 {
            self.used_at = now;
        }
        let weight = 1.0 - (-seconds / APPETITE_SECONDS).exp();
        self.appetite += weight * (used / seconds / tps - self.appetite);
        self.appetite
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ration(multiple: f64) -> Grant {
        Grant { multiple: Some(multiple), ..Grant::default() }
    }

    /// How many transactions begin in ten seconds at 100 tps and twice that as a ration, if one is
    /// tried every 100 us, and each writes `log_bytes`. `rival` is tried as often.
    fn begun(log_bytes: u64, rival: Option<Purchase>) -> u64 {
        let (mut buckets, mut begun) = (TokenBuckets::new(Moment::default(), 0), 0);
        for tick in 0..100_000 {
            let now = Moment(Duration::from_micros(tick * 100));
            buckets.count_log(begun * log_bytes);
            buckets.fill(now, 100.0, ration(2.0));
            rival.map(|purchase| buckets.buy(purchase));
            begun += u64::from(buckets.buy(Purchase::Beginning(1.0)));
        }
        begun
    }

    #[test]
    fn a_flood_gets_its_ration() {
        assert!((2000..2060).contains(&begun(100, None)));
    }

    #[test]
    fn large_writes_cannot_hide_behind_a_small_rate() {
        assert!((200..250).contains(&begun(10 * CREDIT_LOG_BYTES as u64, None)));
    }

    #[test]
    fn a_short_processor_spares_a_small_tenant_that_has_no_recent_use() {
        let begun = |declared_tps: f64, tps: u64| {
            let mut buckets = TokenBuckets::new(Moment::default(), 0);
            let grant = Grant { multiple: None, levels: [Some(0.001), None] };
            let begins = |&at: &u64| {
                buckets.fill(
                    Moment(Duration::from_micros(at * 1_000_000 / tps)),
                    declared_tps,
                    grant,
                );
                buckets.buy(Purchase::Beginning(1.0))
            };
            (0..100 * tps).filter(begins).count() as u64 / 100
        };
        assert_eq!([begun(50.0, 40), begun(20.0, 100)], [40, 30]);
        assert!((50..70).contains(&begun(1000.0, 500)));
    }

    #[test]
    fn a_bulk_write_does_not_stop_a_small_tenant_for_long() {
        let mut buckets = TokenBuckets::new(Moment::default(), 0);
        buckets.fill(Moment::default(), 20.0, ration(1.5));
        buckets.count_log(10 << 20);
        let may_go_on = |&second: &u64| {
            buckets.fill(Moment(Duration::from_secs(second)), 20.0, ration(1.5));
            buckets.buy(Purchase::Extension(1.0))
        };
        assert_eq!((0..).find(may_go_on), Some(10));
    }

    #[test]
    fn nor_can_work_that_overruns() {
        assert!(begun(100, Some(Purchase::Overrun(0.01))) < 1060);
    }

    #[test]
    fn a_tenant_s_own_scans_take_nothing_from_its_transactions() {
        assert!((2000..2060).contains(&begun(100, Some(Purchase::Extension(1.0)))));
    }
}
