//! Tables whose every state obeys laws, so that any one transaction can be judged by what it saw.
//!
//! - Transfers keep the sum of the *accounts*, and a CHECK keeps each above zero.
//! - Each *bird* keeps its ring while its primary key changes, so a search by ring finds just one.
//! - *Nests* have unique names and *eggs* lie in nests, whatever clients try.
//! - The *edition* says what the schema changes have put in the *stamps* table's new column.
//!
//! A transaction is judged statement by statement, so it makes no difference how it ends.

use super::errors::{Error, Intent};
use super::flocks;
use super::session::{Session, Table};

const ACCOUNTS: i64 = 24;
const OPENING_BALANCE: i64 = 100;
const BIRDS: i64 = 8;
const PERCHES: i64 = 40;
const NESTS: i64 = 10;
const EGGS: i64 = 20;

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_accounts, chaos_birds, chaos_eggs, chaos_nests, chaos_edition, \
     chaos_stamps",
    "CREATE TABLE chaos_accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0))",
    "CREATE TABLE chaos_birds (perch bigint PRIMARY KEY, ring bigint NOT NULL UNIQUE)",
    "CREATE TABLE chaos_nests (id bigint PRIMARY KEY, name bigint NOT NULL UNIQUE)",
    "CREATE TABLE chaos_eggs (
        id bigint PRIMARY KEY,
        nest bigint NOT NULL REFERENCES chaos_nests ON UPDATE CASCADE,
        foster bigint REFERENCES chaos_nests ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED)",
    "CREATE INDEX ON chaos_eggs (nest)",
    "CREATE TABLE chaos_edition AS SELECT 0::bigint AS number",
    "CREATE TABLE chaos_stamps AS SELECT n, 0::bigint AS stamp FROM generate_series(1, 5) AS n",
];

/// Statements, each with its arguments.
pub const POPULATION: &[(&str, &[i64])] = &[
    (
        "INSERT INTO chaos_accounts SELECT n, $2 FROM generate_series(0, $1 - 1) AS n",
        &[ACCOUNTS, OPENING_BALANCE],
    ),
    ("INSERT INTO chaos_birds SELECT n, n FROM generate_series(0, $1 - 1) AS n", &[BIRDS]),
];

/// Each of these queries answers with the given number in every state.
const LAWS: &[(&str, i64)] = &[
    ("SELECT sum(balance)::text FROM chaos_accounts", ACCOUNTS * OPENING_BALANCE),
    ("SELECT count(*)::text FROM chaos_accounts WHERE balance >= 0", ACCOUNTS),
    ("SELECT count(*)::text FROM chaos_birds", BIRDS),
    ("SELECT count(DISTINCT ring + 0)::text FROM chaos_birds", BIRDS),
    ("SELECT count(perch)::text FROM chaos_birds WHERE ring BETWEEN 0 AND 1000", BIRDS),
    ("SELECT (count(*) - count(DISTINCT name + 0))::text FROM chaos_nests", 0),
    (
        "SELECT count(*)::text FROM chaos_eggs AS egg \
         WHERE NOT EXISTS (SELECT FROM chaos_nests WHERE id = egg.nest) \
         OR foster NOT IN (SELECT id FROM chaos_nests)",
        0,
    ),
    (
        "SELECT ((SELECT count(*) FROM chaos_eggs WHERE nest + 0 >= 0) \
         - (SELECT count(*) FROM chaos_eggs WHERE nest BETWEEN 0 AND 1000))::text",
        0,
    ),
    (flocks::CENSUS, 0),
];

/// Each takes an egg, a nest, and another number below [`NESTS`]. Constraints refuse many of them.
const MISCHIEF: &[&str] = &[
    "INSERT INTO chaos_nests VALUES ($2, $3)",
    "INSERT INTO chaos_nests VALUES ($2, $3) ON CONFLICT DO NOTHING",
    "UPDATE chaos_nests SET name = $3 WHERE id = $2",
    "UPDATE chaos_nests SET id = $3 WHERE id = $2",
    "DELETE FROM chaos_nests WHERE id = $2",
    "DELETE FROM chaos_nests WHERE name = $3",
    "INSERT INTO chaos_eggs VALUES ($1, $2, $3)",
    "INSERT INTO chaos_eggs VALUES ($1, $2, NULL)",
    "UPDATE chaos_eggs SET nest = $2 WHERE id = $1",
    "DELETE FROM chaos_eggs WHERE nest = $2",
];

/// Makes up one transaction, and runs it once.
pub async fn improvise(session: &mut Session) -> Result<(), Error> {
    match session.below(18) {
        0..3 => transfer(session).await?,
        3..5 => fly(session).await?,
        5..8 => make_mischief(session).await?,
        8 => add_up_slowly(session).await?,
        9 => read_stamps(session).await?,
        10..14 => flocks::improvise(session).await?,
        14..16 => transfer_by_reading(session).await?,
        _ => {
            let (sql, lawful) = session.pick(LAWS);
            session.intend(Intent::Read, &[]).await?;
            return expect(session, sql, &[], lawful).await;
        }
    }
    if session.one_in(6) {
        session.roll_back().await;
        return Ok(());
    }
    session.commit().await
}

/// Checks every law, and rewrites every row, which no lock that was left behind would allow.
pub async fn audit(session: &mut Session) -> Result<(), Error> {
    read_stamps(session).await?;
    session.commit().await?;
    session.intend(Intent::Write, &[]).await?;
    session.begin().await?;
    for &(sql, lawful) in LAWS {
        expect(session, sql, &[], lawful).await?;
    }
    for rewrite in [
        "UPDATE chaos_accounts SET balance = balance",
        "UPDATE chaos_birds SET perch = perch, ring = ring",
        "UPDATE chaos_nests SET id = id, name = name",
        "UPDATE chaos_eggs SET id = id, nest = nest, foster = foster",
        "UPDATE chaos_flocks SET id = id, cliff = cliff",
    ] {
        session.query(rewrite, &[]).await?;
    }
    session.commit().await
}

