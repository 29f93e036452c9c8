//! The subtables of a partitioned table are cut as one table, and then all placed as that one is.
//!
//! One of them is the *model*: it gets the others' sizes and touches. That is one which the present layout does not
//! know, if there is such a one, so that next month's table makes the layout look as bad as it is about to become.

use rookery_kv::{ColumnId, IndexId, cells};
use rookery_layout::{KeyColumn, Placement, Scheme};
use rustc_hash::FxHashMap;

use crate::schema::{Index, Link, Schema, Table};
use crate::trace::Trace;

/// What is known of a table that is partitioned, or is a subtable.
#[derive(Clone)]
pub struct Kinship {
    /// The position of the partitioned table at the top.
    pub root: usize,
    /// Its bounds, from there down, if it holds rows. Those of two tables that are partitioned alike are the same.
    pub bounds: Option<Vec<u8>>,
}

pub struct Folding {
    whole: Schema,
    kinships: Vec<Option<Kinship>>,
    /// The position of each table's model, which may be itself. A partitioned table's is that of its newest subtable.
    models: Vec<Option<usize>>,
    /// For the indexes of the others: their table, and the model's index with the same parts.
    aliases: FxHashMap<IndexId, (usize, Option<IndexId>)>,
}

fn parts<'a>(table: &'a Table, index: &'a Index) -> impl Iterator<Item = impl PartialEq + use<'a>> {
    index.parts.iter().map(|&(column, order)| (&table.columns[column].name, order))
}

/// The id in `to` of a column of `from`.
fn namesake(from: &Table, to: &Table, id: ColumnId) -> Option<ColumnId> {
    let name = &from.columns.iter().find(|it| it.id == id)?.name;
    Some(to.columns.iter().find(|it| it.name == *name)?.id)
}

impl Folding {
    /// The tables are in the order of their making.
    pub fn new(whole: Schema, kinships: Vec<Option<Kinship>>, present: &Scheme) -> Folding {
        let tables = &whole.tables;
        let mut models =
            Vec::from_iter((0..tables.len()).map(|at| kinships[at].is_none().then_some(at)));
        let leaves = kinships.iter().enumerate().rev().filter_map(|(at, it)| {
            it.as_ref().filter(|it| it.bounds.is_some()).map(|it| (at, it.root))
        });
        let mut leaves = Vec::from_iter(leaves);
        leaves.sort_by_key(|it| present.placements.contains_key(&tables[it.0].rows().id));
        let (mut chosen, mut aliases) =
            (FxHashMap::<usize, Vec<usize>>::default(), FxHashMap::default());
        for (at, root) in leaves {
            let (own, chosen) = (&tables[at], chosen.entry(root).or_default());
            // One with a primary key of its own is a table of its own.
            let has_same_key =
                |&it: &usize| parts(&tables[it], tables[it].rows()).eq(parts(own, own.rows()));
            let Some(model) = chosen.iter().copied().find(has_same_key) else {
                chosen.push(at);
                models[at] = Some(at);
                models[root].get_or_insert(at);
                continue;
            };
            models[at] = Some(model);
            let model = &tables[model];
            let mut free = Vec::from_iter(&model.indexes[1..]);
            aliases.insert(own.rows().id, (at, Some(model.rows().id)));
            for index in &own.indexes[1..] {
                let twin = free.iter().position(|it| parts(model, it).eq(parts(own, index)));
                aliases.insert(index.id, (at, twin.map(|it| free.remove(it).id)));
            }
        }
        Folding { whole, kinships, models, aliases }
    }

    fn model_of(&self, table: usize) -> &Table {
        &self.whole.tables[self.models[table].expect("it holds rows")]
    }

    /// The schema to cut.
    pub fn schema(&self) -> Schema {
        let kept = Vec::from_iter((0..self.models.len()).filter(|&at| self.models[at] == Some(at)));
        let mut sizes = FxHashMap::<IndexId, (i64, i64)>::default();
        for index in self.whole.tables.iter().flat_map(|it| &it.indexes) {
            let Some(&(_, Some(twin))) = self.aliases.get(&index.id) else { continue };
            let sum = sizes.entry(twin).or_default();
            *sum = (sum.0 + index.size.rows, sum.1 + index.size.bytes);
        }
        let table = |&at: &usize| {
            let mut table = self.whole.tables[at].clone();
            if let Some(root) = self.kinships[at]
                .as_ref()
                .map(|it| it.root)
                .filter(|&it| self.models[it] == Some(at))
            {
                table.name.clone_from(&self.whole.tables[root].name);
            }
            for index in &mut table.indexes {
                let (rows, bytes) = sizes.get(&index.id).copied().unwrap_or_default();
                (index.size.rows, index.size.bytes) =
                    (index.size.rows + rows, index.size.bytes + bytes);
            }
            let renumbered = |link: Link| {
                Some(Link { parent: kept.binary_search(&self.models[link.parent]?).ok()?, ..link })
            };
            table.links = table.links.into_iter().filter_map(renumbered).collect();
            table
        };
        Schema { tables: kept.iter().map(table).collect() }
    }

