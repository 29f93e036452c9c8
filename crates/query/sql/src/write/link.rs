//! A foreign key at work: finding a child's parent, and a parent's children.
//!
//! A child locks only the existence of its parent's key, so it never waits for an update of the
//! parent's other columns. Children are found through the index that leaves the fewest rows,
//! or else by reading the whole table, as PostgreSQL does.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_function::Volatility;
use rookery_kv::{Access, ColumnSet, Direction, KeyRange, Pair, Read, Scan, Sees};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::deferred_check::DeferredCheck;
use super::writer::{Departure, Found};
use super::{Buffers, TableWriter, batch, default_of, violation};
use crate::Context;
use crate::catalog::{Action, Catalog, ForeignKey, Index, IndexPart, Oid, Table, Timing, row};
use crate::error::KvResult;
use crate::execute::{Footprint, Frame, Snapshot};
use crate::expr::{Expr, is_identical};
use crate::plan::{Grouping, Planner, Relation, Stage, TableSource};

const CHILDREN_PER_READ: usize = 256;
const CHILD_STEPS: usize = 512;

type Key = smallvec::SmallVec<[Value; 4]>;

pub struct Link {
    pub key: ForeignKey,
    child: Arc<Table>,
    parent: Arc<Table>,
    pub child_columns: ColumnSet,
    pub parent_columns: ColumnSet,
    /// For each column of the key, its position in the child and in the parent.
    pairs: Vec<(usize, usize)>,
    to_parent: Route,
    /// See [`may_lie`].
    is_in_doubt: bool,
    /// The table that the key was declared on. A cascade may move a child among its subtables.
    top: (Oid, String),
    /// The table that the key points at, and all beneath it that are above `parent`.
    targets: Vec<Oid>,
    /// The first pins the most columns, and no other pins only columns that an earlier one does.
    to_children: Vec<Route>,
}

/// An index, and for each of its leading parts, the column of the key that gives its value.
struct Route {
    /// Or that of the table, if it is read as it is stored.
    oid: Oid,
    entries: rookery_kv::IndexId,
    parts: Vec<(usize, IndexPart)>,
}

impl Route {
    fn through(index: &Index, place_in_key: impl Fn(&IndexPart) -> Option<usize>) -> Route {
        let parts = index.parts.iter().map_while(|part| Some((place_in_key(part)?, part.clone())));
        Route { oid: index.oid, entries: index.entries, parts: parts.collect() }
    }

    fn pins_all_of(&self, other: &Route) -> bool {
        other.parts.iter().all(|theirs| self.parts.iter().any(|own| own.0 == theirs.0))
    }

    fn encode(&self, key: &[Value], bytes: &mut Vec<u8>) {
        bytes.clear();
        for (place, part) in &self.parts {
            row::push_part(bytes, part, &key[*place]);
        }
    }
}

/// An earlier build may have left it an entry too many or too few, so the parent's rows have the last word.
fn may_lie(parents: &Index) -> bool {
    parents.needs_building() && !parents.clusters()
}

/// What it means if such an index shows no parent.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    /// By reading the whole table.
    IsSettled,
    /// For a key that has just gone, as nearly all do for good. Its children are then looked for.
    MeansNo,
}

impl Link {
    pub fn new(catalog: &Catalog, child: &Arc<Table>, key: &ForeignKey) -> Link {
        Link::between(catalog, child, key, catalog.table(key.parent))
    }

    /// For the rows of `parent`, which is the table that the key points at, or one beneath that.
    pub fn from_parent(
        catalog: &Catalog,
        child: &Arc<Table>,
        key: &ForeignKey,
        parent: &Arc<Table>,
    ) -> Link {
        let target = catalog.table(key.parent);
        let parent_columns =
            key.parent_columns.iter().map(|&id| parent.namesake(target, id)).collect();
        let is_meant =
            |it: &&Index| catalog.lineage(parent, it.oid).any(|it| it.1 == key.parent_index);
        let parent_index =
            parent.indexes.iter().find(is_meant).expect("a foreign key keeps its index").oid;
        let mut targets = Vec::from_iter(catalog.ancestors(parent.oid).map(|it| it.oid));
        targets.truncate(targets.iter().position(|&it| it == key.parent).map_or(0, |at| at + 1));
        let key = ForeignKey { parent: parent.oid, parent_columns, parent_index, ..key.clone() };
        Link { targets, ..Link::between(catalog, child, &key, parent) }
    }

