//! The syntax of SQL/JSON, which comes down to calls of built-in functions.

use std::collections::BTreeSet;

use rookery_syntax::ast::{
    self, JsonBehaviorType, JsonExprOp, JsonFormatType, JsonQuotes, JsonTableColumnType,
    JsonValueType, JsonWrapper, Node, NodeEnum,
};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Json, Result, SqlState, Type, Typmod, Value};

use super::coerce::fit;
use super::scope::Item;
use super::{Binder, Located};
use crate::expr::{Expr, Kind, Op, Slot};
use crate::plan::{Expansion, Output, Relation, SetCall, Stage};
use crate::tree::{self, each};

/// What JSON_EXISTS, JSON_VALUE, JSON_QUERY or a column of JSON_TABLE makes of the items that it finds.
struct Clauses<'a> {
    op: JsonExprOp,
    result: (Type, Typmod),
    wrapper: JsonWrapper,
    quotes: JsonQuotes,
    on_empty: Option<&'a ast::JsonBehavior>,
    on_error: Option<&'a ast::JsonBehavior>,
    /// The document is another's DEFAULT.
    is_default: bool,
}

/// A JSON_TABLE, while it is bound.
struct Table {
    /// It holds an item and its number for each path.
    row: Slot,
    variables: Expr,
    paths: Vec<Value>,
    parents: Vec<Value>,
    /// Two texts and three numbers for each column that can fail.
    fallible: (Vec<Value>, Vec<Value>),
    /// Those of its paths and its columns.
    names: BTreeSet<String>,
    columns: Vec<(String, Expr)>,
}

impl Clauses<'_> {
    fn words(&self) -> Result<String> {
        let fails = |it: Option<&ast::JsonBehavior>| {
            it.is_some_and(|it| it.btype() == JsonBehaviorType::JsonBehaviorError)
        };
        let said = [
            (self.op == JsonExprOp::JsonExistsOp, "exists"),
            (self.op == JsonExprOp::JsonValueOp, "value"),
            (self.wrapper == JsonWrapper::JswUnconditional, "wrap"),
            (self.wrapper == JsonWrapper::JswConditional, "wrap_many"),
            (self.quotes == JsonQuotes::JsQuotesOmit, "omit_quotes"),
            (fails(self.on_empty), "error_on_empty"),
            (fails(self.on_error), "error_on_error"),
            (self.is_default, "default"),
        ];
        if said[4].0 && (said[2].0 || said[3].0) {
            return syntax(
                "SQL/JSON QUOTES behavior must not be specified when WITH WRAPPER is used",
            );
        }
        Ok(Vec::from_iter(said.iter().filter(|it| it.0).map(|it| it.1)).join(" "))
    }
}

impl Table {
    fn claim(&mut self, name: &str) -> Result<()> {
        if !name.is_empty() && !self.names.insert(name.to_owned()) {
            let message = format!("duplicate JSON_TABLE column or path name: {name}");
            return Err(Error::new(SqlState::DUPLICATE_ALIAS, message));
        }
        Ok(())
    }
}

fn jsonb(json: Json) -> Result<Expr> {
    Ok(Expr::constant(json.into_value()?, Type::Jsonb))
}

fn mismatch<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
}

/// Whether PostgreSQL takes it for a constant, a call or an operator.
fn may_be_default(node: &Option<Box<Node>>) -> bool {
    match tree::inner(node) {
        Some(NodeEnum::AConst(_) | NodeEnum::FuncCall(_) | NodeEnum::AExpr(_)) => true,
        Some(NodeEnum::TypeCast(cast)) => may_be_default(&cast.arg),
        Some(NodeEnum::CollateClause(clause)) => may_be_default(&clause.arg),
        _ => false,
    }
}

fn flag(truth: bool) -> Expr {
    Expr::constant(truth.into(), Type::Bool)
}

fn words(text: &str) -> Expr {
    Expr::constant(text.into(), Type::Text)
}

