//! Reading parts of documents, and asking what they contain.

use std::collections::BTreeSet;

use rookery_value::{Array, Json, Result, Type, Value};

use super::node::Node;
use crate::Effort;
use crate::argument::{pure, take, with};
use crate::library::{invalid_parameter, rows};
use crate::registry::Registry;
use crate::{Call, Context, Rows, limit};

pub fn register(r: &mut Registry) {
    for t in ["json", "jsonb"] {
        for (arrow, suffix, result) in [(">", "", t), (">>", "_text", "text")] {
            r.function(
                format!("-{arrow}({t}, text) -> {result}"),
                with!(call, _, |node: Node, key: &str| part(
                    node.decodable()?.member(key)?,
                    call.result
                )?),
            );
            r.function(
                format!("-{arrow}({t}, int4) -> {result}"),
                with!(call, _, |node: Node, n: i64| part(node.decodable()?.item(n), call.result)?),
            );
            r.function(
                format!("#{arrow}({t}, text[]) -> {result}"),
                with!(call, _, |node: Node, path: &Array| {
                    part(node.decodable()?.follow(&path.items)?, call.result)?
                }),
            );
            r.function(format!("{t}_extract_path{suffix}({t}, text...) -> {result}"), extract_path);
            r.set(
                format!("{t}_array_elements{suffix}({t}) -> (value {result})"),
                with!(call, _, |node: Node| {
                    let items = items(node, "extract elements from")?;
                    rows(limit::collect(items.map(|item| part(Some(item), call.result)))?)
                }),
            );
            r.set(format!("{t}_each{suffix}({t}) -> (key text, value {result})"), each);
        }
        r.set(format!("{t}_object_keys({t}) -> text"), each);
        r.function(format!("{t}_typeof({t}) -> text"), pure!(|node: Node| node.kind()));
        r.function(
            format!("{t}_array_length({t}) -> int4"),
            pure!(|node: Node| items(node, "get array length of")?.count() as i64),
        );
    }
    register_containment(r);
}

fn register_containment(r: &mut Registry) {
    for name in ["@>", "jsonb_contains"] {
        r.function(
            format!("{name}(jsonb, jsonb) -> bool"),
            with!(_, cx, |a: &Json, b: &Json| document_contains(a, b, cx.effort())?),
        );
    }
    for name in ["<@", "jsonb_contained"] {
        r.function(
            format!("{name}(jsonb, jsonb) -> bool"),
            with!(_, cx, |a: &Json, b: &Json| document_contains(b, a, cx.effort())?),
        );
    }
    // The functions are for drivers that take a question mark for a parameter.
    for name in ["?", "jsonb_exists"] {
        r.function(
            format!("{name}(jsonb, text) -> bool"),
            pure!(|a: &Json, key: &str| has(a, key)),
        );
    }
    for name in ["?|", "jsonb_exists_any"] {
        r.function(
            format!("{name}(jsonb, text[]) -> bool"),
            pure!(|a: &Json, keys: &Array| has_each(a, keys).any(|has| has)),
        );
    }
    for name in ["?&", "jsonb_exists_all"] {
        r.function(
            format!("{name}(jsonb, text[]) -> bool"),
            pure!(|a: &Json, keys: &Array| has_each(a, keys).all(|has| has)),
        );
    }
}

pub fn strings(array: &Array) -> impl Iterator<Item = &str> {
    array.items.iter().filter_map(Value::as_str)
}

fn part(node: Option<Node>, ty: Type) -> Result<Value> {
    match node {
        Some(node) if ty == Type::Text => Ok(node.text()?.into()),
        _ => Ok(node.map(Node::value).into()),
    }
}

fn extract_path(call: &Call, values: &[Value], _: &mut dyn Context) -> Result<Value> {
    part(take::<Node>(values.first())?.decodable()?.follow(&values[1..])?, call.result)
}

fn items<'a>(node: Node<'a>, action: &str) -> Result<impl Iterator<Item = Node<'a>>> {
    let found = if node.kind() == "object" { "an object" } else { "a scalar" };
    node.items().ok_or_else(|| invalid_parameter(format!("cannot {action} {found}")))
}

/// The keys of an object, with their values if the call has a column for them.
fn each(call: &Call, values: &[Value], _: &mut dyn Context) -> Result<Rows> {
    let not_object = || invalid_parameter(format!("cannot call {} on a non-object", call.name()));
    let pairs = take::<Node>(values.first())?.pairs().ok_or_else(not_object)?;
    let row = |pair: Result<_>| {
        let (key, value) = pair?;
        let &[_, (_, ty)] = call.columns() else { return Ok(Value::Text(key)) };
        Ok(Value::Record(
            [(Type::Text, Value::Text(key)), (ty, part(Some(value), ty)?)].into(),
            None,
        ))
    };
    Ok(rows(limit::collect(pairs.map(row))?))
}

fn has_each(json: &Json, keys: &Array) -> impl Iterator<Item = bool> {
    let items = if let Json::Array(items) = json { &items[..] } else { std::slice::from_ref(json) };
    let texts =
        items.iter().filter_map(|it| if let Json::String(it) = it { Some(&**it) } else { None });
    let texts: BTreeSet<&str> = texts.collect();
    strings(keys).map(move |key| texts.contains(key) || json.get(key).is_some())
}

fn has(json: &Json, key: &str) -> bool {
    let is_key = |item: &Json| matches!(item, Json::String(text) if text == key);
    match json {
        Json::Array(items) => items.iter().any(is_key),
        _ => is_key(json) || json.get(key).is_some(),
    }
}

/// Only at the top does an array contain a bare scalar.
fn document_contains(whole: &Json, part: &Json, effort: &mut Effort) -> Result<bool> {
    match (whole, part) {
        (_, Json::Array(_) | Json::Object(_)) => contains(whole, part, effort),
        (Json::Array(items), _) => Ok(items.contains(part)),
        _ => Ok(whole == part),
    }
}

fn contains(whole: &Json, part: &Json, effort: &mut Effort) -> Result<bool> {
    effort.spend(8)?;
    match (whole, part) {
        (Json::Object(_), Json::Object(pairs)) => all(pairs, |(key, wanted)| {
            whole.get(key).map_or(Ok(false), |value| contains(value, wanted, effort))
        }),
        (Json::Array(items), Json::Array(wanted)) => {
            all(wanted, |wanted| Ok(!all(items, |item| Ok(!contains(item, wanted, effort)?))?))
        }
        _ => Ok(whole == part),
    }
}

fn all<T>(items: &[T], test: impl FnMut(&T) -> Result<bool>) -> Result<bool> {
    items.iter().map(test).find(|passed| !matches!(passed, Ok(true))).unwrap_or(Ok(true))
}
