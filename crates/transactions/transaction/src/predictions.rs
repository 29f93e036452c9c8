//! Where a tenant's home keeps what was learned of its transactions. The bytes are the backend's.

use std::sync::Arc;

use rookery_kv::{self as kv, IndexId};
use serde_bytes::ByteBuf;

use crate::Leader;
use crate::commit::outcome::decode;
use crate::reading::read::Reader;

impl Leader {
    /// No answer depends on them, so this takes no lock and does not confirm the leader.
    pub async fn predictions(&self) -> kv::Result<Option<ByteBuf>> {
        let view = self.view(&mut *self.lock()?);
        let row = Reader::committed(self, &view).get(IndexId::CONTENTION, &[]).await?;
        row.map(|row| decode(&row)).transpose()
    }

    /// Returns whether it has stored them. It does not if `former` has been replaced meanwhile.
    pub async fn store_predictions(
        self: &Arc<Self>,
        former: Option<ByteBuf>,
        predictions: ByteBuf,
    ) -> kv::Result<bool> {
        let mut transaction = self.begin(None)?;
        let present = transaction.lock_record::<ByteBuf>(IndexId::CONTENTION, &[]).await?;
        if present != former {
            return Ok(false);
        }
        transaction.put_record(IndexId::CONTENTION, &[], &predictions);
        transaction.commit(None).await.map(|()| true)
    }
}
