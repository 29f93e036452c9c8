//! Where backups are kept, as far as this crate cares (R7).

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::Result;

const ADDRESS_BYTES_MAX: usize = 1024;
/// Enough for a manifest with the largest layout, and the chunks of the largest tenant.
pub const FILE_BYTES_MAX: u64 = 1 << 30;

/// Files in folders, which every node sees alike. A folder exists while it has something in it.
pub trait BackupStore: Send + Sync + 'static {
    /// The file appears whole or not at all, and is durable when this returns.
    fn put<'a>(&'a self, file: &'a Address, bytes: Bytes) -> BoxFuture<'a, Result<()>>;

    /// It fails for one of more than [`FILE_BYTES_MAX`].
    fn get<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<Option<Bytes>>>;

    /// These bytes of it, or as many of them as it has.
    fn get_range<'a>(
        &'a self,
        file: &'a Address,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>>;

    /// Like [`BackupStore::put`], of a file in the same place. Its bytes pass through this node only to be encrypted.
    fn copy<'a>(&'a self, from: &'a Address, to: &'a Address) -> BoxFuture<'a, Result<()>>;

    /// It leaves nothing out, or fails.
    fn list<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<Listing>>;

    /// It needs no key.
    fn has<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move { Ok(self.get(file).await?.is_some()) })
    }

    /// Whether a file that is there is encrypted just as this node would write it.
    fn is_under_own_key<'a>(&'a self, _file: &'a Address) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async { Ok(true) })
    }

    /// Whether a file that is listed with this size can hold so many bytes.
    fn is_size_of(&self, listed_bytes: u64, held_bytes: u64) -> bool {
        listed_bytes == held_bytes
    }

    /// That there is none is no error.
    fn remove<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<()>>;

    /// The same, with all that is in it.
    fn remove_folder<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<()>>;
}

/// What is directly in a folder, by name.
#[derive(Default)]
pub struct Listing {
    pub folders: Vec<String>,
    /// With the bytes that they take, which are more than they hold if they are encrypted.
    pub files: BTreeMap<String, u64>,
}

impl Listing {
    pub fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.files.is_empty()
    }
}

/// `/a/directory` or `s3://bucket/prefix`, with no slash at its end. It holds no credentials.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address(String);

impl Address {
    pub fn parse(text: &str) -> std::result::Result<Address, String> {
        let text = text.strip_prefix("file://").unwrap_or(text).trim_end_matches('/');
        let path = text.strip_prefix("s3://").or(text.strip_prefix('/'));
        let is_plain = |c: char| !c.is_control() && !"@?#\\".contains(c);
        let is_name = |name: &str| !matches!(name, "" | "." | "..") && name.chars().all(is_plain);
        if text.len() > ADDRESS_BYTES_MAX || !path.is_some_and(|path| path.split('/').all(is_name))
        {
            return Err("a place for backups looks like /mnt/backups or s3://bucket/prefix".into());
        }
        Ok(Address(text.to_owned()))
    }

    pub fn join(&self, name: &str) -> Address {
        Address(format!("{self}/{name}"))
    }

    /// Within its folder.
    pub fn name(&self) -> &str {
        self.0.rsplit('/').next().unwrap_or_default()
    }

    /// The folder that it is in.
    pub fn parent(&self) -> Option<Address> {
        Address::parse(self.0.rsplit_once('/')?.0).ok()
    }

    /// The bucket, unless it is a directory, and the path within.
    pub fn parts(&self) -> (Option<&str>, &str) {
        let Some(rest) = self.0.strip_prefix("s3://") else { return (None, &self.0) };
        let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
        (Some(bucket), path)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_absolute_and_holds_no_secret() {
        let parts = |text| Address::parse(text).map(|it| format!("{:?}", it.parts()));
        assert_eq!(parts("file:///mnt/backups/").unwrap(), r#"(None, "/mnt/backups")"#);
        assert_eq!(parts("s3://bucket").unwrap(), r#"(Some("bucket"), "")"#);
        assert_eq!(parts("s3://bucket/a/b").unwrap(), r#"(Some("bucket"), "a/b")"#);
        for bad in ["", "/", "here", "/a/../b", "s3://", "s3://key:secret@bucket", "http://host/a"]
        {
            assert!(parts(bad).is_err(), "{bad}");
        }
    }
}
