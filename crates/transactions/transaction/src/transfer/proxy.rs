//! A stand-in as its transaction sees it. Each method is the call of the same name (`forwarded`), and does
//! there what the transaction would have done here (`stand_in`).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{
    self as kv, Access, Advice, Direction, IndexId, KeyRange, Pair, Savepoint, SchemaVersion,
    TransactionId,
};
use rookery_multiraft::{RunId, Space, Timestamp, View};
use serde_bytes::ByteBuf;
use tokio::sync::oneshot;

use crate::locks::{CarriedLock, LockRequest, Standing};
use crate::transfer::forwarded::{
    ForwardedAnswer as Answer, ForwardedCall as Call, ForwardedCommit, LockManner,
};
use crate::{GlobalTxnId, Leader, SnapshotStep};

pub(crate) struct StandInProxy {
    /// The one that has handed over.
    leader: Arc<Leader>,
    owner: GlobalTxnId,
}

const UNASKED: &str = "FORWARD-1: this answers another call";

fn owned(keys: &[&[u8]]) -> Vec<ByteBuf> {
    keys.iter().map(|key| key.to_vec().into()).collect()
}

impl StandInProxy {
    pub(super) fn new(leader: Arc<Leader>, owner: GlobalTxnId) -> StandInProxy {
        StandInProxy { leader, owner }
    }

    /// The call is queued at once, and not when the future is first polled.
    fn ask(&self, call: Call) -> impl Future<Output = kv::Result<Answer>> + use<> {
        let reply = self.leader.shared().send(self.owner, call);
        async { reply?.await.unwrap_or(Err(kv::Error::LeaderLost)) }
    }

    fn order(&self, call: Call) -> impl Future<Output = kv::Result<()>> + use<> {
        let answer = self.ask(call);
        async { answer.await.map(drop) }
    }

    fn ask_whether(&self, call: Call) -> impl Future<Output = kv::Result<bool>> + use<> {
        let answer = self.ask(call);
        async { Ok(matches!(answer.await?, Answer::Flag(true))) }
    }

    pub fn post(&self, call: Call) {
        self.leader.shared().post(self.owner, call);
    }

    /// FORWARD-3. It is opened if it was not.
    pub async fn renew(&self) -> kv::Result<()> {
        self.order(Call::Renew).await
    }

    pub async fn reconfirm(&self) -> kv::Result<()> {
        self.order(Call::Reconfirm).await
    }
}

/// Locks.
impl StandInProxy {
    pub async fn intend_to_write(&self) -> kv::Result<()> {
        self.order(Call::IntendToWrite).await
    }

    pub fn lock(
        &self,
        lock: &LockRequest,
        manner: LockManner,
        advice: Advice,
        timeout: Option<Duration>,
    ) -> impl Future<Output = kv::Result<bool>> + use<> {
        let (lock, advice) = (CarriedLock::new(lock), Box::new(advice));
        self.ask_whether(Call::Lock { lock, manner, advice, timeout })
    }

    pub async fn lock_ascending(
        &self,
        index: IndexId,
        keys: &[&[u8]],
        range: &KeyRange,
    ) -> kv::Result<bool> {
        self.ask_whether(Call::LockAscending(index, owned(keys), range.clone())).await
    }

    pub async fn share_locks(&self, former: GlobalTxnId, index: IndexId) -> kv::Result<bool> {
        self.ask_whether(Call::ShareLocks(former, index)).await
    }

    pub async fn holds(&self, lock: &LockRequest) -> kv::Result<bool> {
        self.ask_whether(Call::Holds(CarriedLock::new(lock))).await
    }

    pub async fn downgrade(&self, lock: &LockRequest) -> kv::Result<()> {
        self.order(Call::Downgrade(CarriedLock::new(lock))).await
    }

    pub fn list_writes(
        &self,
        writes: Vec<CarriedLock>,
    ) -> impl Future<Output = kv::Result<bool>> + use<> {
        self.ask_whether(Call::ListWrites(writes))
    }

    pub async fn claims(
        &self,
        index: IndexId,
        range: &KeyRange,
        delay: Duration,
    ) -> kv::Result<Vec<(KeyRange, Access)>> {
        let answer = self.ask(Call::Claims(index, range.clone(), delay)).await?;
        let Answer::Ranges(claims) = answer else { unreachable!("{UNASKED}") };
        Ok(claims)
    }

    pub async fn meanwhile(&self, tables: &[IndexId]) -> kv::Result<kv::Meanwhile> {
        let answer = self.ask(Call::Meanwhile(tables.to_vec())).await?;
        let Answer::Meanwhile(meanwhile) = answer else { unreachable!("{UNASKED}") };
        Ok(meanwhile)
    }

