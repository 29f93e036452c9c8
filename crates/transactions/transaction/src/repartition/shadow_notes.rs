//! Reading a round's notes: which of the keys that were written here a move has to catch up with.
//!
//! NOTES-1. Each partition sifts its own. A key is left out if it has no entry here (ENTRY-4), its row
//!          stays, and nothing that is under it can be elsewhere. So writes to what stays cost one look.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{self as kv, Direction, IndexId, KeyRange};
use rookery_layout::{Destination, Transition};
use rookery_multiraft::{Lookahead, Shadowing, Space, View};
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::reading::read::disk_error;
use crate::repartition::shadow::{ANSWER_BYTES_MAX, in_parts};
use crate::repartition::shadow_entry::{Placer, Step, walk};
use crate::{IndexKey, LocalTransaction};

const COUNTED_AT_ONCE_MAX: usize = 4096;

/// What happened at one partition in one round.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    pub written: BTreeSet<IndexId>,
    pub replaced: BTreeSet<IndexId>,
    /// About how many rows each of the tenant's indexes has here now. One that was replaced has none
    /// only if the store says so.
    pub rows: BTreeMap<IndexId, u64>,
}

impl LocalTransaction {
    pub async fn changes(&mut self, round: u32) -> kv::Result<Changes> {
        let view = self.peek()?;
        let rows = view.state.index_sizes().into_iter().map(|it| (it.0, it.1.rows.max(0) as u64));
        let mut changes = Changes { rows: rows.collect(), ..Changes::default() };
        let list = move || {
            let mut rest = KeyRange::prefixed(&round.to_be_bytes());
            while let Some(key) = changed(&view, &rest, 1)?.0.pop() {
                let index = IndexId(u32::from_be_bytes(key[4..8].try_into().expect("four bytes")));
                match key == Shadowing::replacement_key(round, index) {
                    true => changes.replaced.insert(index),
                    false => changes.written.insert(index),
                };
                rest.start = Shadowing::replacement_key(round, IndexId(index.0 + 1)).into();
            }
            for &index in &changes.replaced {
                let (space, forward) = (Space::Committed(index), Direction::Forward);
                if changes.rows.get(&index).is_none_or(|&rows| rows == 0)
                    && !view.scan(space, &KeyRange::ALL, forward, 1, Reach::Disk)?.0.is_empty()
                {
                    changes.rows.insert(index, 1);
                }
            }
            Ok(changes)
        };
        self.leader.env.offload(list).await.map_err(disk_error)
    }

    /// The keys that were written in a round, index by index, from `start` in the first of them.
    /// Also says whether those are all.
    pub async fn changed_keys(
        &mut self,
        round: u32,
        indexes: Vec<IndexId>,
        mut start: Vec<u8>,
        keys_max: usize,
    ) -> kv::Result<(Vec<IndexKey>, bool)> {
        let view = self.peek()?;
        let list = move || {
            let (mut keys, mut bytes) = (Vec::new(), 0);
            for index in indexes {
                let (start, keys_max) = (std::mem::take(&mut start), keys_max - keys.len());
                let (found, is_complete) = written(&view, (round, index), start, keys_max)?;
                bytes += found.iter().map(Vec::len).sum::<usize>();
                keys.extend(found.into_iter().map(|key| (index, ByteBuf::from(key))));
                if !is_complete || bytes >= ANSWER_BYTES_MAX {
                    return Ok((keys, false));
                }
            }
            Ok((keys, true))
        };
        self.leader.env.offload(list).await.map_err(disk_error)
    }

    /// How many keys have been written in a round, in each of `indexes`.
    pub async fn count_changed_keys(
        &mut self,
        round: u32,
        indexes: Vec<IndexId>,
    ) -> kv::Result<Vec<usize>> {
        let view = self.peek()?;
        let count = move |index| {
            let mut rest = KeyRange::prefixed(&Shadowing::changed_keys_prefix(round, index));
            let mut count = 0;
            loop {
                let (found, is_complete) = changed(&view, &rest, COUNTED_AT_ONCE_MAX)?;
                count += found.len();
                match found.last().filter(|_| !is_complete) {
                    Some(last) => rest.start = KeyRange::successor(last),
                    None => return storage::Result::Ok(count),
                }
            }
        };
        let count_all = move || indexes.into_iter().map(count).collect::<storage::Result<_>>();
        self.leader.env.offload(count_all).await.map_err(disk_error)
    }

