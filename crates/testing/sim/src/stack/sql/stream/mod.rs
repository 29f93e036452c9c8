//! The change stream under every fault, through splits and merges (`backend/src/stream`).
//!
//! Each table has its whole row as its identity. So a change that is skipped, repeated or out of order has an old row that
//! the consumer's copy lacks. Half a transfer unbalances the accounts. A *sighting* shows where its reader came in the order.

mod consumer;
mod histories;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use rookery_control::Scope;
use rookery_control::api::ResizeDatabase;
use rookery_value::Lsn;

use super::{SqlSession, SqlStack, name, seeds};
use crate::client::Crowd;
use crate::fleet::Fleet;
use crate::nemesis::{Fault, Nemesis};
use crate::run;
use crate::scenario::{Scenario, Workload};
use crate::stack::Stack;
use crate::world::{Process, World};
use consumer::{Connection, Decoder, Event, Outcome, Rows, Transaction};

const ACCOUNTS: usize = 12;
const TABLES: [&str; 3] = ["purse", "sighting", "letter"];
const SCHEMA: &str = "
    CREATE TABLE purse (id int PRIMARY KEY, balance int, visits int);
    CREATE TABLE sighting (id bigint PRIMARY KEY, purse int, balance int);
    CREATE TABLE letter (id bigint PRIMARY KEY, body text);
    ALTER TABLE purse REPLICA IDENTITY FULL; ALTER TABLE sighting REPLICA IDENTITY FULL; ALTER TABLE letter REPLICA IDENTITY FULL;
    INSERT INTO purse SELECT n, 0, 0 FROM generate_series(0, 11) n;
    CREATE PUBLICATION everything FOR TABLE purse, sighting, letter";
const OPTIONS: &str = "(proto_version '1', publication_names 'everything')";
/// A consumer may hear these, and no others: a fault, or a slot that its former connection still has.
const PASSING: [&str; 6] = ["lost", "40", "08", "57P", "55006", "53"];

struct Shop {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    are_writers_done: AtomicBool,
    /// Where the stream ends, once they are.
    end: AtomicU64,
    /// The number of changes of the transaction that ends at each position, as any consumer has heard it.
    heard: Mutex<BTreeMap<Lsn, usize>>,
}

struct Copy {
    rows: Rows,
    position: Lsn,
    /// The slot is known to have been told of `position`.
    is_confirmed: bool,
}

impl Copy {
    fn apply(&mut self, Transaction { end, changes }: Transaction) {
        assert!(end > self.position, "STREAM-5: the transaction that ends at {end} comes again");
        for (table, old, new) in changes {
            if let Some(old) = old {
                let known = self.rows.remove(&(table.clone(), old[0].clone()));
                assert!(known.as_ref() == Some(&old), "STREAM-2: {table} {} at {end}", old[0]);
            }
            let Some(new) = new else { continue };
            if table == "sighting" {
                assert_eq!(
                    self.rows[&("purse".into(), new[1].clone())][1],
                    new[2],
                    "STREAM-2: a reader at {end}"
                );
            }
            assert!(
                self.rows.insert((table, new[0].clone()), new).is_none(),
                "a row is there twice at {end}"
            );
        }
        let purses = self.rows.iter().filter(|it| it.0.0 == "purse");
        assert_eq!(
            purses.map(|it| it.1[1].parse::<i64>().unwrap()).sum::<i64>(),
            0,
            "half a transfer at {end}"
        );
        (self.position, self.is_confirmed) = (end, false);
    }
}

impl Shop {
    fn session(&self) -> SqlSession {
        SqlSession::new(&self.fleet, &self.stack.listing, 0)
    }

    async fn pause(&self, millis_max: usize) {
        let millis = 1 + self.fleet.dice().below(millis_max) as u64;
        self.fleet.outside.sleep(Duration::from_millis(millis)).await;
    }

