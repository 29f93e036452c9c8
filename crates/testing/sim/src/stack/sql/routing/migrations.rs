//! What is open when a tenant changes cells goes on, though its node's mirror no longer has the tenant.

use futures::future::join_all;
use rookery_control::api::ChangeCell;

use super::{ask, name, number, play_in_cells};

const SCHEMA: &str = "CREATE TABLE t (id serial PRIMARY KEY, n int);
    INSERT INTO t (n) SELECT 1 FROM generate_series(1, 20)";

#[test]
fn transactions_and_listeners_outlast_a_change_of_cells() {
    for before in ["", "3"] {
        play_in_cells(2, 0, async move |it| {
            let (other, writer) = (it.connect().await, it.connect().await);
            ask(&other, SCHEMA).await.unwrap();
            it.rearrange(before).await;
            let readers = join_all((0..6).map(|_| it.connect())).await;
            for (reader, id) in readers.iter().zip(1..) {
                ask(reader, "LISTEN news").await.unwrap();
                ask(reader, &format!("BEGIN; SELECT n FROM t WHERE id = {id}")).await.unwrap();
            }
            ask(&other, "UPDATE t SET n = 2 WHERE id = 1; NOTIFY news").await.unwrap();
            ask(&writer, "BEGIN; UPDATE t SET n = 2 WHERE id = 20").await.unwrap();

            let (fleet, stack) = (&it.fleet, &it.stack);
            let home = stack.control(fleet, |it| async move { it.cell_of_tenant(&name(0)).await });
            let home = home.await.unwrap().unwrap().unwrap();
            let order =
                ChangeCell { cell: fleet.cells().into_iter().find(|&it| it != home).unwrap().0 };
            let sent = stack.about(fleet, name(0), |it, name| async move {
                it.change_cell(&name, order).await
            });
            sent.await.unwrap().unwrap();
            it.wait(10_000).await;
            fleet.insist("arrive", || stack.is_at_home(fleet, 0)).await;
            it.wait(10_000).await;

            assert_eq!(number(&writer, "SELECT sum(n) FROM t; NOTIFY news; COMMIT").await, 22);
            for reader in &readers {
                let rest = "SELECT count(*) FROM t; SELECT last_value FROM t_id_seq; COMMIT";
                assert_eq!(number(reader, rest).await, 20);
            }
            it.wait(10_000).await;
            for reader in &readers {
                assert_eq!(number(reader, "SELECT sum(n) FROM t").await, 22);
            }
        });
    }
}
