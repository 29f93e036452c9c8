//! Fleets that are measured, planned for and changed every two seconds, on machines whose costs the planner is not told.
//!
//! With `--nocapture` it prints the figures in journal/one-planner.md, and with `TRACE=1` every round.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{
    Condition, CpuUse, Demand, Experience, Fleet, Knees, Load, Mobility, Node, Partition, Planner,
    Prices, Profile, Reason, Second, Work, processor_knee,
};
use rookery_runtime::{Moment, NodeId};

use crate::stage::capacity;

const CORES: f32 = 8.0;
const ROUND: u32 = 2;
const BOOT: u32 = 30;
const WINDOW: u32 = 30;
const MOVES_A_ROUND: usize = 128;
/// Of a transaction's work: the leader's, each replica's, and with forwarding the gateway's and the leader's.
const TRUE_SHARES: [f32; 4] = [0.73, 0.09, 0.55, 0.62];

#[derive(Clone, Copy)]
struct Machines {
    count: usize,
    /// The tenants begin on so many at most.
    first: usize,
    zones: usize,
    /// The transactions a second at which one has tenants over the limit, and its utilization then.
    tps: f32,
    utilization: f32,
    /// Its utilization is its load to this power.
    exponent: f32,
    /// Of that, its own process has this share.
    own_share: f32,
    has_autoscaler: bool,
}

const USUAL: Machines = Machines {
    count: 12,
    first: 12,
    zones: 0,
    tps: 2400.0 * CORES,
    utilization: 0.85,
    exponent: 0.6,
    own_share: 1.0,
    has_autoscaler: true,
};

fn condition(is_quick: bool, utilization: f32) -> Condition {
    match () {
        () if is_quick => Condition::Sound,
        () if utilization > processor_knee(CORES) => Condition::Full,
        () => Condition::Tense,
    }
}

struct Tenant {
    share: f32,
    voters: Vec<NodeId>,
    /// Where its pool stays, if it does.
    pin: Option<NodeId>,
    evictions: u32,
    profile: Profile,
    /// Where it is going, and when it will be there.
    moving: Option<(Vec<NodeId>, u32)>,
    /// While a plan has it copied.
    reason: Option<Reason>,
    moved_at: Option<u32>,
    late_windows: BTreeSet<u32>,
}

struct World {
    machines: Machines,
    /// From when each runs.
    boots: Vec<Option<u32>>,
    lost: Option<usize>,
    spare: BTreeSet<NodeId>,
    tenants: Vec<Tenant>,
    planner: Planner,
    prices: Prices,
    knees: Knees,
    dice: SmallRng,
    second: u32,
    /// For each round: how many ran, and the load in full machines.
    history: Vec<(usize, f32)>,
    moves: usize,
    last_late: u32,
}

impl World {
    /// Forty large tenants and 480 small ones are dealt out evenly. Half of the pools stay where they are.
    fn new(machines: Machines, seed: u64) -> World {
        let (mut dice, mut tenants) = (SmallRng::seed_from_u64(seed), Vec::new());
        for (count, spread, share) in [(40, 1.2_f32, 0.8), (480, 1.8, 0.2)] {
            let weights =
                Vec::from_iter((0..count).map(|_| dice.random_range(-spread..spread).exp()));
            for (number, weight) in weights.iter().enumerate() {
                let voters = Vec::from_iter((0..3).map(|seat| {
                    NodeId(((number + seat) % machines.count.min(machines.first)) as u64)
                }));
                let (share, mut profile) =
                    (share * weight / weights.iter().sum::<f32>(), Profile::default());
                profile.stored_bytes = (share * 1e9) as u64;
                let (pin, late_windows) =
                    (dice.random_bool(0.5).then_some(voters[0]), BTreeSet::new());
                tenants.push(Tenant {
                    share,
                    voters,
                    pin,
                    evictions: 0,
                    profile,
                    moving: None,
                    reason: None,
                    moved_at: None,
                    late_windows,
                });
            }
        }
        let (spare, planner, prices, knees, history) = Default::default();
        let boots = vec![Some(0); machines.count];
        World {
            machines,
            boots,
            lost: None,
            spare,
            tenants,
            planner,
            prices,
            knees,
            dice,
            second: 0,
            history,
            moves: 0,
            last_late: 0,
        }
    }

    fn runs(&self, node: usize) -> bool {
        self.boots[node].is_some_and(|at| at <= self.second)
    }

    fn in_use(&self) -> usize {
        BTreeSet::from_iter(self.tenants.iter().flat_map(|it| it.voters.iter().chain(&it.pin)))
            .len()
    }

