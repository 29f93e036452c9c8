//! The operators and functions that take a regular expression.

use std::rc::Rc;

use regex_automata::util::captures::Captures;
use rookery_value::{Result, Type, Value};

use super::like::similar_to_regex;
use super::pattern::{Flags, Pattern};
use super::{length, split_at_char};
use crate::argument::with;
use crate::library::{invalid_parameter, rows};
use crate::registry::{Registry, ScalarBody};
use crate::{Effort, limit};

/// Each entry has a twin for the collation "C", whose name starts so.
const ASCII_PREFIX: &str = "_pg_ascii_";

pub fn register(r: &mut Registry) {
    for prefix in ["", ASCII_PREFIX] {
        register_operators(r, prefix);
        register_searches(r, prefix);
        register_positional(r, prefix);
    }
}

fn register_operators(r: &mut Registry, prefix: &str) {
    let operators: [(&str, ScalarBody); 4] = [
        ("~", with!(call, cx, |s: &str, p: &str| is_match(call.name(), s, p, "", cx.effort())?)),
        ("!~", with!(call, cx, |s: &str, p: &str| !is_match(call.name(), s, p, "", cx.effort())?)),
        ("~*", with!(call, cx, |s: &str, p: &str| is_match(call.name(), s, p, "i", cx.effort())?)),
        (
            "!~*",
            with!(call, cx, |s: &str, p: &str| !is_match(call.name(), s, p, "i", cx.effort())?),
        ),
    ];
    for (symbol, body) in operators {
        r.function(format!("{prefix}{symbol}(text, text) -> bool"), body);
        r.function(format!("{prefix}{symbol}(bpchar, text) -> bool"), body);
    }
}

fn register_searches(r: &mut Registry, prefix: &str) {
    r.function(
        format!("{prefix}substring(text, text) -> text"),
        with!(call, cx, |s: &str, p: &str| substring(call.name(), s, p, cx.effort())?),
    );
    r.function(
        format!("{prefix}substring(text, text, text) -> text"),
        with!(call, cx, |s: &str, p: &str, escape: &str| substring(
            call.name(),
            s,
            &similar_to_regex(p, escape)?,
            cx.effort()
        )?),
    );
    r.function(
        format!("{prefix}regexp_like(text, text, text = '') -> bool"),
        with!(call, cx, |s: &str, p: &str, flags: &str| once(call.name(), p, flags, cx.effort())?
            .is_match(s, cx.effort())?),
    );
    r.function(
        format!("{prefix}regexp_match(text, text, text = '') -> text[]"),
        with!(call, cx, |s: &str, p: &str, flags: &str| {
            let found = once(call.name(), p, flags, cx.effort())?.matches(s, 0, cx.effort()).next();
            found.map(|found| groups(s, &found?)).transpose()?
        }),
    );
    r.set(
        format!("{prefix}regexp_matches(text, text, text = '') -> text[]"),
        with!(call, cx, |s: &str, p: &str, flags: &str| {
            let count = if Flags::parse(flags)?.global { usize::MAX } else { 1 };
            let pattern = compile(call.name(), p, flags, cx.effort())?;
            rows(limit::collect(
                pattern.matches(s, 0, cx.effort()).take(count).map(|found| groups(s, &found?)),
            )?)
        }),
    );
    r.function(
        format!("{prefix}regexp_split_to_array(text, text, text = '') -> text[]"),
        with!(call, cx, |s: &str, p: &str, flags: &str| {
            Value::array(
                Type::Text,
                split(s, &*once(call.name(), p, flags, cx.effort())?, cx.effort())?,
            )
        }),
    );
    r.set(
        format!("{prefix}regexp_split_to_table(text, text, text = '') -> text"),
        with!(call, cx, |s: &str, p: &str, flags: &str| {
            rows(split(s, &*once(call.name(), p, flags, cx.effort())?, cx.effort())?)
        }),
    );
    r.function(
        format!("{prefix}regexp_replace(text, text, text, text = '') -> text"),
        with!(call, cx, |s: &str, p: &str, with: &str, flags: &str| replace(
            s,
            p,
            with,
            1,
            None,
            flags_for(call.name(), flags)?,
            cx.effort()
        )?),
    );
}

