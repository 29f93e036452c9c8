//! Asking every node about one tenant's sessions, locks and statements.
//!
//! Any node may hold a session of any tenant, and nobody keeps a list of those that do. So the
//! question goes to this node's [`ServiceId::Survey`], which the gateway serves, and that asks all the
//! others. This file has the messages, and puts the answers together.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rookery_kv::IndexId;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::{Network, NodeInfo, ServiceId, format};
use rookery_sql::activity::{Activity, Lock, LockWait};
pub use rookery_sql::activity::{Interruption, SessionState, SessionStatus, StatementStatistics};
use rookery_sql::catalog::Oid;
use rookery_transaction::{GlobalTxnId, ListedLock};
use rookery_value::{Abort, Error, Result, SqlState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const KEYED_INDEXES: [IndexId; 2] = Lock::KEYED;
/// Of all the nodes' statements, those that took the most time are shown.
const STATEMENTS_MAX: usize = 5000;

#[derive(Clone, Serialize, Deserialize)]
pub struct SurveyRequest {
    pub tenant: TenantId,
    pub question: SurveyQuestion,
    pub extent: Extent,
}

/// Each can be repeated. A node answers with the type that the comment names.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SurveyQuestion {
    /// [`NodeActivity`], with the locks at those of these partitions that it leads.
    Activity(Vec<PartitionId>),
    /// `Vec<StatementStatistics>`
    Statements,
    /// `()`
    ResetStatements,
    /// `bool`: whether the tenant has a session there with this process id.
    Interrupt(i32, Interruption),
    /// `Vec<AbortCount>`
    Aborts,
    /// `BTreeMap<Oid, u64>`. Since format 14.
    Scans,
    /// `()`, once the node has set out to end the sessions whose login has ended. Since format 15.
    ReviewLogins,
}

/// How often clients were told to retry, for one reason and at one statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct AbortCount {
    pub abort: Abort,
    /// Without its constants. It is empty if it is not known, or there was no room for it.
    pub statement: String,
    pub count: u64,
}

/// Who is to answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Extent {
    /// With `Option<Answers>`, which is `None` if too many of the tenant's surveys are waiting.
    Fleet(Surveyor),
    /// With [`Answers`].
    Cell,
    Node,
}

/// Their surveys queue apart, so that a tenant's own cannot keep the operator waiting.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Surveyor {
    Sql,
    Api,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Answers {
    /// The nodes that answered in time, each with what it said.
    pub heard: Vec<(NodeInfo, Bytes)>,
    /// Some node that may have had something to say is left out.
    pub is_partial: bool,
}

impl Answers {
    /// In place of those of a node or a cell that did not answer.
    pub fn missing() -> Answers {
        Answers { heard: Vec::new(), is_partial: true }
    }

    fn decode<T: DeserializeOwned>(&self) -> impl Iterator<Item = (&NodeInfo, T)> {
        self.heard.iter().filter_map(|(node, it)| Some((node, format::decode(it).ok()?)))
    }
}

pub struct Surveyed<T> {
    pub found: T,
    /// See [`Answers::is_partial`].
    pub is_partial: bool,
}

#[derive(Serialize, Deserialize)]
pub struct NodeActivity {
    pub sessions: Vec<SessionStatus>,
    pub locks: Vec<ListedLock>,
    /// The session of each transaction that is anchored there. Its locks may be on any node.
    pub pids: Vec<(GlobalTxnId, i32)>,
}

#[derive(Clone, Copy)]
pub struct Survey<'a> {
    pub network: &'a dyn Network,
    pub tenant: TenantId,
    pub surveyor: Surveyor,
}

