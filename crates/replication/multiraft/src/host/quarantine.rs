//! Keeps the node's bars on its disk and acts on their changes. The rules are in `quarantines`.

use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, format};
use rookery_storage::{GroupId, LogWrite};

use super::Host;
use crate::record::Standing;
use crate::recovery::quarantines::{Digest, Quarantine, Quarantines};
use crate::recovery::runs::Mark;
use crate::recovery::survey::{BARS, TOLD};

impl Host {
    pub fn is_barred(&self, node: NodeId) -> bool {
        self.out.quarantines.on(node).is_some()
    }

    /// Why `node` is barred, if it is and the disk has that.
    pub fn durable_bar(&self, node: NodeId) -> Option<Quarantine> {
        self.durable_digest().and(self.out.quarantines.on(node))
    }

    /// None while the latest change is on its way to the disk (BAR-3).
    pub(super) fn durable_digest(&self) -> Option<Digest> {
        (self.bars_write <= self.out.log.durable).then_some(self.out.bars_digest)
    }

    pub(super) fn bar(&mut self, node: NodeId, bar: Quarantine) {
        self.merge_bars(&self.out.quarantines.against(node, bar));
    }

    /// P8.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.bar(node, Quarantine::Forgotten);
        self.rejoin.forgotten.insert(node);
        self.note_told(node);
    }

    /// P9. Format 1 kept no [`TOLD`], but the layer above noted whom operators had told it to forget.
    pub(super) fn recollect_forget(&mut self, node: NodeId) {
        let is_of_format_1 = self.rejoin.disk().began == Mark::default();
        let is_forgotten = self.out.quarantines.on(node) == Some(Quarantine::Forgotten);
        if is_of_format_1 && is_forgotten && !self.rejoin.told.contains_key(&node) {
            self.note_told(node);
        }
    }

    fn note_told(&mut self, node: NodeId) {
        let records = self.slots.values().map(|slot| slot.record());
        let terms = records.filter(|it| it.members.contains(node)).map(|it| it.term);
        self.rejoin.told.insert(node, terms.fold(self.rejoin.term_shared_with(node), u64::max));
        self.write_told();
        self.finish_recalls();
    }

    fn write_told(&mut self) {
        let (group, record) = (GroupId(TOLD.0), format::encode(&self.rejoin.told));
        self.bars_write = self.out.log.push(TOLD, [LogWrite::Record { group, record }]);
    }

    pub(super) fn merge_bars(&mut self, quarantines: &Quarantines) {
        let changes = self.out.quarantines.merge(quarantines, self.out.me);
        if changes.is_empty() {
            return;
        }
        self.seals.clear();
        self.out.bars_digest = self.out.quarantines.digest();
        let (group, record) = (GroupId(BARS.0), format::encode(&self.out.quarantines));
        self.bars_write = self.out.log.push(BARS, [LogWrite::Record { group, record }]);
        for (node, was_barred) in changes {
            if self.rejoin.told.remove(&node).is_some() {
                self.write_told();
            }
            if let Some(bar) = self.out.quarantines.on(node) {
                tracing::debug!(%node, ?bar, "a disk is barred");
                self.recall_again_from(node);
                self.rejoin.void_reports_about(node);
            } else if was_barred {
                tracing::debug!(%node, "a barred disk is back");
                self.rejoin.forgotten.remove(&node);
                self.returns.begin(node);
            }
        }
        self.due.rejoin = self.out.now;
    }

    /// BAR-5. A tombstone counts as no replica: the members that it lists may never be heard again.
    pub(super) fn is_readmitted(&self, node: NodeId, partition: PartitionId) -> bool {
        let record = || self.slots.get(&partition).map(|slot| slot.record());
        !self.returns.includes(node)
            || record().filter(|it| it.standing == Standing::Member).is_none_or(|record| {
                let members = &record.members;
                self.returns
                    .awaited(node, self.out.me, members, &self.out.quarantines)
                    .next()
                    .is_none()
            })
    }
}
