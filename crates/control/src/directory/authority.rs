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
use rookery_transaction::Leader;

use super::Office;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::Result;
use crate::agent::Agent;
use crate::cells::Errand;
use crate::orders::{Call, Order};
use crate::upkeep::PATIENCE;

/// From an order's id and what it changed to that key and its [`Call`], which may still be open.
const ORDERS: IndexId = IndexId(SUBJECTS.0 + 60);
const TRIMMED_PER_COMMIT_MAX: usize = 1024;

/// The directory's leader, and the order that it is carrying out, if it is not at work of its own.
#[derive(Clone)]
pub struct Authority {
    leader: Arc<Leader>,
    pub order: Option<Arc<PendingOrder>>,
}

pub struct PendingOrder {
    order: Order,
    agent: Arc<Agent>,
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
        self.agent.confirm(call).await?;
        rows.set(ORDERS, &key, Some(&(&key, call))).await.map(|()| true)
    }
}

impl Office {
    pub(super) fn under(mut self, order: Order) -> Office {
        let (agent, has_taken_effect) = (self.directory.agent.clone(), false.into());
        self.leader.order = Some(Arc::new(PendingOrder { order, agent, has_taken_effect }));
        self
    }

    /// Forgets the orders whose calls have ended, since no copy of those is confirmed. A node that
    /// does not answer is waited for only while it is on the roster.
    pub(super) async fn trim_orders(&self) -> Result<()> {
        let mut orders: Vec<(Vec<u8>, Call)> =
            Rows::snapshot(&self.leader)?.scan(ORDERS, KeyRange::ALL, SHARED, None).await?;
        let nodes = BTreeMap::from_iter(orders.iter().map(|(_, it)| (it.node.id, it.node.clone())));
        let asks = nodes.values().map(|node| async {
            let open = self.agent().send_errand(node, &Errand::OpenCalls, PATIENCE).await;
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
        Ok(())
    }
}
