//! The one place where a table's rows and index entries are written.
//!
//! W1. A key that must be unique is read with the write lock that inserting it needs.
//! W2. An update logs only the cells that it sets, and holds read locks on every column that
//!     shares an index, a constraint or a generated column with them (ARCHITECTURE.md, H6). Its
//!     [`Change`] names them before the row is first read, so no lock is upgraded.
//! W3. An update that sets a column of the row's key owns every column, since it may move them.
//!     It takes the row's existence only if it does: generated SQL often sets a key to itself,
//!     and that must not wait for the row's children.

use std::sync::Arc;

use rookery_kv::{Access, ColumnId, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees, cells};
use rookery_value::{Result, Value};

use super::capture::Publishing;
use super::change_log::LoggedChange;
use super::deferred_check::DeferredCheck;
use super::entry::{Entry, IndexWriter, Uniqueness};
use super::link::Link;
use super::removal::Searched;
use super::routing::{Course, Membership, Router};
use super::trigger::{Audience, DELETE, Event, INSERT};
use super::{WRITE_STEPS, columns_at, violation};
use crate::Context;
use crate::bind::{Binder, Clause};
use crate::catalog::{Actions, Catalog, Formula, Oid, Table, Timing, TriggerEvent, row};
use crate::error::KvResult;
use crate::execute::Snapshot;
use crate::expr::{Expr, is_identical};
use crate::system::Names;

/// A table with its formulas and foreign keys bound.
pub struct TableWriter {
    pub table: Arc<Table>,
    pub clustered: Option<IndexWriter>,
    pub secondary: Vec<IndexWriter>,
    /// See [`Table::only_computed`].
    only_computed: Vec<IndexWriter>,
    /// In the order of the table's checks.
    checks: Vec<Derived>,
    generated: Vec<(usize, Derived)>,
    /// For each column of a domain, what fails on a value that is not of it.
    domains: Vec<(usize, Expr)>,
    /// The table's own foreign keys.
    pub parents: Vec<Link>,
    /// The foreign keys that point at it, the oldest first.
    pub(super) children: Vec<Link>,
    /// The table whose order of columns `table` has.
    pub(super) model: Oid,
    /// If it is partitioned.
    pub(super) router: Option<Router>,
    pub(super) membership: Membership,
    /// How its rows are shown to triggers, if any may see them.
    pub(super) audience: Option<Audience>,
    pub(super) publishing: Publishing,
}

struct Derived {
    expr: Expr,
    inputs: ColumnSet,
}

/// What an update does to each row, whatever the values.
pub struct Change {
    /// The columns that are set, generated ones too, in order.
    pub(super) positions: Vec<usize>,
    /// Their ids. Unlike `written`, it tells any two apart.
    set: Vec<ColumnId>,
    pub(super) written: ColumnSet,
    /// What to lock. Every column that it reads must be given in the old and the new row.
    pub access: Access,
    may_move: bool,
    /// The positions of the values that are already of their columns' domains, and so need no check.
    pub(super) of_domain: Vec<usize>,
    pub(super) departure: Departure,
}

/// What becomes of a row that no longer belongs in its subtable.
#[derive(Clone, Copy)]
pub(super) enum Departure {
    Refused,
    /// ON CONFLICT has its own error.
    RefusedToUpsert,
    /// It moves to another subtable beneath this table.
    Within(Oid),
}

impl Change {
    pub(super) fn event(&self) -> Event<'_> {
        (TriggerEvent::Update, &self.set)
    }
}

/// A row as it was read, under the locks that its write needs.
#[derive(Clone, Copy)]
pub struct Found<'a> {
    pub key: &'a [u8],
    pub stored: &'a [u8],
    pub values: &'a [Value],
    /// What it was read through.
    pub(crate) snapshot: Option<&'a Snapshot>,
}

/// Kept from row to row, to save allocations.
#[derive(Default)]
pub struct Buffers {
    pub(super) encoder: row::Encoder,
    pub(super) row_key: Vec<u8>,
    pub(super) key: Vec<u8>,
    old_key: Vec<u8>,
    searched: Searched,
    /// The leaf that an update has last moved a row to.
    pub(super) moved_to: Option<Oid>,
}