    /// Whether a parent that moves among the subtables beneath `table` is still one of its parents.
    pub(super) fn refers_above(&self, table: Oid) -> bool {
        self.targets.contains(&table)
    }

    /// Whether it points at a partitioned table beneath that one. To such a key a move is no update, and yet may be no deletion.
    pub(super) fn refers_between(&self, table: Oid) -> bool {
        !self.targets.is_empty() && !self.refers_above(table)
    }

    fn between(
        catalog: &Catalog,
        child: &Arc<Table>,
        key: &ForeignKey,
        parent: &Arc<Table>,
    ) -> Link {
        let top = catalog.lineage(child, key.oid).last().map_or(&**child, |it| it.0);
        let columns = key.columns.iter().zip(&key.parent_columns);
        let index = parent.indexes.iter().find(|index| index.oid == key.parent_index);
        let to_parent = Route::through(index.expect("a foreign key keeps its index"), |part| {
            key.parent_columns.iter().position(|&id| part.column() == Some(id))
        });
        let place_in_child = |part: &IndexPart| {
            columns.clone().position(|(&own, &theirs)| {
                part.column() == Some(own)
                    && are_alike(child.column(own).ty, parent.column(theirs).ty)
            })
        };
        let whole = child.valid_indexes().filter(|index| {
            index.predicate.is_none() && index.method.is_ordered() && index.is_readable()
        });
        let mut routes = Vec::from_iter(whole.map(|index| Route::through(index, place_in_child)));
        routes.push(Route { oid: child.oid, entries: child.rows, parts: Vec::new() });
        routes.sort_by_key(|route| (route.parts.len(), route.entries == child.rows));
        let mut to_children = Vec::<Route>::new();
        for route in routes.into_iter().rev() {
            if !to_children.iter().any(|other| other.pins_all_of(&route)) {
                to_children.push(route);
            }
        }
        Link {
            key: key.clone(),
            child: child.clone(),
            parent: parent.clone(),
            child_columns: key.columns.iter().copied().collect(),
            parent_columns: key.parent_columns.iter().copied().collect(),
            pairs: columns.map(|(&a, &b)| (child.position(a), parent.position(b))).collect(),
            is_in_doubt: index.is_some_and(may_lie),
            top: (top.oid, top.name.clone()),
            targets: Vec::new(),
            to_parent,
            to_children,
        }
    }

    /// Whether a column of the one type can refer to a column of the other.
    pub fn can_join(child: Type, parent: Type) -> bool {
        are_alike(child, parent) || cast::allowed(child, parent, CastContext::Implicit)
    }

    pub fn child_differs(&self, old: &[Value], new: &[Value]) -> bool {
        self.pairs.iter().any(|&(position, _)| old[position] != new[position])
    }

    pub async fn child_written(
        &self,
        context: &mut Context<'_>,
        row_key: &[u8],
        values: &[Value],
        buffer: &mut Vec<u8>,
    ) -> Result<()> {
        let Some(key) = self.needed_parent(context, values)? else { return Ok(()) };
        self.note_pending(context);
        let has_parent = self.parent_exists(context, &key, Doubt::IsSettled, buffer).await?;
        if has_parent && !(context.state.rechecks_children && self.key.cascades()) {
            return Ok(());
        }
        let (table, constraint) = (self.child.oid, self.key.oid);
        let (row_key, key) = (row_key.to_vec(), key.into_vec());
        let check = match has_parent {
            true => DeferredCheck::Recheck { table, constraint, row_key, key },
            false => DeferredCheck::Orphan { table, constraint, row_key, key },
        };
        context.owe(check).await
    }

    /// Then only the zone in which a child was written says which parent it means.
    pub fn depends_on_time_zone(&self) -> bool {
        let is_zoned = |table: &Table, at: usize| table.columns[at].ty == Type::Timestamptz;
        self.pairs.iter().any(|it| is_zoned(&self.child, it.0) != is_zoned(&self.parent, it.1))
    }

