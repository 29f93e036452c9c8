//! A place for backups that never loses a file, takes its time, and may be out of order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_backup::{Address, BackupStore, Error, Listing, Result};
use rookery_runtime::SharedEnv;

/// Most requests are quick, and a few are slow enough for much to happen meanwhile.
const LATENCIES_MS: &[u64] = &[0, 1, 1, 1, 2, 2, 5, 40];
const STALL_POLL: Duration = Duration::from_millis(1);

/// The latencies to draw from, for each way of a request.
#[derive(Clone, Copy)]
pub struct Speed {
    /// While there are none, reads wait.
    pub reads_ms: &'static [u64],
    pub writes_ms: &'static [u64],
}

impl Default for Speed {
    fn default() -> Speed {
        Speed { reads_ms: LATENCIES_MS, writes_ms: LATENCIES_MS }
    }
}

/// What all nodes see.
#[derive(Default)]
pub struct Files {
    pub by_address: Mutex<BTreeMap<String, Bytes>>,
    /// The odds that a request fails, before or after it has had its effect. Zero means never.
    pub failure_odds: AtomicU32,
    pub speed: Mutex<Speed>,
    /// What each upload takes besides.
    pub millis_per_mib: AtomicU32,
    /// While this is set, whoever asks for rows waits.
    pub withholds_rows: AtomicBool,
    /// The same, for whoever would remove a file.
    pub withholds_removals: AtomicBool,
    /// The next to look into this folder sets `withholds_listing`, and waits until that is cleared.
    pub folder_to_withhold: Mutex<Option<String>>,
    pub withholds_listing: AtomicBool,
    pub forbids_removals: AtomicBool,
    /// It has no room for rows.
    pub full_place: Mutex<Option<&'static str>>,
    /// It takes no file at all.
    pub closed_place: Mutex<Option<&'static str>>,
    /// While this is set, whoever writes a file whose name ends so waits.
    pub withheld_suffix: Mutex<Option<&'static str>>,
    /// The folders that have been listed.
    pub listed: Mutex<BTreeSet<String>>,
    /// The files that have been read beyond their heads.
    pub fetched: Mutex<BTreeSet<String>>,
}

/// One node's way there.
pub struct SimulatedVault(pub SharedEnv, pub Arc<Files>);

impl SimulatedVault {
    async fn travel(&self, latencies_ms: fn(Speed) -> &'static [u64]) -> Result<()> {
        let choices = loop {
            let choices = latencies_ms(*self.1.speed.lock());
            if !choices.is_empty() {
                break choices;
            }
            self.0.sleep(STALL_POLL).await;
        };
        let latency_ms = choices[self.0.random_u64() as usize % choices.len()];
        self.0.sleep(Duration::from_millis(latency_ms)).await;
        match self.0.random_u64().checked_rem(self.1.failure_odds.load(Relaxed).into()) {
            Some(0) => Err(Error::BackupStore("the vault is out of order".into())),
            _ => Ok(()),
        }
    }

    async fn enter(&self, folder: &Address) {
        if self.1.folder_to_withhold.lock().take_if(|it| *it == folder.to_string()).is_some() {
            self.1.withholds_listing.store(true, Relaxed);
            while self.1.withholds_listing.load(Relaxed) {
                self.0.sleep(STALL_POLL).await;
            }
        }
    }

    async fn read<T>(&self, look: impl FnOnce(&BTreeMap<String, Bytes>) -> T) -> Result<T> {
        self.travel(|speed| speed.reads_ms).await?;
        let answer = look(&self.1.by_address.lock());
        self.travel(|speed| speed.reads_ms).await.map(|()| answer)
    }

    async fn fetch(&self, file: &Address) -> Result<Option<Bytes>> {
        self.enter(&file.parent().expect("a file is in a folder")).await;
        while self.1.withholds_rows.load(Relaxed) && file.to_string().ends_with(".rows") {
            self.0.sleep(STALL_POLL).await;
        }
        self.read(|files| files.get(&file.to_string()).cloned()).await
    }

    async fn write(&self, change: impl FnOnce(&mut BTreeMap<String, Bytes>)) -> Result<()> {
        self.travel(|speed| speed.writes_ms).await?;
        change(&mut self.1.by_address.lock());
        self.travel(|speed| speed.writes_ms).await
    }
}

impl BackupStore for SimulatedVault {
    fn put<'a>(&'a self, file: &'a Address, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            while self.1.withheld_suffix.lock().is_some_and(|it| file.name().ends_with(it)) {
                self.0.sleep(STALL_POLL).await;
            }
            let [is_full, is_closed] = [&self.1.full_place, &self.1.closed_place]
                .map(|place| place.lock().is_some_and(|it| file.to_string().starts_with(it)));
            if is_closed || is_full && file.name().ends_with(".rows") {
                return Err(Error::BackupStore("the vault is full".into()));
            }
            if let millis @ 1.. =
                (bytes.len() as u64 * u64::from(self.1.millis_per_mib.load(Relaxed))) >> 20
            {
                self.0.sleep(Duration::from_millis(millis)).await;
            }
            self.write(|files| drop(files.insert(file.to_string(), bytes))).await
        })
    }

    fn get<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            self.1.fetched.lock().insert(file.to_string());
            self.fetch(file).await
        })
    }

    fn get_range<'a>(
        &'a self,
        file: &'a Address,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            if range.start > 0 {
                self.1.fetched.lock().insert(file.to_string());
            }
            let [start, end] = [range.start, range.end].map(|it| it as usize);
            Ok(self.fetch(file).await?.map(|it| it.slice(start.min(it.len())..end.min(it.len()))))
        })
    }

    fn copy<'a>(&'a self, from: &'a Address, to: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let bytes =
                self.get(from).await?.ok_or(Error::BackupStore(format!("{from} is missing")))?;
            self.put(to, bytes).await
        })
    }

    fn list<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<Listing>> {
        Box::pin(async move {
            self.enter(folder).await;
            self.1.listed.lock().insert(folder.to_string());
            self.read(|all| {
                let (prefix, mut folders, mut files) =
                    (format!("{folder}/"), BTreeSet::new(), BTreeMap::new());
                for (address, bytes) in all {
                    match address.strip_prefix(&prefix).map(|rest| (rest, rest.split_once('/'))) {
                        Some((_, Some((name, _)))) => _ = folders.insert(name.to_owned()),
                        Some((name, None)) => _ = files.insert(name.to_owned(), bytes.len() as u64),
                        None => {}
                    }
                }
                Listing { folders: Vec::from_iter(folders), files }
            })
            .await
        })
    }

    fn remove<'a>(&'a self, file: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.1.forbids_removals.load(Relaxed) {
                return Err(Error::BackupStore("access is denied".into()));
            }
            while self.1.withholds_removals.load(Relaxed) {
                self.0.sleep(STALL_POLL).await;
            }
            self.write(|files| drop(files.remove(&file.to_string()))).await
        })
    }

    /// File by file, as in a bucket.
    fn remove_folder<'a>(&'a self, folder: &'a Address) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let Listing { folders, files } = self.list(folder).await?;
            for name in folders {
                self.remove_folder(&folder.join(&name)).await?;
            }
            for name in files.keys() {
                self.remove(&folder.join(name)).await?;
            }
            Ok(())
        })
    }
}
