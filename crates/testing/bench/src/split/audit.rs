//! Holds every row of the tenant against what was loaded and what the clients were told.
//!
//! Each table is read whole, many slices at once. Its indexes are tried on a sample: the children of some parents are
//! listed, and must be those that the table had.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::Client;

use super::client::{Outcome, RECONNECT_PATIENCE, Transfer, begin_anywhere};
use super::schema::{Schema, Table};
use crate::database::{Database, Setback};

const SAMPLED_CHILDREN: i64 = 4000;
const SAMPLED_NUMBERS: i64 = 500;
const SLICE_BYTES: usize = 64 << 20;

/// For each parent of the sample, the sum of its children's ids.
type Children = BTreeMap<i64, i64>;

/// What was found among some of the rows that were loaded.
#[derive(Default)]
struct Slice {
    wrong: usize,
    missing: usize,
    children: Children,
}

pub struct Audit<'a> {
    schema: Schema,
    database: &'a Database,
    readers: usize,
    client: &'a Client,
    /// In order of id, from zero.
    transfers: &'a [Transfer],
    is_entered: Vec<bool>,
    /// What the transfers that have entries add to each account.
    gains: HashMap<i64, i64>,
    faults: BTreeMap<String, u64>,
}

impl Audit<'_> {
    /// Returns a sentence for each kind of thing that is wrong.
    pub async fn run(
        schema: Schema,
        database: &Database,
        readers: usize,
        transfers: &[Transfer],
    ) -> Result<Vec<String>> {
        let (is_entered, gains, faults) = (vec![false; transfers.len()], [].into(), [].into());
        let client = &database.connect_within(RECONNECT_PATIENCE).await?;
        let mut audit =
            Audit { schema, database, readers, client, transfers, is_entered, gains, faults };
        // Entries first, since they say which transfers happened.
        for table in Table::ALL.into_iter().rev() {
            audit.table(table).await?;
        }
        audit.unique_index().await?;
        let listed =
            client.query_one("SELECT count(*) FROM entry WHERE transfer >= 0", &[]).await?;
        let entered = audit.is_entered.iter().filter(|&&it| it).count();
        audit.count(entered.abs_diff(listed.get::<_, i64>(0) as usize), "transfers are not listed");
        let acknowledged = transfers.iter().filter(|it| it.outcome == Outcome::Acknowledged);
        let lost = acknowledged.filter(|it| !audit.is_entered[it.id as usize]).count();
        audit.count(lost, "acknowledged transfers have no entry");
        Ok(audit.faults.into_iter().map(|(what, count)| format!("{count} {what}")).collect())
    }

    async fn table(&mut self, table: Table) -> Result<()> {
        let (name, loaded) = (table.name(), self.schema.rows(table));
        let (schema, mut found) = (self.schema, Slice::default());
        for unloaded in ["id < 0".to_owned(), format!("id >= {loaded}")] {
            let query = format!("SELECT * FROM {name} WHERE {unloaded}");
            let mut rows = pin!(self.client.query_raw(&query, [0; 0]).await?);
            while let Some(row) = rows.try_next().await? {
                found.sample(loaded, row.get(1), row.get(0));
                found.wrong +=
                    usize::from(table != Table::Entry || !self.enter(row.get(2), row.get(1)));
            }
        }
        let (gains, database) = (Arc::new(self.gains.clone()), self.database);
        let read =
            |ids| tokio::spawn(Slice::read(schema, database.clone(), table, ids, gains.clone()));
        let mut slices = stream::iter(schema.slices(0..loaded, SLICE_BYTES).map(read))
            .buffer_unordered(self.readers);
        let Slice { mut wrong, mut missing, mut children } = found;
        while let Some(slice) = slices.next().await {
            let slice = slice??;
            (wrong, missing) = (wrong + slice.wrong, missing + slice.missing);
            slice.children.into_iter().for_each(|it| *children.entry(it.0).or_default() += it.1);
        }
        eprintln!("{name} has {wrong} wrong rows, and lacks {missing}");
        self.count(wrong, &format!("rows of {name} are wrong, there twice, or were refused"));
        self.count(missing, &format!("rows of {name} are missing"));
        let list =
            format!("SELECT sum(id)::bigint FROM {name} WHERE {} = $1", table.parent_column());
        let children = Vec::from_iter(children);
        let count_wrong = async |sample: &[(i64, i64)]| {
            let (client, mut wrong) = (database.connect_within(RECONNECT_PATIENCE).await?, 0);
            let list = client.prepare(&list).await?;
            for (parent, sum) in sample {
                let listed: Option<i64> = client.query_one(&list, &[parent]).await?.get(0);
                wrong += usize::from(listed != Some(*sum));
            }
            anyhow::Ok(wrong)
        };
        let samples = children.chunks(children.len() / self.readers + 1);
        let wrong = try_join_all(samples.map(&count_wrong)).await?.into_iter().sum();
        self.count(wrong, &format!("parents have the wrong children in the index of {name}"));
        Ok(())
    }

    /// Whether an entry for this transfer and account may be there.
    fn enter(&mut self, transfer: i64, account: i64) -> bool {
        let Some(Transfer { from, to, outcome, .. }) = self.transfers.get(transfer as usize) else {
            return false;
        };
        *self.gains.entry(*from).or_default() -= 1;
        *self.gains.entry(*to).or_default() += 1;
        let is_first = !std::mem::replace(&mut self.is_entered[transfer as usize], true);
        is_first && account == *from && *outcome != Outcome::Refused
    }

    async fn unique_index(&mut self) -> Result<()> {
        let find = self.client.prepare("SELECT id FROM customer WHERE number = $1").await?;
        let customers = self.schema.rows(Table::Customer);
        for id in (0..customers).step_by((customers / SAMPLED_NUMBERS + 1) as usize) {
            let found = self.client.query_opt(&find, &[&id]).await?.map(|row| row.get(0));
            self.count(usize::from(found != Some(id)), "customers are not found by their numbers");
        }
        Ok(())
    }

    fn count(&mut self, count: usize, fault: &str) {
        if count > 0 {
            *self.faults.entry(fault.to_owned()).or_default() += count as u64;
        }
    }
}

