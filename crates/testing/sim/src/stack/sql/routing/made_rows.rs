//! A transaction that has inserted a header, and then follows the rest of its rows to another anchor.

use futures::future::join;
use rookery_control::api::Cut;
use tokio_postgres::Client;

use super::{Story, ask, number, play};

const SCRIPT: &str = "
    CREATE TABLE account (id int PRIMARY KEY, coins int DEFAULT 0);
    CREATE TABLE posting (id serial PRIMARY KEY, at timestamptz DEFAULT now());
    CREATE TABLE entry (id serial PRIMARY KEY, posting int REFERENCES posting, account int REFERENCES account);
    CREATE INDEX ON entry (posting);
    INSERT INTO account SELECT generate_series(1000, 1039)";
const HEADER: &str = "BEGIN; INSERT INTO posting DEFAULT VALUES RETURNING id, at";

fn pay(turn: i64, coins: &str) -> String {
    format!(
        "UPDATE account SET coins = {coins} WHERE id = {} RETURNING coins",
        1000 + turn * 7 % 40
    )
}

async fn post(client: &Client, turns: std::ops::Range<i64>) {
    for turn in turns {
        assert_eq!(number(client, HEADER).await, turn);
        number(client, &pay(turn, "coins + 1")).await;
        let account = 1000 + turn * 7 % 40;
        let enter = format!(
            "INSERT INTO entry (posting, account) VALUES (currval('posting_id_seq'), {account})"
        );
        assert_eq!(number(client, &format!("{enter} RETURNING posting; COMMIT")).await, turn);
    }
}

async fn headers(it: Story) {
    let (client, other) = (it.connect().await, it.connect().await);
    ask(&client, SCRIPT).await.unwrap();
    post(&client, 1..400).await;
    it.split(Cut::Workload).await;
    // Its leader may have changed, which skips values.
    ask(&client, "SELECT setval('posting_id_seq', 399)").await.unwrap();
    post(&client, 400..420).await;
    assert_eq!(it.crossing(post(&client, 420..460)).await, 0.0);
    // P4: this would wait at the first anchor for its own header.
    for turn in 460..468 {
        assert_eq!(number(&client, HEADER).await, turn);
        let count = pay(turn, "(SELECT count(*) FROM posting WHERE posting.id > -account.id)");
        assert_eq!(number(&client, &format!("{count}; COMMIT")).await, turn);
    }
    // And a long wait for another's lock is no error.
    for turn in 468..472 {
        number(&other, &format!("BEGIN; {}", pay(turn, "0"))).await;
        number(&client, HEADER).await;
        let release = async {
            it.wait(1000).await;
            ask(&other, "COMMIT").await.unwrap();
        };
        assert_eq!(join(number(&client, &pay(turn, "coins + 1")), release).await.0, 1);
        ask(&client, "ROLLBACK").await.unwrap();
    }
    it.split(Cut::Hash).await;
    assert_eq!(number(&client, "SELECT count(*) FROM posting").await, 467);
}

#[test]
fn a_header_goes_along_to_its_entries_with_the_id_that_its_client_was_given() {
    play(0, headers);
}
