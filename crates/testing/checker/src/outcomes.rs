//! What clients were told of outcomes, ids and keys, against what was applied.

use std::collections::{BTreeMap, BTreeSet};

use super::AnomalyKind::*;
use super::replay::Effects;
use super::{
    Anomaly, Answer, Attempt, AttemptId, Counter, Failure, History, Mark, Status, Step, Tick,
};

#[derive(Clone, Copy)]
pub(super) struct Fate {
    pub applied: bool,
    /// From then on, every new transaction must come after it. None if its client never found out.
    pub settled: Option<Tick>,
}

/// Something that a client was told about a transaction.
struct Claim {
    status: Status,
    asked: Tick,
    told: Tick,
    to: AttemptId,
}

pub(super) fn check(history: &History, effects: &[Effects]) -> Result<Vec<Fate>, Anomaly> {
    let (witnesses, seen, claims) = (witnesses(history), marks_seen(effects), claims(history));
    let mut fates = Vec::new();
    for (id, attempt) in history.attempts.iter().enumerate() {
        let mut marks = effects[id].writes.values().flat_map(|change| change.marks()).peekable();
        let found = witnesses.get(&id).copied().unwrap_or(0);
        let applied = match witness_rows(attempt) {
            Some(rows) if found != 0 && found != rows => {
                return TornCommit
                    .among(&[id], format!("{found} of its {rows} witnesses are there"));
            }
            Some(_) => Some(found != 0),
            // Only a statement that commits by itself writes without a witness.
            None if attempt.commit_sent.is_some() && marks.peek().is_some() => {
                Some(marks.any(|mark| seen.contains(&mark)))
            }
            None => None,
        };
        check_claims(history, id, applied, &claims[id])?;
        let applied = applied == Some(true);
        let settled = if applied {
            let committed = claims[id].iter().filter(|claim| claim.status == Status::Committed);
            committed.map(|claim| claim.told).min()
        } else {
            attempt.answered().last().map(|(_, tick, _)| tick)
        };
        fates.push(Fate { applied, settled });
    }
    check_idempotency_keys(history, &fates)?;
    check_counters(history)?;
    Ok(fates)
}

fn witness_rows(attempt: &Attempt) -> Option<usize> {
    attempt.exchanges.iter().find_map(|exchange| match exchange.step {
        Step::Witness { rows, .. } => Some(rows),
        _ => None,
    })
}

/// How many witness rows each transaction has at the end.
fn witnesses(history: &History) -> BTreeMap<AttemptId, usize> {
    let mut latest = BTreeMap::new();
    for attempt in &history.attempts {
        for (_, _, answer) in attempt.answered() {
            if let Answer::Witnesses(counts) = answer {
                latest.insert(attempt.tenant, counts);
            }
        }
    }
    latest.into_values().flatten().copied().collect()
}

fn marks_seen(effects: &[Effects]) -> BTreeSet<Mark> {
    let rows =
        effects.iter().flat_map(|effects| &effects.reads).filter_map(|(_, row)| row.as_ref());
    let mut seen = BTreeSet::new();
    for row in rows {
        seen.insert(row.birth);
        seen.extend(row.lists.iter().flatten().flatten());
    }
    seen
}

fn claims(history: &History) -> Vec<Vec<Claim>> {
    let mut claims: Vec<Vec<Claim>> = history.attempts.iter().map(|_| Vec::new()).collect();
    for (to, attempt) in history.attempts.iter().enumerate() {
        for (exchange, told, answer) in attempt.answered() {
            if let (Step::AskStatus { attempt, .. }, &Answer::Status(status)) =
                (&exchange.step, answer)
            {
                claims[*attempt].push(Claim { status, asked: exchange.sent, told, to });
            }
        }
        let (told, status) = match attempt.outcome {
            None | Some((_, Err(Failure::Unknown))) => continue,
            Some((told, Ok(()))) => (told, Status::Committed),
            Some((told, Err(_))) => (told, Status::Aborted),
        };
        claims[to].push(Claim { status, asked: told, told, to });
    }
    claims
}

