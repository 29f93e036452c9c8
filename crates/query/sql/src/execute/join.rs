//! The nested loop, and the full join.

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_value::{Result, Value};

use super::hash::{HashTable, Probing};
use super::sort::Sorter;
use super::{Appetite, Cursor, Frame, Operator, all_hold, values};
use crate::context::Context;
use crate::plan::{CacheId, FullJoin, Hashed, Join, Pairing};

pub(super) struct Joining {
    plan: Arc<Join>,
    left: Cursor,
    right: Option<Cursor>,
    /// Whether `right` is running for a left row.
    is_matching: bool,
    matched: bool,
    appetite: Appetite,
    /// What an earlier run has left, until this one begins.
    stale: Option<CacheId>,
    /// The remaining left rows, once [`Join::sorts_for`] has gone to disk.
    sorted: Option<Box<Sorter>>,
    /// Those of the last of them.
    states: Vec<Value>,
}

impl Joining {
    pub fn new(plan: &Arc<Join>, appetite: Appetite) -> Joining {
        let left = plan.left.open_for(appetite.loosened());
        let appetite = match plan.pairing {
            Pairing::Semi | Pairing::Anti => Appetite::AtMost(1),
            Pairing::Inner | Pairing::Left(_) => appetite.loosened(),
        };
        let (right, is_matching, matched, sorted, states) = Default::default();
        Joining {
            plan: plan.clone(),
            left,
            right,
            is_matching,
            matched,
            appetite,
            stale: plan.drawn,
            sorted,
            states,
        }
    }

    fn side(&mut self) -> &mut Cursor {
        self.right.as_mut().filter(|_| self.is_matching).unwrap_or(&mut self.left)
    }

    /// Takes the news of whether [`Joining::side`] had a row, and says the same of the join if that settles it.
    #[inline]
    fn go_on(&mut self, found: bool, frame: &mut Frame) -> Option<bool> {
        if !self.is_matching {
            if found && !self.right.as_mut().is_some_and(Cursor::rewind) {
                self.stale.take().into_iter().for_each(|cache| frame.forget(cache));
                self.right = Some(self.plan.right.open_for(self.appetite));
            }
            (self.is_matching, self.matched) = (found, false);
            return (!found).then_some(false);
        }
        let had_matched = std::mem::replace(&mut self.matched, found);
        let is_given;
        (is_given, self.is_matching) = match &self.plan.pairing {
            Pairing::Left(padding) if !found && !had_matched => {
                frame.clear(padding);
                (true, false)
            }
            Pairing::Inner | Pairing::Left(_) => (found, found),
            Pairing::Semi => (found, false),
            Pairing::Anti => (!found, false),
        };
        is_given.then_some(true)
    }

    async fn next_sorted(
        &mut self,
        hashed: &Hashed,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        let sorted = self.sorted.get_or_insert_default();
        while self.left.next(context, frame).await? {
            let key = values(&hashed.probes, context, frame).await?;
            let row = frame
                .copies(&self.plan.carried)
                .chain(self.left.operator.states().iter().cloned())
                .collect();
            sorted.push_under(key, row, context, frame).await?;
        }
        let Some(mut entry) = sorted.pop().await? else { return Ok(false) };
        self.states = entry.row.split_off(self.plan.carried.len());
        frame.fill(&self.plan.carried, entry.row);
        Ok(true)
    }
}

impl Operator for Joining {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            loop {
                let is_due = |it: &&Arc<Hashed>| {
                    !self.is_matching && (self.sorted.is_some() || it.has_spilled(frame))
                };
                let found = match self.plan.sorts_for.as_ref().filter(is_due).cloned() {
                    Some(hashed) => Box::pin(self.next_sorted(&hashed, context, frame)).await?,
                    None => self.side().next(context, frame).await?,
                };
                if let Some(found) = self.go_on(found, frame) {
                    return Ok(found);
                }
            }
        })
    }

    fn states(&self) -> &[Value] {
        match self.right.as_ref().filter(|_| self.is_matching).map(|it| it.operator.states()) {
            Some(states @ [_, ..]) => states,
            _ if self.sorted.is_some() => &self.states,
            _ => self.left.operator.states(),
        }
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        while self.sorted.is_none()
            && let Some(found) = self.side().ready(context, frame)?
        {
            if let Some(found) = self.go_on(found, frame) {
                return Ok(Some(found));
            }
        }
        Ok(None)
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

impl Operator for FullJoining {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let plan = &*self.plan;
            let (table, given) = match &mut self.given {
                Some(given) => given,
                None => {
                    plan.drawn.into_iter().for_each(|cache| frame.forget(cache));
                    let table = plan.right.table(context, frame).await?;
                    let given = vec![false; table.row_count()];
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
            let Some(position) = (self.swept..given.len()).find(|&position| !given[position])
            else {
                return Ok(false);
            };
            self.swept = position + 1;
            frame.clear(&plan.left_slots);
            table.restore(&plan.right, position, None, frame).await
        })
    }
}
