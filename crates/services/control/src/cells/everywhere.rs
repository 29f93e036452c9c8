//! Which cell a call is for.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rookery_runtime::CellId;
use serde::de::DeserializeOwned;

use super::CellRequest;
use crate::api::Propagated;
use crate::calls::CHANGE_PATIENCE;
use crate::directory::{self, Request, RootRequest};
use crate::node::agent;
use crate::node::node_sync::PATIENCE;
use crate::record::{Succession, TenantRecord};
use crate::{Control, Error, Result};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const SPREAD_PATIENCE: Duration = Duration::from_secs(4);

impl Control {
    /// `None` until this node has joined one.
    pub fn cell(&self) -> Option<CellId> {
        self.agent.cell()
    }

    /// Until then it would take the fleet for one cell, and itself for a node of that (R6).
    pub(crate) async fn await_roster(&self) -> Result<()> {
        self.agent.refuse_if_expelled()?;
        let env = self.cluster.env();
        let has_roster = || self.cell().is_some() && !self.mirror.read().members.is_empty();
        if has_roster() {
            return Ok(());
        }
        let arrival = async {
            while !has_roster() {
                env.sleep(RETRY_PAUSE).await;
            }
        };
        env.timeout(CHANGE_PATIENCE, arrival).await.map_err(|_| Error::no_directory())
    }

    /// For an answer that must cover the whole fleet. A new cell hears of the others from the root.
    pub(crate) async fn all_cells(&self) -> Result<Vec<CellId>> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        if !self.agent.is_alone() && self.mirror.read().cells.is_empty() {
            self.catch_up_with_root().await?;
        }
        Ok(self.agent.cells())
    }

    /// The cell whose nodes answer for a tenant, if there is such a tenant.
    pub async fn cell_of_tenant(&self, name: &str) -> Result<Option<CellId>> {
        let seen = self.tenants.search(name, None, CHANGE_PATIENCE).await?;
        match seen {
            Some(seen) if seen.record.leaving_for().is_some() => Err(Error::changing_cells(name)),
            seen => Ok(seen.map(|seen| seen.cell)),
        }
    }

    /// The other cell that has a machine of this name, if this one has none.
    pub(crate) async fn cell_of_stranger(&self, node: &str) -> Result<Option<CellId>> {
        if self.agent.recognizes(node) {
            return Ok(None);
        }
        let cell_rpc = CellRequest::Recognize(node.to_owned());
        let answers = self.agent.ask_cells(self.agent.other_cells(), &cell_rpc, PATIENCE).await;
        match answers.iter().find(|(_, answer)| *answer == Ok(true)) {
            Some(&(cell, _)) => Ok(Some(cell)),
            None => answers.into_iter().try_for_each(|(_, answer)| answer.map(drop)).map(|()| None),
        }
    }

    /// The answers in order of cell, unless one is missing.
    pub(crate) async fn ask_every_directory<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Result<Vec<T>> {
        let ask = |cell| self.agent.ask_directory(cell, request, CHANGE_PATIENCE);
        try_join_all(self.all_cells().await?.into_iter().map(ask)).await
    }

    /// Has the root carry out a change to a fleet-wide record. When it returns, every node that
    /// answers has the change, but for those of the cells that it names.
    pub(crate) async fn change_fleet_wide<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Result<Propagated<T>> {
        self.agent.confirm_root(CHANGE_PATIENCE).await?;
        self.change_unconfirmed(request).await
    }

    /// The same without HEIR-5, for a change that must not wait for another cell, or does no harm if it is undone.
    pub(crate) async fn change_unconfirmed<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Result<Propagated<T>> {
        let succession = self.mirror.read().succession;
        let outcome = self.agent.ask_directory(succession.root, request, CHANGE_PATIENCE).await?;
        Ok(Propagated { outcome, cells_not_told: self.spread(succession).await })
    }

    /// Has every cell copy the records of that root. Returns the cells that are not known to have.
    pub(crate) async fn spread(&self, of: Succession) -> Vec<u16> {
        let agent = &self.agent;
        let tell = async |cell| {
            let copied = agent.ask_cell::<()>(cell, &CellRequest::Spread, SPREAD_PATIENCE).await;
            // A cell that follows a later root has copied that one's records, which lack the change.
            let is_told = cell == of.root
                || copied.is_ok()
                    && agent.rule_out_heir_at(cell, of, SPREAD_PATIENCE).await.is_ok();
            is_told.then_some(cell)
        };
        let listed = agent.cells();
        let told = join_all(listed.iter().copied().map(&tell)).await;
        // The mirror has caught up meanwhile, and may list more.
        let all = BTreeSet::from_iter(listed.into_iter().chain(agent.cells()));
        all.into_iter().filter(|&cell| !told.contains(&Some(cell))).map(|cell| cell.0).collect()
    }

    pub(super) async fn spread_here(&self) -> Result<()> {
        self.consult_root(PATIENCE).await?;
        self.tell_all(agent::Request::CatchUp).await;
        Ok(())
    }

    /// Returns once the mirror holds every fleet-wide change that was committed before the call.
    pub(crate) async fn catch_up_with_root(&self) -> Result<()> {
        self.consult_root(CHANGE_PATIENCE).await?;
        self.mirror.catch_up(CHANGE_PATIENCE).await
    }

    async fn consult_root(&self, patience: Duration) -> Result<()> {
        match self.cell().filter(|&cell| cell != self.agent.root()) {
            None => Ok(()),
            Some(_) => directory::ask(&self.cluster, &Request::Liaise, patience).await,
        }
    }

    /// Has `create` carried out by the cell that the root names, or by the next if that is full.
    pub(crate) async fn create_somewhere(
        &self,
        name: &str,
        create: &Request,
    ) -> Result<(CellId, TenantRecord)> {
        let env = self.cluster.env();
        let deadline = env.now() + CHANGE_PATIENCE;
        loop {
            let cells = match self.agent.is_alone() {
                true => vec![CellId::FIRST],
                false => {
                    self.agent.ask_root(RootRequest::Assign(name.into()), CHANGE_PATIENCE).await?
                }
            };
            let mut outcome = Err(Error::no_directory());
            for cell in cells {
                if self.agent.contacts(cell).is_empty() && Some(cell) != self.cell() {
                    self.catch_up_with_root().await?;
                }
                let created = self.agent.ask_directory(cell, create, CHANGE_PATIENCE).await;
                outcome = created.map(|record| (cell, record));
                if !matches!(outcome, Err(Error::Full(_))) {
                    break;
                }
            }
            if !matches!(outcome, Err(Error::Moved(_))) || env.now() >= deadline {
                return outcome;
            }
            env.sleep(RETRY_PAUSE).await;
        }
    }
}
