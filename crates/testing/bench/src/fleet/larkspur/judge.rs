//! Whether a stretch of traffic kept the limit, and whether the measuring itself can be believed.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::fleet::roll::{Class, Tenant};
use crate::fleet::traffic::Sample;
use crate::fleet::verdict::{LIMIT_MICROS, millis, percentile};

/// A tenant with fewer transactions has no p99 to speak of, so all such are judged as one pool.
const JUDGED_ALONE_FROM: usize = 200;
/// The most that the 99th percentiles of the clients' lag and of the round trip may be.
const LAG_MICROS_MAX: u32 = 5_000;
const STOLEN_PERCENT_MAX: f64 = 5.0;

#[derive(Clone, Default, Serialize)]
pub struct Tally {
    pub due: usize,
    /// Over the limit, refused, given up, or of unknown outcome.
    pub late: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Tally {
    fn of(mut micros: Vec<u32>) -> Tally {
        micros.sort_unstable();
        Tally {
            due: micros.len(),
            late: micros.len() - micros.partition_point(|&it| it <= LIMIT_MICROS),
            p50_ms: millis(percentile(&micros, 50)),
            p99_ms: millis(percentile(&micros, 99)),
        }
    }

    fn is_over(&self) -> bool {
        self.late * 100 > self.due
    }
}

#[derive(Clone, Default, Serialize)]
pub struct Verdict {
    pub all: Tally,
    pub done: usize,
    pub judged_alone: usize,
    pub over_limit: usize,
    /// Of those judged alone.
    pub worst: (String, Tally),
    pub pool: Tally,
    /// The pool's two parts.
    pub lasting: Tally,
    pub waking: Tally,
    pub lag_p99_micros: u32,
    /// It tells a stall from a load that is too high throughout.
    pub late_by_second: Vec<usize>,
}

impl Verdict {
    /// Of the transactions that were due in those seconds.
    pub fn of(tenants: &[Tenant], samples: &[Vec<Sample>], seconds: Range<u16>) -> Verdict {
        let mut verdict = Verdict { late_by_second: vec![0; seconds.len()], ..Verdict::default() };
        let [mut all, mut lasting, mut waking, mut lags] = [const { Vec::new() }; 4];
        for (tenant, samples) in tenants.iter().zip(samples) {
            let samples = samples.iter().filter(|it| seconds.contains(&it.second));
            let micros = Vec::from_iter(samples.clone().map(|it| it.micros));
            verdict.done += samples.clone().filter(|it| it.is_done).count();
            for late in samples.clone().filter(|it| it.micros > LIMIT_MICROS) {
                verdict.late_by_second[usize::from(late.second - seconds.start)] += 1;
            }
            lags.extend(samples.map(|it| it.lag_micros));
            all.extend(&micros);
            if micros.len() < JUDGED_ALONE_FROM {
                if tenant.class == Class::Waking { &mut waking } else { &mut lasting }
                    .extend(micros);
                continue;
            }
            let tally = Tally::of(micros);
            verdict.judged_alone += 1;
            verdict.over_limit += usize::from(tally.is_over());
            if tally.p99_ms > verdict.worst.1.p99_ms {
                verdict.worst = (tenant.name.clone(), tally);
            }
        }
        lags.sort_unstable();
        let pool = [&lasting[..], &waking].concat();
        let [all, pool, lasting, waking] = [all, pool, lasting, waking].map(Tally::of);
        Verdict { all, pool, lasting, waking, lag_p99_micros: percentile(&lags, 99), ..verdict }
    }

    pub fn passes(&self) -> bool {
        self.over_limit == 0 && !self.pool.is_over()
    }

    /// Leaving out of account what the waking tenants were given.
    pub fn passes_for_lasting(&self) -> bool {
        self.over_limit == 0 && !self.lasting.is_over()
    }

