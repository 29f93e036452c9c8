//! Carts in many shops. They are filled by upserts and emptied by one DELETE, and a little stock goes from one shop to another.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const ITEMS: i32 = 60;
const BUYERS: i32 = 40;

const SCHEMA: &str = "
    CREATE TABLE stock (shop integer, item integer, held bigint NOT NULL DEFAULT 0, PRIMARY KEY (shop, item));
    CREATE TABLE cart_lines (
        shop integer, buyer integer, item integer, quantity integer NOT NULL, PRIMARY KEY (shop, buyer, item),
        FOREIGN KEY (shop, item) REFERENCES stock
    );
    CREATE TABLE invoices (shop integer, number bigint, buyer integer NOT NULL, pieces integer NOT NULL, PRIMARY KEY (shop, number));
    CREATE INDEX ON invoices (shop, buyer);";

pub struct Carts(pub usize);

pub struct Request {
    act: Act,
    shop: i32,
    buyer: i32,
    item: i32,
}

#[derive(Clone, Copy)]
enum Act {
    Add,
    Look,
    Pay { number: i64 },
    Lend { to: i32 },
}

impl Carts {
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.01;
}

impl App for Carts {
    type Request = Request;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM invoices";
    const FLAWS: &[&str] = &[
        "SELECT abs((SELECT sum(held) FROM stock) + (SELECT coalesce(sum(pieces), 0) FROM invoices))::bigint",
    ];

    fn script(&self) -> Vec<String> {
        let fill = format!(
            "INSERT INTO stock SELECT s, i FROM generate_series(0, {} - 1) s, generate_series(0, {ITEMS} - 1) i",
            self.0
        );
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let act = match dice.random_range(0..100) {
            ..40 => Act::Add,
            40..84 => Act::Look,
            84..99 => Act::Pay { number: dice.random() },
            99.. => Act::Lend { to: dice.random_range(0..self.0 as i32) },
        };
        let (buyer, item) = (dice.random_range(0..BUYERS), dice.random_range(0..ITEMS));
        Request { act, shop: skewed(dice, self.0) as i32, buyer, item }
    }

    fn kind(request: &Request) -> &'static str {
        match request.act {
            Act::Add => "add",
            Act::Look => "look",
            Act::Pay { .. } => "pay",
            Act::Lend { .. } => "lend",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request.act, Act::Pay { .. })
    }

    fn is_one_statement(request: &Request) -> bool {
        matches!(request.act, Act::Add | Act::Look)
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<()> {
        let Request { act, shop, buyer, item } = request;
        let change = "UPDATE stock SET held = held + $3 WHERE shop = $1 AND item = $2 RETURNING 1";
        match act {
            Act::Add => {
                let add = "INSERT INTO cart_lines VALUES ($1, $2, $3, 1)
                    ON CONFLICT (shop, buyer, item) DO UPDATE SET quantity = cart_lines.quantity + 1 RETURNING 1";
                sql.row(add, &[shop, buyer, item]).await?;
            }
            Act::Look => {
                let look =
                    "SELECT quantity, held FROM cart_lines LEFT JOIN stock USING (shop, item)
                    WHERE shop = $1 AND buyer = $2";
                let lines = sql.rows(look, &[shop, buyer]).await?;
                ensure!(lines.iter().all(|it| it.try_get::<_, i64>(1).is_ok()), "an item is gone");
            }
            Act::Pay { number } => {
                let empty = "DELETE FROM cart_lines WHERE shop = $1 AND buyer = $2 RETURNING item, quantity";
                let lines = sql.rows(empty, &[shop, buyer]).await?;
                let mut lines: Vec<(i32, i32)> =
                    lines.iter().map(|it| (it.get(0), it.get(1))).collect();
                // In one order, or two could deadlock.
                lines.sort_unstable();
                for (item, quantity) in &lines {
                    sql.row(change, &[shop, item, &-i64::from(*quantity)]).await?;
                }
                let pieces: i32 = lines.iter().map(|it| it.1).sum();
                let bill = "INSERT INTO invoices VALUES ($1, $2, $3, $4)";
                sql.rows(bill, &[shop, number, buyer, &pieces]).await?;
            }
            Act::Lend { to } => {
                let mut changes = [(*shop, -5_i64), (*to, 5)];
                changes.sort_unstable();
                for (shop, pieces) in changes {
                    sql.row(change, &[&shop, item, &pieces]).await?;
                }
            }
        }
        Ok(())
    }

    fn committed(&self, (): ()) {}
}
