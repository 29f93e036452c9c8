//! Disk space for the rows that a tenant's statements hold at this leader.

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv as kv;
use rookery_layout::Account;
use rookery_runtime::SharedEnv;
use rookery_storage::SpillBlock;

use crate::Leader;
use crate::reading::read::disk_error;

/// A tenant may spill as much as its size, and this much however small it is.
const SPILLED_BYTES_MIN: u64 = 2 << 30;

struct Block(SpillBlock, SharedEnv);

impl Leader {
    pub fn spill(
        &self,
        account: Account,
        bytes: Vec<u8>,
    ) -> impl Future<Output = kv::Result<Arc<dyn kv::Spilled>>> + use<> {
        let (space, store, env) = (self.spill_space.clone(), self.store.clone(), self.env.clone());
        let bytes_max = account.quota.size_bytes.max(SPILLED_BYTES_MIN);
        let written = self.env.offload(move || space.write(&*store, &bytes, bytes_max));
        async move { Ok(Arc::new(Block(written.await.map_err(disk_error)?, env)) as _) }
    }
}

impl kv::Spilled for Block {
    fn read(&self) -> BoxFuture<'_, kv::Result<Vec<u8>>> {
        Box::pin(async move {
            let block = self.0.clone();
            self.1.offload(move || block.read()).await.map_err(disk_error)
        })
    }
}
