//! How long a move keeps a tenant waiting, by the simulated clock, which no other load disturbs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rookery_control::api::{MovePartition, NodeName};

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Operator, Session};
use crate::world::{Process, World};

const MACHINES: usize = 6;
const TENANTS: usize = 12;
const CLIENTS_PER_TENANT: usize = 3;
const STALL_MAX: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Conditions {
    /// How long the tenants are idle before each order. After a minute they have left memory.
    rest: Duration,
    /// How long one client of each tenant keeps its transactions open, at most.
    hold_ms_max: usize,
}

/// The tenant, when its transaction began, and how long that waited.
type Stall = (usize, Duration, Duration);

struct Load {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    conditions: Conditions,
    is_over: AtomicBool,
}

impl Load {
    async fn pause(&self, ms_max: usize) -> Duration {
        let pause = Duration::from_millis(self.fleet.dice().below(ms_max + 1) as u64);
        self.fleet.outside.sleep(pause).await;
        pause
    }

    /// Sends interactive transactions, which meet no other's locks.
    async fn client(&self, tenant: usize, row: usize) -> Vec<Stall> {
        let Load { fleet, stack, conditions, is_over } = self;
        let mut session = SqlSession::new(fleet, &stack.listing, tenant);
        session.enter_by((tenant + row) % MACHINES);
        let (update, mut stalls) =
            (format!("UPDATE beat SET n = n + 1 WHERE id = {row}"), Vec::new());
        while !is_over.load(Relaxed) {
            self.pause([50, 300, 1500][tenant % 3]).await;
            let (began, mut held) = (fleet.world.now(), Duration::ZERO);
            for statement in ["BEGIN", &update, "COMMIT"] {
                if statement == "COMMIT" && row == 0 {
                    held = self.pause(conditions.hold_ms_max).await;
                }
                session.run_script(statement).await.expect("a move fails no transaction");
            }
            let waited = (fleet.world.now() - began).saturating_sub(held);
            stalls.extend((waited > STALL_MAX).then_some((tenant, began, waited)));
        }
        stalls
    }

    async fn during(&self, order: impl Future) -> Vec<Stall> {
        self.fleet.outside.sleep(self.conditions.rest).await;
        self.is_over.store(false, Relaxed);
        let rows = |tenant| (0..CLIENTS_PER_TENANT).map(move |row| (tenant, row));
        let clients = (0..TENANTS).flat_map(rows).map(|(tenant, row)| self.client(tenant, row));
        let ordering = async {
            order.await;
            self.is_over.store(true, Relaxed);
        };
        futures::join!(ordering, join_all(clients)).1.concat()
    }

    /// To a node that may hold a replica or not.
    async fn move_anywhere(&self, tenant: usize) {
        let Load { fleet, stack, .. } = self;
        let (partition, to) = (fleet.stack.partitions(tenant)[0].0, fleet.any_machine() as u32);
        let order = MovePartition { partition, to: NodeName::Index(to) };
        let ordering =
            stack.control(fleet, |it| async move { it.move_partition(&name(tenant), order).await });
        ordering.await.unwrap().unwrap();
        fleet.insist("finish a move", || stack.settled(fleet, tenant)).await;
    }

    async fn drain(&self, machine: usize) {
        let Load { fleet, stack, .. } = self;
        stack.set_draining(fleet, machine, true).await.unwrap();
        let is_empty = || async { fleet.hosted(machine).await?.is_empty().then_some(()) };
        fleet.insist("drain a node", is_empty).await;
        stack.set_draining(fleet, machine, false).await.unwrap();
    }

    async fn play(self) -> Vec<Stall> {
        let Load { fleet, stack, .. } = &self;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        stack.control(fleet, |it| async move { it.autopilot(Some(false)).await.unwrap() }).await;
        for tenant in 0..TENANTS {
            let script = "CREATE TABLE beat (id int PRIMARY KEY, n int); \
                          INSERT INTO beat SELECT generate_series(0, 9), 0";
            SqlSession::new(fleet, &stack.listing, tenant).run_script(script).await.unwrap();
        }
        let moves = || join_all((0..TENANTS).map(|tenant| self.move_anywhere(tenant)));
        let drain = || self.drain(fleet.any_machine());
        let mut stalls = Vec::new();
        for _ in 0..2 {
            stalls.extend(self.during(moves()).await);
            stalls.extend(self.during(drain()).await);
        }
        stalls
    }
}

fn stalls(seed: u64, conditions: Conditions) -> Vec<Stall> {
    let (world, stack) = (World::new(seed), SqlStack::new(TENANTS, MACHINES).in_zones(3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let load = Load { fleet: fleet.clone(), stack, conditions, is_over: false.into() };
    let stalls = world.block_on(&outside, load.play());
    run::end(&fleet);
    stalls
}

#[test]
fn no_move_stalls_a_tenant_that_is_just_waking_for_over_100_ms() {
    assert_eq!(stalls(0, Conditions { rest: Duration::from_secs(100), hold_ms_max: 0 }), []);
}

#[test]
fn no_move_stalls_a_tenant_for_over_100_ms_to_wait_for_a_slow_transaction() {
    for seed in 0..2 {
        assert_eq!(stalls(seed, Conditions { rest: Duration::ZERO, hold_ms_max: 400 }), []);
    }
}
