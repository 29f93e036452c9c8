//! Applications that read a row and later write it, and never try anything twice.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{Either, join, join_all, select};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::SqlStack;
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Cut, Stack};
use crate::world::{Process, World};

mod crowds;

const PRODUCTS: usize = 5;
const SHOPPERS: usize = 6;
const SCHEMA: &str = "
    CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL);
    INSERT INTO stock SELECT generate_series(0, 4), 0;
    CREATE TABLE baskets (id serial PRIMARY KEY, product int);
    CREATE TABLE orders (number int PRIMARY KEY, items int)";
/// What an application spends between two statements.
const THINKING: std::ops::Range<Duration> = Duration::from_millis(2)..Duration::from_millis(30);

struct Shop {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

struct Shopper<'a> {
    fleet: &'a Fleet,
    client: Client,
}

impl Shop {
    async fn shopper(&self) -> Shopper<'_> {
        let fleet = &*self.fleet;
        let stream = self.stack.listing.dial(fleet, fleet.any_machine()).unwrap();
        let connected = self.stack.listing.credentials(0).connect_raw(stream, NoTls).await;
        let (client, traffic) = connected.unwrap();
        fleet.outside.spawn(async { _ = traffic.await });
        Shopper { fleet, client }
    }

    async fn split(&self) {
        self.stack.order_split(0, Cut::by_row(vec![0, 1, 2]));
        self.fleet.insist("split", || self.stack.pursue_split(&self.fleet, 0)).await;
    }

    async fn shoppers(&self, count: usize) -> Vec<Shopper<'_>> {
        join_all((0..count).map(|_| self.shopper())).await
    }

    async fn after(&self, millis: u64) {
        self.fleet.outside.sleep(Duration::from_millis(millis)).await;
    }

    async fn within<T>(&self, millis: u64, work: impl Future<Output = T>) -> T {
        let limit = Duration::from_millis(millis);
        self.fleet.outside.timeout(limit, work).await.expect("it waits for too long")
    }

    /// All begin at once, and so come to their first checkout at once.
    async fn rush(&self, checkouts_each: usize) {
        let shop = async |_| {
            let shopper = self.shopper().await;
            for _ in 0..checkouts_each {
                let products = || self.fleet.dice().several(2, 0..PRODUCTS);
                shopper.fill_basket(&products()).await;
                shopper.check_out(&products(), async {}).await;
            }
        };
        join_all((0..SHOPPERS).map(shop)).await;
        let books = "SELECT (SELECT sum(sold) FROM stock) - (SELECT sum(items) FROM orders)";
        assert_eq!(self.shopper().await.run(books).await, Some(0));
    }

    /// Two whose baskets list the same products in opposite orders wait for a third, which has the
    /// product in the middle. A fourth wants none of those, and does not wait.
    async fn cross_baskets(&self) {
        let (outside, mut shoppers) = (&self.fleet.outside, Vec::new());
        for _ in 0..4 {
            shoppers.push(self.shopper().await);
        }
        let after = |millis| outside.sleep(Duration::from_millis(millis));
        let crossing = [(1, "0,1,2"), (2, "2,1,0")].map(async |(shopper, basket)| {
            after(200).await;
            shoppers[shopper].check_out_at_once(basket, async {}).await;
        });
        let bystander = async {
            after(400).await;
            let checkout = shoppers[3].check_out_at_once("3", async {});
            outside.timeout(Duration::from_millis(600), checkout).await.expect("it waits");
        };
        join(shoppers[0].check_out_at_once("1", after(1500)), join(join_all(crossing), bystander))
            .await;
    }

    /// One shopper waits for its payment between reading and writing, longer than a stranger is
    /// waited for, while another wants the same product.
    async fn pay_slowly(&self) {
        let (slow, eager) = (self.shopper().await, self.shopper().await);
        let outside = &self.fleet.outside;
        let second = async {
            outside.sleep(Duration::from_millis(150)).await;
            eager.check_out(&[0], async {}).await;
        };
        join(slow.check_out(&[0], outside.sleep(Duration::from_millis(900))), second).await;
    }
}

impl Shopper<'_> {
    /// Returns the first value, if there is one.
    async fn run(&self, sql: &str) -> Option<i64> {
        self.fleet.outside.sleep(self.fleet.dice().spread(THINKING)).await;
        self.run_now(sql).await
    }

    async fn run_now(&self, sql: &str) -> Option<i64> {
        let messages =
            self.client.simple_query(sql).await.unwrap_or_else(|it| panic!("{sql}: {it:?}"));
        messages.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0)?.parse().ok(),
            _ => None,
        })
    }

    /// Runs `script` as one transaction, and returns the code of the error that ended it.
    async fn try_all(&self, script: &[&str]) -> Result<(), String> {
        for sql in ["BEGIN"].iter().chain(script).chain(&["COMMIT"]) {
            if let Err(error) = self.client.simple_query(sql).await {
                self.run_now("ROLLBACK").await;
                return Err(error.code().expect("it is connected").code().to_owned());
            }
        }
        Ok(())
    }

    async fn sold(&self, product: usize) -> i64 {
        self.run(&format!("SELECT sold FROM stock WHERE id = {product}")).await.unwrap()
    }

    async fn buy(&self, product: usize, payment: impl Future<Output = ()>) {
        self.run("BEGIN").await;
        let sold = self.sold(product).await;
        payment.await;
        self.run_now(&format!("UPDATE stock SET sold = {} WHERE id = {product}", sold + 1)).await;
        self.run_now("COMMIT").await;
    }

    /// It reads the stock, before and after its first write, and leaves it as it is.
    async fn fill_basket(&self, products: &[usize]) {
        self.run("BEGIN").await;
        self.run("SELECT product FROM baskets WHERE id = 0").await;
        for &product in products {
            self.sold(product).await;
            self.run(&format!("INSERT INTO baskets (product) VALUES ({product})")).await;
        }
        self.run("COMMIT").await;
    }

    /// One query reads the stock of all its products, in the order of the list.
    async fn check_out_at_once(&self, products: &str, payment: impl Future<Output = ()>) {
        self.run("BEGIN").await;
        self.run(&format!(
            "SELECT (SELECT sold FROM stock WHERE id = n) FROM unnest('{{{products}}}'::int[]) AS n"
        ))
        .await;
        payment.await;
        for product in products.split(',') {
            self.run(&format!("UPDATE stock SET sold = sold + 1 WHERE id = {product}")).await;
        }
        self.run("COMMIT").await;
    }

    async fn check_out(&self, products: &[usize], payment: impl Future<Output = ()>) {
        self.run("BEGIN").await;
        let mut sold = Vec::new();
        for &product in products {
            sold.push(self.sold(product).await);
        }
        payment.await;
        for (product, sold) in products.iter().zip(sold) {
            self.run(&format!("UPDATE stock SET sold = {} WHERE id = {product}", sold + 1)).await;
        }
        let last = self.run("SELECT max(number) FROM orders").await.unwrap_or(0);
        self.run(&format!("INSERT INTO orders VALUES ({}, {})", last + 1, products.len())).await;
        self.run("COMMIT").await;
    }
}

