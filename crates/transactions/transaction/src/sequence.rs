//! Sequences: counters that no rollback turns back.
//!
//! The leader durably reserves a block of values and hands them out from memory. As in PostgreSQL, a
//! block has 32 values at least. Blocks double while they go quickly. What is left is returned before
//! a handover, and when the partition has long been quiet or may be evicted. So a sequence skips values
//! only at a failover, and only if it was lately used.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_kv::{self as kv, IndexId, SequenceId, SequenceRule, SequenceState};
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::commit::outcome::decode;
use crate::reading::read::Reader;
use crate::transfer::venue::{HANDED_OVER, unless_moved};
use crate::{Leader, LocalTransaction};

pub(crate) const SEQUENCES: IndexId = IndexId::SEQUENCES;

const BLOCK_VALUES_MIN: i128 = 32;
const BLOCK_VALUES_MAX: i128 = 1 << 14;
/// A block that is used up sooner than this is followed by a larger one.
const BLOCK_LIFE: Duration = Duration::from_secs(1);
const BLOCKS_MAX: usize = 4096;
/// A tenant that returns within this time draws without waiting for the disk.
const UNUSED_MAX: Duration = Duration::from_secs(900);

#[derive(Default)]
pub(crate) struct Sequences(parking_lot::Mutex<BTreeMap<SequenceId, Arc<Mutex<Option<Block>>>>>);

#[derive(Clone, Copy)]
struct Block {
    rule: SequenceRule,
    last_value: i64,
    /// How many values after `last_value` are reserved.
    left: i128,
    size: i128,
    reserved_at: Moment,
    streak: Streak,
    /// The sequence's state, if the block was reserved ahead and `last_value` has yet to be given out.
    before: Option<SequenceState>,
}

/// A stretch of one sequence's life, within which it gives no value twice. It ends when the sequence
/// is set or altered or wraps around, and with the leader. No two have the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streak(u64);

impl Streak {
    /// Random keys never repeat, so they are all of one streak. No sequence has its number.
    pub const CHANCE: Streak = Streak(u64::MAX);
}

/// A value, and how many of those that follow it were taken along.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Drawn {
    pub rule: SequenceRule,
    pub value: i64,
    pub spare: u32,
    pub streak: Streak,
}

impl Drawn {
    fn last_value(self) -> i64 {
        (i128::from(self.value) + i128::from(self.spare) * i128::from(self.rule.increment)) as i64
    }
}

impl Block {
    fn draw(&mut self) -> Option<(i64, Streak)> {
        if !self.has_values() {
            return None;
        }
        if self.before.take().is_none() {
            (self.last_value, self.left) = (self.last_value + self.rule.increment, self.left - 1);
        }
        Some((self.last_value, self.streak))
    }

    fn has_values(&self) -> bool {
        self.left > 0 || self.before.is_some()
    }

    fn state(self) -> SequenceState {
        self.before.unwrap_or(SequenceState { last_value: self.last_value, is_called: true })
    }
}

pub(crate) fn key(id: SequenceId) -> [u8; 8] {
    id.0.to_be_bytes()
}

fn value_after(state: SequenceState, rule: &SequenceRule) -> Option<i64> {
    match state {
        SequenceState { last_value, is_called: false } => Some(last_value),
        SequenceState { last_value, is_called: true } => {
            let next = last_value.checked_add(rule.increment);
            let wrapped =
                rule.cycle.then_some(if rule.increment > 0 { rule.min } else { rule.max });
            next.filter(|next| (rule.min..=rule.max).contains(next)).or(wrapped)
        }
    }
}

impl Sequences {
    fn block(&self, id: SequenceId) -> Arc<Mutex<Option<Block>>> {
        let mut blocks = self.0.lock();
        if blocks.len() >= BLOCKS_MAX {
            blocks.retain(|_, block| Arc::strong_count(block) > 1);
        }
        blocks.entry(id).or_default().clone()
    }
}

impl LocalTransaction {
    /// For a counter that the leader does not know. A snapshot may be older than its replacement,
    /// and then has a value that is at least as far as any in its rows.
    pub async fn sequence_in_view(&mut self, id: SequenceId) -> kv::Result<Option<SequenceState>> {
        let view = self.look().await?;
        let row = Reader::committed(&self.leader, &view).get(SEQUENCES, &key(id)).await?;
        row.map(|row| decode(&row)).transpose()
    }
}

