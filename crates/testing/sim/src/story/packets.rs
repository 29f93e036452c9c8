//! What confirming a leader and heartbeats cost, in packets and in time, on a network whose delays are exact.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_runtime::CellId;

use super::inside::{create, once};
use crate::fleet::Fleet;
use crate::scenario::{Scenario, Workload};
use crate::world::{Process, World};
use crate::{run, stack};

const PARTITION: PartitionId = PartitionId(99);
const ROUND_TRIP: Duration = Duration::from_millis(2);
const READS: u64 = 100;
/// Pulses and the like, from one machine while it answers those reads.
const OTHER_MESSAGES_MAX: u64 = 20;

/// Waits until the nodes have measured their round trips.
async fn settle(fleet: &Fleet) {
    fleet.outside.sleep(Duration::from_secs(8)).await;
}

/// What the machine has sent since this was last asked.
fn messages_from(fleet: &Fleet, machine: usize) -> u64 {
    std::mem::take(&mut *fleet.node(machine).unwrap().process.effort.lock()).messages
}

async fn time_confirmation(fleet: &Fleet, partition: PartitionId) -> Duration {
    let began = fleet.world.now();
    fleet.leader_of(partition).unwrap().1.confirm().await.unwrap();
    // Every task that runs takes a microsecond.
    Duration::from_micros((fleet.world.now() - began).as_micros() as u64 / 100 * 100)
}

async fn on_exact_network(fleet: &Fleet) {
    fleet.world.make_punctual();
    fleet.wires.set_round_trip(Some(ROUND_TRIP));
    for machine in 0..3 {
        fleet.crash(machine);
        fleet.start(machine);
        fleet.outside.sleep(Duration::from_secs(3)).await;
    }
    create(fleet, PARTITION).await;
}

#[test]
fn a_read_is_confirmed_by_the_quicker_follower_alone() {
    once((Workload::Kv, 0), async |fleet| {
        on_exact_network(&fleet).await;
        for (slow, quick) in [(1, 2), (2, 1)] {
            fleet.wires.set_lag(slow, Duration::from_millis(5));
            fleet.wires.set_lag(quick, Duration::ZERO);
            settle(&fleet).await;
            fleet.machines().for_each(|machine| _ = messages_from(&fleet, machine));
            for _ in 0..READS {
                assert_eq!(time_confirmation(&fleet, PARTITION).await, ROUND_TRIP);
            }
            let sent = [0, quick, slow].map(|machine| messages_from(&fleet, machine));
            let needed = [READS, READS, 0];
            assert!((0..3).all(|it| sent[it] <= needed[it] + OTHER_MESSAGES_MAX), "{sent:?}");
        }
    });
}

#[test]
fn a_follower_that_stalls_delays_one_read_a_little_and_the_next_not_at_all() {
    once((Workload::Kv, 0), async |fleet| {
        on_exact_network(&fleet).await;
        fleet.wires.set_lag(2, Duration::from_millis(1));
        settle(&fleet).await;
        time_confirmation(&fleet, PARTITION).await;
        let (stalled, by_the_other) = (fleet.node(1).unwrap().process, Duration::from_millis(3));
        stalled.set_paused(true);
        let first = time_confirmation(&fleet, PARTITION).await;
        assert!(by_the_other < first && first < Duration::from_millis(12), "{first:?}");
        assert_eq!(time_confirmation(&fleet, PARTITION).await, by_the_other);
        stalled.set_paused(false);
    });
}

#[test]
fn an_idle_node_of_a_large_cell_sends_few_heartbeats_and_still_knows_who_is_alive() {
    const MACHINES: usize = 60;
    let world = World::new(0);
    let outside = Process::new(&world, String::new());
    let stack = stack::for_scenario(&Scenario::draw(Workload::Kv, &world.dice));
    let fleet = Fleet::new(&outside, MACHINES, stack);
    let ended = fleet.clone();
    world.block_on(&outside, async move {
        let alive = async |machine| {
            let status = fleet.on(machine, |node| async move { node.cluster.status().await });
            status.await.unwrap().alive.len()
        };
        let start = |machine| {
            fleet.start(machine);
            fleet.node(machine).unwrap().cluster.network().settle(CellId::FIRST, &[]);
        };
        fleet.machines().for_each(start);
        fleet.outside.sleep(Duration::from_secs(20)).await;
        fleet.machines().for_each(|machine| _ = messages_from(&fleet, machine));
        for _ in 0..20 {
            fleet.outside.sleep(Duration::from_secs(1)).await;
            assert_eq!(alive(0).await, MACHINES);
        }
        let sent: u64 = fleet.machines().map(|machine| messages_from(&fleet, machine)).sum();
        assert!(sent < 20 * 20 * MACHINES as u64, "{sent} in 20 s");

        fleet.crash(1);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        assert_eq!(alive(0).await, MACHINES - 1);
        start(1);
        fleet.outside.sleep(Duration::from_secs(3)).await;
        assert_eq!([alive(0).await, alive(1).await], [MACHINES; 2]);
    });
    run::end(&ended);
}

/// Two hundred tenants read a hundred times a second each.
#[test]
fn a_busy_node_sends_fuller_packets_and_not_more() {
    once((Workload::Kv, 0), async |fleet: Arc<Fleet>| {
        on_exact_network(&fleet).await;
        let partitions = (100..300).map(PartitionId);
        join_all(partitions.clone().map(|it| create(&fleet, it))).await;
        settle(&fleet).await;
        messages_from(&fleet, 0);
        let read = async |partition: PartitionId| {
            fleet.outside.sleep(Duration::from_micros(50 * partition.0)).await;
            for _ in 0..READS {
                let took = time_confirmation(&fleet, partition).await;
                assert!(took <= 2 * ROUND_TRIP, "{took:?}");
                fleet.outside.sleep(Duration::from_millis(10) - took).await;
            }
        };
        join_all(partitions.map(read)).await;
        let sent = messages_from(&fleet, 0);
        assert!(sent < 4_500, "{sent} packets for 20,000 reads");
    });
}
