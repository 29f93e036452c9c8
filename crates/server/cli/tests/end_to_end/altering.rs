//! Changing the schema while others work.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use crate::harness::{Cluster, connect, eventually, open_write, sql, try_sql};

/// Runs a story on a whole tenant, and on a split one.
pub fn on_both(story: impl Fn(&str)) {
    let cluster = Cluster::start();
    let urls = ["whole", "split"].map(|name| cluster.create(name));
    cluster.run("db split split --partitions 3 --by hash --wait");
    urls.iter().for_each(|url| story(url));
}

/// Runs `second` while the transaction of `first` is open, and gives its SQLSTATE if it fails.
fn race(url: &str, first: &str, second: &str) -> Option<String> {
    let mut holder = connect(url).unwrap();
    holder.batch_execute(&format!("begin; {first}")).unwrap();
    let outcome = thread::scope(|scope| {
        let waiter = scope.spawn(|| try_sql(url, second));
        // The outcome is the same if this is too short.
        thread::sleep(Duration::from_millis(50));
        holder.batch_execute("commit").unwrap();
        waiter.join().unwrap()
    });
    outcome.err().map(|error| error.code().unwrap().code().to_owned())
}

#[test]
fn a_change_that_waited_for_another_sees_what_that_one_did() {
    on_both(|url| {
        sql(
            url,
            "create schema s; create table t (a int, b int, c int); create type e as enum ('x')",
        );
        for (first, second, state) in [
            ("create table u (a int)", "create table u (b int)", Some("42P07")),
            ("create table v (a int)", "create table if not exists v (b int)", None),
            ("alter table t add d int", "alter table t add e int", None),
            ("create view w as select b from t", "alter table t drop b", Some("2BP01")),
            ("alter table t drop c", "create view x as select c from t", Some("42703")),
            ("create table s.t (a int)", "drop schema s", Some("2BP01")),
            ("drop schema s cascade", "create table s.u (a int)", Some("3F000")),
            ("drop type e", "create table y (a e)", Some("42704")),
        ] {
            assert_eq!(race(url, first, second).as_deref(), state, "{second}");
        }
        sql(url, "select a, b, d, e from t");
    });
}

#[test]
fn a_transaction_changes_a_large_table_while_another_change_waits_for_it() {
    on_both(|url| {
        sql(
            url,
            "create table t (id int, code int); create table root (like t) partition by list (code)",
        );
        sql(url, "create table leaf partition of root default");
        for (used, changed) in [("t", "t"), ("leaf", "root")] {
            sql(url, &format!("insert into {used} select n, n from generate_series(1, 6000) n"));
            let mut holder = connect(url).unwrap();
            let begin =
                format!("set statement_timeout = '60s'; begin; delete from {used} where id = 1");
            holder.batch_execute(&begin).unwrap();
            let change = format!("alter table {changed} add later int default 7; commit");
            let outcome = thread::scope(|scope| {
                scope.spawn(|| sql(url, &format!("create index {used}_code on {used} (code)")));
                // The outcome is the same if this is too short.
                thread::sleep(Duration::from_millis(500));
                holder
                    .batch_execute(&change)
                    .inspect_err(|_| holder.batch_execute("rollback").unwrap())
            });
            // It may have to give way, but not by its timeout.
            if let Err(error) = outcome {
                assert_eq!(error.code().map(|it| it.code()), Some("40001"), "{error:?}");
                holder.batch_execute(&format!("{begin}; {change}")).unwrap();
            }
            assert_eq!(
                sql(url, &format!("select min(id), sum(later) from {used} where code < 4")),
                "2|14"
            );
            let is_valid = format!(
                "select indisvalid from pg_index where indexrelid = '{used}_code'::regclass"
            );
            assert_eq!(sql(url, &is_valid), "t");
        }
    });
}

/// The build has the table's claim, and waits for a writer. That waits for a row of one who wants the claim.
#[test]
fn a_deadlock_is_found_that_runs_through_a_change_and_two_others() {
    on_both(|url| {
        sql(url, "create table t as select n id, n code from generate_series(1, 6000) n");
        sql(url, "create table other (id int primary key, n int); insert into other values (1, 0)");
        let open = |write| open_write(url, &format!("set statement_timeout = '60s'; {write}"));
        let (writer, changer) =
            (open("delete from t where id = 1"), open("update other set n = 1"));
        let waits = [(writer, "update other set n = 2"), (changer, "alter table t add later int")];
        let states = thread::scope(|scope| {
            scope.spawn(|| sql(url, "create index t_code on t (code)"));
            // The outcome is the same if this is too short.
            thread::sleep(Duration::from_millis(500));
            let threads = waits.map(|(mut client, wait)| {
                scope.spawn(move || client.batch_execute(&format!("{wait}; commit")).err())
            });
            threads.map(|it| it.join().unwrap().map(|it| it.code().unwrap().code().to_owned()))
        });
        let states = Vec::from_iter(states.into_iter().flatten());
        assert!(states == ["40001"] || states == ["40P01"], "{states:?}");
        assert_eq!(
            sql(url, "select indisvalid from pg_index where indexrelid = 't_code'::regclass"),
            "t"
        );
    });
}

