//! A cell's list in the archive: who has which database, and may log in. A new cluster is made from the lists.
//!
//! A directory that lacks a database may be on old disks, so that proves nothing.
//!
//! LIST-1. A list has all databases of the one before, but for those that a record shows to have ended, or
//!         that a later list of another cell speaks for. Those that its cell does not serve are *carried*.
//! LIST-2. A list's version is above that of every list which the archive had. So a cell's latest is all that
//!         a restore needs of it, whatever disks it has run on.
//! LIST-3. A list names the tenants that have ended in its cell, for as long as another cell's may have them.
//! LIST-4. Of each tenant, the word with the highest version counts. A carried one keeps the version of the
//!         list that last had it served.
//! LIST-5. A tenant that has the URL of a carried one, and knows nothing of that, is on disks from before a rewind.
//!         It is stopped, like one that lacks commits of its own (WITNESS-2).
//! LIST-6. A directory on old disks first follows the lists (`behind.rs`). A tenant that it has stopped for a successor
//!         is listed as that one.
//! LIST-7. A tenant that `fleet restore` has made from a carried one is not stopped, and ends that once it is listed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_auth::{Fingerprint, hash};
use rookery_layout::{Quota, TenantId};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::{self, Format, FormatError};
use serde::{Deserialize, Serialize};

use super::root_sync::Edition;
use crate::api::{AddressRange, RetirePolicy, Totals};
use crate::credentials::{Inheritance, Verifier};
use crate::record::{Change, LoginKey, Subject, TokenRecord, Version};

/// The low bits of a version. They put a leader's list after one that its predecessor has yet to write.
const TERM_MASK: u64 = 0xffff;

#[derive(Default, Serialize, Deserialize)]
pub struct ArchivedDirectory {
    /// Those that are carried, and then the cell's own, but for those that are dropped or being restored.
    pub tenants: Vec<ArchivedTenant>,
    /// These two are the whole fleet's.
    pub tokens: Vec<TokenRecord>,
    pub quotas: Vec<(Option<Arc<str>>, Totals)>,
    pub saved_at: UnixMicros,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ArchivedTenant {
    pub name: String,
    pub id: TenantId,
    pub customer: Option<String>,
    pub quota: Quota,
    pub verifier: Verifier,
    /// As the tenant that takes its place is to have them.
    pub former_verifiers: Vec<Verifier>,
    pub is_suspended: bool,
    pub retire_policy: RetirePolicy,
}

#[derive(Default)]
pub struct List {
    pub directory: ArchivedDirectory,
    /// How far its copies of the fleet's records reach. A cell that is cut off may save old ones late.
    pub edition: Edition,
    pub(super) sequel: Sequel,
    /// The whole fleet's. From format 13.
    pub allowed_addresses: Vec<(LoginKey, Arc<[AddressRange]>)>,
    /// The key of this cluster's by which it is known to be signed (SIGN-1).
    pub(super) signer: Option<Fingerprint>,
}

/// What release 0.2.0 does not write, and passes over at a list's end. Before format 12 every version in it is zero.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sequel {
    pub version: u64,
    /// BEHIND-1.
    pub serial: u64,
    /// The list has every change of its cell's feed up to here.
    pub cursor: Version,
    pub carried: BTreeMap<TenantId, Carried>,
    pub ended: BTreeSet<TenantId>,
    /// These two are the whole fleet's.
    pub suspended: BTreeSet<TenantId>,
    pub retire_policies: BTreeMap<TenantId, RetirePolicy>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Carried {
    /// LIST-4.
    pub version: u64,
    /// The cell has a drop of it, but from before it was last served. Neither that nor its purge is its end.
    pub was_undropped: bool,
}

impl ArchivedTenant {
    pub fn login_key(&self) -> LoginKey {
        let login = self.former_verifiers.iter().find_map(|it| it.inherited(Inheritance::Login));
        (login.unwrap_or(self.id), self.verifier.nonce())
    }

    /// Oldest first.
    pub(super) fn passwords(&self) -> Vec<Verifier> {
        let former = self.former_verifiers.iter().filter(|it| !it.is_note());
        former.chain([&self.verifier]).cloned().collect()
    }
}

/// LIST-2.
pub(super) fn version_after(highest: u64, term: u64) -> u64 {
    (highest | TERM_MASK).saturating_add(1) | term & TERM_MASK
}

impl List {
    pub fn decode(bytes: &[u8]) -> Result<List, FormatError> {
        if Format::of(bytes)? >= Format::THIRTEEN {
            let (directory, edition, sequel, allowed_addresses) = format::decode(bytes)?;
            return Ok(List { directory, edition, sequel, allowed_addresses, signer: None });
        }
        // Of the lists of earlier releases, only those of several cells have an edition.
        let (directory, edition, sequel) = match format::decode(bytes) {
            Err(_) if Format::of(bytes)? < Format::TWELVE => match format::decode(bytes) {
                Ok((directory, edition)) => (directory, edition, Sequel::default()),
                Err(_) => (format::decode(bytes)?, Edition::default(), Sequel::default()),
            },
            whole => whole?,
        };
        Ok(List { directory, edition, sequel, ..List::default() })
    }

