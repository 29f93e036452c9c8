//! The statements of the SQL scripts, with tokens dropped, repeated, swapped and replaced.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;

use super::{Attack, INTERNAL_ERROR};
use crate::database::Database;
use crate::wire::{Answer, Block, Protocol, Wire};

const VARIANTS_PER_STATEMENT: usize = 8;
const TIME_LIMIT: &str = "set statement_timeout = '2s'";
const ODD_VALUES: [&str; 24] = [
    "null",
    "''",
    "0",
    "-1",
    "2147483647",
    "-2147483648",
    "9223372036854775807",
    "1e1000",
    "0.5",
    "'nan'",
    "'infinity'",
    "'é'",
    "'{}'",
    "true",
    "default",
    "$1",
    "*",
    "row()",
    "array[]",
    "(select)",
    "count(*)",
    "generate_series(1, 2)",
    "rank() over ()",
    "random()",
];

/// Each statement as its tokens.
pub type Script = Vec<Vec<String>>;

pub fn read_scripts(directory: &Path) -> Result<Vec<Script>> {
    let entries =
        fs::read_dir(directory).with_context(|| format!("read {}", directory.display()))?;
    let mut files: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
    files.retain(|file| file.extension().is_some_and(|extension| extension == "slt"));
    files.sort();
    ensure!(!files.is_empty(), "there are no scripts in {}", directory.display());
    let statement = |record: &str| {
        let is_heading = |line: &str| line.starts_with("statement") || line.starts_with("query");
        let lines = record.lines().skip_while(|line| !is_heading(line)).skip(1);
        let tokens: Vec<_> = lines.take_while(|line| *line != "----").flat_map(tokens).collect();
        Some(tokens).filter(|tokens| !tokens.is_empty())
    };
    let script = |file| Ok(fs::read_to_string(file)?.split("\n\n").filter_map(statement).collect());
    files.iter().map(script).collect()
}

fn tokens(mut line: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    while let Some(first) = line.chars().next() {
        let is_word = |it: char| it.is_alphanumeric() || "_.$".contains(it);
        let is_operator = |it: char| "+-*/<>=~!@#%^&|?:".contains(it);
        let length = match first {
            '\'' | '"' => line[1..].find(first).map(|at| at + 2),
            _ if is_word(first) => line.find(|it| !is_word(it)),
            _ if is_operator(first) => line.find(|it| !is_operator(it)),
            _ => Some(first.len_utf8()),
        };
        let (token, rest) = line.split_at(length.unwrap_or(line.len()));
        tokens.extend(Some(token.to_owned()).filter(|_| !first.is_whitespace()));
        line = rest;
    }
    tokens
}

impl Attack<'_> {
    /// The variants are rolled back, so that the script itself keeps making sense.
    pub fn spoil_script(&mut self, victim: &Database, scripts: &[Script]) -> Result<usize> {
        let (script, mut wire) =
            (&scripts[self.seed as usize / 2 % scripts.len()], Wire::connect(victim)?);
        for statement in script {
            for _ in 0..VARIANTS_PER_STATEMENT {
                let donors = if self.dice.random() { script } else { self.choose(scripts) };
                let variant = self.vary(statement, donors);
                let protocol = *self.choose(&[Protocol::Simple, Protocol::Extended]);
                wire.rows(&format!("rollback; {TIME_LIMIT}; commit; begin"))?;
                try_out(&mut wire, &variant, protocol)?;
            }
            if wire.block != Block::Outside {
                wire.rows("rollback")?;
            }
            try_out(&mut wire, &statement.join(" "), Protocol::Simple)?;
        }
        Ok(script.len() * VARIANTS_PER_STATEMENT)
    }

    fn vary(&mut self, statement: &[String], donors: &Script) -> String {
        let mut tokens = statement.to_vec();
        for _ in 0..self.dice.random_range(1..=2) {
            let (at, donor) = (self.dice.random_range(0..=tokens.len()), self.choose(donors));
            let from = self.dice.random_range(0..donor.len());
            let (own, theirs) =
                (phrase(&tokens[at..]), donor[from..][..phrase(&donor[from..])].to_vec());
            let (taken, given) = match self.dice.random_range(0..10) {
                0 => (own, Vec::new()),
                1 => (0, theirs),
                2 => (tokens.len() - at, donor[from..].to_vec()),
                3..6 => (own, vec![self.choose(&ODD_VALUES).to_string()]),
                // Going on as another statement does after the same word mostly parses.
                6 | 7
                    if at > 0
                        && let Some(same) = donor.iter().position(|it| *it == tokens[at - 1]) =>
                {
                    (tokens.len() - at, donor[same + 1..].to_vec())
                }
                _ => (own, theirs),
            };
            tokens.splice(at..at + taken, given);
        }
        tokens.join(" ")
    }
}

/// The length of the first token, with any brackets that it opens or that follow it.
fn phrase(tokens: &[String]) -> usize {
    let mut depth = 0;
    let is_last = |(at, token): (usize, &String)| {
        depth += i32::from(token == "(") - i32::from(token == ")");
        depth <= 0 && tokens.get(at + 1).is_none_or(|next| next != "(")
    };
    tokens.iter().enumerate().position(is_last).map_or(tokens.len(), |at| at + 1)
}

pub fn try_out(wire: &mut Wire, sql: &str, protocol: Protocol) -> Result<Answer> {
    let start = || sql.chars().take(1000).collect::<String>();
    match wire.ask(sql, protocol).with_context(start)? {
        Answer::Failed { state, message } if state == INTERNAL_ERROR => {
            bail!("{message}: {}", start())
        }
        answer => Ok(answer),
    }
}
