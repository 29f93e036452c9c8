//! A tenant's rows in the file of a replica that was set aside. Every call here blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{self as kv, Direction, IndexId, KeyRange, Pair};
use rookery_layout::{Layout, LayoutVersion, PartitionId, TenantNonce};
use rookery_multiraft::{Position, SetAsideSurvey, SetAsideView, Space};
use rookery_storage::{self as storage, Reach, Store};
use serde::{Deserialize, Serialize};

use crate::commit::anchor_guard::LAYOUT;
use crate::commit::outcome::decode;
use crate::commit::prepared::{PREPARED, read_prepared};
use crate::leader::COUNT_BITS;
use crate::reading::read::BATCH_ROWS_MAX;
use crate::recovery::restore::{RESTORED, TERMS};
use crate::tenancy::TENANT;

/// The files of a tenant's other partitions may be later than its home's, and hold ids of later terms.
const TERMS_OF_SLACK: u64 = 1 << 8;

/// What a file is a replica of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAsideSummary {
    pub partition: PartitionId,
    pub last: Position,
    pub tenant: Option<TenantNonce>,
    /// Those of its layout, the home first.
    pub partitions: Vec<PartitionId>,
    pub version: LayoutVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAsideContents {
    pub layout: Layout,
    /// The tenant's tables and indexes that may have rows, and their overflow indexes.
    pub indexes: Vec<IndexId>,
    /// If it is the home, no unique id in the tenant's rows has a later term than this one.
    pub last_id: u64,
    /// The commits across partitions that it has a part in, each with its writers, and whether it has committed that.
    prepared: BTreeMap<Vec<u8>, (Vec<PartitionId>, bool)>,
}

impl SetAsideContents {
    /// Those that it has only prepared, and that `all` the files of its layout show to have committed.
    pub fn committed_among(&self, all: &[SetAsideContents]) -> Vec<Vec<u8>> {
        let partitions = &self.layout.scheme.partitions;
        let has_committed = |key: &Vec<u8>, writers: &[PartitionId]| {
            let parts = partitions
                .iter()
                .zip(all)
                .filter_map(|(id, it)| Some((id, it.prepared.get(key)?.1)));
            let parts = BTreeMap::from_iter(parts);
            parts.values().any(|is_committed| *is_committed)
                || writers.iter().all(|it| parts.contains_key(it))
        };
        let undecided = self.prepared.iter().filter(|(_, (_, is_committed))| !is_committed);
        undecided
            .filter(|(key, (writers, _))| has_committed(key, writers))
            .map(|it| it.0.clone())
            .collect()
    }
}

/// A file, and the transactions that are only prepared in it and are to count as committed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SetAsideSource {
    pub file: String,
    pub committed: Vec<Vec<u8>>,
}

pub struct SetAsideReplica {
    pub contents: SetAsideContents,
    rows: SetAsideView,
}

fn unreadable(error: storage::Error) -> kv::Error {
    kv::Error::Disk(error.to_string())
}

fn survey(store: &dyn Store, name: &str) -> kv::Result<(SetAsideSurvey, Layout)> {
    let survey = SetAsideSurvey::take(store, name, &[TENANT, LAYOUT]).map_err(unreadable)?;
    let layout = survey.rows.get(&LAYOUT).map(|row| decode(row)).transpose()?;
    let layout = layout.unwrap_or_else(|| Layout::whole(survey.partition));
    layout.scheme.check().map_err(|flaw| kv::Error::Disk(flaw.into()))?;
    Ok((survey, layout))
}

impl SetAsideSummary {
    pub fn read(store: &dyn Store, name: &str) -> kv::Result<SetAsideSummary> {
        let (SetAsideSurvey { partition, last, rows, .. }, layout) = survey(store, name)?;
        let tenant = rows.get(&TENANT).map(|row| decode(row)).transpose()?;
        let (partitions, version) = (layout.scheme.partitions, layout.version);
        Ok(SetAsideSummary { partition, last, tenant, partitions, version })
    }
}

impl SetAsideReplica {
    pub fn open(
        store: Arc<dyn Store>,
        source: &SetAsideSource,
        chance: u64,
    ) -> kv::Result<SetAsideReplica> {
        let (survey, layout) = survey(&*store, &source.file)?;
        if layout.half_moved_from.is_some() {
            return Err(kv::Error::Disk(Layout::HALF_MOVED.into()));
        }
        let mut rows = survey.open(store, &source.file, chance).map_err(unreadable)?;
        let (mut prepared, mut start) = (BTreeMap::new(), Vec::new());
        while let page @ [.., (last, _)] = &scan(&rows, PREPARED, start)?[..] {
            start = KeyRange::successor(last);
            for (key, row) in page {
                let Some((writers, command)) = read_prepared(row)? else { continue };
                prepared.insert(key.clone(), (writers, command.is_none()));
                if let Some(command) = command.filter(|_| source.committed.contains(key)) {
                    rows.apply(command).map_err(unreadable)?;
                }
            }
        }
        let skipped = rows.view.get(Space::Committed(RESTORED), TERMS, Reach::Disk);
        let skipped: u64 = skipped.map_err(unreadable)?.map_or(Ok(0), |row| decode(&row))?;
        let state = &rows.view.state;
        let named = state.index_sizes().into_keys().flat_map(|it| [it, it.overflow()]);
        let indexes = named.filter(|it| state.sizes.contains_key(it)).collect();
        let last_id = (survey.term() + skipped + TERMS_OF_SLACK) << COUNT_BITS;
        Ok(SetAsideReplica {
            contents: SetAsideContents { layout, indexes, last_id, prepared },
            rows,
        })
    }

    /// The first rows from `start` on, as they are stored. None are left if it is empty.
    pub fn rows(&self, index: IndexId, start: Vec<u8>) -> kv::Result<Vec<Pair>> {
        scan(&self.rows, index, start)
    }
}

fn scan(rows: &SetAsideView, index: IndexId, start: Vec<u8>) -> kv::Result<Vec<Pair>> {
    let (space, range) = (Space::Committed(index), KeyRange { start, end: None });
    let rows =
        rows.view.scan(space, &range, Direction::Forward, BATCH_ROWS_MAX, Reach::DiskInPassing);
    Ok(rows.map_err(unreadable)?.0)
}
