//! A transaction that changes its anchor after it has begun.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use rookery_layout::PartitionId;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use super::{SqlStack, name, schema, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Cut, Stack};
use crate::world::{Process, World};

/// Long enough for a merge of empty partitions, and too short for a silent link to be given up.
const REPLY_DELAY: Duration = Duration::from_millis(900);

async fn split(fleet: &Fleet, stack: &SqlStack, slots: Vec<u8>) {
    stack.order_split(0, Cut::by_row(slots));
    fleet.insist("split", || stack.pursue_split(fleet, 0)).await;
}

/// The gateway sends the statement to where its row used to be, and is told where it is now. That
/// answer is so late that the statement has timed out, and the second partition has been merged away.
async fn redirect_twice(fleet: Arc<Fleet>, stack: SqlStack) {
    let fleet = &*fleet;
    split(fleet, &stack, vec![0, 1, 2]).await;
    let directory = voters_of(fleet, PartitionId::ROOT).await.unwrap();
    let gateway = fleet.machines().find(|&it| !directory.contains(&fleet.id(it))).unwrap();
    // The directory asks every node before a merge, so its leader must not be the one that is cut off.
    let steward = fleet.leader_of(PartitionId::ROOT).unwrap().0;
    let leader = fleet.machines().find(|it| ![gateway, steward].contains(it)).unwrap();
    for partition in stack.partitions(0) {
        let lead = || stack.reshape(fleet, partition, vec![fleet.id(leader)], None);
        fleet.insist("move the lead", lead).await;
    }
    let stream = stack.listing.dial(fleet, gateway).unwrap();
    let (client, traffic) = stack.listing.credentials(0).connect_raw(stream, NoTls).await.unwrap();
    fleet.outside.spawn(async { _ = traffic.await });
    let run = async |sql| client.batch_execute(sql).await.map_err(|it| it.code().cloned().unwrap());
    for read in ["SELECT FROM items WHERE id = 1", "SELECT FROM items WHERE id = 0"] {
        run(read).await.unwrap();
    }
    run("BEGIN; SELECT FROM families; SET statement_timeout = 100; SAVEPOINT read").await.unwrap();
    split(fleet, &stack, vec![0, 2, 1]).await;

    fleet.wires.cut(leader, gateway);
    let merging = async {
        fleet.outside.sleep(Duration::from_millis(50)).await;
        let control = stack.listing.nodes.lock()[&leader].control.clone();
        let order = schema::order(&Cut::by_row(vec![0]));
        let process = fleet.node(leader).unwrap().process;
        process.run(async move { control.split_database(&name(0), order).await.unwrap() });
        fleet.outside.sleep(REPLY_DELAY).await;
        let home = fleet.leader_of(stack.partitions(0)[0]).unwrap().1;
        assert!(home.layout().is_whole(), "the merge has ended");
        fleet.wires.mend(leader, gateway);
    };
    let (answer, ()) = join(run("SELECT FROM items WHERE id = 1"), merging).await;
    assert_eq!(answer, Err(SqlState::QUERY_CANCELED));
    for next in ["SELECT FROM families", "COMMIT"] {
        run("ROLLBACK TO read").await.unwrap();
        assert_eq!(run(next).await, Err(SqlState::T_R_SERIALIZATION_FAILURE));
    }
}

#[test]
fn a_transaction_that_is_cancelled_between_two_anchors_cannot_go_on_from_a_savepoint() {
    let (world, stack) = (World::new(0), SqlStack::new(1, 4));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 4, Box::new(stack.clone()));
    let running = fleet.clone();
    world.block_on(&outside, async move {
        run::start(&running).await;
        running.stack.found(&running).await;
        redirect_twice(running, stack).await;
    });
    run::end(&fleet);
}
