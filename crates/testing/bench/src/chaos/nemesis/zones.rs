//! A zone that is down while other nodes restart, or is lost for good while partitions each replace several of
//! their replicas.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::Rng;
use tokio::time::sleep;

use super::{Nemesis, POLL_PAUSE, RECOVERY_MAX};
use crate::local::Node;

/// About as long as it takes to replace three small replicas.
const MOVING_MILLIS: Range<u64> = 0..1_500;
/// Long enough for a node to start and to meet its peers.
const RESTARTING_MILLIS: Range<u64> = 1_000..3_000;
/// So that the fault takes no longer in a large cluster.
const RESTARTS_MAX: usize = 3;

impl Nemesis<'_> {
    /// Their partitions wait for the zone, and must serve with every commit once it is back.
    pub(super) async fn restart_beside(&mut self, zone: &[Node], spared: &[Node]) -> Result<()> {
        self.crash(zone, spared).await?;
        for node in spared.iter().take(RESTARTS_MAX) {
            if self.dice.random_ratio(1, 3) {
                node.terminate().await?;
            } else {
                self.cluster.kill(std::slice::from_ref(node)).await?;
            }
            self.cluster.start(node.index).await?;
            self.wait(RESTARTING_MILLIS).await;
            self.logbook.count_effect("a node restarted while a zone was down");
        }
        Ok(())
    }

    /// Every zone of every cell that has a node to spare has one drained, all at once. If there are
    /// several cells, tenants are sent to another too.
    pub(super) async fn lose_zone_mid_move(
        &mut self,
        zone: &[Node],
        spared: &[Node],
    ) -> Result<()> {
        let status = self.cluster.status().await?;
        let mut mates = BTreeMap::<_, Vec<_>>::new();
        for node in zone.iter().chain(spared) {
            mates.entry((node.cell, &node.zone)).or_default().push(node.index);
        }
        let drained = Vec::from_iter(mates.values().filter(|it| it.len() > 1).map(|it| it[0]));
        let mut orders =
            Vec::from_iter(drained.iter().map(|it| format!("fleet drain {it} --no-wait")));
        if let Some(cell) =
            zone[0].cell.filter(|&it| spared.iter().any(|node| node.cell != Some(it)))
        {
            let operated = self.operators.iter().take(crate::chaos::KINDS_OPERATED);
            orders.extend(operated.map(|it| format!("db move {} --cell {cell}", it.tenant.name)));
        }
        // A tenant that is busy with another move refuses its order, and is in mid-move anyway.
        let answers = join_all(orders.iter().map(|it| self.cluster.operate(&status, it))).await;
        for refusal in answers.into_iter().filter_map(Result::err) {
            self.logbook.note(format_args!("{refusal:#}"));
        }
        self.wait(MOVING_MILLIS).await;
        self.kill(zone).await?;
        self.serve_all(&spared[0]).await?;
        let listed = self.cluster.operate(&status, "db list").await.unwrap_or_default();
        if listed.as_array().into_iter().flatten().any(|it| it["moves_running"] != 0) {
            self.logbook.count_effect("a zone was lost in mid-move");
        }
        zone.iter().try_for_each(|node| self.replace_disk(node, None))?;

        let began = Instant::now();
        for undo in drained.iter().map(|node| format!("fleet drain {node} --undo")) {
            while let Err(error) = self.cluster.operate(&status, &undo).await {
                ensure!(began.elapsed() < RECOVERY_MAX, error);
                sleep(POLL_PAUSE).await;
            }
        }
        Ok(())
    }
}