/// `applied` is None for a transaction that left nothing to tell by.
fn check_claims(
    history: &History,
    id: AttemptId,
    applied: Option<bool>,
    claims: &[Claim],
) -> Result<(), Anomaly> {
    let commit_sent = history.attempts[id].commit_sent;
    if applied == Some(true) && commit_sent.is_none() {
        return AppliedAfterAll.among(&[id], "its commit was never sent");
    }
    for claim in claims {
        let involved = &[id, claim.to][..if id == claim.to { 1 } else { 2 }];
        let is_final = |earlier: &&Claim| match earlier.status {
            // A leader may hear that a client gave up later than others hear it from that client.
            Status::Aborted if earlier.to == id => claim.status == Status::Committed,
            Status::Committed | Status::Aborted => earlier.told < claim.asked,
            Status::InProgress | Status::Expired => false,
        };
        match (claim.status, applied) {
            (Status::Committed, Some(false)) => {
                return LostWrite.among(involved, "it was said to be committed, and is not there");
            }
            (Status::Aborted, Some(true)) => {
                return AppliedAfterAll
                    .among(involved, "it was said not to be applied, and is there");
            }
            (Status::Committed, _) if commit_sent.is_none_or(|sent| claim.told < sent) => {
                return WrongStatus.among(involved, "it was committed before its commit was sent");
            }
            (Status::Expired, _) if history.outcomes_may_expire => {}
            (Status::Expired, _) => {
                return WrongStatus.among(involved, "it expired within the hour");
            }
            (status, _) => {
                if let Some(other) = claims.iter().filter(is_final).find(|it| it.status != status) {
                    let detail = format!("it was {:?}, and then {status:?}", other.status);
                    return WrongStatus.among(&[id, other.to, claim.to], detail);
                }
            }
        }
    }
    Ok(())
}

fn check_idempotency_keys(history: &History, fates: &[Fate]) -> Result<(), Anomaly> {
    let key_of = |attempt: &Attempt| {
        attempt.exchanges.iter().find_map(|exchange| match exchange.step {
            Step::ClaimIdempotencyKey(key) => Some((attempt.tenant, key)),
            _ => None,
        })
    };
    let mut winners = BTreeMap::new();
    for (id, attempt) in history.attempts.iter().enumerate().filter(|&(id, _)| fates[id].applied) {
        if let Some(rival) = key_of(attempt).and_then(|key| winners.insert(key, id)) {
            return IdempotencyKey.among(&[rival, id], "both committed with one key");
        }
    }
    for (id, attempt) in history.attempts.iter().enumerate() {
        if let Some((told, Err(Failure::AlreadyCommitted))) = attempt.outcome {
            let winner = key_of(attempt).and_then(|key| winners.get(&key));
            let sent = winner.and_then(|&winner| history.attempts[winner].commit_sent);
            if sent.is_none_or(|sent| told < sent) {
                return IdempotencyKey.among(&[id], "no transaction had committed with its key");
            }
        }
    }
    Ok(())
}

fn check_counters(history: &History) -> Result<(), Anomaly> {
    let mut draws = Vec::new();
    for (id, attempt) in history.attempts.iter().enumerate() {
        for (exchange, told, answer) in attempt.answered() {
            if let (Step::Draw(counter), Answer::Number(number)) = (&exchange.step, answer) {
                draws.push(((attempt.tenant, *counter), *number, id, told));
            }
        }
    }
    draws.sort();
    for draws in draws.chunk_by(|one, other| one.0 == other.0) {
        let mut latest_started = draws[0].2;
        for pair in draws.windows(2) {
            let [(_, lower, earlier, _), ((_, counter), number, id, told)] = *pair else {
                continue;
            };
            latest_started = latest_started.max(earlier);
            if lower == number {
                return RepeatedNumber
                    .among(&[earlier, id], format!("{counter:?} gave {number} twice"));
            }
            let grows = match counter {
                Counter::Sequence => true,
                Counter::UniqueId => !history.unique_ids_may_fall,
                Counter::TransactionId => false,
            };
            if grows && told < history.attempts[latest_started].started {
                let detail = format!("{counter:?} gave {number}, and later less");
                return FallingNumber.among(&[id, latest_started], detail);
            }
        }
    }
    Ok(())
}
