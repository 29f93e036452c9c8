//! ALTER COLUMN TYPE. All the columns that one statement retypes change at once, so that a constraint
//! between two of them never sees one changed without the other.
//!
//! A table's formulas are kept as text, whose literals take their types from the columns beside them.
//! So, as in PostgreSQL, each is first spelled with the types that it had, and then defined again.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type, Typmod, cast};

use super::column::{admit_column_type, collation_name, require_identity_type};
use super::constraint::admit_types;
use super::dependency::Object;
use super::editor::Editor;
use super::formula::parse_expression;
use super::index::require_ordered;
use super::job::{Fill, Job, Task};
use crate::bind::{Clause, require_collatable};
use crate::catalog::{Check, Column, ColumnDefault, ForeignKey, Formula, Oid, PartSource, Table};
use crate::expr::{Expr, Op, Slot};
use crate::system::{admit_class, spelling};
use crate::tree;

/// Those that a time has if its type does not say.
const SECOND_DIGITS: u32 = 6;

impl Editor<'_, '_> {
    pub fn retype(&mut self, oid: Oid, commands: &[&ast::AlterTableCmd]) -> Result<()> {
        self.change_table(oid, |table| {
            let ids = Vec::from_iter(
                commands
                    .iter()
                    .filter_map(|it| Some(table.columns[table.position_of(&it.name)?].id)),
            );
            table.indexes.retain(|it| {
                it.sort_key_version.is_none() || !it.inputs().any(|id| ids.contains(&id))
            });
        });
        let old = self.table(oid);
        let mut changes = Vec::new();
        for command in commands {
            let Some(NodeEnum::ColumnDef(definition)) = tree::inner(&command.def) else {
                return tree::given(None);
            };
            let position = old.require(&command.name)?;
            let new = self.retyped(&old, &old.columns[position], definition)?;
            changes.push((position, new, definition.raw_default.as_deref()));
        }
        changes.sort_by_key(|change| change.0);
        let fill = self.conversions(&old, &changes)?;
        let rewritten = BTreeSet::from_iter(fill.values.iter().map(|it| old.columns[it.0].id));
        self.change_table(oid, |table| {
            changes.iter().for_each(|(position, new, _)| table.columns[*position] = new.clone());
            for &id in &rewritten {
                let column = table.column_mut(id);
                (column.missing, column.has_former_labels) = (None, false);
            }
        });
        for (position, new, _) in &changes {
            self.convert_default(&old, *position)
                .map_err(|e| uncastable(e, "default for ", new))?;
        }
        let changed: BTreeSet<_> = changes.iter().map(|change| change.1.id).collect();
        self.redefine_rules(&old, &changed)?;
        self.renew_foreign_keys(oid, &changed)?;
        // A formula may compute otherwise with a wider integer.
        let is_widened =
            |it: &&(usize, Column, _)| it.1.ty.is_integer() && it.1.ty != old.columns[it.0].ty;
        let widened = BTreeSet::from_iter(changes.iter().filter(is_widened).map(|it| it.1.id));
        let table = self.table(oid);
        if rewritten.is_empty() {
            for index in table.buildable() {
                let is_due = match index.is_valid {
                    true => !index.formulas().all(|it| self.only_compares(&table, it, &widened)),
                    // PostgreSQL rewrites the table for a wider integer, and so builds them all.
                    false => !widened.is_empty() || index.inputs().any(|id| changed.contains(&id)),
                };
                if is_due {
                    self.rebuild(oid, index.oid)?;
                }
            }
        } else {
            self.revive_indexes(oid, |_| true);
            self.rewrite(oid, Some(fill))?;
        }
        self.recheck(oid, &rewritten, &widened)
    }

