//! The runs of a node, and what shows whether its disk is the one that the last of them left.
//!
//! A disk is *current* if it holds all that its node has ever promised. A run knows that if it made the
//! disk, if it was given proof at its start, or once it has caught up. The reasons for these rules are in
//! `journal/going-on-by-proof.md`.
//!
//! RUN-1. Runs are numbered upward, and a run speaks only once its number is on its disk.
//! RUN-2. A node heeds only the highest run that it knows of each peer. It reports to a run without proof
//!        only once its own disk has the number, and passes on with each report the runs of the other members.
//! RUN-3. A run that is refused takes a higher number, and is from then on like one that has just
//!        started without proof. So two processes of one node never count at the same time.
//! RUN-4. Every write to the log carries a [`Stamp`]. Its [`Mark`] advances only while the disk is current.
//! RUN-5. The machine keeps the latest stamp off the volume. A disk that agrees with it is current.
//! RUN-6. A disk is old if its mark is behind that one, or behind one that a peer has heard.
//! RUN-7. A run without proof begins a new *epoch*: its number is beyond any that runs with proof can reach
//!        from the same disk. So a proof is stale once a peer knows of a later epoch, and RUN-2 refuses it.
//!
//! For example, a node stops in run 5, and starts on another machine, on a copy of its disk, as run 65,536. The
//! first machine still has its proof. However often the node is started there, as run 6, 7 or 8, it is refused.

use std::collections::BTreeMap;

use rookery_runtime::{NodeId, format};
use rookery_storage::{GroupId, Log, LogWrite};
use serde::{Deserialize, Serialize};

use crate::DiskOrigin;
use crate::messaging::peers::Incarnation;
use crate::recovery::survey::STAMP;

/// Far more than a node has peers. Beyond it, disks that have long been silent make room.
const SIGHTINGS_MAX: usize = 1 << 12;

/// RUN-7. A disk that has used these up starts once without its proof.
const RUNS_PER_EPOCH: u64 = 1 << 16;

/// The number of a run that follows run `number` without proof (RUN-7).
pub(crate) fn next_epoch(number: u64) -> u64 {
    (number | (RUNS_PER_EPOCH - 1)).saturating_add(1)
}

/// Two runs that start from copies of one disk have the same number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Run {
    pub number: u64,
    pub incarnation: Incarnation,
}

/// A write to the log, of a run whose disk was current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub run: Run,
    pub write: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub(crate) run: Run,
    pub(crate) is_current: bool,
    pub(crate) mark: Mark,
    /// The mark before. A process may be killed between a write and keeping its stamp.
    previous: Mark,
}

impl Stamp {
    /// Of the last write to `log`.
    pub fn read(log: &dyn Log) -> Stamp {
        let record = log.record(GroupId(STAMP.0));
        record.and_then(|bytes| format::decode(&bytes).ok()).unwrap_or_default()
    }

    /// What a disk with this stamp is, if the one that its machine has `kept` tells (RUN-5, RUN-6).
    pub fn judge(self, kept: Stamp) -> Option<DiskOrigin> {
        let agrees = [self.mark, self.previous].contains(&kept.mark);
        let stays_in_epoch = self.run.number < next_epoch(kept.run.number) - 1; // RUN-7
        if self.is_current && kept.is_current && agrees && stays_in_epoch {
            return Some(DiskOrigin::Proved);
        }
        (self.mark < kept.mark).then_some(DiskOrigin::Copy)
    }

    /// What a machine is to keep after a write with this stamp. A run on a disk that is not current
    /// may promise things too, so it voids the proof, but it leaves the mark that shows the disk old.
    pub fn keep_after(self, kept: Stamp) -> Stamp {
        if self.is_current { self } else { Stamp { mark: self.mark.max(kept.mark), ..self } }
    }

    pub fn is_of_same_run(self, other: Stamp) -> bool {
        self.run == other.run
    }

    /// The same mark, which proves nothing.
    pub fn voided(self) -> Stamp {
        Stamp { is_current: false, ..self }
    }

