//! A large fleet of whole nodes: what they send and do at rest, and when much of it fails at once.
//!
//! The nodes join by themselves, and every tenant is created through the root and its directory. A few tenants,
//! the *probes*, commit once a second. At each fault they move to another node, drawn from the whole
//! fleet, so they also show that a tenant can be found. In the end each must hold what it was told.
//!
//! Processor time is this computer's, and is only reported. All else follows from the seed.

#![allow(clippy::disallowed_methods, reason = "it reports how long it really took")]

mod meter;
mod shared_mirrors;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use rookery_checker::Failure;
use rookery_control::api::CreateDatabase;
use rookery_control::{CELL_NODES_DEFAULT, Control, Scope, directory_of};
use rookery_layout::{PartitionId, Quota};

pub use shared_mirrors::SharedMirrors;

use super::{SqlSession, SqlStack, Tenant, name};
use crate::fleet::Fleet;
use crate::stack::Session;
use crate::world::{Process, SEEDS, World};
use meter::Meter;

const ZONES: usize = 3;
/// A node is then about two thirds full of replicas.
const CACHE_BYTES_PER_TENANT: u64 = 18 << 10;
const QUOTA: Quota = Quota { size_bytes: 1 << 16, tps: 1 };
const NODES_PER_PROBE: usize = 2;
const CREATORS_PER_NODE: usize = 2;
/// Until the new tenants have fallen asleep and left memory.
const COOLING_SECONDS: u32 = 100;
const REST_SECONDS: u32 = 30;
const OUTAGE_SECONDS: u32 = 10;
const RECOVERY_SECONDS_MAX: u32 = 60;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Shape {
    /// Run no seeds, but one fleet of so many nodes, and measure it.
    #[arg(long, id = "nodes")]
    pub nodes: Option<usize>,
    #[arg(long, default_value_t = 1000, requires = "nodes")]
    pub tenants_per_node: usize,
    #[arg(long, default_value_t = CELL_NODES_DEFAULT, requires = "nodes")]
    pub cell_nodes: usize,
    /// The round trip between any two nodes.
    #[arg(long, default_value_t = 1, requires = "nodes")]
    pub rtt_ms: u64,
}

#[derive(Default)]
struct Probe {
    acknowledged: u64,
    unknown: u64,
    /// When its latest acknowledged commit was sent.
    served_at: Duration,
    is_to_move: bool,
}

#[derive(Clone)]
struct Trial {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    probes: Arc<Vec<Mutex<Probe>>>,
    tenants: usize,
    created: Arc<AtomicUsize>,
    began: Instant,
}

/// Prints a table, a row at a time. It panics if the fleet does not serve or does not recover.
pub fn run(Shape { nodes, tenants_per_node, cell_nodes, rtt_ms }: Shape, seed: u64) {
    let nodes = nodes.unwrap_or(cell_nodes);
    let world = World::with_processors(seed, nodes as u64);
    let shared_mirrors = Some(SharedMirrors::new(CACHE_BYTES_PER_TENANT * tenants_per_node as u64));
    let (stack, outside) = (
        SqlStack { shared_mirrors, zones: ZONES, ..SqlStack::new(0, cell_nodes) },
        Process::new(&world, String::new()),
    );
    let fleet = Fleet::new(&outside, nodes, Box::new(stack.clone()));
    fleet.wires.set_round_trip(Some(Duration::from_millis(rtt_ms)));
    let probes = Arc::new(Vec::from_iter((0..nodes / NODES_PER_PROBE).map(|_| Mutex::default())));
    let trial = Trial {
        fleet,
        stack,
        probes,
        tenants: nodes * tenants_per_node,
        created: Arc::default(),
        began: Instant::now(),
    };
    let (done, mut last) = (outside.run(trial.live()), Instant::now());
    while done.is_empty() {
        let ran = world.step(Arc::clone);
        let took = std::mem::replace(&mut last, Instant::now());
        ran.inspect(|process| process.effort.lock().busy += last - took);
    }
}

impl Trial {
    async fn live(self) {
        let (fleet, nodes) = (&*self.fleet, self.fleet.machines().len());
        self.assemble().await;
        let sizes =
            Vec::from_iter(fleet.cells().into_iter().map(|cell| fleet.machines_in(cell).len()));
        println!(
            "{nodes} nodes in cells of {sizes:?}, {} tenants, {} probes\n",
            self.tenants,
            self.probes.len()
        );
        println!(
            "| phase | seconds | {} | all probes served after | all nodes up after |",
            Meter::HEADINGS
        );
        self.populate().await;
        self.watch("falling asleep", COOLING_SECONDS, &[]).await;
        self.watch("at rest", REST_SECONDS, &[]).await;

        let zone = Vec::from_iter(fleet.machines().step_by(ZONES));
        self.lose("a zone", &zone, &self.everyone()).await;
        let last = directory_of(*fleet.cells().last().expect("there is a cell"));
        let controller = fleet.leader_of(last).expect("a directory is always awake").0;
        self.lose("a controller", &[controller], &self.everyone()).await;
        let root = self.holders(PartitionId::ROOT).await;
        self.lose("the root, all three", &root, &self.spared_by(&root).await).await;
        self.lose("every node", &Vec::from_iter(fleet.machines()), &[]).await;
        self.watch("at rest again", REST_SECONDS, &[]).await;
        self.audit().await;
    }