impl TableWriter {
    pub fn new(catalog: &Catalog, table: &Arc<Table>) -> Result<TableWriter> {
        TableWriter::of(catalog, table, table.oid)
    }

    /// For rows whose columns are in the order of the `model`, which is a relative of the table.
    pub fn ordered_like(catalog: &Catalog, table: Oid, model: Oid) -> Result<TableWriter> {
        TableWriter::of(catalog, &catalog.table(table).ordered_like(catalog.table(model)), model)
    }

    fn of(catalog: &Catalog, table: &Arc<Table>, model: Oid) -> Result<TableWriter> {
        let binder = &mut Binder::new(Names::of_stored_text(catalog, &[]), &[]);
        let row = &binder.add_table(table, None);
        let mut checks = Vec::new();
        for check in &table.checks {
            let expr = binder.guarded(|it| it.formula(&check.condition.sql, row, Clause::Check))?;
            checks
                .push(Derived { expr, inputs: check.condition.columns.iter().copied().collect() });
        }
        let (mut generated, mut domains) = (Vec::new(), Vec::new());
        for (position, column) in table.columns.iter().enumerate() {
            if column.domain.is_some() {
                domains.push((
                    position,
                    binder.in_domain(Expr::slot(row.slot(position), column.ty), column.domain)?,
                ));
            }
            let Some(formula) = column.generation() else { continue };
            let expr = binder
                .guarded(|it| it.column_formula(&formula.sql, row, column, Clause::Generated))?;
            let inputs = formula.columns.iter().copied().collect();
            generated.push((position, Derived { expr, inputs }));
        }
        let router = table.is_partitioned().then(|| Router::new(binder, row, table)).transpose()?;
        let membership = Membership::of(binder, row)?;
        let mut bind_index = |index| IndexWriter::new(binder, row, index);
        // A partitioned table has no rows of its own, but a cascade fires its triggers.
        let referring = catalog.references_to_rows_of(table.oid);
        let referring = referring.filter(|it| !it.0.is_partitioned() || !it.0.triggers.is_empty());
        let mut children = Vec::from_iter(
            referring.map(|(child, key)| Link::from_parent(catalog, child, key, table)),
        );
        children.sort_by_key(|link| link.key.oid);
        Ok(TableWriter {
            table: table.clone(),
            clustered: table.clustered().map(&mut bind_index).transpose()?,
            secondary: table.secondary().map(&mut bind_index).collect::<Result<_>>()?,
            only_computed: table.only_computed().map(&mut bind_index).collect::<Result<_>>()?,
            checks,
            generated,
            domains,
            parents: table.foreign_keys.iter().map(|key| Link::new(catalog, table, key)).collect(),
            children,
            model,
            router,
            membership,
            audience: Audience::of(catalog, table, model),
            publishing: Publishing::of(catalog, table),
        })
    }

    pub fn indexes(&self) -> impl Iterator<Item = &IndexWriter> {
        self.clustered.iter().chain(&self.secondary)
    }

