//! Faults that are timed to a change of members.
//!
//! Such a change takes a few milliseconds, so a fault at a random time all but never meets one. Here a
//! move is ordered, and the fault follows the moment at which some leader's list of members changes.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use rookery_cluster::Members;
use rookery_control::directory_of;
use rookery_layout::PartitionId;
use rookery_runtime::CellId;

use super::{Fault, Nemesis, SPELL};
use crate::fleet::Fleet;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const WATCH_MAX: Duration = Duration::from_secs(1);
/// Three replicas move in nine changes.
const CHANGES_MAX: usize = 9;
const STRIKES_MAX: usize = 4;
const ORDERS_MAX: usize = 5;
const AFTERMATH: Range<Duration> = Duration::from_millis(10)..Duration::from_secs(4);

impl Nemesis {
    pub(super) async fn interrupt_move(&self, tenant: usize, partition: PartitionId) {
        let dice = self.dice();
        let interruption = async {
            let (partition, members) = self.await_changes().await?;
            // The later faults meet the recovery from the first.
            let strike = async |turn| {
                if turn > 0 {
                    self.wait(AFTERMATH).await;
                }
                self.strike_move(partition, &members).await;
            };
            Some(join_all((0..=dice.below(STRIKES_MAX)).map(&strike)).await)
        };
        // The later moves leave behind whoever was struck.
        let order = async |turn| {
            if turn > 0 {
                self.wait(AFTERMATH.end / 4..AFTERMATH.end).await;
            }
            self.order_any_move(tenant, partition).await;
        };
        join(join_all((0..=dice.below(ORDERS_MAX)).map(&order)), interruption).await;
    }

    async fn order_any_move(&self, tenant: usize, partition: PartitionId) {
        let (fleet, dice) = (&self.fleet, self.dice());
        match dice.below(4) {
            0 | 1 if fleet.cells().len() > 1 && dice.one_in(2) => {
                self.contest_names(tenant).await;
            }
            0 | 1 if fleet.cells().len() > 1 => drop(self.change_cell(tenant).await),
            2 if fleet.stack.operator().is_some() => drop(self.drain(fleet.any_machine()).await),
            _ => self.reshape(partition, true).await,
        }
    }

    /// Waits for a few changes of members, and returns the last. `None` if there are not so many.
    async fn await_changes(&self) -> Option<(PartitionId, Members)> {
        let fleet = &self.fleet;
        let lists = || {
            let nodes = fleet.machines().filter_map(|machine| fleet.node(machine));
            let leaders = nodes.flat_map(|node| node.cluster.leaders());
            Vec::from_iter(leaders.map(|it| (it.partition(), it.state().members.clone())))
        };
        let (mut seen, mut last) = (lists(), None);
        let count = 1 + self.dice().below(1 + self.dice().below(CHANGES_MAX));
        for _ in 0..count {
            let change = async {
                loop {
                    match lists().into_iter().find(|list| !seen.contains(list)) {
                        Some(list) => return list,
                        None => fleet.outside.sleep(POLL_INTERVAL).await,
                    }
                }
            };
            last = Some(fleet.outside.timeout(WATCH_MAX, change).await.ok()?);
            seen.extend(last.clone());
        }
        last
    }

    async fn strike_move(&self, partition: PartitionId, members: &Members) {
        let (fleet, dice) = (&self.fleet, self.dice());
        let holder = Fleet::machine_named_in(dice.pick(&Vec::from_iter(members.all())));
        let has_steward = fleet.stack.operator().is_some();
        match dice.below(14) {
            0 | 1 => self.crash_at_once(fleet.machines().collect()).await,
            2 => self.crash_at_once(vec![holder]).await,
            3 | 4 => self.empty_disk(holder).await,
            5 => self.power_cut_takes_disk(holder).await,
            6 => self.old_disk(holder).await,
            7 => self.cut(self.around(&[holder])).await,
            8 => self.hinder(holder, dice.pick(&[Fault::Pause, Fault::SlowDisk])).await,
            9 => drop(self.freeze_leader(partition).await),
            10 if has_steward => {
                let cell = fleet.node(holder).and_then(|node| node.cluster.network().cell());
                self.freeze_leader(directory_of(cell.unwrap_or(CellId::FIRST))).await;
            }
            11 | 12 if has_steward => {
                self.wait(AFTERMATH.end / 8..AFTERMATH.end * 2).await;
                fleet.order_late(holder, partition, members.lasting_voters()).await;
            }
            _ => {
                // Long enough for the partition to move on, and for its other holders to be lost.
                fleet.crash(holder);
                fleet.outside.sleep(SPELL.end).await;
                self.restart_later(holder).await;
            }
        }
    }
}
