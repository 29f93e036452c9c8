//! The scripts in `stories/`, told to a lock table. Transactions, keys and columns are single letters.
//!
//! Run with `UPDATE_GOLDENFILES=1` to rewrite a script, and review the difference.

use std::error::Error;
use std::fmt::Write as _;

use rookery_kv::{ColumnId, ColumnSet, Savepoint};

use super::*;

#[derive(goldenscript::Command)]
enum Command {
    /// A transaction, a key or a range such as `a..f`, and columns, or `*` for the whole row.
    Read(char, String, String),
    Write(char, String, String),
    /// Write locks on this many keys that begin with the prefix.
    Load(char, String, usize),
    /// The same in each of so many indexes, one after another.
    LoadMany(char, u32, usize),
    End(char),
    /// The transaction has waited as long as a writer does for readers.
    Insist(char),
    /// It reads in other partitions too.
    Tether(char),
    Held(char),
    /// Removes the keys that no longer count.
    Sweep,
    /// How many keys are in the table.
    Keys,
    /// Like `read`, in a plain query.
    Query(char, String, String),
    /// It is expected to write, though it has only read.
    Expect(char),
    /// It is about to commit.
    Certify(char),
    Savepoint,
    /// The transaction rolls back to the last savepoint.
    Undo(char),
}

/// With whether the table is handed over after every line.
struct Runner(LockTable, bool);

fn owner(name: char) -> GlobalTxnId {
    GlobalTxnId { id: name.into(), anchor: PartitionId(1) }
}

fn claim(keys: &str, columns: &str, writes: bool) -> LockRequest {
    let listed = columns.bytes().map(|letter| ColumnId(letter.into())).collect();
    let columns = if columns == "*" { ColumnSet::ALL } else { listed };
    let access = if writes { Access::new(columns, columns) } else { Access::read(columns) };
    let index = IndexId::FIRST_USER;
    match keys.split_once("..") {
        Some((start, end)) => LockRequest::range(
            index,
            KeyRange { start: start.into(), end: Some(end.into()) },
            access,
        ),
        None => LockRequest::key(index, keys.as_bytes(), access),
    }
}

impl Runner {
    fn load(&mut self, name: char, indexes: u32, prefix: &str, keys: usize) -> String {
        let mut told = String::new();
        for index in (0..indexes).map(|it| IndexId(IndexId::FIRST_USER.0 + it)) {
            for key in 0..keys {
                let claim = claim(&format!("{prefix}{key:09}"), "*", true);
                told = self.acquire(name, LockRequest { index, ..claim });
            }
        }
        told
    }

    fn acquire(&mut self, name: char, claim: LockRequest) -> String {
        if claim.class().1 && !self.0.is_writer(owner(name)) {
            self.0.set_role(owner(name), Role::Writer);
            self.0.allow_overtaking(owner(name));
        }
        let Err(claim) = self.0.try_acquire(owner(name), claim) else {
            return format!("{name} locks\n");
        };
        self.0.wait(owner(name), claim);
        let blocker =
            self.0.waits().find(|wait| wait.waiter == owner(name)).map(|wait| wait.blocker);
        blocker.map_or_else(String::new, |it| format!("{name} waits for {}\n", it.id as u8 as char))
    }
}

impl goldenscript::Runner for Runner {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let mut told = String::new();
        match command {
            Command::Read(name, keys, columns) => {
                told = self.acquire(*name, claim(keys, columns, false))
            }
            Command::Write(name, keys, columns) => {
                told = self.acquire(*name, claim(keys, columns, true))
            }
            Command::Load(name, prefix, keys) => told = self.load(*name, 1, prefix, *keys),
            Command::LoadMany(name, indexes, keys) => told = self.load(*name, *indexes, "m", *keys),
            Command::End(name) => self.0.release(owner(*name)),
            Command::Insist(name) => self.0.clear_readers_before(owner(*name), Duration::ZERO),
            Command::Query(name, keys, columns) => {
                let advice = kv::Advice { is_plain_read: true, ..kv::Advice::default() };
                told = self.acquire(*name, claim(keys, columns, false).advised(&advice))
            }
            Command::Expect(name) => self.0.set_patience(owner(*name), Duration::from_secs(1)),
            Command::Certify(name) => {
                told = match self.0.bar_overtaking(owner(*name)) {
                    Ok(()) => format!("{name} may commit\n"),
                    Err(marker) => self.acquire(*name, marker),
                }
            }
            Command::Tether(name) => self.0.set_role(owner(*name), Role::Enlisted),
            Command::Savepoint => {
                for owner in Vec::from_iter(self.0.holdings.keys().copied()) {
                    self.0.set_savepoint(owner, Savepoint(1));
                }
            }
            Command::Undo(name) => {
                let mut left = Some(usize::MAX);
                while let Some(count) = left {
                    left = self.0.undo_some(owner(*name), Savepoint(1), count);
                }
                self.0.cancel_wait(owner(*name));
            }
            Command::Sweep => while self.0.sweep() {},
            Command::Keys => {
                writeln!(told, "{} keys", self.0.indexes[&IndexId::FIRST_USER].keys.len())?
            }
            Command::Held(name) => {
                writeln!(told, "{name} holds {}", self.0.holdings[&owner(*name)].claims.len())?
            }
        }
        for (GlobalTxnId { id, .. }, verdict) in self.0.verdicts.drain(..) {
            let verdict = match verdict {
                Verdict::Granted => "locks",
                Verdict::Deadlock(kv::Error::Deadlock { among_writers: true, .. }) => {
                    "is deadlocked, as it would be in PostgreSQL"
                }
                Verdict::Deadlock(_) => "is deadlocked",
                Verdict::GaveWay(..) => "gives way",
                Verdict::Nudged => "is asked to give way",
            };
            writeln!(told, "{} {verdict}", id as u8 as char)?;
        }
        if self.1 {
            self.0.hand_over();
        }
        Ok(told)
    }
}

#[test]
fn stories_read_as_written() {
    for name in [
        "columns",
        "ranges",
        "queues",
        "deadlocks",
        "giving_way",
        "bulk",
        "stale",
        "overtaking",
        "savepoints",
    ] {
        // That one counts the keys that are yet to be swept, which no handover carries.
        for moves in [name != "stale", false] {
            let mut runner = Runner(LockTable::default(), moves);
            goldenscript::run(&mut runner, format!("stories/{name}")).unwrap();
        }
    }
}