    async fn connect(&self) -> Outcome<Connection<'_>> {
        Connection::open(&self.fleet, &self.stack.listing, self.fleet.any_machine()).await
    }

    async fn insist<T>(&self, attempt: impl AsyncFn() -> Outcome<T>) -> T {
        for _ in 0..1000 {
            match attempt().await {
                Ok(outcome) => return outcome,
                Err(error) => assert!(PASSING.iter().any(|it| error.starts_with(it)), "{error}"),
            }
            self.pause(2000).await;
        }
        panic!("a request fails for ever")
    }

    async fn value(&self, query: &str) -> String {
        self.insist(async || Ok(self.connect().await?.query(query).await?.remove(0).remove(0)))
            .await
    }

    async fn write(&self, writes_letters: bool) {
        let dice = self.fleet.dice();
        while !self.are_writers_done.load(Relaxed) {
            let ([one, other], id) = ([(); 2].map(|()| dice.below(ACCOUNTS)), dice.below(1 << 50));
            let script = match dice.below(8) {
                // It is staged, and stays open for several rounds.
                _ if writes_letters => format!(
                    "BEGIN; DELETE FROM letter; SELECT pg_sleep(0.3); INSERT INTO letter VALUES ({id}, 'short');
                     SAVEPOINT s; INSERT INTO letter VALUES (-1, repeat('x', 600000)); ROLLBACK TO s;
                     UPDATE letter SET body = repeat('{one}', 300000); SELECT pg_sleep(0.3); {}",
                    dice.pick(&["COMMIT", "COMMIT", "ROLLBACK"])
                ),
                0 | 1 => format!("UPDATE purse SET visits = visits + 1 WHERE id = {one}"),
                2 | 3 => format!("INSERT INTO sighting SELECT {id}, id, balance FROM purse WHERE id = {one}"),
                4 => format!("DELETE FROM sighting WHERE purse = {one}"),
                _ => format!(
                    "UPDATE purse SET balance = balance - {0} WHERE id = {one}; UPDATE purse SET balance = balance + {0} WHERE id = {other}",
                    id % 100
                ),
            };
            _ = self
                .fleet
                .outside
                .timeout(Duration::from_secs(20), self.session().run_script(&script))
                .await;
            self.pause(if writes_letters { 30_000 } else { dice.pick(&[5, 5, 5, 1500]) }).await;
        }
    }

    async fn read_all(&self, reader: &mut Connection<'_>) -> Outcome<Rows> {
        let mut rows = Rows::new();
        for table in TABLES {
            let own = reader.query(&format!("TABLE {table}")).await?.into_iter();
            rows.extend(own.map(|row| ((table.to_owned(), row[0].clone()), row)));
        }
        Ok(rows)
    }

    /// As Debezium or a subscriber does.
    async fn copy(&self, slot: &str) -> Outcome<Copy> {
        match self.connect().await?.query(&format!("DROP_REPLICATION_SLOT {slot} WAIT")).await {
            Err(error) if !error.starts_with("42704") => return Err(error),
            _ => {}
        }
        let (mut maker, create) =
            (self.connect().await?, format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput"));
        // An earlier attempt may have come late, and a snapshot ends with its nodes.
        let excuse = |error: String| {
            if ["42710", "42704", "22023"].iter().any(|it| error.starts_with(it)) {
                "lost".into()
            } else {
                error
            }
        };
        let (made, rows) = if self.fleet.dice().one_in(2) {
            maker.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
            let made = maker.query(&format!("{create} (SNAPSHOT 'use')")).await.map_err(excuse)?;
            (made, self.read_all(&mut maker).await?)
        } else {
            let (made, mut reader) =
                (maker.query(&create).await.map_err(excuse)?, self.connect().await?);
            reader.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
            reader
                .query(&format!("SET TRANSACTION SNAPSHOT '{}'", made[0][2]))
                .await
                .map_err(excuse)?;
            (made, self.read_all(&mut reader).await?)
        };
        Ok(Copy { rows, position: Lsn::parse(&made[0][1]).unwrap(), is_confirmed: true })
    }

    fn has_caught_up(&self, copy: &Copy) -> bool {
        copy.position.0 >= self.end.load(Relaxed)
    }

    /// For a while, on one connection.
    async fn follow(&self, slot: &str, copy: &mut Copy) -> Outcome<()> {
        let (mut connection, mut decoder) = (self.connect().await?, Decoder::default());
        let from = if copy.is_confirmed { Lsn(0) } else { copy.position };
        connection
            .query(&format!("START_REPLICATION SLOT {slot} LOGICAL {from} {OPTIONS}"))
            .await?;
        for _ in 0..self.fleet.dice().pick(&[1, 30, 1000]) {
            match connection.event(&mut decoder).await? {
                Event::Committed(it) => {
                    let first = *self.heard.lock().entry(it.end).or_insert(it.changes.len());
                    assert_eq!(first, it.changes.len(), "STREAM-3: slots differ at {}", it.end);
                    copy.apply(it);
                }
                Event::Keepalive(position) if position > copy.position => {
                    (copy.position, copy.is_confirmed) = (position, false);
                }
                Event::Keepalive(_) if self.has_caught_up(copy) => break,
                Event::Keepalive(_) => {}
            }
            if self.fleet.dice().one_in(4) {
                connection.confirm(copy.position).await?;
            }
        }
        if self.fleet.dice().one_in(2) {
            connection.confirm(copy.position).await?;
            copy.is_confirmed = connection.stop().await.is_ok();
        }
        Ok(())
    }

    /// One that `is_fickle` keeps beginning again with a new slot.
    async fn consume(&self, slot: &str, is_fickle: bool) -> Rows {
        let mut copy = self.insist(async || self.copy(slot).await).await;
        while !self.has_caught_up(&copy) {
            if let Err(error) = self.follow(slot, &mut copy).await {
                assert!(PASSING.iter().any(|it| error.starts_with(it)), "{error}");
            }
            self.pause(self.fleet.dice().pick(&[10, 500, 15_000])).await;
            if is_fickle && self.fleet.dice().one_in(3) {
                copy = self.insist(async || self.copy(slot).await).await;
            }
        }
        copy.rows
    }

    /// Of all the messages that were ever recorded, and of the backlog.
    async fn bytes(&self) -> (u64, u64) {
        self.fleet.insist("wake the tenant", || self.stack.settled(&self.fleet, 0)).await;
        let states = self
            .stack
            .partitions(0)
            .into_iter()
            .map(|it| self.fleet.leader_of(it).unwrap().1.state());
        states.fold((0, 0), |sum, it| (sum.0 + it.streamed_bytes(), sum.1 + it.backlog_bytes()))
    }

    /// A write has a new leader see that there is no slot. The next must record nothing.
    async fn expect_no_cost(&self) {
        let write = "UPDATE purse SET visits = visits + 1 RETURNING visits";
        self.value(write).await;
        self.fleet.outside.sleep(Duration::from_secs(10)).await;
        let (recorded, _) = self.bytes().await;
        self.value(write).await;
        assert_eq!(self.bytes().await, (recorded, 0));
    }
}

