//! Indexes that an earlier build left wrong, or filled by expressions whose meaning has since been corrected.
//!
//! `tests/backups/README.md` says what the backup holds.

use std::process::Command;

use rookery_runtime::format::Format;

use crate::harness::{Cluster, eventually, pinned_backup, sql, try_sql};

const TITLE: &str = "substring(name from '^(Mr|Mrs).*')";

fn restore(cluster: &Cluster, name: &str, backup: &str) -> String {
    cluster.run(&format!("db restore {name} --from {}", pinned_backup(cluster, backup).display()))
}

fn state(url: &str, statement: &str) -> String {
    try_sql(url, statement).expect_err(statement).code().unwrap().code().to_owned()
}

fn assert_found(url: &str, table: &str, ids: &str, is_by_index: bool) {
    let query = format!("SELECT id FROM {table} WHERE {TITLE} = 'Mrs'");
    assert_eq!(sql(url, &query), ids, "{table}");
    let plan = sql(url, &format!("EXPLAIN {query}"));
    assert_eq!(plan.contains(&format!("{table}_title")), is_by_index, "{plan}");
}

#[test]
fn a_stale_index_is_not_read_and_is_built_again_by_the_first_write() {
    let cluster = Cluster::start();
    let vault = tempfile::tempdir().unwrap();
    cluster.run(&format!("fleet backups --to {} --every never", vault.path().display()));
    for (name, backup) in [("whole", "stale"), ("split", "stale-split")] {
        let url = restore(&cluster, name, backup);
        assert_found(&url, "person", "1", false);
        assert_eq!(sql(&url, "SELECT id FROM word WHERE lower(bytewise) = 'Éa'"), "1");
        eventually("the sound index to be verified", || {
            let plan = sql(&url, "EXPLAIN SELECT id FROM word WHERE lower(plain) = 'éa'");
            plan.contains("word_plain").then_some(())
        });

        // Neither a write that fails, nor another change of the table, nor a backup makes it fresh.
        assert_eq!(state(&url, "INSERT INTO person VALUES (2, 'Mrs Jones')"), "23505");
        sql(&url, "ALTER TABLE person ADD note text");
        cluster.run(&format!("db backup {name}"));
        let copy = cluster.run(&format!("db restore {name}-again --from {name}"));
        assert_found(&copy, "person", "1", false);
        assert_found(&url, "person", "1", false);

        sql(&url, "INSERT INTO person VALUES (2, 'Mr Jones')");
        assert_found(&url, "person", "1", true);

        sql(&url, "DELETE FROM house WHERE id = 1");
        assert_found(&url, "guest", "2", true);

        // These rows were unique only by the old meaning.
        let add = "INSERT INTO twin VALUES (3, 'Mr Jones')";
        assert_eq!(state(&url, add), "23505");
        sql(&url, "INSERT INTO house SELECT id + 10 FROM twin");
        sql(&url, "DELETE FROM twin WHERE id = 1");
        sql(&url, add);
        assert_eq!(state(&url, "INSERT INTO twin VALUES (4, 'Mr Smith')"), "23505");
    }
}

#[test]
fn an_index_that_lowered_a_name_otherwise_is_built_again() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "named", "named");
    let query = "SELECT id FROM label WHERE lower(word) = 'Éa'";
    assert_eq!(sql(&url, query), "1");
    sql(&url, "INSERT INTO label VALUES (2, 'b')");
    assert!(sql(&url, &format!("EXPLAIN {query}")).contains("label_word"));
    assert_eq!(sql(&url, query), "1");
}

#[test]
fn an_index_that_came_to_depend_on_the_time_zone_is_not_built_again() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "zoned", "zoned");
    let in_tokyo = "SET TIME ZONE 'Asia/Tokyo'; SELECT id FROM visit WHERE at::date = '2024-01-02'";
    assert_eq!(sql(&url, in_tokyo), "1");
    for statement in ["INSERT INTO visit VALUES (2, '2024-05-01')", "REINDEX TABLE visit"] {
        assert_eq!(state(&url, statement), "42P17");
    }
    sql(&url, "DROP INDEX visit_day; INSERT INTO visit VALUES (2, '2024-05-01')");
}