fn in_a_shop<F: Future<Output = ()>>(
    seeds: std::ops::Range<u64>,
    story: impl Fn(Shop) -> F + Clone + Send + 'static,
) {
    for seed in seeds {
        let (world, stack) = (World::new(seed), SqlStack::new(1, 4));
        let outside = Process::new(&world, String::new());
        let fleet = Fleet::new(&outside, 4, Box::new(stack.clone()));
        let (shop, story) = (Shop { fleet: fleet.clone(), stack }, story.clone());
        world.block_on(&outside, async move {
            run::start(&shop.fleet).await;
            shop.stack.found(&shop.fleet).await;
            shop.shopper().await.run(SCHEMA).await;
            story(shop).await;
        });
        run::end(&fleet);
    }
}

fn whole_and_split<F: Future<Output = ()>>(
    seeds_each: u64,
    story: impl Fn(Shop) -> F + Clone + Send + 'static,
) {
    in_a_shop(0..seeds_each, story.clone());
    in_a_shop(0..seeds_each, move |shop| {
        let story = story.clone();
        async move {
            shop.split().await;
            story(shop).await;
        }
    });
}

#[test]
fn a_wait_for_the_serial_lock_or_an_update_lock_ends_with_lock_timeout() {
    for is_known in [false, true] {
        whole_and_split(1, move |shop| async move {
            if is_known {
                shop.rush(20).await;
            }
            let (slow, hasty) = (shop.shopper().await, shop.shopper().await);
            hasty.run("SET lock_timeout = '100ms'").await;
            slow.run("BEGIN").await;
            slow.sold(0).await;
            let holding = async {
                for _ in 0..20 {
                    slow.sold(0).await;
                    shop.after(50).await;
                }
            };
            hasty.run("BEGIN").await;
            join(shop.within(500, hasty.sold(0)), holding).await;
        });
    }
}

#[test]
fn a_statement_does_not_wait_for_update_locks_anew_at_each_partition() {
    wait_for_update_locks("SELECT sum(sold) FROM stock");
    wait_for_update_locks("SELECT sold FROM stock WHERE id IN (0,1,2,3,4)");
    // Those ask all partitions at once, and this one after another.
    wait_for_update_locks(
        "WITH RECURSIVE chain (id) AS (SELECT 0 UNION ALL \
         SELECT (SELECT id + 1 + sold * 0 FROM stock WHERE id = chain.id) FROM chain WHERE id < 5) TABLE chain",
    );
}

fn wait_for_update_locks(read: &'static str) {
    in_a_shop(0..1, move |shop| async move {
        shop.split().await;
        let (slow, hasty) = (shop.shopper().await, shop.shopper().await);
        for statement in ["BEGIN", read, "UPDATE stock SET sold = 0", "COMMIT"].repeat(60) {
            slow.run(statement).await;
        }
        hasty.run("SET lock_timeout = '300ms'; BEGIN").await;
        slow.run(&format!("BEGIN; {read}")).await;
        let holding = async {
            for _ in 0..20 {
                slow.run(read).await;
                shop.after(50).await;
            }
        };
        join(shop.within(500, hasty.run(read)), holding).await;
    });
}

#[test]
fn no_checkout_fails_in_a_new_database() {
    in_a_shop(0..3, |shop| async move { shop.rush(20).await });
}

#[test]
fn no_checkout_fails_in_a_new_database_that_is_split() {
    in_a_shop(0..3, |shop| async move {
        shop.split().await;
        shop.rush(20).await;
    });
}

#[test]
fn a_query_that_finds_all_its_rows_locks_them_in_order_and_holds_up_nobody_else() {
    in_a_shop(0..4, |shop| async move {
        if shop.fleet.dice().one_in(2) {
            shop.split().await;
        }
        let practise = async |_| {
            let shopper = shop.shopper().await;
            for basket in ["4,0", "0,4"].repeat(20) {
                shopper.check_out_at_once(basket, async {}).await;
            }
        };
        join_all((0..SHOPPERS).map(practise)).await;
        shop.cross_baskets().await;
    });
}

/// Every partition is kept awake by queries of another kind, so none starts afresh from what is stored.
#[test]
fn what_one_partition_has_learned_holds_for_a_checkout_that_begins_at_another() {
    in_a_shop(0..2, |shop| async move {
        shop.split().await;
        let (first, second) = (shop.shopper().await, shop.shopper().await);
        for _ in 0..60 {
            first.check_out_at_once("0", async {}).await;
            for product in 0..PRODUCTS {
                second.run(&format!("BEGIN; SELECT sold FROM stock WHERE id = {product}")).await;
                second.run_now("COMMIT").await;
            }
        }
        let after = |millis| shop.fleet.outside.sleep(Duration::from_millis(millis));
        for product in 1..PRODUCTS {
            let late = async {
                after(100).await;
                second.check_out_at_once(&format!("{product},0"), async {}).await;
            };
            join(first.check_out_at_once("0", after(300)), late).await;
        }
    });
}

/// Each partition has read the predictions before any were stored, and has no news of its own to store.
#[test]
fn a_partition_is_as_patient_with_a_first_checkout_as_another_has_learned_to_be() {
    in_a_shop(0..1, |shop| async move {
        let off =
            shop.stack.control(&shop.fleet, |it| async move { it.autopilot(Some(false)).await });
        off.await.unwrap().unwrap();
        shop.split().await;
        let (slow, eager) = (shop.shopper().await, shop.shopper().await);
        for product in 0..PRODUCTS {
            slow.run(&format!("BEGIN; SELECT id FROM stock WHERE id = {product}")).await;
            slow.run("COMMIT").await;
        }
        for _ in 0..100 {
            slow.run("SELECT sum(sold) FROM stock").await;
            shop.after(200).await;
        }
        for _ in 0..100 {
            slow.buy(0, shop.after(200)).await;
            slow.run("SELECT sum(sold) FROM stock").await;
        }
        for product in 1..PRODUCTS {
            let second = async {
                shop.after(100).await;
                eager.buy(product, async {}).await;
            };
            join(slow.buy(product, shop.after(1900)), second).await;
        }
    });
}

