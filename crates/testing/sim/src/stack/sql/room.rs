//! What bounds the bytes that a tenant makes a node store: the disk, its size, and its customer's quota.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode, header};
use bytes::Bytes;
use futures::future::{BoxFuture, join, pending};
use rookery_control::Scope::{self, Operator};
use rookery_control::api::{
    BackupSchedule, CreateDatabase, CreatedDatabase, Cut, Database, IssueToken, OrderBackup,
    ResizeDatabase, RestoreDatabase, SetQuota, SplitDatabase,
};
use rookery_control::{Control, Result, http};
use rookery_layout::PartitionId;
use rookery_runtime::{Caller, Env, Service, ServiceId};
use rookery_storage::{Order, Reach, Room, Store};
use rookery_transaction::Leader;
use tower::ServiceExt;

use super::{SqlSession, SqlStack, Tenant, name, secret};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Session;
use crate::world::{Process, World};

const MACHINES: usize = 3;
const MB: u64 = 1_000_000;
/// Less than ten rows.
const SMALL: u64 = 64_000;
const RESERVE_BYTES: i64 = 16 << 20;
/// Long enough for every node to hear of a change.
const REST: Duration = Duration::from_secs(2);

struct Scene {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

fn play<F: Future<Output = ()> + 'static>(act: impl FnOnce(Scene) -> F + Send + 'static) {
    let (world, stack) = (World::new(0), SqlStack::new(1, MACHINES));
    let recording = std::env::var_os("TRACE").map(|_| crate::trace::record(&world, true));
    let _told = recording.as_ref().map(|(trace, _)| crate::trace::TellOnFailure(trace.clone()));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let scene = Scene { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        run::start(&scene.fleet).await;
        scene.fleet.stack.found(&scene.fleet).await;
        scene.call(|it| async move { it.autopilot(Some(false)).await }).await.unwrap();
        let order = BackupSchedule {
            to: Some("/vault".into()),
            every_seconds: Some(0),
            ..Default::default()
        };
        scene.call(|it| async move { it.schedule_backups(order).await }).await.unwrap();
        act(scene).await;
    });
    run::end(&fleet);
}

fn ann() -> Scope {
    Scope::Customer("ann".into())
}

/// Adds rows of ten kilobytes each, which compress only so far.
fn add(rows: usize) -> String {
    format!(
        "INSERT INTO t (body) SELECT repeat(md5(random()::text), 312) FROM generate_series(1, {rows})"
    )
}

impl Scene {
    async fn write_without_the_second_node(&self, script: &str) {
        self.fleet.outside.sleep(5 * REST).await;
        let write = async || {
            let mut session = SqlSession::new(&self.fleet, &self.stack.listing, 1);
            crate::stack::Session::enter_by(&mut session, 0);
            session.run_script(script).await.ok()
        };
        // Its links have long ended. Appends that waited for it all the same would be no catching up.
        (0..MACHINES).filter(|&it| it != 1).for_each(|it| self.fleet.wires.cut(it, 1));
        self.fleet.insist("write without it", write).await;
        (0..MACHINES).for_each(|it| self.fleet.wires.mend(it, 1));
    }

    async fn call<T: Send + 'static, F: Future<Output = Result<T>> + 'static>(
        &self,
        call: impl FnOnce(Arc<Control>) -> F + Send + 'static,
    ) -> Result<T> {
        self.stack.control(&self.fleet, call).await.unwrap()
    }

    fn enter(&self, created: CreatedDatabase) -> SqlSession {
        let (credentials, tenants) = (created.url.parse().unwrap(), &self.stack.listing.tenants);
        tenants.lock().push(Tenant { credentials, partitions: Vec::new(), split: None });
        let tenant = tenants.lock().len() - 1;
        SqlSession::new(&self.fleet, &self.stack.listing, tenant)
    }

    /// The next tenant, with a table `t`.
    async fn create(&self, tenant: usize, size_bytes: u64, partitions: usize) -> SqlSession {
        let order = CreateDatabase { name: name(tenant), size_bytes, tps: 100, customer: None };
        let created = self.call(|it| async move { it.create_database(&ann(), order, None).await });
        let mut session = self.enter(created.await.unwrap());
        self.fleet.outside.sleep(REST).await;
        session.run_script("CREATE TABLE t (id serial PRIMARY KEY, body text)").await.unwrap();
        if partitions > 1 {
            let order = SplitDatabase { partitions, by: Cut::Hash };
            let split =
                self.call(move |it| async move { it.split_database(&name(tenant), order).await });
            split.await.unwrap();
            self.settle(tenant).await;
        }
        session
    }

    async fn settle(&self, tenant: usize) -> Database {
        let settled = || async {
            let state =
                self.call(move |it| async move { it.state_of(&Operator, &name(tenant)).await });
            let is_busy = |it: &Database| it.backing_up || it.restoring || it.moves_running > 0;
            state.await.ok().filter(|it| it.failure.is_some() || !is_busy(it))
        };
        let state = self.fleet.insist("settle", settled).await;
        self.fleet.outside.sleep(REST).await;
        state
    }

    async fn used_bytes(&self, tenant: usize) -> u64 {
        let shown =
            self.call(move |it| async move { it.show_database(&Operator, &name(tenant)).await });
        shown.await.unwrap().used_bytes
    }

    async fn resize(&self, scope: Scope, size_bytes: u64) -> Result<Database> {
        let order = ResizeDatabase { size_bytes: Some(size_bytes), tps: None };
        self.call(move |it| async move { it.resize_database(&scope, &name(1), order).await }).await
    }

