//! A fleet that is measured, planned for and changed every two seconds, on machines whose costs the packer is not told.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{
    Busy, CpuUse, Descent, Finding, LIMIT_SECONDS, Processor, Processors, Round, Tail,
};
use rookery_runtime::Moment;

const EMPTYING_ROUNDS: u32 = 30;
const MEDIAN_SECONDS: f32 = 0.009;

#[derive(Clone, Copy, Debug)]
struct Machines {
    /// The fleet's load, in machines that are full.
    load: f32,
    /// Utilization is a machine's load to this power.
    exponent: f32,
    /// Tenants are over the limit beyond this utilization, with no warning.
    cliff: f32,
}

#[derive(Debug)]
struct Flight {
    nodes: usize,
    seconds_over_limit: u32,
    marginal_share: f32,
}

impl Machines {
    fn utilization(self, nodes: usize) -> f32 {
        (self.load / nodes as f32).powf(self.exponent)
    }

    fn p99_seconds(self, nodes: usize) -> f32 {
        let utilization = self.utilization(nodes);
        if utilization > self.cliff { 1.0 } else { MEDIAN_SECONDS + 0.006 / (1.0 - utilization) }
    }

    fn fewest(self) -> usize {
        (3..).find(|&nodes| self.p99_seconds(nodes) <= LIMIT_SECONDS).unwrap()
    }

    /// For ten minutes, from twelve nodes. A step's load has moved at once, and its replicas a minute later.
    fn fly(self) -> Flight {
        let (mut descent, mut processors) = (Descent::default(), Processors::default());
        let (mut nodes, mut emptying, mut rounds_left) = (12, 0, 0);
        let (mut dice, mut bad_rounds, mut seconds_over_limit) = (SmallRng::seed_from_u64(1), 0, 0);
        for second in (0..600).step_by(2) {
            let p99_seconds = self.p99_seconds(nodes);
            bad_rounds = if p99_seconds > LIMIT_SECONDS { bad_rounds + 1 } else { 0 };
            seconds_over_limit += 2 * u32::from(bad_rounds > 0);
            let busy = Vec::from_iter((0..nodes).map(|_| {
                let utilization = (self.utilization(nodes) * dice.random_range(0.9..1.1)).min(1.0);
                let stays_over_limit = bad_rounds >= 15;
                Busy {
                    processor: Processor { utilization, attributable: utilization, demand: 0.0 },
                    tail: Tail { median_seconds: MEDIAN_SECONDS, p99_seconds, stays_over_limit },
                }
            }));
            let (now, marginal_share) =
                (Moment(Duration::from_secs(second)), processors.marginal_share());
            let round = Round { now, tps: 1e4, nodes: &busy, emptying, marginal_share };
            match descent.observe(&round) {
                Some(Finding::TooFar(count)) => {
                    (nodes, emptying, bad_rounds) =
                        (nodes + count, emptying.saturating_sub(count), 0);
                }
                Some(Finding::Cost { load_factor, utilization_factor }) => {
                    processors.learn(load_factor, utilization_factor);
                }
                None => {
                    if let Some(fewer) =
                        descent.nodes_min(&round).map(|it| it.max(3)).filter(|&it| it < nodes)
                    {
                        (nodes, emptying, rounds_left) = (fewer, nodes - fewer, EMPTYING_ROUNDS);
                    }
                }
            }
            rounds_left = rounds_left.saturating_sub(1);
            emptying *= usize::from(rounds_left > 0);
        }
        Flight { nodes, seconds_over_limit, marginal_share: processors.marginal_share() }
    }
}

#[test]
fn twelve_nodes_come_within_one_of_the_fewest_in_ten_minutes_and_keep_the_limit_on_the_way() {
    for exponent in [0.35, 0.5, 0.65] {
        for load in [0.5, 1.5, 2.5, 3.5, 4.5, 5.5] {
            let machines = Machines { load, exponent, cliff: 0.99 };
            let flight = machines.fly();
            let is_near = (machines.fewest()..=machines.fewest() + 1).contains(&flight.nodes);
            assert!(is_near && flight.seconds_over_limit == 0, "{machines:?}: {flight:?}");
        }
    }
}

#[test]
fn a_step_that_breaks_the_limit_is_taken_back_and_not_tried_again() {
    for (exponent, cliff) in [(0.5, 0.6), (1.0, 0.99)] {
        for load in [1.5, 2.5, 3.5] {
            let machines = Machines { load, exponent, cliff };
            let flight = machines.fly();
            let is_near = (machines.fewest()..=machines.fewest() + 1).contains(&flight.nodes);
            assert!(is_near && flight.seconds_over_limit <= 90, "{machines:?}: {flight:?}");
        }
    }
}

#[test]
fn the_marginal_cost_is_learned_from_a_step() {
    for exponent in [0.4, 0.8] {
        let flight = Machines { load: 1.5, exponent, cliff: 0.99 }.fly();
        assert!((flight.marginal_share - exponent).abs() < 0.07, "{exponent}: {flight:?}");
    }
}

#[test]
fn the_nearer_a_tenant_is_to_the_limit_the_fewer_nodes_may_be_emptied() {
    let allowed = |p99_seconds| {
        let processor = Processor { utilization: 0.25, attributable: 0.25, demand: 0.1 };
        let tail = Tail { median_seconds: 0.005, p99_seconds: 0.005, stays_over_limit: false };
        let (mut descent, mut nodes) = (Descent::default(), [Busy { processor, tail }; 12]);
        nodes[7].tail.p99_seconds = p99_seconds;
        let [at_first, later] = [0, 20].map(|second| {
            let now = Moment(Duration::from_secs(second));
            let round = Round { now, tps: 1e4, nodes: &nodes, emptying: 0, marginal_share: 0.6 };
            descent.observe(&round);
            descent.nodes_min(&round)
        });
        assert_eq!(at_first, None);
        later
    };
    let expected = [Some(3), Some(5), Some(8), None, None];
    assert_eq!([0.01, 0.03, 0.04, 0.046, 0.2].map(allowed), expected);
}

#[test]
fn a_load_is_priced_much_the_same_however_thinly_it_is_spread_and_never_too_low() {
    let machines = Machines { load: 2.5, exponent: 0.6, cliff: 1.0 };
    let cores = |nodes: usize| {
        let used = machines.utilization(nodes);
        let cpu = CpuUse {
            cores: 1.0,
            processors: 1.0,
            own_cores: used,
            idle_cores: 1.0 - used,
            ..CpuUse::default()
        };
        [1.0, Processors::default().price(&cpu)].map(|price| nodes as f32 * used * price)
    };
    let ([spent, priced], [spent_thinly, priced_thinly]) = (cores(3), cores(6));
    assert!(spent_thinly > 1.3 * spent);
    assert!((priced..1.1 * priced).contains(&priced_thinly), "{priced} and {priced_thinly}");
}
