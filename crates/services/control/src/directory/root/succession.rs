//! Going on without the root's own cell, once that is lost for good.
//!
//! HEIR-1. The *heir* is the first of the cells that are not both forgotten and silent. It needs all the others to answer,
//!     and first takes the latest fleet-wide records that any of them has.
//! HEIR-2. It becomes the root in one commit, with the names and machines that they list. In that commit
//!     it gives up every other cell that there may have been, and those stay out (LOSS-2).
//! HEIR-3. Its records come after all of the former root's, and so does its word on a suspension.
//! HEIR-4. A former root that returns asks the cells that do not report to it, and so learns that it was given up.
//! HEIR-5. Until then it takes itself for the root, whether it was down, paused or cut off. So a node of the
//!     root's cell changes a fleet-wide record only once another cell has said that
//!     it knows of no heir. That cell's directory says so, or else any of its nodes.
//! HEIR-6. That cell may have been forgotten too, and that node may have been away. Only the heir's own directory is
//!     sure to know, and any cell may be the heir. So an issued token opens nothing, at any node, until the
//!     directory of every listed cell has said that it knows of no heir.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use rookery_runtime::{CellId, NodeInfo};
use serde::{Deserialize, Serialize};

use crate::directory::Request;
use crate::directory::roles::RootLeader;
use crate::directory::root_sync::{Edition, News};
use crate::directory::rows::{Rows, SHARED, Single};
use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, Subject, Succession};
use crate::{Error, Result};

/// How many ids a root may have drawn above those of the cells that are left. They are not drawn again.
const CELLS_UNKNOWN_MAX: u16 = 64;
/// How long the first of the other cells, which would be the heir, is the only one that is asked about one.
const HEAD_START: Duration = Duration::from_millis(200);

/// What the root knows of a cell, as the cell has it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holdings {
    names: Vec<String>,
    /// The names of the tenants that are leaving it.
    departures: Vec<String>,
    nodes: Vec<NodeInfo>,
}

impl Holdings {
    /// The cell that is to have the deed of each name.
    pub(super) fn holders(cells: &BTreeMap<CellId, Holdings>) -> BTreeMap<&String, CellId> {
        let mut holders = BTreeMap::new();
        for (&cell, Holdings { names, departures, .. }) in cells {
            // The cell that a tenant is leaving may take its deed for handed on.
            departures.iter().for_each(|name| _ = holders.entry(name).or_insert(cell));
            holders.extend(names.iter().map(|name| (name, cell)));
        }
        holders
    }
}

impl Rows {
    pub(in crate::directory) async fn succession(&mut self) -> Result<Succession> {
        Ok(Succession::among(self.latest(&Subject::Succession, SHARED).await?.as_slice()))
    }
}

impl Agent {
    /// HEIR-5. A node of another cell has its own cell's word.
    pub async fn confirm_root(&self, patience: Duration) -> Result<()> {
        if self.is_alone() || self.cell() != Some(self.root()) {
            return Ok(());
        }
        self.mirror.catch_up(patience).await?;
        let succession = self.mirror.read().succession;
        let cells = self.other_cells();
        let Some(&first) = cells.first() else { return Ok(()) };
        let request = Request::News(Edition::last_of(succession));
        let ask = async |cell| {
            if cell != first {
                self.cluster.env().sleep(HEAD_START).await;
            }
            self.ask_directory::<Option<News>>(cell, &request, patience).await
        };
        let mut answers = FuturesUnordered::from_iter(cells.into_iter().map(&ask));
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(None) => return Ok(()),
                Ok(Some(_)) | Err(Error::Moved(_)) => {
                    return Err(Error::Unavailable(Error::former_root().to_string()));
                }
                Err(_) => {}
            }
        }
        Err(Error::unconfirmed_root())
    }

    /// HEIR-6. The mirror must have caught up with that root, so that it lists every cell.
    pub async fn rule_out_heirs(&self, of: Succession, patience: Duration) -> Result<()> {
        if self.is_alone() {
            return Ok(());
        }
        let ask = |cell| self.rule_out_heir_at(cell, of, patience);
        try_join_all(self.cells().into_iter().map(ask)).await.map(drop)
    }

    /// Succeeds if the directory of `cell` knows of no heir of that root.
    pub async fn rule_out_heir_at(
        &self,
        cell: CellId,
        of: Succession,
        patience: Duration,
    ) -> Result<()> {
        let request = Request::News(Edition::last_but_one_of(of));
        let news = self.ask_directory::<Option<News>>(cell, &request, patience).await;
        match news.map_err(|_| Error::possible_heir(cell))? {
            None => Ok(()),
            Some(_) => Err(Error::Unavailable(Error::former_root().to_string())),
        }
    }

    /// HEIR-4. The contacts of the latest heir that another cell knows of, and this node does not.
    pub async fn contacts_of_heir(&self) -> Vec<NodeInfo> {
        let request = Request::News(Edition::last_but_one_of(self.mirror.read().succession));
        let ask = |cell| self.ask_directory::<Option<News>>(cell, &request, PATIENCE);
        let answers = join_all(self.other_cells().into_iter().map(ask)).await;
        News::contacts_of_latest_root(answers.into_iter().flatten().flatten())
    }

    /// HEIR-5. What a node whose directory does not answer says of the heirs of that root.
    pub(in crate::directory) async fn deny_heirs(&self, of: Succession) -> Result<Option<News>> {
        self.mirror.await_checked(Duration::ZERO).await?;
        if self.mirror.read().succession > of { Err(Error::former_root()) } else { Ok(None) }
    }
}

