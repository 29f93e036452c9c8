//! A rolling upgrade, as the control plane sees it. `make upgrade` has two real builds.

use std::sync::Arc;
use std::time::Duration;

use rookery_runtime::format::Format;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 4;
const NEXT: Format = Format(Format::NEWEST.0 + 1);
const RESTART: Duration = Duration::from_secs(3);

async fn roll(fleet: Arc<Fleet>, stack: SqlStack) {
    run::start(&fleet).await;
    fleet.stack.found(&fleet).await;
    let upgrade = async || stack.control(&fleet, |it| async move { it.upgrade().await }).await;
    let upgrade =
        async || fleet.insist("reach a node", &upgrade).await.map_err(|it| it.to_string());
    let formats = |machine| stack.listing.machines.lock()[&machine].clone();
    let is_at = |format: Format| {
        let writes =
            |machine| fleet.node(machine).is_none_or(|node| node.cluster.format() == format);
        fleet
            .machines()
            .all(|machine| writes(machine) && formats(machine).formats.lock().required == format)
    };
    assert_eq!(upgrade().await.unwrap().in_force, Format::NEWEST.0);
    for machine in fleet.machines() {
        fleet.outside.sleep(RESTART).await;
        if machine > 0 {
            assert!(upgrade().await.unwrap_err().contains("restart it on the new build"));
        }
        fleet.stack.retire(&fleet, machine).await;
        fleet.crash(machine);
        formats(machine).formats.lock().newest = NEXT;
        fleet.outside.sleep(RESTART).await;
        assert!(upgrade().await.is_err() && is_at(Format::NEWEST), "any node can still go back");
        fleet.start(machine);
        fleet.outside.sleep(RESTART).await;
        let mut session = SqlSession::new(&fleet, &stack.listing, 0);
        session.run_script("INSERT INTO witnesses DEFAULT VALUES").await.unwrap();
    }
    assert_eq!(upgrade().await.unwrap().in_force, NEXT.0);
    fleet.wipe(0);
    formats(0).formats.lock().required = Format::BASE;
    fleet.start(0);
    let knows_the_tenant = || {
        let control = stack.listing.nodes.lock()[&0].control.clone();
        fleet.node(0).is_some() && control.tenants().get(&name(0)).is_some()
    };
    let began = fleet.outside.now();
    while !knows_the_tenant() {
        assert!(fleet.outside.now() - began < RESTART);
        fleet.outside.sleep(Duration::from_millis(1)).await;
    }
    assert!(is_at(NEXT), "a new disk follows by itself, before it can serve a tenant");
}

#[test]
fn a_format_comes_into_force_only_once_every_node_reads_it() {
    let (world, stack) = (World::new(0), SqlStack::new(1, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    world.block_on(&outside, roll(fleet.clone(), stack));
    run::end(&fleet);
}
