//! Why a database's clients were told to retry, and what they waited for.

use futures::future::join_all;
use rookery_backend::survey::{AbortCount, Survey, Surveyor};
use rookery_layout::TenantId;
use rookery_transaction::WaitKind;

use crate::api::{Aborts, Waits};
use crate::record::TenantRecord;
use crate::{Control, Error, Result, Scope};

impl Control {
    /// It wakes no partition, and needs no directory for a database that this node knows.
    pub async fn aborts(&self, scope: &Scope, name: &str) -> Result<Vec<Aborts>> {
        let tenant = match self.mirrored(scope, name) {
            Some(record) => record.id,
            None => self.current_in(scope, name).await?.id,
        };
        self.aborts_of(tenant).await
    }

    pub(super) async fn waits_of(&self, record: &TenantRecord) -> Vec<Waits> {
        let heard = join_all(record.serving().map(|it| self.coordinator.waits_at(it.id))).await;
        let sum = |kind: WaitKind| {
            let counts = heard.iter().flatten().filter(|it| it.kind == kind);
            let sums = counts.map(|it| (it.count, it.micros));
            let (count, micros) = sums.reduce(|sum, it| (sum.0 + it.0, sum.1 + it.1))?;
            Some(Waits { kind: kind.name().to_owned(), count, micros })
        };
        WaitKind::ALL.into_iter().filter_map(sum).collect()
    }

    pub(super) async fn aborts_of(&self, tenant: TenantId) -> Result<Vec<Aborts>> {
        let survey = Survey { network: &**self.cluster.network(), tenant, surveyor: Surveyor::Api };
        let counts = survey.aborts().await.map_err(|it| Error::Unavailable(it.message.clone()))?;
        let describe = |(AbortCount { abort, statement, count }, other_statement)| Aborts {
            cause: abort.cause.name().to_owned(),
            count,
            statement: Some(statement).filter(|it: &String| !it.is_empty()),
            other_statement,
        };
        let gap = counts.is_partial.then(|| Aborts {
            cause: Aborts::NOT_HEARD.to_owned(),
            count: 0,
            statement: None,
            other_statement: None,
        });
        Ok(counts.found.into_iter().map(describe).chain(gap).collect())
    }
}
