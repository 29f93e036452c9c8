//! An exhaustive check, with `stateright`, of where consensus, recovery, `forget` and changes of
//! members meet. See `journal/model-checking.md`.
//!
//! The model has no protocol of its own: its nodes are real [`Host`](super::Host)s, Raft included,
//! on disks in memory. A host cannot be copied, so a state is the [`Step`]s that led to it, and a
//! successor is found by replaying them. Two states are the same if they have the same disks, and
//! the same memory but for timers. Every order of steps within a scenario's [`Bounds`] is tried.
//!
//! MODEL-1. A leader that has confirmed its term holds every write that was ever committed.
//! MODEL-2. When all machines meet, the partition serves, with nobody's help.
//! MODEL-3. While no disk is lost and no node is recovering, it also serves without any one zone.
//! MODEL-4. No host panics.
//! MODEL-5. A disk of another cluster keeps its replica. While it runs, MODEL-2 is not asked for.
//! MODEL-6. A purge at one machine ends no replica on another. MODEL-2 is asked for once its tombstone is cleared.
//!
//! One machine at a time may lose data (R2): by an old disk, an empty one, its former one, or by
//! being forgotten. Another may once all have met and caught up. Where a scenario allows several at
//! once, the partition need not serve, but MODEL-1 still holds.
//!
//! Left out, for the simulator: late and reordered messages, several partitions, and transactions.

mod machine;
mod world;

use std::hash::{Hash, Hasher};
use std::panic::catch_unwind;

use rookery_runtime::NodeId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use world::{Machines, Violation, World};

/// A machine's place in [`Bounds::zones`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct MachineId(u8);

impl MachineId {
    /// The last digit of a disk's id is its machine's.
    fn of(node: NodeId) -> MachineId {
        MachineId((node.0 % 10) as u8)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// These machines run and reach each other, and the rest are paused. A client may ask one for a
    /// leader, and then reads and writes. It ends when nothing more happens, or is interrupted
    /// after a number of log writes, which loses every message in flight.
    Run {
        among: Machines,
        client: Option<MachineId>,
        interrupted_after: Option<u8>,
    },
    /// Its process is killed, and what it had not flushed is lost. The machine stays on.
    Restart(MachineId),
    /// The same, but nothing is left to prove that its disk is current.
    CutPower(MachineId),
    /// Its process stands still, and another starts on a copy of its disk.
    StartBesideFrozen(MachineId),
    /// Those two change places.
    Thaw,
    CopyDisk(MachineId),
    /// Its node is killed, and starts elsewhere on a copy of its disk. The disk that it leaves keeps its
    /// proof, and is the copy that it may restart on.
    Relocate(MachineId),
    RestartOnCopy(MachineId),
    RestartOnEmptyDisk(MachineId),
    RestartOnFormerDisk(MachineId),
    /// On a disk of another cluster, in which the partition may have moved.
    RestartOnForeignDisk {
        machine: MachineId,
        has_moved: bool,
    },
    Forget {
        gone: MachineId,
        told: Machines,
    },
    /// A machine that was forgotten obeys a purge, which nodes that were cut off with it have made.
    PurgeAtForgotten(MachineId),
    /// Its mirror has followed the others' directory, which lists the partition.
    ClearTombstone(MachineId),
    /// From now on, whoever leads is asked to move the partition to these machines.
    Order(Machines),
    /// The last step of a history: the zone is lost for good, and clients ask all other machines.
    LoseZone(char),
}

/// How large a scenario is. Steps that are not counted here may repeat until they change nothing.
#[derive(Clone, Copy)]
struct Bounds {
    /// The zone of each machine. The first three hold the partition at the start.
    zones: &'static str,
    /// The sets of machines that the partition may be ordered to, as in `"013"`.
    goals: &'static [&'static str],
    /// The steps that every history begins with. They make a scenario small enough for `make test`.
    opening: &'static [Step],
    /// The most steps that may follow it, in a scenario whose search would otherwise take too long.
    depth: Option<usize>,
    /// Of elections after the first.
    terms: u64,
    paused_at_once: usize,
    /// Whether an old disk can be told from its files.
    copies_are_detected: bool,
    /// Whether several machines may lose data at once.
    has_losses_at_once: bool,
    budget: Budget,
}

