//! What each table's rows are placed by, before it is known where any family goes.
//!
//! A plan grows from a root column, strongest bond first, as a spanning tree does. So tables never
//! follow each other in a circle, whatever their foreign keys do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rookery_kv::IndexId;
use rookery_layout::{FamilyMap, PartitionId, Placement, Scheme, Slot};
use rookery_value::key::Order;

use crate::evidence::{Evidence, IndexUsage, RowId};
use crate::kin::{Bond, ColumnClasses};
use crate::schema::{Index, Link, Schema, Site, Table};
use crate::summary::FamilyColumns;

/// For all copied tables together, since one transaction makes the copies.
const COPIED_BYTES_MAX: u64 = 32 << 20;
const COPIED_ENTRIES_MAX: u64 = 400_000;
/// A copied table is written by under one in this many of the transactions that use it.
const USERS_PER_WRITER_MIN: usize = 20;
/// An index goes by a parent in its table's own family unless it is written this much more often
/// than it is searched.
const WRITES_PER_SEARCH_MAX: usize = 50;
/// The map that only ever hashes, for what the trace has not seen.
pub(crate) const PLAIN_MAP: usize = 0;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Seat {
    By {
        columns: Vec<usize>,
        map: usize,
    },
    Beside(Link),
    Copied,
    Hashed,
    WhereMade,
    /// All at the home.
    Whole,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    Root,
    Follows { table: usize, bond: Bond },
    ReadMostly,
    Keyless,
    Ownerless,
    Searched,
}

/// Whether a table with a primary key may be placed by something that is not in that key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Floating {
    Allowed,
    Avoided,
    /// Also by nothing at all: new rows that the root does not reach go where they are made.
    Free,
}

/// Where the entries of a secondary index go, if its keys do not hold their rows' family.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Lodging {
    WithRow,
    /// With the row that they start with the key of.
    WithParent(Link),
    /// By a hash of their first column.
    Global,
}

#[derive(Clone)]
pub(crate) struct Plan {
    /// For each table.
    pub seats: Vec<(Seat, Reason)>,
    pub maps: usize,
    pub lodgings: BTreeMap<IndexId, Lodging>,
}

struct Growth<'a> {
    evidence: &'a Evidence<'a>,
    kin: &'a ColumnClasses,
    floating: Floating,
    seats: Vec<Option<(Seat, Reason)>>,
    maps: usize,
}

impl Plan {
    /// Tables that `root` does not reach are copied if they can be, and else are roots themselves.
    pub fn grow(
        evidence: &Evidence<'_>,
        kin: &ColumnClasses,
        root: Option<(usize, &[usize])>,
        floating: Floating,
    ) -> Plan {
        let tables = &evidence.schema.tables;
        let seats = vec![None; tables.len()];
        let mut growth = Growth { evidence, kin, floating, seats, maps: PLAIN_MAP + 1 };
        root.into_iter().for_each(|(table, columns)| growth.spread(table, columns));
        let mut copied = Vec::new();
        for table in busiest_first(evidence) {
            let first_part = tables[table].indexes.iter().find_map(|index| index.parts.first());
            if growth.seats[table].is_some() {
                continue;
            } else if root.is_some() && may_copy(evidence, table, &copied) {
                copied.push(table);
                growth.seats[table] = Some((Seat::Copied, Reason::ReadMostly));
            } else if floating == Floating::Free && evidence.usage[table].inserts > 0 {
                growth.leave_where_made(table);
            } else if let Some(&(column, _)) = first_part.filter(|_| has_key(&tables[table])) {
                growth.spread(table, &[column]);
            }
        }
        let keyless = (Seat::Hashed, Reason::Keyless);
        let seats = growth.seats.into_iter().map(|seat| seat.unwrap_or(keyless.clone()));
        let mut plan =
            Plan { seats: seats.collect(), maps: growth.maps, lodgings: BTreeMap::new() };
        for (at, table) in tables.iter().enumerate() {
            for index in &table.indexes[1..] {
                let lodging = plan.likeliest_lodging(evidence, kin, at, index);
                plan.lodgings.insert(index.id, lodging);
            }
        }
        plan
    }

