//! The ways of dealing families out to partitions, and of writing the result as family maps.

use rookery_layout::{FamilyMap, Rule, Scheme, Slot, Table};
use serde_bytes::ByteBuf;

use crate::graph::{BYTES_TOLERANCE, Family, Graph};
use crate::judge::CostModel;

/// A family with less of one partition's load is not worth naming for the sake of balance.
const NOTABLE_SHARE: f64 = 0.002;
/// Families are taken from a partition with more than this many times the mean load.
const OVERLOAD: f64 = 1.12;
const REFINEMENTS_MAX: usize = 12;
const SWAPS_MAX: usize = 64;
/// Swaps are looked for among so many of the busiest families.
const SWAPPED_FAMILIES_MAX: usize = 256;
/// With many families each partition gets several ranges, so that it has both hot and cold ones.
const RANGES_PER_PARTITION_MAX: usize = 4;
const FAMILIES_PER_RANGE_MIN: usize = 256;

/// From the simplest to the most elaborate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Method {
    Hash,
    /// The busy families by name, so that load is even, and the rest by hash.
    Load,
    Ranges,
    /// From where they are now, one at a time to where most of their edges lead.
    Mend,
    Metis,
}

pub(crate) struct Assigner<'a> {
    /// Knows where rows are now.
    pub present: &'a CostModel<'a>,
    pub graph: &'a Graph,
    /// For each map, the present one that names the same families over as many partitions.
    pub maps: Vec<Option<&'a FamilyMap>>,
    pub partitions: usize,
}

/// A part for each family, and what each part adds up to.
struct Assignment<'a> {
    families: &'a [Family],
    parts: Vec<usize>,
    loads: Vec<f64>,
    bytes: Vec<f64>,
}

/// Even maps, of which each further one is rotated. Equal names in two maps are equal by chance, and must not
/// seem to belong together.
pub(crate) fn hashings(present: &Scheme, maps: usize, partitions: usize) -> Vec<FamilyMap> {
    let mut all = vec![present.next_even_map(partitions); maps];
    for (map, turn) in all.iter_mut().skip(2).zip((1..partitions).cycle()) {
        if let Rule::Buckets(buckets) = &mut map.rule {
            buckets
                .iter_mut()
                .for_each(|it| it.0 = ((usize::from(it.0) + turn) % partitions) as u8);
        }
    }
    all
}