/// How many more steps of each kind a history may take.
#[derive(Clone, Copy, Debug, Hash)]
struct Budget {
    writes: u8,
    interruptions: u8,
    restarts: u8,
    old_disks: u8,
    relocations: u8,
    empty_disks: u8,
    former_disks: u8,
    foreign_disks: u8,
    forgets: u8,
    power_cuts: u8,
    twins: u8,
    thaws: u8,
    orders: u8,
    purges: u8,
}

#[derive(Clone, Debug)]
struct History {
    steps: Vec<Step>,
    fingerprint: u64,
    violation: Option<Violation>,
}

impl Hash for History {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.fingerprint, self.violation).hash(hasher);
    }
}

impl PartialEq for History {
    fn eq(&self, other: &History) -> bool {
        (self.fingerprint, self.violation) == (other.fingerprint, other.violation)
    }
}

impl Bounds {
    fn replay(&self, steps: &[Step]) -> World {
        let mut world = World::new(*self);
        steps.iter().for_each(|&step| world.take(step));
        world
    }

    /// `None` if the steps lead out of bounds.
    fn history(&self, steps: Vec<Step>) -> Option<History> {
        let outcome = catch_unwind(|| {
            let world = self.replay(&steps);
            let is_kept = world.violation.is_some() || world.is_within_bounds();
            is_kept.then(|| (world.fingerprint(), world.violation))
        });
        let (fingerprint, violation) = outcome.unwrap_or(Some((0, Some(Violation::Panic))))?;
        Some(History { steps, fingerprint, violation })
    }

    /// The same run, interrupted after each of its log writes.
    fn interruptions(&self, before: &[Step], step: Step) -> Vec<Step> {
        let Step::Run { among, client, .. } = step else { return Vec::new() };
        let log_writes = catch_unwind(|| self.replay(&[before, &[step]].concat()).log_writes);
        let interrupted = |count| Step::Run { among, client, interrupted_after: Some(count) };
        (1..=log_writes.unwrap_or(0)).map(interrupted).collect()
    }
}

impl Model for Bounds {
    type State = History;
    type Action = Step;

    fn init_states(&self) -> Vec<History> {
        Vec::from_iter(self.history(self.opening.to_vec()))
    }

    fn actions(&self, history: &History, steps: &mut Vec<Step>) {
        let is_deep = self.depth.is_some_and(|it| history.steps.len() >= self.opening.len() + it);
        if history.violation.is_some() || is_deep {
            return;
        }
        let world = self.replay(&history.steps);
        for step in world.possible_steps() {
            steps.push(step);
            if world.budget.interruptions > 0 {
                steps.extend(self.interruptions(&history.steps, step));
            }
        }
    }

    fn next_state(&self, history: &History, step: Step) -> Option<History> {
        self.history([&history.steps[..], &[step]].concat())
    }

    fn properties(&self) -> Vec<Property<Bounds>> {
        vec![Property::always("MODEL-1 to 6", |_, history: &History| history.violation.is_none())]
    }
}

/// `make test` checks the small bounds, and `make model` the large.
fn check(small: Bounds, large: Bounds) {
    let bounds = if std::env::var_os("LARGE_MODEL").is_some() { large } else { small };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = bounds.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let (states, steps) = (checker.unique_state_count(), checker.state_count());
    println!("{states} states, {steps} steps, {} deep", checker.max_depth());
    if let Some(path) = checker.discoveries().into_values().next() {
        let History { steps, violation, .. } = path.last_state();
        let steps = Vec::from_iter(steps.iter().map(|step| format!("  {step:?}")));
        panic!("{violation:?} after\n{}", steps.join("\n"));
    }
}

/// A restart leaves the proof that a disk is current, so each scenario with one is also checked without.
fn check_with_power_cuts_too(small: Bounds, large: Bounds) {
    let without_proof = |bounds: Bounds| {
        let budget = Budget { restarts: 0, power_cuts: bounds.budget.restarts, ..bounds.budget };
        Bounds { budget, ..bounds }
    };
    check(small, large);
    check(without_proof(small), without_proof(large));
}

const THREE: Bounds = Bounds {
    zones: "abc",
    goals: &[],
    opening: &[],
    depth: None,
    terms: 1,
    paused_at_once: 1,
    copies_are_detected: false,
    has_losses_at_once: false,
    budget: NONE,
};
const NONE: Budget = Budget {
    writes: 1,
    interruptions: 0,
    restarts: 0,
    old_disks: 0,
    relocations: 0,
    empty_disks: 0,
    former_disks: 0,
    foreign_disks: 0,
    forgets: 0,
    power_cuts: 0,
    twins: 0,
    thaws: 0,
    orders: 0,
    purges: 0,
};

