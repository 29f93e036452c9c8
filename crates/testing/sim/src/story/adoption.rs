//! A story of a move whose replicas disagree on whether a run was adopted.

use std::time::Duration;

use futures::future::join;
use rookery_kv::{IndexId, Transaction, cells};
use rookery_multiraft::View;
use rookery_storage::{Store, StoreBatch, StoreWrite};
use rookery_transaction::LocalTransaction;

use super::handovers::leader;
use super::inside::once;
use super::moves::{await_that, is_fenced};
use super::{HOME, reshape, split};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::Cut;

const INDEX: IndexId = IndexId(99);
const FILLER: IndexId = IndexId(100);
const LOADED_ROWS: u16 = 300;
/// Longer than a follower puts off applying.
const SETTLING: Duration = Duration::from_secs(5);

/// Has the transaction stage all that it has written.
async fn stage(transaction: &mut LocalTransaction) {
    for key in 0..45 {
        transaction.insert(FILLER, &[key], cells::single(&[0; 200_000])).await.unwrap();
    }
    transaction.discard(FILLER);
}

/// Empties the index by a run. Machine 1 finds that copied already, as after a crash, and so adopts it.
async fn empty_with_a_replay(fleet: &Fleet) {
    let (home, row) = (leader(fleet, 0).await, cells::single(b"old"));
    let mut transaction = home.begin(None).unwrap();
    transaction.insert(INDEX, b"old", row.clone()).await.unwrap();
    transaction.commit(None).await.unwrap();
    let mut transaction = home.begin(None).unwrap();
    transaction.delete(INDEX, b"old", &row).await.unwrap();
    stage(&mut transaction).await;
    fleet.outside.sleep(SETTLING).await;
    let (store, mut batch) = (fleet.node(1).unwrap().store, StoreBatch::default());
    let rows = View::at_rest(HOME, &*store).unwrap().unwrap().keys().start;
    batch.push(StoreWrite::Delete { key: &[&rows[..], &INDEX.0.to_be_bytes(), b"old"].concat() });
    store.write(batch).unwrap();
    transaction.commit(None).await.unwrap();
}

/// APPLY-2, SPOOL-2. Machine 1 still has its run's deletes, so it copies the load that the others adopt. That
/// was staged before the cut, and is published after the index was compared.
#[test]
fn a_move_misses_no_key_of_a_run_that_only_the_next_leader_adopted() {
    once((Workload::Kv, 0), async |fleet| {
        empty_with_a_replay(&fleet).await;
        reshape(&fleet, HOME, &[1, 0, 2]).await;
        assert_eq!(fleet.verify(HOME).await, []);
        let home = leader(&fleet, 0).await;
        let (mut load, running) = home.anchor(None).await.unwrap();
        for key in 0..LOADED_ROWS {
            if key == LOADED_ROWS * 3 / 4 {
                stage(&mut load).await;
            }
            let key = (key % 7, key);
            let key = [key.0.to_be_bytes(), key.1.to_be_bytes()].concat();
            load.insert(INDEX, &key, cells::single(b"loaded")).await.unwrap();
        }
        let failing = async {
            await_that(&fleet, || is_fenced(&home)).await;
            await_that(&fleet, || !is_fenced(&home)).await;
            load.commit(None).await.unwrap();
            drop(running);
            await_that(&fleet, || home.state().sizes.contains_key(&INDEX.shadow())).await;
            assert!(home.layout().is_whole(), "the move has ended");
            fleet.crash(1);
            fleet.outside.sleep(SETTLING).await;
            fleet.start(1);
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), failing).await;
        let counts = fleet.insist("count", || crate::remains::count(&fleet, 0)).await;
        assert_eq!(counts.get(&INDEX).map(|&it| it as u16), Some(LOADED_ROWS));
        for partition in [0, 1] {
            let mut transaction = leader(&fleet, partition).await.begin(None).unwrap();
            transaction.discard(INDEX);
            transaction.commit(None).await.unwrap();
        }
    });
}
