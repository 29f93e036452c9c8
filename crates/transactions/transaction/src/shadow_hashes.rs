//! What a partition tells the comparison of a move's shadows with their sources: a hash for each row that
//! leaves or arrives, or that would be lost if it stayed. Of a copied index it tells every row.
//!
//! It reads the store, and believes neither the counts of rows nor the cursors of the copy.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{self as kv, Direction, IndexId, KeyRange};
use rookery_layout::Transition;
use rookery_multiraft::{Shadowing, Space, View};
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::overflow::hash_assembled;
use crate::read::disk_error;
use crate::shadow_entry::{Step, marked_for, walk};
use crate::shadow_notes::{is_noted, is_replaced};
use crate::{CopyBatch, Leader, Presence, mark};

const PAGE_BYTES_MAX: usize = 256 << 10;
/// What a key takes in a page, or in the memory of whoever asked, besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 32;

/// A stretch of an index and its shadow, all from one view.
#[derive(Default, Serialize, Deserialize)]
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
            let (mut page, cost_bytes) =
                read_page(&view, &transition, (round, index), &start, limits)?;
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

fn read_page(
    view: &View,
    transition: &Transition,
    (round, index): (u32, IndexId),
    start: &[u8],
    (rows_max, cost_bytes_max): (usize, usize),
) -> storage::Result<(HashPage, usize)> {
    let (mut page, mut page_bytes, mut cost_bytes) = (HashPage::default(), 0, 0);
    let (here, placement) = (view.partition, transition.to.placement(index));
    let tells_all = transition.is_copied(index) != [false; 2] || !transition.holds(here, index)[1];
    let may_be_anywhere = placement.can_be_parent();
    let must_leave = |key: &[u8]| match placement.parent_of_key(key) {
        Some((parent, key)) => {
            let entry = view.get(Space::Committed(parent.shadow()), key, Reach::Disk)?;
            Ok(entry.is_some_and(|it| Shadowing::is_mark(&it))
                && !is_noted(view, round, parent, key)?)
        }
        None => {
            storage::Result::Ok(transition.to.owner_of_key(index, key).is_some_and(|it| it != here))
        }
    };
    let next =
        walk(view, index, KeyRange { start: start.to_vec(), end: None }, |key, row, entry| {
            if page.rows.len() >= rows_max
                || page_bytes >= PAGE_BYTES_MAX
                || cost_bytes >= cost_bytes_max
            {
                return Ok(Step::Stop);
            }
            cost_bytes += CopyBatch::cost_bytes(key, row.or(entry).unwrap_or_default());
            let (presence, holder, row) = match (row, entry, entry.and_then(marked_for)) {
                (Some(row), None, _) if tells_all || must_leave(key)? => {
                    (Presence::Stays, index, row)
                }
                (_, None, _) if may_be_anywhere => return Ok(Step::Skip(0)),
                (_, None, _) => {
                    return Ok(transition.family_bytes(index, key).map_or(Step::Next, Step::Skip));
                }
                (Some(row), Some(entry), Some(to)) if entry == mark(Some(row), to) => {
                    (Presence::Leaves, index, row)
                }
                (None, Some(entry), None) => (Presence::Arrives, index.shadow(), entry),
                _ => (Presence::Absent, index, &[][..]),
            };
            let hash = hash_assembled(view, (holder, key), row)?;
            page.rows.push((key.to_vec().into(), hash << 2 | presence as u64));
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
