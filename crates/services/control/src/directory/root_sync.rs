//! The task at a directory's leader that keeps its cell in touch with the root.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use rookery_packer::Demand;
use rookery_runtime::{CellId, NodeInfo, format};
use serde::{Deserialize, Serialize};

use super::root::Standing;
use super::rows::{Rows, Single};
use super::{DirectoryLeader, Request, RootRequest};
use crate::cells::CellRequest;
use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;
use crate::placement::{Health, Node, REPLICAS};
use crate::record::{CellRecord, Change, Subject, Succession, Version};
use crate::{Error, Result};

const REPORT_PAUSE: Duration = Duration::from_secs(2);
/// Three in each of three zones.
const CONTACTS_MAX: usize = 9;

/// How far a directory's fleet-wide records reach. A later one is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    succession: Succession,
    /// In that root's feed.
    version: Version,
}

impl Edition {
    /// Only the records of that root's heirs are later.
    pub(super) fn last_of(succession: Succession) -> Edition {
        Edition { succession, version: Version(u64::MAX) }
    }

    /// No feed gets that far either, but no node answers for its directory when it is asked about this one.
    pub(super) fn last_but_one_of(succession: Succession) -> Edition {
        Edition { succession, version: Version(u64::MAX - 1) }
    }

    pub(super) fn as_last_of(self) -> Option<Succession> {
        (self == Edition::last_of(self.succession)).then_some(self.succession)
    }
}

/// Every fleet-wide record.
#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    edition: Edition,
    pub(super) records: Vec<Change>,
}

impl News {
    pub(super) fn contacts_of_latest_root(all: impl Iterator<Item = News>) -> Vec<NodeInfo> {
        let Some(latest) = all.max_by_key(|news| news.edition) else { return Vec::new() };
        let contacts = latest.records.into_iter().find_map(|record| match record {
            Change::Cell(cell) if cell.id == latest.edition.succession.root => Some(cell.contacts),
            _ => None,
        });
        contacts.unwrap_or_default()
    }
}

impl Agent {
    /// The fleet-wide records, once for each of those nodes of another cell that answers.
    pub async fn records_at(&self, nodes: &[NodeInfo]) -> Vec<Change> {
        let cell_rpc = CellRequest::Directory(format::encode(&Request::News(Edition::default())));
        let asks = nodes.iter().map(|it| self.send_errand::<Option<News>>(it, &cell_rpc, PATIENCE));
        join_all(asks).await.into_iter().flatten().flatten().flat_map(|it| it.records).collect()
    }
}

impl DirectoryLeader {
    /// Runs until the term ends.
    pub(super) async fn liaise(&self) {
        loop {
            if !self.agent().is_alone() {
                match self.report_to_root().await {
                    Ok(()) => {}
                    // LOSS-2. The cell's nodes then see that the root's records leave it out.
                    Err(Error::Refused(_)) => _ = self.seek_news(vec![self.agent().root()]).await,
                    Err(error) => {
                        tracing::debug!(%error, "could not report to the root");
                        self.seek_root().await;
                    }
                }
                if let Err(error) = self.review_departures().await {
                    tracing::debug!(%error, "could not learn which tenants have left");
                }
            }
            self.cluster().env().sleep(REPORT_PAUSE).await;
        }
    }

    pub(super) async fn report_to_root(&self) -> Result<()> {
        // A mirror that is behind would name contacts that are long gone, or none.
        let listed = self.agent().mirror.read().cells.get(&self.cell()).cloned();
        if !self.agent().mirror.has_caught_up() || listed != Some(self.own_record()) {
            self.agent().mirror.catch_up(PATIENCE).await?;
        }
        let copied = self.edition(&mut Rows::snapshot(&self.leader)?).await?;
        let report =
            RootRequest::Report { cell: self.own_record(), standing: self.standing(), copied };
        match self.agent().ask_root(report, PATIENCE).await? {
            Some(news) => self.copy_from_root(news).await,
            None => Ok(()),
        }
    }

    /// The root may have other contacts by now, or a successor. Any other cell may know, and so may the
    /// nodes that this one was told to join, when no contact of either cell is left.
    async fn seek_root(&self) {
        let (agent, mut cells) = (self.agent(), self.agent().other_cells());
        cells.retain(|&cell| cell != agent.root());
        let ask_seeds = async {
            let request = Request::News(self.edition(&mut Rows::snapshot(&self.leader)?).await?);
            let cell_rpc = CellRequest::Directory(format::encode(&request));
            for seed in self.cluster().network().far_seeds().await {
                if let Ok(Some(news)) = agent.send_errand(&seed, &cell_rpc, PATIENCE).await {
                    return self.copy_from_root(news).await;
                }
            }
            Ok(())
        };
        _ = join(self.seek_news(cells), ask_seeds).await;
    }

    /// Copies the latest records that any of `cells` has, and says which have answered.
    pub(super) async fn seek_news(&self, cells: Vec<CellId>) -> Vec<Result<()>> {
        let ask = async |cell| {
            let request = Request::News(self.edition(&mut Rows::snapshot(&self.leader)?).await?);
            match self.agent().ask_directory(cell, &request, PATIENCE).await? {
                Some(news) => self.copy_from_root(news).await,
                None => Ok(()),
            }
        };
        join_all(cells.into_iter().map(&ask)).await
    }

