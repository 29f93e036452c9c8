//! What ends a replica, and what must not: purges, merges, and records that were lost, beside forgotten nodes.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode, header};
use futures::FutureExt;
use rookery_control::api::{
    Consent, CreateDatabase, Cut, MovePartition, RestoreSetAside, SplitDatabase,
};
use rookery_control::{Control, Error, Result, Scope, directory_of, http};
use rookery_layout::PartitionId;
use tokio_postgres::{Config, SimpleQueryMessage};
use tower::ServiceExt;

use super::old_disks::faults_among;
use super::salvage::{REST, Scene, play, play_in_cells};
use super::{Tenant, name, secret};
use crate::stack::{Operator, Stack};

const FILL: &str = "CREATE TABLE t (v text PRIMARY KEY); INSERT INTO t VALUES ('first')";
/// Longer than a partition stays after a merge.
const RETIREMENT: Duration = Duration::from_secs(180);

impl Scene {
    /// Repeats a call at one machine until it succeeds.
    async fn at<T, F>(&self, machine: usize, goal: &str, call: impl Fn(Arc<Control>) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + 'static,
    {
        let attempt = async || {
            let control = self.stack.listing.nodes.lock()[&machine].control.clone();
            self.fleet.on(machine, |_| call(control)).await?.ok()
        };
        self.fleet.insist(goal, attempt).await
    }

    async fn forget_at(&self, machine: usize, lost: &[usize]) {
        for &lost in lost {
            self.fleet.redundancy.set_forgotten(self.fleet.id(lost), true);
            self.at(machine, "forget", |it| async move {
                it.forget(&lost.to_string(), Consent::GIVEN).await
            })
            .await;
        }
    }

    async fn purge_at(&self, machine: usize) {
        let purge =
            |it: Arc<Control>| async move { it.purge_database(&Scope::Operator, &name(0)).await };
        self.at(machine, "purge", purge).await;
    }

    async fn run_at(&self, machine: usize, script: &str) {
        let run = async || self.stack.connect(&self.fleet, machine).run_script(script).await.ok();
        self.fleet.insist(script, run).await;
    }

    async fn split(&self, machine: usize, partitions: usize) {
        let order = move || SplitDatabase { partitions, by: Cut::Hash };
        self.at(machine, "split", |it| async move { it.split_database(&name(0), order()).await })
            .await;
        let settled = self.fleet.insist("split", || self.stack.settled(&self.fleet, 0)).await;
        assert_eq!(settled.len(), partitions);
    }

    fn set_cut_off(&self, some: &[usize], is_cut: bool) {
        let (wires, others) =
            (&self.fleet.wires, self.fleet.machines().filter(|it| !some.contains(it)));
        for (from, to) in
            others.flat_map(|it| some.iter().flat_map(move |&one| [(it, one), (one, it)]))
        {
            if is_cut { wires.cut(from, to) } else { wires.mend(from, to) }
        }
    }

    async fn rest(&self) {
        self.fleet.outside.sleep(REST).await;
    }

    async fn await_up(&self, machines: impl IntoIterator<Item = usize>) {
        for machine in machines {
            let is_up = async || {
                let status =
                    self.at(machine, "ask", |it| async move { Ok(it.node_status().await) });
                status.await.up.then_some(())
            };
            self.fleet.insist("be up", is_up).await;
        }
    }

    async fn await_end(&self, machine: usize, partition: PartitionId) {
        let has_ended =
            async || self.fleet.hosted(machine).await.filter(|it| !it.contains(&partition));
        self.fleet.insist("end a replica", has_ended).await;
    }

    fn has_set_aside(&self, machine: usize, text: &str) -> bool {
        let files = self.fleet.node(machine).unwrap().store.files_set_aside();
        files.iter().any(|file| file.windows(text.len()).any(|it| it == text.as_bytes()))
    }

    /// Restores the first replica of `partition` that is set aside, and runs `script` in the new database.
    async fn restore(&self, machine: usize, partition: PartitionId, script: &str) -> Vec<String> {
        let all = self.at(machine, "list", |it| async move { it.list_set_aside().await }).await;
        let from = &all.replicas.iter().find(|it| it.partition == Some(partition.0)).unwrap().id;
        let restore = |it: Arc<Control>, consent| {
            let (name, from) = ("again".to_owned(), from.clone());
            let order = RestoreSetAside { name, from, size_bytes: None, tps: None, customer: None };
            async move { it.restore_set_aside(order, consent, Some(b"key")).await }
        };
        let is_split = all.replicas.iter().any(|it| it.partitions > Some(1));
        if is_split {
            let refusal = |it| restore(it, Consent::WITHHELD).map(|it| Ok(it.unwrap_err()));
            let refusal = self.at(machine, "be refused", refusal).await.to_string();
            assert!(refusal.contains("part of a transaction"), "{refusal}");
        }
        let consent = Consent { accept_loss: is_split };
        let restored = self.at(machine, "restore", |it| restore(it, consent)).await;
        assert_eq!(restored.may_be_torn, is_split);
        let login: Config = restored.created.url.parse().unwrap();
        let run = async || {
            let client = self.stack.listing.log_in(&self.fleet, &login, machine).await.ok()?;
            client.simple_query(script).await.ok()
        };
        let first = |message| match message {
            SimpleQueryMessage::Row(row) => Some(row.get(0)?.to_owned()),
            _ => None,
        };
        self.fleet.insist(script, run).await.into_iter().filter_map(first).collect()
    }

    /// Machine 0 misses a commit, and goes on alone. The others are cut off, or down.
    async fn give_up_a_commit(&self, script: &str, are_down: bool) {
        self.rest().await;
        self.fleet.crash(0);
        self.run(script).await;
        self.set_cut_off(&[1, 2], true);
        if are_down {
            [1, 2].into_iter().for_each(|machine| self.fleet.crash(machine));
        }
        self.fleet.start(0);
        self.rest().await;
        self.forget_at(0, &[1, 2]).await;
    }

    fn bring_back(&self, machines: &[usize]) {
        self.set_cut_off(machines, false);
        for &machine in machines {
            self.fleet.redundancy.set_forgotten(self.fleet.id(machine), false);
            if self.fleet.node(machine).is_none() {
                self.fleet.start(machine);
            }
        }
    }

    async fn give_replica_to(&self, machine: usize) {
        let partition = self.stack.partitions(0)[0].0;
        let order = move || MovePartition { partition, to: machine.to_string().as_str().into() };
        self.at(machine, "move", |it| async move { it.move_partition(&name(0), order()).await })
            .await;
        self.fleet.insist("move", || self.stack.settled(&self.fleet, 0)).await;
    }

    /// The directory loses a purge, which a holder of the tenant has missed too. Returns that one.
    async fn lose_a_purge(&self) -> usize {
        let (fleet, home) = (&*self.fleet, self.stack.partitions(0)[0]);
        self.run(FILL).await;
        let holders = self.holders(home).await;
        let cell =
            fleet.cells().into_iter().find(|&it| fleet.machines_in(it).contains(&holders[0]));
        let mut directory = self.holders(directory_of(cell.unwrap())).await;
        directory.sort_by_key(|it| !holders.contains(it));
        // Or the purge would wait for the node that misses it (PURGE-2).
        self.give_replica_to(directory[0]).await;
        let holder =
            self.holders(home).await.into_iter().find(|it| !directory.contains(it)).unwrap();
        self.rest().await;
        [holder, directory[0]].into_iter().for_each(|machine| fleet.crash(machine));
        self.purge_at(directory[1]).await;
        self.rest().await;
        directory[1..].iter().for_each(|&machine| fleet.crash(machine));
        [holder, directory[0]].into_iter().for_each(|machine| fleet.start(machine));
        self.rest().await;
        self.forget_at(directory[0], &directory[1..]).await;
        self.await_end(holder, home).await;
        holder
    }
}

#[test]
fn a_purge_at_forgotten_nodes_neither_erases_nor_cripples_the_database() {
    for (machines, kept) in [(3, 0), (4, 0), (4, 1), (4, 2), (5, 0), (5, 2)] {
        for restarted in [&[][..], &[true], &[false], &[true, false]] {
            play(machines, move |scene: Scene| async move {
                let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
                scene.run(FILL).await;
                let mut lost = scene.holders(PartitionId::ROOT).await;
                let survivor = lost.remove(kept);
                scene.rest().await;
                scene.set_cut_off(&lost, true);
                scene.rest().await;
                scene.forget_at(survivor, &lost).await;
                scene
                    .run_at(survivor, "INSERT INTO t VALUES ('meanwhile') ON CONFLICT DO NOTHING")
                    .await;
                scene.purge_at(lost[0]).await;
                scene.rest().await;

                let restarts = |it: &usize| restarted.contains(&lost.contains(it));
                fleet.machines().filter(restarts).for_each(|machine| fleet.crash(machine));
                scene.set_cut_off(&lost, false);
                fleet.machines().filter(restarts).for_each(|machine| fleet.start(machine));
                scene.rest().await;
                scene.bring_back(&lost);
                scene.repair().await;
                scene.await_up(fleet.machines()).await;
                let holders = scene.holders(home).await;
                assert_eq!(holders.len(), 3);
                scene.rest().await;
                fleet.crash(*holders.iter().find(|it| !lost.contains(it)).unwrap());
                let count = async || scene.stack.connect(fleet, lost[0]).count("t").await;
                assert_eq!(
                    fleet
                        .insist(&format!("count with {machines} {kept} {restarted:?}"), count)
                        .await,
                    2
                );
            });
        }
    }
}

impl Scene {
    /// A machine with a replica of the directory, and none of the tenant.
    async fn suspect(&self) -> usize {
        let holders = self.holders(self.stack.partitions(0)[0]).await;
        self.holders(PartitionId::ROOT).await.into_iter().find(|it| !holders.contains(it)).unwrap()
    }

