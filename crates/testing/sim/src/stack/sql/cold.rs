//! Counts how often a statement goes to another thread for rows that are not in the cache.

use super::trips::{Exchange, play};
use crate::stack::Operator;

const TABLES: &str = "CREATE TABLE stock (id int PRIMARY KEY, shelf int, n int);
    CREATE INDEX ON stock (shelf);
    INSERT INTO stock SELECT id, id % 100, 0 FROM generate_series(1, 6400) id;
    CREATE TABLE lines (id int PRIMARY KEY, item int);
    INSERT INTO lines SELECT id, id * 97 FROM generate_series(1, 64) id";

#[test]
fn the_cold_rows_of_a_statement_or_a_pipeline_are_read_together() {
    play(async |stage| {
        stage.stack.run_script(&stage.fleet, 0, TABLES).await.unwrap();
        let node = stage.fleet.node(stage.machines[0]).unwrap();
        let mut client = stage.client(stage.machines[0]).await;
        let one = |statement| Exchange::Pipeline(vec![statement]);
        let lookups =
            (1..=64).map(|it| &*format!("SELECT n FROM stock WHERE id = {}", it * 97).leak());
        for (exchange, tag) in [
            (one("SELECT n FROM lines JOIN stock ON stock.id = item"), "SELECT 64"),
            (one("SELECT n FROM stock WHERE shelf = 7"), "SELECT 64"),
            (
                one("UPDATE stock SET n = 1 WHERE id = ANY (ARRAY(SELECT item FROM lines))"),
                "UPDATE 64",
            ),
            (
                one("UPDATE stock SET n = 2 FROM generate_series(1, 64) k WHERE id = k * 97"),
                "UPDATE 64",
            ),
            (Exchange::Pipeline(lookups.collect()), "SELECT 1"),
        ] {
            // The first time also plans it, and shows the leader that it is cold.
            let mut jobs = 0;
            for _ in 0..2 {
                node.store.empty_cache();
                client.exchange(&one("UPDATE counts SET n = n + 1")).await;
                let before = node.process.jobs_finished();
                assert_eq!(client.exchange(&exchange).await[0], tag);
                jobs = node.process.jobs_finished() - before;
            }
            assert!((8..32).contains(&jobs), "{jobs} for {exchange:?}");
        }
    });
}
