//! Telling a cluster's own files from whatever else somebody has put in their place. From format 16 on.
//!
//! TRUST-1. A cluster signs the manifests, the lists, the attestations and all in the heads of the archive's files that it
//!          writes. Its key is drawn once and is only on its disks, so it outlasts secrets, and old disks have it too.
//! TRUST-2. A signature names the cluster and the branch. In a backup it names the tenant too.
//! TRUST-3. What it had written before has none. So it once leaves a signed *voucher* in each folder, for what is there.
//! TRUST-4. From then on it believes nothing else under its own names. Such a file of the archive counts as absent.
//!          Such a manifest counts as damaged, since no older backup may quietly be taken for it.
//! TRUST-5. Another cluster has no key. It only passes over the files of the archive that name another.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rookery_auth::{hex, sign};
use rookery_runtime::Env;
use serde::{Deserialize, Serialize};

use crate::archive::{INCOMING, archive_of, is_log_name, is_small_file};
use crate::manifest::{self, CONTINUED, Checksum, checksum};
use crate::resume::{OWN_LOG, PROGRESS};
use crate::series::{Name, OLD_DISKS_SUFFIX};
use crate::{Address, Backups, REWINDING_SUFFIX, Result, Writer};

/// One that is taken up again after so many others is vouched for anew.
const PLACES_MAX: usize = 16;
const VOUCHER_SUFFIX: &str = ".vouched";
const VOUCHERS_KEPT_MAX: usize = 64;

pub(crate) type Signature = [u8; 32];

/// One for the whole fleet.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    key: [u8; 32],
    /// The places that have vouchers. `None` if the cluster had no place before it had this key, and so needs none.
    vouched: Option<Vec<Address>>,
}

impl fmt::Debug for Signing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Signing").field("vouched", &self.vouched).finish_non_exhaustive()
    }
}

impl Signing {
    pub fn draw(env: &dyn Env, has_had_place: bool) -> Signing {
        let mut key = [0; 32];
        env.fill_random(&mut key);
        Signing { key, vouched: has_had_place.then(Vec::new) }
    }

    /// TRUST-4.
    pub fn is_demanded_at(&self, root: &Address) -> bool {
        self.vouched.as_ref().is_none_or(|all| all.contains(root))
    }

    /// After [`Backups::vouch`].
    pub fn demand_at(&mut self, root: &Address) {
        if let Some(all) = self.vouched.as_mut().filter(|it| !it.contains(root)) {
            all.drain(..(all.len() + 1).saturating_sub(PLACES_MAX));
            all.push(root.clone());
        }
    }
}

/// The cluster's key, for the files of one of its branches.
#[derive(Clone)]
pub(crate) struct Signer {
    key: [u8; 32],
    /// TRUST-4.
    pub is_demanded: bool,
}

impl Signer {
    pub fn sign(&self, digest: &Checksum) -> Signature {
        sign(&self.key, digest)
    }

    pub fn has_signed(&self, digest: &Checksum, signature: &Signature) -> bool {
        // Hashes are compared, so that the time which that takes tells nothing.
        checksum(&self.sign(digest)) == checksum(signature)
    }

    /// A copy of the cluster from before the upgrade has a key of its own, and the same folders.
    /// There are two, since the loss of an only one would look as if the folder had nothing.
    fn vouchers_in(&self, folder: &Address) -> [Address; 2] {
        let key = hex(&self.sign(&Checksum::default())[..8]);
        ["", ".again"].map(|it| folder.join(&format!("{key}{it}{VOUCHER_SUFFIX}")))
    }

    /// What `file` holds before its signature and its checksum, if it has both.
    fn open<'a>(&self, file: &Address, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (signed, _) = bytes.split_last_chunk::<{ size_of::<Checksum>() }>()?;
        let (body, signature) = signed.split_last_chunk()?;
        self.has_signed(&digest_of(file, body), signature).then_some(body)
    }

    fn close(&self, file: &Address, body: &[u8]) -> Bytes {
        let mut bytes = [body, &self.sign(&digest_of(file, body))].concat();
        bytes.extend(checksum(&bytes));
        bytes.into()
    }
}

