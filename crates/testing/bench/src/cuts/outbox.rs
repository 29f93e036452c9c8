//! Accounts whose every change leaves a message. Senders take those that are due by an index, in batches that are seldom full.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const SCHEMA: &str = "
    CREATE TABLE accounts (id integer PRIMARY KEY, changes integer NOT NULL DEFAULT 0);
    CREATE TABLE messages (
        account integer REFERENCES accounts, number integer, due timestamptz NOT NULL DEFAULT now(),
        is_sent boolean NOT NULL DEFAULT false, PRIMARY KEY (account, number)
    );
    CREATE INDEX ON messages (is_sent, due);";
const ACCOUNTS_PER_GROUP: usize = 20;

pub struct Outbox(pub usize);

pub enum Request {
    Change { account: i32 },
    Send,
}

impl Outbox {
    /// The senders' share.
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.03;
}

impl App for Outbox {
    type Request = Request;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM messages";
    const FLAWS: &[&str] = &["SELECT count(*) FROM accounts
        LEFT JOIN (SELECT account, count(*) FROM messages GROUP BY 1) m ON account = id
        WHERE changes <> coalesce(count, 0)"];

    fn script(&self) -> Vec<String> {
        let count = self.0 * ACCOUNTS_PER_GROUP;
        vec![
            SCHEMA.to_owned(),
            format!("INSERT INTO accounts SELECT generate_series(0, {count} - 1)"),
        ]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        match dice.random_bool(Outbox::SHARE_BETWEEN_GROUPS) {
            true => Request::Send,
            false => Request::Change { account: skewed(dice, self.0 * ACCOUNTS_PER_GROUP) as i32 },
        }
    }

    fn kind(request: &Request) -> &'static str {
        if Outbox::adds_row(request) { "change" } else { "send" }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::Change { .. })
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<()> {
        if let Request::Change { account } = request {
            let count = "UPDATE accounts SET changes = changes + 1 WHERE id = $1 RETURNING changes";
            let number: i32 = sql.row(count, &[account]).await?.try_get(0)?;
            let add = "INSERT INTO messages (account, number) VALUES ($1, $2)";
            return sql.rows(add, &[account, &number]).await.map(drop);
        }
        let take = "SELECT account, number FROM messages WHERE is_sent = false
            ORDER BY due LIMIT 50 FOR UPDATE SKIP LOCKED";
        let taken = sql.rows(take, &[]).await?;
        let [accounts, numbers] =
            [0, 1].map(|at| Vec::<i32>::from_iter(taken.iter().map(|it| it.get::<_, i32>(at))));
        let mark = "UPDATE messages SET is_sent = true FROM unnest($1::int[], $2::int[]) AS sent (who, which)
            WHERE account = who AND number = which RETURNING 1";
        let marked = sql.rows(mark, &[&accounts, &numbers]).await?.len();
        ensure!(marked == taken.len(), "{marked} of {} messages were there", taken.len());
        Ok(())
    }

    fn committed(&self, (): ()) {}
}