    pub(super) async fn edition(&self, rows: &mut Rows) -> Result<Edition> {
        let succession = rows.succession().await?;
        let single =
            if succession.root == self.cell() { Single::FleetWide } else { Single::Copied };
        Ok(Edition { succession, version: rows.single(single).await?.unwrap_or_default() })
    }

    /// At a root that was on old disks, since the other cells may have copies of that edition.
    pub(super) async fn outrun(&self, lost: Edition) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        if rows.succession().await? != lost.succession {
            return Ok(());
        }
        let raise = |own: Option<Version>| own.unwrap_or_default().max(Version(lost.version.0 + 1));
        rows.replace_single(Single::FleetWide, raise).await?;
        rows.commit().await
    }

    pub(super) async fn news_since(&self, copied: Edition) -> Result<Option<News>> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let edition = self.edition(&mut rows).await?;
        let news = match edition <= copied {
            true => None,
            false => Some(News { edition, records: rows.fleet_wide().await? }),
        };
        rows.conclude(Ok(news)).await
    }

    pub(super) async fn copy_from_root(&self, News { edition, records }: News) -> Result<()> {
        let _alone = self.directory.copying.lock().await;
        let own = self.edition(&mut Rows::snapshot(&self.leader)?).await?;
        let has_new_root = own.succession != edition.succession;
        // A root that has lost commits may seem to be behind the copies of its own records.
        if own >= edition || own.succession.root == self.cell() && !has_new_root {
            return Ok(());
        }
        let present = Rows::snapshot(&self.leader)?.fleet_wide().await?.into_iter();
        let mut present: BTreeMap<_, _> = present.map(|it| (it.subject().key(), it)).collect();
        let mut changes = records;
        changes.retain(|record| present.remove(&record.subject().key()).as_ref() != Some(record));
        // These are only ever amended, but a recovery may have left the root without one, or this cell with one.
        present.remove(&Subject::FleetSettings.key());
        present.remove(&Subject::Branches.key());
        present.remove(&Subject::Signing.key());
        // That comes last, since it says whose version `Copied` is.
        present.remove(&Subject::Succession.key());
        changes.retain(|record| record.subject() != Subject::Succession);
        let at = self.cluster().env().wall_clock();
        changes.extend(present.values().map(|it| Change::Removed { subject: it.subject(), at }));
        for change in changes {
            Rows::locking(&self.leader).await?.publish(&self.directory.feed, change).await?;
        }
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Copied, |_| edition.version).await?;
        if !has_new_root {
            return rows.commit().await;
        }
        rows.publish(&self.directory.feed, Change::Succession(edition.succession)).await?;
        self.agent().mirror.catch_up(PATIENCE).await
    }

    /// The contacts are the oldest nodes of each zone in turn, so they seldom change. A node that is
    /// merely silent stays one. In a new cell, the directory's voters have yet to register, and are
    /// added so that no single disk is the only way in.
    pub(super) fn own_record(&self) -> CellRecord {
        let fleet = self.mirrored_fleet();
        let is_ours = |node: &&Node| node.member.info.cell == Some(self.cell()) && !node.is_gone();
        let mut nodes: Vec<_> = fleet.nodes().filter(is_ours).collect();
        nodes.sort_by_key(|node| {
            (node.health == Health::Lost, node.member.draining, node.member.arrival)
        });
        let mut seats = BTreeMap::new();
        let mut ranked: Vec<(bool, usize, &NodeInfo)> = Vec::new();
        for node in nodes {
            let seat = seats.entry(&node.member.info.zone).or_insert(0);
            *seat += 1;
            ranked.push((node.health == Health::Lost || node.is_spare, *seat, &node.member.info));
        }
        ranked.sort_by_key(|&(is_lost, seat, _)| (is_lost, seat));
        let mut contacts = Vec::from_iter(ranked.into_iter().map(|(.., node)| node.clone()));
        let (voters, mut unlisted) = (self.leader.voters(), self.cluster().network().linked());
        unlisted.retain(|it| voters.contains(&it.id) && contacts.iter().all(|own| own.id != it.id));
        contacts.extend(unlisted.into_iter().map(|it| NodeInfo { cell: Some(self.cell()), ..it }));
        contacts.truncate(CONTACTS_MAX);
        CellRecord { id: self.cell(), contacts }
    }

    pub(super) fn standing(&self) -> Standing {
        let fleet = self.mirrored_fleet();
        let nodes = fleet.nodes().filter(|node| node.is_open()).count();
        let tenants = self.agent().mirror.read().tenants.len();
        Standing { tenants, nodes, is_full: !self.has_room_for(&Demand::default()) }
    }

    /// Whether there are nodes enough that could each lead a partition with this demand.
    pub(super) fn has_room_for(&self, demand: &Demand) -> bool {
        let mut fleet = self.mirrored_fleet();
        self.autopilot().weigh(&mut fleet, demand);
        fleet.nodes().filter(|node| node.is_open() && !node.is_full).count() >= REPLICAS
    }
}
