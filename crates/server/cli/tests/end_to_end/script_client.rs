//! The connection that SQL scripts run on, and how they spell its answers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use postgres::types::{Kind, Type};
use rookery_bench::wire::{Answer, Block, Protocol, Wire};
use sqllogictest::{ColumnType, DB, DBOutput};

/// How a `query` line spells each type. An array is `_` and then its element; any other type is
/// its name in angle brackets.
const LETTERS: [(Type, char); 21] = [
    (Type::BOOL, 'B'),
    (Type::INT2, 'S'),
    (Type::INT4, 'I'),
    (Type::INT8, 'L'),
    (Type::FLOAT4, 'f'),
    (Type::FLOAT8, 'F'),
    (Type::NUMERIC, 'R'),
    (Type::TEXT, 'T'),
    (Type::VARCHAR, 'V'),
    (Type::BPCHAR, 'C'),
    (Type::CHAR, 'c'),
    (Type::NAME, 'N'),
    (Type::OID, 'O'),
    (Type::BYTEA, 'Y'),
    (Type::UUID, 'U'),
    (Type::DATE, 'D'),
    (Type::TIMESTAMP, 'M'),
    (Type::TIMESTAMPTZ, 'Z'),
    (Type::INTERVAL, 'P'),
    (Type::JSON, 'j'),
    (Type::JSONB, 'J'),
];

/// One character of the types on a `query` line.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Letter(char);

impl ColumnType for Letter {
    fn from_char(letter: char) -> Option<Letter> {
        Some(Letter(letter))
    }

    fn to_char(&self) -> char {
        self.0
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{state}: {message}")]
    Server { state: String, message: String },
    #[error("the connection failed: {0}")]
    Connection(#[from] io::Error),
}

pub struct Client {
    wire: Wire,
    protocol: Protocol,
    /// How many of the script's connections are within a transaction.
    blocks: Arc<AtomicUsize>,
}

impl Client {
    pub fn connect(
        url: &str,
        protocol: Protocol,
        blocks: Arc<AtomicUsize>,
    ) -> Result<Client, Failure> {
        let config: postgres::Config = url.parse().unwrap();
        let options = Vec::from_iter(config.get_options().map(|it| ("options", it)));
        let wire = Wire::connect_with(&url.parse().unwrap(), &options)?;
        wire.set_patience(Some(crate::harness::LONG_JOB_PATIENCE))?;
        Ok(Client { wire, protocol, blocks })
    }
}

impl DB for Client {
    type Error = Failure;
    type ColumnType = Letter;

    fn run(&mut self, sql: &str) -> Result<DBOutput<Letter>, Failure> {
        let others = self.blocks.load(Relaxed) - usize::from(self.wire.block != Block::Outside);
        let answer = self.wire.ask(sql, self.protocol)?;
        self.blocks.store(others + usize::from(self.wire.block != Block::Outside), Relaxed);
        match answer {
            Answer::Failed { state, message } => {
                Err(Failure::Server { state, message: cell(Some(message)) })
            }
            Answer::Done { tag, columns: None, .. } => {
                let count = tag.rsplit(' ').next().and_then(|word| word.parse().ok());
                Ok(DBOutput::StatementComplete(count.unwrap_or(0)))
            }
            Answer::Done { columns: Some(columns), rows, .. } => {
                let spelling: String = columns.into_iter().map(|(_, oid)| spell(oid)).collect();
                let rows = rows.into_iter().map(|row| row.into_iter().map(cell).collect());
                Ok(DBOutput::Rows {
                    types: spelling.chars().map(Letter).collect(),
                    rows: rows.collect(),
                })
            }
        }
    }

    fn error_sql_state(failure: &Failure) -> Option<String> {
        match failure {
            Failure::Server { state, .. } => Some(state.clone()),
            Failure::Connection(_) => None,
        }
    }
}

fn spell(oid: u32) -> String {
    let Some(ty) = Type::from_oid(oid) else { return "<own>".into() };
    match (LETTERS.iter().find(|(lettered, _)| *lettered == ty), ty.kind()) {
        (Some((_, letter)), _) => letter.to_string(),
        (None, Kind::Array(element)) if ty.name().starts_with('_') => {
            format!("_{}", spell(element.oid()))
        }
        (None, _) => format!("<{}>", ty.name()),
    }
}

fn cell(text: Option<String>) -> String {
    match text {
        None => "NULL".into(),
        Some(text) if text.is_empty() => "(empty)".into(),
        Some(text) if text.trim_matches([' ', '\t']).is_empty() => "(blank)".into(),
        Some(text) => text.replace('\n', "\\n"),
    }
}
