//! What a statement writes to: a table, perhaps through a view, or an item within one of its columns.

use std::sync::Arc;

use rookery_syntax::ast::{Node, NodeEnum, RangeVar, ResTarget};
use rookery_value::{Error, Result, SqlState, Type};

use super::scope::{Item, only};
use super::select::Select;
use super::{Binder, Clause, Located, Usage, WORK_MAX, fault, unplaced};
use crate::catalog::{self, Column, Oid, Table, View};
use crate::expr::{Expr, Op};
use crate::plan::{Output, Relation, Stage, TableRow};
use crate::system::Class;
use crate::tree::each;

pub struct Target {
    pub table: Arc<Table>,
    /// The same, with the names that the statement has for its columns.
    seen: Arc<Table>,
    /// What the statement calls it.
    name: String,
    through: Option<Through>,
    /// It was not named with ONLY.
    has_subtables: bool,
}

/// A view that only picks rows and columns of one table.
struct Through {
    view: String,
    schema: Oid,
    row: TableRow,
    columns: Vec<Output>,
    conditions: Vec<Expr>,
}

impl Target {
    pub fn is_view(&self) -> bool {
        self.through.is_some()
    }

    /// Where the column that is assigned to stands in the table.
    pub fn position_of(&self, assigned: &ResTarget) -> Result<usize> {
        let Some(through) = &self.through else {
            return self.seen.require(&assigned.name).at(assigned.location);
        };
        let Some(column) = only(through.columns.iter(), &assigned.name)? else {
            let message = format!(
                "column \"{}\" of relation \"{}\" does not exist",
                assigned.name, through.view
            );
            return fault(SqlState::UNDEFINED_COLUMN, assigned.location, message);
        };
        through.position(column).ok_or_else(|| {
            Error::unsupported(format!(
                "writing to the computed column \"{}\" of a view",
                column.name
            ))
        })
    }

    /// The columns that an INSERT fills if it names none.
    pub fn positions(&self) -> Vec<usize> {
        match &self.through {
            Some(through) => {
                through.columns.iter().map_while(|column| through.position(column)).collect()
            }
            None => (0..self.seen.columns.iter().filter(|it| !it.is_hidden()).count()).collect(),
        }
    }

    /// `filter`, among the rows that the view shows.
    pub fn narrow(&self, filter: Option<Expr>) -> Option<Expr> {
        let own = self.through.iter().flat_map(|through| through.conditions.clone());
        let all: Vec<_> = own.chain(filter).collect();
        (!all.is_empty()).then(|| Expr::junction(Op::And, all))
    }
}

impl Through {
    fn position(&self, column: &Output) -> Option<usize> {
        let position = self.row.position(column.expr.as_slot()?)?;
        (self.row.table.columns[position].ty == column.expr.ty).then_some(position)
    }
}

