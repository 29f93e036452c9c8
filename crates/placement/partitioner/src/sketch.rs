//! A small piece of a tenant's graph, to be drawn: rows, joined where a transaction used both.
//!
//! It grows outward from a few transactions, through the rows that they share with others, so that
//! whatever belongs together shows as a clump. A row is known only by its table and its partition.
//! No key or value leaves here.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::evidence::{Evidence, RowId, Transaction};
use crate::judge::CostModel;

const CLUMPS_MAX: usize = 16;
const TRANSACTIONS_PER_CLUMP_MAX: usize = 10;
/// Only a transaction's most used rows are drawn, each joined to the first.
const ROWS_PER_TRANSACTION_MAX: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Sketch {
    pub rows: Vec<SketchedRow>,
    /// Pairs of positions in `rows`.
    pub edges: BTreeSet<[usize; 2]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct SketchedRow {
    pub table: String,
    /// Counted from zero, in the order of the layout's partitions.
    pub partition: usize,
    /// How many of the sampled transactions used it.
    pub uses: usize,
}

pub(crate) fn draw(
    evidence: &Evidence<'_>,
    judge: &CostModel<'_>,
    transactions: &[&Transaction<'_>],
) -> Sketch {
    let sample = Sample::new(evidence, transactions);
    let (mut sketch, mut positions) = (Sketch::default(), FxHashMap::default());
    for transaction in sample.clumps() {
        // A row that is copied to every partition has no whereabouts, and joins nothing.
        let placed = sample.rows[transaction].iter().filter_map(|&row| {
            let partition = judge.whereabouts(row)?;
            Some(*positions.entry(row).or_insert_with(|| {
                let table = evidence.schema.tables[evidence.row(row).table].name.clone();
                sketch.rows.push(SketchedRow { table, partition, uses: sample.users[&row].len() });
                sketch.rows.len() - 1
            }))
        });
        let drawn: Vec<usize> = placed.take(ROWS_PER_TRANSACTION_MAX).collect();
        sketch.edges.extend(drawn.iter().skip(1).map(|&it| [it.min(drawn[0]), it.max(drawn[0])]));
    }
    sketch
}

/// Who used what. Transactions are known by their positions.
struct Sample {
    /// Of each transaction, the most used first.
    rows: Vec<Vec<RowId>>,
    users: FxHashMap<RowId, Vec<usize>>,
}

impl Sample {
    fn new(evidence: &Evidence<'_>, transactions: &[&Transaction<'_>]) -> Sample {
        let (mut all, mut users) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        for (at, transaction) in transactions.iter().enumerate() {
            let touched = evidence.touches(transaction).iter().map(|touch| touch.row);
            let rows: BTreeSet<_> = touched.filter(|&it| evidence.row(it).key.is_some()).collect();
            rows.iter().for_each(|&row| users.entry(row).or_default().push(at));
            all.push(Vec::from_iter(rows));
        }
        all.iter_mut().for_each(|rows| rows.sort_by_key(|row| Reverse(users[row].len())));
        Sample { rows: all, users }
    }

    /// Breadth first, from transactions that are spread evenly over the sample.
    fn clumps(&self) -> BTreeSet<usize> {
        let (count, mut chosen) = (self.rows.len(), BTreeSet::new());
        for first in (0..count).step_by(count.div_ceil(CLUMPS_MAX).max(1)) {
            let full = chosen.len() + TRANSACTIONS_PER_CLUMP_MAX;
            let mut queue = VecDeque::from([first]);
            while let Some(next) = queue.pop_front().filter(|_| chosen.len() < full) {
                if chosen.insert(next) {
                    for row in self.rows[next].iter().take(ROWS_PER_TRANSACTION_MAX) {
                        let fresh = self.users[row].iter().filter(|it| !chosen.contains(it));
                        queue.extend(fresh.take(TRANSACTIONS_PER_CLUMP_MAX));
                    }
                }
            }
        }
        chosen
    }
}
