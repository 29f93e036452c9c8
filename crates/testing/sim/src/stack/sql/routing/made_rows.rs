//! A transaction that has inserted a header, and then finds the rest of its rows at another partition.

use futures::future::join;
use rookery_control::api::Cut;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{Story, ask, number, play};

const SCRIPT: &str = "
    CREATE TABLE account (id int PRIMARY KEY, coins int DEFAULT 0);
    CREATE TABLE posting (id serial PRIMARY KEY, at timestamptz DEFAULT now());
    CREATE TABLE entry (id serial PRIMARY KEY, posting int REFERENCES posting, account int REFERENCES account);
    CREATE INDEX ON entry (posting);
    CREATE FUNCTION credit(who int, OUT has int) LANGUAGE plpgsql AS $$
        BEGIN UPDATE account SET coins = coins + 1 WHERE id = who RETURNING coins INTO has;
        EXCEPTION WHEN others THEN has := -1; END $$;
    INSERT INTO account SELECT generate_series(1000, 1039)";
const HEADER: &str = "BEGIN; INSERT INTO posting DEFAULT VALUES RETURNING id, at";

fn pay(turn: i64, coins: &str) -> String {
    format!(
        "UPDATE account SET coins = {coins} WHERE id = {} RETURNING coins",
        1000 + turn * 7 % 40
    )
}

async fn post(client: &Client, turns: std::ops::Range<i64>) {
    for turn in turns {
        assert_eq!(number(client, HEADER).await, turn);
        number(client, &pay(turn, "coins + 1")).await;
        enter(client, turn).await;
    }
}

/// The header goes with the row that its transaction has already used.
async fn pay_and_post(client: &Client, turns: std::ops::Range<i64>) {
    for turn in turns {
        number(client, &format!("BEGIN; {}", pay(turn, "coins + 1"))).await;
        assert_eq!(number(client, HEADER.strip_prefix("BEGIN; ").unwrap()).await, turn);
        enter(client, turn).await;
    }
}

async fn enter(client: &Client, turn: i64) {
    let account = 1000 + turn * 7 % 40;
    let enter = format!(
        "INSERT INTO entry (posting, account) VALUES (currval('posting_id_seq'), {account})"
    );
    assert_eq!(number(client, &format!("{enter} RETURNING posting; COMMIT")).await, turn);
}

/// Each header would be written otherwise if its statement were run again.
async fn told_is_stored(it: &Story, client: &Client) {
    for (turn, (comparison, rows)) in (1000..1016).zip([("<", 1), (">", 0)].into_iter().cycle()) {
        let is_timely = format!("clock_timestamp() {comparison} now() + interval '1 s'");
        ask(client, "BEGIN").await.unwrap();
        let insert = format!("INSERT INTO posting (id) SELECT {turn} WHERE {is_timely}");
        let told = client.simple_query(&insert).await.unwrap();
        assert!(matches!(told[..], [SimpleQueryMessage::CommandComplete(count)] if count == rows));
        it.wait(2000).await;
        number(client, &pay(turn, "coins + 1")).await;
        let stored = format!("COMMIT; DELETE FROM posting WHERE id = {turn} RETURNING id");
        assert_eq!(ask(client, &stored).await.unwrap().len() as u64, rows, "{insert}");
    }
}

async fn headers(it: Story) {
    let (client, other) = (it.connect().await, it.connect().await);
    ask(&client, SCRIPT).await.unwrap();
    post(&client, 1..400).await;
    it.split(Cut::Workload).await;
    // Its leader may have changed, which skips values.
    ask(&client, "SELECT setval('posting_id_seq', 399)").await.unwrap();
    post(&client, 400..420).await;
    assert_eq!(it.crossing(post(&client, 420..460)).await, 0.0);
    // It sees its own header, and does not wait for that.
    for turn in 460..468 {
        assert_eq!(number(&client, HEADER).await, turn);
        let count = pay(turn, "(SELECT count(*) FROM posting WHERE posting.id > -account.id)");
        assert_eq!(number(&client, &format!("{count}; COMMIT")).await, turn);
    }
    // A long wait for another's lock is no error, for the client or for a handler.
    for turn in 468..484 {
        let credit = match turn % 2 {
            0 => pay(turn, "coins + 1"),
            _ => format!("SELECT credit({})", 1000 + turn * 7 % 40),
        };
        number(&other, &format!("BEGIN; {}", pay(turn, "0"))).await;
        number(&client, HEADER).await;
        let release = async {
            it.wait(1000).await;
            ask(&other, "COMMIT").await.unwrap();
        };
        assert_eq!(join(number(&client, &credit), release).await.0, 1);
        ask(&client, "ROLLBACK").await.unwrap();
    }
    told_is_stored(&it, &client).await;
    ask(&client, "SELECT setval('posting_id_seq', 499)").await.unwrap();
    assert_eq!(it.crossing(pay_and_post(&client, 500..540)).await, 0.0);
    it.split(Cut::Hash).await;
    assert_eq!(number(&client, "SELECT count(*) FROM posting").await, 467 + 40);
}

#[test]
fn a_header_is_committed_as_its_client_was_told_wherever_its_entries_are() {
    super::seeds(1).for_each(|seed| play(seed, headers));
}

/// A database whose headers have this key, and a client whose gateway knows where accounts are.
async fn trained(it: &Story, key: &str) -> Client {
    let client = it.connect().await;
    let script = format!(
        "CREATE TABLE account (id int PRIMARY KEY, coins int DEFAULT 0);
        CREATE TABLE posting (id {key} PRIMARY KEY, turn int);
        CREATE TABLE entry (id serial PRIMARY KEY, posting {} REFERENCES posting, account int REFERENCES account);
        CREATE INDEX ON posting (turn);
        INSERT INTO account SELECT generate_series(1000, 1039)",
        key.replace("serial", "int").split(' ').next().unwrap()
    );
    ask(&client, &script).await.unwrap();
    post_by_id(&client, 1..400).await;
    it.split(Cut::Workload).await;
    post_by_id(&client, 400..440).await;
    client
}