#[test]
fn a_partition_does_not_store_its_predictions_over_those_that_it_has_not_seen() {
    in_a_shop(0..1, |shop| async move {
        let (machine, home) = shop.fleet.leader_of(shop.stack.partitions(0)[0]).unwrap();
        let race = shop.fleet.on(machine, |_| async move {
            let former = home.predictions().await.unwrap();
            let first = home.store_predictions(former.clone(), vec![1].into()).await;
            let second = home.store_predictions(former, vec![2].into()).await;
            (first, second, home.predictions().await)
        });
        assert_eq!(race.await.unwrap(), (Ok(true), Ok(false), Ok(Some(vec![1].into()))));
    });
}

/// They are anchored at different partitions, and all ask every partition at the same instant.
#[test]
fn those_that_search_every_partition_and_then_add_a_row_take_turns() {
    in_a_shop(0..2, |shop| async move {
        const BEAT_MICROS: u64 = 50_000;
        shop.split().await;
        let outside = &shop.fleet.outside;
        let order = async |product| {
            let shopper = shop.shopper().await;
            for _ in 0..100 {
                shopper.run("BEGIN").await;
                shopper.sold(product).await;
                let past_micros = outside.now().0.as_micros() as u64 % BEAT_MICROS;
                outside.sleep(Duration::from_micros(BEAT_MICROS - past_micros)).await;
                let last = shopper.run_now("SELECT max(number) FROM orders").await.unwrap_or(0);
                shopper.run(&format!("INSERT INTO orders VALUES ({}, 0)", last + 1)).await;
                shopper.run("COMMIT").await;
            }
        };
        join_all((0..3).map(order)).await;
    });
}

/// Each reads one table and writes the other, so no read is ever upgraded.
#[test]
fn transactions_that_write_what_the_other_reads_are_kept_apart() {
    in_a_shop(0..3, |shop| async move {
        let (count, restock) =
            ("SELECT sum(sold) FROM stock", "UPDATE stock SET sold = 1 WHERE id = 0");
        let (list, add) =
            ("SELECT count(*) FROM baskets", "INSERT INTO baskets (product) VALUES (0)");
        let work = async |number: usize| {
            let shopper = shop.shopper().await;
            let [read, write] = [[count, add], [list, restock]][number % 2];
            for statement in ["BEGIN", read, write, "COMMIT"].repeat(40) {
                shopper.run(statement).await;
            }
        };
        join_all((0..SHOPPERS).map(work)).await;
    });
}

#[test]
fn no_checkout_fails_though_all_the_first_were_of_one_product() {
    in_a_shop(0..3, |shop| async move {
        let shop_for = async |number: usize| {
            let shopper = shop.shopper().await;
            for _ in 0..10 {
                shopper.check_out(&[number % 2], async {}).await;
            }
            shopper.check_out(&[number % 2, 1 - number % 2], async {}).await;
        };
        join_all((0..SHOPPERS).map(shop_for)).await;
    });
}

#[test]
fn what_was_learned_outlasts_a_failover_and_a_split() {
    in_a_shop(0..2, |shop| async move {
        let (fleet, home) = (&shop.fleet, shop.stack.partitions(0)[0]);
        shop.rush(8).await;
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let leader = fleet.leader_of(home).unwrap().0;
        fleet.crash(leader);
        fleet.start(leader);
        fleet.outside.sleep(Duration::from_secs(5)).await;
        shop.pay_slowly().await;
        shop.split().await;
        shop.pay_slowly().await;
    });
}

#[test]
fn a_second_connection_is_not_kept_waiting_for_the_first() {
    in_a_shop(0..2, |shop| async move {
        shop.rush(8).await;
        let (first, second) = (shop.shopper().await, shop.shopper().await);
        first.run("BEGIN").await;
        first.sold(0).await;
        let checkout = second.check_out(&[0, 1], async {});
        shop.fleet.outside.timeout(Duration::from_secs(7), checkout).await.expect("it hangs");
        first.sold(1).await;
        first.run("COMMIT").await;
    });
}

/// Each in the queue would take the serial lock in turn, and then wait for the same row.
#[test]
fn a_query_of_another_table_does_not_wait_for_those_who_queue_for_a_row() {
    whole_and_split(1, |shop| async move {
        let (idle, bystander) = (shop.shopper().await, shop.shopper().await);
        let sale = "UPDATE stock SET sold = sold + 1 WHERE id = 0";
        idle.run(&format!("BEGIN; {sale}")).await;
        let queue = shop.shoppers(20).await;
        let queue = queue.iter().enumerate().map(async |(number, it)| {
            it.try_all(&[&format!("SELECT * FROM orders WHERE number = {number}"), sale]).await
        });
        let query = async {
            shop.after(500).await;
            shop.within(2000, bystander.try_all(&["SELECT count(*) FROM baskets"])).await.unwrap();
            idle.run("COMMIT").await;
        };
        join(join_all(queue), query).await.0.into_iter().for_each(Result::unwrap);
    });
}

/// They idle until the last has refreshed a cache, with a query that the database has never seen.
#[test]
fn a_rare_query_does_not_wait_for_transactions_that_are_waiting_for_it() {
    whole_and_split(1, |shop| async move {
        shop.rush(8).await;
        let (queue, last) = (shop.shoppers(9).await, shop.shopper().await);
        let cache = tokio::sync::RwLock::new(());
        let refreshing = cache.write().await;
        let queue = queue.iter().map(async |it| {
            it.run("BEGIN; SELECT product FROM baskets WHERE id = 0").await;
            it.run("SELECT count(*), min(items) FROM orders").await;
            it.run("INSERT INTO baskets (product) VALUES (0)").await;
            drop(cache.read().await);
            it.run("COMMIT").await;
        });
        let refresh = async {
            shop.after(300).await;
            shop.within(2000, last.try_all(&["SELECT count(*), 1, 2 FROM stock"])).await.unwrap();
            drop(refreshing);
        };
        join(join_all(queue), refresh).await;
    });
}

