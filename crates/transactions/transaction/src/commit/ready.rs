//! The point between the part of a commit that can be given up, and the part that cannot.
//!
//! A commit is proposed, prepared or forwarded only for a [`ReadyCommit`], which each of those consumes.

use rookery_kv as kv;
use rookery_multiraft::{Tally, Timestamp};

use crate::{AnchorGuard, CommitRecord, Leader};

/// Its transaction has all its locks, is inside the gate, and has its timestamp (TIME-1).
/// Snapshots wait for it, so it is to be committed at once, or else rolled back.
#[must_use]
pub struct ReadyCommit {
    /// `None` for one that needs no other partition. That gets its timestamp as it is proposed.
    pub(crate) timestamp: Option<Timestamp>,
    pub(crate) tally: Tally,
    pub(crate) receipt: Option<CommitRecord>,
}

impl ReadyCommit {
    /// At the `anchor` of a transaction that has certified. It has a `gate` unless it has locked nothing to
    /// write, and has `heard` the greatest of the clocks of its partitions if it has several.
    pub async fn at_anchor(
        anchor: &Leader,
        gate: Option<&AnchorGuard>,
        heard: Option<Timestamp>,
        tally: Tally,
        receipt: Option<CommitRecord>,
    ) -> kv::Result<ReadyCommit> {
        if let Some(gate) = gate {
            gate.pass_gate().await?;
        }
        Ok(ReadyCommit { timestamp: heard.map(|it| anchor.next_timestamp(it)), tally, receipt })
    }

    /// For a participant or a stand-in, on the word of the node that has made the commit ready.
    pub fn received(
        timestamp: Option<Timestamp>,
        tally: Tally,
        receipt: Option<CommitRecord>,
    ) -> ReadyCommit {
        ReadyCommit { timestamp, tally, receipt }
    }

    pub fn timestamp(&self) -> Option<Timestamp> {
        self.timestamp
    }

    pub fn tally(&self) -> Tally {
        self.tally
    }
}