    /// The new values of those columns whose stored ones will not do.
    fn conversions(
        &self,
        old: &Arc<Table>,
        changes: &[(usize, Column, Option<&Node>)],
    ) -> Result<Box<Fill>> {
        let mut binder = self.binder();
        let (row, mut values) = (binder.add_table(old, None), Vec::new());
        for (position, new, using) in changes {
            let expr = binder.guarded(|it| {
                let expr =
                    it.expr(using.unwrap_or(&tree::column_ref(&new.name)), Clause::Transform)?;
                it.assign(expr, new).map_err(|error| uncastable(error, "", new))
            })?;
            let indexed = old.indexes.iter().flat_map(|index| index.formulas());
            let mut formulas = indexed.chain(old.checks.iter().map(|check| &check.condition));
            let column = &old.columns[*position];
            if new.domain.is_some()
                || !holds_as_is(column, new.ty, new.typmod)
                || !is_as_stored(&expr, column, row.slot(*position))
                || column.collation != new.collation
                    && formulas.any(|formula| formula.columns.contains(&new.id))
            {
                values.push((*position, binder.in_domain(expr, new.domain)?));
            }
        }
        Ok(Box::new(Fill { values, conformed: Vec::new(), row, shape: binder.finish()?.shape }))
    }

    /// Whether a formula does nothing with these columns but compare them, and so minds neither their width nor their labels.
    pub(super) fn only_compares(
        &self,
        table: &Arc<Table>,
        formula: &Formula,
        columns: &BTreeSet<ColumnId>,
    ) -> bool {
        let mut used = formula.columns.iter().filter(|id| columns.contains(id)).peekable();
        used.peek().is_none() || {
            let mut binder = self.binder();
            let row = binder.add_table(table, None);
            binder.formula(&formula.sql, &row, Clause::Index).is_ok_and(|expr| {
                used.all(|&id| {
                    expr.only_tests(&Expr::slot(row.slot(table.position(id)), table.column(id).ty))
                })
            })
        }
    }

    fn retyped(&self, table: &Table, old: &Column, definition: &ast::ColumnDef) -> Result<Column> {
        let (ty, typmod) = self.column_type(definition)?;
        if old.generation().is_some() && definition.raw_default.is_some() {
            let message = "cannot specify USING when altering type of generated column";
            return Err(Error::new(SqlState::INVALID_COLUMN_DEFINITION, message));
        }
        self.admit_retyping(table, old, ty)?;
        let (collation, domain) = self.collation_and_domain(definition, ty)?;
        Ok(Column { ty, typmod, collation, domain, ..old.clone() })
    }

    /// A formula of the table as it was, with its types written out. A bare literal is of type `bare`.
    fn with_old_types(
        &self,
        old: &Arc<Table>,
        formula: &Formula,
        bare: (Type, Typmod),
    ) -> Result<Node> {
        parse_expression(&spelling::typed(self.context, old, &formula.sql, bare))
    }

    fn convert_default(&mut self, old: &Arc<Table>, position: usize) -> Result<()> {
        let (column, table) = (&old.columns[position], self.table(old.oid));
        let (bare, new) = ((column.ty, column.typmod), &table.columns[position]);
        let default = match &column.default {
            Some(ColumnDefault::Expression(formula)) => {
                self.default(old.oid, position, &self.with_old_types(old, formula, bare)?)?
            }
            Some(ColumnDefault::Generated(formula)) => {
                let node = self.with_old_types(old, formula, bare)?;
                let (formula, _) =
                    self.column_formula(&table, position, &node, Clause::Generated)?;
                Some(ColumnDefault::Generated(formula))
            }
            Some(ColumnDefault::Sequence(sequence)) => {
                return self.binder().assign(Expr::nextval(*sequence, false), new).map(drop);
            }
            Some(ColumnDefault::Identity { sequence, .. }) => {
                self.change_sequence(*sequence, |own| super::sequence::retype(own, new.ty));
                return Ok(());
            }
            None => return Ok(()),
        };
        self.change_table(old.oid, |table| table.columns[position].default = default);
        Ok(())
    }