    pub(super) fn encode(&self, in_force: Format) -> Vec<u8> {
        let List { directory, edition, sequel, allowed_addresses, .. } = self;
        // It names no later format, since old disks may come back with the release that was on them.
        if !allowed_addresses.is_empty() {
            let all = (directory, edition, sequel, allowed_addresses);
            return format::encode_in(Format::THIRTEEN, &all);
        }
        let format = if in_force >= Format::TWELVE { Format::TWELVE } else { Format::SIX };
        format::encode_in(format, &(directory, edition, sequel))
    }

    /// Of what it says, but for when it was saved.
    pub(super) fn digest(&self) -> [u8; 32] {
        let ArchivedDirectory { tenants, tokens, quotas, .. } = &self.directory;
        let Sequel { carried, ended, suspended, retire_policies, .. } = &self.sequel;
        let words = (carried, ended, suspended, retire_policies, &self.allowed_addresses);
        hash(&format::encode(&(tenants, tokens, quotas, self.edition, words)))
    }

    /// Those of release 0.2.0 have none, and no sequel.
    pub(super) fn has_serial(&self) -> bool {
        self.sequel.serial > 0
    }

    /// Whether a fleet-wide record that it lacks does not exist.
    pub(super) fn is_complete_on(&self, subject: &Subject) -> bool {
        self.has_serial() || matches!(subject, Subject::Token { .. } | Subject::Quota(_))
    }

    /// Gives those without a sequel the suspensions and policies of the tenants that any of them has.
    pub(super) fn fill_in_sequels(lists: &mut [List]) {
        let tenants = || lists.iter().flat_map(|it| &it.directory.tenants);
        let suspended = BTreeSet::from_iter(tenants().filter(|it| it.is_suspended).map(|it| it.id));
        let with_policies = tenants().filter(|it| it.retire_policy != RetirePolicy::default());
        let policies = BTreeMap::from_iter(with_policies.map(|it| (it.id, it.retire_policy)));
        for List { sequel, .. } in lists.iter_mut().filter(|it| !it.has_serial()) {
            (sequel.suspended, sequel.retire_policies) = (suspended.clone(), policies.clone());
        }
    }

    /// Its copies of the root's records.
    pub(super) fn fleet_wide(&self) -> impl Iterator<Item = Change> {
        let (ArchivedDirectory { tokens, quotas, .. }, sequel) = (&self.directory, &self.sequel);
        (tokens.iter().cloned().map(Change::Token))
            .chain(
                quotas.iter().cloned().map(|(customer, limit)| Change::Quota { customer, limit }),
            )
            .chain(sequel.suspended.iter().copied().map(Change::Suspension))
            .chain(sequel.retire_policies.iter().map(|(&id, &it)| Change::RetirePolicy(id, it)))
            .chain(self.address_changes())
    }

    fn address_changes(&self) -> impl Iterator<Item = Change> {
        let all = self.allowed_addresses.iter().cloned();
        all.map(|(login, ranges)| Change::AllowedAddresses(login, ranges))
    }

    pub(super) fn ids(&self) -> BTreeSet<TenantId> {
        self.directory.tenants.iter().map(|it| it.id).collect()
    }

    pub(super) fn carried(&self) -> impl Iterator<Item = &ArchivedTenant> {
        self.directory.tenants.iter().filter(|it| self.sequel.carried.contains_key(&it.id))
    }

    /// The tenants that it has served or ended.
    pub(super) fn spoken_for(&self) -> BTreeSet<TenantId> {
        let mut ids = self.ids();
        ids.retain(|it| !self.sequel.carried.contains_key(it));
        &ids | &self.sequel.ended
    }

    /// Those that `next` lacks.
    pub(super) fn missing_from(&self, next: &List) -> BTreeMap<TenantId, Carried> {
        let (Sequel { version, carried, .. }, missing) = (&self.sequel, &self.ids() - &next.ids());
        let served = Carried { version: *version, was_undropped: false };
        missing.into_iter().map(|id| (id, *carried.get(&id).unwrap_or(&served))).collect()
    }

