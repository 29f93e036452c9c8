//! A change stream's backlog across a tenant's partitions, as its home sees it. The rules are in `backend/src/stream`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use rookery_kv as kv;
use rookery_layout::{LayoutVersion, PartitionId, Transition};
use rookery_runtime::format::Format;
use rookery_transaction::{BacklogEnd, BacklogExcerpt, Leader, LocalTransaction, RunId, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Coordinator;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::participant::{Request, reply};

/// A snapshot fails only if it meets one bulk load's commit after another.
const SNAPSHOT_ATTEMPTS: usize = 8;

/// Each is answered with a `kv::Result` of the type that its comment names.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum BacklogAsk {
    /// [`BacklogEnd`], of a leader that may have been deposed.
    Glance,
    /// [`BacklogEnd`], with every commit that is anchored there and is not later than this.
    End(Timestamp),
    /// `Option<BacklogExcerpt>`, of its own entries.
    Read(Range<u64>),
    /// `()`
    Trim(u64),
}

/// Where the commits up to a timestamp are kept. No other commit will have so early a one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamCut {
    layout: LayoutVersion,
    pub timestamp: Timestamp,
    /// For each origin, the entries after the start, up to and including the end. They may have later commits too.
    pub entries: BTreeMap<PartitionId, Range<u64>>,
    /// The runs that had yet to be published or dropped at those ends.
    pub staged: Vec<(PartitionId, RunId)>,
    /// Of all the messages that were ever committed, up to those ends.
    pub streamed_bytes: u64,
    pub backlog_bytes: u64,
}

/// A snapshot that has just the commits up to a timestamp.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StreamSnapshot {
    pub timestamp: Timestamp,
    pub streamed_bytes: u64,
}

impl BacklogAsk {
    pub async fn answer(self, leader: &Arc<Leader>) -> Bytes {
        match self {
            BacklogAsk::Glance => reply(leader.backlog_end().await),
            BacklogAsk::End(timestamp) => reply(end_at(leader, timestamp).await),
            BacklogAsk::Read(entries) => {
                reply(leader.read_backlog(leader.partition(), entries).await)
            }
            BacklogAsk::Trim(through) => {
                reply(leader.trim_backlog(leader.partition(), through).await)
            }
        }
    }
}

/// A commit's messages are all at its anchor, so no other partition need have closed the timestamp first.
async fn end_at(leader: &Arc<Leader>, timestamp: Timestamp) -> kv::Result<BacklogEnd> {
    leader.close(timestamp).await?;
    leader.confirm().await?;
    leader.backlog_end().await
}

impl StreamSnapshot {
    /// One log is in the order of its timestamps.
    pub(crate) async fn of_whole(whole: &mut LocalTransaction) -> kv::Result<StreamSnapshot> {
        whole.confirm().await?;
        if !kv::Transaction::needs_no_locks(whole) {
            return Err(kv::Error::StaleLayout);
        }
        let state = whole.viewed_state()?;
        Ok(StreamSnapshot { timestamp: state.timestamp, streamed_bytes: state.streamed_bytes() })
    }

    pub(crate) async fn of_split(branches: &mut Branches) -> kv::Result<StreamSnapshot> {
        for _ in 0..SNAPSHOT_ATTEMPTS {
            let Some(timestamp) = branches.give_way_at_a_timestamp().await? else { continue };
            let all = branches.layout.partitions();
            let count = |answer| match answer {
                Answer::Growth(bytes) => bytes as u64,
                _ => unreachable!("it was asked for"),
            };
            let counts = branches.broadcast(&all, Op::StreamedBytes).await?.into_iter().map(count);
            return Ok(StreamSnapshot { timestamp, streamed_bytes: counts.sum() });
        }
        Err(kv::Error::StaleRead(None))
    }
}

impl Coordinator {
    async fn ask_backlog<T: DeserializeOwned>(
        &self,
        partition: PartitionId,
        ask: BacklogAsk,
    ) -> kv::Result<T> {
        self.ask(partition, &Request::Backlog(ask)).await
    }

    /// How the backlog stands. It is no cut: commits up to its timestamp may be missing, or still to come.
    pub async fn glance_at_stream(&self, home: &Leader) -> kv::Result<StreamCut> {
        self.gather_ends(home, BacklogAsk::Glance).await
    }

