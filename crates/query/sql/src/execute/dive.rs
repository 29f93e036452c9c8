//! Index dives: counting the first rows of a range that a plan takes to be long.
//!
//! A sample can make a short range look long, such as the latest orders of one district. A join then scans a whole table
//! where a few lookups would do, and no run puts that right, since each reads less than was expected. A dive takes no lock.

use rookery_kv::{self as kv, Access, Direction, Sees, Stretch};
use rookery_value::Result;

use super::{Frame, range};
use crate::context::Context;
use crate::error::KvResult;
use crate::plan::Dive;

impl Dive {
    /// The rows on its path, if they are far fewer than expected.
    pub(crate) async fn count(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<u64>> {
        // An error is left for the run to meet.
        let stretches = range::stretches(&self.scan, context, frame).await.unwrap_or_default();
        let [Stretch::Range(range)] = &stretches[..] else { return Ok(None) };
        if range.end.iter().chain([&range.start]).any(|key| key.len() > kv::KEY_BYTES_MAX) {
            return Ok(None);
        }
        let mut scan = kv::Scan {
            index: self.scan.index(),
            range: range.clone(),
            direction: Direction::Forward,
            access: Access::UNLOCKED,
            sees: Sees::EarlierStatements,
            limit: None,
        };
        let mut rows = 0;
        while rows < self.rows_max {
            scan.limit = Some(self.rows_max - rows);
            match context.kv.scan(&mut scan).await.sql()?.len() {
                0 => return Ok(Some(rows as u64)),
                more => rows += more,
            }
        }
        Ok(None)
    }
}
