//! JSON objects as rows: `json_to_record`, `json_populate_record`, and their forms for jsonb and for
//! sets. The first stands only in FROM, where the text says what its columns are. An hstore's `#=` is of the same kind.

use rookery_function::{Call, resolve_function};
use rookery_syntax::ast::{FuncCall, Node, NodeEnum, RangeFunction};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::coerce::fit;
use super::scope::Item;
use super::{Binder, fault};
use crate::expr::{Collation, Expr, Kind, Op};
use crate::plan::{Expansion, Output, Relation, SetCall, Stage};
use crate::system::Field;
use crate::tree::{self, each};

pub(super) fn makes_records(name: &str) -> bool {
    let rest = name.strip_prefix("jsonb_").or(name.strip_prefix("json_"));
    matches!(rest.map(|rest| rest.trim_end_matches("set")), Some("to_record" | "populate_record"))
}

fn array_elements(ty: Type) -> Result<Call> {
    resolve_function(&format!("{ty}_array_elements"), &[ty])
}

impl Binder<'_> {
    /// In FROM.
    pub(super) fn records(
        &mut self,
        name: &str,
        call: &FuncCall,
        range: &RangeFunction,
    ) -> Result<(Relation, Item)> {
        let (model, columns, document) = self.record_arguments(name, call, &range.coldeflist)?;
        let (ty, slot) = (document.ty, self.new_slot());
        let ordinality = range.ordinality.then(|| self.new_slot());
        let objects = if name.ends_with("set") {
            let (function, arguments) = (array_elements(ty)?, vec![document]);
            let calls = vec![SetCall { function, arguments, slots: vec![slot] }];
            Relation::unit().then(Stage::Expand(Expansion { calls, ordinality }))
        } else {
            let first = ordinality.map(|slot| (slot, Expr::constant(1.into(), Type::Int8)));
            Relation::unit().compute(first.into_iter().chain([(slot, document)]).collect())
        };
        let (mut computed, mut outputs) = (Vec::new(), Vec::new());
        for (value, column) in
            self.populate(&model, &columns, &Expr::slot(slot, ty))?.into_iter().zip(columns)
        {
            let own = self.new_slot();
            outputs.push(Output {
                name: column.name.into(),
                expr: value.in_slot(own),
                origin: None,
            });
            computed.push((own, value));
        }
        let counted = |slot| Output {
            name: "ordinality".into(),
            expr: Expr::slot(slot, Type::Int8),
            origin: None,
        };
        outputs.extend(ordinality.map(counted));
        Ok((
            objects.compute(computed),
            Item { name: name.to_owned(), columns: outputs, ..Item::default() },
        ))
    }

    /// In an expression.
    pub(super) fn record(&mut self, name: &str, call: &FuncCall) -> Result<Expr> {
        if !name.contains("populate") {
            return Err(Error::unsupported(format!("{name} outside FROM")));
        }
        let (model, columns, mut object) = self.record_arguments(name, call, &[])?;
        if name.ends_with("set") {
            object = self.set_call(array_elements(object.ty)?, vec![object])?;
        }
        self.computed_once(model, |binder, model| {
            binder.computed_once(object, |binder, object| {
                binder.populated_row(model, &columns, object)
            })
        })
    }

    /// `row #= hstore`.
    pub(super) fn with_hstore_fields(&mut self, row: Expr, fields: Expr) -> Result<Expr> {
        let (columns, fields) =
            (self.columns_of_model(&row)?, self.demand(fields, Type::Hstore, "#=")?);
        self.computed_once(row, |binder, row| {
            binder.computed_once(fields, |binder, fields| {
                if !matches!(row.as_apply(), Some((Op::Row { .. }, _))) {
                    return binder.populated_row(row, &columns, fields);
                }
                // Such a row is never NULL, and only its form says what fields it has.
                let names = Vec::from_iter(columns.iter().map(|it| it.name.clone()));
                Ok(Expr::named_row(binder.populate(&row, &columns, &fields)?, Some(names.into()))
                    .typed_like(&row))
            })
        })
    }

    fn columns_of_model(&mut self, model: &Expr) -> Result<Vec<Field>> {
        let field = |it: Output| Field {
            name: it.name.into(),
            ty: it.expr.ty,
            typmod: it.expr.typmod,
            collation: it.expr.collation.carried(),
            domain: None,
        };
        Ok(self.fields_of(model, "*")?.into_iter().map(field).collect())
    }

    /// The row that has the values which the document lacks, its columns, and the document.
    fn record_arguments(
        &mut self,
        name: &str,
        call: &FuncCall,
        declared: &[Node],
    ) -> Result<(Expr, Vec<Field>, Expr)> {
        let (model, document) = match (name.contains("populate"), &call.args[..]) {
            (false, [document]) => (Expr::null(Type::Record), document),
            (true, [model, document]) => (self.model(model)?, document),
            _ => {
                let message = format!("function {name} takes other arguments");
                return fault(SqlState::UNDEFINED_FUNCTION, call.location, message);
            }
        };
        let columns = if model.ty == Type::Record && matches!(model.kind, Kind::Constant(_)) {
            self.declared_columns(declared, call.location)?
        } else if model.ty == Type::Record && !declared.is_empty() {
            return Err(Error::unsupported("a column definition list beside an anonymous row"));
        } else {
            self.columns_of_model(&model)?
        };
        let (document, ty) = (
            self.bind(document)?,
            if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json },
        );
        Ok((model, columns, self.demand(document, ty, name)?))
    }

    /// `NULL::purchase` makes no value of a row type.
    fn model(&mut self, node: &Node) -> Result<Expr> {
        match &node.node {
            Some(NodeEnum::TypeCast(cast))
                if self.first_literal.is_some()
                    && matches!(tree::inner(&cast.arg), Some(NodeEnum::AConst(null)) if null.isnull)
                    && let Some(name) =
                        cast.type_name.as_ref().filter(|it| it.array_bounds.is_empty())
                    && let Some(ty) = self.own_type(&tree::names(&name.names), name.location)
                    && self.catalog.domain_of(ty).is_none() =>
            {
                Ok(Expr::null(ty))
            }
            _ => self.bind(node),
        }
    }

    fn populated_row(&mut self, model: Expr, columns: &[Field], object: Expr) -> Result<Expr> {
        let (names, ty) = (Vec::from_iter(columns.iter().map(|it| it.name.clone())), model.ty);
        let row = Expr::named_row(self.populate(&model, columns, &object)?, Some(names.into()));
        let row = self.coerce(row, ty, CastContext::Explicit)?;
        Ok(Expr::apply(
            Op::Case,
            vec![Expr::apply(Op::IsNull, vec![object], Type::Bool), model, row],
            ty,
        ))
    }

    /// The value of each column.
    fn populate(&mut self, model: &Expr, columns: &[Field], object: &Expr) -> Result<Vec<Expr>> {
        let mut values = Vec::new();
        for (position, column) in columns.iter().enumerate() {
            let key = Expr::constant(column.name.clone().into(), Type::Text);
            let mut value = self.nested(1, 1, |binder| binder.json_column(object, &key, column))?;
            if !matches!(model.kind, Kind::Constant(Value::Null)) {
                let operands = vec![object.clone(), key];
                let is_absent = match object.ty {
                    Type::Hstore => {
                        let answers = vec![
                            self.operator("?", operands, -1)?,
                            Expr::constant(false.into(), Type::Bool),
                        ];
                        Expr::among(Op::Coalesce, answers).negated_if(true)
                    }
                    _ => Expr::apply(
                        Op::IsNull,
                        vec![self.operator("->", operands, -1)?],
                        Type::Bool,
                    ),
                };
                let former = column.of(model, (position, columns.len()));
                let operands = vec![is_absent, former, value];
                value = Expr::apply(Op::Case, operands, column.ty).with_typmod(column.typmod);
            }
            if let Some(domain) = self.domain_of_field(model.row_type(), position) {
                let is_absent = Expr::apply(Op::IsNull, vec![object.clone()], Type::Bool);
                let operands = vec![is_absent, value.clone(), self.in_domain(value, Some(domain))?];
                value = Expr::apply(Op::Case, operands, column.ty).with_typmod(column.typmod);
            }
            values.push(value.carrying(column.collation));
        }
        Ok(values)
    }

    fn json_column(&mut self, object: &Expr, key: &Expr, column: &Field) -> Result<Expr> {
        let (&Field { ty, typmod, .. }, mut arguments) =
            (column, vec![object.clone(), key.clone()]);
        let is_hstore = object.ty == Type::Hstore;
        if !is_hstore && let Some(fields) = self.catalog.fields(ty) {
            let inner = self.operator("->", arguments.clone(), -1)?;
            let inner = inner.unless_null(self.operator("->>", arguments, -1)?);
            return self.populated_row(Expr::null(ty), &fields, inner);
        }
        let text = if is_hstore {
            self.operator("->", arguments, -1)?
        } else {
            arguments.push(Expr::constant(ty.oid().into(), Type::Oid));
            self.function("_pg_json_column", arguments, &[])?
        };
        let value = match ty.element().unwrap_or(ty) {
            Type::Row(_) if !is_hstore => {
                return Err(Error::unsupported("filling an array of rows from JSON"));
            }
            Type::Interval => {
                let reader = if ty.is_array() { "_pg_intervals" } else { "_pg_interval" };
                let fields = Expr::constant(typmod.0.into(), Type::Int4);
                self.function(reader, vec![text, fields], &[])?
            }
            _ => self.coerce(text, ty, CastContext::Explicit)?,
        };
        Ok(fit(value, typmod, CastContext::Assignment))
    }

    pub(super) fn declared_columns(&mut self, list: &[Node], location: i32) -> Result<Vec<Field>> {
        if list.is_empty() {
            let message = "a column definition list is required for functions returning \"record\"";
            return fault(SqlState::SYNTAX_ERROR, location, message);
        }
        super::output::refuse_if_too_wide(list.len())?;
        let mut columns = Vec::new();
        for definition in each!(ColumnDef in list) {
            let (ty, typmod) = self.type_name(tree::given(definition.type_name.as_ref())?)?;
            let named = definition.coll_clause.as_ref().map(|it| self.collation_at(&it.collname));
            let collation = named.transpose()?.and_then(|it| Collation::new(it).carried());
            columns.push(Field { typmod, collation, ..Field::new(&definition.colname, ty) });
        }
        Ok(columns)
    }
}
