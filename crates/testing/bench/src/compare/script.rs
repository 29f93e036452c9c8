//! Writing a script against PostgreSQL, which supplies the answers and keeps track of the schema.

use std::io;

use super::author::Author;
use super::reference;
use super::verdict::{Expected, Strictness, is_refusal_of_a_hidden_row};
use crate::schema::Schema;
use crate::wire::{Answer, Block, Protocol, Wire};

const LARGE_TABLE_ROWS: usize = 5000;
const SKETCHES: usize = 3;
/// Each query is asked again under so many plans that are left to chance.
const RANDOM_PLANS: usize = 3;

/// One transaction, so that it can be tried again.
pub struct Episode {
    pub statements: Vec<Expected>,
    /// As it is afterwards.
    pub schema: Schema,
}

struct Writer<'a> {
    author: Author,
    reference: &'a mut Wire,
    statements: Vec<Expected>,
    episodes: Vec<Episode>,
}

/// Leaves nothing behind in the reference.
pub fn compose(seed: u64, episodes: usize, reference: &mut Wire) -> io::Result<Vec<Episode>> {
    let clear = format!("drop schema if exists seed_{seed} cascade");
    reference
        .rows(&format!("{clear}; create schema seed_{seed}; set search_path = seed_{seed}"))?;
    let (statements, written) = Default::default();
    let mut writer = Writer { author: Author::new(seed), reference, statements, episodes: written };
    writer.found()?;
    for _ in 0..episodes {
        if writer.author.chance(0.15) { writer.block() } else { writer.statement() }?;
    }
    for table in writer.author.schema.tables.clone() {
        writer.say(format!("select * from {}", table.name), Strictness::Exact)?;
    }
    writer.sketches(seed)?;
    writer.reference.rows(&clear)?;
    Ok(writer.episodes)
}