    async fn set_quota(&self, size_bytes: u64) {
        let (customer, size_bytes) = (Some("ann".into()), Some(size_bytes));
        let order = SetQuota { customer, databases: None, size_bytes, tps: None };
        self.call(|it| async move { it.set_quota(order).await }).await.unwrap();
    }

    /// Against the customer's quota.
    async fn counted_bytes(&self) -> u64 {
        let quota = self.call(|it| async move { it.show_quota(&ann(), None).await });
        quota.await.unwrap().used.size_bytes
    }

    async fn create_another(&self, size_bytes: u64) -> Result<CreatedDatabase> {
        let order = CreateDatabase { name: name(2), size_bytes, tps: 1, customer: None };
        self.call(|it| async move { it.create_database(&ann(), order, None).await }).await
    }

    async fn resize_over_http(&self, token: &str, size_bytes: u64, tps: u32) -> StatusCode {
        let body = format!(r#"{{"size_bytes": {size_bytes}, "tps": {tps}}}"#);
        let request = Request::patch(format!("/v1/databases/{}", name(1)))
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .header(header::CONTENT_TYPE, "application/json")
            .body(Body::from(body));
        let call = |control| http::router(control).oneshot(request.unwrap());
        self.stack.control(&self.fleet, call).await.unwrap().unwrap().status()
    }

    async fn token_of_ann(&self) -> String {
        let order =
            IssueToken { customer: None, operator: false, read_only: false, label: "".into() };
        self.call(|it| async move { it.issue_token(&ann(), order).await })
            .await
            .unwrap()
            .outcome
            .token
    }

    /// Has every awake leader of a database's partition keep what `take` returns, for [`REST`].
    fn at_each_leader<T: Send, F: Future<Output = T> + 'static>(
        &self,
        take: impl Fn(Arc<Leader>) -> F,
    ) {
        for node in self.fleet.machines().filter_map(|machine| self.fleet.node(machine)) {
            let leaders = node.cluster.leaders().into_iter();
            for leader in leaders.filter(|leader| !leader.partition().is_directory()) {
                let (process, taking) = (node.process.clone(), take(leader));
                node.process.clone().run(async move {
                    let _kept = taking.await;
                    process.sleep(REST).await;
                });
            }
        }
    }

    async fn back_up(&self) {
        let order = OrderBackup { force: false };
        self.call(move |it| async move { it.back_up(&Operator, &name(1), order).await })
            .await
            .unwrap();
        assert_eq!(self.settle(1).await.failure, None);
    }

    async fn restore(&self) -> Result<CreatedDatabase> {
        let (name, from) = (name(2), name(1));
        let order = RestoreDatabase { name, from, size_bytes: None, tps: None, customer: None };
        self.call(|it| async move { it.restore_database(&ann(), order, None).await }).await
    }

    async fn count_through(&self, machine: usize, tenant: usize) -> u64 {
        let count = async || {
            let mut session = SqlSession::new(&self.fleet, &self.stack.listing, tenant);
            session.enter_by(machine);
            session.count("t").await
        };
        self.fleet.insist("count", count).await
    }

    fn held_bytes(&self, machine: usize) -> u64 {
        let mut bytes = 0;
        let count = &mut |_: &[u8], row: &[u8]| {
            bytes += row.len() as u64;
            ControlFlow::Continue(())
        };
        let snapshot = self.fleet.node(machine).unwrap().store.snapshot();
        snapshot.scan(&[][..]..&[0xff], Order::Ascending, Reach::Disk, count).unwrap();
        bytes
    }

    async fn set_room(&self, machine: usize, spare_bytes: i64) {
        let (reserve_bytes, is_exhausted) = (RESERVE_BYTES as u64, spare_bytes <= -RESERVE_BYTES);
        let room = Room { spare_bytes, reserve_bytes, is_exhausted, compaction_bytes: 0 };
        self.fleet.node(machine).unwrap().store.set_room(room);
        self.fleet.outside.sleep(REST).await;
    }
}

async fn states(session: &mut SqlSession, scripts: &[&str]) -> String {
    let mut states = Vec::new();
    for script in scripts {
        states.push(session.state_after(script).await);
    }
    states.join(" ")
}

#[test]
fn any_replicas_full_disk_refuses_growth_first_and_deletes_never() {
    for (machine, partitions) in (0..MACHINES).flat_map(|it| [(it, 1), (it, 2)]) {
        play(async move |scene| {
            let mut large = scene.create(1, 1000 * MB, partitions).await;
            let mut small = scene.create(2, 1000 * MB, 1).await;
            large.run_script(&add(500)).await.unwrap();
            let (update, delete) =
                ("UPDATE t SET body = upper(body) WHERE id = 500", "DELETE FROM t WHERE id < 9");
            let scripts = [&add(1), update, delete, "SELECT count(*) FROM t"];
            for (spare_bytes, of_large, of_small) in [
                (RESERVE_BYTES, "ok ok ok ok", "ok"),
                (0, "53100 ok ok ok", "ok"),
                (-RESERVE_BYTES / 4, "53100 53100 ok ok", "ok"),
                (-RESERVE_BYTES / 4 * 3, "53100 53100 ok ok", "53100"),
            ] {
                scene.set_room(machine, spare_bytes).await;
                assert_eq!(states(&mut large, &scripts).await, of_large, "with {spare_bytes}");
                assert_eq!(small.state_after(&add(1)).await, of_small, "with {spare_bytes}");
            }
            let staged = format!("BEGIN; {}", add(2000));
            let scripts = [&staged, "ROLLBACK", "DELETE FROM t WHERE id < 400", "TRUNCATE t"];
            assert_eq!(states(&mut large, &scripts).await, "53100 ok ok ok");
            assert_eq!(small.state_after("DROP TABLE t").await, "ok");
            scene.set_room(machine, RESERVE_BYTES).await;
            assert_eq!(states(&mut large, &[&add(1), &add(1000)]).await, "ok 53100");
        });
    }
}

