//! What a partition tells the comparison of a move's shadows with their sources: a hash for each row that
//! leaves or arrives, or that would be lost if it stayed. Of a copied index it tells every row.
//!
//! It reads the store, and believes neither the counts of rows nor the cursors of the copy.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{self as kv, Direction, IndexId, KeyRange};
use rookery_layout::{Placement, Transition};
use rookery_multiraft::{Lookahead, Shadowing, Space, View};
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::reading::read::disk_error;
use crate::repartition::shadow::in_parts;
use crate::repartition::shadow_entry::{Step, is_mark_of, walk};
use crate::repartition::shadow_notes::{Notes, is_replaced};
use crate::writing::overflow::hash_assembled;
use crate::{CopyBatch, IndexKey, Leader, LocalTransaction, Presence};

const PAGE_BYTES_MAX: usize = 256 << 10;
/// What a key takes in a page, or in the memory of whoever asked, besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 32;

/// A stretch of an index and its shadow, all from one view.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HashPage {
    /// See [`HashPage::unpack`].
    pub rows: Vec<(ByteBuf, u64)>,
    /// The keys that have been written in the open round. Their shadows are not yet meant to agree.
    pub written: Vec<ByteBuf>,
    /// The same holds for all keys.
    pub is_replaced: bool,
    /// Where the next page begins, unless this is the last.
    pub next: Option<ByteBuf>,
}

impl HashPage {
    /// How a key stands, and its row's hash. [`Presence::Absent`] is an entry that does not fit the index.
    pub fn unpack(packed: u64) -> (Presence, u64) {
        use Presence::{Absent, Arrives, Leaves, Stays};
        ([Absent, Stays, Leaves, Arrives][packed as usize & 3], packed >> 2)
    }
}

impl Leader {
    /// The indexes of the tenant that may have rows here, themselves or in their shadows.
    pub async fn stored_indexes(
        self: &Arc<Self>,
        shadowing: Shadowing,
    ) -> kv::Result<BTreeSet<IndexId>> {
        let view = self.view_of_round(shadowing).await?;
        let list = move || {
            let mut indexes = BTreeSet::from([IndexId::CATALOG]);
            for next in [View::next_index, View::next_shadowed] {
                let mut from = IndexId::FIRST_USER;
                while let Some(index) = next(&view, from)?.filter(|it| !it.is_overflow()) {
                    indexes.insert(index);
                    from = IndexId(index.0 + 1);
                }
            }
            Ok(indexes)
        };
        self.env.offload(list).await.map_err(disk_error)
    }

    /// The first page from `start`, and what it cost to read.
    pub async fn hash_rows(
        self: &Arc<Self>,
        shadowing: Shadowing,
        (index, start): (IndexId, Vec<u8>),
        limits: (usize, usize),
    ) -> kv::Result<(HashPage, usize)> {
        let view = self.view_of_round(shadowing).await?;
        let (transition, round) = (self.transition(&view).await?, shadowing.open_round);
        let read = move || {
            let teller = Teller::new(&view, &transition, round, index);
            let (mut page, cost_bytes) = read_page(teller, start.clone(), limits)?;
            list_written(&view, (round, index), &start, &mut page)?;
            Ok((page, cost_bytes))
        };
        self.env.offload(read).await.map_err(disk_error)
    }

    /// A view of the true leader, which has all that the move has written, and all that it has read.
    async fn view_of_round(self: &Arc<Self>, shadowing: Shadowing) -> kv::Result<Arc<View>> {
        let mut transaction = self.join_copy(shadowing).await?;
        let view = transaction.peek()?;
        transaction.confirm().await.map(|()| view)
    }
}

impl LocalTransaction {
    /// A page for each index, of just these keys, which have been caught up with for `round`.
    pub async fn hash_keys(
        &mut self,
        round: u32,
        keys: Vec<IndexKey>,
    ) -> kv::Result<Vec<HashPage>> {
        let view = self.peek()?;
        let transition = self.leader.transition(&view).await?;
        let page = |keys: &[IndexKey]| {
            let (view, transition, keys) = (view.clone(), transition.clone(), keys.to_vec());
            self.leader.env.offload(move || {
                let mut page = HashPage::default();
                let mut entries = Lookahead::among(&view, keys.iter().map(|it| &it.1[..]));
                let mut teller = Teller::new(&view, &transition, round + 1, keys[0].0);
                for (index, key) in keys {
                    let row = view.get(Space::Committed(index), &key, Reach::Disk)?;
                    let told =
                        teller.tell(&key, row.as_deref(), entries.get(index.shadow(), &key)?)?;
                    page.rows.extend(told.map(|it| (key.clone(), it)));
                    page.written.extend(teller.is_noted(index, &key)?.then_some(key));
                }
                Ok(page)
            })
        };
        let of_indexes = keys.chunk_by(|one, next| one.0 == next.0);
        let mut pages = Vec::new();
        for parts in Vec::from_iter(of_indexes.map(|keys| Vec::from_iter(in_parts(keys).map(page))))
        {
            let mut whole = HashPage::default();
            for part in parts {
                let part = part.await.map_err(disk_error)?;
                whole.rows.extend(part.rows);
                whole.written.extend(part.written);
            }
            pages.push(whole);
        }
        Ok(pages)
    }
}

