//! How a transaction that has inserted a header goes on at the partition of its next rows.
//!
//! While it could be adopted, each reply has an [`Adoption`] for its gateway to keep. If the next statement's rows are
//! elsewhere, the gateway sends that there with the step, which names a new transaction as if it were open already.
//! The rules, ADOPT-1 to ADOPT-5, are in the coordinator's `route/adoption`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rookery_coordinator::Parcel;
use rookery_kv as kv;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::{Moment, NodeId, ServiceId, format};
use rookery_sql::Reliance;
use rookery_transaction::Leader;
use serde::{Deserialize, Serialize};

use crate::Backend;
use crate::advisory::AdvisoryLocks;
use crate::contention::History;
use crate::protocol::{Action, Progress, Reply, Request, Step, StepId};
use crate::step::Open;

#[derive(Clone, Serialize, Deserialize)]
pub struct Adoption {
    node: NodeId,
    anchor: PartitionId,
    first: Version,
    contents: Contents,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Contents {
    parcel: Parcel,
    reliance: Reliance,
    history: Option<History>,
}

/// A transaction, as one of its steps has left it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Version {
    transaction: StepId,
    last_step: StepId,
}

/// It leaves out the tenant's rows.
impl std::fmt::Debug for Adoption {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Adoption").field("anchor", &self.anchor).finish_non_exhaustive()
    }
}

impl Reply {
    /// Call it before looking at the result.
    pub fn take_adoption(&mut self) -> Option<Box<Adoption>> {
        let Ok(Progress::Adoptable(progress, _)) = &mut self.result else { return None };
        let progress = std::mem::replace(&mut **progress, Progress::BatchFull);
        match std::mem::replace(&mut self.result, Ok(progress)) {
            Ok(Progress::Adoptable(_, adoption)) => Some(adoption),
            _ => unreachable!("it was matched above"),
        }
    }
}

impl Open {
    /// ADOPT-1, after a statement that is done.
    pub(crate) fn pack(&mut self) -> Option<Box<Contents>> {
        let parcel = self.kv.pack()?;
        let reliance = self.state.reliance()?;
        let has_no_soft_lock = self.kv.scheduling.as_mut().is_none_or(|it| it.let_drift());
        let history = self.kv.scheduling.as_ref().map(|it| it.history());
        has_no_soft_lock.then(|| Box::new(Contents { parcel, reliance, history }))
    }

    /// ADOPT-2.
    async fn unpack(&mut self, contents: &Contents) -> kv::Result<bool> {
        let Contents { parcel, reliance, history } = contents;
        if !self.kv.begin_adoption(parcel).await? {
            return Ok(false);
        }
        self.kv.name_statement("(the statements before it moved to another partition)");
        for new in &parcel.rows {
            if !self.kv.adopt_key(new).await? {
                return Ok(false);
            }
            new.is_made_up().then(|| self.kv.note_made_up(&new.key));
            self.kv.kv().insert(new.index, &new.key, new.row.to_vec()).await?;
        }
        self.state.adopt(reliance.clone());
        (self.has_run_statement, self.adopted_history) = (true, history.clone().map(Box::new));
        self.kv.end_adoption().await
    }
}

impl Backend {
    /// Adds what the step has packed to its result.
    pub(crate) fn offer(&self, open: &mut Open, step: &Step<'_>, progress: Progress) -> Progress {
        let Some(contents) = open.packed.take() else { return progress };
        let first =
            Version { transaction: step.transaction.unwrap_or(step.id), last_step: step.id };
        let (node, anchor) = (self.network.me(), open.leader.partition());
        let adoption = Adoption { node, anchor, first, contents: *contents };
        Progress::Adoptable(Box::new(progress), Box::new(adoption))
    }

    /// Gives the second transaction once the first has ended (ADOPT-4). Otherwise the step is sent back.
    pub(crate) async fn adopt(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: &Step<'_>,
        adoption: &Adoption,
        began: Moment,
    ) -> Result<Box<Open>, Box<Reply>> {
        let refusal = || Box::new(Reply::elsewhere(adoption.anchor));
        let mut open = self.begin(advisory_locks, step, began).await.map_err(|_| refusal())?;
        let (budget, mut permit) = (open.budget.clone(), open.permit.take());
        let adopting = async {
            let unpacked = {
                let unpack = pin!(open.unpack(&adoption.contents));
                self.supervise(unpack, &budget, permit.as_mut(), None).await
            };
            matches!(unpacked, Ok(Ok(true)))
                && self.end_first(advisory_locks.account, adoption).await
        };
        let is_adopted = self.unless_stopped(step.id, &budget, Duration::ZERO, adopting).await;
        open.permit = permit;
        if matches!(is_adopted, Ok(true)) { Ok(open) } else { Err(refusal()) }
    }

    /// ADOPT-3. If this says no, the first may have ended all the same.
    async fn end_first(&self, account: Account, adoption: &Adoption) -> bool {
        let Adoption { node, anchor, first, .. } = *adoption;
        let action = Action::<()>::GiveUp(first, self.cluster.witness(anchor));
        let request = format::encode(&Request { account, action }).into();
        let answer = self.cluster.call_at(node, anchor, ServiceId::Backend, request).await;
        answer.is_ok_and(|it| format::decode(&it) == Ok(true))
    }

    /// [`Action::GiveUp`].
    pub(crate) async fn give_up(
        &self,
        leader: &Arc<Leader>,
        Version { transaction, last_step }: Version,
        witness: Option<(NodeId, u64)>,
    ) -> bool {
        if leader.confirm_by(witness).await.is_err() {
            return false;
        }
        let is_as_it_was = |open: &Open| {
            open.last_step == last_step
                && Arc::ptr_eq(&open.leader, leader)
                && leader.has_locks(open.kv.owner())
        };
        let Some(open) = self.open_txns.take_if(transaction, is_as_it_was) else { return false };
        self.env.contain(pin!(self.roll_back(open))).await.is_ok()
    }
}