    fn running(&self) -> usize {
        self.boots.iter().flatten().count()
    }

    /// `load` gives the fleet's in full machines, by the seconds from now.
    fn run(&mut self, seconds: u32, load: impl Fn(u32) -> f32) {
        (0..seconds).step_by(ROUND as usize).for_each(|second| self.round(load(second)));
    }

    fn lose_busiest(&mut self) {
        let loads = self.loads(|it| it.share);
        let node = (0..loads.len()).max_by(|&a, &b| loads[a].total_cmp(&loads[b])).unwrap();
        (self.boots[node], self.lost) = (None, Some(node));
        let takers = Vec::from_iter(
            (0..loads.len()).filter(|&it| self.runs(it)).map(|it| NodeId(it as u64)),
        );
        for (number, tenant) in self.tenants.iter_mut().enumerate() {
            tenant.voters.sort_by_key(|it| it.0 == node as u64);
            tenant.pin =
                tenant.pin.map(|it| if it.0 == node as u64 { tenant.voters[0] } else { it });
            (tenant.moving, tenant.reason) = (None, None);
            if tenant.voters[2].0 == node as u64 {
                let free = Vec::from_iter(takers.iter().filter(|it| !tenant.voters.contains(it)));
                let rebuilt = [&tenant.voters[..2], &[*free[number % free.len()]]].concat();
                tenant.moving = Some((rebuilt, self.second + 60));
            }
        }
    }

    fn loads(&self, tps: impl Fn(&Tenant) -> f32) -> Vec<f32> {
        let mut loads = vec![0.0; self.machines.count];
        for tenant in &self.tenants {
            let [leading, following, forwarding, forwarded] =
                TRUE_SHARES.map(|it| it * tps(tenant));
            let gateway = tenant.pin.filter(|&it| it != tenant.voters[0]);
            loads[tenant.voters[0].0 as usize] += gateway.map_or(leading, |_| forwarded);
            gateway.inspect(|it| loads[it.0 as usize] += forwarding);
            tenant.voters.iter().for_each(|it| loads[it.0 as usize] += following);
        }
        loads
    }

    fn round(&mut self, load: f32) {
        self.second += ROUND;
        let (second, Machines { tps, .. }) = (self.second, self.machines);
        for tenant in &mut self.tenants {
            if let Some((voters, _)) = tenant.moving.take_if(|it| it.1 <= second) {
                (tenant.voters, tenant.reason, tenant.moved_at) = (voters, None, Some(second));
            }
        }
        let fullness = self.loads(|it| it.share * load);
        for tenant in &mut self.tenants {
            if [tenant.voters[0]].iter().chain(&tenant.pin).any(|it| fullness[it.0 as usize] > 1.0)
            {
                tenant.late_windows.insert(second / WINDOW);
                self.last_late = second;
            }
        }
        self.history.push((self.running(), load));
        let fleet = self.measure(load * tps, &fullness);
        let plan = self.planner.plan(Moment(Duration::from_secs(second.into())), &fleet);
        for planned in plan.moves.iter().take(MOVES_A_ROUND) {
            let tenant = &mut self.tenants[planned.partition];
            let seconds =
                planned.copies as u32 * (2 + (tenant.profile.stored_bytes / 20_000_000) as u32);
            assert!(
                planned
                    .voters
                    .iter()
                    .all(|it| fleet.nodes[it.0 as usize].ceilings.is_some() || planned.copies == 0)
            );
            let zones = BTreeSet::from_iter(
                planned.voters.iter().map(|it| fleet.nodes[it.0 as usize].zone.clone().ok_or(it)),
            );
            assert_eq!(zones.len(), 3);
            tenant.reason = (planned.copies > 0).then_some(planned.reason);
            (tenant.moving, self.moves) =
                (Some((planned.voters.clone(), second + seconds)), self.moves + 1);
        }
        self.spare = plan.spare;
        self.switch(plan.nodes_wanted);
        if std::env::var_os("TRACE").is_some() {
            let percents = Vec::from_iter(fullness.iter().map(|it| (100.0 * it) as u32));
            let (wanted, running, moves) = (plan.nodes_wanted, self.running(), plan.moves.len());
            println!(
                "{second} s: {load:.1}; {wanted} wanted, {running} on; {percents:?} {moves} moves"
            );
        }
    }

