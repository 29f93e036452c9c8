//! The types of text search: a document's lexemes, a query of them, and the names of configurations.
//! All are held as their text. Making them from prose, and matching them, is `rookery_function`'s.

mod query;
mod vector;

pub use query::{Node, Operand, Operator, Query};
pub use vector::{POSITION_MAX, Position, Vector};

use crate::scan::{Scanner, is_space};
use crate::{Error, Result, SqlState};

pub const LEXEME_BYTES_MAX: usize = 2046;
/// From the least.
pub const WEIGHTS: [char; 4] = ['D', 'C', 'B', 'A'];

/// Each with its oid.
pub const CONFIGURATIONS: [(u32, &str); 14] = [
    (3748, "simple"),
    (13160, "danish"),
    (13161, "dutch"),
    (13162, "english"),
    (13163, "finnish"),
    (13164, "french"),
    (13165, "german"),
    (13166, "hungarian"),
    (13167, "italian"),
    (13168, "norwegian"),
    (13169, "portuguese"),
    (13170, "russian"),
    (13171, "spanish"),
    (13172, "swedish"),
];
/// PostgreSQL has these too.
const ABSENT: &str = "arabic armenian basque catalan greek hindi indonesian irish lithuanian nepali romanian \
    serbian tamil turkish yiddish";

/// By its name, which may have its schema, or by its oid.
pub fn configuration(text: &str) -> Result<&'static str> {
    let name = text.to_ascii_lowercase().replace('"', "");
    let name = name.trim_start_matches("pg_catalog.");
    match CONFIGURATIONS.iter().find(|it| it.1 == name || name.parse() == Ok(it.0)) {
        Some(found) => Ok(found.1),
        None if ABSENT.split(' ').any(|it| it == name) => {
            Err(Error::unsupported(format!("text search in {name}")))
        }
        None => Err(Error::new(
            SqlState::UNDEFINED_OBJECT,
            format!("text search configuration \"{text}\" does not exist"),
        )),
    }
}

pub fn weight_named(letter: char) -> Option<u8> {
    WEIGHTS.iter().position(|it| it.eq_ignore_ascii_case(&letter)).map(|weight| weight as u8)
}

/// One that is quoted, or that runs up to a space or to one of `ends`.
fn take_lexeme(scanner: &mut Scanner<'_>, ends: &[u8]) -> Option<String> {
    rookery_budget::checkpoint();
    let (is_quoted, mut lexeme) = (scanner.eat(b'\''), String::new());
    let is_end = |byte, lexeme: &str| {
        is_space(byte) || ends.contains(&byte) || byte == b':' && !lexeme.is_empty()
    };
    while is_quoted || scanner.peek().is_some_and(|byte| !is_end(byte, &lexeme)) {
        match scanner.take_char()? {
            '\'' if is_quoted && !scanner.eat(b'\'') => break,
            '\\' => lexeme.push(scanner.take_char()?),
            plain => lexeme.push(plain),
        }
    }
    Some(lexeme).filter(|it| !it.is_empty())
}

fn write_lexeme(lexeme: &str, out: &mut String) -> Result<()> {
    if lexeme.is_empty() || lexeme.len() > LEXEME_BYTES_MAX {
        let message = format!("a lexeme must have from 1 to {LEXEME_BYTES_MAX} bytes");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    out.push('\'');
    for character in lexeme.chars() {
        out.extend(std::iter::repeat_n(
            character,
            1 + usize::from(matches!(character, '\'' | '\\')),
        ));
    }
    out.push('\'');
    Ok(())
}