    /// LIST-1.
    pub(super) fn carry(&mut self, from: &List, carried: BTreeMap<TenantId, Carried>) {
        assert!(self.ids().iter().all(|it| !carried.contains_key(it)), "it serves none of them");
        let tenants = from.directory.tenants.iter().filter(|it| carried.contains_key(&it.id));
        self.directory.tenants.splice(..0, tenants.cloned());
        self.sequel.ended.retain(|it| !carried.contains_key(it));
        self.sequel.carried = carried;
    }

    /// LIST-4. The tenants that have each name, the one that was last served last. Only old disks leave several.
    pub fn databases(mut lists: Vec<List>) -> BTreeMap<String, Vec<ArchivedTenant>> {
        lists.sort_by_key(|it| it.directory.saved_at);
        let mut words = Vec::<(u64, TenantId, Option<ArchivedTenant>)>::new();
        for List { directory: ArchivedDirectory { tenants, .. }, sequel, .. } in lists {
            // Without versions, a name is the tenant's that was last listed with it.
            let names = BTreeSet::from_iter(tenants.iter().map(|it| &it.name));
            words.retain(|(version, _, it)| {
                *version > 0 || it.as_ref().is_none_or(|it| !names.contains(&it.name))
            });
            let version = |id| sequel.carried.get(&id).map_or(sequel.version, |it| it.version);
            words.extend(sequel.ended.iter().map(|&id| (sequel.version, id, None)));
            words.extend(tenants.into_iter().map(|it| (version(it.id), it.id, Some(it))));
        }
        words.sort_by_key(|it| it.0);
        let (mut settled, mut by_name) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let last_words = words.into_iter().rev().filter(|it| settled.insert(it.1));
        for tenant in last_words.filter_map(|it| it.2) {
            by_name.entry(tenant.name.clone()).or_default().insert(0, tenant);
        }
        by_name
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(version: u64, saved_at: i64, served: &[(&str, u64)], ended: &[u64]) -> List {
        let tenant = |&(name, id): &(&str, u64)| ArchivedTenant {
            name: name.into(),
            id: TenantId(id),
            customer: None,
            quota: Quota { size_bytes: 1, tps: 1 },
            verifier: Verifier::default(),
            former_verifiers: Vec::new(),
            is_suspended: false,
            retire_policy: RetirePolicy::Auto,
        };
        let mut list = List::default();
        list.directory.tenants = served.iter().map(tenant).collect();
        list.directory.saved_at = UnixMicros(saved_at);
        list.sequel.version = version;
        list.sequel.ended = ended.iter().copied().map(TenantId).collect();
        list
    }

    fn carrying(mut next: List, previous: &List) -> List {
        next.carry(previous, previous.missing_from(&next));
        next
    }

    fn restored(format: Format, lists: &[List]) -> Vec<Vec<u64>> {
        let lists = lists.iter().map(|it| List::decode(&it.encode(format)).unwrap()).collect();
        let ids = |tenants: Vec<ArchivedTenant>| tenants.iter().map(|it| it.id.0).collect();
        List::databases(lists).into_values().map(ids).collect()
    }

    #[test]
    fn the_last_word_on_a_tenant_counts_whatever_the_clocks_say() {
        for (one, other) in [(1, 2), (2, 1)] {
            let served = |version| list(version, one, &[("shop", 7)], &[]);
            let carried_on =
                carrying(list(9, one, &[], &[]), &carrying(list(8, 0, &[], &[]), &served(1)));
            let ended = || list(5, other, &[("shop", 8)], &[7]);
            assert_eq!(restored(Format::TWELVE, &[served(1), ended()]), [[8]]);
            assert_eq!(restored(Format::TWELVE, &[carried_on, ended()]), [[8]]);
            assert_eq!(restored(Format::TWELVE, &[served(6), ended()]), [[8, 7]]);
        }
    }

    #[test]
    fn before_format_12_a_name_is_that_of_the_last_list_to_have_it() {
        let lists = [list(0, 2, &[("shop", 8)], &[]), list(0, 1, &[("a", 3), ("shop", 7)], &[])];
        assert_eq!(restored(Format::ELEVEN, &lists), [[3], [8]]);
        let on_old_disks = carrying(list(0, 3, &[("shop", 7)], &[]), &lists[0]);
        assert_eq!(restored(Format::ELEVEN, &[on_old_disks]), [[8, 7]]);
    }

    #[test]
    fn a_list_comes_after_all_that_were_seen_and_after_a_late_one_of_an_earlier_term() {
        for highest in [0, 0xffff, 0x1_0000, 9 << 40] {
            assert!(highest < version_after(highest, 0));
            assert!(version_after(highest, 3) < version_after(highest, 4));
        }
    }
}