impl Binder<'_> {
    pub fn target(&mut self, name: &RangeVar) -> Result<Target> {
        self.refuse_other_database(name)?;
        let (table, through) = match self.names().resolve(&name.schemaname, &name.relname) {
            Ok(Class::Own(relation @ catalog::Relation::View(view))) => {
                self.names().refuse_foreign(relation)?;
                let through = self.through(&view.clone())?;
                (through.row.table.clone(), Some(through))
            }
            _ => (self.table(name)?, None),
        };
        if let Ok(oid) = self.names().resolve(&name.schemaname, &name.relname).map(Class::oid) {
            self.note_usage(name.location, || Usage::Target {
                oid,
                has_alias: name.alias.is_some(),
            });
        }
        let has_subtables = name.inh;
        let name = name.alias.as_ref().map_or(&name.relname, |alias| &alias.aliasname).clone();
        Ok(Target {
            table: self.catalog.table(table.oid).clone(),
            seen: table,
            name,
            through,
            has_subtables,
        })
    }

    /// Puts it in the present scope.
    pub fn add_target(
        &mut self,
        Target { table, name, through, has_subtables, .. }: &Target,
    ) -> TableRow {
        let Some(Through { view, schema, row, columns, .. }) = through else {
            let row = self.add_table(table, Some(name));
            self.note_only(*has_subtables, &row);
            let items = &mut self.scope_mut().items;
            items
                .last_mut()
                .into_iter()
                .for_each(|it| it.hidden.push(super::table::tableoid(&row, false)));
            return row;
        };
        self.scope_mut().items.push(Item {
            name: name.clone(),
            schema: Some(*schema).filter(|_| name == view),
            columns: columns.clone(),
            is_target: true,
            ..Item::default()
        });
        row.clone()
    }

    /// For a write to the columns at `positions`.
    pub fn require_command(
        &mut self,
        target: &Target,
        row: &TableRow,
        command: catalog::Privileges,
        positions: &[usize],
    ) {
        let shown = |position| {
            let through = target.through.as_ref()?;
            through.columns.iter().find(|it| through.position(it) == Some(position))?.origin
        };
        let own = |position: usize| (row.table.oid, row.table.columns[position].id);
        self.columns.extend(positions.iter().map(|&at| shown(at).unwrap_or(own(at))));
        self.require_writable(row, command, positions, |position| Some(shown(position)?.1));
    }

    /// Which columns of a view can be written, or `None` if its rows cannot.
    pub fn writable_columns(&mut self, view: &View) -> Option<Vec<bool>> {
        let through = self.through(view).ok()?;
        Some(through.columns.iter().map(|column| through.position(column).is_some()).collect())
    }

    fn through(&mut self, view: &View) -> Result<Through> {
        self.rely_on([view.oid]);
        let Select { relation, outputs: mut columns, .. } = self.view(view).map_err(unplaced)?;
        let (mut relation, mut conditions) = (&relation, Vec::new());
        loop {
            relation = match relation {
                Relation::Filter(input, own) => {
                    conditions.splice(0..0, own.iter().cloned());
                    input
                }
                Relation::Stage(input, Stage::Sort(_)) => input,
                // The statement applies the policies of its own command in place of these.
                Relation::Stage(input, Stage::Barrier { is_of_view }) => match &**input {
                    Relation::Filter(table, _) if !is_of_view => table,
                    _ => {
                        return Err(Error::unsupported(
                            "writing through a view with security_barrier",
                        ));
                    }
                },
                // These are the computed columns of a view beneath, which are put in their places.
                Relation::Stage(input, Stage::Compute(values)) => {
                    let pairs: Vec<_> = values
                        .iter()
                        .map(|(slot, expr)| (expr.in_slot(*slot), expr.clone()))
                        .collect();
                    let slots = values.iter().map(|(slot, _)| *slot).collect();
                    for expr in
                        columns.iter_mut().map(|column| &mut column.expr).chain(&mut conditions)
                    {
                        *expr = expr.replacing(&pairs);
                        if expr.reads_any(&slots) || expr.size() as usize > WORK_MAX {
                            return Err(Error::unsupported(
                                "writing through these computed columns of a view",
                            ));
                        }
                    }
                    input
                }
                Relation::Table(source)
                    if source.row.table.materialized.is_none() && names_its_source(view)? =>
                {
                    // The view knows the table by the names of its day.
                    let row = TableRow {
                        table: self.catalog.table(source.row.table.oid).clone(),
                        ..source.row
                    };
                    return Ok(Through {
                        view: view.name.clone(),
                        schema: view.schema,
                        row,
                        columns,
                        conditions,
                    });
                }
                _ => {
                    let message = format!("cannot write to view \"{}\"", view.name);
                    return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
.with_detail("Only a view that picks rows and columns of one table can be written to."));
                }
            };
        }
    }

    fn assign_field(
        &mut self,
        whole: Expr,
        column: &Column,
        name: &str,
        rest: &[Node],
        item: Expr,
    ) -> Result<Expr> {
        let old = self.field(whole.clone(), name)?;
        let part = Column { ty: old.ty, typmod: old.typmod, ..column.clone() };
        let new = match rest {
            [] => self.assign(item, &part)?,
            _ => self.nested(1, 1, |binder| binder.assign_item(old, &part, rest, item))?,
        };
        // Each field reads the whole, which may itself be the result of an assignment.
        let slot = self.new_slot();
        let fields = self.fields_of(&whole.in_slot(slot), "*")?.into_iter();
        let row = Expr::row(
            fields.map(|it| if it.name == name { new.clone() } else { it.expr }).collect(),
        );
        Ok(Expr::apply(Op::Let(slot), vec![whole, self.assign(row, column)?], column.ty))
    }

    /// The new value of a column that was `whole`, after `SET column[..] = item` or `SET column.field = item`.
    pub fn assign_item(
        &mut self,
        whole: Expr,
        column: &Column,
        path: &[Node],
        item: Expr,
    ) -> Result<Expr> {
        self.assign_by("_pg_assign", whole, column, path, item)
    }

    fn assign_by(
        &mut self,
        function: &str,
        whole: Expr,
        column: &Column,
        path: &[Node],
        item: Expr,
    ) -> Result<Expr> {
        if let (Some(name), true) = (each!(String in path[..1]).next(), column.ty.is_row()) {
            return self.assign_field(whole, column, &name.sval, &path[1..], item);
        }
        let step = each!(AIndices in path[..1]).next().filter(|step| !step.is_slice);
        let key = match (step, column.ty.element()) {
            (Some(step), element)
                if column.ty == Type::Jsonb || element.is_some() && path.len() == 1 =>
            {
                self.in_clause(Clause::Set, |binder| binder.child(&step.uidx))?
            }
            _ => return Err(Error::unsupported("assignment to this part of a column")),
        };
        let is_position = column.ty != Type::Jsonb || key.ty.is_integer();
        let key =
            self.demand(key, if is_position { Type::Int4 } else { Type::Text }, "a subscript")?;
        let rest = &path[1..];
        if rest.is_empty() {
            let part = Column { ty: column.ty.element().unwrap_or(column.ty), ..column.clone() };
            let item = self.assign(item, &part)?;
            return self.function(function, vec![whole, key, item], &[]);
        }
        // Both are used twice, and must be computed once.
        let slots = [self.new_slot(), self.new_slot()];
        let (document, step) = (whole.in_slot(slots[0]), key.in_slot(slots[1]));
        let inner = self.json_step(document.clone(), step.clone())?;
        let item = self.nested(1, 1, |binder| {
            binder.assign_by("_pg_assign_within", inner, column, rest, item)
        })?;
        let new = self.function(function, vec![document, step, item], &[])?;
        let new = Expr::apply(Op::Let(slots[1]), vec![key, new], column.ty);
        Ok(Expr::apply(Op::Let(slots[0]), vec![whole, new], column.ty))
    }
}

/// Whether it selects from a table or a view, and not from a subquery or a WITH query.
fn names_its_source(view: &View) -> Result<bool> {
    let statement = rookery_syntax::parse(&view.sql)?;
    let Some(NodeEnum::SelectStmt(select)) = &statement.tree else { return Ok(false) };
    Ok(select.with_clause.is_none() && each!(RangeVar in select.from_clause).next().is_some())
}
