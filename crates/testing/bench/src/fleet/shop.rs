//! What a small tenant does: it takes payments into accounts, and looks accounts up. A large
//! one may also have products, which are only read, and which make it larger than a cache.
//!
//! A payment is four round trips (BEGIN, UPDATE, INSERT, COMMIT), and a fifth if it also replaces the
//! account's document. An account counts its payments, so every answer says how far the account has
//! come. An answer that is behind one acknowledged before it was asked for is a reordering, and ends
//! the run. The books hold what was acknowledged, and the audit compares them with the database.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio_postgres::Client;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;

use super::roll::{Class, Tenant};
use super::session::{Row, Session, Statement, setback};
use crate::database::{Database, Setback};
use crate::driver::{self, Attempt};
use crate::laps::{Laps, Stage};

pub const ACCOUNTS: usize = 200;
pub const LARGE_ACCOUNTS: usize = 20_000;
/// Four fill one of PostgreSQL's pages, and none is large enough for it to store apart.
pub const PRODUCT_BYTES: usize = 1_950;
const PRODUCTS_IN_A_COPY: usize = 1_000;
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

/// Documents are cut from this, so that they do not compress and need not be remembered.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; 32 << 20];
    SmallRng::seed_from_u64(0).fill_bytes(&mut noise);
    noise
});

fn document(account: usize, payments: i64, bytes: usize) -> &'static [u8] {
    let mut dice = SmallRng::seed_from_u64((account as u64) << 40 | payments as u64);
    &NOISE[dice.random_range(..NOISE.len() - bytes)..][..bytes]
}

fn description(seed: u64, product: usize) -> &'static [u8] {
    document(product, seed as u32 as i64, PRODUCT_BYTES)
}

pub async fn fill(client: &Client, tenant: &Tenant) -> Result<()> {
    let Tenant { name, accounts, document_bytes, .. } = tenant;
    let script = format!(
        "DROP TABLE IF EXISTS accounts, payments, documents, products;
        CREATE TABLE accounts (id integer PRIMARY KEY, owner text NOT NULL,
            balance bigint NOT NULL, payments bigint NOT NULL);
        CREATE TABLE payments (id bigserial PRIMARY KEY, account integer NOT NULL,
            amount bigint NOT NULL);
        INSERT INTO accounts SELECT id, '{name}', 0, 0 FROM generate_series(0, {accounts} - 1) id"
    );
    client.batch_execute(&script).await?;
    if *document_bytes > 0 {
        // They start empty, so that filling a fleet does not itself overload a slow disk.
        let script = "CREATE TABLE documents (account integer PRIMARY KEY, body bytea NOT NULL);
            INSERT INTO documents SELECT id, '' FROM accounts";
        client.batch_execute(script).await?;
    }
    if tenant.products > 0 {
        let script = "CREATE TABLE products (id integer PRIMARY KEY, description bytea NOT NULL)";
        client.batch_execute(script).await?;
    }
    for first in (0..tenant.products).step_by(PRODUCTS_IN_A_COPY) {
        let products = first..tenant.products.min(first + PRODUCTS_IN_A_COPY);
        while let Err(error) = copy_products(client, tenant.seed, products.clone()).await {
            ensure!(Setback::of(&error) == Setback::Retryable, error);
        }
    }
    Ok(())
}