    async fn assemble(&self) {
        let (fleet, first) = (&*self.fleet, SEEDS.min(self.stack.cell_nodes));
        (0..first).for_each(|machine| fleet.start(machine));
        fleet.outside.sleep(Duration::from_secs(2)).await;
        let control = self.control(0);
        fleet
            .on(0, |_| async move { control.init().await })
            .await
            .expect("it runs")
            .expect("it is founded");
        fleet.machines().for_each(|machine| fleet.start(machine));
        fleet.insist("form cells", || async { self.are_all_up().await.then_some(()) }).await;
    }

    async fn populate(&self) {
        let (fleet, began) = (&*self.fleet, self.fleet.world.now());
        for probe in 0..self.probes.len() {
            let credentials = self.create(probe).await.parse().expect("it is a URL");
            self.stack.listing.tenants.lock().push(Tenant {
                credentials,
                partitions: Vec::new(),
                split: None,
            });
            fleet.outside.spawn(self.clone().beat(probe));
        }
        let (creators, mut meter) = (fleet.machines().len() * CREATORS_PER_NODE, Meter::default());
        let create_share = |first| {
            let trial = self.clone();
            let (sender, done) = tokio::sync::oneshot::channel();
            fleet.outside.spawn(async move {
                for tenant in (trial.probes.len() + first..trial.tenants).step_by(creators) {
                    trial.create_idle(tenant).await;
                }
                _ = sender.send(());
            });
            done
        };
        Meter::default().tick(fleet).await;
        let creating = Vec::from_iter((0..creators).map(create_share));
        while creating.iter().any(|done| done.is_empty()) {
            meter.tick(fleet).await;
            eprintln!("{} tenants after {:.0?}", self.created.load(Relaxed), self.began.elapsed());
        }
        self.print("creating tenants", fleet.world.now() - began, &meter, [None, None]);
    }

    /// Returns the URL.
    async fn create(&self, tenant: usize) -> String {
        let attempt = || {
            let order = CreateDatabase {
                name: name(tenant),
                size_bytes: QUOTA.size_bytes,
                tps: QUOTA.tps,
                customer: None,
            };
            let machine = self.fleet.any_machine();
            let control = self.control(machine);
            let create =
                async move { control.create_database(&Scope::Operator, order, Some(b"key")).await };
            async move { Some(self.fleet.on(machine, |_| create).await?.ok()?.url) }
        };
        self.fleet.insist("create a probe", attempt).await
    }

    async fn create_idle(&self, tenant: usize) {
        let attempt = || {
            let machine = self.fleet.any_machine();
            let control = self.control(machine);
            let create = async move { control.create_without_password(&name(tenant), QUOTA).await };
            async move { self.fleet.on(machine, |_| create).await?.ok() }
        };
        self.fleet.insist("create a tenant", attempt).await;
        self.created.fetch_add(1, Relaxed);
    }

    async fn beat(self, probe: usize) {
        let (fleet, state) = (&self.fleet, &self.probes[probe]);
        let mut session = SqlSession::new(fleet, &self.stack.listing, probe);
        let table = "CREATE TABLE IF NOT EXISTS beat (n integer)";
        while session.run_script(table).await.is_err() {
            fleet.outside.sleep(RETRY_PAUSE).await;
        }
        loop {
            if std::mem::take(&mut state.lock().is_to_move) {
                session.enter_by(fleet.any_machine());
                self.stack.listing.pool.lock().clear();
            }
            let sent_at = fleet.world.now();
            let outcome = session.run_script("INSERT INTO beat VALUES (1)").await;
            {
                let state = &mut *state.lock();
                match outcome {
                    Ok(()) => {
                        (state.acknowledged, state.served_at) = (state.acknowledged + 1, sent_at)
                    }
                    Err(Failure::Unknown) => state.unknown += 1,
                    Err(_) => {}
                }
                state.is_to_move |= outcome.is_err();
            }
            fleet
                .outside
                .sleep(if outcome.is_ok() { Duration::from_secs(1) } else { RETRY_PAUSE })
                .await;
        }
    }