/// DISK-8.
#[test]
fn one_full_disk_among_roomy_ones_stops_no_write_and_takes_little() {
    for (machine, partitions) in (0..MACHINES).flat_map(|it| [(it, 1), (it, 2)]) {
        play(async move |scene| {
            let mut large = scene.create(1, 1000 * MB, partitions).await;
            let mut small = scene.create(2, 1000 * MB, 1).await;
            for machine in 0..MACHINES {
                scene.set_room(machine, 20 * RESERVE_BYTES).await;
            }
            large.run_script(&add(2000)).await.unwrap();
            let scripts = [&add(1), &add(200), "UPDATE t SET body = upper(body) WHERE id = 1"];
            // So far a database may have filled it by itself.
            for eighths in [0, 3] {
                scene.set_room(machine, -RESERVE_BYTES / 8 * eighths).await;
                assert_eq!(states(&mut large, &scripts).await, "53100 53100 ok", "{eighths}");
            }
            let mut before = scene.held_bytes(machine);
            for eighths in [5, 7, 8] {
                scene.set_room(machine, -RESERVE_BYTES / 8 * eighths).await;
                before = before.min(scene.held_bytes(machine));
                let is_led_elsewhere = async || {
                    let mut session = SqlSession::new(&scene.fleet, &scene.stack.listing, 1);
                    session.run_script("UPDATE t SET body = reverse(body) WHERE id < 20").await.ok()
                };
                scene.fleet.insist("write at every partition", is_led_elsewhere).await;
                assert_eq!(states(&mut large, &scripts).await, "ok ok ok", "{eighths}");
                for _ in 0..150 {
                    let session = if eighths == 5 { &mut large } else { &mut small };
                    assert_eq!(session.state_after(&add(1)).await, "ok", "{eighths}");
                }
                scene.fleet.outside.sleep(REST).await;
                let taken_bytes = scene.held_bytes(machine).saturating_sub(before);
                assert!(taken_bytes < MB, "{eighths}: {taken_bytes}");
            }
            // Without one of the others it is needed.
            let other = (machine + 1) % MACHINES;
            scene.set_room(other, 0).await;
            assert_eq!(large.state_after(&add(1)).await, "53100");
            scene.set_room(machine, 20 * RESERVE_BYTES).await;
            scene.fleet.outside.sleep(10 * REST).await;
            scene.fleet.crash(other);
            for (tenant, rows) in [(1, 2753), (2, 300)] {
                assert_eq!(scene.count_through(machine, tenant).await, rows);
            }
        });
    }
}

/// As when its replica is erased for a snapshot that does not fit.
#[test]
fn a_full_disk_that_swings_about_half_of_its_reserve_stops_no_small_write() {
    play(async |scene| {
        let mut session = scene.create(1, 1000 * MB, 1).await;
        scene.stack.settled(&scene.fleet, 1).await.unwrap();
        crate::story::reshape(&scene.fleet, scene.fleet.stack.partitions(1)[0], &[0, 1, 2]).await;
        session.run_script(&add(200)).await.unwrap();
        for machine in [0, 2] {
            scene.set_room(machine, 20 * RESERVE_BYTES).await;
        }
        for eighths in [5, 1, 3, 6, 0, 3] {
            scene.set_room(1, -RESERVE_BYTES / 8 * eighths).await;
            assert_eq!(session.state_after(&add(10)).await, "ok", "{eighths}");
        }
        assert_eq!(session.state_after(&add(1000)).await, "53100");
        scene.fleet.outside.sleep(30 * REST).await;
        assert_eq!(session.state_after(&add(10)).await, "53100");
    });
}

#[test]
fn a_disk_that_was_passed_over_is_not_filled_when_a_majority_needs_it() {
    play(async |scene| {
        drop(scene.create(1, 1000 * MB, 1).await);
        let mut session = SqlSession::new(&scene.fleet, &scene.stack.listing, 1);
        session.enter_by(0);
        scene.stack.settled(&scene.fleet, 1).await.unwrap();
        let partition = scene.fleet.stack.partitions(1)[0];
        crate::story::reshape(&scene.fleet, partition, &[0, 1, 2]).await;
        for (machine, eighths) in [160, -7, 160].into_iter().enumerate() {
            scene.set_room(machine, RESERVE_BYTES / 8 * eighths).await;
        }
        let store = scene.fleet.node(1).unwrap().store;
        let before = store.written_bytes();
        for _ in 0..30 {
            session.run_script(&add(10)).await.unwrap();
        }
        let status = scene.fleet.on(1, |node| async move { node.cluster.status().await });
        assert!(!status.await.unwrap().caught_up);
        scene.fleet.crash(2);
        scene.fleet.outside.sleep(10 * REST).await;
        assert!(store.written_bytes() - before < 2 * MB);
        scene.set_room(1, RESERVE_BYTES).await;
        assert_eq!(scene.count_through(0, 1).await, 300);
        assert_eq!(session.state_after(&add(1)).await, "ok");
    });
}