fn play(seed: u64, story: impl AsyncFnOnce(&Shop, Arc<Crowd>) + Send + 'static) {
    play_on(seed, None, story);
}

fn play_on(
    seed: u64,
    machines: Option<usize>,
    story: impl AsyncFnOnce(&Shop, Arc<Crowd>) + Send + 'static,
) {
    play_with(seed, machines, |it| it, story);
}

fn play_with(
    seed: u64,
    machines: Option<usize>,
    adjust: impl FnOnce(SqlStack) -> SqlStack,
    story: impl AsyncFnOnce(&Shop, Arc<Crowd>) + Send + 'static,
) {
    let world = World::new(seed);
    let outside = Process::new(&world, String::new());
    let mut scenario = Scenario::draw(Workload::Sql, &world.dice);
    // Those that need the usual clients, or take long.
    let others = [Fault::Stampede, Fault::Ambush, Fault::Lull, Fault::LongOutage, Fault::Squeeze];
    scenario.faults.retain(|it| !others.contains(it));
    scenario.faults.extend(vec![Fault::Relayout; 1 + scenario.faults.len() / 3]);
    (scenario.tenants, scenario.partitions, scenario.rounds) = (1, 4, scenario.rounds.min(2));
    scenario.machines = machines.unwrap_or(scenario.machines);
    let stack = adjust(SqlStack::new(1, scenario.machines));
    let fleet = Fleet::new(&outside, scenario.machines, Box::new(stack.clone()));
    let (crowd, (are_writers_done, heard)) =
        (Crowd::new(fleet.clone(), scenario), Default::default());
    let shop = Shop { fleet: fleet.clone(), stack, are_writers_done, end: u64::MAX.into(), heard };
    world.block_on(&outside, async move {
        run::start(&shop.fleet).await;
        shop.stack.found(&shop.fleet).await;
        shop.session().run_script(SCHEMA).await.unwrap();
        story(&shop, crowd).await;
    });
    run::end(&fleet);
}