fn node(inner: NodeEnum) -> Node {
    Node { node: Some(inner) }
}

fn is_formatted(format: Option<&ast::JsonFormat>) -> bool {
    format.is_some_and(|it| it.format_type() == JsonFormatType::JsFormatJson)
}

fn syntax<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::SYNTAX_ERROR, message))
}

/// The name of its column, if the node is of SQL/JSON.
pub(super) fn name_of(node: &NodeEnum) -> Option<&'static str> {
    Some(match node {
        NodeEnum::JsonParseExpr(_) => "json",
        NodeEnum::JsonScalarExpr(_) => "json_scalar",
        NodeEnum::JsonSerializeExpr(_) => "json_serialize",
        NodeEnum::JsonObjectConstructor(_) => "json_object",
        NodeEnum::JsonArrayConstructor(_) | NodeEnum::JsonArrayQueryConstructor(_) => "json_array",
        NodeEnum::JsonObjectAgg(_) => "json_objectagg",
        NodeEnum::JsonArrayAgg(_) => "json_arrayagg",
        NodeEnum::JsonFuncExpr(it) if it.op() == JsonExprOp::JsonExistsOp => "json_exists",
        NodeEnum::JsonFuncExpr(it) if it.op() == JsonExprOp::JsonValueOp => "json_value",
        NodeEnum::JsonFuncExpr(_) => "json_query",
        _ => return None,
    })
}

