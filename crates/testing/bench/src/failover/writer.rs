//! A client that numbers its commits and remembers what it was told of each.
//!
//! A commit inserts its number into a table without a key, so that applying it twice would show.
//! Odd numbers are lone statements. Even ones are transactions that also add one to the writer's
//! tally, so that applying half of one would show. No number is ever sent again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Error};

use crate::database::{Database, Setback};

const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

pub async fn create_tables(client: &Client, writers: usize) -> Result<()> {
    let tallies: Vec<String> = (0..writers).map(|writer| format!("({writer}, 0)")).collect();
    let script = format!(
        "CREATE TABLE commits (writer integer NOT NULL, number bigint NOT NULL);
        CREATE TABLE tallies (writer integer PRIMARY KEY, tally bigint NOT NULL);
        INSERT INTO tallies VALUES {}",
        tallies.join(", ")
    );
    client.batch_execute(&script).await.context("create the tables")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged,
    /// By an error that promises it, or because its commit was never sent.
    Refused,
    Unknown,
}

pub struct Write {
    pub sent: Instant,
    pub answered: Instant,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct Record {
    pub id: i32,
    pub node: usize,
    /// A write's number is its place here.
    pub writes: Vec<Write>,
    pub disconnections: Vec<(Instant, String)>,
    pub first_error: Option<String>,
}

pub struct Writer {
    database: Database,
    record: Record,
    /// After each commit it rests for up to this long, or until the bell rings.
    pub rest: Option<(Duration, watch::Receiver<()>)>,
}

impl Writer {
    pub fn new(id: i32, node: usize, database: Database) -> Writer {
        let record = Record { id, node, ..Record::default() };
        Writer { database, record, rest: None }
    }

    pub async fn write_until(mut self, stop: Arc<AtomicBool>) -> Result<Record> {
        while !stop.load(Ordering::Relaxed) {
            let Ok(client) = self.database.connect().await else {
                tokio::time::sleep(RECONNECT_PAUSE).await;
                continue;
            };
            while !stop.load(Ordering::Relaxed) && self.write(&client).await? {}
        }
        Ok(self.record)
    }

    /// Returns whether the connection is still there.
    async fn write(&mut self, client: &Client) -> Result<bool> {
        let (id, number) = (self.record.id, self.record.writes.len() as i64);
        let sent = Instant::now();
        let mut commit_sent = false;
        let result = send(client, id, number, &mut commit_sent).await;
        let outcome = match result.as_ref().map_err(Setback::of) {
            Ok(()) => Outcome::Acknowledged,
            Err(Setback::Severed) if commit_sent => Outcome::Unknown,
            Err(Setback::Severed | Setback::Retryable) => Outcome::Refused,
            Err(Setback::Fatal) => return result.map(|()| false).context(format!("writer {id}")),
        };
        self.record.writes.push(Write { sent, answered: Instant::now(), outcome });
        if let (Err(error), None) = (&result, &self.record.first_error) {
            self.record.first_error =
                Some(error.as_db_error().map_or(error.to_string(), |it| it.to_string()));
        }
        if let (Ok(()), Some((rest, bell))) = (&result, &mut self.rest) {
            _ = tokio::time::timeout(rest.mul_f64(rand::random()), bell.changed()).await;
        }
        if let Err(error) = result
            && client.batch_execute("ROLLBACK").await.is_err()
        {
            let reason = format!("{:#}", anyhow::Error::from(error));
            self.record.disconnections.push((Instant::now(), reason));
            return Ok(false);
        }
        Ok(true)
    }
}

fn is_tallied(number: i64) -> bool {
    number % 2 == 0
}

async fn send(client: &Client, id: i32, number: i64, commit_sent: &mut bool) -> Result<(), Error> {
    let insert = async || {
        let row = [(&id as _, Type::INT4), (&number as _, Type::INT8)];
        client.query_typed("INSERT INTO commits VALUES ($1, $2)", &row).await.map(drop)
    };
    if !is_tallied(number) {
        *commit_sent = true;
        return insert().await;
    }
    client.batch_execute("BEGIN").await?;
    let add = "UPDATE tallies SET tally = tally + 1 WHERE writer = $1";
    client.query_typed(add, &[(&id, Type::INT4)]).await?;
    insert().await?;
    *commit_sent = true;
    client.batch_execute("COMMIT").await
}

impl Record {
    pub fn with(&self, outcome: Outcome) -> impl Iterator<Item = &Write> {
        self.writes.iter().filter(move |write| write.outcome == outcome)
    }

    /// A sentence for each way in which the database differs from what this writer was told.
    pub async fn audit(&self, client: &Client) -> Result<Vec<String>> {
        let rows =
            client.query("SELECT number FROM commits WHERE writer = $1", &[&self.id]).await?;
        let numbers = rows.iter().map(|row| row.try_get(0)).collect::<Result<Vec<i64>, _>>()?;
        let tally = "SELECT tally FROM tallies WHERE writer = $1";
        Ok(self.compare(&numbers, client.query_one(tally, &[&self.id]).await?.try_get(0)?))
    }

    fn compare(&self, numbers: &[i64], tally: i64) -> Vec<String> {
        let mut wrong = Vec::new();
        let mut copies = vec![0; self.writes.len()];
        for &number in numbers {
            match copies.get_mut(number as usize) {
                Some(count) => *count += 1,
                None => wrong.push(format!("{number} is there but was never sent")),
            }
        }
        for (number, (write, copies)) in self.writes.iter().zip(copies).enumerate() {
            match (write.outcome, copies) {
                (Outcome::Acknowledged, 1) | (Outcome::Refused, 0) | (Outcome::Unknown, 0 | 1) => {}
                (outcome, _) => {
                    wrong.push(format!("{number} was {outcome:?}, and has {copies} rows"))
                }
            }
        }
        let tallied = numbers.iter().filter(|&&number| is_tallied(number)).count();
        if tally != tallied as i64 {
            wrong.push(format!("its tally is {tally} for {tallied} transactions"));
        }
        wrong.iter().map(|complaint| format!("writer {}: {complaint}", self.id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_damage_is_noticed() {
        let now = Instant::now();
        let writes = [Outcome::Acknowledged, Outcome::Refused, Outcome::Unknown]
            .map(|outcome| Write { sent: now, answered: now, outcome });
        let record = Record { id: 7, writes: writes.into(), ..Record::default() };

        assert!(record.compare(&[0], 1).is_empty());
        assert!(record.compare(&[0, 2], 2).is_empty());
        assert_eq!(record.compare(&[], 0), ["writer 7: 0 was Acknowledged, and has 0 rows"]);
        assert_eq!(record.compare(&[0, 2, 2], 3), ["writer 7: 2 was Unknown, and has 2 rows"]);
        assert_eq!(record.compare(&[0, 1], 1), ["writer 7: 1 was Refused, and has 1 rows"]);
        assert_eq!(record.compare(&[0, 3], 1), ["writer 7: 3 is there but was never sent"]);
        assert_eq!(record.compare(&[0], 2), ["writer 7: its tally is 2 for 1 transactions"]);
    }
}
