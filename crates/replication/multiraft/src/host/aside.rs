//! Keeping what may be the last copy of some commits.
//!
//! When an operator has had a partition go on without proof, its terms leap (`rejoin`, P11). A replica
//! that took no part in that may hold commits which the others lack.
//!
//! ASIDE-1. Such a replica is copied to a file before any of it is erased or overwritten.
//! ASIDE-2. It takes no part while it is being copied, or waits for room to be, and nothing erases it meanwhile.
//! ASIDE-3. The file stays until a person removes it, or its database is purged.
//! ASIDE-4. That holds too if the partition has since been merged away. So such a replica is ended with
//!     the last list of members, which shows a leap (P14).
//! ASIDE-5. A list that shows none proves nothing if it comes from a node that was given up as well. So a
//!     replica that may have been waits while any node is silent, and assumes a leap if no witness is left.
//! ASIDE-6. A peer's tombstone ends no replica, and is no report to one that recalls: that peer may have obeyed
//!     forgotten nodes. The layer above asks the directory, and ends this replica or clears that tombstone.

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};

use super::Host;
use super::slots::{Input, Slot};
use crate::job::Work;
use crate::record::Standing;
use crate::recovery::quarantines::Quarantine;
use crate::recovery::rejoin::TERM_JUMP;
use crate::replica::Replica;
use crate::{Members, Position};

const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// How a replica ends whose partition no database has.
#[derive(Clone, Debug)]
pub enum Disposal {
    /// Its database was purged.
    Erase,
    /// It was merged away, last with these members, or with ones that are not known (ASIDE-4).
    Retire(Box<Members>),
    /// Nothing accounts for it.
    SetAside,
}

pub(super) enum Aside {
    Copying {
        /// The list or the drop to act on afterwards. Messages are sent again, and so are not kept.
        then: Option<Box<Input>>,
        /// After an attempt that failed, when to make the next, unless that is running.
        retry_at: Option<Moment>,
        has_failed: bool,
    },
    /// The copy holds the log up to its entries of this term.
    Copied { term: u64 },
}

impl Host {
    /// Returns whether the replica has been set aside, and begins that if not.
    pub(super) fn set_aside(&mut self, partition: PartitionId, next: Option<Input>) -> bool {
        let last = self.slots[&partition].record().last();
        match self.asides.get_mut(&partition) {
            Some(Aside::Copied { term }) if *term == last.term => return true,
            Some(Aside::Copying { then, .. }) => {
                if next.is_some() && !matches!(then.as_deref(), Some(Input::Drop(_))) {
                    *then = next.map(Box::new);
                }
            }
            _ => {
                self.with(partition, Replica::step_down);
                let then = next.map(Box::new);
                let aside = Aside::Copying { then, retry_at: None, has_failed: false };
                self.asides.insert(partition, aside);
                self.start_copy(partition);
            }
        }
        false
    }

    fn start_copy(&mut self, partition: PartitionId) {
        let record = Box::new(self.slots[&partition].record().clone());
        self.out.run(Work::SetAside(partition, record));
    }

    pub(super) fn is_being_set_aside(&self, partition: PartitionId) -> bool {
        matches!(self.asides.get(&partition), Some(Aside::Copying { .. }))
    }

    /// Whether a replica is to be set aside before it gives way to a list that was `made_at`.
    pub(super) fn must_be_set_aside(&self, partition: PartitionId, made_at: Position) -> bool {
        let record = self.slots.get(&partition).map(|slot| slot.record());
        self.is_being_set_aside(partition)
            || record
                .is_some_and(|it| it.standing == Standing::Member && it.may_hold_more_than(made_at))
    }

