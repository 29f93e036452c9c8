//! Finding a tenant by name, for gateways. It works while the directory is down (R12).

use std::sync::Arc;
use std::time::Duration;

use rookery_layout::{Account, PartitionId};
use rookery_runtime::NodeId;

use crate::Result;
use crate::mirror::Mirror;

/// Long enough for the directory to elect a new leader.
const DIRECTORY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenant {
    pub name: String,
    pub account: Account,
    pub home: PartitionId,
    /// Where to look for the home partition. Only a hint.
    pub replicas: Vec<NodeId>,
    pub user: String,
    /// One for each valid password, all with one salt, as PostgreSQL writes them:
    /// `SCRAM-SHA-256$iterations:salt$stored_key:server_key`.
    pub verifiers: Vec<String>,
}

pub struct Tenants {
    mirror: Arc<Mirror>,
}

impl Tenants {
    pub(crate) fn new(mirror: Arc<Mirror>) -> Tenants {
        Tenants { mirror }
    }

    /// The tenant called `name`, if `user` is its user. Only a miss asks the directory.
    pub async fn lookup(&self, name: &str, user: &str) -> Result<Option<Tenant>> {
        let is_theirs = |tenant: &Tenant| tenant.user == user;
        if let Some(tenant) = self.get(name).filter(is_theirs) {
            return Ok(Some(tenant));
        }
        // Even if the directory is down, a peer's mirror may have supplied the tenant meanwhile.
        let caught_up = self.mirror.catch_up(DIRECTORY_PATIENCE).await;
        self.get(name).filter(is_theirs).map_or(caught_up.map(|()| None), |tenant| Ok(Some(tenant)))
    }

    /// The tenant as the directory has it now, for when what was known proved stale.
    pub async fn refresh(&self, name: &str) -> Result<Option<Tenant>> {
        self.mirror.catch_up(DIRECTORY_PATIENCE).await?;
        Ok(self.get(name))
    }

    /// The tenant as this node last heard of it.
    pub fn get(&self, name: &str) -> Option<Tenant> {
        let record = self.mirror.tenant(name)?;
        let verifiers = record.former_verifiers.iter().chain([&record.verifier]);
        Some(Tenant {
            name: name.to_owned(),
            account: record.account(),
            home: record.home().id,
            replicas: record.home().holders().collect(),
            user: record.user(),
            verifiers: verifiers.map(ToString::to_string).collect(),
        })
    }

    /// Costs one atomic load, and changes whenever [`Tenants::get`] may answer differently.
    pub fn generation(&self) -> u64 {
        self.mirror.generation()
    }
}
