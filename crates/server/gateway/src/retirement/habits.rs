//! What a session's traffic shows of its driver and its pool.

use std::hash::BuildHasher;
use std::time::Duration;

use rookery_budget::prefetch::Lines;
use rookery_syntax::{Class, TransactionControl};
use rustc_hash::FxBuildHasher;

use crate::statements::command::is_remote;

/// `SELECT 1` is taken for a pool's check once it has come like one this often in a row, with work between.
const ALTERNATIONS_MIN: u32 = 3;
/// More than this without a check is taken for one checkout only if it came with less pause than the check.
const TRANSACTIONS_PER_CHECKOUT_MAX: u32 = 4;
const STATEMENTS_PER_CHECK_MAX: u32 = 1000;
const ENDINGS_MAX: usize = 32;
/// What follows an answer within this time is taken for more of the same checkout.
const THINKING_MAX: Duration = Duration::from_millis(10);
const PING_OF_PGX: &str = "-- ping";

/// As told by how it names its prepared statements, or by its ping.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Driver {
    Pgx,
    TokioPostgres,
    Other,
}

/// A hash of a statement's text.
#[derive(Clone, Copy, PartialEq, Eq)]
struct TextId(u64);

#[derive(Default)]
pub struct ClientProfile {
    pub driver: Option<Driver>,
    latest: Latest,
    /// How often work has followed a check.
    alternations: u32,
    /// How often in a row such a check had come where a checkout could begin.
    timely_alternations: u32,
    statements_since_check: u32,
    transactions_since_check: u32,
    /// How long the client was silent before this statement, if that was between transactions,
    silence: Option<Duration>,
    /// and the longest before any other since the last check.
    longest_silence: Duration,
    was_check_timely: bool,
    /// Whether the last answer was to a statement, and not only to a Parse.
    has_run: bool,
    /// It rises when a transaction is followed by a pause, and falls twice as far when it is not.
    pauses_lead: i8,
    /// The first and the last statement of the block that is open, or has just been committed.
    block: Option<(TextId, TextId)>,
    /// For each last statement of a block, what has always come next, if it has always been the same.
    endings: Vec<(TextId, Option<TextId>)>,
    committed: Option<(TextId, TextId)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Latest {
    Check,
    Commit,
    #[default]
    Other,
}

pub fn is_check(class: &Class, text: &str) -> bool {
    *class == Class::Empty || text.trim_end_matches(';').eq_ignore_ascii_case("SELECT 1")
}

impl ClientProfile {
    pub fn lines(&self) -> Lines {
        Lines::of(&self.endings[..])
    }

    pub fn note_statement_name(&mut self, name: &str) {
        if self.driver.is_none() && !name.is_empty() {
            self.driver = Some(match name.strip_prefix('s').map(str::parse::<u64>) {
                Some(Ok(_)) => Driver::TokioPostgres,
                _ if name.starts_with("stmtcache_") => Driver::Pgx,
                _ => Driver::Other,
            });
        }
    }

    pub fn note_silence(&mut self, silence: Duration) {
        self.silence = self.silence.max(Some(silence));
        if std::mem::take(&mut self.has_run) {
            let step = if silence > THINKING_MAX { 1 } else { -2 };
            self.pauses_lead = self.pauses_lead.saturating_add(step);
        }
    }

    /// Whether the transaction that has just ended is likely to be the whole of its checkout.
    pub fn is_about_to_pause(&self) -> bool {
        self.has_run && self.mostly_pauses()
    }

    pub fn mostly_pauses(&self) -> bool {
        self.pauses_lead > 0
    }

    /// A pool checks at every checkout, or at each that follows an idle spell. An application's own
    /// probe comes amid its other work.
    fn could_begin_checkout(&self) -> bool {
        self.transactions_since_check <= TRANSACTIONS_PER_CHECKOUT_MAX
            || self.silence > Some(self.longest_silence)
    }

    /// For a statement that has succeeded.
    pub fn note_statement(&mut self, class: &Class, text: &str) {
        if text == PING_OF_PGX {
            self.driver.get_or_insert(Driver::Pgx);
        }
        let latest = match class {
            _ if is_check(class, text) => Latest::Check,
            Class::Transaction(TransactionControl::Commit { .. }) => Latest::Commit,
            _ => Latest::Other,
        };
        if (self.latest, latest) == (Latest::Check, Latest::Other) {
            self.alternations = self.alternations.saturating_add(1);
            self.timely_alternations =
                self.timely_alternations.saturating_add(self.was_check_timely.into());
        }
        if latest == Latest::Check {
            self.was_check_timely = self.could_begin_checkout();
            // At once, or a second probe straight after this one would hide it.
            if !self.was_check_timely {
                self.timely_alternations = 0;
            }
            (self.transactions_since_check, self.longest_silence) = Default::default();
        } else if let Some(silence) = self.silence {
            self.transactions_since_check = self.transactions_since_check.saturating_add(1);
            self.longest_silence = self.longest_silence.max(silence);
        }
        (self.silence, self.has_run) = (None, true);
        self.statements_since_check = match latest {
            Latest::Check => 0,
            _ => self.statements_since_check.saturating_add(1),
        };
        self.latest = latest;
    }

