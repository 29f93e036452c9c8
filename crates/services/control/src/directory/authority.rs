//! On whose word a transaction of the directory commits.
//!
//! [`Rows`] begin only from an [`Authority`], and ask it before they commit. So no kind of order can
//! leave out the rules of `orders.rs`, and no handler need know them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use rookery_kv::{IndexId, KeyRange};
use rookery_layout::TenantId;
use rookery_transaction::Leader;

use super::DirectoryLeader;
use super::precedence::{Instant, MARKS, Mark};
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::Result;
use crate::cells::CellRequest;
use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;
use crate::orders::{Call, Order};
use crate::record::Subject;

/// From an order's id and what it changed to that key and its [`Call`], which may still be open.
const ORDERS: IndexId = IndexId(SUBJECTS.0 + 60);
pub const TRIMMED_PER_COMMIT_MAX: usize = 1024;

/// The directory's leader, and the order that it is carrying out, if it is not at work of its own.
#[derive(Clone)]
pub struct Authority {
    leader: Arc<Leader>,
    pub order: Option<Arc<PendingOrder>>,
}

pub struct PendingOrder {
    order: Order,
    agent: Arc<Agent>,
    term: u64,
    received: Instant,
    creates: bool,
    /// An order takes effect with its first commit. Any others only follow from that.
    has_taken_effect: AtomicBool,
}

impl Authority {
    pub fn own(leader: Arc<Leader>) -> Authority {
        Authority { leader, order: None }
    }
}

impl Deref for Authority {
    type Target = Arc<Leader>;

    fn deref(&self) -> &Arc<Leader> {
        &self.leader
    }
}

impl PendingOrder {
    /// ORDER-2, ORDER-3. Says whether `rows`, which have `subject` locked, are to commit. They are not
    /// if another copy of the order has.
    pub async fn admit(&self, rows: &mut Rows, subject: &[u8]) -> Result<bool> {
        if self.has_taken_effect.swap(true, Ordering::Relaxed) {
            return Ok(true);
        }
        let Order { id, call } = &self.order;
        let key = [&id.to_be_bytes(), subject].concat();
        if rows.get::<(Vec<u8>, Call)>(ORDERS, &key, EXCLUSIVE).await?.is_some() {
            return Ok(false);
        }
        if subject.is_empty() {
            self.agent.confirm(call, || None).await?;
        } else if let Some(mark) = self.confirm(rows, subject).await? {
            rows.set(MARKS, subject, Some(&(subject, mark))).await?;
        }
        rows.set(ORDERS, &key, Some(&(&key, call))).await.map(|()| true)
    }

    /// ORDER-2, ORDER-5. Returns the mark that the call leaves on `subject` if it changes that.
    pub async fn confirm(&self, rows: &mut Rows, subject: &[u8]) -> Result<Option<Mark>> {
        let former = rows.get::<(Vec<u8>, Mark)>(MARKS, subject, EXCLUSIVE).await?.map(|it| it.1);
        let call = &self.order.call;
        let terms = &self.agent.mirror.terms;
        let now = || terms.read(self.term, self.agent.cluster.env().now());
        let age_max = || former?.age_max(call.number, terms, self.received, now());
        let age = self.agent.confirm(call, age_max).await?;
        Ok(age.map(|age| Mark::after(former, call.number, now().less(age), self.creates)))
    }
}

impl DirectoryLeader {
    pub(super) fn under(mut self, order: Order, creates: bool) -> DirectoryLeader {
        let (agent, has_taken_effect) = (self.directory.agent.clone(), false.into());
        let (term, received) = (self.leader.term(), self.now());
        let pending = PendingOrder { order, agent, term, received, creates, has_taken_effect };
        self.leader.order = Some(Arc::new(pending));
        self
    }

    /// For work that an order needs, and that must not count as its commit.
    pub(super) fn on_own_authority(&self) -> DirectoryLeader {
        DirectoryLeader { leader: Authority::own(Arc::clone(&self.leader)), ..self.clone() }
    }

    pub(super) async fn vouch(&self, name: &str, id: TenantId) -> Result<()> {
        let (mut rows, _) = self.lock_tenant(name, |it| it.id == id).await?;
        let order = self.leader.order.as_ref().expect("it is sent only as an order");
        order.confirm(&mut rows, &Subject::Tenant(name.into()).key()).await?;
        rows.conclude(Ok(())).await
    }

    /// Forgets the orders whose calls have ended, since no copy of those is confirmed. A node that
    /// does not answer is waited for only while it is on the roster.
    pub(super) async fn trim_orders(&self) -> Result<()> {
        let mut orders: Vec<(Vec<u8>, Call)> =
            Rows::snapshot(&self.leader)?.scan(ORDERS, KeyRange::ALL, SHARED, None).await?;
        let nodes = BTreeMap::from_iter(orders.iter().map(|(_, it)| (it.node.id, it.node.clone())));
        let asks = nodes.values().map(|node| async {
            let open = self.agent().send_errand(node, &CellRequest::OpenCalls, PATIENCE).await;
            (node.id, open)
        });
        let open: BTreeMap<_, Result<BTreeSet<u64>>> = join_all(asks).await.into_iter().collect();
        orders.retain(|(_, Call { node, number })| match &open[&node.id] {
            Ok(open) => !open.contains(number),
            Err(_) => !self.agent().mirror.read().members.contains_key(&node.id),
        });
        for ended in orders.chunks(TRIMMED_PER_COMMIT_MAX) {
            let mut rows = Rows::locking(&self.leader).await?;
            for (key, _) in ended {
                rows.take::<()>(ORDERS, key).await?;
            }
            rows.commit().await?;
        }
        self.trim_marks().await
    }
}
