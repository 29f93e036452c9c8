//! Databases that are dropped, kept for a day, and brought back or purged.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, header};
use rookery_control::api::{
    ChangeCell, CreateDatabase, Cut, Database, DroppedDatabase, IssueToken, ResizeDatabase,
    SetQuota, SplitDatabase,
};
use rookery_control::{Control, Error, Scope, directory_of, http};
use rookery_layout::PartitionId;
use rookery_runtime::CellId;
use rookery_storage::{Room, Store};
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;
use tower::ServiceExt;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Operator;
use crate::world::{Process, Wires, World};

const HOUR: Duration = Duration::from_secs(3600);
const ROWS: u64 = 500;

struct Scene {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

fn ann() -> Scope {
    Scope::Customer("ann".into())
}

impl Scene {
    /// Until it is answered with something that no retry would cure.
    async fn call<T, F>(&self, call: impl Fn(Arc<Control>) -> F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + 'static,
    {
        let is_final = |it: &Result<T, Error>| {
            !matches!(it, Err(Error::Unavailable(_) | Error::Abandoned(_) | Error::Moved(_)))
        };
        let attempt = async || self.stack.control(&self.fleet, &call).await.filter(is_final);
        self.fleet.insist("have a call answered", attempt).await
    }

    async fn create(&self, scope: Scope, name: &str) -> Result<String, Error> {
        let order =
            CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let create = |it: Arc<Control>| {
            let (scope, order) = (scope.clone(), order.clone());
            async move { it.create_database(&scope, order, None).await }
        };
        self.call(create).await.map(|it| it.database.id)
    }

    async fn drop(&self, name: &str) {
        let drop =
            async |it: Arc<Control>, name: String| it.drop_database(&Scope::Operator, &name).await;
        let attempt = async || self.stack.about(&self.fleet, name.into(), drop).await?.ok();
        self.fleet.insist("drop", attempt).await;
    }

    async fn undrop(&self, scope: Scope, name: &str) -> Result<Database, Error> {
        self.call(|it| {
            let (scope, name) = (scope.clone(), name.to_owned());
            async move { it.undrop_database(&scope, &name).await }
        })
        .await
    }

    async fn resize(&self, scope: Scope, name: &str, size_bytes: u64) -> Result<Database, Error> {
        let order = ResizeDatabase { size_bytes: Some(size_bytes), tps: None };
        self.call(|it| {
            let (scope, name) = (scope.clone(), name.to_owned());
            async move { it.resize_database(&scope, &name, order).await }
        })
        .await
    }

    async fn dropped(&self) -> Vec<DroppedDatabase> {
        self.call(async |it| it.list_dropped(&Scope::Operator, None).await).await.unwrap()
    }

    async fn listed(&self) -> Vec<String> {
        let all = self.call(async |it| it.list_databases(&Scope::Operator).await).await;
        all.unwrap().into_iter().map(|it| it.name).collect()
    }

    async fn order_split(&self) {
        let order = || SplitDatabase { partitions: 3, by: Cut::Hash };
        self.call(move |it| async move { it.split_database(&name(0), order()).await })
            .await
            .unwrap();
    }

    async fn await_rest(&self) -> Vec<PartitionId> {
        let shown = self.fleet.insist("end all moves", || self.stack.settled(&self.fleet, 0)).await;
        shown.iter().map(|it| PartitionId(it.id)).collect()
    }

    async fn assert_whole(&self) {
        let mut session = SqlSession::new(&self.fleet, &self.stack.listing, 0);
        let mut count = None;
        for _ in 0..100 {
            count = count.or(session.count("kept").await);
        }
        assert_eq!(count, Some(ROWS));
    }

    async fn assert_no_login(&self, database: &str) {
        for machine in self.fleet.machines() {
            let mut login = self.stack.listing.credentials(0);
            let stream = self.stack.listing.dial(&self.fleet, machine).unwrap();
            let refusal = login.dbname(database).connect_raw(stream, NoTls).await.err().unwrap();
            assert_eq!(refusal.code(), Some(&SqlState::INVALID_CATALOG_NAME), "{refusal:?}");
        }
    }

    async fn restart_all(&self) {
        self.fleet.machines().for_each(|machine| self.fleet.crash(machine));
        self.fleet.machines().for_each(|machine| self.fleet.start(machine));
        self.fleet.insist("have all up", || self.stack.check_all_up(&self.fleet)).await;
    }

    async fn holders(&self, partition: PartitionId) -> Vec<usize> {
        let mut holders = Vec::new();
        for machine in self.fleet.machines() {
            let hosted = self.fleet.hosted(machine).await.unwrap();
            if hosted.contains(&partition) || self.fleet.stored(machine).contains(&partition) {
                holders.push(machine);
            }
        }
        holders
    }

    async fn await_erasure(&self, partitions: &[PartitionId]) {
        for &partition in partitions {
            let is_erased = async || self.holders(partition).await.is_empty().then_some(());
            self.fleet.insist("erase every replica", is_erased).await;
        }
    }

    async fn hours_billed(&self) -> f64 {
        let report = self.call(async |it| it.all_usage(None).await).await.unwrap();
        let usage = report.databases.into_iter().find(|it| it.name == name(0)).unwrap().usage;
        usage.tps_hours
    }
}

fn play<F: Future<Output = ()> + 'static>(
    seed: u64,
    (machines, cell_nodes): (usize, usize),
    story: impl FnOnce(Scene) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, cell_nodes));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
    let scene = Scene { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        let Scene { fleet, stack } = &scene;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        scene.call(async |it| it.autopilot(Some(false)).await).await.unwrap();
        let fill = format!(
            "CREATE TABLE kept (n int PRIMARY KEY); INSERT INTO kept SELECT generate_series(1, {ROWS})"
        );
        fleet.insist("fill", || stack.run_script(fleet, 0, &fill)).await;
        story(scene).await;
    });
    run::end(&fleet);
}

