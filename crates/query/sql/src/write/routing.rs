//! Which subtable a row belongs in, and moving one that no longer belongs where it is.
//!
//! A statement on a partitioned table has that table's writer, which only routes. The writer of each leaf is made
//! for the statement's order of columns, so a row passes between them as it is.

use std::sync::Arc;

use rookery_kv::{Access, ColumnSet};
use rookery_value::{Error, Result, SqlState, Value};
use smallvec::SmallVec;

use super::trigger::{DELETE, INSERT};
use super::writer::{Change, Departure, Found};
use super::{Buffers, TableWriter, violation};
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{Catalog, Oid, PartSource, Partitioning, Table, TriggerEvent};
use crate::execute::Frame;
use crate::expr::Expr;
use crate::plan::TableRow;

/// A partitioned table's key, bound to the rows of that table or of one beneath it.
pub struct Router {
    table: Arc<Table>,
    key: Vec<Expr>,
}

/// What a subtable's rows must all meet: for each ancestor, that it would send them this way.
#[derive(Default)]
pub struct Membership {
    levels: Vec<(Router, Oid)>,
    pub inputs: ColumnSet,
}

/// Where an updated row is bound.
pub(super) enum Course {
    Stays,
    /// A trigger has cancelled its deletion or its insertion.
    Cancelled,
    /// It has left its leaf for another beneath the table `within`.
    Moves {
        leaf: Arc<TableWriter>,
        within: Oid,
    },
}

impl Router {
    /// `row` must start at slot zero.
    pub fn new(binder: &mut Binder<'_>, row: &TableRow, table: &Arc<Table>) -> Result<Router> {
        Ok(Router { key: binder.partition_key(table, row)?, table: table.clone() })
    }

    fn partitioning(&self) -> &Partitioning {
        self.table.partitioning.as_deref().expect("it has a key")
    }

    fn key(&self, context: &mut Context<'_>, values: &[Value]) -> Result<SmallVec<[Value; 2]>> {
        self.key.iter().map(|it| it.eval_row(context, values)).collect()
    }

    fn find(&self, context: &mut Context<'_>, values: &[Value]) -> Result<Option<Oid>> {
        let partitioning = self.partitioning();
        Ok(partitioning
            .find(&self.key(context, values)?)
            .map(|at| partitioning.subtables()[at].oid))
    }

    fn no_subtable(&self, context: &mut Context<'_>, values: &[Value]) -> Result<Error> {
        let (table, key) = (&*self.table, self.key(context, values)?);
        let parts =
            self.partitioning().key.iter().zip(&self.key).zip(&key).map(|((part, expr), value)| {
                let name = match &part.source {
                    PartSource::Column(id) => {
                        rookery_function::quote_identifier(&table.column(*id).name).into()
                    }
                    PartSource::Expression(formula) => formula.as_index_part(),
                };
                (name, violation::show(context, value, expr.ty))
            });
        let (names, values): (Vec<String>, Vec<_>) = parts.unzip();
        let detail = format!(
            "Partition key of the failing row contains ({}) = ({}).",
            names.join(", "),
            values.join(", ")
        );
        let message = format!("no partition of relation \"{}\" found for row", table.name);
        let error = context.disclose(Error::new(SqlState::CHECK_VIOLATION, message), table, detail);
        Ok(violation::on_table(error, context, table))
    }
}

impl Membership {
    /// `row` must start at slot zero.
    pub fn of(binder: &mut Binder<'_>, row: &TableRow) -> Result<Membership> {
        let (mut membership, mut own) = (Membership::default(), row.table.oid);
        for ancestor in binder.catalog().ancestors(own) {
            let router = Router::new(binder, row, ancestor)?;
            membership.inputs |= row.column_set(&router.key.iter().flat_map(Expr::slots).collect());
            membership.levels.push((router, std::mem::replace(&mut own, ancestor.oid)));
        }
        Ok(membership)
    }

