//! Several statements in one step.
//!
//! They run one after another as if each had a step of its own, except that the leader is confirmed
//! once, after the last, or not at all if that commits (B1). The step ends early at a statement that
//! fails, or whose result the gateway must act on before the next can run. The gateway sends the rest again.

use std::time::Duration;

use rookery_value::Result;

use crate::protocol::{Finished, Progress, Then, Work};
use crate::work::Worker;

/// No statement begins later than this into a step, so that its client sees results as they come.
const LATEST_START: Duration = Duration::from_millis(100);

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
        loop {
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

    /// Whether the statement has left the session, and the transaction's anchor, as they were.
    fn may_go_on(&mut self, progress: &Result<Progress>) -> bool {
        let effects = &self.session.effects;
        let is_plain = effects.settings.is_empty()
            && effects.sequel.is_none()
            && effects.hint.is_none()
            && !self.session.has_held_locks()
            && !self.open.kv.has_detour();
        let is_relocatable = &mut self.session.effects.is_relocatable;
        is_plain && self.open.pin_anchor(progress, is_relocatable).is_none() && !*is_relocatable
    }
}
