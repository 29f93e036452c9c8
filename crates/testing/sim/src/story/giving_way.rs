//! Stories of readers that give way, of what they may do afterwards, and of locks that must not.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use rookery_checker::Failure;
use rookery_kv::{self as kv, Access, Advice, IndexId, Sees, Transaction, Wait, cells};
use rookery_layout::PartitionId;
use rookery_transaction::{Leader, LocalTransaction};

use super::inside::{create, once};
use super::spread;
use super::unlocked::connect;
use crate::scenario::Workload;
use crate::stack::Place;

/// It belongs to no tenant, so the audit does not mind its rows.
const APART: PartitionId = PartitionId(99);
const INDEX: IndexId = IndexId(99);
const FENCE_PATIENCE: Duration = Duration::from_millis(100);

async fn begin(leader: &Arc<Leader>) -> LocalTransaction {
    let (mut transaction, anchor_guard) = leader.anchor(None).await.unwrap();
    transaction.pin_anchor(anchor_guard);
    transaction.advise(Advice { patience: Duration::from_secs(2), ..Advice::default() });
    transaction
}

async fn read(transaction: &mut LocalTransaction, key: &[u8]) -> Option<Vec<u8>> {
    transaction.get(INDEX, key, Access::EXISTS, Sees::Everything).await.unwrap()
}

/// GIVE-WAY-2. When the fence has the first reader give way, the second is in a cycle with the writer.
#[test]
fn a_reader_that_a_fence_finds_to_have_given_way_still_knows_what_it_has_read() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let (mut first, mut second) = (begin(&leader).await, begin(&leader).await);
        let (mut writer, mut mover) = (begin(&leader).await, leader.begin(None).unwrap());
        assert_eq!([read(&mut first, b"k").await, read(&mut second, b"k").await], [None, None]);
        writer.lock(INDEX, b"j", Access::EXCLUSIVE, Wait::Yes).await.unwrap();
        let writing = async {
            writer.insert(INDEX, b"k", cells::single(b"row")).await.unwrap();
            writer.commit(None).await.unwrap();
        };
        let fence = mover.raise_fence(FENCE_PATIENCE, false);
        let (_, _, is_drained) = futures::join!(writing, read(&mut second, b"j"), fence);
        assert_eq!(is_drained, Ok(true));
        drop(mover);
        assert!(matches!(second.intend_to_write().await, Err(kv::Error::StaleRead(_))));
    });
}

#[test]
fn a_drain_has_late_readers_give_way_and_then_lets_nobody_join() {
    const DRAIN_PATIENCE: Duration = Duration::from_millis(180);
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let (mut early, draining) = (begin(&leader).await, leader.drain());
        read(&mut early, b"k").await;
        let late = async {
            fleet.outside.sleep(Duration::from_millis(10)).await;
            let mut late = begin(&leader).await;
            read(&mut late, b"k").await;
            late
        };
        let (is_drained, _late) = futures::join!(draining.finish(DRAIN_PATIENCE), late);
        assert!(is_drained);
        let joins =
            || fleet.outside.timeout(Duration::from_secs(1), leader.await_wave(Duration::MAX));
        assert!(joins().await.is_err());
        drop(draining);
        assert!(joins().await.is_ok());
    });
}

#[test]
fn a_handover_that_aborts_writers_first_has_readers_give_way() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let (mut reader, mut writer) = (begin(&leader).await, begin(&leader).await);
        read(&mut reader, b"k").await;
        writer.insert(INDEX, b"j", cells::single(b"row")).await.unwrap();
        let draining = leader.drain();
        assert!(!draining.finish(Duration::ZERO).await);
        assert!(draining.spare_readers(Duration::from_millis(500)).await);
        drop(writer);
        assert!(draining.finish(Duration::ZERO).await);
    });
}

#[test]
fn a_handover_waits_until_its_readers_are_confirmed_though_the_followers_are_slow() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let (machine, leader) = fleet.leader_of(APART).unwrap();
        let mut reader = leader.begin(None).unwrap();
        reader.declare_read_only();
        let others = || fleet.machines().filter(|&other| other != machine);
        others().for_each(|other| fleet.wires.cut(other, machine));
        let mend = async {
            fleet.outside.sleep(Duration::from_millis(250)).await;
            others().for_each(|other| fleet.wires.mend(other, machine));
        };
        let draining = leader.drain();
        let drain = async {
            assert!(draining.finish(Duration::ZERO).await);
            assert_eq!(reader.confirm().now_or_never(), Some(Ok(())), "it still needs this leader");
        };
        join(drain, mend).await;
    });
}

/// The drain has long had them give way, so it is not what keeps the process from ending under them.
#[test]
fn a_node_that_is_told_to_stop_waits_for_short_readers_at_other_nodes_but_not_for_long_ones() {
    const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)";
    const READ: &str = "SELECT sum(v) FROM t";
    const SHORT: Duration = Duration::from_millis(700);
    const STOP_MAX: Duration = Duration::from_millis(2500);
    let cases = [
        ("BEGIN", "UPDATE t SET v = 1", false),
        ("BEGIN", READ, false),
        ("BEGIN READ ONLY", READ, false),
        ("BEGIN", READ, true),
    ];
    for (is_split, has_long_reader) in [(false, false), (false, true), (true, false)] {
        for (begin, statement, leads_no_more) in cases {
            once((Workload::Sql, 0), async move |fleet| {
                if is_split {
                    spread(&fleet, Place::ByKey).await;
                }
                let home = fleet.stack.partitions(0)[0];
                let stopping = fleet.leader_of(home).unwrap().0;
                let mut long = connect(&fleet, 3, TABLE).await;
                if has_long_reader {
                    long.run_script("BEGIN; SELECT count(*) FROM items").await.unwrap();
                }
                let mut short = connect(&fleet, 3, &format!("{begin}; {statement}")).await;
                if leads_no_more {
                    let others = fleet.machines().filter(|&it| it != stopping);
                    let heirs = Vec::from_iter(others.map(|it| fleet.id(it)));
                    fleet
                        .on(stopping, |it| async move { it.cluster.hand_all_to(&heirs).await })
                        .await;
                }
                let stop = async {
                    let retiring = fleet.stack.retire(&fleet, stopping);
                    fleet.outside.timeout(STOP_MAX, retiring).await.expect("it stops in time");
                    fleet.crash(stopping);
                };
                let finish = async {
                    fleet.outside.sleep(SHORT).await;
                    short.run_script(&format!("{statement}; COMMIT")).await
                };
                let outcome = join(stop, finish).await.1;
                assert!(outcome.is_ok(), "{begin}; {statement}, split: {is_split}: {outcome:?}");
                fleet.start(stopping);
                drop(long);
                short.run_script("DROP TABLE t").await.unwrap();
            });
        }
    }
}

