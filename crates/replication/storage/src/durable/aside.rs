//! The files of replicas that were set aside, beside the log and the store.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;

use super::reserve::Volume;
use super::sync_directory;
use crate::{Error, Fill, Result};

/// The directory that holds them, within the node's.
const SET_ASIDE_REPLICAS: &str = "replicas-set-aside";

const DRAFT_SUFFIX: &str = ".new";
/// The free space is looked at once for this much.
const BUFFER_BYTES: usize = 256 << 10;

/// A file has its name only once it is whole, and otherwise leaves nothing behind.
pub fn keep(store: &Path, name: &str, fill: &mut Fill<'_>) -> Result<()> {
    let directory = store.with_file_name(SET_ASIDE_REPLICAS);
    let draft = directory.join(format!("{name}{DRAFT_SUFFIX}"));
    let file = fs::create_dir_all(&directory).and_then(|()| File::create(&draft));
    let file = Sparing { file: file.map_err(failed)?, store };
    let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
    let filled = fill(&mut file);
    let mut finish = || {
        file.flush()?;
        file.get_ref().file.sync_all()?;
        fs::rename(&draft, directory.join(name))?;
        directory.ancestors().take(2).try_for_each(sync_directory)
    };
    let kept = filled.and_then(|()| finish().map_err(failed));
    kept.inspect_err(|_| _ = fs::remove_file(&draft))
}

/// A person may change the directory at any moment, so no failure here is damage.
fn failed(error: io::Error) -> Error {
    Error::Io(format!("{SET_ASIDE_REPLICAS}: {error}"))
}

fn files(store: &Path) -> Result<BTreeMap<String, u64>> {
    let entries = match store.with_file_name(SET_ASIDE_REPLICAS).read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeMap::new()),
        entries => entries.map_err(failed)?,
    };
    let file =
        |it: fs::DirEntry| Some((it.file_name().into_string().ok()?, it.metadata().ok()?.len()));
    Ok(entries.flatten().filter_map(file).collect())
}

pub fn list(store: &Path) -> Result<BTreeMap<String, u64>> {
    Ok(files(store)?.into_iter().filter(|(name, _)| !name.ends_with(DRAFT_SUFFIX)).collect())
}

pub fn read(store: &Path, name: &str) -> Result<Box<dyn Read>> {
    let file = File::open(store.with_file_name(SET_ASIDE_REPLICAS).join(name)).map_err(failed)?;
    Ok(Box::new(BufReader::with_capacity(BUFFER_BYTES, file)))
}

pub fn remove(store: &Path, name: &str) -> Result<()> {
    let directory = store.with_file_name(SET_ASIDE_REPLICAS);
    fs::remove_file(directory.join(name)).and_then(|()| sync_directory(&directory)).map_err(failed)
}

/// Those that a crash has left. Their replicas are still in the store.
pub fn remove_drafts(store: &Path) -> Result<()> {
    let mut drafts = files(store)?.into_keys().filter(|name| name.ends_with(DRAFT_SUFFIX));
    drafts.try_for_each(|name| remove(store, &name))
}

/// A file that stays out of the disk's reserve, without which the log could not be written.
struct Sparing<'a> {
    file: File,
    store: &'a Path,
}

impl Write for Sparing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let volume = Volume::of(self.store)?;
        let needed_bytes = volume.reserve_bytes() + bytes.len() as u64;
        if volume.total_bytes > 0 && volume.free_bytes < needed_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_could_not_be_set_aside_leaves_no_part_of_its_file() {
        let node = tempfile::tempdir().unwrap();
        let store = node.path().join("store");
        fs::create_dir(&store).unwrap();
        let kept = keep(&store, "7-2-9", &mut |file| {
            file.write_all(&[0; 2 * BUFFER_BYTES])?;
            Err(io::Error::from(io::ErrorKind::StorageFull).into())
        });
        assert!(matches!(kept, Err(Error::Io(_))));
        assert_eq!(node.path().join(SET_ASIDE_REPLICAS).read_dir().unwrap().count(), 0);
    }
}
