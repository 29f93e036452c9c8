//! A small backend: it holds open transactions at a leader, and runs steps on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rookery_cluster::LeaderService;
use rookery_history::{Answer, AttemptId, Counter, Key, LISTS, Mark, Row, Status, Step};
use rookery_kv::{
    self as kv, Access, ColumnId, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees, SequenceId,
    SequenceRule, Transaction, TransactionId, TransactionStatus, cells,
};
use rookery_layout::{Account, Quota, TenantId};
use rookery_runtime::{Caller, NodeId, SharedEnv, format};
use rookery_transaction::{Leader, LocalTransaction, Receipt, Resolution, Ticket};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

/// Ends a transaction whose rollback overtook its first step.
const IDLE_MAX: Duration = Duration::from_secs(20);

const ROWS: IndexId = IndexId::FIRST_USER;
const WITNESSES: IndexId = IndexId(ROWS.0 + 1);
const BIRTH: ColumnId = ColumnId(0);
const QUOTA: Quota = Quota { size_bytes: 1 << 40, tps: 100_000 };
const SEQUENCE: SequenceRule =
    SequenceRule { start: 1, increment: 1, min: 1, max: i64::MAX, cycle: false };

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// `opens` comes with the first order of a transaction, and says whether it is read-only.
    Order {
        handle: u64,
        opens: Option<bool>,
        order: Order,
    },
    RollBack {
        handle: u64,
    },
    Resolve(Ticket),
    Voters,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub step: Option<Step>,
    pub commit: Option<Ticket>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Answer(Answer),
    Aborted,
    Expired,
    Voters(Vec<NodeId>),
}

/// A transaction's task, which stops wherever it is when this is dropped.
struct Open {
    mailbox: mpsc::UnboundedSender<(Order, oneshot::Sender<kv::Result<Answer>>)>,
    _keep: oneshot::Sender<()>,
}

pub struct KvService {
    env: SharedEnv,
    open: Arc<Mutex<BTreeMap<u64, Open>>>,
}

#[async_trait]
impl LeaderService for KvService {
    async fn answer(&self, leader: Arc<Leader>, caller: Caller, request: Bytes) -> Bytes {
        let reply: kv::Result<Reply> = match format::decode(&request).expect("a session encoded it")
        {
            Request::Order { handle, opens, order } => {
                let opened = opens.map(|read_only| self.open(handle, read_only, leader, caller));
                match opened.transpose() {
                    Ok(_) => self.pass_on(handle, order).await.map(Reply::Answer),
                    Err(error) => Err(error),
                }
            }
            Request::RollBack { handle } => {
                self.open.lock().remove(&handle);
                Ok(Reply::Aborted)
            }
            Request::Resolve(ticket) => leader.resolve(ticket).await.map(|found| match found {
                Resolution::Committed(note) => {
                    Reply::Answer(format::decode(&note).expect("our note"))
                }
                Resolution::Aborted => Reply::Aborted,
                Resolution::Expired => Reply::Expired,
            }),
            Request::Voters => Ok(Reply::Voters(leader.voters())),
        };
        format::encode(&reply).into()
    }
}

impl KvService {
    pub fn new(env: SharedEnv) -> KvService {
        KvService { env, open: Arc::default() }
    }

