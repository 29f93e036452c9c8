//! What to try next, given what has passed and failed. Nothing here runs anything.

use std::collections::BTreeMap;

/// Rates are steps of a ladder, each 5% above the last, so that runs try the very same traffic.
const LOWEST_TPS: f64 = 500.0;
const RATIO: f64 = 1.05;
const TOP_STEP: u32 = 110;
/// Until a rate has passed and another has failed, strides double, up to about a half.
const STRIDE_MAX: u32 = 8;

pub fn rate_at(step: u32) -> u32 {
    (LOWEST_TPS * RATIO.powf(step.into()) / 10.0).round() as u32 * 10
}

pub fn step_near(tps: u32) -> u32 {
    (0..=TOP_STEP).min_by_key(|&step| rate_at(step).abs_diff(tps)).unwrap_or(0)
}

/// For the highest rate. A step stands as most of its trials went, and the search ends when one
/// has passed twice and the next has failed twice. So one trial that went by chance decides nothing.
pub struct RateSearch {
    first: u32,
    /// Passes and failures, by step.
    tried: BTreeMap<u32, (u32, u32)>,
}

impl RateSearch {
    pub fn from_rate(tps: u32) -> RateSearch {
        RateSearch { first: step_near(tps), tried: BTreeMap::new() }
    }

    pub fn record(&mut self, step: u32, passed: bool) {
        let (passes, failures) = self.tried.entry(step).or_default();
        *if passed { passes } else { failures } += 1;
    }

    /// The highest step that passes below the lowest that fails, and that one.
    pub fn bounds(&self) -> (Option<u32>, Option<u32>) {
        let failing = self.tried.iter().find(|(_, (passes, failures))| failures > passes);
        let failing = failing.map(|it| *it.0);
        let mut below = self.tried.range(..failing.unwrap_or(u32::MAX));
        (below.rfind(|(_, (passes, failures))| passes > failures).map(|it| *it.0), failing)
    }

    pub fn next(&self) -> Option<u32> {
        if let Some((&tied, _)) = self.tried.iter().find(|(_, it)| it.0 == it.1) {
            return Some(tied);
        }
        let stride = |from: u32| STRIDE_MAX.min(from.abs_diff(self.first) + 1);
        match self.bounds() {
            (None, None) => Some(self.first),
            (Some(low), None) if low < TOP_STEP => Some(TOP_STEP.min(low + stride(low))),
            (None, Some(high @ 1..)) => Some(high.saturating_sub(stride(high))),
            (Some(low), Some(high)) if high - low > 1 => Some(low.midpoint(high)),
            (low, high) => {
                let low = low.filter(|low| self.tried[low].0 < 2);
                high.filter(|high| self.tried[high].1 < 2).or(low)
            }
        }
    }
}

/// For the fewest nodes, by halving: every count up to `failing` fails, and `passing` passes.
#[derive(Clone, Copy, serde::Serialize)]
pub struct NodeSearch {
    pub failing: usize,
    pub passing: Option<usize>,
    most: usize,
}

impl NodeSearch {
    pub fn between(least: usize, most: usize) -> NodeSearch {
        NodeSearch { failing: least - 1, passing: None, most }
    }

    pub fn is_open_at(&self, nodes: usize) -> bool {
        nodes > self.failing && nodes < self.passing.unwrap_or(self.most + 1)
    }

    pub fn record(&mut self, nodes: usize, passed: bool) {
        match passed {
            _ if !self.is_open_at(nodes) => {}
            true => self.passing = Some(nodes),
            false => self.failing = nodes,
        }
    }

    pub fn next(&self) -> Option<usize> {
        let middle = self.failing.midpoint(self.passing.unwrap_or(self.most + 1));
        self.is_open_at(middle).then_some(middle)
    }
}

impl std::fmt::Display for NodeSearch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self.passing, self.next()) {
            (Some(passing), None) => write!(f, "{passing}"),
            (Some(passing), Some(_)) => write!(f, "{} to {passing}", self.failing + 1),
            (None, _) => write!(f, "more than {}", self.failing),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bounds found where steps up to `highest` pass, but one trial goes the other way.
    fn search(highest: u32, freak: usize) -> ((Option<u32>, Option<u32>), usize) {
        let (mut search, mut trials) = (RateSearch::from_rate(rate_at(50)), 0);
        while let Some(step) = search.next() {
            search.record(step, (step <= highest) != (trials == freak));
            trials += 1;
        }
        (search.bounds(), trials)
    }

    #[test]
    fn the_highest_rate_is_found_whichever_one_trial_goes_by_chance() {
        for highest in 0..=TOP_STEP {
            let expected = (Some(highest), Some(highest + 1).filter(|&it| it <= TOP_STEP));
            (0..20).for_each(|freak| assert_eq!(search(highest, freak).0, expected));
        }
        assert!((47..53).all(|highest| search(highest, usize::MAX).1 <= 6));
    }

    #[test]
    fn where_nothing_passes_no_rate_is_reported() {
        let mut search = RateSearch::from_rate(5_000);
        while let Some(step) = search.next() {
            search.record(step, false);
        }
        assert_eq!(search.bounds(), (None, Some(0)));
    }

    #[test]
    fn the_fewest_nodes_are_found_in_four_tries() {
        for fewest in 3..=13 {
            let (mut search, mut tries) = (NodeSearch::between(3, 12), 0);
            while let Some(nodes) = search.next() {
                search.record(nodes, nodes >= fewest);
                tries += 1;
            }
            let expected = if fewest > 12 { "more than 12".into() } else { fewest.to_string() };
            assert_eq!(search.to_string(), expected);
            assert!(tries <= 4);
        }
    }
}
