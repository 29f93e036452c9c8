//! A workload of random trips, whose every answer is known beforehand.
//!
//! Unlike those of [`crate::depot`], its clients seldom meet, and each key is new. So they earn key maps quickly,
//! also while one of them idles in a transaction that is carried over a move.
//!
//! `$1` is the trip's [`NUMBER`], `$2` its route and `$3` any route.

const ROUTES: i64 = 16;
/// Long enough for a leader to move, and for its successor to build a key map.
const BREAK_MILLIS_MAX: i64 = 4000;

/// It is meant to float by this column.
pub const PARCELS: (&str, &str) = ("chaos_parcels", "route");

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_parcels, chaos_dockets, chaos_routes, chaos_scans, chaos_tally",
    "CREATE EXTENSION IF NOT EXISTS btree_gist",
    "CREATE TABLE chaos_routes (id bigint PRIMARY KEY)",
    "INSERT INTO chaos_routes SELECT generate_series(0, 15)",
    "CREATE TABLE chaos_dockets (id bigint PRIMARY KEY)",
    "CREATE TABLE chaos_parcels (
        id bigint PRIMARY KEY, route bigint NOT NULL REFERENCES chaos_routes, van bigint, hours int8range,
        EXCLUDE USING gist (van WITH =, hours WITH &&) DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TABLE chaos_scans (note text)",
    "CREATE INDEX ON chaos_scans (note)",
    "CREATE TABLE chaos_tally (id bigserial PRIMARY KEY, trips bigint)",
    "INSERT INTO chaos_tally VALUES (0, 0)",
    // So many words have a leader put the commit off.
    "CREATE OR REPLACE FUNCTION chaos_chatter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        FOR turn IN 1..50 LOOP
            RAISE NOTICE '%', repeat('word ', 20);
        END LOOP;
        RETURN NULL;
    END $$",
    "CREATE CONSTRAINT TRIGGER chatter AFTER INSERT ON chaos_dockets
        DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id % 4 = 0) EXECUTE FUNCTION chaos_chatter()",
    // Every other note is too long for the index. It has a row for each that went in.
    "CREATE OR REPLACE FUNCTION chaos_scan(trip bigint) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN
        FOR turn IN 1..4 LOOP
            BEGIN
                INSERT INTO chaos_scans
                SELECT string_agg(md5((trip % 16 + turn + n)::text), '') FROM generate_series(0, turn % 2 * 400) AS n;
                RETURN NEXT '';
            EXCEPTION WHEN program_limit_exceeded THEN
                NULL;
            END;
        END LOOP;
    END $$",
];

pub const NUMBER: &str = "SELECT nextval('chaos_tally_id_seq')::text";

#[derive(Clone, Copy)]
pub enum Step {
    Begin,
    Commit,
    PauseMillis(u64),
    Run(&'static str, Count),
}

/// What a statement's command tag must say.
#[derive(Clone, Copy)]
pub enum Count {
    Is(u64),
    Noted,
    AsNoted,
}

use Count::*;
use Step::*;

/// Only its command tag tells what it did, so it must not be run again in secret.
const DOCKET: &str = "INSERT INTO chaos_dockets SELECT $1 WHERE random() < 0.7";
const PARCEL: &str = "INSERT INTO chaos_parcels VALUES (2 * $1, $2, $1, '[1,2)')";
const CLEAR: &str = "DELETE FROM chaos_parcels WHERE id BETWEEN 2 * $1 AND 2 * $1 + 1";
const TALLY: &str =
    "SELECT '' FROM generate_series(1, (SELECT trips % 64 FROM chaos_tally WHERE id = 0))";
const SAVEPOINT: Step = Run("SAVEPOINT stop", Is(0));
const UNDO: Step = Run("ROLLBACK TO stop", Is(0));

/// It ends at its first error.
pub struct Trip {
    pub arguments: [i64; 3],
    pub steps: Vec<Step>,
    pub refusals: &'static [&'static str],
}

impl Trip {
    pub fn new(number: i64, mut below: impl FnMut(i64) -> i64) -> Trip {
        let arguments = [number, below(ROUTES), below(ROUTES)];
        let pause = PauseMillis(below(BREAK_MILLIS_MAX) as u64);
        let mut one_in = |chances| below(chances) == 0;
        let (mut steps, is_slow, has_docket) = (vec![Begin], one_in(12), one_in(3));
        steps.extend(has_docket.then_some(Run(DOCKET, Noted)));
        steps.push(Run("SELECT '' FROM chaos_routes WHERE id = $2", Is(1)));
        if is_slow {
            // It joins every partition.
            steps
                .push(Run("INSERT INTO chaos_scans SELECT NULL FROM generate_series(1, 8)", Is(8)));
            steps.push(pause);
            if !has_docket && one_in(2) {
                let lock = Run("LOCK chaos_tally IN EXCLUSIVE MODE", Is(0));
                steps.extend([SAVEPOINT, lock, Run(TALLY, Noted), UNDO]);
                steps.extend([PauseMillis(300), Run(TALLY, AsNoted)]);
            }
        }
        steps.extend((is_slow && !one_in(3)).then_some(Run(CLEAR, Is(0))));
        steps.push(Run(PARCEL, Is(1)));
        if one_in(2) {
            steps.push(Run("UPDATE chaos_parcels SET hours = '[1,5)' WHERE id = 2 * $1", Is(1)));
        }
        steps.push(Commit);

        steps.extend(has_docket.then_some(Run("DELETE FROM chaos_dockets WHERE id = $1", AsNoted)));
        if is_slow || one_in(16) {
            let twin = "INSERT INTO chaos_parcels VALUES (2 * $1, $3) ON CONFLICT (id) DO NOTHING";
            steps.push(Run(twin, Is(0)));
        }
        if one_in(6) {
            steps.push(Run("UPDATE chaos_tally SET trips = trips + 1 WHERE id = 0", Is(1)));
        }
        let overbooks = one_in(12);
        if overbooks {
            // The rollback has it forget where its entries are. If it commits, one row too many is cleared.
            let rival = "INSERT INTO chaos_parcels VALUES (2 * $1 + 1, $3, $1, '[1,3)')";
            let scan = Run("INSERT INTO chaos_scans VALUES (NULL)", Is(1));
            steps.extend([
                Begin,
                Run(rival, Is(1)),
                SAVEPOINT,
                scan,
                UNDO,
                Commit,
                Run(CLEAR, Is(1)),
            ]);
        } else {
            steps.push(Run("DELETE FROM chaos_parcels WHERE id = 2 * $1 AND route = $2", Is(1)));
            steps.extend(one_in(16).then_some(Run("SELECT * FROM chaos_scan($1)", Is(2))));
        }
        Trip { arguments, steps, refusals: if overbooks { &["23P01"] } else { &[] } }
    }
}

impl Count {
    /// What should have been `told`. A trip keeps `noted` from step to step.
    pub fn due(self, told: u64, noted: &mut u64) -> u64 {
        match self {
            Is(due) => return due,
            Noted => *noted = told,
            AsNoted => {}
        }
        *noted
    }
}