impl Binder<'_> {
    pub(super) fn json(&mut self, syntax: &NodeEnum) -> Result<Expr> {
        match syntax {
            NodeEnum::JsonValueExpr(it) => self.json_value(it),
            NodeEnum::JsonObjectConstructor(it) => {
                let mut arguments = vec![flag(it.absent_on_null), flag(it.unique)];
                for pair in each!(JsonKeyValue in it.exprs) {
                    arguments.extend([
                        self.child(&pair.key)?,
                        self.json_value(tree::given(pair.value.as_deref())?)?,
                    ]);
                }
                let has_binary = arguments.iter().any(|it| it.ty == Type::Jsonb);
                let t = self.built_as(has_binary, it.output.as_ref())?;
                let json = self.function(&format!("_pg_{t}_object"), arguments, &[])?;
                self.json_output(json, false, it.output.as_ref())
            }
            NodeEnum::JsonArrayConstructor(it) => {
                let arguments = [vec![flag(it.absent_on_null)], self.bind_all(&it.exprs)?].concat();
                let is_binary = arguments.iter().any(|it| it.ty == Type::Jsonb);
                let json = self.function("_pg_json_array", arguments, &[])?;
                self.json_output(json, is_binary, it.output.as_ref())
            }
            NodeEnum::JsonArrayQueryConstructor(it) if !is_formatted(it.format.as_ref()) => {
                let link = ast::SubLink {
                    sub_link_type: ast::SubLinkType::ArraySublink.into(),
                    subselect: it.query.clone(),
                    location: -1,
                    ..Default::default()
                };
                let array = self.bind(&node(NodeEnum::SubLink(Box::new(link))))?;
                let is_binary = array.ty.element() == Some(Type::Jsonb);
                let json = self.function("_pg_json_array_of", vec![array], &[])?;
                self.json_output(json, is_binary, it.output.as_ref())
            }
            NodeEnum::JsonObjectAgg(it) => {
                let pair = tree::given(it.arg.as_deref())?;
                let name = [
                    "object_agg",
                    ["", "_unique"][usize::from(it.unique)],
                    ["", "_strict"][usize::from(it.absent_on_null)],
                ]
                .concat();
                self.json_aggregate(&name, pair.key.as_deref(), &pair.value, &it.constructor)
            }
            NodeEnum::JsonArrayAgg(it) => self.json_aggregate(
                if it.absent_on_null { "agg_strict" } else { "agg" },
                None,
                &it.arg,
                &it.constructor,
            ),
            NodeEnum::JsonFuncExpr(it) => self.json_function(it).at(it.location),
            _ => self.json_of_one(syntax),
        }
    }

    fn json_of_one(&mut self, syntax: &NodeEnum) -> Result<Expr> {
        match syntax {
            NodeEnum::JsonParseExpr(it) => {
                let text = self.json_value(tree::given(it.expr.as_deref())?)?;
                let json = self.as_document(text, Type::Json)?;
                if it.unique_keys {
                    self.function("_pg_json_unique", vec![json], &[])
                } else {
                    Ok(json)
                }
            }
            NodeEnum::JsonScalarExpr(it) => {
                let value = self.typed(tree::given(it.expr.as_deref())?)?;
                self.function("to_json", vec![value], &[])
            }
            NodeEnum::JsonSerializeExpr(it) => {
                let text = self.json_value(tree::given(it.expr.as_deref())?)?;
                let json = self.as_document(text, Type::Json)?;
                let text = self.coerce(json, Type::Text, CastContext::Explicit)?;
                let text = self.json_output(text, false, it.output.as_ref())?;
                if !text.ty.is_string() && self.is_fresh() {
                    let ty = text.ty;
                    return mismatch(format!(
                        "cannot use type {ty} in RETURNING clause of JSON_SERIALIZE()"
                    ));
                }
                Ok(text)
            }
            NodeEnum::JsonIsPredicate(it) => {
                let kind = match it.item_type() {
                    JsonValueType::JsTypeObject => "object",
                    JsonValueType::JsTypeArray => "array",
                    JsonValueType::JsTypeScalar => "scalar",
                    _ => "",
                };
                let tested = self.child(&it.expr)?;
                let text = self.as_document(tested, Type::Text)?;
                self.function("_pg_is_json", vec![text, words(kind), flag(it.unique_keys)], &[])
            }
            _ => Err(Error::unsupported("this form of expression")),
        }
    }

    fn json_value(&mut self, value: &ast::JsonValueExpr) -> Result<Expr> {
        let expr = self.typed(tree::given(value.raw_expr.as_deref())?)?;
        match is_formatted(value.format.as_ref()) && expr.ty != Type::Jsonb {
            true => self.as_document(expr, Type::Json),
            false => Ok(expr),
        }
    }

    /// Casts a document, or its text.
    fn as_document(&mut self, expr: Expr, ty: Type) -> Result<Expr> {
        let expr = match expr.ty {
            Type::Bytea => self.function(
                "convert_from",
                vec![expr, Expr::constant("UTF8".into(), Type::Name)],
                &[],
            )?,
            Type::Unknown | Type::Json | Type::Jsonb => expr,
            own if own.is_string() => expr,
            own => {
                return Err(Error::new(
                    SqlState::DATATYPE_MISMATCH,
                    format!("cannot use type {own} as JSON"),
                ));
            }
        };
        self.coerce(expr, ty, CastContext::Explicit)
    }

    /// The name of the type in which a constructor works.
    fn built_as(
        &mut self,
        has_binary: bool,
        output: Option<&ast::JsonOutput>,
    ) -> Result<&'static str> {
        let returned = self.returned_type(output.and_then(|it| it.type_name.as_ref()))?;
        Ok(if returned.map_or(has_binary, |it| it.0 == Type::Jsonb) { "jsonb" } else { "json" })
    }

    fn returned_type(&mut self, name: Option<&ast::TypeName>) -> Result<Option<(Type, Typmod)>> {
        let Some(name) = name else { return Ok(None) };
        let (ty, typmod) = self.type_name(name)?;
        if ty.is_row()
            || ty.is_array()
            || ty.enumeration().is_some()
            || crate::is_named(ty)
            || matches!(ty, Type::Bytea | Type::Jsonpath)
        {
            return Err(Error::unsupported(format!("SQL/JSON that returns {ty}")));
        }
        Ok(Some((ty, typmod)))
    }

    /// Without RETURNING it is jsonb if a part `is_binary`.
    fn json_output(
        &mut self,
        json: Expr,
        is_binary: bool,
        output: Option<&ast::JsonOutput>,
    ) -> Result<Expr> {
        let default = (if is_binary { Type::Jsonb } else { json.ty }, Typmod::NONE);
        let (ty, typmod) =
            self.returned_type(output.and_then(|it| it.type_name.as_ref()))?.unwrap_or(default);
        Ok(fit(self.coerce(json, ty, CastContext::Explicit)?, typmod, CastContext::Assignment))
    }

    fn json_aggregate(
        &mut self,
        name: &str,
        key: Option<&Node>,
        value: &Option<Box<ast::JsonValueExpr>>,
        clauses: &Option<Box<ast::JsonAggConstructor>>,
    ) -> Result<Expr> {
        let (value, clauses) = (tree::given(value.as_ref())?, tree::given(clauses.as_deref())?);
        let has_binary = clauses.output.is_none() && self.json_value(value)?.ty == Type::Jsonb;
        let t = self.built_as(has_binary, clauses.output.as_ref())?;
        let name = ["pg_catalog".to_owned(), format!("{t}_{name}")]
            .map(|sval| node(NodeEnum::String(ast::String { sval })));
        let call = ast::FuncCall {
            funcname: name.into(),
            args: key
                .cloned()
                .into_iter()
                .chain([node(NodeEnum::JsonValueExpr(value.clone()))])
                .collect(),
            agg_order: clauses.agg_order.clone(),
            agg_filter: clauses.agg_filter.clone(),
            over: clauses.over.clone(),
            location: -1,
            ..Default::default()
        };
        let json = self.call(&call).at(clauses.location)?;
        self.json_output(json, false, clauses.output.as_ref())
    }

    /// The document and the variables.
    fn json_inputs(
        &mut self,
        document: &Option<Box<ast::JsonValueExpr>>,
        passing: &[Node],
    ) -> Result<[Expr; 2]> {
        let (document, mut pairs) =
            (self.json_value(tree::given(document.as_deref())?)?, Vec::new());
        for argument in each!(JsonArgument in passing) {
            let value = self.json_value(tree::given(argument.val.as_deref())?)?;
            if is_of_time(value.ty) {
                return Err(Error::unsupported("PASSING a date or a time"));
            }
            if matches!(value.ty, Type::Bpchar | Type::Name) && self.is_fresh() {
                return Err(Error::unsupported(format!("PASSING a value of type {}", value.ty)));
            }
            // Of two with one name, the first counts.
            if !pairs.iter().step_by(2).any(|it| *it == words(&argument.name)) {
                pairs.extend([words(&argument.name), value]);
            }
            super::output::refuse_if_too_wide(pairs.len())?;
        }
        let variables = match pairs.is_empty() {
            true => jsonb(Json::Object(Vec::new()))?,
            false => self.function("jsonb_build_object", pairs, &[])?,
        };
        Ok([self.as_document(document, Type::Jsonb)?, variables])
    }

    fn json_function(&mut self, call: &ast::JsonFuncExpr) -> Result<Expr> {
        let ([document, variables], op) =
            (self.json_inputs(&call.context_item, &call.passing)?, call.op());
        let returning = call.output.as_ref().and_then(|it| it.returning.as_ref());
        if op == JsonExprOp::JsonValueOp
            && is_formatted(returning.and_then(|it| it.format.as_ref()))
            && self.is_fresh()
        {
            return syntax("cannot specify FORMAT JSON in RETURNING clause of JSON_VALUE()");
        }
        let default = match op {
            JsonExprOp::JsonExistsOp => Type::Bool,
            JsonExprOp::JsonValueOp => Type::Text,
            _ => Type::Jsonb,
        };
        let result = self
            .returned_type(call.output.as_ref().and_then(|it| it.type_name.as_ref()))?
            .unwrap_or((default, Typmod::NONE));
        let (on_empty, on_error, path) =
            (call.on_empty.as_deref(), call.on_error.as_deref(), self.child(&call.pathspec)?);
        self.json_query(
            [document, path, variables],
            Clauses {
                op,
                result,
                wrapper: call.wrapper(),
                quotes: call.quotes(),
                on_empty,
                on_error,
                is_default: false,
            },
        )
    }

    fn json_query(
        &mut self,
        [document, path, variables]: [Expr; 3],
        clauses: Clauses,
    ) -> Result<Expr> {
        let (ty, typmod) = clauses.result;
        let path = self.coerce(path, Type::Jsonpath, CastContext::Explicit)?;
        let is_immutable = cast::is_immutable(Type::Text, ty)
            && matches!(&path.kind, Kind::Constant(Value::Text(it)) if !it.contains(".datetime("));
        let (zone, said) = (if is_immutable { "" } else { "_tz" }, words(&clauses.words()?));
        let given = [document, path, variables, said, Expr::constant(typmod.0.into(), Type::Int4)];
        let mut arguments = given.to_vec();
        for (behavior, is_on_empty) in [(clauses.on_empty, true), (clauses.on_error, false)] {
            let mut default = self.json_behavior(behavior, &clauses)?;
            // It may fail, so it is computed only where it is needed.
            if default.as_apply().is_some() {
                if given.iter().any(Expr::is_volatile) {
                    return Err(Error::unsupported(
                        "in SQL/JSON, a computed DEFAULT for a volatile input",
                    ));
                }
                let asked = [&given[..], &[Expr::null(ty), Expr::null(ty)]].concat();
                let lacks = self.function(&format!("_pg_json_lacks{zone}"), asked, &[])?;
                let arms = vec![lacks.negated_if(!is_on_empty), default, Expr::null(ty)];
                default = Expr::apply(Op::Case, arms, ty);
            }
            arguments.push(default);
        }
        let value = self.function(&format!("_pg_json_query{zone}"), arguments, &[])?;
        Ok(fit(value, typmod, CastContext::Assignment))
    }

    /// What it gives, as a value of the result's type.
    fn json_behavior(
        &mut self,
        behavior: Option<&ast::JsonBehavior>,
        clauses: &Clauses,
    ) -> Result<Expr> {
        use JsonBehaviorType::*;
        let (op, (ty, typmod)) = (clauses.op, clauses.result);
        let literal = |text: &str| Expr::constant(text.into(), Type::Unknown);
        let truth = |it: bool| {
            literal(&if ty.is_integer() { u8::from(it).to_string() } else { it.to_string() })
        };
        let default = match (behavior.map(|it| it.btype()), op) {
            (None | Some(JsonBehaviorFalse), JsonExprOp::JsonExistsOp) => match ty {
                Type::Bool | Type::Int4 => truth(false),
                _ => jsonb(Json::Bool(false))?,
            },
            (Some(JsonBehaviorTrue), JsonExprOp::JsonExistsOp) => match ty {
                Type::Bool | Type::Int4 => truth(true),
                _ => jsonb(Json::Bool(true))?,
            },
            (None | Some(JsonBehaviorError), _)
            | (Some(JsonBehaviorUnknown), JsonExprOp::JsonExistsOp) => Expr::null(ty),
            (Some(JsonBehaviorEmpty | JsonBehaviorEmptyArray), JsonExprOp::JsonQueryOp) => {
                jsonb(Json::Array(Vec::new()))?
            }
            (Some(JsonBehaviorEmptyObject), JsonExprOp::JsonQueryOp) => {
                jsonb(Json::Object(Vec::new()))?
            }
            (Some(JsonBehaviorNull), JsonExprOp::JsonQueryOp | JsonExprOp::JsonValueOp) => {
                Expr::null(ty)
            }
            (Some(JsonBehaviorDefault), JsonExprOp::JsonQueryOp | JsonExprOp::JsonValueOp) => {
                let written = &tree::given(behavior)?.expr;
                let default = self.child(written)?;
                if self.is_fresh() && !may_be_default(written) {
                    return mismatch(
                        "can only specify a constant, non-aggregate function, or operator expression for DEFAULT",
                    );
                } else if !default.slots().is_empty() {
                    return mismatch("DEFAULT expression must not contain column references");
                } else if default.is_volatile() {
                    return Err(Error::unsupported("a volatile DEFAULT in SQL/JSON"));
                }
                default
            }
            _ => return syntax("invalid ON EMPTY or ON ERROR behavior"),
        };
        let omits_quotes =
            op == JsonExprOp::JsonValueOp || clauses.quotes == JsonQuotes::JsQuotesOmit;
        if default.ty == Type::Jsonb && ty != Type::Jsonb {
            // It is converted as what the path finds would be.
            let clauses = Clauses {
                op: JsonExprOp::JsonQueryOp,
                result: clauses.result,
                wrapper: JsonWrapper::JswNone,
                quotes: if omits_quotes {
                    JsonQuotes::JsQuotesOmit
                } else {
                    JsonQuotes::JsQuotesKeep
                },
                on_empty: None,
                on_error: None,
                is_default: true,
            };
            return self
                .json_query([default, words("$"), jsonb(Json::Object(Vec::new()))?], clauses);
        }
        let may_cut = !ty.is_string() && !matches!(ty, Type::Bit | Type::Varbit);
        let context = if may_cut { CastContext::Explicit } else { CastContext::Assignment };
        if !cast::allowed(default.ty, ty, context) && self.is_fresh() {
            let message = format!("cannot cast behavior expression of type {} to {ty}", default.ty);
            return Err(Error::new(SqlState::CANNOT_COERCE, message));
        }
        Ok(fit(self.convert_with(default, ty, typmod)?, typmod, CastContext::Assignment))
    }

    pub(super) fn json_table(&mut self, syntax_of: &ast::JsonTable) -> Result<(Relation, Item)> {
        let ([document, given], row) =
            (self.json_inputs(&syntax_of.context_item, &syntax_of.passing)?, self.new_slot());
        let is_silent = match syntax_of.on_error.as_ref().map(|it| it.btype()) {
            None
            | Some(
                JsonBehaviorType::JsonBehaviorEmpty | JsonBehaviorType::JsonBehaviorEmptyArray,
            ) => true,
            Some(JsonBehaviorType::JsonBehaviorError) => false,
            _ => return syntax("invalid ON ERROR behavior"),
        };
        if given.is_volatile() {
            return Err(Error::unsupported("PASSING a volatile value to JSON_TABLE"));
        }
        let mut table = Table {
            row,
            variables: given.clone(),
            paths: Vec::new(),
            parents: Vec::new(),
            fallible: Default::default(),
            names: BTreeSet::new(),
            columns: Vec::new(),
        };
        self.json_columns(&mut table, (syntax_of.pathspec.as_deref(), None), &syntax_of.columns)?;
        let array = |items, element: Type| {
            tree::given(element.array()).map(|ty| Expr::constant(Value::array(element, items), ty))
        };
        let arguments = vec![
            document,
            given,
            array(table.paths, Type::Text)?,
            array(table.parents, Type::Int4)?,
            flag(is_silent),
            array(table.fallible.0, Type::Text)?,
            array(table.fallible.1, Type::Int4)?,
        ];
        let mut function = rookery_function::resolve_function(
            "_pg_json_table_tz",
            &Vec::from_iter(arguments.iter().map(|it| it.ty)),
        )?;
        let arguments = self.convert_for(&mut function, arguments)?;
        let (mut columns, mut computed) = (Vec::<Output>::new(), Vec::new());
        for (name, expr) in table.columns {
            let slot = self.new_slot();
            columns.push(Output { name, expr: expr.in_slot(slot), origin: None });
            computed.push((slot, expr));
        }
        let calls = vec![SetCall { function, arguments, slots: vec![row] }];
        let relation = Relation::unit().then(Stage::Expand(Expansion { calls, ordinality: None }));
        Ok((relation.compute(computed), Item { columns, ..Item::default() }))
    }

    fn json_columns(
        &mut self,
        table: &mut Table,
        (path, parent): (Option<&ast::JsonTablePathSpec>, Option<i64>),
        columns: &[Node],
    ) -> Result<()> {
        if self.is_fresh() {
            table.claim(&tree::given(path)?.name)?;
        }
        let (at, path) = (table.paths.len() as i64, self.child(&tree::given(path)?.string)?);
        let Kind::Constant(path) = self.coerce(path, Type::Jsonpath, CastContext::Explicit)?.kind
        else {
            return Err(Error::unsupported("a path of JSON_TABLE that is no string constant"));
        };
        table.paths.push(path);
        table.parents.push(parent.into());
        let (nested, own): (Vec<_>, Vec<_>) = each!(JsonTableColumn in columns)
            .partition(|it| it.coltype() == JsonTableColumnType::JtcNested);
        let numbers = own.iter().filter(|it| it.coltype() == JsonTableColumnType::JtcForOrdinality);
        if numbers.count() > 1 && self.is_fresh() {
            return syntax("only one FOR ORDINALITY column is allowed");
        }
        for column in own {
            table.claim(&column.name)?;
            let is_number = column.coltype() == JsonTableColumnType::JtcForOrdinality;
            let row = Expr::slot(table.row, tree::given(Type::Jsonb.array())?);
            let part = self.function(
                "_pg_json_table_part",
                vec![row, Expr::constant((2 * at + i64::from(is_number)).into(), Type::Int4)],
                &[],
            )?;
            let expr = if is_number {
                self.coerce(part, Type::Int4, CastContext::Explicit)?
            } else {
                self.json_table_column(table, column, (at, part))?
            };
            table.columns.push((column.name.clone(), expr));
            super::output::refuse_if_too_wide(table.columns.len())?;
        }
        nested.into_iter().try_for_each(|it| {
            self.nested(1, 1, |binder| {
                binder.json_columns(table, (it.pathspec.as_deref(), Some(at)), &it.columns)
            })
        })
    }

    fn json_table_column(
        &mut self,
        table: &mut Table,
        column: &ast::JsonTableColumn,
        (row_path, item): (i64, Expr),
    ) -> Result<Expr> {
        let path = match &column.pathspec {
            Some(path) => self.child(&path.string)?,
            None => words(&format!("$.{}", Json::String((&*column.name).into()))),
        };
        let (result, wrapper, quotes) = (
            tree::given(self.returned_type(column.type_name.as_ref())?)?,
            column.wrapper(),
            column.quotes(),
        );
        let op = match column.coltype() {
            JsonTableColumnType::JtcExists => JsonExprOp::JsonExistsOp,
            JsonTableColumnType::JtcRegular
                if !matches!(result.0, Type::Json | Type::Jsonb)
                    && wrapper <= JsonWrapper::JswUnspec
                    && quotes <= JsonQuotes::JsQuotesUnspec =>
            {
                JsonExprOp::JsonValueOp
            }
            _ => JsonExprOp::JsonQueryOp,
        };
        let (on_empty, on_error) = (column.on_empty.as_deref(), column.on_error.as_deref());
        let clauses =
            Clauses { op, result, wrapper, quotes, on_empty, on_error, is_default: false };
        let (path, said) =
            (self.coerce(path, Type::Jsonpath, CastContext::Explicit)?, clauses.words()?);
        if let Kind::Constant(path) = &path.kind
            && (said.contains("error_on") || path.as_str().is_some_and(|it| it.contains("$\"")))
        {
            table.fallible.0.extend([path.clone(), said.into()]);
            let numbers = [row_path, result.0.oid().into(), result.1.0.into()];
            table.fallible.1.extend(numbers.map(Value::from));
        }
        self.json_query([item, path, table.variables.clone()], clauses)
    }
}

fn is_of_time(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Time | Type::Timetz | Type::Timestamp | Type::Timestamptz)
}
