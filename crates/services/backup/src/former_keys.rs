//! Files that are encrypted with a key which the host has removed.
//!
//! KEY-1. Such a file keeps nothing new from being written. What it was needed for is backed up anew.
//! KEY-2. It is not damaged, since the key may come back. Nothing is marked, put aside or removed sooner for it, and
//!        a restore that needs it names the key.
//! KEY-3. A node with no keys at all may only have been started without them, so it goes on failing.

use crate::{Address, Backups, Error, Result};

/// Errors are sent between builds, so their words tell this kind from others.
const NOT_AMONG_KEYS: &str = "which is none of this node's";

impl Error {
    pub fn without_key(file: &Address, id: &str, has_others: bool) -> Error {
        let reason = if has_others { NOT_AMONG_KEYS } else { "and this node has none" };
        Error::BackupStore(format!(
            "{file} is encrypted with the key {id}, {reason}; give every node that one in --backup-key-file"
        ))
    }

    pub fn is_of_former_key(&self) -> bool {
        matches!(self, Error::BackupStore(text) if text.contains(NOT_AMONG_KEYS))
    }
}

/// For a question about a file that can be done without.
pub(crate) fn unless_of_former_key(error: Error) -> Result<bool> {
    if error.is_of_former_key() { Ok(false) } else { Err(error) }
}

impl Backups {
    /// For a file that can be done without. One under a former key is empty.
    pub(crate) async fn get_if_legible(&self, file: &Address) -> Result<bytes::Bytes> {
        match self.backup_store.get(file).await {
            Err(error) if error.is_of_former_key() => Ok(Default::default()),
            found => found.map(Option::unwrap_or_default),
        }
    }
}
