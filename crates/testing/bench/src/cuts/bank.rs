//! Transfers between accounts, mostly within circles that only this program knows of.

use anyhow::Result;
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::seq::{SliceRandom, index};
use rand::{Rng, SeedableRng};

use super::app::{App, Connection, inserts, skewed};

const CIRCLE_ACCOUNTS: usize = 50;
const BETWEEN_CIRCLES: f64 = 0.03;

const TABLES: &str = "
    CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);
    CREATE TABLE transfer (
        id bigserial PRIMARY KEY,
        payer bigint NOT NULL REFERENCES account,
        payee bigint NOT NULL REFERENCES account,
        amount bigint NOT NULL)";

pub struct Bank {
    /// Circle by circle, the busiest first.
    accounts: RwLock<Vec<i64>>,
    pub share_between_groups: f64,
}

pub struct Transfer {
    payer: i64,
    payee: i64,
    amount: i64,
}

impl Bank {
    pub fn new(circles: usize, kept_to: bool, seed: u64) -> Bank {
        let accounts = RwLock::new((1..).take(circles * CIRCLE_ACCOUNTS).collect());
        let share_between_groups = if kept_to { BETWEEN_CIRCLES } else { 1.0 };
        let bank = Bank { accounts, share_between_groups };
        bank.regroup(100, seed);
        bank
    }

    /// So many of the accounts change places.
    pub fn regroup(&self, percent: u64, seed: u64) {
        let (mut accounts, dice) = (self.accounts.write(), &mut SmallRng::seed_from_u64(seed));
        let places = index::sample(dice, accounts.len(), accounts.len() * percent as usize / 100);
        let mut moving: Vec<_> = places.iter().map(|place| accounts[place]).collect();
        moving.shuffle(dice);
        places.iter().zip(moving).for_each(|(place, account)| accounts[place] = account);
    }
}

impl App for Bank {
    type Request = Transfer;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM transfer";
    const FLAWS: &[&str] = &["
        SELECT count(*) FROM account
        LEFT JOIN (SELECT payer, sum(amount) AS paid FROM transfer GROUP BY 1) p ON payer = id
        LEFT JOIN (SELECT payee, sum(amount) AS got FROM transfer GROUP BY 1) g ON payee = id
        WHERE balance <> coalesce(got, 0) - coalesce(paid, 0)"];

    fn script(&self) -> Vec<String> {
        let ids = (1..=self.accounts.read().len()).map(|id| format!("({id})"));
        [vec![TABLES.to_owned()], inserts("account", ids)].concat()
    }

    fn request(&self, dice: &mut SmallRng) -> Transfer {
        let accounts = self.accounts.read();
        let circles = accounts.len() / CIRCLE_ACCOUNTS;
        let own = skewed(dice, circles);
        let other =
            if dice.random_bool(self.share_between_groups) { skewed(dice, circles) } else { own };
        let [payer, payee] = [own, other].map(|circle| {
            accounts[circle * CIRCLE_ACCOUNTS + dice.random_range(0..CIRCLE_ACCOUNTS)]
        });
        Transfer { payer, payee, amount: dice.random_range(1..100) }
    }

    fn kind(_: &Transfer) -> &'static str {
        "transfer"
    }

    fn adds_row(_: &Transfer) -> bool {
        true
    }

    async fn transact(&self, sql: &mut Connection, request: &Transfer) -> Result<()> {
        let Transfer { payer, payee, amount } = request;
        let mut changes = [(payer, -amount), (payee, *amount)];
        changes.sort_unstable();
        for (account, change) in changes {
            let update =
                "UPDATE account SET balance = balance + $2 WHERE id = $1 RETURNING balance";
            sql.row(update, &[account, &change]).await?;
        }
        let insert = "INSERT INTO transfer (payer, payee, amount) VALUES ($1, $2, $3) RETURNING id";
        sql.row(insert, &[payer, payee, amount]).await.map(drop)
    }

    fn committed(&self, (): ()) {}
}
