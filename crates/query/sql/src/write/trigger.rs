//! When triggers fire. A table without any comes by none of this.
//!
//! BEFORE triggers run as their rows are written. AFTER triggers wait in the queue of the
//! statement's checks. As in PostgreSQL, a row's stand before or behind the checks of its foreign keys as
//! their names sort, and a statement's stand behind its own rows' and before those of its cascades.
//!
//! TRIGGER-1. A row trigger may read any column, so the rows that it is shown are locked in all of
//!            them. One that fires BEFORE an update may also set any, so those locks are for writing.
//!            Only the cells that it did change are logged.
//! TRIGGER-2. Nobody vouches for a row that a trigger or a function may have seen (`super::rival`).
//! TRIGGER-3. Triggers for a statement fire, and transition tables are filled, only for the table that the write names. That is
//!            its writers' model. A foreign key's action names the table that the key was declared on.

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::ColumnId;
use rookery_value::{Error, FieldNames, Result, SqlState, Type, Value};

use super::TableWriter;
use super::deferred_check::DeferredCheck;
use super::writer::Change;
use crate::Context;
use crate::catalog::{Catalog, Oid, Table, Trigger, TriggerEvent};
use crate::expr::is_identical;
use crate::routine::Firing;

/// What a statement does to a table, and for an update, the columns that it sets.
pub type Event<'a> = (TriggerEvent, &'a [ColumnId]);

pub const INSERT: Event = (TriggerEvent::Insert, &[]);
pub const DELETE: Event = (TriggerEvent::Delete, &[]);
pub const TRUNCATE: Event = (TriggerEvent::Truncate, &[]);

/// How the names of PostgreSQL's own triggers begin, by which it enforces foreign keys.
const KEY_TRIGGERS: &str = "RI_ConstraintTrigger_";

/// One kind of write to one table, by a statement and by the foreign keys that it sets off. The
/// triggers FOR EACH STATEMENT fire once for it.
#[derive(Clone)]
pub struct Operation {
    table: Arc<Table>,
    event: TriggerEvent,
    set: Vec<ColumnId>,
    /// How many of its ends are in the queue. Its AFTER triggers fire at the last.
    queued_ends: usize,
    has_ended: bool,
    /// The old and the new rows, if a trigger has transition tables.
    rows: [Value; 2],
}

/// Those that `event` sets off.
fn triggers<'a>(table: &'a Table, (event, set): Event<'a>) -> impl Iterator<Item = &'a Trigger> {
    table.triggers.iter().filter(move |it| {
        let is_set = it.columns.is_empty() || it.columns.iter().any(|id| set.contains(id));
        matches!(it.enabled, 'O' | 'A')
            && it.events.contains(&event)
            && (event != TriggerEvent::Update || is_set)
    })
}

/// The triggers that may be shown a writer's rows.
pub(super) struct Audience {
    own: Layout,
    /// TRIGGER-3. The model, if that is an ancestor which has transition tables.
    ancestor: Option<Layout>,
}

/// How a writer's values make a row of some table's type.
struct Layout {
    table: Arc<Table>,
    /// Where each of its columns is among the values.
    positions: Vec<usize>,
    names: FieldNames,
}

impl Audience {
    pub fn of(catalog: &Catalog, table: &Table, model: Oid) -> Option<Audience> {
        let layout = |shown: &Arc<Table>| Layout {
            positions: shown.columns.iter().filter_map(|it| table.position_of(&it.name)).collect(),
            names: Arc::new(shown.columns.iter().map(|it| (&*it.name).into()).collect()),
            table: shown.clone(),
        };
        let watches =
            |it: &&Arc<Table>| it.triggers.iter().any(|it| it.transition_tables != [None, None]);
        let named = catalog.ancestors(table.oid).find(|it| it.oid == model);
        let ancestor = named.filter(watches).map(layout);
        (!table.triggers.is_empty() || ancestor.is_some())
            .then(|| Audience { own: layout(catalog.table(table.oid)), ancestor })
    }
}

impl Layout {
    fn row(&self, values: Option<&[Value]>) -> Result<Value> {
        let Some(values) = values else { return Ok(Value::Null) };
        let fields = self
            .table
            .columns
            .iter()
            .zip(&self.positions)
            .map(|(it, &at)| (it.ty, values[at].clone()));
        Value::named_record(fields, Some(self.names.clone()))
    }
}

impl TableWriter {
    #[inline]
    pub fn has_triggers(&self) -> bool {
        self.audience.is_some()
    }

    /// Whether a trigger of an ancestor may have its rows in a transition table.
    pub(super) fn is_watched(&self) -> bool {
        self.audience.as_ref().is_some_and(|it| it.ancestor.is_some())
    }

    fn layout(&self) -> &Layout {
        &self.audience.as_ref().expect("it has triggers").own
    }

