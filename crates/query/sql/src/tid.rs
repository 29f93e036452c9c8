//! A `ctid` as PostgreSQL writes one, for a client that fetches rows FOR UPDATE and then writes each by it, as postgres_fdw does.
//!
//! A row's `ctid` is its key, which does not fit a page and an offset. So the transaction keeps the keys, and gives out their
//! numbers. Those begin at a random one, so that another transaction's is refused and not taken for some other row.
//!
//! TID-1. As in PostgreSQL, a number stands for one version of a row. It finds nothing once its key has been written.

use rookery_value::{Error, Result, Value};
use rustc_hash::FxHashMap;

use crate::Context;
use crate::catalog::{Oid, Table};
use crate::expr::Effect;

/// An offset is never zero.
const OFFSETS_PER_PAGE: u64 = u16::MAX as u64;
/// The numbers begin between this and twice as much, so a page fits 32 bits.
const FIRST_MIN: u64 = 1 << 46;

/// The root of its table's tree, and its key.
type Row = (Oid, Vec<u8>);

#[derive(Default)]
pub struct Tids {
    first: u64,
    given: Vec<Row>,
    /// TID-1. The place in `given` of each row's present version.
    present: FxHashMap<Row, usize>,
    /// The places of those that have been written, in that order.
    retired: Vec<usize>,
}

impl Tids {
    pub fn is_empty(&self) -> bool {
        self.given.is_empty()
    }

    /// For [`Tids::roll_back`].
    pub fn writes(&self) -> usize {
        self.retired.len()
    }

    pub fn roll_back(&mut self, writes: usize) {
        for place in self.retired.split_off(writes.min(self.writes())).into_iter().rev() {
            self.present.insert(self.given[place].clone(), place);
        }
    }

    fn place_of(&self, tid: &str) -> Option<usize> {
        let (page, offset) = parse(tid)?;
        let number = u64::from(page) * OFFSETS_PER_PAGE + u64::from(offset.checked_sub(1)?);
        Some(number.checked_sub(self.first)? as usize).filter(|&it| it < self.given.len())
    }
}

impl Context<'_> {
    /// TID-1. For a row that is inserted, updated or deleted.
    #[inline]
    pub(crate) fn retire_tid(&mut self, table: &Table, key: &[u8]) {
        if !self.state.tids.present.is_empty() {
            let row = (self.catalog().root_of(table.oid), key.to_vec());
            let Tids { present, retired, .. } = &mut self.state.tids;
            retired.extend(present.remove(&row));
        }
    }
}

fn parse(tid: &str) -> Option<(u32, u16)> {
    let (page, offset) = tid.trim().strip_prefix('(')?.strip_suffix(')')?.split_once(',')?;
    Some((page.trim().parse().ok()?, offset.trim().parse().ok()?))
}

/// For what was taken for bytes in a statement that uses a `ctid`, with which it may be compared by any detour.
pub(crate) fn refuse_tid(bytes: &[u8]) -> Result<()> {
    match str::from_utf8(bytes).ok().and_then(parse) {
        Some(_) => Err(Error::unsupported("comparing ctid with anything but bytea")),
        None => Ok(()),
    }
}

pub fn functions() -> Vec<Effect> {
    vec![
        Effect::action("_pg_tid(oid, bytea) -> text", |a, c| {
            Box::pin(async { Ok(give_out(a, c)) })
        }),
        Effect::lookup("_pg_key_of_tid(text) -> bytea", |a, c| key_of(&a[0], c)),
        Effect::lookup("_pg_unless_tid(bytea) -> bytea", |a, _| {
            refuse_tid(bytes_of(&a[0])).map(|()| a[0].clone())
        }),
    ]
}

fn bytes_of(value: &Value) -> &[u8] {
    if let Value::Bytea(bytes) = value { bytes } else { &[] }
}

fn give_out(arguments: &[Value], context: &mut Context<'_>) -> Value {
    if context.state.tids.given.is_empty() {
        let mut random = [0; 8];
        context.functions().fill_random(&mut random);
        context.state.tids.first = FIRST_MIN + u64::from_be_bytes(random) % FIRST_MIN;
    }
    let table = context.catalog().root_of(Oid(arguments[0].as_int().unwrap_or_default() as u32));
    let row = (table, bytes_of(&arguments[1]).to_vec());
    let Tids { first, given, present, .. } = &mut context.state.tids;
    let place = *present.entry(row.clone()).or_insert(given.len());
    given.extend((place == given.len()).then_some(row));
    let number = *first + place as u64;
    format!("({},{})", number / OFFSETS_PER_PAGE, number % OFFSETS_PER_PAGE + 1).into()
}

fn key_of(tid: &Value, context: &Context<'_>) -> Result<Value> {
    let tids = &context.state.tids;
    let place = tid.as_str().and_then(|it| tids.place_of(it)).ok_or_else(|| {
        Error::unsupported("a ctid that this transaction has not selected FOR UPDATE")
    })?;
    let row = &tids.given[place];
    Ok(if tids.present.get(row) == Some(&place) { row.1.clone().into() } else { Value::Null })
}
