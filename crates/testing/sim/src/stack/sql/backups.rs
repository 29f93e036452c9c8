//! Backups and restores of a bank, with a crash at every step, and under load, moves and chance.
//!
//! A restored bank is audited the moment that any node would let a client in. It must have every
//! account, all the money, and every transfer that was acknowledged before the backup was asked for.
//! `make test` tries a sample, and `make crash-points` every step and many seeds.

mod clocks;
mod damage;
mod files;
mod first_backups;
mod former_lives;
mod lists;
mod moments;
mod old_disks;
mod prefixes;
mod reach;
mod replays;
mod rewinds;
mod strangers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all, join3};
use rookery_control::Control;
use rookery_control::Scope::{Customer, Operator};
use rookery_control::api::{
    Backup, BackupSchedule, CreateDatabase, CreatedDatabase, Cut, Database, OrderBackup,
    RestoreDatabase, SplitDatabase,
};
use rookery_layout::PartitionId;
use rookery_transaction::Leader;

use super::backup_store::Speed;
use super::{SqlSession, SqlStack, Tenant, name};
use crate::fleet::{Fleet, PROGRESS_MAX};
use crate::run::{self, is_thorough};
use crate::world::{Process, World};

const MACHINES: usize = 4;
const ACCOUNTS: usize = 600;
const TELLERS: usize = 3;
const DOWNTIME: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_millis(10);
const KEEP: usize = 2;
const DAY_MICROS: i64 = 24 * 3600 * 1_000_000;
const RACE_STEPS: u32 = 24;
const RACE_STEP: Duration = Duration::from_millis(250);
const SLOW_MS: &[u64] = &[20, 40, 80, 160];
const SLOW: Speed = Speed { reads_ms: SLOW_MS, writes_ms: SLOW_MS };

struct Bank {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    transfers: AtomicUsize,
    /// From when it is open until its copies are audited.
    is_at_risk: AtomicBool,
    /// Of those that are left to chance.
    crashes_left: AtomicUsize,
    days_passed: AtomicI64,
}

impl Bank {
    /// Repeats a call until it succeeds.
    async fn call<T: Send + 'static, F>(&self, goal: &str, call: impl Fn(Arc<Control>) -> F) -> T
    where
        F: Future<Output = rookery_control::Result<T>> + 'static,
    {
        let attempt = || async {
            let machine = self.fleet.any_machine();
            self.fleet.node(machine).filter(|node| !node.process.is_paused())?;
            let control = self.stack.listing.nodes.lock()[&machine].control.clone();
            self.fleet.on(machine, |_| call(control)).await?.ok()
        };
        self.fleet.insist(goal, attempt).await
    }

    /// Looks often enough that no request to a slow vault, and no stage of a move, passes unseen.
    async fn until(&self, goal: &str, is_reached: impl Fn() -> bool) {
        let deadline = self.fleet.world.now() + PROGRESS_MAX;
        while !is_reached() {
            assert!(self.fleet.world.now() < deadline, "no progress: could not {goal}");
            self.fleet.outside.sleep(Duration::from_millis(1)).await;
        }
    }

    /// Sets all clocks forward, and waits until the cell has compared them twice.
    async fn pass_days(&self, days: i64) {
        let micros = (self.days_passed.fetch_add(days, Relaxed) + days) * DAY_MICROS;
        self.fleet.machines().for_each(|machine| self.fleet.set_clock_error(machine, micros));
        self.fleet.outside.sleep(Duration::from_secs(70)).await;
    }

    /// After this, only their number keeps the backups that there are.
    async fn age_backups(&self) {
        self.pass_days(KEEP as i64 + 1).await;
    }

    /// Takes just enough backups, and lets enough time pass, for all earlier ones to go.
    async fn push_backups_out(&self) -> [String; KEEP] {
        let first = self.back_up_anew().await;
        self.age_backups().await;
        [first, self.back_up_anew().await]
    }

    fn set_speed(&self, speed: Speed) {
        *self.stack.listing.files.speed.lock() = speed;
    }

    fn files(&self) -> Vec<String> {
        self.stack.listing.files.by_address.lock().keys().cloned().collect()
    }

    /// Returns the folder of the next backup, once that has so many chunks and no manifest.
    async fn await_chunks(&self, count: usize) -> String {
        let (before, last) = (self.files(), format!("/{:06}.rows", count - 1));
        let folder = || {
            let mut new = self.files().into_iter().filter(|it| !before.contains(it));
            new.find_map(|it| Some(it.strip_suffix(&last)?.to_owned()))
        };
        self.until("begin a backup", || folder().is_some()).await;
        let folder = folder().unwrap();
        assert!(!self.files().contains(&format!("{folder}/manifest")));
        folder
    }

    fn home_leader(&self) -> Option<(usize, Arc<Leader>)> {
        self.fleet.leader_of(self.fleet.stack.partitions(0)[0])
    }

    async fn listed(&self) -> Vec<Backup> {
        self.call("list backups", |it| async move { it.backups_of(&Operator, &name(0)).await })
            .await
    }

    async fn order_backup(&self, force: bool) {
        let order = OrderBackup { force };
        let back_up =
            |it: Arc<Control>| async move { it.back_up(&Operator, &name(0), order).await };
        self.call("order a backup", back_up).await;
    }

