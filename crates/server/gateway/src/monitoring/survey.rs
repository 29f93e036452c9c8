//! Putting a question about one tenant to every node, and answering it for this one.
//!
//! The node that wants to know asks each node of its cell, and one contact in every other cell, which
//! asks the nodes there. One that is slow to answer is left out, and the answers say so.
//!
//! SURVEY-1. A node looks only at the tenant that the request names, which no client chooses.
//! SURVEY-2. A node makes a tenant's surveys one at a time, and pauses after each for a time that
//!           grows with the nodes asked and the bytes returned. So the larger the fleet, the fewer
//!           surveys, and the messages that a tenant can cause stay the same.
//! SURVEY-3. All who were waiting with the same question when a survey began share its answers.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rookery_backend::survey::{
    Answers, Extent, KEYED_INDEXES, NodeActivity, SurveyQuestion, SurveyRequest, Surveyor,
};
use rookery_backend::{Owners, Scans};
use rookery_cluster::Cluster;
use rookery_control::Tenants;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::{Caller, CellId, Moment, NodeId, NodeInfo, Service, ServiceId, format};

use crate::authentication::login::follow_home;
use crate::monitoring::statistics::Statistics;
use crate::registry::{SessionRegistry, cell_may_hold, node_may_hold};

const NODE_PATIENCE: Duration = Duration::from_secs(1);
/// Enough for a contact that is dead, and then a node behind the next.
const CELL_PATIENCE: Duration = Duration::from_millis(2500);
const PAUSE_PER_NODE: Duration = Duration::from_millis(2);
const PAUSE_PER_KILOBYTE: Duration = Duration::from_micros(200);
/// A tenant that has made no survey for this long may skip as much of its pauses.
const BURST: Duration = Duration::from_secs(1);
/// In one queue. A statement that is cancelled keeps its place, so connections are no bound.
const WAITING_MAX: usize = 1024;
/// What one node lists of one tenant.
const LOCKS_MAX: usize = 10_000;
/// Answers that come after this much has been gathered are left out.
const ANSWERS_BYTES_MAX: usize = 32 << 20;

pub struct Surveys {
    pub cluster: Arc<Cluster>,
    pub tenants: Arc<Tenants>,
    pub registry: Arc<SessionRegistry>,
    pub statistics: Arc<Statistics>,
    pub owners: Arc<Owners>,
    pub scans: Arc<Scans>,
    /// Those that somebody waits in, or that were used within the last [`BURST`].
    pub queues: Mutex<BTreeMap<QueueId, Queue>>,
}

/// The flag is for interruptions, which must not wait behind those who only look.
type QueueId = (TenantId, Surveyor, bool);

#[derive(Default)]
pub struct Queue {
    paused_until: Option<Moment>,
    turn: Weak<tokio::sync::Mutex<Option<Latest>>>,
}

struct Latest {
    question: SurveyQuestion,
    began: Moment,
    reply: Bytes,
}

impl Service for Surveys {
    fn answer(&self, _caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(request) = format::decode::<SurveyRequest>(&request) else {
                return Bytes::new();
            };
            let answer = pin!(async {
                match request.extent {
                    Extent::Fleet(surveyor) => self.take_turn(surveyor, request).await,
                    Extent::Cell => format::encode(&self.ask_own_cell(&request).await).into(),
                    Extent::Node => self.answer_here(request).into(),
                }
            });
            self.cluster.env().contain(answer).await.unwrap_or_default()
        })
    }
}

impl Surveys {
    /// SURVEY-2 and SURVEY-3.
    async fn take_turn(&self, surveyor: Surveyor, request: SurveyRequest) -> Bytes {
        let env = self.cluster.env();
        let is_interruption = matches!(
            request.question,
            SurveyQuestion::Interrupt(..) | SurveyQuestion::ReviewLogins
        );
        let (id, asked) = ((request.tenant, surveyor, is_interruption), env.now());
        let turn = self.join_queue(id, asked);
        if Arc::strong_count(&turn) > WAITING_MAX {
            return format::encode(&None::<Answers>).into();
        }
        let mut latest = turn.lock().await;
        let will_do = |it: &&Latest| it.began > asked && it.question == request.question;
        if let Some(latest) = latest.as_ref().filter(will_do) {
            return latest.reply.clone();
        }
        let paused_until = self.queues.lock()[&id].paused_until.unwrap_or(asked);
        if paused_until > env.now() + BURST {
            env.sleep(paused_until - (env.now() + BURST)).await;
        }
        let began = env.now();
        let answers = self.ask_fleet(&request).await;
        let nodes = answers.heard.len().max(1) as u32;
        let reply = Bytes::from(format::encode(&Some(answers)));
        let pause = PAUSE_PER_NODE * nodes + PAUSE_PER_KILOBYTE * (reply.len() >> 10) as u32;
        self.queues.lock().entry(id).or_default().paused_until =
            Some(paused_until.max(began) + pause);
        *latest = Some(Latest { question: request.question, began, reply: reply.clone() });
        reply
    }

