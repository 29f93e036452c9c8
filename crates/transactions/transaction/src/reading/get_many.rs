//! Reading many keys at once. Neighbours share one pass of the store, and all that is not in memory one visit to another thread.

use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::sample::diverging;
use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Sees};
use rookery_multiraft::{Space, View};
use rookery_storage::{self as storage, Reach};

use crate::LocalTransaction;
use crate::locks::{Key, LockRequest};

/// Finding a key costs about as much as stepping over so many rows, and starting a pass as finding so many keys.
const NEIGHBOUR_DISTANCE_MAX: u128 = 12;
const NEIGHBOURS_MIN: usize = 3;

type Rows = Vec<Option<Vec<u8>>>;

impl LocalTransaction {
    pub(crate) async fn read_many(
        &mut self,
        index: IndexId,
        keys: &[&[u8]],
        access: Access,
    ) -> kv::Result<Rows> {
        let sees = Sees::EarlierStatements;
        self.staging.await_index(index).await?;
        if self.buffer.visible(sees).iter().any(|layer| layer.writes_to(index)) {
            return kv::get_each(self, index, keys, access).await;
        }
        let claim = |key| LockRequest::key(index, key, access).seeing(sees);
        // Each key is read in the view that came with its lock.
        let (view, mut locked) = (self.acquire(claim(keys[0])).await?, 1);
        while locked < keys.len() && Arc::ptr_eq(&view, &self.acquire(claim(keys[locked])).await?) {
            locked += 1;
        }
        let (reader, space, keys) =
            (self.reader(&view, sees), Space::Committed(index), &keys[..locked]);
        if reader.has_overflow(index) {
            return kv::get_each(self, index, keys, access).await;
        }
        let mut rows = Vec::with_capacity(locked);
        match read(&view, space, keys, Reach::Memory, &mut rows) {
            Err(storage::Error::NotInMemory) => {
                let rest =
                    Vec::from_iter(keys[rows.len()..].iter().map(|key| Key::from_slice(key)));
                let (view, reach) = (view.clone(), reader.reach_after_a_miss());
                let rest = self.leader.env.offload(move || {
                    let mut rows = Vec::new();
                    read(&view, space, &rest, reach, &mut rows).map(|()| rows)
                });
                rows.extend(rest.await.map_err(|it| self.leader.read_error(it))?);
            }
            read => read.map_err(|it| self.leader.read_error(it))?,
        }
        for (key, row) in keys.iter().zip(&rows) {
            row.iter().for_each(|row| reader.touch(space, key, row));
        }
        Ok(rows)
    }
}

/// Adds the rows of the first of `keys`, also if it then fails.
fn read(
    view: &View,
    space: Space,
    keys: &[impl AsRef<[u8]>],
    reach: Reach,
    rows: &mut Rows,
) -> storage::Result<()> {
    let mut bytes = 0;
    while rows.len() < keys.len() && bytes < kv::GOT_BYTES_MAX {
        let (done, rest) = (rows.len(), &keys[rows.len()..]);
        let direction = rest.get(1).and_then(|next| step(rest[0].as_ref(), next.as_ref()));
        let steps = rest.windows(2).take_while(|it| {
            direction.is_some() && step(it[0].as_ref(), it[1].as_ref()) == direction
        });
        let near = &rest[..=steps.count()];
        if let Some(direction) = direction.filter(|_| near.len() >= NEIGHBOURS_MIN) {
            rows.extend(pass(view, space, near, (direction, reach))?);
        }
        if rows.len() == done {
            rows.push(view.get(space, rest[0].as_ref(), reach)?);
        }
        bytes += rows[done..].iter().flatten().map(Vec::len).sum::<usize>();
    }
    Ok(())
}

/// The way from one key to the next, if there is room for only a few between them.
fn step(one: &[u8], next: &[u8]) -> Option<Direction> {
    let (shared, from, to) = diverging(one, next);
    let differing = Some(one.len() - shared)
        .filter(|bytes| one.len() == next.len() && (1..16).contains(bytes))?;
    let is_near = from.abs_diff(to) >> (8 * (16 - differing)) <= NEIGHBOUR_DISTANCE_MAX;
    is_near.then_some(if from < to { Direction::Forward } else { Direction::Backward })
}

/// The rows of the first of `keys`, which are in the order of `direction`.
fn pass(
    view: &View,
    space: Space,
    keys: &[impl AsRef<[u8]>],
    (direction, reach): (Direction, Reach),
) -> storage::Result<Rows> {
    let (first, last) = (keys[0].as_ref(), keys[keys.len() - 1].as_ref());
    let range = KeyRange {
        start: first.min(last).to_vec(),
        end: Some(KeyRange::successor(first.max(last))),
    };
    let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    view.visit(space, &range, direction, reach, |key, row| {
        while let Some(wanted) = keys.get(rows.len()).map(AsRef::as_ref)
            && (wanted == key || (wanted < key) == (direction == Direction::Forward))
        {
            rows.push((wanted == key).then(|| row.to_vec()));
        }
        bytes += key.len() + row.len();
        let goes_on = rows.len() < keys.len() && bytes < kv::GOT_BYTES_MAX;
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if bytes < kv::GOT_BYTES_MAX {
        rows.resize(keys.len(), None);
    }
    Ok(rows)
}