    pub async fn come_first(&self, produced: &[IndexId]) -> kv::Result<bool> {
        self.ask_whether(Call::ComeFirst(produced.to_vec())).await
    }

    pub fn set_standing(&self, index: IndexId, key: &[u8], standing: Standing) {
        self.post(Call::SetStanding(index, key.to_vec().into(), standing));
    }

    pub fn undo_locks(&self, savepoint: Savepoint) {
        self.post(Call::UndoLocks(savepoint));
    }
}

/// Views.
impl StandInProxy {
    /// Stands for the one that it chose last.
    pub fn view(&self) -> kv::Result<Arc<View>> {
        let shared = self.leader.shared();
        shared.forwarder(self.owner).map(|it| it.view.clone()).ok_or_else(|| shared.refusal())
    }

    pub async fn look(&self) -> kv::Result<()> {
        self.order(Call::Look).await
    }

    pub async fn catch_up(&self) -> kv::Result<()> {
        self.order(Call::CatchUp).await
    }

    pub async fn export_view(&self) -> kv::Result<()> {
        self.order(Call::ExportView).await
    }

    /// Also gives the catalog's version in the view that it has noted.
    pub async fn take_snapshot_step(
        &self,
        step: SnapshotStep,
    ) -> kv::Result<(bool, Option<SchemaVersion>)> {
        let answer = self.ask(Call::Snapshot(step)).await?;
        let Answer::Snapshot(agrees, schema) = answer else { unreachable!("{UNASKED}") };
        Ok((agrees, schema))
    }

    pub async fn get(&self, space: Space, key: &[u8]) -> kv::Result<Option<Vec<u8>>> {
        let answer = self.ask(Call::Get(space.into(), key.to_vec().into())).await?;
        let Answer::Row(row) = answer else { unreachable!("{UNASKED}") };
        Ok(row.map(ByteBuf::into_vec))
    }

    /// Also says whether they are all.
    pub async fn scan(
        &self,
        space: Space,
        range: &KeyRange,
        direction: Direction,
        rows_max: usize,
    ) -> kv::Result<(Vec<Pair>, bool)> {
        let answer = self.ask(Call::Scan(space.into(), range.clone(), direction, rows_max)).await?;
        let Answer::Rows(rows, are_all) = answer else { unreachable!("{UNASKED}") };
        Ok((rows.into_iter().map(|(key, row)| (key.into_vec(), row.into_vec())).collect(), are_all))
    }

    pub async fn finds_any(&self, spaces: Vec<Space>, keys: &[&[u8]]) -> kv::Result<bool> {
        let spaces = spaces.into_iter().map(Into::into).collect();
        self.ask_whether(Call::FindsAny(spaces, owned(keys))).await
    }
}

/// Ids.
impl StandInProxy {
    pub async fn id(&self) -> kv::Result<TransactionId> {
        let Answer::Id(id) = self.ask(Call::Id).await? else { unreachable!("{UNASKED}") };
        Ok(id)
    }

    pub async fn unique_ids(&self) -> kv::Result<Range<u64>> {
        let answer = self.ask(Call::UniqueIds).await?;
        let Answer::UniqueIds(ids) = answer else { unreachable!("{UNASKED}") };
        Ok(ids)
    }
}

/// Writes, and their commit.
impl StandInProxy {
    /// Resolves once the entry is applied.
    pub fn stage(&self, run: RunId, entry: Vec<u8>) -> oneshot::Receiver<()> {
        let (sender, applied) = oneshot::channel();
        let staged = self.order(Call::Stage(run, entry.into()));
        self.leader.env.spawn(async move { _ = staged.await.map(|()| sender.send(())) });
        applied
    }

    pub fn unstage(&self, runs: Vec<RunId>) {
        self.post(Call::Unstage(runs));
    }

    pub async fn rejoin(&self) -> kv::Result<()> {
        self.order(Call::Rejoin).await
    }

    pub async fn certify(&self) -> kv::Result<()> {
        self.order(Call::Certify).await
    }

    pub async fn pass_gate(&self) -> kv::Result<()> {
        self.order(Call::PassGate).await
    }

    pub async fn advance_clock(&self, to: Timestamp) -> kv::Result<()> {
        self.order(Call::AdvanceClock(to)).await
    }

    pub async fn commit(&self, commit: Box<ForwardedCommit>) -> kv::Result<()> {
        self.order(Call::Commit(commit)).await
    }
}
