//! What transactions would cost under a scheme, by the rules that the coordinator routes them by.
//!
//! Those are hard on floating indexes: a scan of one, or a miss in one, locks every partition, and
//! the insertion of a unique key begins with a miss. The exceptions are an index under a parent, and
//! a key that is fresh, whose miss is not traced.

use rookery_kv::IndexId;
use rookery_layout::{KeyColumn, Layout, Owners, Placement, Scheme};
use rustc_hash::FxHashMap;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::evidence::{Evidence, RowId, Touch, Transaction, scrambled};
use crate::plan::numbered;
use crate::trace::Act;

/// In units of a transaction within one partition: crossing at all, each further partition, and
/// having to search for a floating row.
const CROSSING_COST: f64 = 2.0;
const PARTITION_COST: f64 = 1.0;
const SEARCH_COST: f64 = 0.25;
/// Up to here uneven load counts for little, so that noise does not choose between schemes.
const BALANCED: f64 = 1.15;
const SLIGHT_IMBALANCE_COST: f64 = 0.25;

/// One bit for each slot.
type Slots = u128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Figures {
    pub cross_partition_share: f64,
    /// The busiest partition's load, over the mean.
    pub busiest_load: f64,
    pub partitions_per_transaction: f64,
    /// The share of transactions that look for a row whose key does not say where it is.
    pub searching_share: f64,
}

pub(crate) struct CostModel<'a> {
    evidence: &'a Evidence<'a>,
    layout: Layout,
    tables: FxHashMap<IndexId, usize>,
}

impl Figures {
    /// The work of the busiest partition. Leaving everything in one of K partitions costs K.
    pub(crate) fn cost(&self) -> f64 {
        let each = 1.0
            + CROSSING_COST * self.cross_partition_share
            + PARTITION_COST * (self.partitions_per_transaction - 1.0)
            + SEARCH_COST * self.searching_share;
        let slight = self.busiest_load.clamp(1.0, BALANCED) - 1.0;
        each * (self.busiest_load.max(1.0) - slight + SLIGHT_IMBALANCE_COST * slight)
    }
}

