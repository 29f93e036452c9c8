//! Counts the round trips in a row that a client waits for, and tries pipelines under faults.
//!
//! The network's round trip is exact, and far longer than anything else takes, so time divided by it
//! is a count. Each exchange with the client is one more.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::join;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use rookery_control::api::{Cut, SplitDatabase};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio_postgres::NoTls;
use tokio_postgres::fallible_iterator::FallibleIterator;

use super::{SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Operator, Stack};
use crate::world::{Process, World};

const ROUND_TRIP: Duration = Duration::from_millis(100);
const READ: &str = "SELECT n FROM counts WHERE id = 1";
const WRITE: &str = "UPDATE counts SET n = n + 1 WHERE id = 1";

/// What a client sends before it waits.
#[derive(Debug)]
pub(super) enum Exchange {
    Query(String),
    /// In the extended protocol, with one Sync at the end.
    Pipeline(Vec<&'static str>),
    /// So many times, each with a Sync of its own.
    Prepare(&'static str, usize),
}

pub(super) struct Client(DuplexStream);

impl Client {
    async fn connect(fleet: &Fleet, stack: &SqlStack, machine: usize) -> Client {
        let mut stream = stack.listing.dial(fleet, machine).unwrap();
        drop(stack.listing.credentials(0).connect_raw(&mut stream, NoTls).await.unwrap());
        Client(stream)
    }

    /// Returns the tag or the SQLSTATE of each statement that was answered, and the session's state.
    pub async fn exchange(&mut self, exchange: &Exchange) -> Vec<String> {
        let (mut bytes, mut heard) = (BytesMut::new(), Vec::new());
        match exchange {
            Exchange::Query(script) => frontend::query(script, &mut bytes).unwrap(),
            Exchange::Pipeline(statements) => {
                for statement in statements {
                    frontend::parse("", statement, [], &mut bytes).unwrap();
                    let no_value = |(), _: &mut _| Ok(IsNull::Yes);
                    assert!(frontend::bind("", "", [], [], no_value, [], &mut bytes).is_ok());
                    frontend::describe(b'P', "", &mut bytes).unwrap();
                    frontend::execute("", 0, &mut bytes).unwrap();
                }
                frontend::sync(&mut bytes);
            }
            &Exchange::Prepare(statement, count) => {
                for _ in 0..count {
                    frontend::parse("", statement, [], &mut bytes).unwrap();
                    frontend::describe(b'S', "", &mut bytes).unwrap();
                    frontend::sync(&mut bytes);
                }
            }
        }
        let mut syncs = if let &Exchange::Prepare(_, count) = exchange { count } else { 1 };
        self.0.write_all_buf(&mut bytes).await.unwrap();
        loop {
            match Message::parse(&mut bytes).unwrap() {
                None => assert!(self.0.read_buf(&mut bytes).await.unwrap() > 0),
                Some(Message::CommandComplete(body)) => heard.push(body.tag().unwrap().into()),
                Some(Message::ErrorResponse(body)) => {
                    let state = body.fields().find(|it| Ok(it.type_() == b'C')).unwrap().unwrap();
                    heard.push(String::from_utf8_lossy(state.value_bytes()).into());
                }
                Some(Message::ReadyForQuery(_)) if syncs > 1 => syncs -= 1,
                Some(Message::ReadyForQuery(body)) => {
                    heard.push(char::from(body.status()).into());
                    return heard;
                }
                Some(_) => {}
            }
        }
    }
}

pub(super) struct Stage {
    pub fleet: Arc<Fleet>,
    pub stack: SqlStack,
    /// The machines of the leader, of a follower, and of a node without a replica.
    pub machines: [usize; 3],
}

impl Stage {
    async fn set(fleet: Arc<Fleet>, stack: SqlStack) -> Stage {
        run::start(&fleet).await;
        stack.found(&fleet).await;
        stack.control(&fleet, |it| async move { it.autopilot(Some(false)).await }).await;
        let tables = "CREATE TABLE counts (id serial PRIMARY KEY, n int);
            INSERT INTO counts (n) VALUES (0)";
        stack.run_script(&fleet, 0, tables).await.unwrap();
        fleet.world.make_punctual();
        fleet.wires.set_round_trip(Some(ROUND_TRIP));
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let (leader, home) = fleet.leader_of(stack.partitions(0)[0]).unwrap();
        let other = |votes| {
            let fits = |&it: &usize| it != leader && home.voters().contains(&fleet.id(it)) == votes;
            fleet.machines().find(fits).unwrap()
        };
        Stage { machines: [leader, other(true), other(false)], fleet, stack }
    }

    pub async fn client(&self, machine: usize) -> Client {
        Client::connect(&self.fleet, &self.stack, machine).await
    }

    /// Through each of the machines, the second time that it is run.
    async fn trips(&self, exchanges: &[Exchange]) -> [u32; 3] {
        let mut trips = [0; 3];
        for (machine, trips) in self.machines.into_iter().zip(&mut trips) {
            let mut client = self.client(machine).await;
            for _ in 0..2 {
                let began = self.fleet.world.now();
                for exchange in exchanges {
                    let heard = client.exchange(exchange).await;
                    assert!(
                        heard.iter().all(|it| it.starts_with(char::is_alphabetic)),
                        "{heard:?}"
                    );
                }
                let between_nodes = (self.fleet.world.now() - began).div_duration_f64(ROUND_TRIP);
                *trips = exchanges.len() as u32 + between_nodes.round() as u32;
            }
        }
        trips
    }

    async fn count(&self) -> String {
        let mut session = self.stack.connect(&self.fleet, self.machines[2]);
        session.run_script("").await.unwrap();
        session.query("SELECT sum(n) FROM counts", false).await.unwrap()[0][0].clone().unwrap()
    }
}

pub(super) fn play<F: Future<Output = ()>>(story: impl FnOnce(Stage) -> F + Send + 'static) {
    let (world, stack) = (World::new(0), SqlStack::new(1, 4));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 4, Box::new(stack.clone()));
    let running = fleet.clone();
    world.block_on(&outside, async move { story(Stage::set(running, stack).await).await });
    run::end(&fleet);
}

fn one_by_one(statements: &[&'static str]) -> Vec<Exchange> {
    statements.iter().map(|&statement| Exchange::Pipeline(vec![statement])).collect()
}

fn in_block(statements: &[&'static str]) -> Vec<&'static str> {
    [&["BEGIN"], statements, &["COMMIT"]].concat()
}

#[test]
fn an_interactive_transaction_waits_for_one_confirmation_and_one_commit() {
    play(async |stage| {
        assert_eq!(stage.trips(&one_by_one(&[READ])).await, [2, 2, 3]);
        assert_eq!(stage.trips(&one_by_one(&[WRITE])).await, [2, 3, 3]);
        assert_eq!(stage.trips(&one_by_one(&in_block(&[READ, READ]))).await, [5, 7, 8]);
        assert_eq!(stage.trips(&one_by_one(&in_block(&[READ, WRITE]))).await, [6, 8, 9]);
        assert_eq!(stage.trips(&one_by_one(&in_block(&[WRITE, WRITE]))).await, [6, 8, 9]);
        // After the first statement, a number from a sequence needs a confirmation of its own.
        let insert = "INSERT INTO counts (n) VALUES (0) RETURNING id";
        assert_eq!(stage.trips(&one_by_one(&in_block(&[insert, WRITE]))).await, [6, 8, 9]);
        assert_eq!(stage.trips(&one_by_one(&in_block(&[WRITE, insert]))).await, [7, 8, 10]);
    });
}

#[test]
fn a_read_does_not_wait_for_the_confirmation_of_an_earlier_one() {
    play(async |stage| {
        let (stage, read) = (&stage, &Exchange::Pipeline(vec![READ]));
        let reads = (0..8).map(async |eighths| {
            let mut client = stage.client(stage.machines[0]).await;
            for _ in 0..4 {
                stage.fleet.outside.sleep(ROUND_TRIP * eighths / 8).await;
                let began = stage.fleet.world.now();
                assert_eq!(client.exchange(read).await, ["SELECT 1", "I"]);
                let trips = (stage.fleet.world.now() - began).div_duration_f64(ROUND_TRIP);
                assert!((1.0..1.1).contains(&trips), "{trips}");
            }
        });
        futures::future::join_all(reads).await;
    });
}

#[test]
fn statements_share_a_confirmation_only_if_they_are_prepared_together() {
    play(async |stage| {
        assert_eq!(stage.trips(&[Exchange::Prepare(READ, 3)]).await[0], 2);
        assert_eq!(stage.trips(&[(); 3].map(|()| Exchange::Prepare(READ, 1))).await[0], 6);
    });
}

#[test]
fn a_pipeline_takes_as_many_trips_as_one_statement() {
    play(async |stage| {
        for (statement, trips) in [(WRITE, [2, 3, 3]), (READ, [2, 2, 3])] {
            for statements in [vec![statement; 10], in_block(&[statement; 10])] {
                assert_eq!(stage.trips(&[Exchange::Query(statements.join("; "))]).await, trips);
                assert_eq!(stage.trips(&[Exchange::Pipeline(statements)]).await, trips);
            }
        }
        let halves = [vec!["BEGIN", WRITE], vec![WRITE, "COMMIT"]].map(Exchange::Pipeline);
        assert_eq!(stage.trips(&halves).await, [4, 5, 6]);
        assert_eq!(stage.count().await, (3 * 2 * (4 * 10 + 2)).to_string());
    });
}

/// The first statement has one index to take. The second has two, and so has the table sampled.
#[test]
fn a_statement_that_has_its_table_sampled_takes_no_more_trips() {
    for partitions in [1, 3] {
        play(async move |stage| {
            let Stage { fleet, stack, machines } = &stage;
            let table = "CREATE TABLE t (id int PRIMARY KEY, a int, b int);
                CREATE INDEX ON t (a); CREATE INDEX ON t (b);
                INSERT INTO t SELECT n, 1, n FROM generate_series(1, 1500) n";
            stack.run_script(fleet, 0, table).await.unwrap();
            if partitions > 1 {
                let order = SplitDatabase { partitions, by: Cut::Hash };
                let split = stack
                    .control(fleet, |it| async move { it.split_database(&name(0), order).await });
                split.await.unwrap().unwrap();
                fleet.insist("split", || stack.settled(fleet, 0)).await;
            }
            let plain = || Exchange::Query("SELECT a FROM t WHERE b = 7".into());
            let usual = stage.trips(&[plain()]).await[2];
            let mut client = stage.client(machines[2]).await;
            client.exchange(&plain()).await;
            let (began, first) = (fleet.world.now(), "SELECT a FROM t WHERE a = 1 AND b = 7");
            assert_eq!(client.exchange(&Exchange::Query(first.into())).await, ["SELECT 1", "I"]);
            let trips = (fleet.world.now() - began).div_duration_f64(ROUND_TRIP).round() as u32;
            assert_eq!(1 + trips, usual, "in {partitions} partitions");
        });
    }
}

/// The leader stops at the second statement, since the gateway must take up the setting.
#[test]
fn a_pipeline_that_takes_two_steps_is_still_one_transaction() {
    play(async |stage| {
        let set = "SELECT set_config('application_name', 'half', false)";
        let pipeline = Exchange::Pipeline(vec![WRITE, set, "SELECT 1 / (id - 1) FROM counts"]);
        let heard = stage.client(stage.machines[2]).await.exchange(&pipeline).await;
        assert_eq!(heard, ["UPDATE 1", "SELECT 1", "22012", "I"]);
        assert_eq!(stage.count().await, "0");
    });
}

/// R4. The leader dies when its followers have the commit, and before it has heard so.
#[test]
fn a_pipeline_whose_reply_is_lost_is_committed_once_and_answered_in_full() {
    play(async |stage| {
        let mut client = stage.client(stage.machines[2]).await;
        client.exchange(&Exchange::Query(READ.into())).await;
        let crash = async {
            stage.fleet.outside.sleep(ROUND_TRIP * 5 / 4).await;
            stage.fleet.crash(stage.machines[0]);
        };
        let pipeline = Exchange::Pipeline(in_block(&[WRITE, READ, WRITE]));
        let (heard, ()) = join(client.exchange(&pipeline), crash).await;
        assert_eq!(heard, ["BEGIN", "UPDATE 1", "SELECT 1", "UPDATE 1", "COMMIT", "I"]);
        assert_eq!(stage.count().await, "2");
    });
}

/// R1, R3. Nobody hears the leader, so it may have an heir.
#[test]
fn no_result_of_a_pipeline_is_shown_unless_its_leader_is_confirmed() {
    for last in [READ, "SELECT 1 / (id - 1) FROM counts"] {
        play(async move |stage| {
            let (fleet, leader) = (&stage.fleet, stage.machines[0]);
            let mut client = stage.client(leader).await;
            client.exchange(&Exchange::Pipeline(vec!["BEGIN"])).await;
            fleet.machines().for_each(|other| fleet.wires.cut(leader, other));
            let heard = client.exchange(&Exchange::Pipeline(vec![READ, last])).await;
            assert_eq!(heard, ["40001", "E"]);
        });
    }
}