/// Their kind is known to need the serial lock, and an update lock on what they read.
async fn idle_in_a_crowd(shop: Shop) {
    shop.rush(8).await;
    let crowd = shop.shoppers(30).await;
    let read = crowd.iter().map(async |it| {
        it.run("BEGIN").await;
        it.sold(0).await;
    });
    shop.within(15_000, join_all(read)).await;
}

#[test]
fn a_read_waits_for_a_bounded_time_however_many_idle_transactions_are_ahead() {
    whole_and_split(1, idle_in_a_crowd);
}

/// Under some seeds they begin away from their row, and would queue once more if they moved there.
#[test]
fn a_read_queues_only_once_wherever_its_transaction_began() {
    in_a_shop(10..40, |shop| async move {
        shop.split().await;
        idle_in_a_crowd(shop).await;
    });
}

#[test]
fn a_write_or_a_lock_does_not_wait_for_a_transaction_that_has_read_another_row() {
    whole_and_split(1, |shop| async move {
        let (idle, other) = (shop.shopper().await, shop.shopper().await);
        for _ in 0..25 {
            idle.check_out(&[0], async {}).await;
        }
        for sql in [
            "SELECT sold FROM stock WHERE id = 1 FOR UPDATE NOWAIT",
            "SELECT id, sold FROM stock WHERE id > 1 LIMIT 1 FOR UPDATE SKIP LOCKED",
            "UPDATE stock SET sold = 2 WHERE id = 3",
        ] {
            let write = async { shop.within(300, other.try_all(&[sql])).await.unwrap() };
            idle.check_out(&[0], write).await;
        }
    });
}

#[test]
fn the_first_transactions_of_a_new_database_may_think_between_reading_and_writing() {
    whole_and_split(2, |shop| async move {
        let visit = async |_| {
            let shopper = shop.shopper().await;
            for _ in 0..6 {
                shopper.check_out(&[0], shop.after(800)).await;
            }
        };
        join_all((0..3).map(visit)).await;
    });
}

/// The idle one may be waiting for their connections. It commits after them, so it sees their rows.
#[test]
fn a_transaction_that_has_written_reads_around_an_idle_writer_in_the_end() {
    whole_and_split(1, |shop| async move {
        let (idle, others) = (shop.shopper().await, shop.shoppers(2).await);
        idle.run("BEGIN; UPDATE stock SET sold = 7").await;
        let (read, write) = ("SELECT sum(sold) FROM stock", "INSERT INTO orders VALUES");
        let write_first = async {
            others[0].run(&format!("BEGIN; {write} (0, 0)")).await;
            assert_eq!(others[0].run(read).await, Some(0));
            others[0].run("COMMIT").await;
        };
        let read_first = async {
            others[1].run("BEGIN").await;
            assert_eq!(others[1].run(read).await, Some(0));
            others[1].run(&format!("{write} (1, 0); COMMIT")).await;
        };
        shop.within(25_000, join(write_first, read_first)).await;
        assert_eq!(idle.run("SELECT count(*) FROM orders").await, Some(2));
        idle.run("COMMIT").await;
    });
}

#[test]
fn one_that_has_read_around_an_idle_writer_and_then_writes_that_row_is_the_one_to_fail() {
    whole_and_split(2, |shop| async move {
        let (idle, other) = (shop.shopper().await, shop.shopper().await);
        idle.run("BEGIN; UPDATE stock SET sold = 7 WHERE id = 1").await;
        let late = other.try_all(&[
            "INSERT INTO orders VALUES (0, 0)",
            "SELECT sold FROM stock WHERE id = 1",
            "UPDATE stock SET sold = 1 WHERE id = 1",
        ]);
        let commit = async {
            shop.after(25_000).await;
            idle.run("COMMIT").await;
        };
        assert_eq!(join(late, commit).await.0, Err("40001".to_owned()));
        assert_eq!(other.sold(1).await, 7);
    });
}

/// Only a wait that PostgreSQL would not have is refused, and only behind a transaction that is idle.
#[test]
fn a_write_does_not_wait_for_ever_for_an_idle_writer_that_has_only_read_the_row() {
    whole_and_split(1, |shop| async move {
        let (holder, others) = (shop.shopper().await, shop.shoppers(PRODUCTS).await);
        let sale = |id| format!("UPDATE stock SET sold = sold + 1 WHERE id = {id}");
        let sell = async |id: usize| {
            others[id].try_all(&[&format!("INSERT INTO orders VALUES ({id}, 0)"), &sale(id)]).await
        };
        holder.run(&format!("BEGIN; {}; SELECT sum(sold) FROM stock", sale(0))).await;
        let mut reads = pin!(join_all((1..PRODUCTS).map(sell)));
        let mut write = pin!(sell(0));
        let work = async {
            for _ in 0..40 {
                shop.after(1000).await;
                holder.run("SELECT count(*) FROM baskets").await;
            }
        };
        let waits = select(reads.as_mut(), write.as_mut());
        assert!(matches!(select(pin!(work), waits).await, Either::Left(_)), "they did not wait");
        let refusals = shop.within(30_000, reads).await;
        assert_eq!(refusals, vec![Err("40001".to_owned()); PRODUCTS - 1]);
        shop.after(5000).await;
        holder.run("COMMIT").await;
        write.await.unwrap();
    });
}

/// It waits for the reader, at a row or at a session's advisory lock, and is overtaken at the row that
/// it has locked or written. Over the pairs of rows, that is at its anchor and elsewhere.
#[test]
fn a_writer_commits_once_the_query_that_overtook_it_has_ended() {
    whole_and_split(1, |shop| async move {
        let (writer, reader) = (shop.shopper().await, shop.shopper().await);
        let sale = |id| format!("UPDATE stock SET sold = sold + 1 WHERE id = {id}");
        for (one, other) in (1..PRODUCTS).flat_map(|id| [(0, id), (id, 0)]) {
            let locks = format!("SELECT * FROM stock WHERE id = {one} FOR UPDATE");
            let writes = format!("INSERT INTO baskets DEFAULT VALUES; {}", sale(one));
            let advisory = ["xact_lock", "lock"].map(|it| format!("SELECT pg_advisory_{it}(1)"));
            for (holds, [reader_holds, waits]) in
                [(locks, [sale(other), sale(other)]), (writes, advisory)]
            {
                writer.run(&format!("BEGIN; {holds}")).await;
                reader.run(&format!("BEGIN; {reader_holds}")).await;
                let overtake = async {
                    shop.after(50).await;
                    reader.sold(one).await;
                    reader.run_now("COMMIT").await;
                };
                join(writer.run_now(&waits), overtake).await;
                writer.run("COMMIT; SELECT pg_advisory_unlock_all()").await;
            }
        }
    });
}

