//! Changes that pass over a table beside its writers, where they meet other locks or a move.

use crate::altering::on_both;
use crate::harness::{Cluster, connect, open_write, sql, try_sql};
use crate::held_entries::{await_waiter, behind, state};

const TABLE: &str = "create table t (id int primary key, a int);
    insert into t select n, n from generate_series(1, 2100) n";

/// The lock on the child holds the change up between its pass and its last lock.
#[test]
fn an_index_on_a_constant_loses_the_rows_that_are_deleted_while_it_is_built() {
    on_both(|url| {
        // So many, and so wide, that a count reads the index.
        sql(url, "create table t (id int primary key, note text default repeat('x', 200))");
        sql(url, "insert into t select generate_series(1, 5100)");
        sql(url, "create index ones on t ((1)); create table child (id int references t)");
        let (holder, delete) =
            ("lock table child in row share mode", "delete from t where id > 5050");
        behind(url, holder, delete, || sql(url, "reindex index ones"));
        assert_eq!(sql(url, "select count(*) from t"), "5050");
    });
}

/// The child is the older, so the change waits for it before it asks for its own table.
#[test]
fn a_pass_outlasts_a_change_that_has_only_held_its_table() {
    on_both(|url| {
        sql(url, "create table child (id int); create table versions ()");
        sql(url, TABLE);
        sql(url, "create index by_a on t (a); alter table child add foreign key (id) references t");
        let mut migration = open_write(url, "insert into versions default values");
        let holder = "lock table child in row share mode";
        let other = "set statement_timeout = '20s'; select from t limit 1; create table staging (id int references t); drop table staging";
        let outcome =
            behind(url, holder, other, || migration.batch_execute("reindex index by_a; commit"));
        assert_eq!(state(outcome), None);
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
fn a_change_that_has_searched_its_table_is_not_aborted_for_an_insert_that_waits() {
    let cluster = Cluster::start();
    let url = &cluster.create("shop");
    sql(url, TABLE);
    let mut migration = open_write(url, "update t set a = 0 where a is null");
    std::thread::scope(|scope| {
        let insert = scope.spawn(|| try_sql(url, "insert into t values (0, 0)"));
        await_waiter(url, || insert.is_finished());
        migration.batch_execute("alter table t alter a set not null; commit").unwrap();
        assert_eq!(state(insert.join().unwrap()), None);
    });
}

/// Each row is written after the change's `now()`, and before the change has read it.
#[test]
fn a_check_against_the_time_is_validated_beside_writers() {
    on_both(|url| {
        sql(url, "create table events as select now() at from generate_series(1, 2100)");
        sql(url, "alter table events add constraint is_past check (at <= now()) not valid");
        sql(url, "create table gate (id int primary key); alter table events add id int");
        sql(
            url,
            "alter table events add constraint gated foreign key (id) references gate not valid",
        );
        let validate = "alter table events validate constraint is_past, validate constraint gated";
        let (holder, write) =
            ("lock table gate in row share mode", "insert into events values (now())");
        assert_eq!(behind(url, holder, write, || state(try_sql(url, validate))), None);

        sql(
            url,
            "alter table events add constraint is_old check (at < now() - interval '1 day') not valid",
        );
        let validate = "alter table events validate constraint is_old";
        assert_eq!(state(try_sql(url, validate)).as_deref(), Some("23514"));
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