/// DISK-7. Each part has a leader of its own, and would fit by itself.
#[test]
fn a_load_is_refused_if_its_parts_together_exceed_the_room() {
    play(async |scene| {
        let mut session = scene.create(1, 1000 * MB, MACHINES).await;
        scene.stack.settled(&scene.fleet, 1).await.unwrap();
        for (first, partition) in scene.fleet.stack.partitions(1).into_iter().enumerate() {
            let machines = [0, 1, 2].map(|it| (first + it) % MACHINES);
            crate::story::reshape(&scene.fleet, partition, &machines).await;
        }
        let lines = |rows| format!("{}\n", "x".repeat(1000)).repeat(rows);
        assert_eq!(session.state_after_copy("t (body)", lines(1500)).await, "ok");
        // The larger parts are staged, and then copied when they are published.
        for (spare_bytes, rows) in [(8 << 20, 4500), (512 << 10, 240)] {
            scene.set_room(1, spare_bytes).await;
            assert_eq!(session.state_after_copy("t (body)", lines(rows)).await, "53100");
            scene.fleet.outside.sleep(REST).await;
            assert_eq!(session.state_after(&add(rows / 10)).await, "53100");
            scene.fleet.outside.sleep(REST).await;
            assert_eq!(session.state_after_copy("t (body)", lines(rows / 3)).await, "ok");
        }
        assert_eq!(session.count("t").await, Some(3080));
    });
}

/// A known issue. On real disks the room for a compaction hides it until the loads have gigabytes.
#[test]
#[should_panic(expected = "each leader granted all of the room")]
fn loads_of_different_leaders_are_not_all_published_if_together_they_exceed_the_room() {
    play(async |scene| {
        let mut sessions = Vec::new();
        for tenant in 1..=MACHINES {
            let mut session = scene.create(tenant, 1000 * MB, 1).await;
            scene.stack.settled(&scene.fleet, tenant).await.unwrap();
            let machines = [0, 1, 2].map(|it| (tenant + it) % MACHINES);
            crate::story::reshape(&scene.fleet, scene.fleet.stack.partitions(tenant)[0], &machines)
                .await;
            session.run_script(&add(1)).await.unwrap();
            sessions.push(session);
        }
        for session in &mut sessions {
            session.run_script(&format!("BEGIN; {}", add(2000))).await.unwrap();
        }
        scene.set_room(1, 55 * MB as i64).await;
        let commits = sessions.iter_mut().map(|it| it.state_after("COMMIT"));
        let states = futures::future::join_all(Vec::from_iter(commits)).await;
        assert!(states.iter().any(|it| it != "ok"), "each leader granted all of the room");
    });
}

/// Among other tenants, a transaction is staged half a megabyte at a time.
#[test]
fn a_large_transaction_of_a_small_database_logs_nothing_in_the_reserve() {
    play(async |scene| {
        let mut session = scene.create(1, 1000 * MB, 1).await;
        scene.stack.settled(&scene.fleet, 1).await.unwrap();
        scene.set_room(1, 0).await;
        assert_eq!(session.state_after(&add(1)).await, "ok");
        let (_, leader) = scene.fleet.leader_of(scene.fleet.stack.partitions(1)[0]).unwrap();
        assert!(leader.admit_growth(MB / 2).is_err());
    });
}

#[test]
fn a_delete_whose_keys_the_disks_cannot_take_is_refused_and_holds_no_smaller_one_up() {
    play(async |scene| {
        let mut session = scene.create(1, 1000 * MB, 1).await;
        let fill = "CREATE TABLE k (n int, key text, PRIMARY KEY (n, key));
            INSERT INTO k SELECT n, repeat('x', 1000) FROM generate_series(1, 12000) n";
        session.run_script(fill).await.unwrap();
        let all = "DELETE FROM k WHERE n > 0";
        let open = format!("BEGIN; {all}");
        scene.set_room(1, 0).await;
        assert_eq!(session.state_after(all).await, "53100");
        scene.fleet.outside.sleep(REST).await;
        assert_eq!(session.state_after("DELETE FROM k WHERE n < 2000").await, "ok");

        scene.set_room(1, -RESERVE_BYTES).await;
        assert_eq!(session.state_after("DELETE FROM k WHERE n < 2500").await, "ok");
        scene.set_room(2, -RESERVE_BYTES).await;
        assert_eq!(states(&mut session, &[&open, "ROLLBACK"]).await, "53100 ok");
        let scripts =
            ["DELETE FROM k WHERE n < 3000", "DELETE FROM k WHERE n < 2505", "DROP TABLE k"];
        assert_eq!(states(&mut session, &scripts).await, "53100 ok ok");
    });
}

#[test]
fn a_reader_does_not_keep_deletes_from_freeing_a_disk_that_is_nearly_full() {
    play(async |scene| {
        let mut session = scene.create(1, 1000 * MB, 1).await;
        let fill = "CREATE TABLE k (n int, key text, PRIMARY KEY (n, key));
            INSERT INTO k SELECT n, repeat('x', 1000) FROM generate_series(1, 5000) n";
        session.run_script(fill).await.unwrap();
        let mut reader = SqlSession::new(&scene.fleet, &scene.stack.listing, 1);
        reader.run_script("BEGIN READ ONLY; SELECT count(*) FROM k").await.unwrap();
        session.run_script("DELETE FROM k WHERE n > 0").await.unwrap();
        scene.fleet.outside.sleep(REST).await;
        let made = |machine| scene.fleet.node(machine).unwrap().store.temporary_files_made();
        let files_made = || (0..MACHINES).map(made).sum::<usize>();
        let before = files_made();
        for machine in 0..MACHINES {
            scene.set_room(machine, -RESERVE_BYTES / 4 * 3).await;
        }
        assert!(files_made() > before, "its snapshot is still in the store");
        let rows = reader.query("SELECT count(*) FROM k", false).await.unwrap();
        assert_eq!(rows, [[Some("5000".to_owned())]]);
    });
}

