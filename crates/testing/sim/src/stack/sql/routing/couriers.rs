//! [`rookery_checker::couriers`], in a split database whose leaders keep moving.

use futures::FutureExt;
use futures::future::join_all;
use rookery_checker::couriers::{NUMBER, PARCELS, SCHEMA, Step, Trip};
use rookery_checker::depot::inline;
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement};
use tokio_postgres::Client;

use super::depot::audit;
use super::{Story, ask, play, seeds, state_of};

const CLIENTS: usize = 6;
const MOVES: usize = 6;
const SETBACKS: [&str; 2] = ["40001", "40P01"];

async fn travel(it: &Story, client: &Client) -> Result<(), String> {
    let number = ask(client, NUMBER).await?[0].parse().unwrap();
    let trip = Trip::new(number, |limit| it.fleet.dice().below(limit as usize) as i64);
    let mut noted = 0;
    for step in trip.steps {
        match step {
            Step::Begin => _ = ask(client, "BEGIN").await?,
            Step::Commit => match ask(client, "COMMIT").await {
                Err(state) if trip.refusals.contains(&&*state) => break,
                outcome => _ = outcome?,
            },
            Step::PauseMillis(millis) => it.wait(millis).await,
            Step::Run(sql, count) => {
                let sql = inline(sql, &trip.arguments);
                let told = client.execute(&sql, &[]).await.map_err(state_of)?;
                assert_eq!(told, count.due(told, &mut noted), "{sql}");
            }
        }
    }
    Ok(())
}

async fn meddle(it: &Story) {
    let (dice, (table, column)) = (it.fleet.dice(), PARCELS);
    let placement = DeclaredPlacement::By { columns: vec![column.into()], map: None };
    let tables = [(table.into(), placement)].into_iter().collect();
    for by in [Cut::Layout(Declaration { tables, ..Declaration::default() }), Cut::Workload] {
        let moves = if matches!(by, Cut::Workload) { 1 } else { MOVES };
        it.split_into(2 + dice.below(2), by).await;
        for _ in 0..moves {
            it.move_leaders().await;
            it.wait(2000 + dice.below(3000) as u64).await;
        }
    }
}

async fn deliver(it: Story) {
    ask(&it.connect().await, &SCHEMA.join(";")).await.unwrap();
    let meddling = meddle(&it).boxed().shared();
    let serve = async |_| {
        let (client, mut trips) = (it.connect().await, 0);
        while meddling.peek().is_none() {
            match travel(&it, &client).await {
                Ok(()) => trips += 1,
                Err(state) => {
                    assert!(SETBACKS.contains(&&*state), "{state}");
                    ask(&client, "ROLLBACK").await.unwrap();
                }
            }
        }
        trips
    };
    let ((), trips) = futures::join!(meddling.clone(), join_all((0..CLIENTS).map(&serve)));
    assert!(audit(&it.connect().await, &[]).await.unwrap() >= 10);
    assert!(trips.iter().sum::<usize>() > 50, "hardly anything has committed");
}

#[test]
fn couriers_are_told_the_truth_through_cuts_and_moves() {
    seeds(4).for_each(|seed| play(seed, deliver));
}
