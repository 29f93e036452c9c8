//! A directory that knows less than its nodes or its tenants' homes do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rookery_control::api::{
    ChangeCell, Consent, CreateDatabase, Cut, Database, IssueToken, IssuedToken, ResizeDatabase,
    SplitDatabase,
};
use rookery_control::{Control, Error, Scope, directory_of};
use rookery_layout::{Layout, LayoutVersion, PartitionId, Scheme};
use rookery_runtime::format::Format;
use rookery_runtime::{Caller, CellId, Service, ServiceId};
use rookery_transaction::{MovePriority, is_half_moved};
use tokio_postgres::Config;

use super::{SqlSession, SqlStack, name, voters_of};
use crate::fleet::{Fleet, Node};
use crate::run;
use crate::stack::Operator;
use crate::world::{Process, World};

/// Long enough for every mirror to be flushed.
const REST: Duration = Duration::from_secs(6);
/// Long enough for a retired partition to be erased.
const RETIREMENT: Duration = Duration::from_secs(200);
const ROWS: u64 = 100;
/// A crash keeps what was not flushed about every other time.
const POWER_CUTS: u64 = 12;

struct Scene {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

fn play<F: Future<Output = ()> + 'static>(
    (machines, cell_nodes): (usize, usize),
    act: impl FnOnce(Scene) -> F + Send + 'static,
) {
    play_seed(0, (machines, cell_nodes), act);
}

fn play_seed<F: Future<Output = ()> + 'static>(
    seed: u64,
    (machines, cell_nodes): (usize, usize),
    act: impl FnOnce(Scene) -> F + Send + 'static,
) {
    play_on(seed, machines, SqlStack::new(1, cell_nodes), act);
}

/// Before `fleet upgrade` and after it.
fn play_in_both_formats<F: Future<Output = ()> + 'static>(
    (machines, cell_nodes): (usize, usize),
    act: impl FnOnce(Scene) -> F + Clone + Send + 'static,
) {
    for format in [Format::BASE, Format::NEWEST] {
        play_on(0, machines, SqlStack::new(1, cell_nodes).in_format(format, machines), act.clone());
    }
}

fn play_on<F: Future<Output = ()> + 'static>(
    seed: u64,
    machines: usize,
    stack: SqlStack,
    act: impl FnOnce(Scene) -> F + Send + 'static,
) {
    let world = World::new(seed);
    let recording = std::env::var_os("TRACE").map(|_| crate::trace::record(&world, true));
    let _told = recording.as_ref().map(|(trace, _)| crate::trace::TellOnFailure(trace.clone()));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
    let scene = Scene { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        run::start(&scene.fleet).await;
        scene.fleet.stack.found(&scene.fleet).await;
        let table = "CREATE TABLE kept (n int PRIMARY KEY)";
        let script = format!("{table}; INSERT INTO kept SELECT generate_series(1, {ROWS})");
        scene.session().run_script(&script).await.unwrap();
        act(scene).await;
    });
    run::end(&fleet);
}

impl Scene {
    fn session(&self) -> SqlSession {
        SqlSession::new(&self.fleet, &self.stack.listing, 0)
    }

    async fn check_rows(&self) {
        let count =
            self.fleet.insist("count the rows", async || self.session().count("kept").await);
        assert_eq!(count.await, ROWS);
    }

    /// On any node that runs, until the answer is not to try again.
    async fn call<T: Send + 'static, F>(&self, call: impl Fn(Arc<Control>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>> + 'static,
    {
        let is_final = |it: &Result<T, Error>| !matches!(it, Err(Error::Unavailable(_)));
        let attempt = async || self.stack.control(&self.fleet, &call).await.filter(is_final);
        self.fleet.insist("make a call", attempt).await
    }

    async fn create(&self, name: &'static str, key: &'static [u8]) -> Result<Config, Error> {
        let create = move |it: Arc<Control>| async move {
            let customer = Some("acme".into());
            let order = CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer };
            it.create_database(&Scope::Operator, order, Some(key)).await
        };
        Ok(self.call(create).await?.url.parse().unwrap())
    }

    /// An empty one would leave nothing to keep.
    async fn create_with_table(&self, name: &'static str) {
        let (login, script) =
            (self.create(name, b"first").await.unwrap(), "CREATE TABLE IF NOT EXISTS t ()");
        let run = async || {
            let machine = self.fleet.machines().find(|&it| self.fleet.node(it).is_some())?;
            let client = self.stack.listing.log_in(&self.fleet, &login, machine).await.ok()?;
            client.batch_execute(script).await.ok()
        };
        self.fleet.insist(script, run).await;
    }

    /// The partitions that are hosted, or set aside in files that can be read.
    async fn kept(&self) -> BTreeSet<PartitionId> {
        let files = self.call(async |it| it.list_set_aside().await).await.unwrap().replicas;
        &self.hosted().await
            | &files.iter().filter_map(|it| it.partition).map(PartitionId).collect()
    }

    async fn check_kept(&self, partitions: &BTreeSet<PartitionId>) {
        let kept = self.kept().await;
        assert!(kept.is_superset(partitions), "only {kept:?} are left of {partitions:?}");
    }

    async fn list(&self) -> Vec<Database> {
        self.call(async |it| it.list_databases(&Scope::Operator).await).await.unwrap()
    }

    async fn order_split(&self, partitions: usize) {
        let split = move |it: Arc<Control>| async move {
            it.split_database(&name(0), SplitDatabase { partitions, by: Cut::Hash }).await
        };
        self.call(split).await.unwrap();
    }

    async fn split(&self, partitions: usize) -> Vec<PartitionId> {
        self.order_split(partitions).await;
        let settled = self.fleet.insist("split", || self.stack.settled(&self.fleet, 0)).await;
        assert_eq!(settled.len(), partitions);
        settled.iter().map(|it| PartitionId(it.id)).collect()
    }

    /// As an order would of which the directory knows nothing.
    async fn relayout(&self, partitions: &[PartitionId], order: u64) {
        let relayout = async || {
            let coordinator = self.stack.listing.nodes.lock()[&0].coordinator.clone();
            let scheme = Scheme::hashed(partitions.to_vec());
            let ask =
                async move { coordinator.relayout(&scheme, order, MovePriority::Firm, &[]).await };
            self.fleet.on(0, |_| ask).await?.ok().filter(|progress| progress.done)
        };
        self.fleet.insist("move the rows", relayout).await;
    }

    /// The machines of the root's replicas, the leader's last.
    async fn root(&self) -> Vec<usize> {
        let fleet = &*self.fleet;
        let voters = fleet.insist("find the root", || voters_of(fleet, PartitionId::ROOT)).await;
        let mut machines = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
        machines.sort_by_key(|&it| it == fleet.leader_of(PartitionId::ROOT).unwrap().0);
        machines
    }

    /// The first of the root's machines has missed all that `meanwhile` does, and the others are lost.
    async fn salvage_after(&self, loses_power: bool, meanwhile: impl AsyncFnOnce()) {
        let (fleet, root) = (&*self.fleet, self.root().await);
        fleet.outside.sleep(REST).await;
        fleet.crash(root[0]);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        meanwhile().await;
        fleet.outside.sleep(Duration::from_secs(1)).await;
        let crashed = fleet.machines().filter(|it| loses_power || root.contains(it));
        crashed.for_each(|machine| fleet.crash(machine));
        fleet.machines().filter(|it| !root[1..].contains(it)).for_each(|it| fleet.start(it));
        fleet.outside.sleep(REST).await;
        for &machine in &root[1..] {
            self.forget(machine).await;
        }
    }

    /// For a machine that is lost with a majority of some partition's disks.
    async fn forget(&self, machine: usize) {
        self.fleet.redundancy.set_forgotten(self.fleet.id(machine), true);
        let forget = move |it: Arc<Control>| async move {
            it.forget(&machine.to_string(), Consent::GIVEN).await
        };
        self.call(forget).await.unwrap();
    }

    async fn send_to(&self, CellId(cell): CellId) {
        let send = move |it: Arc<Control>, name: String| async move {
            it.change_cell(&name, ChangeCell { cell }).await
        };
        let (fleet, stack) = (&*self.fleet, &self.stack);
        fleet.insist("leave", async || stack.about(fleet, name(0), send).await?.ok()).await;
        fleet.insist("arrive", || stack.settled(fleet, 0)).await;
    }

    fn control(&self, machine: usize) -> Arc<Control> {
        self.stack.listing.nodes.lock()[&machine].control.clone()
    }

    async fn create_at(&self, machine: usize, name: &str) {
        let order =
            CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let control = self.control(machine);
        let create = async move { control.create_database(&Scope::Operator, order, None).await };
        self.fleet.on(machine, |_| create).await.unwrap().unwrap();
    }

    async fn hosted(&self) -> BTreeSet<PartitionId> {
        let mut hosted = BTreeSet::new();
        for machine in self.fleet.machines() {
            hosted.extend(self.fleet.hosted(machine).await.into_iter().flatten());
        }
        hosted
    }

    async fn check_login(&self, credentials: &Config) {
        let (fleet, listing) = (&*self.fleet, &self.stack.listing);
        for machine in fleet.machines().filter(|&machine| fleet.node(machine).is_some()) {
            let query = async || {
                let client = listing.log_in(fleet, credentials, machine).await.ok()?;
                client.batch_execute("CREATE TABLE IF NOT EXISTS t ()").await.ok()
            };
            fleet.insist("use a database that was missed", query).await;
        }
    }
}

