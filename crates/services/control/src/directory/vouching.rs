//! At the root: vouching for the files that the cluster wrote before it signed them (TRUST-3 in `backup/src/signing.rs`).

use std::time::Duration;

use rookery_backup::Signing;

use super::root_sync::{Edition, News};
use super::rows::{EXCLUSIVE, Rows};
use super::{Archive, DirectoryLeader, Request};
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, Subject};
use crate::{Error, Result};

const POLL: Duration = Duration::from_secs(2);
/// For the key to reach the nodes. One that it does not reach leaves a gap, which is mended (ARCHIVE-7).
const KEY_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(30);

impl DirectoryLeader {
    /// Runs until the term ends.
    pub(super) async fn keep_vouching(&self) {
        let env = self.cluster().env();
        loop {
            env.sleep(POLL).await;
            if let Some((signing, archive)) = self.unvouched()
                && let Err(error) = Box::pin(self.vouch_for_files(signing, &archive)).await
            {
                tracing::warn!(%error, "the place for backups may still have files that are not signed");
                env.sleep(RETRY_PAUSE).await;
            }
        }
    }

    fn unvouched(&self) -> Option<(Signing, Archive)> {
        let is_root = self.is_root();
        let state = self.agent().mirror.read();
        let (signing, archive) = (state.signing.clone()?, Archive::of(&state)?);
        (is_root && !signing.is_demanded_at(&archive.policy.root)).then_some((signing, archive))
    }

    async fn vouch_for_files(&self, mut signing: Signing, archive: &Archive) -> Result<()> {
        let (known, request) =
            (Change::Signing(signing.clone()), Request::News(Edition::default()));
        for cell in self.agent().other_cells() {
            let news: Option<News> = self.agent().ask_directory(cell, &request, PATIENCE).await?;
            if !news.is_some_and(|it| it.records.contains(&known)) {
                return Err(Error::Unavailable(format!("cell {cell} has no key to sign with yet")));
            }
        }
        self.cluster().env().sleep(KEY_PATIENCE).await;
        self.directory.backups.vouch(&archive.policy.root, &archive.writer).await?;
        let mut rows = Rows::locking(&self.leader).await?;
        if rows.latest(&Subject::Signing, EXCLUSIVE).await? != Some(known) || !self.is_root() {
            return Ok(());
        }
        signing.demand_at(&archive.policy.root);
        rows.publish(&self.directory.feed, Change::Signing(signing)).await?;
        tracing::info!(
            "only this cluster's own files are believed at the place for backups from now on"
        );
        self.agent().mirror.catch_up(PATIENCE).await
    }
}
