//! A planned move of a leader aborts no transaction, and ends no advisory lock or LISTEN.
//!
//! Other clients cannot tell a move from a fault, and so excuse those errors. These sessions live only while
//! there is no fault, and excuse none. A machine so starved that leaders fail over by themselves fails this too.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::Rng;

use super::Nemesis;
use crate::chaos::KINDS_OPERATED;
use crate::chaos::errors::{Error, Intent};
use crate::chaos::features::advisory_locks::{TRY_LOCK, UNLOCK};
use crate::chaos::laws::expect;
use crate::chaos::operator::Operator;
use crate::chaos::session::Session;

/// Enough for every partition to have some.
const ROWS: i64 = 20;
const COUNT: &str = "SELECT count(*)::text FROM chaos_paused WHERE key = $1";

impl Nemesis<'_> {
    pub(super) async fn move_leaders(&mut self) -> Result<()> {
        let operated = self.operators.iter().take(KINDS_OPERATED);
        let keyed = Vec::from_iter(operated.map(|it| (it, self.dice.random::<u32>())));
        let moves = keyed.into_iter().map(async |(operator, key)| {
            move_under_sessions(operator, key).await.context(operator.tenant.name.clone())
        });
        try_join_all(moves).await.map(drop)
    }
}

/// `key` is of the advisory lock, and of the rows that are written.
async fn move_under_sessions(operator: &Operator<'_>, key: u32) -> Result<()> {
    let _hands_off = operator.settle().await?;
    let mut sessions = [0, 1, 2, 3, 4].map(|at| {
        let door = (key as usize + at) % operator.tenant.doors.len();
        Session::steady(operator.tenant, door, key.into())
    });
    for session in &mut sessions {
        session.insist("reach every partition", get_ready).await?;
    }
    let ([writer, reader, holder, rival, listener], key) = (&mut sessions, key.into());
    listener.query("LISTEN chaos_paused", &[]).await?;
    expect(holder, TRY_LOCK, &[key], 1).await?;
    reader.begin().await?;
    expect(reader, COUNT, &[key], 0).await?;
    writer.begin().await?;
    let insert = "INSERT INTO chaos_paused SELECT n, $1 FROM generate_series(1, $2) AS n";
    writer.query(insert, &[key, ROWS]).await?;
    writer.query("SELECT pg_notify('chaos_paused', $1::text)::text", &[key]).await?;

    operator.move_every_leader().await?;

    expect(writer, COUNT, &[key], ROWS).await.context("a paused writer was aborted")?;
    writer.commit().await.context("a paused writer could not commit")?;
    expect(reader, COUNT, &[key], 0).await.context("a paused reader was aborted")?;
    expect(rival, COUNT, &[key], ROWS).await?;
    expect(rival, TRY_LOCK, &[key], 0).await?;
    expect(holder, UNLOCK, &[key], 1).await.context("an advisory lock was ended")?;
    let heard = listener.notification().await.context("a LISTEN was ended")?;
    ensure!(heard == key.to_string(), "a listener heard {heard:?}, and not {key}");
    operator.tenant.logbook.count_effect("paused sessions outlived the moves of their leaders");
    Ok(())
}

async fn get_ready(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    let create = "CREATE TABLE IF NOT EXISTS chaos_paused (n bigint PRIMARY KEY, key bigint)";
    session.query(create, &[]).await?;
    session.query("DELETE FROM chaos_paused", &[]).await.map(drop)
}
