//! Scripted faults. Each script in `stories/` must read the same under several schedules, and its
//! history is audited and checked like that of any run.
//!
//! A story has four machines and one tenant, with rows 0, 1 and 2. Its replicas start on machines 0, 1
//! and 2, and 0 leads. After a fault it waits two seconds before it expects an answer, since a request
//! sent down a link that is not yet known to be dead is rightly refused.
//!
//! Run with `UPDATE_GOLDENFILES=1` to rewrite a script, and review the difference. With `TRACE=1`,
//! a story that fails tells all that happened. `SCHEDULES=1000` tries each that often.

mod adoption;
mod carried;
mod claims;
mod crash_points;
mod delays;
mod differences;
mod fences;
mod files;
mod followers;
mod giving_way;
mod handovers;
mod increments;
mod inside;
mod moves;
mod packets;
mod readers;
mod shadows;
mod snapshots;
mod timestamps;
mod undoing;
mod unlocked;

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use rookery_checker::{Answer, AttemptId, Counter, Failure, Key, Mark, Step};
use rookery_cluster::DiskOrigin;
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use tokio::sync::{Mutex, oneshot};

use crate::client::{Client, Crowd};
use crate::fleet::{Disk, Fleet};
use crate::run;
use crate::scenario::{Scenario, Workload};
use crate::stack::{Cut, Manner, Place};
use crate::trace::{self, TellOnFailure};
use crate::world::{Process, World};

const HOME: PartitionId = PartitionId(1);
/// Of the home and the two partitions that a split adds, each with its leader first.
const PLACES: [[usize; 3]; 3] = [[0, 1, 2], [1, 2, 0], [2, 0, 1]];
const SCHEDULES: u64 = 8;
/// Above the marks that scripts use.
const BIRTH: Mark = 1000;

type Schedule = (Workload, u64);

