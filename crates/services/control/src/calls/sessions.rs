//! A database's sessions on all nodes, for whoever has a token and not its password.

use std::collections::BTreeSet;
use std::iter::repeat_n;

use rookery_backend::survey::{SessionStatus, Survey, Surveyed, Surveyor};
use rookery_runtime::{CellId, NodeInfo, UnixMicros};

use crate::api::{DatabaseSession, DatabaseSessions};
use crate::{Control, Error, Result, Scope};

impl Control {
    /// It wakes no partition, and needs no directory for a database that this node knows.
    pub async fn sessions(&self, scope: &Scope, name: &str) -> Result<DatabaseSessions> {
        let record = match self.mirrored(scope, name) {
            Some(record) => record,
            None => self.current_in(scope, name).await?,
        };
        let network = &**self.cluster.network();
        let survey = Survey { network, tenant: record.id, surveyor: Surveyor::Api };
        let found = survey.activity(record.partitions.iter().map(|it| it.id).collect()).await;
        let Surveyed { found: (activity, nodes), is_partial } =
            found.map_err(|it| Error::Unavailable(it.message.to_string()))?;

        let (now, is_operator) = (self.cluster.env().wall_clock(), *scope == Scope::Operator);
        let age = |time: UnixMicros| (now.0 - time.0).max(0) as f64 / 1e6;
        let describe = |(status, node): (SessionStatus, &NodeInfo)| DatabaseSession {
            pid: status.pid,
            node: is_operator.then(|| node.name.as_str().into()),
            client_address: status.client_address.to_string(),
            application_name: status.application().into(),
            state: status.state.name().to_owned(),
            query: status.query,
            blocked_by: activity
                .waits
                .get(&status.pid)
                .map(|it| Vec::from_iter(it.blockers.clone())),
            session_seconds: age(status.session_start),
            transaction_seconds: status.transaction_start.map(age),
            state_seconds: age(status.state_change),
        };
        let node_of_each = nodes.iter().flat_map(|(node, count)| repeat_n(node, *count));
        let mut sessions =
            Vec::from_iter(activity.sessions.into_iter().zip(node_of_each).map(describe));
        let longest = |it: &DatabaseSession| it.transaction_seconds.unwrap_or(-1.0);
        sessions.sort_by(|one, other| longest(other).total_cmp(&longest(one)));

        let complete = !is_partial && self.are_all_among(nodes.iter().map(|(node, _)| node));
        let suspended = self.mirror.read().suspended.contains(&record.id);
        Ok(DatabaseSessions { suspended, sessions, complete })
    }

    /// Whether these include every machine of this cell, and some of each other cell.
    fn are_all_among<'a>(&self, nodes: impl Iterator<Item = &'a NodeInfo>) -> bool {
        let (names, cells): (BTreeSet<_>, BTreeSet<Option<CellId>>) =
            nodes.map(|node| (&node.name, node.cell)).unzip();
        self.agent.other_cells().into_iter().all(|cell| cells.contains(&Some(cell)))
            && self
                .agent
                .roster()
                .iter()
                .all(|it| names.contains(&it.name) || self.agent.is_off(it.id))
    }
}
