//! Shops that sell from one catalogue, as a hastier ORM would write them.
//!
//! An order reads its prices before anything says whose it is, and its first write is an insert. Its
//! id is a uuid, half of the foreign keys are not declared, and each shop has one hot row.

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::app::{App, Connection, inserts, skewed};

const CUSTOMERS_PER_SHOP: usize = 20;
const PRODUCTS: usize = 1000;

const TABLES: &str = "
    CREATE TABLE shop (id serial PRIMARY KEY, takings bigint NOT NULL DEFAULT 0);
    CREATE TABLE product (id serial PRIMARY KEY, price bigint NOT NULL);
    CREATE TABLE customer (
        id bigserial PRIMARY KEY,
        shop_id int NOT NULL REFERENCES shop,
        login text NOT NULL UNIQUE,
        spent bigint NOT NULL DEFAULT 0,
        credit bigint NOT NULL DEFAULT 0);
    CREATE TABLE purchase (
        id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
        customer_id bigint NOT NULL,
        total bigint NOT NULL);
    CREATE TABLE line (
        id bigserial PRIMARY KEY,
        purchase_id uuid NOT NULL REFERENCES purchase,
        product_id int NOT NULL,
        price bigint NOT NULL);
    CREATE INDEX ON purchase (customer_id);
    CREATE INDEX ON line (purchase_id)";

pub struct Market {
    /// The busiest first.
    shops: RwLock<Vec<Shop>>,
    script: Vec<String>,
}

#[derive(Clone, Default)]
struct Shop {
    customers: Vec<i64>,
    purchases: Vec<String>,
}

pub enum Request {
    Buy { shop: usize, customer: i64, products: [i32; 2] },
    Receipt { purchase: String },
    History { login: String },
    Gift { customers: [i64; 2] },
    Reprice { product: i32 },
}

impl Market {
    /// Gifts, and new prices, which go to every copy.
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.021;

    pub fn new(count: usize, seed: u64) -> Market {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let mut dealt: Vec<_> = (0..count * CUSTOMERS_PER_SHOP).map(|it| it % count).collect();
        dealt.shuffle(dice);
        let mut shops = vec![Shop::default(); count];
        dealt.iter().zip(1..).for_each(|(&at, id)| shops[at].customers.push(id));
        shops.shuffle(dice);
        let customers = dealt.iter().zip(1..).map(|(at, id)| format!("({}, 'c{id}')", at + 1));
        let script = [
            vec![TABLES.to_owned()],
            inserts("shop (takings)", (0..count).map(|_| "(0)".to_owned())),
            inserts("product (price)", (0..PRODUCTS).map(|it| format!("({})", 1 + it % 90))),
            inserts("customer (shop_id, login)", customers),
        ];
        Market { shops: shops.into(), script: script.concat() }
    }
}

impl App for Market {
    type Request = Request;
    /// A new purchase, and its shop.
    type Made = Option<(usize, String)>;

