//! Starting many short scans in one round, ahead of the join that will make them one by one.
//!
//! Each goes to the partitions that the scan itself would ask, and takes the same locks there. A partition
//! also follows the entries that it finds to the rows that it has, so rows that lie together cost no further round.

use std::collections::BTreeMap;

use rookery_kv::{
    self as kv, Access, IndexId, KeyRange, Pair, Read, Scan, Sees, Transaction, cells,
};
use rookery_layout::PartitionId;
use rookery_transaction::LocalTransaction;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::route::merge::Merge;
use crate::route::prefetch::ANSWER_BYTES_MAX;
use crate::route::router::{Router, lookup};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};

/// What a row or a scan counts for, beyond its bytes.
const OVERHEAD_BYTES: usize = 64;

/// The index and the lock of the rows that entries point to.
pub(crate) type Follow = Option<(IndexId, Access)>;

/// The first step of one scan at one partition.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScanStart {
    #[serde(with = "crate::two_phase::op::pairs")]
    entries: Vec<Pair>,
    rest: KeyRange,
    /// For each of the first entries, its row if that is here, and could be locked at once.
    rows: Vec<Option<ByteBuf>>,
}

impl Router {
    pub async fn prefetch_scans(
        &mut self,
        branches: &mut Branches,
        mut scans: Vec<Scan>,
        follow: Follow,
    ) -> kv::Result<Vec<Vec<u8>>> {
        self.prefetch.make_room();
        scans.sort_by(|one, other| one.range.start.cmp(&other.range.start));
        scans.dedup();
        scans.retain(|scan| {
            !(scan.range.is_empty()
                || self.layout.is_copied(scan.index)
                || self.prefetch.scan(scan).is_some())
        });
        self.prefetch_parents(branches, &scans).await?;
        let (mut merges, mut asked) = (Vec::new(), BTreeMap::<PartitionId, Vec<usize>>::new());
        for scan in &scans {
            let owners = self
                .owners_of_range(branches, scan.index, &scan.range, (scan.access, scan.sees))
                .await?;
            self.route_key(&owners, scan.index, &scan.range.start)?;
            owners.iter().for_each(|&owner| asked.entry(owner).or_default().push(merges.len()));
            merges.push(Merge::new(scan, None, &owners, 1));
        }
        if asked.keys().all(|&partition| partition == self.anchor) {
            return Ok(Vec::new());
        }
        let follow = follow.filter(|(index, _)| !self.layout.is_copied(*index));
        let ops = asked.iter().map(|(&partition, places)| {
            (
                partition,
                Op::StartScans(places.iter().map(|&at| scans[at].clone()).collect(), follow),
            )
        });
        let answers = branches.call_each(ops.collect()).await?;
        let mut unfollowed = Vec::new();
        for ((partition, places), answer) in asked.into_iter().zip(answers) {
            let Answer::ScanStarts(starts) = answer else {
                unreachable!("it answers for each scan")
            };
            for (place, ScanStart { entries, rest, rows }) in places.into_iter().zip(starts) {
                let mut rows = rows.into_iter();
                for ((_, entry), (index, access)) in entries.iter().zip(follow.into_iter().cycle())
                {
                    let lookup = lookup(index, cells::first(entry), access, scans[place].sees);
                    match rows.next().flatten() {
                        Some(row)
                            if self
                                .layout
                                .owners_of_key(index, &lookup.key)
                                .contains(&partition) =>
                        {
                            self.place(&lookup, Some(partition));
                            self.prefetch.note(lookup, Some((partition, row.into_vec())));
                        }
                        _ => unfollowed.push(entry.clone()),
                    }
                }
                merges[place].supply(partition, entries, rest);
            }
        }
        merges.into_iter().for_each(|merge| self.prefetch.note_scan(merge));
        Ok(unfollowed)
    }

    /// Finds the parents that say where the scans go (PARENT-1).
    async fn prefetch_parents(
        &mut self,
        branches: &mut Branches,
        scans: &[Scan],
    ) -> kv::Result<()> {
        let mut reads = Vec::new();
        for scan in scans.iter().filter(|scan| self.relies_on_parents(scan.access, scan.sees)) {
            let parent = self.layout.scheme.placement(scan.index).parent_of_range(&scan.range);
            if let Some((index, key)) = parent.filter(|&parent| self.known_place(parent).is_none())
            {
                let (access, sees) = (Access::EXISTS, Sees::Everything);
                reads.push(Read { index, key: key.to_vec(), access, sees, expects_row: true });
            }
        }
        if reads.is_empty() { Ok(()) } else { self.prefetch_reads(branches, reads).await }
    }
}

/// A partition's side of it. The answer may stop short.
pub(crate) async fn start(
    at: &mut LocalTransaction,
    scans: Vec<Scan>,
    follow: Follow,
) -> kv::Result<Answer> {
    let (mut starts, mut bytes) = (Vec::with_capacity(scans.len()), 0);
    for mut scan in scans {
        let (entries, mut rows) = (at.scan(&mut scan).await?, Vec::new());
        bytes += OVERHEAD_BYTES
            + entries.iter().map(|it| OVERHEAD_BYTES + it.0.len() + it.1.len()).sum::<usize>();
        while let Some(((_, entry), (index, access))) = entries.get(rows.len()).zip(follow)
            && bytes < ANSWER_BYTES_MAX
        {
            let key = cells::first(entry);
            let is_free = at.reads_one_view()
                || at.has(index, key, scan.sees).await? && at.try_lock(index, key, access).await?;
            let row = if is_free { at.get(index, key, access, scan.sees).await? } else { None };
            bytes += row.as_ref().map_or(0, Vec::len);
            rows.push(row.map(ByteBuf::from));
        }
        starts.push(ScanStart { entries, rest: scan.range, rows });
        if bytes >= ANSWER_BYTES_MAX {
            break;
        }
    }
    Ok(Answer::ScanStarts(starts))
}
