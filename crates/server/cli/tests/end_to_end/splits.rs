//! Splitting, cutting again and merging a tenant, from the operator's side.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use serde_json::Value;

use crate::harness::{Cluster, connect, eventually, open_write, sql};

const ACCOUNTS: &str =
    "create table account (branch int, id int, balance int, primary key (branch, id));
    insert into account select n % 8, n, 100 from generate_series(0, 3999) n";
const ONE_WRITE: &str = "update account set balance = 0 where branch = 0 and id = 0";

fn partitions(cluster: &Cluster) -> Vec<Value> {
    cluster.show("bank")["partitions"].as_array().unwrap().clone()
}

#[test]
fn transfers_go_on_unharmed_while_a_tenant_is_split_cut_again_moved_and_merged() {
    let cluster = Cluster::start_with("--nodes 4");
    let url = cluster.create("bank");
    sql(&url, ACCOUNTS);
    let layout = cluster.dir.path().join("layout.json");
    std::fs::write(&layout, r#"{"tables": {"account": {"by": {"columns": ["branch"]}}}}"#).unwrap();
    let stop = AtomicBool::new(false);
    let sent: i64 = thread::scope(|scope| {
        // Each client moves money from its own account to others', in order of key, so none deadlock.
        let clients: Vec<_> = (0..4).map(|own| {
            let (url, stop) = (&url, &stop);
            scope.spawn(move || {
                let (mut client, mut sent) = (connect(url).unwrap(), 0);
                while !stop.load(Ordering::Relaxed) {
                    let other = 8 + (sent * 37 + own) % 3992;
                    let change = |id: i64, by| format!("update account set balance = balance + {by} where branch = {} and id = {id};", id % 8);
                    match client.batch_execute(&(change(own, -1) + &change(other, 1))) {
                        Ok(()) => sent += 1,
                        Err(error) => assert_eq!(error.code().unwrap().code(), "40001", "{error:?}"),
                    }
                }
                sent
            })
        }).collect();
        let _stop = Stop(&stop);
        let cuts = [
            (4, "--by hash".into()),
            (8, format!("--layout {}", layout.display())),
            (1, "--by hash".into()),
        ];
        for (count, how) in cuts {
            cluster.run(&format!("db split bank --partitions {count} {how} --wait"));
            assert_eq!(partitions(&cluster).len(), count);
            let last = partitions(&cluster)[count - 1]["id"].clone();
            cluster.run(&format!("db move bank --partition {last} --to 3 --wait"));
            assert_eq!(sql(&url, "select count(*), sum(balance) from account"), "4000|400000");
        }
        drop(_stop);
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert_eq!(sql(&url, "select sum(100 - balance) from account where id < 4"), sent.to_string());
    let shown = cluster.show("bank");
    assert!(shown["committed"].as_i64().unwrap() >= sent);
    assert!(shown["committed_cross_partition"].as_i64().unwrap() > 0);
    assert_eq!((&shown["moves_running"], &shown["moves_done"]), (&0.into(), &6.into()));
}

/// Stops the clients however the test ends.
pub struct Stop<'a>(pub &'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_split_that_cannot_work_is_refused_and_one_that_is_dropped_midway_leaves_nothing() {
    let cluster = Cluster::start();
    let url = cluster.create("bank");
    sql(&url, ACCOUNTS);
    cluster.refuses("db split nobody --partitions 2 --by hash", "no database");
    cluster.refuses("db split bank --partitions 0 --by hash", "from 1 to 128");
    cluster.refuses("db split bank --partitions 129 --by hash", "from 1 to 128");
    let layout = cluster.dir.path().join("layout.json");
    std::fs::write(&layout, r#"{"tables": {"acount": "copied"}}"#).unwrap();
    cluster
        .refuses(&format!("db split bank --partitions 2 --layout {}", layout.display()), "acount");
    assert_eq!(partitions(&cluster).len(), 1);

    // A transaction that is open keeps the fence from closing, so the split cannot finish.
    let mut holder = connect(&url).unwrap();
    holder.batch_execute("begin; update account set balance = 0").unwrap();
    cluster.run("db split bank --partitions 4 --by hash");
    cluster.refuses("db split bank --partitions 2 --by hash", "under way");
    cluster.run("db drop bank --purge");
    eventually("only the directory is left", || (cluster.loads() == [1, 1, 1]).then_some(()));
}

#[test]
fn a_tenant_that_is_dropped_while_its_rows_move_leaves_nothing() {
    let cluster = Cluster::start_with("--disk fsync=50ms");
    let url = cluster.create("bank");
    sql(&url, &ACCOUNTS.replace("3999", "39999"));
    let _writer = open_write(&url, ONE_WRITE);
    cluster.run("db split bank --partitions 4 --by hash");
    let rows_done = || cluster.show("bank")["split_rows_done"].as_u64();
    eventually("rows on their way", || rows_done().filter(|&rows| rows > 0));
    cluster.run("db drop bank --purge");
    eventually("only the directory is left", || (cluster.loads() == [1, 1, 1]).then_some(()));
}

#[test]
fn a_split_finishes_though_every_node_is_killed_in_turn() {
    let cluster = Cluster::start_with("--disk fsync=5ms");
    let url = cluster.create("bank");
    sql(&url, &ACCOUNTS.replace("3999", "99999"));
    let _writer = open_write(&url, ONE_WRITE);
    cluster.run("db split bank --partitions 4 --by hash");
    assert_eq!(cluster.show("bank")["moves_running"], 1);
    for node in 0..3 {
        cluster.kill(node);
        cluster.restart(node);
        cluster.await_up(node);
    }
    eventually("it is done", || (cluster.show("bank")["moves_done"] == 1).then_some(()));
    assert!(partitions(&cluster).iter().all(|partition| partition["bytes"].as_u64() > Some(0)));
    assert_eq!(sql(&url, "select count(*), count(distinct id) from account"), "100000|100000");
}

#[test]
fn a_procedure_commits_each_round_once_while_its_tenant_is_split_and_moved() {
    const ROUNDS: &str = "do $$ declare n int := 0; begin
        while not exists (select from stop) loop
            n := n + 1; insert into round values (n); update total set sum = sum + n; commit;
            insert into round values (-n); perform pg_sleep(0.01); rollback;
        end loop;
        update stop set rounds = n;
    end $$";
    let cluster = Cluster::start_with("--nodes 4");
    let url = cluster.create("bank");
    sql(
        &url,
        "create table stop (rounds int); create table total as select 0 as sum;
        create table round (n int) partition by hash (n);
        create table even partition of round for values with (modulus 2, remainder 0);
        create table odd partition of round for values with (modulus 2, remainder 1)",
    );
    let count = || sql(&url, "select count(*) from round").parse::<u32>().unwrap();
    thread::scope(|scope| {
        let running = scope.spawn(|| sql(&url, ROUNDS));
        let split = |count| format!("db split bank --partitions {count} --by hash --wait");
        let only = partitions(&cluster)[0]["id"].clone();
        for command in
            [format!("db move bank --partition {only} --to 3 --wait"), split(3), split(1)]
        {
            let before = count();
            eventually("more rounds", || {
                (count() > before + 2 || running.is_finished()).then_some(())
            });
            cluster.run(&command);
        }
        sql(&url, "insert into stop values (null)");
    });
    let is_whole = "select count(*) = rounds, count(distinct n) = rounds, min(n), sum(n) = (table total) from round, stop group by rounds";
    assert_eq!(sql(&url, is_whole), "t|t|1|t");
}
