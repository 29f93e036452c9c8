//! What a partition tells the comparison of a move's shadows with their sources: a hash for each row.
//!
//! It reads the store, and believes neither the counts of rows nor the cursors of the copy.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{self as kv, Direction, IndexId, KeyRange};
use rookery_multiraft::{Shadowing, Space, View};
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::overflow::hash_assembled;
use crate::read::disk_error;
use crate::{CopyBatch, Leader};

const PAGE_BYTES_MAX: usize = 256 << 10;
/// What a key takes in a page, or in the memory of whoever asked, besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 32;

/// A stretch of an index or of a shadow, all from one view.
#[derive(Default, Serialize, Deserialize)]
pub struct HashPage {
    pub rows: Vec<(ByteBuf, u64)>,
    /// The keys that have been written in the open round. Their shadows are not yet meant to agree.
    pub written: Vec<ByteBuf>,
    /// The same holds for all keys.
    pub is_replaced: bool,
    /// Where the next page begins, unless this is the last.
    pub next: Option<ByteBuf>,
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
        let read = move || {
            let (mut page, cost_bytes) = read_page(&view, index, &start, limits)?;
            if !index.is_shadow() {
                list_written(&view, (shadowing.open_round, index), &start, &mut page)?;
            }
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
    index: IndexId,
    start: &[u8],
    (rows_max, cost_bytes_max): (usize, usize),
) -> storage::Result<(HashPage, usize)> {
    let (mut page, mut page_bytes, mut cost_bytes, mut failure) = (HashPage::default(), 0, 0, None);
    let range = KeyRange { start: start.to_vec(), end: None };
    view.visit(
        Space::Committed(index),
        &range,
        Direction::Forward,
        Reach::DiskInPassing,
        |key, row| {
            if page.rows.len() >= rows_max
                || page_bytes >= PAGE_BYTES_MAX
                || cost_bytes >= cost_bytes_max
            {
                page.next = Some(key.to_vec().into());
                return ControlFlow::Break(());
            }
            match hash_assembled(view, (index, key), row) {
                Ok(hash) => page.rows.push((key.to_vec().into(), hash)),
                Err(error) => failure = Some(error),
            }
            page_bytes += key.len() + KEY_OVERHEAD_BYTES;
            cost_bytes += CopyBatch::cost_bytes(key, row);
            if failure.is_none() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        },
    )?;
    failure.map_or(Ok((page, cost_bytes)), Err)
}

/// It ends the page sooner if there are too many.
fn list_written(
    view: &View,
    (round, index): (u32, IndexId),
    start: &[u8],
    page: &mut HashPage,
) -> storage::Result<()> {
    let space = Space::Committed(Shadowing::CHANGES);
    page.is_replaced =
        view.get(space, &Shadowing::replacement_key(round, index), Reach::Disk)?.is_some();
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