    fn likeliest_lodging(
        &self,
        evidence: &Evidence<'_>,
        kin: &ColumnClasses,
        table: usize,
        index: &Index,
    ) -> Lodging {
        let usage = evidence.index_usage.get(&index.id).copied();
        let IndexUsage { searches, writes } = usage.unwrap_or_default();
        let suits = |link: &&Link| match &self.seats[table].0 {
            Seat::Beside(own) if own == *link => true,
            _ if self.map_of(link.parent) == self.map_of(table)
                || self.seats[link.parent].0 == Seat::WhereMade =>
            {
                writes <= WRITES_PER_SEARCH_MAX * searches
            }
            _ => writes < searches,
        };
        leading_links(kin, table, index)
            .find(suits)
            .cloned()
            .map_or(Lodging::WithRow, Lodging::WithParent)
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

    /// The plan with a small table all at the home, which suits a queue that everyone searches.
    pub fn with_whole(&self, evidence: &Evidence<'_>, table: usize) -> Option<Plan> {
        let of = &evidence.schema.tables[table];
        let is_searched =
            |it: &Index| evidence.index_usage.get(&it.id).is_some_and(|it| it.searches > 0);
        let leans = |seat: &Seat| matches!(seat, Seat::Beside(link) if link.parent == table);
        let is_parent = self.seats.iter().any(|it| leans(&it.0));
        (!is_parent && of.bytes() <= COPIED_BYTES_MAX && of.indexes.iter().any(is_searched)).then(
            || {
                let mut plan = self.clone();
                plan.seats[table] = (Seat::Whole, Reason::Searched);
                plan
            },
        )
    }

    /// The plan with a table that follows another by its own columns, for each other choice of those.
    pub fn with_columns(
        &self,
        evidence: &Evidence<'_>,
        kin: &ColumnClasses,
        table: usize,
    ) -> Vec<Plan> {
        let (present @ Seat::By { map, .. }, Reason::Follows { .. }) = &self.seats[table] else {
            return Vec::new();
        };
        let mut offers = BTreeMap::new();
        for (leader, (seat, _)) in self.seats.iter().enumerate() {
            let Seat::By { columns, map: theirs } = seat else { continue };
            for (follower, columns, bond) in kin.matches(leader, columns) {
                let is_stable = |&column: &usize| evidence.is_stable(Site { table, column });
                if (follower, theirs) == (table, map) && columns.iter().all(is_stable) {
                    offers.insert(
                        Seat::By { columns, map: *map },
                        Reason::Follows { table: leader, bond },
                    );
                }
            }
        }
        let reseated = |offer| {
            let mut plan = self.clone();
            plan.seats[table] = offer;
            plan
        };
        offers.into_iter().filter(|it| it.0 != *present).map(reseated).collect()
    }

    /// For each map, the same columns whichever of its tables was the root: a key if there is one.
    pub fn roots(&self, schema: &Schema) -> Vec<Option<FamilyColumns>> {
        let root = |wanted: usize| {
            let seated = self.seats.iter().zip(&schema.tables).filter_map(|((seat, _), table)| {
                let Seat::By { columns, map } = seat else { return None };
                let ids = columns.iter().map(|&it| table.columns[it].id).collect();
                let rank = (table.rows().position(columns[0]) != Some(0), table.rows().parts.len());
                (*map == wanted).then(|| (rank, FamilyColumns(table.rows().id, ids)))
            });
            seated.min().map(|it| it.1).filter(|_| wanted != PLAIN_MAP)
        };
        (0..self.maps).map(root).collect()
    }

    /// The plan with a table that is beside one parent put beside each of its others in that map.
    pub fn with_parents(
        &self,
        evidence: &Evidence<'_>,
        kin: &ColumnClasses,
        table: usize,
    ) -> Vec<Plan> {
        let Seat::Beside(present) = &self.seats[table].0 else { return Vec::new() };
        let parent = |&child: &usize| match &self.seats[child].0 {
            Seat::Beside(link) => Some(link.parent),
            _ => None,
        };
        let fits = |link: &Link| {
            link != present
                && self.map_of(link.parent) == self.map_of(table)
                && std::iter::successors(Some(link.parent), parent).all(|it| it != table)
                && link.columns.iter().all(|&column| evidence.is_stable(Site { table, column }))
        };
        let reseated = |(link, bond): (&Link, Bond)| {
            let (mut plan, reason) = (self.clone(), Reason::Follows { table: link.parent, bond });
            plan.seats[table] = (Seat::Beside(link.clone()), reason);
            plan
        };
        kin.parents(table).filter(|it| fits(it.0)).map(reseated).collect()
    }

    /// The plan with each of the other lodgings that an index of `table` could have.
    pub fn with_lodgings(&self, kin: &ColumnClasses, table: usize, index: &Index) -> Vec<Plan> {
        let parents = leading_links(kin, table, index).cloned().map(Lodging::WithParent);
        let global = (!index.parts.is_empty()).then_some(Lodging::Global);
        let lodgings = [Lodging::WithRow].into_iter().chain(parents).chain(global);
        let changed = |lodging| {
            let mut plan = self.clone();
            plan.lodgings.insert(index.id, lodging);
            (plan.lodgings != self.lodgings).then_some(plan)
        };
        lodgings.filter_map(changed).collect()
    }

    /// A row's map and its family there, if it has one and the trace has shown enough to tell.
    pub fn family(&self, evidence: &Evidence<'_>, mut row: RowId) -> Option<(usize, Vec<u8>)> {
        loop {
            match &self.seats[evidence.row(row).table].0 {
                Seat::By { columns, map } => {
                    return Some((*map, evidence.key(row, columns.iter().copied())?));
                }
                Seat::Beside(Link { columns, parent }) => {
                    row = evidence.find(*parent, &evidence.key(row, columns.iter().copied())?)?;
                }
                Seat::Copied | Seat::Hashed | Seat::WhereMade | Seat::Whole => return None,
            }
        }
    }

    pub fn map_of(&self, mut table: usize) -> Option<usize> {
        loop {
            match &self.seats[table].0 {
                Seat::By { map, .. } => return Some(*map),
                Seat::Beside(link) => table = link.parent,
                Seat::Copied | Seat::Hashed | Seat::WhereMade | Seat::Whole => return None,
            }
        }
    }

    pub fn scheme(&self, schema: &Schema, maps: Vec<FamilyMap>, partitions: usize) -> Scheme {
        let mut scheme = Scheme { maps, ..Scheme::hashed(numbered(partitions)) };
        for (at, table) in schema.tables.iter().enumerate() {
            for index in &table.indexes {
                scheme.placements.insert(index.id, self.placement(schema, at, index));
            }
        }
        scheme
    }

    /// Whether a scheme places a table as this plan does, though perhaps by another map.
    pub fn seats_as(&self, schema: &Schema, table: usize, scheme: &Scheme) -> bool {
        let rows = schema.tables[table].rows();
        let mut both = [self.placement(schema, table, rows), scheme.placement(rows.id).clone()];
        for placement in &mut both {
            if let Placement::ByKey { map, .. } | Placement::ByColumns { map, .. } = placement {
                *map = PLAIN_MAP;
            }
        }
        both[0] == both[1]
    }

    fn placement(&self, schema: &Schema, at: usize, index: &Index) -> Placement {
        let (table, seat) = (&schema.tables[at], &self.seats[at].0);
        let with_row = || Placement::WithRow { table: table.rows().id };
        let by_own_key = || {
            let Seat::By { columns, map } = seat else { return None };
            let family = columns.iter().map(|&it| index.position(it)).collect::<Option<_>>()?;
            Some(by_key(table, index, family, *map))
        };
        if self.lodgings.get(&index.id).is_none_or(|it| *it == Lodging::WithRow)
            && let Some(placement) = by_own_key()
        {
            return placement;
        }
        match (seat, self.lodgings.get(&index.id)) {
            (Seat::Copied, _) => Placement::Copied,
            (Seat::Whole, _) => Placement::Whole(Slot(0)),
            (_, Some(Lodging::Global)) => by_key(table, index, vec![0], PLAIN_MAP),
            (_, Some(Lodging::WithParent(link))) => self
                .like_parent(schema, table, index, link)
                .or_else(by_own_key)
                .unwrap_or_else(with_row),
            (_, Some(Lodging::WithRow)) => with_row(),
            (Seat::By { columns, map }, None) => {
                let columns = columns.iter().map(|&it| table.key_column(it, Order::ASCENDING));
                Placement::ByColumns { columns: columns.collect(), map: *map }
            }
            (Seat::Beside(link), None) => {
                self.like_parent(schema, table, index, link).unwrap_or_else(|| {
                    let parent = schema.tables[link.parent].rows();
                    let columns = link.columns.iter().zip(&parent.parts);
                    let columns = columns.map(|(&column, part)| table.key_column(column, part.1));
                    Placement::WithParent { parent: parent.id, columns: columns.collect() }
                })
            }
            (Seat::Hashed, None) => Placement::Hashed,
            (Seat::WhereMade, None) => Placement::WhereMade,
        }
    }

    /// For an index whose keys start with a parent's key, so that they can say where it is.
    fn like_parent(
        &self,
        schema: &Schema,
        table: &Table,
        index: &Index,
        link: &Link,
    ) -> Option<Placement> {
        let parents = schema.tables[link.parent].rows();
        if !starts_with(index, link) {
            return None;
        }
        // A family is the same in either direction, but a parent is looked up by the key's own bytes.
        let under = |parent, parts: usize| {
            let mut both = index.parts.iter().zip(&parents.parts).take(parts);
            both.all(|(own, theirs)| own.1 == theirs.1).then_some(())?;
            let fields = index.parts[..parts].iter().map(|&part| table.field(part)).collect();
            Some(Placement::UnderParent { parent, fields, table: table.rows().id })
        };
        match self.placement(schema, link.parent, parents) {
            Placement::ByKey { family, map, .. } => Some(by_key(table, index, family, map)),
            Placement::UnderParent { parent, fields, .. } => under(parent, fields.len()),
            placement => placement.floats().then(|| under(parents.id, parents.parts.len()))?,
        }
    }
}

fn by_key(table: &Table, index: &Index, family: Vec<usize>, map: usize) -> Placement {
    let parts = &index.parts[..=*family.iter().max().expect("a family has a column")];
    Placement::ByKey { fields: parts.iter().map(|&part| table.field(part)).collect(), family, map }
}

fn starts_with(index: &Index, link: &Link) -> bool {
    index.parts.iter().map(|it| &it.0).take(link.columns.len()).eq(&link.columns)
}

/// The links whose columns an index starts with, the strongest first.
fn leading_links<'k>(
    kin: &'k ColumnClasses,
    table: usize,
    index: &Index,
) -> impl Iterator<Item = &'k Link> {
    let mut links: Vec<_> = kin.parents(table).filter(|it| starts_with(index, it.0)).collect();
    links.sort_by_key(|(_, bond)| Reverse((bond.declared, bond.strength())));
    links.into_iter().map(|it| it.0)
}