#[test]
fn a_salvaged_directory_takes_what_it_missed_from_the_mirrors() {
    play((6, 6), async |scene: Scene| {
        let operator = &Scope::Operator;
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
        let token = scene.call(|it| async move { it.issue_token(operator, order()).await }).await;
        let token = &*token.unwrap().outcome.about.id.leak();
        for name in ["dropped", "replaced"] {
            scene.create(name, b"first").await.unwrap();
        }
        let (mut logins, mut before) = (Vec::new(), Vec::new());
        let meanwhile = async || {
            for name in ["dropped", "replaced"] {
                _ = scene.call(|it| async move { it.purge_database(operator, name).await }).await;
            }
            for name in ["missed", "replaced"] {
                logins.push(scene.create(name, b"second").await.unwrap());
            }
            _ = scene.call(|it| async move { it.revoke_token(operator, token).await }).await;
            let resize = || ResizeDatabase { size_bytes: None, tps: Some(7) };
            let resize = |it: Arc<Control>| async move {
                it.resize_database(operator, &name(0), resize()).await
            };
            scene.call(resize).await.unwrap();
            scene.split(2).await;
            before = scene.list().await;
        };
        scene.salvage_after(false, meanwhile).await;

        let facts = |all: &[Database]| {
            Vec::from_iter(all.iter().map(|it| (it.name.clone(), it.customer.clone(), it.tps)))
        };
        assert_eq!(facts(&scene.list().await), facts(&before));
        let tokens = scene.call(|it| async move { it.list_tokens(operator).await }).await;
        assert!(tokens.unwrap().is_empty());
        assert!(matches!(scene.create("missed", b"third").await, Err(Error::Refused(_))));
        for credentials in &logins {
            scene.check_login(credentials).await;
        }
        // A merge is refused while the replicas of the forgotten nodes are being rebuilt.
        scene.fleet.insist("repair", || scene.fleet.stack.repair(&scene.fleet, 0)).await;
        scene.split(1).await;
        scene.fleet.outside.sleep(RETIREMENT).await;
        scene.check_rows().await;
    });
}

#[test]
fn a_database_that_the_directory_missed_is_listed_again_after_a_power_cut() {
    for seed in 0..POWER_CUTS {
        play_seed(seed, (6, 6), async |scene: Scene| {
            let mut login = None;
            let create = async || login = Some(scene.create("missed", b"first").await.unwrap());
            scene.salvage_after(true, create).await;
            assert_eq!(scene.list().await.len(), 2);
            scene.check_login(&login.unwrap()).await;
        });
    }
}

#[test]
fn a_salvaged_root_gives_away_no_name_that_another_cell_has() {
    play((9, 4), async |scene: Scene| {
        let fleet = &*scene.fleet;
        let send = async |cell: CellId| {
            let send = move |it: Arc<Control>, name: String| async move {
                it.change_cell(&name, ChangeCell { cell: cell.0 }).await
            };
            fleet
                .insist("leave", async || scene.stack.about(fleet, name(0), send).await?.ok())
                .await;
            fleet.insist("arrive", || scene.stack.settled(fleet, 0)).await;
        };
        // So that the other cell is the emptier.
        send(CellId::FIRST).await;
        let (names, mut cells) = (["a", "b", "c"], BTreeSet::new());
        let cell_of = async |name: &'static str| {
            scene.call(move |it| async move { it.cell_of_tenant(name).await }).await.unwrap()
        };
        let create = async || {
            for name in names {
                scene.create(name, b"first").await.unwrap();
                cells.insert(cell_of(name).await);
            }
        };
        scene.salvage_after(false, create).await;
        assert!(cells.contains(&Some(CellId(1))));
        for name in names.repeat(3) {
            assert!(matches!(scene.create(name, b"second").await, Err(Error::Refused(_))));
        }
    });
}

#[test]
fn an_order_whose_number_the_home_has_seen_before_still_moves_the_rows() {
    for unknown_order in [2, 5] {
        play((3, 3), move |scene: Scene| async move {
            let partitions = scene.split(2).await;
            scene.relayout(&partitions, unknown_order).await;
            scene.split(1).await;
            scene.fleet.outside.sleep(RETIREMENT).await;
            scene.check_rows().await;
        });
    }
}

#[test]
fn a_retired_partition_is_not_erased_while_the_homes_layout_has_it() {
    play((3, 3), async |scene: Scene| {
        let partitions = scene.split(2).await;
        scene.split(1).await;
        scene.relayout(&partitions, 3).await;
        scene.fleet.outside.sleep(RETIREMENT).await;
        scene.check_rows().await;
    });
}

#[test]
fn a_move_that_an_earlier_build_left_half_done_is_not_recorded_as_done() {
    play((3, 3), async |scene: Scene| {
        let (fleet, home) = (&*scene.fleet, scene.fleet.stack.partitions(0)[0]);
        let (machine, leader) = fleet.leader_of(home).unwrap();
        let coordinator = scene.stack.listing.nodes.lock()[&machine].coordinator.clone();
        let half_moved_from = Some(Scheme::hashed(vec![home, PartitionId(home.0 + 1)]));
        let layout =
            Layout { version: LayoutVersion(1), order: 1, half_moved_from, ..Layout::whole(home) };
        let stored = fleet.on(machine, |_| async move { coordinator.unite(&leader, layout).await });
        stored.await.unwrap().unwrap();
        scene.order_split(1).await;
        fleet.outside.sleep(REST).await;
        assert!(scene.call(async |it| it.split_state(&name(0)).await).await.unwrap().running);
    });
}

#[test]
fn a_move_that_an_earlier_build_left_half_done_is_found_on_the_disk_flushed_or_not() {
    play((3, 3), async |scene: Scene| {
        let (fleet, home) = (&*scene.fleet, scene.fleet.stack.partitions(0)[0]);
        let (machine, leader) = fleet.leader_of(home).unwrap();
        let coordinator = scene.stack.listing.nodes.lock()[&machine].coordinator.clone();
        let verdicts = || {
            let (crashed, running) = (fleet.back_up(machine), fleet.node(machine).unwrap());
            [crashed.store, running.store]
                .map(|it| is_half_moved(home, &*crashed.log, &*it).unwrap())
        };
        assert_eq!(verdicts(), [false; 2]);
        let half_moved_from = Some(Scheme::hashed(vec![home, PartitionId(home.0 + 1)]));
        let layout =
            Layout { version: LayoutVersion(1), order: 1, half_moved_from, ..Layout::whole(home) };
        let stored = fleet.on(machine, |_| async move { coordinator.unite(&leader, layout).await });
        stored.await.unwrap().unwrap();
        fleet.outside.sleep(Duration::from_millis(100)).await;
        assert_eq!(verdicts(), [true; 2]);
    });
}

/// A node is lost between the salvage and the first request.
#[test]
fn a_salvaged_directory_waits_for_a_node_that_may_know_more_and_says_so() {
    play((6, 6), async |scene: Scene| {
        let (fleet, root) = (&*scene.fleet, scene.root().await);
        let witness = fleet.machines().find(|machine| !root.contains(machine)).unwrap();
        let crash_once_salvaged = async {
            let is_salvaged = async || {
                let alone =
                    fleet.on(root[0], |node| async move { node.cluster.held_alone().await });
                alone.await.is_some_and(|alone| alone.contains(&PartitionId::ROOT))
            };
            while !is_salvaged().await {
                fleet.outside.sleep(Duration::from_millis(1)).await;
            }
            fleet.crash(witness);
        };
        let create = async || drop(scene.create("missed", b"first").await.unwrap());
        futures::join!(scene.salvage_after(false, create), crash_once_salvaged);
        fleet.outside.sleep(REST).await;
        let status = scene.call(async |it| Ok(it.fleet_status().await)).await.unwrap();
        assert!(status.advice.unwrap().contains(&format!("fleet forget {witness}")));
        assert!(status.nodes.iter().filter(|node| node.holds_directory).count() == 1);
        fleet.start(witness);
        assert_eq!(scene.list().await.len(), 2);
    });
}

