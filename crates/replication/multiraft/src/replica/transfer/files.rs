//! A snapshot that comes as a store's own files. The shell copies them, from any replica (`cluster/src/files.rs`).
//!
//! They hold their sender's rows and [`State`] after some batch, as its disk might after a crash. That is seldom
//! the entry that the leader has offered. So the follower makes the offer over to the entry that it has got.
//!
//! FILES-1. That must be the offered entry, or a later one of the offering leader's own term. Then it is committed,
//!          the leader has it, and has kept the log that follows it. A later entry of an earlier term may have been
//!          committed by the leader's successor.
//! FILES-2. The state is read from the files themselves, and never from what their sender says.

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use rookery_storage::{self as storage, Bundle, Owner, Staged, StoreFile};
use serde::{Deserialize, Serialize};

use super::{Incoming, Step, purpose};
use crate::job::{Purpose, Work};
use crate::outside::ReplicaContext;
use crate::replica::Replica;
use crate::rows::state::state_key;
use crate::tail::describe_snapshot;
use crate::{Effect, Position, State};

/// The snapshot that a leader has offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    entry: Position,
    term: u64,
}

impl Offered {
    /// FILES-1.
    pub fn is_met_by(self, applied: Position) -> bool {
        applied == self.entry || applied.term == self.term && applied.index > self.entry.index
    }
}

#[derive(Clone, Debug)]
pub struct FilesWanted {
    pub offered: Offered,
    pub leader: NodeId,
    /// The other voters that are alive.
    pub followers: Vec<NodeId>,
    pub purpose: Purpose,
}

/// Files that the store has opened, and the state that they hold.
pub struct CopiedFiles {
    pub(crate) rows: Staged,
    pub(crate) state: State,
}

impl CopiedFiles {
    /// FILES-2. `None` if their replica was being erased. It blocks.
    pub fn open(
        partition: PartitionId,
        bundle: &dyn Bundle,
        files: &[StoreFile],
    ) -> storage::Result<Option<CopiedFiles>> {
        let rows = bundle.stage(Owner(partition.0), files)?;
        let state = rows.get(&state_key(partition))?.map(|it| State::decode(partition, &it));
        Ok(state.transpose()?.map(|state| CopiedFiles { rows, state }))
    }
}

impl Incoming {
    fn offered(&self) -> Offered {
        let snapshot = self.offer.get_snapshot().get_metadata();
        let entry = Position { term: snapshot.term, index: snapshot.index };
        Offered { entry, term: self.offer.term }
    }
}

impl Replica {
    /// The leader's answer to the first fetch.
    pub(in crate::replica) fn hear_of_files(
        &mut self,
        from: NodeId,
        index: u64,
        out: &mut ReplicaContext,
    ) {
        if let Some(incoming) = self.incoming.as_deref_mut()
            && matches!(incoming.step, Step::Fetching { .. })
            && (from.0, index) == (incoming.offer.from, incoming.index())
        {
            incoming.step = Step::Copying;
            out.effects.push(Effect::CopyFiles { partition: self.partition });
        }
    }

    pub fn files_wanted(&self, out: &ReplicaContext) -> Option<FilesWanted> {
        let incoming = self.incoming.as_deref().filter(|it| matches!(it.step, Step::Copying))?;
        let voters = &incoming.offer.get_snapshot().get_metadata().get_conf_state().voters;
        let (voters, leader) = (voters.iter().copied().map(NodeId), NodeId(incoming.offer.from));
        let is_source = |&it: &NodeId| it != leader && it != out.me && out.is_alive(it);
        let (followers, purpose) =
            (voters.clone().filter(is_source).collect(), purpose(out.me, voters, out));
        Some(FilesWanted { offered: incoming.offered(), leader, followers, purpose })
    }

    pub fn receive_files(&mut self, files: Box<CopiedFiles>) {
        let Some(incoming) = self.incoming.as_deref_mut() else { return };
        if matches!(incoming.step, Step::Copying)
            && incoming.offered().is_met_by(files.state.applied)
        {
            incoming.step = Step::Copied(files);
        }
    }

    /// Returns the next step of an offer that is still needed.
    pub(super) fn adopt_files(
        &mut self,
        offer: &mut raft::eraftpb::Message,
        files: Box<CopiedFiles>,
        out: &mut ReplicaContext,
    ) -> Step {
        let mut made_over = offer.clone();
        made_over.set_snapshot(describe_snapshot(files.state.applied, &files.state.members));
        if !self.needs(&made_over) {
            return Step::Copying;
        }
        (*offer, self.store_busy) = (made_over, true);
        out.run(Work::Adopt(self.partition, files));
        Step::Switching
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_meet_an_offer_only_at_an_entry_that_its_leader_surely_has() {
        let offered = Offered { entry: Position { term: 3, index: 10 }, term: 5 };
        let is_met = |(term, index)| offered.is_met_by(Position { term, index });
        assert_eq!([(3, 10), (5, 11), (5, 99)].map(is_met), [true; 3]);
        assert_eq!([(3, 9), (3, 11), (4, 11), (6, 11), (5, 9)].map(is_met), [false; 5]);
    }
}
