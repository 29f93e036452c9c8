//! After the faults: every address must serve, every outcome must be known, and every round's
//! record must be one that a correct database could have given. All replicas must be alike.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rookery_checker::{Answer, Attempt, Counter, Status, Step, integrity};

use super::errors::{Error, Intent};
use super::laws;
use super::lists::Recorder;
use super::logbook::Logbook;
use super::round::{Round, SharedRound};
use super::session::Session;
use super::tenant::Tenant;
use crate::local::LocalCluster;

/// An hour, less what one round's audit may take.
const OUTCOMES_KEPT: Duration = Duration::from_secs(55 * 60);
/// Of a round's ids and idempotency keys, besides all the ids whose commits failed.
const SAMPLE: usize = 8;

/// Returns how many rounds there were. One that fails is written to `records`.
pub async fn audit(tenant: &Arc<Tenant>, records: &Path) -> Result<usize> {
    let session_at = |door| Session::steady(tenant, door, 0);
    let mut sessions: Vec<Session> = (0..tenant.doors.len()).map(session_at).collect();
    for session in &mut sessions {
        session.insist("rewrite every row", laws::audit).await?;
    }
    sessions[0].insist("check every index and constraint", check_integrity).await?;
    let (mut count, mut drawn) = (0, BTreeSet::new());
    for (opened, round) in tenant.rounds.drain() {
        complete(&mut sessions[count % tenant.doors.len()], opened, &round).await?;
        count += 1;
        let round = round.lock();
        let repeated = draws(&round).find(|&draw| !drawn.insert(draw));
        let repeated = repeated.map(|(counter, number)| format!("{counter:?} gave {number} twice"));
        if let Some(finding) = tokio::task::block_in_place(|| verdict(&round)).or(repeated) {
            let path = records.join(format!("{}-round-{}.json", tenant.name, round.number));
            tenant.wrong(format_args!("{finding}\n  the record is {}", path.display()));
            std::fs::create_dir_all(records)?;
            std::fs::write(&path, serde_json::to_vec(&*round)?).context("keep the record")?;
        }
    }
    Ok(count)
}

async fn check_integrity(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Read, &[]).await?;
    for check in session.query(integrity::CHECKS, &[]).await?.into_iter().flatten().flatten() {
        laws::expect(session, &check, &[], 0).await?;
        session.tenant.logbook.count_effect("an index or a constraint was checked");
    }
    Ok(())
}

/// The alerts are read first, since a check that finds nothing clears them.
pub async fn compare_replicas(cluster: &LocalCluster, logbook: &Logbook) -> Result<()> {
    let status = cluster.status().await?;
    let fleet = cluster.operate(&status, "fleet status").await?;
    let alerts = fleet["alerts"].as_array().context("no alerts are shown")?.iter();
    for alert in alerts.filter_map(|it| it.as_str()).filter(|it| it.contains("When copies differ"))
    {
        logbook.wrong(alert);
    }
    let compared = cluster.operate(&status, "fleet verify").await?;
    logbook.note(format_args!("the replicas are alike: {compared}"));
    Ok(())
}

/// Adds to the record what the database says in the end. The rows are read last, so that they are
/// the truth even about a commit that the network has delayed until now.
async fn complete(session: &mut Session, opened: Instant, round: &SharedRound) -> Result<()> {
    round.lock().history.outcomes_may_expire = opened.elapsed() > OUTCOMES_KEPT;
    let (questions, keys, everything) = {
        let round = round.lock();
        (questions(&round), committed_keys(&round), round.scan_of_everything())
    };
    for question in questions {
        let ask =
            async |session: &mut Session| match Recorder::alone(session, round, question.clone())
                .await?
            {
                Answer::Status(Status::InProgress) => {
                    Err(Error::Told { code: String::new(), message: "it is in progress".into() })
                }
                _ => Ok(()),
            };
        session.insist(&format!("settle {question:?}"), ask).await?;
    }
    for key in keys {
        let repeat = async |session: &mut Session| match commit_with_key(session, round, key).await
        {
            Err(error) if error.is("RK001") => Ok(()),
            outcome => outcome,
        };
        session.insist("repeat an idempotency key", repeat).await?;
    }
    let read = async |session: &mut Session| {
        let mut recorder = Recorder::begin(session, round, Intent::Read).await?;
        recorder.step(everything.clone()).await?;
        recorder.step(Step::CountWitnesses).await?;
        recorder.commit().await
    };
    session.insist("read a round's rows", read).await
}

async fn commit_with_key(
    session: &mut Session,
    round: &SharedRound,
    key: u32,
) -> Result<(), Error> {
    let mut recorder = Recorder::begin(session, round, Intent::Write).await?;
    recorder.step(Step::ClaimIdempotencyKey(key)).await?;
    recorder.witness(1, 0).await?;
    recorder.commit().await
}

fn is_acknowledged(attempt: &Attempt) -> bool {
    matches!(attempt.outcome, Some((_, Ok(()))))
}

fn questions(round: &Round) -> Vec<Step> {
    let stride = round.ids.len().div_ceil(SAMPLE);
    let is_asked = |at: usize, attempt: &Attempt| {
        at.is_multiple_of(stride) || (attempt.commit_sent.is_some() && !is_acknowledged(attempt))
    };
    let ids = round.ids.iter().enumerate();
    ids.filter(|&(at, &(attempt, _))| is_asked(at, &round.history.attempts[attempt]))
        .map(|(_, &(attempt, id))| Step::AskStatus { attempt, id })
        .collect()
}

fn committed_keys(round: &Round) -> BTreeSet<u32> {
    let committed = round.history.attempts.iter().filter(|attempt| is_acknowledged(attempt));
    let keys = committed.filter_map(|attempt| match attempt.exchanges.first()?.step {
        Step::ClaimIdempotencyKey(key) => Some(key),
        _ => None,
    });
    keys.take(SAMPLE).collect()
}

fn draws(round: &Round) -> impl Iterator<Item = (Counter, u64)> {
    let exchanges = round.history.attempts.iter().flat_map(|attempt| &attempt.exchanges);
    exchanges.filter_map(|exchange| match (&exchange.step, &exchange.answer) {
        (&Step::Draw(counter), &Some((_, Answer::Number(number)))) => Some((counter, number)),
        _ => None,
    })
}

fn verdict(round: &Round) -> Option<String> {
    let anomaly = round.history.check().err()?;
    let origins = anomaly.attempts.iter().map(|&id| format!("\n  #{id}: {}", round.origins[id]));
    Some(round.history.explain(&anomaly) + &origins.collect::<String>())
}
