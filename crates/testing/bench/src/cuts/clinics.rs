//! Appointments at many clinics. Most requests are one query, outside any transaction.
//!
//! A booking looks at a doctor's day before it adds to it, and a few doctors are far busier than the rest.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const DOCTORS_PER_CLINIC: i32 = 4;
const DAYS: i32 = 200;

const SCHEMA: &str = "
    CREATE TABLE doctors (
        clinic integer, number integer, booked integer NOT NULL DEFAULT 0, PRIMARY KEY (clinic, number)
    );
    CREATE TABLE visits (
        clinic integer, doctor integer, day integer, place integer, note text NOT NULL,
        PRIMARY KEY (clinic, doctor, day, place),
        FOREIGN KEY (clinic, doctor) REFERENCES doctors
    );";

pub struct Clinics(pub usize);

pub struct Request {
    act: Act,
    clinic: i32,
    doctor: i32,
    day: i32,
}

#[derive(Clone, Copy, PartialEq)]
enum Act {
    Book,
    Day,
    Staff,
}

impl App for Clinics {
    type Request = Request;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM visits";
    const FLAWS: &[&str] = &["SELECT count(*) FROM doctors
        LEFT JOIN (SELECT clinic, doctor AS number, count(*) FROM visits GROUP BY 1, 2) v USING (clinic, number)
        WHERE booked <> coalesce(count, 0)"];

    fn script(&self) -> Vec<String> {
        let fill = format!(
            "INSERT INTO doctors SELECT c, d FROM generate_series(0, {} - 1) c, generate_series(1, {DOCTORS_PER_CLINIC}) d",
            self.0
        );
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let act = match dice.random_range(0..10) {
            ..3 => Act::Book,
            3..7 => Act::Day,
            7.. => Act::Staff,
        };
        let (doctor, day) = (dice.random_range(1..=DOCTORS_PER_CLINIC), dice.random_range(0..DAYS));
        Request { act, clinic: skewed(dice, self.0) as i32, doctor, day }
    }

    fn kind(request: &Request) -> &'static str {
        ["book", "day", "staff"][request.act as usize]
    }

    fn adds_row(request: &Request) -> bool {
        request.act == Act::Book
    }

    fn is_one_statement(request: &Request) -> bool {
        request.act != Act::Book
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<()> {
        let Request { act, clinic, doctor, day } = request;
        if *act == Act::Staff {
            let staff = sql.rows("SELECT * FROM doctors WHERE clinic = $1", &[clinic]).await?;
            ensure!(staff.len() == DOCTORS_PER_CLINIC as usize, "clinic {clinic} lacks a doctor");
            return Ok(());
        }
        if *act == Act::Book {
            let count = "UPDATE doctors SET booked = booked + 1 WHERE clinic = $1 AND number = $2 RETURNING 1";
            sql.row(count, &[clinic, doctor]).await?;
        }
        let list = "SELECT place FROM visits WHERE clinic = $1 AND doctor = $2 AND day = $3 ORDER BY place";
        let places = sql.rows(list, &[clinic, doctor, day]).await?;
        let next = places.len() as i32;
        ensure!(places.iter().map(|it| it.get::<_, i32>(0)).eq(0..next), "a day has a gap");
        if *act == Act::Book {
            let book = "INSERT INTO visits VALUES ($1, $2, $3, $4, 'A cough.')";
            sql.rows(book, &[clinic, doctor, day, &next]).await?;
        }
        Ok(())
    }

    fn committed(&self, (): ()) {}
}
