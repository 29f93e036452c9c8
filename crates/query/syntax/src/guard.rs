//! Bounds on a statement, so that none can overflow a stack or exhaust memory.
//!
//! There are two checks. [`check_text`] runs before the C parser. Tokens cannot tell how deep the
//! tree will be, so it only refuses what would be dangerous for that parser, whose frames are small.
//! [`check_tree`] runs on the encoded tree, where depth is a fact, before any Rust code recurses
//! over it: the decoder, the binder, or `drop`. All of them may take 8 MiB of the stack, however deep the call.

use rookery_value::{Error, Result, SqlState};

use crate::grammar::LATER_KEYWORD;
use crate::lexer::{Kind, Lexer, Token};

/// Tokens other than commas and closing brackets. Each may become a node of some hundred bytes.
const TOKENS_MAX: usize = 500_000;
/// What the tree may repeat of the text: see [`Assignments`].
const COPIED_BYTES_MAX: usize = 64 << 20;
/// Brackets within brackets.
const NESTING_MAX: usize = 1_000;
/// Tokens on one path into the brackets with no comma between them: what a chain of operators needs.
const RUN_MAX: usize = 50_000;
/// Joins and set operations. They chain across commas, and each is a level of the plan as well.
const COMBINATIONS_MAX: usize = 500;
const REREAD_BYTES_MAX: usize = 1 << 28;
/// As in the wire protocol.
const PARAMETERS_MAX: usize = u16::MAX as usize;
/// Messages within messages. An operator takes two, and a subquery four to eight.
const TREE_DEPTH_MAX: usize = 1_280;

/// What the tree will have several times is counted as often.
#[derive(Default)]
pub(crate) struct Measure {
    pub tokens: usize,
    pub bytes: usize,
    /// The highest `$n`.
    pub parameter_count: usize,
    pub has_later_keyword: bool,
}

/// The runs inside one pair of brackets.
#[derive(Default)]
struct Level {
    /// Tokens since the last comma.
    run: usize,
    /// The longest run in any brackets since the last comma.
    inner: usize,
    longest: usize,
}

pub(crate) fn check_text(text: &str) -> Result<Measure> {
    let mut measure = Measure { bytes: text.len(), ..Measure::default() };
    let mut combinations = 0;
    let mut level = Level::default();
    let mut outer = Vec::new();
    let mut rereading = Rereading::default();
    let mut assignments = Assignments::default();
    for token in Lexer::new(text) {
        let copies = assignments.pass(token);
        measure.bytes = measure.bytes.saturating_add(copies.saturating_mul(token.text.len()));
        within(measure.bytes - text.len(), COPIED_BYTES_MAX, "bytes repeated by SET (...) =")?;
        rereading.pass(text, token.start, true)?;
        match token.text.starts_with("/*") {
            false if token.text.len() > 1 => {
                (rereading.at, rereading.starts) = (token.start + token.text.len(), 0)
            }
            never_ends => rereading.pass(text, token.start + token.text.len(), never_ends)?,
        }
        match token.kind {
            Kind::Comma => level = Level { longest: level.longest, ..Level::default() },
            Kind::Close => {
                let closed = std::mem::replace(&mut level, outer.pop().unwrap_or_default());
                level.inner = level.inner.max(closed.longest);
            }
            _ => {
                measure.tokens += 1 + copies;
                level.run += 1;
            }
        }
        level.longest = level.longest.max(level.run + level.inner);
        within(level.longest, RUN_MAX, "tokens in one expression")?;
        within(measure.tokens, TOKENS_MAX, "tokens")?;
        measure.has_later_keyword |= token.is_word(LATER_KEYWORD);
        if token.kind == Kind::Open {
            outer.push(std::mem::take(&mut level));
            within(outer.len(), NESTING_MAX, "levels of parentheses")?;
        } else if token.kind == Kind::Parameter {
            measure.parameter_count = measure.parameter_count.max(parameter_number(token.text)?);
        } else if ["join", "union", "except", "intersect"].iter().any(|word| token.is_word(word)) {
            combinations += 1;
            within(combinations, COMBINATIONS_MAX, "joins and set operations")?;
        }
    }
    rereading.pass(text, text.len(), true).map(|()| measure)
}

/// The grammar makes `SET (a, b, ...) = source` into an assignment for each column, and each has the
/// whole source. That is the one place where a tree is not in proportion to its text, and nested
/// sources multiply. This follows the text to count the copies. In doubt it counts too many.
#[derive(Default)]
struct Assignments<'a> {
    clause: Clause,
    outer: Vec<Clause>,
    previous: Option<Token<'a>>,
    /// The items of the brackets that closed last, if they may be a list of columns to assign.
    columns: usize,
}

