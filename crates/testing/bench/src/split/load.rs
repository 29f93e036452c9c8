//! Filling the tenant: whole, with one `COPY` for each table, or already split, with many side by side.

use std::ops::Range;
use std::pin::pin;
use std::time::Instant;

use anyhow::Result;
use futures::SinkExt;
use futures::future::try_join_all;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio_postgres::Client;

use super::client::{RECONNECT_PATIENCE, begin_anywhere};
use super::schema::{Schema, Table};
use crate::database::{Database, Setback};

const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_AHEAD_MAX: usize = 4;
/// Of each `COPY` into a split tenant.
const SLICE_BYTES: usize = 16 << 20;

const TABLES: &str = "
    CREATE TABLE branch (id bigint PRIMARY KEY);
    CREATE TABLE customer (id bigserial PRIMARY KEY, branch_id bigint, number bigint, note text);
    CREATE TABLE account (id bigserial PRIMARY KEY, customer_id bigint, balance bigint, note text);
    CREATE TABLE entry (id bigserial PRIMARY KEY, account_id bigint, transfer bigint, note text)";
/// A whole tenant builds these quickest after its rows are in, and a split one along with them.
const INDEXES: [&str; 3] = [
    "CREATE INDEX ON customer (branch_id); CREATE UNIQUE INDEX ON customer (number)",
    "CREATE INDEX ON account (customer_id)",
    "CREATE INDEX ON entry (account_id); CREATE INDEX ON entry (transfer)",
];
/// The foreign keys are checked only for new rows.
const CONSTRAINTS: &str = "
    ALTER TABLE customer ADD FOREIGN KEY (branch_id) REFERENCES branch NOT VALID;
    ALTER TABLE account ADD FOREIGN KEY (customer_id) REFERENCES customer NOT VALID;
    ALTER TABLE entry ADD FOREIGN KEY (account_id) REFERENCES account NOT VALID";

#[derive(Clone, Copy)]
pub struct Load<'a> {
    pub schema: Schema,
    pub database: &'a Database,
    /// For each table. Without any it is one `COPY`, whose rows an empty table takes without a second write.
    pub loaders: Option<usize>,
}

impl Load<'_> {
    /// Before the tenant is split, since a layout hashes an index that is newer than itself.
    pub async fn create(self) -> Result<()> {
        let client = self.database.connect_within(RECONNECT_PATIENCE).await?;
        let last = self.schema.branches() - 1;
        client.batch_execute(TABLES).await?;
        client
            .batch_execute(&format!("INSERT INTO branch SELECT generate_series(0, {last})"))
            .await?;
        if self.loaders.is_some() {
            client.batch_execute(&INDEXES.join(";")).await?;
        }
        Ok(())
    }

    /// After [`Load::create`]. It leaves out what an earlier run has done.
    pub async fn run(self) -> Result<()> {
        let client = self.database.connect_within(RECONNECT_PATIENCE).await?;
        if !client.query("SELECT FROM pg_constraint WHERE contype = 'f'", &[]).await?.is_empty() {
            return Ok(());
        }
        try_join_all(Table::ALL.map(|table| self.fill(table))).await?;
        Ok(self
            .database
            .connect_within(RECONNECT_PATIENCE)
            .await?
            .batch_execute(CONSTRAINTS)
            .await?)
    }

    async fn fill(self, table: Table) -> Result<()> {
        let (client, name) =
            (self.database.connect_within(RECONNECT_PATIENCE).await?, table.name());
        let (began, rows) = (Instant::now(), self.schema.rows(table));
        match self.loaders {
            None => {
                self.copy(&client, table, 0..rows).await?;
                client.batch_execute(INDEXES[table as usize]).await?;
            }
            Some(loaders) => {
                let slices = Mutex::new(self.schema.slices(0..rows, SLICE_BYTES));
                let next = || slices.lock().next();
                try_join_all((0..loaders).map(|_| self.copy_each(table, next))).await?;
            }
        }
        eprintln!("{rows} rows of {name} are in after {:.0?}", began.elapsed());
        client.batch_execute(&format!("SELECT setval('{name}_id_seq', {rows} + 1)")).await?;
        Ok(())
    }

    async fn copy_each(self, table: Table, next: impl Fn() -> Option<Range<i64>>) -> Result<()> {
        let mut client = self.database.connect_within(RECONNECT_PATIENCE).await?;
        let first_row = format!("SELECT FROM {} WHERE id = $1", table.name());
        while let Some(ids) = next() {
            while client.query_opt(&first_row, &[&ids.start]).await?.is_none()
                && let Err(error) = self.copy_anywhere(&client, table, ids.clone()).await
            {
                match error.downcast_ref().map(Setback::of) {
                    None | Some(Setback::Fatal) => return Err(error),
                    _ => eprintln!("a COPY has failed: {error:#}"),
                }
                client = self.database.connect_within(RECONNECT_PATIENCE).await?;
            }
        }
        Ok(())
    }

    async fn copy_anywhere(self, client: &Client, table: Table, ids: Range<i64>) -> Result<()> {
        begin_anywhere(client, self.schema).await?;
        self.copy(client, table, ids).await?;
        Ok(client.batch_execute("COMMIT").await?)
    }

    async fn copy(self, client: &Client, table: Table, ids: Range<i64>) -> Result<()> {
        let schema = self.schema;
        let make = |ids| tokio::task::spawn_blocking(move || schema.lines(table, ids));
        let chunks = schema.slices(ids, CHUNK_BYTES).map(make);
        let mut chunks = stream::iter(chunks).buffered(CHUNKS_AHEAD_MAX);
        let mut copy = pin!(client.copy_in(&format!("COPY {} FROM STDIN", table.name())).await?);
        while let Some(chunk) = chunks.next().await {
            copy.send(chunk?).await?;
        }
        Ok(copy.finish().await.map(drop)?)
    }
}