/// Hazard H1 lies here.
#[test]
fn model_of_one_old_disk() {
    let small = Bounds { budget: Budget { old_disks: 1, ..NONE }, ..THREE };
    let large = Bounds { terms: 2, budget: Budget { restarts: 1, ..small.budget }, ..small };
    check_with_power_cuts_too(small, large);
}

#[test]
fn model_of_kills_while_a_zone_is_down() {
    let small = Bounds { budget: Budget { restarts: 2, ..NONE }, ..THREE };
    let budget = Budget { interruptions: 1, ..small.budget };
    check(small, Bounds { terms: 2, depth: Some(6), budget, ..small });
}

/// A limit, which is expected to fail: `journal/going-on-by-proof.md`. Machines 1 and 2 are in the very
/// state in which they must serve if machine 0 is destroyed before the write.
#[test]
#[should_panic(expected = "a commit is lost")]
fn a_running_node_that_is_put_back_with_its_memory_loses_no_commit() {
    let mut world = THREE.replay(&[run("01", 0)]);
    world.put_back(MachineId(1), THREE.replay(&[]));
    world.take(run("12", 1));
    assert!(world.violation != Some(Violation::LostWrite), "a commit is lost");
}

/// Its proof is stale, and it may restart on it again and again before it meets a peer.
#[test]
fn model_of_a_node_that_returns_to_the_disk_that_it_left() {
    const OPENING: &[Step] = &[
        Step::Relocate(MachineId(0)),
        Step::Run { among: Machines::parse("02"), client: None, interrupted_after: None },
        run("01", 0),
        Step::RestartOnCopy(MachineId(0)),
    ];
    let budget = Budget { relocations: 1, restarts: 2, ..NONE };
    let large = Bounds { terms: 2, depth: Some(7), budget, ..THREE };
    check(Bounds { opening: OPENING, depth: Some(4), ..large }, large);
}

/// Machine 1 sleeps through the lifting of a bar, and a restart must not make machine 0 forget that (BAR-5).
#[test]
fn model_of_a_kill_after_a_bar_was_lifted() {
    const OPENING: &[Step] = &[
        Step::Forget { gone: MachineId(2), told: Machines::parse("01") },
        Step::CopyDisk(MachineId(0)),
        Step::Run { among: Machines::parse("02"), client: None, interrupted_after: None },
    ];
    let budget = Budget { forgets: 1, old_disks: 1, restarts: 1, ..NONE };
    let large = Bounds { opening: OPENING, terms: 2, has_losses_at_once: true, budget, ..THREE };
    check(Bounds { depth: Some(4), ..large }, large);
}

#[test]
fn model_of_an_old_disk_that_remembers_a_forget() {
    const OPENING: &[Step] = &[
        Step::Forget { gone: MachineId(2), told: Machines::parse("01") },
        Step::CopyDisk(MachineId(0)),
    ];
    let large = Bounds { budget: Budget { forgets: 1, old_disks: 1, ..NONE }, ..THREE };
    check(Bounds { opening: OPENING, ..large }, large);
}

#[test]
fn model_of_a_purge_at_a_forgotten_node() {
    const OPENING: &[Step] = &[
        run("02", 0),
        Step::Forget { gone: MachineId(2), told: Machines::parse("01") },
        Step::PurgeAtForgotten(MachineId(2)),
    ];
    let budget = Budget { forgets: 1, purges: 1, restarts: 1, ..NONE };
    let large = Bounds { budget: Budget { restarts: 2, ..budget }, depth: Some(8), ..THREE };
    check_with_power_cuts_too(Bounds { opening: OPENING, budget, ..THREE }, large);
}

#[test]
fn model_of_an_empty_disk_and_the_former_ones_return() {
    const OPENING: &[Step] = &[Step::Restart(MachineId(0)), Step::RestartOnEmptyDisk(MachineId(2))];
    let budget = Budget { restarts: 1, empty_disks: 1, former_disks: 1, ..NONE };
    check(Bounds { opening: OPENING, budget, ..THREE }, Bounds { budget, ..THREE });

    const WITHOUT_PROOF: &[Step] =
        &[Step::CutPower(MachineId(0)), Step::RestartOnEmptyDisk(MachineId(2))];
    let budget = Budget { restarts: 0, power_cuts: 1, ..budget };
    let large = Bounds { has_losses_at_once: true, budget, ..THREE };
    check(Bounds { opening: WITHOUT_PROOF, ..large }, large);
}