#[test]
fn a_read_waits_for_a_writer_that_is_busy_and_may_then_write_the_row() {
    whole_and_split(1, |shop| async move {
        let (batch, other) = (shop.shopper().await, shop.shopper().await);
        let (read, sale) = (
            "SELECT sold FROM stock WHERE id = 1",
            "UPDATE stock SET sold = sold + 1 WHERE id = 1",
        );
        batch.run(&format!("BEGIN; {sale}")).await;
        let work = async {
            for _ in 0..40 {
                shop.after(1000).await;
                batch.run("INSERT INTO baskets DEFAULT VALUES").await;
            }
            batch.run("COMMIT").await;
        };
        let script = ["INSERT INTO orders VALUES (0, 0)", read, sale];
        join(other.try_all(&script), work).await.0.unwrap();
        assert_eq!(other.sold(1).await, 2);
    });
}

/// It may be polling for a connection, or waiting for a transaction that is idle elsewhere.
#[test]
fn a_read_does_not_wait_for_ever_for_a_writer_that_is_busy() {
    whole_and_split(1, |shop| async move {
        let (batch, other) = (shop.shopper().await, shop.shopper().await);
        batch.run("BEGIN; UPDATE stock SET sold = 7").await;
        let work = async {
            for _ in 0..14 {
                shop.after(5000).await;
                batch.run("INSERT INTO baskets DEFAULT VALUES").await;
            }
            batch.run("COMMIT").await;
        };
        other.run("BEGIN; INSERT INTO orders VALUES (0, 0)").await;
        assert_eq!(join(other.run("SELECT sum(sold) FROM stock; COMMIT"), work).await.0, Some(0));
    });
}

#[test]
fn a_wait_that_postgresql_has_too_outlasts_an_idle_holder() {
    whole_and_split(1, |shop| async move {
        let (idle, other) = (shop.shopper().await, shop.shopper().await);
        let (sale, lock) = ("UPDATE stock SET sold = 1 WHERE id = 1", "LOCK stock IN SHARE MODE");
        let share = "SELECT * FROM stock WHERE id < 3 FOR SHARE";
        for (holds, waits) in [(share, sale), (lock, sale), (sale, lock)] {
            idle.run(&format!("BEGIN; INSERT INTO baskets DEFAULT VALUES; {holds}")).await;
            let commit = async {
                shop.after(25_000).await;
                idle.run("COMMIT").await;
            };
            let script = ["INSERT INTO baskets DEFAULT VALUES", waits];
            assert_eq!(join(other.try_all(&script), commit).await.0, Ok(()), "{holds}; {waits}");
        }
    });
}

/// The worker is young and has never waited. Of four rows, two are at one partition.
#[test]
fn a_worker_that_has_gone_ahead_of_a_query_commits_though_it_is_then_overtaken() {
    whole_and_split(1, |shop| async move {
        let [idle, counter, worker] = &shop.shoppers(3).await[..] else { unreachable!() };
        for (held, job) in (0..4).flat_map(|job| (0..job).map(move |held| (held, job))) {
            idle.run(&format!("BEGIN; UPDATE stock SET sold = 7 WHERE id = {held}")).await;
            counter.run("BEGIN; INSERT INTO baskets DEFAULT VALUES").await;
            let work = async {
                shop.after(13_000).await;
                let take =
                    format!("SELECT id FROM stock WHERE id = {job} FOR NO KEY UPDATE SKIP LOCKED");
                worker.run("BEGIN").await;
                if worker.run(&take).await.is_some() {
                    worker.run(&format!("UPDATE stock SET sold = 1 WHERE id = {job}")).await;
                }
                shop.after(4000).await;
                worker.run("COMMIT").await;
            };
            join(counter.run("SELECT sum(sold) FROM stock; COMMIT"), work).await;
            idle.run("COMMIT").await;
        }
    });
}

const NOTES: &str = "
    CREATE TABLE notes (id int PRIMARY KEY, topic int, n int);
    CREATE INDEX ON notes (topic);
    INSERT INTO notes VALUES (1, 1, 0)";

/// How `waits` ends behind a transaction that idles for 25 s after `holds`, and is then rolled back.
async fn behind_an_idle_writer(shop: &Shop, holds: &str, waits: &str) -> Result<(), String> {
    let (idle, other) = (shop.shopper().await, shop.shopper().await);
    idle.run(&format!("DROP TABLE IF EXISTS notes; {NOTES}")).await;
    idle.run(&format!("BEGIN; {holds}")).await;
    let end = async {
        shop.after(25_000).await;
        idle.run("ROLLBACK").await;
    };
    // A transaction's first statement would be tried again.
    join(other.try_all(&["INSERT INTO baskets DEFAULT VALUES", waits]), end).await.0
}

/// PostgreSQL has none of these waits, so the idle one may be waiting for that very connection.
#[test]
fn a_write_does_not_wait_for_ever_for_keys_that_an_idle_writer_has_only_searched() {
    whole_and_split(1, |shop| async move {
        let insert = "INSERT INTO notes VALUES (7, 7, 0)";
        for (holds, waits) in [
            ("DELETE FROM notes WHERE n = 1", insert),
            ("DELETE FROM notes WHERE n = 1", "DELETE FROM notes WHERE id = 1"),
            ("DELETE FROM notes WHERE id = 7", insert),
            ("DELETE FROM notes WHERE id > 5; INSERT INTO notes VALUES (8, 8, 0)", insert),
            ("DELETE FROM notes WHERE topic = 7", insert),
            ("UPDATE notes SET n = 2 WHERE n = 1", "UPDATE notes SET n = 3 WHERE id = 1"),
            ("SELECT * FROM notes WHERE id = 7 FOR UPDATE", insert),
        ] {
            let ended = behind_an_idle_writer(&shop, holds, waits).await;
            assert_eq!(ended, Err("40001".to_owned()), "{holds}; {waits}");
        }
    });
}

#[test]
fn a_search_of_a_whole_tenant_does_not_wait_for_ever_where_it_could_pick_no_row() {
    in_a_shop(0..1, |shop| async move {
        let search = "DELETE FROM notes WHERE topic = 7";
        assert_eq!(behind_an_idle_writer(&shop, search, search).await, Err("40001".to_owned()));
    });
}