    /// RUN-4.
    pub(crate) fn advance(&mut self, write: u64) {
        if self.is_current {
            (self.previous, self.mark) = (self.mark, Mark { run: self.run, write });
        }
    }

    pub(crate) fn write(&self) -> LogWrite {
        LogWrite::Record { group: GroupId(STAMP.0), record: format::encode(self) }
    }
}

/// The highest run of a node that is known, and how far its disks are known to have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KnownRun {
    pub run: Run,
    /// Of that run's latest mark, or zero.
    pub write: u64,
    /// The latest mark of any other run.
    pub earlier: Mark,
}

impl KnownRun {
    pub fn of(run: Run) -> KnownRun {
        KnownRun { run, ..KnownRun::default() }
    }

    pub fn mark(&self) -> Mark {
        let own = (self.write > 0).then_some(Mark { run: self.run, write: self.write });
        own.unwrap_or_default().max(self.earlier)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KnownRuns(BTreeMap<NodeId, KnownRun>);

impl KnownRuns {
    pub fn get(&self, node: NodeId) -> Option<KnownRun> {
        self.0.get(&node).copied()
    }

    /// Returns whether the sighting is of a higher run than was known.
    pub fn merge(&mut self, node: NodeId, seen: KnownRun) -> bool {
        let Some(known) = self.0.get_mut(&node) else {
            self.0.insert(node, seen);
            return true;
        };
        let is_higher = seen.run.number > known.run.number;
        if is_higher {
            *known = KnownRun { earlier: seen.earlier.max(known.mark()), ..seen };
        } else if seen.run == known.run {
            known.write = known.write.max(seen.write);
            known.earlier = known.earlier.max(seen.earlier);
        } else {
            known.earlier = known.earlier.max(seen.mark());
        }
        is_higher
    }

    pub fn trim(&mut self, is_needed: impl Fn(NodeId) -> bool) {
        if self.0.len() > SIGHTINGS_MAX {
            self.0.retain(|&node, _| is_needed(node));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stamps of the first three writes of a run on a disk that has `found`.
    fn run_on(found: Stamp, incarnation: u64, is_current: bool) -> [Stamp; 3] {
        let run = Run { number: found.run.number + 1, incarnation: Incarnation(incarnation) };
        let mut stamp = Stamp { run, is_current, ..found };
        [1, 2, 3].map(|write| {
            stamp.advance(write);
            stamp
        })
    }

    #[test]
    fn only_the_disk_that_the_last_run_left_agrees_with_what_its_machine_kept() {
        let (proved, old) = (Some(DiskOrigin::Proved), Some(DiskOrigin::Copy));
        let [first, second, third] = run_on(Stamp::default(), 1, true);
        assert_eq!([first, second, third].map(|disk| disk.judge(second)), [old, proved, proved]);
        assert_eq!(third.judge(first), None, "it has run on another machine since");

        // However much is written to an old disk, it stays old, and the sound one has lost its proof.
        let [.., on_old_disk] = run_on(first, 2, false);
        let kept = on_old_disk.keep_after(third);
        assert_eq!([on_old_disk, third].map(|disk| disk.judge(kept)), [old, None]);

        let [caught_up, ..] = run_on(on_old_disk, 3, true);
        let kept = caught_up.keep_after(kept);
        assert_eq!([caught_up, third].map(|disk| disk.judge(kept)), [proved, old]);
    }

    #[test]
    fn a_proof_holds_only_within_its_epoch() {
        let [.., left] = run_on(Stamp::default(), 1, true);
        let numbered = |number| Stamp { run: Run { number, ..left.run }, ..left };
        let last = numbered(RUNS_PER_EPOCH - 1);
        assert_eq!(last.judge(last), None);

        let [caught_up_elsewhere, ..] = run_on(last, 2, true);
        assert_eq!(caught_up_elsewhere.previous, left.mark);
        assert_eq!(caught_up_elsewhere.judge(left), None);
    }
}