impl Writer<'_> {
    fn found(&mut self) -> io::Result<()> {
        let (tables, has_large) = (2 + self.author.below(3), self.author.chance(0.1));
        while self.author.schema.tables.len() < tables {
            let known = self.author.schema.clone();
            self.author.begin_statement(false);
            let mut statements = vec![self.author.create_table()];
            if self.author.features.subtables && self.author.chance(0.7) {
                statements = self.author.partition(statements.remove(0));
            }
            for sql in statements {
                self.define(|_| sql)?;
            }
            let mut tables = self.author.schema.tables.iter();
            let Some(table) = tables.find(|it| known.table(&it.name).is_none()).cloned() else {
                continue;
            };
            for _ in 0..self.author.below(3) {
                self.define(|author| author.create_index(&table))?;
            }
            if has_large && known.tables.is_empty() {
                let load = self.author.load_many(&table, LARGE_TABLE_ROWS);
                self.say(load, Strictness::AnyRowsError)?;
            }
            for _ in 0..8 {
                let load = self.author.load(&table, 4);
                self.say(load, Strictness::AnyRowsError)?;
            }
        }
        if self.author.features.policies {
            self.secure()?;
        }
        if self.author.chance(0.3) { self.define(Author::create_view) } else { Ok(()) }
    }

    /// Each in a schema of its own, which then goes.
    fn sketches(&mut self, seed: u64) -> io::Result<()> {
        let (first, schema) = (self.episodes.len(), self.author.schema.clone());
        self.say(format!("set search_path = sketch_{seed}"), Strictness::Exact)?;
        for _ in 0..SKETCHES {
            let create = format!("create schema sketch_{seed}");
            let drop = format!("drop schema sketch_{seed} cascade");
            for sql in [vec![create], self.author.sketch(), vec![drop]].concat() {
                self.say(sql, Strictness::Exact)?;
            }
        }
        // A random layout names tables without their schema, so it leaves those of a sketch out.
        self.episodes[first..].iter_mut().for_each(|it| it.schema = schema.clone());
        Ok(())
    }

    fn secure(&mut self) -> io::Result<()> {
        for table in self.author.some(&self.author.schema.tables.clone(), 3) {
            let how = "enable row level security, force row level security";
            self.define(|_| format!("alter table {} {how}", table.name))?;
            for number in 0..=self.author.below(3) {
                self.define(|author| author.create_policy(&table, number == 0))?;
            }
        }
        Ok(())
    }

    fn define(&mut self, write: impl FnOnce(&mut Author) -> String) -> io::Result<()> {
        self.author.begin_statement(false);
        let sql = write(&mut self.author);
        self.say(sql, Strictness::AnyViolation)
    }

    fn statement(&mut self) -> io::Result<()> {
        self.author.begin_statement(true);
        let (sql, strictness) = match self.author.below(100) {
            90.. if self.author.features.idioms => match self.author.idiom() {
                // In PostgreSQL, rows of different subtables may have the same.
                sql if self.author.features.subtables && sql.contains("ctid") => return Ok(()),
                sql => (sql, Strictness::Ordered),
            },
            0..4 => return self.define(Author::change_schema),
            4..8 if !self.author.subtables.is_empty() => return self.define(Author::use_subtable),
            4..10 => (format!("select * from {}", self.author.table().name), Strictness::Exact),
            50..55 => (self.author.locking_query(), Strictness::Ordered),
            55..60 => (self.author.law(), Strictness::Exact),
            10..50 => match (self.author.write(), self.author.writes_one_row) {
                (sql, true) => (sql, Strictness::AnyViolation),
                (sql, false) => (sql, Strictness::AnyRowsError),
            },
            _ => match self.author.query() {
                (sql, true) => (sql, Strictness::Ordered),
                (sql, false) => (sql, Strictness::Exact),
            },
        };
        self.say(sql, strictness)
    }

    fn block(&mut self) -> io::Result<()> {
        self.say("begin".into(), Strictness::Exact)?;
        let mut savepoints = 0;
        for _ in 0..3 + self.author.below(10) {
            let has_failed = self.reference.block == Block::Failed;
            let command = match self.author.below(12) {
                _ if has_failed && savepoints == 0 => break,
                roll if savepoints > 0 && (has_failed || roll == 0) => {
                    savepoints = 1 + self.author.below(savepoints);
                    format!("rollback to s{savepoints}")
                }
                1 if savepoints > 1 => {
                    savepoints -= 1;
                    format!("release s{}", savepoints + 1)
                }
                roll if roll < 3 || (savepoints == 0 && roll < 9) => {
                    savepoints += 1;
                    format!("savepoint s{savepoints}")
                }
                3 => {
                    format!("set constraints all {}", self.author.pick(&["deferred", "immediate"]))
                }
                _ => {
                    self.statement()?;
                    continue;
                }
            };
            self.say(command, Strictness::Exact)?;
        }
        let ending = if self.author.chance(0.8) { "commit" } else { "rollback" };
        self.say(ending.into(), Strictness::Exact)
    }

    /// PostgreSQL checks a foreign key under the policies that bind the tables' owner, so it misses a hidden parent, and a hidden orphan.
    fn ask_without_policies(&mut self, sql: &str, protocol: Protocol) -> io::Result<Answer> {
        let forced = self.reference.rows(
            "select relname from pg_class where relforcerowsecurity and relnamespace = current_schema()::regnamespace",
        )?;
        let tables = || forced.iter().flatten().flatten();
        for table in tables() {
            self.reference
                .ask(&format!("alter table {table} no force row level security"), protocol)?;
        }
        // With checks pending, that is refused, and the statement is left out.
        if self.reference.block == Block::Failed {
            return Ok(Answer::Failed { state: "55006".into(), message: String::new() });
        }
        let answer = self.reference.ask(sql, protocol)?;
        // In a block that has failed, the rollback does it.
        if self.reference.block != Block::Failed {
            for table in tables() {
                self.reference.rows(&format!("alter table {table} force row level security"))?;
            }
        }
        Ok(answer)
    }

    /// It leaves nothing changed.
    fn probe(&mut self, sql: &str) -> io::Result<Option<Answer>> {
        let (begin, undo) = match self.reference.block {
            Block::Outside => ("begin", "rollback"),
            Block::Open => ("savepoint probe", "rollback to probe; release probe"),
            Block::Failed => return Ok(None),
        };
        self.reference.rows(begin)?;
        let answer = self.reference.ask(sql, Protocol::Simple)?;
        self.reference.rows(undo)?;
        Ok(Some(answer))
    }

    /// Whether an upsert's WHERE would be shown a row that policies hide.
    fn tests_a_hidden_row(&mut self, sql: &str) -> io::Result<bool> {
        let Some(probe) = reference::taking_hidden_rows(sql) else { return Ok(false) };
        Ok(self.probe(&probe)?.is_some_and(|it| is_refusal_of_a_hidden_row(&it)))
    }

    /// See [`Expected::names_a_conflict`]. A table can have one only in a policy.
    fn names_a_conflict(&mut self, sql: &str) -> io::Result<bool> {
        let has_policies = self.author.features.policies;
        let is_numbered = |word: &str, kind| {
            word.strip_prefix(kind).is_some_and(|it: &str| it.parse::<u32>().is_ok())
        };
        let words = sql.split(|it: char| !it.is_ascii_alphanumeric());
        let names =
            words.filter(|it| is_numbered(it, "view") || has_policies && is_numbered(it, "t"));
        for name in std::collections::BTreeSet::from_iter(names) {
            let answer = self.probe(&format!("select count(*) from {name}"))?;
            if answer.is_some_and(|it| it.state() == Some("42P22")) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn say(&mut self, sql: String, strictness: Strictness) -> io::Result<()> {
        let protocol = *self.author.pick(&[Protocol::Simple, Protocol::Extended]);
        let is_control =
            ["savepoint", "release", "rollback", "commit"].iter().any(|it| sql.starts_with(it));
        let is_guarded = self.reference.block == Block::Open && !is_control;
        if is_guarded {
            self.reference.rows("savepoint guard")?;
        }
        let checks_keys = sql.starts_with("alter table")
            && (sql.contains(" foreign key ") || sql.contains(" type "));
        let tests_a_hidden_row = self.author.features.policies && self.tests_a_hidden_row(&sql)?;
        let names_a_conflict = self.names_a_conflict(&sql)?;
        let answer = match checks_keys && self.reference.block != Block::Failed {
            true => self.ask_without_policies(&sql, protocol)?,
            false => self.reference.ask(&reference::spelling(&sql), protocol)?,
        };
        let modifiers = self.reference.modifiers.clone();
        if !is_fair(&sql, &answer) {
            return if is_guarded {
                self.reference.rows("rollback to guard").map(drop)
            } else {
                Ok(())
            };
        }
        let may_redefine =
            ["create", "alter", "drop", "rollback", "commit"].iter().any(|it| sql.starts_with(it));
        if may_redefine && self.reference.block != Block::Failed {
            self.author.schema = Schema::read(self.reference)?;
        }
        let by_chance =
            |author: &mut Author| format!("/*+ random_plan({}) */ {sql}", author.below(1 << 30));
        let (is_read, mut texts) =
            (is_query(&sql) && !may_redefine && sql.contains("select "), vec![sql.clone()]);
        match answer.state() {
            None if is_read => texts.extend((0..RANDOM_PLANS).map(|_| by_chance(&mut self.author))),
            None if !is_query(&sql) && !may_redefine && self.author.chance(0.5) => {
                texts[0] = by_chance(&mut self.author)
            }
            _ => {}
        }
        let expected = |sql| Expected {
            sql,
            protocol,
            strictness,
            tests_a_hidden_row,
            names_a_conflict,
            modifiers: modifiers.clone(),
            answer: answer.clone(),
        };
        self.statements.extend(texts.into_iter().map(expected));
        if self.reference.block == Block::Outside {
            let (statements, schema) =
                (std::mem::take(&mut self.statements), self.author.schema.clone());
            self.episodes.push(Episode { statements, schema });
        }
        Ok(())
    }
}

/// A script leaves out what PostgreSQL cannot do (or not with checks pending) or finish, and queries that fail on some row: another plan
/// need not meet that row. A conflict of collations is one of those.
fn is_fair(sql: &str, answer: &Answer) -> bool {
    let is_unfair = |it: &str| {
        ["0A000", "42P21", "42P22", "55006", "57014", "XX000"].contains(&it)
            || is_query(sql) && it.starts_with("22")
    };
    !answer.state().is_some_and(is_unfair)
}

fn is_query(sql: &str) -> bool {
    !["insert ", "update ", "delete ", "alter "].iter().any(|it| sql.contains(it))
}