    /// The checks and indexes that compute with these columns must pass as if they were new.
    fn redefine_rules(&mut self, old: &Arc<Table>, columns: &BTreeSet<ColumnId>) -> Result<()> {
        let is_affected =
            |formula: &&mut Formula| formula.columns.iter().any(|id| columns.contains(id));
        let (table, bare) = (self.table(old.oid), |ty| (ty, Typmod::NONE));
        let mut new = Table::clone(&table);
        for formula in new.checks.iter_mut().map(|check| &mut check.condition).filter(is_affected) {
            let node = self.with_old_types(old, formula, bare(Type::Bool))?;
            *formula = self.check_condition(&table, &node)?;
        }
        for index in &mut new.indexes {
            for part in &mut index.parts {
                let ty = match &mut part.source {
                    PartSource::Column(id) if columns.contains(id) => {
                        let (old, new) = (old.column(*id), table.column(*id));
                        part.collation = kept_collation(part.collation.take(), old, new)?;
                        new.ty
                    }
                    PartSource::Expression(formula) if is_affected(&formula) => {
                        let node = self.with_old_types(old, formula, bare(Type::Text))?;
                        let (redefined, ty) = self.index_expression(&table, &node)?;
                        *formula = redefined;
                        ty
                    }
                    _ => continue,
                };
                admit_class(index.method, part.class.as_deref(), ty, |it| self.has_extension(it))?;
            }
            for formula in index.predicate.iter_mut().filter(is_affected) {
                let node = self.with_old_types(old, formula, bare(Type::Bool))?;
                *formula = self.index_predicate(&table, &node)?;
            }
        }
        // PostgreSQL makes them anew, constraints first, and ON CONFLICT goes by their age.
        new.indexes.sort_by_key(|index| {
            index.inputs().any(|id| columns.contains(&id)).then_some(index.constraint.is_none())
        });
        self.change_table(old.oid, |table| *table = new);
        Ok(())
    }

    /// PostgreSQL makes those on these columns anew, and keys act by their age.
    fn renew_foreign_keys(&mut self, oid: Oid, columns: &BTreeSet<ColumnId>) -> Result<()> {
        let is_affected =
            |table, ids: &[ColumnId]| table == oid && ids.iter().any(|id| columns.contains(id));
        let all = self
            .catalog
            .tables()
            .flat_map(|table| table.foreign_keys.iter().map(|key| (key, table.oid)));
        let affected = all.filter(|(key, child)| {
            is_affected(*child, &key.columns) || is_affected(key.parent, &key.parent_columns)
        });
        // A pending check names its key.
        let affected = affected.filter(|it| !self.context.state.duties.wait_on(it.1));
        for (old, child) in BTreeSet::from_iter(affected.map(|it| (it.0.oid, it.1))) {
            let new = self.catalog.new_oid()?;
            self.permitted.insert(child);
            self.relink(child, old, new);
            self.change_table(child, |table| {
                let key = table.foreign_keys.extract_if(.., |it| it.oid == old).next();
                table.foreign_keys.extend(key.map(|key| ForeignKey { oid: new, ..key }));
            });
        }
        Ok(())
    }

