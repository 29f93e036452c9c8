//! Ingesting a file that another store has written, and that has come in pieces. No row of it is looked at.
//!
//! S7. Its rows get no sequence number unless they lie over others. RocksDB would otherwise rewrite the file,
//!     to take that away, as soon as no snapshot is older.
//! S8. Of the caches only the gaps hear of it. The others know only keys that have been read.
//! S9. Leaders of release 0.3.0 let a file with a damaged filter through. It is written anew from its rows.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rocksdb::{IngestExternalFileOptions, Options, ReadOptions};

use super::DurableStore;
use super::bundle::DurableBundle;
use super::trees::check_opening;
use crate::{Bundle, Error, FileId, PiecedFile, Result, Store};

pub(super) struct Assembly {
    bundle: DurableBundle,
    file: FileId,
    /// The id and the first key of what it was made from.
    origin: (FileId, Vec<u8>),
}

/// Those that were made ahead, and that somebody may still hold.
pub(super) type Assemblies = Mutex<Vec<Weak<Assembly>>>;

impl DurableStore {
    pub(super) fn assemble_ahead(&self, pieced: &PiecedFile) -> Result<Arc<Assembly>> {
        let assembly = Arc::new(self.join(pieced, true)?);
        let mut all = self.assemblies.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&assembly));
        Ok(assembly)
    }

    /// A file that is not assembled ahead has been committed, and must be taken if it can be (S9).
    fn join(&self, pieced: &PiecedFile, is_ahead: bool) -> Result<Assembly> {
        let (bundle, snapshot, mut offset) =
            (self.empty_bundle(pieced.owner())?, self.snapshot(), 0);
        for key in &pieced.pieces {
            let piece = PiecedFile::piece(&*snapshot, key)?;
            bundle.write(pieced.file.id, offset, &piece)?;
            offset += piece.len() as u64;
        }
        drop(snapshot);
        let (files, id) = (std::slice::from_ref(&pieced.file), pieced.file.id);
        if is_ahead {
            bundle.verify(files)?;
        }
        let opens =
            || match bundle.seal(&pieced.file).and_then(|()| check_opening(&bundle.path(id))) {
                Err(Error::Damaged(_)) => Ok(false),
                outcome => outcome.map(|()| true),
            };
        let file = match pieced.renamed_bytes == 0 && (is_ahead || opens()?) {
            true => id,
            // With these options no filter is read.
            false => bundle.open_alone(files, Options::default(), |db, tree| {
                let (mut writer, mut options) = (bundle.writer()?, ReadOptions::default());
                options.fill_cache(false);
                let mut rows = db.raw_iterator_cf_opt(tree, options);
                rows.seek_to_first();
                while let Some((key, value)) = rows.item() {
                    writer.put(&pieced.rename(key), value)?;
                    rows.next();
                }
                rows.status()?;
                Ok(writer.finish()?.id)
            })?,
        };
        Ok(Assembly { bundle, file, origin: (id, pieced.first_key.clone()) })
    }

    pub(super) fn take_in_pieces(&self, pieced: &PiecedFile) -> Result<()> {
        let (origin, trees) = ((pieced.file.id, pieced.first_key.clone()), &self.shared.trees);
        let is_meant = |it: &mut Weak<Assembly>| it.upgrade().is_some_and(|it| it.origin == origin);
        let ready = self.assemblies.lock().extract_if(.., is_meant).find_map(|it| it.upgrade());
        let assembly = ready.map_or_else(|| self.join(pieced, false).map(Arc::new), Ok)?;
        let owner = pieced.owner();
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        options.set_snapshot_consistency(false); // S7
        // Other writers wait for all of it only if the owner may be changing trees.
        let mut writer = (!trees.routes().own.contains_key(&owner)).then(|| self.writer.lock());
        if let Some(writer) = &mut writer {
            self.prepare_to_ingest(writer, &pieced.first_key)?;
        }
        let (routes, path) = (trees.routes(), assembly.bundle.path(assembly.file));
        trees.stall(|| trees.ingest(routes.of(Some(owner)), &options, &path))?;
        let _writer = writer.unwrap_or_else(|| self.writer.lock());
        self.shared.gaps.note_replacement(owner, self.shared.rows.under_way()); // S8
        self.shared.rows.finish_write();
        Ok(())
    }
}