/// Those that take a character to start at, and which match is wanted.
fn register_positional(r: &mut Registry, prefix: &str) {
    r.function(
        format!("{prefix}regexp_replace(text, text, text, int4) -> text"),
        with!(call, cx, |s: &str, p: &str, with: &str, start: i64| replace(
            s,
            p,
            with,
            start,
            None,
            flags_for(call.name(), "")?,
            cx.effort()
        )?),
    );
    r.function(
        format!("{prefix}regexp_replace(text, text, text, int4, int4, text = '') -> text"),
        with!(call, cx, |s: &str, p: &str, with: &str, start: i64, n: i64, flags: &str| {
            replace(s, p, with, start, Some(n), flags_for(call.name(), flags)?, cx.effort())?
        }),
    );
    r.function(
        format!("{prefix}regexp_count(text, text, int4 = 1, text = '') -> int4"),
        with!(call, cx, |s: &str, p: &str, start: i64, flags: &str| {
            let pattern = once(call.name(), p, flags, cx.effort())?;
            let matches = pattern.matches(s, offset(s, start)?, cx.effort());
            matches.map(|found| found.map(|_| 1)).sum::<Result<i64>>()?
        }),
    );
    r.function(
        format!(
            "{prefix}regexp_substr(text, text, int4 = 1, int4 = 1, text = '', int4 = 0) -> text"
        ),
        with!(call, cx, |s: &str, p: &str, start: i64, n: i64, flags: &str, group: i64| {
            find(s, &*once(call.name(), p, flags, cx.effort())?, start, n, group, cx.effort())?
                .map(|span| &s[span])
        }),
    );
    r.function(
        format!("{prefix}regexp_instr(text, text, int4 = 1, int4 = 1, int4 = 0, text = '', int4 = 0) -> int4"),
        with!(call, cx, |s: &str,
                         p: &str,
                         start: i64,
                         n: i64,
                         end: i64,
                         flags: &str,
                         group: i64| {
            if !(0..=1).contains(&end) {
                return Err(bad_parameter("endoption", end));
            }
            let span =
                find(s, &*once(call.name(), p, flags, cx.effort())?, start, n, group, cx.effort())?;
            span.map_or(0, |span| length(&s[..if end == 0 { span.start } else { span.end }]) + 1)
        }),
    );
}

fn flags_for(function: &str, letters: &str) -> Result<Flags> {
    let mut flags = Flags::parse(letters)?;
    flags.ascii = function.starts_with(ASCII_PREFIX);
    Ok(flags)
}

fn compile(function: &str, source: &str, flags: &str, effort: &mut Effort) -> Result<Rc<Pattern>> {
    Pattern::cached(source, flags_for(function, flags)?, effort)
}

fn is_match(
    function: &str,
    text: &str,
    source: &str,
    flags: &str,
    effort: &mut Effort,
) -> Result<bool> {
    compile(function, source, flags, effort)?.is_match(text, effort)
}

/// For a function to which the flag `g` makes no sense.
fn once(function: &str, source: &str, flags: &str, effort: &mut Effort) -> Result<Rc<Pattern>> {
    if Flags::parse(flags)?.global {
        return Err(invalid_parameter(format!(
            "{}() does not support the \"global\" option",
            function.trim_start_matches(ASCII_PREFIX)
        )));
    }
    compile(function, source, flags, effort)
}

fn bad_parameter(name: &str, value: i64) -> rookery_value::Error {
    invalid_parameter(format!("invalid value for parameter \"{name}\": {value}"))
}

/// How far `value` is above the least that is allowed.
fn above(least: i64, name: &str, value: i64) -> Result<usize> {
    usize::try_from(value - least).map_err(|_| bad_parameter(name, value))
}

/// The byte at which a search from character `start` begins; past the end if there is none.
fn offset(text: &str, start: i64) -> Result<usize> {
    let skipped = above(1, "start", start)?;
    Ok(if start > length(text) + 1 { usize::MAX } else { split_at_char(text, skipped).0.len() })
}

