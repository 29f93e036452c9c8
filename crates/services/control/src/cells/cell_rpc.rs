//! What any node answers for its whole cell, and the way to ask another cell.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::Format;
use rookery_runtime::format::Retired;
use rookery_runtime::{Caller, CellId, NodeId, NodeInfo, Service, ServiceId, format};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::CellAssignment;
use crate::api::{AuditQuery, DatabaseLogQuery};
use crate::directory::{self, reply};
use crate::http::ForwardedHttp;
use crate::names::Label;
use crate::node::agent::{Agent, Request};
use crate::orders::Call;
use crate::record::LoginKey;
use crate::recovery::lost_disks::GivenUp;
use crate::recovery::strays::Lists;
use crate::{Control, Error, Result, Scope};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Each is answered with an encoded [`Result`] of the type that its comment names. All but
/// `Call` can be repeated.
#[derive(Debug, Serialize, Deserialize)]
pub enum CellRequest {
    /// Whatever the cell's directory says to this encoded request.
    Directory(Vec<u8>),
    /// `Option<Berth>`: where this new node belongs, unless it has to wait for others.
    Admit(NodeInfo),
    /// `()`, once this node, which has no cell, is in touch with those.
    Convene(Vec<NodeInfo>),
    /// `()`
    Settle(CellAssignment),
    /// `Option<Sighting>`. Without the id that is expected, the mirror first tries to catch up.
    Find {
        name: String,
        id: Option<TenantId>,
    },
    /// `Whereabouts`
    Locate(Vec<NodeId>),
    /// `bool`: whether a machine of this name is on the roster.
    Recognize(String),
    /// `usize`: how many of these nodes have caught up with the directory, once most have.
    Introduce(Vec<NodeId>),
    /// `Vec<Database>`
    List(Scope),
    /// `()`, once the nodes that answer have the root's latest fleet-wide records.
    Spread,
    /// `(Vec<AuditEntry>, Vec<String>)`: with the nodes that did not answer.
    Audit(AuditQuery),
    /// `CellReport`
    Status,
    /// `Disks`
    Disks,
    /// The nodes that will never again wait for those, each with the databases that it knows to be at risk.
    Forget(crate::recovery::lost_disks::GivenUp),
    /// `Vec<(String, Result<Formats>)>`: where each node stands, once it requires that format.
    Require(Format),
    /// `Fates`: what became of those partitions.
    Trace(Lists),
    /// `Vec<Vec<Claim>>`: what each node has of those partitions, if all answer that are not forgotten.
    Claims(Vec<PartitionId>),
    Resolve(Retired),
    /// `Candidacy`: this very node's address, and whether it leads that partition.
    Candidacy(Option<PartitionId>),
    /// `()`. The partition has no leader, and its name now leads to this very node.
    ExpectClients(PartitionId),
    /// `Confirmation`, of this very node's call of that number (ORDER-2), if it is no older (ORDER-5).
    Confirm(u64, Option<Duration>),
    /// `Vec<u64>`: the numbers of all that are.
    OpenCalls,
    /// `ForwardedHttp`: the response to this call of the API. One that changes anything has its [`Call`].
    Call(ForwardedHttp, Option<Call>),
    /// `Vec<String>`: those of the nodes that answer. Since format 5.
    Alerts,
    /// `SetAsideFiles`: what the cell's nodes have set aside. From format 5 on.
    SetAside,
    /// `Endpoints`: all the nodes that this label leads to. From format 5 on, like the next.
    Endpoints(Label),
    /// `Candidacies`: this very node's sessions of the tenant with that home, and whether it leads those partitions.
    Candidacies(PartitionId, Vec<PartitionId>),
    /// `()`, from format 6: a client is about to look this label up, and is best served by that node.
    Steer(Label, NodeId),
    /// `Vec<bool>`, from format 7: whether the cell has a tenant with each of these labels.
    Screen(Vec<Label>),
    /// `Risks`. From format 12 on, like the next.
    Risks(GivenUp),
    /// As `Forget`, but a node that knows of any has given nothing up.
    ForgetIfSafe(GivenUp),
    /// `(Vec<DatabaseEvent>, Vec<String>)`: with the nodes that did not answer. From format 13 on.
    DatabaseLog(LoginKey, DatabaseLogQuery),
    /// `Vec<String>`: where it may still be, after a few seconds at most. From format 15 on.
    AwaitErasure(crate::recovery::remnants::Purged),
}