    /// ASIDE-4. The tombstone keeps the later list, for the next replica that returns.
    pub(super) fn drop_replica(&mut self, partition: PartitionId, disposal: Disposal) {
        let own = self.slots.get(&partition).map(|slot| slot.record().members.made_at());
        let mut lists = Vec::from_iter(self.last_members(partition));
        if let Disposal::Retire(last) = &disposal {
            lists.push(Members::clone(last));
        }
        let later = lists.into_iter().max_by_key(Members::made_at);
        let later = later.filter(|it| Some(it.made_at()) > own);
        let made_at = later.as_ref().map(Members::made_at).unwrap_or_default();
        let is_kept = match disposal {
            // It waits only for a copy that is being written.
            Disposal::Erase => {
                matches!(self.asides.get(&partition), Some(Aside::Copying { retry_at: None, .. }))
            }
            Disposal::Retire(_) => self.must_be_set_aside(partition, made_at),
            Disposal::SetAside => self.members(partition).is_some(),
        };
        if !is_kept || self.set_aside(partition, Some(Input::Drop(disposal))) {
            self.asides.remove(&partition);
            self.close(partition, Standing::Dropped, later);
        }
    }

    pub fn is_dropped(&self, partition: PartitionId) -> bool {
        self.slots.get(&partition).is_some_and(|it| it.record().standing == Standing::Dropped)
    }

    /// Grows whenever a peer shows a tombstone of a partition that this node holds or recalls (ASIDE-6).
    pub fn tombstones_heard(&self) -> u64 {
        self.tombstones_heard
    }

    pub(super) fn hear_of_drop(&mut self, partition: PartitionId) {
        let is_news = self.members(partition).is_some() || self.rejoin.is_open(partition);
        self.tombstones_heard += u64::from(is_news);
    }

    /// ASIDE-6. The node is then like one whose replica was rebuilt (P12), and gets another only by recalling.
    pub(super) fn clear_tombstone(&mut self, partition: PartitionId) {
        if self.is_dropped(partition) && matches!(self.slots[&partition], Slot::Dormant(_)) {
            tracing::warn!(%partition, "a partition that was dropped here is in use after all");
            self.close(partition, Standing::Removed, Some(Members::default()));
            self.cleared.insert(partition);
            self.rejoin.inventories.extend(self.out.peers.alive());
            self.due.rejoin = self.out.now;
        }
    }

    /// The latest list that this node has or has been told, even of a partition that it holds no longer.
    pub fn last_members(&self, partition: PartitionId) -> Option<Members> {
        let slot = self.slots.get(&partition);
        let own = slot.map(|it| &it.record().members);
        let owed = slot.and_then(|it| it.debt()).map(|debt| &debt.members);
        let heard = [self.rejoin.list(partition), self.later_lists.get(&partition)];
        let lists = [own, owed].into_iter().chain(heard).flatten();
        lists.filter(|it| it.since > 0).max_by_key(|it| it.made_at()).cloned()
    }

    /// Whether the others may have gone on without the list that is known here (ASIDE-4).
    pub fn may_have_been_given_up(&self, partition: PartitionId) -> bool {
        let is_held = self.members(partition).is_some();
        is_held && self.rejoin.is_open(partition) || self.may_have_been_forgotten(partition)
    }

    fn may_have_been_forgotten(&self, partition: PartitionId) -> bool {
        let list = self.members(partition).or(self.rejoin.list(partition));
        list.is_some_and(|it| it.all().any(|member| self.was_ever_forgotten(member)))
    }

    /// A bar that has been lifted no longer says what it was for.
    pub fn was_ever_forgotten(&self, node: NodeId) -> bool {
        self.out.quarantines.has_ever_been_on(node)
            && self.out.quarantines.on(node) != Some(Quarantine::Replaced)
    }

    /// ASIDE-5. The list to retire a partition with, given those that `other` nodes know. `None` if it must wait.
    pub fn judge_drop(
        &self,
        partition: PartitionId,
        others: &[(NodeId, Members)],
        is_any_silent: bool,
    ) -> Option<Members> {
        let own = self.last_members(partition).unwrap_or_default();
        let lists = others.iter().map(|(_, list)| list).chain([&own]);
        let last = lists.max_by_key(|it| it.made_at()).unwrap_or(&own).clone();
        if self.members(partition).is_none() || self.must_be_set_aside(partition, last.made_at()) {
            return Some(last);
        }
        // No voter goes on from a list without the others, unless they were barred.
        let is_witness =
            |node| last.voters.contains(&node) && !self.out.quarantines.has_ever_been_on(node);
        let has_witness = others.iter().any(|&(node, _)| is_witness(node));
        if is_any_silent && (!has_witness || self.may_have_been_forgotten(partition)) {
            return None;
        }
        let has_answered = |node| node == self.out.me || others.iter().any(|it| it.0 == node);
        let is_known = has_witness || last.voters.iter().copied().all(has_answered);
        if is_known || !self.was_ever_forgotten(self.out.me) {
            return Some(last);
        }
        let term = self.slots[&partition].record().term.max(last.since_term);
        Some(Members { since_term: term + TERM_JUMP, ..last })
    }

