//! `rookery node` and `rookery init`, as they are used on separate machines.

use std::thread;

use crate::harness::{refusal, sql, success};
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
