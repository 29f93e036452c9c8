//! A split tenant's name, its clients' connections and its leaders are spread over its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rookery_control::api::{Cut, SplitDatabase};
use rookery_control::{NAME_LIFETIME, NameAnswer};
use rookery_value::{Value, key};
use tokio_postgres::NoTls;
use tokio_postgres::config::Host;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

const MACHINES: usize = 6;
const CLIENTS: usize = 36;

#[derive(Clone)]
struct Story {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    connections_lost: Arc<AtomicUsize>,
    /// Outside a pool's check, where the application would see them.
    errors: Arc<AtomicUsize>,
    /// Each client reads a row of its own, and not any.
    keeps_to_rows: bool,
}

impl Story {
    async fn begin(&self) {
        run::start(&self.fleet).await;
        self.fleet.stack.found(&self.fleet).await;
        self.set_autopilot(false).await;
        let script =
            "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 99)";
        SqlSession::new(&self.fleet, &self.stack.listing, 0).run_script(script).await.unwrap();
        self.stack.listing.pool.lock().clear();
        self.wait(3).await;
    }

    async fn set_autopilot(&self, is_on: bool) {
        let set =
            self.stack.control(&self.fleet, |it| async move { it.autopilot(Some(is_on)).await });
        set.await.unwrap().unwrap();
    }

    async fn split(&self, partitions: usize) {
        let order = SplitDatabase { partitions, by: Cut::Hash };
        let split = self.stack.about(&self.fleet, name(0), |it, name| async move {
            it.split_database(&name, order).await
        });
        split.await.unwrap().unwrap();
        self.fleet.insist("split", || self.stack.settled(&self.fleet, 0)).await;
        self.wait(1).await;
    }

    async fn wait(&self, seconds: u64) {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
    }

    fn leaders(&self) -> BTreeSet<usize> {
        let partitions = self.stack.partitions(0).into_iter();
        partitions.filter_map(|it| Some(self.fleet.leader_of(it)?.0)).collect()
    }

    async fn ask(&self, server: usize, is_wanted: bool) -> Option<(usize, Duration)> {
        let credentials = self.stack.listing.credentials(0);
        let [Host::Tcp(host)] = credentials.get_hosts() else { panic!("a URL has one host") };
        let label = host.split_once('.').unwrap().0.as_bytes().to_vec();
        let names = self.stack.listing.nodes.lock()[&server].control.names.clone().unwrap();
        let answer =
            self.fleet.on(server, |_| async move { names.resolve(&label, |_| is_wanted).await });
        let NameAnswer { address: IpAddr::V4(address), lifetime } = answer.await?? else {
            panic!()
        };
        Some((address.octets()[3].into(), lifetime))
    }

    /// How often each machine is the answer to so many clients at once, which ask for both families.
    async fn answers(&self, server: usize, clients: usize) -> BTreeMap<usize, usize> {
        let ask = async |_| tokio::join!(biased; self.ask(server, true), self.ask(server, false)).0;
        let mut counts = BTreeMap::new();
        for answer in join_all((0..clients).map(&ask)).await {
            *counts.entry(answer.expect("there is an answer").0).or_default() += 1;
        }
        counts
    }

    /// A pool that checks each connection before it lends it. With `fixed`, it never asks again.
    fn open_pool(&self, fixed: Option<usize>) {
        for client in 0..CLIENTS {
            let it = self.clone();
            self.fleet.outside.spawn(async move {
                loop {
                    if it.work_until_closed(client, fixed).await.is_none() {
                        it.wait(1).await;
                    }
                    it.connections_lost.fetch_add(1, Relaxed);
                }
            });
        }
    }

    async fn work_until_closed(&self, id: usize, fixed: Option<usize>) -> Option<()> {
        let Story { fleet, stack, .. } = self;
        let named = self.ask(fleet.any_machine(), true).await?.0;
        let stream = stack.listing.dial(fleet, fixed.unwrap_or(named))?;
        let (client, traffic) =
            stack.listing.credentials(0).connect_raw(stream, NoTls).await.ok()?;
        fleet.outside.spawn(async { _ = traffic.await });
        while client.batch_execute("").await.is_ok() {
            let id = if self.keeps_to_rows { id } else { fleet.dice().below(100) };
            if client.batch_execute(&format!("SELECT FROM t WHERE id = {id}")).await.is_err() {
                self.errors.fetch_add(1, Relaxed);
            }
            fleet.outside.sleep(Duration::from_millis(400)).await;
        }
        Some(())
    }

    async fn sessions(&self) -> Vec<u64> {
        let status = self.stack.control(&self.fleet, |it| async move { it.fleet_status().await });
        status.await.unwrap().nodes.iter().map(|node| node.sessions).collect()
    }

