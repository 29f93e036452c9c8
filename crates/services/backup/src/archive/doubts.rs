//! Timestamps at which a split tenant must not be cut, since its leaders' clocks differed and no survey came about.
//!
//! A survey needs every partition. While a leader waits for one, it compares the clocks of those that do answer.
//! If they differ, or did at the last survey, it puts a *doubt* about its new commits into its log. From format 11 on.

use std::convert::Infallible;

use futures::future::join_all;
use rookery_layout::{PartitionId, TenantId};
use rookery_transaction::{Leader, Timestamp};
use serde::{Deserialize, Serialize};

use super::clean_cuts::{Remark, SURVEY_PAUSE, UNSURVEYED_MAX};
use super::index::Index;
use crate::Backups;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Doubt {
    pub tenant: TenantId,
    pub partition: PartitionId,
    /// How far its log went.
    pub index: u64,
    /// The commits there have timestamps between these.
    after: Timestamp,
    last: Timestamp,
    /// A commit elsewhere that came before them may have a timestamp up to this.
    reach: Timestamp,
}

impl Index {
    /// Whether the commits up to `timestamp` may lack one that was acknowledged before another of them began.
    pub(super) fn is_in_doubt(&self, timestamp: Timestamp) -> bool {
        let near = self.doubts.iter().filter(|it| it.after < timestamp && timestamp < it.reach);
        let Some(last) = near.map(|it| it.last).max() else { return false };
        let clean = self.clean_cuts.iter().map(|it| it.timestamp).filter(|&it| it <= timestamp);
        // Nothing that came before a clean cut is beyond it.
        clean.max().is_none_or(|it| it < last.min(timestamp))
            && self.all_sections().any(|it| it.timestamp > timestamp)
    }
}

impl Backups {
    /// Runs beside the wait for a survey. The last one came after the commits up to `covered`.
    pub(super) async fn keep_doubting(
        &self,
        leader: &Leader,
        tenant: TenantId,
        covered: Timestamp,
    ) -> Infallible {
        let (env, partition) = (self.cluster.env(), leader.partition());
        let (mut after, mut revision) =
            (covered.max((env.wall_clock() - UNSURVEYED_MAX).into()), None);
        loop {
            env.sleep(SURVEY_PAUSE).await;
            let (state, now) = (leader.state(), env.wall_clock());
            let (index, last) = (state.applied.index, state.timestamp);
            if revision != Some(state.revision)
                && let Some(reach) = self.fastest_clock(leader).await
            {
                let doubt = Doubt { tenant, partition, index, after, last, reach: reach.max(last) };
                if Remark::Doubt(doubt).log_at(leader).await.is_err() {
                    continue;
                }
            }
            (after, revision) = (last.max(now.into()), Some(state.revision));
        }
    }

    /// The greatest timestamp that any leader may have given, unless all that is known says that their clocks agree.
    async fn fastest_clock(&self, leader: &Leader) -> Option<Timestamp> {
        let env = self.cluster.env();
        let read = |it| env.timeout(SURVEY_PAUSE, self.read_clocks(it));
        let answers = join_all(leader.layout().partitions().into_iter().map(read)).await;
        let readings = answers.iter().flatten().flatten();
        // One that is silent has gone on from the last clean cut.
        let heard = self.surveys(leader, |it| it.heard_cut);
        let silent = heard.map(|(cut, asked)| cut + (env.now() - asked));
        let differ = silent.is_some() || readings.clone().any(|it| !it.agrees);
        readings.map(|it| it.logical).chain(silent).max().filter(|_| differ)
    }
}
