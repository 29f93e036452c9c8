//! A unique key that passes from one row to another while its database is being split.

use std::cell::Cell;

use futures::future::join;
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement};

use super::{ask, number, play};

const CUSTOMERS: usize = 300;

#[test]
fn a_key_that_changes_rows_during_a_split_goes_with_its_last_row() {
    play(0, |it| async move {
        let client = it.connect().await;
        let script = format!(
            "CREATE TABLE customer (id int PRIMARY KEY, email int UNIQUE);
            CREATE TABLE message (id serial PRIMARY KEY, email int REFERENCES customer (email) ON DELETE CASCADE);
            CREATE INDEX ON message (email);
            INSERT INTO customer SELECT n, n FROM generate_series(1, {CUSTOMERS}) n"
        );
        ask(&client, &script).await.unwrap();
        let by_id = DeclaredPlacement::By { columns: vec!["id".into()], map: None };
        let beside = DeclaredPlacement::WithParent("customer".into());
        let tables = [("customer".into(), by_id), ("message".into(), beside)].into_iter().collect();
        let is_split = Cell::new(false);
        let split = async {
            it.split(Cut::Layout(Declaration { tables, ..Declaration::default() })).await;
            is_split.set(true);
        };
        let register_again = async {
            for email in (1..=CUSTOMERS).take_while(|_| !is_split.get()) {
                let again = format!(
                    "DELETE FROM customer WHERE email = {email}; INSERT INTO customer VALUES (-{email}, {email})"
                );
                _ = ask(&client, &again).await;
            }
        };
        join(split, register_again).await;
        assert!(number(&client, "SELECT count(*) FROM customer WHERE id < 0").await > 20);
        ask(&client, "DELETE FROM customer").await.unwrap();
        let again =
            format!("INSERT INTO customer SELECT n, n FROM generate_series(1, {CUSTOMERS}) n");
        assert_eq!(ask(&client, &again).await, Ok(Vec::new()));
    });
}
