//! The calls of operators, on any node and over all cells. Status and forgetting need no directory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::Members;
use rookery_runtime::format::Format;
use rookery_runtime::{CellId, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

use super::CHANGE_PATIENCE;
use crate::api::{
    Autopilot, Consent, DatabaseProfile, FleetPlan, FleetStatus, Forgotten, NodeLoad, NodeName,
    NodeStatus, Power,
};
use crate::cells::CellRequest;
use crate::directory::PowerPlan;
use crate::node::agent::{Report, Request};
use crate::recovery::lost_disks::GivenUp;
use crate::{Control, Error, Result, directory};

const STATUS_PATIENCE: Duration = Duration::from_secs(1);
const CELL_PATIENCE: Duration = Duration::from_secs(3);

const NO_BACKUPS: &str = "No backups are scheduled, so a dropped table or the loss of most disks \
                          cannot be undone. Run `rookery fleet backups --to PLACE --every 1d`";
const RISK: &str = "if a node that remains came back with an old disk, commits that only the \
                    forgotten node still had are lost. A partition that is left with one \
                    replica goes on from that, and loses the commits that it lacks";

/// One disk, as its cell sees it.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeReport {
    node: NodeInfo,
    answers: bool,
    draining: bool,
    is_empty: bool,
    report: Report,
    load: Option<NodeLoad>,
}

/// A cell, as one of its nodes sees it.
#[derive(Debug, Serialize, Deserialize)]
pub struct CellReport {
    /// The disks that answer come last.
    nodes: Vec<NodeReport>,
    /// Its mirror has just caught up. If not, it may lack any node or drain, however long ago those came.
    is_current: bool,
}

/// The disks that a cell's nodes have heard of.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Disks {
    known: Vec<NodeInfo>,
    running: BTreeSet<NodeId>,
    /// Those of them that are old, and keep partitions waiting.
    doubted: BTreeSet<NodeId>,
}

impl Control {
    /// The node that is asked.
    pub async fn node_status(&self) -> NodeStatus {
        self.report_on(self.agent.me(), Some(self.agent.report().await)).into()
    }

    pub async fn fleet_status(&self) -> FleetStatus {
        let (fleet, mut alerts) = tokio::join!(biased; self.status_of_nodes(), self.alerts());
        alerts.extend(self.lacks_backups().then(|| NO_BACKUPS.into()));
        FleetStatus { alerts, ..fleet }
    }

    /// Those of the nodes that answer.
    pub(crate) async fn alerts(&self) -> Vec<String> {
        let cells = self.agent.cells();
        let answers = self.agent.ask_cells::<Vec<_>>(cells, &CellRequest::Alerts, CELL_PATIENCE);
        // Each replica of a partition raises its alerts.
        let alerts = answers.await.into_iter().flat_map(|(_, alerts)| alerts).flatten();
        Vec::from_iter(BTreeSet::from_iter(alerts))
    }

    /// A mirror that has not caught up, or has yet to hear from the root, may only lack the schedule.
    pub(crate) fn lacks_backups(&self) -> bool {
        let is_known = self.mirror.has_caught_up()
            && (self.agent.is_alone() || !self.mirror.read().cells.is_empty());
        let mirror = self.mirror.read();
        is_known && mirror.fleet_settings.backups.as_ref().is_none_or(|it| it.period.is_none())
    }

    pub(crate) async fn alerts_here(&self) -> Vec<String> {
        let of_purges = async {
            let request = directory::Request::Drops(directory::DropRequest::ExplainCondemned);
            directory::ask::<Option<String>>(&self.cluster, &request, STATUS_PATIENCE).await.ok()?
        };
        let of_nodes = self.agent.ask_all::<Vec<_>>(&Request::Alerts, STATUS_PATIENCE);
        let (answers, of_purges) = tokio::join!(biased; of_nodes, of_purges);
        answers.into_iter().flat_map(|(_, alerts)| alerts).flatten().chain(of_purges).collect()
    }

