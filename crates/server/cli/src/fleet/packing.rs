//! Profiles and plans, as tables.

use rookery_control::api::{DatabaseProfile, FleetPlan, NodePlan, PartitionProfile, PlannedMove};

use crate::output::{Output, list, or_dash, size, table};

pub fn describe_profile(profile: &DatabaseProfile) -> Output {
    let rows = profile.partitions.iter().flat_map(|partition| {
        let PartitionProfile { id, stored_bytes, working_set_bytes, now, peak, .. } = partition;
        [("now", now), ("peak", peak)].map(|(when, load)| {
            [
                format!("{id} {when}"),
                format!("{:.0}", load.transactions),
                format!("{:.3}", load.leader_cores + load.replica_cores),
                format!("{:.3}", load.replica_cores),
                format!("{:.0}", load.commits),
                format!("{:.0}", load.rows_written),
                size(load.log_bytes as u64),
                size(*working_set_bytes),
                size(*stored_bytes),
            ]
        })
    });
    let headings = [
        "PARTITION",
        "TPS",
        "LEADER CORES",
        "FOLLOWER CORES",
        "COMMITS/S",
        "ROWS/S",
        "LOG/S",
        "WORKING SET",
        "STORED",
    ];
    Output::new(profile, table(headings, rows))
}

pub fn describe_plan(plan: &FleetPlan) -> Output {
    const MOVES_SHOWN_MAX: usize = 20;
    let node_row = |node: &NodePlan| {
        let change = |now: f32, then: f32| format!("{:.0}% > {:.0}%", now * 100.0, then * 100.0);
        let (now, then) = (node.fullness, node.planned_fullness);
        [
            node.node.clone(),
            format!("{} > {}", node.replicas, node.planned_replicas),
            change(now.cpu, then.cpu),
            change(now.disk_writes, then.disk_writes),
            change(now.cache, then.cache),
            change(now.storage, then.storage),
            size(node.log_bytes_per_second as u64),
            or_dash(node.knee_bytes_per_second.map(|knee| size(knee as u64))),
        ]
    };
    let move_row = |it: &PlannedMove| {
        let database = it.database.as_deref().unwrap_or("(the directory)").to_owned();
        let (from, to) = (list(&it.from), list(&it.to));
        [database, it.partition.to_string(), from, to, size(it.bytes), it.reason.clone()]
    };
    let FleetPlan { nodes_in_use, nodes_planned, bounds, moves_planned, .. } = plan;
    let headings = ["NODE", "REPLICAS", "CPU", "DISK WRITES", "CACHE", "SPACE", "LOG/S", "KNEE"];
    let mut parts = vec![
        format!(
            "{nodes_in_use} nodes are in use. After {moves_planned} moves {nodes_planned} would be; \
             no plan does with fewer than {}.\nReserving what is declared would take {} for the \
             sizes and {} for the rates, and adding up the measured loads {}.",
            bounds.at_least,
            bounds.by_declared_sizes,
            bounds.by_declared_rates,
            bounds.by_plain_sums
        ),
        table(headings, plan.nodes.iter().map(node_row)),
    ];
    parts.extend((!plan.reasons.is_empty()).then(|| plan.reasons.join("\n")));
    if !plan.moves.is_empty() {
        let headings = ["DATABASE", "PARTITION", "FROM", "TO", "COPIES", "IN ORDER TO"];
        parts.push(table(headings, plan.moves.iter().take(MOVES_SHOWN_MAX).map(move_row)));
        if !plan.autopilot {
            parts.push("The autopilot is off, so none of this will be done.".into());
        } else if plan.calm_in_seconds > 0 {
            parts.push(format!(
                "Unless the load falls, no node is emptied for {} s.",
                plan.calm_in_seconds
            ));
        }
    }
    Output::new(plan, parts.join("\n\n"))
}
