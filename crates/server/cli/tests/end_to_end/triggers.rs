//! What scripts cannot show of functions and triggers: several sessions, and code that never ends.

use postgres::error::SqlState;

use crate::harness::{Cluster, connect, sql};

#[test]
fn triggers_lose_no_update_and_outlive_a_restore() {
    let cluster = Cluster::start();
    let vault = tempfile::tempdir().unwrap();
    cluster.run(&format!("fleet backups --to {} --every never", vault.path().display()));
    for (name, url) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        sql(
            &url,
            "CREATE TABLE pair (id int PRIMARY KEY, a int, b int, version int);
            CREATE TABLE total (id int PRIMARY KEY, n int);
            INSERT INTO pair VALUES (1, 0, 0, 0); INSERT INTO total VALUES (2, 0);
            CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE seen int; BEGIN
                new.version := old.version + 1;
                SELECT n INTO seen FROM total; UPDATE total SET n = seen + 1;
                RETURN new;
            END $$;
            CREATE TRIGGER bump BEFORE UPDATE ON pair FOR EACH ROW EXECUTE FUNCTION bump()",
        );
        std::thread::scope(|scope| {
            for column in ["a", "b", "a", "b"] {
                let mut session = connect(&url).unwrap();
                let update = format!("UPDATE pair SET {column} = {column} + 1 WHERE id = 1");
                scope.spawn(move || {
                    for _ in 0..25 {
                        while let Err(error) = session.batch_execute(&update) {
                            assert!(error.code().unwrap().code().starts_with("40"), "{error:?}");
                        }
                    }
                });
            }
        });
        let counts = "SELECT a, b, version, n FROM pair, total";
        assert_eq!(sql(&url, counts), "50|50|100|100");
        cluster.run(&format!("db backup {name}"));
        let copy = cluster.run(&format!("db restore {name}-again --from {name}"));
        assert_eq!(sql(&copy, &format!("UPDATE pair SET a = 0; {counts}")), "0|50|101|101");
    }
}

#[test]
fn code_that_never_ends_or_feigns_a_fault_costs_only_its_statement() {
    let cluster = Cluster::start();
    let mut session = connect(&cluster.create("own")).unwrap();
    let setup = "CREATE TABLE t (id serial PRIMARY KEY); CREATE SEQUENCE runs;
        CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO t DEFAULT VALUES; RETURN new; END';
        CREATE TRIGGER again AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION again()";
    session.batch_execute(setup).unwrap();
    let endless = "SET statement_timeout = 200; DO 'BEGIN LOOP BEGIN LOOP END LOOP;
        EXCEPTION WHEN OTHERS OR query_canceled THEN END; END LOOP; END'";
    let mut fails = |text: &str| session.batch_execute(text).unwrap_err().code().unwrap().clone();
    assert_eq!(fails(endless), SqlState::QUERY_CANCELED);
    assert_eq!(fails("INSERT INTO t DEFAULT VALUES"), SqlState::STATEMENT_TOO_COMPLEX);
    for code in ["40001", "57P01", "08006"] {
        let raise = format!("DO $$ BEGIN PERFORM nextval('runs'); RAISE SQLSTATE '{code}'; END $$");
        assert_eq!(fails(&raise).code(), code);
    }
    assert_eq!(session.query_one("SELECT nextval('runs')", &[]).unwrap().get::<_, i64>(0), 4);
}
