//! The hash table that can be a join's inner side.
//!
//! Once memory runs short, the remaining rows are sorted by key into blocks on disk, of which a probe
//! reads the one that has its key. A join then sorts its outer rows too, if their order does not matter, and so reads each block once.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_value::{Result, Value};

use super::frame::Charge;
use super::key_table::KeyTable;
use super::sort::Sorter;
use super::{Frame, Operator, SpillQueue, refill, refill_now};
use crate::context::Context;
use crate::plan::Hashed;

const BLOCK_BYTES: usize = 32 << 10;
const NO_ROW: u32 = u32::MAX;

/// A key and the carried values.
type SpilledRow = (Vec<Value>, Vec<Value>);

#[derive(Default)]
pub(super) struct HashTable {
    /// Keys with a NULL equal nothing, and are not here.
    keys: KeyTable,
    /// The first and the last row of each key.
    chains: Vec<(u32, u32)>,
    /// For each row in memory, the next that has the same key.
    next: Vec<u32>,
    /// Their carried values, one row after another.
    values: Vec<Value>,
    blocks: Vec<Block>,
    /// With its place among them.
    last_read: Mutex<Option<(usize, Arc<Vec<SpilledRow>>)>>,
    charge: Charge,
}

struct Block {
    last_key: Vec<Value>,
    /// The position after its last row's.
    end: usize,
    rows: SpillQueue,
}

impl Hashed {
    fn built<'f>(&self, frame: &'f mut Frame) -> Option<&'f mut Arc<HashTable>> {
        frame.recall(self.cache, &self.free)
    }

    pub(super) fn has_spilled(&self, frame: &mut Frame) -> bool {
        self.built(frame).is_some_and(|table| !table.blocks.is_empty())
    }

    pub(super) async fn table(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Arc<HashTable>> {
        if let Some(table) = self.built(frame) {
            return Ok(table.clone());
        }
        let (mut table, mut input) = (HashTable::default(), self.input.open());
        let (mut key, mut rest) = (Vec::new(), None::<Box<Sorter>>);
        while input.next(context, frame).await? {
            refill(&mut key, &self.keys, context, frame).await?;
            if rest.is_some()
                || table.next.len() >= self.kept_rows_max
                || table.charge.should_spill()
            {
                let (rest, row) = (rest.get_or_insert_default(), frame.save(&self.carried));
                rest.push_under(key.clone(), row, context, frame).await?;
                continue;
            }
            let start = table.values.len();
            table.values.extend(frame.copies(&self.carried));
            table.charge.add_row(frame, key.iter().chain(&table.values[start..]))?;
            table.link(&key);
        }
        if let Some(rest) = rest {
            Box::pin(table.spill(*rest, context, frame)).await?;
        }
        let table = Arc::new(table);
        frame.keep(self.cache, &self.free, table.clone());
        Ok(table)
    }
}

impl HashTable {
    fn link(&mut self, key: &[Value]) {
        let position = self.next.len() as u32;
        self.next.push(NO_ROW);
        match self.keys.find(key) {
            Ok(number) => {
                let last = std::mem::replace(&mut self.chains[number].1, position);
                self.next[last as usize] = position;
            }
            Err(_) if key.iter().any(Value::is_null) => {}
            Err(vacancy) => {
                self.keys.insert(vacancy, key);
                self.chains.push((position, position));
            }
        }
    }

    async fn spill(
        &mut self,
        mut rest: Sorter,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        let (mut rows, mut bytes, mut end) = (SpillQueue::default(), 0, self.next.len());
        while let Some(mut entry) = rest.pop().await? {
            let (row, key) = (std::mem::take(&mut entry.row), entry.into_key());
            rows.push(&(&key, &row), context).await?;
            bytes += size_of::<SpilledRow>()
                + key.iter().chain(&row).map(Value::memory_bytes).sum::<usize>();
            end += 1;
            if bytes >= BLOCK_BYTES || rest.is_drained() {
                rows.flush(context).await?;
                self.charge.add_row(frame, &key)?;
                self.blocks.push(Block { last_key: key, end, rows: std::mem::take(&mut rows) });
                bytes = 0;
            }
            frame.take_turns(context).await;
        }
        Ok(())
    }

    pub fn row_count(&self) -> usize {
        self.blocks.last().map_or(self.next.len(), |block| block.end)
    }

