//! The directory's changes in order of version, for mirrors to follow.
//!
//! A counter row would order changes, but every change would hold it across a flush. Versions are
//! drawn instead, so a change may commit after one with a larger version. A reader therefore
//! draws a *fence*, waits until every change stamped below it has ended, and reads up to there.
//! Stamps live in memory: those of an earlier leader have all ended before this one serves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::DirectoryLeader;
use super::precedence::Instant;
use super::rows::Rows;
use crate::Result;
use crate::node::agent::Agent;
use crate::record::{Change, Version};

/// How long a mirror's request for news is kept waiting when there is none.
pub const NEWS_WAIT: Duration = Duration::from_secs(10);
const PAGE_CHANGES_MAX: usize = 1024;
/// Waiting this long is cheaper than having three mirrors flushed.
const LAST_REPLICA_PATIENCE: Duration = Duration::from_millis(20);
const POLL_PAUSE: Duration = Duration::from_millis(2);
/// A node that is away for longer than this may have to read the whole feed again.
const REMOVAL_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub changes: Vec<Change>,
    /// Where to read on from. It is the version of a change, so mirrors can compare their places.
    pub through: Version,
    /// Whether this reaches every change that was committed before it was asked for.
    pub is_last: bool,
    /// A mirror that has not come this far may have missed a removal, and must start afresh.
    pub floor: Version,
    /// A replica of the directory lacks them, so these tenants may outlive the directory's own copies in mirrors alone.
    pub is_exposed: bool,
    /// For the reader, should it lead next (ORDER-5).
    pub sent_at: Instant,
}

pub struct Feed {
    agent: Arc<Agent>,
    /// The latest term in which the directory has been held against its list (BEHIND-2).
    compared_in: AtomicU64,
    unfinished: Mutex<BTreeSet<Version>>,
    finishing: Notify,
}

/// The version of a change that is being committed. Dropping it says that the commit has ended.
pub struct Stamp<'a> {
    feed: &'a Feed,
    pub version: Version,
}

impl Drop for Stamp<'_> {
    fn drop(&mut self) {
        self.feed.unfinished.lock().remove(&self.version);
        self.feed.finishing.notify_waiters();
    }
}

impl Feed {
    pub fn new(agent: Arc<Agent>) -> Feed {
        let (compared_in, unfinished, finishing) = Default::default();
        Feed { agent, compared_in, unfinished, finishing }
    }

    /// Whether the archive may yet show that the directory is on old disks.
    pub fn is_in_doubt(&self, term: u64) -> bool {
        self.compared_in.load(SeqCst) < term
            && self.agent.mirror.read().fleet_settings.backups.is_some()
    }

    pub fn end_doubt(&self, term: u64) {
        self.compared_in.fetch_max(term, SeqCst);
    }

    pub fn wall_clock(&self) -> UnixMicros {
        self.agent.cluster.env().wall_clock()
    }

    pub fn stamp(&self, rows: &mut Rows) -> Result<Stamp<'_>> {
        // Drawn under the lock, or a fence could pass between the drawing and the noting.
        let mut unfinished = self.unfinished.lock();
        let version = Version(rows.draw()?);
        unfinished.insert(version);
        Ok(Stamp { feed: self, version })
    }

    /// A version below which nothing will ever be committed again.
    async fn fence(&self, mut rows: Rows) -> Result<Version> {
        let fence = Version(rows.draw()?);
        drop(rows);
        loop {
            let finishing = self.finishing.notified();
            if self.unfinished.lock().first().is_none_or(|&oldest| oldest > fence) {
                return Ok(fence);
            }
            finishing.await;
        }
    }
}

impl DirectoryLeader {
    pub(super) async fn changes(&self, after: Version) -> Result<Page> {
        self.check_cursor(after).await?;
        let fence = self.directory.feed.fence(Rows::locking(&self.leader).await?).await?;
        let mut rows = Rows::snapshot(&self.leader)?;
        let floor = rows.floor().await?;
        let entries = rows.changes(after, Some(fence), PAGE_CHANGES_MAX).await?;
        let is_last = entries.len() < PAGE_CHANGES_MAX;
        let last = entries.last().map_or(after, |entry| entry.0);
        let through = if is_last { last.max(floor) } else { last };
        let changes = Vec::from_iter(entries.into_iter().map(|(_, change)| change));
        rows.conclude(Ok(())).await?;
        let has_tenants = changes.iter().any(|change| matches!(change, Change::Tenant(_)));
        let is_exposed = has_tenants && !self.reaches_every_replica().await;
        Ok(Page { changes, through, is_last, floor, is_exposed, sent_at: self.now() })
    }

    /// Whether all that has been committed is on every replica, or is within a moment.
    async fn reaches_every_replica(&self) -> bool {
        let (cluster, linked) = (self.cluster(), self.agent().linked());
        let (directory, index) = (self.leader.partition(), self.leader.state().applied.index);
        let reached = async {
            while !cluster.is_on_every_follower(directory, index).await {
                cluster.env().sleep(POLL_PAUSE).await;
            }
        };
        self.leader.voters().iter().all(|voter| linked.contains(voter))
            && cluster.env().timeout(LAST_REPLICA_PATIENCE, reached).await.is_ok()
    }

    pub(super) async fn await_news(&self, after: Version) -> Result<bool> {
        let finishing = self.directory.feed.finishing.notified();
        let mut rows = Rows::snapshot(&self.leader)?;
        let has_news = !rows.changes(after, None, 1).await?.is_empty();
        // Confirmed, or a leader that was cut off could keep a mirror waiting on nothing.
        if rows.conclude(Ok(has_news)).await? {
            return Ok(true);
        }
        tokio::select! {
            biased;
            () = finishing => Ok(true),
            () = self.leader.deposed() => Ok(true),
            () = self.cluster().env().sleep(NEWS_WAIT) => Ok(false),
        }
    }

    /// Forgets old removals, the last trace of a dropped tenant.
    pub(super) async fn trim_feed(&self) -> Result<()> {
        let expiry = self.cluster().env().wall_clock() - REMOVAL_LIFETIME;
        let is_expired =
            |change: &Change| matches!(change, Change::Removed { at, .. } if *at < expiry);
        let mut after = Version::default();
        loop {
            let entries =
                Rows::snapshot(&self.leader)?.changes(after, None, PAGE_CHANGES_MAX).await?;
            let Some(&(last, _)) = entries.last() else { return Ok(()) };
            after = last;
            let expired: Vec<Version> = entries
                .iter()
                .filter(|(_, change)| is_expired(change))
                .map(|&(version, _)| version)
                .collect();
            if !expired.is_empty() {
                Rows::locking(&self.leader).await?.trim(&expired).await?;
            }
        }
    }
}