#[test]
fn model_of_an_empty_disk_that_is_refilled() {
    let small =
        Bounds { goals: &["012"], budget: Budget { empty_disks: 1, orders: 1, ..NONE }, ..THREE };
    check(small, Bounds { budget: Budget { former_disks: 1, ..small.budget }, ..small });
}

#[test]
fn model_of_an_empty_disk_beside_one_that_is_seen_to_be_old() {
    const OPENING: &[Step] = &[Step::CopyDisk(MachineId(0))];
    let budget = Budget { old_disks: 1, empty_disks: 1, ..NONE };
    let large = Bounds { copies_are_detected: true, has_losses_at_once: true, budget, ..THREE };
    check(Bounds { opening: OPENING, terms: 0, ..large }, large);
}

const fn run(among: &str, client: u8) -> Step {
    Step::Run {
        among: Machines::parse(among),
        client: Some(MachineId(client)),
        interrupted_after: None,
    }
}

#[test]
fn model_of_an_empty_disk_beside_a_snapshot() {
    const OPENING: &[Step] = &[Step::CopyDisk(MachineId(0)), run("02", 0)];
    let budget = Budget { old_disks: 1, empty_disks: 1, ..NONE };
    let large = Bounds { has_losses_at_once: true, budget, ..THREE };
    check(Bounds { opening: OPENING, ..large }, Bounds { depth: Some(8), ..large });
}

#[test]
fn model_of_two_disks_that_are_seen_to_be_old() {
    const OPENING: &[Step] =
        &[Step::CopyDisk(MachineId(0)), Step::CopyDisk(MachineId(1)), run("01", 0)];
    let budget = Budget { old_disks: 2, ..NONE };
    let large = Bounds { copies_are_detected: true, has_losses_at_once: true, budget, ..THREE };
    check(Bounds { opening: OPENING, ..large }, Bounds { depth: Some(8), ..large });
}

/// Nothing but the third node's memory shows that they are old. If that restarts too, no trace is left.
#[test]
fn model_of_two_snapshots_that_a_peer_has_seen_overtaken() {
    const OPENING: &[Step] = &[
        Step::CopyDisk(MachineId(0)),
        Step::CopyDisk(MachineId(1)),
        run("012", 0),
        run("01", 0),
        Step::RestartOnCopy(MachineId(0)),
        Step::RestartOnCopy(MachineId(1)),
    ];
    let budget = Budget { writes: 2, old_disks: 2, ..NONE };
    let small = Bounds { opening: OPENING, has_losses_at_once: true, budget, ..THREE };
    check(small, Bounds { terms: 2, ..small });
}

/// The same, but the third node has gone on writing, and so still knows after a power cut.
#[test]
fn model_of_two_snapshots_that_a_peer_has_on_its_disk_as_overtaken() {
    const OPENING: &[Step] = &[
        Step::CopyDisk(MachineId(0)),
        Step::CopyDisk(MachineId(1)),
        run("012", 0),
        run("012", 0),
        run("01", 0),
        Step::RestartOnCopy(MachineId(0)),
        Step::RestartOnCopy(MachineId(1)),
    ];
    let budget = Budget { writes: 3, old_disks: 2, power_cuts: 1, ..NONE };
    let small = Bounds { opening: OPENING, has_losses_at_once: true, budget, ..THREE };
    check(small, Bounds { budget: Budget { power_cuts: 2, ..budget }, ..small });
}

/// The third node has seen only the first of them overtaken.
#[test]
fn model_of_a_disk_that_is_seen_to_be_old_beside_a_snapshot() {
    const OPENING: &[Step] = &[
        Step::CopyDisk(MachineId(0)),
        run("012", 0),
        Step::CopyDisk(MachineId(1)),
        run("01", 0),
        Step::RestartOnCopy(MachineId(0)),
        Step::RestartOnCopy(MachineId(1)),
    ];
    let budget = Budget { writes: 2, old_disks: 2, ..NONE };
    let small = Bounds { opening: OPENING, has_losses_at_once: true, budget, ..THREE };
    check(small, Bounds { terms: 2, ..small });
}

#[test]
fn model_of_power_cuts() {
    const OPENING: &[Step] =
        &[run("01", 0), Step::CutPower(MachineId(0)), Step::CutPower(MachineId(1))];
    let large = Bounds { budget: Budget { power_cuts: 3, ..NONE }, ..THREE };
    check(Bounds { opening: OPENING, ..large }, Bounds { depth: Some(8), ..large });
}

