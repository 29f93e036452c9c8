//! Telling this cluster's own lists from whatever else somebody has put in their place.
//!
//! SIGN-1. From format 12 on, a list ends with a signature by the cluster's secret, which earlier builds pass over.
//!         It covers the list's cluster, branch, cell and version too.
//! SIGN-2. A directory follows no list without one, once it has saved its own under that rule. Until then its disks may be
//!         from before the upgrade, and it follows an earlier release's list unless that shows itself to be a stranger's.
//! SIGN-3. While an earlier release may lead it, it also carries on what an unsigned list has. That serves nobody.
//! SIGN-4. Disks may come back from before the secret was replaced. So a list is signed by the former secrets too, and a
//!         directory believes the one that it last signed by. Once it has signed by the next, that one forges nothing.
//! SIGN-5. A file that it cannot believe hides no earlier list.

use std::collections::BTreeSet;
use std::iter::successors;

use rookery_auth::{Fingerprint, Secret, hash, sign};
use rookery_backup::Shelf;
use rookery_runtime::CellId;
use rookery_runtime::format::Format;

use super::DirectoryLeader;
use super::lists::List;
use super::rows::{Rows, Single};
use crate::node::mirror::Mirror;
use crate::{Error, Result};

/// SIGN-4. Disks from before so many replacements of the secret follow no list.
const KEYS_MAX: usize = 32;

/// What signs lists for a secret. It tells nothing of that.
type Key = [u8; 32];

/// What a list is read for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// SIGN-2.
    Follow,
    /// SIGN-3.
    Carry,
}

fn key_of(secret: &Secret) -> Key {
    secret.derive("lists of databases")
}

fn signature(key: &Key, shelf: &Shelf, cell: CellId, version: u64, digest: [u8; 32]) -> [u8; 32] {
    let place = format!("{}/{cell}-{version:x}/", shelf.archive().name());
    sign(key, &[place.as_bytes(), &digest].concat())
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
        signs.then(|| hash(&key_of(&self.directory.keyring.current())))
    }

    /// SIGN-4. Those that its lists have been signed by, the latest last.
    async fn used_keys(&self) -> Result<Vec<Key>> {
        Ok(Rows::snapshot(&self.leader)?.single(Single::ListKeys).await?.unwrap_or_default())
    }

    /// SIGN-1.
    pub(super) async fn write_list(
        &self,
        shelf: &Shelf,
        version: u64,
        list: &mut List,
    ) -> Result<()> {
        let format = self.cluster().format();
        let mut bytes = list.encode(format);
        if format >= Format::TWELVE {
            let (mut keys, present) =
                (self.used_keys().await?, key_of(&self.directory.keyring.current()));
            keys.retain(|it| *it != present);
            for key in keys.iter().chain([&present]) {
                bytes.extend(signature(key, shelf, self.cell(), version, hash(&bytes)));
            }
            list.signer = Some(hash(&present));
        }
        Ok(self.directory.backups.save_list(shelf, self.cell(), version, bytes).await?)
    }

    /// SIGN-2 and SIGN-4, once the archive has no later list of its own by another than the `signer`.
    pub(super) async fn demand_signatures(&self, signer: Option<Fingerprint>) -> Result<()> {
        let mut keys = self.directory.keyring.all().into_iter().map(|it| key_of(&it));
        let Some(present) = keys.find(|it| Some(hash(it)) == signer) else { return Ok(()) };
        if self.used_keys().await?.last() == Some(&present) {
            return Ok(());
        }
        let add = |used: Option<Vec<Key>>| {
            let mut keys = used.unwrap_or_default();
            keys.retain(|it| *it != present);
            keys.push(present);
            keys.split_off(keys.len().saturating_sub(KEYS_MAX))
        };
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Signs, |_| ()).await?;
        rows.replace_single(Single::ListKeys, add).await?;
        rows.commit().await
    }

    async fn demands_signatures(&self) -> Result<bool> {
        Ok(Rows::snapshot(&self.leader)?.single::<()>(Single::Signs).await?.is_some())
    }

    /// SIGN-2.
    async fn may_follow(&self, list: &List) -> Result<bool> {
        Ok(list.signer.is_some()
            || !self.demands_signatures().await? && !list.is_foreign_to(&self.agent().mirror))
    }

    /// SIGN-5. With the version in its name.
    pub(super) async fn latest_list(
        &self,
        shelf: &Shelf,
        cell: CellId,
        purpose: Purpose,
    ) -> Result<Option<(u64, List)>> {
        for version in shelf.versions(cell).into_iter().rev() {
            if let Some(list) = self.read_list(shelf, cell, version).await?
                && (purpose == Purpose::Carry || self.may_follow(&list).await?)
            {
                return Ok(Some((version, list)));
            }
        }
        Ok(None)
    }

    /// `None` if it is damaged, is under a former key, or cannot be this cluster's (SIGN-3).
    async fn read_list(&self, shelf: &Shelf, cell: CellId, version: u64) -> Result<Option<List>> {
        let bytes = match self.directory.backups.read_list(shelf, cell, version).await {
            Err(error) if error.is_of_former_key() => Err(error.to_string()),
            read => read?,
        };
        let bytes =
            bytes.inspect_err(|flaw| tracing::warn!(flaw, "a list of databases cannot be read"));
        let Ok(bytes) = bytes else { return Ok(None) };
        let mut keys = Vec::from_iter(self.directory.keyring.all().iter().map(|it| key_of(it)));
        keys.extend(self.used_keys().await?.pop());
        // Each signature covers all before it. The present secret's follows the used ones, and the archive's that.
        let signatures = successors(bytes.split_last_chunk::<32>(), |it| it.0.split_last_chunk());
        for (body, found) in signatures.take(KEYS_MAX + 2) {
            let digest = hash(body);
            // Hashes are compared, so that the time which that takes tells nothing.
            let has_signed =
                |key: &&Key| hash(&signature(key, shelf, cell, version, digest)) == hash(found);
            if let Some(key) = keys.iter().find(has_signed) {
                let unreadable =
                    |it| Error::Refused(format!("cannot read a list of databases: {it}"));
                let list = List::decode(body).map_err(unreadable)?;
                return Ok(Some(List { signer: Some(hash(key)), ..list }));
            }
        }
        if self.cluster().format() >= Format::FIFTEEN && self.demands_signatures().await? {
            tracing::warn!(%cell, version, "a list of databases is not this cluster's, and is passed over");
            return Ok(None);
        }
        Ok(List::decode(&bytes).ok())
    }
}
