//! Values made of values: arrays `{1,"a b",NULL}`, vectors `1 2 3` and records `(1,"a b",)`.

use super::{parse, write, write_integer};
use crate::scan::{Scanner, is_space};
use crate::value::ARRAY_BYTES_MAX;
use crate::{Array, Error, Result, Settings, SqlState, Type, Value};

pub(super) fn parse_array(text: &str, element: Type, settings: &Settings) -> Result<Value> {
    let malformed = |detail: &str| {
        let message = format!("malformed array literal: \"{text}\"");
        Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(detail)
    };
    let mut scanner = Scanner::new(text);
    scanner.skip_spaces();
    let mut bounds = None;
    if scanner.eat(b'[') {
        bounds = take_bounds(&mut scanner);
        refuse_dimension(&mut scanner, b'[')?;
        if bounds.is_none() || !scanner.eat(b'=') {
            return Err(malformed("Array dimensions must be written as \"[lower:upper]=\"."));
        }
        scanner.skip_spaces();
    }
    if !scanner.eat(b'{') {
        return Err(malformed("Array value must start with \"{\" or dimension information."));
    }
    refuse_dimension(&mut scanner, b'{')?;
    let mut items = Vec::new();
    while !scanner.eat(b'}') {
        if !items.is_empty() && !scanner.eat(b',') {
            return Err(malformed(&unexpected(scanner.take_char())));
        }
        let item = take_item(&mut scanner).map_err(|found| malformed(&unexpected(found)))?;
        // One too many is enough for the array to be refused.
        if items.len() <= ARRAY_BYTES_MAX / size_of::<Value>() {
            items.push(item);
        }
    }
    scanner.skip_spaces();
    if !scanner.is_done() {
        return Err(malformed("Junk after closing right brace."));
    }
    let lower_bound = bounds.map_or(1, |(lower, _)| lower);
    if bounds.is_some_and(|(_, upper)| upper != i64::from(lower_bound) + items.len() as i64 - 1) {
        return Err(malformed("Specified array dimensions do not match array contents."));
    }
    let parse_item = |item: Option<String>| match item {
        Some(text) => parse(&text, element, settings),
        None => Ok(Value::Null),
    };
    Array::gather(lower_bound, element, items.into_iter().map(parse_item))
}

fn refuse_dimension(scanner: &mut Scanner, opener: u8) -> Result<()> {
    scanner.skip_spaces();
    if scanner.eat(opener) { Err(Array::multidimensional()) } else { Ok(()) }
}

fn unexpected(found: Option<char>) -> String {
    found.map_or("Unexpected end of input.".into(), |c| format!("Unexpected \"{c}\" character."))
}

fn take_bounds(scanner: &mut Scanner) -> Option<(i32, i64)> {
    let inside = scanner.take_while(|byte| byte != b']');
    let (lower, upper) = inside.split_once(':').unwrap_or(("1", inside));
    let (lower, upper) = (lower.parse().ok()?, upper.parse().ok()?);
    (scanner.eat(b']') && i64::from(lower) <= upper).then_some((lower, upper))
}

/// An item's text, or `None` for NULL. It fails with the character that was out of place.
fn take_item(scanner: &mut Scanner) -> Result<Option<String>, Option<char>> {
    scanner.skip_spaces();
    let quoted = scanner.eat(b'"');
    let mut item = String::new();
    // What was quoted or escaped is neither trimmed nor taken for NULL.
    let mut literal_bytes = 0;
    while quoted || !matches!(scanner.peek(), Some(b',' | b'}')) {
        match scanner.take_char().ok_or(None)? {
            '"' if quoted => {
                scanner.skip_spaces();
                return Ok(Some(item));
            }
            stray @ ('"' | '{') if !quoted => return Err(Some(stray)),
            '\\' => {
                item.push(scanner.take_char().ok_or(None)?);
                literal_bytes = item.len();
            }
            plain => item.push(plain),
        }
    }
    let spaces = item[literal_bytes..].bytes().rev().take_while(|&byte| is_space(byte)).count();
    item.truncate(item.len() - spaces);
    if item.is_empty() {
        return Err(scanner.take_char());
    }
    Ok((literal_bytes > 0 || !item.eq_ignore_ascii_case("null")).then_some(item))
}