#[test]
fn a_cast_to_name_makes_an_index_stale_however_it_is_spelled() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "recast", "recast");
    for (table, operand) in [("one", "'É'::pg_catalog.name"), ("many", "('{É}'::_name)[1]")] {
        let query = format!("SELECT id FROM {table} WHERE lower(word || {operand}) = 'aÉ'");
        assert_eq!(sql(&url, &query), "1", "{query}");
        assert!(!sql(&url, &format!("EXPLAIN {query}")).contains("lower_idx"), "{query}");
    }
}

#[test]
fn what_format_7_left_wrong_is_never_shown() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "spoiled", "spoiled");
    let reads = |query: &str, index| sql(&url, &format!("EXPLAIN {query}")).contains(index);

    // One row was deleted, and one updated, and both left their entries.
    let former =
        "SELECT id FROM gauge WHERE f::text IN ('0.14285714285714285', '0.2857142857142857')";
    assert_eq!(sql(&url, former), "");
    eventually("a write to build the index again", || {
        sql(&url, "UPDATE gauge SET f = 8 WHERE id = 2");
        reads(former, "gauge_text").then_some(())
    });
    assert_eq!(sql(&url, former), "");

    let named =
        |name| sql(&url, &format!("SELECT count(*) FROM account WHERE lower(name) = '{name}'"));
    assert_eq!([named("ann lee"), named("bo lee")], ["2", "0"]);
    // The overload that spoiled this index has been dropped, so only the verification can tell.
    eventually("the doubled name to be reported", || {
        try_sql(&url, "UPDATE account SET id = id WHERE false").err()
    });
    assert_eq!(state(&url, "INSERT INTO account VALUES (4, 'Cy')"), "23505");

    eventually("the doubled keys to be reported", || {
        try_sql(&url, "DELETE FROM item WHERE false").err()
    });
    assert_eq!(state(&url, "INSERT INTO item VALUES (1, 1)"), "23505");
    let count =
        |id| sql(&url, &format!("SELECT count(*) FROM item WHERE id = {id}")).parse::<u32>();
    assert_eq!((50001..=50020).map(|id| count(id).unwrap()).sum::<u32>(), 34);
    sql(&url, "ALTER TABLE item DROP CONSTRAINT item_pkey");
    assert_eq!(sql(&url, "SELECT count(*) FROM item"), "34");
    sql(&url, "DELETE FROM item WHERE shop <> id; ALTER TABLE item ADD PRIMARY KEY (id)");

    // A sound index comes into use with no write.
    let by_name = "SELECT id FROM sound WHERE lower(name) = 'n600'";
    assert_eq!(sql(&url, "SELECT sum(id) FROM sound WHERE n BETWEEN 3 AND 5"), "12");
    eventually("the index to be verified", || reads(by_name, "sound_name").then_some(()));
    assert_eq!(sql(&url, by_name), "600");
}

#[test]
fn an_old_index_is_neither_read_nor_trusted_with_a_key_until_it_is_verified() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "spoiled", "spoiled");
    // Each lock keeps the verification from ending.
    let plan = sql(&url, "BEGIN; LOCK sound; EXPLAIN SELECT id FROM sound WHERE n = 3");
    assert!(!plan.contains("sound_n"), "{plan}");
    // An entry of 'ANN LEE' is missing, which only a build or a comparison can show.
    assert_eq!(state(&url, "BEGIN; LOCK account; INSERT INTO account VALUES (4, 'Cy')"), "23505");
    eventually("the index to be verified", || {
        sql(&url, "EXPLAIN SELECT id FROM sound WHERE n = 3").contains("sound_n").then_some(())
    });
}

#[test]
fn an_index_that_reaches_a_zone_through_a_function_is_right_whichever_format_vouched_for_it() {
    let cluster = crate::formats::start_on_sample(Format::SEVEN);
    for backup in ["relayed", "vouched"] {
        let url = restore(&cluster, backup, backup);
        let noon = "SELECT id FROM birth WHERE oslo(at) = '1960-07-01 14:00'";
        assert_eq!(sql(&url, &format!("BEGIN; LOCK birth; {noon}")), "1", "{backup}");
        assert_eq!(state(&url, "INSERT INTO birth VALUES (-3, '1960-07-01 12:00+00')"), "23505");
        sql(&url, "INSERT INTO birth VALUES (-4, '1960-07-01 11:00+00')");
        assert!(sql(&url, &format!("EXPLAIN {noon}")).contains("birth_expr_idx"));
    }
}