impl Assigner<'_> {
    fn hashings(&self) -> Vec<FamilyMap> {
        hashings(self.present.scheme(), self.maps.len(), self.partitions)
    }

    pub fn deal(&self, method: Method) -> Option<Vec<FamilyMap>> {
        match method {
            Method::Hash => Some(self.hashings()),
            Method::Load => Some(self.by_load()),
            Method::Ranges => Some(self.by_ranges()),
            Method::Metis => {
                let mut hands = self.hands(self.graph.cut(self.partitions)?);
                hands.relieve(self.graph);
                hands.refine(self.graph);
                Some(self.amending(&self.relabelled(hands.parts)))
            }
            Method::Mend => {
                self.maps.iter().find_map(|it| *it)?;
                let mut hands = self.hands(self.unchanged());
                hands.refine(self.graph);
                hands.relieve(self.graph);
                hands.refine(self.graph);
                Some(self.amending(&hands.parts))
            }
        }
    }

    fn name(&self, family: usize) -> &[u8] {
        &self.graph.families[family].name
    }

    /// Where the present maps put each family.
    fn unchanged(&self) -> Vec<usize> {
        let rules = self.hashings();
        let part =
            |it: &Family| self.maps[it.map].unwrap_or(&rules[it.map]).slot(&it.name).0.into();
        self.graph.families.iter().map(part).collect()
    }

    fn hands(&self, parts: Vec<usize>) -> Assignment<'_> {
        let (mut loads, mut bytes) = (vec![0.0; self.partitions], vec![0.0; self.partitions]);
        loads[0] = self.graph.home_load;
        for (family, &part) in self.graph.families.iter().zip(&parts) {
            loads[part] += family.load;
            bytes[part] += family.bytes;
        }
        Assignment { families: &self.graph.families, parts, loads, bytes }
    }

    fn by_load(&self) -> Vec<FamilyMap> {
        let (families, rules) = (&self.graph.families, self.hashings());
        let hashed =
            (0..families.len()).map(|it| rules[families[it].map].slot(self.name(it)).0.into());
        let mut hands = self.hands(hashed.collect());
        let is_notable = |&it: &usize| families[it].load * self.partitions as f64 > NOTABLE_SHARE;
        let mut notable: Vec<_> = (0..families.len()).filter(is_notable).collect();
        notable.sort_by(|&a, &b| families[b].load.total_cmp(&families[a].load));
        notable.iter().for_each(|&family| hands.weigh(family, -1.0));
        for &family in &notable {
            let cost = |part| hands.loads[part] + f64::from(!hands.has_room(part, family));
            hands.parts[family] = least(0..self.partitions, cost).expect("there are partitions");
            hands.weigh(family, 1.0);
        }
        let swapped = &notable[..notable.len().min(SWAPPED_FAMILIES_MAX)];
        (0..SWAPS_MAX).take_while(|_| hands.swap(swapped)).for_each(drop);
        // The hashed ones cannot change their labels, so the others can only if there are none.
        let all_named = notable.len() == families.len();
        self.listing(&if all_named { self.relabelled(hands.parts) } else { hands.parts })
    }

    fn by_ranges(&self) -> Vec<FamilyMap> {
        let (families, count) = (&self.graph.families, self.partitions);
        let mut order: Vec<_> = (0..families.len()).collect();
        order.sort_by_key(|&it| (families[it].map, self.name(it)));
        let by_map = || order.chunk_by(|&one, &next| families[one].map == families[next].map);
        let mut parts = vec![0; families.len()];
        for members in by_map() {
            let total: f64 = members.iter().map(|&it| families[it].load).sum();
            let rounds = members.len() / (FAMILIES_PER_RANGE_MIN * count);
            let ranges = count * rounds.clamp(1, RANGES_PER_PARTITION_MAX);
            let mut passed = 0.0;
            for &member in members {
                let middle = (passed + families[member].load / 2.0) / total;
                let range = ((middle * ranges as f64) as usize).min(ranges - 1);
                let back = (range / count) % 2 == 1;
                parts[member] = if back { count - 1 - range % count } else { range % count };
                passed += families[member].load;
            }
        }
        let (parts, mut maps) = (self.relabelled(parts), self.hashings());
        for members in by_map() {
            let runs = members.chunk_by(|&one, &next| parts[one] == parts[next]);
            let bound = |first| (ByteBuf::from(self.name(first)), Slot(parts[first] as u8));
            let mut bounds: Vec<_> = runs.map(|run| bound(run[0])).collect();
            bounds[0].0.clear();
            maps[families[members[0]].map].rule = Rule::Ranges(bounds);
        }
        maps
    }

    /// Renames the parts so that as many bytes as can stay where they are.
    fn relabelled(&self, parts: Vec<usize>) -> Vec<usize> {
        let count = self.partitions;
        let mut staying = vec![0.0; count * count];
        for (family, part) in self.graph.families.iter().zip(&parts) {
            if let Some(now) =
                family.row.and_then(|it| self.present.whereabouts(it)).filter(|&now| now < count)
            {
                staying[part * count + now] += family.bytes;
            }
        }
        let mut pairs: Vec<_> = (0..count * count).collect();
        pairs.sort_by(|&a, &b| f64::total_cmp(&staying[b], &staying[a]));
        let (mut labels, mut taken) = (vec![None; count], vec![false; count]);
        for (part, label) in pairs.into_iter().map(|pair| (pair / count, pair % count)) {
            if labels[part].is_none() && !std::mem::replace(&mut taken[label], true) {
                labels[part] = Some(label);
            }
        }
        parts.into_iter().map(|part| labels[part].expect("every pair was offered")).collect()
    }

    /// Hashing, which also spreads the families that are yet to be seen, and a list of exceptions.
    fn listing(&self, parts: &[usize]) -> Vec<FamilyMap> {
        let rules = self.hashings().into_iter().enumerate();
        rules.map(|(map, it)| self.listed(map, &it.rule, parts)).collect()
    }

    /// The present maps with more exceptions, so that families which were not traced stay put.
    fn amending(&self, parts: &[usize]) -> Vec<FamilyMap> {
        let hashings = self.hashings();
        let amended = |(map, present): (usize, &Option<&FamilyMap>)| {
            let hashing = &hashings[map];
            let FamilyMap { table, rule } = present.unwrap_or(hashing);
            match table.amended(&self.exceptions(map, present.unwrap_or(hashing), parts)) {
                Some(table) => FamilyMap { table, rule: rule.clone() },
                None => self.listed(map, rule, parts),
            }
        };
        self.maps.iter().enumerate().map(amended).collect()
    }

    fn listed(&self, map: usize, rule: &Rule, parts: &[usize]) -> FamilyMap {
        let bare = FamilyMap { table: Table::default(), rule: rule.clone() };
        FamilyMap { table: Table::new(self.exceptions(map, &bare, parts).into_iter()), ..bare }
    }

    fn exceptions(&self, map: usize, to: &FamilyMap, parts: &[usize]) -> Vec<(&[u8], Slot)> {
        let own = self.graph.families.iter().zip(parts).filter(|it| it.0.map == map);
        let dealt = own.map(|(family, &part)| (&family.name[..], Slot(part as u8)));
        dealt.filter(|&(name, slot)| to.slot(name) != slot).collect()
    }
}

