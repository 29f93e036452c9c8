//! One run, from its seed to its verdict.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use rookery_checker::{Answer, Row, Status, Step};
use rookery_control::directory_of;
use rookery_layout::PartitionId;
use tracing::info;

use crate::client::{Client, Crowd, Ledger, Mood};
use crate::fleet::{Fleet, PROGRESS_MAX};
use crate::nemesis::Nemesis;
use crate::scenario::{Scenario, Workload};
use crate::world::{Process, Weather, World};
use crate::{remains, stack, trace};

/// Nodes need a moment to find each other.
const SETTLING: Duration = Duration::from_secs(2);
/// How many of a tenant's latest transaction ids are asked about in the end.
const IDS_AUDITED: usize = 30;
/// Twice what the longest rounds can take, and less than outcomes are kept for.
const LIFE_MAX: Duration = Duration::from_secs(3400);

/// What a node logs as it raises an alert that no fault may cause.
const DIFFERENCES: [&str; 2] =
    ["the replicas of a partition differ", "what a move has copied differs from its source"];

pub struct Report {
    /// What went wrong: an anomaly, a lack of progress, or a panic.
    pub failure: Option<String>,
    /// The same for every run of one seed, on one build.
    pub fingerprint: u64,
    pub simulated: Duration,
    /// How often each thing that is logged happened.
    pub counts: BTreeMap<String, u64>,
    /// Empty unless it was asked for.
    pub trace: String,
}

/// In the last third of each thousand seeds, nodes have memory for idle replicas.
pub fn run(workload: Workload, seed: u64, traced: bool) -> Report {
    let world = World::new(seed);
    let (trace, _recording) = trace::record(&world, traced);
    let scenario = Scenario::draw(workload, &world.dice);
    let scenario = if seed % 3 == 1 { scenario.in_zones(&world.dice) } else { scenario };
    let (outside, crowd) = populate(&world, scenario);
    if seed % 1000 >= 650 {
        crowd.fleet.loaded_replicas_max.get_or_init(|| world.dice.pick(&[2, 1000, 1000]));
    }
    if has_files(seed) {
        crowd.fleet.large_rows_min.get_or_init(|| world.dice.pick(&[1, 1, 12]));
    }
    let verdict = catch_unwind(AssertUnwindSafe(|| {
        let (timer, life) = (crowd.fleet.outside.clone(), live(crowd.clone()));
        let lived = world.block_on(&outside, async move { timer.timeout(LIFE_MAX, life).await });
        lived.expect("no progress: the run did not end");
        let Ledger { history, tokens, .. } = &*crowd.ledger();
        let logged = std::mem::take(&mut trace.lock().timestamps);
        let of = |&(attempt, token)| Some((attempt, *logged.get(&format!("{:?}", Some(token)))?));
        let timestamps = tokens.iter().filter_map(of).collect();
        history.check_with(&timestamps).map_err(|anomaly| history.explain(&anomaly))
    }));
    let failure = match verdict {
        Ok(verdict) => verdict.err(),
        Err(panic) => Some(match panic.downcast::<String>() {
            Ok(message) => *message,
            Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"a panic").to_string(),
        }),
    };
    let (fingerprint, simulated) = (world.fingerprint(), world.now());
    let trace = std::mem::take(&mut *trace.lock());
    // After a panic, destructors may find their state half changed, and there is nothing more to learn.
    let ended = catch_unwind(AssertUnwindSafe(|| end(&crowd.fleet)));
    assert!(ended.is_ok() || failure.is_some(), "a destructor panicked");
    let mut counts = BTreeMap::new();
    trace
        .counts
        .into_values()
        .for_each(|(message, count)| *counts.entry(message).or_default() += count);
    let difference = DIFFERENCES.into_iter().find(|&it| counts.contains_key(it));
    let failure = match (difference, failure) {
        (Some(difference), Some(failure)) => Some(format!("{difference}, and then: {failure}")),
        (difference, failure) => failure.or(difference.map(String::from)),
    };
    Report { failure, fingerprint, simulated, counts, trace: trace.lines.unwrap_or_default() }
}

/// Whether replicas travel as files under this seed.
pub(crate) fn has_files(seed: u64) -> bool {
    seed % 1000 >= 750
}

