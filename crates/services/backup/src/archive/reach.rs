//! How far the archive takes a backup, and whether that is as far as it should (ARCHIVE-6, ARCHIVE-7).
//!
//! A restore of the latest moment and the directory's checks ask the same question here.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::{Layout, PartitionId};
use rookery_runtime::{NodeId, UnixMicros};
use rookery_transaction::Timestamp;

use super::index::{Incoming, Index};
use super::plan::index_of;
use super::resolved::{Cut, LogStart};
use crate::service::Question;
use crate::{Address, Backups, Error, Result, Series};

/// A lost cluster's last commits may have no cut. They are passed over only if the archive ends this soon after them.
pub(super) const LOSS_MAX: Duration = Duration::from_secs(9);
/// A cut follows its commits by a round or two.
const UNRESOLVED_MAX: Duration = Duration::from_secs(5);
const LOG_ENDS_PATIENCE: Duration = Duration::from_secs(1);

/// A state of a tenant that can be restored: a backup's, or one that the archive leads to.
#[derive(Clone)]
pub struct Origin {
    layout: Layout,
    start: LogStart,
    /// The archive has later commits, whose cut is not due yet.
    has_unresolved: bool,
}

impl Origin {
    /// Otherwise the tenant may fall short in a few seconds, though its logs stay as they are.
    pub fn is_final(&self) -> bool {
        !self.has_unresolved
    }
}

pub enum Reach {
    /// The tenant can be restored as far as was asked. The next check may go on from here.
    Whole(Box<Origin>),
    /// It has no backup, or the latest is damaged, or the archive does not continue that one.
    Baseless,
    /// Why it cannot.
    Short(String),
}

/// What shows that a tenant had more commits than the archive can give.
pub(super) enum Shortfall {
    Damage(Address),
    Illegible(Error),
    Gap,
    Unresolved,
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Shortfall::Damage(file) => {
                write!(f, "the archive is damaged: {file} has the wrong checksum")
            }
            Shortfall::Illegible(error) => error.fmt(f),
            Shortfall::Gap => f.write_str("the archive has a gap there"),
            Shortfall::Unresolved => {
                f.write_str("the archive has later commits, but not those of every partition")
            }
        }
    }
}

impl Index {
    /// The last cut that can be reached from a backup, with the layout that the tenant had then.
    pub fn last_cut(&self, layout: &Layout, start: &LogStart) -> Option<(Cut, Layout)> {
        let reached = |cut: Cut| self.epochs(layout, start, &cut)?.pop().map(|it| (cut, it.layout));
        self.cuts(layout.home()).into_iter().rev().find_map(reached)
    }

    /// When the tenant was last heard of.
    pub fn end(&self) -> UnixMicros {
        self.all_sections().map(|it| it.applied_by).max().unwrap_or_default()
    }

    /// For a backup that it takes as far as `reached`. All commits that were archived by `due` must be within that.
    pub fn shortfall(
        &self,
        layout: &Layout,
        start: &LogStart,
        reached: Timestamp,
        due: UnixMicros,
    ) -> Option<Shortfall> {
        // Where each log is needed from. One that was merged away before the backup is not.
        let mut needed = BTreeMap::from_iter(start.after.iter().copied());
        for section in self.all_sections() {
            if let Some(joined) =
                section.handovers.iter().find(|it| it.layout.version > layout.version)
            {
                needed.entry(section.partition).or_insert(joined.index);
            }
        }
        // Nor is what a partition logs after it has been left, provided that all before is there.
        needed.retain(|&partition, _| {
            let handovers = self.sections(partition).iter().flat_map(|it| &it.0.handovers);
            let last = handovers.max_by_key(|it| it.index);
            last.is_none_or(|it| it.layout.may_have_rows_in(partition) || it.timestamp > reached)
        });
        let sorted =
            self.damaged.iter().find(|it| needed.get(&it.0).is_some_and(|&after| it.1 > after));
        let is_in_doubt = |at: UnixMicros| at >= start.time && Timestamp::from(at) >= reached;
        let unsorted = self.damaged_unsorted.as_ref().filter(|it| is_in_doubt(it.0));
        let has_gap = |(partition, &after)| {
            self.logs.get(partition).is_some_and(|it| it.has_gap_after(after))
        };
        if let Some(file) = sorted.map(|it| &it.2).or(unsorted.map(|it| &it.1)) {
            let illegible = self.illegible.get(file).cloned().map(Shortfall::Illegible);
            illegible.or(Some(Shortfall::Damage(file.clone())))
        } else if needed.iter().any(has_gap) {
            Some(Shortfall::Gap)
        } else {
            let mut left_out = self.all_sections().filter(|it| it.timestamp > reached);
            left_out.any(|it| it.applied_by <= due).then_some(Shortfall::Unresolved)
        }
    }

