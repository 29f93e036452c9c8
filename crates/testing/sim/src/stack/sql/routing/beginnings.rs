//! Where a transaction begins whose first statement does not say where its rows are.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::{join, join_all};
use rookery_control::api::Cut;

use super::{MACHINES, Story, ask, number, play};

async fn further_split(it: Story) {
    let script = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 19)";
    ask(&it.connect().await, script).await.unwrap();
    it.split_into(2, Cut::Hash).await;
    let is_over = AtomicBool::new(false);
    let read = async |_| {
        let client = it.connect().await;
        for id in (0..20).cycle().take_while(|_| !is_over.load(Relaxed)) {
            assert_eq!(number(&client, &format!("SELECT id FROM t WHERE id = {id}")).await, id);
            assert_eq!(number(&client, "SELECT count(*) FROM t").await, 20);
        }
    };
    let split = async {
        it.wait(200).await;
        it.split_into(MACHINES, Cut::Hash).await;
        is_over.store(true, Relaxed);
    };
    join(join_all((0..8).map(&read)), split).await;
}

#[test]
fn no_transaction_begins_at_a_partition_that_is_still_being_filled() {
    play(0, further_split);
}