    /// W2, W3 and TRIGGER-1, for an update that sets the columns at `positions`.
    pub fn change(&self, mut positions: Vec<usize>) -> Change {
        let ids = |positions: &[usize]| {
            Vec::from_iter(positions.iter().map(|&at| self.table.columns[at].id))
        };
        let (set, columns) = (ids(&positions), &self.table.columns);
        // As in PostgreSQL, whether or not that trigger will fire.
        let may_set_any = (self.table.triggers.iter())
            .any(|it| it.is_before && it.is_for_rows && it.events.contains(&TriggerEvent::Update));
        let is_stale =
            |formula: &Formula| may_set_any || formula.columns.iter().any(|id| set.contains(id));
        positions.extend(
            (0..columns.len()).filter(|&at| columns[at].generation().is_some_and(is_stale)),
        );
        positions.sort_unstable();
        positions.dedup();
        let set = ids(&positions);
        let written = set.iter().copied().collect();
        let may_move = self.clustered.as_ref().is_some_and(|key| key.inputs.overlaps(written));
        if may_move || self.membership.inputs.overlaps(written) {
            let all = columns_at(&self.table, 0..self.table.columns.len());
            return Change {
                positions,
                set,
                written,
                access: Access::new(all, all),
                may_move,
                of_domain: Vec::new(),
                departure: Departure::Refused,
            };
        }
        let fired = self.row_triggers((TriggerEvent::Update, &set)).map(|it| it.is_before).max();
        let fired = fired.or(self.is_watched().then_some(false));
        if let Some(may_set_any) = fired {
            let all = columns_at(&self.table, 0..self.table.columns.len());
            let access = Access::new(all, if may_set_any { all } else { written });
            return Change {
                positions,
                set,
                written,
                access,
                may_move: false,
                of_domain: Vec::new(),
                departure: Departure::Refused,
            };
        }
        let groups = (self.secondary.iter().chain(&self.only_computed).map(|index| index.inputs))
            .chain([self.recorded()])
            .chain(self.checks.iter().map(|check| check.inputs))
            .chain(self.parents.iter().map(|link| link.child_columns))
            .chain(self.children.iter().map(|link| link.parent_columns));
        let unproven = self.checks.iter().zip(&self.table.checks).filter(|(_, c)| !c.validated);
        let computed = self.generated.iter().filter(|(position, _)| positions.contains(position));
        let read = (groups.filter(|group| group.overlaps(written)))
            .chain(unproven.map(|(check, _)| check.inputs))
            .chain(computed.map(|(_, derived)| derived.inputs))
            .chain([self.captured_inputs(Actions::UPDATE)])
            .fold(ColumnSet::NONE, |all, group| all | group);
        Change {
            positions,
            set,
            written,
            access: Access::new(read, written),
            may_move: false,
            of_domain: Vec::new(),
            departure: Departure::Refused,
        }
    }

    /// Whether no index, foreign key, trigger or generated column hangs on what `change` writes.
    pub fn touches_row_alone(&self, change: &Change) -> bool {
        let mut groups = (self.indexes().map(|index| index.inputs))
            .chain(self.generated.iter().map(|(_, derived)| derived.inputs))
            .chain([self.membership.inputs])
            .chain(self.parents.iter().map(|link| link.child_columns))
            .chain(self.children.iter().map(|link| link.parent_columns));
        !groups.any(|group| group.overlaps(change.written))
            && self.domains.is_empty()
            && !self.has_triggers()
            && !self.is_logged()
            && !self.publishing.captures(Actions::UPDATE)
    }

    /// Whether a row that `change` has made keeps its NOT NULL and CHECK constraints.
    pub fn admits(
        &self,
        context: &mut Context<'_>,
        change: &Change,
        new: &[Value],
    ) -> Result<bool> {
        let positions = change.positions.iter().copied();
        Ok(self.flaw(context, new, positions, Some(change.written), &change.of_domain)?.is_none())
    }

    /// The columns of a row that [`TableWriter::delete`] needs.
    pub fn delete_inputs(&self) -> ColumnSet {
        if self.has_triggers() {
            return columns_at(&self.table, 0..self.table.columns.len());
        }
        (self.secondary.iter().map(|index| index.inputs))
            .chain(self.children.iter().map(|link| link.parent_columns))
            .fold(self.recorded() | self.captured_inputs(Actions::DELETE), |all, group| all | group)
    }

    /// The position and the formula of each generated column.
    pub(crate) fn generations(&self) -> impl Iterator<Item = (usize, &Expr)> {
        self.generated.iter().map(|(position, derived)| (*position, &derived.expr))
    }

    pub(crate) fn generated_and_inputs(&self) -> ColumnSet {
        let own = self.generated.iter().map(|it| self.table.columns[it.0].id).collect();
        self.generated.iter().fold(own, |all: ColumnSet, it| all | it.1.inputs)
    }

    /// Fills in the generated columns of a new row, or those that `change` affects.
    pub(super) fn generate(
        &self,
        context: &mut Context<'_>,
        values: &mut [Value],
        change: Option<&Change>,
    ) -> Result<()> {
        for (position, derived) in &self.generated {
            if change.is_none_or(|it| it.positions.contains(position)) {
                values[*position] = derived.expr.eval_row(context, values)?;
            }
        }
        Ok(())
    }