    fn measure(&mut self, tps: f32, fullness: &[f32]) -> Fleet {
        let (machines, second) = (self.machines, self.second);
        let now = Moment(Duration::from_secs(second.into()));
        let raw = |tps: f32| Load {
            leader_cores: tps * 50e-6 * machines.own_share,
            transactions: tps,
            commits: 0.4 * tps,
            ..Load::default()
        };
        let (mut work, mut served) = (vec![Work::default(); machines.count], Vec::new());
        for tenant in &self.tenants {
            let (leader, noise) = (tenant.voters[0].0 as usize, self.dice.random_range(0.95..1.05));
            let load = raw(tenant.share * tps * noise / fullness[leader].max(1.0));
            let (leading, following) = Prices::counted(&load);
            let gateway = tenant.pin.filter(|&it| it != tenant.voters[0]);
            for (node, share) in
                gateway.map_or(vec![(leader, 1.0)], |it| vec![(it.0 as usize, 0.7), (leader, 0.8)])
            {
                work[node] = Work {
                    timed: work[node].timed + share * load.leader_cores,
                    counted: work[node].counted + share * leading,
                };
            }
            tenant.voters.iter().for_each(|it| work[it.0 as usize].counted += following);
            served.push(load);
        }
        let used = Vec::from_iter(fullness.iter().map(|it| {
            (machines.utilization * it.powf(machines.exponent) * self.dice.random_range(0.9..1.1))
                .min(1.0)
        }));
        let cpu = |it: usize| CpuUse {
            cores: CORES,
            own_cores: CORES * used[it] * machines.own_share,
            ..CpuUse::default()
        };
        let running = Vec::from_iter((0..machines.count).filter(|&it| self.runs(it)));
        self.prices.observe(running.iter().map(|&it| (work[it], cpu(it))));
        let in_use = BTreeSet::from_iter(self.tenants.iter().flat_map(|it| it.voters.clone()));
        let nodes = (0..machines.count).map(|node| {
            let (id, is_over, is_quick) =
                (NodeId(node as u64), fullness[node] > 1.0, fullness[node] < 0.9);
            let work = self.prices.cores(work[node]) / (CORES * processor_knee(CORES));
            let seen = Experience { work, utilization: used[node], ..Experience::default() };
            self.knees.observe(now, id, Experience { is_strained: is_over, is_quick, ..seen });
            let mut ceilings =
                capacity(CORES, 800.0, 100).ceilings(0.0).filter(|_| running.contains(&node));
            ceilings.iter_mut().for_each(|it| self.knees.correct(id, it, 0.0));
            Node {
                id,
                zone: node.checked_rem(machines.zones).map(|it| it.to_string()),
                ceilings,
                is_off: ceilings.is_none() && !in_use.contains(&id),
                is_spare: self.spare.contains(&id),
                condition: condition(is_quick, used[node]),
                keeps_sessions: self
                    .tenants
                    .iter()
                    .any(|it| it.pin == Some(id) && it.evictions > 0),
                leads_directory: node == 0,
            }
        });
        let (nodes, counted_cores) = (nodes.collect(), work.iter().map(|it| it.counted).sum());
        Fleet { nodes, partitions: self.partitions(served, fullness), counted_cores }
    }

    fn partitions(&mut self, served: Vec<Load>, fullness: &[f32]) -> Vec<Partition> {
        let (second, wall) = (self.second, Second(1e9 + f64::from(self.second)));
        let partitions = self.tenants.iter_mut().zip(served).map(|(tenant, load)| {
            let load = self.prices.price(load);
            tenant.profile.record(wall, ROUND.into(), load);
            let offered =
                load * if fullness[tenant.voters[0].0 as usize] > 1.0 { 1.5 } else { 1.0 };
            Partition {
                voters: tenant.moving.as_ref().map_or(&tenant.voters, |it| &it.0).clone(),
                demand: Demand::forecast(&tenant.profile, wall, 1_000_000, offered, 1).unwrap(),
                mobility: match tenant.moved_at {
                    _ if tenant.moving.is_some() => Mobility::Moving,
                    Some(at) if second - at < 60 => Mobility::Resting,
                    _ => Mobility::Free,
                },
                pinned_at: tenant.pin,
                leaving: tenant.reason.map(|it| (tenant.voters.clone(), it)),
                ..Partition::default()
            }
        });
        partitions.collect()
    }

