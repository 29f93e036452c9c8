//! Making documents out of SQL values. Each is written as json, and parsed if jsonb is wanted.

use rookery_value::hstore::Hstore;
use rookery_value::{Array, Error, Json, Result, Settings, SqlState, Text, Type, Value, text};

use super::node::Node;
use crate::argument::{pure, take};
use crate::library::invalid_parameter;
use crate::registry::Registry;
use crate::{Call, Context, limit};

const INDENT: &str = "    ";

pub fn register(r: &mut Registry) {
    for t in ["json", "jsonb"] {
        r.function(format!("to_{t}(anyelement) -> {t}"), convert).stable();
        for parameters in ["", "any..."] {
            r.function(format!("{t}_build_array({parameters}) -> {t}"), array)
                .takes_nulls()
                .stable();
            r.function(format!("{t}_build_object({parameters}) -> {t}"), object)
                .takes_nulls()
                .stable();
        }
        r.function(format!("{t}_object(text[]) -> {t}"), object_of_arrays);
        r.function(format!("{t}_object(text[], text[]) -> {t}"), object_of_arrays);
        r.function(format!("{t}_strip_nulls({t}) -> {t}"), |call, values, _| {
            document(strip_nulls(take(values.first())?)?, call.result)
        });
    }
    for flag in ["", ", bool"] {
        r.function(format!("array_to_json(anyarray{flag}) -> json"), convert).stable();
        r.function(format!("row_to_json(record{flag}) -> json"), convert).stable();
    }
    r.function(
        "jsonb_pretty(jsonb) -> text",
        pure!(|json: &Json| {
            let mut text = String::new();
            pretty(json, 0, &mut text).map(|()| text)?
        }),
    );
}

/// Well-formed `text` as a value of type json or jsonb. Parsing it bounds its depth, too.
pub fn document(text: String, ty: Type) -> Result<Value> {
    limit::check_bytes(text.len())?;
    text::parse(&text, ty, &Settings::default())
}

fn quote(text: &str) -> String {
    Json::String(text.into()).to_string()
}

/// A record's fields are called f1, f2 and so on, unless they have names.
pub(super) fn to_text(value: &Value, ty: Type, settings: &Settings) -> Result<String> {
    to_text_with(",", value, ty, settings)
}

/// `comma` goes between the outermost items or fields.
fn to_text_with(comma: &str, value: &Value, ty: Type, settings: &Settings) -> Result<String> {
    let shown = || match value {
        Value::Date(_) | Value::Timestamp(_) => text::to_string(
            value,
            ty,
            &Settings { date_style: Default::default(), ..settings.clone() },
        ),
        _ => text::to_string(value, ty, settings),
    };
    Ok(match value {
        Value::Null => "null".to_owned(),
        Value::Bool(truth) => truth.to_string(),
        Value::Int(_) if ty.is_integer() => shown(),
        Value::Float(float) if float.is_finite() => shown(),
        Value::Numeric(numeric) if numeric.is_finite() => shown(),
        Value::Timestamp(instant) if instant.is_finite() => quote(&iso_8601(&shown(), ty)),
        Value::Array(array) => {
            let items = array.items.iter().map(|item| to_text(item, array.element, settings));
            format!("[{}]", limit::join(items, comma)?)
        }
        Value::Record(fields, names) => {
            let pair = |(index, (ty, field)): (usize, &(Type, Value))| {
                let name = names
                    .as_ref()
                    .and_then(|names| names.get(index))
                    .map_or_else(|| format!("f{}", index + 1), Text::to_string);
                Ok(format!("{}:{}", quote(&name), to_text(field, *ty, settings)?))
            };
            format!("{{{}}}", limit::join(fields.iter().enumerate().map(pair), comma)?)
        }
        _ if matches!(ty, Type::Json | Type::Jsonb) => shown(),
        Value::Text(pairs) if ty == Type::Hstore => Hstore::parse(pairs)?.to_json().to_string(),
        _ => quote(&shown()),
    })
}

/// From the usual form: a T before the time, and minutes in the zone even if they are zero.
fn iso_8601(shown: &str, ty: Type) -> String {
    let (stamp, era) = shown.strip_suffix(" BC").map_or((shown, ""), |stamp| (stamp, " BC"));
    let whole_hours = ty == Type::Timestamptz && stamp.rfind(['+', '-']) > stamp.rfind(':');
    format!("{}{}{era}", stamp.replace(' ', "T"), if whole_hours { ":00" } else { "" })
}

