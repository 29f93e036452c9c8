//! Sequences: counters that no rollback turns back.
//!
//! The leader durably reserves a block of values and hands them out from memory. Blocks start at
//! one value and double while they go quickly, and what is left is returned when the partition goes
//! quiet. So a sequence skips values only at a failover, and only as many as it was about to use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{self as kv, IndexId, SequenceId, SequenceRule, SequenceState};
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::outcome::decode;
use crate::read::Reader;
use crate::{Leader, LocalTransaction};

pub(crate) const SEQUENCES: IndexId = IndexId::SEQUENCES;

const BLOCK_VALUES_MAX: i128 = 1 << 14;
/// A block that is used up sooner than this is followed by a larger one.
const BLOCK_LIFE: Duration = Duration::from_secs(1);
const BLOCKS_MAX: usize = 4096;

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
    fn state(self) -> SequenceState {
        SequenceState { last_value: self.last_value, is_called: true }
    }
}

pub(crate) fn key(id: SequenceId) -> [u8; 8] {
    id.0.to_be_bytes()
}

fn value_after(state: Option<SequenceState>, rule: &SequenceRule) -> Option<i64> {
    match state {
        None => Some(rule.start),
        Some(SequenceState { last_value, is_called: false }) => Some(last_value),
        Some(SequenceState { last_value, is_called: true }) => {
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
        let here = if self.has_moved() {
            Err(kv::Error::LeaderMoved)
        } else {
            self.draw_here(id, rule).await
        };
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
        if let Some(block) = block.as_mut().filter(|block| block.left > 0 && block.rule == *rule) {
            (block.last_value, block.left) = (block.last_value + rule.increment, block.left - 1);
            return Ok(Some((block.last_value, block.streak)));
        }
        Box::pin(self.reserve_block(id, rule, &mut block)).await
    }

    /// Returns the first value of the new block.
    async fn reserve_block(
        self: &Arc<Self>,
        id: SequenceId,
        rule: &SequenceRule,
        block: &mut Option<Block>,
    ) -> kv::Result<Option<(i64, Streak)>> {
        // Taken out, so that if this is cancelled midway the next draw trusts only the row.
        let (old, now) = (block.take(), self.env.now());
        let mut transaction = self.begin(None)?;
        let stored = transaction.lock_record(SEQUENCES, &key(id)).await?;
        let Some(value) = value_after(old.map(Block::state).or(stored), rule) else {
            return Ok(None);
        };
        let goes_on = |old: &Block| {
            old.rule == *rule && old.last_value.checked_add(rule.increment) == Some(value)
        };
        let streak = match old.filter(goes_on) {
            Some(old) => old.streak,
            None => Streak(kv::Transaction::unique_id(&mut transaction)?),
        };
        let size = match old {
            Some(old) if now - old.reserved_at < BLOCK_LIFE => (old.size * 2).min(BLOCK_VALUES_MAX),
            Some(old) => (old.size / 2).max(1),
            None => 1,
        };
        let (increment, limit) =
            (i128::from(rule.increment), if rule.increment > 0 { rule.max } else { rule.min });
        let left = ((i128::from(limit) - i128::from(value)) / increment).clamp(0, size - 1);
        let last_value = (i128::from(value) + left * increment) as i64;
        transaction.put_record(SEQUENCES, &key(id), &SequenceState { last_value, is_called: true });
        transaction.commit(None).await.map_err(|_| kv::Error::LeaderLost)?;
        *block =
            Some(Block { rule: *rule, last_value: value, left, size, reserved_at: now, streak });
        Ok(Some((value, streak)))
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
        transaction.commit(None).await.map_err(|error| match error {
            kv::Error::LeaderMoved => error,
            _ => kv::Error::LeaderLost,
        })
    }

    /// Gives back the values that are reserved and unused.
    pub(crate) async fn return_sequences(self: Arc<Self>) -> kv::Result<()> {
        let ids: Vec<SequenceId> = self.sequences.0.lock().keys().copied().collect();
        for id in ids {
            let block = self.sequences.block(id);
            let mut block = block.lock().await;
            let Some(unused) = block.take().filter(|block| block.left > 0) else { continue };
            let mut transaction = self.begin(None)?;
            // It has no row if it was dropped.
            if transaction.lock_record::<SequenceState>(SEQUENCES, &key(id)).await?.is_some() {
                transaction.put_record(SEQUENCES, &key(id), &unused.state());
                transaction.commit(None).await?;
            }
        }
        self.sequences.0.lock().retain(|_, block| Arc::strong_count(block) > 1);
        Ok(())
    }
}