async fn copy_products(
    client: &Client,
    seed: u64,
    products: Range<usize>,
) -> Result<u64, tokio_postgres::Error> {
    let sink = client.copy_in("COPY products FROM STDIN (FORMAT binary)").await?;
    let mut writer = pin!(BinaryCopyInWriter::new(sink, &[Type::INT4, Type::BYTEA]));
    for product in products {
        writer.as_mut().write(&[&(product as i32), &description(seed, product)]).await?;
    }
    writer.finish().await
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Account {
    balance: i64,
    payments: i64,
}

#[derive(Clone, Copy)]
pub struct Payment {
    account: usize,
    amount: i64,
}

pub struct Books {
    owner: String,
    seed: u64,
    accounts: usize,
    products: usize,
    payments_percent: u32,
    hides_driver: bool,
    document_bytes: usize,
    pages: Mutex<Pages>,
}

#[derive(Clone)]
struct Pages {
    expected: Vec<Account>,
    /// The most payments that any finished transaction has seen in each account.
    seen: Vec<i64>,
    /// Documents written since the books were opened. Earlier runs may have used other sizes.
    rewritten: Vec<bool>,
    /// Each with the id that it was given.
    in_doubt: Vec<(i64, Payment)>,
    /// Payments that have begun, and were not seen to commit.
    unfinished: usize,
}

impl Pages {
    fn enter(&mut self, payment: Payment) {
        self.expected[payment.account].balance += payment.amount;
        self.expected[payment.account].payments += 1;
        self.rewritten[payment.account] = true;
    }
}

impl Books {
    pub async fn open(client: &Client, tenant: &Tenant) -> Result<Books> {
        let expected = accounts(client, &tenant.name, tenant.accounts).await?;
        let pages = Pages {
            seen: expected.iter().map(|account| account.payments).collect(),
            expected,
            rewritten: vec![false; tenant.accounts],
            in_doubt: Vec::new(),
            unfinished: 0,
        };
        Ok(Books {
            owner: tenant.name.clone(),
            seed: tenant.seed,
            accounts: tenant.accounts,
            products: tenant.products,
            payments_percent: tenant.habits.payments_percent,
            hides_driver: tenant.habits.hides_driver,
            document_bytes: tenant.document_bytes,
            pages: Mutex::new(pages),
        })
    }

    /// The payments that failed after their BEGIN was answered, if none is under way.
    pub fn interrupted(&self) -> usize {
        self.pages.lock().unfinished
    }

    /// Settles what is in doubt, and adds to `wrong` whatever the database has otherwise.
    pub async fn audit(&self, client: &Client, wrong: &mut Vec<String>) -> Result<()> {
        let mut pages = self.pages.lock().clone();
        client.batch_execute("BEGIN READ ONLY").await?;
        for (id, payment) in std::mem::take(&mut pages.in_doubt) {
            let query = "SELECT 1 FROM payments WHERE id = $1 AND account = $2 AND amount = $3";
            let account = payment.account as i32;
            if client.query_opt(query, &[&id, &account, &payment.amount]).await?.is_some() {
                pages.enter(payment);
            }
        }
        let mut paid = vec![Account::default(); self.accounts];
        let query = "SELECT account, sum(amount)::bigint, count(*) FROM payments GROUP BY 1";
        for row in client.query_typed(query, &[]).await? {
            let account = Account { balance: row.try_get(1)?, payments: row.try_get(2)? };
            paid[row.try_get::<_, i32>(0)? as usize] = account;
        }
        let found = accounts(client, &self.owner, self.accounts).await?;
        for (id, expected) in pages.expected.iter().enumerate() {
            let (found, paid) = (found[id], paid[id]);
            if [found, paid] != [*expected; 2] {
                wrong.push(format!(
                    "account {id} is {found:?} and its payments make {paid:?}, not {expected:?}"
                ));
            }
            if self.document_bytes > 0 && pages.rewritten[id] {
                let query = "SELECT body FROM documents WHERE account = $1";
                let row = client.query_one(query, &[&(id as i32)]).await?;
                let last = document(id, expected.payments, self.document_bytes);
                if row.try_get::<_, &[u8]>(0)? != last {
                    wrong.push(format!("account {id} does not have its last document"));
                }
            }
        }
        Ok(client.batch_execute("COMMIT").await?)
    }

    /// The number of payments in an answer, which must be the tenant's own and at least `floor`.
    fn check(&self, row: &Row, floor: i64) -> Result<i64> {
        let (owner, payments) = (str::from_utf8(row.bytes(0)?)?, row.bigint(1)?);
        ensure!(owner == self.owner, "a row of {owner} was in an answer");
        ensure!(payments >= floor, "an account went back from payment {floor} to {payments}");
        Ok(payments)
    }

    fn saw(&self, account: usize, payments: i64) {
        let seen = &mut self.pages.lock().seen[account];
        *seen = payments.max(*seen);
    }
}

async fn accounts(client: &Client, owner: &str, count: usize) -> Result<Vec<Account>> {
    let query =
        format!("SELECT balance, payments FROM accounts WHERE owner = '{owner}' ORDER BY id");
    let rows = client.query_typed(&query, &[]).await?;
    ensure!(rows.len() == count, "it has {} of its {count} accounts", rows.len());
    rows.iter()
        .map(|it| Ok(Account { balance: it.try_get(0)?, payments: it.try_get(1)? }))
        .collect()
}

pub enum Request {
    LookUp { account: usize },
    Browse { product: usize },
    Pay(Payment),
}

/// One connection's user.
pub struct Teller {
    database: Database,
    books: Arc<Books>,
    random: SmallRng,
    connection: Option<Session>,
    laps: Laps,
}

const LOOK_UP: Statement =
    Statement { name: "s0", sql: "SELECT owner, payments FROM accounts WHERE id = $1" };
const CREDIT: Statement = Statement {
    name: "s1",
    sql: "UPDATE accounts SET balance = balance + $2, payments = payments + 1
        WHERE id = $1 RETURNING owner, payments",
};
const RECORD: Statement = Statement {
    name: "s2",
    sql: "INSERT INTO payments (account, amount) VALUES ($1, $2) RETURNING id",
};
const REWRITE: Statement =
    Statement { name: "s3", sql: "UPDATE documents SET body = $2 WHERE account = $1" };
const BROWSE: Statement =
    Statement { name: "s4", sql: "SELECT description FROM products WHERE id = $1" };

async fn connect(database: &Database, books: &Books) -> Result<Session> {
    let mut session = Session::open(database).await?;
    session.hides_driver = books.hides_driver;
    session.prepare(&[LOOK_UP, CREDIT, RECORD]).await?;
    if books.document_bytes > 0 {
        session.prepare(&[REWRITE]).await?;
    }
    if books.products > 0 {
        session.prepare(&[BROWSE]).await?;
    }
    Ok(session)
}

impl Teller {
    pub async fn open(
        database: &Database,
        tenant: &Tenant,
        number: u32,
        books: Arc<Books>,
    ) -> Result<Teller> {
        let connection = match tenant.class {
            Class::Waking | Class::Claiming => None,
            _ => Some(connect(database, &books).await?),
        };
        let random = SmallRng::seed_from_u64(tenant.seed ^ u64::from(number + 1));
        Ok(Teller { database: database.clone(), books, random, connection, laps: Laps::default() })
    }

    /// After an error nothing is applied, though a transaction may still be open.
    async fn transact(&mut self, session: &mut Session, request: &Request) -> Result<Attempt> {
        let Teller { books, laps, .. } = self;
        let account = match *request {
            Request::LookUp { account } | Request::Pay(Payment { account, .. }) => account,
            Request::Browse { product } => {
                let row = laps
                    .time(Stage::Read, session.query(BROWSE, &[&(product as i32).to_be_bytes()]))
                    .await?;
                let is_right = row.bytes(0)? == description(books.seed, product);
                ensure!(is_right, "product {product} has another description");
                return Ok(Attempt::Done);
            }
        };
        let (key, floor) = ((account as i32).to_be_bytes(), books.pages.lock().seen[account]);
        let &Request::Pay(payment) = request else {
            let row = laps.time(Stage::Read, session.query(LOOK_UP, &[&key])).await?;
            books.saw(account, books.check(&row, floor)?);
            return Ok(Attempt::Done);
        };
        laps.time(Stage::Begin, session.command("BEGIN")).await?;
        books.pages.lock().unfinished += 1;
        let amount = payment.amount.to_be_bytes();
        let row = laps.time(Stage::Update, session.query(CREDIT, &[&key, &amount])).await?;
        let payments = books.check(&row, floor + 1)?;
        let id =
            laps.time(Stage::Insert, session.query(RECORD, &[&key, &amount])).await?.bigint(0)?;
        if books.document_bytes > 0 {
            let body = document(account, payments, books.document_bytes);
            laps.time(Stage::Update, session.run(REWRITE, &[&key, body])).await?;
        }
        match laps.time(Stage::Commit, session.command("COMMIT")).await {
            Err(error) if setback(&error) == Setback::Severed => {
                books.pages.lock().in_doubt.push((id, payment));
                return Ok(Attempt::Unknown);
            }
            committed => committed?,
        }
        books.pages.lock().unfinished -= 1;
        books.pages.lock().enter(payment);
        books.saw(account, payments);
        Ok(Attempt::Done)
    }
}

impl driver::Client for Teller {
    type Request = Request;

    fn next_request(&mut self) -> Request {
        // The first accounts and products are the busiest.
        let Books { accounts, products, payments_percent, document_bytes, .. } = *self.books;
        let place = self.random.random::<f64>().powf(1.5);
        let account = (place * accounts as f64) as usize;
        if document_bytes == 0 && !self.random.random_ratio(payments_percent, 100) {
            return match products > 0 && self.random.random() {
                true => Request::Browse { product: (place * products as f64) as usize },
                false => Request::LookUp { account },
            };
        }
        Request::Pay(Payment { account, amount: self.random.random_range(1..10_000) })
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::LookUp { .. } => "look-up",
            Request::Browse { .. } => "product",
            Request::Pay(_) => "payment",
        }
    }

    async fn attempt(&mut self, request: &Request) -> Result<Attempt> {
        // As in any pool, one that was closed while it lay idle is replaced, and no request is lost.
        self.connection.take_if(Session::is_closed);
        let connection = match self.connection.take() {
            Some(connection) => Ok(connection),
            None => self.laps.time(Stage::Login, connect(&self.database, &self.books)).await,
        };
        let Ok(mut connection) = connection else {
            tokio::time::sleep(RECONNECT_PAUSE).await;
            return Ok(Attempt::Refused);
        };
        let (attempt, is_sound) = match self.transact(&mut connection, request).await {
            Ok(attempt) => (attempt, attempt == Attempt::Done),
            Err(error) => match setback(&error) {
                Setback::Retryable => {
                    (Attempt::Refused, connection.command("ROLLBACK").await.is_ok())
                }
                Setback::Severed => (Attempt::Refused, false),
                Setback::Fatal => return Err(error),
            },
        };
        self.connection = is_sound.then_some(connection);
        Ok(attempt)
    }

    fn hang_up(&mut self) {
        self.connection = None;
    }

    fn take_laps(&mut self) -> Laps {
        std::mem::take(&mut self.laps)
    }
}
