//! Statements that read a busy table and write another.

use futures::future::{join, join3};
use rookery_sql::catalog::Oid;

use super::migrations::{Shop, on_both};
use crate::stack::Stack;

const TABLES: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, n int DEFAULT 0); INSERT INTO orders SELECT generate_series(1, 9000);
    CREATE TABLE gate AS SELECT 0 AS n;
    CREATE FUNCTION marks() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM orders WHERE id < 0); END $$;
    CREATE VIEW early AS SELECT id, (SELECT marks()) AS marks FROM orders WHERE id < 100 OR n > 9
        UNION ALL SELECT n, n FROM gate WHERE n < 0;
    CREATE TABLE added (serial serial, id int, marks bigint);
    CREATE MATERIALIZED VIEW kept AS TABLE early";
/// Each with its target.
const SUMMARIES: [(&str, &str); 3] = [
    ("INSERT INTO added (id, marks) TABLE early", "added"),
    ("REFRESH MATERIALIZED VIEW kept", "kept"),
    ("CREATE TABLE made AS TABLE early", "made"),
];

impl Shop {
    async fn run(&self, script: &str) {
        self.session().run_script(script).await.unwrap();
    }

    async fn value(&self, query: &str) -> String {
        let mut session = self.session();
        session.run_script("SELECT").await.unwrap();
        session.query(query, false).await.unwrap()[0][0].clone().unwrap_or_default()
    }

    async fn has_notice(&self) -> bool {
        self.catalog().await.is_some_and(|it| !it.summaries.running.is_empty())
    }

    /// Keeps the next summary that posts a notice from committing, for a while. Through SQL that would meet the notice.
    async fn hold_summary(&self) {
        let catalog = self.catalog().await.unwrap();
        let added = catalog.tables().find(|it| it.name == "added").unwrap().rows;
        self.hold_after(Oid::SUMMARIES, Oid::HEAD, Some(added)).await;
    }

    /// Runs `summary`, which with locks waits at the gate and holds up a writer. Once it reads a snapshot, one more order is marked,
    /// and then comes `meanwhile`.
    async fn summarize(&self, summary: &str, meanwhile: impl Future<Output = ()>) -> String {
        let [mut session, mut keeper, mut writer] = [(); 3].map(|()| self.session());
        // A partition has only heard of a table's size, and this has it ask.
        session.run_script("SELECT sum(reltuples) FROM pg_class").await.unwrap();
        keeper.run_script("BEGIN; UPDATE gate SET n = n + 1").await.unwrap();
        let hindrance = async {
            self.pause(100).await;
            writer.run_script("UPDATE orders SET n = 1 WHERE id = 1").await.unwrap();
            self.pause(200).await;
            keeper.run_script("ROLLBACK").await.unwrap();
            let lowest = self.value("SELECT least(min(id), 0) FROM orders").await;
            writer.run_script(&format!("INSERT INTO orders VALUES ({lowest} - 1)")).await.unwrap();
            assert!(self.has_notice().await, "{summary} has held up a writer");
            meanwhile.await;
        };
        join3(session.state_after(summary), hindrance, self.hold_summary()).await.0
    }

    /// How many marked orders the target lacks, by its own rows and by its function.
    async fn missing_from(&self, target: &str) -> String {
        let own = format!("(SELECT count(DISTINCT id) FROM {target} WHERE id < 0)");
        self.value(&format!(
            "SELECT concat(marks() - {own}, ' ', marks() - max(marks)) FROM {target}"
        ))
        .await
    }
}

#[test]
fn a_summary_comes_before_the_writers_beside_it_and_its_readers_wait() {
    on_both(async |shop| {
        shop.run(TABLES).await;
        for (summary, target) in SUMMARIES {
            let listed = async {
                let count =
                    shop.value("SELECT count(*) FROM pg_class WHERE relname || '' = 'made'").await;
                assert_eq!(count == "1", target == "made");
            };
            let read = async { assert_eq!(shop.missing_from(target).await, "1 1", "{summary}") };
            let both = async { _ = join(listed, read).await };
            assert_eq!(shop.summarize(summary, both).await, "ok", "{summary}");
            assert!(!shop.has_notice().await);
        }
    });
}

#[test]
fn a_summary_begins_again_with_locks_if_its_target_cannot_be_waited_for() {
    on_both(async |shop| {
        shop.run(TABLES).await;
        let users = [
            (0, "BEGIN READ ONLY; SELECT pg_export_snapshot()", "TABLE added"),
            (1, "BEGIN READ ONLY; SELECT pg_export_snapshot()", "SELECT count(*) FROM kept"),
            (2, "BEGIN; TABLE kinds", "SELECT count(*) FROM pg_class"),
            (0, "BEGIN; UPDATE kinds SET id = id", "INSERT INTO added (id) VALUES (1)"),
        ];
        for (at, first, then) in users {
            let ((summary, target), mut session) = (SUMMARIES[at], shop.session());
            session.run_script("SELECT").await.unwrap();
            let user = async {
                for script in [first, then, "COMMIT"] {
                    assert_eq!(session.state_after(script).await, "ok", "{script}");
                }
            };
            assert_eq!(shop.summarize(summary, user).await, "ok", "{summary}");
            assert_eq!(shop.missing_from(target).await, "0 0", "{summary}, beside {then}");
        }
    });
}

#[test]
fn a_snapshot_from_during_a_summary_never_shows_its_target_without_it() {
    on_both(async |shop| {
        shop.run(TABLES).await;
        for (summary, target) in SUMMARIES {
            let mut session = shop.session();
            session.run_script("SELECT").await.unwrap();
            let viewer = async {
                session.run_script("BEGIN READ ONLY; SELECT pg_export_snapshot()").await.unwrap();
            };
            assert_eq!(shop.summarize(summary, viewer).await, "ok", "{summary}");
            assert_eq!(session.state_after("SELECT count(*) FROM orders").await, "ok");
            assert_eq!(session.state_after(&format!("TABLE {target}")).await, "40001", "{summary}");
            session.run_script("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_summary_ends_through_a_failover_or_leaves_nothing() {
    on_both(async |shop| {
        shop.run(TABLES).await;
        let failover = async {
            let (machine, _) = shop.fleet.leader_of(shop.stack.partitions(0)[0]).unwrap();
            shop.fleet.crash(machine);
            shop.pause(5000).await;
            shop.fleet.start(machine);
        };
        let state = shop.summarize(SUMMARIES[0].0, failover).await;
        shop.pause(20_000).await;
        let rows = shop.value("SELECT count(*) FROM added WHERE id > 0").await;
        let expected: &[&str] = match &*state {
            "ok" => &["99"],
            "40001" => &["0"],
            "40003" | "lost" => &["0", "99"],
            _ => &[],
        };
        assert!(expected.contains(&&*rows), "{rows} rows after {state}");
        // A commit across partitions is answered before it is applied.
        shop.pause(100).await;
        assert!(!shop.has_notice().await);
    });
}
