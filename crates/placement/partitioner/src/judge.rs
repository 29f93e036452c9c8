//! What transactions would cost under a scheme, by the rules that the coordinator routes them by.
//!
//! Those are hard on floating indexes: a scan of one, or a miss in one, locks every partition. The
//! exceptions are an index under a parent, and a new key. One that is fresh has no miss in the trace, and
//! one that a client chose costs a request to its registrar.

use rookery_kv::IndexId;
use rookery_layout::{KeyColumn, Layout, Owners, Placement, Scheme};
use rustc_hash::FxHashMap;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::evidence::{Evidence, RowId, Touch, Transaction, scrambled};
use crate::plan::numbered;
use crate::trace::Act;

/// In units of a transaction within one partition: crossing at all, each further partition,
/// beginning with a floating row, and having to search for any.
const CROSSING_COST: f64 = 1.5;
const PARTITION_COST: f64 = 0.75;
const DETOUR_COST: f64 = 0.05;
const SEARCH_COST: f64 = 0.02;
/// And waiting for a transaction that crosses: for a row that it wrote, or to insert where it searched.
const CONTENTION_COST: f64 = 1.0;
/// So many other transactions are taken to begin while one makes a request.
const ARRIVALS_PER_REQUEST: usize = 4;
/// A request to another partition costs as much as a statement, and a commit as much as this many.
const STATEMENTS_PER_COMMIT: f64 = 2.0;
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
    /// What a transaction's requests, detours and contention cost it. Only the cutter knows that.
    #[serde(skip)]
    pub overhead: f64,
}

pub(crate) struct CostModel<'a> {
    evidence: &'a Evidence<'a>,
    layout: Layout,
    tables: FxHashMap<IndexId, usize>,
    /// The slots of the rows that go where they are made, and were made in the trace.
    made: FxHashMap<RowId, usize>,
}

/// What one transaction asks of the partitions.
#[derive(Default)]
struct Footprint {
    reached: Slots,
    searches: bool,
    begins_with_search: bool,
    requests: u32,
}

/// What crossing transactions hold, each until the arrival of this number.
#[derive(Default)]
struct Held {
    rows: FxHashMap<RowId, usize>,
    searched: FxHashMap<IndexId, usize>,
}

impl Held {
    fn holds_up(&self, Touch { traced, row, .. }: &Touch<'_>, arrival: usize) -> bool {
        let row = self.rows.get(row).filter(|_| traced.act.writes());
        let range = self.searched.get(&traced.index).filter(|_| traced.act == Act::Insert);
        row.max(range).is_some_and(|&until| arrival < until)
    }
}

impl Figures {
    /// The work of the busiest partition. Leaving everything in one of K partitions costs K.
    pub(crate) fn cost(&self) -> f64 {
        let each = 1.0
            + CROSSING_COST * self.cross_partition_share
            + PARTITION_COST * (self.partitions_per_transaction - 1.0)
            + SEARCH_COST * self.searching_share
            + self.overhead;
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
        let tables = tables.map(|(at, it)| (it.rows().id, at)).collect();
        let mut model = CostModel { evidence, layout, tables, made: FxHashMap::default() };
        if model.scheme().placements.values().any(|it| *it == Placement::WhereMade) {
            let all = &evidence.transactions;
            all.iter().for_each(|it| model.place_rows_made_by(evidence.touches(it)));
        }
        model
    }

    fn is_made(&self, Touch { traced, .. }: &Touch<'_>) -> bool {
        traced.act == Act::Insert && *self.scheme().placement(traced.index) == Placement::WhereMade
    }

    /// The slot of the first row that has a place of its own.
    fn tie_of(&self, touches: &[Touch<'_>]) -> Option<usize> {
        let tied = touches.iter().filter(|it| !self.scheme().goes_where_made(it.traced.index));
        self.first_slot(tied)
    }

    fn first_slot<'t>(&self, touches: impl Iterator<Item = &'t Touch<'t>>) -> Option<usize> {
        let slots = touches.map(|it| self.reach(it)).find(|it| it.is_power_of_two())?;
        Some(slots.trailing_zeros() as usize)
    }

