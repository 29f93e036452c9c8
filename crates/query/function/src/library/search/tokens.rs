//! Cutting prose into the tokens that PostgreSQL's default parser finds: words, numbers, addresses,
//! paths and compounds. Each kind is a pattern, and the first that matches at a place wins.

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input};
use rookery_budget::{Lazy, checkpoint, uncharged};
use rookery_value::search::LEXEME_BYTES_MAX;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Markup, and the scheme of a URL.
    Ignored,
    Blank,
    Url,
    Host,
    /// It is kept whole, and has no stem.
    Symbol,
    Compound,
}

/// A token that is longer is ignored, so no pattern need look further.
const WINDOW_BYTES: usize = 2 * LEXEME_BYTES_MAX;

static PATTERNS: Lazy<Vec<(Kind, Regex)>> = Lazy::new(|| {
    let name = "[A-Za-z0-9]+(?:[-_.][A-Za-z0-9]+)*";
    let host = format!(r"{name}\.[A-Za-z]{{2,}}(?::[0-9]+)?");
    let segment = r"[A-Za-z0-9_][-A-Za-z0-9_]*";
    let next = format!(r"/(?:(?:\.\.?|~)/)*[.~]?{segment}");
    let rest = format!(r"(?:\.{segment}|{next})");
    let (letter, either) = (r"[\p{Alphabetic}\p{M}]", r"[\p{Alphabetic}\p{M}0-9]");
    let mixed = format!("(?:{letter}+[0-9]|[0-9]+{letter}){either}*");
    let part = format!("[0-9]*{letter}{either}*");
    let tag = r#"<!--(?s:.*?)-->|<(?:/?[A-Za-z:_][\w:.-]*|![Dd]|\?x[a-z]*)(?:/|(?:\s|\b)(?:[-\sA-Za-z0-9=_#/:.&?%~]|"[^"]*"|'[^']*')*)>"#;
    let patterns = [
        (
            Kind::Ignored,
            format!(r"{tag}|&(?:[A-Za-z:_][\w:.-]*|#[0-9]+|#[xX][0-9A-Fa-f]+);|[A-Za-z]+://"),
        ),
        (Kind::Symbol, format!("[-+]?[0-9]+[eE][-+]?[0-9]+|(?:{name}|{mixed})@{host}")),
        (Kind::Url, format!(r#"{host}/[!-~&&[^"<>\\^`{{|}}]]+"#)),
        (Kind::Host, host),
        (
            Kind::Symbol,
            r"[0-9]+(?:\.[0-9]+){2,}|[-+]?[0-9]+\.[0-9]+(?:[eE][-+]?[0-9]+)?|[-+][0-9]+".into(),
        ),
        (
            Kind::Symbol,
            format!(
                r"(?:[A-Za-z]+|{mixed}){rest}+|(?:(?:[0-9]+|~|\.\.?)?{next}|~{segment}){rest}*"
            ),
        ),
        (Kind::Compound, format!("{part}(?:-{part})+")),
    ];
    patterns.map(|(kind, pattern)| (kind, Regex::new(&pattern).expect(&pattern))).into()
});

fn is_of_word(character: char) -> bool {
    character.is_alphabetic()
        || character.is_ascii_digit()
        || ('\u{300}'..'\u{370}').contains(&character)
}

/// The kind and the length of what `text` begins with, unless that is a plain word or nothing.
fn special(text: &str) -> Option<(Kind, usize)> {
    let input = Input::new(&text[..text.floor_char_boundary(WINDOW_BYTES)]).anchored(Anchored::Yes);
    // What the patterns learn as they run is shared by all tenants, and has a bound of its own.
    uncharged(|| {
        PATTERNS.iter().find_map(|(kind, pattern)| {
            let length = pattern.search_half(&input)?.offset();
            let is_cut =
                *kind == Kind::Host && text[length..].starts_with(|it: char| it.is_ascii_digit());
            (!is_cut).then_some((*kind, length))
        })
    })
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// `is_word` says whether it is a word of some language.
    Plain {
        is_word: bool,
    },
    /// A URL or a compound, whose parts follow as tokens of their own.
    Whole {
        is_word: bool,
    },
    /// An entity, or the scheme of a URL.
    Unindexed,
    Tag,
    Blank,
}

/// Calls `found` with each token.
pub fn each_token<'a>(mut text: &'a str, mut found: impl FnMut(&'a str, Role)) {
    let mut give = |token: &'a str, role: Role| {
        if token.len() <= LEXEME_BYTES_MAX {
            found(token, role);
        }
    };
    let has_no_digit = |token: &str| !token.contains(|it: char| it.is_ascii_digit());
    let (symbol, plain) =
        (Role::Plain { is_word: false }, |it| Role::Plain { is_word: has_no_digit(it) });
    while let Some(first) = text.chars().next() {
        checkpoint();
        let word = text.find(|it| !is_of_word(it)).unwrap_or(text.len());
        let may_be_special = text[word..]
            .starts_with(['-', '+', '.', '_', '@', ':', '/', '<', '&', '~'])
            || first.is_ascii_digit();
        let (kind, length) = match may_be_special.then(|| special(text)).flatten() {
            Some((kind, length)) => (Some(kind), length),
            None if word > 0 => (None, word),
            None => {
                let blank = text[first.len_utf8()..]
                    .trim_start_matches(|it| !is_of_word(it) && !"<-+&/".contains(it));
                (Some(Kind::Blank), text.len() - blank.len())
            }
        };
        let token;
        (token, text) = text.split_at(length);
        match kind {
            None => give(token, plain(token)),
            Some(Kind::Blank) => give(token, Role::Blank),
            Some(Kind::Ignored) => {
                give(token, if first == '<' { Role::Tag } else { Role::Unindexed })
            }
            Some(Kind::Symbol | Kind::Host) => give(token, symbol),
            Some(Kind::Url) => {
                let (host, path) = token.split_at(token.find('/').unwrap_or(0));
                give(token, Role::Whole { is_word: false });
                [host, path].into_iter().for_each(|it| give(it, symbol));
            }
            Some(Kind::Compound) => {
                give(token, Role::Whole { is_word: has_no_digit(token) });
                for (at, part) in token.split('-').enumerate() {
                    if at > 0 {
                        give("-", Role::Blank);
                    }
                    give(part, plain(part));
                }
                // A number that follows it has no sign.
                if let Some(rest) = text.strip_prefix('-') {
                    give("-", Role::Blank);
                    text = rest;
                }
            }
        }
    }
}
