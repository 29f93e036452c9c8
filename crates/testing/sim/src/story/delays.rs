//! Stories of delays that grew with the data or with the tenants, and broke no other promise.
//!
//! Their time is simulated, so what they assert of it holds on any machine.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_cluster::Shape;
use rookery_kv::{IndexId, Transaction, cells};
use rookery_layout::PartitionId;
use rookery_runtime::{Caller, NodeId, Service, ServiceId, format};
use rookery_transaction::{Leader, MovePriority};

use super::inside::{create, once};
use super::split;
use crate::fleet::{Fleet, Node};
use crate::scenario::Workload;
use crate::stack::Cut;
use crate::world::Process;

/// It belongs to no tenant, so the audit does not mind its rows.
const BULKY: PartitionId = PartitionId(99);
/// Each takes a job of its own to apply.
const ROW_BYTES: usize = 600 << 10;
const ROWS: u32 = 60;
const SLOW_JOB_MAX: Duration = Duration::from_millis(200);

fn shape(voters: [NodeId; 3], lead: Option<NodeId>) -> Shape {
    Shape { voters: voters.into(), lead, insistence: MovePriority::Firm, zones: [].into() }
}

async fn fill(leader: &Arc<Leader>) {
    for key in 0..ROWS {
        let (mut writer, row) = (leader.begin(None).unwrap(), cells::single(&[0; ROW_BYTES]));
        writer.insert(IndexId(99), &key.to_be_bytes(), row).await.unwrap();
        writer.commit(None).await.unwrap();
    }
}

/// Tries for a second.
async fn hand_to(fleet: &Fleet, heir: usize) -> bool {
    let (voters, patience) = ([0, 1, 2].map(|machine| fleet.id(machine)), Duration::from_secs(1));
    let handed = fleet.on(3, |node| async move {
        node.cluster.reshape(BULKY, &[], &shape(voters, Some(voters[heir])), patience).await
    });
    handed.await == Some(Ok(()))
}

fn slow_down(fleet: &Fleet, machine: usize, job_time_max: Duration) {
    fleet.node(machine).unwrap().process.set_job_time_max(job_time_max);
}

/// It takes the log like any replica, and says that it has applied none of it.
struct Laggard(Arc<dyn Service>);

impl Service for Laggard {
    fn answer(&self, _: Caller, _: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move { format::encode(&Some(0_u64)).into() })
    }

    fn receive(&self, from: NodeId, message: Bytes) {
        self.0.receive(from, message);
    }
}

#[test]
fn a_leader_keeps_serving_until_its_heir_has_applied_the_log() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, BULKY).await;
        let leader = fleet.leader_of(BULKY).unwrap().1;
        let mut honest = None;
        fleet.wires.wrap_service(1, ServiceId::Replication, |it| {
            Arc::new(Laggard(honest.insert(it).clone()))
        });
        for _ in 0..3 {
            assert!(!hand_to(&fleet, 1).await && !leader.is_deposed(), "it did not wait");
        }
        fleet.wires.wrap_service(1, ServiceId::Replication, |_| honest.unwrap());
        slow_down(&fleet, 1, SLOW_JOB_MAX);
        fill(&leader).await;
        let handing = fleet.insist("hand over", async || hand_to(&fleet, 1).await.then_some(()));
        let pausing = async {
            leader.deposed().await;
            let began = fleet.outside.now();
            while fleet.leader_of(BULKY).is_none() {
                fleet.outside.sleep(Duration::from_millis(10)).await;
            }
            fleet.outside.now() - began
        };
        let ((), pause) = futures::future::join(handing, pausing).await;
        assert!(pause < 5 * SLOW_JOB_MAX, "nobody led for {pause:?}");
        slow_down(&fleet, 1, Process::JOB_TIME_USUAL);
    });
}

#[test]
fn a_replica_on_an_old_disk_catches_up_though_the_lead_is_moved_to_and_fro() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, BULKY).await;
        let backup = fleet.back_up(2);
        fill(&fleet.leader_of(BULKY).unwrap().1).await;
        // By then the log has been truncated.
        fleet.outside.sleep(Duration::from_secs(20)).await;
        fleet.restore(2, &backup);
        fleet.start(2);
        slow_down(&fleet, 2, SLOW_JOB_MAX);
        let catch_up = async || {
            hand_to(&fleet, 1).await;
            hand_to(&fleet, 0).await;
            fleet
                .on(2, |node| async move { node.cluster.status().await })
                .await
                .filter(|it| it.caught_up)
        };
        fleet.insist("catch up", catch_up).await;
        slow_down(&fleet, 2, Process::JOB_TIME_USUAL);
    });
}

