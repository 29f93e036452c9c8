//! How a node leaves a cell that was given up (LOSS-2).
//!
//! EXPEL-1. Only a root's own word counts. A node asks for it while its cell's directory is silent, or
//!     the root's records leave its cell out. If the root does not answer, it asks the other cells for an heir.
//! EXPEL-2. It records that word, and from then on lets in no client and no new node, whatever restarts.
//! EXPEL-3. It sets each tenant's replica aside, and then starts over as a new node. Nothing is erased.
//!     That waits until the fleet is in format 5, since a peer of format 4 would take it for a drop.
//! EXPEL-4. A former root may have acknowledged revocations. So the node first has the root revoke each
//!     token that its own mirror has seen revoked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::Disposal;
use rookery_runtime::{CellId, NodeInfo, format};
use tokio::sync::watch;

use super::CellRequest;
use crate::directory::{Request, RootRequest};
use crate::node::agent::Agent;
use crate::node::local_state::{Keyspace, LocalState};
use crate::node::node_sync::PATIENCE;
use crate::record::Change;
use crate::{Control, Error, Result};

const ASKING_PAUSE: Duration = Duration::from_secs(3);
const POLL_PAUSE: Duration = Duration::from_millis(100);

pub struct Expulsion {
    /// The contacts of the root, once that has said that this node's cell is given up.
    by: watch::Sender<Option<Vec<NodeInfo>>>,
    is_asking: AtomicBool,
}

impl Expulsion {
    pub fn new(local_state: &LocalState) -> rookery_storage::Result<Expulsion> {
        let by = watch::Sender::new(local_state.load(Keyspace::Expulsion)?.pop());
        Ok(Expulsion { by, is_asking: false.into() })
    }
}

impl Agent {
    pub fn is_expelled(&self) -> bool {
        self.joining.expulsion.by.borrow().is_some()
    }

    /// EXPEL-2.
    pub fn refuse_if_expelled(&self) -> Result<()> {
        if !self.is_expelled() {
            return Ok(());
        }
        Err(Error::Unavailable(
            "this node's cell was given up, and it is about to start over as a new node; try another".into(),
        ))
    }

    /// EXPEL-1.
    fn cell_in_doubt(&self) -> Option<CellId> {
        let cell = self.cell().filter(|_| !self.is_alone() && !self.is_expelled())?;
        let is_listed = self.mirror.read().cells.contains_key(&cell);
        (!is_listed || !self.mirror.is_following()).then_some(cell)
    }

    /// Returns at once, and asks only every few seconds.
    pub(super) fn look_for_expulsion(self: &Arc<Self>) {
        let is_asking = &self.joining.expulsion.is_asking;
        if self.cell_in_doubt().is_none() || is_asking.swap(true, Ordering::Relaxed) {
            return;
        }
        let agent = self.clone();
        self.cluster.env().spawn(async move {
            if let Err(error) = agent.ask_if_expelled().await {
                tracing::warn!(%error, "could not record that this node's cell was given up");
            }
            agent.cluster.env().sleep(ASKING_PAUSE).await;
            agent.joining.expulsion.is_asking.store(false, Ordering::Relaxed);
        });
    }

    /// EXPEL-1, EXPEL-2.
    pub(super) async fn ask_if_expelled(&self) -> Result<()> {
        let Some(cell) = self.cell_in_doubt() else { return Ok(()) };
        let Some(contacts) = self.root_that_gave_up(cell).await else { return Ok(()) };
        self.local_state.keep(Keyspace::Expulsion, &contacts).await?;
        self.joining.expulsion.by.send_replace(Some(contacts));
        Ok(())
    }

    /// Its contacts.
    async fn root_that_gave_up(&self, cell: CellId) -> Option<Vec<NodeInfo>> {
        let (root, question) = (self.root(), Request::Root(RootRequest::IsGivenUp(cell)));
        if root != cell
            && let Ok(is_given_up) = self.ask_directory::<bool>(root, &question, PATIENCE).await
        {
            return is_given_up.then(|| self.contacts(root));
        }
        let contacts = self.contacts_of_heir().await;
        let cell_rpc = CellRequest::Directory(format::encode(&question));
        let asks = contacts.iter().map(|contact| self.send_errand(contact, &cell_rpc, PATIENCE));
        let is_given_up = join_all(asks).await.contains(&Ok(true));
        is_given_up.then_some(contacts)
    }

    /// EXPEL-4.
    async fn repeat_revocations(&self, contacts: &[NodeInfo]) -> Result<()> {
        let revoked = self.mirror.revoked_tokens();
        if revoked.is_empty() {
            return Ok(());
        }
        let records = self.records_at(contacts).await;
        if records.is_empty() {
            return Err(Error::no_directory());
        }
        for token in revoked {
            if records.iter().any(|it| matches!(it, Change::Token(valid) if *valid == token)) {
                let order = CellRequest::Directory(format::encode(&Request::RevokeToken(token)));
                let asks = contacts.iter().map(|it| self.send_errand(it, &order, PATIENCE));
                if !join_all(asks).await.contains(&Ok(())) {
                    return Err(Error::no_directory());
                }
            }
        }
        Ok(())
    }

    /// A file names its database only by its id, and no directory will know that.
    async fn note_what_is_set_aside(&self) {
        let mut own = Vec::from_iter(self.mirror.read().own.values().cloned());
        own.sort_by_key(|record| record.id);
        own.dedup_by_key(|record| record.id);
        for record in own {
            let (id, name, quota) = (record.id, record.given_name(), record.quota);
            let customer = record.customer.as_deref().unwrap_or("-");
            let details = format!(
                "{id} was database {name}, of customer {customer}, with {} bytes and {} tps. Its cell was given up",
                quota.size_bytes, quota.tps
            );
            self.note_in_audit_log("SET-ASIDE", name, details).await;
        }
    }
}

impl Control {
    /// EXPEL-3. Returns once this node must start over as a new one, with some nodes of the fleet for it to join.
    pub async fn await_expulsion(&self) -> Vec<NodeInfo> {
        let mut by = self.agent.joining.expulsion.by.subscribe();
        let contacts = by.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        let contacts = contacts.unwrap_or_default();
        tracing::error!(
            "this node's cell was given up, so it sets its replicas aside and starts over"
        );
        self.names.iter().for_each(|names| names.withdraw());
        while let Err(error) = self.agent.repeat_revocations(&contacts).await {
            tracing::warn!(%error, "the root has yet to hear which tokens were revoked here");
            self.cluster.env().sleep(ASKING_PAUSE).await;
        }
        self.agent.note_what_is_set_aside().await;
        loop {
            let mut held = self.cluster.hosted().await;
            held.retain(|partition| !partition.is_directory());
            if held.is_empty() {
                return contacts;
            }
            held.into_iter().for_each(|it| self.cluster.dispose(it, Disposal::SetAside));
            self.cluster.env().sleep(POLL_PAUSE).await;
        }
    }
}