/// Nearly all rows are in one partition, so a scan has read the others to their ends long before it.
#[test]
fn an_index_has_the_rows_that_changed_partitions_while_it_was_built() {
    let cluster = Cluster::start();
    let url = &cluster.create("shop");
    sql(
        url,
        "create table t (id int primary key, owner int, code int);
         insert into t select n, case when n % 1000 = 0 then n / 1000 else 0 end, n from generate_series(1, 60000) n",
    );
    let layout = serde_json::json!({"tables": {"t": {"by": {"columns": ["owner"]}}}});
    cluster.run(&cluster.split_command("shop", &layout));
    let is_built = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut mover = connect(url).unwrap();
            for id in (1..60000).rev().take_while(|_| !is_built.load(Relaxed)) {
                mover
                    .batch_execute(&format!("update t set owner = id % 60 where id = {id}"))
                    .unwrap();
            }
        });
        let built =
            try_sql(url, "create index one on t (code); commit; create index two on t ((-code))");
        is_built.store(true, Relaxed);
        built.unwrap();
    });
    for (index, key) in [("one", "code"), ("two", "-code")] {
        let count = format!("select count(*) from t where {key} > -99999 and {key} < 99999");
        let entries = format!("select reltuples from pg_class where relname = '{index}'");
        eventually("an entry for each row", || (sql(url, &entries) == "60000").then_some(()));
        assert_eq!(sql(url, &count), "60000");
    }
}

#[test]
fn an_index_is_built_concurrently_while_writers_go_on() {
    on_both(|url| {
        sql(url, "create table t (id int primary key, code int)");
        sql(url, "insert into t select n, n from generate_series(1, 6000) n");
        let mut straggler = connect(url).unwrap();
        straggler.batch_execute("begin; insert into t values (0, 0)").unwrap();
        let is_built = AtomicBool::new(false);
        let write = |round: i32| {
            let id = 1 + round * 97 % 6000;
            match round % 3 {
                0 => format!("update t set code = -code where id = {id}"),
                1 => format!("update t set id = -id where id = {id}"),
                _ => format!(
                    "with gone as (delete from t where id = {id}) insert into t values (9000 + {round}, 9000 + {round})"
                ),
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                let built = try_sql(url, "create unique index concurrently t_code on t (code)");
                is_built.store(true, Relaxed);
                built.unwrap();
            });
            // The build waits for the straggler, and nobody waits for the build.
            thread::sleep(Duration::from_millis(100));
            let mut writer = connect(url).unwrap();
            writer.batch_execute("set statement_timeout = '30s'").unwrap();
            (0..30).for_each(|round| writer.batch_execute(&write(round)).unwrap());
            assert!(!is_built.load(Relaxed));
            straggler.batch_execute("commit").unwrap();
            for round in (30..).take_while(|_| !is_built.load(Relaxed)) {
                writer.batch_execute(&write(round)).unwrap();
            }
        });
        let through =
            |test: &str| format!("select count(*), sum(id::bigint * code) from t where {test}");
        let by_index = through("code > -99999 and code < 99999");
        assert!(sql(url, &format!("explain {by_index}")).contains("using t_code"));
        assert_eq!(sql(url, &by_index), sql(url, &through("true")));
        let counts =
            "select count(distinct reltuples) from pg_class where relname in ('t', 't_code')";
        eventually("as many entries as rows", || (sql(url, counts) == "1").then_some(()));
    });
}

#[test]
fn an_enum_is_not_dropped_from_under_an_expression_that_names_it() {
    on_both(|url| {
        let users = [
            "create table # (a text check (a::e# <> 'x'))",
            "create table # (a text default 'x'::e#::text)",
            "create view # as select 'x'::e# < 'y' as a",
        ];
        for (number, user) in users.iter().enumerate() {
            for (name, drops_first, state) in [("late", true, "42704"), ("early", false, "2BP01")] {
                let name = format!("{name}{number}");
                sql(url, &format!("create type e{name} as enum ('x', 'y')"));
                let (user, dropper) = (user.replace('#', &name), format!("drop type e{name}"));
                let (first, second) = if drops_first { (dropper, user) } else { (user, dropper) };
                assert_eq!(race(url, &first, &second).as_deref(), Some(state), "{second}");
            }
        }
    });
}

/// A rewrite would give the table, or an index, other storage.
#[test]
fn a_change_that_leaves_the_stored_values_good_rewrites_nothing() {
    on_both(|url| {
        sql(
            url,
            "create type state as enum ('new', 'paid');
             create table t (id int primary key, total numeric(6, 2) check (total > 0), at timestamp(0), state state, states state[]);
             insert into t select n, n, null, 'paid', '{new,paid}' from generate_series(1, 3000) n;
             create unique index totals on t (total); create index paid on t (id) where state = 'paid' and id > 5",
        );
        let storage = "select string_agg(relfilenode::text, ' ' order by relname) from pg_class where relname in ('t', 'totals', 'paid')";
        let before = sql(url, storage);
        for change in [
            "alter table t alter id type bigint using id::bigint",
            "alter table t alter total type numeric(12, 2), alter at type timestamp(3)",
            "alter table t add unique using index totals",
            "alter type state rename value 'paid' to 'settled'",
        ] {
            sql(url, change);
            assert_eq!(sql(url, storage), before, "{change}");
        }
        sql(url, "insert into t values (5000000000, 1234567.5, null, 'settled', '{new,settled}')");
        let labels =
            "select state::text || states::text || ' ' || count(*) from t group by state, states";
        assert_eq!(sql(url, labels), "settled{new,settled} 3001");
        assert_eq!(sql(url, "select count(*) from t where state = 'settled' and id > 2990"), "11");
        assert_eq!(sql(url, "select count(*) from t where state::text = 'settled'"), "3001");
        assert!(try_sql(url, "insert into t values (0, 7)").is_err());
        sql(url, "alter table t alter total type numeric(12, 1)");
        assert_ne!(sql(url, storage), before);
    });
}
