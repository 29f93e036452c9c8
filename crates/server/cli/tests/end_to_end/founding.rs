//! `rookery node` and `rookery init`, as they are used on separate machines.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use serde_json::Value;

use crate::harness::{copy_dir, eventually, refusal, sql, success, try_sql};
use crate::machines::Machines;

#[test]
fn of_racing_inits_exactly_one_founds_the_cluster() {
    let machines = Machines::new();
    let _nodes = [0, 1, 2].map(|index| machines.start(index, &format!("disk{index}")));
    refusal(&mut machines.command(0, "init --secret-file wrong"), "not the secret");

    let outputs = thread::scope(|scope| {
        let inits = [0, 1, 2].map(|index| machines.command(index, "init --secret-file secret"));
        let racers = inits.map(|mut init| scope.spawn(move || init.output().unwrap()));
        racers.map(|racer| racer.join().unwrap())
    });
    let winners: Vec<_> = outputs.iter().filter(|output| output.status.success()).collect();
    assert_eq!(winners.len(), 1, "{outputs:?}");
    refusal(&mut machines.command(1, "init --secret-file secret"), "already initialized");

    let token = String::from_utf8_lossy(&winners[0].stdout);
    let create = format!("db create shop --size 1GB --tps 1 --token {token}");
    let url = success(&mut machines.command(2, &create));
    assert!(url.contains(&machines.address(2, 1)), "{url}");
    assert_eq!(sql(&url, "SELECT 1"), "1");
}

#[test]
fn nodes_with_empty_disks_found_nothing_while_one_that_remembers_is_away() {
    let machines = Machines::new();
    let nodes = [0, 1, 2].map(|index| machines.start(index, &format!("disk{index}")));
    success(&mut machines.command(0, "init --secret-file secret"));
    drop(nodes);

    let _blank = [0, 1].map(|index| machines.start(index, &format!("blank{index}")));
    refusal(&mut machines.command(0, "init --secret-file secret"), "cannot reach");
    let _old = machines.start(2, "disk2");
    refusal(&mut machines.command(0, "init --secret-file secret"), "already initialized");
}

#[test]
fn a_disk_of_an_earlier_cluster_with_the_same_secret_is_refused_and_erases_nothing() {
    let machines = Machines::new();
    let found = |disks: &str| {
        let nodes = [0, 1, 2].map(|index| machines.start(index, &format!("{disks}{index}")));
        success(&mut machines.command(0, "init --secret-file secret"));
        (nodes, success(&mut machines.operator(0, "db create shop --size 1GB --tps 1")))
    };
    let (nodes, _) = found("earlier");
    success(&mut machines.operator(0, "db drop shop --purge"));
    drop(nodes);
    let (nodes, url) = found("disk");
    sql(&url, "CREATE TABLE t AS SELECT 1");
    drop(nodes);

    let stranger = machines.start(2, "earlier2");
    let _nodes = [0, 1].map(|index| machines.start(index, &format!("disk{index}")));
    for index in [0, 2] {
        eventually("the reason", || {
            let status = success(&mut machines.operator(index, "fleet status --json"));
            status.contains("belongs to another cluster").then_some(())
        });
    }
    drop(stranger);
    let _own = machines.start(2, "disk2");
    assert_eq!(eventually("an answer", || try_sql(&url, "TABLE t").ok()), "1");
}