/// The text inside one pair of brackets.
#[derive(Default)]
struct Clause {
    /// How many more times the tree has all of it.
    copies: usize,
    /// The same of the source that is being read in it, if any.
    source_copies: Option<usize>,
    has_set: bool,
    may_list_columns: bool,
    commas: usize,
}

impl<'a> Assignments<'a> {
    /// How many more times than once the tree may have this token.
    fn pass(&mut self, token: Token<'a>) -> usize {
        let previous = self.previous.replace(token);
        let follows = |kind| previous.is_some_and(|it| it.kind == kind);
        let clause = &mut self.clause;
        let is_next_clause = follows(Kind::Close)
            && ["from", "where", "returning"].iter().any(|word| token.is_word(word));
        if is_next_clause || matches!(token.kind, Kind::Comma | Kind::Semicolon) {
            clause.source_copies = None;
        }
        let copies = clause.source_copies.unwrap_or(clause.copies);
        match token.kind {
            Kind::Comma => clause.commas += 1,
            Kind::Open => {
                let may_list_columns = previous.is_some_and(|it| it.is_word("set"))
                    || clause.has_set && follows(Kind::Comma);
                let inner = Clause { copies, may_list_columns, ..Clause::default() };
                self.outer.push(std::mem::replace(clause, inner));
            }
            Kind::Close => {
                let closed = std::mem::replace(clause, self.outer.pop().unwrap_or_default());
                self.columns = if closed.may_list_columns { closed.commas + 1 } else { 0 };
            }
            Kind::Other if token.text == "=" && follows(Kind::Close) && self.columns > 0 => {
                let more = (clause.copies + 1).saturating_mul(self.columns) - 1;
                clause.source_copies = Some(copies.max(more).min(TOKENS_MAX));
            }
            _ => clause.has_set |= token.is_word("set"),
        }
        copies
    }
}

/// At the start of each operator and comment, nested ones too, PostgreSQL's lexer reads on over all
/// the operator characters that follow, and then steps back. This counts what that would cost.
#[derive(Default)]
struct Rereading {
    at: usize,
    /// Within the present run of such characters.
    starts: usize,
    bytes: usize,
}

impl Rereading {
    fn pass(&mut self, text: &str, end: usize, is_comment: bool) -> Result<()> {
        for at in std::mem::replace(&mut self.at, end)..end {
            let rest = &text.as_bytes()[at..];
            self.starts = match b"~!@#^&|`?+-*/%<>=".contains(&rest[0]) {
                true => self.starts + usize::from(!is_comment || rest.starts_with(b"/*")),
                false => 0,
            };
            self.bytes += self.starts;
        }
        if self.bytes > REREAD_BYTES_MAX {
            return Err(too_complex("it has too many operators or comments with no space between"));
        }
        Ok(())
    }
}

fn parameter_number(token: &str) -> Result<usize> {
    let number = token.trim_start_matches('$').parse().ok();
    number.filter(|&number| number <= PARAMETERS_MAX).ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {token}"))
    })
}

/// Measures protobuf without its schema, by stepping into every field that has a length. A string
/// stops being readable as a message within a few bytes, so this may overestimate, and slightly.
pub(crate) fn check_tree(encoded: &[u8]) -> Result<()> {
    const VARINT: u64 = 0;
    const FIXED_64: u64 = 1;
    const WITH_LENGTH: u64 = 2;
    const FIXED_32: u64 = 5;

    let mut unread = vec![encoded];
    while let Some(mut message) = unread.pop() {
        while let Some(tag) = varint(&mut message) {
            let length = match tag & 7 {
                VARINT => varint(&mut message).map(|_| 0),
                FIXED_64 => Some(8),
                FIXED_32 => Some(4),
                WITH_LENGTH => varint(&mut message).and_then(|length| length.try_into().ok()),
                _ => None,
            };
            let Some((field, rest)) = length.and_then(|length| message.split_at_checked(length))
            else {
                break;
            };
            message = rest;
            if tag & 7 == WITH_LENGTH {
                unread.push(std::mem::replace(&mut message, field));
                if unread.len() > TREE_DEPTH_MAX {
                    return Err(too_deep());
                }
            }
        }
    }
    Ok(())
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    prost::encoding::decode_varint(bytes).ok()
}

fn within(count: usize, limit: usize, what: &str) -> Result<()> {
    if count > limit {
        return Err(too_complex(&format!("it has more than {limit} {what}")));
    }
    Ok(())
}

pub(crate) fn too_deep() -> Error {
    too_complex("its expressions or subqueries are nested too deeply")
}

pub(crate) fn too_complex(reason: &str) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, format!("statement is too complex: {reason}"))
        .with_hint("Split it into several statements, or send long lists as arrays or with COPY.")
}