pub(crate) fn populate(world: &Arc<World>, scenario: Scenario) -> (Arc<Process>, Arc<Crowd>) {
    info!(?scenario, "a run begins");
    let outside = Process::new(world, String::new());
    let fleet = Fleet::new(&outside, scenario.machines, stack::for_scenario(&scenario));
    (outside, Crowd::new(fleet, scenario))
}

pub(crate) async fn start(fleet: &Fleet) {
    fleet.machines().for_each(|machine| fleet.start(machine));
    fleet.outside.sleep(SETTLING).await;
}

pub(crate) fn end(fleet: &Fleet) {
    fleet.machines().for_each(|machine| fleet.crash(machine));
    fleet.world.end();
    fleet.wires.end();
}

/// Whether this is `make crash-points`.
#[cfg(test)]
pub(crate) fn is_thorough() -> bool {
    std::env::var_os("EVERY_STEP").is_some()
}

/// Each case has a world of its own. A thorough test has thousands, so it uses every core, and says how far it is.
#[cfg(test)]
pub(crate) fn try_each<C: Sync, T: Send>(cases: &[C], attempt: impl Fn(&C) -> T + Sync) -> Vec<T> {
    if !is_thorough() {
        return cases.iter().map(attempt).collect();
    }
    let (test, untried) = (std::thread::current(), parking_lot::Mutex::new(cases.iter().zip(1..)));
    let work = || {
        let told = std::iter::from_fn(|| untried.lock().next()).inspect(|(_, number)| {
            if number % 500 == 0 {
                println!("{}: {number} of {}", test.name().unwrap_or_default(), cases.len());
            }
        });
        Vec::from_iter(told.map(|(case, _)| attempt(case)))
    };
    std::thread::scope(|scope| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = Vec::from_iter((0..cores).map(|_| scope.spawn(work)));
        threads.into_iter().flat_map(|it| it.join().expect("every case passes")).collect()
    })
}

async fn live(crowd: Arc<Crowd>) {
    let (fleet, nemesis) = (&crowd.fleet, Nemesis::new(&crowd));
    // Checks keep a tenant awake for longer, so some runs have none before the end.
    if let Some(seconds) = fleet.dice().pick(&[None, Some(3), Some(20)]) {
        fleet.check_interval.get_or_init(|| Duration::from_secs(seconds));
    }
    start(fleet).await;
    // From before there were tenants, so that a node can return without a replica that it had.
    nemesis.back_up(fleet.any_machine());
    fleet.wires.set_weather(Weather { loss: fleet.dice().pick(&[0, 4]), ..Weather::default() });
    fleet.stack.found(fleet).await;
    fleet.wires.set_weather(Weather::default());
    let faults = async {
        if crowd.scenario.partitions > 1 {
            join_all((0..crowd.scenario.tenants).map(|tenant| nemesis.relayout(tenant))).await;
        }
        for _ in 0..crowd.scenario.rounds {
            fleet.wires.set_garbling(crowd.scenario.garbling_odds);
            if crowd.scenario.is_skewed {
                join(nemesis.round(), crowd.race_snapshots()).await;
            } else {
                nemesis.round().await;
            }
            fleet.wires.set_garbling(0);
            // Traffic hides a replica that makes progress only when something else is written.
            let quiet = fleet.dice().one_in(4).then_some(PROGRESS_MAX);
            join(nemesis.recover(), nemesis.lull(quiet.unwrap_or_default())).await;
            fleet.outside.sleep(SETTLING).await;
        }
        crowd.ledger().mood = Mood::Leaving;
    };
    join(faults, join_all((0..crowd.scenario.clients).map(|_| crowd.clone().work()))).await;
    audit(&crowd).await;
    if let Some(operator) = fleet.stack.operator() {
        fleet.insist("drop a contested name", || operator.end_contest(fleet)).await;
        remains::await_erasure(fleet, crowd.scenario.tenants).await;
    }
    nemesis.drop_tenants().await;
}

