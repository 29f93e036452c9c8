//! A statement that was running on a node that crashed is not sent on to the next.

use rustix::process::Signal;

use crate::harness::{Cluster, eventually, open_write, sql};
use crate::wire::Wire;

#[test]
fn a_statement_is_sent_again_if_its_leader_was_killed_but_not_if_that_crashed() {
    let (sent_again, refused) = (("UPDATE 1 | ready I", "1"), ("ERROR 40001 | ready I", "0"));
    for (signal, expected) in
        [(Signal::KILL, sent_again), (Signal::ABORT, refused), (Signal::SEGV, refused)]
    {
        let cluster = Cluster::start();
        let (url, leader) = (cluster.create("shop"), cluster.leader("shop"));
        cluster.run("fleet autopilot off");
        let url = cluster.url_at(&url, (leader + 1) % 3);
        sql(&url, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
        let _holder = open_write(&url, "UPDATE t SET n = 10 WHERE id = 1");
        let mut wire = Wire::open(&url);
        wire.say(&["query UPDATE t SET n = n + 1 WHERE id = 1"]);
        eventually("the statement to wait", || {
            (sql(&url, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "0").then_some(())
        });
        cluster.signal(leader, signal);
        assert_eq!((&*wire.hear(), &*sql(&url, "SELECT n FROM t")), expected, "{signal:?}");
    }
}
