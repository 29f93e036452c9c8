//! The owners whose rows may lack writes, since they got their trees from release 0.3.0.
//!
//! Its flushes could miss a new tree (TREE-1), and nothing in the store shows whether one did. So the first opening
//! by a later build lists all that have a tree, and each stays listed until it has been compared with its copies.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::Owner;

/// Beside RocksDB's own files, with one owner on each line.
const LIST: &str = "to-compare";

pub struct Uncompared {
    file: PathBuf,
    owners: Mutex<BTreeSet<Owner>>,
}

impl Uncompared {
    /// A list that is missing or unreadable is made anew.
    pub fn open(directory: &Path, with_trees: impl Iterator<Item = Owner>) -> Uncompared {
        let file = directory.join(LIST);
        let parse = |text: String| text.lines().map(|it| it.parse().ok().map(Owner)).collect();
        let listed: Option<BTreeSet<_>> = fs::read_to_string(&file).ok().and_then(parse);
        let is_new = listed.is_none();
        let list =
            Uncompared { file, owners: listed.unwrap_or_else(|| with_trees.collect()).into() };
        if is_new {
            list.save(&list.owners.lock());
        }
        list
    }

    pub fn owners(&self) -> Vec<Owner> {
        self.owners.lock().iter().copied().collect()
    }

    pub fn remove(&self, owner: Owner) {
        let mut owners = self.owners.lock();
        if owners.remove(&owner) {
            self.save(&owners);
        }
    }

    /// If that fails, they are only compared again.
    fn save(&self, owners: &BTreeSet<Owner>) {
        let write = || -> io::Result<()> {
            let draft = self.file.with_extension("new");
            let mut file = fs::File::create(&draft)?;
            owners.iter().try_for_each(|it| writeln!(file, "{}", it.0))?;
            file.sync_all().and_then(|()| fs::rename(draft, &self.file))
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot list the replicas that are to be compared");
        }
    }
}
