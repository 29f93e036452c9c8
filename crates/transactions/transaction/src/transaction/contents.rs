//! All that a small transaction has inserted and read, for one at another partition to adopt.

use std::collections::BTreeMap;

use rookery_kv::{self as kv, Access, IndexId, Transaction};
use serde::{Deserialize, Serialize};

use super::Mode;
use crate::LocalTransaction;
use crate::locks::{CarriedLock, LockRequest, Span};
use crate::writing::buffer::Pending;

const LOCKS_MAX: usize = 64;
const BUFFERED_BYTES_MAX: usize = 6 << 10;

pub struct Contents {
    pub new_rows: BTreeMap<(IndexId, Vec<u8>), Vec<u8>>,
    pub reads: ReadLocks,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadLocks(Vec<CarriedLock>);

impl LocalTransaction {
    /// `None` unless each write is a row that did not exist, and each lock is on such a row or only reads a copy.
    pub fn contents(&self, is_copied: impl Fn(IndexId) -> bool) -> Option<Contents> {
        let layers = &self.buffer.layers;
        let is_plain = matches!(self.mode, Mode::Writing)
            && self.id_if_assigned().is_none()
            && layers.len() == 2
            && layers.iter().all(|it| it.runs.is_empty() && it.discards.is_empty())
            && layers.iter().map(|it| it.memory_bytes).sum::<usize>() <= BUFFERED_BYTES_MAX;
        is_plain.then_some(())?;
        let mut new_rows = BTreeMap::new();
        for (&index, writes) in layers.iter().flat_map(|it| &it.memory) {
            for (key, write) in writes {
                let Pending::Put(row) = write else { return None };
                new_rows.insert((index, key.clone()), row.clone());
            }
        }
        // A row that has taken the place of another is put too.
        let added: i64 = layers.iter().flat_map(|it| &it.growth).map(|it| it.1.rows).sum();
        (added == new_rows.len() as i64).then_some(())?;

        let shared = self.leader.lock().ok().filter(|it| it.check_unwounded(self.owner).is_ok())?;
        let held = Some(shared.locks.held_by(self.owner)).filter(|it| it.len() <= LOCKS_MAX)?;
        let is_on_new_row = |lock: &LockRequest| {
            Access::EXCLUSIVE.covers(lock.access)
                && matches!(&lock.span, Span::Key(key) if new_rows.contains_key(&(lock.index, key.to_vec())))
        };
        let read = |lock: &LockRequest| {
            (lock.access.writes().is_empty() && is_copied(lock.index))
                .then(|| CarriedLock::new(lock))
        };
        let reads = held.iter().filter(|it| !is_on_new_row(it)).map(read).collect::<Option<_>>()?;
        Some(Contents { new_rows, reads: ReadLocks(reads) })
    }

    /// Takes the same locks here. It stops at one that somebody is in the way of, and says whether it has them all.
    pub async fn try_lock_all(&mut self, reads: &ReadLocks) -> kv::Result<bool> {
        for lock in &reads.0 {
            if !self.lock_if_free(lock.to_request()).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
