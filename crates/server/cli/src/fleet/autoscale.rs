//! `rookery fleet autoscale`: runs a host's own commands, so that as many machines run as the fleet wants.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rookery_control::api::{FleetStatus, NodeName, NodeStatus, Power};

use crate::client::Client;
use crate::output::Output;

const PAUSE: Duration = Duration::from_secs(1);
/// After a command has failed, its node is left alone for this long.
const RETRY_PAUSE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Options {
    /// A shell command that starts a machine. The node's name is added as its last argument
    #[arg(long, value_name = "COMMAND")]
    start: String,
    /// The same, to stop one
    #[arg(long, value_name = "COMMAND")]
    stop: String,
    /// Never stop these, such as the name servers that the DNS zone is delegated to
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    keep: Vec<String>,
    /// How long a machine may take to start or stop. Then another is started in its place
    #[arg(long, value_name = "SECONDS", default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    patience: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Start,
    Stop,
}

/// A command that was given, and has yet to show in the fleet's status.
#[derive(Clone, Copy)]
struct Pending {
    action: Action,
    until: Instant,
    has_failed: bool,
}

#[derive(Default)]
struct Autoscaler {
    pending: BTreeMap<NodeName, Pending>,
    /// How often each machine has failed to start since it last ran.
    failures: BTreeMap<NodeName, u32>,
}

impl Autoscaler {
    fn next(
        &mut self,
        fleet: &FleetStatus,
        now: Instant,
        is_kept: impl Fn(&NodeName) -> bool,
    ) -> Option<(Action, NodeName)> {
        for node in &fleet.nodes {
            let is_over =
                |it: &Pending| now >= it.until || node.answers == (it.action == Action::Start);
            if self.pending.get(&node.id).is_some_and(is_over) {
                let was_started =
                    self.pending.remove(&node.id).is_some_and(|it| it.action == Action::Start);
                *self.failures.entry(node.id.clone()).or_default() += u32::from(was_started);
            }
            if node.answers {
                self.failures.remove(&node.id);
            }
        }
        let runs = |node: &&NodeStatus| match self.pending.get(&node.id).filter(|it| !it.has_failed)
        {
            Some(pending) => pending.action == Action::Start,
            None => node.answers && !node.draining,
        };
        let free = || fleet.nodes.iter().filter(|it| !self.pending.contains_key(&it.id));
        let stop = free().find(|it| it.power == Power::MayStop && !is_kept(&it.id));
        // Each cell has tenants of its own, and so needs nodes of its own.
        let is_short = |node: &&NodeStatus| {
            let wanted = fleet.nodes_wanted_by_cell.iter().find(|it| Some(it.0) == node.cell);
            let running = fleet.nodes.iter().filter(runs).filter(|it| it.cell == node.cell);
            wanted.is_some_and(|it| running.count() < it.1)
        };
        let rank = |node: &&NodeStatus| {
            let is_near = |it: &&NodeStatus| (it.cell, &it.zone) == (node.cell, &node.zone);
            (
                self.failures.get(&node.id).copied().unwrap_or(0),
                fleet.nodes.iter().filter(runs).filter(is_near).count(),
            )
        };
        let start = free()
            .filter(|it| it.power == Power::Off && !it.draining)
            .filter(is_short)
            .min_by_key(rank);
        let start = start.map(|it| (Action::Start, it.id.clone()));
        start.or(stop.map(|it| (Action::Stop, it.id.clone())))
    }
}