    async fn status_of_nodes(&self) -> FleetStatus {
        let (CellReport { nodes: mut reports, is_current }, plans) =
            tokio::join!(biased; self.status_here(), self.power_plans());
        let mut cells_not_heard = Vec::new();
        if !is_current {
            cells_not_heard.push(self.cell().unwrap_or(CellId::FIRST).0);
        }
        for (cell, theirs) in self
            .agent
            .ask_cells(self.agent.other_cells(), &CellRequest::Status, CELL_PATIENCE)
            .await
        {
            // Of a cell that does not answer, only its contacts are known.
            let contacts =
                || self.agent.contacts(cell).into_iter().map(|it| self.report_on(it, None));
            let theirs = theirs
                .unwrap_or_else(|_| CellReport { nodes: contacts().collect(), is_current: false });
            cells_not_heard.extend((!theirs.is_current).then_some(cell.0));
            reports.extend(theirs.nodes);
        }
        let blockers = BTreeSet::from_iter(reports.iter().flat_map(|it| &it.report.blocked_by));
        let blockers = Vec::from_iter(blockers.into_iter().map(String::as_str));
        let advice = (!blockers.is_empty()).then(|| {
            format!(
                "Partitions wait for node {}. {}",
                blockers.join(" and node "),
                self.agent.advise(&blockers)
            )
        });
        let power = |report: &NodeReport| {
            let is_dismissed = plans.values().any(|it| it.dismissed.contains(&report.node.id));
            let is_heard = report.node.cell.is_some_and(|it| !cells_not_heard.contains(&it.0));
            report.power(is_dismissed, is_heard)
        };
        let idle = reports.iter().filter(|it| power(it) == Power::MayStop);
        let held = self.unreleased(idle.map(|it| it.node.clone()).collect()).await;
        // One line for each machine: the disk that answers, or else its newest.
        let with_power = |report: NodeReport| {
            let power =
                if held.contains(&report.node.id) { Power::Emptying } else { power(&report) };
            NodeStatus { power, ..report.into() }
        };
        let by_name =
            BTreeMap::from_iter(reports.into_iter().map(with_power).map(|it| (it.id.clone(), it)));
        let nodes: Vec<NodeStatus> = by_name.into_values().collect();
        let wanted = |cell: CellId| {
            let on = nodes
                .iter()
                .filter(|it| it.cell == Some(cell.0) && it.power != Power::Off && !it.draining);
            (cell.0, plans.get(&cell).map_or(on.count(), |it| it.nodes_wanted))
        };
        let nodes_wanted_by_cell = Vec::from_iter(self.agent.cells().into_iter().map(wanted));
        FleetStatus {
            nodes_wanted: nodes_wanted_by_cell.iter().map(|it| it.1).sum(),
            nodes_wanted_by_cell,
            nodes_in_use: nodes.iter().filter(|node| !node.is_empty || node.sessions > 0).count(),
            tenants_over_limit: (nodes.iter().flat_map(|node| &node.load))
                .map(|load| load.tenants_over_limit)
                .sum(),
            nodes,
            cells_not_heard,
            advice,
            alerts: Vec::new(),
        }
    }

    /// REMNANT-3.
    async fn unreleased(&self, idle: Vec<NodeInfo>) -> BTreeSet<NodeId> {
        let idle = if self.cluster.format() >= Format::FIFTEEN { idle } else { Vec::new() };
        let ask = async |cell| {
            let nodes = idle.iter().filter(|it| it.cell == Some(cell)).cloned().collect();
            let request = directory::Request::Drops(directory::DropRequest::Release(nodes));
            self.agent.ask_directory::<Vec<NodeId>>(cell, &request, CELL_PATIENCE).await
        };
        let cells = BTreeSet::from_iter(idle.iter().filter_map(|it| it.cell));
        let released = join_all(cells.into_iter().map(&ask)).await.into_iter().flatten().flatten();
        &BTreeSet::from_iter(idle.iter().map(|it| it.id)) - &released.collect()
    }

