//! The tenant: one table of narrow or of wide rows, with a second index, and a sum over all of it.

use std::fmt::Write;
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::database::Database;

const TABLE: &str = "
    CREATE TABLE line (id bigint PRIMARY KEY, orders bigint, item int, amount bigint, note text);
    CREATE INDEX ON line (orders)";
const LINES_PER_ORDER: i64 = 10;
const LOADERS: i64 = 4;
const COPY_BYTES: u64 = 64 << 20;
const MESSAGE_BYTES: usize = 256 << 10;
const WORDS: u64 = 20_000;

#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Width {
    /// About 70 bytes with their index entries, as the lines of orders have.
    Narrow,
    /// About 535, mostly words.
    Wide,
}

#[derive(Clone, Copy)]
pub struct Table {
    width: Width,
    pub rows: i64,
}

/// The rows, and the sums of their amounts and of their notes' lengths.
pub type Sums = [i64; 3];

impl Table {
    pub fn of_size(width: Width, bytes: u64) -> Table {
        Table { width, rows: (bytes / width.row_bytes()) as i64 }
    }

    pub async fn load(self, database: &Database) -> Result<Sums> {
        database.connect().await?.batch_execute(TABLE).await?;
        let rows_per_copy = (COPY_BYTES / self.width.row_bytes()) as i64;
        let load = move |database: Database, loader: i64| async move {
            let (client, mut sums) = (database.connect().await?, Sums::default());
            for first in
                (loader * rows_per_copy..self.rows).step_by((LOADERS * rows_per_copy) as usize)
            {
                let mut copy = pin!(client.copy_in("COPY line FROM STDIN").await?);
                let (mut random, mut lines) =
                    (SmallRng::seed_from_u64(first as u64), String::new());
                for id in first..self.rows.min(first + rows_per_copy) {
                    let (item, amount) =
                        (random.random_range(0..100_000), random.random_range(0..10_000));
                    let note = self.width.note(&mut random);
                    writeln!(lines, "{id}\t{}\t{item}\t{amount}\t{note}", id / LINES_PER_ORDER)?;
                    sums = add(sums, [1, amount, note.len() as i64]);
                    if lines.len() >= MESSAGE_BYTES {
                        copy.send(Bytes::from(std::mem::take(&mut lines))).await?;
                    }
                }
                copy.send(Bytes::from(lines)).await?;
                copy.finish().await?;
            }
            anyhow::Ok(sums)
        };
        let loaders = (0..LOADERS).map(|loader| tokio::spawn(load(database.clone(), loader)));
        try_join_all(loaders).await?.into_iter().try_fold([0; 3], |all, sums| Ok(add(all, sums?)))
    }

    /// What the table has, and how many rows its second index has.
    pub async fn sum(database: &Database) -> Result<(Sums, i64)> {
        let client = database.connect().await?;
        let sums = "SELECT count(*), sum(amount)::bigint, sum(length(note))::bigint FROM line";
        let row = client.query_one(sums, &[]).await?;
        let entries =
            client.query_one("SELECT count(orders) FROM line WHERE orders >= 0", &[]).await?;
        Ok(([0, 1, 2].map(|column| row.get(column)), entries.get(0)))
    }
}

fn add(one: Sums, other: Sums) -> Sums {
    std::array::from_fn(|at| one[at] + other[at])
}

impl Width {
    fn row_bytes(self) -> u64 {
        match self {
            Width::Narrow => 70,
            Width::Wide => 535,
        }
    }

    /// A few words are far commoner than the rest.
    fn note(self, random: &mut SmallRng) -> String {
        let mut note = String::new();
        while (note.len() as u64) < self.row_bytes() - Width::Narrow.row_bytes() {
            let rank = (WORDS as f64).powf(random.random()) as u64;
            let letters = rank.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
            let letters = letters.into_iter().take(2 + rank.ilog2() as usize / 2);
            note.extend(letters.map(|it| char::from(b'a' + it % 26)).chain([' ']));
        }
        note
    }
}