/// The replica that misses it has only just fallen silent, so its links are still up.
#[test]
fn a_database_that_a_lagging_replica_of_the_directory_missed_is_listed_again_after_a_power_cut() {
    // Only about one seed in fifty leaves no mirror with the database, unless it is flushed.
    for seed in 0..8 * POWER_CUTS {
        play_seed(seed, (6, 6), async |scene: Scene| {
            let (fleet, root) = (&*scene.fleet, scene.root().await);
            fleet.outside.sleep(REST).await;
            fleet.node(root[0]).unwrap().process.set_paused(true);
            scene.create_at(root[2], "missed").await;
            fleet.machines().for_each(|machine| fleet.crash(machine));
            fleet.machines().filter(|it| !root[1..].contains(it)).for_each(|it| fleet.start(it));
            fleet.outside.sleep(REST).await;
            scene.forget(root[1]).await;
            scene.forget(root[2]).await;
            assert_eq!(scene.list().await.len(), 2);
        });
    }
}

#[test]
fn a_salvaged_directory_erases_no_tenant_that_only_a_forgotten_node_holds() {
    play_in_both_formats((3, 3), async |scene: Scene| {
        let (fleet, root) = (&*scene.fleet, scene.root().await);
        let mut before = BTreeSet::new();
        let create = async || {
            scene.create_with_table("missed").await;
            before = scene.hosted().await;
        };
        scene.salvage_after(false, create).await;
        assert_eq!(scene.list().await.len(), 1);
        for &machine in &root[1..] {
            fleet.redundancy.set_forgotten(fleet.id(machine), false);
            fleet.start(machine);
        }
        fleet.outside.sleep(REST * 10).await;
        scene.check_kept(&before).await;
    });
}

#[test]
fn a_forgotten_node_that_returns_honours_no_token_that_the_directory_has_lost() {
    play((3, 3), async |scene: Scene| {
        let (fleet, root, operator) = (&*scene.fleet, scene.root().await, &Scope::Operator);
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
        let issue = async || {
            scene.call(|it| async move { it.issue_token(operator, order()).await }).await.unwrap();
            fleet.outside.sleep(REST).await;
        };
        scene.salvage_after(false, issue).await;
        scene.create("later", b"first").await.unwrap();
        for &machine in &root[1..] {
            fleet.redundancy.set_forgotten(fleet.id(machine), false);
            fleet.start(machine);
        }
        fleet.outside.sleep(REST).await;
        for machine in fleet.machines() {
            let control = scene.control(machine);
            let tokens = fleet.on(machine, |_| async move { control.list_tokens(operator).await });
            assert!(tokens.await.unwrap().unwrap().is_empty(), "at machine {machine}");
        }
    });
}

/// Two of its replicas remain, so nothing is salvaged. One was away, and the other is on an old disk.
/// The mirror that it takes over is not the latest, which is on a node that is away.
#[test]
fn a_directory_that_has_lost_commits_erases_no_database_that_an_absent_node_holds() {
    play_in_both_formats((5, 5), async |scene: Scene| {
        let (fleet, root) = (&*scene.fleet, scene.root().await);
        let witness = fleet.machines().find(|machine| !root.contains(machine)).unwrap();
        let absent = fleet.machines().rfind(|machine| !root.contains(machine)).unwrap();
        fleet.outside.sleep(REST).await;
        let old_disk = fleet.back_up(root[1]);
        fleet.crash(root[0]);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        scene.create("seen", b"first").await.unwrap();
        fleet.outside.sleep(REST).await;
        fleet.crash(witness);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        scene.create_with_table("unseen").await;
        fleet.outside.sleep(REST).await;
        let before = scene.hosted().await;
        [absent, root[2]].into_iter().for_each(|machine| fleet.crash(machine));
        fleet.restore(root[1], &old_disk);
        [root[0], root[1], witness].into_iter().for_each(|machine| fleet.start(machine));
        fleet.outside.sleep(REST).await;
        scene.forget(root[2]).await;
        assert_eq!(scene.list().await.len(), 2);
        fleet.start(absent);
        fleet.outside.sleep(REST * 10).await;
        scene.check_kept(&before).await;
    });
}

async fn salvage_in_a_passage(scene: Scene, cell: u16, millis: u64) {
    let fleet = &*scene.fleet;
    let from = scene.call(async |it| it.cell_of_tenant(&name(0)).await).await;
    let to = 1 - from.unwrap().unwrap().0;
    let directory = directory_of(CellId(cell));
    let voters = fleet.insist("find a directory", || voters_of(fleet, directory)).await;
    let lost = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
    fleet.outside.sleep(REST).await;
    fleet.crash(lost[0]);
    fleet.outside.sleep(Duration::from_secs(2)).await;
    let send = move |it: Arc<Control>, name: String| async move {
        it.change_cell(&name, ChangeCell { cell: to }).await
    };
    let leave = async || scene.stack.about(fleet, name(0), send).await?.ok();
    fleet.insist("leave", leave).await;
    fleet.outside.sleep(Duration::from_millis(millis)).await;
    lost[1..].iter().for_each(|&machine| fleet.crash(machine));
    fleet.start(lost[0]);
    fleet.outside.sleep(REST).await;
    scene.forget(lost[1]).await;
    scene.forget(lost[2]).await;
    fleet.outside.sleep(REST * 5).await;
    fleet.insist("arrive", || scene.stack.settled(fleet, 0)).await;
    let cell = scene.call(async |it| it.cell_of_tenant(&name(0)).await).await;
    assert_eq!(cell, Ok(Some(CellId(to))));
    assert_eq!(scene.list().await.len(), 1);
    scene.check_rows().await;
}

/// Either cell's directory is salvaged, with the passage at one stage after another.
#[test]
fn a_passage_outlives_the_salvage_of_either_directory() {
    for (cell, millis) in [10, 30, 100, 400].into_iter().flat_map(|it| [(0, it), (1, it)]) {
        play((14, 7), move |scene| salvage_in_a_passage(scene, cell, millis));
    }
}

#[test]
fn an_order_to_change_cells_outlives_a_directory_that_is_lost_as_it_answers() {
    for (seed, millis) in (0..).zip([10, 0, 0, 10]) {
        for cell in [0, 1] {
            let stack = SqlStack::new(1, 7).in_format(Format::BASE, 14);
            play_on(seed % 2, 14, stack, move |scene| salvage_in_a_passage(scene, cell, millis));
        }
    }
}

/// The root has none until the fleet is upgraded, but the mirror that a salvage takes over always has.
#[test]
fn a_salvaged_cell_keeps_fleet_settings_that_the_root_has_never_written() {
    for millis in [10, 30, 100, 400] {
        let stack = SqlStack::new(1, 7).in_format(Format::BASE, 14);
        play_on(0, 14, stack, move |scene| salvage_in_a_passage(scene, 1, millis));
    }
}

#[test]
fn a_split_outlives_the_salvage_of_the_directory_at_any_stage() {
    for (seed, millis) in (0..).zip([0, 5, 20, 50, 100, 200, 400, 1000]) {
        play_seed(seed, (9, 9), move |scene: Scene| async move {
            let (fleet, root) = (&*scene.fleet, scene.root().await);
            fleet.outside.sleep(REST).await;
            fleet.crash(root[0]);
            fleet.outside.sleep(Duration::from_secs(2)).await;
            scene.order_split(3).await;
            fleet.outside.sleep(Duration::from_millis(millis)).await;
            root[1..].iter().for_each(|&machine| fleet.crash(machine));
            fleet.start(root[0]);
            fleet.outside.sleep(REST).await;
            scene.forget(root[1]).await;
            scene.forget(root[2]).await;
            fleet.outside.sleep(RETIREMENT).await;
            scene.check_rows().await;
            scene.split(2).await;
            fleet.outside.sleep(RETIREMENT).await;
            scene.check_rows().await;
        });
    }
}

#[test]
fn the_home_is_shown_first_whatever_ids_the_other_partitions_have() {
    play((3, 3), async |scene: Scene| {
        let fleet = &*scene.fleet;
        let change_leader = async || {
            let leader = scene.root().await[2];
            fleet.crash(leader);
            fleet.outside.sleep(REST).await;
            fleet.start(leader);
            fleet.outside.sleep(REST).await;
        };
        let mut earlier = scene.split(2).await;
        for count in 3..8 {
            change_leader().await;
            let later = scene.split(count).await;
            assert!(later.starts_with(&earlier), "{earlier:?} became {later:?}");
            earlier = later;
        }
    });
}