impl Slice {
    async fn read(
        schema: Schema,
        database: Database,
        table: Table,
        ids: Range<i64>,
        gains: Arc<HashMap<i64, i64>>,
    ) -> Result<Slice> {
        loop {
            let client = database.connect_within(RECONNECT_PATIENCE).await?;
            match Slice::read_once(schema, &client, table, ids.clone(), &gains).await {
                Err(error) if error.downcast_ref().map(Setback::of) == Some(Setback::Retryable) => {
                    eprintln!("a slice is read again: {error:#}");
                }
                slice => return slice,
            }
        }
    }

    async fn read_once(
        schema: Schema,
        client: &Client,
        table: Table,
        ids: Range<i64>,
        gains: &HashMap<i64, i64>,
    ) -> Result<Slice> {
        begin_anywhere(client, schema).await?;
        let query = format!("SELECT * FROM {} WHERE id >= $1 AND id < $2", table.name());
        let mut rows = pin!(client.query_raw(&query, [ids.start, ids.end]).await?);
        let (mut slice, mut note) = (Slice::default(), Vec::new());
        let mut is_seen = vec![false; (ids.end - ids.start) as usize];
        while let Some(row) = rows.try_next().await? {
            let (id, parent, number): (i64, i64, i64) = (row.get(0), row.get(1), row.get(2));
            slice.sample(schema.rows(table), parent, id);
            note.clear();
            schema.append_note(table, id, &mut note);
            let gain = gains.get(&id).filter(|_| table == Table::Account);
            let is_right = ids.contains(&id)
                && !std::mem::replace(&mut is_seen[(id - ids.start) as usize], true)
                && parent == schema.parent(table, id)
                && number == Schema::number(table, id) + gain.unwrap_or(&0)
                && row.get::<_, &str>(3).as_bytes() == note;
            slice.wrong += usize::from(!is_right);
        }
        Ok(Slice { missing: is_seen.iter().filter(|&&it| !it).count(), ..slice })
    }

    /// Of a table that was loaded with so many `rows`.
    fn sample(&mut self, rows: i64, parent: i64, child: i64) {
        if parent % ((rows / SAMPLED_CHILDREN) | 1) == 0 {
            *self.children.entry(parent).or_default() += child;
        }
    }
}
