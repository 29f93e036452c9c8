//! Rows whose large cells are kept out of line, in pieces, look like any others.

use tempfile::TempDir;

use crate::harness::{Cluster, eventually, sql, try_sql};

/// `t` has the rows, and `model` says how each of their values was made.
const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, a text, n int, b text);
    CREATE TABLE model (id int PRIMARY KEY, a int, n int, b int)";

/// Text of `$` times ten bytes, in which no two pieces are alike.
const VALUE: &str =
    "(SELECT string_agg(repeat(lpad((id * 1000 + g)::text, 10), $ / 100), '' ORDER BY g)
    FROM generate_series(1, 100) g)";

/// Each is made to both tables. In `t`, a number in brackets stands for a value of that size.
const CHANGES: [&str; 9] = [
    "INSERT INTO # SELECT id, [60000], 0, [500] FROM generate_series(1, 8) id",
    "INSERT INTO # SELECT id, [100], 0, NULL FROM generate_series(9, 12) id",
    "UPDATE # SET n = n + 1",
    "UPDATE # SET a = [100] WHERE id = 1; UPDATE # SET a = NULL WHERE id = 2",
    "UPDATE # SET a = [30000] WHERE id = 3; UPDATE # SET a = [1000000], b = [40000] WHERE id IN (4, 9)",
    "BEGIN; UPDATE # SET b = [90000] WHERE id = 5; SAVEPOINT s; UPDATE # SET b = [1000000];
     DELETE FROM # WHERE id = 5; ROLLBACK TO s; UPDATE # SET n = 7 WHERE id = 5; COMMIT",
    "DELETE FROM # WHERE id = 6; INSERT INTO # SELECT id, [27000], 0, NULL FROM (SELECT 6 id) s",
    "UPDATE # SET id = id WHERE id = 7; UPDATE # SET b = a, a = b WHERE id = 8",
    "BEGIN; TRUNCATE #; ROLLBACK; DELETE FROM # WHERE id = 7",
];

fn change(url: &str, statements: &str) {
    let parts = || statements.split(['[', ']']).enumerate();
    let value = |(index, part): (usize, &str)| match index % 2 {
        0 => part.replace('#', "t"),
        _ => VALUE.replace('$', part),
    };
    sql(url, &parts().map(value).collect::<String>());
    sql(url, &statements.replace(['[', ']'], "").replace('#', "model"));
}

fn check(url: &str) {
    let digest = |column: &str| format!("md5(nullif({}, ''))", VALUE.replace('$', column));
    let model = format!("SELECT id, {}, n, {} FROM model ORDER BY id", digest("a"), digest("b"));
    let model = eventually("the model", || try_sql(url, &model).ok());
    let rows = "SELECT id, md5(a), n, md5(b) FROM t";
    assert_eq!(sql(url, &format!("{rows} ORDER BY id")), model);
    let backward = Vec::from_iter(model.lines().rev().take(5)).join("\n");
    assert_eq!(sql(url, &format!("{rows} ORDER BY id DESC LIMIT 5")), backward);
    assert_eq!(Some(&*sql(url, &format!("{rows} WHERE id = 4"))), model.lines().nth(3));
}

#[test]
fn large_rows_stay_whole_through_changes_a_split_a_backup_and_a_failover() {
    let (cluster, vault) = (Cluster::start(), TempDir::new().unwrap());
    let url = cluster.create("large");
    sql(&url, SCHEMA);
    CHANGES.into_iter().for_each(|statements| change(&url, statements));
    check(&url);

    cluster.run("db split large --partitions 3 --by hash --wait");
    check(&url);
    change(&url, "UPDATE # SET b = [35000], n = 3 WHERE id <> 4");
    cluster.run(&format!("fleet backups --to {} --every never", vault.path().display()));
    cluster.run("db backup large");
    check(&cluster.run("db restore copy --from large"));

    cluster.run("db split large --partitions 1 --by hash --wait");
    sql(&url, "ALTER TABLE t ALTER n TYPE numeric");
    cluster.kill(cluster.leader("large"));
    check(&url);
}