/// The cell's one node that remains was away during the passage, and has a replica from before it.
#[test]
fn a_salvaged_cell_takes_back_no_database_that_had_left_it() {
    for (from, to) in [(CellId(0), CellId(1)), (CellId(1), CellId(0))] {
        play((6, 3), move |scene: Scene| async move {
            let (fleet, old) = (&*scene.fleet, scene.fleet.machines_in(from));
            scene.send_to(from).await;
            fleet.outside.sleep(REST).await;
            fleet.crash(old[0]);
            fleet.outside.sleep(Duration::from_secs(2)).await;
            scene.send_to(to).await;
            let write = || scene.stack.run_script(&scene.fleet, 0, "CREATE TABLE later ()");
            fleet.insist("write", write).await;
            old[1..].iter().for_each(|&machine| fleet.crash(machine));
            fleet.start(old[0]);
            fleet.outside.sleep(REST).await;
            scene.forget(old[1]).await;
            scene.forget(old[2]).await;
            let alone = fleet.on(old[0], |node| async move { node.cluster.held_alone().await });
            assert_eq!(alone.await.unwrap(), [directory_of(from)]);

            fleet.outside.sleep(REST * 5).await;
            let credentials = scene.stack.listing.tenants.lock()[0].credentials.clone();
            for machine in fleet.machines().filter(|machine| !old[1..].contains(machine)) {
                let read = async || {
                    let client =
                        scene.stack.listing.log_in(fleet, &credentials, machine).await.ok()?;
                    client.batch_execute("SELECT * FROM later").await.ok()
                };
                fleet.insist("read what was written in the new cell", read).await;
            }
        });
    }
}

#[test]
fn a_forgotten_node_that_returns_beside_an_old_disk_honours_no_lost_token_and_erases_nothing() {
    play((3, 3), async |scene: Scene| {
        let (fleet, root, operator) = (&*scene.fleet, scene.root().await, &Scope::Operator);
        fleet.outside.sleep(REST).await;
        let old_disk = fleet.back_up(root[1]);
        fleet.crash(root[0]);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
        scene.call(|it| async move { it.issue_token(operator, order()).await }).await.unwrap();
        scene.create_with_table("missed").await;
        fleet.outside.sleep(REST).await;
        let before = scene.hosted().await;
        fleet.crash(root[2]);
        fleet.restore(root[1], &old_disk);
        root[..2].iter().for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST).await;
        scene.forget(root[2]).await;
        scene.create("later", b"first").await.unwrap();

        fleet.redundancy.set_forgotten(fleet.id(root[2]), false);
        fleet.start(root[2]);
        fleet.outside.sleep(REST * 10).await;
        let control = scene.control(root[2]);
        let tokens = fleet.on(root[2], |_| async move { control.list_tokens(operator).await });
        assert!(tokens.await.unwrap().unwrap().is_empty());
        assert!(scene.kept().await.is_superset(&before));
    });
}

#[test]
fn no_cell_honours_a_token_that_a_salvaged_root_has_lost() {
    play((6, 3), async |scene: Scene| {
        let (fleet, operator) = (&*scene.fleet, &Scope::Operator);
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
        let issue = async || {
            scene.call(|it| async move { it.issue_token(operator, order()).await }).await.unwrap();
        };
        scene.salvage_after(false, issue).await;
        let machine = fleet.machines_in(CellId(1))[0];
        let list = async || {
            let control = scene.control(machine);
            fleet.on(machine, |_| async move { control.list_tokens(operator).await }).await?.ok()
        };
        assert!(fleet.insist("list the tokens", list).await.is_empty());
    });
}

impl Scene {
    async fn names(&self) -> Vec<String> {
        self.list().await.into_iter().map(|it| it.name).collect()
    }
}

#[test]
fn a_cell_that_was_given_up_stays_out_and_its_machines_return_as_new_nodes() {
    for (cell, is_down) in [(0, true), (1, true), (0, false), (1, false)] {
        play((6, 3), async move |scene: Scene| {
            let (fleet, listing) = (&*scene.fleet, &scene.stack.listing);
            let lost = fleet.machines_in(CellId(cell));
            let asked = fleet.machines_in(CellId(1 - cell))[0];
            scene.send_to(CellId(cell)).await;
            fleet.outside.sleep(REST).await;
            let session = listing.log_in(fleet, &listing.credentials(0), lost[0]).await.unwrap();
            scene.set_apart(&lost, true);
            lost.iter().filter(|_| is_down).for_each(|&machine| fleet.crash(machine));
            fleet.outside.sleep(REST).await;
            for machine in lost.clone() {
                fleet.redundancy.set_forgotten(fleet.id(machine), true);
                scene
                    .at(asked, async move |it| {
                        it.forget(&machine.to_string(), Consent::GIVEN).await
                    })
                    .await
                    .unwrap();
            }
            scene.create_at(asked, &name(0)).await;
            let list = || scene.at(asked, async |it| it.list_databases(&Scope::Operator).await);
            let successor = list().await.unwrap().remove(0).id;

            scene.set_apart(&lost, false);
            scene.await_expulsion(&lost).await;
            let read = fleet.outside.timeout(REST * 5, session.batch_execute("TABLE kept")).await;
            assert!(!matches!(read, Ok(Ok(()))), "a session is still served");
            for machine in fleet.machines() {
                assert!(listing.log_in(fleet, &listing.credentials(0), machine).await.is_err());
            }
            for &machine in &lost {
                assert!(!fleet.node(machine).unwrap().store.files_set_aside().is_empty());
            }
            assert!(scene.start_over(&lost).await > CellId(1));
            assert_eq!(
                Vec::from_iter(list().await.unwrap().into_iter().map(|it| it.id)),
                [successor]
            );
        });
    }
}

/// It has no directory to tell it, and remembers what it has heard when the others are gone too.
#[test]
fn one_node_of_a_cell_that_was_given_up_hears_of_that_by_itself_and_for_good() {
    for cell in [0, 1].map(CellId) {
        play((6, 3), async move |scene: Scene| {
            scene.send_to(cell).await;
            scene.fleet.outside.sleep(REST).await;
            let alone = scene.lose(cell).await[0];
            scene.await_expulsion(&[alone]).await;
            scene.fleet.machines().for_each(|machine| scene.fleet.crash(machine));
            scene.await_expulsion(&[alone]).await;
        });
    }
}

/// They are back before anybody has forgotten their former disks.
#[test]
fn the_machines_of_a_lost_cell_that_return_empty_found_a_new_one() {
    play((6, 3), async |scene: Scene| {
        let (fleet, lost) = (&*scene.fleet, scene.fleet.machines_in(CellId(1)));
        let root = fleet.machines_in(CellId::FIRST)[0];
        scene.send_to(CellId::FIRST).await;
        fleet.outside.sleep(REST).await;
        for &machine in &lost {
            fleet.redundancy.set_forgotten(fleet.wipe(machine), true);
        }
        lost.iter().for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST * 5).await;
        for machine in lost.clone() {
            let control = scene.control(root);
            let forget = async move { control.forget(&machine.to_string(), Consent::GIVEN).await };
            fleet.on(root, |_| forget).await.unwrap().unwrap();
        }
        fleet.outside.sleep(REST * 5).await;
        assert_eq!(
            lost.iter().map(|&it| scene.control(it).cell()).collect::<Vec<_>>(),
            [Some(CellId(2)); 3]
        );
        scene.send_to(CellId(2)).await;
        scene.check_rows().await;
    });
}

/// The cell that it went to is down when the one that it left is salvaged.
#[test]
fn a_salvage_brings_back_no_database_that_a_silent_cell_has_or_has_dropped() {
    for is_dropped in [false, true] {
        play((6, 3), move |scene: Scene| async move {
            let fleet = &*scene.fleet;
            let [new, old] = [CellId(0), CellId(1)].map(|cell| fleet.machines_in(cell));
            scene.send_to(CellId(1)).await;
            fleet.outside.sleep(REST).await;
            fleet.crash(old[0]);
            fleet.outside.sleep(Duration::from_secs(2)).await;
            scene.send_to(CellId(0)).await;
            if is_dropped {
                let control = scene.control(new[0]);
                let drop = async move { control.purge_database(&Scope::Operator, &name(0)).await };
                fleet.on(new[0], |_| drop).await.unwrap().unwrap();
            }
            fleet.outside.sleep(REST).await;
            old[1..].iter().chain(&new).for_each(|&machine| fleet.crash(machine));
            fleet.start(old[0]);
            fleet.outside.sleep(REST).await;
            scene.forget(old[1]).await;
            scene.forget(old[2]).await;
            let alone = || fleet.on(old[0], |node| async move { node.cluster.held_alone().await });
            assert_eq!(alone().await.unwrap(), [directory_of(CellId(1))]);

            new.iter().for_each(|&machine| fleet.start(machine));
            fleet.outside.sleep(REST * 10).await;
            assert_eq!(alone().await.unwrap(), [directory_of(CellId(1))]);
            let control = scene.control(old[0]);
            let find = async move { control.cell_of_tenant(&name(0)).await };
            let cell = fleet.on(old[0], |_| find).await.unwrap();
            assert_eq!(cell, Ok((!is_dropped).then_some(CellId(0))));
            assert_eq!(scene.list().await.len(), usize::from(!is_dropped));
        });
    }
}

