//! One view of a part of either kind of document, so that each way to read them is written once.

use rookery_value::{Json, Result, SqlState, Text, Value};

use super::{index, subscript};
use crate::argument::Argument;

type Members<'a, T> = Box<dyn Iterator<Item = T> + 'a>;

#[derive(Clone, Copy)]
pub enum Node<'a> {
    /// Well formed, and without blanks around it.
    Text(&'a str),
    Tree(&'a Json),
}

impl<'a> Argument<'a> for Node<'a> {
    fn read(value: &'a Value) -> Option<Self> {
        match value {
            Value::Jsonb(json) => Some(Node::Tree(json)),
            _ => value.as_str().map(|text| Node::Text(text.trim_ascii())),
        }
    }
}

impl<'a> Node<'a> {
    pub fn kind(self) -> &'static str {
        match self {
            Node::Tree(json) => json.kind(),
            Node::Text(text) => match text.bytes().next() {
                Some(b'{') => "object",
                Some(b'[') => "array",
                Some(b'"') => "string",
                Some(b't' | b'f') => "boolean",
                Some(b'n') => "null",
                _ => "number",
            },
        }
    }

    /// json holds any `\u` escape, but one that is no character makes the whole of it unreadable.
    pub fn decodable(self) -> Result<Node<'a>> {
        match self {
            Node::Text(text)
                if text.contains("\\u")
                    && let Err(error) = Json::parse(text)
                    && error.state != SqlState::NUMERIC_VALUE_OUT_OF_RANGE =>
            {
                Err(error)
            }
            _ => Ok(self),
        }
    }

    /// `None` unless it is an array.
    pub fn items(self) -> Option<Members<'a, Node<'a>>> {
        match self {
            Node::Tree(Json::Array(items)) => Some(Box::new(items.iter().map(Node::Tree))),
            Node::Text(text) => Some(Box::new(parts(text.strip_prefix('[')?).map(Node::Text))),
            Node::Tree(_) => None,
        }
    }

    /// `None` unless it is an object.
    pub fn pairs(self) -> Option<Members<'a, Result<(Text, Node<'a>)>>> {
        match self {
            Node::Tree(Json::Object(pairs)) => Some(Box::new(
                pairs.iter().map(|(key, value)| Ok((key.clone(), Node::Tree(value)))),
            )),
            Node::Text(text) => {
                let mut parts = parts(text.strip_prefix('{')?).map(Node::Text);
                Some(Box::new(std::iter::from_fn(move || {
                    let (key, value) = (parts.next()?, parts.next()?);
                    Some(key.text().map(|key| (key.unwrap_or_default(), value)))
                })))
            }
            Node::Tree(_) => None,
        }
    }

    pub fn item(self, subscript: i64) -> Option<Node<'a>> {
        match self {
            Node::Tree(Json::Array(items)) => {
                Some(Node::Tree(&items[index(subscript, items.len())?]))
            }
            // PostgreSQL keeps a scalar document as an array of one, and it shows.
            Node::Tree(Json::Object(_)) => None,
            Node::Tree(_) => index(subscript, 1).map(|_| self),
            Node::Text(_) => self.items()?.nth(index(subscript, self.items()?.count())?),
        }
    }

    /// Of equal keys, the last counts.
    pub fn member(self, key: &str) -> Result<Option<Node<'a>>> {
        if let Node::Tree(json) = self {
            return Ok(json.get(key).map(Node::Tree));
        }
        self.pairs().into_iter().flatten().try_fold(None, |found, pair| {
            pair.map(|(name, value)| if name == key { Some(value) } else { found })
        })
    }

    pub fn follow(mut self, path: &[Value]) -> Result<Option<Node<'a>>> {
        for step in path {
            let next = match step.as_str() {
                Some(step) if self.kind() == "array" => subscript(step).and_then(|n| self.item(n)),
                Some(key) => self.member(key)?,
                None => None,
            };
            let Some(next) = next else { return Ok(None) };
            self = next;
        }
        Ok(Some(self))
    }

    /// As a document of the same type.
    pub fn value(self) -> Value {
        match self {
            Node::Text(text) => text.into(),
            Node::Tree(json) => Value::Jsonb(json.clone().into()),
        }
    }

    /// A string without its quotes, null as NULL, and anything else as it is written.
    pub fn text(self) -> Result<Option<Text>> {
        Ok(match self {
            Node::Tree(Json::Null) | Node::Text("null") => None,
            Node::Tree(Json::String(text)) => Some(text.clone()),
            Node::Tree(json) => Some(json.to_string().into()),
            Node::Text(text) if text.starts_with('"') => Node::Tree(&Json::parse(text)?).text()?,
            Node::Text(text) => Some(text.into()),
        })
    }
}

/// The items, or the keys and values by turns, that follow an opening bracket.
fn parts(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let (mut depth, mut in_string, mut escaped) = (0usize, false, false);
        let end = rest.bytes().position(|byte| {
            match byte {
                _ if escaped => escaped = false,
                b'\\' => escaped = true,
                b'"' => in_string = !in_string,
                _ if in_string => {}
                b',' | b':' | b']' | b'}' if depth == 0 => return true,
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth -= 1,
                _ => {}
            }
            false
        })?;
        let part = rest[..end].trim_ascii();
        rest = &rest[end + 1..];
        (!part.is_empty()).then_some(part)
    })
}
