//! The graph of a plan's families, and its cut.
//!
//! METIS crashes on one-way edges and on sums that overflow, and its random state is global. So both
//! directions of an edge are made in one place, weights are scaled, and one cut runs at a time.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::evidence::{Evidence, RowId, Transaction};
use crate::judge::work;
use crate::plan::{Plan, Seat};
use crate::summary::{GraphSummary, Summing};

/// A transaction with more families joins them in a chain, and not each to each.
const CLIQUE_MAX: usize = 6;
/// What one transaction adds to the edges of each of its families.
const EDGE_WEIGHT: usize = 12;
/// Weights of each kind are scaled to add up to no more than about this.
const WEIGHT_SUM: f64 = (1 << 28) as f64;
const LOAD_TOLERANCE: f32 = 1.1;
pub(crate) const BYTES_TOLERANCE: f64 = 1.5;
/// Smaller graphs are cut several times over, and the best cut is kept.
const EDGE_ENDS_PER_CUT: usize = 2_000_000;
const CUTS_MAX: usize = 8;

static METIS: Mutex<()> = Mutex::new(());

pub(crate) struct Family {
    pub map: usize,
    pub name: Box<[u8]>,
    /// Any one of its rows, unless only an earlier trace had it.
    pub row: Option<RowId>,
    /// Shares of the whole.
    pub load: f64,
    pub bytes: f64,
}

pub(crate) struct Graph {
    pub families: Vec<Family>,
    /// The share of the load that is on tables which are all at the home.
    pub home_load: f64,
    /// Where each family's edges start in the two lists that follow, and where the last one's end.
    starts: Vec<i32>,
    neighbours: Vec<i32>,
    weights: Vec<i32>,
}