    /// Returns why it failed, if it did.
    async fn await_backup(&self) -> Option<String> {
        let ended = || async { Some(self.show(0).await).filter(|it| !it.backing_up) };
        self.fleet.insist("back up", ended).await.failure
    }

    fn session(&self, tenant: usize) -> SqlSession {
        SqlSession::new(&self.fleet, &self.stack.listing, tenant)
    }

    async fn show(&self, tenant: usize) -> Database {
        self.call("list", |it| async move { it.list_databases(&Operator).await })
            .await
            .swap_remove(tenant)
    }

    async fn schedule(&self, every_seconds: u64) {
        let (to, every_seconds) = (Some("/vault".to_owned()), Some(every_seconds));
        let order = BackupSchedule { to, every_seconds, keep: Some(KEEP as u32), adopted: None };
        let schedule = |it: Arc<Control>| {
            let order = order.clone();
            async move { it.schedule_backups(order).await }
        };
        self.call("schedule", schedule).await;
    }

    async fn split(&self, partitions: usize) {
        let order = move || SplitDatabase { partitions, by: Cut::Hash };
        self.call("split", |it| async move { it.split_database(&name(0), order()).await }).await;
    }

    /// Returns how many partitions the tenant then has.
    async fn settle(&self, tenant: usize) -> usize {
        self.fleet
            .insist("finish its moves", || self.stack.settled(&self.fleet, tenant))
            .await
            .len()
    }

    async fn open(&self, partitions: usize) {
        run::start(&self.fleet).await;
        self.fleet.stack.found(&self.fleet).await;
        let script = format!(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, note text);
             CREATE TABLE entry (id serial, teller int);
             INSERT INTO account SELECT n, 0, repeat('x', 2000) FROM generate_series(1, {ACCOUNTS}) n"
        );
        self.session(0).run_script(&script).await.unwrap();
        self.split(partitions).await;
        self.settle(0).await;
        self.schedule(0).await;
        self.is_at_risk.store(true, Relaxed);
    }

    async fn serve(&self, teller: usize) {
        while self.is_at_risk.load(Relaxed) {
            let other = TELLERS + 1 + self.fleet.dice().below(ACCOUNTS - TELLERS);
            let transfer = format!(
                "UPDATE account SET balance = balance - 1 WHERE id = {teller};
                 UPDATE account SET balance = balance + 1 WHERE id = {other};
                 INSERT INTO entry (teller) VALUES ({teller})"
            );
            let is_done = self.session(0).run_script(&transfer).await.is_ok();
            self.transfers.fetch_add(is_done.into(), Relaxed);
            self.fleet.outside.sleep(2 * PROBE_PAUSE).await;
        }
    }

    /// Returns how many transfers the backup must have.
    async fn back_up(&self) -> usize {
        loop {
            let transfers = self.transfers.load(Relaxed);
            self.order_backup(false).await;
            match self.await_backup().await {
                None => return transfers,
                Some(failure) => assert!(failure.contains("out of order"), "{failure}"),
            }
        }
    }

    /// Returns the first machine to let clients in.
    async fn restore(&self, tenant: usize, from: &str) -> usize {
        let restore = |it: Arc<Control>| {
            let order = restore_order(tenant, from);
            async move { it.restore_database(&Operator, order, Some(b"key")).await }
        };
        self.await_restore(tenant, self.call("order a restore", restore).await).await
    }

    /// One attempt, while all nodes are well.
    async fn try_restore(
        &self,
        order: RestoreDatabase,
    ) -> rookery_control::Result<CreatedDatabase> {
        let restore =
            |it: Arc<Control>| async move { it.restore_database(&Operator, order, None).await };
        self.stack.control(&self.fleet, restore).await.unwrap()
    }

    async fn await_restore(&self, tenant: usize, created: CreatedDatabase) -> usize {
        let credentials = created.url.parse().unwrap();
        self.stack.listing.tenants.lock().push(Tenant {
            credentials,
            partitions: Vec::new(),
            split: None,
        });
        let serves = |machine: &usize| {
            self.stack.listing.nodes.lock()[machine].control.tenants().get(&name(tenant)).is_some()
        };
        for _ in 0..10_000 {
            match self.fleet.machines().find(serves) {
                Some(machine) => return machine,
                None => self.fleet.outside.sleep(PROBE_PAUSE).await,
            }
        }
        panic!("it was not restored: {:?}", self.show(tenant).await)
    }

    async fn audit(&self, tenant: usize, machine: usize, transfers: usize) {
        let query = format!(
            "SELECT count(*), sum(balance), -sum(balance) FILTER (WHERE id <= {TELLERS}),
                (SELECT count(*) FROM entry), (SELECT count(*) FROM entry WHERE id >= (SELECT nextval('entry_id_seq')))
             FROM account"
        );
        let read = || async {
            let mut session = self.session(tenant);
            crate::stack::Session::enter_by(&mut session, machine);
            session.run_script("").await.ok()?;
            session.query(&query, false).await.ok()
        };
        let row = self.fleet.insist("audit", read).await.remove(0).into_iter();
        let figures = Vec::from_iter(row.map(|cell| cell.unwrap().parse::<usize>().unwrap()));
        assert_eq!(figures, [ACCOUNTS, 0, figures[3], figures[3], 0]);
        assert!(figures[3] >= transfers, "it has {} of {transfers} transfers", figures[3]);
    }

    /// The vault holds the backup up until rows are moving, and then answers its reads at once. So
    /// unless something else fails just then, the snapshot falls inside the move.
    async fn back_up_in_mid_move(&self, partitions: usize) -> usize {
        self.set_speed(Speed { reads_ms: &[], ..SLOW });
        let steer = async {
            let is_ordered = || async { self.show(0).await.backing_up.then_some(()) };
            self.fleet.insist("order a backup", is_ordered).await;
            let is_moving =
                || self.home_leader().is_some_and(|it| it.1.state().shadowing.is_some());
            let release = async {
                self.until("begin a move", is_moving).await;
                self.set_speed(Speed { reads_ms: &[0], ..SLOW });
                self.await_chunks(1).await;
                self.set_speed(SLOW);
            };
            join(self.split(partitions), release).await
        };
        join(self.back_up(), steer).await.0
    }

    /// Restores the latest backup and audits it.
    async fn copy(&self, tenant: usize, transfers: usize) {
        let machine = self.restore(tenant, &name(0)).await;
        self.audit(tenant, machine, transfers).await;
    }

    /// Nothing is left but finished backups and tombstones, once one has been taken in peace.
    async fn close(&self) {
        self.is_at_risk.store(false, Relaxed);
        self.stack.listing.files.failure_odds.store(0, Relaxed);
        self.fleet.outside.sleep(2 * DOWNTIME).await;
        self.settle(0).await;
        self.age_backups().await;
        self.order_backup(true).await;
        assert_eq!(self.await_backup().await, None);
        let kept = self.listed().await;
        assert!(kept.len() == KEEP && kept.iter().all(|it| it.flaw.is_none()), "{kept:?}");
        let is_kept = |file: &String| kept.iter().any(|it| file.starts_with(&it.address));
        let rest = self.files().into_iter().filter(|it| !is_kept(it));
        let (tombstones, rest): (Vec<_>, Vec<_>) = rest.partition(|it| it.ends_with(".removed"));
        assert_eq!(rest, ["/vault/rookery-backups.txt"]);
        assert!(tombstones.iter().filter(|it| it.contains("-0-")).count() <= 1, "{tombstones:?}");
    }

    async fn back_up_anew(&self) -> String {
        self.order_backup(true).await;
        assert_eq!(self.await_backup().await, None);
        self.listed().await.swap_remove(0).address
    }

    /// The next backup has one transfer more.
    async fn transfer(&self) {
        let transfer = "UPDATE account SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END
            WHERE id IN (1, 9); INSERT INTO entry (teller) VALUES (1)";
        self.session(0).run_script(transfer).await.unwrap();
    }

    fn has(&self, backup: &str) -> bool {
        self.files().contains(&format!("{backup}/manifest"))
    }

    fn rename(&self, from: &str, to: &str) {
        let files = &mut *self.stack.listing.files.by_address.lock();
        let renamed = |(name, bytes): (String, _)| (name.replace(from, to), bytes);
        *files = std::mem::take(files).into_iter().map(renamed).collect();
    }

    /// Stops these machines at once, and starts them on the same disks at another site.
    async fn move_to(self: &Arc<Self>, place: &'static str, machines: Vec<usize>) {
        *self.stack.listing.place.lock() = place;
        self.crash(machines);
        self.fleet.outside.sleep(5 * DOWNTIME).await;
    }

    fn crash(self: &Arc<Self>, machines: Vec<usize>) {
        machines.iter().for_each(|&machine| self.fleet.crash(machine));
        let bank = self.clone();
        self.fleet.outside.spawn(async move {
            bank.fleet.outside.sleep(DOWNTIME).await;
            machines.iter().for_each(|&machine| bank.fleet.start(machine));
        });
    }
}