    /// Fills in a new row's generated columns, and checks the row by itself.
    pub fn complete(
        &self,
        context: &mut Context<'_>,
        values: &mut [Value],
        of_domain: &[usize],
    ) -> Result<()> {
        self.generate(context, values, None)?;
        // A trigger may have put others in their place.
        let is_replaceable =
            !of_domain.is_empty() && self.row_triggers(INSERT).any(|it| it.is_before);
        let of_domain = if is_replaceable { &[] } else { of_domain };
        match self.flaw(context, values, 0..values.len(), None, of_domain)? {
            Some(error) => Err(violation::with_row(error, context, &self.table, values)),
            None => self.require_membership(context, values),
        }
    }

    /// Adds a row that was completed.
    pub async fn insert(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        buffers: &mut Buffers,
    ) -> Result<()> {
        let Buffers { encoder, row_key, key, .. } = buffers;
        self.place(context, values, row_key)?;
        self.insert_row(context, row_key, encoder.owned_row(&self.table, values), values).await?;
        self.enter_row(context, row_key, values, key, &[]).await
    }

    pub(super) async fn insert_row(
        &self,
        context: &mut Context<'_>,
        row_key: &[u8],
        row: Vec<u8>,
        values: &[Value],
    ) -> Result<()> {
        if let Some(clustered) = &self.clustered {
            self.claim(context, clustered, row_key, values).await?;
        }
        context.note_new_row(&self.table, row_key);
        context.insert(self.table.rows, row_key, row).await
    }

    /// Gives a row that was just inserted its entries, except in the indexes that are `filled`, and looks for its parents.
    pub(super) async fn enter_row(
        &self,
        context: &mut Context<'_>,
        row_key: &[u8],
        values: &[Value],
        key: &mut Vec<u8>,
        filled: &[rookery_kv::IndexId],
    ) -> Result<()> {
        context.take_turns(WRITE_STEPS).await;
        if self.is_logged() {
            Box::pin(self.log_change(context, LoggedChange { row_key, former: None })).await?;
        }
        if self.publishing.captures(Actions::INSERT) {
            Box::pin(self.capture(context, None, Some(values))).await?;
        }
        for index in self.secondary.iter().filter(|it| !filled.contains(&it.index.entries)) {
            index.require_executable(context, values)?;
            if index.index.has_terms {
                Box::pin(index.change_terms(context, None, Some((row_key, values)))).await?;
            } else if let Some(entry) = index.entry(context, values, row_key, key)? {
                self.insert_entry(context, index, (key, entry), row_key, values).await?;
            }
        }
        if self.has_triggers() {
            self.after_row(context, INSERT, [None, Some(values)], true).await?;
        }
        for link in &self.parents {
            link.note_pending(context);
            link.child_written(context, row_key, values, key).await?;
        }
        if self.has_triggers() {
            self.after_row(context, INSERT, [None, Some(values)], false).await?;
        }
        Ok(())
    }

    /// `new` is a copy of the old values with those of `change` set. Returns false if a trigger has cancelled it.
    pub async fn update(
        &self,
        context: &mut Context<'_>,
        change: &Change,
        old: Found<'_>,
        new: &mut [Value],
        buffers: &mut Buffers,
    ) -> Result<bool> {
        let mut widened = None;
        if self.has_triggers() {
            widened = Box::pin(self.before_update(context, change, old.values, new)).await?;
            if widened.is_none() {
                return Ok(false);
            }
        }
        let changes = (change, widened.as_ref().unwrap_or(change));
        let course = self.steer(context, changes, old, new, buffers).await?;
        self.finish_update(context, (changes.0, changes.1, course), old, new, buffers).await
    }

    /// What is left of an update once its BEFORE triggers have `widened` it.
    pub(super) async fn finish_update(
        &self,
        context: &mut Context<'_>,
        (change, widened, course): (&Change, &Change, Course),
        old: Found<'_>,
        new: &mut [Value],
        buffers: &mut Buffers,
    ) -> Result<bool> {
        match course {
            Course::Stays => {}
            Course::Cancelled => return Ok(false),
            Course::Moves { leaf, within } => {
                return Box::pin(self.arrive(context, (&leaf, within), old.values, new, buffers))
                    .await
                    .map(|()| true);
            }
        }
        if context.has_nested_writes() {
            Box::pin(self.refuse_if_changed(context, old, change.access, "updated")).await?;
        }
        self.rewrite(context, (widened, change.event()), old, new, buffers).await?;
        if self.has_triggers() {
            self.after_row(context, change.event(), [Some(old.values), Some(new)], false).await?;
        }
        Ok(true)
    }

