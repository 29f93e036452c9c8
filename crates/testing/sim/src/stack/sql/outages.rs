//! Stories of two cells: what one does while the other is down, and what must not carry over between them.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Zones;
use rookery_control::api::{
    BackupSchedule, ChangeCell, Cut, IssueToken, OrderBackup, RestoreDatabase, RetirePolicy,
    SetQuota, SplitDatabase,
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

    async fn at<T: Send + 'static, F: Future<Output = T> + 'static>(
        &self,
        machine: usize,
        call: impl FnOnce(Arc<Control>) -> F,
    ) -> T {
        let control = self.stack.listing.nodes.lock()[&machine].control.clone();
        self.fleet.on(machine, |_| call(control)).await.unwrap()
    }

    async fn rest(&self, seconds: u64) {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
    }
}

fn play<F: Future<Output = ()> + 'static>(story: impl Fn(TwoCells) -> F) {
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

/// Its own mirror cannot tell such a gateway of the suspension. Only the tenant's cell can.
#[test]
fn a_suspension_stops_a_statement_in_a_cell_whose_directory_is_down() {
    play(async |it| {
        let (fleet, machines) = (&*it.fleet, it.fleet.machines_in(CELLS[1]));
        let stream = it.stack.listing.dial(fleet, machines[0]).unwrap();
        let credentials = it.stack.listing.credentials(0);
        let (client, traffic) = credentials.connect_raw(stream, NoTls).await.unwrap();
        fleet.outside.spawn(async { _ = traffic.await });
        machines[1..].iter().for_each(|&machine| fleet.crash(machine));
        it.rest(3).await;
        let suspend = async {
            it.rest(1).await;
            let order = |it: Arc<Control>| async move { it.set_suspended(&name(0), true).await };
            it.at(fleet.machines_in(CELLS[0])[0], order).await.unwrap();
        };
        let late = client.batch_execute("INSERT INTO beat SELECT 1 FROM pg_sleep(60)");
        let began = fleet.outside.now();
        let (outcome, ()) = futures::join!(late, suspend);
        assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::ADMIN_SHUTDOWN));
        let took = fleet.outside.now() - began;
        assert!(took < Duration::from_secs(20), "it ran for {took:?}, until its leader refused it");
        run::start(&it.fleet).await;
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
            let schedule = BackupSchedule {
                to: Some("/vault".into()),
                every_seconds: Some(0),
                ..Default::default()
            };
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

#[test]
fn a_suspension_reaches_the_nodes_of_a_cell_whose_directory_is_down() {
    play(async |it| {
        let (fleet, listing) = (&*it.fleet, &it.stack.listing);
        let [root, far] = CELLS.map(|cell| fleet.machines_in(cell));
        let log_in = async || listing.log_in(fleet, &listing.credentials(0), far[0]).await;
        far[1..].iter().for_each(|&machine| fleet.crash(machine));
        it.rest(5).await;
        let session = log_in().await.unwrap();
        session.batch_execute("TABLE beat").await.unwrap();
        it.at(root[0], async |it| it.set_suspended(&name(0), true).await).await.unwrap();
        it.rest(3).await;
        assert!(session.batch_execute("TABLE beat").await.is_err());
        let refusal = log_in().await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));

        it.at(root[0], async |it| it.set_suspended(&name(0), false).await).await.unwrap();
        log_in().await.unwrap().batch_execute("TABLE beat").await.unwrap();
    });
}

#[test]
fn a_change_for_the_whole_fleet_names_the_cells_that_have_yet_to_hear() {
    play(async |it| {
        let [root, far] = CELLS.map(|cell| it.fleet.machines_in(cell));
        let change_all = || {
            it.at(root[0], async |it: Arc<Control>| {
                let (operator, name) = (&Scope::Operator, &name(0));
                let order = IssueToken { operator: true, ..IssueToken::default() };
                let issued = it.issue_token(operator, order).await.unwrap();
                let policy = it.set_retire_policy(operator, name, RetirePolicy::Off).await;
                [
                    it.revoke_token(operator, &issued.about.id).await.unwrap().cells_not_told,
                    issued.cells_not_told,
                    policy.unwrap().cells_not_told,
                    it.set_suspended(name, true).await.unwrap().cells_not_told,
                    it.set_suspended(name, false).await.unwrap().cells_not_told,
                ]
            })
        };
        assert_eq!(change_all().await, [[0; 0]; 5]);
        far[1..].iter().for_each(|&machine| it.fleet.crash(machine));
        it.rest(5).await;
        assert_eq!(change_all().await, [[1]; 5]);
        run::start(&it.fleet).await;
        it.rest(10).await;
        assert_eq!(change_all().await, [[0; 0]; 5]);
    });
}

