//! No key that some partition has is said to be absent, however it got there and whoever asks (KEYS-2, KEYS-5, FRESH-1).

use tokio_postgres::Client;

use super::{Story, ask, number, play};

/// It joins every partition, and holds nothing of `t`.
const BEGIN: &str = "BEGIN; INSERT INTO log SELECT generate_series(1, 40)";
const LOG: &str = "CREATE TABLE log (n int)";
const BANKS: i64 = 8;

/// Each leaves `$key` in `t`, in two steps. More keys would pay for a new key map, which would know them anyway.
const WAYS_TO_INSERT: [[&str; 2]; 7] = [
    ["SELECT", "INSERT INTO t VALUES ($key, $key)"],
    ["DELETE FROM t WHERE id >= $key", "INSERT INTO t VALUES ($key, $key)"],
    ["DELETE FROM t WHERE bank < 0", "INSERT INTO t VALUES ($key, $key) ON CONFLICT DO NOTHING"],
    ["LOCK t IN EXCLUSIVE MODE", "INSERT INTO t VALUES ($key, $key)"],
    ["DELETE FROM t WHERE id >= $key", "UPDATE t SET id = $key WHERE id = (SELECT min(id) FROM t)"],
    [
        "DELETE FROM t WHERE id >= $key; INSERT INTO t VALUES ($key, 0)",
        "UPDATE t SET bank = id WHERE id = $key",
    ],
    [
        "SAVEPOINT s; DELETE FROM t WHERE id >= $key",
        "ROLLBACK TO s; INSERT INTO t VALUES ($key, $key)",
    ],
];

async fn run(client: &Client, sql: &str) {
    ask(client, sql).await.expect(sql);
}

/// Inserts until that needs only one partition, by a key map if the keys `are_chosen`, and otherwise by ceilings.
async fn earn_proofs(it: &Story, client: &Client, are_chosen: bool) {
    let insert = async |count| {
        let last =
            number(client, &format!("SELECT setval('t_id_seq', nextval('t_id_seq') + {count})"))
                .await;
        for key in last - count..last {
            let key_text = if are_chosen { key.to_string() } else { "DEFAULT".into() };
            run(client, &format!("INSERT INTO t VALUES ({key_text}, {})", key % BANKS)).await;
        }
    };
    insert(40).await;
    it.wait(1000).await;
    let before = it.requests(&["new_key"]);
    let crossing = it.crossing(insert(BANKS)).await;
    assert!(if are_chosen { it.requests(&["new_key"]) > before } else { crossing == 0.0 });
}

async fn unique_keys(it: Story, are_chosen: bool) {
    let other = it.float(&format!("CREATE TABLE t (id serial PRIMARY KEY, bank int); {LOG}")).await;
    let carried = it.connect().await;
    let cases = WAYS_TO_INSERT.iter().flat_map(|way| [0, 1, 2].map(|moves| (way, moves)));
    let rivals = [("", Err("23505".into())), ("ON CONFLICT DO NOTHING", Ok(Vec::new()))];
    for ((way, moves), (clause, refusal)) in
        cases.flat_map(|it| rivals.each_ref().map(|rival| (it, rival)))
    {
        if moves > 0 {
            // A former leader that has a key map tells the registrars of its keys.
            it.move_leaders().await;
        }
        run(&carried, BEGIN).await;
        if moves > 0 {
            it.move_leaders().await;
        }
        earn_proofs(&it, &other, are_chosen).await;
        let key = number(&other, "SELECT nextval('t_id_seq') + 1").await.to_string();
        for step in way {
            run(&carried, &step.replace("$key", &key)).await;
            if moves > 1 {
                it.move_leaders().await;
            }
        }
        run(&carried, "COMMIT").await;
        // It is anchored before it inserts, and so registers its key only once.
        let again = format!(
            "DELETE FROM items WHERE id = -{key}; INSERT INTO t VALUES ({}, {key} + 1) {clause} RETURNING id",
            if are_chosen { &key } else { "DEFAULT" }
        );
        assert_eq!(&ask(&other, &again).await, refusal, "{again} after {way:?}, {moves} moves");
        run(&other, &format!("SELECT setval('t_id_seq', {key})")).await;
        assert_eq!(number(&other, "SELECT count(*) - count(DISTINCT id + 0) FROM t").await, 0);
    }
}

