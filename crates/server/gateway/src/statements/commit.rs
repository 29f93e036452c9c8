//! Seeing a commit through.
//!
//! A leader may answer a step that was to commit without an error, and leave the transaction open
//! ([`rookery_backend::protocol::Then::Commit`]). So whoever has asked for a commit comes here before
//! saying that it is done.

use rookery_backend::protocol::Work;
use rookery_value::{Error, Result, SqlState};

use crate::outcome::Ending;
use crate::session::Session;

/// A step that is put off has done the deferred work, so the next has nothing to be put off for.
const STEPS_MAX: usize = 4;

/// Shows that nothing of the session's transaction is left uncommitted.
pub struct Committed(());

impl Session {
    /// Commits whatever is open at the leader.
    pub async fn commit(&mut self) -> Result<Committed> {
        let mut steps = 0..STEPS_MAX;
        while self.remote.is_begun() {
            steps.next().ok_or_else(|| {
                let message = "the transaction was rolled back, since its commit kept making work";
                Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            })?;
            Box::pin(self.step(Work::Nothing, Ending::Commit)).await?;
        }
        Ok(Committed(()))
    }
}
