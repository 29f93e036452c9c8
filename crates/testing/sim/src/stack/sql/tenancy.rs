//! No tenant is ever given another's partition, whatever the directory loses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rookery_control::Scope;
use rookery_control::api::CreateDatabase;
use rookery_kv as kv;
use rookery_layout::{Account, PartitionId, TenantNonce};

use super::{SqlStack, name, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Operator, Stack};
use crate::world::{Process, World};

const REST: Duration = Duration::from_secs(6);

fn play<F: Future<Output = ()> + 'static>(
    machines: usize,
    act: impl FnOnce(Arc<Fleet>, SqlStack) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(0), SqlStack::new(1, machines));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
    let scene = fleet.clone();
    world.block_on(&outside, async move {
        run::start(&scene).await;
        stack.found(&scene).await;
        act(scene, stack).await;
    });
    run::end(&fleet);
}

/// Returns the new tenant's user, which is named after its id.
async fn create(fleet: &Fleet, stack: &SqlStack, name: &'static str) -> String {
    let create = || async {
        let order =
            CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let created = stack.control(fleet, |it| async move {
            it.create_database(&Scope::Operator, order, Some(b"key")).await
        });
        created.await?.ok()
    };
    let login: tokio_postgres::Config = fleet.insist("create", create).await.url.parse().unwrap();
    login.get_user().unwrap().to_owned()
}

/// The replicas of the lost tenants are all away, so that they cannot object.
#[test]
fn a_directory_that_has_lost_its_last_commits_draws_no_id_again() {
    for has_failed_over in [false, true] {
        play(3, move |fleet, stack| async move {
            if has_failed_over {
                fleet.machines().for_each(|machine| fleet.crash(machine));
                run::start(&fleet).await;
                create(&fleet, &stack, "early").await;
            }
            fleet.outside.sleep(REST).await;
            let backups = Vec::from_iter(fleet.machines().map(|machine| fleet.back_up(machine)));
            let mut users = BTreeSet::new();
            for _ in 0..3 {
                for name in ["one", "two", "three"] {
                    let user = create(&fleet, &stack, name).await;
                    assert!(users.insert(user.clone()), "{user} was drawn twice");
                }
                fleet.machines().for_each(|machine| fleet.crash(machine));
                fleet.machines().for_each(|machine| fleet.restore(machine, &backups[machine]));
                run::start(&fleet).await;
            }
        });
    }
}

#[test]
fn a_partition_refuses_a_stranger_that_has_its_tenants_id() {
    play(3, |fleet, stack| async move {
        let (home, nonce) = (stack.partitions(0)[0], TenantNonce([7; 8]));
        let leader_of = async |partition: PartitionId| {
            let script = || stack.run_script(&fleet, 0, "SELECT * FROM witnesses");
            fleet.insist("serve its own tenant", script).await;
            fleet.insist("elect a leader", || voters_of(&fleet, partition)).await;
            fleet.leader_of(partition).unwrap()
        };
        for _ in 0..2 {
            let (machine, leader) = leader_of(home).await;
            let tenants = stack.listing.nodes.lock()[&machine].control.tenants();
            let stranger = Account { nonce, ..tenants.get(&name(0)).unwrap().account };
            assert_eq!(leader.begin(Some(stranger)).err(), Some(kv::Error::WrongTenant));
            let bound = fleet.on(machine, move |node| async move {
                node.cluster.bind(home, &[], nonce, REST).await
            });
            assert_eq!(bound.await, Some(Ok(false)));
            fleet.crash(machine);
            fleet.outside.sleep(REST).await;
            fleet.start(machine);
        }
    });
}
