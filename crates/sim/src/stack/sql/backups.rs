//! Backups and restores of a bank, with a crash at every step, and under load, moves and chance.
//!
//! A restored bank is audited the moment that any node would let a client in. It must have every
//! account, all the money, and every transfer that was acknowledged before the backup was asked for.
//! `make test` tries a sample, and `make crash-points` every step and many seeds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use rookery_control::Control;
use rookery_control::Scope::Operator;
use rookery_control::api::{
    BackupSchedule, Cut, Database, OrderBackup, RestoreDatabase, SplitDatabase,
};

use super::{SqlSession, SqlStack, Tenant, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 4;
const ACCOUNTS: usize = 600;
const TELLERS: usize = 3;
const DOWNTIME: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_millis(10);

struct Bank {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    transfers: AtomicUsize,
    /// From when it is open until its copies are audited.
    is_at_risk: AtomicBool,
}

impl Bank {
    /// Repeats a call until it succeeds.
    async fn call<T: Send + 'static, F>(&self, goal: &str, call: impl Fn(Arc<Control>) -> F) -> T
    where
        F: Future<Output = rookery_control::Result<T>> + Send + 'static,
    {
        self.fleet
            .insist(goal, || async { self.stack.control(&self.fleet, &call).await?.ok() })
            .await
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
        let order = BackupSchedule { to, every_seconds, keep: Some(2) };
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

    async fn settle(&self, tenant: usize) {
        self.fleet.insist("finish its moves", || self.stack.settled(&self.fleet, tenant)).await;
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
            let (transfers, order) = (self.transfers.load(Relaxed), OrderBackup::default());
            self.call("order a backup", |it| async move {
                it.back_up(&Operator, &name(0), order).await
            })
            .await;
            let ended = || async { Some(self.show(0).await).filter(|it| !it.backing_up) };
            match self.fleet.insist("back up", ended).await.failure {
                None => return transfers,
                Some(failure) => assert!(failure.contains("out of order"), "{failure}"),
            }
        }
    }

    /// Returns the first machine to let clients in.
    async fn restore(&self, tenant: usize) -> usize {
        let order = move || RestoreDatabase {
            name: name(tenant),
            from: name(0),
            size_bytes: None,
            tps: None,
            customer: None,
        };
        let restore = |it: Arc<Control>| async move {
            it.restore_database(&Operator, order(), Some(b"key")).await
        };
        let credentials = self.call("order a restore", restore).await.url.parse().unwrap();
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

    async fn copy(&self, tenant: usize) -> bool {
        let transfers = self.back_up().await;
        let machine = self.restore(tenant).await;
        let Database { moves_running, moves_done, .. } = self.show(tenant).await;
        let was_moving = moves_running + moves_done > 0;
        self.audit(tenant, machine, transfers).await;
        if was_moving {
            self.settle(tenant).await;
            self.audit(tenant, machine, transfers).await;
        }
        was_moving
    }

    /// Nothing is left but finished backups, once one has been taken in peace.
    async fn close(&self) {
        self.is_at_risk.store(false, Relaxed);
        self.stack.listing.files.failure_odds.store(0, Relaxed);
        self.fleet.outside.sleep(2 * DOWNTIME).await;
        self.settle(0).await;
        let order = OrderBackup { force: true };
        self.call(
            "order a backup",
            |it| async move { it.back_up(&Operator, &name(0), order).await },
        )
        .await;
        self.fleet
            .insist("back up", || async { (!self.show(0).await.backing_up).then_some(()) })
            .await;
        let kept = self
            .call("list backups", |it| async move { it.backups_of(&Operator, &name(0)).await })
            .await;
        assert!(kept.len() == 2 && kept.iter().all(|it| it.flaw.is_none()), "{kept:?}");
        let is_kept = |file: &String| kept.iter().any(|it| file.starts_with(&it.address));
        let files = self.stack.listing.files.by_address.lock();
        assert_eq!(
            Vec::from_iter(files.keys().filter(|it| !is_kept(it))),
            ["/vault/rookery-backups.txt"]
        );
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

/// Shows each step that a node takes, while the bank is at risk and all nodes run, to `chance`.
fn play<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    seed: u64,
    story: impl FnOnce(Arc<Bank>) -> F,
    mut chance: impl FnMut(&Arc<Bank>, usize),
) -> T {
    let (world, stack) = (World::new(seed), SqlStack::new(1, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let (transfers, is_at_risk) = Default::default();
    let bank = Arc::new(Bank { fleet: fleet.clone(), stack, transfers, is_at_risk });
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

fn is_thorough() -> bool {
    std::env::var_os("EVERY_STEP").is_some()
}

#[test]
fn crash_points_of_a_backup_and_its_restore() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.copy(1).await;
        bank.close().await;
    };
    let mut steps = 0;
    play(0, story, |_, _| steps += 1);
    for last in (0..steps).step_by(if is_thorough() { 1 } else { steps / 10 }) {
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
    }
}

#[test]
fn crash_points_by_chance_while_money_and_rows_move_and_the_vault_fails() {
    let story = async |bank: Arc<Bank>| {
        let dice = bank.fleet.dice();
        bank.open(1 + dice.below(3)).await;
        bank.stack.listing.files.failure_odds.store(dice.pick(&[0, 100]), Relaxed);
        let copies = async {
            let mut in_mid_move = 0;
            for tenant in 1..=2 {
                bank.split(1 + dice.below(4)).await;
                in_mid_move += usize::from(bank.copy(tenant).await);
                bank.settle(0).await;
            }
            bank.close().await;
            in_mid_move
        };
        join(copies, join_all((1..=TELLERS).map(|teller| bank.serve(teller)))).await.0
    };
    let mut in_mid_move = 0;
    for seed in 0..if is_thorough() { 500 } else { 4 } {
        println!("seed {seed}");
        let mut crashes_left = 6;
        in_mid_move += play(seed, story, |bank, machine| {
            if crashes_left > 0 && bank.fleet.dice().one_in(6000) {
                crashes_left -= 1;
                bank.crash(if crashes_left == 2 {
                    bank.fleet.machines().collect()
                } else {
                    vec![machine]
                });
            }
        });
    }
    println!("{in_mid_move} backups were taken in mid-move");
    assert!(in_mid_move > 0);
}

#[test]
fn a_tenant_that_sleeps_is_neither_copied_again_nor_woken_to_find_that_out() {
    let story = async |bank: Arc<Bank>| {
        bank.open(2).await;
        bank.call("land", |it| async move { it.autopilot(Some(false)).await }).await;
        bank.schedule(20).await;
        let files = || bank.stack.listing.files.by_address.lock().clone();
        let is_asleep =
            || bank.fleet.stack.partitions(0).iter().all(|&it| bank.fleet.leader_of(it).is_none());
        bank.fleet.outside.sleep(Duration::from_secs(100)).await;
        let before = files();
        for _ in 0..100 {
            assert!(is_asleep() && before.len() > 1);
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
