//! Tables as an ORM makes them, with serial keys that say nothing of where a row lives.
//!
//! Every *flock* has an id of its own and exactly two *chicks*. Flocks are born with ids from the
//! sequence and with ids that it is just about to give, move from cliff to cliff, and die.

use std::sync::atomic::Ordering::Relaxed;

use super::errors::{Error, Intent};
use super::laws::{expect, only_number};
use super::session::Session;

const CLIFFS: i64 = 8;
/// About this many of the latest ids are in use.
const FLOCKS: i64 = 20;

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_chicks, chaos_flocks",
    "CREATE TABLE chaos_flocks (id bigserial PRIMARY KEY, cliff bigint NOT NULL)",
    "CREATE TABLE chaos_chicks (
        id bigserial PRIMARY KEY, flock bigint NOT NULL REFERENCES chaos_flocks ON DELETE CASCADE)",
    "CREATE INDEX ON chaos_chicks (flock)",
];

/// It counts what is wrong.
pub const CENSUS: &str = "SELECT (count(*) - count(DISTINCT id + 0) \
    + abs(2 * count(*) - (SELECT count(DISTINCT id + 0) FROM chaos_chicks)))::text FROM chaos_flocks";

/// Begins a transaction, and leaves it open.
pub async fn improvise(session: &mut Session) -> Result<(), Error> {
    let recent = session.tenant.latest_flock.load(Relaxed) - session.below(FLOCKS);
    let cliff = session.below(CLIFFS);
    session.intend(Intent::Write, &["23505"]).await?;
    session.begin().await?;
    let birth = match session.below(8) {
        0..2 => "INSERT INTO chaos_flocks (cliff) VALUES ($1) RETURNING id::text",
        2 => "INSERT INTO chaos_flocks VALUES ($2, $1) RETURNING id::text",
        3 => {
            session
                .query("UPDATE chaos_flocks SET cliff = $1 WHERE id = $2", &[cliff, recent])
                .await?;
            return count_chicks(session, recent).await;
        }
        4 => {
            let cull = "DELETE FROM chaos_flocks WHERE id < $1";
            return session.query(cull, &[recent - FLOCKS]).await.map(drop);
        }
        _ => return count_chicks(session, recent).await,
    };
    let ahead = session.tenant.latest_flock.load(Relaxed) + session.below(4);
    let id = only_number(&session.query(birth, &[cliff, ahead]).await?).unwrap_or(-1);
    if !birth.contains("$2") {
        session.tenant.latest_flock.store(id, Relaxed);
    }
    session.query("INSERT INTO chaos_chicks (flock) VALUES ($1), ($1)", &[id]).await?;
    count_chicks(session, id).await
}

async fn count_chicks(session: &mut Session, flock: i64) -> Result<(), Error> {
    let flocks = "SELECT count(*)::text FROM chaos_flocks WHERE id = $1";
    let flocks = only_number(&session.query(flocks, &[flock]).await?).unwrap_or(-1);
    let chicks = "SELECT count(*)::text FROM chaos_chicks WHERE flock = $1";
    expect(session, chicks, &[flock], 2 * flocks.min(1)).await
}
