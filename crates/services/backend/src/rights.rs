//! B6. Whether a session's login still holds, for whatever its gateway asks.
//!
//! A gateway goes by its mirror, which may be old and knows no roles. So its requests name their [`Login`], and
//! the leader holds that against its partition's revocations and its catalog: before it acts, and again before it
//! answers with anything that it has waited for.
//!
//! An idle session asks nothing. So whoever ends a login has all gateways ask about their sessions of that tenant.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Cluster;
use rookery_layout::{Account, PartitionId, TenantId};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{NodeId, ServiceId};
pub use rookery_sql::catalog::{Oid, Roles};
use rookery_sql::{Standing, kv_error};
use rookery_transaction::{Leader, PasswordId, Revocation};
use rookery_value::{Error, ErrorKind, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::Backend;
use crate::channels::{ChannelAction, Hubs};
use crate::protocol::{Action, Request, Step};
use crate::step::Attachment;
use crate::stream::StreamAsk::{self, Acquire, Announce, Cut, Read, Renew};
use crate::survey::{Survey, Surveyor};

const SEARCH_MAX: Duration = Duration::from_secs(5);
/// For the nodes that did not answer.
const ANNOUNCEMENTS_MAX: usize = 3;
const ANNOUNCEMENT_PAUSE: Duration = Duration::from_secs(1);

/// What a session was let in by.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
    pub password: PasswordId,
    pub role: Oid,
    pub address: IpAddr,
    /// It is a replication connection.
    pub replicates: bool,
}

impl<S> Action<S> {
    /// As it is sent for a session. An earlier build could not read that.
    pub fn on_behalf_of(self, login: Option<Login>, in_force: Format) -> Action<S> {
        match login.filter(|_| in_force >= Format::FIFTEEN) {
            Some(login) => Action::For(login, Box::new(self)),
            None => self,
        }
    }

    /// The answer to it, if its login has ended or that cannot be told. `None` if it needs none.
    fn refusal(&self) -> Option<fn(&Leader, Error) -> Vec<u8>> {
        match self {
            // A step is checked where it is taken, since one from this node is no request.
            Action::Step(_) | Action::StepAfter(..) | Action::Adopt(..) | Action::For(..) => None,
            // These only end or free something, or tell what has become of it.
            Action::Cancel(_)
            | Action::TimeOut(_)
            | Action::Rollback(_)
            | Action::GiveUp(..)
            | Action::Undo { .. }
            | Action::Resolve(_)
            | Action::Unlock { .. }
            | Action::ListMovedLocks { .. }
            | Action::Channels(ChannelAction::Leave { .. })
            | Action::Stream(StreamAsk::Release { .. }) => None,
            // No session asks for these.
            Action::ResolveLayout(..)
            | Action::Cut(_)
            | Action::DiscardLeftovers
            | Action::StepApart(..)
            | Action::Wake
            | Action::FindLogin { .. }
            | Action::Review(_) => None,
            Action::AdoptLocks { .. } => Some(|_, _| format::encode(&false)),
            Action::Channels(_) => Some(|leader, _| Hubs::failure(leader)),
            Action::Stream(_) => Some(|_, error| format::encode(&Result::<()>::Err(error))),
        }
    }
}

impl Backend {
    /// Carries out an action by `answer`, if its login holds.
    pub(crate) async fn answer_if_entitled<'a, F: Future<Output = bytes::Bytes>>(
        &self,
        leader: &Arc<Leader>,
        Request { account, action }: Request<Action<Step<'a>>>,
        answer: impl FnOnce(Action<Step<'a>>) -> F,
    ) -> bytes::Bytes {
        let (login, mut action) = match action {
            Action::For(login, action) => (Some(login), *action),
            action => (None, action),
        };
        if let Action::Step(step) | Action::StepAfter(_, step) | Action::Adopt(_, _, step) =
            &mut action
        {
            step.address = login.map(|it| it.address);
        }
        let checked = login.zip(action.refusal());
        let is_poll = matches!(action, Action::Channels(ChannelAction::Poll { .. }));
        // A right that goes meanwhile must end a stream's session, and not just fail its command.
        let tells = is_poll
            || matches!(
                action,
                Action::Stream(Cut(_) | Read(..) | Acquire { .. } | Renew { .. } | Announce { .. })
            );
        if let Some((login, refuse)) = checked
            && let Err(error) = Box::pin(self.admit_login(leader, account, login)).await
        {
            return refuse(leader, error).into();
        }
        let reply = answer(action).await;
        if let Some((login, refuse)) = checked.filter(|_| tells && !reply.is_empty())
            && let Err(error) = Box::pin(self.admit_login(leader, account, login)).await
        {
            // N2. Its deliveries are gone, so the successor must not be asked for more.
            return if is_poll { format::encode(&None::<()>) } else { refuse(leader, error) }
                .into();
        }
        reply
    }