#[test]
fn a_dropped_database_comes_back_with_every_row_after_a_restart_of_all_nodes() {
    // Whole, split, and at several moments of a split.
    let splits = [None, Some(20_000), Some(0), Some(20), Some(60), Some(150)];
    for (seed, split_millis) in (0..).zip(splits) {
        play(seed, (4, 4), async move |scene| {
            if let Some(millis) = split_millis {
                scene.order_split().await;
                scene.fleet.outside.sleep(Duration::from_millis(millis)).await;
            }
            scene.drop(&name(0)).await;
            scene.restart_all().await;
            let id = scene.dropped().await[0].database.id.clone();
            assert!(scene.listed().await.is_empty());
            scene.assert_no_login(&name(0)).await;
            scene.assert_no_login(&format!("{}~{id}", name(0))).await;
            assert_eq!(scene.undrop(Scope::Operator, &name(0)).await.unwrap().id, id);
            let partitions = scene.await_rest().await;
            assert!(split_millis != Some(20_000) || partitions.len() == 3);
            scene.assert_whole().await;
            scene.stack.drop_tenant(&scene.fleet, 0).await.unwrap();
            scene.await_erasure(&partitions).await;
        });
    }
}

#[test]
fn a_dropped_database_is_repaired_and_drained_and_is_not_billed() {
    play(0, (5, 5), async |scene| {
        let (fleet, home) = (&scene.fleet, scene.fleet.stack.partitions(0)[0]);
        let (before, billed) = (scene.holders(home).await, scene.hours_billed().await);
        fleet.outside.sleep(Duration::from_secs(10)).await;
        let ten_seconds = scene.hours_billed().await - billed;
        scene.drop(&name(0)).await;
        let billed = scene.hours_billed().await;
        fleet.insist("drain", || scene.stack.set_draining(fleet, before[0], true)).await;
        let is_drained = async || (!scene.holders(home).await.contains(&before[0])).then_some(());
        fleet.insist("empty the machine", is_drained).await;
        fleet.wipe(before[1]);
        fleet.start(before[1]);
        fleet.outside.sleep(Duration::from_secs(90)).await;
        assert_eq!(scene.holders(home).await.len(), 3);
        assert_eq!(scene.hours_billed().await, billed);
        scene.undrop(Scope::Operator, &name(0)).await.unwrap();
        assert!(scene.hours_billed().await - billed < ten_seconds);
        scene.assert_whole().await;
    });
}

