//! A session on each server, kept in the same state.
//!
//! Rookery is asked first. What it refuses with 0A000 never reaches PostgreSQL, and what it fails
//! at is undone there, so that a later difference is not merely a consequence. In a transaction
//! block each statement has a savepoint of its own, so that the block can go on without it.

use std::io;
use std::sync::LazyLock;

use regex::Regex;

use super::outcome::Outcome;
use super::psql::{Statement, patterns};
use crate::database::Database;
use crate::wire::{Answer, Block, Protocol, Wire};

const SETTINGS: [(&str, &str); 2] =
    [("timezone", "America/Los_Angeles"), ("statement_timeout", "30s")];
const NOT_SUPPORTED: &str = "0A000";
const NOT_IN_A_BLOCK: &str = "25001";
const MARK: &str = "savepoint regress_step";
const KEEP: &str = "release regress_step";
const UNDO: &str = "rollback to regress_step; release regress_step";

patterns! {
    // These mean something else under a savepoint, or inside a block of ours.
    CONTROLS_TRANSACTION = r"(?i)(\A|;)\s*(begin|start|commit|end|rollback|abort|savepoint|release|prepare\s+transaction|(re)?set\s+(local\s+)?transaction)";
    MAY_RESET_USER = r"(?i)authorization|discard\s+all|bypassrls";
    // A tenant's owner may say it.
    NEEDS_SUPERUSER = r"(?is)\A(create|alter)\s+(role|user)\s.*\s(no)?bypassrls";
    CREATES_ROLE = r#"(?i)\Acreate\s+(?:role|user|group)\s+(\w+|"[^"]+")"#;
}

pub struct Pair {
    rookery: Wire,
    postgres: Wire,
    owner: String,
}

impl Pair {
    /// `postgres` is a superuser's URL. That acts as the owner, who can then become any role, as a tenant's can.
    pub fn connect(rookery: &Database, postgres: &Database) -> io::Result<Pair> {
        let connect = |database| Wire::connect_with(database, &SETTINGS);
        let owner = rookery.config().get_user().unwrap_or_default().to_owned();
        let mut pair = Pair { rookery: connect(rookery)?, postgres: connect(postgres)?, owner };
        pair.leave_superuser()?;
        Ok(pair)
    }

    fn leave_superuser(&mut self) -> io::Result<()> {
        let change = format!("set_config('session_authorization', '{}', false)", self.owner);
        self.postgres
            .rows(&format!("select {change} where current_setting('is_superuser') = 'on'"))
            .map(drop)
    }

    /// Keeps the owner no superuser, and a member of every role.
    fn follow_roles(&mut self, sql: &str) -> io::Result<()> {
        if let Some(role) = CREATES_ROLE.captures(sql) {
            self.postgres
                .ask(&format!("grant {} to {}", &role[1], self.owner), Protocol::Simple)?;
        }
        if MAY_RESET_USER.is_match(sql) { self.leave_superuser() } else { Ok(()) }
    }

    /// Returns PostgreSQL's answer too, if it was asked.
    pub fn run(&mut self, statement: &Statement) -> io::Result<(Outcome, Option<Answer>)> {
        let ask = |wire: &mut Wire| {
            wire.ask_with_input(&statement.sql, Protocol::Simple, &statement.inputs)
        };
        let can_wrap = !CONTROLS_TRANSACTION.is_match(&statement.sql);
        let is_marked = can_wrap && self.are_both(Block::Open);
        if is_marked {
            self.tell_both(MARK)?;
        }
        let given = ask(&mut self.rookery)?;
        if given.state().is_none() && NEEDS_SUPERUSER.is_match(&statement.sql) {
            self.postgres.rows("reset session authorization")?;
        }
        let expected = match given.state() {
            Some(NOT_SUPPORTED) => None,
            Some(_) if can_wrap && self.are_both(Block::Outside) => Some(self.try_and_undo(ask)?),
            _ => Some(ask(&mut self.postgres)?),
        };
        if given.state().is_none() && expected.as_ref().is_some_and(|it| it.state().is_none()) {
            self.follow_roles(&statement.sql)?;
        }
        if is_marked && self.are_both(Block::Open) {
            self.tell_both(KEEP)?;
        } else if is_marked && !self.are_both(Block::Failed) {
            self.tell_both(UNDO)?;
        }
        self.align_blocks()?;
        let outcome = match &expected {
            Some(expected) => Outcome::of(&statement.sql, expected, &given),
            None => Outcome::refused(&given),
        };
        Ok((outcome, expected))
    }

    fn try_and_undo(
        &mut self,
        ask: impl Fn(&mut Wire) -> io::Result<Answer>,
    ) -> io::Result<Answer> {
        self.postgres.rows("begin")?;
        let mut answer = ask(&mut self.postgres)?;
        if answer.state().is_none() {
            let deferred = self.postgres.ask("set constraints all immediate", Protocol::Simple)?;
            answer = if deferred.state().is_some() { deferred } else { answer };
        }
        self.postgres.rows("rollback")?;
        // Some statements refuse to run in a block, and others run only there.
        let needs_no_block = answer.state() == Some(NOT_IN_A_BLOCK)
            || matches!(&answer, Answer::Done { tag, .. } if ["LOCK TABLE", "DECLARE CURSOR"].contains(&tag.as_str()));
        if needs_no_block { ask(&mut self.postgres) } else { Ok(answer) }
    }

    /// A block that ended or failed on one server does so on the other.
    fn align_blocks(&mut self) -> io::Result<()> {
        let blocks = [self.rookery.block, self.postgres.block];
        if blocks[0] != blocks[1] {
            let remedy = if blocks.contains(&Block::Outside) { "rollback" } else { "select 1 / 0" };
            for wire in [&mut self.rookery, &mut self.postgres] {
                wire.ask(remedy, Protocol::Simple)?;
            }
        }
        Ok(())
    }

    fn are_both(&self, block: Block) -> bool {
        self.rookery.block == block && self.postgres.block == block
    }

    fn tell_both(&mut self, sql: &str) -> io::Result<()> {
        self.rookery.rows(sql)?;
        self.postgres.rows(sql).map(drop)
    }
}
