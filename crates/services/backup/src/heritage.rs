//! What a database that is rewound keeps of its present, since that belongs to its URL and not to its rows.
//!
//! No login that has been ended comes back: a role has the password of the role that has its name now, or none.
//! And no id of a transaction is given out again, so that none's outcome is taken for another's.

use std::sync::Arc;

use rookery_coordinator::Begun;
use rookery_kv::{self as kv, Transaction};
use rookery_layout::Account;
use rookery_sql::Logins;
use rookery_transaction::Leader;
use serde::{Deserialize, Serialize};

use crate::service::Task;
use crate::{Backups, Error, Placed, Result};

/// From format 9 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heritage {
    logins: Logins,
    last_id: u64,
}

impl Backups {
    /// Between two tenants' homes, once the `former` is fenced and before the `heir` is served.
    pub async fn hand_down(&self, former: &Placed, heir: &Placed, account: Account) -> Result<()> {
        let heritage = self.assign(former, &Task::Bequeath).await?;
        self.assign(heir, &Task::Inherit(account, heritage)).await
    }

    pub(crate) async fn bequeath(&self, home: &Arc<Leader>) -> Result<Heritage> {
        self.coordinator.attend(home);
        home.await_schema().await?;
        let mut transaction = home.begin(None)?;
        let logins = Logins::read(&mut transaction).await;
        let logins = logins.map_err(|it| Error::Interrupted(it.message.to_string()))?;
        let last_id = transaction.unique_id()?;
        transaction.confirm().await?;
        Ok(Heritage { logins, last_id })
    }

    pub(crate) async fn inherit(
        &self,
        home: &Arc<Leader>,
        mut account: Account,
        heritage: Heritage,
    ) -> Result<()> {
        home.skip_ids_through(heritage.last_id).await?;
        // A full database takes its passwords too.
        account.quota.size_bytes = u64::MAX / 4;
        let Begun::Here(mut transaction) = self.coordinator.begin(home, account, false).await?
        else {
            return Err(kv::Error::StaleLayout.into());
        };
        let imposed = heritage.logins.impose(transaction.kv()).await;
        imposed.map_err(|it| Error::Interrupted(it.message.to_string()))?;
        Ok(transaction.commit(None).await?)
    }
}