impl Leader {
    pub async fn sequence_next(
        self: &Arc<Self>,
        id: SequenceId,
        rule: &SequenceRule,
    ) -> kv::Result<Option<i64>> {
        Ok(self.draw_one(id, rule).await?.map(|(value, _)| value))
    }

    /// A transaction that was carried draws at the successor.
    async fn draw_one(
        self: &Arc<Self>,
        id: SequenceId,
        rule: &SequenceRule,
    ) -> kv::Result<Option<(i64, Streak)>> {
        let here = if self.has_moved() { Err(HANDED_OVER) } else { self.draw_here(id, rule).await };
        match self.successors_after(&here) {
            Some(leaders) => Ok(leaders
                .sequence_draw(self.partition(), id, *rule)
                .await?
                .map(|it| (it.value, it.streak))),
            None => here,
        }
    }

    async fn draw_here(
        self: &Arc<Self>,
        id: SequenceId,
        rule: &SequenceRule,
    ) -> kv::Result<Option<(i64, Streak)>> {
        let block = self.sequences.block(id);
        let mut block = block.lock().await;
        if let Some(drawn) = block.as_mut().filter(|it| it.rule == *rule).and_then(Block::draw) {
            return Ok(Some(drawn));
        }
        // Taken out, so that if this is cancelled midway the next draw trusts only the row.
        let old = block.take();
        *block = Box::pin(self.reserve_block(id, rule, old, None)).await?;
        Ok(block.as_mut().and_then(Block::draw))
    }

    /// Begins to reserve a block for a sequence that is about to be drawn from, unless it has one.
    /// It is a sequence of the catalog with this version.
    pub fn reserve_ahead(
        self: &Arc<Self>,
        id: SequenceId,
        rule: SequenceRule,
        schema: kv::SchemaVersion,
    ) {
        let block = self.sequences.block(id).try_lock_owned();
        let Some(mut block) = block.ok().filter(|it| it.is_none()) else { return };
        let leader = self.clone();
        self.env.spawn(async move {
            *block = leader.reserve_block(id, &rule, None, Some(schema)).await.ok().flatten();
        });
    }

    /// `None` if no value is left, or the schema is no longer the one given.
    async fn reserve_block(
        self: &Arc<Self>,
        id: SequenceId,
        rule: &SequenceRule,
        old: Option<Block>,
        schema: Option<kv::SchemaVersion>,
    ) -> kv::Result<Option<Block>> {
        let now = self.env.now();
        let mut transaction = self.begin(None)?;
        let stored = transaction.lock_record(SEQUENCES, &key(id)).await?;
        // It may have been dropped, which would look as if it had never been used.
        if schema.is_some_and(|it| it != self.schema_version()) {
            return Ok(None);
        }
        let unused = SequenceState { last_value: rule.start, is_called: false };
        let before = old.map(Block::state).or(stored).unwrap_or(unused);
        let Some(value) = value_after(before, rule) else { return Ok(None) };
        let goes_on = |old: &Block| {
            old.rule == *rule && old.last_value.checked_add(rule.increment) == Some(value)
        };
        let streak = match old.filter(goes_on) {
            Some(old) => old.streak,
            None => Streak(kv::Transaction::unique_id(&mut transaction)?),
        };
        // That one is seldom drawn from twice, and a return would cost another commit.
        let least = if id == SequenceId::CATALOG { 1 } else { BLOCK_VALUES_MIN };
        let size = match old {
            // What is left may have been returned already, for a handover that a drawing transaction is carried through.
            _ if self.shared().drain.is_closed => 1,
            Some(old) if now - old.reserved_at < BLOCK_LIFE => (old.size * 2).min(BLOCK_VALUES_MAX),
            Some(old) => (old.size / 2).max(least),
            None => least,
        };
        let (increment, limit) =
            (i128::from(rule.increment), if rule.increment > 0 { rule.max } else { rule.min });
        let left = ((i128::from(limit) - i128::from(value)) / increment).clamp(0, size - 1);
        let last_value = (i128::from(value) + left * increment) as i64;
        transaction.put_record(SEQUENCES, &key(id), &SequenceState { last_value, is_called: true });
        transaction.commit(None).await.map_err(|_| kv::Error::LeaderLost)?;
        let (rule, before) = (*rule, Some(before));
        Ok(Some(Block { rule, last_value: value, left, size, reserved_at: now, streak, before }))
    }

