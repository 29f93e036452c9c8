//! Keeping a backup from `--keep` while it is being restored, by whichever cell or cluster (K6).
//!
//! A hold is a copy of the manifest in the backup's own folder. The restorer writes it, and then looks
//! for the manifest. The remover takes the manifest away, and then looks for holds. So at least one
//! sees the other, however long either is paused in between: the restore is refused before it has
//! begun, or the chunks stay and the hold serves as their manifest.
//!
//! A bucket may carry a write out long after it has hung up on it. So a release leaves an empty file, beside
//! which that hold counts for nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::manifest::{self, checksum};
use crate::{Address, Backups, Listing, Result, Source};

const PREFIX: &str = "restoring-";
const RELEASED_PREFIX: &str = "released-";
/// A place that fails so often in a row is taken to forbid the request.
const ATTEMPTS_MAX: usize = 4;
/// The rest of a hold tells its order.
const ATTEMPT_BITS: u32 = 28;

/// Tells one restore's hold from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold(u64);

impl Hold {
    /// Each attempt at an order has its own, and so can release it without regard to any other.
    pub fn of_attempt(order: &[u8], chance: u64) -> Hold {
        let order = u64::from_be_bytes(*checksum(order).first_chunk().expect("it has 32 bytes"));
        Hold(order << ATTEMPT_BITS | chance >> (u64::BITS - ATTEMPT_BITS))
    }

    pub fn order(self) -> u64 {
        self.0 >> ATTEMPT_BITS
    }

    pub fn is_of_same_order(self, other: Hold) -> bool {
        self.order() == other.order()
    }

    fn parse(name: &str) -> Option<Hold> {
        u64::from_str_radix(name.strip_prefix(PREFIX)?, 16).ok().map(Hold)
    }

    fn name(self, prefix: &str) -> String {
        format!("{prefix}{:016x}", self.0)
    }
}

/// The names of the holds in a backup's folder.
pub(crate) fn holds(listing: &Listing) -> impl Iterator<Item = &String> {
    let is_released = |hold: Hold| listing.files.contains_key(&hold.name(RELEASED_PREFIX));
    let all = listing.files.keys().filter(|name| name.starts_with(PREFIX));
    all.filter(move |name| !Hold::parse(name).is_some_and(is_released))
}

async fn insist<F: Future<Output = Result<()>>>(request: impl Fn() -> F) -> Result<()> {
    for _ in 1..ATTEMPTS_MAX {
        if request().await.is_ok() {
            return Ok(());
        }
    }
    request().await
}

impl Backups {
    /// Returns false if it is too late, since the backup is being removed.
    pub async fn hold(&self, source: &Source, hold: Hold) -> Result<bool> {
        let manifest = source.address.join(manifest::NAME);
        let Some(bytes) = self.backup_store.get(&manifest).await? else { return Ok(false) };
        let file = source.address.join(&hold.name(PREFIX));
        // Credentials that only read, or a place that is full, must not keep anyone from their rows.
        if let Err(error) = insist(|| self.backup_store.put(&file, Bytes::clone(&bytes))).await {
            tracing::warn!(%error, "a backup is restored with nothing to keep it from being removed");
        }
        let is_held = self.backup_store.get(&manifest).await.map(|it| it.is_some());
        if is_held == Ok(false) {
            self.release(source, hold).await;
        }
        is_held
    }

    /// For a restore that has ended. It also releases the holds of earlier attempts, whose nodes crashed.
    pub async fn release_order(&self, source: &Source, hold: Hold) {
        let release_others = || async {
            let listing = self.backup_store.list(&source.address).await?;
            let others = holds(&listing).filter_map(|name| Hold::parse(name));
            for other in others.filter(|it| *it != hold && it.is_of_same_order(hold)) {
                self.release(source, other).await;
            }
            Ok(())
        };
        _ = insist(release_others).await;
        self.release(source, hold).await;
    }

    pub async fn release(&self, source: &Source, hold: Hold) {
        let note = source.address.join(&hold.name(RELEASED_PREFIX));
        // Without it, only a late write keeps the backup.
        _ = insist(|| self.backup_store.put(&note, Bytes::new())).await;
        let file = source.address.join(&hold.name(PREFIX));
        if let Err(error) = insist(|| self.backup_store.remove(&file)).await {
            tracing::warn!(%error, "a backup that was restored stays until that file is removed");
        }
    }

    /// Removes a backup unless it is held, and says whether it did. The manifest goes first, so that what a crash leaves is no
    /// backup rather than a damaged one.
    pub(crate) async fn discard(&self, backup: &Address) -> Result<bool> {
        if self.is_held(backup).await? {
            return Ok(false);
        }
        self.backup_store.remove(&backup.join(manifest::FINISHED)).await?;
        self.backup_store.remove(&backup.join(manifest::NAME)).await?;
        let was_held_meanwhile = self.is_held(backup).await?;
        if was_held_meanwhile {
            Ok(false)
        } else {
            self.backup_store.remove_folder(backup).await.map(|()| true)
        }
    }

    pub(crate) async fn is_held(&self, backup: &Address) -> Result<bool> {
        let is_held = holds(&self.backup_store.list(backup).await?).next().is_some();
        if is_held {
            tracing::info!(%backup, "a backup stays, since it is being restored");
        }
        Ok(is_held)
    }
}
