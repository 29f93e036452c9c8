//! Bookings of rooms, whose laws are kept by the database and not by its clients.
//!
//! - An exclusion constraint keeps a room's bookings apart. A function catches its refusals.
//! - A trigger keeps each room's takings equal to the prices of its bookings.
//! - A GIN index finds the bookings that a scan does.
//! - A policy shows a guest the even rooms, and all of those.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tokio::time::sleep;

use crate::chaos::errors::{Error, Intent};
use crate::chaos::laws::{expect, only_number};
use crate::chaos::session::Session;

const BOOKINGS: i64 = 60;
const ROOMS: i64 = 6;
const NIGHTS: i64 = 40;
/// Together a reader's pauses outlast many commits, and often a split or a move.
const PAUSE_MILLIS: Range<u64> = 0..600;

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_bookings, chaos_takings",
    "DROP ROLE IF EXISTS chaos_guest",
    "CREATE EXTENSION IF NOT EXISTS btree_gist",
    "CREATE TABLE chaos_bookings (
        id bigint PRIMARY KEY, room bigint, nights int8range, price bigint, tags bigint[],
        EXCLUDE USING gist (room WITH =, nights WITH &&))",
    // Rows of no room and with no tags, so that the planner prefers the GIN index to a scan.
    "INSERT INTO chaos_bookings (id) SELECT -n FROM generate_series(1, 500) AS n",
    "CREATE INDEX ON chaos_bookings USING gin (tags)",
    "CREATE TABLE chaos_takings (room bigint PRIMARY KEY, total bigint NOT NULL)",
    "CREATE OR REPLACE FUNCTION chaos_take() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP <> 'INSERT' THEN
            UPDATE chaos_takings SET total = total - OLD.price WHERE room = OLD.room;
        END IF;
        IF TG_OP <> 'DELETE' THEN
            INSERT INTO chaos_takings VALUES (NEW.room, NEW.price)
            ON CONFLICT (room) DO UPDATE SET total = chaos_takings.total + NEW.price;
        END IF;
        RETURN NULL;
    END $$",
    "CREATE TRIGGER take AFTER INSERT OR UPDATE OR DELETE ON chaos_bookings
        FOR EACH ROW EXECUTE FUNCTION chaos_take()",
    // A refusal undoes the deletion too, and what the trigger did for that.
    "CREATE OR REPLACE FUNCTION chaos_rebook(booking bigint, place bigint, night bigint)
    RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        DELETE FROM chaos_bookings WHERE id = booking;
        INSERT INTO chaos_bookings
        VALUES (booking, place, int8range(night, night + 3), 1 + night, ARRAY[night, night + 1]);
        RETURN true;
    EXCEPTION WHEN exclusion_violation THEN
        RETURN false;
    END $$",
    "CREATE ROLE chaos_guest",
    "GRANT SELECT ON chaos_bookings TO chaos_guest",
    "ALTER TABLE chaos_bookings ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY even ON chaos_bookings USING (room % 2 = 0)",
];

/// Each takes a booking, a room and a night.
const CHANGES: &[&str] = &[
    "SELECT chaos_rebook($1, $2, $3)::text",
    "SELECT chaos_rebook($1, $2, $3)::text",
    "UPDATE chaos_bookings SET room = $2 WHERE id = $1",
    "UPDATE chaos_bookings SET nights = int8range($3, $3 + 1 + $2) WHERE id = $1",
    "UPDATE chaos_bookings SET price = $1, tags = ARRAY[$2, $3 + 1] WHERE tags @> ARRAY[$3::bigint]",
    "DELETE FROM chaos_bookings WHERE id = $1",
];

/// Each takes a night, and counts what is wrong.
const LAWS: [&str; 3] = [
    "SELECT count(*)::text FROM chaos_takings \
     FULL JOIN (SELECT room, sum(price) FROM chaos_bookings GROUP BY room) AS prices USING (room) \
     WHERE coalesce(total, 0) <> coalesce(sum, 0)",
    "SELECT count(*)::text FROM chaos_bookings AS one JOIN chaos_bookings AS other \
     ON one.room + 0 = other.room + 0 AND one.id < other.id AND one.nights && other.nights",
    "SELECT (ARRAY(SELECT id FROM chaos_bookings WHERE tags @> ARRAY[$1::bigint] ORDER BY id + 0) \
     <> ARRAY(SELECT id FROM chaos_bookings WHERE $1 IN (tags[1], tags[2]) ORDER BY id))::int::text",
];

/// Makes up one transaction, and runs it once. The laws hold of its own writes too.
pub async fn improvise(session: &mut Session) -> Result<(), Error> {
    let changes = session.below(3);
    session.intend(if changes == 0 { Intent::Read } else { Intent::Write }, &["23P01"]).await?;
    session.begin().await?;
    let night = session.below(NIGHTS);
    for _ in 0..changes {
        let arguments = [session.below(BOOKINGS), session.below(ROOMS), night];
        let sql = session.pick(CHANGES);
        session.query(sql, &arguments).await?;
    }
    if changes == 0 || session.one_in(8) {
        let law = session.pick(&LAWS);
        expect(session, law, &[night], 0).await?;
        session.tenant.logbook.count_effect("a law of the bookings was checked");
    }
    if session.one_in(6) {
        session.roll_back().await;
        return Ok(());
    }
    session.commit().await
}

/// Reads the takings, and then as a guest each room's bookings, while writers go on in every partition.
pub async fn read_slowly(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Read, &[]).await?;
    session.begin().await?;
    let mut takings = Vec::new();
    for room in 0..ROOMS {
        let total = "SELECT total::text FROM chaos_takings WHERE room = $1";
        takings.push(only_number(&session.query(total, &[room]).await?).unwrap_or(0));
    }
    session.query("SET LOCAL ROLE chaos_guest", &[]).await?;
    for (room, total) in (0..).zip(takings) {
        sleep(Duration::from_millis(session.dice.random_range(PAUSE_MILLIS))).await;
        let prices = "SELECT coalesce(sum(price), 0)::text FROM chaos_bookings WHERE room = $1";
        let hidden = "SELECT count(id)::text FROM chaos_bookings WHERE room = $1";
        let (sql, lawful) = if room % 2 == 0 { (prices, total) } else { (hidden, 0) };
        expect(session, sql, &[room], lawful).await?;
    }
    session.tenant.logbook.count_effect("a slow reader's snapshot was checked");
    session.commit().await
}

pub async fn audit(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Read, &[]).await?;
    session.begin().await?;
    let [takings, overlaps, index] = LAWS;
    expect(session, takings, &[], 0).await?;
    expect(session, overlaps, &[], 0).await?;
    for night in 0..=NIGHTS {
        expect(session, index, &[night], 0).await?;
    }
    session.commit().await
}