impl Options {
    /// Until it is stopped, or its token is refused. Commands run side by side.
    pub fn run(self, client: &Client) -> Result<Output> {
        let (mut autoscaler, mut running) =
            (Autoscaler::default(), Vec::<(NodeName, Child)>::new());
        let is_kept = |node: &NodeName| {
            self.keep.contains(&node.to_string()) || client.is_at(&node.to_string())
        };
        let first: FleetStatus = client.get(&["fleet"])?;
        if let Some(name) =
            self.keep.iter().find(|&name| first.nodes.iter().all(|it| it.id.to_string() != *name))
        {
            bail!("there is no node {name:?} to keep; see `rookery fleet status`");
        }
        loop {
            running.retain_mut(|(node, child)| {
                let Ok(Some(status)) = child.try_wait() else { return true };
                if let Some(pending) =
                    autoscaler.pending.get_mut(node).filter(|_| !status.success())
                {
                    eprintln!("the command for node {node} has failed ({status})");
                    (pending.has_failed, pending.until) = (true, Instant::now() + RETRY_PAUSE);
                }
                false
            });
            match client.get::<FleetStatus>(&["fleet"]) {
                Err(error) if error.is_about_the_token() => return Err(error.into()),
                Err(error) => eprintln!("{error}"),
                Ok(fleet) => {
                    while let Some((action, node)) =
                        autoscaler.next(&fleet, Instant::now(), is_kept)
                    {
                        let (verb, script) = match action {
                            Action::Start => ("starting", &self.start),
                            Action::Stop => ("stopping", &self.stop),
                        };
                        eprintln!("{verb} node {node}, since {} are wanted", fleet.nodes_wanted);
                        let mut shell = Command::new("sh");
                        shell.args(["-c", &format!("{script} \"$1\""), "sh", &node.to_string()]);
                        running.push((node.clone(), shell.stdin(Stdio::null()).spawn()?));
                        let until = Instant::now() + Duration::from_secs(self.patience);
                        autoscaler
                            .pending
                            .insert(node, Pending { action, until, has_failed: false });
                    }
                }
            }
            std::thread::sleep(PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One word for each node, which lie in three zones in turn. `lost` holds replicas and does not answer.
    fn fleet(wanted: usize, nodes: &str) -> FleetStatus {
        let nodes = nodes.split(' ').enumerate().map(|(id, word)| {
            serde_json::json!({
                "id": id, "zone": (id % 3).to_string(), "cell": 0, "up": false, "replicas": 0, "leaders": 0,
                "answers": !["off", "lost"].contains(&word), "power": if word == "lost" { "needed" } else { word },
                "is_empty": false, "sessions": 0, "sessions_retired": 0, "entered_at_leader": 0,
                "entered_elsewhere": 0, "draining": false, "holds_directory": false,
            })
        });
        let status = serde_json::json!({
            "nodes": Vec::from_iter(nodes), "cells_not_heard": [], "nodes_in_use": 0, "tenants_over_limit": 0,
            "nodes_wanted": wanted, "nodes_wanted_by_cell": [[0, wanted]],
        });
        serde_json::from_value(status).unwrap()
    }

    fn act(autoscaler: &mut Autoscaler, fleet: &FleetStatus, now: Instant) -> Vec<String> {
        let next = || {
            let (action, node) = autoscaler.next(fleet, now, |it| *it == NodeName::Index(5))?;
            let until = now + Duration::from_secs(60);
            autoscaler.pending.insert(node.clone(), Pending { action, until, has_failed: false });
            Some(format!("{action:?} {node}"))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn only_nodes_that_may_stop_are_stopped_and_each_once() {
        let (mut it, now) = (Autoscaler::default(), Instant::now());
        let fleet = fleet(3, "needed needed needed emptying may-stop may-stop");
        assert_eq!(act(&mut it, &fleet, now), ["Stop 4"]);
        assert!(act(&mut it, &fleet, now).is_empty());
    }

    #[test]
    fn a_lost_node_is_replaced_in_its_zone_and_so_is_one_that_does_not_start() {
        let (mut it, now) = (Autoscaler::default(), Instant::now());
        let fleet = fleet(4, "needed lost needed needed off off off off");
        assert_eq!(act(&mut it, &fleet, now), ["Start 4"]);
        assert!(act(&mut it, &fleet, now + Duration::from_secs(59)).is_empty());
        assert_eq!(act(&mut it, &fleet, now + Duration::from_secs(60)), ["Start 7"]);
    }
}
