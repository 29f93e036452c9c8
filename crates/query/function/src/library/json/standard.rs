//! What the constructors and predicates of SQL/JSON come down to. The binder gives its clauses as arguments.

use std::collections::BTreeSet;

use rookery_value::{Array, Error, Result, Settings, SqlState, Type, Value, text};

use super::build::to_text;
use super::node::Node;
use super::path::is_of_data;
use super::{argument_text, document, pair_text};
use crate::argument::{pure, take};
use crate::library::invalid_parameter;
use crate::registry::Registry;
use crate::{Call, Context, limit};

pub fn register(r: &mut Registry) {
    for rest in ["", ", any..."] {
        for t in ["json", "jsonb"] {
            r.function(format!("_pg_{t}_object(bool, bool{rest}) -> {t}"), object)
                .takes_nulls()
                .stable();
        }
        r.function(format!("_pg_json_array(bool{rest}) -> json"), |call, values, context| {
            let kept =
                (1..values.len()).filter(|&at| !(values[at].is_null() && values[0] == true.into()));
            let items = kept.map(|at| argument_text(call, values, at, context.settings()));
            document(format!("[{}]", limit::join(items, ", ")?), Type::Json)
        })
        .takes_nulls()
        .stable();
    }
    r.function("_pg_json_array_of(anyarray) -> json", |_, values, context| {
        let array: &Array = take(values.first())?;
        let items = array
            .items
            .iter()
            .filter(|it| !it.is_null())
            .map(|it| to_text(it, array.element, context.settings()));
        let comma = if array.element.is_row() { ", \n " } else { ", " };
        let text = format!("[{}]", limit::join(items, comma)?);
        if array.items.is_empty() { Ok(Value::Null) } else { document(text, Type::Json) }
    })
    .stable();
    r.function(
        "_pg_json_unique(json) -> json",
        pure!(|json: &Value| {
            refuse_if(repeats_keys(take(Some(json))?, true)?).map(|()| json.clone())?
        }),
    );
    r.function(
        "_pg_is_json(text, text, bool) -> bool",
        pure!(|json: &str, kind: &str, is_unique: bool| is_json(json, kind, is_unique)?),
    );
    super::query::register(r);
    super::table::register(r);
}

/// After whether NULLs are left out, and whether keys must be unique.
fn object(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let [omits_nulls, is_unique] = [0, 1].map(|at| values[at] == true.into());
    if values.len() % 2 == 1 {
        return Err(invalid_parameter("argument list must have even number of elements"));
    }
    let is_binary = call.result == Type::Jsonb;
    let pairs = |omits_nulls: bool| {
        let is_kept = |&at: &usize| {
            !(omits_nulls && is_absent(&values[at + 1], call.arguments[at + 1], call.result))
                || is_binary && values[at].is_null()
        };
        let pair = |at: usize| match values[at].is_null() && !is_binary {
            true => Err(Error::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "null value not allowed for object key",
            )),
            false => pair_text(call, values, at, context.settings()),
        };
        let kept = (2..values.len()).step_by(2).filter(is_kept);
        limit::join(kept.map(pair), ", ").map(|it| format!("{{{it}}}"))
    };
    if is_unique {
        refuse_repeated_keys(&pairs(false)?)?;
    }
    document(pairs(omits_nulls)?, call.result)
}

/// Whether ABSENT ON NULL leaves a value of this type out of an object. One of `jsonb` also loses the nulls of JSON.
pub fn is_absent(value: &Value, ty: Type, object: Type) -> bool {
    value.is_null()
        || object == Type::Jsonb
            && matches!(ty, Type::Json | Type::Jsonb)
            && take(Some(value)).is_ok_and(|it: Node| it.kind() == "null")
}

/// Among those of the object itself.
pub fn refuse_repeated_keys(object: &str) -> Result<()> {
    refuse_if(repeats_keys(Node::Text(object), false)?)
}

fn refuse_if(repeats_keys: bool) -> Result<()> {
    match repeats_keys {
        true => Err(Error::new(
            SqlState::DUPLICATE_JSON_OBJECT_KEY_VALUE,
            "duplicate JSON object key value",
        )),
        false => Ok(()),
    }
}

fn repeats_keys(node: Node, goes_deep: bool) -> Result<bool> {
    rookery_budget::checkpoint();
    let mut keys = BTreeSet::new();
    for pair in node.pairs().into_iter().flatten() {
        let (key, value) = pair?;
        if !keys.insert(key) || goes_deep && repeats_keys(value, true)? {
            return Ok(true);
        }
    }
    node.items()
        .into_iter()
        .flatten()
        .try_fold(false, |found, it| Ok(found || repeats_keys(it, true)?))
}

fn is_json(json: &str, wanted: &str, is_unique: bool) -> Result<bool> {
    match text::parse(json, Type::Json, &Settings::default()) {
        Err(error) if is_of_data(&error) => return Ok(false),
        parsed => parsed?,
    };
    let node = Node::Text(json.trim_ascii());
    let kind = Some(node.kind()).filter(|it| ["object", "array"].contains(it)).unwrap_or("scalar");
    Ok((wanted.is_empty() || wanted == kind) && !(is_unique && repeats_keys(node, true)?))
}
