//! What a query means, as the binder found it: names resolved, and nothing yet chosen.

use std::sync::Arc;

use rookery_kv::ColumnSet;

use super::{Output, Plan, Stage, Step, Values};
use crate::catalog::Table;
use crate::expr::{Expr, Slot, SlotSet, Subquery, Yield};

#[derive(Clone)]
pub enum Relation {
    Table(Arc<TableSource>),
    Source(Arc<Source>),
    Join { kind: JoinKind, left: Box<Relation>, right: Box<Relation>, on: Vec<Expr> },
    Filter(Box<Relation>, Vec<Expr>),
    Stage(Box<Relation>, Stage),
}

/// A right join is a left join with its sides swapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
}

/// The slots of one mention of a table: its columns in order, then a row's key and stored bytes,
/// and if it is partitioned the oid of the row's leaf.
#[derive(Clone, Debug)]
pub struct TableRow {
    pub table: Arc<Table>,
    pub first: Slot,
}

pub struct TableSource {
    pub row: TableRow,
    pub indexes: Vec<IndexShape>,
    /// If it is partitioned, and was not named with ONLY.
    pub subtables: Option<super::SubtableSources>,
}

/// One of a table's indexes, as expressions over the slots of one mention of it.
pub struct IndexShape {
    /// Its place in `Table::indexes`.
    pub position: usize,
    pub parts: Vec<Expr>,
    pub predicate: Vec<Expr>,
}

/// Rows that are already planned, so that no condition can be pushed into them, unless they have `arms`.
pub struct Source {
    pub plan: Plan,
    pub defines: SlotSet,
    /// The slots from outside that it reads.
    pub free: SlotSet,
    pub volatile: bool,
    /// What the arms of a UNION mean, if they may be planned again.
    pub arms: Vec<(Relation, Vec<Output>)>,
}

impl TableSource {
    /// Its own, and those of all its subtables.
    pub(super) fn all_indexes(&self) -> impl Iterator<Item = &IndexShape> {
        self.tree().into_iter().flat_map(|it| &it.indexes)
    }

    /// Itself, and all beneath it.
    pub(super) fn tree(&self) -> Vec<&TableSource> {
        let beneath = self.subtables.iter().flat_map(|it| &it.each).flat_map(TableSource::tree);
        [self].into_iter().chain(beneath).collect()
    }
}

impl TableRow {
    pub fn slot_count(table: &Table) -> usize {
        table.columns.len() + 2 + usize::from(table.is_partitioned())
    }

    pub fn slot(&self, position: usize) -> Slot {
        Slot(self.first.0 + position as u32)
    }

    pub fn key(&self) -> Slot {
        self.slot(self.table.columns.len())
    }

    pub fn stored(&self) -> Slot {
        self.slot(self.table.columns.len() + 1)
    }

    pub fn origin(&self) -> Slot {
        self.slot(self.table.columns.len() + 2)
    }

    pub fn slots(&self) -> SlotSet {
        (0..TableRow::slot_count(&self.table)).map(|position| self.slot(position)).collect()
    }

    /// The position of the column that `slot` holds, if it holds one of this row.
    pub fn position(&self, slot: Slot) -> Option<usize> {
        let position = slot.0.checked_sub(self.first.0)? as usize;
        (position < self.table.columns.len()).then_some(position)
    }

    /// The positions of the columns that are among `slots`.
    pub fn columns_in(&self, slots: &SlotSet) -> impl Iterator<Item = usize> {
        slots.range(self.first..self.key()).filter_map(|&slot| self.position(slot))
    }

    pub fn column_set(&self, slots: &SlotSet) -> ColumnSet {
        self.columns_in(slots).map(|position| self.table.columns[position].id).collect()
    }
}

impl Relation {
    /// One row of no columns: what a SELECT without FROM selects from.
    pub fn unit() -> Relation {
        let values = Values { rows: vec![Vec::new()], slots: Vec::new() };
        let plan = Plan { step: Step::Values(Arc::new(values)), rows: 1.0 };
        let (defines, free) = Default::default();
        Relation::Source(Arc::new(Source {
            plan,
            defines,
            free,
            volatile: false,
            arms: Vec::new(),
        }))
    }

    pub fn join(self, kind: JoinKind, right: Relation, on: Vec<Expr>) -> Relation {
        Relation::Join { kind, left: Box::new(self), right: Box::new(right), on }
    }

    pub fn filter(self, condition: Option<Expr>) -> Relation {
        match condition {
            Some(condition) => Relation::Filter(Box::new(self), condition.conjuncts()),
            None => self,
        }
    }

    pub fn then(self, stage: Stage) -> Relation {
        Relation::Stage(Box::new(self), stage)
    }

    pub fn compute(self, values: Vec<(Slot, Expr)>) -> Relation {
        if values.is_empty() { self } else { self.then(Stage::Compute(values)) }
    }