    /// NEST-3, in `crate::routine`. Others may have changed the columns that `access` does not name.
    pub(super) async fn refuse_if_changed(
        &self,
        context: &mut Context<'_>,
        old: Found<'_>,
        access: Access,
        verb: &str,
    ) -> Result<()> {
        let present =
            context.kv.get(self.table.rows, old.key, access, Sees::Everything).await.sql()?;
        let is_locked = |cell: &cells::Cell<'_>| {
            (access.reads() | access.writes()).overlaps(ColumnSet::of(cell.0))
        };
        let is_same = |row: Vec<u8>| {
            cells::iter(&row).filter(is_locked).eq(cells::iter(old.stored).filter(is_locked))
        };
        if present.is_some_and(is_same)
            && context.is_unchanged(old.snapshot, (self.table.rows, old.key)).await?
        {
            return Ok(());
        }
        Err(violation::already_modified(verb))
    }

    async fn rewrite(
        &self,
        context: &mut Context<'_>,
        (change, event): (&Change, Event<'_>),
        old: Found<'_>,
        new: &mut [Value],
        buffers: &mut Buffers,
    ) -> Result<()> {
        context.take_turns(WRITE_STEPS).await;
        self.generate(context, new, Some(change))?;
        let positions = change.positions.iter().copied();
        if let Some(error) =
            self.flaw(context, new, positions.clone(), Some(change.written), &change.of_domain)?
        {
            return Err(Box::pin(self.explain(context, error, change, old.key, new)).await?);
        }
        context.before_change(self, old.key).await?;
        let Buffers { encoder, row_key, key, old_key, searched, .. } = buffers;
        let rows = self.table.rows;
        if change.may_move {
            self.place(context, new, row_key)?;
        }
        let moved = change.may_move && row_key != old.key;
        let row_key = if moved { row_key } else { old.key };
        if let Some(clustered) = self.clustered.as_ref().filter(|_| moved) {
            self.claim(context, clustered, row_key, new).await?;
            context.note_new_row(&self.table, row_key);
            context.delete(rows, old.key, old.stored).await?;
            context.insert(rows, row_key, encoder.row(&self.table, new).to_vec()).await?;
        } else {
            let patch = encoder.cells(positions.map(|at| (&self.table.columns[at], &new[at])));
            context.kv.update(rows, old.key, old.stored, patch.to_vec()).await.sql()?;
            context.state.snapshots.note_update(rows, old.key, old.stored, patch);
            context.spill_images().await;
        }
        if self.is_logged() || self.publishing.heeds_updates() {
            Box::pin(self.note_update(context, old, (row_key, new), change.written)).await?;
        }
        for index in &self.secondary {
            let is_kept = |&at: &usize| {
                !index.inputs.overlaps(ColumnSet::of(self.table.columns[at].id))
                    || is_identical(&old.values[at], &new[at])
            };
            if !moved && change.positions.iter().all(is_kept) {
                continue;
            }
            index.require_executable(context, new)?;
            if index.index.has_terms {
                let (old, new) = (Some((old.key, old.values)), Some((row_key, &*new)));
                Box::pin(index.change_terms(context, old, new)).await?;
                continue;
            }
            let had_entry = index.locate(context, old, old_key, searched).await?;
            let after = index.entry(context, new, row_key, key)?;
            if !moved && had_entry && after.is_some() && old_key == key {
                continue;
            }
            if had_entry {
                index.remove(context, old_key, old.key).await?;
            }
            if let Some(entry) = after {
                self.insert_entry(context, index, (key, entry), row_key, new).await?;
            }
        }
        if self.has_triggers() {
            self.after_row(context, event, [Some(old.values), Some(new)], true).await?;
        }
        for link in self.children.iter().filter(|l| l.parent_columns.overlaps(change.written)) {
            link.parent_written(context, old.values, Some(new)).await?;
        }
        for link in self.parents.iter().filter(|l| l.child_columns.overlaps(change.written)) {
            if link.child_differs(old.values, new) {
                link.child_written(context, row_key, new, key).await?;
            }
        }
        Ok(())
    }

    /// For those who follow the table's changes.
    async fn note_update(
        &self,
        context: &mut Context<'_>,
        old: Found<'_>,
        (row_key, new): (&[u8], &[Value]),
        written: ColumnSet,
    ) -> Result<()> {
        self.log_update(context, old, row_key, written).await?;
        self.require_identity(Actions::UPDATE)?;
        if self.publishing.captures(Actions::UPDATE) {
            self.capture(context, Some(old.values), Some(new)).await?;
        }
        Ok(())
    }

    /// Returns false if a trigger has cancelled it.
    pub async fn delete(
        &self,
        context: &mut Context<'_>,
        old: Found<'_>,
        buffers: &mut Buffers,
    ) -> Result<bool> {
        if self.has_triggers() && !self.before_row(context, DELETE, Some(old.values), None).await? {
            return Ok(false);
        }
        if context.has_nested_writes() {
            Box::pin(self.refuse_if_changed(context, old, Access::EXCLUSIVE, "deleted")).await?;
        }
        self.remove(context, old, buffers, |_| true).await.map(|()| true)
    }

    /// What is left of a deletion after its BEFORE triggers. It sets off the foreign keys that `is_told`.
    pub(super) async fn remove(
        &self,
        context: &mut Context<'_>,
        old: Found<'_>,
        buffers: &mut Buffers,
        is_told: impl Fn(&Link) -> bool + Send + Sync,
    ) -> Result<()> {
        context.take_turns(WRITE_STEPS).await;
        self.require_identity(Actions::DELETE)?;
        context.before_change(self, old.key).await?;
        context.delete(self.table.rows, old.key, old.stored).await?;
        if self.is_logged() {
            let change = LoggedChange { row_key: old.key, former: Some(old.stored) };
            Box::pin(self.log_change(context, change)).await?;
        }
        if self.publishing.captures(Actions::DELETE) {
            Box::pin(self.capture(context, Some(old.values), None)).await?;
        }
        for index in &self.secondary {
            if index.index.has_terms {
                Box::pin(index.change_terms(context, Some((old.key, old.values)), None)).await?;
            } else if index.locate(context, old, &mut buffers.key, &mut buffers.searched).await? {
                index.remove(context, &buffers.key, old.key).await?;
            }
        }
        if self.has_triggers() {
            self.after_row(context, DELETE, [Some(old.values), None], true).await?;
        }
        for link in &self.children {
            if is_told(link) {
                link.parent_written(context, old.values, None).await?;
            }
        }
        if self.has_triggers() {
            self.after_row(context, DELETE, [Some(old.values), None], false).await?;
        }
        Ok(())
    }

    /// Puts a new row's key in `key`.
    pub fn place(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        key: &mut Vec<u8>,
    ) -> Result<()> {
        match &self.clustered {
            Some(clustered) => clustered.entry(context, values, &[], key).map(drop),
            None => {
                key.clear();
                key.extend_from_slice(&context.kv.unique_id().sql()?.to_be_bytes());
                Ok(())
            }
        }
    }

    /// The first NOT NULL or CHECK that a row breaks. For an update, only those it can have broken.
    fn flaw(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        positions: impl Iterator<Item = usize>,
        written: Option<ColumnSet>,
        of_domain: &[usize],
    ) -> Result<Option<rookery_value::Error>> {
        for position in positions {
            for (_, rules) in
                self.domains.iter().filter(|it| it.0 == position && !of_domain.contains(&position))
            {
                rules.eval_row(context, values)?;
            }
            let column = &self.table.columns[position];
            if column.not_null && values[position].is_null() {
                return Ok(Some(violation::null(context, &self.table, column)));
            }
        }
        for (bound, check) in self.checks.iter().zip(&self.table.checks) {
            let at_risk = !check.validated || written.is_none_or(|set| set.overlaps(bound.inputs));
            if at_risk && bound.expr.eval_row(context, values)?.as_bool() == Some(false) {
                return Ok(Some(violation::check(context, &self.table, check)));
            }
        }
        for index in &self.only_computed {
            if written.is_none_or(|set| set.overlaps(index.inputs)) {
                index.compute(context, values)?;
            }
        }
        Ok(None)
    }

    /// Adds the failing row to an update's error. The client will see every column of it, so the
    /// others are locked and read now (ARCHITECTURE.md, R3).
    async fn explain(
        &self,
        context: &mut Context<'_>,
        error: rookery_value::Error,
        change: &Change,
        key: &[u8],
        new: &[Value],
    ) -> Result<rookery_value::Error> {
        let access = Access::read(ColumnSet::ALL);
        let stored = context.kv.get(self.table.rows, key, access, Sees::Everything).await.sql()?;
        let mut whole = new.to_vec();
        row::decode(&self.table, &stored.unwrap_or_default(), ColumnSet::ALL, &mut whole)?;
        for &position in &change.positions {
            whole[position] = new[position].clone();
        }
        Ok(violation::with_row(error, context, &self.table, &whole))
    }

    /// W1.
    async fn claim(
        &self,
        context: &mut Context<'_>,
        index: &IndexWriter,
        key: &[u8],
        values: &[Value],
    ) -> Result<()> {
        let holder = context.kv.claim_new(index.index.entries, key, Access::EXCLUSIVE);
        match holder.await.sql()? {
            None => Ok(()),
            Some(_) => Err(violation::duplicate(context, &self.table, index, values)?),
        }
    }

    async fn insert_entry(
        &self,
        context: &mut Context<'_>,
        index: &IndexWriter,
        (key, entry): (&[u8], Entry),
        row_key: &[u8],
        values: &[Value],
    ) -> Result<()> {
        match entry.uniqueness {
            Uniqueness::Free => {}
            Uniqueness::ByKey => self.claim(context, index, key, values).await?,
            Uniqueness::Exclusive if index.index.timing() != Timing::NotDeferrable => {
                let (table, index, entry) = (self.table.oid, index.index.oid, key.to_vec());
                context.owe(DeferredCheck::Exclusion { table, index, entry }).await?;
            }
            Uniqueness::Exclusive => {
                if Box::pin(index.is_excluded(context, key)).await? {
                    let key = violation::describe_key(context, &self.table, index, values)?;
                    let detail = format!("{key} conflicts with an existing key.");
                    return Err(context.disclose(
                        index.conflict(context, &self.table),
                        &self.table,
                        detail,
                    ));
                }
            }
            Uniqueness::Eventual => {
                let parts = &key[..entry.parts_bytes];
                if index.count(context, parts, 1).await? > 0 {
                    let error = violation::duplicate(context, &self.table, index, values)?;
                    let (table, index, parts) = (self.table.oid, index.index.oid, parts.to_vec());
                    context.owe(DeferredCheck::Unique { table, index, parts, error }).await?;
                }
            }
        }
        context.insert(index.index.entries, key, cells::single(row_key)).await
    }
}

