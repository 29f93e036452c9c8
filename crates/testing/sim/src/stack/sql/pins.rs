//! What the autopilot does about clients that came by name, and whose pools absorb no retirement.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rookery_control::Scope;
use rookery_control::api::{FleetStatus, Power, RetirePolicy};
use tokio_postgres::NoTls;
use tokio_postgres::config::Host;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 6;
const TENANTS: usize = 12;
const BEAT: &str = "UPDATE beat SET n = n + 1";

#[derive(Clone)]
struct Story {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    connections_lost: Arc<AtomicUsize>,
}

impl Story {
    async fn begin(&self) {
        run::start(&self.fleet).await;
        self.fleet.stack.found(&self.fleet).await;
        for tenant in 0..TENANTS {
            let mut session = SqlSession::new(&self.fleet, &self.stack.listing, tenant);
            session.run_script("CREATE TABLE beat AS SELECT 0 AS n").await.unwrap();
            let story = self.clone();
            self.fleet.outside.spawn(async move {
                loop {
                    story.work_until_closed(tenant).await;
                    story.connections_lost.fetch_add(1, Relaxed);
                }
            });
        }
        self.stack.listing.pool.lock().clear();
    }

    /// It names no statement and checks nothing, so it is none of the pools that the gateway knows.
    async fn work_until_closed(&self, tenant: usize) {
        let Story { fleet, stack, .. } = self;
        let credentials = stack.listing.credentials(tenant);
        let [Host::Tcp(host)] = credentials.get_hosts() else { panic!("a URL has one host") };
        let label = host.split_once('.').unwrap().0.as_bytes().to_vec();
        let resolve = stack.control(fleet, |it| async move {
            Some(it.names.as_ref()?.resolve(&label, |_| true).await?.address)
        });
        let Some(Some(IpAddr::V4(address))) = resolve.await else {
            panic!("{host} has no address")
        };
        let stream = stack.listing.dial(fleet, address.octets()[3].into()).unwrap();
        let (client, traffic) = credentials.connect_raw(stream, NoTls).await.unwrap();
        fleet.outside.spawn(async { _ = traffic.await });
        loop {
            for statement in ["BEGIN", BEAT, BEAT, BEAT, "COMMIT"] {
                if client.batch_execute(statement).await.is_err() {
                    return;
                }
            }
            fleet.outside.sleep(Duration::from_millis(400)).await;
        }
    }

    async fn status_after(&self, seconds: u64) -> FleetStatus {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
        loop {
            // The machine that is drawn may be off.
            let status =
                self.stack.control(&self.fleet, |it| async move { it.fleet_status().await });
            if let Some(status) = status.await {
                return status;
            }
        }
    }

    async fn set_policy(&self, policy: RetirePolicy) {
        for tenant in 0..TENANTS {
            let set = self.stack.control(&self.fleet, |it| async move {
                it.set_retire_policy(&Scope::Operator, &name(tenant), policy).await
            });
            set.await.unwrap().unwrap();
        }
    }
}

fn forwarded(status: &FleetStatus) -> u64 {
    status.nodes.iter().map(|node| node.entered_elsewhere).sum()
}

fn play<F: Future<Output = ()> + 'static>(tell: impl FnOnce(Story) -> F) {
    let (world, stack) = (World::new(0), SqlStack::new(TENANTS, MACHINES).with_names());
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let story = Story { fleet: fleet.clone(), stack, connections_lost: Arc::default() };
    world.block_on(&outside, tell(story));
    run::end(&fleet);
}

#[test]
fn leaders_stay_with_connections_that_refuse_to_follow_until_their_databases_allow_it() {
    play(async |it| {
        it.begin().await;
        it.set_policy(RetirePolicy::Off).await;
        let (before, pinned) = (it.status_after(1).await, it.status_after(150).await);
        assert_eq!(
            (forwarded(&pinned), it.connections_lost.load(Relaxed)),
            (forwarded(&before), 0)
        );
        assert!(pinned.nodes_in_use > 4);

        it.set_policy(RetirePolicy::Always).await;
        let (packed, later) = (it.status_after(240).await, it.status_after(10).await);
        assert_eq!((packed.nodes_in_use, forwarded(&later)), (3, forwarded(&packed)));
    });
}

