//! An external merge sort of byte strings that allocates nothing for each, for building an index.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use rookery_value::Result;
use serde_bytes::ByteBuf;

use super::frame::Charge;
use super::spill::BLOCK_BYTES;
use super::{Frame, Shape, SpillQueue};
use crate::context::Context;

/// Few enough to be sorted without a pause.
const RUN_RECORDS: usize = 32 << 10;
const RUN_BYTES: usize = 4 << 20;

/// Records go in by `push`, and then come out in order by `pop`.
pub struct ByteSorter {
    frame: Frame,
    charge: Charge,
    bytes: Vec<u8>,
    places: Vec<Place>,
    merge: Merge,
    spilled: Vec<SpillQueue>,
}

/// A record's first bytes, by which most comparisons are decided, and where it starts and ends.
type Place = (u128, usize, usize);

#[derive(Default)]
struct Merge {
    runs: Vec<Run>,
    /// The first record of each run.
    heads: BinaryHeap<Reverse<(u128, Vec<u8>, usize)>>,
    last: Vec<u8>,
}

/// Records in order, each after its length. They are read as they lie, a block at a time.
#[derive(Default)]
struct Run {
    block: Vec<u8>,
    read_bytes: usize,
    later: SpillQueue,
}

fn push_record(block: &mut Vec<u8>, record: &[u8]) {
    block.extend_from_slice(&(record.len() as u32).to_le_bytes());
    block.extend_from_slice(record);
}

fn first_bytes(record: &[u8]) -> u128 {
    let padded = || std::array::from_fn(|at| record.get(at).copied().unwrap_or(0));
    u128::from_be_bytes(record.first_chunk().copied().unwrap_or_else(padded))
}

impl ByteSorter {
    pub fn new(context: &Context<'_>) -> ByteSorter {
        let frame = Frame::new(&Shape::default(), Vec::new()).counted_in(context);
        let (charge, bytes, places, merge, spilled) = Default::default();
        ByteSorter { frame, charge, bytes, places, merge, spilled }
    }

    /// Takes the record that `parts` make together.
    pub async fn push(&mut self, parts: &[&[u8]], context: &mut Context<'_>) -> Result<()> {
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.places.push((first_bytes(&self.bytes[start..]), start, self.bytes.len()));
        if self.places.len() >= RUN_RECORDS || self.bytes.len() >= RUN_BYTES {
            self.close_run().await?;
            if self.charge.should_spill() {
                Box::pin(self.spill(context)).await?;
            }
        }
        Ok(())
    }

    pub async fn pop(&mut self, context: &mut Context<'_>) -> Result<Option<&[u8]>> {
        if !self.places.is_empty() {
            self.close_run().await?;
        }
        while let Some(run) = self.spilled.pop() {
            self.merge.add(Run { later: run, ..Run::default() }).await?;
        }
        self.frame.take_turns(context).await;
        self.merge.pop().await
    }

    async fn close_run(&mut self) -> Result<()> {
        let ByteSorter { bytes, places, .. } = self;
        let block_bytes = bytes.len() + size_of::<u32>() * places.len();
        self.charge.add(&mut self.frame, block_bytes)?;
        places.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| bytes[a.1..a.2].cmp(&bytes[b.1..b.2]))
        });
        let mut block = Vec::with_capacity(block_bytes);
        places.drain(..).for_each(|it| push_record(&mut block, &bytes[it.1..it.2]));
        bytes.clear();
        self.merge.add(Run { block, ..Run::default() }).await
    }

    async fn spill(&mut self, context: &mut Context<'_>) -> Result<()> {
        let (mut merge, mut run) = (std::mem::take(&mut self.merge), SpillQueue::default());
        let mut block = ByteBuf::new();
        while let Some(record) = merge.pop().await? {
            if block.len() >= BLOCK_BYTES {
                run.push(&block, context).await?;
                block.clear();
            }
            push_record(&mut block, record);
            self.frame.take_turns(context).await;
        }
        run.push(&block, context).await?;
        run.flush(context).await?;
        self.spilled.push(run);
        self.charge = Charge::default();
        Ok(())
    }
}

impl Merge {
    async fn add(&mut self, mut run: Run) -> Result<()> {
        let mut record = Vec::new();
        if run.read(&mut record).await? {
            self.heads.push(Reverse((first_bytes(&record), record, self.runs.len())));
            self.runs.push(run);
        }
        Ok(())
    }

    async fn pop(&mut self) -> Result<Option<&[u8]>> {
        let Some(mut head) = self.heads.peek_mut() else { return Ok(None) };
        let Reverse((first, record, run)) = &mut *head;
        std::mem::swap(record, &mut self.last);
        match self.runs[*run].read(record).await? {
            true => *first = first_bytes(record),
            false => drop(PeekMut::pop(head)),
        }
        Ok(Some(&self.last))
    }
}

impl Run {
    async fn read(&mut self, record: &mut Vec<u8>) -> Result<bool> {
        if self.read_bytes == self.block.len() {
            let next: Option<ByteBuf> = Box::pin(self.later.pop()).await?;
            (self.block, self.read_bytes) = (next.unwrap_or_default().into_vec(), 0);
        }
        let Some((length, rest)) = self.block[self.read_bytes..].split_first_chunk() else {
            return Ok(false);
        };
        rest[..u32::from_le_bytes(*length) as usize].clone_into(record);
        self.read_bytes += length.len() + record.len();
        Ok(true)
    }
}