#[test]
fn a_dropped_database_is_purged_after_a_day_and_no_sooner_whatever_the_clocks_say() {
    play(0, (3, 3), async |scene| {
        let (fleet, home) = (&scene.fleet, scene.fleet.stack.partitions(0)[0]);
        scene.drop(&name(0)).await;
        let dropped_at = fleet.outside.wall_clock();
        let has_passed = |time| fleet.outside.wall_clock() - time >= dropped_at;
        for (years, hours) in [(10, 8), (-20, 16), (0, 24)] {
            let micros = years * 365 * 24 * HOUR.as_micros() as i64;
            fleet.machines().for_each(|machine| fleet.set_clock_error(machine, micros));
            scene.restart_all().await;
            while !has_passed(HOUR * hours - Duration::from_secs(60)) {
                fleet.outside.sleep(Duration::from_secs(10)).await;
            }
            assert_eq!((scene.dropped().await.len(), scene.holders(home).await.len()), (1, 3));
        }
        while !scene.dropped().await.is_empty() {
            assert!(!has_passed(HOUR * 28), "no steady clock is that slow");
            fleet.outside.sleep(HOUR / 6).await;
        }
        scene.await_erasure(&[home]).await;
        assert!(matches!(scene.undrop(Scope::Operator, &name(0)).await, Err(Error::NotFound(_))));
    });
}

#[test]
fn a_gateway_that_has_not_heard_of_a_drop_commits_nothing() {
    play(0, (7, 7), async |scene| {
        let (fleet, home) = (&scene.fleet, scene.fleet.stack.partitions(0)[0]);
        let (directory, holders) =
            (scene.holders(directory_of(CellId::FIRST)).await, scene.holders(home).await);
        let is_bystander = |it: &usize| !directory.contains(it) && !holders.contains(it);
        let gateway = fleet.machines().find(is_bystander).unwrap();
        let mut sessions = [0, 1].map(|_| SqlSession::new(fleet, &scene.stack.listing, 0));
        for (session, script) in sessions.iter_mut().zip(["BEGIN; DELETE FROM kept", "SELECT 1"]) {
            crate::stack::Session::enter_by(session, gateway);
            session.run_script(script).await.unwrap();
        }
        let leader = fleet.leader_of(home).unwrap().0;
        let change_links = |change: fn(&Wires, usize, usize)| {
            for other in fleet.machines().filter(|it| *it != gateway && *it != leader) {
                change(&fleet.wires, gateway, other);
                change(&fleet.wires, other, gateway);
            }
        };
        change_links(Wires::cut);
        let control = scene.stack.listing.nodes.lock()[&leader].control.clone();
        let drop = |_| async move { control.drop_database(&Scope::Operator, &name(0)).await };
        fleet.on(leader, drop).await.unwrap().unwrap();
        for (session, script) in sessions.iter_mut().zip(["COMMIT", "DELETE FROM kept"]) {
            assert_ne!(session.state_after(script).await, "ok");
        }
        change_links(Wires::mend);
        scene.undrop(Scope::Operator, &name(0)).await.unwrap();
        scene.restart_all().await;
        scene.assert_whole().await;
    });
}

