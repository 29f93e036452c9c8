//! An advisory lock has one holder, and nothing commits under one that is gone.
//!
//! Its holder reads a counter in one transaction, and raises it in another. Only the lock keeps others from
//! raising it in between.

use std::time::Duration;

use tokio::time::sleep;

use crate::chaos::errors::{Error, Intent};
use crate::chaos::laws::{expect, only_number};
use crate::chaos::session::Session;

const KEY: i64 = 1;
const HOLDS_MILLIS: [u64; 4] = [0, 20, 200, 1_500];
pub const TRY_LOCK: &str = "SELECT pg_try_advisory_lock($1)::int::text";
pub const UNLOCK: &str = "SELECT pg_advisory_unlock($1)::int::text";

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_guarded",
    "CREATE TABLE chaos_guarded AS SELECT 0::bigint AS number",
];

/// After an error it hangs up, since it may or may not hold the lock.
pub async fn count_under_lock(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::WriteInOrder, &[]).await?;
    lock_and_count(session).await.inspect_err(|_| session.hang_up())
}

async fn lock_and_count(session: &mut Session) -> Result<(), Error> {
    if only_number(&session.query(TRY_LOCK, &[KEY]).await?) != Some(1) {
        return Ok(());
    }
    let read = session.query("SELECT number::text FROM chaos_guarded", &[]).await?;
    sleep(Duration::from_millis(session.pick(&HOLDS_MILLIS))).await;
    let raise = "UPDATE chaos_guarded SET number = number + 1 RETURNING (number - 1)::text";
    expect(session, raise, &[], only_number(&read).unwrap_or(-1)).await?;
    session.tenant.logbook.count_effect("a commit under an advisory lock was checked");
    expect(session, UNLOCK, &[KEY], 1).await
}

/// Once the clients have left, none of them may have left the lock behind.
pub async fn audit(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::WriteInOrder, &[]).await?;
    session.query("SELECT pg_advisory_xact_lock($1)::text", &[KEY]).await.map(drop)
}
