//! The [`BackupStore`] of a server: directories, and buckets of anything that speaks S3.
//!
//! A bucket's endpoint, region and credentials come from the node's environment (`AWS_ENDPOINT`,
//! `AWS_ACCESS_KEY_ID` and their kin), so they are never stored or sent.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use rookery_backup::{Address, BackupStore, Error, FILE_BYTES_MAX, Listing, Result};

use super::listing::list_directory;

/// A request fails once its answer has kept it waiting for this long, however long it has run. The HTTP client
/// also has the kernel give a connection up on which nothing that was sent gets through for as long.
const SILENCE_MAX: &str = "30s";
/// A request is tried again for at most this long, which is more than that. Its caller has its own ways of trying again.
const RETRY_MAX: Duration = Duration::from_secs(40);
/// The library cannot say how far an upload has come, and no answer begins before its end. So a larger file has
/// the time of a retry, and what it would take at this rate.
const SMALL_UPLOAD_BYTES_MAX: usize = 128 << 10;
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 16 << 10;
const NEVER: &str = "1year";

/// One client for all requests but large uploads, and one for those.
type Clients = [Arc<dyn ObjectStore>; 2];

#[derive(Default)]
pub struct ObjectVault {
    /// The bucket that was last used, so that its connections and credentials are used again.
    last: Mutex<Option<(String, Clients)>>,
}

impl ObjectVault {
    fn open(&self, address: &Address) -> object_store::Result<(Arc<dyn ObjectStore>, Path)> {
        self.clients(address).map(|([client, _], path)| (client, path))
    }

    fn clients(&self, address: &Address) -> object_store::Result<(Clients, Path)> {
        let (bucket, path) = address.parts();
        let path = Path::parse(path)?;
        let Some(bucket) = bucket else {
            let files = Arc::new(LocalFileSystem::new().with_fsync(true));
            return Ok(([files.clone(), files], path));
        };
        let mut last = self.last.lock();
        if let Some((_, store)) = last.as_ref().filter(|(name, _)| name == bucket) {
            return Ok((store.clone(), path));
        }
        // It fails only if that has been done before.
        _ = Arc::unwrap_or_clone(rookery_auth::cryptography()).install_default();
        let retry = RetryConfig { retry_timeout: RETRY_MAX, ..RetryConfig::default() };
        let timeout = |kind| AmazonS3ConfigKey::Client(kind);
        let patient = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
        let patient = patient.with_config(timeout(ClientConfigKey::Timeout), NEVER);
        let usual = patient.clone().with_config(timeout(ClientConfigKey::ReadTimeout), SILENCE_MAX);
        let clients: Clients = [Arc::new(usual.build()?), Arc::new(patient.build()?)];
        Ok((last.insert((bucket.to_owned(), clients)).1.clone(), path))
    }
}

fn failure<E: std::fmt::Display>(verb: &'static str, address: &Address) -> impl FnOnce(E) -> Error {
    move |error| Error::BackupStore(format!("cannot {verb} {address}: {error}"))
}

impl BackupStore for ObjectVault {
    fn put<'a>(&'a self, file: &'a Address, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let ([usual, patient], path) = self.clients(file).map_err(failure("write", file))?;
            if bytes.len() <= SMALL_UPLOAD_BYTES_MAX || file.parts().0.is_none() {
                return usual
                    .put(&path, bytes.into())
                    .await
                    .map(drop)
                    .map_err(failure("write", file));
            }
            let patience =
                RETRY_MAX + Duration::from_secs(bytes.len() as u64 / UPLOAD_BYTES_PER_SECOND_MIN);
            let put = tokio::time::timeout(patience, patient.put(&path, bytes.into())).await;
            put.map_err(failure("write", file))?.map(drop).map_err(failure("write", file))
        })
    }

    fn get<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            let get = async {
                let (store, path) = self.open(file)?;
                let found = store.get(&path).await?;
                if found.meta.size > FILE_BYTES_MAX {
                    return Err(object_store::Error::NotSupported {
                        source: "it is too large".into(),
                    });
                }
                found.bytes().await
            };
            match get.await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                bytes => bytes.map(Some).map_err(failure("read", file)),
            }
        })
    }

    fn get_range<'a>(
        &'a self,
        file: &'a Address,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            let get = async {
                let (store, path) = self.open(file)?;
                match store.get_range(&path, range.clone()).await {
                    // A range that begins past the end is refused, in each kind of place's own words.
                    Err(error) if range.start > 0 => match store.head(&path).await?.size {
                        size if size <= range.start => Ok(Bytes::new()),
                        _ => Err(error),
                    },
                    bytes => bytes,
                }
            };
            match get.await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                bytes => bytes.map(Some).map_err(failure("read", file)),
            }
        })
    }

    fn copy<'a>(&'a self, from: &'a Address, to: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let copy = async {
                let ((store, from), (_, to)) = (self.open(from)?, self.open(to)?);
                store.copy(&from, &to).await
            };
            copy.await.map_err(failure("write", to))
        })
    }

    fn list<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<Listing>> {
        Box::pin(async move {
            if let (None, path) = folder.parts() {
                let path = std::path::PathBuf::from(path);
                let listed = tokio::task::spawn_blocking(move || list_directory(&path)).await;
                return listed.map_err(failure("list", folder))?.map_err(failure("list", folder));
            }
            let list = async {
                let (store, path) = self.open(folder)?;
                store.list_with_delimiter(Some(&path)).await
            };
            let found = list.await.map_err(failure("list", folder))?;
            let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
            Ok(Listing {
                folders: found.common_prefixes.iter().map(name).collect(),
                files: found.objects.iter().map(|it| (name(&it.location), it.size)).collect(),
            })
        })
    }

    fn remove<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let remove = async {
                let (store, path) = self.open(file)?;
                store.delete(&path).await
            };
            match remove.await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                removed => removed.map_err(failure("remove", file)),
            }
        })
    }

    fn remove_folder<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if let (None, path) = folder.parts() {
                // The library neither lists nor removes the half-written file that a crash leaves.
                return match tokio::fs::remove_dir_all(path).await {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                    removed => removed.map_err(failure("remove", folder)),
                };
            }
            let remove = async {
                let (store, path) = self.open(folder)?;
                let within = store.list(Some(&path)).map_ok(|it| it.location).boxed();
                store.delete_stream(within).try_for_each(async |_| Ok(())).await
            };
            remove.await.map_err(failure("remove", folder))
        })
    }
}
