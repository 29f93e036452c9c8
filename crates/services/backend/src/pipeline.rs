//! Several statements in one step.
//!
//! They run one after another as if each had a step of its own, except that the leader is confirmed
//! once, after the last, or not at all if that commits (B1). The step ends early at a statement that
//! fails, or whose result the gateway must act on before the next can run. The gateway sends the rest again.

use std::time::Duration;

use rookery_value::Result;

use crate::protocol::{Arguments, Finished, Progress, Then, Work};
use crate::work::Worker;

/// No statement begins later than this into a step, so that its client sees results as they come.
const LATEST_START: Duration = Duration::from_millis(100);

const PRELOADS_MAX: usize = 512;

/// How late into a step a statement may begin. The gateway times the step as a whole, so this is
/// also how much longer than `statement_timeout` it allows.
pub fn latest_start(statement_timeout: Option<Duration>) -> Duration {
    statement_timeout.map_or(LATEST_START, |limit| LATEST_START.min(limit / 16))
}

impl Worker<'_, '_, '_> {
    /// Returns how far the last statement that it began has come. Those before are in the effects.
    pub async fn work_through<'w>(
        &mut self,
        mut work: &'w Work<'w>,
        following: &'w [Work<'w>],
        then: Then,
    ) -> Result<Progress> {
        let (env, mut wire_bytes, mut following) = (self.session.env, 0, following.iter());
        let mut began = env.now();
        let cutoff = began + latest_start(self.session.undoable.summary.statement_timeout);
        let mut may_preload = following.len() > 1;
        loop {
            // The first statement decides what the transaction reads, and brings it the catalog.
            if self.open.has_run_statement
                && self.open.kv.kv_ref().is_cold()
                && std::mem::take(&mut may_preload)
            {
                Box::pin(self.preload(std::iter::once(work).chain(following.clone()))).await;
            }
            let next = following.next();
            let progress = self.work(work, next.is_none().then_some(then)).await;
            let Some(next) = next else { return progress };
            let now = env.now();
            let Ok(Progress::Done { tag, .. }) = &progress else { return progress };
            if now > cutoff || !self.may_go_on(&progress) {
                return progress;
            }
            let notices = std::mem::take(&mut self.session.effects.notices);
            let (tag, took, own_bytes) = (tag.clone(), now - began, self.wire.len() - wire_bytes);
            self.session.effects.finished.push(Finished {
                wire_bytes: own_bytes,
                notices,
                tag,
                took,
            });
            self.session.begin_next_statement(took);
            (work, began, wire_bytes) = (next, now, self.wire.len());
            self.begins = false;
        }
    }

    /// Has the disk read at once what these would read one after another, as far as their plans are at hand.
    async fn preload<'w>(&mut self, works: impl Iterator<Item = &'w Work<'w>>) {
        let mut wanted = Vec::new();
        for work in works.take(PRELOADS_MAX) {
            let Work::Execute(query, _) = work else { continue };
            let Arguments::Bound(encoded, formats) = query.arguments.bare() else { continue };
            let Some(prepared) = self.sql().0.plan_at_hand(query.text, &query.declared) else {
                continue;
            };
            let settings = &self.session.undoable.for_values;
            if let Ok((prepared, values)) =
                Self::decode(prepared, (encoded, settings.encoding), formats, settings)
            {
                wanted.extend(self.sql().0.preloads(&prepared, values).await);
            }
            if wanted.len() >= PRELOADS_MAX {
                break;
            }
        }
        if wanted.len() > 1 {
            self.open.kv.kv().preload(wanted).await;
        }
    }

    /// Whether the statement has left the session, and the transaction's anchor, as they were.
    fn may_go_on(&mut self, progress: &Result<Progress>) -> bool {
        let effects = &self.session.effects;
        let is_plain = effects.settings.is_empty()
            && effects.sequel.is_none()
            && effects.hint.is_none()
            && !self.session.has_held_locks()
            && !self.open.kv.has_detour();
        let is_relocatable = &mut self.session.effects.is_relocatable;
        is_plain
            && self.open.pin_anchor(progress, is_relocatable).is_none()
            && !*is_relocatable
            && self.open.packed.is_none()
    }
}