#[test]
fn a_node_that_is_cut_off_keeps_no_client_of_another_cell_waiting() {
    play(async |it| {
        let (fleet, listing) = (&*it.fleet, &it.stack.listing);
        let machine = fleet.machines_in(CELLS[1])[0];
        let log_in = async || listing.log_in(fleet, &listing.credentials(0), machine).await;
        let session = log_in().await.unwrap();
        session.batch_execute("TABLE beat").await.unwrap();
        for other in fleet.machines().filter(|&other| other != machine) {
            fleet.wires.cut(machine, other);
            fleet.wires.cut(other, machine);
        }
        it.rest(5).await;
        let began = fleet.outside.now();
        let refusal = session.batch_execute("TABLE beat").await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
        assert!(fleet.outside.now() - began < Duration::from_secs(1));
        assert_eq!(log_in().await.unwrap_err().code(), Some(&SqlState::CANNOT_CONNECT_NOW));
        assert!(fleet.outside.now() - began < Duration::from_secs(2));
    });
}

#[test]
fn a_call_that_fails_for_want_of_a_cell_changes_nothing() {
    play(async |it| {
        let root = it.fleet.machines_in(CellId::FIRST)[0];
        let change_all = |count: u32| {
            it.at(root, async move |it: Arc<Control>| {
                let (to, customer) = (Some("/vault".into()), Some("acme".into()));
                let schedule =
                    BackupSchedule { to, every_seconds: Some(0), keep: Some(count), adopted: None };
                let quota = SetQuota {
                    customer,
                    databases: None,
                    size_bytes: None,
                    tps: Some(count.into()),
                };
                let schedule = it.schedule_backups(schedule).await.is_ok();
                [
                    schedule,
                    it.set_quota(quota).await.is_ok(),
                    it.autopilot(Some(count == 1)).await.is_ok(),
                ]
            })
        };
        assert_eq!(change_all(5).await, [true; 3]);
        it.crash(CELLS[1]);
        assert_eq!(change_all(1).await, [false; 3]);
        run::start(&it.fleet).await;
        it.rest(10).await;
        let state = it.at(root, async |it: Arc<Control>| {
            let backups = it.schedule_backups(BackupSchedule::default()).await.unwrap();
            let quota = it.show_quota(&Scope::Operator, Some("acme".into())).await.unwrap();
            (backups.schedule.keep, quota.limit.tps, it.autopilot(None).await.unwrap().on)
        });
        assert_eq!(state.await, (Some(5), 5, false));
    });
}

#[test]
fn no_node_of_a_cell_that_does_not_answer_is_said_to_be_empty() {
    play(async |it| {
        it.crash(CELLS[1]);
        let root = it.fleet.machines_in(CellId::FIRST)[0];
        let status = it.at(root, async |it| it.fleet_status().await).await;
        let far = Vec::from_iter(status.nodes.iter().filter(|node| node.cell == Some(CELLS[1].0)));
        assert!(!far.is_empty() && far.iter().all(|node| !node.is_empty));
        assert!(status.cells_not_heard == [CELLS[1].0] && status.nodes_in_use >= far.len() + 3);
    });
}

/// `fleet drain` would take such a status for proof that its drain was undone.
#[test]
fn a_status_from_a_mirror_that_has_missed_a_drain_says_that_its_cell_was_not_heard() {
    play(async |it| {
        let (root, machines) =
            (it.fleet.machines_in(CellId::FIRST)[0], it.fleet.machines_in(CELLS[1]));
        let (laggard, others) = (machines[0], &machines[1..]);
        let id = it.at(laggard, async |it| it.node_status().await).await.id;
        for &other in others {
            it.fleet.wires.cut(laggard, other);
            it.fleet.wires.cut(other, laggard);
        }
        it.rest(5).await;
        let node = id.to_string();
        it.at(others[0], async move |it| it.set_draining(&node, true).await).await.unwrap();
        let hear = async |asked| {
            let status = it.at(asked, async |it| it.fleet_status().await).await;
            let node = status.nodes.into_iter().find(|node| node.id == id).unwrap();
            (node.answers, node.draining, status.cells_not_heard)
        };
        assert_eq!(hear(others[0]).await, (false, true, vec![]));
        others.iter().for_each(|&other| it.fleet.crash(other));
        it.rest(5).await;
        for asked in [root, laggard] {
            assert_eq!(hear(asked).await, (true, false, vec![CELLS[1].0]));
        }
    });
}