    pub async fn is_orphan(&self, context: &mut Context<'_>, values: &[Value]) -> Result<bool> {
        let Some(key) = self.needed_parent(context, values)? else { return Ok(false) };
        Ok(!self.parent_exists(context, &key, Doubt::IsSettled, &mut Vec::new()).await?)
    }

    /// PostgreSQL would make a deferred check later, and let nobody alter the child until then.
    pub(super) fn note_pending(&self, context: &mut Context<'_>) {
        context.state.duties.note_pending(self.child.oid, self.key.oid, self.key.timing);
    }

    /// The read that will look for a child's parent. An error is left for the check to meet.
    pub fn check_for(&self, context: &Context<'_>, values: &[Value]) -> Option<Read> {
        self.read_for(context, values).ok()?
    }

    pub fn read_for(&self, context: &Context<'_>, values: &[Value]) -> Result<Option<Read>> {
        Ok(self.needed_parent(context, values)?.map(|key| self.read_of_parent(context, &key, true)))
    }

    pub fn parent_entries(&self) -> rookery_kv::IndexId {
        self.to_parent.entries
    }

    /// Whether those entries are all that there is to know of its parents.
    pub fn has_plain_parent(&self) -> bool {
        !self.is_in_doubt && self.parent.partitioning.is_none()
    }

    pub async fn require_parent(&self, context: &mut Context<'_>, values: &[Value]) -> Result<()> {
        match self.is_orphan(context, values).await? {
            true => Err(self.orphan_error(context, &self.parent_key(context, values)?)),
            false => Ok(()),
        }
    }

    /// If the parent is partitioned, the entries of the leaf that would have this key. Its partition keys are all among the key's columns.
    fn entries_of_leaf(&self, context: &Context<'_>, key: &[Value]) -> Option<rookery_kv::IndexId> {
        self.parent.partitioning.as_ref()?;
        let (catalog, mut index) = (context.catalog(), self.key.parent_index);
        let mut table = catalog.table(self.parent.oid);
        while let Some(partitioning) = &table.partitioning {
            let value = |part: &IndexPart| {
                let name = &table.column(part.column()?).name;
                let place =
                    self.pairs.iter().position(|it| self.parent.columns[it.1].name == *name)?;
                Some(key[place].clone())
            };
            let found =
                partitioning.find(&partitioning.key.iter().map(value).collect::<Option<Key>>()?)?;
            table = catalog.table(partitioning.subtables()[found].oid);
            index = table.heir_of(index)?;
        }
        Some(table.index(index)?.entries)
    }

    /// Whether an index finds a parent's children.
    pub fn finds_children(&self) -> bool {
        !self.to_children[0].parts.is_empty()
    }

    /// The key in these former cells of a parent's row, if no row has it now. It takes no lock.
    pub async fn lost_key(&self, context: &mut Context<'_>, former: &[u8]) -> Result<Option<Key>> {
        let mut values = vec![Value::Null; self.parent.columns.len()];
        row::decode(&self.parent, former, self.parent_columns, &mut values)?;
        let key = Key::from_iter(self.pairs.iter().map(|&(_, at)| values[at].clone()));
        if key.iter().any(Value::is_null) {
            return Ok(None);
        }
        let Read { index, key: entry, sees, .. } = self.read_of_parent(context, &key, false);
        let holder = context.kv.get(index, &entry, Access::UNLOCKED, sees).await.sql()?;
        Ok(holder.is_none().then_some(key))
    }

    /// Fails if `key` has children and no parent.
    pub async fn refuse_orphans(&self, context: &mut Context<'_>, key: &[Value]) -> Result<()> {
        if self.has_children(context, key).await?
            && !self.parent_exists(context, key, Doubt::IsSettled, &mut Vec::new()).await?
        {
            return Err(self.orphan_error(context, key));
        }
        Ok(())
    }

    fn read_of_parent(&self, context: &Context<'_>, parent: &[Value], expects_row: bool) -> Read {
        let mut key = Vec::new();
        self.to_parent.encode(parent, &mut key);
        let index = self.entries_of_leaf(context, parent).unwrap_or(self.to_parent.entries);
        let (access, sees) = (Access::REFERENCE, Sees::Everything);
        Read { index, key, access, sees, expects_row }
    }

