//! Positions in a change stream.

use rookery_value::{Error, Lsn, Result, Settings, SqlState, Type, Value, text};

use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    super::comparison::register_for(r, "pg_lsn");
    r.function("-(pg_lsn, pg_lsn) -> numeric", |_, values, _| distance(values));
    r.function("pg_wal_lsn_diff(pg_lsn, pg_lsn) -> numeric", |_, values, _| distance(values));
    r.function("+(pg_lsn, numeric) -> pg_lsn", |_, values, _| moved(&values[0], &values[1], 1));
    r.function("+(numeric, pg_lsn) -> pg_lsn", |_, values, _| moved(&values[1], &values[0], 1));
    r.function("-(pg_lsn, numeric) -> pg_lsn", |_, values, _| moved(&values[0], &values[1], -1));
}

fn moved(position: &Value, bytes: &Value, sign: i128) -> Result<Value> {
    let mut digits = Vec::new();
    text::write(bytes, Type::Numeric, &Settings::default(), &mut digits);
    let digits = String::from_utf8_lossy(&digits);
    let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
    if fraction.bytes().any(|it| it != b'0') {
        return Err(Error::unsupported("moving a pg_lsn by a fraction of a byte"));
    }
    let start = i128::from(Lsn::of(position).0);
    let end = whole
        .parse::<i128>()
        .ok()
        .and_then(|it| it.checked_mul(sign)?.checked_add(start)?.try_into().ok());
    end.map(|it| Lsn(it).into())
        .ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, "pg_lsn out of range"))
}

fn distance(values: &[Value]) -> Result<Value> {
    let [end, start] = [0, 1].map(|at| i128::from(Lsn::of(&values[at]).0));
    text::parse(&(end - start).to_string(), Type::Numeric, &Settings::default())
}
