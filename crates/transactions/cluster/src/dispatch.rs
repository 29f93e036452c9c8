//! The receiving end of a routed request: it goes in only where the partition's leader is.
//!
//! The address and the verdict follow their payloads instead of leading them, so that adding them
//! to a buffer with room to spare copies nothing.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures::future::BoxFuture;
use rookery_layout::PartitionId;
use rookery_multiraft::Event;
use rookery_runtime::{Caller, NodeId, Service, ServiceId};
use rookery_transaction::Leader;
use tokio::sync::oneshot;

use crate::Cluster;

/// How long a request waits here for an election before it is sent to try another replica.
/// That starts a rival election, so it is long enough for thousands to be held at once.
const ELECTION_WAIT_MAX: Duration = Duration::from_millis(700);

/// A service that runs at the leaders of partitions.
pub trait LeaderService: Send + Sync + 'static {
    fn answer(&self, leader: Arc<Leader>, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes>;

    /// Whether a leader that is about to hand over needs these requests to finish what it has begun.
    fn serves_while_draining(&self) -> bool {
        false
    }
}

#[derive(Clone)]
pub(crate) enum Found {
    Here(Arc<Leader>),
    Elsewhere(Option<NodeId>),
    Gone,
}

/// What a request asks of the node that it reaches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestMode {
    /// Wake or elect a leader if need be.
    Fresh,
    /// It continues work at a leader, so it gets in while that one drains, and wakes none.
    Continuing,
    /// Found the partition. The payload is its voters.
    Bootstrap,
}

pub(crate) enum Verdict {
    Answered(Bytes),
    Elsewhere(Option<NodeId>),
    Gone,
}

fn seal(payload: Bytes, number: u64, kind: u8) -> Bytes {
    let mut bytes = BytesMut::from(payload);
    bytes.put_u64(number);
    bytes.put_u8(kind);
    bytes.freeze()
}

fn unseal(mut bytes: Bytes) -> Option<(Bytes, u64, u8)> {
    let (payload, &[number @ .., kind]) = bytes.split_last_chunk::<9>()?;
    bytes.truncate(payload.len());
    Some((bytes, u64::from_be_bytes(number), kind))
}

impl RequestMode {
    pub fn seal(self, partition: PartitionId, request: Bytes) -> Bytes {
        seal(request, partition.0, self as u8)
    }

    fn unseal(bytes: Bytes) -> Option<(RequestMode, PartitionId, Bytes)> {
        let (request, partition, kind) = unseal(bytes)?;
        let knock = *[RequestMode::Fresh, RequestMode::Continuing, RequestMode::Bootstrap]
            .get(usize::from(kind))?;
        Some((knock, PartitionId(partition), request))
    }
}

impl Verdict {
    fn seal(self) -> Bytes {
        match self {
            Verdict::Answered(reply) => seal(reply, 0, 0),
            Verdict::Elsewhere(leader) => seal(Bytes::new(), leader.map_or(0, |node| node.0), 1),
            Verdict::Gone => seal(Bytes::new(), 0, 2),
        }
    }

    pub fn unseal(bytes: Bytes) -> Option<Verdict> {
        match unseal(bytes)? {
            (reply, _, 0) => Some(Verdict::Answered(reply)),
            (_, node, 1) => Some(Verdict::Elsewhere((node != 0).then_some(NodeId(node)))),
            (_, _, 2) => Some(Verdict::Gone),
            _ => None,
        }
    }
}

struct LeaderDispatch {
    cluster: Arc<Cluster>,
    service: Arc<dyn LeaderService>,
    is_for_sessions: bool,
}

