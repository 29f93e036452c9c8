//! Splitting and moving by hand, and waiting for that to finish.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use rookery_control::api::{
    ChangeCell, Cut, Database, DatabaseDetail, FleetStatus, MovePartition, NodeName, SplitDatabase,
    SplitState, StartedSplit,
};
use ureq::http::Method;

use crate::client::Client;
use crate::output::{Output, progress_bar};

pub fn read_layout(file: &Path) -> Result<Cut> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
    read().map(Cut::Layout).with_context(|| format!("cannot use the layout in {}", file.display()))
}

pub fn split(client: &Client, name: &str, order: &SplitDatabase, wait: bool) -> Result<Output> {
    let started: StartedSplit = client.call(Method::POST, &["databases", name, "splits"], order)?;
    let note = started.note.as_ref().map_or(String::new(), |note| format!("\n{note}"));
    let count = if order.partitions == 1 {
        "1 partition".into()
    } else {
        format!("{} partitions", order.partitions)
    };
    let progress = format!("moving the rows of {name} to {count}");
    if !wait {
        return Ok(Output::new(&started, progress + &note));
    }
    let bar = progress_bar(progress);
    let finished = client.poll(&["databases", name], |now: DatabaseDetail| {
        bar.set_length(now.split_rows.max(1));
        bar.set_position(now.split_rows_done);
        (now.database.moves_running == 0).then_some(())?;
        // Only the directory can tell how it ended: `moves_done` also counts the moves of replicas.
        let state: SplitState = client.get(&["databases", name, "splits"]).ok()?;
        (!state.running).then_some(match state.cancelled {
            Some(reason) => Err(anyhow!("{name} keeps the layout that it had: {reason}")),
            None => Ok(now),
        })
    })??;
    let present = finished.partitions.len();
    ensure!(present == order.partitions, "a later order has given {name} {present} partitions");
    Ok(Output::new(&finished, format!("{name} now has {count}{note}")))
}

pub fn cancel_split(client: &Client, name: &str) -> Result<Output> {
    let _: Database = client.call(Method::DELETE, &["databases", name, "splits"], &())?;
    let has_ended = |now: SplitState| (!now.running).then_some(now);
    let ended = client.poll(&["databases", name, "splits"], has_ended)?;
    ensure!(ended.cancelled.is_some(), "too late: {name} has its new layout already");
    Ok(Output::new(&ended, format!("{name} keeps the layout that it had")))
}

pub fn change_cell(client: &Client, name: &str, cell: u16, wait: bool) -> Result<Output> {
    let started: Database =
        client.call(Method::POST, &["databases", name, "passages"], &ChangeCell { cell })?;
    let progress = format!("moving {name} to cell {cell}");
    if !wait {
        return Ok(Output::new(&started, progress));
    }
    let _bar = progress_bar(progress);
    let finished = client.poll(&["databases", name], |now: DatabaseDetail| {
        (now.database.moves_running == 0 && now.database.moves_done >= started.moves_done)
            .then_some(now)
    })?;
    ensure!(finished.cell == cell, "{name} has already moved on, to cell {}", finished.cell);
    Ok(Output::new(&finished, format!("moved {name} to cell {cell}")))
}

