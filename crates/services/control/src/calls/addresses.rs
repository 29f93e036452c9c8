//! A customer's list of the addresses from which a database may be logged in to.
//!
//! It is a fleet-wide record of the database's login, which a rewind and `fleet restore` keep. So no state of the
//! database is ever served without it.

use rookery_runtime::format::Format;
use rookery_transaction::Revocations;

use crate::api::{AllowedAddresses, Propagated};
use crate::directory::Request;
use crate::{Control, Error, Result, Scope};

const RANGES_MAX: usize = 100;

impl Control {
    pub async fn allowed_addresses(&self, scope: &Scope, name: &str) -> Result<AllowedAddresses> {
        let login = self.current_in(scope, name).await?.login_key();
        let allowed = self.mirror.read().allowed_addresses.get(&login).map(|it| it.to_vec());
        Ok(AllowedAddresses { allowed })
    }

    /// When it returns, logins at every node that answers go by it, and the database's partitions refuse the sessions that it leaves out.
    pub async fn allow_addresses(
        &self,
        scope: &Scope,
        name: &str,
        AllowedAddresses { mut allowed }: AllowedAddresses,
    ) -> Result<Propagated<AllowedAddresses>> {
        if let Some(ranges) = &mut allowed {
            ranges.sort();
            ranges.dedup();
            if !(1..=RANGES_MAX).contains(&ranges.len()) {
                return Err(Error::Invalid(format!(
                    "allow 1 to {RANGES_MAX} addresses or ranges, or all of them"
                )));
            }
        }
        self.check_addresses_are_heeded()?;
        let record = self.current_in(scope, name).await?;
        self.vouch_for(&record).await?;
        let request = Request::AllowAddresses(record.login_key(), allowed.clone());
        let changed = self.change_fleet_wide::<()>(&request).await?;
        let whereabouts = self.withdrawer().whereabouts(&record).await?;
        self.withdrawer()
            .withdraw(&record, Revocations { whereabouts, ..Default::default() })
            .await?;
        Ok(changed.with(AllowedAddresses { allowed }))
    }

    pub(super) fn check_addresses_are_heeded(&self) -> Result<()> {
        (self.cluster.format() >= Format::THIRTEEN).then_some(()).ok_or_else(|| {
            Error::Refused("lists of allowed addresses need `rookery fleet upgrade` first".into())
        })
    }
}
