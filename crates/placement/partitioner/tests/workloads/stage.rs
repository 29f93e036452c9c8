//! A stand-in for an application: tables of integers, and the touches that SQL would make on them.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rookery_kv::{ColumnId, IndexId, IndexSize, KeyRange, cells};
use rookery_layout::{PartitionId, Scheme};
use rookery_partitioner::schema::{Column, Index, Link, Schema, Table};
use rookery_partitioner::trace::{Act, Lens, Recording, Trace};
use rookery_partitioner::{Answer, Cut, Goal, Request};
use rookery_value::key::{self, Order};
use rookery_value::{Type, Value, cell};

pub struct Stage {
    pub dice: StdRng,
    schema: Schema,
    lens: Lens,
    recording: Recording,
    chunk: Vec<u8>,
    clock_ms: i64,
}

pub fn key(values: &[i64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    values.iter().for_each(|&it| key::encode(&Value::Int(it), Order::ASCENDING, &mut bytes));
    bytes
}

pub fn row(values: &[i64]) -> Vec<u8> {
    let mut row = Vec::new();
    for (&value, id) in values.iter().zip(1..) {
        let mut bytes = Vec::new();
        cell::encode(&Value::Int(value), &mut bytes);
        cells::push(&mut row, (ColumnId(id), Some(&bytes)));
    }
    row
}

pub fn cut(request: &Request) -> Cut {
    let Answer::Cut(cut) = rookery_partitioner::answer(request) else { panic!("it wants rows") };
    *cut
}

impl Stage {
    pub fn new() -> Stage {
        let (schema, lens, recording, chunk) = Default::default();
        Stage { dice: StdRng::seed_from_u64(7), schema, lens, recording, chunk, clock_ms: 0 }
    }

    /// The first `keyed` columns are its primary key.
    pub fn table(&mut self, name: &str, columns: &str, keyed: usize, rows: i64) -> usize {
        let columns = columns.split(' ').zip(1..);
        let columns = columns.map(|(name, id)| Column {
            id: ColumnId(id),
            name: name.to_owned(),
            ty: Type::Int8,
            is_serial: false,
        });
        let number = self.schema.tables.len();
        let index = Index {
            id: IndexId(IndexId::FIRST_USER.0 + number as u32),
            parts: (0..keyed).map(|column| (column, Order::ASCENDING)).collect(),
            size: IndexSize { rows, bytes: 100 * rows },
        };
        let (name, columns) = (name.to_owned(), columns.collect());
        self.schema.tables.push(Table { name, columns, indexes: vec![index], links: Vec::new() });
        self.lens = Lens::new(&self.schema);
        number
    }

    pub fn link(&mut self, child: usize, columns: &[usize], parent: usize) {
        self.schema.tables[child].links.push(Link { columns: columns.to_vec(), parent });
    }

    /// A secondary index on one column.
    pub fn add_index(&mut self, table: usize, column: usize, order: Order) -> IndexId {
        let id = IndexId(self.index(table).0 + 1000);
        let size = self.schema.tables[table].rows().size;
        self.schema.tables[table].indexes.push(Index { id, parts: vec![(column, order)], size });
        self.lens = Lens::new(&self.schema);
        id
    }

    pub fn search(&mut self, index: IndexId, value: i64, order: Order) {
        let mut prefix = Vec::new();
        key::encode(&Value::Int(value), order, &mut prefix);
        self.recording.scan(&self.lens, index, &KeyRange::prefixed(&prefix));
    }

    pub fn index(&self, table: usize) -> IndexId {
        self.schema.tables[table].rows().id
    }

    pub fn read(&mut self, table: usize, values: &[i64]) {
        self.touch(Act::Read, table, values);
    }

    pub fn update(&mut self, table: usize, values: &[i64]) {
        self.touch(Act::Update, table, values);
    }

    pub fn insert(&mut self, table: usize, values: &[i64]) {
        if !self.schema.tables[table].rows().parts.is_empty() {
            self.touch(Act::Miss, table, values);
        }
        self.touch(Act::Insert, table, values);
    }

    pub fn scan(&mut self, table: usize, prefix: &[i64]) {
        let index = self.index(table);
        self.recording.scan(&self.lens, index, &KeyRange::prefixed(&key(prefix)));
    }

    pub fn commit(&mut self) {
        self.clock_ms += 1;
        std::mem::take(&mut self.recording).append_to(&mut self.chunk, self.clock_ms, 1);
    }

    pub fn forget_trace(&mut self) {
        self.chunk.clear();
    }

    pub fn request(&self, partitions: usize) -> Request {
        let trace = Trace { chunks: vec![self.chunk.clone().into()], ..Trace::default() };
        let (schema, present) = (self.schema.clone(), Scheme::hashed(vec![PartitionId(9)]));
        Request {
            schema,
            traces: vec![trace],
            rows: Vec::new(),
            may_want: false,
            present,
            goal: Goal::Partitions(partitions),
            with_metis: true,
            summary: Default::default(),
        }
    }

    pub fn cut(&self, partitions: usize) -> Cut {
        let cut = cut(&self.request(partitions));
        println!("{:#?}", cut.explanation);
        cut
    }

    fn touch(&mut self, act: Act, table: usize, values: &[i64]) {
        let index = self.schema.tables[table].rows();
        let key = match index.parts.len() {
            0 => self.clock_ms.to_be_bytes().to_vec(),
            keyed => key(&values[..keyed]),
        };
        let row = if act == Act::Miss { Vec::new() } else { row(values) };
        self.recording.touch(&self.lens, act, index.id, &key, &row);
    }
}