#[test]
fn model_of_a_copy_that_runs_beside_its_original() {
    const OPENING: &[Step] = &[
        Step::StartBesideFrozen(MachineId(0)),
        Step::Run { among: Machines::parse("012"), client: None, interrupted_after: None },
        run("02", 2),
    ];
    let large = Bounds { budget: Budget { twins: 1, thaws: 2, restarts: 1, ..NONE }, ..THREE };
    let budget = Budget { thaws: 1, restarts: 1, ..large.budget };
    check(Bounds { opening: OPENING, budget, ..large }, Bounds { depth: Some(7), ..large });
}

#[test]
fn model_of_a_disk_of_another_cluster() {
    const OPENING: &[Step] = &[run("012", 0), Step::Order(Machines::parse("012"))];
    let budget = Budget { foreign_disks: 1, orders: 1, ..NONE };
    let small = Bounds { goals: &["012"], opening: OPENING, budget, ..THREE };
    let budget = Budget { former_disks: 1, restarts: 1, ..budget };
    check(small, Bounds { opening: &[], depth: Some(6), budget, ..small });
}

/// Machine 2 is away all along, and machine 5 tells it and the snapshot of the bar on machine 1.
#[test]
fn model_of_an_old_disk_and_an_absent_node_whose_members_were_left() {
    const OPENING: &[Step] = &[
        Step::CopyDisk(MachineId(0)),
        Step::Order(Machines::parse("013")),
        run("01345", 0),
        Step::Forget { gone: MachineId(1), told: Machines::parse("0345") },
        Step::Order(Machines::parse("034")),
        run("0345", 0),
        Step::RestartOnCopy(MachineId(0)),
        run("025", 0),
    ];
    let budget = Budget { old_disks: 1, forgets: 1, orders: 2, ..NONE };
    let small = Bounds { zones: "abccba", opening: OPENING, paused_at_once: 0, budget, ..THREE };
    check(small, Bounds { paused_at_once: 2, depth: Some(3), ..small });
}

/// The partition moves to 1, 3 and 4. Then 0, on a snapshot, and 2 go on without them, and commit.
#[test]
fn model_of_a_forgotten_disk_that_returns_with_other_members() {
    const OPENING: &[Step] = &[
        Step::CopyDisk(MachineId(0)),
        Step::Order(Machines::parse("134")),
        run("0134", 0),
        run("134", 1),
        Step::RestartOnCopy(MachineId(0)),
        Step::Order(Machines::parse("012")),
        Step::Forget { gone: MachineId(1), told: Machines::parse("02") },
        Step::Run { among: Machines::parse("02"), client: None, interrupted_after: None },
        run("02", 0),
        Step::Restart(MachineId(1)),
        Step::Restart(MachineId(3)),
        Step::Restart(MachineId(4)),
    ];
    let budget = Budget { writes: 3, old_disks: 1, forgets: 1, orders: 2, restarts: 3, ..NONE };
    let small =
        Bounds { zones: "abcca", opening: OPENING, terms: 3, paused_at_once: 0, budget, ..THREE };
    check(small, Bounds { terms: 4, ..small });
    let met = small.replay(&[OPENING, &[run("01234", 0)]].concat());
    assert_eq!(met.files_set_aside(), [0, 1, 0, 1, 1]);
}

#[test]
fn restarts_beside_a_forgotten_voter_do_not_use_up_the_terms() {
    let (me, budget) = (MachineId(0), Budget { forgets: 1, old_disks: 5, restarts: 5, ..NONE });
    let forget = [Step::Forget { gone: MachineId(2), told: Machines::parse("01") }];
    let with_proof = [Step::Restart(me), run("01", 0)].repeat(5);
    let without = [Step::CopyDisk(me), Step::RestartOnCopy(me), run("01", 0)].repeat(5);
    for (restarts, leaps) in [(with_proof, 0), (without, 1)] {
        let world = Bounds { budget, ..THREE }.replay(&[&forget[..], &restarts].concat());
        assert_eq!(
            (world.term() / crate::recovery::rejoin::TERM_JUMP, world.violation),
            (leaps, None)
        );
    }
}

#[test]
fn model_of_moves_between_zones() {
    let budget = Budget { orders: 1, interruptions: 1, ..NONE };
    let small =
        Bounds { zones: "abccb", goals: &["034", "023"], paused_at_once: 0, budget, ..THREE };
    let (goals, budget) = (&["034", "023", "013"], Budget { orders: 2, ..budget });
    check(small, Bounds { goals, budget, ..small });
}

