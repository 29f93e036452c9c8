//! Parsing that holds up no neighbour. The parser cannot pause, so a long text gets a thread.

use std::panic::catch_unwind;
use std::sync::Arc;

use rookery_runtime::Env;
use rookery_syntax::{Piece, Statement, parse, parse_script};
use rookery_value::{Error, Result};

/// A few milliseconds of the parser's time.
const INLINE_BYTES_MAX: usize = 16 << 10;

pub async fn statement(env: &dyn Env, text: &str) -> Result<Arc<Statement>> {
    if text.len() <= INLINE_BYTES_MAX { parse(text) } else { aside(env, text, parse).await }
}

pub async fn script<'a>(env: &dyn Env, text: &'a str) -> Result<Vec<Piece<'a>>> {
    if text.len() <= INLINE_BYTES_MAX {
        return parse_script(text);
    }
    let owned = |text: &str| Ok(parse_script(text)?.into_iter().map(Piece::into_owned).collect());
    aside::<Vec<Piece<'static>>>(env, text, owned).await
}

async fn aside<T: Send + 'static>(
    env: &dyn Env,
    text: &str,
    parse: fn(&str) -> Result<T>,
) -> Result<T> {
    let text = text.to_owned();
    let parsed = env.offload(move || catch_unwind(|| parse(&text))).await;
    parsed.unwrap_or_else(|_| Err(Error::internal("the parser met a bug in Rookery")))
}
