//! Nine thousand tenants on 150 nodes, of shapes that each run short of something else.
//!
//! With `--nocapture` it prints the figures in docs/benchmarks.md. It judges all but the time.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::f32::consts::TAU;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{Bounds, Capacity, Load, RECENT_SLOTS};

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
                let hour = slot.saturating_sub(RECENT_SLOTS) as f32;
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
    // Some nodes start out overloaded, and no node is emptied until they have been relieved.
    stage.fleet.is_calm = false;
    stage.act();
    stage.fleet.is_calm = true;
    let at_least = Bounds::of(&stage.fleet, (0, 0)).at_least;
    let began = Instant::now();
    let plan = stage.act();
    let (took, nodes) = (began.elapsed(), stage.in_use().len());
    let bytes = |partition: usize| stage.fleet.partitions[partition].demand.stored_bytes;
    let copied: u64 = plan.moves.iter().map(|it| bytes(it.partition) * it.copies as u64).sum();
    let stored: u64 = (0..stage.fleet.partitions.len()).map(|it| 3 * bytes(it)).sum();
    let later: Vec<_> = (0..8).map(|_| stage.act().moves.len()).take_while(|&it| it > 0).collect();
    let settled = stage.in_use().len();
    println!(
        "{name}: {nodes} nodes in {took:.2?}, and at least {}; {} copysets; {} of {} GB copied; \
         later plans moved {later:?} to leave {settled}",
        at_least,
        plan.copysets.len(),
        copied / GB,
        stored / GB,
    );
    stage.assert_spread();
    assert!(stage.fullest() <= 1.0);
    assert!(nodes as f32 <= 1.1 * at_least as f32);
    assert!(later.len() < 8, "it never settles");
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
