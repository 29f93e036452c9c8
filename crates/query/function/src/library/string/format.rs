//! Building text out of values of any type, and quoting it as SQL.

use std::borrow::Cow;

use rookery_value::cast::cast;
use rookery_value::{Error, Result, Settings, SqlState, Type, Value, text};

use super::length;
use crate::argument::{pure, take};
use crate::library::invalid_parameter;
use crate::registry::Registry;
use crate::{Call, Context, limit};

/// The keywords that cannot stand everywhere as a name.
pub const RESERVED_WORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently \
    constraint create cross current_catalog current_date current_role current_schema \
    current_time current_timestamp current_user dec decimal default deferrable desc distinct do \
    else end except exists extract false fetch float for foreign freeze from full grant \
    greatest group grouping having ilike in initially inner inout int integer intersect \
    interval into is isnull join lateral leading least left like limit localtime localtimestamp \
    national natural nchar none normalize not notnull null nullif numeric offset on only or \
    order out outer overlaps overlay placing position precision primary real references \
    returning right row select session_user setof similar smallint some substring symmetric \
    table tablesample then time timestamp to trailing treat trim true union unique user using \
    values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement \
    xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

pub fn register(r: &mut Registry) {
    r.function("concat(any...) -> text", |call, values, context| {
        concat("", shown(call, values, context.settings()))
    })
    .takes_nulls()
    .stable();
    r.function("concat_ws(text, any...) -> text", |call, values, context| {
        let Some(separator) = take(values.first())? else { return Ok(Value::Null) };
        concat(separator, shown(call, values, context.settings()).skip(1))
    })
    .takes_nulls()
    .stable();
    r.function("format(text) -> text", format).stable();
    r.function("format(text, any...) -> text", format).takes_nulls().stable();
    r.function("quote_ident(text) -> text", pure!(|s: &str| bounded(quote_identifier(s).into())?));
    r.function("quote_literal(text) -> text", quote);
    r.function("quote_literal(anyelement) -> text", quote).stable();
    r.function("quote_nullable(text) -> text", quote).takes_nulls();
    r.function("quote_nullable(anyelement) -> text", quote).takes_nulls().stable();
}

/// The name as it must be written in SQL.
pub fn quote_identifier(name: &str) -> Cow<'_, str> {
    let plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !RESERVED_WORDS.split(' ').any(|word| word == name);
    if plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

fn quote_nullable(text: Option<&str>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', r"\\").replace('\'', "''"))
}

fn quote(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let value: &Value = take(values.first())?;
    let text = cast(value.clone(), call.arguments[0], Type::Text, context.settings())?;
    bounded(quote_nullable(text.as_str()))
}

fn bounded(text: String) -> Result<Value> {
    limit::check_bytes(text.len()).map(|()| text.into())
}

fn shown(
    call: &Call,
    values: &[Value],
    settings: &Settings,
) -> impl Iterator<Item = Option<String>> {
    let show = |(value, &ty): (&Value, &Type)| {
        (!value.is_null()).then(|| text::to_string(value, ty, settings))
    };
    values.iter().zip(&call.arguments).map(show)
}

fn concat(separator: &str, parts: impl Iterator<Item = Option<String>>) -> Result<Value> {
    Ok(limit::join(parts.flatten().map(Ok), separator)?.into())
}

fn format(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let Some(template) = take(values.first())? else { return Ok(Value::Null) };
    let settings = context.settings();
    let mut formatter =
        Formatter { rest: template, types: &call.arguments, values, settings, used: 0 };
    let mut result = String::new();
    while let Some((before, after)) = formatter.rest.split_once('%') {
        formatter.rest = after;
        limit::push(&mut result, before)?;
        limit::push(&mut result, &formatter.specifier()?)?;
    }
    limit::push(&mut result, formatter.rest)?;
    Ok(result.into())
}

struct Formatter<'a> {
    rest: &'a str,
    types: &'a [Type],
    values: &'a [Value],
    settings: &'a Settings,
    /// The argument that was used last. The template is number zero.
    used: usize,
}

impl Formatter<'_> {
    /// Reads and renders what follows a `%`: `[position$][-][width]type`.
    fn specifier(&mut self) -> Result<String> {
        if self.eat('%') {
            return Ok("%".to_owned());
        }
        let position = self.position()?;
        let flags = std::iter::from_fn(|| self.eat('-').then_some(())).count();
        let width = self.width()?;
        let kind = self.rest.chars().next();
        let Some(kind @ ('s' | 'I' | 'L')) = kind else {
            let message = kind.map_or("unterminated format() type specifier".to_owned(), |kind| {
                format!("unrecognized format() type specifier \"{kind}\"")
            });
            return Err(invalid_parameter(message).with_hint("For a single \"%\" use \"%%\"."));
        };
        self.eat(kind);
        let text = match (kind, self.argument(position)?) {
            ('s', text) => text.unwrap_or_default(),
            ('L', text) => quote_nullable(text.as_deref()),
            (_, Some(name)) => quote_identifier(&name).into_owned(),
            (_, None) => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
        };
        let missing = usize::try_from(width.abs() - length(&text)).unwrap_or(0);
        limit::check_bytes(missing)?;
        let padding = " ".repeat(missing);
        Ok(if flags > 0 || width < 0 { text + &padding } else { padding + &text })
    }

    fn position(&mut self) -> Result<Option<i64>> {
        let start = self.rest;
        match self.number()? {
            Some(0) if self.eat('$') => Err(invalid_parameter(
                "format specifies argument 0, but arguments are numbered from 1",
            )),
            Some(position) if self.eat('$') => Ok(Some(position)),
            _ => {
                self.rest = start;
                Ok(None)
            }
        }
    }

    fn width(&mut self) -> Result<i64> {
        if !self.eat('*') {
            return Ok(self.number()?.unwrap_or(0));
        }
        let position = self.position()?;
        let Some(width) = self.argument(position)? else { return Ok(0) };
        take(Some(&text::parse(&width, Type::Int4, self.settings)?))
    }

    fn number(&mut self) -> Result<Option<i64>> {
        let count = self.rest.bytes().take_while(u8::is_ascii_digit).count();
        let (digits, rest) = self.rest.split_at(count);
        self.rest = rest;
        let parse = || digits.parse::<i32>().map(i64::from);
        let too_large =
            |_| Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "number is out of range");
        (count > 0).then(parse).transpose().map_err(too_large)
    }

    fn argument(&mut self, position: Option<i64>) -> Result<Option<String>> {
        self.used = position.map_or(self.used + 1, |position| position as usize);
        let (Some(value), Some(&ty)) = (self.values.get(self.used), self.types.get(self.used))
        else {
            return Err(invalid_parameter("too few arguments for format()"));
        };
        Ok((!value.is_null()).then(|| text::to_string(value, ty, self.settings)))
    }

    fn eat(&mut self, c: char) -> bool {
        self.rest.strip_prefix(c).map(|rest| self.rest = rest).is_some()
    }
}