pub fn move_partition(
    client: &Client,
    name: &str,
    order: &MovePartition,
    wait: bool,
) -> Result<Output> {
    let MovePartition { partition, to } = order;
    let before = wait.then(|| client.get::<DatabaseDetail>(&["databases", name]).ok()).flatten();
    let started: Database = client.call(Method::POST, &["databases", name, "moves"], order)?;
    let progress = format!("moving partition {partition} of {name} to node {to}");
    if !wait {
        return Ok(Output::new(&started, progress));
    }
    let (bar, mut copied_before) = (progress_bar(progress), u64::MAX);
    let finished = client.poll(&["databases", name], |now: DatabaseDetail| {
        for it in now.partitions.iter().filter(|it| it.id == *partition) {
            copied_before = copied_before.min(it.copied_bytes);
            bar.set_length(it.bytes.max(1));
            bar.set_position(bar.position().max(it.copied_bytes - copied_before));
        }
        let seen = Progress {
            has_arrived: now.partitions.iter().any(|it| it.id == *partition && it.leader == *to),
            has_moved: now.database.moves_done > started.moves_done,
            is_at_rest: now.database.moves_running == 0,
            is_in_same_cell: before.as_ref().is_some_and(|it| it.cell == now.cell),
        };
        seen.is_over().then_some(now)
    })?;
    let moved = finished.partitions.iter().find(|it| it.id == *partition);
    check_arrival(order, moved.map_or(&[], |it| &it.replicas))?;
    if let Some(moved) = moved.filter(|it| it.leader != *to)
        && let Ok(fleet) = client.get::<FleetStatus>(&["fleet"])
    {
        check_lead(order, &moved.leader, &fleet.alerts)?;
    }
    Ok(Output::new(&finished, format!("moved partition {partition} of {name} to node {to}")))
}

#[derive(Clone, Copy)]
struct Progress {
    has_arrived: bool,
    /// If the order was sent twice, this very move may have been counted before.
    has_moved: bool,
    is_at_rest: bool,
    is_in_same_cell: bool,
}

impl Progress {
    /// Another partition's move need not be waited for, unless both are part of a change of cells.
    fn is_over(self) -> bool {
        let Progress { has_arrived, has_moved, is_at_rest, is_in_same_cell } = self;
        if is_at_rest {
            has_arrived || has_moved
        } else {
            has_arrived && has_moved && is_in_same_cell
        }
    }
}

/// A move is steered away from a node that is leaving, and nothing records why that was.
fn check_arrival(
    MovePartition { partition, to }: &MovePartition,
    replicas: &[NodeName],
) -> Result<()> {
    ensure!(
        replicas.contains(to),
        "partition {partition} is not at node {to}, which may have been drained or lost during the \
         move; see `rookery fleet status`"
    );
    Ok(())
}

/// For a move that has ended with another leader. A replica that was found to differ is not given the lead.
fn check_lead(
    MovePartition { partition, to }: &MovePartition,
    leader: &NodeName,
    alerts: &[String],
) -> Result<()> {
    let start = format!("The replicas of partition {partition} ");
    match alerts.iter().find(|it| it.starts_with(&start)) {
        Some(alert) => Err(anyhow!("node {leader} leads it, and not node {to}. {alert}")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_to_another_cell_is_not_over_when_its_partition_has_arrived() {
        let beside_another = Progress {
            has_arrived: true,
            has_moved: true,
            is_at_rest: false,
            is_in_same_cell: true,
        };
        let abroad = Progress { is_in_same_cell: false, ..beside_another };
        let all = [beside_another, abroad, Progress { is_at_rest: true, ..abroad }];
        assert_eq!(all.map(Progress::is_over), [true, false, true]);
    }

    #[test]
    fn a_move_fails_if_a_difference_has_kept_the_lead_from_its_node() {
        let alerts = ["The replicas of partition 7 of database \"shop\" differed".to_owned()];
        let check = |partition| {
            check_lead(
                &MovePartition { partition, to: NodeName::Index(3) },
                &NodeName::Index(1),
                &alerts,
            )
        };
        assert!(check(7).unwrap_err().to_string().starts_with("node 1 leads it, and not node 3."));
        assert!(check(70).is_ok());
    }

    #[test]
    fn a_move_that_ends_elsewhere_does_not_claim_that_its_node_was_lost() {
        let order = MovePartition { partition: 7, to: NodeName::Index(3) };
        assert!(check_arrival(&order, &[1, 2, 3].map(NodeName::Index)).is_ok());
        let error = check_arrival(&order, &[0, 1, 2].map(NodeName::Index)).unwrap_err().to_string();
        assert!(error.starts_with("partition 7 is not at node 3, which may have been drained or"));
    }
}
