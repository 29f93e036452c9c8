//! Whether a session is still in the hands of the call that it has answered (RETIRE-9).
//!
//! asyncpg's pool *resets* a connection as it takes it back, and if that fails, so does the call. It drops a connection
//! that it finds closed. But if it lends one that has just been sent a FATAL, it loses that place in the pool for good.

use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rookery_backend::resend::{is_among, words};
use rookery_runtime::Env;

/// A reset that has not come by then is not waited for.
const RESET_PATIENCE: Duration = Duration::from_millis(500);
/// After so many answers without a write or a reset, a query may fail in place of a write.
const READS_MAX: u8 = 8;

#[derive(Default)]
pub struct Checkout {
    resets: bool,
    is_asyncpg: bool,
    /// The query in hand is a reset.
    is_ending: bool,
    is_returned: bool,
    /// The last answer was to anything else.
    is_lent: bool,
    /// From its first write on. One that has gone on from there without a reset has shown that it makes none.
    answers: u8,
    reads: u8,
    patience: Option<BoxFuture<'static, ()>>,
}

impl Checkout {
    pub fn note_statement_name(&mut self, name: &str) {
        self.is_asyncpg |= name.starts_with("__asyncpg_");
        self.resets |= self.is_asyncpg;
    }

    pub fn note_message(&mut self) {
        self.is_returned = false;
    }

    pub fn note_query(&mut self, script: &str) {
        let end = &script[script.floor_char_boundary(script.len().saturating_sub(16))..];
        let mut words = words(end).filter(|it| !it.is_empty());
        self.is_ending = words.any(|it| is_among(it, &["reset", "discard"]))
            && words.next().is_some_and(|it| is_among(it, &["all"]));
        self.resets |= self.is_ending;
        self.is_asyncpg |= end.ends_with("*;\nRESET ALL;");
    }

    pub fn note_answer(&mut self, may_have_committed: bool) {
        self.is_returned = std::mem::take(&mut self.is_ending);
        self.is_lent = !self.is_returned;
        self.answers = self.answers.saturating_add((may_have_committed || self.answers > 0).into());
        let has_read = self.is_lent && !may_have_committed;
        self.reads = if has_read { self.reads.saturating_add(1) } else { 0 };
    }

    /// Whether the last answer was to a reset, so that the pool has the connection back.
    pub fn is_returned(&self) -> bool {
        self.is_returned
    }

    /// Whether the connection is best closed without a word.
    pub fn wants_silence(&self) -> bool {
        self.is_returned && self.is_asyncpg
    }

    /// Whether a reset may be about to follow.
    pub fn may_be_open(&self) -> bool {
        if self.resets { self.is_lent } else { self.answers == 1 }
    }

    /// The same, unless the query in hand is that reset.
    pub fn goes_on(&self) -> bool {
        self.may_be_open() && !self.is_ending
    }

    pub fn only_reads(&self) -> bool {
        self.reads >= READS_MAX
    }

    /// For a session that must end soon. Its patience runs from the first call.
    pub fn poll_over(&mut self, env: &dyn Env, context: &mut Context<'_>) -> Poll<()> {
        if !self.may_be_open() {
            return Poll::Ready(());
        }
        self.patience.get_or_insert_with(|| env.sleep(RESET_PATIENCE)).poll_unpin(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_followed_by_a_reset_until_the_client_has_shown_otherwise() {
        let (mut plain, mut pooled) = (Checkout::default(), Checkout::default());
        let answer = |it: &mut Checkout, query, may_have_committed| {
            it.note_query(query);
            it.note_answer(may_have_committed);
            it.may_be_open()
        };
        assert!(!answer(&mut plain, "TABLE t", false));
        assert!(answer(&mut plain, "DELETE FROM t", true));
        assert!(!answer(&mut plain, "TABLE t", false));
        assert!(!answer(&mut plain, "DELETE FROM t", true));
        assert!(answer(&mut pooled, "DELETE FROM t", true));
        assert!(!answer(&mut pooled, "UNLISTEN *;\nRESET ALL;", true));
        assert!((0..300).all(|_| answer(&mut pooled, "DELETE FROM t", true)));
        assert!(!pooled.only_reads());
        assert!((0..READS_MAX).all(|_| answer(&mut pooled, "TABLE t", false)));
        assert!(pooled.only_reads());
    }
}
