//! The calls that move a partition's leader, or a whole tenant to another cell, by hand.

use rookery_layout::PartitionId;
use rookery_runtime::CellId;

use super::databases::summary;
use crate::api::{ChangeCell, Database, MovePartition};
use crate::directory::{Destination, Request};
use crate::record::TenantRecord;
use crate::{Control, Error, Result};

impl Control {
    /// Returns once the move is recorded. From then on it survives any crash.
    pub async fn move_partition(&self, name: &str, order: MovePartition) -> Result<Database> {
        let record = self.current(name).await?;
        let partition = PartitionId(order.partition);
        if record.serving().all(|it| it.id != partition) {
            return Err(Error::NotFound(format!(
                "database {name:?} has no partition {}; `rookery db show` lists them",
                partition.0
            )));
        }
        if let Some(cell) = self.cell_of_stranger(&order.to.to_string()).await? {
            let lead = Some((partition, order.to.to_string()));
            return self.send_away(&record, Destination { cell, lead }).await;
        }
        let mut reports = self.report(&record).await.into_iter().flat_map(|it| it.partitions);
        let seen = reports.find(|it| it.0 == partition).and_then(|it| it.1);
        let (leader, _) = seen.ok_or_else(|| self.leaderless(&record, partition))?;
        let request =
            Request::Move { name: name.to_owned(), partition, leader, to: order.to.to_string() };
        Ok(summary(&self.order(&request).await?))
    }

    /// Returns once this cell has given the database up. From then on the move survives any crash.
    pub async fn change_cell(&self, name: &str, order: ChangeCell) -> Result<Database> {
        let (record, cell) = (self.current(name).await?, CellId(order.cell));
        if !self.agent.cells().contains(&cell) {
            self.catch_up_with_root().await?;
        }
        if !self.agent.cells().contains(&cell) {
            return Err(Error::no_cell(cell));
        }
        self.send_away(&record, Destination { cell, lead: None }).await
    }

    async fn send_away(&self, record: &TenantRecord, to: Destination) -> Result<Database> {
        let request = Request::Leave { name: record.name.to_string(), id: record.id, to };
        let leaving = self.order(&request).await?;
        // A directory that is salvaged recovers from the mirrors.
        self.tell_all(crate::node::agent::Request::CatchUp).await;
        Ok(summary(&leaving))
    }
}
