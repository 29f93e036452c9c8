//! Functions in FROM. One that gives rows has a column for each of their fields.

use std::sync::Arc;

use rookery_function::is_set_returning;
use rookery_syntax::ast::{self, Node, NodeEnum, RangeFunction};
use rookery_value::{Error, Result, SqlState, Type};

use super::call::unnest;
use super::output::name_of;
use super::record::makes_records;
use super::scope::{Item, RowType};
use super::{Binder, Located, Usage, fault};
use crate::catalog::Oid;
use crate::expr::{Collation, Expr, Op, Slot, SlotSet};
use crate::plan::{Expansion, Output, Relation, SetCall, Stage};
use crate::routine::Invocation;
use crate::system::Field;
use crate::tree::{self, each};

/// The functions of one item, which run side by side.
#[derive(Default)]
struct Functions {
    calls: Vec<SetCall>,
    /// After those, in this order.
    computed: [Vec<(Slot, Expr)>; 2],
    columns: Vec<Output>,
    has_fields: bool,
}

impl Functions {
    fn finish(mut self, name: String, ordinality: Option<Slot>) -> (Relation, Item) {
        self.columns.extend(
            ordinality.map(|slot| named_column("ordinality", Expr::slot(slot, Type::Int8))),
        );
        let mut relation = Relation::unit();
        if self.calls.is_empty() {
            self.computed[0]
                .extend(ordinality.map(|slot| (slot, Expr::constant(1.into(), Type::Int8))));
        } else {
            relation = relation.then(Stage::Expand(Expansion { calls: self.calls, ordinality }));
        }
        let is_scalar =
            !self.has_fields && matches!(&self.columns[..], [only] if only.expr.ty != Type::Record);
        let row_type = if is_scalar { RowType::Scalar } else { RowType::Record };
        let item = Item { name, columns: self.columns, row_type, ..Item::default() };
        (self.computed.into_iter().fold(relation, Relation::compute), item)
    }
}

