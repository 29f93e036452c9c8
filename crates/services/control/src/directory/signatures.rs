//! Telling this cluster's own lists from whatever else somebody has put in their place.
//!
//! SIGN-1. From format 12 on, a list ends with a signature by the cluster's secret, which earlier builds pass over.
//!         It covers the list's cluster, branch, cell and version too.
//! SIGN-2. A directory follows no list without one, once it has saved its own under that rule. Until then its disks may be
//!         from before the upgrade, and it follows an earlier release's list unless that shows itself to be a stranger's.
//! SIGN-3. While an earlier release may lead it, it also carries on what an unsigned list has. That serves nobody.

use std::collections::BTreeSet;

use rookery_auth::{Fingerprint, Secret, hash, sign};
use rookery_backup::Shelf;
use rookery_runtime::CellId;
use rookery_runtime::format::Format;

use super::DirectoryLeader;
use super::lists::List;
use super::rows::{Rows, Single};
use crate::node::mirror::Mirror;
use crate::{Error, Result};

fn signature(secret: &Secret, shelf: &Shelf, cell: CellId, version: u64, body: &[u8]) -> [u8; 32] {
    let place = format!("{}/{cell}-{version:x}/", shelf.archive().name());
    sign(&secret.derive("lists of databases"), &[place.as_bytes(), &hash(body)].concat())
}

impl List {
    /// Whether it has a database with the URL of one of the mirror's.
    pub fn shares_a_database_with(&self, mirror: &Mirror) -> bool {
        let own = BTreeSet::from_iter(mirror.tenants().iter().map(|it| it.login_key()));
        self.directory.tenants.iter().any(|it| own.contains(&it.login_key()))
    }

    /// It has databases or tokens, and the mirror has none of them.
    pub fn is_foreign_to(&self, mirror: &Mirror) -> bool {
        let (tenants, tokens) = (&self.directory.tenants, &self.directory.tokens);
        let is_known = |token| mirror.read().tokens.values().any(|it| it == token);
        let is_empty = tenants.is_empty() && tokens.is_empty();
        !(is_empty || self.shares_a_database_with(mirror) || tokens.iter().any(is_known))
    }
}

impl DirectoryLeader {
    /// That which a list that is written now is signed by.
    pub(super) fn signer(&self) -> Option<Fingerprint> {
        let signs = self.cluster().format() >= Format::TWELVE;
        signs.then(|| self.directory.keyring.current().fingerprint())
    }

    /// SIGN-1.
    pub(super) async fn write_list(
        &self,
        shelf: &Shelf,
        version: u64,
        list: &mut List,
    ) -> Result<()> {
        let (format, secret) = (self.cluster().format(), self.directory.keyring.current());
        let mut bytes = list.encode(format);
        if format >= Format::TWELVE {
            bytes.extend(signature(&secret, shelf, self.cell(), version, &bytes));
            list.signer = Some(secret.fingerprint());
        }
        Ok(self.directory.backups.save_list(shelf, self.cell(), version, bytes).await?)
    }

    /// SIGN-2.
    pub(super) async fn demand_signatures(&self) -> Result<()> {
        if self.signer().is_none() || self.demands_signatures().await? {
            return Ok(());
        }
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Signs, |_| ()).await?;
        rows.commit().await
    }

    async fn demands_signatures(&self) -> Result<bool> {
        Ok(Rows::snapshot(&self.leader)?.single::<()>(Single::Signs).await?.is_some())
    }

    /// SIGN-2.
    pub(super) async fn may_follow(&self, list: &List) -> Result<bool> {
        Ok(list.signer.is_some()
            || !self.demands_signatures().await? && !list.is_foreign_to(&self.agent().mirror))
    }

    /// `None` if it is damaged, is under a former key, or cannot be this cluster's (SIGN-3).
    pub(super) async fn read_list(
        &self,
        shelf: &Shelf,
        cell: CellId,
        version: u64,
    ) -> Result<Option<List>> {
        let bytes = match self.directory.backups.read_list(shelf, cell, version).await {
            Err(error) if error.is_of_former_key() => Err(error.to_string()),
            read => read?,
        };
        let bytes =
            bytes.inspect_err(|flaw| tracing::warn!(flaw, "a list of databases cannot be read"));
        let Ok(bytes) = bytes else { return Ok(None) };
        // Hashes are compared, so that the time which that takes tells nothing.
        let has_signed = |secret: &Secret| {
            bytes.split_last_chunk::<32>().is_some_and(|(body, found)| {
                hash(&signature(secret, shelf, cell, version, body)) == hash(found)
            })
        };
        if let Some(secret) = self.directory.keyring.all().iter().find(|it| has_signed(it)) {
            let unreadable = |it| Error::Refused(format!("cannot read a list of databases: {it}"));
            let list = List::decode(&bytes).map_err(unreadable)?;
            return Ok(Some(List { signer: Some(secret.fingerprint()), ..list }));
        }
        if self.cluster().format() >= Format::FIFTEEN && self.demands_signatures().await? {
            tracing::warn!(%cell, version, "a list of databases is not this cluster's, and is passed over");
            return Ok(None);
        }
        Ok(List::decode(&bytes).ok())
    }
}
