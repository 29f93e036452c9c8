//! `rookery fleet`: the commands of operators.

mod audit;
mod autoscale;
mod packing;
mod restore;
mod set_aside;
mod verify;

use anyhow::{Result, bail, ensure};
use clap::{Subcommand, ValueEnum};
use rookery_control::api::{
    Autopilot, Decision, FleetFormat, FleetStatus, Forgotten, NodeFormat, NodeName, NodeStatus,
    Power, Propagated, SwitchAutopilot,
};
use serde_json::json;
use ureq::http::{Method, StatusCode};

use crate::client::Client;
use crate::output::{Output, list, or_dash, progress_bar, table};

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
    /// node still had are lost. A partition that is left with one replica goes on from that alone.
    /// Where partitions wait because the node runs on an old disk, they go on with that one.
    ///
    /// If commits may be lost, it names the databases and changes nothing, unless you accept that.
    Forget {
        node: String,
        // Off by default, since what is lost may be on no other disk. It ends the wait of partitions
        // that have lost their majority. Give it once the disks cannot be had back. See journal/safe-defaults.md.
        /// Go on though commits may be lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// List, restore or remove the replicas that nodes keep in files, since they may be last copies
    #[command(subcommand)]
    SetAside(set_aside::Command),
    /// Switch splitting and packing by measured load on or off, or show its latest decisions
    Autopilot { switch: Option<Switch> },
    /// Start and stop machines with your own commands, as the autopilot needs them. It runs until it is stopped
    Autoscale(autoscale::Options),
    /// Show or change where and how often databases are backed up
    Backups(crate::backup::Schedule),
    /// Bring back the databases of a cluster that was lost, with their URLs, customers, tokens and quotas
    Restore {
        /// The place that it was backed up to
        #[arg(long, value_name = "PLACE")]
        from: String,
        /// Where the archive has a gap or is damaged, restore the last whole moment, and go on without the rest
        #[arg(long)]
        partial: bool,
    },
    /// Show the format in which data is stored and sent, and the newest that each node reads
    Format,
    /// Once every node runs a new build, let them use its format. No older build works afterwards
    Upgrade,
    /// Compare the replicas of one database, or of all databases and directories, by checksum
    ///
    /// It wakes each, reads it whole, and changes no row. It fails if replicas differ, and clears
    /// the alerts of those that are alike.
    Verify { database: Option<String> },
    /// Show what the autopilot would move next, and why, without moving anything
    Plan,
    /// Show what a database has been measured to use
    Profile { name: String },
    /// Show the latest changes and refusals that any node's API has seen
    Audit(audit::Options),
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Switch {
    On,
    Off,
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
            Command::Autopilot { switch: None } => {
                Ok(describe_autopilot(&client.get(&["fleet", "autopilot"])?))
            }
            Command::Autopilot { switch: Some(switch) } => {
                let order = SwitchAutopilot { on: switch == Switch::On };
                let now: Autopilot = client.call(Method::PUT, &["fleet", "autopilot"], &order)?;
                Ok(describe_autopilot(&Autopilot { decisions: Vec::new(), ..now }))
            }
            Command::SetAside(command) => command.run(client),
            Command::Autoscale(options) => options.run(client),
            Command::Audit(options) => options.run(client),
            Command::Format => Ok(describe_format(&client.get(&["fleet", "format"])?)),
            Command::Upgrade => {
                Ok(describe_format(&client.call(Method::POST, &["fleet", "upgrade"], &())?))
            }
            Command::Backups(order) => order.run(client),
            Command::Restore { from, partial } => restore::run(client, from, partial),
            Command::Verify { database } => verify::run(client, database),
            Command::Plan => Ok(packing::describe_plan(&client.get(&["fleet", "plan"])?)),
            Command::Profile { name } => {
                Ok(packing::describe_profile(&client.get(&["databases", &name, "profile"])?))
            }
            Command::Forget { node, accept_loss } => {
                let done = forget(client, &node, accept_loss)?;
                let mut text = format!("forgot node {node}. The risk: {}.", done.risk);
                if !done.at_risk.is_empty() {
                    text += &format!("\nThese may have lost commits: {}", done.at_risk.join(", "));
                }
                if !done.may_be_torn.is_empty() {
                    text += &format!(
                        "\nThese may be split, and so may show part of a transaction: {}. For a whole \
                         state, use `rookery db restore`",
                        done.may_be_torn.join(", ")
                    );
                }
                if !done.not_told.is_empty() {
                    let away = list(&done.not_told);
                    text += &format!("\nRun this again when these nodes answer: {away}");
                }
                Ok(Output::new(&done, text))
            }
        }
    }
}

