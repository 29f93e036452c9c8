//! Whose a file of the archive is, by the rules in `signing`.
//!
//! Each item in its head is signed by itself. So a cluster without the key can sort the files of one that still runs.

use std::collections::BTreeMap;

use rookery_runtime::format;
use serde::{Deserialize, Serialize};

use super::file::{Contents, Section, short_checksum};
use crate::manifest::{Checksum, checksum};
use crate::signing::{Signature, Signer, branch_of_logs};
use crate::{Address, Backups, Result};

/// They follow a file's [`Contents`]. From format 16 on.
#[derive(Serialize, Deserialize)]
pub(super) struct Signatures {
    /// The short checksum of its name (TRUST-5).
    archive: u64,
    /// Of the [`Contents::digests`].
    items: Vec<Signature>,
}

/// By the digests of their items.
pub(super) type Carried = BTreeMap<Checksum, Signature>;

/// The branch that some files are written for, or are taken to be of.
pub(super) struct Author {
    archive: Option<u64>,
    signer: Option<Signer>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Credit {
    Believed,
    /// Only where it lies, and under its name.
    Vouched,
    Strangers,
    /// The vouchers of its folder are damaged.
    Unknown,
}

impl Contents {
    fn digests(&self) -> impl Iterator<Item = Checksum> {
        fn digest(kind: u8, item: &impl Serialize) -> Checksum {
            checksum(&format::encode(&(kind, item)))
        }
        // A body that was cut short stays so when it is sorted, and its checksum shows that.
        let sections =
            self.sections.iter().map(|it| digest(0, &Section { bytes: 0, ..it.clone() }));
        sections
            .chain(self.resolved.iter().map(|it| digest(1, it)))
            .chain(self.clean_cuts.iter().map(|it| digest(2, it)))
    }
}

impl Signatures {
    pub fn carried(&self, head: &Contents) -> Carried {
        head.digests().zip(self.items.iter().copied()).collect()
    }
}

impl Author {
    pub fn has_key(&self) -> bool {
        self.signer.is_some()
    }

    /// `None` unless it has one for each item.
    pub fn sign(&self, head: &Contents, carried: &Carried) -> Option<Signatures> {
        let sign = |it| carried.get(&it).copied().or_else(|| Some(self.signer.as_ref()?.sign(&it)));
        let items = head.digests().map(sign).collect::<Option<_>>()?;
        Some(Signatures { archive: self.archive?, items })
    }
}

impl Backups {
    pub(super) fn author(&self, archive: &Address) -> Author {
        let branch = branch_of_logs(archive);
        Author {
            archive: branch.as_ref().map(|it| short_checksum(it.name().as_bytes())),
            signer: branch.and_then(|it| self.signer_of(&it)),
        }
    }

    /// TRUST-4 and TRUST-5.
    pub(super) async fn credit(
        &self,
        file: &Address,
        head: &Contents,
        signatures: Option<&Signatures>,
    ) -> Result<Credit> {
        let archive = file.parent().and_then(|it| it.parent()).expect("it is in an archive");
        let Author { archive, signer } = self.author(&archive);
        if signatures.zip(archive).is_some_and(|(it, own)| it.archive != own) {
            return Ok(Credit::Strangers);
        }
        let Some(signer) = signer.filter(|it| it.is_demanded) else { return Ok(Credit::Believed) };
        let mut items = signatures.iter().flat_map(|it| &it.items);
        if head
            .digests()
            .all(|digest| items.next().is_some_and(|it| signer.has_signed(&digest, it)))
        {
            return Ok(Credit::Believed);
        }
        Ok(match self.is_vouched(&signer, file, &[]).await? {
            Some(true) => Credit::Vouched,
            Some(false) => Credit::Strangers,
            None => Credit::Unknown,
        })
    }
}