#[test]
fn only_the_connections_at_nodes_that_then_may_stop_are_ended_and_those_nodes_are_not_missed() {
    play(async |it| {
        it.begin().await;
        let (before, packed) = (it.status_after(1).await, it.status_after(200).await);
        let may_stop = |&machine: &usize| packed.nodes[machine].power == Power::MayStop;
        let stopped = Vec::from_iter(it.fleet.machines().filter(may_stop));
        assert_eq!((packed.nodes_wanted, stopped.len()), (4, 2), "{packed:?}");
        let evicted: u64 = stopped.iter().map(|&machine| before.nodes[machine].sessions).sum();
        assert!(evicted > 0);

        stopped.iter().for_each(|&machine| it.fleet.crash(machine));
        let later = it.status_after(120).await;
        assert!(stopped.iter().all(|&machine| later.nodes[machine].power == Power::Off));
        assert_eq!((later.nodes_wanted, &later.alerts, &later.advice), (4, &before.alerts, &None));
        assert_eq!(it.connections_lost.load(Relaxed) as u64, evicted);

        stopped.iter().for_each(|&machine| it.fleet.start(machine));
        let again = it.status_after(30).await;
        assert_eq!(again.nodes.iter().filter(|it| it.power == Power::MayStop).count(), 2);
    });
}

#[test]
fn a_slow_node_loses_even_those_connections_and_no_other_node_loses_any() {
    play(async |it| {
        it.begin().await;
        let before = it.status_after(15).await;
        let victim = before.nodes.iter().position(|node| node.sessions > 0).unwrap();
        it.fleet.wires.set_lag(victim, Duration::from_millis(10));
        assert_eq!(it.status_after(25).await.nodes[victim].sessions, 0);
        assert_eq!(it.connections_lost.load(Relaxed) as u64, before.nodes[victim].sessions);
    });
}

#[test]
fn a_starved_node_has_lost_its_leaders_after_three_seconds_whenever_that_begins() {
    for phase in [0, 700, 1400] {
        play(async move |it| {
            it.begin().await;
            let before = it.status_after(15).await;
            let victim = before.nodes.iter().position(|node| node.sessions > 0).unwrap();
            let (outside, node) = (&it.fleet.outside, it.fleet.node(victim).unwrap());
            let led = || {
                let homes = (0..TENANTS).map(|tenant| it.fleet.stack.partitions(tenant)[0]);
                homes
                    .filter(|&home| it.fleet.leader_of(home).is_some_and(|it| it.0 == victim))
                    .count()
            };
            outside.sleep(Duration::from_millis(phase)).await;
            assert!(led() > 0);
            for _ in 0..3000 / 80 {
                for is_paused in [true, false] {
                    node.process.set_paused(is_paused);
                    outside.sleep(Duration::from_millis(40)).await;
                }
            }
            assert_eq!(led(), 0, "{phase}");
        });
    }
}

#[test]
fn no_leader_is_sent_back_to_the_connections_of_a_node_that_is_stopping() {
    play(async |it| {
        it.begin().await;
        let before = it.status_after(15).await;
        let machine = before.nodes.iter().position(|node| node.sessions > 0).unwrap();
        let control = it.stack.listing.nodes.lock()[&machine].control.clone();
        it.fleet.on(machine, |_| async move { control.give_up_leading().await }).await;
        assert!(forwarded(&it.status_after(8).await) > forwarded(&before));
        let status = it.stack.control(&it.fleet, |it| async move { it.autopilot(None).await });
        let decisions = status.await.unwrap().unwrap().decisions;
        assert!(decisions.iter().all(|it| !it.action.contains("back to")), "{decisions:?}");
    });
}
