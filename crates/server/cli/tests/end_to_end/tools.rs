//! What postgres_fdw and monitoring tools rely on. `make clients` runs the tools themselves.

use postgres::Client;
use postgres::error::SqlState;

use crate::harness::{Cluster, connect, sql};

fn on_whole_and_split(story: impl Fn(&str)) {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        sql(
            &url,
            "CREATE TABLE maker (name text PRIMARY KEY);
            CREATE TABLE item (id int PRIMARY KEY, maker text REFERENCES maker, code int, price int);
            CREATE INDEX by_maker ON item (maker); CREATE INDEX by_code ON item (code); CREATE INDEX by_price ON item (price);
            INSERT INTO maker VALUES ('busy'), ('idle');
            INSERT INTO item SELECT n, 'busy', n, n FROM generate_series(1, 500) n",
        );
        story(&url);
    }
}

#[test]
fn a_row_that_was_selected_for_update_is_found_by_its_ctid_in_that_transaction_alone() {
    on_whole_and_split(|url| {
        let mut client = connect(url).unwrap();
        let fetch = |client: &mut Client, id: i32| -> String {
            client.batch_execute("BEGIN").unwrap();
            client
                .query_one("SELECT ctid FROM item WHERE id = $1 FOR UPDATE", &[&id])
                .unwrap()
                .get(0)
        };
        let update = "UPDATE item SET price = -1 WHERE ctid = $1 RETURNING id";
        let first = fetch(&mut client, 7);
        assert_eq!(client.query_one(update, &[&first]).unwrap().get::<_, i32>(0), 7);
        client.batch_execute("COMMIT").unwrap();

        let second = fetch(&mut client, 8);
        client
            .batch_execute(&format!("DELETE FROM item WHERE ctid = '{second}'; SAVEPOINT here"))
            .unwrap();
        let refusal = client.query(update, &[&first]).unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
        client.batch_execute("ROLLBACK TO here; COMMIT").unwrap();
        assert_eq!(
            sql(url, "SELECT id, price FROM item WHERE id BETWEEN 7 AND 9 ORDER BY 1"),
            "7|-1\n9|9"
        );
    });
}

#[test]
fn each_search_of_an_index_is_counted_whichever_session_makes_it() {
    on_whole_and_split(|url| {
        (1..=3).for_each(|code| _ = sql(url, &format!("SELECT * FROM item WHERE code = {code}")));
        sql(url, "UPDATE item SET code = 0 WHERE id = 1; DELETE FROM maker WHERE name = 'idle'");
        sql(url, "SELECT * FROM item WHERE id + code + price = 0");
        // In a split database a statement may be begun twice.
        let slack = if url.contains("/split") { 2 } else { 1 };
        let counted =
            "SELECT indexrelname, idx_scan FROM pg_stat_user_indexes WHERE relname = 'item'
            UNION ALL SELECT 'none', seq_scan FROM pg_stat_user_tables WHERE relname = 'item'
            UNION ALL SELECT 'any', idx_scan FROM pg_stat_user_tables WHERE relname = 'item'";
        let made = "VALUES ('by_code', 3), ('by_maker', 1), ('by_price', 0), ('item_pkey', 1), ('none', 1), ('any', 5)";
        let wrong = format!(
            "SELECT * FROM ({counted}) c (name, counted) FULL JOIN ({made}) m (name, made) USING (name)
            WHERE (counted BETWEEN made AND {slack} * made) IS NOT TRUE"
        );
        assert_eq!(sql(url, &wrong), "");
    });
}
