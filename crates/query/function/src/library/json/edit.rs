//! Changed copies of jsonb documents.

use rookery_value::{Array, Error, Json, Result, SqlState, Value};
use rustc_hash::FxHashSet;

use super::access::strings;
use super::{index, subscript};
use crate::argument::pure;
use crate::library::invalid_parameter;
use crate::limit;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    // The binder makes this of `SET document[key] = item`.
    for key in ["text", "int4"] {
        r.function(
            format!("_pg_assign(jsonb, {key}, jsonb) -> jsonb"),
            pure!(|a: Option<&Json>, key: &Value, item: Option<&Json>| finish(assign(
                a, key, item
            )?)?),
        )
        .takes_nulls();
        // The same beneath the top, where a missing part becomes an array even if its position is given as text.
        r.function(
            format!("_pg_assign_within(jsonb, {key}, jsonb) -> jsonb"),
            pure!(|a: Option<&Json>, key: &Value, item: Option<&Json>| {
                let position = key.as_int().or(key.as_str().and_then(subscript));
                match position.filter(|_| a.is_none()) {
                    Some(position) => finish(assign(None, &position.max(0).into(), item)?)?,
                    None => finish(assign(a, key, item)?)?,
                }
            }),
        )
        .takes_nulls();
    }
    for name in ["||", "jsonb_concat"] {
        r.function(
            format!("{name}(jsonb, jsonb) -> jsonb"),
            pure!(|a: &Json, b: &Json| finish(concatenate(a, b))?),
        );
    }
    for name in ["-", "jsonb_delete"] {
        r.function(
            format!("{name}(jsonb, text) -> jsonb"),
            pure!(|a: &Json, key: &str| finish(without(a, |k| k == key)?)?),
        );
        r.function(
            format!("{name}(jsonb, int4) -> jsonb"),
            pure!(|a: &Json, n: i64| finish(without_item(a, n)?)?),
        );
    }
    r.function(
        "-(jsonb, text[]) -> jsonb",
        pure!(|a: &Json, keys: &Array| {
            let keys: FxHashSet<_> = strings(keys).collect();
            finish(without(a, |key| keys.contains(key))?)?
        }),
    );
    for name in ["#-", "jsonb_delete_path"] {
        r.function(
            format!("{name}(jsonb, text[]) -> jsonb"),
            pure!(|a: &Json, path: &Array| edit(a, path, Edit::Delete)?),
        );
    }
    r.function(
        "jsonb_set(jsonb_in jsonb, path text[], replacement jsonb, create_if_missing bool = true) \
         -> jsonb",
        pure!(|a: &Json, path: &Array, new: &Json, create: bool| {
            edit(a, path, Edit::Set { new, create })?
        }),
    );
    r.function(
        "jsonb_insert(jsonb_in jsonb, path text[], replacement jsonb, insert_after bool = false) \
         -> jsonb",
        pure!(|a: &Json, path: &Array, new: &Json, after: bool| {
            edit(a, path, Edit::Insert { new, after })?
        }),
    );
}