fn restore_order(tenant: usize, from: &str) -> RestoreDatabase {
    let (name, from) = (name(tenant), from.to_owned());
    RestoreDatabase { name, from, size_bytes: None, tps: None, customer: None }
}

/// Shows each step that a node takes, while the bank is at risk and all nodes run, to `chance`.
fn play<T: Send + 'static, F: Future<Output = T> + 'static>(
    seed: u64,
    story: impl FnOnce(Arc<Bank>) -> F,
    chance: impl FnMut(&Arc<Bank>, usize),
) -> T {
    play_on(MACHINES, seed, story, chance)
}

fn play_on<T: Send + 'static, F: Future<Output = T> + 'static>(
    machines: usize,
    seed: u64,
    story: impl FnOnce(Arc<Bank>) -> F,
    chance: impl FnMut(&Arc<Bank>, usize),
) -> T {
    play_with(SqlStack::new(1, machines), machines, seed, story, chance)
}

fn play_with<T: Send + 'static, F: Future<Output = T> + 'static>(
    stack: SqlStack,
    machines: usize,
    seed: u64,
    story: impl FnOnce(Arc<Bank>) -> F,
    mut chance: impl FnMut(&Arc<Bank>, usize),
) -> T {
    let world = World::new(seed);
    let recording = std::env::var_os("TRACE").map(|_| crate::trace::record(&world, true));
    let _told = recording.as_ref().map(|(trace, _)| crate::trace::TellOnFailure(trace.clone()));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
    let (transfers, is_at_risk, crashes_left, days_passed) = Default::default();
    let bank = Arc::new(Bank {
        fleet: fleet.clone(),
        stack,
        transfers,
        is_at_risk,
        crashes_left,
        days_passed,
    });
    let mut told = outside.run(story(bank.clone()));
    while told.is_empty() {
        let Some(process) = world.step(Arc::clone).filter(|_| bank.is_at_risk.load(Relaxed)) else {
            continue;
        };
        let nodes: Option<Vec<_>> = fleet.machines().map(|machine| fleet.node(machine)).collect();
        let stepped =
            nodes.and_then(|nodes| nodes.iter().position(|it| Arc::ptr_eq(&it.process, &process)));
        stepped.into_iter().for_each(|machine| chance(&bank, machine));
    }
    run::end(&fleet);
    told.try_recv().unwrap()
}

