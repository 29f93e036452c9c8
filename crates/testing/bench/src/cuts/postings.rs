//! Double-entry bookkeeping for many firms in one database.
//!
//! A posting is a header that names no owner, and is inserted before anything says whose it is. Its
//! entries go to the accounts of one firm, and no column shows which those are.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::app::{App, Connection, skewed};

const ACCOUNTS_PER_FIRM: usize = 8;
const POSTING_SHARE: f64 = 0.7;
/// Of postings, those that pay another firm.
const FOREIGN_SHARE: f64 = 0.03;
/// Receipts are asked for the latest postings.
const RECENT_POSTINGS_MAX: usize = 1000;

const SCHEMA: &str = "
    CREATE TABLE accounts (id bigserial PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);
    CREATE TABLE postings (
        id        bigserial PRIMARY KEY,
        memo      text        NOT NULL,
        posted_at timestamptz NOT NULL DEFAULT now()
    );
    CREATE TABLE entries (
        id         bigserial PRIMARY KEY,
        posting_id bigint NOT NULL REFERENCES postings,
        account_id bigint NOT NULL REFERENCES accounts,
        amount     bigint NOT NULL
    );
    CREATE INDEX ON entries (posting_id);
    CREATE INDEX ON entries (account_id);";

pub struct Postings {
    /// The accounts of each, the busiest first.
    firms: Vec<Vec<i64>>,
    /// Of the draws of a firm. The rest are uniform.
    skewed_share: f64,
    recent: Mutex<Vec<i64>>,
}

pub enum Request {
    /// Accounts in order of id, with amounts that add up to nothing.
    Post(Vec<(i64, i64)>),
    Receipt {
        posting: i64,
    },
    Balance {
        account: i64,
    },
}

impl Postings {
    /// The receipt of such a posting joins two firms as well.
    pub const SHARE_BETWEEN_GROUPS: f64 = (1.0 + POSTING_SHARE) / 2.0 * FOREIGN_SHARE;

    pub fn new(firms: usize, skewed_share: f64, seed: u64) -> Postings {
        let mut accounts = Vec::from_iter(1..=(firms * ACCOUNTS_PER_FIRM) as i64);
        accounts.shuffle(&mut SmallRng::seed_from_u64(seed));
        let firms = accounts.chunks(ACCOUNTS_PER_FIRM).map(<[i64]>::to_vec).collect();
        Postings { firms, skewed_share, recent: Mutex::default() }
    }
}

impl App for Postings {
    type Request = Request;
    type Made = Option<i64>;

    const ADDED: &str = "SELECT count(*) FROM postings";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM accounts
        LEFT JOIN (SELECT account_id, sum(amount) FROM entries GROUP BY 1) e ON account_id = id
        WHERE balance <> coalesce(sum, 0)",
        "SELECT count(*) FROM (SELECT FROM entries GROUP BY posting_id HAVING sum(amount) <> 0) e",
        "SELECT count(*) - count(DISTINCT id) FROM postings",
        "SELECT count(*) - count(DISTINCT id) FROM entries",
    ];

    fn script(&self) -> Vec<String> {
        let count = self.firms.len() * ACCOUNTS_PER_FIRM;
        let fill =
            format!("INSERT INTO accounts (balance) SELECT 0 FROM generate_series(1, {count})");
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let [own, other] = [(); 2].map(|()| match dice.random_bool(self.skewed_share) {
            true => &self.firms[skewed(dice, self.firms.len())],
            false => self.firms.choose(dice).expect("there are firms"),
        });
        let count = dice.random_range(2..=3);
        let mut accounts = Vec::from_iter(own.choose_multiple(dice, count).copied());
        if !dice.random_bool(POSTING_SHARE) {
            let posting = self.recent.lock().choose(dice).copied().filter(|_| dice.random());
            let balance = Request::Balance { account: accounts[0] };
            return posting.map_or(balance, |posting| Request::Receipt { posting });
        }
        if dice.random_bool(FOREIGN_SHARE) {
            accounts[0] = *other.choose(dice).expect("a firm has accounts");
        }
        accounts.sort_unstable();
        let mut amounts = Vec::from_iter((1..count).map(|_| dice.random_range(1..100_000)));
        amounts.push(-amounts.iter().sum::<i64>());
        Request::Post(accounts.into_iter().zip(amounts).collect())
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::Post(_) => "post",
            Request::Receipt { .. } => "receipt",
            Request::Balance { .. } => "balance",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::Post(_))
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<Option<i64>> {
        match request {
            Request::Post(entries) => return post(sql, entries).await.map(Some),
            Request::Receipt { posting } => {
                sql.row("SELECT * FROM postings WHERE id = $1", &[posting]).await?;
                let list = "SELECT amount FROM entries WHERE posting_id = $1";
                let entries = sql.rows(list, &[posting]).await?;
                let sum: i64 = entries.iter().map(|it| it.get::<_, i64>(0)).sum();
                ensure!(entries.len() >= 2 && sum == 0, "posting {posting} is not whole");
            }
            Request::Balance { account } => {
                sql.row("SELECT balance FROM accounts WHERE id = $1", &[account]).await?;
            }
        }
        Ok(None)
    }

    fn committed(&self, posting: Option<i64>) {
        let mut recent = self.recent.lock();
        recent.extend(posting);
        if recent.len() > RECENT_POSTINGS_MAX {
            recent.drain(..RECENT_POSTINGS_MAX / 2);
        }
    }
}

async fn post(sql: &mut Connection, entries: &[(i64, i64)]) -> Result<i64> {
    let insert = "INSERT INTO postings (memo) VALUES ($1) RETURNING id, posted_at";
    let posting: i64 = sql.row(insert, &[&"rent"]).await?.try_get(0)?;
    for (account, amount) in entries {
        let insert = "INSERT INTO entries (posting_id, account_id, amount) VALUES ($1, $2, $3)
            RETURNING id";
        sql.row(insert, &[&posting, account, amount]).await?;
        let update = "UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING id";
        sql.row(update, &[account, amount]).await?;
    }
    Ok(posting)
}