#[derive(Clone, Copy)]
enum Edit<'a> {
    Delete,
    Set { new: &'a Json, create: bool },
    Insert { new: &'a Json, after: bool },
}

fn finish(json: Json) -> Result<Value> {
    let value = json.into_value()?;
    limit::check_bytes(value.memory_bytes()).map(|()| value)
}

fn concatenate(a: &Json, b: &Json) -> Json {
    fn items(json: &Json) -> &[Json] {
        if let Json::Array(items) = json { items } else { std::slice::from_ref(json) }
    }
    match (a, b) {
        (Json::Object(a), Json::Object(b)) => Json::object(a.iter().chain(b).cloned()),
        _ => Json::Array([items(a), items(b)].concat()),
    }
}

fn without(json: &Json, unwanted: impl Fn(&str) -> bool) -> Result<Json> {
    let mut json = json.clone();
    match &mut json {
        Json::Object(pairs) => pairs.retain(|pair| !unwanted(&pair.0)),
        Json::Array(items) => items.retain(|item| !matches!(item, Json::String(s) if unwanted(s))),
        _ => return Err(invalid_parameter("cannot delete from scalar")),
    }
    Ok(json)
}

fn without_item(json: &Json, subscript: i64) -> Result<Json> {
    let mut items = match json {
        Json::Array(items) => items.clone(),
        Json::Object(_) => {
            return Err(invalid_parameter("cannot delete from object using integer index"));
        }
        _ => return Err(invalid_parameter("cannot delete from scalar")),
    };
    edit_array(&mut items, subscript, Edit::Delete);
    Ok(Json::Array(items))
}

/// A path that leads nowhere changes nothing.
fn edit(json: &Json, path: &Array, edit: Edit) -> Result<Value> {
    if !matches!(json, Json::Array(_) | Json::Object(_)) {
        let verb = if matches!(edit, Edit::Delete) { "delete" } else { "set" };
        return Err(invalid_parameter(format!("cannot {verb} path in scalar")));
    }
    let is_empty = [Json::Array(Vec::new()), Json::Object(Vec::new())].contains(json);
    if is_empty && matches!(edit, Edit::Delete | Edit::Set { create: false, .. }) {
        return finish(json.clone());
    }
    let mut root = json.clone();
    let mut place = Some(&mut root);
    for (step, position) in path.items.iter().zip(1..) {
        let Some(json) = place else { break };
        let element = format!("path element at position {position}");
        let step = step.as_str().ok_or_else(|| {
            Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, format!("{element} is null"))
        })?;
        let last = position == path.items.len();
        place = match json {
            Json::Array(items) => {
                let subscript = subscript(step).ok_or_else(|| {
                    let message = format!("{element} is not an integer: \"{step}\"");
                    Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
                })?;
                if last {
                    edit_array(items, subscript, edit);
                }
                index(subscript, items.len()).map(|index| &mut items[index])
            }
            Json::Object(_) if last => edit_object(json, step, edit).map(|()| None)?,
            Json::Object(pairs) => pairs.iter_mut().find(|p| p.0 == step).map(|pair| &mut pair.1),
            _ => None,
        };
    }
    finish(root)
}

fn edit_array(items: &mut Vec<Json>, subscript: i64, edit: Edit) {
    match (index(subscript, items.len()), edit) {
        (Some(index), Edit::Delete) => _ = items.remove(index),
        (Some(index), Edit::Set { new, .. }) => items[index] = new.clone(),
        (Some(index), Edit::Insert { new, after }) => {
            items.insert(index + usize::from(after), new.clone());
        }
        (None, Edit::Set { new, create: true } | Edit::Insert { new, .. }) => {
            items.insert(if subscript < 0 { 0 } else { items.len() }, new.clone());
        }
        (None, _) => {}
    }
}

fn edit_object(object: &mut Json, key: &str, edit: Edit) -> Result<()> {
    *object = match (object.get(key).is_some(), edit) {
        (_, Edit::Delete) => without(object, |other| other == key)?,
        (true, Edit::Insert { .. }) => {
            return Err(invalid_parameter("cannot replace existing key")
                .with_hint("Try using the function jsonb_set to replace key value."));
        }
        (false, Edit::Set { create: false, .. }) => return Ok(()),
        (_, Edit::Set { new, .. } | Edit::Insert { new, .. }) => {
            concatenate(object, &Json::object([(key.into(), new.clone())]))
        }
    };
    Ok(())
}

/// A missing document is made, of the kind that the key suits. An array grows to reach its subscript.
fn assign(json: Option<&Json>, key: &Value, item: Option<&Json>) -> Result<Json> {
    let (item, name) =
        (item.cloned().unwrap_or(Json::Null), key.as_int().map(|int| int.to_string()));
    let name = name.as_deref().or(key.as_str()).ok_or_else(|| {
        Error::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "jsonb subscript in assignment must not be null",
        )
    })?;
    let mut items = match json {
        Some(Json::Object(pairs)) => {
            return Ok(Json::object(pairs.iter().cloned().chain([(name.into(), item)])));
        }
        None if key.as_int().is_none() => return Ok(Json::object([(name.into(), item)])),
        None => Vec::new(),
        Some(Json::Array(items)) => items.clone(),
        Some(_) => return Err(invalid_parameter("cannot replace existing key")),
    };
    let wanted = subscript(name).ok_or_else(|| {
        Error::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("path element is not an integer: \"{name}\""),
        )
    })?;
    let length = items.len().max((wanted + 1).max(0) as usize);
    limit::check_bytes(length * size_of::<Json>())?;
    items.resize(length, Json::Null);
    items[index(wanted, length)
        .ok_or_else(|| invalid_parameter(format!("path element is out of range: {wanted}")))?] =
        item;
    Ok(Json::Array(items))
}