    /// `new` is `None` for a deletion.
    pub async fn parent_written(
        &self,
        context: &mut Context<'_>,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        let key_of = |row: &[Value]| self.pairs.iter().map(|&(_, at)| row[at].clone()).collect();
        let (old, new): (Vec<Value>, _) = (key_of(old), new.map(key_of));
        // As in PostgreSQL, 2.0 to 2 is a change, which a cascade passes on.
        let is_same = |new: &Vec<Value>| new.iter().zip(&old).all(|(a, b)| is_identical(a, b));
        if old.iter().any(Value::is_null) || new.as_ref().is_some_and(is_same) {
            return Ok(());
        }
        let (table, constraint) = (self.child.oid, self.key.oid);
        context.owe(DeferredCheck::ParentGone { table, constraint, old, new }).await
    }

    /// Checks the rows that are older than the constraint. A query finds their distinct keys, so each is looked up once.
    pub async fn verify(&self, context: &mut Context<'_>) -> Result<()> {
        let (row, shape) = {
            let mut binder = context.formula_binder();
            (binder.add_table(&self.child, None), binder.finish()?.shape)
        };
        let column = |&(at, _): &(usize, _)| Expr::slot(row.slot(at), self.child.columns[at].ty);
        let keys = Vec::from_iter(self.pairs.iter().map(column));
        let needed = keys.iter().flat_map(Expr::slots).collect();
        // The statement may have rewritten the table, and may have yet to build its indexes.
        context.kv.begin_statement();
        let table = Relation::Table(Arc::new(TableSource {
            row: row.clone(),
            indexes: Vec::new(),
            subtables: None,
        }));
        let distinct = table.then(Stage::Group(Grouping { keys, calls: Vec::new() }));
        let mut cursor = Planner::new(None).plan(distinct, needed, false).open();
        let (mut frame, mut buffer) =
            (Frame::new(&shape, Vec::new()).counted_in(context), Vec::new());
        loop {
            let mut keys = Vec::new();
            while keys.len() < batch::READS_MAX && cursor.next(context, &mut frame).await? {
                keys.extend(self.needed_parent(context, frame.row(&row))?);
            }
            if keys.is_empty() {
                return Ok(());
            }
            context
                .prefetch_reads(
                    keys.iter().map(|key| self.read_of_parent(context, key, true)).collect(),
                )
                .await?;
            for key in keys {
                context.take_turns(CHILD_STEPS).await;
                if !self.parent_exists(context, &key, Doubt::IsSettled, &mut buffer).await? {
                    return Err(self.orphan_error(context, &key));
                }
            }
        }
    }

    /// For a subtable that is being detached from the parent. A key that is not valid may have other orphans.
    pub async fn refuse_if_found(&self, context: &mut Context<'_>, values: &[Value]) -> Result<()> {
        if self.pairs.iter().any(|&(at, _)| values[at].is_null())
            || self.is_orphan(context, values).await?
        {
            return Ok(());
        }
        let (subtable, key) = (&self.parent.name, &self.key.name);
        let message =
            format!("removing partition \"{subtable}\" violates foreign key constraint \"{key}\"");
        Err(self.error(context, message))
    }

    /// Only NO ACTION can be deferred.
    pub(super) fn timing_for(&self, new: &Option<Vec<Value>>) -> Timing {
        match self.action(new.is_some()) {
            Action::Refuse => self.key.timing,
            _ => Timing::NotDeferrable,
        }
    }

    /// If it `had_parent`, that one's action will deal with all other children.
    pub(super) async fn settle_orphan(
        &self,
        context: &mut Context<'_>,
        row_key: &[u8],
        key: &[Value],
        had_parent: bool,
    ) -> Result<()> {
        if self.parent_exists(context, key, Doubt::IsSettled, &mut Vec::new()).await? {
            return Ok(());
        }
        // The child is almost always where it was written, which saves looking for it.
        let access = Access::read(self.child_columns);
        let stored =
            context.kv.get(self.child.rows, row_key, access, Sees::Everything).await.sql()?;
        let in_place = stored.map_or(Ok(false), |stored| self.refers(context, &stored, key))?;
        if in_place || !had_parent && self.has_children(context, key).await? {
            return Err(self.orphan_error(context, key));
        }
        Ok(())
    }