#[test]
fn a_replica_whose_disk_is_exhausted_catches_up_only_once_it_has_room() {
    play(async |scene| {
        let mut session = scene.create(1, 1000 * MB, 1).await;
        let follower = 1;
        let node = scene.fleet.node(follower).unwrap();
        node.process.set_paused(true);
        scene.write_without_the_second_node(&add(300)).await;
        scene.set_room(follower, -RESERVE_BYTES).await;
        let before = node.store.written_bytes();
        node.process.set_paused(false);
        scene.fleet.outside.sleep(5 * REST).await;
        assert!(node.store.written_bytes() - before < MB);
        scene.set_room(follower, RESERVE_BYTES).await;
        session.count("t").await;
        let has_caught_up = async || (node.store.written_bytes() - before > 2 * MB).then_some(());
        scene.fleet.insist("catch up", has_caught_up).await;
    });
}

#[test]
fn a_replica_stops_catching_up_while_its_neighbours_can_still_write() {
    for is_large in [true, false] {
        play(async move |scene| {
            scene.create(1, 1000 * MB, 1).await.run_script(&add(300)).await.unwrap();
            let mut neighbour = scene.create(2, 1000 * MB, 1).await;
            let node = scene.fleet.node(1).unwrap();
            scene.fleet.outside.sleep(5 * REST).await;
            node.process.set_paused(true);
            scene.write_without_the_second_node(&add(300)).await;
            node.store.set_room(short_of(if is_large { 2 * MB } else { 16 * MB }));
            let before = node.store.written_bytes();
            node.process.set_paused(false);
            if is_large {
                scene.fleet.outside.sleep(5 * REST).await;
                assert!(node.store.written_bytes() - before < MB);
                neighbour.run_script(&add(1)).await.unwrap();
                // A majority needs it now.
                scene.fleet.node(2).unwrap().process.set_paused(true);
            }
            let has_caught_up =
                async || (node.store.written_bytes() - before > 2 * MB).then_some(());
            scene.fleet.insist("catch up", has_caught_up).await;
            scene.fleet.node(2).unwrap().process.set_paused(false);
        });
    }
}

#[test]
fn small_replicas_together_catch_up_only_so_far_on_a_disk_that_is_short() {
    play(async |scene| {
        for tenant in 1..=8 {
            drop(scene.create(tenant, 1000 * MB, 1).await);
        }
        let node = scene.fleet.node(1).unwrap();
        node.process.set_paused(true);
        scene.fleet.outside.sleep(5 * REST).await;
        for tenant in 1..=8 {
            let mut session = SqlSession::new(&scene.fleet, &scene.stack.listing, tenant);
            session.enter_by(0);
            session.run_script(&add(300)).await.unwrap();
        }
        node.store.set_room(short_of(16 * MB));
        let before = node.store.written_bytes();
        let taken_bytes = || node.store.written_bytes() - before;
        node.process.set_paused(false);
        scene.fleet.outside.sleep(10 * REST).await;
        assert!(taken_bytes() < 16 * MB, "{}", taken_bytes());
        scene.set_room(1, 20 * RESERVE_BYTES).await;
        scene.fleet.insist("catch up", async || (taken_bytes() > 23 * MB).then_some(())).await;
    });
}

/// Over half of the reserve is used, but small partitions may still write.
fn short_of(reserve_bytes: u64) -> Room {
    Room {
        spare_bytes: -(reserve_bytes as i64) * 5 / 8,
        reserve_bytes,
        is_exhausted: false,
        compaction_bytes: 0,
    }
}

#[test]
fn a_replica_with_no_room_for_two_copies_gives_up_the_old_one() {
    let reserve_bytes = RESERVE_BYTES as u64;
    give_up_the_old_copy(Room { spare_bytes: RESERVE_BYTES, ..short_of(reserve_bytes) });
}

#[test]
fn an_empty_replica_is_rebuilt_in_the_room_that_is_set_aside_for_a_compaction() {
    give_up_the_old_copy(Room { compaction_bytes: 8 * MB, ..short_of(2 * MB) });
}

/// The new one must then come on a disk with that room.
fn give_up_the_old_copy(then: Room) {
    play(async move |scene| {
        let mut session = scene.create(1, 1000 * MB, 1).await;
        session.run_script(&add(300)).await.unwrap();
        let node = scene.fleet.node(1).unwrap();
        let holds_rows =
            async |wanted: bool| ((scene.held_bytes(1) > 2 * MB) == wanted).then_some(());
        scene.fleet.insist("hold the rows", async || holds_rows(true).await).await;
        node.process.set_paused(true);
        // More than the leader keeps of its log.
        let churn = format!("DELETE FROM t WHERE id > 0; {}", add(300));
        for _ in 0..3 {
            scene.write_without_the_second_node(&churn).await;
        }
        scene.fleet.outside.sleep(20 * REST).await;
        node.store.set_room(short_of(2 * MB));
        node.process.set_paused(false);
        session.count("t").await;
        scene.fleet.insist("erase the old copy", async || holds_rows(false).await).await;
        node.store.set_room(then);
        scene.fleet.insist("take the new one", async || holds_rows(true).await).await;
    });
}