    /// For the transition tables of a statement on a partitioned table.
    pub(super) fn gather_for_ancestors(
        &self,
        context: &mut Context<'_>,
        event: TriggerEvent,
        rows: [Option<&[Value]>; 2],
    ) -> Result<()> {
        for layout in self.audience.iter().flat_map(|it| &it.ancestor) {
            for (which, row) in rows.into_iter().enumerate().filter(|it| it.1.is_some()) {
                if let Some(Value::Array(all)) =
                    context.operation(layout.table.oid, event).map(|it| &mut it.rows[which])
                {
                    Arc::make_mut(all).items.push(layout.row(row)?);
                }
            }
        }
        Ok(())
    }

    /// Those that are shown rows, one at a time or in a transition table.
    pub(super) fn row_triggers<'a>(
        &'a self,
        event: Event<'a>,
    ) -> impl Iterator<Item = &'a Trigger> {
        triggers(&self.table, event)
            .filter(|it| it.is_for_rows || it.transition_tables != [None, None])
    }

    /// Call it before a statement's first row, even if it will have none.
    #[inline]
    pub async fn begin(&self, context: &mut Context<'_>, event: Event<'_>) -> Result<()> {
        match event.0 {
            TriggerEvent::Update => self.require_identity(crate::catalog::Actions::UPDATE)?,
            TriggerEvent::Delete => self.require_identity(crate::catalog::Actions::DELETE)?,
            _ => {}
        }
        match self.model == self.table.oid {
            true if self.has_triggers() => context.begin_operation(&self.table, event).await,
            true => Ok(()),
            false => Box::pin(self.begin_for_model(context, event)).await,
        }
    }

    /// TRIGGER-3.
    async fn begin_for_model(&self, context: &mut Context<'_>, event: Event<'_>) -> Result<()> {
        let model = context.catalog().table(self.model).clone();
        if model.triggers.is_empty() {
            return Ok(());
        }
        let set = Vec::from_iter(event.1.iter().map(|&id| model.namesake(&self.table, id)));
        context.begin_operation(&model, (event.0, &set)).await
    }

    fn as_row(&self, values: Option<&[Value]>) -> Result<Value> {
        self.layout().row(values)
    }

    /// Lets the BEFORE triggers change `new`. Returns false if one has cancelled the write.
    pub fn before_row<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        event: Event<'a>,
        old: Option<&'a [Value]>,
        new: Option<&'a mut [Value]>,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let Layout { table, positions, .. } = self.layout();
            let (old, mut row) = (self.as_row(old)?, self.as_row(new.as_deref())?);
            for trigger in Vec::from_iter(self.row_triggers(event).filter(|it| it.is_before)) {
                let firing = Firing::new(table, trigger, event.0, [old.clone(), row.clone()]);
                let firing = Firing { set: event.1, ..firing };
                if firing.is_due(context).await? {
                    match firing.run(context).await? {
                        Value::Null => return Ok(false),
                        changed if new.is_some() => row = changed,
                        _ => {}
                    }
                }
            }
            let Some(new) = new else { return Ok(true) };
            match &row {
                Value::Record(fields, _)
                    if fields.iter().map(|it| it.0).eq(table.columns.iter().map(|it| it.ty)) =>
                {
                    let mut inherited = self
                        .row_triggers(event)
                        .filter(|it| it.is_before && table.inherited_from(it.oid).is_some());
                    let is_routed = event == INSERT
                        && inherited.next().is_some()
                        && self.membership.admits(context, new)?;
                    positions
                        .iter()
                        .zip(fields.iter())
                        .for_each(|(&at, field)| new[at].clone_from(&field.1));
                    if is_routed && !self.membership.admits(context, new)? {
                        return Err(Error::unsupported(
                            "moving a row to another partition during a BEFORE FOR EACH ROW trigger",
                        ));
                    }
                    Ok(true)
                }
                _ => Err(Error::new(
                    SqlState::DATATYPE_MISMATCH,
                    "returned row structure does not match the structure of the triggering table",
                )),
            }
        })
    }

    /// The same for an update. Gives what it comes to change, with what the triggers have.
    pub(super) async fn before_update(
        &self,
        context: &mut Context<'_>,
        change: &Change,
        old: &[Value],
        new: &mut [Value],
    ) -> Result<Option<Change>> {
        let columns = self.table.columns.iter().enumerate();
        let generated =
            Vec::from_iter(columns.filter(|it| it.1.generation().is_some()).map(|it| it.0));
        generated.iter().for_each(|&at| new[at] = Value::Null);
        if !self.before_row(context, change.event(), Some(old), Some(new)).await? {
            return Ok(None);
        }
        generated.iter().for_each(|&at| new[at] = old[at].clone());
        let changed = (0..old.len()).filter(|&at| !is_identical(&old[at], &new[at]));
        Ok(Some(self.change(changed.chain(change.positions.iter().copied()).collect())))
    }

    /// Queues the AFTER triggers of a row that has been written: those that come before its foreign keys, or the others.
    pub(super) fn after_row<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        event: Event<'a>,
        [old, new]: [Option<&'a [Value]>; 2],
        before_keys: bool,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if before_keys && !context.state.duties.due.is_moving_row {
                self.gather_for_ancestors(context, event.0, [old, new])?;
            }
            let after = Vec::from_iter(triggers(&self.table, event).filter(|it| !it.is_before));
            if after.is_empty() {
                return Ok(());
            }
            let (table, rows) = (self.table.oid, [self.as_row(old)?, self.as_row(new)?]);
            for (which, row) in
                rows.iter().enumerate().filter(|_| before_keys && table == self.model)
            {
                if after.iter().any(|it| it.transition_tables[which].is_some())
                    && let Some(Value::Array(all)) =
                        context.operation(table, event.0).map(|it| &mut it.rows[which])
                {
                    Arc::make_mut(all).items.push(row.clone());
                }
            }
            for trigger in after {
                if trigger.is_for_rows
                    && (*trigger.name < *KEY_TRIGGERS) == before_keys
                    && Firing::new(&self.layout().table, trigger, event.0, rows.clone())
                        .is_due(context)
                        .await?
                {
                    let (trigger, event, rows) = (trigger.oid, event.0, rows.clone());
                    context.owe(DeferredCheck::Trigger { table, trigger, event, rows }).await?;
                }
            }
            Ok(())
        })
    }
}