/// The order to forget waits at a paused node, until the forgotten one is back.
#[test]
fn a_node_that_was_paused_during_a_forget_bars_nobody_when_it_wakes() {
    play((5, 5), async |scene: Scene| {
        let (fleet, gone, paused) = (&*scene.fleet, 4, 3);
        let (id, control) = (fleet.id(gone), scene.control(0));
        fleet.crash(gone);
        fleet.outside.sleep(REST).await;
        let asked = fleet
            .node(0)
            .unwrap()
            .process
            .run(async move { control.forget("4", Consent::WITHHELD).await });
        // It answers the first questions, and stands still before the order comes.
        while !fleet.on(0, async move |it| it.cluster.is_barred(id).await).await.unwrap() {
            fleet.outside.sleep(Duration::from_micros(50)).await;
        }
        let process = fleet.node(paused).unwrap().process;
        process.set_paused(true);
        asked.await.unwrap().unwrap();
        fleet.start(gone);
        fleet.outside.sleep(REST * 2).await;
        process.set_paused(false);
        for _ in 0..1000 {
            assert!(!fleet.on(0, async move |it| it.cluster.is_barred(id).await).await.unwrap());
            fleet.outside.sleep(Duration::from_millis(2)).await;
        }
    });
}

/// Keeps back the first order to forget this node.
struct HeldForget {
    service: Arc<dyn Service>,
    gone: rookery_runtime::NodeId,
    held: Arc<Mutex<Option<Bytes>>>,
}

impl Service for HeldForget {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            const VARIANT: u8 = 29;
            if request.starts_with(&rookery_runtime::format::encode(&(VARIANT, vec![self.gone])))
                && self.held.lock().replace(request.clone()).is_none()
            {
                return std::future::pending().await;
            }
            self.service.answer(caller, request).await
        })
    }
}

#[test]
fn an_order_to_forget_that_has_become_harmful_on_its_way_is_not_obeyed() {
    play((3, 3), async |scene: Scene| {
        let (fleet, control) = (&*scene.fleet, scene.control(0));
        let (gone, held) = (fleet.id(2), [0, 1].map(|_| Arc::new(Mutex::new(None))));
        for (machine, held) in held.iter().enumerate() {
            fleet.wires.wrap_service(machine, ServiceId::Agent, |service| {
                Arc::new(HeldForget { service, gone, held: held.clone() })
            });
        }
        fleet.crash(2);
        fleet.outside.sleep(REST).await;
        let forget = async move { control.forget("2", Consent::WITHHELD).await };
        let _asked = fleet.node(0).unwrap().process.run(forget);
        let order = fleet.insist("hold the order", async || held[0].lock().clone()).await;
        fleet.crash(1);
        let deliver = async move |node: Node| {
            let (network, env) = (node.cluster.network(), node.cluster.env());
            while network.linked().len() > 1 {
                env.sleep(Duration::from_millis(10)).await;
            }
            let reply = network.call(network.me(), ServiceId::Agent, order).await.unwrap();
            (reply, node.cluster.is_barred(gone).await)
        };
        let (reply, is_barred) = fleet.on(0, deliver).await.unwrap();
        let at_risk: Result<Vec<String>, Error> = rookery_runtime::format::decode(&reply).unwrap();
        assert!(at_risk.unwrap().contains(&name(0)) && !is_barred);
    });
}

#[test]
fn an_order_to_forget_that_arrives_after_its_call_has_ended_bars_nobody() {
    play((5, 5), async |scene: Scene| {
        let (fleet, gone, late) = (&*scene.fleet, 4, 3);
        let (id, held) = (fleet.id(gone), Arc::new(Mutex::new(None)));
        fleet.wires.wrap_service(late, ServiceId::Agent, |service| {
            Arc::new(HeldForget { service, gone: id, held: held.clone() })
        });
        fleet.crash(gone);
        fleet.outside.sleep(REST).await;
        scene
            .at(0, async |it: Arc<Control>| it.forget("4", Consent::WITHHELD).await)
            .await
            .unwrap();
        let order = held.lock().clone().unwrap();
        let deliver = async move |node: Node| {
            let network = node.cluster.network();
            let reply = network.call(network.me(), ServiceId::Agent, order).await.unwrap();
            (reply, node.cluster.is_barred(id).await)
        };
        fleet.start(gone);
        fleet.outside.sleep(REST * 2).await;
        let (reply, is_barred) = fleet.on(late, deliver).await.unwrap();
        let answer: Result<Vec<String>, Error> = rookery_runtime::format::decode(&reply).unwrap();
        assert!(matches!(answer, Err(Error::Abandoned(_))) && !is_barred, "{answer:?}");
    });
}

impl Scene {
    async fn lose(&self, cell: CellId) -> Vec<usize> {
        let lost = self.fleet.machines_in(cell);
        lost.iter().for_each(|&machine| self.fleet.crash(machine));
        self.fleet.outside.sleep(REST).await;
        for &machine in &lost {
            self.forget(machine).await;
        }
        lost
    }

    /// Starts these machines, and waits until each has heard that its cell was given up, and holds no rows.
    async fn await_expulsion(&self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.fleet.start(machine));
        let leave = |&machine| self.at(machine, async |it| it.await_expulsion().await);
        // Here a node that is done runs on, and so may be given a replica by one that has yet to hear.
        for _ in 0..2 {
            let all = join_all(machines.iter().map(leave));
            let left = self.fleet.outside.timeout(REST * 5, all).await;
            assert!(left.is_ok(), "a node of a cell that was given up does not leave it");
        }
    }

    /// As their processes then do. Returns the cell that the first of them is dealt.
    async fn start_over(&self, machines: &[usize]) -> CellId {
        let fleet = &*self.fleet;
        for &machine in machines {
            fleet.redundancy.set_forgotten(fleet.wipe(machine), true);
            fleet.start(machine);
            fleet.outside.sleep(Duration::from_secs(1)).await;
        }
        let are_dealt =
            async || machines.iter().map(|&it| self.control(it).cell()).collect::<Option<Vec<_>>>();
        let cells = fleet.insist("be dealt a cell", are_dealt).await;
        fleet.outside.sleep(REST).await;
        cells[0]
    }

    async fn set_suspended(&self, is_suspended: bool) {
        let order = move |it: Arc<Control>, name: String| async move {
            it.set_suspended(&name, is_suspended).await
        };
        let (fleet, stack) = (&*self.fleet, &self.stack);
        fleet.insist("suspend", async || stack.about(fleet, name(0), order).await?.ok()).await;
    }

    async fn issue_token(&self) -> String {
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
        let issue =
            |it: Arc<Control>| async move { it.issue_token(&Scope::Operator, order()).await };
        self.call(issue).await.unwrap().outcome.about.id
    }

    /// As each node that runs lists them.
    async fn check_tokens(&self, ids: &[String]) {
        for machine in self.fleet.machines().filter(|&it| self.fleet.node(it).is_some()) {
            let control = self.control(machine);
            let list = async move { control.list_tokens(&Scope::Operator).await };
            let tokens = self.fleet.on(machine, |_| list).await.unwrap().unwrap();
            assert_eq!(Vec::from_iter(tokens.into_iter().map(|it| it.id)), ids);
        }
    }

    async fn revoke_token(&self, id: &str) {
        let revoke = |it: Arc<Control>| {
            let id = id.to_owned();
            async move { it.revoke_token(&Scope::Operator, &id).await }
        };
        self.call(revoke).await.unwrap();
    }

    /// Returns once the passage is recorded.
    async fn begin_passage(&self, CellId(cell): CellId) {
        let send = move |it: Arc<Control>, name: String| async move {
            it.change_cell(&name, ChangeCell { cell }).await
        };
        let (fleet, stack) = (&*self.fleet, &self.stack);
        fleet.insist("leave", async || stack.about(fleet, name(0), send).await?.ok()).await;
    }

    async fn drop_first(&self) {
        let drop =
            async |it: Arc<Control>, name: String| it.purge_database(&Scope::Operator, &name).await;
        let (fleet, stack) = (&*self.fleet, &self.stack);
        fleet.insist("drop", async || stack.about(fleet, name(0), drop).await?.ok()).await;
    }
}