impl Service for LeaderDispatch {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Some((knock, partition, request)) = RequestMode::unseal(request) else {
                self.cluster.network.sever(caller.node);
                return Verdict::Elsewhere(None).seal();
            };
            if knock == RequestMode::Bootstrap {
                self.cluster.found(partition, &request);
                return Verdict::Answered(Bytes::new()).seal();
            }
            // What continues finds its transaction ended, and may have a snapshot to give back.
            if self.is_for_sessions
                && knock == RequestMode::Fresh
                && self.cluster.refusing.read().contains(&partition)
            {
                return Verdict::Gone.seal();
            }
            let pressing = knock == RequestMode::Continuing || self.service.serves_while_draining();
            match self.cluster.find_leader(partition, knock, pressing).await {
                Found::Here(leader) if leader.open().await.is_err() => Verdict::Elsewhere(None),
                Found::Here(leader) => {
                    let answer = self.service.answer(leader.clone(), caller, request);
                    Verdict::Answered(leader.meter().time(&*self.cluster.env, answer).await)
                }
                Found::Elsewhere(leader) => Verdict::Elsewhere(leader),
                Found::Gone => Verdict::Gone,
            }
            .seal()
        })
    }
}

impl Cluster {
    /// Passes requests for `id` to `service`, for the partitions that this node leads.
    pub fn serve(self: &Arc<Self>, id: ServiceId, service: Arc<dyn LeaderService>) {
        let (cluster, is_for_sessions) = (self.clone(), id == ServiceId::Backend);
        self.network.serve(id, Arc::new(LeaderDispatch { cluster, service, is_for_sessions }));
    }

    /// Ends the transactions of these partitions, and tells sessions that they are gone, until a call
    /// leaves them out. So a gateway that has yet to hear of a drop commits nothing.
    pub fn refuse_sessions(&self, partitions: BTreeSet<PartitionId>) {
        let former = std::mem::replace(&mut *self.refusing.write(), partitions.clone());
        for &partition in partitions.difference(&former) {
            if self.leader(partition).is_some() {
                self.tell(Event::StepDown { partition });
            }
        }
    }

    /// The leader that a session's request to this very node would reach without waiting. The session may
    /// then call its service directly. It `continues` if it has a transaction open here.
    pub fn ready_leader(&self, partition: PartitionId, continues: bool) -> Option<Arc<Leader>> {
        let leader = self.leader(partition).filter(|it| it.is_open())?;
        let takes_new_work = || {
            !leader.is_draining()
                && !leader.is_deposed()
                && self.asks_itself_first(partition)
                && !self.refusing.read().contains(&partition)
        };
        (continues || takes_new_work()).then_some(leader)
    }

    async fn find_leader(
        &self,
        partition: PartitionId,
        knock: RequestMode,
        pressing: bool,
    ) -> Found {
        let found = {
            // Held until the request is listed, so that a leader cannot appear unnoticed between.
            let leaders = self.leaders.read();
            match (leaders.get(&partition), knock) {
                // It has stopped serving, and is about to hand over.
                (Some(leader), RequestMode::Fresh) if leader.is_deposed() => {}
                (Some(leader), _) if pressing || !leader.is_draining() => {
                    return Found::Here(leader.clone());
                }
                (None, RequestMode::Continuing) => {
                    // Any will do, since a service finds the transaction by its id.
                    let latest = |all: &Vec<Weak<Leader>>| all.iter().rev().find_map(Weak::upgrade);
                    let former = self.former_leaders.lock().get(&partition).and_then(latest);
                    return former.map_or(Found::Elsewhere(None), Found::Here);
                }
                _ => {}
            }
            let (waiter, found) = oneshot::channel();
            self.waiting.lock().entry(partition).or_default().push(waiter);
            found
        };
        self.tell(Event::Want { partition });
        // A follower that was asked in mid-drain would be elected, and a planned stop would become a failover.
        let is_draining = self.leader(partition).is_some_and(|it| it.is_draining());
        let patience = ELECTION_WAIT_MAX + crate::RETIRING_DRAIN_MAX * u32::from(is_draining);
        let found = self.env.timeout(patience, found).await;
        found.ok().and_then(Result::ok).unwrap_or(Found::Elsewhere(None))
    }
}
