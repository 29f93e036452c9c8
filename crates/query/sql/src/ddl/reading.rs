//! The ways in which a job reads rows.

use std::collections::BTreeMap;

use rookery_kv::{Access, ColumnSet, Direction, IndexId, KeyRange, Pair, Read, Scan, Sees};
use rookery_value::{Result, Value};

use crate::Context;
use crate::catalog::{Table, row};
use crate::error::KvResult;
use crate::execute::{ByteSorter, fetching};
use crate::write::{Link, WRITE_STEPS};

const BATCH_CHILDREN: usize = 4096;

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

/// The rows that have some of `keys`, which ascend, read without locks. A split tenant's partitions look them all up at once.
pub async fn fetch(
    context: &mut Context<'_>,
    index: IndexId,
    mut keys: Vec<Vec<u8>>,
) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (all, mut rows) = (scan(index, KeyRange::ALL, Access::UNLOCKED), BTreeMap::new());
    let Some(spread) = context.kv.spread().filter(|it| it.is_remote(index, &all.range)) else {
        for key in keys {
            context.take_turns(WRITE_STEPS).await;
            let row = context.kv.get(index, &key, all.access, all.sees).await.sql()?;
            rows.extend(row.map(|row| (key, row)));
        }
        return Ok(rows);
    };
    // A row that follows its parent may be missed at both ends. What had left by the first round has arrived by the second.
    for _ in 0..2 {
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

/// Checks rows against a foreign key that writers already keep. It locks only a row that seems to be an orphan.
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