/// Says how the keys of one index stand. It blocks.
struct Teller<'a> {
    view: &'a View,
    transition: &'a Transition,
    index: IndexId,
    placement: &'a Placement,
    /// The index is copied, or no row of it may stay.
    tells_all: bool,
    parents: Lookahead<'a>,
    /// Of each round that may not have been caught up with.
    notes: Vec<Notes<'a>>,
}

impl<'a> Teller<'a> {
    fn new(view: &'a View, transition: &'a Transition, since: u32, index: IndexId) -> Teller<'a> {
        let tells_all = transition.is_copied(index) != [false; 2]
            || !transition.holds(view.partition, index)[1];
        let (placement, parents) = (transition.to.placement(index), Lookahead::new(view));
        let rounds = since..=view.state.shadowing.map_or(0, |it| it.open_round);
        let notes = rounds.map(|it| Notes::new(view, it)).collect();
        Teller { view, transition, index, placement, tells_all, parents, notes }
    }

    /// `None` if the key has nothing to do with the move.
    fn tell(
        &mut self,
        key: &[u8],
        row: Option<&[u8]>,
        entry: Option<&[u8]>,
    ) -> storage::Result<Option<u64>> {
        let index = self.index;
        let (presence, holder, row) = match (row, entry) {
            (Some(row), None) if self.tells_of_staying(key)? => (Presence::Stays, index, row),
            (_, None) => return Ok(None),
            (Some(row), Some(entry)) if is_mark_of(entry, row) => (Presence::Leaves, index, row),
            (None, Some(entry)) if !Shadowing::is_mark(entry) => {
                (Presence::Arrives, index.shadow(), entry)
            }
            _ => (Presence::Absent, index, &[][..]),
        };
        Ok(Some(hash_assembled(self.view, (holder, key), row)? << 2 | presence as u64))
    }

    fn tells_of_staying(&mut self, key: &[u8]) -> storage::Result<bool> {
        if self.tells_all {
            return Ok(true);
        }
        let Some((parent, key)) = self.placement.parent_of_key(key) else {
            let owner = self.transition.to.owner_of_key(self.index, key);
            return Ok(owner.is_some_and(|owner| owner != self.view.partition));
        };
        let parent_leaves = self.parents.get(parent.shadow(), key)?.is_some_and(Shadowing::is_mark);
        Ok(parent_leaves && !self.is_noted(parent, key)?)
    }

    fn is_noted(&mut self, index: IndexId, key: &[u8]) -> storage::Result<bool> {
        for notes in &mut self.notes {
            if notes.may_be_written(index, key)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn read_page(
    mut teller @ Teller { view, transition, index, .. }: Teller<'_>,
    start: Vec<u8>,
    (rows_max, cost_bytes_max): (usize, usize),
) -> storage::Result<(HashPage, usize)> {
    let (mut page, mut page_bytes, mut cost_bytes) = (HashPage::default(), 0, 0);
    let may_be_anywhere = transition.to.placement(index).can_be_parent();
    let next = walk(view, index, KeyRange { start, end: None }, |key, row, entry| {
        if page.rows.len() >= rows_max
            || page_bytes >= PAGE_BYTES_MAX
            || cost_bytes >= cost_bytes_max
        {
            return Ok(Step::Stop);
        }
        cost_bytes += CopyBatch::cost_bytes(key, row.or(entry).unwrap_or_default());
        let Some(told) = teller.tell(key, row, entry)? else {
            let alike = if may_be_anywhere { Some(0) } else { transition.family_bytes(index, key) };
            return Ok(alike.map_or(Step::Next, Step::Skip));
        };
        page.rows.push((key.to_vec().into(), told));
        page_bytes += key.len() + KEY_OVERHEAD_BYTES;
        Ok(Step::Next)
    })?;
    Ok((HashPage { next: next.map(ByteBuf::from), ..page }, cost_bytes))
}

/// It ends the page sooner if there are too many.
fn list_written(
    view: &View,
    (round, index): (u32, IndexId),
    start: &[u8],
    page: &mut HashPage,
) -> storage::Result<()> {
    let space = Space::Committed(Shadowing::CHANGES);
    page.is_replaced = is_replaced(view, round, index)?;
    let prefix = Shadowing::changed_keys_prefix(round, index);
    let (mut range, mut bytes) = (KeyRange::prefixed(&prefix), 0);
    range.start.extend_from_slice(start);
    range.end = page.next.as_ref().map(|next| [&prefix, &next[..]].concat()).or(range.end);
    view.visit(space, &range, Direction::Forward, Reach::Disk, |key, _| {
        let key = ByteBuf::from(&key[prefix.len()..]);
        if bytes >= PAGE_BYTES_MAX {
            page.rows.retain(|row| row.0 < key);
            page.next = Some(key);
            return ControlFlow::Break(());
        }
        bytes += key.len() + KEY_OVERHEAD_BYTES;
        page.written.push(key);
        ControlFlow::Continue(())
    })
}