/// GIVE-WAY-4. It would read an old view at its anchor, and the present everywhere else.
#[test]
fn a_transaction_that_has_given_way_alone_does_not_become_a_part_of_a_larger_one() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let (mut late, _anchorage) = leader.anchor(None).await.unwrap();
        assert_eq!(leader.begin(None).unwrap().raise_fence(FENCE_PATIENCE, false).await, Ok(true));
        assert_eq!(late.enlist(Arc::new(|| {})), Err(kv::Error::StaleLayout));
    });
}

/// Its partitions are far apart, so it takes longer over its snapshot than any writer is waited for.
#[test]
fn a_reader_that_is_slow_to_give_way_outlasts_a_fence_that_aborts_writers() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let give_way = async |reader: &mut LocalTransaction| {
            fleet.outside.sleep(5 * FENCE_PATIENCE).await;
            reader.open_view().and_then(|()| reader.keep_view())
        };
        let (mut reader, anchor_guard) = leader.anchor(None).await.unwrap();
        reader.enlist(Arc::new(|| {})).unwrap();
        let mut mover = leader.begin(None).unwrap();
        let leaving = give_way(&mut reader).inspect(|_| anchor_guard.leave());
        assert_eq!(
            join(leaving, mover.raise_fence(FENCE_PATIENCE, true)).await,
            (Ok(()), Ok(true))
        );
    });
}

/// GIVE-WAY-3. The index has the key before and after, and the columns that were read are unchanged.
#[test]
fn a_reader_that_gave_way_notices_that_a_unique_key_has_passed_to_another_row() {
    const CARDS: &str = "CREATE TABLE cards (id int PRIMARY KEY, owner int UNIQUE, charged int);
        INSERT INTO cards VALUES (1, 7), (2, NULL)";
    const PASS: &str = "UPDATE cards SET owner = NULL WHERE owner = 7;
        UPDATE cards SET owner = 7 WHERE id = 2";
    const BACK: &str = "UPDATE cards SET owner = NULL; UPDATE cards SET owner = 7 WHERE id = 1";
    for is_split in [false, true] {
        once((Workload::Sql, 0), async move |fleet| {
            if is_split {
                spread(&fleet, Place::ByKey).await;
            }
            let mut other = connect(&fleet, 3, CARDS).await;
            for keys in ["= 7", "IN (7, 8)", "> 0", "> 0 ORDER BY owner LIMIT 1"] {
                let ask = format!("BEGIN; SELECT id FROM cards WHERE owner {keys}");
                let mut reader = connect(&fleet, 3, &ask).await;
                other.run_script(PASS).await.unwrap();
                let charged = reader.query("INSERT INTO cards VALUES (3)", false).await;
                assert!(matches!(charged, Err(Failure::Refused(_))), "{ask}: {charged:?}");
                reader.run_script("ROLLBACK").await.unwrap();
                other.run_script(BACK).await.unwrap();
            }
            other.run_script("DROP TABLE cards").await.unwrap();
        });
    }
}

/// PostgreSQL's table of conflicts, but for ACCESS SHARE, whose holder only reads and so gives way.
#[test]
fn modes_of_lock_table_conflict_as_in_postgresql() {
    const MODES: [(&str, &str); 7] = [
        ("ROW SHARE", ".....XX"),
        ("ROW EXCLUSIVE", "...XXXX"),
        ("SHARE UPDATE EXCLUSIVE", "..XXXXX"),
        ("SHARE", ".XX.XXX"),
        ("SHARE ROW EXCLUSIVE", ".XXXXXX"),
        ("EXCLUSIVE", "XXXXXXX"),
        ("ACCESS EXCLUSIVE", "XXXXXXX"),
    ];
    let lock = |mode: &str| format!("BEGIN; LOCK items IN {mode} MODE");
    for is_split in [false, true] {
        once((Workload::Sql, 0), async move |fleet| {
            if is_split {
                spread(&fleet, Place::ByKey).await;
            }
            for (held, expected) in MODES {
                let mut conflicts = String::new();
                for (wanted, _) in MODES {
                    let mut holder = connect(&fleet, 3, &lock(held)).await;
                    let (mut other, asked) = (connect(&fleet, 3, "SELECT").await, lock(wanted));
                    let asking = other.query(&asked, false).shared();
                    let patience = Duration::from_millis(500);
                    let waits = fleet.outside.timeout(patience, asking.clone()).await.is_err();
                    conflicts.push(if waits { 'X' } else { '.' });
                    holder.run_script("ROLLBACK").await.unwrap();
                    asking.await.unwrap();
                    other.run_script("ROLLBACK").await.unwrap();
                }
                assert_eq!(conflicts, expected, "{held}");
            }
        });
    }
}