/// No other column has the values of `turn`, so the partitioner takes it for no reference.
async fn begin_posting(client: &Client, turn: i64) -> String {
    let header = format!("BEGIN; INSERT INTO posting (turn) VALUES (5000 + {turn}) RETURNING id");
    ask(client, &header).await.unwrap().remove(0)
}

async fn post_by_id(client: &Client, turns: std::ops::Range<i64>) {
    for turn in turns {
        let (id, account) = (begin_posting(client, turn).await, 1000 + turn * 7 % 40);
        number(client, &pay(turn, "coins + 1")).await;
        let entry =
            format!("INSERT INTO entry (posting, account) VALUES ('{id}', {account}); COMMIT");
        ask(client, &entry).await.unwrap();
    }
}

const KEYS: [&str; 2] = ["serial", "uuid DEFAULT gen_random_uuid()"];

#[test]
fn a_header_is_stored_once_and_keeps_its_key_to_itself() {
    for key in KEYS {
        play(0, move |it| async move {
            let (client, rival) = (trained(&it, key).await, it.connect().await);
            assert_eq!(it.crossing(post_by_id(&client, 440..480)).await, 0.0);
            // The rival comes before the next statement, and after.
            for turn in 480..496 {
                let id = begin_posting(&client, turn).await;
                let take = async {
                    it.wait(turn as u64 % 2 * 200).await;
                    ask(&rival, &format!("INSERT INTO posting VALUES ('{id}', -1)")).await
                };
                let go_on = async {
                    it.wait(100).await;
                    number(&client, &pay(turn, "coins + 1")).await;
                    it.wait(300).await;
                    ask(&client, "COMMIT").await
                };
                assert_eq!(join(take, go_on).await, (Err("23505".into()), Ok(Vec::new())));
            }
            for turn in 500..508 {
                begin_posting(&client, turn).await;
                ask(&client, "SAVEPOINT s").await.unwrap();
                number(&client, &pay(turn, "coins + 1")).await;
                ask(&client, "ROLLBACK TO s").await.unwrap();
                ask(&client, if turn % 2 == 0 { "COMMIT" } else { "ROLLBACK" }).await.unwrap();
            }
            for count in
                ["count(*) FROM posting", "count(DISTINCT turn) FROM posting WHERE turn > 0"]
            {
                assert_eq!(number(&client, &format!("SELECT {count}")).await, 495 + 4);
            }
            assert_eq!(number(&client, "SELECT sum(coins) FROM account").await, 495);
        });
    }
}

#[test]
fn a_change_of_the_schema_waits_for_a_header_wherever_its_entries_are() {
    play(0, |it| async move {
        let (client, other) = (trained(&it, KEYS[0]).await, it.connect().await);
        for turn in 440..448 {
            begin_posting(&client, turn).await;
            let add = format!(
                "ALTER TABLE posting ADD c{turn} int DEFAULT random(); CREATE INDEX ON posting (turn, c{turn})"
            );
            let go_on = async {
                it.wait(100).await;
                number(&client, &pay(turn, "coins + 1")).await;
                ask(&client, "COMMIT").await.unwrap();
            };
            join(ask(&other, &add), go_on).await.0.unwrap();
            let filled = format!("SELECT count(c{turn}) FROM posting WHERE turn = 5000 + {turn}");
            assert_eq!(number(&client, &filled).await, 1);
        }
    });
}

/// The other has the account, and waits for the header. One of the two gives way.
#[test]
fn a_deadlock_through_a_header_is_found_also_in_a_pipeline() {
    play(0, |it| async move {
        let (client, other) = (trained(&it, KEYS[0]).await, it.connect().await);
        for turn in 440..448 {
            number(&other, &format!("BEGIN; {}", pay(turn, "coins + 1"))).await;
            let (id, account) = (begin_posting(&client, turn).await, 1000 + turn * 7 % 40);
            let began = it.fleet.outside.now();
            let take = async {
                it.wait(100).await;
                let taken = ask(&other, &format!("INSERT INTO posting VALUES ({id}, -1)")).await;
                ask(&other, "ROLLBACK").await.unwrap();
                taken.err()
            };
            let go_on = async {
                let entry = format!("INSERT INTO entry (account) VALUES ({account})");
                let paid = ask(&client, &format!("{entry}; {}", pay(turn, "coins + 1"))).await;
                ask(&client, "ROLLBACK").await.unwrap();
                paid.err()
            };
            let errors = join(take, go_on).await;
            let errors = Vec::from_iter([errors.0, errors.1].into_iter().flatten());
            assert!(errors == ["40P01"] || errors == ["40001"], "{errors:?}");
            assert!((it.fleet.outside.now() - began).as_secs() < 3);
        }
    });
}

#[test]
fn a_header_that_an_exception_undid_is_not_committed() {
    play(0, |it| async move {
        let client = trained(&it, KEYS[0]).await;
        let script = "
            CREATE FUNCTION try_another() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN INSERT INTO posting (turn) VALUES (-1); RAISE 'no';
                EXCEPTION WHEN others THEN RETURN NEW; END $$;
            CREATE TRIGGER try AFTER INSERT ON posting FOR EACH ROW WHEN (NEW.turn > 0)
                EXECUTE FUNCTION try_another()";
        ask(&client, script).await.unwrap();
        post_by_id(&client, 440..480).await;
        assert_eq!(number(&client, "SELECT count(*) FROM posting WHERE turn = -1").await, 0);
    });
}