#[test]
fn a_copy_of_a_cluster_at_other_addresses_stays_apart_from_it() {
    let machines = Machines::new();
    let start = |index: u16| {
        let own = machines.address(index, 0);
        let words = format!("--data-dir disk{index} --advertise {own} --secret-file secret");
        let first = machines.address(index / 2 * 2, 0);
        machines.start_with(index, &format!("{words} --name {} --join {first}", index % 2))
    };
    let nodes = [0, 1].map(start);
    success(&mut machines.command(1, "init --secret-file secret"));
    let url = success(&mut machines.operator(0, "db create shop --size 1GB --tps 1"));
    sql(&url, "CREATE TABLE t AS SELECT 1");
    drop(nodes);
    for index in 0..2 {
        let [from, to] = [index, index + 2].map(|it| machines.path(&format!("disk{it}")));
        copy_dir(&from, &to);
    }

    let links = |index: u16| {
        let log = std::fs::read_to_string(machines.path(&format!("log{index}"))).unwrap();
        log.matches("linked to a node").count()
    };
    // The original's other node is away, so that it would take the copy for that one.
    let (before, _nodes) = (links(0), [0, 3, 2].map(start));
    eventually("the copies to find each other", || (links(2) > 0).then_some(()));
    thread::sleep(Duration::from_secs(2));
    assert_eq!(links(0), before);

    let _last = start(1);
    let copy = url.replace(&machines.address(0, 1), &machines.address(2, 1));
    for (url, own) in [(&url, 2), (&copy, 3)] {
        eventually("an answer", || {
            // Copies go on only once the latest disks have been given up.
            let status = success(&mut machines.operator(2, "fleet status"));
            if status.contains("fleet forget 1") {
                machines.operator(2, "fleet forget 1 --accept-loss").output().unwrap();
            }
            status.matches(" up").nth(1).and_then(|_| try_sql(url, "TABLE t").ok())
        });
        sql(url, &format!("INSERT INTO t VALUES ({own})"));
    }
    assert_eq!([&url, &copy].map(|url| sql(url, "SELECT * FROM t ORDER BY 1")), ["1\n2", "1\n3"]);
}

#[test]
fn cells_find_each_other_by_their_seeds_when_every_node_has_a_new_address() {
    restart_two_cells([(6, 6..9), (6, 6..12)]);
}

#[test]
fn a_cell_that_has_stayed_finds_the_first_at_the_new_addresses_in_its_seeds() {
    restart_two_cells([(6, 6..9), (0, 6..9)]);
}

/// Node N of each cell comes back in the place `first + N`, with the places of its `seeds`.
fn restart_two_cells(cells: [(u16, Range<u16>); 2]) {
    let machines = Machines::new();
    let start = |node: u16, (first, seeds): (u16, Range<u16>)| {
        let own = machines.address(first + node, 0);
        let seeds = Vec::from_iter(seeds.map(|it| machines.address(it, 0)));
        let words = format!(
            "--name {node} --data-dir disk{node} --advertise {own} --join {} --secret-file secret \
             --cell-nodes 3 --memory 1GB",
            seeds.join(",")
        );
        machines.start_with(first + node, &words)
    };
    let await_all = |through: u16| {
        eventually("every node up", || {
            let status = machines.operator(through, "fleet status --json").output().unwrap();
            let nodes = serde_json::from_slice::<Value>(&status.stdout).ok()?["nodes"].take();
            let up = nodes.as_array()?.iter().filter(|it| it["up"] == true);
            let cells = Vec::from_iter(up.filter_map(|it| it["cell"].as_u64()));
            cells.iter().copied().max().filter(|&last| cells.len() == 6 && last > 0)
        })
    };
    let first_cell = [0, 1, 2].map(|node| start(node, (0, 0..3)));
    success(&mut machines.command(0, "init --secret-file secret"));
    let url = success(&mut machines.operator(0, "db create shop --size 1GB --tps 1"));
    let second_cell = [3, 4, 5].map(|node| start(node, (0, 0..3)));
    let cell = await_all(0);
    success(&mut machines.operator(0, &format!("db move shop --cell {cell} --wait")));
    sql(&url, "CREATE TABLE t AS SELECT 1");
    drop((first_cell, second_cell));

    let _nodes = [0, 1, 2, 3, 4, 5].map(|node| start(node, cells[usize::from(node / 3)].clone()));
    await_all(6);
    let url = url.replace(&machines.address(0, 1), &machines.address(6, 1));
    assert_eq!(eventually("an answer", || try_sql(&url, "TABLE t").ok()), "1");
}
