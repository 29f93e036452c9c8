//! The calls of the console, of billing and of load balancers, on any node.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::join_all;
use rookery_runtime::CellId;
use rookery_runtime::format::Format;
use serde::de::DeserializeOwned;

use super::{CHANGE_PATIENCE, REPORT_PATIENCE};
use crate::api::{Activity, ActivityAnswer, Found, Overview, SearchAnswer, UsageReport};
use crate::directory::{self, Question, Request};
use crate::{Control, Error, Result, Scope};

impl Control {
    /// Of this node's cell.
    pub async fn overview(&self) -> Result<Overview> {
        self.inquire(Question::Overview, REPORT_PATIENCE).await
    }

    /// In every cell that answers, so that trouble in one hides no database of another.
    pub async fn search_databases(
        &self,
        scope: Scope,
        part_of_name: String,
    ) -> Result<SearchAnswer> {
        let mut unmeasured = Vec::new();
        let (mut databases, mut count, mut cells_not_heard) = (Vec::new(), 0, Vec::new());
        let ask =
            async |cell| (cell, self.search_in(cell, scope.clone(), part_of_name.clone()).await);
        for (cell, answer) in join_all(self.agent.cells().into_iter().map(ask)).await {
            match answer {
                Ok((found, is_measured)) => {
                    let ids = found.databases.iter().map(|it| it.database.id.clone());
                    unmeasured.extend(ids.filter(|_| !is_measured));
                    count += found.count;
                    databases.extend(found.databases);
                }
                Err(error) if self.agent.is_alone() => return Err(error),
                Err(_) => cells_not_heard.push(cell.0),
            }
        }
        let found = Found { cells_not_heard, ..Found::best(databases, count, &part_of_name) };
        let mut suspended =
            Vec::from_iter(self.mirror.read().suspended.iter().map(ToString::to_string));
        suspended.retain(|id| found.databases.iter().any(|it| it.database.id == *id));
        Ok(SearchAnswer { found, suspended, unmeasured })
    }

    /// With whether that cell's traffic has been measured.
    async fn search_in(&self, cell: CellId, scope: Scope, part: String) -> Result<(Found, bool)> {
        if self.cluster.format() < Format::TWELVE {
            let request = Request::Watch(Question::Search(scope, part));
            return Ok((self.agent.ask_directory(cell, &request, REPORT_PATIENCE).await?, true));
        }
        let request = Request::Watch(Question::SearchMeasured(scope, part));
        self.agent.ask_directory(cell, &request, REPORT_PATIENCE).await
    }

    pub async fn activity(&self, scope: Scope, name: &str) -> Result<ActivityAnswer> {
        let question = Question::Activity(scope, name.to_owned());
        let activity: Activity = self.inquire(question, REPORT_PATIENCE).await?;
        let record = self.mirror.record(name);
        let url = self.url(&activity.now.user, name, record.as_deref());
        let suspended = record.is_some_and(|it| self.mirror.read().suspended.contains(&it.id));
        Ok(ActivityAnswer { activity: Activity { url, ..activity }, suspended })
    }

    pub async fn usage(
        &self,
        scope: Scope,
        name: String,
        month: Option<String>,
    ) -> Result<UsageReport> {
        self.inquire(Question::Usage { scope, name, month }, CHANGE_PATIENCE).await
    }

    /// Of every database that existed in the month.
    pub async fn all_usage(&self, month: Option<String>) -> Result<UsageReport> {
        let request = Request::Watch(Question::AllUsage { month });
        let mut reports: Vec<UsageReport> = self.ask_every_directory(&request).await?;
        let mut databases =
            Vec::from_iter(reports.iter_mut().flat_map(|it| it.databases.drain(..)));
        // One that is changing cells is in both, and has used more by the new one's books.
        databases.sort_by_key(|it| (it.id, !it.dropped, Reverse(it.usage.transactions)));
        databases.dedup_by_key(|it| it.id);
        Ok(UsageReport { databases, ..reports.swap_remove(0) })
    }

    /// Fails only if starting the process again might help. It depends on no other node.
    pub async fn check_health(&self) -> Result<()> {
        let status = self.cluster.env().timeout(REPORT_PATIENCE, self.cluster.status()).await;
        status.map(drop).map_err(|_| Error::Unavailable("this node's replicas are stuck".into()))
    }

    /// Whether clients should be sent here. A gateway needs neither the directory (R12) nor any
    /// replica of its own, only to know the tenants and to reach their nodes.
    pub async fn check_readiness(&self) -> Result<()> {
        self.check_health().await?;
        self.agent.refuse_if_expelled()?;
        let (linked, mirror) = (self.agent.linked(), self.mirror.read());
        let all: usize = mirror.load.values().sum();
        let reached: usize = linked.iter().filter_map(|node| mirror.load.get(node)).sum();
        let reason = match mirror.members.get(&self.cluster.network().me()) {
            None => "this node has yet to join a cluster",
            Some(me) if me.draining => "this node is being drained",
            Some(_) if all > 0 && reached * 2 <= all => "this node is cut off from most replicas",
            Some(_) => return Ok(()),
        };
        Err(Error::Unavailable(reason.into()))
    }

    async fn inquire<T: DeserializeOwned>(&self, about: Question, patience: Duration) -> Result<T> {
        directory::ask(&self.cluster, &Request::Watch(about), patience).await
    }
}
