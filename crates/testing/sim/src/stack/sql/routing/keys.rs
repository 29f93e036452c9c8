//! Key maps: finding a floating row, and proving a chosen key new, at one partition (H7, H8).

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::{Story, ask, number, play, seeds};
use crate::stack::Stack;

const ALL_KINDS: [&str; 5] = ["rows", "confirmation", "commit", "location", "new_key"];

async fn chosen_keys(it: Story) {
    let script = "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), bank int);
        INSERT INTO t SELECT md5(n::text)::uuid, n FROM generate_series(0, 99) n";
    let client = it.float(script).await;
    let insert = async |key: usize, bank: usize| {
        ask(&client, &format!("INSERT INTO t VALUES (md5({key}::text)::uuid, {bank})")).await.err()
    };
    let insert_all = async |keys: std::ops::Range<usize>| {
        for key in keys {
            assert_eq!(insert(key, 0).await, None);
        }
    };
    insert_all(100..200).await;
    let before = it.requests(&ALL_KINDS);
    assert_eq!(it.crossing(insert_all(200..300)).await, 0.0);
    let requests = it.requests(&ALL_KINDS) - before;
    assert!(requests < 150, "{requests} requests for 100 inserts");
    for key in (0..300).step_by(7) {
        assert_eq!(insert(key, key + 1).await.as_deref(), Some("23505"));
    }
    // Random keys are registered at first, and then end the generation.
    for bank in 0..200 {
        let insert = format!("INSERT INTO t (bank) VALUES ({}) RETURNING id", bank / 50);
        let key = ask(&client, &insert).await.unwrap().remove(0);
        if [3, 49].contains(&(bank % 50)) {
            for other in 0..8 {
                let again = ask(&client, &format!("INSERT INTO t VALUES ('{key}', {other})")).await;
                assert_eq!(again, Err("23505".into()));
            }
        }
    }
}

#[test]
fn a_chosen_key_is_proved_new_at_one_partition_and_one_in_use_is_refused() {
    play(0, chosen_keys);
}

/// A registrar hears where a key is only after the commit, so the rival comes before that.
async fn unregistered_keys(it: Story) {
    let script = "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), bank int)";
    let (client, rival) = (it.float(script).await, it.connect().await);
    let choose = async |keys: std::ops::Range<usize>| {
        for key in keys {
            ask(&rival, &format!("INSERT INTO t VALUES (md5({key}::text)::uuid, 0)"))
                .await
                .unwrap();
        }
    };
    choose(0..100).await;
    assert_eq!(it.crossing(choose(100..110)).await, 0.0, "no generation is open");
    let draw = "INSERT INTO t (bank) VALUES (0) RETURNING id";
    for _ in 0..50 {
        ask(&client, draw).await.unwrap();
    }
    let registered = it.requests(&["new_key"]);
    let mut keys = ask(&client, "BEGIN").await.unwrap();
    for _ in 0..8 {
        keys.extend(ask(&client, draw).await.unwrap());
    }
    assert_eq!(it.requests(&["new_key"]), registered);
    let repeat = keys.iter().enumerate().map(async |(bank, key)| {
        let insert = format!("INSERT INTO t VALUES ('{key}', {bank})");
        assert_eq!(ask(&it.connect().await, &insert).await, Err("23505".into()));
    });
    let commit = async {
        it.wait(500).await;
        ask(&client, "COMMIT").await.unwrap();
    };
    join(join_all(repeat), commit).await;
}

#[test]
fn a_random_key_that_no_registrar_has_heard_of_is_not_proved_new() {
    seeds(1).for_each(|seed| play(seed, unregistered_keys));
}

async fn lookups(it: Story) {
    let script = "CREATE TABLE t (id serial PRIMARY KEY, bank int);
        INSERT INTO t (bank) SELECT generate_series(1, 400)";
    let client = it.float(script).await;
    // No gateway can learn a key that is computed.
    let look_up = async |ids: std::ops::Range<i64>| {
        let before = it.requests(&ALL_KINDS);
        for id in ids {
            assert_eq!(
                number(&client, &format!("SELECT bank FROM t WHERE id = {} - 1000", id + 1000))
                    .await,
                id
            );
        }
        it.requests(&ALL_KINDS) - before
    };
    look_up(1..100).await;
    assert!(look_up(100..200).await < 100);
    ask(&client, "INSERT INTO t (bank) SELECT generate_series(401, 500)").await.unwrap();
    it.wait(300).await;
    assert!(look_up(401..501).await < 100);
}

#[test]
fn a_floating_row_is_found_by_asking_one_partition_even_if_it_is_new() {
    play(0, lookups);
}

