//! Which transaction must come before which, and the search for a cycle.
//!
//! A read that finds no row does not say which of the key's empty spells it fell in. The rest of
//! the graph rules spells out, and the reader is placed after the first that remains and before the
//! end of the last. That may rule out more for other readers, so it is repeated until nothing changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use fixedbitset::FixedBitSet;

use super::outcomes::Fate;
use super::versions::Version;
use super::{Anomaly, AnomalyKind, AttemptId, History, Key};

/// Why one transaction comes before another.
#[derive(Clone, Copy)]
pub(super) enum Why {
    Overwritten,
    Seen,
    Missed,
    Earlier,
}

impl Why {
    fn phrase(self) -> &'static str {
        match self {
            Why::Overwritten => "was overwritten by",
            Why::Seen => "was seen by",
            Why::Missed => "did not see",
            Why::Earlier => "ended before the start of",
        }
    }
}

/// A read that found no row, and all that the key has held.
pub(super) struct Miss {
    pub reader: AttemptId,
    pub key: Key,
    pub versions: Vec<Version>,
}

pub(super) struct Graph {
    successors: Vec<BTreeMap<AttemptId, Why>>,
}

impl Graph {
    pub fn new(size: usize) -> Graph {
        Graph { successors: vec![BTreeMap::new(); size] }
    }

    /// Returns whether the edge is new. One that lacks an end, or is a loop, says nothing.
    pub fn add(&mut self, from: Option<AttemptId>, to: Option<AttemptId>, why: Why) -> bool {
        let Some((from, to)) = from.zip(to).filter(|(from, to)| from != to) else { return false };
        self.successors[from].insert(to, why).is_none()
    }

    pub fn check_timestamps(&self, timestamps: &BTreeMap<AttemptId, u64>) -> Result<(), Anomaly> {
        for (&from, earlier) in timestamps {
            for (&to, why) in &self.successors[from] {
                if let Some(later) = timestamps.get(&to).filter(|later| *later <= earlier) {
                    let told = format!("#{from} at {earlier} {} #{to} at {later}", why.phrase());
                    return AnomalyKind::Timestamps.among(&[from, to], told);
                }
            }
        }
        Ok(())
    }

    /// Adds only the edges that do not follow from others, which is a few for each transaction.
    pub fn with_real_time(mut self, history: &History, fates: &[Fate]) -> Graph {
        let starts = history.attempts.iter().enumerate().map(|(id, it)| (it.started, false, id));
        let ends =
            fates.iter().enumerate().filter_map(|(id, fate)| Some((fate.settled?, true, id)));
        let mut latest_ended = BTreeSet::new();
        for (_, is_end, id) in starts.chain(ends).collect::<BTreeSet<_>>() {
            if is_end {
                latest_ended.retain(|&other: &AttemptId| !self.successors[other].contains_key(&id));
                latest_ended.insert(id);
            } else {
                for &other in &latest_ended {
                    self.successors[other].entry(id).or_insert(Why::Earlier);
                }
            }
        }
        self
    }

    pub fn check(mut self, misses: &[Miss]) -> Result<(), Anomaly> {
        loop {
            let later = self.closure()?;
            let mut grew = false;
            for miss in misses {
                grew |= self.place(miss, &later)?;
            }
            if !grew {
                return Ok(());
            }
        }
    }

    fn place(&mut self, miss: &Miss, later: &[FixedBitSet]) -> Result<bool, Anomaly> {
        let reader = miss.reader;
        let writer = |at: usize| miss.versions.get(at).and_then(|version| version.writer);
        let possible = |&at: &usize| {
            miss.versions[at].birth.is_none()
                && writer(at).is_none_or(|writer| writer != reader && !later[reader][writer])
                && writer(at + 1).is_none_or(|next| !later[next][reader])
        };
        let mut spells = (0..miss.versions.len()).filter(possible);
        let Some(first) = spells.next() else {
            return AnomalyKind::Phantom.among(&[reader], format!("it missed key {}", miss.key));
        };
        let last = spells.next_back().unwrap_or(first);
        let after = self.add(writer(first), Some(reader), Why::Seen);
        Ok(self.add(Some(reader), writer(last + 1), Why::Missed) || after)
    }

    /// For each transaction, all that must come after it.
    fn closure(&self) -> Result<Vec<FixedBitSet>, Anomaly> {
        let size = self.successors.len();
        let mut waiting_for = vec![0_usize; size];
        self.successors.iter().flat_map(BTreeMap::keys).for_each(|&to| waiting_for[to] += 1);
        let mut order: Vec<AttemptId> = (0..size).filter(|&id| waiting_for[id] == 0).collect();
        let mut done = 0;
        while let Some(&id) = order.get(done) {
            done += 1;
            for &to in self.successors[id].keys() {
                waiting_for[to] -= 1;
                order.extend((waiting_for[to] == 0).then_some(to));
            }
        }
        if order.len() < size {
            let mut unsorted = (0..size).filter(|&id| waiting_for[id] > 0);
            return self
                .report(&unsorted.find_map(|id| self.cycle_through(id)).unwrap_or_default());
        }
        let mut later = vec![FixedBitSet::new(); size];
        for &id in order.iter().rev() {
            let mut reached = FixedBitSet::with_capacity(size);
            for &to in self.successors[id].keys() {
                if !reached.put(to) {
                    reached.union_with(&later[to]);
                }
            }
            later[id] = reached;
        }
        Ok(later)
    }

    /// The shortest, if there is one.
    fn cycle_through(&self, start: AttemptId) -> Option<Vec<AttemptId>> {
        let mut reached_from = BTreeMap::new();
        let mut queue = VecDeque::from([start]);
        while !reached_from.contains_key(&start) {
            let id = queue.pop_front()?;
            for &to in self.successors[id].keys() {
                reached_from.entry(to).or_insert_with(|| {
                    queue.push_back(to);
                    id
                });
            }
        }
        let back = |id: &AttemptId| (*id != start).then(|| reached_from[id]);
        let mut cycle: Vec<_> = std::iter::successors(Some(reached_from[&start]), back).collect();
        cycle.reverse();
        Some(cycle)
    }

    fn report<T>(&self, cycle: &[AttemptId]) -> Result<T, Anomaly> {
        let edges = cycle.iter().zip(cycle.iter().cycle().skip(1));
        let told = edges
            .map(|(&from, to)| format!("#{from} {} #{to}", self.successors[from][to].phrase()));
        AnomalyKind::Cycle.among(cycle, told.collect::<Vec<_>>().join(", "))
    }
}