impl Graph {
    pub fn new(
        evidence: &Evidence<'_>,
        plan: &Plan,
        transactions: &[Transaction<'_>],
        earlier: Option<&GraphSummary>,
    ) -> Graph {
        let (mut families, mut numbers) = (Vec::<Family>::new(), FxHashMap::default());
        let (mut edges, mut members) = (Vec::new(), Vec::new());
        let (mut of_row, mut home_load) = (vec![None; evidence.rows()], 0.0);
        for transaction in transactions {
            members.clear();
            for row in evidence.touches(transaction).iter().map(|touch| touch.row) {
                members.extend(*of_row[row.0 as usize].get_or_insert_with(|| {
                    let known = numbers.entry(plan.family(evidence, row)?);
                    Some(*known.or_insert_with_key(|(map, name)| {
                        let (map, name) = (*map, name[..].into());
                        families.push(Family { map, name, row: Some(row), load: 0.0, bytes: 0.0 });
                        families.len() as i32 - 1
                    }))
                }));
            }
            let tables = evidence.touches(transaction).iter().map(|it| evidence.row(it.row).table);
            let at_home = tables.filter(|&it| plan.seats[it].0 == Seat::Whole).count();
            let each = transaction.weight * work(evidence.touches(transaction))
                / (members.len() + at_home).max(1) as f64;
            home_load += each * at_home as f64;
            for &member in &members {
                families[member as usize].load += each;
            }
            members.sort_unstable();
            members.dedup();
            join(&members, &mut edges);
        }
        if let Some(summary) = earlier {
            let all_work: f64 = transactions.iter().map(|it| work(evidence.touches(it))).sum();
            let mean_work = all_work.max(1.0) / transactions.len().max(1) as f64;
            let roots = plan.roots(evidence.schema);
            let map_of = |root| roots.iter().position(|it| it.as_ref() == Some(root));
            let maps = Vec::from_iter(summary.roots.iter().map(map_of));
            let known = Vec::from_iter(summary.families.iter().map(|(root, name)| {
                let map = maps[usize::from(*root)]?;
                Some(*numbers.entry((map, name.to_vec())).or_insert_with(|| {
                    families.push(Family {
                        map,
                        name: name[..].into(),
                        row: None,
                        load: 0.0,
                        bytes: 0.0,
                    });
                    families.len() as i32 - 1
                }))
            }));
            for &(ends, weight) in &summary.edges {
                let [Some(one), Some(other)] = ends.map(|it| known[it as usize]) else { continue };
                edges.extend([(one, other, weight), (other, one, weight)]);
                for end in [one, other] {
                    families[end as usize].load +=
                        mean_work * f64::from(weight) / (2 * EDGE_WEIGHT) as f64;
                }
            }
        }
        share_out(evidence, plan, &mut families, &mut home_load);
        Graph { home_load, ..Graph::from_edges(families, edges) }
    }

    pub fn with_home_load(mut self, home_load: f64) -> Graph {
        let scale = (1.0 - home_load) / (1.0 - self.home_load).max(f64::MIN_POSITIVE);
        self.families.iter_mut().for_each(|it| it.load *= scale);
        Graph { home_load, ..self }
    }

    pub fn add_to(&self, summing: &mut Summing, evidence: &Evidence<'_>, plan: &Plan) {
        let roots = plan.roots(evidence.schema);
        let numbers = Vec::from_iter(self.families.iter().enumerate().map(|(at, family)| {
            self.edges(at).next()?;
            Some(summing.number(roots[family.map].as_ref()?, &family.name))
        }));
        for (at, &one) in numbers.iter().enumerate() {
            for (other, weight) in self.edges(at).filter(|it| at < it.0) {
                one.zip(numbers[other]).inspect(|ends| summing.join(ends.0, ends.1, weight as f32));
            }
        }
    }

    fn from_edges(families: Vec<Family>, mut edges: Vec<(i32, i32, f32)>) -> Graph {
        edges.sort_unstable_by_key(|edge| (edge.0, edge.1));
        let total: f64 = edges.iter().map(|edge| f64::from(edge.2)).sum();
        let scale = (WEIGHT_SUM / total).min(1.0);
        let mut starts = vec![0; families.len() + 1];
        let (mut neighbours, mut weights) = (Vec::new(), Vec::new());
        for same in edges.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1)) {
            let weight: f64 = same.iter().map(|edge| f64::from(edge.2)).sum();
            starts[same[0].0 as usize + 1] += 1;
            neighbours.push(same[0].1);
            weights.push((weight * scale).ceil() as i32);
        }
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        Graph { families, home_load: 0.0, starts, neighbours, weights }
    }

    pub fn edges(&self, family: usize) -> impl Iterator<Item = (usize, f64)> {
        let own = self.starts[family] as usize..self.starts[family + 1] as usize;
        own.map(|at| (self.neighbours[at] as usize, self.weights[at].into()))
    }

    /// A part for each family, unless there is nothing to cut or METIS gives up.
    pub fn cut(&self, parts: usize) -> Option<Vec<usize>> {
        if self.neighbours.is_empty() || self.families.len() <= parts {
            return None;
        }
        let weigh = |share: f64| (share * WEIGHT_SUM).ceil().max(1.0) as i32;
        let sizes: Vec<_> =
            self.families.iter().flat_map(|it| [weigh(it.load), weigh(it.bytes)]).collect();
        let tolerances = [LOAD_TOLERANCE, BYTES_TOLERANCE as f32];
        let cuts = (EDGE_ENDS_PER_CUT / self.neighbours.len()).clamp(1, CUTS_MAX);
        let graph = metis::Graph::new(2, parts as i32, &self.starts, &self.neighbours).ok()?;
        let graph = (graph.set_vwgt(&sizes).set_adjwgt(&self.weights).set_ubvec(&tolerances))
            .set_option(metis::option::Seed(1))
            .set_option(metis::option::NCuts(cuts as i32));
        let mut assigned = vec![0; self.families.len()];
        let _alone = METIS.lock();
        graph.part_kway(&mut assigned).ok()?;
        assigned.into_iter().map(|it| usize::try_from(it).ok().filter(|&it| it < parts)).collect()
    }
}

/// Adds both directions of the edges among one transaction's families, which are distinct.
fn join(members: &[i32], edges: &mut Vec<(i32, i32, f32)>) {
    let reach = if members.len() <= CLIQUE_MAX { members.len().saturating_sub(1) } else { 2 };
    let weight = (EDGE_WEIGHT / members.len().saturating_sub(1).max(1)).max(1) as f32;
    for (at, &one) in members.iter().enumerate() {
        for &other in members[at + 1..].iter().take(reach) {
            edges.extend([(one, other, weight), (other, one, weight)]);
        }
    }
}

/// Turns loads into shares, and divides the bytes of each map's tables among its families.
fn share_out(evidence: &Evidence<'_>, plan: &Plan, families: &mut [Family], home_load: &mut f64) {
    let (mut bytes, mut counts) = (vec![1.0; plan.maps], vec![0.0; plan.maps]);
    for (at, table) in evidence.schema.tables.iter().enumerate() {
        plan.map_of(at).into_iter().for_each(|map| bytes[map] += table.bytes() as f64);
    }
    families.iter().for_each(|family| counts[family.map] += 1.0);
    let all_load = *home_load + families.iter().map(|family| family.load).sum::<f64>();
    *home_load /= all_load.max(f64::MIN_POSITIVE);
    let all_bytes: f64 = families.iter().map(|it| bytes[it.map] / counts[it.map]).sum();
    for family in families {
        family.load /= all_load;
        family.bytes = bytes[family.map] / counts[family.map] / all_bytes;
    }
}
