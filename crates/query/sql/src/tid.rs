//! A `ctid` as PostgreSQL writes one, for a client that fetches rows FOR UPDATE and then writes each by it, as postgres_fdw does.
//!
//! A row's `ctid` is its key, which does not fit a page and an offset. So the transaction keeps the keys, and gives out their
//! numbers. Those begin at a random one, so that another transaction's is refused and not taken for some other row.

use rookery_value::{Error, Result, Value};

use crate::Context;
use crate::expr::Effect;

/// An offset is never zero.
const OFFSETS_PER_PAGE: u64 = u16::MAX as u64;
/// The numbers begin between this and twice as much, so a page fits 32 bits.
const FIRST_MIN: u64 = 1 << 46;

#[derive(Default)]
pub struct Tids {
    first: u64,
    keys: Vec<Value>,
}

impl Tids {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    fn key_of(&self, tid: &str) -> Option<&Value> {
        let (page, offset) = tid.strip_prefix('(')?.strip_suffix(')')?.split_once(',')?;
        let (page, offset) =
            (page.parse::<u32>().ok()?, offset.parse::<u16>().ok()?.checked_sub(1)?);
        let number = u64::from(page) * OFFSETS_PER_PAGE + u64::from(offset);
        self.keys.get(number.checked_sub(self.first)? as usize)
    }
}

pub fn functions() -> Vec<Effect> {
    vec![
        Effect::action("_pg_tid(bytea) -> text", |a, c| Box::pin(async { Ok(give_out(&a[0], c)) })),
        Effect::lookup("_pg_key_of_tid(text) -> bytea", |a, c| key_of(&a[0], c)),
    ]
}

fn give_out(key: &Value, context: &mut Context<'_>) -> Value {
    if context.state.tids.is_empty() {
        let mut random = [0; 8];
        context.functions().fill_random(&mut random);
        context.state.tids.first = FIRST_MIN + u64::from_be_bytes(random) % FIRST_MIN;
    }
    let Tids { first, keys } = &mut context.state.tids;
    let number = *first + keys.len() as u64;
    keys.push(key.clone());
    format!("({},{})", number / OFFSETS_PER_PAGE, number % OFFSETS_PER_PAGE + 1).into()
}

fn key_of(tid: &Value, context: &Context<'_>) -> Result<Value> {
    let key = tid.as_str().and_then(|it| context.state.tids.key_of(it));
    key.cloned().ok_or_else(|| {
        Error::unsupported("a ctid that this transaction has not selected FOR UPDATE")
    })
}