/// The text of each field of a record, which must have `count`. `None` is NULL.
pub fn split_record(text: &str, count: usize) -> Result<Vec<Option<String>>> {
    let malformed = |detail: &str| {
        let message = format!("malformed record literal: \"{text}\"");
        Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(detail)
    };
    let mut scanner = Scanner::new(crate::scan::trim(text));
    if !scanner.eat(b'(') {
        return Err(malformed("Missing left parenthesis."));
    }
    let mut fields = Vec::new();
    while fields.len() < count {
        if !fields.is_empty() && !scanner.eat(b',') {
            return Err(malformed("Too few columns."));
        }
        let (mut field, mut quoted) = (None::<String>, false);
        while quoted || !matches!(scanner.peek(), Some(b',' | b')')) {
            let field = field.get_or_insert_default();
            match scanner.take_char().ok_or_else(|| malformed("Unexpected end of input."))? {
                '\\' => field.extend(scanner.take_char()),
                '"' if quoted && scanner.eat(b'"') => field.push('"'),
                '"' => quoted = !quoted,
                plain => field.push(plain),
            }
        }
        fields.push(field);
    }
    match scanner.eat(b')') {
        false => Err(malformed("Too many columns.")),
        true if scanner.is_done() => Ok(fields),
        true => Err(malformed("Junk after right parenthesis.")),
    }
}

pub(super) fn parse_vector(text: &str, element: Type, settings: &Settings) -> Result<Value> {
    let items = text.split_ascii_whitespace().map(|item| parse(item, element, settings));
    Array::gather(0, element, items)
}

pub(super) fn write_array(array: &Array, settings: &Settings, out: &mut Vec<u8>) {
    if array.lower_bound != 1 && !array.items.is_empty() {
        out.push(b'[');
        write_integer(array.lower_bound, out);
        out.push(b':');
        write_integer(i64::from(array.lower_bound) + array.items.len() as i64 - 1, out);
        out.extend_from_slice(b"]=");
    }
    out.push(b'{');
    for (at, item) in array.items.iter().enumerate() {
        out.extend((at > 0).then_some(b','));
        if item.is_null() {
            out.extend_from_slice(b"NULL");
            continue;
        }
        let start = out.len();
        write(item, array.element, settings, out);
        if needs_quotes(&out[start..], b"{}") || out[start..].eq_ignore_ascii_case(b"null") {
            quote_from(start, |_| b'\\', out);
        }
    }
    out.push(b'}');
}

pub(super) fn write_vector(vector: &Array, settings: &Settings, out: &mut Vec<u8>) {
    for (at, item) in vector.items.iter().enumerate() {
        out.extend((at > 0).then_some(b' '));
        write(item, vector.element, settings, out);
    }
}

pub(super) fn write_record(fields: &[(Type, Value)], settings: &Settings, out: &mut Vec<u8>) {
    out.push(b'(');
    for (at, (ty, value)) in fields.iter().enumerate() {
        out.extend((at > 0).then_some(b','));
        let start = out.len();
        write(value, *ty, settings, out);
        if !value.is_null() && needs_quotes(&out[start..], b"()") {
            quote_from(start, |byte| byte, out);
        }
    }
    out.push(b')');
}

fn needs_quotes(text: &[u8], brackets: &[u8; 2]) -> bool {
    let special = |byte: &u8| is_space(*byte) || b"\"\\,".contains(byte) || brackets.contains(byte);
    text.is_empty() || text.iter().any(special)
}

/// Quotes the end of `out` where it lies, working backwards so that no copy is needed.
fn quote_from(start: usize, escape: fn(u8) -> u8, out: &mut Vec<u8>) {
    let special = |byte: u8| matches!(byte, b'"' | b'\\');
    let end = out.len();
    let mut to = end + 1 + out[start..].iter().filter(|&&byte| special(byte)).count();
    rookery_budget::checkpoint_before(to - end);
    out.resize(to + 1, b'"');
    for from in (start..end).rev() {
        let byte = out[from];
        to -= 1;
        out[to] = byte;
        if special(byte) {
            to -= 1;
            out[to] = escape(byte);
        }
    }
    out[start] = b'"';
}
