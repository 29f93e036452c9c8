//! What the directory's leader can tell of the fleet, from the readings that the census takes anyway.
//!
//! A reading exists only for a partition that did something, so all this costs an idle tenant
//! nothing, and looking at a tenant does not wake it (R8). The `history` is for the console and is
//! kept in memory. The `ledger` is for bills, and its `bookkeeping` keeps it in the directory.
//! The `overview` keeps nothing.

mod bookkeeping;
mod history;
mod ledger;
mod overview;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rookery_layout::TenantId;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use super::reply;
use super::roles::Monitoring;
use crate::Scope;
use crate::node::machine::Readings;
use history::History;
use ledger::Entry;
pub use ledger::Ledger;

/// Each is answered with an encoded `Result` of the type that its comment names.
#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    /// `Overview`
    Overview,
    /// `Found`
    Search(Scope, String),
    /// `Activity`, without its URL.
    Activity(Scope, String),
    /// `UsageReport`
    Usage { scope: Scope, name: String, month: Option<String> },
    /// `UsageReport`
    AllUsage { month: Option<String> },
    /// `Vec<(String, Totals)>`: this customer's databases that hold more than their sizes, each with what
    /// it holds for its size. From format 5.
    Outgrown(String),
    /// `(Found, bool)`: with whether any traffic had been measured by then. From format 12.
    SearchMeasured(Scope, String),
}

/// Of the present term.
#[derive(Default)]
pub struct Watching {
    history: Mutex<History>,
    unbooked: Mutex<BTreeMap<TenantId, Entry>>,
    /// Held while entries are on their way from `unbooked` to the directory's rows.
    booking: tokio::sync::Mutex<()>,
    /// The nodes whose readings came in the latest round.
    heard: Mutex<Vec<NodeId>>,
    /// No reading can have been lost since the sizes in the ledgers were last compared with the replicas.
    are_sizes_current: AtomicBool,
}

impl Monitoring {
    pub(super) async fn answer_watcher(&self, question: Question) -> bytes::Bytes {
        match question {
            Question::Overview => reply(Ok(self.offloaded(Monitoring::overview).await)),
            Question::Search(scope, part) => {
                reply(Ok(self.offloaded(move |it| it.search(&scope, &part)).await))
            }
            Question::SearchMeasured(scope, part) => {
                let is_measured = self.watching().history.lock().minutes.has_periods();
                reply(Ok((self.offloaded(move |it| it.search(&scope, &part)).await, is_measured)))
            }
            Question::Activity(scope, name) => reply(self.activity(&scope, &name)),
            Question::Usage { scope, name, month } => reply(self.usage(&scope, &name, month).await),
            Question::AllUsage { month } => reply(self.all_usage(month).await),
            Question::Outgrown(customer) => reply(self.outgrown(&customer).await),
        }
    }

    /// Whatever an earlier term here left is stale, since other nodes have led meanwhile.
    pub(super) fn begin_watching(&self) {
        *self.watching().history.lock() = History::default();
        self.watching().unbooked.lock().clear();
        self.doubt_sizes();
    }

    fn doubt_sizes(&self) {
        self.watching().are_sizes_current.store(false, Ordering::Relaxed);
    }

    pub(super) fn watch(&self, nodes: &[(NodeId, Readings)]) {
        let heard = Vec::from_iter(nodes.iter().map(|&(node, _)| node));
        if std::mem::replace(&mut *self.watching().heard.lock(), heard.clone()) != heard {
            self.doubt_sizes();
        }
        let mut readings = Vec::from_iter(nodes.iter().flat_map(|(_, it)| &it.partitions));
        readings.sort_by_key(|reading| reading.partition);
        let Watching { history, unbooked, .. } = self.watching();
        let (mut history, mut unbooked) = (history.lock(), unbooked.lock());
        let tenants = if readings.is_empty() { Vec::new() } else { self.agent().mirror.served() };
        for record in tenants {
            // A partition whose leader has just changed can have two readings.
            for id in record.partitions.iter().map(|partition| partition.id) {
                let first = readings.partition_point(|reading| reading.partition < id);
                for reading in readings[first..].iter().take_while(|it| it.partition == id) {
                    history.add(record.id, reading);
                    unbooked.entry(record.id).or_insert_with(|| Entry::new(&record)).add(reading);
                }
            }
        }
        history.end_round(self.cluster().env().now(), self.cluster().env().wall_clock());
    }

    fn watching(&self) -> &Watching {
        &self.directory.watching
    }

    /// For work that goes through every tenant.
    async fn offloaded<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Monitoring) -> T + Send + 'static,
    ) -> T {
        let controller = self.clone();
        self.cluster().env().offload(move || work(&controller)).await
    }
}