    /// Draws a value, and up to `spare` more if they are already reserved.
    pub async fn sequence_draw(
        self: &Arc<Self>,
        id: SequenceId,
        rule: SequenceRule,
        spare: u32,
    ) -> kv::Result<Option<Drawn>> {
        let Some((value, streak)) = self.draw_one(id, &rule).await? else { return Ok(None) };
        let mut drawn = Drawn { rule, value, spare: 0, streak };
        if spare == 0 {
            return Ok(Some(drawn));
        }
        let block = self.sequences.block(id);
        let mut block = block.lock().await;
        if let Some(block) =
            block.as_mut().filter(|it| it.streak == streak && it.last_value == value)
        {
            drawn.spare = block.left.min(spare.into()) as u32;
            (block.last_value, block.left) =
                (drawn.last_value(), block.left - i128::from(drawn.spare));
        }
        Ok(Some(drawn))
    }

    /// Takes back the spare values, unless somebody has drawn since.
    pub async fn sequence_give_back(&self, id: SequenceId, drawn: Drawn) {
        let block = self.sequences.block(id);
        let mut block = block.lock().await;
        let untouched =
            |it: &&mut Block| it.streak == drawn.streak && it.last_value == drawn.last_value();
        if let Some(block) = block.as_mut().filter(untouched) {
            (block.last_value, block.left) = (drawn.value, block.left + i128::from(drawn.spare));
        }
    }

    pub async fn sequence_state(
        self: &Arc<Self>,
        id: SequenceId,
    ) -> kv::Result<Option<SequenceState>> {
        let block = self.sequences.block(id);
        let block = block.lock().await;
        match *block {
            Some(block) => Ok(Some(block.state())),
            None => self.begin(None)?.lock_record(SEQUENCES, &key(id)).await,
        }
    }

    pub async fn sequence_set(
        self: &Arc<Self>,
        id: SequenceId,
        state: SequenceState,
    ) -> kv::Result<()> {
        let block = self.sequences.block(id);
        let mut block = block.lock().await;
        *block = None;
        let mut transaction = self.begin(None)?;
        transaction.lock_record::<SequenceState>(SEQUENCES, &key(id)).await?;
        transaction.put_record(SEQUENCES, &key(id), &state);
        unless_moved(transaction.commit(None).await)
            .map_err(|_| kv::Error::LeaderLost)?
            .ok_or(HANDED_OVER)
    }

    /// About once a second. `may_be_evicted` says that this leader could be gone a minute after its last use.
    pub fn tend_sequences(self: &Arc<Self>, now: Moment, may_be_evicted: bool) {
        let unused_max = if may_be_evicted { Duration::ZERO } else { UNUSED_MAX };
        let has_blocks = !self.sequences.0.lock().is_empty();
        if has_blocks && self.unused_for(now) > unused_max {
            let leader = self.clone();
            self.env.spawn(async move { leader.return_sequences().await });
        }
    }

    /// Gives back the values that are reserved and unused. Where that fails, they are skipped.
    pub async fn return_sequences(self: &Arc<Self>) {
        let ids: Vec<SequenceId> = self.sequences.0.lock().keys().copied().collect();
        join_all(ids.into_iter().map(|id| self.return_block(id))).await;
        // One that was drawn from meanwhile has a new block.
        let is_empty = |block: &mut Mutex<Option<Block>>| block.get_mut().is_none();
        self.sequences.0.lock().retain(|_, block| !Arc::get_mut(block).is_some_and(is_empty));
    }

    async fn return_block(self: &Arc<Self>, id: SequenceId) -> kv::Result<()> {
        let block = self.sequences.block(id);
        let mut block = block.lock().await;
        let Some(unused) = block.take().filter(Block::has_values) else { return Ok(()) };
        let mut transaction = self.begin(None)?;
        // It has no row if it was dropped.
        if transaction.lock_record::<SequenceState>(SEQUENCES, &key(id)).await?.is_some() {
            transaction.put_record(SEQUENCES, &key(id), &unused.state());
            transaction.commit(None).await?;
        }
        Ok(())
    }
}