    async fn alerts_at(&self, machine: usize) -> Vec<String> {
        self.at(
            machine,
            "ask",
            |it| async move { Ok(faults_among(it.fleet_status().await.alerts)) },
        )
        .await
    }
}

#[test]
fn a_purge_at_forgotten_nodes_spares_a_database_of_which_they_have_every_replica() {
    // In two minutes the forgotten nodes replace the survivor in their directory.
    for (machines, cut_seconds) in [(4, 6), (4, 120), (6, 6), (6, 120)] {
        play(machines, move |scene: Scene| async move {
            let fleet = &scene.fleet;
            scene.run(FILL).await;
            let survivor = scene.suspect().await;
            let lost = Vec::from_iter(fleet.machines().filter(|&it| it != survivor));
            scene.rest().await;
            scene.set_cut_off(&lost, true);
            fleet.outside.sleep(Duration::from_secs(cut_seconds)).await;
            scene.forget_at(survivor, &lost).await;
            scene.purge_at(lost[0]).await;
            scene.rest().await;
            scene.bring_back(&lost);
            fleet.outside.sleep(10 * REST).await;
            let count = async || scene.stack.connect(fleet, survivor).count("t").await;
            assert_eq!(fleet.insist("count", count).await, 1);
        });
    }
}

#[test]
fn a_purge_that_waits_for_a_node_is_final_and_erases_once_that_is_back_or_forgotten() {
    for (is_dropped, returns) in [(false, false), (false, true), (true, false), (true, true)] {
        play(6, move |scene: Scene| async move {
            let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
            scene.run(FILL).await;
            let (suspect, holders) = (scene.suspect().await, scene.holders(home).await);
            let (at, operator) = (holders[0], &Scope::Operator);
            if is_dropped {
                scene
                    .at(at, "drop", |it| async move { it.drop_database(operator, &name(0)).await })
                    .await;
            }
            scene.rest().await;
            fleet.crash(suspect);
            scene.rest().await;
            let id = rookery_layout::TenantId(home.0);
            let purge = |it| async move {
                let request = Request::delete(format!("/v1/databases/{}?purge=true", name(0)))
                    .header(header::AUTHORIZATION, format!("Bearer {}", secret().operator_token()))
                    .header(header::IF_MATCH, id.to_string());
                Ok(http::router(it)
                    .oneshot(request.body(Body::empty()).unwrap())
                    .await
                    .unwrap()
                    .status())
            };
            assert_eq!(scene.at(at, "purge", purge).await, StatusCode::OK);
            scene.rest().await;
            let kept =
                scene.at(at, "list", |it| async move { it.list_dropped(operator, None).await });
            assert!(kept.await.is_empty());
            let undrop =
                |it: Arc<Control>| async move { Ok(it.undrop_database(operator, &name(0)).await) };
            assert!(matches!(scene.at(at, "undrop", undrop).await, Err(Error::NotFound(_))));
            let login = scene.stack.listing.tenants.lock()[0].credentials.clone();
            assert!(scene.stack.listing.log_in(fleet, &login, at).await.is_err());
            assert!(fleet.hosted(at).await.unwrap().contains(&home));
            assert!(scene.alerts_at(at).await.concat().contains(&format!("forget {suspect}`")));

            if returns {
                fleet.start(suspect)
            } else {
                scene.fleet.redundancy.set_forgotten(scene.fleet.id(suspect), true);
                assert_eq!(refusal_to_forget(&scene, at, suspect).await, None);
            }
            for &machine in &holders {
                scene.await_end(machine, home).await;
                assert!(!scene.has_set_aside(machine, "first"));
            }
            assert_eq!(scene.alerts_at(at).await, [""; 0]);
        });
    }
}

#[test]
fn a_purge_waits_for_no_node_that_is_known_to_have_no_replica_of_the_directory() {
    play(9, async |scene: Scene| {
        let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
        scene.rest().await;
        let busy = [scene.holders(home).await, scene.holders(PartitionId::ROOT).await].concat();
        fleet.crash(fleet.machines().find(|it| !busy.contains(it)).unwrap());
        scene.purge_at(busy[0]).await;
        scene.await_end(busy[0], home).await;
    });
}

#[test]
fn a_forgotten_replica_that_returns_once_its_partition_has_been_merged_away_is_set_aside() {
    for are_down in [false, true] {
        play(3, move |scene: Scene| async move {
            let fleet = &scene.fleet;
            scene.run(FILL).await;
            scene.split(0, 2).await;
            let retired = scene.stack.partitions(0)[1];
            let insert =
                "INSERT INTO t SELECT 'lost' || generate_series(1, 20) ON CONFLICT DO NOTHING";
            scene.give_up_a_commit(insert, are_down).await;
            let merge = || SplitDatabase { partitions: 1, by: Cut::Hash };
            scene
                .at(0, "merge", |it| async move { it.split_database(&name(0), merge()).await })
                .await;
            fleet.outside.sleep(RETIREMENT).await;
            scene.await_end(0, retired).await;

            scene.bring_back(&[1, 2]);
            scene.rest().await;
            scene.repair().await;
            scene.await_up(fleet.machines()).await;
            for machine in [1, 2] {
                scene.await_end(machine, retired).await;
                let files = fleet.node(machine).unwrap().store.files_set_aside();
                let has_rows = |file: &&Vec<u8>| file.windows(4).any(|it| it == b"lost");
                assert_eq!(files.iter().filter(has_rows).count(), 2);
            }

            let count =
                "INSERT INTO t VALUES ('new') ON CONFLICT DO NOTHING; SELECT count(*) FROM t";
            assert_eq!(scene.restore(0, retired, count).await, ["22"]);
            assert_eq!(scene.stack.connect(fleet, 0).count("t").await, Some(1));
            scene.purge_at(0).await;
            assert!(fleet.machines().all(|machine| !scene.has_set_aside(machine, "lost")));
        });
    }
}

#[test]
fn a_forgotten_replica_of_a_merged_partition_outlasts_the_silence_of_its_last_holders() {
    play(9, async |scene: Scene| {
        let fleet = &scene.fleet;
        scene.run(FILL).await;
        scene.split(0, 2).await;
        let retired = scene.stack.partitions(0)[1];
        let holders = scene.holders(retired).await;
        let (last, forgotten) = (holders[0], [holders[1], holders[2]]);
        scene.rest().await;
        fleet.crash(last);
        let insert = "INSERT INTO t SELECT 'lost' || generate_series(1, 20) ON CONFLICT DO NOTHING";
        scene.run_at(forgotten[0], insert).await;
        forgotten.into_iter().for_each(|machine| fleet.crash(machine));
        fleet.start(last);
        scene.rest().await;
        scene.forget_at(last, &forgotten).await;
        let repaired = async || {
            let holders = scene.holders(retired).await;
            (holders.len() == 3 && forgotten.iter().all(|it| !holders.contains(it)))
                .then_some(holders)
        };
        let witnesses = fleet.insist("repair", repaired).await;
        let merge = || SplitDatabase { partitions: 1, by: Cut::Hash };
        scene
            .at(last, "merge", |it| async move { it.split_database(&name(0), merge()).await })
            .await;
        fleet.outside.sleep(RETIREMENT).await;

        // Only they know that a commit was given up. Once drained, they take no quorum with them.
        for &machine in &witnesses {
            fleet.insist("drain", || scene.stack.set_draining(fleet, machine, true)).await;
        }
        for &machine in &witnesses {
            let is_empty = async || fleet.hosted(machine).await?.is_empty().then_some(());
            fleet.insist("empty a machine", is_empty).await;
        }
        scene.rest().await;
        witnesses.iter().for_each(|&machine| fleet.crash(machine));
        scene.bring_back(&forgotten);
        fleet.outside.sleep(10 * REST).await;
        for machine in forgotten {
            assert!(fleet.hosted(machine).await.unwrap().contains(&retired));
        }

        witnesses.iter().for_each(|&machine| fleet.start(machine));
        for machine in forgotten {
            scene.await_end(machine, retired).await;
        }
        let all = scene.at(last, "list", |it| async move { it.list_set_aside().await }).await;
        assert_eq!(all.replicas.iter().filter(|it| it.partition == Some(retired.0)).count(), 2);
        assert!(forgotten.iter().all(|&machine| scene.has_set_aside(machine, "lost")));
    });
}

#[test]
fn a_purge_erases_the_replicas_of_forgotten_nodes_that_return() {
    for are_down in [false, true] {
        play(3, move |scene: Scene| async move {
            let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
            scene.give_up_a_commit(FILL, are_down).await;
            scene.purge_at(0).await;
            scene.bring_back(&[1, 2]);
            scene.await_up(fleet.machines()).await;
            for machine in fleet.machines() {
                scene.await_end(machine, home).await;
                assert!(!scene.has_set_aside(machine, "first"));
            }
        });
    }
}

#[test]
fn a_purge_waits_for_no_silent_node_and_its_record_outlasts_a_salvage() {
    play(3, async |scene: Scene| {
        let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
        scene.run(FILL).await;
        fleet.crash(0);
        fleet.redundancy.set_forgotten(fleet.id(0), true);
        scene.at(1, "forget", |it| async move { it.forget("0", Consent::WITHHELD).await }).await;
        scene.bring_back(&[0]);
        scene.repair().await;
        scene.rest().await;
        fleet.node(2).unwrap().process.set_paused(true);
        scene.rest().await;
        scene.purge_at(0).await;
        for machine in [0, 1] {
            scene.await_end(machine, home).await;
        }
        fleet.crash(1);
        scene.rest().await;
        scene.forget_at(0, &[2, 1]).await;
        fleet.wipe(1);
        fleet.start(1);
        fleet.node(2).unwrap().process.set_paused(false);
        scene.await_end(2, home).await;
        scene.await_up(fleet.machines()).await;
        assert!(fleet.machines().all(|machine| !scene.has_set_aside(machine, "first")));
    });
}

#[test]
fn a_replica_that_nothing_accounts_for_is_set_aside_and_holds_up_nothing() {
    for machines in [6, 12] {
        play_in_cells(machines, 6, async |scene: Scene| {
            let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
            let holder = scene.lose_a_purge().await;
            assert!(scene.has_set_aside(holder, "first"));
            scene.await_up([holder]).await;

            let copy = fleet.back_up(holder);
            scene.rest().await;
            fleet.crash(holder);
            fleet.restore(holder, &copy);
            fleet.start(holder);
            scene.await_up([holder]).await;
            fleet.insist("drain", || scene.stack.set_draining(fleet, holder, true)).await;
            let is_empty = async || fleet.hosted(holder).await?.is_empty().then_some(());
            fleet.insist("empty a machine", is_empty).await;
            assert_eq!(scene.restore(holder, home, "SELECT v FROM t").await, ["first"]);
        });
    }
}

/// A creation that is repeated with the same key gets the same nonce, as a rewind does.
#[test]
fn a_purge_removes_no_file_of_another_database_with_the_same_nonce() {
    play_in_cells(6, 6, async |scene: Scene| {
        let create = |it: Arc<Control>| async move {
            let order =
                CreateDatabase { name: name(0), size_bytes: 1 << 30, tps: 1, customer: None };
            it.create_database(&Scope::Operator, order, Some(b"key")).await
        };
        scene.purge_at(0).await;
        let real = scene.at(0, "create", create).await;
        let home = PartitionId(real.database.id[1..].parse().unwrap());
        scene.stack.listing.tenants.lock()[0] =
            Tenant { credentials: real.url.parse().unwrap(), partitions: vec![home], split: None };
        let holder = scene.lose_a_purge().await;
        scene.at(holder, "create", create).await;
        scene.purge_at(holder).await;
        scene.fleet.outside.sleep(10 * REST).await;
        assert!(scene.has_set_aside(holder, "first"));
    });
}

#[test]
fn a_purge_at_forgotten_nodes_removes_no_file_on_the_others() {
    play(3, async |scene: Scene| {
        let fleet = &scene.fleet;
        scene.give_up_a_commit(FILL, true).await;
        scene.bring_back(&[1, 2]);
        scene.repair().await;
        scene.await_up(fleet.machines()).await;
        scene.set_cut_off(&[0, 2], true);
        scene.rest().await;
        scene.forget_at(1, &[0, 2]).await;
        scene.purge_at(0).await;
        scene.bring_back(&[0, 2]);
        scene.repair().await;
        fleet.outside.sleep(10 * REST).await;
        assert!(scene.has_set_aside(1, "first"));

        let all = scene.at(0, "list", |it| async move { it.list_set_aside().await }).await;
        for id in all.replicas.into_iter().map(|it| it.id) {
            let remove = |it: Arc<Control>| {
                let id = id.clone();
                async move { it.remove_set_aside(&id).await }
            };
            scene.at(0, "remove", remove).await;
        }
        assert!(
            fleet.machines().all(|it| fleet.node(it).unwrap().store.files_set_aside().is_empty())
        );
    });
}

/// This is why a node that was forgotten is taken back, and does not start over.
#[test]
fn a_database_whose_nodes_were_all_forgotten_serves_again_when_they_return() {
    play(6, async |scene: Scene| {
        let fleet = &scene.fleet;
        scene.run(FILL).await;
        let holders = scene.holders(scene.stack.partitions(0)[0]).await;
        let other = fleet.machines().find(|it| !holders.contains(it)).unwrap();
        scene.set_cut_off(&holders, true);
        scene.rest().await;
        scene.forget_at(other, &holders).await;
        fleet.outside.sleep(10 * REST).await;
        scene.bring_back(&holders);
        let count = async || scene.stack.connect(fleet, other).count("t").await;
        assert_eq!(fleet.insist("count", count).await, 1);
    });
}

#[test]
fn a_drop_at_forgotten_nodes_is_undone_when_they_return() {
    play(3, async |scene: Scene| {
        let fleet = &scene.fleet;
        scene.run(FILL).await;
        scene.give_up_a_commit("INSERT INTO t VALUES ('lost') ON CONFLICT DO NOTHING", false).await;
        scene
            .at(1, "drop", |it| async move { it.drop_database(&Scope::Operator, &name(0)).await })
            .await;
        scene.bring_back(&[1, 2]);
        scene.rest().await;
        scene.repair().await;
        scene.await_up(fleet.machines()).await;
        fleet.crash(0);
        let count = async || scene.stack.connect(fleet, 1).count("t").await;
        assert_eq!(fleet.insist("count", count).await, 1);
    });
}

#[test]
fn a_forget_names_the_split_databases_that_may_show_part_of_a_transaction() {
    for partitions in [1, 2] {
        play(3, move |scene: Scene| async move {
            if partitions > 1 {
                scene.split(0, partitions).await;
            }
            scene.rest().await;
            [1, 2].into_iter().for_each(|machine| scene.fleet.crash(machine));
            scene.rest().await;
            scene.forget_at(0, &[1]).await;
            scene.fleet.redundancy.set_forgotten(scene.fleet.id(2), true);
            let told = scene
                .at(0, "forget", |it| async move { it.forget("2", Consent::GIVEN).await })
                .await;
            assert!(told.at_risk.contains(&name(0)));
            assert_eq!(told.may_be_torn, Vec::from_iter((partitions > 1).then(|| name(0))));
        });
    }
}

/// The refusal of an order without consent, if it is refused.
async fn refusal_to_forget(scene: &Scene, asked: usize, lost: usize) -> Option<String> {
    let forget = move |it: Arc<Control>| async move {
        Ok(it.forget(&lost.to_string(), Consent::WITHHELD).await.err().map(|it| it.to_string()))
    };
    scene.at(asked, "forget", forget).await
}

async fn is_barred_anywhere(scene: &Scene, machine: usize) -> bool {
    let (fleet, disk) = (&scene.fleet, scene.fleet.id(machine));
    let ask = |at| fleet.on(at, move |node| async move { node.cluster.is_barred(disk).await });
    futures::future::join_all(fleet.machines().map(ask)).await.contains(&Some(true))
}

#[test]
fn a_forget_that_may_lose_commits_names_the_databases_and_changes_nothing() {
    play(3, async |scene: Scene| {
        scene.rest().await;
        [1, 2].into_iter().for_each(|machine| scene.fleet.crash(machine));
        scene.rest().await;
        for lost in [1, 2] {
            let refusal = refusal_to_forget(&scene, 0, lost).await.unwrap();
            assert!(refusal.contains(&name(0)) && refusal.contains("--accept-loss"), "{refusal}");
            assert!(!is_barred_anywhere(&scene, lost).await);
        }
        [1, 2].into_iter().for_each(|machine| scene.fleet.start(machine));
        scene.run("CREATE TABLE kept (a int)").await;
        scene.rest().await;

        scene.fleet.crash(2);
        scene.rest().await;
        scene.fleet.redundancy.set_forgotten(scene.fleet.id(2), true);
        assert_eq!(refusal_to_forget(&scene, 0, 2).await, None);
        assert!(is_barred_anywhere(&scene, 2).await);
    });
}

/// Their leader is at work as the cut heals, so its heartbeats are answered with the survivor's term.
#[test]
fn a_forgotten_majority_that_returns_at_work_undoes_no_commit_of_the_survivor() {
    for millis in (0..500).step_by(50) {
        play(3, move |scene: Scene| async move {
            let (fleet, home) = (&scene.fleet, scene.stack.partitions(0)[0]);
            scene.run(FILL).await;
            scene.rest().await;
            scene.set_cut_off(&[1, 2], true);
            scene.rest().await;
            scene.forget_at(0, &[1, 2]).await;
            scene.run_at(0, "INSERT INTO t VALUES ('after') ON CONFLICT DO NOTHING").await;
            fleet.outside.sleep(Duration::from_millis(millis)).await;
            let read = async {
                loop {
                    scene.stack.connect(fleet, 1).count("t").await;
                    fleet.outside.sleep(Duration::from_millis(20)).await;
                }
            };
            let heal = async {
                fleet.outside.sleep(Duration::from_secs(1)).await;
                scene.bring_back(&[1, 2]);
                scene.rest().await;
            };
            tokio::select! { biased; () = heal => {} () = read => {} }
            scene.repair().await;
            assert_eq!(scene.holders(home).await.len(), 3);
            for machine in fleet.machines() {
                let count = async || scene.stack.connect(fleet, machine).count("t").await;
                assert_eq!(fleet.insist("count", count).await, 2);
            }
        });
    }
}
