//! A jsonb document, as a tree. The json type is only text that has been checked.

mod parse;

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use rookery_budget::checkpoint;

use crate::{Error, Numeric, Result, SqlState, Text, Value};

/// Everything that walks a document recurses, so this bounds the stack.
const DEPTH_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Json {
    Null,
    String(Text),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Json>),
    /// Distinct keys, shorter ones first. [`Json::object`] sees to that.
    Object(Vec<(Text, Json)>),
}

fn too_deep() -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with_detail(format!("JSON may be nested at most {DEPTH_MAX} deep."))
}

fn compare_keys(a: &str, b: &str) -> Ordering {
    (a.len(), a).cmp(&(b.len(), b))
}

impl Json {
    /// Of pairs with the same key, the last wins.
    pub fn object(pairs: impl IntoIterator<Item = (Text, Json)>) -> Json {
        let mut pairs = Vec::from_iter(pairs);
        pairs.reverse();
        pairs.sort_by(|a, b| compare_keys(&a.0, &b.0));
        pairs.dedup_by(|a, b| a.0 == b.0);
        Json::Object(pairs)
    }

    pub fn get(&self, key: &str) -> Option<&Json> {
        let Json::Object(pairs) = self else { return None };
        pairs.binary_search_by(|pair| compare_keys(&pair.0, key)).ok().map(|at| &pairs[at].1)
    }

    /// The way to make a value of a document built from others, which may have grown too deep.
    pub fn into_value(self) -> Result<Value> {
        if self.depth() > DEPTH_MAX { Err(too_deep()) } else { Ok(Value::Jsonb(Arc::new(self))) }
    }

    /// What `jsonb_typeof` says.
    pub fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank())]
    }

    pub(crate) fn rank(&self) -> u8 {
        match self {
            Json::Null => 0,
            Json::String(_) => 1,
            Json::Number(_) => 2,
            Json::Bool(_) => 3,
            Json::Array(_) => 4,
            Json::Object(_) => 5,
        }
    }

    fn depth(&self) -> usize {
        match self {
            Json::Array(items) => 1 + items.iter().map(Json::depth).max().unwrap_or(0),
            Json::Object(pairs) => 1 + pairs.iter().map(|pair| pair.1.depth()).max().unwrap_or(0),
            _ => 0,
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Json>()
            + match self {
                Json::String(text) => text.len(),
                Json::Number(number) => number.extra_bytes(),
                Json::Array(items) => items.iter().map(Json::memory_bytes).sum(),
                Json::Object(pairs) => pairs
                    .iter()
                    .map(|(key, value)| size_of::<Text>() + key.len() + value.memory_bytes())
                    .sum(),
                Json::Null | Json::Bool(_) => 0,
            }
    }

    /// PostgreSQL sorts a document that is an empty array before every other, even `null`.
    pub(crate) fn sorts_first(&self) -> bool {
        matches!(self, Json::Array(items) if items.is_empty())
    }

    pub(crate) fn compare_documents(a: &Json, b: &Json) -> Ordering {
        b.sorts_first().cmp(&a.sorts_first()).then_with(|| a.cmp(b))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        checkpoint();
        match self {
            Json::Null => out.extend_from_slice(b"null"),
            Json::Bool(true) => out.extend_from_slice(b"true"),
            Json::Bool(false) => out.extend_from_slice(b"false"),
            Json::Number(number) => number.write(out),
            Json::String(text) => Json::write_string(text, out),
            Json::Array(items) => {
                out.push(b'[');
                for (at, item) in items.iter().enumerate() {
                    out.extend_from_slice(if at == 0 { b"" } else { b", " });
                    item.write(out);
                }
                out.push(b']');
            }
            Json::Object(pairs) => {
                out.push(b'{');
                for (at, (key, value)) in pairs.iter().enumerate() {
                    out.extend_from_slice(if at == 0 { b"" } else { b", " });
                    Json::write_string(key, out);
                    out.extend_from_slice(b": ");
                    value.write(out);
                }
                out.push(b'}');
            }
        }
    }

    /// Appends `text` quoted and escaped.
    pub fn write_string(text: &str, out: &mut Vec<u8>) {
        out.push(b'"');
        for byte in text.bytes() {
            if matches!(byte, ..b' ' | b'"' | b'\\') {
                checkpoint();
            }
            match byte {
                b'"' | b'\\' => out.extend([b'\\', byte]),
                b'\x08' => out.extend(b"\\b"),
                b'\x0c' => out.extend(b"\\f"),
                b'\n' => out.extend(b"\\n"),
                b'\r' => out.extend(b"\\r"),
                b'\t' => out.extend(b"\\t"),
                ..b' ' => out.extend(format!("\\u{byte:04x}").bytes()),
                _ => out.push(byte),
            }
        }
        out.push(b'"');
    }
}

impl Ord for Json {
    fn cmp(&self, other: &Json) -> Ordering {
        match (self, other) {
            (Json::String(a), Json::String(b)) => a.cmp(b),
            (Json::Number(a), Json::Number(b)) => a.cmp(b),
            (Json::Bool(a), Json::Bool(b)) => a.cmp(b),
            (Json::Array(a), Json::Array(b)) => (a.len(), a).cmp(&(b.len(), b)),
            (Json::Object(a), Json::Object(b)) => (a.len(), a).cmp(&(b.len(), b)),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Json {
    fn partial_cmp(&self, other: &Json) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write(&mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}
