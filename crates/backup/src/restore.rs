//! Filling the partitions of a new tenant from a backup.
//!
//! The new tenant has as many partitions as the old one had, and each gets the same rows, so one that
//! is larger than any node comes back without a row being moved or an index being built. All load at
//! once, straight from the vault, and each goes on after a failure from the last page that it committed.

use std::sync::Arc;

use futures::future::join_all;
use rookery_layout::{LayoutVersion, PartitionId};
use rookery_transaction::Leader;
use serde::{Deserialize, Serialize};

use crate::chunk::{Chunk, Page};
use crate::manifest::{Checksum, Manifest, damaged};
use crate::service::Task;
use crate::{Address, Backups, Error, Placed, Result};

/// Other tenants' commits wait behind this much in the log, give or take a page.
const COMMIT_BYTES: usize = 256 << 10;

/// One backup, and no other that may be put in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub address: Address,
    checksum: Checksum,
}

impl Backups {
    /// The backup at an address, or if that is a database's folder, the latest there whose name is
    /// `wanted`. If that one is damaged, no older one is quietly taken for it.
    pub async fn find(
        &self,
        address: &Address,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<(Source, Manifest)> {
        let mut names = self.names(address).await?;
        names.retain(|name| wanted(name));
        let within = Vec::from_iter(names.iter().map(|name| address.join(name)));
        for address in [address.clone()].into_iter().chain(within) {
            if let Some((manifest, checksum)) = Manifest::open(&*self.vault, &address).await? {
                return Ok((Source { address, checksum }, manifest));
            }
        }
        Err(Error::Refused(format!(
            "there is no finished backup at {address}; `rookery db backups` lists them"
        )))
    }

    /// Returns once `partitions`, which are new and as many as the manifest's parts, hold the backup.
    pub async fn restore(&self, source: &Source, partitions: &[Placed]) -> Result<()> {
        let Manifest { mut layout, parts, .. } = self.reopen(source).await?;
        assert_eq!(parts.len(), partitions.len());
        let tasks = Vec::from_iter((0..parts.len()).map(|part| Task::Load(source.clone(), part)));
        let loads =
            partitions.iter().zip(&tasks).map(|(placed, task)| self.assign::<()>(placed, task));
        // All are waited for, or every new try would queue another behind each that is still loading.
        let failures = join_all(Vec::from_iter(loads)).await.into_iter().filter_map(Result::err);
        failures.max_by_key(|error| matches!(error, Error::Refused(_))).map_or(Ok(()), Err)?;

        let heir = |old: &mut PartitionId| {
            *old = partitions[parts.iter().position(|it| it.0 == *old).expect("it is sound")].0;
        };
        layout.scheme.partitions.iter_mut().for_each(heir);
        // Orders are numbered by a directory, and this may be another.
        (layout.version, layout.order) = (LayoutVersion(1), 0);
        if !layout.is_whole() {
            self.assign::<()>(&partitions[0], &Task::Unite(layout)).await?;
        }
        Ok(())
    }

    async fn reopen(&self, Source { address, checksum }: &Source) -> Result<Manifest> {
        let opened = Manifest::open(&*self.vault, address).await?.filter(|it| it.1 == *checksum);
        let gone =
            || Error::Refused(format!("the backup {address} is gone, or not every node sees it"));
        opened.map(|(manifest, _)| manifest).ok_or_else(gone)
    }

    /// At the leader of the partition that takes `part`.
    pub(crate) async fn load(
        &self,
        leader: &Arc<Leader>,
        source: &Source,
        part: usize,
    ) -> Result<()> {
        let manifest = self.reopen(source).await?;
        let (loaded, mut first) = (leader.pages_loaded().await?, 0);
        for (number, chunk) in manifest.chunks.into_iter().enumerate() {
            let pages = if chunk.part.is_none_or(|it| it == part) { chunk.pages } else { 0 };
            let done = loaded.saturating_sub(first);
            if done < pages {
                let mut rest = self.fetch(&source.address, number, chunk).await?;
                rest.drain(..done as usize);
                self.commit(leader, first + done, rest).await?;
            }
            first += pages;
        }
        if part == 0 {
            leader.skip_ids_through(manifest.last_id).await?;
        }
        Ok(())
    }

    async fn fetch(&self, folder: &Address, number: usize, chunk: Chunk) -> Result<Vec<Page>> {
        let name = Chunk::name(number);
        let file = self.vault.get(&folder.join(&name)).await?;
        let file = file.ok_or_else(|| damaged(folder, format!("{name} is missing")))?;
        let pages = self.cluster.env().offload(move || chunk.unpack(&file)).await;
        pages.ok_or_else(|| damaged(folder, format!("{name} has the wrong checksum")))
    }

    async fn commit(&self, leader: &Arc<Leader>, mut first: u64, pages: Vec<Page>) -> Result<()> {
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            if leader.is_draining() {
                return Err(Error::Interrupted("its leader is handing over".into()));
            }
            let (began, mut batch, mut bytes) = (self.cluster.env().now(), Vec::new(), 0);
            while let Some(page) = pages.next_if(|_| bytes < COMMIT_BYTES) {
                bytes += page.size_bytes();
                batch.push(page.into_rows());
            }
            let count = batch.len() as u64;
            leader.load(first, batch).await?;
            first += count;
            self.cluster.rest_after_copying(began, bytes).await;
        }
        Ok(())
    }
}