pub struct Runner(Arc<Control>);

impl CellRequest {
    pub fn service(control: Arc<Control>) -> Arc<dyn Service> {
        Arc::new(Runner(control))
    }
}

impl Service for Runner {
    fn answer(&self, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let (control, agent) = (&self.0, &self.0.agent);
            match format::decode(&request) {
                Err(error) => reply::<()>(Err(error.into())),
                Ok(CellRequest::Directory(request)) => directory::pass_on(agent, request).await,
                Ok(CellRequest::Admit(node)) => reply(agent.sponsor(node).await),
                Ok(CellRequest::Convene(nodes)) => reply(agent.convene(&nodes).await),
                Ok(CellRequest::Settle(berth)) => reply(agent.settle(berth).await),
                Ok(CellRequest::Find { name, id }) => reply(agent.find(&name, id).await),
                Ok(CellRequest::Locate(ids)) => reply(Ok(agent.locate(&ids).await)),
                Ok(CellRequest::Recognize(name)) => reply(Ok(agent.recognizes(&name))),
                Ok(CellRequest::Introduce(nodes)) => reply(Ok(control.introduce(&nodes).await)),
                Ok(CellRequest::List(scope)) => reply(control.list_here(&scope).await),
                Ok(CellRequest::Spread) => reply(control.spread_here().await),
                Ok(CellRequest::Audit(query)) => reply(Ok(control.audited_here(query).await)),
                Ok(CellRequest::DatabaseLog(login, query)) => {
                    reply(Ok(control.database_log_here(login, query).await))
                }
                Ok(CellRequest::AwaitErasure(it)) => reply(Ok(agent.await_erasure_here(it).await)),
                Ok(CellRequest::Status) => reply(Ok(control.status_here().await)),
                Ok(CellRequest::Alerts) => reply(Ok(control.alerts_here().await)),
                Ok(CellRequest::Require(format)) => reply(agent.require_here(format).await),
                Ok(CellRequest::SetAside) => reply(Ok(control.set_aside_here().await)),
                Ok(CellRequest::Disks) => reply(Ok(control.disks_here().await)),
                Ok(CellRequest::Risks(disks)) => reply(Ok(agent.risks_here(disks).await)),
                Ok(CellRequest::Forget(disks)) => {
                    reply(Ok(control.forget_here(Request::Forget(disks)).await))
                }
                Ok(CellRequest::ForgetIfSafe(disks)) => {
                    reply(Ok(control.forget_here(Request::ForgetIfSafe(disks)).await))
                }
                Ok(CellRequest::Trace(strays)) => reply(Ok(agent.trace_here(strays).await)),
                Ok(CellRequest::Claims(partitions)) => reply(agent.claims_here(partitions).await),
                Ok(CellRequest::Candidacies(home, ids)) => {
                    reply(control.names().and_then(|it| it.candidacies(home, ids)))
                }
                Ok(CellRequest::Steer(label, to)) => {
                    reply(control.names().map(|it| it.expect(label, to)))
                }
                Ok(CellRequest::Screen(labels)) => {
                    let is_here = |label| agent.mirror.labelled(label).is_some();
                    reply(Ok(Vec::from_iter(labels.into_iter().map(is_here))))
                }
                Ok(CellRequest::Endpoints(label)) => {
                    reply(Box::pin(async { control.names()?.resolve_here(label).await }).await)
                }
                Ok(CellRequest::Candidacy(id)) => {
                    reply(control.names().and_then(|it| it.candidacy(id)))
                }
                Ok(CellRequest::ExpectClients(id)) => {
                    reply(control.names().map(|it| it.expect_clients(id)))
                }
                Ok(CellRequest::Confirm(number, age_max)) => {
                    reply(Ok(agent.calls.confirm(number, age_max, agent.cluster.env().now())))
                }
                Ok(CellRequest::OpenCalls) => reply(Ok(agent.calls.numbers())),
                Ok(CellRequest::Call(parcel, call)) => {
                    reply(Box::pin(parcel.deliver(control.clone(), call)).await)
                }
            }
        })
    }
}