#[test]
fn a_write_builds_no_index_whose_keys_would_depend_on_its_own_settings() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "vouched", "vouched");
    let (tokyo, write) = (r#"SET "as.if" = 'Asia/Tokyo'"#, "UPDATE birth SET id = 2 WHERE false");
    assert_eq!(state(&url, &format!("{tokyo}; {write}")), "55000");
    let noon = "SELECT id FROM birth WHERE oslo(at) = '1960-07-01 14:00'";
    assert_eq!(sql(&url, noon), "1");
    sql(&url, &format!(r#"SET "app.user" = 7; SET TIME ZONE 'Asia/Tokyo'; {write}"#));
    assert!(sql(&url, &format!("EXPLAIN {noon}")).contains("birth_expr_idx"));
    assert_eq!(sql(&url, noon), "1");

    // Its row is of the same day in Lima as in UTC, and of the next in Tokyo.
    let (url, write) =
        (restore(&cluster, "daily", "stale-daily"), "UPDATE visit SET id = 2 WHERE false");
    assert_eq!(state(&url, &format!("SET TIME ZONE 'Asia/Tokyo'; {write}")), "55000");
    let kept = format!("SET TIME ZONE 'America/Lima'; {write}; SHOW TIME ZONE");
    assert_eq!(sql(&url, &kept), "America/Lima");
    assert_eq!(state(&url, "INSERT INTO visit VALUES (2, '2024-01-01 12:00+00')"), "23505");
}

#[test]
fn a_foreign_key_believes_its_parents_rows_and_not_their_stale_index() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "misleading", "misleading");
    let refer = |code: &str| {
        format!(
            "CREATE TABLE child AS SELECT text '{code}' AS code;
            ALTER TABLE child ADD FOREIGN KEY (code) REFERENCES parent (code); DROP TABLE child"
        )
    };
    for code in ["phantom", "absent"] {
        assert_eq!(state(&url, &refer(code)), "23503", "{code}");
    }
    sql(&url, &refer("lacking"));
    sql(&url, &refer("sound"));
    let cascade = |code: &str| {
        format!(
            "BEGIN; CREATE TABLE source (code text PRIMARY KEY); INSERT INTO source VALUES ('sound');
            CREATE TABLE child AS TABLE source;
            ALTER TABLE child ADD FOREIGN KEY (code) REFERENCES parent (code),
                ADD FOREIGN KEY (code) REFERENCES source ON UPDATE CASCADE;
            UPDATE source SET code = '{code}'; ROLLBACK"
        )
    };
    assert_eq!(state(&url, &cascade("phantom")), "23503");
    sql(&url, &cascade("lacking"));
}

#[test]
fn an_earlier_formula_stores_no_former_result_and_its_rows_can_still_go() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "folded", "folded");
    for statement in [
        "INSERT INTO word VALUES (3, 'Isparta')",
        r#"INSERT INTO doc VALUES (3, '"C"')"#,
        // Its other formulas keep the table from PostgreSQL's meaning.
        "ALTER TABLE word ADD ends bool GENERATED ALWAYS AS (w ILIKE 'ı%k') STORED",
    ] {
        assert_eq!(state(&url, statement), "0A000", "{statement}");
    }
    sql(&url, "INSERT INTO word VALUES (3, 'incir')");
    assert_eq!(state(&url, "INSERT INTO word VALUES (4, 'incir')"), "23505");
    assert_eq!(sql(&url, r#"SELECT count(*) FROM doc WHERE j < '"a"'"#), "0");
    sql(&url, "DELETE FROM doc WHERE id = 2; DROP INDEX doc_early");
    sql(&url, r#"INSERT INTO doc VALUES (3, '"C"', '2020-01-03', '2020-01-01')"#);
    let days = "SELECT nullif(d, at) FROM doc WHERE nullif(d, at) > '2020-01-01' ORDER BY 1";
    assert_eq!(sql(&url, days), "2020-01-02\n2020-01-03");
    sql(&url, "DELETE FROM word WHERE id = 1");
    sql(
        &url,
        "DROP INDEX word_dotted; ALTER TABLE word DROP is_dotless;
        ALTER TABLE word ADD is_dotless bool GENERATED ALWAYS AS (w ILIKE 'ı%') STORED",
    );
    assert_eq!(
        sql(&url, "INSERT INTO word VALUES (1, 'Irmak') RETURNING is_dotless::text"),
        "true"
    );
}

#[test]
fn a_verified_index_stays_trusted_if_no_function_names_a_zone() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "daily", "daily");
    sql(&url, "SET TIME ZONE 'Asia/Tokyo'; UPDATE visit SET id = 2 WHERE false");
    let first = "SELECT id FROM visit WHERE day_of(at) = '2024-01-01'";
    assert!(sql(&url, &format!("EXPLAIN {first}")).contains("visit_day"));
    assert_eq!(sql(&url, first), "1");
    assert_eq!(state(&url, "INSERT INTO visit VALUES (2, '2024-01-01 12:00+00')"), "23505");
}

