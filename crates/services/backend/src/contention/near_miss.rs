//! Whether two transactions that both ended could have deadlocked, had they been timed otherwise.
//!
//! They could if each asks for a lock that the other took earlier, and nothing before that keeps them
//! apart. Left out are the deadlocks that are ended or avoided in other ways: those in which a plain
//! query waits, which overtakes, and those among the update locks of one index, which is then a hazard.
//! So are those among writes alone, which PostgreSQL has too.

use std::ops::RangeInclusive;

use super::accesses::Lock;

/// More are not looked at, since every other transaction of the tenant is waiting for the model.
const CONFLICTS_MAX: usize = 64;

/// The statements that each must run while the other is outside its own. Each list is sorted by index.
pub(super) fn find(ours: &[Lock], theirs: &[Lock]) -> Option<[RangeInclusive<usize>; 2]> {
    let conflicts = ours.iter().flat_map(|our| {
        let first = theirs.partition_point(|their| their.index < our.index);
        let near = theirs[first..].iter().take_while(|their| their.index == our.index);
        near.filter(|their| our.waits_for(their) || their.waits_for(our))
            .map(move |their| (our, their))
    });
    let conflicts = Vec::from_iter(conflicts.take(CONFLICTS_MAX));
    let are_kept_apart = |our_wait: &Lock, their_wait: &Lock| {
        conflicts.iter().any(|(our, their)| {
            our.place < our_wait.place
                && their.place < their_wait.place
                && our.waits_for(their)
                && their.waits_for(our)
        })
    };
    for &(our_wait, their_held) in conflicts.iter().filter(|(our, their)| our.waits_for(their)) {
        for &(our_held, their_wait) in conflicts.iter().filter(|(our, their)| their.waits_for(our))
        {
            let all = [our_held, our_wait, their_held, their_wait];
            if our_held.place < our_wait.place
                && their_held.place < their_wait.place
                && all.iter().any(|lock| lock.is_plain_read)
                && !all.iter().all(|lock| lock.is_upgraded() && lock.index == our_held.index)
                && !are_kept_apart(our_wait, their_wait)
            {
                return Some([
                    our_held.statement..=our_wait.statement,
                    their_held.statement..=their_wait.statement,
                ]);
            }
        }
    }
    None
}

impl Lock {
    /// Whether it would wait for `held`, with no way around.
    fn waits_for(&self, held: &Lock) -> bool {
        let both_update =
            self.is_changed && held.is_changed || self.is_added_to && held.is_added_to;
        (both_update || !self.is_plain_read && self.access.conflicts_with(held.access))
            && self.keys.overlaps(&held.keys)
    }
}
