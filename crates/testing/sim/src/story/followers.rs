//! What a commit costs the replicas that do not lead.

use std::time::Duration;

use super::HOME;
use super::inside::once;
use crate::scenario::Workload;

const COMMITS: usize = 30;

#[test]
fn a_follower_applies_many_commits_at_once_and_all_of_them_before_it_leads() {
    once((Workload::Sql, 0), async |fleet| {
        fleet.world.make_punctual();
        fleet.outside.sleep(Duration::from_secs(30)).await;
        let operator = fleet.stack.operator().unwrap();
        let mut session = operator.connect(&fleet, 0);
        session.run_script("CREATE TABLE visits (id serial PRIMARY KEY)").await.unwrap();
        fleet.outside.sleep(Duration::from_millis(500)).await;
        let leader = fleet.leader_of(HOME).unwrap().0;
        let follower = (leader + 1) % 3;
        let batches =
            || [leader, follower].map(|it| fleet.node(it).unwrap().store.unflushed_batches());
        let before = batches();
        for _ in 0..COMMITS {
            session.run_script("INSERT INTO visits DEFAULT VALUES").await.unwrap();
        }
        let after = batches();
        assert!(
            after[0] - before[0] >= COMMITS && after[1] - before[1] <= 3,
            "{before:?} {after:?}"
        );

        fleet.crash(leader);
        let count = format!("SELECT 1 / (count(*) = {COMMITS})::integer FROM visits");
        let mut session = operator.connect(&fleet, follower);
        session.run_script(&count).await.unwrap();
        session.run_script("DROP TABLE visits").await.unwrap();
        fleet.start(leader);
    });
}
