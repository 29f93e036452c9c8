//! ON CONFLICT.
//!
//! A key is probed before it is known whether it will be inserted. The full write lock would
//! make every no-op upsert block the row's readers and children; a read lock would let two
//! upserts of a new key deadlock on the upgrade. So the probe write-locks a column that no table
//! has, which holds back other probes and nobody else.

use rookery_kv::{Access, ColumnSet, Sees};
use rookery_syntax::ast::{self, OnConflictAction};
use rookery_value::{Error, Result, SqlState};

use super::assignment::Assignments;
use super::entry::Uniqueness;

use super::{Buffers, IndexWriter, TableWriter, columns_at};
use crate::Context;
use crate::bind::{Binder, Clause, RowAge, Target};
use crate::catalog::privilege::{SELECT, UPDATE};
use crate::catalog::{Index, Oid, PartSource, Timing, row};
use crate::error::KvResult;
use crate::execute::Frame;
use crate::expr::{Expr, Kind};
use crate::plan::TableRow;
use crate::tree::{self, each};

const PROBE: Access = Access::new(ColumnSet::NONE, ColumnSet::PROBE_MARK);
/// It keeps out other probes, and no query.
const ENTRY_PROBE: Access = Access::new(row::POINTER, ColumnSet::PROBE_MARK);

pub struct OnConflict {
    /// The unique indexes whose conflicts are handled.
    arbiters: Vec<Oid>,
    /// The partial indexes that are arbiters too if the parameters make the clause's WHERE repeat their predicates.
    candidates: Option<Box<Candidates>>,
    /// It has named none, so those that only a subtable has count too.
    takes_any: bool,
    /// A deferrable index comes after those. As in PostgreSQL, it is an error only for a row that gets that far.
    ends_in_deferrable: bool,
    /// `None` is DO NOTHING.
    update: Option<Upsert>,
}

struct Candidates {
    known: Vec<Expr>,
    /// Each with the conditions of its predicate.
    indexes: Vec<(Oid, Vec<Expr>)>,
}

struct Upsert {
    excluded: TableRow,
    set: Assignments,
    filter: Option<Expr>,
    access: Access,
    /// For the row that is there.
    checks: super::RowChecks,
    /// It is the first to read a WITH query that writes, which PostgreSQL would run only then.
    runs_writes: bool,
}

/// What one INSERT has done so far.
#[derive(Default)]
pub struct Progress {
    has_written: bool,
    /// Whether it has come to DO UPDATE before.
    has_met_conflict: bool,
}

impl OnConflict {
    pub fn bind(
        binder: &mut Binder<'_>,
        writer: &TableWriter,
        (written, target): (&Target, &TableRow),
        clause: &ast::OnConflictClause,
        returning: &crate::bind::Returning,
    ) -> Result<OnConflict> {
        if written.is_view() {
            return Err(Error::unsupported("ON CONFLICT in a view"));
        }
        let updates = clause.action() == OnConflictAction::OnconflictUpdate;
        let mut candidates = None;
        let arbiters: Vec<&Index> = match &clause.infer {
            Some(infer) if infer.conname.is_empty() => {
                inferred(binder, target, infer, &mut candidates)?
            }
            Some(infer) => {
                let index = named(target, &infer.conname)?;
                if !index.is_valid && binder.is_for_a_run() {
                    return Err(no_arbiter());
                }
                binder.note_usage(infer.location, || crate::bind::Usage::Arbiter(index.oid));
                vec![index]
            }
            None if updates => {
                let message = "ON CONFLICT DO UPDATE requires inference specification or \
                               constraint name";
                let error = Error::new(SqlState::SYNTAX_ERROR, message);
                return Err(error.with_hint("For example, ON CONFLICT (column_name)."));
            }
            None => target
                .table
                .valid_indexes()
                .filter(|it| it.unique || it.exclusion.is_some())
                .collect(),
        };
        if arbiters.iter().any(|it| it.exclusion.is_some()) {
            return Err(exclusion_as_arbiter());
        }
        let possible = candidates.iter().flat_map(|it| &it.indexes);
        let named =
            arbiters.iter().copied().chain(possible.filter_map(|it| target.table.index(it.0)));
        for id in named.filter(|_| clause.infer.is_some()).flat_map(|index| index.inputs()) {
            binder.require_select(target.table.oid, Some(id));
        }
        let usable = arbiters.iter().take_while(|index| index.timing() == Timing::NotDeferrable);
        let usable = Vec::from_iter(usable.map(|index| index.oid));
        let (ends_in_deferrable, arbiters) = (usable.len() < arbiters.len(), usable);
        let takes_any = clause.infer.is_none();
        let skip = OnConflict { takes_any, arbiters, candidates, ends_in_deferrable, update: None };
        if !updates {
            return Ok(skip);
        }
        binder.note_read(target.table.oid);
        let writes_mentioned = binder.writes_mentioned();
        let excluded = binder.add_table(&target.table, Some("excluded"));
        let mut set = Assignments::bind(binder, writer, written, target, &clause.target_list)?;
        set.checks = binder.row_checks(target, &[(UPDATE, RowAge::New), (SELECT, RowAge::Old)])?;
        let checks = binder.row_checks(target, &[(UPDATE, RowAge::Old), (SELECT, RowAge::Old)])?;
        set.forbid_moves();
        let filter = clause.where_clause.as_ref().map(|node| binder.condition(node, Clause::Where));
        let filter = filter.transpose()?;
        let mut slots = set.slots();
        checks.add_slots(&mut slots);
        filter.iter().for_each(|it| it.add_slots(&mut slots));
        slots.extend(returning.slots(target));
        let access =
            set.change.access | Access::read(columns_at(&target.table, target.columns_in(&slots)));
        let runs_writes = binder.writes_mentioned() > writes_mentioned;
        let update = Some(Upsert { excluded, set, filter, access, checks, runs_writes });
        Ok(OnConflict { update, ..skip })
    }