#[test]
fn a_slot_gives_each_transaction_whole_once_and_in_order_whatever_fails() {
    for seed in seeds(3) {
        println!("seed {seed}");
        play(seed, async |shop, crowd| {
            let faults = async {
                let nemesis = Nemesis::new(&crowd);
                nemesis.relayout(0).await;
                for _ in 0..crowd.scenario.rounds {
                    nemesis.round().await;
                    nemesis.recover().await;
                }
                shop.are_writers_done.store(true, Relaxed);
            };
            let source = async {
                join(faults, join_all([false, false, false, true].map(|it| shop.write(it)))).await;
                // Whatever was given up has ended by then.
                shop.fleet.outside.sleep(Duration::from_secs(30)).await;
                let end = Lsn::parse(&shop.value("SELECT pg_current_wal_lsn()").await).unwrap();
                shop.end.store(end.0, Relaxed);
                shop.insist(async || shop.read_all(&mut shop.connect().await?).await).await
            };
            let consumers = join(shop.consume("steady", false), shop.consume("fickle", true));
            let (source, (steady, fickle)) = join(source, consumers).await;
            assert!(steady == source && fickle == source, "a copy differs from its source");
            println!("{} transactions", shop.heard.lock().len());
            shop.value(
                "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots",
            )
            .await;
            shop.expect_no_cost().await;
        });
    }
}

#[test]
fn a_slot_that_is_left_behind_is_lost_and_its_backlog_goes() {
    play(0, async |shop, _| {
        let order = ResizeDatabase { size_bytes: Some(2 << 20), tps: None };
        let resize = shop.stack.control(&shop.fleet, |it| async move {
            it.resize_database(&Scope::Operator, &name(0), order).await
        });
        resize.await.unwrap().unwrap();
        let (mut left, mut kept) =
            (shop.copy("left").await.unwrap(), shop.copy("kept").await.unwrap());
        let status =
            "SELECT string_agg(wal_status, ' ' ORDER BY slot_name) FROM pg_replication_slots";
        for round in 0..8 {
            assert!(round > 4 || shop.value(status).await == "reserved reserved");
            let script =
                "INSERT INTO letter VALUES (1, repeat('x', 100000)); DELETE FROM letter; SELECT 1";
            shop.value(script).await;
            shop.end.store(
                Lsn::parse(&shop.value("SELECT pg_current_wal_lsn()").await).unwrap().0,
                Relaxed,
            );
            while !(shop.has_caught_up(&kept) && kept.is_confirmed) {
                shop.follow("kept", &mut kept).await.unwrap();
            }
            shop.fleet.outside.sleep(Duration::from_secs(3)).await;
        }
        assert_eq!(shop.value(status).await, "reserved lost");
        assert!(
            shop.follow("left", &mut left)
                .await
                .unwrap_err()
                .starts_with("55000 can no longer get changes")
        );
        assert!(shop.bytes().await.1 < 500_000);
        shop.value("SELECT pg_drop_replication_slot('kept')").await;
        shop.expect_no_cost().await;
    });
}
