//! JSON objects as rows: `json_to_record`, `json_populate_record`, and their forms for jsonb and for
//! sets. They stand only in FROM, where the text says what their columns are.

use rookery_function::resolve_function;
use rookery_syntax::ast::{FuncCall, Node, NodeEnum, RangeFunction};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type, Typmod};

use super::coerce::fit;
use super::scope::Item;
use super::{Binder, fault};
use crate::expr::Expr;
use crate::plan::{Expansion, Output, Relation, SetCall, Stage};
use crate::tree::{self, each};

type Column = (String, Type, Typmod);

pub(super) fn makes_records(name: &str) -> bool {
    let rest = name.strip_prefix("jsonb_").or(name.strip_prefix("json_"));
    matches!(rest.map(|rest| rest.trim_end_matches("set")), Some("to_record" | "populate_record"))
}

impl Binder<'_> {
    pub(super) fn records(
        &mut self,
        name: &str,
        call: &FuncCall,
        range: &RangeFunction,
    ) -> Result<(Relation, Item)> {
        let (columns, document) = match (name.contains("populate"), &call.args[..]) {
            (false, [document]) => {
                (self.declared_columns(&range.coldeflist, call.location)?, document)
            }
            (true, [model, document]) => (self.columns_like(model)?, document),
            _ => {
                return fault(
                    SqlState::UNDEFINED_FUNCTION,
                    call.location,
                    format!("function {name} takes other arguments"),
                );
            }
        };
        let ty = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let (document, slot) = (self.bind(document)?, self.new_slot());
        let document = self.demand(document, ty, name)?;
        let ordinality = range.ordinality.then(|| self.new_slot());
        let objects = if name.ends_with("set") {
            let function = resolve_function(&format!("{ty}_array_elements"), &[ty])?;
            let calls = vec![SetCall { function, arguments: vec![document], slots: vec![slot] }];
            Relation::unit().then(Stage::Expand(Expansion { calls, ordinality }))
        } else {
            let first = ordinality.map(|slot| (slot, Expr::constant(1.into(), Type::Int8)));
            Relation::unit().compute(first.into_iter().chain([(slot, document)]).collect())
        };
        let (mut computed, mut outputs) = (Vec::new(), Vec::new());
        for (name, wanted, typmod) in columns {
            let constants = [
                Expr::constant((&*name).into(), Type::Text),
                Expr::constant(wanted.oid().into(), Type::Oid),
            ];
            let arguments = [Expr::slot(slot, ty)].into_iter().chain(constants).collect();
            let text = self.function("_pg_json_column", arguments, &[])?;
            let value = match wanted.element().unwrap_or(wanted) {
                Type::Interval => {
                    let reader = if wanted.is_array() { "_pg_intervals" } else { "_pg_interval" };
                    let fields = Expr::constant(typmod.0.into(), Type::Int4);
                    self.function(reader, vec![text, fields], &[])?
                }
                _ => self.coerce(text, wanted, CastContext::Explicit)?,
            };
            let value = fit(value, typmod, CastContext::Assignment);
            let own = self.new_slot();
            outputs.push(Output { name, expr: value.in_slot(own), origin: None });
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

    fn declared_columns(&mut self, list: &[Node], location: i32) -> Result<Vec<Column>> {
        if list.is_empty() {
            let message = "a column definition list is required for functions returning \"record\"";
            return fault(SqlState::SYNTAX_ERROR, location, message);
        }
        super::output::refuse_if_too_wide(list.len())?;
        let mut columns = Vec::new();
        for definition in each!(ColumnDef in list) {
            let (ty, typmod) = self.type_name(tree::given(definition.type_name.as_ref())?)?;
            columns.push((definition.colname.clone(), ty, typmod));
        }
        Ok(columns)
    }

    /// Those of the table in `NULL::purchase`.
    fn columns_like(&mut self, model: &Node) -> Result<Vec<Column>> {
        match &model.node {
            Some(NodeEnum::TypeCast(cast))
                if self.view.is_none()
                    && matches!(tree::inner(&cast.arg), Some(NodeEnum::AConst(null)) if null.isnull) =>
            {
                let path = tree::names(&tree::given(cast.type_name.as_ref())?.names);
                let table =
                    self.table(&tree::range_var(&path)?).map_err(|_| self.no_such_type(&path))?;
                Ok(table
                    .columns
                    .iter()
                    .map(|column| (column.name.clone(), column.ty, column.typmod))
                    .collect())
            }
            _ => Err(Error::unsupported(
                "populating a record in a view, or one other than NULL::table,",
            )),
        }
    }
}
