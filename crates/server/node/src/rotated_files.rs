//! Lines in a file that, once it is full, replaces its one older file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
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
        let mut file =
            File::options().read(true).append(true).create(true).mode(0o600).open(&self.newer)?;
        if flushes_name && file.metadata()?.len() == 0 {
            folders()
                .take(2)
                .filter(|it| it.is_dir())
                .try_for_each(|it| File::open(it)?.sync_all())?;
        }
        // A crash or a full disk may have torn the last line, which must not take the next along.
        if let (Some(at), mut last) = (file.metadata()?.len().checked_sub(1), [0])
            && file.read_exact_at(&mut last, at).map(|()| last != *b"\n")?
        {
            file.write_all(b"\n")?;
        }
        file.write_all(lines.as_bytes()).map(|()| file)
    }

    /// The oldest line first.
    pub fn read(&self) -> String {
        let files = [&self.older, &self.newer].map(|it| fs::read(it).unwrap_or_default());
        let ended = files.map(|mut file| {
            file.extend(file.last().is_some_and(|it| *it != b'\n').then_some(b'\n'));
            file
        });
        String::from_utf8_lossy(&ended.concat()).into_owned()
    }

    pub fn remove(&self) -> io::Result<()> {
        let errors =
            [&self.older, &self.newer].map(fs::remove_file).into_iter().filter_map(Result::err);
        errors.into_iter().find(|it| it.kind() != io::ErrorKind::NotFound).map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_takes_no_other_along() {
        let folder = tempfile::tempdir().unwrap();
        let files = RotatedFiles::new(folder.path(), "log", 12);
        for lines in ["one\ntw", "three\nfo", "five\n"] {
            files.append(lines, false).unwrap();
        }
        assert_eq!(files.read(), "one\ntw\nthree\nfo\nfive\n");
    }
}
