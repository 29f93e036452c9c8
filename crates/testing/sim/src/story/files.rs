//! Stories of a replica that is copied as files.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join};
use rookery_cluster::Shape;
use rookery_kv::{IndexId, Transaction, cells};
use rookery_layout::PartitionId;
use rookery_runtime::{Caller, Service, ServiceId};
use rookery_transaction::MovePriority;

use super::inside::{create, once};
use super::moves::await_that;
use super::schedules_with_files;
use crate::fleet::{Fleet, Node};
use crate::scenario::Workload;

/// It belongs to no tenant, so the audit does not mind its rows.
const LARGE: PartitionId = PartitionId(99);
const ROWS: u32 = 4000;
const ROW_BYTES: usize = 1000;
const BYTES: usize = ROWS as usize * ROW_BYTES;
const TAKER: usize = 3;

/// What a machine has sent of its files.
#[derive(Default)]
struct Sent {
    bytes: AtomicUsize,
    is_rotten: AtomicBool,
    is_unreadable: AtomicBool,
}

struct Counting(Arc<dyn Service>, Arc<Sent>);

impl Service for Counting {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let mut reply = self.0.answer(caller, request).await.to_vec();
            self.1.bytes.fetch_add(reply.len(), Relaxed);
            if self.1.is_rotten.load(Relaxed) && reply.len() > 10 * ROW_BYTES {
                reply[5 * ROW_BYTES] ^= 1;
            }
            if self.1.is_unreadable.load(Relaxed) && reply.len() > 10 * ROW_BYTES {
                reply.clear();
            }
            reply.into()
        })
    }
}

fn count(fleet: &Fleet, machine: usize) -> Arc<Sent> {
    let sent = Arc::<Sent>::default();
    fleet.wires.wrap_service(machine, ServiceId::Files, |it| Arc::new(Counting(it, sent.clone())));
    sent
}

fn sum(sent: &[Arc<Sent>]) -> usize {
    sent.iter().map(|it| it.bytes.load(Relaxed)).sum()
}

/// Returns whether it has committed.
async fn insert(fleet: &Fleet, keys: std::ops::Range<u32>) -> Option<()> {
    let mut writer = fleet.leader_of(LARGE)?.1.begin(None).ok()?;
    for key in keys {
        let row = cells::single(&[key as u8; ROW_BYTES]);
        writer.insert(IndexId(99), &key.to_be_bytes(), row).await.ok()?;
    }
    writer.commit(None).await.ok()
}

/// Machine 0 leads it, and 1 and 2 follow.
async fn load(fleet: &Fleet) -> [Arc<Sent>; 3] {
    create(fleet, LARGE).await;
    for first in (0..ROWS).step_by(100) {
        insert(fleet, first..first + 100).await.unwrap();
    }
    [0, 1, 2].map(|machine| count(fleet, machine))
}

/// Moves the replica of machine 2, beside a writer, and compares all three.
async fn move_beside(fleet: &Fleet, meddling: impl Future<Output = ()>) {
    let (voters, is_done) = ([0, 1, TAKER].map(|it| fleet.id(it)), AtomicBool::new(false));
    let attempt = || async {
        let reshaped = fleet.on(TAKER, |Node { cluster, .. }| async move {
            let (insistence, zones) = (MovePriority::Firm, [].into());
            let shape = Shape { voters: voters.into(), lead: None, insistence, zones };
            cluster.reshape(LARGE, &[], &shape, Duration::from_secs(1)).await
        });
        reshaped.await?.ok()
    };
    let moving = async {
        join(fleet.insist("move", attempt), meddling).await;
        is_done.store(true, Relaxed);
    };
    let writing = async {
        for key in (ROWS..).take_while(|_| !is_done.load(Relaxed)) {
            fleet.outside.timeout(Duration::from_secs(1), insert(fleet, key..key + 1)).await.ok();
            fleet.outside.sleep(Duration::from_millis(50)).await;
        }
    };
    join(moving, writing).await;
    assert!(fleet.node(TAKER).unwrap().store.adoptions() > 0);
    assert!(fleet.verify(LARGE).await.is_empty());
}

fn tell<F: Future<Output = ()> + 'static>(story: impl Fn(Arc<Fleet>) -> F + Copy) {
    schedules_with_files().for_each(|seed| once((Workload::Kv, seed), story));
}

#[test]
fn a_follower_sends_the_files_once_and_the_leader_none() {
    tell(async |fleet| {
        let sent = load(&fleet).await;
        move_beside(&fleet, async {}).await;
        assert!(sum(&sent[..1]) == 0 && (BYTES..BYTES * 11 / 10).contains(&sum(&sent)));
    });
}

#[test]
fn a_copy_goes_on_where_it_was_when_its_sender_or_the_leader_restarts() {
    tell(async |fleet| {
        let mut sent = Vec::from(load(&fleet).await);
        let restarting = async {
            for (quarters, machine) in [(1, 1), (2, 0), (3, 2)] {
                await_that(&fleet, || sum(&sent) > BYTES * quarters / 4).await;
                fleet.crash(machine);
                fleet.start(machine);
                sent.push(count(&fleet, machine));
            }
        };
        move_beside(&fleet, restarting).await;
        assert!(sum(&sent) < BYTES * 3 / 2, "{} bytes were sent", sum(&sent));
    });
}

#[test]
fn damaged_files_are_fetched_again_from_another_replica() {
    tell(async |fleet| {
        let sent = load(&fleet).await;
        sent[1].is_rotten.store(true, Relaxed);
        move_beside(&fleet, async {}).await;
        assert!(sum(&sent[1..2]) > 0 && sum(&sent[2..]) > BYTES * 9 / 10);
    });
}

#[test]
fn a_sender_that_cannot_read_its_files_is_passed_over() {
    tell(async |fleet| {
        let sent = load(&fleet).await;
        sent[1].is_unreadable.store(true, Relaxed);
        move_beside(&fleet, async {}).await;
        assert!(sum(&sent[1..2]) > 0 && sum(&sent[2..]) > BYTES * 9 / 10);
    });
}