    fn open(
        &self,
        handle: u64,
        read_only: bool,
        leader: Arc<Leader>,
        caller: Caller,
    ) -> kv::Result<()> {
        let tenant = TenantId(leader.partition().0);
        let account = Account { tenant, quota: QUOTA };
        let mut transaction = leader.begin(Some(account))?;
        if read_only {
            transaction.declare_read_only();
        }
        let ((mailbox, mut orders), (keep, dropped)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        self.open.lock().insert(handle, Open { mailbox, _keep: keep });
        let (env, open) = (self.env.clone(), self.open.clone());
        let serve = async move {
            let mut running = Some(Running { transaction, savepoint: None });
            while running.is_some()
                && let Ok(Some((order, reply))) = env.timeout(IDLE_MAX, orders.recv()).await
            {
                drop(reply.send(obey(&mut running, order).await));
            }
        };
        self.env.spawn(async move {
            tokio::select! {
                biased;
                () = serve => {}
                _ = dropped => {}
                () = caller.link.broken() => {}
                () = leader.deposed() => {}
            }
            open.lock().remove(&handle);
        });
        Ok(())
    }

    async fn pass_on(&self, handle: u64, order: Order) -> kv::Result<Answer> {
        let cut_short =
            if order.commit.is_some() { kv::Error::OutcomeUnknown } else { kv::Error::LeaderLost };
        let (reply, replied) = oneshot::channel();
        let mailbox = self.open.lock().get(&handle).map(|open| open.mailbox.clone());
        mailbox.and_then(|it| it.send((order, reply)).ok()).ok_or(kv::Error::LeaderLost)?;
        replied.await.unwrap_or(Err(cut_short))
    }
}

/// Leaves the transaction in `slot` if it can go on.
async fn obey(slot: &mut Option<Running>, order: Order) -> kv::Result<Answer> {
    let mut running = slot.take().expect("only a running transaction takes orders");
    let answer = match &order.step {
        Some(step) => running.run(step).await,
        None => Ok(Answer::Done),
    };
    if answer == Err(kv::Error::AlreadyCommitted) {
        running.transaction.confirm().await?;
    }
    let answer = answer?;
    if let Some(ticket) = order.commit {
        running.transaction.commit(Some(Receipt { ticket, note: format::encode(&answer) })).await?;
    } else {
        running.transaction.confirm().await?;
        *slot = Some(running);
    }
    Ok(answer)
}

struct Running {
    transaction: LocalTransaction,
    savepoint: Option<kv::Savepoint>,
}

impl Running {
    async fn run(&mut self, step: &Step) -> kv::Result<Answer> {
        let transaction = &mut self.transaction;
        transaction.begin_statement();
        match *step {
            Step::Get { key, lists } => {
                let row =
                    transaction.get(ROWS, &[key], reading(lists), Sees::EarlierStatements).await?;
                return Ok(rows(row.map(|row| decode(key, &row, lists))));
            }
            Step::Scan { first, last, backward, limit, lists } => {
                let range = KeyRange { start: vec![first], end: Some(vec![last + 1]) };
                let direction = if backward { Direction::Backward } else { Direction::Forward };
                let (access, sees) = (reading(lists), Sees::EarlierStatements);
                let scan = Scan { index: ROWS, range, direction, access, sees, limit };
                let found = self.scan(scan, |key, row| decode(key[0], row, lists)).await?;
                return Ok(Answer::Rows(found));
            }
            Step::Append { key, list, mark } => {
                return self.append(key, list, mark).await.map(rows);
            }
            Step::Insert { key, birth } => {
                return self.insert(key, birth).await.map(Some).map(rows);
            }
            Step::Delete { key } => return self.delete(key).await.map(rows),
            Step::CountWitnesses => return self.count_witnesses().await.map(Answer::Witnesses),
            Step::Draw(counter) => return self.draw(counter).await.map(Answer::Number),
            Step::AskStatus { id, .. } => return self.status_of(id).await.map(Answer::Status),
            Step::Savepoint => self.savepoint = Some(transaction.savepoint()),
            Step::RollBack => {
                transaction.rollback_to(self.savepoint.expect("a savepoint came first"))
            }
            Step::ClaimIdempotencyKey(key) => {
                transaction.claim_idempotency_key(&key.to_string()).await?
            }
            Step::Witness { attempt, rows, row_bytes } => {
                transaction.intend_to_write().await?;
                for row in 0..rows {
                    let key = [attempt.to_be_bytes(), row.to_be_bytes()].concat();
                    transaction.insert(WITNESSES, &key, cells::single(&vec![7; row_bytes])).await?;
                }
            }
        }
        Ok(Answer::Done)
    }

    async fn scan<T>(
        &mut self,
        mut scan: Scan,
        keep: impl Fn(&[u8], &[u8]) -> T,
    ) -> kv::Result<Vec<T>> {
        let mut found = Vec::new();
        while scan.limit != Some(0) {
            let batch = self.transaction.scan(&mut scan).await?;
            if batch.is_empty() {
                break;
            }
            scan.limit = scan.limit.map(|limit| limit - batch.len());
            found.extend(batch.iter().map(|(key, row)| keep(key, row)));
        }
        Ok(found)
    }

