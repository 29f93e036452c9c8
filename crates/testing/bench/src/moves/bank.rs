//! The tenant: accounts in branches, a ledger of transfers, and what must be true of both.

use std::pin::pin;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{SinkExt, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio_postgres::Client;

use super::teller::{Outcome, Transfer};
use crate::database::Database;

const OPENING_BALANCE: i64 = 1000;
const BRANCHES: i32 = 256;
/// An account's note is this much chance, twice, so that it compresses about as text does.
const NOTE_RANDOM_BYTES: usize = 480;
const ACCOUNT_BYTES: u64 = 1000;
const LOADERS: usize = 8;
const ACCOUNTS_PER_COPY: usize = 4000;
const CROSS_BRANCH_SHARE: f64 = 0.1;

const TABLES: &str = "
    CREATE TABLE account (branch int, id int, balance bigint, note text, PRIMARY KEY (branch, id));
    CREATE TABLE ledger (branch int, id bigint, amount int, PRIMARY KEY (branch, id))";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account {
    pub branch: i32,
    pub id: i32,
}

#[derive(Clone, Copy)]
pub struct Bank {
    accounts_per_branch: i32,
}

impl Bank {
    pub fn of_size(bytes: u64) -> Bank {
        Bank { accounts_per_branch: (bytes / ACCOUNT_BYTES / BRANCHES as u64).max(2) as i32 }
    }

    /// A branch is a family.
    pub fn layout() -> Value {
        let by_branch = json!({ "by": { "columns": ["branch"] } });
        json!({ "tables": { "account": by_branch, "ledger": by_branch } })
    }

    pub fn accounts(self) -> i64 {
        i64::from(self.accounts_per_branch) * i64::from(BRANCHES)
    }

    pub fn money(self) -> i64 {
        self.accounts() * OPENING_BALANCE
    }

    /// Two different accounts. Low branches are the busier, and so are low ids.
    pub fn pick(self, random: &mut SmallRng) -> [Account; 2] {
        let stays_in_branch = !random.random_bool(CROSS_BRANCH_SHARE);
        let mut skewed = |count: i32| (random.random::<f64>().powf(1.5) * f64::from(count)) as i32;
        let from = Account { branch: skewed(BRANCHES), id: skewed(self.accounts_per_branch) };
        let branch = if stays_in_branch { from.branch } else { skewed(BRANCHES) };
        let id = (from.id + 1 + skewed(self.accounts_per_branch - 1)) % self.accounts_per_branch;
        [from, Account { branch, id }]
    }

    pub async fn open(self, database: &Database) -> Result<()> {
        database.connect().await?.batch_execute(TABLES).await?;
        let next = AtomicI64::new(0);
        let load = async |seed| {
            let (client, mut random) = (database.connect().await?, SmallRng::seed_from_u64(seed));
            while let first = next.fetch_add(ACCOUNTS_PER_COPY as i64, Ordering::Relaxed)
                && first < self.accounts()
            {
                let numbers = (first..self.accounts()).take(ACCOUNTS_PER_COPY);
                let lines: String = numbers.map(|it| self.line(it, &mut random)).collect();
                let mut copy = pin!(client.copy_in("COPY account FROM STDIN").await?);
                copy.send(Bytes::from(lines)).await?;
                copy.finish().await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..LOADERS as u64).map(load)).await.map(drop)
    }

    fn line(self, number: i64, random: &mut SmallRng) -> String {
        let per_branch = i64::from(self.accounts_per_branch);
        let mut letters = [0_u8; NOTE_RANDOM_BYTES];
        random.fill(&mut letters[..]);
        let half: String = letters.iter().map(|byte| char::from(b'a' + byte % 26)).collect();
        let (branch, id) = (number / per_branch, number % per_branch);
        format!("{branch}\t{id}\t{OPENING_BALANCE}\t{half}{half}\n")
    }

    fn number(self, Account { branch, id }: Account) -> usize {
        branch as usize * self.accounts_per_branch as usize + id as usize
    }

    /// Holds the rows against what the tellers were told. `transfers` are in order of id, from zero.
    pub async fn audit(self, client: &Client, transfers: &[Transfer]) -> Result<Vec<String>> {
        let mut entries = vec![0; transfers.len()];
        let mut rows = pin!(client.query_raw("SELECT id FROM ledger", [0; 0]).await?);
        while let Some(row) = rows.try_next().await? {
            entries[row.get::<_, i64>(0) as usize] += 1;
        }
        let mut balances = vec![Some(OPENING_BALANCE); self.accounts() as usize];
        let (mut lost, mut extra) = (0, 0);
        for (transfer, entries) in transfers.iter().zip(entries) {
            lost += u64::from(transfer.outcome == Outcome::Acknowledged && entries == 0);
            extra += u64::from(entries > u8::from(transfer.outcome != Outcome::Refused));
            for (account, change) in transfer.changes().into_iter().filter(|_| entries > 0) {
                balances[self.number(account)].iter_mut().for_each(|it| *it += change);
            }
        }
        let mut rows =
            pin!(client.query_raw("SELECT branch, id, balance FROM account", [0; 0]).await?);
        let mut mistaken = 0;
        while let Some(row) = rows.try_next().await? {
            let account = Account { branch: row.get(0), id: row.get(1) };
            mistaken += u64::from(balances[self.number(account)].take() != Some(row.get(2)));
        }
        let findings = [
            (lost, "acknowledged transfers are not in the ledger"),
            (extra, "transfers are in the ledger twice, or though they were refused"),
            (mistaken, "accounts are there twice, or with a balance that is not the ledger's"),
            (balances.iter().flatten().count() as u64, "accounts are missing"),
        ];
        let found = findings.into_iter().filter(|&(count, _)| count > 0);
        Ok(found.map(|(count, what)| format!("{count} {what}")).collect())
    }
}
