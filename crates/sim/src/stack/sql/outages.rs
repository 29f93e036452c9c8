//! Stories of two cells: what one does while the other is down, and what must not carry over between them.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Zones;
use rookery_control::api::{
    BackupSchedule, ChangeCell, Cut, OrderBackup, RestoreDatabase, SplitDatabase,
};
use rookery_control::{Control, Scope, directory_of};
use rookery_layout::PartitionId;
use rookery_runtime::CellId;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Config, NoTls};

use super::{SqlSession, SqlStack, name, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Operator, Session};
use crate::world::{Process, World};

const CELL_NODES: usize = 4;
/// So that each cell has a node to spare, though the first may take more than its share.
const MACHINES: usize = 9;
const CELLS: [CellId; 2] = [CellId::FIRST, CellId(1)];

/// Tenant `n` lies in cell `n`, and has an empty table `beat`.
struct TwoCells {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl TwoCells {
    async fn found(&self) {
        run::start(&self.fleet).await;
        self.fleet.stack.found(&self.fleet).await;
        for (tenant, cell) in CELLS.into_iter().enumerate() {
            self.send(tenant, cell).await;
            self.session(tenant).run_script("CREATE TABLE beat (n integer)").await.unwrap();
        }
    }

    fn session(&self, tenant: usize) -> SqlSession {
        SqlSession::new(&self.fleet, &self.stack.listing, tenant)
    }

    async fn send(&self, tenant: usize, CellId(cell): CellId) {
        let send = |it: Arc<Control>, name: String| async move {
            it.change_cell(&name, ChangeCell { cell }).await
        };
        let order = || async { self.stack.about(&self.fleet, name(tenant), send).await?.ok() };
        self.fleet.insist("order a passage", order).await;
        self.fleet.insist("arrive", || self.stack.is_at_home(&self.fleet, tenant)).await;
        self.fleet.insist("settle", || self.stack.settled(&self.fleet, tenant)).await;
    }

    async fn split(&self, tenant: usize, partitions: usize) {
        let split = |it: Arc<Control>, name: String| async move {
            it.split_database(&name, SplitDatabase { partitions, by: Cut::Hash }).await
        };
        let order = || async { self.stack.about(&self.fleet, name(tenant), split).await?.ok() };
        self.fleet.insist("order a split", order).await;
        let settled = self.fleet.insist("split", || self.stack.settled(&self.fleet, tenant)).await;
        assert_eq!(settled.len(), partitions);
    }

    fn crash(&self, cell: CellId) {
        self.fleet.machines_in(cell).into_iter().for_each(|machine| self.fleet.crash(machine));
    }

    /// Commits on a new connection, at the first try.
    async fn commit_through(&self, tenant: usize, machine: usize) {
        self.stack.listing.pool.lock().clear();
        let mut session = self.session(tenant);
        session.enter_by(machine);
        session.run_script("INSERT INTO beat VALUES (1)").await.unwrap();
    }

