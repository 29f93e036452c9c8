//! A backup that waits for its place, and telling the operator of that while it does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rookery_layout::TenantId;
use rookery_runtime::Moment;

use crate::series::Name;
use crate::service::Question;
use crate::{Address, Backups, Error, Result};

/// A backup that has begun waits this long for one file to be written. Its snapshot stays open meanwhile.
const OUTAGE_MAX: Duration = Duration::from_secs(15 * 60);
const RETRY_PAUSES: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(5);
/// A shorter wait is not worth telling of.
const STALL_MIN: Duration = Duration::from_secs(5);
const QUESTION_PATIENCE: Duration = Duration::from_secs(1);

/// By file. Each lives as long as its writer waits.
pub(crate) type Stalls = Mutex<BTreeMap<Address, Weak<Stall>>>;

pub(crate) struct Stall {
    since: Moment,
    error: Error,
}

impl Backups {
    /// For a place that has just taken a file, and so is set up as it should be. An operator who names another
    /// place, or a shorter retention to make room, is not kept waiting.
    pub(crate) async fn put_patiently(&self, file: &Address, bytes: Bytes) -> Result<()> {
        let (env, policy) = (self.cluster.env(), &self.archiver.policy);
        let terms =
            policy.terms().filter(|(root, _)| file.to_string().starts_with(&format!("{root}/")));
        let (deadline, mut pause) = (env.now() + OUTAGE_MAX, RETRY_PAUSES.start);
        let (since, mut _stall) = (env.now(), None);
        loop {
            match self.backup_store.put(file, bytes.clone()).await {
                Err(error) if policy.terms() != terms => {
                    return Err(Error::Interrupted(error.to_string()));
                }
                Err(error) if env.now() < deadline => {
                    _stall = Some(self.note_stall(file, Stall { since, error }))
                }
                outcome => return outcome,
            }
            env.sleep(pause).await;
            pause = RETRY_PAUSES.end.min(2 * pause);
        }
    }

    fn note_stall(&self, file: &Address, stall: Stall) -> Arc<Stall> {
        tracing::info!(error = %stall.error, "a backup waits");
        let (stall, mut all) = (Arc::new(stall), self.turns.stalls.lock());
        all.retain(|_, it| it.strong_count() > 0);
        all.insert(file.clone(), Arc::downgrade(&stall));
        stall
    }

    pub(crate) fn stalled_since(&self) -> Option<Moment> {
        self.turns.stalls.lock().values().filter_map(Weak::upgrade).map(|it| it.since).min()
    }

    pub(crate) fn own_stalls(&self) -> Vec<(TenantId, String)> {
        let now = self.cluster.env().now();
        let describe = |(file, stall): (&Address, &Weak<Stall>)| {
            let stall = stall.upgrade().filter(|it| now - it.since >= STALL_MIN)?;
            Some((Name::parse(file.parent()?.name())?.tenant, stall.error.to_string()))
        };
        self.turns.stalls.lock().iter().filter_map(describe).collect()
    }

    /// The tenants whose backups wait for their place, and why, on the nodes that answer.
    pub async fn stalls(&self) -> BTreeMap<TenantId, String> {
        let (env, nodes) = (self.cluster.env(), self.cluster.network().linked());
        let ask = |node| {
            env.timeout(
                QUESTION_PATIENCE,
                self.ask::<Vec<(TenantId, String)>>(node, &Question::Stalls),
            )
        };
        let answers = join_all(Vec::from_iter(nodes.iter().map(|it| ask(it.id)))).await;
        answers.into_iter().flatten().flatten().flatten().collect()
    }
}
