//! The logins that have been taken from a tenant, as each of its partitions records them.
//!
//! A gateway goes by its mirror, which may be old without its knowing. So an order that ends a login
//! is answered only once every partition has committed it, and their leaders refuse the session.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rookery_kv as kv;
use rookery_runtime::panic::Mutex;
use serde::{Deserialize, Serialize};

use crate::Leader;
use crate::commit::outcome::decode;
use crate::reading::read::Reader;
use crate::tenancy::TENANT;

const KEY: &[u8] = b"withdrawals";
/// From format 15.
const ADDRESSES_KEY: &[u8] = b"addresses";
/// Only a mirror that has missed more retirements than this still has a password that is forgotten here.
const RETIRED_MAX: usize = 4096;

/// Tells one of a tenant's passwords from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordId(pub u64);

/// Whether a tenant was suspended as of one place in the root's order of changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspension {
    pub as_of: u64,
    pub is_in_force: bool,
}

/// Where a tenant's clients may come from, likewise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub as_of: u64,
    /// The first and the last address of each range. `None` allows any.
    pub ranges: Option<Vec<(IpAddr, IpAddr)>>,
}

/// Merging one twice, or late, does no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Oldest first.
    pub retired: Vec<PasswordId>,
    pub suspension: Suspension,
    /// It is stored and sent beside the rest.
    #[serde(skip)]
    pub whereabouts: Whereabouts,
}

/// Why a session is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revocation {
    Retirement,
    Suspension,
    /// From format 15, like the rest.
    Address,
    /// This and the next are the catalog's to say.
    Role,
    Replication,
}

/// What a leader has of them in memory. Most have none, and take no lock to see that.
#[derive(Default)]
pub(crate) struct Withdrawn {
    has_any: AtomicBool,
    all: Mutex<Revocations>,
}

impl Revocations {
    fn merge(&mut self, other: &Revocations) {
        for password in &other.retired {
            if !self.retired.contains(password) {
                self.retired.push(*password);
            }
        }
        self.retired.drain(..self.retired.len().saturating_sub(RETIRED_MAX));
        self.suspension = self.suspension.max(other.suspension);
        if other.whereabouts.as_of > self.whereabouts.as_of {
            self.whereabouts = other.whereabouts.clone();
        }
    }
}

impl Withdrawn {
    pub fn any(&self) -> Option<Revocations> {
        self.has_any.load(Ordering::Acquire).then(|| self.all.lock().clone())
    }

    pub fn merge(&self, recorded: &Revocations) {
        let mut all = self.all.lock();
        all.merge(recorded);
        let has_any = all.suspension.is_in_force
            || !all.retired.is_empty()
            || all.whereabouts.ranges.is_some();
        self.has_any.store(has_any, Ordering::Release);
    }
}

impl Leader {
    /// Returns all that are recorded here, once `more` is among them.
    pub async fn withdraw(self: &Arc<Self>, more: &Revocations) -> kv::Result<Revocations> {
        let mut transaction = self.begin(None)?;
        let mut before: Revocations =
            transaction.lock_record(TENANT, KEY).await?.unwrap_or_default();
        before.whereabouts =
            transaction.lock_record(TENANT, ADDRESSES_KEY).await?.unwrap_or_default();
        let mut all = before.clone();
        all.merge(more);
        if all != before {
            transaction.put_record(TENANT, KEY, &all);
        }
        if all.whereabouts != before.whereabouts {
            transaction.put_record(TENANT, ADDRESSES_KEY, &all.whereabouts);
        }
        transaction.commit(None).await?;
        self.withdrawn.merge(&all);
        Ok(all)
    }

    /// What ends a session that has logged in with `password`, if anything does. An earlier build does not say `from` where.
    pub fn withdrawal(&self, password: PasswordId, from: Option<IpAddr>) -> Option<Revocation> {
        if !self.withdrawn.has_any.load(Ordering::Acquire) {
            return None;
        }
        let all = self.withdrawn.all.lock();
        let retirement = all.retired.contains(&password).then_some(Revocation::Retirement);
        let is_barred = from.zip(all.whereabouts.ranges.as_ref()).is_some_and(|(from, ranges)| {
            !ranges.iter().any(|&(first, last)| (first..=last).contains(&from.to_canonical()))
        });
        retirement
            .or(all.suspension.is_in_force.then_some(Revocation::Suspension))
            .or(is_barred.then_some(Revocation::Address))
    }

    pub(crate) async fn recall_withdrawals(&self, reader: &Reader<'_>) -> kv::Result<()> {
        if let Some(row) = reader.get(TENANT, KEY).await? {
            self.withdrawn.merge(&decode(&row)?);
        }
        if let Some(row) = reader.get(TENANT, ADDRESSES_KEY).await? {
            self.withdrawn
                .merge(&Revocations { whereabouts: decode(&row)?, ..Revocations::default() });
        }
        Ok(())
    }
}