    async fn admit_login(
        &self,
        leader: &Arc<Leader>,
        account: Account,
        login: Login,
    ) -> Result<()> {
        self.withdrawal(leader, account, login).await?.map_or(Ok(()), |it| Err(withdrawn(it)))
    }

    async fn withdrawal(
        &self,
        leader: &Arc<Leader>,
        account: Account,
        login: Login,
    ) -> Result<Option<Revocation>> {
        let recorded = leader.withdrawal(login.password, Some(login.address));
        if recorded.is_some() || login.role == Roles::OWNER {
            return Ok(recorded);
        }
        // In a split tenant, a change is acknowledged while it is only prepared here.
        leader.await_schema().await.map_err(kv_error)?;
        let needed = if login.replicates { Standing::Replicator } else { Standing::Plain };
        let attachment = leader.attachment::<Attachment>();
        if attachment.cache.known_standing(leader.schema_version(), login.role) >= Some(needed) {
            return Ok(None);
        }
        let mut reading = Box::pin(async {
            let mut transaction = leader.begin(Some(account)).map_err(kv_error)?;
            let standing = attachment.cache.standing(&mut transaction, login.role).await?;
            transaction.confirm().await.map(|()| standing).map_err(kv_error)
        });
        Ok(match self.examine(account, reading.as_mut()).await.map_err(Error::internal)?? {
            Standing::Dropped => Some(Revocation::Role),
            standing => (standing < needed).then_some(Revocation::Replication),
        })
    }

    /// By the word of another leader than the step's. Its role is SQL's to check.
    pub(crate) async fn admit_at(
        &self,
        partition: (PartitionId, &[NodeId]),
        account: Account,
        step: &Step<'_>,
    ) -> Result<()> {
        let login = step
            .session
            .password
            .zip(step.address)
            .filter(|_| self.cluster.format() >= Format::FIFTEEN);
        let Some((password, address)) = login else { return Ok(()) };
        let login = Login { password, role: Roles::OWNER, address, replicates: false };
        match review(&self.cluster, account, partition, vec![login]).await.as_deref() {
            Some([verdict]) => verdict.map_or(Ok(()), |it| Err(withdrawn(it))),
            _ => Err(kv_error(rookery_kv::Error::LeaderLost)),
        }
    }

    /// [`Action::Review`].
    pub(crate) async fn review_logins(
        &self,
        leader: &Arc<Leader>,
        account: Account,
        logins: Vec<Login>,
    ) -> Option<Vec<Option<Revocation>>> {
        let mut verdicts = Vec::new();
        for login in logins {
            verdicts.push(self.withdrawal(leader, account, login).await.ok()?);
        }
        Some(verdicts)
    }
}

/// What has ended each of these, if anything has. `None` if no leader has said.
pub async fn review(
    cluster: &Cluster,
    account: Account,
    (home, hints): (PartitionId, &[NodeId]),
    logins: Vec<Login>,
) -> Option<Vec<Option<Revocation>>> {
    (cluster.format() >= Format::FIFTEEN).then_some(())?;
    let request = format::encode(&Request { account, action: Action::<()>::Review(logins) });
    let call = cluster.call(home, hints, ServiceId::Backend, request.into(), SEARCH_MAX);
    format::decode(&call.await.ok()?.1).ok()?
}

/// Has every gateway [`review`] its sessions of the tenant, whose home must know of the loss by now.
pub fn announce_loss(cluster: &Cluster, tenant: TenantId) {
    if cluster.format() < Format::FIFTEEN {
        return;
    }
    let (env, network) = (cluster.env().clone(), cluster.network().clone());
    cluster.env().spawn(async move {
        let survey = Survey { network: &*network, tenant, surveyor: Surveyor::Api };
        for _ in 0..ANNOUNCEMENTS_MAX {
            if survey.review_logins().await {
                break;
            }
            env.sleep(ANNOUNCEMENT_PAUSE).await;
        }
    });
}

/// Completes "terminating connection".
pub fn explain_withdrawal(withdrawal: Revocation) -> &'static str {
    match withdrawal {
        Revocation::Retirement => "because its password has been retired",
        Revocation::Suspension => "because its database has been suspended",
        Revocation::Address => "because its address is no longer allowed",
        Revocation::Role => "because its role has been dropped",
        Revocation::Replication => "because its role may no longer replicate",
    }
}

pub fn withdrawn(withdrawal: Revocation) -> Error {
    let message = format!("terminating connection {}", explain_withdrawal(withdrawal));
    Error::new(SqlState::ADMIN_SHUTDOWN, message).with_kind(ErrorKind::LoginWithdrawn)
}

pub fn withdrawal_in(error: &Error) -> Option<Revocation> {
    use Revocation::*;
    error.is(ErrorKind::LoginWithdrawn).then_some(())?;
    let mut all = [Retirement, Suspension, Address, Role, Replication].into_iter();
    all.find(|&it| error.message.ends_with(explain_withdrawal(it)))
}
