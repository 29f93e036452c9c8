//! The FROM clause.

use std::ops::Range;

use rookery_function::is_set_returning;
use rookery_syntax::ast::{self, Alias, JoinExpr, JoinType, Node, NodeEnum, RangeFunction};
use rookery_value::{Error, Result, SqlState, Type};

use super::output::name_of;
use super::record::makes_records;
use super::scope::{Item, Lockable, RowType, only};
use super::select::Select;
use super::{Binder, Clause, fault};
use crate::expr::{Collation, Expr, Op};
use crate::plan::{Expansion, JoinKind, Output, Relation, SetCall, Stage};
use crate::tree::{self, each};

impl Binder<'_> {
    pub(super) fn bind_from_list(&mut self, nodes: &[Node]) -> Result<Option<Relation>> {
        let mut joined: Option<Relation> = None;
        for node in nodes {
            let right = self.in_clause(Clause::JoinOn, |binder| binder.bind_from_item(node))?;
            joined = Some(match joined {
                None => right,
                Some(left) => {
                    self.count_join()?;
                    left.join(JoinKind::Inner, right, Vec::new())
                }
            });
        }
        Ok(joined)
    }

    /// Leaves the item that stands for the whole of `node` last in the scope.
    fn bind_from_item(&mut self, node: &Node) -> Result<Relation> {
        let ((relation, item), name, alias) = match tree::given(node.node.as_ref())? {
            NodeEnum::JoinExpr(join) => return self.nested(1, 1, |binder| binder.join(join)),
            NodeEnum::RangeVar(name) => (self.named(name)?, name.relname.clone(), &name.alias),
            NodeEnum::RangeSubselect(range) => {
                let query = tree::select(&range.subquery)?;
                let select = match range.lateral {
                    true => self.select(query)?,
                    false => self.without_tables(|binder| binder.select(query))?,
                };
                (self.derived(select)?, String::new(), &range.alias)
            }
            NodeEnum::RangeFunction(range) => {
                let (relation, item) =
                    self.in_clause(Clause::FromFunction, |b| b.functions(range))?;
                let name = item.name.clone();
                ((relation, item), name, &range.alias)
            }
            NodeEnum::RangeTableSample(_) => return Err(Error::unsupported("TABLESAMPLE")),
            _ => return Err(Error::unsupported("a table function of XML or JSON")),
        };
        self.add_item(aliased(Item { name, ..item }, alias.as_ref())?)?;
        if let Some(NodeEnum::RangeVar(name)) = &node.node {
            self.mention_source(name);
        }
        Ok(relation)
    }

    /// A query as an item. An output that is one of its own slots stays in that slot, so that a
    /// condition on it can reach the index beneath.
    pub(super) fn derived(&mut self, select: Select) -> Result<(Relation, Item)> {
        let Select { relation, outputs: mut columns, lockable } = select;
        self.resolve_outputs(&mut columns, &[])?;
        let (mut own, mut computed) = (relation.defines(), Vec::new());
        let may_share = !self.scope().has_grouping_sets;
        for column in &mut columns {
            let may_keep = |slot| if may_share { own.contains(&slot) } else { own.remove(&slot) };
            if !column.expr.as_slot().is_some_and(may_keep) {
                let slot = self.new_slot();
                let stored = column.expr.in_slot(slot);
                computed.push((slot, std::mem::replace(&mut column.expr, stored)));
            }
        }
        Ok((relation.compute(computed), Item { columns, lockable, ..Item::default() }))
    }

    fn join(&mut self, join: &JoinExpr) -> Result<Relation> {
        self.count_join()?;
        let first = self.scope().items.len();
        let outer_rival = self.scope().first_rival;
        if join.alias.is_some() {
            self.scope_mut().first_rival = first;
        }
        let kind = join.jointype();
        let [is_left_nullable, is_right_nullable] = [JoinType::JoinRight, JoinType::JoinLeft]
            .map(|own| kind == own || kind == JoinType::JoinFull);
        let side = |binder: &mut Self, node: &Option<Box<Node>>, is_nullable: bool| {
            let place = is_nullable.then_some("an outer join");
            binder.refusing_recursion(place, |binder| {
                binder.bind_from_item(tree::given(node.as_deref())?)
            })
        };
        let mut left = side(self, &join.larg, is_left_nullable)?;
        let middle = self.scope().items.len();
        let mut right = side(self, &join.rarg, is_right_nullable)?;
        self.scope_mut().first_rival = outer_rival;
        let end = self.scope().items.len();
        if is_left_nullable && !right.free().is_disjoint(&left.defines()) {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return fault(SqlState::INVALID_COLUMN_REFERENCE, -1, message);
        }

        let sides = [middle, end].map(|end| self.scope().items[end - 1].columns.clone());
        let (columns, mut on, merged) = self.merge(join, sides)?;
        self.mention_join([first..middle, middle..end], &columns[..merged], join.alias.as_ref());
        if let Some(node) = &join.quals {
            on = self
                .seeing_from(first, |binder| binder.condition(node, Clause::JoinOn))?
                .conjuncts();
        }
        if is_left_nullable {
            left = self.make_nullable(left, first..middle);
        }
        if is_right_nullable {
            right = self.make_nullable(right, middle..end);
        }
        for item in &mut self.scope_mut().items[first..] {
            item.joined = true;
            if join.alias.is_some() {
                item.name.clear();
            }
        }
        if let (Some(alias), None) = (&join.join_using_alias, &join.alias) {
            let (name, columns) = (alias.aliasname.clone(), columns[..merged].to_vec());
            self.add_item(Item { name, columns, joined: true, is_join: true, ..Item::default() })?;
        }
        self.add_item(aliased(
            Item { columns, is_join: true, ..Item::default() },
            join.alias.as_ref(),
        )?)?;
        Ok(match kind {
            JoinType::JoinLeft => left.join(JoinKind::Left, right, on),
            JoinType::JoinRight => right.join(JoinKind::Left, left, on),
            JoinType::JoinFull => left.join(JoinKind::Full, right, on),
            _ => left.join(JoinKind::Inner, right, on),
        })
    }

    /// Readies one side of an outer join, which has these items, for giving no row.
    fn make_nullable(&mut self, side: Relation, items: Range<usize>) -> Relation {
        let (marker, mut is_marked) = (self.new_slot(), false);
        for item in &mut self.scope_mut().items[items] {
            if !matches!(&item.lockable, Lockable::Tables(tables) if tables.is_empty()) {
                item.lockable =
                    Lockable::Refused("cannot be applied to the nullable side of an outer join");
            }
            // Any column of a row that is there may be NULL, but a table's key is not. As in PostgreSQL,
            // the row of a join is made of its columns, and is always there.
            if item.presence.is_none() && !item.is_join {
                is_marked |= item.table.is_none();
                let key = item.table.as_ref().map(|row| Expr::slot(row.key(), Type::Bytea));
                item.presence = key.or(Some(Expr::slot(marker, Type::Bool)));
            }
        }
        let mark = is_marked.then(|| (marker, Expr::constant(true.into(), Type::Bool)));
        side.compute(mark.into_iter().collect())
    }

    /// The columns of a join, the conditions of its USING, and how many columns that merged.
    fn merge(
        &mut self,
        join: &JoinExpr,
        [left, right]: [Vec<Output>; 2],
    ) -> Result<(Vec<Output>, Vec<Expr>, usize)> {
        let mut names = tree::names(&join.using_clause);
        if join.is_natural {
            let is_shared = |name: &&str| right.iter().any(|column| column.name == *name);
            names = left.iter().map(|column| column.name.as_str()).filter(is_shared).collect();
        }
        let (mut columns, mut on) = (Vec::<Output>::new(), Vec::new());
        for name in &names {
            let (a, b) =
                (shared_column(&left, name, "left")?, shared_column(&right, name, "right")?);
            if columns.iter().any(|column| column.name == *name) {
                let message =
                    format!("column name \"{name}\" appears more than once in USING clause");
                return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
            }
            self.note_use(a.origin);
            self.note_use(b.origin);
            let mut both = self.unify("JOIN/USING", vec![a.expr.clone(), b.expr.clone()])?;
            on.push(self.operator("=", vec![a.expr.clone(), b.expr.clone()], -1)?);
            columns.push(match join.jointype() {
                JoinType::JoinRight => Output { expr: both.remove(1), ..b.clone() },
                JoinType::JoinFull => {
                    Output { expr: Expr::among(Op::Coalesce, both), origin: None, ..a.clone() }
                }
                _ => Output { expr: both.remove(0), ..a.clone() },
            });
        }
        let rest =
            left.iter().chain(&right).filter(|column| !names.contains(&column.name.as_str()));
        columns.extend(rest.cloned());
        Ok((columns, on, names.len()))
    }

    fn functions(&mut self, range: &RangeFunction) -> Result<(Relation, Item)> {
        let nodes: Vec<_> =
            each!(List in range.functions).filter_map(|list| list.items.first()).collect();
        if let [node @ Node { node: Some(NodeEnum::FuncCall(call)) }] = nodes[..]
            && makes_records(name_of(node))
        {
            return self.records(name_of(node), call, range);
        }
        let declares_columns = |list: &ast::List| each!(List in list.items).next().is_some();
        if !range.coldeflist.is_empty() || each!(List in range.functions).any(declares_columns) {
            return Err(Error::unsupported("a column definition list"));
        }
        let name = name_of(tree::given(nodes.first())?).to_owned();
        let alias = range.alias.as_ref().filter(|_| nodes.len() == 1).map(|alias| &alias.aliasname);
        let (mut calls, mut columns, mut computed) = (Vec::new(), Vec::new(), Vec::new());
        for &node in &nodes {
            match &node.node {
                Some(NodeEnum::FuncCall(call)) if is_set_returning(name_of(node)) => {
                    self.table_function(call, alias, &mut calls, &mut columns)?;
                }
                _ if nodes.len() > 1 => return Err(Error::unsupported("a scalar in ROWS FROM")),
                _ => {
                    let (expr, slot) = (self.typed(node)?, self.new_slot());
                    columns.push(named_column(alias.unwrap_or(&name), expr.in_slot(slot)));
                    computed.push((slot, expr));
                }
            }
        }
        let ordinality = range.ordinality.then(|| self.new_slot());
        columns.extend(
            ordinality.map(|slot| named_column("ordinality", Expr::slot(slot, Type::Int8))),
        );
        let relation = if calls.is_empty() {
            computed.extend(ordinality.map(|slot| (slot, Expr::constant(1.into(), Type::Int8))));
            Relation::unit().compute(computed)
        } else {
            Relation::unit().then(Stage::Expand(Expansion { calls, ordinality }))
        };
        let is_scalar = matches!(&columns[..], [only] if only.expr.ty != Type::Record);
        let row_type = if is_scalar { RowType::Scalar } else { RowType::Record };
        Ok((relation, Item { name, columns, row_type, ..Item::default() }))
    }

    fn table_function(
        &mut self,
        call: &ast::FuncCall,
        alias: Option<&String>,
        calls: &mut Vec<SetCall>,
        columns: &mut Vec<Output>,
    ) -> Result<()> {
        // Here alone, `unnest(a, b)` means `unnest(a)` beside `unnest(b)`.
        let is_split = tree::names(&call.funcname) == ["unnest"] && call.args.len() > 1;
        let lists: Vec<_> = if is_split { call.args.chunks(1).collect() } else { vec![&call.args] };
        for list in lists {
            let (function, arguments) = self.resolve(call, list)?;
            let written = function.name().trim_start_matches("_pg_ascii_");
            let name = alias.filter(|_| !is_split).map_or(written, String::as_str);
            let lone = [(name, function.result)];
            let mut slots = Vec::new();
            for &(name, ty) in
                if function.columns().is_empty() { &lone } else { function.columns() }
            {
                let slot = self.new_slot();
                slots.push(slot);
                let column = Expr::slot(slot, ty).collated(Collation::of(&arguments));
                columns.push(named_column(name, column));
            }
            calls.push(SetCall { function, arguments, slots });
        }
        Ok(())
    }
}