/// The idle one may be waiting for that connection. It commits afterwards, so its new rows are not picked.
/// If the row and its entry are at two partitions, the search waits at each.
#[test]
fn a_search_that_picks_none_of_an_idle_writers_rows_comes_before_it() {
    const CHANGE: &str = "UPDATE notes SET n = 2 WHERE id = 1";
    whole_and_split(1, |shop| async move {
        let (idle, other) = (shop.shopper().await, shop.shopper().await);
        for (holds, search, sum) in [
            (CHANGE, "DELETE FROM notes WHERE n = 2", 2),
            (CHANGE, "UPDATE notes SET n = 10 WHERE n = 2", 32),
            (CHANGE, "UPDATE notes SET topic = 5 WHERE n = 2", 32),
            (CHANGE, "DELETE FROM notes WHERE topic = 1 AND n = 2", 2),
            (CHANGE, "SELECT FROM notes WHERE n = 2 FOR UPDATE", 8),
            (CHANGE, "UPDATE notes SET n = 10 WHERE id = 1 AND n = 2", 8),
            (CHANGE, "DELETE FROM notes WHERE id IN (0, 1, 2) AND n = 2", 4),
            (CHANGE, "SELECT FROM notes WHERE id = 1 AND n = 2 FOR UPDATE", 8),
            ("DELETE FROM notes WHERE id = 1", "DELETE FROM notes WHERE topic = 1 AND n = 2", 0),
            ("INSERT INTO notes VALUES (7, 7, 2)", "DELETE FROM notes WHERE n = 2", 14),
        ] {
            let more = "INSERT INTO notes VALUES (0, 1, 2), (2, 1, 2), (3, 1, 2), (4, 0, 0)";
            idle.run(&format!("DROP TABLE IF EXISTS notes; {NOTES}; {more}")).await;
            idle.run(&format!("BEGIN; {holds}")).await;
            let script = ["INSERT INTO baskets DEFAULT VALUES", search];
            assert_eq!(shop.within(32_000, other.try_all(&script)).await, Ok(()), "{search}");
            idle.run("COMMIT").await;
            assert_eq!(other.run("SELECT sum(topic * n) FROM notes").await, Some(sum), "{search}");
        }
    });
}

#[test]
fn searches_that_pick_an_idle_writers_row_wait_for_it_and_then_take_turns() {
    whole_and_split(1, |shop| async move {
        let (idle, others) = (shop.shopper().await, shop.shoppers(3).await);
        idle.run(&format!("DROP TABLE IF EXISTS notes; {NOTES}")).await;
        for column in ["n", "topic"] {
            idle.run("BEGIN; UPDATE notes SET n = n + 1 WHERE id = 1").await;
            let search = format!("UPDATE notes SET {column} = {column} + 1 WHERE n >= 0");
            let script = ["INSERT INTO baskets DEFAULT VALUES", &search];
            let commit = async {
                shop.after(90_000).await;
                idle.run("COMMIT").await;
            };
            let ended = join(join_all(others.iter().map(|it| it.try_all(&script))), commit).await.0;
            assert_eq!(ended, vec![Ok(()); 3], "{column}");
        }
        assert_eq!(idle.run("SELECT topic * 10 + n FROM notes").await, Some(45));
    });
}

#[test]
fn a_row_that_is_named_by_its_key_is_waited_for_and_claimed_if_it_is_picked() {
    whole_and_split(1, |shop| async move {
        let [idle, other, rival] =
            [shop.shopper().await, shop.shopper().await, shop.shopper().await];
        let holds = "UPDATE notes SET n = 1 WHERE id = 1";
        let waits = "UPDATE notes SET n = 2 WHERE id = 1 AND n = 0";
        assert_eq!(behind_an_idle_writer(&shop, holds, waits).await, Ok(()));
        idle.run("INSERT INTO notes VALUES (2, 2, 7)").await;
        idle.run(&format!("BEGIN; {holds}")).await;
        let claim = "BEGIN; SELECT id FROM notes WHERE id IN (1, 2) AND n = 7 FOR UPDATE";
        assert_eq!(shop.within(32_000, other.run(claim)).await, Some(2));
        assert_eq!(
            rival.run("SELECT id FROM notes WHERE id = 2 FOR UPDATE SKIP LOCKED").await,
            None
        );
        join(other.run("COMMIT"), idle.run("COMMIT")).await;
    });
}

#[test]
fn an_update_goes_past_a_key_without_a_row_to_the_one_that_it_must_wait_for() {
    whole_and_split(1, |shop| async move {
        let holds = "UPDATE notes SET n = 1 WHERE n = 0";
        for waits in ["UPDATE notes SET n = 2", "DELETE FROM notes"] {
            let waits = format!("{waits} WHERE id IN (0, 1)");
            assert_eq!(behind_an_idle_writer(&shop, holds, &waits).await, Ok(()), "{waits}");
        }
    });
}

#[test]
fn a_write_waits_for_a_row_that_an_idle_writer_has_written_where_it_searched() {
    whole_and_split(1, |shop| async move {
        let (insert, update) =
            ("INSERT INTO notes VALUES (7, 7, 0)", "UPDATE notes SET n = 3 WHERE id = 1");
        let many = "INSERT INTO notes SELECT n, n, 0 FROM generate_series(6, 99) AS n";
        let others = "UPDATE stock SET sold = 1 WHERE id IN (0, 1, 2, 3, 4)";
        for (holds, waits) in [
            ("DELETE FROM notes WHERE n = 0".to_owned(), update),
            ("DELETE FROM notes WHERE n = 0".to_owned(), "DELETE FROM notes WHERE n = 0"),
            (
                "DELETE FROM notes WHERE id < 5".to_owned(),
                "INSERT INTO notes VALUES (1, 2, 0) ON CONFLICT DO NOTHING",
            ),
            ("SELECT * FROM notes WHERE n = 0 FOR UPDATE".to_owned(), update),
            (format!("UPDATE notes SET n = 2 WHERE n = 1; {update}"), update),
            (format!("DELETE FROM notes WHERE id > 5; {insert}"), insert),
            (format!("DELETE FROM notes WHERE id > 5; {many}"), insert),
            (format!("DELETE FROM notes WHERE id = 7; {others}; {insert}"), insert),
            ("LOCK notes IN EXCLUSIVE MODE".to_owned(), insert),
            ("LOCK notes IN SHARE MODE".to_owned(), insert),
            (insert.to_owned(), "LOCK notes IN EXCLUSIVE MODE"),
        ] {
            assert_eq!(
                behind_an_idle_writer(&shop, &holds, waits).await,
                Ok(()),
                "{holds}; {waits}"
            );
        }
    });
}