#[test]
fn an_undrop_that_cannot_be_done_changes_nothing_in_any_cell() {
    for seed in 0..3 {
        play(seed, (6, 3), async |scene| {
            let quota = |databases| {
                let (customer, size_bytes, tps) = (Some("ann".into()), None, None);
                move |it: Arc<Control>| {
                    let order = SetQuota { customer: customer.clone(), databases, size_bytes, tps };
                    async move { it.set_quota(order).await.map(drop) }
                }
            };
            scene.create(ann(), "shop").await.unwrap();
            scene.drop("shop").await;
            let second = scene.create(ann(), "shop").await.unwrap();
            scene.drop("shop").await;
            let eve = Scope::Customer("eve".into());
            assert!(matches!(scene.undrop(eve.clone(), "shop").await, Err(Error::NotFound(_))));
            // Whichever cell it is in.
            scene.create(eve, "shop").await.unwrap();
            for cell in [0, 1] {
                let send = async move |it: Arc<Control>, name: String| {
                    it.change_cell(&name, ChangeCell { cell }).await
                };
                let attempt = async || scene.stack.about(&scene.fleet, "shop".into(), send).await;
                scene.fleet.insist("move", async || attempt().await?.ok()).await;
                scene.fleet.outside.sleep(Duration::from_secs(10)).await;
                assert!(matches!(scene.undrop(ann(), "shop").await, Err(Error::Refused(_))));
            }
            scene.drop("shop").await;
            scene.call(quota(Some(0))).await.unwrap();
            assert!(matches!(scene.undrop(ann(), "shop").await, Err(Error::Forbidden(_))));
            assert_eq!((scene.dropped().await.len(), scene.listed().await), (3, vec![name(0)]));
            scene.call(quota(Some(1))).await.unwrap();
            assert_eq!(scene.undrop(ann(), "shop").await.unwrap().id, second);
            assert!(scene.create(Scope::Operator, "shop").await.is_err());
        });
    }
}

#[test]
fn a_database_that_is_dropped_on_its_way_to_another_cell_frees_its_name_and_arrives() {
    for (seed, millis) in (0..).zip([0, 30, 300, 1500]) {
        play(seed, (6, 3), async move |scene| {
            let (fleet, home) = (&scene.fleet, scene.fleet.stack.partitions(0)[0]);
            let from = scene.call(async |it| it.cell_of_tenant(&name(0)).await).await;
            let to = CellId(1 - from.unwrap().unwrap().0);
            let set_job_time = |limit| {
                let nodes = fleet.machines_in(to).into_iter().filter_map(|it| fleet.node(it));
                nodes.for_each(|node| node.process.set_job_time_max(limit));
            };
            set_job_time(Duration::from_millis(100));
            let send = async move |it: Arc<Control>, name: String| {
                it.change_cell(&name, ChangeCell { cell: to.0 }).await
            };
            scene.stack.about(fleet, name(0), send).await.unwrap().unwrap();
            fleet.outside.sleep(Duration::from_millis(millis)).await;
            scene.drop(&name(0)).await;
            set_job_time(Duration::from_millis(1));
            scene.create(Scope::Operator, &name(0)).await.unwrap();
            scene.stack.drop_tenant(fleet, 0).await.unwrap();
            fleet.outside.sleep(Duration::from_secs(30)).await;
            assert_eq!(scene.holders(home).await, fleet.machines_in(to));
            assert_eq!((scene.dropped().await.len(), scene.listed().await.len()), (1, 0));
            scene.undrop(Scope::Operator, &name(0)).await.unwrap();
            scene.assert_whole().await;
        });
    }
}

#[test]
fn no_session_commits_once_a_database_has_been_dropped_on_its_way_to_another_cell() {
    for (seed, millis) in (0..).zip([0, 30, 300]) {
        play(seed, (6, 3), async move |scene| {
            let (fleet, home) = (&scene.fleet, scene.fleet.stack.partitions(0)[0]);
            let from = scene.call(async |it| it.cell_of_tenant(&name(0)).await).await;
            let to = CellId(1 - from.unwrap().unwrap().0);
            let mut session = SqlSession::new(fleet, &scene.stack.listing, 0);
            crate::stack::Session::enter_by(&mut session, fleet.leader_of(home).unwrap().0);
            session.run_script("SELECT 1").await.unwrap();
            let nodes = fleet.machines_in(to).into_iter().filter_map(|it| fleet.node(it));
            nodes.for_each(|node| node.process.set_job_time_max(Duration::from_millis(100)));
            let send = async move |it: Arc<Control>, name: String| {
                it.change_cell(&name, ChangeCell { cell: to.0 }).await
            };
            scene.stack.about(fleet, name(0), send).await.unwrap().unwrap();
            fleet.outside.sleep(Duration::from_millis(millis)).await;
            scene.drop(&name(0)).await;
            assert_ne!(session.state_after("DELETE FROM kept").await, "ok");
        });
    }
}