impl Survey<'_> {
    /// With the nodes that answered, in the order of the sessions, and how many of them each has.
    pub async fn activity(
        self,
        partitions: Vec<PartitionId>,
    ) -> Result<Surveyed<(Activity, Vec<(NodeInfo, usize)>)>> {
        let (mut sessions, mut listed, mut nodes) = (Vec::new(), Vec::new(), Vec::new());
        let mut pids = BTreeMap::new();
        let answers = self.ask(SurveyQuestion::Activity(partitions)).await?;
        for (node, found) in answers.decode::<NodeActivity>() {
            nodes.push((node.clone(), found.sessions.len()));
            sessions.extend(found.sessions);
            listed.extend(found.locks);
            pids.extend(found.pids);
        }
        let (mut locks, mut waits) = (Vec::new(), BTreeMap::new());
        for ListedLock { owner, index, key, access, wait } in listed {
            let pid = pids.get(&owner).copied();
            if let (Some(pid), Some((_, blockers))) = (pid, &wait) {
                let wait =
                    waits.entry(pid).or_insert(LockWait { index, blockers: Default::default() });
                let blockers = blockers.iter().map(|it| pids.get(it).copied().unwrap_or(0));
                wait.blockers.extend(blockers.filter(|&blocker| blocker != pid));
            }
            locks.push(Lock { pid, index, key, access, awaited_since: wait.map(|wait| wait.0) });
        }
        let found = (Activity { sessions, locks, waits }, nodes);
        Ok(Surveyed { found, is_partial: answers.is_partial })
    }

    /// Every session's open transaction, with whether the session `pid` waits for it.
    pub async fn blockers(
        self,
        pid: i32,
        partitions: Vec<PartitionId>,
    ) -> Result<BTreeMap<GlobalTxnId, bool>> {
        let (mut locks, mut pids) = (Vec::new(), BTreeMap::new());
        let answers = self.ask(SurveyQuestion::Activity(partitions)).await?;
        for (_, found) in answers.decode::<NodeActivity>() {
            locks.extend(found.locks);
            pids.extend(found.pids);
        }
        let own = locks.into_iter().filter(|lock| pids.get(&lock.owner) == Some(&pid));
        let awaited = BTreeSet::from_iter(own.filter_map(|lock| lock.wait).flat_map(|it| it.1));
        pids.retain(|_, other| *other != pid);
        Ok(pids.into_keys().map(|owner| (owner, awaited.contains(&owner))).collect())
    }

    pub(crate) async fn statements(self) -> Result<Surveyed<Vec<StatementStatistics>>> {
        let mut by_id = BTreeMap::<i64, StatementStatistics>::new();
        let answers = self.ask(SurveyQuestion::Statements).await?;
        for statement in answers.decode::<Vec<StatementStatistics>>().flat_map(|it| it.1) {
            by_id.entry(statement.id).and_modify(|sum| sum.add(&statement)).or_insert(statement);
        }
        let mut statements = Vec::from_iter(by_id.into_values());
        statements.sort_by_key(|statement| Reverse(statement.total_nanos));
        statements.truncate(STATEMENTS_MAX);
        Ok(Surveyed { found: statements, is_partial: answers.is_partial })
    }

    /// The commonest first, each with the text of the statement on the other side, if that is known.
    pub async fn aborts(self) -> Result<Surveyed<Vec<(AbortCount, Option<String>)>>> {
        let mut sums = BTreeMap::<_, u64>::new();
        let answers = self.ask(SurveyQuestion::Aborts).await?;
        for count in answers.decode::<Vec<AbortCount>>().flat_map(|it| it.1) {
            *sums.entry((count.abort, count.statement)).or_default() += count.count;
        }
        let has_conflicts = sums.keys().any(|(abort, _)| abort.other_statement.is_some());
        let statements = if has_conflicts { self.statements().await?.found } else { Vec::new() };
        let texts = BTreeMap::from_iter(statements.into_iter().map(|it| (it.id, it.query)));
        let mut counts = Vec::from_iter(sums.into_iter().map(|((abort, statement), count)| {
            let other = abort.other_statement.and_then(|id| texts.get(&id).cloned());
            (AbortCount { abort, statement, count }, other)
        }));
        counts.sort_by_key(|(it, _)| Reverse(it.count));
        Ok(Surveyed { found: counts, is_partial: answers.is_partial })
    }

    pub(crate) async fn scans(self) -> Result<Surveyed<BTreeMap<Oid, u64>>> {
        let (answers, mut sums) = (self.ask(SurveyQuestion::Scans).await?, BTreeMap::new());
        for (relation, count) in answers.decode::<BTreeMap<Oid, u64>>().flat_map(|it| it.1) {
            *sums.entry(relation).or_default() += count;
        }
        Ok(Surveyed { found: sums, is_partial: answers.is_partial })
    }

    pub(crate) async fn reset_statements(self) -> Result<Surveyed<()>> {
        let is_partial = self.ask(SurveyQuestion::ResetStatements).await?.is_partial;
        Ok(Surveyed { found: (), is_partial })
    }

    pub(crate) async fn interrupt(self, pid: i32, how: Interruption) -> Result<Surveyed<bool>> {
        let answers = self.ask(SurveyQuestion::Interrupt(pid, how)).await?;
        let found = answers.decode().any(|(_, was_found)| was_found);
        Ok(Surveyed { found, is_partial: answers.is_partial && !found })
    }

    /// Says whether all nodes have heard.
    pub(crate) async fn review_logins(self) -> bool {
        self.ask(SurveyQuestion::ReviewLogins).await.is_ok_and(|it| !it.is_partial)
    }

    async fn ask(self, question: SurveyQuestion) -> Result<Answers> {
        let Survey { network, tenant, surveyor } = self;
        let request = SurveyRequest { tenant, question, extent: Extent::Fleet(surveyor) };
        let reply = network.call(network.me(), ServiceId::Survey, format::encode(&request).into());
        let answers =
            reply.await.ok().and_then(|it| format::decode::<Option<Answers>>(&it).ok()?);
        answers.ok_or_else(|| {
            let message = "too many statements are looking at this database's sessions at once";
            Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                .with_hint("Look less often.")
                .with_routine("surveys")
        })
    }
}