    pub(super) fn was_set_aside(&mut self, partition: PartitionId, term: u64) {
        let before = self.asides.insert(partition, Aside::Copied { term });
        if let Some(Aside::Copying { then: Some(input), .. }) = before {
            self.deliver(partition, *input);
        }
    }

    pub(super) fn was_not_set_aside(&mut self, partition: PartitionId, error: &str) {
        if let Some(Aside::Copying { retry_at, has_failed, .. }) = self.asides.get_mut(&partition) {
            *retry_at = Some(self.out.now + RETRY_PAUSE);
            if !std::mem::replace(has_failed, true) {
                tracing::warn!(%partition, error, "a replica cannot be set aside yet, and stays as it is");
            }
        }
    }

    pub(super) fn retry_asides(&mut self) {
        let now = self.out.now;
        let due = self.asides.iter_mut().filter_map(|(&partition, aside)| match aside {
            Aside::Copying { retry_at, .. } => retry_at.take_if(|at| *at <= now).map(|_| partition),
            Aside::Copied { .. } => None,
        });
        Vec::from_iter(due).into_iter().for_each(|partition| self.start_copy(partition));
    }

    pub(super) fn count_waiting_for_room(&self) -> usize {
        let waits = |aside: &&Aside| matches!(aside, Aside::Copying { has_failed: true, .. });
        self.asides.values().filter(waits).count()
    }
}

#[cfg(test)]
mod tests {
    use rookery_storage::{MemoryLog, MemoryStore, Room};

    use super::*;
    use crate::record::Record;
    use crate::recovery::quarantines::Quarantines;
    use crate::{DiskOrigin, Effect, Event, StartupScan};

    const PARTITION: PartitionId = PartitionId(7);
    const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    /// A node that is back with a replica whose last entry is of term 2.
    struct Returner {
        host: Host,
        store: MemoryStore,
    }

    impl Returner {
        fn new() -> Returner {
            Returner::among_forgotten(&[])
        }

        /// Those nodes have all come back.
        fn among_forgotten(nodes: &[NodeId]) -> Returner {
            let record = Record::at(Position { term: 2, index: 9 }, list(1, 1));
            let mut quarantines = Quarantines::default();
            nodes.iter().for_each(|&it| {
                _ = quarantines.merge(&quarantines.against(it, Quarantine::Forgotten), it)
            });
            let survey = StartupScan {
                records: vec![(PARTITION, record)],
                quarantines,
                ..StartupScan::default()
            };
            let host = Host::new(VOTERS[0], DiskOrigin::LastUsed, survey, 0, Moment::default());
            Returner { host, store: MemoryStore::new(rookery_kv::cells::merge) }
        }

        fn tell(&mut self, after: Duration, event: Event) {
            let (now, mut events) = (self.host.out.now + after, vec![event]);
            while let Some(event) = events.pop() {
                self.host.step(now, event);
                for effect in self.host.flush() {
                    let Effect::Run(job) = effect else { continue };
                    events.push(Event::Done(job.run(&MemoryLog::default(), &self.store).unwrap()));
                }
            }
        }

        fn destroy(&mut self, last: Members) {
            self.dispose(Disposal::Retire(last.into()));
        }

        fn dispose(&mut self, disposal: Disposal) {
            self.tell(Duration::ZERO, Event::Dispose { partition: PARTITION, disposal });
        }

