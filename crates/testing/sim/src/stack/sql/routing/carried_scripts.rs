//! The scripts of `tests/sql` get the same answers if each statement's transaction has just been carried.
//!
//! One that is in no transaction gets its own. The driver cannot send those with COPY, which are left out.

use std::collections::HashMap;
use std::path::Path;
use std::sync::mpsc;

use sqllogictest::{DefaultColumnType, Record, parse_file};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{Cut, Story, ask, play};

/// Some scripts nest as deeply as a node allows.
const STACK_BYTES: usize = 256 << 20;

/// The rows in order of their text, or the SQLSTATE.
type Answer = Result<Vec<Vec<Option<String>>>, String>;

async fn answer(client: &Client, sql: &str) -> Answer {
    let values = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|it| row.get(it).map(String::from)).collect())
        }
        _ => None,
    };
    let messages =
        client.simple_query(sql).await.map_err(|it| it.code().expect(sql).code().to_owned())?;
    let mut rows = Vec::from_iter(messages.into_iter().filter_map(values));
    rows.sort();
    Ok(rows)
}

/// Whether it leaves a transaction open, if it begins or ends any.
fn leaves_open(sql: &str) -> Option<bool> {
    sql.to_lowercase().rsplit(';').find_map(|it| match Vec::from_iter(it.split_whitespace())[..] {
        ["begin"] | ["begin" | "start", "transaction" | "isolation" | "read", ..] => Some(true),
        ["commit" | "rollback" | "abort"] => Some(false),
        _ => None,
    })
}

async fn run(it: &Story, file: &Path, moves: bool) -> Vec<(String, Answer)> {
    let (mut sessions, mut answers) = (HashMap::new(), Vec::new());
    for record in parse_file::<DefaultColumnType>(file).unwrap() {
        let (Record::Statement { sql, connection, .. } | Record::Query { sql, connection, .. }) =
            &record
        else {
            continue;
        };
        if sql.to_lowercase().contains("copy ") {
            continue;
        }
        if !sessions.contains_key(connection) {
            sessions.insert(connection.clone(), (it.connect().await, false));
        }
        let (client, is_open) = sessions.get_mut(connection).unwrap();
        let needs_its_own = !*is_open && leaves_open(sql).is_none();
        if needs_its_own {
            _ = ask(client, "BEGIN; SELECT pg_current_xact_id()").await;
        }
        if moves {
            it.move_leaders().await;
        }
        let mut given = answer(client, sql).await;
        if needs_its_own {
            given = answer(client, "COMMIT").await.and(given);
        }
        *is_open = leaves_open(sql).unwrap_or(*is_open);
        if let Record::Statement { .. } = record {
            given.iter_mut().for_each(Vec::clear);
        }
        answers.push((sql.clone(), given));
    }
    answers
}

fn compare(partitions: usize) {
    let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/sql");
    let files = scripts.read_dir().unwrap().map(|it| it.unwrap().path());
    let (mut differences, mut successes) = (Vec::new(), 0);
    for file in files.filter(|it| it.extension().is_some_and(|it| it == "slt")) {
        let [calm, moved] = [false, true].map(|moves| {
            let (file, (sender, answers)) = (file.clone(), mpsc::channel());
            play(0, async move |it: Story| {
                if partitions > 1 {
                    it.split_into(partitions, Cut::Hash).await;
                }
                sender.send(run(&it, &file, moves).await).unwrap();
            });
            answers.recv().unwrap()
        });
        successes += calm.iter().filter(|it| it.1.is_ok()).count();
        let difference = calm.into_iter().zip(moved).find(|(calm, moved)| calm != moved);
        differences.extend(difference.map(|((sql, calm), (_, moved))| {
            format!("{}: {sql}\ngives {calm:?}, and when carried {moved:?}", file.display())
        }));
    }
    assert!(successes > 1000, "only {successes} statements succeed");
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[allow(clippy::disallowed_methods, reason = "the whole world runs on that thread")]
fn compare_on_a_large_stack(partitions: usize) {
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    thread.spawn(move || compare(partitions)).unwrap().join().unwrap();
}

#[test]
fn no_move_changes_an_answer_of_a_whole_tenant() {
    compare_on_a_large_stack(1);
}

#[test]
fn no_move_changes_an_answer_of_a_split_tenant() {
    compare_on_a_large_stack(2);
}
