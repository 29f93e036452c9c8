//! The FROM clause.

use std::ops::Range;

use rookery_syntax::ast::{Alias, JoinExpr, JoinType, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type};

use super::scope::{Item, Lockable, only};
use super::select::Select;
use super::{Binder, Clause, fault};
use crate::expr::{Expr, Op};
use crate::plan::{JoinKind, Output, Relation};
use crate::tree;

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
        let called = match &node.node {
            Some(NodeEnum::RangeVar(name)) => {
                Some(name.alias.as_ref().map_or(&name.relname, |it| &it.aliasname))
            }
            Some(NodeEnum::RangeSubselect(range)) => range.alias.as_ref().map(|it| &it.aliasname),
            _ => return self.bind_item(node),
        };
        let outer = self.authority.locked.take();
        let is_locked = outer
            .as_ref()
            .is_some_and(|names| names.is_empty() || called.is_some_and(|it| names.contains(it)));
        self.authority.locked = is_locked.then(Vec::new);
        let relation = self.bind_item(node);
        self.authority.locked = outer;
        relation
    }

    fn bind_item(&mut self, node: &Node) -> Result<Relation> {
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
            NodeEnum::JsonTable(table) => (
                self.in_clause(Clause::FromFunction, |it| it.json_table(table))?,
                "json_table".into(),
                &table.alias,
            ),
            _ => return Err(Error::unsupported("XMLTABLE")),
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
        // A `regproc` or the like relies on the catalog only where it is shown or cast.
        for column in &mut columns {
            column.expr = self.known(column.expr.clone())?;
        }
        let (mut own, mut computed) = (relation.defines(), Vec::new());
        let may_share = !self.scope().has_grouping_sets;
        for column in &mut columns {
            let may_keep = |slot| if may_share { own.contains(&slot) } else { own.remove(&slot) };
            if !column.expr.as_slot().is_some_and(may_keep) {
                let slot = self.new_slot();
                self.fields
                    .extend(super::table_function::known_fields(&column.expr).map(|it| (slot, it)));
                let stored = column.expr.in_slot(slot);
                computed.push((slot, std::mem::replace(&mut column.expr, stored)));
            }
            column.expr.collation.is_explicit = false;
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
    pub(super) fn make_nullable(&mut self, side: Relation, items: Range<usize>) -> Relation {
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
            // It is not of the node around this query.
            self.applied_extensions.pop();
            let is_alike = (a.expr.ty, a.expr.typmod) == (b.expr.ty, b.expr.typmod);
            let common = both[0].ty;
            let declared = Expr::null_like(&both).declared;
            both.iter_mut().for_each(|it| it.declared = declared);
            let needs_no_cast =
                |side: &Output| side.expr.ty == common && (is_alike || side.expr.typmod.is_none());
            columns.push(match join.jointype() {
                JoinType::JoinRight => Output { expr: both.remove(1), ..b.clone() },
                JoinType::JoinInner if !needs_no_cast(a) && needs_no_cast(b) => {
                    Output { expr: both.remove(1), ..b.clone() }
                }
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
