//! A `ctid` stands for one version of one row, whatever it is called.

use postgres::Client;
use postgres::error::SqlState;

use crate::harness::{Cluster, connect, sql};

const SEATS: &str = "
    CREATE TABLE seat (id int PRIMARY KEY, guest text); CREATE TABLE other (id int PRIMARY KEY, data bytea);
    CREATE TABLE ranged (id int PRIMARY KEY, guest text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF ranged FOR VALUES FROM (0) TO (5); CREATE TABLE high PARTITION OF ranged DEFAULT;
    INSERT INTO seat VALUES (1, 'Ann'), (2, 'Bob'); INSERT INTO ranged TABLE seat; INSERT INTO other VALUES (1, 'x')";

#[test]
fn a_ctid_finds_nothing_once_its_row_has_been_written() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SEATS);
    let mut client = connect(&url).unwrap();
    for table in ["seat", "ranged"] {
        client.batch_execute("BEGIN").unwrap();
        let select = format!(
            "SELECT t.ctid AS place FROM {table} t LEFT JOIN other USING (id) ORDER BY guest LIMIT 5 FOR UPDATE OF t"
        );
        let tids = Vec::from_iter(
            client.query(&select, &[]).unwrap().iter().map(|it| it.get::<_, String>(0)),
        );
        let renumber = |client: &mut Client, row: usize, id: i32| {
            let update = format!("UPDATE {table} SET id = $2 WHERE ctid = $1");
            client.execute(&update, &[&tids[row], &id]).unwrap()
        };
        client.batch_execute("UPDATE other SET id = 1; SAVEPOINT here").unwrap();
        let moves = [(0, 10), (1, 1), (0, 11)].map(|(row, id)| renumber(&mut client, row, id));
        assert_eq!(moves, [1, 1, 0]);
        client.batch_execute("ROLLBACK TO here").unwrap();
        assert_eq!([0, 0, 1].map(|row| renumber(&mut client, row, row as i32 + 1)), [1, 0, 1]);
        client.batch_execute("COMMIT").unwrap();
        assert_eq!(sql(&url, &format!("TABLE {table} ORDER BY 1")), "1|Ann\n2|Bob");
    }
}

#[test]
fn a_ctid_is_not_known_by_its_name() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SEATS);
    let mut client = connect(&url).unwrap();
    for places in [
        "SELECT ctid FROM seat",
        "SELECT max(ctid) FROM seat",
        "SELECT ctid FROM seat UNION SELECT ctid FROM other",
        "WITH every AS MATERIALIZED (SELECT ctid FROM seat) TABLE every",
    ] {
        let query = format!("SELECT FROM ({places}) it (place) WHERE place < '(1000,0)'");
        let refusal = client.batch_execute(&query).unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED), "{places}");
    }
    assert_eq!(sql(&url, "SELECT data AS ctid FROM other FOR UPDATE"), "\\x78");
}
