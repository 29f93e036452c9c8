//! When a node whose disk is damaged may start over, and be rebuilt from its peers.
//!
//! One bad block leaves all the others sound, and they may be the last copies: rot is found at
//! restarts, and so on many nodes at once. So the node keeps its files, and serves on if it can, until:
//!
//! DAMAGE-1. Each of its partitions has a majority of voters without it, running on their own disks.
//! DAMAGE-2. Each of those has read its whole store since the damage was found, and one found it sound.
//! DAMAGE-3. None of those is about to start over too. A damaged node says that it may be before it asks.
//!
//! A node that cannot run on its files has a peer judge the same, by that one's mirror.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rookery_runtime::{Network, NodeId, NodeInfo, ServiceId, format};
use serde::{Deserialize, Serialize};

use crate::cells::directory_of;
use crate::node::agent::{self, Agent, Request};
use crate::node::node_sync::PATIENCE;
use crate::placement::Health;
use crate::{Control, Result};

/// And up to as much again by chance, so that two damaged nodes do not keep asking at once.
const ROUND_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Damage {
    /// DAMAGE-3.
    may_leave: AtomicBool,
    prospect: Mutex<Option<Prospect>>,
}

/// What a node says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Verifying,
    /// A disk that has not caught up may be an old one.
    Sound {
        is_caught_up: bool,
    },
    Damaged,
    Leaving,
}

/// Whether a disk can be done without, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Prospect {
    /// Whoever was asked cannot tell what the disk held.
    Unknown,
    Needed,
    Verifying,
    /// It may still hold something that the others lack, so its files must be kept.
    Rebuildable,
    /// Every other voter of each of its partitions is sound and has caught up.
    Redundant,
}

impl Prospect {
    /// What a node with this prospect waits for.
    pub fn obstacle(self) -> Option<&'static str> {
        match self {
            Prospect::Unknown => Some("a peer that knows what its disk held"),
            Prospect::Needed => {
                Some("peers that can rebuild it, of which some are away or damaged")
            }
            Prospect::Verifying => Some("its peers to verify their own disks"),
            Prospect::Rebuildable | Prospect::Redundant => None,
        }
    }

    /// Asks `peer` about the disk of the node `name`, whose damage was found `age` ago.
    pub async fn ask(
        network: &dyn Network,
        peer: NodeId,
        (name, disk): (&str, Option<NodeId>),
        age: Duration,
    ) -> Option<Prospect> {
        let request = Request::Prospect { name: name.into(), disk, age };
        let reply = network.call(peer, ServiceId::Agent, format::encode(&request).into()).await;
        format::decode::<Result<Prospect>>(&reply.ok()?).ok()?.ok()
    }

    /// For one partition. Those that are not in `conditions` are away.
    fn of(voters: &[NodeId], conditions: &BTreeMap<NodeId, Condition>) -> Prospect {
        let mut others = Vec::from_iter(voters.iter().filter_map(|it| conditions.get(it)).copied());
        others.retain(|&it| it != Condition::Leaving);
        let is_current = |it: &Condition| *it == Condition::Sound { is_caught_up: true };
        if others.len() * 2 <= voters.len() || others.iter().all(|&it| it == Condition::Damaged) {
            Prospect::Needed
        } else if others.contains(&Condition::Verifying) {
            Prospect::Verifying
        } else if others.len() + 1 == voters.len() && others.iter().all(is_current) {
            Prospect::Redundant
        } else {
            Prospect::Rebuildable
        }
    }
}

impl Control {
    /// For a node whose store is damaged. Returns once it may start over, which it then must.
    /// Meanwhile it hands its leaderships to the peers that are not known to be damaged.
    pub async fn await_relief(&self) -> Prospect {
        let (agent, env, me) = (&self.agent, self.cluster.env(), self.cluster.network().me());
        let found_at = env.now();
        loop {
            agent.damage.may_leave.store(true, Ordering::SeqCst);
            let lists = self.cluster.known_members().await.into_iter();
            let lists = lists.map(|(_, members)| members.voters).filter(|it| it.contains(&me));
            let (prospect, conditions) =
                agent.judge(lists.collect(), &[me], env.now() - found_at).await;
            *agent.damage.prospect.lock() = Some(prospect);
            agent.damage.may_leave.store(prospect.obstacle().is_none(), Ordering::SeqCst);
            let is_heir =
                |it: &Condition| matches!(it, Condition::Verifying | Condition::Sound { .. });
            let heirs = conditions.iter().filter(|(_, it)| is_heir(it)).map(|(&node, _)| node);
            self.cluster.hand_all_to(&Vec::from_iter(heirs)).await;
            if prospect.obstacle().is_none() {
                return prospect;
            }
            env.sleep(ROUND_PAUSE + ROUND_PAUSE * (env.random_u64() % 100) as u32 / 100).await;
        }
    }
}

