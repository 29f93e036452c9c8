//! Readings of meters. Every request is one statement outside any transaction: a batch that is added and summed up, or a join.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const METERS_PER_SITE: i32 = 6;
const TARIFFS: i32 = 5;

const SCHEMA: &str = "
    CREATE TABLE tariffs (id integer PRIMARY KEY, price bigint NOT NULL);
    CREATE TABLE meters (
        site integer, number integer, tariff integer NOT NULL REFERENCES tariffs, total bigint NOT NULL DEFAULT 0,
        PRIMARY KEY (site, number)
    );
    CREATE TABLE readings (
        site integer, meter integer, batch bigint, amount integer NOT NULL, PRIMARY KEY (site, meter, batch),
        FOREIGN KEY (site, meter) REFERENCES meters
    );";

pub struct Meters(pub usize);

pub enum Request {
    Report { site: i32, batch: i64, amounts: Vec<i32> },
    Bill { site: i32 },
    Compare { sites: [i32; 2] },
}

impl Meters {
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.02;
}

impl App for Meters {
    type Request = Request;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM readings WHERE meter = 1";
    const FLAWS: &[&str] = &["SELECT count(*) FROM meters
        LEFT JOIN (SELECT site, meter AS number, sum(amount) FROM readings GROUP BY 1, 2) r USING (site, number)
        WHERE total <> coalesce(sum, 0)"];

    fn script(&self) -> Vec<String> {
        let fill = format!(
            "INSERT INTO tariffs SELECT n, 10 + n FROM generate_series(0, {TARIFFS} - 1) n;
            INSERT INTO meters SELECT s, n, (s + n) % {TARIFFS}
            FROM generate_series(0, {} - 1) s, generate_series(1, {METERS_PER_SITE}) n",
            self.0
        );
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let sites @ [site, _] = [(); 2].map(|()| skewed(dice, self.0) as i32);
        if dice.random_bool(Meters::SHARE_BETWEEN_GROUPS) {
            return Request::Compare { sites };
        }
        if dice.random() {
            return Request::Bill { site };
        }
        let amounts = Vec::from_iter((0..METERS_PER_SITE).map(|_| dice.random_range(0..1000)));
        Request::Report { site, batch: dice.random(), amounts }
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::Report { .. } => "report",
            Request::Bill { .. } => "bill",
            Request::Compare { .. } => "compare",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::Report { .. })
    }

    fn is_one_statement(_: &Request) -> bool {
        true
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<()> {
        let (rows, expected) = match request {
            Request::Report { site, batch, amounts } => {
                let report = "WITH added AS (
                        INSERT INTO readings SELECT $1, n, $2, amount FROM unnest($3::int[]) WITH ORDINALITY AS a (amount, n)
                        RETURNING meter, amount
                    )
                    UPDATE meters SET total = total + amount FROM added WHERE site = $1 AND number = meter RETURNING 1";
                (sql.rows(report, &[site, batch, amounts]).await?, amounts.len())
            }
            Request::Bill { site } => {
                let bill = "SELECT number, total * price FROM meters JOIN tariffs ON tariff = id WHERE site = $1";
                (sql.rows(bill, &[site]).await?, METERS_PER_SITE as usize)
            }
            Request::Compare { sites: [one, other] } => {
                let compare =
                    "SELECT site, sum(total) FROM meters WHERE site IN ($1, $2) GROUP BY 1";
                (sql.rows(compare, &[one, other]).await?, 1 + usize::from(one != other))
            }
        };
        ensure!(rows.len() == expected, "{} rows, and not {expected}", rows.len());
        Ok(())
    }

    fn committed(&self, (): ()) {}
}