    /// Ends the pools at dismissed nodes, and starts and stops machines with no regard for zones.
    fn switch(&mut self, wanted: usize) {
        let may_evict =
            !self.planner.is_descending(Moment(Duration::from_secs(self.second.into())));
        let mut running = Vec::from_iter(
            (0..self.boots.len()).filter(|&it| self.runs(it)).map(|it| NodeId(it as u64)),
        );
        running.sort_by_key(|it| self.spare.contains(it));
        for node in running.into_iter().skip(wanted).filter(|it| self.spare.contains(it)) {
            for tenant in self.tenants.iter_mut().filter(|it| {
                it.pin == Some(node) && it.voters[0] != node && it.evictions == 0 && may_evict
            }) {
                (tenant.pin, tenant.evictions) = (Some(tenant.voters[0]), 1);
            }
            let uses = |it: &Tenant| {
                it.voters
                    .iter()
                    .chain(&it.pin)
                    .chain(it.moving.iter().flat_map(|it| &it.0))
                    .any(|&it| it == node)
            };
            if self.machines.has_autoscaler && !self.tenants.iter().any(uses) {
                self.boots[node.0 as usize] = None;
            }
        }
        let off =
            (0..self.boots.len()).filter(|&it| self.boots[it].is_none() && self.lost != Some(it));
        for node in Vec::from_iter(off.take(wanted.saturating_sub(self.running()))) {
            self.boots[node] = Some(self.second + BOOT);
        }
    }

    fn late_share(&self) -> f32 {
        let late: usize = self.tenants.iter().map(|it| it.late_windows.len()).sum();
        late as f32 / self.tenants.len() as f32 / (self.second / WINDOW) as f32
    }

    /// Node-seconds since `from`, over those of an oracle that has each window's fewest nodes and a spare.
    fn score(&self, from: u32) -> f32 {
        let history = &self.history[(from / ROUND) as usize..];
        let oracle = history.chunks((WINDOW / ROUND) as usize).map(|window| {
            let load = window.iter().map(|it| it.1).fold(0.0, f32::max);
            window.len() * ((load.ceil() as usize).max(3) + 1)
        });
        history.iter().map(|it| it.0).sum::<usize>() as f32 / oracle.sum::<usize>() as f32
    }
}

#[test]
fn eight_nodes_at_a_load_for_three_come_down_to_four_within_four_minutes_and_then_nothing_moves() {
    for seed in 0..5 {
        for (exponent, load) in [(0.5, 1.2), (0.6, 2.0), (0.6, 2.2), (1.0, 2.4)] {
            let mut world = World::new(Machines { count: 8, exponent, ..USUAL }, seed);
            world.run(240, |_| load);
            let (running, moves) = (world.running(), world.moves);
            world.run(600, |_| load);
            let outcome = (
                running,
                world.running(),
                world.late_share(),
                world.moves.saturating_sub(moves + 10),
            );
            assert_eq!(outcome, (4, 4, 0.0, 0), "{seed} {exponent} {load}");
        }
    }
}

#[test]
fn a_day_takes_little_more_than_an_oracles_nodes_and_keeps_the_limit() {
    for (seed, zones) in [(0, 0), (1, 0), (2, 0), (3, 3), (4, 3)] {
        let mut world = World::new(Machines { zones, ..USUAL }, seed);
        world.run(240, |_| 1.5);
        world.run(90, |_| 1.5);
        world.run(180, |second| 1.5 + 3.5 * second as f32 / 180.0);
        world.run(120, |_| 5.0);
        let peak = world.running();
        world.run(60, |second| 5.0 - 3.5 * second as f32 / 60.0);
        world.run(150, |_| 1.5);
        let (score, late, moves) = (world.score(240), world.late_share(), world.moves);
        println!(
            "{zones} zones: {score:.2} of the oracle, {peak} at the peak, {:.2}% late, {moves} moves",
            100.0 * late
        );
        assert!(
            score <= 1.3 && late <= 0.01 && world.running() <= 5,
            "{seed}: {}",
            world.running()
        );
    }
}

/// The shops of `make day`, which peak at so many full machines, with its loss. Returns the score and the share of late windows.
fn larkspurs_day(peak: f32, seed: u64) -> (f32, f32) {
    let mut world = World::new(Machines { first: 4, ..USUAL }, seed);
    let between = |from: f32, to: f32, seconds: f32| {
        move |second| peak * (from + (to - from) * second as f32 / seconds)
    };
    world.run(60 + 90, |_| peak / 8.0);
    world.run(60, |_| peak / 2.0);
    world.run(30, |_| peak / 8.0);
    world.run(120, between(0.125, 1.0, 120.0));
    world.run(44, |_| peak);
    world.lose_busiest();
    world.run(46, |_| peak);
    world.run(30, between(1.0, 0.25, 30.0));
    world.run(180, |_| peak / 4.0);
    (world.score(60), world.late_share())
}