/// TRUST-2. A backup's folder may be moved, or be given another time or id. Its manifest has the true one.
fn digest_of(file: &Address, body: &[u8]) -> Checksum {
    let folder = file.parent().unwrap_or(file.clone());
    let folder = match Name::parse(folder.name()) {
        Some(name) if [CONTINUED, PROGRESS].contains(&file.name()) => {
            format!("{}-{:x}", name.lineage, name.id)
        }
        Some(name) => name.lineage.to_owned(),
        None => folder.name().to_owned(),
    };
    checksum(&[format!("{folder}/{}/", file.name()).as_bytes(), &checksum(body)].concat())
}

/// The archive that this is, or that continues the backup whose own log it is.
pub(crate) fn branch_of_logs(archive: &Address) -> Option<Address> {
    match archive.name() {
        OWN_LOG => archive_of(&archive.parent()?),
        _ => Some(archive.clone()),
    }
}

/// The same for a backup, or for a folder in an archive.
fn branch_of(folder: &Address) -> Option<Address> {
    archive_of(folder).or_else(|| branch_of_logs(&folder.parent()?))
}

/// What the vouchers in a folder name, by whichever key.
#[derive(Default)]
pub(crate) struct Named(BTreeSet<Checksum>);

impl Named {
    pub fn has(&self, log: &Address) -> bool {
        self.0.contains(&digest_of(log, &[]))
    }
}

/// Those that were last read, by their addresses.
pub(crate) type Vouchers = Mutex<BTreeMap<Address, Arc<BTreeSet<Checksum>>>>;

impl Backups {
    /// `None` unless that is the archive of one of this cluster's branches, in whatever place.
    pub(crate) fn signer_of(&self, archive: &Address) -> Option<Signer> {
        let (signing, writer) = self.archiver.policy.signing()?;
        let root = archive.parent().filter(|_| writer.has_archive(archive))?;
        let key = sign(&signing.key, archive.name().as_bytes());
        Some(Signer { key, is_demanded: signing.is_demanded_at(&root) })
    }

    fn signer_in(&self, folder: &Address) -> Option<Signer> {
        self.signer_of(&branch_of(folder)?)
    }

    /// TRUST-1, for a file that ends with its checksum. Whoever decodes it passes over the signature before that.
    pub(crate) fn signed(&self, file: &Address, bytes: impl Into<Bytes>) -> Bytes {
        let bytes = bytes.into();
        match file.parent().and_then(|it| self.signer_in(&it)) {
            Some(signer) => signer.close(file, &bytes[..bytes.len() - size_of::<Checksum>()]),
            None => bytes,
        }
    }

    /// Writes such a file. If the key has come meanwhile, it may be too late for a voucher, and so is written again.
    pub(crate) async fn put_signed<F: Future<Output = Result<()>>>(
        &self,
        file: &Address,
        bytes: Bytes,
        put: impl Fn(Bytes) -> F,
    ) -> Result<()> {
        let first = self.signed(file, bytes.clone());
        put(first.clone()).await?;
        match self.signed(file, bytes) {
            second if second != first => put(second).await,
            _ => Ok(()),
        }
    }

    /// TRUST-4, for such a file.
    pub(crate) async fn believes(&self, file: &Address, bytes: &[u8]) -> Result<bool> {
        match file.parent().and_then(|it| self.signer_in(&it)).filter(|it| it.is_demanded) {
            Some(signer) if signer.open(file, bytes).is_none() => {
                Ok(self.is_vouched(&signer, file, bytes).await? == Some(true))
            }
            _ => Ok(true),
        }
    }