    /// Visits this relation and all beneath it.
    pub(super) fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Relation)) {
        visit(self);
        match self {
            Relation::Table(_) | Relation::Source(_) => {}
            Relation::Join { left, right, .. } => {
                left.walk(visit);
                right.walk(visit);
            }
            Relation::Filter(input, _) | Relation::Stage(input, _) => input.walk(visit),
        }
    }

    pub(super) fn own_exprs(&self) -> Vec<&Expr> {
        match self {
            Relation::Table(_) | Relation::Source(_) => Vec::new(),
            Relation::Join { on: exprs, .. } | Relation::Filter(_, exprs) => exprs.iter().collect(),
            Relation::Stage(_, stage) => stage.exprs(),
        }
    }

    /// The slots that it fills.
    pub fn defines(&self) -> SlotSet {
        let mut slots = SlotSet::new();
        self.walk(&mut |relation| match relation {
            Relation::Table(source) => slots.extend(source.row.slots()),
            Relation::Source(source) => slots.extend(&source.defines),
            Relation::Stage(_, stage) => slots.extend(stage.defines()),
            Relation::Join { .. } | Relation::Filter(..) => {}
        });
        slots
    }

    /// The slots that it reads and does not fill.
    pub fn free(&self) -> SlotSet {
        let mut reads = SlotSet::new();
        self.walk(&mut |relation| match relation {
            Relation::Source(source) => reads.extend(&source.free),
            _ => relation.own_exprs().iter().for_each(|expr| expr.add_slots(&mut reads)),
        });
        if reads.is_empty() { reads } else { &reads - &self.defines() }
    }

    /// Whether some index of its tables has `key`.
    pub(super) fn has_index_on(&self, key: &Expr) -> bool {
        let mut is_indexed = false;
        self.walk(&mut |part| {
            if let Relation::Table(source) = part {
                is_indexed |= source.all_indexes().any(|index| index.parts.contains(key));
            }
        });
        is_indexed
    }

    /// Whether an index might serve those of `conditions` that read `varying`. It needs no estimate.
    pub(super) fn may_be_looked_up(&self, conditions: &[Expr], varying: &SlotSet) -> bool {
        let tests = conditions.iter().filter(|it| it.reads_any(varying));
        let (tested, mut may) = (SlotSet::from_iter(tests.flat_map(Expr::slots)), false);
        self.walk(&mut |part| {
            may |= match part {
                Relation::Table(source) => {
                    let mut parts = source.all_indexes().flat_map(|index| &index.parts);
                    tested.contains(&source.row.key()) || parts.any(|it| it.reads_any(&tested))
                }
                Relation::Source(source) => {
                    !source.arms.is_empty() && !source.defines.is_disjoint(&tested)
                }
                Relation::Stage(input, Stage::Compute(values)) => values
                    .iter()
                    .any(|(slot, value)| tested.contains(slot) && input.has_index_on(value)),
                _ => false,
            }
        });
        may
    }

    /// Whether the query may have asked for some of its rows in an order, or could tell in which they are read.
    pub(super) fn is_order_fixed(&self) -> bool {
        let mut is_sorted = false;
        self.walk(&mut |part| {
            is_sorted |= matches!(part, Relation::Stage(_, Stage::Sort(_)) | Relation::Source(_))
        });
        is_sorted || self.is_volatile()
    }

    /// Whether every plan of it gives the same values of `used`. Not so if it chooses among ties, or depends on an order that
    /// nobody has asked for. Only then may one mention of it be planned twice.
    pub(super) fn is_determinate<'a>(&'a self, mut used: Vec<&'a Expr>) -> bool {
        let is_own_part_so = match self {
            Relation::Source(source) if source.arms.is_empty() => {
                matches!(source.plan.step, Step::Values(_))
            }
            Relation::Stage(input, stage) => stage.is_determinate(&used, input),
            _ => true,
        };
        used.extend(self.own_exprs());
        // One that is not correlated, and is not planned again, runs once.
        let varies = |it: &Subquery| match (&it.relation, &it.yields) {
            (None, _) => !it.free.is_empty(),
            (Some(rows), Yield::Set { item, .. }) => !rows.is_determinate(vec![item]),
            (Some(rows), _) => !rows.is_determinate(Vec::new()),
        };
        is_own_part_so
            && match self {
                Relation::Join { left, right, .. } => {
                    left.is_determinate(used.clone()) && right.is_determinate(used)
                }
                Relation::Filter(input, _) | Relation::Stage(input, _) => {
                    input.is_determinate(used)
                }
                _ if used.iter().any(|expr| expr.any_subquery(&varies)) => false,
                Relation::Table(_) => true,
                Relation::Source(source) => source.arms.iter().all(|(arm, outputs)| {
                    arm.is_determinate(outputs.iter().map(|it| &it.expr).collect())
                }),
            }
    }

    /// See [`Expr::lacks_collation`]. What is already planned does not count.
    pub fn lacks_collation(&self) -> bool {
        let mut lacks = false;
        self.walk(&mut |part| lacks |= part.own_exprs().into_iter().any(Expr::lacks_collation));
        lacks
    }

    /// Whether running it twice could give other rows.
    pub fn is_volatile(&self) -> bool {
        let mut volatile = false;
        self.walk(&mut |relation| {
            volatile |= match relation {
                Relation::Source(source) => source.volatile,
                Relation::Stage(_, Stage::Lock(_)) => true,
                _ => relation.own_exprs().iter().any(|expr| expr.is_volatile()),
            }
        });
        volatile
    }
}