/// Needs every partition that has an account.
pub async fn read_and_write(session: &mut Session) -> Result<(), Error> {
    let (sum, lawful) = LAWS[0];
    session.intend(Intent::Read, &[]).await?;
    expect(session, sum, &[], lawful).await?;
    transfer(session).await?;
    session.commit().await
}

async fn transfer(session: &mut Session) -> Result<(), Error> {
    let first = session.below(ACCOUNTS - 1);
    let second = first + 1 + session.below(ACCOUNTS - 1 - first);
    let amount = session.below(OPENING_BALANCE) - OPENING_BALANCE / 2;
    session.intend(Intent::WriteInOrder, &["23514"]).await?;
    session.begin().await?;
    let add = "UPDATE chaos_accounts SET balance = balance + $2 WHERE id = $1 RETURNING id::text";
    expect(session, add, &[first, amount], first).await?;
    expect(session, add, &[second, -amount], second).await
}

/// As an ORM would: it reads the balances in no fixed order, and writes what it makes of them. So it
/// takes update locks and the serial lock, and a lost update changes the sum.
async fn transfer_by_reading(session: &mut Session) -> Result<(), Error> {
    let from = session.below(ACCOUNTS);
    let to = (from + 1 + session.below(ACCOUNTS - 1)) % ACCOUNTS;
    session.intend(Intent::Write, &[]).await?;
    session.begin().await?;
    let mut balances = Vec::new();
    for account in [from, to] {
        let read = "SELECT balance::text FROM chaos_accounts WHERE id = $1";
        balances.push(only_number(&session.query(read, &[account]).await?).unwrap_or_default());
    }
    let amount = session.below(balances[0] + 1);
    let set = "UPDATE chaos_accounts SET balance = $2 WHERE id = $1 RETURNING id::text";
    expect(session, set, &[from, balances[0] - amount], from).await?;
    expect(session, set, &[to, balances[1] + amount], to).await
}

async fn fly(session: &mut Session) -> Result<(), Error> {
    let (ring, perch, other) = (session.below(BIRDS), session.below(PERCHES), session.below(BIRDS));
    session.intend(Intent::Write, &["23505"]).await?;
    session.begin().await?;
    let find = "SELECT ring::text FROM chaos_birds WHERE ring = $1 AND perch >= 0";
    expect(session, find, &[other], other).await?;
    let fly = "UPDATE chaos_birds SET perch = $2 WHERE ring = $1 RETURNING ring::text";
    expect(session, fly, &[ring, perch], ring).await?;
    let impostor = "WITH born AS (INSERT INTO chaos_birds VALUES ($2, $1) ON CONFLICT DO NOTHING \
                    RETURNING 1) SELECT count(*)::text FROM born";
    if session.one_in(4) {
        expect(session, impostor, &[other, PERCHES + perch], 0).await?;
    }
    Ok(())
}

async fn make_mischief(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &["23503", "23505"]).await?;
    session.begin().await?;
    for _ in 0..=session.below(2) {
        let arguments = [session.below(EGGS), session.below(NESTS), session.below(NESTS)];
        let sql = session.pick(MISCHIEF);
        session.query(sql, &arguments).await?;
    }
    Ok(())
}

/// A few accounts a statement, so that a fault or a transfer can come between.
async fn add_up_slowly(session: &mut Session) -> Result<(), Error> {
    let (stride, writes_first) = (session.pick(&[2, 6, 12]), session.one_in(4));
    session.intend(if writes_first { Intent::Write } else { Intent::Read }, &[]).await?;
    session.begin().await?;
    if writes_first {
        let touch = "UPDATE chaos_accounts SET balance = balance WHERE id = $1";
        let account = session.below(ACCOUNTS);
        session.query(touch, &[account]).await?;
    }
    let mut parts = Vec::new();
    for first in (0..ACCOUNTS).step_by(stride) {
        let part = "SELECT sum(balance)::text FROM chaos_accounts WHERE id >= $1 AND id < $2";
        parts.push(only_number(&session.query(part, &[first, first + stride as i64]).await?));
    }
    if parts.iter().copied().sum::<Option<i64>>() != Some(ACCOUNTS * OPENING_BALANCE) {
        session.tenant.wrong(format_args!("one transaction saw balances of {parts:?}"));
    }
    Ok(())
}

async fn read_stamps(session: &mut Session) -> Result<(), Error> {
    // PostgreSQL too may deadlock a reader of two tables with a change of both.
    session.intend(Intent::Write, &[]).await?;
    session.begin().await?;
    let edition = only_number(&session.query("SELECT number::text FROM chaos_edition", &[]).await?);
    let stamped = "SELECT count(*)::text FROM chaos_stamps WHERE stamp = $1";
    expect(session, stamped, &[edition.unwrap_or(-1)], 5).await
}

pub async fn expect(
    session: &mut Session,
    sql: &str,
    arguments: &[i64],
    lawful: i64,
) -> Result<(), Error> {
    let table = session.query(sql, arguments).await?;
    if only_number(&table) != Some(lawful) {
        session.tenant.wrong(format_args!("`{sql}` {arguments:?} gave {table:?}, not {lawful}"));
    }
    Ok(())
}

pub fn only_number(table: &Table) -> Option<i64> {
    let [row] = &table[..] else { return None };
    row.first()?.as_deref()?.parse().ok()
}