    /// At the timestamp of a `glance`. Some partition has logged that, as that of a whole tenant must have (TIME-3).
    pub async fn cut_stream(&self, home: &Leader, glance: &StreamCut) -> kv::Result<StreamCut> {
        let cut = self.gather_ends(home, BacklogAsk::End(glance.timestamp)).await?;
        match cut.layout == glance.layout {
            true => Ok(StreamCut { timestamp: glance.timestamp, ..cut }),
            false => Err(kv::Error::StaleLayout),
        }
    }

    async fn gather_ends(&self, home: &Leader, ask: BacklogAsk) -> kv::Result<StreamCut> {
        let layout = home.layout();
        let all = &layout.scheme.partitions;
        let ends = all.iter().map(|&it| self.ask_backlog::<BacklogEnd>(it, ask.clone()));
        let mut cut = StreamCut { layout: layout.version, ..StreamCut::default() };
        // The home comes first, so a partition's own entries replace its copy of them.
        for (&partition, end) in all.iter().zip(try_join_all(ends).await?) {
            if end.layout != layout.version {
                return Err(kv::Error::StaleLayout);
            }
            cut.timestamp = cut.timestamp.max(end.timestamp);
            cut.entries.extend(end.entries);
            cut.staged.extend(end.staged.into_iter().map(|run| (partition, run)));
            cut.streamed_bytes += end.streamed_bytes;
            cut.backlog_bytes += end.backlog_bytes;
        }
        Ok(cut)
    }

    /// `None` if some of the entries have been trimmed.
    pub async fn read_stream(
        &self,
        home: &Leader,
        origin: PartitionId,
        entries: Range<u64>,
    ) -> kv::Result<Option<BacklogExcerpt>> {
        if origin != home.partition() && home.layout().may_have_rows_in(origin) {
            return self.ask_backlog(origin, BacklogAsk::Read(entries)).await;
        }
        home.read_backlog(origin, entries).await
    }

    /// Erases each origin's entries up to an index.
    pub async fn trim_stream(
        &self,
        home: &Arc<Leader>,
        through: &BTreeMap<PartitionId, u64>,
    ) -> kv::Result<()> {
        let trim = async |(&origin, &through)| {
            home.trim_backlog(origin, through).await?;
            if origin != home.partition() && home.layout().may_have_rows_in(origin) {
                self.ask_backlog::<()>(origin, BacklogAsk::Trim(through)).await?;
            }
            Ok(())
        };
        try_join_all(Vec::from_iter(through.iter().map(trim))).await.map(drop)
    }

    /// Copies to the home what the partitions that leave have kept so far, and gives the sum of their counts.
    pub(crate) async fn inherit_backlogs(
        &self,
        home: &Arc<Leader>,
        transition: &Transition,
    ) -> kv::Result<u64> {
        let stays = |it: &PartitionId| transition.to.partitions.contains(it);
        let leaving = transition.from.partitions.iter().filter(|it| !stays(it));
        let leaving = leaving.filter(|_| self.format() >= Format::THIRTEEN);
        let counts = Vec::from_iter(leaving.map(|&it| self.inherit_backlog(home, it)));
        Ok(try_join_all(counts).await?.into_iter().sum())
    }

    async fn inherit_backlog(&self, home: &Arc<Leader>, origin: PartitionId) -> kv::Result<u64> {
        loop {
            // Under the fence, a deposed leader's answer does no harm: its successor will not prepare (MOVE-3).
            let end: BacklogEnd =
                self.ask_backlog(origin, BacklogAsk::End(Timestamp::ZERO)).await?;
            let mut rest = end.entries[&origin].clone();
            let copied = home.backlog_end().await?.entries.remove(&origin);
            rest.start = rest.start.max(copied.map_or(0, |it| it.end));
            while end.backlog_bytes > 0 && !rest.is_empty() {
                let read = self.ask_backlog(origin, BacklogAsk::Read(rest.clone())).await?;
                let Some::<BacklogExcerpt>(excerpt) = read else { break };
                let after = std::mem::replace(&mut rest.start, excerpt.through);
                home.copy_backlog(origin, after, excerpt).await?;
            }
            if end.backlog_bytes == 0 || rest.is_empty() {
                return Ok(end.streamed_bytes);
            }
        }
    }
}
