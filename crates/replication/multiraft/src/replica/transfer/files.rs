//! A snapshot that comes as a store's own files. The shell copies them, from any replica (`cluster/src/files.rs`).
//!
//! They hold their sender's rows and [`State`] after some batch, as its disk might after a crash. That is seldom
//! the entry that the leader has offered. So the follower makes the offer over to the entry that it has got.
//!
//! FILES-1. That must be the offered entry, or a later one of the offering leader's own term. Then it is committed,
//!          the leader has it, and has kept the log that follows it. A later entry of an earlier term may have been
//!          committed by the leader's successor.
//! FILES-2. The state is read from the files themselves, and never from what their sender says.
//! FILES-3. A replica that lacks the files of an entry (LOAD-3) has its log, and is offered nothing. Any later state
//!          will do once that log has the same entry, and has it committed.
//! FILES-4. Such a voter has not caught up. Nor has one that may turn out so: it has yet to apply an entry that
//!          loads files, and took that while it was catching up, or started without those files.

use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};
use rookery_storage::{self as storage, Bundle, Owner, Staged, StoreFile};
use serde::{Deserialize, Serialize};

use super::{FETCH_RETRY, Incoming, Step, purpose};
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
    /// `None` for FILES-3.
    term: Option<u64>,
}

impl Offered {
    /// FILES-1.
    pub fn is_met_by(self, applied: Position) -> bool {
        let is_of_term = self.term.is_none_or(|term| applied.term == term);
        applied == self.entry || is_of_term && applied.index > self.entry.index
    }

    /// Whether its taker has no other way to its rows, since no leader offers it any (FILES-3).
    pub fn needs_files(self) -> bool {
        self.term.is_none()
    }
}

#[derive(Clone, Debug)]
pub struct FilesWanted {
    pub offered: Offered,
    /// The other voters that are alive, with the leader last.
    pub senders: Vec<NodeId>,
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

/// An entry that cannot be applied, since its files are not here.
pub(in crate::replica) struct Lack {
    entry: Position,
    files: Option<Box<CopiedFiles>>,
    asked_at: Option<Moment>,
}

impl Incoming {
    fn offered(&self) -> Offered {
        let snapshot = self.offer.get_snapshot().get_metadata();
        let entry = Position { term: snapshot.term, index: snapshot.index };
        Offered { entry, term: Some(self.offer.term) }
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
        let (offered, voters) = match (self.incoming.as_deref(), self.lack.as_deref()) {
            (Some(it @ Incoming { step: Step::Copying, .. }), _) => {
                let voters = &it.offer.get_snapshot().get_metadata().get_conf_state().voters;
                (it.offered(), Vec::from_iter(voters.iter().copied().map(NodeId)))
            }
            (None, Some(Lack { entry, files: None, .. })) if !self.store_busy => {
                (Offered { entry: *entry, term: None }, self.members().voters.clone())
            }
            _ => return None,
        };
        let (purpose, leader) =
            (purpose(out.me, voters.iter().copied(), out), NodeId(self.raft.raft.leader_id));
        let followers = voters.into_iter().filter(|&it| it != leader);
        let senders = followers.chain([leader]).filter(|&it| it != out.me && out.is_alive(it));
        Some(FilesWanted { offered, senders: senders.collect(), purpose })
    }

    pub fn receive_files(&mut self, files: Box<CopiedFiles>) {
        match (self.incoming.as_deref_mut(), self.lack.as_deref_mut()) {
            (Some(it @ Incoming { step: Step::Copying, .. }), _)
                if it.offered().is_met_by(files.state.applied) =>
            {
                it.step = Step::Copied(files)
            }
            (None, Some(lack)) if files.state.applied >= lack.entry => lack.files = Some(files),
            _ => {}
        }
    }

    /// LOAD-3.
    pub fn note_lack(&mut self, entry: Position) {
        tracing::info!(partition = %self.partition, "a replica lacks the files of an entry, and copies another's");
        self.lack = Some(Box::new(Lack { entry, files: None, asked_at: None }));
    }

    /// FILES-4.
    pub fn lacks_rows(&self) -> bool {
        self.lack.is_some() || self.doubted_load.is_some()
    }

    /// FILES-3. A snapshot would make up for it too, and goes first.
    pub(in crate::replica) fn advance_lack(&mut self, out: &mut ReplicaContext) {
        self.lack.take_if(|it| self.state.applied >= it.entry);
        let (applied, record) = (self.state.applied, &self.raft.store().record);
        self.doubted_load
            .take_if(|it| applied.index >= it.index || record.position(it.index) != Some(*it));
        let is_free = !self.store_busy && self.incoming.is_none();
        let (Some(lack), record) = (&mut self.lack, &self.raft.store().record) else { return };
        let files = lack.files.take_if(|it| is_free && it.state.applied.index <= record.digested);
        let is_in_log = |at: Position| record.position(at.index) == Some(at);
        if let Some(files) = files.filter(|it| is_in_log(it.state.applied)) {
            self.store_busy = true;
            out.run(Work::Adopt(self.partition, files));
        }
    }

    /// Returns whether it lacks any.
    pub(in crate::replica) fn tick_lack(&mut self, out: &mut ReplicaContext) -> bool {
        if !self.lacks_rows() {
            return false;
        }
        // Only a leader has the entry applied, here and at the replica that is to send the files.
        self.wake_others(out);
        if let Some(lack) = &mut self.lack
            && lack.asked_at.is_none_or(|at| out.now - at >= FETCH_RETRY)
        {
            lack.asked_at = Some(out.now);
            out.effects.push(Effect::CopyFiles { partition: self.partition });
        }
        true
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
        let offered = Offered { entry: Position { term: 3, index: 10 }, term: Some(5) };
        let is_met = |(term, index)| offered.is_met_by(Position { term, index });
        assert_eq!([(3, 10), (5, 11), (5, 99)].map(is_met), [true; 3]);
        assert_eq!([(3, 9), (3, 11), (4, 11), (6, 11), (5, 9)].map(is_met), [false; 5]);
    }
}
