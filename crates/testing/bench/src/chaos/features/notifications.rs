//! A listener hears of each commit once and in order, and of nothing else, or else it loses its connection.
//!
//! Notifiers raise a counter, and a trigger sends its new value. So the values that are heard must be consecutive.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tokio::time::sleep;

use crate::chaos::errors::{Error, Intent};
use crate::chaos::laws::only_number;
use crate::chaos::session::Session;

const CHECKS_PER_CONNECTION: usize = 10;
const PAUSE_MILLIS: Range<u64> = 0..800;
const RAISE: &str = "UPDATE chaos_news SET number = number + 1";

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_news",
    "CREATE TABLE chaos_news AS SELECT 0::bigint AS number",
    "CREATE OR REPLACE FUNCTION chaos_tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_notify('chaos_news', NEW.number::text);
        RETURN NULL;
    END $$",
    "CREATE TRIGGER tell AFTER UPDATE ON chaos_news FOR EACH ROW EXECUTE FUNCTION chaos_tell()",
];

/// A value that is rolled back is sent again by the next commit, so a listener would hear it twice.
pub async fn notify(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    if session.one_in(2) {
        return session.query(RAISE, &[]).await.map(drop);
    }
    session.begin().await?;
    for sql in [RAISE, "SAVEPOINT s", RAISE, session.pick(&["RELEASE s", "ROLLBACK TO s"])] {
        session.query(sql, &[]).await?;
    }
    if session.one_in(4) {
        session.roll_back().await;
        return Ok(());
    }
    session.commit().await
}

/// For some seconds, on one connection.
pub async fn listen(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Read, &[]).await?;
    let followed = follow(session).await;
    session.hang_up();
    followed
}

async fn follow(session: &mut Session) -> Result<(), Error> {
    session.query("LISTEN chaos_news", &[]).await?;
    let mut heard = Heard { latest: read_counter(session).await?, has_begun: false };
    for _ in 0..CHECKS_PER_CONNECTION {
        sleep(Duration::from_millis(session.dice.random_range(PAUSE_MILLIS))).await;
        let committed = match read_counter(session).await {
            // A session that outlives a fault must have missed nothing.
            Err(error) if !error.ends_connection() => continue,
            read => read?,
        };
        while heard.latest < committed {
            let (latest, payload) = (heard.latest, session.notification().await?);
            if !payload.parse().is_ok_and(|number| heard.goes_on_with(number)) {
                session.tenant.wrong(format_args!("a listener heard {payload:?} after {latest}"));
                return Ok(());
            }
            session.tenant.logbook.count_effect("a notification was checked");
        }
    }
    Ok(())
}

async fn read_counter(session: &mut Session) -> Result<i64, Error> {
    Ok(only_number(&session.query("SELECT number::text FROM chaos_news", &[]).await?).unwrap_or(-1))
}

struct Heard {
    /// Until it has begun, the counter as it was just after LISTEN. That and earlier values may or may not come.
    latest: i64,
    has_begun: bool,
}

impl Heard {
    fn goes_on_with(&mut self, number: i64) -> bool {
        let fits = number == self.latest + 1 || !self.has_begun && number <= self.latest;
        *self = Heard { latest: number, has_begun: true };
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notification_that_is_missed_repeated_or_late_is_noticed() {
        let cases: [(&[i64], bool); 6] = [
            (&[6, 7, 8], true),
            (&[4, 5, 6], true),
            (&[7, 8], false),
            (&[4, 6], false),
            (&[6, 6], false),
            (&[6, 5], false),
        ];
        for (numbers, is_right) in cases {
            let mut heard = Heard { latest: 5, has_begun: false };
            assert_eq!(numbers.iter().all(|&it| heard.goes_on_with(it)), is_right, "{numbers:?}");
        }
    }
}