    fn reach(
        &self,
        Origin { layout, start, .. }: Origin,
        ends: &[(PartitionId, u64)],
        now: UnixMicros,
    ) -> Reach {
        let origin = |layout, start: LogStart| {
            let has_unresolved = self.all_sections().any(|it| it.timestamp > start.timestamp);
            Origin { layout, start, has_unresolved }
        };
        let reached = match self.last_cut(&layout, &start) {
            Some((Cut { timestamp, through }, layout)) => {
                origin(layout, LogStart { after: through, timestamp, time: start.time })
            }
            None => origin(layout.clone(), start.clone()),
        };
        if let Some(shortfall) =
            self.shortfall(&layout, &start, reached.start.timestamp, now - UNRESOLVED_MAX)
        {
            return Reach::Short(shortfall.to_string());
        }
        let is_whole = |&partition: &PartitionId| {
            let end = index_of(ends, partition).unwrap_or(0);
            index_of(&reached.start.after, partition).is_some_and(|after| {
                end <= after || self.logs.get(&partition).is_some_and(|it| it.covers(&(after..end)))
            })
        };
        match reached.layout.scheme.partitions.iter().find(|it| !is_whole(it)) {
            Some(partition) => Reach::Short(format!(
                "the archive lacks the end of the log of partition {}",
                partition.0
            )),
            None => Reach::Whole(Box::new(reached)),
        }
    }
}

impl Backups {
    /// The last entry of each partition on the nodes that answer, and which those are. It wakes nobody.
    pub async fn log_ends(&self) -> BTreeMap<PartitionId, (u64, Vec<NodeId>)> {
        let (env, nodes) = (self.cluster.env(), self.cluster.network().linked());
        let ask = |node| {
            env.timeout(
                LOG_ENDS_PATIENCE,
                self.ask::<Vec<(PartitionId, u64)>>(node, &Question::LogEnds),
            )
        };
        let answers = join_all(Vec::from_iter(nodes.iter().map(|it| ask(it.id)))).await;
        let mut ends = BTreeMap::<_, (u64, Vec<_>)>::new();
        for (node, answer) in nodes.iter().zip(answers) {
            for (partition, end) in answer.into_iter().flatten().flatten() {
                let (last, tellers) = ends.entry(partition).or_default();
                *last = end.max(*last);
                tellers.push(node.id);
            }
        }
        ends
    }

    /// Whether the tenant can be restored with all that its logs have up to `ends`, and how many files were
    /// read for that. It goes on `from` where an earlier check came, or else from the latest backup.
    pub async fn check_reach(
        &self,
        series: &Series,
        incoming: &Incoming,
        from: Option<Origin>,
        ends: &[(PartitionId, u64)],
    ) -> Result<(Reach, usize)> {
        let is_thorough = from.is_none();
        let from = match from {
            None => {
                self.check_marker(&series.root).await?;
                let latest = self.latest(series).await?.1;
                latest.and_then(|it| {
                    Some(Origin { start: it.log_start?, layout: it.layout, has_unresolved: false })
                })
            }
            from => from,
        };
        let Some(from) = from else { return Ok((Reach::Baseless, 0)) };
        let is_wanted = |partition, entries| from.start.needs(partition, &entries);
        let (archive, now) = (series.writer.archive(&series.root), self.now().await);
        let index = self.read_index_after(incoming, &archive, series.tenant, is_wanted).await?;
        if is_thorough {
            // The tenant is no less whole without them.
            _ = self.add_marks(&archive, &index, now).await;
        }
        Ok((index.reach(from, ends, now), index.files_read))
    }
}