    /// TRUST-3. The name of a file of the archive stands for its bytes, so those are left out.
    /// `None` if its vouchers are damaged.
    pub(crate) async fn is_vouched(
        &self,
        signer: &Signer,
        file: &Address,
        bytes: &[u8],
    ) -> Result<Option<bool>> {
        let Some(folder) = file.parent() else { return Ok(Some(false)) };
        let vouchers = signer.vouchers_in(&folder);
        let meant = [digest_of(file, bytes), illegible(file)];
        let has_it = |all: &Arc<BTreeSet<Checksum>>| meant.iter().any(|it| all.contains(it));
        if self.vouchers.lock().get(&vouchers[0]).is_some_and(has_it) {
            return Ok(Some(true));
        }
        let mut verdict = Some(false);
        for voucher in &vouchers {
            let Some(found) = self.backup_store.get(voucher).await? else { continue };
            let Some(digests) = signer.open(voucher, &found) else {
                verdict = None;
                continue;
            };
            let digests = Arc::new(BTreeSet::from_iter(digests.as_chunks().0.iter().copied()));
            let mut kept = self.vouchers.lock();
            if kept.len() >= VOUCHERS_KEPT_MAX {
                kept.clear();
            }
            kept.insert(vouchers[0].clone(), digests.clone());
            return Ok(Some(has_it(&digests)));
        }
        Ok(verdict)
    }

    /// It needs no key, and proves nothing.
    pub(crate) async fn named_in(&self, folder: &Address) -> Result<Named> {
        let mut named = Named::default();
        for name in self.backup_store.list(folder).await?.files.into_keys() {
            if name.ends_with(VOUCHER_SUFFIX) {
                let bytes = self.backup_store.get(&folder.join(&name)).await?.unwrap_or_default();
                named.0.extend(bytes.as_chunks().0.iter().copied());
            }
        }
        Ok(named)
    }

    /// TRUST-3, once every node signs what it writes.
    pub async fn vouch(&self, root: &Address, writer: &Writer) -> Result<()> {
        self.check_marker(root).await?;
        for name in self.backup_store.list(root).await?.folders {
            let folder = root.join(&name);
            if writer.has_archive(&folder) {
                self.vouch_for_logs(&folder).await?;
            } else if may_be_databases(&name) {
                for name in self.backup_store.list(&folder).await?.folders {
                    let backup = folder.join(&name);
                    if archive_of(&backup).is_some_and(|it| writer.has_archive(&it))
                        && self.vouch_in(&backup).await?.iter().any(|it| it == OWN_LOG)
                    {
                        self.vouch_for_logs(&backup.join(OWN_LOG)).await?;
                    }
                }
            }
        }
        // A directory that has lost its mount looks empty.
        self.check_marker(root).await
    }

    /// A file may be sorted meanwhile. It is then signed, or by another cluster only moved if no voucher names it yet.
    async fn vouch_for_logs(&self, archive: &Address) -> Result<()> {
        self.vouch_in(&archive.join(INCOMING)).await?;
        for name in self.backup_store.list(archive).await?.folders {
            if name != INCOMING {
                self.vouch_in(&archive.join(&name)).await?;
            }
        }
        Ok(())
    }

    /// Returns the folders in it.
    async fn vouch_in(&self, folder: &Address) -> Result<Vec<String>> {
        let unsigned = || crate::Error::Interrupted("this node has no key to sign with".into());
        let signer = self.signer_in(folder).ok_or_else(unsigned)?;
        let (listing, mut digests) = (self.backup_store.list(folder).await?, Vec::new());
        for name in listing.files.keys() {
            let file = folder.join(name);
            if is_log_name(name) {
                digests.push(digest_of(&file, &[]));
            } else if manifest::is_name(name) || is_small_file(name) {
                match self.backup_store.get(&file).await {
                    Ok(bytes) => digests.extend(bytes.map(|it| digest_of(&file, &it))),
                    Err(error) if error.is_of_former_key() => digests.push(illegible(&file)),
                    Err(error) => return Err(error),
                }
            }
        }
        if !digests.is_empty() {
            for voucher in signer.vouchers_in(folder) {
                self.backup_store
                    .put(&voucher, signer.close(&voucher, digests.as_flattened()))
                    .await?;
            }
        }
        Ok(listing.folders)
    }
}

/// A place may have other folders, such as `lost+found`, which a node may not read.
fn may_be_databases(folder: &str) -> bool {
    let mut suffixes = [REWINDING_SUFFIX, OLD_DISKS_SUFFIX].into_iter();
    let name = suffixes.find_map(|it| folder.strip_suffix(it)).unwrap_or(folder);
    name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
}

/// KEY-2. It stands for whatever a file holds that could not be read, since its key may come back.
fn illegible(file: &Address) -> Checksum {
    digest_of(file, b"under a former key")
}