#[test]
fn open_transactions_stage_only_so_much_between_them() {
    play(async |scene| {
        let mut first = scene.create(1, 10 * MB, 1).await;
        let mut second = SqlSession::new(&scene.fleet, &scene.stack.listing, 1);
        let churn = |times| format!("{}; DELETE FROM t WHERE id > 0;", add(900)).repeat(times);
        assert_eq!(first.state_after(&format!("BEGIN; {}", churn(12))).await, "53100");
        let fill = "CREATE TABLE u AS SELECT repeat('x', 9999) FROM generate_series(1, 900); DROP TABLE u;";
        let (most, more) = (format!("BEGIN; {}", fill.repeat(6)), churn(4));
        assert_eq!(states(&mut first, &["ROLLBACK", &most]).await, "ok ok");
        assert_eq!(second.state_after(&more).await, "53100");
        assert_eq!(first.state_after("COMMIT").await, "ok");
        assert_eq!(second.state_after(&more).await, "ok");
    });
}

#[test]
fn idempotency_keys_count_toward_the_size_also_once_restored() {
    for partitions in [1, 2] {
        play(async move |scene| {
            let mut session = scene.create(1, MB, partitions).await;
            let claim = |keys: std::ops::Range<usize>| {
                let set = |key| format!("SET LOCAL rookery.idempotency_key = '{key:08000}';");
                format!("BEGIN; {} COMMIT", String::from_iter(keys.map(|key| set(key).repeat(2))))
            };
            let scripts = [&claim(0..100), &claim(100..200), "ROLLBACK"];
            assert_eq!(states(&mut session, &scripts).await, "ok 53100 ok");
            let used_bytes = scene.used_bytes(1).await;
            assert!((800_000..810_000).contains(&used_bytes), "{used_bytes}");
            scene.back_up().await;
            let mut copy = scene.enter(scene.restore().await.unwrap());
            scene.settle(2).await;
            assert_eq!(scene.used_bytes(2).await, used_bytes);
            assert_eq!(copy.state_after(&claim(7..8)).await, "RK001");
        });
    }
}

#[test]
fn a_full_database_takes_an_idempotency_key_only_with_a_delete() {
    for partitions in [1, 2] {
        play(async move |scene| {
            let mut session = scene.create(1, 10 * MB, partitions).await;
            session.run_script(&add(40)).await.unwrap();
            scene.resize(Operator, scene.used_bytes(1).await - 100_000).await.unwrap();
            let keyed =
                |sql| format!("BEGIN; SET LOCAL rookery.idempotency_key = '{sql}'; {sql}; COMMIT");
            let (update, delete) =
                (keyed("UPDATE t SET body = body"), keyed("DELETE FROM t WHERE id = 1"));
            let scripts =
                [&*update, "ROLLBACK", &delete, &delete, "ROLLBACK", &keyed("TRUNCATE t")];
            assert_eq!(states(&mut session, &scripts).await, "53100 ok ok RK001 ok ok");
        });
    }
}

#[test]
fn a_statement_that_outlasts_a_resize_commits_only_within_the_new_size() {
    for partitions in [1, 2] {
        play(async move |scene| {
            let mut session = scene.create(1, 10 * MB, partitions).await;
            let slow = format!("{} WHERE (SELECT pg_sleep(5)) IS NOT NULL", add(30));
            for (sizes, expected) in [(&[MB / 10, MB][..], "ok"), (&[MB / 2], "53100")] {
                let resize = async {
                    scene.fleet.outside.sleep(REST).await;
                    for &size_bytes in sizes {
                        scene.resize(ann(), size_bytes).await.unwrap();
                    }
                };
                assert_eq!(futures::join!(session.state_after(&slow), resize).0, expected);
            }
        });
    }
}

#[test]
fn a_statement_that_outlasts_a_resize_beside_others_commits_only_within_the_new_size() {
    play(async move |scene| {
        let mut session = scene.create(1, 10 * MB, 1).await;
        let mut other = SqlSession::new(&scene.fleet, &scene.stack.listing, 1);
        let slow = format!("{} WHERE (SELECT pg_sleep(5)) IS NOT NULL", add(30));
        let resize = async {
            scene.fleet.outside.sleep(REST).await;
            scene.resize(ann(), MB / 10).await.unwrap();
            for _ in 0..50 {
                other.run_script("SELECT count(*), pg_sleep(0.1) FROM pg_class").await.unwrap();
            }
        };
        assert_eq!(join(session.state_after(&slow), resize).await.0, "53100");
    });
}

#[test]
fn a_commit_whose_deferred_work_outlasts_a_resize_is_held_to_the_new_size() {
    const LINGER: &str = "CREATE TABLE bell (n int);
        CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON bell INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION linger()";
    for partitions in [1, 2] {
        play(async move |scene| {
            let mut session = scene.create(1, 10 * MB, partitions).await;
            session.run_script(LINGER).await.unwrap();
            for (size_bytes, state) in [(MB, "53100"), (5 * MB, "ok")] {
                scene.resize(ann(), 10 * MB).await.unwrap();
                let script = format!("BEGIN; INSERT INTO bell VALUES (1); {}", add(300));
                assert_eq!(session.state_after(&script).await, "ok");
                let resize = async {
                    scene.fleet.outside.sleep(Duration::from_millis(500)).await;
                    scene.resize(ann(), size_bytes).await.unwrap();
                };
                assert_eq!(join(session.state_after("COMMIT"), resize).await.0, state);
            }
        });
    }
}