    /// `spared` are the probes that must be served meanwhile.
    async fn lose(&self, what: &str, machines: &[usize], spared: &[usize]) {
        machines.iter().for_each(|&machine| self.fleet.crash(machine));
        self.watch(&format!("{what} down"), OUTAGE_SECONDS, spared).await;
        machines.iter().for_each(|&machine| self.fleet.start(machine));
        self.watch(&format!("{what} back"), OUTAGE_SECONDS, &self.everyone()).await;
    }

    /// For at least `seconds`, and until the `probes` have been served and, if they run, all nodes are up.
    async fn watch(&self, phase: &str, seconds: u32, probes: &[usize]) {
        let (fleet, began, mut meter) = (&*self.fleet, self.fleet.world.now(), Meter::default());
        probes.iter().for_each(|&probe| self.probes[probe].lock().is_to_move = true);
        let recovers =
            !probes.is_empty() && fleet.machines().all(|machine| fleet.node(machine).is_some());
        let (mut served, mut up) = (None, None);
        for second in 1.. {
            meter.tick(fleet).await;
            if probes.iter().all(|&probe| self.probes[probe].lock().served_at >= began) {
                served.get_or_insert(second);
            }
            if recovers && up.is_none() && self.are_all_up().await {
                up = Some(second);
            }
            if second >= seconds && served.is_some() && (up.is_some() || !recovers) {
                break;
            }
            assert!(
                second < seconds + RECOVERY_SECONDS_MAX,
                "{phase}: served after {served:?}, up after {up:?}"
            );
        }
        self.print(
            phase,
            fleet.world.now() - began,
            &meter,
            [served.filter(|_| !probes.is_empty()), up],
        );
    }

    fn print(&self, phase: &str, took: Duration, meter: &Meter, times: [Option<u32>; 2]) {
        let [served, up] = times.map(|seconds| seconds.map_or("-".into(), |it| format!("{it} s")));
        println!("| {phase} | {} | {meter} | {served} | {up} |", took.as_secs());
        eprintln!("{:.0?} of this computer's time have passed", self.began.elapsed());
    }

    async fn audit(&self) {
        let counts = self.everyone().into_iter().map(async |probe| {
            let least = self.probes[probe].lock().acknowledged;
            let count = || async {
                SqlSession::new(&self.fleet, &self.stack.listing, probe).count("beat").await
            };
            let rows = self.fleet.insist("count a probe's rows", count).await;
            // One more may be on its way.
            let Probe { acknowledged, unknown, .. } = *self.probes[probe].lock();
            assert!(
                (least..=acknowledged + unknown + 1).contains(&rows),
                "probe {probe} has {rows} rows of {least}"
            );
            least
        });
        let commits: u64 = join_all(Vec::from_iter(counts)).await.into_iter().sum();
        let control = self.control(0);
        let listed = self.fleet.on(0, |_| async move {
            control.list_databases(&rookery_control::Scope::Operator).await
        });
        assert_eq!(listed.await.expect("it runs").expect("every cell answers").len(), self.tenants);
        println!(
            "\nall {} tenants are listed, and all {commits} acknowledged commits are there",
            self.tenants
        );
    }

    fn control(&self, machine: usize) -> Arc<Control> {
        self.stack.listing.nodes.lock()[&machine].control.clone()
    }

    fn everyone(&self) -> Vec<usize> {
        (0..self.probes.len()).collect()
    }

    /// Each is asked for itself, which sends nothing.
    async fn are_all_up(&self) -> bool {
        let is_up = async |machine| {
            let control = self.control(machine);
            self.fleet.on(machine, |_| async move { control.node_status().await.up }).await
                == Some(true)
        };
        join_all(Vec::from_iter(self.fleet.machines().map(&is_up))).await.into_iter().all(|up| up)
    }

    async fn holders(&self, partition: PartitionId) -> Vec<usize> {
        let voters = self.fleet.insist("find a leader", || async {
            Some(self.fleet.leader_of(partition)?.1.voters())
        });
        voters.await.into_iter().map(Fleet::machine_named_in).collect()
    }

    /// The probes that have a majority on other machines.
    async fn spared_by(&self, machines: &[usize]) -> Vec<usize> {
        let mut spared = Vec::new();
        for probe in self.everyone() {
            let user =
                self.stack.listing.credentials(probe).get_user().map(|user| user[1..].parse());
            let holders =
                self.holders(PartitionId(user.expect("a URL has one").expect("it is an id"))).await;
            spared.extend(
                (holders.iter().filter(|it| machines.contains(it)).count() <= 1).then_some(probe),
            );
        }
        spared
    }
}
