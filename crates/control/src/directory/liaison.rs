//! The task at a directory's leader that keeps its cell in touch with the root.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_packer::Demand;
use rookery_runtime::NodeInfo;

use super::root::Standing;
use super::rows::{Rows, Single};
use super::{Office, RootRequest};
use crate::placement::{Health, Node, REPLICAS};
use crate::record::{CellRecord, Change, Subject, Version};
use crate::upkeep::PATIENCE;
use crate::{Error, Result};

const REPORT_PAUSE: Duration = Duration::from_secs(2);
/// Three in each of three zones.
const CONTACTS_MAX: usize = 9;

impl Office {
    /// Runs until the term ends.
    pub(super) async fn liaise(&self) {
        loop {
            if !self.agent().is_alone() {
                let reported = match self.report_to_root().await {
                    Err(Error::Refused(_)) => self.rejoin().await,
                    reported => reported,
                };
                if let Err(error) = reported {
                    tracing::debug!(%error, "could not report to the root");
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
        let copied =
            Rows::snapshot(&self.leader)?.single(Single::Copied).await?.unwrap_or_default();
        let report =
            RootRequest::Report { cell: self.own_record(), standing: self.standing(), copied };
        match self.agent().ask_root(report, PATIENCE).await? {
            Some((edition, records)) => self.copy_from_root(edition, records).await,
            None => Ok(()),
        }
    }

    pub(super) async fn copy_from_root(
        &self,
        edition: Version,
        records: Vec<Change>,
    ) -> Result<()> {
        let _alone = self.directory.copying.lock().await;
        if Rows::snapshot(&self.leader)?.single(Single::Copied).await? >= Some(edition) {
            return Ok(());
        }
        let present = Rows::snapshot(&self.leader)?.fleet_wide().await?.into_iter();
        let mut present: BTreeMap<_, _> = present.map(|it| (it.subject().key(), it)).collect();
        let mut changes = records;
        changes.retain(|record| present.remove(&record.subject().key()).as_ref() != Some(record));
        // These are only ever amended, but a recovery may have left the root without one, or this cell with one.
        present.remove(&Subject::Charter.key());
        present.remove(&Subject::Branches.key());
        let at = self.cluster().env().wall_clock();
        changes.extend(present.values().map(|it| Change::Removed { subject: it.subject(), at }));
        for change in changes {
            Rows::locking(&self.leader).await?.publish(&self.directory.feed, change).await?;
        }
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Copied, |_| edition).await?;
        rows.commit().await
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
            ranked.push((node.health == Health::Lost, *seat, &node.member.info));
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
        self.weigh(&mut fleet, demand);
        fleet.nodes().filter(|node| node.is_open() && !node.is_full).count() >= REPLICAS
    }
}