#[test]
fn a_customer_cannot_hold_more_than_the_size_that_its_quota_counts() {
    for partitions in [1, 2] {
        play(async move |scene| {
            let mut session = scene.create(1, 10 * MB, partitions).await;
            assert_eq!(session.state_after(&format!("BEGIN; {}", add(300))).await, "ok");
            scene.resize(ann(), MB).await.unwrap();
            assert_eq!(session.state_after("COMMIT").await, "53100");

            scene.resize(ann(), 10 * MB).await.unwrap();
            session.run_script(&add(300)).await.unwrap();
            let refusal = scene.resize(ann(), MB).await.unwrap_err();
            assert!(refusal.to_string().contains("the database holds 3.0 MB"), "{refusal}");

            scene.resize(Operator, MB / 10).await.unwrap();
            scene.back_up().await;
            let size_bytes = scene.restore().await.unwrap().database.size_bytes;
            assert_eq!(size_bytes, scene.used_bytes(1).await);
        });
    }
}

/// The commit comes at one moment after another. It is how a customer would store past its quota.
#[test]
fn a_database_that_a_commit_takes_past_its_new_size_counts_by_what_it_holds() {
    play(async |scene| {
        let (mut session, mut ends) = (scene.create(1, 10 * MB, 1).await, Vec::new());
        scene.set_quota(10 * MB).await;
        for step in 0..40 {
            assert_eq!(session.state_after(&format!("BEGIN; {}", add(10))).await, "ok");
            let commit = async {
                scene.fleet.outside.sleep(step * step * Duration::from_micros(200)).await;
                session.state_after("COMMIT").await == "ok"
            };
            let (is_committed, resized) = join(commit, scene.resize(ann(), SMALL)).await;
            let size_bytes = scene.settle(1).await.size_bytes;
            assert_eq!(size_bytes, if resized.is_ok() { SMALL } else { 10 * MB });
            // A round of the census takes its pause, which is as long as `REST`, and then its readings.
            scene.fleet.outside.sleep(REST / 4).await;
            let counted = size_bytes.max(scene.used_bytes(1).await);
            assert_eq!(scene.counted_bytes().await, counted, "at step {step}");
            scene.create_another(10 * MB - counted + 1).await.unwrap_err();
            ends.push((is_committed, resized.is_ok()));
            scene.resize(ann(), 10 * MB).await.unwrap();
            session.run_script("DELETE FROM t").await.unwrap();
        }
        assert!(ends.contains(&(true, true)), "the race was missed: {ends:?}");
        assert_eq!(ends.last(), Some(&(false, true)));
    });
}

/// So a commit stays while one of its other partitions has no leader.
#[test]
fn a_commit_that_never_leaves_the_gate_holds_up_no_resize() {
    play(async |scene| {
        scene.create(1, 10 * MB, 2).await.run_script(&add(10)).await.unwrap();
        scene.at_each_leader(|leader| async move {
            let (_transaction, anchor_guard) = leader.anchor(None).await.unwrap();
            anchor_guard.pass_gate().await.unwrap();
            pending::<()>().await;
        });
        scene.fleet.outside.sleep(REST / 10).await;
        for size_bytes in [20 * MB, MB] {
            let began = scene.fleet.outside.now();
            scene.resize(ann(), size_bytes).await.unwrap();
            assert!(scene.fleet.outside.now() - began < REST);
            assert_eq!(scene.settle(1).await.size_bytes, size_bytes);
        }
    });
}

#[test]
fn a_shrinking_beside_a_commit_and_another_resize_takes_effect_whole_or_not_at_all() {
    play(async |scene| {
        let mut session = scene.create(1, 10 * MB, 1).await;
        let (customer, operator) = (scene.token_of_ann().await, secret().operator_token());
        for step in 1..100 {
            assert_eq!(session.state_after(&format!("BEGIN; {}", add(10))).await, "ok");
            let others = async {
                scene.fleet.outside.sleep(step * Duration::from_micros(100)).await;
                let later = scene.resize_over_http(&operator, 50 * MB, 50);
                join(session.state_after("COMMIT"), later).await.1
            };
            let (shrunk, later) = join(scene.resize_over_http(&customer, SMALL, 77), others).await;
            let Database { size_bytes, tps, .. } = scene.settle(1).await;
            let answered = [(shrunk, SMALL, 77), (later, 50 * MB, 50)];
            assert!(answered.contains(&(StatusCode::OK, size_bytes, tps)), "{answered:?}");
            assert_eq!(scene.resize_over_http(&operator, 10 * MB, 100).await, StatusCode::OK);
            session.run_script("DELETE FROM t").await.unwrap();
        }
    });
}

/// Gets each request only after [`REST`].
struct Late(Arc<dyn Service>, Arc<Process>);

impl Service for Late {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            self.1.sleep(REST).await;
            self.0.answer(caller, request).await
        })
    }
}

