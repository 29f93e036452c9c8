//! Draws that share a request to the home.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use futures::future::join_all;
use rookery_control::api::Cut;
use tokio_postgres::Client;

use super::{Story, ask, number, play};

const SCRIPT: &str = "CREATE SEQUENCE plain; CREATE SEQUENCE cached CACHE 50;
    CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 99)";

/// At the partition of that row.
async fn draw(client: &Client, sequence: &str, row: usize) -> i64 {
    number(client, &format!("SELECT nextval('{sequence}') FROM t WHERE id = {}", row % 100)).await
}

async fn begin(it: &Story) -> Client {
    let client = it.connect().await;
    ask(&client, SCRIPT).await.unwrap();
    it.split(Cut::Hash).await;
    client
}

async fn shared(it: Story) {
    begin(&it).await;
    let highest = AtomicI64::new(0);
    let work = async |row| {
        let client = it.connect().await;
        for _ in 0..20 {
            let floor = highest.load(Relaxed);
            let value = draw(&client, "plain", row).await;
            assert!(value > floor);
            highest.fetch_max(value, Relaxed);
        }
    };
    join_all((0..48).map(&work)).await;
    assert_eq!(highest.into_inner(), 48 * 20);
    let requests = it.requests(&["sequence"]);
    assert!(requests < 48 * 20 / 3, "{requests} requests");
}

#[test]
fn draws_share_requests_and_keep_their_order_without_gaps() {
    play(0, shared);
}

async fn cached(it: Story) {
    let (client, mut values) = (begin(&it).await, std::collections::BTreeSet::new());
    for row in 0..400 {
        assert!(values.insert(draw(&client, "cached", row).await));
    }
    let requests = it.requests(&["sequence"]);
    assert!(requests < 40, "{requests} requests");
    ask(&client, "SELECT setval('cached', 9000)").await.unwrap();
    for row in 0..20 {
        assert!(draw(&client, "cached", row).await > 9000);
    }
}

#[test]
fn a_sequence_with_a_cache_is_drawn_ahead_until_it_is_set() {
    play(0, cached);
}