    /// A block's rows, and the position of its first.
    async fn read(&self, place: usize) -> Result<(Arc<Vec<SpilledRow>>, usize)> {
        let last_read = self.last_read.lock().clone().filter(|it| it.0 == place);
        let rows = match last_read {
            Some((_, rows)) => rows,
            None => {
                let (mut queue, mut rows) = (self.blocks[place].rows.clone(), Vec::new());
                while let Some(row) = queue.pop().await? {
                    rows.push(row);
                }
                self.last_read.lock().insert((place, Arc::new(rows))).1.clone()
            }
        };
        let first = self.blocks[place].end - rows.len();
        Ok((rows, first))
    }

    /// The position of the first row on disk whose key is no less than `key`.
    async fn seek(&self, key: &[Value]) -> Result<usize> {
        let place = self.blocks.partition_point(|block| *block.last_key < *key);
        if place == self.blocks.len() || key.iter().any(Value::is_null) {
            return Ok(self.row_count());
        }
        let (rows, first) = self.read(place).await?;
        Ok(first + rows.partition_point(|row| *row.0 < *key))
    }

    #[inline]
    fn restore_kept(&self, plan: &Hashed, position: usize, frame: &mut Frame) {
        frame.fill(&plan.carried, self.values[position * plan.carried.len()..].iter().cloned());
    }

    /// Puts a row in the frame, unless it is on disk and has another key than `key`.
    pub async fn restore(
        &self,
        plan: &Hashed,
        position: usize,
        key: Option<&[Value]>,
        frame: &mut Frame,
    ) -> Result<bool> {
        if position < self.next.len() {
            self.restore_kept(plan, position, frame);
            return Ok(true);
        }
        let (rows, first) =
            self.read(self.blocks.partition_point(|block| block.end <= position)).await?;
        let row = Some(&rows[position - first]).filter(|row| key.is_none_or(|key| key == row.0));
        Ok(row.map(|row| frame.fill(&plan.carried, row.1.iter().cloned())).is_some())
    }
}

pub(super) struct Probing {
    plan: Arc<Hashed>,
    table: Option<Arc<HashTable>>,
    key: Vec<Value>,
    /// The next match in memory, once the key is known.
    ahead: Option<u32>,
    ahead_on_disk: Option<usize>,
}

impl Probing {
    pub fn new(plan: &Arc<Hashed>) -> Probing {
        Probing {
            plan: plan.clone(),
            table: None,
            key: Vec::new(),
            ahead: None,
            ahead_on_disk: None,
        }
    }

    /// Restores the next row that matches, and returns its position in the table.
    pub async fn advance(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<usize>> {
        let table = match &self.table {
            Some(table) => table.clone(),
            None => self.table.insert(Box::pin(self.plan.table(context, frame)).await?).clone(),
        };
        if table.row_count() == 0 {
            return Ok(None);
        }
        if self.ahead.is_none() {
            refill(&mut self.key, &self.plan.probes, context, frame).await?;
        }
        if let Some(position) = self.advance_in_memory(frame) {
            return Ok(Some(position));
        }
        let position = match self.ahead_on_disk {
            Some(position) => position,
            None => table.seek(&self.key).await?,
        };
        self.ahead_on_disk = Some(position + 1);
        let is_match = position < table.row_count()
            && table.restore(&self.plan, position, Some(&self.key), frame).await?;
        Ok(is_match.then_some(position))
    }

    #[inline]
    fn advance_in_memory(&mut self, frame: &mut Frame) -> Option<usize> {
        let table = self.table.as_deref()?;
        // Then a row's position is its key's number, which saves two cache misses.
        let is_unique = table.chains.len() == table.next.len();
        let first = |number: usize| if is_unique { number as u32 } else { table.chains[number].0 };
        let position =
            *self.ahead.get_or_insert_with(|| table.keys.find(&self.key).map_or(NO_ROW, first));
        let position = Some(position).filter(|&it| it != NO_ROW)? as usize;
        self.ahead = Some(if is_unique { NO_ROW } else { table.next[position] });
        table.restore_kept(&self.plan, position, frame);
        Some(position)
    }
}

impl Operator for Probing {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move { Ok(self.advance(context, frame).await?.is_some()) })
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        if self.table.is_none() {
            self.table = self.plan.built(frame).cloned();
        }
        let Some(table) = self.table.as_ref().filter(|table| table.blocks.is_empty()) else {
            return Ok(None);
        };
        if table.next.is_empty() {
            return Ok(Some(false));
        }
        let has_key =
            self.ahead.is_some() || refill_now(&mut self.key, &self.plan.probes, context, frame)?;
        Ok(has_key.then(|| self.advance_in_memory(frame).is_some()))
    }

    fn rewind(&mut self) -> bool {
        self.table.take_if(|_| !self.plan.free.is_empty());
        (self.ahead, self.ahead_on_disk) = (None, None);
        true
    }
}
