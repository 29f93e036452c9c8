//! Listing a directory. The library leaves out an entry that it cannot look at, whatever the reason, and a backup
//! whose manifest is left out passes for one that was never finished.

use std::fs;
use std::io::{ErrorKind, Result};
use std::path::Path;

use rookery_backup::Listing;

/// All that is in it, or an error. It blocks.
pub fn list_directory(folder: &Path) -> Result<Listing> {
    let mut listing = Listing::default();
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        match unless_absent(fs::metadata(entry.path()))? {
            Some(found) if found.is_dir() => listing.folders.push(name),
            Some(found) if !is_being_written(&name) => _ = listing.files.insert(name, found.len()),
            _ => {}
        }
    }
    listing.folders.sort();
    Ok(listing)
}

fn unless_absent<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The library writes `NAME#1`, and then renames that.
fn is_being_written(name: &str) -> bool {
    name.split_once('#').is_some_and(|it| it.1.parse::<u64>().is_ok())
}

#[cfg(test)]
mod tests {
    use rookery_backup::{Address, BackupStore};

    use super::super::ObjectVault;
    use super::*;

    #[tokio::test]
    async fn a_listing_fails_rather_than_leave_out_what_it_cannot_look_at() {
        let (folder, vault) = (tempfile::TempDir::new().unwrap(), ObjectVault::default());
        let address = Address::parse(folder.path().to_str().unwrap()).unwrap();
        vault.put(&address.join("log/first"), "1".into()).await.unwrap();
        vault.put(&address.join("000000.rows"), "rows".into()).await.unwrap();
        fs::write(folder.path().join("000001.rows#1"), "half").unwrap();
        let Listing { folders, files } = vault.list(&address).await.unwrap();
        assert_eq!((folders, files), (vec!["log".into()], [("000000.rows".into(), 4)].into()));
        assert!(vault.list(&address.join("absent")).await.unwrap().is_empty());

        std::os::unix::fs::symlink("manifest", folder.path().join("manifest")).unwrap();
        assert!(vault.list(&address).await.is_err());
    }
}
