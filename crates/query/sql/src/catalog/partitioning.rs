//! Partitioned tables. What PostgreSQL calls their partitions are *subtables* here, since a partition is a Raft group.
//!
//! Each subtable is a table, with its own storage. The partitioned table's storage stays empty. A *leaf* is a
//! subtable that is not partitioned itself.
//!
//! SUB-1. A subtable has the columns of its parent, by name and type, in any order.
//! SUB-2. Whoever changes a subtable's entry locks those of its ancestors first. So a statement locks only the table that it names.
//! SUB-3. Whoever changes which rows a subtable may hold locks it, and all beneath it.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use rookery_kv::{Access, ColumnId, ColumnSet};
use rookery_value::Value;
use serde::{Deserialize, Serialize};

use super::{Catalog, Entry, ForeignKey, Formula, IndexPart, Oid, PartSource, Table};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitioning {
    pub strategy: Strategy,
    pub key: Vec<IndexPart>,
    /// In the order of their bounds, which has the default last.
    subtables: Vec<Subtable>,
    /// For each value of a list, the position of its subtable.
    #[serde(skip)]
    listed: BTreeMap<Value, usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    Range,
    List,
    Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtable {
    pub oid: Oid,
    pub bound: SubtableBound,
}

/// The keys of the rows that a subtable holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SubtableBound {
    /// From the first, and up to the second.
    Range(Vec<RangeDatum>, Vec<RangeDatum>),
    /// As they were written.
    List(Vec<Value>),
    Hash {
        modulus: u32,
        remainder: u32,
    },
    Default,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RangeDatum {
    Least,
    Value(Value),
    Greatest,
}

/// What makes a table a subtable. Its bound is kept by its parent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub parent: Oid,
    /// For each index, check, foreign key and trigger that it has because its parent does, the parent's.
    pub inherited: BTreeMap<Oid, Oid>,
}

impl Strategy {
    pub fn name(self) -> &'static str {
        ["range", "list", "hash"][self as usize]
    }
}

/// How the first parts of an end of a range compare with `values`.
fn compare(end: &[RangeDatum], values: &[Value]) -> Ordering {
    let mut each = end.iter().zip(values).map(|(datum, value)| match datum {
        RangeDatum::Least => Ordering::Less,
        RangeDatum::Value(own) => own.cmp(value),
        RangeDatum::Greatest => Ordering::Greater,
    });
    each.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
}

impl Subtable {
    fn range(&self) -> (&[RangeDatum], &[RangeDatum]) {
        match &self.bound {
            SubtableBound::Range(from, to) => (from, to),
            _ => unreachable!("all bounds of a table but the default are of one kind"),
        }
    }
}

impl Partitioning {
    pub fn new(strategy: Strategy, key: Vec<IndexPart>) -> Partitioning {
        Partitioning { strategy, key, subtables: Vec::new(), listed: BTreeMap::new() }
    }

    pub fn subtables(&self) -> &[Subtable] {
        &self.subtables
    }

    /// The caller has seen that no two bounds overlap.
    pub fn change_subtables(&mut self, change: impl FnOnce(&mut Vec<Subtable>)) {
        change(&mut self.subtables);
        self.subtables.sort_by_cached_key(|it| match &it.bound {
            SubtableBound::List(values) => {
                SubtableBound::List(values.iter().min().cloned().into_iter().collect())
            }
            other => other.clone(),
        });
        self.listed.clear();
        for (position, subtable) in self.subtables.iter().enumerate() {
            if let SubtableBound::List(values) = &subtable.bound {
                self.listed.extend(values.iter().map(|it| (it.clone(), position)));
            }
        }
    }

    pub fn bound_of(&self, subtable: Oid) -> Option<&SubtableBound> {
        self.subtables.iter().find(|it| it.oid == subtable).map(|it| &it.bound)
    }

    /// The position of the default subtable.
    pub fn default(&self) -> Option<usize> {
        self.subtables.last().filter(|it| it.bound == SubtableBound::Default)?;
        Some(self.subtables.len() - 1)
    }

    /// All but the default.
    pub fn bounded(&self) -> &[Subtable] {
        &self.subtables[..self.default().unwrap_or(self.subtables.len())]
    }

    pub fn formulas(&self) -> impl Iterator<Item = &Formula> {
        self.key.iter().filter_map(|part| match &part.source {
            PartSource::Expression(formula) => Some(formula),
            PartSource::Column(_) => None,
        })
    }

    /// The columns that the key is computed from.
    pub fn inputs(&self) -> impl Iterator<Item = ColumnId> {
        let computed = self.formulas().flat_map(|it| it.columns.iter().copied());
        self.key.iter().filter_map(IndexPart::column).chain(computed)
    }