    /// Announces what [`Link::settle_bereaved`] will read for each of these keys, and whether it was updated.
    pub(super) async fn announce_children(
        &self,
        context: &mut Context<'_>,
        writer: &TableWriter,
        gone: &[(&[Value], bool)],
    ) -> Result<()> {
        let (mut scans, mut reads) = (BTreeMap::<_, Vec<Scan>>::new(), Vec::new());
        for &(key, is_update) in gone {
            let (scan, action) = (self.scan_children(context, key).await, self.action(is_update));
            reads.extend(
                (action == Action::Refuse).then(|| self.read_of_parent(context, key, false)),
            );
            if scan.range != KeyRange::ALL {
                let route = self.route_to_children(context, key).await;
                let is_exact =
                    (0..self.pairs.len()).all(|at| route.parts.iter().any(|it| it.0 == at));
                let deletes = is_exact && !is_update && action == Action::Cascade;
                scans.entry((scan.index, deletes)).or_default().push(scan);
            }
        }
        let (rows, mut values) = (self.child.rows, vec![Value::Null; self.child.columns.len()]);
        for ((index, deletes), scans) in scans {
            let access = if deletes { Access::EXCLUSIVE } else { scans[0].access };
            let Some(spread) = context.kv.spread() else { break };
            let follow = (index != rows).then_some((rows, access));
            spread.prefetch_scans(scans.clone(), follow).await.sql()?;
            let (mut keys, sees) = (Vec::new(), Sees::Everything);
            for mut scan in scans {
                if !deletes || keys.len() >= batch::READS_MAX {
                    break;
                }
                let row_key = |(key, entry): Pair| {
                    if index == rows { key } else { row::pointer(&entry).to_vec() }
                };
                keys.extend(context.kv.scan(&mut scan).await.sql()?.into_iter().map(row_key));
            }
            let claim = |key| Read { index: rows, key, access, sees, expects_row: true };
            context.prefetch_reads(keys.iter().cloned().map(claim).collect()).await?;
            for key in &keys {
                let stored = context.kv.get(rows, key, access, sees).await.sql()?;
                row::decode(
                    &self.child,
                    &stored.unwrap_or_default(),
                    writer.delete_inputs(),
                    &mut values,
                )?;
                writer.list_places(context, (key, &values), ColumnSet::ALL, &mut reads);
                context.take_turns(CHILD_STEPS).await;
            }
        }
        context.prefetch_reads(reads).await
    }

    pub(super) async fn settle_bereaved(
        &self,
        context: &mut Context<'_>,
        writer: &TableWriter,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        let action = self.action(new.is_some());
        if matches!(action, Action::Cascade | Action::SetNull | Action::SetDefault) {
            // As in PostgreSQL, the action counts as a trigger, and runs with its BEFORE triggers as the child's owner.
            // It is a statement of its own, whose triggers see that the parent has gone.
            let running = context.state.nesting.running.take();
            context.state.nesting.trigger_depth += 1;
            let followed =
                self.follow(context.as_owner_of(self.child.oid).context, writer, old, new).await;
            context.state.nesting.trigger_depth -= 1;
            context.state.nesting.running = running;
            followed?;
        }
        let at_risk = match action {
            Action::Cascade | Action::SetNull => false,
            Action::Restrict => true,
            // The default may be the very key that went.
            Action::Refuse | Action::SetDefault => {
                !self.parent_exists(context, old, Doubt::MeansNo, &mut Vec::new()).await?
            }
        };
        if at_risk && self.has_children(context, old).await? {
            return Err(self.referenced_error(context, old));
        }
        Ok(())
    }

    fn action(&self, is_update: bool) -> Action {
        if is_update { self.key.on_update } else { self.key.on_delete }
    }

