//! Whom a node links to, of those that know the secret: builds that it can read, of its own cluster.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rookery_runtime::ClusterId;
use rookery_runtime::format::Format;
use rookery_runtime::format::{self, FormatError, Formats};

use super::TcpNetwork;
use super::frame::Kind;
use super::peer::Peer;

const REFUSALS_MAX: usize = 8;
/// A node that was refused dials again several times in this time.
const REFUSAL_LASTS: Duration = Duration::from_secs(5);

/// By the name of the node, the latest reason and its time.
#[derive(Default)]
pub struct Refusals(Mutex<BTreeMap<String, (String, Instant)>>);

impl Refusals {
    pub fn note(&self, name: &str, reason: &io::Error) {
        let mut refusals = self.0.lock();
        refusals.retain(|_, (_, at)| at.elapsed() < REFUSAL_LASTS);
        if (refusals.len() < REFUSALS_MAX || refusals.contains_key(name))
            && refusals.insert(name.into(), (reason.to_string(), Instant::now())).is_none()
        {
            tracing::warn!(name, %reason, "refusing to link to a node");
        }
    }

    pub fn list(&self) -> Vec<String> {
        let refusals = self.0.lock();
        let lasting = refusals.iter().filter(|(_, (_, at))| at.elapsed() < REFUSAL_LASTS);
        lasting.map(|(name, (reason, _))| format!("node {name}: {reason}")).collect()
    }
}

pub fn check_formats(ours: Formats, theirs: Formats) -> io::Result<()> {
    if theirs.required > ours.newest {
        Err(io::Error::other(FormatError::Newer(theirs.required)))
    } else if ours.required > theirs.newest {
        Err(io::Error::other(format!("its build cannot read {}; upgrade it", ours.required)))
    } else if theirs.required < Format::BASE {
        let base = Format::BASE;
        Err(io::Error::other(format!(
            "it is not yet in {base}, so it can be upgraded only with all nodes stopped"
        ))) // F4
    } else {
        Ok(())
    }
}

impl TcpNetwork {
    /// Fails if this node belongs to another cluster, and joins this one if it belongs to none.
    pub(super) async fn meet_cluster(self: &Arc<Self>, theirs: ClusterId) -> io::Result<()> {
        if self.cluster_identity.cluster().is_none() {
            self.join_cluster(theirs.clone()).await?;
        }
        if self.cluster_identity.cluster().is_some_and(|ours| ours.is_same(&theirs)) {
            return Ok(());
        }
        Err(io::Error::other(
            "it has the same secret, but its data directory belongs to another cluster; one of \
             the two has the wrong disk",
        ))
    }

    /// Does nothing if the node has a cluster. It runs to its end even if the caller gives up.
    pub(super) async fn join_cluster(self: &Arc<Self>, cluster: ClusterId) -> io::Result<()> {
        let network = self.clone();
        let join = move || {
            let _alone = network.joining.lock();
            if network.cluster_identity.cluster().is_none() {
                network.cluster_identity.write(&cluster)?;
                tracing::info!("this node has a cluster");
                // Nobody enters or finds a peer meanwhile, so every link carries this first (A2).
                let peers = network.peers.write();
                network.cluster_identity.take_up(cluster);
                peers.values().for_each(|peer| network.state_cluster(peer));
            }
            Ok(())
        };
        self.env.offload(join).await
    }

    /// Call it as a peer is entered, since this node may have joined one after its hello.
    pub(super) fn state_cluster(&self, peer: &Peer) {
        if let Some(cluster) = self.cluster_identity.cluster() {
            peer.tell(Kind::Cluster, format::encode(cluster).into());
        }
    }
}