    fn join_queue(&self, id: QueueId, now: Moment) -> Arc<tokio::sync::Mutex<Option<Latest>>> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| queue.turn.strong_count() > 0 || queue.paused_until > Some(now));
        rookery_budget::uncharged(|| {
            let queue = queues.entry(id).or_default();
            let turn = queue.turn.upgrade().unwrap_or_default();
            queue.turn = Arc::downgrade(&turn);
            turn
        })
    }

    async fn ask_fleet(&self, request: &SurveyRequest) -> Answers {
        let is_concerned = |cell| match request.question {
            SurveyQuestion::Interrupt(pid, _) => cell_may_hold(cell, pid),
            _ => true,
        };
        let others = self.tenants.ways_abroad(is_concerned);
        let others =
            gather(others.iter().map(|contacts| self.ask_cell(contacts, request)).collect());
        let (mut answers, others) = futures::join!(self.ask_own_cell(request), others);
        answers.heard.extend(others.heard);
        answers.is_partial |= others.is_partial;
        // A node that has only just been given its cell may have been asked in two.
        answers.heard.sort_by_key(|(node, _)| node.id);
        answers.heard.dedup_by_key(|(node, _)| node.id);
        answers
    }

    async fn ask_cell(&self, contacts: &[NodeInfo], request: &SurveyRequest) -> Answers {
        let attempts = async {
            for contact in contacts {
                self.cluster.network().introduce(contact);
                if let Some(reply) = self.call(contact.id, Extent::Cell, request).await {
                    return format::decode(&reply).ok();
                }
            }
            None
        };
        let answers = self.cluster.env().timeout(CELL_PATIENCE, attempts).await;
        answers.ok().flatten().unwrap_or_else(Answers::missing)
    }

    async fn ask_own_cell(&self, request: &SurveyRequest) -> Answers {
        let (env, network) = (self.cluster.env(), self.cluster.network());
        let is_concerned = |cell, node| match request.question {
            SurveyQuestion::Interrupt(pid, _) => node_may_hold(cell, node, pid),
            _ => CellId::are_near(cell, network.cell()),
        };
        let mut nodes = network.linked();
        // A node with no link to this one may be only cut off from it, and still have sessions.
        let is_unlinked = |member| {
            is_concerned(network.cell(), member) && nodes.iter().all(|node| node.id != member)
        };
        let has_unlinked = self.tenants.cell_mates().into_iter().any(is_unlinked);
        nodes.retain(|node| is_concerned(node.cell, node.id));
        let ask = |node: NodeInfo| async move {
            let reply = env.timeout(NODE_PATIENCE, self.call(node.id, Extent::Node, request)).await;
            // An empty one is from a node that could not read the question, or that panicked.
            let reply = reply.ok().flatten().filter(|reply| !reply.is_empty());
            let heard = Vec::from_iter(reply.map(|reply| (node, reply)));
            Answers { is_partial: heard.is_empty(), heard }
        };
        let mut answers = gather(nodes.into_iter().map(ask).collect()).await;
        answers.is_partial |= has_unlinked;
        answers
    }

    async fn call(&self, node: NodeId, extent: Extent, request: &SurveyRequest) -> Option<Bytes> {
        let request = format::encode(&SurveyRequest { extent, ..request.clone() });
        self.cluster.network().call(node, ServiceId::Survey, request.into()).await.ok()
    }

    /// SURVEY-1.
    fn answer_here(&self, SurveyRequest { tenant, question, .. }: SurveyRequest) -> Vec<u8> {
        match question {
            SurveyQuestion::Activity(partitions) => {
                format::encode(&self.activity(tenant, partitions))
            }
            SurveyQuestion::Statements => format::encode(&self.statistics.of(tenant)),
            SurveyQuestion::Aborts => format::encode(&self.statistics.aborts_of(tenant)),
            SurveyQuestion::Scans => format::encode(&self.scans.of(tenant)),
            SurveyQuestion::ResetStatements => {
                self.statistics.reset(tenant);
                format::encode(&())
            }
            SurveyQuestion::ReviewLogins => {
                let (cluster, tenants) = (self.cluster.clone(), self.tenants.clone());
                self.cluster.env().spawn(follow_home(
                    cluster,
                    tenants,
                    self.registry.logins(Some(tenant)),
                ));
                format::encode(&())
            }
            SurveyQuestion::Interrupt(pid, how) => {
                format::encode(&self.registry.interrupt(tenant, pid, how))
            }
        }
    }

    fn activity(&self, tenant: TenantId, partitions: Vec<PartitionId>) -> NodeActivity {
        let mut locks = Vec::new();
        for leader in partitions.iter().filter_map(|&it| self.cluster.leader(it)) {
            locks.extend(leader.list_locks(&KEYED_INDEXES, LOCKS_MAX - locks.len()));
        }
        // One that was carried is still on this node, and its locks are on another.
        let pids = self.owners.anchored_at(&partitions);
        NodeActivity { sessions: self.registry.statuses(tenant), locks, pids }
    }
}

async fn gather(mut calls: FuturesUnordered<impl Future<Output = Answers>>) -> Answers {
    let (mut gathered, mut bytes) = (Answers::default(), 0);
    while let Some(answers) = calls.next().await {
        gathered.is_partial |= answers.is_partial || bytes >= ANSWERS_BYTES_MAX;
        if bytes < ANSWERS_BYTES_MAX {
            bytes += answers.heard.iter().map(|(_, answer)| answer.len()).sum::<usize>();
            gathered.heard.extend(answers.heard);
        }
    }
    gathered
}
