//! Loads by `COPY`, each too large for a busy node to keep in memory until it commits.
//!
//! Every reader must see all of a load's rows or none: all once it was acknowledged, and none once it
//! was refused. Each stays for the next few, so that it also has to survive later faults.

use std::collections::VecDeque;
use std::fmt::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::Rng;
use rookery_checker::Failure;
use tokio::time::sleep;

use super::errors::{Error, Intent};
use super::laws::only_number;
use super::session::{RECOVERY_MAX, Session};

const ROWS: i64 = 2_000;
const PAD_BYTES: usize = 500;
const LOADS_KEPT: usize = 2;
const REST_MILLIS: std::ops::Range<u64> = 0..4_000;

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_loads",
    "CREATE TABLE chaos_loads (load bigint, n bigint, pad text, PRIMARY KEY (load, n))",
];

/// A load's number, and the counts of its rows that may be seen.
type Load = (i64, &'static [i64]);

pub async fn repeat(mut writer: Session, leaving: &AtomicBool) {
    let mut reader = Session::new(&writer.tenant, writer.dice.random());
    let mut loads = VecDeque::<Load>::new();
    for number in (0..).take_while(|_| !leaving.load(Ordering::Relaxed)) {
        let (outcome, ()) = tokio::join!(copy(&mut writer, number), async {
            sleep(Duration::from_millis(reader.dice.random_range(0..100))).await;
            _ = check(&mut reader, (number, &[0, ROWS])).await;
        });
        let (counts, change): (&[i64], _) = match outcome.map_err(|error| error.outcome(true)) {
            Ok(()) => (&[ROWS], "load"),
            Err(Failure::Unknown) => (&[0, ROWS], "load in doubt"),
            Err(_) => (&[0], "load refused"),
        };
        writer.tenant.logbook.count_change(change);
        loads.push_back((number, counts));
        if loads.len() > LOADS_KEPT {
            loads.pop_front();
            _ = delete_before(&mut writer, loads[0].0).await;
        }
        for rest_millis in [0, reader.dice.random_range(REST_MILLIS)] {
            sleep(Duration::from_millis(rest_millis)).await;
            for &load in &loads {
                _ = check(&mut reader, load).await;
            }
        }
    }
    let deadline = Instant::now() + RECOVERY_MAX;
    for load in loads {
        while let Err(error) = check(&mut reader, load).await {
            if Instant::now() > deadline {
                return reader.tenant.wrong(format_args!("could not count a load's rows: {error}"));
            }
        }
    }
}

async fn copy(session: &mut Session, number: i64) -> Result<(), Error> {
    let mut rows = String::new();
    (0..ROWS).for_each(|n| _ = writeln!(rows, "{number}\t{n}\t{n:0>PAD_BYTES$}"));
    session.intend(Intent::Write, &[]).await?;
    session.copy("COPY chaos_loads FROM STDIN", rows).await
}

async fn check(session: &mut Session, (number, counts): Load) -> Result<(), Error> {
    session.intend(Intent::Read, &[]).await?;
    let count = "SELECT count(*)::text FROM chaos_loads WHERE load = $1";
    let count = only_number(&session.query(count, &[number]).await?);
    if !count.is_some_and(|count| counts.contains(&count)) {
        session.tenant.wrong(format_args!("load {number} has {count:?} rows, not {counts:?}"));
    }
    Ok(())
}

async fn delete_before(session: &mut Session, number: i64) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    session.query("DELETE FROM chaos_loads WHERE load < $1", &[number]).await.map(drop)
}