/// Such a constraint is checked by a scan, which is no search for rows to pick.
#[test]
fn an_insert_waits_for_an_idle_writer_of_the_same_value_under_a_deferrable_constraint() {
    whole_and_split(1, |shop| async move {
        let table = "CREATE TABLE seats (id int PRIMARY KEY, number int UNIQUE DEFERRABLE)";
        shop.shopper().await.run(table).await;
        let [holds, waits] = [1, 2].map(|id| format!("INSERT INTO seats VALUES ({id}, 7)"));
        assert_eq!(behind_an_idle_writer(&shop, &holds, &waits).await, Ok(()));
    });
}

/// The one behind takes an update lock on the row, and then waits to read it. That is so while the
/// kinds are new, and again once they have been seen.
#[test]
fn a_writer_may_read_its_row_back_while_another_waits_to_read_and_write_it() {
    whole_and_split(2, |shop| async move {
        let (writer, other) = (shop.shopper().await, shop.shopper().await);
        let (read, sale) = (
            "SELECT sold FROM stock WHERE id = 1",
            "UPDATE stock SET sold = sold + 1 WHERE id = 1",
        );
        let script = ["INSERT INTO baskets DEFAULT VALUES", read, sale];
        for reread in [read, "SELECT sum(sold) FROM stock"].repeat(3) {
            writer.run(&format!("BEGIN; {sale}")).await;
            let finish = async {
                shop.after(1000).await;
                writer.run(reread).await;
                writer.run("COMMIT").await;
            };
            assert_eq!(join(other.try_all(&script), finish).await.0, Ok(()), "{reread}");
        }
        assert_eq!(other.sold(1).await, 12);
    });
}

