//! Calls that PostgreSQL 16 and later take for syntax. In 15 they are ordinary ones, so a tenant's own function comes first.

use rookery_syntax::ast::{
    self, FuncCall, JsonFormatType, JsonQuotes, JsonValueExpr, JsonWrapper, Node, NodeEnum,
};
use rookery_value::Result;

use super::Binder;
use crate::expr::Expr;
use crate::tree::each;

pub(super) fn is_of_syntax(name: &str) -> bool {
    let endings = [
        "",
        "_array",
        "_arrayagg",
        "_exists",
        "_object",
        "_query",
        "_scalar",
        "_serialize",
        "_value",
    ];
    name == "merge_action" || name.strip_prefix("json").is_some_and(|it| endings.contains(&it))
}

/// The grammar puts `pg_catalog` before an ordinary call of `json_object`.
pub(super) fn as_written(mut path: Vec<&str>) -> Vec<&str> {
    if path == ["pg_catalog", "json_object"] {
        path.remove(0);
    }
    path
}

fn name_of(syntax: &NodeEnum) -> Option<&'static str> {
    match syntax {
        NodeEnum::MergeSupportFunc(_) => Some("merge_action"),
        _ => super::json::name_of(syntax),
    }
}

fn plain(value: &JsonValueExpr) -> Option<Node> {
    let format = value.format.as_ref().map(|it| it.format_type());
    value.raw_expr.as_deref().filter(|_| format != Some(JsonFormatType::JsFormatJson)).cloned()
}

/// The call that `syntax` is in PostgreSQL 15, unless it has a clause that is new.
fn as_call(syntax: &NodeEnum, name: &str) -> Option<FuncCall> {
    let one = |value: &Option<Box<JsonValueExpr>>| Some(vec![plain(value.as_deref()?)?]);
    let (args, location) = match syntax {
        NodeEnum::JsonFuncExpr(it)
            if it.passing.is_empty()
                && (&it.output, &it.on_empty, &it.on_error) == (&None, &None, &None)
                && matches!(it.wrapper(), JsonWrapper::JswUnspec | JsonWrapper::Undefined)
                && matches!(it.quotes(), JsonQuotes::JsQuotesUnspec | JsonQuotes::Undefined) =>
        {
            ([one(&it.context_item)?, vec![*it.pathspec.clone()?]].concat(), it.location)
        }
        NodeEnum::JsonArrayConstructor(it) if it.output.is_none() && it.absent_on_null => {
            let items = each!(JsonValueExpr in it.exprs).map(|it| plain(it));
            (items.collect::<Option<_>>()?, it.location)
        }
        NodeEnum::JsonObjectConstructor(it) if it.output.is_none() && it.exprs.is_empty() => {
            (Vec::new(), it.location)
        }
        NodeEnum::JsonParseExpr(it) if !it.unique_keys => (one(&it.expr)?, it.location),
        NodeEnum::JsonScalarExpr(it) => (vec![*it.expr.clone()?], it.location),
        NodeEnum::JsonSerializeExpr(it) if it.output.is_none() => (one(&it.expr)?, it.location),
        NodeEnum::MergeSupportFunc(it) => (Vec::new(), it.location),
        NodeEnum::JsonArrayAgg(it) if it.absent_on_null => {
            let clauses = it.constructor.as_deref().filter(|it| it.output.is_none())?.clone();
            return Some(FuncCall {
                agg_order: clauses.agg_order,
                agg_filter: clauses.agg_filter,
                over: clauses.over,
                ..call(name, one(&it.arg)?, clauses.location)
            });
        }
        _ => return None,
    };
    Some(call(name, args, location))
}

fn call(name: &str, args: Vec<Node>, location: i32) -> FuncCall {
    let funcname = vec![Node { node: Some(NodeEnum::String(ast::String { sval: name.into() })) }];
    FuncCall { funcname, args, location, ..Default::default() }
}

impl Binder<'_> {
    /// What `bind` makes of `syntax` as a call, if a function of the tenant's own fits that.
    pub(super) fn own_call_in_place_of(
        &mut self,
        syntax: &NodeEnum,
        bind: impl FnOnce(&mut Self, &FuncCall) -> Result<Option<Expr>>,
    ) -> Result<Option<Expr>> {
        let has_own = |name| !self.all_names().routines_at(&[name]).is_empty();
        match name_of(syntax).filter(|&it| has_own(it)).and_then(|it| as_call(syntax, it)) {
            Some(call) => bind(self, &call),
            None => Ok(None),
        }
    }
}
