//! The life of one tenant under the autopilot: split, cut again, merged, and overruled.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rookery_control::Scope;
use rookery_control::api::{Cut, DatabaseDetail, ResizeDatabase, SplitDatabase};

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 4;
const PER_SECOND: f64 = 20.0;
const SIDE: usize = 24;

/// Players stand in a square, in no order of id. Its rows are the teams, and its columns the towns.
const PLAYERS: &str = "
    CREATE TABLE player (id int PRIMARY KEY, team int, town int, coins int DEFAULT 0);
    INSERT INTO player SELECT n * 125 % 576, 1000 + n / 24, 2000 + n % 24 FROM generate_series(0, 575) n";
/// It fails unless no coin was made or lost.
const AUDIT: &str = "SELECT 1 / (sum(coins) = 0 AND count(*) = 576)::int FROM player";

#[derive(Clone, Copy)]
enum Within {
    Teams,
    Towns,
    OneTeam,
}

struct Life {
    fleet: Arc<Fleet>,
    stack: SqlStack,
    sessions: [SqlSession; 2],
    within: Within,
    has_neighbour: bool,
    per_second: f64,
}

impl Life {
    /// One player pays another. A payment that meets a move may be refused.
    async fn pay(&mut self) {
        let [group, one, other] = [(); 3].map(|()| self.fleet.dice().below(SIDE));
        let [payer, payee] = [one, other].map(|place| match self.within {
            Within::Teams => group * SIDE + place,
            Within::OneTeam => place,
            Within::Towns => place * SIDE + group,
        });
        let [payer, payee] = [payer, payee].map(|place| place * 125 % 576);
        let script = format!(
            "UPDATE player SET coins = coins - 1 WHERE id = {payer};
            UPDATE player SET coins = coins + 1 WHERE id = {payee}"
        );
        _ = self.sessions[0].run_script(&script).await;
        if self.has_neighbour && one < SIDE / 6 {
            _ = self.sessions[1].run_script("INSERT INTO witnesses DEFAULT VALUES").await;
        }
        self.fleet.outside.sleep(Duration::from_secs_f64(1.0 / self.per_second)).await;
    }

    /// Returns the share of its transactions that crossed partitions.
    async fn work(&mut self, seconds: u64) -> f64 {
        let (before, end) = (self.show().await, self.now() + Duration::from_secs(seconds));
        while self.now() < end {
            self.pay().await;
        }
        let after = self.show().await;
        let crossed = after.committed_cross_partition - before.committed_cross_partition;
        crossed as f64 / (after.committed - before.committed) as f64
    }

    /// Works until the autopilot has logged that it will do this.
    async fn work_until(&mut self, action: &str, seconds: u64) {
        let (known, end) =
            (self.decisions(action).await, self.now() + Duration::from_secs(seconds));
        while self.decisions(action).await == known {
            assert!(self.now() < end, "the autopilot did not {action}");
            self.pay().await;
        }
    }

    async fn work_until_settled(&mut self) {
        let end = self.now() + Duration::from_secs(60);
        while self.show().await.database.moves_running > 0 {
            assert!(self.now() < end, "the move does not end");
            self.pay().await;
        }
    }

    fn now(&self) -> Duration {
        self.fleet.outside.now().0
    }

    async fn show(&self) -> DatabaseDetail {
        let shown = self.stack.control(&self.fleet, |it| async move {
            it.show_database(&Scope::Operator, &name(0)).await
        });
        shown.await.unwrap().unwrap()
    }

    /// The reason for each that began with these words.
    async fn decisions(&self, action: &str) -> Vec<String> {
        let state = self.stack.control(&self.fleet, |it| async move { it.autopilot(None).await });
        let log = state.await.unwrap().unwrap().decisions;
        log.into_iter().filter(|it| it.action.starts_with(action)).map(|it| it.reason).collect()
    }

    async fn declare(&self, tps: u32) {
        let order = ResizeDatabase { size_bytes: None, tps: Some(tps) };
        let resized = self.stack.control(&self.fleet, |it| async move {
            it.resize_database(&Scope::Operator, &name(0), order).await
        });
        resized.await.unwrap().unwrap();
    }

    fn shrink_disks(&self, is_small: bool) {
        let machines = self.stack.listing.machines.lock();
        machines.values().for_each(|it| it.is_small.store(is_small, Ordering::Relaxed));
    }