/// Writes of a row or an entry, which open cursors must not see.
impl Context<'_> {
    pub(super) async fn insert(&mut self, index: IndexId, key: &[u8], row: Vec<u8>) -> Result<()> {
        self.kv.insert(index, key, row).await.sql()?;
        self.state.snapshots.note_insert(index, key);
        self.spill_images().await;
        Ok(())
    }

    pub(super) async fn delete(&mut self, index: IndexId, key: &[u8], old: &[u8]) -> Result<()> {
        self.kv.delete(index, key, old).await.sql()?;
        self.state.snapshots.note_delete(index, key, old);
        self.spill_images().await;
        Ok(())
    }
}

impl IndexWriter {
    /// Locks the entries that have these parts as W1 does, and counts them until there are `enough`.
    pub async fn count(
        &self,
        context: &mut Context<'_>,
        parts: &[u8],
        enough: usize,
    ) -> Result<usize> {
        let mut scan = Scan {
            index: self.index.entries,
            range: KeyRange::prefixed(parts),
            direction: Direction::Forward,
            access: Access::EXCLUSIVE,
            sees: Sees::Everything,
            limit: Some(enough),
        };
        let mut count = 0;
        while count < enough {
            match context.kv.scan(&mut scan).await.sql()?.len() {
                0 => break,
                more => count += more,
            }
        }
        Ok(count)
    }
}
