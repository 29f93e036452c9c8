//! A node that is slow and not dead loses its leaders, and gets them back when it is well.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rookery_control::Scope;
use rookery_layout::PartitionId;

use super::{SqlSession, SqlStack};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 4;
const TENANTS: usize = 8;
/// Names and connections have the rest of the 30 s in which tenants must be within the limit again.
const EVACUATION_MAX: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Processor,
    Network,
    Disk,
}

struct Story {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    is_stalling: Arc<AtomicBool>,
}

impl Story {
    /// Every tenant writes five times a second, until the story ends.
    async fn begin(&self) {
        run::start(&self.fleet).await;
        self.fleet.stack.found(&self.fleet).await;
        for tenant in 0..TENANTS {
            let mut session = SqlSession::new(&self.fleet, &self.stack.listing, tenant);
            let script = "CREATE TABLE beat (n integer); INSERT INTO beat VALUES (0)";
            session.run_script(script).await.unwrap();
            let outside = self.fleet.outside.clone();
            self.fleet.outside.spawn(async move {
                loop {
                    _ = session.run_script("UPDATE beat SET n = n + 1").await;
                    outside.sleep(Duration::from_millis(200)).await;
                }
            });
        }
        self.wait(15).await;
    }

    async fn wait(&self, seconds: u64) {
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
    }

    fn set(&self, fault: Fault, machine: usize, is_on: bool) {
        let process = self.fleet.node(machine).unwrap().process;
        let times = u32::from(is_on);
        match fault {
            Fault::Network => self.fleet.wires.set_lag(machine, Duration::from_millis(5) * times),
            // Times are spread over the six doublings below this, so the median is 20 ms.
            Fault::Disk => process.set_job_time_max(Process::JOB_TIME_USUAL * (1 + 31 * times)),
            Fault::Processor => {
                self.is_stalling.store(is_on, Relaxed);
                let (outside, is_stalling) = (self.fleet.outside.clone(), self.is_stalling.clone());
                self.fleet.outside.spawn(async move {
                    while is_stalling.load(Relaxed) {
                        for (is_paused, millis) in [(true, 40), (false, 60)] {
                            process.set_paused(is_paused);
                            outside.sleep(Duration::from_millis(millis)).await;
                        }
                    }
                });
            }
        }
    }

    fn leaders(&self) -> Vec<usize> {
        let leader = |tenant| self.fleet.leader_of(self.fleet.stack.partitions(tenant)[0]);
        (0..TENANTS).map(|tenant| leader(tenant).map_or(usize::MAX, |it| it.0)).collect()
    }

    async fn slow_nodes(&self) -> Vec<usize> {
        let status = self.stack.control(&self.fleet, |it| async move { it.fleet_status().await });
        let loads = status.await.unwrap().nodes.into_iter().map(|node| node.load.unwrap());
        loads.enumerate().filter(|(_, load)| load.slow.is_some()).map(|it| it.0).collect()
    }

    async fn moves_done(&self) -> u64 {
        let list = self
            .stack
            .control(&self.fleet, |it| async move { it.list_databases(&Scope::Operator).await });
        list.await.unwrap().unwrap().iter().map(|database| database.moves_done).sum()
    }

    async fn one_falls_ill(self, fault: Fault, leads_directory: bool) {
        self.begin().await;
        let (directory, before) =
            (self.fleet.leader_of(PartitionId::ROOT).unwrap().0, self.leaders());
        let victim =
            before.iter().copied().find(|&it| (it == directory) == leads_directory).unwrap();
        self.set(fault, victim, true);
        self.fleet.outside.sleep(EVACUATION_MAX).await;
        for (then, now) in before.iter().zip(self.leaders()) {
            assert!(now != victim && (now == *then || *then == victim), "{fault:?}: {now}");
        }
        assert_eq!(self.slow_nodes().await, [victim], "{fault:?}");

        self.set(fault, victim, false);
        self.wait(20).await;
        assert!(!self.leaders().contains(&victim), "{fault:?}: it is not trusted at once");
        self.wait(50).await;
        assert_eq!(self.leaders(), before, "{fault:?}");
    }

    /// Idle as the processors are, the fleet would otherwise be packed onto three nodes.
    async fn all_fall_ill(self) {
        self.begin().await;
        self.fleet.machines().for_each(|machine| self.set(Fault::Disk, machine, true));
        self.wait(90).await;
        assert_eq!(self.moves_done().await, 0);
        let status = self.stack.control(&self.fleet, |it| async move { it.fleet_status().await });
        assert_eq!(status.await.unwrap().tenants_over_limit, TENANTS);

        self.fleet.machines().for_each(|machine| self.set(Fault::Disk, machine, false));
        self.wait(80).await;
        assert!(self.moves_done().await > 0, "it was only the limit that held the packing back");
    }
}

fn play<F: Future<Output = ()> + 'static>(seed: u64, tell: impl FnOnce(Story) -> F) {
    let (world, stack) = (World::new(seed), SqlStack::new(TENANTS, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let story = Story { fleet: fleet.clone(), stack, is_stalling: Arc::default() };
    world.block_on(&outside, tell(story));
    run::end(&fleet);
}

#[test]
fn a_slow_node_loses_its_leaders_even_if_it_leads_the_directory_and_gets_them_back() {
    for (seed, fault) in (0..).zip([Fault::Processor, Fault::Network, Fault::Disk]) {
        play(seed, |story| story.one_falls_ill(fault, true));
        play(seed, |story| story.one_falls_ill(fault, false));
    }
}

#[test]
fn a_fleet_that_is_over_the_limit_everywhere_is_neither_packed_nor_churned() {
    play(0, Story::all_fall_ill);
}
