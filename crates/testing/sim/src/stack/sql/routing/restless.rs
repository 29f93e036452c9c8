//! Splits, cuts and open transactions, while leaders do not stay put.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, select};
use rookery_cluster::Shape;
use rookery_control::api::Cut;
use rookery_kv::{Access, IndexId, Sees, Transaction, cells};
use rookery_transaction::MovePriority;

use super::{Story, ask, name, number, play, seeds};
use crate::stack::Stack;

/// As rolling restarts do. An operator could order no move during a split.
async fn keep_moving(it: &Story, pause_ms: u64) {
    loop {
        it.wait(pause_ms).await;
        if let Some((machine, leader)) = it.fleet.leader_of(it.stack.partitions(0)[0]) {
            let heir = leader.voters().into_iter().find(|&voter| voter != it.fleet.id(machine));
            let (voters, insistence) = (leader.voters(), MovePriority::Firm);
            let shape = Shape { voters, lead: heir, insistence, zones: [].into() };
            let moving = it.fleet.on(machine, |node| async move {
                node.cluster.reshape(leader.partition(), &[], &shape, Duration::from_secs(5)).await
            });
            moving.await;
        }
    }
}

async fn begin(it: &Story) -> tokio_postgres::Client {
    let client = it.connect().await;
    let script = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 19), 0";
    ask(&client, script).await.unwrap();
    client
}

#[test]
fn a_split_ends_behind_an_idle_writer_though_no_leader_stays_for_eight_fences() {
    play(0, async |it| {
        let writer = begin(&it).await;
        ask(&writer, "BEGIN; UPDATE t SET n = 1").await.unwrap();
        let splitting = select(it.split(Cut::Hash).boxed(), keep_moving(&it, 2000).boxed());
        it.fleet
            .outside
            .timeout(Duration::from_secs(40), async { _ = splitting.await })
            .await
            .expect("it never ends");
    });
}

#[test]
fn the_workload_is_examined_whenever_its_leader_moves() {
    seeds(2).for_each(|seed| {
        play(seed, async |it| {
            let client = begin(&it).await;
            for delay in 0..40 {
                number(&client, "UPDATE t SET n = n + 1 WHERE id = 0 RETURNING n").await;
                let explain = async {
                    it.wait(20 + delay).await;
                    explain(&it).await;
                };
                join(it.move_leaders(), explain).await;
            }
        });
    });
}

async fn explain(it: &Story) {
    let explained = it
        .stack
        .about(&it.fleet, name(0), |it, name| async move { it.explain_database(&name).await });
    explained.await.unwrap().unwrap();
}

/// A node makes one cut at a time, so some requests are still waiting when it hands over.
#[test]
fn the_workload_is_examined_for_requests_that_wait_while_its_leader_moves() {
    play(0, async |it| {
        begin(&it).await;
        let explain = async |_: usize| {
            for _ in 0..100 {
                explain(&it).await;
            }
        };
        select(join_all((0..8).map(&explain)).boxed(), keep_moving(&it, 200).boxed()).await;
    });
}

#[test]
fn a_node_that_stops_gives_the_transactions_that_it_has_carried_seven_seconds() {
    play(0, async |it| {
        let Story { fleet, stack } = &it;
        begin(&it).await;
        let stopping = fleet.leader_of(stack.partitions(0)[0]).unwrap().0;
        let mut writers = Vec::new();
        for machine in [stopping, (stopping + 1) % super::MACHINES] {
            let writer =
                stack.listing.log_in(fleet, &stack.listing.credentials(0), machine).await.unwrap();
            ask(&writer, &format!("BEGIN; UPDATE t SET n = 1 WHERE id = {machine}")).await.unwrap();
            writers.push(writer);
        }
        let control = stack.listing.nodes.lock()[&stopping].control.clone();
        let stop = async {
            fleet.on(stopping, |_| async move { control.give_up_leading().await }).await;
            // As when no pool is left by the time that resolvers have forgotten the node.
            it.wait(2500).await;
            stack.retire(fleet, stopping).await;
            fleet.crash(stopping);
        };
        let finish = async {
            // By its own clock.
            fleet
                .on(stopping, |node| async move {
                    node.cluster.env().sleep(Duration::from_millis(6800)).await
                })
                .await;
            for writer in &writers {
                ask(writer, "COMMIT").await.unwrap();
            }
        };
        join(fleet.outside.timeout(Duration::from_secs(12), stop), finish)
            .await
            .0
            .expect("it stops");
    });
}

/// Some move comes between the lock of a read and its fetch, just after a change of the schema.
#[test]
fn carried_reads_outlast_further_moves_while_other_tables_come_and_go() {
    play(0, async |it| {
        let other = begin(&it).await;
        let read = async |id: usize| {
            let reader = it.connect().await;
            ask(&reader, &format!("BEGIN; UPDATE t SET n = 1 WHERE id = {id}")).await.unwrap();
            let reads = format!(
                "SELECT sum((SELECT n FROM t WHERE id = {id} + 0 * g)) FROM generate_series(1, 20) g"
            );
            for _ in 0..100 {
                assert_eq!(number(&reader, &reads).await, 20);
            }
            ask(&reader, "COMMIT").await.unwrap();
        };
        let change = async {
            loop {
                ask(&other, "DROP TABLE IF EXISTS passing; CREATE TABLE passing ()").await.unwrap();
            }
        };
        select(join_all((0..8).map(&read)).boxed(), join(change, keep_moving(&it, 100)).boxed())
            .await;
    });
}

/// The read stands still between its requests, while the leader that gave it its lock hands over and stops.
#[test]
fn a_carried_read_goes_on_under_a_third_leader_and_another_catalog() {
    const INDEX: IndexId = IndexId(99_999);
    for requests in 1..=4 {
        play(0, async move |it| {
            let (fleet, home) = (&it.fleet, it.stack.partitions(0)[0]);
            let (machine, first) = fleet.leader_of(home).unwrap();
            let tenants = it.stack.listing.nodes.lock()[&machine].control.tenants();
            let (mut writer, row) = (first.begin(None).unwrap(), cells::single(b"row"));
            writer.insert(INDEX, b"old", row.clone()).await.unwrap();
            writer.commit(None).await.unwrap();

            let account = tenants.get(&name(0)).unwrap().account;
            let (mut carried, anchor_guard) = first.anchor(Some(account)).await.unwrap();
            carried.pin_anchor(anchor_guard);
            carried.insert(INDEX, b"new", row.clone()).await.unwrap();
            it.move_leaders().await;
            let mut read = carried.get(INDEX, b"old", Access::EXCLUSIVE, Sees::Everything);
            for _ in 0..requests {
                if let Some(found) = (&mut read).now_or_never() {
                    return assert_eq!((requests > 1, found), (true, Ok(Some(row))));
                }
                it.wait(200).await;
            }
            println!("after {requests} requests");
            let second = fleet.leader_of(home).unwrap().0;
            it.move_leaders().await;
            fleet.crash(second);
            it.wait(2000).await;
            ask(&it.connect().await, "CREATE TABLE passing ()").await.unwrap();
            assert_eq!(read.await, Ok(Some(row)));
        });
    }
}
