//! Looking at what a purge has left on the disks, and seeing that a machine is switched off with nothing left.
//!
//! REMNANT-1. A purge is answered once every node of every cell has said that its files have nothing of the database.
//!     It names the nodes that have not said so in time. Those erase the rest by themselves, when they can.
//! REMNANT-2. A node erases a database's log on a directory's record of the purge, once no cell has a state with its URL.
//! REMNANT-3. A node is *released*, and may stop, only once the rows of all its former replicas are out of its files,
//!     and no purge would wait for it (PURGE-1).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rookery_layout::PartitionId;
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, NodeInfo};
use serde::{Deserialize, Serialize};

use crate::cells::CellRequest;
use crate::directory::{self, ArchiveRequest, Fate};
use crate::node::agent::{self, Agent, Request};
use crate::node::node_sync::{PARTITIONS_PER_REQUEST_MAX, PATIENCE};
use crate::record::{LoginKey, TenantRecord};
use crate::{Control, Result};

/// A quiet node needs about a second, or six just after a split. One that has a long reader may need hours.
const ERASURE_PATIENCE: Duration = Duration::from_secs(15);
const ERASURE_POLL: Duration = Duration::from_millis(100);
/// So often a node asks about the log of a database that is in another cell.
const LOG_ENQUIRY_PAUSE: Duration = Duration::from_secs(300);

/// When each log whose database the mirror lacks was last asked about.
pub type LogEnquiries = BTreeMap<LoginKey, Moment>;

/// From format 15, like the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purged {
    partitions: Vec<PartitionId>,
    login: LoginKey,
}

/// What a node has of it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Remnant {
    Nothing,
    BeingErased,
    /// The tenant is only condemned (PURGE-3).
    Kept,
}

fn names<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Option<String> {
    let names = BTreeSet::from_iter(nodes.into_iter().map(|it| format!("node {}", it.name)));
    (!names.is_empty()).then(|| Vec::from_iter(names).join(" and "))
}

fn unheard(who: String) -> String {
    format!("No answer came from {who}. Any rows or logs of it there are erased when that is back")
}

impl Control {
    /// REMNANT-1. A sentence for each kind of place.
    pub(crate) async fn await_erasure(&self, record: &TenantRecord) -> Vec<String> {
        if self.cluster.format() < Format::FIFTEEN {
            return vec![
                "Until `rookery fleet upgrade`, no node can say when its files have been rewritten"
                    .into(),
            ];
        }
        let partitions = record.partitions.iter().map(|it| it.id).collect();
        let request = CellRequest::AwaitErasure(Purged { partitions, login: record.login_key() });
        // A cell that is down must not use all of that up.
        let ask = async |cell| {
            self.agent.ask_cell::<Vec<u64>>(cell, &CellRequest::OpenCalls, PATIENCE).await?;
            self.agent
                .ask_cell::<Vec<String>>(cell, &request, ERASURE_PATIENCE + 2 * PATIENCE)
                .await
        };
        let cells = self.agent.cells();
        let answers = join_all(cells.iter().copied().map(&ask)).await;
        let or_silence =
            |(cell, it): (_, Result<_>)| it.unwrap_or(vec![unheard(format!("cell {cell}"))]);
        cells.into_iter().zip(answers).flat_map(or_silence).collect()
    }
}