#[test]
fn another_cell_becomes_the_root_once_the_first_is_forgotten_and_a_third_after_that() {
    play((9, 3), async |scene: Scene| {
        let fleet = &*scene.fleet;
        let (kept, revoked) = (scene.issue_token().await, scene.issue_token().await);
        // The first cell's terms, and so the numbers that it draws, are then the highest.
        for _ in 0..3 {
            fleet.machines_in(CellId::FIRST).into_iter().for_each(|it| fleet.crash(it));
            run::start(fleet).await;
            fleet.outside.sleep(REST).await;
        }
        scene.send_to(CellId(2)).await;
        for name in ["a", "b", "c"] {
            scene.create(name, b"first").await.unwrap();
        }
        scene.set_suspended(true).await;
        let before = scene.names().await;
        let lost = scene.lose(CellId::FIRST).await;

        let left = scene.names().await;
        let gone = before.iter().find(|it| !left.contains(it)).unwrap().clone().leak();
        let taken = left.iter().find(|it| **it != name(0)).unwrap().clone().leak();
        assert!(matches!(scene.create(taken, b"second").await, Err(Error::Refused(_))));
        let successor = scene.create(gone, b"second").await.unwrap();
        scene.check_login(&successor).await;
        scene.set_suspended(false).await;
        scene.check_rows().await;
        scene.send_to(CellId(1)).await;
        scene.revoke_token(&revoked).await;
        scene.check_tokens(std::slice::from_ref(&kept)).await;

        scene.await_expulsion(&lost).await;
        let latest = scene.start_over(&lost).await;
        assert_eq!(scene.names().await.len(), left.len() + 1);
        scene.check_login(&successor).await;
        scene.check_tokens(std::slice::from_ref(&kept)).await;

        scene.send_to(latest).await;
        scene.set_suspended(true).await;
        scene.lose(CellId(1)).await;
        scene.set_suspended(false).await;
        scene.check_rows().await;
        scene.check_login(&scene.create("last", b"first").await.unwrap()).await;
    });
}

#[test]
fn a_new_root_revives_no_token_that_only_another_cell_knew_to_be_revoked_and_founds_new_cells() {
    play((9, 3), async |scene: Scene| {
        let (fleet, token) = (&*scene.fleet, scene.issue_token().await);
        scene.send_to(CellId(2)).await;
        let heirs = fleet.machines_in(CellId(1));
        heirs.iter().for_each(|&machine| fleet.crash(machine));
        scene.revoke_token(&token).await;
        fleet.machines_in(CellId::FIRST).into_iter().for_each(|machine| fleet.crash(machine));
        heirs.iter().for_each(|&machine| fleet.start(machine));
        let lost = scene.lose(CellId::FIRST).await;
        scene.check_tokens(&[]).await;

        for &machine in &lost {
            fleet.wipe(machine);
            fleet.start(machine);
        }
        let cell_of = |machine| fleet.node(machine).unwrap().cluster.network().cell();
        let founded = async || lost.iter().map(|&it| cell_of(it)).collect::<Option<Vec<_>>>();
        let cells = fleet.insist("found a cell", founded).await;
        assert!(cells.iter().all(|&cell| cell == cells[0] && cell > CellId(2)), "{cells:?}");
        fleet.outside.sleep(REST).await;
        scene.send_to(cells[0]).await;
        scene.check_rows().await;
    });
}

/// Milliseconds. A passage ends within them, so that the cell is lost at every stage.
const PASSAGE_STEPS: [u64; 10] = [0, 5, 20, 50, 100, 200, 350, 500, 800, 1500];

/// Loses one of the two cells that many milliseconds into a passage, and says whether a replica is left.
async fn lose_a_cell_in_a_passage(
    scene: &Scene,
    [from, to, lost]: [CellId; 3],
    millis: u64,
) -> bool {
    let fleet = &*scene.fleet;
    scene.send_to(from).await;
    fleet.outside.sleep(REST).await;
    scene.begin_passage(to).await;
    fleet.outside.sleep(Duration::from_millis(millis)).await;
    scene.lose(lost).await;
    fleet.outside.sleep(REST * 5).await;
    let home = fleet.stack.partitions(0)[0];
    scene.hosted().await.contains(&home)
}

#[test]
fn a_passage_ends_in_the_cell_that_is_left_when_the_other_is_given_up() {
    let [first, other] = [CellId::FIRST, CellId(1)];
    for cells in [[first, other, other], [other, first, other], [other, first, first]] {
        for millis in PASSAGE_STEPS {
            play((6, 3), async move |scene: Scene| {
                let is_left = lose_a_cell_in_a_passage(&scene, cells, millis).await;
                if is_left {
                    scene.check_rows().await;
                    scene.split(2).await;
                }
                if !scene.list().await.is_empty() {
                    scene.drop_first().await;
                }
                assert!(scene.list().await.is_empty());
                let again = scene.create(name(0).leak(), b"again").await.unwrap();
                scene.check_login(&again).await;
            });
        }
    }
}

#[test]
fn a_database_keeps_its_cell_and_its_rows_or_is_set_aside_if_the_lost_cell_of_its_passage_returns()
{
    let [first, other] = [CellId::FIRST, CellId(1)];
    for cells in [[first, other, other], [other, first, other], [other, first, first]] {
        for millis in PASSAGE_STEPS {
            play((6, 3), async move |scene: Scene| {
                let fleet = &*scene.fleet;
                let lost = fleet.machines_in(cells[2]);
                let is_left = lose_a_cell_in_a_passage(&scene, cells, millis).await;
                let before = scene.names().await;
                scene.await_expulsion(&lost).await;
                let files = |&it: &usize| fleet.node(it).unwrap().store.files_set_aside().len();
                assert!(is_left || lost.iter().map(files).sum::<usize>() > 0);
                scene.start_over(&lost).await;
                assert_eq!(scene.names().await, before);
                if is_left {
                    fleet.insist("have one cell", || scene.stack.is_at_home(fleet, 0)).await;
                    scene.check_rows().await;
                }
            });
        }
    }
}

#[test]
fn a_database_that_a_silent_cell_takes_back_is_renamed_if_its_name_was_taken() {
    play((9, 3), async |scene: Scene| {
        let (fleet, [from, to]) = (&*scene.fleet, [1, 2].map(CellId));
        let [root, old, new] = [CellId::FIRST, from, to].map(|cell| fleet.machines_in(cell));
        scene.send_to(from).await;
        let id = scene.list().await.remove(0).id;
        fleet.outside.sleep(REST).await;
        // The name is handed on, but the passage cannot end.
        scene.begin_passage(to).await;
        fleet.crash(new[0]);
        fleet.crash(old[0]);
        fleet.wires.cut(old[1], new[1]);
        fleet.wires.cut(old[2], new[1]);
        fleet.outside.sleep(REST).await;
        old.iter().for_each(|&machine| fleet.crash(machine));
        scene.lose(to).await;
        scene.create_at(root[0], &name(0)).await;
        old.iter().for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST * 5).await;
        assert_eq!(scene.names().await, [name(0), format!("{}-{id}", name(0))]);
    });
}

#[test]
fn forgetting_the_last_node_of_a_silent_cell_is_quick_and_asks_for_nothing_more() {
    play((6, 3), async |scene: Scene| {
        let (fleet, lost) = (&*scene.fleet, scene.fleet.machines_in(CellId(1)));
        scene.send_to(CellId::FIRST).await;
        lost.iter().for_each(|&machine| fleet.crash(machine));
        fleet.outside.sleep(REST).await;
        let (asked, mut not_told) = (fleet.machines_in(CellId::FIRST)[0], Vec::new());
        for machine in lost {
            fleet.redundancy.set_forgotten(fleet.id(machine), true);
            let (control, began) = (scene.control(asked), fleet.outside.now());
            let forget = async move { control.forget(&machine.to_string(), Consent::GIVEN).await };
            not_told.push(fleet.on(asked, |_| forget).await.unwrap().unwrap().not_told.len());
            assert!(fleet.outside.now() - began < Duration::from_secs(10));
        }
        assert_eq!(not_told, [3, 3, 0]);
    });
}

#[test]
fn a_cell_that_was_back_before_it_was_given_up_stays_until_all_its_nodes_are_forgotten_again() {
    for [kept, lost] in [[CellId::FIRST, CellId(1)], [CellId(1), CellId::FIRST]] {
        play((6, 3), async move |scene: Scene| {
            let (fleet, asked) = (&*scene.fleet, scene.fleet.machines_in(kept)[0]);
            scene.send_to(kept).await;
            let lost = fleet.machines_in(lost);
            lost.iter().for_each(|&machine| fleet.crash(machine));
            fleet.outside.sleep(REST).await;
            for &machine in &lost[1..] {
                scene.forget(machine).await;
            }
            lost.iter().for_each(|&machine| fleet.start(machine));
            fleet.outside.sleep(REST * 5).await;
            lost.iter().for_each(|&machine| fleet.crash(machine));
            fleet.outside.sleep(REST).await;
            for machine in lost.clone() {
                let control = scene.control(asked);
                let list = async move { control.list_databases(&Scope::Operator).await };
                assert!(fleet.on(asked, |_| list).await.unwrap().is_err(), "it is waited for");
                scene.forget(machine).await;
            }
            assert_eq!(scene.names().await, [name(0)]);
        });
    }
}

/// Keeps back the errands that carry a database's record, but for the first, which only asks for room.
struct HeldOffers {
    service: Arc<dyn Service>,
    seen: Arc<Mutex<Vec<Bytes>>>,
}

