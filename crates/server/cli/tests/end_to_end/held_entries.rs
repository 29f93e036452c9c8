//! A change of the schema locks more entries than it alters. Whoever has waited for it, or given way to it, must notice that.

use std::thread;

use crate::altering::on_both;
use crate::harness::{connect, eventually, open_write, sql, try_sql};

const ORDERS: &str = "
    create table orders (id int, room int) partition by range (id);
    create table earlier partition of orders for values from (0) to (40);
    create table later partition of orders for values from (40) to (1000);
    insert into orders select n, n from generate_series(1, 100) n; create index on later (room)";

pub fn state<T>(outcome: Result<T, postgres::Error>) -> Option<String> {
    outcome.err().map(|error| error.code().expect("a server's error").code().to_owned())
}

/// Until some session waits for a lock, or the one that should `has_ended`.
pub fn await_waiter(url: &str, has_ended: impl Fn() -> bool) {
    let waiting = "select count(*) > 0 from pg_stat_activity where wait_event_type = 'Lock'";
    let mut observer = connect(url).unwrap();
    let mut is_waiting = || observer.query_one(waiting, &[]).is_ok_and(|it| it.get(0));
    eventually("a wait", || (has_ended() || is_waiting()).then_some(()));
}

/// Has `waiter` wait for the open transaction of `first`. It then does `last` and commits that.
pub fn behind<T: Send>(url: &str, first: &str, last: &str, waiter: impl FnOnce() -> T + Send) -> T {
    let mut holder = open_write(url, first);
    thread::scope(|scope| {
        let waiter = scope.spawn(waiter);
        await_waiter(url, || waiter.is_finished());
        if !last.is_empty() {
            sql(url, last);
        }
        holder.batch_execute("commit").unwrap();
        waiter.join().unwrap()
    })
}

#[test]
fn a_copy_that_waited_for_a_subtables_new_storage_has_its_rows() {
    on_both(|url| {
        sql(url, ORDERS);
        sql(url, "create materialized view report as table orders");
        for (change, copy, name) in [
            ("alter table later add primary key (id)", "create table copy as table orders", "copy"),
            ("reindex table later", "refresh materialized view report", "report"),
        ] {
            behind(url, change, "", || sql(url, copy));
            assert_eq!(sql(url, &format!("select count(*) from {name}")), "100", "{copy}");
        }
    });
}

#[test]
fn a_reader_that_gave_way_to_a_change_of_a_subtable_cannot_write() {
    on_both(|url| {
        sql(url, ORDERS);
        let mut reader = open_write(url, "select from orders where room = 0");
        sql(url, "reindex table later");
        sql(url, "insert into orders values (501, 0)");
        let booking = reader.batch_execute("insert into orders values (502, 0); commit");
        assert_eq!(state(booking).as_deref(), Some("40001"));
    });
}

#[test]
fn a_cascade_waits_for_a_change_of_the_subtable_that_it_moves_a_row_to() {
    on_both(|url| {
        sql(
            url,
            "create table shops (id int primary key); insert into shops values (1);
             create table orders (shop int references shops on update cascade, note text) partition by list (shop);
             create table one partition of orders for values in (1); create table two partition of orders for values in (2);
             insert into orders values (1, 'moved')",
        );
        let (check, write) =
            ("alter table two add check (note <> 'moved')", "update shops set id = 2");
        assert_eq!(behind(url, check, "", || state(try_sql(url, write))).as_deref(), Some("23514"));
    });
}

#[test]
fn a_subtable_keeps_its_rows_under_a_foreign_key_that_came_first() {
    on_both(|url| {
        sql(
            url,
            "create table orders (id int primary key) partition by range (id);
             create table year partition of orders default partition by range (id);
             create table month partition of year default; insert into orders values (1);
             create table lines as select id from orders",
        );
        for (removal, refusal) in [
            ("truncate month", "0A000"),
            ("drop table month", "2BP01"),
            ("alter table year detach partition month", "23503"),
        ] {
            let key = "alter table lines add constraint known foreign key (id) references orders";
            let outcome = behind(url, key, "", || state(try_sql(url, removal)));
            assert_eq!(outcome.as_deref(), Some(refusal), "{removal}");
            sql(url, "alter table lines drop constraint known");
        }
    });
}

#[test]
fn a_type_is_not_changed_under_a_new_table_that_has_it_within_another() {
    on_both(|url| {
        sql(url, "create table inmost (x int); create type outmost as (i inmost)");
        let table = "create table t (o outmost); insert into t values (row(row(1)))";
        let outcome =
            behind(url, table, "", || try_sql(url, "alter table inmost alter x type text"));
        assert_eq!(state(outcome).as_deref(), Some("0A000"));
        assert_eq!(sql(url, "select ((o).i).x from t"), "1");
    });
}

#[test]
fn a_table_is_not_published_behind_the_writer_of_a_subtable() {
    on_both(|url| {
        sql(url, ORDERS);
        sql(url, "create schema shared; create publication everything for tables in schema shared");
        sql(url, "select pg_create_logical_replication_slot('feed', 'pgoutput')");
        let _writer = open_write(url, "insert into later values (500)");
        let publish = "set lock_timeout = 50; alter table orders set schema shared";
        assert_eq!(state(try_sql(url, publish)).as_deref(), Some("55P03"));
    });
}

#[test]
fn a_write_that_waited_for_a_change_of_type_is_read_by_the_new_type() {
    on_both(|url| {
        for (former, change, written) in [
            ("int", "text using lpad(v::text, 5, '0')", "01234"),
            ("text", "jsonb using v::jsonb", "{\"a\": 1}"),
            ("text", "interval minute using null", "00:05:00"),
        ] {
            sql(url, &format!("drop table if exists t; create table t (v {former})"));
            let (change, write) = (
                format!("alter table t alter v type {change}"),
                format!("insert into t values ('{written}')"),
            );
            behind(url, &change, "", || sql(url, &write));
            assert_eq!(sql(url, "table t"), written, "{change}");
        }
        sql(url, "drop table t; create table t (v int)");
        let write = "prepare p as insert into t values ($1); execute p('01234')";
        behind(url, "alter table t alter v type text", "", || sql(url, write));
        assert_eq!(sql(url, "table t"), "01234");
    });
}
