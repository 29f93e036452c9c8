//! What a split tenant's statements ask of other partitions, and that asking less changes no answer.

mod absences;
mod adoptions;
mod beginnings;
mod carried_locks;
mod carried_scripts;
mod couriers;
mod depot;
mod fences;
mod keys;
mod local_views;
mod made_rows;
mod migrations;
mod passed_keys;
mod queues;
mod queues_in_order;
mod restless;
mod revocations;
mod sequences;
mod serial_locks;
mod snapshots;
mod transfers;
mod variations;
mod waits;

use std::sync::Arc;
use std::time::Duration;

use rookery_control::Scope;
use rookery_control::api::{Cut, DatabaseDetail, SplitDatabase};
use rookery_layout::{Declaration, DeclaredPlacement};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::{SqlStack, name, seeds};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 5;
const PARTITIONS: usize = 4;

#[derive(Clone)]
struct Story {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

fn state_of(error: tokio_postgres::Error) -> String {
    error.code().map_or("lost", |it| it.code()).to_owned()
}

/// The first column of each row, or the SQLSTATE.
async fn ask(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let first = |message| match message {
        SimpleQueryMessage::Row(row) => row.try_get(0).ok().flatten().map(str::to_owned),
        _ => None,
    };
    Ok(client.simple_query(sql).await.map_err(state_of)?.into_iter().filter_map(first).collect())
}

async fn number(client: &Client, sql: &str) -> i64 {
    ask(client, sql).await.unwrap()[0].parse().unwrap()
}

impl Story {
    async fn try_connect(&self) -> Option<Client> {
        let Story { fleet, stack } = self;
        let stream = stack.listing.dial(fleet, fleet.any_machine())?;
        let (client, traffic) =
            stack.listing.credentials(0).connect_raw(stream, NoTls).await.ok()?;
        fleet.outside.spawn(async { _ = traffic.await });
        Some(client)
    }

    async fn connect(&self) -> Client {
        self.fleet.insist("connect", || self.try_connect()).await
    }

    async fn split(&self, by: Cut) {
        self.split_into(PARTITIONS, by).await;
    }

    async fn split_into(&self, partitions: usize, by: Cut) {
        let order = SplitDatabase { partitions, by };
        let split = self.stack.about(&self.fleet, name(0), |it, name| async move {
            it.split_database(&name, order).await
        });
        split.await.unwrap().unwrap();
        self.fleet.insist("split", || self.stack.settled(&self.fleet, 0)).await;
        self.wait(1000).await;
    }

    /// Runs `script`, and has the rows of `t` float by their `bank`, and those of `child` beside them.
    async fn float(&self, script: &str) -> Client {
        let client = self.connect().await;
        ask(&client, script).await.unwrap();
        let by_bank =
            ("t".into(), DeclaredPlacement::By { columns: vec!["bank".into()], map: None });
        let child = ("child".into(), DeclaredPlacement::WithParent("t".into()));
        let tables = [by_bank].into_iter().chain(script.contains("child").then_some(child));
        self.split(Cut::Layout(Declaration { tables: tables.collect(), ..Declaration::default() }))
            .await;
        client
    }

    async fn move_leaders(&self) {
        self.stack.move_leaders(&self.fleet).await;
    }

    /// Each letter moves the leaders, and each digit is a number of partitions to go to.
    async fn rearrange(&self, steps: &str) {
        for step in steps.chars() {
            match step.to_digit(10) {
                Some(partitions) => self.split_into(partitions as usize, Cut::Hash).await,
                None => self.move_leaders().await,
            }
        }
    }

    async fn wait(&self, millis: u64) {
        self.fleet.outside.sleep(Duration::from_millis(millis)).await;
    }

    /// The requests of some kinds that partitions have had so far.
    fn requests(&self, kinds: &[&str]) -> u64 {
        let nodes = self.stack.listing.nodes.lock();
        let counts = nodes.values().flat_map(|node| node.coordinator.requests());
        counts.filter(|it| kinds.contains(&it.0)).map(|it| it.1).sum()
    }

    async fn show(&self) -> DatabaseDetail {
        let shown = self.stack.control(&self.fleet, |it| async move {
            it.show_database(&Scope::Operator, &name(0)).await
        });
        shown.await.unwrap().unwrap()
    }

    async fn lock_waits(&self) -> u64 {
        self.show().await.lock_waits
    }

    /// The share of the commits during `work` that crossed partitions.
    async fn crossing(&self, work: impl Future<Output = ()>) -> f64 {
        let before = self.show().await;
        work.await;
        let after = self.show().await;
        let crossed = after.committed_cross_partition - before.committed_cross_partition;
        crossed as f64 / (after.committed - before.committed) as f64
    }
}

fn play<F: Future<Output = ()> + 'static>(
    seed: u64,
    tell: impl FnOnce(Story) -> F + Send + 'static,
) {
    play_in_cells(1, seed, tell);
}

fn play_in_cells<F: Future<Output = ()> + 'static>(
    cells: usize,
    seed: u64,
    tell: impl FnOnce(Story) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, cells * MACHINES, Box::new(stack.clone()));
    let story = Story { fleet: fleet.clone(), stack };
    println!("seed {seed}");
    world.block_on(&outside, async move {
        let Story { fleet, stack } = &story;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        let off = stack.control(fleet, |it| async move { it.autopilot(Some(false)).await });
        off.await.unwrap().unwrap();
        tell(story).await;
    });
    run::end(&fleet);
}
