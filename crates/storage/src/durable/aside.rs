//! Files that are kept for a person to look at, beside the log and the store.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use super::sync_directory;
use crate::{Error, Fill, Result};

/// The directory that holds them, within the node's.
pub const SET_ASIDE_REPLICAS: &str = "replicas-set-aside";

/// A file has its name only once it is whole.
pub fn keep(store: &Path, name: &str, fill: &mut Fill<'_>) -> Result<()> {
    // A person may remove the directory at any moment, and that is no damage.
    let failed = |error| Error::Io(format!("cannot set a replica aside: {error}"));
    let directory = store.with_file_name(SET_ASIDE_REPLICAS);
    let draft = directory.join(format!("{name}.new"));
    let file = fs::create_dir_all(&directory).and_then(|()| File::create(&draft));
    let mut file = BufWriter::new(file.map_err(failed)?);
    fill(&mut file)?;
    let mut finish = || {
        file.flush()?;
        file.get_ref().sync_all()?;
        fs::rename(&draft, directory.join(name))?;
        directory.ancestors().take(2).try_for_each(sync_directory)
    };
    finish().map_err(failed)
}
