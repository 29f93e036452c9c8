//! The most moves that anybody has been told that this partition's tenant has had.
//!
//! The directory counts them. The home remembers this much, so that the count does not fall when it
//! is asked of a node that cannot reach the directory, and whose mirror is behind.

use std::sync::Arc;

use rookery_kv::{self as kv, IndexId};

use crate::Leader;

const MOVES_TOLD: IndexId = IndexId(9);

impl Leader {
    /// Returns the count to tell, which is `known` unless a higher one was told before.
    pub async fn tell_moves(self: &Arc<Self>, known: u64) -> kv::Result<u64> {
        let mut transaction = self.begin(None)?;
        let told = transaction.lock_record(MOVES_TOLD, &[]).await?.unwrap_or(0);
        if known > told {
            transaction.put_record(MOVES_TOLD, &[], &known);
        }
        transaction.commit(None).await.map(|()| known.max(told))
    }
}
