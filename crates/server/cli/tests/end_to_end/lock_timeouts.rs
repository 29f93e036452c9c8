//! A `lock_timeout` that is changed in the middle of a statement.

use postgres::error::SqlState;

use crate::harness::{Cluster, connect, open_write, sql};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 6), 0;
    CREATE TABLE other AS SELECT generate_series(1, 30) AS id;
    CREATE FUNCTION hasty(int) RETURNS void LANGUAGE sql SET lock_timeout = 20 AS 'UPDATE t SET n = 2 WHERE id = $1'";
const WRITE: &str = "UPDATE t SET n = 2 WHERE id = $id";

#[test]
fn the_next_wait_heeds_what_a_function_has_set_and_not_what_has_been_undone() {
    let cluster = Cluster::start();
    let urls = [cluster.create("whole"), cluster.create("split")];
    urls.iter().for_each(|url| drop(sql(url, SCHEMA)));
    cluster.run("db split split --partitions 3 --by hash");
    let limited = [
        format!("SET LOCAL lock_timeout = 20; {WRITE}"),
        format!(
            "PERFORM count(*) FROM other; PERFORM set_config('lock_timeout', '20', true); {WRITE}"
        ),
        "SET LOCAL lock_timeout = 20; PERFORM FROM t WHERE id = $id FOR UPDATE".into(),
        "SET LOCAL lock_timeout = 20; ALTER TABLE t ADD note text".into(),
        "PERFORM hasty($id)".into(),
    ];
    let unlimited = [
        format!("PERFORM hasty(0); {WRITE}"),
        format!(
            "BEGIN SET LOCAL lock_timeout = 20; RAISE 'no'; EXCEPTION WHEN OTHERS THEN END; {WRITE}"
        ),
    ];
    for (url, id) in [(&urls[0], 1)].into_iter().chain((1..=6).map(|id| (&urls[1], id))) {
        let _holder = open_write(url, &format!("UPDATE t SET n = 1 WHERE id = {id}"));
        let outcome = |body: &String, patience_ms: u32| {
            let mut client = connect(url).unwrap();
            client.simple_query(&format!("SET statement_timeout = {patience_ms}")).unwrap();
            let block = format!("DO $$ BEGIN {}; END $$", body.replace("$id", &id.to_string()));
            client.simple_query(&block).unwrap_err().code().cloned()
        };
        for body in &limited {
            assert_eq!(outcome(body, 10_000), Some(SqlState::LOCK_NOT_AVAILABLE), "{body}");
        }
        for body in &unlimited {
            assert_eq!(outcome(body, 300), Some(SqlState::QUERY_CANCELED), "{body}");
        }
    }
}
