//! Drawing from sequences, which all live at the tenant's home.
//!
//! A statement that keeps drawing takes ever more values at a time, and gives the rest back when it
//! ends. So a bulk insert costs few round trips, and leaves a gap only if others drew meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{self as kv, SequenceId, SequenceRule};
use rookery_layout::PartitionId;
use rookery_transaction::{Drawn, Leader};

use crate::Coordinator;
use crate::participant::Request;

const SINGLE_DRAWS: u32 = 4;
const SPARE_VALUES_MAX: u32 = 1024;

/// One statement's spare values, with how many it has used. A later one must not get them: it
/// would seem to have drawn before statements that had ended when it began.
#[derive(Default)]
pub(crate) struct Spares(BTreeMap<SequenceId, (Drawn, u32)>);

impl Spares {
    pub async fn draw(
        &mut self,
        (coordinator, anchor, home): (&Coordinator, &Arc<Leader>, PartitionId),
        id: SequenceId,
        rule: &SequenceRule,
    ) -> kv::Result<Option<Drawn>> {
        if anchor.partition() == home {
            return anchor.sequence_draw(id, *rule, 0).await;
        }
        let mut used = 0;
        if let Some((drawn, count)) = self.0.get_mut(&id) {
            *count = count.saturating_add(1);
            if drawn.rule == *rule && drawn.spare > 0 {
                (drawn.value, drawn.spare) = (drawn.value + rule.increment, drawn.spare - 1);
                return Ok(Some(*drawn));
            }
            used = *count;
        }
        let spare = if used < SINGLE_DRAWS { 0 } else { used.min(SPARE_VALUES_MAX) };
        let request = Request::SequenceDraw(id, *rule, spare, coordinator.cluster.witness(home));
        let drawn: Option<Drawn> = coordinator.ask(home, &request).await?;
        self.0.extend(drawn.map(|drawn| (id, (drawn, used))));
        Ok(drawn)
    }

    /// Makes a spare of the one value that was drawn, which nobody will hear of.
    pub fn take_back(&mut self, id: SequenceId, drawn: Drawn) {
        if let Some(value) = drawn.value.checked_sub(drawn.rule.increment) {
            self.0.insert(id, (Drawn { value, spare: drawn.spare + 1, ..drawn }, 0));
        }
    }

    /// If this fails, the sequence skips them.
    pub async fn give_back(&mut self, coordinator: &Coordinator, home: PartitionId) {
        for (id, (drawn, _)) in std::mem::take(&mut self.0) {
            if drawn.spare > 0 {
                coordinator.ask::<()>(home, &Request::SequenceGiveBack(id, drawn)).await.ok();
            }
        }
    }
}
