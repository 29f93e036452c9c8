//! One parsed statement.

use std::sync::Arc;

use rookery_budget::Lazy;
use rookery_value::{Error, Result, SqlState};

use crate::cache::{Cache, Footprint};
use crate::classify::classify;
use crate::{Class, ast, grammar, guard};

const CACHE_BYTES_MAX: u64 = 64 << 20;

pub(crate) static STATEMENTS: Lazy<Cache<Statement>> = Lazy::new(|| Cache::new(CACHE_BYTES_MAX));

#[derive(Debug)]
pub struct Statement {
    pub text: Arc<str>,
    pub class: Class,
    /// None for [`Class::Empty`] alone.
    pub tree: Option<ast::NodeEnum>,
    /// The highest `$n` in the text.
    pub parameter_count: usize,
    footprint_bytes: usize,
}

/// Parses a text that holds one statement, or none. Errors are not cached.
pub fn parse(text: &str) -> Result<Arc<Statement>> {
    if let Some(statement) = STATEMENTS.get(text) {
        return Ok(statement);
    }
    let statement = Arc::new(Statement::parse_afresh(text)?);
    STATEMENTS.insert(statement.text.clone(), statement.clone());
    Ok(statement)
}

impl Statement {
    pub(crate) fn parse_afresh(text: &str) -> Result<Statement> {
        let measure = guard::check_text(text)?;
        let mut trees = grammar::parse(text, &measure)?;
        if trees.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        let tree = trees.pop();
        tree.iter().try_for_each(crate::classify::refuse_contradictions)?;
        let class = tree.as_ref().map_or(Class::Empty, |tree| classify(tree, text));
        // A name is two nodes, in vectors with room for four; a keyword is none.
        let footprint_bytes = measure.bytes + measure.tokens * 4 * size_of::<ast::Node>();
        let parameter_count = measure.parameter_count;
        Ok(Statement { text: text.into(), class, tree, parameter_count, footprint_bytes })
    }
}

impl Footprint for Statement {
    fn footprint_bytes(&self) -> usize {
        self.footprint_bytes
    }
}