impl Growth<'_> {
    fn spread(&mut self, root: usize, columns: &[usize]) {
        let traced = self.evidence.usage[root].rows > 0;
        let map = if traced { self.maps } else { PLAIN_MAP };
        self.maps += usize::from(traced);
        self.seat_with_followers(root, Seat::By { columns: columns.to_vec(), map }, Reason::Root);
    }

    /// Its first ancestor that has no seat either goes where it is made, and it follows that.
    fn leave_where_made(&mut self, table: usize) {
        let parent = |&child: &usize| {
            let mut parents = self.kin.parents(child).map(|it| it.0.parent);
            parents.find(|&it| self.seats[it].is_none() && self.evidence.usage[it].inserts > 0)
        };
        let first = std::iter::successors(Some(table), parent).take(self.seats.len()).last();
        for table in first.into_iter().chain([table]) {
            self.seat_with_followers(table, Seat::WhereMade, Reason::Ownerless);
        }
    }

    fn seat_with_followers(&mut self, table: usize, seat: Seat, reason: Reason) {
        let mut offers = BinaryHeap::from([(0, Reverse((table, seat, reason)))]);
        while let Some((_, Reverse((table, seat, reason)))) = offers.pop() {
            if self.seats[table].is_some() {
                continue;
            }
            let mut offer = |follower, seat: Seat, bond: Bond| {
                if let Some(merit) = self.merit(follower, &seat, bond) {
                    let reason = Reason::Follows { table, bond };
                    offers.push((merit + bond.strength(), Reverse((follower, seat, reason))));
                }
            };
            if let &Seat::By { ref columns, map } = &seat {
                for (follower, columns, bond) in self.kin.matches(table, columns) {
                    offer(follower, Seat::By { columns, map }, bond);
                }
            }
            for (child, link, bond) in self.kin.children(table) {
                offer(*child, Seat::Beside(link.clone()), *bond);
            }
            self.seats[table] = Some((seat, reason));
        }
    }

    /// How easily rows are found in such a seat, on the scale of a bond's strength.
    fn merit(&self, table: usize, seat: &Seat, bond: Bond) -> Option<i32> {
        let of = &self.evidence.schema.tables[table];
        let (columns, own) = match seat {
            Seat::By { columns, .. } => (columns, true),
            Seat::Beside(link) => (&link.columns, false),
            Seat::Copied | Seat::Hashed | Seat::WhereMade | Seat::Whole => return None,
        };
        let leads = |index: &Index| index.position(columns[0]) == Some(0);
        let in_key = columns.iter().all(|&it| of.rows().position(it).is_some());
        let merit = match (own && in_key, leads(of.rows())) {
            (true, true) => 100,
            (true, false) => 90,
            (false, true) if in_key => 60,
            _ => 50 * i32::from(own) + 10 * i32::from(of.indexes.iter().any(leads)),
        };
        let is_known = bond.declared || self.evidence.usage[table].rows > 0;
        let may_float = !has_key(of) || (self.floating != Floating::Avoided && is_known);
        let mut sites = columns.iter().map(|&column| Site { table, column });
        let is_stable =
            sites.all(|it| self.evidence.is_stable(it) && !self.kin.profiles.is_mostly_null(it));
        (is_stable && (own && in_key || may_float)).then_some(merit)
    }
}

pub(crate) fn busiest_first(evidence: &Evidence<'_>) -> Vec<usize> {
    let mut tables: Vec<_> = (0..evidence.usage.len()).collect();
    tables
        .sort_by_key(|&table| Reverse((evidence.usage[table].touches, evidence.usage[table].rows)));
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
