//! What `jsonb_to_recordset` and its kin are made of. The binder knows the columns, and reads each
//! from the text that `_pg_json_column` gives.

use rookery_value::{Error, Result, Settings, Text, Type, Value, text};

use super::node::Node;
use crate::argument::pure;
use crate::library::invalid_parameter;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    for t in ["json", "jsonb"] {
        r.function(
            format!("_pg_json_column({t}, text, oid) -> text"),
            pure!(|object: Node, name: &str, ty: i64| column(
                object,
                name,
                Type::try_from(ty as u32)?
            )?),
        );
    }
}

fn column(object: Node, name: &str, ty: Type) -> Result<Option<Text>> {
    let pairs = object.pairs().ok_or_else(|| {
        invalid_parameter(format!("cannot make a row of a JSON {}", object.kind()))
    })?;
    let mut found = None;
    for pair in pairs {
        found = Some(pair?).filter(|pair| pair.0 == name).or(found);
    }
    found.map_or(Ok(None), |(_, node)| literal(node, ty))
}

fn literal(node: Node, ty: Type) -> Result<Option<Text>> {
    match (node, node.items(), ty.element()) {
        _ if node.kind() == "null" => Ok(None),
        (_, Some(items), Some(element)) => {
            let items = items.map(|item| match item.kind() {
                "array" => Err(Error::unsupported("an array of more than one dimension")),
                _ => literal(item, element).map(Value::from),
            });
            let array = Value::array(Type::Text, items.collect::<Result<_>>()?);
            Ok(Some(text::to_string(&array, ty, &Settings::default()).into()))
        }
        (Node::Text(text), ..) if matches!(ty, Type::Json | Type::Jsonb) => Ok(Some(text.into())),
        (Node::Tree(json), ..) if matches!(ty, Type::Json | Type::Jsonb) => {
            Ok(Some(json.to_string().into()))
        }
        _ => node.text(),
    }
}
