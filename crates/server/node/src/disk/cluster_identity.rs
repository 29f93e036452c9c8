//! Which cluster a node belongs to. A secret does not say: it is used again, and copied with the kit.
//!
//! A1. A node belongs to one cluster for as long as its directory lasts, and says so in every hello.
//! A2. A blank node joins the cluster of the first peer that has one, durably, and before it takes
//!     anything else from that peer. It then tells its other peers before it sends them anything else.
//! A3. Nodes of two clusters have no link, so neither ever hears of the other's partitions.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{ClusterId, NodeId};

use crate::disk::data_dir::{CLUSTER, DataDir};

/// It must fit in a hello. A cell has about a hundred nodes, and knows a few of each other cell.
const KIN_MAX: usize = 2048;

#[derive(Default)]
pub struct ClusterIdentity {
    cluster: OnceLock<ClusterId>,
    /// Without one, nothing is kept.
    directory: Option<Arc<DataDir>>,
}

impl ClusterIdentity {
    /// The file holds it twice, so that a bad bit costs nothing.
    pub fn load(directory: Arc<DataDir>) -> io::Result<ClusterIdentity> {
        let bytes = directory.read(CLUSTER)?.unwrap_or_default();
        let read = |copy: &[u8]| -> Option<ClusterId> {
            let (body, checksum) = copy.split_last_chunk::<SHA256_OUTPUT_LEN>()?;
            format::decode(body).ok().filter(|_| digest(&SHA256, body).as_ref() == checksum)
        };
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let cluster = read(first).or(read(second)).map_or_else(OnceLock::new, OnceLock::from);
        Ok(ClusterIdentity { cluster, directory: Some(directory) })
    }

    /// For a node that only asks questions. If it joins a cluster to do so, its disk does not.
    pub fn without_directory(self) -> ClusterIdentity {
        ClusterIdentity { directory: None, ..self }
    }

    /// A disk that knows of other nodes is not blank, and must not join whichever cluster it meets.
    pub fn infer(
        &self,
        me: NodeId,
        born_in: Format,
        known: impl Iterator<Item = NodeId>,
    ) -> Result<()> {
        if self.cluster().is_some() {
            return Ok(());
        }
        let known = BTreeSet::from_iter(known);
        if known.is_empty() {
            return Ok(());
        } else if born_in > Format::FIRST {
            bail!(
                "the data directory has lost its file `{CLUSTER}`; copy that from another node of \
                 the same cluster, or give an empty directory"
            );
        }
        let kin = ClusterId::Kin(known.into_iter().take(KIN_MAX).chain([me]).collect());
        self.write(&kin)?;
        self.take_up(kin);
        Ok(())
    }

    pub fn cluster(&self) -> Option<&ClusterId> {
        self.cluster.get()
    }

    /// It blocks.
    pub fn write(&self, cluster: &ClusterId) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let mut copy = format::encode_in(Format::BASE, cluster);
        copy.extend(digest(&SHA256, &copy).as_ref());
        directory.write(CLUSTER, &copy.repeat(2))
    }

    /// Once it has been written.
    pub fn take_up(&self, cluster: ClusterId) {
        self.cluster.set(cluster).expect("a node joins one cluster"); // A1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_of_the_first_format_is_kin_only_to_those_that_knew_the_same_nodes() {
        let infer = |me, known: &[u64]| {
            let cluster_identity = ClusterIdentity::default();
            cluster_identity
                .infer(NodeId(me), Format::FIRST, known.iter().copied().map(NodeId))
                .unwrap();
            cluster_identity.cluster().cloned()
        };
        let ours = infer(1, &[1, 2, 3]).unwrap();
        assert!(ours.is_same(&infer(4, &[3, 5]).unwrap()));
        assert!(!ours.is_same(&infer(4, &[5, 6]).unwrap()));
        assert!(!ours.is_same(&ClusterId::Drawn(1)));
        assert_eq!(infer(4, &[]), None);
    }

    #[test]
    fn a_cluster_outlasts_any_bad_bit_and_a_disk_that_has_lost_it_joins_no_other() {
        let path = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDir::lock(path.path()).unwrap());
        let load = || ClusterIdentity::load(directory.clone()).unwrap();
        load().write(&ClusterId::Drawn(7)).unwrap();
        let whole = directory.read(CLUSTER).unwrap().unwrap();
        for at in 0..whole.len() {
            let mut bytes = whole.clone();
            bytes[at] ^= 1;
            std::fs::write(path.path().join(CLUSTER), bytes).unwrap();
            assert_eq!(load().cluster(), Some(&ClusterId::Drawn(7)));
        }
        std::fs::remove_file(path.path().join(CLUSTER)).unwrap();
        assert!(load().infer(NodeId(1), Format::BASE, [NodeId(2)].into_iter()).is_err());
    }
}
