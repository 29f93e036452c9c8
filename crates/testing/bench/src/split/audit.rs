//! Holds every row of the tenant against what was loaded and what the clients were told.
//!
//! Each table is read whole. Its indexes are tried on a sample: the children of some parents are
//! listed, and must be those that the table had.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;

use anyhow::Result;
use futures::TryStreamExt;
use tokio_postgres::Client;

use super::client::{Outcome, Transfer};
use super::schema::{Schema, Table};

const SAMPLED_CHILDREN: i64 = 4000;
const SAMPLED_NUMBERS: i64 = 500;

pub struct Audit<'a> {
    schema: Schema,
    client: &'a Client,
    /// In order of id, from zero.
    transfers: &'a [Transfer],
    is_entered: Vec<bool>,
    /// What the transfers that have entries add to each account.
    gains: HashMap<i64, i64>,
    faults: BTreeMap<String, u64>,
}

impl<'a> Audit<'a> {
    /// Returns a sentence for each kind of thing that is wrong.
    pub async fn run(
        schema: Schema,
        client: &'a Client,
        transfers: &'a [Transfer],
    ) -> Result<Vec<String>> {
        let (is_entered, gains, faults) = (vec![false; transfers.len()], [].into(), [].into());
        let mut audit = Audit { schema, client, transfers, is_entered, gains, faults };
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
        let stride = (loaded / SAMPLED_CHILDREN) | 1;
        let (mut is_seen, mut children) = (vec![false; loaded as usize], BTreeMap::<_, i64>::new());
        let mut note = Vec::new();
        let mut rows = pin!(self.client.query_raw(&format!("SELECT * FROM {name}"), [0; 0]).await?);
        while let Some(row) = rows.try_next().await? {
            let (id, parent, number): (i64, i64, i64) = (row.get(0), row.get(1), row.get(2));
            if parent % stride == 0 {
                *children.entry(parent).or_default() += id;
            }
            let is_right = match is_seen.get_mut(id as usize) {
                None => table == Table::Entry && self.enter(number, parent),
                Some(is_seen) => {
                    note.clear();
                    self.schema.append_note(table, id, &mut note);
                    let gain = self.gains.get(&id).filter(|_| table == Table::Account);
                    !std::mem::replace(is_seen, true)
                        && parent == self.schema.parent(table, id)
                        && number == Schema::number(table, id) + gain.unwrap_or(&0)
                        && row.get::<_, &str>(3).as_bytes() == note
                }
            };
            if !is_right {
                self.count(1, &format!("rows of {name} are wrong, there twice, or were refused"));
            }
        }
        let missing = is_seen.iter().filter(|&&it| !it).count();
        self.count(missing, &format!("rows of {name} are missing"));
        let list =
            format!("SELECT sum(id)::bigint FROM {name} WHERE {} = $1", table.parent_column());
        let list = self.client.prepare(&list).await?;
        for (parent, sum) in children {
            let listed: Option<i64> = self.client.query_one(&list, &[&parent]).await?.get(0);
            let fault = format!("parents have the wrong children in the index of {name}");
            self.count(usize::from(listed != Some(sum)), &fault);
        }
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
