//! How much each customer may ask for, over all its databases.
//!
//! What a customer has is always added up from its databases' records, so no second count can drift.
//! A database that holds more than its size counts by what it holds.
//! The node that takes a call adds up the other cells'. The directory that makes the change adds its
//! own, under a lock on the customer. So a quota is exact within a cell, but calls at the same moment
//! in several cells may each be given the last of it. An operator's calls are never refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::CHANGE_PATIENCE;
use super::databases::{check_least_size, check_name};
use crate::api::{CustomerQuota, Database, Propagated, SetQuota, Totals};
use crate::cells::CellRequest;
use crate::directory::{Question, Request};
use crate::{Control, Result, Scope};

/// What a directory needs in order to hold a change to its customer's quota.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaCheck {
    pub customer: Arc<str>,
    pub limit: Totals,
    /// The customer's databases when the call was taken, by name. In a fleet of one cell, only those
    /// that hold more than their sizes.
    pub listed: Vec<(String, Totals)>,
}

impl Control {
    /// Without a customer, the quota of all that have none of their own.
    pub async fn show_quota(
        &self,
        scope: &Scope,
        customer: Option<String>,
    ) -> Result<CustomerQuota> {
        let customer = scope.owner(customer)?;
        self.catch_up_with_root().await?;
        let limit = self.mirror.read().quota_of(customer.as_deref());
        let mut used = Totals::default();
        if let Some(customer) = &customer {
            let databases = self.list_databases(&Scope::Customer(customer.as_str().into())).await?;
            let mut all =
                BTreeMap::from_iter(databases.iter().map(|it| (it.name.clone(), totals(it))));
            all.extend(self.outgrown(customer).await?);
            used = all.into_values().sum();
        }
        Ok(CustomerQuota { customer, limit, used })
    }

    /// A quota below what the customer has takes nothing away, and stops its growth.
    pub async fn set_quota(&self, order: SetQuota) -> Result<Propagated<CustomerQuota>> {
        order.customer.iter().try_for_each(|customer| check_name("customer", customer))?;
        order.size_bytes.filter(|&it| it > 0).map_or(Ok(()), check_least_size)?;
        // It needs every cell, and a call that fails for want of one must not have changed anything.
        let before = self.show_quota(&Scope::Operator, order.customer.clone()).await?;
        let set = self.change_fleet_wide::<Totals>(&Request::SetQuota(order)).await?;
        let limit = set.outcome;
        Ok(set.with(CustomerQuota { limit, ..before }))
    }

    pub(crate) async fn quota_check(&self, scope: &Scope) -> Result<Option<QuotaCheck>> {
        let Scope::Customer(customer) = scope else { return Ok(None) };
        let (cells, list) = (self.agent.cells(), CellRequest::List(scope.clone()));
        let mut listed = Vec::new();
        if !self.agent.is_alone() {
            for (_, theirs) in
                self.agent.ask_cells::<Vec<Database>>(cells, &list, CHANGE_PATIENCE).await
            {
                listed.extend(theirs?.iter().map(|it| (it.name.clone(), totals(it))));
            }
        }
        listed.extend(self.outgrown(customer).await?);
        let limit = self.mirror.read().quota_of(Some(customer));
        Ok(Some(QuotaCheck { customer: customer.clone(), limit, listed }))
    }

    async fn outgrown(&self, customer: &str) -> Result<Vec<(String, Totals)>> {
        let question = Request::Watch(Question::Outgrown(customer.to_owned()));
        let ask = |cell| self.agent.ask_directory::<Vec<_>>(cell, &question, CHANGE_PATIENCE);
        Ok(try_join_all(self.agent.cells().into_iter().map(ask)).await?.concat())
    }
}

fn totals(database: &Database) -> Totals {
    Totals { databases: 1, size_bytes: database.size_bytes, tps: database.tps.into() }
}