#[test]
fn a_key_map_knows_each_key_that_a_carried_transaction_inserts() {
    play(0, |it| unique_keys(it, true));
}

#[test]
fn a_ceiling_knows_each_key_that_a_carried_transaction_inserts() {
    play(0, |it| unique_keys(it, false));
}

/// Keys that are inserted without a lookup, and are later looked up under a lock for writing.
struct Unannounced {
    schema: &'static str,
    /// It looks for such a key in vain, as an insert does. Enough of those pay for a key map.
    miss: &'static str,
    /// With its answer. A rollback has it forget where its keys are.
    hit: (&'static str, Result<&'static str, &'static str>),
}

const EXCLUSION: Unannounced = Unannounced {
    schema: "CREATE EXTENSION btree_gist; CREATE TABLE t (id int PRIMARY KEY, bank int, room int, during int4range,
        EXCLUDE USING gist (room WITH =, during WITH &&) DEFERRABLE INITIALLY DEFERRED)",
    miss: "INSERT INTO t VALUES ($n, $n, $n, '[1,2)'); UPDATE t SET during = '[1,5)' WHERE id = $n",
    hit: (
        "INSERT INTO t VALUES (-$n, $n, $n, '[2,3)'); SAVEPOINT s; INSERT INTO log VALUES (0); ROLLBACK TO s; SET CONSTRAINTS ALL IMMEDIATE",
        Err("23P01"),
    ),
};

const CASCADE: Unannounced = Unannounced {
    schema: "CREATE TABLE cart (id int PRIMARY KEY);
        CREATE TABLE t (bank int, cart int REFERENCES cart ON DELETE CASCADE, code int UNIQUE);
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN DELETE FROM t WHERE code = -old.code; RETURN old; END';
        CREATE TRIGGER tidy BEFORE DELETE ON t FOR EACH ROW WHEN (old.code > 0) EXECUTE FUNCTION tidy()",
    // The cascade looks for the child that the trigger has deleted, and then fails.
    miss: "DO 'BEGIN
        INSERT INTO cart VALUES ($n); INSERT INTO t VALUES ($n, $n, $n), ($n, $n, -$n); DELETE FROM cart WHERE id = $n;
        EXCEPTION WHEN triggered_data_change_violation THEN END'",
    hit: (
        "INSERT INTO cart VALUES ($n); INSERT INTO t VALUES ($n, $n); SAVEPOINT s; INSERT INTO log VALUES (0); ROLLBACK TO s;
        DELETE FROM cart WHERE id = $n; SELECT count(*) FROM t",
        Ok("0"),
    ),
};

const UPSERT: Unannounced = Unannounced {
    hit: (
        "INSERT INTO t VALUES ($n, NULL, 0); SAVEPOINT s; INSERT INTO log VALUES (0); ROLLBACK TO s;
        INSERT INTO t VALUES (0, NULL, 0) ON CONFLICT (code) DO UPDATE SET code = 7 RETURNING code",
        Ok("7"),
    ),
    ..CASCADE
};

async fn unannounced_keys(
    it: Story,
    Unannounced { schema, miss, hit: (hit, answer) }: Unannounced,
) {
    let (other, carried) = (it.float(&format!("{schema}; {LOG}")).await, it.connect().await);
    let (answer, mut numbers) = (answer.map(|it| vec![it.into()]).map_err(String::from), 1..);
    for (bank, moves) in (1..=BANKS).flat_map(|bank| [(bank, false), (bank, true)]) {
        run(&carried, BEGIN).await;
        if moves {
            it.move_leaders().await;
        }
        for number in numbers.by_ref().take(20) {
            run(&other, &miss.replace("$n", &number.to_string())).await;
        }
        it.wait(1000).await;
        assert_eq!(
            ask(&carried, &hit.replace("$n", &bank.to_string())).await,
            answer,
            "{bank} {moves}"
        );
        run(&carried, "ROLLBACK").await;
    }
}

#[test]
fn a_deferred_exclusion_check_finds_its_own_entry() {
    play(0, |it| unannounced_keys(it, EXCLUSION));
}

#[test]
fn a_cascade_finds_a_child_without_a_primary_key() {
    play(0, |it| unannounced_keys(it, CASCADE));
}

#[test]
fn an_upsert_finds_a_row_without_a_primary_key() {
    play(0, |it| unannounced_keys(it, UPSERT));
}