    async fn expect_even_and_at_rest(&self) {
        let (sessions, lost) = (self.sessions().await, self.connections_lost.load(Relaxed));
        assert!(sessions.iter().all(|it| (5..=7).contains(it)), "{sessions:?}");
        self.wait(20).await;
        assert_eq!(self.connections_lost.load(Relaxed), lost);
    }
}

fn play<F: Future<Output = ()> + 'static>(
    machines: usize,
    cell_nodes: usize,
    tell: impl FnOnce(Story) -> F,
) {
    let (world, stack) = (World::new(0), SqlStack::new(1, cell_nodes).with_names());
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
    let (connections_lost, errors) = Default::default();
    world.block_on(
        &outside,
        tell(Story { fleet: fleet.clone(), stack, connections_lost, errors, keeps_to_rows: false }),
    );
    run::end(&fleet);
}

fn each(machines: impl IntoIterator<Item = usize>, count: usize) -> BTreeMap<usize, usize> {
    machines.into_iter().map(|machine| (machine, count)).collect()
}

#[test]
fn a_split_tenants_name_leads_to_each_live_leader_equally_even_without_the_directory() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        assert_eq!(it.answers(0, 60).await, each(it.leaders(), 60));
        assert_eq!(it.ask(0, true).await.unwrap().1, NAME_LIFETIME);

        it.split(MACHINES).await;
        assert_eq!(it.leaders().len(), MACHINES);
        assert_eq!(it.answers(0, 60).await, each(0..MACHINES, 10));
        assert_eq!(it.ask(0, true).await.unwrap().1, Duration::ZERO);

        let directory = rookery_control::directory_of(it.fleet.cells()[0]);
        let voters =
            it.fleet.insist("find the directory", || super::voters_of(&it.fleet, directory)).await;
        let dead = Vec::from_iter(voters[..2].iter().map(|&id| it.fleet.machine_of(id).unwrap()));
        dead.iter().for_each(|&machine| it.fleet.crash(machine));
        it.wait(3).await;
        let live = Vec::from_iter((0..MACHINES).filter(|it| !dead.contains(it)));
        assert_eq!(it.answers(live[0], 60).await, each(live, 15));
    });
}

#[test]
fn another_cell_spreads_the_name_too() {
    play(6, 3, async |it| {
        it.begin().await;
        it.split(3).await;
        for server in 0..6 {
            assert_eq!(it.answers(server, 30).await, each(it.leaders(), 10));
        }
    });
}

#[test]
fn a_name_wakes_no_partition_and_leads_to_those_that_will_lead() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        it.split(MACHINES).await;
        it.fleet.machines().for_each(|machine| it.fleet.crash(machine));
        it.fleet.machines().for_each(|machine| it.fleet.start(machine));
        it.wait(120).await;
        let awake = it.leaders();
        assert_eq!(it.answers(0, 60).await, each(0..MACHINES, 10));
        it.wait(1).await;
        assert_eq!(it.leaders(), awake);
        it.open_pool(None);
        it.wait(10).await;
        assert_eq!(it.leaders().len(), MACHINES);
    });
}

#[test]
fn partitions_that_wake_each_other_are_led_where_they_were_placed() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        it.split(MACHINES).await;
        it.fleet.machines().for_each(|machine| it.fleet.crash(machine));
        it.fleet.machines().for_each(|machine| it.fleet.start(machine));
        it.wait(120).await;
        let mut session = SqlSession::new(&it.fleet, &it.stack.listing, 0);
        session.run_script("SELECT count(*) FROM t").await.unwrap();
        assert_eq!(it.leaders().len(), MACHINES);
    });
}

#[test]
fn a_pool_spreads_out_after_a_split_with_no_error_and_then_stays() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        it.open_pool(None);
        it.wait(5).await;
        assert!(it.sessions().await.contains(&(CLIENTS as u64)));
        it.split(MACHINES).await;
        it.wait(20).await;
        it.expect_even_and_at_rest().await;
        assert!(it.connections_lost.load(Relaxed) <= CLIENTS);
        assert_eq!(it.errors.load(Relaxed), 0);
    });
}

