//! Stories in which rows are changed behind the log's back, as a bug would change them.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use rookery_kv::{Access, IndexId, Sees, Transaction, cells};
use rookery_multiraft::{State, View};
use rookery_runtime::format;
use rookery_storage::{Order, Owner, Reach, Store, StoreBatch, StoreWrite};
use rookery_transaction::Difference;

use super::handovers::leader;
use super::inside::once;
use super::unlocked::connect;
use super::{HOME, reshape, split};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::Cut;

const INDEX: IndexId = IndexId(99);
/// Longer than a follower puts off applying.
const SETTLING: Duration = Duration::from_secs(5);
const MEMOS: &str = "CREATE TABLE memos (id int PRIMARY KEY, note text);
    INSERT INTO memos SELECT id, 'plain' FROM generate_series(1, 50) id;
    INSERT INTO memos SELECT generate_series(-3, 0), repeat('x', 600000) || 'original'";

fn put(fleet: &Fleet, machine: usize, key: &[u8], value: &[u8]) {
    let (store, mut batch) = (fleet.node(machine).unwrap().store, StoreBatch::default());
    batch.push(StoreWrite::Put { key, value });
    store.write(batch).unwrap();
    store.flush().unwrap();
}

/// Replaces `from` in the first value of the machine's store that has it, if any has.
fn tamper(fleet: &Fleet, machine: usize, from: &str, to: &str) -> bool {
    let (store, mut found) = (fleet.node(machine).unwrap().store.snapshot(), None);
    let scan = store.scan(&[0][..]..&[0xff], Order::Ascending, Reach::Disk, &mut |key, value| {
        let at = value.windows(from.len()).position(|it| it == from.as_bytes());
        let change = |at| [&value[..at], to.as_bytes(), &value[at + from.len()..]].concat();
        found = at.map(|at| (key.to_vec(), change(at)));
        if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    scan.unwrap();
    found.inspect(|(key, value)| put(fleet, machine, key, value)).is_some()
}

pub async fn alerts(fleet: &Fleet, machine: usize) -> Vec<Difference> {
    let differences = fleet.on(machine, async |node| node.cluster.differences().await).await;
    differences.unwrap().into_iter().map(|(_, difference)| difference).collect()
}

async fn write(fleet: &Fleet, key: &[u8], row: &[u8]) {
    let mut transaction = leader(fleet, 0).await.begin(None).unwrap();
    transaction.insert(INDEX, key, cells::single(row)).await.unwrap();
    transaction.commit(None).await.unwrap();
}

async fn discard(fleet: &Fleet) {
    let mut transaction = leader(fleet, 0).await.begin(None).unwrap();
    transaction.discard(INDEX);
    transaction.commit(None).await.unwrap();
}

async fn restart_all(fleet: &Arc<Fleet>) {
    fleet.machines().for_each(|machine| fleet.crash(machine));
    crate::run::start(fleet).await;
}

/// CHECKSUM-2.
#[test]
fn a_replica_that_differs_is_named_until_it_is_replaced() {
    once((Workload::Kv, 0), async |fleet| {
        write(&fleet, b"key", b"original").await;
        assert_eq!(fleet.verify(HOME).await, []);
        assert!(tamper(&fleet, 2, "original", "tampered"));
        let found = fleet.verify(HOME).await;
        assert!(
            matches!(&found[..], [Difference::Replicas { nodes, .. }] if *nodes == [fleet.id(2)])
        );
        fleet.outside.sleep(SETTLING).await;
        assert_eq!(alerts(&fleet, 1).await, found);
        restart_all(&fleet).await;
        assert_eq!(alerts(&fleet, 1).await, found);
        assert!(tamper(&fleet, 2, "tampered", "tampered"), "the replica was touched");
        reshape(&fleet, HOME, &[0, 1, 3]).await;
        assert_eq!(fleet.verify(HOME).await, []);
        fleet.outside.sleep(SETTLING).await;
        assert_eq!(alerts(&fleet, 1).await, []);
        discard(&fleet).await;
    });
}

/// Each crash may lose what the store has not flushed, and an idle replica does not apply it again.
#[test]
fn the_alert_of_a_difference_outlasts_a_crash() {
    for seed in 0..6 {
        once((Workload::Kv, seed), async |fleet| {
            write(&fleet, b"key", b"original").await;
            assert_eq!(fleet.verify(HOME).await, []);
            assert!(tamper(&fleet, 2, "original", "tampered"));
            let found = fleet.verify(HOME).await;
            fleet.outside.sleep(Duration::from_secs(1)).await;
            restart_all(&fleet).await;
            assert_eq!(alerts(&fleet, 1).await, found);
            discard(&fleet).await;
            assert_eq!(fleet.verify(HOME).await, []);
        });
    }
}

/// CHECKSUM-3, CHECKSUM-4. The row that differs lies in the third slice.
#[test]
fn a_routine_pass_goes_on_under_the_next_leader_but_only_while_its_tenant_is_used() {
    once((Workload::Kv, 0), async |fleet| {
        for key in 0..45 {
            write(&fleet, &[0, key], &[0; 200_000]).await;
        }
        write(&fleet, &[1], b"original").await;
        fleet.outside.sleep(SETTLING).await;
        assert!(tamper(&fleet, 2, "original", "tampered"));
        fleet.check_interval.get_or_init(|| Duration::from_secs(1));
        restart_all(&fleet).await;
        for (turn, machines) in [[0, 1, 2], [1, 2, 0], [0, 1, 2]].iter().enumerate() {
            assert_eq!(alerts(&fleet, 0).await, []);
            reshape(&fleet, HOME, machines).await;
            if turn > 0 {
                write(&fleet, &[2, turn as u8], b"").await;
            }
            fleet.outside.sleep(Duration::from_secs(150)).await;
            assert!(fleet.leader_of(HOME).is_none(), "an idle tenant is kept awake");
        }
        assert!(matches!(alerts(&fleet, 0).await[..], [Difference::Replicas { .. }]));
        discard(&fleet).await;
        assert_eq!(fleet.verify(HOME).await, []);
    });
}

/// MOVE-10. Once they have been pinned, large rows change at their source without an entry. Some of them move.
#[test]
fn a_move_whose_copy_differs_is_called_off() {
    once((Workload::Sql, 0), async |fleet| {
        let (mut session, home) = (connect(&fleet, 3, MEMOS).await, leader(&fleet, 0).await);
        fleet.outside.sleep(SETTLING).await;
        fleet.stack.order_split(0, Cut::by_row(vec![0, 1]));
        let tampering = async {
            while home.state().shadowing.is_none_or(|it| it.open_round == 0) {
                fleet.outside.sleep(Duration::from_micros(100)).await;
            }
            let holders = home.voters().into_iter().map(Fleet::machine_named_in);
            for machine in holders.flat_map(|machine| [machine; 4]) {
                assert!(tamper(&fleet, machine, "original", "tampered"));
            }
            while home.state().shadowing.is_some() {
                fleet.outside.sleep(Duration::from_millis(10)).await;
            }
        };
        join(fleet.stack.pursue_split(&fleet, 0), tampering).await;
        assert!(home.layout().is_whole());
        assert!(matches!(alerts(&fleet, 0).await[..], [Difference::Copy { .. }]));
        let found = session.query("SELECT count(*), max(right(note, 8)) FROM memos", false).await;
        assert_eq!(found.unwrap()[0], ["54", "tampered"].map(|it| Some(it.into())));
        assert_eq!(fleet.verify(HOME).await, []);
        split(&fleet, Cut::by_row(vec![0, 1])).await;
        session.run_script("DROP TABLE memos").await.unwrap();
    });
}

#[test]
fn a_move_copies_an_index_whose_count_of_rows_is_zero() {
    once((Workload::Kv, 0), async |fleet| {
        for key in 0..9 {
            write(&fleet, &[key], b"row").await;
        }
        fleet.outside.sleep(SETTLING).await;
        for machine in [0, 1, 2] {
            let view = View::at_rest(HOME, &*fleet.node(machine).unwrap().store).unwrap().unwrap();
            let mut state = State::clone(&view.state);
            state.sizes.get_mut(&INDEX).unwrap().rows = 0;
            put(
                &fleet,
                machine,
                &[&HOME.0.to_be_bytes()[..], &[0xff]].concat(),
                &format::encode(&state),
            );
        }
        restart_all(&fleet).await;
        assert_eq!(leader(&fleet, 0).await.state().sizes[&INDEX].rows, 0);
        split(&fleet, Cut::by_row(vec![0, 1])).await;
        for partition in [0, 1] {
            let leader = leader(&fleet, partition).await;
            let mut transaction = leader.begin(None).unwrap();
            for key in 0..9 {
                let row = transaction.get(INDEX, &[key], Access::EXISTS, Sees::Everything).await;
                let owner = leader.layout().scheme.owner_of_key(INDEX, &[key]);
                assert_eq!(row.unwrap().is_some(), owner == Some(leader.partition()));
            }
            transaction.discard(INDEX);
            transaction.commit(None).await.unwrap();
        }
    });
}

/// Its row is changed, and a comparison has named it.
async fn accuse(fleet: &Fleet, machine: usize) {
    write(fleet, b"key", b"original").await;
    fleet.outside.sleep(SETTLING).await;
    assert!(tamper(fleet, machine, "original", "tampered"));
    assert_eq!(fleet.verify(HOME).await.len(), 1);
    fleet.outside.sleep(SETTLING).await;
}

async fn read(fleet: &Fleet, slot: usize) -> Option<Vec<u8>> {
    let mut transaction = leader(fleet, slot).await.begin(None).unwrap();
    let row = transaction.get(INDEX, b"key", Access::EXISTS, Sees::Everything).await.unwrap();
    row.map(|it| it.to_vec())
}

/// CHECKSUM-2.
#[test]
fn a_large_replica_is_not_copied_from_one_that_is_accused() {
    for (accused, other) in [(1, 2), (2, 1)] {
        once((Workload::Kv, 0), async move |fleet| {
            fleet.large_rows_min.get_or_init(|| 1);
            restart_all(&fleet).await;
            reshape(&fleet, HOME, &[0, 1, 2]).await;
            accuse(&fleet, accused).await;
            reshape(&fleet, HOME, &[0, accused, 3]).await;
            assert_eq!(fleet.node(3).unwrap().store.adoptions(), 1);
            assert!(!tamper(&fleet, 3, "tampered", "tampered"));
            reshape(&fleet, HOME, &[0, other, 3]).await;
            assert_eq!(fleet.verify(HOME).await, []);
            discard(&fleet).await;
        });
    }
}

/// CHECKSUM-2.
#[test]
fn a_leader_that_is_accused_hands_over_and_is_not_elected_again() {
    once((Workload::Kv, 0), async |fleet| {
        reshape(&fleet, HOME, &[0, 1, 2]).await;
        accuse(&fleet, 0).await;
        reshape(&fleet, HOME, &[0, 1, 2]).await;
        for _ in 0..6 {
            assert_eq!(read(&fleet, 0).await, Some(cells::single(b"original").to_vec()));
            restart_all(&fleet).await;
        }
        discard(&fleet).await;
        assert_eq!(fleet.verify(HOME).await, []);
    });
}

/// PIN-1, COMPARE-2. The other follower is down.
#[test]
fn a_move_neither_copies_an_accused_replica_nor_compares_one_with_itself() {
    for is_accused in [true, false] {
        once((Workload::Sql, 0), async move |fleet| {
            let mut session = connect(&fleet, 3, MEMOS).await;
            reshape(&fleet, HOME, &[0, 1, 2]).await;
            fleet.outside.sleep(SETTLING).await;
            let holders = leader(&fleet, 0).await.voters().into_iter().map(Fleet::machine_named_in);
            let followers = Vec::from_iter(holders.filter(|&it| it != 0));
            // The session enters by the last machine.
            let (down, wrong) = (followers[0].min(followers[1]), followers[0].max(followers[1]));
            (0..4).for_each(|_| assert!(tamper(&fleet, wrong, "original", "tampered")));
            assert!(!is_accused || fleet.verify(HOME).await.len() == 1);
            fleet.crash(down);
            fleet.outside.sleep(SETTLING).await;
            fleet.stack.order_split(0, Cut::by_row(vec![0, 1]));
            let has_ended = async || {
                let is_done = fleet.stack.pursue_split(&fleet, 0).await.is_some();
                let is_called_off =
                    matches!(alerts(&fleet, 0).await[..], [Difference::Copy { .. }]);
                (is_done || is_called_off).then_some(())
            };
            fleet.insist("split", has_ended).await;
            assert_eq!(leader(&fleet, 0).await.layout().is_whole(), !is_accused);
            let found = session
                .query("SELECT count(*) FROM memos WHERE note LIKE '%original'", false)
                .await;
            assert_eq!(found.unwrap()[0], [Some("4".into())]);
            fleet.start(down);
            session.run_script("DROP TABLE memos").await.unwrap();
            assert_eq!(fleet.verify(HOME).await, []);
            split(&fleet, Cut::by_row(vec![0, 1])).await;
        });
    }
}

/// Nobody uses the tenant, or orders anything.
#[test]
fn a_replica_that_an_earlier_build_may_have_left_wrong_is_compared_at_the_start() {
    once((Workload::Kv, 0), async |fleet| {
        write(&fleet, b"key", b"original").await;
        fleet.outside.sleep(SETTLING).await;
        assert!(tamper(&fleet, 2, "original", "tampered"));
        fleet.node(2).unwrap().store.set_uncompared(vec![Owner(HOME.0)]);
        restart_all(&fleet).await;
        fleet.outside.sleep(2 * SETTLING).await;
        assert!(
            matches!(&alerts(&fleet, 0).await[..], [Difference::Replicas { nodes, .. }] if *nodes == [fleet.id(2)])
        );
        assert_eq!(fleet.node(2).unwrap().store.uncompared(), []);
        discard(&fleet).await;
        assert_eq!(fleet.verify(HOME).await, []);
    });
}

/// The replicas of two machines are wrong, the first in the first slice of any pass, and the second in the last.
async fn spoil_two(fleet: &Fleet, [early, late]: [usize; 2]) {
    write(fleet, &[0], b"early").await;
    for key in 0..45 {
        write(fleet, &[1, key], &[0; 200_000]).await;
    }
    write(fleet, b"key", b"original").await;
    fleet.outside.sleep(SETTLING).await;
    assert!(tamper(fleet, early, "early", "wrong") && tamper(fleet, late, "original", "tampered"));
}

fn named(differences: Vec<Difference>) -> Vec<Vec<usize>> {
    let machines = |it| match it {
        Difference::Replicas { nodes, .. } => {
            nodes.into_iter().map(Fleet::machine_named_in).collect()
        }
        Difference::Copy { .. } => Vec::new(),
    };
    differences.into_iter().map(machines).collect()
}

/// CHECKSUM-5.
#[test]
fn no_repair_copies_a_replica_that_is_wrong_beyond_the_first_difference() {
    for (early, late, sound) in [(2, 1, 0), (1, 0, 2)] {
        once((Workload::Kv, 0), async move |fleet| {
            fleet.large_rows_min.get_or_init(|| 1);
            restart_all(&fleet).await;
            reshape(&fleet, HOME, &[0, 1, 2]).await;
            spoil_two(&fleet, [early, late]).await;
            let found = named(fleet.verify(HOME).await);
            fleet.outside.sleep(SETTLING).await;
            reshape(&fleet, HOME, &[sound, late, 3]).await;
            assert!(!tamper(&fleet, 3, "tampered", "tampered"), "the wrong row was copied");
            assert_eq!(found, [[early], [late]]);
            assert_eq!(named(fleet.verify(HOME).await), [[late]]);
            reshape(&fleet, HOME, &[sound, early, 3]).await;
            assert_eq!(fleet.verify(HOME).await, []);
            discard(&fleet).await;
        });
    }
}

/// CHECKSUM-2.
#[test]
fn an_ordered_pass_acquits_one_replica_while_another_still_differs() {
    once((Workload::Kv, 0), async |fleet| {
        spoil_two(&fleet, [1, 2]).await;
        assert_eq!(named(fleet.verify(HOME).await), [[1], [2]]);
        assert!(tamper(&fleet, 2, "tampered", "original"));
        assert_eq!(named(fleet.verify(HOME).await), [[1]]);
        discard(&fleet).await;
        assert_eq!(fleet.verify(HOME).await, []);
    });
}

/// CHECKSUM-5. The tenant is used once.
#[test]
fn a_routine_pass_that_finds_a_difference_goes_to_its_end_though_its_tenant_is_idle() {
    once((Workload::Kv, 0), async |fleet| {
        spoil_two(&fleet, [0, 1]).await;
        fleet.check_interval.get_or_init(|| Duration::from_secs(1));
        restart_all(&fleet).await;
        write(&fleet, &[2], b"").await;
        fleet.outside.sleep(Duration::from_secs(150)).await;
        assert_eq!(named(alerts(&fleet, 2).await), [[0], [1]]);
        assert!(fleet.leader_of(HOME).is_none(), "an idle tenant is kept awake");
        discard(&fleet).await;
        assert_eq!(fleet.verify(HOME).await, []);
    });
}
