//! Steps that a gateway sends again by itself.
//!
//! A statement that was running when its leader was lost may be what killed that leader, by a fault
//! that no budget caught. If it killed the next one too, the majority would be gone. So it is sent
//! again only once, and only to do little.
//!
//! What no rollback undoes, such as `setval`, must not be done twice. A gateway that loses a reply
//! cannot know whether it was, so it is done only in a step that the gateway has promised to send once.

use std::task::Poll;
use std::time::Duration;

use rookery_budget::{Budget, Stop};
use rookery_runtime::Env;
use rookery_value::{AbortCause, Error, ErrorKind};

use crate::protocol::{Arguments, Work};

const LASTING_FUNCTIONS: [&str; 3] = ["setval", "pg_cancel_backend", "pg_terminate_backend"];

const MEMORY_BYTES_MAX: u64 = 16 << 20;
/// Of holding a thread. Waiting for locks or the disk is free.
const TIME_MAX: Duration = Duration::from_millis(500);

/// What is left of it, until the statement has sent its last batch.
pub(crate) struct Resent {
    time_left: Duration,
}

impl Resent {
    pub fn new() -> Resent {
        Resent { time_left: TIME_MAX }
    }

    /// Runs one poll of the step.
    pub fn limit<T>(
        &mut self,
        env: &dyn Env,
        budget: &Budget,
        poll: &mut dyn FnMut() -> Poll<Result<T, Stop>>,
    ) -> Poll<Result<T, Stop>> {
        let began = env.now();
        budget.limit_memory(Some(MEMORY_BYTES_MAX));
        budget.limit_time(Some((began + self.time_left).0));
        let progress = poll();
        budget.limit_memory(None);
        budget.limit_time(None);
        self.time_left = self.time_left.saturating_sub(env.running_time(env.now() - began));
        match progress {
            Poll::Pending if self.time_left.is_zero() => Poll::Ready(Err(Stop::TooLong)),
            progress => progress,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repetition {
    /// If its reply is lost, the step will be sent again.
    Unasked,
    /// Only if its reply allows it.
    IfAllowed,
    /// It has done what no rollback undoes.
    Barred,
}

impl Repetition {
    pub fn bar(&mut self) -> Result<(), Error> {
        if *self == Repetition::Unasked {
            let message = "the statement was not run, since it could have been run twice";
            return Err(
                Error::aborted(AbortCause::Failover, message).with_kind(ErrorKind::SendOnce)
            );
        }
        *self = Repetition::Barred;
        Ok(())
    }
}

/// For guessing at what a statement does. Every step's text passes here, so it is not decoded.
#[inline]
pub fn words(text: &str) -> impl Iterator<Item = &[u8]> {
    text.as_bytes().split(|it| !it.is_ascii_alphabetic() && *it != b'_')
}

#[inline]
pub fn is_among(word: &[u8], all: &[&str]) -> bool {
    all.iter().any(|it| word.len() == it.len() && word.eq_ignore_ascii_case(it.as_bytes()))
}

/// A guess, which saves a round trip. A view or a default can hide a call.
pub fn seems_lasting(work: &Work<'_>) -> bool {
    let Work::Execute(query, _) = work else { return false };
    let names = |text: &str| words(text).any(|word| is_among(word, &LASTING_FUNCTIONS));
    names(query.text) || matches!(query.arguments.bare(), Arguments::Selected(text) if names(text))
}

/// For a step that its leader has given up while it waited.
pub(crate) fn lost(error: rookery_kv::Error) -> Error {
    let error = rookery_sql::kv_error(error);
    let has_moved = error.abort_cause() == Some(AbortCause::Move);
    if has_moved { error.with_kind(ErrorKind::Requeue) } else { error }
}

pub(crate) fn too_large() -> Error {
    let message = "the statement was lost in a failover, and is too large to be run again unasked";
    Error::aborted(AbortCause::Failover, message).with_routine("resent_statement")
}
