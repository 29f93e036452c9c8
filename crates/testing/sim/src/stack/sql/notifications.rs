//! LISTEN and NOTIFY while links break.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_postgres::{AsyncMessage, NoTls};

use super::SqlStack;
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

#[test]
fn a_notification_whose_reply_is_lost_is_heard_once() {
    let (world, stack) = (World::new(0), SqlStack::new(1, 3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let ended = fleet.clone();
    world.block_on(&outside, async move {
        run::start(&fleet).await;
        stack.found(&fleet).await;
        let (listing, credentials) = (&stack.listing, stack.listing.credentials(0));
        let (leader, _) = fleet.leader_of(fleet.stack.partitions(0)[0]).unwrap();
        let stream = listing.dial(&fleet, leader).unwrap();
        let (listener, mut traffic) = credentials.connect_raw(stream, NoTls).await.unwrap();
        let heard = Arc::new(Mutex::new(Vec::new()));
        let hearing = heard.clone();
        fleet.outside.spawn(async move {
            while let Some(Ok(message)) = std::future::poll_fn(|cx| traffic.poll_message(cx)).await
            {
                if let AsyncMessage::Notification(it) = message {
                    hearing.lock().push(it.payload().to_owned());
                }
            }
        });
        listener.batch_execute("LISTEN news").await.unwrap();
        let gateway = (leader + 1) % 3;
        let sender = listing.log_in(&fleet, &credentials, gateway).await.unwrap();
        fleet.wires.set_round_trip(Some(Duration::from_millis(20)));
        let scripts = [
            "NOTIFY news, 'a'",
            "SELECT pg_notify('news', 'b')",
            "BEGIN READ ONLY; NOTIFY news, 'c'; COMMIT",
        ];
        for (earlier, script) in scripts.into_iter().enumerate() {
            let lose_reply = async {
                while heard.lock().len() == earlier {
                    fleet.outside.sleep(Duration::from_millis(1)).await;
                }
                fleet.wires.reset(gateway, leader);
            };
            futures::join!(sender.batch_execute(script), lose_reply).0.unwrap();
            fleet.outside.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(*heard.lock(), ["a", "b", "c"]);
    });
    run::end(&ended);
}