#[test]
fn a_node_of_another_cell_whose_session_missed_a_database_serves_it_again_after_an_undrop() {
    play(0, (6, 3), async |scene| {
        let (fleet, listing) = (&scene.fleet, &scene.stack.listing);
        let holders = scene.holders(scene.fleet.stack.partitions(0)[0]).await;
        let machine = fleet.machines().find(|it| !holders.contains(it)).unwrap();
        let (login, read) = (listing.credentials(0), "SELECT * FROM kept");
        let early = listing.log_in(fleet, &login, machine).await.unwrap();
        scene.drop(&name(0)).await;
        for _ in 0..2 {
            fleet.outside.sleep(Duration::from_secs(30)).await;
            assert!(early.execute(read, &[]).await.is_err());
        }
        scene.undrop(Scope::Operator, &name(0)).await.unwrap();
        let late = listing.log_in(fleet, &login, machine).await.unwrap();
        for _ in 0..2 {
            assert_eq!(late.execute(read, &[]).await.unwrap(), ROWS);
            fleet.outside.sleep(Duration::from_secs(30)).await;
        }
    });
}

#[test]
fn a_loop_of_drops_and_creations_is_refused_in_the_end_and_purges_nothing() {
    play(0, (3, 3), async |scene| {
        for _ in 0..1001 {
            scene.create(ann(), "scratch").await.unwrap();
            scene.drop("scratch").await;
        }
        assert_crowded(scene.create(ann(), "scratch").await);
        scene.create(Scope::Operator, "other").await.unwrap();
        scene.fleet.outside.sleep(Duration::from_secs(30)).await;
        assert_eq!(scene.dropped().await.len(), 1001);
        scene.undrop(ann(), "scratch").await.unwrap();
    });
}

fn assert_crowded<T: std::fmt::Debug>(outcome: Result<T, Error>) {
    let refusal = outcome.unwrap_err().to_string();
    assert!(refusal.contains("dropped databases") && refusal.contains("--purge"), "{refusal}");
}

#[test]
fn a_lack_of_room_refuses_the_newcomer_and_spares_the_dropped_database() {
    play(0, (3, 3), async |scene| {
        scene.create(Scope::Operator, "other").await.unwrap();
        scene.drop(&name(0)).await;
        let machine = scene.stack.listing.machines.lock()[&0].clone();
        machine.has_no_room.store(true, Ordering::Relaxed);
        let newcomer = scene.create(Scope::Operator, "next").await;
        scene.create(ann(), "shop").await.unwrap();
        scene.resize(Scope::Operator, "other", 2 << 20).await.unwrap();
        scene.fleet.outside.sleep(Duration::from_secs(30)).await;
        machine.has_no_room.store(false, Ordering::Relaxed);
        scene.undrop(Scope::Operator, &name(0)).await.unwrap();
        scene.assert_whole().await;
        assert_crowded(newcomer);
    });
}

