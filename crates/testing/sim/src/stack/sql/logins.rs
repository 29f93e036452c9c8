//! Who pays for a login.

use std::time::Duration;

use rookery_layout::TenantId;
use tokio_postgres::NoTls;

use super::SqlStack;
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

/// A node is crowded while two tenants spend their shares, so that shows whether the second has.
#[test]
fn a_wrong_password_spends_nothing_of_a_tenants_share() {
    let (world, stack) = (World::new(0), SqlStack::new(2, 3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let running = fleet.clone();
    world.block_on(&outside, async move {
        let (fleet, listing) = (&running, &stack.listing);
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        fleet.outside.sleep(Duration::from_secs(10)).await;
        let log_in = async |tenant, password: Option<&str>| {
            let mut credentials = listing.credentials(tenant);
            password.map(|password| credentials.password(password));
            credentials.connect_raw(listing.dial(fleet, 0).unwrap(), NoTls).await.is_ok()
        };
        for guess in [Some("guess"), None] {
            assert!(log_in(0, None).await);
            assert_eq!(log_in(1, guess).await, guess.is_none());
            fleet.outside.sleep(Duration::from_millis(200)).await;
            let is_crowded = listing.nodes.lock()[&0].shares.allowance(TenantId(0)).is_crowded();
            assert_eq!(is_crowded, guess.is_none());
        }
    });
    run::end(&fleet);
}