    /// Deletes or updates the children of `old`.
    async fn follow(
        &self,
        context: &mut Context<'_>,
        writer: &TableWriter,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        let deletes = new.is_none() && self.key.on_delete == Action::Cascade;
        let chosen = &self.key.delete_sets;
        let is_set = |at: usize| {
            new.is_some() || chosen.is_empty() || chosen.contains(&self.child.columns[at].id)
        };
        let places: Vec<_> = (0..self.pairs.len()).filter(|&i| is_set(self.pairs[i].0)).collect();
        let mut change = writer.change(places.iter().map(|&place| self.pairs[place].0).collect());
        if self.top.0 != self.child.oid {
            change.departure = Departure::Within(self.top.0);
        }
        let access = if deletes { Access::EXCLUSIVE } else { change.access };
        let mut values = vec![Value::Null; self.child.columns.len()];
        let mut buffers = Buffers::default();
        let event = if deletes { super::trigger::DELETE } else { change.event() };
        let (outer, _images) = (context.state.nesting.running.clone(), self.begin_cascade(context));
        let mut scan = self.scan_children(context, old).await;
        let snapshot = self.keep_children(context, &scan);
        let snapshot = snapshot.as_deref();
        let modified = || violation::already_modified(if deletes { "deleted" } else { "updated" });
        writer.begin(context, event).await?;
        while let Some(keys) = self.next_children(context, &mut scan, old, snapshot).await? {
            for key in &keys {
                let stored = context.kv.get(self.child.rows, key, access, Sees::Everything).await;
                let stored = &stored.sql()?.ok_or_else(modified)?;
                // Without images, a function in a default or in a WHEN may have given it to another parent.
                if !context.is_unchanged(snapshot, (self.child.rows, key)).await?
                    || !self.refers(context, stored, old)?
                {
                    return Err(modified());
                }
                row::decode(&self.child, stored, access.reads(), &mut values)?;
                let found = Found { key, stored, values: &values, snapshot };
                if deletes {
                    writer.delete(context, found, &mut buffers).await?;
                    continue;
                }
                let mut changed = values.clone();
                for &place in &places {
                    changed[self.pairs[place].0] = self.replacement(context, place, new).await?;
                }
                writer.update(context, &change, found, &mut changed, &mut buffers).await?;
            }
        }
        context.state.nesting.running = outer;
        context.queue_ends(self.top.0, Some(event.0)).await
    }

    /// NEST-1 and NEST-3, in `crate::routine`, for a cascade whose BEFORE triggers may write.
    fn keep_children(&self, context: &mut Context<'_>, scan: &Scan) -> Option<Arc<Snapshot>> {
        self.child.triggers.iter().find(|it| it.is_before)?;
        let indexes = vec![self.child.rows, scan.index];
        Some(context.state.snapshots.take(&Footprint { indexes, ..Footprint::default() }))
    }

    /// NEST-2, in `crate::routine`. A cascade is a statement to a function that is not VOLATILE, in a BEFORE trigger or a WHEN.
    fn begin_cascade(&self, context: &mut Context<'_>) -> Option<Arc<Snapshot>> {
        let called = self.child.triggers.iter().flat_map(|trigger| {
            let in_condition =
                trigger.condition.iter().flat_map(|it| crate::catalog::named_in(&it.sql));
            in_condition.chain(trigger.is_before.then_some(trigger.function))
        });
        let mut functions = called.filter_map(|it| context.catalog().routine(it));
        functions.find(|it| it.volatility != Volatility::Volatile)?;
        drop(functions);
        context.kv.begin_statement();
        let images = context.keep_rows().0;
        context.state.nesting.running = Some(Arc::downgrade(&images));
        Some(images)
    }

    /// What the action puts in one column of a child's key.
    async fn replacement(
        &self,
        context: &mut Context<'_>,
        place: usize,
        new: Option<&[Value]>,
    ) -> Result<Value> {
        let (position, theirs) = self.pairs[place];
        let (column, from) = (&self.child.columns[position], self.parent.columns[theirs].ty);
        match (self.action(new.is_some()), new) {
            (Action::Cascade, Some(new)) => {
                let value =
                    cast::cast(new[place].clone(), from, column.ty, context.session.settings())?;
                cast::apply_typmod(value, column.ty, column.typmod, CastContext::Assignment)
            }
            (Action::SetDefault, _) => {
                let (default, shape) = {
                    let mut binder = context.formula_binder();
                    let top = context.catalog().table(self.top.0);
                    let (row, position) = (binder.add_table(top, None), top.require(&column.name)?);
                    (binder.guarded(|it| default_of(it, &row, position))?, binder.finish()?.shape)
                };
                default.value(context, &mut Frame::new(&shape, Vec::new())).await
            }
            _ => Ok(Value::Null),
        }
    }

