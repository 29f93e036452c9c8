//! The counters of `db show` and the hours of `db usage`, under merges and wrong clocks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use rookery_control::api::{Cut, DatabaseDetail, SplitDatabase, UsageReport};
use rookery_control::{Control, Scope, directory_of};
use rookery_runtime::CellId;
use rookery_transaction::Tally;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 3;
const YEAR_MICROS: i64 = 365 * 86_400_000_000;
const CLIENTS: usize = 8;

struct Trial {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl Trial {
    async fn call<T: Send + 'static, F>(&self, goal: &str, call: impl Fn(Arc<Control>) -> F) -> T
    where
        F: Future<Output = rookery_control::Result<T>> + 'static,
    {
        self.fleet
            .insist(goal, || async { self.stack.control(&self.fleet, &call).await?.ok() })
            .await
    }

    async fn show(&self) -> DatabaseDetail {
        self.call("show", |it| async move { it.show_database(&Scope::Operator, &name(0)).await })
            .await
    }

    async fn usage(&self) -> UsageReport {
        self.call("bill", |it| async move { it.usage(Scope::Operator, name(0), None).await }).await
    }

    async fn split(&self, partitions: usize) {
        let order = move || SplitDatabase { partitions, by: Cut::Hash };
        self.call("split", |it| async move { it.split_database(&name(0), order()).await }).await;
    }

    fn directory_leader(&self) -> usize {
        self.fleet.leader_of(directory_of(CellId::FIRST)).expect("it is awake").0
    }

    /// A reader of a snapshot is not fenced, and so counts at its partition up to the last moment.
    async fn merge_while_counting(self) {
        let fleet = &*self.fleet;
        self.split(2).await;
        fleet.insist("split", || self.stack.settled(fleet, 0)).await;
        let (leaving, highest) = (fleet.stack.partitions(0)[1], Mutex::new(0));
        let client = || async {
            loop {
                let (lookup, before) =
                    (Tally { lookups_fanned_out: 1, ..Tally::default() }, *highest.lock());
                fleet.leader_of(leaving).inspect(|it| it.1.count(lookup));
                let shown = self.show().await;
                let count = shown.lookups_fanned_out;
                assert!(count >= before, "it fell from {before} to {count}");
                let mut highest = highest.lock();
                *highest = count.max(*highest);
                if shown.database.moves_done == 2 {
                    return;
                }
            }
        };
        join(self.split(1), join_all((0..CLIENTS).map(|_| client()))).await;
        assert!(*highest.lock() > 0);
    }

    async fn billed_bytes(&self) -> f64 {
        let (before, seconds) = (self.usage().await.databases[0].usage, 10);
        self.fleet.outside.sleep(Duration::from_secs(seconds)).await;
        let hours = self.usage().await.databases[0].usage.used_byte_hours - before.used_byte_hours;
        hours * 3600.0 / seconds as f64
    }

    /// The reading that tells of it is lost with the directory's leader.
    async fn empty_just_before_a_crash(self) {
        let fleet = &self.fleet;
        let run = async |script| {
            let run = async || {
                SqlSession::new(fleet, &self.stack.listing, 0).run_script(script).await.ok()
            };
            fleet.insist(script, run).await;
            fleet.outside.sleep(Duration::from_secs(3)).await;
        };
        run("CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 1000)").await;
        assert!(self.billed_bytes().await > 5e5);
        // After the first minute a leader's own housekeeping sends no further reading.
        fleet.outside.sleep(Duration::from_secs(50)).await;
        run("DROP TABLE t").await;
        let leader = self.directory_leader();
        fleet.crash(leader);
        fleet.start(leader);
        fleet.outside.sleep(Duration::from_secs(70)).await;
        assert!(self.billed_bytes().await < 1e5);
    }

    async fn bill_under_a_wrong_clock(self, error_micros: i64) {
        let (fleet, before) = (&*self.fleet, self.usage().await);
        let check = async || {
            fleet.outside.sleep(Duration::from_secs(70)).await;
            let report = self.usage().await;
            assert_eq!(report.month, before.month);
            let usage = report.databases[0].usage;
            let hours = usage.tps_hours / f64::from(self.show().await.database.tps);
            let real_hours = fleet.world.now().as_secs_f64() / 3600.0;
            assert!((0.9..1.1).contains(&(hours / real_hours)), "{hours} of {real_hours} hours");
        };
        let first = self.directory_leader();
        fleet.set_clock_error(first, error_micros);
        check().await;

        // Now only two clocks can be asked, and the new leader's is the wrong one.
        fleet.set_clock_error(first, 0);
        fleet.crash(first);
        self.usage().await;
        fleet.set_clock_error(self.directory_leader(), error_micros);
        check().await;
    }
}

fn play<F: Future<Output = ()> + 'static>(
    seed: u64,
    story: impl FnOnce(Trial) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let trial = Trial { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        run::start(&trial.fleet).await;
        trial.fleet.stack.found(&trial.fleet).await;
        story(trial).await;
    });
    run::end(&fleet);
}

#[test]
fn no_counter_falls_when_a_partition_that_still_counts_is_merged_away() {
    (0..4).for_each(|seed| play(seed, Trial::merge_while_counting));
}

#[test]
fn a_wrong_clock_at_the_directory_s_leader_changes_no_bill() {
    for years in [20, -20] {
        play(0, move |trial| trial.bill_under_a_wrong_clock(years * YEAR_MICROS));
    }
}

#[test]
fn rows_that_were_deleted_leave_the_bill_though_the_reading_of_that_is_lost() {
    (0..4).for_each(|seed| play(seed, Trial::empty_just_before_a_crash));
}