#[test]
fn model_of_a_move_that_a_paused_or_restarted_node_misses() {
    let small =
        Bounds { zones: "abcc", goals: &["013"], budget: Budget { orders: 1, ..NONE }, ..THREE };
    check(small, Bounds { budget: Budget { old_disks: 1, ..small.budget }, ..small });
}

#[test]
fn model_of_an_interrupted_snapshot() {
    const OPENING: &[Step] = &[
        Step::Order(Machines::parse("013")),
        Step::Run {
            among: Machines::parse("023"),
            client: Some(MachineId(0)),
            interrupted_after: None,
        },
        Step::Run {
            among: Machines::parse("123"),
            client: Some(MachineId(1)),
            interrupted_after: Some(4),
        },
    ];
    let budget = Budget { orders: 1, interruptions: 1, restarts: 1, ..NONE };
    let large = Bounds { zones: "abcc", goals: &["013"], budget, ..THREE };
    check_with_power_cuts_too(Bounds { opening: OPENING, ..large }, large);
}

const fn meet(among: &str) -> Step {
    Step::Run { among: Machines::parse(among), client: None, interrupted_after: None }
}

#[test]
fn seal_lets_a_node_restart_beside_a_dead_zone() {
    let bounds = Bounds { budget: Budget { restarts: 1, ..NONE }, ..THREE };
    let world = bounds.replay(&[meet("01"), Step::Restart(MachineId(0)), run("01", 0)]);
    assert_eq!((world.budget.writes, world.violation), (0, None));
}

/// The first story.
#[test]
fn seal_withstands_a_machine_that_is_put_back_with_its_memory() {
    for before in [&[][..], &[meet("01")], &[meet("02")], &[meet("12")]] {
        let bounds = Bounds { budget: Budget { restarts: 1, ..NONE }, ..THREE };
        let mut world = bounds.replay(&[before, &[meet("012"), run("02", 0)]].concat());
        world.put_back(MachineId(0), bounds.replay(before));
        world.take(Step::Restart(MachineId(0)));
        world.take(run("01", 1));
        assert_eq!(world.violation, None, "{before:?}");
    }
}

/// The second story, in every order.
#[test]
fn seal_withstands_a_forgotten_node_and_a_disk_that_was_left() {
    let budget = Budget { forgets: 1, relocations: 1, ..NONE };
    let bounds = Bounds { has_losses_at_once: true, depth: Some(7), budget, ..THREE };
    check(bounds, bounds);
}

#[test]
fn seal_withstands_a_forgotten_node_and_an_old_disk() {
    let budget = Budget { forgets: 1, old_disks: 1, ..NONE };
    let bounds = Bounds { has_losses_at_once: true, depth: Some(6), budget, ..THREE };
    check(bounds, bounds);
}

/// The same, after the holder has been given a seal.
#[test]
fn seal_withstands_the_second_story_after_an_absence() {
    const OPENING: &[Step] = &[meet("01"), Step::Relocate(MachineId(0))];
    let budget = Budget { forgets: 1, relocations: 1, ..NONE };
    let bounds =
        Bounds { opening: OPENING, has_losses_at_once: true, depth: Some(5), budget, ..THREE };
    check(bounds, bounds);
}

/// The second story, after machine 2 has been away. Machine 1 is then cut off and forgotten, and runs on.
/// A node that restarts must not take its word in place of machine 2's: `journal/sealing-off-an-absent-node.md`.
#[test]
fn a_forgotten_node_cannot_stand_in_for_one_that_was_away() {
    let meet =
        |among| Step::Run { among: Machines::parse(among), client: None, interrupted_after: None };
    let budget = Budget { forgets: 1, old_disks: 1, relocations: 1, ..NONE };
    let bounds = Bounds { has_losses_at_once: true, budget, ..THREE };
    let outcomes = [Step::Relocate(MachineId(0)), Step::CopyDisk(MachineId(0))].map(|copying| {
        let forget = Step::Forget { gone: MachineId(1), told: Machines::parse("02") };
        let mut world = bounds.replay(&[meet("01"), copying, forget, meet("02"), run("02", 0)]);
        assert_eq!(world.budget.writes, 0, "nothing was written");
        world.take(Step::RestartOnCopy(MachineId(0)));
        world.take(run("01", 1));
        world.violation
    });
    assert_eq!(outcomes, [None; 2]);
}
