//! SQL text to statements, on PostgreSQL's own grammar.
//!
//! [`parse`] takes one statement, and [`parse_script`] a simple query, which may hold several.
//! On its way a text is measured (`guard`), parsed by PostgreSQL's parser (`grammar`), and given a
//! [`Class`] that tells a gateway what to do with it. Parsing costs more than running a small
//! statement, so results are shared through one bounded cache for the process, and a script's
//! literals are lifted into parameters (`lift`) so that texts which differ only in them are one.
//!
//! This crate knows nothing of tables, types or transactions. A result depends on the text alone.

mod cache;
mod class;
mod classify;
mod grammar;
mod guard;
mod lexer;
mod lift;
mod normalize;
pub mod plpgsql;
mod script;
mod statement;

pub use class::{
    Class, Direction, Discard, Excerpt, Isolation, Setting, TransactionControl, TransactionModes,
};
pub use classify::set as classify_set;
pub use lift::{Literal, LiteralKind};
pub use normalize::{COMPARED_BYTES_MAX, Normalized, as_logged_ddl, normalize};
pub use script::{Piece, parse_script, split, unquoted_body};
pub use statement::{Statement, parse};

/// Drops from the caches what has not been used since the last call. A tree is a hundred times the
/// size of its text, and would otherwise stay in an idle process for good.
pub fn sweep_caches() {
    statement::STATEMENTS.sweep();
    lift::sweep_shapes();
}

/// PostgreSQL's raw parse tree. A `location` in it is a byte offset into [`Statement::text`].
pub mod ast {
    pub use pg_query::NodeEnum;
    pub use pg_query::protobuf::*;
}

/// Whether PostgreSQL takes its transaction's snapshot for this statement, of those that a leader runs.
pub fn takes_snapshot(statement: &str) -> bool {
    let first = lexer::Lexer::new(statement).next();
    !first.is_some_and(|it| {
        ["lock", "notify", "set", "checkpoint"].iter().any(|word| it.is_word(word))
    })
}
