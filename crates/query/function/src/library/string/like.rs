//! LIKE, and the rewriting of its ESCAPE clause and of SIMILAR TO that the grammar asks for.

use rookery_value::{Error, Result, SqlState};

use super::to_lower;
use crate::Effort;
use crate::argument::{pure, with};
use crate::limit::check_bytes;
use crate::registry::{Registry, ScalarBody};

pub fn register(r: &mut Registry) {
    let operators: [(&str, ScalarBody); 6] = [
        ("~~", with!(_, cx, |s: &str, pattern: &str| like(s, pattern, cx.effort())?)),
        ("!~~", with!(_, cx, |s: &str, pattern: &str| !like(s, pattern, cx.effort())?)),
        (
            "~~*",
            with!(_, cx, |s: &str, pattern: &str| like(&fold(s), &fold(pattern), cx.effort())?),
        ),
        (
            "!~~*",
            with!(_, cx, |s: &str, pattern: &str| !like(&fold(s), &fold(pattern), cx.effort())?),
        ),
        (
            "_pg_ascii_ilike",
            with!(_, cx, |s: &str, pattern: &str| ascii_ilike(s, pattern, cx.effort())?),
        ),
        (
            "_pg_ascii_not_ilike",
            with!(_, cx, |s: &str, pattern: &str| !ascii_ilike(s, pattern, cx.effort())?),
        ),
    ];
    for (symbol, body) in operators {
        r.function(format!("{symbol}(text, text) -> bool"), body);
        r.function(format!("{symbol}(bpchar, text) -> bool"), body);
    }
    r.function(
        "~~(bytea, bytea) -> bool",
        with!(_, cx, |s: &[u8], pattern: &[u8]| matches(s, pattern, |_| 1, cx.effort())?),
    );
    r.function(
        "!~~(bytea, bytea) -> bool",
        with!(_, cx, |s: &[u8], pattern: &[u8]| !matches(s, pattern, |_| 1, cx.effort())?),
    );
    r.function(
        "like_escape(text, text) -> text",
        pure!(|pattern: &str, escape: &str| with_backslashes(pattern, escape)?),
    );
    r.function(
        r"similar_to_escape(text, text = \) -> text",
        pure!(|pattern: &str, escape: &str| similar_to_regex(pattern, escape)?),
    );
}

pub fn fold(text: &str) -> String {
    text.chars().map(to_lower).collect()
}

fn ascii_ilike(text: &str, pattern: &str, effort: &mut Effort) -> Result<bool> {
    like(&text.to_ascii_lowercase(), &pattern.to_ascii_lowercase(), effort)
}

pub fn like(text: &str, pattern: &str, effort: &mut Effort) -> Result<bool> {
    matches(
        text.as_bytes(),
        pattern.as_bytes(),
        |first| first.leading_ones().max(1) as usize,
        effort,
    )
}

/// Only the latest `%` is ever retried, since it can absorb whatever an earlier one could. So the
/// work is at most the product of the lengths. `width` gives a character's size by its first byte.
fn matches(
    text: &[u8],
    pattern: &[u8],
    width: impl Fn(u8) -> usize,
    effort: &mut Effort,
) -> Result<bool> {
    let (mut at, mut rest) = (0, pattern);
    let mut retry = None;
    while let Some(&byte) = text.get(at) {
        (at, rest) = match rest {
            [b'%'] => return Ok(true),
            [b'%', after @ ..] => *retry.insert((at, after)),
            [b'_', after @ ..] => (at + width(byte), after),
            [b'\\'] => {
                let message = "LIKE pattern must not end with escape character";
                return Err(Error::new(SqlState::INVALID_ESCAPE_SEQUENCE, message));
            }
            [b'\\', wanted, after @ ..] if *wanted == byte => (at + 1, after),
            [wanted, after @ ..] if *wanted == byte && byte != b'\\' => (at + 1, after),
            _ => match retry {
                Some((from, after)) => {
                    effort.spend(at - from)?;
                    *retry.insert((from + width(text[from]), after))
                }
                None => return Ok(false),
            },
        };
    }
    Ok(rest.iter().all(|&byte| byte == b'%'))
}

fn escape_character(escape: &str) -> Result<Option<char>> {
    let mut chars = escape.chars();
    match (chars.next(), chars.next()) {
        (first, None) => Ok(first),
        _ => Err(Error::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .with_hint("Escape string must be empty or one character.")),
    }
}

fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let mut rewritten = String::new();
    let mut chars = pattern.chars();
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => rewritten.extend(['\\'].into_iter().chain(chars.next())),
            '\\' => rewritten.push_str(r"\\"),
            _ => rewritten.push(c),
        }
    }
    check_bytes(rewritten.len())?;
    Ok(rewritten)
}

/// The part between escaped double quotes becomes the only group, which SUBSTRING returns.
pub fn similar_to_regex(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    let mut regex = "^(?:".to_owned();
    // A named class has brackets of its own, and a `]` that comes first in a list is one of its items.
    let (mut brackets, mut list_start) = (0_usize, 0);
    let mut chars = pattern.chars();
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if brackets == 0 => regex += separators.next().ok_or_else(separator)?,
                Some(c) => regex.extend(['\\', c]),
                None => {}
            },
            '\\' => regex += r"\\",
            _ if brackets > 0 || c == '[' => {
                if brackets == 0 {
                    list_start = regex.len();
                }
                let closes = c == ']' && !matches!(&regex[list_start..], "[" | "[^");
                brackets = brackets + usize::from(c == '[') - usize::from(closes);
                regex.push(c);
            }
            '%' => regex += ".*",
            '_' => regex += ".",
            '(' => regex += "(?:",
            '.' | '^' | '$' => regex.extend(['\\', c]),
            _ => regex.push(c),
        }
        check_bytes(regex.len())?;
    }
    Ok(regex + ")$")
}

fn separator() -> Error {
    Error::new(
        SqlState::INVALID_USE_OF_ESCAPE_CHARACTER,
        "SQL regular expression may not contain more than two escape-double-quote separators",
    )
}