    /// Learns which blocks end a checkout.
    pub fn note_sequence(&mut self, class: &Class, text: &str) {
        match class {
            Class::Transaction(TransactionControl::Begin { .. }) => self.block = None,
            Class::Transaction(TransactionControl::Commit { .. }) => {
                self.committed = self.block.take();
            }
            _ if is_remote(class) => {
                let this = TextId(FxBuildHasher.hash_one(text));
                self.block = Some((self.block.map_or(this, |(first, _)| first), this));
                if let Some((first, last)) = self.committed.take() {
                    self.note_follower(last, Some(this).filter(|&this| this != first));
                }
            }
            _ => {}
        }
    }

    fn note_follower(&mut self, last: TextId, follower: Option<TextId>) {
        let has_room = self.endings.len() < ENDINGS_MAX;
        match self.endings.iter_mut().find(|(ending, _)| *ending == last) {
            Some((_, always)) => *always = follower.filter(|_| follower == *always),
            None if has_room => self.endings.push((last, follower)),
            None => {}
        }
    }

    /// Whether a COMMIT has succeeded since the last call, and nothing after it.
    pub fn take_commit(&mut self) -> bool {
        let has_committed = self.latest == Latest::Commit;
        if has_committed {
            self.latest = Latest::Other;
        }
        has_committed
    }

    /// Whether the block that was just committed is likely to be the last of its checkout. Code that
    /// goes on with the connection sends the same statement next each time, and a pool's next user does not.
    pub fn ends_checkout(&self) -> bool {
        self.committed.is_some_and(|(_, last)| self.endings.contains(&(last, None)))
    }

    pub fn has_ended_a_checkout(&self) -> bool {
        self.endings.iter().any(|(_, always)| always.is_none())
    }

    /// Whether its pool has ever checked it.
    pub fn is_checked(&self) -> bool {
        self.alternations > 0
    }

    /// Whether it does so often enough that a retirement need not wait long for it.
    pub fn is_checked_often(&self) -> bool {
        self.is_checked() && self.statements_since_check < STATEMENTS_PER_CHECK_MAX
    }

    /// An application may well send `SELECT 1` itself, but hardly an empty query.
    pub fn is_pools_check(&self, class: &Class, text: &str) -> bool {
        // Its pool's check is the same as an application's `Ping`, which tries no other connection.
        if self.driver == Some(Driver::Pgx) || text == PING_OF_PGX {
            return false;
        }
        let is_habit =
            || self.timely_alternations >= ALTERNATIONS_MIN && self.could_begin_checkout();
        is_check(class, text) && (*class == Class::Empty || is_habit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a client that sends `SELECT 1` after `idle_ms`, and then so many queries 10 ms apart.
    fn is_taken_for_a_pool(idle_ms: u64, queries: u32) -> bool {
        let (mut habits, idle) = (ClientProfile::default(), Duration::from_millis(idle_ms));
        for _ in 0..10 {
            habits.note_silence(idle);
            habits.note_statement(&Class::Run, "SELECT 1");
            for _ in 0..queries {
                habits.note_silence(Duration::from_millis(10));
                habits.note_statement(&Class::Run, "TABLE t");
            }
        }
        habits.note_silence(idle);
        habits.is_pools_check(&Class::Run, "SELECT 1")
    }

    #[test]
    fn select_1_is_a_pools_check_only_where_a_checkout_could_begin() {
        assert!(is_taken_for_a_pool(1, 2), "a busy pool");
        assert!(is_taken_for_a_pool(500, 40), "long checkouts with pauses between");
        assert!(!is_taken_for_a_pool(10, 40), "a probe amid other work");
    }

    #[test]
    fn two_probes_in_a_row_are_no_pools_check() {
        let mut habits = ClientProfile::default();
        for n in 0..400 {
            let text = if n % 40 < 2 { "SELECT 1" } else { "TABLE t" };
            habits.note_silence(Duration::from_millis(10));
            assert!(!habits.is_pools_check(&Class::Run, text), "at {n}");
            habits.note_statement(&Class::Run, text);
        }
    }
}
