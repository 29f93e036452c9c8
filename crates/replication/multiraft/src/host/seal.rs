//! Sealing an absent node off, so that a node can restart without it. It is for the model alone.
//!
//! SEAL-1. A current node that misses one member, and has the other, makes no more promises to the first and counts none
//!         of its. It sends the other, the *holder*, its term and the end of its log.
//! SEAL-2. The holder keeps that in memory, until its bars change or its run is succeeded, and reports it in the absent one's place.
//! SEAL-3. A run that is told of its seal is bound by it. With proof, or under `SEAL_ANY_DISK`, it need not hear from the absent node.
//! SEAL-4. A node deals with the absent one again once the holder has dropped the seal, or is barred.

use std::collections::BTreeMap;

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;

use super::Host;
use crate::messaging::message::Message;
use crate::recovery::rejoin::{ReplicaReport, Trust};

/// By the node that made each, with the node that it has sealed off.
pub(super) type Held = BTreeMap<NodeId, (NodeId, PartitionId, ReplicaReport)>;

impl Host {
    pub(super) fn tick_seal(&mut self) {
        if let Some((absent, holder)) = self.out.seal {
            if self.is_barred(holder) {
                self.out.seal = None;
            } else if self.out.is_alive(absent) {
                self.out.send(holder, Message::Unseal);
            }
            return;
        }
        let Some(partition) = self.hosted().next() else { return };
        let members = &self.slots[&partition].record().members;
        let others = members.all().filter(|&it| it != self.out.me);
        let (there, away): (Vec<_>, Vec<_>) = others.partition(|&it| self.out.is_alive(it));
        if let ([holder], [absent]) = (&there[..], &away[..])
            && !self.out.quarantines.has_ever_been_on(*holder)
            && let report = self.promise(partition, *holder)
            && report.is_current
        {
            self.out.seal = Some((*absent, *holder));
            self.out.send(*holder, Message::Seal(*absent, partition, report));
        }
    }

    pub(super) fn report_seal(&mut self, to: NodeId) {
        if let Some((absent, partition, report)) = self.seals.get(&to).cloned() {
            self.out.send(to, Message::Sealed(absent, partition, report));
        }
    }

    pub(super) fn hear_of_own_seal(
        &mut self,
        (absent, holder): (NodeId, NodeId),
        partition: PartitionId,
        report: ReplicaReport,
    ) {
        if !self.rejoin.is_open(partition) {
            return;
        }
        self.out.seal = Some((absent, holder));
        let has_proof = self.rejoin.trust(self.out.me) == Trust::Current;
        if has_proof || std::env::var_os("SEAL_ANY_DISK").is_some() {
            self.rejoin.hear(partition, absent, report);
        }
    }
}