impl<'a> CostModel<'a> {
    pub fn new(evidence: &'a Evidence<'a>, mut scheme: Scheme) -> CostModel<'a> {
        scheme.partitions = numbered(scheme.partitions.len());
        let home = scheme.partitions[0];
        let layout = Layout { scheme, ..Layout::whole(home) };
        let tables = evidence.schema.tables.iter().enumerate();
        CostModel { evidence, layout, tables: tables.map(|(at, it)| (it.rows().id, at)).collect() }
    }

    pub fn scheme(&self) -> &Scheme {
        &self.layout.scheme
    }

    pub fn figures(&self, transactions: &[&Transaction<'_>]) -> Figures {
        let mut loads = vec![0.0; self.scheme().partitions.len()];
        let (mut sums, mut total, mut last_slot) = (Figures::default(), 0.0, 0);
        let mut served = Vec::new();
        for transaction in transactions {
            let (mut reached, mut searches, weight) = (0, false, transaction.weight);
            served.clear();
            for touch in self.evidence.touches(transaction) {
                let slots = self.reach(touch);
                reached |= slots;
                served.extend(slots.is_power_of_two().then(|| slots.trailing_zeros() as usize));
                searches |= touch.traced.act != Act::Insert && self.floats(touch.traced.index);
            }
            // A transaction that could run anywhere runs where its session last was.
            served.extend(served.is_empty().then_some(last_slot));
            served.iter().for_each(|&slot| loads[slot] += weight / served.len() as f64);
            last_slot = served[0];
            total += weight;
            sums.cross_partition_share += weight * f64::from(reached.count_ones() > 1);
            sums.partitions_per_transaction += weight * f64::from(reached.count_ones().max(1));
            sums.searching_share += weight * f64::from(searches);
        }
        let total = f64::max(total, 1.0);
        Figures {
            cross_partition_share: sums.cross_partition_share / total,
            busiest_load: loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / total,
            partitions_per_transaction: sums.partitions_per_transaction / total,
            searching_share: sums.searching_share / total,
        }
    }

    /// The share of the rows that `transactions` touch which another scheme has elsewhere.
    pub fn moved_share(&self, other: &CostModel<'_>, transactions: &[&Transaction<'_>]) -> f64 {
        let touches = transactions.iter().flat_map(|it| self.evidence.touches(it));
        let mut rows: Vec<_> = touches.map(|touch| touch.row).collect();
        rows.sort_unstable();
        rows.dedup();
        let moved = rows.iter().filter(|&&row| self.whereabouts(row) != other.whereabouts(row));
        moved.count() as f64 / rows.len().max(1) as f64
    }

    pub fn crosses(&self, transaction: &Transaction<'_>) -> bool {
        self.crossing(transaction).is_some()
    }

    fn crossing(&self, transaction: &Transaction<'_>) -> Option<&Touch<'a>> {
        let mut reached = 0;
        self.evidence.touches(transaction).iter().find(|touch| {
            reached |= self.reach(touch);
            reached.count_ones() > 1
        })
    }

    /// The statement with which a transaction first needs a second partition.
    pub fn culprit<'t>(&self, transaction: &Transaction<'t>) -> Option<&'t str> {
        Some(transaction.trace.statements.get(&self.crossing(transaction)?.traced.statement)?)
    }

    /// The slot that holds a row, if there is one such and the trace has shown enough to tell.
    pub fn whereabouts(&self, row: RowId) -> Option<usize> {
        let found = self.evidence.row(row);
        let table = &self.evidence.schema.tables[found.table];
        let key_of = |columns: &[KeyColumn]| {
            let position = |it: &KeyColumn| table.columns.iter().position(|c| c.id == it.column);
            let positions: Option<Vec<_>> = columns.iter().map(position).collect();
            self.evidence.key(row, positions?.into_iter())
        };
        match self.scheme().placement(table.rows().id) {
            Placement::ByColumns { columns, map } => {
                Some(self.scheme().maps[*map].slot(&key_of(columns)?).0.into())
            }
            Placement::WithParent { parent, columns } => {
                Some(self.beside(*parent, &key_of(columns)?))
            }
            under @ Placement::UnderParent { .. } => {
                under.parent_of_key(found.key?).map(|(parent, key)| self.beside(parent, key))
            }
            _ => only(&self.layout.owners_of_key(table.rows().id, found.key?)),
        }
    }

    /// Even the children of a parent that was never seen are together.
    fn beside(&self, parent: IndexId, key: &[u8]) -> usize {
        let seen = || self.evidence.find(*self.tables.get(&parent)?, key);
        let keyed = (!self.floats(parent)).then(|| only(&self.layout.owners_of_key(parent, key)));
        keyed.unwrap_or_else(|| self.whereabouts(seen()?)).unwrap_or_else(|| self.anywhere(key))
    }

    fn floats(&self, index: IndexId) -> bool {
        self.scheme().placement(index).floats()
    }

    fn reach(&self, Touch { traced, row }: &Touch<'_>) -> Slots {
        let placement = self.scheme().placement(traced.index);
        if let Some((parent, key)) = placement.parent_of_key(traced.key)
            && (traced.act != Act::Scan || placement.parent_of_range(&traced.range()).is_some())
        {
            return 1 << self.beside(parent, key);
        }
        let owners = match traced.act {
            act if self.layout.is_copied(traced.index) && !act.writes() => return 0,
            Act::Scan => self.layout.owners_of_range(traced.index, &traced.range()),
            act if act != Act::Miss && self.floats(traced.index) => {
                let key = self.evidence.row(*row).key.unwrap_or(traced.key);
                return 1 << self.whereabouts(*row).unwrap_or_else(|| self.anywhere(key));
            }
            _ => self.layout.owners_of_key(traced.index, traced.key),
        };
        owners.iter().fold(0, |slots, owner| slots | 1 << owner.0)
    }

    fn anywhere(&self, key: &[u8]) -> usize {
        scrambled(key) % self.scheme().partitions.len()
    }
}

fn only(owners: &Owners) -> Option<usize> {
    if let [owner] = owners[..] { Some(owner.0 as usize) } else { None }
}
