//! Aggregates that keep every value, and join them at the end.

use rookery_value::{Array, Result, Settings, Type, Value};

use crate::argument::take;
use crate::library::json::standard::{is_absent, refuse_repeated_keys};
use crate::library::json::{argument_text, document, pair_text};
use crate::registry::Registry;
use crate::{Accumulator, Call, limit};

/// It follows a pair that is kept only so that its key is seen. No value is written with one.
const ABSENT: &str = "\r\t\r";

pub fn register(r: &mut Registry) {
    r.aggregate("array_agg(anyelement) -> anyarray", |call| {
        gather(
            call,
            |_, row, _| take::<&Value>(row.first()).cloned(),
            |call, items| Ok(Value::array(call.arguments[0], items.to_vec())),
        )
    });
    for t in ["text", "bytea"] {
        r.aggregate(format!("string_agg({t}, {t}) -> {t}"), |call| {
            Box::new(Joined { result: call.result, bytes: Vec::new(), start: None })
        });
    }
    for t in ["json", "jsonb"] {
        r.aggregate(format!("{t}_agg(anyelement) -> {t}"), |call| gather(call, item, array))
            .stable();
        r.aggregate(format!("{t}_object_agg(any, any) -> {t}"), |call| gather(call, pair, object))
            .stable();
    }
}

/// A strict one leaves out the values that are NULL, and a unique one refuses a key's repetition.
pub fn register_newer(r: &mut Registry) {
    for t in ["json", "jsonb"] {
        r.aggregate(format!("{t}_agg_strict(anyelement) -> {t}"), |call| gather(call, item, array))
            .stable();
        for kind in ["strict", "unique", "unique_strict"] {
            r.aggregate(format!("{t}_object_agg_{kind}(any, any) -> {t}"), |call| {
                gather(call, pair, object)
            })
            .stable();
        }
    }
}

type Keep = fn(&Call, &[Value], &Settings) -> Result<Value>;
type Finish = fn(&Call, &[Value]) -> Result<Value>;

struct Gather {
    call: Call,
    items: Vec<Value>,
    bytes: usize,
    keep: Keep,
    finish: Finish,
}

pub fn gather(call: &Call, keep: Keep, finish: Finish) -> Box<dyn Accumulator> {
    Box::new(Gather { call: call.clone(), items: Vec::new(), bytes: 0, keep, finish })
}

impl Gather {
    fn push(&mut self, item: Value) -> Result<()> {
        self.bytes += item.memory_bytes();
        self.items.push(item);
        limit::check_bytes(self.bytes)
    }
}

impl Accumulator for Gather {
    fn add(&mut self, arguments: &[Value], settings: &Settings) -> Result<()> {
        self.push((self.keep)(&self.call, arguments, settings)?)
    }

    fn partial(&self) -> Value {
        Value::array(self.call.result.element().unwrap_or(Type::Text), self.items.clone())
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        take::<&Array>(Some(partial))?.items.iter().try_for_each(|item| self.push(item.clone()))
    }

    fn finish(&self) -> Result<Value> {
        if self.items.is_empty() { Ok(Value::Null) } else { (self.finish)(&self.call, &self.items) }
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Gather>() + self.bytes
    }
}

fn item(call: &Call, row: &[Value], settings: &Settings) -> Result<Value> {
    if row[0].is_null() && call.name().ends_with("_strict") {
        return Ok(Value::Null);
    }
    argument_text(call, row, 0, settings).map(Value::from)
}

fn pair(call: &Call, row: &[Value], settings: &Settings) -> Result<Value> {
    let pair = pair_text(call, row, 0, settings)?;
    let is_left_out =
        call.name().ends_with("_strict") && is_absent(&row[1], call.arguments[1], call.result);
    Ok(if is_left_out { pair + ABSENT } else { pair }.into())
}

fn array(call: &Call, items: &[Value]) -> Result<Value> {
    let nested = call.arguments[0].is_array() || call.arguments[0] == Type::Record;
    document(join("[", items, if nested { ", \n " } else { ", " }, "]")?, call.result)
}

fn object(call: &Call, pairs: &[Value]) -> Result<Value> {
    if call.name().contains("_unique") {
        refuse_repeated_keys(&join("{", pairs, ",", "}")?)?;
    }
    let is_absent = |it: &&Value| it.as_str().is_some_and(|it| it.ends_with(ABSENT));
    match call.name().ends_with("_strict") {
        true => document(
            join(
                "{ ",
                &Vec::from_iter(pairs.iter().filter(|it| !is_absent(it)).cloned()),
                ", ",
                " }",
            )?,
            call.result,
        ),
        false => document(join("{ ", pairs, ", ", " }")?, call.result),
    }
}

fn join(open: &str, items: &[Value], separator: &str, close: &str) -> Result<String> {
    let joined = limit::join(
        items.iter().filter(|it| !it.is_null()).map(|item| take::<&str>(Some(item))),
        separator,
    )?;
    rookery_budget::checkpoint_before(joined.len());
    Ok([open, &joined, close].concat())
}

/// `string_agg`. Even the first value's delimiter is kept, in case this state follows another.
struct Joined {
    result: Type,
    bytes: Vec<u8>,
    /// Where the first value starts, once there is one.
    start: Option<usize>,
}

impl Accumulator for Joined {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        let bytes = |index| match arguments.get(index) {
            Some(Value::Text(text)) => Ok(Some(text.as_bytes())),
            other => take::<Option<&[u8]>>(other),
        };
        let Some(value) = bytes(0)? else { return Ok(()) };
        self.bytes.extend_from_slice(bytes(1)?.unwrap_or_default());
        self.start.get_or_insert(self.bytes.len());
        self.bytes.extend_from_slice(value);
        limit::check_bytes(self.bytes.len())
    }

    fn partial(&self) -> Value {
        let (delimiter, value) = self.bytes.split_at(self.start.unwrap_or(0));
        Value::array(Type::Bytea, vec![self.start.map(|_| value).into(), delimiter.into()])
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        self.add(&take::<&Array>(Some(partial))?.items, &Settings::default())
    }

    fn finish(&self) -> Result<Value> {
        Ok(match self.start.map(|start| &self.bytes[start..]) {
            Some(bytes) if self.result == Type::Text => Value::text(String::from_utf8_lossy(bytes)),
            bytes => bytes.into(),
        })
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Joined>() + self.bytes.capacity()
    }
}
