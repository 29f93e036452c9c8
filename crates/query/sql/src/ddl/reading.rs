//! The ways in which a job reads rows.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use rookery_kv::{
    self as kv, Access, ColumnSet, Direction, IndexId, IndexSize, KeyRange, PackedRows, Pair,
    RangeStart, Read, Scan, Sees,
};
use rookery_runtime::format::Format;
use rookery_value::{Result, Value};

use crate::Context;
use crate::catalog::{Table, row};
use crate::error::KvResult;
use crate::execute::{ByteSorter, fetch_some, fetching, packing, read_pack, read_packed};
use crate::write::{Link, WRITE_STEPS};

const BATCH_CHILDREN: usize = 4096;
const AHEAD_MAX: IndexSize = IndexSize { rows: 16 << 10, bytes: 1 << 20 };
/// To decode a few of a row's columns, and to test or sort them.
const ROW_STEPS: usize = WRITE_STEPS / 4;

fn scan(index: IndexId, range: KeyRange, access: Access) -> Scan {
    Scan {
        index,
        range,
        direction: Direction::Forward,
        access,
        sees: Sees::Everything,
        limit: None,
    }
}

/// Every row of a table, with some of its columns decoded.
pub struct Rows<'a> {
    table: &'a Table,
    wanted: ColumnSet,
    scan: Scan,
    batch: std::vec::IntoIter<Pair>,
    pub values: Vec<Value>,
}

impl<'a> Rows<'a> {
    pub fn of(table: &'a Table, index: IndexId, wanted: ColumnSet, access: Access) -> Rows<'a> {
        let (scan, values) =
            (scan(index, KeyRange::ALL, access), vec![Value::Null; table.columns.len()]);
        Rows { table, wanted, scan, batch: Default::default(), values }
    }

    pub async fn next(&mut self, context: &mut Context<'_>) -> Result<Option<Pair>> {
        self.next_with(context, None::<fn(&mut Context<'_>, &[Value]) -> _>).await
    }

    /// `read_for` says what will be read for a row, so that it can be announced a batch at a time.
    pub async fn next_with(
        &mut self,
        context: &mut Context<'_>,
        read_for: Option<impl FnMut(&mut Context<'_>, &[Value]) -> Option<Read>>,
    ) -> Result<Option<Pair>> {
        context.take_turns(WRITE_STEPS).await;
        if self.batch.len() == 0 {
            self.batch = context.kv.scan(&mut self.scan).await.sql()?.into_iter();
            if let Some(mut read_for) = read_for.filter(|_| context.kv.spread().is_some()) {
                let mut reads = Vec::new();
                for (_, stored) in self.batch.as_slice() {
                    context.take_turns(0).await;
                    row::decode(self.table, stored, self.wanted, &mut self.values)?;
                    reads.extend(read_for(context, &self.values));
                }
                context.prefetch_reads(reads).await?;
            }
        }
        let Some(pair) = self.batch.next() else { return Ok(None) };
        row::decode(self.table, &pair.1, self.wanted, &mut self.values)?;
        Ok(Some(pair))
    }
}

/// The same in any order, which is several times as quick: another thread reads ahead, or all partitions read at once.
pub struct UnorderedRows<'a> {
    table: &'a Table,
    wanted: ColumnSet,
    scan: Scan,
    ahead: Option<BoxFuture<'static, kv::Result<RangeStart>>>,
    rests: Vec<(u64, KeyRange)>,
    answers: Vec<Pair>,
    batch: PackedRows,
    given: usize,
    pub values: Vec<Value>,
}

impl<'a> From<Rows<'a>> for UnorderedRows<'a> {
    fn from(Rows { table, wanted, scan, values, .. }: Rows<'a>) -> UnorderedRows<'a> {
        let (ahead, rests, answers, batch, given) = Default::default();
        UnorderedRows { table, wanted, scan, ahead, rests, answers, batch, given, values }
    }
}

impl UnorderedRows<'_> {
    /// Gives the next row's key, and its values.
    pub async fn next(&mut self, context: &mut Context<'_>) -> Result<Option<(&[u8], &[Value])>> {
        context.take_turns(ROW_STEPS).await;
        while self.batch.get(self.given).is_none() {
            let Some(batch) = Box::pin(self.read(context)).await? else { return Ok(None) };
            (self.batch, self.given) = (batch, 0);
        }
        let (key, stored) = self.batch.get(self.given).expect("it has more");
        self.given += 1;
        row::decode(self.table, stored, self.wanted, &mut self.values)?;
        Ok(Some((key, &self.values)))
    }

    async fn read(&mut self, context: &mut Context<'_>) -> Result<Option<PackedRows>> {
        let Scan { index, access, .. } = self.scan;
        // Without locks, only a merged scan finds a row that moves with its parent.
        let may_fold = context.session.format() >= Format::FOURTEEN
            && !(access == Access::UNLOCKED && context.may_be_anywhere(index));
        if let Some(spread) = context.kv.spread()
            && may_fold
            && spread.is_remote(index, &KeyRange::ALL)
        {
            if self.answers.is_empty() {
                let fragment = packing(self.wanted);
                self.answers = spread.fold(&self.scan, &fragment, &mut self.rests).await.sql()?;
            }
            return self.answers.pop().map(|it| read_pack(&it.1)).transpose();
        }
        let rows = match self.ahead.take() {
            _ if self.scan.range.is_empty() => return Ok(None),
            None => read_packed(context.kv, &mut self.scan).await.sql()?,
            Some(ahead) => {
                let (rows, next) = ahead.await.sql()?;
                self.scan.range =
                    next.map_or(KeyRange::EMPTY, |start| KeyRange { start, end: None });
                rows
            }
        };
        if !self.scan.range.is_empty()
            && let Some(reader) = context.kv.share(&self.scan).await.sql()?
            && !reader.is_among_neighbours()
        {
            let rest = self.scan.range.clone();
            self.ahead = Some(Box::pin(context.aside(move || reader.read(&rest, AHEAD_MAX, true))));
        }
        Ok(Some(rows))
    }
}

/// The rows that have some of `keys`, which ascend, read without locks. A split tenant's partitions look them all up at once.
pub async fn fetch(
    context: &mut Context<'_>,
    index: IndexId,
    mut keys: Vec<Vec<u8>>,
) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (all, mut rows) = (scan(index, KeyRange::ALL, Access::UNLOCKED), BTreeMap::new());
    let rounds = if context.may_be_anywhere(index) { 2 } else { 1 };
    let Some(spread) = context.kv.spread().filter(|it| it.is_remote(index, &all.range)) else {
        let mut rest = all;
        while !rest.range.is_empty() {
            rows.extend(fetch_some(&keys, context.kv, &mut rest).await.sql()?);
        }
        return Ok(rows);
    };
    // A row that floats may be missed at both ends. What had left by the first round has arrived by the second.
    for _ in 0..rounds {
        let mut rest = &keys[..];
        while !rest.is_empty() {
            let ((fragment, count), mut ranges) = (fetching(rest), Vec::new());
            while ranges.is_empty() || ranges.iter().any(|it: &(u64, KeyRange)| !it.1.is_empty()) {
                rows.extend(spread.fold(&all, &fragment, &mut ranges).await.sql()?);
            }
            rest = &rest[count..];
        }
        keys.retain(|key| !rows.contains_key(key));
    }
    Ok(rows)
}

/// Checks rows against a foreign key, in the order of their parents. It locks only a row that seems to be an orphan.
pub struct ParentSearch<'a> {
    table: &'a Table,
    link: &'a Link,
    /// Each record is a parent's key, a child's, and the length of the first.
    wanted: ByteSorter,
}