/// Without consent it uses a method that release 0.2.0 lacks, since that would forget whatever is lost.
fn forget(client: &Client, node: &str, accept_loss: bool) -> Result<Forgotten> {
    let path = ["fleet", node, "forget"];
    if accept_loss {
        return Ok(client.post_where("accept_loss=true", &path, &())?);
    }
    match client.call(Method::PUT, &path, &()) {
        Err(error) if error.has_status(StatusCode::METHOD_NOT_ALLOWED) => bail!(
            "node {node} is not forgotten, since an earlier release has answered, which cannot tell \
             whether commits may be lost. Nothing was changed. To go on all the same, give --accept-loss"
        ),
        answer => Ok(answer?),
    }
}

fn describe_format(fleet: &Propagated<FleetFormat>) -> Output {
    let row = |it: &NodeFormat| [it.node.to_string(), or_dash(it.reads), or_dash(it.requires)];
    let nodes = table(["NODE", "READS", "REQUIRES"], fleet.nodes.iter().map(row));
    Output::propagated(fleet, format!("format {} is in force\n\n{nodes}", fleet.in_force))
}

fn drain_output(node: &str, draining: bool, news: &str) -> Output {
    let facts = json!({ "node": NodeName::from(node), "draining": draining });
    Output::new(&facts, format!("node {node} {news}"))
}

fn await_drained(client: &Client, node: &str) -> Result<()> {
    let bar = progress_bar(format!("draining node {node}"));
    let is_empty = client.poll(&["fleet"], |fleet: FleetStatus| {
        let Some(status) = fleet.nodes.iter().find(|status| status.id == node.into()) else {
            return fleet.cells_not_heard.is_empty().then_some(true);
        };
        if !status.is_empty && status.cell.is_none_or(|it| fleet.cells_not_heard.contains(&it)) {
            return None;
        }
        let replicas_at_first = bar.length().unwrap_or(1).max(status.replicas as u64);
        bar.set_length(replicas_at_first);
        bar.set_position(replicas_at_first - status.replicas as u64);
        // The status of a cell that was heard is later than the order.
        (status.is_empty || !status.draining).then_some(status.is_empty)
    })?;
    ensure!(is_empty, "the drain of node {node} was undone before it finished");
    Ok(())
}

fn describe(fleet: &FleetStatus) -> Output {
    let row = |node: &NodeStatus| {
        let state = match &node.waiting_for {
            Some(_) if node.power == Power::Off => "off".to_owned(),
            Some(what) => format!("waiting for {what}"),
            None if node.draining => "up, draining".to_owned(),
            None if node.power == Power::MayStop => "up, may stop".to_owned(),
            None if node.power == Power::Emptying => "up, emptying".to_owned(),
            None => match node.load.as_ref().and_then(|load| load.slow.as_ref()) {
                Some(why) => format!("up, and slow: {why}"),
                None => "up".to_owned(),
            },
        };
        let (replicas, leaders) = (node.replicas.to_string(), node.leaders.to_string());
        [
            node.id.to_string(),
            or_dash(node.cell),
            or_dash(node.zone.as_ref()),
            replicas,
            leaders,
            node.sessions.to_string(),
            state,
        ]
    };
    let headings = ["NODE", "CELL", "ZONE", "REPLICAS", "LEADERS", "SESSIONS", "STATE"];
    let alerts = fleet.alerts.iter().map(|it| format!("\n\nALERT: {it}."));
    let advice: String = alerts.chain(fleet.advice.iter().map(|it| format!("\n\n{it}."))).collect();
    Output::new(fleet, table(headings, fleet.nodes.iter().map(row)) + &advice)
}

fn describe_autopilot(autopilot: &Autopilot) -> Output {
    let mut text = format!("the autopilot is {}", if autopilot.on { "on" } else { "off" });
    for Decision { unix_seconds, action, reason } in &autopilot.decisions {
        let time = jiff::Timestamp::from_second(*unix_seconds).unwrap_or_default();
        text += &format!("\n{time}  {action}, since {reason}");
    }
    Output::new(autopilot, text)
}
