//! What does not fit in a small node's memory goes to temporary files, and so do old snapshots.

use std::fs;

use postgres::{Client, SimpleQueryMessage};

use crate::harness::{Cluster, connect, eventually, sql};

/// 40,000 rows of 320 bytes, in which each value of `wide` comes twice. A statement may hold 9 MiB.
const ROWS: &str = "
    CREATE TABLE t (id int PRIMARY KEY, wide text NOT NULL);
    INSERT INTO t SELECT n, repeat(lpad((n * 7919 % 20000)::text, 5, '0'), 64)
    FROM generate_series(0, 39999) n";

/// Each gives 0 to 19,999 in order. `$` is the number in `wide`.
const QUERIES: [&str; 12] = [
    "SELECT $ FROM t a JOIN t b USING (wide) WHERE a.id < b.id GROUP BY 1 HAVING count(*) = 1 ORDER BY 1",
    "SELECT $ FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE b.wide = a.wide AND b.id < a.id)
     GROUP BY 1 HAVING count(*) = 1 ORDER BY 1",
    "SELECT $ FROM (SELECT wide AS other, id FROM t WHERE id < 50) a FULL JOIN t b ON wide = other AND a.id = b.id
     GROUP BY 1 HAVING count(*) = 2 ORDER BY 1",
    "SELECT $ FROM (SELECT wide, id FROM t ORDER BY wide, id OFFSET 0) s WHERE id < 20000",
    "SELECT $ FROM (SELECT wide FROM t ORDER BY wide LIMIT 39999) s GROUP BY 1",
    "SELECT $ FROM (SELECT DISTINCT ON (wide) wide, id FROM t ORDER BY wide, id DESC) s
     WHERE id >= 20000",
    "SELECT $ FROM t GROUP BY wide HAVING count(*) = 2 AND max(id) - min(id) = 20000 ORDER BY 1",
    "SELECT $ FROM t GROUP BY wide
     HAVING array_agg(id / 20000 ORDER BY id DESC) = '{1,0}'
        AND count(*) FILTER (WHERE id < 20000) = 1 ORDER BY 1",
    "SELECT generate_series(0, count(DISTINCT wide) - 1) FROM t",
    "SELECT $ FROM (SELECT wide FROM t EXCEPT ALL SELECT wide FROM t WHERE id < 20000) s ORDER BY 1",
    "SELECT $ FROM (SELECT wide FROM t INTERSECT (SELECT wide FROM t EXCEPT SELECT '')) s ORDER BY 1",
    "WITH w AS MATERIALIZED (SELECT * FROM t)
     SELECT $ FROM w WHERE id < (SELECT count(*) / 2 FROM w WHERE id >= 0 OR wide = '') ORDER BY 1",
];

fn column(client: &mut Client, query: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(query);
    let messages = messages.map_err(|error| error.code().unwrap().code().to_owned())?;
    let first = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap().to_owned()),
        _ => None,
    };
    Ok(messages.into_iter().filter_map(first).collect())
}

/// The size of the files that a node has open in its store's directory, and that have no name.
fn temporary_bytes(cluster: &Cluster, node: usize) -> u64 {
    let descriptors = fs::read_dir(format!("/proc/{}/fd", cluster.node(node)["pid"])).unwrap();
    let is_temporary = |target: &str| target.contains("/store/") && target.ends_with("(deleted)");
    let size = |descriptor: fs::DirEntry| {
        let target = fs::read_link(descriptor.path()).ok()?.to_string_lossy().into_owned();
        let is_temporary = is_temporary(&target) && !target.contains(".sst");
        Some(fs::metadata(descriptor.path()).ok().filter(|_| is_temporary)?.len())
    };
    descriptors.flatten().filter_map(size).sum()
}

