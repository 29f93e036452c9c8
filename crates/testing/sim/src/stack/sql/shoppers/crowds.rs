//! Many clients that start at once, and want different rows: how many of them wait, and for what.

use futures::FutureExt;
use futures::future::{join, join_all};
use rookery_transaction::WaitKind;

use super::{Shop, Shopper, in_a_shop, whole_and_split};
use crate::stack::Stack;

const CLIENTS: usize = 48;
const FAMILIES: usize = 200;
const TABLES: &str = "
    CREATE TABLE item (basket int, product int, n int, PRIMARY KEY (basket, product));
    INSERT INTO item SELECT generate_series(0, 199), 0, 0;
    CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a SELECT generate_series(0, 199), 0;
    CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b SELECT generate_series(0, 199), 0";

/// Kinds of transaction. `$x` and `$y` are families, and `$new` is unique.
type Mix = [&'static [&'static str]; 2];

const BASKETS: Mix = [
    &["SELECT * FROM item WHERE basket = $x", "INSERT INTO item VALUES ($x, $new, 1)"],
    &[
        "SELECT * FROM item WHERE basket = $x",
        "UPDATE item SET n = 1 WHERE basket = $x AND product = 0",
    ],
];
/// Each writes what the other reads, in one family.
const SKEW: Mix = [
    &["SELECT n FROM a WHERE id = $x", "UPDATE b SET n = n + 1 WHERE id = $x"],
    &["SELECT n FROM b WHERE id = $x", "UPDATE a SET n = n + 1 WHERE id = $x"],
];
/// The same, but nothing says beforehand which row it will write.
const CROSSED: Mix = [
    &["SELECT n FROM a WHERE id = $x", "UPDATE b SET n = n + 1 WHERE id = $y"],
    &["SELECT n FROM b WHERE id = $x", "UPDATE a SET n = n + 1 WHERE id = $y"],
];

/// Of the transactions of one wave.
#[derive(Debug)]
struct Counts {
    failed: usize,
    /// Waits for a serial lock that has no key.
    unkeyed: u64,
    keyed: u64,
}

impl Shop {
    fn waits(&self, kinds: &[WaitKind]) -> u64 {
        let leaders =
            self.stack.partitions(0).into_iter().filter_map(|it| self.fleet.leader_of(it));
        let counts = leaders.flat_map(|(_, leader)| leader.meter().waits.read());
        counts.filter(|it| kinds.contains(&it.kind)).map(|it| it.count).sum()
    }

    async fn crowd(&self) -> Vec<Shopper<'_>> {
        self.shopper().await.run(TABLES).await;
        self.shoppers(CLIENTS).await
    }

    async fn wave(&self, crowd: &[Shopper<'_>], mix: Mix, families: usize, each: usize) -> Counts {
        let kinds =
            [&[WaitKind::SerialUnknown, WaitKind::SerialTables][..], &[WaitKind::SerialKey]];
        let before = kinds.map(|it| self.waits(it));
        let work = crowd.iter().map(async |it| {
            let mut failed = 0;
            for _ in 0..each {
                let [kind, x, y, new] =
                    [2, families, families, 1 << 30].map(|count| self.fleet.dice().below(count));
                let fill = |sql: &&str| {
                    let sql = sql.replace("$x", &x.to_string()).replace("$y", &y.to_string());
                    sql.replace("$new", &(new + 1).to_string())
                };
                let script = Vec::from_iter(mix[kind].iter().map(fill));
                let ended = it.try_all(&Vec::from_iter(script.iter().map(String::as_str))).await;
                failed += usize::from(ended.is_err());
            }
            failed
        });
        let failed = join_all(work).await.into_iter().sum();
        let [unkeyed, keyed] = [0, 1].map(|at| self.waits(kinds[at]) - before[at]);
        Counts { failed, unkeyed, keyed }
    }
}

#[test]
fn a_crowd_that_starts_at_once_in_its_own_baskets_soon_takes_no_serial_lock() {
    whole_and_split(1, |shop| async move {
        let crowd = shop.crowd().await;
        assert_eq!(shop.wave(&crowd, BASKETS, FAMILIES, 15).await.failed, 0);
        let counts = shop.wave(&crowd, BASKETS, FAMILIES, 10).await;
        assert_eq!((counts.failed, counts.unkeyed, counts.keyed), (0, 0, 0));
    });
}

