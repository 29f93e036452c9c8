//! An import links its files into the store's folder, and syncs the manifest that names them, but not that folder.
//!
//! After a power cut the store could then lack a file, and would not open. So it has a file system that tells of
//! each link, and the folder is synced after an import's last.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

use super::trees::Text;
use crate::Result;
use crate::durable::sync_directory;

thread_local! {
    /// Of the import on this thread.
    static LINKS_LEFT: Cell<usize> = const { Cell::new(0) };
}

unsafe extern "C" {
    fn rookery_watch_links(
        options: *mut ffi::rocksdb_options_t,
        has_linked: unsafe extern "C" fn(Text) -> bool,
    );
}

/// Returns whether the link holds.
unsafe extern "C" fn has_linked(link: Text) -> bool {
    // SAFETY: the path lasts for this call.
    let link = Path::new(OsStr::from_bytes(unsafe { link.bytes() }));
    let is_last = LINKS_LEFT.replace(LINKS_LEFT.get().saturating_sub(1)) == 1;
    !is_last || link.parent().is_some_and(|it| sync_directory(it).is_ok())
}

pub fn watch(options: &mut Options) {
    // SAFETY: the options are borrowed for the call, and what it gives them is never freed.
    unsafe { rookery_watch_links(options.as_raw_ptr(), has_linked) }
}

/// For an import of so many files.
pub fn synced<T>(files: usize, import: impl FnOnce() -> Result<T>) -> Result<T> {
    LINKS_LEFT.set(files);
    let imported = import();
    assert!(LINKS_LEFT.take() == 0 || imported.is_err(), "an import has not synced its links");
    imported
}
