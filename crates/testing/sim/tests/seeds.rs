//! A short sweep. `make sim` runs a long one.

use rookery_sim::{Workload, run};

fn sweep(workload: Workload, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        if let Some(failure) = run(workload, seed, false).failure {
            panic!("{workload:?}, seed {seed} (see rookery-sim --replay): {failure}");
        }
    }
}

#[test]
fn transactions_survive_faults() {
    sweep(Workload::Kv, 0..100);
}

#[test]
fn split_tenants_survive_faults() {
    sweep(Workload::Split, 0..40);
}

#[test]
fn snapshots_are_whole_whatever_the_clocks_say() {
    sweep(Workload::Skewed, 0..12);
}

#[test]
fn whole_nodes_survive_faults() {
    sweep(Workload::Sql, 0..25);
}

#[test]
fn whole_nodes_survive_messages_that_cannot_be_read() {
    sweep(Workload::Garbled, 0..6);
}

#[test]
fn tenants_change_cells_under_faults() {
    sweep(Workload::Cells, 0..6);
}

#[test]
fn changes_of_members_survive_faults() {
    sweep(Workload::Churn, 0..6);
}

#[test]
fn nodes_that_keep_idle_replicas_in_memory_survive_faults() {
    sweep(Workload::Kv, 700..730);
    sweep(Workload::Sql, 700..706);
}

#[test]
fn replicas_that_travel_as_files_survive_faults() {
    sweep(Workload::Kv, 750..780);
    sweep(Workload::Split, 750..760);
    sweep(Workload::Churn, 750..754);
}

/// A story has the case itself, since a change of schedule will have lost it from these.
#[test]
fn the_seeds_pass_in_which_a_node_once_panicked_over_a_snapshot() {
    sweep(Workload::Kv, 216_303_144..216_303_145);
    sweep(Workload::Split, 216_303_380..216_303_381);
    sweep(Workload::Split, 216_402_629..216_402_630);
}

#[test]
fn a_seed_replays_exactly() {
    for workload in [Workload::Kv, Workload::Split, Workload::Sql] {
        let [first, again, other] = [1, 1, 2].map(|seed| run(workload, seed, true));
        assert_eq!(first.fingerprint, again.fingerprint);
        assert!(first.trace == again.trace && first.trace.contains("a transaction commits"));
        assert_ne!(first.fingerprint, other.fingerprint);
        assert_eq!(
            first.fingerprint,
            run(workload, 1, false).fingerprint,
            "tracing changed the run"
        );
    }
}