    /// That of its DO UPDATE.
    pub(super) fn event(&self) -> Option<super::trigger::Event<'_>> {
        self.update.as_ref().map(|upsert| upsert.set.change.event())
    }

    /// Inserts the row at `target` or resolves its conflict. If anything was written, says so
    /// and leaves it at `target`.
    pub(super) async fn write(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        writer: &TableWriter,
        tally: &mut super::Tally<'_>,
        progress: &mut Progress,
        buffers: &mut Buffers,
    ) -> Result<bool> {
        let target = tally.target;
        let Some(key) = self.holder(context, frame, writer, target).await? else {
            writer.insert(context, frame.row(target), buffers).await?;
            progress.has_written = true;
            return Ok(true);
        };
        let Some(upsert) = &self.update else { return Ok(false) };
        let rows = writer.table.rows;
        let access = writer.table.access_for(&target.table, upsert.access);
        let stored = context.kv.get(rows, &key, access, Sees::Everything).await.sql()?;
        let stored = stored.ok_or_else(|| Error::internal("an index entry has no row"))?;
        let is_first = !std::mem::replace(&mut progress.has_met_conflict, true);
        let table = writer.table.oid;
        if progress.has_written || frame.changed.is_shared(context.catalog(), table) {
            // A row that the statement added, or gave this key, was absent before it.
            let before =
                context.get_in(frame.snapshot.as_deref(), (rows, &key), Access::EXISTS).await;
            match (before?, frame.changed.contains(table, &key)) {
                (Some(_), false) => {}
                // The WITH query updated it under this very update, which is then dropped.
                (Some(_), true) if is_first && upsert.runs_writes => return Ok(false),
                _ => return Err(second_time()),
            }
        }
        if context.has_nested_writes()
            && !Box::pin(context.is_unchanged(frame.snapshot.as_deref(), (rows, &key))).await?
        {
            return Err(second_time());
        }
        let mut new = frame.row(target).to_vec();
        frame.row_mut(&upsert.excluded).swap_with_slice(&mut new);
        row::decode(&writer.table, &stored, access.reads(), frame.row_mut(target))?;
        // No expression of the statement's may see a row that the policies hide.
        upsert.checks.enforce(context, frame).await?;
        if let Some(filter) = &upsert.filter
            && !filter.holds(context, frame).await?
        {
            return Ok(false);
        }
        upsert.set.apply(context, frame, target, &mut new).await?;
        if !upsert
            .set
            .store_checked(context, frame, (writer, target), (&key, &stored), &mut new, buffers)
            .await?
        {
            return Ok(false);
        }
        tally.keep_old(frame);
        // Its `xmax`.
        frame[target.stored()] = 1.into();
        frame.row_mut(target).swap_with_slice(&mut new);
        frame.record_change(table, key)?;
        progress.has_written = true;
        Ok(true)
    }

    /// The key of the first row that the proposed one conflicts with.
    async fn holder(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        writer: &TableWriter,
        target: &TableRow,
    ) -> Result<Option<Vec<u8>>> {
        let mut ends_in_deferrable = self.ends_in_deferrable;
        let chosen = self.candidates.as_ref().map(|it| it.choose(context, frame, &self.arbiters));
        let chosen = chosen.transpose()?;
        let arbiters = chosen.as_ref().unwrap_or(&self.arbiters);
        for index in writer.indexes() {
            let (own, is_routed) = (&index.index, writer.table.oid != target.table.oid);
            let is_arbiter = match is_routed {
                false => arbiters.contains(&own.oid),
                true if self.takes_any && own.exclusion.is_some() => {
                    return Err(exclusion_as_arbiter());
                }
                true if self.takes_any => own.unique && own.is_valid,
                true => context
                    .catalog()
                    .lineage(&writer.table, own.oid)
                    .any(|it| arbiters.contains(&it.1)),
            };
            if !is_arbiter {
                continue;
            }
            ends_in_deferrable |= own.timing() != Timing::NotDeferrable;
            let holder = self.probe(context, frame, (writer, target), index).await?;
            if holder.is_some() {
                return Ok(holder);
            }
        }
        if ends_in_deferrable {
            let message = "ON CONFLICT does not support deferrable unique constraints/exclusion \
                               constraints as arbiters";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(None)
    }

    /// The key of the row that the proposed one conflicts with in `index`.
    async fn probe(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        (writer, target): (&TableWriter, &TableRow),
        index: &IndexWriter,
    ) -> Result<Option<Vec<u8>>> {
        let mut key = Vec::new();
        index.require_executable(context, frame.row(target))?;
        let entry = index.entry(context, frame.row(target), &[], &mut key)?;
        if entry.is_none_or(|entry| entry.uniqueness != Uniqueness::ByKey) {
            return Ok(None);
        }
        let is_row = index.index.entries == writer.table.rows;
        let access = match &self.update {
            Some(upsert) if is_row => PROBE | writer.table.access_for(&target.table, upsert.access),
            None if is_row => PROBE,
            _ => ENTRY_PROBE,
        };
        let found = context.kv.claim_new(index.index.entries, &key, access).await.sql()?;
        Ok(found.map(|entry| if is_row { key } else { row::pointer(&entry).to_vec() }))
    }
}

