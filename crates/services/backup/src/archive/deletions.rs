//! Where a partition that is being restored keeps a large commit's deletes (READ-4).

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use rookery_commits::Deletions;
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_transaction::{Leader, Scratch, Write};

use super::replay::Share;
use crate::manifest::{Checksum, checksum};

/// It passes over the keys that are not its own, since the partition does so too.
pub(super) struct OwnDeletions<'a> {
    leader: &'a Arc<Leader>,
    share: Share<'a>,
    scratch: Option<Scratch>,
}

/// A long key is known by its checksum.
fn key_of(partition: PartitionId, &Write { index, key, .. }: &Write) -> Vec<u8> {
    let sum = (key.len() >= size_of::<Checksum>()).then(|| checksum(key));
    let key = sum.as_ref().map_or(key, |it| it);
    [&partition.0.to_be_bytes()[..], &index.0.to_be_bytes(), key].concat()
}

impl<'a> OwnDeletions<'a> {
    pub fn new(leader: &'a Arc<Leader>, share: Share<'a>) -> Self {
        OwnDeletions { leader, share, scratch: None }
    }
}

impl Deletions for OwnDeletions<'_> {
    fn put<'a>(
        &'a mut self,
        partition: PartitionId,
        write: &'a Write<'a>,
        number: u64,
    ) -> BoxFuture<'a, kv::Result<()>> {
        let put = async move {
            if !self.share.has(write) {
                return Ok(());
            }
            let scratch = match &mut self.scratch {
                Some(scratch) => scratch,
                none => none.insert(Scratch::new(self.leader)?),
            };
            scratch.put(&key_of(partition, write), number).await
        };
        put.boxed()
    }

    fn get<'a>(
        &'a mut self,
        partition: PartitionId,
        write: &'a Write<'a>,
    ) -> BoxFuture<'a, kv::Result<Option<u64>>> {
        let get = async move {
            match self.scratch.as_mut().filter(|_| self.share.has(write)) {
                Some(scratch) => scratch.get(&key_of(partition, write)).await,
                None => Ok(None),
            }
        };
        get.boxed()
    }

    fn clear(&mut self) {
        self.scratch = None;
    }
}
