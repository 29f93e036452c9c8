//! [`rookery_checker::depot`], while its database is cut again and again, and its leaders move and crash.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::join_all;
use rookery_checker::depot::{self, BUILDS, CHANGES, Change, LAWS, RECODE, REFUSALS, VISIT};
use rookery_checker::integrity;
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement};
use tokio_postgres::Client;

use super::{Story, ask, play, seeds, state_of};
use crate::stack::Stack;

const CLIENTS: usize = 5;
const PAUSES_MS: [u64; 6] = [0, 0, 0, 10, 100, 1200];
const SETBACKS: [&str; 5] = ["40001", "40003", "40P01", "57P01", "lost"];

async fn improvise(it: &Story, client: &Client) -> Result<(), String> {
    let dice = it.fleet.dice();
    let arguments = depot::arguments(|limit| dice.below(limit as usize) as i64);
    let text = |sql| depot::inline(sql, &arguments);
    ask(client, &format!("BEGIN; {}", text(VISIT))).await?;
    for _ in 0..=dice.below(2) {
        if dice.one_in(4) {
            assert_eq!(ask(client, &text(RECODE)).await?, ["0"]);
        }
        for Change { sql, rows } in dice.pick(CHANGES) {
            let (foretold, sql) = (ask(client, &text(rows)).await?, text(sql));
            let told = client.execute(&sql, &[]).await.map_err(state_of)?;
            assert_eq!([told.to_string()], *foretold, "{sql}");
            it.wait(dice.pick(&PAUSES_MS)).await;
        }
    }
    ask(client, "COMMIT").await?;
    if dice.one_in(4) {
        let law = dice.pick(LAWS);
        assert_eq!(ask(client, law).await?, ["0"], "{law}");
    }
    Ok(())
}

/// Returns how many checks there were.
pub(super) async fn audit(client: &Client, laws: &[&str]) -> Result<usize, String> {
    let checks = ask(client, &format!("BEGIN READ ONLY; {}", integrity::CHECKS)).await?;
    for check in checks.iter().map(String::as_str).chain(laws.iter().copied()) {
        assert_eq!(ask(client, check).await?, ["0"], "{check}");
    }
    ask(client, "COMMIT").await.map(|_| checks.len())
}

/// The cutter may find that nothing pays, so the rows are also made to float by hand.
fn by_depot() -> Cut {
    let [shelves, goods, _] = depot::TABLES;
    let placements = [
        DeclaredPlacement::By { columns: vec!["depot".into()], map: None },
        DeclaredPlacement::WithParent(shelves.into()),
        DeclaredPlacement::WithParent(goods.into()),
    ];
    let tables = depot::TABLES.map(Into::into).into_iter().zip(placements).collect();
    Cut::Layout(Declaration { tables, ..Declaration::default() })
}

async fn meddle(it: &Story) {
    let (fleet, dice) = (&it.fleet, it.fleet.dice());
    it.wait(8000).await;
    for by in [Cut::Workload, by_depot(), Cut::Workload, by_depot()] {
        it.split_into(2 + dice.below(3), by).await;
        for _ in 0..3 {
            it.wait(dice.below(1500) as u64).await;
            it.move_leaders().await;
        }
        if let Some((victim, _)) = fleet.leader_of(dice.pick(&it.stack.partitions(0))) {
            fleet.crash(victim);
            it.wait(2000).await;
            fleet.start(victim);
            it.wait(5000).await;
        }
        fleet.insist("audit", async || audit(&it.try_connect().await?, LAWS).await.ok()).await;
    }
}

async fn trade(it: Story) {
    ask(&it.connect().await, &depot::SCHEMA.join(";")).await.unwrap();
    let (meddling, commits) = (meddle(&it).boxed().shared(), AtomicUsize::new(0));
    let serve = async |number: usize| {
        let mut client = it.connect().await;
        while meddling.peek().is_none() {
            let outcome = if number == 0 {
                it.wait(700).await;
                ask(&client, it.fleet.dice().pick(BUILDS)).await.map(drop)
            } else {
                improvise(&it, &client).await.inspect(|()| _ = commits.fetch_add(1, Relaxed))
            };
            if let Err(state) = outcome {
                assert!(SETBACKS.iter().chain(REFUSALS).any(|it| *it == state), "{state}");
                if ask(&client, "ROLLBACK").await.is_err() {
                    client = it.connect().await;
                }
            }
        }
    };
    futures::join!(meddling.clone(), join_all((0..CLIENTS).map(&serve)));
    assert!(audit(&it.connect().await, LAWS).await.unwrap() >= 11);
    assert!(commits.into_inner() > 20, "hardly anything has committed");
}

#[test]
fn depots_keep_their_laws_indexes_and_constraints_through_cuts_moves_and_crashes() {
    seeds(3).for_each(|seed| play(seed, trade));
}