    /// The position of the subtable for a row with this key.
    pub fn find(&self, key: &[Value]) -> Option<usize> {
        let bounded = self.bounded();
        let found = match self.strategy {
            Strategy::List => self.listed.get(&key[0]).copied(),
            Strategy::Range if key.iter().any(Value::is_null) => None,
            Strategy::Range => {
                let at = bounded.partition_point(|it| compare(it.range().1, key).is_le());
                bounded.get(at).filter(|it| compare(it.range().0, key).is_le()).map(|_| at)
            }
            Strategy::Hash => {
                let hash = rookery_function::partition_hash(key);
                // It is there if all have one modulus, and none is missing.
                let usual = hash.checked_rem(bounded.len() as u64)? as usize;
                [usual].into_iter().chain(0..bounded.len()).find(|&at| {
                    matches!(bounded[at].bound, SubtableBound::Hash { modulus, remainder }
                        if hash % u64::from(modulus) == u64::from(remainder))
                })
            }
        };
        found.or(self.default())
    }

    /// Adds the positions of those that may have a key which begins with `equal`, and goes on between two values that are not NULL.
    pub fn find_all(
        &self,
        equal: &[Value],
        (lower, upper): (Bound<&Value>, Bound<&Value>),
        found: &mut impl Extend<usize>,
    ) {
        match self.strategy {
            _ if equal.len() == self.key.len() => found.extend(self.find(equal)),
            Strategy::Hash => found.extend(0..self.subtables.len()),
            Strategy::List => {
                let is_open = (lower, upper) == (Bound::Unbounded, Bound::Unbounded);
                let is_within = |value: &Value| {
                    is_open
                        || !value.is_null()
                            && std::ops::RangeBounds::contains(&(lower, upper), value)
                };
                let within = self.listed.iter().filter(|it| is_within(it.0));
                found.extend(within.map(|it| *it.1).chain(self.default()));
            }
            Strategy::Range if equal.iter().any(Value::is_null) => found.extend(self.default()),
            Strategy::Range => self.find_ranges(equal, [lower, upper], found),
        }
    }

    fn find_ranges(
        &self,
        equal: &[Value],
        edges: [Bound<&Value>; 2],
        found: &mut impl Extend<usize>,
    ) {
        let [(least, has_least), (most, has_most)] = edges.map(|edge| match edge {
            Bound::Unbounded => (equal.to_vec(), true),
            Bound::Included(it) => ([equal, std::slice::from_ref(it)].concat(), true),
            Bound::Excluded(it) => ([equal, std::slice::from_ref(it)].concat(), false),
        });
        let is_below = |it: &Subtable| {
            let to = it.range().1;
            let ends_there = to.get(least.len()).is_none_or(|it| *it == RangeDatum::Least);
            compare(to, &least).is_lt() || compare(to, &least).is_eq() && (ends_there || !has_least)
        };
        let is_above = |it: &Subtable| {
            let from = it.range().0;
            let starts_later = from.get(most.len()) == Some(&RangeDatum::Greatest);
            compare(from, &most).is_gt()
                || compare(from, &most).is_eq() && (starts_later || !has_most)
        };
        let bounded = self.bounded();
        let start = bounded.partition_point(is_below);
        let end = start + bounded[start..].partition_point(|it| !is_above(it));
        let is_covered = match &bounded[start..end] {
            all @ ([first, .., last] | [first @ last]) => {
                // With fewer parts, a NULL may follow.
                let reaches = |end: &[RangeDatum], edge: &[Value], infinity| {
                    edge.len() == self.key.len() || self.key.len() == 1 && end[0] == infinity
                };
                let (from, to) = (first.range().0, last.range().1);
                least.len().max(most.len()) == self.key.len()
                    && reaches(from, &least, RangeDatum::Least)
                    && reaches(to, &most, RangeDatum::Greatest)
                    && compare(from, &least).is_le()
                    && (compare(to, &most).is_gt()
                        || most.is_empty()
                        || !has_most && compare(to, &most).is_eq())
                    && all.windows(2).all(|pair| pair[0].range().1 == pair[1].range().0)
            }
            [] => false,
        };
        found.extend((start..end).chain(self.default().filter(|_| !is_covered)));
    }

    /// A subtable that has some of the keys of `bound`.
    pub fn overlapping(&self, bound: &SubtableBound) -> Option<Oid> {
        use SubtableBound::*;
        let overlaps = |other: &&Subtable| match (bound, &other.bound) {
            (Range(from, to), Range(start, end)) => from < end && start < to,
            (&Hash { modulus, remainder }, &Hash { modulus: theirs, remainder: rest }) => {
                remainder % modulus.min(theirs) == rest % modulus.min(theirs)
            }
            (Default, Default) => true,
            _ => false,
        };
        match bound {
            List(values) => {
                values.iter().find_map(|it| Some(self.subtables[*self.listed.get(it)?].oid))
            }
            _ => self.subtables.iter().find(overlaps).map(|it| it.oid),
        }
    }
}

impl Table {
    pub fn is_partitioned(&self) -> bool {
        self.partitioning.is_some()
    }

    /// The partitioned table that it is a subtable of.
    pub fn parent(&self) -> Option<Oid> {
        self.attachment.as_ref().map(|it| it.parent)
    }

    pub fn subtables(&self) -> impl DoubleEndedIterator<Item = Oid> {
        self.partitioning.iter().flat_map(|it| &it.subtables).map(|it| it.oid)
    }