#[test]
fn what_is_larger_than_the_share_of_memory_spills_and_leaves_nothing_behind() {
    let cluster = Cluster::start_with("--node-memory 64MiB");
    let url = cluster.create("large");
    sql(&url, ROWS);
    let (mut client, leader) = (connect(&url).unwrap(), cluster.leader("large"));
    let await_no_files = || {
        eventually("no files", || (temporary_bytes(&cluster, leader) == 0).then_some(()));
    };

    let open = "BEGIN; DECLARE c CURSOR FOR SELECT id, wide FROM t ORDER BY wide, id; MOVE 1 IN c";
    column(&mut client, open).unwrap();
    assert!(temporary_bytes(&cluster, leader) > 10 << 20);
    let fetched = column(&mut client, "DELETE FROM t WHERE id = 20000; FETCH 1 FROM c");
    assert_eq!(fetched.unwrap(), ["20000"]);
    column(&mut client, "ROLLBACK").unwrap();
    await_no_files();
    let failing = "SELECT wide FROM t ORDER BY wide, 1 / (39999 - id)";
    assert_eq!(column(&mut client, failing).unwrap_err(), "22012");
    await_no_files();
    column(&mut connect(&url).unwrap(), open).unwrap();
    await_no_files();

    let numbers = Vec::from_iter((0..20_000).map(|number| number.to_string()));
    let mut check = |query: &str| {
        let found = column(&mut client, &query.replace('$', "left(wide, 5)::int"));
        assert!(found.as_ref() == Ok(&numbers), "{query}: {:?}", found.map(|it| it.len()));
    };
    QUERIES.into_iter().for_each(&mut check);
    // More runs than one merge takes.
    check(
        "SELECT n / 4 FROM (SELECT n FROM generate_series(79999, 0, -1) n
         ORDER BY repeat(lpad(n::text, 5, '0'), 240) OFFSET 0) s WHERE n % 4 = 0",
    );
    // Partitions now send groups of their own.
    cluster.run("db split large --partitions 2 --by hash --wait");
    eventually("the new layout", || column(&mut connect(&url).unwrap(), "TABLE t LIMIT 1").ok());
    check(QUERIES[3]);
}

#[test]
fn old_snapshots_are_copied_out_of_the_store_and_those_beyond_the_limit_end() {
    let cluster = Cluster::start_with("--nodes 1");
    let [reading, busy] = ["reading", "busy"].map(|name| cluster.create(name));
    sql(
        &reading,
        "CREATE TABLE t (id int PRIMARY KEY, version int, body text);
         INSERT INTO t SELECT n, 0, repeat('x', 10000) FROM generate_series(1, 2800) n",
    );
    let begin = |_| {
        sql(&reading, "UPDATE t SET version = version + 1 WHERE id % 100 = 0");
        let mut reader = connect(&reading).unwrap();
        column(&mut reader, "BEGIN READ ONLY; SELECT 1 FROM t LIMIT 1").unwrap();
        reader
    };
    let mut readers = Vec::from_iter((0..5).map(begin));
    sql(&reading, "TRUNCATE t");
    sql(&busy, "CREATE TABLE t AS SELECT repeat('x', 10000) FROM generate_series(1, 4000)");

    // Four copies of 28 MB fit, and they go to the oldest.
    let mut youngest = readers.pop().unwrap();
    let refusal = eventually("its end", || column(&mut youngest, "SELECT min(id) FROM t").err());
    assert_eq!(refusal, "53000");
    assert_eq!(column(&mut youngest, "ROLLBACK; SELECT count(*) FROM t").unwrap(), ["0"]);
    assert!(temporary_bytes(&cluster, 0) > 4 * 28_000_000);
    for (reader, version) in readers.iter_mut().zip(1..) {
        let questions = "SELECT count(*) FROM t; SELECT sum(version) FROM t;
            SELECT version FROM t WHERE id = 700; SELECT count(*) FROM t WHERE id = 0;
            SELECT sum(id) FROM (SELECT id FROM t WHERE id < 1000 ORDER BY id DESC LIMIT 10) s";
        let answers = [2800, 28 * version, version, 0, 9945].map(|it| it.to_string());
        assert_eq!(column(reader, questions).unwrap(), answers);
    }
    drop(readers);
    eventually("no files", || (temporary_bytes(&cluster, 0) == 0).then_some(()));
}