#[test]
fn crash_points_of_a_backup_and_its_restore() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.copy(1, bank.back_up().await).await;
        bank.close().await;
    };
    let mut steps = 0;
    play(0, story, |_, _| steps += 1);
    let stride = if is_thorough() { 1 } else { steps / 10 };
    run::try_each(&Vec::from_iter((0..steps).step_by(stride)), |&last| {
        println!("a crash after step {last} of {steps}");
        let mut taken = 0;
        play(0, story, |bank, machine| {
            if taken == last {
                bank.crash(if last % 4 == 3 {
                    bank.fleet.machines().collect()
                } else {
                    vec![machine]
                });
            }
            taken += 1;
        });
    });
}

/// In every seed, a crash falls inside a backup, and a backup that is restored falls inside a move.
#[test]
fn crash_points_by_chance_while_money_and_rows_move_and_the_vault_fails() {
    let story = async |bank: Arc<Bank>| {
        let dice = bank.fleet.dice();
        let mut partitions = 1 + dice.below(3);
        bank.open(partitions).await;
        bank.stack.listing.files.failure_odds.store(dice.pick(&[0, 100]), Relaxed);
        bank.crashes_left.store(6, Relaxed);
        let crash_inside_a_backup = async {
            bank.await_chunks(1 + dice.below(2)).await;
            let writer = bank.home_leader().map_or(0, |it| it.0);
            let choices =
                [vec![writer], vec![bank.fleet.any_machine()], Vec::from_iter(0..MACHINES)];
            bank.crash(dice.pick(&choices));
        };
        let copies = async {
            let mut in_mid_move = 0;
            for tenant in 1..=3 {
                // A failure has a backup begin again, which may be after the move. The last meets none.
                if tenant == 3 {
                    bank.stack.listing.files.failure_odds.store(0, Relaxed);
                    bank.crashes_left.store(0, Relaxed);
                    bank.fleet.outside.sleep(3 * DOWNTIME).await;
                }
                partitions = 1 + (partitions + dice.below(3)) % 4;
                let transfers = bank.back_up_in_mid_move(partitions).await;
                bank.copy(tenant, transfers).await;
                // It was held up until the move had begun, and has the layout from before the handover.
                let was_in_mid_move = bank.settle(tenant).await != partitions;
                assert!(was_in_mid_move || tenant < 3);
                in_mid_move += usize::from(was_in_mid_move && tenant < 3);
                bank.settle(0).await;
            }
            bank.close().await;
            in_mid_move
        };
        let tellers = join_all((1..=TELLERS).map(|teller| bank.serve(teller)));
        join3(crash_inside_a_backup, copies, tellers).await.1
    };
    let seeds = Vec::from_iter(0..if is_thorough() { 500 } else { 4 });
    let in_mid_move = run::try_each(&seeds, |&seed| {
        println!("seed {seed}");
        play(seed, story, |bank, machine| {
            if bank.crashes_left.load(Relaxed) > 0 && bank.fleet.dice().one_in(6000) {
                let crashes_left = bank.crashes_left.fetch_sub(1, Relaxed) - 1;
                bank.crash(if crashes_left == 2 {
                    bank.fleet.machines().collect()
                } else {
                    vec![machine]
                });
            }
        })
    });
    assert!(
        in_mid_move.iter().any(|&it| it > 0),
        "no backup fell inside a move while there were faults"
    );
}

/// Its successor finishes later backups and removes the folder, and then it goes on writing there.
#[test]
fn a_leader_that_is_paused_in_mid_backup_adds_no_damaged_one_to_the_list() {
    let story = async |bank: Arc<Bank>, chunks: usize, later_backups: usize| {
        bank.open(2).await;
        bank.set_speed(SLOW);
        let folder = join(bank.await_chunks(chunks), bank.order_backup(true)).await.0;
        let writer = bank.fleet.node(bank.home_leader().unwrap().0).unwrap().process;
        writer.set_paused(true);
        assert_eq!(bank.await_backup().await, None);
        for _ in 1..later_backups {
            bank.age_backups().await;
            bank.order_backup(true).await;
            assert_eq!(bank.await_backup().await, None);
        }
        assert!(!bank.files().iter().any(|it| it.starts_with(&folder)), "it has been removed");
        writer.set_paused(false);
        bank.fleet.outside.sleep(2 * DOWNTIME).await;
        let has_manifest = bank.files().contains(&format!("{folder}/manifest"));
        assert!(has_manifest || chunks < 3, "with all its chunks written, nothing stops it");

        let listed = bank.listed().await;
        assert_eq!(listed.len(), later_backups.min(KEEP), "{listed:?}");
        for (tenant, backup) in (1..).zip(listed) {
            let machine = bank.restore(tenant, &backup.address).await;
            bank.audit(tenant, machine, 0).await;
        }
        bank.close().await;
    };
    for (chunks, later_backups) in [(1, 1), (2, 1), (3, 1), (3, 4)] {
        play(0, |bank| story(bank, chunks, later_backups), |_, _| {});
    }
}