#[test]
fn a_database_that_has_outgrown_its_size_cannot_grow_and_frees_its_quota_as_rows_are_deleted() {
    for partitions in [1, 2] {
        play(async move |scene| {
            let fleet = &scene.fleet;
            drop(scene.create(1, 10 * MB, partitions).await);
            scene.set_quota(10 * MB).await;
            let shown = scene.call(|it| async move { it.show_database(&Operator, &name(1)).await });
            let home = PartitionId(shown.await.unwrap().partitions[0].id);
            let mut session = SqlSession::new(fleet, &scene.stack.listing, 1);
            session.enter_by((fleet.leader_of(home).unwrap().0 + 1) % MACHINES);
            assert_eq!(session.state_after(&format!("BEGIN; {}", add(300))).await, "ok");
            for machine in fleet.machines() {
                let process = fleet.node(machine).unwrap().process;
                let late = |it| Arc::new(Late(it, process)) as Arc<dyn Service>;
                fleet.wires.wrap_service(machine, ServiceId::Backend, late);
            }
            let resize = async {
                fleet.outside.sleep(REST / 10).await;
                scene.resize(ann(), SMALL).await.unwrap();
            };
            assert_eq!(join(session.state_after("COMMIT"), resize).await.0, "ok");
            fleet.outside.sleep(30 * REST).await;
            fleet.machines().for_each(|machine| fleet.crash(machine));
            run::start(fleet).await;

            assert_eq!(scene.settle(1).await.size_bytes, SMALL);
            assert_eq!(scene.counted_bytes().await, scene.used_bytes(1).await);
            let refusal = scene.create_another(8 * MB).await.unwrap_err();
            assert!(refusal.to_string().contains("exceed the quota"), "{refusal}");
            scene.stack.listing.pool.lock().clear();
            let mut session = SqlSession::new(fleet, &scene.stack.listing, 1);
            let scripts = [&*add(1), "SELECT count(*) FROM t", "DELETE FROM t WHERE id > 100"];
            assert_eq!(states(&mut session, &scripts).await, "53100 ok ok");
            scene.create_another(8 * MB).await.unwrap();
            assert_eq!(session.state_after("DROP TABLE t").await, "ok");
            assert_eq!(scene.counted_bytes().await, 8 * MB + SMALL);
        });
    }
}

#[test]
fn a_size_that_was_meant_in_another_unit_is_refused() {
    play(async |scene| {
        drop(scene.create(1, 10 * MB, 1).await);
        let refusals =
            [scene.resize(Operator, 10).await.err(), scene.create_another(10).await.err()];
        for refusal in refusals.map(Option::unwrap) {
            assert!(refusal.to_string().contains("10 bytes is too small"), "{refusal}");
        }
    });
}

#[test]
fn a_restore_that_does_not_fit_is_refused_or_else_given_up() {
    play(async |scene| {
        scene.create(1, 1000 * MB, 1).await.run_script(&add(500)).await.unwrap();
        scene.back_up().await;
        scene.set_room(1, 1000).await;
        let refusal = scene.restore().await.unwrap_err();
        assert!(refusal.to_string().contains("no room for the backup"), "{refusal}");

        scene.set_room(1, RESERVE_BYTES).await;
        let withholds_rows = &scene.stack.listing.files.withholds_rows;
        withholds_rows.store(true, Relaxed);
        scene.restore().await.unwrap();
        scene.set_room(1, 0).await;
        withholds_rows.store(false, Relaxed);
        scene.fleet.outside.sleep(20 * REST).await;
        assert!(scene.settle(2).await.failure.unwrap().contains("has no room for it"));
    });
}

#[test]
fn a_restore_takes_none_of_the_reserve_however_little_it_has_loaded() {
    play(async |scene| {
        scene.create(1, 1000 * MB, 1).await.run_script(&add(50)).await.unwrap();
        scene.back_up().await;
        let withholds_rows = &scene.stack.listing.files.withholds_rows;
        withholds_rows.store(true, Relaxed);
        scene.restore().await.unwrap();
        scene.set_room(1, 0).await;
        withholds_rows.store(false, Relaxed);
        scene.fleet.outside.sleep(20 * REST).await;
        assert!(scene.settle(2).await.failure.unwrap().contains("has no room for it"));
    });
}

#[test]
fn a_large_row_is_backed_up_in_pieces_and_comes_back_whole() {
    for partitions in [1, 2] {
        play(async move |scene| {
            let mut session = scene.create(1, 1000 * MB, partitions).await;
            let script = "ALTER TABLE t ADD a text, ADD n int, ADD b text; INSERT INTO t (n) VALUES (1), (2), (3)";
            session.run_script(script).await.unwrap();
            for column in ["body", "a", "b"] {
                let set = format!(
                    "UPDATE t SET {column} = repeat('{column}' || id, 3000000 / id / id / id)"
                );
                session.run_script(&set).await.unwrap();
            }
            scene.back_up().await;
            let files = scene.stack.listing.files.by_address.lock().clone();
            for (name, file) in files.iter().filter(|it| it.0.ends_with(".rows")) {
                let unpacked_bytes = u32::from_le_bytes(*file.first_chunk().unwrap());
                assert!(unpacked_bytes < 10 << 20, "{name} has {unpacked_bytes}");
            }
            let mut copy = scene.enter(scene.restore().await.unwrap());
            scene.settle(2).await;
            assert_eq!(scene.used_bytes(2).await, scene.used_bytes(1).await);
            let sums = "SELECT id, n, md5(body), md5(a), md5(b) FROM t ORDER BY id";
            copy.run_script("").await.unwrap();
            assert_eq!(
                copy.query(sums, false).await.unwrap(),
                session.query(sums, false).await.unwrap()
            );
            copy.run_script("UPDATE t SET a = 'small'; DELETE FROM t").await.unwrap();
            assert_eq!(scene.used_bytes(2).await, 0);
        });
    }
}