    /// The part of its parent for which it has this index, constraint or trigger.
    pub fn inherited_from(&self, part: Oid) -> Option<Oid> {
        self.attachment.as_ref()?.inherited.get(&part).copied()
    }

    /// Its own part for that of its parent.
    pub fn heir_of(&self, part: Oid) -> Option<Oid> {
        self.attachment.as_ref()?.inherited.iter().find(|it| *it.1 == part).map(|it| *it.0)
    }

    /// SUB-1. Its own id for a column of a relative.
    pub fn namesake(&self, relative: &Table, id: ColumnId) -> ColumnId {
        let position = self.position_of(&relative.column(id).name);
        self.columns[position.expect("SUB-1")].id
    }

    /// Itself with its columns in a relative's order, so that a row in memory is a row of both.
    pub fn ordered_like(self: &Arc<Table>, relative: &Table) -> Arc<Table> {
        if self.columns.iter().map(|it| &it.name).eq(relative.columns.iter().map(|it| &it.name)) {
            return self.clone();
        }
        let own = relative.columns.iter().map(|it| self.column(self.namesake(relative, it.id)));
        Arc::new(Table { columns: own.cloned().collect(), ..Table::clone(self) })
    }

    /// The columns that stand where those of `set` do in a relative that it is [ordered like](Table::ordered_like).
    pub fn columns_for(&self, relative: &Table, set: ColumnSet) -> ColumnSet {
        let pairs = self.columns.iter().zip(&relative.columns);
        if set.covers(ColumnSet::UNMARKED) || pairs.clone().all(|it| it.0.id == it.1.id) {
            return set;
        }
        let marks = set.without(ColumnSet::UNMARKED) | set & ColumnSet::EXISTENCE;
        let meant = pairs.filter(|it| set.overlaps(ColumnSet::of(it.1.id)));
        marks | meant.map(|it| it.0.id).collect()
    }

    pub fn access_for(&self, relative: &Table, access: Access) -> Access {
        let [reads, writes] =
            [access.reads(), access.writes()].map(|it| self.columns_for(relative, it));
        Access::new(reads, writes)
    }
}

impl Catalog {
    /// Its parent first. There are none if it is no table.
    pub fn ancestors(&self, oid: Oid) -> impl Iterator<Item = &Arc<Table>> {
        let parent = |oid| match self.entry(oid)? {
            Entry::Table(table) => Some(self.table(table.parent()?)),
            _ => None,
        };
        std::iter::successors(parent(oid), move |it| parent(it.oid))
    }

    pub fn root_of(&self, table: Oid) -> Oid {
        self.ancestors(table).last().map_or(table, |it| it.oid)
    }

    /// All the subtables beneath it, each after its parent.
    pub fn descendants(&self, oid: Oid) -> Vec<&Arc<Table>> {
        let Some(Entry::Table(table)) = self.entry(oid) else { return Vec::new() };
        let (mut all, mut unseen) = (Vec::new(), Vec::from_iter(table.subtables().rev()));
        while let Some(next) = unseen.pop().map(|it| self.table(it)) {
            unseen.extend(next.subtables().rev());
            all.push(next);
        }
        all
    }

    /// The table, and then its descendants.
    pub fn tree_of(&self, table: Oid) -> Vec<Oid> {
        [table].into_iter().chain(self.descendants(table).iter().map(|it| it.oid)).collect()
    }

    /// The tables that hold its rows, which may be only itself.
    pub fn leaves(&self, table: Oid) -> Vec<Oid> {
        let mut all = self.tree_of(table);
        all.retain(|&it| !self.table(it).is_partitioned());
        all
    }

    /// A table's part with its table, then the one that it is inherited from, and so on.
    pub fn lineage<'a>(
        &'a self,
        table: &'a Table,
        part: Oid,
    ) -> impl Iterator<Item = (&'a Table, Oid)> {
        std::iter::successors(Some((table, part)), |(table, part)| {
            let theirs = table.inherited_from(*part)?;
            Some((&**self.table(table.parent()?), theirs))
        })
    }

    /// The parts that the table's own subtables have for one of its parts, each with its table.
    pub fn heirs(&self, table: Oid, part: Oid) -> impl Iterator<Item = (Oid, Oid)> {
        let subtables = self.table(table).subtables();
        subtables.filter_map(move |it| Some((it, self.table(it).heir_of(part)?)))
    }

    /// The same at all depths.
    pub fn all_heirs(&self, table: Oid, part: Oid) -> Vec<(Oid, Oid)> {
        let (mut all, mut seen) = (Vec::from_iter(self.heirs(table, part)), 0);
        while let Some(&(table, part)) = all.get(seen) {
            all.extend(self.heirs(table, part));
            seen += 1;
        }
        all
    }

    /// The foreign keys that may refer to its rows: those that point at it or at an ancestor.
    pub fn references_to_rows_of(
        &self,
        table: Oid,
    ) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        let targets = [table].into_iter().chain(self.ancestors(table).map(|it| it.oid));
        targets.flat_map(|it| self.references_to(it))
    }
}