#[test]
fn those_that_collide_within_a_family_wait_only_for_that_family_also_after_a_split() {
    in_a_shop(0..2, |shop| async move {
        let crowd = shop.crowd().await;
        assert_eq!(shop.wave(&crowd, SKEW, 40, 10).await.failed, 0);
        for _ in 0..2 {
            let counts = shop.wave(&crowd, SKEW, 40, 10).await;
            assert!(counts.failed == 0 && counts.unkeyed == 0 && counts.keyed > 0, "{counts:?}");
            shop.after(4000).await;
            shop.split().await;
        }
    });
}

/// Among so many families the first near miss comes later than the end of a new database's queue.
#[test]
fn none_fails_before_the_first_near_miss_has_been_seen() {
    in_a_shop(0..4, |shop| async move {
        let crowd = shop.crowd().await;
        assert_eq!(shop.wave(&crowd, SKEW, FAMILIES, 10).await.failed, 0);
    });
}

/// Each of them holds one row while it waits for another, and nearly every row is held.
#[test]
fn a_crowd_that_takes_two_of_many_rows_is_let_in_a_few_at_a_time() {
    const TRANSFER: &[&str] = &[
        "SELECT n FROM a WHERE id = $x",
        "SELECT n FROM a WHERE id = $y",
        "UPDATE a SET n = n - 1 WHERE id = $x",
        "UPDATE a SET n = n + 1 WHERE id = $y",
    ];
    in_a_shop(0..1, |shop| async move {
        let mut crowd = shop.crowd().await;
        crowd.extend(shop.shoppers(250).await);
        crowd[0].run("INSERT INTO a SELECT generate_series(200, 499), 0").await;
        shop.wave(&crowd, [TRANSFER; 2], 500, 2).await;
        let counts = shop.wave(&crowd, [TRANSFER; 2], 500, 3).await;
        assert!(counts.failed < 5 && counts.unkeyed == 0, "{counts:?}");
        assert!(shop.waits(&[WaitKind::SerialSlot]) > 300);

        // One that has its first row before the crowd comes does not queue for a slot.
        let read = |id| format!("SELECT n FROM a WHERE id = {id}");
        crowd[0].run(&format!("BEGIN; {}", read(0))).await;
        let later = (1..crowd.len()).map(async |at| {
            crowd[at].run_now(&format!("BEGIN; {}", read(at))).await;
            shop.after(500).await;
            crowd[at].run_now("ROLLBACK").await;
        });
        let early = async {
            shop.after(200).await;
            let began = shop.fleet.outside.now();
            crowd[0].run_now(&read(499)).await;
            (shop.fleet.outside.now() - began).as_millis()
        };
        let (_, waited) = join(join_all(Vec::from_iter(later)), early).await;
        assert!(waited < 100, "{waited}");
    });
}

/// They queue all the while, and so every one of them is concurrent with every other.
#[test]
fn a_lock_on_tables_is_taken_where_no_key_helps_and_ends_with_its_cause() {
    in_a_shop(0..1, |shop| async move {
        let crowd = shop.crowd().await;
        assert_eq!(shop.wave(&crowd, CROSSED, 4, 5).await.failed, 0);
        let counts = shop.wave(&crowd, CROSSED, 4, 5).await;
        assert!(counts.failed == 0 && counts.unkeyed > 0, "{counts:?}");
        let apart: Mix = [CROSSED[0], CROSSED[0]];
        assert_eq!(shop.wave(&crowd, apart, FAMILIES, 25).await.failed, 0);
        let counts = shop.wave(&crowd, apart, FAMILIES, 5).await;
        assert_eq!((counts.failed, counts.unkeyed, counts.keyed), (0, 0, 0));
    });
}

#[test]
fn a_lock_on_some_tables_does_not_hold_up_those_who_take_one_on_others() {
    in_a_shop(0..1, |shop| async move {
        let crowd = shop.crowd().await;
        shop.rush(20).await;
        shop.wave(&crowd, CROSSED, 4, 5).await;
        crowd[0].run("BEGIN; SELECT n FROM a WHERE id = 0").await;
        let before = shop.waits(&WaitKind::ALL);
        crowd[1].check_out(&[0, 1], async {}).await;
        assert_eq!(shop.waits(&WaitKind::ALL), before);
    });
}

/// As in the main job, nobody writes what they only read.
#[test]
fn a_crowd_of_harmless_kinds_takes_turns_only_for_the_first_of_each() {
    const ORDER: &str =
        "BEGIN; SELECT n FROM a WHERE id = $x; UPDATE b SET n = n + 1 WHERE id = $x";
    in_a_shop(0..2, |shop| async move {
        let (crowd, began) = (shop.crowd().await, shop.fleet.outside.now());
        let orders = crowd.iter().enumerate().map(async |(x, it)| {
            it.run_now(&ORDER.replace("$x", &x.to_string())).await;
            it.run_now("SELECT pg_sleep(0.3); COMMIT").await;
        });
        join_all(orders).await;
        let turns = (shop.fleet.outside.now() - began).as_millis() / 300;
        assert!(turns <= 3, "{turns}");
    });
}