    /// The key that a child refers to, unless its NULLs excuse it.
    fn needed_parent(&self, context: &Context<'_>, values: &[Value]) -> Result<Option<Key>> {
        match self.pairs.iter().filter(|&&(position, _)| values[position].is_null()).count() {
            0 => {}
            nulls if nulls < self.pairs.len() && self.key.match_full => {
                let detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
                return Err(self.child_error(context).with_detail(detail));
            }
            _ => return Ok(None),
        }
        self.parent_key(context, values).map(Some)
    }

    fn parent_key(&self, context: &Context<'_>, values: &[Value]) -> Result<Key> {
        let convert = |&(own, theirs): &(usize, usize)| {
            let (from, to) = (self.child.columns[own].ty, self.parent.columns[theirs].ty);
            match values[own].clone() {
                value if value.is_null() || are_alike(from, to) => Ok(value),
                value => cast::cast(value, from, to, context.session.settings()),
            }
        };
        self.pairs.iter().map(convert).collect()
    }

    async fn parent_exists(
        &self,
        context: &mut Context<'_>,
        key: &[Value],
        doubt: Doubt,
        buffer: &mut Vec<u8>,
    ) -> Result<bool> {
        self.to_parent.encode(key, buffer);
        // A nested statement may have given the parent other storage.
        let index =
            context.has_nested_writes().then(|| context.catalog().relation(self.key.parent_index));
        let (entries, is_in_doubt) = match index.flatten() {
            Some(crate::catalog::Relation::Index(_, index)) => (index.entries, may_lie(index)),
            _ => (self.to_parent.entries, self.is_in_doubt),
        };
        let entries = self.entries_of_leaf(context, key).unwrap_or(entries);
        let found = context.kv.get(entries, buffer, Access::REFERENCE, Sees::Everything);
        match found.await.sql()? {
            found if !is_in_doubt => Ok(found.is_some()),
            Some(entry) if Box::pin(self.is_parent(context, &entry, buffer)).await? => Ok(true),
            _ if doubt == Doubt::MeansNo => Ok(false),
            _ => Box::pin(self.search_parent(context, buffer)).await,
        }
    }

    /// Whether the row that an entry points to is there, and has the entry's `key`.
    async fn is_parent(&self, context: &mut Context<'_>, entry: &[u8], key: &[u8]) -> Result<bool> {
        let (rows, access) = (self.parent.rows, Access::read(self.parent_columns));
        let stored = context.kv.get(rows, row::pointer(entry), access, Sees::Everything);
        stored.await.sql()?.map_or(Ok(false), |stored| self.has_key(&stored, key))
    }

