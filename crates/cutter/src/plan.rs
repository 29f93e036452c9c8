//! What each table's rows are placed by, before it is known where any family goes.
//!
//! A plan grows from a root column, strongest bond first, as a spanning tree does. So tables never
//! follow each other in a circle, whatever their foreign keys do.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use rookery_kv::IndexId;
use rookery_layout::{FamilyMap, PartitionId, Placement, Scheme};
use rookery_value::key::Order;

use crate::evidence::{Evidence, RowId, ValueId};
use crate::kin::{Bond, Kin};
use crate::schema::{Index, Link, Schema, Site, Table};

/// For all copied tables together, since one transaction makes the copies.
const COPIED_BYTES_MAX: u64 = 32 << 20;
const COPIED_ENTRIES_MAX: u64 = 400_000;
/// A copied table is written by under one in this many of the transactions that use it.
const USERS_PER_WRITER_MIN: usize = 20;
/// The map that only ever hashes, for what the trace has not seen.
pub(crate) const PLAIN_MAP: usize = 0;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Seat {
    By { column: usize, map: usize },
    Beside(Link),
    Copied,
    Hashed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    Root,
    Follows { table: usize, bond: Bond },
    ReadMostly,
    Keyless,
}

/// Whether a table with a primary key may be placed by something that is not in that key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Floating {
    Allowed,
    Avoided,
}

#[derive(Clone)]
pub(crate) struct Plan {
    /// For each table.
    pub seats: Vec<(Seat, Reason)>,
    pub maps: usize,
    /// Secondary indexes that go by their own first column, and not with their rows.
    pub global: BTreeSet<IndexId>,
}

struct Growth<'a> {
    evidence: &'a Evidence<'a>,
    kin: &'a Kin,
    floating: Floating,
    seats: Vec<Option<(Seat, Reason)>>,
    maps: usize,
}

impl Plan {
    /// Tables that `root` does not reach are copied if they can be, and else are roots themselves.
    pub fn grow(
        evidence: &Evidence<'_>,
        kin: &Kin,
        root: Option<Site>,
        floating: Floating,
    ) -> Plan {
        let tables = &evidence.schema.tables;
        let seats = vec![None; tables.len()];
        let mut growth = Growth { evidence, kin, floating, seats, maps: PLAIN_MAP + 1 };
        root.into_iter().for_each(|root| growth.spread(root));
        let mut copied = Vec::new();
        for table in busiest_first(evidence) {
            let first_part = tables[table].indexes.iter().find_map(|index| index.parts.first());
            if growth.seats[table].is_some() {
                continue;
            } else if root.is_some() && may_copy(evidence, table, &copied) {
                copied.push(table);
                growth.seats[table] = Some((Seat::Copied, Reason::ReadMostly));
            } else if let Some(&(column, _)) = first_part.filter(|_| has_key(&tables[table])) {
                growth.spread(Site { table, column });
            }
        }
        let keyless = (Seat::Hashed, Reason::Keyless);
        let seats = growth.seats.into_iter().map(|seat| seat.unwrap_or(keyless.clone()));
        Plan { seats: seats.collect(), maps: growth.maps, global: BTreeSet::new() }
    }

    pub fn seats_alike(&self, other: &Plan) -> bool {
        self.seats.iter().map(|it| &it.0).eq(other.seats.iter().map(|it| &it.0))
    }

    /// The plan with `table` copied, if that is allowed and new.
    pub fn with_copy(&self, evidence: &Evidence<'_>, table: usize) -> Option<Plan> {
        let tables = 0..self.seats.len();
        let copied: Vec<_> = tables.filter(|&it| self.seats[it].0 == Seat::Copied).collect();
        let leans = |seat: &Seat| matches!(seat, Seat::Beside(link) if link.parent == table);
        let is_parent = self.seats.iter().any(|it| leans(&it.0));
        (!is_parent && !copied.contains(&table) && may_copy(evidence, table, &copied)).then(|| {
            let mut plan = self.clone();
            plan.seats[table] = (Seat::Copied, Reason::ReadMostly);
            plan
        })
    }

    pub fn with_global(&self, index: &Index) -> Option<Plan> {
        let mut plan = self.clone();
        (!index.parts.is_empty() && plan.global.insert(index.id)).then_some(plan)
    }

    /// A row's map and its family there, if it has one and the trace has shown enough to tell.
    pub fn family(&self, evidence: &Evidence<'_>, mut row: RowId) -> Option<(usize, ValueId)> {
        loop {
            match &self.seats[evidence.row(row).table].0 {
                Seat::By { column, map } => return Some((*map, evidence.value(row, *column)?)),
                Seat::Beside(Link { columns, parent }) => {
                    row = evidence.find(*parent, &evidence.key(row, columns.iter().copied())?)?;
                }
                Seat::Copied | Seat::Hashed => return None,
            }
        }
    }

    pub fn map_of(&self, mut table: usize) -> Option<usize> {
        loop {
            match &self.seats[table].0 {
                Seat::By { map, .. } => return Some(*map),
                Seat::Beside(link) => table = link.parent,
                Seat::Copied | Seat::Hashed => return None,
            }
        }
    }

