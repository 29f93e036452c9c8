//! SELECT: its clauses, and the order in which they take effect.

use std::collections::BTreeSet;

use rookery_syntax::ast::{
    self, LimitOption, Node, NodeEnum, SelectStmt, SetOperation, SortByDir, SortByNulls, a_const,
};
use rookery_value::key::Order;
use rookery_value::{Error, Result, SqlState, Type};

use super::call::expand;
use super::output::refuse_if_too_wide;
use super::scope::{Item, Lockable};
use super::{Binder, Clause, Located, fault};
use crate::expr::{Expr, Slot, SlotSet};
use crate::plan::{Limit, Output, Query, Relation, SortKey, Stage};
use crate::system::Names;
use crate::tree::{self, each};

/// One SELECT counts as this many levels of depth, and as this many nodes of work.
const SELECT_DEPTH: usize = 6;
const SELECT_WORK: usize = 200;

/// A query that is bound and not yet planned.
pub(super) struct Select {
    pub relation: Relation,
    pub outputs: Vec<Output>,
    pub lockable: Lockable,
}

/// What a SELECT makes of its rows once they are filtered.
#[derive(Default)]
pub(super) struct Projection {
    pub outputs: Vec<Output>,
    pub order: Vec<SortKey>,
    /// The keys of DISTINCT ON.
    pub distinct_on: Vec<Expr>,
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &SelectStmt) -> Result<Select> {
        if select.into_clause.is_some() {
            return fault(SqlState::SYNTAX_ERROR, -1, "SELECT ... INTO is not allowed here");
        }
        self.select_at(select, false)
    }

    pub(super) fn select_at(&mut self, select: &SelectStmt, is_top: bool) -> Result<Select> {
        self.nested(SELECT_DEPTH, SELECT_WORK, |binder| {
            binder.in_new_scope(|binder| {
                binder.with_queries(select.with_clause.as_ref(), select, is_top)?;
                binder.scope_mut().matches_keys =
                    !(select.group_clause.is_empty() && select.distinct_clause.is_empty());
                binder.scope_mut().has_grouping_sets =
                    each!(GroupingSet in select.group_clause).next().is_some();
                let (relation, outputs) = binder.body(select)?;
                Ok(binder.clauses(select, relation, outputs)?.after(binder.take_round()))
            })
        })
    }

    /// Gives the slots of outer queries that it reads too.
    pub(super) fn plan_select(&mut self, select: Select) -> (Query, SlotSet) {
        let Select { relation, outputs, .. } = select;
        let exprs = || outputs.iter().map(|output| &output.expr);
        let is_volatile_within = self.has_volatile_with
            || relation.is_volatile()
            || exprs().any(|it| it.is_volatile() && it.has_subquery());
        let (plan, free) = self.plan_for(relation, exprs(), false);
        (Query { plan, outputs, is_volatile_within }, free)
    }

    /// The rows that WHERE is applied to, and the select list.
    fn body(&mut self, select: &SelectStmt) -> Result<(Relation, Vec<Output>)> {
        let (body, name, refusal) = match select.op() {
            SetOperation::SetopNone | SetOperation::Undefined if select.values_lists.is_empty() => {
                let outer = self.lock_names(&select.locking_clause);
                let relation = self.bind_from_list(&select.from_clause)?;
                self.authority.locked = outer;
                self.name_windows(&select.window_clause)?;
                return Ok((
                    relation.unwrap_or_else(Relation::unit),
                    self.select_list(&select.target_list)?,
                ));
            }
            SetOperation::SetopNone | SetOperation::Undefined => {
                (self.values(&select.values_lists)?, "*VALUES*", "cannot be applied to VALUES")
            }
            _ => (self.set_operation(select)?, "", "is not allowed with UNION/INTERSECT/EXCEPT"),
        };
        let refuses = name.is_empty() || !select.locking_clause.is_empty();
        let lockable = if refuses { Lockable::Refused(refusal) } else { Lockable::default() };
        let columns = body.outputs.clone();
        self.add_item(Item { name: name.to_owned(), columns, lockable, ..Item::default() })?;
        Ok((body.relation, body.outputs))
    }

    fn clauses(
        &mut self,
        select: &SelectStmt,
        from: Relation,
        outputs: Vec<Output>,
    ) -> Result<Select> {
        let filter = self.optional_condition(select.where_clause.as_deref(), Clause::Where)?;
        let having = self.optional_condition(select.having_clause.as_deref(), Clause::Having)?;
        for keys in [&select.sort_clause, &select.group_clause, &select.distinct_clause] {
            refuse_if_too_wide(keys.len())?;
        }
        let mut projection = Projection { outputs, ..Projection::default() };
        self.tell_volatile_outputs_apart(select, &mut projection.outputs)?;
        let group_by =
            self.group_by(&select.group_clause, select.group_distinct, &mut projection.outputs)?;
        for sort in each!(SortBy in select.sort_clause) {
            let node = tree::given(sort.node.as_deref())?;
            let expr = self.key(node, Clause::OrderBy, "ORDER BY", &mut projection.outputs)?;
            projection.order.push(sort_key(expr, sort, self.names())?);
        }
        let is_distinct = !select.distinct_clause.is_empty();
        self.distinct(&select.distinct_clause, &mut projection)?;

        let is_grouped = !select.group_clause.is_empty()
            || having.is_some()
            || !self.scope().groupings.is_empty()
            || !self.scope().aggregates.is_empty();
        let refusal = self.locking_refusal(select, is_grouped);
        let mut relation = from.filter(filter);
        if is_grouped {
            relation = self.group(relation, group_by, having, &mut projection)?;
        }
        relation = self.apply_windows(relation)?;
        // Under DISTINCT ON and ORDER BY, each row that is kept gives its whole set, if no key needs it sooner.
        let expands_last = !projection.distinct_on.is_empty()
            && !select.sort_clause.is_empty()
            && !projection.order.iter().any(|key| self.scope().reads_set(&key.expr));
        let sets = std::mem::take(&mut self.scope_mut().sets);
        let (early, late) = if expands_last { (Vec::new(), sets) } else { (sets, Vec::new()) };
        let (relation, ties) =
            self.arrange(expand(relation, early), is_distinct, &mut projection)?;
        let mut relation = expand(relation, late);
        let lockable = refusal.map_or_else(|| self.lockable(), Lockable::Refused);
        if !select.locking_clause.is_empty() {
            let claims = self.claims(&select.locking_clause, refusal)?;
            let unchanged = self.unless_changed(&claims)?;
            relation = relation.then(Stage::Lock(claims));
            if unchanged.is_some() {
                relation = relation
                    .compute(self.pin_outputs(&mut projection.outputs, Expr::is_volatile))
                    .filter(unchanged);
            }
        }
        let offset = self.row_count(select.limit_offset.as_deref(), Clause::Offset, &relation)?;
        let count = self.row_count(select.limit_count.as_deref(), Clause::Limit, &relation)?;
        if offset.is_some() {
            // As in PostgreSQL, a row that is skipped can fail.
            let is_computed = |it: &Expr| {
                it.is_volatile()
                    || it.as_apply().is_some() && !it.ty.is_row() && !it.slots().is_empty()
            };
            relation = relation.compute(self.pin_outputs(&mut projection.outputs, is_computed));
        }
        if offset.is_some() || count.is_some() {
            let ties =
                if select.limit_option() == LimitOption::WithTies { ties } else { Vec::new() };
            relation = relation.then(Stage::Limit(Box::new(Limit { offset, count, ties })));
        }
        Ok(Select { relation, outputs: projection.outputs, lockable })
    }

    /// Keys that compute the same are computed once. But as in PostgreSQL, volatile outputs that are
    /// each a key in their own right are each computed, and under DISTINCT all of them are.
    fn tell_volatile_outputs_apart(
        &mut self,
        select: &SelectStmt,
        outputs: &mut [Output],
    ) -> Result<()> {
        let mut keys =
            BTreeSet::from_iter((0..outputs.len()).filter(|&at| outputs[at].expr.is_volatile()));
        if keys.len() > 1 && select.distinct_clause.is_empty() {
            let mut named = self.outputs_grouped_by(&select.group_clause, outputs)?;
            for sort in each!(SortBy in select.sort_clause) {
                let node = tree::given(sort.node.as_deref())?;
                named.extend(self.output_meant(node, Clause::OrderBy, "ORDER BY", outputs)?);
            }
            keys = &keys & &named;
        }
        self.tell_outputs_apart(&keys, outputs)
    }

    /// Keys are told by their expressions, so of those among `keys` that are alike, the later are wrapped.
    pub(super) fn tell_outputs_apart(
        &mut self,
        keys: &BTreeSet<usize>,
        outputs: &mut [Output],
    ) -> Result<()> {
        for &later in keys {
            if keys.range(..later).any(|&earlier| outputs[earlier].expr == outputs[later].expr) {
                let expr = self.known(outputs[later].expr.clone())?;
                let (typmod, always) =
                    (expr.typmod, Expr::constant((later as i64).into(), Type::Int8));
                outputs[later].expr = expr.unless_null(always).with_typmod(typmod);
            }
        }
        Ok(())
    }

    fn optional_condition(&mut self, node: Option<&Node>, clause: Clause) -> Result<Option<Expr>> {
        node.map(|node| self.condition(node, clause)).transpose()
    }

    /// An item of ORDER BY, GROUP BY or DISTINCT ON: an output's name or number, or an expression.
    pub(super) fn key(
        &mut self,
        node: &Node,
        clause: Clause,
        title: &str,
        outputs: &mut [Output],
    ) -> Result<Expr> {
        let Some(position) = self.output_meant(node, clause, title, outputs)? else {
            return self.in_clause(clause, |binder| binder.typed(node));
        };
        outputs[position].expr = self.known(outputs[position].expr.clone())?;
        Ok(outputs[position].expr.clone())
    }

    /// The place of the output that such an item names or numbers, if it does.
    pub(super) fn output_meant(
        &self,
        node: &Node,
        clause: Clause,
        title: &str,
        outputs: &[Output],
    ) -> Result<Option<usize>> {
        Ok(match &node.node {
            Some(NodeEnum::AConst(ast::AConst { val, location, .. })) => {
                let Some(a_const::Val::Ival(ast::Integer { ival })) = val else {
                    let message = format!("non-integer constant in {title}");
                    return fault(SqlState::SYNTAX_ERROR, *location, message);
                };
                if !(1..=outputs.len() as i32).contains(ival) {
                    let message = format!("{title} position {ival} is not in select list");
                    return fault(SqlState::INVALID_COLUMN_REFERENCE, *location, message);
                }
                Some(*ival as usize - 1)
            }
            Some(NodeEnum::ColumnRef(reference)) if reference.fields.len() == 1 => {
                let name = tree::names(&reference.fields).pop().unwrap_or_default();
                let is_input = || self.scope().all_columns().any(|column| column.name == name);
                match clause == Clause::GroupBy && is_input() {
                    true => None,
                    false => output_named(outputs, name, title).at(reference.location)?,
                }
            }
            _ => None,
        })
    }

    fn distinct(&mut self, nodes: &[Node], projection: &mut Projection) -> Result<()> {
        let Projection { outputs, order, distinct_on } = projection;
        for node in nodes.iter().filter(|node| node.node.is_some()) {
            distinct_on.push(comparable(self.key(
                node,
                Clause::OrderBy,
                "DISTINCT ON",
                outputs,
            )?)?);
        }
        if nodes.is_empty() {
            return Ok(());
        }
        if distinct_on.is_empty() {
            self.resolve_outputs(outputs, &[])?;
            outputs.iter().try_for_each(|output| comparable(output.expr.clone()).map(drop))?;
            let is_shown = |key: &&SortKey| outputs.iter().any(|output| output.expr == key.expr);
            let Some(stray) = order.iter().find(|key| !is_shown(key)) else { return Ok(()) };
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            return fault(SqlState::INVALID_COLUMN_REFERENCE, stray.expr.location, message);
        }
        let leading = order.iter().take_while(|key| distinct_on.contains(&key.expr)).count();
        for expr in distinct_on.iter() {
            if order[..leading].iter().any(|key| key.expr == *expr) {
                continue;
            }
            if order.iter().skip(leading).any(|key| !distinct_on.contains(&key.expr)) {
                let message =
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
                return fault(SqlState::INVALID_COLUMN_REFERENCE, expr.location, message);
            }
            order.push(SortKey { expr: expr.clone(), order: Order::ASCENDING });
        }
        Ok(())
    }

    /// Applies DISTINCT and ORDER BY. Gives also what the rows are then sorted by.
    fn arrange(
        &mut self,
        relation: Relation,
        is_distinct: bool,
        projection: &mut Projection,
    ) -> Result<(Relation, Vec<Expr>)> {
        let is_plainly_distinct = is_distinct && projection.distinct_on.is_empty();
        let sorted_by = |projection: &Projection| -> Vec<Expr> {
            projection.order.iter().map(|key| key.expr.clone()).collect()
        };
        let shown = |projection: &Projection| -> Vec<Expr> {
            projection.outputs.iter().map(|output| output.expr.clone()).collect()
        };
        let mut keys = if is_plainly_distinct { shown(projection) } else { sorted_by(projection) };
        let mut relation = relation.compute(self.pin(&mut keys, projection, |_| false));
        if is_plainly_distinct {
            relation = relation.then(Stage::Distinct(keys));
        }
        if !projection.order.is_empty() {
            relation = relation.then(Stage::Sort(self.collated_order(&projection.order)?));
        }
        if !projection.distinct_on.is_empty() {
            relation = relation.then(Stage::Distinct(projection.distinct_on.clone()));
        }
        Ok((relation, sorted_by(projection)))
    }

    /// Keys are computed wherever they are used, except those that would cost much or come out
    /// differently. This moves those to slots, unless they are `spared`, and gives what to fill the slots with.
    pub(super) fn pin(
        &mut self,
        keys: &mut [Expr],
        projection: &mut Projection,
        spared: impl Fn(&Expr) -> bool,
    ) -> Vec<(Slot, Expr)> {
        let mut pinned = Vec::new();
        for position in 0..keys.len() {
            let key = keys[position].clone();
            if (key.is_volatile() || !key.is_pure()) && !spared(&key) {
                let slot = self.new_slot();
                let uses = keys.iter_mut().chain(projection.exprs_mut());
                uses.filter(|expr| **expr == key).for_each(|expr| *expr = expr.in_slot(slot));
                pinned.push((slot, key));
            }
        }
        pinned
    }

    /// Moves some outputs to slots, so that they are also computed for rows that a later stage drops.
    fn pin_outputs(
        &mut self,
        outputs: &mut [Output],
        which: impl Fn(&Expr) -> bool,
    ) -> Vec<(Slot, Expr)> {
        let pin = |expr: &mut Expr| {
            let slot = self.new_slot();
            (slot, std::mem::replace(expr, expr.in_slot(slot)))
        };
        outputs.iter_mut().map(|it| &mut it.expr).filter(|it| which(it)).map(pin).collect()
    }

    fn row_count(
        &mut self,
        node: Option<&Node>,
        clause: Clause,
        rows: &Relation,
    ) -> Result<Option<Expr>> {
        let Some(node) = node else { return Ok(None) };
        let expr = self.expr(node, clause)?;
        if expr.reads_any(&rows.defines()) {
            let message = format!("argument of {} must not contain variables", clause.name());
            return fault(SqlState::INVALID_COLUMN_REFERENCE, expr.location, message);
        }
        self.demand(expr, Type::Int8, clause.name()).map(Some)
    }
}