    async fn search_parent(&self, context: &mut Context<'_>, key: &[u8]) -> Result<bool> {
        let (index, access) = (self.parent.rows, Access::read(self.parent_columns));
        let (range, direction, sees) = (KeyRange::ALL, Direction::Forward, Sees::Everything);
        let mut scan = Scan { index, range, direction, access, sees, limit: None };
        while let batch @ [_, ..] = &context.kv.scan(&mut scan).await.sql()?[..] {
            for (_, stored) in batch {
                context.take_turns(CHILD_STEPS).await;
                if self.has_key(stored, key)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Of a row of the parent, and a key of its index.
    fn has_key(&self, stored: &[u8], key: &[u8]) -> Result<bool> {
        let (mut values, mut own) = (vec![Value::Null; self.parent.columns.len()], Vec::new());
        row::decode(&self.parent, stored, self.parent_columns, &mut values)?;
        let columns = Vec::from_iter(self.pairs.iter().map(|&(_, at)| values[at].clone()));
        self.to_parent.encode(&columns, &mut own);
        Ok(own == key)
    }

    fn refers(&self, context: &Context<'_>, stored: &[u8], key: &[Value]) -> Result<bool> {
        let mut values = vec![Value::Null; self.child.columns.len()];
        row::decode(&self.child, stored, self.child_columns, &mut values)?;
        Ok(*self.parent_key(context, &values)? == *key)
    }

    async fn route_to_children(&self, context: &mut Context<'_>, key: &[Value]) -> &Route {
        if let [only] = &self.to_children[..] {
            return only;
        }
        let statistics = Box::pin(context.statistics(&self.child, false)).await;
        let share = |route: &Route| {
            let of_part = |(place, part): &(usize, IndexPart)| {
                Some(statistics.column(part.column()?)?.equal(&key[*place]))
            };
            route.parts.iter().filter_map(of_part).product::<f64>()
        };
        let best = self.to_children.iter().min_by(|a, b| share(a).total_cmp(&share(b)));
        best.expect("there is always the table itself")
    }

    async fn scan_children(&self, context: &mut Context<'_>, key: &[Value]) -> Scan {
        let (route, mut prefix) = (self.route_to_children(context, key).await, Vec::new());
        route.encode(key, &mut prefix);
        context.session.count_scan(route.oid);
        Scan {
            index: route.entries,
            range: KeyRange::prefixed(&prefix),
            direction: Direction::Forward,
            access: Access::read(self.child_columns),
            sees: Sees::Everything,
            limit: Some(CHILDREN_PER_READ),
        }
    }

    /// The row keys of some more children, possibly none, or `None` at the end.
    async fn next_children(
        &self,
        context: &mut Context<'_>,
        scan: &mut Scan,
        key: &[Value],
        snapshot: Option<&Snapshot>,
    ) -> Result<Option<Vec<Vec<u8>>>> {
        let pairs: Vec<Pair> = match snapshot {
            Some(snapshot) => Box::pin(snapshot.scan(context.kv, scan)).await?,
            None => context.kv.scan(scan).await.sql()?,
        };
        if pairs.is_empty() {
            return Ok(None);
        }
        let mut children = Vec::new();
        context.take_turns(pairs.len() * CHILD_STEPS).await;
        for (mut row_key, mut stored) in pairs {
            if scan.index != self.child.rows {
                row_key = row::pointer(&stored).to_vec();
                let rows = self.child.rows;
                let mut found =
                    context.kv.get(rows, &row_key, scan.access, scan.sees).await.sql()?;
                if let Some(snapshot) = snapshot {
                    found = Box::pin(snapshot.restore((rows, &row_key), found)).await?;
                }
                stored = found.unwrap_or_default();
            }
            if self.refers(context, &stored, key)? {
                children.push(row_key);
            }
        }
        Ok(Some(children))
    }

    async fn has_children(&self, context: &mut Context<'_>, key: &[Value]) -> Result<bool> {
        let mut scan = self.scan_children(context, key).await;
        if self.to_children[0].parts.len() >= self.pairs.len() {
            scan.limit = Some(1);
        }
        while let Some(children) = self.next_children(context, &mut scan, key, None).await? {
            if !children.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn child_error(&self, context: &Context<'_>) -> Error {
        let message = format!(
            "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
            self.child.name, self.key.name
        );
        self.error(context, message)
    }

    fn orphan_error(&self, context: &Context<'_>, key: &[Value]) -> Error {
        let key = self.describe(context, key, |(own, _)| &self.child.columns[own].name);
        let detail = format!("{key} is not present in table \"{}\".", self.parent.name);
        context.disclose(self.child_error(context), &self.child, detail)
    }

    fn referenced_error(&self, context: &Context<'_>, key: &[Value]) -> Error {
        let (parent, child, name) = (&self.parent.name, &self.top.1, &self.key.name);
        let message = format!(
            "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on \
             table \"{child}\""
        );
        let key = self.describe(context, key, |(_, theirs)| &self.parent.columns[theirs].name);
        let detail = format!("{key} is still referenced from table \"{child}\".");
        context.disclose(self.error(context, message), &self.parent, detail)
    }

    fn error(&self, context: &Context<'_>, message: String) -> Error {
        let error = Error::new(SqlState::FOREIGN_KEY_VIOLATION, message);
        violation::on_table(error.with_constraint(&self.key.name), context, &self.child)
    }

    fn describe<'a>(
        &self,
        context: &Context<'_>,
        key: &[Value],
        name: impl Fn((usize, usize)) -> &'a String,
    ) -> String {
        violation::key(self.pairs.iter().zip(key).map(|(&pair, value)| {
            (name(pair).clone(), violation::show(context, value, self.parent.columns[pair.1].ty))
        }))
    }
}

/// Whether equal values of two types are one [`Value`], with one key.
fn are_alike(a: Type, b: Type) -> bool {
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar | Type::Name);
    a == b
        || (a.is_integer() && b.is_integer())
        || (a.is_float() && b.is_float())
        || (is_text(a) && is_text(b))
}