    async fn get_to_write(&mut self, key: Key, access: Access) -> kv::Result<Option<Vec<u8>>> {
        self.transaction.intend_to_write().await?;
        self.transaction.get(ROWS, &[key], access, Sees::Everything).await
    }

    async fn append(&mut self, key: Key, list: usize, mark: Mark) -> kv::Result<Option<Row>> {
        let access = Access::new(ColumnSet::of(BIRTH), ColumnSet::of(column(list)));
        let Some(old) = self.get_to_write(key, access).await? else { return Ok(None) };
        let mut row = decode(key, &old, std::array::from_fn(|other| other == list));
        let items = row.lists[list].get_or_insert_default();
        items.push(mark);
        let mut patch = Vec::new();
        cells::push(&mut patch, (column(list), Some(&format::encode(items))));
        self.transaction.update(ROWS, &[key], &old, patch).await?;
        Ok(Some(row))
    }

    async fn insert(&mut self, key: Key, birth: Mark) -> kv::Result<Row> {
        let mut row = cells::single(&format::encode(&birth));
        match self.get_to_write(key, Access::EXCLUSIVE).await? {
            Some(old) => row = old,
            None => self.transaction.insert(ROWS, &[key], row.clone()).await?,
        }
        Ok(decode(key, &row, [false; LISTS]))
    }

    async fn delete(&mut self, key: Key) -> kv::Result<Option<Row>> {
        let Some(old) = self.get_to_write(key, Access::EXCLUSIVE).await? else { return Ok(None) };
        self.transaction.delete(ROWS, &[key], &old).await?;
        Ok(Some(decode(key, &old, [true; LISTS])))
    }

    async fn count_witnesses(&mut self) -> kv::Result<Vec<(AttemptId, usize)>> {
        let (range, direction, sees) = (KeyRange::ALL, Direction::Forward, Sees::Everything);
        let scan =
            Scan { index: WITNESSES, range, direction, access: Access::EXISTS, sees, limit: None };
        let owner =
            |key: &[u8], _: &[u8]| AttemptId::from_be_bytes(*key.first_chunk().expect("our key"));
        let owners = self.scan(scan, owner).await?;
        assert_eq!(self.transaction.size(WITNESSES).rows, owners.len() as i64, "the count of rows");
        Ok(owners.chunk_by(|one, other| one == other).map(|rows| (rows[0], rows.len())).collect())
    }

    async fn draw(&mut self, counter: Counter) -> kv::Result<u64> {
        Ok(match counter {
            Counter::Sequence => {
                let next = self.transaction.sequence_next(SequenceId(1), &SEQUENCE).await?;
                next.expect("the sequence has no end") as u64
            }
            Counter::UniqueId => self.transaction.unique_id()?,
            Counter::TransactionId => self.transaction.id().await?.0,
        })
    }

    async fn status_of(&mut self, id: u64) -> kv::Result<Status> {
        let status = self.transaction.status_of(TransactionId(id)).await?;
        self.transaction.confirm().await?;
        Ok(match status {
            TransactionStatus::InProgress => Status::InProgress,
            TransactionStatus::Committed => Status::Committed,
            TransactionStatus::Aborted => Status::Aborted,
            TransactionStatus::Expired => Status::Expired,
            TransactionStatus::InTheFuture => panic!("id {id} was given out, and is in the future"),
        })
    }
}

fn column(list: usize) -> ColumnId {
    ColumnId(1 + list as u16)
}

fn reading(lists: [bool; LISTS]) -> Access {
    Access::read((0..LISTS).filter(|&list| lists[list]).map(column).chain([BIRTH]).collect())
}

fn rows(row: Option<Row>) -> Answer {
    Answer::Rows(Vec::from_iter(row))
}

/// A list that was never appended to has no cell.
fn decode(key: Key, row: &[u8], lists: [bool; LISTS]) -> Row {
    let cell =
        |wanted| cells::iter(row).find(|&(column, _)| column == wanted).and_then(|cell| cell.1);
    let list =
        |list| cell(column(list)).map_or(Vec::new(), |it| format::decode(it).expect("our list"));
    let birth =
        cell(BIRTH).and_then(|it| format::decode(it).ok()).expect("a patch outlived its row");
    Row { key, birth, lists: std::array::from_fn(|at| lists[at].then(|| list(at))) }
}
