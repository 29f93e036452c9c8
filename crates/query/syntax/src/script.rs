//! A simple query: any number of statements, all of which are parsed before any runs.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_value::{Error, Result};

use crate::cache::Footprint;
use crate::lexer::{Kind, Lexer, Token};
use crate::lift::{LITERALS_MAX, lift};
use crate::{Literal, Statement, guard, parse};

const STATEMENTS_MAX: usize = 1_000_000;
/// What the statements of one script may hold between them, besides the last.
const SCRIPT_BYTES_MAX: usize = 512 << 20;

/// One statement of a script.
#[derive(Debug)]
pub struct Piece<'a> {
    /// The statement as the client wrote it.
    pub text: Cow<'a, str>,
    /// The statement to run, in which `$1`, `$2`... stand for `literals`.
    ///
    /// If there are literals, and it fails to bind or a literal is not valid for the type that its
    /// parameter was given, run `text` instead. That either works, or fails as the client expects.
    /// Do the same if a parameter is an interval, whose literal is read by its column's fields.
    pub statement: Arc<Statement>,
    pub literals: Vec<Literal<'a>>,
    /// Where `text` starts in the script, in bytes.
    start: usize,
}

impl Piece<'_> {
    /// Turns an error's position in [`Piece::text`] into its position in `script`.
    pub fn locate(&self, script: &str, error: Error) -> Error {
        locate(&script[..self.start], error)
    }

    pub fn into_owned(self) -> Piece<'static> {
        let own = |Literal { kind, text }| Literal { kind, text: text.into_owned().into() };
        let literals = self.literals.into_iter().map(own).collect();
        Piece {
            text: self.text.into_owned().into(),
            literals,
            statement: self.statement,
            start: self.start,
        }
    }
}

fn locate(before: &str, mut error: Error) -> Error {
    if let Some(position) = &mut error.position {
        let characters = before.chars().count().try_into().unwrap_or(u32::MAX);
        *position = position.saturating_add(characters);
    }
    error
}

/// Splits and parses a script. Empty statements are left out, so the result may be empty.
pub fn parse_script(script: &str) -> Result<Vec<Piece<'_>>> {
    let mut tokens = Lexer::new(script);
    let mut pieces: Vec<Piece> = Vec::new();
    let mut counted = BTreeSet::new();
    let mut held_bytes = 0;
    while let Some(span) = Span::next(&mut tokens, script.len()) {
        if let Some(last) = pieces.last() {
            held_bytes += last.literals.capacity() * size_of::<Literal>();
            if counted.insert(Arc::as_ptr(&last.statement)) {
                held_bytes += last.statement.footprint_bytes();
            }
            if held_bytes > SCRIPT_BYTES_MAX || pieces.len() == STATEMENTS_MAX {
                return Err(guard::too_complex("too many statements were sent as one query"));
            }
        }
        let (before, text) = (&script[..span.start], &script[span.start..span.end]);
        let (statement, literals) = match span.literals.and_then(|found| lift(text, &found)) {
            Some(lifted) => lifted,
            None => (parse(text).map_err(|error| locate(before, error))?, Vec::new()),
        };
        pieces.push(Piece { text: text.into(), statement, literals, start: span.start });
    }
    Ok(pieces)
}

/// The statements of a script, as they were written.
pub fn split(script: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Lexer::new(script);
    std::iter::from_fn(move || {
        Span::next(&mut tokens, script.len()).map(|it| &script[it.start..it.end])
    })
}

/// The body of a CREATE FUNCTION that ends in `RETURN x` or `BEGIN ATOMIC ... END`, as a script.
pub fn unquoted_body(create: &str) -> Option<String> {
    let tokens = Vec::from_iter(Lexer::new(create));
    let last = tokens.iter().rfind(|token| token.kind != Kind::Semicolon)?;
    let mut brackets = 0;
    tokens.windows(2).find_map(|pair| {
        brackets += i32::from(pair[0].kind == Kind::Open) - i32::from(pair[0].kind == Kind::Close);
        if brackets == 0 && pair[0].is_word("return") {
            Some(format!("SELECT {}", create.get(pair[1].start..last.end())?))
        } else if pair[0].is_word("begin") && pair[1].is_word("atomic") {
            let start = pair[1].end();
            let mut body = create.get(start..last.start)?.to_owned();
            let begins = |it: &&[Token<'_>]| it[0].end() == start || it[0].kind == Kind::Semicolon;
            for word in
                tokens.windows(2).filter(begins).map(|it| &it[1]).filter(|it| it.is_word("return"))
            {
                body.replace_range(word.start - start..word.end() - start, "SELECT");
            }
            Some(body)
        } else {
            None
        }
    })
}

/// Where a statement lies, with its semicolon, which a syntax error may need to point at.
struct Span<'a> {
    start: usize,
    end: usize,
    /// Its numbers and strings, placed from its start. None if it is not one to lift them from.
    literals: Option<Vec<Token<'a>>>,
}

impl<'a> Span<'a> {
    fn next(tokens: &mut Lexer<'a>, script_length: usize) -> Option<Span<'a>> {
        let first = tokens.find(|token| token.kind != Kind::Semicolon)?;
        let verbs = ["select", "insert", "update", "delete", "with", "explain"];
        let literals = verbs.iter().any(|verb| first.is_word(verb)).then(Vec::new);
        let mut span = Span { start: first.start, end: script_length, literals };
        let mut brackets = usize::from(first.kind == Kind::Open);
        // CREATE FUNCTION ... BEGIN ATOMIC ... END has semicolons outside any brackets.
        let mut blocks = 0_usize;
        let creates = first.is_word("create");
        let mut previous = first;
        for token in tokens {
            match token.kind {
                Kind::Semicolon if brackets == 0 && blocks == 0 => {
                    span.end = token.end();
                    break;
                }
                Kind::Open => brackets += 1,
                Kind::Close => brackets = brackets.saturating_sub(1),
                Kind::Parameter => span.literals = None,
                Kind::Number | Kind::String => match &mut span.literals {
                    Some(found) if found.len() < LITERALS_MAX => {
                        found.push(Token { start: token.start - span.start, ..token });
                    }
                    _ => span.literals = None,
                },
                Kind::Word if creates && brackets == 0 => {
                    let opens_body = previous.is_word("begin") && token.is_word("atomic");
                    if opens_body || (blocks > 0 && token.is_word("case")) {
                        blocks += 1;
                    } else if token.is_word("end") {
                        blocks = blocks.saturating_sub(1);
                    }
                }
                _ => {}
            }
            previous = token;
        }
        Some(span)
    }
}
