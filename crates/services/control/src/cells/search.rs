//! Finding a tenant in whichever cell has it.
//!
//! The root is the last but one to be asked. A tenant's own nodes come first, if it has been seen
//! before, and then the cell that its id was drawn in, since most never leave. With the root down,
//! every cell is asked. Any node's mirror can answer, so no directory need be up (R12).
//!
//! Only the root can say that there is no such tenant: its cell does not have it, and the name's
//! deed is the same before that answer and after.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::{CellId, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

use super::{CellRequest, birthplace};
use crate::directory::{NameOwnership, RootRequest};
use crate::node::agent::Agent;
use crate::record::{TenantRecord, dropped_name};
use crate::{Error, Result};

/// How long a cell waits for its own directory before it answers from its mirror.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(1);
const STEP_PATIENCE: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A tenant, as a node of `cell` has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub cell: CellId,
    pub record: TenantRecord,
    /// Those that may hold its replicas.
    pub nodes: Vec<NodeInfo>,
    /// A node whose own directory is down hears of that in no other way.
    pub is_suspended: bool,
}

impl Sighting {
    /// A login names a tenant by the id in its URL.
    fn answers_to(&self, id: TenantId) -> bool {
        id == self.record.id || id == self.record.login_id()
    }
}

struct Search<'a> {
    agent: &'a Agent,
    name: &'a str,
    id: Option<TenantId>,
    /// The last that a cell knew of it before it left. Its replicas may all be there still.
    trace: Option<Sighting>,
}

impl Agent {
    /// Says that there is no such tenant here only if the mirror has caught up. With its id, one
    /// that has been dropped is found too.
    pub(super) async fn find(&self, name: &str, id: Option<TenantId>) -> Result<Option<Sighting>> {
        self.await_missed_news().await;
        self.refuse_if_expelled()?;
        // A client is told that a tenant which is being restored does not exist, and it may be done.
        let is_expected =
            |it: &Sighting| id.is_some_and(|id| it.answers_to(id)) && !it.record.is_restoring();
        if let Some(sighting) = self.sight(name).filter(is_expected) {
            return Ok(Some(sighting));
        }
        let caught_up = self.mirror.catch_up(CATCH_UP_PATIENCE).await;
        let dropped = id.filter(|_| caught_up.is_ok()).map(|id| dropped_name(name, id));
        let (named, dropped) = (self.sight(name), dropped.and_then(|name| self.sight(&name)));
        let sighting = named.clone().filter(is_expected).or(dropped).or(named);
        let will_do = id.is_none() && sighting.is_some();
        let is_expected = sighting.as_ref().is_some_and(is_expected);
        if will_do || is_expected { Ok(sighting) } else { caught_up.map(|()| sighting) }
    }

    fn sight(&self, name: &str) -> Option<Sighting> {
        let record = self.mirror.record(name)?;
        let mut holders: Vec<NodeId> = record.holders().collect();
        holders.sort();
        holders.dedup();
        let mut nodes = self.on_roster(&holders);
        nodes.extend(record.visitors().iter().filter(|node| holders.contains(&node.id)).cloned());
        let is_suspended = self.mirror.read().suspended.contains(&record.id);
        Some(Sighting { cell: self.cell()?, record: (*record).clone(), nodes, is_suspended })
    }

    /// The tenant of that name. It has another `id` only if the one expected is gone for good.
    pub async fn search(
        &self,
        name: &str,
        id: Option<TenantId>,
        last_seen: Option<&Sighting>,
        patience: Duration,
    ) -> Result<Option<Sighting>> {
        let (env, mut search) = (self.cluster.env(), Search { agent: self, name, id, trace: None });
        let deadline = env.now() + patience;
        // LOSS-2. The nodes of a cell that was given up may still answer.
        let last_seen = last_seen.filter(|seen| self.cells().contains(&seen.cell));
        if let Some(found) = search.guess(last_seen).await {
            return Ok(Some(search.or_its_heir(found).await));
        }
        loop {
            let error = match search.by_deed().await {
                Ok(conclusion) => return Ok(conclusion),
                Err(error) => error,
            };
            if let Some(found) = search.everywhere().await.or(search.trace.take()) {
                return Ok(Some(found));
            } else if env.now() >= deadline {
                return Err(error);
            }
            env.sleep(RETRY_PAUSE).await;
        }
    }
}

