//! Who holds one key.
//!
//! Most keys have one holder. But every transaction reads its tables' definitions, and a popular
//! parent's existence, and those readers must not have to walk past each other.

use std::collections::BTreeMap;

use rookery_kv::Access;
use smallvec::SmallVec;

use super::GlobalTxnId;

const FEW_READERS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Holders {
    /// Every lock that writes, and the first that only read.
    few: SmallVec<[(GlobalTxnId, Access); 1]>,
    crowd: BTreeMap<GlobalTxnId, Access>,
}

impl Holders {
    pub fn add(&mut self, owner: GlobalTxnId, access: Access) {
        let joins_crowd = access.writes().is_empty() && self.few.len() >= FEW_READERS_MAX;
        if joins_crowd && !self.crowd.contains_key(&owner) {
            self.crowd.insert(owner, access);
        } else {
            self.few.push((owner, access));
        }
    }

    pub fn remove(&mut self, owner: GlobalTxnId, access: Access) {
        match self.few.iter().position(|&holder| holder == (owner, access)) {
            Some(position) => drop(self.few.remove(position)),
            None => assert_eq!(self.crowd.remove(&owner), Some(access)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.few.is_empty() && self.crowd.is_empty()
    }

    pub fn covers(&self, owner: GlobalTxnId, wanted: Access) -> bool {
        self.few.iter().any(|&(holder, access)| holder == owner && access.covers(wanted))
            || self.crowd.get(&owner).is_some_and(|access| access.covers(wanted))
    }

    /// At least those that conflict with `wanted`.
    pub fn against(&self, wanted: Access) -> impl Iterator<Item = (GlobalTxnId, Access)> {
        let crowd = (!wanted.writes().is_empty()).then_some(&self.crowd).into_iter().flatten();
        self.few.iter().copied().chain(crowd.map(|(&owner, &access)| (owner, access)))
    }
}
