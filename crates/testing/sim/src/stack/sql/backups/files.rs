//! Restores whose rows reach their replicas as files.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rookery_storage::{Owner, Store};

use super::{Bank, DOWNTIME, SLOW, name, play, restore_order};
use crate::run::{self, is_thorough};

/// Returns how many transfers its backup has. It has a row that is in pieces, and chunks that are all the accounts'.
async fn open(bank: &Bank, partitions: usize) -> usize {
    bank.fleet.large_rows_min.get_or_init(|| 1);
    bank.open(partitions).await;
    bank.is_at_risk.store(false, Relaxed);
    bank.transfer().await;
    let script = format!(
        "CREATE TABLE bulk (id int PRIMARY KEY, body text);
         INSERT INTO bulk SELECT n, repeat('y', CASE n WHEN 7 THEN 600000 ELSE 100000 END) FROM generate_series(1, {}) n",
        120 * partitions
    );
    bank.session(0).run_script(&script).await.unwrap();
    bank.back_up().await
}

/// Every replica of the copy has all of it, and its size is counted as the original's.
async fn audit(bank: &Bank) {
    let sum = async |tenant| {
        let sum = || async {
            let mut session = bank.session(tenant);
            session.run_script("").await.ok()?;
            session.query("SELECT count(*), sum(id * length(body)) FROM bulk", false).await.ok()
        };
        let (sum, leader) =
            (bank.fleet.insist("sum", sum).await, |it| bank.fleet.leader_of(it).unwrap().1);
        (
            sum,
            Vec::from_iter(
                bank.fleet
                    .stack
                    .partitions(tenant)
                    .into_iter()
                    .map(|it| leader(it).state().used_bytes()),
            ),
        )
    };
    bank.fleet.outside.sleep(5 * DOWNTIME).await;
    bank.settle(1).await;
    assert_eq!(sum(1).await, sum(0).await);
    for partition in bank.fleet.stack.partitions(1) {
        assert!(bank.fleet.verify(partition).await.is_empty());
    }
}

fn adoptions(bank: &Bank) -> usize {
    bank.fleet.machines().filter_map(|it| bank.fleet.node(it)).map(|it| it.store.adoptions()).sum()
}

#[test]
fn crash_points_of_a_restore_from_files() {
    for partitions in [1, 2] {
        let story = async move |bank: Arc<Bank>| {
            let (transfers, before) = (open(&bank, partitions).await, adoptions(&bank));
            bank.is_at_risk.store(true, Relaxed);
            bank.copy(1, transfers).await;
            bank.is_at_risk.store(false, Relaxed);
            audit(&bank).await;
            adoptions(&bank).saturating_sub(before)
        };
        let mut steps = 0;
        assert_eq!(play(0, story, |_, _| steps += 1), 3 * partitions);
        let stride = if is_thorough() { 1 } else { steps / 8 };
        run::try_each(&Vec::from_iter((0..steps).step_by(stride)), |&last| {
            println!("a crash after step {last} of {steps}");
            let mut taken = 0;
            play(0, story, |bank, machine| {
                if taken == last {
                    let everyone = || bank.fleet.machines().collect();
                    bank.crash(if last % 4 == 3 { everyone() } else { vec![machine] });
                }
                taken += 1;
            });
        });
    }
}

/// LOAD-3. A follower is down while they are sent.
#[test]
fn a_replica_that_has_missed_the_files_copies_a_siblings() {
    let story = async |bank: Arc<Bank>| {
        let (fleet, transfers) = (&bank.fleet, open(&bank, 1).await);
        bank.set_speed(SLOW);
        let created = bank.try_restore(restore_order(1, &name(0))).await.unwrap();
        let partition = fleet.machines().flat_map(|it| fleet.stored(it)).max().unwrap();
        let (leader, voters) = fleet.leader_of(partition).map(|it| (it.0, it.1.voters())).unwrap();
        let follows = |&it: &usize| it != leader && voters.contains(&fleet.id(it));
        let machine = fleet.machines().find(follows).unwrap();
        assert_eq!(fleet.node(machine).unwrap().store.kept_tag(Owner(partition.0)), None);
        assert_eq!(fleet.leader_of(partition).unwrap().1.state().used_bytes(), 0);
        fleet.crash(machine);
        let is_loaded =
            || fleet.leader_of(partition).is_some_and(|it| it.1.state().used_bytes() > 1 << 20);
        bank.until("load the files", is_loaded).await;
        fleet.start(machine);
        bank.set_speed(Default::default());
        bank.audit(1, bank.await_restore(1, created).await, transfers).await;
        audit(&bank).await;
        assert_eq!(fleet.node(machine).unwrap().store.adoptions(), 1);
    };
    (0..3).for_each(|seed| play(seed, story, |_, _| {}));
}