    /// As if there were only the models.
    pub fn scheme(&self, mut scheme: Scheme) -> Scheme {
        let is_folded = |id: &IndexId| self.aliases.contains_key(id);
        scheme.placements.retain(|id, _| !is_folded(id));
        for placement in scheme.placements.values_mut() {
            if let Placement::WithParent { parent, .. } | Placement::UnderParent { parent, .. } =
                placement
                && let Some(&(_, Some(twin))) = self.aliases.get(parent)
            {
                *parent = twin;
            }
        }
        let is_astray = |it: &Placement| {
            it.follows().is_some_and(|it| is_folded(&it))
                || it.parent().is_some_and(|it| !scheme.placement(it).can_be_parent())
        };
        let unplaced = scheme.placements.iter().filter(|it| is_astray(it.1));
        for id in Vec::from_iter(unplaced.map(|it| *it.0)) {
            self.unplace(&mut scheme, id);
        }
        scheme
    }

    pub fn trace(&self, trace: Trace) -> Trace {
        if self.aliases.is_empty() {
            return trace;
        }
        trace.rewritten(|index, row| match self.aliases.get(&index) {
            Some(&(_, Some(twin))) => (twin, row.map(|it| self.row(index, it))),
            _ => (index, row.map(<[u8]>::to_vec)),
        })
    }

    /// An entry of `index`, as its model would have it.
    pub fn row(&self, index: IndexId, entry: &[u8]) -> Vec<u8> {
        let own = self
            .aliases
            .get(&index)
            .map(|it| it.0)
            .filter(|&it| self.whole.tables[it].rows().id == index);
        let Some(at) = own else { return entry.to_vec() };
        let renamed =
            |(id, bytes)| Some((namesake(&self.whole.tables[at], self.model_of(at), id)?, bytes));
        let (mut all, mut row) =
            (Vec::from_iter(cells::iter(entry).filter_map(renamed)), Vec::new());
        all.sort_unstable_by_key(|cell| cell.0);
        all.into_iter().for_each(|cell| cells::push(&mut row, cell));
        row
    }

    /// The other indexes that a model's stands for, those with the most rows first.
    pub fn twins(&self, index: IndexId) -> Vec<IndexId> {
        let is_twin = |it: &&Index| self.aliases.get(&it.id).is_some_and(|it| it.1 == Some(index));
        let mut all =
            Vec::from_iter(self.whole.tables.iter().flat_map(|it| &it.indexes).filter(is_twin));
        all.sort_by_key(|it| -it.size.rows);
        all.iter().map(|it| it.id).collect()
    }

    /// Places each subtable as its model is placed.
    pub fn unfold(&self, scheme: &mut Scheme) {
        let folded = scheme.clone();
        let holders = (0..self.models.len())
            .filter(|&at| self.kinships[at].as_ref().is_none_or(|it| it.bounds.is_some()));
        let mut astray = Vec::new();
        for (at, index) in
            holders.flat_map(|at| self.whole.tables[at].indexes.iter().map(move |it| (at, it)))
        {
            let (own, model) = (&self.whole.tables[at], self.model_of(at));
            let placement =
                match (self.aliases.get(&index.id), folded.placements.get(&model.rows().id)) {
                    (None, _) => folded.placements.get(&index.id),
                    (Some((_, Some(twin))), _) => folded.placements.get(twin),
                    (Some(_), rows) => {
                        rows.filter(|it| matches!(it, Placement::Copied | Placement::Whole(_)))
                    }
                };
            let Some(mut placement) = placement.cloned() else { continue };
            let rename = |columns: &mut Vec<KeyColumn>| {
                columns
                    .iter_mut()
                    .try_for_each(|it| namesake(model, own, it.column).map(|id| it.column = id))
            };
            let fits = match &mut placement {
                Placement::ByColumns { columns, .. } => rename(columns),
                Placement::WithParent { parent, columns } => {
                    rename(columns).and(self.find_parent(at, parent))
                }
                Placement::UnderParent { parent, table, .. } => {
                    *table = own.rows().id;
                    self.find_parent(at, parent)
                }
                Placement::WithRow { table } => {
                    *table = own.rows().id;
                    Some(())
                }
                _ => Some(()),
            };
            astray.extend(fits.is_none().then_some(index.id));
            scheme.placements.insert(index.id, placement);
        }
        astray.into_iter().for_each(|it| self.unplace(scheme, it));
    }

    /// Rows can lie beside the rows of one index alone. If that stands for several, it becomes that of the subtable with the same bounds.
    fn find_parent(&self, child: usize, parent: &mut IndexId) -> Option<()> {
        let twins = self.twins(*parent);
        if twins.is_empty() {
            return Some(());
        }
        let bounds = |at: usize| self.kinships[at].as_ref()?.bounds.as_ref();
        let table_of = |id: &IndexId| {
            self.whole.tables.iter().position(|it| it.indexes.iter().any(|it| it.id == *id))
        };
        let (wanted, mut all) = (bounds(child)?, twins.into_iter().chain([*parent]));
        *parent = all.find(|it| table_of(it).and_then(bounds) == Some(wanted))?;
        Some(())
    }

    /// Has an index hashed, and all that would rest on its place.
    fn unplace(&self, scheme: &mut Scheme, index: IndexId) {
        if scheme.placements.remove(&index).is_some() {
            let rests = |it: &Placement| {
                it.follows() == Some(index)
                    || matches!(it, Placement::UnderParent { table, .. } if *table == index)
            };
            for other in
                Vec::from_iter(scheme.placements.iter().filter(|it| rests(it.1)).map(|it| *it.0))
            {
                self.unplace(scheme, other);
            }
        }
    }
}