/// Shows that each tenant still works, and reads the truth from every one of its replicas.
pub(crate) async fn audit(crowd: &Arc<Crowd>) {
    info!("the audit begins");
    let fleet = &*crowd.fleet;
    for tenant in 0..crowd.scenario.tenants {
        fleet
            .insist(&format!("write every row of tenant {tenant}"), || write_all(crowd, tenant))
            .await;
        let ids = crowd.ledger().ids[tenant].clone();
        for &(attempt, id) in ids.iter().rev().take(IDS_AUDITED) {
            let settled = || async move {
                let status =
                    Client::new(crowd, tenant).alone(Step::AskStatus { attempt, id }).await.ok()?;
                (status != Answer::Status(Status::InProgress)).then_some(())
            };
            fleet.insist(&format!("learn the outcome of #{attempt}"), settled).await;
        }
        let (rows, witnesses) = compare_replicas(crowd, tenant).await;
        let at_rest = || remains::count(fleet, tenant);
        let sizes =
            fleet.insist(&format!("end every transaction of tenant {tenant}"), at_rest).await;
        fleet.stack.check_sizes(&sizes, &rows, witnesses);
        for partition in fleet.stack.partitions(tenant) {
            fleet
                .insist(&format!("erase what {partition} left behind"), || tidy(fleet, partition))
                .await;
        }
    }
    let tenants = (0..crowd.scenario.tenants).flat_map(|tenant| fleet.stack.partitions(tenant));
    for partition in Vec::from_iter(tenants.chain(fleet.cells().into_iter().map(directory_of))) {
        assert_eq!(fleet.verify(partition).await, [], "the differences of {partition}");
    }
}

/// Has each replica lead in turn, and returns the rows that they all hold, and how many witnesses.
async fn compare_replicas(crowd: &Arc<Crowd>, tenant: usize) -> (Vec<Row>, usize) {
    let (fleet, mut copies) = (&*crowd.fleet, Vec::new());
    let (mut turn, mut partitions) = (0, fleet.stack.partitions(tenant));
    while turn < crowd.scenario.replicas {
        for &partition in &partitions {
            let hand_over = || async move {
                let Some(mut voters) = fleet.stack.voters(fleet, partition).await else {
                    // The autopilot may have merged it away. Its rows are then read where they went.
                    return (!fleet.stack.partitions(tenant).contains(&partition)).then_some(());
                };
                voters.sort();
                let lead = *voters.get(turn)?;
                fleet.stack.reshape(fleet, partition, voters, Some(lead)).await
            };
            fleet.insist(&format!("hand {partition} over"), hand_over).await;
        }
        copies.push(fleet.insist("read every row", || read_all(crowd, tenant)).await);
        // Rows that have moved meanwhile are on replicas that have already had their turn.
        let before = std::mem::replace(&mut partitions, fleet.stack.partitions(tenant));
        turn = if before == partitions { turn + 1 } else { 0 };
        assert!(copies.len() <= 4 * crowd.scenario.replicas, "tenant {tenant} keeps being cut");
    }
    assert!(copies.iter().all(|it| *it == copies[0]), "the replicas of tenant {tenant} differ");
    let [Answer::Rows(rows), Answer::Witnesses(witnesses)] = &copies[0] else {
        unreachable!("that is what was asked for");
    };
    (rows.clone(), witnesses.iter().map(|(_, count)| count).sum())
}

/// Whether the partition's replicas are on its voters and nowhere else.
async fn tidy(fleet: &Fleet, partition: PartitionId) -> Option<()> {
    let voters = fleet.stack.voters(fleet, partition).await?;
    for machine in fleet.machines() {
        let hosted = fleet.hosted(machine).await?;
        (hosted.contains(&partition) == voters.contains(&fleet.id(machine))).then_some(())?;
    }
    Some(())
}

/// It needs every lock, so it would find one that was never released.
pub(crate) async fn write_all(crowd: &Arc<Crowd>, tenant: usize) -> Option<()> {
    let mut client = Client::new(crowd, tenant);
    let attempt = client.begin(false);
    for key in 0..crowd.scenario.keys {
        client.step(Step::Insert { key, birth: crowd.mark() }).await.ok()?;
    }
    client.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await.ok()?;
    client.commit().await.ok()
}

async fn read_all(crowd: &Arc<Crowd>, tenant: usize) -> Option<[Answer; 2]> {
    let mut client = Client::new(crowd, tenant);
    client.begin(true);
    let rows = client.step(crowd.scan_all()).await.ok()?;
    let witnesses = client.step(Step::CountWitnesses).await.ok()?;
    client.commit().await.ok()?;
    Some([rows, witnesses])
}