    /// NOTES-1.
    pub async fn sift(&mut self, keys: &[IndexKey], round: u32) -> kv::Result<Vec<IndexKey>> {
        let view = self.peek()?;
        let transition = self.leader.transition(&view).await?;
        let sift = |keys: &[IndexKey]| {
            let (view, transition, keys) = (view.clone(), transition.clone(), keys.to_vec());
            self.leader.env.offload(move || {
                let (mut placer, mut kept) = (Placer::new(&view, &transition), Vec::new());
                let mut entries = Lookahead::among(&view, keys.iter().map(|it| &it.1[..]));
                let mut notes = Notes::new(&view, round);
                for key in keys {
                    let has_entry = entries.get(key.0.shadow(), &key.1)?.is_some();
                    if has_entry || !is_settled(&view, &transition, &mut placer, &mut notes, &key)?
                    {
                        kept.push(key);
                    }
                }
                Ok(kept)
            })
        };
        let mut kept = Vec::new();
        for part in Vec::from_iter(in_parts(keys).map(sift)) {
            kept.extend(part.await.map_err(disk_error)?);
        }
        Ok(kept)
    }

    /// Which of these keys of parents may have come or gone in a round (SHADOW-5).
    pub async fn came_or_went(&mut self, round: u32, keys: Vec<IndexKey>) -> kv::Result<Vec<bool>> {
        let view = self.peek()?;
        let look = move || {
            let mut notes = Notes::new(&view, round);
            keys.iter().map(|(index, key)| notes.came_or_went(*index, key)).collect()
        };
        let found: storage::Result<_> = self.leader.env.offload(look).await;
        found.map_err(disk_error)
    }

    /// The first keys `after` one that start with any of `prefixes`, which are in order, and that would be
    /// here after a handover but for this transaction. Also says whether those are all.
    /// It leaves out what has been written since `round`, or it could follow new rows for ever.
    pub async fn keys_under(
        &mut self,
        round: u32,
        prefixes: Vec<IndexKey>,
        after: Option<IndexKey>,
        keys_max: usize,
    ) -> kv::Result<(Vec<IndexKey>, bool)> {
        let view = self.peek()?;
        let list = move || {
            let (mut keys, mut bytes) = (Vec::new(), 0);
            let mut later = Notes::new(&view, round + 1);
            for (index, prefix) in prefixes {
                let mut rest = KeyRange::prefixed(&prefix);
                match &after {
                    Some((last_index, _)) if index < *last_index => continue,
                    Some((last_index, last)) if index == *last_index => {
                        rest.start = rest.start.max(KeyRange::successor(last));
                    }
                    _ => {}
                }
                let stopped_at = walk(&view, index, rest, |key, _, entry| {
                    if keys.len() >= keys_max || bytes >= ANSWER_BYTES_MAX {
                        return Ok(Step::Stop);
                    }
                    let leaves = entry.is_some_and(Shadowing::is_mark);
                    if !leaves && later.get(index, key)?.is_none() {
                        bytes += key.len();
                        keys.push((index, ByteBuf::from(key)));
                    }
                    Ok(Step::Next)
                })?;
                if stopped_at.is_some() {
                    return Ok((keys, false));
                }
            }
            Ok((keys, true))
        };
        self.leader.env.offload(list).await.map_err(disk_error)
    }
}