impl Assignment<'_> {
    fn weigh(&mut self, family: usize, sign: f64) {
        self.loads[self.parts[family]] += sign * self.families[family].load;
        self.bytes[self.parts[family]] += sign * self.families[family].bytes;
    }

    fn pass(&mut self, family: usize, to: usize) {
        self.weigh(family, -1.0);
        self.parts[family] = to;
        self.weigh(family, 1.0);
    }

    fn has_room(&self, part: usize, family: usize) -> bool {
        let limit = BYTES_TOLERANCE / self.bytes.len() as f64;
        self.bytes[part] + self.families[family].bytes / 2.0 <= limit
    }

    /// Makes the swap among `families` that most relieves the busiest part, if any does.
    fn swap(&mut self, families: &[usize]) -> bool {
        let Some(busiest) = least(0..self.loads.len(), |it| -self.loads[it]) else { return false };
        let own = families.iter().filter(|&&it| self.parts[it] == busiest);
        let pairs = own.flat_map(|&one| families.iter().map(move |&other| (one, other)));
        let peak = |(one, other): (usize, usize)| {
            let shift = self.families[one].load - self.families[other].load;
            f64::max(self.loads[busiest] - shift, self.loads[self.parts[other]] + shift)
        };
        let best = least(pairs, peak).filter(|&pair| peak(pair) < self.loads[busiest] * 0.999);
        let Some((one, other)) = best else { return false };
        self.pass(one, self.parts[other]);
        self.pass(other, busiest);
        true
    }

    /// Takes families one by one to where more of their edges lead, as long as they fit there.
    fn refine(&mut self, graph: &Graph) {
        let (limit, mut pull) = (OVERLOAD / self.loads.len() as f64, vec![0.0; self.loads.len()]);
        for _ in 0..REFINEMENTS_MAX {
            let mut settled = true;
            for family in 0..self.parts.len() {
                pull.fill(0.0);
                graph.edges(family).for_each(|(other, weight)| pull[self.parts[other]] += weight);
                let is_better = |&part: &usize| {
                    pull[part] > pull[self.parts[family]]
                        && self.loads[part] + self.families[family].load <= limit
                        && self.has_room(part, family)
                };
                let better = (0..pull.len()).filter(is_better);
                if let Some(part) = least(better, |part| self.loads[part] - pull[part]) {
                    self.pass(family, part);
                    settled = false;
                }
            }
            if settled {
                return;
            }
        }
    }

    /// METIS misses its tolerance when families are few or uneven. This takes the most loosely
    /// attached families from each overloaded part to wherever they fit.
    fn relieve(&mut self, graph: &Graph) {
        let limit = OVERLOAD / self.loads.len() as f64;
        let attachment = |family: usize| {
            let inside = graph.edges(family).filter(|it| self.parts[it.0] == self.parts[family]);
            inside.map(|edge| edge.1).sum::<f64>() / self.families[family].load
        };
        let crowded = (0..self.parts.len()).filter(|&it| self.loads[self.parts[it]] > limit);
        let mut loosest: Vec<_> = crowded.map(|family| (attachment(family), family)).collect();
        loosest.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (_, family) in loosest {
            let mut pull = vec![0.0; self.loads.len()];
            graph.edges(family).for_each(|(other, weight)| pull[self.parts[other]] += weight);
            let fits = |&part: &usize| self.loads[part] + self.families[family].load <= limit;
            let best = least((0..pull.len()).filter(fits), |part| self.loads[part] - pull[part]);
            if let Some(part) = best.filter(|_| self.loads[self.parts[family]] > limit) {
                self.pass(family, part);
            }
        }
    }
}

fn least<T: Copy>(items: impl Iterator<Item = T>, cost: impl Fn(T) -> f64) -> Option<T> {
    items.map(|item| (cost(item), item)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
}