    const ADDED: &str = "SELECT count(*) FROM purchase";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM purchase
        LEFT JOIN (SELECT purchase_id, sum(price) FROM line GROUP BY 1) l ON purchase_id = id
        WHERE total IS DISTINCT FROM sum",
        "SELECT count(*) FROM customer
        LEFT JOIN (SELECT customer_id, sum(total) FROM purchase GROUP BY 1) p ON customer_id = id
        WHERE spent <> coalesce(sum, 0)",
        "SELECT count(*) FROM shop
        JOIN (SELECT shop_id, sum(spent) FROM customer GROUP BY 1) c ON shop_id = id
        WHERE takings <> sum",
        "SELECT abs(sum(credit))::bigint FROM customer",
    ];

    fn script(&self) -> Vec<String> {
        self.script.clone()
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let shops = self.shops.read();
        let [shop, other] = [(); 2].map(|()| skewed(dice, shops.len()));
        let customers =
            [shop, other].map(|it| *shops[it].customers.choose(dice).expect("it has some"));
        let products = [(); 2].map(|()| 1 + skewed(dice, PRODUCTS) as i32);
        match (dice.random_range(0..1000), shops[shop].purchases.choose(dice)) {
            (..20, _) => Request::Gift { customers },
            (20, _) => Request::Reprice { product: products[0] },
            (21..170, _) => Request::History { login: format!("c{}", customers[0]) },
            (170..500, Some(purchase)) => Request::Receipt { purchase: purchase.clone() },
            _ => Request::Buy { shop, customer: customers[0], products },
        }
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::Buy { .. } => "buy",
            Request::Receipt { .. } => "receipt",
            Request::History { .. } => "history",
            Request::Gift { .. } => "gift",
            Request::Reprice { .. } => "reprice",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::Buy { .. })
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<Self::Made> {
        match request {
            &Request::Buy { shop, customer, products } => {
                return Ok(Some((shop, buy(sql, customer, products).await?)));
            }
            Request::Receipt { purchase } => receipt(sql, purchase).await?,
            Request::History { login } => history(sql, login).await?,
            &Request::Gift { mut customers } => {
                customers.sort_unstable();
                let give = "UPDATE customer SET credit = credit + $2 WHERE id = $1 RETURNING id";
                for (customer, amount) in customers.into_iter().zip([1_i64, -1]) {
                    sql.row(give, &[&customer, &amount]).await?;
                }
            }
            Request::Reprice { product } => {
                let raise = "UPDATE product SET price = price + 1 WHERE id = $1 RETURNING id";
                sql.row(raise, &[product]).await?;
            }
        }
        Ok(None)
    }

    fn committed(&self, made: Self::Made) {
        if let Some((shop, purchase)) = made {
            self.shops.write()[shop].purchases.push(purchase);
        }
    }
}

async fn buy(sql: &mut Connection, customer: i64, products: [i32; 2]) -> Result<String> {
    let mut prices = [0_i64; 2];
    for (product, price) in products.iter().zip(&mut prices) {
        *price =
            sql.row("SELECT price FROM product WHERE id = $1", &[product]).await?.try_get(0)?;
    }
    let total = prices[0] + prices[1];
    let insert = "INSERT INTO purchase (customer_id, total) VALUES ($1, $2) RETURNING id::text";
    let purchase: String = sql.row(insert, &[&customer, &total]).await?.try_get(0)?;
    let insert = "INSERT INTO line (purchase_id, product_id, price)
        VALUES ($1::text::uuid, $2, $3), ($1::text::uuid, $4, $5)";
    sql.rows(insert, &[&purchase, &products[0], &prices[0], &products[1], &prices[1]]).await?;
    let spend = "UPDATE customer SET spent = spent + $2 WHERE id = $1 RETURNING shop_id";
    let shop: i32 = sql.row(spend, &[&customer, &total]).await?.try_get(0)?;
    let take = "UPDATE shop SET takings = takings + $2 WHERE id = $1 RETURNING id";
    sql.row(take, &[&shop, &total]).await.map(|_| purchase)
}

async fn receipt(sql: &mut Connection, purchase: &str) -> Result<()> {
    let total = "SELECT total FROM purchase WHERE id = $1::text::uuid";
    let total: i64 = sql.row(total, &[&purchase]).await?.try_get(0)?;
    let lines = "SELECT sum(price)::bigint FROM line WHERE purchase_id = $1::text::uuid";
    let lines: i64 = sql.row(lines, &[&purchase]).await?.try_get(0)?;
    ensure!(total == lines, "purchase {purchase} cost {total}, and its lines {lines}");
    Ok(())
}

async fn history(sql: &mut Connection, login: &str) -> Result<()> {
    let customer = sql.row("SELECT id, spent FROM customer WHERE login = $1", &[&login]).await?;
    let (id, spent): (i64, i64) = (customer.try_get(0)?, customer.try_get(1)?);
    let sum = "SELECT coalesce(sum(total), 0)::bigint FROM purchase WHERE customer_id = $1";
    let sum: i64 = sql.row(sum, &[&id]).await?.try_get(0)?;
    ensure!(spent == sum, "customer {id} has spent {spent}, on purchases worth {sum}");
    Ok(())
}
