//! Files in the store's folder that no tree has.
//!
//! RocksDB forgets what a compaction has written for a tree that was dropped meanwhile, and searches for such files
//! only every six hours. Others it keeps for a reader, or while any older work is under way. So it is made to
//! search, and only a listing of the folder says that they are gone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rocksdb::DB;

use crate::Result;
use crate::durable::manifest;

const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(8);
/// A compaction may begin one more file after its tree was dropped. Its inputs stay until it has ended.
const LOOKS: u8 = 2;

/// Those that there were at some moment. A busy store always has others, which it is writing.
#[derive(Default)]
pub struct Leftovers {
    names: BTreeSet<String>,
    looks: u8,
}

/// Of tables, and of former manifests.
fn strays(db: &DB) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for entry in db.path().read_dir()? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        names.extend(Some(name).filter(|it| it.ends_with(".sst") || it.starts_with("MANIFEST-")));
    }
    db.live_files()?.iter().for_each(|it| _ = names.remove(it.name.trim_start_matches('/')));
    names.remove(&manifest::name(db.path())?);
    Ok(names)
}

impl Leftovers {
    /// Returns whether all are gone that there were at the first call, or have since become a tree's. It blocks.
    pub fn sweep(&mut self, db: &DB) -> Result<bool> {
        // That starts a search.
        db.disable_file_deletions().and_then(|()| db.enable_file_deletions())?;
        loop {
            let strays = strays(db)?;
            self.names.retain(|it| strays.contains(it));
            if !self.names.is_empty() || self.looks == LOOKS {
                return Ok(self.names.is_empty());
            }
            (self.names, self.looks) = (strays, self.looks + 1);
        }
    }
}

/// Gives back the room of dropped trees, on a thread that lasts until it has.
#[derive(Default)]
pub struct Sweeper {
    calls: Arc<AtomicUsize>,
}

impl Sweeper {
    pub fn sweep_soon(&self, db: &Arc<DB>) {
        if self.calls.fetch_add(1, Relaxed) > 0 {
            return;
        }
        let (calls, db) = (self.calls.clone(), Arc::downgrade(db));
        std::thread::spawn(move || {
            while let served @ 1.. = calls.load(Relaxed) {
                let (mut leftovers, mut pause) = (Leftovers::default(), PAUSE_MIN);
                std::thread::sleep(pause);
                while db.upgrade().is_some_and(|db| leftovers.sweep(&db) != Ok(true)) {
                    pause = PAUSE_MAX.min(pause * 5 / 4);
                    std::thread::sleep(pause);
                }
                if calls.fetch_sub(served, Relaxed) == served {
                    break;
                }
            }
        });
    }
}