impl Candidates {
    /// All the arbiters of this run.
    fn choose(
        &self,
        context: &mut Context<'_>,
        frame: &Frame,
        certain: &[Oid],
    ) -> Result<Vec<Oid>> {
        let known = self.known.iter().map(|it| with_values(it, context, frame));
        let known = known.collect::<Result<Vec<_>>>()?;
        let chosen = self.indexes.iter().filter(|it| within(&it.1, &known)).map(|it| it.0);
        let all = Vec::from_iter(certain.iter().copied().chain(chosen));
        if all.is_empty() { Err(not_repeated()) } else { Ok(all) }
    }
}

fn has_parameter(expr: &Expr) -> bool {
    matches!(expr.kind, Kind::Parameter(_))
        || expr.as_apply().is_some_and(|it| it.1.iter().any(has_parameter))
}

/// With a constant for each parameter, and for each cast of one.
fn with_values(expr: &Expr, context: &mut Context<'_>, frame: &Frame) -> Result<Expr> {
    Ok(match expr.as_apply() {
        _ if !has_parameter(expr) => expr.clone(),
        _ if expr.slots().is_empty() && expr.is_pure() && !expr.is_volatile() => {
            Expr::constant(expr.eval(context, frame)?, expr.ty)
        }
        Some((op, operands)) => {
            let operands = operands.iter().map(|it| with_values(it, context, frame));
            Expr::apply(op.clone(), operands.collect::<Result<_>>()?, expr.ty)
        }
        None => expr.clone(),
    })
}

