//! The call into PostgreSQL's parser.
//!
//! We call the C library that `pg_query` builds rather than `pg_query::parse`, which drops the
//! position of an error, decodes the tree before its depth can be checked, and then walks it to
//! list tables and functions, with assumptions that panic.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_int};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use prost::Message;
use prost::bytes::Buf;
use rookery_budget::{checkpoint, reserve};
use rookery_value::{Error, Result, SqlState};

use crate::lexer::Lexer;
use crate::{ast, guard};

/// The one word that this parser reserves, and that is a plain name in PostgreSQL 15.
pub(crate) const LATER_KEYWORD: &str = "system_user";

/// These came with SQL/JSON and MERGE's RETURNING, and in PostgreSQL 15 can also name a function or a parameter.
const JSON_KEYWORDS: [&str; 12] = [
    "json",
    "json_array",
    "json_arrayagg",
    "json_exists",
    "json_object",
    "json_objectagg",
    "json_query",
    "json_scalar",
    "json_serialize",
    "json_table",
    "json_value",
    "merge_action",
];

/// The parser allocates with `malloc`, and cannot be stopped, so it is charged ahead.
const PARSER_BYTES_PER_BYTE: usize = 6;
const PARSER_BYTES_PER_TOKEN: usize = 600;

/// `PgQueryProtobufParseResult` in `pg_query.h`.
#[repr(C)]
#[derive(Clone, Copy)]
struct RawOutcome {
    tree_length: usize,
    tree: *const u8,
    stderr: *const c_char,
    error: *const RawError,
}

/// `PgQueryError` in `pg_query.h`.
#[repr(C)]
struct RawError {
    message: *const c_char,
    function: *const c_char,
    file: *const c_char,
    line: c_int,
    position: c_int,
    context: *const c_char,
}

unsafe extern "C" {
    fn pg_query_parse_protobuf(text: *const c_char) -> RawOutcome;
    fn pg_query_free_protobuf_parse_result(outcome: RawOutcome);
}

/// Owns what the parser allocated.
struct Outcome(RawOutcome);

impl Outcome {
    fn of(text: &CStr) -> Outcome {
        // SAFETY: the text ends in a zero, and the parser keeps its state per thread.
        Outcome(unsafe { pg_query_parse_protobuf(text.as_ptr()) })
    }

    fn tree(&self) -> Result<&[u8]> {
        // SAFETY: the parser gives either an error with a message, or a tree of the stated length,
        // which is never empty. Both live until `self` is dropped.
        unsafe {
            match self.0.error.as_ref() {
                Some(error) => {
                    Err(describe(&CStr::from_ptr(error.message).to_string_lossy(), error.position))
                }
                None => Ok(std::slice::from_raw_parts(self.0.tree, self.0.tree_length)),
            }
        }
    }
}

impl Drop for Outcome {
    fn drop(&mut self) {
        // SAFETY: it came from the parser, and this is the only place that frees it.
        unsafe { pg_query_free_protobuf_parse_result(self.0) }
    }
}

/// The trees of the statements in a text that has passed [`guard::check_text`].
pub(crate) fn parse(text: &str, measure: &guard::Measure) -> Result<Vec<ast::NodeEnum>> {
    let working_memory =
        reserve(measure.bytes * PARSER_BYTES_PER_BYTE + measure.tokens * PARSER_BYTES_PER_TOKEN);
    let working_memory = working_memory.unwrap_or_else(|stop| stop.unwind());
    let stand_in = measure.has_later_keyword.then(|| StandIn::for_text(text));
    let text = stand_in.as_ref().map_or_else(|| text.to_owned(), |it| it.put_in(text));
    let outcome = Outcome::of(&terminated(&text)?);
    let as_in_15;
    let encoded = match outcome.tree() {
        Ok(encoded) => encoded,
        Err(_) if let Some(tree) = without_json_keywords(&text) => {
            as_in_15 = tree;
            &as_in_15
        }
        Err(mut error) => {
            stand_in.inspect(|it| error.message = error.message.replace(it.name(), LATER_KEYWORD));
            return Err(error);
        }
    };
    drop((working_memory, text));
    let _encoded = reserve(encoded.len()).unwrap_or_else(|stop| stop.unwind());
    guard::check_tree(encoded)?;
    let restored = stand_in.map(|it| it.take_out(encoded));
    let encoded = restored.as_deref().unwrap_or(encoded);
    // The decoder refuses nothing but a string that escapes have made into bad UTF-8.
    let decoded = ast::ParseResult::decode(Interruptible(encoded)).map_err(|_| {
        let message = "invalid byte sequence for encoding \"UTF8\"";
        Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
    })?;
    Ok(decoded.stmts.into_iter().filter_map(|raw| raw.stmt?.node).collect())
}