    fn admit_retyping(&self, table: &Table, column: &Column, ty: Type) -> Result<()> {
        admit_column_type(&column.name, ty)?;
        if let Some(ColumnDefault::Identity { .. }) = column.default {
            require_identity_type(ty)?;
        }
        let mut parts = table.indexes.iter().flat_map(|index| &index.parts);
        if parts.any(|part| part.column() == Some(column.id)) {
            require_ordered(ty)?;
        }
        for (dependent, _) in Object::Column(table.oid, column.id).dependents(&self.catalog) {
            let user = match dependent {
                Object::Column(other, _) if other != table.oid => continue,
                Object::View(_) | Object::Table(_) => "a view or rule",
                Object::Column(..) => "a generated column",
                Object::Policy(..) => "a policy",
                Object::Trigger(..) => "a trigger",
                Object::Routine(_) => "a function or procedure",
                _ => continue,
            };
            let message = format!("cannot alter type of a column used by {user}");
            let detail =
                format!("{} depends on column \"{}\"", self.describe(dependent), column.name);
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_detail(detail));
        }
        Ok(())
    }

    /// Has the constraints on some columns checked again, as far as their values have changed or their width may matter.
    fn recheck(
        &mut self,
        oid: Oid,
        rewritten: &BTreeSet<ColumnId>,
        widened: &BTreeSet<ColumnId>,
    ) -> Result<()> {
        let table = &self.table(oid);
        let is_rewritten = |ids: &[ColumnId]| ids.iter().any(|id| rewritten.contains(id));
        for Check { oid: check, condition, .. } in table.checks.iter().filter(|it| it.validated) {
            if is_rewritten(&condition.columns) || !self.only_compares(table, condition, widened) {
                self.jobs.push(Job { table: oid, task: Task::Check(*check) });
            }
        }
        let is_affected =
            |ids: &[ColumnId]| is_rewritten(ids) || ids.iter().any(|id| widened.contains(id));
        let own = table.foreign_keys.iter().filter(|key| is_affected(&key.columns));
        let theirs = self.catalog.references_to(oid).filter(|it| is_affected(&it.1.parent_columns));
        for (child, key) in own.map(|key| (table, key)).chain(theirs) {
            admit_types(child, key, self.catalog.table(key.parent))?;
            let job = Job { table: child.oid, task: Task::ForeignKey(key.oid) };
            let may_differ = child.oid == oid && is_rewritten(&key.columns)
                || key.parent == oid && is_rewritten(&key.parent_columns);
            self.jobs.extend((key.validated && may_differ).then_some(job));
        }
        Ok(())
    }
}

/// Whether every value of a column is, byte for byte, a value of the new type.
fn holds_as_is(old: &Column, ty: Type, typmod: Typmod) -> bool {
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar);
    if is_text(old.ty) && is_text(ty) {
        let fits = |new| old.typmod.characters().is_some_and(|old| old <= new);
        return typmod.characters().is_none_or(fits);
    }
    if old.ty.is_integer() && ty.is_integer() {
        return cast::is_relabel(old.ty, ty);
    }
    let is_wider = match ty {
        Type::Numeric => (old.typmod.precision_and_scale().zip(typmod.precision_and_scale()))
            .is_some_and(|(old, new)| old.0 <= new.0 && old.1 == new.1),
        Type::Timestamp | Type::Timestamptz | Type::Time | Type::Timetz => {
            typmod.second_digits() >= old.typmod.second_digits().or(Some(SECOND_DIGITS))
        }
        _ => false,
    };
    old.ty == ty && (typmod == old.typmod || typmod.is_none() || is_wider)
}

/// Whether `expr` is the column in `slot`, through nothing but such conversions.
fn is_as_stored(expr: &Expr, old: &Column, slot: Slot) -> bool {
    match expr.as_apply() {
        Some((&Op::Cast { to, .. }, [inner])) => {
            holds_as_is(old, to, Typmod::NONE) && is_as_stored(inner, old, slot)
        }
        Some((&Op::Fit { ty, typmod, .. }, [inner])) => {
            holds_as_is(old, ty, typmod) && is_as_stored(inner, old, slot)
        }
        _ => expr.as_slot() == Some(slot),
    }
}

fn uncastable(error: Error, what: &str, column: &Column) -> Error {
    if error.state != SqlState::DATATYPE_MISMATCH {
        return error;
    }
    let (name, ty) = (&column.name, column.ty);
    let message = format!("{what}column \"{name}\" cannot be cast automatically to type {ty}");
    let error = Error::new(SqlState::DATATYPE_MISMATCH, message);
    match what {
        "" => error.with_hint(format!("You might need to specify \"USING {name}::{ty}\".")),
        _ => error,
    }
}

/// An index follows its column's collation unless it has named another, which must suit the new type.
fn kept_collation(named: Option<String>, old: &Column, new: &Column) -> Result<Option<String>> {
    let Some(name) = named.filter(|name| name != collation_name(old)) else { return Ok(None) };
    require_collatable(new.ty)?;
    Ok((name != collation_name(new)).then_some(name))
}
