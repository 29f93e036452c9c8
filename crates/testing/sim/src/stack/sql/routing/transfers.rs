//! An order to split that meets a transfer of a leader.

use rookery_control::api::{Cut, MovePartition};

use super::{Story, play, seeds};
use crate::stack::sql::name;

async fn split_at_once(it: Story) {
    let home = it.fleet.insist("settle", || it.stack.settled(&it.fleet, 0)).await.remove(0);
    let to = home.replicas.into_iter().find(|node| *node != home.leader).unwrap();
    let order = MovePartition { partition: home.id, to };
    let transfer =
        it.stack.control(&it.fleet, |it| async move { it.move_partition(&name(0), order).await });
    assert_eq!(transfer.await.unwrap().unwrap().moves_running, 1);
    it.split(Cut::Hash).await;
}

#[test]
fn a_split_is_not_refused_for_a_transfer_of_a_leader() {
    seeds(8).for_each(|seed| play(seed, split_at_once));
}