impl Agent {
    pub async fn await_erasure_here(&self, purged: Purged) -> Vec<String> {
        let (env, request) = (self.cluster.env(), Request::Remnant(purged));
        let (deadline, mut silent) = (env.now() + ERASURE_PATIENCE, self.unforgotten());
        let (mut erasing, mut keeping) = (self.mates(), Vec::new());
        silent.retain(|it| !erasing.iter().any(|mate| mate.id == it.id));
        while !erasing.is_empty() && env.now() < deadline {
            let asked = std::mem::take(&mut erasing);
            let asks = asked.iter().map(|it| agent::ask(&self.cluster, it, &request, PATIENCE));
            for (node, answer) in asked.iter().cloned().zip(join_all(asks).await) {
                match answer {
                    Ok(Remnant::Nothing) => {}
                    Ok(Remnant::BeingErased) => erasing.push(node),
                    Ok(Remnant::Kept) => keeping.push(node),
                    Err(_) => silent.push(node),
                }
            }
            env.sleep(ERASURE_POLL * u32::from(!erasing.is_empty())).await;
        }
        let erasing = names(&erasing).map(|it| {
            format!("It is still being erased from the files of {it}, which waits for older readers and for room")
        });
        let keeping = names(&keeping).map(|it| {
            format!("Its rows stay on {it} until a silent node is back or forgotten; see `rookery fleet status`")
        });
        [erasing, keeping, names(&silent).map(unheard)].into_iter().flatten().collect()
    }

    pub async fn remnant(&self, Purged { partitions, login }: Purged) -> Result<Remnant> {
        self.log_enquiries.lock().remove(&login);
        self.sweep().await?;
        let (hosted, listed) = (self.cluster.hosted().await, self.listed_partitions());
        let files = self.cluster.set_aside_files().await.map_err(crate::Error::Refused)?;
        let held = hosted.into_iter().chain(files.iter().filter_map(|it| it.owner()));
        let held = Vec::from_iter(held.filter(|it| partitions.contains(it)));
        if held.iter().any(|it| listed.contains(it)) {
            return Ok(Remnant::Kept);
        }
        let has_log = self.machine.logged_databases().contains(&login);
        let is_left = !held.is_empty()
            || self.cluster.has_unshredded(partitions).await
            || has_log && !self.is_in_use(login).await?;
        Ok(if is_left { Remnant::BeingErased } else { Remnant::Nothing })
    }

    async fn is_true_in_a_cell(&self, question: directory::Request) -> Result<bool> {
        let ask = |cell| self.ask_directory::<bool>(cell, &question, PATIENCE);
        Ok(try_join_all(self.cells().into_iter().map(ask)).await?.contains(&true))
    }

    async fn is_in_use(&self, login: LoginKey) -> Result<bool> {
        self.is_true_in_a_cell(directory::Request::HasLogin(login)).await
    }

    /// REMNANT-2.
    pub async fn erase_purged_logs(&self) -> Result<()> {
        let (mut due, now) = (self.machine.logged_databases(), self.cluster.env().now());
        if due.is_empty() {
            return Ok(());
        }
        self.mirror.tenants().iter().for_each(|it| _ = due.remove(&it.login_key()));
        self.log_enquiries
            .lock()
            .retain(|it, at| due.contains(it) && now - *at < LOG_ENQUIRY_PAUSE);
        due.retain(|it| !self.log_enquiries.lock().contains_key(it));
        for logins in Vec::from_iter(due).chunks(PARTITIONS_PER_REQUEST_MAX) {
            // A URL has the id of its first state, unless that was in a cluster which was lost.
            let homes = Vec::from_iter(logins.iter().map(|it| (PartitionId(it.0.0), None)));
            let fates = BTreeMap::from_iter(self.fates(&homes).await?);
            for (&login, (home, _)) in logins.iter().zip(homes) {
                let has_ended = directory::Request::Archive(ArchiveRequest::HasEnded(login));
                if (fates.get(&home) == Some(&Fate::Purged)
                    || self.is_true_in_a_cell(has_ended).await?)
                    && !self.is_in_use(login).await?
                {
                    let machine = self.machine.clone();
                    self.cluster.env().offload(move || machine.erase_database_log(login)).await;
                } else {
                    self.log_enquiries.lock().insert(login, now);
                }
            }
        }
        Ok(())
    }

    /// REMNANT-3. It has that begun, and says whether it is done.
    pub async fn empty_files(&self) -> bool {
        if !self.cluster.hosted().await.is_empty() {
            return false;
        }
        self.shred_departed(BTreeSet::new).await;
        self.cluster.unshredded().await.is_empty()
    }
}
