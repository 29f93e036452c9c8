//! `LOCK TABLE` on a view locks and checks all that the view reads.

use postgres::error::SqlState;

use crate::harness::{Cluster, connect, sql};

const SCRIPT: &str = "
    CREATE TABLE plain (n int); CREATE TABLE inner_only (n int); CREATE TABLE named (n int);
    CREATE TABLE ranged (n int) PARTITION BY RANGE (n); CREATE TABLE leaf PARTITION OF ranged DEFAULT;
    CREATE VIEW lower_view AS SELECT n FROM plain WHERE EXISTS (TABLE inner_only);
    CREATE VIEW upper_view AS SELECT n, 'named'::regclass FROM lower_view JOIN ranged USING (n);
    ALTER TABLE plain RENAME TO renamed";

#[test]
fn a_lock_on_a_view_keeps_writers_from_the_tables_that_it_reads() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SCRIPT);
    let (mut holder, mut writer) = (connect(&url).unwrap(), connect(&url).unwrap());
    writer.batch_execute("SET lock_timeout = 20").unwrap();
    for mode in ["SHARE", "EXCLUSIVE", "ACCESS EXCLUSIVE"] {
        holder.batch_execute(&format!("BEGIN; LOCK upper_view IN {mode} MODE")).unwrap();
        for table in ["renamed", "lower_view", "inner_only", "ranged", "leaf"] {
            let refusal = writer.batch_execute(&format!("INSERT INTO {table} VALUES (1)"));
            assert_eq!(refusal.unwrap_err().code(), Some(&SqlState::LOCK_NOT_AVAILABLE), "{table}");
        }
        writer.batch_execute("INSERT INTO named VALUES (1)").unwrap();
        holder.batch_execute("ROLLBACK").unwrap();
    }
    writer.batch_execute("BEGIN; INSERT INTO leaf VALUES (1)").unwrap();
    let refusal = holder.batch_execute("BEGIN; LOCK upper_view IN SHARE MODE NOWAIT").unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::LOCK_NOT_AVAILABLE));
}

#[test]
fn the_tables_beneath_a_view_are_locked_as_its_owner_or_its_invoker() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let script = "CREATE TABLE t (n int); CREATE VIEW owned AS TABLE t; CREATE ROLE clerk;
        CREATE VIEW invoked WITH (security_invoker) AS TABLE t; GRANT UPDATE ON owned, invoked TO clerk;
        GRANT clerk TO CURRENT_USER";
    sql(&url, script);
    let mut client = connect(&url).unwrap();
    client.batch_execute("BEGIN; SET LOCAL ROLE clerk; LOCK owned").unwrap();
    let refusal = client.batch_execute("LOCK invoked").unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
}
