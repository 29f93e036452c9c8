//! A bank as an ORM would make it: surrogate ids, a chain of foreign keys, and an index on each.
//!
//! Every row that is loaded is a function of its id, so that a tenant of any size can be checked
//! row by row without being remembered.
//!
//! A tenant that no one disk holds must be loaded split, and only rows that are placed by their keys
//! load in bulk. So each row's parent is one whose id hashes to the same partition. The families are
//! then together already under [`Schema::loading_layout`], and the first order replaces that by [`Schema::layout`].

use std::io::Write;
use std::ops::Range;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_layout::{FamilyMap, Rule, Slot};
use rookery_value::key;
use serde_json::{Value, json};

pub const OPENING_BALANCE: i64 = 1000;
/// For each partition that is loaded.
pub const BRANCHES: i64 = 256;
/// Among this many ids for each partition, all but surely one hashes to any given partition.
const CANDIDATES_PER_PARTITION: i64 = 32;
const ACCOUNTS_PER_CUSTOMER: i64 = 2;
/// What a row and its index entries take besides its note.
const ROW_OVERHEAD_BYTES: u64 = 55;
/// A row's parent is any of this many that were made at about the same time.
const CONTEMPORARIES: i64 = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Customer,
    Account,
    Entry,
}

#[derive(Clone, Copy)]
pub struct Schema {
    customers: i64,
    entries_per_account: i64,
    note_bytes: usize,
    branches: i64,
    /// Where each id is loaded.
    places: &'static FamilyMap,
}

impl Table {
    /// Parents first.
    pub const ALL: [Table; 3] = [Table::Customer, Table::Account, Table::Entry];

    pub fn name(self) -> &'static str {
        ["customer", "account", "entry"][self as usize]
    }

    pub fn parent_column(self) -> &'static str {
        ["branch_id", "customer_id", "account_id"][self as usize]
    }
}

impl Schema {
    pub fn of_size(
        bytes: u64,
        note_bytes: usize,
        entries_per_account: i64,
        partitions: u8,
    ) -> Schema {
        let rows = (bytes / (note_bytes as u64 + ROW_OVERHEAD_BYTES)) as i64;
        let customers = rows / (1 + ACCOUNTS_PER_CUSTOMER * (1 + entries_per_account));
        let customers = (customers / BRANCHES).max(1) * BRANCHES;
        let branches = BRANCHES * (1 + CANDIDATES_PER_PARTITION * i64::from(partitions - 1));
        let rule = Rule::Buckets((0..partitions).map(Slot).collect());
        let places = Box::leak(Box::new(FamilyMap { table: Default::default(), rule }));
        Schema { customers, entries_per_account, note_bytes, branches, places }
    }

    pub fn loading_layout() -> Value {
        let by_id = json!({ "by": { "columns": ["id"] } });
        json!({ "tables": { "branch": by_id, "customer": by_id, "account": by_id, "entry": by_id } })
    }

    /// In a tenant that is loaded split, most have no customers.
    pub fn branches(self) -> i64 {
        self.branches
    }

    /// A branch is a family, and all that descends from it goes with it.
    pub fn layout() -> Value {
        json!({ "tables": {
            "branch": { "by": { "columns": ["id"] } },
            "customer": { "with_parent": "branch" },
            "account": { "with_parent": "customer" },
            "entry": { "with_parent": "account" },
        } })
    }

    /// Those that are loaded, whose ids count from zero.
    pub fn rows(self, table: Table) -> i64 {
        let accounts = self.customers * ACCOUNTS_PER_CUSTOMER;
        [self.customers, accounts, accounts * self.entries_per_account][table as usize]
    }

    /// An id of the same branch as `id`, from `near` on, in a table of so many `rows`. Ids share a branch
    /// if they are equal modulo [`BRANCHES`], and are loaded into one partition.
    pub fn relative(self, id: i64, near: i64, rows: i64) -> i64 {
        let mut bytes = Vec::new();
        let mut place = |id| {
            bytes.clear();
            key::encode(&rookery_value::Value::Int(id), key::Order::ASCENDING, &mut bytes);
            self.places.slot(&bytes)
        };
        let (own, first) = (place(id), near / BRANCHES * BRANCHES + id % BRANCHES);
        let mut candidates = (0..rows / BRANCHES).map(|step| (first + step * BRANCHES) % rows);
        candidates.find(|&it| place(it) == own).unwrap_or(first)
    }

    pub fn parent(self, table: Table, id: i64) -> i64 {
        let parents = match table {
            Table::Customer => return self.relative(id, 0, self.branches),
            Table::Account => self.rows(Table::Customer),
            Table::Entry => self.rows(Table::Account),
        };
        let due = id / (self.rows(table) / parents);
        let earlier = SmallRng::seed_from_u64(id as u64).random_range(0..CONTEMPORARIES);
        self.relative(id, (due - earlier).rem_euclid(parents), parents)
    }

    /// The third column, as it is loaded.
    pub fn number(table: Table, id: i64) -> i64 {
        [id, OPENING_BALANCE, -1][table as usize]
    }

    /// Half of it is chance, and the rest repeats that, so it compresses about as text does.
    pub fn append_note(self, table: Table, id: i64, text: &mut Vec<u8>) {
        let (start, half) = (text.len(), self.note_bytes / 2);
        text.resize(start + half, 0);
        SmallRng::seed_from_u64((id as u64) << 2 | table as u64).fill(&mut text[start..]);
        text[start..].iter_mut().for_each(|byte| *byte = b'a' + *byte % 26);
        text.extend_from_within(start..);
    }

    /// Cuts some ids into ranges whose rows take about `bytes`.
    pub fn slices(self, ids: Range<i64>, bytes: usize) -> impl Iterator<Item = Range<i64>> {
        let rows = bytes / self.line_bytes() + 1;
        ids.clone().step_by(rows).map(move |first| first..ids.end.min(first + rows as i64))
    }

    fn line_bytes(self) -> usize {
        self.note_bytes + 32
    }

    pub fn lines(self, table: Table, ids: Range<i64>) -> Bytes {
        let mut text = Vec::with_capacity((ids.end - ids.start) as usize * self.line_bytes());
        for id in ids {
            let (parent, number) = (self.parent(table, id), Schema::number(table, id));
            write!(text, "{id}\t{parent}\t{number}\t").expect("memory takes it");
            self.append_note(table, id, &mut text);
            text.push(b'\n');
        }
        text.into()
    }
}