fn terminated(text: &str) -> Result<CString> {
    CString::new(text).map_err(|_| {
        let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
        Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
    })
}

/// The encoded tree of a text that has some of [`JSON_KEYWORDS`] as names, if it is sound so.
///
/// It is parsed twice, with other initials for those. The trees then differ just where the initials are.
fn without_json_keywords(text: &str) -> Option<Vec<u8>> {
    let names = Lexer::new(text).filter(|token| JSON_KEYWORDS.iter().any(|it| token.is_word(it)));
    let starts = Vec::from_iter(names.map(|it| it.start));
    starts.first()?;
    let parse = |[for_j, for_m]: [&str; 2]| {
        let mut changed = text.to_owned();
        for &at in &starts {
            let is_j = text[at..].starts_with(['j', 'J']);
            changed.replace_range(at..=at, if is_j { for_j } else { for_m });
        }
        Some(Outcome::of(&terminated(&changed).ok()?).tree().ok()?.to_vec())
    };
    let (mut tree, other) = (parse(["q", "w"])?, parse(["z", "z"])?);
    for (byte, _) in tree.iter_mut().zip(other).filter(|it| *it.0 != it.1) {
        *byte = if *byte == b'q' { b'j' } else { b'm' };
    }
    Some(tree)
}

/// A name that the parser is given in place of [`LATER_KEYWORD`]. It is just as long, where quotes
/// would shift every position in the tree. It is a hash of the text, so the text does not have it.
#[derive(Clone, Copy)]
struct StandIn([u8; LATER_KEYWORD.len()]);

impl StandIn {
    fn for_text(text: &str) -> StandIn {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(text);
        let name = format!("_{hash:016x}");
        StandIn(std::array::from_fn(|at| name.as_bytes()[at]))
    }

    fn name(&self) -> &str {
        str::from_utf8(&self.0).expect("it is made of digits and letters")
    }

    fn put_in(&self, text: &str) -> String {
        let mut changed = text.to_owned();
        for token in Lexer::new(text).filter(|token| token.is_word(LATER_KEYWORD)) {
            changed.replace_range(token.start..token.end(), self.name());
        }
        changed
    }

    fn take_out(&self, encoded: &[u8]) -> Vec<u8> {
        let mut restored = encoded.to_vec();
        for (at, _) in encoded.windows(self.0.len()).enumerate().filter(|it| it.1 == self.0) {
            restored[at..][..self.0.len()].copy_from_slice(LATER_KEYWORD.as_bytes());
        }
        restored
    }
}

/// Gives the decoder, which is not ours and makes a tree of a hundred times its input, checkpoints.
struct Interruptible<'a>(&'a [u8]);

impl Buf for Interruptible<'_> {
    fn remaining(&self) -> usize {
        self.0.len()
    }

    fn chunk(&self) -> &[u8] {
        self.0
    }

    fn advance(&mut self, bytes: usize) {
        checkpoint();
        self.0.advance(bytes);
    }
}

/// The library does not pass on the SQLSTATE, so the few that are not 42601 are told by their text.
fn describe(message: &str, position: c_int) -> Error {
    let complaint = message.split(" at or near ").next().unwrap_or(message);
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| complaint.contains(phrase));
    let state = if says(&["stack depth limit", "nested too deeply", "memory exhausted"]) {
        return guard::too_deep();
    } else if says(&["invalid byte sequence"]) {
        SqlState::CHARACTER_NOT_IN_REPERTOIRE
    } else if says(&["not supported", "no longer supported", "implemented", "cannot be marked"]) {
        SqlState::FEATURE_NOT_SUPPORTED
    } else if says(&["precision for type float"]) {
        SqlState::INVALID_PARAMETER_VALUE
    } else if complaint.starts_with("frame ") {
        SqlState::WINDOWING_ERROR
    } else {
        SqlState::SYNTAX_ERROR
    };
    let mut error = Error::new(state, message);
    error.position = u32::try_from(position).ok().filter(|&position| position > 0);
    error
}