/// A dump or a change of type may have respelled an index's expressions.
fn within(some: &[Expr], all: &[Expr]) -> bool {
    some.iter().all(|expr| all.iter().any(|it| it == expr || it.is_equivalent(expr)))
}

fn not_repeated() -> Error {
    Error::unsupported("ON CONFLICT with a WHERE that does not repeat the index's predicate")
}

fn exclusion_as_arbiter() -> Error {
    Error::unsupported("an exclusion constraint as an arbiter of ON CONFLICT")
}

fn second_time() -> Error {
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    Error::new(SqlState::CARDINALITY_VIOLATION, message).with_hint(
        "Ensure that no rows proposed for insertion within the same command have duplicate \
         constrained values.",
    )
}

fn named<'a>(target: &'a TableRow, name: &str) -> Result<&'a Index> {
    let table = &target.table;
    let found = table.indexes.iter().find(|index| index.constraint.is_some() && index.name == name);
    found.ok_or_else(|| {
        if table.constraint_names().any(|other| other == name) {
            let message = "constraint in ON CONFLICT clause has no associated index";
            return Error::new(SqlState::WRONG_OBJECT_TYPE, message);
        }
        let message = format!("constraint \"{name}\" for table \"{}\" does not exist", table.name);
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

/// The unique indexes on just these columns and expressions, in any order. A partial one counts
/// if the clause's WHERE repeats each condition of its predicate.
fn inferred<'a>(
    binder: &mut Binder<'_>,
    target: &'a TableRow,
    infer: &ast::InferClause,
    candidates: &mut Option<Box<Candidates>>,
) -> Result<Vec<&'a Index>> {
    let table = &target.table;
    let column = |position: usize| Expr::slot(target.slot(position), table.columns[position].ty);
    let mut wanted = Vec::new();
    for element in each!(IndexElem in infer.index_elems) {
        if element.ordering() != ast::SortByDir::SortbyDefault
            || element.nulls_ordering() != ast::SortByNulls::SortbyNullsDefault
        {
            let message = "ASC, DESC and NULLS FIRST or LAST are not allowed in ON CONFLICT clause";
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        wanted.push(match (&element.expr, binder.as_seen(table).position_of(&element.name)) {
            (None, Some(position)) => column(position),
            (None, None) => {
                let message = format!("column \"{}\" does not exist", element.name);
                return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
            }
            (Some(_), _) => binder.expr(tree::given(element.expr.as_deref())?, Clause::Index)?,
        });
    }
    let mut known = Vec::new();
    if let Some(node) = &infer.where_clause {
        known = binder.arbiter_condition(node)?.conjuncts();
    }
    let (mut arbiters, mut undecided) = (Vec::new(), Vec::new());
    for index in table.valid_indexes().filter(|index| index.unique) {
        let parts = index.parts.iter().map(|part| match &part.source {
            PartSource::Column(id) => Ok(column(table.position(*id))),
            PartSource::Expression(formula) => binder.formula(&formula.sql, target, Clause::Index),
        });
        let parts: Vec<Expr> = parts.collect::<Result<_>>()?;
        let mut conditions = Vec::new();
        if let Some(predicate) = &index.predicate {
            conditions = binder.formula(&predicate.sql, target, Clause::Index)?.conjuncts();
        }
        if !within(&parts, &wanted) || !within(&wanted, &parts) {
            continue;
        }
        if within(&conditions, &known) {
            arbiters.push(index);
        } else if known.iter().any(|own| conditions.iter().any(|it| it.reads_any(&own.slots()))) {
            undecided.push((index.oid, conditions));
        }
    }
    if !undecided.is_empty() && known.iter().any(has_parameter) {
        *candidates = Some(Box::new(Candidates { known, indexes: undecided }));
        return Ok(arbiters);
    }
    if arbiters.is_empty() && !undecided.is_empty() {
        return Err(not_repeated());
    }
    // A dump creates a function before the index that its body needs.
    if arbiters.is_empty() && binder.is_for_a_run() {
        return Err(no_arbiter());
    }
    Ok(arbiters)
}

fn no_arbiter() -> Error {
    let message =
        "there is no unique or exclusion constraint matching the ON CONFLICT specification";
    Error::new(SqlState::INVALID_COLUMN_REFERENCE, message)
}
