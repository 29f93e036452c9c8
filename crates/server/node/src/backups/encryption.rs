//! Encrypts every file that goes to a [`BackupStore`], if the node has the host's key.
//!
//! A file that is not encrypted is read as it is, so earlier backups stay good. One whose key is missing fails like a
//! place that does not answer, and is never taken for damaged. The keys are read at each use, so they can be replaced.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_auth::Secret;
use rookery_backup::{Address, BackupStore, Error, Listing, Result};
use rookery_control::Machine;
use rookery_runtime::format::Format;

use super::cipher::{self, HEADER_BYTES, Header, Key};

/// As `openssl rand -hex 16` prints. A key is not stretched.
const KEY_BYTES_MIN: usize = 32;

pub struct Encrypted<S> {
    pub store: S,
    pub key_file: Option<PathBuf>,
    pub machine: Arc<dyn Machine>,
}

/// One on each line. The first encrypts, and all decrypt.
pub fn read_keys(path: &Path) -> anyhow::Result<Vec<Key>> {
    let file = path.display();
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let keys = Vec::from_iter(lines.filter(|it| !it.is_empty()).map(|it| Key(it.into())));
    let is_good = |Key(key): &Key| {
        key.len() >= KEY_BYTES_MIN
            && !Secret::is_guessable(key)
            && key.iter().all(u8::is_ascii_graphic)
    };
    ensure!(
        !keys.is_empty() && keys.iter().all(is_good),
        "each line of {file} must be a key that cannot be guessed, as from `openssl rand -hex 32`"
    );
    Ok(keys)
}

impl<S> Encrypted<S> {
    /// Runs `work` with the keys, on a thread that may block.
    async fn with_keys<T: Send + 'static>(
        &self,
        work: impl FnOnce(&[Key]) -> T + Send + 'static,
    ) -> Result<T> {
        let key_file = self.key_file.clone();
        let run = move || anyhow::Ok(work(&key_file.as_deref().map_or(Ok(Vec::new()), read_keys)?));
        let outcome = tokio::task::spawn_blocking(run).await.unwrap_or_else(|it| Err(it.into()));
        outcome.map_err(|error| Error::BackupStore(format!("{error:#}")))
    }

    async fn decrypt(
        &self,
        file: &Address,
        header: Header,
        (sealed, wanted): (Bytes, Range<u64>),
    ) -> Result<Bytes> {
        let file = file.clone();
        self.with_keys(move |keys| match header.cipher(keys) {
            Ok(cipher) => Ok(cipher.decrypt(&sealed, &wanted).into()),
            Err(id) => Err(Error::without_key(&file, &id, !keys.is_empty())),
        })
        .await?
    }
}

impl<S: BackupStore> BackupStore for Encrypted<S> {
    fn put<'a>(&'a self, file: &'a Address, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.key_file.is_none() || bytes.is_empty() {
                return self.store.put(file, bytes).await;
            }
            if self.machine.formats().required < Format::THIRTEEN {
                let reason = "--backup-key-file needs `rookery fleet upgrade` first";
                return Err(Error::BackupStore(format!("cannot write {file}: {reason}")));
            }
            let encrypt =
                move |keys: &[Key]| cipher::encrypt(&keys[0], rand::random(), &bytes).into();
            self.store.put(file, self.with_keys(encrypt).await?).await
        })
    }

    fn get<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            let Some(bytes) = self.store.get(file).await? else { return Ok(None) };
            let Some(header) = Header::of(&bytes) else { return Ok(Some(bytes)) };
            let all = (bytes.slice(HEADER_BYTES..), 0..bytes.len() as u64);
            self.decrypt(file, header, all).await.map(Some)
        })
    }

    fn get_range<'a>(
        &'a self,
        file: &'a Address,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            // Most ranges begin their file, and then take one request.
            let segments = cipher::segments_of(&range);
            let first_bytes = if range.start == 0 { segments.end } else { HEADER_BYTES as u64 };
            let Some(first) = self.store.get_range(file, 0..first_bytes).await? else {
                return Ok(None);
            };
            let (header, sealed) = match (Header::of(&first), range.start) {
                (None, 0) => return Ok(Some(first.slice(..first.len().min(range.end as usize)))),
                (None, _) => return self.store.get_range(file, range).await,
                (Some(header), 0) => (header, Some(first.slice(HEADER_BYTES..))),
                (Some(header), _) => (header, self.store.get_range(file, segments).await?),
            };
            let Some(sealed) = sealed else { return Ok(None) };
            self.decrypt(file, header, (sealed, range)).await.map(Some)
        })
    }

    fn copy<'a>(&'a self, from: &'a Address, to: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            // Otherwise a new backup could have rows from before the key, or from under a former one.
            if self.key_file.is_none() {
                return self.store.copy(from, to).await;
            }
            let missing = || Error::BackupStore(format!("cannot read {from}: it is missing"));
            self.put(to, self.get(from).await?.ok_or_else(missing)?).await
        })
    }

    fn list<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<Listing>> {
        self.store.list(folder)
    }

    fn has<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<bool>> {
        self.store.has(file)
    }

    fn is_under_own_key<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let start = self.store.get_range(file, 0..HEADER_BYTES as u64).await?;
            let header = Header::of(&start.unwrap_or_default());
            self.with_keys(move |keys| match (header, keys.first()) {
                (Some(header), Some(key)) => header.is_of(key),
                (header, key) => header.is_none() && key.is_none(),
            })
            .await
        })
    }

    fn is_size_of(&self, listed_bytes: u64, held_bytes: u64) -> bool {
        [held_bytes, cipher::encrypted_bytes(held_bytes)].contains(&listed_bytes)
    }

    fn remove<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<()>> {
        self.store.remove(file)
    }

    fn remove_folder<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<()>> {
        self.store.remove_folder(folder)
    }
}
