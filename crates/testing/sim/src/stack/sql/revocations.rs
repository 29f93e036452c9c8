//! Passwords that are retired and databases that are suspended, behind the back of a gateway.

use std::sync::Arc;
use std::time::Duration;

use rookery_control::api::{Cut, SplitDatabase};
use rookery_control::{Control, Scope};
use rookery_layout::PartitionId;
use rookery_transaction::{PasswordId, Revocation, Revocations, Suspension};

use super::name;
use super::orders::{Scene, play_on};
use crate::world::Wires;

const MACHINES: usize = 7;

impl Scene {
    async fn partitions(&self) -> Vec<PartitionId> {
        let show = async |it: Arc<Control>| it.show_database(&Scope::Operator, &name(0)).await;
        self.at(0, show).await.partitions.iter().map(|it| PartitionId(it.id)).collect()
    }

    async fn can_read(&self, machine: usize) -> bool {
        let listing = &self.stack.listing;
        match listing.log_in(&self.fleet, &listing.credentials(0), machine).await {
            Ok(session) => session.batch_execute("SELECT n FROM secrets").await.is_ok(),
            Err(_) => false,
        }
    }

    async fn furnish(&self) {
        let listing = &self.stack.listing;
        let session = listing.log_in(&self.fleet, &listing.credentials(0), 0).await.unwrap();
        session.batch_execute("CREATE TABLE secrets AS SELECT 42 AS n").await.unwrap();
    }
}

/// The gateway is cut off, and then reaches the database's leader before it hears any news.
#[test]
fn a_gateway_that_cannot_know_of_the_end_of_a_login_is_refused_by_the_leader() {
    for suspends in [false, true] {
        play_on(1, MACHINES, async move |scene: Scene| {
            let (fleet, home) = (&*scene.fleet, scene.partitions().await[0]);
            scene.furnish().await;
            let shown = scene.at(0, async |it| Ok(it.fleet_status().await.nodes)).await;
            let away = shown.iter().rposition(|it| it.replicas == 0).unwrap();
            assert!(scene.can_read(away).await);
            scene.isolate(away, Wires::cut);
            fleet.outside.sleep(Duration::from_secs(5)).await;
            let end = move |it: Arc<Control>| async move {
                if suspends {
                    return it.set_suspended(&name(0), true).await.map(|it| it.outcome);
                }
                it.add_password(&Scope::Operator, &name(0)).await?;
                it.retire_passwords(&Scope::Operator, &name(0)).await
            };
            scene.at((away + 1) % MACHINES, end).await;
            let (leader, _) = fleet.leader_of(home).unwrap();
            fleet.wires.mend(away, leader);
            fleet.wires.mend(leader, away);
            for _ in 0..200 {
                let attempts = [(); 4].map(|()| scene.can_read(away));
                assert!(!futures::future::join_all(attempts).await.contains(&true));
                fleet.outside.sleep(Duration::from_millis(20)).await;
            }
        });
    }
}

#[test]
fn the_partitions_that_a_split_makes_know_which_logins_have_ended() {
    play_on(1, 3, async |scene: Scene| {
        scene.furnish().await;
        scene.at(0, async |it| it.set_suspended(&name(0), true).await).await;
        let split = async |it: Arc<Control>| {
            let order = SplitDatabase { partitions: 3, by: Cut::Hash };
            it.split_database(&name(0), order).await
        };
        scene.at(0, split).await;
        scene.fleet.outside.sleep(Duration::from_secs(5)).await;
        for expected in [Some(Revocation::Suspension), None] {
            let partitions = scene.partitions().await;
            assert_eq!(partitions.len(), 3);
            for partition in partitions {
                let (_, leader) = scene.fleet.leader_of(partition).unwrap();
                assert_eq!(leader.withdrawal(PasswordId(0)), expected);
            }
            scene.at(0, async |it| it.set_suspended(&name(0), false).await).await;
        }
    });
}

/// So it is after a call to resume it that the root has recorded, and that has then failed.
#[test]
fn a_suspension_that_only_a_partition_still_has_is_lifted() {
    play_on(1, 3, async |scene: Scene| {
        scene.furnish().await;
        let (machine, leader) = scene.fleet.leader_of(scene.partitions().await[0]).unwrap();
        let suspension = Suspension { as_of: 1, is_in_force: true };
        let stale = Revocations { suspension, ..Revocations::default() };
        scene
            .fleet
            .on(machine, async move |_| leader.withdraw(&stale).await)
            .await
            .unwrap()
            .unwrap();
        assert!(!scene.can_read(0).await);
        scene.fleet.outside.sleep(Duration::from_secs(1)).await;
        assert!(scene.can_read(0).await);
    });
}
