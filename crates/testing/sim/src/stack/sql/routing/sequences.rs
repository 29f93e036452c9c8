//! Draws that share a request to the home.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rookery_control::api::Cut;
use tokio_postgres::Client;

use super::{Story, ask, number, play};
use crate::stack::Stack;

const SCRIPT: &str = "CREATE SEQUENCE plain; CREATE SEQUENCE cached CACHE 50;
    CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 99)";

/// At the partition of that row.
async fn draw(client: &Client, sequence: &str, row: usize) -> i64 {
    number(client, &format!("SELECT nextval('{sequence}') FROM t WHERE id = {}", row % 100)).await
}

async fn begin(it: &Story) -> Client {
    let client = it.connect().await;
    ask(&client, SCRIPT).await.unwrap();
    it.split(Cut::Hash).await;
    client
}

async fn shared(it: Story) {
    begin(&it).await;
    let highest = AtomicI64::new(0);
    let work = async |row| {
        let client = it.connect().await;
        for _ in 0..20 {
            let floor = highest.load(Relaxed);
            let value = draw(&client, "plain", row).await;
            assert!(value > floor);
            highest.fetch_max(value, Relaxed);
        }
    };
    join_all((0..48).map(&work)).await;
    assert_eq!(highest.into_inner(), 48 * 20);
    let requests = it.requests(&["sequence"]);
    assert!(requests < 48 * 20 / 3, "{requests} requests");
}

#[test]
fn draws_share_requests_and_keep_their_order_without_gaps() {
    play(0, shared);
}

async fn cached(it: Story) {
    let (client, mut values) = (begin(&it).await, std::collections::BTreeSet::new());
    for row in 0..400 {
        assert!(values.insert(draw(&client, "cached", row).await));
    }
    let requests = it.requests(&["sequence"]);
    assert!(requests < 40, "{requests} requests");
    ask(&client, "SELECT setval('cached', 9000)").await.unwrap();
    for row in 0..20 {
        assert!(draw(&client, "cached", row).await > 9000);
    }
}

#[test]
fn a_sequence_with_a_cache_is_drawn_ahead_until_it_is_set() {
    play(0, cached);
}

/// A statement gives back the values that it has not used. If that were done twice, some would be drawn twice.
#[test]
fn no_value_is_drawn_twice_while_spare_ones_are_given_back_and_leaders_move() {
    play(0, async |it| {
        begin(&it).await;
        let moving = it.rearrange("mmmmmm").shared();
        let work = async |row: usize| {
            let (client, mut values) = (it.connect().await, Vec::new());
            let draws = format!(
                "SELECT nextval('plain') FROM t, generate_series(1, {}) WHERE id = {row}",
                1 + row * 3
            );
            while moving.peek().is_none() {
                values.extend(ask(&client, &draws).await.unwrap());
            }
            values
        };
        let mut values = join(join_all((0..8).map(&work)), moving.clone()).await.0.concat();
        values.sort();
        assert!(values.len() > 1000);
        assert_eq!(values.windows(2).find(|pair| pair[0] == pair[1]), None);
    });
}

/// The statement has spare values by the time that it waits for its last row.
#[test]
fn a_value_that_is_drawn_after_a_row_was_read_is_later_than_that_rows() {
    const BATCHES: [&str; 5] = [
        "UPDATE doc SET version = nextval('plain') WHERE id IN (#)",
        "UPDATE doc SET version = nextval('plain') FROM unnest(ARRAY[#]) it WHERE id = it",
        "INSERT INTO doc SELECT unnest(ARRAY[#]) ON CONFLICT (id) DO UPDATE SET version = nextval('plain')",
        "WITH drawn AS (SELECT it, pg_advisory_xact_lock(it)::text, nextval('plain') FROM unnest(ARRAY[#]) it)
        UPDATE doc SET version = nextval FROM drawn WHERE id = it",
        "WITH drawn AS (SELECT it, pg_advisory_lock(it)::text, nextval('plain') FROM unnest(ARRAY[#]) it)
        UPDATE doc SET version = nextval FROM drawn WHERE id = it; SELECT pg_advisory_unlock_all()",
    ];
    play(0, async |it| {
        let (client, other) = (begin(&it).await, it.connect().await);
        let script = "CREATE TABLE doc (id int PRIMARY KEY, version bigint);
            INSERT INTO doc SELECT generate_series(0, 99), 0";
        ask(&client, script).await.unwrap();
        it.rearrange("3").await;
        for (batch, first) in BATCHES.iter().flat_map(|it| (0..8).map(move |n| (it, n * 10))) {
            let (ids, last) =
                (Vec::from_iter((first..first + 7).map(|it| it.to_string())), first + 6);
            let hold = format!(
                "BEGIN; SELECT pg_advisory_xact_lock({last}) FROM doc WHERE id = {last} FOR UPDATE"
            );
            ask(&other, &hold).await.unwrap();
            let overtake = async {
                it.wait(500).await;
                let update = format!("UPDATE doc SET version = nextval('plain') WHERE id = {last}");
                number(&other, &format!("{update} RETURNING version; COMMIT")).await
            };
            let batch = batch.replace('#', &ids.join(","));
            let (answer, before) = join(ask(&client, &batch), overtake).await;
            answer.unwrap();
            let after =
                number(&client, &format!("SELECT version FROM doc WHERE id = {last}")).await;
            assert!(after > before, "{batch}: from {before} to {after}");
        }
    });
}