    async fn rest(&self, seconds: u64) {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
    }
}

fn play<F: Future<Output = ()> + Send + 'static>(story: impl Fn(TwoCells) -> F) {
    let (world, stack) = (World::new(0), SqlStack::new(CELLS.len(), CELL_NODES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let cells = TwoCells { fleet: fleet.clone(), stack: stack.clone() };
    world.block_on(&outside, async move { cells.found().await });
    world.block_on(&outside, story(TwoCells { fleet: fleet.clone(), stack }));
    run::end(&fleet);
}

/// The cell that is left even loses power meanwhile, so that it has only its own disks to go by.
#[test]
fn with_all_of_one_cell_down_the_other_cells_tenants_go_on() {
    play(async |it| {
        for (tenant, spared, lost) in [(0, CELLS[0], CELLS[1]), (1, CELLS[1], CELLS[0])] {
            let machines = it.fleet.machines_in(spared);
            it.crash(lost);
            for second in 0..40 {
                if second == 20 {
                    it.crash(spared);
                    machines.iter().for_each(|&machine| it.fleet.start(machine));
                    it.rest(3).await;
                }
                it.commit_through(tenant, machines[second % machines.len()]).await;
                it.rest(1).await;
            }
            run::start(&it.fleet).await;
            let count = || async { it.session(tenant).count("beat").await };
            assert_eq!(it.fleet.insist("count the commits", count).await, 40);
        }
    });
}

#[test]
fn with_the_root_down_another_cell_repairs_and_packs() {
    play(async |it| {
        let (fleet, home) = (&*it.fleet, it.fleet.stack.partitions(1)[0]);
        let machines = fleet.machines_in(CELLS[1]);
        assert!(machines.len() >= CELL_NODES);
        let holders = async |partition| {
            let voters = voters_of(fleet, partition).await?;
            let holders = voters.into_iter().map(|voter| fleet.machine_of(voter));
            holders.collect::<Option<Vec<usize>>>().filter(|holders| holders.len() == 3)
        };
        let lost = fleet.insist("find the replicas", || holders(home)).await[1];
        let door = *machines.iter().find(|&&machine| machine != lost).unwrap();
        let holders_at_work = async || {
            let mut session = it.session(1);
            session.enter_by(door);
            session.run_script("INSERT INTO beat VALUES (1)").await.ok()?;
            holders(home).await
        };
        it.crash(CellId::FIRST);

        fleet.wipe(lost);
        fleet.start(lost);
        fleet.insist("repair the directory", || holders(directory_of(CELLS[1]))).await;
        let short = fleet.insist("repair the tenant", holders_at_work).await[0];

        it.stack.squeeze(short, true);
        let relief = async || holders_at_work().await.filter(|holders| !holders.contains(&short));
        fleet.insist("relieve a node that is short of room", relief).await;
    });
}

/// Its home ignores an order whose number is not above the last, and the first cell's terms are higher.
#[test]
fn a_tenant_that_has_changed_cells_can_be_split_again() {
    play(async |it| {
        for _ in 0..3 {
            it.crash(CellId::FIRST);
            run::start(&it.fleet).await;
            it.rest(3).await;
        }
        it.split(0, 2).await;
        it.send(0, CELLS[1]).await;
        it.split(0, 3).await;
    });
}

/// As if the nodes had founded another cell, and then settled in this one.
#[test]
fn a_directory_disowns_strange_partitions_but_not_another_cells_directory() {
    play(async |it| {
        let (directory, orphan) = (directory_of(CellId(7)), PartitionId(999));
        let machines = it.fleet.machines_in(CELLS[1]);
        let voters = [0, 1, 2].map(|at| it.fleet.id(machines[at]));
        let zones = Zones { of: it.fleet.redundancy.zones(), ..Zones::default() };
        let created = it.fleet.on(machines[0], |node| async move {
            node.cluster.create(directory, &voters, &zones, Duration::from_secs(1)).await.unwrap();
            _ = node.cluster.create(orphan, &voters, &zones, Duration::from_secs(1)).await;
        });
        created.await.unwrap();
        it.rest(40).await;
        let hosted = it.fleet.hosted(machines[0]).await.unwrap();
        assert!(hosted.contains(&directory) && !hosted.contains(&orphan), "{hosted:?}");
    });
}

/// The nodes of its cell that are cut off have last heard that it was being restored.
#[test]
fn a_mirror_that_is_behind_does_not_deny_a_database_that_has_been_restored() {
    play(async |it| {
        let (fleet, listing) = (&*it.fleet, &it.stack.listing);
        let control = |machine| listing.nodes.lock()[&machine].control.clone();
        let (leader, _) = fleet.leader_of(PartitionId::ROOT).unwrap();
        let (operator, env) = (control(leader), fleet.outside.clone());
        let restoring = fleet.on(leader, |_| async move {
            let schedule =
                BackupSchedule { to: Some("/vault".into()), every_seconds: Some(0), keep: None };
            operator.schedule_backups(schedule).await.unwrap();
            operator.back_up(&Scope::Operator, &name(0), OrderBackup::default()).await.unwrap();
            env.sleep(Duration::from_secs(3)).await;
            let order = RestoreDatabase {
                name: "copy".into(),
                from: name(0),
                size_bytes: None,
                tps: None,
                customer: None,
            };
            operator.restore_database(&Scope::Operator, order, None).await.unwrap().url
        });
        let credentials: Config = restoring.await.unwrap().parse().unwrap();
        let speed = *listing.files.speed.lock();
        listing.files.speed.lock().reads_ms = &[];
        it.rest(1).await;
        let laggard =
            fleet.machines_in(fleet.cells()[0]).into_iter().find(|&it| it != leader).unwrap();
        fleet
            .machines()
            .filter(|&other| other != laggard)
            .for_each(|other| fleet.wires.cut(other, laggard));
        it.rest(2).await;
        *listing.files.speed.lock() = speed;
        let connect = async |machine| {
            credentials.connect_raw(listing.dial(fleet, machine).unwrap(), NoTls).await.map(drop)
        };
        fleet.insist("restore it", || async { connect(leader).await.ok() }).await;
        let refusal = connect(laggard).await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    });
}
