//! What a seed decides before anything runs.
//!
//! Each run has only some kinds of fault, and its own sizes and pace. A rare bug needs a few things
//! to happen often and the rest not to interfere, which a run that has everything never gives it.

use std::time::Duration;

use rookery_checker::Key;

use crate::nemesis::Fault;
use crate::world::Dice;

/// Where clients enter the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// At `kv::Transaction`, with replicas moved by hand.
    Kv,
    /// The same, on tenants that are split, split again and merged.
    Split,
    /// At the PostgreSQL protocol, on whole nodes, whose control plane moves rows and replicas.
    Sql,
    /// The same, while nodes send each other messages that cannot be read.
    Garbled,
    /// The same as `sql`, on several cells that tenants move between.
    Cells,
    /// Any of `kv`, `sql` and `cells`, with few clients, and faults in the midst of changes of members.
    Churn,
    /// The same as `split`, with many snapshots among quick commits, on machines whose clocks and links differ.
    Skewed,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub workload: Workload,
    /// The odds that a message, request or reply is garbled. Zero means never.
    pub garbling_odds: u32,
    pub machines: usize,
    pub cell_nodes: usize,
    /// Zero if the machines have none.
    pub zones: usize,
    /// Of each tenant.
    pub replicas: usize,
    pub tenants: usize,
    /// How many each tenant can use over its life.
    pub partitions: usize,
    pub keys: Key,
    pub clients: usize,
    /// The longest that a client waits between transactions.
    pub pause_max: Duration,
    /// The odds that a client asks for an outcome while its commit is still on the way.
    pub hasty_odds: u32,
    /// How many transactions are large enough to spill.
    pub bulk_loads: usize,
    pub faults: Vec<Fault>,
    /// The fleet recovers fully after each.
    pub rounds: usize,
    pub faults_per_round: usize,
    /// The longest time between the starts of two faults.
    pub fault_gap_max: Duration,
    /// The furthest that a wall clock is ever from the truth.
    pub clock_error_max: Duration,
    /// Whether each recovery must end with every node `up` in `fleet status`.
    pub awaits_up: bool,
    pub is_skewed: bool,
    /// Its nodes start in the last release's format, and take up the next one by one.
    pub upgrades: bool,
}

impl Scenario {
    pub fn draw(workload: Workload, dice: &Dice) -> Scenario {
        if workload == Workload::Churn {
            return Scenario::draw_churn(dice);
        }
        if workload == Workload::Skewed {
            let plain = Scenario::draw(Workload::Split, dice);
            let (keys, faults_per_round) = (dice.pick(&[8, 16]), dice.below(4));
            return Scenario {
                is_skewed: true,
                upgrades: dice.one_in(4),
                tenants: 1,
                clients: 1,
                keys,
                rounds: 1,
                faults_per_round,
                ..plain
            };
        }
        if workload == Workload::Garbled {
            let plain = Scenario::draw(Workload::Sql, dice);
            return Scenario { garbling_odds: dice.pick(&[30, 300]), ..plain };
        }
        if workload == Workload::Cells {
            let (machines, cell_nodes) = dice.pick(&[(6, 3), (6, 3), (8, 4), (9, 3)]);
            let mut plain = Scenario::draw(Workload::Sql, dice);
            let passages = 1 + plain.faults.len() / 2;
            plain.faults.extend(vec![Fault::Passage; passages]);
            plain.faults.extend(vec![Fault::Namesakes; dice.below(1 + passages)]);
            return Scenario { machines, cell_nodes, ..plain };
        }
        let (machines, replicas) = dice.pick(&[(3, 3), (3, 3), (4, 3), (4, 3), (5, 3), (6, 5)]);
        let splits = workload == Workload::Split || workload == Workload::Sql && !dice.one_in(3);
        let mut faults = dice.several(1 + dice.below(Fault::ALL.len()), Fault::ALL);
        if workload == Workload::Sql {
            faults.extend(vec![Fault::SchemaChange; dice.below(2 + faults.len() / 4)]);
            faults.extend(dice.one_in(3).then_some(Fault::Drain));
            // The autopilot leaves alone a tenant that an operator has split.
            faults.extend(vec![Fault::Squeeze; if splits { 0 } else { 1 + faults.len() / 3 }]);
        }
        if splits {
            faults.extend(vec![Fault::Relayout; dice.below(2 + faults.len() / 2)]);
        }
        Scenario {
            workload,
            garbling_odds: 0,
            machines,
            cell_nodes: machines,
            zones: 0,
            // The control plane always keeps three.
            replicas: if workload == Workload::Sql { 3 } else { replicas },
            tenants: 1 + dice.below(if splits { 2 } else { 3 }),
            partitions: if splits { 2 + dice.below(6) } else { 1 },
            keys: dice.pick(&[2, 4, 8, 16]),
            clients: 2 + dice.below(6),
            pause_max: Duration::from_millis(dice.pick(&[100, 400, 2000])),
            hasty_odds: 20,
            bulk_loads: dice.pick(&[0, 0, 0, 0, 1, 3]),
            faults,
            rounds: 1 + dice.below(3),
            faults_per_round: 2 + dice.below(12),
            fault_gap_max: Duration::from_millis(dice.pick(&[500, 3000, 8000])),
            clock_error_max: Duration::from_secs(dice.pick(&[1, 600, 36_000])),
            awaits_up: false,
            is_skewed: false,
            upgrades: false,
        }
    }

    fn draw_churn(dice: &Dice) -> Scenario {
        use Fault::*;
        let workload = dice.pick(&[Workload::Kv, Workload::Sql, Workload::Cells, Workload::Cells]);
        let plain = Scenario::draw(workload, dice);
        let others = [Crash, CrashMany, EmptyDisk, OldDisk, Split, Storm, FrozenLeader, Move];
        let mut faults = dice.several(dice.below(others.len()), others);
        faults.extend(vec![InterruptedMove; 1 + 2 * faults.len()]);
        // A move needs somewhere to go.
        let machines = plain.machines.max(5 + dice.below(2));
        Scenario {
            machines,
            cell_nodes: if workload == Workload::Cells { plain.cell_nodes } else { machines },
            partitions: 1,
            clients: 2,
            pause_max: Duration::from_secs(2),
            bulk_loads: 0,
            faults,
            // Each may lose a disk.
            rounds: 4 + dice.below(5),
            faults_per_round: 1 + dice.below(5),
            awaits_up: true,
            ..plain
        }
    }

    /// The same on machines that lie in zones, mostly with several in each, so that replicas can move.
    pub fn in_zones(mut self, dice: &Dice) -> Scenario {
        if self.cell_nodes < self.machines {
            let (machines, cell_nodes) = dice.pick(&[(6, 3), (6, 3), (9, 3), (12, 6)]);
            return Scenario { machines, cell_nodes, zones: 3, ..self };
        }
        let (machines, zones) = dice.pick(&[(4, 2), (4, 3), (5, 4), (6, 3), (6, 3), (9, 3)]);
        let machines = self.machines.max(machines);
        self.faults.push(Fault::Move);
        Scenario { machines, cell_nodes: machines, zones, ..self }
    }

    /// Outcomes are kept for an hour, by clocks that may be wrong in opposite directions.
    pub fn outcomes_may_expire(&self) -> bool {
        self.faults.contains(&Fault::ClockJump) && self.clock_error_max > Duration::from_secs(600)
    }
}
