//! Measuring, searching, cutting and joining text.

use rookery_value::cast::cast;
use rookery_value::{Error, Result, SqlState, Text, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{length, overlay_offsets, span, split_at_char, to_lower, to_upper};
use crate::argument::{pure, take, with};
use crate::library::{invalid_parameter, rows};
use crate::limit::{self, check_bytes};
use crate::registry::{Registry, ScalarBody};
use crate::{Call, Context};

pub fn register(r: &mut Registry) {
    r.function("||(text, text) -> text", pure!(|a: &str, b: &str| join(&[a, b])?));
    r.function("||(text, anynonarray) -> text", join_as_text).stable();
    r.function("||(anynonarray, text) -> text", join_as_text).stable();
    for name in ["length", "char_length", "character_length"] {
        r.function(format!("{name}(text) -> int4"), pure!(|s: &str| length(s)));
    }
    r.function("octet_length(text) -> int4", pure!(|s: &str| s.len() as i64));
    r.function("octet_length(bpchar) -> int4", pure!(|s: &str| s.len() as i64));
    r.function("bit_length(text) -> int4", pure!(|s: &str| s.len() as i64 * 8));
    r.function("lower(text) -> text", pure!(|s: &str| s.chars().map(to_lower).collect::<Text>()));
    r.function("upper(text) -> text", pure!(|s: &str| s.chars().map(to_upper).collect::<Text>()));
    r.function("initcap(text) -> text", pure!(|s: &str| initcap(s)));
    r.function("_pg_ascii_lower(text) -> text", pure!(|s: &str| s.to_ascii_lowercase()));
    r.function("_pg_ascii_upper(text) -> text", pure!(|s: &str| s.to_ascii_uppercase()));
    r.function("_pg_ascii_initcap(text) -> text", pure!(|s: &str| ascii_initcap(s)));
    r.function("reverse(text) -> text", pure!(|s: &str| s.chars().rev().collect::<Text>()));
    r.function("ascii(text) -> int4", pure!(|s: &str| s.chars().next().map_or(0, u32::from)));
    r.function("chr(int4) -> text", pure!(|code: i32| chr(code)?.to_string()));
    r.function("repeat(text, int4) -> text", pure!(|s: &str, count: i64| repeat(s, count)?));
    for name in ["strpos", "position"] {
        r.function(
            format!("{name}(text, text) -> int4"),
            pure!(|s: &str, part: &str| s.find(part).map_or(0, |at| length(&s[..at]) + 1)),
        );
    }
    for name in ["starts_with", "^@"] {
        r.function(
            format!("{name}(text, text) -> bool"),
            pure!(|s: &str, head: &str| s.starts_with(head)),
        );
    }
    r.function(
        "replace(text, text, text) -> text",
        pure!(|s: &str, from: &str, to: &str| replace(s, from, to)?),
    );
    r.function(
        "translate(text, text, text) -> text",
        pure!(|s: &str, from: &str, to: &str| translate(s, from, to)?),
    );
    register_cutting(r);
    register_splitting(r);
}

fn register_cutting(r: &mut Registry) {
    let substring: ScalarBody = pure!(|s: &str, start: i64, length: Option<i64>| {
        let span = span(start, length)?;
        split_at_char(split_at_char(s, span.start).1, span.len()).0
    });
    for name in ["substr", "substring"] {
        r.function(format!("{name}(text, int4) -> text"), substring);
        r.function(format!("{name}(text, int4, int4) -> text"), substring);
    }
    let overlay: ScalarBody = pure!(|s: &str, new: &str, start: i64, count: Option<i64>| {
        let (before, after) = overlay_offsets(start, count.unwrap_or_else(|| length(new)))?;
        join(&[split_at_char(s, before).0, new, split_at_char(s, after).1])?
    });
    r.function("overlay(text, text, int4) -> text", overlay);
    r.function("overlay(text, text, int4, int4) -> text", overlay);
    r.function(
        "left(text, int4) -> text",
        pure!(|s: &str, n: i64| split_at_char(s, count(if n < 0 { length(s) + n } else { n })).0),
    );
    r.function(
        "right(text, int4) -> text",
        pure!(|s: &str, n: i64| split_at_char(s, count(if n < 0 { -n } else { length(s) - n })).1),
    );
    r.function(
        "btrim(text, text = ' ') -> text",
        pure!(|s: &str, set: &str| s.trim_matches(among(set))),
    );
    r.function(
        "ltrim(text, text = ' ') -> text",
        pure!(|s: &str, set: &str| s.trim_start_matches(among(set))),
    );
    r.function(
        "rtrim(text, text = ' ') -> text",
        pure!(|s: &str, set: &str| s.trim_end_matches(among(set))),
    );
    r.function(
        "lpad(text, int4, text = ' ') -> text",
        pure!(|s: &str, width: i64, fill: &str| {
            let (kept, padding) = pad(s, width, fill)?;
            join(&[&padding, kept])?
        }),
    );
    r.function(
        "rpad(text, int4, text = ' ') -> text",
        pure!(|s: &str, width: i64, fill: &str| {
            let (kept, padding) = pad(s, width, fill)?;
            join(&[kept, &padding])?
        }),
    );
}

fn register_splitting(r: &mut Registry) {
    r.function(
        "split_part(text, text, int4) -> text",
        pure!(|s: &str, delimiter: &str, n: i64| split_part(s, delimiter, n)?),
    );
    r.function(
        "string_to_array(text, text, text = null) -> text[]",
        pure!(|s: Option<&str>, delimiter: Option<&str>, null: Option<&str>| {
            let items = s.map(|s| split(s, delimiter, null)).transpose()?;
            items.map(|items| Value::array(Type::Text, items))
        }),
    )
    .takes_nulls();
    r.set(
        "string_to_table(text, text, text = null) -> text",
        with!(_, _, |s: Option<&str>, delimiter: Option<&str>, null: Option<&str>| {
            rows(split(s.unwrap_or_default(), delimiter, null)?)
        }),
    )
    .takes_nulls();
}

fn count(signed: i64) -> usize {
    usize::try_from(signed).unwrap_or(0)
}

fn join(parts: &[&str]) -> Result<Text> {
    check_bytes(parts.iter().map(|part| part.len()).sum())?;
    Ok(parts.iter().copied().collect())
}

fn join_as_text(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let mut joined = String::new();
    for (value, &ty) in values.iter().zip(&call.arguments) {
        let text = cast(value.clone(), ty, Type::Text, context.settings())?;
        limit::push(&mut joined, take(Some(&text))?)?;
    }
    Ok(joined.into())
}

fn among(set: &str) -> impl Fn(char) -> bool {
    // Searching a long set for every character would take quadratic time.
    let large: Option<FxHashSet<char>> = (set.len() > 64).then(|| set.chars().collect());
    move |c| large.as_ref().map_or_else(|| set.contains(c), |large| large.contains(&c))
}

fn ascii_initcap(text: &str) -> Text {
    let mut in_word = false;
    let convert = |c: char| match std::mem::replace(&mut in_word, c.is_ascii_alphanumeric()) {
        true => c.to_ascii_lowercase(),
        false => c.to_ascii_uppercase(),
    };
    text.chars().map(convert).collect()
}

fn initcap(text: &str) -> Text {
    let mut in_word = false;
    let convert = |c: char| match std::mem::replace(&mut in_word, c.is_alphanumeric()) {
        true => to_lower(c),
        false => to_upper(c),
    };
    text.chars().map(convert).collect()
}

fn chr(code: i32) -> Result<char> {
    let message = match u32::try_from(code).map(char::from_u32) {
        Err(_) => return Err(invalid_parameter("character number must be positive")),
        Ok(Some('\0')) => "null character not permitted".to_owned(),
        Ok(Some(c)) => return Ok(c),
        Ok(None) if code > 0x10ffff => {
            format!("requested character too large for encoding: {code}")
        }
        Ok(None) => format!("requested character not valid for encoding: {code}"),
    };
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

fn repeat(text: &str, times: i64) -> Result<String> {
    check_bytes(text.len().saturating_mul(count(times)))?;
    Ok(text.repeat(count(times)))
}

/// As much of `text` as fits in `width`, and the filling that makes up the rest.
fn pad<'a>(text: &'a str, width: i64, fill: &str) -> Result<(&'a str, String)> {
    check_bytes(count(width))?;
    let missing = width - length(text);
    let mut padding = repeat(fill, missing.checked_div(length(fill)).unwrap_or(0))?;
    padding.push_str(split_at_char(fill, count(missing - length(&padding))).0);
    Ok((split_at_char(text, count(width)).0, padding))
}

fn replace(text: &str, from: &str, to: &str) -> Result<String> {
    if from.is_empty() {
        return Ok(text.to_owned());
    }
    let growth = to.len().saturating_sub(from.len());
    check_bytes(text.matches(from).count().saturating_mul(growth).saturating_add(text.len()))?;
    Ok(text.replace(from, to))
}

fn translate(text: &str, from: &str, to: &str) -> Result<String> {
    let mut to = to.chars();
    let mut table = FxHashMap::default();
    for c in from.chars() {
        table.entry(c).or_insert(to.next());
    }
    let translated = || text.chars().filter_map(|c| table.get(&c).copied().unwrap_or(Some(c)));
    check_bytes(translated().map(char::len_utf8).sum())?;
    Ok(translated().collect())
}

fn split_part<'a>(text: &'a str, delimiter: &str, n: i64) -> Result<&'a str> {
    let index = match n {
        0 => return Err(invalid_parameter("field position must not be zero")),
        _ if delimiter.is_empty() => return Ok(if n.abs() == 1 { text } else { "" }),
        1.. => n - 1,
        _ => text.split(delimiter).count() as i64 + n,
    };
    let part = usize::try_from(index).ok().and_then(|index| text.split(delimiter).nth(index));
    Ok(part.unwrap_or_default())
}

fn split(text: &str, delimiter: Option<&str>, null: Option<&str>) -> Result<Vec<Value>> {
    let item = |part| Ok(if Some(part) == null { Value::Null } else { Value::text(part) });
    match delimiter {
        _ if text.is_empty() => Ok(Vec::new()),
        None => limit::collect(text.split_inclusive(|_| true).map(item)),
        Some("") => limit::collect([item(text)]),
        Some(delimiter) => limit::collect(text.split(delimiter).map(item)),
    }
}