#[test]
fn a_node_that_is_stopping_does_not_hand_over_all_its_partitions_at_once() {
    once((Workload::Kv, 0), async |fleet| {
        let partitions = (100..400).map(|id| create(&fleet, PartitionId(id)));
        futures::future::join_all(partitions).await;
        let node = fleet.node(0).unwrap();
        let leaders = node.cluster.leaders();
        let retired = node.process.clone().run(async move { node.cluster.retire().await });
        let untouched =
            || leaders.iter().filter(|it| !it.is_draining() && !it.is_deposed()).count();
        while untouched() == leaders.len() {
            fleet.outside.sleep(Duration::from_micros(100)).await;
        }
        assert!(untouched() > 100, "only {} are left", untouched());
        retired.await.unwrap();
        assert!(leaders.iter().all(|leader| leader.is_deposed()));
        fleet.crash(0);
        fleet.start(0);
    });
}

/// A tenant that is held to its rate would wait until it had paid for them.
#[test]
fn a_tenant_is_not_billed_for_the_rows_that_a_split_writes() {
    once((Workload::Kv, 0), async |fleet| {
        let partitions = fleet.stack.partitions(0);
        let meters = || {
            partitions.iter().filter_map(|&it| fleet.leader_of(it)).map(|(_, leader)| {
                (leader.meter().usage().log_bytes, leader.meter().billed_bytes())
            })
        };
        let totals = || meters().fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        let before = totals();
        split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
        assert!(before.1 > 0 && totals().0 > before.0);
        assert_eq!(totals().1, before.1);
    });
}

/// No one write is slow enough for the node to call its log stalled.
#[test]
fn a_leader_whose_disk_crawls_hands_over() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, BULKY).await;
        let leader = fleet.leader_of(BULKY).unwrap().1;
        slow_down(&fleet, 0, Duration::from_secs(3));
        let write = async || {
            let mut writer = leader.begin(None)?;
            let key = writer.owner().id.to_be_bytes();
            writer.insert(IndexId(99), &key, cells::single(b"row")).await?;
            writer.commit(None).await
        };
        fleet.insist("hand over", async || write().await.err()).await;
        slow_down(&fleet, 0, Process::JOB_TIME_USUAL);
    });
}

/// Machine 2 is alive, and cannot catch up until it has heard from machine 1.
#[test]
fn a_leader_is_not_deposed_for_an_heir_that_lacks_its_log() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, BULKY).await;
        let leader = fleet.leader_of(BULKY).unwrap().1;
        fleet.wires.cut(1, 2);
        fleet.cut_power(2);
        fleet.start(2);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        assert!(!hand_to(&fleet, 2).await && !leader.is_deposed());
        fleet.wires.mend(1, 2);
    });
}

/// The packer keeps room for a partition at its heir, and nowhere else.
#[test]
fn a_lost_leader_is_followed_by_its_heir_though_another_replica_notices_first() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, BULKY).await;
        let [leader, heir, third] = [0, 1, 2].map(|machine| fleet.id(machine));
        let cut_off = |machine| {
            fleet.wires.cut(0, machine);
            fleet.wires.cut(machine, 0);
        };
        cut_off(2);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        cut_off(1);
        fleet.outside.sleep(Duration::from_millis(850)).await;
        let found = fleet.on(2, |node| async move {
            let (hints, patience) = ([leader, heir, third], Duration::from_secs(5));
            node.cluster.call(BULKY, &hints, ServiceId::Membership, Bytes::new(), patience).await
        });
        assert_eq!(found.await.unwrap().unwrap().0, heir);
        fleet.machines().for_each(|machine| fleet.wires.mend(0, machine));
        fleet.machines().for_each(|machine| fleet.wires.mend(machine, 0));
    });
}

#[test]
fn a_node_is_up_while_a_replica_is_being_moved_to_it() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, BULKY).await;
        fill(&fleet.leader_of(BULKY).unwrap().1).await;
        fleet.crash(3);
        fleet.start(3);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        slow_down(&fleet, 3, SLOW_JOB_MAX);
        let (voters, patience) = ([0, 1, 3].map(|it| fleet.id(it)), Duration::from_secs(2));
        let status = fleet.on(3, |Node { cluster, .. }| async move {
            let moved = cluster.reshape(BULKY, &[], &shape(voters, None), patience).await;
            assert!(moved.is_err() && cluster.hosted().await.contains(&BULKY));
            cluster.status().await
        });
        assert!(status.await.unwrap().caught_up);
        slow_down(&fleet, 3, Process::JOB_TIME_USUAL);
    });
}
