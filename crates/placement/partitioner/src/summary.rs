//! What earlier traces showed of which families are used together.
//!
//! A trace holds minutes at most. Among many rows that is too little to find groups that no column shows, so
//! each cut adds its graph to a summary, and the next may use both. Weights decay exponentially, and the
//! lightest edges go when there are too many. Like a trace it holds keys, and is never logged or stored.

use rookery_kv::{ColumnId, IndexId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const EDGES_MAX: usize = 1 << 20;
const FAMILIES_MAX: usize = 1 << 19;
const HALF_LIFE_MS: f64 = 3.0 * 3600e3;

/// The columns that name the families of a map.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FamilyColumns(pub IndexId, pub Vec<ColumnId>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct GraphSummary {
    /// The time of the last transaction in it.
    pub(crate) until_ms: i64,
    pub(crate) roots: Vec<FamilyColumns>,
    /// Each with the place of its root.
    pub(crate) families: Vec<(u16, ByteBuf)>,
    /// Pairs of places in `families`, the lesser first.
    pub(crate) edges: Vec<([u32; 2], f32)>,
}

impl std::fmt::Debug for GraphSummary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} edges", self.edges.len())
    }
}

/// The next summary, while it is made.
pub(crate) struct Summing {
    roots: Vec<FamilyColumns>,
    numbers: FxHashMap<(u16, ByteBuf), u32>,
    /// The former weight, and the new.
    edges: FxHashMap<[u32; 2], [f32; 2]>,
    until_ms: i64,
}

impl GraphSummary {
    pub fn memory_bytes(&self) -> usize {
        let names: usize = self.families.iter().map(|it| it.1.len()).sum();
        names + size_of_val(&self.families[..]) + size_of_val(&self.edges[..])
    }

    pub(crate) fn aged_until(&self, until_ms: i64) -> Summing {
        let until_ms = until_ms.max(self.until_ms);
        let decay = 0.5_f64.powf((until_ms - self.until_ms) as f64 / HALF_LIFE_MS) as f32;
        Summing {
            roots: self.roots.clone(),
            numbers: self.families.iter().cloned().zip(0..).collect(),
            edges: self.edges.iter().map(|&(ends, weight)| (ends, [weight * decay, 0.0])).collect(),
            until_ms,
        }
    }
}

impl Summing {
    pub fn number(&mut self, root: &FamilyColumns, name: &[u8]) -> u32 {
        let place = self.roots.iter().position(|it| it == root).unwrap_or_else(|| {
            self.roots.push(root.clone());
            self.roots.len() - 1
        });
        let next = self.numbers.len() as u32;
        *self.numbers.entry((place as u16, name.to_vec().into())).or_insert(next)
    }

    /// Several plans may show the same edge of the same trace, and it counts once.
    pub fn join(&mut self, one: u32, other: u32, weight: f32) {
        let [_, new] = self.edges.entry([one.min(other), one.max(other)]).or_default();
        *new = new.max(weight);
    }

    pub fn finish(self) -> GraphSummary {
        let mut all =
            Vec::from_iter(self.edges.into_iter().map(|(ends, [old, new])| (ends, old + new)));
        all.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
        let mut names = FxHashMap::from_iter(self.numbers.into_iter().map(|(name, it)| (it, name)));
        let (mut families, mut places, mut edges) = (Vec::new(), FxHashMap::default(), Vec::new());
        for (ends, weight) in all.into_iter().take(EDGES_MAX) {
            if families.len() + 2 <= FAMILIES_MAX || ends.iter().all(|it| places.contains_key(it)) {
                let [one, other] = ends.map(|number| {
                    families.extend(names.remove(&number));
                    *places.entry(number).or_insert(families.len() as u32 - 1)
                });
                edges.push(([one.min(other), one.max(other)], weight));
            }
        }
        GraphSummary { until_ms: self.until_ms, roots: self.roots, families, edges }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_edges_fade_and_give_way_to_new_ones() {
        let root = FamilyColumns(IndexId::FIRST_USER, Vec::new());
        let add = |summary: &GraphSummary, at_ms, pairs: std::ops::Range<u32>, weight| {
            let mut next = summary.aged_until(at_ms);
            for pair in pairs {
                let [one, other] =
                    [0, 1].map(|it| next.number(&root, &(2 * pair + it).to_be_bytes()));
                next.join(one, other, weight);
            }
            next.finish()
        };
        let old = add(&GraphSummary::default(), 0, 0..1, 8.0);
        let later = 2 * HALF_LIFE_MS as i64;
        assert_eq!(add(&old, later, 0..1, 1.0).edges, [([0, 1], 3.0)]);
        let full = add(&old, later, 1..FAMILIES_MAX as u32, 3.0);
        assert_eq!(full.families.len(), FAMILIES_MAX);
        assert!(full.edges.iter().all(|it| it.1 == 3.0));
    }
}
