//! A place for backups that never loses a file, takes its time, and may be out of order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rookery_backup::{Address, Error, Listing, Result, Vault};
use rookery_runtime::SharedEnv;

/// Each way. Most requests are quick, and a few are slow enough for much to happen meanwhile.
const LATENCIES_MS: [u64; 8] = [0, 1, 1, 1, 2, 2, 5, 40];

/// What all nodes see.
#[derive(Default)]
pub struct Files {
    pub by_address: Mutex<BTreeMap<String, Bytes>>,
    /// The odds that a request fails, before or after it has had its effect. Zero means never.
    pub failure_odds: AtomicU32,
}

/// One node's way there.
pub struct SimulatedVault(pub SharedEnv, pub Arc<Files>);

impl SimulatedVault {
    async fn travel(&self) -> Result<()> {
        self.0
            .sleep(Duration::from_millis(
                LATENCIES_MS[self.0.random_u64() as usize % LATENCIES_MS.len()],
            ))
            .await;
        match self.0.random_u64().checked_rem(self.1.failure_odds.load(Relaxed).into()) {
            Some(0) => Err(Error::Vault("the vault is out of order".into())),
            _ => Ok(()),
        }
    }

    async fn visit<T>(&self, act: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> Result<T> {
        self.travel().await?;
        let answer = act(&mut self.1.by_address.lock());
        self.travel().await.map(|()| answer)
    }
}

#[async_trait]
impl Vault for SimulatedVault {
    async fn put(&self, file: &Address, bytes: Bytes) -> Result<()> {
        self.visit(|files| drop(files.insert(file.to_string(), bytes))).await
    }

    async fn get(&self, file: &Address) -> Result<Option<Bytes>> {
        self.visit(|files| files.get(&file.to_string()).cloned()).await
    }

    async fn list(&self, folder: &Address) -> Result<Listing> {
        self.visit(|all| {
            let (prefix, mut folders, mut files) =
                (format!("{folder}/"), BTreeSet::new(), BTreeMap::new());
            for (address, bytes) in all {
                match address.strip_prefix(&prefix).map(|rest| (rest, rest.split_once('/'))) {
                    Some((_, Some((name, _)))) => drop(folders.insert(name.to_owned())),
                    Some((name, None)) => drop(files.insert(name.to_owned(), bytes.len() as u64)),
                    None => {}
                }
            }
            Listing { folders: Vec::from_iter(folders), files }
        })
        .await
    }

    async fn remove(&self, file: &Address) -> Result<()> {
        self.visit(|files| drop(files.remove(&file.to_string()))).await
    }

    async fn remove_folder(&self, folder: &Address) -> Result<()> {
        let prefix = format!("{folder}/");
        self.visit(|files| files.retain(|it, _| !it.starts_with(&prefix))).await
    }
}