#[derive(Clone, goldenscript::Command)]
enum Command {
    /// A statement that commits by itself, entering by the machine `via`.
    Append(Key, Mark, #[arg(key = "via")] usize),
    Read(Key, #[arg(key = "via")] usize, #[arg(key = "list", optional)] usize),
    /// What became of a transaction that has drawn an id.
    Ask(String, #[arg(key = "via")] usize),
    /// These are the steps of a named transaction.
    Begin(String, #[arg(key = "via")] usize),
    Get(String, Key),
    Put(String, Key, Mark, #[arg(key = "list", optional)] usize),
    Savepoint(String),
    RollBack(String),
    DrawId(String),
    Claim(String, u32),
    /// Sends the commit, and goes on. Wires that the next commands cut are cut before it leaves.
    Commit(String),
    /// So do these four, which are statements by themselves unless the name is a transaction's.
    SendGet(String, Key, #[arg(key = "via", optional)] usize),
    SendVeto(String, Key, #[arg(key = "via", optional)] usize),
    SendPut(String, Key, Mark, #[arg(key = "via", optional)] usize),
    SendBlind(String, Key, Mark, #[arg(key = "via", optional)] usize),
    /// What was sent has no answer yet.
    Waits(String),
    /// Its answer, which has come already.
    Answered(String),
    Outcome(String),
    Crash(Vec<usize>),
    /// The same, but they lose the proof that their disks are current.
    CutPower(Vec<usize>),
    Start(Vec<usize>),
    Pause(usize),
    Resume(usize),
    BackUp(usize),
    Restore(usize),
    /// The same, but the node can tell that its files are copies.
    RestoreCopy(usize),
    /// The same as `restore`, but the machine's memory goes back too, and so proves the old disk current.
    RestoreWithMemory(usize),
    Wipe(usize),
    /// Puts back the disk that was last wiped, as it was then, in a machine that has stayed on.
    Unwipe(usize),
    /// Tells the nodes that run that the machine has no better disk than its old one.
    Accept(usize),
    /// Tells the nodes that run that the machine's wiped disk, or else its present one, is gone for good.
    Forget(usize),
    /// Forgets the disk that was wiped, and replaces its replica.
    Repair,
    Move(Vec<usize>),
    /// Goes on at once, and leaves the move to try for as long as it takes.
    BeginMove(Vec<usize>),
    /// Gives row `n` a partition of its own, led by machine `n`.
    Split,
    /// Gives each of three partitions, led likewise, a copy of every row.
    Copy,
    /// The same, and goes on.
    SendCopy,
    /// Places rows by their family, which is `n` for row `n` until a mark below four is appended.
    Float,
    Merge,
    Cut(usize, usize),
    /// Nothing gets from the machine to any other, or from any other to it.
    Mute(usize),
    Deafen(usize),
    Mend,
    Wait(f64),
    Status,
}

struct Stage {
    crowd: Arc<Crowd>,
    open: BTreeMap<String, (AttemptId, Arc<Mutex<Client>>)>,
    pending: BTreeMap<String, oneshot::Receiver<String>>,
    /// Dropping these lets the commits go.
    held: Vec<oneshot::Sender<()>>,
    ids: BTreeMap<String, Step>,
    outside: Arc<Process>,
    backup: Option<Disk>,
    wiped: Vec<Disk>,
}

fn tell(outcome: Result<Answer, Failure>) -> String {
    match outcome {
        Ok(Answer::Rows(rows)) => {
            format!("row {} is {:?}\n", rows[0].key, rows[0].lists.iter().flatten().next().unwrap())
        }
        Ok(Answer::Status(status)) => format!("its status is {status:?}\n"),
        Ok(_) => "committed\n".into(),
        Err(Failure::AlreadyCommitted) => "the key is taken\n".into(),
        Err(Failure::Unknown) => "outcome unknown\n".into(),
        Err(_) => "refused\n".into(),
    }
}

pub async fn reshape(fleet: &Fleet, partition: PartitionId, machines: &[usize]) {
    let voters: Vec<NodeId> = machines.iter().map(|&machine| fleet.id(machine)).collect();
    fleet
        .insist("move", || fleet.stack.reshape(fleet, partition, voters.clone(), Some(voters[0])))
        .await;
}

/// Of whole nodes, only the leaders can be chosen.
async fn place(fleet: &Fleet) {
    for (partition, machines) in fleet.stack.partitions(0).into_iter().zip(PLACES) {
        reshape(fleet, partition, &machines).await;
    }
}

async fn spread(fleet: &Fleet, rows: Place) {
    split(fleet, Cut { rows, ..Cut::by_row(vec![0, 1, 2]) }).await;
    place(fleet).await;
}

async fn split(fleet: &Fleet, cut: Cut) {
    fleet.stack.order_split(0, cut);
    fleet.insist("split", || fleet.stack.pursue_split(fleet, 0)).await;
}

impl Stage {
    async fn set(outside: Arc<Process>, crowd: Arc<Crowd>) -> Stage {
        let fleet = &crowd.fleet;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        place(fleet).await;
        Stage::fill(outside, crowd).await
    }

    async fn fill(outside: Arc<Process>, crowd: Arc<Crowd>) -> Stage {
        let mut client = Client::new(&crowd, 0);
        client.manner = Some(Manner::Plain);
        let attempt = client.begin(false);
        for key in [0, 1, 2] {
            client.step(Step::Insert { key, birth: BIRTH + Mark::from(key) }).await.unwrap();
        }
        client.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await.unwrap();
        client.commit().await.unwrap();
        let (open, pending, held, ids) = Default::default();
        Stage { crowd, open, pending, held, ids, outside, backup: None, wiped: Vec::new() }
    }

    fn client(&self, via: usize) -> Client {
        let mut client = Client::new(&self.crowd, 0);
        client.session.enter_by(via);
        client.manner = Some(Manner::Plain);
        client
    }

    async fn step(&self, name: &str, step: Step) -> Result<Answer, Failure> {
        self.open[name].1.lock().await.step(step).await
    }

    /// Takes a step whose answer says nothing, unless it fails.
    async fn quietly(&mut self, name: &str, step: Step) -> String {
        let answer = self.step(name, step).await;
        answer.map_or_else(|failure| tell(Err(failure)), |_| String::new())
    }

    /// Sends a step, in the transaction of that name or else alone, and goes on.
    fn send(&mut self, name: String, step: Step, manner: Manner, via: usize) {
        let (open, mut alone) = (self.open.get(&name).map(|it| it.1.clone()), self.client(via));
        alone.manner = Some(manner);
        let answer = self.outside.run(async move {
            let Some(open) = open else { return tell(alone.alone(step).await) };
            let mut client = open.lock().await;
            let plain = client.manner.replace(manner);
            let answer = client.step(step).await;
            client.manner = plain;
            if answer == Ok(Answer::Done) { "done\n".into() } else { tell(answer) }
        });
        self.pending.insert(name, answer);
    }

    async fn play(&mut self, command: Command) -> String {
        let get = |key, list| Step::Get { key, lists: [list == 0, list == 1] };
        let append = |key, list, mark| Step::Append { key, list, mark };
        if !matches!(command, Command::Cut(..) | Command::Mute(_) | Command::Deafen(_)) {
            self.held.clear();
        }
        match command {
            Command::Append(key, mark, via) => {
                return tell(self.client(via).alone(append(key, 0, mark)).await);
            }
            Command::Read(key, via, list) => {
                return tell(self.client(via).alone(get(key, list)).await);
            }
            Command::Ask(name, via) => {
                return tell(self.client(via).alone(self.ids[&name].clone()).await);
            }
            Command::Claim(name, key) => {
                return self.quietly(&name, Step::ClaimIdempotencyKey(key)).await;
            }
            Command::Savepoint(name) => return self.quietly(&name, Step::Savepoint).await,
            Command::RollBack(name) => return self.quietly(&name, Step::RollBack).await,
            Command::Get(name, key) => return tell(self.step(&name, get(key, 0)).await),
            Command::Put(name, key, mark, list) => {
                return tell(self.step(&name, append(key, list, mark)).await);
            }
            Command::Outcome(name) => return self.pending.remove(&name).unwrap().await.unwrap(),
            Command::Answered(name) => {
                return self.pending.remove(&name).unwrap().try_recv().unwrap();
            }
            Command::Status => return self.status().await,
            Command::Waits(name) => {
                assert!(self.pending[&name].is_empty(), "{name} has its answer")
            }
            Command::SendGet(name, key, via) => self.send(name, get(key, 0), Manner::Plain, via),
            Command::SendVeto(name, key, via) => self.send(name, get(key, 0), Manner::Vetoed, via),
            Command::SendPut(name, key, mark, via) => {
                self.send(name, append(key, 0, mark), Manner::Plain, via)
            }
            Command::SendBlind(name, key, mark, via) => {
                self.send(name, append(key, 0, mark), Manner::Blind, via)
            }
            Command::DrawId(name) => {
                let drawn = self.step(&name, Step::Draw(Counter::TransactionId)).await;
                let Ok(Answer::Number(id)) = drawn else { panic!("no id") };
                self.ids.insert(name.clone(), Step::AskStatus { attempt: self.open[&name].0, id });
            }
            Command::Begin(name, via) => {
                let mut client = self.client(via);
                self.open.insert(name, (client.begin(false), Arc::new(client.into())));
            }
            Command::Commit(name) => {
                let (attempt, client) = self.open.remove(&name).unwrap();
                let mut client = client.lock_owned().await;
                let witnessed = client.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await;
                let (hold, released) = oneshot::channel();
                self.held.push(hold);
                let outcome = self.outside.run(async move {
                    let _ = released.await;
                    tell(match witnessed {
                        Ok(done) => client.commit().await.map(|()| done),
                        refused => refused,
                    })
                });
                self.pending.insert(name, outcome);
            }
            command => self.meddle(command).await,
        }
        String::new()
    }

    async fn meddle(&mut self, command: Command) {
        let fleet = &*self.crowd.fleet;
        let others = |machine| fleet.machines().filter(move |&other| other != machine);
        match command {
            Command::Crash(machines) => {
                machines.into_iter().for_each(|machine| fleet.crash(machine))
            }
            Command::CutPower(machines) => machines.into_iter().for_each(|it| fleet.cut_power(it)),
            Command::Start(machines) => {
                machines.into_iter().for_each(|machine| fleet.start(machine))
            }
            Command::Pause(machine) => fleet.node(machine).unwrap().process.set_paused(true),
            Command::Resume(machine) => fleet.node(machine).unwrap().process.set_paused(false),
            Command::BackUp(machine) => self.backup = Some(fleet.back_up(machine)),
            Command::Restore(machine) => fleet.restore(machine, self.backup.as_ref().unwrap()),
            Command::RestoreCopy(machine) => {
                fleet.put_in(machine, self.backup.as_ref().unwrap(), DiskOrigin::Copy)
            }
            Command::RestoreWithMemory(machine) => {
                fleet.put_back(machine, self.backup.as_ref().unwrap())
            }
            Command::Wipe(machine) => {
                fleet.crash(machine);
                self.wiped.push(fleet.back_up(machine));
                fleet.wipe(machine);
            }
            Command::Unwipe(machine) => fleet.put_back(machine, &self.wiped.pop().unwrap()),
            Command::Accept(machine) => fleet.accept(fleet.id(machine)),
            Command::Forget(machine) => {
                let mut wiped = self.wiped.iter().map(|disk| disk.id);
                let gone = wiped.rfind(|&disk| Fleet::machine_named_in(disk) == machine);
                fleet.stack.forget(fleet, gone.unwrap_or(fleet.id(machine))).await;
            }
            Command::Repair => {
                fleet.stack.forget(fleet, self.wiped.last().unwrap().id).await.unwrap();
                fleet.insist("repair", || fleet.stack.repair(fleet, 0)).await;
            }
            Command::BeginMove(machines) => {
                let (fleet, home) = (self.crowd.fleet.clone(), fleet.stack.partitions(0)[0]);
                self.outside.run(async move { reshape(&fleet, home, &machines).await });
            }
            Command::Move(machines) => {
                reshape(fleet, fleet.stack.partitions(0)[0], &machines).await
            }
            Command::Split => spread(fleet, Place::ByKey).await,
            Command::Copy => spread(fleet, Place::Copied).await,
            Command::SendCopy => {
                let fleet = self.crowd.fleet.clone();
                self.outside.run(async move { spread(&fleet, Place::Copied).await });
            }
            Command::Float => spread(fleet, Place::ByColumn { changes: true }).await,
            Command::Merge => split(fleet, Cut::by_row(vec![0])).await,

            Command::Cut(from, to) => fleet.wires.cut(from, to),
            Command::Mute(machine) => {
                others(machine).for_each(|other| fleet.wires.cut(machine, other))
            }
            Command::Deafen(machine) => {
                others(machine).for_each(|other| fleet.wires.cut(other, machine))
            }
            Command::Mend => {
                fleet
                    .machines()
                    .for_each(|from| others(from).for_each(|to| fleet.wires.mend(from, to)));
            }
            Command::Wait(seconds) => fleet.outside.sleep(Duration::from_secs_f64(seconds)).await,
            _ => unreachable!("clients' commands are played"),
        }
    }

    async fn status(&self) -> String {
        let (fleet, mut lines) = (&self.crowd.fleet, String::new());
        for machine in fleet.machines() {
            let status = fleet.on(machine, |node| async move { node.cluster.status().await }).await;
            let hosted = fleet.hosted(machine).await.unwrap_or_default();
            let awaited = status.iter().flat_map(|it| &it.awaited).map(|&id| fleet.machine_of(id));
            let mut awaited: Vec<_> =
                awaited.map(|it| it.map_or("a lost disk".into(), |it| it.to_string())).collect();
            awaited.sort();
            let state = match status {
                None => "is down".into(),
                Some(status) if status.caught_up && !hosted.contains(&HOME) => {
                    "holds nothing".into()
                }
                Some(status) if status.caught_up => "has caught up".into(),
                Some(_) => format!("waits for {}", awaited.join(" and ")),
            };
            lines += &format!("{machine} {state}\n");
        }
        lines
    }
}

struct Runner {
    outside: Arc<Process>,
    stage: Arc<Mutex<Stage>>,
}

impl goldenscript::Runner for Runner {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        Ok(self.play(command.clone()))
    }
}

impl Runner {
    fn play(&self, command: Command) -> String {
        let stage = self.stage.clone();
        self.outside
            .world
            .block_on(&self.outside, async move { stage.lock().await.play(command).await })
    }
}

/// Lets `act` have a fleet that has not started, and then audits and checks all that happened.
fn with_crowd<T>(
    (workload, seed): Schedule,
    act: impl FnOnce(&Arc<Process>, &Arc<Crowd>) -> T,
) -> T {
    let world = World::new(seed);
    let (trace, _recording) = trace::record(&world, std::env::var_os("TRACE").is_some());
    let _told = TellOnFailure(trace);
    let scenario = Scenario {
        workload,
        machines: 4,
        replicas: 3,
        tenants: 1,
        partitions: 3,
        keys: 3,
        hasty_odds: 0,
        ..Scenario::draw(Workload::Kv, &world.dice)
    };
    let (outside, crowd) = run::populate(&world, scenario);
    if run::has_files(seed) {
        crowd.fleet.large_rows_min.get_or_init(|| 1);
    }
    let result = act(&outside, &crowd);
    let audited = crowd.clone();
    world.block_on(&outside, async move { run::audit(&audited).await });
    let verdict = crowd.ledger().history.check();
    verdict.unwrap_or_else(|anomaly| panic!("{}", crowd.ledger().history.explain(&anomaly)));
    run::end(&crowd.fleet);
    result
}

/// The same, on a stage that is set.
fn perform<T>(schedule: Schedule, act: impl FnOnce(&mut Runner) -> T) -> T {
    with_crowd(schedule, |outside, crowd| {
        let stage = outside.world.block_on(outside, Stage::set(outside.clone(), crowd.clone()));
        act(&mut Runner { outside: outside.clone(), stage: Arc::new(Mutex::new(stage)) })
    })
}

/// The seeds that each story is told under.
fn schedules() -> std::ops::Range<u64> {
    0..std::env::var("SCHEDULES").map_or(SCHEDULES, |count| count.parse().expect("a number"))
}

/// Half as many more, under which replicas travel as files.
fn schedules_with_files() -> impl Iterator<Item = u64> {
    (0..).filter(|&seed| run::has_files(seed)).take(schedules().count() / 2)
}

fn story(workload: Workload, name: &str) {
    for seed in schedules().chain(schedules_with_files()) {
        let script = format!("stories/{name}");
        perform((workload, seed), |runner| goldenscript::run(runner, script).unwrap());
    }
}

macro_rules! stories {
    ($workload:ident: $($name:ident)*) => {$(
        #[test]
        fn $name() {
            story(Workload::$workload, stringify!($name));
        }
    )*};
}

stories! {
    Kv:
    old_disk_meets_laggard
    leader_dies_mid_commit
    paused_leader
    all_crash
    restart_while_another_is_down
    late_order_names_a_lost_disk
    machine_put_back_with_its_memory
    given_up_disk_meets_a_forgotten_node
    empty_disk
    old_disk_remembers_a_forget
    forgotten_node_was_only_paused
    forget_outlives_restarts
    power_cut_takes_a_disk
    empty_disk_beside_a_copy
    empty_disk_after_a_power_cut
    empty_disk_beside_a_snapshot
    old_disk_after_a_power_cut
    sleeping_tenant
    leader_needs_snapshot
    heir_lags
    debt_to_a_lost_log
    removed_while_away
    removal_outlives_a_power_cut
    fourth_voter_is_removed_before_a_power_cut
    doomed_reader
    commit_in_doubt
    reader_gives_way
    two_columns_of_one_row
    outcomes_survive_moves
    rollback_reaches_every_partition
    copies_commit_together
    writer_meets_a_copy
    row_dodges_a_lookup
}

stories! {
    Sql:
    borrowed_row
    borrowed_row_of_a_split_tenant
    overtaken_writer
    overtaken_writer_of_a_split_tenant
}
