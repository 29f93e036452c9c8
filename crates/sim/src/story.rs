//! Scripted faults. Each script in `stories/` must read the same under several schedules, and its
//! history is audited and checked like that of any run.
//!
//! A story has four machines and one tenant, with rows 0 and 1. Its replicas start on machines 0, 1
//! and 2, and 0 leads. After a fault it waits two seconds before it expects an answer, since a request
//! sent down a link that is not yet known to be dead is rightly refused.
//!
//! Run with `UPDATE_GOLDENFILES=1` to rewrite a script, and review the difference.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use rookery_history::{Answer, AttemptId, Failure, Key, Mark, Step};
use rookery_runtime::NodeId;
use tokio::sync::{Mutex, oneshot};

use crate::client::{Client, Crowd};
use crate::fleet::{Disk, Fleet};
use crate::run;
use crate::scenario::{Scenario, Workload};
use crate::trace::{self, Trace};
use crate::world::{Process, World};

const SCHEDULES: u64 = 8;
/// Above the marks that scripts use.
const BIRTH: Mark = 1000;

#[derive(Clone, goldenscript::Command)]
enum Command {
    /// A statement that commits by itself, entering by the machine `via`.
    Append(Key, Mark, #[arg(key = "via")] usize),
    Read(Key, #[arg(key = "via")] usize),
    /// These five are the steps of a named transaction.
    Begin(String, #[arg(key = "via")] usize),
    Get(String, Key),
    Put(String, Key, Mark),
    /// Sends the commit, and goes on.
    Commit(String),
    Outcome(String),
    Crash(Vec<usize>),
    Start(Vec<usize>),
    Pause(usize),
    Resume(usize),
    BackUp(usize),
    Restore(usize),
    Wipe(usize),
    /// Forgets the disk that was wiped, and replaces its replica.
    Repair,
    Move(Vec<usize>),
    /// Nothing gets from the machine to any other, or from any other to it.
    Mute(usize),
    Deafen(usize),
    Mend,
    Wait(f64),
    Status,
}

struct Stage {
    crowd: Arc<Crowd>,
    open: BTreeMap<String, (AttemptId, Client)>,
    committing: BTreeMap<String, oneshot::Receiver<Result<(), Failure>>>,
    outside: Arc<Process>,
    backup: Option<Disk>,
    wiped: Option<NodeId>,
}

fn tell(outcome: Result<Answer, Failure>) -> String {
    match outcome {
        Ok(Answer::Rows(rows)) => {
            format!("row {} is {:?}\n", rows[0].key, rows[0].lists[0].as_deref().unwrap())
        }
        Ok(_) => "committed\n".into(),
        Err(Failure::Unknown) => "outcome unknown\n".into(),
        Err(_) => "refused\n".into(),
    }
}

async fn reshape(fleet: &Fleet, machines: &[usize]) {
    let voters: Vec<NodeId> = machines.iter().map(|&machine| fleet.id(machine)).collect();
    fleet.insist("move", || fleet.stack.reshape(fleet, 0, voters.clone(), Some(voters[0]))).await;
}

impl Stage {
    async fn set(outside: Arc<Process>, crowd: Arc<Crowd>) -> Stage {
        let fleet = &crowd.fleet;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        reshape(fleet, &[0, 1, 2]).await;
        let mut client = Client::new(&crowd, 0);
        let attempt = client.begin(false);
        for key in [0, 1] {
            client.step(Step::Insert { key, birth: BIRTH + Mark::from(key) }).await.unwrap();
        }
        client.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await.unwrap();
        client.commit().await.unwrap();
        let (open, committing) = Default::default();
        Stage { crowd, open, committing, outside, backup: None, wiped: None }
    }

    fn client(&self, via: usize) -> Client {
        let mut client = Client::new(&self.crowd, 0);
        client.session.enter_by(via);
        client
    }

    async fn play(&mut self, command: Command) -> String {
        let get = |key| Step::Get { key, lists: [true, false] };
        let append = |key, mark| Step::Append { key, list: 0, mark };
        match command {
            Command::Append(key, mark, via) => {
                tell(self.client(via).alone(append(key, mark)).await)
            }
            Command::Read(key, via) => tell(self.client(via).alone(get(key)).await),
            Command::Get(name, key) => {
                tell(self.open.get_mut(&name).unwrap().1.step(get(key)).await)
            }
            Command::Put(name, key, mark) => {
                tell(self.open.get_mut(&name).unwrap().1.step(append(key, mark)).await)
            }
            Command::Begin(name, via) => {
                let mut client = self.client(via);
                self.open.insert(name, (client.begin(false), client));
                String::new()
            }
            Command::Commit(name) => {
                let (attempt, mut client) = self.open.remove(&name).unwrap();
                client.step(Step::Witness { attempt, rows: 1, row_bytes: 8 }).await.unwrap();
                self.committing
                    .insert(name, self.outside.run(async move { client.commit().await }));
                String::new()
            }
            Command::Outcome(name) => {
                tell(self.committing.remove(&name).unwrap().await.unwrap().map(|()| Answer::Done))
            }
            Command::Status => self.status().await,
            command => {
                self.meddle(command).await;
                String::new()
            }
        }
    }

    async fn meddle(&mut self, command: Command) {
        let fleet = &*self.crowd.fleet;
        let others = |machine| fleet.machines().filter(move |&other| other != machine);
        match command {
            Command::Crash(machines) => {
                machines.into_iter().for_each(|machine| fleet.crash(machine))
            }
            Command::Start(machines) => {
                machines.into_iter().for_each(|machine| fleet.start(machine))
            }
            Command::Pause(machine) => fleet.node(machine).unwrap().process.set_paused(true),
            Command::Resume(machine) => fleet.node(machine).unwrap().process.set_paused(false),
            Command::BackUp(machine) => self.backup = Some(fleet.back_up(machine)),
            Command::Restore(machine) => fleet.restore(machine, self.backup.as_ref().unwrap()),
            Command::Wipe(machine) => self.wiped = Some(fleet.wipe(machine)),
            Command::Repair => {
                fleet.stack.forget(fleet, self.wiped.unwrap()).await.unwrap();
                fleet.insist("repair", || fleet.stack.repair(fleet, 0)).await;
            }
            Command::Move(machines) => reshape(fleet, &machines).await,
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
            let awaited = status.iter().flat_map(|it| &it.awaited).map(|&id| fleet.machine_of(id));
            let mut awaited: Vec<_> =
                awaited.map(|it| it.map_or("a lost disk".into(), |it| it.to_string())).collect();
            awaited.sort();
            let state = match status {
                None => "is down".into(),
                Some(status) if status.caught_up && status.replicas == 0 => "holds nothing".into(),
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
        let (stage, command) = (self.stage.clone(), command.clone());
        let play = async move { stage.lock().await.play(command).await };
        Ok(self.outside.world.block_on(&self.outside, play))
    }
}

struct TellOnFailure(Arc<parking_lot::Mutex<Trace>>);

impl Drop for TellOnFailure {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.0.lock().lines.take().unwrap_or_default());
        }
    }
}

fn story(name: &str) {
    for seed in 0..SCHEDULES {
        let world = World::new(seed);
        let (trace, _recording) = trace::record(&world, true);
        let _told = TellOnFailure(trace);
        let drawn = Scenario::draw(Workload::Kv, &world.dice);
        let scenario =
            Scenario { machines: 4, replicas: 3, tenants: 1, keys: 2, hasty_odds: 0, ..drawn };
        let (outside, crowd) = run::populate(&world, scenario);
        let stage = Arc::new(Mutex::new(
            world.block_on(&outside, Stage::set(outside.clone(), crowd.clone())),
        ));
        goldenscript::run(
            &mut Runner { outside: outside.clone(), stage },
            format!("stories/{name}"),
        )
        .unwrap();
        let audited = crowd.clone();
        world.block_on(&outside, async move { run::audit(&audited).await });
        let verdict = crowd.ledger().history.check();
        verdict.unwrap_or_else(|anomaly| panic!("{}", crowd.ledger().history.explain(&anomaly)));
        run::end(&crowd.fleet);
    }
}

macro_rules! stories {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            story(stringify!($name));
        }
    )*};
}

stories! {
    old_disk_meets_laggard
    leader_dies_mid_commit
    paused_leader
    all_crash
    empty_disk
    sleeping_tenant
    leader_needs_snapshot
    debt_to_a_lost_log
    removed_while_away
    removal_outlives_a_power_cut
}