fn named_column(name: &str, expr: Expr) -> Output {
    Output { name: name.to_owned(), expr, origin: None }
}

fn shared_column<'a>(columns: &'a [Output], name: &str, side: &str) -> Result<&'a Output> {
    let found = only(columns.iter(), name).map_err(|error| {
        let message =
            format!("common column name \"{name}\" appears more than once in {side} table");
        Error::new(error.state, message)
    })?;
    found.ok_or_else(|| {
        let message =
            format!("column \"{name}\" specified in USING clause does not exist in {side} table");
        Error::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

fn aliased(mut item: Item, alias: Option<&Alias>) -> Result<Item> {
    if let Some(alias) = alias {
        (item.name, item.schema) = (alias.aliasname.clone(), None);
        rename(&mut item.columns, &alias.colnames, "table", &alias.aliasname)?;
    }
    Ok(item)
}

/// Gives the first columns other names.
pub(super) fn rename(
    columns: &mut [Output],
    names: &[Node],
    kind: &str,
    owner: &str,
) -> Result<()> {
    let (available, specified) = (columns.len(), names.len());
    if specified > available {
        let message = format!(
            "{kind} \"{owner}\" has {available} columns available but {specified} columns specified"
        );
        return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    for (column, name) in columns.iter_mut().zip(tree::names(names)) {
        name.clone_into(&mut column.name);
    }
    Ok(())
}
