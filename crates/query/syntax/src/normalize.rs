//! The form under which statements that differ only in their constants are counted as one.
//!
//! It goes by tokens alone. So unlike PostgreSQL it takes `t` and `public.t` for two tables, and
//! leaves `true`, `NULL` and a number's sign in place.

use std::fmt::Write;
use std::hash::{DefaultHasher, Hasher};

use crate::lexer::{Kind, Lexer, Token};

/// Statements that agree this far are counted as one.
pub const COMPARED_BYTES_MAX: usize = 16 << 10;
/// The constants of other statements, such as the length of a column, are part of what they are.
const VERBS: [&str; 8] =
    ["select", "insert", "update", "delete", "merge", "with", "values", "execute"];

#[derive(Debug, PartialEq, Eq)]
pub struct Normalized {
    /// With `$n` for each constant, numbered after the statement's own parameters.
    pub text: String,
    /// The same whatever the spacing, the comments and the case of the words.
    pub id: i64,
}

/// `text` is one statement, or the start of one.
pub fn normalize(text: &str) -> Normalized {
    let text = &text[..text.floor_char_boundary(COMPARED_BYTES_MAX)];
    let tokens = || Lexer::new(text).filter(|token| token.kind != Kind::Semicolon);
    let is_verb =
        |first: Token| first.kind == Kind::Open || VERBS.iter().any(|it| first.is_word(it));
    let has_constants = tokens().next().is_some_and(is_verb);
    let parameters = tokens().filter(|token| token.kind == Kind::Parameter);
    let highest = parameters.filter_map(|token| token.text[1..].parse::<u16>().ok()).max();
    let mut number = usize::from(highest.unwrap_or(0));
    let (mut normal, mut hasher, mut copied) = (String::new(), DefaultHasher::new(), 0);
    // The numbers of `ORDER BY 1, 2` name columns.
    let mut names_column = false;
    for token in tokens() {
        normal.push_str(&text[copied..token.start]);
        copied = token.end();
        let is_replaced = has_constants && is_constant(token) && !names_column;
        names_column =
            token.is_word("by") || names_column && matches!(token.kind, Kind::Number | Kind::Comma);
        if is_replaced {
            number += 1;
            _ = write!(normal, "${number}");
        } else {
            normal.push_str(token.text);
        }
        match token.kind {
            _ if is_replaced => {}
            Kind::Parameter => {}
            Kind::Word => {
                token.text.bytes().for_each(|it| hasher.write_u8(it.to_ascii_lowercase()))
            }
            _ => hasher.write(token.text.as_bytes()),
        }
        hasher.write_u8(0);
    }
    Normalized { text: normal.trim_start().to_owned(), id: hasher.finish() as i64 }
}

/// A statement that changes the schema or privileges, or may, without what could be a password or a row:
/// its strings, its functions' bodies and its comments. Any other gives `None`, for the price of its first word.
pub fn as_logged_ddl(text: &str) -> Option<String> {
    const VERBS: [&str; 9] =
        ["create", "alter", "drop", "grant", "revoke", "truncate", "comment", "reassign", "do"];
    let first = Lexer::new(text).next()?;
    VERBS.iter().any(|it| first.is_word(it)).then_some(())?;
    let (mut logged, mut end) = (String::new(), first.start);
    let tokens = Lexer::new(text.trim_end_matches(';'));
    for token in tokens {
        if logged.len() >= COMPARED_BYTES_MAX {
            break;
        }
        logged.extend((token.start > end).then_some(' '));
        let is_string = token.kind != Kind::Number && is_constant(token);
        logged.push_str(if is_string { "'...'" } else { token.text });
        end = token.end();
    }
    Some(logged)
}

fn is_constant(token: Token) -> bool {
    let is_rare_string = matches!(token.text.as_bytes(), [b'\'' | b'$' | b'e' | b'E', _, ..]);
    matches!(token.kind, Kind::Number | Kind::String) || token.kind == Kind::Other && is_rare_string
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logged_ddl_has_no_string_however_that_is_spelt() {
        let text =
            "/* a */ ALTER ROLE \"r\" PASSWORD 'a'\n'b' -- c\n E'd\\'' U&'e' $f$g$f$ LIMIT 5";
        let expected = "ALTER ROLE \"r\" PASSWORD '...' '...' U&'...' '...' LIMIT 5";
        assert_eq!(as_logged_ddl(text).unwrap(), expected);
        assert_eq!(as_logged_ddl("SELECT 'create'"), None);
        let padded = format!("DROP /* {} */ TABLE orders", "x".repeat(2 * COMPARED_BYTES_MAX));
        assert_eq!(as_logged_ddl(&padded).unwrap(), "DROP TABLE orders");
    }

    #[test]
    fn constants_become_parameters_and_only_what_is_left_tells_statements_apart() {
        let normal = normalize(" SELECT 'a', E'\\n', $$b$$, $2 FROM t LIMIT 5;");
        assert_eq!(normal.text, "SELECT $3, $4, $5, $2 FROM t LIMIT $6");
        assert_eq!(normal.id, normalize("select $1,$2,3,4 /* x */ from T limit 6").id);
        assert_ne!(normal.id, normalize("SELECT 1, 2, 3, 4 FROM u LIMIT 5").id);
        for kept in ["SELECT a, b FROM t ORDER BY 1, 2", "CREATE TABLE t (a varchar(9))"] {
            assert_eq!(normalize(kept).text, kept);
        }
    }
}