async fn sudden_start(it: Story, banks: usize) {
    it.float("CREATE TABLE t (id serial PRIMARY KEY, bank int)").await;
    let clients = join_all((0..20).map(|_| it.connect())).await;
    let insert = async |client: usize| {
        let bank = client % banks;
        ask(&clients[client], &format!("INSERT INTO t (bank) VALUES ({bank})")).await.unwrap();
    };
    assert_eq!(it.crossing(async { _ = join_all((0..20).map(&insert)).await }).await, 0.0);
}

#[test]
fn inserts_that_arrive_during_a_survey_wait_for_it_and_keep_to_one_partition() {
    for banks in [1, 20] {
        seeds(4).for_each(|seed| play(seed, move |it| sudden_start(it, banks)));
    }
}

pub(super) async fn fail_leaders(it: &Story) {
    let (fleet, dice) = (&it.fleet, it.fleet.dice());
    for _ in 0..4 {
        it.wait(1000 + dice.below(3000) as u64).await;
        let Some((victim, _)) = fleet.leader_of(dice.pick(&it.stack.partitions(0))) else {
            continue;
        };
        let peers = dice.several(1 + dice.below(4), fleet.machines().filter(|&it| it != victim));
        let links = || peers.iter().flat_map(|&peer| [(victim, peer), (peer, victim)]);
        let crashes = dice.one_in(3);
        if crashes {
            fleet.crash(victim)
        } else {
            links().for_each(|(from, to)| fleet.wires.cut(from, to))
        }
        it.wait(3000).await;
        if crashes {
            fleet.start(victim)
        } else {
            links().for_each(|(from, to)| fleet.wires.mend(from, to))
        }
    }
}

/// Clients race for the same few keys, for different banks, while leaders are cut off and crash.
async fn races(it: Story) {
    let script = "CREATE TABLE t (id serial PRIMARY KEY, bank int);
        CREATE TABLE child (id serial PRIMARY KEY, t int REFERENCES t); CREATE INDEX ON child (t)";
    it.float(script).await;
    let (turns, is_over, inserted) =
        (AtomicUsize::new(30), AtomicBool::new(false), Mutex::new(BTreeSet::new()));
    let (fleet, dice) = (&it.fleet, it.fleet.dice());
    let race = async |_| {
        let mut client = it.connect().await;
        while !is_over.load(Relaxed) {
            let turn = turns.fetch_add(1, Relaxed);
            let (key, bank) = (turn / 3 - dice.below(8), dice.below(16));
            let statement = match dice.below(8) {
                _ if turn % 900 == 600 => {
                    format!("SELECT setval('t_id_seq', {key}) LIMIT 1 OFFSET 1")
                }
                _ if turn % 900 > 600 => {
                    format!("INSERT INTO t (bank) VALUES ({bank}) RETURNING id")
                }
                0 => format!("UPDATE t SET bank = {bank} WHERE id = {key}"),
                1 => format!("INSERT INTO child (t) VALUES ({key})"),
                2 => format!(
                    "INSERT INTO t VALUES ({key}, {bank}) ON CONFLICT DO NOTHING RETURNING id"
                ),
                3 => format!(
                    "INSERT INTO t VALUES ({key}, {bank}), ({key} + 1, {turn}) RETURNING id"
                ),
                // It is anchored before it inserts, and so is not begun twice.
                _ => format!(
                    "DELETE FROM items WHERE id = {turn}; INSERT INTO t VALUES ({key}, {bank}) RETURNING id"
                ),
            };
            match ask(&client, &statement).await {
                Ok(keys) => keys
                    .into_iter()
                    .for_each(|key| assert!(inserted.lock().insert(key), "{statement}")),
                Err(_) if client.is_closed() => client = it.connect().await,
                Err(_) => {}
            }
            it.wait(dice.below(20) as u64).await;
        }
    };
    let faults = async {
        fail_leaders(&it).await;
        it.wait(5000).await;
        is_over.store(true, Relaxed);
    };
    join(join_all((0..6).map(&race)), faults).await;
    let read = async || ask(&it.try_connect().await?, "SELECT id FROM t").await.ok();
    let keys = fleet.insist("read", &read).await;
    let distinct = BTreeSet::from_iter(keys.iter().cloned());
    assert!(keys.len() == distinct.len() && distinct.is_superset(&inserted.lock()));
    assert!(it.requests(&["new_key"]) > 20, "no key map was used");
}

#[test]
fn no_key_is_inserted_twice_while_registrars_fail() {
    seeds(4).for_each(|seed| play(seed, races));
}
