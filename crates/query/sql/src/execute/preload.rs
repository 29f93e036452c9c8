//! Telling a cold store what is about to be read, so that the disk reads it all at once.

use std::sync::Arc;

use rookery_kv::{Access, Pointer, Preload, Stretch};

use super::{Frame, range};
use crate::catalog::row;
use crate::context::Context;
use crate::plan::{Plan, Scan};

/// More would risk pushing the first out of the cache before they are read.
pub const PRELOADS_MAX: usize = 1024;

impl Scan {
    /// For reading `stretches`, or the first `limit` rows of each.
    pub(super) fn preloads(
        &self,
        stretches: impl IntoIterator<Item = Stretch>,
        limit: Option<usize>,
    ) -> impl Iterator<Item = Preload> {
        let (index, direction) = (self.index(), self.path.direction);
        let follows = self.reads_entries() && self.access != Access::EXISTS;
        let rows = follows.then_some((self.row.table.rows, row::pointer as Pointer));
        let is_whole = !self.path.skips() && self.path.terms.is_empty();
        let stretches = stretches.into_iter().take(if is_whole { PRELOADS_MAX } else { 0 });
        stretches.map(move |stretch| Preload { index, stretch, direction, limit, rows })
    }
}

impl Plan {
    /// What a run will read first, as far as its parameters tell. An error is left for the run to meet.
    pub(crate) async fn preloads(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Vec<Preload> {
        let Some((scan, count)): Option<(&Arc<Scan>, _)> = self.opening_scan(None) else {
            return Vec::new();
        };
        if scan.path.keys().chain(count).any(|it| !it.slots().is_empty()) {
            return Vec::new();
        }
        let limit = count.and_then(|count| count.eval(context, frame).ok()?.as_int());
        let stretches = range::stretches(scan, context, frame).await.unwrap_or_default();
        scan.preloads(stretches, limit.map(|it| it.max(1) as usize)).collect()
    }
}