#[test]
fn a_value_that_is_drawn_after_a_key_was_found_free_is_later_than_its_deleters() {
    play(0, async |it| {
        let (client, other) = (begin(&it).await, it.connect().await);
        for id in 0..8 {
            ask(&other, &format!("BEGIN; DELETE FROM t WHERE id = {id}")).await.unwrap();
            let insert = format!(
                "BEGIN; DELETE FROM t WHERE id = 50 + {id};
                WITH added AS (
                    INSERT INTO t SELECT CASE n WHEN 7 THEN {id} ELSE 100 + n END FROM generate_series(1, 7) n
                    RETURNING nextval('plain')
                ) SELECT max(nextval) FROM added"
            );
            let overtake = async {
                it.wait(500).await;
                number(&other, "SELECT nextval('plain'); COMMIT").await
            };
            let (after, before) = join(number(&client, &insert), overtake).await;
            assert!(after > before, "from {before} to {after}");
            ask(&client, "ROLLBACK").await.unwrap();
        }
    });
}

/// An index is computed without waiting, and ids come from the home's present leader.
#[test]
fn an_index_may_ask_for_the_id_of_its_transaction_wherever_that_runs() {
    const FUNCTIONS: [&str; 2] = [
        "LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT txid_current()'; RETURN true; END $$",
        "RETURN pg_current_xact_id() IS NOT NULL",
    ];
    for (before, body) in ["", "4"].into_iter().flat_map(|it| FUNCTIONS.map(|body| (it, body))) {
        play(0, async move |it| {
            let client = it.connect().await;
            let run = async |sql: &str| client.batch_execute(sql).await.expect(sql);
            run(SCRIPT).await;
            it.rearrange(before).await;
            run(&format!("CREATE FUNCTION f(int) RETURNS bool IMMUTABLE {body}")).await;
            run("CREATE INDEX CONCURRENTLY ON t (id) WHERE f(id)").await;
            for id in 0..8 {
                run(&format!("INSERT INTO t VALUES ({})", 100 + id)).await;
                run(&format!("BEGIN; SELECT FROM t WHERE id = {id}")).await;
                it.rearrange(["", "m"][id / 4]).await;
                let insert = format!("INSERT INTO t VALUES ({})", 200 + id);
                run([&insert, "CREATE INDEX ON t (f(id))"][id % 2]).await;
                run("COMMIT").await;
            }
            assert_eq!(number(&client, "SELECT count(*) FROM t WHERE f(id)").await, 112);
        });
    }
}

/// Some of the anchors have no replica of the home.
#[test]
fn a_draw_takes_one_round_trip_at_most_from_every_anchor() {
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    play(0, |it| async move {
        let client = begin(&it).await;
        it.fleet.world.make_punctual();
        it.fleet.wires.set_round_trip(Some(ROUND_TRIP));
        for row in 0..16 {
            ask(&client, &format!("BEGIN; SELECT nextval('plain') FROM t WHERE id = {row}"))
                .await
                .unwrap();
            let trips = async |sql| {
                let began = it.fleet.outside.now();
                number(&client, sql).await;
                (it.fleet.outside.now() - began).div_duration_f64(ROUND_TRIP).round() as u32
            };
            let (plain, drawing) =
                (trips("SELECT 1").await, trips("SELECT nextval('plain')").await);
            assert!(drawing <= plain + 1, "{drawing} trips, and {plain} without a draw");
            ask(&client, "COMMIT").await.unwrap();
        }
    });
}

/// R1. The other anchors can still reach the former leader.
#[test]
fn values_keep_their_order_while_the_home_is_cut_off_from_its_followers() {
    for seed in super::seeds(6) {
        play(seed, move |it| async move {
            begin(&it).await;
            let (Story { fleet, stack }, highest) = (&it, AtomicI64::new(0));
            let work = async |row| {
                let client = it.connect().await;
                for _ in 0..120 {
                    let (floor, sql) = (
                        highest.load(Relaxed),
                        format!("SELECT nextval('plain') FROM t WHERE id = {row}"),
                    );
                    if let Ok(drawn) = ask(&client, &sql).await {
                        let value = drawn[0].parse().unwrap();
                        assert!(value > floor, "{value} is drawn after {floor}");
                        highest.fetch_max(value, Relaxed);
                    }
                    it.wait(20).await;
                }
            };
            let cut = async {
                it.wait(300).await;
                let (leader, home) = fleet.leader_of(stack.partitions(0)[0]).unwrap();
                let follows = |&it: &usize| it != leader && home.voters().contains(&fleet.id(it));
                let followers = Vec::from_iter(fleet.machines().filter(follows));
                // In every other run it does not hear one of them either.
                let silent = (seed % 2 == 1).then_some((followers[0], leader));
                let links = Vec::from_iter(followers.iter().map(|&it| (leader, it)).chain(silent));
                links.iter().for_each(|it| fleet.wires.cut(it.0, it.1));
                it.wait(4000).await;
                links.iter().for_each(|it| fleet.wires.mend(it.0, it.1));
            };
            join(join_all((0..16).map(&work)), cut).await;
        });
    }
}

/// A leader gives back what is left of its block before it hands over, and the transactions that it carries draw on meanwhile.
#[test]
fn a_transaction_that_is_carried_through_moves_leaves_no_gap() {
    play(0, async |it| {
        let client = it.connect().await;
        ask(&client, "CREATE SEQUENCE plain").await.unwrap();
        let moving = it.rearrange("mmmmmm").shared();
        let work = async {
            let mut last = 0;
            while moving.peek().is_none() {
                ask(&client, "BEGIN").await.unwrap();
                for _ in 0..50 {
                    last += 1;
                    assert_eq!(number(&client, "SELECT nextval('plain')").await, last);
                }
                ask(&client, "COMMIT").await.unwrap();
            }
        };
        join(work, moving.clone()).await;
    });
}
