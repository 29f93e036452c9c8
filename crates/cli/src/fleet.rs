//! `rookery fleet`: the commands of operators.

use anyhow::{Result, ensure};
use clap::Subcommand;
use rookery_control::api::{FleetStatus, Forgotten, NodeName, NodeStatus};
use serde_json::json;
use ureq::http::Method;

use crate::client::Client;
use crate::output::{Output, list, or_dash, spinner, table};

#[derive(Subcommand)]
pub enum Command {
    /// Show every node, and whether it is up
    Status,
    /// Move every replica off a node and give it no more, so that it can be switched off
    Drain {
        node: String,
        /// Return at once, and let the moves go on
        #[arg(long)]
        no_wait: bool,
        /// Let the node take replicas again
        #[arg(long, conflicts_with = "no_wait")]
        undo: bool,
    },
    /// Stop waiting for a node that is gone for good
    ///
    /// A node that restarts cannot tell whether its disk is an old copy, so it waits to hear from
    /// all its peers. This ends the wait. If a disk was indeed old, commits that only the forgotten
    /// node still had are lost.
    Forget { node: String },
}

impl Command {
    pub fn run(self, client: &Client) -> Result<Output> {
        match self {
            Command::Status => Ok(describe(&client.get(&["fleet"])?)),
            Command::Drain { node, undo: true, .. } => {
                client.call::<()>(Method::DELETE, &["fleet", &node, "drain"], &())?;
                Ok(drain_output(&node, false, "takes replicas again"))
            }
            Command::Drain { node, no_wait, .. } => {
                client.call::<()>(Method::POST, &["fleet", &node, "drain"], &())?;
                if no_wait {
                    return Ok(drain_output(&node, true, "is being drained"));
                }
                await_drained(client, &node)?;
                Ok(drain_output(&node, true, "holds nothing, and can be switched off"))
            }
            Command::Forget { node } => {
                let done: Forgotten =
                    client.call(Method::POST, &["fleet", &node, "forget"], &())?;
                let mut text = format!("forgot node {node}. The risk: {}.", done.risk);
                if !done.not_told.is_empty() {
                    let away = list(&done.not_told);
                    text += &format!("\nRun this again when these nodes answer: {away}");
                }
                Ok(Output::new(&done, text))
            }
        }
    }
}

fn drain_output(node: &str, draining: bool, news: &str) -> Output {
    let facts = json!({ "node": NodeName::from(node), "draining": draining });
    Output::new(&facts, format!("node {node} {news}"))
}

fn await_drained(client: &Client, node: &str) -> Result<()> {
    let spinner = spinner(format!("draining node {node}"));
    let mut has_begun = false;
    let is_empty = client.poll(&["fleet"], |fleet: FleetStatus| {
        let Some(status) = fleet.nodes.iter().find(|status| status.id == node.into()) else {
            return Some(true);
        };
        spinner.set_message(format!("draining node {node}: {} replicas to go", status.replicas));
        has_begun |= status.draining;
        (status.replicas == 0 || has_begun && !status.draining).then_some(status.replicas == 0)
    })?;
    ensure!(is_empty, "the drain of node {node} was undone before it finished");
    Ok(())
}

fn describe(fleet: &FleetStatus) -> Output {
    let row = |node: &NodeStatus| {
        let state = match &node.waiting_for {
            Some(what) => format!("waiting for {what}"),
            None if node.draining => "up, draining".to_owned(),
            None => "up".to_owned(),
        };
        let (replicas, leaders) = (node.replicas.to_string(), node.leaders.to_string());
        [node.id.to_string(), or_dash(node.zone.as_ref()), replicas, leaders, state]
    };
    let headings = ["NODE", "ZONE", "REPLICAS", "LEADERS", "STATE"];
    Output::new(fleet, table(headings, fleet.nodes.iter().map(row)))
}