impl RootLeader {
    pub(in crate::directory) async fn holdings(&self) -> Result<Holdings> {
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        let _unchanged = mirror.read();
        let [names, departures] = [mirror.tenants(), mirror.departures()]
            .map(|records| records.iter().map(|it| it.name.to_string()).collect());
        Ok(Holdings { names, departures, nodes: self.agent().roster() })
    }

    /// Does nothing if `lost` is no longer the root.
    pub(in crate::directory) async fn succeed(&self, lost: CellId) -> Result<()> {
        let (agent, controller) = (self.agent(), self.on_own_authority());
        agent.mirror.catch_up(PATIENCE).await?;
        if agent.root() != lost {
            return Ok(());
        }
        let (listed, others) = (agent.cells(), self.other_survivors(lost).await);
        controller.seek_news(others.clone()).await.into_iter().collect::<Result<()>>()?;
        agent.mirror.catch_up(PATIENCE).await?;
        let former = agent.mirror.read().succession;
        if former.root != lost {
            return Ok(());
        } else if listed != agent.cells() {
            return Err(Error::Unavailable("the list of cells has just changed; try again".into()));
        } else if let Some(elder) = others.first().filter(|&&cell| cell < self.cell()) {
            return Err(Error::Refused(format!("cell {elder} is not forgotten, and comes first")));
        }
        let ask = async |cell| {
            agent.ask_directory(cell, &Request::Holdings, PATIENCE).await.map(|it| (cell, it))
        };
        let cells = others.iter().copied().chain([self.cell()]);
        self.inherit(former, try_join_all(cells.map(&ask)).await?.into_iter().collect()).await?;
        agent.mirror.catch_up(PATIENCE).await?;
        if let Some(copy) = self.news_since(Edition::default()).await?.map(Request::Copy) {
            join_all(others.into_iter().map(|cell| self.remind(cell, &copy))).await;
        }
        Ok(())
    }

    async fn other_survivors(&self, lost: CellId) -> Vec<CellId> {
        let mut survivors = Vec::new();
        for cell in self.agent().other_cells() {
            if cell != lost && !self.agent().is_lost(cell).await {
                survivors.push(cell);
            }
        }
        survivors
    }

    /// HEIR-2.
    async fn inherit(&self, former: Succession, cells: BTreeMap<CellId, Holdings>) -> Result<()> {
        let _no_copying = self.directory.copying.lock().await;
        if Rows::snapshot(&self.leader)?.succession().await? != former {
            return Ok(());
        }
        let mut nodes = Vec::new();
        for (&cell, holdings) in &cells {
            nodes.extend(holdings.nodes.iter().map(|node| (node.clone(), cell)));
        }
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_places(&nodes).await?;
        for (name, cell) in Holdings::holders(&cells) {
            rows.ensure_deed(name, &[cell]).await?;
        }
        let succession = Succession { count: former.count.saturating_add(1), root: self.cell() };
        let mut listed = self.agent().cells();
        let highest = listed.last().expect("a node knows its own cell").0;
        let last = highest.saturating_add(CELLS_UNKNOWN_MAX.saturating_mul(succession.count));
        rows.replace_single(Single::LastCell, |drawn: Option<u16>| last.max(drawn.unwrap_or(0)))
            .await?;
        for cell in (0..=last).map(CellId) {
            rows.set_given_up(cell, !cells.contains_key(&cell)).await?;
        }
        listed.retain(|cell| !cells.contains_key(cell));
        let (feed, at) = (&self.directory.feed, self.cluster().env().wall_clock());
        let mut until_committed = Vec::new();
        for &cell in &listed {
            let removal = Change::Removed { subject: Subject::Cell(cell), at };
            until_committed.push(rows.append(feed, removal).await?);
        }
        rows.publish(feed, Change::Succession(succession)).await?;
        drop(until_committed);
        tracing::warn!("cell {} has succeeded cell {} as the root", self.cell(), former.root);
        for cell in listed {
            self.note_given_up(cell).await;
        }
        Ok(())
    }
}
