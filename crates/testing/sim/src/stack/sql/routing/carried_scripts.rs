//! The scripts of `tests/sql` get the same answers if every leader moves before each statement.
//!
//! A script is run twice, with and without the moves, and all that its sessions hear is compared.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use bytes::BytesMut;
use parking_lot::Mutex;
use postgres_protocol::message::backend::{ErrorFields, Message};
use postgres_protocol::message::frontend;
use sqllogictest::{Connection, DefaultColumnType, QueryExpect, Record, parse_file};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio_postgres::NoTls;
use tokio_postgres::fallible_iterator::FallibleIterator;

use super::{Cut, Story, play};
use crate::stack::Stack;

/// Some scripts nest as deeply as a node allows.
const STACK_BYTES: usize = 256 << 20;
const SCRIPTS_AT_ONCE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Manner {
    AsWritten,
    /// A statement that is in no transaction gets one of its own, which the move then carries.
    InBlocks,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Answer {
    /// `COPY TO` gives one for each line.
    rows: Vec<Vec<Option<String>>>,
    /// Columns' names, tags, errors, notices and the state of the transaction, in their order.
    remarks: Vec<String>,
}

struct Session {
    stream: DuplexStream,
    is_in_block: bool,
}

#[derive(Default)]
struct Run {
    answers: Vec<(String, Answer)>,
    successes: usize,
    /// The moves that carried a transaction of the script's own.
    carryings: usize,
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn state_and_message(fields: ErrorFields<'_>) -> String {
    let fields = fields.filter(|it| Ok(b"VCM".contains(&it.type_())));
    fields.map(|it| Ok(text(it.value_bytes()))).collect::<Vec<_>>().unwrap().join(" ")
}

impl Session {
    async fn connect(Story { fleet, stack }: &Story) -> Session {
        let mut stream = stack.listing.dial(fleet, fleet.any_machine()).unwrap();
        drop(stack.listing.credentials(0).connect_raw(&mut stream, NoTls).await.unwrap());
        Session { stream, is_in_block: false }
    }

    /// `COPY FROM` is given no rows.
    async fn ask(&mut self, sql: &str, answer: &mut Answer) {
        let (mut said, mut heard) = (BytesMut::new(), BytesMut::new());
        frontend::query(sql, &mut said).unwrap();
        loop {
            self.stream.write_all_buf(&mut said).await.unwrap();
            let Some(message) = Message::parse(&mut heard).unwrap() else {
                let count = self.stream.read_buf(&mut heard).await.unwrap();
                assert!(count > 0, "the session has ended: {sql} gives {answer:?}");
                continue;
            };
            match message {
                Message::DataRow(row) => {
                    let cells = row.ranges().map(|it| Ok(it.map(|it| text(&row.buffer()[it]))));
                    answer.rows.push(cells.collect().unwrap());
                }
                Message::CopyData(line) => answer.rows.push(vec![Some(text(line.data()))]),
                Message::CopyInResponse(_) => frontend::copy_done(&mut said),
                Message::RowDescription(it) => {
                    let names = it.fields().map(|it| Ok(it.name().to_owned()));
                    answer.remarks.extend(names.collect::<Vec<_>>().unwrap());
                }
                Message::CommandComplete(it) => answer.remarks.push(it.tag().unwrap().into()),
                Message::ErrorResponse(it) => answer.remarks.push(state_and_message(it.fields())),
                Message::NoticeResponse(it) => answer.remarks.push(state_and_message(it.fields())),
                Message::ReadyForQuery(it) => {
                    self.is_in_block = it.status() != b'I';
                    return answer.remarks.push(char::from(it.status()).into());
                }
                _ => {}
            }
        }
    }
}

fn begins_or_ends_a_block(sql: &str) -> bool {
    sql.to_lowercase().split(';').any(|it| {
        matches!(
            Vec::from_iter(it.split_whitespace())[..],
            ["begin" | "commit" | "rollback" | "abort"]
                | ["begin" | "start", "transaction" | "isolation" | "read", ..]
        )
    })
}

/// Says whether any transaction was carried.
async fn move_leaders(it: &Story) -> bool {
    let leaders = || {
        let partitions = it.stack.partitions(0).into_iter();
        Vec::from_iter(partitions.map(|partition| it.fleet.leader_of(partition).unwrap()))
    };
    let former = leaders();
    it.move_leaders().await;
    let present = leaders();
    assert!(former.iter().zip(&present).all(|(was, is)| was.0 != is.0), "a leader has not moved");
    present.iter().any(|(_, leader)| leader.has_stand_ins())
}

async fn run(it: &Story, script: &Path, manner: Manner, moves: bool) -> Run {
    let (mut sessions, mut run) = (HashMap::<Connection, Session>::new(), Run::default());
    let mut variables = Vec::<(String, String)>::new();
    for record in parse_file::<DefaultColumnType>(script).unwrap() {
        let (Record::Statement { sql, connection, .. }
        | Record::Query { sql, connection, .. }
        | Record::Let { sql, connection, .. }) = &record
        else {
            continue;
        };
        if !sessions.contains_key(connection) {
            sessions.insert(connection.clone(), Session::connect(it).await);
        }
        let (session, mut answer) = (sessions.get_mut(connection).unwrap(), Answer::default());
        let gets_a_block =
            manner == Manner::InBlocks && !session.is_in_block && !begins_or_ends_a_block(sql);
        let mut has_id = false;
        if gets_a_block {
            session.ask("BEGIN; SELECT pg_current_xact_id()", &mut answer).await;
            has_id = !std::mem::take(&mut answer.rows).is_empty();
        }
        if moves {
            let has_carried = move_leaders(it).await;
            assert!(has_carried || !has_id, "CARRY-4: nothing was carried before {sql}");
            run.carryings += usize::from(has_carried && session.is_in_block && !gets_a_block);
        }
        let filled = variables.iter().fold(sql.clone(), |sql, it| sql.replace(&it.0, &it.1));
        session.ask(&filled, &mut answer).await;
        if gets_a_block {
            session.ask("COMMIT", &mut answer).await;
        }
        match &record {
            Record::Query { expected: QueryExpect::Results { sort_mode: None, .. }, .. } => {}
            Record::Query { .. } => answer.rows.sort(),
            Record::Let { variables: names, .. } => {
                let names = names.iter().map(|name| format!("${{{name}}}"));
                variables.extend(names.zip(answer.rows.drain(..).flatten().flatten()));
            }
            // Its rows may depend on the time, or on ids.
            _ => answer.rows.clear(),
        }
        run.successes += usize::from(!answer.remarks.iter().any(|it| it.starts_with("ERROR ")));
        run.answers.push((sql.clone(), answer));
    }
    run
}

fn run_in_a_new_world(script: &Path, partitions: usize, manner: Manner, moves: bool) -> Run {
    let (script, (sender, result)) = (script.to_owned(), mpsc::channel());
    play(0, async move |it: Story| {
        if partitions > 1 {
            it.split_into(partitions, Cut::Hash).await;
        }
        sender.send(run(&it, &script, manner, moves).await).unwrap();
    });
    result.recv().unwrap()
}

/// The longest comes last.
fn scripts() -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/sql");
    let files = [root.join("rookery"), root].into_iter().flat_map(|it| it.read_dir().unwrap());
    let mut scripts = Vec::from_iter(files.map(|it| it.unwrap().path()));
    scripts.retain(|it| it.extension().is_some_and(|it| it == "slt"));
    scripts.sort_by_key(|it| it.metadata().unwrap().len());
    scripts
}

#[allow(clippy::disallowed_methods, reason = "each world runs wholly on one of these threads")]
fn compare(partitions: usize, manner: Manner) {
    let (untried, results) = (Mutex::new(scripts()), Mutex::new(Vec::new()));
    let work = || {
        for script in std::iter::from_fn(|| untried.lock().pop()) {
            let runs = [false, true].map(|it| run_in_a_new_world(&script, partitions, manner, it));
            results.lock().push((script, runs));
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..SCRIPTS_AT_ONCE {
            std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work).unwrap();
        }
    });
    let (mut differences, mut successes, mut carryings) = (Vec::new(), 0, 0);
    for (script, [calm, moved]) in results.into_inner() {
        (successes, carryings) = (successes + calm.successes, carryings + moved.carryings);
        let difference = calm.answers.into_iter().zip(moved.answers).find(|it| it.0 != it.1);
        differences.extend(difference.map(|((sql, calm), (_, moved))| {
            format!("{}: {sql}\ngives {calm:?}, and after a move {moved:?}", script.display())
        }));
    }
    println!("{successes} statements succeed, and {carryings} moves carry a script's transaction");
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(successes > 2000 && carryings > 100);
}

#[test]
fn no_move_changes_an_answer_of_a_whole_tenant() {
    compare(1, Manner::AsWritten);
}

#[test]
fn no_move_changes_an_answer_of_a_split_tenant() {
    compare(2, Manner::AsWritten);
}

#[test]
fn no_statement_of_a_whole_tenant_minds_being_carried() {
    compare(1, Manner::InBlocks);
}

#[test]
fn no_statement_of_a_split_tenant_minds_being_carried() {
    compare(2, Manner::InBlocks);
}
