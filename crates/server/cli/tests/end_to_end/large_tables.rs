//! Changes that pass over a table beside its writers, where they meet other locks or a move.

use crate::altering::on_both;
use crate::harness::{Cluster, connect, open_write, sql};
use crate::held_entries::{behind, state};

const TABLE: &str = "create table t (id int primary key, a int);
    insert into t select n, n from generate_series(1, 2100) n";

/// The lock on the child holds the change up between its pass and its last lock.
#[test]
fn an_index_on_a_constant_loses_the_rows_that_are_deleted_while_it_is_built() {
    on_both(|url| {
        sql(url, TABLE);
        sql(url, "create index ones on t ((1)); create table child (id int references t)");
        let (holder, delete) =
            ("lock table child in row share mode", "delete from t where id > 2000");
        behind(url, holder, delete, || sql(url, "reindex index ones"));
        assert_eq!(sql(url, "select count(*) from t"), "2000");
    });
}

#[test]
fn a_change_does_not_wait_for_the_locks_of_its_own_transaction() {
    on_both(|url| {
        sql(url, TABLE);
        sql(url, "create table root (like t) partition by list ((id % 2))");
        sql(
            url,
            "create table even partition of root for values in (0); create table odd partition of root default",
        );
        sql(url, "insert into root select n from generate_series(1, 4200) n");
        for earlier_and_change in [
            "select from pg_class; lock table t; alter table t alter a set not null",
            "select from pg_class; lock table t in share mode; create index on t (a)",
            "select from pg_class; savepoint s; alter table t add b int; rollback to s; create index on t (a)",
            "create index on even (id); create index on odd (id)",
        ] {
            let block = format!("begin; {earlier_and_change}; commit");
            assert_eq!(state(connect(url).unwrap().batch_execute(&block)), None, "{block}");
        }
    });
}

#[test]
fn a_change_goes_on_after_its_leader_has_moved() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, TABLE);
    sql(&url, "create table versions (id int)");
    let mut migration =
        open_write(&url, "set statement_timeout = '20s'; insert into versions values (1)");
    let partition = cluster.show("shop")["partitions"][0]["id"].take();
    let next = (cluster.leader("shop") + 1) % 3;
    cluster.run(&format!("db move shop --partition {partition} --to {next} --wait"));
    migration
        .batch_execute("create index on t (a); alter table t add check (a > 0); commit")
        .unwrap();
    assert_eq!(sql(&url, "select count(*) from t, versions where a = 7"), "1");
}