    pub fn scheme(&self, schema: &Schema, maps: Vec<FamilyMap>, partitions: usize) -> Scheme {
        let mut scheme = Scheme { maps, ..Scheme::hashed(numbered(partitions)) };
        for (table, (seat, _)) in schema.tables.iter().zip(&self.seats) {
            for index in &table.indexes {
                scheme.placements.insert(index.id, self.placement(schema, table, seat, index));
            }
        }
        scheme
    }

    fn placement(&self, schema: &Schema, table: &Table, seat: &Seat, index: &Index) -> Placement {
        let by_key = |position: usize, map| {
            let fields = index.parts[..=position].iter().map(|&part| table.field(part)).collect();
            Placement::ByKey { fields, family: vec![position], map }
        };
        let position =
            if let Seat::By { column, .. } = seat { index.position(*column) } else { None };
        match (seat, position) {
            (Seat::Copied, _) => Placement::Copied,
            _ if self.global.contains(&index.id) => by_key(0, PLAIN_MAP),
            (Seat::By { map, .. }, Some(position)) => by_key(position, *map),
            _ if index.id != table.rows().id => Placement::WithRow { table: table.rows().id },
            (&Seat::By { column, map }, None) => {
                let columns = vec![table.key_column(column, Order::ASCENDING)];
                Placement::ByColumns { columns, map }
            }
            (Seat::Beside(link), _) => {
                let parent = schema.tables[link.parent].rows();
                let columns = link.columns.iter().zip(&parent.parts);
                let columns = columns.map(|(&column, part)| table.key_column(column, part.1));
                Placement::WithParent { parent: parent.id, columns: columns.collect() }
            }
            (Seat::Hashed, _) => Placement::Hashed,
        }
    }
}

impl Growth<'_> {
    fn spread(&mut self, root: Site) {
        let traced = self.evidence.usage[root.table].touches > 0;
        let map = if traced { self.maps } else { PLAIN_MAP };
        self.maps += usize::from(traced);
        let seat = Seat::By { column: root.column, map };
        let mut offers = BinaryHeap::from([(0, Reverse((root.table, seat, Reason::Root)))]);
        while let Some((_, Reverse((table, seat, reason)))) = offers.pop() {
            if self.seats[table].is_some() {
                continue;
            }
            let mut offer = |follower, seat: Seat, bond: Bond| {
                if let Some(merit) = self.merit(follower, &seat) {
                    let reason = Reason::Follows { table, bond };
                    offers.push((merit + bond.strength(), Reverse((follower, seat, reason))));
                }
            };
            if let Seat::By { column, .. } = seat {
                for (site, bond) in self.kin.followers(Site { table, column }) {
                    offer(site.table, Seat::By { column: site.column, map }, bond);
                }
            }
            for (child, link, bond) in self.kin.children(table) {
                offer(*child, Seat::Beside(link.clone()), *bond);
            }
            self.seats[table] = Some((seat, reason));
        }
    }

    /// How easily rows are found in such a seat, on the scale of a bond's strength.
    fn merit(&self, table: usize, seat: &Seat) -> Option<i32> {
        let (of, traced) =
            (&self.evidence.schema.tables[table], self.evidence.usage[table].touches);
        let (column, own) = match seat {
            Seat::By { column, .. } => (*column, true),
            Seat::Beside(link) => (*link.columns.first()?, false),
            Seat::Copied | Seat::Hashed => return None,
        };
        let in_key = of.rows().position(column).filter(|_| own);
        let may_float = !has_key(of) || (self.floating == Floating::Allowed && traced > 0);
        let indexed = of.indexes.iter().any(|index| index.position(column) == Some(0));
        let merit = match in_key {
            Some(0) => 100,
            Some(_) => 90,
            None => 50 * i32::from(own) + 10 * i32::from(indexed),
        };
        let allowed = in_key.is_some() || may_float;
        (allowed && self.evidence.is_stable(Site { table, column })).then_some(merit)
    }
}

pub(crate) fn busiest_first(evidence: &Evidence<'_>) -> Vec<usize> {
    let mut tables: Vec<_> = (0..evidence.usage.len()).collect();
    tables.sort_by_key(|&table| Reverse(evidence.usage[table].touches));
    tables
}

pub(crate) fn numbered(partitions: usize) -> Vec<PartitionId> {
    (0..partitions as u64).map(PartitionId).collect()
}

fn has_key(table: &Table) -> bool {
    !table.rows().parts.is_empty()
}

fn may_copy(evidence: &Evidence<'_>, table: usize, copied: &[usize]) -> bool {
    let usage = evidence.usage[table];
    let all = || copied.iter().chain([&table]).map(|&it| &evidence.schema.tables[it]);
    let entries = all().flat_map(|it| &it.indexes).map(|index| index.size.rows.max(0) as u64);
    usage.users > USERS_PER_WRITER_MIN * usage.writers
        && all().map(Table::bytes).sum::<u64>() <= COPIED_BYTES_MAX
        && entries.sum::<u64>() <= COPIED_ENTRIES_MAX
}
