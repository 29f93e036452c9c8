//! A reader that has kept a view still hears that its role has lost a privilege.

use super::{ask, play};

const SCHEMA: &str = "CREATE ROLE clerk; CREATE TABLE news (id int PRIMARY KEY, n int);
    INSERT INTO news SELECT generate_series(0, 7), 0; CREATE TABLE pay AS SELECT 100;
    GRANT SELECT ON news, pay TO clerk";

#[test]
fn a_revocation_reaches_a_reader_whatever_has_moved_since_it_began() {
    for (before, between) in [("", "m"), ("", "mmm"), ("", "3m"), ("4", "m"), ("4", "1")] {
        play(0, async move |it| {
            let (owner, mut clerks) = (it.connect().await, Vec::new());
            ask(&owner, SCHEMA).await.unwrap();
            it.rearrange(before).await;
            // They are anchored at various partitions.
            for id in 0..8 {
                let clerk = it.connect().await;
                ask(&clerk, "SET ROLE clerk").await.unwrap();
                ask(&clerk, &format!("BEGIN; SELECT n FROM news WHERE id = {id}")).await.unwrap();
                clerks.push(clerk);
            }
            ask(&owner, "UPDATE news SET n = 1").await.unwrap();
            it.rearrange(between).await;
            let changes = [
                ("CREATE TABLE other ()", Ok(vec!["100".into()])),
                ("REVOKE SELECT ON pay FROM clerk", Err("40001".into())),
            ];
            for (change, expected) in changes {
                ask(&owner, change).await.unwrap();
                for clerk in &clerks {
                    assert_eq!(ask(clerk, "TABLE pay").await, expected, "{before}, {between}");
                }
            }
        });
    }
}