#[test]
fn a_loop_of_drops_is_refused_its_creation_before_its_rows() {
    play(0, (3, 3), async |scene| {
        let create = async |it: Arc<Control>| {
            let order =
                CreateDatabase { name: "ci".into(), size_bytes: 1 << 26, tps: 1, customer: None };
            it.create_database(&ann(), order, None).await
        };
        // Each round's rows take their own room, and that of a compaction.
        for spare_bytes in [13_000_000, 9_000_000, 5_000_000] {
            let room = Room {
                spare_bytes,
                reserve_bytes: 1 << 20,
                is_exhausted: false,
                compaction_bytes: 0,
            };
            (0..3).for_each(|it| scene.fleet.node(it).unwrap().store.set_room(room));
            scene.fleet.outside.sleep(Duration::from_secs(2)).await;
            let login = match scene.call(create).await {
                Ok(created) => created.url.parse().unwrap(),
                refused => {
                    assert!(spare_bytes < 9_000_000);
                    return assert_crowded(refused);
                }
            };
            let session = scene.stack.listing.log_in(&scene.fleet, &login, 0).await.unwrap();
            let fill = "CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 2000)";
            session.batch_execute(fill).await.unwrap();
            scene.drop("ci").await;
        }
        panic!("all fitted");
    });
}

#[test]
fn a_customer_whose_dropped_databases_exceed_its_quota_adds_nothing_and_loses_none() {
    play(0, (3, 3), async |scene| {
        let quota = || SetQuota {
            customer: Some("ann".into()),
            databases: None,
            size_bytes: Some(1_100_000),
            tps: None,
        };
        scene.call(move |it| async move { it.set_quota(quota()).await }).await.unwrap();
        let mut logins = Vec::new();
        for name in ["a", "b", "c", "d"] {
            let order = move || CreateDatabase {
                name: name.into(),
                size_bytes: 1 << 20,
                tps: 1,
                customer: None,
            };
            let create =
                |it: Arc<Control>| async move { it.create_database(&ann(), order(), None).await };
            logins.push((name, scene.call(create).await.unwrap().url.parse().unwrap()));
            scene.drop(name).await;
        }
        // Each undrop and drop begins a new day, and none of them creates anything.
        for (name, login) in &logins[..3] {
            scene.undrop(ann(), name).await.unwrap();
            let session = scene.stack.listing.log_in(&scene.fleet, login, 0).await.unwrap();
            let fill = "CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 800)";
            session.batch_execute(fill).await.unwrap();
            scene.drop(name).await;
        }
        assert_crowded(scene.undrop(ann(), "d").await);
        assert_crowded(scene.create(ann(), "e").await);
        scene.undrop(ann(), "a").await.unwrap();
        assert_crowded(scene.resize(ann(), "a", 1_090_000).await);
        scene.resize(ann(), "a", 1_000_000).await.unwrap();
        assert_eq!(scene.dropped().await.len(), 3);
        scene.undrop(Scope::Operator, "b").await.unwrap();
        scene.call(async |it| it.purge_database(&ann(), "b").await).await.unwrap();
        scene.resize(ann(), "a", 1_090_000).await.unwrap();
    });
}

#[test]
fn the_purge_of_a_dropped_database_returns_once_a_small_disk_has_its_room_back() {
    play(0, (3, 3), async |scene| {
        let store = scene.fleet.node(1).unwrap().store.clone();
        let id = scene.create(ann(), "shop").await.unwrap();
        scene.drop("shop").await;
        let order =
            || IssueToken { customer: None, operator: false, read_only: false, label: "".into() };
        let issued = scene.call(|it| async move { it.issue_token(&ann(), order()).await }).await;
        let request = Request::delete("/v1/databases/shop?purge=true")
            .header(header::AUTHORIZATION, format!("Bearer {}", issued.unwrap().outcome.token))
            .header(header::IF_MATCH, id)
            .body(Body::empty());
        store.set_room(Room {
            spare_bytes: 1 << 20,
            reserve_bytes: 1 << 20,
            is_exhausted: false,
            compaction_bytes: 0,
        });
        store.set_shredding(true);
        let shred = async {
            scene.fleet.outside.sleep(Duration::from_secs(3)).await;
            store.set_shredding(false);
        };
        let purge = async {
            let call = |control| http::router(control).oneshot(request.unwrap());
            let answer = scene.stack.control(&scene.fleet, call).await.unwrap().unwrap();
            assert!(answer.status().is_success());
            assert!(!store.is_shredding());
        };
        futures::join!(shred, purge);
    });
}