#[test]
fn a_tenant_that_sleeps_is_neither_copied_again_nor_woken_to_find_that_out() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.call("land", |it| async move { it.autopilot(Some(false)).await }).await;
        bank.schedule(20).await;
        let files = || {
            let mut files = bank.stack.listing.files.by_address.lock().clone();
            files.retain(|name, _| !name.starts_with("/vault/archive."));
            files
        };
        let uploads = || bank.files().into_iter().filter(|it| it.contains("/incoming/"));
        let is_asleep =
            || bank.fleet.stack.partitions(0).iter().all(|&it| bank.fleet.leader_of(it).is_none());
        bank.fleet.outside.sleep(Duration::from_secs(100)).await;
        let (before, uploaded) = (files(), Vec::from_iter(uploads()));
        for _ in 0..100 {
            assert!(is_asleep() && before.len() > 1 && uploads().all(|it| uploaded.contains(&it)));
            bank.fleet.outside.sleep(Duration::from_secs(1)).await;
        }
        assert!(files() == before);

        // After some of these crashes, the change is in the replicas' logs and in none of their stores.
        for id in 1..=8 {
            let before = files();
            bank.session(0)
                .run_script(&format!("DELETE FROM account WHERE id = {id}"))
                .await
                .unwrap();
            bank.crash(bank.fleet.machines().collect());
            bank.fleet.outside.sleep(Duration::from_secs(50)).await;
            assert!(files() != before, "change {id} was taken for none");
        }
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_backup_restores_at_its_own_rate_on_a_fleet_that_is_too_busy_for_a_new_database() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        let transfers = bank.back_up().await;
        bank.stack
            .listing
            .machines
            .lock()
            .values()
            .for_each(|it| it.is_squeezed.store(true, Relaxed));
        bank.fleet.outside.sleep(Duration::from_secs(30)).await;
        let tps = Some(2 * bank.show(0).await.tps);
        let order =
            RestoreDatabase { name: name(1), from: name(0), size_bytes: None, tps, customer: None };
        let faster =
            |it: Arc<Control>| async move { it.restore_database(&Operator, order, None).await };
        let refusal = bank.stack.control(&bank.fleet, faster).await.unwrap().unwrap_err();
        assert!(refusal.to_string().contains("the fleet has no room"), "{refusal}");
        bank.copy(1, transfers).await;
    };
    play(0, story, |_, _| {});
}

/// The restore is ordered at every stage of the backup that pushes its own out, and gets no rows until
/// that has ended.
#[test]
fn a_restore_that_was_granted_keeps_its_backup_from_being_removed() {
    let story = async |bank: Arc<Bank>, delay: Duration, is_remover_paused: bool| {
        bank.open(1).await;
        let files = &bank.stack.listing.files;
        for _ in 0..KEEP {
            bank.order_backup(true).await;
            assert_eq!(bank.await_backup().await, None);
        }
        bank.age_backups().await;
        let oldest = bank.listed().await.pop().unwrap().address;
        bank.set_speed(SLOW);
        files.withholds_rows.store(true, Relaxed);
        files.withholds_removals.store(is_remover_paused, Relaxed);
        let restore = async {
            bank.fleet.outside.sleep(delay).await;
            bank.try_restore(restore_order(1, &oldest)).await
        };
        let created = join(restore, bank.order_backup(true)).await.0;
        files.withholds_removals.store(false, Relaxed);
        assert_eq!(bank.await_backup().await, None);
        assert!(!is_remover_paused || !bank.files().contains(&format!("{oldest}/manifest")));
        files.withholds_rows.store(false, Relaxed);
        let was_granted = created.is_ok();
        if let Ok(created) = created {
            bank.audit(1, bank.await_restore(1, created).await, 0).await;
        }
        bank.set_speed(Speed::default());
        bank.close().await;
        was_granted
    };
    let delays = (0..RACE_STEPS).map(|step| step * RACE_STEP);
    let ends = Vec::from_iter(delays.map(|it| play(0, |bank| story(bank, it, false), |_, _| {})));
    assert!(ends[0] && !ends[ends.len() - 1], "the race was missed: {ends:?}");
    assert!(play(0, |bank| story(bank, 2 * RACE_STEPS * RACE_STEP, true), |_, _| {}));
}

/// The reader has the names of the folders, and is held up until the latest of those has been removed.
#[test]
fn a_backup_that_is_replaced_while_it_is_looked_for_lets_no_older_one_pass_for_the_latest() {
    let story = async |bank: Arc<Bank>, is_older_held: bool, is_for_a_restore: bool| {
        bank.open(1).await;
        let (older, files) = (bank.back_up_anew().await, &bank.stack.listing.files);
        bank.transfer().await;
        let latest = bank.back_up_anew().await;
        if is_older_held {
            files.by_address.lock().insert(format!("{older}/restoring-0"), Default::default());
        }
        *files.folder_to_withhold.lock() = Some(latest.clone());
        let replace = async {
            bank.until("open the latest", || files.withholds_listing.load(Relaxed)).await;
            bank.push_backups_out().await;
            assert_eq!((bank.has(&older), bank.has(&latest)), (is_older_held, false));
            files.withholds_listing.store(false, Relaxed);
        };
        if is_for_a_restore {
            let created = join(bank.try_restore(restore_order(1, &name(0))), replace).await.0;
            bank.audit(1, bank.await_restore(1, created.unwrap()).await, 1).await;
        } else {
            let list = async |it: Arc<Control>| it.backups_of(&Operator, &name(0)).await;
            let listed =
                join(bank.stack.control(&bank.fleet, list), replace).await.0.unwrap().unwrap();
            assert!(listed.first().is_some_and(|it| it.address != older), "{listed:?}");
        }
    };
    for (is_held, restores) in [(true, true), (true, false), (false, true), (false, false)] {
        play(0, |bank| story(bank, is_held, restores), |_, _| {});
    }
}