impl Agent {
    pub async fn condition(&self, age: Duration) -> Condition {
        match self.machine.damage() {
            Some(_) if self.damage.may_leave.load(Ordering::SeqCst) => Condition::Leaving,
            Some(_) => Condition::Damaged,
            None if !self.machine.verify_within(age) => Condition::Verifying,
            None => Condition::Sound { is_caught_up: self.cluster.status().await.caught_up },
        }
    }

    /// What this node waits for, if it is damaged.
    pub fn explain_damage(&self) -> Option<String> {
        let damage = self.machine.damage()?;
        let obstacle = self.damage.prospect.lock().and_then(Prospect::obstacle);
        Some(format!("{}, since its store is damaged: {damage}", obstacle.unwrap_or("a new start")))
    }

    /// For a node that cannot run on its disk, and may not even know the disk's id.
    pub async fn prospect(&self, name: &str, disk: Option<NodeId>, age: Duration) -> Prospect {
        let is_current = self.mirror.catch_up(PATIENCE / 4).await.is_ok();
        let is_meant = |it: &NodeInfo| disk.map_or(it.name == name, |disk| it.id == disk);
        let disks = Vec::from_iter(self.roster().into_iter().filter(is_meant).map(|it| it.id));
        let health = self.health(BTreeSet::new());
        if disks.is_empty() {
            // It has left the roster, or never was on it, and so no partition counts on it.
            let is_ours = is_current && (self.is_alone() || self.recognizes(name));
            return if is_ours { Prospect::Rebuildable } else { Prospect::Unknown };
        } else if disks.iter().all(|&disk| health(disk) == Health::Forgotten) {
            return Prospect::Rebuildable;
        }
        let tenants = [self.mirror.tenants(), self.mirror.departures()].concat();
        let recorded = tenants.iter().flat_map(|it| &it.partitions).map(|it| it.replicas.clone());
        let directory = self.cluster.members(Vec::from_iter(self.cell().map(directory_of))).await;
        let lists = recorded.chain(directory.into_iter().map(|(_, members)| members.voters));
        let lists = lists.filter(|voters| disks.iter().any(|disk| voters.contains(disk)));
        // Records lag behind members, so they never prove that nothing is only on that disk.
        let is_exact = is_current && tenants.iter().all(|it| !it.is_moving());
        let best = if is_exact { Prospect::Redundant } else { Prospect::Rebuildable };
        self.judge(lists.collect(), &disks, age).await.0.min(best)
    }

    /// The worst prospect of partitions with these voters, if `disks` go, and what the others said.
    async fn judge(
        &self,
        lists: BTreeSet<Vec<NodeId>>,
        disks: &[NodeId],
        age: Duration,
    ) -> (Prospect, BTreeMap<NodeId, Condition>) {
        let (voters, mut peers) =
            (BTreeSet::from_iter(lists.iter().flatten()), self.cluster.network().linked());
        peers.retain(|peer| voters.contains(&peer.id) && !disks.contains(&peer.id));
        let request = Request::Condition { age };
        let asks = peers.iter().map(|peer| async {
            Some((peer.id, agent::ask(&self.cluster, peer, &request, PATIENCE).await.ok()?))
        });
        let conditions = join_all(asks).await.into_iter().flatten().collect();
        let worst = lists.iter().map(|voters| Prospect::of(voters, &conditions)).min();
        (worst.unwrap_or(Prospect::Rebuildable), conditions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_disk_is_given_up_only_beside_a_verified_majority_with_a_sound_copy() {
        use Condition::{Damaged, Leaving, Verifying};
        let [sound, restarted] =
            [true, false].map(|is_caught_up| Condition::Sound { is_caught_up });
        for (others, expected) in [
            (vec![sound, sound], Prospect::Redundant),
            (vec![sound, restarted], Prospect::Rebuildable),
            (vec![sound, Damaged], Prospect::Rebuildable),
            (vec![sound, Verifying], Prospect::Verifying),
            (vec![sound, Leaving], Prospect::Needed),
            (vec![Damaged, Damaged], Prospect::Needed),
            (vec![sound], Prospect::Needed),
        ] {
            let conditions = (2..).map(NodeId).zip(others).collect();
            assert_eq!(
                Prospect::of(&[1, 2, 3].map(NodeId), &conditions),
                expected,
                "{conditions:?}"
            );
        }
        assert_eq!(Prospect::of(&[NodeId(1)], &BTreeMap::new()), Prospect::Needed);
    }
}