#[test]
fn a_generated_column_that_differs_is_named_until_it_is_updated() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "rounded", "rounded");
    let warnings = |statement: &str| {
        let output = Command::new("psql").args(["-Xq", &url, "-c", statement]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let await_warning =
        || eventually("a warning", || Some(warnings("TABLE item")).filter(|it| !it.is_empty()));
    let update = "UPDATE public.item SET price = DEFAULT";
    assert!(await_warning().contains(update));
    assert_eq!(sql(&url, "SELECT price FROM item"), "100", "no stored value is changed");
    sql(&url, &format!("{update} WHERE id = 2"));
    await_warning();
    sql(&url, update);
    assert_eq!(sql(&url, "SELECT price FROM item"), "119.00");
    for _ in 0..20 {
        assert_eq!(warnings("TABLE item"), "");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}

#[test]
fn a_foreign_key_that_format_7_broke_is_no_longer_called_valid() {
    let cluster = Cluster::start();
    for backup in ["orphans", "unindexed-orphans"] {
        let url = restore(&cluster, backup, backup);
        let invalid = eventually("the orphans to be found", || {
            assert_ne!(sql(&url, "SELECT count(offer) FROM line"), "0");
            let names = sql(&url, "SELECT conname FROM pg_constraint WHERE NOT convalidated");
            Some(names).filter(|it| !it.is_empty())
        });
        assert_eq!(invalid, "line_offer_fkey");
        let validate = "ALTER TABLE line VALIDATE CONSTRAINT line_offer_fkey";
        assert_eq!(state(&url, validate), "23503");
        sql(&url, &format!("DELETE FROM line WHERE offer IS NOT NULL; {validate}"));
    }
}

#[test]
fn an_index_on_a_corrected_zone_is_not_read_before_the_upgrade_is_finished() {
    let cluster = crate::formats::start_on_sample(Format::EIGHT);
    let url = restore(&cluster, "historic", "historic");
    let noon = "SELECT id FROM birth WHERE at AT TIME ZONE 'Europe/Oslo' = '1960-07-01 14:00'";
    assert_eq!(sql(&url, noon), "0");
}

#[test]
fn a_unique_index_on_a_corrected_zone_refuses_twins_before_the_upgrade_and_after() {
    let cluster = crate::formats::start_on_sample(Format::EIGHT);
    let url = restore(&cluster, "historic", "historic");
    let insert = |id, at| format!("INSERT INTO birth VALUES ({id}, '1960-07-01 {at}+00')");
    let upsert = |id, at| {
        let conflict = "ON CONFLICT ((at AT TIME ZONE 'Europe/Oslo')) DO UPDATE SET at = birth.at";
        sql(&url, &format!("{} {conflict} RETURNING id", insert(id, at)))
    };
    let refuses_twins = || {
        for (id, at) in [(0, "12:00"), (-1, "11:00")] {
            let twin = try_sql(&url, &insert(-2, at)).unwrap_err();
            assert_eq!(twin.code().unwrap().code(), "23505");
            assert_eq!(upsert(-2, at), id.to_string());
        }
    };
    // Its local time is what the former history made of the row of 12:00.
    assert_eq!(upsert(-1, "11:00"), "-1");
    refuses_twins();
    cluster.run("fleet upgrade");
    refuses_twins();
    let found = "SELECT id FROM birth WHERE at AT TIME ZONE 'Europe/Oslo' = '1960-07-01 13:00'";
    assert_eq!(sql(&url, found), "-1");
}

#[test]
fn a_foreign_key_whose_rows_were_written_in_another_zone_stays_valid() {
    let cluster = Cluster::start();
    let url = restore(&cluster, "visits", "local-key");
    assert_eq!(sql(&url, "SELECT count(*) FROM visit"), "1");
    // Nothing shows that the search has ended, unless it finds an orphan.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(sql(&url, "SELECT conname FROM pg_constraint WHERE NOT convalidated"), "");
}