/// Each of `crowd` has a kind of its own. It reads `table` over and over for 400 ms.
async fn busy_strangers(shop: &Shop, crowd: &[Shopper<'_>], table: &str) -> Duration {
    let work = crowd.iter().enumerate().map(async |(number, it)| {
        let query = format!("SELECT {}1 FROM {table}", "1, ".repeat(number));
        it.run("BEGIN").await;
        let began = shop.fleet.outside.now();
        it.run_now(&query).await;
        let waited = shop.fleet.outside.now() - began;
        for _ in 0..20 {
            shop.after(20).await;
            it.run_now(&query).await;
        }
        it.run("COMMIT").await;
        waited
    });
    join_all(work).await.into_iter().max().unwrap()
}

#[test]
fn a_query_of_a_table_that_nobody_else_uses_does_not_stay_in_a_queue_that_moves() {
    whole_and_split(2, |shop| async move {
        let (crowd, bystander) = (shop.shoppers(20).await, shop.shopper().await);
        let queries = async {
            shop.after(1000).await;
            let script = ["SELECT * FROM orders", "SELECT 1 FROM orders", "SELECT * FROM baskets"];
            shop.within(2000, bystander.try_all(&script)).await.unwrap();
        };
        join(busy_strangers(&shop, &crowd, "stock"), queries).await;
    });
}

/// Those who give up on the serial lock together all want an update lock on the same rows.
#[test]
fn a_query_of_a_new_kind_does_not_wait_as_long_again_for_each_lock() {
    whole_and_split(2, |shop| async move {
        let crowd = shop.shoppers(60).await;
        let longest = busy_strangers(&shop, &crowd, "stock WHERE id IN (0, 1, 2)").await;
        assert!(longest < Duration::from_secs(9), "{longest:?}");
    });
}

/// Each checkout begins with a query that is new, and outwaits the update lock of an idle stranger.
#[test]
fn a_transaction_that_has_given_up_a_guess_still_takes_the_update_locks_that_it_needs() {
    in_a_shop(0..3, |shop| async move {
        shop.rush(8).await;
        let (stranger, shoppers) = (shop.shopper().await, shop.shoppers(2).await);
        shop.after(100).await;
        let query = |count| format!("SELECT {}1 FROM baskets WHERE id = 1", "1, ".repeat(count));
        let crowd = shop.shoppers(4).await;
        stranger.run(&format!("BEGIN; {}", query(9))).await;
        let idle = crowd.iter().zip(10..).map(async |(it, count)| {
            it.run_now(&format!("BEGIN; {}", query(count))).await;
        });
        let check_out = shoppers.iter().map(async |it| {
            shop.after(100).await;
            it.run_now(&format!("BEGIN; {}", query(3))).await;
            let sold = it.sold(0).await;
            shop.after(300).await;
            it.run(&format!("UPDATE stock SET sold = {} WHERE id = 0; COMMIT", sold + 1)).await;
        });
        join(join_all(idle), join_all(check_out)).await;
    });
}

/// Their turns take longer than anybody waits on a guess, but the first has by then been learned from.
async fn first_crowd(shop: Shop) {
    let crowd = shop.shoppers(32).await;
    let check_out = crowd.iter().map(async |it| {
        it.run("BEGIN").await;
        let sold = it.sold(0).await;
        shop.after(800).await;
        it.run_now(&format!("UPDATE stock SET sold = {} WHERE id = 0", sold + 1)).await;
        it.run_now("COMMIT").await;
    });
    join_all(check_out).await;
    assert_eq!(crowd[0].sold(0).await, 32);
}

#[test]
fn the_first_crowd_of_a_new_database_takes_turns_to_its_end() {
    in_a_shop(0..3, first_crowd);
}

/// Nobody writes the row from before the wait for the serial lock runs out until a guess at the row would have too.
/// So only what was learned from the first turns keeps the rest in the queue.
#[test]
fn a_first_crowd_goes_on_taking_turns_while_those_ahead_write_another_row() {
    in_a_shop(0..1, |shop| async move {
        let (crowd, turns) = (shop.shoppers(32).await, AtomicUsize::new(0));
        let check_out = crowd.iter().map(async |it| {
            it.run("BEGIN").await;
            let sold = it.sold(0).await;
            let product = usize::from((6..24).contains(&turns.fetch_add(1, Relaxed)));
            shop.after(800).await;
            it.run_now(&format!("UPDATE stock SET sold = {} WHERE id = {product}", sold + 1)).await;
            it.run_now("COMMIT").await;
        });
        join_all(check_out).await;
        assert_eq!(crowd[0].sold(0).await, 14);
    });
}

/// The longest read among `count` who begin together. The first two pause for 0.8 s, and the rest for `millis`.
async fn longest_first_read(shop: &Shop, count: usize, millis: u64) -> Duration {
    let crowd = shop.shoppers(count).await;
    let check_out = crowd.iter().map(async |it| {
        it.run("BEGIN").await;
        let began = shop.fleet.outside.now();
        let sold = it.run_now("SELECT sold FROM stock WHERE id = 0").await.unwrap();
        let waited = shop.fleet.outside.now() - began;
        shop.after(if sold < 2 { 800 } else { millis }).await;
        let sale = format!("UPDATE stock SET sold = {} WHERE id = 0", sold + 1);
        _ = it.client.simple_query(&sale).await;
        it.run_now("COMMIT").await;
        waited
    });
    join_all(check_out).await.into_iter().max().unwrap()
}

#[test]
fn a_conflict_that_is_learned_in_the_queue_does_not_lengthen_the_wait_behind_idle_holders() {
    in_a_shop(0..1, |shop| async move {
        let longest = longest_first_read(&shop, 20, 20_000).await;
        assert!(longest < Duration::from_millis(5_500), "{longest:?}");
    });
}

#[test]
fn a_wait_in_a_queue_that_moves_is_bounded() {
    whole_and_split(1, |shop| async move {
        let longest = longest_first_read(&shop, 60, 800).await;
        assert!(longest < Duration::from_millis(30_500), "{longest:?}");
    });
}

/// Its pauses are too long for the queue of a new kind.
#[test]
fn a_crowd_that_pauses_at_one_row_takes_turns_for_nearly_as_long_as_a_wait_may_last() {
    whole_and_split(2, |shop| async move {
        for wave in 1..=2 {
            let crowd = shop.shoppers(20).await;
            join_all(crowd.iter().map(|it| it.check_out(&[0], shop.after(1300)))).await;
            assert_eq!(crowd[0].sold(0).await, 20 * wave);
        }
    });
}

/// Its turns would take over a minute. Only those who have waited for as long as anybody may are refused.
#[test]
fn a_crowd_that_is_too_long_for_the_bound_loses_only_those_who_have_reached_it() {
    // The one whose turn it is when the others go on may lose to one of them. A read may wait
    // 30 s for the serial lock and its update lock together, and then 2 s for a writer.
    const BOUND: std::ops::Range<Duration> = Duration::from_secs(27)..Duration::from_millis(32_500);
    in_a_shop(0..1, |shop| async move {
        let (mut sold, mut all) = (0, Vec::new());
        for _ in 0..2 {
            let crowd = shop.shoppers(50).await;
            let buy = async |number: usize| {
                let (it, began) = (&crowd[number], shop.fleet.outside.now());
                let seen = it.run_now("BEGIN; SELECT sold FROM stock WHERE id = 0").await.unwrap();
                let waited = shop.fleet.outside.now() - began;
                shop.after(1300).await;
                let sale = format!("UPDATE stock SET sold = {} WHERE id = 0; COMMIT", seen + 1);
                let Err(error) = it.client.batch_execute(&sale).await else {
                    return (waited, true);
                };
                assert_eq!(error.code().unwrap().code(), "40001");
                it.run_now("ROLLBACK").await;
                (waited, false)
            };
            let ends = join_all((0..crowd.len()).map(&buy)).await;
            sold += ends.iter().filter(|it| it.1).count() as i64;
            all.extend(ends);
            assert_eq!(crowd[0].sold(0).await, sold);
        }
        all.retain(|&(waited, has_bought)| {
            waited >= BOUND.end || !has_bought && waited < BOUND.start
        });
        assert_eq!(all, []);
    });
}

/// On a split tenant, a holder's word that it is done can overtake its only word that it is at work.
#[test]
fn the_queue_for_the_serial_lock_moves_when_a_holder_at_another_partition_finishes() {
    in_a_shop(0..20, |shop| async move {
        shop.split().await;
        first_crowd(shop).await;
    });
}

/// Each has an update lock on its order all the while that it queues for the product. Those who come last share one.
async fn pay_for_one_product(shop: Shop, last_order: usize) {
    let crowd = shop.shoppers(40).await;
    crowd[0].run("INSERT INTO orders SELECT generate_series(0, 39), 0").await;
    let pay = async |number: usize, millis| {
        let (it, order) = (&crowd[number], number.min(last_order));
        shop.after(if number >= last_order { 300 } else { 0 }).await;
        it.run(&format!("BEGIN; SELECT items FROM orders WHERE number = {order}")).await;
        let sold = it.sold(0).await;
        shop.after(millis).await;
        it.run(&format!("UPDATE stock SET sold = {} WHERE id = 0", sold + 1)).await;
        it.run(&format!("UPDATE orders SET items = 1 WHERE number = {order}; COMMIT")).await;
    };
    for _ in 0..70 {
        pay(0, 0).await;
    }
    join_all((0..crowd.len()).map(|number| pay(number, 500))).await;
}

#[test]
fn time_in_a_queue_does_not_count_against_a_holder() {
    in_a_shop(0..1, |shop| pay_for_one_product(shop, usize::MAX));
}

#[test]
fn a_queue_moves_while_its_holder_waits_in_one_that_does() {
    in_a_shop(0..1, |shop| pay_for_one_product(shop, 36));
}

async fn wait_for_a_row_under_an_update_lock(shop: Shop, product: usize) {
    let sale = format!("UPDATE stock SET sold = sold + 1 WHERE id = {product}");
    let crowd = shop.shoppers(3).await;
    crowd[0].run("INSERT INTO orders VALUES (0, 0)").await;
    let pay = async |number: usize, delay, pause| {
        shop.after(delay).await;
        crowd[number].run("BEGIN; SELECT items FROM orders WHERE number = 0").await;
        crowd[number].run(&sale).await;
        shop.after(pause).await;
        crowd[number].run("UPDATE orders SET items = items + 1 WHERE number = 0; COMMIT").await;
    };
    for _ in 0..70 {
        pay(0, 0, 0).await;
    }
    crowd[2].run(&format!("BEGIN; {sale}")).await;
    let slow = async {
        shop.after(16_000).await;
        crowd[2].run("COMMIT").await;
    };
    join(slow, join(pay(0, 0, 1000), pay(1, 16_300, 0))).await;
}

/// If it is split, some of the products are at another partition than the order.
#[test]
fn a_wait_for_a_row_does_not_count_against_the_holder_of_an_update_lock() {
    for product in 0..PRODUCTS {
        whole_and_split(1, move |shop| wait_for_a_row_under_an_update_lock(shop, product));
    }
}