    async fn live(mut self) {
        self.work(30).await;
        assert_eq!(self.show().await.partitions.len(), 1, "it fits a node");

        self.shrink_disks(true);
        self.work_until("split tenant0 into 4", 40).await;
        self.work_until_settled().await;
        assert_eq!(self.show().await.partitions.len(), 4);
        assert_eq!(self.work(40).await, 0.0, "teams are together");
        assert_eq!(self.decisions("cut tenant0 again").await, [""; 0], "and stay so");

        self.within = Within::Towns;
        self.work_until("cut tenant0 again", 120).await;
        self.work_until_settled().await;
        assert_eq!(self.work(10).await, 0.0, "towns are together");

        self.shrink_disks(false);
        self.work_until("merge tenant0 into 1", 150).await;
        self.work_until_settled().await;
        assert_eq!(self.show().await.partitions.len(), 1);

        self.shrink_disks(true);
        self.work_until("split tenant0 into 4", 40).await;
        assert_eq!(self.show().await.database.moves_running, 1, "the operator comes in time");
        let order = SplitDatabase { partitions: 2, by: Cut::Hash };
        let ordered = self
            .stack
            .control(&self.fleet, |it| async move { it.split_database(&name(0), order).await });
        ordered.await.unwrap().unwrap();
        assert!(self.work(60).await > 0.3, "the operator's layout stands, poor as it is");
        assert_eq!(self.show().await.partitions.len(), 2);
        self.sessions[0].run_script(AUDIT).await.unwrap();
    }

    async fn explanation(&self) -> String {
        let explained = self
            .stack
            .control(&self.fleet, |it| async move { it.explain_database(&name(0)).await });
        explained.await.unwrap().unwrap().summary
    }

    async fn grow(mut self) {
        self.shrink_disks(true);
        self.per_second = 0.5;
        while self.decisions("split tenant0").await.is_empty() {
            self.per_second += 0.15;
            assert!(self.per_second <= PER_SECOND, "the autopilot did not split");
            self.work(5).await;
        }
        let reasons = self.decisions("split tenant0").await;
        assert!(reasons[0].contains("rising"), "{reasons:?}");
        self.work_until("keep tenant0", 90).await;
        let explanation = self.explanation().await;
        assert!(
            explanation.contains("It should carry") && explanation.contains("paid: as measured")
        );
    }

    async fn disappoint(mut self) {
        self.work(30).await;
        self.shrink_disks(true);
        self.work_until("split tenant0 into 4", 40).await;
        self.within = Within::OneTeam;
        self.work_until("merge tenant0 back into 1", 90).await;
        self.work(100).await;
        assert_eq!(self.show().await.partitions.len(), 1);
        let explanation = self.explanation().await;
        assert!(explanation.contains("It should carry") && explanation.contains("did not pay"));
        self.within = Within::Teams;
        self.work(100).await;
        assert_eq!(self.decisions("split").await.len(), 1, "it is not tried again so soon");
        self.sessions[0].run_script(AUDIT).await.unwrap();
    }

    async fn flood(mut self) {
        self.declare(1).await;
        self.has_neighbour = true;
        self.work(10).await;
        self.shrink_disks(true);
        self.work(110).await;
        assert_eq!(self.decisions("split").await, [""; 0], "it would crowd its neighbour");
        self.has_neighbour = false;
        self.work_until("split tenant0", 120).await;
    }
}

fn simulate<F: Future<Output = ()> + 'static>(story: fn(Life) -> F) {
    let (world, stack) = (World::new(1), SqlStack::new(2, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let begin = |fleet: Arc<Fleet>| async move {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let mut sessions = [0, 1].map(|tenant| SqlSession::new(&fleet, &stack.listing, tenant));
        sessions[0].run_script(PLAYERS).await.unwrap();
        story(Life {
            fleet,
            stack,
            sessions,
            within: Within::Teams,
            has_neighbour: false,
            per_second: PER_SECOND,
        })
        .await;
    };
    world.block_on(&outside, begin(fleet.clone()));
    run::end(&fleet);
}

#[test]
fn a_tenant_is_split_cut_again_and_merged_unasked_until_an_operator_steps_in() {
    simulate(Life::live);
}

#[test]
fn load_beyond_the_declared_rate_is_split_for_only_where_there_are_no_neighbours() {
    simulate(Life::flood);
}

#[test]
fn a_growing_tenant_is_split_before_it_fills_its_node_and_the_outcome_is_shown() {
    simulate(Life::grow);
}

#[test]
fn a_split_that_did_not_pay_is_taken_back() {
    simulate(Life::disappoint);
}
