//! Whether two transactions that both ended could have deadlocked, had they been timed otherwise.
//!
//! They could if each asks for a lock that the other took earlier, and nothing before that keeps them
//! apart. Left out are the deadlocks that are ended or avoided in other ways: those in which a plain
//! query waits, which overtakes, and those among the update locks of one index, which is then a hazard.
//! So are those among writes alone, which PostgreSQL has too.

use std::ops::RangeInclusive;

use rookery_kv::KeyRange;

use super::accesses::Lock;

/// More are not looked at, since every other transaction of the tenant is waiting for the model.
const CONFLICTS_MAX: usize = 64;

/// Which of two transactions' keys in one index are taken to be the same.
#[derive(Clone, Copy)]
pub(super) enum Sharing {
    Actual,
    /// All of them, as if both had worked on one family.
    Supposed,
}

/// The statements that each must run while the other is outside its own. Each list is sorted by index.
pub(super) fn find(
    ours: &[Lock],
    theirs: &[Lock],
    sharing: Sharing,
) -> Option<[RangeInclusive<usize>; 2]> {
    // Most pairs of transactions have no such conflict, and few of their locks need be compared to see that.
    if conflicts(ours.iter().filter(|it| it.is_plain_read), theirs, sharing).next().is_none()
        && conflicts(theirs.iter().filter(|it| it.is_plain_read), ours, sharing).next().is_none()
    {
        return None;
    }
    let conflicts = Vec::from_iter(conflicts(ours.iter(), theirs, sharing).take(CONFLICTS_MAX));
    let are_kept_apart = |our_wait: &Lock, their_wait: &Lock| {
        conflicts.iter().any(|(our, their)| {
            our.place < our_wait.place && their.place < their_wait.place && our.excludes(their)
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

fn conflicts<'a>(
    ours: impl Iterator<Item = &'a Lock>,
    theirs: &'a [Lock],
    sharing: Sharing,
) -> impl Iterator<Item = (&'a Lock, &'a Lock)> {
    ours.flat_map(move |our| {
        let first = theirs.partition_point(|their| their.index < our.index);
        let near = theirs[first..].iter().take_while(|their| their.index == our.index);
        near.filter(|their| our.waits_for(their) || their.waits_for(our) || our.excludes(their))
            .filter(move |their| {
                matches!(sharing, Sharing::Supposed) || our.keys.overlaps(&their.keys)
            })
            .map(move |their| (our, their))
    })
}

/// These are for locks whose keys overlap.
impl Lock {
    /// Whether the later of the two would wait for the other, whichever that is.
    fn excludes(&self, other: &Lock) -> bool {
        self.waits_for(other) && other.waits_for(self) || self.guards_gaps() && other.guards_gaps()
    }

    /// Whether its update lock keeps out those who will add a row. That of a range always does.
    fn guards_gaps(&self) -> bool {
        self.is_added_to || self.is_changed && self.keys != KeyRange::only(&self.keys.start)
    }

    /// Whether it would wait for `held`, with no way around.
    fn waits_for(&self, held: &Lock) -> bool {
        let both_update =
            self.is_changed && held.is_changed || self.is_added_to && held.is_added_to;
        both_update || !self.is_plain_read && self.access.conflicts_with(held.access)
    }
}