fn group<'a>(text: &'a str, found: &Captures, index: usize) -> Option<&'a str> {
    found.get_group(index).map(|span| &text[span])
}

/// The groups, or the whole match if there are none.
fn groups(text: &str, found: &Captures) -> Result<Value> {
    let indexes = usize::from(found.group_len() > 1)..found.group_len();
    let items = limit::collect(indexes.map(|index| Ok(group(text, found, index).into())))?;
    Ok(Value::array(Type::Text, items))
}

fn substring<'a>(
    function: &str,
    text: &'a str,
    source: &str,
    effort: &mut Effort,
) -> Result<Option<&'a str>> {
    let pattern = compile(function, source, "", effort)?;
    let found = pattern.matches(text, 0, effort).next().transpose()?;
    Ok(found.and_then(|found| group(text, &found, pattern.groups().min(1))))
}

fn find(
    text: &str,
    pattern: &Pattern,
    start: i64,
    n: i64,
    group: i64,
    effort: &mut Effort,
) -> Result<Option<regex_automata::Span>> {
    let group = match above(0, "subexpr", group)? {
        1 if pattern.groups() == 0 => 0,
        group => group,
    };
    let matches = pattern.matches(text, offset(text, start)?, effort);
    let found = after(above(1, "n", n)?, matches).next().transpose()?;
    Ok(found.and_then(|found| found.get_group(group)))
}

/// Leaves out the first matches, but no error.
fn after(
    count: usize,
    matches: impl Iterator<Item = Result<Captures>>,
) -> impl Iterator<Item = Result<Captures>> {
    matches.enumerate().filter(move |(at, it)| *at >= count || it.is_err()).map(|(_, it)| it)
}

fn split(text: &str, pattern: &Pattern, effort: &mut Effort) -> Result<Vec<Value>> {
    let mut from = 0;
    let cuts = pattern.matches(text, 0, effort).map(|found| Ok(found?.get_group(0)));
    limit::collect(cuts.chain([Ok(None)]).filter_map(|cut| match cut {
        // An empty match cuts nothing at either end, or right after another cut.
        Ok(Some(cut)) if cut.start == text.len() || cut.end == from => None,
        Ok(Some(cut)) => Some(Ok(text[std::mem::replace(&mut from, cut.end)..cut.start].into())),
        Ok(None) => Some(Ok(text[from..].into())),
        Err(error) => Some(Err(error)),
    }))
}

/// Replaces match number `n`, or all of them if it is zero.
fn replace(
    text: &str,
    source: &str,
    template: &str,
    start: i64,
    n: Option<i64>,
    flags: Flags,
    effort: &mut Effort,
) -> Result<String> {
    let (skip, count) = match above(0, "n", n.unwrap_or((!flags.global).into()))? {
        0 => (0, usize::MAX),
        n => (n - 1, 1),
    };
    let (mut result, mut from) = (String::new(), 0);
    let pattern = Pattern::cached(source, flags, effort)?;
    // A template of empty groups takes time, and no room in the result.
    effort.admit(template.matches('\\').count().saturating_mul(text.len().min(count)))?;
    for found in after(skip, pattern.matches(text, offset(text, start)?, effort)).take(count) {
        let found = found?;
        let Some(whole) = found.get_group(0) else { break };
        limit::push(&mut result, &text[from..whole.start])?;
        expand(&mut result, template, |index| group(text, &found, index).unwrap_or_default())?;
        from = whole.end;
    }
    limit::push(&mut result, &text[from..])?;
    Ok(result)
}

fn expand<'a>(result: &mut String, template: &str, group: impl Fn(usize) -> &'a str) -> Result<()> {
    let mut rest = template;
    while let Some((before, after)) = rest.split_once('\\') {
        let (replacement, used) = match after.bytes().next() {
            Some(digit @ b'1'..=b'9') => (group(usize::from(digit - b'0')), 1),
            Some(b'&') => (group(0), 1),
            next => ("\\", usize::from(next == Some(b'\\'))),
        };
        limit::push(result, before)?;
        limit::push(result, replacement)?;
        rest = &after[used..];
    }
    limit::push(result, rest)
}
