//! Sales in many stores. A sale begins with a receipt under a random id, and then reads a price that all share.

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const ARTICLES: i32 = 40;

const SCHEMA: &str = "
    CREATE TABLE articles (id integer PRIMARY KEY, price integer NOT NULL);
    CREATE TABLE shelves (
        store integer, article integer REFERENCES articles, sold integer NOT NULL DEFAULT 0,
        PRIMARY KEY (store, article)
    );
    CREATE TABLE receipts (
        id uuid PRIMARY KEY DEFAULT gen_random_uuid(), printed_at timestamptz NOT NULL DEFAULT now(), total integer
    );
    CREATE TABLE sales (
        store integer, article integer, receipt uuid REFERENCES receipts, price integer NOT NULL,
        PRIMARY KEY (store, article, receipt)
    );";

pub struct Tills(pub usize);

pub struct Sale {
    store: i32,
    /// In order.
    articles: [i32; 2],
}

impl App for Tills {
    type Request = Sale;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM receipts";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM receipts
        LEFT JOIN (SELECT receipt, sum(price) FROM sales GROUP BY 1) s ON receipt = id
        WHERE total IS DISTINCT FROM sum OR total IS NULL",
        "SELECT abs((SELECT sum(sold) FROM shelves) - (SELECT count(*) FROM sales))",
    ];

    fn script(&self) -> Vec<String> {
        let fill = format!(
            "INSERT INTO articles SELECT n, 100 + n FROM generate_series(0, {ARTICLES} - 1) n;
            INSERT INTO shelves SELECT store, id FROM generate_series(0, {} - 1) store, articles",
            self.0
        );
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Sale {
        let articles =
            [dice.random_range(0..ARTICLES / 2), dice.random_range(ARTICLES / 2..ARTICLES)];
        Sale { store: skewed(dice, self.0) as i32, articles }
    }

    fn kind(_: &Sale) -> &'static str {
        "sale"
    }

    fn adds_row(_: &Sale) -> bool {
        true
    }

    async fn transact(&self, sql: &mut Connection, Sale { store, articles }: &Sale) -> Result<()> {
        let begin = "INSERT INTO receipts DEFAULT VALUES RETURNING id::text";
        let (receipt, mut total): (String, i32) = (sql.row(begin, &[]).await?.try_get(0)?, 0);
        for article in articles {
            let price = "SELECT price FROM articles WHERE id = $1";
            let price: i32 = sql.row(price, &[article]).await?.try_get(0)?;
            let take =
                "UPDATE shelves SET sold = sold + 1 WHERE store = $1 AND article = $2 RETURNING 1";
            sql.row(take, &[store, article]).await?;
            let sell = "INSERT INTO sales VALUES ($1, $2, $3::text::uuid, $4)";
            sql.rows(sell, &[store, article, &receipt, &price]).await?;
            total += price;
        }
        let close = "UPDATE receipts SET total = $2 WHERE id = $1::text::uuid RETURNING 1";
        sql.row(close, &[&receipt, &total]).await.map(drop)
    }

    fn committed(&self, (): ()) {}
}
