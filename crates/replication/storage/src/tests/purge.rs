//! What a purge leaves of an owner that has files of its own.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::options;
use crate::{Owner, Storage, StoreBatch, StoreWrite};

const OWNER: Owner = Owner(7);
const SECRET: &[u8] = b"someone@example.com";

fn files_with_secret(folder: &Path) -> Vec<PathBuf> {
    let has_it = |bytes: Vec<u8>| bytes.windows(SECRET.len()).any(|it| it == SECRET);
    let look = |path: PathBuf| match path.is_dir() {
        true => files_with_secret(&path),
        false => Vec::from_iter(fs::read(&path).is_ok_and(has_it).then_some(path)),
    };
    folder.read_dir().into_iter().flatten().flatten().flat_map(|it| look(it.path())).collect()
}

/// SHRED-3, SHRED-4.
#[test]
fn a_range_is_shredded_only_once_no_copy_stray_file_or_manifest_has_it() {
    let directory = tempfile::tempdir().unwrap();
    let (Storage { store, reserve, .. }, keys) =
        (Storage::create(directory.path(), options()).unwrap(), OWNER.keys());
    let write = |write| {
        let mut batch = StoreBatch::default();
        batch.push(write);
        store.write(batch).unwrap();
    };
    store.allow_own_files();
    store.expect(OWNER, 1 << 30).unwrap();
    let key = [&keys.start, SECRET].concat();
    write(StoreWrite::Put { key: &key, value: b"" });
    let export = store.export(OWNER).unwrap().unwrap();
    let staged = export.bundle.stage(OWNER, &export.files).unwrap();

    write(StoreWrite::DeleteRange { start: &keys.start, end: &keys.end });
    store.shred(&keys.start..&keys.end);
    let is_shredded =
        || reserve.shred().map(|()| store.has_shredded(&keys.start..&keys.end)).unwrap();
    assert!(!is_shredded());
    drop(staged);
    assert!(!is_shredded() && !is_shredded());
    // As a compaction leaves one, when its tree is dropped.
    fs::write(directory.path().join("store/000001.sst"), SECRET).unwrap();
    drop(export);
    let mut looks = (0..600).map(|_| std::thread::sleep(Duration::from_millis(100)));
    assert!(looks.any(|()| is_shredded()));
    assert_eq!(files_with_secret(directory.path()), [] as [PathBuf; 0]);

    store.forget_shredded(&keys.start..&keys.end);
    assert!(!is_shredded());
}