    /// Why it says nothing about the servers, if so. `trips` are sorted. A disturbance only ever
    /// makes answers later, so a pass stands.
    pub fn void(&self, trips: &[u32], stolen_percent: f64) -> Option<String> {
        let (lag, trip) = (self.lag_p99_micros, percentile(trips, 99));
        if self.passes() {
            None
        } else if lag > LAG_MICROS_MAX {
            Some(format!("the clients were late, by a p99 of {:.1} ms", millis(lag)))
        } else if trip > LAG_MICROS_MAX {
            Some(format!("the round trip had a p99 of {:.1} ms", millis(trip)))
        } else {
            let is_void = stolen_percent > STOLEN_PERCENT_MAX;
            is_void.then(|| format!("{stolen_percent:.0}% of the nodes' time was stolen"))
        }
    }
}

impl Verdict {
    /// Those in which over 1% of a mean second's transactions were late.
    pub fn bad_seconds(&self) -> Vec<usize> {
        let seconds = self.late_by_second.len();
        (0..seconds).filter(|&at| self.late_by_second[at] * 100 * seconds > self.all.due).collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { all, judged_alone, over_limit, worst: (name, worst), pool, waking, .. } =
            self;
        write!(f, "{over_limit} of {judged_alone} tenants over")?;
        if *judged_alone > 0 {
            write!(f, " (worst p99 {:.1} ms, {name})", worst.p99_ms)?;
        }
        write!(f, "; pool p99 {:.1} ms; ", pool.p99_ms)?;
        write!(
            f,
            "late: {} of {} in all, {} of {} pooled, {} of {} waking",
            all.late, all.due, pool.late, pool.due, waking.late, waking.due
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::roll::Roll;

    /// Each tenant has so many transactions in time, and so many late.
    fn judge(counts: &[(usize, usize)]) -> Verdict {
        let roll = Roll::from_flags(&format!("--mix steady={}", counts.len())).unwrap();
        let sample = |second, micros| Sample { second, micros, is_done: true, ..Sample::default() };
        let samples = counts.iter().map(|&(timely, late)| {
            let unjudged = vec![sample(0, 9 * LIMIT_MICROS); 50];
            let timely = vec![sample(1, LIMIT_MICROS); timely];
            [unjudged, timely, vec![sample(1, LIMIT_MICROS + 1); late]].concat()
        });
        Verdict::of(&roll.call().tenants, &Vec::from_iter(samples), 1..2)
    }

    #[test]
    fn a_tenant_with_200_transactions_is_judged_alone() {
        assert!(judge(&[(198, 2), (100_000, 0)]).passes());
        let verdict = judge(&[(197, 3), (100_000, 0), (199, 0), (199, 0)]);
        assert!(!verdict.passes());
        assert_eq!((verdict.over_limit, verdict.judged_alone), (1, 2));
    }

    #[test]
    fn smaller_tenants_are_judged_as_one_pool_which_no_large_one_dilutes() {
        assert!(judge(&[(196, 3), (101, 0)]).passes());
        assert!(!judge(&[(196, 3), (100, 0), (100_000, 0)]).passes());
    }

    #[test]
    fn late_logins_fail_the_pool_but_not_the_lasting_tenants() {
        let tenants = Roll::from_flags("--mix steady=1,waking=1").unwrap().call().tenants;
        let sample = |micros| Sample { second: 0, micros, is_done: true, ..Sample::default() };
        let judge = |steady, waking| {
            let samples = [vec![sample(steady); 100], vec![sample(waking); 3]];
            let verdict = Verdict::of(&tenants, &samples, 0..1);
            (verdict.passes(), verdict.passes_for_lasting())
        };
        assert_eq!(judge(LIMIT_MICROS, LIMIT_MICROS + 1), (false, true));
        assert_eq!(judge(LIMIT_MICROS + 1, LIMIT_MICROS), (false, false));
    }

    #[test]
    fn late_clients_a_slow_network_or_stolen_time_void_a_failure_and_no_pass() {
        assert_eq!(judge(&[(300, 0)]).void(&[6_000], 6.0), None);
        let verdict = judge(&[(300, 9)]);
        assert_eq!(verdict.void(&[1_000], 0.0), None);
        assert!(verdict.void(&[6_000], 0.0).is_some());
        assert!(verdict.void(&[1_000], 6.0).is_some());
        assert!(Verdict { lag_p99_micros: 6_000, ..verdict }.void(&[1_000], 0.0).is_some());
    }
}