#[test]
fn a_restore_that_is_ordered_again_neither_drops_its_hold_nor_leaves_another() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.back_up().await;
        let files = &bank.stack.listing.files;
        files.withholds_rows.store(true, Relaxed);
        let order = async |size_bytes| {
            let order = RestoreDatabase { size_bytes, ..restore_order(1, &name(0)) };
            let restore = |it: Arc<Control>| async move {
                it.restore_database(&Operator, order, Some(b"key")).await
            };
            bank.stack.control(&bank.fleet, restore).await.unwrap()
        };
        let holds =
            || Vec::from_iter(bank.files().into_iter().filter(|it| it.contains("restoring-")));
        let (created, first) = (order(None).await.unwrap(), holds());
        order(Some(1)).await.unwrap_err();
        assert_eq!((first.len(), &holds()), (1, &first));
        bank.order_backup(true).await;
        assert_eq!(bank.await_backup().await, None);
        order(None).await.unwrap();
        assert_eq!(holds(), first);
        files.withholds_rows.store(false, Relaxed);
        bank.await_restore(1, created).await;
        assert!(holds().is_empty());
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_restore_waits_for_a_place_that_is_away_and_fails_for_a_backup_that_is_gone() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        let (transfers, files) = (bank.back_up().await, &bank.stack.listing.files);
        let interrupt = async |tenant: usize, is_left: fn(&str) -> bool| {
            files.withholds_rows.store(true, Relaxed);
            let created = bank.try_restore(restore_order(tenant, &name(0))).await.unwrap();
            bank.fleet.outside.sleep(DOWNTIME).await;
            let all = files.by_address.lock().clone();
            files.by_address.lock().retain(|name, _| is_left(name));
            files.withholds_rows.store(false, Relaxed);
            bank.fleet.outside.sleep(10 * DOWNTIME).await;
            *files.by_address.lock() = all;
            created
        };
        let created = interrupt(1, |_| false).await;
        bank.audit(1, bank.await_restore(1, created).await, transfers).await;
        interrupt(2, |name| name.ends_with(".txt")).await;
        assert!(bank.show(2).await.failure.unwrap().contains("is gone"));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_backup_that_was_renamed_neither_passes_for_the_latest_nor_lets_an_older_one_pass() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.back_up().await;
        bank.transfer().await;
        bank.back_up().await;
        let [latest, old] = <[_; 2]>::try_from(bank.listed().await).unwrap().map(|it| it.address);
        let folder = format!("/vault/{}", name(0));
        for (tenant, to) in
            (1..).zip([format!("{folder}/before-migration-2027"), format!("{old}1")])
        {
            bank.rename(&old, &to);
            bank.audit(tenant, bank.restore(tenant, &folder).await, 1).await;
            bank.rename(&to, &old);
        }
        bank.rename(&latest, &format!("{folder}/kept"));
        for from in [folder, name(0)] {
            let refusal = bank.try_restore(restore_order(3, &from)).await.unwrap_err();
            assert!(refusal.to_string().contains("was renamed"), "{refusal}");
        }
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_backup_that_was_renamed_within_its_series_is_not_removed() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let mut kept = Vec::new();
        for is_id_changed in [true, false] {
            let backup = bank.back_up_anew().await;
            let renamed = match is_id_changed {
                true => format!("{}-1", backup.rsplit_once('-').unwrap().0),
                false => format!(
                    "/vault/{}/20990101T000000Z{}",
                    name(0),
                    backup.split_once('Z').unwrap().1
                ),
            };
            bank.rename(&backup, &renamed);
            kept.push(renamed);
        }
        bank.push_backups_out().await;
        bank.back_up_anew().await;
        for (tenant, backup) in (1..).zip(kept) {
            assert!(bank.has(&backup), "{backup} was removed");
            bank.audit(tenant, bank.restore(tenant, &backup).await, 0).await;
        }
    };
    play(0, story, |_, _| {});
}

