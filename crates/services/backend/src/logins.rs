//! Finding a role's password and settings, which are in its database's catalog and not in the directory.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Cluster;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::{NodeId, ServiceId, UnixMicros, format};
pub use rookery_sql::catalog::is_owners_name;
pub use rookery_sql::{RoleLogin, SERVER_DATE_STYLE};
use rookery_transaction::Leader;
use rookery_value::Timestamp;

use crate::protocol::{Action, Request};
use crate::step::Attachment;

const SEARCH_MAX: Duration = Duration::from_secs(5);

/// From a gateway. The outer `None` means that no leader has answered.
pub async fn find(
    cluster: &Cluster,
    account: Account,
    (home, hints): (PartitionId, &[NodeId]),
    role: &str,
    owner: &str,
) -> Option<Option<RoleLogin>> {
    let action = Action::<()>::FindLogin { role: role.into(), owner: owner.into() };
    let request = format::encode(&Request { account, action });
    format::decode(
        &cluster.call(home, hints, ServiceId::Backend, request.into(), SEARCH_MAX).await.ok()?.1,
    )
    .ok()?
}

/// It lasts as long as the database's URL, through rewinds and `fleet restore`.
pub(crate) fn realm(owner: &str, account: Account) -> String {
    format!("{owner} {:x}", u64::from_be_bytes(account.nonce.0))
}

/// The leader is confirmed, so a password that was changed is refused at once, at every node.
pub(crate) async fn answer(
    leader: &Arc<Leader>,
    account: Account,
    role: &str,
    owner: &str,
    now: UnixMicros,
) -> Option<Option<RoleLogin>> {
    leader.await_schema().await.ok()?;
    let mut transaction = leader.begin(Some(account)).ok()?;
    let (attachment, now) = (leader.attachment::<Attachment>(), Timestamp::from_unix_micros(now.0));
    let realm = realm(owner, account);
    let found =
        attachment.cache.find_login(&mut transaction, role, (owner, &realm), now).await.ok()?;
    transaction.confirm().await.ok()?;
    Some(found)
}
