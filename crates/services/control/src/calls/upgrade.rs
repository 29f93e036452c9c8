//! Putting a newer format in force, once every node runs a build that reads it.
//!
//! It takes three rounds: all nodes are asked what they read, then to require it, and only then does
//! the charter say that it may be written. So a node that was put back to an older build between two
//! rounds stops the upgrade, rather than being left with what it cannot read. Any of it can be repeated.

use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::Members;
use rookery_runtime::format::{Format, Formats};

use super::CHANGE_PATIENCE;
use crate::api::{FleetFormat, NodeFormat, Propagated};
use crate::cells::CellRequest;
use crate::directory::{self, Request};
use crate::node::agent::{self, Agent};
use crate::record::{FleetSettings, SettingsChange};
use crate::{Control, Error, Result};

const NODE_PATIENCE: Duration = Duration::from_secs(3);

type Stances = Vec<(String, Result<Formats>)>;

impl Control {
    pub async fn fleet_format(&self) -> Result<FleetFormat> {
        let describe = |(node, formats): (String, Result<Formats>)| NodeFormat {
            node: node.as_str().into(),
            reads: formats.as_ref().ok().map(|it| it.newest.0),
            requires: formats.ok().map(|it| it.required.0),
        };
        let mut nodes =
            Vec::from_iter(self.require_everywhere(Format::FIRST).await?.into_iter().map(describe));
        nodes.sort_by(|one, other| one.node.cmp(&other.node));
        Ok(FleetFormat { in_force: self.format_in_force().await?.0, nodes })
    }

    /// Puts the newest format that any node reads in force, unless some node is silent or older.
    pub async fn upgrade(&self) -> Result<Propagated<FleetFormat>> {
        let stances = self.require_everywhere(Format::FIRST).await?;
        let newest = stances.iter().filter_map(|(_, it)| Some(it.as_ref().ok()?.newest)).max();
        let format = newest.unwrap_or_default();
        check_all_read(stances, format)?;
        check_all_read(self.require_everywhere(format).await?, format)?;
        let before = self.fleet_format().await?;
        let amended: Propagated<FleetSettings> =
            self.change_fleet_wide(&Request::Amend(SettingsChange::Format(format))).await?;
        // So that what needs the format works as soon as this returns. Whoever misses it follows later.
        _ = self.require_everywhere(format).await;
        let in_force = amended.format.0;
        Ok(amended.with(FleetFormat { in_force, ..before }))
    }

    pub(crate) async fn format_in_force(&self) -> Result<Format> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        Ok(self.mirror.read().fleet_settings.format.max(Format::BASE))
    }

    async fn require_everywhere(&self, format: Format) -> Result<Stances> {
        self.catch_up_with_root().await?;
        let (cells, cell_rpc) = (self.agent.cells(), CellRequest::Require(format));
        let mut all = Stances::new();
        for (_, theirs) in self.agent.ask_cells::<Stances>(cells, &cell_rpc, CHANGE_PATIENCE).await
        {
            all.extend(theirs?);
        }
        Ok(all)
    }
}

fn check_all_read(stances: Stances, format: Format) -> Result<()> {
    stances.into_iter().try_for_each(|(node, formats)| match formats {
        Ok(formats) if formats.newest >= format => Ok(()),
        Ok(_) => Err(Error::Refused(format!(
            "node {node} cannot read {format}; restart it on the new build first"
        ))),
        Err(error) => Err(Error::Refused(format!(
            "every node must take part, and of {node} there is this: {error}"
        ))),
    })
}

impl Agent {
    /// Asks every node on this cell's roster, but for those that are off. One of those with an older build links to no other.
    pub async fn require_here(&self, format: Format) -> Result<Stances> {
        self.mirror.catch_up(NODE_PATIENCE).await?;
        let (request, mut nodes) = (agent::Request::Require(format), self.roster());
        let (linked, load) = (self.linked(), self.mirror.read().load.clone());
        let is_needed = |node| linked.contains(&node) || load.contains_key(&node);
        if !nodes.iter().all(|it| is_needed(it.id)) {
            let directory: Members =
                directory::ask(&self.cluster, &Request::Members, NODE_PATIENCE).await?;
            nodes.retain(|it| is_needed(it.id) || directory.all().any(|member| member == it.id));
        }
        let asks = nodes.into_iter().map(|node| async {
            let answer = agent::ask(&self.cluster, &node, &request, NODE_PATIENCE).await;
            (node.name, answer)
        });
        Ok(join_all(asks).await)
    }

    /// Asked again, it looks whether the format has come into force.
    pub async fn answer_require(&self, format: Format) -> Result<Formats> {
        let is_awaited =
            self.cluster.format() < format && format <= self.machine.formats().required;
        if is_awaited {
            _ = self.mirror.catch_up(NODE_PATIENCE).await;
        }
        self.mirror.require_format(format).await
    }
}
