//! Nodes arriving, being drained, and leaving.
//!
//! Each of these owns the roster's lock, and so waits for whoever is placing a replica. A mirror
//! that catches up under that lock knows of every replica that a node has been given.

use std::sync::Arc;

use rookery_runtime::{CellId, NodeId, NodeInfo};

use super::room::Room;
use super::rows::{EXCLUSIVE, Rows, SHARED};
use super::{DirectoryLeader, RootRequest};
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, Member, Subject, Version};
use crate::{Error, Result};

/// The members as they were last read, with the term and the versions that they had.
#[derive(Default)]
pub struct LastRead((u64, Vec<Version>), Vec<Arc<Member>>);

impl DirectoryLeader {
    /// As `Rows::members`, for a caller that comes thousands of times a second.
    pub(super) async fn shared_members(&self, rows: &mut Rows) -> Result<Vec<Arc<Member>>> {
        let edition = (self.leader.term(), rows.member_versions(SHARED).await?);
        if let LastRead(known, members) = &*self.directory.last_roster.lock()
            && *known == edition
        {
            return Ok(members.clone());
        }
        let members = rows.members_at(&edition.1, SHARED).await?;
        let members = Vec::from_iter(members.into_iter().map(Arc::new));
        *self.directory.last_roster.lock() = LastRead(edition, members.clone());
        Ok(members)
    }

    pub(super) async fn register(&self, info: NodeInfo) -> Result<()> {
        let info = NodeInfo { cell: Some(self.cell()), ..info };
        let mut rows = Rows::locking(&self.leader).await?;
        if self.cell() == CellId::FIRST {
            self.as_root().note_place(&mut rows, &info).await?;
        }
        let members = rows.members(EXCLUSIVE).await?;
        if members.iter().any(|member| member.info == info) {
            return rows.conclude(Ok(())).await;
        }
        // It is the machine that an operator drains, whatever disk it has.
        let draining =
            members.iter().any(|member| member.info.name == info.name && member.draining);
        tracing::info!(node = %info.id, name = info.name, "registering a node");
        let member = Member { info, arrival: rows.draw()?, draining };
        rows.publish(&self.directory.feed, Change::Member(member)).await?;
        self.nudge_steward();
        Ok(())
    }

    pub(super) async fn drain(&self, name: &str, draining: bool) -> Result<()> {
        let _turn = self.directory.drain_order.lock().await;
        let room = self.room_for_all().await;
        let mut rows = Rows::locking(&self.leader).await?;
        let members = rows.members(EXCLUSIVE).await?;
        self.agent().mirror.catch_up(PATIENCE).await?;
        match self.drained(members, name, draining, &room) {
            Ok(member) => rows.publish(&self.directory.feed, Change::Member(member)).await?,
            Err(refusal) => return rows.conclude(Err(refusal)).await,
        }
        self.nudge_steward();
        Ok(())
    }

    /// The member as it will be, unless one of its replicas would have nowhere to go.
    fn drained(
        &self,
        mut members: Vec<Member>,
        name: &str,
        draining: bool,
        room: &Room,
    ) -> Result<Member> {
        if members.iter().all(|it| it.info.name != name)
            && self.agent().mates().iter().any(|it| it.name == name)
        {
            return Err(Error::Unavailable(format!("node {name} has yet to join; try again")));
        }
        let id = self.fleet_with(members.clone(), &[]).named(name)?.id();
        let before = self.fleet(members.clone());
        members.iter_mut().filter(|it| it.info.id == id).for_each(|it| it.draining = draining);
        let fleet = self.fleet(members);
        // Its own replica, or that of a node which is being drained and counts on this one.
        let is_stuck = |voters: &[NodeId]| {
            let stays =
                |node: &NodeId| voters.contains(node) && !before.mend(voters).contains(node);
            let is_draining =
                |node: &NodeId| fleet.nodes().any(|it| it.id() == *node && it.member.draining);
            draining
                && fleet.mend(voters).iter().any(|it| *it == id || stays(it) && is_draining(it))
        };
        let tenants = self.agent().mirror.tenants();
        let stuck_tenant = tenants.iter().find(|record| {
            record.partitions.iter().any(|partition| is_stuck(partition.destined()))
        });
        let stuck = match stuck_tenant {
            Some(record) => format!("database {:?}", record.name),
            None if is_stuck(&self.leader.voters()) => "the directory".to_owned(),
            None => {
                let leaving = tenants.iter().flat_map(|it| it.serving()).filter(|_| draining);
                room.admit_drain(&fleet, id, leaving)?;
                return Ok(Member::clone(&fleet.named(name)?.member));
            }
        };
        Err(Error::Refused(format!(
            "too few nodes or zones are up to drain node {name}: a replica of {stuck} would have \
             nowhere to go that is as safe; first add a node, in the same zone if it has one"
        )))
    }

    /// Strikes a node that is gone off the roster, once no partition counts on it. It must be barred
    /// first: only the roster shows that it was replaced, and some list of members may yet name it.
    pub(super) async fn strike_off(&self, id: NodeId) -> Result<()> {
        if self.cluster().durable_bar(id).await.is_none() {
            return Ok(());
        }
        let mut rows = Rows::locking(&self.leader).await?;
        let members = rows.members(EXCLUSIVE).await?;
        self.agent().mirror.catch_up(PATIENCE).await?;
        let fleet = self.fleet_with(members, &[]);
        let is_free = fleet.nodes().any(|node| node.id() == id && node.is_gone() && node.load == 0);
        if !is_free {
            return Ok(());
        }
        tracing::info!(node = %id, "every replica of a node that is gone has been rebuilt");
        let at = self.cluster().env().wall_clock();
        rows.publish(&self.directory.feed, Change::Removed { subject: Subject::Member(id), at })
            .await?;
        // Should this fail, the machine goes on counting toward the size of its cell.
        let name =
            fleet.nodes().find(|node| node.id() == id && !node.superseded).map(|node| node.name());
        match name.filter(|name| self.agent().mates().iter().all(|node| node.name != *name)) {
            Some(name) => {
                self.agent()
                    .ask_root(RootRequest::Dismiss(name.into(), self.cell()), PATIENCE)
                    .await
            }
            None => Ok(()),
        }
    }
}