impl Search<'_> {
    fn cell_rpc(&self) -> CellRequest {
        CellRequest::Find { name: self.name.to_owned(), id: self.id }
    }

    fn fits(&self, sighting: &Sighting) -> bool {
        self.id.is_none_or(|id| sighting.answers_to(id))
    }

    async fn guess(&mut self, last_seen: Option<&Sighting>) -> Option<Sighting> {
        let nodes = last_seen
            .iter()
            .flat_map(|it| it.nodes.iter().filter(|node| node.cell == Some(it.cell)));
        let mut nodes: Vec<_> = nodes.take(3).collect();
        while let Some(node) = nodes.pop() {
            if let Ok(seen) = self.agent.send_errand(node, &self.cell_rpc(), STEP_PATIENCE).await {
                return self.follow(seen).await.ok()?.filter(|it| self.fits(it));
            }
        }
        let here = self.agent.mirror.record(self.name).and(self.agent.cell());
        let born = self.id.map(|id| birthplace(PartitionId(id.0)));
        let cell = here.or(last_seen.map(|it| it.cell)).or(born)?;
        self.at(cell).await.ok()?.filter(|it| self.fits(it))
    }

    async fn at(&mut self, cell: CellId) -> Result<Option<Sighting>> {
        let seen = self.agent.ask_cell(cell, &self.cell_rpc(), STEP_PATIENCE).await?;
        self.follow(seen).await
    }

    /// Goes after a tenant that is leaving.
    async fn follow(&mut self, seen: Option<Sighting>) -> Result<Option<Sighting>> {
        let Some(to) = seen.as_ref().and_then(|it| it.record.leaving_for()) else {
            return Ok(seen);
        };
        self.trace = seen.filter(|it| self.fits(it));
        let there: Option<Sighting> =
            self.agent.ask_cell(to, &self.cell_rpc(), STEP_PATIENCE).await?;
        let arrived = there.filter(|it| it.record.leaving_for().is_none());
        arrived.map(Some).ok_or_else(|| Error::changing_cells(self.name))
    }

    /// A rewound database has the login of its former state, which stays behind when it changes cells.
    async fn or_its_heir(&mut self, found: Sighting) -> Sighting {
        if !found.record.is_dropped() || self.agent.is_alone() {
            return found;
        }
        self.by_deed().await.ok().flatten().filter(|it| self.fits(it)).unwrap_or(found)
    }

    async fn deed(&self) -> Result<Option<NameOwnership>> {
        self.agent.ask_root(RootRequest::NameOwnership(self.name.to_owned()), STEP_PATIENCE).await
    }

    async fn by_deed(&mut self) -> Result<Option<Sighting>> {
        let Some(deed) = self.deed().await? else { return Ok(None) };
        match self.at(deed.cell).await? {
            None if self.deed().await? != Some(deed) => Err(Error::changing_cells(self.name)),
            conclusion => Ok(conclusion),
        }
    }

    async fn everywhere(&mut self) -> Option<Sighting> {
        let (agent, cell_rpc) = (self.agent, self.cell_rpc());
        let ask = |cell| agent.ask_cell::<Option<Sighting>>(cell, &cell_rpc, STEP_PATIENCE);
        let mut answers: FuturesUnordered<_> = agent.cells().into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            match answer.ok().flatten().filter(|it| self.fits(it)) {
                Some(seen) if seen.record.leaving_for().is_some() => self.trace = Some(seen),
                Some(found) => return Some(found),
                None => {}
            }
        }
        None
    }
}
