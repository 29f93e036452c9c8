//! Tickets: the names under which commits record their outcome.
//!
//! A partition keeps one receipt for each lane, so the receipts of a gateway are as many as the
//! commits that it ever had in flight at once, however many it has made.
//!
//! A leader may ask for consent before it commits under a ticket (`backend/src/consent.rs`).

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_backend::protocol::{Reply, TxnOutcome, Work};
use rookery_backend::resend::{is_among, words};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Caller, NodeId, Service, UnixMicros, format};
use rookery_transaction::CommitToken;

use crate::WasReset;

/// A lane that its last commit may still have locked rests until this many more have joined it.
const RESTING_MAX: usize = 64;
/// With one of these, even a statement that begins with SELECT writes.
const WRITING_WORDS: [&str; 4] = ["into", "txid_current", "pg_current_xact_id", "set_config"];
/// And with one of these, so does one that can hold another statement.
const CHANGES: [&str; 6] = ["insert", "update", "delete", "merge", "create", "stdin"];

pub struct Lanes {
    gateway: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// At most one for each connection. The newest is taken first, so that few lanes are used.
    free: Vec<u32>,
    resting: VecDeque<u32>,
    opened: u32,
    sequence: u64,
    /// By lane. At most one for each connection.
    unsettled: BTreeMap<u32, (CommitToken, Consent, Option<WasReset>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Consent {
    /// As far as this node has heard.
    Needless,
    Needed,
    Given,
    Refused,
}

impl State {
    /// Says whether the ticket is unsettled, and its consent was one of `from`.
    fn change_consent(&mut self, ticket: CommitToken, from: &[Consent], to: Consent) -> bool {
        let entry = self.unsettled.get_mut(&ticket.lane);
        let entry =
            entry.filter(|(issued, consent, _)| *issued == ticket && from.contains(consent));
        entry.map(|(_, consent, _)| *consent = to).is_some()
    }
}

impl Lanes {
    pub fn new(gateway: u64) -> Lanes {
        Lanes { gateway, state: Mutex::default() }
    }

    pub fn issue(
        &self,
        now: UnixMicros,
        needs_consent: bool,
        was_reset: Option<WasReset>,
    ) -> CommitToken {
        let mut state = self.state.lock();
        let lane = state.free.pop().unwrap_or_else(|| {
            state.opened = state.opened.wrapping_add(1);
            state.opened
        });
        state.sequence += 1;
        let ticket =
            CommitToken { gateway: self.gateway, lane, sequence: state.sequence, issued: now };
        let consent = if needs_consent { Consent::Needed } else { Consent::Needless };
        let rival = rookery_budget::uncharged(|| {
            state.unsettled.insert(lane, (ticket, consent, was_reset))
        });
        // Under the lock, a breach would end the node.
        drop(state);
        assert!(rival.is_none(), "O3: a lane is used while its last outcome is open");
        ticket
    }

    /// Says whether it was in time, so that nothing has committed under the ticket, or ever will.
    pub fn refuse_consent(&self, ticket: CommitToken) -> bool {
        self.state.lock().change_consent(ticket, &[Consent::Needed], Consent::Refused)
    }

    /// Frees a ticket's lane. It is never used again if the outcome is not known, or if a commit that
    /// failed may keep it locked throughout an outage.
    pub fn settle(&self, ticket: CommitToken, reply: &Reply) {
        let State { free, resting, unsettled, .. } = &mut *self.state.lock();
        unsettled.remove(&ticket.lane);
        match (reply.fate, reply.effects.lingers) {
            (TxnOutcome::Unknown, _) => {}
            (_, true) if reply.result.is_err() => {}
            (_, true) => {
                resting.push_back(ticket.lane);
                free.extend(resting.drain(..resting.len().saturating_sub(RESTING_MAX)));
            }
            (_, false) => free.push(ticket.lane),
        }
    }
}

impl Service for Lanes {
    /// The request may overtake the notice that it would come.
    fn answer(&self, _caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let open = [Consent::Needless, Consent::Needed];
            let give = |ticket: CommitToken| {
                let entry = self.state.lock().unsettled.get(&ticket.lane).cloned();
                !entry.and_then(|it| it.2).is_some_and(|was_reset| was_reset())
                    && self.state.lock().change_consent(ticket, &open, Consent::Given)
            };
            format::encode(&format::decode(&request).is_ok_and(give)).into()
        })
    }