/// Nothing on the disks shows it, so this may as well be a test bed whose original runs on.
#[test]
fn a_cluster_whose_nodes_all_run_elsewhere_finds_its_backups_and_removes_none_until_it_adopts_them()
{
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let mut earlier = vec![bank.back_up_anew().await];
        for machine in 0..MACHINES {
            bank.move_to("next rack", vec![machine]).await;
        }
        bank.crash(bank.fleet.machines().collect());
        bank.fleet.outside.sleep(5 * DOWNTIME).await;
        bank.transfer().await;
        earlier.extend(bank.push_backups_out().await);
        assert!(!bank.has(&earlier.remove(0)), "some node has always stayed where it was");

        bank.move_to("test bed", bank.fleet.machines().collect()).await;
        bank.copy(1, 1).await;
        bank.transfer().await;
        for _ in 0..=KEEP {
            bank.age_backups().await;
            bank.back_up_anew().await;
        }
        assert!(earlier.iter().all(|it| bank.has(it)));
        assert_eq!(bank.listed().await.len(), 2 * KEEP);
        bank.copy(2, 2).await;

        let adopt = |it: Arc<Control>| async move {
            it.schedule_backups(BackupSchedule { adopted: Some(true), ..Default::default() }).await
        };
        bank.call("adopt", adopt).await;
        bank.age_backups().await;
        let adopted = bank.back_up_anew().await;
        assert_eq!(bank.listed().await.len(), KEEP);

        bank.move_to("another test bed", bank.fleet.machines().collect()).await;
        bank.push_backups_out().await;
        assert!(bank.has(&adopted), "an adoption holds for no copy");
    };
    play(0, story, |_, _| {});
}

/// Its disks are from before that branch was begun, and it is asked as soon as it answers.
#[test]
fn a_cluster_that_was_just_recovered_does_not_pass_over_a_later_branch() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.back_up_anew().await;
        let latest = bank.back_up_anew().await;
        let latest = latest.rsplit_once('/').unwrap().1;
        bank.rename(latest, &latest.replace("-t", ".0000abcd-t"));
        *bank.stack.listing.place.lock() = "recovery";
        bank.crash(bank.fleet.machines().collect());
        let restore = |it: Arc<Control>| async move {
            match it.restore_database(&Operator, restore_order(1, &name(0)), None).await {
                Err(absent @ rookery_control::Error::Unavailable(_)) => Err(absent),
                answer => Ok(answer.err().map(|it| it.to_string())),
            }
        };
        let refusal = bank.call("restore", restore).await;
        assert!(refusal.is_some_and(|it| it.contains("name the one to restore")));
    };
    (0..24).for_each(|seed| play(seed, story, |_, _| {}));
}

/// The directory's leader is lost at every stage of the order, and the caller never asks again.
#[test]
fn a_restore_whose_order_has_no_answer_leaves_no_hold_and_loses_none() {
    let story = async |bank: Arc<Bank>, delay: Duration| {
        bank.open(1).await;
        bank.back_up().await;
        let (files, directory) = (&bank.stack.listing.files, PartitionId::ROOT);
        let holds = || bank.files().iter().filter(|it| it.contains("restoring-")).count();
        let asker = (bank.fleet.leader_of(directory).unwrap().0 + 1) % MACHINES;
        let others = Vec::from_iter((0..MACHINES).filter(|&it| it != asker));
        let control = bank.stack.listing.nodes.lock()[&asker].control.clone();
        files.withholds_rows.store(true, Relaxed);
        let order = bank.fleet.on(asker, |_| async move {
            control.restore_database(&Operator, restore_order(1, &name(0)), None).await
        });
        let outage = async {
            bank.until("hold the backup", || holds() > 0).await;
            bank.fleet.outside.sleep(delay).await;
            others.iter().for_each(|&machine| bank.fleet.crash(machine));
        };
        let was_answered = join(order, outage).await.0.unwrap().is_ok();
        others.iter().for_each(|&machine| bank.fleet.start(machine));
        bank.fleet.outside.sleep(30 * DOWNTIME).await;
        let all = bank.call("list", |it| async move { it.list_databases(&Operator).await }).await;
        assert_eq!(holds(), all.len() - 1, "after {delay:?}");
        was_answered
    };
    let delays = (0..12).map(|step| Duration::from_millis((1 << step) - 1));
    let ends = Vec::from_iter(delays.map(|it| play(0, |bank| story(bank, it), |_, _| {})));
    assert!(!ends[0] && ends[ends.len() - 1], "the race was missed: {ends:?}");
}

/// A clone of the running machines is the cluster itself, as far as any node can tell, and so is bound alike.
#[test]
fn no_number_of_backups_pushes_out_a_young_one_whichever_node_has_a_wrong_clock() {
    let story = async |bank: Arc<Bank>, wrong: usize, days: i64| {
        bank.open(1).await;
        bank.fleet.set_clock_error(wrong, -days * DAY_MICROS);
        bank.fleet.outside.sleep(Duration::from_secs(70)).await;
        let before_the_mistake = bank.back_up_anew().await;
        bank.session(0).run_script("DROP TABLE account").await.unwrap();
        bank.back_up_anew().await;
        bank.pass_days(KEEP as i64 - 1).await;
        bank.fleet.set_clock_error(wrong, days * DAY_MICROS);
        for _ in 0..7 {
            bank.back_up_anew().await;
        }
        bank.audit(1, bank.restore(1, &before_the_mistake).await, 0).await;
        bank.pass_days(1).await;
        bank.back_up_anew().await;
        assert_eq!((bank.has(&before_the_mistake), bank.listed().await.len()), (false, 9));
    };
    for wrong in 0..MACHINES {
        play(0, |bank| story(bank, wrong, 400), |_, _| {});
    }
}