    #[inline]
    pub fn admits(&self, context: &mut Context<'_>, values: &[Value]) -> Result<bool> {
        for (router, own) in &self.levels {
            if router.find(context, values)? != Some(*own) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl TableWriter {
    /// Those of the leaves beneath it, for a statement that is being bound.
    pub fn leaves<'a>(
        &self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = Result<TableWriter>> + use<'a> {
        let (leaves, model) = (catalog.descendants(self.table.oid), self.model);
        let leaves = leaves.into_iter().filter(|it| !it.is_partitioned());
        leaves.map(move |it| TableWriter::ordered_like(catalog, it.oid, model))
    }

    /// What [`TableWriter::delete`] needs of a row, in whichever leaf it is.
    pub fn delete_inputs_within(&self, catalog: &Catalog) -> Result<ColumnSet> {
        self.leaves(catalog).try_fold(self.delete_inputs(), |all, leaf| {
            leaf.map(|it| all | self.table.columns_for(&it.table, it.delete_inputs()))
        })
    }

    fn relative(&self, context: &Context<'_>, table: Oid) -> Result<Arc<TableWriter>> {
        context.writer_like(table, self.model)
    }

    /// If the table is partitioned, that of the leaf which the row in the frame was read from.
    #[inline]
    pub fn leaf_of(
        &self,
        context: &Context<'_>,
        frame: &Frame,
        row: &TableRow,
    ) -> Result<Option<Arc<TableWriter>>> {
        self.router.as_ref().map(|_| self.relative(context, frame.origin(row))).transpose()
    }

    /// If the table is partitioned, that of the leaf for a new row.
    #[inline]
    pub fn route(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
    ) -> Result<Option<Arc<TableWriter>>> {
        let mut reached = None::<Arc<TableWriter>>;
        if self.router.is_some() {
            self.require_membership(context, values)?;
        }
        while let Some(router) = &reached.as_deref().unwrap_or(self).router {
            let Some(next) = router.find(context, values)? else {
                return Err(router.no_subtable(context, values)?);
            };
            reached = Some(self.relative(context, next)?);
        }
        Ok(reached)
    }

    /// The columns that [`TableWriter::is_within_bounds`] needs.
    pub fn bound_inputs(&self) -> ColumnSet {
        self.membership.inputs
    }

    pub fn is_within_bounds(&self, context: &mut Context<'_>, values: &[Value]) -> Result<bool> {
        self.membership.admits(context, values)
    }

    #[inline]
    pub(super) fn require_membership(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
    ) -> Result<()> {
        if self.membership.admits(context, values)? {
            return Ok(());
        }
        let message =
            format!("new row for relation \"{}\" violates partition constraint", self.table.name);
        let error = violation::on_table(
            Error::new(SqlState::CHECK_VIOLATION, message),
            context,
            &self.table,
        );
        Err(violation::with_row(error, context, &self.table, values))
    }

    /// Once an update's BEFORE triggers have `widened` it. If the row must move, that is a deletion here and an insertion
    /// elsewhere, with the triggers of those. This does all but the insertion itself.
    #[inline]
    pub(super) async fn steer(
        &self,
        context: &mut Context<'_>,
        (change, widened): (&Change, &Change),
        old: Found<'_>,
        new: &mut [Value],
        buffers: &mut Buffers,
    ) -> Result<Course> {
        if !self.membership.inputs.overlaps(widened.written)
            || self.membership.admits(context, new)?
        {
            return Ok(Course::Stays);
        }
        match change.departure {
            Departure::Within(table) => {
                Box::pin(self.depart(context, table, old, new, buffers)).await
            }
            Departure::Refused => self.require_membership(context, new).map(|()| Course::Stays),
            Departure::RefusedToUpsert => Err(violation::upsert_moves()),
        }
    }

    async fn depart(
        &self,
        context: &mut Context<'_>,
        within: Oid,
        old: Found<'_>,
        new: &mut [Value],
        buffers: &mut Buffers,
    ) -> Result<Course> {
        let top = self.relative(context, within)?;
        top.require_membership(context, new)?;
        if self.has_triggers() && !self.before_row(context, DELETE, Some(old.values), None).await? {
            return Ok(Course::Cancelled);
        }
        if self.children.iter().any(|link| link.refers_between(within)) {
            return Err(violation::move_beneath_a_key());
        }
        // An update's locks leave the row's existence alone.
        self.refuse_if_changed(context, old, Access::EXCLUSIVE, "updated").await?;
        context.state.duties.due.is_moving_row = true;
        self.remove(context, old, buffers, |link| !link.refers_above(within)).await?;
        context.state.duties.due.is_moving_row = false;

        let leaf = crate::tree::given(top.route(context, new)?)?;
        if leaf.has_triggers() && !leaf.before_row(context, INSERT, None, Some(new)).await? {
            return self
                .end_move(context, within, old.values, None)
                .await
                .map(|()| Course::Cancelled);
        }
        Ok(Course::Moves { leaf, within })
    }

    pub(super) async fn arrive(
        &self,
        context: &mut Context<'_>,
        (leaf, within): (&TableWriter, Oid),
        old: &[Value],
        new: &mut [Value],
        buffers: &mut Buffers,
    ) -> Result<()> {
        leaf.complete(context, new, &[])?;
        context.state.duties.due.is_moving_row = true;
        leaf.insert(context, new, buffers).await?;
        context.state.duties.due.is_moving_row = false;
        buffers.moved_to = Some(leaf.table.oid);
        self.end_move(context, within, old, Some(new)).await
    }

    /// To whatever is above both leaves, it is an update.
    async fn end_move(
        &self,
        context: &mut Context<'_>,
        within: Oid,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        for link in self.children.iter().filter(|link| link.refers_above(within)) {
            link.parent_written(context, old, new).await?;
        }
        self.gather_for_ancestors(context, TriggerEvent::Update, [Some(old), new])
    }
}

impl Frame {
    /// The leaf of a row of a partitioned table.
    pub fn origin(&self, row: &TableRow) -> Oid {
        Oid(self[row.origin()].as_int().unwrap_or_default() as u32)
    }

    /// For RETURNING. It gives the one that the row was in.
    pub(super) fn set_origin(&mut self, row: &TableRow, leaf: Option<Oid>) -> Option<Oid> {
        let (leaf, former) = leaf.map(|it| (it, self.origin(row)))?;
        self[row.origin()] = leaf.into();
        Some(former)
    }
}
