//! Bytes that compare as PostgreSQL orders `tsvector`, `tsquery` and `hstore`, which is by how it lays them out.

use rookery_budget::checkpoint;
use rookery_value::hstore::Hstore;
use rookery_value::key::{self, Order};
use rookery_value::search::{Node, Operator, Query, Vector};
use rookery_value::{Error, Json, Result, Text, Type, Value};

use super::collation::sort_key;
use crate::argument::take;
use crate::limit::check_bytes;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function("_pg_order_key(asgiven) -> bytea", |call, arguments, _| {
        let mut bytes = Vec::new();
        key::encode(&keyed(&arguments[0], call.arguments[0])?, Order::ASCENDING, &mut bytes);
        check_bytes(bytes.len()).map(|()| bytes.into())
    });
}

pub fn register_for_parts(r: &mut Registry) {
    r.function("_pg_order_keys(anyelement, text, bool) -> anyelement", |call, values, _| {
        let (locale, must_agree) = (take(values.get(1))?, take(values.get(2))?);
        Keying { locale, must_agree }.parts(&values[0], call.arguments[0])
    })
    .since(12);
}

/// Puts keys in place of those parts of a row or an array that are not ordered as they are held.
struct Keying<'a> {
    /// That of the strings within `jsonb`. It is empty if they are ordered by their bytes.
    locale: &'a str,
    /// It fails in place of making a key.
    must_agree: bool,
}

impl Keying<'_> {
    fn parts(&self, value: &Value, ty: Type) -> Result<Value> {
        checkpoint();
        Ok(match value {
            Value::Text(_) if key_type(ty) == Type::Bytea => {
                self.admit()?;
                keyed(value, ty)?
            }
            Value::Jsonb(json) if !self.locale.is_empty() => Value::Jsonb(self.json(json)?.into()),
            Value::Record(fields, _) => {
                let keys =
                    fields.iter().map(|(ty, field)| Ok((key_type(*ty), self.parts(field, *ty)?)));
                Value::Record(keys.collect::<Result<_>>()?, None)
            }
            Value::Array(array) => {
                let items = array.items.iter().map(|item| self.parts(item, array.element));
                Value::array_from(
                    array.lower_bound,
                    key_type(array.element),
                    items.collect::<Result<_>>()?,
                )
            }
            _ => value.clone(),
        })
    }

    /// An object's pairs stay in the order of their own keys.
    fn json(&self, json: &Json) -> Result<Json> {
        checkpoint();
        let key = |text: &Text| {
            self.admit()?;
            let key = sort_key(&Value::Text(text.clone()), self.locale)?;
            Ok::<_, Error>(Text::from(data_encoding::HEXLOWER.encode(&key)))
        };
        Ok(match json {
            Json::String(text) => Json::String(key(text)?),
            Json::Array(items) => {
                Json::Array(items.iter().map(|it| self.json(it)).collect::<Result<_>>()?)
            }
            Json::Object(pairs) => {
                let keyed = pairs.iter().map(|(name, value)| Ok((key(name)?, self.json(value)?)));
                Json::Object(keyed.collect::<Result<_>>()?)
            }
            _ => json.clone(),
        })
    }

    fn admit(&self) -> Result<()> {
        if self.must_agree { Err(super::disagreement("an ordering")) } else { Ok(()) }
    }
}

fn key_type(ty: Type) -> Type {
    let item = match ty.element().unwrap_or(ty) {
        Type::Tsquery | Type::Tsvector | Type::Hstore => Type::Bytea,
        item if item.is_row() => Type::Record,
        _ => return ty,
    };
    item.array().filter(|_| ty.is_array()).unwrap_or(item)
}

fn keyed(value: &Value, ty: Type) -> Result<Value> {
    checkpoint();
    Ok(match (value, ty) {
        (Value::Text(text), Type::Tsvector) => of_vector(&Vector::parse(text)?).into(),
        (Value::Text(text), Type::Tsquery) => of_query(&Query::parse(text)?).into(),
        (Value::Text(text), Type::Hstore) => of_hstore(Hstore::parse(text)?).into(),
        (Value::Array(array), _) => {
            let items = array.items.iter().map(|item| keyed(item, array.element));
            Value::array_from(array.lower_bound, Type::Bytea, items.collect::<Result<_>>()?)
        }
        _ => value.clone(),
    })
}

fn number(count: usize) -> [u8; 4] {
    (count as u32).to_be_bytes()
}

fn of_vector(vector: &Vector) -> Vec<u8> {
    let (mut stored_bytes, mut entries) = (0, Vec::new());
    for (lexeme, positions) in &vector.0 {
        stored_bytes += 4 + lexeme.len();
        if !positions.is_empty() {
            stored_bytes = stored_bytes.next_multiple_of(2) + 2 + 2 * positions.len();
        }
        entries.push(positions.is_empty().into());
        entries.extend(lexeme.bytes().chain([0]).chain(number(!positions.len())));
        for position in positions {
            entries.extend((!position.place).to_be_bytes().into_iter().chain([!position.weight]));
        }
    }
    [&number(stored_bytes)[..], &number(vector.0.len()), &entries].concat()
}

fn of_query(query: &Query) -> Vec<u8> {
    let nodes = || query.0.iter().flat_map(Node::all);
    let lengths =
        nodes().map(|it| if let Node::Operand(it) = it { it.lexeme.len() + 1 } else { 0 });
    let mut key = [number(nodes().count()), number(lengths.sum())].concat();
    query.0.iter().for_each(|root| push_node(root, &mut key));
    // PostgreSQL takes those that differ only in these for equal. Here they are not, and so are no peers.
    for node in nodes() {
        if let Node::Operand(it) = node {
            key.extend([it.weights, it.is_prefix.into()]);
        }
    }
    key
}

fn push_node(node: &Node, key: &mut Vec<u8>) {
    checkpoint();
    match node {
        Node::Both(operator, sides) => {
            let (rank, distance) = match *operator {
                Operator::FollowedBy(distance) => (0, distance),
                Operator::Or => (1, 0),
                Operator::And => (2, 0),
            };
            key.push(rank);
            sides.iter().rev().for_each(|side| push_node(side, key));
            key.extend((!distance).to_be_bytes());
        }
        Node::Not(inner) => {
            key.push(3);
            push_node(inner, key);
        }
        Node::Operand(it) => {
            // The greatest comes first, as a signed number.
            let checksum = (legacy_crc(it.lexeme.as_bytes()) ^ i32::MAX as u32).to_be_bytes();
            key.extend([4].into_iter().chain(checksum).chain(it.lexeme.bytes()).chain([0]));
        }
    }
}

/// PostgreSQL's own variant, which uses the reflected table of CRC-32 in the direction that is not.
fn legacy_crc(bytes: &[u8]) -> u32 {
    let entry = |index: u32| (0..8).fold(index, |it, _| (it >> 1) ^ ((it & 1) * 0xEDB8_8320));
    !bytes.iter().fold(!0, |crc: u32, &byte| entry((crc >> 24) ^ u32::from(byte)) ^ (crc << 8))
}

fn of_hstore(store: Hstore) -> Vec<u8> {
    let (mut strings, mut entries) = (Vec::new(), Vec::new());
    for text in store.pairs().flat_map(|(key, value)| [Some(key), value]) {
        strings.extend(text.iter().flat_map(|it| it.bytes()));
        entries.extend(number(strings.len()).into_iter().chain([text.is_none().into()]));
    }
    [&strings[..], &[0], &number(entries.len()), &entries].concat()
}
