//! For whose sake a tenant's heavy tasks wait.

use std::time::Duration;

use rookery_layout::{Account, Quota, TenantId, TenantNonce};
use rookery_runtime::NodeId;

use super::SqlStack;
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

#[test]
fn tasks_are_deferred_only_at_a_node_that_has_another_tenant() {
    let (world, stack) = (World::new(0), SqlStack::new(1, 3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let running = fleet.clone();
    world.block_on(&outside, async move {
        let (fleet, listing) = (&running, &stack.listing);
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        fleet.outside.sleep(Duration::from_secs(10)).await;
        let [here, there] = [0, 1].map(|node| listing.nodes.lock()[&node].shares.clone());
        let quota = Quota { size_bytes: 1 << 30, tps: 100 };
        let [one, other] =
            [91, 92].map(|it| Account { tenant: TenantId(it), nonce: TenantNonce([0; 8]), quota });
        let _busy = [here.permit(one, None, NodeId(0)), there.permit(other, None, NodeId(0))];
        fleet.outside.sleep(Duration::from_secs(5)).await;
        assert!(here.allowance(one.tenant).is_crowded() && !here.defers_tasks());
        let visit = here.permit(other, None, NodeId(0));
        assert!(here.defers_tasks());
        drop(visit);
        fleet.outside.sleep(Duration::from_secs(5)).await;
        assert!(!here.defers_tasks());
    });
    run::end(&fleet);
}