impl Service for HeldOffers {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            const RECORD_BYTES_MIN: usize = 100;
            let name = name(0).into_bytes();
            if request.len() > RECORD_BYTES_MIN && request.windows(name.len()).any(|it| it == name)
            {
                self.seen.lock().push(request.clone());
                if self.seen.lock().len() > 1 {
                    std::future::pending::<()>().await;
                }
            }
            self.service.answer(caller, request).await
        })
    }
}

#[test]
fn an_offer_that_was_held_up_until_its_cell_was_given_up_is_refused() {
    for cells in [[1, 2], [0, 1], [1, 0]] {
        play((9, 3), async move |scene: Scene| {
            let (fleet, [from, to]) = (&*scene.fleet, cells.map(CellId));
            scene.send_to(from).await;
            fleet.outside.sleep(REST).await;
            let (lost, offer) = scene.lose_before_the_offer(from, to).await;
            let machine = fleet.machines_in(to)[0];
            let id = fleet.id(machine);
            let deliver = async move |node: Node| {
                node.cluster.network().call(id, ServiceId::Cell, offer).await
            };
            fleet.on(machine, deliver).await.unwrap().unwrap();
            assert!(scene.list().await.is_empty());
            let successor = scene.create(name(0).leak(), b"again").await.unwrap();
            scene.await_expulsion(&lost).await;
            scene.start_over(&lost).await;
            assert_eq!(scene.names().await, [name(0)]);
            scene.check_login(&successor).await;
        });
    }
}

#[test]
fn a_former_root_that_revokes_a_token_names_the_cell_of_its_heir_as_not_told() {
    for is_heir_in_reach in [false, true] {
        play((6, 3), async move |scene: Scene| {
            let (fleet, id) = (&*scene.fleet, scene.issue_token().await);
            let lost = scene.lose(CellId::FIRST).await;
            scene.set_apart(&lost, true);
            lost.iter().for_each(|&machine| fleet.start(machine));
            fleet.outside.sleep(REST).await;
            scene.set_apart(&lost, !is_heir_in_reach);
            let revoke = async move |it: Arc<Control>| it.revoke_token(&Scope::Operator, &id).await;
            assert_eq!(scene.at(lost[0], revoke).await.unwrap().cells_not_told, [1]);
        });
    }
}

#[test]
fn a_token_that_a_former_root_has_revoked_is_revoked_in_the_fleet_once_they_meet() {
    for restarts in [false, true] {
        play((6, 3), async move |scene: Scene| {
            let (fleet, heir) = (&*scene.fleet, scene.fleet.machines_in(CellId(1))[0]);
            let revoked = scene.issue_token_at(heir).await.unwrap();
            let kept = scene.issue_token_at(heir).await.unwrap();
            let (lost, id) = (scene.lose(CellId::FIRST).await, revoked.about.id.clone());
            scene.set_apart(&lost, true);
            lost.iter().for_each(|&machine| fleet.start(machine));
            fleet.outside.sleep(REST).await;
            let revoke = async move |it: Arc<Control>| it.revoke_token(&Scope::Operator, &id).await;
            scene.at(lost[0], revoke).await.unwrap();
            if restarts {
                lost.iter().for_each(|&machine| fleet.crash(machine));
            }
            scene.set_apart(&lost, false);
            scene.await_expulsion(&lost[..1]).await;
            assert_eq!(scene.obeys(heir, &revoked).await, Ok(false));
            assert_eq!(scene.obeys(heir, &kept).await, Ok(true));
        });
    }
}

#[test]
fn a_drain_denies_no_node_that_is_back_and_has_yet_to_be_listed() {
    play((8, 4), async |scene: Scene| {
        let fleet = &*scene.fleet;
        let [first, second] = [0, 1].map(|cell| fleet.machines_in(CellId(cell)));
        let (back, id) = (second[3], fleet.id(second[3]));
        for asked in [first[0], second[0]] {
            fleet.crash(back);
            fleet.outside.sleep(REST).await;
            fleet.redundancy.set_forgotten(id, true);
            let forget = move |it: Arc<Control>| async move {
                it.forget(&back.to_string(), Consent::WITHHELD).await
            };
            scene.call(forget).await.unwrap();
            fleet.outside.sleep(REST * 3).await;
            fleet.start(back);
            let is_linked =
                |&it: &usize| fleet.node(it).unwrap().cluster.network().linked_ids().contains(&id);
            while !second.iter().all(is_linked) {
                fleet.outside.sleep(Duration::from_millis(1)).await;
            }
            let undrain =
                async move |it: Arc<Control>| it.set_draining(&back.to_string(), false).await;
            let answer = scene.at(asked, undrain).await;
            assert!(matches!(answer, Ok(()) | Err(Error::Unavailable(_))), "{answer:?}");
            fleet.outside.sleep(REST).await;
            assert_eq!(scene.at(asked, undrain).await, Ok(()));
        }
        let unknown = scene.at(first[0], async |it| it.set_draining("99", true).await).await;
        assert!(matches!(unknown, Err(Error::NotFound(_))), "{unknown:?}");
    });
}

impl Scene {
    async fn at<T: Send + 'static, F: Future<Output = T> + 'static>(
        &self,
        machine: usize,
        call: impl FnOnce(Arc<Control>) -> F,
    ) -> T {
        let control = self.control(machine);
        self.fleet.on(machine, |_| call(control)).await.unwrap()
    }

    async fn issue_token_at(&self, machine: usize) -> Result<IssuedToken, Error> {
        let order =
            IssueToken { customer: None, operator: true, read_only: false, label: "".into() };
        self.at(machine, async |it| it.issue_token(&Scope::Operator, order).await)
            .await
            .map(|it| it.outcome)
    }

    /// As the API decides before it carries out a call.
    async fn obeys(&self, machine: usize, token: &IssuedToken) -> Result<bool, Error> {
        let token = token.token.clone();
        let check = async move |it: Arc<Control>| match it.recognize(&token) {
            Some(bearer) => it.is_still_valid(&bearer, REST).await,
            None => Ok(false),
        };
        self.at(machine, check).await
    }

    /// Cuts the wires between `some` machines and all the others, or mends them.
    fn set_apart(&self, some: &[usize], is_apart: bool) {
        for other in self.fleet.machines().filter(|it| !some.contains(it)) {
            for (from, to) in some.iter().flat_map(|&it| [(it, other), (other, it)]) {
                if is_apart {
                    self.fleet.wires.cut(from, to)
                } else {
                    self.fleet.wires.mend(from, to)
                }
            }
        }
    }

    /// The `absent` machines miss that the `lost` ones are forgotten, and a token revoked. Then they meet only each other.
    async fn check_revocation_missed_by(&self, absent: &[usize], lost: &[usize], is_down: bool) {
        let fleet = &*self.fleet;
        let heir = fleet.machines().find(|it| !absent.contains(it)).unwrap();
        let kept = self.issue_token_at(heir).await.unwrap();
        let revoked = self.issue_token_at(heir).await.unwrap();
        fleet.outside.sleep(REST).await;
        self.set_apart(absent, true);
        lost.iter().filter(|_| is_down).for_each(|&machine| fleet.crash(machine));
        fleet.outside.sleep(REST).await;
        for machine in lost.iter().copied() {
            fleet.redundancy.set_forgotten(fleet.id(machine), true);
            // A cell cannot be given up while the root is silent. The root's heir gives up all that are forgotten.
            _ = self
                .at(heir, async move |it| it.forget(&machine.to_string(), Consent::GIVEN).await)
                .await;
        }
        let id = revoked.about.id.clone();
        self.at(heir, async move |it| it.revoke_token(&Scope::Operator, &id).await).await.unwrap();
        assert_eq!(self.obeys(heir, &kept).await, Ok(true));
        lost.iter().filter(|_| is_down).for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST).await;
        for &machine in absent {
            assert_ne!(self.obeys(machine, &revoked).await, Ok(true), "at {machine}");
        }

        self.set_apart(absent, false);
        self.await_expulsion(lost).await;
        for &machine in lost {
            assert_ne!(self.obeys(machine, &revoked).await, Ok(true), "at {machine}");
        }
        self.start_over(lost).await;
        for machine in fleet.machines() {
            assert_eq!(self.obeys(machine, &kept).await, Ok(true));
            assert_eq!(self.obeys(machine, &revoked).await, Ok(false));
        }
    }
}

#[test]
fn a_revoked_token_changes_nothing_in_two_cells_that_were_forgotten_together() {
    for (other, is_down) in [(1, true), (1, false), (2, true), (2, false)] {
        play((9, 3), async move |scene: Scene| {
            let lost = [other, 0].map(|cell| scene.fleet.machines_in(CellId(cell))).concat();
            scene.check_revocation_missed_by(&lost, &lost, is_down).await;
        });
    }
}