impl<'a> Firing<'a> {
    pub(super) fn new(
        table: &'a Table,
        trigger: &'a Trigger,
        event: TriggerEvent,
        [old, new]: [Value; 2],
    ) -> Self {
        Firing { table, trigger, event, set: &[], old, new, transition_tables: Default::default() }
    }
}

impl Context<'_> {
    fn operation(&mut self, table: Oid, event: TriggerEvent) -> Option<&mut Operation> {
        self.state
            .duties
            .due
            .operations
            .iter_mut()
            .find(|it| it.table.oid == table && it.event == event)
    }

    pub(crate) fn begin_operation<'a>(
        &'a mut self,
        table: &'a Arc<Table>,
        event: Event<'a>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if let Some(begun) = self.operation(table.oid, event.0) {
                let more = Vec::from_iter(event.1.iter().filter(|id| !begun.set.contains(id)));
                begun.set.extend(more);
                begun.has_ended = false;
                return Ok(());
            }
            let rows = [(); 2].map(|()| Value::array(Type::Row(table.oid.0), Vec::new()));
            self.state.duties.due.operations.push(Operation {
                table: table.clone(),
                event: event.0,
                set: event.1.to_vec(),
                queued_ends: 0,
                has_ended: false,
                rows,
            });
            for trigger in
                Vec::from_iter(triggers(table, event).filter(|it| it.is_before && !it.is_for_rows))
            {
                self.fire_if_due(Firing::new(table, trigger, event.0, Default::default())).await?;
            }
            Ok(())
        })
    }

    /// Call it after the last row that a statement writes to a table, or a foreign key by one kind of write.
    /// An upsert's update ends before its insert.
    pub(super) async fn queue_ends(
        &mut self,
        table: Oid,
        only: Option<TriggerEvent>,
    ) -> Result<()> {
        for at in (0..self.state.duties.due.operations.len()).rev() {
            let operation = &mut self.state.duties.due.operations[at];
            let event = operation.event;
            if operation.table.oid == table && only.is_none_or(|it| it == event) {
                operation.queued_ends += 1;
                self.owe(DeferredCheck::EndOfOperation { table, event }).await?;
            }
        }
        Ok(())
    }

    /// The same for those that have none, as a COPY's or a TRUNCATE's.
    pub(super) async fn queue_other_ends(&mut self) -> Result<()> {
        let is_open = |it: &&Operation| it.queued_ends == 0 && !it.has_ended;
        while let Some(open) = self.state.duties.due.operations.iter().find(is_open) {
            self.queue_ends(open.table.oid, None).await?;
        }
        Ok(())
    }

    pub(super) async fn end_operation(&mut self, table: Oid, event: TriggerEvent) -> Result<()> {
        let Some(operation) = self.operation(table, event) else { return Ok(()) };
        operation.queued_ends -= 1;
        if operation.queued_ends > 0 {
            return Ok(());
        }
        operation.has_ended = true;
        let Operation { table, set, rows, .. } = operation.clone();
        let event = (event, &set[..]);
        // A later cascade then begins another, with transition tables of its own.
        if triggers(&table, event).any(|it| it.transition_tables != [None, None]) {
            let operations = &mut self.state.duties.due.operations;
            operations.retain(|it| (it.table.oid, it.event) != (table.oid, event.0));
        }
        for trigger in
            Vec::from_iter(triggers(&table, event).filter(|it| !it.is_before && !it.is_for_rows))
        {
            let firing = Firing::new(&table, trigger, event.0, Default::default());
            self.fire_if_due(Firing { transition_tables: rows.clone(), ..firing }).await?;
        }
        Ok(())
    }

    /// An AFTER trigger of a row, whose turn has come.
    pub(super) async fn fire_queued(&mut self, firing: Firing<'_>) -> Result<()> {
        let rows = self.operation(firing.table.oid, firing.event).map(|it| it.rows.clone());
        Firing { transition_tables: rows.unwrap_or_default(), ..firing }.run(self).await.map(drop)
    }

    async fn fire_if_due(&mut self, firing: Firing<'_>) -> Result<()> {
        if firing.is_due(self).await? { firing.run(self).await.map(drop) } else { Ok(()) }
    }
}
