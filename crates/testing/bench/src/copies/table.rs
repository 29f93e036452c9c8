//! The tenant: one table of narrow or of wide rows, with a second index, and a sum over all of it.

use std::fmt::Write;
use std::ops::Range;
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::database::Database;

const TABLE: &str = "
    CREATE TABLE line (id bigint PRIMARY KEY, orders bigint, item int, amount bigint, note text);
    CREATE INDEX ON line (orders)";
const LINES_PER_ORDER: i64 = 10;
const MESSAGE_BYTES: u64 = 256 << 10;
const MESSAGES_AHEAD: usize = 4;
/// What a row and its index entry count without a note.
const FIXED_BYTES: u64 = 42;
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

    /// With one `COPY`, as a dump does.
    pub async fn load(self, database: &Database) -> Result<Sums> {
        let (client, mut sums) = (database.connect().await?, Sums::default());
        client.batch_execute(TABLE).await?;
        let mut copy = pin!(client.copy_in("COPY line FROM STDIN").await?);
        let rows_per_message = (MESSAGE_BYTES / self.width.row_bytes()) as i64;
        let write = |first| {
            spawn_blocking(move || self.lines(first..self.rows.min(first + rows_per_message)))
        };
        let firsts = (0..self.rows).step_by(rows_per_message as usize);
        let mut messages = stream::iter(firsts).map(write).buffered(MESSAGES_AHEAD);
        while let Some((lines, more)) = messages.try_next().await? {
            sums = add(sums, more);
            copy.send(Bytes::from(lines)).await?;
        }
        copy.finish().await?;
        Ok(sums)
    }

    fn lines(self, ids: Range<i64>) -> (String, Sums) {
        let mut random = SmallRng::seed_from_u64(ids.start as u64);
        let (mut lines, mut sums) = (String::new(), Sums::default());
        for id in ids {
            let (item, amount) = (random.random_range(0..100_000), random.random_range(0..10_000));
            let note = self.width.note(&mut random);
            _ = writeln!(lines, "{id}\t{}\t{item}\t{amount}\t{note}", id / LINES_PER_ORDER);
            sums = add(sums, [1, amount, note.len() as i64]);
        }
        (lines, sums)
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
        while (note.len() as u64) < self.row_bytes() - FIXED_BYTES {
            let rank = (WORDS as f64).powf(random.random()) as u64;
            let letters = rank.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
            let letters = letters.into_iter().take(2 + rank.ilog2() as usize / 2);
            note.extend(letters.map(|it| char::from(b'a' + it % 26)).chain([' ']));
        }
        note
    }
}