#[test]
fn a_revoked_token_changes_nothing_at_a_former_root_that_reaches_only_a_node_that_missed_its_heir()
{
    for is_down in [true, false] {
        play((6, 3), async move |scene: Scene| {
            let [lost, heirs] = [0, 1].map(|cell| scene.fleet.machines_in(CellId(cell)));
            let absent = [&lost[..], &heirs[..1]].concat();
            scene.check_revocation_missed_by(&absent, &lost, is_down).await;
        });
    }
}

#[test]
fn an_issued_token_waits_while_a_cells_directory_is_down_and_works_once_that_is_forgotten() {
    play((9, 3), async |scene: Scene| {
        let fleet = &*scene.fleet;
        let [root, second, third] = [0, 1, 2].map(|cell| fleet.machines_in(CellId(cell)));
        let token = scene.issue_token_at(root[0]).await.unwrap();
        [root[2], second[2], third[2]].into_iter().for_each(|machine| fleet.crash(machine));
        fleet.outside.sleep(REST).await;
        for machine in [root[0], second[0], third[0]] {
            assert_eq!(scene.obeys(machine, &token).await, Ok(true));
        }

        third[..2].iter().for_each(|&machine| fleet.crash(machine));
        for machine in [root[0], second[0]] {
            let refusal = scene.obeys(machine, &token).await.unwrap_err();
            assert!(refusal.to_string().contains("cell 2 does not answer"), "{refusal}");
        }
        for &machine in &third {
            scene.forget(machine).await;
        }
        for machine in [root[0], second[0]] {
            assert_eq!(scene.obeys(machine, &token).await, Ok(true));
        }
    });
}

#[test]
fn a_former_root_that_reaches_no_other_cell_obeys_no_issued_token_and_acknowledges_no_change() {
    for (absence, heirs_left) in
        ["down", "paused", "cut off"].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        play((6, 3), async move |scene: Scene| {
            let fleet = &*scene.fleet;
            let [former, heirs] = [CellId::FIRST, CellId(1)].map(|cell| fleet.machines_in(cell));
            scene.send_to(CellId::FIRST).await;
            let kept = scene.issue_token_at(former[0]).await.unwrap();
            let revoked = scene.issue_token_at(former[0]).await.unwrap();
            fleet.outside.sleep(REST).await;
            let set_paused = |it, is_paused| fleet.node(it).unwrap().process.set_paused(is_paused);
            for &machine in &former {
                match absence {
                    "down" => fleet.crash(machine),
                    "paused" => set_paused(machine, true),
                    _ => heirs.iter().for_each(|&heir| {
                        fleet.wires.cut(machine, heir);
                        fleet.wires.cut(heir, machine);
                    }),
                }
            }
            fleet.outside.sleep(REST).await;
            for machine in former.clone() {
                fleet.redundancy.set_forgotten(fleet.id(machine), true);
                scene
                    .at(heirs[0], async move |it| {
                        it.forget(&machine.to_string(), Consent::GIVEN).await
                    })
                    .await
                    .unwrap();
            }
            let id = revoked.about.id.clone();
            scene
                .at(heirs[0], async move |it| it.revoke_token(&Scope::Operator, &id).await)
                .await
                .unwrap();
            heirs[heirs_left..].iter().for_each(|&machine| fleet.crash(machine));
            for &machine in &former {
                match absence {
                    "down" => fleet.start(machine),
                    "paused" => set_paused(machine, false),
                    _ => heirs.iter().for_each(|&heir| {
                        fleet.wires.mend(machine, heir);
                        fleet.wires.mend(heir, machine);
                    }),
                }
            }
            for &machine in &former {
                assert_ne!(scene.obeys(machine, &revoked).await, Ok(true), "it was {absence}");
                assert!(scene.issue_token_at(machine).await.is_err(), "it was {absence}");
                let suspend = async |it: Arc<Control>| it.set_suspended(&name(0), true).await;
                assert!(scene.at(machine, suspend).await.is_err(), "it was {absence}");
            }

            heirs.iter().for_each(|&machine| fleet.start(machine));
            scene.await_expulsion(&former).await;
            for &machine in &former {
                assert!(!fleet.node(machine).unwrap().store.files_set_aside().is_empty());
            }
            scene.start_over(&former).await;
            for machine in fleet.machines() {
                assert_eq!(scene.obeys(machine, &kept).await, Ok(true));
                assert_eq!(scene.obeys(machine, &revoked).await, Ok(false));
            }
        });
    }
}

#[test]
fn a_root_issues_tokens_while_any_node_of_another_cell_answers_and_once_all_are_forgotten() {
    play((9, 3), async |scene: Scene| {
        let fleet = &*scene.fleet;
        let [root, second, third] = [0, 1, 2].map(|cell| fleet.machines_in(CellId(cell)));
        let token = scene.issue_token_at(root[0]).await.unwrap();
        second.iter().chain(&third[1..]).chain(&root).for_each(|&machine| fleet.crash(machine));
        root.iter().for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST).await;
        assert!(scene.obeys(root[0], &token).await.is_err());
        scene.issue_token_at(root[0]).await.unwrap();

        fleet.crash(third[0]);
        let refusal = scene.obeys(root[0], &token).await.unwrap_err();
        assert!(refusal.to_string().contains("`rookery fleet forget`"), "{refusal}");
        let refusal = scene.issue_token_at(root[0]).await.unwrap_err();
        assert!(refusal.to_string().contains("`rookery fleet forget`"), "{refusal}");
        for &machine in second.iter().chain(&third) {
            scene.forget(machine).await;
        }
        assert_eq!(scene.obeys(root[0], &token).await, Ok(true));
        scene.issue_token_at(root[0]).await.unwrap();
    });
}

impl Scene {
    /// Loses `from` once it has given the database up, and before `to` has read the offer, which is returned.
    async fn lose_before_the_offer(&self, from: CellId, to: CellId) -> (Vec<usize>, Bytes) {
        let (fleet, seen) = (&*self.fleet, Arc::new(Mutex::new(Vec::new())));
        let (machines, lost) = (fleet.machines_in(to), fleet.machines_in(from));
        for &machine in &machines {
            let hold = |service| Arc::new(HeldOffers { service, seen: seen.clone() }) as _;
            fleet.wires.wrap_service(machine, ServiceId::Cell, hold);
        }
        self.begin_passage(to).await;
        fleet.outside.sleep(REST).await;
        let offer = seen.lock().get(1).expect("an offer was held").clone();
        lost.iter().chain(&machines).for_each(|&machine| fleet.crash(machine));
        machines.iter().for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST).await;
        for &machine in &lost {
            self.forget(machine).await;
        }
        (lost, offer)
    }
}

/// Loses both cells of a passage, before the offer is read or else that many milliseconds into it.
/// Returns their machines once the third cell has given both up.
async fn lose_both_cells(scene: &Scene, cells: [u16; 2], millis: Option<u64>) -> [Vec<usize>; 2] {
    let (fleet, [from, to]) = (&*scene.fleet, cells.map(CellId));
    let (lost, seen) = ([from, to].map(|it| fleet.machines_in(it)), Arc::new(Mutex::default()));
    scene.send_to(from).await;
    fleet.outside.sleep(REST).await;
    for &machine in lost[1].iter().filter(|_| millis.is_none()) {
        let hold = |service| Arc::new(HeldOffers { service, seen: Arc::clone(&seen) }) as _;
        fleet.wires.wrap_service(machine, ServiceId::Cell, hold);
    }
    scene.begin_passage(to).await;
    fleet.outside.sleep(millis.map_or(REST, Duration::from_millis)).await;
    let all = lost.concat();
    all.iter().for_each(|&machine| fleet.crash(machine));
    all.iter().for_each(|&machine| fleet.redundancy.set_forgotten(fleet.id(machine), true));
    fleet.outside.sleep(REST).await;
    let asked = fleet.machines().find(|it| !all.contains(it)).unwrap();
    // Neither of a root and another cell is given up until both are forgotten, and then their nodes are unknown.
    for machine in all.repeat(2) {
        _ = scene
            .at(asked, async move |it| it.forget(&machine.to_string(), Consent::GIVEN).await)
            .await;
    }
    assert!(scene.list().await.is_empty());
    lost
}

#[test]
fn two_lost_cells_of_one_passage_that_return_at_once_both_stay_out() {
    for (seed, cells) in (0..).zip([[1, 2], [1, 0], [0, 1]]) {
        for millis in [None, Some(20), Some(200), Some(500)] {
            play_seed(seed, (9, 3), async move |scene: Scene| {
                let lost = lose_both_cells(&scene, cells, millis).await.concat();
                let successor = scene.create(name(0).leak(), b"again").await.unwrap();
                scene.await_expulsion(&lost).await;
                let files =
                    |&it: &usize| scene.fleet.node(it).unwrap().store.files_set_aside().len();
                assert!(lost.iter().map(files).sum::<usize>() >= 2);
                scene.start_over(&lost).await;
                assert_eq!(scene.names().await, [name(0)]);
                scene.check_login(&successor).await;
            });
        }
    }
}
