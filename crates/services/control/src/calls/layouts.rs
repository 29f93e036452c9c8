//! The calls that change or explain how a tenant's rows are spread, on any node.

use rookery_backend::{cut_by_workload, resolve_layout};
use rookery_cluster::Cluster;
use rookery_layout::{PartitionId, Scheme};
use rookery_partitioner::{self as cutter, Explanation, Goal};

use super::CHANGE_PATIENCE;
use super::databases::summary;
use crate::api::{Cut, Database, Explained, SplitDatabase, SplitState, StartedSplit};
use crate::directory::{self, Request};
use crate::record::{Author, Provenance, TenantRecord};
use crate::{Control, Error, Result};

impl Control {
    /// Returns once the split is recorded. From then on it survives any crash.
    pub async fn split_database(&self, name: &str, order: SplitDatabase) -> Result<StartedSplit> {
        let (count, most) = (order.partitions, Scheme::PARTITIONS_MAX);
        if !(1..=most).contains(&count) {
            return Err(Error::Invalid(format!("a database has from 1 to {most} partitions")));
        }
        let record = self.current(name).await?;
        // The directory puts the real ids in place of these.
        let partitions = (0..count as u64).map(PartitionId).collect();
        let (scheme, explanation) = match order.by {
            Cut::Layout(declaration) if count > 1 => {
                let (home, hints) = (record.home().id, Vec::from_iter(record.home().holders()));
                let account = record.account();
                let resolved =
                    resolve_layout(&self.cluster, account, home, &hints, &declaration, partitions);
                (resolved.await.ok_or_else(silent)?.map_err(Error::Invalid)?, None)
            }
            Cut::Workload if count > 1 => {
                let cut = consult_cutter(&self.cluster, &record, Goal::Partitions(count)).await?;
                (cut.scheme, Some(cut.explanation))
            }
            _ => (Scheme::hashed(partitions), None),
        };
        scheme.check().map_err(|reason| Error::Invalid(reason.into()))?;
        let note = explanation.as_ref().map(|it| it.summary.clone());
        let provenance =
            Box::new(Provenance { author: Author::Operator, explanation, baseline: None });
        let request = Request::Split { name: name.to_owned(), id: record.id, scheme, provenance };
        let database = summary(&self.order(&request).await?);
        Ok(StartedSplit { database, note })
    }

    /// Returns once the cancellation is recorded. It has no effect if the split ends first.
    pub async fn cancel_split(&self, name: &str) -> Result<Database> {
        let request = Request::CancelSplit { name: name.into(), id: self.current(name).await?.id };
        Ok(summary(&self.order(&request).await?))
    }

    pub async fn split_state(&self, name: &str) -> Result<SplitState> {
        let request = Request::SplitState(self.current(name).await?.id);
        directory::ask(&self.cluster, &request, CHANGE_PATIENCE).await
    }

    pub async fn explain_database(&self, name: &str) -> Result<Explained> {
        let record = self.current(name).await?;
        let provenance: Option<Provenance> =
            directory::ask(&self.cluster, &Request::Provenance(record.id), CHANGE_PATIENCE).await?;
        let review = consult_cutter(&self.cluster, &record, Goal::Review).await?;
        let tally = self.report(&record).await.and_then(|report| report.tally());
        let now = tally.ok_or_else(silent)?;
        let baseline = provenance.as_ref().and_then(|it| it.baseline);
        let (committed, crossed) = baseline.map_or((0, 0), |then| {
            let crossed = now.cross_partition.saturating_sub(then.cross_partition);
            (now.committed.saturating_sub(then.committed), crossed)
        });
        let partitions = review.scheme.partitions.len();
        let made = provenance.and_then(|it| it.explanation).unwrap_or_else(|| {
            let summary = match partitions {
                1 => "It is in one partition, so nothing crosses.",
                _ => "An operator chose this layout; `db split --by workload` learns one.",
            };
            Explanation { summary: summary.into(), ..Explanation::default() }
        });
        let Explanation { mut tables, crossings, .. } = review.explanation;
        for table in &mut tables {
            let then = made.tables.iter().find(|it| it.name == table.name);
            table.reason =
                then.filter(|it| it.placement == table.placement).and_then(|it| it.reason.clone());
        }
        Ok(Explained {
            name: name.to_owned(),
            partitions,
            summary: made.summary,
            tables,
            predicted: made.predicted,
            rivals: made.rivals,
            measured_cross_partition_share: (committed > 0)
                .then(|| crossed as f64 / committed as f64),
            measured_transactions: committed,
            crossings,
            aborts: self.aborts_of(record.id).await?,
            waits: self.waits_of(&record).await,
            graph: review.sketch.unwrap_or_default(),
        })
    }
}

fn silent() -> Error {
    Error::Unavailable("the database is not answering; try again".into())
}

pub async fn consult_cutter(
    cluster: &Cluster,
    record: &TenantRecord,
    goal: Goal,
) -> Result<cutter::Cut> {
    let hints = Vec::from_iter(record.home().holders());
    let cut = cut_by_workload(cluster, record.account(), record.home().id, &hints, goal);
    cut.await.map_err(Error::Unavailable)
}