#[test]
fn a_new_kind_holds_up_nobody_on_other_tables() {
    in_a_shop(0..1, |shop| async move {
        let (crowd, stranger) = (shop.crowd().await, shop.shopper().await);
        shop.wave(&crowd, SKEW, 40, 10).await;
        stranger.run("BEGIN; SELECT count(*) FROM orders").await;
        let counts = shop.wave(&crowd, SKEW, 40, 2).await;
        assert!(counts.failed == 0 && counts.unkeyed == 0 && counts.keyed > 0, "{counts:?}");
    });
}

/// The move comes before anything has been stored.
#[test]
fn a_leader_that_hands_over_passes_on_what_it_has_learned() {
    const PAGE: Mix = [&["SELECT n FROM a WHERE id = $x", "SELECT n FROM b WHERE id = $y"]; 2];
    in_a_shop(0..1, |shop| async move {
        let (crowd, fleet, home) = (shop.crowd().await, &shop.fleet, shop.stack.partitions(0)[0]);
        shop.wave(&crowd[..1], PAGE, FAMILIES, 3).await;
        let (former, leader) = fleet.leader_of(home).unwrap();
        let next = leader.voters().into_iter().find(|&it| it != fleet.id(former));
        fleet.insist("move", || shop.stack.reshape(fleet, home, leader.voters(), next)).await;
        assert!(leader.has_moved());
        assert_eq!(shop.wave(&crowd, PAGE, FAMILIES, 1).await.unkeyed, 0);
    });
}

/// The queue takes longer than a fence waits.
#[test]
fn a_crowd_that_queues_at_one_row_notices_no_split() {
    const SALE: &[&str] = &["SELECT n FROM a WHERE id = 0", "UPDATE a SET n = n + 1 WHERE id = 0"];
    in_a_shop(0..2, |shop| async move {
        let mut crowd = shop.crowd().await;
        crowd.extend(shop.shoppers(100).await);
        shop.wave(&crowd, [SALE; 2], 1, 1).await;
        let splitting = shop.split().shared();
        let sell = (0..crowd.len()).map(async |at| {
            while splitting.peek().is_none() {
                assert_eq!(crowd[at].try_all(SALE).await, Ok(()));
            }
        });
        join(splitting.clone(), join_all(Vec::from_iter(sell))).await;
    });
}

/// The last in the queue meets moves for longer than a gateway tries a failed step again.
#[test]
fn a_crowd_that_queues_at_one_row_follows_each_move_and_is_not_carried() {
    const SALE: &[&str] = &["SELECT n FROM a WHERE id = 0", "UPDATE a SET n = n + 1 WHERE id = 0"];
    in_a_shop(0..2, |shop| async move {
        let (crowd, fleet, home) = (shop.crowd().await, &shop.fleet, shop.stack.partitions(0)[0]);
        shop.wave(&crowd, [SALE; 2], 1, 3).await;
        let sell = crowd.iter().map(async |it| {
            it.run_now(&format!("BEGIN; {}", SALE[0])).await;
            shop.after(300).await;
            it.run_now(SALE[1]).await;
            it.run_now("COMMIT").await;
        });
        let selling = join_all(Vec::from_iter(sell)).shared();
        let waiters = || {
            let waits = fleet.leader_of(home).unwrap().1.waits(std::time::Duration::ZERO);
            Vec::from_iter(waits.iter().map(|it| it.waiter))
        };
        let moving = async {
            let (mut queued, mut carried) = (0, 0);
            while selling.peek().is_none() {
                shop.after(500).await;
                let ((former, leader), before) = (fleet.leader_of(home).unwrap(), waiters());
                let next = leader.voters().into_iter().find(|&it| it != fleet.id(former));
                let handover =
                    fleet.insist("move", || shop.stack.reshape(fleet, home, leader.voters(), next));
                let watching = async {
                    leader.deposed().await;
                    shop.after(1000).await;
                    waiters()
                };
                let (_, after) = join(handover, watching).await;
                queued += after.len();
                carried += after.iter().filter(|it| before.contains(it)).count();
            }
            (queued, carried)
        };
        let (_, (queued, carried)) = join(selling.clone(), moving).await;
        // One that looks at its lock in the very moment of a handover is carried.
        assert!(queued > 20 && 2 * carried < queued, "{carried} of {queued}");
    });
}