    fn place_rows_made_by(&mut self, touches: &[Touch<'_>]) {
        let rows = Vec::from_iter(touches.iter().filter(|it| self.is_made(it)).map(|it| it.row));
        if rows.is_empty() {
            return;
        }
        let anchor = self.tie_of(touches).or_else(|| self.first_slot(touches.iter())).unwrap_or(0);
        self.made.extend(rows.into_iter().map(|row| (row, anchor)));
    }

    /// Also lists the slot of each touch that has just one, and adds each request to the `loads` of both its ends.
    /// One that begins at several partitions is anchored where its session happens to be, which `turn` decides.
    fn footprint(
        &self,
        (transaction, turn): (&Transaction<'_>, usize),
        served: &mut Vec<usize>,
        loads: &mut [f64],
    ) -> Footprint {
        let (mut it, mut anchor): (_, Slots) = (Footprint::default(), 0);
        let touches = self.evidence.touches(transaction);
        for statement in statements(touches) {
            for touch @ Touch { traced, .. } in statement {
                let slots = self.reach(touch);
                let searches = slots != 0 && traced.act != Act::Insert && self.floats(traced.index);
                if slots.is_power_of_two() {
                    served.push(slots.trailing_zeros() as usize);
                }
                if anchor == 0 {
                    (anchor, it.begins_with_search) = (one_of(slots, turn), searches);
                }
                it.reached |= slots;
                it.searches |= searches;
                it.requests += u32::from(self.is_registered(touch));
            }
            // Those that it does not ask for rows must confirm their locks (H2).
            it.requests += (it.reached & !anchor).count_ones();
            add_round(loads, anchor, it.reached, transaction.weight);
        }
        add_round(loads, anchor, it.reached, transaction.weight * STATEMENTS_PER_COMMIT);
        it
    }

    fn is_registered(&self, touch: &Touch<'_>) -> bool {
        touch.claims_key && self.scheme().placement(touch.traced.index).can_be_parent()
    }

    pub fn scheme(&self) -> &Scheme {
        &self.layout.scheme
    }

    pub fn figures(&self, transactions: &[&Transaction<'_>]) -> Figures {
        self.figures_and_loads(transactions).0
    }

    /// The share of all work that the home does beyond what each of the others does.
    pub fn home_surplus(&self, transactions: &[&Transaction<'_>]) -> f64 {
        let loads = self.figures_and_loads(transactions).1;
        let all: f64 = loads.iter().sum();
        ((loads[0] - (all - loads[0]) / (loads.len() - 1) as f64) / all).max(0.0)
    }

    fn figures_and_loads(&self, transactions: &[&Transaction<'_>]) -> (Figures, Vec<f64>) {
        let mut loads = vec![0.0; self.scheme().partitions.len()];
        let (mut sums, mut total, mut last_slot) = (Figures::default(), 0.0, 0);
        let (mut served, mut held) = (Vec::new(), Held::default());
        let (mut statements, mut requests) = (0.0, 0.0);
        for (number, transaction) in transactions.iter().enumerate() {
            served.clear();
            let (footprint, weight) = (
                self.footprint((transaction, number), &mut served, &mut loads),
                transaction.weight,
            );
            let Footprint { reached, searches, .. } = footprint;
            let touches = self.evidence.touches(transaction);
            let waits = touches.iter().any(|it| held.holds_up(it, number));
            // One that only reads gives way.
            if reached.count_ones() > 1 && touches.iter().any(|it| it.traced.act.writes()) {
                let until = number + ARRIVALS_PER_REQUEST * (1 + footprint.requests as usize);
                for touch @ Touch { traced, row, .. } in touches {
                    if traced.act.writes() {
                        held.rows.insert(*row, until);
                    } else if traced.act == Act::Scan && self.reach(touch).count_ones() > 1 {
                        held.searched.insert(traced.index, until);
                    }
                }
            }
            let work = weight * work(touches);
            statements += work;
            requests += weight * f64::from(footprint.requests);
            sums.overhead += weight * CONTENTION_COST * f64::from(waits);
            sums.overhead += weight * DETOUR_COST * f64::from(footprint.begins_with_search);
            // A transaction that could run anywhere runs where its session last was.
            served.extend(served.is_empty().then_some(last_slot));
            served.iter().for_each(|&slot| loads[slot] += work / served.len() as f64);
            last_slot = served[0];
            total += weight;
            sums.cross_partition_share += weight * f64::from(reached.count_ones() > 1);
            sums.partitions_per_transaction += weight * f64::from(reached.count_ones().max(1));
            sums.searching_share += weight * f64::from(searches);
        }
        let total = f64::max(total, 1.0);
        let mean_load = loads.iter().sum::<f64>().max(1.0) / loads.len() as f64;
        let figures = Figures {
            cross_partition_share: sums.cross_partition_share / total,
            busiest_load: loads.iter().copied().fold(0.0, f64::max) / mean_load,
            partitions_per_transaction: sums.partitions_per_transaction / total,
            searching_share: sums.searching_share / total,
            overhead: sums.overhead / total + requests / f64::max(statements, 1.0),
        };
        (figures, loads)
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
            Placement::WhereMade => {
                self.made.get(&row).copied().or_else(|| Some(self.anywhere(found.key?)))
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

    fn reach(&self, touch @ Touch { traced, row, .. }: &Touch<'_>) -> Slots {
        if self.is_registered(touch) {
            return 0;
        }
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

fn statements<'t, 'a>(touches: &'t [Touch<'a>]) -> impl Iterator<Item = &'t [Touch<'a>]> {
    touches.chunk_by(|one, next| one.traced.statement == next.traced.statement)
}

/// What a transaction costs if it keeps to one partition, in statements.
pub(crate) fn work(touches: &[Touch<'_>]) -> f64 {
    STATEMENTS_PER_COMMIT + statements(touches).count() as f64
}

fn one_of(slots: Slots, turn: usize) -> Slots {
    let skipped = turn.checked_rem(slots.count_ones() as usize).unwrap_or(0);
    let rest = (0..skipped).fold(slots, |rest, _| rest & (rest - 1));
    rest & rest.wrapping_neg()
}

fn add_round(loads: &mut [f64], anchor: Slots, reached: Slots, work: f64) {
    let mut others = reached & !anchor;
    while others != 0 {
        loads[anchor.trailing_zeros() as usize] += work;
        loads[others.trailing_zeros() as usize] += work;
        others &= others - 1;
    }
}

fn only(owners: &Owners) -> Option<usize> {
    if let [owner] = owners[..] { Some(owner.0 as usize) } else { None }
}