#[test]
fn larkspurs_day_takes_at_most_a_quarter_more_than_an_oracles_nodes_and_keeps_the_limit() {
    let days = [4.0, 5.0, 6.0].map(|peak| [0, 1, 2].map(|seed| larkspurs_day(peak, seed)));
    println!("{days:.3?}");
    assert!(days.as_flattened().iter().all(|&(score, late)| score <= 1.25 && late <= 0.01));
}

#[test]
fn after_an_overload_that_no_machine_was_left_for_the_calm_is_awaited_only_once() {
    let mut world = World::new(Machines { count: 8, ..USUAL }, 0);
    world.run(10, |_| 9.0);
    world.run(70, |_| 1.2);
    assert!(world.in_use() < 8);
}

#[test]
fn no_node_is_emptied_in_the_first_seconds_of_a_ramp() {
    let mut world = World::new(Machines { count: 7, ..USUAL }, 0);
    world.run(36, |_| 0.75);
    world.run(30, |second| 0.75 + second as f32 / 10.0);
    assert_eq!(world.in_use(), 7);
}

#[test]
fn no_node_is_emptied_into_a_load_that_rises_by_steps_and_some_are_once_it_stays() {
    for (seed, first_step) in (0..).zip([10, 20, 30, 40]) {
        let mut world = World::new(Machines { count: 9, ..USUAL }, seed);
        world.run(first_step, |_| 3.2);
        for load in [4.0, 4.8, 5.6] {
            world.run(24, |_| load);
            assert!(world.spare.is_empty(), "{seed}: at {load}");
        }
        world.run(120, |_| 5.6);
        assert!(world.in_use() < 9 && world.late_share() == 0.0, "{seed}");
    }
}

#[test]
fn a_load_that_wavers_widely_and_quickly_is_not_taken_for_a_rise() {
    let mut world = World::new(Machines { count: 8, ..USUAL }, 0);
    world.run(240, |second| if second % 14 < 6 { 2.0 } else { 1.4 });
    assert_eq!((world.running(), world.late_share()), (4, 0.0));
}

#[test]
fn a_fourfold_surge_onto_running_spares_is_within_the_limit_in_fifteen_seconds() {
    for seed in 0..5 {
        let mut world = World::new(Machines { has_autoscaler: false, ..USUAL }, seed);
        world.run(240, |_| 1.1);
        assert_eq!(world.in_use(), 4);
        world.run(120, |_| 4.4);
        println!(
            "late for {} s, then on {} nodes",
            world.last_late.saturating_sub(240),
            world.in_use()
        );
        assert!(world.last_late <= 240 + 15 && world.in_use() <= 10, "{seed}");
    }
}

#[test]
fn the_loss_of_the_busiest_node_is_soon_made_up_for() {
    for seed in 0..5 {
        let mut world = World::new(USUAL, seed);
        world.run(400, |_| 4.0);
        let running = world.running();
        world.lose_busiest();
        world.run(200, |_| 4.0);
        println!("{running} nodes; late for {} s", world.last_late.saturating_sub(400));
        assert!(world.last_late <= 400 + 6 && world.running().abs_diff(running) <= 1, "{seed}");
    }
}

#[test]
fn machines_that_are_full_sooner_than_they_seem_are_found_out_and_then_keep_the_limit() {
    for machines in [Machines { own_share: 0.5, ..USUAL }, Machines { utilization: 0.72, ..USUAL }]
    {
        let mut world = World::new(machines, 0);
        world.run(1800, |_| 4.0);
        println!(
            "{} nodes, last late at {} s, {:.2}% late",
            world.running(),
            world.last_late,
            100.0 * world.late_share()
        );
        assert!(world.last_late < 600 && (5..=7).contains(&world.running()));
    }
}

#[test]
fn a_load_that_comes_round_every_five_minutes_is_soon_given_its_nodes_for_good() {
    let mut world = World::new(Machines { has_autoscaler: false, ..USUAL }, 0);
    let load = |second| if second % 300 < 100 { 4.0 } else { 1.5 };
    world.run(1800, load);
    let moves = world.moves;
    world.run(1500, load);
    assert!(world.moves - moves < moves / 5, "{moves}, then {}", world.moves - moves);
}

#[test]
fn a_load_that_wavers_about_a_threshold_starts_and_stops_nothing() {
    for load in [3.2, 3.5, 3.8] {
        let mut world = World::new(USUAL, 0);
        world.run(1500, |second| if second % 200 < 100 { load } else { 0.96 * load });
        let changes = world.history[250..].windows(2).filter(|it| it[0].0 != it[1].0).count();
        assert!(changes <= 1, "{load}: {changes}");
    }
}
