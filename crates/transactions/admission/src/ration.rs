//! The greatest appetite that a strained node will serve, and who is at the table.
//!
//! A ration is cut while the strain lasts, and between cuts it grows by a formula. So a node says
//! only when it cuts, and a lost message or a dead node leaves nothing behind.

use std::time::Duration;

use rookery_layout::TenantId;
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};

/// Above one, so that a tenant at its full rate can catch up after a delay.
pub const MULTIPLE_MIN: f64 = 1.5;
/// Nobody is rationed for the sake of a tenant that is nearly as greedy.
const MULTIPLE_PER_MODEST: f64 = 2.0;
const DOUBLING: Duration = Duration::from_secs(1);
/// By then it has grown a thousandfold.
const LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct RateLimit {
    /// Of each tenant's declared rate.
    pub multiple: f64,
    pub since: Moment,
}

impl RateLimit {
    pub fn at(self, now: Moment) -> f64 {
        self.multiple * (now - self.since).div_duration_f64(DOUBLING).exp2()
    }

    pub fn has_lapsed(self, now: Moment) -> bool {
        now - self.since >= LIFETIME
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsageRatio {
    pub tenant: TenantId,
    pub multiple: f64,
}

/// All that matters about a set of active tenants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub greediest: UsageRatio,
    /// The most modest of the other tenants.
    pub modest: Option<UsageRatio>,
}

impl Table {
    /// A tenant may be named more than once, and its greatest appetite counts.
    pub fn of(mut appetites: Vec<UsageRatio>) -> Option<Table> {
        let by_multiple = |a: &UsageRatio, b: &UsageRatio| a.multiple.total_cmp(&b.multiple);
        appetites.sort_by(|a, b| a.tenant.cmp(&b.tenant).then(by_multiple(b, a)));
        appetites.dedup_by_key(|appetite| appetite.tenant);
        let greediest = appetites.iter().copied().max_by(by_multiple)?;
        let others = appetites.into_iter().filter(|it| it.tenant != greediest.tenant);
        Some(Table { greediest, modest: others.min_by(by_multiple) })
    }

    pub fn appetites(self) -> impl Iterator<Item = UsageRatio> {
        [self.greediest].into_iter().chain(self.modest)
    }

    /// The least ration that would be fair, if any ration could help anybody.
    pub fn ration_min(self) -> Option<f64> {
        let least = MULTIPLE_MIN.max(MULTIPLE_PER_MODEST * self.modest?.multiple);
        // One that is held to the least ration must stay held.
        (self.greediest.multiple > least / MULTIPLE_MIN).then_some(least)
    }

    /// What to cut the `present` ration to, so that the greediest keeps `kept` of what it has.
    pub fn cut(self, present: Option<f64>, kept: f64) -> Option<f64> {
        let served = self.greediest.multiple.min(present.unwrap_or(f64::INFINITY));
        Some(self.ration_min()?.max(served * kept))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(appetites: &[(u64, f64)]) -> Option<f64> {
        let appetite = |&(tenant, multiple)| UsageRatio { tenant: TenantId(tenant), multiple };
        Table::of(appetites.iter().map(appetite).collect())?.cut(None, 0.5)
    }

    #[test]
    fn a_lone_tenant_is_never_rationed_even_if_one_of_its_partitions_is_quiet() {
        assert_eq!(cut(&[(1, 500.0), (1, 0.1)]), None);
    }

    #[test]
    fn tenants_within_their_rates_are_never_rationed() {
        assert_eq!(cut(&[(1, 0.9), (2, 0.1)]), None);
    }

    #[test]
    fn the_first_cut_spares_all_but_the_greediest() {
        assert_eq!(cut(&[(1, 50.0), (2, 3.0), (3, 0.1)]), Some(25.0));
    }

    #[test]
    fn two_gluttons_leave_each_other_alone() {
        assert!(cut(&[(1, 50.0), (2, 40.0)]).is_none());
    }
}
