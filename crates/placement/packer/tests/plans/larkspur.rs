//! Nine thousand tenants on 150 nodes, of shapes that each run short of something else.
//!
//! With `--nocapture` it prints the figures in docs/benchmarks.md. It judges all but the time.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::f32::consts::TAU;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{Capacity, Load, SLOTS};

use crate::stage::{GB, Stage, capacity};

const NODES: u64 = 150;

/// Tenants, the mean of their peaks, and the bytes that each transaction logs.
const CLASSES: [(u32, f32, f32); 5] = [
    (360, 20.0, 400.0),
    (270, 40.0, 400.0),
    (180, 60.0, 400.0),
    (45, 40.0, 32e3),
    (1800, 1.0, 400.0),
];

fn larkspur(shape: Capacity, seed: u64) -> Stage {
    let (mut stage, mut dice) = (Stage::new(NODES, 3, shape), SmallRng::seed_from_u64(seed));
    let mut add = |dice: &mut SmallRng, bytes: u64, peak_tps: f32, cores: f32, log_bytes: f32| {
        // As tenants are placed when they arrive: evenly, on nodes that are each in one set.
        let first = dice.random_range(0..NODES / 3) * 3;
        let turn = dice.random_range(0..3);
        let noon = dice.random_range(0.0..0.4) + f32::from(dice.random_bool(0.2)) * 0.5;
        let each =
            Load { leader_cores: cores, replica_cores: cores / 6.0, log_bytes, ..Load::default() };
        stage.add_sized(
            [0, 1, 2].map(|seat| first + (seat + turn) % 3),
            bytes,
            bytes / 100,
            |slot| {
                let hour = slot as f32 * 24.0 / SLOTS as f32;
                each * (peak_tps * (0.6 + 0.4 * (TAU * (hour / 24.0 - noon)).cos()))
            },
        );
    };
    let uneven = |dice: &mut SmallRng, spread: f32| {
        dice.random_range(-spread..spread).exp() * spread / spread.sinh()
    };
    for _ in 0..40 {
        let weight = uneven(&mut dice, 1.0);
        let partitions = (weight * 8.0).ceil();
        let share = weight / partitions;
        for _ in 0..partitions as usize {
            add(&mut dice, (share * 170e9) as u64, share * 1500.0, 1.2e-3, 3000.0);
        }
    }
    for (tenants, mean_tps, log_bytes) in CLASSES.into_iter().chain([(6305, 0.0, 0.0)]) {
        for _ in 0..tenants {
            let (size, rate) = (uneven(&mut dice, 3.0), uneven(&mut dice, 1.8));
            add(&mut dice, (size * 2e8) as u64, rate * mean_tps, 3e-4, log_bytes);
        }
    }
    stage
}

fn pack(name: &str, shape: Capacity) {
    let mut stage = larkspur(shape, 1);
    let (at_least, began, before) = (stage.bounds().at_least, Instant::now(), stage.fleet.clone());
    let plan = stage.settle();
    let (took, nodes) = (began.elapsed() / stage.plans, stage.in_use().len());
    let (mut copied, mut stored) = (0, 0);
    for (before, after) in before.partitions.iter().zip(&stage.fleet.partitions) {
        let copies = after.voters.iter().filter(|it| !before.voters.contains(it)).count() as u64;
        (copied, stored) =
            (copied + copies * after.demand.stored_bytes, stored + 3 * after.demand.stored_bytes);
    }
    println!(
        "{name}: {nodes} nodes, and at least {at_least}; {took:.2?} a plan; {} copysets; {} of {} GB copied; \
         the fullest {:.2}, and {:.2} after a failure",
        plan.copysets.len(),
        copied / GB,
        stored / GB,
        stage.fullest_while_all_run(),
        stage.fullest(),
    );
    stage.assert_spread();
    assert!(stage.fullest() <= 1.0001);
    assert!(nodes as f32 <= 1.1 * at_least as f32);
}

#[test]
fn on_nodes_that_are_short_of_disk_bandwidth() {
    pack("disk writes", capacity(16.0, 70.0, 4000));
}

#[test]
fn on_nodes_that_are_short_of_space() {
    pack("space", capacity(16.0, 500.0, 750));
}

/// Here one inherited leader is a tenth of a node.
#[test]
fn on_nodes_that_are_short_of_processor() {
    pack("processor", capacity(3.0, 500.0, 4000));
}

#[test]
fn on_nodes_that_are_about_as_short_of_everything() {
    pack("everything", capacity(3.0, 70.0, 750));
}
