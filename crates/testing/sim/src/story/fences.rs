//! Stories of short transactions that meet the fence of a move (FENCE-1).

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rookery_kv::Transaction;

use super::handovers::leader;
use super::inside::once;
use super::moves::await_that;
use super::split;
use super::unlocked::connect;
use crate::scenario::Workload;
use crate::stack::Cut;

const COUNTERS: &str = "CREATE TABLE counters (id int PRIMARY KEY, count int);
    INSERT INTO counters SELECT id, 0 FROM generate_series(0, 9) id";
/// Longer than a fence waits, unless it aborts writers.
const PAUSE: Duration = Duration::from_millis(400);

/// Their pauses overlap, so that every fence finds one that has only read and one that has written.
#[test]
fn short_transactions_that_outlast_every_fence_are_never_aborted() {
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, COUNTERS).await;
        for slots in [vec![0, 1, 2], vec![0]] {
            let moving = split(&fleet, Cut::by_row(slots)).shared();
            let serve = async |id: u32| {
                let mut session = connect(&fleet, 3, "SELECT").await;
                fleet.outside.sleep(PAUSE * id / 4).await;
                let read = format!("BEGIN; SELECT count FROM counters WHERE id = {id}");
                let write = format!("UPDATE counters SET count = count + 1 WHERE id = {id}");
                while moving.peek().is_none() {
                    for statement in [&read, &write] {
                        session.run_script(statement).await.unwrap();
                        fleet.outside.sleep(PAUSE / 2).await;
                    }
                    session.run_script("COMMIT").await.unwrap();
                }
            };
            let later = async {
                fleet.outside.sleep(2 * PAUSE).await;
                moving.clone().await;
            };
            join(later, join_all([serve(0), serve(1), serve(2), serve(3)])).await;
        }
        session.run_script("DROP TABLE counters").await.unwrap();
    });
}

/// It gives way to a writer that then rolls back, so what it has read still holds.
#[test]
fn a_fence_waits_for_a_short_transaction_that_has_given_way() {
    const WRITE: &str = "UPDATE counters SET count = count + 1 WHERE id = 0";
    once((Workload::Sql, 0), async |fleet| {
        let (mut reader, home) = (connect(&fleet, 3, COUNTERS).await, leader(&fleet, 0).await);
        let mut writer = connect(&fleet, 3, "SELECT").await;
        // It keeps the move from ending.
        let (mut holder, anchor_guard) = home.anchor(None).await.unwrap();
        holder.intend_to_write().await.unwrap();
        let is_fenced = || home.anchor(None).now_or_never().is_none();
        let serving = async {
            await_that(&fleet, is_fenced).await;
            reader.run_script("BEGIN; SELECT count FROM counters WHERE id = 0").await.unwrap();
            writer.run_script(&format!("BEGIN; {WRITE}; ROLLBACK")).await.unwrap();
            await_that(&fleet, is_fenced).await;
            drop((holder, anchor_guard));
            fleet.outside.sleep(Duration::from_millis(30)).await;
            reader.run_script(&format!("{WRITE}; COMMIT")).await.unwrap();
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), serving).await;
        assert_eq!(reader.count("counters WHERE count = 1").await, Some(1));
        reader.run_script("DROP TABLE counters").await.unwrap();
    });
}