impl Binder<'_> {
    pub(super) fn functions(&mut self, range: &RangeFunction) -> Result<(Relation, Item)> {
        let lists = Vec::from_iter(each!(List in range.functions));
        let first = tree::given(lists.first().and_then(|list| list.items.first()))?;
        if let (Some(NodeEnum::FuncCall(call)), 1) = (&first.node, lists.len())
            && makes_records(name_of(first))
        {
            return self.records(name_of(first), call, range);
        } else if let (Some(NodeEnum::FuncCall(call)), 1) = (&first.node, lists.len())
            && let Some(view) = crate::system::view_of_function(&tree::names(&call.funcname))
            && call.args.is_empty()
            && !range.ordinality
        {
            let (relation, mut item) = self.system_rows(view)?;
            // The view of extensions adds that to its function's.
            item.columns.retain(|it| it.name != "installed_version");
            return Ok((
                relation,
                Item { name: name_of(first).to_owned(), hidden: Vec::new(), ..item },
            ));
        }
        let alias =
            range.alias.as_ref().filter(|_| lists.len() == 1).map(|alias| &*alias.aliasname);
        let mut all = Functions::default();
        for list in &lists {
            let node = tree::given(list.items.first())?;
            let declared =
                each!(List in list.items).next().map_or(&range.coldeflist, |it| &it.items);
            let value = match (self.own_function(node, declared)?, &node.node) {
                (Some(call), _)
                    if call.as_invocation().is_some_and(|it| it.routine.returns_set) =>
                {
                    self.items_of(call.ty, call, &mut all)?
                }
                (None, Some(NodeEnum::FuncCall(call))) if is_set_returning(name_of(node)) => {
                    self.table_function(call, alias, &mut all)?;
                    continue;
                }
                _ if lists.len() > 1 => return Err(Error::unsupported("a scalar in ROWS FROM")),
                (call, _) => {
                    let (expr, slot) =
                        (call.map_or_else(|| self.typed(node), Ok)?, self.new_slot());
                    self.note_fields(slot, &expr)?;
                    all.computed[0].push((slot, expr.clone()));
                    expr.in_slot(slot)
                }
            };
            self.show(alias.unwrap_or(name_of(node)), value, &mut all)?;
            self.name_by_output(&mut all);
        }
        self.refuse_uneven_calls(&all.calls)?;
        if let Some(NodeEnum::FuncCall(call)) = &first.node
            && range.alias.as_ref().is_none_or(|alias| alias.colnames.is_empty())
        {
            self.note_usage(call.location, || Usage::Functions {
                name: name_of(first).to_owned(),
                has_alias: range.alias.is_some(),
                columns: (lists.len() > 1)
                    .then(|| all.columns.iter().map(|it| it.name.clone()).collect()),
            });
        }
        Ok(all.finish(name_of(first).to_owned(), range.ordinality.then(|| self.new_slot())))
    }

    /// All are called again for each outer row, where PostgreSQL calls only those whose arguments come from it.
    fn refuse_uneven_calls(&self, calls: &[SetCall]) -> Result<()> {
        let items_read = |call: &SetCall| {
            let mut slots = SlotSet::new();
            call.arguments.iter().for_each(|it| it.add_slots(&mut slots));
            let items = self.scopes.iter().flat_map(|scope| &scope.items);
            items.map(move |item| item.columns.iter().any(|it| it.expr.reads_any(&slots)))
        };
        let volatile = calls.iter().filter(|call| call.arguments.iter().any(Expr::is_volatile));
        for (own, other) in volatile.flat_map(|own| calls.iter().map(move |other| (own, other))) {
            rookery_budget::checkpoint();
            if items_read(own).zip(items_read(other)).any(|(own, other)| other && !own) {
                return Err(Error::unsupported(
                    "in ROWS FROM, a volatile function beside one that takes arguments from another table",
                )
                .with_hint("Call each WITH ORDINALITY, and join them on that."));
            }
        }
        Ok(())
    }

    /// A transition table.
    pub(super) fn rows_of_array(&mut self, array: Expr) -> Result<(Relation, Item)> {
        let mut all = Functions::default();
        let row = self.items_of(tree::given(array.ty.element())?, array, &mut all)?;
        self.show("", row, &mut all).map(|()| all.finish(String::new(), None))
    }

    /// A call of one of the tenant's own. If it returns `record`, its columns are `declared`.
    fn own_function(&mut self, node: &Node, declared: &[Node]) -> Result<Option<Expr>> {
        let (call, location) = match &node.node {
            Some(NodeEnum::FuncCall(call)) => {
                (self.routine_call(call, false).at(call.location)?, call.location)
            }
            Some(syntax) => {
                (self.own_call_in_place_of(syntax, |it, call| it.routine_call(call, false))?, -1)
            }
            None => (None, -1),
        };
        match call.as_ref().and_then(Expr::as_apply) {
            Some((Op::Routine(own), operands))
                if own.result == Type::Record && own.fields.is_none() =>
            {
                let fields = Some(self.declared_columns(declared, location)?);
                let op = Op::Routine(Arc::new(Invocation { fields, ..Invocation::clone(own) }));
                Ok(Some(Expr::apply(op, operands.to_vec(), Type::Record)))
            }
            _ if declared.is_empty() => Ok(call),
            None => Err(Error::unsupported("a column definition list")),
            Some(_) => {
                let message =
                    "a column definition list is only allowed for functions returning \"record\"";
                fault(SqlState::SYNTAX_ERROR, location, message)
            }
        }
    }

    fn items_of(&mut self, item: Type, array: Expr, all: &mut Functions) -> Result<Expr> {
        let (slot, collation) = (self.new_slot(), array.collation);
        self.note_fields(slot, &array)?;
        all.calls.push(SetCall {
            function: unnest(item)?,
            arguments: vec![array],
            slots: vec![slot],
        });
        Ok(Expr::slot(slot, item).collated(collation))
    }

    fn note_fields(&mut self, slot: Slot, source: &Expr) -> Result<()> {
        let fields = self.declared_fields(source)?;
        self.fields.extend(fields.map(|fields| (slot, fields)));
        Ok(())
    }

    /// Makes a column of a value, or one of each of its fields.
    fn show(&mut self, name: &str, value: Expr, all: &mut Functions) -> Result<()> {
        if self.declared_fields(&value)?.is_none() {
            all.columns.push(named_column(name, value));
            return Ok(());
        }
        all.has_fields = true;
        for field in self.unmentioned(|binder| binder.fields_of(&value, "*"))? {
            let slot = self.new_slot();
            if let (Some(_), Type::Row(oid)) = (&self.mentions, value.ty) {
                self.scope_mut().function_fields.insert(slot, (Oid(oid), field.name.clone()));
            }
            all.columns.push(named_column(&field.name, field.expr.in_slot(slot)));
            all.computed[1].push((slot, field.expr));
        }
        Ok(())
    }

    /// If the last column is the one output parameter of a function, it has that one's name.
    fn name_by_output(&self, all: &mut Functions) {
        let Some(column) = all.columns.last_mut() else { return };
        let sets =
            all.calls.iter().filter_map(|call| Some((call.slots[0], call.arguments.first()?)));
        let mut sources = sets.chain(all.computed[0].iter().map(|it| (it.0, &it.1)));
        let source = sources.find(|it| Some(it.0) == column.expr.as_slot());
        let output = source.and_then(|it| it.1.as_invocation()?.routine.outputs().next());
        if let Some(output) = output.filter(|it| !it.name.is_empty()) {
            column.name.clone_from(&output.name);
        }
    }

    fn table_function(
        &mut self,
        call: &ast::FuncCall,
        alias: Option<&str>,
        all: &mut Functions,
    ) -> Result<()> {
        // Here alone, `unnest(a, b)` means `unnest(a)` beside `unnest(b)`.
        let is_split = tree::names(&call.funcname) == ["unnest"] && call.args.len() > 1;
        let lists: Vec<_> = if is_split { call.args.chunks(1).collect() } else { vec![&call.args] };
        for list in lists {
            let (function, arguments) = self.resolve(call, list)?;
            self.note_set_function(&function);
            let written = function.name().trim_start_matches("_pg_ascii_");
            let lone = [(alias.filter(|_| !is_split).unwrap_or(written), function.result)];
            let mut slots = Vec::new();
            for &(name, ty) in
                if function.columns().is_empty() { &lone } else { function.columns() }
            {
                let slot = self.new_slot();
                slots.push(slot);
                self.show(name, Expr::slot(slot, ty).collated(Collation::of(&arguments)), all)?;
            }
            all.calls.push(SetCall { function, arguments, slots });
        }
        Ok(())
    }
}

/// Those of `ROW(...)`, or of a function's output parameters.
pub(super) fn known_fields(row: &Expr) -> Option<Vec<Field>> {
    let Some((Op::Row { names: None, .. }, values)) = row.as_apply() else {
        return row.as_invocation()?.fields.clone();
    };
    let field = |(at, value): (usize, &Expr)| {
        let plain = Field::new(Field::name_at(None, at), value.ty);
        let (typmod, collation) = (value.typmod, value.collation.carried());
        (value.ty != Type::Unknown).then_some(Field { typmod, collation, ..plain })
    };
    values.iter().enumerate().map(field).collect()
}

fn named_column(name: &str, expr: Expr) -> Output {
    Output { name: name.to_owned(), expr, origin: None }
}