impl Projection {
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let outputs = self.outputs.iter_mut().map(|output| &mut output.expr);
        outputs.chain(self.order.iter_mut().map(|key| &mut key.expr)).chain(&mut self.distinct_on)
    }
}

fn output_named(outputs: &[Output], name: &str, title: &str) -> Result<Option<usize>> {
    let Some(first) = outputs.iter().position(|output| output.name == name) else {
        return Ok(None);
    };
    if outputs.iter().any(|other| other.name == name && other.expr != outputs[first].expr) {
        return Err(Error::new(
            SqlState::AMBIGUOUS_COLUMN,
            format!("{title} \"{name}\" is ambiguous"),
        ));
    }
    Ok(Some(first))
}

pub(super) fn sort_key(expr: Expr, sort: &ast::SortBy, names: Names<'_, '_>) -> Result<SortKey> {
    let symbol = names.operator(&tree::names(&sort.use_op)).at(sort.location)?;
    let descending = match (sort.sortby_dir(), symbol) {
        (SortByDir::SortbyDesc, _) | (_, Some(">")) => true,
        (_, None | Some("<")) => false,
        (_, Some(operator @ ("*<" | "*>" | "~<~" | "~>~"))) => {
            return Err(Error::unsupported(format!("ordering by the operator {operator}")));
        }
        (_, Some(operator)) => {
            let message = format!("operator {operator} is not a valid ordering operator");
            return fault(SqlState::WRONG_OBJECT_TYPE, sort.location, message);
        }
    };
    let nulls_first = match sort.sortby_nulls() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    if !expr.ty.is_ordered() {
        let message = format!("could not identify an ordering operator for type {}", expr.ty);
        return fault(SqlState::UNDEFINED_FUNCTION, expr.location, message);
    }
    Ok(SortKey { expr, order: Order { descending, nulls_first } })
}

/// Passes an expression that rows can be grouped by.
pub(super) fn comparable(expr: Expr) -> Result<Expr> {
    if !expr.ty.is_ordered() {
        let message = format!("could not identify an equality operator for type {}", expr.ty);
        return fault(SqlState::UNDEFINED_FUNCTION, expr.location, message);
    }
    Ok(expr)
}