        /// The files that were set aside, and whether the replica is still there.
        fn state(&self) -> (usize, bool) {
            (self.store.files_set_aside().len(), self.host.members(PARTITION).is_some())
        }
    }

    fn list(since_term: u64, since: u64) -> Members {
        Members { voters: VOTERS.into(), since, since_term, ..Members::default() }
    }

    #[test]
    fn a_replica_of_a_dropped_partition_is_set_aside_if_the_others_had_gone_on_without_it() {
        for (last, files) in
            [(list(2 + TERM_JUMP, 8), 1), (list(3, 20), 0), (Members::default(), 0)]
        {
            let mut returner = Returner::new();
            returner.destroy(last.clone());
            assert_eq!(returner.state(), (files, false));
            let told = returner.host.last_members(PARTITION).unwrap();
            assert!(told.made_at() >= last.made_at());
        }
    }

    #[test]
    fn a_replica_that_there_is_no_room_to_set_aside_waits_for_it_and_is_not_erased_meanwhile() {
        let mut returner = Returner::new();
        let room = |spare_bytes| Room {
            spare_bytes,
            reserve_bytes: 1 << 20,
            is_exhausted: false,
            compaction_bytes: 0,
        };
        let tick = || Event::Tick { linked: Vec::new() };
        returner.store.set_room(room(0));
        let members = Members { voters: VOTERS[1..].into(), ..list(2 + TERM_JUMP, 8) }.into();
        returner.tell(Duration::ZERO, Event::Members { partition: PARTITION, members });
        returner.destroy(Members::default());
        returner.tell(RETRY_PAUSE, tick());
        assert_eq!((returner.state(), returner.host.status().waiting_for_room), ((0, true), 1));

        returner.store.set_room(room(1 << 20));
        returner.tell(RETRY_PAUSE, tick());
        assert_eq!(returner.state(), (1, false));
        assert!(returner.host.status().caught_up);
    }

    #[test]
    fn a_replica_of_a_dropped_partition_is_erased_without_a_file_only_on_the_word_of_a_witness() {
        let [me, second, third] = VOTERS;
        let (old, leapt) = (list(1, 1), list(2 + TERM_JUMP, 8));
        let (waits, erased, set_aside) = ((0, true), (0, false), (1, false));
        for (forgotten, answer, is_any_silent, outcome) in [
            (&[me, second][..], (second, &old), true, waits),
            (&[me, second], (second, &old), false, set_aside),
            (&[me, second], (third, &leapt), true, set_aside),
            (&[me, second], (third, &old), false, erased),
            (&[second], (third, &old), true, waits),
            (&[second], (third, &old), false, erased),
            (&[], (third, &old), true, erased),
            (&[], (NodeId(9), &old), true, waits),
        ] {
            let mut returner = Returner::among_forgotten(forgotten);
            let answers = [(answer.0, answer.1.clone())];
            if let Some(last) = returner.host.judge_drop(PARTITION, &answers, is_any_silent) {
                returner.destroy(last);
            }
            assert_eq!(returner.state(), outcome, "{forgotten:?} {answer:?} {is_any_silent}");
        }
    }

    #[test]
    fn a_replica_is_erased_by_a_purge_and_set_aside_if_nothing_accounts_for_it() {
        for (disposal, files) in [(Disposal::Erase, 0), (Disposal::SetAside, 1)] {
            let mut returner = Returner::among_forgotten(&VOTERS[..1]);
            returner.dispose(disposal);
            assert_eq!(returner.state(), (files, false));
            assert!(returner.host.status().caught_up);
        }
    }

    #[test]
    fn a_purge_does_not_wait_for_room_to_set_a_replica_aside() {
        let mut returner = Returner::new();
        returner.store.set_room(Room {
            spare_bytes: 0,
            reserve_bytes: 1,
            is_exhausted: false,
            compaction_bytes: 0,
        });
        returner.dispose(Disposal::SetAside);
        assert_eq!(returner.state(), (0, true));
        returner.dispose(Disposal::Erase);
        assert_eq!(returner.state(), (0, false));
        assert!(returner.host.status().caught_up);
    }
}
