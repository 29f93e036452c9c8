//! The highest value that has been reported of each of a tenant's counters, kept at its home.
//!
//! What the counters are computed from can fall. Moves are counted in the directory, whose mirror
//! may be behind on the node that is asked. Transactions are counted by each partition, and one that
//! is merged away may count more after the home has taken its tally over. So every report passes
//! through here, and none is lower than an earlier one, whatever happened in between.

use std::sync::Arc;

use rookery_kv::{self as kv, IndexId};
use serde::{Deserialize, Serialize};

use crate::{Leader, Tally};

const REPORTED: IndexId = IndexId(9);
const MOVES_KEY: &[u8] = b"";
const TALLY_KEY: &[u8] = b"tally";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub moves_done: u64,
    pub tally: Tally,
}

impl Leader {
    /// Returns the counters to report: each is as `known`, unless a higher one was reported before.
    pub async fn raise_counters(self: &Arc<Self>, known: Counters) -> kv::Result<Counters> {
        let mut transaction = self.begin(None)?;
        let moves_done = transaction.lock_record(REPORTED, MOVES_KEY).await?.unwrap_or(0);
        let tally: Tally = transaction.lock_record(REPORTED, TALLY_KEY).await?.unwrap_or_default();
        let highest = Counters {
            moves_done: known.moves_done.max(moves_done),
            tally: known.tally.max(tally),
        };
        if highest.moves_done > moves_done {
            transaction.put_record(REPORTED, MOVES_KEY, &highest.moves_done);
        }
        if highest.tally != tally {
            transaction.put_record(REPORTED, TALLY_KEY, &highest.tally);
        }
        transaction.commit(None).await.map(|()| highest)
    }
}
