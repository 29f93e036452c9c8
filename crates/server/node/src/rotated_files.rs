//! Lines in a file that, once it is full, replaces its one older file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// Callers take turns.
pub struct RotatedFiles {
    older: PathBuf,
    newer: PathBuf,
    bytes_max: u64,
}

impl RotatedFiles {
    pub fn new(folder: &Path, name: &str, bytes_max: u64) -> RotatedFiles {
        let [older, newer] = ["older.jsonl", "jsonl"].map(|it| folder.join(format!("{name}.{it}")));
        RotatedFiles { older, newer, bytes_max }
    }

    /// Returns the file, which is not flushed. With `flushes_name`, its folder is.
    pub fn append(&self, lines: &str, flushes_name: bool) -> io::Result<File> {
        let folders = || self.newer.ancestors().skip(1);
        folders().take(1).try_for_each(fs::create_dir_all)?;
        if fs::metadata(&self.newer).is_ok_and(|file| file.len() >= self.bytes_max) {
            fs::rename(&self.newer, &self.older)?;
        }
        let mut file = File::options().append(true).create(true).mode(0o600).open(&self.newer)?;
        if flushes_name && file.metadata()?.len() == 0 {
            folders()
                .take(2)
                .filter(|it| it.is_dir())
                .try_for_each(|it| File::open(it)?.sync_all())?;
        }
        file.write_all(lines.as_bytes()).map(|()| file)
    }

    /// The oldest line first.
    pub fn read(&self) -> String {
        let files = [&self.older, &self.newer].map(|it| fs::read(it).unwrap_or_default());
        String::from_utf8_lossy(&files.concat()).into_owned()
    }

    pub fn remove(&self) {
        _ = [&self.older, &self.newer].map(fs::remove_file);
    }
}
