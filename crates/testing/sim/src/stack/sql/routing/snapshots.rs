//! An exported snapshot lasts as long as its transaction, whatever moves meanwhile.

use super::{ask, number, play, play_in_cells};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    INSERT INTO t SELECT generate_series(0, 19), 1";
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
const SUM: &str = "SELECT sum(n) FROM t";

#[test]
fn a_snapshot_is_imported_after_moves_splits_and_merges() {
    let cases = [
        ("", ""),
        ("", "m"),
        ("", "mmm"),
        ("", "3m"),
        ("4", ""),
        ("4", "m"),
        ("4", "1"),
        ("4", "m2m"),
    ];
    for (before, between) in cases {
        play(0, async move |it| {
            println!("{before}, {between}");
            let (writer, mut exports) = (it.connect().await, Vec::new());
            ask(&writer, SCHEMA).await.unwrap();
            it.rearrange(before).await;
            // They are anchored at various partitions.
            for id in 0..6 {
                let exporter = it.connect().await;
                ask(&exporter, &format!("{BEGIN}; SELECT FROM t WHERE id = {id}")).await.unwrap();
                let name = ask(&exporter, "SELECT pg_export_snapshot()").await.unwrap().remove(0);
                exports.push((exporter, format!("{BEGIN}; SET TRANSACTION SNAPSHOT '{name}'")));
            }
            it.rearrange(between).await;
            ask(&writer, "UPDATE t SET n = 2; ALTER TABLE t ADD later int").await.unwrap();
            for (exporter, import) in exports {
                let (worker, late) = (it.connect().await, it.connect().await);
                assert_eq!(number(&worker, &format!("{import}; {SUM}")).await, 20);
                ask(&exporter, "COMMIT").await.unwrap();
                it.move_leaders().await;
                it.wait(4000).await;
                assert_eq!(ask(&late, &import).await, Err("22023".into()));
                assert_eq!(
                    number(&worker, "SELECT count(*) FROM t WHERE t::text LIKE '%,1)'").await,
                    20
                );
                ask(&worker, "COMMIT").await.unwrap();
                assert_eq!(number(&worker, SUM).await, 40);
            }
        });
    }
}

#[test]
fn a_snapshot_is_imported_through_every_cell_after_a_move() {
    for before in ["", "3"] {
        play_in_cells(2, 0, async move |it| {
            let (exporter, listing) = (it.connect().await, &it.stack.listing);
            ask(&exporter, SCHEMA).await.unwrap();
            it.rearrange(before).await;
            let name = ask(&exporter, &format!("{BEGIN}; SELECT pg_export_snapshot()")).await;
            let import = format!("{BEGIN}; SET TRANSACTION SNAPSHOT '{}'; {SUM}", name.unwrap()[0]);
            it.move_leaders().await;
            for machine in it.fleet.machines() {
                let worker = listing.log_in(&it.fleet, &listing.credentials(0), machine).await;
                let worker = worker.unwrap();
                ask(&worker, "UPDATE t SET n = n + 1").await.unwrap();
                assert_eq!(number(&worker, &import).await, 20);
            }
        });
    }
}