impl Agent {
    /// Asks one node, of any cell, once.
    pub async fn send_errand<T: DeserializeOwned>(
        &self,
        node: &NodeInfo,
        cell_rpc: &CellRequest,
        patience: Duration,
    ) -> Result<T> {
        let network = self.cluster.network();
        network.introduce(node);
        let call = network.call(node.id, ServiceId::Cell, format::encode(cell_rpc).into());
        match self.cluster.env().timeout(patience, call).await {
            Ok(Ok(reply)) => format::decode(&reply)?,
            _ => Err(Error::silent(node)),
        }
    }

    /// The nodes through which this one reaches `cell`. Each node has its own order, so that no
    /// contact hears from the whole fleet.
    pub fn ways_into(&self, cell: CellId) -> Vec<NodeInfo> {
        if self.cell().unwrap_or(CellId::FIRST) == cell {
            return vec![self.me()];
        }
        let mut contacts = self.contacts(cell);
        let turn = self.cluster.network().me().0.checked_rem(contacts.len() as u64);
        contacts.rotate_left(turn.unwrap_or_default() as usize);
        contacts
    }

    /// Asks one contact after another, until one knows the answer or `patience` is over.
    pub async fn ask_cell<T: DeserializeOwned>(
        &self,
        cell: CellId,
        cell_rpc: &CellRequest,
        patience: Duration,
    ) -> Result<T> {
        let (env, mut last_error) = (self.cluster.env(), Error::silent_cell(cell));
        let attempts = async {
            for turn in 0.. {
                let ways = self.ways_into(cell);
                let Some(contact) = ways.iter().cycle().nth(turn) else { break };
                match self.send_errand(contact, cell_rpc, patience).await {
                    Err(error @ Error::Unavailable(_)) => last_error = error,
                    answer => return Some(answer),
                }
                // A third of them may be in a zone that is down.
                env.sleep(RETRY_PAUSE * u32::from(turn >= ways.len() / 3)).await;
            }
            None
        };
        let answer = env.timeout(patience, attempts).await;
        answer.ok().flatten().unwrap_or(Err(last_error))
    }

    /// Asks them all at once.
    pub async fn ask_cells<T: DeserializeOwned>(
        &self,
        cells: Vec<CellId>,
        cell_rpc: &CellRequest,
        patience: Duration,
    ) -> Vec<(CellId, Result<T>)> {
        let ask = async |cell| (cell, self.ask_cell(cell, cell_rpc, patience).await);
        join_all(cells.into_iter().map(&ask)).await
    }

    /// [`directory::ask`], of any cell's directory. It is the one way to give an order.
    pub async fn ask_directory<T: DeserializeOwned>(
        &self,
        cell: CellId,
        request: &directory::Request,
        patience: Duration,
    ) -> Result<T> {
        let issued = request.is_order().then(|| self.issue(request));
        let request = issued.as_ref().map_or(request, |it| &it.request);
        if self.cell().unwrap_or(CellId::FIRST) == cell {
            return directory::ask(&self.cluster, request, patience).await;
        }
        self.ask_cell(cell, &CellRequest::Directory(format::encode(request)), patience).await
    }

    pub async fn ask_root<T: DeserializeOwned>(
        &self,
        request: directory::RootRequest,
        patience: Duration,
    ) -> Result<T> {
        self.ask_directory(self.root(), &directory::Request::Root(request), patience).await
    }
}
