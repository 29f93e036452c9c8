//! The nested loop, the hash table that can be its inner side, and the full join over both.

use std::sync::Arc;

use async_trait::async_trait;
use rookery_value::{Result, Value};
use rustc_hash::FxHashMap;

use super::frame::Charge;
use super::{Appetite, Cursor, Frame, Operator, all_hold, values};
use crate::context::Context;
use crate::plan::{CacheId, FullJoin, Hashed, Join};

pub(super) struct Joining {
    plan: Arc<Join>,
    left: Cursor,
    right: Option<Cursor>,
    appetite: Appetite,
    matched: bool,
    /// What an earlier run has left, until this one begins.
    stale: Option<CacheId>,
}

impl Joining {
    pub fn new(plan: &Arc<Join>, appetite: Appetite) -> Joining {
        let appetite = appetite.loosened();
        let left = plan.left.open_for(appetite);
        let stale = plan.drawn;
        Joining { plan: plan.clone(), left, right: None, appetite, matched: false, stale }
    }
}

#[async_trait]
impl Operator for Joining {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        self.stale.take().into_iter().for_each(|cache| frame.forget(cache));
        loop {
            if let Some(right) = &mut self.right {
                if right.next(context, frame).await? {
                    self.matched = true;
                    return Ok(true);
                }
                self.right = None;
                if let Some(padding) = self.plan.padding.as_ref().filter(|_| !self.matched) {
                    frame.clear(padding);
                    return Ok(true);
                }
            }
            if !self.left.next(context, frame).await? {
                return Ok(false);
            }
            (self.right, self.matched) = (Some(self.plan.right.open_for(self.appetite)), false);
        }
    }
}

#[derive(Default)]
struct HashTable {
    /// The carried values of each row, and the next row that has the same key.
    rows: Vec<(Vec<Value>, Option<usize>)>,
    /// The first and the last row of each key. Keys with a NULL equal nothing, and are not here.
    chains: FxHashMap<Vec<Value>, (usize, usize)>,
    charge: Charge,
}

impl Hashed {
    async fn table(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Arc<HashTable>> {
        if let Some(table) = frame.recall::<Arc<HashTable>>(self.cache, &self.free) {
            return Ok(table.clone());
        }
        let (mut table, mut input) = (HashTable::default(), self.input.open());
        while input.next(context, frame).await? {
            let (key, row) = (values(&self.keys, context, frame).await?, frame.save(&self.carried));
            table.charge.add_row(frame, key.iter().chain(&row))?;
            let position = table.rows.len();
            table.rows.push((row, None));
            if !key.iter().any(Value::is_null) {
                let (_, last) = table.chains.entry(key).or_insert((position, position));
                table.rows[*last].1 = Some(position).filter(|_| *last != position);
                *last = position;
            }
        }
        let table = Arc::new(table);
        frame.keep(self.cache, &self.free, table.clone());
        Ok(table)
    }
}

pub(super) struct Probing {
    plan: Arc<Hashed>,
    table: Option<Arc<HashTable>>,
    ahead: Option<usize>,
}

impl Probing {
    pub fn new(plan: &Arc<Hashed>) -> Probing {
        Probing { plan: plan.clone(), table: None, ahead: None }
    }

    /// Restores the next row that matches, and returns its position in the table.
    async fn advance(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<usize>> {
        let table = match &self.table {
            Some(table) => table,
            None => {
                let table = self.plan.table(context, frame).await?;
                if !table.chains.is_empty() {
                    let key = values(&self.plan.probes, context, frame).await?;
                    self.ahead = table.chains.get(&key).map(|(first, _)| *first);
                }
                self.table.insert(table)
            }
        };
        let Some(position) = self.ahead else { return Ok(None) };
        let (row, next) = &table.rows[position];
        frame.fill(&self.plan.carried, row.iter().cloned());
        self.ahead = *next;
        Ok(Some(position))
    }
}

#[async_trait]
impl Operator for Probing {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        Ok(self.advance(context, frame).await?.is_some())
    }
}

pub(super) struct FullJoining {
    plan: Arc<FullJoin>,
    left: Cursor,
    right: Option<Probing>,
    left_matched: bool,
    /// The table, and for each of its rows whether it has been given.
    given: Option<(Arc<HashTable>, Vec<bool>)>,
    /// How far the rows that matched nothing have been looked for, once the left side has ended.
    swept: usize,
}

impl FullJoining {
    pub fn new(plan: &Arc<FullJoin>) -> FullJoining {
        let (plan, left) = (plan.clone(), plan.left.open());
        FullJoining { plan, left, right: None, left_matched: false, given: None, swept: 0 }
    }
}

#[async_trait]
impl Operator for FullJoining {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let plan = &*self.plan;
        let (table, given) = match &mut self.given {
            Some(given) => given,
            None => {
                plan.drawn.into_iter().for_each(|cache| frame.forget(cache));
                let table = plan.right.table(context, frame).await?;
                let given = vec![false; table.rows.len()];
                self.given.insert((table, given))
            }
        };
        loop {
            if let Some(right) = &mut self.right {
                while let Some(position) = right.advance(context, frame).await? {
                    if all_hold(&plan.condition, context, frame).await? {
                        (given[position], self.left_matched) = (true, true);
                        return Ok(true);
                    }
                    frame.take_turns(context).await;
                }
                self.right = None;
                if !self.left_matched {
                    frame.clear(&plan.right.carried);
                    return Ok(true);
                }
            }
            if !self.left.next(context, frame).await? {
                break;
            }
            (self.right, self.left_matched) = (Some(Probing::new(&plan.right)), false);
        }
        let Some(position) = (self.swept..given.len()).find(|&position| !given[position]) else {
            return Ok(false);
        };
        self.swept = position + 1;
        frame.clear(&plan.left_slots);
        frame.fill(&plan.right.carried, table.rows[position].0.iter().cloned());
        Ok(true)
    }
}
