//! The tables' creation, and changes to them that no other client should be able to notice.

use super::errors::{Error, Intent};
use super::laws::{self, only_number};
use super::session::Session;
use super::{backups, flocks, loads, steps};

/// Each is a transaction, which may be repeated.
const CHANGES: &[&[&str]] = &[
    &["CREATE INDEX IF NOT EXISTS chaos_balances ON chaos_accounts (balance)"],
    &["DROP INDEX IF EXISTS chaos_balances"],
    &["CREATE UNIQUE INDEX IF NOT EXISTS chaos_births ON chaos_items (round, birth)"],
    &["DROP INDEX IF EXISTS chaos_births"],
    &["ALTER TABLE chaos_accounts ALTER balance TYPE numeric"],
    &["ALTER TABLE chaos_accounts ALTER balance TYPE bigint"],
    &["ALTER TABLE chaos_items ADD IF NOT EXISTS weight float8 DEFAULT random()"],
    &["ALTER TABLE chaos_items DROP IF EXISTS weight"],
    &[
        "ALTER TABLE chaos_birds DROP CONSTRAINT chaos_birds_ring_key",
        "ALTER TABLE chaos_birds ADD CONSTRAINT chaos_birds_ring_key UNIQUE (ring)",
    ],
    &[
        "ALTER TABLE chaos_eggs DROP CONSTRAINT chaos_eggs_nest_fkey",
        "ALTER TABLE chaos_eggs ADD CONSTRAINT chaos_eggs_nest_fkey FOREIGN KEY (nest) \
         REFERENCES chaos_nests ON UPDATE CASCADE",
    ],
];

/// Replaces what an earlier run left.
pub async fn create(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    session.begin().await?;
    for sql in
        [steps::SCHEMA, laws::SCHEMA, flocks::SCHEMA, backups::SCHEMA, loads::SCHEMA].concat()
    {
        session.query(sql, &[]).await?;
    }
    for (sql, arguments) in laws::POPULATION {
        session.query(sql, arguments).await?;
    }
    session.commit().await
}

pub async fn change(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    session.begin().await?;
    if session.one_in(3) {
        publish_edition(session).await?;
    } else {
        for sql in session.pick(CHANGES) {
            session.query(sql, &[]).await?;
        }
    }
    if session.one_in(6) {
        session.roll_back().await;
        return Ok(());
    }
    session.commit().await.inspect(|()| session.tenant.logbook.count_change("schema"))
}

/// A new table under the old name, whose stamps exist only in its schema, as a column's default.
async fn publish_edition(session: &mut Session) -> Result<(), Error> {
    let next = "UPDATE chaos_edition SET number = number + 1 RETURNING number::text";
    let edition = only_number(&session.query(next, &[]).await?).unwrap_or(-1);
    for sql in [
        "DROP TABLE chaos_stamps",
        "CREATE TABLE chaos_stamps AS SELECT n FROM generate_series(1, 5) AS n",
        &format!("ALTER TABLE chaos_stamps ADD stamp bigint DEFAULT {edition}"),
    ] {
        session.query(sql, &[]).await?;
    }
    Ok(())
}