/// Their driver is that of a pool which absorbs a closing, but they never connect again.
#[test]
fn workers_that_each_keep_a_connection_keep_it_through_a_split() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        let work = async |id: usize| {
            let named = it.ask(0, true).await.unwrap().0;
            let (stream, login) =
                (it.stack.listing.dial(&it.fleet, named), it.stack.listing.credentials(0));
            let (client, traffic) = login.connect_raw(stream.unwrap(), NoTls).await.unwrap();
            it.fleet.outside.spawn(async { _ = traffic.await });
            let read = client.prepare(&format!("SELECT FROM t WHERE id = {id}")).await.unwrap();
            let pause = Duration::from_millis(if id < 4 { 8000 } else { 400 });
            for _ in 0..40_000 / pause.as_millis() {
                client.batch_execute("BEGIN").await.unwrap();
                client.execute(&read, &[]).await.unwrap();
                client.batch_execute("COMMIT").await.unwrap();
                it.fleet.outside.sleep(pause).await;
            }
        };
        let split = async {
            it.wait(5).await;
            it.split(MACHINES).await;
        };
        futures::join!(join_all((0..CLIENTS).map(&work)), split);
    });
}

#[test]
fn connections_that_keep_to_their_rows_are_brought_there_with_no_error_and_then_stay() {
    play(MACHINES, MACHINES, async |it| {
        let it = Story { keeps_to_rows: true, ..it };
        it.begin().await;
        it.split(MACHINES).await;
        it.open_pool(None);
        it.wait(100).await;
        let (_, home) = it.fleet.leader_of(it.stack.partitions(0)[0]).unwrap();
        let (table, mut owners) = (*home.state().sizes.keys().last().unwrap(), vec![0; MACHINES]);
        for id in 0..CLIENTS as i64 {
            let mut key = Vec::new();
            key::encode(&Value::Int(id), key::Order::ASCENDING, &mut key);
            owners[it.fleet.leader_of(home.layout().owners_of_key(table, &key)[0]).unwrap().0] += 1;
        }
        assert_eq!(it.sessions().await, owners);
        let lost = it.connections_lost.load(Relaxed);
        it.wait(30).await;
        assert!(it.connections_lost.load(Relaxed) == lost && lost < 2 * CLIENTS, "{lost}");
        assert_eq!(it.errors.load(Relaxed), 0);
    });
}

#[test]
fn a_pool_that_cannot_be_steered_is_soon_left_alone() {
    play(MACHINES, MACHINES, async |it| {
        let it = Story { keeps_to_rows: true, ..it };
        it.begin().await;
        it.split(MACHINES).await;
        it.open_pool(Some(0));
        it.wait(200).await;
        assert!(it.connections_lost.load(Relaxed) < 2 * CLIENTS, "{:?}", it.connections_lost);
    });
}

#[test]
fn a_pool_that_always_comes_back_is_retired_ever_less_often() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        it.split(MACHINES).await;
        it.open_pool(Some(0));
        it.wait(100).await;
        assert!((1..=7).contains(&it.connections_lost.load(Relaxed)), "{:?}", it.connections_lost);
    });
}

#[test]
fn a_node_that_restarts_gets_its_leader_and_its_share_of_connections_back() {
    play(MACHINES, MACHINES, async |it| {
        it.begin().await;
        it.split(MACHINES).await;
        it.set_autopilot(true).await;
        it.open_pool(None);
        it.wait(10).await;
        it.fleet.crash(4);
        it.wait(5).await;
        it.fleet.start(4);
        assert_eq!(it.leaders().len(), MACHINES - 1);
        it.wait(50).await;
        assert_eq!(it.leaders().len(), MACHINES);
        it.expect_even_and_at_rest().await;
    });
}

#[test]
fn made_up_names_crowd_out_no_real_one_while_a_cell_is_down() {
    let (world, stack) = (World::new(0), SqlStack::new(1, 3).with_names());
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 9, Box::new(stack.clone()));
    let (connections_lost, errors, keeps_to_rows) = Default::default();
    let it = Story { fleet: fleet.clone(), stack, connections_lost, errors, keeps_to_rows };
    world.block_on(&outside, async move {
        it.begin().await;
        let leader = it.leaders().pop_first().unwrap();
        let cells = it.fleet.cells().into_iter().map(|cell| it.fleet.machines_in(cell));
        let others = Vec::from_iter(cells.filter(|machines| !machines.contains(&leader)));
        others[1].iter().for_each(|&machine| it.fleet.crash(machine));
        let server = others[0][0];
        let names = it.stack.listing.nodes.lock()[&server].control.names.clone().unwrap();
        let process = it.fleet.node(server).unwrap().process;
        // Five thousand a second.
        for burst in 0..40u32 {
            it.fleet.outside.sleep(Duration::from_millis(99)).await;
            for number in 0..500 {
                let (names, label) = (names.clone(), format!("x{burst}-{number}"));
                process.run(async move { _ = names.resolve(label.as_bytes(), |_| true).await });
            }
            it.fleet.outside.sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(it.ask(server, true).await, Some((leader, NAME_LIFETIME)));
    });
    run::end(&fleet);
}
