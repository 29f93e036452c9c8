//! Steps as calls of `kv::Transaction`.

use rookery_checker::{Answer, AttemptId, Counter, Key, LISTS, Mark, Row, Status, Step};
use rookery_coordinator::TenantTransaction;
use rookery_kv::{
    self as kv, Access, ColumnId, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees, SequenceId,
    SequenceRule, TransactionId, TransactionStatus, cells,
};
use rookery_runtime::format;
use rookery_value::key::{self, Order};
use rookery_value::{Type, Value};

pub const ROWS: IndexId = IndexId::FIRST_USER;
/// A witness starts with the key of some row, so that it can be placed like an index entry.
pub const WITNESSES: IndexId = IndexId(ROWS.0 + 1);
pub const BIRTH: ColumnId = ColumnId(0);
const SEQUENCE: SequenceRule =
    SequenceRule { start: 1, increment: 1, min: 1, max: i64::MAX, cycle: false };

pub struct Running {
    pub transaction: TenantTransaction,
    pub savepoint: Option<kv::Savepoint>,
}

impl Running {
    pub async fn run(&mut self, step: &Step) -> kv::Result<Answer> {
        let transaction = self.transaction.kv();
        transaction.begin_statement();
        match *step {
            Step::Get { key, lists } => {
                let row = transaction
                    .get(ROWS, &encode_key(key), reading(lists), Sees::EarlierStatements)
                    .await?;
                return Ok(rows(row.map(|row| decode(key, &row, lists))));
            }
            Step::Scan { first, last, backward, limit, lists } => {
                let range = KeyRange { start: encode_key(first), end: Some(encode_key(last + 1)) };
                let direction = if backward { Direction::Backward } else { Direction::Forward };
                let (access, sees) = (reading(lists), Sees::EarlierStatements);
                let scan = Scan { index: ROWS, range, direction, access, sees, limit };
                let found = self.scan(scan, |key, row| decode(decode_key(key), row, lists)).await?;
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
                self.transaction.claim_idempotency_key(&key.to_string()).await?;
            }
            Step::Witness { attempt, rows, row_bytes } => {
                transaction.intend_to_write().await?;
                for row in 0..rows {
                    let key = [attempt.to_be_bytes(), row.to_be_bytes()].concat();
                    let mut witness = cells::single(&encode_key((attempt + row) as Key % 4));
                    cells::push(&mut witness, (ColumnId(1), Some(&vec![7; row_bytes])));
                    transaction.insert(WITNESSES, &key, witness).await?;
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
            let batch = self.transaction.kv().scan(&mut scan).await?;
            if batch.is_empty() {
                break;
            }
            scan.limit = scan.limit.map(|limit| limit - batch.len());
            found.extend(batch.iter().map(|(key, row)| keep(key, row)));
        }
        Ok(found)
    }

    async fn get_to_write(&mut self, key: Key, access: Access) -> kv::Result<Option<Vec<u8>>> {
        self.transaction.kv().intend_to_write().await?;
        self.transaction.kv().get(ROWS, &encode_key(key), access, Sees::Everything).await
    }

    async fn append(&mut self, key: Key, list: usize, mark: Mark) -> kv::Result<Option<Row>> {
        let access = Access::new(ColumnSet::of(BIRTH), ColumnSet::of(column(list)));
        let Some(old) = self.get_to_write(key, access).await? else { return Ok(None) };
        let mut row = decode(key, &old, std::array::from_fn(|other| other == list));
        let items = row.lists[list].get_or_insert_default();
        items.push(mark);
        let mut patch = Vec::new();
        cells::push(&mut patch, (column(list), Some(&format::encode(items))));
        self.transaction.kv().update(ROWS, &encode_key(key), &old, patch).await?;
        Ok(Some(row))
    }

    async fn insert(&mut self, key: Key, birth: Mark) -> kv::Result<Row> {
        let mut row = cells::single(&format::encode(&birth));
        match self.get_to_write(key, Access::EXCLUSIVE).await? {
            Some(old) => row = old,
            None => self.transaction.kv().insert(ROWS, &encode_key(key), row.clone()).await?,
        }
        Ok(decode(key, &row, [false; LISTS]))
    }

    async fn delete(&mut self, key: Key) -> kv::Result<Option<Row>> {
        let Some(old) = self.get_to_write(key, Access::EXCLUSIVE).await? else { return Ok(None) };
        self.transaction.kv().delete(ROWS, &encode_key(key), &old).await?;
        Ok(Some(decode(key, &old, [true; LISTS])))
    }

    async fn count_witnesses(&mut self) -> kv::Result<Vec<(AttemptId, usize)>> {
        let (range, direction, sees) = (KeyRange::ALL, Direction::Forward, Sees::Everything);
        let scan =
            Scan { index: WITNESSES, range, direction, access: Access::EXISTS, sees, limit: None };
        let owner =
            |key: &[u8], _: &[u8]| AttemptId::from_be_bytes(*key.first_chunk().expect("our key"));
        let owners = self.scan(scan, owner).await?;
        Ok(owners.chunk_by(|one, other| one == other).map(|rows| (rows[0], rows.len())).collect())
    }

    async fn draw(&mut self, counter: Counter) -> kv::Result<u64> {
        Ok(match counter {
            Counter::Sequence => {
                let next = self.transaction.kv().sequence_next(SequenceId(1), &SEQUENCE).await?;
                next.expect("the sequence has no end") as u64
            }
            Counter::UniqueId => {
                self.transaction.kv().intend_to_write().await?;
                self.transaction.kv().unique_id()?
            }
            Counter::TransactionId => self.transaction.kv().id().await?.0,
        })
    }

    async fn status_of(&mut self, id: u64) -> kv::Result<Status> {
        let status = self.transaction.kv().status_of(TransactionId(id)).await?;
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

pub fn column(list: usize) -> ColumnId {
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

/// As SQL would encode an integer, so that it can name a family.
pub fn encode_key(key: Key) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::encode(&Value::Int(key.into()), Order::ASCENDING, &mut bytes);
    bytes
}

fn decode_key(mut bytes: &[u8]) -> Key {
    let Ok(Value::Int(key)) = key::decode(&mut bytes, Type::Int4, Order::ASCENDING) else {
        panic!("a row has a key that no client gave it");
    };
    key as Key
}