    /// Of the cells whose directories answer.
    async fn power_plans(&self) -> BTreeMap<CellId, PowerPlan> {
        let ask = async |cell| {
            let patience = if Some(cell) == self.cell() { STATUS_PATIENCE } else { CELL_PATIENCE };
            Some((
                cell,
                self.agent.ask_directory(cell, &directory::Request::Power, patience).await.ok()?,
            ))
        };
        let cells =
            self.agent.cells().into_iter().filter(|_| self.cluster.format() >= Format::TWELVE);
        join_all(cells.map(&ask)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn status_here(&self) -> CellReport {
        // Without the directory, the mirror's roster is the best there is.
        let (caught_up, directory, loads, reports) = tokio::join!(
            biased;
            self.mirror.catch_up(STATUS_PATIENCE),
            directory::ask::<Members>(&self.cluster, &directory::Request::Members, STATUS_PATIENCE),
            directory::ask(&self.cluster, &directory::Request::Loads, STATUS_PATIENCE),
            self.agent.ask_all(&Request::Report, STATUS_PATIENCE)
        );
        let mut members: Vec<_> = self.mirror.read().members.values().cloned().collect();
        members.sort_by_key(|member| member.arrival);
        let silent = members.into_iter().map(|member| self.report_on(member.info, None));
        let linked = reports.into_iter().map(|(node, report)| self.report_on(node, report.ok()));
        let loads: BTreeMap<NodeId, NodeLoad> = loads.unwrap_or_default();
        let with_load = |it: NodeReport| NodeReport { load: loads.get(&it.node.id).cloned(), ..it };
        let is_current = caught_up.is_ok();
        let directory = caught_up.and(directory);
        let by_the_record = |it: NodeReport| {
            let is_unlisted = |members: &Members| members.all().all(|node| node != it.node.id);
            let is_empty = it.report.replicas == 0 && directory.as_ref().is_ok_and(is_unlisted);
            NodeReport { is_empty: it.is_empty || is_empty, ..it }
        };
        let nodes = silent.chain(linked.map(with_load)).map(by_the_record).collect();
        CellReport { nodes, is_current }
    }

    /// Returns once it is recorded that the node is to hold nothing, or may hold replicas again.
    pub async fn set_draining(&self, node: &str, draining: bool) -> Result<()> {
        let request = directory::Request::Drain { node: node.to_owned(), draining };
        let cell = self.cell_of_stranger(node).await?.or(self.cell()).unwrap_or(CellId::FIRST);
        let is_unknown = |answer: &Result<()>| matches!(answer, Err(Error::NotFound(_)));
        let answer = self.agent.ask_directory(cell, &request, CHANGE_PATIENCE).await;
        // The cell was chosen by mirrors, which may be behind. Only all directories can deny a node.
        if is_unknown(&answer) {
            for other in self.all_cells().await?.into_iter().filter(|&it| it != cell) {
                let answer = self.agent.ask_directory(other, &request, CHANGE_PATIENCE).await;
                if !is_unknown(&answer) {
                    return answer;
                }
            }
        }
        answer
    }

    /// Switches the autopilot, if `on` is given. Moves that it has begun are finished either way.
    pub async fn autopilot(&self, on: Option<bool>) -> Result<Autopilot> {
        // Each cell has a switch of its own, and none is touched unless all answer.
        let mut cells: Vec<Autopilot> =
            self.ask_every_directory(&directory::Request::Autopilot { on: None }).await?;
        if on.is_some() {
            let switched = self.ask_every_directory(&directory::Request::Autopilot { on }).await;
            cells = switched.map_err(|error| {
                Error::Unavailable(format!("some cells may have been switched, but {error}"))
            })?;
        }
        let on = cells.iter().any(|cell| cell.on);
        let mut decisions = Vec::from_iter(cells.into_iter().flat_map(|cell| cell.decisions));
        decisions.sort_by_key(|decision| decision.unix_seconds);
        Ok(Autopilot { on, decisions })
    }

    pub async fn fleet_plan(&self) -> Result<FleetPlan> {
        let plans = self.ask_every_directory(&directory::Request::Plan).await?;
        plans.into_iter().reduce(FleetPlan::beside).ok_or_else(Error::no_directory)
    }

    pub async fn profile(&self, name: &str) -> Result<DatabaseProfile> {
        let request = directory::Request::Profile { name: name.to_owned() };
        directory::ask(&self.cluster, &request, CHANGE_PATIENCE).await
    }

    /// Tells every node that answers to stop waiting for the disks of `node` that do not.
    pub async fn forget(&self, node: &str, consent: Consent) -> Result<Forgotten> {
        let (Disks { known: mut roster, running, doubted }, mut silent) =
            self.disks_everywhere().await;
        let is_meant = |info: &&NodeInfo| info.name == node;
        let disks: BTreeSet<NodeId> = roster.iter().filter(is_meant).map(|info| info.id).collect();
        let gone: Vec<NodeId> = disks.difference(&running).copied().collect();
        let doubted = Vec::from_iter(&disks & &doubted);
        if disks.is_empty() {
            return Err(Error::no_node(node));
        } else if gone.is_empty() && doubted.is_empty() {
            return Err(Error::Refused(format!(
                "node {node} is running; `rookery fleet drain` empties a node that still answers"
            )));
        }
        let (call, _open) = self.agent.current_call();
        let given_up = GivenUp { gone, doubted, call: call.clone() };
        let silent_cells = BTreeSet::from_iter(silent.keys().copied());
        if let Some(risk) = self.unaccepted_risk(&given_up, consent, silent_cells).await {
            return Err(Error::unconsented(&format!("node {node} is not forgotten, since {risk}")));
        }
        self.agent.confirm(&call, || None).await?;
        let cell_rpc = match consent.accept_loss {
            true => CellRequest::Forget(given_up),
            false => CellRequest::ForgetIfSafe(given_up),
        };
        let tell = async |cell| {
            let patience =
                if silent.contains_key(&cell) { CELL_PATIENCE } else { CHANGE_PATIENCE * 2 };
            let told = self.agent.ask_cell::<Vec<(String, Vec<String>)>>(cell, &cell_rpc, patience);
            (cell, told.await)
        };
        let mut answers = join_all(self.agent.cells().into_iter().map(&tell)).await;
        let untold = answers.iter().filter(|(_, told)| told.is_err()).map(|&(cell, _)| cell);
        self.give_up_cells_of(node, untold.collect()).await?;
        // Nothing is left to tell a cell that has been given up.
        let listed = self.agent.cells();
        answers.retain(|(cell, _)| listed.contains(cell));
        silent.retain(|cell, _| !listed.contains(cell));
        roster.retain(|known| silent.values().flatten().all(|it| it.name != known.name));
        let name = |info: &NodeInfo| NodeName::from(info.name.as_str());
        // Of another cell, this node may know no node but the one that is gone.
        let unreached = answers.iter().filter(|(_, told)| told.is_err());
        let unreached = Vec::from_iter(unreached.map(|(cell, _)| format!("all of cell {cell}")));
        let told = answers.into_iter().flat_map(|(_, told)| told.unwrap_or_default());
        let (told, at_risk): (BTreeSet<NodeName>, Vec<_>) =
            told.map(|(name, at_risk)| (name.as_str().into(), at_risk)).unzip();
        if told.is_empty() {
            // Each node refuses a call that was held up, and the caller must then hear of that.
            self.agent.confirm(&call, || None).await?;
        }
        let others: BTreeSet<NodeName> =
            roster.iter().filter(|it| !is_meant(it)).map(name).collect();
        let at_risk = Vec::from_iter(BTreeSet::from_iter(at_risk.into_iter().flatten()));
        // FORGET-3. Other nodes may have been told.
        if !consent.accept_loss && !at_risk.is_empty() {
            return Err(Error::Unavailable(format!(
                "not every node has forgotten node {node}, since by now commits may be lost; run this again"
            )));
        }
        Ok(Forgotten {
            node: node.into(),
            not_told: (others.difference(&told).cloned())
                .chain(unreached.iter().map(|it| it.as_str().into()))
                .collect(),
            told: told.into_iter().collect(),
            risk: RISK.into(),
            may_be_torn: at_risk.iter().filter(|it| self.may_be_split(it)).cloned().collect(),
            at_risk,
        })
    }

    /// What is no database is in brackets. Another cell's is not in the mirror.
    fn may_be_split(&self, name: &str) -> bool {
        !name.starts_with('(') && self.mirror.record(name).is_none_or(|it| it.partitions.len() > 1)
    }

    /// Those of the `silent` cells of which `node` was the last to be forgotten.
    async fn give_up_cells_of(&self, node: &str, silent: Vec<CellId>) -> Result<()> {
        for cell in silent.into_iter().filter(|&cell| Some(cell) != self.cell()) {
            let is_its_node = self.agent.contacts(cell).iter().any(|it| it.name == node);
            if is_its_node && self.agent.is_forgotten(cell).await {
                self.give_up_cell(cell).await?;
            }
        }
        Ok(())
    }

    async fn give_up_cell(&self, cell: CellId) -> Result<()> {
        let given_up = match cell == self.agent.root() {
            true => self.replace_root(cell).await,
            false => self
                .change_unconfirmed(&directory::Request::GiveUpCell(cell))
                .await
                .map(|it| it.outcome),
        };
        given_up.map_err(|error| {
            Error::Unavailable(format!("the node is forgotten, but its cell is not, since {error}"))
        })
    }

    /// HEIR-1.
    async fn replace_root(&self, lost: CellId) -> Result<()> {
        for heir in self.agent.cells() {
            if heir != lost && !self.agent.is_lost(heir).await {
                let request = directory::Request::Succeed(lost);
                self.agent.ask_directory::<()>(heir, &request, CHANGE_PATIENCE).await?;
                break;
            }
        }
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        let succession = self.mirror.read().succession;
        self.spread(succession).await;
        Ok(())
    }

    /// With the contacts of each cell that does not answer.
    async fn disks_everywhere(&self) -> (Disks, BTreeMap<CellId, Vec<NodeInfo>>) {
        let Disks { mut known, mut running, mut doubted } = self.disks_here().await;
        let mut silent = BTreeMap::new();
        for (cell, theirs) in
            self.agent.ask_cells(self.agent.other_cells(), &CellRequest::Disks, CELL_PATIENCE).await
        {
            silent.extend(theirs.is_err().then(|| (cell, self.agent.contacts(cell))));
            let theirs =
                theirs.unwrap_or(Disks { known: self.agent.contacts(cell), ..Disks::default() });
            known.extend(theirs.known);
            running.extend(theirs.running);
            doubted.extend(theirs.doubted);
        }
        (Disks { known, running, doubted }, silent)
    }

    pub(crate) async fn disks_here(&self) -> Disks {
        let mut known = BTreeMap::new();
        let mut note = |node: NodeInfo| known.insert((node.id, node.name.clone()), node);
        self.cluster.network().linked().into_iter().for_each(|node| _ = note(node));
        let (acquaintances, doubted) = futures::join!(
            self.agent.ask_all::<Vec<_>>(&Request::Acquaintances, STATUS_PATIENCE),
            self.agent.ask_all::<Vec<NodeId>>(&Request::Doubted, STATUS_PATIENCE),
        );
        for (_, theirs) in acquaintances {
            theirs.into_iter().flatten().for_each(|node| _ = note(node));
        }
        let doubted = doubted.into_iter().flat_map(|(_, theirs)| theirs).flatten().collect();
        Disks { known: known.into_values().collect(), running: self.agent.linked(), doubted }
    }

    /// Returns the names of the nodes that were told, each with the databases that it knows to be at risk.
    pub(crate) async fn forget_here(&self, order: Request) -> Vec<(String, Vec<String>)> {
        let answers = self.agent.ask_all(&order, CHANGE_PATIENCE).await;
        answers.into_iter().filter_map(|(node, at_risk)| Some((node.name, at_risk.ok()?))).collect()
    }

    fn report_on(&self, node: NodeInfo, report: Option<Report>) -> NodeReport {
        let (mirror, answers) = (self.mirror.read(), report.is_some());
        let report = report.unwrap_or_else(|| Report {
            waiting_for: Some("its process, which does not answer".into()),
            blocked_by: Vec::new(),
            replicas: mirror.load.get(&node.id).copied().unwrap_or_default(),
            leaders: 0,
            holds_directory: false,
            connections: Default::default(),
        });
        let draining = mirror.members.get(&node.id).is_some_and(|member| member.draining);
        let is_empty = answers && report.replicas == 0;
        NodeReport { node, answers, draining, is_empty, report, load: None }
    }
}

impl NodeReport {
    /// `is_heard` says whether its cell's directory has answered.
    fn power(&self, is_dismissed: bool, is_heard: bool) -> Power {
        let has_nothing =
            self.is_empty && !self.report.holds_directory && self.report.connections.sessions == 0;
        match () {
            () if !self.answers && self.is_empty => Power::Off,
            () if !is_dismissed && !self.draining => Power::Needed,
            () if has_nothing && is_heard => Power::MayStop,
            () => Power::Emptying,
        }
    }
}

impl From<NodeReport> for NodeStatus {
    fn from(
        NodeReport { node, answers, draining, is_empty, report, load }: NodeReport,
    ) -> NodeStatus {
        NodeStatus {
            id: node.name.as_str().into(),
            up: report.waiting_for.is_none(),
            answers,
            zone: node.zone,
            cell: node.cell.map(|cell| cell.0),
            replicas: report.replicas,
            is_empty,
            leaders: report.leaders,
            sessions: report.connections.sessions,
            sessions_retired: report.connections.retired,
            entered_at_leader: report.connections.entered_at_leader,
            entered_elsewhere: report.connections.entered_elsewhere,
            draining,
            power: Power::Needed,
            holds_directory: report.holds_directory,
            waiting_for: report.waiting_for,
            load,
        }
    }
}

impl FleetPlan {
    /// The plans of two cells, as one.
    fn beside(mut self, other: FleetPlan) -> FleetPlan {
        self.autopilot |= other.autopilot;
        self.calm_in_seconds = self.calm_in_seconds.max(other.calm_in_seconds);
        self.nodes_in_use += other.nodes_in_use;
        self.nodes_planned += other.nodes_planned;
        self.nodes_min += other.nodes_min;
        self.bounds.at_least += other.bounds.at_least;
        self.bounds.by_declared_sizes += other.bounds.by_declared_sizes;
        self.bounds.by_declared_rates += other.bounds.by_declared_rates;
        self.bounds.by_plain_sums += other.bounds.by_plain_sums;
        self.copysets += other.copysets;
        self.reasons.extend(other.reasons);
        self.nodes.extend(other.nodes);
        self.moves_planned += other.moves_planned;
        self.moves.extend(other.moves);
        self
    }
}