fn key_text(key: &Value, ty: Type, settings: &Settings) -> Result<String> {
    if key.is_null() {
        return Err(invalid_parameter("null value not allowed for object key"));
    }
    if ty.element().is_some()
        || matches!(ty, Type::Json | Type::Jsonb | Type::Record | Type::Hstore)
    {
        return Err(invalid_parameter("key value must be scalar, not array, composite, or json"));
    }
    let text = to_text(key, ty, settings)?;
    Ok(if text.starts_with('"') { text } else { quote(&text) })
}

/// Argument number `index`, as JSON.
pub fn argument_text(
    call: &Call,
    values: &[Value],
    index: usize,
    settings: &Settings,
) -> Result<String> {
    to_text(take(values.get(index))?, call.arguments[index], settings)
}

/// Argument number `index` as a key, and the next as its value.
pub fn pair_text(
    call: &Call,
    values: &[Value],
    index: usize,
    settings: &Settings,
) -> Result<String> {
    let key = key_text(take(values.get(index))?, call.arguments[index], settings)?;
    Ok(format!("{key} : {}", argument_text(call, values, index + 1, settings)?))
}

fn convert(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let comma = if take::<Option<bool>>(values.get(1))? == Some(true) { ",\n " } else { "," };
    let text = to_text_with(comma, take(values.first())?, call.arguments[0], context.settings())?;
    document(text, call.result)
}

fn array(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let items = (0..values.len()).map(|at| argument_text(call, values, at, context.settings()));
    document(format!("[{}]", limit::join(items, ", ")?), call.result)
}

fn object(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    if values.len() % 2 == 1 {
        return Err(invalid_parameter("argument list must have even number of elements"));
    }
    let keys = (0..values.len()).step_by(2);
    let pairs = keys.map(|at| pair_text(call, values, at, context.settings()));
    document(format!("{{{}}}", limit::join(pairs, ", ")?), call.result)
}

fn object_of_arrays(call: &Call, values: &[Value], _: &mut dyn Context) -> Result<Value> {
    let first = &take::<&Array>(values.first())?.items;
    let pairs: Vec<_> = match (take::<Option<&Array>>(values.get(1))?, first.as_chunks()) {
        (None, (pairs, [])) => pairs.iter().map(|[key, value]| (key, value)).collect(),
        (Some(second), _) if second.items.len() == first.len() => {
            first.iter().zip(&second.items).collect()
        }
        _ => {
            return Err(Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, "mismatched array dimensions"));
        }
    };
    let pairs = pairs.into_iter().map(|(key, value)| {
        let null = || {
            Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key")
        };
        let key = quote(key.as_str().ok_or_else(null)?);
        Ok(format!("{key} : {}", value.as_str().map_or("null".to_owned(), quote)))
    });
    document(format!("{{{}}}", limit::join(pairs, ", ")?), call.result)
}

fn strip_nulls(node: Node) -> Result<String> {
    if let Some(items) = node.items() {
        return Ok(format!("[{}]", limit::join(items.map(strip_nulls), ",")?));
    }
    if let Some(pairs) = node.pairs() {
        let kept = pairs.filter(|pair| !pair.as_ref().is_ok_and(|pair| pair.1.kind() == "null"));
        let written = kept.map(|pair| {
            pair.and_then(|(key, value)| Ok(format!("{}:{}", quote(&key), strip_nulls(value)?)))
        });
        return Ok(format!("{{{}}}", limit::join(written, ",")?));
    }
    Ok(match node {
        Node::Text(text) => text.to_owned(),
        Node::Tree(json) => json.to_string(),
    })
}

fn pretty(json: &Json, depth: usize, text: &mut String) -> Result<()> {
    let (open, close, members): (_, _, Vec<_>) = match json {
        Json::Array(items) => ("[", "]", items.iter().map(|item| (None, item)).collect()),
        Json::Object(pairs) => {
            ("{", "}", pairs.iter().map(|(k, value)| (Some(k), value)).collect())
        }
        _ => return limit::push(text, &json.to_string()),
    };
    text.push_str(open);
    for (index, (key, value)) in members.into_iter().enumerate() {
        let comma = if index == 0 { "" } else { "," };
        let key = key.map(|key| quote(key) + ": ").unwrap_or_default();
        limit::push(text, &format!("{comma}\n{}{key}", INDENT.repeat(depth + 1)))?;
        pretty(value, depth + 1, text)?;
    }
    limit::push(text, &format!("\n{}{close}", INDENT.repeat(depth)))
}