/// NOTES-1, for a key without an entry.
fn is_settled(
    view: &View,
    transition: &Transition,
    placer: &mut Placer<'_>,
    notes: &mut Notes<'_>,
    &(index, ref key): &IndexKey,
) -> storage::Result<bool> {
    let (get, here) = (|index| view.get(Space::Committed(index), key, Reach::Disk), view.partition);
    if transition.is_copied(index) != [false; 2] {
        return Ok(false);
    }
    // A row that was read at two sources may have been taken for this one's (CATCH-UP-2).
    let Some(row) = get(index)? else { return Ok(!transition.may_repeat_keys(index)) };
    if placer.place(index, key, &row)? != Destination::Partition(here) {
        return Ok(false);
    }
    for under in transition.to.under(index) {
        let are_here = transition.is_beside_parents(under, here);
        let (shadow, range) = (Space::Committed(under.shadow()), KeyRange::prefixed(key));
        if notes.came_or_went(index, key)?
            && !(are_here
                && view.scan(shadow, &range, Direction::Forward, 1, Reach::Disk)?.0.is_empty())
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Looks keys up in one round's notes, best in order. It blocks.
pub(crate) struct Notes<'a> {
    view: &'a View,
    round: u32,
    notes: Lookahead<'a>,
    replaced: BTreeMap<IndexId, bool>,
}

impl<'a> Notes<'a> {
    pub fn new(view: &'a View, round: u32) -> Notes<'a> {
        Notes { view, round, notes: Lookahead::new(view), replaced: BTreeMap::new() }
    }

    pub fn may_be_written(&mut self, index: IndexId, key: &[u8]) -> storage::Result<bool> {
        Ok(self.is_replaced(index)? || self.get(index, key)?.is_some())
    }

    /// SHADOW-4, SHADOW-5.
    fn came_or_went(&mut self, index: IndexId, key: &[u8]) -> storage::Result<bool> {
        Ok(self.is_replaced(index)?
            || self.get(index, key)?.is_some_and(|it| !Shadowing::is_only_patched(it)))
    }

    fn get(&mut self, index: IndexId, key: &[u8]) -> storage::Result<Option<&[u8]>> {
        let key = [&Shadowing::changed_keys_prefix(self.round, index), key].concat();
        self.notes.get(Shadowing::CHANGES, &key)
    }

    fn is_replaced(&mut self, index: IndexId) -> storage::Result<bool> {
        Ok(match self.replaced.entry(index) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => *unknown.insert(is_replaced(self.view, self.round, index)?),
        })
    }
}

pub(crate) fn is_replaced(view: &View, round: u32, index: IndexId) -> storage::Result<bool> {
    let key = Shadowing::replacement_key(round, index);
    Ok(view.get(Space::Committed(Shadowing::CHANGES), &key, Reach::Disk)?.is_some())
}

/// The first keys from `start` that a round may have written, and whether they are all. It blocks.
///
/// SHADOW-4: the leader that the mover first asked may have noted the keys of a run that this replica
/// adopted. They are among those of the index's rows, unless they have been noted since.
fn written(
    view: &Arc<View>,
    (round, index): (u32, IndexId),
    start: Vec<u8>,
    keys_max: usize,
) -> storage::Result<(Vec<Vec<u8>>, bool)> {
    let prefix = Shadowing::changed_keys_prefix(round, index);
    let mut range = KeyRange::prefixed(&prefix);
    range.start.extend(&start);
    let (mut keys, are_all_notes) = changed(view, &range, keys_max)?;
    keys.iter_mut().for_each(|key| _ = key.drain(..prefix.len()));
    if !is_replaced(view, round, index)? {
        return Ok((keys, are_all_notes));
    }
    let end = keys.last().filter(|_| !are_all_notes).map(|last| KeyRange::successor(last));
    let (space, range) = (Space::Committed(index), KeyRange { start, end });
    let (rows, are_all_rows) =
        view.scan(space, &range, Direction::Forward, keys_max, Reach::Disk)?;
    if let Some((last, _)) = rows.last().filter(|_| !are_all_rows) {
        keys.retain(|key| key <= last);
    }
    keys.extend(rows.into_iter().map(|(key, _)| key));
    keys.sort_unstable();
    keys.dedup();
    let is_complete = are_all_notes && are_all_rows && keys.len() < keys_max;
    keys.truncate(keys_max);
    Ok((keys, is_complete))
}

/// The first keys in a range of [`Shadowing::CHANGES`], and whether they are all. It blocks.
fn changed(
    view: &Arc<View>,
    range: &KeyRange,
    keys_max: usize,
) -> storage::Result<(Vec<Vec<u8>>, bool)> {
    let space = Space::Committed(Shadowing::CHANGES);
    let (rows, is_complete) = view.scan(space, range, Direction::Forward, keys_max, Reach::Disk)?;
    Ok((rows.into_iter().map(|(key, _)| key).collect(), is_complete))
}