impl<'a> ParentSearch<'a> {
    pub fn new(context: &Context<'_>, table: &'a Table, link: &'a Link) -> ParentSearch<'a> {
        ParentSearch { table, link, wanted: ByteSorter::new(context) }
    }

    pub async fn add(
        &mut self,
        context: &mut Context<'_>,
        row_key: &[u8],
        values: &[Value],
    ) -> Result<()> {
        let Some(Read { key, .. }) = self.link.read_for(context, values)? else { return Ok(()) };
        self.wanted.push(&[&key, row_key, &(key.len() as u32).to_le_bytes()], context).await
    }

    pub async fn finish(mut self, context: &mut Context<'_>) -> Result<()> {
        let (mut batch, mut found) = (Vec::<Pair>::new(), None::<Vec<u8>>);
        loop {
            let record = self.wanted.pop(context).await?;
            let is_last = record.is_none();
            if let Some((keys, length)) = record.and_then(<[u8]>::split_last_chunk) {
                let (parent, child) = keys.split_at(u32::from_le_bytes(*length) as usize);
                if found.as_deref() != Some(parent) {
                    batch.push((parent.to_vec(), child.to_vec()));
                }
            }
            if is_last || batch.len() == BATCH_CHILDREN {
                let mut keys = Vec::from_iter(batch.iter().map(|it| it.0.clone()));
                keys.dedup();
                let mut parents = fetch(context, self.link.parent_entries(), keys).await?;
                for (_, child) in
                    std::mem::take(&mut batch).into_iter().filter(|it| !parents.contains_key(&it.0))
                {
                    confirm_parent(context, self.table, self.link, &child).await?;
                }
                found = parents.pop_last().map(|it| it.0);
            }
            if is_last {
                return Ok(());
            }
        }
    }
}

/// The child may have been changed or deleted since it was read, or its parent may have come.
async fn confirm_parent(
    context: &mut Context<'_>,
    table: &Table,
    link: &Link,
    child: &[u8],
) -> Result<()> {
    let mut values = vec![Value::Null; table.columns.len()];
    for access in [Access::UNLOCKED, Access::read(link.child_columns)] {
        let stored = context.kv.get(table.rows, child, access, Sees::Everything).await.sql()?;
        let Some(stored) = stored else { return Ok(()) };
        row::decode(table, &stored, link.child_columns, &mut values)?;
        let Some(Read { index, key, sees, .. }) = link.read_for(context, &values)? else {
            return Ok(());
        };
        if context.kv.get(index, &key, Access::UNLOCKED, sees).await.sql()?.is_some() {
            return Ok(());
        }
    }
    link.require_parent(context, &values).await
}