    fn receive(&self, _from: NodeId, notice: Bytes) {
        if let Ok(ticket) = format::decode(&notice) {
            self.state.lock().change_consent(ticket, &[Consent::Needless], Consent::Needed);
        }
    }
}

/// A guess. A transaction that writes after all, say through a view, takes another step to commit.
pub fn seems_to_write(work: &Work<'_>) -> bool {
    match work {
        Work::Execute(query, _) | Work::Open(query, _) => !seems_a_query(query.text),
        Work::Nothing
        | Work::Describe { .. }
        | Work::Fetch(_)
        | Work::Continue
        | Work::SnapshotForSlot
        | Work::ImportSnapshot(_) => false,
        Work::Inherit(_)
        | Work::Adopt(_)
        | Work::Copy { .. }
        | Work::ClaimIdempotencyKey(_)
        | Work::DdlContinuation(..) => true,
    }
}

/// Hashes of a session's latest queries that wrote after all, as `SELECT place_order($1)` does.
#[derive(Default)]
pub struct WritingQueries(Vec<u64>);

impl WritingQueries {
    const MAX: usize = 32;

    fn hash(work: &Work<'_>) -> Option<u64> {
        let Work::Execute(query, _) = work else { return None };
        Some(std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, query.text))
    }

    pub fn has(&self, work: &Work<'_>) -> bool {
        !self.0.is_empty() && Self::hash(work).is_some_and(|it| self.0.contains(&it))
    }

    pub fn note(&mut self, work: &Work<'_>) {
        self.0.truncate(Self::MAX - 1);
        self.0.splice(..0, Self::hash(work));
    }
}

fn seems_a_query(text: &str) -> bool {
    let mut words = words(without_preamble(text));
    let first = words.next().unwrap_or_default();
    let may_nest_changes = is_among(first, &["with", "explain", "copy"]);
    let writes =
        |word| is_among(word, &WRITING_WORDS) || may_nest_changes && is_among(word, &CHANGES);
    (may_nest_changes || is_among(first, &["select", "values", "table"])) && !words.any(writes)
}

/// Skips the comments and parentheses before a statement's first word.
fn without_preamble(mut text: &str) -> &str {
    loop {
        text = text.trim_start_matches(|it: char| it.is_whitespace() || it == '(');
        let skip = |(open, close)| Some(text.strip_prefix(open)?.split_once(close)?.1);
        match [("/*", "*/"), ("--", "\n")].into_iter().find_map(skip) {
            Some(rest) => text = rest,
            None => return text,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn consent_is_either_given_or_refused_whatever_the_order_of_messages() {
        let lanes = Lanes::new(1);
        let notify = |ticket| lanes.receive(NodeId(1), format::encode(&ticket).into());
        let ask = |ticket: CommitToken| {
            let caller = Caller { node: NodeId(1), link: Default::default() };
            let answer = lanes.answer(caller, format::encode(&ticket).into());
            format::decode::<bool>(&answer.now_or_never().unwrap()).unwrap()
        };
        let [unheard, overtaken, late] = [(); 3].map(|()| lanes.issue(UnixMicros(0), false, None));
        assert!(!lanes.refuse_consent(unheard));
        assert!(ask(overtaken));
        notify(overtaken);
        assert!(!lanes.refuse_consent(overtaken));
        notify(late);
        assert!(lanes.refuse_consent(late) && !ask(late));

        lanes.settle(late, &Reply::failure(rookery_value::Error::internal("")));
        let next = lanes.issue(UnixMicros(0), false, None);
        notify(late);
        assert!(next.lane == late.lane && !ask(late) && !lanes.refuse_consent(next));

        let reset = lanes.issue(UnixMicros(0), true, Some(std::sync::Arc::new(|| true)));
        assert!(!ask(reset) && lanes.refuse_consent(reset));
    }

    #[test]
    fn queries_are_told_from_writes() {
        for text in [
            "select 1",
            " /* a */ -- b\n (SELECT updated FROM t FOR UPDATE)",
            "WITH a AS (VALUES (1)) TABLE a",
            "COPY t TO STDOUT",
        ] {
            assert!(seems_a_query(text), "{text}");
        }
        for text in [
            "/* select */ UPDATE t SET v = 1",
            "WITH a AS (DELETE FROM t RETURNING *) TABLE a",
            "SELECT * INTO u FROM t",
            "SELECT txid_current()",
            "COPY t FROM STDIN",
        ] {
            assert!(!seems_a_query(text), "{text}");
        }
    }
}