#[test]
fn a_backup_that_grew_old_while_nothing_changed_outlasts_a_burst_of_later_ones() {
    let story = async |bank: Arc<Bank>, every_seconds: u64| {
        bank.open(1).await;
        let before_the_mistake = bank.back_up_anew().await;
        bank.schedule(every_seconds).await;
        bank.pass_days(30).await;
        bank.run("DROP TABLE account").await;
        for _ in 0..=KEEP {
            bank.back_up_anew().await;
        }
        assert!(bank.has(&before_the_mistake));
        bank.age_backups().await;
        bank.back_up_anew().await;
        assert!(!bank.has(&before_the_mistake));
    };
    for every_seconds in [0, 24 * 3600] {
        play(0, |bank| story(bank, every_seconds), |_, _| {});
    }
}

#[test]
fn a_backup_from_the_future_stays_and_keeps_no_other() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.pass_days(400).await;
        let ahead = bank.back_up_anew().await;
        bank.pass_days(-400).await;
        let old = bank.back_up_anew().await;
        bank.push_backups_out().await;
        bank.back_up_anew().await;
        assert_eq!((bank.has(&ahead), bank.has(&old)), (true, false));
    };
    play(0, story, |_, _| {});
}

#[test]
fn the_schedule_in_force_says_how_long_a_backup_is_young() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let first = bank.back_up_anew().await;
        bank.back_up_anew().await;
        bank.schedule(7 * 24 * 3600).await;
        bank.pass_days(13).await;
        for _ in 0..KEEP {
            bank.back_up_anew().await;
        }
        assert!(bank.has(&first));
        bank.schedule(6 * 24 * 3600).await;
        bank.back_up_anew().await;
        assert!(!bank.has(&first));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_customer_past_its_number_of_backups_is_told_when_it_can_take_the_next() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let create = |it: Arc<Control>| async move {
            let order =
                CreateDatabase { name: name(1), size_bytes: 1 << 20, tps: 1, customer: None };
            it.create_database(&Customer("ann".into()), order, None).await
        };
        bank.call("create", create).await;
        let back_up = async |scope| {
            let order = |it: Arc<Control>| async move {
                it.back_up(&scope, &name(1), OrderBackup { force: true }).await
            };
            let answer = bank.stack.control(&bank.fleet, order).await.unwrap();
            let ended = || async { Some(bank.show(1).await).filter(|it| !it.backing_up) };
            assert_eq!(bank.fleet.insist("back up", ended).await.failure, None);
            answer.map(drop).map_err(|it| it.to_string())
        };
        let ann = || Customer("ann".into());
        back_up(ann()).await.unwrap();
        bank.pass_days(1).await;
        for _ in 1..KEEP + 20 {
            back_up(ann()).await.unwrap();
        }
        let list = |it: Arc<Control>| async move { it.backups_of(&Operator, &name(1)).await };
        let first = bank.call("list", list).await.pop().unwrap().unix_seconds.unwrap();
        let refusal = back_up(ann()).await.unwrap_err();
        let (minute, second) = ((first + 1) / 60 % 60, (first + 1) % 60);
        assert!(refusal.contains("limit of 22"), "{refusal}");
        assert!(refusal.contains(&format!(":{minute:02}:{second:02}Z")), "{refusal}");
        bank.pass_days(1).await;
        back_up(ann()).await.unwrap();
        back_up(ann()).await.unwrap_err();
        back_up(Operator).await.unwrap();
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_hold_that_is_written_again_after_its_restore_keeps_no_backup() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let (restored, files) = (bank.back_up_anew().await, &bank.stack.listing.files);
        files.withholds_rows.store(true, Relaxed);
        let created = bank.try_restore(restore_order(1, &restored)).await.unwrap();
        let mut late = files.by_address.lock().clone();
        late.retain(|name, _| name.contains("restoring-"));
        assert_eq!(late.len(), 1);
        files.withholds_rows.store(false, Relaxed);
        bank.await_restore(1, created).await;
        files.by_address.lock().extend(late);
        bank.back_up_anew().await;
        bank.close().await;
        assert!(!bank.has(&restored));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_backup_outlasts_minutes_in_which_its_place_fails() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.set_speed(SLOW);
        let folder = join(bank.await_chunks(1), bank.order_backup(true)).await.0;
        bank.stack.listing.files.failure_odds.store(1, Relaxed);
        bank.fleet.outside.sleep(Duration::from_secs(300)).await;
        bank.stack.listing.files.failure_odds.store(0, Relaxed);
        assert_eq!(bank.await_backup().await, None);
        bank.audit(1, bank.restore(1, &folder).await, 0).await;
    };
    play(0, story, |_, _| {});
}

#[test]
fn backups_are_listed_without_listing_their_chunks() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let (backup, listed) = (bank.back_up_anew().await, &bank.stack.listing.files.listed);
        listed.lock().clear();
        assert_eq!(bank.listed().await[0].address, backup);
        assert!(!listed.lock().contains(&backup));
    };
    play(0, story, |_, _| {});
}

#[test]
fn backups_that_cannot_be_removed_are_reported_until_they_can() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        let oldest = bank.back_up_anew().await;
        for is_forbidden in [true, false] {
            bank.stack.listing.files.forbids_removals.store(is_forbidden, Relaxed);
            bank.push_backups_out().await;
            let show =
                |it: Arc<Control>| async move { it.schedule_backups(Default::default()).await };
            let failing = bank.call("show the schedule", show).await.outcome.failing;
            let is_reported =
                failing.iter().flat_map(|it| &it.failure).any(|it| it.contains("denied"));
            assert_eq!((bank.has(&oldest), is_reported), (is_forbidden, is_forbidden));
        }
    };
    play(0, story, |_, _| {});
}
